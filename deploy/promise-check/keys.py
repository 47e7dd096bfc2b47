"""Which of the rows that have had one key a write means. The guides say that it never reaches another, and is treated as if its row had only been deleted."""
from collections.abc import Callable
from typing import NamedTuple

# An audience, a table and a key.
Place = tuple[str, str, str]
# Nothing deletes and inserts these rows.
NEVER_PASSED = ("tick", "note", "stock", "scan", "meta", "account", "purse")


class Former(NamedTuple):
    name: str
    label: str | None
    left_at: float


class Keys:
    """Gives each row a name. It keeps that under another key, and when an undo or a restore brings it back.

    Each label is set by one write. So a label that an author saw says which row she saw, as its name does."""

    def __init__(self, put: Callable[[dict, object, object], None]) -> None:
        self.put = put
        # The row that has each key, or had it last.
        self.holders: dict[Place, str] = {}
        self.arrived_at: dict[Place, float] = {}
        # The rows that have left each key, oldest first.
        self.formers: dict[Place, tuple[Former, ...]] = {}
        self.labels: dict[tuple[Place, str], frozenset[str]] = {}

    def is_holder(self, place: Place, meant: str | None) -> bool:
        """Whether that name or label belongs to the key's last row. A write of which the record has neither means any."""
        holder = self.holders.get(place)
        return not meant or not holder or self.has_name_or_label(place, holder, meant)

    def has_name_or_label(self, place: Place, name: str, meant: str) -> bool:
        return meant == name or meant in self.labels[place, name]

    def has_left_since(self, place: Place, position: int) -> bool:
        return any(it.left_at > position for it in self.formers.get(place, ()))

    def has_borne(self, place: Place, label: str) -> bool:
        names = [it.name for it in self.formers.get(place, ())] + [self.holders.get(place)]
        return any(label in self.labels.get((place, it), ()) for it in names)

    def leave(self, place: Place, row: dict, position: float) -> None:
        if place in self.holders:
            self.put(self.formers, place, (*self.formers.get(place, ()), Former(self.holders[place], row.get("label"), position)))

    def former(self, place: Place, row: dict, meant: str | None) -> str | None:
        """The name of the row that an undo or a restore brings back. The record has only the label of a restored parent's parent."""
        alike = [it.name for it in self.formers.get(place, ()) if it.label == row.get("label")]
        return meant if meant in alike else next(reversed(alike), None)

    def arrive(self, place: Place, row: dict, position: float, name: str | None) -> None:
        """Without a name it is a new row, even if it is just as an earlier one was."""
        if place[1] not in NEVER_PASSED:
            self.put(self.holders, place, name or f"{place} {row.get('label')} at {position}")
            self.put(self.arrived_at, place, position)
            self.edit(place, row)

    def edit(self, place: Place, row: dict) -> None:
        if holder := self.holders.get(place):
            self.put(self.labels, (place, holder), self.labels.get((place, holder), frozenset()) | {row.get("label")})
