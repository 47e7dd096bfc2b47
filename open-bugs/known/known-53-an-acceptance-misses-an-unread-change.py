#!/usr/bin/env python3
"""A value is changed and changed back while a manager is offline. The hand-over that she accepts meanwhile then replaces it.

--control: she syncs before she accepts.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

with Store("ben", "cleo") as store:
    ada, ben, cleo = store.ada, store.ben, store.cleo
    ada.write("INSERT INTO patient VALUES ('p', 'Rosa')")
    team = store.circle(ada, "team", "ben")
    write = ben.write(f"UPDATE patient SET name = 'Rose'; INSERT INTO note (circle, id) VALUES ('{team}', 'n')")
    ada.run("circle", "remove", team, "ben")
    store.settle(ada, ben, ada)
    for name in ["Rosalind", "Rosa"]:
        cleo.write(f"UPDATE patient SET name = '{name}'")
    store.settle(cleo, *[ada] * CONTROL)
    ada.run("handover", "accept", write)
    store.settle(ada, cleo)
    names = cleo.values("SELECT name FROM patient")
    conclude(names == ["Rosa"], f"the name was last set to Rosa, and is {names[0]} after the acceptance")
