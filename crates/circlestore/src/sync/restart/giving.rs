//! The order in which a device gives back what a restored log lacks.
//!
//! Each step sends only while nothing is in flight, and plans from what the device has then read. So a
//! refusal, a lost connection or another device's getting there first needs no handling of its own.

use circlestore_protocol::{
    Audience, Chain, DeviceId, Head, Intent, Rejection, RestartStep, Rosters, SchemaStanding,
    Unready, UnsealedPart, UserId, Versions, WriteId, WriteKind, message::ToRelay,
};

use super::{
    changes::{self, ChangeGiver},
    correcting::Correcting,
    covered, halves, handover, reordering,
    restating::{self, Restating},
    rewind::queued_step,
    unreturned, waiting,
    writes::WriteGiver,
};
use crate::{
    Result, Syncer, Tampering,
    storage::Database,
    sync::{
        connection::session::Session,
        receive::{batch::ReceiveBatch, circles},
        send::{
            anchoring, outbound,
            sender::{Basis, SendContext, Sender},
        },
        sync_state::SyncState,
    },
};

/// Who may send.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::sync) enum NextToSend {
    Outbox,
    /// The outbox waits, and so does all that gives a key to anyone.
    Giving,
}

/// How far a session has come with giving back. The next starts again, and finds little left to do.
#[derive(Default)]
pub(in crate::sync) struct Giving {
    phase: GivingPhase,
    /// How many circles the device held when it began to go through its owed writes.
    held_for_writes: usize,
    /// Since then another device has given back a write. One that was passed over may follow it.
    has_news: bool,
    is_busy: bool,
    /// How many circles the device held when it last found that no number of its own was falsely claimed.
    /// Only restated rows can claim one.
    unclaimed_in: Option<usize>,
    /// The latest restart when the phases began, and whether it had ended.
    restart: Option<(WriteId, bool)>,
    /// The restart in which the relay has been told that the device has no roster change left to give back.
    told_in: Option<WriteId>,
    /// The id under which each removal that is being made again went out last.
    removals: Vec<(Intent, WriteId)>,
}

enum GivingPhase {
    Changes(ChangeGiver),
    /// Circles' rows may reference the store's, so those come first.
    StoreRows(Restating),
    Writes(WriteGiver),
    CircleRows(Vec<Restating>),
    Corrections(Vec<Correcting>),
    /// With how many circles the device held then. One that it gets later may be owed something too.
    Done(usize),
}

impl GivingPhase {
    fn name(&self) -> &'static str {
        match self {
            Self::Changes(_) => "roster changes",
            Self::StoreRows(_) => "the store's rows",
            Self::Writes(_) => "writes",
            Self::CircleRows(_) => "circles' rows",
            Self::Corrections(_) => "corrections",
            Self::Done(_) => "done",
        }
    }
}

impl Default for GivingPhase {
    fn default() -> Self {
        Self::Changes(ChangeGiver::default())
    }
}

impl Giving {
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Keeps a sync from ending before the next step. It holds up no outbox.
    pub(super) fn stay_busy(&mut self) {
        self.is_busy = true;
    }

    pub fn note_restated(&mut self) {
        self.unclaimed_in = None;
    }

    pub fn note_given_by_another(&mut self) {
        self.has_news = true;
    }
}

/// What a step has found to do.
pub(super) enum GivingStep {
    /// It has done all it can.
    Nothing,
    /// It has sent something, or must be tried again once the device has read more.
    UnderWay,
}

/// A write that is about to be sealed.
pub(super) struct UnsealedWrite {
    pub kind: WriteKind,
    pub parts: Vec<UnsealedPart>,
}

/// Takes the next step, if the store has ever been restarted, or waits for that.
pub(in crate::sync) fn give_back(syncer: &mut Syncer, now_ms: u64) -> Result<NextToSend> {
    let (sync_state, me) = (&syncer.sync_state, syncer.identity.id());
    let (restart, rewind) = (
        sync_state.rosters.restarts().latest().copied(),
        sync_state.recovery.latest(),
    );
    let is_in = sync_state
        .rosters
        .access(me, Audience::Store, Rosters::NOW)
        .is_some();
    let is_gated = syncer.session.sender.pipeline.is_gated();
    if (restart.is_none() && rewind.is_none() && !is_gated) || !is_in {
        syncer.session.giving.is_busy = false;
        return Ok(NextToSend::Outbox);
    }
    // Another restart, or the end of this one, changes what the device may do with what it has left.
    let standing = restart.map(|it| (it.id, it.until.is_some()));
    if std::mem::replace(&mut syncer.session.giving.restart, standing) != standing {
        syncer.session.giving.phase = GivingPhase::default();
    }
    // Two managers must not wait at the gate for each other.
    let has_changes = matches!(syncer.session.giving.phase, GivingPhase::Changes(_));
    if rewind.is_none() || (is_gated && !has_changes) {
        let (session, versions) = (&mut syncer.session, syncer.greeting.versions());
        tell_changes_given_back(session, sync_state, versions, me);
    }
    let is_owing = rewind.is_some_and(|it| !it.has_given);
    let is_done = matches!(syncer.session.giving.phase, GivingPhase::Done(held) if held == sync_state.held.len())
        && !syncer.session.giving.has_news;
    let must_resume = restart.is_some_and(|it| it.author == me && !it.has_resumed());
    let has_absent =
        rewind.is_some_and(|it| !it.absent.removals(&sync_state.rosters, me).is_empty());
    let waits = if is_owing || has_absent {
        NextToSend::Giving
    } else {
        NextToSend::Outbox
    };
    syncer.session.giving.is_busy =
        waits == NextToSend::Giving || must_resume || (rewind.is_some() && !is_done);
    let (basis, [begin, end], has_older_write) = syncer.device.lock().read(|database| {
        if rewind.is_some_and(|it| it.has_another_circle_table(database)) {
            return Err(Tampering::Fork.into());
        }
        syncer.session.note_work(database, sync_state);
        Ok((
            basis_of(database, now_ms),
            [RestartStep::Begin, RestartStep::End]
                .map(|step| queued_step(database, step).map(|it| (it.seq, it.id))),
            restart.is_some_and(|it| covered::may_be_restated(database, it.position)),
        ))
    })?;
    // The device that began the restart goes first, alone.
    let is_another_first = restart.is_some_and(|it| it.author != me && !it.has_resumed());
    let is_held_back = is_another_first && (is_owing || has_absent || has_older_write);
    let waits = if is_held_back {
        NextToSend::Giving
    } else {
        waits
    };
    let pipeline = &mut syncer.session.sender.pipeline;
    if !pipeline.is_open(now_ms, basis.cursor)
        || !pipeline.is_empty()
        || syncer.session.are_rosters_incomplete()
    {
        return Ok(waits);
    }
    // That device may be lost, and then only a new restart ends the wait.
    if let Some((seq, id)) = begin.filter(|_| is_owing || is_held_back || is_gated) {
        // An end that it passes was meant for an earlier restart, and would cut this one short.
        if let Some((_, end)) = end.filter(|it| it.0 < seq) {
            syncer.session.wake_by(now_ms);
            return outbound::reject(syncer, end, Rejection::Superseded.into())
                .map(|()| NextToSend::Giving);
        }
        return send_step(syncer, basis, id, RestartStep::Begin);
    }
    if is_held_back {
        return Ok(waits);
    }
    // The items ahead of an end may be waiting for it.
    let is_resumed = restart.is_some_and(|it| it.has_resumed() && it.until.is_none());
    let is_stuck = is_gated || (is_owing && is_done);
    if let Some((_, id)) = end.filter(|_| is_resumed && is_stuck) {
        return send_step(syncer, basis, id, RestartStep::End);
    }
    let is_over_budget = syncer.session.sender.pipeline.over_budget().is_some();
    if syncer.session.giving.is_busy && !is_another_first {
        if is_over_budget {
            if !has_changes {
                open_the_gate(syncer);
            }
            return Ok(waits);
        }
        if let GivingStep::UnderWay = take_steps(syncer, basis)? {
            return Ok(waits);
        }
        if must_resume {
            let (sender, mut context) = outbound::sender_of(syncer);
            let (id, resume) = (context.new_id(), Intent::Restart(RestartStep::Resume));
            if sender.send_change(&mut context, basis, id, &resume).is_ok() {
                return Ok(NextToSend::Giving);
            }
        }
        if syncer
            .sync_state
            .recovery
            .latest()
            .is_some_and(|it| !it.has_given)
        {
            return outbound::send_only_upkeep(syncer, basis).map(|()| NextToSend::Giving);
        }
        syncer.session.giving.is_busy = false;
    }
    if let GivingStep::UnderWay = handover::take_step(syncer, basis)? {
        return Ok(NextToSend::Giving);
    }
    let held = Some(syncer.sync_state.held.len());
    if syncer.session.giving.unclaimed_in != held && covered::skip_claimed_numbers(syncer, basis)? {
        syncer.session.giving.unclaimed_in = held;
    }
    Ok(match covered::finish_first(syncer, basis)? {
        GivingStep::Nothing => NextToSend::Outbox,
        GivingStep::UnderWay => NextToSend::Giving,
    })
}

fn basis_of(database: &Database, now_ms: u64) -> Basis {
    let progress = database.progress();
    Basis {
        folded: database.progress().data.position,
        now_ms,
        last: progress.last,
        cursor: progress.roster.position,
        queued: false,
    }
}

/// Sends a queued step of a restart ahead of the outbox, which waits for what follows from it.
fn send_step(
    syncer: &mut Syncer,
    basis: Basis,
    id: WriteId,
    step: RestartStep,
) -> Result<NextToSend> {
    let (sender, mut context) = outbound::sender_of(syncer);
    if let Err(Unready::Denied(denial)) =
        sender.send_change(&mut context, basis, id, &Intent::Restart(step))
    {
        outbound::reject(syncer, id, denial)?;
    }
    Ok(NextToSend::Giving)
}

/// Goes through the phases until one has something under way.
fn take_steps(syncer: &mut Syncer, basis: Basis) -> Result<GivingStep> {
    loop {
        let mut phase = std::mem::take(&mut syncer.session.giving.phase);
        let before = phase.name();
        let step = take_step(syncer, basis, &mut phase)?;
        if phase.name() != before {
            tracing::info!(
                phase = phase.name(),
                "giving back to a restored log moves on"
            );
        }
        let is_done = matches!(phase, GivingPhase::Done(_));
        syncer.session.giving.phase = phase;
        if is_done || matches!(step, GivingStep::UnderWay) {
            return Ok(step);
        }
    }
}

/// Moves on to the next phase if this one has nothing left to do.
fn take_step(syncer: &mut Syncer, basis: Basis, phase: &mut GivingPhase) -> Result<GivingStep> {
    if let GivingPhase::Changes(giver) = phase {
        let step = giver.give(syncer, basis)?;
        if let GivingStep::Nothing = step {
            if !halves::owes_one_as_a_manager(syncer)? {
                open_the_gate(syncer);
            }
            *phase = GivingPhase::StoreRows(Restating::new(Audience::Store));
        }
        return Ok(step);
    }
    if let GivingStep::UnderWay = put_out_the_absent(syncer, basis) {
        open_the_gate(syncer);
        return Ok(GivingStep::UnderWay);
    }
    if !is_level(syncer, basis)? {
        // The device may need a key, or a checkpoint, in order to get there.
        outbound::send_only_upkeep(syncer, basis)?;
        return Ok(GivingStep::UnderWay);
    }
    // What is given back is under the schema like any other write.
    let held = syncer.sync_state.held.len();
    let needs_a_witness = match anchoring::standing(syncer)? {
        SchemaStanding::Owes(anchor) => {
            anchoring::send(syncer, basis, anchor);
            return Ok(GivingStep::UnderWay);
        }
        // Only circles' rows wait for that.
        SchemaStanding::Unsettled => held > 0,
        SchemaStanding::Contradicted => true,
        SchemaStanding::Anchored | SchemaStanding::Disputed => false,
    };
    syncer.session.sender.migrations.holds_a_write = needs_a_witness;
    if needs_a_witness {
        open_the_gate(syncer);
        return Ok(GivingStep::UnderWay);
    }
    // The writes of a circle that has only now come back were passed over, and must go before later ones.
    let has_other_circles = syncer.session.giving.held_for_writes != held;
    let has_news = syncer.session.giving.has_news;
    match phase {
        GivingPhase::StoreRows(restating) => {
            if let GivingStep::UnderWay = restating.give(syncer, basis)? {
                return Ok(GivingStep::UnderWay);
            }
            *phase = begin_writes(syncer)?;
        }
        GivingPhase::Writes(_) if has_other_circles => *phase = GivingPhase::default(),
        GivingPhase::Writes(giver) => {
            if let GivingStep::UnderWay = giver.give(syncer, basis)? {
                return Ok(GivingStep::UnderWay);
            }
            open_the_gate(syncer);
            let former = syncer.sync_state.recovery.with_former_rows();
            *phase = GivingPhase::CircleRows(former.into_iter().map(Restating::new).collect());
        }
        GivingPhase::CircleRows(left) => match left.last_mut() {
            Some(restating) => match restating.give(syncer, basis)? {
                GivingStep::UnderWay => return Ok(GivingStep::UnderWay),
                GivingStep::Nothing => drop(left.pop()),
            },
            None => {
                let former = syncer.sync_state.recovery.with_former_rows();
                *phase =
                    GivingPhase::Corrections(former.into_iter().map(Correcting::new).collect());
            }
        },
        GivingPhase::Corrections(left) => match left.last_mut() {
            Some(correcting) => match correcting.give(syncer, basis)? {
                GivingStep::UnderWay => return Ok(GivingStep::UnderWay),
                GivingStep::Nothing => drop(left.pop()),
            },
            None if has_other_circles => *phase = GivingPhase::default(),
            None if has_news => *phase = begin_writes(syncer)?,
            None => {
                syncer.transact(reordering::queue_writes)?;
                finish_or_wait(syncer, basis)?;
                *phase = GivingPhase::Done(held);
            }
        },
        GivingPhase::Done(then) if *then == held && has_news => *phase = begin_writes(syncer)?,
        GivingPhase::Done(then) if *then == held => finish_or_wait(syncer, basis)?,
        GivingPhase::Done(_) | GivingPhase::Changes(_) => *phase = GivingPhase::default(),
    }
    Ok(GivingStep::Nothing)
}

/// Lets new writes into the circles that wait for this device, which has given back its roster changes. If it owes
/// one of them a spanning write, it does so only once its writes are back too, or must wait for another device. A new
/// write that got ahead of the circle's part could make that lose alone, after the store's part has applied.
pub(super) fn open_the_gate(syncer: &mut Syncer) {
    let (versions, me) = (syncer.greeting.versions(), syncer.identity.id());
    tell_changes_given_back(&mut syncer.session, &syncer.sync_state, versions, me);
}

/// A restored relay holds back what a lost roster change would have stopped, until the devices that may have one
/// have said this. Any device may be one of those, since another copy of it may have read further.
fn tell_changes_given_back(
    session: &mut Session,
    sync_state: &SyncState,
    versions: Versions,
    me: DeviceId,
) {
    if let Some(restart) = sync_state.rosters.restarts().open_at(Rosters::NOW)
        && restart.author != me
        && versions.wire >= 6
        && session.is_welcome()
        && session.giving.told_in.replace(restart.id) != Some(restart.id)
    {
        session.outgoing.push(ToRelay::ChangesGivenBack);
        // A sync must not end before the relay has read it.
        session.confirm();
    }
}

/// Starts to go through the owed writes, from the first that the log may lack.
fn begin_writes(syncer: &mut Syncer) -> Result<GivingPhase> {
    syncer.session.giving.held_for_writes = syncer.sync_state.held.len();
    syncer.session.giving.has_news = false;
    let restated = restating::circles_to_restate(syncer)?;
    Ok(GivingPhase::Writes(WriteGiver::new(restated)))
}

fn put_out_the_absent(syncer: &mut Syncer, basis: Basis) -> GivingStep {
    let (rosters, rewind) = (
        &syncer.sync_state.rosters,
        syncer.sync_state.recovery.latest(),
    );
    let removals = rewind
        .map(|it| it.absent.removals(rosters, syncer.identity.id()))
        .unwrap_or_default();
    // One that the relay has refused keeps its id, so that the sender knows to propose it.
    let mut tried = std::mem::take(&mut syncer.session.giving.removals);
    let (sender, mut context) = outbound::sender_of(syncer);
    tried.retain(|(removal, id)| removals.contains(removal) && sender.pipeline.lacks_consent(*id));
    let has_sent = removals.iter().any(|removal| {
        let refused = tried.iter().find(|it| it.0 == *removal).map(|it| it.1);
        let id = refused.unwrap_or_else(|| context.new_id());
        tried.extend(refused.is_none().then(|| (removal.clone(), id)));
        sender.send_change(&mut context, basis, id, removal).is_ok()
            || sender.propose(&mut context, basis, removal)
    });
    syncer.session.giving.removals = tried;
    if has_sent {
        return GivingStep::UnderWay;
    }
    if removals.is_empty() {
        return GivingStep::Nothing;
    }
    tracing::warn!(
        ?removals,
        "this device sends nothing until an admin or a manager has made these removals again"
    );
    GivingStep::UnderWay
}

/// Whether the device has folded all that it has been told of, in every audience that it can.
pub(super) fn is_level(syncer: &Syncer, basis: Basis) -> Result<bool> {
    let (session, sync_state) = (&syncer.session, &syncer.sync_state);
    let folded = syncer
        .device
        .lock()
        .read(|it| Ok(it.progress().data.position))?;
    Ok(session.has_reached_head()
        && folded == basis.cursor
        && !session.is_passing_over(sync_state)
        && !sync_state.is_loading()
        && sync_state.staged.is_none())
}

/// Finishes, unless a pending write would go ahead of a migration that it may have been made after.
fn finish_or_wait(syncer: &mut Syncer, basis: Basis) -> Result<()> {
    let mut wait_ms = 0;
    syncer.transact(|batch| {
        wait_ms = waiting::outbox_wait_ms(batch)?;
        if wait_ms == 0 { finish(batch) } else { Ok(()) }
    })?;
    if wait_ms > 0 {
        syncer.session.wake_by(basis.now_ms + wait_ms);
    }
    Ok(())
}

/// Lets the outbox go on. That waits if it has a write for a circle in which the user's place may yet be
/// given back, since that would be rejected. Once the restart has ended, the device stops waiting for rows.
fn finish(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let restarts = batch.sync_state.rosters.restarts();
    let is_open = restarts.open_at(Rosters::NOW).is_some();
    let may_wait = is_open && !super::keeping::has_rewind_expired(batch)?;
    let awaited = purge_circles_left(batch, may_wait)?;
    let mut items = batch.database.outbox().items().iter();
    if may_wait && items.any(|it| it.task.written().iter().any(|it| awaited.contains(it))) {
        return Ok(());
    }
    for audience in batch.sync_state.recovery.with_former_rows() {
        let is_loading =
            (audience.circle()).is_some_and(|it| batch.sync_state.loading.contains(&it));
        if !is_open && !is_loading {
            unreturned::give_up(batch, audience)?;
        }
    }
    super::meanings::withdraw_pending(batch)?;
    batch.sync_state.recovery.note_given(batch.database)
}

/// Of the circles that the device had before it rewound and has not got back, purges those that the user has
/// turned out to be out of, and returns the others.
pub(super) fn purge_circles_left(
    batch: &mut ReceiveBatch<'_>,
    may_wait: bool,
) -> Result<Vec<Audience>> {
    let mut awaited = Vec::new();
    for audience in batch.database.kept_entries().former_audiences()? {
        let Some(circle) = audience
            .circle()
            .filter(|it| !batch.sync_state.held.contains_key(it))
        else {
            continue;
        };
        let user = batch.database.user()?;
        let has_left = has_left(&batch.sync_state.rosters, user, audience);
        // The lost part may have let her in again after that removal.
        if has_left && !(may_wait && changes::lacks_an_add(batch, audience, user)?) {
            circles::purge(batch, circle)?;
        } else {
            awaited.push(audience);
        }
    }
    Ok(awaited)
}

/// Whether a circle has let a user in and then removed her, as far as its roster remembers.
pub(super) fn has_left(rosters: &Rosters, user: UserId, circle: Audience) -> bool {
    let roster = circle.circle().and_then(|it| rosters.circle(it));
    roster.is_some_and(|it| it.former_members().any(|left| left == user))
}

/// Whether the device has an audience in view.
pub(super) fn is_ready(sync_state: &SyncState, audience: Audience) -> bool {
    (audience.circle()).is_none_or(|it| {
        sync_state
            .held
            .get(&it)
            .is_some_and(|held| held.load.is_none())
    })
}

/// The chain of writes of an audience that is in view.
pub(super) fn chain_of<'a>(batch: &'a ReceiveBatch<'_>, audience: Audience) -> Option<&'a Chain> {
    match audience {
        Audience::Store => Some(&batch.database.progress().chain),
        Audience::Circle(circle) => batch.sync_state.held.get(&circle).map(|it| &it.chain),
    }
}

pub(super) fn part(batch: &ReceiveBatch<'_>, audience: Audience, body: Vec<u8>) -> UnsealedPart {
    let seen = chain_of(batch, audience).map_or(Head::default(), Chain::head);
    UnsealedPart {
        seen,
        ..UnsealedPart::new(audience, body)
    }
}

/// Seals and sends as many of the writes as the pipeline has room for, and returns how many. It stops at
/// one that needs a new epoch, and opens that.
pub(super) fn send(
    sender: &mut Sender,
    context: &mut SendContext<'_>,
    basis: Basis,
    writes: Vec<UnsealedWrite>,
) -> usize {
    let mut sent = 0;
    for UnsealedWrite { kind, parts } in writes {
        if sender.pipeline.room().0 == 0 {
            break;
        }
        let id = match kind {
            WriteKind::Restated(_) => context.new_id().with_restating_mark(),
            _ => context.new_id(),
        };
        let stamp = sender.pipeline.next_stamp(basis.last, id);
        match context.composer().write_as(stamp, kind, &parts) {
            Ok(submission) => sender.submit(context, basis, submission),
            Err(Unready::NeedsEpoch(audience)) => {
                sender.open_epoch(context, basis, audience);
                break;
            }
            // Its callers have checked that the device may write there.
            Err(Unready::Denied(_)) => break,
        }
        sent += 1;
    }
    sent
}

/// Whether the device has an audience in view, and may write to it.
pub(super) fn may_write(batch: &ReceiveBatch<'_>, audience: Audience) -> bool {
    is_open_to(batch, audience)
        && !(batch.sync_state.rosters).is_read_only(batch.identity.id(), audience)
}

/// Whether the device has an audience in view, and may give back to it what `author` wrote.
pub(super) fn may_give_back(
    batch: &ReceiveBatch<'_>,
    audience: Audience,
    author: DeviceId,
) -> bool {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    is_open_to(batch, audience)
        && rosters.may_give_back(me, author, audience, Rosters::NOW)
        && (!rosters.is_read_only(me, audience)
            || rosters.gives_back_as_custodian(me, author, audience, Rosters::NOW))
}

fn is_open_to(batch: &ReceiveBatch<'_>, audience: Audience) -> bool {
    let (rosters, me) = (&batch.sync_state.rosters, batch.identity.id());
    is_ready(batch.sync_state, audience)
        && rosters.access(me, audience, Rosters::NOW).is_some()
        && !rosters.is_closed_to_giver(me, audience, Rosters::NOW)
}
