#!/usr/bin/env python3
"""`make_restarts.py VERSION` writes restarts.tar.zst with that version's program, and refuses to replace it.

Each store's relay was restored from a backup, and each was left at another stage of a restart:

- `gate`: nobody has restarted it.
- `open`: Ada has, and has given back what she had. No other device has heard of that.
- `owing`: the same, but Ben's device has connected once. In version 6 it was cut off before it gave anything back.
- `ended`: all but Cleo have returned, and Ada has ended the restart.
"""

import json
import shutil
import socket
import sys
import tempfile
import threading
from contextlib import suppress
from pathlib import Path

sys.dont_write_bytecode = True
from rig import Device, Failed, Relay, call, pack, settle, try_to_sync  # noqa: E402

VERSION = int(sys.argv[1])
SCHEMA = """
CREATE TABLE supply (id TEXT PRIMARY KEY, qty INTEGER NOT NULL /* merge: sum */);
CREATE TABLE task (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL,
  PRIMARY KEY (audience, id));
"""


def pass_on(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def url_that_ends(relay: Relay, connections: int) -> str:
    """An address on loopback that leads to the relay for only so many connections."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve() -> None:
        with listener:
            for _ in range(connections):
                near = listener.accept()[0]
                far = socket.create_connection(("127.0.0.1", int(relay.url.split(":")[2])))
                for pair in ((near, far), (far, near)):
                    threading.Thread(target=pass_on, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"ws://127.0.0.1:{listener.getsockname()[1]}"


def expect_failure(device: Device, name: str) -> None:
    try:
        device.run("sync", "--timeout", 3)
    except Failed as failed:
        assert failed.name == name, failed
    else:
        raise AssertionError(f"{device.name} has synced")


def restart(stage: str, relay: Relay, ada: Device, ben: Device, dan: Device, gus: Device) -> None:
    expect_failure(gus, "RelayRestored")
    expect_failure(ben, "RelayRolledBack")
    if stage != "gate":
        ada.run("restart")
        ada.sync()
    if stage == "owing":
        ben.run("relays", url_that_ends(relay, 2))
        expect_failure(ben, "RelayUnreachable")
        assert ben.run("status")["audiences"]["store"]["state"] == "reloading"
    if stage == "ended":
        settle(ben, dan, gus, ada)
        ada.run("restart", "--end")
        settle(ada, ben, dan, gus)


def resume(stage: str, _: Relay, ada: Device, ben: Device, dan: Device, gus: Device) -> None:
    expect_failure(gus, "RelayRestored")
    try_to_sync([ada])
    if stage != "gate":
        ada.run("restart")
        try_to_sync([ada, ada])
    if stage == "owing":
        try_to_sync([ben])
    if stage == "ended":
        try_to_sync([ben, dan, gus, ada] * 2)
        ada.run("restart", "--end")
        try_to_sync([ada, ben])
        settle(ada, ben, dan, gus)


def make(root: Path) -> None:
    """Each task of the store takes one from the supply, so a write that applies twice shows."""
    ada, ben, cleo, dan, fay, gus = (Device(root / it) for it in ["ada", "ben", "cleo", "dan", "fay", "gus"])
    tasks: list[tuple[str, str]] = []

    def write(device: Device, task: str, *audiences: str) -> None:
        inserts = [f"INSERT INTO task VALUES ('{it}', '{task}');" for it in audiences]
        device.write("".join(inserts) + "UPDATE supply SET qty = qty - 1" * ("store" in audiences))
        tasks.extend((it, task) for it in audiences)

    (root / "schema.sql").write_text(SCHEMA)
    with Relay(root / "relay") as relay:
        ada.run("init", "--relay", relay.url, "--schema", root / "schema.sql", "--user", "ada")
        ada.write("INSERT INTO supply VALUES ('gauze', 100)")
        for device in (ben, cleo, fay, gus):
            device.run("join", ada.run("invite", device.name)["code"])
        if VERSION >= 7:
            ada.run("creators", "everyone")
        settle(ada, ben)
        team = ben.run("circle", "create", "team")["id"]
        ben.run("circle", "add", team, "cleo", "fay", "gus")
        write(ben, "backed up", "store", team)
        settle(ben, ada, cleo, fay, gus)
        call("backup", root / "monday", "--data", root / "relay")

        # Fay and Gus read none of what follows.
        write(ben, "spanning", "store", team)
        ben.run("circle", "remove", team, "fay")
        write(ben, "after the removal", team)
        dan.run("join", ada.run("invite", "dan")["code"])
        write(dan, "by a newcomer", "store")
        settle(ben, dan, ada, cleo)
        write(cleo, "read by nobody else", team)
        cleo.sync()
    shutil.rmtree(root / "relay")
    call("restore", root / "monday", "--data", root / "relay")
    shutil.rmtree(root / "monday")

    with Relay(root / "relay") as relay:
        for device in (ada, ben, cleo, dan, fay, gus):
            device.run("relays", relay.url)
        write(gus, "pending", "store", team)
        (restart if VERSION == 6 else resume)(root.name, relay, ada, ben, dan, gus)
    (root / "expected.json").write_text(json.dumps({"team": team, "tasks": tasks}))


with tempfile.TemporaryDirectory() as scratch:
    stages = ["gate", "open", "owing", "ended"]
    for stage in stages:
        Path(scratch, stage).mkdir()
        make(Path(scratch, stage))
    pack(VERSION, "restarts", Path(scratch))
