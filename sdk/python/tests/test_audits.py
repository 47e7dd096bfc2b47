"""An audit says what it lacks."""

import os
import subprocess

from circlestore import Device

from .rig import ADD, RelayCase


class Audits(RelayCase):
    def command(self, *words):
        subprocess.run([os.environ["CIRCLESTORE"], *words], cwd=self.folder, check=True, capture_output=True)

    def test_an_audit_after_a_restore_names_the_gap(self):
        with Device.create(self.folder / "ada", **self.store) as ada:
            ada.sync()
            self.command("backup", "--data", "relay", "backup")
            ada.verdict(ada.execute(ADD, ["gloves", 1]).write)
            self.assertIsNone(ada.log().lost_through)
        self.relay.kill()
        self.relay.wait()
        self.command("restore", "backup", "--data", "restored")
        words = ["relay", "--json", "--data", "restored", "--listen", self.url.split("/")[2]]
        relay = subprocess.Popen(
            [os.environ["CIRCLESTORE"], *words], cwd=self.folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        self.addCleanup(self.enterContext(relay).kill)
        relay.stdout.readline()
        self.command("-C", "ada", "restart")
        with Device.open(self.folder / "ada") as ada:
            ada.sync()
            self.assertIsNotNone(ada.log().lost_through)
