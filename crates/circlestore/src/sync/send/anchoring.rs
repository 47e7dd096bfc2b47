//! Puts the migrations that this device has applied in the store's roster, ahead of the writes that were
//! made under them. `protocol/src/roster/store/migrations.rs` says why.

use circlestore_protocol::{Anchor, Audience, Intent, Rosters, SchemaStanding};

use super::{
    context::{Basis, SendContext},
    sender::Sender,
};
use crate::{Result, sync::replica::Replica};

pub(super) fn standing(sender: &mut Sender, replica: &mut Replica) -> Result<SchemaStanding> {
    let (applied, rosters) = (&mut sender.migrations, &replica.sync_state.rosters);
    let position = replica.device.lock().read(|database| {
        let schema = database.rows().schema();
        let latest = schema.and_then(|it| Some(it.migrations().last()?.0));
        if latest != applied.latest {
            applied.anchors = database.rows().originals().anchors()?;
            applied.latest = latest;
        }
        Ok(database.progress().data.position)
    })?;
    let me = replica.identity.id();
    Ok((rosters.store()).schema_standing(rosters.id(), me, &applied.anchors, position))
}

/// Whether the device's user may publish the store's checkpoints. Those are refused until their migrations
/// are anchored, so such a device does not wait until it has a write to send.
pub(super) fn keeps_the_store(replica: &Replica) -> bool {
    let user = replica.sync_state.user_of(replica.identity.id());
    let user = user.and_then(|it| replica.sync_state.rosters.store().user(it));
    user.is_some_and(|it| it.may_keep(Rosters::NOW))
        || (replica.sync_state.recovery).is_source(replica.identity.id(), Audience::Store)
}

/// Returns whether it was sent.
pub(super) fn send(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    anchor: Anchor,
) -> bool {
    let sync_state = &replica.sync_state;
    // The schema in view may have migrations that a resumed log has lost.
    let is_former = sync_state.rereading.is_some() && sync_state.recovery.has_questions();
    if sync_state.is_changing_identity || is_former {
        return false;
    }
    let mut context = SendContext::of(replica);
    let (id, intent) = (context.new_id(), Intent::Anchor(anchor));
    sender.send_change(&mut context, basis, id, &intent).is_ok()
}
