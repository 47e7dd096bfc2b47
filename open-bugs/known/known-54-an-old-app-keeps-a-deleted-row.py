#!/usr/bin/env python3
"""A row is deleted after a migration, and forgotten. It stays on a device whose app is too old for the migration.

--control: the app is updated.
"""

import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

SCHEMA = "PRAGMA user_version = 1; CREATE TABLE patient (id TEXT PRIMARY KEY, name TEXT, code TEXT);"

with Store("ben", schema=SCHEMA, flags=["--retention", "1s"]) as store:
    ada, ben = store.ada, store.ben
    ada.write("INSERT INTO patient VALUES ('p', 'Rosa', NULL), ('q', 'Deleted Dora', NULL)")
    ada.sync()
    ben.run("--schema", 1, "sync")
    ada.migrate("ALTER TABLE patient DROP COLUMN code; PRAGMA user_version = 2")
    ada.write("DELETE FROM patient WHERE id = 'q'")
    ada.sync()
    deadline = time.monotonic() + 60
    while ada.values("SELECT count(*) FROM circlestore_deletions") != [0]:
        assert time.monotonic() < deadline, "the delete is not forgotten"
        ada.sync()
        ben.attempt("--schema", 1, "sync")
    ben.attempt("--schema", 2 if CONTROL else 1, "sync")
    shown = str(ben.run("--schema", 2 if CONTROL else 1, "sql", "SELECT * FROM patient"))
    is_kept = "Deleted Dora" in shown
    conclude(not is_kept, f"the deleted row is {'still on' if is_kept else 'gone from'} the device")
