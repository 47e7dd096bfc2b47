//! The steps of sending, in their order. A refusal never reaches the app: the item is built again, and stays
//! `pending` meanwhile.

use circlestore_protocol::{
    Audience, Denial, DeviceId, Intent, Rejection, Rosters, SchemaStanding, Unready, WriteId,
    message::ToRelay,
};

use super::{
    anchoring,
    context::{Basis, SendContext},
    cutting_in::CuttingIn,
    plan::{
        self,
        planner::{NextItems, Planned, Planner, SendPlan},
    },
    raising, reading_ahead, rejections,
    sender::Sender,
    unasked::{self, Ahead},
};
use crate::{
    Error, Result, Tampering,
    storage::{Database, Durability, Lane, outbox},
    sync::{
        replica::Replica,
        session::{Work, phase::EndReason},
        signal::Signal,
        state::SyncState,
    },
};

/// How a round of sending has ended.
pub(in crate::sync) enum Round {
    /// All that can go has gone.
    Done,
    /// An item has left the outbox unsent, and those behind it may now go.
    ItemEnded,
    /// The outbox has nothing to send, so the steps of checkpoints may go.
    RoomForCheckpoints(Basis),
}

/// One poll's turn to send.
pub(in crate::sync) struct SendTurn {
    /// Whether anything could go out in it.
    is_open: bool,
}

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

/// Comes before a poll's [rounds](send_what_is_due).
pub(in crate::sync) fn begin_turn(sender: &mut Sender, replica: &mut Replica) -> Result<SendTurn> {
    let pipeline = &mut sender.pipeline;
    reading_ahead::poll(&mut pipeline.ahead, &mut pipeline.pauses, replica)?;
    Ok(SendTurn {
        is_open: pipeline.is_open() && !replica.session.are_rosters_incomplete(),
    })
}

/// Sends an urgent item, or else what is in no outbox, or else the other lanes' items.
pub(in crate::sync) fn send_what_is_due(
    sender: &mut Sender,
    replica: &mut Replica,
    now_ms: u64,
) -> Result<Round> {
    let Some(basis) = begin(sender, replica, now_ms)? else {
        return Ok(Round::Done);
    };
    if raising::is_due(replica) {
        raising::send(sender, replica, basis);
        return Ok(Round::Done);
    }
    let standing = anchoring::standing(sender, replica)?;
    let (mut passed_over, mut is_held_up, mut has_tried_unasked) = (Vec::new(), false, false);
    while sender.pipeline.is_open_to_urgent() {
        let batch = match replica.session.owes_first_rows() {
            true => NextItems::default(),
            false => with_planner(sender, replica, standing, |it| {
                plan::next_items(it, &passed_over)
            })?,
        };
        if !batch.is_urgent() {
            if is_held_up || !sender.pipeline.is_open() {
                break;
            }
            let is_first_try = !std::mem::replace(&mut has_tried_unasked, true);
            if is_first_try {
                match unasked::send(sender, replica, basis, standing, &batch) {
                    Ahead::Nothing => {}
                    Ahead::Something => break,
                    Ahead::Checkpoints => return Ok(Round::RoomForCheckpoints(basis)),
                }
            }
        }
        match send_batch(sender, replica, basis, batch)? {
            None | Some((_, Outcome::Sent)) => break,
            Some((_, Outcome::Ended)) => return Ok(Round::ItemEnded),
            Some((_, Outcome::PutBack)) => {}
            Some((id, outcome @ (Outcome::Waits | Outcome::HoldsUpTheRest))) => {
                passed_over.push(id);
                is_held_up |= outcome == Outcome::HoldsUpTheRest;
            }
        }
    }
    Ok(Round::Done)
}

/// Comes after them: hands entries to the connection, and fails if the relay has been silent about one for too long.
pub(in crate::sync) fn end_turn(
    sender: &mut Sender,
    replica: &mut Replica,
    turn: SendTurn,
    now_ms: u64,
) -> Result<()> {
    if turn.is_open {
        replica.clock.note_turn_to_send();
    }
    cut_in_if_due(sender, replica, now_ms)?;
    say_if_outbox_waits(sender, replica, now_ms)?;

    let session = &mut replica.session;
    let attempt = sender.pipeline.attempt();
    (sender.uploads).release(now_ms, attempt, &mut session.outgoing);
    let current = session.delivered() >= session.head();
    let deadline = sender.pipeline.deadline(now_ms, current);
    if deadline.is_some_and(|deadline| deadline <= now_ms) {
        return Err(Error::RelayUnreachable(
            "the relay does not answer writes".into(),
        ));
    }
    let end_of_pause = sender.pipeline.pauses.next_end(now_ms);
    (deadline.into_iter().chain(end_of_pause)).for_each(|at| session.wake_by(at));
    Ok(())
}

/// Looks at the outbox and the cursors. Returns what entries are built on, if any may be sent.
fn begin(sender: &mut Sender, replica: &mut Replica, now_ms: u64) -> Result<Option<Basis>> {
    let (me, session, sync_state) = (
        replica.identity.id(),
        &mut replica.session,
        &replica.sync_state,
    );
    replica.device.lock().read(|database| {
        let basis = Basis::of(database, now_ms);
        session.note_work(work_of(database, sync_state, me));
        // Until it is welcomed, the device may yet turn out to be a copy, and could not take along a
        // write that counts as signed.
        if session.is_welcome() && !sync_state.is_changing_identity {
            database.watch_sender(session.start_signing());
        }
        let last_item = database.outbox().items().back().map_or(0, |item| item.seq);
        sender.backlog.observe(now_ms, last_item);
        sender.pipeline.pauses.expire(now_ms, basis.cursor);

        let is_in = |it| (sync_state.rosters.access(me, it, Rosters::NOW)).is_some();
        let may_send = sender.pipeline.is_open_to_urgent()
            && !session.are_rosters_incomplete()
            && is_in(Audience::Store);
        if may_send {
            require_removals_read(database, is_in)?;
        }
        Ok(may_send.then_some(basis))
    })
}

fn work_of(database: &Database, sync_state: &SyncState, me: DeviceId) -> Work {
    let next_write = database.outbox().pending(Lane::Writes, 0).next();
    let written = next_write.map(|it| it.task.written()).unwrap_or_default();
    let mut circles = written.iter().filter_map(|it| it.circle());
    let owes_first_rows = database.progress().unpublished_rows.is_some();
    Work {
        has_any: !database.outbox().items().is_empty()
            || sync_state.is_changing_identity
            || owes_first_rows,
        waits_for_a_circle: sync_state.outbox_waits_for_a_tally(database)
            || written.len() > 1 && circles.any(|it| sync_state.is_owed_a_key(me, it)),
        owes_first_rows,
    }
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
    sender: &Sender,
    replica: &Replica,
    standing: SchemaStanding,
    ask: impl FnOnce(&Planner<'_>) -> Result<T>,
) -> Result<T> {
    replica.device.lock().read(|database| {
        ask(&plan::planner(
            &replica.identity,
            database,
            &replica.sync_state,
            sender.pipeline.situation(standing),
        ))
    })
}

fn cut_in_if_due(sender: &mut Sender, replica: &mut Replica, now_ms: u64) -> Result<()> {
    let waiting = match CuttingIn::is_worth_passing(sender.pipeline.bytes_of_writes()) {
        true => with_planner(sender, replica, SchemaStanding::Anchored, |it| {
            Ok(plan::latest_urgent(it))
        })?,
        false => None,
    };
    match sender.cutting_in.due_at(now_ms, waiting) {
        Some(at) if at <= now_ms => replica.session.end(EndReason::RemovalBehindWrites),
        Some(at) => replica.session.wake_by(at),
        None => {}
    }
    Ok(())
}

/// An item that has been refused, or must be judged on current rows, waits for the device's backlog.
fn say_if_outbox_waits(sender: &mut Sender, replica: &mut Replica, now_ms: u64) -> Result<()> {
    let (has_unsent, folded) = replica.device.lock().read(|database| {
        let lanes = [Lane::Urgent, Lane::Changes, Lane::Writes];
        let has_unsent = |lane| database.outbox().pending(lane, 0).next().is_some();
        let is_idle = sender.pipeline.is_empty();
        Ok((
            is_idle && lanes.into_iter().any(has_unsent),
            database.progress().data.position,
        ))
    })?;
    let (head, session) = (replica.session.head(), &mut replica.session);
    if has_unsent
        && !session.are_rosters_incomplete()
        && (sender.pipeline).starts_to_await_backlog(now_ms, folded, head)
    {
        session.outgoing.push(ToRelay::OutboxWaits);
    }
    Ok(())
}

/// Returns what has come of the last item that it tried.
fn send_batch(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    batch: NextItems,
) -> Result<Option<(WriteId, Outcome)>> {
    // If a power cut could undo the record that a write may be signed, a copy of the device could send it under its
    // new id while a relay also holds it under the old one.
    if batch.has_unsigned {
        (replica.device.lock()).write(Durability::Durable, |database| {
            outbox::set_may_be_signed(database, true)
        })?;
    }
    let mut last = None;
    let mut items = batch.items.into_iter();
    while let Some(item) = items.next()
        && !sender.pipeline.has_a_full_run()
    {
        if matches!(item.plan, SendPlan::Code(_)) && !replica.clock.is_fresh() {
            replica.session.ask_the_time();
            return Ok(Some((item.id, Outcome::HoldsUpTheRest)));
        }
        let basis = Basis {
            served: Some((item.lane, item.id)),
            ..basis
        };
        let outcome = match seal(sender, replica, basis, &item) {
            Ok(()) => Outcome::Sent,
            Err(Unready::NeedsEpoch(audience)) => {
                let mut context = SendContext::of(replica);
                sender.open_epoch(&mut context, basis, audience);
                sender.open_epochs_for_passes(&mut context, basis, items.as_slice());
                Outcome::HoldsUpTheRest
            }
            Err(Unready::Denied(denial)) => follow_denial(sender, replica, basis, &item, denial)?,
        };
        if outcome != Outcome::Sent {
            return Ok(Some((item.id, outcome)));
        }
        last = Some((item.id, outcome));
    }
    Ok(last)
}

/// Puts an item's entry in flight.
fn seal(
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    item: &Planned,
) -> Result<(), Unready> {
    let relay_unix_ms = replica.clock.unix_ms(basis.now_ms);
    let mut context = SendContext::of(replica);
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
    sender: &mut Sender,
    replica: &mut Replica,
    basis: Basis,
    item: &Planned,
    denial: Denial,
) -> Result<Outcome> {
    let pipeline = &mut sender.pipeline;
    if item.lane == Lane::Urgent && pipeline.pauses.note_denied(item.id) {
        return Ok(Outcome::PutBack);
    }
    // What is in flight may be an earlier copy of this item, or may change the answer.
    if !pipeline.is_empty() {
        return Ok(Outcome::HoldsUpTheRest);
    }
    // The user may have been told of a colleague or a right that this device has yet to hear of.
    let is_change = matches!(item.plan, SendPlan::Change(_) | SendPlan::Code(_));
    if replica.sync_state.is_changing_identity
        || (is_change && !is_current_for(sender, replica, item))
    {
        return Ok(Outcome::Waits);
    }
    // An earlier change could undo the state that makes this one needless.
    if denial == Denial::Unchanged && has_passed_a_change(replica, item)? {
        return Ok(Outcome::Waits);
    }
    // The item is rejected once its proposal is in the log.
    if let (SendPlan::Change(intent), true) = (&item.plan, denial == Rejection::NeedsConsent.into())
        && propose(sender, replica, basis, intent)
    {
        return Ok(Outcome::Sent);
    }
    if rejections::send_notice(sender, replica, basis, item.id, denial)? {
        return Ok(Outcome::HoldsUpTheRest);
    }
    rejections::reject(sender, replica, item.id, denial).map(|()| Outcome::Ended)
}

fn has_passed_a_change(replica: &Replica, item: &Planned) -> Result<bool> {
    replica.device.lock().read(|database| {
        let first = |lane| database.outbox().pending(lane, 0).next();
        let mut firsts = [Lane::Urgent, Lane::Changes].into_iter().filter_map(first);
        Ok(firsts.any(|it| it.seq < item.seq))
    })
}

/// Whether the device has read all that was saved before this item was first in doubt. If not, it will.
fn is_current_for(sender: &mut Sender, replica: &mut Replica, item: &Planned) -> bool {
    let asked_for = &mut sender.asked_for[item.lane as usize];
    // Urgent items take turns, and an answer for a later item covers the earlier ones.
    if *asked_for < item.seq {
        *asked_for = item.seq;
        replica.session.confirm();
        replica.signals.push(Signal::SyncAsked);
    }
    replica.session.has_reached_head()
}

fn propose(sender: &mut Sender, replica: &mut Replica, basis: Basis, intent: &Intent) -> bool {
    let mut context = SendContext::of(replica);
    sender.propose(&mut context, basis, intent)
}
