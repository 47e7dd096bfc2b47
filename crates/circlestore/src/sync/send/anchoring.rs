//! Puts the migrations that this device has applied in the store's roster, ahead of the writes that were
//! made under them. `protocol/src/roster/store/migrations.rs` says why.

use circlestore_protocol::{Anchor, DeviceId, Intent, Position, Rosters, SchemaStanding, UserId};

use super::{outbound, sender::Basis};
use crate::{
    Result, Syncer,
    storage::{Database, Task},
};

/// The migrations that the device has applied. A session ends if the schema is built anew, so the position
/// of the latest says whether these are still all.
#[derive(Default)]
pub(in crate::sync) struct AppliedMigrations {
    latest: Option<Position>,
    anchors: Vec<Anchor>,
    /// Whether the next write waits for what only another member can do about them.
    pub holds_a_write: bool,
}

pub(in crate::sync) fn standing(syncer: &mut Syncer) -> Result<SchemaStanding> {
    let (applied, rosters) = (
        &mut syncer.session.sender.migrations,
        &syncer.sync_state.rosters,
    );
    let position = syncer.device.lock().read(|database| {
        let schema = database.rows().schema();
        let latest = schema.and_then(|it| Some(it.migrations().last()?.0));
        if latest != applied.latest {
            applied.anchors = database.rows().originals().anchors()?;
            applied.latest = latest;
        }
        Ok(database.progress().data.position)
    })?;
    let me = syncer.identity.id();
    Ok((rosters.store()).schema_standing(rosters.id(), me, &applied.anchors, position))
}

/// Whether the device's user may publish the store's checkpoints. Those are refused until their migrations
/// are anchored, so such a device does not wait until it has a write to send.
pub(super) fn keeps_the_store(syncer: &Syncer) -> bool {
    let user = syncer.sync_state.user_of(syncer.identity.id());
    let user = user.and_then(|it| syncer.sync_state.rosters.store().user(it));
    user.is_some_and(|it| it.may_keep(Rosters::NOW))
}

/// Whether a change revokes this very device, ahead of the anchor of a migration that it has sent or applied.
/// Another user's writes could then wait for a second witness who never comes.
pub(super) fn would_leave_unanchored(
    database: &Database,
    standing: SchemaStanding,
    (device, user): (DeviceId, Option<UserId>),
    (seq, intent): (i64, &Intent),
) -> bool {
    let (Intent::Revoke { users, devices } | Intent::RevokeLineage { users, devices, .. }) = intent
    else {
        return false;
    };
    let mut earlier = database.outbox().items().iter().filter(|it| it.seq < seq);
    (devices.contains(&device) || user.is_some_and(|it| users.contains(&it)))
        && match standing {
            SchemaStanding::Owes(_) => true,
            SchemaStanding::Anchored => earlier.any(|it| matches!(it.task, Task::Migrate(_))),
            SchemaStanding::Unsettled | SchemaStanding::Disputed | SchemaStanding::Contradicted => {
                false
            }
        }
}

/// Returns whether it was sent.
pub(in crate::sync) fn send(syncer: &mut Syncer, basis: Basis, anchor: Anchor) -> bool {
    if syncer.sync_state.is_changing_identity
        || syncer.session.sender.pipeline.over_budget().is_some()
    {
        return false;
    }
    let (sender, mut context) = outbound::sender_of(syncer);
    let (id, intent) = (context.new_id(), Intent::Anchor(anchor));
    sender.send_change(&mut context, basis, id, &intent).is_ok()
}
