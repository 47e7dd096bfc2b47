"""Which deleted rows an undo or a restore names, and when one may lose although the model could apply it."""
from datetime import datetime
from itertools import takewhile
from math import inf
from typing import TYPE_CHECKING

from model import footprint, plain, reference

if TYPE_CHECKING:
    from judge import Judge


class UnknownRows(Exception):
    """Several sets of deleted rows fit all that the record says of a write."""


class Undos:
    """A deleted row's name is (position, kind, table, key). The kind is `delete` for a row, and `update` for a nulled reference."""

    def __init__(self, judge: "Judge") -> None:
        self.judge, self.model = judge, judge.model
        # When a view first showed an item as rejected, by device and id. The log cannot tell that.
        self.rejected_by: dict[tuple[str, str], float] = {}

    def counts_named(self, item: dict, id: str) -> dict[str, dict]:
        """By audience, the `position` and the number of `rows` that one write of the call names. The log says that, or else its outbox."""
        logged = {aud: it for position in self.judge.positions.get(id, []) for aud, it in self.judge.log[position]["named"].items()}
        return logged or {it["audience"]: it["content"] for it in item.get("contents", {}).get(id, []) if it["table"] == "circlestore_deletions"}

    def taken(self, item: dict, aud: str) -> list[tuple]:
        """What left the device's list while the call ran. A follower can read another undo meanwhile, or that rows are forgotten."""
        return [(at, kind, plain(table), key) for place, at, kind, table, key in item["taken"] if place == aud and table]

    def named_by(self, item: dict, has_applied: bool = False) -> dict[str, list[tuple]]:
        otherwise = self.deduced if has_applied else self.likeliest
        return {aud: self.as_recorded(item, aud) or otherwise(item, aud, it["position"], it["rows"]) for aud, it in self.counts_named(item, item.get("id")).items()}

    def as_recorded(self, item: dict, aud: str) -> list[tuple] | None:
        """This write's share, if the call's writes account for all that left the list. One has the rows, and the next the references."""
        counts = {id: it["rows"] for id in item["ids"] if (it := self.counts_named(item, id).get(aud))}
        shares = [names for names in by_kind(self.taken(item, aud)) if names]
        return dict(zip(counts, shares))[item["id"]] if list(map(len, shares)) == list(counts.values()) else None

    def deduced(self, item: dict, aud: str, delete: int, count: int) -> list[tuple]:
        """The only rows or references that a write which applied can have named. All later rows rest on this, so it never guesses."""
        self.judge.counts["undos whose rows were deduced"] += 1
        taken = self.taken(item, aud)
        rows, references = by_kind([name for name in self.model.deletions[aud] if name[0] == delete])
        kinds = [self.model.insertable(aud, rows), [name for name in references if not self.was_out_of_reach(item, aud, name)]]
        writes = [id for id in item["ids"] if aud in self.counts_named(item, id)]
        if len(writes) == 2 or item["kind"] == "restore":
            kinds = [kinds[writes.index(item["id"])]]
        # A write that did not hold for a moment, or whose rows were listed only during the call, has taken none off the list.
        unlisted = [[name for name in names if name in taken] for names in kinds]
        fitting = [names for names in unlisted if len(names) >= count] or [names for names in kinds if len(names) >= count]
        if sum(map(len, fitting)) > count:
            raise UnknownRows(f"it is {count} of {fitting}")
        return fitting[0] if fitting else []

    def was_out_of_reach(self, item: dict, aud: str, name: tuple) -> bool:
        """Whether the device is known to have seen the row of a nulled reference gone, or the reference set again."""
        _, _, table, key = name
        row = self.model.rows[aud][table].get(key)
        if row and reference(table)[0] not in row or self.model.stirred[aud, table, key] > self.judge.floor(item):
            return False
        return not any(it["kind"] != "write" or (aud, table, key) in rows_written(it, "insert", "update") for it in self.undecided_before(item))

    def likeliest(self, item: dict, aud: str, delete: int, count: int) -> list[tuple]:
        """For a write that lost or is undecided, and so leaves nothing in the model."""
        taken, left = self.taken(item, aud), [name for name in self.model.deletions[aud] if name[0] == delete]
        is_second = item["id"] != next(id for id in item["ids"] if aud in self.counts_named(item, id))
        groups = [group for names in (taken, [name for name in taken if name in left], left) for group in by_kind(names)[is_second:]]
        return next((names for names in groups if len(names) == count), taken)

    def expire(self, item: dict, entry: dict, aud: str) -> bool:
        """Whether what this part names can have been forgotten. If that is its only reason to lose, no device may list it from here on."""
        delete = entry["named"].get(aud, {}).get("position")
        if not delete or self.judge.is_retained(delete, datetime.fromisoformat(entry["saved_at"]).timestamp()):
            return False
        if names := self.as_recorded(item, aud):
            if all(self.model.outlasts_the_retention(aud, name) for name in names):
                return False
            for name in [it for it in self.model.deletions[aud] if it[0] == delete and (aud == "store" or it[1] == "delete" and it in names)]:
                del self.model.deletions[aud][name]
        return True

    def undecided_before(self, item: dict) -> list[dict]:
        """The device's earlier writes, but for those whose verdicts it is known to have read."""
        floor, earlier = self.judge.floor(item), takewhile(lambda it: it["id"] != item["id"], self.judge.made[item["phone"]])
        was_read = lambda id: (self.judge.positions.get(id) or [inf])[-1] <= floor or self.rejected_by.get((item["phone"], id), inf) < item["began"]
        return [it for it in earlier if it["kind"] in ("write", "restore", "undo", "move") and not was_read(it["id"])]

    def lost_writes_beneath(self, item: dict, entry: dict) -> list[str]:
        """The ids of the writes with which this one may lose as DependsOnLostWrite. Call it once the model has tried the write, and rolled it back."""
        present, absent = set(), set()
        for aud, verdict in entry["verdicts"].items():
            if verdict == "DependsOnLostWrite":
                self.note_reliance(item, entry, aud, present, absent)

        def has_applied(earlier: dict) -> bool:
            # Copies of a device can each log the same write.
            places = self.judge.positions.get(earlier["id"])
            return bool(places) and all("applied" in self.judge.log[at]["verdicts"].values() for at in places)
        # The record does not have the rows that a lost restore, undo or move showed on its device.
        is_beneath = lambda it: it["kind"] != "write" or rows_written(it, "insert") & present or rows_written(it, "delete", "update") & absent
        return [it["id"] for it in self.undecided_before(item) if not has_applied(it) and is_beneath(it)]

    def note_reliance(self, item: dict, entry: dict, aud: str, present: set, absent: set) -> None:
        """Adds the rows that the part may have found there, and those that it may have found gone or changed."""
        if item["kind"] == "undo":
            deletes = self.judge.positions.get(item["words"][1], [])
            listed = [(kind, plain(table), {"id": key}) for place, _, kind, table, key in item["taken"] + item["still_listed"] if place == aud and table]
            listed += [(kind, table, row) for (at, kind, table, _), row in self.model.filed[aud].items() if at in deletes]
            changes = [("insert" if kind == "delete" else kind, table, row) for kind, table, row in listed if kind != "missed"]
        else:
            changes = [("insert", name[2], self.model.filed[aud].get(name, {"id": name[3]})) for name in self.model.named.get(aud, [])]
        for change, table, row in entry["parts"][aud]:
            if table != "circlestore_conflicts":
                changes.append((change, table, row))
                continue
            for conflict in self.model.kept[aud, row["position"]]:
                present.update(conflict["parents"])
                changes += [(conflict["change"] or "insert", conflict["table"], row) for row in under_each_key(conflict["content"])]
        for change, table, row in changes:
            itself, *others = footprint({aud: [(change, table, row)]})
            present.update([itself, *others])
            absent.update([itself] if change != "insert" else [])
            absent.update(others if reference(table)[1] == "null" else [])


def by_kind(names: list[tuple]) -> list[list[tuple]]:
    return [[name for name in names if name[1] == kind] for kind in ("delete", "update")]


def under_each_key(content: dict | None) -> list[dict]:
    """The conflict of a key's update has two."""
    key = (content or {}).get("id")
    return [{**content, "id": it} for it in (key.values() if isinstance(key, dict) else [key]) if it]


def rows_written(write: dict, *kinds: str) -> set[tuple]:
    """The audiences, tables and keys of a plain write's changes of these kinds. An update of a key deletes one row and inserts another."""
    found = set()
    for change, table, aud, row in write["changes"]:
        steps = [("delete", row["id"]), ("insert", row["to"])] if change == "new key" else [(change, row.get("id"))]
        found.update((aud, plain(table), key) for kind, key in steps if kind in kinds)
    return found
