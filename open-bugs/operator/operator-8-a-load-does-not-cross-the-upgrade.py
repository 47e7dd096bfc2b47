#!/usr/bin/env python3
"""P78, P15, and upgrading.md: a device converts its folder with "any load that is under way".

A version 6 device with an encrypted folder is killed in a large load. After the upgrade its sync fails as `StorageFailed`,
with an SQL syntax error and the advice to check the disk. With --control the load ends before the upgrade.
"""
from rig import *

relay = Relay("relay", "--least-saving-bytes", 0, "--write-cost-bytes", 1000000, program=old_program())
ada, ben, key = Device("ada", relay.program), Device("ben", relay.program), ["--key-file", at("key")]
with open(at("key"), "w") as file, sqlite3.connect(at("rows.db")) as rows:
    file.write("ab" * 32)
    rows.execute("CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT)")
    rows.executemany("INSERT INTO note VALUES (?, hex(randomblob(30)))", zip(range(1, 200_001)))
ada.must("init", "--relay", relay.url, "--from", at("rows.db"), "--user", "ada")
join = ben.follow(*key, "join", ada.must("invite", "ben")["code"])
pages = at("ben/circlestore.db.pages")
if not CONTROL:
    until(lambda: os.path.exists(pages) and os.path.getsize(pages) > 12e6, 60, 0.002), join.kill()
join.wait() == (0 if CONTROL else -signal.SIGKILL) or cannot("the join did not end as planned")

relay.stop()
relay.program = ada.program = ben.program = None
relay.start()
reply = ben.run(*key, "sync")
say("Ben's sync", brief(reply), "| the next", brief(ben.run(*key, "sync")))
verdict("error" in reply, "the load fails after the upgrade")
