//! Which of the outbox's writes a loaded state has, when other copies of the device have written too.
//!
//! A checkpoint has only a hash of the ids of each author's writes. So in a greeting the relay lists what each of this
//! device's ids has written since the data cursor. After a load the device extends the hash that it had before by that list.
//! If it arrives at the loaded hash, the list is true and complete. The device then knows all that it would from folding
//! those writes: a listed one gets its verdict, and any other may be sent. A false list proves nothing, and changes nothing.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{
    Audience, DeviceId, SequenceNumbers, WriteId, WritesHash, message::ListedWrite,
};
use serde::{Deserialize, Serialize};

use super::kept_tallies;
use crate::{
    Result,
    storage::{Database, Sql, sent_writes},
    sync::{batch::Batch, state::tally::Claims},
};

/// How the names of an audience's two records start.
const LISTED: &str = "listed writes in ";

/// The lists that are yet to be checked, by their authors.
type Lists = BTreeMap<DeviceId, List>;

/// The undecided writes that an audience is known to have, each with the id that it was logged under.
pub(in crate::sync) type Proven = BTreeMap<WriteId, DeviceId>;

/// What one id is said to have written to one audience.
#[derive(Serialize, Deserialize)]
struct List {
    /// Its numbers when this device last had the audience in view.
    start: SequenceNumbers,
    /// The time up to which the writes that those count may be in the outbox.
    unchecked_time: u64,
    /// By their entries' numbers.
    writes: BTreeMap<u64, WriteId>,
}

impl List {
    /// Its writes up to the entry with this number, and the hash that they lead to.
    fn through(&self, number: u64) -> (Vec<WriteId>, WritesHash) {
        let later = self.writes.range(self.start.entry.saturating_add(1)..);
        let ids = Vec::from_iter(later.take_while(|it| *it.0 <= number).map(|it| *it.1));
        let hashes = ids.iter().map(|id| WritesHash(id.0));
        let hash = hashes.fold(self.start.writes_hash, WritesHash::followed_by);
        (ids, hash)
    }
}

fn name_of_lists(audience: Audience) -> String {
    format!("{LISTED}{audience}")
}

fn name_of_proven(audience: Audience) -> String {
    format!("{LISTED}{audience}, proven")
}

/// The writes that are queued, wait for a circle to appear or are in question, by their audiences.
fn undecided(batch: &Batch<'_>) -> Result<BTreeMap<Audience, BTreeSet<WriteId>>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for item in batch.database.outbox().items() {
        for audience in item.task.written() {
            all.entry(audience).or_default().insert(item.id);
        }
    }
    for (circle, id) in batch.database.awaited().all()? {
        all.entry(circle.into()).or_default().insert(id);
    }
    if batch.sync_state.recovery.has_questions() {
        for write in sent_writes::in_question(batch.database)? {
            for audience in write.task.written() {
                all.entry(audience).or_default().insert(write.id);
            }
        }
    }
    Ok(all)
}

/// Keeps what a relay lists, for the audiences that have undecided writes.
pub(in crate::sync) fn note(
    batch: &Batch<'_>,
    author: DeviceId,
    writes: &[ListedWrite],
) -> Result<()> {
    let roster = batch.sync_state.rosters.store();
    if !roster.ids_of(batch.identity.id()).contains(&author) {
        return Ok(());
    }
    let is_held = |it: &Audience| {
        it.circle()
            .is_none_or(|it| batch.sync_state.held.contains_key(&it))
    };
    for audience in undecided(batch)?.into_keys().filter(is_held) {
        let mut to_it = writes
            .iter()
            .filter(|it| it.audiences.contains(&audience))
            .peekable();
        if to_it.peek().is_none() {
            continue;
        }
        let name = name_of_lists(audience);
        let mut lists: Lists = batch.database.get(&name)?.unwrap_or_default();
        let list = match lists.entry(author) {
            Entry::Occupied(list) => list.into_mut(),
            Entry::Vacant(place) => place.insert(empty_list(batch, audience, author)?),
        };
        // Blocks may have taken the audience past the list's end.
        if !is_hidden(batch, audience) {
            start_again(batch, audience, author, list)?;
        }
        list.writes.extend(to_it.map(|it| (it.number, it.id)));
        batch.database.put(&name, &lists)?;
    }
    Ok(())
}

/// Whether it is a circle that is out of view. Its writes are then not counted as they come.
pub(in crate::sync) fn is_hidden(batch: &Batch<'_>, audience: Audience) -> bool {
    (audience.circle()).is_some_and(|it| batch.sync_state.loading.contains(&it))
}

fn empty_list(batch: &Batch<'_>, audience: Audience, author: DeviceId) -> Result<List> {
    let author = batch.sync_state.rosters.enrolment(author);
    let sequences = batch.database.rows().sequences();
    let (start, unchecked_time) = match audience.circle().filter(|_| is_hidden(batch, audience)) {
        Some(circle) => kept_tallies::last_in_view(batch.database, circle, author)?,
        None => (
            sequences.sequence_numbers(audience, author)?,
            sequences.unchecked_time(audience, author)?,
        ),
    };
    Ok(List {
        start,
        unchecked_time,
        writes: BTreeMap::new(),
    })
}

/// Has a list start from the audience's present state.
fn start_again(
    batch: &Batch<'_>,
    audience: Audience,
    author: DeviceId,
    list: &mut List,
) -> Result<()> {
    let mut earlier = std::mem::replace(list, empty_list(batch, audience, author)?);
    list.writes = earlier
        .writes
        .split_off(&list.start.entry.saturating_add(1));
    Ok(())
}

/// Follows a load: checks the lists of the audiences that are now in view.
pub(super) fn check(batch: &Batch<'_>) -> Result<()> {
    let (database, sequences) = (&*batch.database, batch.database.rows().sequences());
    for (audience, undecided) in undecided(batch)? {
        let lists = database.get::<Lists>(&name_of_lists(audience))?;
        let Some(mut lists) = lists.filter(|_| !is_hidden(batch, audience)) else {
            continue;
        };
        let mut proven = proven_in(database, audience)?;
        for (&author, list) in &mut lists {
            let enrolment = batch.sync_state.rosters.enrolment(author);
            let loaded = sequences.sequence_numbers(audience, enrolment)?;
            let (mut ids, hash) = list.through(loaded.entry);
            if hash == loaded.writes_hash {
                ids.retain(|id| undecided.contains(id));
                let times = ids.iter().map(|id| database.time_of_write(*id));
                let time = times.fold(list.unchecked_time, u64::max);
                sequences.set_unchecked_time(audience, enrolment, time)?;
                proven.extend(ids.into_iter().map(|id| (id, author)));
            }
            start_again(batch, audience, author, list)?;
        }
        database.put(&name_of_lists(audience), &lists)?;
        database.put(&name_of_proven(audience), &proven)?;
    }
    Ok(())
}

/// For each id with a list: the hash that it is said to have in an audience, and the writes which may then be in that.
pub(in crate::sync) fn claims(database: &Database, audience: Audience) -> Result<Claims> {
    let lists: Lists = database.get(&name_of_lists(audience))?.unwrap_or_default();
    let claim = |(author, list): (DeviceId, List)| {
        let (mut ids, hash) = list.through(u64::MAX);
        let items = database.outbox().items().iter();
        let unchecked = items.filter(|it| database.time_of(it) <= list.unchecked_time);
        ids.extend(unchecked.map(|it| it.id));
        (author, (ids, hash))
    };
    Ok(lists.into_iter().map(claim).collect())
}

/// Comes before a circle leaves the view. Blocks may have taken it past the ends of its lists.
pub(in crate::sync) fn start_all_again(batch: &Batch<'_>, audience: Audience) -> Result<()> {
    let Some(mut lists) = batch.database.get::<Lists>(&name_of_lists(audience))? else {
        return Ok(());
    };
    for (&author, list) in &mut lists {
        start_again(batch, audience, author, list)?;
    }
    batch.database.put(&name_of_lists(audience), &lists)
}

pub(super) fn proven_in(database: &Database, audience: Audience) -> Result<Proven> {
    Ok(database.get(&name_of_proven(audience))?.unwrap_or_default())
}

/// Deletes the records of the audiences that have no undecided write left.
pub(in crate::sync) fn forget_unneeded(batch: &Batch<'_>) -> Result<()> {
    let sql = "SELECT name FROM circlestore__meta WHERE name > ?1 AND name < ?1 || '~'";
    let mut names =
        BTreeSet::<String>::from_iter(batch.database.select(sql, [LISTED], |row| row.get(0))?);
    if !names.is_empty() {
        for audience in undecided(batch)?.into_keys() {
            names.remove(&name_of_lists(audience));
            names.remove(&name_of_proven(audience));
        }
    }
    names.iter().try_for_each(|it| batch.database.forget(it))
}

/// For a device that leaves the log in which these writes were, in one audience or in all.
pub(in crate::sync) fn forget(database: &Database, audience: Option<Audience>) -> Result<()> {
    let sql = "DELETE FROM circlestore__meta WHERE name GLOB ? || '*'";
    database
        .run(sql, [audience.map_or(LISTED.into(), name_of_lists)])
        .map(drop)
}
