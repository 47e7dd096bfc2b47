//! The steps that seal an entry and put it in flight.

use circlestore_protocol::{
    Audience, Change, Composer, Denial, DeviceId, Epoch, Identity, Intent, Motion, Position,
    Rejection, Rosters, Stamp, StoreChange, Submission, Unready, Wrap, WriteId, WriteKind,
};

use super::{
    openings,
    pauses::ServedItem,
    pipeline::{Flight, FlightKind},
    plan::{Planned, SendPlan},
    runs::RUN_ENTRIES,
    sender::Sender,
    uploads::Submit,
};
use crate::{
    Device,
    entropy::Random,
    storage::Database,
    sync::{Syncer, connection::outgoing::Outgoing, sync_state::SyncState},
};

/// What sending may use of the rest of the syncer.
pub(super) struct SendContext<'a> {
    pub device: &'a Device,
    pub identity: &'a Identity,
    pub sync_state: &'a SyncState,
    pub outgoing: &'a mut Outgoing,
}

impl<'a> SendContext<'a> {
    pub fn composer(&self) -> Composer<'a> {
        Composer {
            identity: self.identity,
            rosters: &self.sync_state.rosters,
            keyring: &self.sync_state.keyring,
        }
    }

    pub fn random(&self) -> Random<'a> {
        self.device.random()
    }

    pub fn new_id(&self) -> WriteId {
        WriteId(self.random().bytes())
    }
}

/// The devices that an add was last sent with a circle's key for.
///
/// A relay discards what it refuses. In case it does not, the key is replaced if one of them is not
/// to have it after all.
pub(super) struct Exposure {
    item: WriteId,
    key: (Audience, Epoch),
    recipients: Vec<DeviceId>,
}

/// What entries are built on.
#[derive(Clone, Copy)]
pub(super) struct Basis {
    pub now_ms: u64,
    pub last: Stamp,
    pub cursor: Position,
    /// The data cursor. The outbox's writes are converted to the schema that holds there.
    pub folded: Position,
    /// Whether the item in hand was made offline.
    pub queued: bool,
    pub served: Option<ServedItem>,
}

impl Basis {
    pub fn of(database: &Database, now_ms: u64) -> Self {
        Self {
            now_ms,
            last: database.progress().last,
            cursor: database.progress().roster.position,
            folded: database.progress().data.position,
            queued: false,
            served: None,
        }
    }
}

pub(super) fn sender_of(syncer: &mut Syncer) -> (&mut Sender, SendContext<'_>) {
    let context = SendContext {
        device: &syncer.device,
        identity: &syncer.identity,
        sync_state: &syncer.sync_state,
        outgoing: &mut syncer.session.outgoing,
    };
    (&mut syncer.session.sender, context)
}

impl Sender {
    /// Follows an item's end unsent. If it is an add, the key that it was sent with is replaced.
    pub(super) fn note_rejected(&mut self, id: WriteId) {
        self.pipeline.pauses.forget(id);
        for exposure in self.exposures.extract_if(.., |it| it.item == id) {
            self.key_upkeep.rotate(exposure.key.0);
        }
    }

    /// Asks for a second admin's consent. Returns false if that is done already, or cannot be.
    pub(super) fn propose(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        intent: &Intent,
    ) -> bool {
        let motion = context
            .composer()
            .motion(basis.last, intent, &mut context.random());
        motion.is_some_and(|motion| {
            self.send_change(context, basis, context.new_id(), &Intent::Propose(motion))
                .is_ok()
        })
    }

    pub(super) fn send_change(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        id: WriteId,
        intent: &Intent,
    ) -> Result<(), Unready> {
        self.send_change_with(context, basis, id, intent, None)
    }

    /// `list` is that of the code which the change makes.
    pub(super) fn send_change_with(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        id: WriteId,
        intent: &Intent,
        list: Option<Wrap>,
    ) -> Result<(), Unready> {
        let stamp = self.pipeline.next_stamp(basis.last, id);
        let mut submission = context
            .composer()
            .change(stamp, intent, &mut context.random())?;
        submission.wraps.extend(list);
        submission.check_size()?;
        // An admin keeps too little of other circles' rosters to tell that a change would cost one of them.
        let motion = submission.entry.roster().and_then(|it| it.change.motion());
        let is_proposal = (submission.entry.roster())
            .is_some_and(|it| matches!(it.change, Change::Store(StoreChange::Propose(_))));
        let stands = |why: &Rejection| match why {
            // Without that, it was for a paper key that had just become senior, which the change now leaves out.
            Rejection::NeedsConsent => {
                context
                    .sync_state
                    .is_bound_to_consent(context.identity.id())
                    && !is_seconded(context, motion.as_ref())
            }
            // Someone who has left is sent none of what has happened in the circle since.
            Rejection::Superseded => matches!(intent, Intent::Reinstate { .. }),
            _ => matches!(
                intent,
                Intent::RevokeLineage { .. }
                    | Intent::Remove { destroy: false, .. }
                    | Intent::Reinstate { .. }
            ),
        };
        if !is_proposal && let Some(why) = self.pipeline.objection_to(id).filter(stands) {
            let (state, me) = (context.sync_state, context.identity.id());
            if let Some(motion) = motion.filter(|it| state.rosters.can_suspend(me, it)) {
                return self.send_change(context, basis, id, &Intent::Propose(motion));
            }
            return Err(Denial::from(why).into());
        }
        if let Intent::Add { .. } | Intent::Confirm { .. } = intent {
            self.note_exposure(id, &submission.wraps)?;
        }
        let opening = openings::behind(context, &submission.entry);
        self.submit(context, basis, submission);
        opening
            .into_iter()
            .for_each(|opening| self.submit(context, basis, opening));
        Ok(())
    }

    /// Opens the epochs that the rest of a run would otherwise wait for one by one. A pass needs an open one.
    pub(super) fn open_epochs_for_passes(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        rest: &[Planned],
    ) {
        let rosters = &context.sync_state.rosters;
        for item in rest {
            if let SendPlan::Change(Intent::Add {
                circle, invited, ..
            }) = &item.plan
                && !invited.is_empty()
                && rosters.open_epoch((*circle).into(), Rosters::NOW).is_none()
                && !self.pipeline.has_a_full_run()
            {
                let (audience, void) = ((*circle).into(), Vec::new());
                // If this fails, the add is rejected in its turn.
                let _ = self.send_change(
                    context,
                    basis,
                    context.new_id(),
                    &Intent::Open { audience, void },
                );
            }
        }
    }

    fn note_exposure(&mut self, item: WriteId, wraps: &[Wrap]) -> Result<(), Unready> {
        let Some(key) = wraps.first().map(|wrap| (wrap.audience, wrap.epoch)) else {
            return Ok(());
        };
        let recipients: Vec<_> = wraps.iter().map(|wrap| wrap.recipient).collect();
        let earlier = self
            .exposures
            .iter()
            .filter(|earlier| earlier.item == item && earlier.key == key);
        if earlier
            .flat_map(|earlier| &earlier.recipients)
            .any(|device| !recipients.contains(device))
        {
            return Err(Unready::NeedsEpoch(key.0));
        }
        self.exposures.retain(|it| it.item != item);
        // Adds are sent in order, so any before these have ended.
        self.exposures
            .drain(..self.exposures.len().saturating_sub(2 * RUN_ENTRIES));
        self.exposures.push(Exposure {
            item,
            key,
            recipients,
        });
        Ok(())
    }

    pub(super) fn submit(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        submission: Submission,
    ) {
        let (entry, pipeline) = (&submission.entry, &mut self.pipeline);
        let sealed = entry
            .write()
            .into_iter()
            .flat_map(|write| write.parts())
            .map(|part| part.sealed.len());
        let bytes = sealed.sum::<usize>() + submission.wraps.len() * Wrap::BYTES;
        let kind = match entry.write().map(|write| &write.kind) {
            // What follows a rejection may depend on the rejected item. A handover is sent until it has been read.
            None | Some(WriteKind::RejectionNotice | WriteKind::Handover) => {
                FlightKind::RosterChange
            }
            Some(
                WriteKind::Changes
                | WriteKind::Withdrawn
                | WriteKind::AskFullCheckpoint
                | WriteKind::Returned(_)
                | WriteKind::Restated(_),
            ) => FlightKind::Write,
            Some(
                WriteKind::Pin
                | WriteKind::Manifest(_)
                | WriteKind::Vouch(_)
                | WriteKind::Forget(_),
            ) => FlightKind::CheckpointStep,
        };
        let flight = Flight {
            stamp: entry.stamp,
            bytes,
            kind,
            served: basis.served,
        };
        pipeline.sent(flight, basis.cursor);

        self.uploads.push(Submit {
            attempt: pipeline.attempt(),
            queued: basis.queued,
            folded: Some(basis.folded),
            claims: crate::sync::files::claims_to_upload(context.device, &submission),
            submission,
        });
        (self.uploads).release(basis.now_ms, pipeline.attempt(), context.outgoing);
    }
}

/// Whether the store requires consent, and another admin has proposed this.
fn is_seconded(context: &SendContext<'_>, motion: Option<&Motion>) -> bool {
    let (state, me) = (context.sync_state, context.identity.id());
    let mut proposals = state.rosters.store().consent().proposals().iter();
    state.is_bound_to_consent(me)
        && proposals.any(|it| Some(it.user) != state.user_of(me) && Some(&it.motion) == motion)
}
