#!/usr/bin/env python3
"""A process is killed amid the writes of SQLite's checkpoint, and the write-ahead log is deleted. The commit is gone with no error.

--control: the log is not deleted.
"""

import shutil
import sqlite3
import sys
from contextlib import closing

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

LOG_HEADER, FRAME_HEADER = 32, 24

with Store() as store:
    store.ada.run("local", "CREATE TABLE local__dose (text)")
    store.ada.run("sql", "INSERT INTO local__dose VALUES ('Aspirin')")
    killed = store.device("killed")
    # While another connection is open the log stays, so a copy of the folder is what a kill would leave.
    with closing(sqlite3.connect(store.ada.folder / "circlestore.db")) as other:
        other.execute("SELECT * FROM sqlite_schema").fetchall()
        store.ada.run("sql", "UPDATE local__dose SET text = 'Warfarin'")
        shutil.copytree(store.ada.folder, killed.folder, ignore=shutil.ignore_patterns("*.listener", "*.doorbell", "*-shm"))

    log = killed.folder / "circlestore.db-wal"
    content = log.read_bytes()
    size = int.from_bytes(content[8:12], "big")
    frames = [content[at : at + FRAME_HEADER + size] for at in range(LOG_HEADER, len(content), FRAME_HEADER + size)]
    pages = {int.from_bytes(it[:4], "big"): it[FRAME_HEADER:] for it in frames}
    (changed,) = [number for number, page in pages.items() if b"Warfarin" in page]
    # A checkpoint writes its pages in the order of their numbers.
    with (killed.folder / "circlestore.db").open("r+b") as database:
        for number in sorted(it for it in pages if it < changed):
            database.seek((number - 1) * size)
            database.write(pages[number])
    if not CONTROL:
        log.unlink()

    count = "SELECT count(*) FROM local__dose WHERE text = 'Warfarin'"
    if error := killed.attempt("sql", count):
        conclude(error == "DatabaseDamaged" and not CONTROL, f"the folder fails as {error}")
    found = killed.values(count)
    conclude(found == [1], f"the folder opens with no error, and has {found[0]} of 1 committed changes")
