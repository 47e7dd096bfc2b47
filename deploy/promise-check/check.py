#!/usr/bin/env python3
"""Records real devices and servers under faults, and checks the record against deploy/promise-check/promises.md. Run it from the project's root."""
import argparse
import os
import shutil
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seed", type=int, nargs="?", default=1)
parser.add_argument("seconds", type=float, nargs="?", default=120, help="how long the load and the faults last")
parser.add_argument("--embedded", action="store_true", help="one embedded relay, and not the nine-process cluster")
parser.add_argument("--pace", type=float, default=1, help="multiplies the rate of writes")
parser.add_argument("--storm", action="store_true", help="far more migrations, churn, restores, copies and checkpoints, and a retention of 8 s")
parser.add_argument("--redirects", action="store_true", help="the cluster has six relays, which send devices to their stores' homes")
parser.add_argument("--restore", action="store_true", help="in the end, restore an embedded relay from an old backup, and restart the store")
parser.add_argument("--behind", action="store_true", help="as --restore, but devices are behind, hold unsent writes or are lost with the relay")
parser.add_argument("--trimmed", action="store_true", help="as --behind, but the log has been trimmed before the backup")
parser.add_argument("--mirror", action="store_true", help="an embedded relay has a mirror, and often loses its disk or gets an old one back; nothing may be lost")
parser.add_argument("--reset", action="store_true", help="in the end, a manager gives up a key that the other members have, and they write its rows back")
parser.add_argument("--keys", action="store_true", help="make only the migrations that change keys and referenced values")
parser.add_argument("--scenes", action="store_true", help="play rare orders of undos and restores on an embedded relay, in the place of the load and the faults")
parser.add_argument("--sdk", action="store_true", help="five of the users have an app that uses the Python SDK; needs sdk/python/build")
parser.add_argument("--strict", action="store_true", help="count the exceptions that the documents allow, and the requirements do not, as broken")
parser.add_argument("--keep", type=Path, metavar="DIR", help="record into this new folder, and keep it")
parser.add_argument("--judge", type=Path, metavar="DIR", help="only check a record that was kept")
parser.add_argument("--falsify", action="store_true", help="also falsify the record in many ways, each of which must be noticed")
parser.add_argument("--control", action="store_true", help="put an embedded relay back on an old disk, which must be noticed")
options = parser.parse_args()
options.behind |= options.trimmed
options.restore |= options.behind
if options.reset and options.restore:
    parser.error("a run can end with only one of --reset and --restore")
if options.mirror and (options.restore or options.control):
    parser.error("with a mirror nothing is lost, so there is nothing to restore or to notice")
root = options.judge

if not root:
    binary = Path(os.environ.get("CIRCLESTORE", "target/release/circlestore")).resolve()
    node = Path(os.environ.get("CIRCLESTORE_NODE", ".tools/bin/circlestore-node")).resolve()
    embedded = options.embedded or options.control or options.restore or options.mirror or options.scenes
    if not binary.exists():
        sys.exit("no release binary: run `cargo build --release`, or set CIRCLESTORE")
    if not embedded and (os.geteuid() or not node.exists()):
        sys.exit("the cluster needs root, and the programs that `./run cluster up DIR && ./run cluster down DIR` installs; or pass --embedded")
    if not os.geteuid() and not os.environ.get("PROMISE_CHECK_INSIDE"):
        # In namespaces of its own it touches no network of the host's, and every process ends with it.
        os.environ["PROMISE_CHECK_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc",
                              "bash", "-c", 'ip link set lo up && "$@"; exit $?', "-", sys.executable, *sys.argv])
    from record import Run
    root = (options.keep or Path(tempfile.mkdtemp(prefix="promise-check-"))).resolve()
    root.mkdir(parents=True, exist_ok=True)
    root.chmod(0o755)
    print(f"Recording into {root}", flush=True)
    Run(root, binary, node, embedded, options).go()
    for path in (root / "data").glob("*" if not embedded else "*.old"):
        shutil.rmtree(path)

from judge import Judge, Record
judge = Judge(Record(root))
for promise, evidence in judge.excused.items() if options.strict else ():
    judge.broken[promise] += evidence
failed = judge.report()
if options.control:
    failed = not judge.broken[1]
    print("The control's loss was", "NOT noticed." if failed else "noticed.")
if options.falsify:
    from falsify import falsify
    failed |= falsify(root, judge)
if not (failed or options.keep or options.judge):
    shutil.rmtree(root)
sys.exit(int(failed))
