#!/usr/bin/env python3
"""P53, P76: a code works until it expires by the relay's clock.

The relay's date is 30 days ahead as Ada's always-on device connects, and is then put right. After that, Ben makes two links
that are good for a week, and uses each a moment later. With --control the date is never wrong.
"""
import time

from rig import CONTROL, DAY, play


def story(rig):
    rig.clocks["relay"] = 0 if CONTROL else 30 * DAY
    rig.relay()
    rig.store("CREATE TABLE note (body TEXT PRIMARY KEY);", "ada", "ben")
    rig.start("ada", "keeper")
    time.sleep(2)
    (rig.root / "relay.right").touch()
    errors = []
    for phone in ("second", "third"):
        time.sleep(0.5)
        code = rig.run("ben", "link")["code"]
        time.sleep(1)
        errors.append(rig.attempt(phone, "join", "--expect", "link", code).get("error"))
    return not any(errors), f"{'BROKEN' if any(errors) else 'kept'}: with every clock right, the new links' errors are {errors}"


play(story)
