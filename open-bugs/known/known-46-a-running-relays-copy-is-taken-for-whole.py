#!/usr/bin/env python3
"""A running relay's folder is copied by another tool. A relay starts on it with --nothing-lost, and serves a user who has been revoked since.

--control: it starts without that flag.
"""

import shutil
import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Store, conclude, may_be_refused

with Store("ben") as store:
    shutil.copytree(store.data, store.root / "copy", ignore=lambda folder, names: [it for it in names if (store.data / folder / it).is_socket()])
    store.ada.run("revoke", "ben")
    store.ada.sync()
    store.lose_disk()
    store.data = store.root / "copy"
    with may_be_refused("the start"):
        store.start_relay(*["--nothing-lost"] * (not CONTROL))
    error = store.ben.try_sync()
    conclude(error == "RelayRestored", f"the revoked user's sync {f'fails as {error}' if error else 'succeeds'}")
