#!/usr/bin/env python3
"""Checks a record of restore.py against docs/operating/restoring.md. No two of its writes compete, so each must apply exactly once.

    judge_restore.py RECORD
"""
import json, sys
from collections import Counter, defaultdict

# A device that goes back to the restored log refuses SQL while it loads.
EXPECTED = {"RelayUnreachable", "RelayRolledBack", "StoreReloading", "CircleReloading"}
of, broken, counts = defaultdict(list), [], Counter()
for line in map(json.loads, open(sys.argv[1])):
    of[line["kind"]].append(line)


def need(holds, rule, *about):
    if not holds:
        broken.append((rule, str(about)[:420]))


def differences(expected, found):
    missing, extra = Counter(expected) - Counter(found), Counter(found) - Counter(expected)
    return [(len(it), list(it)[:3]) for it in (missing, extra)] if missing or extra else None


def judge_rows(truth):
    commits, made = of["commit"], Counter(it["device"] for it in of["commit"])
    # Only the late device's total is missing from the backup, and so for a while from the restored log.
    for line in commits:
        need({"all", line["device"]} - {"late"} <= set(line["updated"]), "a write on rows from before the backup", line)
    updates = {who: [it["n"] for it in commits if it["device"] == who and who in it["updated"]] for who in made}
    counts["updates of a row that was not back yet"] = made["late"] - len(updates.get("late", []))
    for rule, expected, found in [
        ("1 a row lost or doubled", [(it["token"], 7) for it in commits], truth["items"]),
        ("1 a sum or an overwrite is wrong", [(who, len(it), it[-1]) for who, it in updates.items()] + [("all", len(commits), 0)], truth["totals"]),
        ("1 a delete lost", [(who, it) for who, n in made.items() for it in range(max(1, n - 2), n + 1)], truth["recent"]),
        ("5 a circle's part lost or doubled", [(it["token"], it["circle"]) for it in commits + of["secret"] if it["circle"]], truth["notes"]),
        ("5 a circle's sum is wrong", list(Counter(it["circle"] for it in commits if it["circle"]).items()), truth["counters"]),
    ]:
        wrong = differences(expected, [tuple(it) for it in found])
        need(not wrong, rule, wrong)
    # A write that comes back twice loses the second time, by its key.
    need(not truth["conflicts"], "1 a write lost, or given back twice", truth["conflicts"])


def judge_devices():
    reference = next(it for it in of["final"] if it["device"] == "newcomer")["hashes"]
    for line in of["final"]:
        circles = {"ada": ["ward"], "gone": [], "keeper": []}.get(line["device"], ["team", "ward"])
        need(line["circles"] == circles, "3 the wrong circles", line["device"], line["circles"])
        differing = [it for it in reference if line["hashes"][it] != reference[it] and (" " not in it or it.split()[0] in circles)]
        need(not differing, "2 different rows", line["device"], differing)
        need(line["intact"] and not line["faults"], "a damaged file", line["device"], line["faults"])
        for _, kind, state, error in line["outbox"]:
            counts[f"{kind} ends {state} {error}"] += 1
            need(error == "NoVerdict", "4 an outcome that its rows belie", line["device"], kind, state, error)


begin = of["begin"][0]
for line in of["stuck"]:
    need(False, "stuck", line["device"], line["message"][-380:])
for line in of["error"] + [it for it in of["event"] if it["event"] in ("trouble", "text")]:
    counts[f"{line['kind']} {line.get('error')}"] += 1
    need(line.get("error") in EXPECTED, "error", line)
need(of["changed"] and of["changed"][0]["in_time"] and begin["t"] < begin["backup_at"], "the timetable was missed")
need(of["rolled-back"] and of["rolled-back"][0]["waited"] is not None, "the loss went unnoticed")
need(len(of["removed"]) == 2 and not any(it["leaked"] or it["circles"] for it in of["removed"]) and of["revoked"][0]["revoked"], "3 a removal was forgotten", of["removed"])
need(of["truth"] and len(of["final"]) == begin["devices"], "unfinished", len(of["final"]))
if of["truth"]:
    judge_rows(of["truth"][0])
    judge_devices()
saved = {it["id"]: it["t"] for it in reversed(of["event"]) if it["event"] == "outbox" and it["state"] in ("saved", "applied")}
counts["committed"] = len(of["commit"])
counts["saved after the backup and before the loss"] = sum(begin["backup_at"] + 5 < it < begin["lost_at"] for it in saved.values())
counts["killed after the restart"] = sum(it["after_restart"] for it in of["killed"])
if of["resumed"]:
    counts["seconds from the restart until the admin and the manager had synced"] = round(of["resumed"][0]["t"] - of["restart"][0]["t"])
print(json.dumps(dict(sorted(counts.items()))))
shown = Counter()
for rule, about in broken:
    shown[rule] += 1
    if shown[rule] <= 3:
        print("BROKEN", rule, about)
print("violations", dict(shown))
sys.exit(bool(broken))
