#!/usr/bin/env python3
"""Checks a record of record.py against the promises. A rule's number is its promise's.

    judge.py RECORD [--short-retention] [--tamper]

With --tamper it also falsifies the record in many ways, and says whether each is noticed.
"""
import copy, json, sys
from collections import Counter, defaultdict

EXPECTED = {"RelayUnreachable", "UniqueTaken", "NotAMember"}
REFUSALS = {("claim", "UniqueTaken"), ("racing", "NotAMember"), ("forged", "NotPermitted"), ("booking", "DuplicateKey"), ("booking", "CircleReloading")}
# A load that takes longer than the retention finds its chunks gone, says so, and takes another route.
TROUBLES = {"RelayUnreachable"} | ({"BadCheckpoint"} if "--short-retention" in sys.argv else set())


def judge(record):
    broken, counts, of = [], Counter(), defaultdict(list)
    for line in record:
        of[line["kind"]].append(line)
    def need(holds, rule, *about):
        if not holds:
            broken.append((rule, str(about)[:420]))
    for line in of["stuck"]:
        need(False, "stuck", line["device"], line["message"][-380:])
    for line in of["error"]:
        counts["error " + line["error"]] += 1
        need(line["error"] in EXPECTED or line["error"] == "CircleReloading" and "INTO booked" in line["words"][-1], "error", line)
    each, last, saved, state = of["begin"][0]["rows_each"], {}, {}, {}
    frozen, sending = {}, set()
    for line in record:
        device, kind = line["device"], line["kind"]
        if kind == "restored":
            last.pop(device, None)
        elif kind == "frozen" and line["in_load"]:
            frozen[device] = line.get("what", "a load")
        elif kind == "thawed":
            frozen.pop(device, None)
        elif kind in ("queue", "queue-sent"):
            (sending.add if kind == "queue" else sending.discard)(device)
        elif kind == "power":
            counts.update("power lost in " + it for it in frozen.values())
            frozen.clear()
            # Others' rows can be fetched again, so only a device's own must survive a loss of power.
            last = {it: {who: n for who, n in seen.items() if who == it} for it, seen in last.items()}
        elif kind == "view":
            counts["views while reloading"] += any(it[6] == "reloading" for it in line["rows"])
            for who, made, notes, items, highest, shown_notes, circle in line["rows"]:
                need(items == made * each and highest == made, "5 order or part", device, who, made, items, highest)
                need(circle != "ready" or shown_notes == notes, "5 part of a spanning write", device, line["t"], who, notes, shown_notes)
            now = {it[0]: it[1] for it in line["rows"]}
            need(all(now.get(who, 0) >= n for who, n in last.get(device, {}).items()), "went back", device, line["t"], now, last.get(device))
            last[device] = now
        elif kind == "levels":
            doses, charts, unmatched, circle, partial = line["row"]
            need(doses == charts == 0, "2 a write missed a rebuild", line)
            need(partial == 0 and (unmatched == 0 or circle != "ready"), "5 part of a write", line)
        elif kind == "bookings":
            booked, bookings, both, circle = line["row"]
            need(circle != "ready" or booked == bookings == both, "5 part of a guarded write", line)
        elif kind == "snapshot":
            counts["started from a snapshot of " + line["of"]] += 1
        elif kind == "interrupted":
            counts["killed in " + line["what"]] += 1
        elif kind == "event" and line["event"] == "outbox" and line["state"] != "pending":
            if line["state"] != "rejected":
                saved.setdefault(line["id"], line["t"])
            if line["state"] != "saved":
                need(state.setdefault(line["id"], line["state"]) == line["state"], "2 two verdicts", line)
        elif kind == "event" and line["event"] in ("trouble", "text", "copied"):
            counts[f"{line['event']} {line.get('error', '')}"] += 1
            need(line["event"] == "copied" and device == "restored" or line.get("error") in TROUBLES, "trouble", line)
        elif kind == "event" and line["event"] == "disconnected":
            counts["queues cut off"] += device in sending and 0 < line["saved_so_far"] < 1200
            counts["disconnected " + line["error"]] += 1
        elif kind == "outbox":
            for write, now, error in line["rows"]:
                need(now in ("applied", "lost", "rejected") or error == "NoVerdict", "4 no outcome", device, write, now, error)
                counts["with no verdict"] += error == "NoVerdict"
                need(now == "applied" or error, "4 no reason", device, write)
                if now != "rejected":
                    saved.setdefault(write, None)
                if now != "saved":
                    need(state.setdefault(write, now) == now, "2 two verdicts", device, write, now, error)
    for line in of["removed"]:
        need(not line["leaked"], "3 leaked", line)
        need(line["waited"] is not None and line["purged"] is not None, "3 not purged", line)
    for line in of["inspected"]:
        need(not line["faults"], "a damaged file", line)
    for line in of["imported"]:
        need(set(line["hashes"]) == {line["source"]}, "an import differs", line)
    for line in of["recovered"]:
        need(line["waited"] is not None and line["again"] == "InviteEnded", "a recovery failed", line)
        need(line["revoked"] and not (line["leaked"] or line["kept"] or line["early"]), "3 leaked in a recovery", line)
    for line in of["barred"]:
        need(not line["leaked"], "3 read without a pass", line)
    for line in of["passed"]:
        need(line["waited"] is not None and line["strangers"] == "NotPermitted", "a pass failed", line)
    for line in of["returned"]:
        need(line["waited"] is not None and line["members"] == line["expected"], "2 a member who was away differs", line)
    for line in of["stopped"]:
        need(line["error"] == "UpdateNeeded" and line["pending"] >= 20, "an old app was not stopped", line)
    if of["begin"][0]["is_mixed"]:
        raised = of["raised"][-1] if of["raised"] else {}
        need(raised.get("waited") is not None and all(it["format"] == raised["to"] for it in of["final"]), "the format was not raised", raised)
        need(of["stopped"] or of["begin"][0]["loses_power"], "an old app was not stopped")
    for line in of["member"]:
        need(all(line["saw"].values()), "a member lacks a row", line)
    for line in of["follower"]:
        need(line["alive"] and line["waited"] is not None, "a follower stopped", line)
    # A run in which a role never got to its point proves nothing about it.
    tried = ["killed", "queue", "recovered", "imported", "rebuild", "bookings"] + ["snapshot"] * ("--short-retention" in sys.argv)
    for kind in tried + (["power"] if of["begin"][0]["loses_power"] else ["removed", "restored", "passed", "returned", "damaged"]):
        need(of[kind], "never tried", kind)
    need(of["truth"] and len(of["final"]) == of["begin"][0]["devices"], "unfinished", len(of["final"]))
    if not of["truth"]:
        return broken, counts
    reference = next(it for it in of["final"] if it["device"] == "newcomer")
    for line in of["final"]:
        tables = [it for it in reference["hashes"] if it not in ("note", "chart", "booking", "team conflicts", "team members") or line["in_team"]]
        need(all(line["hashes"][it] == reference["hashes"][it] for it in tables), "2 different rows", line["device"],
             [it for it in tables if line["hashes"][it] != reference["hashes"][it]])
        need(line["legacy"] == of["source"][0]["hash"], "an import differs", line["device"])
        need(line["in_team"] or line["notes"] == 0, "3 an outsider has notes", line["device"])
        need(line["doctor"].get("intact") and not line["staging"], "damaged", line["device"], line["doctor"], line["staging"])
    truth = of["truth"][0]
    items, number = Counter(it[0] for it in truth["items"]), {it[0]: it[2] for it in truth["items"]}
    marks, notes, visits, doses, charts, ruled = (Counter(it[0] for it in truth[key]) for key in ("marks", "notes", "visits", "doses", "charts", "ruled"))
    bookings, booked = (Counter(it[0] for it in truth[key]) for key in ("bookings", "booked"))
    need(bookings == booked, "5 applied in part", bookings - booked, booked - bookings)
    need(len(of["rebuild"]) <= truth["level"] <= len(of["rebuilding"]), "1 a migration lost or doubled", truth["level"], len(of["rebuild"]))
    conflicts, intents, previous, waits = dict(map(tuple, truth["conflicts"])), {it["token"]: it for it in of["intent"]}, {}, defaultdict(list)
    counted = items + marks
    need(all(it in intents for it in items + marks + notes + doses + charts + ruled), "a row that nobody wrote")
    for line in of["commit"]:
        token, write, intent = line["token"], line["write"], intents[line["token"]]
        shape = intent["shape"]
        found = {"count": [counted], "claim": [marks], "secret": [marks], "ward": [notes], "racing": [notes], "visits": [],
                 "clock-in": [marks, notes, visits], "doomed": [marks, notes, visits], "dose": [doses, charts], "price": [ruled],
                 "signature": [ruled], "late price": [ruled, marks], "forged": [marks], "edit": [marks],
                 "booking": [bookings, booked], "private": []}[shape]
        found = {it[token] for it in found}
        if write is None:
            need(found <= {0} and (shape, line["error"]) in REFUSALS, "4 refused", line, shape)
            continue
        outcome = state.get(write)
        counts["committed"] += 1
        counts["saved"] += write in saved
        counts[f"{shape} {outcome}"] += 1
        if shape == "doomed":
            need(outcome == "lost" and found == {0} and conflicts.get(write) in ("ParentMissing", "AnotherPartLost"), "5 applied in part", line, outcome, found)
        elif shape in ("late price", "forged"):
            need(shape != "forged" and outcome == "lost" and found == {0} and conflicts.get(write) == "NotPermitted", "a write rule broken", line, outcome, found)
        elif shape == "claim" and outcome == "lost":
            need(found == {0} and conflicts.get(write) == "UniqueTaken", "2 a lost claim", line, found)
        elif shape == "booking" and outcome == "lost":
            need(found == {0} and conflicts.get(write) in ("DuplicateKey", "AnotherPartLost"), "2 a lost booking", line, found, conflicts.get(write))
        elif shape == "racing" and outcome != "applied":
            need(found == {0} if outcome == "rejected" else write in saved, "4 a write that raced a removal", line, outcome, found)
        else:
            need(found <= {1} and outcome in ("applied", None), "1 lost or doubled", line, shape, outcome, found, write in saved)
            counts["saved and lost"] += write in saved and 0 in found
        if shape == "count" and token in number:
            need(number[token] > previous.get(intent["who"], 0), "5 out of order", line)
            previous[intent["who"]] = number[token]
        if saved.get(write) and line["device"][0] in "sp":
            waits[line["device"][0]].append(saved[write] - line["t"])
    for kind in ("view", "killed", "restored", "removed", "queue", "power", "inspected", "imported", "recovered", "rebuild", "passed", "returned", "damaged", "updated"):
        counts[kind] = len(of[kind])
    counts["commits cut short"] = sum(it["shape"] != "scan" for it in of["intent"]) - len(of["commit"])
    counts["blocks rebuilt"] = sum(it["rebuilt"] for it in of["damaged"])
    counts["updated in a load"] = sum(it["in_load"] for it in of["updated"])
    counts["killed in a load"] = sum(it["in_load"] for it in of["killed"])
    counts["longest wait for a purge"] = round(max([it["waited"] or 0 for it in of["removed"]], default=0), 1)
    for who, times in waits.items():
        counts["saved after, median and longest, " + who] = [round(it, 3) for it in (sorted(times)[len(times) // 2], max(times))]
    return broken, counts


def tamperings():
    def first(record, kind, **fields):
        return next(it for it in reversed(record) if it["kind"] == kind and all(it.get(k) == v for k, v in fields.items()))
    def add(row, column):
        row[column] += 1
    doomed = lambda r: first(r, "intent", shape="doomed")["token"]
    def swap(r):
        a, b = [it for it in first(r, "truth")["items"] if it[1] == "s1"][:2]
        a[2], b[2] = b[2], a[2]
    yield "1 lost or doubled", lambda r: first(r, "truth")["items"].pop()
    yield "1 lost or doubled", lambda r: first(r, "truth")["items"].append(first(r, "truth")["items"][0])
    yield "2 different rows", lambda r: first(r, "final", device="r1")["hashes"].update(item="")
    yield "3 leaked", lambda r: first(r, "removed").update(leaked=True)
    yield "4 no outcome", lambda r: first(r, "outbox")["rows"].append(["x", "pending", None])
    yield "5 order or part", lambda r: add(first(r, "view")["rows"][0], 3)
    yield "5 part of a spanning write", lambda r: add(first(r, "view", device="r1")["rows"][0], 5)
    yield "5 applied in part", lambda r: first(r, "truth")["marks"].append([doomed(r)])
    yield "5 out of order", swap
    yield "1 lost or doubled", lambda r: first(r, "truth")["charts"].remove([first(r, "commit", device="d1")["token"]])
    yield "1 a migration lost or doubled", lambda r: first(r, "truth").update(level=0)
    yield "2 a write missed a rebuild", lambda r: add(first(r, "levels")["row"], 1)
    yield "5 part of a write", lambda r: add(first(r, "levels")["row"], 4)
    yield "a write rule broken", lambda r: first(r, "truth")["ruled"].append([first(r, "intent", shape="late price")["token"]])
    yield "3 leaked in a recovery", lambda r: first(r, "recovered").update(early=["x"])
    yield "an import differs", lambda r: first(r, "final").update(legacy="")
    yield "a damaged file", lambda r: first(r, "inspected").update(faults=["x"])
    yield "5 part of a guarded write", lambda r: add(first(r, "bookings")["row"], 0)
    yield "5 applied in part", lambda r: first(r, "truth")["bookings"].pop()
    yield "3 read without a pass", lambda r: first(r, "barred").update(leaked=True)
    yield "2 a member who was away differs", lambda r: first(r, "returned")["members"].append("x")
    yield "went back", lambda r: first(r, "view", device="s1").update(rows=[])


record = [json.loads(line) for line in open(sys.argv[1])]
broken, counts = judge(record)
print(json.dumps(dict(sorted(counts.items()))))
shown = Counter()
for rule, about in broken:
    shown[rule] += 1
    if shown[rule] <= 3:
        print("BROKEN", rule, about)
print("violations", dict(shown))
if "--tamper" in sys.argv:
    for rule, tamper in tamperings():
        tamper(forged := copy.deepcopy(record))
        print(rule, "noticed" if Counter(it for it, _ in judge(forged)[0])[rule] > shown[rule] else "NOT NOTICED")
sys.exit(bool(broken))
