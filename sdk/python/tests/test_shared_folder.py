"""A folder that one handle reads while another syncs it."""

import os
import subprocess

from circlestore import Device

from .rig import RelayCase

FILL = """WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 10000)
          INSERT INTO note SELECT ?, i, hex(randomblob(40)) FROM n"""


class SharedFolder(RelayCase):
    def command(self, *words):
        subprocess.run([os.environ["CIRCLESTORE"], *words], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def test_an_encrypted_folder_is_still_read_after_another_process_has_made_two_large_loads(self):
        key = bytes(range(32))
        (self.folder / "key").write_text(key.hex())
        with Device.create(self.folder / "ada", **self.store) as ada:
            ada.saved((invitation := ada.invite("Bo")).id)
            Device.join(self.folder / "bo", invitation.code, key=key).close()
            for name in "north", "south":
                ada.execute(FILL, [ada.create_circle(name)])
            ada.sync()
        with Device.open(self.folder / "bo", key=key, online=False) as bo:
            self.assertEqual(bo.query("SELECT * FROM note"), [])
            for name in "north", "south":
                self.command("-C", "ada", "circle", "add", name, "Bo")
                self.command("-C", "ada", "sync")
                self.command("-C", "bo", "--key-file", "key", "sync")
            self.assertEqual(bo.query("SELECT count(*) AS notes FROM note"), [{"notes": 20000}])
