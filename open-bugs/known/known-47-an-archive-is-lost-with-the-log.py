#!/usr/bin/env python3
"""Notes are retired after a relay's backup. The relay is lost, and so are the two phones that made and checked their archive.

--control: the phone that checked it returns.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Failed, Store, conclude

SCHEMA = """CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, day TEXT,
  PRIMARY KEY (circle, id)) /* keep: 40 days by day */;"""

with Store("ben", "cleo", "dan", schema=SCHEMA) as store:
    team = store.circle(store.ben, "team", "cleo", "dan")
    store.ben.write(f"INSERT INTO note VALUES ('{team}', 'n', '2020-03-01')")
    store.settle()
    store.backup()
    store.ben.run("retire")
    store.settle(store.cleo, store.ben, store.dan, store.ada)
    assert store.dan.values("SELECT count(*) FROM note") == [0]
    store.restore()
    store.resume(store.ada, store.dan, *[store.cleo] * CONTROL)
    try:
        notes = store.dan.values("SELECT id FROM note") + store.dan.run("archive", "sql", "SELECT id FROM note")["rows"]
    except Failed as error:
        conclude(False, f"a note that the backup has is only in an archive, which fails as {error.name}")
    conclude(len(notes) == 1, f"the note is in {len(notes)} places")
