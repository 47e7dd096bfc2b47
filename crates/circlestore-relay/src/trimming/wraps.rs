//! Deleting the wraps that the back chain has made spare.
//!
//! Every opening wraps its key for every member, so wraps would grow as devices times rotations.
//! One can go once its recipient has the next epoch's, and that is under the store's trim point. A
//! device that stayed away for so long then gets the older keys as a newcomer does. One that has
//! left keeps its last wrap, for the verdicts on its own writes, until the circle is trimmed past
//! its leaving and it could fetch none of them.

use circlestore_protocol::{Audience, DeviceId, Epoch, Position};

use crate::{Unserved, log::StoreLog, state::TrimPoints};

/// An engine may hold up appends while it deletes.
const AT_ONCE: usize = 1000;

pub(super) async fn sweep_wraps(log: &StoreLog, trim_points: &TrimPoints) -> Result<(), Unserved> {
    sweep_superseded(log, trim_points).await?;
    for (audience, trim_point) in trim_points
        .audiences
        .iter()
        .filter(|(_, trim_point)| trim_point.swept < trim_point.trimmed)
    {
        let Some(circle) = audience.circle() else {
            continue;
        };
        let leavers =
            log.view()
                .state
                .rosters()
                .leavers_wraps(circle, trim_point.swept, trim_point.trimmed);
        for (position, recipients) in leavers {
            drop_wraps(log, position, &recipients).await?;
        }
    }
    Ok(())
}

async fn sweep_superseded(log: &StoreLog, trim_points: &TrimPoints) -> Result<(), Unserved> {
    let (after, through) = (
        trim_points.wraps_swept,
        trim_points.trimmed(Audience::Store),
    );
    if after >= through {
        return Ok(());
    }
    let superseded = log.view().state.rosters().superseded_epochs(after, through);
    for (audience, epoch) in superseded {
        let spare = {
            let view = log.view();
            let (rosters, history) = (view.state.rosters(), view.state.history());
            // An opening that a device has returned after a loss has come without its wraps.
            let next = (rosters.epochs(audience)).and_then(|it| it.get(Epoch(epoch.0 + 1)));
            next.filter(|it| !history.is_lost(it.span.from))
                .and_then(|_| rosters.spare_wraps(audience, epoch))
        };
        let Some((position, recipients)) = spare else {
            continue;
        };
        drop_wraps(log, position, &recipients).await?;
    }
    Ok(())
}

async fn drop_wraps(
    log: &StoreLog,
    position: Position,
    recipients: &[DeviceId],
) -> Result<(), Unserved> {
    for recipients in recipients.chunks(AT_ONCE) {
        log.context()
            .engine()
            .drop_wraps(log.id(), position, recipients)
            .await?;
    }
    Ok(())
}
