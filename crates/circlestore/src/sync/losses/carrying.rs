//! A device that must read the store again keeps its copies of circles, so that it can still be their source.
//!
//! Reading the store again empties every table. So each circle is first written out as a full checkpoint, which stays on
//! the device as if it had been downloaded. The ordinary load then brings it back, and through the resumed store's
//! deletes and migrations. A copy that rests on something which the log has lost is not carried over, only listed.

use circlestore_protocol::{Audience, Chain, Chunk, CircleId, Position, message::Mark};
use circlestore_rows::Export;

use super::{doubts::LostChanges, lost_columns, parting::Parting};
use crate::{
    Result,
    storage::{Database, Sql, missing_authors},
    sync::{
        audiences::circles,
        batch::Batch,
        state::{
            SyncState, UNPUBLISHED,
            circle::CircleLoad,
            transfer::{self, ManifestRun, Transfer},
        },
    },
};

/// One circle's confirmed state, outside the tables.
pub(super) struct CarriedCircle {
    circle: CircleId,
    transfer: Transfer,
    chunks: Vec<Vec<u8>>,
}

/// The last write of the store on which such a circle can rest.
pub(in crate::sync) fn needs(sync_state: &SyncState) -> Position {
    let mut resumes = sync_state.rosters.resumes(Audience::Store).iter();
    let followed = resumes.rfind(|it| it.position <= sync_state.recovery.record.followed);
    followed.map_or(Position::HIGHEST, |it| it.resume.cut)
}

/// Writes out the circles that can outlast the loss. Tentative writes must be undone.
pub(super) fn take_out(
    batch: &mut Batch<'_>,
    Parting { shared, cut, .. }: Parting,
    lost: &[LostChanges],
) -> Result<Vec<CarriedCircle>> {
    let (cut, mut carried) = (cut.min(shared), Vec::new());
    for circle in Vec::from_iter(batch.sync_state.held.keys().copied()) {
        let audience = circle.into();
        let is_on_the_log = |it: &&Chain| {
            (Position::START.next()..=shared).contains(&it.last())
                && !lost.iter().any(|lost| lost.bear_on(audience, it.last()))
        };
        let in_view = batch.sync_state.chain_in_view(batch.database, audience);
        if let Some(chain) = in_view.filter(is_on_the_log) {
            if !rests_on_writes_after(batch.database, circle, chain, cut)? {
                carried.extend(export(batch, circle, cut)?);
            }
        } else if batch
            .sync_state
            .carried_chain(audience)
            .is_some_and(|it| is_on_the_log(&it))
            && needs(batch.sync_state) <= cut
        {
            carried.extend(take_out_again(batch, circle)?);
        }
    }
    Ok(carried)
}

/// Makes each circle's own checkpoint the start of its load, once it has left the view.
pub(super) fn put_back(batch: &mut Batch<'_>, carried: Vec<CarriedCircle>) -> Result<()> {
    for mut it in carried {
        let (audience, through) = (it.circle.into(), it.transfer.through.position);
        for chunk in &it.chunks {
            let hash = Chunk::of(chunk).hash;
            transfer::keep_chunk(batch.database, (audience, &mut it.transfer), hash, chunk)?;
        }
        batch.sync_state.transfers.insert(audience, it.transfer);
        batch.unsaved.transfers.insert(audience);
        circles::edit_load(batch, it.circle, |load| {
            *load = CircleLoad {
                is_surveyed: true,
                start: Some(through),
                through,
                ..CircleLoad::default()
            };
        });
    }
    Ok(())
}

/// Comes as a loaded circle enters the view. The writes of a carried one are back on this device, but not in the log.
pub(in crate::sync) fn note_loaded(batch: &Batch<'_>, audience: Audience) -> Result<()> {
    match batch.sync_state.carried_chain(audience) {
        Some(_) => missing_authors::note_in_view_again(batch.database, audience),
        None => Ok(()),
    }
}

/// Whether a circle may be wrong without the store's writes after `cut`.
fn rests_on_writes_after(
    database: &Database,
    circle: CircleId,
    chain: &Chain,
    cut: Position,
) -> Result<bool> {
    if database.progress().chain.last() <= cut {
        return Ok(false);
    }
    let rows = database.rows();
    let has_half_a_write = chain.last() > cut && rows.sequences().spans_store_after(circle, cut)?;
    let may_use_lost_columns =
        lost_columns::may_be_in_use(database, circle.into(), cut, chain.last())?;
    Ok(has_half_a_write || may_use_lost_columns || rows.is_tied_to_store_after(circle, cut)?)
}

/// `None` if a row is too large for any checkpoint.
fn export(batch: &mut Batch<'_>, circle: CircleId, cut: Position) -> Result<Option<CarriedCircle>> {
    let (audience, held) = (circle.into(), &batch.sync_state.held[&circle]);
    let through = (batch.database.progress().data.position.min(cut)).max(held.chain.last());
    let rows = batch.database.rows_mut();
    // An export checks that changes are noted from its position on, although this one will see none.
    rows.stop_tracking(audience)?;
    rows.track(audience, through)?;
    let mut export = Export::new(audience, None, through, Position::START)
        .telling_spanning(true)
        .with_columns_at(cut);
    let slices = std::iter::from_fn(|| export.next_slice(rows).transpose());
    let mut chunks = match slices.collect::<Result<Vec<_>, _>>() {
        Err(circlestore_rows::Error::BadCheckpoint(_)) => return Ok(None),
        chunks => chunks?,
    };
    chunks.retain(|it| !it.is_empty());
    let own = (UNPUBLISHED, chunks.iter().map(|it| Chunk::of(it)).collect());
    // An empty run hands on which manifest the rows had come from, since the device's vouches must say so.
    let origin = held.checkpoint_state.loaded.map(|it| (it, Vec::new()));
    let run = |(manifest, chunks)| ManifestRun {
        manifest,
        key: Default::default(),
        chunks,
    };
    let transfer = Transfer {
        runs: [own].into_iter().chain(origin).map(run).collect(),
        from: Position::START,
        through: Mark {
            position: through,
            ..Mark::default()
        },
        digest: rows.digest(audience)?,
        chain: held.chain.clone(),
        numbers: rows.sequences().author_sequences(audience)?.digest(),
        schedule: held.checkpoint_state.schedule.clone(),
        rows: export.rows(),
        starts_with_full_checkpoint: true,
        gaps: Default::default(),
        downloaded: Default::default(),
    };
    Ok(Some(CarriedCircle {
        circle,
        transfer,
        chunks,
    }))
}

/// For a circle that is still on its way back from an earlier resume.
fn take_out_again(batch: &mut Batch<'_>, circle: CircleId) -> Result<Option<CarriedCircle>> {
    let (audience, downloads) = (circle.into(), batch.database.connection());
    let Some(transfer) = batch.sync_state.transfers.remove(&audience) else {
        return Ok(None);
    };
    batch.unsaved.transfers.insert(audience);
    let chunks =
        (0..transfer.chunks().count()).map(|it| transfer.chunk(downloads, audience, 0, it));
    let chunks = chunks.collect::<Result<Option<_>, _>>()?;
    Ok(chunks.map(|chunks| CarriedCircle {
        circle,
        transfer,
        chunks,
    }))
}
