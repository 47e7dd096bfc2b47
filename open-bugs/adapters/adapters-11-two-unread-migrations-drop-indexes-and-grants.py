#!/usr/bin/env python3
"""Rank 3, connectors: if the PostgreSQL copy reads two migrations at once, a rebuild silently drops the indexes and grants of a column that keeps its name

With --control the feed also runs between the two migrations.

Run it from the project's root. $CIRCLESTORE names the program. Exits 1 while the bug shows, 0 if not, 2 if not staged.
"""
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

PROGRAM = Path(os.environ.get("CIRCLESTORE", "target/release/circlestore")).resolve()
CONTROL = "--control" in sys.argv
sys.path[:0] = [str(Path(it).resolve()) for it in ("sdk/python", ".tools/sqlalchemy")]
sys.excepthook = lambda *error: (sys.__excepthook__(*error), print("could not be staged", flush=True), os._exit(2))


class Failed(Exception):
    pass


class Device:
    def __init__(self, folder):
        self.folder = folder

    def run(self, *words, stdin=""):
        line = [PROGRAM, "--json", "-C", self.folder, *map(str, words)]
        done = subprocess.run(line, check=False, input=stdin, capture_output=True, text=True, timeout=120)
        reply = json.loads(done.stdout)
        if done.returncode:
            raise Failed(reply["error"], reply["message"])
        return reply

    def rows(self, sql):
        return self.run("sql", "--arrays", stdin=sql)["rows"]

    def write(self, sql):
        """Returns once it has applied."""
        self.run("sql", "--wait", "verdict", stdin=sql)

    def sync(self):
        self.run("sync", "--timeout", 60)


@contextmanager
def store(schema):
    """One relay, the admin Ada, and Ben."""
    root = Path(tempfile.mkdtemp())
    line = [PROGRAM, "--json", "relay", "--data", root / "relay", "--listen", "127.0.0.1:0"]
    relay = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        url = json.loads(relay.stdout.readline())["url"]
        (root / "schema.sql").write_text(schema)
        ada, ben = Device(root / "ada"), Device(root / "ben")
        ada.run("init", "--relay", url, "--schema", root / "schema.sql", "--user", "ada")
        ben.run("join", ada.run("invite", "ben")["code"])
        ada.sync()
        yield root, ada, ben
    finally:
        relay.kill()
        relay.wait()
        shutil.rmtree(root)


def conclude(holds, seen):
    print("holds:" if holds else "BUG:", seen)
    sys.exit(0 if holds else 1)


@contextmanager
def postgres():
    """A server of its own, with a database `reports` that the ordinary role `feeder` owns. Gives psql and a URL."""
    tools = max(Path("/usr/lib/postgresql").glob("*/bin"))
    folder, user = Path(tempfile.mkdtemp()), "postgres" if os.getuid() == 0 else None
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]

    def tool(name, *words):
        line = [tools / name, *map(str, words)]
        return subprocess.run(line, check=True, capture_output=True, text=True, user=user, cwd=folder).stdout.strip()

    def psql(sql, database="reports"):
        return tool("psql", "-h", "127.0.0.1", "-p", port, "-U", "postgres", "-Atc", sql, database)

    if user:
        shutil.chown(folder, user)
    tool("initdb", "-D", "data", "-A", "trust", "-E", "UTF8", "-U", "postgres", "--no-sync")
    tool("pg_ctl", "-D", "data", "-l", "log", "-o", f"-p {port} -k '' -h 127.0.0.1", "start")
    try:
        psql("CREATE ROLE feeder LOGIN", "postgres")
        psql("CREATE DATABASE reports OWNER feeder", "postgres")
        yield psql, f"postgres://feeder@127.0.0.1:{port}/reports"
    finally:
        tool("pg_ctl", "-D", "data", "-m", "immediate", "stop")
        shutil.rmtree(folder)



SCHEMA = """CREATE TABLE patient (id INTEGER PRIMARY KEY, town TEXT); INSERT INTO patient VALUES (1, 'oak');
CREATE TABLE town (code TEXT PRIMARY KEY, name TEXT); INSERT INTO town VALUES ('oak', 'Oakby')"""
MIGRATIONS = [
    "CREATE TABLE van (id INTEGER PRIMARY KEY)",
    """CREATE TABLE next (id INTEGER PRIMARY KEY, town TEXT);
    INSERT INTO next SELECT id, (SELECT name FROM town WHERE code = patient.town) FROM patient;
    DROP TABLE patient; ALTER TABLE next RENAME TO patient""",
]
ADDED = "SELECT to_regclass('by_town') IS NOT NULL, has_column_privilege('analyst', 'patient', 'town', 'SELECT')"
with store(SCHEMA) as (root, ada, ben), postgres() as (psql, url):
    feed = "feed", "reports", "--postgres", url, "--once"
    ben.run(*feed)
    psql("CREATE INDEX by_town ON patient (town); CREATE ROLE analyst; GRANT SELECT (town) ON patient TO analyst")
    for sql in MIGRATIONS:
        if CONTROL:
            ben.run(*feed)
        (root / "migration.sql").write_text(sql)
        ada.run("migrate", root / "migration.sql")
        ada.sync()
    ben.run(*feed)
    assert psql("SELECT town FROM patient") == "Oakby"
    added = psql(ADDED)
conclude(added == "t|t", f"the index and the grant are there: {added}")
