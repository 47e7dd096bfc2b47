"""A DB-API transaction that changes the schema. All of it is collected, and sent as one migration.

Until then the app's statements run in a rehearsal: a transaction of the device in which the collected statements
have been applied, and which is never committed.
"""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import timedelta
from functools import partial
from itertools import groupby
from typing import Any, NamedTuple

from . import statements
from .blocking import Device
from .circle_reads import CircleReads
from .delete_actions import DeleteActions, deletes
from .generated.circlestore_uniffi import CirclestoreError
from .lone_reads import LoneReads, answer_of
from .migration_text import RowChange, quoted, row_change
from .statements import Kind, Statement
from .values import AS_TUPLES

# A sync fails so while some circle waits for help, which need not hold up a migration.
_WAITS_FOR_A_MEMBER = "BadKey", "BadCheckpoint", "Unconfirmed"
_PAUSE_AFTER_A_FAILED_SYNC = 0.05
# A store's migrations may have 4,000 statements and 1 MiB in all, which a loop over rows must not use up.
_MOST_ROW_CHANGES = 200
_MOST_ROW_BYTES = 128 << 10

Done = tuple[Sequence[str], list[tuple[Any, ...]], int, int | None]
"""The columns, the rows, the number of changes and the last rowid."""


@dataclass(slots=True)
class Changes:
    """What a cursor tells of the rows that a statement has changed, and what the app has asked for."""

    number: int
    is_read: bool = False
    is_rowid_read: bool = False
    is_rowid_replaced: bool = False


class Step(NamedTuple):
    """A statement that has succeeded."""

    statement: Statement
    changes: Changes
    values: Sequence[Any] = ()
    answer: int | None = None
    """A hash of the rows that it gave, if any."""
    rowid: int | None = None
    change: RowChange | None = None
    """How a migration spells it, if it changes rows."""
    tables_read: frozenset[str] = frozenset()
    """What the connection had read by then, if it ran in an ordinary write."""

    @property
    def reads(self) -> bool:
        return self.statement.kind is Kind.READ or bool(self.change and self.change.returning)

    @property
    def is_counted(self) -> bool:
        return self.changes.is_read and not self.statement.is_bookkeeping

    def is_contradicted_by(self, again: "Step") -> bool:
        """Whether the app would have been told something else."""
        has_other_rows = self.reads and again.answer != self.answer
        return has_other_rows or (self.is_counted and again.changes.number != self.changes.number)

    @classmethod
    def of(cls, statement: Statement, values: Sequence[Any], done: Done) -> "Step":
        _, rows, changes, rowid = done
        return cls(statement, Changes(changes), values, answer_of(rows), rowid)


class Migration:
    steps: list[Step]
    """The changes so far, and the reads of rows on which later ones may rest."""
    comments: Sequence[str] = ()
    """They go at the end of its text, where some stand for a flag of `migrate`."""

    def __init__(self, device: Device, schema: str, idle_timeout: float):
        """`schema` names the one that the statements are written for."""
        self.steps = []
        self.schema = schema
        self._device = device
        self._idle_timeout = idle_timeout
        self._rehearsal: Any = None
        self._earlier_reads = LoneReads(device._sql)

    @property
    def only_adds(self) -> bool:
        """Whether it changes no row, and takes nothing from the schema."""
        return all(it.statement.only_adds or it.statement.kind is Kind.READ for it in self.steps)

    @property
    def only_creates(self) -> bool:
        """The same, but a new table may have a query's rows."""
        return all(it.statement.only_adds or it.statement.creates or it.statement.kind is Kind.READ for it in self.steps)

    def is_filled_by(self, statement: Statement) -> bool:
        """Whether that is the backfill of a column that it adds, or the copy into a table that it creates."""
        return any(it.statement.added in statement.fills for it in self.steps if it.statement.added)

    def adopt(self, steps: list[Step], transaction: Any, earlier_reads: LoneReads) -> None:
        """Takes over what has run in an ordinary transaction, if one is open, and rolls that back."""
        renumbered: set[str | None] = set()
        for step in steps:
            if step.statement.kind is Kind.WRITE:
                step = _spelt(step, transaction)
                if step.change and step.change.makes_keys:
                    renumbered.add(step.statement.table)
            elif not renumbered.isdisjoint(statements.names(step.statement.sql)):
                raise _keys_were_seen()
            self.steps.append(step)
        earlier_reads.settle(transaction.roll_back_to_rows if transaction else self._device._sql.rows_read)
        self._earlier_reads = earlier_reads

    def change_schema(self, statement: Statement) -> None:
        """It is not tried yet, since the schema may be invalid in the middle of a rebuild."""
        self.end_rehearsal()
        self.steps.append(Step(statement, Changes(0)))

    def rehearse(self) -> None:
        """Applies the steps so far in a rehearsal, unless one is open."""
        if self._rehearsal is None or not self._rehearsal.is_open():
            self.end_rehearsal()
            self._rehearsal = self._device._sql.rehearse(self._script(), self._idle_timeout)

    def run(self, statement: Statement, values: Sequence[Any], reads: CircleReads | None = None) -> Done:
        """Reads or changes rows. `reads` are those of the app's connection, if the statement is new."""
        self.rehearse()
        try:
            done: Done = self._rehearsal.execute(statement.sql, values, AS_TUPLES)
            step = Step.of(statement, values, done)
            if statement.kind is Kind.WRITE:
                step = _spelt(step, self._rehearsal)
            if reads is not None:
                reads.require_public(statement, values, reads.tables)
            if reads is not None and statement.tables:
                reads.note(statement)
                reads.look_at_schema(partial(_query, self._rehearsal))
        except BaseException:
            self.end_rehearsal()
            raise
        if not statement.reads_schema:
            self.steps.append(step)
        if step.change and step.change.makes_keys:
            self.end_rehearsal()
        return done

    def end_rehearsal(self) -> None:
        """Lets go of the device. The next statement begins another."""
        rehearsal, self._rehearsal = self._rehearsal, None
        if rehearsal is not None:
            rehearsal.roll_back()

    def send(self, timeout: float) -> str | None:
        """Returns its id in the outbox once it has applied."""
        self.end_rehearsal()
        if not (script := self._script()):
            return None
        deadline = time.monotonic() + timeout
        # A queued migration cannot be taken back, so this must fail first if there is no relay.
        failure = self._sync_until(deadline)
        if failure is not None and failure.name not in _WAITS_FOR_A_MEMBER:
            raise failure
        # An addition erases nothing that its author had not seen.
        if self.only_adds:
            self.schema = self._device._sql.schema_head()
        read = self._require_fresh_reads()
        self._require_same_delete_actions()
        for step in self.steps:
            step.changes.is_rowid_replaced = bool(step.change and step.change.loses_rowid)
        write: str = self._device._sql.migrate_from(script, self.schema, read)
        while self._sync_until(deadline) is not None and not self._is_decided(write):
            if time.monotonic() >= deadline:
                message = f"the migration {write} is still queued, and may yet apply; see its verdict"
                raise CirclestoreError.WaitTimeout(message)
            time.sleep(_PAUSE_AFTER_A_FAILED_SYNC)
        item = self._device.verdict(write)
        if item.error == "ChangedSinceRead":
            raise _read_is_stale()
        if item.error is not None:
            raise getattr(CirclestoreError, item.error)(f"the migration was {item.state}, and has changed nothing")
        return write

    def _script(self) -> str:
        pieces: list[str | RowChange] = []
        # The app may have learned these, and the migration will not keep them.
        passing_keys: set[str] = set()
        for statement, changes, _, _, rowid, change, _ in self.steps:
            if change and not passing_keys.isdisjoint(statements.tokens(" ".join(change.tokens))):
                raise _keys_were_seen()
            if change and change.loses_rowid and changes.is_rowid_read:
                raise _keys_were_seen()
            if change and change.loses_rowid:
                passing_keys.add(str(rowid))
            last = pieces[-1] if pieces else None
            if change and isinstance(last, RowChange) and (merged := last.merged_with(change)):
                pieces[-1] = merged
            elif statement.kind is not Kind.READ:
                pieces.append(change or statement.sql)
        texts = [it if isinstance(it, str) else " ".join(it.tokens) for it in pieces]
        sizes = [len(text.encode()) for text, piece in zip(texts, pieces) if isinstance(piece, RowChange)]
        if len(sizes) > _MOST_ROW_CHANGES or sum(sizes) > _MOST_ROW_BYTES:
            raise CirclestoreError.SqlNotAllowed(
                f"this transaction is a migration, and may change rows by at most {_MOST_ROW_CHANGES} statements of "
                f"{_MOST_ROW_BYTES} bytes in all; change many rows by one statement, or commit first"
            )
        script = "".join(f"{text}\n;\n" for text in texts)
        script += "".join(self.comments) if script else ""
        # `migrate` judges by the text alone whether an insert might count on a deleted row's key being used again.
        gives_all_keys = sizes and not any(it.change and it.change.makes_keys for it in self.steps)
        return script + "/* keys: continue */" if gives_all_keys else script

    def _require_fresh_reads(self) -> Any:
        """The app may have computed its changes from rows that have changed since. Returns those that it rests on."""
        telling = self.steps[: self._end_of_telling_reads()]
        earlier = self._earlier_reads if self._may_erase_on_a_querys_word() else LoneReads(self._device._sql)
        # This comes first, so that no write can arrive unnoticed after the comparisons.
        read = self._device._sql.rows_read(earlier.names + statements.names_in(it.statement.sql for it in telling))
        if earlier.are_stale():
            raise _read_is_stale()
        changes = [it for it in self.steps if it.change and not it.statement.is_bookkeeping]
        with self._begun_again() as again:
            alike: set[str | None] = set()
            for step in telling:
                if step.change and step.change.displaces and again._has_row(step.statement.table, step.rowid):
                    raise CirclestoreError.Busy("another write has taken a key that this migration made; run it again")
                repeated = again._repeat(step)
                if step.statement.kind is not Kind.READ:
                    # A later change of rows might store the count.
                    alike = again._tables_of_a_whole_copy(repeated) if changes and step is changes[-1] else set()
                if step.is_contradicted_by(repeated) and statements.counted(step.statement) not in alike:
                    raise _read_is_stale()
        return read

    def _has_row(self, table: str | None, rowid: int | None) -> bool:
        return bool(self._query(f"SELECT 1 FROM {quoted(table or '')} WHERE rowid = ?", [rowid]))

    def _tables_of_a_whole_copy(self, step: Step) -> set[str | None]:
        """Its source and its target, if it has taken every row. An app counts those only to see that they agree."""
        source = statements.source(step.statement) if step.statement.copies else None
        if source is None or self._query(f"SELECT count(*) FROM {quoted(source)}", ()) != [(step.changes.number,)]:
            return set()
        return {source, step.statement.table}

    def _may_erase_on_a_querys_word(self) -> bool:
        """Whether it drops rows or values, or alters the schema and also writes values of the app's own."""
        changes = [it for it in self.steps if it.change and not it.statement.is_bookkeeping]
        takes = [it.statement for it in self.steps if it.statement.kind is Kind.SCHEMA and not it.statement.only_adds]
        writes_values = any(it.values or not it.statement.fills for it in changes)
        return any(writes_values or it.drops_values for it in takes)

    def _require_same_delete_actions(self) -> None:
        """Compares each run of changes, made one by one, with the migration up to there."""
        if not any(deletes(it.statement) for it in self.steps):
            return
        actions = DeleteActions(it.statement for it in self.steps)
        with self._begun_again() as again:
            steps = (it for it in self.steps if it.statement.kind is not Kind.READ)
            for kind, run in groupby(steps, lambda it: it.statement.kind):
                for step in run:
                    if kind is Kind.WRITE:
                        actions.follow(step.statement, again._query)
                    again._repeat(step)
                if kind is Kind.WRITE:
                    children = actions.children(again._query)
                    again.end_rehearsal()
                    actions.require(children, again._query)

    def _repeat(self, step: Step) -> Step:
        """Makes another migration's step."""
        statement, values = step.statement, step.values
        if statement.kind is Kind.SCHEMA:
            self.change_schema(statement)
            return step
        if step.change:
            statement, values = statements.read(" ".join(step.change.tokens + step.change.returning)), ()
        return Step.of(statement, values, self.run(statement, values))

    def _query(self, sql: str, values: Sequence[Any]) -> list[tuple[Any, ...]]:
        self.rehearse()
        return _query(self._rehearsal, sql, values)

    @contextmanager
    def _begun_again(self) -> Iterator["Migration"]:
        again = Migration(self._device, self.schema, self._idle_timeout)
        try:
            yield again
        finally:
            again.end_rehearsal()

    def _end_of_telling_reads(self) -> int:
        """Past the last read that can have decided what is changed or dropped."""
        end = after_read = 0
        for at, step in enumerate(self.steps):
            statement = step.statement
            if not (statement.kind is Kind.READ or statement.only_adds or statement.is_bookkeeping):
                end = max(end, after_read)
            # An app may keep a change only because of its count. And a key that was made rests on its being free.
            if step.is_counted or step.change and step.change.displaces:
                end = at + 1
            if step.reads:
                after_read = at + 1
        return end

    def _sync_until(self, deadline: float) -> CirclestoreError | None:
        try:
            self._device.sync(timedelta(seconds=max(deadline - time.monotonic(), 0)))
        except CirclestoreError as failure:
            return failure
        return None

    def _is_decided(self, item: str) -> bool:
        sql = "SELECT 1 FROM circlestore_outbox WHERE id = ? AND state NOT IN ('pending', 'saved')"
        return bool(self._device._sql.query(sql, [item], AS_TUPLES)[1])


def _query(transaction: Any, sql: str, values: Sequence[Any]) -> list[tuple[Any, ...]]:
    rows: list[tuple[Any, ...]] = transaction.execute(sql, values, AS_TUPLES)[1]
    return rows


def _spelt(step: Step, transaction: Any) -> Step:
    change = row_change(step.statement, step.values, step.rowid, partial(_query, transaction))
    if change.makes_keys and step.answer is not None:
        raise _keys_were_seen()
    return step._replace(change=change)


def _read_is_stale() -> CirclestoreError:
    return CirclestoreError.Busy("rows that this migration read have changed since; run it again")


def _keys_were_seen() -> CirclestoreError:
    return CirclestoreError.SqlNotAllowed(
        "this transaction is a migration, which would give its new rows other keys than it has read; "
        "give the keys, insert one row at a time, or commit first"
    )
