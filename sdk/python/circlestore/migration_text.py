"""Spells an app's changes of rows as a migration's statements, which take no parameters and return nothing."""

import math
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

from . import statements
from .generated.circlestore_uniffi import CirclestoreError
from .statements import Statement, find, outermost

Query = Callable[[str, Sequence[Any]], list[tuple[Any, ...]]]

# A migration's statement may have 10,000 tokens.
_MERGED_TOKENS = 9000

# What can give one row another result than the rest, by a value that it is matched against.
_COMPARING = {"=", "==", "<", ">", "<=", ">=", "<>", "!=", "->", "->>", "IS", "IN", "BETWEEN", "LIKE", "GLOB", "CASE"}
_COMPARING |= {"IIF", "IF", "NULLIF", "INSTR", "REPLACE", "JSON_EXTRACT", "JSONB_EXTRACT"}

_COLUMNS = """SELECT name, pk = 1 AND upper(type) = 'INTEGER' AND max(pk) OVER () = 1 FROM pragma_table_info(?)
              WHERE name NOT GLOB 'circlestore__*' ORDER BY cid"""
_DECLARED_KEY = "SELECT 1 FROM pragma_table_info(?) WHERE pk AND name NOT GLOB 'circlestore__*'"
_IDENTIFYING = """SELECT upper(name) FROM pragma_table_info(?1) WHERE pk
                  UNION SELECT upper("from") FROM pragma_foreign_key_list(?1)
                  UNION SELECT upper(c.name) FROM pragma_index_list(?1) AS i, pragma_index_info(i.name) AS c
                  WHERE i."unique" """
_AUDIENCE = """SELECT 1 FROM pragma_foreign_key_list(?)
               WHERE lower("table") IN ('circlestore_circles', 'circlestore_audiences')"""


class RowChange(NamedTuple):
    """An insert, an update or a delete, ready for a migration."""

    tokens: list[str]
    rows_at: int | None
    """Where its rows begin, if it inserts a list of values that look at no table, and ends with that."""
    makes_keys: bool
    """Whether it leaves integer keys to the migration, which numbers rows otherwise than a device does."""
    loses_rowid: bool
    """Whether its last row has a lasting rowid, which will be another than the app was told."""
    returning: list[str]
    """Its RETURNING clause, if that can show the app rows which were there before."""
    displaces: bool
    """Whether it has a key that the device made for it, and would not fail if another row had taken that."""

    def merged_with(self, later: "RowChange") -> "RowChange | None":
        """One insert for both, since a store's migrations may have only so many statements in all."""
        at = self.rows_at
        if at is None or at != later.rows_at or self.tokens[:at] != later.tokens[:at]:
            return None
        if len(self.tokens) + len(later.tokens) > _MERGED_TOKENS:
            return None
        return self._replace(tokens=[*self.tokens, ",", *later.tokens[at:]])


def row_change(statement: Statement, values: Sequence[Any], rowid: int | None, query: Query) -> RowChange:
    """`statement` has run with these values, and its last insert got `rowid`. `query` sees the schema that it met."""
    tokens = [it for it in statements.tokens(statement.sql) if it != ";"]
    if has_circles_rows(statement.table, query):
        _require_no_private_values(tokens, {name for (name,) in query(_IDENTIFYING, [statement.table])})
    tokens = with_values(tokens, values)
    end = find(tokens, "RETURNING") or len(tokens)
    tokens, returning = tokens[:end], tokens[end:]
    makes_keys = has_hidden_key = displaces = False
    if rowid is not None:
        columns = query(_COLUMNS, [statement.table])
        has_hidden_key = not query(_DECLARED_KEY, [statement.table])
        if key := next((name for name, is_key in columns if is_key), None):
            names = [name for name, _ in columns]
            displaces = _yields(tokens) and _leaves_its_key_out(tokens, names, key)
            makes_keys = not _give_key(tokens, _values_at(tokens), names, key, rowid)
    tokens = list(statements.tokens(" ".join(tokens)))
    rows_at = _plain_rows_at(tokens)
    returning = returning if rows_at is None else []
    rows_at = None if statement.comments else rows_at
    tokens, loses_rowid = [*statement.comments, *tokens], makes_keys or has_hidden_key
    return RowChange(tokens, rows_at, makes_keys, loses_rowid, returning, displaces and not makes_keys)


def _yields(tokens: list[str]) -> bool:
    """Whether an insert says what to do about a row that is in its way."""
    return any(find(tokens, word) is not None for word in ("REPLACE", "IGNORE", "CONFLICT"))


def _leaves_its_key_out(tokens: list[str], columns: list[str], key: str) -> bool:
    """Whether an insert of a list of values gives its first row no key."""
    values_at = _values_at(tokens)
    if values_at is None or tokens[values_at - 1].upper() == "DEFAULT":
        return values_at is not None
    _, place = _key_among_columns(tokens, values_at, columns, key)
    return place is None or tokens[_items(tokens, values_at + 1)[place].start].upper() == "NULL"


def _key_among_columns(tokens: list[str], source: int, columns: list[str], key: str) -> tuple[int | None, int | None]:
    """Where an insert's list of columns begins, and the key's place among those that it fills."""
    into = find(tokens, "INTO") or 0
    names_at = next((at for at in outermost(tokens) if tokens[at] == "(" and into < at < source), None)
    if names_at is not None:
        columns = [statements.unquoted(tokens[it.start]) for it in _items(tokens, names_at)]
    return names_at, next((at for at, name in enumerate(columns) if name.upper() == key.upper()), None)


def has_circles_rows(table: str | None, query: Query) -> bool:
    return bool(query(_AUDIENCE, [table]))


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _values_at(tokens: list[str]) -> int | None:
    return None if find(tokens, "SELECT") else find(tokens, "VALUES")


def _plain_rows_at(tokens: list[str]) -> int | None:
    """Where its rows begin, if it only inserts a list of values, and none of them looks at a table."""
    values_at = _values_at(tokens)
    if values_at is None or any(it.upper() in ("SELECT", "IN") for it in tokens):
        return None
    is_a_list = {tokens[at] for at in outermost(tokens) if at > values_at} - {","} == {"(", ")"}
    return values_at + 1 if is_a_list else None


def _require_no_private_values(tokens: list[str], identifying: set[str]) -> None:
    """The whole store reads a migration. Only what a statement says of all circles alike is known to be no secret."""
    condition = statements.condition(tokens)
    parameters = [at for at, token in enumerate(tokens) if statements.is_parameter(token)]
    words = [*(it.upper() for it in tokens), ","]
    are_assigned = all(
        words[at - 3] in ("SET", ",") and words[at - 1] == "=" and words[at + 1] in (",", "WHERE", "RETURNING")
        for at in parameters
    )
    picks_by_value = parameters and any(map(statements.is_value, condition))
    if not are_assigned or picks_by_value or _can_single_out_a_row(tokens, identifying):
        raise CirclestoreError.SqlNotAllowed(
            "this transaction is a migration, whose text the whole store reads, so it cannot carry values for "
            "single rows of circles; compute them in SQL, or commit first"
        )


def _can_single_out_a_row(tokens: list[str], identifying: set[str]) -> bool:
    """Whether some expression has both a value, and a column that identifies rows and could be compared with it."""
    ends = [at for at in outermost(tokens) if tokens[at].upper() in (",", "SET", "SELECT", "FROM", "WHERE", "RETURNING")]
    for start, end in pairwise([*ends, len(tokens)]):
        is_assignment = tokens[start].upper() in (",", "SET") and tokens[start + 2 : start + 3] == ["="]
        words = ["", *(it.upper() for it in tokens[start + (3 if is_assignment else 1) : end]), ""]
        is_compared = (
            word[0] != "'" and statements.unquoted(word) in identifying and "||" not in (before, after)
            and not " ".join(words[at + 2 : at + 5]).startswith(("IS NULL", "IS NOT NULL"))
            for at, (before, word, after) in enumerate(zip(words, words[1:], words[2:]))
        )
        compares = tokens[start].upper() == "WHERE" or not _COMPARING.isdisjoint(words)
        if compares and any(is_compared) and any(map(statements.is_value, words[1:-1])):
            return True
    return False


def with_values(tokens: list[str], values: Sequence[Any]) -> list[str]:
    """Numbers the parameters as SQLite does."""
    spelt: list[str] = []
    numbers: dict[str, int] = {}
    highest = 0
    for token in tokens:
        if statements.is_parameter(token):
            number = int(token[1:] or highest + 1) if token[0] == "?" else numbers.setdefault(token, highest + 1)
            highest, token = max(highest, number), literal(values[number - 1])
        spelt.append(token)
    return spelt


def literal(value: Any) -> str:
    match value:
        case None:
            return "NULL"
        case int() | float() if value < 0:
            return f"(-{literal(-value)})"
        case int():
            return str(int(value))
        case float():
            return "9e999" if math.isinf(value) else repr(float(value))
        case str() if "\0" in value:
            return "(" + " || char(0) || ".join(map(literal, value.split("\0"))) + ")"
        case str():
            return "'" + value.replace("'", "''") + "'"
    return f"x'{bytes(value).hex()}'"


def _give_key(tokens: list[str], values_at: int | None, columns: list[str], key: str, rowid: int) -> bool:
    """Writes the key that the app was told into an insert of one row. Returns whether the insert gives all its keys."""
    if values_at is not None and tokens[values_at - 1].upper() == "DEFAULT":
        tokens[values_at - 1 : values_at + 1] = [f"({quoted(key)})", "VALUES", f"({rowid})"]
        return True
    source = values_at or find(tokens, "SELECT") or len(tokens)
    lists = [at for at in outermost(tokens) if tokens[at] == "("]
    names_at, place = _key_among_columns(tokens, source, columns, key)
    if values_at is None:
        starts = [source + 1, *(at + 1 for at in outermost(tokens) if at > source and tokens[at] == ",")]
        return place is not None and not any(tokens[at].upper() == "NULL" for at in starts[place : place + 1])
    rows = [at for at in lists if values_at < at < (find(tokens, "ON") or len(tokens))]
    if len(rows) > 1:
        return place is not None and all(tokens[_items(tokens, at)[place].start].upper() != "NULL" for at in rows)
    if place is not None:
        tokens[_items(tokens, rows[0])[place]] = [literal(rowid)]
    elif names_at is not None:
        tokens[rows[0] + 1] = f"{literal(rowid)}, {tokens[rows[0] + 1]}"
        tokens[names_at + 1] = f"{quoted(key)}, {tokens[names_at + 1]}"
    return True


def _items(tokens: list[str], opening: int) -> list[slice]:
    """The items of the list in parentheses that begins there."""
    *inside, closing = (opening + 1 + at for at in outermost(tokens[opening + 1 :]))
    bounds = [opening, *(at for at in inside if tokens[at] == ","), closing]
    return [slice(start + 1, end) for start, end in pairwise(bounds)]
