#!/usr/bin/env python3
"""The log loses a write to the store and a circle, of which only an outsider had read her part. Its author stays away.

--control: its author returns.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

with Store("ben", "cleo") as store:
    team = store.circle(store.ben, "team", "cleo")
    store.backup()
    store.cleo.write(f"INSERT INTO patient VALUES ('rosa', 'Rosa'); INSERT INTO note VALUES ('{team}', 'n', 'Allergic', 'rosa')")
    store.cleo.sync()
    store.ada.sync()
    store.restore()
    store.resume(store.ada, store.ben, *[store.cleo] * CONTROL)
    store.ben.sync()
    patients, notes = store.ben.values("SELECT name FROM patient"), store.ben.values("SELECT body FROM note")
    conclude(len(patients) == len(notes), f"of one write, a member of both audiences has {patients} and {notes}")
