"""What the guides say a log of writes does to rows and conflicts, for schema.sql. It shares no code with the product, and uses no SQLite."""
import re
from collections import defaultdict
from functools import cache

from keys import Keys, Place

# The child table: its referencing column, which is named after its parent, and the delete action.
REFERENCES = {"visit": ("patient", "cascade"), "trolley": ("patient", "null"), "bill": ("patient", "restrict"), "task": ("patient", "null"),
              "step": ("task", "cascade"), "note": ("visit", "cascade"), "med": ("patient", "cascade"), "intake": ("med", "cascade"),
              "chart": ("patient", "cascade"), "bed": ("ward", "null"), "cot": ("ward", "cascade")}
# The circle tables that migrations create are named extraN. N chooses the reference, and no circle's row referenced a trolley or a dose before.
EXTRAS = [("patient", "cascade"), ("trolley", "cascade"), ("dose", "cascade"), ("med", "cascade"), ("dose", "null"), ("visit", "cascade"), ("trolley", "null")]
STORE_PARENTS = ("patient", "visit", "trolley", "dose", "ward")
CODES = ("code", "ward")
ONTO_PRESENT_ROWS = "--onto-present-rows"


@cache
def plain(name):
    """A table's or a column's name without the suffix that a rename or a drop gives it."""
    return name if name.startswith("circlestore_conflicts") else re.match(r"[a-z]+\d*", name)[0]


@cache
def reference(table):
    return EXTRAS[int(plain(table)[5:]) % len(EXTRAS)] if table.startswith("extra") else REFERENCES.get(table, (None, None))


def tidy(content):
    """The thousands of `level` are its value, and a code without its suffix is a ward's id. The rest counts conversions, and is checked apart."""
    bare = lambda name, value: value and (value // 1000 if name == "level" else value.rstrip("+") if name in CODES else value)
    return {plain(name): bare(plain(name), value) for name, value in content.items() if name != "aud" and (plain(name), value) != ("twin", content.get("id"))}


def filled(row):
    return {name: value for name, value in row.items() if value is not None}


def needs(child, parent):
    """Whether one conflict's row cannot be there without another's."""
    column, action = reference(child["table"])
    return action != "null" and (column, child["content"].get(column)) == (parent["table"], parent["content"]["id"])


def parent_of(aud: str, table: str, row: dict) -> Place | None:
    parent = reference(table)[0]
    return ("store" if parent in STORE_PARENTS else aud, parent, row[parent]) if row.get(parent) else None


def footprint(parts):
    for aud, changes in parts.items():
        for _, table, row in changes:
            yield aud, table, row.get("id")
            if parent := row.get(column := reference(table)[0]):
                yield "store" if column in STORE_PARENTS else aud, column, parent
            if row.get("slot"):
                yield aud, table, "slot", row["slot"]


class Model:
    def __init__(self) -> None:
        self.rows = defaultdict(lambda: defaultdict(dict))
        self.conflicts = defaultdict(dict)
        self.unique, self.dropped, self.version, self.journal = {"patient", "med"}, set(), 0, []
        self.stirred, self.ever, self.recodings, self.rekeyings = {}, defaultdict(list), 0, 0
        self.recoded_at = 0
        # What can be undone, by audience and then by (position, kind, table, key). An undo takes its rows off.
        self.deletions, self.files_deletions = defaultdict(dict), False
        # Those, and the conflicts by (audience, position), with the ones that have been resolved since.
        self.filed, self.kept = defaultdict(dict), defaultdict(list)
        # Where each row of the store that others may reference was last deleted, by (table, key).
        self.deleted_at: dict[tuple[str, str], int] = {}
        # The row that the present write means by each key, and the rows that each deleted row's key and reference meant.
        self.keys, self.means, self.filed_means = Keys(self.put), {}, {}

    def put(self, place, key, value):
        self.journal.append((place, key, place.get(key)))
        place.pop(key, None) if value is None else place.__setitem__(key, value)

    def find(self, place: Place) -> dict | None:
        """The row under that key, unless the write means another."""
        aud, table, key = place
        return self.rows[aud][table].get(key) if self.keys.is_holder(place, self.means.get(place)) else None

    def holders(self, aud: str, table: str, row: dict) -> dict[Place, str | None]:
        """The rows that a stored row's key and reference stand for."""
        return {it: self.keys.holders.get(it) for it in [(aud, table, row["id"]), parent_of(aud, table, row)] if it}

    def set_row(self, aud, table, key, row):
        place, old = (aud, table, key), self.rows[aud][table].get(key)
        if not row:
            self.keys.leave(place, old, self.position)
        elif old:
            self.keys.edit(place, row)
        else:
            old_place = next(((aud, *it) for it in self.renamed if it[0] == table), None)
            former = self.is_bringing_back and self.keys.former(place, row, self.means.get(place))
            self.keys.arrive(place, row, self.position, self.keys.holders.get(old_place) or former or None)
            self.means.pop(place, None)
        for it in filter(None, [self.rows[aud][table].get(key), row]):
            self.touched.update(footprint({aud: [(None, table, it)]}))
        self.put(self.rows[aud][table], key, row)

    def keep(self, aud, position, error, change, table, content, aside=False, parents=()):
        conflict = {"error": error, "change": change, "table": table, "content": content, "aside": aside, "parents": parents}
        conflict["means"] = (self.holders(aud, table, content) if aside else {}) | self.means
        self.put(self.conflicts[aud], position, self.conflicts[aud].get(position, []) + [conflict])

    def file(self, aud: str, kind: str, table: str, row: dict) -> None:
        if self.files_deletions:
            self.put(self.deletions[aud], (self.position, kind, table, row["id"]), row)
            self.filed_means[aud, self.position, kind, table, row["id"]] = self.holders(aud, table, row)

    def null(self, aud: str, table: str, row: dict, column: str, former: str | None) -> None:
        self.set_row(aud, table, row["id"], filled({**row, column: None}))
        if former:
            self.forget_references(aud, table, row["id"])
            self.file(aud, "update", table, {"id": row["id"], column: former})

    def forget_references(self, aud: str, table: str, key: str) -> None:
        """No undo of an earlier delete may set a reference that a later write has left NULL."""
        for name in [it for it in self.deletions[aud] if it[1:] == ("update", table, key)]:
            self.put(self.deletions[aud], name, None)

    def roll_back(self, length=0):
        while len(self.journal) > length:
            place, key, value = self.journal.pop()
            place.pop(key, None) if value is None else place.__setitem__(key, value)

    def commit(self, position):
        self.stirred.update(dict.fromkeys(self.touched, position))
        for place, key, before in self.journal:
            if isinstance(before, dict) and isinstance(key, str) and key not in place:
                self.ever[key].append(before)
                self.deleted_at.update({(table, key): position for table in STORE_PARENTS if place is self.rows["store"][table]})
        for aud, deletions in self.deletions.items():
            self.filed[aud].update(deletions)
        self.kept.update({(aud, position): conflicts[position] for aud, conflicts in self.conflicts.items() if position in conflicts})
        self.journal.clear()

    def children(self, aud, table, key):
        for place in list(self.rows) if table in STORE_PARENTS else [aud]:
            for child, rows in list(self.rows[place].items()):
                if reference(child)[0] == table:
                    yield from ((place, child, row) for row in list(rows.values()) if row.get(table) == key)

    def delete_actions(self, origin, aud, table, key, position, reasons, aside=False, parents=()):
        """Rows that go in another audience than the delete's own are set aside. Their conflicts keep their `parents` in the store."""
        if aud == "store":
            parents = (*parents, (aud, table, key))
        for place, child, row in list(self.children(aud, table, key)):
            action = reference(child)[1]
            if action == "restrict":
                reasons.add("RowStillReferenced")
            elif action == "null":
                self.null(place, child, row, table, key)
            else:
                self.set_row(place, child, row["id"], None)
                self.cascaded.append((place, child, row))
                if aside or place != origin:
                    self.keep(place, position, "ParentDeleted", None, child, row, True, parents)
                else:
                    self.file(place, "delete", child, row)
                self.delete_actions(origin, place, child, row["id"], position, reasons, aside, parents)

    def leave_out(self, aud: str, at: int, conflicts: list[dict]) -> list[dict]:
        """The set-aside rows that a later delete came too late to find, and their descendants. They now count as deleted by that write."""
        left_out = []
        for name in sorted(self.deletions[aud]) if all(it["error"] == "ParentDeleted" for it in conflicts) else ():
            position, kind, table, key = name
            due = [it for it in conflicts if kind == "missed" and position > at and (it["table"], it["content"]["id"]) == (table, key) and it not in left_out]
            for gone in due:
                self.put(self.deletions[aud], name, None)
                self.put(self.deletions[aud], (position, "delete", gone["table"], gone["content"]["id"]), gone["content"])
                due += [it for it in conflicts if needs(it, gone) and it not in left_out]
            left_out += due
        return left_out

    def outlasts_the_retention(self, aud: str, name: tuple) -> bool:
        """A circle has the only copy of a nulled reference to the store, and keeps it for as long as it stays NULL."""
        position, kind, table, key = name
        return aud != "store" and kind == "update" and key in self.rows[aud][table] and self.stirred[aud, table, key] == position

    def insertable(self, aud: str, names: list[tuple]) -> list[tuple]:
        """Those of these deleted rows that a write could bring back now without losing: the key is free, and the parent is there or among them."""
        free = [name for name in names if name[3] not in self.rows[aud][name[2]]]

        def has_parent(name: tuple) -> bool:
            parent, action = reference(name[2])
            key = self.deletions[aud][name].get(parent)
            if key is None or action == "null" or key in self.rows["store" if parent in STORE_PARENTS else aud][parent]:
                return True
            return any(it[2:] == (parent, key) and has_parent(it) for it in free)
        return list(filter(has_parent, free))

    def bring_back(self, aud: str, names: list[tuple], must: set[str]) -> list[tuple]:
        """The changes that an undo's deleted rows stand for. A reference is set again only if it is still as the delete left it."""
        changes = []
        for name in names:
            _, kind, table, key = name
            if not (row := self.deletions[aud].get(name)):
                must.add("AlreadyResolved")
                continue
            self.put(self.deletions[aud], name, None)
            self.mean(self.filed_means.get((aud, *name), {}))
            now = self.find((aud, table, key))
            if kind == "delete" and table not in self.dropped:
                changes.append(("insert", table, {column: it for column, it in row.items() if column not in self.dropped}))
            elif kind == "update" and table not in self.dropped and reference(table)[0] not in (now or {}):
                changes.append(("update", table, row))
        return changes

    def mean(self, means: dict[Place, str | None]) -> None:
        """A restore or an undo means the rows that its conflicts or deleted rows meant."""
        self.means = self.means if self.is_onto_present_rows else means | self.means

    def attempt(self, position, parts, kind, is_admin, named=None, renamed=(), means=None, is_onto_present_rows=False):
        """Applies a write, whatever it breaks. Returns the rules that it must lose by in each audience, and those that it may lose by."""
        self.touched, self.cascaded, self.removed, self.left_out = set(), [], [], []
        self.named, self.files_deletions = named or {}, kind != "move"
        self.means, self.is_bringing_back = dict(means or {}), kind in ("restore", "undo")
        self.is_onto_present_rows = is_onto_present_rows
        must, may, self.position, self.renamed = {}, set(), position, set(renamed)
        for aud in sorted(parts, key=lambda it: it != "store"):
            must[aud] = set()
            self.fold(position, aud, parts[aud], kind, is_admin, len(parts) > 1, must[aud], may)
        if kind == "undo" and set(parts) == {"store"} and not must["store"]:
            self.follow_undo(self.named.get("store", []))
        return must, may

    def fold(self, position, aud, changes, kind, is_admin, spans, must, may):
        rows, written, deleted = self.rows[aud], [], []
        changes = changes + self.bring_back(aud, self.named.get(aud, []), must)
        set_aside = set()
        carried = {(table, row.get("id")) for _, table, row in changes}
        for change, table, row in list(changes):
            if table == "circlestore_conflicts":
                named = self.conflicts[aud].get(row["position"])
                if named is None and kind != "dismiss":
                    must.add("AlreadyResolved")
                self.put(self.conflicts[aud], row["position"], None)
                if kind != "dismiss":
                    for it in named or []:
                        self.mean(it["means"])
                        set_aside.update([(it["table"], it["content"]["id"])] if it["aside"] else [])
                    self.renamed.update((it["table"], it["content"]["id"]["from"]) for it in named or [] if isinstance((it["content"] or {}).get("id"), dict))
                    self.left_out += self.leave_out(aud, row["position"], named or [])
                    changes = changes + [("insert", it["table"], it["content"]) for it in named or []
                                         if it["aside"] and it not in self.left_out and (it["table"], it["content"]["id"]) not in carried and it["table"] not in self.dropped
                                         and rows[it["table"]].get(it["content"]["id"]) != it["content"]]
        for change, table, row in changes:
            if table == "circlestore_conflicts":
                continue
            if table in self.dropped:
                self.keep(aud, position, "TableDropped", change, table, row)
                continue
            if table == "price" and not is_admin:
                must.add("NotPermitted")
            if table == "locker" and change != "insert" and kind != "write" and self.rekeyings:
                may.add("SchemaChanged")
            key, whole = row["id"], row
            row = {name: value for name, value in row.items() if name not in self.dropped}
            old = rows[table].get(key) if change == "insert" else self.find((aud, table, key))
            if change == "delete":
                if old:
                    self.set_row(aud, table, key, None)
                    self.removed.append((aud, table, old))
                    deleted.append((table, key))
                    if (table, key) not in self.renamed:
                        self.file(aud, "delete", table, old)
                elif aud != "store" and any(it["error"] == "ParentDeleted" for its in self.conflicts[aud].values() for it in its):
                    self.file(aud, "missed", table, {"id": key})
                continue
            if any(name in self.dropped and value is not None for name, value in whole.items()):
                self.keep(aud, position, "ColumnDropped", change, table, None)
            if change == "update" and not old:
                may.add("ParentMissing")
                if "carer" in row:
                    must.add("ChangedSinceRead")
                self.keep(aud, position, "RowDeleted", change, table, whole)
                continue
            if change == "insert" and old and table == "basket" and kind == "write":
                may.update(["merged"])
                row = {**row, "balance": {"add": row["balance"]}}
            elif change == "insert" and old:
                must.update(["DuplicateKey"] + ["UniqueTaken"] * (table == "ward"))
                continue
            new = {**(old or {}), **{name: old[name] + value["add"] if isinstance(value, dict) else value for name, value in row.items()}}
            self.set_row(aud, table, key, filled(new))
            written.append((table, key, old or {}, reference(table)[0] in row))
        cascaded_before = len(self.cascaded)
        for table, key in deleted:
            self.delete_actions(aud, aud, table, key, position, must)
        cascaded = self.cascaded[cascaded_before:]
        for table, key, former, sets_reference in written:
            if not (row := rows[table].get(key)):
                if any(it[:2] == (aud, table) and it[2]["id"] == key for it in cascaded):
                    must.add("ParentMissing")
                continue
            if table in ("account", "purse") and row["balance"] < 0:
                must.add("CheckFailed")
            if table in self.unique and "slot" in row and any(it.get("slot") == row["slot"] and it is not row for it in rows[table].values()):
                must.add("UniqueTaken")
            parent, action = reference(table)
            place = parent_of(aud, table, row)
            if place and not (self.find(place) if sets_reference else self.rows[place[0]][parent].get(place[2])):
                # A restored row whose parent's key has gone to a different row stays out, and is listed under the restoring write.
                stays_out = (table, key) in set_aside and place[2] in self.rows[place[0]][parent]
                if action == "null":
                    self.null(aud, table, row, parent, former.get(parent))
                elif stays_out or spans and aud != "store" and (parent in STORE_PARENTS or self.is_set_aside(aud, parent, row[parent])):
                    may.update(["ParentMissing"] + ["orphan"] * (not stays_out))
                    self.set_row(aud, table, key, None)
                    self.keep(aud, position, "ParentDeleted", None, table, row, True)
                    self.delete_actions(aud, aud, table, key, position, must, True)
                else:
                    must.add("ParentMissing")
            if action == "null" and kind == "write" and (sets_reference or not former) and parent not in rows[table][key] and parent not in former:
                self.forget_references(aud, table, key)

    def follow_undo(self, names: list[tuple]) -> None:
        """When an undo brings back a row that circles reference, each circle gets back what the delete took from it."""
        if any(kind == "delete" and table in STORE_PARENTS for _, kind, table, _ in names):
            for aud in [it for it in self.rows if it != "store"]:
                self.return_rows(aud, names[0][0])
                self.return_references(aud, names[0][0])

    def has_its_parent(self, aud: str, table: str, row: dict, means: dict[Place, str | None]) -> bool:
        place = parent_of(aud, table, row)
        return not place or place[2] in self.rows[place[0]][place[1]] and self.keys.is_holder(place, means.get(place))

    def return_rows(self, aud: str, delete: int) -> None:
        """Those that cannot return stay conflicts of the delete, at the undo's position."""
        at = next((at for at, its in self.conflicts[aud].items() if its[0].get("delete", at) == delete), None)
        conflicts, length, has_returned = self.conflicts[aud].get(at, []), len(self.journal), False
        if any(it["error"] != "ParentDeleted" for it in conflicts):
            return
        left_out = self.leave_out(aud, at, conflicts) if conflicts else []
        left = [it for it in conflicts if it not in left_out]

        def fits(conflict: dict) -> bool:
            table, row, others = conflict["table"], conflict["content"], self.rows[aud][conflict["table"]]
            is_taken = row["id"] in others or table in self.unique and "slot" in row and any(it.get("slot") == row["slot"] for it in others.values())
            return table not in self.dropped and not is_taken and self.has_its_parent(aud, table, row, conflict["means"])
        while conflict := next(filter(fits, left), None):
            left.remove(conflict)
            self.means, has_returned = dict(conflict["means"]), True
            self.set_row(aud, conflict["table"], conflict["content"]["id"], {name: it for name, it in conflict["content"].items() if name not in self.dropped})
        if not has_returned:
            return self.roll_back(length)
        self.put(self.conflicts[aud], at, None)
        self.put(self.conflicts[aud], self.position, [{**it, "delete": delete} for it in left] or None)

    def return_references(self, aud: str, delete: int) -> None:
        for name, former in [it for it in self.deletions[aud].items() if it[0][:2] == (delete, "update")]:
            _, _, table, key = name
            row, means = self.rows[aud][table].get(key), self.filed_means[aud, *name]
            is_as_it_was_left = row and reference(table)[0] not in row and self.keys.is_holder((aud, table, key), means[aud, table, key])
            if is_as_it_was_left and self.has_its_parent(aud, table, former, means):
                self.put(self.deletions[aud], name, None)
                self.set_row(aud, table, key, row | former)

    def is_set_aside(self, aud, table, key):
        return any(it["aside"] and (it["table"], it["content"]["id"]) == (table, key) for its in self.conflicts[aud].values() for it in its)

    def migrate(self, position, migration):
        self.position, self.files_deletions, self.means = position, False, {}
        self.recoded_at = position if migration["what"] == "recode" else self.recoded_at
        self.touched, what, table = set(), migration["what"], plain(migration["table"] or "none")
        self.version += what == "convert"
        self.recodings += what == "recode"
        self.rekeyings += what == "rekey"
        self.rows["store"]["meta"]["k0"] = filled({"id": "k0", "version": self.version, "suffix": "+" * self.recodings or None, "rekeyings": self.rekeyings or None})
        self.dropped.update({"drop": [table], "narrow": [migration["column"]]}.get(what, []))
        for aud in list(self.rows):
            rows, taken = self.rows[aud][table], set()
            for key, row in sorted(rows.items()):
                if what == "drop":
                    del rows[key]
                elif what == "narrow":
                    rows[key] = {name: value for name, value in row.items() if name != migration["column"]}
                elif what == "unique" and "slot" in row:
                    if row["slot"] in taken:
                        self.set_row(aud, table, key, None)
                        self.keep(aud, position, "UniqueTaken", None, table, row, True)
                    taken.add(row["slot"])
        if what == "delete" and self.rows["store"][table].get(migration["column"]):
            # A circle keeps each reference to the store that is nulled, whoever deletes the parent.
            self.cascaded, self.files_deletions = [], True
            self.set_row("store", table, migration["column"], None)
            self.delete_actions("store", "store", table, migration["column"], position, set(), True)
        if what == "unique":
            self.unique.add(table)
        self.commit(position)
