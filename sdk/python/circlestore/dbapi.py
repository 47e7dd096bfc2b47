"""A DB-API 2.0 module (PEP 249), for code that was written for `sqlite3`.

    connection = circlestore.dbapi.connect("ada")
    connection.execute("INSERT INTO patient (name) VALUES (?)", ["Rosa"])
    connection.commit()

As in `sqlite3`, a transaction begins with the first statement that writes. Each transaction is one write, or
one migration if it changes the schema.
"""

import atexit
import datetime
import os
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import takewhile
from typing import Any, Self, Unpack

from . import statements
from .aio import Folder, Options
from .blocking import Device
from .circle_reads import CircleReads
from .generated.circlestore_uniffi import CirclestoreError
from .lone_reads import LoneReads
from .migration import Changes, Done, Migration, Step
from .statements import Kind, Statement
from .values import AS_TUPLES

apilevel = "2.0"
threadsafety = 1
paramstyle = "qmark"

_FIND_IN_SCHEMA = statements.read(
    """SELECT 1 FROM sqlite_schema WHERE upper(type) = ?1 AND upper(name) = ?2
       UNION ALL SELECT 1 FROM pragma_table_xinfo(substr(?2, 1, instr(?2, '.') - 1))
       WHERE ?1 = 'COLUMN' AND upper(name) = substr(?2, instr(?2, '.') + 1)"""
)
LEGACY_TRANSACTION_CONTROL = -1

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
    "ReferenceOutsideAudience CannotReplace",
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
    autocommit: int = LEGACY_TRANSACTION_CONTROL,
    idle_timeout: float = 60,
    migration_timeout: float = 60,
    **options: Unpack[Options],
) -> "Connection":
    """Opens the device in a folder, which other connections and processes may use at the same time.

    With `autocommit=True`, each statement outside BEGIN and COMMIT is a write of its own. With `False`, every
    statement is in a transaction, even a query or a change to the schema. An open transaction holds up
    syncing, so one that is idle for `idle_timeout` seconds is rolled back. A change to the schema waits for its
    verdict, for at most `migration_timeout` seconds. The other options are those of `Device.open`.
    """
    _require_a_mode(autocommit)
    try:
        return Connection(Device.open(folder, **options), autocommit, idle_timeout, migration_timeout)
    except CirclestoreError as error:
        raise _error(error.name, error) from error


def _require_a_mode(autocommit: object) -> None:
    if autocommit not in (True, False, LEGACY_TRANSACTION_CONTROL):
        raise _error("BadArgument", f"autocommit must be True or False, and not {autocommit!r}")


class Connection:
    """One handle on a device. Use it from one thread at a time."""

    device: Device
    """For syncing, verdicts and membership. Use it between transactions."""
    last_write: str | None = None
    """The outbox id of the latest commit, or None if that changed no row."""
    row_factory: Callable[["Cursor", tuple], Any] | None = None
    """As in `sqlite3`: what new cursors make of each row. `Row` gives access by name."""

    def __init__(self, device: Device, autocommit: int, idle_timeout: float, migration_timeout: float):
        """Use `connect`."""
        self.device = device
        self._autocommits, self._always_begins = autocommit == 1, not autocommit
        self._sql = device._sql
        self._idle_timeout = idle_timeout
        self._migration_timeout = migration_timeout
        self._transaction: Any = None
        self._migration: Migration | None = None
        # What has run in the open write, in case a change to the schema makes a migration of it.
        self._steps: list[Step] = []
        # How many of the migration's steps came before the transaction. `sqlite3` would have committed them.
        self._steps_before = 0
        self._has_begun = False
        # Those that were given alone. A migration shares the list.
        self._comments: list[str] = []
        self._lone_reads = LoneReads(self._sql)
        self._circle_reads = CircleReads(device._aio._read)
        # Whether the app's own BEGIN or SAVEPOINT began the transaction.
        self._is_explicit = False
        # Whether a failure has undone the transaction, which in `sqlite3` would still be open.
        self._has_failed = False
        # Whether even a read takes the write lock.
        self._is_immediate = False
        # Each one's name, and how many steps came before it.
        self._savepoints: list[tuple[str, int]] = []
        # Releasing the outermost savepoint commits, if that is what began the transaction.
        self._ends_with_savepoint = False
        # The schema that the app has read, and whether it has done so since the last commit or rollback.
        self._schema_seen: str | None = None
        self._has_just_seen_schema = False
        # Whether a migration tool or a script is at work, so that more changes to the schema may follow.
        self._is_revising = False
        self._is_closed = False
        _connections.add(self)

    def __del__(self) -> None:
        self._send_what_is_collected()

    def _send_what_is_collected(self) -> None:
        """In `sqlite3`, a change to the schema outside a transaction needs neither a commit nor a close."""
        if self._migration and not self.in_transaction:
            self.commit()

    @property
    def autocommit(self) -> int:
        """As in `sqlite3`, it is True, False or `LEGACY_TRANSACTION_CONTROL`, and setting it to True commits."""
        return self._autocommits or (False if self._always_begins else LEGACY_TRANSACTION_CONTROL)

    @autocommit.setter
    def autocommit(self, mode: int) -> None:
        _require_a_mode(mode)
        self._set_autocommits(mode == 1)
        self._always_begins = not mode

    @property
    def isolation_level(self) -> str | None:
        """As in `sqlite3`, None commits and means `autocommit`, unless that is False."""
        return None if self._autocommits else ""

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        if not self._always_begins:
            self._set_autocommits(level is None)

    def _set_autocommits(self, autocommits: bool) -> None:
        if autocommits:
            self.commit()
        self._autocommits = autocommits

    @property
    def in_transaction(self) -> bool:
        """Whether there is anything to commit or to roll back."""
        return self._has_begun

    def cursor(self) -> "Cursor":
        self._require_open()
        return Cursor(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> "Cursor":
        return Cursor(self).execute(sql, parameters)

    def executemany(self, sql: str, many: Iterable[Parameters]) -> "Cursor":
        return Cursor(self).executemany(sql, many)

    def executescript(self, script: str) -> "Cursor":
        return Cursor(self).executescript(script)

    def mark_public(self, *values: Any) -> None:
        """Lets this connection's migrations have these values although this process has read circles' rows.

        The whole store reads a migration. So give it the app's own constants, and nothing that came from a query.
        """
        self._circle_reads.mark_public(_with_dates_as_text(values))

    def commit(self) -> None:
        """Makes the transaction durable on this device. References are checked now.

        A failure undoes the transaction. Writes and commits then fail as `RolledBack` until `rollback` is called.
        """
        self._require_open()
        self._require_no_failure()
        was_in_transaction, (transaction, migration) = self.in_transaction, self._end()
        try:
            if migration is not None:
                self._send(migration)
            elif transaction is not None:
                self.last_write = transaction.commit()
        except CirclestoreError as error:
            self._has_begun = self._has_failed = was_in_transaction
            raise _error(error.name, error) from error

    def rollback(self) -> None:
        """As in `sqlite3`, it does not undo a change to the schema that was made outside a transaction.

        But a rename or a drop is undone with the changes of rows that followed it, since it may rest on them.
        """
        if not self.in_transaction:
            return self.commit()
        self._require_open()
        if self._migration is not None:
            del self._migration.steps[self._steps_before :]
            if self._migration.only_creates and not self._is_revising:
                self._has_begun = self._has_failed = False
                return self.commit()
        self._undo()

    def _abandon_revision(self) -> None:
        """A tool's revision that has not been committed leaves nothing, even if it had changed only the schema."""
        if self._is_revising and not all(it.statement.is_bookkeeping for it in self._steps):
            self._undo()
        self._is_revising = False

    def _undo(self) -> None:
        transaction, migration = self._end()
        if transaction is not None:
            transaction.roll_back()
        if migration is not None:
            migration.end_rehearsal()

    def _end(self) -> tuple[Any, Migration | None]:
        """Forgets the transaction, and returns its open write and its migration."""
        ended, self._transaction, self._migration = (self._transaction, self._migration), None, None
        if self._has_begun:
            self._forget_lone_reads()
        self._has_begun = self._is_explicit = self._has_failed = self._is_immediate = self._has_just_seen_schema = False
        self._steps, self._steps_before, self._savepoints = [], 0, []
        self._comments = []
        return ended

    def _forget_lone_reads(self) -> None:
        self._lone_reads = LoneReads(self._sql)

    def _require_no_failure(self) -> None:
        if self._has_failed:
            raise _error("RolledBack", "a failure has undone this transaction; call rollback, and run all of it again")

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
            self._commit_or_undo()
        else:
            self.rollback()

    def _commit_or_undo(self) -> None:
        """For a caller who takes a commit's error for the end of the transaction."""
        try:
            self.commit()
        finally:
            self._undo()

    def _require_open(self) -> None:
        if self._is_closed:
            raise _error("Closed", "the connection has been closed; connect again")

    def _run(self, statement: Statement, values: Sequence[Any]) -> Done:
        kind = statement.kind
        if kind is Kind.SEVERAL:
            raise _error("BadArgument", "this runs one statement at a time; use executescript")
        if self._has_failed and kind not in (Kind.READ, Kind.SCHEMA, Kind.ROLLBACK):
            self._require_no_failure()
        if self._always_begins and not self._autocommits and kind in (Kind.READ, Kind.WRITE, Kind.SCHEMA, Kind.SAVEPOINT):
            self._begin_explicitly(is_immediate=False)
        if kind is Kind.READ or kind is Kind.WRITE:
            return self._run_on_rows(statement, values)
        if kind is Kind.SCHEMA:
            self._change_schema(statement)
        elif kind is Kind.COMMENT:
            self._comments += statement.comments
        elif kind is Kind.COMMIT:
            self.commit()
        elif kind is Kind.ROLLBACK:
            self.rollback()
        elif statement.savepoint is not None:
            self._follow_savepoint(statement, statement.savepoint)
        else:
            self._begin_explicitly(is_immediate=kind is Kind.BEGIN_IMMEDIATE)
        return (), [], 0, None

    def _begin(self) -> None:
        if not self._has_begun:
            self._has_begun, self._steps_before = True, len(self._steps)

    def _begin_explicitly(self, is_immediate: bool) -> None:
        if not self.in_transaction:
            self._send_additions()
            self._is_immediate = is_immediate
        self._begin()
        self._is_explicit = True

    def _run_on_rows(self, statement: Statement, values: Sequence[Any]) -> Done:
        is_read = statement.kind is Kind.READ
        if statement.reads_schema:
            self._note_schema_seen()
        elif self._migration is not None and not self._migration.is_filled_by(statement):
            self._send_additions()
        if statement.is_bookkeeping and not is_read:
            self._become_migration(statement)
        is_alone = not self._has_begun and (is_read or self._autocommits)
        if self._migration is not None:
            done = self._run_in_migration(self._migration, statement, values)
        elif is_read and is_alone:
            done = self._lone_reads.query(statement, values)
        else:
            done = self._run_in_write(statement, values, is_alone)
        if self._migration is None and not statement.reads_schema and (self._has_begun or self._is_revising):
            self._steps.append(Step.of(statement, values, done)._replace(tables_read=self._circle_reads.tables))
        self._circle_reads.note(statement)
        if is_alone and not is_read:
            self._commit_or_undo()
        return done

    def _run_in_write(self, statement: Statement, values: Sequence[Any], is_alone: bool) -> Done:
        if self._has_failed:
            return self._sql.query(statement.sql, values, AS_TUPLES)
        if self._transaction is None:
            if statement.kind is Kind.READ and not self._is_immediate:
                self._transaction = self._sql.begin_deferred(self._idle_timeout)
            else:
                self._transaction = self._sql.begin(False, self._idle_timeout)
            self._has_begun = True
        try:
            return self._transaction.execute(statement.sql, values, AS_TUPLES)
        except BaseException as error:
            # As in `sqlite3`, a constraint or a trigger that says ROLLBACK leaves no transaction open.
            breaks_a_rule = _ERROR_CLASSES.get(getattr(error, "name", "")) is IntegrityError
            if is_alone or breaks_a_rule and not self._transaction.is_open():
                self._undo()
            raise

    def _run_in_migration(self, migration: Migration, statement: Statement, values: Sequence[Any]) -> Done:
        try:
            migration.rehearse()
        except CirclestoreError:
            self._fail_migration()
            raise
        try:
            if statement.kind is Kind.WRITE:
                self._begin()
            return migration.run(statement, values, self._circle_reads)
        except CirclestoreError as error:
            if statement.kind is Kind.WRITE and error.name != "BadArgument" and not self._savepoints:
                del migration.steps[self._steps_before :]
                self._has_failed = True
            raise
        finally:
            if self._has_failed or not self._has_begun:
                migration.end_rehearsal()

    def _fail_migration(self) -> None:
        """Nothing of a migration is sent once a part of it has failed, nor is what the app meant to follow it."""
        was_in_transaction = self.in_transaction
        self._undo()
        self._has_begun = self._has_failed = was_in_transaction
        self._schema_seen = None

    def _follow_savepoint(self, statement: Statement, name: str) -> None:
        """As in SQLite, a savepoint outside any transaction begins one."""
        marks = self._savepoints
        if statement.kind is Kind.SAVEPOINT:
            if not marks:
                self._ends_with_savepoint = not self.in_transaction
            if not self.in_transaction:
                self._begin_explicitly(is_immediate=False)
        elif name not in dict(marks):
            raise _error("InvalidSql", f"no such savepoint: {name}")
        if self._migration is None:
            self._run_in_write(statement, (), is_alone=False)
        if statement.kind is Kind.SAVEPOINT:
            return marks.append((name, len(self._steps)))
        while marks[-1][0] != name:
            marks.pop()
        if statement.kind is Kind.RELEASE:
            marks.pop()
            if not marks and self._ends_with_savepoint:
                self.commit()
        else:
            undone = slice(marks[-1][1], None)
            self._steps[undone] = list(takewhile(lambda it: it.statement.kind is Kind.READ, self._steps[undone]))
            if self._migration is not None:
                self._migration.end_rehearsal()

    def _change_schema(self, statement: Statement) -> None:
        self._require_open()
        # A tool drops its temporary table after a failure, and an error here would hide the first. The commit fails.
        if self._has_failed or self._creates_what_exists(statement):
            return
        self._require_a_free_name(statement)
        if self._savepoints:
            raise _error("SqlNotAllowed", "a change to the schema cannot be made inside a savepoint")
        self._become_migration(statement).change_schema(statement)
        if self._autocommits and not self._has_begun:
            self.commit()

    def _creates_what_exists(self, statement: Statement) -> bool:
        """Many apps say CREATE … IF NOT EXISTS at every start, which must need neither an admin nor a relay."""
        if statement.creates is None or not statement.unless_exists or self._migration:
            return False
        _, found, _, _ = self._run(_FIND_IN_SCHEMA, statement.creates)
        return bool(found) or self._has_trigger(*statement.creates)

    def _has_trigger(self, kind: str, name: str) -> bool:
        """One that only feeds a search is not in sqlite_schema."""
        schema = self._transaction or self._sql
        return kind == "TRIGGER" and name in map(statements.in_capitals, schema.declared_triggers())

    def _require_a_free_name(self, statement: Statement) -> None:
        """Other apps add each column at every start, and ignore the error. It must not wait for the commit."""
        if statement.creates is None or statement.unless_exists:
            return
        collected = [it.statement for it in self._steps if it.statement.kind is Kind.SCHEMA]
        if not all(it.only_adds for it in collected):
            return
        if self._migration is not None:
            self._migration.end_rehearsal()
        query = self._transaction.execute if self._transaction else self._sql.query
        _, found, _, _ = query(_FIND_IN_SCHEMA.sql, statement.creates, AS_TUPLES)
        if found or self._has_trigger(*statement.creates) or any(it.creates == statement.creates for it in collected):
            kind, name = map(str.lower, statement.creates)
            # Apps look for SQLite's words.
            words = f"duplicate column name: {name.partition('.')[2]}"
            raise _error("InvalidSql", words if kind == "column" else f"{kind} {name} already exists")

    def _schema_head(self) -> str:
        return (self._transaction or self._sql).schema_head()

    def _note_schema_seen(self) -> None:
        """A tool reads the schema by many statements, and may rest on the first of them."""
        if not self._has_just_seen_schema and self._migration is None:
            self._schema_seen, self._has_just_seen_schema = self._schema_head(), True

    def _become_migration(self, following: Statement) -> Migration:
        """If that is refused, the open write stays as it is."""
        reads = self._circle_reads
        if self._migration is None:
            query = self._transaction.execute if self._transaction else self._sql.query
            reads.look_at_schema(lambda sql, values: query(sql, values, AS_TUPLES)[1])
            for step in self._steps:
                reads.require_public(step.statement, step.values, step.tables_read)
        reads.require_public(following, (), reads.tables)
        if self._migration is None:
            migration = Migration(self.device, self._schema_seen or self._schema_head(), self._idle_timeout)
            migration.comments = self._comments
            migration.adopt(self._steps, self._transaction, self._lone_reads)
            self._transaction, self._migration, self._steps = None, migration, migration.steps
        return self._migration

    def _send_additions(self) -> None:
        """An app that has only added to its schema, outside any transaction, is now going on to use it."""
        if self._migration and self._migration.only_adds and not self._is_revising:
            self._send_what_is_collected()

    def _send(self, migration: Migration) -> None:
        self._schema_seen = None
        if not migration.only_adds:
            self._forget_lone_reads()
        self.last_write = migration.send(self._migration_timeout)
        # A pool's other connections serve the same program, which knows of its own migration.
        for other in list(_connections):
            if other._schema_seen == migration.schema and not other._has_just_seen_schema:
                other._schema_seen = None


_connections = weakref.WeakSet[Connection]()


@atexit.register
def _send_at_exit() -> None:
    """By the time that Python drops its modules, no device can be used."""
    for connection in list(_connections):
        connection._send_what_is_collected()


def _leave_migrations_to_the_parent() -> None:
    for connection in _connections:
        connection._migration = None


os.register_at_fork(after_in_child=_leave_migrations_to_the_parent)


class Cursor:
    """The result of the latest statement, which is read whole when the statement runs."""

    arraysize = 1
    _columns: Sequence[str] = ()
    _rows: Iterable[Any] = iter(())
    _rowcount = -1
    # What that is the sum of, in a transaction that is still open.
    _changes: Sequence[Changes] = ()
    _lastrowid: int | None = None
    # Those of its insert, if that was in a transaction.
    _insert: Sequence[Changes] = ()
    _is_closed = False

    def __init__(self, connection: Connection):
        self.connection = connection
        self.row_factory = connection.row_factory

    @property
    def description(self) -> tuple[tuple, ...] | None:
        return tuple([(name, None, None, None, None, None, None) for name in self._columns]) or None

    @property
    def rowcount(self) -> int:
        """If the transaction ends as a migration, that applies only if the count is still the same."""
        for it in self._changes:
            it.is_read = True
        return self._rowcount

    @property
    def lastrowid(self) -> int | None:
        """None if a migration has given the row another. One that would do so after this has been read is refused."""
        for it in self._insert:
            it.is_rowid_read = True
        return None if any(it.is_rowid_replaced for it in self._insert) else self._lastrowid

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        return self._execute(statements.read(sql), parameters)

    def _execute(self, statement: Statement, parameters: Parameters) -> Self:
        if self._is_closed:
            self._require_open()
        if statement.parameter_names and isinstance(parameters, Mapping):
            parameters = _in_order(statement, parameters)
        elif isinstance(parameters, (list, Iterator)):
            # They are kept until the commit, and the app may use its list again.
            parameters = tuple(parameters)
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
        self._rowcount, self._changes = -1, ()
        if statement.kind is Kind.WRITE:
            self._rowcount, self._changes = changes, [it.changes for it in self.connection._steps[-1:]]
        if rowid is not None:
            self._lastrowid, self._insert = rowid, self._changes
        return self

    def executemany(self, sql: str, many: Iterable[Parameters]) -> Self:
        rowcount, changes = 0, list[Changes]()
        for parameters in many:
            rowcount += max(self.execute(sql, parameters)._rowcount, 0)
            changes += self._changes
        self._rowcount, self._changes = rowcount, changes
        self._columns, self._rows = (), iter(())
        return self

    def executescript(self, script: str) -> Self:
        """Commits, and runs each statement. As in `sqlite3`, only the script's own BEGIN leaves any to roll back."""
        connection = self.connection
        script = [statements.read(sql) for sql in statements.split(script)]
        if connection._always_begins and not connection._autocommits:
            for statement in script:
                self._execute(statement, ())
            return self
        connection.commit()
        # A script that alters what is there stands or falls as a whole, whatever the connection's mode.
        is_revision = any(it.kind is Kind.SCHEMA and not it.only_adds for it in script)
        modes = connection._autocommits, connection._always_begins, connection._is_revising
        connection._autocommits, connection._always_begins, connection._is_revising = False, False, is_revision
        try:
            for statement in script:
                if statement.kind is Kind.ROLLBACK and not connection._is_explicit:
                    connection._commit_or_undo()
                self._execute(statement, ())
                if not (connection._is_explicit or is_revision) and connection.in_transaction:
                    connection._commit_or_undo()
            if not connection._is_explicit:
                connection._commit_or_undo()
        except BaseException:
            if not connection._is_explicit:
                connection._undo() if is_revision else connection.rollback()
            raise
        finally:
            connection._autocommits, connection._always_begins, connection._is_revising = modes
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
