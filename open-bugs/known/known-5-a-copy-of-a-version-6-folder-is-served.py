#!/usr/bin/env python3
"""A relay starts on an old copy of a version 6 folder, and serves a user who has been revoked since.

--control: a device that had read further connects first.
"""

import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "compatibility/stores"))
from rig import Device, Failed, Relay, try_to_sync, unpacked

with unpacked(6, "stores") as (root, *_):
    ada, dan = Device(root / "ada"), Device(root / "dan")
    shutil.copytree(root / "relay", root / "copy")
    with Relay(root / "relay") as relay:
        ada.run("relays", relay.url)
        ada.sync()
        ada.run("revoke", "dan")
        ada.sync()
    with Relay(root / "copy") as relay:
        for device in (ada, dan):
            device.run("relays", relay.url)
        try_to_sync([ada] if "--control" in sys.argv else [])
        try:
            dan.sync()
        except Failed as failure:
            print(f"the revoked user's sync fails as {failure.name}")
            sys.exit(0 if failure.name == "RelayRestored" else 2)
sys.exit("the revoked user's sync succeeds")
