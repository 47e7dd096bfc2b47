//! One transaction's worth of messages. The app sees all of it or none.

use std::{collections::BTreeSet, sync::Arc};

use circlestore_protocol::{
    Audience, Chain, CircleId, DeviceId, Identity, Intent, Position, Rejection, Rosters, RowKey,
    UserId, WriteId,
    message::{EntryReceipt, Mark},
};
use circlestore_rows::Loss;

use super::{
    circles,
    inbound::{InboundAction, InboundMessage, Verified},
    own_writes,
    receipt_gap::ReceiptGap,
    rosters, snapshots, writes,
};
use crate::{
    Device, Error, Event, ItemState, Result,
    entropy::Random,
    storage::{
        CheckpointState, Database, Settings, Task, held_over, outbox, rebase, suspension, traces,
    },
    sync::{
        connection::{handshake, session::Session},
        copies::{self, hidden_circles, listed_writes},
        legacy_restarts,
        load::{download, loader, offer, shortcuts, size::SizeRule, tails, transfer},
        recovery, revocation, send,
        sync_state::SyncState,
    },
};

pub(in crate::sync) struct ReceiveBatch<'a> {
    pub identity: Arc<Identity>,
    pub random: Random<'a>,
    pub database: &'a mut Database,
    pub sync_state: &'a mut SyncState,
    pub session: &'a mut Session,
    pub events: Vec<Event>,
    pub unsaved: Unsaved,
    pub size_rule: SizeRule,
}

/// What is written once, at the end of the batch.
#[derive(Default)]
pub(in crate::sync) struct Unsaved {
    /// A write that [may hold strays](Task::may_hold_strays) has left the queue without applying,
    /// or the seed has been replaced.
    pub has_strays: bool,
    /// A key or the seed has been dropped.
    pub has_old_keys: bool,
    pub users: BTreeSet<UserId>,
    pub codes: BTreeSet<DeviceId>,
    pub has_settings: bool,
    pub members: BTreeSet<CircleId>,
    /// The circles whose members are as they were, and whose removals may no longer be open.
    pub removals: BTreeSet<CircleId>,
    pub held: BTreeSet<CircleId>,
    pub transfers: BTreeSet<Audience>,
    pub purged: BTreeSet<Audience>,
    /// Those of them whose synced rows a staging copy has scrubbed already.
    pub scrubbed: BTreeSet<Audience>,
    pub has_unused_files: bool,
    /// A store that has resumed has had roster changes, or a doubt has ended.
    pub has_resumes: bool,
    /// The circles that this device does not hold, and of which it has only now let go of a key or
    /// an own write.
    pub outlived: BTreeSet<Audience>,
    /// The rows of the rosters that have changed.
    pub rosters: BTreeSet<RowKey>,
}

impl<'a> ReceiveBatch<'a> {
    pub fn new(
        device: &'a Device,
        database: &'a mut Database,
        sync_state: &'a mut SyncState,
        session: &'a mut Session,
        size_rule: SizeRule,
    ) -> Self {
        let (events, unsaved) = Default::default();
        Self {
            identity: device.identity(),
            random: device.random(),
            database,
            sync_state,
            session,
            events,
            unsaved,
            size_rule,
        }
    }

    pub fn apply(
        &mut self,
        InboundMessage { action, entries }: InboundMessage<Verified>,
    ) -> Result<()> {
        // Anything but more of the rosters shows that they are complete.
        let is_of_rosters = matches!(
            action,
            InboundAction::Rosters(_) | InboundAction::Snapshots(_)
        );
        if !is_of_rosters && self.session.are_rosters_incomplete() && !self.session.is_over() {
            recovery::follow_resumes(self)?;
        }
        match action {
            _ if self.session.is_over() || self.database.progress().revoked => Ok(()),
            InboundAction::Rosters(extras) => rosters::read_rosters(self, entries, &extras),
            InboundAction::Snapshots(copies) => snapshots::read_snapshots(self, &copies),
            InboundAction::Receipts(receipts) => receipts.into_iter().try_for_each(|receipt| {
                match send::is_early_notice(self, &receipt) {
                    true => Ok(()),
                    false => self.note_own(receipt),
                }
            }),
            InboundAction::OverBudget => own_writes::note_over_budget(self),
            InboundAction::OwnProofs(proofs) => {
                copies::read_own_proofs(self, proofs)?;
                // In a greeting, the receipts and proofs that are yet to come may change what is in
                // doubt.
                if self.session.sender.receipts().has_ended_listing() {
                    copies::notice_other_copy(self);
                }
                Ok(())
            }
            InboundAction::OwnWrites(author, writes) => listed_writes::note(self, author, &writes),
            InboundAction::Welcome(head, retention_s) => {
                self.database.rows().set_retention(retention_s)?;
                recovery::note_welcome(self, head.position)?;
                self.welcome(head, retention_s.into())
            }
            InboundAction::Block { after, through } => {
                writes::read_block(self, after, through, &entries)
            }
            InboundAction::History {
                circle,
                after,
                through,
                is_continued,
            } => {
                let is_for_a_tally = self.session.tallying.contains(&circle);
                if !is_continued {
                    self.session.fetching.remove(&circle);
                    self.session.tallying.remove(&circle);
                }
                if is_for_a_tally {
                    return hidden_circles::read_page(self, circle, (after, through), &entries);
                }
                tails::read_history(self, circle, after, through, entries)
            }
            InboundAction::Offer(offer) => offer::read_offer(self, &offer, &entries),
            InboundAction::Shortcut(offer) => shortcuts::read(self, offer.as_deref(), &entries),
            InboundAction::Chunk(hash, sealed) => {
                download::read_chunk(self, hash, sealed.as_deref())
            }
            InboundAction::Trimmed(circle) if self.session.tallying.remove(&circle) => {
                hidden_circles::note_trimmed(self, circle)
            }
            // Nobody signs this, so it counts only as the answer to a fetch.
            InboundAction::Trimmed(circle) => match self.session.fetching.remove(&circle) {
                true => circles::reload_from_checkpoint(self, circle),
                false => Ok(()),
            },
        }
    }

    /// Sets `has_traces` if it leaves something to scrub.
    pub fn finish(&mut self, has_traces: &mut bool) -> Result<Vec<Event>> {
        recovery::conclude(self)?;
        // A staging copy may have keys or rows that are about to be wiped out here.
        if !self.unsaved.purged.is_empty() || !self.unsaved.outlived.is_empty() {
            loader::abandon_staging(self)?;
        }
        *has_traces |= self.unsaved.has_unused_files;
        rosters::save_rosters(self)?;
        suspension::set(
            self.database,
            self.sync_state.is_suspended(self.identity.id()),
        )?;
        copies::start_timing_ids(self);
        transfer::save_transfers(self.database, self.sync_state, &self.unsaved)?;
        circles::save_circles(self)?;
        self.release_held_over()?;
        crate::sync::files::follow_rosters(self)?;
        rebase::put_writes_back(self.database, self.identity.id())?;
        for audience in &self.unsaved.purged {
            if self.unsaved.scrubbed.contains(audience) {
                traces::note_purge_after_staging(self.database, self.identity.id(), *audience)?;
            } else {
                traces::note_purge(self.database, self.identity.id(), *audience)?;
            }
            *has_traces = true;
        }
        *has_traces |= traces::note_drops(self.database)?;
        *has_traces |= crate::storage::file_store::purging::sweep(self.database)?;
        let outlived = &self.unsaved.outlived - &self.unsaved.scrubbed;
        if self.unsaved.has_strays || !outlived.is_empty() {
            traces::note_leftovers(self.database, self.identity.id(), &outlived)?;
        }
        // A scrub writes the whole outbox again. So the items that leave it one after another are
        // scrubbed away together, after the last. Keys never wait for that.
        *has_traces |= traces::owes_tables(self.database)?
            && (self.unsaved.has_old_keys
                || !expects_leftovers(self.database, self.sync_state, self.identity.id()));
        let progress = self.database.progress();
        (self.sync_state.store_missing, self.sync_state.revoked) =
            (progress.missing, progress.revoked);
        self.sync_state.is_changing_identity = progress.identity.successor().is_some();
        self.events.extend(
            self.database
                .rows_mut()
                .take_new_conflicts()
                .into_iter()
                .map(Event::Conflicts),
        );
        Ok(std::mem::take(&mut self.events))
    }

    /// Lets go of the old rows of each audience that is in view again, and as far on as it was.
    fn release_held_over(&mut self) -> Result<()> {
        for (audience, left_at) in held_over::awaited(self.database)? {
            let progress = self.database.progress();
            let is_loading = |circle| self.sync_state.loading.contains(&circle);
            // A restored log can be shorter than the one that the rows came from.
            if progress.data.position >= left_at.min(progress.roster.position)
                && progress.data.position > Position::START
                && !audience.circle().is_some_and(is_loading)
            {
                self.take_writes_off()?;
                held_over::release(self.database, audience)?;
            }
        }
        Ok(())
    }

    /// Leaves only confirmed rows in the tables, until the end of the batch.
    pub fn take_writes_off(&mut self) -> Result<()> {
        rebase::take_writes_off(self.database)
    }

    /// Notes that one of this device's entries is in the log.
    pub fn note_own(&mut self, receipt: EntryReceipt) -> Result<()> {
        if receipt.stamp.number > self.database.progress().last.number
            || self.sync_state.recovery.has_questions()
        {
            send::heed_notice(self, receipt.stamp.id)?;
            if let Some(saved) =
                outbox::mark_saved(self.database, receipt.stamp.id, receipt.position)?
            {
                self.events.push(saved);
                self.session.sender.note_item_saved();
                super::expected_writes::start_after_restart(self, receipt.stamp.id)?;
            }
        }
        self.session
            .sender
            .note_saved(receipt, &mut self.database.progress_mut().last);
        // An admin who never read her first resume signs the next with the same number, and the log can have both.
        let last = &mut self.database.progress_mut().last;
        let mut resumes = self.sync_state.rosters.resumes(Audience::Store).iter();
        if receipt.stamp.number == last.number
            && (resumes.rfind(|it| it.author == self.identity.id()))
                .is_some_and(|it| it.position == receipt.position)
        {
            *last = receipt.stamp;
        }
        Ok(())
    }

    /// Records the outcome of one of this device's items.
    pub fn finish_item(
        &mut self,
        id: WriteId,
        state: ItemState,
        error: Option<&'static str>,
    ) -> Result<()> {
        if state != ItemState::Rejected {
            super::expected_writes::count_through(self, id)?;
        }

        self.prepare_to_finish(id, state);
        self.events
            .extend(outbox::finish_item(self.database, id, state, error)?);

        Ok(())
    }

    /// Ends an item that this device has not had saved, and never will. It is `rejected` only if no
    /// other copy of the device can have put it in the log, or can yet do so, and no device can give it back.
    pub fn finish_unsent(&mut self, id: WriteId, rejection: Rejection) -> Result<()> {
        let item = self.database.outbox().item(id);
        let may_come_back = item.is_some_and(|it| {
            legacy_restarts::may_be_given_back(&self.sync_state.rosters, it)
                || self.sync_state.recovery.may_have_kept(it)
        });
        if !may_come_back
            && !item.is_some_and(|item| {
                copies::is_in_doubt(
                    self.database,
                    self.sync_state,
                    &self.identity,
                    item,
                    rejection,
                )
            })
        {
            return self.finish_item(id, ItemState::Rejected, Some(rejection.name()));
        }
        self.finish_in_doubt(id)
    }

    /// Ends an item that this device will not send, and whose fate at another copy it cannot know.
    pub fn finish_in_doubt(&mut self, id: WriteId) -> Result<()> {
        self.prepare_to_finish(id, ItemState::Rejected);
        self.events
            .extend(outbox::finish_in_doubt(self.database, id)?);
        Ok(())
    }

    fn prepare_to_finish(&mut self, id: WriteId, state: ItemState) {
        own_writes::count_own_write(self, id);
        let lost = lost_circles_of(self.database, self.sync_state, self.identity.id(), id);
        self.unsaved.outlived.extend(lost);
        self.unsaved.has_strays |= state != ItemState::Applied
            && self
                .database
                .outbox()
                .item(id)
                .is_some_and(|item| item.task.may_hold_strays());
    }

    /// Ends an item that this device can never send.
    pub fn reject(&mut self, id: WriteId, rejection: Rejection) -> Result<()> {
        self.reject_each(|batch| {
            let is_queued = batch.database.outbox().item(id).is_some();
            is_queued.then_some((id, rejection))
        })
    }

    /// Rejects items for as long as `next` names one. No reader will hear of them, so their dependents
    /// are withdrawn here, in one pass over the outbox.
    pub fn reject_each(
        &mut self,
        mut next: impl FnMut(&Self) -> Option<(WriteId, Rejection)>,
    ) -> Result<()> {
        let mut rejected = BTreeSet::new();
        while let Some((id, rejection)) = next(self) {
            self.undo_creation(id)?;
            self.finish_unsent(id, rejection)?;
            rejected.insert(id);
        }
        self.withdraw_dependents(&rejected)
    }

    /// As [`Self::reject`], for an item that another copy of the device could still send.
    pub fn give_up(&mut self, id: WriteId) -> Result<()> {
        self.undo_creation(id)?;
        self.finish_in_doubt(id)?;
        self.withdraw_dependents(&[id].into())
    }

    /// A circle is in view from the moment that the app creates it.
    fn undo_creation(&mut self, id: WriteId) -> Result<()> {
        let item = self.database.outbox().item(id);
        if item.is_some_and(|item| matches!(item.task, Task::Change(Intent::Create { .. }))) {
            let history = &self.database.progress().identity;
            let creator = history.first_id(self.identity.id());
            circles::purge(self, CircleId::created_by(creator, id))?;
        }
        Ok(())
    }

    /// Withdraws the queued writes that build on any of these, whose failure readers would not find
    /// under this device's id.
    pub fn withdraw_dependents(&mut self, failed: &BTreeSet<WriteId>) -> Result<()> {
        for dependent in self.database.outbox().dependents(|id| failed.contains(&id)) {
            outbox::doom_write(self.database, dependent, |part| {
                if part.after.iter().any(|id| failed.contains(id)) {
                    // One that is in doubt stays so.
                    part.withdrawn_for.get_or_insert(Loss::DependsOnLostWrite);
                }
            })?;
        }
        Ok(())
    }

    /// Ends a block whose writes have all been folded.
    pub(super) fn move_data_cursor(&mut self, through: Mark) -> Result<()> {
        self.database.progress_mut().data = through;
        self.report_progress(Audience::Store, through.position);
        copies::finish_identity_change(self)?;
        circles::settle_circles(self)
    }

    pub fn report_progress(&mut self, audience: Audience, position: Position) {
        self.events.push(Event::Progress {
            audience,
            position,
            head: self.session.head().max(position),
        });
    }

    fn welcome(&mut self, head: Mark, retention_s: u64) -> Result<()> {
        let items = self.database.outbox().items().iter();
        let mut saved = items.filter_map(|item| own_writes::saved_in_sight(self, item));
        // For a revoked device the log ends at its revocation. A copy may have read beyond that,
        // under the id that it had before.
        let is_short = head.position < self.database.progress().roster.position
            && !revocation::is_revoked_by(self.sync_state, &self.identity, head.position);
        if is_short || saved.any(|position| position > head.position) {
            return Err(Error::RelayRolledBack);
        }
        // A receipt may have come after the snapshot that covers its change.
        snapshots::finish_skipped_changes(self)?;
        own_writes::finish_unseen_changes(self, head.position)?;
        let is_unlisted = own_writes::is_any_unlisted(self);
        let gap = self
            .session
            .sender
            .receipts_mut()
            .close_gap_in_receipts(&mut self.database.progress_mut().last);
        if is_unlisted && gap.is_none() {
            return Err(Error::RelayRolledBack);
        }
        self.session.sender.receipts_mut().end_listing();
        copies::settle_new_identity(self)?;
        copies::notice_other_copy(self);
        if let Some((length, after)) = gap {
            let gap = ReceiptGap::new(self, length, &after, retention_s);
            copies::reject_passed_writes(self, &gap)?;
        }
        copies::finish_given_up_changes(self)?;
        listed_writes::forget_unneeded(self)?;

        let user = self.own_user()?;
        self.database.set_user(user);
        if let Some(settings) = self.database.settings()?
            && let Some(enrolment) = &settings.enrolment
        {
            let rosters = &mut self.sync_state.rosters;
            enrolment.check_welcome(rosters, self.identity.id(), user)?;
            // From here on the device judges the store's roster by what it has read itself.
            let expected = rosters.still_expected_of_circles();
            self.database.keys().keep_expected_circles(&expected)?;
            rosters.expect(expected);
            self.database.put_settings(&Settings {
                enrolment: None,
                ..settings
            })?;
            handshake::forget_sent_join(self.database)?;
        }
        self.events.push(Event::Connected);
        // No block will say so.
        if self.database.progress().data.position == head.position {
            self.report_progress(Audience::Store, head.position);
        }
        rosters::complete_rosters(self, head)?;
        let circles = self
            .sync_state
            .held
            .keys()
            .map(|circle| Audience::Circle(*circle));
        self.session
            .publisher
            .consider(circles.clone().chain([Audience::Store]));
        self.session
            .vouching
            .review(circles.chain([Audience::Store]));
        self.session.note_welcomed_at(head.position);
        circles::drop_released_keys(self)?;
        revocation::heed_revocation_at_welcome(self, head.position)?;
        // A circle's load has a staging copy of the rows as they are, so they must stay so.
        let staged = self.sync_state.staged.as_ref();
        if staged.is_some_and(|it| !it.contains(&Audience::Store)) {
            self.session.pass_over_blocks();
        }
        if self.session.passes_over_for_a_load() {
            revocation::purge_if_revoked(self, head.position)?;
        } else {
            self.sync_state
                .retry_states
                .entry(Audience::Store)
                .or_default()
                .note_route();
            if !self.sync_state.has_begun_rereading() {
                transfer::drop_transfer(self, Audience::Store)?;
            }
            copies::finish_identity_change(self)?;
        }
        circles::settle_circles(self)
    }

    /// The user for whom the roster lists this device, which a relay has just welcomed.
    fn own_user(&self) -> Result<UserId> {
        let rosters = &self.sync_state.rosters;
        if let Some(principal) = rosters.store().principal(self.identity.id()) {
            return Ok(principal.user);
        }
        // A device can be revoked, and forgotten by a snapshot, before it has read its own join.
        // Nothing signed is left to show that, so it ends as if it had come too late for its code.
        let is_joining = (self.database.settings()?).is_some_and(|it| it.enrolment.is_some());
        if is_joining && rosters.latest_snapshot(Audience::Store).is_some() {
            return Err(Rejection::InviteEnded.into());
        }
        Err(crate::Tampering::Nonsense.into())
    }

    /// The checkpoint state and the chain of an audience that this device holds.
    pub fn checkpoint_state(
        &mut self,
        audience: Audience,
    ) -> Option<(&mut CheckpointState, &mut Chain)> {
        let Some(circle) = audience.circle() else {
            let progress = self.database.progress_mut();
            return Some((&mut progress.checkpoint_state, &mut progress.chain));
        };
        self.unsaved.held.insert(circle);
        self.sync_state
            .held
            .get_mut(&circle)
            .map(|held| (&mut held.checkpoint_state, &mut held.chain))
    }
}

/// Whether a queued write is sure to leave something to scrub when it ends.
pub(in crate::sync) fn expects_leftovers(
    database: &Database,
    sync_state: &SyncState,
    device: DeviceId,
) -> bool {
    database.outbox().items().iter().any(|item| {
        matches!(&item.task, Task::Write(write) if write.is_doomed())
            || !lost_circles_of(database, sync_state, device, item.id).is_empty()
    })
}

/// The circles that an undecided write is for, and that this device is no longer in.
fn lost_circles_of(
    database: &Database,
    sync_state: &SyncState,
    device: DeviceId,
    id: WriteId,
) -> Vec<Audience> {
    let Some(Task::Write(write)) = database.outbox().item(id).map(|item| &item.task) else {
        return Vec::new();
    };
    let is_lost = |circle: &CircleId| {
        !sync_state.held.contains_key(circle)
            && sync_state
                .rosters
                .access(device, (*circle).into(), Rosters::NOW)
                .is_none()
    };
    write
        .audiences()
        .iter()
        .filter_map(|audience| audience.circle())
        .filter(is_lost)
        .map(Into::into)
        .collect()
}
