"""A relay, devices and a PostgreSQL on loopback, driven through the command line. $CIRCLESTORE names the program.

A case exits with 1 while its bug shows, with 0 if the promise holds, and with 2 if it could not be staged.
"""
import atexit
import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM = Path(os.environ.get("CIRCLESTORE", "target/release/circlestore")).resolve()
CIRCLE = "circle TEXT NOT NULL REFERENCES circlestore_circles"
NOTES = f"CREATE TABLE note ({CIRCLE}, id TEXT NOT NULL, body TEXT, PRIMARY KEY (circle, id));"
CONTROL = "--control" in sys.argv
ROOT = Path(tempfile.mkdtemp(prefix="feed-case-"))
ROOT.chmod(0o755)
STARTED = []


def clean_up():
    for process, stop in reversed(STARTED):
        if process.poll() is None:
            process.send_signal(stop)
            process.wait()
    shutil.rmtree(ROOT, ignore_errors=True)


atexit.register(clean_up)
sys.excepthook = lambda *error: (sys.__excepthook__(*error), print("could not be staged", flush=True), clean_up(), os._exit(2))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def start(line, stop=signal.SIGKILL, **options):
    process = subprocess.Popen([str(it) for it in line], text=True, **options)
    STARTED.append((process, stop))
    return process


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def until(test, seconds):
    end = time.time() + seconds
    while not (outcome := test()) and time.time() < end:
        time.sleep(0.1)
    return outcome


class Failed(Exception):
    def __init__(self, name, text):
        super().__init__(text)
        self.name = name


class Device:
    def __init__(self, folder):
        self.folder, self.name = folder, folder.name

    def run(self, *words, stdin=""):
        done = subprocess.run([PROGRAM, "--json", "-C", self.folder, *map(str, words)], input=stdin, check=False, capture_output=True, text=True, timeout=120)
        self.stderr = done.stderr
        try:
            reply = json.loads(done.stdout)
        except ValueError:
            raise RuntimeError(f"{words} exits with {done.returncode}: {done.stdout[-300:]} {done.stderr[-600:]}") from None
        if done.returncode:
            raise Failed(reply["error"], f"{reply['error']}: {reply['message']}")
        return reply

    def start(self, *words, **options):
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **options}
        return start([PROGRAM, "--json", "-C", self.folder, *words], **options)

    def write(self, sql, *flags):
        return self.run("sql", *flags, stdin=sql)["write"]

    def save(self, sql):
        return self.write(sql, "--wait", "verdict")

    def rows(self, sql):
        return self.run("sql", "--arrays", stdin=sql)["rows"]

    def sync(self):
        return self.run("sync", "--timeout", 60)

    def outcome(self, item):
        return self.rows(f"SELECT state, error FROM circlestore_outbox WHERE id = '{item}'")[0]

    def file(self, name, text):
        path = self.folder.parent / name
        path.write_bytes(text if isinstance(text, bytes) else text.encode())
        return path

    def migrate(self, sql, *flags):
        item = self.run("migrate", self.file("migration.sql", sql), *flags)["id"]
        self.sync()
        state, error = self.outcome(item)
        if state != "applied":
            raise Failed(error, f"the migration is {state}: {error}")

    def apply(self, lines, *flags):
        return self.run("directory", "apply", self.file("staff.csv", "\n".join(["id,name,circle,role", *lines, ""])), *flags)

    def members(self, circle):
        return {it["name"]: it["role"] + (f" ({it['waiting']})" if it["waiting"] else "") for it in self.run("circle", "members", circle)["members"]}


class Store:
    """One relay. With a schema, Ada founds a store on it."""

    def __init__(self, schema=None, *flags):
        self.root, self.flags, self.port = Path(tempfile.mkdtemp(dir=ROOT)), flags, free_port()
        self.data = self.root / "relay"
        self.start_relay()
        self.ada = Device(self.root / "ada")
        if schema is not None:
            self.ada.run("init", "--relay", self.url, "--schema", self.ada.file("schema.sql", schema), "--user", "ada")

    def start_relay(self):
        line = [PROGRAM, "--json", "relay", "--data", self.data, "--listen", f"127.0.0.1:{self.port}", *self.flags]
        self.relay = start(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.url = json.loads(self.relay.stdout.readline())["url"]

    def stop_relay(self):
        self.relay.kill()
        self.relay.wait()

    def back_up(self, name):
        Device(self.root).run("backup", self.root / name, "--data", self.data)

    def restore(self, name):
        """The relay loses its disk, and starts again from a backup."""
        self.stop_relay()
        shutil.rmtree(self.data)
        Device(self.root).run("restore", self.root / name, "--data", self.data)
        self.start_relay()

    def join(self, name, code=None, *flags):
        device = Device(self.root / name)
        device.user = device.run("join", code or self.ada.run("invite", name)["code"], *flags)["user"]
        return device


class Postgres:
    def __init__(self, *settings):
        found = shutil.which("initdb") or max(glob.glob(".tools/**/initdb", recursive=True) + glob.glob("/usr/lib/postgresql/*/bin/initdb"))
        self.tools, self.port, self.settings = Path(found).resolve().parent, free_port(), settings
        self.folder = Path(tempfile.mkdtemp(dir=ROOT))
        self.owner = {"user": "nobody", "cwd": "/"} if os.geteuid() == 0 else {}
        if self.owner:
            shutil.chown(self.folder, "nobody")
        line = [self.tools / "initdb", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--no-sync", "-D", self.folder]
        subprocess.run(line, check=True, capture_output=True, **self.owner)
        self.url = f"postgresql://postgres@127.0.0.1:{self.port}/postgres"
        self.start()

    def start(self):
        flags = [it for one in ["listen_addresses=127.0.0.1", "unix_socket_directories=", *self.settings] for it in ("-c", one)]
        line = [self.tools / "postgres", "-D", self.folder, "-p", self.port, *flags]
        self.process = start(line, signal.SIGQUIT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **self.owner)
        assert until(lambda: self.sql("SELECT 1", check=False) == "1", 60)

    def stop(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def sql(self, text, check=True):
        done = subprocess.run([self.tools / "psql", "-XAtq", "-v", "ON_ERROR_STOP=1", self.url], input=text, check=False, capture_output=True, text=True, timeout=120)
        assert not (check and done.returncode), done.stderr
        return done.stdout.strip()

    def rows(self, query):
        return [list(it.values()) for it in json.loads(self.sql(f"SELECT coalesce(json_agg(it), '[]') FROM ({query}) AS it"))]


def conclude(holds, seen):
    print("holds:" if holds else "BUG:", seen)
    sys.exit(0 if holds else 1)


def attempt(device, *words):
    """The reply, or the named failure."""
    try:
        return device.run(*words)
    except Failed as error:
        return error


def resume(store, devices):
    """Steps 2 to 4 of docs/operating/restoring.md."""
    for device in devices:
        attempt(device, "sync", "--timeout", 5)
    store.ada.run("restart")
    for device in [store.ada, *devices]:
        attempt(device, "sync", "--timeout", 5)
    attempt(store.ada, "restart", "--end")
    for device in devices * 2:
        device.sync()


def staff(store, lines):
    """Ada applies the file, and everyone in it joins."""
    return {it["name"]: store.join(it["name"], it["code"]) for it in store.ada.apply(lines)["invited"]}


# The control does not restore Ada's folder.
LINES = ["101,Dan,north,manager", "103,Fay,,", "102,Eve,north,"]
s = Store("CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT);")
eve = staff(s, LINES)["Eve"]
s.ada.sync()
s.ada.run("creators", "add", "Eve")
s.ada.sync()
eve.sync()
eve.run("circle", "create", "diary")
eve.sync()
assert s.ada.apply(LINES[:2], "--revoke")["revoked"] == 1
shutil.copytree(s.ada.folder, s.root / "backup")
revocation = s.ada.run("revoke", "Eve")["id"]
s.ada.sync()
assert s.ada.outcome(revocation)[0] == "applied"
if not CONTROL:
    shutil.rmtree(s.ada.folder)
    shutil.copytree(s.root / "backup", s.ada.folder)
s.ada.sync()
reply = s.ada.apply(LINES)
s.ada.save("INSERT INTO t VALUES (1, 'after her revocation')")
attempt(eve, "sync", "--timeout", 10)
read = attempt(eve, "sql", "SELECT v FROM t")
conclude(isinstance(read, Failed) or not read["rows"], f"reinstated {reply['reinstated']}, warnings {reply['warnings']}; Eve: {read}")
