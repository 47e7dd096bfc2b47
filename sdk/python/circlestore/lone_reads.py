"""The queries that a connection has made since its last transaction, on which a migration may rest."""

import marshal
import re
from collections.abc import Callable, Sequence
from typing import Any

from . import statements
from .generated.circlestore_uniffi import CirclestoreError
from .values import AS_TUPLES

Rows = list[tuple[Any, ...]]

_MOST_QUERIES = 256
_MOST_ANSWERS_OF_EACH = 256
# What gives another answer with the same rows.
_VARIES = re.compile(r"'now'|\bcurrent_(time|date)|\b(random|randomblob|uuid7)\s*\(|\b(date|time|datetime|julianday|unixepoch)\s*\(\s*\)", re.IGNORECASE)


def answer_of(rows: Rows) -> int | None:
    """A hash of them, if there are any."""
    # Later versions of the encoding depend on which values are the same object.
    return hash(marshal.dumps(rows, 2)) if rows else None


class LoneReads:
    """Each query stands first as its answers, and from the start of a migration as a hash of its tables."""

    def __init__(self) -> None:
        self._answers: dict[str, dict[str, tuple[Sequence[Any], int | None]]] = {}
        self._hashes: list[tuple[list[str], Any]] = []
        self._has_changed = False

    @property
    def names(self) -> list[str]:
        return [name for names, _ in self._hashes for name in names]

    def add(self, sql: str, values: Sequence[Any], rows: Rows) -> None:
        answers = self._answers[sql] = self._answers.pop(sql, {})
        answers[repr(values)] = values, answer_of(rows)
        if len(answers) > _MOST_ANSWERS_OF_EACH:
            del answers[next(iter(answers))]
        if len(self._answers) > _MOST_QUERIES:
            del self._answers[next(iter(self._answers))]

    def settle(self, hash_rows: Callable[[list[str]], Any], sql: Any) -> None:
        """Hashes the queries' tables, and then checks that the answers are still those that the app got."""
        asked, self._answers = self._answers, {}
        names = statements.names_in(asked)
        rows, no_tables = hash_rows(names), sql.rows_read([])
        if names:
            self._hashes.append((names, rows))
        for query, answers in asked.items():
            if not _VARIES.search(query) and any(_answers_otherwise(sql, query, *it) for it in answers.values()):
                self._has_changed |= sql.rows_read(statements.names_in([query])) != no_tables

    def are_stale(self, sql: Any) -> bool:
        return self._has_changed or any(sql.rows_read(names) != rows for names, rows in self._hashes)


def _answers_otherwise(sql: Any, query: str, values: Sequence[Any], answer: int | None) -> bool:
    try:
        return answer_of(sql.query(query, values, AS_TUPLES)[1]) != answer
    except CirclestoreError:
        return True
