"""P77. A relay that replaced its mirror under the previous release, and still has --leave-mirror, does not start after the upgrade.

$CIRCLESTORE_OLD names that release's program. The control takes the flag away.
"""
import re

from cluster_rig import *

old = old_program()
relay = Relay("relay", "--mirror", at("first"), program=old)
Device("ada", old).init(relay.url).save("saved")
relay.stop()
refusal = run("relay", "--data", at("relay"), "--listen", "127.0.0.1:0", program=old, timeout=20)
relay.flags = ["--mirror", at("second"), "--leave-mirror", re.search(r"\b[0-9a-f]{8,}\b", refusal["message"].replace(DIR, ""))[0]]
for _ in range(2):
    relay.start(), relay.stop()
relay.program, relay.flags = None, relay.flags[:2] if CONTROL else relay.flags
relay.start(wait=False)
until(lambda: relay.process.poll() is not None or relay.get("/readyz")[0] == 200, 30) or cannot("the relay hangs")
verdict(relay.process.poll() is not None, read("relay.log").splitlines()[-1])
