#!/usr/bin/env python3
"""Runs the fleet, and says where the time went. It takes the arguments of `./run fleet`.

A phase is a crowd of apps that are opened together, or the calm before the first. For each, this prints when half, 90% and
all of the apps were current, what each kind of process did until the 90%, and how the last tenth differs from the rest.
"""
import json
import os
import re
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import Any

TICKS = os.sysconf("SC_CLK_TCK")
PERIOD_S = 0.25
# Fewer apps than this, opened within seconds of each other, are no crowd.
CROWD = 100
GAUGES = "catch_up_window_bytes", "sessions_behind"


@dataclass
class Sample:
    """Seconds that each kind of thread has spent so far, by activity, and the bytes that loopback has carried."""

    at: float
    spent: defaultdict[tuple[str, str], float]
    loopback: int


@dataclass
class Watch:
    """Samples the lab's processes and the relays' gauges until `ended` is set."""

    samples: list[Sample] = field(default_factory=list)
    gauges: list[tuple[float, str, float]] = field(default_factory=list)
    ended: threading.Event = field(default_factory=threading.Event)

    def sample_threads(self, roles: dict[Path, str]) -> None:
        spent: defaultdict[tuple[str, str], float] = defaultdict(float)
        earlier: dict[Path, tuple[float, ...]] = {}
        while not self.ended.wait(PERIOD_S):
            for thread, role, is_on_disk, times in threads_of(roles):
                for activity, now, then in zip(("user", "kernel", "queued"), times, earlier.get(thread, times)):
                    spent[role, activity] += now - then
                spent[role, "disk"] += PERIOD_S * is_on_disk
                earlier[thread] = times
            loopback = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
            self.samples.append(Sample(time.monotonic(), spent.copy(), loopback))

    def sample_gauges(self, url: str, authority: str) -> None:
        trust = ssl.create_default_context(cafile=authority)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
        while not self.ended.wait(1):
            with suppress(OSError), opener.open(url.replace("wss:", "https:").rstrip("/") + "/metrics", timeout=5) as answer:
                for name, value in re.findall(rf"^\w+_({'|'.join(GAUGES)}) (\S+)$", answer.read().decode(), re.MULTILINE):
                    self.gauges.append((time.monotonic(), name, float(value)))


def commands() -> Iterator[tuple[Path, list[str]]]:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            yield process, (process / "cmdline").read_text().split("\0")


def threads_of(roles: dict[Path, str]) -> Iterator[tuple[Path, str, bool, tuple[float, ...]]]:
    for process, role in roles.items():
        with suppress(OSError):
            for thread in (process / "task").iterdir():
                name, rest = (thread / "stat").read_text().rsplit(")", 1)
                fields, queued = rest.split(), int((thread / "schedstat").read_text().split()[1])
                kind = "sessions" if name.endswith("(sessions") else role
                yield thread, kind, fields[0] == "D", (int(fields[11]) / TICKS, int(fields[12]) / TICKS, queued / 1e9)


def start_watching(out: str) -> Watch:
    lab = next(words for _, words in commands() if out in words and "--relay-pid" in words)
    flags = dict(pairwise(lab))
    roles = {Path("/proc", pid): "relay rest" for pid in flags["--relay-pid"].split(",")}
    for process, words in commands():
        if "circlestore-lab" in words[0]:
            roles[process] = "generator"
        elif words[0].startswith("postgres:"):
            roles[process] = "postgres"
        elif any(word.startswith(flags["--scratch"]) and "etcd-" in word for word in words):
            roles[process] = "etcd"
    watch = Watch()
    threading.Thread(target=watch.sample_threads, args=[roles], daemon=True).start()
    for url in flags["--relay"].split(","):
        threading.Thread(target=watch.sample_gauges, args=[url, flags["--ca"]], daemon=True).start()
    return watch


def print_usage(watch: Watch, start: float, end: float) -> None:
    first, last = (min(watch.samples, key=lambda it: abs(it.at - at)) for at in (start, end))
    seconds = max(last.at - first.at, PERIOD_S)
    for role in sorted({role for role, _ in last.spent}):
        cores = [(last.spent[role, it] - first.spent[role, it]) / seconds for it in ("user", "kernel", "disk", "queued")]
        print(f" {role}", *(f"{it:.2f}" for it in cores))
    levels = [[value for at, name, value in watch.gauges if name == it and start <= at <= end] or [0] for it in GAUGES]
    print(f" loopback {(last.loopback - first.loopback) / 1e6:.0f} MB; a relay's median catch-up window "
          f"{median(levels[0]) / 1e6:.0f} MB, behind {median(levels[1]):.0f}")


def crowds(history: Any) -> list[list[tuple[Any, Any]]]:
    """Each device with the spell that it ended, grouped by when its app was opened."""
    opened = [(device, spell) for device in history["devices"] for spell in device["spells"]
              if spell["opened"] and spell["opened"] >= history["began"] and spell["current"]]
    groups: dict[int, list[tuple[Any, Any]]] = defaultdict(list)
    start = 0
    for device, spell in sorted(opened, key=lambda it: it[1]["opened"]):
        start = spell["opened"] if spell["opened"] > start + 5e6 else start
        groups[start].append((device, spell))
    return [it for it in groups.values() if len(it) >= CROWD]


def describe(apps: list[tuple[Any, Any]]) -> str:
    failed = mean(len(it["attempts_failed"]) + len(it["connections_lost"]) for it, _ in apps)
    loads, keys = (mean(len(it[name]) for it, _ in apps) for name in ("store_loads", "keys"))
    return f"failed dials {failed:.1f} loads {loads:.2f} keys {keys:.1f} kB {mean(it['bytes'][1] for it, _ in apps) / 1e3:.0f}"


def report(folder: Path, watch: Watch, offset: float) -> None:
    figures, history = (json.loads((folder / name).read_text()) for name in ("report.json", "history.json"))
    print(f"violations {figures['violations']}; ms p50/p99/max:", end="")
    for name, waits in [("saved", figures["saved_ms"]), ("visible", figures["visible_on_light_ms"]["store"]),
                        ("on full", figures["visible_on_full_ms"]["store"]), ("late", figures["fleet"]["late_start_ms"])]:
        print(f" {name}", "/".join(str(waits[it]).split(".")[0] for it in ("p50", "p99", "max")), end="")
    phases = crowds(history)
    print("\ncalm; cores in user, kernel, disk, queued")
    print_usage(watch, history["began"] / 1e6 + offset, (phases[0][0][1]["opened"] if phases else history["ended"]) / 1e6 + offset)
    for apps in phases:
        start = apps[0][1]["opened"]
        apps.sort(key=lambda it: it[1]["current"])
        ninety = len(apps) * 9 // 10
        ends = [apps[it][1]["current"] for it in (len(apps) // 2, ninety, -1)]
        print(f"{len(apps)} apps at {(start - history['began']) / 1e6:.0f} s; 50/90/100%", *(f"{(it - start) / 1e6:.1f}" for it in ends))
        print_usage(watch, start / 1e6 + offset, ends[1] / 1e6 + offset)
        print(f" first 90%: {describe(apps[:ninety])}\n last 10%: {describe(apps[ninety:])}")


def main() -> int:
    with tempfile.TemporaryDirectory() as out:
        flags = ["--paced", "--out", out, "--history", f"{out}/history.json"]
        fleet = subprocess.Popen(["./run", "fleet", *sys.argv[1:], *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert fleet.stdin and fleet.stdout
        watch, offset = None, 0.0
        # A paced run prints its clock, and waits for a line, before the load and after it.
        for line in fleet.stdout:
            if line.strip().isdigit():
                if watch:
                    watch.ended.set()
                else:
                    offset, watch = time.monotonic() - int(line) / 1e6, start_watching(out)
                print(file=fleet.stdin, flush=True)
        status = fleet.wait()
        if watch and Path(out, "report.json").exists():
            report(Path(out), watch, offset)
        return status


if __name__ == "__main__":
    sys.exit(main())
