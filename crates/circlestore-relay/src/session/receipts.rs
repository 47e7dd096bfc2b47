//! Telling a device, before `Welcome`, which of its own entries are in the log.

use circlestore_protocol::{Audience, DeviceId, Position, Rosters, message::ToDevice};

use super::{End, Outlet, Reader};
use crate::{engine::FiledReceipt, limits::ReadLane, log::StoreLog};

/// So many writes fit in a message, however many parts each has.
const IN_A_MESSAGE: usize = 1024;

/// Sends the receipts of the entries under the device's present id.
pub(super) async fn send_own(
    log: &StoreLog,
    reader: Reader,
    mut after: Position,
    through: Position,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    // A device takes the last proof to be its latest write's, which is not known of one that has been forgotten.
    let knows_latest = log.view().state.last_write_sequence(reader.id).is_some();
    // The record of the latest write may have been trimmed, but the state keeps its proof.
    let mut latest = {
        let view = log.view();
        let has_news = view
            .state
            .last(reader.id)
            .is_some_and(|last| last.position > after);
        view.state
            .last_write_sequence(reader.id)
            .filter(|_| has_news)
    };
    let may_load = log
        .view()
        .state
        .rosters()
        .access(reader.id, Audience::Store, Rosters::NOW)
        .is_some();
    while after < through {
        let receipts = log.receipts(reader.id, after, through, outlet.lane(ReadLane::Greeting));
        let (receipts, mut proofs, end) = outlet.await_read(receipts).await?;
        for some in receipts.chunks(IN_A_MESSAGE) {
            let bare = some.iter().map(|it| it.receipt).collect();
            outlet.send(&ToDevice::Own(bare)).await?;
        }
        latest = latest.filter(|latest| !proofs.contains(latest));
        proofs.extend(latest.take_if(|_| end >= through));
        if knows_latest && !proofs.is_empty() {
            outlet.send(&ToDevice::OwnProofs(proofs)).await?;
        }
        if may_load {
            send_writes(reader.id, receipts, outlet).await?;
        }
        after = end;
    }
    Ok(())
}

/// Lists the writes under the device's other ids, if it has been copied.
pub(super) async fn send_other_ids_writes(
    log: &StoreLog,
    reader: Reader,
    cursor: Position,
    through: Position,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    let ids = log.view().state.rosters().store().ids_of(reader.id);
    for id in ids.into_iter().filter(|id| *id != reader.id) {
        let last = log.view().state.last(id).map_or(through, |it| it.position);
        let mut after = cursor;
        while after < through.min(last) {
            let receipts = log.receipts(id, after, through, outlet.lane(ReadLane::Greeting));
            let (receipts, _, end) = outlet.await_read(receipts).await?;
            send_writes(id, receipts, outlet).await?;
            after = end;
        }
    }
    Ok(())
}

async fn send_writes(
    author: DeviceId,
    receipts: Vec<FiledReceipt>,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    let writes = Vec::from_iter(receipts.into_iter().filter_map(FiledReceipt::into_write));
    for some in writes.chunks(IN_A_MESSAGE) {
        outlet
            .send(&ToDevice::OwnWrites(author, some.to_vec()))
            .await?;
    }
    Ok(())
}
