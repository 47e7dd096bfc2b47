//! Whether a state that this device has loaded holds its saved writes, and no others in their place.
//!
//! A [count](super::own_writes) cannot show that. A relay can make it come out right by logging a write
//! that the device has rejected, or that another copy of the device has made. But the state also has a hash
//! of the ids of each author's writes, so the device works out what that should be.
//!
//! A difference proves nothing against the relay. It only means that a write with no record of a loss may
//! never have been logged. A device that knows of another copy expects more writes than it has counted. If it finds
//! more, it cannot check, until it has an id of its own and has settled the writes that it made before.

use circlestore_protocol::{
    Audience, CircleId, Position, Rosters, StoreFormat, WriteId, WritesHash,
};
use serde::{Deserialize, Serialize};

use super::listed_writes;
use crate::{
    Result,
    storage::{Database, Item, Sql, outbox},
    sync::batch::Batch,
};

/// How the name of each audience's record starts.
const EXPECTED: &str = "expected writes in ";
/// In format 5 each lost write doubles the number of hashes that can be right. They are tried for up to so
/// many writes, of which so many have lost.
const MOST_LISTED: usize = 256;
const MOST_LOST: usize = 6;
/// Each write that another copy may have rejected doubles the number of totals that can be right. So many are kept.
const MOST_OTHER_TOTALS: usize = 255;

/// How many writes an audience has had from this device, and their hash.
type Total = (u64, WritesHash);

/// What another copy has done with a write, as far as this one can tell.
#[derive(Clone, Copy)]
enum Fate {
    Logged,
    /// The rosters show no cause to reject it, but may have forgotten one.
    LikelyLogged,
    /// There has been a cause to reject it, unless it was logged first.
    LikelyRejected,
}

/// An earlier expected hash, and the writes that have been counted since. All that may be in format 5 are among them.
type Listed = (WritesHash, Vec<WriteId>);

/// What an audience has had from this device, if it has had just the writes that the device knows of.
#[derive(Serialize, Deserialize)]
struct Expected {
    /// Where the device enrolled under the id that these writes bear.
    author: Position,
    /// The `seq` of the last item that is counted.
    through: i64,
    /// How many restarts there had been. `None` if the numbers say nothing: a restart brings writes back in
    /// its own way, a folder of an earlier version has made writes that nobody counted, and another copy
    /// may have sent a write that is older than this id.
    restarts: Option<usize>,
    count: u64,
    hash: WritesHash,
    /// Where the device was when it made the first of the writes that may be in format 5.
    in_format_5_after: Option<Position>,
}

impl Expected {
    fn total(&self) -> Total {
        (self.count, self.hash)
    }

    /// The totals that are right if another copy has rejected some of the writes that have no receipt. Their
    /// record holds only beside the total that it was made with.
    fn other_totals(&self, database: &Database, audience: Audience) -> Result<Vec<Total>> {
        let stored: Option<(Total, Vec<Total>)> = database.get(&name_of_other_totals(audience))?;
        let current = stored.filter(|(total, _)| *total == self.total());
        Ok(current.map(|(_, others)| others).unwrap_or_default())
    }

    /// That of an id which has written nothing. A new id may have, if the device was copied while it took that.
    fn nothing(batch: &Batch<'_>) -> Self {
        Self {
            author: batch.sync_state.rosters.enrolment(batch.identity.id()),
            through: 0,
            restarts: (!has_changed_id(batch)).then_some(0),
            count: 0,
            hash: WritesHash::default(),
            in_format_5_after: None,
        }
    }

    fn load(batch: &mut Batch<'_>, audience: Audience) -> Result<Self> {
        let nothing = Self::nothing(batch);
        let Some(stored) = batch.database.get::<Self>(&name(audience))? else {
            let state = batch.checkpoint_state(audience);
            let has_written = state.is_some_and(|(it, _)| it.own.count > 0);
            return Ok(Self {
                restarts: nothing.restarts.filter(|_| !has_written),
                ..nothing
            });
        };
        let is_current = stored.author == nothing.author;
        Ok(if is_current { stored } else { nothing })
    }
}

fn name(audience: Audience) -> String {
    format!("{EXPECTED}{audience}")
}

fn name_of_list(audience: Audience) -> String {
    format!("{EXPECTED}{audience}, listed")
}

fn name_of_other_totals(audience: Audience) -> String {
    format!("{EXPECTED}{audience}, or")
}

fn name_of_early_totals(audience: Audience) -> String {
    format!("{EXPECTED}{audience}, early")
}

/// The total after each saved write that was counted only because a later one left the outbox first.
fn early_totals(database: &Database, audience: Audience) -> Result<Vec<(WriteId, Total)>> {
    let stored = database.get(&name_of_early_totals(audience))?;
    Ok(stored.unwrap_or_default())
}

/// Counts an item that is said to be in the log, after the saved ones before it. A load may finish them
/// in another order than the log's.
pub(super) fn count_through(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    count(batch, id, Fate::Logged)
}

fn count(batch: &mut Batch<'_>, id: WriteId, fate: Fate) -> Result<()> {
    let Some(item) = batch.database.outbox().item(id) else {
        return Ok(());
    };
    let last = item.seq;
    for audience in item.task.written() {
        let mut expected = Expected::load(batch, audience)?;
        if last <= expected.through {
            continue;
        }
        let (before, mut ids): Listed = match expected.in_format_5_after {
            Some(_) => batch
                .database
                .get(&name_of_list(audience))?
                .unwrap_or_default(),
            None => (expected.hash, Vec::new()),
        };
        let mut others = expected.other_totals(batch.database, audience)?;
        let (mut hashes_before, mut early) = (Vec::new(), Vec::new());
        let items = batch.database.outbox().items();
        let first = items.partition_point(|it| it.seq <= expected.through);
        for item in items.range(first..).take_while(|it| it.seq <= last) {
            if (item.saved.is_some() || item.id == id) && item.task.written().contains(&audience) {
                let store = batch.sync_state.rosters.store();
                if store.format_at(item.rights_needed_after()) < StoreFormat::SIX {
                    expected.in_format_5_after.get_or_insert(item.made_at);
                }
                if has_changed_id(batch) && item.made_at < expected.author {
                    expected.restarts = None;
                }
                ids.push(item.id);
                hashes_before.push((item.seq, expected.hash));
                let fate = if item.id == id { fate } else { Fate::Logged };
                others = other_totals_after(others, expected.total(), item.id, fate);
                (expected.count, expected.hash) = with(expected.total(), item.id);
                if item.id != id {
                    early.push((item.id, expected.total()));
                }
            }
        }
        if !early.is_empty() {
            let mut totals = early_totals(batch.database, audience)?;
            totals.retain(|(it, _)| batch.database.outbox().item(*it).is_some());
            totals.extend(early);
            (batch.database).put(&name_of_early_totals(audience), &totals)?;
        }
        for (seq, hash) in hashes_before {
            outbox::note_hash_before(batch.database, seq, hash);
        }
        expected.through = last;
        if expected.in_format_5_after.is_some() && ids.len() <= MOST_LISTED {
            batch
                .database
                .put(&name_of_list(audience), &(before, ids))?;
        }
        if !others.is_empty() {
            let record = (expected.total(), others);
            (batch.database).put(&name_of_other_totals(audience), &record)?;
        }
        batch.database.put(&name(audience), &expected)?;
    }
    Ok(())
}

fn with((count, hash): Total, id: WriteId) -> Total {
    (count + 1, hash.followed_by(WritesHash(id.0)))
}

/// Takes the other totals past a write, the likeliest first. `all` is the total if nothing has been rejected.
///
/// A cause that rejects one write rejects all the later ones that it touches. So the list begins with one total for each
/// write from which on that may have happened, and only then has the mixed cases.
fn other_totals_after(others: Vec<Total>, all: Total, id: WriteId, fate: Fate) -> Vec<Total> {
    let with_it = Vec::from_iter(others.iter().map(|it| with(*it, id)));
    let mut without_it = others;
    let unmixed = without_it.first().map_or(0, |first| all.0 - first.0);
    without_it.insert(without_it.len().min(unmixed as usize), all);
    let mut totals = match fate {
        Fate::Logged => with_it,
        Fate::LikelyLogged => [with_it, without_it].concat(),
        Fate::LikelyRejected => [without_it, with_it].concat(),
    };
    totals.truncate(MOST_OTHER_TOTALS);
    totals
}

/// No copy rejects a write to the store alone.
fn fate_of(batch: &Batch<'_>, item: &Item) -> Fate {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    let (audiences, since) = (item.task.written(), item.made_at);
    let user = batch.database.progress().user.unwrap_or_default();
    let has_cause = |circle: CircleId| {
        let period = rosters.access(me, circle.into(), Rosters::NOW);
        period.is_none_or(|it| it.from > since)
            || (rosters.circle(circle))
                .is_none_or(|it| it.demoted_since(user, since) || it.closed_since(since))
    };
    if !item.task.is_write() || audiences.iter().filter_map(|it| it.circle()).any(has_cause) {
        Fate::LikelyRejected
    } else if audiences == [Audience::Store] {
        Fate::Logged
    } else {
        Fate::LikelyLogged
    }
}

/// The `seq` of the last item that is counted in an audience, and the hash that is expected after it.
pub(super) fn hash_so_far(batch: &mut Batch<'_>, audience: Audience) -> Result<(i64, WritesHash)> {
    Expected::load(batch, audience).map(|it| (it.through, it.hash))
}

/// Counts a write whose receipt is forgotten. Its position is not known, but it is before that of the next
/// saved write. No earlier state may be taken to have all the counted writes.
pub(in crate::sync) fn count_without_receipt(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    let mut items = (batch.database.outbox().items().iter()).skip_while(|it| it.id != id);
    let Some(item) = items.next() else {
        return Ok(());
    };
    let (audiences, fate) = (item.task.written(), fate_of(batch, item));
    let before = items
        .filter(|it| !it.task.is_roster_change())
        .find_map(|it| it.saved);
    for audience in audiences {
        if let Some((state, _)) = batch.checkpoint_state(audience) {
            state.own.through = state.own.through.max(before.unwrap_or_default());
        }
    }
    count(batch, id, fate)
}

/// What an audience's state shows of the counted writes, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Presence {
    /// It has them all.
    Shown,
    /// A resume has left no count to compare with, so each write needs a proof of its own.
    Uncounted,
    /// It also has writes of another copy of this device, so nothing can be compared.
    HiddenByACopy,
    /// It has other writes than those.
    InDoubt,
}

pub(super) fn presence(batch: &mut Batch<'_>, audience: Audience) -> Result<Presence> {
    let expected = Expected::load(batch, audience)?;
    let restarts = batch.sync_state.rosters.restarts().all().len();
    let found = (batch.database.rows().sequences()).sequence_numbers(audience, expected.author)?;
    let differs = found.write_count != expected.count
        || found.writes_hash != expected.hash
            && !may_lack_withdrawn(batch, audience, &expected, found.writes_hash)?;
    let others = expected.other_totals(batch.database, audience)?;
    let knows_of_a_copy = batch.database.progress().identity.successor().is_some()
        || batch.session.own_signatures.has_shown_another_copy();
    // A copy's writes come on top of the counted ones, so they cannot explain another hash with the same count.
    let least = others.iter().map(|it| it.0).fold(expected.count, u64::min);
    let lacks_only_rejected = others.contains(&(found.write_count, found.writes_hash));
    let is_comparable = expected.restarts == Some(restarts);
    Ok(if !differs || lacks_only_rejected {
        Presence::Shown
    } else if knows_of_a_copy && found.write_count != least
        || !is_comparable && has_changed_id(batch)
    {
        Presence::HiddenByACopy
    } else if is_comparable {
        Presence::InDoubt
    } else if !batch.sync_state.rosters.resumes(Audience::Store).is_empty() {
        Presence::Uncounted
    } else {
        Presence::Shown
    })
}

/// Whether the state has this write, although it is from before the last of the counted ones.
pub(super) fn is_in_earlier_total(
    batch: &Batch<'_>,
    audience: Audience,
    id: WriteId,
) -> Result<bool> {
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let found = (batch.database.rows().sequences()).sequence_numbers(audience, author)?;
    let totals = early_totals(batch.database, audience)?;
    Ok(totals_with(id, totals).any(|it| it == (found.write_count, found.writes_hash)))
}

fn totals_with(id: WriteId, totals: Vec<(WriteId, Total)>) -> impl Iterator<Item = Total> {
    let mut from_it = totals.into_iter().skip_while(move |(it, _)| *it != id);
    let first = from_it.next().map(|(_, total)| total);
    // Worked out again, since the count may have started afresh between two records.
    std::iter::successors(first, move |it| Some(with(*it, from_it.next()?.0)))
}

/// In format 5 a write is left out of the hash if it went out as withdrawn. It has then lost. Returns whether
/// that can explain the hash that was `found`.
fn may_lack_withdrawn(
    batch: &Batch<'_>,
    audience: Audience,
    expected: &Expected,
    found: WritesHash,
) -> Result<bool> {
    let Some(after) = expected.in_format_5_after else {
        return Ok(false);
    };
    let losses = batch.database.rows().losses();
    let since = after.next()..=Position(i64::MAX.cast_unsigned());
    if losses.verdicts_start(audience)? > after {
        return Ok(true);
    }
    let lost = losses.losses_by(audience, batch.identity.id(), since)?;
    let (before, ids): Listed = (batch.database.get(&name_of_list(audience))?).unwrap_or_default();
    let with = |hash: WritesHash, id: &WriteId| hash.followed_by(WritesHash(id.0));
    if lost.len() > MOST_LOST || ids.iter().fold(before, with) != expected.hash {
        return Ok(!lost.is_empty());
    }
    let mut hashes = vec![before];
    for id in &ids {
        let has_lost = lost.iter().any(|(_, it, _)| it == id);
        let without = if has_lost { hashes.clone() } else { Vec::new() };
        hashes = hashes
            .iter()
            .map(|it| with(*it, id))
            .chain(without)
            .collect();
    }
    Ok(hashes.contains(&found))
}

/// Goes on from the audience's state, which has come to `reached`, unless a counted write has yet to get its
/// verdict from a load. It must follow whatever gives the audience one of this device's writes.
pub(in crate::sync) fn start_from_state(
    batch: &mut Batch<'_>,
    audience: Audience,
    reached: Position,
) -> Result<()> {
    // An audience that is read again passes through states that lack some of the counted writes.
    let state = batch.checkpoint_state(audience);
    if state.is_none_or(|(it, _)| reached < it.own.through) {
        return Ok(());
    }
    let Expected { through, .. } = Expected::load(batch, audience)?;
    let items = batch.database.outbox().items().iter();
    let mut counted = items.take_while(|it| it.seq <= through);
    if counted.any(|it| it.saved.is_some() && it.task.written().contains(&audience)) {
        return Ok(());
    }
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let found = (batch.database.rows().sequences()).sequence_numbers(audience, author)?;
    // Most devices never write to most of their circles.
    if through == 0 && found.write_count == 0 && !has_restarted(batch) && !has_changed_id(batch) {
        return Ok(());
    }
    let restarts = batch.sync_state.rosters.restarts();
    let are_over = (restarts.latest()).is_none_or(|it| it.until.is_some_and(|end| end <= reached));
    let expected = Expected {
        author,
        through,
        restarts: are_over.then_some(restarts.all().len()),
        count: found.write_count,
        hash: found.writes_hash,
        in_format_5_after: None,
    };
    batch.database.put(&name(audience), &expected)
}

/// Starts afresh where a restart or a resume has left nothing to compare with, in the audiences of a write that has just had its
/// receipt. The device's rows are still those from before the write. After a load it would be too late.
pub(in crate::sync) fn start_after_restart(batch: &mut Batch<'_>, id: WriteId) -> Result<()> {
    let reached = batch.database.progress().data.position;
    let restarts = batch.sync_state.rosters.restarts();
    let has_ended = (restarts.latest().and_then(|it| it.until)).is_some_and(|end| end <= reached);
    let (sync_state, outbox) = (&*batch.sync_state, batch.database.outbox());
    let Some(item) = outbox.item(id) else {
        return Ok(());
    };
    // The rows may already have an earlier write that is yet to be counted, or lack one that is to be sent again.
    let has_resumed = |audience: &Audience| {
        let mut earlier = outbox.items().iter().take_while(|it| it.id != id);
        (sync_state.rosters.latest_resume(*audience)).is_some_and(|it| it.position <= reached)
            && !sync_state.recovery.has_questions()
            && !earlier.any(|it| it.task.written().contains(audience))
    };
    let mut audiences = item.task.written();
    audiences.retain(|it| has_ended || has_resumed(it));
    let restarts = restarts.all().len();
    for audience in audiences {
        let is_level = |circle| {
            batch
                .sync_state
                .shows_past(&batch.identity, circle, reached)
        };
        if audience.circle().is_none_or(is_level)
            && Expected::load(batch, audience)?.restarts != Some(restarts)
        {
            start_from_state(batch, audience, reached)?;
        }
    }
    Ok(())
}

fn has_changed_id(batch: &Batch<'_>) -> bool {
    !batch.database.progress().identity.former().is_empty()
}

fn has_restarted(batch: &Batch<'_>) -> bool {
    let restarts = batch.sync_state.rosters.restarts();
    restarts.latest().is_some()
}

/// For a device that leaves its log for one that lacks some of its writes.
pub(in crate::sync) fn forget(database: &Database) -> Result<()> {
    listed_writes::forget(database, None)?;
    let sql = "DELETE FROM circlestore__meta WHERE name GLOB ? || '*'";
    database.run(sql, [EXPECTED]).map(drop)
}

/// Makes the numbers say nothing until the device next goes on from the audience's state.
pub(in crate::sync) fn lose_count(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    listed_writes::forget(batch.database, Some(audience))?;
    let unknown = Expected {
        restarts: None,
        ..Expected::nothing(batch)
    };
    batch.database.put(&name(audience), &unknown)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_early_total_proves_only_the_writes_that_it_was_made_from() {
        let [first, second, third] = [1, 2, 3].map(|it| WriteId([it; 8]));
        let one = with(Total::default(), first);
        let (both, afresh) = (with(one, second), with(Total::default(), second));
        let proofs = |id, last| Vec::from_iter(totals_with(id, vec![(first, one), (second, last)]));
        assert_eq!(proofs(first, both), [one, both]);
        assert_eq!(proofs(second, both), [both]);
        assert_eq!(proofs(third, both), []);
        assert!(!proofs(first, afresh).contains(&afresh));
    }
}
