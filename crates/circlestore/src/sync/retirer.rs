//! Retiring rows unasked, and checking the archives that other users offer.

use std::collections::BTreeSet;

use circlestore_protocol::WriteId;

use super::replica::Replica;
use crate::{
    Event, JobStep, Result, Retiring,
    api::archives::Scope,
    storage::{Durability, file_store::archive_copies},
};

/// A keeper looks for due rows in about one part in so many of its time, within these pauses.
const LOOKS_TAKE_ONE_IN: u64 = 100;
const PAUSES_MS: (u64, u64) = (5_000, 3_600_000);
/// An app has been open for so long before its first look.
const FIRST_LOOK_MS: u64 = 60_000;
/// The pause before an offer is checked again doubles within these. Its file may still have been on its way.
const RECHECKS_MS: (u64, u64) = (250, 600_000);
/// A round that has waited for so long is dropped. The next goes on from the offers in the log.
const LONGEST_WAIT_MS: u64 = 600_000;

/// The device's own rounds of retiring.
#[derive(Default)]
pub(in crate::sync) struct Retirer {
    round: Option<Round>,
    /// When the next round that offers archives is due.
    look_at: Option<u64>,
    /// The offers that were open when the last round began.
    seen: BTreeSet<WriteId>,
    recheck_at: u64,
    recheck_pause_ms: u64,
    /// The last poll has left files to check, and a sync must not end before the next has seen to that.
    has_rescued_copies: bool,
}

struct Round {
    job: Retiring,
    scope: Scope,
    began_at: u64,
    worked_at: u64,
}

impl Retirer {
    pub fn is_busy(&self) -> bool {
        self.round.is_some() || self.has_rescued_copies
    }

    /// The app has called for a sync, which ends the pause before an offer is checked again.
    pub fn note_sync_wanted(&mut self) {
        self.recheck_at = 0;
    }

    /// Takes one step. The device has read the log to its end. If it `stays_connected`, it also makes archives.
    pub fn poll(&mut self, replica: &mut Replica, stays_connected: bool, now_ms: u64) {
        // No failure here has removed a row, and none may stop the syncing.
        if let Err(error) = self.step(replica, stays_connected, now_ms) {
            self.end_round(now_ms);
            self.recheck_at = now_ms + self.recheck_pause_ms.max(PAUSES_MS.0);
            replica
                .device
                .0
                .listeners
                .tell(Event::Trouble(error.into()));
        }
    }

    fn step(&mut self, replica: &mut Replica, stays_connected: bool, now_ms: u64) -> Result<()> {
        if std::mem::take(&mut self.has_rescued_copies) {
            replica.session.wake_by(now_ms + 1);
            return Ok(());
        } else if self.round.is_none() {
            let Some(scope) = self.scope_due(replica, stays_connected, now_ms)? else {
                return Ok(());
            };
            let relay_unix_ms = Some(replica.clock.unix_ms(now_ms));
            let job = Retiring::new(
                &replica.device,
                &replica.sync_state.rosters,
                scope,
                relay_unix_ms,
            )?;
            self.round = Some(Round {
                job,
                scope,
                began_at: now_ms,
                worked_at: now_ms,
            });
        }
        let Some(round) = &mut self.round else {
            return Ok(());
        };
        match round.job.advance()? {
            JobStep::Waits if now_ms < round.worked_at + LONGEST_WAIT_MS => {
                replica.session.wake_by(now_ms + RECHECKS_MS.0);
                return Ok(());
            }
            JobStep::Worked => round.worked_at = now_ms,
            JobStep::Waits | JobStep::Done(()) => self.end_round(now_ms),
        }
        // The pause gives the app's commits a turn.
        replica.session.wake_by(now_ms + 1);
        Ok(())
    }

    /// Has a relay that has gone back to a backup asked about the archives that came with a source's rows.
    fn rescue_copies(&mut self, replica: &mut Replica, now_ms: u64) -> Result<()> {
        let (device, rosters) = (&replica.device, &replica.sync_state.rosters);
        let awaiting = (device.lock()).read(|it| archive_copies::awaiting_rescue(it, rosters))?;
        for audience in awaiting {
            device.change_files(Durability::Recomputable, |it| {
                archive_copies::rescue_after_resume(it, rosters, audience)
            })?;
            self.has_rescued_copies = true;
            replica.session.wake_by(now_ms);
        }
        Ok(())
    }

    fn end_round(&mut self, now_ms: u64) {
        if let Some(Round {
            scope: Scope::Routine { keeps: true },
            began_at,
            ..
        }) = self.round.take()
        {
            let pause = now_ms
                .saturating_sub(began_at)
                .saturating_mul(LOOKS_TAKE_ONE_IN);
            self.look_at = Some(now_ms + pause.clamp(PAUSES_MS.0, PAUSES_MS.1));
        }
        self.recheck_at = now_ms + self.recheck_pause_ms;
    }

    fn scope_due(
        &mut self,
        replica: &mut Replica,
        stays_connected: bool,
        now_ms: u64,
    ) -> Result<Option<Scope>> {
        if !replica
            .device
            .lock()
            .rows()
            .schema()
            .is_some_and(|it| it.may_have_archives())
        {
            return Ok(None);
        }
        self.rescue_copies(replica, now_ms)?;
        if self.has_rescued_copies {
            return Ok(None);
        }
        let keeps = replica.rules.keeper;
        if keeps || stays_connected {
            let first = now_ms + if keeps { 0 } else { FIRST_LOOK_MS };
            let look_at = *self.look_at.get_or_insert(first);
            if now_ms >= look_at {
                self.look_at = Some(now_ms + PAUSES_MS.1);
                return Ok(Some(Scope::Routine { keeps }));
            }
            replica.session.wake_by(look_at);
        }
        let open = Retiring::offers_to_check(&replica.device, &replica.sync_state.rosters)?;
        let has_news = !open.is_subset(&self.seen);
        self.seen = open;
        if self.seen.is_empty() {
            return Ok(None);
        } else if !has_news && now_ms < self.recheck_at {
            replica.session.wake_by(self.recheck_at);
            return Ok(None);
        }
        let pause = if has_news {
            0
        } else {
            2 * self.recheck_pause_ms
        };
        self.recheck_pause_ms = pause.clamp(RECHECKS_MS.0, RECHECKS_MS.1);
        Ok(Some(Scope::Nowhere))
    }
}
