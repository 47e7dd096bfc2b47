//! The **old copy**: the rows as they were before a migration that the app is too old for.
//!
//! Such a migration runs in a staging copy, and the switch keeps the database that it replaces. Syncing, the outbox and the
//! keys go on in the new one, as on any device. Only the app's SQL runs in the old copy, which gets no more writes from the log.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `versions` | whether the app is too old for a database |
//! | `statements` | which of the two databases a statement runs in, and how a write commits in both |
//! | `forwarding` | putting the old copy's writes in the outbox, as late writes |
//! | `following` | what the old copy learns: outcomes, the directory and purges |
//!
//! The old copy is changed only under the write lock of the database in use, and is reached only through that.

pub(crate) mod following;
mod forwarding;
pub(crate) mod statements;
pub(crate) mod versions;

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{Database, Durability, Sql, traces};
use crate::Result;

const RECORD: &str = "old copy";
/// The schema that the app named when it last opened the device. Whichever process syncs goes by this.
const APP_SCHEMA: &str = "app schema";

/// What a handle keeps in memory of all this.
#[derive(Default)]
pub(super) struct OldApp {
    /// The schema that this handle's app was written for.
    schema: Option<u32>,
    versions: versions::Cache,
    /// If not, there is certainly no old copy.
    may_have_copy: bool,
    /// The open old copy, with its number.
    copy: Option<(u64, Box<Database>)>,
    write: statements::WriteState,
    /// Whether the open transaction has taken over an earlier one of the old copy's.
    has_just_forwarded: bool,
    /// The migration that has last met the very rows that the app was shown.
    pub met_by: Option<Position>,
    /// Whether this database is itself an old copy.
    pub is_old_copy: bool,
}

/// What the database in use knows of its old copy.
#[derive(Serialize, Deserialize)]
struct Record {
    number: u64,
    /// The next migration, if it has met the old copy's very rows. After a load it has not.
    met_by: Option<Position>,
    /// It rises with each change to the rosters, which the old copy must then follow.
    roster_changes: u64,
    forwarded: forwarding::Forwarded,
}

impl OldApp {
    /// Follows any commit that this connection has not made.
    pub fn refresh(database: &mut Database) -> Result<()> {
        database.old_app.may_have_copy = database.get::<Record>(RECORD)?.is_some();
        if !database.old_app.may_have_copy {
            database.old_app.close();
        }
        Ok(())
    }

    pub fn close(&mut self) {
        self.copy = None;
    }
}

/// Says which schema the app of this handle was written for. An old copy that it has no use for is given up.
pub(crate) fn set_app_schema(database: &mut Database, schema: u32) -> Result<()> {
    database.old_app.schema = Some(schema);
    following::catch_up(database)?;
    if database.read(|it| it.get(APP_SCHEMA))? == Some(schema) {
        return Ok(());
    }
    database.write(Durability::Durable, |database| {
        database.put(APP_SCHEMA, &schema)?;
        release_if_unused(database)
    })
}

/// The schema that the app named when it last opened the device.
pub(crate) fn app_schema(database: &Database) -> Result<Option<u32>> {
    database.get(APP_SCHEMA)
}

/// Whether the app that last opened the device could not go on after this migration. One whose text is unknown may be such.
pub(crate) fn may_be_needed_for(database: &Database, ddl: Option<&str>) -> Result<bool> {
    let Some(app) = database.get::<u32>(APP_SCHEMA)? else {
        return Ok(false);
    };
    let now = versions::of(database)?;
    Ok(now.oldest_app <= app && ddl.is_none_or(|it| now.after(it).oldest_app > app))
}

/// The last step of a switch. It keeps the `replaced` database, if the app suits that and not the new one. `last_seq` is that of
/// its outbox.
pub(super) fn keep_if_needed(
    database: &mut Database,
    replaced: &Database,
    last_seq: i64,
) -> Result<()> {
    let met_by = database.old_app.met_by.take();
    let (Some(app), Some(old), Some(new)) = (
        database.get::<u32>(APP_SCHEMA)?,
        replaced.rows.schema(),
        database.rows.schema(),
    ) else {
        return Ok(());
    };
    let suits = |it| versions::of(it).map(|it| it.oldest_app <= app);
    if record(database)?.is_some()
        || replaced.rows.is_outdated()
        || database.progress.revoked
        || !suits(replaced)?
        || suits(database)?
    {
        return Ok(());
    }
    let next = new.migrations().nth(old.migrations().count());
    let record = Record {
        number: database.number,
        met_by: met_by.filter(|it| Some(*it) == next.map(|it| it.0)),
        roster_changes: 1,
        forwarded: forwarding::Forwarded::all_of(replaced, last_seq),
    };
    tracing::info!("the replaced database is kept for an app that needs an update");
    database.old_app.may_have_copy = true;
    database.put(RECORD, &record)
}

/// The number of the old copy, if there is one.
pub(crate) fn number(database: &Database) -> Result<Option<u64>> {
    Ok(record(database)?.map(|it| it.number))
}

/// Whether a database keeps the one with this number as its old copy.
pub(super) fn is_kept_by(connection: &rusqlite::Connection, number: u64) -> Result<bool> {
    let record = connection.get::<Record>(RECORD)?;
    Ok(record.is_some_and(|it| it.number == number))
}

/// Follows a transaction of syncing, inside it.
pub(crate) fn note_syncing(database: &mut Database, has_roster_changes: bool) -> Result<()> {
    let Some(mut record) = record(database)? else {
        return Ok(());
    };
    if has_roster_changes {
        record.roster_changes += 1;
        database.put(RECORD, &record)?;
    }
    release_if_unused(database)
}

/// Has a database do without its old copy, which the caller is about to delete.
#[cfg(feature = "native")]
pub(crate) fn forget(connection: &rusqlite::Connection) -> Result<()> {
    match connection.get::<Record>(RECORD)? {
        Some(_) => connection.forget(RECORD),
        None => Ok(()),
    }
}

fn record(database: &Database) -> Result<Option<Record>> {
    match database.old_app.may_have_copy {
        true => database.get(RECORD),
        false => Ok(None),
    }
}

/// The app may have been updated, the device revoked, or the migration lost by a relay.
fn release_if_unused(database: &mut Database) -> Result<()> {
    let (Some(record), Some(app)) = (record(database)?, database.get::<u32>(APP_SCHEMA)?) else {
        return Ok(());
    };
    // While the log is read again, the schema is an earlier one for a time.
    let is_settled = database.rows.schema().is_some() && !database.is_reading_again()?;
    let is_unused = is_settled && versions::of(database)?.oldest_app <= app;
    if database.progress.revoked || is_unused || !has_file(database, &record)? {
        release(database)?;
    }
    Ok(())
}

fn has_file(database: &Database, record: &Record) -> Result<bool> {
    let is_open = (database.old_app.copy.as_ref()).is_some_and(|it| it.0 == record.number);
    Ok(is_open || database.files()?.numbers()?.contains(&record.number))
}

/// The syncer deletes its file, as it does any that has been replaced.
fn release(database: &mut Database) -> Result<()> {
    tracing::info!("the old copy is given up");
    database.old_app.close();
    database.forget(RECORD)?;
    traces::owe_scrubbing(database, Vec::new())
}

/// Lends `work` both databases, if there is an old copy. The one in use must be in a transaction.
fn with_both<T>(
    database: &mut Database,
    work: impl FnOnce(&mut Database, &mut Database, Record) -> Result<T>,
) -> Result<Option<T>> {
    let Some(record) = record(database)? else {
        return Ok(None);
    };
    let number = record.number;
    let mut copy = match database.old_app.copy.take().filter(|it| it.0 == number) {
        Some((_, copy)) => copy,
        None => match database.files()?.open_old_copy(number)? {
            Some(connection) => {
                let mut copy = Database::open(connection.into(), database.entropy.clone())?;
                copy.old_app.is_old_copy = true;
                // Otherwise a large statement would keep every page that it changes in memory.
                if database.may_use_temporary_files {
                    copy.connection()
                        .pragma_update(None, "temp_store", "FILE")?;
                }
                copy.into()
            }
            None => return Ok(None),
        },
    };
    let outcome = work(database, &mut copy, record);
    database.old_app.copy = Some((number, copy));
    outcome.map(Some)
}
