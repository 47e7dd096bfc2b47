//! Puts the migrations that this device has applied in the store's roster, ahead of the writes that were
//! made under them. `protocol/src/roster/store/migrations.rs` says why.

use circlestore_protocol::{Anchor, Audience, Intent, Position, Rosters, SchemaStanding};

use super::sealing::{Basis, sender_of};
use crate::{Result, Syncer};

/// The migrations that the device has applied. A session ends if the schema is built anew, so the position
/// of the latest says whether these are still all.
#[derive(Default)]
pub(super) struct AppliedMigrations {
    latest: Option<Position>,
    anchors: Vec<Anchor>,
    /// Whether the next write waits for what only another member can do about them.
    pub holds_a_write: bool,
}

pub(super) fn standing(syncer: &mut Syncer) -> Result<SchemaStanding> {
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
        || (syncer.sync_state.recovery).is_source(syncer.identity.id(), Audience::Store)
}

/// Returns whether it was sent.
pub(super) fn send(syncer: &mut Syncer, basis: Basis, anchor: Anchor) -> bool {
    let sync_state = &syncer.sync_state;
    // The schema in view may have migrations that a resumed log has lost.
    let is_former = sync_state.rereading.is_some() && sync_state.recovery.has_questions();
    if sync_state.is_changing_identity || is_former {
        return false;
    }
    let (sender, mut context) = sender_of(syncer);
    let (id, intent) = (context.new_id(), Intent::Anchor(anchor));
    sender.send_change(&mut context, basis, id, &intent).is_ok()
}
