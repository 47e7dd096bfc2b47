//! Dropping the keys of an audience that the device has lost, unless it must keep them for those who remain.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, Position, Rosters};

use crate::{
    Result,
    storage::{Database, Sql},
    sync::batch::Batch,
};

/// The record that is there while a revoked device has its seed and keys.
pub(in crate::sync) const REVOKED_WITH_KEYS: &str = "revoked with keys";

/// The circles whose keys the device has, and which it does not hold.
fn keyed_but_not_held(batch: &Batch<'_>) -> BTreeSet<CircleId> {
    let keyed = (batch.sync_state.keyring.iter()).filter_map(|(audience, ..)| audience.circle());
    keyed
        .filter(|it| !batch.sync_state.held.contains_key(it))
        .collect()
}

/// Follows a `Welcome`. Circles that the device has yet to hold keep their keys.
pub(in crate::sync) fn drop_released_keys(batch: &mut Batch<'_>) -> Result<()> {
    let mut left = keyed_but_not_held(batch);
    let (me, rosters) = (batch.identity.id(), &batch.sync_state.rosters);
    left.retain(|it| rosters.access(me, (*it).into(), Rosters::NOW).is_none());
    drop_unless_needed(batch, left)
}

pub(in crate::sync) fn drop_unused_keys(batch: &mut Batch<'_>) -> Result<()> {
    drop_unless_needed(batch, keyed_but_not_held(batch))
}

fn drop_unless_needed(batch: &mut Batch<'_>, circles: BTreeSet<CircleId>) -> Result<()> {
    let mut unused = Vec::new();
    for circle in circles {
        if !are_needed(batch, circle)? {
            unused.push(circle);
        }
    }
    // Its removal can no longer be taken back.
    batch.unsaved.removals.extend(&unused);
    let outlived = Vec::from_iter(unused.iter().copied().map(Audience::from));
    batch.unsaved.has_old_keys |= !outlived.is_empty();
    batch.unsaved.outlived.extend(outlived);
    unused
        .into_iter()
        .try_for_each(|circle| drop_keys(batch, circle.into()))
}

pub(in crate::sync) fn drop_keys(batch: &mut Batch<'_>, audience: Audience) -> Result<()> {
    batch.sync_state.keyring.forget(audience);
    batch.database.keys().drop_keys(audience)
}

/// Whether the device has been revoked, and must ask a relay what has become of that.
pub(in crate::sync) fn awaits_an_answer(database: &Database) -> Result<bool> {
    Ok(database.get::<()>(REVOKED_WITH_KEYS)?.is_some())
}

/// Whether a circle that the device no longer holds may yet need its keys.
fn are_needed(batch: &Batch<'_>, circle: CircleId) -> Result<bool> {
    if batch.database.progress().revoked {
        return awaits_an_answer(batch.database);
    }
    let (me, rosters) = (batch.identity.id(), &batch.sync_state.rosters);
    if may_be_reinstated(batch) {
        return Ok(true);
    }
    let (Some(roster), Some(user)) = (rosters.circle(circle), batch.sync_state.user_of(me)) else {
        return Ok(false);
    };
    // A circle that has gone on without a reinstated user does not show that until its next change.
    let removal = (roster.periods(user).last()).map(|it| it.until.unwrap_or(it.from));
    let is_released = removal.is_some_and(|at| batch.session.has_released(circle.into(), at));
    Ok(!is_released && roster.awaits_keys_without(rosters.store(), user, Position::START))
}

pub(in crate::sync) fn may_be_reinstated(batch: &Batch<'_>) -> bool {
    let store = batch.sync_state.rosters.store();
    (store.provisionally_revoked_at(batch.identity.id()))
        .is_some_and(|at| !batch.session.has_released(Audience::Store, at))
}
