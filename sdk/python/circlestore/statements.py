"""What the DB-API module must know about a statement before the library sees it."""

import enum
import functools
import re
import string
from collections.abc import Iterable, Iterator
from sqlite3 import complete_statement
from typing import NamedTuple

_TOKEN = re.compile(
    r"""--[^\n]* | /\*.*?(?:\*/|\Z)
      | (?P<token> [xX]?'(?:[^']|'')*' | "(?:[^"]|"")*" | `(?:[^`]|``)*` | \[[^\]]*\] | \?[0-9]*
          | 0[xX]\w+ | \.?[0-9][0-9_.]*(?:[eE][+-]?[0-9]+)? | [:@]?(?:[\w$]|[^\0-\x7f])+
          | ->> | -> | \|\| | << | >> | <> | [<>=!]= | \S )""",
    re.VERBOSE | re.DOTALL,
)

_CAPITALS = str.maketrans(string.ascii_lowercase, string.ascii_uppercase)
_SCHEMA_WORD = re.compile(r"PRAGMA(_\w+)?|SQLITE_(TEMP_)?(MASTER|SCHEMA)")
_VARIES = re.compile(
    r"""'now' | \bcurrent_(time|date) | \b(random|randomblob|uuid7)\s*\(
      | \b(date|time|datetime|julianday|unixepoch)\s*\(\s*\) | \bstrftime\s*\(\s*'[^']*'\s*\)""",
    re.VERBOSE | re.IGNORECASE,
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
    COMMENT = enum.auto()
    """Only comments, for the migration that the transaction is or becomes."""
    SEVERAL = enum.auto()
    """More than one statement."""


class Statement(NamedTuple):
    kind: Kind
    sql: str
    """What to run."""
    parameter_names: tuple[str, ...] = ()
    """In the order in which SQLite numbers them."""
    table: str | None = None
    """The table whose rows it changes, in capitals as far as SQLite ignores case."""
    savepoint: str | None = None
    """The savepoint that it names, in capitals."""
    creates: tuple[str, str] | None = None
    """The type and the name of what it creates, in capitals. A column's name begins with its table's and a dot."""
    unless_exists: bool = False
    only_adds: bool = False
    """Whether it changes the schema, but neither copies nor alters anything that is there."""
    drops_values: bool = False
    """Whether it drops a table or a column."""
    added: str | None = None
    """The table or the column that it adds, in capitals."""
    copies: bool = False
    """Whether it inserts the rows of a query that has no parameters."""
    fills: frozenset[str | None] = frozenset()
    """What it may fill whole: the table of such a copy, or the columns of an update that picks no rows by value."""
    reads_schema: bool = False
    tables: frozenset[str] = frozenset()
    """Those whose rows it can show the app, and maybe other names, in capitals."""
    varies: bool = False
    """Whether it is a query that can give another answer from the same rows."""
    comments: tuple[str, ...] = ()
    """Those of a change of rows, since some mean something in a migration."""
    is_bookkeeping: bool = False
    """Whether a migration tool notes by it which of its revisions have run."""


@functools.lru_cache(maxsize=1024)
def read(sql: str) -> Statement:
    """Looks at one statement."""
    if _has_a_runaway_comment(sql):
        return Statement(Kind.READ, sql)
    if sum(any(token != ";" for token in tokens(piece)) for piece in split(sql)) > 1:
        return Statement(Kind.SEVERAL, sql)
    written = [token for token in tokens(sql) if token != ";"]
    words = [in_capitals(token) for token in written]
    parameters = tuple(dict.fromkeys(it for it in written if is_parameter(it) and it[0] != "?"))
    comments = tuple(found[0] for found in _TOKEN.finditer(sql) if found[0].startswith("/*") and found[0].endswith("*/"))
    match words:
        case [] if comments:
            return Statement(Kind.COMMENT, sql, comments=comments)
        case ["CREATE", what, *_]:
            copies = what == "TABLE" and "SELECT" in words
            added = unquoted(words[words.index("(") - 1]) if what == "TABLE" and "(" in words else None
            creates, unless_exists = _created(words)
            return Statement(
                Kind.SCHEMA, sql, creates=creates, unless_exists=unless_exists, only_adds=not copies, added=added
            )
        case ["ALTER", "TABLE", to, "ADD", first, *rest] | ["ALTER", "TABLE", _, ".", to, "ADD", first, *rest]:
            added = unquoted(rest[0] if first == "COLUMN" and rest else first)
            return Statement(Kind.SCHEMA, sql, creates=("COLUMN", f"{unquoted(to)}.{added}"), only_adds=True, added=added)
        case ["DROP", "TABLE", *_] | ["ALTER", "TABLE", _, "DROP", *_] | ["ALTER", "TABLE", _, ".", _, "DROP", *_]:
            return Statement(Kind.SCHEMA, sql, drops_values=True)
        case ["ALTER" | "DROP", *_]:
            return Statement(Kind.SCHEMA, sql)
        case ["BEGIN", "IMMEDIATE" | "EXCLUSIVE", *_]:
            return Statement(Kind.BEGIN_IMMEDIATE, sql)
        case ["BEGIN", *_]:
            return Statement(Kind.BEGIN, sql)
        case ["COMMIT" | "END", *_]:
            return Statement(Kind.COMMIT, sql)
        case ["ROLLBACK", *rest] if "TO" not in rest:
            return Statement(Kind.ROLLBACK, sql)
        case ["ROLLBACK", *_, name]:
            return Statement(Kind.ROLLBACK_TO, sql, savepoint=unquoted(name))
        case ["SAVEPOINT", name]:
            return Statement(Kind.SAVEPOINT, sql, savepoint=unquoted(name))
        case ["RELEASE", *_, name]:
            return Statement(Kind.RELEASE, sql, savepoint=unquoted(name))
        case ["PRAGMA", name, *_] if name in _SETTINGS:
            return Statement(Kind.READ, f"SELECT {_SETTINGS[name]} AS {name.lower()}", reads_schema=True)
    if not _writes(words):
        reads_schema, varies = any(map(_SCHEMA_WORD.fullmatch, names(sql))), bool(_VARIES.search(sql))
        return Statement(Kind.READ, sql, parameters, reads_schema=reads_schema, tables=tables_in(words), varies=varies)
    table, source = _target(words), next((it for it in words if it in ("SELECT", "VALUES")), None)
    copies = "INTO" in words and source == "SELECT" and not any(map(is_parameter, words))
    fills = frozenset([table] if copies else [])
    if "INTO" not in words and not any(map(is_value, condition(words))):
        fills = frozenset(map(unquoted, words[: len(words) - len(condition(words))])) - {table}
    tables = tables_in(words) | {table or ""} if "RETURNING" in words else frozenset()
    return Statement(Kind.WRITE, sql, parameters, table, copies=copies, fills=fills, tables=tables, comments=comments)


def split(script: str) -> Iterator[str]:
    """The statements of a script. A trigger's body has semicolons of its own."""
    start = 0
    for found in _TOKEN.finditer(script):
        if found["token"] == ";" and complete_statement(script[start : found.end()]):
            yield script[start : found.end()]
            start = found.end()
    if any(tokens(script[start:])) or _has_a_runaway_comment(script[start:]):
        yield script[start:]


def _has_a_runaway_comment(sql: str) -> bool:
    """One that goes on past a carriage return. Such a text must reach the library, which refuses it."""
    return "\r" in sql and any(it[0].startswith("--") and "\r" in it[0].rstrip() for it in _TOKEN.finditer(sql))


def tokens(sql: str) -> Iterator[str]:
    return (found["token"] for found in _TOKEN.finditer(sql) if found["token"])


def names(sql: str) -> set[str]:
    """Every word that could be a name, in capitals."""
    return {in_capitals(unquoted(token)) for token in tokens(sql) if token[0] != "'"}


def tables_in(tokens: list[str]) -> frozenset[str]:
    """Every name that stands where a table could be read, in capitals. Most columns' names are left out."""
    found: set[str] = set()
    # For each open parenthesis, whether its FROM clause is under way.
    in_from = [False]
    words = [in_capitals(it) for it in tokens]
    for earlier, before, word in zip(["", "", *words], ["", *words], words):
        if word == "(":
            in_from.append(before in ("FROM", "JOIN") or before in (",", "(") and in_from[-1])
        elif word == ")":
            in_from[1:] = in_from[1:-1]
        elif word in ("SELECT", "VALUES", "FROM", "WHERE", "GROUP", "ORDER", "LIMIT", "RETURNING"):
            in_from[-1] = word == "FROM"
        elif before in ("FROM", "JOIN", "IN") or before in (",", "(") and in_from[-1]:
            found.add(unquoted(word))
        elif before == "." and unquoted(earlier) == "MAIN":
            found.add(unquoted(word))
    return frozenset(found)


def names_in(texts: Iterable[str]) -> list[str]:
    return list({name for sql in set(texts) for name in names(sql)})


def source(statement: Statement) -> str | None:
    """The table that it selects from, in capitals, if it names one and ends there."""
    match _words(statement):
        case [*_, before, "FROM", name] as words if words.count("SELECT") == 1 and before != "DISTINCT":
            return unquoted(name)
    return None


def counted(statement: Statement) -> str | None:
    """The table whose rows it counts, in capitals, if it does nothing else."""
    match _words(statement):
        case ["SELECT", "COUNT", "(", "*", ")", "FROM", name] | ["SELECT", "COUNT", "(", "*", ")", "AS", _, "FROM", name]:
            return unquoted(name)
    return None


def _words(statement: Statement) -> list[str]:
    return [in_capitals(token) for token in tokens(statement.sql) if token != ";"]


def is_parameter(token: str) -> bool:
    return token[0] == "?" or token[0] in ":@$" and len(token) > 1


def is_value(token: str) -> bool:
    return is_parameter(token) or token[-1] == "'" or token.removeprefix(".")[:1].isdigit()


def condition(tokens: list[str]) -> list[str]:
    """A statement from its own WHERE on."""
    return tokens[find(tokens, "WHERE") or len(tokens) :]


def outermost(tokens: list[str]) -> list[int]:
    """The places of the tokens that no parentheses enclose."""
    places, depth = [], 0
    for at, token in enumerate(tokens):
        depth -= token == ")"
        if depth <= 0:
            places.append(at)
        if depth < 0:
            break
        depth += token == "("
    return places


def find(tokens: list[str], word: str) -> int | None:
    return next((at for at in outermost(tokens) if tokens[at].upper() == word), None)


def _created(words: list[str]) -> tuple[tuple[str, str] | None, bool]:
    """What a CREATE makes, and whether it says IF NOT EXISTS."""
    kind, *rest = words[2 if words[1] in ("UNIQUE", "VIRTUAL") else 1 :] or [""]
    unless_exists = rest[:3] == ["IF", "NOT", "EXISTS"]
    match [unquoted(it) for it in rest[3 if unless_exists else 0 :]]:
        case ["MAIN", ".", name, following, *_] | [name, following, *_] if following != ".":
            return (kind, name), unless_exists
    return None, unless_exists


def _writes(words: list[str]) -> bool:
    if words[:1] == ["WITH"]:
        return _target(words) is not None
    return bool(words) and words[0] not in ("SELECT", "VALUES", "PRAGMA", "EXPLAIN")


def _target(words: list[str]) -> str | None:
    for at, word in enumerate(words):
        # `replace` is also a function, so only INTO tells the statement.
        if word in ("INTO", "UPDATE", "DELETE"):
            at += 2 if word == "DELETE" else 3 if words[at + 1 : at + 2] == ["OR"] else 1
            match words[at : at + 3]:
                case [_, ".", table] | [table, *_]:
                    return unquoted(table)
    return None


def in_capitals(token: str) -> str:
    return token.translate(_CAPITALS)


def unquoted(name: str) -> str:
    return name[1:-1] if name[0] in "\"'`[" else name
