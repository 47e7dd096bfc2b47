//! Enrolling the keys that a [copy](crate::sync::copies) has drawn.

use circlestore_protocol::{Change, Composer, Denial, Intent, Rejection, Submission, Unready};

use crate::{
    Error, Event, Result,
    storage::{Durability, Sql},
    sync::{copies::new_id, replica::Replica},
};

/// How long a copy whose user is over a daily budget goes on reading before it tries to enrol
/// again. All its writes wait for that, so it is no longer than a refused write would wait.
const OVER_BUDGET_RETRY_MS: u64 = 10_000;

/// When a copy next tries to enrol its new keys.
#[derive(Clone, Copy)]
pub(in crate::sync) enum CopyEnrolment {
    Due,
    /// A relay has just said that the user is over a budget.
    Refused,
    PutOffUntil(u64),
}

impl CopyEnrolment {
    /// The entry that enrols the new keys, if it is time to send that.
    pub fn poll(&mut self, replica: &mut Replica, now_ms: u64) -> Result<Option<Submission>> {
        if !replica.sync_state.is_changing_identity {
            // Another copy may have enrolled the keys that were refused. The next change starts afresh.
            *self = Self::Due;
            return Ok(None);
        }
        if replica.session.are_rosters_incomplete() {
            return Ok(None);
        }
        if let Self::Refused = *self {
            tracing::warn!(
                "this copy cannot take its new id yet, since its user is over a daily budget"
            );
            *self = Self::PutOffUntil(now_ms + OVER_BUDGET_RETRY_MS);
        }
        if let Self::PutOffUntil(until) = *self
            && now_ms < until
        {
            replica.session.wake_by(until);
            return Ok(None);
        }
        let successor = replica
            .device
            .lock()
            .read(|database| Ok(database.progress().identity.successor().cloned()))?;
        let (rosters, keyring) = (&replica.sync_state.rosters, &replica.sync_state.keyring);
        let Some(successor) = successor.filter(|it| rosters.store().principal(it.id()).is_none())
        else {
            return Ok(None);
        };
        let (original, identity) = (replica.device.identity(), successor.identity());
        let proof = original.sign(Change::copy_proof(rosters.id(), &identity.keys()));
        let intent = Intent::Copy {
            original: original.id(),
            proof,
            moved: successor.moved(),
        };
        let composer = Composer {
            identity: &identity,
            rosters,
            keyring,
        };
        match composer.change(
            new_id::enrolling_stamp(identity.id()),
            &intent,
            &mut replica.device.random(),
        ) {
            Ok(submission) => {
                // Keys that a power cut took back would leave the moved writes to a device that
                // nobody has.
                replica
                    .device
                    .lock()
                    .write(Durability::Durable, |database| {
                        database.put("latest copy", &identity.id())
                    })?;
                return Ok(Some(submission));
            }
            Err(Unready::Denied(Denial::Rejected(limit @ Rejection::TooManyDevices))) => {
                if !std::mem::replace(&mut replica.session.own_signatures.has_reported_limit, true)
                {
                    replica.device.announce(
                        replica.device.lock(),
                        [Event::Trouble(Error::from(limit).into())],
                    );
                }
            }
            // The original has been revoked. The device ends when it has read that far.
            Err(Unready::Denied(_) | Unready::NeedsEpoch(_)) => {}
        }
        Ok(None)
    }
}
