//! Reading the log again because the user has asked for that, as when the device has loaded false rows.
//!
//! The device keeps its keys, its rosters and its outbox. Until it is current again it loads a checkpoint only
//! where the log has been trimmed, since the relay would otherwise offer it the false one again.

use crate::{
    Result,
    storage::{Durability, RELOAD_ASKED, ROWS_DAMAGED, Sql},
    sync::{audiences::rereading, replica::Replica, state::REPLAYING},
};

/// Begins a reload that has been asked for, or ends one. It waits until the device is level with a relay, so
/// no rows leave the view for a relay that cannot serve it.
pub(in crate::sync) fn poll(
    replica: &mut Replica,
    may_be_asked: &mut bool,
    is_folding: bool,
) -> Result<()> {
    let (session, sync_state) = (&replica.session, &replica.sync_state);
    // A founder's first rows are nowhere else until she has published them.
    if !session.is_level() || sync_state.revoked || session.owes_first_rows() {
        return Ok(());
    }
    // The restored log may have been replaced by a shorter one before the device had read any of it.
    let head = session.head();
    if replica.device.lock().waits_beyond(head)? {
        return replica.transact(|batch| batch.database.begin_reading_again(head));
    }
    if sync_state.is_replaying && sync_state.loading.is_empty() && is_folding {
        replica.transact(|batch| {
            batch.sync_state.is_replaying = false;
            batch.database.forget(REPLAYING)
        })?;
    }
    if !std::mem::take(may_be_asked) {
        return Ok(());
    }
    let is_under_way = replica.sync_state.rereading.is_some();
    let asked = replica.device.lock().read(|it| {
        let damage = it.get::<()>(ROWS_DAMAGED)?.filter(|()| !is_under_way);
        Ok(it.get(RELOAD_ASKED)?.or(damage))
    })?;
    if asked.is_none() {
        return Ok(());
    }
    tracing::warn!("the device reads the log again, as its user has asked");
    replica.transact_with(Durability::Durable, |batch| {
        rereading::begin(batch)?;
        batch.sync_state.is_replaying = true;
        batch.database.put(REPLAYING, &())?;
        batch.database.forget(RELOAD_ASKED)
    })
}
