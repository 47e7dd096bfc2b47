"""SQL values as Python's own. The native module converts them."""

from typing import NamedTuple

Value = None | int | float | str | bytes

# The shapes in which the native module can return what some statements did.
AS_ROWS, AS_ARRAYS, AS_RESULT, AS_TUPLES = range(4)

Row = dict[str, Value]
"""A row, by column name. A name that repeats gets `:1`, `:2` and so on, so that no column is lost."""


class Arrays(NamedTuple):
    """Rows as lists of values, in the order of `columns`, whose names are as SQLite gives them and may repeat."""

    columns: list[str]
    rows: list[list[Value]]


class Result(NamedTuple):
    """What some statements did."""

    rows: list[Row]
    """The rows of the last statement that has any columns."""
    changes: int
    """How many rows were inserted, updated or deleted."""
    write: str | None
    """The write's id in the outbox. None if no row changed, and inside a transaction."""
    columns: list[str]
    """The column names of `rows`, which may repeat."""
    arrays: list[list[Value]]
    """The same rows as lists, in the order of `columns`."""
    last_insert_rowid: int | None
    """The `INTEGER PRIMARY KEY` of the last row that these statements inserted."""
