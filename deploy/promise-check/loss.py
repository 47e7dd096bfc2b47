"""What must be left after a restore at which devices were behind. It is about the *last writes*: those made after the last moment at which all were current.

No one order of those is right, since unsent writes mix with the ones that are sent again. So this judges each write by its ticks, and the rows by the writes that applied.
"""
import json
import re
from collections import defaultdict

from model import STORE_PARENTS, plain, reference

TICK = re.compile(r'zt\w+-([^;"]+);')


def tokens_in(text):
    return TICK.findall(text or "")


def applied_in(view, aud):
    return {token for row in view.rows[aud]["tick"].values() for token in tokens_in(row["label"])}


def conflicts_in(view, aud):
    return {token: it[5] for it in view.conflicts if it[0] == aud and it[6] == "tick" for token in tokens_in(it[8])}


def parent_of(aud, table, row):
    column = reference(table)[0]
    return row.get(column) and ("store" if column in STORE_PARENTS else aud, column, row[column])


class Loss:
    def __init__(self, judge, current):
        """`current` has each device's look from when all were current."""
        self.judge, self.current, later, view = judge, current, judge.record.ending, judge.record.view
        (loss,) = later["loss"]
        self.ends = {it["phone"]: view(it) for it in later["look"] if it["final"]}
        self.looks = {it["phone"]: it for it in later["look"] if it["t"] < loss["t"] and it["phone"] in self.ends}
        self.base = view(next(it for phone, it in current.items() if phone.startswith("witness~")))
        self.writes = {it["token"]: it for it in later["write"] if it["id"]}
        for it in self.writes.values():
            it["parts"] = judge.intended(it)
        self.lost_log = {entry["id"]: entry for it in later["lost-log"] for entry in it["entries"]}
        self.voided = {token for it in later["voided"] for token in tokens_in(json.dumps(it["rows"]))}
        self.orders = [it for it in later["order"] if it["ids"] and it["shape"] != "revoke"]
        self.revoked = {judge.user_id[it["words"][1]] for it in later["order"] if it["ids"] and it["shape"] == "revoke"}
        self.restarter = loss["restarter"]
        # The store's source has read at least this far.
        self.cut = view(self.looks[self.restarter]).position
        self.late = {phone for it in later["late"] for phone in it["phones"]}
        # When each device that returned only after the restart had last been connected before it.
        restarted = min((it["t"] for it in later["restarted"]), default=float("inf"))
        returned_late = {it["phone"] for it in later["returning"] if it["t"] > restarted} - {it["phone"] for it in later["rolled-back"]}
        self.silent_from = {phone: loss["t"] for phone in returned_late} | {it["phone"]: it["t"] for it in later["out-of-touch"] if it["phone"] in returned_late}
        # By audience and token: the devices that are left and had read the write as applied, and those that had read it as lost.
        self.readers, self.losers = defaultdict(set), defaultdict(set)
        # By circle: the devices whose copy of it may rest on a write that the store has lost.
        self.no_sources: dict[str, set[str]] = defaultdict(set)
        trusted = {user for aud, user, role in self.base.members if (aud, role) == ("store", "admin")}
        reporters = [it["phone"] for it in later["reported"] if it["phone"].startswith("keeper") or judge.user_of(it["phone"]) in trusted]
        self.source_position: int = max([self.cut, *(self.looks[it]["position"] for it in reporters)])
        for phone, look in self.looks.items():
            held = view(look)
            for aud in held.circles:
                if self.may_rest_on_a_lost_write(held, aud):
                    self.no_sources[aud].add(phone)
            for aud in ["store", *held.circles]:
                for token in applied_in(held, aud) & self.writes.keys():
                    if self.position(token) <= held.position:
                        self.readers[aud, token].add(phone)
                for token, error in conflicts_in(held, aud).items():
                    if token in self.writes and error != "DeviceCopied":
                        self.losers[aud, token].add(phone)
        for token, it in self.writes.items():
            readers = self.readers["store", token].union(*(self.readers[aud, token] for aud in it["parts"]))
            judge.counts["last writes " + ("that were unsent" if it["id"] not in self.lost_log else "that the restarting admin had read" if self.restarter in readers
                                           else "that only others had read" if readers else "that had lost, or that nobody had read")] += 1

    def position(self, token):
        return self.lost_log.get(self.writes[token]["id"], {}).get("position", float("inf"))

    def may_rest_on_a_lost_write(self, held, circle: str) -> bool:
        """Limit A. Beyond the store's source, a device has read one author's writes to both audiences, or the insert or delete of a row that its circle references."""
        beyond = {it["aud"]: [entry for entry in it["entries"] if self.source_position < entry["position"] <= held.position] for it in self.judge.record.ending["lost-log"]}
        rows = [(table, row) for view in (self.base, held) for table, its in view.rows[circle].items() for row in its.values()]
        rows += [(table, row) for token, it in self.writes.items() if self.position(token) <= held.position for _, table, row in it["parts"].get(circle, [])]
        parents, authors = {parent_of(circle, *it) for it in rows}, {it["device"] for it in beyond.get(circle, [])}
        is_of_a_parent = lambda change: change["change"] in ("insert", "delete") and ("store", plain(change["table"]), change["content"].get("id")) in parents
        return any(entry["device"] in authors or entry["verdict"] == "applied" and any(map(is_of_a_parent, entry["changes"])) for entry in beyond["store"])

    def was_read_in_time(self, aud: str, token: str) -> set[str]:
        """The members who had read the write and returned in time, if the store's source had read that far. For a circle, the restarting admin must have."""
        cut = self.source_position if aud == "store" else self.cut
        return {it for it in self.readers[aud, token] - self.late if self.is_member(it, aud) and self.position(token) <= cut}

    def may_be_decided_again(self, aud: str, item: dict) -> bool:
        """Limit A. Neither the author of a write that had lost nor its audience's source had read that. A circle's source can be further than the store's."""
        losers = self.losers[aud, item["token"]]
        # Without a circle's lost log, the record cannot tell whose copy of it is usable.
        is_known = any(it["aud"] == aud for it in self.judge.record.ending["lost-log"])
        usable = {it["phone"] for it in self.judge.record.ending["reported"] if self.is_member(it["phone"], aud)} - self.no_sources[aud]
        circle_had_it = aud != "store" and is_known and bool(losers & usable)
        return self.position(item["token"]) > self.source_position and item["phone"] not in losers and not circle_had_it

    def is_within_the_cut(self, aud, token):
        """Whether the write must keep its place."""
        return bool(self.was_read_in_time(aud, token) - self.no_sources[aud])

    def is_incomplete(self, item: dict) -> bool:
        """Limit B. The lost log had a write of several parts, one of them has not applied, and its author's outbox keeps the content."""
        has_applied = lambda aud: any(item["token"] in applied_in(it, aud) for it in self.ends.values())
        return item["id"] in self.lost_log and len(item["parts"]) > 1 and self.is_in_the_outbox(item) and not all(map(has_applied, item["parts"]))

    def is_in_the_outbox(self, item: dict) -> bool:
        return any(it[0] == item["id"] and item["token"] in tokens_in(it[4]) for it in self.ends[item["phone"]].outbox)

    def state(self, item):
        """What its author's outbox says in the end, unless that device is lost."""
        end = self.ends.get(item["phone"])
        return end and next((it[2:4] for it in end.outbox if it[0] == item["id"]), ("missing", None))

    def may_have_been_sent(self, item):
        """Whether its device can have signed a write before it heard of the restart. If not, it knows that no lost log had it."""
        return item["t"] < self.silent_from.get(item["phone"], float("inf"))

    def is_member(self, phone, aud):
        return phone in self.ends and aud in ("store", *self.ends[phone].circles)

    def is_rejected(self, tick):
        """Whether a write from after the restore was made in a circle that its author turned out to have lost, and is kept in her outbox."""
        end = self.ends.get(tick["phone"])
        was_removed = any(it["words"][1] == "remove" and it["words"][3] == self.judge.phones[tick["phone"]]["user"] for it in self.orders)
        may_be_unknown = self.may_have_been_sent(tick) or self.judge.has_copies(tick["phone"])
        states = [("rejected", "AccessLost"), *[("unknown", "DeviceCopied")] * may_be_unknown]
        return end and was_removed and any(it[2:4] in states and tick["label"] in it[4] for it in end.outbox)

    def check(self, phone, view, where):
        self.check_members(view, where)
        audiences = ["store", *view.circles]
        applied, conflicts = ({aud: read(view, aud) for aud in audiences} for read in (applied_in, conflicts_in))
        for token, item in self.writes.items():
            self.check_write(token, item, {aud: token in applied[aud] or conflicts[aud].get(token) for aud in item["parts"] if aud in applied}, where)
        for aud in audiences:
            self.check_rows(view, aud, [it for token, it in self.writes.items() if token in applied[aud]], where)

    def check_members(self, view, where):
        """The boss has added or removed each member at most once, and the admin may have revoked someone else."""
        judge, members = self.judge, {it for it in self.base.members if it[1] not in self.revoked}
        for it in self.orders:
            _, word, circle, name = it["words"]
            state = self.state({"phone": it["phone"], "id": it["ids"][0]})
            # An add that the lost log lacked was decided before the store resumed.
            is_superseded = word == "add" and state == ("rejected", "Superseded")
            if judge.check(43, state[0] == "applied" or state == ("rejected", "KeysChanged") or is_superseded, lambda: f"{it['words']} ends as {state}") and state[0] == "applied":
                members = {member for member in members if member[:2] != (circle, judge.user_id[name])}
                members |= {(circle, judge.user_id[name], "member")} if word == "add" else set()
        # An admin also knows the members of the circles that she is not in.
        known = {"store", *view.circles, *(it[0] for it in view.members)}
        # In a circle without the boss, who succeeds a manager is not modelled.
        managed = {it[0] for it in members if it[1] == judge.user_id["boss"]}
        ours, theirs = ({it if it[0] in managed else it[:2] for it in its if it[0] in known} for its in (members, view.members))
        judge.check(83, ours == theirs, lambda: f"{where()}: the members lack {ours - theirs} and add {theirs - ours}")

    def check_write(self, token, item, fates, where):
        """A fate is True if the write's tick is in that audience's rows, an error if it is in the conflicts, and otherwise None."""
        judge, state, is_whole = self.judge, self.state(item), all(self.is_member(item["phone"], aud) for aud in item["parts"])
        what = lambda: (f"{where()}: {token} ({item['shape']}, {item['id']}) is {fates}. The lost log had it at {self.position(token)} as {self.lost_log.get(item['id'], {}).get('verdict')}, "
                        f"its author has it as {state}, and its readers were { {aud: sorted(self.readers[aud, token]) for aud in item['parts']} }")
        is_copy = judge.has_copies(item["phone"])
        # A circle's part that is sent again can lose, although another audience has kept its own. The write then ends as WriteIncomplete.
        is_parted = item["id"] in self.lost_log and fates.get("store", True) is True and any(it is True for it in fates.values())
        for aud, fate in fates.items():
            readers, losers = self.readers[aud, token], self.losers[aud, token]
            if fate is not True and self.was_read_in_time(aud, token) and not self.is_within_the_cut(aud, token):
                judge.excused[102].append(f"{what()}. Each reader's copy may rest on a write that the store has lost")
            if self.is_within_the_cut(aud, token):
                judge.check(81, fate is True, lambda: f"{what()}. It had applied within the cut")
            elif losers:
                if judge.check(82, fate is not True or self.may_be_decided_again(aud, item), lambda: f"{what()}. It had lost") and fate is True:
                    judge.excused[82].append(f"{what()}. It had lost, which neither the source nor its author had read")
            elif state and state[0] == "rejected":
                judge.check((24, 45), fate is None and not is_whole, what)
            elif fate is None and state and state[0] == "unknown" and not (readers or is_whole):
                # Its author was removed before she could send it, and cannot tell whether the lost log had it.
                judge.counts["views without a last write that ended as unknown"] += 1
            elif fate is None and (readers or state):
                is_held = is_whole or any(self.is_member(it, aud) for it in readers)
                if is_held and token not in self.voided:
                    judge.check(81, False, what)
                else:
                    judge.excused[81].append(f"{what()}. " + ("It is listed as voided" if is_held else "Only those who have been removed had it"))
            elif readers and fate is not True:
                # Beyond the cut another write can come first, but none can beat an update of these shapes.
                judge.check(81, item["shape"] not in ("stock", "scan"), lambda: f"{what()}. It had applied")
                judge.counts["views in which a last write that had applied has lost"] += 1
            else:
                judge.check(81, True)
            if state and is_whole and state[0] in ("applied", "lost") and fate:
                judge.check(23, (state[0] == "applied") == (fate is True) or is_copy and fate == "DeviceCopied", what)
            if state and state[0] in ("lost", "rejected"):
                judge.check((23, 24), fate is not True, lambda: f"{what()}. A part has applied")
        if None not in fates.values() and len(fates) > 1:
            is_excused = is_parted and any(it is not True for it in fates.values())
            judge.check(26, len({it is True for it in fates.values()}) == 1 or is_excused, what)
            judge.excused[26] += [what()] if is_excused else []
        if state:
            is_in_doubt = state == ("unknown", "DeviceCopied") and (is_copy or not is_whole and self.may_have_been_sent(item))
            is_open = is_in_doubt or state == ("unknown", "WriteIncomplete") and self.is_incomplete(item) or state[1] == "NoVerdict"
            judge.check(45, state[0] in ("applied", "lost", "rejected") or is_open, what)
            judge.excused[45] += [what()] if is_open else []

    def check_rows(self, view, aud, applied, where):
        """A sum counts each write that applied once. Any other column has the value of a write to it that applied and was not followed by another, or its old one."""
        judge, changes, doomed = self.judge, defaultdict(list), set()
        for item in applied:
            for change, table, row in item["parts"].get(aud, []):
                changes[table, row.get("id")].append((item, change, row))
        # A delete that applies can take rows with it, or null their references, at a moment that is not known here.
        for item in self.writes.values():
            doomed.update((place, table, row["id"]) for place, its in item["parts"].items() for change, table, row in its if change == "delete")

        def is_doomed(place, table, key):
            rows = [self.base.rows[place][table].get(key, {})] + [row for it in self.writes.values() for _, name, row in it["parts"].get(place, []) if (name, row.get("id")) == (table, key)] if reference(table)[0] else []
            return (place, table, key) in doomed or any(is_doomed(*parent) for row in rows if (parent := parent_of(place, table, row)))

        def follows(later, item):
            """Whether the two are of one device, or the cut has kept them in this order."""
            if later["phone"] == item["phone"]:
                return later["t"] > item["t"]
            return self.position(later["token"]) > self.position(item["token"]) and self.is_within_the_cut(aud, later["token"])

        faults, known = [], {*self.base.rows[aud], *view.rows[aud], *(table for table, _ in changes)}
        for table in known:
            base, now = self.base.rows[aud][table], view.rows[aud][table]
            for key in {*base, *now, *(key for name, key in changes if name == table and key)}:
                was, row, its = base.get(key), now.get(key), changes.get((table, key), [])
                if not its and was == row or table in ("tick", "note") and not was or is_doomed(aud, table, key):
                    continue
                if not row or not was and not any(change == "insert" for _, change, _ in its):
                    if row or was or any(change == "insert" for _, change, _ in its):
                        faults.append(f"{table} {key} is {row}, and was {was}, with {[(it['token'], change) for it, change, _ in its]}")
                    continue
                for column in {*row, *(was or {}), *(name for _, _, it in its for name in map(plain, it))}:
                    values = [(item, value) for item, _, it in its for name, value in it.items() if plain(name) == column]
                    if column == "balance":
                        right = [(was or {}).get(column, 0) + sum(it["add"] if isinstance(it, dict) else it for _, it in values)]
                    else:
                        right = [value for item, value in values if not any(follows(it, item) for it, _ in values)] or [(was or {}).get(column)]
                    if row.get(column) not in right:
                        faults.append(f"{table} {key} has the {column} {str(row.get(column))[:40]}, and not one of {[str(it)[:40] for it in right]}")
        judge.check((81, 82), not faults, lambda: f"{where()} has {len(faults)} wrong rows or values in {aud}: {str(sorted(faults))[:900]}")
