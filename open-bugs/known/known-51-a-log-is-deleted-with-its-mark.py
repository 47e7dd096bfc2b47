#!/usr/bin/env python3
"""A process is killed after a commit. Its write-ahead log and the file `-synced` are deleted, and the commit is gone with no error.

--control: only the log is deleted.
"""

import shutil
import sqlite3
import sys
from contextlib import closing

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

with Store() as store:
    killed = store.device("killed")
    # While another connection is open the log stays, so a copy of the folder is what a kill would leave.
    with closing(sqlite3.connect(store.ada.folder / "circlestore.db")) as other:
        other.execute("SELECT * FROM sqlite_schema").fetchall()
        store.ada.write("INSERT INTO patient VALUES ('rosa', 'Rosa')")
        shutil.copytree(store.ada.folder, killed.folder, ignore=shutil.ignore_patterns("*.listener", "*.doorbell", "*-shm"))
    for suffix in ["-wal"] if CONTROL else ["-wal", "-synced"]:
        (killed.folder / f"circlestore.db{suffix}").unlink()
    if error := killed.attempt("sql", "SELECT * FROM patient"):
        conclude(error == "DatabaseDamaged", f"the folder fails as {error}")
    names = killed.values("SELECT name FROM patient")
    conclude(names == ["Rosa"], f"the folder opens with no error, and shows {names}")
