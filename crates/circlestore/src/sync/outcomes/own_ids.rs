//! Which entries are this device's, when it has had other ids or has copies.

use circlestore_protocol::{DeviceId, Identity, Position, WriteId};

use crate::{
    storage::Database,
    sync::{batch::Batch, state::SyncState},
};

/// Whether this device made the entry with this id, under its present id or, if the item has
/// finished, a former one.
pub(in crate::sync) fn is_own(
    database: &Database,
    identity: &Identity,
    author: DeviceId,
    id: WriteId,
) -> bool {
    let was_ours = database.progress().identity.former().contains(&author);
    author == identity.id() || (was_ours && database.outbox().index_of(id).is_none())
}

/// Whether an entry in a block is for one of this device's items. A queued one may be under the id
/// that the device takes at the end of the block, if a copy that was made in the middle of the change
/// has got there first.
pub(in crate::sync) fn is_own_in_block(batch: &Batch<'_>, author: DeviceId, id: WriteId) -> bool {
    is_successors(batch.database, author, id) && !batch.session.began_revoked()
        || is_own(batch.database, &batch.identity, author, id)
}

/// Whether an entry is for a queued item, and bears the id that this device is about to take.
fn is_successors(database: &Database, author: DeviceId, id: WriteId) -> bool {
    let successor = database.progress().identity.successor();
    successor.is_some_and(|it| it.id() == author) && database.outbox().index_of(id).is_some()
}

/// Whether another id of the same device made an entry. It may be for an item that both copies
/// had queued.
pub(in crate::sync) fn is_by_a_relative(
    sync_state: &SyncState,
    identity: &Identity,
    author: DeviceId,
) -> bool {
    let roster = sync_state.rosters.store();
    author != identity.id() && roster.first_id(author) == roster.first_id(identity.id())
}

/// Where this device's other copies have enrolled ids of their own.
pub(in crate::sync) fn enrolments_of_others(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
) -> Vec<Position> {
    let (rosters, history) = (&sync_state.rosters, &database.progress().identity);
    let is_anothers = |id: &DeviceId| {
        is_by_a_relative(sync_state, identity, *id)
            && *id != history.first_id(identity.id())
            && !history.former().contains(id)
            && history.successor().is_none_or(|it| it.id() != *id)
    };
    let others = rosters.store().siblings(identity.id()).into_iter();
    (others.filter(is_anothers).map(|id| rosters.enrolment(id))).collect()
}
