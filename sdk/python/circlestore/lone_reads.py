"""The queries that a connection has made since its last transaction, on which a migration may rest."""

import marshal
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from .generated.circlestore_uniffi import CirclestoreError

Rows = list[tuple[Any, ...]]

_MOST_QUERIES = 256
_MOST_ANSWERS_OF_EACH = 256


def answer_of(rows: Rows) -> int | None:
    """A hash of them, if there are any."""
    # Later versions of the encoding depend on which values are the same object.
    return hash(marshal.dumps(rows, 2)) if rows else None


class LoneReads:
    rows: Any = None
    """A hash of their tables, from the start of the first migration after them."""
    stale: set[str]
    """Those that had another answer by then."""

    def __init__(self) -> None:
        self.stale = set()
        self._answers: dict[str, dict[str, tuple[Sequence[Any], int | None]]] = {}

    def __iter__(self) -> Iterator[str]:
        return iter(self._answers)

    def add(self, sql: str, values: Sequence[Any], rows: Rows) -> None:
        answers = self._answers[sql] = self._answers.pop(sql, {})
        answers[repr(values)] = values, answer_of(rows)
        if len(answers) > _MOST_ANSWERS_OF_EACH:
            del answers[next(iter(answers))]
        if len(self._answers) > _MOST_QUERIES:
            del self._answers[next(iter(self._answers))]
        self.rows = None
        self.stale.discard(sql)

    def settle(self, rows: Any, query: Callable[[str, Sequence[Any]], Rows]) -> None:
        """Lets `rows`, a hash of their tables that has just been taken, stand for their answers from now on."""
        self.rows = self.rows or rows
        for sql, answers in self._answers.items():
            try:
                if any(answer_of(query(sql, values)) != answer for values, answer in answers.values()):
                    self.stale.add(sql)
            except CirclestoreError:
                self.stale.add(sql)
            answers.clear()
