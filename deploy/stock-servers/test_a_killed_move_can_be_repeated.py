#!/usr/bin/env python3
"""`move` is killed at each of its steps, and repeated. --control: it is not killed."""

import itertools
import os
import signal
import subprocess
import sys
from pathlib import Path

from rig import PROGRAM, Servers, eventually, free_port, judge

STEPS = Path(__file__).resolve().parents[2] / "crates/circlestore-cli/tests/rig/steps.c"
FIRST_STEP = 1_000_000 if "--control" in sys.argv else 1


def can_be_repeated(servers: Servers) -> bool:
    def run(*words: str, **environment: str) -> int:
        settings = {**os.environ, **environment}
        done = subprocess.run([PROGRAM, *words], cwd=servers.folder, env=settings, capture_output=True, check=False)
        return done.returncode

    def found_a_store(folder: str) -> None:
        address = f"127.0.0.1:{free_port()}"
        relay = servers.start("old", PROGRAM, "relay", "--data", folder, "--listen", address)
        init = ["-C", f"{folder}-ada", "init", f"--relay=ws://{address}", "--schema=schema.sql", "--user=ada"]
        eventually("a store is founded", lambda: run(*init) == 0)
        relay.terminate()
        relay.wait()

    servers.start_postgres()
    servers.start_etcd()
    servers.start_relay_and_store(servers.postgres_port)
    library = str(servers.folder / "steps.so")
    assert servers.start("cc", "cc", "-shared", "-fPIC", STEPS, "-ldl", "-o", library).wait() == 0
    logs = ["--etcd", servers.etcd_url, f"--postgres=postgresql://postgres@127.0.0.1:{servers.postgres_port}/postgres"]
    for step in itertools.count(FIRST_STEP):
        folder = f"old-{step}"
        found_a_store(folder)
        status = run("move", folder, *logs, LD_PRELOAD=library, KILL_AT_STEP=str(step))
        if status != -signal.SIGKILL:
            break
        # A folder that can no longer be listed has been retired, so its move had finished.
        if run("move", folder, *logs) != 0 and run("stores", "list", "--data", folder) == 0:
            print(f"after step {step}; a third try exits with", run("move", folder, *logs))
            return False
    assert not servers.has_compiled_a_query(), "PostgreSQL has compiled a query"
    return status == 0


judge(can_be_repeated, "a move that was killed fails when it is repeated")
