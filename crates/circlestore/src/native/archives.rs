//! Running a job on archives to its end, with a sync whenever it needs a relay.

use std::time::{Duration, Instant};

use crate::{
    ArchiveJob, ArchiveProgress, Audience, Device, Error, JobStep, Result, ResultSet, Retired,
    TimeRange, Undone, Value, WriteId,
};

/// How long [`Device::retire`] waits for another user's device to check one more archive, and how often it looks.
const PATIENCE_WITH_A_VOUCHER: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);

impl Device {
    /// Syncs, and moves the rows that are older than their tables' `keep` to archives, wherever this user may. Each
    /// archive is fetched back from a relay and checked first. A keeper, and a manager's device that stays connected, do this
    /// by themselves.
    pub fn retire(
        &self,
        is_a_dry_run: bool,
        on_progress: impl FnMut(ArchiveProgress),
    ) -> Result<Retired> {
        let since = self.position()?;
        self.sync(None)?;
        let mut round = self.start_retiring(is_a_dry_run, since)?;
        let (mut tally, mut changed_at) = (self.finish(&mut round, on_progress)?, Instant::now());
        while tally.waiting > 0 && changed_at.elapsed() < PATIENCE_WITH_A_VOUCHER {
            std::thread::sleep(PAUSE);
            self.sync(None)?;
            if std::mem::replace(&mut tally, round.tally()?) != tally {
                changed_at = Instant::now();
            }
        }
        Ok(tally)
    }

    /// Runs one query of retired rows. See [`Self::start_archive_query`]. It needs no network for archives that the device has.
    pub fn query_archives(
        &self,
        sql: &str,
        parameters: &[Value],
        audience: Option<Audience>,
        times: TimeRange,
    ) -> Result<ResultSet> {
        self.finish(
            &mut self.start_archive_query(sql, parameters, audience, times)?,
            drop,
        )
    }

    /// Queues one write that brings back all of an archive's rows, or fails with the rule that they would break.
    pub fn restore_archive(&self, archive: WriteId) -> Result<Undone> {
        self.finish(&mut self.start_archive_restore(archive)?, drop)
    }

    /// Takes all of a job's steps. It gives up when [`Self::sync`] would.
    pub fn finish<J: ArchiveJob>(
        &self,
        job: &mut J,
        mut on_progress: impl FnMut(ArchiveProgress),
    ) -> Result<J::Outcome> {
        let (mut syncs, mut told, mut failure) = (0, ArchiveProgress::default(), None);
        loop {
            match job.step()? {
                JobStep::Done(outcome) => return Ok(outcome),
                JobStep::Worked => (syncs, failure) = (0, None),
                // A sync may fail for a circle that the job does not need, so the job has had another try.
                JobStep::Waits if let Some(error) = failure.take() => return Err(error),
                JobStep::Waits if syncs == JobStep::<()>::MOST_WAITS => {
                    return Err(Error::SyncTimeout);
                }
                JobStep::Waits => (syncs, failure) = (syncs + 1, self.sync(None).err()),
            }
            if std::mem::replace(&mut told, job.progress()) != told {
                on_progress(told);
            }
        }
    }
}
