#!/usr/bin/env python3
"""Plays many nights of shifts on the real programs, and prints a line of figures for each. See retiring.md.

Usage: CIRCLESTORE=PROGRAM retiring-nights.py ROWS_A_NIGHT SECONDS_A_NIGHT NIGHTS [abandoned]

No clock is faked. A row's time is set so that it falls due 40 nights after its insert, and the retention is 7 nights.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parents[1] / "open-bugs/known"))
from rig import PROGRAM, Device, Store

ROWS, SECONDS, NIGHTS = map(int, sys.argv[1:4])
SCHEMA = """
CREATE TABLE patient (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE shift (id TEXT PRIMARY KEY, starts TEXT, ends TEXT, patient INTEGER REFERENCES patient, minutes INTEGER)
  /* keep: 40 days by starts */;
CREATE INDEX shift_by_patient ON shift (patient, starts);
CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, body TEXT,
  shift TEXT REFERENCES shift ON DELETE SET NULL, PRIMARY KEY (circle, id));"""


def series(count: int) -> str:
    return f"WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {count}) "


def megabytes(folder: Path) -> float:
    return round(sum(it.stat().st_size for it in folder.rglob("*") if it.is_file()) / 1e6, 1)


def cost(device: Device, *words: str) -> tuple[float, int]:
    """A command's processor time in seconds, and its peak memory in MB."""
    process = subprocess.Popen([PROGRAM, "-C", device.folder, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, words
    return round(usage.ru_utime + usage.ru_stime, 2), usage.ru_maxrss // 1024


flags = ["--retention", f"{7 * SECONDS}s", "--user-write-bytes-per-day", str(1 << 40)]
with Store("kim", "ben", "cleo", schema=SCHEMA, flags=flags) as store:
    store.ada.run("keeper", "trust", "kim")
    store.ada.write(series(5000) + "INSERT INTO patient SELECT i, 'Patient ' || i FROM n")
    store.settle()
    store.ben.note(store.circle(store.ben, "quiet"), "One note")
    if "abandoned" in sys.argv:
        store.cleo.note(store.circle(store.cleo, "abandoned"), "One note")
    store.settle()
    keeper, began = store.start(store.kim, "keeper"), time.time()
    for night in range(1, NIGHTS + 1):
        due = int(began + (night + 39) * SECONDS) - 40 * 86400
        for done in range(0, ROWS, 5000):
            store.ada.write(
                series(min(5000, ROWS - done)) + f"INSERT INTO shift SELECT uuid7(), datetime({due} - abs(random() % 2), 'unixepoch'), "
                f"datetime({due} + abs(random() % 30000), 'unixepoch'), 1 + abs(random() % 5000), abs(random() % 480) FROM n"
            )
        store.ada.sync()
        figures = {"inserts": cost(store.ben, "sync"), "retirer": cost(store.ada, "retire"), "retiring": cost(store.ben, "sync")}
        figures |= {"live": store.ben.values("SELECT count(*) FROM shift")[0], "phone": megabytes(store.ben.folder), "relay": megabytes(store.data)}
        if night % 10 == 0:
            new = Device(store.root / f"new{night}")
            figures["install"] = (*cost(new, "join", store.ada.run("invite", new.name)["code"]), megabytes(new.folder))
            shutil.rmtree(new.folder)
            figures["keeper"] = Path(f"/proc/{keeper.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        print(night, f"late by {max(0, time.time() - began - night * SECONDS):.0f} s", figures, flush=True)
        time.sleep(max(0, began + night * SECONDS - time.time()))
    print("archived", store.ada.run("archive", "sql", "SELECT count(*) AS n FROM shift")["rows"], "live", store.ada.values("SELECT count(*) FROM shift"))
