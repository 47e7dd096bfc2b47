//! One round of retiring: in each audience, finish the archives that are on offer, and then offer what else is due.
//!
//! It keeps nothing on disk. An offer is in the log, so any later round, on any device, goes on from where this one stopped.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{
    Audience, AudienceKey, Position, Rosters, UserId, WriteId, file::chunks_of,
};
use circlestore_rows::{Archive, ArchiveContent, ArchiveRights, Batch, Draft, DueRows};

use super::{ArchiveJob, ArchiveProgress, JobStep, fetching::Fetching};
use crate::{
    Device, Error, ItemState, Result,
    api::{status::outbox_item_in, transaction},
    storage::{
        Database, Durability, age_clock,
        file_store::{drafts, reading_back},
    },
};

const DAY_S: i64 = 24 * 60 * 60;
/// How many archives are offered, fetched or retired before the device waits for a relay.
const WAVE: usize = 16;
/// The most that one round leaves waiting for another user.
const MOST_WAITING: usize = 256;
/// Rows that keep changing are left to the next round.
const MOST_PASSES: u32 = 3;

/// What a round has done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Retired {
    /// How many rows have gone to archives that this device has made or checked. After a dry run, how many are due.
    pub retired: u64,
    /// How many rows are in archives that another user's device has yet to check. They stay in their tables until then.
    pub waiting: u64,
}

/// Where a round offers archives. It checks other users' offers wherever it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// Wherever the user may, of all that is due now.
    Everything,
    /// The same, but it only counts the rows.
    DryRun,
    /// Unasked: in the store only as its keeper. The store's rows go by whole days and a circle's by whole weeks, since
    /// each archive stays on its readers' lists.
    Routine {
        keeps: bool,
    },
    Nowhere,
}

/// A round of retiring that is under way.
pub struct Retiring {
    device: Device,
    user: UserId,
    scope: Scope,
    /// In Unix seconds: the time that both this device's clock and the relay's have reached, and the relay's alone.
    now: (i64, i64),
    /// What is retired after this position counts as the round's.
    since: Position,
    audiences: Vec<(Audience, ArchiveRights)>,
    /// Of the audience at this index.
    work: (usize, AudienceWork),
    offered: BTreeSet<WriteId>,
    progress: ArchiveProgress,
}

#[derive(Default)]
struct AudienceWork {
    /// The writes whose verdicts it waits for.
    queued: Vec<Queued>,
    checks: VecDeque<Fetching>,
    /// The offers that it has dealt with as far as it can.
    settled: BTreeSet<WriteId>,
    due: Option<DueRows>,
    /// How many more archives it offers before it waits.
    wave: usize,
    passes: u32,
    needs_another_pass: bool,
}

enum Queued {
    Offer(WriteId, crate::FileReference),
    Retiring(WriteId, Archive),
    /// A withdrawal, or a chunk of a copy. Nothing follows from its loss.
    Other(WriteId),
}

impl Device {
    /// Starts to retire the rows that are due, wherever this user may. The device should have just synced. What has been
    /// retired after `since` counts as the round's doing, since that sync may already have checked other users' archives.
    pub fn start_retiring(&self, is_a_dry_run: bool, since: Position) -> Result<Retiring> {
        let rosters = self
            .lock_current()?
            .read(|it| it.keys().load_rosters(self.store()))?;
        let scope = if is_a_dry_run {
            Scope::DryRun
        } else {
            Scope::Everything
        };
        let round = Retiring::new(self, &rosters, scope, None)?;
        Ok(Retiring { since, ..round })
    }

    /// How far the device has applied the log.
    pub fn position(&self) -> Result<Position> {
        self.lock_current()?.read(|it| it.rows_position())
    }
}

impl Retiring {
    pub(crate) fn new(
        device: &Device,
        rosters: &Rosters,
        scope: Scope,
        relay_unix_ms: Option<u64>,
    ) -> Result<Self> {
        device.lock().read(|database| {
            transaction::check_circles(database, [])?;
            let (user, schema) = (
                database.user()?,
                database.rows().schema().ok_or(Error::NotJoined)?,
            );
            let audiences = match scope {
                _ if !schema.may_have_archives() => Vec::new(),
                Scope::Nowhere => database.rows().archives().audiences_with_offers()?,
                _ => {
                    let circles = database
                        .directory()
                        .shown_circles()?
                        .into_iter()
                        .map(|it| it.0);
                    [Audience::Store].into_iter().chain(circles).collect()
                }
            };
            let audiences = (audiences.into_iter())
                .map(|it| (it, ArchiveRights::of(rosters, user, it, Rosters::NOW)))
                .filter(|(it, rights)| {
                    rights.vouches && transaction::check_circles(database, it.circle()).is_ok()
                });
            let relay_ms = relay_unix_ms.map_or_else(
                || age_clock::relays_time(database),
                |it| Ok(it.cast_signed()),
            )?;
            Ok(Self {
                device: device.clone(),
                user,
                scope,
                now: (
                    relay_ms.min(database.unix_ms().cast_signed()) / 1000,
                    relay_ms / 1000,
                ),
                since: database.rows_position()?,
                audiences: audiences.collect(),
                work: Default::default(),
                offered: BTreeSet::new(),
                progress: ArchiveProgress::default(),
            })
        })
    }

    /// Other users' offers, in the audiences where this one may vouch.
    pub(crate) fn offers_to_check(device: &Device, rosters: &Rosters) -> Result<BTreeSet<WriteId>> {
        device.lock().read(|database| {
            let (archives, mut open) = (database.rows().archives(), BTreeSet::new());
            for audience in archives.audiences_with_offers()? {
                let user = database.user()?;
                if ArchiveRights::of(rosters, user, audience, Rosters::NOW).vouches
                    && transaction::check_circles(database, audience.circle()).is_ok()
                {
                    open.extend(
                        archives
                            .offers(audience)?
                            .iter()
                            .filter(|it| it.author() != user)
                            .map(Archive::id),
                    );
                }
            }
            Ok(open)
        })
    }

    /// What has come of it so far. That can change after its end, when another user checks its archives.
    pub fn tally(&self) -> Result<Retired> {
        let mut tally = Retired::default();
        if self.scope == Scope::DryRun {
            return Ok(Retired {
                retired: self.progress.done,
                ..tally
            });
        }
        for &(audience, _) in &self.audiences {
            let (all, offers) = self.device.lock().read(|database| {
                let archives = database.rows().archives();
                Ok((archives.of(audience)?, archives.offers(audience)?))
            })?;
            let is_own = |it: &&Archive| {
                let by_this_device = it
                    .retired
                    .iter()
                    .any(|it| it.device == self.device.id() && it.position > self.since);
                let is_new = it.retired.iter().any(|it| it.position > self.since);
                by_this_device || is_new && self.offered.contains(&it.id())
            };
            tally.retired += all
                .iter()
                .filter(is_own)
                .map(|it| u64::from(it.offer.rows))
                .sum::<u64>();
            tally.waiting += offers
                .iter()
                .map(|it| u64::from(it.offer.rows))
                .sum::<u64>();
        }
        Ok(tally)
    }

    /// Its step without the tally, which has to read every list of archives.
    pub(crate) fn advance(&mut self) -> Result<JobStep<()>> {
        let Some(&(audience, rights)) = self.audiences.get(self.work.0) else {
            return Ok(JobStep::Done(()));
        };
        let step = match self.step_in(audience, rights) {
            // The user has lost the circle or the right to write to it, or it is loading again. The others are not concerned.
            Err(error) if audience != Audience::Store && self.has_lost(audience)? => {
                tracing::debug!(%error, %audience, "retiring passes over a circle");
                JobStep::Done(())
            }
            step => step?,
        };
        if step == JobStep::Done(()) {
            self.work = (self.work.0 + 1, AudienceWork::default());
            return Ok(JobStep::Worked);
        }
        Ok(step)
    }

    fn has_lost(&self, circle: Audience) -> Result<bool> {
        self.device.lock().read(|database| {
            transaction::check_circles(database, [])?;
            Ok(transaction::check_circles(database, circle.circle()).is_err())
        })
    }

    fn step_in(&mut self, audience: Audience, rights: ArchiveRights) -> Result<JobStep<()>> {
        if self.work.1.wave > 0 {
            self.offer_next()?;
        } else if let Some(fetching) = self.work.1.checks.pop_front() {
            return self.check(fetching, rights);
        } else if !self.work.1.queued.is_empty() {
            return self.read_verdicts();
        } else {
            let mut offers = match self.scope {
                Scope::DryRun => Vec::new(),
                _ => {
                    (self.device.lock()).read(|it| Ok(it.rows().archives().offers(audience)?))?
                }
            };
            let open = Vec::from_iter(offers.iter().map(Archive::id));
            // Her own are left to the round that has made them, or to a later one of that kind.
            let is_own = |it: &Archive| {
                it.author() == self.user && self.instant_in(audience, rights).is_none()
            };
            offers.retain(|it| !self.work.1.settled.contains(&it.id()) && !is_own(it));
            return match offers.is_empty() {
                true => self.start_wave(audience, rights, &open),
                false => self.start_checks(offers, rights),
            };
        }
        Ok(JobStep::Worked)
    }

    /// `None` if the round makes no archive there.
    fn instant_in(&self, audience: Audience, rights: ArchiveRights) -> Option<i64> {
        let step = match (self.scope, audience) {
            (Scope::Everything | Scope::DryRun, _) => 1,
            (Scope::Routine { keeps: true }, Audience::Store) => DAY_S,
            (Scope::Routine { .. }, Audience::Circle(_)) => 7 * DAY_S,
            (Scope::Routine { keeps: false }, Audience::Store) | (Scope::Nowhere, _) => {
                return None;
            }
        };
        rights
            .offers
            .then(|| self.now.0 - self.now.0.rem_euclid(step))
    }

    fn start_wave(
        &mut self,
        audience: Audience,
        rights: ArchiveRights,
        open: &[WriteId],
    ) -> Result<JobStep<()>> {
        // The rows of an earlier round's offer would be offered twice.
        let may_offer = open.len() < MOST_WAITING
            && open
                .iter()
                .all(|it| self.work.1.passes > 0 && self.offered.contains(it));
        let Some(instant) = self.instant_in(audience, rights).filter(|_| may_offer) else {
            return Ok(JobStep::Done(()));
        };
        let work = &mut self.work.1;
        match &mut work.due {
            Some(due) if open.is_empty() && self.scope != Scope::DryRun => due.forget_taken(),
            Some(_) => {}
            None => {
                let goes_on = std::mem::take(&mut work.needs_another_pass)
                    && open.is_empty()
                    && self.scope != Scope::DryRun;
                if work.passes > 0 && !goes_on || work.passes == MOST_PASSES {
                    return Ok(JobStep::Done(()));
                }
                work.passes += 1;
                work.due = Some(
                    (self.device.lock())
                        .read(|it| Ok(DueRows::new(it.rows().archives(), audience, instant)))?,
                );
            }
        }
        work.wave = WAVE;
        Ok(JobStep::Worked)
    }

    fn offer_next(&mut self) -> Result<()> {
        let work = &mut self.work.1;
        let Some(due) = &mut work.due else {
            work.wave = 0;
            return Ok(());
        };
        let step = |database: &mut Database| Ok(due.step(database.rows().archives())?);
        let batch = match self.device.change_files(Durability::Recomputable, step)? {
            Some(Some(batch)) => batch,
            Some(None) => return Ok(()),
            None => {
                work.needs_another_pass |= due.has_put_off();
                work.due = None;
                return Ok(());
            }
        };
        work.wave -= 1;
        self.progress.done += batch.rows() as u64;
        self.progress.total = self.progress.done + due.rows_ahead() as u64;
        if self.scope != Scope::DryRun {
            self.offer(&batch)?;
        }
        Ok(())
    }

    /// The file and its offer are one commit, so that a kill leaves no file that nothing names.
    fn offer(&mut self, batch: &Batch) -> Result<()> {
        let key = AudienceKey::generate(&mut self.device.random());
        let (id, file) = self.device.enqueue(|database, id| {
            let bytes = batch.encode(database.rows().archives())?;
            let file = drafts::finish(
                database,
                drafts::begin(database, &key, bytes.len() as u64)?,
                0,
                &bytes,
            )?;
            let draft = batch.draft_offer(database.rows().archives(), &file);
            transaction::queue_draft(database, self.device.id(), id, draft).map(|()| (id, file))
        })?;
        self.offered.insert(id);
        self.work.1.queued.push(Queued::Offer(id, file));
        Ok(())
    }

    /// Asks a relay for these offers' files.
    fn start_checks(&mut self, offers: Vec<Archive>, rights: ArchiveRights) -> Result<JobStep<()>> {
        let mut step = JobStep::Waits;
        for offer in offers.into_iter().take(WAVE) {
            let (file, is_own) = (offer.file()?.id(), offer.author() == self.user);
            // It has just been made from the rows here, and only another user can take it further.
            if is_own && !rights.is_alone && self.offered.contains(&offer.id()) {
                self.work.1.settled.insert(offer.id());
                step = JobStep::Worked;
                continue;
            }
            let is_shared = self
                .device
                .change_files(Durability::Recomputable, |database| {
                    let now = database
                        .rows()
                        .archives()
                        .get(offer.audience(), offer.id())?;
                    if now.is_none_or(|it| it.retired.is_some())
                        || reading_back::is_on_its_way(database, file)?
                    {
                        return Ok(None);
                    }
                    Ok(Some(
                        is_own && !rights.is_alone || reading_back::drop_copy(database, file)?,
                    ))
                })?;
            let Some(is_shared) = is_shared else { continue };
            step = JobStep::Worked;
            self.work.1.settled.insert(offer.id());
            self.offered.extend(is_own.then(|| offer.id()));
            // A relay's clock may be an hour from another's, and the device's reading of it is a few minutes old.
            let is_early = offer.offer.instant > self.now.1.saturating_add(2 * 60 * 60);
            match Fetching::start(&self.device, offer.clone()) {
                Ok(fetching) if is_shared && !is_early => self.work.1.checks.push_back(fetching),
                Err(error) if error.name() != "BadArchive" => return Err(error),
                _ => self.withdraw(&offer)?,
            }
        }
        Ok(step)
    }

    /// Compares an offer's file with the rows here, and retires them if they are the same.
    fn check(&mut self, mut fetching: Fetching, rights: ArchiveRights) -> Result<JobStep<()>> {
        let offer = fetching.archive.clone();
        match fetching.poll(&self.device) {
            // Each sync checks other users' offers in a round of its own, which takes a relay's refusal before this one sees it.
            Ok(None)
                if self.scope == Scope::Everything
                    && offer.author() != self.user
                    && fetching.is_idle() => {}
            Ok(None) => {
                self.work.1.checks.push_front(fetching);
                return Ok(JobStep::Waits);
            }
            Ok(Some(content)) => self.retire(offer, &content, rights)?,
            Err(error) if error.name() == "BadArchive" => self.withdraw(&offer)?,
            Err(Error::File(_)) if self.may_yet_be_uploaded(&offer)? => {}
            Err(error @ Error::File(_)) if error.name() != "DiskFull" => self.withdraw(&offer)?,
            Err(error) => return Err(error),
        }
        Ok(JobStep::Worked)
    }

    /// Another user's file has a day to arrive. To take the place of an offer costs only its upload.
    fn may_yet_be_uploaded(&self, offer: &Archive) -> Result<bool> {
        let now_ms = self
            .device
            .lock()
            .read(|it| Ok(it.unix_ms()))?
            .cast_signed();
        Ok(offer.author() != self.user
            && now_ms.abs_diff(offer.noted_at()) < 1000 * DAY_S.cast_unsigned())
    }

    fn retire(
        &mut self,
        offer: Archive,
        content: &ArchiveContent,
        rights: ArchiveRights,
    ) -> Result<()> {
        let draft = |database: &mut Database| {
            Ok(database.rows().archives().draft_retiring(&offer, content)?)
        };
        let Some(draft) = self.device.lock().read(draft)? else {
            return self.withdraw(&offer);
        };
        if offer.author() == self.user && !rights.is_alone {
            return Ok(());
        }
        if self.queue_copy(&offer)?
            && let Some(id) = self.queue(|_| Ok(draft))?
        {
            self.work.1.queued.push(Queued::Retiring(id, offer));
            return Ok(());
        }
        self.withdraw(&offer)
    }

    /// Queues the writes that give every reader the offer's file. Returns false if it cannot.
    fn queue_copy(&mut self, offer: &Archive) -> Result<bool> {
        let file = offer.file()?;
        for number in chunks_of(&(0..file.size())) {
            let draft = |database: &Database| {
                // Another round may have dropped the file that this one had read.
                let sealed = reading_back::held_chunk(database, file.id(), number)?;
                let sealed = sealed.ok_or(circlestore_rows::Error::BadArchive(offer.id()))?;
                Ok(database.rows().archives().draft_copy(offer, number, sealed))
            };
            match self.queue(draft)? {
                Some(id) => self.work.1.queued.push(Queued::Other(id)),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    fn withdraw(&mut self, offer: &Archive) -> Result<()> {
        tracing::debug!(id = %offer.id(), "an offer of an archive is withdrawn");
        let id = self.queue(|it| Ok(it.rows().archives().draft_withdrawal(offer)))?;
        self.work.1.queued.extend(id.map(Queued::Other));
        self.work.1.needs_another_pass = true;
        Ok(())
    }

    /// `None` if it does not hold here.
    fn queue(&self, draft: impl FnOnce(&Database) -> Result<Draft>) -> Result<Option<WriteId>> {
        let queue = |database: &mut Database, id| {
            let draft = draft(database)?;
            transaction::queue_draft(database, self.device.id(), id, draft).map(|()| id)
        };
        match self.device.enqueue(queue) {
            Err(Error::Rows(
                circlestore_rows::Error::Rule(_) | circlestore_rows::Error::BadArchive(_),
            )) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    fn read_verdicts(&mut self) -> Result<JobStep<()>> {
        let id_of = |it: &Queued| match it {
            Queued::Offer(id, _) | Queued::Retiring(id, _) | Queued::Other(id) => *id,
        };
        let queued = &self.work.1.queued;
        if (self.device.lock()).read(|database| {
            Ok(queued
                .iter()
                .any(|it| database.outbox().item(id_of(it)).is_some()))
        })? {
            return Ok(JobStep::Waits);
        }
        for queued in std::mem::take(&mut self.work.1.queued) {
            let item = self
                .device
                .lock()
                .read(|it| outbox_item_in(it, id_of(&queued)))?;
            if !item.is_some_and(|it| matches!(it.state, ItemState::Lost | ItemState::Rejected)) {
                continue;
            }
            // It is no work of the user's, and has taken nothing away.
            self.device.dismiss(id_of(&queued))?;
            match queued {
                Queued::Offer(_, file) => drop(self.device.discard_file(&file)?),
                Queued::Retiring(_, offer) => self.withdraw(&offer)?,
                Queued::Other(_) => {}
            }
        }
        Ok(JobStep::Worked)
    }
}

impl ArchiveJob for Retiring {
    type Outcome = Retired;

    fn step(&mut self) -> Result<JobStep<Retired>> {
        Ok(match self.advance()? {
            JobStep::Worked => JobStep::Worked,
            JobStep::Waits => JobStep::Waits,
            JobStep::Done(()) => JobStep::Done(self.tally()?),
        })
    }

    fn progress(&self) -> ArchiveProgress {
        self.progress
    }
}
