//! Deleting the wraps that the back chain has made spare.
//!
//! Every opening wraps its key for every member, so wraps would grow as devices times rotations. One can go once its
//! recipient has the next epoch's, and that is under the store's floor. A device that stayed away for so long then
//! gets the older keys as a newcomer does. One that has left keeps its last wrap, for the verdicts on its own writes.

use circlestore_protocol::Audience;

use super::Floors;
use crate::{Unserved, log::Log};

/// An engine may hold up appends while it deletes.
const AT_ONCE: usize = 1000;

pub(super) async fn sweep_wraps(log: &Log, floors: &Floors) -> Result<(), Unserved> {
    let (site, after, through) = (&log.site, floors.wraps_swept, floors.trimmed(Audience::Store));
    if after >= through {
        return Ok(());
    }
    let superseded = log.view().state.rosters().superseded_epochs(after, through);
    for (audience, epoch) in superseded {
        let spare = log.view().state.rosters().spare_wraps(audience, epoch);
        let Some((position, recipients)) = spare else { continue };
        for recipients in recipients.chunks(AT_ONCE) {
            site.engine.drop_wraps(log.id, position, recipients).await?;
        }
    }
    Ok(())
}
