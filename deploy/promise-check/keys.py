"""Which of the rows that have had one key a write means. The guides say that it never reaches another, and is treated as if its row had only been deleted."""
from collections.abc import Callable
from typing import NamedTuple

# An audience, a table and a key.
Place = tuple[str, str, str]
# A key, and the position at which a row that had left it came back.
Return = tuple[Place, float]
# Nothing deletes and inserts these rows, or else their inserts merge.
NEVER_PASSED = ("tick", "note", "stock", "scan", "meta", "account", "purse", "basket")


class Former(NamedTuple):
    name: str
    row: dict
    parent: str | None
    left_at: float


class Keys:
    """Gives each row a name, which is the same again when the row comes back.

    Each label is set by one write. So a label that an author saw says which row she saw, as its name does."""

    def __init__(self, put: Callable[[dict, object, object], None], is_retained: Callable[[float, float], bool], remembered: frozenset[Return]) -> None:
        self.put, self.is_retained, self.remembered = put, is_retained, remembered
        # The returns that are taken to have come after the row was forgotten. The log does not show whether they did.
        self.doubts: dict[tuple[Place, str], tuple[Return, str]] = {}
        # Those on which some write's effect has depended, in their order.
        self.decisive: dict[Return, None] = {}
        # The row that has each key, or had it last.
        self.holders: dict[Place, str] = {}
        self.arrived_at: dict[Place, float] = {}
        # The rows that have left each key, oldest first.
        self.formers: dict[Place, tuple[Former, ...]] = {}
        self.labels: dict[tuple[Place, str], frozenset[str]] = {}
        # For a row whose key was updated, the name that it had under its last key.
        self.came_from: dict[tuple[Place, str], str] = {}

    def is_holder(self, place: Place, meant: str | None) -> bool:
        """Whether that name or label belongs to the key's last row. A write of which the record has neither means any."""
        holder = self.holders.get(place)
        if not meant or not holder:
            return True
        doubt, former = self.doubts.get((place, holder), (None, None))
        if doubt and self.has_name_or_label(place, former, meant):
            self.decisive[doubt] = None
            return False
        return self.has_name_or_label(place, holder, meant)

    def has_name_or_label(self, place: Place, name: str, meant: str) -> bool:
        return meant == name or meant in self.labels[place, name]

    def has_left_since(self, place: Place, position: int) -> bool:
        return any(it.left_at > position for it in self.formers.get(place, ()))

    def has_borne(self, place: Place, label: str) -> bool:
        names = [it.name for it in self.formers.get(place, ())] + [self.holders.get(place)]
        return any(label in self.labels.get((place, it), ()) for it in names)

    def leave(self, place: Place, row: dict, parent: str | None, position: float) -> None:
        if place in self.holders:
            self.put(self.formers, place, (*self.formers.get(place, ()), Former(self.holders[place], row, parent, position)))

    def arrive(self, place: Place, row: dict, parent: str | None, position: float, is_brought_back: bool, old_place: Place | None) -> None:
        """It is a row that left if an undo or a restore brings that back, if it is just as that was, or if it comes straight back from another key."""
        if place[1] in NEVER_PASSED:
            return
        source = self.holders.get(old_place)
        before = self.came_from.get((old_place, source))
        same = [it for it in self.formers.get(place, ())
                if it.name == before or (it.row, it.parent) == (row, parent) or is_brought_back and it.row.get("label") == row.get("label")]
        name = f"{place} {row.get('label')} at {position}"
        if same and (is_brought_back or self.is_retained(same[-1].left_at, position) or (place, position) in self.remembered):
            name = same[-1].name
        elif same:
            self.put(self.doubts, (place, name), ((place, position), same[-1].name))
        self.put(self.holders, place, name)
        self.put(self.arrived_at, place, position)
        if source:
            self.put(self.came_from, (place, name), source)
        self.edit(place, row)

    def edit(self, place: Place, row: dict) -> None:
        if holder := self.holders.get(place):
            self.put(self.labels, (place, holder), self.labels.get((place, holder), frozenset()) | {row.get("label")})
