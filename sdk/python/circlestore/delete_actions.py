"""SQLite runs `ON DELETE` actions after each statement, and a migration runs them at its end.

So a child stays if a later statement brings its parent's key back, and later statements still see it. A transaction
that would end otherwise for that reason cannot be a migration.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import Any

from . import statements
from .generated.circlestore_uniffi import CirclestoreError
from .migration_text import Query, has_circles_rows, quoted
from .statements import Kind, Statement

_ACTING = """SELECT upper(t.name), k."from" FROM sqlite_schema AS t, pragma_foreign_key_list(t.name) AS k
             WHERE t.type = 'table' AND upper(k."table") = ? AND k.on_delete NOT IN ('NO ACTION', 'RESTRICT')"""


def deletes(statement: Statement) -> bool:
    tokens = list(statements.tokens(statement.sql)) if statement.kind is Kind.WRITE else []
    # `replace` is also a function.
    return any(it.upper() in ("DELETE", "REPLACE") and after != "(" for it, after in pairwise(tokens))


class DeleteActions:
    """The references whose actions a transaction's deletes can have run so far."""

    def __init__(self, transaction: Iterable[Statement]) -> None:
        names = (statements.names(it.sql) for it in transaction if it.kind is Kind.SCHEMA)
        self._dropped = {name for it in names if "DROP" in it and "ALTER" not in it for name in it}
        self._references: set[tuple[str, str]] = set()
        # No rehearsal shows the children in other people's circles.
        self._parents_of_hidden_rows: set[str | None] = set()

    def follow(self, statement: Statement, query: Query) -> None:
        """Comes before each change of rows."""
        others = statements.names(statement.sql) - {statement.table}
        # A rebuild's copy has the same references, and their actions still run.
        read = others - self._dropped if statement.copies else others
        if any(child in read for child, _ in self._references):
            raise _would_differ()
        if deletes(statement):
            reached = [statement.table]
            for parent in reached:
                for child, column in query(_ACTING, [parent]):
                    self._references.add((child, column))
                    reached += [] if child in reached else [child]
                    if has_circles_rows(child, query):
                        self._parents_of_hidden_rows |= {statement.table, parent}
        if statement.table in self._parents_of_hidden_rows and "INTO" in others:
            raise _would_differ()

    def children(self, query: Query) -> Sequence[Any]:
        """How many rows have each value in those references, as far as their tables and columns are still there."""
        exists = "SELECT 1 FROM pragma_table_info(?) WHERE name = ?"
        return [
            query(f"SELECT {quoted(column)}, count(*) FROM {quoted(child)} GROUP BY 1 ORDER BY 1", [])
            for child, column in sorted(self._references)
            if query(exists, [child, column])
        ]

    def require(self, children: Sequence[Any], query: Query) -> None:
        if self.children(query) != children:
            raise _would_differ()


def _would_differ() -> CirclestoreError:
    return CirclestoreError.SqlNotAllowed(
        "this transaction is a migration, which runs ON DELETE actions only at its end, and its later statements "
        "count on their having run; commit after the delete"
    )
