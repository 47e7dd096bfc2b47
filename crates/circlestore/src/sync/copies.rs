//! A copy of a device, such as a restored backup, notices the other copy and becomes a new device.
//!
//! 1. It meets its own signature on a write that it did not make. No relay can make that up. It
//!    draws new keys, decides which queued writes go with it (`storage/identity.rs`), and stops sending
//!    writes.
//! 2. It enrols the new keys with a [`StoreChange::Copy`], on a connection of its own, as a joining
//!    device does.
//! 3. It reads the log under its old id as far as that entry, and so learns the verdicts on all
//!    that the old id had sent.
//! 4. In one transaction it takes the new keys, and withdraws the writes that are in doubt. Then it
//!    connects again.
//!
//! Each step follows from what is on disk and in the roster, so after a crash the device goes on
//! where it was.

pub(super) mod hidden_circles;
pub(super) mod listed_writes;

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{
    Audience, Change, CircleId, Composer, Denial, DeviceId, Epoch, Identity, Intent, Position,
    Rejection, Rosters, SequenceProof, Stamp, Unready, Write, WriteId,
};
use circlestore_rows::Loss;

use super::{
    Syncer,
    connection::{handshake, phase::EndReason},
    load::{loader, transfer},
    receive::{batch::ReceiveBatch, circles, expected_writes, receipt_gap::ReceiptGap, verdicts},
    revocation,
    scope::Scope,
    send,
    sync_state::SyncState,
};
use crate::{
    Error, Event, ItemState, OutboxItem, Result, Tampering,
    storage::{
        Database, Durability, IdCipher, Item, Lane, Seed, Settings, Sql, Successor, Task, identity,
        outbox, overtaken, retries, traces,
    },
};

/// What a session has been shown of the writes that bear this device's signature.
#[derive(Default)]
pub(super) struct OwnSignatures {
    /// The earliest that another copy made. Its signature has been checked.
    foreign: Option<SequenceProof>,
    /// The latest that is also in this outbox. Its signature has not.
    queued: Option<SequenceProof>,
    /// The highest sequence number among them all.
    latest: Option<u64>,
    /// The app has been told that the new keys cannot be enrolled.
    has_reported_limit: bool,
}

impl OwnSignatures {
    pub fn has_shown_another_copy(&self) -> bool {
        self.foreign.is_some()
    }
}

/// How long a copy whose user is over a daily budget goes on reading before it tries to enrol
/// again. All its writes wait for that, so it is no longer than a refused write would wait.
const OVER_BUDGET_RETRY_MS: u64 = 10_000;

/// When a copy next tries to enrol its new keys.
#[derive(Clone, Copy)]
pub(super) enum CopyEnrolment {
    Due,
    /// A relay has just said that the user is over a budget.
    Refused,
    PutOffUntil(u64),
}

/// The stamp of the entry that enrols a copy. It is the same on every try, so a relay knows a
/// repeat.
fn enrolling_stamp(copy: DeviceId) -> Stamp {
    Stamp::first(WriteId(copy.0))
}

/// Asks for the connection on which the new keys are enrolled, if that is the next step.
pub(super) fn enrol_successor(syncer: &mut Syncer, now_ms: u64) -> Result<()> {
    if !syncer.sync_state.is_changing_identity {
        // Another copy may have enrolled the keys that were refused. The next change starts afresh.
        syncer.copy_enrolment = CopyEnrolment::Due;
        return Ok(());
    }
    if syncer.session.are_rosters_incomplete() {
        return Ok(());
    }
    if let CopyEnrolment::Refused = syncer.copy_enrolment {
        tracing::warn!(
            "this copy cannot take its new id yet, since its user is over a daily budget"
        );
        syncer.copy_enrolment = CopyEnrolment::PutOffUntil(now_ms + OVER_BUDGET_RETRY_MS);
    }
    if let CopyEnrolment::PutOffUntil(until) = syncer.copy_enrolment
        && now_ms < until
    {
        syncer.session.wake_by(until);
        return Ok(());
    }
    let successor = syncer
        .device
        .lock()
        .read(|database| Ok(database.progress().identity.successor().cloned()))?;
    let (rosters, keyring) = (&syncer.sync_state.rosters, &syncer.sync_state.keyring);
    let Some(successor) = successor.filter(|it| rosters.store().principal(it.id()).is_none())
    else {
        return Ok(());
    };
    let (original, identity) = (syncer.device.identity(), successor.identity());
    let proof = original.sign(Change::copy_proof(rosters.id(), &identity.keys()));
    let intent = Intent::Copy {
        original: original.id(),
        proof,
        moved: successor.moved(),
    };
    let composer = Composer {
        identity: &identity,
        rosters,
        keyring,
    };
    match composer.change(
        enrolling_stamp(identity.id()),
        &intent,
        &mut syncer.device.random(),
    ) {
        Ok(submission) => {
            // Keys that a power cut took back would leave the moved writes to a device that
            // nobody has.
            syncer
                .device
                .lock()
                .write(Durability::Durable, |database| {
                    database.put("latest copy", &identity.id())
                })?;
            handshake::enrol(syncer, None, submission, None);
        }
        Err(Unready::Denied(Denial::Rejected(limit @ Rejection::TooManyDevices))) => {
            if !std::mem::replace(&mut syncer.session.own_signatures.has_reported_limit, true) {
                syncer.device.announce(
                    syncer.device.lock(),
                    [Event::Trouble(Error::from(limit).into())],
                );
            }
        }
        // The original has been revoked. The device ends when it has read that far.
        Err(Unready::Denied(_) | Unready::NeedsEpoch(_)) => {}
    }
    Ok(())
}

/// Gives the device the cipher of its ids, once it has the key that this is made from.
pub(in crate::sync) fn start_timing_ids(batch: &mut ReceiveBatch<'_>) {
    let progress = batch.database.progress();
    if progress.ids.is_none()
        && let Some(key) = batch.sync_state.keyring.get(Audience::Store, Epoch(0))
    {
        let cipher = IdCipher::of(key, progress.identity.first_id(batch.identity.id()));
        batch.database.start_timing_ids(cipher);
    }
}

/// Takes note of writes that are said to bear this device's signature.
pub(in crate::sync) fn read_own_proofs(
    batch: &mut ReceiveBatch<'_>,
    proofs: impl IntoIterator<Item = SequenceProof>,
) -> Result<()> {
    let seen = &mut batch.session.own_signatures;
    for proof in proofs {
        seen.latest = seen.latest.max(Some(proof.write_sequence));
        if seen
            .foreign
            .is_some_and(|earlier| earlier.write_sequence <= proof.write_sequence)
        {
            continue;
        }
        if identity::is_by_another_copy(batch.database, &proof)? {
            if !proof.is_signed_by(batch.sync_state.rosters.id(), &batch.identity.keys()) {
                return Err(Tampering::Nonsense.into());
            }
            seen.foreign = Some(proof);
        } else if batch.database.outbox().index_of(proof.id).is_some() {
            seen.queued = Some(proof);
        }
    }
    Ok(())
}

/// Takes note of a write that has been given back after a restore, if another copy of this device had made it.
/// A relay shows no proof of such a write, which is in the log under its giver's name.
pub(in crate::sync) fn read_returned_proof(
    batch: &mut ReceiveBatch<'_>,
    write: &Write,
) -> Result<()> {
    let me = batch.identity.id();
    if let Some(own) = write.returned().filter(|it| it.author == me)
        && identity::is_by_another_copy(batch.database, &own.proof)?
    {
        read_own_proofs(batch, [own.proof])?;
    }
    Ok(())
}

/// Starts to become a new device, if another copy has been noticed.
pub(in crate::sync) fn notice_other_copy(batch: &mut ReceiveBatch<'_>) {
    if batch.session.own_signatures.has_shown_another_copy() {
        begin_change(batch);
    }
}

/// The same after a lost log. A source's rows may then be all that shows another copy's use of a queued write's number.
pub(in crate::sync) fn notice_taken_numbers(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let mut is_copied = batch.session.own_signatures.has_shown_another_copy();
    for item in batch.database.outbox().pending(Lane::Writes, 0) {
        for audience in item.task.written() {
            let reached = batch
                .database
                .rows()
                .sequences()
                .sequence_numbers(audience, author)?;
            is_copied |= item.write_sequence <= Some(reached.write);
        }
    }
    if is_copied {
        begin_change(batch);
    }
    Ok(())
}

fn begin_change(batch: &mut ReceiveBatch<'_>) {
    // The writes that a log has lost must first be back in the queue, to go along. A revoked id cannot enrol another.
    if !batch.sync_state.recovery.has_questions()
        && batch.database.progress().identity.successor().is_none()
        && !batch.database.progress().revoked
        && !revocation::is_revoked_by(batch.sync_state, &batch.identity, Rosters::NOW)
    {
        let new = Identity::generate(&mut batch.random);
        tracing::warn!(device = %batch.identity.id(), new = %new.id(), "this device is a copy, and takes a new id");
        identity::begin_identity_change(batch.database, &new);
        batch.session.sender.stop_signing();
    }
}

/// Deals with a gap in the receipts: another copy has made more entries than the relay keeps
/// receipts for.
///
/// If that copy has made writes of its own, the change of identity settles what is in doubt. If
/// not, the device keeps its id. Its queued writes up to the last that was logged can then
/// never be sent, whether they were logged or not.
///
/// A roster change has no sequence number to keep it from applying twice. A snapshot may have taken its
/// entry's place, or the forgotten entries may hold the notice of its rejection. So it is given up too,
/// if the other copy may have had it. A removal that erases no circle is kept, if the rosters show that it was never logged.
pub(in crate::sync) fn reject_passed_writes(
    batch: &mut ReceiveBatch<'_>,
    gap: &ReceiptGap,
) -> Result<()> {
    let items = batch.database.outbox().items().iter();
    let rosters = &batch.sync_state.rosters;
    let is_still_due = |item: &Item| {
        matches!(
            item.task,
            Task::Change(Intent::Remove { destroy: false, .. } | Intent::RevokeLineage { .. })
        ) && item.is_contradicted(rosters, Position::START, Rosters::NOW)
    };
    let changes = items.filter(|it| it.task.is_roster_change() && gap.may_hold(batch.database, it));
    let changes = changes.map(|item| item.seq).collect();
    let seen = &batch.session.own_signatures;
    identity::note_gap_in_receipts(batch.database, seen.latest, seen.foreign.as_ref(), changes)?;
    let is_genuine =
        |it: &SequenceProof| it.is_signed_by(batch.sync_state.rosters.id(), &batch.identity.keys());
    if batch.database.progress().identity.successor().is_none() {
        let logged = batch.session.own_signatures.queued.filter(is_genuine);
        outbox::pass_write_sequence(batch.database, logged.map(|proof| proof.write_sequence));
    }
    let (database, foreign) = (&*batch.database, batch.session.own_signatures.foreign);
    let items = database.outbox().items();
    let logged = items.iter().filter(|item| {
        item.write_sequence.is_some() && (item.saved.is_some() || outbox::is_passed(database, item))
    });
    let may_be_shared = |item: &Item| {
        // A write in the log shows that the changes which it waits for have had their turn. It may have passed others.
        logged.clone().any(|write| write.follows(item))
            || match foreign {
                Some(it) => database.time_of(item) < database.time_of_write(it.id),
                None => gap.may_hold(database, item),
            }
    };
    let may_have_been_read_only = |item: &Item| {
        let mut circles = item
            .task
            .written()
            .into_iter()
            .filter(|it| it.circle().is_some());
        circles.any(|it| batch.sync_state.rosters.latest_snapshot(it) > Some(item.made_at))
    };
    let (mut changes, mut writes) = (Vec::new(), Vec::new());
    for item in items.iter().filter(|item| item.saved.is_none()) {
        match item.task {
            // To create a circle again changes nothing.
            Task::Change(Intent::Create { .. }) => {}
            Task::Change(_) | Task::Code(_) => {
                changes.extend((may_be_shared(item) && !is_still_due(item)).then_some(item.id))
            }
            Task::Write(_) | Task::Migrate(_) => {
                let may_be_rejected = foreign.is_none()
                    && gap.may_hold(database, item)
                    && may_have_been_read_only(item);
                writes.extend(
                    (outbox::is_passed(database, item) || may_be_rejected).then_some(item.id),
                );
            }
        }
    }
    (changes.into_iter()).try_for_each(|id| batch.finish_in_doubt(id))?;
    // These are in the log, unless another copy has rejected them. The hash of a loaded state will tell.
    for &id in &writes {
        let item = batch.database.outbox().item(id);
        if item.is_some_and(|it| outbox::is_passed(batch.database, it)) {
            expected_writes::count_without_receipt(batch, id)?;
        }
    }
    let mut writes = writes.into_iter();
    batch.reject_each(|_| writes.next().map(|id| (id, Rejection::Superseded)))
}

/// Follows the first listing of a new id's entries. The device may have been copied again in
/// the middle of the change, and have folded the other copy's entries before they bore its own
/// id.
pub(in crate::sync) fn settle_new_identity(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    if batch
        .database
        .progress()
        .identity
        .unlisted_since()
        .is_none()
    {
        return Ok(());
    }
    batch.database.progress_mut().identity.settle();
    batch.take_writes_off()?;
    verdicts::learn_loaded_verdicts(batch, batch.database.progress().data.position)
}

/// Takes the new keys, if the data cursor has reached their enrolment. The session is then
/// over, and the caller settles the circles under the new id.
pub(in crate::sync) fn finish_identity_change(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let Some(successor) = batch.database.progress().identity.successor().cloned() else {
        return Ok(());
    };
    // A device that was revoked before it connected is sent only part of the log.
    if batch.session.began_revoked() {
        return Ok(());
    }
    let enrolled = batch
        .sync_state
        .rosters
        .store()
        .principal(successor.id())
        .map(|principal| principal.span.from);
    let Some(enrolled) = enrolled.filter(|it| *it <= batch.database.progress().data.position)
    else {
        return Ok(());
    };
    take_identity(batch, &successor, enrolled)
}

/// Whether the roster has the keys that this device is about to take, and has not revoked them.
pub(in crate::sync) fn has_enrolled_successor(database: &Database, sync_state: &SyncState) -> bool {
    let (roster, history) = (sync_state.rosters.store(), &database.progress().identity);
    (history.successor()).is_some_and(|it| roster.is_live_and_lasting(it.id()))
}

/// Takes the new keys without having read as far as their enrolment, because the old id has been
/// revoked and is sent no more. Nobody else has them, and they may be the user's last, or the
/// last admin's.
pub(in crate::sync) fn change_identity_early(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let Some(successor) = batch.database.progress().identity.successor().cloned() else {
        return Ok(());
    };
    batch.take_writes_off()?;
    let items = batch.database.outbox().items().iter();
    let undecided: Vec<_> = items.filter_map(|it| it.saved.and(Some(it.id))).collect();
    for id in undecided {
        batch.finish_item(id, ItemState::Saved, Some(OutboxItem::NO_VERDICT))?;
    }
    // Blocks bring the new id a circle's writes only from its enrolment on.
    let circles: Vec<_> = batch.sync_state.held.keys().copied().collect();
    for circle in circles {
        circles::reload(batch, circle, None)?;
    }
    loader::abandon_staging(batch)?;
    transfer::drop_transfer(batch, Audience::Store)?;
    // The old id was sent no wraps, and only some of the circles' roster changes.
    batch.database.progress_mut().roster = Default::default();
    batch.session.expect_more_rosters();
    let enrolled = batch.sync_state.rosters.enrolment(successor.id());
    take_identity(batch, &successor, enrolled)
}

fn take_identity(
    batch: &mut ReceiveBatch<'_>,
    successor: &Successor,
    enrolled: Position,
) -> Result<()> {
    let (original, device) = (batch.identity.id(), successor.id());
    batch.take_writes_off()?;
    let mut doubtful = identity::doubtful_writes(batch.database, successor);
    let retries = retries::queued(batch.database)?;
    let retries = (retries.iter()).filter_map(|seq| batch.database.outbox().item_at(*seq));
    doubtful.extend(retries.filter(|it| it.saved.is_none()).map(|it| it.id));
    withdraw_in_doubt(batch, doubtful)?;
    withdraw_dependents_of_old_writes(batch)?;
    carry_audiences_over(batch, enrolled);

    let settings = batch.database.settings()?.ok_or(Error::NotJoined)?;
    batch.database.put_settings(&Settings {
        seed: Seed::Kept(*successor.identity().seed()),
        ..settings
    })?;
    // The old seed still acts for the user, so it must not be found here if this device is
    // later revoked.
    traces::owe_scrubbing(batch.database, vec!["circlestore__meta".into()])?;
    batch.unsaved.has_strays = true;
    batch.unsaved.has_old_keys = true;
    outbox::set_may_be_signed(batch.database, false)?;
    batch
        .database
        .progress_mut()
        .identity
        .changed(original, enrolled);
    batch.database.progress_mut().last = enrolling_stamp(device);
    batch.events.push(Event::Copied { original, device });
    batch.identity = successor.identity().into();
    batch.session.end(EndReason::NewIdentity);
    tracing::info!(%original, %device, "this device has taken its new id");
    Ok(())
}

fn withdraw_in_doubt(batch: &mut ReceiveBatch<'_>, doubtful: Vec<WriteId>) -> Result<()> {
    let doubtful = BTreeSet::from_iter(doubtful);
    for &id in &doubtful {
        outbox::doom_write(batch.database, id, |part| {
            part.withdrawn_for = Some(Loss::DeviceCopied)
        })?;
    }
    // A migration cannot be withdrawn.
    let migrations = batch
        .database
        .outbox()
        .items()
        .iter()
        .filter(|it| matches!(it.task, Task::Migrate(_)));
    let migrations: Vec<_> = migrations
        .map(|item| item.id)
        .filter(|id| doubtful.contains(id))
        .collect();
    migrations
        .into_iter()
        .try_for_each(|id| batch.reject(id, Rejection::Superseded))
}

/// Readers look for a write's dependencies among the losses of its own device, and so would
/// miss the old id's.
fn withdraw_dependents_of_old_writes(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let sql = "SELECT id FROM circlestore__finished WHERE state = 'applied' UNION SELECT id FROM circlestore__queue";
    let sound = BTreeSet::<WriteId>::from_iter(
        batch
            .database
            .select(sql, [], |row| crate::storage::parsed(row, 0))?,
    );
    for dependent in batch
        .database
        .outbox()
        .dependents(|id| !sound.contains(&id))
    {
        outbox::doom_write(batch.database, dependent, |part| {
            if part.after.iter().any(|id| !sound.contains(id)) {
                part.withdrawn_for.get_or_insert(Loss::DependsOnLostWrite);
            }
        })?;
    }
    Ok(())
}

/// The new id's membership periods start at its enrolment, and it has written nothing yet.
fn carry_audiences_over(batch: &mut ReceiveBatch<'_>, enrolled: Position) {
    let held: Vec<_> = batch
        .sync_state
        .held
        .iter()
        .map(|(circle, held)| (*circle, held.since))
        .collect();
    for &(circle, since) in &held {
        // A circle that the user left before the enrolment keeps its old period, and is purged
        // when circles are settled.
        if circles::holds_at(
            batch.sync_state,
            &batch.identity,
            circle,
            since.max(enrolled),
        ) {
            batch
                .sync_state
                .held
                .entry(circle)
                .and_modify(|held| held.since = since.max(enrolled));
        }
        batch.unsaved.held.insert(circle);
    }
    for audience in held
        .into_iter()
        .map(|(circle, _)| circle.into())
        .chain([Audience::Store])
    {
        if let Some((checkpoint_state, _)) = batch.checkpoint_state(audience) {
            checkpoint_state.own = Default::default();
        }
    }
    batch.sync_state.unsettle(enrolled, Scope::All);
}

/// Whether this device made the entry with this id, under its present id or, if the item has
/// finished, a former one.
pub(in crate::sync) fn is_own(
    database: &Database,
    identity: &Identity,
    author: DeviceId,
    id: WriteId,
) -> bool {
    let was_ours = database.progress().identity.former().contains(&author);
    author == identity.id() || (was_ours && database.outbox().index_of(id).is_none())
}

/// Whether an entry in a block is for one of this device's items. A queued one may be under the id
/// that the device takes at the end of the block, if a copy that was made in the middle of the change
/// has got there first.
pub(in crate::sync) fn is_own_in_block(
    batch: &ReceiveBatch<'_>,
    author: DeviceId,
    id: WriteId,
) -> bool {
    is_successors(batch.database, author, id) && !batch.session.began_revoked()
        || is_own(batch.database, &batch.identity, author, id)
}

/// Whether an entry is for a queued item, and bears the id that this device is about to take.
fn is_successors(database: &Database, author: DeviceId, id: WriteId) -> bool {
    let successor = database.progress().identity.successor();
    successor.is_some_and(|it| it.id() == author) && database.outbox().index_of(id).is_some()
}

/// Whether an item that this copy rejects may be in the log all the same, now or later.
pub(in crate::sync) fn is_in_doubt(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    item: &Item,
    rejection: Rejection,
) -> bool {
    // A copy under another id need not hear of the rejection's notice.
    let may_be_sent_later = send::may_be_forgotten(item, rejection)
        && is_shared_with_another_id(sync_state, identity, item);
    may_be_sent_later || may_be_logged_by_a_copy(database, sync_state, identity, item)
}

/// Whether a copy under an id that is still good, and is not this one's, may have the item queued. That
/// takes an enrolment since the item was made.
fn is_shared_with_another_id(sync_state: &SyncState, identity: &Identity, item: &Item) -> bool {
    let (roster, me) = (sync_state.rosters.store(), identity.id());
    let ids = roster.ids_of(me);
    let is_new = |id: &DeviceId| {
        *id != roster.first_id(me) && sync_state.rosters.enrolment(*id) > item.made_at
    };
    let is_good = |id: &DeviceId| roster.is_live_and_lasting(*id);
    ids.iter()
        .any(|id| *id != me && is_good(id) && (is_new(id) || is_new(&me)))
}

/// Ends the queued creation of a circle of which the device has been sent a snapshot. A circle's id is made
/// from that item's, so some copy of the device has logged it.
pub(in crate::sync) fn finish_creation(
    batch: &mut ReceiveBatch<'_>,
    circle: CircleId,
) -> Result<()> {
    let creator = (batch.database.progress().identity).first_id(batch.identity.id());
    let creation = batch.database.outbox().items().iter().find(|item| {
        matches!(item.task, Task::Change(Intent::Create { .. }))
            && CircleId::created_by(creator, item.id) == circle
    });
    match creation.map(|item| item.id) {
        Some(id) => batch.finish_item(id, ItemState::Applied, None),
        None => Ok(()),
    }
}

/// Gives up the queued changes to a roster whose entries this device is passing over, up to `snapshot`, if
/// another of its ids may have logged them there. It would get no receipt for that.
pub(in crate::sync) fn give_up_changes_behind(
    batch: &ReceiveBatch<'_>,
    audience: Audience,
    snapshot: Position,
) -> Result<()> {
    let (database, identity) = (&*batch.database, &*batch.identity);
    let creator = database.progress().identity.first_id(identity.id());
    let enrolments = enrolments_of_others(database, batch.sync_state, identity);
    overtaken::note_items(database, (snapshot, None), |item| {
        let changed = (item.task).roster_changed(CircleId::created_by(creator, item.id));
        changed == Some(audience)
            && enrolments
                .iter()
                .any(|at| item.made_at < *at && *at < snapshot)
    })
}

/// Ends those changes as in doubt, now that the device has had its own receipts. If each waited for its turn, it
/// would show as pending while the device reads past its entry.
pub(in crate::sync) fn finish_given_up_changes(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let (database, sync_state, identity) = (&*batch.database, &*batch.sync_state, &*batch.identity);
    // A revocation ends them, with all else that is queued.
    if revocation::is_revoked_by(sync_state, identity, Rosters::NOW) {
        return Ok(());
    }
    let mut given_up = Vec::new();
    for item in database.outbox().items() {
        // A circle's writes are rejected with its creation, and a reset is never given up.
        let can_end_alone = item.task.is_roster_change()
            && !matches!(
                item.task,
                Task::Change(Intent::Create { .. } | Intent::Open { .. })
            );
        if can_end_alone
            && item.saved.is_none()
            && overtaken::has(database, item)?
            && may_be_logged_by_a_copy(database, sync_state, identity, item)
        {
            given_up.push(item.id);
        }
    }
    (given_up.into_iter()).try_for_each(|id| batch.finish_in_doubt(id))
}

/// Where this device's other copies have enrolled ids of their own.
fn enrolments_of_others(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
) -> Vec<Position> {
    let (rosters, history) = (&sync_state.rosters, &database.progress().identity);
    let is_anothers = |id: &DeviceId| {
        is_by_a_relative(sync_state, identity, *id)
            && *id != history.first_id(identity.id())
            && !history.former().contains(id)
            && history.successor().is_none_or(|it| it.id() != *id)
    };
    let others = rosters.store().siblings(identity.id()).into_iter();
    (others.filter(is_anothers).map(|id| rosters.enrolment(id))).collect()
}

/// Whether another copy may have put a queued item in the log without this one knowing.
///
/// Receipts tell a device of the entries under its own id. Another id can have the item only if
/// it was enrolled after the item was made, and the store's roster shows every enrolment.
fn may_be_logged_by_a_copy(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    item: &Item,
) -> bool {
    let (roster, me) = (sync_state.rosters.store(), identity.id());
    let history = &database.progress().identity;
    // A revoked device is shown neither the circles' later rosters nor what follows its
    // revocation. Any other reads each roster change that a copy of it makes, or its receipt.
    let is_revoked = roster.acting_user(me, Rosters::NOW).is_err();
    if item.task.is_roster_change() && !is_revoked {
        // That id may have logged it even if it has since been revoked.
        let was_given_up = overtaken::has(database, item).unwrap_or(true)
            && (enrolments_of_others(database, sync_state, identity).iter())
                .any(|at| *at > item.made_at);
        return (was_given_up || identity::is_unaccounted(database, item))
            && may_be_behind_a_snapshot(database, sync_state, identity, item);
    }
    let may_hold_it = |id: DeviceId| {
        let is_in_own_line = id == me || history.former().contains(&id);
        // A load can take the data cursor past the enrolment before the change is finished.
        let is_being_taken = history.successor().is_some_and(|it| it.id() == id)
            || (id == me && history.unlisted_since().is_some());
        let is_later = sync_state.rosters.enrolment(id) > item.made_at;
        is_being_taken || (is_later && (is_revoked || !is_in_own_line))
    };
    let first_id = roster.first_id(me);
    let is_copy = |id: &DeviceId| *id != first_id && roster.first_id(*id) == first_id;
    let mut copies = roster.siblings(me).into_iter().filter(is_copy);
    identity::is_unaccounted(database, item)
        || copies.any(may_hold_it)
        || send::is_migration_in_doubt(database, sync_state, me, item)
}

/// Whether a snapshot that came after a roster change was made could have taken its entry's place.
fn may_be_behind_a_snapshot(
    database: &Database,
    sync_state: &SyncState,
    identity: &Identity,
    item: &Item,
) -> bool {
    let creator = database.progress().identity.first_id(identity.id());
    let changed = (item.task).roster_changed(CircleId::created_by(creator, item.id));
    let snapshot = changed.and_then(|it| sync_state.rosters.latest_snapshot(it));
    snapshot > Some(item.made_at)
}

/// Whether another id of the same device made an entry. It may be for an item that both copies
/// had queued.
pub(in crate::sync) fn is_by_a_relative(
    sync_state: &SyncState,
    identity: &Identity,
    author: DeviceId,
) -> bool {
    let roster = sync_state.rosters.store();
    author != identity.id() && roster.first_id(author) == roster.first_id(identity.id())
}

/// Another id of this device has logged a write, which has ended so. If this copy holds the same write,
/// that is its verdict too, and there is nothing left to send.
pub(in crate::sync) fn adopt_verdict(
    batch: &mut ReceiveBatch<'_>,
    id: WriteId,
    state: ItemState,
    error: Option<&'static str>,
) -> Result<()> {
    let is_final = match batch.database.outbox().item(id) {
        // The other copy did not know either.
        _ if error == Some(Loss::DeviceCopied.name()) => false,
        // An entry of this copy's that is still on its way has not named that one, and will be refused.
        Some(item) => state == ItemState::Applied || item.saved.is_none(),
        None => state == ItemState::Applied && outbox::is_unknown(batch.database, id)?,
    };
    if is_final {
        batch.finish_item(id, state, error)?;
        if state != ItemState::Applied {
            batch.withdraw_dependents(&[id].into())?;
        }
    }
    Ok(())
}

/// [Adopts](adopt_verdict) the verdicts on the queued writes that a load has shown to be logged under other ids.
pub(in crate::sync) fn adopt_loaded_verdicts(
    batch: &mut ReceiveBatch<'_>,
    reached: Position,
) -> Result<()> {
    // A write under the id that this device has, or is about to take, gets a receipt.
    let successor = batch
        .database
        .progress()
        .identity
        .successor()
        .map(Successor::id);
    let (mut proven, mut ended) = (BTreeMap::new(), Vec::new());
    for item in batch.database.outbox().pending(Lane::Writes, 0) {
        let in_view = (item.losses_seen.iter()).filter(|it| !listed_writes::is_hidden(batch, it.0));
        let (mut author, mut has_losses) = (None, true);
        for &(audience, seen) in in_view.clone() {
            if let Entry::Vacant(place) = proven.entry(audience) {
                place.insert(listed_writes::proven_in(batch.database, audience)?);
            }
            author = author.or(proven[&audience].get(&item.id).copied());
            has_losses &= batch
                .database
                .rows()
                .losses()
                .has_losses_since(audience, seen)?;
        }
        if let Some(author) = author.filter(|it| *it != batch.identity.id() && author != successor)
        {
            let loss =
                verdicts::loss_by(batch, &[author], item.id, reached, in_view.map(|it| it.0))?;
            ended.extend((has_losses || loss.is_some()).then_some((item.id, loss)));
        }
    }
    ended.into_iter().try_for_each(|(id, loss)| {
        let state = loss.map_or(ItemState::Applied, |_| ItemState::Lost);
        adopt_verdict(batch, id, state, loss.map(|it| it.name()))
    })
}
