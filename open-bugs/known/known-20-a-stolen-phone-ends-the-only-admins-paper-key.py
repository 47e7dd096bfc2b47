#!/usr/bin/env python3
"""docs/guide/recovery.md (L4): a paper key, printed beforehand, brings back the only admin who has lost all her devices.

Ada locks a paper key away, as `init` advises, and her phone is stolen. The phone revokes that key at once, with nobody's consent.
Her key fails, and nobody can shut the phone out. With --control the phone only prints a key of its own.
"""
import sys

sys.dont_write_bytecode = True
from rig import *

with Store("ben") as store:
    phone, ben = store.devices
    paper, stolen = phone.run("paper-key")["code"], phone.id
    store.settle()
    key = phone.values("SELECT id FROM circlestore_codes WHERE kind = 'paper'")[0]
    phone.attempt("paper-key")
    if not CONTROL:
        phone.attempt("revoke", "--device", key)
    phone.try_sync(20)
    laptop = store.device("laptop")
    error = laptop.attempt("join", paper, "--expect", "paper")
    rescuer = ben if error else laptop
    refusal = rescuer.attempt("revoke", "--device", stolen)
    rescuer.try_sync(20)
    refusal = refusal or rescuer.values("SELECT error FROM circlestore_outbox WHERE kind = 'revoke' ORDER BY seq")[-1]
    ben.write("INSERT INTO patient VALUES ('rosa', 'after the theft')")
    ben.sync()
    phone.try_sync(20)
    read = phone.readable("SELECT name FROM patient")
    conclude(not read, f"Ada's paper key ends with {error or 'success'}; revoking the phone from {rescuer.name} ends with {refusal or 'success'}; the phone reads {read}")
