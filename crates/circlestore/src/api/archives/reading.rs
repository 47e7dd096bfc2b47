//! Querying retired rows, and bringing an archive's rows back.

use circlestore_protocol::{Audience, Rejection, Rosters, WriteId};
use circlestore_rows::{ArchiveQuery, ArchiveRights, ResultSet, TimeRange, Value};

use super::{
    ArchiveJob, ArchiveProgress, JobStep,
    fetching::{FetchQueue, Fetching},
};
use crate::{
    AudienceState, Device, Error, Result, Undone,
    api::transaction,
    storage::{Database, old_copy::versions, suspension},
};

/// A query of retired rows that is under way.
pub struct ArchiveReading {
    device: Device,
    query: ArchiveQuery,
    queue: FetchQueue,
    audiences: Vec<Audience>,
    progress: ArchiveProgress,
}

/// A restore that waits for its archive's file.
pub struct ArchiveRestore {
    device: Device,
    fetching: Fetching,
}

/// Fails unless the app can read the audience's rows.
pub(super) fn require_in_view(database: &Database, audience: Audience) -> Result<()> {
    suspension::require_none(database)?;
    if database.progress().revoked {
        return Err(Error::NotAMember(Audience::Store));
    } else if database.rows().is_outdated() {
        return Err(circlestore_rows::Error::StoreReloading.into());
    }
    database.rows().schema().ok_or(Error::NotJoined)?;
    let Some(circle) = audience.circle() else {
        return Ok(());
    };
    match database.directory().circle_state(circle)? {
        Some(AudienceState::Ready) => Ok(()),
        Some(AudienceState::Reloading) => Err(Error::CircleReloading(circle)),
        None => Err(Error::NotAMember(audience)),
    }
}

impl Device {
    /// Starts one query of the retired rows that have these times, in one audience or in all that are in view. It
    /// fetches only the archives that have such rows of a table which it names.
    pub fn start_archive_query(
        &self,
        sql: &str,
        parameters: &[Value],
        audience: Option<Audience>,
        times: TimeRange,
    ) -> Result<ArchiveReading> {
        self.lock_current()?.read(|database| {
            require_in_view(database, audience.unwrap_or(Audience::Store))?;
            // Archived rows are converted to the newest schema, and no migration has an inverse.
            versions::require_current_app(database)?;
            let archives = database.rows().archives();
            // An encrypted folder's rows must not reach the disk in the clear.
            let in_memory = !database
                .files()
                .is_ok_and(|it| it.may_use_plain_temporary_files());
            let query = ArchiveQuery::new(archives, (sql, parameters), times, in_memory)?;
            let mut audiences =
                audience.map_or_else(|| archives.audiences_with_rows(), |it| Ok(vec![it]))?;
            audiences.retain(|it| require_in_view(database, *it).is_ok());
            let mut needed = Vec::new();
            for &audience in &audiences {
                needed.extend(
                    archives
                        .of(audience)?
                        .into_iter()
                        .filter(|it| query.needs(archives, it)),
                );
                (archives.unarchived(audience)?.into_iter())
                    .try_for_each(|it| query.add(archives, it))?;
            }
            let total = needed.iter().map(|it| u64::from(it.offer.rows)).sum();
            let (queue, progress) = (FetchQueue::of(needed), ArchiveProgress { done: 0, total });
            Ok(ArchiveReading {
                device: self.clone(),
                query,
                queue,
                audiences,
                progress,
            })
        })
    }

    /// Starts to bring back the rows of the archive with this id in `circlestore_archives`. That is for those who may retire them.
    pub fn start_archive_restore(&self, archive: WriteId) -> Result<ArchiveRestore> {
        let archive = self.lock_current()?.read(|database| {
            require_in_view(database, Audience::Store)?;
            let archive = database.rows().archives().find(archive)?;
            transaction::check_circles(database, archive.audience().circle())?;
            let rosters = database.keys().load_rosters(self.store())?;
            match ArchiveRights::of(&rosters, database.user()?, archive.audience(), Rosters::NOW)
                .offers
            {
                true => Ok(archive),
                false => Err(Rejection::NotPermitted.into()),
            }
        })?;
        Ok(ArchiveRestore {
            device: self.clone(),
            fetching: Fetching::start(self, archive)?,
        })
    }
}

impl ArchiveJob for ArchiveReading {
    type Outcome = ResultSet;

    fn step(&mut self) -> Result<JobStep<ResultSet>> {
        if self.queue.is_empty() {
            // The device may have lost one of them meanwhile.
            (self.device.lock()).read(|database| {
                versions::require_current_app(database)?;
                self.audiences
                    .iter()
                    .try_for_each(|it| require_in_view(database, *it))
            })?;
            return Ok(JobStep::Done(self.query.run()?));
        }
        let Some((archive, content)) = self.queue.poll(&self.device)? else {
            return Ok(JobStep::Waits);
        };
        (self.device.lock()).read(|it| Ok(self.query.add(it.rows().archives(), content)?))?;
        self.progress.done += u64::from(archive.offer.rows);
        Ok(JobStep::Worked)
    }

    fn progress(&self) -> ArchiveProgress {
        self.progress
    }
}

impl ArchiveJob for ArchiveRestore {
    type Outcome = Undone;

    fn step(&mut self) -> Result<JobStep<Undone>> {
        let Some(content) = self.fetching.poll(&self.device)? else {
            return Ok(JobStep::Waits);
        };
        self.device.enqueue(|database, id| {
            let draft =
                (database.rows().archives()).draft_restore(&self.fetching.archive, content)?;
            transaction::queue_draft(database, self.device.id(), id, draft)?;
            Ok(JobStep::Done(Undone {
                writes: vec![id],
                left: Some(0),
            }))
        })
    }

    fn progress(&self) -> ArchiveProgress {
        ArchiveProgress {
            done: 0,
            total: self.fetching.archive.offer.rows.into(),
        }
    }
}
