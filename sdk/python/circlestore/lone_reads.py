"""The queries that a connection has made since its last transaction, on which a migration may rest."""

import marshal
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from .generated.circlestore_uniffi import CirclestoreError
from .statements import Statement
from .values import AS_TUPLES

Rows = list[tuple[Any, ...]]

# Hashing a table costs a scan of it, so a connection does that only after this many different queries.
_MOST_ANSWERS = 10_000


def answer_of(rows: Rows) -> int | None:
    """A hash of them, if there are any."""
    # Later versions of the encoding depend on which values are the same object.
    return hash(marshal.dumps(rows, 2)) if rows else None


class _Read(NamedTuple):
    statement: Statement
    values: Sequence[Any]
    answer: int | None
    progress: object
    """How far the device had come, if the query can give another answer from the same rows."""


class LoneReads:
    """Each query stands first as its answer, and then as a hash of its tables. None is forgotten."""

    def __init__(self, sql: Any) -> None:
        self._sql = sql
        self._reads: dict[tuple[str, str], _Read] = {}
        self._hashes: list[tuple[list[str], Any]] = []
        self._hashed: set[str] = set()
        self._has_changed = False

    @property
    def names(self) -> list[str]:
        return list(self._hashed)

    def query(self, statement: Statement, values: Sequence[Any]) -> Any:
        """Runs a query, and keeps what will show whether its rows have changed."""
        if statement.reads_schema or statement.tables <= self._hashed:
            return self._sql.query(statement.sql, values, AS_TUPLES)
        progress = self._progress() if statement.varies else None
        done = self._sql.query(statement.sql, values, AS_TUPLES)
        self._reads[statement.sql, repr(values)] = _Read(statement, values, answer_of(done[1]), progress)
        if len(self._reads) > _MOST_ANSWERS:
            self.settle(self._sql.rows_read)
        return done

    def settle(self, hash_rows: Callable[[list[str]], Any]) -> None:
        """Hashes the queries' tables, and then checks that the answers are still those that the app got."""
        reads = list(self._reads.values())
        names = list({name for it in reads for name in it.statement.tables})
        rows = hash_rows(names)
        if names:
            self._hashes.append((names, rows))
            progress, no_tables = self._progress(), self._sql.rows_read([])
            changed = {it.statement.tables for it in reads if it.progress != progress and self._answers_otherwise(it)}
            self._has_changed |= any(self._sql.rows_read(list(it)) != no_tables for it in changed)
        self._hashed.update(names)
        self._reads = {}

    def are_stale(self) -> bool:
        return self._has_changed or any(self._sql.rows_read(names) != rows for names, rows in self._hashes)

    def _progress(self) -> object:
        """While this stays the same, the device has neither read nor made a write."""
        return self._sql.rows_position(), self._sql.query("SELECT max(seq) FROM circlestore_outbox", (), AS_TUPLES)[1]

    def _answers_otherwise(self, read: _Read) -> bool:
        try:
            return answer_of(self._sql.query(read.statement.sql, read.values, AS_TUPLES)[1]) != read.answer
        except CirclestoreError:
            return True
