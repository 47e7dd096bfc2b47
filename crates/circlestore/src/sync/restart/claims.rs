//! Lets a lost write that is strict, or sets a `first` column, apply again, although its row has been restated.
//!
//! A restated column takes its version from the restating write, so it no longer has the one that the lost write
//! had read. The giver therefore names that restating write, and the fold accepts its version too. A new write to
//! the column gives it yet another, so the lost write still loses to that, whenever it comes.
//! A strict write is judged by the values of its rows alone.

use circlestore_protocol::{Audience, Stamp, StoreFormat, WriteId, WriteKind, limits};

use super::{giving::UnsealedWrite, unreturned, waiting};
use crate::{
    Result,
    storage::{Database, Sql},
    sync::{body::ReturnedPart, receive::batch::ReceiveBatch},
};

/// The record of the writes that have restated rows of which this device has former ones.
pub(super) const RESTATING_WRITES: &str = "restating writes";
/// It has no more than this. The first ones carry the most rows.
const MOST_WRITES: usize = 1024;

pub(super) fn note_restating(database: &Database, write: WriteId) -> Result<()> {
    let mut writes: Vec<WriteId> = database.get(RESTATING_WRITES)?.unwrap_or_default();
    if writes.len() == MOST_WRITES {
        return Ok(());
    }
    writes.push(write);
    database.put(RESTATING_WRITES, &writes)
}

/// Has each part of a write that had applied in the log which the device left last name the restating writes in its way.
pub(super) fn name_restatings(
    batch: &mut ReceiveBatch<'_>,
    write: &mut UnsealedWrite,
) -> Result<()> {
    let restatings: Vec<WriteId> = batch.database.get(RESTATING_WRITES)?.unwrap_or_default();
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
        body.restated_by = restater.in_the_way(part.audience, changes, &restatings)?;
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
