//! The state of sending, and the steps that seal an entry and put it in flight.

use std::sync::Arc;

use circlestore_protocol::{
    Audience, Change, Composer, Denial, DeviceId, Epoch, Identity, Intent, Position, Rejection,
    Right, Rosters, Stamp, StoreChange, Submission, Unready, Wrap, WriteId, WriteKind,
    message::ToRelay,
};

use super::{
    anchoring::AppliedMigrations,
    backlog::Backlog,
    key_upkeep::KeyUpkeep,
    pipeline::{FlightKind, Pipeline},
};
use crate::{
    Device,
    entropy::Random,
    sync::{connection::outgoing::Outgoing, sync_state::SyncState},
};

/// What sending may use of the rest of the syncer.
pub(in crate::sync) struct SendContext<'a> {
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
struct Exposure {
    item: WriteId,
    key: (Audience, Epoch),
    recipients: Vec<DeviceId>,
}

/// What entries are built on.
#[derive(Clone, Copy)]
pub(in crate::sync) struct Basis {
    pub now_ms: u64,
    pub last: Stamp,
    pub cursor: Position,
    /// The data cursor. The outbox's writes are converted to the schema that holds there.
    pub folded: Position,
    /// Whether the item in hand was made offline.
    pub queued: bool,
}

#[derive(Default)]
pub(in crate::sync) struct Sender {
    pub pipeline: Pipeline,
    pub key_upkeep: KeyUpkeep,
    pub migrations: AppliedMigrations,
    backlog: Backlog,
    exposure: Option<Exposure>,
    /// Held while new writes are signed as soon as they are made. The database watches it.
    signing: Option<Arc<()>>,
}

impl Sender {
    /// The sender of the next session, which takes over what outlasts this one.
    pub fn hand_over(&mut self) -> Self {
        Self {
            pipeline: self.pipeline.for_next_session(),
            backlog: std::mem::take(&mut self.backlog),
            exposure: self.exposure.take(),
            ..Self::default()
        }
    }

    pub fn connected(&mut self) {
        self.backlog.connected();
    }

    /// Returns what stays alive until [`Self::stop_signing`], or the session's end.
    pub(super) fn start_signing(&mut self) -> std::sync::Weak<()> {
        Arc::downgrade(self.signing.get_or_insert_default())
    }

    pub fn stop_signing(&mut self) {
        self.signing = None;
    }

    /// Notes that the device is connected, with its outbox ending at `last_item`.
    pub(super) fn observe_outbox(&mut self, now_ms: u64, last_item: i64) {
        self.backlog.observe(now_ms, last_item);
    }

    pub(super) fn was_made_offline(&self, item: i64, now_ms: u64) -> bool {
        self.backlog.has(item, now_ms)
    }

    /// Replaces the key that an add was sent with, if this item is that add and has failed.
    pub(in crate::sync) fn note_rejected(&mut self, id: WriteId) {
        if let Some(Exposure {
            key: (audience, _), ..
        }) = self.exposure.take_if(|exposure| exposure.item == id)
        {
            self.key_upkeep.rotate(audience);
        }
    }

    /// Asks for a second admin's consent. Returns false if that is done already, or cannot be.
    pub(in crate::sync) fn propose(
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

    pub(in crate::sync) fn send_change(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        id: WriteId,
        intent: &Intent,
    ) -> Result<(), Unready> {
        let stamp = self.pipeline.next_stamp(basis.last, id);
        let submission = context
            .composer()
            .change(stamp, intent, &mut context.random())?;
        // An admin keeps too little of other circles' rosters to tell that a change would cost one of them.
        if self.pipeline.lacks_consent(id) && is_alone(context, &submission) {
            return Err(Denial::from(Rejection::NeedsConsent).into());
        }
        if let Intent::Add { .. } | Intent::Confirm { .. } = intent {
            self.note_exposure(id, &submission.wraps)?;
        }
        let opening = opening_behind(context, &submission);
        self.submit(context, basis, submission);
        opening
            .into_iter()
            .for_each(|opening| self.submit(context, basis, opening));
        Ok(())
    }

    pub(in crate::sync) fn open_epoch(
        &mut self,
        context: &mut SendContext<'_>,
        basis: Basis,
        audience: Audience,
    ) {
        let is_closed = context
            .sync_state
            .rosters
            .open_epoch(audience, Rosters::NOW)
            .is_none();
        if audience == Audience::Store
            && is_closed
            && !self
                .pipeline
                .take_reservation(basis.now_ms, context.outgoing)
        {
            return;
        }
        self.pipeline.count_delay();
        // This fails only if the device has lost access, and the item that needed it is then
        // rejected.
        let _ = self.send_change(
            context,
            basis,
            context.new_id(),
            &Intent::Open {
                audience,
                void: Vec::new(),
            },
        );
    }

    fn note_exposure(&mut self, item: WriteId, wraps: &[Wrap]) -> Result<(), Unready> {
        let Some(key) = wraps.first().map(|wrap| (wrap.audience, wrap.epoch)) else {
            return Ok(());
        };
        let recipients: Vec<_> = wraps.iter().map(|wrap| wrap.recipient).collect();
        let earlier = self
            .exposure
            .iter()
            .filter(|earlier| earlier.item == item && earlier.key == key);
        if earlier
            .flat_map(|earlier| &earlier.recipients)
            .any(|device| !recipients.contains(device))
        {
            return Err(Unready::NeedsEpoch(key.0));
        }
        self.exposure = Some(Exposure {
            item,
            key,
            recipients,
        });
        Ok(())
    }

    pub(in crate::sync) fn submit(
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
            Some(WriteKind::Pin | WriteKind::Manifest(_) | WriteKind::Vouch(_)) => {
                FlightKind::CheckpointStep
            }
        };
        pipeline.sent(entry.stamp, bytes, kind, basis.cursor);

        context.outgoing.push(ToRelay::Submit {
            attempt: pipeline.attempt(),
            queued: basis.queued,
            folded: Some(basis.folded),
            submission,
        });
    }
}

/// Whether the store requires consent, and no other admin has proposed this change.
fn is_alone(context: &SendContext<'_>, Submission { entry, .. }: &Submission) -> bool {
    let (state, me) = (context.sync_state, context.identity.id());
    let motion = entry.roster().and_then(|it| it.change.motion());
    let mut proposals = state.rosters.store().consent().proposals().iter();
    state.is_bound_to_consent(me)
        && !proposals
            .any(|it| Some(it.user) != state.user_of(me) && Some(&it.motion) == motion.as_ref())
}

/// Wrapping the store's key for every device takes seconds. The remover does it before it sends
/// the revocation, and sends both together, so that nobody's writes wait.
fn opening_behind(
    context: &SendContext<'_>,
    Submission { entry, .. }: &Submission,
) -> Option<Submission> {
    let revocation = entry.roster().filter(|roster| {
        matches!(
            roster.change,
            Change::Store(
                StoreChange::Grant {
                    right: Right::Admin,
                    ..
                } | StoreChange::Set(_)
                    | StoreChange::Revoke { .. }
            )
        )
    })?;
    let rosters = context
        .sync_state
        .rosters
        .assuming(entry.author, revocation)
        .ok()?;
    if rosters.open_epoch(Audience::Store, Rosters::NOW).is_some() {
        return None;
    }
    let open = Intent::Open {
        audience: Audience::Store,
        void: Vec::new(),
    };
    let composer = Composer {
        rosters: &rosters,
        ..context.composer()
    };
    composer
        .change(
            entry.stamp.followed_by(context.new_id()),
            &open,
            &mut context.random(),
        )
        .ok()
}
