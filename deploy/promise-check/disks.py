"""Disks that fill up, and disks whose syncs fail. The first are a tmpfs in the check's own mount namespace, so there are none without root."""
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

ROOMY = "size=2g"
FAILING_CALLS = Path(__file__).resolve().parents[2] / "crates/circlestore-cli/tests/rig/failing_calls.c"


class Disks:
    def __init__(self, root):
        self.mounted, self.library = set(), root / "failing_calls.so"
        subprocess.run(["cc", "-w", "-shared", "-fPIC", FAILING_CALLS, "-ldl", "-o", self.library], check=True)

    def environment(self, folder, name):
        """In a process that has this, the folder's syncs fail during `failing(name)`. What it had written stays in the system's cache."""
        return {"LD_PRELOAD": str(self.library), "FAULT_CALL": "sync", "FAULT_PATH": str(folder), "FAULT_FLAG": f"{name}.failing", "FAULT_STRUCK": f"{name}.struck"}

    @contextmanager
    def failing(self, name):
        flag = Path(f"{name}.failing")
        flag.touch()
        try:
            yield
        finally:
            flag.unlink()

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
