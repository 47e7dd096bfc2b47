//! Logging that an audience's deleted rows are older than the retention, so that every reader forgets them.
//!
//! Any device that may write to the audience does it, so it happens in a circle that never needs a checkpoint too.
//! One entry is enough, so a device looks only now and then, and waits until the oldest is well past the retention.
//! One that is about to publish a checkpoint does not wait, since those who join later would find the rows there.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, Rosters};

use super::context::PublishContext;
use crate::Result;

/// How often in a retention a device looks, and how many entries an audience needs in one at most.
const LOOKS: u64 = 16;
const SHORTEST_PAUSE_MS: u64 = 100;
/// How long a checkpoint waits for the entry to be read back. The relay may have refused it.
const LONGEST_WAIT_MS: u64 = 2000;

/// What one connection has found to be past the retention.
#[derive(Default)]
pub(in crate::sync) struct Forgetting {
    look_at: u64,
    /// The entries to send, each with the position that it names.
    due: BTreeSet<(Audience, Position)>,
    /// When each audience's entry was last found to be due. None is tried twice between two looks.
    tried_at: BTreeMap<Audience, u64>,
}

impl Forgetting {
    /// The next entry to send. The device has read the log to its end.
    pub(super) fn next(
        &mut self,
        context: &mut PublishContext<'_>,
        now_ms: u64,
    ) -> Result<Option<(Audience, Position)>> {
        if now_ms >= self.look_at {
            self.look(context, now_ms, None)?;
        }
        Ok(self.due.first().copied())
    }

    /// Notes that what [`Self::next`] gave has been sent, or never can be.
    pub(super) fn note_sent(&mut self, audience: Audience) {
        self.due.extract_if(.., |it| it.0 == audience).next();
    }

    /// Whether a checkpoint of the audience should wait for an entry that forgets.
    pub(super) fn goes_first(
        &mut self,
        context: &mut PublishContext<'_>,
        audience: Audience,
        now_ms: u64,
    ) -> Result<bool> {
        let has_expired = self.look(context, now_ms, Some(audience))?;
        let until = self.tried_at.get(&audience).map(|it| it + LONGEST_WAIT_MS);
        let until = until.filter(|it| has_expired && now_ms < *it);
        until.inspect(|it| context.outgoing.wake_by(*it));
        Ok(until.is_some())
    }

    /// Returns whether the `urgent` audience has records that are past the retention.
    fn look(
        &mut self,
        context: &mut PublishContext<'_>,
        now_ms: u64,
        urgent: Option<Audience>,
    ) -> Result<bool> {
        let (mut all, retention_ms) = context.device.lock().read(|database| {
            let rows = database.rows();
            Ok((rows.expired_deletions()?, rows.retention_ms()?))
        })?;
        let pause = (retention_ms.cast_unsigned() / LOOKS).max(SHORTEST_PAUSE_MS);
        self.look_at = now_ms + pause;
        self.tried_at
            .retain(|_, at| now_ms < *at + pause.max(2 * LONGEST_WAIT_MS));
        let mut is_urgent = false;
        all.retain(|it, _| may_log(context, *it));
        for (audience, expired) in all {
            context.outgoing.wake_by(self.look_at);
            let is_due = |for_ms| for_ms >= pause || urgent == Some(audience);
            if let Some(expired) = expired.filter(|it| is_due(it.for_ms)) {
                is_urgent |= urgent == Some(audience);
                self.tried_at.entry(audience).or_insert_with(|| {
                    self.due
                        .extend([expired.older_through, expired.through].map(|it| (audience, it)));
                    now_ms
                });
            }
        }
        Ok(is_urgent)
    }

    /// Some device has logged such an entry.
    pub fn note_forgotten(&mut self, audience: Audience, through: Position) {
        self.due.retain(|it| it.0 != audience || it.1 > through);
    }
}

fn may_log(context: &PublishContext<'_>, audience: Audience) -> bool {
    let (sync_state, me) = (context.sync_state, context.device.id());
    let is_in_view = |circle| {
        sync_state
            .held
            .get(&circle)
            .is_some_and(|it| it.load.is_none())
    };
    audience.circle().is_none_or(is_in_view)
        && sync_state
            .rosters
            .access(me, audience, Rosters::NOW)
            .is_some()
        && !sync_state.rosters.is_read_only(me, audience)
}
