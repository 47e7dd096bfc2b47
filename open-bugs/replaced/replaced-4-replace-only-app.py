#!/usr/bin/env python3
"""Rank 2, rows: an app that saves only by REPLACE makes others' concurrent edits lose for good (new with 436c4e87)

Ada saves an order with its line, and swaps two rows' positions, each row by one REPLACE. Ben has edited other columns meanwhile.
In the control she saves only the line, and swaps in one statement.

$CIRCLESTORE names the program. Exits 1 while the bug shows, 0 if not, 2 if not staged. --control leaves out the trigger.
"""
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAM = Path(os.environ.get("CIRCLESTORE", "target/release/circlestore")).resolve()
CIRCLE = "circle TEXT NOT NULL REFERENCES circlestore_circles"
CONTROL = "--control" in sys.argv
sys.excepthook = lambda *error: (sys.__excepthook__(*error), print("could not be staged", flush=True), os._exit(2))


def free_port():
    """Any, unless $PORTS gives a range such as 5000-5999."""
    while "PORTS" in os.environ:
        port = random.SystemRandom().randint(*map(int, os.environ["PORTS"].split("-")))
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass
    return 0


class Failed(Exception):
    def __init__(self, name, text):
        super().__init__(text)
        self.name = name


class Device:
    def __init__(self, folder):
        self.folder = folder

    def run(self, *words, stdin=""):
        done = subprocess.run([PROGRAM, "--json", "-C", self.folder, *map(str, words)], check=False, input=stdin, capture_output=True, text=True, timeout=120)
        reply = json.loads(done.stdout)
        if done.returncode:
            raise Failed(reply["error"], f"{reply['error']}: {reply['message']}")
        return reply

    def attempt(self, *words, stdin=""):
        """The reply, or the error's name."""
        try:
            return self.run(*words, stdin=stdin)
        except Failed as failure:
            return failure.name

    def write(self, sql, *flags):
        return self.run("sql", *flags, stdin=sql)["write"]

    def rows(self, sql):
        return self.run("sql", "--arrays", stdin=sql)["rows"]

    def sync(self):
        return self.run("sync", "--timeout", 60)

    def outcome(self, item):
        return self.rows(f"SELECT state, error FROM circlestore_outbox WHERE id = '{item}'")[0]

    def conflicts(self):
        return self.rows("SELECT error, table_name, content FROM circlestore_conflicts")


class Store:
    """Ada is the admin. Ben manages the circle `team`, Cleo is in it, and Ada is not."""

    def __init__(self, schema, *flags):
        self.schema, self.flags = schema, flags

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp())
        line = [PROGRAM, "--json", "relay", "--data", self.root / "relay", "--listen", f"127.0.0.1:{free_port()}", *map(str, self.flags)]
        self.relay = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        try:
            self.url = json.loads(self.relay.stdout.readline())["url"]
            (self.root / "schema.sql").write_text(self.schema)
            self.devices = self.ada, self.ben, self.cleo = [Device(self.root / name) for name in ("ada", "ben", "cleo")]
            self.ada.run("init", "--relay", self.url, "--schema", self.root / "schema.sql", "--user", "ada")
            self.ada.run("creators", "everyone")
            for device in (self.ben, self.cleo):
                device.run("join", self.ada.run("invite", device.folder.name)["code"])
            self.ben.sync()
            self.team = self.ben.run("circle", "create", "team")["id"]
            self.ben.run("circle", "add", self.team, "cleo")
            self.settle(self.ben)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.relay.kill()
        self.relay.wait()
        shutil.rmtree(self.root)

    def settle(self, *first):
        for device in [*first, *self.devices, *self.devices]:
            device.sync()

    def join(self, name):
        device = Device(self.root / name)
        device.run("join", self.ada.run("invite", name)["code"])
        return device

    def migrate(self, sql, *flags):
        (self.root / "migration.sql").write_text(sql)
        item = self.ada.run("migrate", self.root / "migration.sql", *flags)["id"]
        self.ada.sync()
        assert self.ada.outcome(item)[0] == "applied", self.ada.outcome(item)


def conclude(holds, seen):
    print("holds:" if holds else "BUG:", seen)
    sys.exit(0 if holds else 1)


SCHEMA = """CREATE TABLE purchase (id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE line (id INTEGER PRIMARY KEY, purchase INTEGER REFERENCES purchase ON DELETE CASCADE, amount INTEGER, remark TEXT);
CREATE TABLE stop (id INTEGER PRIMARY KEY, position INTEGER UNIQUE, remark TEXT);"""
SAVE = ("" if CONTROL else "REPLACE INTO purchase VALUES (1, 'gloves'); ") + "REPLACE INTO line VALUES (1, 1, 6, NULL)"
SWAP = "REPLACE INTO stop VALUES (1, 2, NULL)" + (", " if CONTROL else "; REPLACE INTO stop VALUES ") + "(2, 1, NULL)"

with Store(SCHEMA) as store:
    ada, ben, cleo = store.devices
    ada.write("INSERT INTO purchase VALUES (1, 'gloves'); INSERT INTO line VALUES (1, 1, 5, NULL); INSERT INTO stop VALUES (1, 1, NULL), (2, 2, NULL)")
    store.settle()
    late = [ben.write("UPDATE line SET remark = 'large'"), ben.write("UPDATE stop SET remark = 'ring twice' WHERE id = 2")]
    ada.write(SAVE)
    ada.write(SWAP)
    store.settle(ada, ben)
    outcomes = [ben.outcome(item) for item in late]
    restores = [ben.attempt("conflicts", "restore", item) for item in late if ben.outcome(item)[0] == "lost"]
conclude(not restores, (outcomes, restores))
