//! Publishing a checkpoint: export in slices while the log goes on, pin, close at the pin, and log
//! the manifest.

use circlestore_protocol::{Audience, Hash, Position, WriteKind};

use super::{
    forgetting::Forgetting,
    publisher::{ExportContext, PublishContext, Publisher},
    vouching::Vouching,
};
use crate::{
    Device, Error, Result,
    sync::{
        Syncer, connection::session::Session, receive::batch::ReceiveBatch, send::Sender,
        sync_state::SyncState,
    },
};

/// To take off writes that use so many rows, and put them back, costs about as much as a slice.
const LONG_QUEUE_ACCESSES: usize = 1000;

/// Starts the checkpoints that are due, and exports one more slice. The founder of a store that
/// starts with rows publishes them at once, whatever her rules say.
pub(in crate::sync) fn publish(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    if syncer.session.is_passing_over(&syncer.sync_state) || !syncer.session.has_reached_head() {
        return Ok(());
    }
    if is_sending_a_long_queue(&syncer.device, &syncer.session.sender) {
        return Ok(());
    }
    let owes_first_rows = syncer.session.owes_first_rows();
    let (publisher, _, _, mut context) = publishers_of(syncer);
    if !owes_first_rows {
        publisher.start_what_is_due(&mut context, now_ms)?;
    } else if !publisher.start_first_rows(&mut context) {
        // So a relay that welcomes the device and never keeps the chunks does not count as working.
        syncer.left_unanswered = true;
        let why =
            "the relay does not keep the imported rows; check its disk and its --upload-bytes";
        return Err(Error::RelayUnreachable(why.into()));
    }
    if let Some(audience) = syncer.session.publisher.next_to_export() {
        if syncer.session.publisher.is_starting(audience) {
            let (_, _, forgetting, mut context) = publishers_of(syncer);
            if forgetting.goes_first(&mut context, audience, now_ms)? {
                return Ok(());
            }
        }
        let records = syncer.rules.slice_records;
        syncer.transact(|batch| {
            let (publisher, context) = exporter_of(batch);
            publisher.export_slice(context, audience, records)
        })?;
        // The pause gives the app's commits a turn, and no app is running yet during an import.
        syncer.session.wake_by(now_ms + u64::from(!owes_first_rows));
    }
    Ok(())
}

/// Starts a full checkpoint whatever the device's rules say, and returns true, unless one is under way.
pub(in crate::sync) fn start_full_checkpoint(syncer: &mut Syncer, audience: Audience) -> bool {
    let (publisher, _, _, mut context) = publishers_of(syncer);
    publisher.start_full(&mut context, audience)
}

/// Each slice of an export takes all the undecided writes off and puts them back, so an export
/// waits for a long queue. It does not wait for one that is stuck, which may be waiting for a
/// checkpoint itself.
fn is_sending_a_long_queue(device: &Device, sender: &Sender) -> bool {
    let database = device.lock();
    let outbox = database.outbox();
    let is_moving =
        !sender.is_idle() || outbox.items().front().is_some_and(|it| it.saved.is_some());
    is_moving && outbox.accesses() > LONG_QUEUE_ACCESSES
}

/// The next write about a checkpoint to send, with its body, once the outbox has had its turn.
pub(in crate::sync) fn next_notice(
    syncer: &mut Syncer,
    now_ms: u64,
) -> Result<Option<(Audience, WriteKind, Vec<u8>)>> {
    let attempt = syncer.session.sender.attempt();
    // These go alone: a relay refuses one that another device has sent first, and all that is
    // behind it.
    if syncer.session.delivered() >= syncer.session.head() && syncer.session.sender.is_idle() {
        if let Some(audience) = syncer.sync_state.in_need_of_a_full_checkpoint() {
            return Ok(Some((audience, WriteKind::AskFullCheckpoint, Vec::new())));
        }
        if !syncer.session.is_passing_over(&syncer.sync_state) {
            let may_forget = !syncer.sync_state.is_changing_identity;
            let (_, vouching, forgetting, mut context) = publishers_of(syncer);
            if may_forget
                && let Some((audience, through)) = forgetting.next(&mut context, now_ms)?
            {
                return Ok(Some((audience, WriteKind::Forget(through), Vec::new())));
            }
            if let Some((audience, vouch)) = vouching.next_vouch(&mut context, attempt, now_ms)? {
                return Ok(Some((audience, WriteKind::Vouch(vouch.into()), Vec::new())));
            }
        }
    }
    if syncer.sync_state.is_changing_identity {
        return Ok(None);
    }
    Ok(syncer.session.publisher.next_entry(attempt))
}

/// Notes that what [`next_notice`] gave has been sent, or never can be.
pub(in crate::sync) fn notice_sent(
    session: &mut Session,
    sync_state: &mut SyncState,
    audience: Audience,
    kind: &WriteKind,
    sent: bool,
) {
    let attempt = session.sender.attempt();
    match kind {
        WriteKind::Vouch(vouch) => session.vouching.note_sent(audience, vouch, attempt),
        WriteKind::Forget(_) => session.forgetting.note_sent(audience),
        WriteKind::AskFullCheckpoint => sync_state.note_full_checkpoint_asked(audience),
        WriteKind::Pin
        | WriteKind::Manifest(_)
        | WriteKind::Changes
        | WriteKind::Withdrawn
        | WriteKind::Returned(_)
        | WriteKind::RejectionNotice
        | WriteKind::Handover
        | WriteKind::Restated(_) => session.publisher.note_sent(audience, attempt, sent),
    }
}

/// Follows this device's own pin.
pub(super) fn close_checkpoint(
    batch: &mut ReceiveBatch<'_>,
    audience: Audience,
    through: Position,
    digest: Hash,
) -> Result<()> {
    let Some((state, chain)) = batch.checkpoint_state(audience) else {
        return Ok(());
    };
    let (schedule, chain) = (state.schedule.clone(), chain.clone());
    let (publisher, context) = exporter_of(batch);
    publisher.close(context, audience, through, digest, schedule, chain)
}

fn publishers_of(
    syncer: &mut Syncer,
) -> (
    &mut Publisher,
    &mut Vouching,
    &mut Forgetting,
    PublishContext<'_>,
) {
    let context = PublishContext {
        is_hurried: syncer.owes_its_share_now(),
        device: &syncer.device,
        sync_state: &syncer.sync_state,
        rules: syncer.rules,
        outgoing: &mut syncer.session.outgoing,
    };
    (
        &mut syncer.session.publisher,
        &mut syncer.session.vouching,
        &mut syncer.session.forgetting,
        context,
    )
}

fn exporter_of<'a, 'r>(
    batch: &'a mut ReceiveBatch<'r>,
) -> (&'a mut Publisher, ExportContext<'a, 'r>) {
    let context = ExportContext {
        database: batch.database,
        random: &mut batch.random,
        events: &mut batch.events,
        outgoing: &mut batch.session.outgoing,
    };
    (&mut batch.session.publisher, context)
}
