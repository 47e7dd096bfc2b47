"""Keeps a copy of each consumer's rows from its batches alone, as docs/guide/change-feed.md tells an app to."""
from collections import defaultdict
from typing import TYPE_CHECKING

from model import filled, plain, tidy

if TYPE_CHECKING:
    from judge import Judge

# By audience, table and key.
Rows = dict[str, dict[str, dict[str, dict]]]


class Copy:
    """Holds tables and columns by their ids, which last through renames."""

    def __init__(self) -> None:
        self.tables: dict[str, dict] = {}
        self.rows: dict[str, dict[tuple[int, str], dict[int, object]]] = defaultdict(dict)

    def named(self, table: dict, row: dict[int, object] | None) -> dict | None:
        return row and {it["name"]: row.get(it["id"], it["earlier"]) for it in table["columns"]}

    def apply(self, batch: dict, dropped: set[str]) -> list[tuple]:
        """Returns the changes whose row before is not the one that the copy had. A drop erases a column from the batches that wait, so a row may lack the `dropped` ones."""
        if batch["kind"] == "schema":
            self.tables = {it["name"]: it for it in batch["tables"]}
        elif batch["kind"] in ("replace", "hidden"):
            self.rows.pop(batch["audience"], None)
        misfits = []
        for change in batch["changes"]:
            table, rows, before, after = self.tables[change["table"]], self.rows[change["audience"]], change["before"], change["after"]
            had = self.named(table, rows.pop((table["id"], (before or after)["id"]), None))
            lacking = {it["name"] for it in table["columns"] for row in (before, after) if row and it["name"] not in row} - dropped
            if lacking or (had is None) != (before is None) or had and not before.items() <= had.items():
                misfits.append((change, had))
            if after:
                rows[table["id"], after["id"]] = {it["id"]: after.get(it["name"]) for it in table["columns"]}
        return misfits

    def as_the_model_has_them(self) -> Rows:
        tables, found = {it["id"]: it for it in self.tables.values()}, defaultdict(lambda: defaultdict(dict))
        for aud, rows in self.rows.items():
            for (id, key), row in rows.items():
                if table := tables.get(id):
                    found[aud][plain(table["name"])][key] = filled(tidy(self.named(table, row)))
        return found


def differences(copy: Rows, true: Rows, audiences: set[str]) -> list[str]:
    return [f"{aud} {table} {key} is {ours.get(key)}, not {theirs.get(key)}" for aud in audiences for table in {*copy[aud], *true[aud]}
            for ours, theirs in [(copy[aud][table], true[aud][table])] if ours != theirs for key in {*ours, *theirs} if ours.get(key) != theirs.get(key)]


def reads_of(judge: "Judge", phone: str) -> list[dict]:
    """A copy of a device has its original's consumer, and the app's copy of the rows was backed up with it."""
    born = judge.phones[phone]
    inherited = [it for it in reads_of(judge, born["parent"]) if it["t"] < born["t"]] if born["parent"] else []
    return inherited + [it for it in judge.of["feed"] + judge.record.ending["feed"] if it["phone"] == phone]


def replay_feeds(judge: "Judge") -> dict[str, Rows]:
    """Checks each batch. Returns, by the file of a view, the copy of the same moment."""
    copies, ended = {}, min((it["t"] for it in judge.of["restored"] + judge.of["giving-up"]), default=float("inf"))
    drops = [it for it in judge.of["migration"] if it["what"] == "narrow" and it["id"]]
    for phone in judge.phones:
        copy, last = Copy(), 0
        for read in reads_of(judge, phone):
            dropped = {it["column"] for it in drops if judge.items[it["id"]]["began"] < read["t"]}
            for batch in judge.record.batches(read):
                misfits, where = copy.apply(batch, dropped), f"{phone}'s batch {batch['cursor']} ({batch['kind']} at {batch['position']}, {read['file']})"
                judge.check(148, not misfits, lambda: f"{where} does not fit the copy: {str(misfits)[:900]}")
                judge.counts[f"batches {batch['kind']}"] += 1
                if batch["kind"] == "write" and read["t"] < ended and batch["position"] <= judge.complete:
                    entry = judge.log.get(batch["position"])
                    is_logged = entry["id"] == batch["write"] and "applied" in entry["verdicts"].values() if entry else not {it["audience"] for it in batch["changes"]} & judge.audited
                    judge.check(148, is_logged and batch["position"] > last, lambda: f"{where} follows {last}, and the log has {str(entry)[:300]}")
                    last = batch["position"]
            if read["view"] and read["phone"] == phone:
                copies[read["view"]] = copy.as_the_model_has_them()
    return copies
