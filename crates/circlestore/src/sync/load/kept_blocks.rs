//! A staging copy that follows the log, so that the database in use can go on folding meanwhile.
//!
//! The database in use keeps each block that it folds. When the copy's own work is done, it folds those blocks again, into
//! its rows alone: the outbox, the cursors and the feeds come over at the switch. The circles that it has loaded get their
//! parts then. It is switched in only if it has reached the original's digests.
//!
//! A block that changes more than rows waits for the switch instead.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, CircleId, Denial, Hash, Position, VerifiedEntry, Write, WriteKind,
    codec::{decode, encode},
    message::PositionedEntry,
};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::outcome::Outcome;
use crate::{
    Device, Result, Tampering,
    storage::{Database, Sql, staging},
    sync::{
        batch::Batch,
        body::PartBody,
        inbound::messages::Verified,
        receive::unusual,
        signal::Signal,
        state::SyncState,
        writes::{circumstances::Ordinary, folding, witness},
    },
};

/// So many removals in a row do not wait for a copy that only scrubs.
const MOST_SCRUBS_CUT_SHORT: u8 = 3;

/// A block that the database in use has folded.
#[derive(Serialize, Deserialize)]
pub(super) struct KeptBlock {
    pub through: Position,
    /// The audiences that were in view and have parts in it, each with the length of its chain before the block.
    lengths: BTreeMap<Audience, u64>,
    pub entries: Vec<PositionedEntry>,
}

impl KeptBlock {
    /// The first that ends after this position, in the database in use.
    pub fn after(original: &Connection, position: Position) -> Result<Option<Self>> {
        let sql = "SELECT page FROM circlestore__tails
                   WHERE audience = ? AND circle = '' AND last > ? ORDER BY last LIMIT 1";
        let key = (staging::KEPT_BLOCKS, position.0.to_be_bytes());
        let mut blocks = original.select(sql, key, |row| Ok(decode(row.get_ref(0)?.as_blob()?)))?;
        Ok(blocks.pop().transpose()?)
    }
}

/// Holds back a block that the staging copy could not fold again. Returns whether it did.
pub(in crate::sync) fn hold_block(
    batch: &mut Batch<'_>,
    through: Position,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Result<bool> {
    let sync_state = &*batch.sync_state;
    let Some(loaded) = &sync_state.staged else {
        return Ok(false);
    };
    let is_foldable = |&(_, entry, write): &(Position, &VerifiedEntry, &Write)| {
        write.parts().all(|part| match part.audience {
            // A migration has no summary.
            Audience::Store if part.summary.is_some() => true,
            Audience::Store => !matches!(sync_state.unseal(entry, part), PartBody::Migration(..)),
            Audience::Circle(_) => sync_state.can_decide(part.audience, part.epoch),
        })
    };
    let has_a_removal = sync_state.unsettled.is_some()
        && !(sync_state.circles_left_by(batch.identity.id(), through)).is_empty();
    // A purge gives the copy up. A user who keeps being removed from circles must still finish one now and then.
    let may_be_given_up = loaded.is_empty() && sync_state.scrubs_cut_short < MOST_SCRUBS_CUT_SHORT;
    let can_follow = sync_state.is_followed
        && unusual::is_ordinary(batch)?
        && (!has_a_removal || may_be_given_up)
        && writes.iter().all(is_foldable);
    if !can_follow {
        batch.signals.push(Signal::BlocksMustWait);
    } else if has_a_removal {
        batch.sync_state.scrubs_cut_short += 1;
    }
    Ok(!can_follow)
}

/// Keeps a block that is about to be folded, if a staging copy is to fold it again.
pub(in crate::sync) fn keep_block(
    batch: &Batch<'_>,
    through: Position,
    entries: &[Verified],
) -> Result<()> {
    if batch.sync_state.staged.is_none() || entries.is_empty() {
        return Ok(());
    }
    let parts =
        (entries.iter()).flat_map(|(_, entry)| entry.write().into_iter().flat_map(Write::parts));
    let lengths = parts.filter_map(|part| {
        let chain = (batch.sync_state).chain_in_view(batch.database, part.audience)?;
        Some((part.audience, chain.head().length))
    });
    let positioned = |(position, entry): &Verified| PositionedEntry {
        position: *position,
        entry: entry.clone().into_entry(),
    };
    let block = KeptBlock {
        through,
        lengths: lengths.collect(),
        entries: entries.iter().map(positioned).collect(),
    };
    let row = (
        staging::KEPT_BLOCKS,
        through.0.to_be_bytes(),
        encode(&block),
    );
    let insert = "INSERT INTO circlestore__tails VALUES (?, '', ?, ?)";
    batch.database.run(insert, row).map(drop)
}

/// A staging copy that stands at `position` knows nothing of a circle that the app has created since.
pub(super) fn track_created_circles(batch: &mut Batch<'_>, position: Position) -> Result<()> {
    for (&circle, held) in &batch.sync_state.held {
        if held.load.is_none() && held.since > position {
            (batch.database.rows_mut()).track(circle.into(), held.since)?;
        }
    }
    Ok(())
}

/// The next writes to a loading circle, of those that were folded after its download and before the copy was made.
pub(super) fn rest_of_tail(
    device: &Device,
    sync_state: &SyncState,
    circle: CircleId,
    (folded, copied_at): (Position, Position),
) -> Result<Vec<PositionedEntry>> {
    let (audience, mut after) = (circle.into(), folded);
    let is_in_tail = |it: &PositionedEntry| {
        (folded < it.position && it.position <= copied_at)
            && it
                .entry
                .write()
                .is_some_and(|it| it.part(audience).is_some())
            && !sync_state.rosters.has_dropped(audience, it.position)
    };
    while sync_state.is_followed && after < copied_at {
        let Some(mut block) = KeptBlock::after(device.lock().connection(), after)? else {
            break;
        };
        block.entries.retain(is_in_tail);
        if !block.entries.is_empty() {
            return Ok(block.entries);
        }
        after = block.through;
    }
    Ok(Vec::new())
}

/// Folds a kept block in the staging copy, and moves the load's target to its end.
pub(super) fn fold_again(
    batch: &mut Batch<'_>,
    block: KeptBlock,
    outcome: &mut Outcome,
) -> Result<()> {
    track_created_circles(batch, outcome.target)?;
    let loaded = BTreeSet::from_iter(outcome.level.iter().map(|it| Audience::from(it.0)));
    (batch.database.rows_mut()).replace_for_feeds_only(Some(loaded.clone()));
    outcome.exchange_held(batch.sync_state);
    let mut lengths = block.lengths;
    let folded = (block.entries.into_iter()).try_for_each(|PositionedEntry { position, entry }| {
        let entry = batch.sync_state.trusting(position, entry)?;
        fold_write(batch, (position, &entry), &mut lengths, &loaded, outcome)
    });
    outcome.exchange_held(batch.sync_state);
    batch.database.rows_mut().replace_for_feeds_only(None);
    outcome.target = block.through;
    folded
}

fn fold_write(
    batch: &mut Batch<'_>,
    (position, entry): (Position, &VerifiedEntry),
    lengths: &mut BTreeMap<Audience, u64>,
    loaded: &BTreeSet<Audience>,
    outcome: &mut Outcome,
) -> Result<()> {
    let write = (entry.write()).ok_or(Tampering::Entry(position, Denial::Invalid))?;
    if folding::counts_for_nothing(batch.sync_state, position, write) {
        return Ok(());
    }
    // After a power cut the blocks come again, and may be cut differently.
    let is_new = position > outcome.target;
    let mut opened = Vec::new();
    for part in write.parts() {
        let holds = |it: &CircleId| batch.sync_state.holds_at(&batch.identity, *it, position);
        if !part.audience.circle().as_ref().is_none_or(holds) {
            continue;
        }
        if let Some(length) = lengths.get_mut(&part.audience) {
            *length += 1;
            if is_new {
                let body = folding::open_again(batch, position, entry, part)?;
                opened.push((part.audience, body));
            }
        } else if let Some(circle) = part.audience.circle()
            && is_new
            && loaded.contains(&part.audience)
        {
            let unsealed = (part, batch.sync_state.unseal(entry, part));
            let body =
                folding::open_in_circle(batch, &Ordinary, circle, position, entry, unsealed)?;
            opened.push((part.audience, body.ok_or_else(staging::damaged)?));
        }
    }
    if !write.has_changes() {
        // The original has witnessed the rest, and only this entry changes what the digest covers.
        let forgets = matches!(write.kind, WriteKind::Forget(_));
        let mut witnessed = (opened.iter()).filter(|it| forgets || loaded.contains(&it.0));
        return witnessed.try_for_each(|(audience, body)| {
            witness::witness(batch, position, entry, write, *audience, body)
        });
    }
    if !is_new {
        return Ok(());
    }
    let chain = &batch.database.progress().chain;
    let mut input = (batch.sync_state).for_fold(chain, position, entry, write, &opened);
    for (audience, length) in &mut input.lengths {
        *length = lengths.get(audience).copied().unwrap_or(*length);
    }
    let verdicts = batch.database.rows_mut().fold(position, &input)?;
    for (_, verdict) in verdicts.iter().filter(|it| loaded.contains(&it.0)) {
        outcome.note_verdict(batch, entry, verdict.err());
    }
    Ok(())
}

/// What a copy that has folded every kept block must have in common with the database in use.
pub(super) struct Level {
    pub position: Position,
    retention_ms: i64,
    reference_history_start: Position,
    audiences: Vec<AudienceLevel>,
}

struct AudienceLevel {
    audience: Audience,
    digests: (Hash, Hash),
    tracked_since: Option<Position>,
}

impl Level {
    pub fn of(original: &Database, sync_state: &SyncState) -> Result<Self> {
        let (rows, position) = (original.rows(), original.progress().data.position);
        let in_view = sync_state.held.iter().filter(|it| it.1.load.is_none());
        let audiences = in_view.map(|it| Audience::from(*it.0));
        let audiences = audiences.chain([Audience::Store]).map(|audience| {
            Ok(AudienceLevel {
                audience,
                digests: digests(original, audience)?,
                tracked_since: rows.tracked_since(audience)?,
            })
        });
        Ok(Self {
            position,
            retention_ms: rows.retention_ms()?,
            reference_history_start: rows.reference_history_start()?,
            audiences: audiences.collect::<Result<_>>()?,
        })
    }

    /// Fails unless the copy has the original's rows. It then forgets what the original has forgotten meanwhile.
    pub fn bring(self, copy: &mut Database) -> Result<()> {
        for it in self.audiences {
            if digests(copy, it.audience)? != it.digests {
                return Err(staging::damaged());
            }
            let (rows, since) = (copy.rows_mut(), it.tracked_since.unwrap_or_default());
            if (rows.tracked_since(it.audience)?).is_some_and(|here| here < since) {
                rows.forget_changes(it.audience, since)?;
            }
        }
        let rows = copy.rows_mut();
        if rows.reference_history_start()? < self.reference_history_start {
            rows.prune_reference_history(self.reference_history_start)?;
        }
        Ok(rows.set_retention(u32::try_from(self.retention_ms / 1000).unwrap_or(u32::MAX))?)
    }
}

/// Those of an audience's rows, and of its authors' numbers.
fn digests(database: &Database, audience: Audience) -> Result<(Hash, Hash)> {
    let numbers = database.rows().sequences().author_sequences(audience)?;
    Ok((database.rows().digest(audience)?, numbers.digest()))
}
