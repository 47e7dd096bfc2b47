//! The app's SQL: reading, and turning a transaction into a write.

use circlestore_protocol::{
    Anchor, Audience, CircleId, DeviceId, Hash, MigrationTerms, WriteId, limits,
};
use circlestore_rows::{
    Draft, Loss, LossDetail, ResultSet, RowsRead, Value,
    schema::{Schema, SchemaVersions},
};

use super::membership;
use crate::{
    Allow, AudienceState, Device, Error, Result, SchemaHead,
    storage::{
        Database, QueuedMigration, Task, file_store, old_copy::statements, outbox, rebase,
        suspension,
    },
};

/// An open transaction. It sees its own changes and their delete actions. References are checked
/// when it commits.
pub struct Transaction<'a>(&'a mut Database);

impl Transaction<'_> {
    /// Runs one or more statements, and returns the rows of the last that has any columns.
    pub fn execute(&mut self, sql: &str, parameters: &[Value]) -> Result<ResultSet> {
        execute_in_write(self.0, sql, parameters)
    }

    /// Makes this write strict: it loses as `ChangedSinceRead` unless every row that it updates or
    /// deletes is, at its place in the log, just as this device has it now. It may be called at any
    /// time before the commit.
    pub fn strict(&mut self) -> Result<()> {
        Ok(self.0.rows_in_write().make_strict()?)
    }
}

/// A transaction that is durable on this device.
#[derive(Debug, Clone)]
pub struct Committed<T> {
    /// What it returned.
    pub value: T,
    /// Its id in the outbox, unless it changed no row.
    pub write: Option<WriteId>,
}

/// What [`Device::rehearse_full_rebase`] has found.
#[doc(hidden)]
#[derive(Debug)]
pub struct FullRebase {
    /// The query's result without the undecided writes.
    pub confirmed: ResultSet,
    /// Its result with them.
    pub reapplied: ResultSet,
    /// The writes whose stored outcome was not what applying them gave. There must be none.
    pub stale: Vec<WriteId>,
}

impl Device {
    /// Reads the confirmed rows, with this device's undecided writes on top.
    pub fn query(&self, sql: &str, parameters: &[Value]) -> Result<ResultSet> {
        let query = || self.lock().query(sql, |rows| rows.query(sql, parameters));
        query().or_else(|error| match error.is_for_lack_of_indexing() {
            true => self.complete_indexes_for(sql).and_then(|()| query()),
            false => Err(error),
        })
    }

    /// As [`Self::query`], for a thread that must not wait, such as an event loop's. It gives
    /// nothing if the device is in use, or if the query fails or takes more than a fraction of a
    /// millisecond. Then call [`Self::query`] on another thread.
    pub fn try_query(&self, sql: &str, parameters: &[Value]) -> Option<ResultSet> {
        let mut database = self.0.database.try_lock()?;
        database
            .query(sql, |rows| rows.short_query(sql, parameters))
            .ok()
    }

    /// For checkers: runs a query on the confirmed rows alone, and again after applying every
    /// undecided write afresh. The second result must be what [`Self::query`] gives. Nothing
    /// changes.
    #[doc(hidden)]
    pub fn rehearse_full_rebase(&self, sql: &str) -> Result<FullRebase> {
        let mut results = Vec::new();
        let stale = rebase::rehearse_full_rebase(&mut self.lock(), self.id(), |rows| {
            results.push(rows.query(sql, &[])?);
            Ok(())
        })?;
        let reapplied = results.pop().unwrap_or_default();
        Ok(FullRebase {
            confirmed: results.pop().unwrap_or_default(),
            reapplied,
            stale,
        })
    }

    /// For checkers: has the next transaction read the outbox and the cursors from the disk again, as
    /// another process's commit does.
    #[doc(hidden)]
    pub fn forget_what_is_in_memory(&self) {
        self.lock().forget_version();
    }

    /// Runs one or more statements as one transaction.
    pub fn execute(&self, sql: &str, parameters: &[Value]) -> Result<Committed<ResultSet>> {
        let locked = || self.0.waiting_commits.during(|| self.lock());
        if is_read_only(&mut locked(), sql) {
            return Ok(Committed {
                value: self.query(sql, parameters)?,
                write: None,
            });
        }
        self.transaction(|transaction| transaction.execute(sql, parameters))
    }

    /// Runs `work` as one write, which every reader will see whole or not at all. If it fails,
    /// nothing changes.
    ///
    /// The device is locked meanwhile, so `work` must use only the transaction.
    pub fn transaction<T>(
        &self,
        work: impl FnOnce(&mut Transaction<'_>) -> Result<T>,
    ) -> Result<Committed<T>> {
        self.enqueue(|database, id| commit_write(database, self.id(), id, work))
    }

    /// Queues a change to the schema, which takes effect on every device, this one too, at its
    /// place in the log. It loses as `SchemaChanged` if it meets another schema there than the one that this
    /// device has now, with the migrations that it has queued.
    ///
    /// It fails with `WouldDestroy` if it drops a table that can hold circles' rows or a column of
    /// one, or if it deletes or overwrites such rows. It does so too if they could break one of its constraints, unless
    /// it has the comment of [`Schema::setting_aside`].
    pub fn migrate(&self, ddl: &str) -> Result<WriteId> {
        self.migrate_with(ddl, Allow::default())
    }

    /// As [`Self::migrate`]. With [`Allow::DESTROY`] it may erase data in every circle, seen or
    /// not.
    pub fn migrate_with(&self, ddl: &str, allow: Allow) -> Result<WriteId> {
        self.queue_migration(ddl, allow, None, None)
    }

    /// As [`Self::migrate`], for statements that were written for an earlier [`Self::schema_head`]. It fails as
    /// `SchemaChanged` if another migration has applied since, or is queued. It loses as `ChangedSinceRead` unless it
    /// meets the same [rows](Self::rows_read) in the log.
    #[doc(hidden)]
    pub fn migrate_from(
        &self,
        ddl: &str,
        schema: SchemaHead,
        read: Option<&RowsRead>,
    ) -> Result<WriteId> {
        self.queue_migration(ddl, Allow::default(), Some(schema), read)
    }

    fn queue_migration(
        &self,
        ddl: &str,
        Allow { destroy }: Allow,
        written_for: Option<SchemaHead>,
        read: Option<&RowsRead>,
    ) -> Result<WriteId> {
        let (written, ddl) = (
            ddl,
            &*Schema::prepare_migration(ddl, self.0.entropy.unix_ms()),
        );
        if ddl.len() > limits::WRITE_BYTES {
            return Err(Error::WriteTooLarge(ddl.len()));
        }
        Schema::proofread(written)?;
        let salt = self.random().bytes();
        self.enqueue(|database, id| {
            membership::require_admin(database)?;
            crate::storage::old_copy::versions::require_current_app(database)?;
            database.rows().schema().ok_or(Error::NotJoined)?;
            let follows = expected_head(database)?;
            if written_for.is_some_and(|it| it != follows) {
                return Err(circlestore_rows::Error::from(LossDetail {
                    loss: Loss::SchemaChanged,
                    detail: "another migration has come since the schema was read; read it again, and repeat the change".into(),
                }).into());
            }
            let position = database.rows_position()?.next();
            let mut earlier = Vec::new();
            for item in database.outbox().items() {
                if let Task::Migrate(queued) = &item.task {
                    earlier.push(queued.ddl.clone());
                }
            }
            let ddl = &*crate::storage::old_copy::versions::numbered(database, &earlier, ddl)?;
            if ddl.len() > limits::WRITE_BYTES {
                return Err(Error::WriteTooLarge(ddl.len()));
            }
            let migrated = database
                .rows_mut()
                .preview_migration(&earlier, ddl, position)?;
            if !destroy {
                migrated.check_spares_circles(ddl)?;
                migrated.check_keeps_circles_rows(ddl)?;
            }
            file_store::mentions::note_migration(database, ddl)?;
            let queued = QueuedMigration {
                ddl: ddl.to_owned(),
                terms: MigrationTerms::chained(destroy, follows, salt),
            };
            if let Some(read) = read {
                queued.keep_rows_read(database, read)?;
            }
            outbox::push(
                database,
                id,
                Task::Migrate(queued),
                &serde_json::json!({ "ddl": ddl, "destroy": destroy }).to_string(),
            )?;
            Ok(id)
        })
    }
}

/// The head that the schema will have once the migrations in the outbox have applied.
fn expected_head(database: &Database) -> Result<Hash> {
    let anchors = database.rows().originals().anchors()?;
    let applied = Vec::from_iter(anchors.iter().map(Anchor::head));
    let queued = database
        .outbox()
        .items()
        .iter()
        .rev()
        .find_map(|item| match &item.task {
            Task::Migrate(queued) => queued.terms.head_after(&queued.ddl),
            Task::Write(_) | Task::Change(_) | Task::Code(_) => None,
        });
    // A load can bring a migration before its item has ended.
    let queued = queued.filter(|it| !applied.contains(it));
    Ok(queued.or(applied.last().copied()).unwrap_or_default())
}

fn is_read_only(database: &mut Database, sql: &str) -> bool {
    let is_read_only = |rows: &mut circlestore_rows::Rows| Ok(rows.is_read_only(sql));
    SchemaVersions::are_asked_for_by(sql)
        || match database.may_be_too_new_for_the_app() {
            true => (database.read(|it| statements::read(it, sql, is_read_only))).unwrap_or(false),
            false => database.rows().is_read_only(sql),
        }
}

/// Runs the app's statements, as part of the write that [`start_write`] has begun.
pub(super) fn execute_in_write(
    database: &mut Database,
    sql: &str,
    parameters: &[Value],
) -> Result<ResultSet> {
    match SchemaVersions::are_asked_for_by(sql) {
        true => statements::user_version(database),
        false => Ok(database.rows_in_write().execute(sql, parameters)?),
    }
}

pub(crate) fn commit_write<T>(
    database: &mut Database,
    device: DeviceId,
    id: WriteId,
    work: impl FnOnce(&mut Transaction<'_>) -> Result<T>,
) -> Result<Committed<T>> {
    start_write(database)?;
    let value = work(&mut Transaction(database))?;
    Ok(Committed {
        value,
        write: queue_write(database, device, id)?,
    })
}

pub(crate) fn start_write(database: &mut Database) -> Result<()> {
    suspension::require_none(database)?;
    if database.is_reading_again()? {
        return Err(circlestore_rows::Error::StoreReloading.into());
    }
    database.rows().schema().ok_or(Error::NotJoined)?;
    let (user, (_, device_number)) = (database.progress().user, database.progress().device_number);
    statements::begin_write(database, false)?;
    let rows = database.rows_in_write();
    rows.set_user(user);
    rows.set_device_number(device_number);
    Ok(rows.start_capture()?)
}

/// Puts what the app's statements have changed in the outbox, if they have changed anything.
pub(crate) fn queue_write(
    database: &mut Database,
    device: DeviceId,
    id: WriteId,
) -> Result<Option<WriteId>> {
    // In a circle that is out of view every parent is missing, and that is not what the app
    // needs to hear.
    let circles = database.rows_in_write().captured_circles();
    let draft = match database.rows_in_write().finish_capture() {
        Err(error @ circlestore_rows::Error::Rule(_)) => {
            let checked = check_circles(database.in_write(), circles);
            return (checked.map_err(|it| it.for_old_copy(database))).and(Err(error.into()));
        }
        draft => draft?,
    };
    if draft.parts.is_empty() {
        return Ok(None);
    }
    match database.is_writing_in_old_copy() {
        true => statements::push_write(database, (device, id), draft, check_audiences)
            .map_err(|it| it.for_old_copy(database))?,
        false => queue_draft(database, device, id, draft)?,
    }
    Ok(Some(id))
}

pub(crate) fn queue_draft(
    database: &mut Database,
    device: DeviceId,
    id: WriteId,
    mut draft: Draft,
) -> Result<()> {
    outbox::name_dependencies(database, &mut draft)?;
    database.rows().note_losses_seen(&mut draft)?;
    file_store::mentions::name_copied_files(database, &mut draft)?;
    check_audiences(database, &draft)?;
    rebase::push_write(database, device, id, draft)
}

pub(super) fn check_circles(
    database: &Database,
    circles: impl IntoIterator<Item = CircleId>,
) -> Result<()> {
    if database.progress().revoked {
        return Err(Error::NotAMember(Audience::Store));
    }
    suspension::require_none(database)?;
    let user = database.progress().user;
    database
        .directory()
        .require_confirmed(user, Audience::Store)?;
    for circle in circles {
        database
            .directory()
            .require_confirmed(user, circle.into())?;
        let standing = database.directory().standing_in(database.user()?, circle)?;
        let standing = standing.ok_or(Error::NotAMember(circle.into()))?;
        match standing.state {
            AudienceState::Reloading => return Err(Error::CircleReloading(circle)),
            AudienceState::Ready if standing.is_read_only => return Err(Error::ReadOnly(circle)),
            AudienceState::Ready if standing.is_closed => {
                return Err(circlestore_protocol::Rejection::CircleClosed.into());
            }
            AudienceState::Ready => {}
        }
    }
    Ok(())
}

fn check_audiences(database: &Database, draft: &Draft) -> Result<()> {
    check_circles(
        database,
        draft.parts.keys().filter_map(|audience| audience.circle()),
    )?;
    match (
        draft.parts.len(),
        draft.parts.values().map(|part| part.encode().len()).sum(),
    ) {
        (parts, _) if parts > limits::PARTS => Err(Error::TooManyAudiences(parts)),
        (_, bytes) if bytes > limits::WRITE_BYTES => Err(Error::WriteTooLarge(bytes)),
        _ => Ok(()),
    }
}
