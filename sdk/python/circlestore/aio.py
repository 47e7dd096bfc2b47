"""A device for asyncio. Any wait can be cancelled; a write that was already asked for still happens."""

import asyncio
import atexit
import functools
import os
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from datetime import timedelta
from typing import Literal, Self, TypedDict, Unpack

from . import archives, tables_read
from .archives import OnProgress
from .awaiting import outcome_of
from .generated import circlestore_uniffi as core
from .generated import native
from .values import AS_ARRAYS, AS_RESULT, AS_ROWS, Arrays, Result, Row, Value


def _leave_devices_to_the_parent() -> None:
    """A child of `fork` must neither use its parent's devices nor close them as it exits."""
    # Their owners here still count them as open, so the numbers must not come free.
    with open(os.devnull) as nothing:
        for lock in native.forbid_after_fork():
            os.dup2(nothing.fileno(), lock, inheritable=False)
    for wrapper in vars(core).values():
        if isinstance(wrapper, type) and wrapper.__module__ == core.__name__ and "__del__" in vars(wrapper):
            del wrapper.__del__


# A thread of the core that was in Python while it exits would abort the process.
atexit.register(core.stop_waking)
os.register_at_fork(after_in_child=_leave_devices_to_the_parent)

# A task that does nothing but query must still let the others run.
_QUERIES_BETWEEN_PAUSES = 64

# An event loop holds its tasks only weakly.
_closing: set[asyncio.Task] = set()

Folder = str | os.PathLike[str]


class Options(TypedDict, total=False):
    """How to open a device."""

    online: bool
    """False leaves it offline. Creating and joining connect until they are done."""
    key: bytes
    """32 bytes that encrypt the database."""
    salvage: bool
    """For an encrypted folder that has failed as `DatabaseDamaged`: cuts it back to its last whole commit first."""
    schema: int
    """The `PRAGMA user_version` that the app was written for. It then goes on working after a later migration."""
    allow_plain: bool
    """Allows `ws://` to another machine."""
    root_certificates: str
    """A PEM file of root certificates to trust beside the system's."""
    log_level: core.LogLevel
    """Asks for the diagnostic log, which then comes as `Event.LOGGED`."""
    on_event: Callable[[core.Event], None]
    """Hears events from the start, such as the progress of a join."""


class Transaction:
    """An open transaction. It sees its own changes; references are checked when it commits."""

    write: str | None = None
    """Once it has committed: the write's id in the outbox, if any row changed."""

    def __init__(self, opened, noted: Callable[[str], str]):
        self._sql = opened
        self._noted = noted

    async def execute(self, sql: str, parameters: Sequence[Value] = ()) -> Result:
        """Runs one or more statements."""
        return Result._make(await outcome_of(self._sql.execute(self._noted(sql), parameters, AS_RESULT)))

    async def query(self, sql: str, parameters: Sequence[Value] = ()) -> list[Row]:
        """Runs one or more statements, and returns only the rows."""
        return await outcome_of(self._sql.execute(self._noted(sql), parameters, AS_ROWS))

    async def query_arrays(self, sql: str, parameters: Sequence[Value] = ()) -> Arrays:
        """As `query`, with each row as a list."""
        return Arrays(*await outcome_of(self._sql.execute(self._noted(sql), parameters, AS_ARRAYS)))


def _as_it_is(method):
    """A method of the core that needs no conversion, with its signature and its documentation."""

    @functools.wraps(method)
    async def call(self, *arguments, **named):
        return await method(self._core, *arguments, **named)

    return call


class Device:
    """One device's copy of a store. Wherever a circle or a user is asked for, its id or its name will do."""

    def __init__(self, opened: core.Core, sql: native.Sql, listening: asyncio.Task | None):
        """Use `create`, `join` or `open`."""
        identity = opened.identity()
        self.store, self.user = identity.store, identity.user
        self._core = opened
        self._sql = sql
        self._read = tables_read.by_user[self.store, self.user]
        self._queries = 0
        self._listening = listening

    @property
    def id(self) -> str:
        """This device's id. It changes if the device turns out to be a copy, and `Event.COPIED` says so."""
        return self._core.identity().id

    @classmethod
    async def create(
        cls,
        folder: Folder,
        *,
        relays: list[str],
        schema: str,
        user: str,
        token: str | None = None,
        **options: Unpack[Options],
    ) -> Self:
        """Creates a store on the relays, with a new device of `user` as its first admin."""
        return await cls._start(core.Core.create, folder, relays, schema, user, token, **options)

    @classmethod
    async def create_from(
        cls,
        folder: Folder,
        *,
        relays: list[str],
        database: Folder,
        user: str,
        schema: str | None = None,
        token: str | None = None,
        **options: Unpack[Options],
    ) -> Self:
        """Creates a store with the rows of a SQLite file, and its schema unless another is given."""
        arguments = relays, os.fspath(database), user, schema, token
        return await cls._start(core.Core.create_from, folder, *arguments, **options)

    @classmethod
    async def join(
        cls,
        folder: Folder,
        code: str,
        *,
        relays: list[str] | None = None,
        expect: Literal["invite", "link", "paper", "replacement", "any"] = "invite",
        **options: Unpack[Options],
    ) -> Self:
        """Enrols a new device with a code, and loads what it may read. If cut short, call it again.

        It refuses a link, unless `expect` allows one. Allow it only where the user says that she made
        the link herself, since the device that made it reads all that she reads.
        """
        expected = core.ExpectedCode.__members__.get(expect.upper())
        if expected is None:
            raise core.CirclestoreError.BadArgument("expect must be 'invite', 'link' or 'any'")
        return await cls._start(core.Core.join, folder, code, relays, expected, **options)

    @classmethod
    async def sign_in(
        cls,
        folder: Folder,
        service: str,
        attempt: core.SignIn,
        token: str,
        *,
        lost: bool = False,
        **options: Unpack[Options],
    ) -> Self:
        """Enrols a new device with an ID token that has the nonce of `begin_sign_in()`.

        After `ApprovalNeeded`, show the attempt's approval code, and call it again. `lost` asks for an admin's approval.
        """
        return await cls._start(core.Core.sign_in, folder, service, attempt, token, lost, **options)

    @classmethod
    async def open(cls, folder: Folder, **options: Unpack[Options]) -> Self:
        """Opens a device that was created or joined before. It needs no network."""
        return await cls._start(core.Core.open, folder, **options)

    @classmethod
    async def _start(cls, way, folder, *arguments, on_event=None, **options) -> Self:
        events = on_event and core.Events()
        given = os.fspath(folder), *arguments, core.Options(events=events, **options)
        listening = on_event and asyncio.create_task(_pass_on(events, on_event))

        async def start() -> Self:
            opened = await way(*given)
            return cls(opened, native.Sql(await opened.share()), listening)

        # Cancelling the core's call could lose a device that it has just opened, which nothing could close.
        starting = asyncio.create_task(start())
        try:
            return await asyncio.shield(starting)
        except BaseException:
            if listening:
                listening.cancel()
            closing = asyncio.create_task(_close_when_open(starting))
            _closing.add(closing)
            closing.add_done_callback(_closing.discard)
            raise

    async def query(self, sql: str, parameters: Sequence[Value] = ()) -> list[Row]:
        """Reads the confirmed rows, with this device's undecided writes on top."""
        if (found := await self._try_query(sql, parameters, AS_ROWS)) is not None:
            return found
        return await outcome_of(self._sql.queue_query(sql, parameters, AS_ROWS))

    async def query_arrays(self, sql: str, parameters: Sequence[Value] = ()) -> Arrays:
        """As `query`, with each row as a list."""
        if (found := await self._try_query(sql, parameters, AS_ARRAYS)) is not None:
            return Arrays(*found)
        return Arrays(*await outcome_of(self._sql.queue_query(sql, parameters, AS_ARRAYS)))

    async def _try_query(self, sql, parameters, form):
        """Answers a short query on this thread if the device is free. Changing threads would cost far more."""
        found = self._sql.try_query(self._read.noted(sql), parameters, form)
        self._queries += 1
        if found is not None and self._queries % _QUERIES_BETWEEN_PAUSES == 0:
            await asyncio.sleep(0)
        return found

    async def execute(self, sql: str, parameters: Sequence[Value] = ()) -> Result:
        """Runs one or more statements as one write, which is durable on this device when the call returns."""
        return Result._make(await outcome_of(self._sql.queue_execute(self._read.noted(sql), parameters, AS_RESULT)))

    @asynccontextmanager
    async def transaction(self, *, strict: bool = False) -> AsyncIterator[Transaction]:
        """Makes the block one write, or nothing if it raises. The device is locked meanwhile.

        A `strict` write loses as `ChangedSinceRead` if a row that it updates or deletes has changed since.
        """
        opened = await outcome_of(self._sql.queue_begin(strict))
        try:
            transaction = Transaction(opened, self._read.noted)
            yield transaction
            transaction.write = await outcome_of(opened.commit())
        finally:
            opened.roll_back()

    def watch(self, sql: str, parameters: Sequence[Value] = ()) -> AsyncIterator[list[Row]]:
        """Yields the query's rows, and the latest again whenever they change, until the device is closed."""
        return _LiveQuery(self._sql, self._read.noted(sql), parameters, AS_ROWS)

    def watch_arrays(self, sql: str, parameters: Sequence[Value] = ()) -> AsyncIterator[Arrays]:
        """As `watch`, with each row as a list."""
        return _LiveQuery(self._sql, self._read.noted(sql), parameters, AS_ARRAYS)

    async def subscribe(self) -> AsyncIterator[core.Event]:
        """Returns the events from this moment until the device is closed."""
        return _each(await self._core.subscribe())

    async def conflicts(self) -> list[Row]:
        """The rows of `circlestore_conflicts`: what lost or was set aside, oldest first."""
        self._read.note(frozenset(["CIRCLESTORE_CONFLICTS"]))
        return await outcome_of(self._sql.queue_conflicts(AS_ROWS))

    async def outbox(self) -> list[Row]:
        """The rows of `circlestore_outbox`: this device's writes and membership changes, oldest first."""
        self._read.note(frozenset(["CIRCLESTORE_OUTBOX"]))
        return await outcome_of(self._sql.queue_outbox(AS_ROWS))

    async def move_row(self, table: str, key: Sequence[Value], source: str, destination: str) -> str:
        """Moves a row and its descendants to another audience. `key` leaves out the audience."""
        return await self._core.move_row_values(table, native.for_uniffi(key, core.Value), source, destination)

    async def log(
        self,
        table: str | None = None,
        key: Sequence[Value] = (),
        *,
        audience: str = "store",
        after: int | None = None,
        limit: int = 1000,
    ) -> core.Log:
        """Asks a relay who changed an audience's rows, a table's or one row, as far as this device has synced."""
        return await self._core.log_values(audience, table, native.for_uniffi(key, core.Value), after, limit)

    async def retire(self, *, dry_run: bool = False, on_progress: OnProgress | None = None) -> core.Retired:
        """Syncs, and moves the rows that are older than their table's `keep` to archives, wherever this user may."""
        return (await archives.finish(self._core.retiring_job(dry_run), on_progress)).retired

    async def query_archives(
        self,
        sql: str,
        parameters: Sequence[Value] = (),
        *,
        circle: str | None = None,
        start: str | None = None,
        end: str | None = None,
        on_progress: OnProgress | None = None,
    ) -> list[Row]:
        """Runs one query of the retired rows whose times are from `start` to `end`. It fetches the archives that it needs."""
        job = self._core.archive_query_job(sql, native.for_uniffi(parameters, core.Value), circle, start, end)
        return archives.as_rows((await archives.finish(job, on_progress)).rows)

    async def restore_archive(self, archive: str) -> core.Undone:
        """Queues the write that brings back all the rows of an archive, by its id in `circlestore_archives`."""
        return (await archives.finish(self._core.archive_restore_job(archive), None)).undone

    async def put_file(self, content: bytes | bytearray | memoryview | Folder) -> str:
        """Stores these bytes, or the file at this path, with no network. Returns the reference to write into a row."""
        if isinstance(content, bytes | bytearray | memoryview):
            return await self._core.put_file_bytes(bytes(content))
        return await self._core.put_file(os.fspath(content))

    async def get_file(
        self, file: str, out: Folder, offset: int = 0, length: int | None = None, timeout: timedelta | None = None
    ) -> None:
        """Writes a file, or a range of it, to `out`. It fetches what the device lacks, and fails as `sync` does."""
        await self._core.get_file(file, os.fspath(out), offset, length, timeout)

    async def export(self, file: Folder) -> int:
        """Writes all that the device shows to a new SQLite file, which is not encrypted. Returns its position."""
        return await self._core.export_to(os.fspath(file))

    @property
    def connection(self) -> core.Connection:
        """Whether the device is in touch with a relay."""
        return self._core.connection()

    async def close(self) -> None:
        """Finishes the calls made so far, and lets go of the database. Pending writes stay in it."""
        await self._core.shut_down()
        if self._listening:
            await self._listening

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_) -> None:
        await self.close()

    restore_conflicts = _as_it_is(core.Core.restore_conflicts)
    dismiss_conflicts = _as_it_is(core.Core.dismiss_conflicts)
    undo_delete = _as_it_is(core.Core.undo_delete)
    migrate = _as_it_is(core.Core.migrate)
    declare_local = _as_it_is(core.Core.declare_local)
    feed = _as_it_is(core.Core.feed)
    ack_feed = _as_it_is(core.Core.ack_feed)
    set_feed_bound = _as_it_is(core.Core.set_feed_bound)
    drop_feed = _as_it_is(core.Core.drop_feed)
    read_file = _as_it_is(core.Core.read_file)
    files = _as_it_is(core.Core.files)
    pin_file = _as_it_is(core.Core.pin_file)
    evict_file = _as_it_is(core.Core.evict_file)
    discard_file = _as_it_is(core.Core.discard_file)
    invite = _as_it_is(core.Core.invite)
    link = _as_it_is(core.Core.link)
    approve_sign_in = _as_it_is(core.Core.approve_sign_in)
    devices = _as_it_is(core.Core.devices)
    create_circle = _as_it_is(core.Core.create_circle)
    add_members = _as_it_is(core.Core.add_members)
    add_read_only = _as_it_is(core.Core.add_read_only)
    remove_members = _as_it_is(core.Core.remove_members)
    leave_circle = _as_it_is(core.Core.leave_circle)
    revoke = _as_it_is(core.Core.revoke)
    invite_replacement = _as_it_is(core.Core.invite_replacement)
    paper_key = _as_it_is(core.Core.paper_key)
    name_custodian = _as_it_is(core.Core.name_custodian)
    confirm_user = _as_it_is(core.Core.confirm_user)
    set_admin = _as_it_is(core.Core.set_admin)
    limit_circle_creators = _as_it_is(core.Core.limit_circle_creators)
    set_circle_creator = _as_it_is(core.Core.set_circle_creator)
    require_consent = _as_it_is(core.Core.require_consent)
    consent_to = _as_it_is(core.Core.consent_to)
    retract_proposal = _as_it_is(core.Core.retract_proposal)
    rename_circle = _as_it_is(core.Core.rename_circle)
    close_circle = _as_it_is(core.Core.close_circle)
    reopen_circle = _as_it_is(core.Core.reopen_circle)
    upgrade_store = _as_it_is(core.Core.upgrade_store)
    restart_store = _as_it_is(core.Core.restart_store)
    restart = _as_it_is(core.Core.restart)
    confirm_members = _as_it_is(core.Core.confirm_members)
    ask_restart_status = _as_it_is(core.Core.ask_restart_status)
    end_restart = _as_it_is(core.Core.end_restart)
    pass_for = _as_it_is(core.Core.pass_for)
    enter_with = _as_it_is(core.Core.enter_with)
    trust_keeper = _as_it_is(core.Core.trust_keeper)
    reset = _as_it_is(core.Core.reset)
    restore_voided_rows = _as_it_is(core.Core.restore_voided_rows)
    dismiss_voided_rows = _as_it_is(core.Core.dismiss_voided_rows)
    saved = _as_it_is(core.Core.saved)
    verdict = _as_it_is(core.Core.verdict)
    accept_handover = _as_it_is(core.Core.accept_handover)
    dismiss_handover = _as_it_is(core.Core.dismiss_handover)
    forbid_handovers = _as_it_is(core.Core.forbid_handovers)
    retry = _as_it_is(core.Core.retry)
    dismiss = _as_it_is(core.Core.dismiss)
    roster_log = _as_it_is(core.Core.roster_log)
    export_bytes = _as_it_is(core.Core.export_bytes)
    status = _as_it_is(core.Core.status)
    synced_at = _as_it_is(core.Core.synced_at)
    relays = _as_it_is(core.Core.relays)
    set_relays = _as_it_is(core.Core.set_relays)
    set_online = _as_it_is(core.Core.set_online)
    set_on_screen = _as_it_is(core.Core.set_on_screen)
    sync = _as_it_is(core.Core.sync)
    sync_in_background = _as_it_is(core.Core.sync_in_background)


async def _close_when_open(starting: asyncio.Task[Device]) -> None:
    with suppress(Exception):
        await (await starting)._core.shut_down()


class _LiveQuery:
    """Unlike a generator, it can be iterated further after it has raised. Dropping it ends the query."""

    def __init__(self, runner, sql: str, parameters: Sequence[Value], form):
        self._start = lambda: runner.queue_watch(sql, parameters)
        self._form = form
        self._live = None
        self._is_closed = False

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self):
        if self._is_closed:
            raise StopAsyncIteration
        if self._live is None:
            self._live = await outcome_of(self._start())
        if (found := await outcome_of(self._live.next(self._form))) is None:
            raise StopAsyncIteration
        return Arrays(*found) if self._form == AS_ARRAYS else found

    async def aclose(self) -> None:
        self._is_closed = True
        if self._live is not None:
            self._live.cancel()


async def _each(events: core.Events) -> AsyncIterator[core.Event]:
    while (event := await events.next()) is not None:
        yield event


async def _pass_on(events: core.Events, on_event: Callable[[core.Event], None]) -> None:
    # As a callback of the loop, one that raises is reported and stops nothing.
    async for event in _each(events):
        asyncio.get_running_loop().call_soon(on_event, event)
