//! The steps of sending, in their order. A refusal never reaches the app: the item is built again, and stays
//! `pending` meanwhile.

use circlestore_protocol::{
    Audience, Denial, Intent, Rejection, Rosters, SchemaStanding, Unready, WriteId,
    message::ToRelay,
};

use super::{
    anchoring,
    cutting_in::CuttingIn,
    plan::{Batch, Planned, Planner, SendPlan},
    raising, reading_ahead, rejections,
    sealing::{Basis, sender_of},
    unasked,
};
use crate::{
    Error, Result, Tampering,
    storage::{Database, Durability, Lane, outbox},
    sync::{Syncer, connection::phase::EndReason},
};

/// What has come of trying to send an item.
#[derive(PartialEq, Eq)]
enum Outcome {
    /// It is in flight, or an entry that it needs is.
    Sent,
    /// It has left the outbox unsent.
    Ended,
    /// It waits for the entries in flight, an epoch or the relay's time. Only an urgent item may be sent meanwhile.
    HoldsUpTheRest,
    /// It waits, and the other lanes go on.
    Waits,
    /// It has been put behind the other urgent items.
    PutBack,
}

pub(in crate::sync) fn send_entries(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    reading_ahead::poll(syncer)?;
    let has_a_turn =
        syncer.session.sender.pipeline.is_open() && !syncer.session.are_rosters_incomplete();
    // What waited behind a run of rejected items goes out at once. After a second run the driver
    // has its turn, so that it can read, stop, and let the app commit.
    if send_what_is_due(syncer, now_ms)? && send_what_is_due(syncer, now_ms)? {
        syncer.session.wake_by(now_ms);
    }
    if has_a_turn {
        syncer.greeting.clock.note_turn_to_send();
    }
    cut_in_if_due(syncer, now_ms)?;
    say_if_outbox_waits(syncer, now_ms)?;

    let session = &mut syncer.session;
    let attempt = session.sender.pipeline.attempt();
    (session.sender.uploads).release(now_ms, attempt, &mut session.outgoing);
    let current = session.delivered() >= session.head();
    let deadline = session.sender.pipeline.deadline(now_ms, current);
    if deadline.is_some_and(|deadline| deadline <= now_ms) {
        return Err(Error::RelayUnreachable(
            "the relay does not answer writes".into(),
        ));
    }
    let end_of_pause = session.sender.pipeline.pauses.next_end(now_ms);
    (deadline.into_iter().chain(end_of_pause)).for_each(|at| session.wake_by(at));
    Ok(())
}

/// Sends an urgent item, or else what is in no outbox, or else the other lanes' items. Returns true if an item has
/// ended unsent, and there may be more to do.
fn send_what_is_due(syncer: &mut Syncer, now_ms: u64) -> Result<bool> {
    let Some(basis) = begin(syncer, now_ms)? else {
        return Ok(false);
    };
    if raising::is_due(syncer) {
        raising::send(syncer, basis);
        return Ok(false);
    }
    let standing = anchoring::standing(syncer)?;
    let (mut passed_over, mut is_held_up, mut has_tried_unasked) = (Vec::new(), false, false);
    while syncer.session.sender.pipeline.is_open_to_urgent() {
        let batch = match syncer.session.owes_first_rows() {
            true => Batch::default(),
            false => with_planner(syncer, standing, |it| it.plan(&passed_over))?,
        };
        if !batch.is_urgent() {
            if is_held_up || !syncer.session.sender.pipeline.is_open() {
                break;
            }
            let is_first_try = !std::mem::replace(&mut has_tried_unasked, true);
            if is_first_try && unasked::send(syncer, basis, standing, &batch)? {
                break;
            }
        }
        match send_batch(syncer, basis, batch)? {
            None | Some((_, Outcome::Sent)) => break,
            Some((_, Outcome::Ended)) => return Ok(true),
            Some((_, Outcome::PutBack)) => {}
            Some((id, outcome @ (Outcome::Waits | Outcome::HoldsUpTheRest))) => {
                passed_over.push(id);
                is_held_up |= outcome == Outcome::HoldsUpTheRest;
            }
        }
    }
    Ok(false)
}

/// Looks at the outbox and the cursors. Returns what entries are built on, if any may be sent.
fn begin(syncer: &mut Syncer, now_ms: u64) -> Result<Option<Basis>> {
    let (me, session, sync_state) = (
        syncer.identity.id(),
        &mut syncer.session,
        &syncer.sync_state,
    );
    syncer.device.lock().read(|database| {
        let basis = Basis::of(database, now_ms);
        session.note_work(database, sync_state, me);
        // Until it is welcomed, the device may yet turn out to be a copy, and could not take along a
        // write that counts as signed.
        if session.is_welcome() && !sync_state.is_changing_identity {
            database.watch_sender(session.sender.start_signing());
        }
        let last_item = database.outbox().items().back().map_or(0, |item| item.seq);
        session.sender.backlog.observe(now_ms, last_item);
        session.sender.pipeline.pauses.expire(now_ms, basis.cursor);

        let is_in = |it| (sync_state.rosters.access(me, it, Rosters::NOW)).is_some();
        let may_send = session.sender.pipeline.is_open_to_urgent()
            && !session.are_rosters_incomplete()
            && is_in(Audience::Store);
        if may_send {
            require_removals_read(database, is_in)?;
        }
        Ok(may_send.then_some(basis))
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

fn with_planner<T>(
    syncer: &Syncer,
    standing: SchemaStanding,
    ask: impl FnOnce(&Planner<'_>) -> Result<T>,
) -> Result<T> {
    syncer.device.lock().read(|database| {
        ask(&Planner {
            identity: &syncer.identity,
            database,
            sync_state: &syncer.sync_state,
            situation: syncer.session.sender.pipeline.situation(standing),
        })
    })
}

fn cut_in_if_due(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let waiting =
        match CuttingIn::is_worth_passing(syncer.session.sender.pipeline.bytes_of_writes()) {
            true => with_planner(
                syncer,
                SchemaStanding::Anchored,
                |it| Ok(it.latest_urgent()),
            )?,
            false => None,
        };
    match syncer.session.sender.cutting_in.due_at(now_ms, waiting) {
        Some(at) if at <= now_ms => syncer.session.end(EndReason::RemovalBehindWrites),
        Some(at) => syncer.session.wake_by(at),
        None => {}
    }
    Ok(())
}

/// An item that has been refused, or must be judged on current rows, waits for the device's backlog.
fn say_if_outbox_waits(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    let (has_unsent, folded) = syncer.device.lock().read(|database| {
        let lanes = [Lane::Urgent, Lane::Changes, Lane::Writes];
        let has_unsent = |lane| database.outbox().pending(lane, 0).next().is_some();
        let is_idle = syncer.session.sender.pipeline.is_empty();
        Ok((
            is_idle && lanes.into_iter().any(has_unsent),
            database.progress().data.position,
        ))
    })?;
    let (head, session) = (syncer.session.head(), &mut syncer.session);
    if has_unsent
        && !session.are_rosters_incomplete()
        && (session.sender.pipeline).starts_to_await_backlog(now_ms, folded, head)
    {
        session.outgoing.push(ToRelay::OutboxWaits);
    }
    Ok(())
}

/// Returns what has come of the last item that it tried.
fn send_batch(
    syncer: &mut Syncer,
    basis: Basis,
    batch: Batch,
) -> Result<Option<(WriteId, Outcome)>> {
    // If a power cut could undo the record that a write may be signed, a copy of the device could send it under its
    // new id while a relay also holds it under the old one.
    if batch.has_unsigned {
        (syncer.device.lock()).write(Durability::Durable, |database| {
            outbox::set_may_be_signed(database, true)
        })?;
    }
    let mut last = None;
    let mut items = batch.items.into_iter();
    while let Some(item) = items.next()
        && !syncer.session.sender.pipeline.has_a_full_run()
    {
        if matches!(item.plan, SendPlan::Code(_)) && !syncer.greeting.clock.is_fresh() {
            syncer.session.ask_the_time();
            return Ok(Some((item.id, Outcome::HoldsUpTheRest)));
        }
        let basis = Basis {
            served: Some((item.lane, item.id)),
            ..basis
        };
        let outcome = match seal(syncer, basis, &item) {
            Ok(()) => Outcome::Sent,
            Err(Unready::NeedsEpoch(audience)) => {
                let (sender, mut context) = sender_of(syncer);
                sender.open_epoch(&mut context, basis, audience);
                sender.open_epochs_for_passes(&mut context, basis, items.as_slice());
                Outcome::HoldsUpTheRest
            }
            Err(Unready::Denied(denial)) => follow_denial(syncer, basis, &item, denial)?,
        };
        if outcome != Outcome::Sent {
            return Ok(Some((item.id, outcome)));
        }
        last = Some((item.id, outcome));
    }
    Ok(last)
}

/// Puts an item's entry in flight.
fn seal(syncer: &mut Syncer, basis: Basis, item: &Planned) -> Result<(), Unready> {
    let relay_unix_ms = syncer.greeting.relay_unix_ms(basis.now_ms);
    let (sender, mut context) = sender_of(syncer);
    match &item.plan {
        &SendPlan::Write {
            write_sequence,
            withdrawn,
            ref parts,
        } => {
            let stamp = sender.pipeline.next_stamp(basis.last, item.id);
            let submission = (context.composer()).write(stamp, write_sequence, withdrawn, parts)?;
            submission.check_size()?;
            let queued = sender.backlog.has(item.seq, basis.now_ms);
            sender.submit(&mut context, Basis { queued, ..basis }, submission);
            sender.pipeline.note_write_sent(item.seq, withdrawn);
            Ok(())
        }
        SendPlan::Change(intent) => sender.send_change(&mut context, basis, item.id, intent),
        SendPlan::Code(code) => {
            let intent = code.intent(relay_unix_ms);
            sender.send_change_with(&mut context, basis, item.id, &intent, code.list())
        }
        SendPlan::Reject(rejection) => Err(Denial::from(*rejection).into()),
    }
}

/// Takes the next step towards the end of an item that cannot be sent.
fn follow_denial(
    syncer: &mut Syncer,
    basis: Basis,
    item: &Planned,
    denial: Denial,
) -> Result<Outcome> {
    let pipeline = &mut syncer.session.sender.pipeline;
    if item.lane == Lane::Urgent && pipeline.pauses.note_denied(item.id) {
        return Ok(Outcome::PutBack);
    }
    // What is in flight may be an earlier copy of this item, or may change the answer.
    if !pipeline.is_empty() {
        return Ok(Outcome::HoldsUpTheRest);
    }
    // The user may have been told of a colleague or a right that this device has yet to hear of.
    let is_change = matches!(item.plan, SendPlan::Change(_) | SendPlan::Code(_));
    if syncer.sync_state.is_changing_identity || (is_change && !is_current_for(syncer, item)) {
        return Ok(Outcome::Waits);
    }
    // An earlier change could undo the state that makes this one needless.
    if denial == Denial::Unchanged && has_passed_a_change(syncer, item)? {
        return Ok(Outcome::Waits);
    }
    // The item is rejected once its proposal is in the log.
    if let (SendPlan::Change(intent), true) = (&item.plan, denial == Rejection::NeedsConsent.into())
        && propose(syncer, basis, intent)
    {
        return Ok(Outcome::Sent);
    }
    if rejections::send_notice(syncer, basis, item.id, denial)? {
        return Ok(Outcome::HoldsUpTheRest);
    }
    rejections::reject(syncer, item.id, denial).map(|()| Outcome::Ended)
}

fn has_passed_a_change(syncer: &Syncer, item: &Planned) -> Result<bool> {
    syncer.device.lock().read(|database| {
        let first = |lane| database.outbox().pending(lane, 0).next();
        let mut firsts = [Lane::Urgent, Lane::Changes].into_iter().filter_map(first);
        Ok(firsts.any(|it| it.seq < item.seq))
    })
}

/// Whether the device has read all that was saved before this item was first in doubt. If not, it will.
fn is_current_for(syncer: &mut Syncer, item: &Planned) -> bool {
    let asked_for = &mut syncer.session.sender.asked_for[item.lane as usize];
    // Urgent items take turns, and an answer for a later item covers the earlier ones.
    if *asked_for < item.seq {
        *asked_for = item.seq;
        syncer.session.confirm();
    }
    syncer.session.has_reached_head()
}

fn propose(syncer: &mut Syncer, basis: Basis, intent: &Intent) -> bool {
    let (sender, mut context) = sender_of(syncer);
    sender.propose(&mut context, basis, intent)
}
