#!/usr/bin/env python3
"""Writes latecomers.tar.zst with the program of version 6, and refuses to replace it.

The relay was restored from a backup, and Ada has restarted the store. Ben has followed her, and Fay's revocation was lost.
Cleo has nine writes that were lost, and has not connected since. Dan has read only what the backup has. The folder
`lost` is the relay as it was when it was backed up. In the store `ended`, unlike in `open`, Ada has ended the restart.
"""

import shutil
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from rig import Device, Relay, call, pack, settle, try_to_sync  # noqa: E402


def make(root: Path) -> None:
    ada, ben, cleo, dan, fay = (Device(root / it) for it in ["ada", "ben", "cleo", "dan", "fay"])
    (root / "schema.sql").write_text("CREATE TABLE task (id TEXT PRIMARY KEY);")
    with Relay(root / "relay") as relay:
        ada.run("init", "--relay", relay.url, "--schema", root / "schema.sql", "--user", "ada")
        for device in (ben, cleo, dan, fay):
            device.run("join", ada.run("invite", device.name)["code"])
        settle(ada, ben, cleo, dan)
        call("backup", root / "monday", "--data", root / "relay")
        for number in range(9):
            cleo.write(f"INSERT INTO task VALUES ('cleo {number}')")
            cleo.sync()
        ada.run("revoke", "fay")
        settle(ada, ben)
    shutil.rmtree(root / "relay")
    call("restore", root / "monday", "--data", root / "relay")
    call("restore", root / "monday", "--data", root / "lost", "--nothing-lost")
    for unused in (root / "monday", fay.folder):
        shutil.rmtree(unused)

    with Relay(root / "relay") as relay:
        for device in (ada, ben):
            device.run("relays", relay.url)
        try_to_sync([ada])
        ada.run("restart")
        settle(ada, ben)
        if root.name == "ended":
            ada.run("restart", "--end")
            ada.sync()


with tempfile.TemporaryDirectory() as scratch:
    for stage in ("ended", "open"):
        Path(scratch, stage).mkdir()
        make(Path(scratch, stage))
    pack(6, "latecomers", Path(scratch))
