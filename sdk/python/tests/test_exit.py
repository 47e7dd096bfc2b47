import subprocess
import sys

from circlestore import Device

from .rig import PACKAGE, RelayCase

# The core's thread is still in its last wake-up when the interpreter starts to go, and comes back meanwhile.
SLOW_EXIT = """
import asyncio, sys, threading, time
from circlestore.aio import Device

class SlowToWake(asyncio.SelectorEventLoop):
    def _write_to_self(self):
        super()._write_to_self()
        if threading.current_thread() is not threading.main_thread():
            time.sleep(0.1)

class SlowToGo:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

async def main():
    async with await Device.open(sys.argv[1]) as device:
        await device.status()

sys.last_to_go = SlowToGo()
SlowToWake().run_until_complete(main())
"""

NEVER_CLOSED = """
import sys, threading
from circlestore import Device

def write_for_ever():
    while True:
        device.execute("INSERT INTO item VALUES (uuid7(), NULL)")

device = Device.open(sys.argv[1])
threading.Thread(target=write_for_ever, daemon=True).start()
live = device.watch("SELECT count(*) FROM item")
next(live), next(live)
"""

# The transaction is larger than SQLite's cache, so a part of it is in the log that both processes share.
FORKED_IN_A_TRANSACTION = """
import os, sys
from circlestore import Device

device = Device.open(sys.argv[1])
device.declare_local("CREATE TABLE local__scan (body)")
opened = device.transaction()
transaction = opened.__enter__()
for _ in range(30):
    transaction.execute("INSERT INTO local__scan VALUES (randomblob(1000000))")
if (child := os.fork()) == 0:
    sys.exit()
os.waitpid(child, 0)
transaction.execute("INSERT INTO local__scan SELECT sum(length(hex(body))) FROM local__scan")
opened.__exit__(None, None, None)
assert device.query("SELECT count(*) AS n FROM local__scan")[0]["n"] == 31
"""

# The child lives until its input ends.
KILLED_BESIDE_A_CHILD = """
import os, signal, sys
from circlestore import Device

device = Device.open(sys.argv[1])
device.verdict(device.execute("INSERT INTO item VALUES ('gloves', 1)").write)
opened = device.transaction()
opened.__enter__().execute("UPDATE item SET value = 2")
if os.fork() == 0:
    print("forked", flush=True)
    sys.stdin.read()
    os._exit(0)
os.kill(os.getpid(), signal.SIGKILL)
"""


class Exit(RelayCase):
    def run_script(self, script):
        Device.create(self.folder / "ada", **self.store).close()
        subprocess.run(
            [sys.executable, "-c", script, self.folder / "ada"], cwd=PACKAGE, check=True, timeout=120
        )

    def test_exiting_during_a_wake_up_does_not_abort(self):
        self.run_script(SLOW_EXIT)

    def test_a_busy_device_that_is_never_closed_lets_the_program_end(self):
        self.run_script(NEVER_CLOSED)

    def test_a_forked_child_that_exits_leaves_its_parents_transaction_alone(self):
        self.run_script(FORKED_IN_A_TRANSACTION)

    def test_a_forked_child_does_not_keep_the_locks_of_a_parent_that_is_killed(self):
        Device.create(self.folder / "ada", **self.store).close()
        command = [sys.executable, "-c", KILLED_BESIDE_A_CHILD, self.folder / "ada"]
        with subprocess.Popen(command, cwd=PACKAGE, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
            self.assertEqual(parent.stdout.readline(), b"forked\n")
            parent.wait()
            with Device.open(self.folder / "ada") as device:
                device.execute("DELETE FROM item")
                device.sync()
