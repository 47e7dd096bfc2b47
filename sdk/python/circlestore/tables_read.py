"""Which tables a user has read in this process, through any of her connections or devices.

An app can carry a value from one connection to another, so each one's migrations answer for the reads of all.
"""

import threading
from collections import defaultdict

from . import statements

ANY_TABLE = "*"
"""Stands for reads that were not looked into."""
_MOST_WAITING = 256
_LONGEST_WAITING = 16_384


class TablesRead:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tables: frozenset[str] = frozenset()
        self._waiting: set[str] = set()

    @property
    def tables(self) -> frozenset[str]:
        """A commit does not empty it, since the app still has the answers."""
        with self._lock:
            while self._waiting:
                for piece in statements.split(self._waiting.pop()):
                    self._tables |= statements.tables_in(list(statements.tokens(piece)))
            return self._tables

    def note(self, tables: frozenset[str]) -> None:
        if not tables <= self._tables:
            with self._lock:
                self._tables |= tables

    def noted(self, sql: str) -> str:
        """For SQL that is given to a device. Most apps never migrate by a driver, so it is read only on demand."""
        if isinstance(sql, str) and sql not in self._waiting:
            if len(self._waiting) < _MOST_WAITING and len(sql) <= _LONGEST_WAITING:
                self._waiting.add(sql)
            else:
                self.note(frozenset([ANY_TABLE]))
        return sql


by_user: defaultdict[tuple[str, str], TablesRead] = defaultdict(TablesRead)
"""By the ids of the store and the user."""
