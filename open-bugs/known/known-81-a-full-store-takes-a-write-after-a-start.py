#!/usr/bin/env python3
"""A store is over its quota, and its relay starts again. A write in the first second is saved. --control: it is not restarted."""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, call, conclude

with Store() as store:
    (ada,) = store.devices
    call("stores", "quota", store.id, "1B", "--data", store.data)
    ada.write("INSERT INTO patient VALUES ('rosa', 'Rosa')")
    if not CONTROL:
        store.stop_relay()
        store.start_relay()
    error = ada.try_sync()
    conclude(error == "StoreFull", f"the sync of a write to a full store ends with {error or 'success'}")
