//! The entries that are in no outbox: the upkeep of keys, anchors, and the steps of checkpoints.

use circlestore_protocol::{Audience, Intent, SchemaStanding, Unready, WriteKind};

use super::{
    anchoring,
    context::{Basis, SendContext},
    key_upkeep::UpkeepMoment,
    plan::{parts, planner::NextItems},
    runs::Run,
    sender::Sender,
};
use crate::{
    Result,
    storage::Lane,
    sync::{body::PartBody, replica::Replica},
};

/// What goes ahead of the outbox's next items.
pub(super) enum Ahead {
    Nothing,
    /// They wait, if there are any.
    Something,
    /// There are none, and checkpoints may have the turn.
    Checkpoints,
}

/// What has come of a step of a checkpoint.
pub(in crate::sync) enum StepOutcome {
    /// The flag says that there is room for another entry.
    Sent(bool),
    /// A recovery has closed its audience. Other audiences' steps may go.
    HeldBack,
    /// An epoch has to be opened first.
    AwaitsAnEpoch,
    /// The rosters do not allow it.
    Denied,
}

/// Sends what is due ahead of the outbox's next `batch`.
pub(super) fn send(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    standing: SchemaStanding,
    batch: &NextItems,
) -> Ahead {
    let is_idle = batch.items.is_empty();
    sender.migrations.holds_a_write = batch.awaits_the_anchor.is_some()
        && is_idle
        && !matches!(standing, SchemaStanding::Owes(_) | SchemaStanding::Anchored);
    if send_upkeep_task(sender, replica, basis, !is_idle) {
        return Ahead::Something;
    }
    // A keeper does not wait for a second witness, who may need her checkpoint to read the migration at all.
    let is_anchored = matches!(
        standing,
        SchemaStanding::Anchored | SchemaStanding::Unsettled
    );
    let keeps_the_store = !is_anchored && anchoring::keeps_the_store(replica);
    if let SchemaStanding::Owes(anchor) = standing {
        let served = batch.awaits_the_anchor.map(|id| (Lane::Writes, id));
        let is_wanted = is_idle
            && !sender.pipeline.pauses.holds_unasked()
            && (keeps_the_store || replica.sync_state.rosters.store().awaits(&anchor));
        if (served.is_some() || is_wanted)
            && anchoring::send(sender, replica, Basis { served, ..basis }, anchor)
        {
            return Ahead::Something;
        }
    }
    // Relays would trim the log for a checkpoint that no device can load.
    let may_publish =
        !keeps_the_store || replica.sync_state.in_need_of_a_full_checkpoint().is_some();
    if !is_idle {
        Ahead::Nothing
    } else if may_publish && !sender.pipeline.pauses.is_over_budget() {
        Ahead::Checkpoints
    } else {
        Ahead::Something
    }
}

/// Sends the first upkeep task that is due and can be sent. Returns whether there was one.
fn send_upkeep_task(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    outbox_waits: bool,
) -> bool {
    let moment = UpkeepMoment {
        now_ms: basis.now_ms,
        relay_unix_ms: replica.clock.unix_ms(basis.now_ms),
        is_time_fresh: replica.clock.is_fresh(),
        is_hurried: replica.session.is_awaited(),
        outbox_waits,
        outbox_has_items: replica.session.has_work(),
        owes_first_rows: replica.session.owes_first_rows(),
    };
    let mut context = SendContext::of(replica);
    while let Some(task) = sender
        .key_upkeep
        .next_task(&mut context, &sender.pipeline, moment)
    {
        if !try_task(sender, &mut context, basis, &task) {
            continue;
        }
        let mut run = Run::default();
        let mut joins = |task: &Intent| matches!(task, Intent::Open { audience: Audience::Circle(it), .. } if run.takes_change_to(*it));
        if joins(&task) {
            while !sender.pipeline.has_a_full_run()
                && sender.pipeline.room().0 > 0
                && let Some(task) = sender
                    .key_upkeep
                    .next_task_if(moment.is_hurried, &mut joins)
            {
                try_task(sender, &mut context, basis, &task);
            }
        }
        return true;
    }
    if sender.key_upkeep.awaits_the_time() {
        replica.session.ask_the_time();
    }
    false
}

/// Returns whether it was sent.
fn try_task(
    sender: &mut Sender,
    context: &mut SendContext<'_>,
    basis: Basis,
    task: &Intent,
) -> bool {
    let (state, id) = (context.sync_state, context.new_id());
    !state.recovery.holds_change(&state.rosters, task)
        && sender.send_change(context, basis, id, task).is_ok()
}

/// Sends a write about a checkpoint.
pub(in crate::sync) fn send_checkpoint_step(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    (audience, kind, body): (Audience, &WriteKind, Vec<u8>),
) -> Result<StepOutcome> {
    let sync_state = &replica.sync_state;
    if !(sync_state.recovery).may_send(&sync_state.rosters, replica.identity.id(), audience, kind) {
        return Ok(StepOutcome::HeldBack);
    }
    let part = replica.device.lock().read(|database| {
        let body = match kind {
            WriteKind::Manifest(it) => {
                let schema = database.rows().schema();
                PartBody::mark_contents((audience, it.through), body, schema, &sync_state.rosters)
            }
            _ => body,
        };
        Ok(parts::plain_part((database, sync_state), audience, body))
    })?;
    let mut context = SendContext::of(replica);
    let stamp = sender.pipeline.next_stamp(basis.last, context.new_id());
    Ok(
        match context.composer().write_as(stamp, kind.clone(), &[part]) {
            Ok(submission) => {
                sender.submit(&mut context, basis, submission);
                StepOutcome::Sent(sender.pipeline.is_open())
            }
            Err(Unready::NeedsEpoch(_)) => {
                sender.open_epoch(&mut context, basis, audience);
                StepOutcome::AwaitsAnEpoch
            }
            Err(Unready::Denied(_)) => StepOutcome::Denied,
        },
    )
}
