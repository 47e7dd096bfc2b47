//! A device sends the parts of its own writes that the log lacks, in order, under their first ids and numbers.
//!
//! An audience [shows which writes it has](own_parts), once it has resumed and the device has loaded it. Until
//! that is known of a write, it shows as pending, and the later ones wait behind it.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Anchor, Audience, Position, Rejection, WriteId};
use circlestore_rows::{Draft, Loss, WritePurpose};

use super::{
    forgotten_writes,
    parting::{self, Parting},
    stopped_writes,
};
use crate::{
    Error, Event, ItemState, Result,
    storage::{
        Task, outbox,
        questioned::{self, KeptParts},
        sent_writes::{self, SentWrite},
    },
    sync::{
        batch::Batch,
        copies::noticing,
        outcomes::{
            items,
            own_parts::{self, OwnParts, Part},
            own_writes, verdicts,
        },
        session::phase::EndReason,
        state::questions::Questions,
    },
};

/// What is to be done with a write that the log lacks.
#[derive(PartialEq, Eq)]
enum Fate {
    Send,
    /// A migration ahead of it in the outbox may bring its schema back.
    Wait,
    Reject(&'static str),
}

/// Puts in question the writes that the log may lack. The rows must still be the former ones, with no tentative writes.
pub(in crate::sync) fn question(
    batch: &mut Batch<'_>,
    parting: Parting,
    cut: Position,
) -> Result<()> {
    stopped_writes::show(batch, |batch| question_all(batch, parting, cut))
}

fn question_all(batch: &mut Batch<'_>, parting: Parting, cut: Position) -> Result<()> {
    let mut questions = take_reopened(batch);
    (questions.cut, questions.shared) = (cut, questions.shared.min(parting.shared));
    let sure = parting.sure.min(parting.cut);
    sent_writes::question(batch.database, sure)?;
    hide_verdicts(batch)?;
    let circles = batch.sync_state.held.keys().map(|it| Audience::from(*it));
    for audience in Vec::from_iter(circles.chain([Audience::Store])) {
        own_parts::note_hashes(&mut questions.hashes, batch, audience)?;
    }
    forgotten_writes::question(batch, parting.shared, |_, at| at > sure)?;
    note_lost_schemas(batch, &mut questions, parting.shared.min(parting.cut))?;
    let forgotten = outbox::forget_receipts_after(batch.database, sure, parting.shared)?;
    batch.events.extend(forgotten.into_iter().map(pending));
    batch.sync_state.recovery.record.questions = Some(questions);
    batch.sync_state.recovery.save(batch.database)
}

/// Puts in question the writes that a circle's resumes have dropped. They may have been settled once already, by the
/// rows of a source that then failed to publish.
pub(super) fn question_in_circle(
    batch: &mut Batch<'_>,
    audience: Audience,
    dropped: (Position, Position),
) -> Result<()> {
    forgotten_writes::question(batch, Position::HIGHEST, |of, at| {
        of == audience && dropped.0 < at && at < dropped.1
    })?;
    if sent_writes::question_in(batch.database, audience, dropped)? {
        hide_verdicts(batch)?;
        let mut questions = take_reopened(batch);
        own_parts::note_hashes(&mut questions.hashes, batch, audience)?;
        batch.sync_state.recovery.record.questions = Some(questions);
        batch.sync_state.recovery.save(batch.database)?;
    }
    Ok(())
}

fn hide_verdicts(batch: &mut Batch<'_>) -> Result<()> {
    for write in sent_writes::in_question(batch.database)? {
        (batch.events).extend(questioned::hide_verdict(batch.database, write.id)?);
    }
    Ok(())
}

fn take_reopened(batch: &mut Batch<'_>) -> Questions {
    let record = &mut batch.sync_state.recovery.record;
    let answered = record.answered.take().map(Questions::reopened);
    let (schemas, hashes) = (answered.map(|it| (it.schemas, it.hashes))).unwrap_or_default();
    record
        .questions
        .take()
        .map(Questions::reopened)
        .unwrap_or(Questions {
            cut: Position::START,
            shared: Position::HIGHEST,
            through: None,
            settled: 0,
            schemas,
            later_schema: None,
            hashes,
        })
}

fn pending(id: WriteId) -> Event {
    Event::Outbox {
        id,
        state: ItemState::Pending,
        error: None,
    }
}

/// Notes which writes were made under the migrations after `kept`, or have been converted for them.
fn note_lost_schemas(batch: &Batch<'_>, questions: &mut Questions, kept: Position) -> Result<()> {
    let database = &*batch.database;
    let Some(schema) = database.rows().schema() else {
        return Ok(());
    };
    let mut lost = database.rows().originals().anchors()?;
    lost.retain(|it| it.applied_at > kept);
    let Some(latest) = lost.last() else {
        return Ok(());
    };
    let kept_rewrites = schema.rewrites_through(kept);
    let mut note = |seq, made_at, draft: Draft| {
        let is_converted = draft.rewrites_seen() > kept_rewrites;
        let made_under = lost.iter().rfind(|it| it.applied_at <= made_at);
        if let Some(anchor) = made_under.or(is_converted.then_some(latest)) {
            questions.schemas.insert((seq, anchor.head()));
        }
    };
    for write in sent_writes::in_question(database)?
        .iter()
        .filter(|it| it.task.is_write())
    {
        note(
            write.seq,
            write.made_at,
            sent_writes::draft_of(database, write.seq)?,
        );
    }
    for item in database
        .outbox()
        .items()
        .iter()
        .filter(|it| it.task.is_write())
    {
        note(item.seq, item.made_at, outbox::draft_of(database, item)?);
    }
    (questions.later_schema).get_or_insert((database.outbox().last_seq(), latest.head()));
    Ok(())
}

/// Settles the writes in question, in order, as far as their audiences are back.
pub(super) fn settle(batch: &mut Batch<'_>) -> Result<()> {
    let Some(questions) = &batch.sync_state.recovery.record.questions else {
        return Ok(());
    };
    let store = batch
        .sync_state
        .chain_in_view(batch.database, Audience::Store);
    let is_back = store.is_some() && batch.database.progress().data.position >= questions.cut;
    if !is_back || batch.session.are_rosters_incomplete() {
        return Ok(());
    }
    let (mut questions, before) = (questions.clone(), (questions.through, questions.settled));
    let through = *questions
        .through
        .get_or_insert(batch.database.outbox().last_seq());
    let own = OwnParts::new(questions.shared, questions.hashes.clone());
    finish_those_in_the_log(batch, &own, questions.settled, through)?;

    let sent = sent_writes::in_question(batch.database)?;
    let queued = batch.database.outbox().items().iter();
    let queued = queued.filter(|it| it.write_sequence.is_some() && it.saved.is_none());
    let seqs = queued
        .map(|it| it.seq)
        .filter(|it| (questions.settled + 1..=through).contains(it));
    let seqs = BTreeSet::from_iter(seqs.chain(sent.iter().map(|it| it.seq)));
    let (mut again, mut rejected, mut is_done) = (Vec::new(), Vec::new(), true);
    for seq in seqs {
        let may_migrate = again
            .iter()
            .any(|(it, _): &(SentWrite, _)| !it.task.is_write())
            || has_migration_before(batch, seq);
        let is_settled = match sent.binary_search_by_key(&seq, |it| it.seq) {
            Ok(index) => {
                let write = &sent[index];
                settle_sent(
                    batch,
                    (&questions, &own),
                    (write, may_migrate),
                    &mut again,
                    &mut rejected,
                )?
            }
            Err(_) => settle_queued(batch, (&questions, &own), (seq, may_migrate), &mut rejected)?,
        };
        if !is_settled {
            is_done = false;
            break;
        }
        questions.settled = seq;
    }

    if !again.is_empty() {
        tracing::info!(
            count = again.len(),
            "the device queues writes again that the log has lost"
        );
        batch.take_writes_off()?;
        sent_writes::queue_again(batch.database, &again, questions.shared)?;
        // A session sends only what comes after the last write that it has sent.
        batch.session.end(EndReason::LogResumed);
        batch
            .events
            .extend(again.iter().map(|(it, _)| pending(it.id)));
    }
    for &(id, error) in &rejected {
        items::finish(batch, id, ItemState::Rejected, Some(error))?;
    }
    items::withdraw_dependents(batch, &rejected.iter().map(|(id, _)| *id).collect())?;
    if !is_done && before == (questions.through, questions.settled) {
        return Ok(());
    }
    sent_writes::let_go_again(batch.database, through)?;
    pass_numbers_of_other_copies(batch)?;
    let record = &mut batch.sync_state.recovery.record;
    (record.questions, record.answered) = match is_done {
        true => (None, Some(questions)),
        false => (Some(questions), None),
    };
    noticing::notice_taken_numbers(batch)?;
    batch.sync_state.recovery.save(batch.database)
}

/// A relay has no proof to show of a write that only a source's checkpoint holds.
fn pass_numbers_of_other_copies(batch: &mut Batch<'_>) -> Result<()> {
    let author = batch.sync_state.rosters.enrolment(batch.identity.id());
    let circles = batch.sync_state.held.keys().map(|it| Audience::from(*it));
    for audience in circles.chain([Audience::Store]) {
        let numbers = (batch.database.rows().sequences()).sequence_numbers(audience, author)?;
        outbox::pass_write_sequence(batch.database, Some(numbers.write));
    }
    Ok(())
}

fn has_migration_before(batch: &Batch<'_>, seq: i64) -> bool {
    let mut earlier = batch
        .database
        .outbox()
        .items()
        .iter()
        .take_while(|it| it.seq < seq);
    batch
        .sync_state
        .recovery
        .record
        .questions
        .as_ref()
        .is_some_and(|it| !it.schemas_of(seq).is_empty())
        && earlier.any(|it| matches!(it.task, Task::Migrate(_)))
}

/// Takes the queued writes out of the outbox that the resumed rows hold already, whole or in part. They then count as
/// sent, and stay in question.
fn finish_those_in_the_log(
    batch: &mut Batch<'_>,
    own: &OwnParts,
    after: i64,
    through: i64,
) -> Result<()> {
    let mut found = Vec::new();
    for item in batch
        .database
        .outbox()
        .items()
        .iter()
        .filter(|it| after < it.seq && it.seq <= through)
    {
        if item.saved.is_some() || !item.may_be_signed {
            continue;
        }
        let mut present = Vec::new();
        for &(audience, losses_seen) in &item.losses_seen {
            if own.of_queued(batch, item, audience)? == Part::Present {
                present.push((audience, losses_seen));
            }
        }
        if !present.is_empty() {
            found.push((item.id, item.seq, item.task.written(), present));
        }
    }
    let reached = batch.database.progress().data.position;
    for (id, seq, written, present) in found {
        let rosters = &batch.sync_state.rosters;
        let cuts = present
            .iter()
            .filter_map(|(it, _)| Some(rosters.latest_resume(*it)?.resume.cut));
        let position = cuts.fold(reached, Position::min);
        outbox::mark_saved(batch.database, id, position)?;
        (present.iter())
            .try_for_each(|(audience, _)| parting::forget_own_count(batch, *audience))?;
        let told = batch.events.len();
        verdicts::read_verdict(batch, own, id, reached, &present)?;
        // To the app it stays pending until all its parts have been found.
        if sent_writes::question_one(batch.database, seq)?
            && questioned::hide_verdict(batch.database, id)?.is_some()
        {
            batch.events.truncate(told);
        }
        // A state has counted the write already, or may never have it.
        (written.into_iter())
            .try_for_each(|audience| parting::forget_own_count(batch, audience))?;
        for (audience, _) in present {
            own_writes::check_own_writes(batch, audience, reached)?;
        }
    }
    Ok(())
}

/// Returns false if that has to wait.
fn settle_sent(
    batch: &mut Batch<'_>,
    (questions, own): (&Questions, &OwnParts),
    (write, may_migrate): (&SentWrite, bool),
    again: &mut Vec<(SentWrite, BTreeSet<Audience>)>,
    rejected: &mut Vec<(WriteId, &'static str)>,
) -> Result<bool> {
    let mut parts = BTreeMap::new();
    for audience in write.task.written() {
        parts.insert(audience, own.of_sent(batch, write, audience)?);
    }
    let has = |wanted| parts.values().any(|it| *it == wanted);
    if has(Part::Unknown) {
        return Ok(false);
    }
    let kept = own.verdict_on_kept(batch, write, &parts)?;
    // The user is also shown no roster of a circle that has forgotten her, but the log has her writes from before that.
    let is_unlisted = |it: &Audience| {
        batch.sync_state.rosters.chain(*it).is_none() && write.position > questions.shared
    };
    if !has(Part::Missing) && !has(Part::Taken) && !parts.keys().any(is_unlisted) {
        if has(Part::Left) {
            // A circle that the user has left no longer tells whether it has the write.
            outbox::withdraw_verdict(batch.database, write.id)?;
            sent_writes::forget(batch.database, write)?;
        } else if !write.is_given_up && parts.keys().all(|it| own.is_in_place(batch, write, *it)) {
            sent_writes::settle(batch.database, write, write.position)?;
        } else {
            // The log has it from an earlier recovery, or from another copy of the device, and perhaps with other verdicts.
            let reached = batch.database.progress().data.position;
            sent_writes::settle(batch.database, write, reached)?;
            questioned::note_kept_parts(batch.database, write.id, kept)?;
            verdicts::read_verdict(batch, own, write.id, reached, &write.losses_seen)?;
            questioned::note_kept_parts(batch.database, write.id, KeptParts::None)?;
        }
        return show_verdict(batch, write);
    }
    questioned::note_kept_parts(batch.database, write.id, kept)?;
    if write.is_given_up {
        // A second restore can bring back a part that the first had lost.
        if has(Part::Present) {
            let error = Some(Error::RelayRolledBack.name());
            items::finish(batch, write.id, ItemState::Rejected, error)?;
        }
        sent_writes::forget(batch.database, write)?;
        return show_verdict(batch, write);
    }
    // `rejected` says that no part has applied. In a place that the log shares, a circle that she has left may have one.
    let is_gone = !has(Part::Taken)
        && !(parts.iter())
            .any(|(it, part)| *part == Part::Left && own.is_in_place(batch, write, *it));
    let fate = if has(Part::Left) && is_gone {
        Fate::Reject(Rejection::AccessLost.name())
    } else if has(Part::Left) || has(Part::Taken) || write.former_author.is_some() {
        Fate::Reject(Loss::DeviceCopied.name())
    } else {
        let draft = sent_writes::draft_of(batch.database, write.seq)?;
        fate_of(batch, questions, (write.seq, may_migrate), &draft)?
    };
    if fate == Fate::Wait {
        return Ok(false);
    }
    // What had lost has changed no row, unless the log has it from elsewhere. A migration cannot be withdrawn.
    let stays_lost = write.loss.is_some() && kept != KeptParts::MayHaveApplied && !has(Part::Taken);
    if stays_lost && (fate != Fate::Send || !write.task.is_write()) {
        sent_writes::forget(batch.database, write)?;
        return show_verdict(batch, write);
    }
    if let Fate::Reject(error) = fate {
        rejected.push((write.id, error));
    }
    let mut write = write.clone();
    if let KeptParts::Lost(loss) = kept {
        write.loss.get_or_insert(loss);
    }
    parts.retain(|_, part| *part != Part::Present);
    again.push((write, parts.into_keys().collect()));
    Ok(true)
}

/// Ends the question about a write that is not sent again.
fn show_verdict(batch: &mut Batch<'_>, write: &SentWrite) -> Result<bool> {
    (batch.events).extend(questioned::show_verdict(batch.database, write.id)?);
    Ok(true)
}

/// The same for a write of which no part is known to be in the log.
fn settle_queued(
    batch: &Batch<'_>,
    (questions, own): (&Questions, &OwnParts),
    (seq, may_migrate): (i64, bool),
    rejected: &mut Vec<(WriteId, &'static str)>,
) -> Result<bool> {
    let Some(item) = batch
        .database
        .outbox()
        .item_at(seq)
        .filter(|it| it.task.is_write())
    else {
        return Ok(true);
    };
    let mut is_out_of_sight = true;
    for audience in item.task.written() {
        match own.of_queued(batch, item, audience)? {
            Part::Unknown => return Ok(false),
            // If it is there, this copy has never signed it, so another has.
            Part::Present | Part::Taken => {
                rejected.push((item.id, Loss::DeviceCopied.name()));
                return Ok(true);
            }
            Part::Missing => is_out_of_sight = false,
            // A circle with no roster here need not be lost. A snapshot may have forgotten the user.
            Part::Left => {}
        }
    }
    // A source may have it, and the relay has no receipt to show for that.
    if is_out_of_sight && item.may_be_signed {
        rejected.push((item.id, Loss::DeviceCopied.name()));
        return Ok(true);
    }
    let draft = outbox::draft_of(batch.database, item)?;
    match fate_of(batch, questions, (seq, may_migrate), &draft)? {
        Fate::Wait => return Ok(false),
        Fate::Reject(error) => rejected.push((item.id, error)),
        Fate::Send => {}
    }
    Ok(true)
}

/// A write is not sent if it needs a migration or a position that is gone.
fn fate_of(
    batch: &Batch<'_>,
    questions: &Questions,
    (seq, may_migrate): (i64, bool),
    draft: &Draft,
) -> Result<Fate> {
    let needed = questions.schemas_of(seq);
    if !needed.is_empty() && !draft.parts.is_empty() {
        let anchors = batch.database.rows().originals().anchors()?;
        let heads = Vec::from_iter(anchors.iter().map(Anchor::head));
        if !needed.iter().all(|it| heads.contains(it)) {
            return Ok(match may_migrate {
                true => Fate::Wait,
                false => Fate::Reject(Loss::SchemaChanged.name()),
            });
        }
    }
    let names_what_is_gone = draft.parts.iter().any(|(audience, part)| {
        let mut positions = match &part.terms.purpose {
            WritePurpose::Undo(undone) => vec![undone.position].into_iter(),
            purpose => purpose.resolved().into_iter(),
        };
        positions
            .any(|it| it > questions.shared || batch.sync_state.rosters.has_dropped(*audience, it))
    });
    Ok(match names_what_is_gone {
        true => Fate::Reject(Loss::AlreadyResolved.name()),
        false => Fate::Send,
    })
}

/// A revoked device sends nothing again, and no longer knows what has come of its writes in question.
pub(super) fn give_up(batch: &mut Batch<'_>) -> Result<()> {
    for write in sent_writes::in_question(batch.database)? {
        outbox::withdraw_verdict(batch.database, write.id)?;
        sent_writes::forget(batch.database, &write)?;
        (batch.events).extend(questioned::show_verdict(batch.database, write.id)?);
    }
    batch.sync_state.recovery.record.questions = None;
    batch.sync_state.recovery.save(batch.database)
}
