"""Gives the change feed's generated records their rows and values as Python's own."""

from .generated import circlestore_uniffi as core
from .generated.circlestore_uniffi import FeedBatch, FeedChange, FeedColumn, FeedPage, FeedTable
from .values import Row, Value

__all__ = ["FeedBatch", "FeedChange", "FeedColumn", "FeedPage", "FeedTable"]


def _plain(value: core.Value) -> Value:
    return None if isinstance(value, core.Value.NULL) else value[0]


def _row(columns: list[str], values: list[core.Value] | None) -> Row | None:
    return None if values is None else dict(zip(columns, map(_plain, values), strict=True))


FeedChange.before = property(lambda change: _row(change.columns, change.before_values))
FeedChange.after = property(lambda change: _row(change.columns, change.after_values))
FeedColumn.earlier = property(lambda column: _plain(column.earlier_value))
