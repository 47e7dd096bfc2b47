"""SQL values as Python's own."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from .generated import circlestore_uniffi as core

Value = None | int | float | str | bytes
Row = dict[str, Value]


@dataclass(frozen=True)
class Result:
    """What some statements did."""

    rows: list[Row]
    """The rows of the last statement that has any columns."""
    changes: int
    """How many rows were inserted, updated or deleted."""
    write: str | None
    """The write's id in the outbox. None if no row changed, and inside a transaction."""


def to_core(parameters: Sequence[Value]) -> list[core.Value]:
    if isinstance(parameters, str | bytes | dict):
        raise core.CirclestoreError.BadArgument("parameters are a list or a tuple; correct the call")
    return [_to_core(value) for value in parameters]


def to_rows(found: core.Rows) -> list[Row]:
    return [dict(zip(found.columns, map(_from_core, row))) for row in found.rows]


def to_result(done: core.Rows) -> Result:
    return Result(to_rows(done), done.changes, done.write)


def _to_core(value: Value) -> core.Value:
    match value:
        case None:
            return core.Value.NULL()
        case int() if -(2**63) <= value < 2**63:
            return core.Value.INTEGER(int(value))
        # SQLite would store NaN as NULL.
        case float() if not math.isnan(value):
            return core.Value.REAL(value)
        case str():
            return core.Value.TEXT(value)
        case bytes() | bytearray() | memoryview():
            return core.Value.BLOB(bytes(value))
    raise core.CirclestoreError.BadArgument(f"SQL has no value for {value!r}; correct the call")


def _from_core(value: core.Value) -> Value:
    return None if isinstance(value, core.Value.NULL) else value[0]
