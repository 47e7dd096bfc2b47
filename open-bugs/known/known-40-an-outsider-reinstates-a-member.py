#!/usr/bin/env python3
"""P48 and P56: no admin outside a circle gives anyone a place in it.

Ada revokes Cleo. Ben, who manages a circle of Cleo's, sees her go and writes there. Dan, in her other circle, does not sync.
So Ada can still reinstate her, and she reads what Ben wrote. With --control Dan syncs.
"""
import sys

sys.dont_write_bytecode = True
from rig import *

with Store("ben", "cleo", "dan") as store:
    ada, ben, cleo, dan = store.devices
    team = store.circle(ben, "team", "cleo")
    store.circle(dan, "nights", "cleo")
    ada.run("revoke", "cleo")
    store.settle(ada, cleo, ben)
    ben.note(team, "after her revocation")
    store.settle(ben, *([dan] if CONTROL else []), ada)
    for revocation in ada.values("SELECT id FROM circlestore_proposals"):
        ada.attempt("reinstate", revocation)
    for device in (ada, cleo, ben, cleo, ben, cleo):
        device.try_sync(20)
    read = cleo.readable("SELECT body FROM note")
    conclude(not read, f"Cleo reads {read}")
