//! Mending rows whose audience column outside damage has made unreadable.

use circlestore_protocol::Audience;

use crate::{
    Error, Event, Result,
    sync::{replica::Replica, session::phase::EndReason},
};

pub(in crate::sync) fn are_the_cause(error: &Error) -> bool {
    matches!(error, Error::Rows(it) if it.is_a_stray_row())
}

/// Tries each audience in turn, and keeps the one whose digest proves that the rows are its own. The work that met
/// them is then done again. If there is none, nothing changes: a row may be the last copy, so it is never deleted.
pub(in crate::sync) fn mend(replica: &mut Replica) -> Result<()> {
    let damage = || Error::from(circlestore_rows::Error::STRAY_ROW);
    replica.recover()?;
    let circles = Vec::from_iter(replica.sync_state.held.keys().copied().map(Audience::from));
    for audience in circles.into_iter().chain([Audience::Store]) {
        let outcome = replica.transact(|batch| {
            batch.database.rows_mut().adopt_strays(audience)?;
            batch.take_writes_off()?;
            let rows = batch.database.rows();
            rows.loose_rows().check_audiences()?;
            if rows.recompute_digest(audience)? != rows.digest(audience)? {
                return Err(damage());
            }
            batch.events.push(Event::Trouble(damage().into()));
            Ok(())
        });
        if outcome.is_ok() {
            tracing::warn!("rows that named no audience have been mended");
            replica.session.end(EndReason::CircleFailed);
            return Ok(());
        }
        replica.recover()?;
    }
    Err(damage())
}
