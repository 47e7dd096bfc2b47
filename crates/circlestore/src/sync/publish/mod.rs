//! Making checkpoints, and vouching for those of other devices.
//!
//! A publication exports in slices while the log goes on, logs a pin, is closed when that pin is read, and logs its manifest. This
//! folder only words those entries. The syncer hands them to the sender.

mod context;
mod forgetting;
mod full_checkpoint_requests;
mod publisher;
mod rounds;
mod vouching;

use circlestore_protocol::{Audience, Hash, Position, WriteKind};

use self::{
    context::{ExportContext, PublishContext},
    forgetting::Forgetting,
    publisher::Publisher,
    vouching::Vouching,
};
use super::{batch::Batch, replica::Replica, state::SyncState};
use crate::{Device, Result};

/// To take off writes that use so many rows, and put them back, costs about as much as a slice.
const LONG_QUEUE_ACCESSES: usize = 1000;

/// All that one session does for checkpoints.
#[derive(Default)]
pub(in crate::sync) struct Publishing {
    pub publisher: Publisher,
    pub vouching: Vouching,
    pub forgetting: Forgetting,
}

/// What [`Publishing`] is told of the rest of the session, for one step.
#[derive(Clone, Copy)]
pub(in crate::sync) struct Occasion {
    pub now_ms: u64,
    /// The device may disconnect as soon as it is current, so nothing is put off.
    pub is_hurried: bool,
    /// The rows follow the blocks as they come.
    pub is_folding: bool,
    /// Some entry of this device's is unanswered.
    pub has_flights: bool,
    /// How often the sender has started again. What was sent before that must be sent anew.
    pub attempt: u32,
}

/// The relay has not kept the rows that the store starts with.
pub(in crate::sync) struct FirstRowsRefused;

impl Publishing {
    /// Starts the checkpoints that are due, and exports one more slice. The founder of a store that
    /// starts with rows publishes them at once, whatever her rules say.
    pub fn poll(
        &mut self,
        replica: &mut Replica,
        occasion: Occasion,
    ) -> Result<Option<FirstRowsRefused>> {
        if !occasion.is_folding
            || !replica.session.has_reached_head()
            || is_sending_a_long_queue(&replica.device, occasion.has_flights)
        {
            return Ok(None);
        }
        let (now_ms, owes_first_rows) = (occasion.now_ms, replica.session.owes_first_rows());
        let mut context = PublishContext::of(replica, occasion.is_hurried);
        if !owes_first_rows {
            self.publisher.start_what_is_due(&mut context, now_ms)?;
        } else if !self.publisher.start_first_rows(&mut context) {
            return Ok(Some(FirstRowsRefused));
        }
        let Some(audience) = self.publisher.next_to_export() else {
            return Ok(None);
        };
        if self.publisher.is_starting(audience)
            && self.forgetting.goes_first(&mut context, audience, now_ms)?
        {
            return Ok(None);
        }
        let records = replica.rules.slice_records;
        replica.transact(|batch| {
            self.publisher
                .export_slice(ExportContext::of(batch), audience, records)
        })?;
        // The pause gives the app's commits a turn, and no app is running yet during an import.
        replica
            .session
            .wake_by(now_ms + u64::from(!owes_first_rows));
        Ok(None)
    }

    /// Starts a full checkpoint whatever the device's rules say, and returns true, unless one is under way.
    pub fn start_full_checkpoint(&mut self, replica: &mut Replica, audience: Audience) -> bool {
        self.publisher
            .start_full(&mut PublishContext::of(replica, true), audience)
    }

    /// The next write about a checkpoint to send, with its body, once the outbox has had its turn.
    pub fn next_step(
        &mut self,
        replica: &mut Replica,
        occasion: Occasion,
    ) -> Result<Option<(Audience, WriteKind, Vec<u8>)>> {
        let Occasion {
            now_ms, attempt, ..
        } = occasion;
        let wanted = replica.sync_state.in_need_of_a_full_checkpoint();
        let is_changing_identity = replica.sync_state.is_changing_identity;
        // These go alone: a relay refuses one that another device has sent first, and all that is behind it.
        let is_alone =
            replica.session.delivered() >= replica.session.head() && !occasion.has_flights;
        if let Some(audience) = wanted.filter(|_| is_alone) {
            return Ok(Some((audience, WriteKind::AskFullCheckpoint, Vec::new())));
        }
        // A copy must read on to take its new id, so it asks for a checkpoint that lets it. It sends nothing else.
        if is_changing_identity {
            return Ok(None);
        }
        if is_alone && occasion.is_folding {
            let mut context = PublishContext::of(replica, occasion.is_hurried);
            if let Some((audience, through)) = self.forgetting.next(&mut context, now_ms)? {
                return Ok(Some((audience, WriteKind::Forget(through), Vec::new())));
            }
            if let Some((audience, vouch)) =
                self.vouching.next_vouch(&mut context, attempt, now_ms)?
            {
                return Ok(Some((audience, WriteKind::Vouch(vouch.into()), Vec::new())));
            }
        }
        Ok(self.publisher.next_entry(attempt))
    }

    /// Notes that what [`Self::next_step`] gave has been sent, or never can be.
    pub fn note_step(
        &mut self,
        sync_state: &mut SyncState,
        (audience, kind): (Audience, &WriteKind),
        attempt: u32,
        is_sent: bool,
    ) {
        match kind {
            WriteKind::Vouch(vouch) => self.vouching.note_sent(audience, vouch, attempt),
            WriteKind::Forget(_) => self.forgetting.note_sent(audience),
            WriteKind::AskFullCheckpoint => sync_state.note_full_checkpoint_asked(audience),
            WriteKind::Pin
            | WriteKind::Manifest(_)
            | WriteKind::Changes
            | WriteKind::Withdrawn
            | WriteKind::Returned(_)
            | WriteKind::RejectionNotice
            | WriteKind::Handover
            | WriteKind::Restated(_) => self.publisher.note_sent(audience, attempt, is_sent),
        }
    }

    /// Follows this device's own pin. The rows must be as of that.
    pub fn close_checkpoint(
        &mut self,
        batch: &mut Batch<'_>,
        audience: Audience,
        through: Position,
        digest: Hash,
    ) -> Result<()> {
        let Some((state, chain)) = batch.checkpoint_state(audience) else {
            return Ok(());
        };
        let (schedule, chain) = (state.schedule.clone(), chain.clone());
        (self.publisher).close(
            ExportContext::of(batch),
            audience,
            through,
            digest,
            schedule,
            chain,
        )
    }
}

/// Each slice of an export takes all the undecided writes off and puts them back, so an export
/// waits for a long queue. It does not wait for one that is stuck, which may be waiting for a
/// checkpoint itself.
fn is_sending_a_long_queue(device: &Device, has_flights: bool) -> bool {
    let database = device.lock();
    let outbox = database.outbox();
    let is_moving = has_flights || outbox.items().front().is_some_and(|it| it.saved.is_some());
    is_moving && outbox.accesses() > LONG_QUEUE_ACCESSES
}
