#!/usr/bin/env python3
"""P76, P10, P122: a wrong clock trims nothing early, and a delete can be undone for the retention.

The relay and a keeper share a server. Ben deletes all patients by mistake. The server's date is then eight days ahead for one
sync of the keeper's, and is put right. Seconds after his delete, Ben undoes it. With --control the date is never wrong.
"""
import time

from rig import CONTROL, DAY, play


def story(rig):
    relay = rig.relay()
    rig.store("CREATE TABLE patient (name TEXT PRIMARY KEY);", "ada", "ben", "keeper")
    rig.run("ada", "keeper", "trust", "keeper")
    rig.run("ada", "sql", "INSERT INTO patient VALUES ('Rosa'), ('Omar')")
    rig.sync("ada", "ben")
    delete = rig.run("ben", "sql", "DELETE FROM patient")["write"]
    rig.sync("ben", "keeper")
    for skew in (0 if CONTROL else 8 * DAY, 0):
        relay.kill()
        relay.wait()
        rig.clocks = {"relay": skew, "keeper": skew}
        relay = rig.relay()
        keeper = rig.start("keeper", "keeper")
        time.sleep(2)
        rig.sync("keeper")
        keeper.kill()
    rig.sync("ben", "ada")
    listed = rig.rows("ada", "SELECT content FROM circlestore_deletions")
    undo = rig.attempt("ben", "undo", delete)
    rig.sync("ben", "ada")
    back = rig.rows("ada", "SELECT name FROM patient")
    return len(back) == 2, f"{'kept' if len(back) == 2 else 'BROKEN'}: Ada listed {len(listed)} deleted rows; the undo gave {undo}; she has {back}"


play(story)
