#!/usr/bin/env python3
"""A row names someone whom the directory has invited. Her invite expires and is renewed, and the row is no longer hers.

--control: she joins in time.
"""

import sys
import time

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

STAFF = ["7,gus,,"]

with Store(schema="CREATE TABLE shift (nurse TEXT);") as store:
    reply = store.ada.apply(STAFF, "--expires-in", 600 if CONTROL else 2)
    store.ada.write("INSERT INTO shift SELECT user FROM circlestore_codes WHERE name = 'gus'")
    store.ada.sync()
    if not CONTROL:
        time.sleep(4)
        store.ada.sync()
        reply = store.ada.apply(STAFF)
    gus = store.join("gus", reply["invited"][0]["code"])
    gus.sync()
    assert gus.values("SELECT count(nurse) FROM shift") == [1]
    own = gus.values(f"SELECT count(*) FROM shift WHERE nurse = '{gus.joined['user']}'")[0]
    conclude(own == 1, f"{own} of her 1 shifts name her")
