#!/usr/bin/env python3
"""What it costs one device with a large store to leave a small circle and join another.

usage: workloads/leave_and_join.py PROGRAM [--visits N] [--tasks N] [--rounds N]

The store is Larkspur's. Its tasks share a table with circles' tasks, so a purge must scrub that table. Each figure is of one
`circlestore sync`, in a folder without a key and in one with. The files go where $TMPDIR says.
"""

import argparse
import json
import os
import random
import resource
import socket
import sqlite3
import statistics
import subprocess
import tempfile
import time
import uuid
from pathlib import Path
from typing import Any, NamedTuple

SCHEMA = Path(__file__).parent / "parts/larkspur.sql"
SECRET = "warfarin"


class Cost(NamedTuple):
    seconds: float
    processor_seconds: float
    written_mb: float

    def __str__(self) -> str:
        return f"{self.seconds:.3f} s, {self.processor_seconds:.3f} s of processor, {self.written_mb:.1f} MB written"


def spent() -> Cost:
    """By the child processes that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    counts = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return Cost(time.monotonic(), usage.ru_utime + usage.ru_stime, int(counts["wchar"]) / 1e6)


class Device:
    def __init__(self, program: str, folder: Path, *options: str) -> None:
        self.folder, self.command = folder, [program, "--json", "-C", str(folder), *options]

    def run(self, *arguments: str) -> Any:
        done = subprocess.run([*self.command, *arguments], capture_output=True, text=True, check=False)
        if done.returncode:
            raise SystemExit(f"{arguments[0]} has failed: {done.stdout}{done.stderr}")
        return json.loads(done.stdout)

    def cost_of(self, *arguments: str) -> Cost:
        before = spent()
        self.run(*arguments)
        return Cost(*(after - it for after, it in zip(spent(), before, strict=True)))

    def has_a_trace(self, text: str) -> bool:
        return subprocess.run(["grep", "-rqF", "-D", "skip", text, self.folder], check=False).returncode == 0


def fill(path: Path, visits: int, tasks: int) -> None:
    draws = random.Random(1)

    def keys(count: int) -> list[str]:
        return sorted(str(uuid.UUID(int=draws.getrandbits(128))) for _ in range(count))

    patients = keys(visits // 32 + 1)
    database = sqlite3.connect(path)
    database.executescript(f"PRAGMA cache_size = -500000; {SCHEMA.read_text()}")
    database.executemany("INSERT INTO patient (id, mrn, name) VALUES (?, ?, 'A patient')", zip(patients, range(len(patients))))
    database.executemany(
        "INSERT INTO visit (id, patient, starts_at, carer) VALUES (?, ?, ?, ?)",
        ((it, draws.choice(patients), start, f"carer {draws.randrange(9999)}") for start, it in enumerate(keys(visits))),
    )
    database.executemany(
        "INSERT INTO task (id, title, patient) VALUES (?, ?, ?)",
        ((it, draws.randbytes(23).hex(), draws.choice(patients)) for it in keys(tasks)),
    )
    database.commit()
    database.close()


def measure(program: str, folder: Path, url: str, rounds: int) -> None:
    ada = Device(program, folder / "ada")
    ada.run("init", "--relay", url, "--user", "ada", "--from", str(folder / "first.db"))
    (folder / "key").write_bytes(os.urandom(32))
    for name, options in [("plain", []), ("keyed", ["--key-file", str(folder / "key")])]:
        nurse = Device(program, folder / name, *options)
        print(f"{name} install: {nurse.cost_of('join', ada.run('invite', name)['code'])}", flush=True)
        costs = []
        for turn in range(rounds + 1):
            circle = ada.run("circle", "create", f"{name}{turn}")["id"]
            ada.run("sql", f"INSERT INTO task (audience, title) VALUES ('{circle}', '{SECRET} {turn}.')")
            if turn:
                ada.run("circle", "remove", f"{name}{turn - 1}", name)
            ada.run("circle", "add", circle, name)
            ada.run("sync")
            costs.append(nurse.cost_of("sync"))
            shown = json.dumps(nurse.run("sql", "SELECT title FROM task WHERE audience <> 'store'"))
            if shown.count(SECRET) != 1 or f"{SECRET} {turn}." not in shown or nurse.has_a_trace(f"{SECRET} {turn - 1}."):
                raise SystemExit(f"the wrong rows are left: {shown}")
        print(f"{name} join alone: {costs[0]}\n{name} first leave and join: {costs[1]}")
        print(f"{name} later ones, median: {Cost(*map(statistics.median, zip(*costs[2:], strict=True)))}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("program")
    for option, default in [("--visits", 1_900_000), ("--tasks", 60_000), ("--rounds", 4)]:
        parser.add_argument(option, type=int, default=default)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, socket.socket() as probe:
        folder = Path(name)
        fill(folder / "first.db", given.visits, given.tasks)
        probe.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{probe.getsockname()[1]}"
        probe.close()
        command = [given.program, "relay", "--listen", address, "--data", str(folder / "relay"), "--no-mirror"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as relay:
            try:
                measure(given.program, folder, f"ws://{address}", max(given.rounds, 2))
            finally:
                relay.terminate()


if __name__ == "__main__":
    main()
