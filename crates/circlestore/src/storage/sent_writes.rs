//! This device's own writes and migrations that have left the outbox for the log. It keeps them for the store's
//! retention, whatever their size, so that it can send them again if a relay loses the end of that log.
//!
//! A write is **in question** from when the device learns of such a loss until it knows whether the log has the write.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, DeviceId, Position, WriteId, WritesHash,
    codec::{decode, encode},
};
use circlestore_rows::{Access, Draft, Loss, Undo};

use super::{
    Database, Item, QueuedWrite, Sql, Task, age_clock, item::Showing, outbox, parsed,
    places::Places,
};
use crate::{ItemState, Result};

/// The record of the last item that may go out although a later write is in the log.
const AGAIN_THROUGH: &str = "may be sent again through";
/// In place of a loss: the write was to be sent again, and the app has been told that it will not be.
const GIVEN_UP: &str = "given up";
/// How many old writes are forgotten at most when a new one is kept, so that its transaction stays short.
const FORGOTTEN_AT_ONCE: i64 = 1024;
/// Writes are forgotten once the first is older by this share of the retention, so that few commits pay for it.
const GRACE_SHARE: i64 = 64;

/// A kept write, without its rows.
#[derive(Clone)]
pub(crate) struct SentWrite {
    pub seq: i64,
    pub id: WriteId,
    /// The id under which the device sent it, unless that is still its id.
    pub former_author: Option<DeviceId>,
    pub write_sequence: u64,
    /// The data cursor when it was made.
    pub made_at: Position,
    /// Where it was last saved.
    pub position: Position,
    /// As in [`Item::losses_seen`].
    pub losses_seen: Vec<(Audience, u64)>,
    pub task: Task,
    /// It is never sent again, since the app may have made it anew.
    pub is_given_up: bool,
    pub loss: Option<Loss>,
}

/// Keeps an item that is about to leave the queue, if it is a write or a migration that is in the log. One that has
/// been sent again keeps all the parts that it first had.
pub(super) fn keep(
    database: &Database,
    item: &Item,
    (state, error): (ItemState, Option<&str>),
) -> Result<()> {
    if state == ItemState::Rejected && item.saved.is_none() {
        let sql = "UPDATE circlestore__sent_writes SET error = ? WHERE seq = ?";
        return database.run(sql, (GIVEN_UP, item.seq)).map(drop);
    }
    let (Some(position), Some(_)) = (item.saved, item.write_sequence) else {
        return Ok(());
    };
    if is_a_failed_copy(&item.task, state) {
        return forget_one(database, item.seq);
    }
    let sql = "INSERT INTO circlestore__sent_writes
               SELECT seq, id, write_sequence, ?2, ?3, FALSE, ?4, ?5, ?6, ?7, made_at, losses_seen, task, draft,
                 iif(kind = 'write', NULL, content)
               FROM circlestore__queue WHERE seq = ?1
               ON CONFLICT DO UPDATE SET position = ?2, noted_at = ?3, error = ?5,
                 hashes_before = unhex(hex(?7) || hex(hashes_before))";
    let row = (
        item.seq,
        position.0.cast_signed(),
        age_clock::now(database)?,
        database.progress.identity.former().len() as i64,
        error.filter(|_| state == ItemState::Lost),
        names_of(&item.task),
        Vec::from_iter(item.hashes_before.iter().flat_map(|it| it.0)),
    );
    database.run(sql, row)?;
    empty_parts_on_failed_moves(database, item)?;
    forget_some_old(database).map(drop)
}

/// A part that builds on a move which has not applied went out empty, and is kept so. What it has read of the moved
/// rows is of an audience in which the write has no part, and must not outlast that audience's purge.
fn empty_parts_on_failed_moves(database: &Database, item: &Item) -> Result<()> {
    let Task::Write(write) = &item.task else {
        return Ok(());
    };
    let unapplied = database.outbox.dependencies_of(write).map(|(_, id)| id);
    let moves = Vec::from_iter(unapplied.filter(|it| item.task.awaits_the_move(*it)));
    if moves.is_empty() {
        return Ok(());
    }
    let mut draft = draft_of(database, item.seq)?;
    for part in draft.parts.values_mut() {
        if part.after.iter().any(|it| moves.contains(it)) {
            *part = part.emptied();
            part.withdrawn_for.get_or_insert(Loss::DependsOnLostWrite);
        }
    }
    let sql = "UPDATE circlestore__sent_writes SET draft = ? WHERE seq = ?";
    database.run(sql, (draft.encode(), item.seq)).map(drop)
}

/// A move or a restore that has lost has nothing to send again. Its rows may have come from an audience in which it
/// has no part, by an earlier move that failed too, and must not outlast that audience's purge.
fn is_a_failed_copy(task: &Task, state: ItemState) -> bool {
    task.copies_rows() && state == ItemState::Lost
}

/// Keeps a write that has left the queue long ago, unless the outbox no longer has its place among the others.
pub(crate) fn keep_finished(
    database: &Database,
    (id, write_sequence): (WriteId, u64),
    (made_at, position): (Position, Position),
    task: Option<Task>,
    draft: &Draft,
) -> Result<()> {
    let task = task.unwrap_or_else(|| Task::Write(QueuedWrite::of(draft)));
    let losses_seen = Vec::from_iter(task.written().into_iter().map(|it| (it, 0_u64)));
    let sql = "INSERT OR IGNORE INTO circlestore__sent_writes
               SELECT seq, id, ?2, ?3, ?4, FALSE, ?5, iif(state = 'lost', error, NULL), ?6, x'', ?7, ?8, ?9, ?10,
                 iif(kind = 'write', NULL, content)
               FROM circlestore__finished WHERE id = ?1 AND state <> 'rejected'";
    let row = (
        id.to_string(),
        write_sequence.cast_signed(),
        position.0.cast_signed(),
        age_clock::now(database)?,
        database.progress.identity.former().len() as i64,
        names_of(&task),
        made_at.0.cast_signed(),
        encode(&(losses_seen, made_at)),
        encode(&task),
        draft.encode(),
    );
    database.run(sql, row).map(drop)
}

fn names_of(task: &Task) -> String {
    Vec::from_iter(task.written().iter().map(ToString::to_string)).join(" ")
}

/// Notes a verdict that came after its write had left the queue.
pub(super) fn note_verdict(
    database: &Database,
    id: WriteId,
    (state, error): (ItemState, Option<&str>),
) -> Result<()> {
    let sql = "SELECT seq, task FROM circlestore__sent_writes
               WHERE seq = (SELECT seq FROM circlestore__finished WHERE id = ?) AND NOT in_question";
    let kept: Vec<(i64, Vec<u8>)> = database.select(sql, [id.to_string()], |row| row.try_into())?;
    if let Some((seq, task)) = kept.first()
        && is_a_failed_copy(&decode(task)?, state)
    {
        return forget_one(database, *seq);
    }
    let sql = "UPDATE circlestore__sent_writes SET error = ?2
               WHERE seq = (SELECT seq FROM circlestore__finished WHERE id = ?1)";
    let loss = error.filter(|_| state == ItemState::Lost);
    database.run(sql, (id.to_string(), loss)).map(drop)
}

/// Forgets the writes that are older than the retention.
pub(crate) fn forget_old(database: &Database) -> Result<()> {
    while forget_some_old(database)? > 0 {}
    Ok(())
}

/// Returns how many.
fn forget_some_old(database: &Database) -> Result<usize> {
    let sql = "SELECT seq, noted_at FROM circlestore__sent_writes WHERE NOT in_question ORDER BY seq LIMIT 1";
    let first: Option<(i64, i64)> = database.select(sql, [], |row| row.try_into())?.pop();
    let Some((seq, noted_at)) = first else {
        return Ok(0);
    };
    let (now, retention) = (age_clock::now(database)?, database.rows.retention_ms()?);
    // A write that an earlier format noted by a clock that was far ahead must not hold up the others.
    let (oldest, newest) = (now - retention, now + retention);
    if (oldest - retention / GRACE_SHARE..=newest).contains(&noted_at) {
        return Ok(0);
    }
    let sql = "DELETE FROM circlestore__sent_writes
               WHERE seq < ? AND NOT in_question AND noted_at NOT BETWEEN ? AND ?";
    database.run(sql, [seq + FORGOTTEN_AT_ONCE, oldest, newest])
}

/// Erases the writes that have a part in an audience, with their other parts: those of a move hold its rows.
/// Every write can hold values of the store. Those in question stay until that is settled.
pub(super) fn erase(database: &Database, audience: Audience) -> Result<()> {
    let sql = "DELETE FROM circlestore__sent_writes
               WHERE NOT in_question AND (?1 = 'store' OR instr(audiences, ?1))";
    database.run(sql, [audience.to_string()]).map(drop)
}

/// Puts the writes after `sure` in question, and those that an earlier loss had taken, which this log may have.
/// The rows must still be those of the history that they were made in.
pub(crate) fn question(database: &Database, sure: Position) -> Result<()> {
    let sql = "SELECT seq FROM circlestore__sent_writes WHERE position > ? OR error = ?";
    let seqs = database.select(sql, (sure.0.cast_signed(), GIVEN_UP), |row| row.get(0))?;
    (seqs.into_iter()).try_for_each(|seq| question_one(database, seq).map(drop))
}

/// Puts the writes in question that had a part in a circle between two positions. Returns whether there were any.
pub(crate) fn question_in(
    database: &Database,
    audience: Audience,
    (after, before): (Position, Position),
) -> Result<bool> {
    let sql = "SELECT seq FROM circlestore__sent_writes
               WHERE position > ? AND position < ? AND instr(audiences, ?) AND NOT in_question";
    let span = (
        after.0.cast_signed(),
        before.0.cast_signed(),
        audience.to_string(),
    );
    let seqs = database.select(sql, span, |row| row.get(0))?;
    (seqs.iter()).try_for_each(|seq| question_one(database, *seq).map(drop))?;
    Ok(!seqs.is_empty())
}

/// The writes were saved in a log that is gone, and are in question at any resume.
pub(crate) fn forget_positions(database: &Database) -> Result<()> {
    let sql = "UPDATE circlestore__sent_writes SET position = ?";
    (database.run(sql, [Position::HIGHEST.0.cast_signed()])).map(drop)
}

/// Puts one write in question, and words its content for the outbox while its schema is there. Returns
/// whether it is kept.
pub(crate) fn question_one(database: &Database, seq: i64) -> Result<bool> {
    let content = database.rows.describe(&draft_of(database, seq)?);
    let sql =
        "UPDATE circlestore__sent_writes SET in_question = TRUE, content = coalesce(content, ?)
               WHERE seq = ?";
    Ok(database.run(sql, (content, seq))? > 0)
}

/// Lets the items up to `seq` go out although later writes may be in the log.
pub(crate) fn let_go_again(database: &Database, seq: i64) -> Result<()> {
    database.put(AGAIN_THROUGH, &seq)
}

pub(super) fn may_go_again(database: &Database, item: &Item) -> bool {
    let through = database.get(AGAIN_THROUGH);
    through.is_ok_and(|it: Option<i64>| Some(item.seq) <= it)
}

/// Where the latest writes are in the log, once for each of their audiences.
pub(crate) fn latest_places(
    database: &Database,
    count: usize,
) -> Result<Vec<(Position, Audience)>> {
    let sql = "SELECT position, audiences FROM circlestore__sent_writes ORDER BY seq DESC LIMIT ?";
    let writes: Vec<(i64, String)> = database.select(sql, [count as i64], |row| row.try_into())?;
    let places = writes.iter().flat_map(|(position, audiences)| {
        let position = Position(position.cast_unsigned());
        (audiences.split(' ')).filter_map(move |it| Some((position, it.parse().ok()?)))
    });
    Ok(places.collect())
}

pub(crate) fn is_in_question(database: &Database, id: WriteId) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__sent_writes WHERE in_question AND id = ?";
    Ok(!database
        .select(sql, [id.to_string()], |_| Ok(()))?
        .is_empty())
}

/// The writes in question, in the order in which they were made.
pub(crate) fn in_question(database: &Database) -> Result<Vec<SentWrite>> {
    let sql =
        "SELECT seq, id, write_sequence, made_at, former_ids, error, task, position, losses_seen
               FROM circlestore__sent_writes WHERE in_question ORDER BY seq";
    let former = database.progress.identity.former();
    let read = database.select(sql, [], |row| {
        let error: Option<String> = row.get(5)?;
        let (seq, id, ids) = (row.get(0)?, parsed(row, 1)?, row.get::<_, u32>(4)?);
        let [write_sequence, made_at, position] =
            [row.get(2)?, row.get(3)?, row.get(7)?].map(i64::cast_unsigned);
        let task = decode(row.get_ref(6)?.as_blob()?);
        let seen = decode::<(_, Position)>(row.get_ref(8)?.as_blob()?);
        let decoded = task.and_then(|task| Ok((task, seen?.0)));
        Ok(decoded.map(|(task, losses_seen)| SentWrite {
            seq,
            id,
            former_author: former.get(ids as usize).copied(),
            write_sequence,
            made_at: Position(made_at),
            position: Position(position),
            losses_seen,
            task,
            is_given_up: error.as_deref() == Some(GIVEN_UP),
            loss: error.as_deref().and_then(Loss::named),
        }))
    })?;
    Ok(read.into_iter().collect::<Result<_, _>>()?)
}

/// The kept writes to an audience by their `seq`, each with its id and its [`Item::hashes_before`].
pub(crate) fn with_hashes_before(
    database: &Database,
    audience: Audience,
) -> Result<BTreeMap<i64, (WriteId, Vec<WritesHash>)>> {
    let sql =
        "SELECT seq, id, hashes_before FROM circlestore__sent_writes WHERE instr(audiences, ?)";
    let writes = database.select(sql, [audience.to_string()], |row| {
        let (hashes, _) = row.get_ref(2)?.as_blob()?.as_chunks();
        let hashes = hashes.iter().copied().map(WritesHash).collect();
        Ok((row.get(0)?, (parsed(row, 1)?, hashes)))
    })?;
    Ok(writes.into_iter().collect())
}

/// The id of the item with this `seq`, if the outbox shows it as applied and it is no longer kept.
pub(crate) fn applied_and_forgotten(database: &Database, seq: i64) -> Result<Option<WriteId>> {
    let sql = "SELECT id FROM circlestore__finished WHERE seq = ?1 AND state = 'applied'
               AND NOT EXISTS (SELECT 1 FROM circlestore__sent_writes WHERE seq = ?1)";
    Ok(database.select(sql, [seq], |row| parsed(row, 0))?.pop())
}

/// A kept write's changes.
pub(crate) fn draft_of(database: &Database, seq: i64) -> Result<Draft> {
    let sql = "SELECT draft FROM circlestore__sent_writes WHERE seq = ? AND length(draft) > 0";
    let bytes: Option<Vec<u8>> = database.select(sql, [seq], |row| row.get(0))?.pop();
    Ok(bytes.map_or(Ok(Draft::default()), |it| Draft::decode(&it))?)
}

/// Notes that a write is no longer in question, and is not after `position`.
pub(crate) fn settle(database: &Database, write: &SentWrite, position: Position) -> Result<()> {
    let sql = "UPDATE circlestore__sent_writes SET in_question = FALSE, position = ? WHERE seq = ?";
    database
        .run(sql, [position.0.cast_signed(), write.seq])
        .map(drop)
}

/// Forgets a write that can never be sent again.
pub(crate) fn forget(database: &Database, write: &SentWrite) -> Result<()> {
    forget_one(database, write.seq)
}

fn forget_one(database: &Database, seq: i64) -> Result<()> {
    let sql = "DELETE FROM circlestore__sent_writes WHERE seq = ?";
    database.run(sql, [seq]).map(drop)
}

/// Queues these parts of each write again, in the write's first place. One that had lost goes out withdrawn.
/// Tentative writes must be undone, and stay so.
pub(crate) fn queue_again(
    database: &mut Database,
    writes: &[(SentWrite, BTreeSet<Audience>)],
    shared: Position,
) -> Result<()> {
    for (write, missing) in writes {
        let (mut task, mut columns) = (write.task.clone(), <[Vec<u8>; 4]>::default());
        if task.is_write() {
            let mut draft = draft_of(database, write.seq)?;
            draft.parts.retain(|audience, _| missing.contains(audience));
            for part in draft.parts.values_mut() {
                part.withdrawn_for = part.withdrawn_for.or(write.loss);
            }
            let mut queued = QueuedWrite::of(&draft);
            if write.loss.is_some() {
                queued.doom();
            }
            task = Task::Write(queued);
            let footprint = encode(&Vec::<Access>::new());
            let undo = encode(&Undo::default());
            columns = [encode(&draft.inserted), footprint, undo, draft.encode()];
        }
        let [inserted, footprint, undo, draft] = columns;
        // After a second loss it may still be queued from the first, with fewer parts.
        let sql = "REPLACE INTO circlestore__queue (seq, id, write_sequence, kind, saved, may_be_signed, over_budget,
                     made_at, losses_seen, task, showing, inserted, footprint, undo, draft, content)
                   SELECT seq, id, write_sequence, ?2, zeroblob(9), TRUE, FALSE,
                     min(made_at, ?3), losses_seen, ?4, ?5, ?6, ?7, ?8, ?9, content
                   FROM circlestore__sent_writes WHERE seq = ?1";
        let row = (
            write.seq,
            task.kind(),
            shared.min(Position::HIGHEST).0.cast_signed(),
            encode(&task),
            encode(&Showing::default()),
            inserted,
            footprint,
            undo,
            draft,
        );
        database.run(sql, row)?;
        let finished = "DELETE FROM circlestore__finished WHERE seq = ?";
        database.run(finished, [write.seq])?;
        let unapplied = "DELETE FROM circlestore__unapplied WHERE id = ?";
        database.run(unapplied, [write.id.to_string()])?;
        database.awaited().stop_awaiting(write.id)?;
        Places(database.connection()).forget_parts(write.seq, |it| missing.contains(it))?;
        settle(database, write, write.position)?;
    }
    database.put(outbox::LAST_SEQ, &database.outbox.last_seq())?;
    database.outbox.note_change();
    outbox::load_outbox(database)?;
    database.overlay.note_all_off();
    Ok(())
}
