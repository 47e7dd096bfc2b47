//! Whether a device is current, and if not, what it waits for.

use circlestore_protocol::{Audience, Rejection};

use super::{mode::Mode, parts::Parts};
use crate::{
    Error,
    sync::{replica::Replica, status::SyncStatus, upkeep::shrinker::Shrinker},
};

/// All that the answer depends on.
pub(super) struct Outlook<'a> {
    pub replica: &'a Replica,
    pub mode: &'a Mode,
    pub parts: &'a Parts,
    /// The device has been revoked, and no relay has yet said what has become of that.
    pub awaits_an_answer: bool,
    /// It has been shut out, and has yet to deliver the writes that it hands over.
    pub must_hand_over: bool,
    /// The device must do its share of publishing and vouching before it counts as current.
    pub owes_its_share: bool,
}

impl Outlook<'_> {
    /// What keeps it from being current until another member helps, or a budget is renewed.
    pub fn obstacle(&self) -> Option<Error> {
        let has_read_all =
            self.replica.session.has_reached_head() && !self.replica.sync_state.is_loading();
        match self.standing() {
            // A read of a file waits on a sync, and must not fail for what holds up the rest.
            _ if self.parts.files.is_awaited() => None,
            SyncStatus::Working if has_read_all && self.parts.reporter.is_held_up() => {
                Some(Error::RelayRestored)
            }
            SyncStatus::BadKey(audience, _) | SyncStatus::BadCheckpoint(audience)
                if self.replica.is_on_hold(audience) =>
            {
                Some(Rejection::Unconfirmed.into())
            }
            SyncStatus::BadCheckpoint(audience)
                if self.replica.sync_state.recovery.waits(audience)
                    || (self.replica.sync_state.retry_states.get(&audience))
                        .is_some_and(|it| it.awaits_a_source()) =>
            {
                Some(Error::RelayRestored)
            }
            SyncStatus::Working if has_read_all => (self.parts.sender.obstacle()).or_else(|| {
                self.parts
                    .files
                    .obstacle()
                    .filter(|_| self.parts.sender.is_idle())
            }),
            standing => standing.obstacle(),
        }
    }

    /// Where it stands.
    pub fn standing(&self) -> SyncStatus {
        let Replica {
            session,
            sync_state,
            ..
        } = self.replica;
        if sync_state.revoked
            && !self.awaits_an_answer
            && !self.must_hand_over
            && !self.replica.is_ahead_of_disk()
            && !session.has_work()
        {
            SyncStatus::Revoked
        } else if session.is_over() {
            SyncStatus::Reconnect
        } else if self.mode.is_resting() {
            SyncStatus::Resting
        } else if !session.is_welcome() {
            SyncStatus::Greeting
        } else if !session.has_reached_head()
            || self.parts.sender.is_busy(self.owes_its_share)
            || self.parts.reporter.is_busy()
            || sync_state.is_loading()
            || sync_state.staged.is_some()
            || self.replica.upkeep.needs_a_copy()
        {
            SyncStatus::Working
        } else if self.mode.is_loading() {
            match sync_state.store_missing {
                _ if sync_state.transfers.contains_key(&Audience::Store) => SyncStatus::Working,
                Some(epoch) => SyncStatus::BadKey(Audience::Store, epoch),
                None if sync_state.is_stuck(Audience::Store) => {
                    SyncStatus::BadCheckpoint(Audience::Store)
                }
                None => SyncStatus::Working,
            }
        } else if let Some(epoch) = sync_state.store_missing {
            SyncStatus::BadKey(Audience::Store, epoch)
        } else if sync_state.rereading.is_some() {
            SyncStatus::Working
        } else if sync_state.is_changing_identity && session.has_work() {
            // A copy's outbox waits for its new id, which needs no circle.
            SyncStatus::Working
        } else if let Some(circle) = sync_state
            .loading
            .iter()
            .find(|circle| sync_state.is_stuck((**circle).into()))
        {
            SyncStatus::BadCheckpoint((*circle).into())
        } else if session.outbox_waits()
            && let Some((audience, epoch)) = sync_state.missing_keys().next()
        {
            SyncStatus::BadKey(audience, epoch)
        } else if session.has_work()
            || self.parts.reporter.keeps_items_pending()
            || self.parts.files.is_busy()
            || self.parts.handovers.is_busy(session.is_awaited())
            || self.replica.upkeep.shrinker == Shrinker::Shrinking
            || (self.owes_its_share && self.parts.publishing.publisher.is_busy())
            || (self.owes_its_share && self.parts.retirer.is_busy())
            || self.replica.upkeep.merger.holds_up(self.owes_its_share)
        {
            SyncStatus::Working
        } else {
            sync_state
                .missing_keys()
                .next()
                .map_or(SyncStatus::Current, |(audience, epoch)| {
                    SyncStatus::BadKey(audience, epoch)
                })
        }
    }
}
