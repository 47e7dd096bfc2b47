#!/usr/bin/env python3
"""`check_latecomers.py VERSION` upgrades a store during a restart that some devices have missed. See make_latecomers.py."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from rig import Device, Relay, settle, try_to_sync, unpacked  # noqa: E402


def connect(root: Path, relay: Relay, *names: str) -> list[Device]:
    devices = [Device(root / it) for it in names]
    for device in devices:
        device.run("relays", relay.url)
    return devices


def recover(root: Path, admin: Device, *others: Device) -> None:
    """The upgrade stops a store whose restart is open. No device can be its source, so each sends its own writes again."""
    if root.name == "open":
        try_to_sync([*others, admin])
        for words in (["restart", "--destroy"], ["restart", "--end"]):
            admin.run(*words)
            try_to_sync([admin, *others])


def tasks(device: Device) -> set[str]:
    return {it for (it,) in device.rows("SELECT id FROM task")}


def a_device_that_was_updated_before_the_loss_is_let_in(root: Path) -> None:
    with Relay(root / "lost", "--nothing-lost") as relay:
        (dan,) = connect(root, relay, "dan")
        dan.write("INSERT INTO task VALUES ('dan')")
        settle(dan)
    with Relay(root / "relay") as relay:
        ada, ben, dan = connect(root, relay, "ada", "ben", "dan")
        recover(root, ada, ben)
        settle(ada, ben)
        try_to_sync([dan])
        settle(dan, ada)
    assert "dan" in tasks(ada) and tasks(ada) == tasks(dan), f"ada shows {tasks(ada)}, and dan {tasks(dan)}"


with unpacked(int(sys.argv[1]), "latecomers") as stores:
    for store in stores:
        a_device_that_was_updated_before_the_loss_is_let_in(store)
