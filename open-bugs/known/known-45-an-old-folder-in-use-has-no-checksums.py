#!/usr/bin/env python3
"""Another SQLite keeps a folder of version 8 open, so that gets no checksums. Damage to a value is then shown as data.

--control: the folder is opened alone once.
"""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "compatibility/stores"))
from rig import Device, Failed, unpacked

with unpacked(8, "stores") as (root, *_):
    ada, file = Device(root / "ada"), root / "ada/circlestore.db"
    if "--control" in sys.argv:
        ada.run("status")
    with closing(sqlite3.connect(file)) as other:
        other.execute("SELECT * FROM sqlite_schema").fetchall()
        ada.run("local", "CREATE TABLE local__dose (text)")
        ada.run("sql", "INSERT INTO local__dose VALUES ('Warfarin 2 mg')")
        other.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        with file.open("r+b") as damaged:
            damaged.seek(damaged.read().index(b"Warfarin 2 mg"))
            damaged.write(b"Warfarin 9 mg")
            damaged.flush()
            # Closing this file would drop the other SQLite's locks.
            try:
                shown = ada.run("sql", "SELECT text FROM local__dose")["rows"]
            except Failed as failure:
                print(f"the damage is named {failure.name}")
                sys.exit(0 if failure.name == "DatabaseDamaged" else 2)
sys.exit(f"the damaged value is shown as {shown}")
