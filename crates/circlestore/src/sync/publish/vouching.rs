//! Logging a vouch for a checkpoint that this device has found true.
//!
//! Every follower reads a manifest at about the same time, and one vouch is enough. So each waits a
//! random time that grows with the number of members, and says nothing if it reads another's
//! meanwhile. The relay refuses the few that still cross, so the log has one vouch for a manifest.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, Rosters, Vouch};

use super::{context::PublishContext, publisher::Sending, rounds::Rounds};
use crate::{Result, storage::Agreed, sync::audiences::unvouched};

/// Each member adds this fraction of [`crate::CheckpointRules::spread_ms`] to the
/// longest wait.
const MEMBERS_A_SPREAD: u64 = 20;
/// More members than this make the wait no longer.
const MOST_MEMBERS: usize = 60;

/// The vouches that one connection has yet to send, or to read back.
#[derive(Default)]
pub(in crate::sync) struct Vouching {
    to_review: BTreeSet<Audience>,
    send_at: BTreeMap<Audience, u64>,
    sent: BTreeMap<(Audience, Position), Sending>,
    rounds: Rounds,
}

impl Vouching {
    /// These audiences may have a manifest that wants this device's vouch.
    pub fn review(&mut self, audiences: impl IntoIterator<Item = Audience>) {
        self.to_review.extend(audiences);
    }

    pub(in crate::sync) fn note_sent(&mut self, audience: Audience, vouch: &Vouch, attempt: u32) {
        self.rounds.add(audience);
        self.sent
            .entry((audience, vouch.manifest))
            .or_default()
            .note(attempt);
    }

    /// Another device that has vouched will go on to the audience's other manifests, so the wait
    /// starts again.
    pub(in crate::sync) fn note_logged(&mut self, audience: Audience, vouch: &Vouch, is_own: bool) {
        self.sent.remove(&(audience, vouch.manifest));
        if !is_own && self.send_at.remove(&audience).is_some() {
            self.to_review.insert(audience);
        }
    }

    /// The vouch to send now, if any. The device has read the log to its end, and so knows which
    /// are still wanted.
    pub(super) fn next_vouch(
        &mut self,
        context: &mut PublishContext<'_>,
        attempt: u32,
        now_ms: u64,
    ) -> Result<Option<(Audience, Vouch)>> {
        for audience in std::mem::take(&mut self.to_review) {
            if !self.send_at.contains_key(&audience) && !owed_vouches(context, audience)?.is_empty()
            {
                let wait = context
                    .device
                    .random()
                    .below(longest_wait_to_vouch(context, audience));
                self.send_at.insert(audience, now_ms + wait);
            }
        }

        self.rounds.end_pause_if_due(now_ms);
        for (audience, at) in self.send_at.clone() {
            if !self.rounds.has_room_for(audience) {
                continue;
            }
            // A device that is about to disconnect may be the only other member for days.
            if at > now_ms && !context.is_hurried {
                context.outgoing.wake_by(at);
                continue;
            }
            let owed = owed_vouches(context, audience)?;

            self.sent
                .retain(|(of, at), _| *of != audience || owed.iter().any(|it| it.manifest == *at));
            let is_unsent = |vouch: &&Vouch| {
                self.sent
                    .get(&(audience, vouch.manifest))
                    .is_none_or(|it| it.is_due(attempt) && !it.is_given_up())
            };
            if let Some(vouch) = owed.iter().find(is_unsent) {
                return Ok(Some((audience, *vouch)));
            }
            // Nothing is in flight, so each that is still owed has been saved and will be read
            // back, or is given up.
            self.send_at.remove(&audience);
        }

        if let Some(next_round) = self.rounds.finish(now_ms, context.rules.spread_ms) {
            context.outgoing.wake_by(next_round);
        }
        Ok(None)
    }
}

/// The manifests that this device has found true, that need a vouch, and for which its own
/// would count.
fn owed_vouches(context: &PublishContext<'_>, audience: Audience) -> Result<Vec<Vouch>> {
    let (sync_state, me) = (context.sync_state, context.device.id());
    let (rosters, Ok(user)) = (
        &sync_state.rosters,
        sync_state.rosters.store().acting_user(me, Rosters::NOW),
    ) else {
        return Ok(Vec::new());
    };
    let waiting: Vec<_> = match audience.circle() {
        None if rosters
            .store()
            .user(user)
            .is_some_and(|user| user.may_keep(Rosters::NOW)) =>
        {
            context.device.lock().read(|database| {
                if unvouched::believed_user(database)?.is_some() {
                    return Ok(Vec::new());
                }
                Ok(database
                    .progress()
                    .checkpoint_state
                    .witnessed
                    .waiting()
                    .collect())
            })?
        }
        None => Vec::new(),
        Some(circle) => {
            let is_member = rosters.access(me, audience, Rosters::NOW).is_some();
            let held = sync_state
                .held
                .get(&circle)
                .filter(|held| is_member && held.load.is_none());
            held.into_iter()
                .flat_map(|held| held.checkpoint_state.witnessed.waiting())
                .collect()
        }
    };
    let is_owed = |it: &Agreed| {
        it.publisher != user
            && rosters.could_be_vouched(audience, it.publisher, it.pin, Rosters::NOW)
            && !sync_state.is_voided(audience, it.vouch.manifest)
    };
    Ok(waiting
        .into_iter()
        .filter(is_owed)
        .map(|it| it.vouch)
        .collect())
}

fn longest_wait_to_vouch(context: &PublishContext<'_>, audience: Audience) -> u64 {
    let rosters = &context.sync_state.rosters;
    let members = match audience.circle().and_then(|circle| rosters.circle(circle)) {
        Some(circle) => circle
            .members(rosters.store(), Rosters::NOW)
            .take(MOST_MEMBERS)
            .count() as u64,
        // Keepers are few and always on. Admins' devices stand in when the other keeper is
        // down.
        None if context.rules.keeper => 1,
        None => MEMBERS_A_SPREAD,
    };
    context.rules.spread_ms.saturating_mul(members) / MEMBERS_A_SPREAD
}
