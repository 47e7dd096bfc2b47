#!/usr/bin/env python3
"""A column is dropped after rows were retired. Their archive's file still has its values.

--control: the column is dropped first.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

SCHEMA = "CREATE TABLE visit (id TEXT PRIMARY KEY, day TEXT, code TEXT) /* keep: 40 days by day */;"
DROP = "ALTER TABLE visit DROP COLUMN code"

with Store(schema=SCHEMA) as store:
    ada = store.ada
    ada.write("INSERT INTO visit VALUES ('v', '2020-03-01', 'door code 4711')")
    ada.sync()
    if CONTROL:
        ada.migrate(DROP)
    assert ada.run("retire")["retired"] == 1
    if not CONTROL:
        ada.migrate(DROP)
    (file,) = ada.values("SELECT file FROM circlestore_archives")
    content = ada.get(file)
    assert isinstance(content, bytes), content
    has_it = b"door code 4711" in content
    conclude(not has_it, f"the archive's file {'has' if has_it else 'lacks'} the dropped value")
