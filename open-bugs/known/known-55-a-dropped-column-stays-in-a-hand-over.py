#!/usr/bin/env python3
"""A column is dropped while a hand-over that sets it is open. The manager's device goes on showing its value.

--control: the hand-over is dismissed.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude

with Store("ben") as store:
    ada, ben = store.ada, store.ben
    team = store.circle(ada, "team", "ben")
    write = ben.note(team, "door code 4711")
    ada.run("circle", "remove", team, "ben")
    store.settle(ada, ben, ada)
    ada.migrate("ALTER TABLE note DROP COLUMN body", "--destroy")
    if CONTROL:
        ada.run("handover", "dismiss", write)
    store.settle(ada)
    shown = [it for it in ada.values("SELECT content FROM circlestore_handovers") if "4711" in it]
    conclude(not shown, f"{len(shown)} hand-overs show the dropped value")
