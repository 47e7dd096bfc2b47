#!/usr/bin/env python3
"""An app that stores miles makes a write that loses, after a migration to metres. Its conflict shows metres under the same name.

--control: the migration only adds.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude, may_be_refused

SCHEMA = "PRAGMA user_version = 1; CREATE TABLE trip (id TEXT PRIMARY KEY, length INTEGER, van TEXT UNIQUE);"

with Store("ben", schema=SCHEMA) as store:
    ada, ben = store.ada, store.ben
    ben.run("--schema", 1, "sql", "INSERT INTO trip VALUES ('his', 7, 'blue')")
    ada.migrate("CREATE INDEX by_length ON trip (length)" if CONTROL else "UPDATE trip SET length = length * 1609")
    ada.write("INSERT INTO trip VALUES ('hers', 0, 'blue')")
    ada.sync()
    ben.attempt("--schema", 1, "sync")
    with may_be_refused("the query"):
        (row,) = ben.run("--schema", 1, "sql", "SELECT content ->> 'length' AS length FROM circlestore_conflicts")["rows"]
    conclude(row["length"] == 7, f"the app has written 7 miles, and its conflict shows {row['length']}")
