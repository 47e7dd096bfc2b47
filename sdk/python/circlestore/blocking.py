"""A device for programs without asyncio.

SQL runs on the caller's thread. Every other call goes to the device in `aio`, on an event loop in the background.
"""

import asyncio
import atexit
import functools
import threading
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from . import aio
from .generated import native
from .generated.circlestore_uniffi import CirclestoreError, Connection, Event
from .values import AS_ARRAYS, AS_RESULT, AS_ROWS, Arrays, Result, Row, Value

# An open transaction holds up syncing and every other call, so one that does nothing for this long is ended.
_LONGEST_IDLE_SECONDS = 5.0

P = ParamSpec("P")
T = TypeVar("T")

_loop = asyncio.new_event_loop()
_thread = threading.Thread(target=_loop.run_forever, name="circlestore", daemon=True)
_thread.start()


@atexit.register
def _stop() -> None:
    """Python must not kill the thread while it is in the core."""
    _loop.call_soon_threadsafe(_loop.stop)
    _thread.join()


def _wait(call: Coroutine[Any, Any, T]) -> T:
    if threading.current_thread() is _thread or not _thread.is_alive():
        call.close()
        raise RuntimeError("a device cannot be used from on_event, after a fork, or once Python is exiting")
    future = asyncio.run_coroutine_threadsafe(call, _loop)
    try:
        return future.result()
    finally:
        # Does nothing unless the wait was interrupted, as by Ctrl-C.
        future.cancel()


def _blocking(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[Any, P], T]:
    @functools.wraps(method)
    def call(self, *arguments, **named):
        self._refuse_inside_transaction()
        return _wait(method(self._aio, *arguments, **named))

    return call


def _opening(way: Callable[P, Coroutine[Any, Any, aio.Device]]) -> Callable[P, "Device"]:
    @functools.wraps(way)
    def call(*arguments, **named):
        return Device(_wait(way(*arguments, **named)))

    return staticmethod(call)


class _Each(Iterator[T]):
    """Unlike a generator, it can be iterated further after it has raised."""

    def __init__(self, items: AsyncIterator[T]):
        # They end when the last reference to them goes.
        self._items = items

    def __next__(self) -> T:
        async def take() -> T | None:
            return await anext(self._items, None)

        if (item := _wait(take())) is None:
            raise StopIteration
        return item

    def close(self) -> None:
        async def end() -> None:
            await self._items.aclose()

        _wait(end())


class Transaction:
    """An open transaction. It sees its own changes; references are checked when it commits."""

    write: str | None = None
    """Once it has committed: the write's id in the outbox, if any row changed."""

    def __init__(self, opened: native.SqlTransaction, noted: Callable[[str], str]):
        self._sql = opened
        self._noted = noted

    def execute(self, sql: str, parameters: Sequence[Value] = ()) -> Result:
        """Runs one or more statements."""
        return Result._make(self._sql.execute(self._noted(sql), parameters, AS_RESULT))

    def query(self, sql: str, parameters: Sequence[Value] = ()) -> list[Row]:
        """Runs one or more statements, and returns only the rows."""
        return self._sql.execute(self._noted(sql), parameters, AS_ROWS)

    def query_arrays(self, sql: str, parameters: Sequence[Value] = ()) -> Arrays:
        """As `query`, with each row as a list."""
        return Arrays(*self._sql.execute(self._noted(sql), parameters, AS_ARRAYS))


class Device:
    """One device's copy of a store, which any thread may use. `aio.Device` documents each call."""

    def __init__(self, opened: aio.Device):
        """Use `create`, `join` or `open`."""
        self.store, self.user = opened.store, opened.user
        self._aio = opened
        self._sql = opened._sql
        self._noted = opened._read.noted
        # By the thread that is inside its block.
        self._transactions: dict[int, native.SqlTransaction] = {}

    @property
    def id(self) -> str:
        """This device's id."""
        return self._aio.id

    create = _opening(aio.Device.create)
    create_from = _opening(aio.Device.create_from)
    join = _opening(aio.Device.join)
    sign_in = _opening(aio.Device.sign_in)
    open = _opening(aio.Device.open)

    def query(self, sql: str, parameters: Sequence[Value] = ()) -> list[Row]:
        """Reads the confirmed rows, with this device's undecided writes on top."""
        self._refuse_inside_transaction()
        return self._sql.query(self._noted(sql), parameters, AS_ROWS)

    def query_arrays(self, sql: str, parameters: Sequence[Value] = ()) -> Arrays:
        """As `query`, with each row as a list."""
        self._refuse_inside_transaction()
        return Arrays(*self._sql.query(self._noted(sql), parameters, AS_ARRAYS))

    def execute(self, sql: str, parameters: Sequence[Value] = ()) -> Result:
        """Runs one or more statements as one write, which is durable on this device when the call returns."""
        self._refuse_inside_transaction()
        return Result._make(self._sql.execute(self._noted(sql), parameters, AS_RESULT))

    @contextmanager
    def transaction(self, *, strict: bool = False) -> Iterator[Transaction]:
        """Makes the block one write, or nothing if it raises. The device is locked meanwhile."""
        self._refuse_inside_transaction()
        thread = threading.get_ident()
        opened = self._transactions[thread] = self._sql.begin(strict, _LONGEST_IDLE_SECONDS)
        try:
            transaction = Transaction(opened, self._noted)
            yield transaction
            transaction.write = opened.commit()
        finally:
            del self._transactions[thread]
            opened.roll_back()

    def _refuse_inside_transaction(self) -> None:
        """The call would wait until the transaction was rolled back as idle, and then apply without it."""
        if self._transactions and (opened := self._transactions.get(threading.get_ident())):
            opened.roll_back()
            raise CirclestoreError.RolledBack(
                "the device was used inside a transaction, so nothing has changed; there, use only the transaction"
            )

    def watch(self, sql: str, parameters: Sequence[Value] = ()) -> Iterator[list[Row]]:
        """Yields the query's rows, and the latest again whenever they change, until the device is closed."""
        return _Each(self._aio.watch(sql, parameters))

    def watch_arrays(self, sql: str, parameters: Sequence[Value] = ()) -> Iterator[Arrays]:
        """As `watch`, with each row as a list."""
        return _Each(self._aio.watch_arrays(sql, parameters))

    def subscribe(self) -> Iterator[Event]:
        """Returns the events from this moment until the device is closed."""
        return _Each(_wait(self._aio.subscribe()))

    @property
    def connection(self) -> Connection:
        """Whether the device is in touch with a relay."""
        return self._aio.connection

    def close(self) -> None:
        """Finishes the calls made so far, and lets go of the database. Pending writes stay in it."""
        _wait(self._aio.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.close()

    conflicts = _blocking(aio.Device.conflicts)
    outbox = _blocking(aio.Device.outbox)
    move_row = _blocking(aio.Device.move_row)
    restore_conflicts = _blocking(aio.Device.restore_conflicts)
    dismiss_conflicts = _blocking(aio.Device.dismiss_conflicts)
    undo_delete = _blocking(aio.Device.undo_delete)
    retire = _blocking(aio.Device.retire)
    query_archives = _blocking(aio.Device.query_archives)
    restore_archive = _blocking(aio.Device.restore_archive)
    migrate = _blocking(aio.Device.migrate)
    declare_local = _blocking(aio.Device.declare_local)
    feed = _blocking(aio.Device.feed)
    ack_feed = _blocking(aio.Device.ack_feed)
    set_feed_bound = _blocking(aio.Device.set_feed_bound)
    drop_feed = _blocking(aio.Device.drop_feed)
    put_file = _blocking(aio.Device.put_file)
    get_file = _blocking(aio.Device.get_file)
    read_file = _blocking(aio.Device.read_file)
    files = _blocking(aio.Device.files)
    pin_file = _blocking(aio.Device.pin_file)
    evict_file = _blocking(aio.Device.evict_file)
    discard_file = _blocking(aio.Device.discard_file)
    invite = _blocking(aio.Device.invite)
    link = _blocking(aio.Device.link)
    approve_sign_in = _blocking(aio.Device.approve_sign_in)
    devices = _blocking(aio.Device.devices)
    create_circle = _blocking(aio.Device.create_circle)
    add_members = _blocking(aio.Device.add_members)
    add_read_only = _blocking(aio.Device.add_read_only)
    remove_members = _blocking(aio.Device.remove_members)
    leave_circle = _blocking(aio.Device.leave_circle)
    revoke = _blocking(aio.Device.revoke)
    invite_replacement = _blocking(aio.Device.invite_replacement)
    paper_key = _blocking(aio.Device.paper_key)
    name_custodian = _blocking(aio.Device.name_custodian)
    confirm_user = _blocking(aio.Device.confirm_user)
    set_admin = _blocking(aio.Device.set_admin)
    limit_circle_creators = _blocking(aio.Device.limit_circle_creators)
    set_circle_creator = _blocking(aio.Device.set_circle_creator)
    require_consent = _blocking(aio.Device.require_consent)
    consent_to = _blocking(aio.Device.consent_to)
    retract_proposal = _blocking(aio.Device.retract_proposal)
    rename_circle = _blocking(aio.Device.rename_circle)
    close_circle = _blocking(aio.Device.close_circle)
    reopen_circle = _blocking(aio.Device.reopen_circle)
    upgrade_store = _blocking(aio.Device.upgrade_store)
    restart_store = _blocking(aio.Device.restart_store)
    restart = _blocking(aio.Device.restart)
    confirm_members = _blocking(aio.Device.confirm_members)
    ask_restart_status = _blocking(aio.Device.ask_restart_status)
    end_restart = _blocking(aio.Device.end_restart)
    pass_for = _blocking(aio.Device.pass_for)
    enter_with = _blocking(aio.Device.enter_with)
    trust_keeper = _blocking(aio.Device.trust_keeper)
    reset = _blocking(aio.Device.reset)
    restore_voided_rows = _blocking(aio.Device.restore_voided_rows)
    dismiss_voided_rows = _blocking(aio.Device.dismiss_voided_rows)
    saved = _blocking(aio.Device.saved)
    verdict = _blocking(aio.Device.verdict)
    accept_handover = _blocking(aio.Device.accept_handover)
    dismiss_handover = _blocking(aio.Device.dismiss_handover)
    forbid_handovers = _blocking(aio.Device.forbid_handovers)
    retry = _blocking(aio.Device.retry)
    dismiss = _blocking(aio.Device.dismiss)
    log = _blocking(aio.Device.log)
    roster_log = _blocking(aio.Device.roster_log)
    export = _blocking(aio.Device.export)
    export_bytes = _blocking(aio.Device.export_bytes)
    status = _blocking(aio.Device.status)
    synced_at = _blocking(aio.Device.synced_at)
    relays = _blocking(aio.Device.relays)
    set_relays = _blocking(aio.Device.set_relays)
    set_online = _blocking(aio.Device.set_online)
    set_on_screen = _blocking(aio.Device.set_on_screen)
    sync = _blocking(aio.Device.sync)
    sync_in_background = _blocking(aio.Device.sync_in_background)
