//! Lets a lost write that is strict, or sets a `first` column, apply again, although its row has been restated.
//!
//! A restated column takes its version from the restating write, so it no longer has the one that the lost write
//! had read. The giver therefore names that restating write, and the fold accepts its version too. A new write to
//! the column gives it yet another, so the lost write still loses to that, whenever it comes.
//! A strict write is judged by the values of its rows alone. Readers take only names that
//! [may be a restating's](circlestore_protocol::Restarts::may_be_a_restating).

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Stamp, StoreFormat, WriteId, WriteKind, limits};

use super::{giving::UnsealedWrite, unreturned, waiting};
use crate::{
    Result,
    storage::{Database, Sql},
    sync::{body::ReturnedPart, receive::batch::ReceiveBatch},
};

const RECORD: &str = "restating writes by audience";
/// It has no more than this for one audience. The first ones carry the most rows.
const MOST_WRITES: usize = 1024;

/// The writes that have restated rows of which this device has former ones. A part may name only those of its
/// own audience: the others have not changed its rows, and its readers may not know of them.
type RestatingWrites = BTreeMap<Audience, Vec<WriteId>>;

fn load(database: &Database) -> Result<RestatingWrites> {
    Ok(database.get(RECORD)?.unwrap_or_default())
}

pub(super) fn note_restating(
    database: &Database,
    audience: Audience,
    write: WriteId,
) -> Result<()> {
    let mut all = load(database)?;
    let writes = all.entry(audience).or_default();
    if writes.len() == MOST_WRITES {
        return Ok(());
    }
    writes.push(write);
    database.put(RECORD, &all)
}

/// They go with the audience's former rows.
pub(super) fn forget(database: &Database, audience: Audience) -> Result<()> {
    let mut all = load(database)?;
    match all.remove(&audience) {
        Some(_) => database.put(RECORD, &all),
        None => Ok(()),
    }
}

/// Has each part of a write that had applied in the log which the device left last name the restating writes in its way.
pub(super) fn name_restatings(
    batch: &mut ReceiveBatch<'_>,
    write: &mut UnsealedWrite,
) -> Result<()> {
    let restatings = load(batch.database)?;
    let rosters = &batch.sync_state.rosters;
    let (store, format) = (rosters.id(), rosters.store().format());
    let WriteKind::Returned(header) = &write.kind else {
        return Ok(());
    };
    if restatings.is_empty() || header.withdrawn || format < StoreFormat::SIX {
        return Ok(());
    }
    let bytes = write.parts.iter().map(|it| it.body.len()).sum();
    let mut room = limits::WRITE_BYTES.saturating_sub(bytes);
    for part in &mut write.parts {
        let Some(restatings) = restatings.get(&part.audience) else {
            continue;
        };
        let Some(mut body) = ReturnedPart::decode(&part.body).filter(had_applied) else {
            continue;
        };
        let opened = body.open(store, part.audience, header, format);
        let Some(changes) = opened.as_ref().and_then(|it| it.changes()) else {
            continue;
        };
        let has_read = changes.terms.strict || !changes.terms.reads.is_empty();
        if !has_read || !knows_all_restated(batch, part.audience)? {
            continue;
        }
        batch.take_writes_off()?;
        let restater = batch.database.rows().restater();
        body.restated_by = restater.in_the_way(part.audience, changes, restatings)?;
        let named = body.encode();
        if let Some(left) = room.checked_sub(named.len() - part.body.len()) {
            (part.body, room) = (named, left);
        }
    }
    Ok(())
}

/// A write that its author has [signed again](super::keeping::sign_again) may have had a verdict that she never read.
fn had_applied(body: &ReturnedPart) -> bool {
    let stamp = body.signed.entry.stamp;
    let unchained = Stamp {
        id: stamp.id,
        ..Stamp::default()
    };
    body.loss.is_none() && stamp != unchained
}

/// Whether the restated rows hold no write that this device has not read. One of those could be a later claim.
fn knows_all_restated(batch: &ReceiveBatch<'_>, audience: Audience) -> Result<bool> {
    Ok(batch.sync_state.recovery.has_former_rows(audience)
        && !waiting::is_being_restated(batch, audience)?
        && !unreturned::have_fallen_behind(batch, audience)?)
}
