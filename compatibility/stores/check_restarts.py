#!/usr/bin/env python3
"""Takes the stores of restarts.tar.zst through a recovery with the present program. See make_restarts.py.

    check_restarts.py VERSION [STAGE...]
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from rig import Device, Failed, Relay, settle, try_to_sync, unpacked  # noqa: E402

VERSION = int(sys.argv[1])
TASKS = "SELECT audience, id FROM task"
VOIDED = "SELECT audience, content ->> 'id' FROM circlestore_voided_rows WHERE table_name = 'task'"
# No device can return version 6's changes of keys, so none is a source. Each sends its own writes again.
HELD_BACK = {(6, "gate"): "refused", (6, "owing"): "waits"}


def pairs(device: Device, sql: str) -> set[tuple[str, str]]:
    return {(audience, task) for audience, task in device.rows(sql)}


def restart_plainly(admin: Device, everyone: list[Device]) -> str:
    """Says whether the restart is `refused`, or `waits`, because it would give up writes. Otherwise it `goes on`."""
    try:
        admin.run("restart")
    except Failed as failure:
        assert "WouldDestroy" in str(failure), failure
        return "refused"
    try_to_sync(everyone)
    return "waits" if admin.rows("SELECT 1 FROM circlestore_restart WHERE reason = 'loss'") else "goes on"


def check(root: Path) -> None:
    facts = json.loads((root / "expected.json").read_text())
    team, written = facts["team"], {(audience, task) for audience, task in facts["tasks"]}
    everyone = [Device(root / it) for it in ["ada", "ben", "cleo", "dan", "fay", "gus"]]
    ada, ben, cleo, dan, fay, gus = everyone
    # From version 7, a relay notices that its folder is a copy. This one lacks nothing that its original had.
    with Relay(root / "relay", *(["--nothing-lost"] if VERSION >= 7 else [])) as relay:
        for device in everyone:
            device.run("relays", relay.url)
        if root.name != "ended":
            try_to_sync(everyone)
            outcome = restart_plainly(ada, everyone)
            assert outcome == HELD_BACK.get((VERSION, root.name), "goes on"), f"a plain restart: {outcome}"
            if outcome != "goes on":
                ada.run("restart", "--destroy")
                try_to_sync(everyone)
            try_to_sync(everyone)
            ada.run("restart", "--end")
            try_to_sync(everyone)
        settle(*everyone)
        ben.write(f"INSERT INTO task VALUES ('{team}', 'afterwards')")
        settle(ben, *everyone)

    shown = pairs(ben, TASKS)
    assert (team, "afterwards") in shown, "the circle takes no write"
    assert written <= shown, f"these are lost: {written - shown}"
    in_the_store = {it for it in shown if it[0] == "store"}
    for device in everyone:
        wanted = shown if device in (ben, cleo, gus) else in_the_store
        assert pairs(device, TASKS) == wanted, f"{device.name} shows {pairs(device, TASKS)}"
        assert device.rows("SELECT qty FROM supply") == [[100 - len(in_the_store)]], "a write has applied twice"
        assert not pairs(device, VOIDED) & wanted, f"{device.name} lists rows that are back"
        assert device.digests().items() <= ben.digests().items(), f"{device.name} has other digests"
        assert device.run("doctor")["intact"], f"{device.name}'s rows do not match their digests"


def holds(store: Path) -> bool:
    try:
        check(store)
    except (AssertionError, Failed) as failure:
        print(f"FAILED: {store.name}: {failure}")
        return False
    print(f"{store.name} holds")
    return True


with unpacked(VERSION, "restarts") as stores, ThreadPoolExecutor() as pool:
    outcomes = list(pool.map(holds, [it for it in stores if it.name in (sys.argv[2:] or [it.name])]))
sys.exit(not (outcomes and all(outcomes)))
