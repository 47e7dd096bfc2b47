"""Checks a record against the promises. The numbers are those of deploy/promise-check/promises.md."""
import gzip
import json
import re
import sqlite3
from bisect import bisect_right
from collections import Counter, defaultdict
from datetime import datetime
from itertools import accumulate
from math import inf
from pathlib import Path

import defaults
import feeds
import files
import handovers
import hosting
import old_apps
import sign_in
import retiring
from keys import NEVER_PASSED, Place
from loss import Loss
from model import CODES, ONTO_PRESENT_ROWS, STORE_PARENTS, Model, filled, footprint, parent_of, plain, reference, tidy
from undos import Undos, UnknownRows, rows_written

ANSWERS = defaults.ANSWERS | hosting.ANSWERS | handovers.ANSWERS | old_apps.ANSWERS | sign_in.ANSWERS
ACCUSATIONS = {"RelayTampered", "RelayRolledBack", "Diverged", "Malformed", "DatabaseDamaged", "StagingCopyDamaged", "UnknownStore"}
CRASHES = {"(crashed)", "(hung)", "Crashed", "StorageFailed", "SystemFailed", "DiskFull", "CommitInDoubt"}
REFUSALS = {"DuplicateKey", "UniqueTaken", "CheckFailed", "ParentMissing", "RowStillReferenced", "NotAMember", "NotPermitted", "AccessLost", "CircleClosed", "(killed)"}
FULL = {"DiskFull", "StorageFailed"}
FAILING = {"StorageFailed", "CommitInDoubt"}
EXACT = {"DuplicateKey", "UniqueTaken", "CheckFailed", "ParentMissing", "RowStillReferenced", "NotPermitted", "AlreadyResolved", "SchemaChanged"}
MUST_LOSE = {"recode half": "RowStillReferenced", "update key": "UnsupportedSchema"}


def parse(changes):
    return [(it["change"], plain(it["table"]), tidy(it["content"])) for it in changes if it["table"] not in (None, "circlestore_deletions")]


def nullable(table):
    column, action = reference(table)
    return action == "null" and column


def renamed_by(item: dict) -> list[tuple[str, str]]:
    """The tables and old keys of the rows whose key a write updates."""
    return [(table, row["id"]) for change, table, _, row in item.get("changes", []) if change == "new key"]


def short(value, length=700):
    return str(value)[:length]


class View:
    """One export of one device."""

    def __init__(self, path):
        database = sqlite3.connect(":memory:")
        database.deserialize(gzip.decompress(path.with_suffix(".db.gz").read_bytes()))
        ask = lambda sql: database.execute(sql).fetchall()
        self.device, self.position = ask("SELECT device, position FROM circlestore_export")[0]
        names = [it for it, in ask("SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT GLOB 'circlestore*' AND name NOT GLOB 'local*'")]
        self.circles = dict(ask("SELECT id, state FROM circlestore_circles"))
        self.members = set(ask("SELECT audience, user, role FROM circlestore_members"))
        self.outbox = ask("SELECT id, kind, state, error, content FROM circlestore_outbox ORDER BY seq")
        self.conflicts = ask("SELECT * FROM circlestore_conflicts ORDER BY audience, position, ordinal")
        self.deletions = ask("SELECT audience, position, change, table_name, content FROM circlestore_deletions")
        has_journal = ask("SELECT 1 FROM sqlite_master WHERE name = 'local__journal'")
        self.journal = {it for it, in ask("SELECT token FROM local__journal")} if has_journal else set()
        self.rows, self.conversions, self.recodings = defaultdict(lambda: defaultdict(dict)), Counter(), Counter()
        for name in names:
            cursor, table = database.execute(f"SELECT * FROM {name}"), plain(name)
            columns = [it[0] for it in cursor.description]
            if columns == ["aud", "id", "label"]:
                for aud, key, label in cursor:
                    self.rows[aud][table][key] = {"id": key, "label": label}
                continue
            for values in cursor:
                row = {column: it for column, it in zip(columns, values) if it is not None and (column, it) != ("twin", values[0])}
                if "level" in row:
                    row["level"], conversions = divmod(row["level"], 1000)
                    self.conversions[table, conversions] += 1
                for column in set(CODES) & set(row):
                    self.recodings[table, row[column].count("+")] += 1
                    row[column] = row[column].rstrip("+")
                self.rows[row.pop("aud", "store")][table][row["id"]] = row
        database.close()


class Record:
    def __init__(self, root):
        self.root, self.of, self.events, self.texts = root, defaultdict(list), {}, {}
        self.ending = defaultdict(list)
        for line in open(root / "record.jsonl"):
            it = json.loads(line)
            (self.ending if self.of["restored"] or self.of["giving-up"] else self.of)[it["kind"]].append(it)
        for path in (root / "events").iterdir():
            self.events[path.name], self.texts[path.name] = [], []
            for line in open(path, errors="replace"):
                try:
                    self.events[path.name].append(dict(json.loads(line)))
                except (ValueError, TypeError):
                    self.texts[path.name].append(line)
        self.watches = {it.name: [json.loads(line) for line in open(it) if line.endswith("}\n")] for it in (root / "watches").iterdir()}
        self.panics = [f"{it.name}: {line}" for it in (root / "logs").iterdir() for line in open(it, errors="replace") if re.search("panicked|^panic:|fatal error|STORE STOPPED", line)]

    def view(self, look):
        return View(self.root / "views" / look["file"])

    def batches(self, read: dict) -> list[dict]:
        return json.loads(gzip.decompress((self.root / "views" / read["file"]).read_bytes())) if read["file"] else []


class Judge:
    def __init__(self, record):
        self.record, self.of = record, record.of
        self.checked, self.broken, self.excused, self.counts, self.remarks = Counter(), defaultdict(list), defaultdict(list), Counter(), []
        self.phones, self.loss = {it["phone"]: it for it in self.of["born"]}, None
        self.has_short_window = self.of["settings"][0].get("loss_window", inf) < 10**6
        self.admin = next(it["phone"] for it in self.of["born"])
        reports = sorted((it["t"], it["position"]) for it in self.of["sync"] + self.of["look"])
        self.report_times, self.heads = [it[0] for it in reports], [0, *accumulate((it[1] for it in reports), max)]
        for step in (self.read_orders, self.read_log, self.read_rosters, self.replay, self.check_order, self.check_events, self.check_calls, self.check_secrets, self.check_answers, self.check_defaults, self.check_end, self.check_ending):
            step()
        files.check(self)
        retiring.check(self)

    def check(self, promises, holds, evidence=lambda: ""):
        for promise in promises if isinstance(promises, tuple) else (promises,):
            self.checked[promise] += 1
            if not holds:
                self.broken[promise].append(evidence())
        return holds

    def exercised(self, promise, times, through):
        """A promise about a situation holds if the situation arose, and the promises that it is stated through held."""
        self.checked[promise] += times
        self.broken[promise] += [f"see P{it}" for it in through if times and self.broken[it]]

    def read_orders(self):
        self.items = {}
        for it in self.of["write"]:
            if it["id"]:
                self.items[it["id"]] = dict(it, kind="write")
        for it in self.of["order"]:
            self.items.update({id: dict(it, kind=it["shape"], id=id) for id in it["ids"]})
        retries = [it for it in self.of["retry"] if it["id"]]
        for it in retries:
            original = self.items.get(it["original"], {"kind": None})
            if self.check(123, original["kind"] == "write", lambda: f"{it} retried {short(original)}, which is no plain write"):
                self.items[it["id"]] = {**original, **it, "kind": "write"}
        for original, times in Counter((it["phone"], it["original"]) for it in retries).items():
            self.check(123, times == 1, lambda: f"{original} was retried {times} times")
        self.counts["retries"] = len(retries)
        self.by_token = {it["token"]: it for it in self.of["write"] if it["saw"]}
        self.migrations = {it["id"]: it for it in self.of["migration"]}
        self.dismissed = {id for it in self.of["dismissed"] for id in it["ids"]} | {it["original"] for it in retries}
        self.all_circles = {it["reply"].get("id") for it in self.of["order"] if it["shape"] == "create"}
        self.made, self.progress = defaultdict(list), defaultdict(list)
        for it in sorted(self.items.values(), key=lambda it: it["t"]):
            self.made[it["phone"]].append(it)
        for it in sorted(self.of["look"] + self.of["sync"], key=lambda it: it["t"]):
            self.progress[it["phone"]].append(it)
        for name, phone in self.phones.items():
            for inherited in (self.made, self.progress) if phone["parent"] else ():
                inherited[name][:0] = [it for it in inherited[phone["parent"]] if it["t"] < phone["t"]]
        self.failed_commits = {it["token"]: it for it in self.of["write"] if it["error"] in FULL | FAILING}
        self.holders = Counter(it["id"] for items in self.made.values() for it in items)

    def read_log(self):
        """The order of the log and each part's changes, as the witness read them while they were there."""
        self.log, self.covered, self.complete = {}, {}, inf
        for it in self.of["audit"]:
            aud = it["aud"]
            imported = 2 * (aud == "store" and bool(self.of["imported"]))
            if it["after"] > max(self.covered.get(aud, imported), it["asked"]):
                self.complete = min(self.complete, self.covered.get(aud, 0))
                self.remarks.append(f"The witness missed {aud} from {self.covered.get(aud, 0)} to {it['after']}, so the model stops there.")
            self.covered[aud] = it["through"]
            for entry in it["entries"]:
                known = self.log.setdefault(entry["position"], {**entry, "parts": {}, "verdicts": {}, "named": {}})
                self.check(1, known["id"] == entry["id"], lambda: f"position {entry['position']} was {known['id']}, and later {entry['id']}")
                known["parts"][aud], known["verdicts"][aud] = parse(entry["changes"]), entry["verdict"]
                known["named"].update({aud: change["content"] for change in entry["changes"] if change["table"] == "circlestore_deletions"})
        self.complete = min(self.complete, self.covered.get("store", 0))
        self.log = dict(sorted(self.log.items()))
        self.positions, self.written = defaultdict(list), defaultdict(list)
        for position, entry in self.log.items():
            self.positions[entry["id"]].append(position)
            for aud in entry["parts"]:
                self.written[aud].append(position)
        self.counts["roster audits that a snapshot had cut short"] = sum(it["after"] > 0 for it in self.of["last-roster"])
        for it in self.of["last-audit"]:
            if self.check((1, 40), "entries" in it["reply"], lambda: f"the last audit of {it['aud']} failed: {it['reply']}"):
                last = {entry["position"]: (entry["id"], entry["verdict"]) for entry in it["reply"]["entries"]}
                self.counts["trimmed writes"] += bisect_right(self.written[it["aud"]], it["reply"]["after"])
                for position in self.written[it["aud"]]:
                    entry = self.log[position]
                    if position > it["reply"]["after"]:
                        self.check((1, 40), last.get(position) == (entry["id"], entry["verdicts"][it["aud"]]),
                                   lambda: f"{entry['id']} was {entry['verdicts']} at {position}; a new device's audit of {it['aud']} has {last.get(position)} there")

    def head_at(self, time):
        """The log had at least this length then, since some device had shown it."""
        return self.heads[bisect_right(self.report_times, time)]

    def last_write(self, aud, position):
        return ([0] + self.written[aud])[bisect_right(self.written[aud], position)]

    def read_rosters(self):
        """Who was in which circle, and which devices were enrolled, at each position."""
        self.periods, self.roles, self.revoked, self.roster_ids = defaultdict(list), defaultdict(list), {}, {}
        entries = sorted(((entry, it["aud"]) for it in self.of["roster"] for entry in it["entries"]), key=lambda it: it[0]["position"])
        read = {}
        for it in self.of["roster"]:
            if it["after"] > max(read.get(it["aud"], 0), it["asked"]):
                self.complete = min(self.complete, read.get(it["aud"], 0))
                self.remarks.append(f"The witness missed the roster of {it['aud']} up to {it['after']}, so nothing that rests on it can be trusted.")
            read[it["aud"]] = it["through"]
        self.audited, self.owner, self.user_id = {aud for _, aud in entries}, {}, {}
        role, waiting, awaiting_pass, codes, custodian, admin = {}, {}, {}, {}, None, entries and entries[0][0]["user"]

        def assign(aud, user, new):
            if new and not role.get((aud, user)):
                self.periods[aud, user].append([position, inf, self.items.get(entry["id"], {}).get("began", 0)])
            elif not new and role.get((aud, user)):
                self.periods[aud, user][-1][1] = position
            role[aud, user] = new
            self.roles[aud, user].append((position, new))

        def shut_out(user):
            self.revoked.update({it: position for it, owner in self.owner.items() if owner == user and it not in self.revoked})

        for entry, aud in entries:
            position, author, (change,) = entry["position"], entry["user"], entry["changes"]
            what, content = change["change"], change["content"]
            self.roster_ids[entry["id"]] = position
            self.user_id[entry["name"]] = author
            self.counts[f"roster {what}"] += 1
            if what in ("add", "remove", "confirm", "close"):
                # In a circle without the boss, who succeeds a manager is not modelled.
                may = role.get((aud, author)) == "manager" or role.get((aud, author)) and not role.get((aud, self.user_id.get("boss")))
                self.check(56, may or what == "remove" and (role.get(("store", author)) == "admin" or [it["id"] for it in content["users"]] == [author]), lambda: f"{entry['name']} is no manager of {aud}, but made {entry}")
                self.check(56, entry["id"] in self.items, lambda: f"nobody asked for {entry}")
            if what == "custodian":
                custodian = content["user"]["id"]
                codes[custodian] = what
            elif what in ("invite", "link", "paper", "replacement"):
                codes[content["code"]] = what
            elif what in ("found", "join", "copy"):
                if what == "join" and self.check(53, content["code"] in codes, lambda: f"a code was used twice: {entry}") and codes.pop(content["code"]) == "replacement":
                    shut_out(author)
                    for (circle, user), had in list(role.items()):
                        if user == author and had and circle != "store":
                            waiting[circle, user] = had
                            assign(circle, user, None)
                for circle, user in list(waiting) if author not in self.owner.values() else []:
                    if user == author:
                        assign(circle, user, waiting.pop((circle, user)))
                self.owner[entry["device"]] = author
                assign("store", author, role.get(("store", author)) or ("admin" if author == admin else "custodian" if author == custodian else "member"))
            elif what == "revoke":
                self.revoked.update({it: position for it in content["devices"] if it not in self.revoked})
                for user in content["users"]:
                    shut_out(user["id"])
                left = {owner for it, owner in self.owner.items() if it not in self.revoked}
                for place, user in list(role):
                    if user not in left:
                        assign(place, user, None)
            elif what == "grant" and role.get(("store", content["user"]["id"])):
                assign("store", content["user"]["id"], "admin" if content["granted"] else "member")
            elif what == "close":
                self.roles[aud, "closed"].append((position, content["closed"]))
            elif what == "create":
                assign(aud, author, "manager")
                assign(aud, custodian, custodian and "custodian")
            elif what in ("add", "remove"):
                for user in content["users"]:
                    awaiting_pass.pop((aud, user["id"]), None)
                    has_pass = user["id"] in self.items.get(entry["id"], {}).get("reply", {}).get("passes", {})
                    if has_pass and not role.get((aud, user["id"])):
                        awaiting_pass[aud, user["id"]] = content["role"]
                    elif user["id"] in self.owner.values():
                        assign(aud, user["id"], content.get("role"))
                    else:
                        waiting[aud, user["id"]] = content.get("role")
            elif what == "enter":
                if self.check((56, 88), (aud, author) in awaiting_pass, lambda: f"no pass was waiting for {entry}"):
                    assign(aud, author, awaiting_pass.pop((aud, author)))
            elif what == "reset":
                # Only those who have every key pass --destroy.
                self.check((2, 13, 96), False, lambda: f"a reset gave up keys that members have: {entry}")
            elif what == "confirm":
                assign(aud, content["user"]["id"], waiting.pop((aud, content["user"]["id"]), "member"))
        self.members = {(aud, user, it) for (aud, user), it in role.items() if it}

    def role(self, aud, user, position):
        return next((role for at, role in reversed(self.roles[aud, user]) if at <= position), None)

    def roles_since(self, aud, user, position):
        return {self.role(aud, user, position)} | {role for at, role in self.roles[aud, user] if at > position}

    def user_of(self, phone):
        return self.user_id.get(self.phones[phone]["user"])

    def may_read(self, phone, aud, position, when=inf):
        """Whether her user was a member at the position, or had been added again by then."""
        periods = self.periods[aud, self.user_of(phone)]
        return aud not in self.audited or any(end > position and asked <= when for _, end, asked in periods)

    def replay(self):
        self.model, self.conflicts_seen, self.furthest = Model(), {}, {}
        # The names that a lost part's conflicts may have in the place of its verdict, by audience and position.
        self.other_names: dict[tuple[str, int], set[str]] = {}
        self.failed, self.last_migration, self.gone_at_migration = defaultdict(int), 0, {}
        for _, table, aud, row in [row for it in self.of["imported"] for row in it["rows"]]:
            self.model.rows[aud][table][row["id"]] = row
        self.withheld: set[str] = set()
        self.find_rejections()
        self.undos = Undos(self)
        self.copies = feeds.replay_feeds(self)
        looks = sorted(self.of["look"], key=lambda it: -it["position"])
        for position, entry in [*self.log.items(), (inf, None)]:
            while looks and looks[-1]["position"] < position:
                self.check_view(looks.pop())
            if entry and position <= self.complete:
                try:
                    self.fold(position, entry)
                except UnknownRows as doubt:
                    self.complete = position - 1
                    self.remarks.append(f"The record does not say which deleted rows {entry['id']} at {position} names, so the model stops there: {short(doubt)}")

    def find_rejections(self):
        """The rows that each user's writes touched and that never entered the log."""
        self.unlogged = defaultdict(set)
        for id, it in self.items.items():
            if id not in self.positions and it["kind"] == "write":
                self.unlogged[self.phones[it["phone"]]["user"]].update(footprint(self.intended(it)))

    def intended(self, item):
        """The net changes of a write, from its statements and from what its transaction saw."""
        parts, saw = defaultdict(list), iter(item["saw"])
        item["reads"] = []
        for change, table, aud, row in item["changes"]:
            seen, parent, _, *children = next(saw) if table not in ("tick", "stock", "scan") else ({} if change != "insert" else None, None, None)
            if change != "insert" and seen is None:
                continue
            if change == "new key":
                item["strict"] = True
                item["reads"].append(("delete", table, aud, {"id": row["id"]}, tidy(seen), None))
                parts[aud] += [("delete", table, {"id": row["id"]}), ("insert", table, {**tidy(seen), "id": row["to"], "label": row["label"]})]
                for child in children[0]:
                    item["reads"].append(("update", "intake", aud, {"id": child["id"]}, child, None))
                    parts[aud].append(("update", "intake", {"id": child["id"], table: row["to"]}))
                continue
            item["reads"].append((change, plain(table), aud, row, seen and tidy(seen), parent))
            if change == "insert" and seen:
                change, row = "update", {**row, "balance": {"add": row["balance"]}}
            elif change == "update":
                row = {name: value for name, value in row.items() if name == "id" or name not in seen or tidy(seen)[name] != value}
            if change != "update" or len(row) > 1:
                parts[aud].append((change, plain(table), row))
        return parts

    def labels_seen(self, item: dict) -> dict[Place, str]:
        """The label of each row that a plain write updates, deletes or references, as its transaction saw it."""
        labels = {}
        changes = [it for it in item.get("changes", []) if it[1] not in ("tick", "stock", "scan")]
        for (change, table, aud, row), (seen, _, parent_label, *children) in zip(changes, item.get("saw") or []):
            if seen and (change != "insert" or table == "basket"):
                labels[aud, plain(table), row["id"]] = seen.get("label")
            if parent_label:
                labels[parent_of(aud, plain(table), row)] = parent_label
            labels.update({(aud, "intake", it["id"]): it["label"] for it in children[0]} if children else {})
        return {place: it for place, it in labels.items() if it and place[1] not in NEVER_PASSED}

    def means(self, item: dict, parts: dict) -> dict[Place, str]:
        """The rows that a write means. Its author may have seen one with the label of an update of hers that never reached it."""
        if item["kind"] == "move":
            return self.parents_of_moved_rows(item, parts)
        labels, keys = self.labels_seen(item), self.model.keys
        for place in labels:
            while not keys.has_borne(place, labels[place]) and (earlier := self.labels_seen(self.by_token.get(labels[place], {})).get(place)):
                labels[place] = earlier
            # A row that is moved back keeps its label, and is another.
            holder = keys.holders.get(place)
            if holder and labels[place] in keys.labels[place, holder] and self.has_seen(item, keys.arrived_at[place]):
                labels[place] = holder
            elif holder and labels[place] in keys.labels[place, holder] and (former := self.former_seen(item, place, labels[place])):
                labels[place] = former
        return labels

    def former_seen(self, item: dict, place: Place, label: str) -> str | None:
        """The row that had this label before it was moved away and back, if the write can have seen that one and has missed its row.

        Unless the record shows that its device had not read the return, the verdict says which of the two it meant."""
        keys = self.model.keys
        verdicts = {it for at in self.positions.get(item.get("id"), []) for it in self.log[at]["verdicts"].values()}
        seen = [it.name for it in keys.formers.get(place, ()) if it.name != keys.holders[place] and label in keys.labels[place, it.name]]
        made = self.items.get(item.get("original"), item)
        was_behind = any(it["began"] > made["t"] and it["position"] < keys.arrived_at[place] for it in self.progress[made["phone"]])
        return seen[-1] if seen and (was_behind or verdicts & {"ParentMissing", "RowDeleted"}) else None

    def has_seen(self, item: dict, position: float) -> bool:
        """Whether its device is known to have shown the write at that position. An undecided one has none, and is its own."""
        item = self.items.get(item.get("original"), item)
        return position == inf or position <= self.floor(item) or any(it["id"] == self.log[position]["id"] and it["t"] < item["began"] for it in self.made[item["phone"]])

    def parents_of_moved_rows(self, item: dict, parts: dict) -> dict[Place, str]:
        """A moved row keeps the parent that it had. If the row has lost it meanwhile, whatever has that key now is another."""
        source, means = self.model.rows[item["words"][-3]], {}
        for aud, changes in parts.items():
            for change, table, row in changes:
                parent = change == "insert" and parent_of(aud, table, row)
                if parent and parent[1] in STORE_PARENTS and source[table].get(row["id"], {}).get(parent[1]) != parent[2]:
                    means[parent] = "a deleted row"
        return means

    def floor(self, item):
        return max([it["position"] for it in self.progress[item["phone"]] if it["t"] < item["began"]], default=0)

    def rests_on_a_loss(self, item, parts):
        """Whether an earlier item of its device, which did not apply, put in a row that it edits or references, or took a child from a row that it deletes or gives another parent."""
        keys, floor = set(footprint(parts)) | self.model.touched, self.floor(item)
        deleted = {(aud, table, row["id"]) for aud, changes in parts.items() for change, table, row in changes if "id" in row
                   and (change == "delete" or change == "update" and reference(table)[1] == "cascade" and row.get(reference(table)[0]))}
        deleted.update((aud, table, row["id"]) for aud, table, row in self.model.cascaded)
        for earlier in self.made[item["phone"]]:
            if earlier["id"] == item["id"]:
                return False
            if earlier.get("token", "none") == item.get("token"):
                continue
            entries = [self.log[it] for it in self.positions.get(earlier["id"], [])]
            if entries and all("applied" in it["verdicts"].values() for it in entries) or earlier["kind"] not in ("write", "restore", "undo", "move"):
                continue
            if earlier["kind"] != "write":
                if not entries or entries[-1]["position"] > floor:
                    return True
            elif any(change in ("insert", "new key") and (aud, plain(table), row.get("to", row.get("id"))) in keys for change, table, aud, row in earlier["changes"]):
                return True
            elif deleted and self.intended(earlier):
                left = [(aud, table, seen) for change, table, aud, row, seen, _ in earlier["reads"] if seen and (earlier["shape"] == "new key" or change == "update" and reference(table)[0] in row)]
                if any(parent_of(aud, table, seen) in deleted for aud, table, seen in left):
                    return True

    def is_contended(self, item, parts, touched=None):
        """Whether anything that the write rests on may have changed, or lost, after its author looked."""
        floor, keys, unlogged = self.floor(item), set(footprint(parts)) | (self.model.touched if touched is None else touched), self.unlogged[self.phones[item["phone"]]["user"]]
        return any(max(self.model.stirred.get(it, 0), self.failed[it]) > floor or it in unlogged for it in keys) or any(
            it["kind"] in ("restore", "undo", "move") and it["t"] < item["began"] and self.positions.get(it["id"], [inf])[-1] > floor
            and not any("applied" in self.log[at]["verdicts"].values() for at in self.positions.get(it["id"], [])) for it in self.made[item["phone"]])

    def read_rules(self, item, means):
        """The rules that depend on what the author read: `first`, strict writes, and building on a write that lost."""
        must = set()
        for change, table, aud, row, seen, parent_born in item.get("reads", []):
            place = aud, table, row.get("id")
            there = self.model.rows[aud][table].get(place[2])
            now = there if self.model.keys.is_holder(place, means.get(place)) else None
            if table == "locker":
                is_late = (parent_born or 0) != self.model.rekeyings
                must.update(["SchemaChanged"] * (is_late and change != "insert"))
                continue
            if seen and "carer" in row and (not now or now.get("carer") != seen["carer"]):
                must.add("ChangedSinceRead")
            if seen and item["strict"] and (not now or {k: v for k, v in now.items() if not k.startswith("added")} != filled(seen)):
                must.add("ChangedSinceRead")
            column = reference(table)[0]
            parent = self.model.rows["store" if column in STORE_PARENTS else aud][column].get(row.get(column)) if parent_born else None
            for born, found in [((seen or {}).get("born"), there), (parent_born, parent)]:
                if born and found and found.get("born") != born and not any(it.get("born") == born for it in self.model.ever[found["id"]]):
                    must.add("DependsOnLostWrite")
        return must

    def is_conversion_a_guess(self, item: dict, aud: str, changes: list[tuple]) -> bool:
        """Whether the part references a ward that has been deleted, and the wards' codes have changed, both since its author looked."""
        floor = self.floor(self.items.get(item.get("original"), item))
        wards = [parent_of(aud, table, row) for _, table, row in changes if row.get("ward")]
        return self.model.recoded_at > floor and any(self.model.keys.has_left_since(it, floor) for it in wards)

    def builds_on_undecided_writes(self, item: dict, aud: str, changes: list[tuple]) -> bool:
        """Whether the part uses a row that one of its device's undecided writes may have brought."""
        keys = set(footprint({aud: changes}))
        return any(it["kind"] != "write" or rows_written(it, "insert") & keys for it in self.undos.undecided_before(item))

    def fold(self, position, entry):
        model, item, parts, verdicts = self.model, self.items.get(entry["id"]), entry["parts"], entry["verdicts"]
        where = lambda: f"{entry['id']} at {position} ({item and item.get('token', item['phone'])}, {item and item['shape']}) is {verdicts}"
        tokens = [re.search("-(.*);", row["label"])[1] for changes in parts.values() for _, table, row in changes if table == "tick" and not item]
        if failed := next((self.failed_commits[it] for it in tokens if it in self.failed_commits), None):
            item = {name: it for name, it in dict(failed, id=entry["id"]).items() if name != "saw"}
            if self.check(99, failed["error"] == "CommitInDoubt", lambda: f"{where()}, but its commit had failed as {failed['error']}"):
                self.excused[99].append(f"{where()}, and its commit had ended as CommitInDoubt")
        if not self.check((7, 8, 42), bool(item), lambda: f"no app made {where()}: {short(parts)}"):
            item = {"kind": "write", "phone": self.admin, "began": 0, "shape": "unknown"}
        self.check(52, position < self.revoked.get(entry["device"], inf), lambda: f"{where()}, by a device that was revoked at {self.revoked[entry['device']]}")
        for aud in set(parts) & self.audited:
            self.check(35, self.role(aud, entry["user"], position) in ("member", "manager", "admin") + ("read-only",) * (not self.role(aud, self.user_id.get("boss"), position))
                       and not self.role(aud, "closed", position), lambda: f"{where()}, but its author may not write to {aud}")
        if item["kind"] == "migrate":
            self.counts["migrations"] += 1
            migration = self.migrations[entry["id"]]
            self.counts[f"migrations that {migration['what']}"] += migration["what"] in ("recode", "rekey", *MUST_LOSE)
            due = MUST_LOSE.get(migration["what"], "applied") if self.last_migration <= migration["seen"] else "SchemaChanged"
            self.check((34,) + (97,) * migration["is_raced"] + (89,) * (migration["what"] in MUST_LOSE), verdicts["store"] == due, lambda: f"{where()}, and must be {due}")
            if verdicts["store"] == "applied":
                self.gone_at_migration[position] = {(table, key): at for (table, key), at in model.deleted_at.items() if key not in model.rows["store"][table]}
                model.migrate(position, migration)
                self.last_migration = position
            else:
                model.keep("store", position, verdicts["store"], None, "none", {})
                model.touched = set()
                model.commit(position)
            return
        kind, applied = item["kind"], "applied" in verdicts.values()
        if "saw" in item:
            model.touched, model.cascaded = set(), []
            self.check_changes(item, parts, where)
        means = self.means(item, parts)
        read = self.read_rules(item, means)
        entry["missed"] = [it for it, meant in means.items() if it[2] in model.rows[it[0]][it[1]] and not model.keys.is_holder(it, meant)]
        self.counts["writes that meant an earlier row of a key"] += bool(entry["missed"])
        must, may = model.attempt(position, parts, kind, self.role("store", entry["user"], position) == "admin", self.undos.named_by(item, applied), renamed_by(item), means, ONTO_PRESENT_ROWS in item.get("words", ()))
        if item.get("strict") and any(it[0] in parts for it in model.cascaded if it[0] == next(iter(parts))) and len(parts) == 1:
            read.add("ChangedSinceRead")
        reasons, errors = read.union(*must.values()), set(verdicts.values()) - {"applied", "AnotherPartLost"}
        entry["reasons"] = reasons
        self.counts["verdict " + "+".join(sorted(errors) or ["applied" if applied else "AnotherPartLost"])] += 1
        self.counts[f"{kind} {'applied' if applied else 'lost'}"] += 1
        if len(parts) > 1:
            self.check(26, not applied or not errors, lambda: f"half of a write applied: {where()}")
        if applied:
            if kind == "undo":
                self.check(10, not {"DuplicateKey", "AlreadyResolved"} & reasons, lambda: f"{where()}: it was added to a row that was back already: {short(parts)}")
            if item["shape"] == "new key":
                self.check(90, not reasons, lambda: f"{where()}, but must lose as {reasons}: {short(parts)}")
            if kind == "move":
                self.check(33, "orphan" not in may, lambda: f"{where()}, but a delete in the store had overtaken it")
            if "orphan" in may:
                self.excused[26].append(f"{where()}, but a row of it was set aside by the orphan rule")
            self.check(22, not reasons, lambda: f"{where()}, but must lose as {reasons}: {short(parts)}")
            for promise, names in {21: {"DuplicateKey", "UniqueTaken"}, 29: {"ChangedSinceRead", "CheckFailed"}, 30: {"DependsOnLostWrite"}, 35: {"NotPermitted"}}.items():
                if names & reasons:
                    self.check(promise, False, lambda: f"{where()}, but must lose as {reasons}")
            self.check(4, sum("applied" in self.log[it]["verdicts"].values() for it in self.positions[entry["id"]]) == 1, lambda: f"applied twice: {where()}")
            self.check_effect(item, parts, where)
            model.commit(position)
            return
        model.roll_back()
        guessed = {aud for aud, changes in parts.items() if self.is_conversion_a_guess(item, aud, changes)}
        reasons = reasons | {"SchemaChanged"} if guessed else reasons
        is_justified = errors == {"DeviceCopied"} and any(it["parent"] and it["user"] == entry["name"] for it in self.phones.values())
        if len(parts) == 1 and errors and errors <= EXACT and kind == "write":
            is_justified = errors <= reasons
        elif errors == {"DependsOnLostWrite"} and kind == "write" and not self.has_short_window:
            is_justified = self.rests_on_a_loss(item, parts)
        elif errors == {"DependsOnLostWrite"} and kind in ("restore", "undo") and not self.has_short_window:
            entry["builds on"] = self.undos.lost_writes_beneath(item, entry)
            is_justified = entry["builds on"]
        elif errors == {"ChangedSinceRead"} and len(parts) == 1 and kind == "write" and not item["strict"]:
            is_justified = "ChangedSinceRead" in reasons or self.is_contended(item, {aud: [it for it in changes if "carer" in it[2]] for aud, changes in parts.items()}, set())
        elif errors == {"AlreadyResolved"}:
            entry["expired"] = [aud for aud in parts if verdicts[aud] == "AlreadyResolved" and "AlreadyResolved" not in must[aud]]
            is_justified = all(self.undos.expire(item, entry, aud) for aud in entry["expired"])
        else:
            is_justified = is_justified or self.has_short_window and errors == {"DependsOnLostWrite"} or reasons or errors & may or not all(parts[aud] or aud in entry["named"] for aud in parts) or self.is_contended(item, parts) or set(self.intended(item) if "saw" in item else ()) - self.audited
        self.check(22, bool(is_justified), lambda: f"{where()}, but by the model it {f'loses as {reasons}' if reasons else 'holds'}: {short(parts)}")
        for promise, names in {21: {"DuplicateKey", "UniqueTaken"}, 29: {"ChangedSinceRead", "CheckFailed"}, 30: {"DependsOnLostWrite"}, 14: {"DeviceCopied"}}.items():
            self.checked[promise] += bool(names & errors)
        self.failed.update(dict.fromkeys(footprint(parts), position))
        model.means = means
        for aud, changes in parts.items() if kind == "write" else ():
            # The conflicts of a part that cannot be converted have that name, whatever its verdict.
            error = "SchemaChanged" if aud == "store" and "SchemaChanged" in read else verdicts[aud]
            # A part that builds on a lost write is listed so, and so is one that builds on any and is withdrawn. Only spanning writes are.
            is_dependent = error != "SchemaChanged" and len(parts) > 1 and (self.rests_on_a_loss(item, {aud: changes}) or self.builds_on_undecided_writes(item, aud, changes))
            self.other_names[aud, position] = set(["DependsOnLostWrite"] * bool(is_dependent) + ["SchemaChanged"] * (aud in guessed))
            for change, table, row in self.meant(item, changes):
                model.keep(aud, position, error, change, table, row)
        model.touched = set()
        model.commit(position)

    def meant(self, item: dict, changes: list[tuple]) -> list[tuple]:
        """The conflicts of a strict write have its author's own deletes and updates of keys, and not the rows that follow from them."""
        if item["shape"] == "new key" and any(change == "delete" for change, _, _ in changes):
            _, table, _, row = item["changes"][0]
            return [it for it in changes if it[1] == "tick"] + [("update", table, {"id": {"from": row["id"], "to": row["to"]}, "label": row["label"]})]
        parents = {table for change, table, _ in changes if change == "delete" and item.get("strict")}
        return [it for it in changes if it[0] != "delete" or reference(it[1])[0] not in parents]

    def as_converted(self, item: dict, wanted: tuple, logged: list[tuple]) -> tuple:
        """A late write is converted as if it had come just before the migration. There a SET NULL reference to a row that has gone is nulled."""
        change, table, row = wanted
        parent = nullable(table)
        if not row.get(parent) or not any(it[:2] == (change, table) and it[2].get("id") == row["id"] and it[2].get(parent, "unset") is None for it in logged):
            return wanted
        floor = self.floor(item)
        inserts = [at for it in self.made[item["phone"]] if it["t"] < item["t"] and any(own[:2] == ["insert", parent] and own[3]["id"] == row[parent] for own in it.get("changes", []))
                   for at in self.positions.get(it["id"], []) if "applied" in self.log[at]["verdicts"].values()]
        # Its author saw the parent. So that was deleted after she looked, or came from a write of hers that did not apply.
        migrations = [gone for at, gone in self.gone_at_migration.items() if at > floor]
        was_deleted = any(gone.get((parent, row[parent]), 0) > max([floor, *inserts]) for gone in migrations)
        never_came = migrations and self.rests_on_a_loss(item, {"store": [wanted]})
        return (change, table, {**row, parent: None}) if was_deleted or never_came else wanted

    def builds_on_a_failed_move(self, item: dict, aud: str, changes: list[tuple]) -> bool:
        """Such a part goes out empty, and only its author's outbox keeps its content. The record lacks the keys of a moved row's descendants."""
        used = set(footprint({aud: changes}))
        for move in self.undos.undecided_before(item):
            has_applied = any("applied" in self.log[at]["verdicts"].values() for at in self.positions.get(move["id"], []))
            if move["kind"] == "move" and not has_applied and move["words"][-1] == aud:
                table, key = plain(move["words"][2]), move["words"][3]
                if (aud, table, key) in used or any(change != "insert" and reference(child)[0] == table for change, child, _ in changes):
                    return True
        return False

    def check_changes(self, item, parts, where):
        """The log has exactly what the app's statements did: no delete or anything else besides, and no less."""
        def canonical(changes):
            return sorted(str((change, table, sorted((k, v) for k, v in filled(row).items() if k != "id" or table not in ("tick", "note")))) for change, table, row in changes)
        wanted = {aud: [self.as_converted(item, it, parts.get(aud, [])) for it in changes] for aud, changes in self.intended(item).items()}
        for aud in (set(wanted) | set(parts)) & self.audited:
            if parts.get(aud) == [] and self.builds_on_a_failed_move(item, aud, wanted.get(aud, [])):
                self.withheld.add(item["id"])
                self.counts["parts withheld with a move"] += 1
                continue
            # A strict delete also names the children that its author saw go.
            parents = {table for change, table, _ in wanted.get(aud, []) if change == "delete" and item["strict"]}
            ours, theirs = canonical(wanted.get(aud, [])), canonical(it for it in parts.get(aud, []) if it[0] != "delete" or reference(it[1])[0] not in parents)
            if "original" in item:
                self.check_retry(item, wanted.get(aud, []), parts.get(aud, []), aud, where)
                continue
            self.check((7, 26, 40) + (90,) * (item["shape"] == "new key"), ours == theirs, lambda: f"{where()}; in {aud} the log lacks {short(set(ours) - set(theirs))} and adds {short(set(theirs) - set(ours))}")

    def check_retry(self, item: dict, wanted: list[tuple], logged: list[tuple], aud: str, where) -> None:
        """A retry has its original's changes and no others. It may leave out a delete or a value only if the rows had that already."""
        self.check(123, item["original"] not in self.positions, lambda: f"{where()}, and the write that it retries is in the log too")
        rivals = [it["id"] for it in self.of["retry"] if it["original"] == item["original"]
                  and any("DeviceCopied" not in self.log[at]["verdicts"].values() for at in self.positions.get(it["id"], []))]
        self.check(123, len(rivals) <= 1, lambda: f"{where()}, and copies of its device have all these retries of it decided: {rivals}")
        by_row = lambda changes: {(change, table, table not in ("tick", "note") and row["id"]): {name: it for name, it in (row if change == "update" else filled(row)).items() if name != "id"}
                                  for change, table, row in changes}
        ours, theirs = by_row(wanted), by_row(logged)
        follows = lambda change, table: item["strict"] and any(it[:2] == ("delete", reference(table)[0]) for it in ours) and change != "insert"
        for (change, table, key), row in ours.items():
            # As in any write, a SET NULL reference to a row that has gone meanwhile is nulled.
            if (parent := nullable(table)) in row and theirs.get((change, table, key), {}).get(parent) is None:
                if row[parent] not in self.model.rows["store"][parent] or self.model.deleted_at.get((parent, row[parent]), 0) > self.floor(self.items[item["original"]]):
                    ours[change, table, key] = {**row, parent: None} if change == "update" else filled({**row, parent: None})
        added = [(name, row) for name, row in theirs.items() if not follows(*name[:2]) and not (name in ours and row.items() <= ours[name].items())]
        later = self.labelled_later(item, aud)
        is_overtaken = lambda change, table, key: change == "update" and (table, key) in later
        lacking = [(name, row) for name, row in ours.items() if name[0] != "delete" and not follows(*name[:2]) and not is_overtaken(*name) and theirs.get(name, {}).get("label") != row.get("label")
                   or name[0] == "insert" and theirs.get(name, {}).keys() != row.keys() or theirs.get(name, {}).get("balance") != row.get("balance")]
        if item["shape"] != "new key":
            self.check(123, not added and not lacking, lambda: f"{where()}; in {aud} the retry lacks {short(lacking)} and adds {short(added)}")

    def labelled_later(self, retry: dict, aud: str) -> set[tuple]:
        """The rows whose label its device has set after first making the write, and before retrying it. A retry leaves those."""
        made = lambda it: made(self.items[it["original"]]) if "original" in it else it["t"]
        later = [it for it in self.made[retry["phone"]] if it["kind"] == "write" and made(it) > made(retry) and it["t"] < retry["t"]]
        return {(plain(table), row.get("id")) for it in later for _, table, where, row in it["changes"] if where == aud and "label" in row}

    def check_effect(self, item, parts, where):
        model, kind = self.model, item["kind"]
        changes = [(aud, *it) for aud in parts for it in parts[aud] if it[1] != "circlestore_conflicts"]
        for aud, it in self.undos.counts_named(item, item.get("id")).items():
            self.check(10, it["rows"] == len(model.named[aud]), lambda: f"{where()}: it names {it} in {aud}, and its device took {item['taken']} off its list")
        if kind == "move" and len(parts) > 1:
            source = item["words"][-3]
            same = lambda table, row: str((table, sorted((k, v) for k, v in filled(row).items() if k not in model.dropped and k != nullable(table))))
            gone = sorted(same(table, row) for aud, table, row in model.removed + model.cascaded if aud == source)
            come = sorted(same(table, row) for _, change, table, row in changes if change == "insert" and table not in model.dropped)
            self.check(33, gone == come, lambda: f"{where()}: it took {short(gone)} and brought {short(come)}")
        elif kind == "dismiss":
            self.check((7, 8), not changes, lambda: f"{where()}: a dismissal changed rows: {short(changes)}")
        elif kind == "undo":
            for aud, change, table, row in changes:
                known = lambda it: {k: v for k, v in it.items() if k not in model.dropped and k != nullable(table)}
                self.check(10, change == "update" or change == "insert" and any(known(filled(row)) == known(it) for it in model.ever[row["id"]]) or table in model.dropped,
                           lambda: f"{where()}: the undo makes {change} {table} {row}, and no such row was deleted")
        elif kind == "restore":
            resolved = [(aud, it) for place, _, before in model.journal for aud in parts if place is model.conflicts[aud] for it in before or []]
            for aud, it in resolved:
                if (it["aside"] or it["change"] == "insert") and it["content"] and it not in model.left_out and it["table"] not in model.dropped and (it["table"] != "basket" or it["aside"]):
                    there = model.rows[aud][it["table"]].get(it["content"]["id"])
                    is_aside = any(aside["content"] and aside["content"]["id"] == it["content"]["id"] for aside in model.conflicts[aud].get(self.positions[item["id"]][-1], []))
                    self.check(9, is_aside or bool(there) and there.get("label") == it["content"].get("label"), lambda: f"{where()}: the restore took away the conflict {it}, and the row is {there}")
            renamed = {(aud, it["table"], it["content"]["id"]["from"]): it["content"] for aud, it in resolved if it["content"] and isinstance(it["content"]["id"], dict)}
            for aud, table, old in model.removed:
                if content := renamed.get((aud, table, old["id"])):
                    new = model.rows[aud][table].get(key := content["id"]["to"])
                    self.check((90, 124), new == {**old, **content, "id": key} and not model.cascaded, lambda: f"{where()}: the retry of {content} turned {old} into {new}, and took {model.cascaded}")
            for aud, change, table, row in changes:
                self.check((7, 8, 124), change != "delete" or (aud, table, row["id"]) in renamed or any(it["change"] == "delete" and it["content"]["id"] == row["id"] for _, it in resolved), lambda: f"{where()}: it deletes {table} {row}")

    def check_view(self, look):
        view, model, phone = self.record.view(look), self.model, look["phone"]
        where = lambda: f"{phone} at position {view.position} ({look['file']}, {look['t']:.0f} s)"
        look["ticks"], look["circles"] = sum(len(it["tick"]) for it in view.rows.values()), view.circles
        self.check_outbox(look, view, where)
        if view.position >= self.revoked.get(view.device, inf) or not view.rows["store"]:
            if view.device in self.revoked:
                self.check(52, not any(any(it.values()) for it in view.rows.values()) or view.position <= self.revoked[view.device] and not look["final"],
                           lambda: f"{where()} shows rows, and was revoked at {self.revoked[view.device]}")
            elif view.position > self.written["store"][0] and not self.of["imported"]:
                self.check(19, False, lambda: f"{where()} shows no rows at all")
            return
        ready = ["store"] + [it for it, state in view.circles.items() if state == "ready"]
        strays = [aud for aud, tables in view.rows.items() if aud not in ready and any(tables.values())]
        self.check((32, 51), not strays, lambda: f"{where()} shows rows of {strays}, which it does not list as ready")
        for aud in set(ready[1:]) & self.audited:
            promise = 48 if self.periods[aud, self.user_of(phone)] else 49
            self.check(promise, self.may_read(phone, aud, self.last_write(aud, view.position), look["t"]), lambda: f"{where()} shows {aud}; its user's periods there: {self.periods[aud, self.user_of(phone)]}")
            self.check(51, self.may_read(phone, aud, view.position, look["t"]), lambda: f"{where()} still shows {aud}; its user's periods there: {self.periods[aud, self.user_of(phone)]}")
        self.check_constraints(view, where)
        tokens = {it["token"] for it in self.made[phone] if it["kind"] == "write" and it["t"] < look["began"] and it["shape"] != "first rows"}
        failed = [it for it in view.journal & self.failed_commits.keys() if self.failed_commits[it]["error"] != "CommitInDoubt"]
        self.check(99, not failed, lambda: f"{where()} has the local rows of {failed}, whose commit had failed")
        self.check(16, tokens <= view.journal, lambda: f"{where()} has lost the local rows {short(tokens - view.journal)}")
        if view.position > self.complete:
            self.remarks += [f"The model stops at {self.complete}, before the last view of {where()}."] * (look["final"] and not self.remarks)
            return
        self.check_copy(look, model.rows, set(ready), where)
        undecided = [it for it in view.outbox if it[1] == "write" and it[2] in ("pending", "saved") and it[3] != "NoVerdict"]
        is_sure = self.put_on_top(look, view, undecided, ready, where)
        for aud in set(ready) & self.audited if is_sure is not None else ():
            tables = [it for it in set(view.rows[aud]) | set(model.rows[aud]) if view.rows[aud][it] != model.rows[aud][it]]
            if tables and not is_sure:
                self.counts["views too uncertain to compare"] += 1
                continue
            promises = (31,) if undecided else (19, 2, 8, 26) + ((28,) if len(ready) == 1 else ())
            self.check(promises + ((25,) if "tick" in tables or not tables else ()), not tables, lambda: f"{where()}, with {len(undecided)} undecided, differs from the model in {aud}: " + short("; ".join(
                f"{table} {key} is {view.rows[aud][table].get(key)}, not {model.rows[aud][table].get(key)}" for table in tables
                for key in set(view.rows[aud][table]) | set(model.rows[aud][table]) if view.rows[aud][table].get(key) != model.rows[aud][table].get(key))))
        model.roll_back()
        wrong = {it: n for it, n in view.conversions.items() if it[1] != model.version}
        self.check(12, not wrong, lambda: f"{where()}: after {model.version} conversions, rows by (table, conversions) are {wrong}") if model.version else None
        wrong = {it: n for it, n in view.recodings.items() if it[1] != model.recodings}
        self.check((12, 89), not wrong, lambda: f"{where()}: after {model.recodings} changes of the codes, rows by (table, changes) are {wrong}") if model.recodings else None
        self.checked[34] += bool(model.version or model.dropped)
        for aud in set(ready) & self.audited if not undecided else ():
            self.check_conflicts(view, aud, where)
            self.check_deletions(look, view, aud, where)

    def check_copy(self, look: dict, confirmed: feeds.Rows, ready: set[str], where) -> None:
        """A copy that is kept from the feed has the device's confirmed rows, and none of a circle that the device has lost."""
        if (copy := self.copies.pop(look["file"], None)) is not None:
            wrong = [f"it has rows of {aud}" for aud in copy if aud not in ready and aud not in look.get("circles", ())] + feeds.differences(copy, confirmed, ready & self.audited)
            self.check(149, not wrong, lambda: f"{where()}: its consumer's copy has {len(wrong)} faults: {short(wrong)}")

    def put_on_top(self, look, view, undecided, ready, where):
        """Folds the device's undecided writes into the model, for the moment. Its ticks say which of them it shows."""
        model, is_sure = self.model, True
        for id, _, _, _, content in undecided:
            if any(it <= view.position for it in self.positions.get(id, [])):
                continue
            item, parts = self.items.get(id), defaultdict(list)
            for change in json.loads(content):
                parts[change["audience"]] += parse([change])
            if not item or set(parts) - self.audited:
                return None
            ticks = [row["id"] in view.rows[aud]["tick"] for aud in parts if aud in ready or aud not in view.circles
                     for _, table, row in parts[aud] if table == "tick" and item["kind"] == "write"]
            self.check(26, all(ticks) or not any(ticks), lambda: f"{where()} shows half of its own {id}")
            if set(parts) - set(ready):
                if not set(parts) - {"store"} <= set(view.circles):
                    continue
                # A circle that reloads hides only its own part.
                self.counts["own writes in view while a circle reloads"] += any(aud in ready for aud in parts)
                parts = {aud: changes for aud, changes in parts.items() if aud in ready}
                if not parts:
                    continue
            length = len(model.journal)
            self.intended(item) if "saw" in item and "reads" not in item else None
            means = self.means(item, parts)
            read = self.read_rules(item, means) - {"DependsOnLostWrite"}
            must, may = model.attempt(inf, parts, item["kind"], True, self.undos.named_by(item), renamed_by(item), means, ONTO_PRESENT_ROWS in item.get("words", ()))
            reasons = read.union(*must.values())
            may |= {"NotPermitted"} if any(it[1] == "price" for it in parts.get("store", [])) else set()
            is_shown = all(ticks) if item["kind"] == "write" else not reasons and not may
            is_sure &= item["kind"] == "write"
            if is_sure and not is_shown:
                self.check(31, bool(reasons or may or self.is_contended(item, parts) or any(set(footprint(parts)) & set(footprint(self.intended(self.items[it[0]]))) for it in undecided if it[0] != id and "saw" in self.items.get(it[0], ())) or self.holders[id] > 1),
                           lambda: f"{where()} hides its own {item['token']}, which holds")
            elif is_sure:
                self.check(31, not reasons, lambda: f"{where()} shows its own {item['token']}, which breaks {reasons}")
            if not is_shown:
                model.roll_back(length)
        return is_sure

    def check_constraints(self, view, where):
        faults = []
        for aud, tables in list(view.rows.items()):
            for table, rows in list(tables.items()):
                parent = reference(table)[0]
                parents = view.rows["store" if parent in STORE_PARENTS else aud][parent] if parent else None
                faults += [f"{table} {it} has no parent" for it in rows.values() if parent in it and it[parent] not in parents] if parent else []
                if table in ("patient", "med"):
                    faults += [f"{table} has the slot {it} {n} times" for it, n in Counter(it["slot"] for it in rows.values() if "slot" in it).items() if n > 1]
                if table in ("account", "purse"):
                    faults += [f"{table} {it}" for it in rows.values() if it["balance"] < 0]
        self.check(27, not faults, lambda: f"{where()}: {faults[:3]}")
        total = sum(it["balance"] for it in view.rows["store"]["account"].values())
        self.check((26, 29), total == 600, lambda: f"{where()}: the accounts add up to {total}, not 600")

    def check_conflicts(self, view, aud, where):
        rows = [it for it in view.conflicts if it[0] == aud]
        moment = aud, self.last_write(aud, view.position), aud == "store" or self.last_write("store", view.position)
        first, digest = self.conflicts_seen.setdefault(moment, (where(), hash(tuple(rows))))
        if first != where():
            self.check(20, digest == hash(tuple(rows)), lambda: f"{where()} and {first} have different conflicts in {aud}")
        line = lambda position, error, table, content: (position, error, table, error != "ColumnDropped" and str(sorted(filled(content).items())))
        name = lambda position, error: self.log[position]["verdicts"][aud] if error in self.other_names.get((aud, position), ()) else error
        theirs = Counter(line(it[1], name(it[1], it[5]), plain(it[6] or "none"), tidy(json.loads(it[8] or "{}"))) for it in rows)
        ours = Counter(line(position, it["error"], it["table"], it["content"]) for position, its in self.model.conflicts[aud].items() for it in its)
        self.check(5, ours == theirs, lambda: f"{where()}: the conflicts of {aud} lack {short(list(ours - theirs)[:3])} and add {short(list(theirs - ours)[:3])}")

    def is_retained(self, position: int, wall_time: float) -> bool:
        """Whether the write at that position was then younger than the retention."""
        retention = self.of["settings"][0]["flags"][1]
        return datetime.fromisoformat(self.log[position]["saved_at"]).timestamp() + int(retention[:-1]) * {"s": 1, "d": 86400}[retention[-1]] > wall_time

    def check_deletions(self, look: dict, view: View, aud: str, where) -> None:
        """Every reader lists the same deleted rows: all that no undo has brought back, for the retention at least, and no others."""
        model, settings = self.model, self.of["settings"][0]
        rows = [it[1:] for it in view.deletions if it[0] == aud]
        first, known = self.conflicts_seen.setdefault((aud, view.position), (where(), Counter(rows)))
        if first != where():
            self.check((20, 122), known == Counter(rows), lambda: f"{where()} and {first} list different deleted rows in {aud}")
        kept = lambda row: {name: it for name, it in filled(row).items() if name not in model.dropped}
        theirs = {(position, kind, plain(table), row.get("id")): kept(row) for position, kind, table, content in rows for row in [tidy(json.loads(content or "{}"))] if table and plain(table) not in model.dropped}
        ours = {name: kept(row) for name, row in model.deletions[aud].items() if name[2] not in model.dropped}
        lacking = [name for name in ours if name not in theirs and (self.is_retained(name[0], settings["wall"] + look["t"]) or model.outlasts_the_retention(aud, name))]
        # The store keeps what a migration deletes from under circles, for their restores. No undo brings it back.
        is_a_migrations = lambda at, kind, table, key, row: kind == "parent" and at in self.gone_at_migration and row in map(kept, model.ever[key])
        wrong = [(name, row, ours.get(name)) for name, row in theirs.items() if ours.get(name) != row and not is_a_migrations(*name, row)]
        self.check((10, 122), not lacking and not wrong, lambda: f"{where()}: the deleted rows of {aud} lack {short(lacking)} and have {short(wrong)}")

    def check_state(self, phone, id, state, error, where):
        """What an outbox says of an item, against the log."""
        item = self.items.get(id)
        if not item or item["kind"] not in ("write", "restore", "dismiss", "undo", "move", "migrate") or self.complete < self.covered.get("store", 0):
            return
        verdicts = [set(self.log[it]["verdicts"].values()) for it in self.positions.get(id, [])]
        is_known = verdicts or item["kind"] in ("write", "migrate") and {it[2] for it in item.get("changes", [])} <= self.audited or set(self.covered) >= self.all_circles
        if state in ("saved", "applied") or state == "lost":
            if is_known and not self.check((1, 2), bool(verdicts), lambda: f"{where()}: {id} was {state}, and is not in the log"):
                return
        if state == "applied" and verdicts:
            self.check(23, {"applied"} in verdicts, lambda: f"{where()}: {id} is applied there, and {verdicts} in the log")
        elif state == "lost" and verdicts:
            self.check(23, any(error in it for it in verdicts) and {"applied"} not in verdicts, lambda: f"{where()}: {id} lost there as {error}, and is {verdicts} in the log")
        elif state == "unknown":
            self.check((14, 23), error == "DeviceCopied" and self.has_copies(phone), lambda: f"{where()}: {id} is unknown as {error}, on a device that has no copy")
            self.excused[45].append(f"{where()}: {id} ends unknown, as DeviceCopied")
        elif state == "rejected":
            self.check(24, not verdicts, lambda: f"{where()}: {id} is rejected there, and {verdicts} in the log")

    def has_copies(self, phone):
        return bool(self.phones[phone]["parent"]) or any(it["parent"] == phone for it in self.phones.values())

    def check_outbox(self, look, view, where):
        phone, outbox = look["phone"], {it[0]: it for it in view.outbox}
        missing = [it.get("token", it["id"]) for it in self.made[phone] if it["t"] < look["began"] and it["id"] not in outbox and it["id"] not in self.dismissed]
        self.check(3, not missing, lambda: f"{where()}: the outbox has lost {missing[:5]}")
        seen = self.furthest.setdefault(phone, {})
        for id, kind, state, error, content in view.outbox:
            if seen.get(id) != (state, error):
                seen[id] = state, error
                self.check_state(phone, id, state, error, where)
                if id in self.items and look["device"] not in self.revoked:
                    self.check_cause(phone, self.items[id], state, error, content, look["t"])
            item = self.items.get(id)
            if state == "rejected":
                self.undos.rejected_by.setdefault((phone, id), look["t"])
            # What is in the log is purged with its audience.
            is_withheld = id in self.withheld and view.device not in self.revoked and all(None not in self.roles_since(it[2], self.user_of(phone), self.floor(item)) for it in item["changes"])
            if (state == "rejected" or is_withheld) and item and item["kind"] == "write" and look["final"]:
                self.check(6, f"-{item['token']};" in content, lambda: f"{where()}: the {state} {item['token']} has the content {content}")
            if item and state != "pending" and state != "rejected" and kind == "write" and error != "DeviceCopied":
                for outage in self.of["outage"]:
                    if outage["began"] < item["began"] and look["t"] < outage["t"]:
                        self.check(67, False, lambda: f"{where()}: {id} was made and {state} while nothing could be saved")
        if look["final"]:
            look["outbox"], look["members"] = [it[:4] for it in view.outbox], view.members

    def is_blind_retry(self, item: dict) -> bool:
        """Whether it retries a write that its device's folder was copied with, before a sync could tell the device of the copy."""
        is_inherited = "original" in item and self.items[item["original"]]["phone"] != item["phone"]
        return is_inherited and not any(it["phone"] == item["phone"] and it["t"] < item["began"] for it in self.of["sync"])

    def check_order(self):
        for phone, items in self.made.items():
            last = 0, None
            for item in items:
                places = [it for it in self.positions.get(item["id"], []) if "DeviceCopied" not in self.log[it]["verdicts"].values()]
                if places:
                    self.check(25, places[0] > last[0], lambda: f"{phone} made {last[1]} and then {item['id']}, which the log has at {last[0]} and {places[0]}")
                    last = places[0], item["id"]
                if self.holders[item["id"]] == 1 and self.phones[phone]["parent"] and item["phone"] == phone:
                    if not places and item["id"] in self.positions and self.is_blind_retry(item):
                        self.excused[14].append(f"{phone}'s {item['id']} lost as DeviceCopied, and retries a write that another copy has too")
                    else:
                        self.check(14, bool(places) or item["id"] not in self.positions, lambda: f"{phone}'s {item['shape']} {item['id']}, made at {item['t']:.0f} s after its backup was restored, lost as DeviceCopied")
        for entry in [entry for it in self.of["roster"] for entry in it["entries"] if entry["changes"][0]["change"] == "add" and entry["id"] in self.items]:
            add, let_in = self.items[entry["id"]], {it["id"] for it in entry["changes"][0]["content"]["users"]}
            for removal in [it for name in add["words"][3:] if self.user_id.get(name) in let_in for it in self.later_removals(add["phone"], add, name)]:
                self.check(126, entry["position"] < self.roster_ids.get(removal["id"], inf), lambda: f"{add['phone']}'s {add['words']} is at {entry['position']}, behind its later {removal['words']}")
        for phone in self.phones:
            positions = [(it["position"], it["t"]) for it in self.progress[phone] if not it.get("revoked")]
            for before, after in zip(positions, positions[1:]):
                self.check(31, before[0] <= after[0], lambda: f"{phone} went back from position {before[0]} at {before[1]:.0f} s to {after[0]} at {after[1]:.0f} s")
        for it in self.of["sync"]:
            due = self.last_write("store", self.head_at(it["began"]))
            if not it["revoked"]:
                self.check(36, it["position"] >= due, lambda: f"{it['phone']}'s sync from {it['began']:.1f} s to {it['t']:.1f} s ended at {it['position']}, though another device had shown {due} before it began")
                self.counts["syncs that left something pending"] += it["pending"] > 0

    def check_events(self):
        for phone, events in self.record.events.items():
            disk = {}
            for it in events:
                what = it.get("event")
                disk = it if what == "disk" else disk
                is_full = disk.get("is_full")
                if what == "decided":
                    entry = self.log.get(it["position"])
                    for aud, verdict in it["verdicts"].items():
                        if aud in self.audited and it["position"] <= self.complete:
                            self.check((23, 28) if aud == "store" else 23, bool(entry) and (entry["id"], entry["verdicts"].get(aud)) == (it["id"], verdict),
                                       lambda: f"{phone} decided {it}; the witness has {entry and (entry['id'], entry['verdicts'])}")
                        if aud != "store":
                            self.check(48, self.may_read(phone, aud, it["position"]), lambda: f"{phone} opened {it}, after its user's last removal")
                elif what == "outbox":
                    self.check_state(phone, it["id"], it["state"], it["error"], lambda: f"{phone}'s events")
                elif what in ("trouble", "disconnected"):
                    self.counts[f"{what} {it['error']}"] += 1
                    self.check(41, it["error"] not in ACCUSATIONS, lambda: f"{phone}: {it}")
                    self.check(47, it["error"] not in CRASHES or is_full and it["error"] in FULL or disk.get("is_failing") and it["error"] in FAILING, lambda: f"{phone}: {it}")
                    if is_full and it["error"] in FULL:
                        self.check(98, it["error"] == "DiskFull", lambda: f"{phone}, on a full disk: {it}")
                elif what == "published":
                    self.counts["checkpoints published by followers"] += 1
            for line in self.record.texts[phone]:
                if "panicked" in line or line.startswith("Traceback"):
                    self.check(47, False, lambda: f"{phone}: {line}")
                for name, pattern in {"loads": "caught up from checkpoints", "staging copies": "staging copy has been made", "resumed loads": "resumes in its staging copy"}.items():
                    self.counts[name] += bool(re.search(pattern, line))
        for phone, results in self.record.watches.items():
            for it in results:
                if "rows" in it and it["rows"][0][0] is not None:
                    self.check((26, 37), it["rows"][0][0] == 600, lambda: f"a live query of {phone} gave {it}")
        for it in self.of["indexes"]:
            self.check(37, not it["differences"], lambda: f"the search indexes of {it['phone']} differ from their tables at {it['t']:.0f} s: {short(it['differences'])}")
        for line in self.record.panics:
            self.check(47, False, lambda: line)

    def met_a_full_disk(self, call):
        return call["error"] in FULL and any(it["phone"] == call["phone"] and it["began"] < call["t"] and call["began"] < it["t"] for it in self.of["full"])

    def met_a_failing_disk(self, call):
        return call["error"] in FAILING and any(it["phone"] == call["phone"] and it["began"] < call["t"] and call["began"] < it["t"] for it in self.of["failing"])

    def check_answers(self):
        """What the SDK's `saved` and `verdict` returned."""
        for it in self.of["answer"]:
            where, item = lambda: f"{it['phone']}'s {it['call']}() at {it['t']:.1f} s", self.items.get(it["id"])
            is_reached = it["state"] in ("saved", "applied", "lost") if it["call"] == "saved" else it["state"] not in ("pending", "saved") or it["error"] == "NoVerdict"
            self.check(100, is_reached, lambda: f"{where()} returned while {it['id']} was {it['state']}, {it['error']}")
            self.check_state(it["phone"], it["id"], it["state"], it["error"], where)
            if item and it["call"] == "saved":
                self.check(67, not any(outage["began"] < item["began"] and it["t"] < outage["t"] for outage in self.of["outage"]), lambda: f"{where()} returned while nothing could be saved")

    def check_defaults(self) -> None:
        for it in self.of["default"]:
            promise, due = ANSWERS[it["step"]]
            self.check(promise, it["answer"] == due, lambda: f"in {it['founder']}'s store at {it['t']:.0f} s, {it['step']}: {it['answer']}, and not {due}")

    def check_calls(self):
        self.counts["devices sent to another relay"] = sum({(it["node"], it["pid"]): it["devices"] for it in self.of["redirects"]}.values())
        for it in self.of["failover"]:
            self.check(66, it["done"], lambda: f"{it['node']}'s Patroni had hung for {it['t'] - it['began']:.0f} s, and no other node was the primary: {it['status']}")
        for it in self.of["error"]:
            self.counts[f"error {it['words'][0]} {it['error']}"] += 1
            self.check(41, it["error"] not in ACCUSATIONS, lambda: short(it))
            self.check(47, it["error"] not in CRASHES or self.met_a_full_disk(it) or self.met_a_failing_disk(it), lambda: short(it))
            if self.met_a_full_disk(it):
                self.check(98, it["error"] == "DiskFull", lambda: f"on a full disk: {short(it)}")
        messages = {(it["phone"], round(it["began"], 1)): it["message"] or "" for it in self.of["error"] if it["words"][0] == "sql"}
        for it in self.of["write"]:
            error, in_circle = it["error"], any(change[2] != "store" for change in it["changes"])
            is_fair = not error or error in REFUSALS or error == "CircleReloading" and in_circle or error == "InvalidSql" or self.met_a_full_disk(it) or self.met_a_failing_disk(it)
            self.check(44, is_fair, lambda: f"{it['token']} ({it['shape']}) at {it['t']:.0f} s was refused as {error}: {messages.get((it['phone'], round(it['began'], 1)))}")
            self.checked[42] += bool(error)
            if any(outage["began"] < it["began"] and it["t"] < outage["t"] for outage in self.of["outage"]):
                self.check(67, is_fair, lambda: f"{it['token']} was refused as {error} during an outage")
        for it in self.of["follower-exit"]:
            self.check(47, bool(it["revoked"]) and it["code"] == 0, lambda: f"a follower ended by itself: {it}")
        for it in self.of["node-exit"]:
            self.counts[f"exits of {it['node'].split('-')[0]}"] += 1
            self.check(47, not it["node"].startswith("relay"), lambda: f"a relay ended by itself: {it}")
        for it in self.of["transfer"]:
            self.counts[f"{it['what']}s of the log"] += 1
            self.check(17, not it["code"] or it["what"] == "backup" and "panicked" not in it["reply"], lambda: short(it))
            self.counts["backups that failed " + "".join(re.findall(r'"error":"(\w+)"', it["reply"]))] += bool(it["code"])
        for it in self.of["from-backup"]:
            self.check(17, sorted(it["circles"] or []) == sorted(id for id, in it["wanted"]), lambda: f"a device that joined on a restored backup: {it}")
        for it in self.of["join-while-stopped"]:
            self.check(101, it["reply"].get("error") == "RelayRestored", lambda: f"a device that tried to join a stopped store: {it}")
        for it in self.of["reuse"]:
            self.check(53, "error" in it["reply"], lambda: f"a code worked twice: {it}")
        for it in self.of["join"]:
            self.check(15, it["reply"].get("error") in (None, "InviteEnded") and (it["code_kind"] != "invite" or "error" not in it["reply"]), lambda: f"a join failed: {it}")

    def check_secrets(self):
        for it in self.of["search"]:
            phone, status = it["phone"], it["status"]
            keyed = ([self.phones[phone]] + [change for change in self.of["rekeyed"] if change["phone"] == phone and change["t"] < it["t"]])[-1]["keyed"]
            if "audiences" in status and not status["revoked"] and not status["pending"]:
                due = {aud for aud in self.audited if self.role(aud, self.user_of(phone), status["position"])}
                has = {aud for aud, state in status["audiences"].items() if state["state"] == "ready" or state["error"] == "BadKey"}
                self.check(36, due == has & self.audited, lambda: f"{phone} has synced at {it['t']:.0f} s, and has {status['audiences']} at {status['position']}, where its user is in {due}")
            others = {aud for aud, user in it["found"] if user != self.phones[phone]["user"]}
            if keyed:
                self.check(58, not it["found"], lambda: f"the encrypted files of {phone} show {it['found'][:3]}")
            elif status.get("revoked"):
                self.check(52, not others, lambda: f"the files of the revoked {phone} hold rows of {others} at {it['t']:.0f} s")
            elif "audiences" in status:
                for aud in self.audited - set(status["audiences"]):
                    self.check(51 if self.periods[aud, self.user_of(phone)] else 49, aud not in others, lambda: f"the files of {phone} hold rows of {aud} at {it['t']:.0f} s, which it is not in")
        for it in self.of["servers-searched"]:
            self.check(50, not it["files"], lambda: f"rows are in clear in {it['files']}")

    def later_removals(self, phone: str, add: dict, name: str) -> list[dict]:
        """What a device has queued after an add, to put its target out again."""
        return [it for it in self.made[phone] if it["t"] > add["t"] and it.get("words") in (["circle", "remove", add["words"][2], name], ["revoke", name, "--destroy"])]

    def check_cause(self, phone, item, state, error, content, when):
        """A rejection has a cause in the roster, and a change of members that applied without entering the log changed nothing."""
        user, words, floor = self.user_of(phone), item.get("words", []), self.floor(item)
        places = {it[2] for it in item.get("changes", [])} - {"store"}
        if state == "rejected" and item["kind"] == "write" and places <= self.audited and user:
            who, cause = {"AccessLost": (user, None), "NotPermitted": (user, "read-only"), "CircleClosed": ("closed", True)}.get(error, (None, "none"))
            self.check((45, 70), any(cause in self.roles_since(it, who, floor) for it in places), lambda: f"{item['token']}, made after position {floor}, is rejected as {error} with no cause in the rosters of {places}")
        elif state == "applied" and words[:2] == ["circle", "add"] and (cancelled := json.loads(content).get("cancelled")):
            removed = {self.user_id.get(name) for name in words[3:] for it in self.later_removals(phone, item, name) if it["began"] < when}
            self.check((43, 126), set(cancelled) <= removed, lambda: f"{phone}'s {words} has cancelled {cancelled}, and the device has since queued only the removal of {removed}")
        elif state == "applied" and words[:2] in (["circle", "add"], ["circle", "remove"]) and item["id"] not in self.roster_ids and words[2] in self.audited and words[3] in self.user_id:
            wanted = None if words[1] == "remove" else {"--manager": "manager", "--read-only": "read-only"}.get(words[-1], "member")
            # It must hold after its device's earlier changes of that member too, wherever those have reached the log.
            earlier = [self.roster_ids.get(it["id"], 0) for it in self.made[phone] if it["t"] < item["t"] and set(words[2:4]) <= set(it.get("words", []))]
            had = self.roles_since(words[2], self.user_id[words[3]], max([self.head_at(item["began"]), *earlier]))
            self.check(43, wanted in had or wanted == "member" and "manager" in had or not self.role(words[2], self.user_id.get("boss"), inf), lambda: f"{phone}'s {words} at {item['t']:.0f} s is applied and not in the roster; that user's roles since were {had}")

    def check_digests(self, promises: int | tuple[int, ...], stages: list[dict]) -> None:
        for it in stages:
            digests = {}
            for phone, status in it["statuses"].items():
                self.check(promises, "audiences" in status, lambda: f"{phone} has no digests ({it['stage']}): {status}")
                for aud, state in status.get("audiences", {}).items():
                    first, position, digest = digests.setdefault(aud, (phone, status["position"], state["digest"]))
                    self.check(promises, digest == state["digest"], lambda: f"{phone} at {status['position']} and {first} at {position} have different digests of {aud} ({it['stage']})")

    def check_end(self):
        for it in self.of["whole"]:
            self.check(68 if self.of["settings"][0]["embedded"] else 66, not it["obstacle"], lambda: f"at {it['t']:.0f} s, {it['waited']:.0f} s after the last fault: {it['obstacle']}")
        for it in self.of["settled"]:
            self.check(68, it["done"], lambda: f"{it['phone']} cannot sync after the faults: {short([(e['error'], e['message']) for e in self.of['error'] if e['phone'] == it['phone']][-1:])}")
        for it in self.of["doctor"]:
            self.check(19, it["reply"].get("intact", False), lambda: short(it))
        self.check_digests(20, self.of["digests"])
        statuses = {it["phone"]: it["status"] for it in self.of["search"]}
        for look in [it for it in self.of["look"] if it["final"]]:
            phone, user, is_revoked = look["phone"], self.user_of(look["phone"]), look["device"] in self.revoked
            self.check(52, statuses[phone].get("revoked") == is_revoked, lambda: f"{phone} says {statuses[phone]}; by the roster its revocation is at {self.revoked.get(look['device'])}")
            for id, kind, state, error in look["outbox"]:
                self.counts[f"ended {state}" + f" {error}" * (state in ("rejected", "saved"))] += 1
                is_write, item = kind in ("write", "migrate"), self.items.get(id, {})
                is_out = is_revoked or any(not self.role(aud, user, inf) for position in self.positions.get(id, []) for aud in self.log[position]["parts"])
                is_decided = any("DeviceCopied" not in self.log[position]["verdicts"].values() for position in self.positions.get(id, []))
                self.check(45 if is_write else 43, state in ("applied", "lost", "rejected") or state == "unknown" and self.has_copies(phone) and (is_out or not is_decided)
                           or error == "NoVerdict" and (is_out or self.has_short_window or id not in self.positions),
                           lambda: f"{phone}'s {kind} {id} ({item.get('shape')}, made at {item.get('t', 0):.0f} s, logged at {self.positions.get(id)}) is still {state}, {error}")
                if error == "NoVerdict":
                    self.excused[45].append(f"{phone}'s {id} ends with NoVerdict")
                if not is_write and state == "rejected":
                    self.check((43, 24), id not in self.roster_ids, lambda: f"{phone}'s {kind} {id} is rejected, and in the roster at {self.roster_ids[id]}")
            if is_revoked:
                continue
            circles = {aud for aud, member, _ in self.members if member == user and aud != "store"}
            shown = {aud for aud, state in look["circles"].items() if state == "ready"} & self.audited
            joined_by = next((it["code_kind"] for it in self.of["join"] if it["phone"] == phone), None)
            self.check((2, 68) + {"replacement": (54,), "link": (55,), "paper": (55,)}.get(joined_by, ()), circles == shown, lambda: f"{phone} ends with the circles {look['circles']}, but its user is in {circles}")
            self.check(2, look["position"] >= self.last_write("store", inf), lambda: f"{phone} ends at {look['position']}")
            ours, theirs = ({it if self.role(it[0], self.user_id.get("boss"), inf) else it[:2] for it in members if it[0] in shown | {"store"}} for members in (self.members, look["members"]))
            self.check(43, ours == theirs, lambda: f"{phone}'s members lack {ours - theirs} and add {theirs - ours}")
            if any(it["phone"] == phone for it in self.of["watching"]):
                last = self.record.watches[phone][-1:]
                self.check(37, bool(last) and last[0].get("rows") == [[600, look["ticks"]]], lambda: f"{phone}'s live query ends at {last}, and its table has {look['ticks']} ticks")
        faults = [it for it in self.of["fault"] if it["on"] == "server"]
        right = (1, 2, 4, 19, 22, 23, 25, 26, 36, 41)
        self.exercised(64, len(faults), right)
        self.exercised(65, sum(state != "copy" for it in faults for name, state in it["disks"] if not name.startswith("relay-")), right)
        self.exercised(128, sum(name == "relay" and state != "copy" for it in faults for name, state in it["disks"]) * self.of["settings"][0].get("mirror", False), right + (68,))
        self.exercised(17, len(self.of["from-backup"]), (1, 2, 19))
        self.exercised(18, len(self.of["imported"]), (19,))
        self.exercised(11, self.counts["trimmed writes"], (2, 5, 19))
        self.exercised(32, self.counts["loads"], (19, 27))
        self.exercised(15, sum(it["what"] in ("kill sync", "kill join", "kill follower", "kill sql", "full disk") for it in self.of["fault"]), (3, 16, 68))
        self.exercised(69, sum(it["t"] - before["t"] > 20 for its in self.progress.values() for syncs in [[it for it in its if it["kind"] == "sync"]] for before, it in zip(syncs, syncs[1:])), (45, 68))
        self.exercised(70, self.counts["roster rotate"], (1, 45, 68))
        self.exercised(71, sum(it["what"] in ("full disk", "failing syncs") for it in faults), (1, 2, 68))
        self.exercised(85, self.counts["roster audits that a snapshot had cut short"], (43, 48, 51))
        self.exercised(87, self.counts["roster enter"], (48, 49))
        self.checked[96] += sum(it["shape"] == "reset" for it in self.of["order"])
        self.exercised(150, sum(it["what"] == "kill sql" for it in self.of["fault"]), (3, 42))
        self.exercised(75, sum(it["what"] == "kill sql" for it in self.of["fault"]), (3, 4))

    def check_ending(self):
        for it in self.record.ending["error"]:
            self.check(41, it["error"] not in ACCUSATIONS - ({"RelayRolledBack"} if self.of["restored"] else set()), lambda: f"in the ending: {short(it)}")
            self.check(47, it["error"] not in CRASHES, lambda: f"in the ending: {short(it)}")
        self.check_restore() if self.of["restored"] else self.check_reset()

    def check_reset(self):
        """A reset takes from a circle what a key had sealed. No device loses a row by that, no other audience changes, and one device can put all back."""
        later, before = self.record.ending, {}
        self.check_digests((19, 20), later["digests"])
        late_ticks = {it["label"] for it in later["tick"]}
        rows = lambda view, aud: {(table, key): row for table, its in view.rows[aud].items() for key, row in its.items() if row.get("label") not in late_ticks}
        kept = lambda stock, table, row: any(not it["error"] and plain(it["table_name"]) == table and filled(tidy(it["content"])) == row for it in stock["voided"] if it["content"].get("id") == row["id"])
        for it in later["unforced-reset"]:
            self.check((13, 96), it["reply"].get("error") == "WouldDestroy", lambda: f"a reset without --destroy answered {it['reply']} on {it['status']}")
        for it in later["settled"]:
            self.check(68, it["done"], lambda: f"{it['phone']} cannot sync around the reset: {short([(e['error'], e['message']) for e in later['error'] if e['phone'] == it['phone']][-1:])}")
        for it in later["written-back"]:
            self.check((2, 96), "error" not in it["reply"], lambda: f"`voided restore` answered {it['reply']}")
        for stock in later["stock"]:
            stock["voided"] = [dict(it, content=json.loads(it["content"]) if isinstance(it["content"], str) else it["content"] or {}) for it in stock["voided"] or []]
        boss = next((it for it in later["stock"] if it["stage"] == "restored" and it["phone"].startswith("boss~")), None)
        for stock in later["stock"]:
            phone, stage, circle = stock["phone"], stock["stage"], stock["circle"]
            look = [it for it in later["look"] if it["phone"] == phone and it["t"] < stock["t"]][-1]
            view, where = self.record.view(look), lambda: f"{phone} ({look['file']}, {stage})"
            self.check_constraints(view, where)
            if stage == "before":
                before[phone] = view
                continue
            old = before.get(phone)
            for aud in ["store", *old.circles] if old else ():
                was, now = rows(old, aud), rows(view, aud)
                if aud != circle:
                    self.check((7, 8), was == now, lambda: f"{where()}: the reset of a circle has changed {short([it for it in was.keys() | now.keys() if was.get(it) != now.get(it)])} in {aud}")
                elif stage == "voided":
                    taken = [it for it in was if was[it] != now.get(it)]
                    gone = [it for it in taken if not kept(stock, it[0], was[it])]
                    self.counts["rows that a reset took from a device"] += len(taken)
                    self.check(96, not gone, lambda: f"{where()} has {len(gone)} rows neither in its tables nor as voided: {short([was[it] for it in gone])}")
            if stage == "restored" and (not old or circle in old.circles):
                was, now = rows(before[boss["phone"]], circle), rows(view, circle)
                missing = [it for it in was if was[it] != now.get(it)]
                # Only a med can be refused, for a slot that another has again since the reset, and with it its intakes.
                holders = {row["slot"]: key for (table, key), row in now.items() if table == "med" and row.get("slot") is not None}
                refused = {key for table, key in missing if table == "med" and holders.get(was[table, key].get("slot"), key) != key}
                left = [it for it in missing if kept(boss, it[0], was[it]) and (it[1] if it[0] == "med" else was[it].get("med")) in refused]
                self.excused[2] += [f"{where()} lacks {it}, which stays listed as voided on another device" for it in left]
                missing = [it for it in missing if it not in left]
                self.check((2, 96), not missing, lambda: f"{where()} lacks {len(missing)} rows that were written back: {short([(it, was[it], now.get(it)) for it in missing])}")
                labels = Counter(row["label"] for row in view.rows[circle]["tick"].values())
                self.check((2, 4), all(labels[it] == 1 for it in late_ticks), lambda: f"{where()} has these writes from after the reset so many times: {[(it, labels[it]) for it in late_ticks if labels[it] != 1]}")

    def check_restore(self):
        """Every device that had read the lost part came back, and the restored relay took nothing that could beat a lost write. So all must be as it was.

        If devices had fallen behind, `Loss` says what the rows and members must be."""
        later, digests = self.record.ending, {}
        before = {it["phone"]: it for it in self.of["look"] if it["final"]}
        late_ticks = {it["label"] for it in later["tick"]}
        rows = lambda view, aud: {(table, key): row for table, its in view.rows[aud].items() for key, row in its.items() if row.get("label") not in late_ticks}
        set_aside = lambda view: Counter((it[0], it[3], it[6], str(sorted(json.loads(it[8]).items()))) for it in view.conflicts if it[0] != "store" and it[5] == "ParentDeleted")
        for it in later["gate"]:
            self.check(101, (it["error"], it["state"]) == ("RelayRestored", [["pending"]]), lambda: f"a write to a restored relay, before the restart: {it}")
        for it in later["late-backup"]:
            self.check(81, not it["error"], lambda: f"after the restart had ended, a manager went back to a backup from before it: {it}")
        for it in later["rolled-back"]:
            self.check(84, it["error"] == "RelayRolledBack", lambda: f"{it['phone']} had read further than the restored log, and its sync said {it['error']}")
        for it in later["reported"]:
            self.check(101, it["error"] in ("RelayRolledBack", "RelayRestored"), lambda: f"{it['phone']} synced with a store that had yet to resume, and was told {it['error']}")
        for it in later["still-waiting"]:
            self.check(83, not it["rows"], lambda: f"each removal was known to a device that reported, but {it['phone']} still waits for {it['rows']}")
        for it in later["settled"]:
            self.check(81, it["done"], lambda: f"{it['phone']} cannot sync after the restart: {short([(e['error'], e['message']) for e in later['error'] if e['phone'] == it['phone']][-1:])}")
        self.loss = loss = Loss(self, before) if later["loss"] else None
        before = loss.looks if loss else before
        for look in [it for it in later["look"] if not loss or it["t"] > later["loss"][0]["t"]]:
            phone, view, old = look["phone"], self.record.view(look), self.record.view(before[look["phone"]])
            where = lambda: f"{phone} ({look['file']}, and {before[phone]['file']} before the restore)"
            for aud in ["store", *old.circles] if not (loss and look["final"]) else ():
                was, now = rows(old, aud), rows(view, aud)
                differences = [f"{it} is {short(now.get(it), 150)}, not {short(was.get(it), 150)}" for it in was.keys() | now.keys() if was.get(it) != now.get(it)]
                self.check(81 if look["final"] else 84, not differences, lambda: f"{where()} has {len(differences)} other rows in {aud}: {short(sorted(differences))}")
            if not look["final"]:
                continue
            self.check_copy(look, view.rows, {"store", *view.circles}, where)
            labels = Counter(row["label"] for tables in view.rows.values() for row in tables["tick"].values())
            self.check(82, max(labels.values(), default=1) == 1, lambda: f"{where()} has a tick twice: {labels.most_common(1)}")
            unlisted = set_aside(self.record.view(loss.current[phone]) if loss else old) - set_aside(view)
            unlisted = [it for it in unlisted if not loss or it[0] in view.circles]
            self.check(102, not unlisted, lambda: f"{where()} no longer lists {len(unlisted)} rows that were set aside: {short(list(unlisted))}")
            if loss:
                loss.check(phone, view, where)
            else:
                self.check(83, view.members == old.members, lambda: f"{where()}: the members lack {old.members - view.members} and add {view.members - old.members}")
            missing = [it["label"] for it in later["tick"] if it["aud"] in ("store", *view.circles) and it["label"] not in labels and not (loss and loss.is_rejected(it))]
            in_doubt = {it["label"] for it in later["tick"] if self.has_copies(it["phone"]) and any(row[5] == "DeviceCopied" and it["label"] in row[8] for row in view.conflicts)}
            self.excused[14] += [f"{where()} has {it} only as a conflict, since two copies of a device wrote" for it in in_doubt]
            missing = set(missing) - in_doubt
            self.check(81, not missing, lambda: f"{where()} lacks {missing}, which were written after the restore")
            self.check_constraints(view, where)
        for it in later["search"]:
            for aud, state in it["status"].get("audiences", {}).items():
                first, digest = digests.setdefault(aud, (it["phone"], state["digest"]))
                self.check(81, digest == state["digest"], lambda: f"after the restart, {it['phone']} and {first} have different digests of {aud}")

    def report(self):
        settings, faults = self.of["settings"][0], Counter(it["on"] for it in self.of["fault"])
        failures = self.of["recorder-failed"] + self.record.ending["recorder-failed"]
        print("Counts:", ", ".join(f"{name} {n}" for name, n in sorted(self.counts.items()) if n))
        print("Faults:", ", ".join(f"{name} {n}" for name, n in sorted(Counter(f"{it['on']} {it['what']}" for it in self.of["fault"]).items())))
        for line in self.remarks + [f"THE RECORDER FAILED in {it['thread']}: {it['trace']}" for it in failures]:
            print(line)
        promises = re.findall(r"^- \*\*P(\d+)\.\*\* (.*)", Path(__file__).with_name("promises.md").read_text(), re.M)
        for number, text in promises:
            number, text = int(number), text[:70].rsplit(" ", 1)[0] + "…"
            if evidence := self.broken[number]:
                print(f"P{number} BROKEN, {len(evidence)} times: {text}", *[f"      {it}" for it in evidence[:3]], sep="\n")
            elif evidence := self.excused[number]:
                print(f"P{number} held only with the documents' exception, which arose {len(evidence)} times: {text}", f"      {evidence[0]}", sep="\n")
            else:
                print(f"P{number} " + (f"held, in {self.checked[number]} checks" if self.checked[number] else "not exercised") + f": {text}")
        broken = sorted(it for it, evidence in self.broken.items() if evidence)
        print(f"Seed {settings['seed']}, {'embedded' if settings['embedded'] else 'cluster'}, {settings['seconds']:.0f} s, retention {settings['flags'][1]}: {len(self.of['born']) - len(self.of['reuse'])} devices, "
              f"{len(self.items)} items made, {len(self.log)} writes in the log, {len(self.of['look'])} views, {faults['server']} server faults, {faults['device']} device faults, "
              f"{faults['life']} changes of device, {self.counts['loads']} loads, {self.counts['trimmed writes']} parts trimmed{', the model stopped early' * bool(self.remarks)}. Broken: {', '.join(f'P{it}' for it in broken) or 'none'}.")
        return bool(broken or failures or self.remarks)
