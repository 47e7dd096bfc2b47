//! A session's work on [files](crate::storage::file_store): checking, uploading and fetching them.
//!
//! None of it touches rows or the log, and all that must last is in the files' tables. A new session therefore starts
//! from those alone. On a device that has never used a file, each poll costs one look-up.

mod backoff;
mod checking;
mod fetching;
mod uploading;
mod window;

use circlestore_protocol::{
    Audience, Entry, Submission, UploadedWrite, WriteKind,
    file::{ANNOUNCED_CLAIMS, Claim, FileReply, FileRequest},
    message::{Refusal, ToRelay},
};

use self::{backoff::Backoff, checking::Checking, fetching::Fetching, uploading::Uploading};
use super::{session::outgoing::Outgoing, state::SyncState};
use crate::{
    Device, Error, Result,
    storage::{
        Database, Durability,
        file_store::{self, checks, drafts, mentions, purging, restores, wants},
    },
};

/// How often a session looks for checks that have become due, and tries again to fetch pinned files.
const REVIEW_EVERY_MS: u64 = 30_000;
/// A session that is under way drops another process's want once it is so old.
const WANTS_LAST_MS: i64 = 60_000;

#[derive(Default)]
pub(in crate::sync) struct FileTransfers {
    checking: Checking,
    uploading: Uploading,
    fetching: Fetching,
    /// The answers that the next poll takes in. By then the roster changes that came with them have applied.
    replies: Vec<FileReply>,
    /// The latest [`file_store::news`].
    news: Option<u64>,
    /// Whether the tables may have checks that have not been sent, and wants that have not been read.
    may_owe_checks: bool,
    may_have_wants: bool,
    /// The checks that are due by this time of the relay's are made now. It moves only at a review, so that a check which
    /// is due again at once does not keep the device from being current.
    reviewed_unix_ms: u64,
    review_at_ms: u64,
    /// A refused upload holds up no check, since others may be waiting for a claim.
    refused_checks: Backoff,
    refused_uploads: Backoff,
    /// An answer may have let an item of the outbox go, or left something to scrub. The next poll sees to those.
    has_had_answers: bool,
}

/// What [`FileTransfers`] is lent for one step.
pub(in crate::sync) struct FileContext<'a> {
    pub device: &'a Device,
    pub sync_state: &'a SyncState,
    pub outgoing: &'a mut Outgoing,
    pub now_ms: u64,
    pub relay_unix_ms: u64,
}

impl FileContext<'_> {
    /// A relay may state any time, and the tables hold signed numbers.
    fn unix_ms(&self) -> u64 {
        self.relay_unix_ms.min(1 << 60)
    }
}

/// Follows the news that the relay has gone back to a backup.
pub(super) fn note_restore(device: &Device) -> Result<()> {
    (device.lock()).write(Durability::Durable, |database| {
        restores::doubt_all(database)
    })
}

/// Clears away what ended processes have left, and starts the daily checks. On a full disk this is left for a later review.
fn review(device: &Device, now: i64, is_first: bool) -> Result<()> {
    let is_due = |it: &mut Database| {
        Ok(file_store::may_have_leftovers(it)? || checks::is_cache_due(it, now)?)
    };
    let work = |database: &mut Database| {
        drafts::abandon_stale(database)?;
        let age_ms = if is_first { 0 } else { WANTS_LAST_MS };
        wants::drop_abandoned(database, &device.files_being_read(), age_ms)?;
        match checks::is_cache_due(database, now)? {
            true => checks::make_cache_due(database, now),
            false => Ok(()),
        }
    };
    let is_due = device.lock().read(is_due)?;
    let outcome = match is_due {
        true => device.change_files(Durability::Recomputable, work),
        false => Ok(()),
    };
    device.free_erased_files();
    match outcome {
        Err(error) if error.name() == "DiskFull" => Ok(()),
        outcome => outcome,
    }
}

/// The claims to send ahead of a message, if it submits a write that names files.
fn announcement(database: &Database, message: &ToRelay) -> Result<Option<ToRelay>> {
    let entry = match message {
        ToRelay::Submit { submission, .. } => &submission.entry,
        ToRelay::SubmitUploaded { write, .. } => &write.submission.entry,
        _ => return Ok(None),
    };
    let mut claims = claims_of(database, entry)?;
    claims.truncate(ANNOUNCED_CLAIMS);
    Ok(
        (!claims.is_empty())
            .then_some(ToRelay::File(FileRequest::Announce(entry.stamp.id, claims))),
    )
}

/// The claims that a write's announcement has no room for. A write with so many goes in pieces, and they go with it.
pub(super) fn claims_to_upload(device: &Device, submission: &Submission) -> Vec<Claim> {
    if submission.entry.write().is_none() || !UploadedWrite::is_due_for(submission) {
        return Vec::new();
    }
    // The announcement reads the same rows, and fails the sync if it cannot.
    let all = device.lock().read(|it| claims_of(it, &submission.entry));
    all.into_iter().flatten().skip(ANNOUNCED_CLAIMS).collect()
}

fn claims_of(database: &Database, entry: &Entry) -> Result<Vec<Claim>> {
    let is_withdrawn = match entry.write().map(|it| &it.kind) {
        Some(WriteKind::Changes) => false,
        Some(WriteKind::Withdrawn) => true,
        _ => return Ok(Vec::new()),
    };
    mentions::to_announce(database, entry.stamp.id, is_withdrawn)
}

impl FileTransfers {
    pub fn is_busy(&self) -> bool {
        self.may_owe_checks
            || self.may_have_wants
            || self.has_had_answers
            || !self.replies.is_empty()
            || self.checking.is_busy()
            || self.uploading.count() > 0
            || self.fetching.is_busy()
    }

    pub fn is_downloading(&self) -> bool {
        self.fetching.is_busy()
    }

    /// Whether the app may be waiting for chunks that are yet to come.
    pub fn is_awaited(&self) -> bool {
        self.may_have_wants || self.fetching.is_awaited()
    }

    /// What keeps a file from being saved until the operator helps, or a budget is renewed.
    pub fn obstacle(&self) -> Option<Error> {
        match self
            .refusal()
            .filter(|_| !self.fetching.is_busy() && !self.checking.is_busy())?
        {
            Refusal::OverBudget(_) => Some(Error::OverBudget),
            Refusal::StoreSuspended => Some(Error::StoreSuspended),
            Refusal::StoreFull => Some(Error::StoreFull),
            _ => None,
        }
    }

    fn refusal(&self) -> Option<Refusal> {
        (self.refused_checks.refusal()).or(self.refused_uploads.refusal())
    }

    pub fn note_sync_wanted(&mut self) {
        self.review_at_ms = 0;
        self.refused_checks.try_now();
        self.refused_uploads.try_now();
    }

    pub fn hear(&mut self, now_ms: u64, reply: FileReply) {
        match reply {
            FileReply::Received => self.uploading.note_received(now_ms),
            reply => self.replies.push(reply),
        }
    }

    /// Follows the sending of entries, and puts each write's claims ahead of it.
    pub fn announce(&mut self, context: FileContext<'_>) -> Result<()> {
        let news = file_store::news(&*context.device.lock_current()?)?;
        let rosters = &context.sync_state.rosters;
        // A relay reads no request of a device that has been revoked.
        if news.is_none() || !rosters.may_fetch(context.device.id(), Audience::Store) {
            *self = Self::default();
            return Ok(());
        }
        let is_review = self.review_at_ms <= context.now_ms;
        if is_review {
            self.review_at_ms = context.now_ms + REVIEW_EVERY_MS;
            let is_first = std::mem::replace(&mut self.reviewed_unix_ms, context.unix_ms()) == 0;
            self.fetching.try_pins_again();
            review(context.device, self.reviewed_unix_ms as i64, is_first)?;
        }
        if std::mem::replace(&mut self.news, news) != news || is_review {
            self.may_owe_checks = true;
            self.may_have_wants = true;
        }
        if context.outgoing.is_empty() {
            return Ok(());
        }
        context.device.lock().read(|database| {
            for message in context.outgoing.take() {
                context.outgoing.extend(announcement(database, &message)?);
                context.outgoing.push(message);
            }
            Ok(())
        })
    }

    /// Takes in the relay's answers, and sends what can go next. It follows [`Self::announce`].
    pub fn poll(&mut self, context: FileContext<'_>) -> Result<()> {
        self.has_had_answers = false;
        if !self.is_busy() {
            return Ok(());
        }
        self.take_chunks(&context)?;
        self.take_other_replies(&context)?;
        let (outgoing, now_ms) = (context.outgoing, context.now_ms);
        context.device.lock().read(|database| {
            if std::mem::take(&mut self.may_have_wants) {
                self.fetching.look(database)?;
            }
            self.fetching.ask(database, outgoing)?;
            if self.fetching.has_outcomes() || self.has_had_answers {
                outgoing.wake_by(now_ms);
            }
            if let Some(until) = self.refused_checks.paused_until(now_ms) {
                outgoing.wake_by(until);
            } else if std::mem::take(&mut self.may_owe_checks) {
                outgoing.extend(self.checking.claim(database, &self.uploading)?);
                let due_by = self.reviewed_unix_ms;
                outgoing.extend(self.checking.check(database, due_by, &self.uploading)?);
            }
            if let Some(until) = self.refused_uploads.paused_until(now_ms) {
                outgoing.wake_by(until);
                return Ok(());
            }
            let most_chunks = self.refused_uploads.chunks_at_once();
            self.uploading
                .send(database, (now_ms, most_chunks), outgoing)
        })
    }

    /// A disk that has no room for a file fails that fetch, and not the sync.
    fn take_chunks(&mut self, context: &FileContext<'_>) -> Result<()> {
        let (device, rosters) = (context.device.id(), &context.sync_state.rosters);
        let user = context.sync_state.user_of(device);
        for reply in std::mem::take(&mut self.replies) {
            match reply {
                FileReply::Chunk(answer) => self.fetching.note_answer(
                    answer,
                    |file| Some(file.uploader) == user,
                    |audience| rosters.may_fetch(device, audience),
                )?,
                reply => self.replies.push(reply),
            }
        }
        if self.fetching.has_chunks_to_store() {
            let store = |database: &mut Database| self.fetching.store_chunks(database);
            match context.device.change_files(Durability::Recomputable, store) {
                Err(error) if error.name() != "DiskFull" => return Err(error),
                stored => self.fetching.note_stored(stored.is_ok()),
            }
        }
        if self.fetching.has_outcomes() {
            (context.device.lock()).write(Durability::Recomputable, |it| {
                self.fetching.store_outcomes(it)
            })?;
            self.may_have_wants = true;
        }
        Ok(())
    }

    fn take_other_replies(&mut self, context: &FileContext<'_>) -> Result<()> {
        if self.replies.is_empty() && !self.uploading.has_found_damage() {
            return Ok(());
        }
        let (mut locked, mut events) = (context.device.lock(), Vec::new());
        locked.write(Durability::Recomputable, |database| {
            for reply in std::mem::take(&mut self.replies) {
                self.may_owe_checks |= matches!(reply, FileReply::Checked(_));
                match reply {
                    FileReply::Checked(Ok(files)) => {
                        let (now, uploading) = (
                            context.unix_ms().max(self.reviewed_unix_ms),
                            &mut self.uploading,
                        );
                        events.extend(self.checking.conclude(database, &files, now, uploading)?);
                        self.refused_checks = Backoff::default();
                        self.has_had_answers = true;
                    }
                    FileReply::Checked(Err(refusal)) => {
                        self.checking.note_refused();
                        self.has_had_answers = true;
                        self.refused_checks.note_refusal(refusal, context.now_ms);
                    }
                    FileReply::Kept(kept) => {
                        self.uploading.note_answer(database, kept.is_ok())?;
                        self.has_had_answers |= kept.is_err();
                        match kept {
                            Ok(()) => self.refused_uploads.note_kept(),
                            Err(refusal) => {
                                self.refused_uploads.note_refusal(refusal, context.now_ms)
                            }
                        }
                    }
                    FileReply::Received | FileReply::Chunk(_) => {}
                }
            }
            self.may_owe_checks |= self.uploading.end_finished(database)?;
            if self.has_had_answers {
                purging::sweep(database)?;
            }
            if self.uploading.count() == 0 {
                self.refused_uploads = Backoff::default();
            }
            checks::note_refusal(database, self.refusal())
        })?;
        events.extend(self.uploading.take_progress());
        if !events.is_empty() {
            context.device.announce(locked, events);
        }
        Ok(())
    }
}
