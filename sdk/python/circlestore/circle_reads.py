"""Keeps what a process has read in circles out of its migrations, whose text the whole store reads.

Nothing shows where an app got a value. So after such a read, each value needs the app's word that it is public.
"""

from collections.abc import Iterable, Sequence
from typing import Any

from . import statements
from .generated.circlestore_uniffi import CirclestoreError
from .migration_text import Query, literal, with_values
from .statements import Kind, Statement
from .tables_read import ANY_TABLE, TablesRead

# The system tables that show circles' names, members or rows.
_SYSTEM_TABLES = "CIRCLES", "MEMBERS", "OUTBOX", "CONFLICTS", "PARENTS", "DELETIONS", "VOIDED_ROWS"
_DEFINITIONS = """SELECT upper(name), type, sql, EXISTS (
                    SELECT 1 FROM pragma_foreign_key_list(it.name)
                    WHERE lower("table") IN ('circlestore_circles', 'circlestore_audiences'))
                  FROM sqlite_schema AS it WHERE sql NOT NULL AND tbl_name NOT GLOB 'circlestore_*'"""
_SIZED_TYPES = {"CHAR", "VARCHAR", "NCHAR", "NVARCHAR", "CHARACTER", "TEXT", "DECIMAL", "NUMERIC", "FLOAT", "INT"}

Value = str | float


class CircleReads:
    def __init__(self, read: TablesRead) -> None:
        self._read = read
        self._private: set[str] = set()
        self._marked: set[Value] = set()
        self._in_schema: set[Value] = set()

    @property
    def tables(self) -> frozenset[str]:
        return self._read.tables

    def note(self, statement: Statement) -> None:
        self._read.note(statement.tables)

    def mark_public(self, values: Iterable[Any]) -> None:
        self._marked |= _values_in(list(statements.tokens(", ".join(map(literal, values)))))

    def look_at_schema(self, query: Query) -> None:
        """Finds which tables show circles' rows. Call it before they can be renamed or dropped."""
        found = query(_DEFINITIONS, ())
        private = {name for name, _, _, has_circles_rows in found if has_circles_rows}
        # The schema does not say what feeds a search, so each may have any table's rows.
        if private:
            private |= {name for name, _, sql, _ in found if sql.upper().startswith("CREATE VIRTUAL")}
        if private or query("SELECT 1 FROM circlestore_circles LIMIT 1", ()):
            private |= {f"CIRCLESTORE_{name}" for name in _SYSTEM_TABLES}
        views = {name: statements.tables_in(list(statements.tokens(sql))) for name, kind, sql, _ in found if kind == "view"}
        while more := {name for name, tables in views.items() if tables & private} - private:
            private |= more
        self._private |= private
        self._in_schema = {it for _, _, sql, _ in found for it in _values_in(list(statements.tokens(sql)))}

    def require_public(self, statement: Statement, values: Sequence[Any], tables_read: frozenset[str]) -> None:
        """For a statement of a migration. `tables_read` is what `tables` was when the app gave it."""
        private = self._private if ANY_TABLE in tables_read else self._private & tables_read
        if statement.kind is Kind.READ or statement.is_bookkeeping or not private:
            return
        tokens = list(statements.tokens(" ".join(with_values(list(statements.tokens(statement.sql)), values))))
        # A rebuild repeats its table's defaults and checks, which everyone has already.
        unmarked = _values_in(_without_sizes(tokens)) - self._in_schema if statement.kind is Kind.SCHEMA else _values_in(tokens)
        if unmarked - self._marked:
            raise CirclestoreError.SqlNotAllowed(
                f"this transaction is a migration, whose text the whole store reads, and this process may have read "
                f"{min(private).lower()}, which is private to circles; give each value of this statement to "
                "connection.mark_public if it is no secret, or else make it an ordinary write"
            )


def _values_in(tokens: list[str]) -> set[Value]:
    return {_comparable(it) for it in tokens if statements.is_value(it)}


def _comparable(token: str) -> Value:
    """One value has several spellings, such as 1.5 and 1.50."""
    try:
        return int(token) if token.isdigit() else float(token)
    except ValueError:
        return token if token[0] == "'" else token.lower()


def _without_sizes(tokens: list[str]) -> list[str]:
    """Leaves out the numbers of types such as VARCHAR(50)."""
    kept: list[str] = []
    is_in_a_size = False
    for earlier, before, token in zip(["", "", *tokens], ["", *tokens], tokens, strict=False):
        if token == "(":
            # `char` is also a function, which follows no column's name.
            is_in_a_size = before.upper() in _SIZED_TYPES and earlier not in ("(", ",", "=", "||")
        elif token != "," and not token.isdigit():
            is_in_a_size = False
        if not is_in_a_size:
            kept.append(token)
    return kept
