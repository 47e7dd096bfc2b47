"""What the DB-API module must know about a statement before the library sees it."""

import enum
import functools
import itertools
import re
from collections.abc import Iterator
from sqlite3 import complete_statement
from typing import NamedTuple

_TOKEN = re.compile(
    r"""--[^\n]* | /\*.*?(?:\*/|\Z)
      | (?P<token> '(?:[^']|'')*' | "(?:[^"]|"")*" | `(?:[^`]|``)*` | \[[^\]]*\] | [:@]?(?:[\w$]|[^\0-\x7f])+ | \S )""",
    re.VERBOSE | re.DOTALL,
)

# The library decides these itself. Apps set them on connecting, and are told what is in force.
_SETTINGS = {
    "BUSY_TIMEOUT": "5000",
    "CACHE_SIZE": "-2000",
    "DEFER_FOREIGN_KEYS": "1",
    "FOREIGN_KEYS": "1",
    "JOURNAL_MODE": "'wal'",
    "MMAP_SIZE": "0",
    "READ_UNCOMMITTED": "0",
    "SYNCHRONOUS": "2",
    "TEMP_STORE": "2",
}


class Kind(enum.Enum):
    READ = enum.auto()
    WRITE = enum.auto()
    SCHEMA = enum.auto()
    BEGIN = enum.auto()
    BEGIN_IMMEDIATE = enum.auto()
    COMMIT = enum.auto()
    ROLLBACK = enum.auto()
    SAVEPOINT = enum.auto()
    RELEASE = enum.auto()
    ROLLBACK_TO = enum.auto()
    SEVERAL = enum.auto()
    """More than one statement."""


class Statement(NamedTuple):
    kind: Kind
    sql: str
    """What to run."""
    parameter_names: tuple[str, ...] = ()
    """In the order in which SQLite numbers them."""
    table: str | None = None
    """The table that it creates or inserts into, in capitals."""
    savepoint: str | None = None
    """The savepoint that it names, in capitals."""
    unless_exists: tuple[str, str] | None = None
    """The type and the name of what it creates with IF NOT EXISTS."""


@functools.lru_cache(maxsize=1024)
def read(sql: str) -> Statement:
    """Looks at one statement."""
    if sum(any(token != ";" for token in _tokens(piece)) for piece in split(sql)) > 1:
        return Statement(Kind.SEVERAL, sql)
    tokens = [token for token in _tokens(sql) if token != ";"]
    words = [token.upper() for token in tokens]
    names = tuple(dict.fromkeys(it for it in tokens if it[0] in ":@$" and len(it) > 1))
    match words:
        case ["CREATE", "TABLE", "IF", "NOT", "EXISTS", table, *_] | ["CREATE", "TABLE", table, *_]:
            return Statement(Kind.SCHEMA, sql, table=_unquoted(table), unless_exists=_unless_exists(tokens))
        case ["CREATE" | "ALTER" | "DROP", *_]:
            return Statement(Kind.SCHEMA, sql, unless_exists=_unless_exists(tokens))
        case ["BEGIN", "IMMEDIATE" | "EXCLUSIVE", *_]:
            return Statement(Kind.BEGIN_IMMEDIATE, sql)
        case ["BEGIN", *_]:
            return Statement(Kind.BEGIN, sql)
        case ["COMMIT" | "END", *_]:
            return Statement(Kind.COMMIT, sql)
        case ["ROLLBACK", *rest] if "TO" not in rest:
            return Statement(Kind.ROLLBACK, sql)
        case ["ROLLBACK", *_, name]:
            return Statement(Kind.ROLLBACK_TO, sql, savepoint=_unquoted(name))
        case ["SAVEPOINT", name]:
            return Statement(Kind.SAVEPOINT, sql, savepoint=_unquoted(name))
        case ["RELEASE", *_, name]:
            return Statement(Kind.RELEASE, sql, savepoint=_unquoted(name))
        case ["PRAGMA", name, *_] if name in _SETTINGS:
            return Statement(Kind.READ, f"SELECT {_SETTINGS[name]} AS {name.lower()}")
        case ["INSERT", "INTO", table, *_] if "SELECT" in words:
            return Statement(Kind.WRITE, sql, names, _unquoted(table))
        case [] | ["SELECT" | "VALUES" | "PRAGMA" | "EXPLAIN", *_]:
            return Statement(Kind.READ, sql, names)
        case ["WITH", *_] if not _writes(words):
            return Statement(Kind.READ, sql, names)
    return Statement(Kind.WRITE, sql, names)


def split(script: str) -> Iterator[str]:
    """The statements of a script. A trigger's body has semicolons of its own."""
    start = 0
    for found in _TOKEN.finditer(script):
        if found["token"] == ";" and complete_statement(script[start : found.end()]):
            yield script[start : found.end()]
            start = found.end()
    if any(_tokens(script[start:])):
        yield script[start:]


def inserts_before_a_change(script: list[str]) -> dict[int, str]:
    """The inserts that a change to the schema follows in their transaction: each one's index, and its table in capitals."""
    found, is_followed = {}, False
    for index, sql in reversed(list(enumerate(script))):
        kind = read(sql).kind
        if kind in (Kind.SCHEMA, Kind.COMMIT, Kind.ROLLBACK):
            is_followed = kind is Kind.SCHEMA
        elif is_followed:
            match _first_words(sql):
                case ["INSERT" | "REPLACE", "INTO", table, *_] | ["INSERT", "OR", _, "INTO", table]:
                    found[index] = _unquoted(table)
    return found


def creates_a_trigger(sql: str) -> bool:
    return _first_words(sql)[:2] == ["CREATE", "TRIGGER"]


def _first_words(sql: str) -> list[str]:
    return [token.upper() for token in itertools.islice(_tokens(sql), 5)]


def _tokens(sql: str) -> Iterator[str]:
    return (found["token"] for found in _TOKEN.finditer(sql) if found["token"])


def _unless_exists(tokens: list[str]) -> tuple[str, str] | None:
    words = [token.upper() for token in tokens]
    start = 2 if words[1:2] == ["UNIQUE"] else 1
    match words[start:]:
        case [kind, "IF", "NOT", "EXISTS", _, following, *_] if following != ".":
            return kind.lower(), _unquoted(tokens[start + 4])
    return None


def _writes(words: list[str]) -> bool:
    # `replace` is also a function, so only INTO tells the statement.
    return not {"INTO", "UPDATE", "DELETE"}.isdisjoint(words)


def _unquoted(name: str) -> str:
    return name[1:-1] if name[0] in "\"'`[" else name
