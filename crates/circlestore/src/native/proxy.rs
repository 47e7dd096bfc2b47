//! Only one thread of one process syncs a folder. Another that wants a sync leaves a numbered
//! request in the database, and reads the outcome there.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{
    Folder,
    driver::{Interrupt, Limit},
    folder::SyncLock,
};
use crate::{
    Device, Error, Result,
    storage::{Durability, Sql},
};

const REQUEST: &str = "sync request";
const REPORT: &str = "sync report";
/// The last request that has succeeded while a later one was still waiting.
const SUCCEEDED: &str = "sync succeeded";
/// Why the thread that syncs cannot reach a relay, until it has.
const OUT_OF_TOUCH: &str = "sync is out of touch";
/// How long a request makes a device that is off screen keep trying to connect.
const FRESH: Duration = Duration::from_secs(60);
/// A waiter has to look for itself, since a process that is killed frees the lock and tells nobody.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// The names that a report can carry.
const FAILURES: [&str; 19] = [
    "RelayUnreachable",
    "RelayTampered",
    "RelayRolledBack",
    "BadKey",
    "Unconfirmed",
    "SchemaUnconfirmed",
    "Suspended",
    "BadCheckpoint",
    "OverBudget",
    "UpdateNeeded",
    "UnknownStore",
    "MayNotCreate",
    "InviteEnded",
    "UnsupportedVersion",
    "DiskFull",
    "DatabaseDamaged",
    "RelayRestored",
    "StoreSuspended",
    "StoreFull",
];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum RequestOutcome {
    Working,
    Current,
    Failed { name: String, message: String },
}

/// Takes the folder's lock, or returns `None` once the thread that has it has made the device
/// current.
pub(super) fn lock_or_wait<'a>(
    device: &Device,
    folder: &'a Folder,
    limit: Limit,
    interrupt: &Interrupt,
) -> Result<Option<SyncLock<'a>>> {
    if let Some(lock) = folder.try_lock()? {
        return Ok(Some(lock));
    }
    let request = device.lock().write(Durability::Recomputable, |database| {
        let request = database.get::<u64>(REQUEST)?.unwrap_or(0) + 1;
        database.put(REQUEST, &request).map(|()| request)
    })?;
    folder.ring();
    let asked_at = Instant::now();
    let mut in_touch_at = asked_at;
    let mut life = SignsOfLife {
        seen_at: asked_at,
        write_mark: device.lock().write_mark(),
    };
    loop {
        // The pauses grow with the wait, so they add at most a fiftieth to it.
        std::thread::sleep((asked_at.elapsed() / 50).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
        if device.lock_current()?.get(SUCCEEDED)? >= Some(request) {
            return Ok(None);
        }
        let report: Option<(u64, RequestOutcome)> = device.lock_current()?.get(REPORT)?;
        let out_of_touch = device.lock_current()?.get(OUT_OF_TOUCH)?;
        let trouble = match report
            .filter(|(answered, _)| *answered >= request)
            .map(|(_, outcome)| outcome)
        {
            Some(RequestOutcome::Current) => return Ok(None),
            Some(RequestOutcome::Working) => {
                in_touch_at = Instant::now();
                Error::SyncTimeout
            }
            Some(RequestOutcome::Failed { name, message }) => {
                let name = FAILURES
                    .into_iter()
                    .find(|known| *known == name)
                    .unwrap_or("StorageFailed");
                Error::InFollower { name, message }
            }
            None => match out_of_touch {
                Some(why) => Error::RelayUnreachable(why),
                // It has yet to see the request, as in a long migration. That says nothing about the relay.
                None if limit.deadline.is_some() || life.goes_on(device, folder, limit)? => {
                    in_touch_at = Instant::now();
                    Error::SyncTimeout
                }
                None => return Err(Error::SyncTimeout),
            },
        };
        if let Some(lock) = folder.try_lock()? {
            return Ok(Some(lock));
        }
        if !matches!(trouble.name(), "RelayUnreachable" | "SyncTimeout")
            || interrupt.is_raised()
            || limit.has_run_out(in_touch_at)
        {
            return Err(trouble);
        }
    }
}

/// Tells a thread that syncs, and is too busy to answer, from one whose process has been suspended.
struct SignsOfLife {
    seen_at: Instant,
    write_mark: Option<u64>,
}

impl SignsOfLife {
    fn goes_on(&mut self, device: &Device, folder: &Folder, limit: Limit) -> Result<bool> {
        if folder.tenancy.is_syncing() || !limit.has_run_out(self.seen_at) {
            return Ok(true);
        }
        // One that is at work writes, so this waits for the end of its transaction.
        let mark = (device.lock()).write(Durability::Recomputable, |it| Ok(it.write_mark()));
        self.seen_at = Instant::now();
        match mark {
            Err(error) if error.name() == "Busy" => Ok(true),
            mark => mark.map(|it| it != std::mem::replace(&mut self.write_mark, it)),
        }
    }
}

/// The requests, as the thread that syncs sees them.
pub(super) struct SyncRequests<'a> {
    device: &'a Device,
    latest: u64,
    asked_at: Instant,
    /// What the latest request has been told, until that is final.
    told: Option<Option<RequestOutcome>>,
    /// Whether the folder says so.
    is_out_of_touch: bool,
}

impl<'a> SyncRequests<'a> {
    pub fn new(device: &'a Device) -> Self {
        let mut requests = Self {
            device,
            latest: 0,
            asked_at: Instant::now(),
            told: None,
            is_out_of_touch: (device.lock().read(|it| it.get::<String>(OUT_OF_TOUCH)))
                .is_ok_and(|it| it.is_some()),
        };
        // That was an earlier thread's.
        requests.note_reach(None);
        requests
    }

    /// Says why no relay can be reached, or that one can. A request that comes during a pause is seen only after it.
    pub fn note_reach(&mut self, failure: Option<&str>) {
        if self.is_out_of_touch != failure.is_some() {
            let noted = self
                .device
                .lock()
                .write(Durability::Recomputable, |it| match failure {
                    Some(why) => it.put(OUT_OF_TOUCH, &why),
                    None => it.forget(OUT_OF_TOUCH),
                });
            self.is_out_of_touch ^= noted.is_ok();
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.told.is_some()
    }

    /// Whether a request has come lately, maybe only now, and is still unanswered. Nobody says when
    /// a waiter has given up, so an old request must not count for ever.
    pub fn is_wanted(&mut self) -> bool {
        self.take_new().is_err() || (self.is_waiting() && self.asked_at.elapsed() < FRESH)
    }

    /// Whether a request has come since the last call.
    pub fn take_new(&mut self) -> Result<bool> {
        let request = self.device.lock_current()?.get(REQUEST)?.unwrap_or(0);
        let is_new = std::mem::replace(&mut self.latest, request) != request;
        if is_new {
            self.told = Some(None);
            self.asked_at = Instant::now();
        }
        Ok(is_new)
    }

    pub fn in_touch(&mut self) {
        self.report(RequestOutcome::Working);
    }

    pub fn latest(&self) -> u64 {
        self.latest
    }

    pub fn succeed(&mut self, through: u64) {
        if through < self.latest {
            // If the disk refuses, the later request's report answers these too.
            let _ = (self.device.lock())
                .write(Durability::Recomputable, |it| it.put(SUCCEEDED, &through));
        } else if self.report(RequestOutcome::Current) {
            self.told = None;
        }
    }

    pub fn fail(&mut self, error: &Error) {
        // The failure may have come before the request was noticed.
        let _ = self.take_new();
        self.report(RequestOutcome::Failed {
            name: error.name().to_owned(),
            message: error.to_string(),
        });
    }

    /// Returns whether the waiter has been told. If the disk refuses, the next step tries again.
    fn report(&mut self, outcome: RequestOutcome) -> bool {
        let Some(told) = self
            .told
            .as_mut()
            .filter(|told| told.as_ref() != Some(&outcome))
        else {
            return true;
        };
        let report = (self.latest, outcome);
        let written = self
            .device
            .lock()
            .write(Durability::Recomputable, |database| {
                database.put(REPORT, &report)
            });
        *told = written.ok().map(|()| report.1);
        told.is_some()
    }
}
