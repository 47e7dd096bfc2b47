#!/usr/bin/env python3
"""An insert into an empty table skips its first row, and returns a small rowid. The app stores that, and it names no such row elsewhere.

--control: no row is skipped.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Failed, Store, conclude

with Store("ben", schema="CREATE TABLE page (name TEXT NOT NULL PRIMARY KEY); CREATE TABLE star (page INTEGER);") as store:
    first = "'a'" if CONTROL else "NULL"
    rowid = store.ada.values(f"INSERT OR IGNORE INTO page (name) VALUES ({first}), ('b'), ('c') RETURNING rowid")[-1]
    try:
        store.ada.write(f"INSERT INTO star VALUES ({rowid})")
    except Failed as failure:
        conclude(failure.name == "SqlNotAllowed", f"storing the rowid fails as {failure.name}")
    store.settle()
    found = store.ben.values(f"SELECT name FROM page WHERE rowid = {rowid}")
    conclude(found == ["c"], f"the stored rowid of page c finds {found} on another device")
