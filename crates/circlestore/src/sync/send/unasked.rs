//! The entries that are in no outbox: the upkeep of keys, anchors, and the steps of checkpoints.

use circlestore_protocol::{Audience, Intent, SchemaStanding, Unready, WriteKind};

use super::{
    anchoring,
    key_upkeep::UpkeepMoment,
    plan::{Batch, plain_part},
    runs::Run,
    sealing::{Basis, SendContext, sender_of},
    sender::Sender,
};
use crate::{
    Result,
    storage::Lane,
    sync::{Syncer, body::PartBody, publish::export},
};

/// Sends what is due ahead of the outbox's next `batch`. Returns whether that must now wait.
pub(super) fn send(
    syncer: &mut Syncer,
    basis: Basis,
    standing: SchemaStanding,
    batch: &Batch,
) -> Result<bool> {
    let is_idle = batch.items.is_empty();
    syncer.session.sender.migrations.holds_a_write = batch.awaits_the_anchor.is_some()
        && is_idle
        && !matches!(standing, SchemaStanding::Owes(_) | SchemaStanding::Anchored);
    if send_upkeep_task(syncer, basis, !is_idle) {
        return Ok(true);
    }
    // A keeper does not wait for a second witness, who may need her checkpoint to read the migration at all.
    let is_anchored = matches!(
        standing,
        SchemaStanding::Anchored | SchemaStanding::Unsettled
    );
    let keeps_the_store = !is_anchored && anchoring::keeps_the_store(syncer);
    if let SchemaStanding::Owes(anchor) = standing {
        let served = batch.awaits_the_anchor.map(|id| (Lane::Writes, id));
        let is_wanted = is_idle
            && !syncer.session.sender.pipeline.pauses.holds_unasked()
            && (keeps_the_store || syncer.sync_state.rosters.store().awaits(&anchor));
        if (served.is_some() || is_wanted)
            && anchoring::send(syncer, Basis { served, ..basis }, anchor)
        {
            return Ok(true);
        }
    }
    // Relays would trim the log for a checkpoint that no device can load.
    let may_publish =
        !keeps_the_store || syncer.sync_state.in_need_of_a_full_checkpoint().is_some();
    if is_idle && may_publish && !syncer.session.sender.pipeline.pauses.is_over_budget() {
        while send_checkpoint_step(syncer, basis)? {}
    }
    Ok(is_idle)
}

/// Sends the first upkeep task that is due and can be sent. Returns whether there was one.
fn send_upkeep_task(syncer: &mut Syncer, basis: Basis, outbox_waits: bool) -> bool {
    let moment = UpkeepMoment {
        now_ms: basis.now_ms,
        relay_unix_ms: syncer.greeting.relay_unix_ms(basis.now_ms),
        is_time_fresh: syncer.greeting.clock.is_fresh(),
        is_hurried: syncer.session.is_awaited(),
        outbox_waits,
        owes_first_rows: syncer.session.owes_first_rows(),
    };
    let (sender, mut context) = sender_of(syncer);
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
                && let Some(task) = sender.key_upkeep.next_task_if(&mut joins)
            {
                try_task(sender, &mut context, basis, &task);
            }
        }
        return true;
    }
    if sender.key_upkeep.awaits_the_time() {
        syncer.session.ask_the_time();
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

/// Sends the next entry about a checkpoint. Returns whether another may follow it at once.
fn send_checkpoint_step(syncer: &mut Syncer, basis: Basis) -> Result<bool> {
    // A copy must read on to take its new id, so it still asks for a checkpoint that lets it.
    let needs_a_checkpoint = syncer.sync_state.in_need_of_a_full_checkpoint().is_some();
    if syncer.sync_state.is_changing_identity && !needs_a_checkpoint {
        return Ok(false);
    }
    let Some((audience, kind, body)) = export::next_notice(syncer, basis.now_ms)? else {
        return Ok(false);
    };
    let sync_state = &syncer.sync_state;
    if !(sync_state.recovery).may_send(&sync_state.rosters, syncer.identity.id(), audience, &kind) {
        export::notice_sent(
            &mut syncer.session,
            &mut syncer.sync_state,
            audience,
            &kind,
            false,
        );
        return Ok(true);
    }
    let part = syncer.device.lock().read(|database| {
        let body = match &kind {
            WriteKind::Manifest(it) => {
                let schema = database.rows().schema();
                PartBody::mark_contents((audience, it.through), body, schema, &sync_state.rosters)
            }
            _ => body,
        };
        Ok(plain_part((database, sync_state), audience, body))
    })?;
    let (sender, mut context) = sender_of(syncer);
    let stamp = sender.pipeline.next_stamp(basis.last, context.new_id());
    match context.composer().write_as(stamp, kind.clone(), &[part]) {
        Ok(submission) => {
            sender.submit(&mut context, basis, submission);
            export::notice_sent(
                &mut syncer.session,
                &mut syncer.sync_state,
                audience,
                &kind,
                true,
            );
            let is_own_step = matches!(kind, WriteKind::Pin | WriteKind::Manifest(_));
            return Ok(is_own_step && syncer.session.sender.pipeline.is_open());
        }
        Err(Unready::NeedsEpoch(_)) => sender.open_epoch(&mut context, basis, audience),
        Err(Unready::Denied(_)) => export::notice_sent(
            &mut syncer.session,
            &mut syncer.sync_state,
            audience,
            &kind,
            false,
        ),
    }
    Ok(false)
}
