#!/usr/bin/env python3
"""P76, P53: a code's life starts when a relay saves it, and no device's clock has a part in it.

Ada's phone rests on its connection and sleeps for 12 s, which CLOCK_MONOTONIC does not count. She then makes an invite
that is good for 10 s, and Ben uses it at once. With --control the phone is paused for as long, but its clock runs on.
"""
import signal
import time

from rig import CONTROL, play


def story(rig):
    rig.relay()
    rig.store("CREATE TABLE note (body TEXT PRIMARY KEY);", "ada")
    rig.clocks["ada"] = 0
    phone = rig.start("ada", "sync", "--follow", "--background")
    time.sleep(3)
    phone.send_signal(signal.SIGSTOP)
    time.sleep(12.1)
    if not CONTROL:
        (rig.root / "ada.slept").touch()
    phone.send_signal(signal.SIGCONT)
    began = time.time()
    reply = rig.attempt("ben", "join", rig.run("ada", "invite", "ben", "--expires-in", 10)["code"])
    assert time.time() - began < 9
    return "error" not in reply, f"{'BROKEN' if 'error' in reply else 'kept'}: after {time.time() - began:.1f} of its 10 s, the code gave {reply.get('error', 'a device')}"


play(story)
