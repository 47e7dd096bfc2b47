//! The outbox: this device's writes and roster changes, unsealed, from `pending` to their outcome. They are kept
//! in the order in which they were made, and sent by [lanes](super::lanes).

use std::collections::{BTreeMap, VecDeque};

use circlestore_protocol::{
    Audience, CircleId, Position, Rosters, WriteId, WritesHash,
    codec::{decode, encode},
};
use circlestore_rows::{Access, Dependencies, Draft, Loss, OpenedPart, Tentative, Undo};
use rusqlite::Connection;

use super::{
    Database, Item, Sql, Task,
    cancelled_adds::{self, ShutOut},
    identity,
    item::{QueuedWrite, Showing},
    lanes::{Lane, Lanes, Owner, Turn},
    later_writes,
    overlay::{Overlay, stored},
    parsed,
    places::Places,
    questioned, rebase, reopenings, retries, sent_writes, stored_undo, traces,
    unapplied::Unapplied,
};
use crate::{Event, ItemState, OutboxItem, Result};

/// How many items an applied one outlives. Lost and rejected ones stay until they are dismissed.
const APPLIED_KEPT: i64 = 10_000;

/// The name of the record that keeps the highest `seq`, which may be in no table after a dismissal.
pub(super) const LAST_SEQ: &str = "last seq";

/// The name of the record that [`note_change_shown`] keeps.
const LATEST_CHANGE: &str = "latest roster change shown";

/// SQL for the content that an item keeps once its state is the parameter `?1`. An applied write is in
/// the rows, and an applied migration in the schema, so neither is kept twice.
const KEPT_CONTENT: &str = "CASE WHEN ?1 <> 'applied' THEN content
    WHEN kind = 'write' THEN '[]' WHEN kind = 'migrate' THEN '{}' ELSE content END";

/// The items with no outcome yet, as the table has them.
#[derive(Clone, Default)]
pub(crate) struct Outbox {
    items: VecDeque<Item>,
    seqs: BTreeMap<WriteId, i64>,
    lanes: Lanes,
    last_seq: i64,
    /// No item has a higher one.
    last_write_sequence: u64,
    /// The sum of the sizes of the writes' footprints.
    accesses: usize,
    unapplied: Unapplied,
    /// The rows that the shown writes insert, and some that finished ones did. Built when a commit
    /// first needs it.
    dependencies: Option<Dependencies>,
    /// How many items have finished since `dependencies` was built.
    finished_since: usize,
    /// Whether the open transaction has changed the items, which a rollback must then read again.
    changed: bool,
}

impl Outbox {
    pub fn items(&self) -> &VecDeque<Item> {
        &self.items
    }

    /// A lane's items whose `seq` is above `after`, saved or not.
    pub fn lane(&self, lane: Lane, after: i64) -> impl Iterator<Item = &Item> + Clone {
        (self.lanes.after(lane, after)).filter_map(|seq| self.item_at(seq))
    }

    /// Those of them that are not saved.
    pub fn pending(&self, lane: Lane, after: i64) -> impl Iterator<Item = &Item> + Clone {
        self.lane(lane, after).filter(|it| it.saved.is_none())
    }

    #[cfg(feature = "native")]
    pub fn has_ever_had_items(&self) -> bool {
        self.last_seq > 0
    }

    /// The `seq` of the latest item, whether or not it is still queued.
    pub fn last_seq(&self) -> i64 {
        self.last_seq
    }

    fn next_seq(&self) -> i64 {
        self.last_seq + 1
    }

    pub(super) fn has_changed(&self) -> bool {
        self.changed
    }

    pub(super) fn note_change(&mut self) {
        self.changed = true;
    }

    /// Has the next commit find again which rows the shown writes insert.
    pub(super) fn forget_dependencies(&mut self) {
        self.dependencies = None;
    }

    pub(super) fn committed(&mut self) {
        self.changed = false;
    }

    pub fn item(&self, id: WriteId) -> Option<&Item> {
        self.index_of(id).map(|index| &self.items[index])
    }

    pub fn index_of(&self, id: WriteId) -> Option<usize> {
        self.index_at(*self.seqs.get(&id)?)
    }

    pub fn item_at(&self, seq: i64) -> Option<&Item> {
        self.index_at(seq).map(|index| &self.items[index])
    }

    pub(super) fn item_after(&self, seq: i64) -> Option<&Item> {
        self.items
            .get(self.items.partition_point(|item| item.seq <= seq))
    }

    fn index_at(&self, seq: i64) -> Option<usize> {
        // Items mostly end in order, so the later ones are usually numbered without a gap.
        let from_back = usize::try_from(self.items.back()?.seq - seq).ok()?;
        let guess = (self.items.len() - 1).checked_sub(from_back);
        if let Some(index) = guess.filter(|it| self.items[*it].seq == seq) {
            return Some(index);
        }
        self.items.binary_search_by_key(&seq, |item| item.seq).ok()
    }

    /// About how many rows and values the undecided writes use, which is what it costs to take them
    /// all off.
    pub fn accesses(&self) -> usize {
        self.accesses
    }

    /// The earlier writes that a write still names, each with the audience of the part that does.
    pub fn dependencies_of(
        &self,
        write: &QueuedWrite,
    ) -> impl Iterator<Item = (Audience, WriteId)> {
        let named = write.named().iter().copied();
        named.filter(|(_, id)| !self.has_applied(*id))
    }

    /// The queued writes that name an earlier write for which `is_wanted` holds.
    pub fn dependents(&self, is_wanted: impl Fn(WriteId) -> bool) -> Vec<WriteId> {
        let depends = |item: &&Item| match &item.task {
            Task::Write(write) => {
                (write.named().iter()).any(|(_, id)| is_wanted(*id) && !self.has_applied(*id))
            }
            Task::Migrate(_) | Task::Change(_) | Task::Code(_) => false,
        };
        self.items.iter().filter(depends).map(|it| it.id).collect()
    }

    /// Whether a write that a queued one names has lost, or would lose as things stand.
    pub(super) fn does_not_hold(&self, id: WriteId) -> bool {
        match self.item(id) {
            Some(item) => !item.showing.is_shown(),
            None => self.unapplied.has_lost(id),
        }
    }

    /// Whether a write that a queued one names has applied, and so need be named no longer.
    fn has_applied(&self, id: WriteId) -> bool {
        !self.seqs.contains_key(&id) && !self.unapplied.contains(id)
    }

    fn add(&mut self, mut item: Item, owner: Option<Owner>) {
        item.turn = self.lanes.add((item.seq, item.id), &item.task, owner);
        self.last_seq = item.seq;
        self.last_write_sequence = self
            .last_write_sequence
            .max(item.write_sequence.unwrap_or(0));
        self.accesses += item.showing.accesses();
        self.seqs.insert(item.id, item.seq);
        self.items.push_back(item);
    }

    fn remove(&mut self, id: WriteId) -> Option<Item> {
        let index = self.index_of(id)?;
        let item = self.items.remove(index)?;
        self.changed = true;
        self.seqs.remove(&id);
        self.lanes.remove(item.seq, item.turn);
        self.accesses -= item.showing.accesses();
        self.finished_since += 1;
        // A write that finishes out of turn may have replaced an earlier one as a row's inserter.
        let is_out_of_turn =
            item.task.is_write() && self.items.range(..index).any(|it| it.task.is_write());
        if is_out_of_turn || self.finished_since > self.items.len() {
            self.dependencies = None;
        }
        Some(item)
    }

    /// Whether the queue has a write to the circle that is in the log.
    pub fn awaits_verdict_in(&self, circle: CircleId) -> bool {
        let mut saved = self.items().iter().filter(|item| item.saved.is_some());
        saved.any(|item| item.task.written().contains(&circle.into()))
    }

    /// Whether the outbox has given this sequence number to a write with another id.
    pub(super) fn has_another_write_as(&self, sequence: u64, id: WriteId) -> bool {
        self.writes()
            .find(|(_, own)| *own >= sequence)
            .is_some_and(|(item, own)| own == sequence && item.id != id)
    }

    /// The queued writes and migrations, with their sequence numbers.
    pub(super) fn writes(&self) -> impl DoubleEndedIterator<Item = (&Item, u64)> {
        self.items()
            .iter()
            .filter_map(|item| Some((item, item.write_sequence?)))
    }
}

/// The column `saved`. It has one size with and without a position, so that SQLite changes it in
/// place and does not write the item's large columns again.
fn saved_bytes(saved: Option<Position>) -> [u8; 9] {
    let mut bytes = [u8::from(saved.is_some()); 9];
    bytes[1..].copy_from_slice(&saved.unwrap_or_default().0.to_be_bytes());
    bytes
}

fn saved_from([is_saved, position @ ..]: [u8; 9]) -> Option<Position> {
    (is_saved != 0).then(|| Position(u64::from_be_bytes(position)))
}

/// The columns of a write that are not kept in memory, encoded. They are empty for another item.
#[derive(Default)]
struct WriteColumns {
    inserted: Vec<u8>,
    footprint: Vec<u8>,
    undo: Vec<u8>,
    draft: Vec<u8>,
}

/// It takes a moment to derive the device's id, which only a roster change needs.
fn owner_for(database: &Database, task: &Task) -> Result<Option<Owner>> {
    if !task.is_roster_change() {
        return Ok(None);
    }
    Ok(database.settings()?.map(|settings| {
        let device = settings.seed.identity().id();
        Owner {
            user: database.progress.user,
            device,
            creator: database.progress.identity.first_id(device),
        }
    }))
}

pub(super) fn load_outbox(database: &mut Database) -> Result<()> {
    let mut outbox = Outbox {
        unapplied: Unapplied::load(database.rows.connection())?,
        changed: database.outbox.changed,
        ..Outbox::default()
    };
    let sql = "SELECT seq, id, saved, made_at, task, showing, write_sequence, losses_seen, may_be_signed \
               FROM circlestore__queue ORDER BY seq";
    let mut select = database.rows.connection().prepare_cached(sql)?;
    let mut rows = select.query([])?;
    let mut owner = None;
    while let Some(row) = rows.next()? {
        let (losses_seen, rosters_seen) = decode(&row.get::<_, Vec<u8>>(7)?)?;
        let item = Item {
            seq: row.get(0)?,
            id: parsed(row, 1)?,
            saved: saved_from(row.get(2)?),
            made_at: Position(row.get::<_, i64>(3)?.cast_unsigned()),
            task: decode(&row.get::<_, Vec<u8>>(4)?)?,
            turn: Turn::default(),
            showing: decode(&row.get::<_, Vec<u8>>(5)?)?,
            write_sequence: row.get::<_, Option<i64>>(6)?.map(i64::cast_unsigned),
            losses_seen,
            rosters_seen,
            may_be_signed: row.get(8)?,
            hashes_before: Vec::new(),
        };
        if owner.is_none() {
            owner = owner_for(database, &item.task)?;
        }
        outbox.add(item, owner);
    }
    let finished = database.select(
        "SELECT coalesce(max(seq), 0) FROM circlestore__finished",
        [],
        |row| row.get(0),
    )?;
    let highest = finished.into_iter().chain(database.get(LAST_SEQ)?);
    outbox.last_seq = highest.fold(outbox.last_seq, i64::max);
    // A rejected item may be the last to have been given a sequence number, and not be passed.
    let rejected = database.select(
        "SELECT coalesce(max(write_sequence), 0) FROM circlestore__rejected",
        [],
        |row| row.get(0).map(i64::cast_unsigned),
    )?;
    outbox.last_write_sequence = rejected
        .into_iter()
        .fold(outbox.last_write_sequence, u64::max);
    (database.outbox, database.overlay) = (outbox, Overlay::default());
    Ok(())
}

/// Reads a queued write's changes. Its parts name only the earlier writes that have not applied.
pub(crate) fn draft_of(database: &Database, item: &Item) -> Result<Draft> {
    let sql = "SELECT draft FROM circlestore__queue WHERE seq = ?";
    let mut select = database.rows.connection().prepare_cached(sql)?;
    let mut draft = Draft::decode(&select.query_row([item.seq], |row| row.get::<_, Vec<u8>>(0))?)?;
    for part in draft.parts.values_mut() {
        part.strike_out(|id| database.outbox.has_applied(id));
    }
    Ok(draft)
}

/// Names, in each part of a new write, the undecided writes whose inserted rows it edits or
/// references, and those that have changed what it assumes.
pub(crate) fn name_dependencies(database: &mut Database, draft: &mut Draft) -> Result<()> {
    if database.outbox.dependencies.is_none() && draft.uses_rows() {
        let mut dependencies = Dependencies::default();
        for item in database
            .outbox
            .items
            .iter()
            .filter(|it| it.showing.is_shown())
        {
            let inserted = stored(database.rows.connection(), "inserted", item.seq)?;
            dependencies.note(item.id, &inserted);
        }
        (database.outbox.dependencies, database.outbox.finished_since) = (Some(dependencies), 0);
    }
    if let Some(dependencies) = &database.outbox.dependencies {
        dependencies.fill(draft);
        let movers = dependencies.movers_in_circles(draft).into_iter();
        let circle_of = |id| {
            database
                .outbox
                .item(id)?
                .task
                .written()
                .into_iter()
                .find(|it| it.circle().is_some())
        };
        draft.awaited = movers.filter_map(|id| Some((circle_of(id)?, id))).collect();
        for (circle, id) in &draft.awaited {
            if let Some(part) = draft.parts.get_mut(circle)
                && let Err(place) = part.after.binary_search(id)
            {
                part.after.insert(place, *id);
            }
        }
    }
    if draft.has_assumptions() {
        for item in (database.outbox.items.iter()).filter(|it| it.showing.is_shown()) {
            let footprint: Vec<Access> = stored(database.rows.connection(), "footprint", item.seq)?;
            draft.name_if_relied_on(item.id, &item.task.written(), &footprint);
            if draft.passes_over_a_row_in(&footprint) {
                let shown = stored_undo::load(database.rows.connection(), item.seq)?;
                let inserted = database.rows.undo_planner().rows_inserted_by(&shown);
                draft.name_if_passed_over(item.id, &item.task.written(), &inserted);
            }
        }
    }
    for part in draft.parts.values_mut() {
        part.after
            .retain(|id| database.outbox.seqs.contains_key(id));
    }
    let named = Vec::from_iter(draft.parts.values().flat_map(|it| it.after.clone()));
    for item in named.into_iter().filter_map(|id| database.outbox.item(id)) {
        if item.task.copies_rows()
            && item.task.written().len() > 1
            && draft_of(database, item)?.is_a_move()
        {
            draft.awaited.push((Draft::AWAITED_MOVE, item.id));
        }
    }
    Ok(())
}

/// Queues an item that is not a write.
pub(crate) fn push(database: &mut Database, id: WriteId, task: Task, content: &str) -> Result<()> {
    push_item(
        database,
        id,
        task,
        Showing::default(),
        WriteColumns::default(),
        content,
    )
}

/// Queues a write that has just been applied on top of the others.
pub(super) fn push_applied(
    database: &mut Database,
    id: WriteId,
    draft: &Draft,
    applied: &Tentative,
    content: String,
) -> Result<()> {
    let seq = database.outbox.next_seq();
    let columns = WriteColumns {
        inserted: encode(&draft.inserted),
        footprint: encode(&applied.footprint),
        undo: stored_undo::store(database.connection(), seq, &applied.undo)?,
        draft: draft.encode(),
    };
    let task = Task::Write(QueuedWrite::of(draft));
    if !database.old_app.is_old_copy {
        super::file_store::mentions::note_write(database, seq, &task, draft)?;
    }
    push_item(database, id, task, Showing::of(applied), columns, content)?;
    if let Some(dependencies) = &mut database.outbox.dependencies {
        dependencies.note(id, &draft.inserted);
    }
    Ok(())
}

/// Queues a write that has done what is `shown` in the old copy, and is off here. [`put_writes_back`] must follow in the same
/// transaction, and converts it.
pub(super) fn push_late(
    database: &mut Database,
    id: WriteId,
    draft: &Draft,
    shown: &Undo,
    content: String,
) -> Result<()> {
    let seq = database.outbox.next_seq();
    let columns = WriteColumns {
        inserted: encode(&draft.inserted),
        footprint: encode(&Vec::<Access>::new()),
        undo: stored_undo::store(database.connection(), seq, shown)?,
        draft: draft.encode(),
    };
    let task = Task::Write(QueuedWrite::of(draft));
    super::file_store::mentions::note_write(database, seq, &task, draft)?;
    push_item(database, id, task, Showing::default(), columns, content)?;
    database.overlay.note_off(seq);
    Ok(())
}

/// Takes a write out of an old copy's queue. Its rows stay if it has applied, so it must then be on. [`put_writes_back`] must follow in the same
/// transaction.
pub(super) fn end_in_old_copy(copy: &mut Database, id: WriteId, state: ItemState) -> Result<()> {
    let Some(seq) = copy.outbox.item(id).map(|it| it.seq) else {
        return Ok(());
    };
    match state {
        ItemState::Applied => copy.overlay.note_confirmed(seq),
        _ => rebase::take_write_off(copy, id)?,
    }
    copy.outbox.remove(id);
    copy.run("DELETE FROM circlestore__queue WHERE seq = ?", [seq])?;
    stored_undo::forget(copy.connection(), seq)?;
    copy.put(LAST_SEQ, &copy.outbox.last_seq)?;
    let (connection, outbox) = (copy.rows.connection(), &mut copy.outbox);
    (outbox.unapplied).note(connection, id, state, outbox.last_seq)?;
    (outbox.unapplied).prune(connection, outbox.items.front().map(|it| it.seq))?;
    match state {
        ItemState::Applied => Ok(()),
        _ => rebase::take_dependents_off(copy, id),
    }
}

fn push_item(
    database: &mut Database,
    id: WriteId,
    task: Task,
    showing: Showing,
    columns: WriteColumns,
    content: impl rusqlite::ToSql,
) -> Result<()> {
    let (seq, made_at) = (database.outbox.next_seq(), database.rows_position()?);
    // A copy of the device tells by these times which of its writes no other copy has. With one out
    // of order it could send a write twice.
    if !database.is_latest(id) {
        return Err(circlestore_rows::Error::Damaged("order of the outbox's ids").into());
    }
    let write_sequence =
        (!task.is_roster_change()).then(|| last_write_sequence(database).saturating_add(1));
    // Recording this with the write spares a connected device a second wait for the disk before
    // it sends.
    let may_be_signed = database.sender.strong_count() > 0;
    let mut losses_seen = Vec::new();
    for audience in task.written() {
        losses_seen.push((audience, database.rows.losses().losses_seen(audience)?));
    }
    let latest_change = database.get(LATEST_CHANGE)?.unwrap_or_default();
    let rosters_seen = database.progress.roster.position.max(latest_change);
    database.run(
        "INSERT INTO circlestore__queue VALUES (?, ?, ?, ?, ?, ?, 0, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        (
            seq,
            id.to_string(),
            write_sequence.map(u64::cast_signed),
            task.kind(),
            saved_bytes(None),
            may_be_signed,
            made_at.0 as i64,
            encode(&(&losses_seen, rosters_seen)),
            encode(&task),
            encode(&showing),
            columns.inserted,
            columns.footprint,
            columns.undo,
            columns.draft,
            content,
        ),
    )?;
    database.outbox.changed = true;
    let owner = owner_for(database, &task)?;
    let item = Item {
        seq,
        id,
        write_sequence,
        task,
        turn: Turn::default(),
        made_at,
        losses_seen,
        rosters_seen,
        saved: None,
        showing,
        may_be_signed,
        hashes_before: Vec::new(),
    };
    database.outbox.add(item, owner);
    Ok(())
}

/// Changes what a queued item asks for, in a way that leaves its turn as it is.
pub(super) fn edit_task(
    database: &mut Database,
    seq: i64,
    edit: impl FnOnce(&mut Task),
) -> Result<()> {
    let Some(index) = database.outbox.index_at(seq) else {
        return Ok(());
    };
    database.outbox.changed = true;
    edit(&mut database.outbox.items[index].task);
    let row = (encode(&database.outbox.items[index].task), seq);
    let sql = "UPDATE circlestore__queue SET task = ? WHERE seq = ?";
    database.run(sql, row).map(drop)
}

/// Stores what has come of applying a write again, or that it could not be tried. Returns
/// whether it is shown.
pub(super) fn store_outcome(
    database: &mut Database,
    seq: i64,
    applied: Option<&Tentative>,
) -> Result<bool> {
    let (showing, untried) = (
        applied.map(Showing::of).unwrap_or_default(),
        Undo::default(),
    );
    let (footprint, undo) = applied.map_or((&[][..], &untried), |it| (&it.footprint, &it.undo));
    let undo = stored_undo::store(database.connection(), seq, undo)?;
    database.run(
        "UPDATE circlestore__queue SET showing = ?1, footprint = ?2, undo = ?3 \
         WHERE seq = ?4 AND (showing, footprint, undo) <> (?1, ?2, ?3)",
        (encode(&showing), encode(&footprint), undo, seq),
    )?;
    let (outbox, is_shown) = (&mut database.outbox, showing.is_shown());
    if let Some(index) = outbox.index_at(seq) {
        outbox.accesses += showing.accesses();
        let old = std::mem::replace(&mut outbox.items[index].showing, showing);
        outbox.accesses -= old.accesses();
        if old.is_shown() != is_shown {
            outbox.dependencies = None;
        }
    }
    Ok(is_shown)
}

/// The sequence number of the latest write that was made here.
pub(crate) fn last_write_sequence(database: &Database) -> u64 {
    database
        .outbox
        .last_write_sequence
        .max(database.progress.write_sequence)
}

/// Notes that no write with this sequence number, or a lower one, can still enter the log.
pub(crate) fn pass_write_sequence(database: &mut Database, sequence: Option<u64>) {
    database.progress.write_sequence = database.progress.write_sequence.max(sequence.unwrap_or(0));
}

/// Whether a later write of this outbox is in the log, and this one is not. That happens to a
/// restored backup with a write that its device went on to reject.
pub(crate) fn is_passed(database: &Database, item: &Item) -> bool {
    item.saved.is_none()
        && item
            .write_sequence
            .is_some_and(|it| it <= database.progress.write_sequence)
        && !sent_writes::may_go_again(database, item)
}

/// Makes the items that were saved after `sure` pending again, and returns them. The positions after `shared` may
/// mean other entries now, so no item has seen them.
pub(crate) fn forget_receipts_after(
    database: &mut Database,
    sure: Position,
    shared: Position,
) -> Result<Vec<WriteId>> {
    database.forget(LATEST_CHANGE)?;
    database.outbox.changed = true;
    let mut forgotten = Vec::new();
    for item in &mut database.outbox.items {
        forgotten.extend(item.saved.take_if(|it| *it > sure).map(|_| item.id));
        item.made_at = item.made_at.min(shared);
        item.rosters_seen = item.rosters_seen.min(shared);
        let sql =
            "UPDATE circlestore__queue SET saved = ?, made_at = ?, losses_seen = ? WHERE seq = ?";
        let row = (
            saved_bytes(item.saved),
            item.made_at.0.cast_signed(),
            encode(&(&item.losses_seen, item.rosters_seen)),
            item.seq,
        );
        database.rows.connection().run(sql, row)?;
    }
    Ok(forgotten)
}

/// Makes the saved items pending again, since they were saved in a log that the device has left.
/// `made_at` is the position in the new log from which a removal rejects them.
pub(crate) fn forget_receipts(database: &mut Database, made_at: Position) -> Result<()> {
    let first_saved = database
        .outbox
        .writes()
        .find(|(item, _)| item.saved.is_some());
    if let Some((_, sequence)) = first_saved {
        database.progress.write_sequence = database.progress.write_sequence.min(sequence - 1);
    }
    database.forget(LATEST_CHANGE)?;
    database.outbox.changed = true;
    for item in &mut database.outbox.items {
        (item.saved, item.made_at, item.rosters_seen) = (None, made_at, made_at);
        item.losses_seen.iter_mut().for_each(|(_, seen)| *seen = 0);
        let sql =
            "UPDATE circlestore__queue SET saved = ?, made_at = ?, losses_seen = ? WHERE seq = ?";
        let row = (
            saved_bytes(None),
            made_at.0.cast_signed(),
            encode(&(&item.losses_seen, item.rosters_seen)),
            item.seq,
        );
        database.rows.connection().run(sql, row)?;
    }
    Ok(())
}

/// The app may act on a roster change at once, although the roster cursor passes it only when the relay
/// says that the rosters are complete.
pub(crate) fn note_change_shown(database: &Database, position: Position) -> Result<()> {
    if position > database.progress.roster.position
        && Some(position) > database.get(LATEST_CHANGE)?
    {
        database.put(LATEST_CHANGE, &position)?;
    }
    Ok(())
}

/// Sets [`Item::may_be_signed`] for every queued item.
pub(crate) fn set_may_be_signed(database: &mut Database, may_be_signed: bool) -> Result<()> {
    database.outbox.changed = true;
    for item in &mut database.outbox.items {
        item.may_be_signed = may_be_signed;
    }
    let sql = "UPDATE circlestore__queue SET may_be_signed = ?1 WHERE may_be_signed <> ?1";
    database.run(sql, [may_be_signed]).map(drop)
}

/// Adds to [`Item::hashes_before`].
pub(crate) fn note_hash_before(database: &mut Database, seq: i64, hash: WritesHash) {
    if let Some(index) = database.outbox.index_at(seq) {
        database.outbox.items[index].hashes_before.push(hash);
    }
}

/// Gives an item the error [`OutboxItem::OVER_BUDGET`] for as long as it is pending.
pub(crate) fn mark_over_budget(connection: &Connection, item: &Item) -> Result<Option<Event>> {
    let sql = "UPDATE circlestore__queue SET over_budget = 1 WHERE seq = ? AND saved < x'01' AND NOT over_budget";
    let event = Event::Outbox {
        id: item.id,
        state: ItemState::Pending,
        error: Some(OutboxItem::OVER_BUDGET),
    };
    Ok((connection.run(sql, [item.seq])? > 0).then_some(event))
}

/// Whether a pending item has the error [`OutboxItem::OVER_BUDGET`].
pub(crate) fn is_over_budget(database: &Database) -> Result<bool> {
    // The others wait behind the first of their lane, so a long queue need not be read.
    let firsts = [Lane::Changes, Lane::Writes].map(|it| database.outbox.pending(it, 0).next());
    let urgent = database.outbox.pending(Lane::Urgent, 0);
    for item in firsts.into_iter().flatten().chain(urgent) {
        let sql = "SELECT 1 FROM circlestore__queue WHERE seq = ? AND over_budget";
        if !database.select(sql, [item.seq], |_| Ok(()))?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Notes that the item, if this device has it, is in the log.
pub(crate) fn mark_saved(
    database: &mut Database,
    id: WriteId,
    position: Position,
) -> Result<Option<Event>> {
    let Some(item) = database
        .outbox
        .index_of(id)
        .map(|index| &mut database.outbox.items[index])
    else {
        return Ok(None);
    };
    if item.saved.replace(position).is_some() {
        return Ok(None);
    }
    let (seq, write_sequence) = (item.seq, item.write_sequence);
    pass_write_sequence(database, write_sequence);
    identity::forget_rejected_before(database.connection(), write_sequence)?;
    database.outbox.changed = true;
    database.run(
        "UPDATE circlestore__queue SET saved = ? WHERE seq = ?",
        (saved_bytes(Some(position)), seq),
    )?;
    Ok(Some(Event::Outbox {
        id,
        state: ItemState::Saved,
        error: None,
    }))
}

/// A receipt's position is only a relay's word. The one at which this device has read the entry
/// replaces it.
pub(crate) fn correct_saved(
    database: &mut Database,
    id: WriteId,
    position: Position,
) -> Result<()> {
    let item = database
        .outbox
        .index_of(id)
        .map(|index| &mut database.outbox.items[index]);
    let Some(item) = item.filter(|item| item.saved.is_some_and(|saved| saved != position)) else {
        return Ok(());
    };
    item.saved = Some(position);
    let row = (saved_bytes(item.saved), item.seq);
    database.outbox.changed = true;
    database
        .run("UPDATE circlestore__queue SET saved = ? WHERE seq = ?", row)
        .map(drop)
}

/// Records an item's outcome, and takes a write off if it is on. [`put_writes_back`] must
/// follow in the same transaction.
///
/// An item that has one already can get another when its circle is replayed: it may have been
/// waiting for that. It never goes back to `saved`, since a circle that has been left is not
/// replayed with the store. Nor does doubt ever take the place of a verdict, or one part's verdict complete a write.
pub(crate) fn finish_item(
    database: &mut Database,
    id: WriteId,
    state: ItemState,
    error: Option<&'static str>,
) -> Result<Option<Event>> {
    let is_in_doubt = error == Some(Loss::DeviceCopied.name());
    let of_last_parts = (state, error);
    let (state, error) = questioned::outcome_of_whole(database, id, state, error)?;
    let event = Event::Outbox {
        id,
        state: state.shown_with(error),
        error,
    };
    if state != ItemState::Rejected || is_in_doubt {
        cancel_adds_before(database, id)?;
    }
    let did_not_hold = database.outbox.does_not_hold(id);
    rebase::take_write_off(database, id)?;
    let (is_new, is_named) = match database.outbox.remove(id) {
        Some(item) => {
            sent_writes::keep(database, &item, of_last_parts)?;
            move_to_finished(database, &item, state, error)?;
            (true, item.task.is_write())
        }
        None => {
            let sql = format!(
                "UPDATE circlestore__finished SET state = ?1, error = ?2, content = {KEPT_CONTENT}
                 WHERE id = ?3 AND (?1 <> 'saved' OR ?4 AND error IS NULL)
                   AND iif(?4, state = 'saved', state <> ?1 OR error IS 'DeviceCopied' OR ?2 IS 'WriteIncomplete')
                   AND error IS NOT 'WriteIncomplete'
                 RETURNING NOT in_question"
            );
            let row = (state.name(), error, id.to_string(), is_in_doubt);
            let is_new = (database.select(&sql, row, |row| row.get(0))?).contains(&true);
            // The app may have dismissed it, and the writes that build on it still need its verdict.
            let has_verdict = state != ItemState::Saved;
            if has_verdict && !is_in_doubt {
                Places(database.connection()).close(id)?;
                sent_writes::note_verdict(database, id, of_last_parts)?;
            }
            (
                is_new,
                has_verdict && database.outbox.unapplied.contains(id),
            )
        }
    };
    if is_named {
        let (connection, outbox) = (database.rows.connection(), &mut database.outbox);
        outbox.changed = true;
        outbox
            .unapplied
            .note(connection, id, state, outbox.last_seq)?;
        let first = outbox.items.front().map(|item| item.seq);
        outbox.unapplied.prune(connection, first)?;
        if outbox.does_not_hold(id) != did_not_hold {
            rebase::take_dependents_off(database, id)?;
        }
    }
    Ok(is_new.then_some(event))
}

/// A removal can end without being read in the log, as when those whom it names are out already.
fn cancel_adds_before(database: &mut Database, id: WriteId) -> Result<()> {
    let removal = database.outbox.item(id).map(|it| &it.task);
    let removal = removal.filter(|it| it.shuts_out_of().is_some()).cloned();
    match removal.as_ref().and_then(ShutOut::by) {
        Some(shut_out) => cancelled_adds::cancel(database, (Rosters::NOW, id), &shut_out),
        None => Ok(()),
    }
}

/// Takes back a write's verdict, which a reset may have turned round and this device cannot learn again.
pub(crate) fn withdraw_verdict(database: &Database, id: WriteId) -> Result<Option<Event>> {
    let sql = "UPDATE circlestore__finished SET state = 'saved', error = NULL
               WHERE id = ? AND state IN ('applied', 'lost')
                 AND error IS NOT 'DeviceCopied' AND error IS NOT 'WriteIncomplete'";
    match database.run(sql, [id.to_string()])? {
        0 => Ok(None),
        _ => database.awaited().give_up_verdict(id),
    }
}

/// Deletes a finished item, and returns whether there was one. Its `seq` is never given out again: a
/// syncer would take the new item for one that it has sent.
pub(crate) fn dismiss(database: &mut Database, id: WriteId) -> Result<bool> {
    let sql = "DELETE FROM circlestore__finished WHERE id = ? AND NOT in_question RETURNING seq, state = 'rejected'";
    let mut deleted: Vec<(i64, bool)> =
        database.select(sql, [id.to_string()], |row| row.try_into())?;
    let Some((seq, was_rejected)) = deleted.pop() else {
        return Ok(false);
    };
    Places(database.connection()).prune(seq)?;
    retries::forget(database, id)?;
    database.put(LAST_SEQ, &database.outbox.last_seq)?;
    // A purge spares a rejected item, so this may be the last of a circle that the user has left.
    if was_rejected {
        traces::owe_scrubbing(database, Vec::new())?;
    }
    Ok(true)
}

/// Lets the queued writes that build on a finished one go as if it had applied.
pub(crate) fn free_dependents(database: &mut Database, id: WriteId) -> Result<()> {
    let (connection, outbox) = (database.rows.connection(), &mut database.outbox);
    outbox.changed = true;
    (outbox.unapplied).note(connection, id, ItemState::Applied, outbox.last_seq)
}

/// Ends an item that this copy of the device will never send, and that another copy may have.
/// It is kept as a rejected one is, and the app is shown it as unknown.
pub(crate) fn finish_in_doubt(database: &mut Database, id: WriteId) -> Result<Option<Event>> {
    let error = Some(Loss::DeviceCopied.name());
    finish_item(database, id, ItemState::Rejected, error)
}

/// Whether an item has ended as [`ItemState::Applied`].
pub(crate) fn has_applied(database: &Database, id: WriteId) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__finished WHERE id = ? AND state = 'applied'";
    Ok(!database
        .select(sql, [id.to_string()], |_| Ok(()))?
        .is_empty())
}

/// Whether an item has ended as [`ItemState::Unknown`].
pub(crate) fn is_unknown(database: &Database, id: WriteId) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__finished WHERE id = ? AND error = 'DeviceCopied'";
    Ok(!database
        .select(sql, [id.to_string()], |_| Ok(()))?
        .is_empty())
}

fn move_to_finished(
    database: &mut Database,
    item: &Item,
    state: ItemState,
    error: Option<&'static str>,
) -> Result<()> {
    let &Item {
        seq,
        write_sequence,
        ref task,
        ..
    } = item;
    // A copy rejects its migrations out of their turn, and may learn a verdict so. The writes ahead
    // must not count as passed, or they would be rejected too, and their content would be in no conflict.
    let mut ahead = database.outbox.items.iter().take_while(|it| it.seq < seq);
    let is_unsent = item.saved.is_none();
    let is_out_of_turn =
        is_unsent && ahead.any(|it| it.write_sequence.is_some() && it.saved.is_none());
    if !is_out_of_turn {
        pass_write_sequence(database, write_sequence);
    }
    if is_unsent || state == ItemState::Rejected {
        identity::note_rejected(database.connection(), item)?;
    }
    database.progress.latest_item_time = database
        .progress
        .latest_item_time
        .max(database.time_of(item));
    if let Some(position) = item.saved.filter(|_| state == ItemState::Applied) {
        reopenings::note_applied(database, item, position)?;
    }
    if state == ItemState::Rejected && retries::is_for_a_right(error) {
        retries::note_rejected(database, item)?;
    } else if state == ItemState::Lost {
        retries::note_lost(database, item)?;
    } else if task.is_write() && state.shown_with(error) != ItemState::Rejected {
        later_writes::note(database, item)?;
    }
    if !is_unsent {
        super::handovers::drop_parcel(database, item.id)?;
    }
    let drops_copies = task.copies_rows() && matches!(state, ItemState::Rejected | ItemState::Lost);
    if drops_copies {
        // A row that only a lost write had put there is not of the audience that it was to be
        // taken from.
        let were_there = error != Some(Loss::DependsOnLostWrite.name());
        let sql = "UPDATE circlestore__queue SET content = (SELECT json_group_array(json(value)) \
                   FROM json_each(content) WHERE value ->> 'change' = 'delete' AND ?) WHERE seq = ?";
        database.run(sql, (were_there, seq))?;
    }
    let sql = format!(
        "INSERT INTO circlestore__finished SELECT seq, id, kind, ?1, ?2, FALSE, {KEPT_CONTENT}
         FROM circlestore__queue WHERE seq = ?3"
    );
    database.run(&sql, (state.name(), error, seq))?;
    database.run("DELETE FROM circlestore__queue WHERE seq = ?", [seq])?;
    stored_undo::forget(database.connection(), seq)?;
    super::file_store::mentions::settle(database, item, state)?;
    if task.may_use_names() {
        super::names::forget(database.connection(), seq)?;
    }
    database.run(
        "DELETE FROM circlestore__finished WHERE seq = ? AND state = 'applied' AND NOT in_question",
        [seq - APPLIED_KEPT],
    )?;
    let places = Places(database.connection());
    places.note(item)?;
    places.prune_in_turn(seq - APPLIED_KEPT)
}

/// Gives a queued write other conditions. [`put_writes_back`] must follow in the same transaction.
pub(crate) fn replace_draft(database: &mut Database, item: &Item, draft: &Draft) -> Result<()> {
    rebase::take_write_off(database, item.id)?;
    database.outbox.changed = true;
    let sql = "UPDATE circlestore__queue SET draft = ? WHERE seq = ?";
    database.run(sql, (draft.encode(), item.seq)).map(drop)
}

/// Makes a queued write go out as withdrawn, and takes it out of view. `give_reason` may set
/// each part's `withdrawn_for`. [`put_writes_back`] must follow in the same transaction.
pub(crate) fn doom_write(
    database: &mut Database,
    id: WriteId,
    give_reason: impl Fn(&mut OpenedPart),
) -> Result<()> {
    rebase::take_write_off(database, id)?;
    let Some(index) = database.outbox.index_of(id) else {
        return Ok(());
    };
    let Task::Write(write) = &mut database.outbox.items[index].task else {
        return Ok(());
    };
    write.doom();
    database.outbox.changed = true;
    let item = &database.outbox.items[index];
    let mut draft = draft_of(database, item)?;
    draft.parts.values_mut().for_each(give_reason);
    database
        .run(
            "UPDATE circlestore__queue SET task = ?, draft = ? WHERE seq = ?",
            (encode(&item.task), draft.encode(), item.seq),
        )
        .map(drop)
}

#[cfg(all(test, feature = "native"))]
mod tests {
    use super::*;
    use crate::{SystemEntropy, storage::QueuedMigration};

    #[test]
    fn an_id_is_refused_unless_it_is_later_than_all_before_it() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let mut database =
            Database::open(connection.into(), std::sync::Arc::new(SystemEntropy)).unwrap();
        database.start_timing_ids(decode(&[1; 32]).unwrap());
        let [early, late] = [1_000, 2_000].map(|unix_ms| database.next_id(unix_ms, 0));
        let queue = |database: &mut Database, id| {
            push(database, id, Task::Migrate(QueuedMigration::default()), "").is_ok()
        };
        assert!(queue(&mut database, late));
        assert!(!queue(&mut database, early));
        finish_item(&mut database, late, ItemState::Applied, None).unwrap();
        assert!(dismiss(&mut database, late).unwrap());
        load_outbox(&mut database).unwrap();
        assert!(!queue(&mut database, early));
        let next = database.next_id(0, 0);
        assert!(queue(&mut database, next));
        assert_eq!(database.outbox.last_seq(), 2);
    }

    #[test]
    fn an_item_that_awaits_its_verdict_can_end_as_unknown_and_one_that_has_it_cannot() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let mut database =
            Database::open(connection.into(), std::sync::Arc::new(SystemEntropy)).unwrap();
        for (byte, state) in [(1, ItemState::Saved), (2, ItemState::Applied)] {
            let (id, task) = (
                WriteId([byte; 8]),
                Task::Migrate(QueuedMigration::default()),
            );
            push(&mut database, id, task, "").unwrap();
            finish_item(&mut database, id, state, None).unwrap();
            let doubt = Some(Loss::DeviceCopied.name());
            finish_item(&mut database, id, ItemState::Saved, doubt).unwrap();
            assert_eq!(
                is_unknown(&database, id).unwrap(),
                state == ItemState::Saved
            );
        }
    }

    #[test]
    fn applied_items_level_off_and_lost_ones_stay() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let mut database =
            Database::open(connection.into(), std::sync::Arc::new(SystemEntropy)).unwrap();
        for number in 0..2 * APPLIED_KEPT {
            let id = WriteId(number.to_le_bytes());
            push(
                &mut database,
                id,
                Task::Migrate(QueuedMigration::default()),
                "",
            )
            .unwrap();
            finish_item(
                &mut database,
                id,
                if number < 7 {
                    ItemState::Lost
                } else {
                    ItemState::Applied
                },
                None,
            )
            .unwrap();
        }
        let counts = "SELECT count(*) FROM circlestore_outbox GROUP BY state ORDER BY state";
        assert_eq!(
            database
                .select(counts, [], |row| row.get::<_, i64>(0))
                .unwrap(),
            [APPLIED_KEPT, 7]
        );
    }
}
