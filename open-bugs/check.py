#!/usr/bin/env python3
"""Runs the scripts of the open bugs, each of which is expected to fail. README.md says how they work."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
LONGEST_S = 600
TIME_TO_STOP_S = 60
GONE, SHOWS = 0, 1
# Debian keeps some servers outside a user's PATH.
PATH = os.pathsep.join([os.environ["PATH"], "/usr/sbin", *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])


def id_of(script: Path) -> str:
    return "-".join(script.stem.split("-")[:2])


def run(script: Path) -> int | None:
    """Its exit status, or None if it has had to be stopped."""
    program = ["node"] if script.suffix == ".mjs" else [sys.executable, "-B"]
    with tempfile.TemporaryFile("w+", errors="replace") as said:
        process = subprocess.Popen(
            [*program, str(script)],
            cwd=FOLDER.parent,
            env={**os.environ, "PATH": PATH},
            stdin=subprocess.DEVNULL,
            stdout=said,
            stderr=said,
            start_new_session=True,
        )
        status = None
        try:
            status = process.wait(LONGEST_S)
        except subprocess.TimeoutExpired:
            # An interrupt lets it stop its servers.
            process.send_signal(signal.SIGINT)
            with suppress(subprocess.TimeoutExpired):
                process.wait(TIME_TO_STOP_S)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        said.seek(0)
        last = (said.read().strip() or "it printed nothing").splitlines()[-1]
    verdict = "expected failure" if status == SHOWS else "UNEXPECTED PASS" if status == GONE else "NOT STAGED"
    print(f"{id_of(script)}: {verdict}: {last[:200]}", flush=True)
    return status


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ids", nargs="*", help="run only these")
    parser.add_argument("--strict", action="store_true", help="fail unless every bug shows")
    asked = parser.parse_args()
    scripts = {id_of(it): it for it in sorted(FOLDER.glob("*/*-[0-9]*-*")) if it.suffix in (".py", ".mjs")}
    if unknown := set(asked.ids) - set(scripts):
        parser.error(f"no script has the id {', '.join(sorted(unknown))}")
    with ThreadPoolExecutor(max(2, (os.cpu_count() or 0) // 3)) as pool:
        statuses = list(pool.map(run, [scripts[it] for it in asked.ids or scripts]))
    print(f"{statuses.count(SHOWS)} of {len(statuses)} open bugs show")
    return (all if asked.strict else any)(it == SHOWS for it in statuses)


sys.exit(not main())
