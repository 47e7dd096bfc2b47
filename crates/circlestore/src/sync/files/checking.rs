//! Sending the [checks](crate::storage::file_store::checks) that are due, and taking in their answers.

use std::collections::{BTreeSet, VecDeque};

use circlestore_protocol::{
    file::{CHECKED_FILES, CheckedFile, FileRequest},
    message::ToRelay,
};

use super::uploading::Uploading;
use crate::{
    Event, FileError, Result, Tampering,
    storage::{
        Database,
        file_store::{
            Slot, cache,
            checks::{self, Check, Finding},
            reclaims, restores,
        },
    },
};

/// How many requests may be unanswered before no more are sent, and before none are even for new claims.
const REQUESTS_ON_THEIR_WAY: usize = 2;
const REQUESTS_WITH_NEW_CLAIMS: usize = 6;
/// No more uploads are started while so many are under way.
const UPLOADS_AT_ONCE: usize = 256;
/// How many of the [newest files](checks::newest) each session checks. One would do, but another device may have
/// made the same claim again.
const SAMPLES: usize = 3;

struct Asked {
    check: Check,
    /// If so, the answer may lack chunks that have been kept since.
    was_uploading: bool,
}

#[derive(Default)]
pub(super) struct Checking {
    unanswered: VecDeque<Vec<Asked>>,
    /// The files that are being checked only to learn whether the relay has lost any. `None` before they are chosen.
    samples: Option<BTreeSet<Slot>>,
}

impl Checking {
    pub fn is_busy(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// The requests with claims that no relay has heard, and that are not on their way.
    pub fn claim(&mut self, database: &Database, uploading: &Uploading) -> Result<Vec<ToRelay>> {
        let room = self.room(REQUESTS_WITH_NEW_CLAIMS);
        let mut new = Vec::new();
        for slot in checks::due(database, checks::UNHEARD_CLAIM, self.asked().count() + room)? {
            let check = checks::prepare(database, slot)?;
            let is_asked = |it: &Check| *it == check;
            if new.len() < room && !self.asked().any(is_asked) {
                new.push(check);
            }
        }
        Ok(self.ask(new, uploading))
    }

    /// The requests for the other checks that are due by `unix_ms`.
    pub fn check(
        &mut self,
        database: &Database,
        unix_ms: u64,
        uploading: &Uploading,
    ) -> Result<Vec<ToRelay>> {
        let mut slots = BTreeSet::new();
        if self.samples.is_none() {
            slots.extend(checks::newest(database, SAMPLES)?);
            self.samples = Some(slots.clone());
        }
        if uploading.count() < UPLOADS_AT_ONCE {
            let asked = BTreeSet::from_iter(self.asked().map(|it| it.slot));
            let room = self.room(REQUESTS_ON_THEIR_WAY);
            let most = asked.len() + uploading.count() + room;
            let due = checks::due(database, (unix_ms as i64).max(checks::WHEN_CONNECTED), most)?;
            let is_idle = |slot: &Slot| !asked.contains(slot) && !uploading.has(*slot);
            slots.extend(due.into_iter().filter(is_idle).take(room));
        }
        let prepared = slots.into_iter().map(|it| checks::prepare(database, it));
        let mut requests = self.ask(prepared.collect::<Result<_>>()?, uploading);
        let (asked, room) = (
            BTreeSet::from_iter(self.asked().map(|it| it.slot)),
            self.room(REQUESTS_ON_THEIR_WAY),
        );
        let mut reclaims = reclaims::due(database, unix_ms as i64, asked.len() + room)?;
        reclaims.retain(|it| !asked.contains(&it.slot));
        reclaims.truncate(room);
        requests.extend(self.ask(reclaims, uploading));
        Ok(requests)
    }

    /// The oldest request was refused. Its checks are still due.
    pub fn note_refused(&mut self) {
        self.unanswered.pop_front();
        self.samples.take_if(|it| !it.is_empty());
    }

    /// Takes in the answer to the oldest request, and starts the uploads that it calls for.
    pub fn conclude(
        &mut self,
        database: &mut Database,
        answers: &[CheckedFile],
        unix_ms: u64,
        uploading: &mut Uploading,
    ) -> Result<Vec<Event>> {
        let asked = self.unanswered.pop_front();
        let asked = asked.filter(|it| it.len() == answers.len());
        let (mut events, mut has_lost_some) = (Vec::new(), false);
        for (asked, answer) in asked.ok_or(Tampering::Nonsense)?.iter().zip(answers) {
            let (slot, file) = (asked.check.slot, asked.check.request.file);
            let now = (unix_ms as i64).max(checks::WHEN_CONNECTED);
            let finding = checks::conclude(database, &asked.check, answer, now)?;
            let is_sample = self.samples.as_mut().is_some_and(|it| it.remove(&slot));
            match finding {
                Finding::InOrder => continue,
                Finding::Released => {
                    cache::trim(database, cache::CACHE_BYTES, None)?;
                    continue;
                }
                Finding::LacksChunks(chunks) if !asked.was_uploading => {
                    uploading.start(slot, file, chunks);
                }
                Finding::LacksChunks(_) | Finding::LackedClaims => {}
                Finding::Unshared => events.push(trouble(FileError::NotShared)),
                Finding::Damaged => events.push(trouble(FileError::Damaged)),
            }
            has_lost_some |= is_sample;
        }
        if has_lost_some {
            tracing::info!("the relay has lost a file or a claim, so all are checked again");
            restores::doubt_all(database)?;
        }
        Ok(events)
    }

    fn asked(&self) -> impl Iterator<Item = &Check> {
        self.unanswered.iter().flatten().map(|it| &it.check)
    }

    /// How many more files can be asked about, if so many requests may be on their way.
    fn room(&self, requests: usize) -> usize {
        requests.saturating_sub(self.unanswered.len()) * CHECKED_FILES
    }

    fn ask(&mut self, mut checks: Vec<Check>, uploading: &Uploading) -> Vec<ToRelay> {
        let mut requests = Vec::new();
        while !checks.is_empty() {
            let some = checks.split_off(checks.len().saturating_sub(CHECKED_FILES));
            let files = some.iter().map(|it| it.request.clone());
            requests.push(ToRelay::File(FileRequest::Check(files.collect())));
            let asked = some.into_iter().map(|check| Asked {
                was_uploading: uploading.has(check.slot),
                check,
            });
            self.unanswered.push_back(asked.collect());
        }
        requests
    }
}

fn trouble(error: FileError) -> Event {
    Event::Trouble(crate::Error::from(error).into())
}
