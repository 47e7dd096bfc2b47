//! Looking up why one of this device's writes has lost, in its audiences' records.

use circlestore_protocol::{Audience, DeviceId, Position, WriteId};
use circlestore_rows::Loss;

use crate::{Result, sync::batch::Batch};

/// The most specific loss that these audiences record for one of this device's writes.
pub(super) fn recorded_loss(
    batch: &Batch<'_>,
    id: WriteId,
    reached: Position,
    audiences: impl Iterator<Item = Audience>,
) -> Result<Option<Loss>> {
    // The write may have been saved under an id that the device has since left behind.
    let former = batch.database.progress().identity.former();
    let authors = [former, &[batch.identity.id()]].concat();
    loss_by(batch, &authors, id, reached, audiences)
}

/// The same for a write under any of these ids.
pub(super) fn loss_by(
    batch: &Batch<'_>,
    authors: &[DeviceId],
    id: WriteId,
    reached: Position,
    audiences: impl Iterator<Item = Audience>,
) -> Result<Option<Loss>> {
    let (records, mut losses) = (batch.database.rows().losses(), Vec::new());
    for audience in audiences {
        for &author in authors {
            losses.extend(records.loss_of(audience, author, id, Position::START..=reached)?);
        }
    }
    Ok(most_specific(losses))
}

/// The cause among the losses of a write's parts.
pub(super) fn most_specific(losses: Vec<Loss>) -> Option<Loss> {
    (losses.into_iter()).min_by_key(|loss| *loss == Loss::AnotherPartLost)
}
