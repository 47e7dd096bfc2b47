#!/usr/bin/env python3
"""P81, P132: a saved write comes back as rows or conflicts, and a device lists its rows until they are back.

Ben inserts a row, and Cleo deletes it. The source has read neither. After the restart Cleo syncs first. The row is back on
all devices, with no conflict, no outbox item and nothing listed. An update in the same place leaves a conflict.
--control: Ben syncs first.
"""
import atexit
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

PROGRAM = os.path.abspath(os.environ.get("CIRCLESTORE", "target/release/circlestore"))
CONTROL = "--control" in sys.argv
DIR = tempfile.mkdtemp(prefix="returned-")
STARTED = []


@atexit.register
def clean_up():
    for process in STARTED:
        process.kill(), process.wait()
    print("kept", DIR) if os.environ.get("KEEP") else shutil.rmtree(DIR, ignore_errors=True)


def on_exception(*failure):
    traceback.print_exception(*failure), clean_up(), sys.stdout.flush(), os._exit(2)


sys.excepthook = on_exception
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def cannot(why):
    print("cannot run:", why), sys.exit(2)


def verdict(is_faulty, fault):
    print("FAULT: " + fault if is_faulty else "ok"), sys.exit(int(bool(is_faulty)))


def at(name):
    return os.path.join(DIR, name)


def run(*words):
    done = subprocess.run([PROGRAM, "--json", *map(str, words)], check=False, capture_output=True, text=True, timeout=120, cwd=DIR)
    try:
        return json.loads(done.stdout)
    except ValueError:
        return {"error": f"exit {done.returncode}", "message": done.stdout + done.stderr}


def must(*words):
    reply = run(*words)
    return cannot(f"{words} failed: {reply}") if reply.get("error") else reply


def free_port():
    """PORTS=FIRST-LAST confines it to a range."""
    while True:
        try:
            port = random.randint(*map(int, os.environ.get("PORTS", "0-0").split("-")))
            with socket.create_server(("127.0.0.1", port)) as probe:
                return probe.getsockname()[1]
        except OSError:
            pass


class Relay:
    def __init__(self, *flags):
        self.flags, self.address = list(flags), f"127.0.0.1:{free_port()}"
        self.start()

    def start(self):
        with open(at("relay.log"), "a") as log:
            line = [PROGRAM, "relay", "--data", at("relay"), "--listen", self.address, *self.flags]
            self.process = subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        STARTED.append(self.process)
        for _ in range(400):
            try:
                return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.address}/readyz", timeout=5).close()
            except OSError:
                time.sleep(0.05)
        cannot("the relay did not start")

    def kill(self):
        self.process.kill(), self.process.wait()

    def back_up(self, name="backup"):
        must("backup", at(name), "--data", at("relay"))

    def lose_disk(self, backup="backup"):
        self.kill(), shutil.rmtree(at("relay"))
        backup and must("restore", at(backup), "--data", at("relay"))
        self.start()


class Device:
    def __init__(self, name, *flags):
        self.name, self.flags = name, ["-C", at(name), *flags]

    def run(self, *words):
        return run(*self.flags, *words)

    def must(self, *words):
        return must(*self.flags, *words)

    def init(self, relay, schema):
        with open(at("schema.sql"), "w") as file:
            file.write(schema)
        self.must("init", "--relay", "ws://" + relay.address, "--schema", at("schema.sql"), "--user", self.name)
        return self

    def invite(self, name, *flags):
        other = Device(name, *flags)
        other.must("join", self.must("invite", name)["code"])
        return other

    def circle(self, name, *members):
        self.must("circle", "create", name), self.sync()
        [(circle,)] = self.rows(f"SELECT id FROM circlestore_circles WHERE name = '{name}'")
        self.sync(), members and self.must("circle", "add", circle, *[it.name for it in members]), sync(self, *members)
        return circle

    def sync(self, seconds=10):
        return self.run("sync", "--timeout", seconds).get("error")

    def save(self, sql):
        reply = self.must("sql", sql)
        self.must("sync", "--timeout", 20)
        return reply

    def rows(self, sql):
        return [tuple(it.values()) for it in self.must("sql", sql)["rows"]]

    def voided(self):
        return self.must("sql", "SELECT change, content, before, obstacle FROM circlestore_voided_rows")["rows"]


def sync(*devices):
    return [it.sync() for it in devices]


def resume(admin, *others):
    """Steps 2 to 4 of docs/operating/restoring.md."""
    sync(admin, *others), admin.must("restart"), [it.sync(3) for it in (admin, *others)]
    admin.run("restart", "--end"), [it.sync(3) for it in (admin, *others)]
    return sync(admin, *others)


# The case.

relay = Relay()
ada = Device("ada").init(relay, "CREATE TABLE note (id TEXT PRIMARY KEY)")
ben, cleo = ada.invite("ben"), ada.invite("cleo")
sync(ada, ben, cleo), relay.back_up()
ben.save("INSERT INTO note VALUES ('x')"), cleo.must("sync"), cleo.save("DELETE FROM note"), ben.must("sync")
relay.lose_disk(), resume(ada), CONTROL and ben.must("sync"), sync(cleo, ben, ada, cleo, ben)
traces = [it.voided() + it.must("conflicts")["conflicts"] + it.must("outbox")["items"] for it in (ada, ben, cleo)]
print(rows := ada.rows("SELECT * FROM note"), traces)
verdict(rows and not any(traces), "the deleted row is back, and nothing says so")
