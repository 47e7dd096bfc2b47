//! A session's work on [files](crate::storage::file_store): checking, uploading and fetching them.
//!
//! None of it touches rows or the log, and all that must last is in the files' tables. A new session therefore starts
//! from those alone. On a device that has never used a file, each poll costs one look-up.

mod checking;
mod fetching;
mod uploading;
mod window;

use circlestore_protocol::{Audience, file::FileReply, message::Refusal};

use self::{checking::Checking, fetching::Fetching, uploading::Uploading};
use super::{connection::outgoing::Outgoing, sync_state::SyncState};
use crate::{
    Device, Error, Result,
    storage::{Database, Durability, file_store},
};

/// How often a session looks for checks that have become due, and tries again to fetch pinned files.
const REVIEW_EVERY_MS: u64 = 30_000;
/// How long a refusal that names no time holds back checks and uploads.
const REFUSED_PAUSE_MS: u64 = 5_000;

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
    /// The relay's latest answer to a check or an upload if that was a refusal, and when to try again.
    refused: Option<(Refusal, u64)>,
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
pub(in crate::sync) fn note_restore(device: &Device) -> Result<()> {
    let mut locked = device.lock();
    if locked
        .read(|database| file_store::news(database))?
        .is_none()
    {
        return Ok(());
    }
    locked.write(Durability::Durable, |database| {
        file_store::checks::make_all_due(database)
    })
}

/// On a full disk this is left for a later review.
fn review_cache(device: &Device, now: i64) -> Result<()> {
    let mut locked = device.lock();
    if !locked.read(|database| file_store::checks::is_cache_due(database, now))? {
        return Ok(());
    }
    let make_due = |database: &mut Database| file_store::checks::make_cache_due(database, now);
    match locked.write(Durability::Recomputable, make_due) {
        Err(error) if error.name() == "DiskFull" => Ok(()),
        outcome => outcome,
    }
}

impl FileTransfers {
    pub fn is_busy(&self) -> bool {
        self.may_owe_checks
            || self.may_have_wants
            || !self.replies.is_empty()
            || self.checking.is_busy()
            || self.uploading.count() > 0
            || self.fetching.is_busy()
    }

    /// What keeps a file from being saved until the operator helps, or a budget is renewed.
    pub fn obstacle(&self) -> Option<Error> {
        match self.refused.filter(|_| !self.fetching.is_busy())?.0 {
            Refusal::OverBudget(_) => Some(Error::OverBudget),
            Refusal::StoreSuspended => Some(Error::StoreSuspended),
            Refusal::StoreFull => Some(Error::StoreFull),
            _ => None,
        }
    }

    pub fn note_sync_wanted(&mut self) {
        self.review_at_ms = 0;
        self.refused = None;
    }

    pub fn hear(&mut self, now_ms: u64, reply: FileReply) {
        match reply {
            FileReply::Received => self.uploading.note_received(now_ms),
            reply => self.replies.push(reply),
        }
    }

    /// Follows the sending of entries, and puts the claims of their files ahead of them. A write and its claims are
    /// committed together, so in this order none can be missed.
    pub fn claim(&mut self, context: FileContext<'_>) -> Result<()> {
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
            self.reviewed_unix_ms = context.unix_ms();
            self.fetching.try_pins_again();
            review_cache(context.device, self.reviewed_unix_ms as i64)?;
        }
        if std::mem::replace(&mut self.news, news) != news || is_review {
            self.may_owe_checks = true;
            self.may_have_wants = true;
        }
        if self.may_owe_checks && self.paused_until(context.now_ms).is_none() {
            let claim = |database: &mut Database| self.checking.claim(database, &self.uploading);
            context.outgoing.prepend(context.device.lock().read(claim)?);
        }
        Ok(())
    }

    /// Takes in the relay's answers, and sends what can go next. It follows [`Self::claim`].
    pub fn poll(&mut self, context: FileContext<'_>) -> Result<()> {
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
            if self.fetching.has_outcomes() {
                outgoing.wake_by(now_ms);
            }
            if let Some(until) = self.paused_until(now_ms) {
                outgoing.wake_by(until);
                return Ok(());
            }
            if std::mem::take(&mut self.may_owe_checks) {
                let due_by = self.reviewed_unix_ms;
                outgoing.extend(self.checking.check(database, due_by, &self.uploading)?);
            }
            self.uploading.send(database, now_ms, outgoing)
        })
    }

    fn paused_until(&self, now_ms: u64) -> Option<u64> {
        self.refused.map(|it| it.1).filter(|until| *until > now_ms)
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
        let write = |work: &mut dyn FnMut(&Database) -> Result<()>| {
            (context.device.lock()).write(Durability::Recomputable, |database| work(database))
        };
        if self.fetching.has_chunks_to_store() {
            match write(&mut |database| self.fetching.store_chunks(database)) {
                Err(error) if error.name() != "DiskFull" => return Err(error),
                stored => self.fetching.note_stored(stored.is_ok()),
            }
        }
        if self.fetching.has_outcomes() {
            write(&mut |database| self.fetching.store_outcomes(database))?;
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
                        self.refused.take_if(|_| uploading.count() == 0);
                    }
                    FileReply::Checked(Err(refusal)) => {
                        self.checking.note_refused();
                        self.pause(refusal, context.now_ms);
                    }
                    FileReply::Kept(kept) => {
                        self.uploading.note_answer(database, kept.is_ok())?;
                        match kept {
                            Ok(()) => self.refused = None,
                            Err(refusal) => self.pause(refusal, context.now_ms),
                        }
                    }
                    FileReply::Received | FileReply::Chunk(_) => {}
                }
            }
            self.may_owe_checks |= self.uploading.end_finished(database)?;
            Ok(())
        })?;
        events.extend(self.uploading.take_progress());
        if !events.is_empty() {
            context.device.announce(locked, events);
        }
        Ok(())
    }

    fn pause(&mut self, refusal: Refusal, now_ms: u64) {
        tracing::debug!(?refusal, "the relay takes no files for now");
        let pause_ms = match refusal {
            Refusal::Busy { retry_ms } => u64::from(retry_ms).clamp(1, REFUSED_PAUSE_MS),
            _ => REFUSED_PAUSE_MS,
        };
        self.refused = Some((refusal, now_ms + pause_ms));
    }
}
