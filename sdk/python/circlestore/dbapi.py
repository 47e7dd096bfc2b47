"""A DB-API 2.0 module (PEP 249), for code that was written for `sqlite3`.

    connection = circlestore.dbapi.connect("ada")
    connection.execute("INSERT INTO patient (name) VALUES (?)", ["Rosa"])
    connection.commit()

As in `sqlite3`, a transaction begins with the first statement that writes. Each transaction is one write.
"""

import atexit
import datetime
import os
import time
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import timedelta
from typing import Any, Self, Unpack

from . import statements
from .aio import Folder, Options
from .blocking import Device
from .generated.circlestore_uniffi import CirclestoreError
from .statements import Kind, Statement
from .values import AS_TUPLES

apilevel = "2.0"
threadsafety = 1
paramstyle = "qmark"

# A sync fails so while some circle waits for help, which need not hold up a migration.
_WAITS_FOR_A_MEMBER = "BadKey", "BadCheckpoint", "Unconfirmed"
_PAUSE_AFTER_A_FAILED_SYNC = 0.05
_FIND_IN_SCHEMA = statements.read("SELECT 1 FROM sqlite_schema WHERE type = ? AND name = ? COLLATE NOCASE")

Parameters = Sequence[Any] | Mapping[str, Any]


class Warning(Exception):
    pass


class Error(Exception):
    name: str | None = None
    """The library's name for it, such as `UniqueTaken`, unless this module found the mistake."""


class InterfaceError(Error):
    pass


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    pass


class OperationalError(DatabaseError):
    pass


class IntegrityError(DatabaseError):
    pass


class InternalError(DatabaseError):
    pass


class ProgrammingError(DatabaseError):
    pass


class NotSupportedError(DatabaseError):
    pass


# As in `sqlite3`, the rest are operational errors, and that includes a mistake in the SQL.
_NAMES_OF_ERRORS = {
    IntegrityError: "DuplicateKey UniqueTaken ParentMissing RowStillReferenced CheckFailed KeyIsImmutable "
    "ReferenceOutsideAudience",
    DataError: "WriteTooLarge InvalidText",
    ProgrammingError: "BadArgument Closed CursorClosed",
    NotSupportedError: "SqlNotAllowed KeySpansAudiences StoreReferencesCircle ReferenceAcrossCircles "
    "HiddenVeto NonDeterministicRule MissingPrimaryKey UnsupportedSchema",
    InternalError: "Crashed",
}
_ERROR_CLASSES = {name: kind for kind, names in _NAMES_OF_ERRORS.items() for name in names.split()}


def _error(name: str, message: object) -> Error:
    error = _ERROR_CLASSES.get(name, OperationalError)(str(message))
    error.name = name
    return error


Date, Time, Timestamp, Binary = datetime.date, datetime.time, datetime.datetime, memoryview
# A SQLite column can hold any type, so a description names none, and these match nothing in it.
STRING, BINARY, NUMBER, DATETIME, ROWID = str, bytes, float, datetime.datetime, int


def DateFromTicks(ticks: float) -> Date:
    return Date(*time.localtime(ticks)[:3])


def TimeFromTicks(ticks: float) -> Time:
    return Time(*time.localtime(ticks)[3:6])


def TimestampFromTicks(ticks: float) -> Timestamp:
    return Timestamp(*time.localtime(ticks)[:6])


def connect(
    folder: Folder,
    *,
    autocommit: bool = False,
    idle_timeout: float = 60,
    migration_timeout: float = 60,
    **options: Unpack[Options],
) -> "Connection":
    """Opens the device in a folder, which other connections and processes may use at the same time.

    With `autocommit`, each statement outside BEGIN and COMMIT is a write of its own. An open transaction holds up
    syncing, so one that is idle for `idle_timeout` seconds is rolled back. A change to the schema waits for its
    verdict, for at most `migration_timeout` seconds. The other options are those of `Device.open`.
    """
    if autocommit not in (True, False):
        raise _error("BadArgument", f"autocommit must be True or False, and not {autocommit!r}")
    try:
        return Connection(Device.open(folder, **options), autocommit, idle_timeout, migration_timeout)
    except CirclestoreError as error:
        raise _error(error.name, error) from error


class Connection:
    """One handle on a device. Use it from one thread at a time."""

    device: Device
    """For syncing, verdicts and membership. Use it between transactions."""
    last_write: str | None = None
    """The outbox id of the latest commit, or None if that changed no row."""
    row_factory: Callable[["Cursor", tuple], Any] | None = None
    """As in `sqlite3`: what new cursors make of each row. `Row` gives access by name."""

    def __init__(self, device: Device, autocommit: bool, idle_timeout: float, migration_timeout: float):
        """Use `connect`."""
        self.device, self.autocommit = device, autocommit
        self._sql = device._sql
        self._idle_timeout = idle_timeout
        self._migration_timeout = migration_timeout
        self._transaction = None
        self._has_begun = False
        # Whether the app's own BEGIN or SAVEPOINT began the transaction.
        self._is_explicit = False
        # Whether a change to the schema has made some of such a transaction permanent.
        self._has_kept_a_part = False
        # Whether the open write has run a statement that writes.
        self._has_written = False
        # Whether even a read takes the write lock.
        self._is_immediate = False
        self._savepoints: list[str] = []
        # Releasing the outermost savepoint commits, if that is what began the transaction.
        self._ends_with_savepoint = False
        self._migration: list[Statement] = []
        self._is_closed = False
        _connections.add(self)

    def __del__(self) -> None:
        self._send_what_is_collected()

    def _send_what_is_collected(self) -> None:
        """In `sqlite3`, a change to the schema outside a transaction needs neither a commit nor a close."""
        if self._migration and not self.in_transaction:
            self.commit()

    @property
    def isolation_level(self) -> str | None:
        """As in `sqlite3`, None means `autocommit`, and setting it to that commits."""
        return None if self.autocommit else ""

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        if level is None:
            self.commit()
        self.autocommit = level is None

    @property
    def in_transaction(self) -> bool:
        """Whether there is anything to commit or to roll back."""
        return self._transaction is not None or self._has_begun

    def cursor(self) -> "Cursor":
        self._require_open()
        return Cursor(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> "Cursor":
        return Cursor(self).execute(sql, parameters)

    def executemany(self, sql: str, many: Iterable[Parameters]) -> "Cursor":
        return Cursor(self).executemany(sql, many)

    def executescript(self, script: str) -> "Cursor":
        return Cursor(self).executescript(script)

    def commit(self) -> None:
        """Makes the transaction durable on this device. References are checked now, and a failure rolls it back."""
        self._require_open()
        self._forget_beginning()
        try:
            self._commit_write()
            self._migrate()
        except CirclestoreError as error:
            raise _error(error.name, error) from error

    def rollback(self) -> None:
        """As in `sqlite3`, it does not undo a change to the schema that was made outside a transaction.

        It raises if a change to the schema has made part of what followed BEGIN permanent. The rest is undone.
        """
        if not self.in_transaction:
            return self.commit()
        self._require_open()
        transaction, self._transaction = self._transaction, None
        has_kept_a_part = self._has_kept_a_part
        self._forget_beginning()
        self._migration.clear()
        if transaction is not None:
            transaction.roll_back()
        if has_kept_a_part:
            message = "a change to the schema has committed part of this transaction, and only the rest is undone"
            raise _error("SqlNotAllowed", message)

    def _forget_beginning(self) -> None:
        self._has_begun = self._is_explicit = self._has_kept_a_part = self._is_immediate = self._has_written = False
        self._savepoints.clear()

    def close(self) -> None:
        """Rolls back what has not been committed. Writes that are still pending stay in the folder."""
        if not self._is_closed:
            try:
                self.rollback()
            finally:
                self._is_closed = True
                self.device.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure, *_) -> None:
        """As in `sqlite3`, it commits or rolls back, and stays open."""
        if failure is None:
            self.commit()
        else:
            self.rollback()

    def _require_open(self) -> None:
        if self._is_closed:
            raise _error("Closed", "the connection has been closed; connect again")

    def _run(self, statement: Statement, values: Sequence[Any]) -> tuple:
        """Returns the columns, the rows, the number of changes and the last rowid."""
        kind = statement.kind
        if kind is Kind.SEVERAL:
            raise _error("BadArgument", "this runs one statement at a time; use executescript")
        if kind is Kind.SCHEMA or self._fills_a_new_table(statement, values):
            if not self._creates_what_exists(statement):
                self._add_to_migration(statement)
        elif kind is Kind.BEGIN or kind is Kind.BEGIN_IMMEDIATE:
            if not self.in_transaction:
                self._migrate()
                self._is_immediate = kind is Kind.BEGIN_IMMEDIATE
            self._has_begun = self._is_explicit = True
        elif kind is Kind.COMMIT:
            self.commit()
        elif kind is Kind.ROLLBACK:
            self.rollback()
        else:
            self._migrate()
            was_in_transaction = self.in_transaction
            if self._transaction is None:
                if kind is Kind.READ and not self._has_begun:
                    return self._sql.query(statement.sql, values, AS_TUPLES)
                if kind is Kind.READ and not self._is_immediate:
                    self._transaction = self._sql.begin_deferred(self._idle_timeout)
                else:
                    self._transaction = self._sql.begin(False, self._idle_timeout)
            # Under OR FAIL, even a statement that fails may have written.
            self._has_written |= kind is Kind.WRITE
            try:
                done = self._transaction.execute(statement.sql, values, AS_TUPLES)
            except BaseException:
                if self._commits_each_statement():
                    self.rollback()
                raise
            if statement.savepoint is not None:
                self._follow_savepoints(statement, was_in_transaction)
            if self._commits_each_statement():
                self._commit_write()
            return done
        return (), [], 0, None

    def _follow_savepoints(self, statement: Statement, was_in_transaction: bool) -> None:
        """As in SQLite, a savepoint outside any transaction begins one. The statement has succeeded."""
        names = self._savepoints
        if statement.kind is Kind.SAVEPOINT:
            if not names:
                self._ends_with_savepoint = not was_in_transaction
                self._is_explicit |= self._ends_with_savepoint
            names.append(statement.savepoint)
            self._has_begun = True
            return
        while names and names[-1] != statement.savepoint:
            names.pop()
        if statement.kind is Kind.RELEASE:
            del names[-1:]
            if not names and self._ends_with_savepoint:
                self.commit()

    def _commits_each_statement(self) -> bool:
        return self.autocommit and not self._has_begun

    def _commit_write(self) -> None:
        transaction, self._transaction = self._transaction, None
        self._has_written = False
        if transaction is not None:
            self.last_write = transaction.commit()

    def _creates_what_exists(self, statement: Statement) -> bool:
        """Many apps say CREATE … IF NOT EXISTS at every start, which must need neither an admin nor a relay."""
        if statement.unless_exists is None or self._migration:
            return False
        _, found, _, _ = self._run(_FIND_IN_SCHEMA, statement.unless_exists)
        return bool(found)

    def _fills_a_new_table(self, statement: Statement, values: Sequence[Any]) -> bool:
        """Whether it is the copy in a tool's create, copy, drop and rename."""
        return not values and self._is_creating(statement.table)

    def _is_creating(self, table: str | None) -> bool:
        return table is not None and any(it.kind is Kind.SCHEMA and it.table == table for it in self._migration)

    def _may_fill_by_migration(self, table: str | None) -> bool:
        """Whether a script's insert can be sent with the changes around it, which keeps its transaction whole."""
        if not (self._is_explicit and self._is_creating(table)):
            return False
        # A migration fires no triggers.
        return not any(it.kind is Kind.SCHEMA and statements.creates_a_trigger(it.sql) for it in self._migration)

    def _add_to_migration(self, statement: Statement) -> None:
        """Changes to the schema that follow each other are sent as one, so that a rebuilt table is never half made."""
        self._require_open()
        if self._savepoints:
            raise _error("SqlNotAllowed", "a change to the schema cannot be made inside a savepoint")
        if self._is_explicit and self._has_written:
            message = "a change to the schema would commit what has been written since BEGIN; commit or roll back first"
            raise _error("SqlNotAllowed", message)
        if not self.autocommit and (self._transaction is not None or statement.kind is Kind.WRITE):
            # In `sqlite3` a transaction would now be open.
            self._has_begun = True
        self._commit_write()
        self._migration.append(statement)
        if self._commits_each_statement():
            self._migrate()

    def _migrate(self) -> None:
        if not self._migration:
            return
        script = "".join(f"{statement.sql}\n;\n" for statement in self._migration)
        self._migration.clear()
        deadline = time.monotonic() + self._migration_timeout
        # A queued migration cannot be taken back, so this must fail first if there is no relay.
        failure = self._sync_until(deadline)
        if failure is not None and failure.name not in _WAITS_FOR_A_MEMBER:
            raise failure
        self.last_write = self.device.migrate(script)
        while self._sync_until(deadline) is not None and not self._is_decided(self.last_write):
            if time.monotonic() >= deadline:
                message = f"the migration {self.last_write} is still queued, and may yet apply; see its verdict"
                raise _error("WaitTimeout", message)
            time.sleep(_PAUSE_AFTER_A_FAILED_SYNC)
        item = self.device.verdict(self.last_write)
        if item.error is not None:
            raise _error(item.error, f"the migration was {item.state}, and has changed nothing")
        self._has_kept_a_part |= self._is_explicit

    def _sync_until(self, deadline: float) -> CirclestoreError | None:
        try:
            self.device.sync(timedelta(seconds=max(deadline - time.monotonic(), 0)))
        except CirclestoreError as failure:
            return failure
        return None

    def _is_decided(self, item: str) -> bool:
        sql = "SELECT 1 FROM circlestore_outbox WHERE id = ? AND state NOT IN ('pending', 'saved')"
        return bool(self.device.query(sql, [item]))


_connections = weakref.WeakSet[Connection]()


@atexit.register
def _send_at_exit() -> None:
    """By the time that Python drops its modules, no device can be used."""
    for connection in list(_connections):
        connection._send_what_is_collected()


def _leave_migrations_to_the_parent() -> None:
    for connection in _connections:
        connection._migration.clear()


os.register_at_fork(after_in_child=_leave_migrations_to_the_parent)


class Cursor:
    """The result of the latest statement, which is read whole when the statement runs."""

    arraysize = 1
    rowcount = -1
    lastrowid: int | None = None
    _columns: Sequence[str] = ()
    _rows: Iterable[Any] = iter(())
    _is_closed = False

    def __init__(self, connection: Connection):
        self.connection = connection
        self.row_factory = connection.row_factory

    @property
    def description(self) -> tuple[tuple, ...] | None:
        return tuple([(name, None, None, None, None, None, None) for name in self._columns]) or None

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        if self._is_closed:
            self._require_open()
        statement = statements.read(sql)
        if statement.parameter_names and isinstance(parameters, Mapping):
            parameters = _in_order(statement, parameters)
        try:
            try:
                done = self.connection._run(statement, parameters or ())
            except CirclestoreError.BadArgument:
                # Nothing has run. Most calls have no dates, so only now are they looked for.
                done = self.connection._run(statement, _with_dates_as_text(parameters))
        except CirclestoreError as error:
            raise _error(error.name, error) from error
        self._columns, rows, changes, rowid = done
        if self.row_factory is not None:
            rows = [self.row_factory(self, row) for row in rows]
        self._rows = iter(rows)
        self.rowcount = changes if statement.kind is Kind.WRITE else -1
        if rowid is not None:
            self.lastrowid = rowid
        return self

    def executemany(self, sql: str, many: Iterable[Parameters]) -> Self:
        self.rowcount = sum(max(self.execute(sql, parameters).rowcount, 0) for parameters in many)
        self._columns, self._rows = (), iter(())
        return self

    def executescript(self, script: str) -> Self:
        """Commits, and runs each statement. As in `sqlite3`, only the script's own BEGIN leaves any to roll back."""
        connection = self.connection

        def commit_unless_begun() -> None:
            if not connection._is_explicit:
                connection.commit()

        connection.commit()
        pieces = list(statements.split(script))
        inserts = statements.inserts_before_a_change(pieces)
        for index, sql in enumerate(pieces):
            if connection._may_fill_by_migration(inserts.get(index)):
                connection._add_to_migration(statements.read(sql))
                continue
            if statements.read(sql).kind in (Kind.BEGIN, Kind.BEGIN_IMMEDIATE, Kind.SAVEPOINT, Kind.ROLLBACK):
                commit_unless_begun()
            try:
                self.execute(sql)
            except Error:
                commit_unless_begun()
                raise
        commit_unless_begun()
        return self

    def fetchone(self) -> Any:
        if self._is_closed:
            self._require_open()
        return next(self._rows, None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        self._require_open()
        return [row for _, row in zip(range(self.arraysize if size is None else size), self._rows)]

    def fetchall(self) -> list[Any]:
        if self._is_closed:
            self._require_open()
        return list(self._rows)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        return next(self._rows)

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing, as PEP 249 allows."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Does nothing, as PEP 249 allows."""

    def close(self) -> None:
        self._is_closed, self._rows = True, iter(())

    def _require_open(self) -> None:
        if self._is_closed:
            raise _error("CursorClosed", "the cursor has been closed; make another")


class Row(tuple):
    """A row whose values can also be had by column name, in any case, as with `sqlite3.Row`."""

    def __new__(cls, cursor: Cursor, values: tuple) -> Self:
        row = super().__new__(cls, values)
        row._columns = cursor._columns
        return row

    def keys(self) -> list[str]:
        return list(self._columns)

    def __getitem__(self, key: int | slice | str) -> Any:
        if isinstance(key, str):
            names = [name.lower() for name in self._columns]
            if key.lower() not in names:
                raise IndexError(f"the row has no column {key}")
            key = names.index(key.lower())
        return super().__getitem__(key)


def _in_order(statement: Statement, parameters: Mapping[str, Any]) -> list[Any]:
    try:
        return [parameters[name[1:]] for name in statement.parameter_names]
    except KeyError as missing:
        raise _error("BadArgument", f"there is no value for the parameter {missing}") from None


def _with_dates_as_text(values: Parameters) -> Parameters:
    def adapt(value: Any) -> Any:
        if isinstance(value, datetime.datetime):
            return value.isoformat(" ")
        return value.isoformat() if isinstance(value, datetime.date | datetime.time) else value

    return [adapt(value) for value in values] if isinstance(values, list | tuple) else values
