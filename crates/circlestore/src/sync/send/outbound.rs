//! The order of sending. A refusal never reaches the app: the item is built again, and stays
//! `pending` meanwhile.

use circlestore_protocol::{
    Audience, Denial, Rejection, Rosters, SchemaStanding, Unready, WriteId, WriteKind,
};

use super::{
    anchoring,
    key_upkeep::UpkeepMoment,
    plan::{SendPlan, SendPlanner},
    raising, rejections,
    sender::{Basis, SendContext, Sender},
};
use crate::{
    Device, Error, ItemState, Result, Tampering,
    storage::{Database, Durability, Task, outbox},
    sync::{Syncer, body::PartBody, publish::export, receive::batch::ReceiveBatch},
};

/// How many items one transaction rejects.
const REJECTIONS_AT_ONCE: usize = 256;

pub(in crate::sync) fn send_entries(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    if raising::is_due(syncer) {
        raising::send(syncer, now_ms)?;
    } else if send_planned(syncer, now_ms)? && send_planned(syncer, now_ms)? {
        // What waited behind a run of rejected items goes out at once. After a second run the driver
        // has its turn, so that it can read, stop, and let the app commit.
        syncer.session.wake_by(now_ms);
    }

    let current = syncer.session.delivered() >= syncer.session.head();
    let deadline = syncer.session.sender.pipeline.deadline(now_ms, current);
    if deadline.is_some_and(|deadline| deadline <= now_ms) {
        return Err(Error::RelayUnreachable(
            "the relay does not answer writes".into(),
        ));
    }
    deadline
        .into_iter()
        .chain(syncer.session.sender.pipeline.paused_until(now_ms))
        .for_each(|at| syncer.session.wake_by(at));
    Ok(())
}

/// Records that the queued writes may be signed, before any is. If a power cut could undo that,
/// a copy of the device could send a write under its new id that a relay also holds under the
/// old one.
fn prepare_to_sign(device: &Device) -> Result<()> {
    device.lock().write(Durability::Durable, |database| {
        outbox::set_may_be_signed(database, true)
    })
}

/// Fails if a relay has called a removal or a revocation saved, and has then sent the rosters past that
/// position without it. The key that it ends would still look open. An admin outside a circle seals nothing for it.
fn require_removals_read(database: &Database, is_in: impl Fn(Audience) -> bool) -> Result<()> {
    let cursor = database.progress().roster.position;
    let saved = database.outbox().items().iter();
    let mut removals = saved.filter_map(|item| {
        item.saved
            .filter(|_| item.task.shuts_out_of().is_some_and(&is_in))
    });
    match removals.find(|position| *position <= cursor) {
        Some(position) => Err(Tampering::Disorder(position).into()),
        None => Ok(()),
    }
}

/// Returns true if it rejected an item, and there may be more to do.
fn send_planned(syncer: &mut Syncer, now_ms: u64) -> Result<bool> {
    let standing = anchoring::standing(syncer)?;
    let mut needs_the_anchor = false;
    let (identity, session, sync_state) =
        (&*syncer.identity, &mut syncer.session, &syncer.sync_state);
    let mut has_unsigned = false;
    let planned = syncer.device.lock().read(|database| {
        let basis = Basis {
            now_ms,
            last: database.progress().last,
            cursor: database.progress().roster.position,
folded: database.progress().data.position,
            queued: false,
        };
        session.note_work(database, sync_state);
        // Until it is welcomed, the device may yet turn out to be a copy, and could not take along a
        // write that counts as signed.
        if session.is_welcome() && !sync_state.is_changing_identity {
            database.watch_sender(session.sender.start_signing());
        }
        session.sender.observe_outbox(
            now_ms,
            database.outbox().items().back().map_or(0, |item| item.seq),
        );
        let is_in = sync_state
            .rosters
            .access(identity.id(), Audience::Store, Rosters::NOW)
            .is_some();
        let is_open = session.sender.pipeline.is_open(now_ms, basis.cursor)
            && !session.are_rosters_incomplete()
            && is_in;
        if is_open {
            let access = |it| sync_state.rosters.access(identity.id(), it, Rosters::NOW);
            require_removals_read(database, |it| access(it).is_some())?;
        }
        // Revoking the device that has named other migrations is the remedy, so that may go first.
        if matches!(
            standing,
            SchemaStanding::Disputed | SchemaStanding::Contradicted
        ) {
            session.sender.pipeline.let_removals_pass();
        }
        let planner = SendPlanner {
            identity,
            database,
            sync_state,
        };
        let mut plans = is_open
            .then(|| {
                if session.owes_first_rows() {
                    return Ok(Vec::new());
                }
                planner.plan(&session.sender.pipeline)
            })
            .transpose()?;
        if let Some(plans) = &mut plans {
            let waits = |(seq, _, plan): &(_, _, SendPlan)| {
                let task = database.outbox().item_at(*seq).map(|item| &item.task);
                if let SendPlan::Change(intent) = plan {
                    let me = (identity.id(), database.progress().user);
                    return anchoring::would_leave_unanchored(database, standing, me, (*seq, intent));
                }
                matches!(plan, SendPlan::Write { .. })
                    && match standing {
                        SchemaStanding::Anchored => false,
                        SchemaStanding::Unsettled => !matches!(task, Some(Task::Write(it)) if it.audiences() == [Audience::Store]),
                        SchemaStanding::Disputed => matches!(task, Some(Task::Migrate(_))),
                        SchemaStanding::Owes(_) | SchemaStanding::Contradicted => true,
                    }
            };
            if let Some(first) = plans.iter().position(waits) {
                plans.truncate(first);
                needs_the_anchor = true;
            }
            session.sender.migrations.holds_a_write = needs_the_anchor
                && plans.is_empty()
                && !matches!(standing, SchemaStanding::Owes(_) | SchemaStanding::Anchored);
            if session.sender.migrations.holds_a_write {
                plans.extend(planner.removal_behind_writes(&session.sender.pipeline));
            }
        }
        has_unsigned = plans.iter().flatten().any(|(seq, _, plan)| {
            let item = database.outbox().item_at(*seq);
            matches!(plan, SendPlan::Write { .. }) && item.is_some_and(|item| !item.may_be_signed)
        });
        Ok(plans.map(|plans| (basis, plans)))
    })?;
    let Some((basis, plans)) = planned else {
        return Ok(false);
    };

    if send_upkeep_task(syncer, basis, !plans.is_empty()) {
        return Ok(false);
    }
    // A keeper does not wait for a second witness, who may need her checkpoint to read the migration at all.
    let is_anchored = matches!(
        standing,
        SchemaStanding::Anchored | SchemaStanding::Unsettled
    );
    let keeps_the_store = !is_anchored && anchoring::keeps_the_store(syncer);
    if let SchemaStanding::Owes(anchor) = standing
        && plans.is_empty()
        && (needs_the_anchor
            || keeps_the_store
            || syncer.sync_state.rosters.store().awaits(&anchor))
        && anchoring::send(syncer, basis, anchor)
    {
        return Ok(false);
    }
    if plans.is_empty() && syncer.session.sender.pipeline.over_budget().is_none() {
        // Relays would trim the log for a checkpoint that no device can load.
        if !keeps_the_store || syncer.sync_state.in_need_of_a_full_checkpoint().is_some() {
            while send_notice(syncer, basis)? {}
        }
        return Ok(false);
    }
    if has_unsigned {
        prepare_to_sign(&syncer.device)?;
    }
    for (seq, id, plan) in plans {
        let is_change = matches!(plan, SendPlan::Change(_) | SendPlan::Code(_));
        let is_withdrawn = plan.is_withdrawn();
        let mut change = None;
        let relay_unix_ms = syncer.greeting.relay_unix_ms(now_ms);
        let (sender, mut context) = sender_of(syncer);
        let sent = match plan {
            SendPlan::Write {
                write_sequence,
                withdrawn,
                parts,
            } => {
                let stamp = sender.pipeline.next_stamp(basis.last, id);
                let built = context
                    .composer()
                    .write(stamp, write_sequence, withdrawn, &parts);
                let queued = sender.was_made_offline(seq, now_ms);
                built.map(|submission| {
                    sender.submit(&mut context, Basis { queued, ..basis }, submission)
                })
            }
            SendPlan::Change(intent) => {
                sender.send_change(&mut context, basis, id, change.insert(intent))
            }
            SendPlan::Code(code) => {
                sender.send_change(&mut context, basis, id, &code.intent(relay_unix_ms))
            }
            SendPlan::Reject(rejection) => Err(Denial::from(rejection).into()),
        };
        match sent {
            Ok(()) => sender.pipeline.note_item_sent(seq, is_withdrawn),
            Err(Unready::NeedsEpoch(audience)) => {
                sender.open_epoch(&mut context, basis, audience);
                break;
            }
            // What is in flight may be an earlier copy of this item, or may change the answer.
            Err(Unready::Denied(_)) if !syncer.session.sender.pipeline.is_empty() => break,
            // The user may have been told of a colleague or a right that this device has yet to
            // hear of.
            Err(Unready::Denied(_)) if is_change && !syncer.session.is_current_for(seq) => break,
            // The item is rejected once its proposal is in the log.
            Err(Unready::Denied(Denial::Rejected(Rejection::NeedsConsent)))
                if change.as_ref().is_some_and(|intent| {
                    let (sender, mut context) = sender_of(syncer);
                    sender.propose(&mut context, basis, intent)
                }) =>
            {
                break;
            }
            Err(Unready::Denied(denial)) if rejections::send_notice(syncer, basis, id, denial)? => {
                break;
            }
            Err(Unready::Denied(denial)) => return reject(syncer, id, denial).map(|()| true),
        }
    }
    Ok(false)
}

/// Returns whether another may follow it at once.
fn send_notice(syncer: &mut Syncer, basis: Basis) -> Result<bool> {
    // A copy must read on to take its new id, so it still asks for a checkpoint that lets it.
    let needs_a_checkpoint = syncer.sync_state.in_need_of_a_full_checkpoint().is_some();
    if syncer.sync_state.is_changing_identity && !needs_a_checkpoint {
        return Ok(false);
    }
    let Some((audience, kind, body)) = export::next_notice(syncer, basis.now_ms)? else {
        return Ok(false);
    };
    let (identity, sync_state) = (&*syncer.identity, &syncer.sync_state);
    let part = syncer.device.lock().read(|database| {
        let body = match &kind {
            WriteKind::Manifest(it) => {
                let schema = database.rows().schema();
                PartBody::mark_contents((audience, it.through), body, schema, &sync_state.rosters)
            }
            _ => body,
        };
        Ok(SendPlanner {
            identity,
            database,
            sync_state,
        }
        .plain(audience, body))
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
            return Ok(is_own_step && syncer.session.sender.pipeline.room().0 > 0);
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

pub(in crate::sync) fn reject(syncer: &mut Syncer, id: WriteId, denial: Denial) -> Result<()> {
    syncer.session.sender.note_rejected(id);
    let Some(rejection) = rejections::rejection_for(denial) else {
        // What the user asked for is so, and no relay would log the change.
        return syncer.transact_with(Durability::Durable, |batch| {
            batch.finish_item(id, ItemState::Applied, None)
        });
    };
    // No log can give a rejection again: undone by a power cut, the item would be tried anew,
    // and might apply.
    syncer.transact_with(Durability::Durable, |batch| {
        // The writes behind a write may well end as it does.
        let item = batch.database.outbox().item(id);
        let is_write = item.is_some_and(|it| it.task.is_write());
        let (mut first, mut turns) = (Some((id, rejection)), 1..REJECTIONS_AT_ONCE);
        batch.reject_each(|batch| match first.take() {
            None if is_write && turns.next().is_some() => next_rejection(batch),
            first => first,
        })
    })
}

/// The outbox's next item, if that is a write which is to be rejected.
fn next_rejection(batch: &ReceiveBatch<'_>) -> Option<(WriteId, Rejection)> {
    let planner = SendPlanner {
        identity: &batch.identity,
        database: batch.database,
        sync_state: batch.sync_state,
    };
    planner.next_rejected_write(&batch.session.sender.pipeline)
}

/// Sends the first upkeep task that is due and can be sent. Returns whether there was one.
fn send_upkeep_task(syncer: &mut Syncer, basis: Basis, outbox_waits: bool) -> bool {
    let moment = UpkeepMoment {
        now_ms: basis.now_ms,
        relay_unix_ms: syncer.greeting.relay_unix_ms(basis.now_ms),
        is_hurried: syncer.session.is_awaited(),
        outbox_waits,
        owes_first_rows: syncer.session.owes_first_rows(),
    };
    let (sender, mut context) = sender_of(syncer);
    while let Some(task) = sender
        .key_upkeep
        .next_task(&mut context, &sender.pipeline, moment)
    {
        let id = context.new_id();
        if sender.send_change(&mut context, basis, id, &task).is_ok() {
            return true;
        }
    }
    false
}

pub(in crate::sync) fn sender_of(syncer: &mut Syncer) -> (&mut Sender, SendContext<'_>) {
    let context = SendContext {
        device: &syncer.device,
        identity: &syncer.identity,
        sync_state: &syncer.sync_state,
        outgoing: &mut syncer.session.outgoing,
    };
    (&mut syncer.session.sender, context)
}
