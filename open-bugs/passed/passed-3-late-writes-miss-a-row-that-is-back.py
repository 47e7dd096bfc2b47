#!/usr/bin/env python3
"""Rank 2, rows: after two keys are swapped and swapped back, an offline delete ends applied and does nothing, and an offline edit can never be restored (new with 7d880779)

Offline, Ben deletes Omar in bed 2, and gives Rosa in bed 1 insulin. Ada swaps the beds and swaps them back, so the rows are just as Ben saw them. His delete ends applied with no conflict, and Omar stays. His other write loses as ParentMissing, and its restore fails. The control leaves out the swaps.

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
        done = subprocess.run([PROGRAM, "--json", "-C", self.folder, *map(str, words)], input=stdin, check=False, capture_output=True, text=True, timeout=120)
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


SCHEMA = f"""CREATE TABLE bed (id INTEGER PRIMARY KEY, who TEXT, note TEXT);
CREATE TABLE med (id TEXT PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE ON UPDATE CASCADE, drug TEXT);
CREATE TABLE chart ({CIRCLE}, id TEXT, text TEXT, PRIMARY KEY (circle, id));"""
SWAP = "UPDATE bed SET id = 9 WHERE id = 1; UPDATE bed SET id = 1 WHERE id = 2; UPDATE bed SET id = 2 WHERE id = 9"
FOR_ROSA = "UPDATE bed SET note = 'Rosa is diabetic' WHERE id = 1; INSERT INTO med VALUES ('m', 1, 'insulin for Rosa')"
GIVEN = "SELECT who, note, drug FROM med JOIN bed ON bed.id = med.bed"

with Store(SCHEMA) as store:
    ada, ben, cleo = store.devices
    ada.write("INSERT INTO bed VALUES (1, 'Rosa', NULL), (2, 'Omar', NULL)")
    store.settle()
    delete = ben.write("DELETE FROM bed WHERE who = 'Omar'")
    late = ben.write(FOR_ROSA)
    if not CONTROL:
        ada.write(SWAP)
        ada.write(SWAP)
    store.settle()
    reply = ben.outcome(late)[0] == "applied" or ben.attempt("conflicts", "restore", late)
    store.settle()
    outcome, beds, given = ben.outcome(delete), cleo.rows("SELECT who FROM bed"), cleo.rows(GIVEN)
    is_dropped = outcome[0] == "applied" and ["Omar"] in beds and not any('"id":2' in it[2] for it in cleo.conflicts())
conclude(not is_dropped and bool(given), f"the delete is {outcome}, the beds are {beds}, the restore gave {reply}")
