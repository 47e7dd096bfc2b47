"""Disks that can be filled. Each is a tmpfs in the check's own mount namespace, so there are none without root."""
import os
import shutil
import subprocess
from contextlib import contextmanager

ROOMY = "size=2g"


class Disks:
    def __init__(self):
        self.mounted = set()

    def mount(self, folder):
        if os.environ.get("PROMISE_CHECK_INSIDE"):
            folder.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"{ROOMY},mode=700", "tmpfs", folder], check=True)
            self.mounted.add(folder)
        return folder in self.mounted

    @contextmanager
    def full(self, folder, spare_kib):
        """A tmpfs refuses a size below what it holds, and it may have grown since it was measured."""
        while subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(folder).used + 1024 * spare_kib}", folder], capture_output=True).returncode:
            pass
        try:
            yield
        finally:
            subprocess.run(["mount", "-o", f"remount,{ROOMY}", folder], check=True)

    def unmount(self, folder):
        if folder in self.mounted:
            self.mounted.remove(folder)
            subprocess.run(["umount", "--lazy", folder], check=True)

    def close(self):
        """Leaves each disk's files where the disk was, for whoever must trace a failure."""
        for folder in list(self.mounted):
            kept = folder.with_name(folder.name + ".kept")
            subprocess.run(["cp", "-a", folder, kept])
            self.unmount(folder)
            kept.replace(folder)
