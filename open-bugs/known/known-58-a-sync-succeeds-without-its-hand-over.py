#!/usr/bin/env python3
"""A relay puts off a revoked device's hand-over, and its sync succeeds all the same. The write reaches no manager unless it syncs again.

The store is suspended here. A cluster whose PostgreSQL is down gives the same answer.

--control: the store is not suspended.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, call, conclude

with Store("ben") as store:
    ada, ben = store.ada, store.ben
    team = store.circle(ada, "team", "ben")
    ben.note(team, "Allergic")
    ada.run("revoke", "ben")
    ada.sync()
    store.stop_relay()
    if not CONTROL:
        call("stores", "suspend", store.id, "--data", store.data)
    store.start_relay()
    error = ben.try_sync(20)
    ada.sync()
    handed = ada.run("handover", "list")["handovers"]
    conclude(error is not None or len(handed) == 1, f"the sync has ended with {error or 'success'}, and the manager has {len(handed)} hand-overs")
