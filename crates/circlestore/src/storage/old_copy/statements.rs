//! Which database the app's statements run in.
//!
//! A write in the old copy commits there first, since that commit also has its local tables. The database in use holds its
//! write lock throughout, and commits the write's place in the outbox second. After a crash in between, the next use of the
//! device [catches up](super::following::catch_up).

use std::collections::BTreeSet;

use circlestore_protocol::{DeviceId, WriteId};
use circlestore_rows::{Draft, ResultSet, Rows, TableSet, schema::SchemaVersions};

use super::{OldApp, following, forwarding, versions, with_both};
use crate::{
    Error, Result,
    storage::{Database, Durability, Sql, outbox, rebase, suspension},
};

const SYSTEM: &str = "circlestore_";

/// Where the open transaction of the app's stands.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteState {
    #[default]
    NotInTheCopy,
    Open,
    /// The old copy has it, and the database in use has yet to commit.
    HalfCommitted,
}

impl OldApp {
    /// Follows the end of a transaction in the database in use. Returns whether the old copy has committed its half.
    pub fn end_write(database: &mut Database) -> bool {
        let state = std::mem::take(&mut database.old_app.write);
        database.old_app.has_just_forwarded = false;
        if state == WriteState::Open
            && let Some((_, copy)) = &mut database.old_app.copy
        {
            copy.abandon();
            exchange_counters(&database.rows, &copy.rows);
        }
        state == WriteState::HalfCommitted
    }
}

impl Database {
    /// Where the statements of the app's open transaction run.
    pub fn in_write(&self) -> &Self {
        match (&self.old_app.copy, self.old_app.write) {
            (Some((_, copy)), WriteState::Open) => copy,
            _ => self,
        }
    }

    pub fn rows_in_write(&mut self) -> &mut Rows {
        match (&mut self.old_app.copy, self.old_app.write) {
            (Some((_, copy)), WriteState::Open) => &mut copy.rows,
            _ => &mut self.rows,
        }
    }

    pub fn is_writing_in_old_copy(&self) -> bool {
        self.old_app.write == WriteState::Open
    }

    pub fn has_app_schema(&self) -> bool {
        self.old_app.schema.is_some()
    }

    /// It reads nothing, and so errs towards yes.
    pub fn may_be_too_new_for_the_app(&self) -> bool {
        !versions::is_known_to_suit(self)
    }

    /// Runs an app's query.
    pub fn query(
        &mut self,
        sql: &str,
        query: impl Fn(&mut Rows) -> circlestore_rows::Result<ResultSet>,
    ) -> Result<ResultSet> {
        if versions::is_known_to_suit(self) && !SchemaVersions::are_asked_for_by(sql) {
            let result = self.query_in_use(sql, &query);
            // It may have met a migration that another process has applied.
            if versions::is_known_to_suit(self) {
                return result;
            }
        }
        following::catch_up(self)?;
        self.read(|database| answer(database, sql, query))
    }
}

/// Runs an app's query, inside a transaction of the database in use.
pub(crate) fn answer(
    database: &mut Database,
    sql: &str,
    query: impl FnOnce(&mut Rows) -> circlestore_rows::Result<ResultSet>,
) -> Result<ResultSet> {
    if SchemaVersions::are_asked_for_by(sql) {
        return user_version(database);
    }
    suspension::check_query(database, sql)?;
    read(database, sql, |rows| Ok(query(rows)?))
}

/// Lends `look` the rows that an app's query reads, inside a transaction of the database in use.
pub(crate) fn read<T>(
    database: &mut Database,
    sql: &str,
    look: impl FnOnce(&mut Rows) -> Result<T>,
) -> Result<T> {
    let Some(outdated) = versions::outdated(database)? else {
        return look(&mut database.rows);
    };
    let mut look = Some(look);
    let found = with_both(database, |database, copy, _| {
        copy.read(|copy| {
            if !versions::may_use(database, copy)? || is_of_the_device(database, copy, sql)? {
                return Ok(None);
            }
            exchange_counters(&database.rows, &copy.rows);
            let found = look.take().map(|look| look(&mut copy.rows));
            exchange_counters(&database.rows, &copy.rows);
            found.transpose()
        })
    })?;
    match (found.flatten(), look) {
        (Some(found), _) => Ok(found),
        (None, Some(look)) if names_no_synced_table(database, database, sql)? => {
            look(&mut database.rows)
        }
        (None, _) => Err(outdated),
    }
}

/// The tables that have changed since the last call, in either database.
pub(crate) fn take_changed_tables(database: &mut Database) -> Result<TableSet> {
    let in_use = database.rows.take_changed_tables();
    if versions::outdated(database)?.is_none() {
        return Ok(in_use);
    }
    let take = |copy: &mut Database| Ok(copy.rows.take_changed_tables());
    let in_copy = with_both(database, |_, copy, _| copy.read(take))?;
    Ok(match (in_use, in_copy) {
        (TableSet::Only(one), Some(TableSet::Only(other))) => TableSet::Only(&one | &other),
        _ => TableSet::All,
    })
}

/// Opens the old copy for the app's write, if the app is too old for the database in use. That must have its write lock.
///
/// Without an old copy, only a change to local definitions `is_harmless`.
pub(crate) fn begin_write(database: &mut Database, is_harmless: bool) -> Result<()> {
    following::catch_up_within(database)?;
    // An app that names no schema has taken the old one's place, and the old copy would lack what it writes.
    if !is_harmless && !database.has_app_schema() && super::number(database)?.is_some() {
        return super::release(database);
    }
    let Some(outdated) = versions::outdated(database)? else {
        return Ok(());
    };
    let is_open = with_both(database, |database, copy, _| {
        copy.begin_write(Durability::Durable)?;
        let begun = versions::may_use(database, copy).and_then(|may_use| {
            // The list of edited local rows starts afresh, once the database in use has committed them.
            if !database.old_app.has_just_forwarded {
                copy.rows.forget_noted_edits()?;
            }
            Ok(may_use)
        });
        match begun {
            Ok(true) => exchange_counters(&database.rows, &copy.rows),
            Ok(false) | Err(_) => copy.abandon(),
        }
        begun
    })?;
    if is_open == Some(true) {
        database.old_app.write = WriteState::Open;
    } else if !is_harmless {
        return Err(outdated);
    }
    Ok(())
}

/// Shows a write in the old copy, or fails with the rule that it breaks there.
pub(crate) fn push_write(
    database: &mut Database,
    (device, id): (DeviceId, WriteId),
    mut draft: Draft,
    check: impl FnOnce(&Database, &Draft) -> Result<()>,
) -> Result<()> {
    let pushed = with_both(database, |database, copy, _| {
        outbox::name_dependencies(copy, &mut draft)?;
        database.rows.note_losses_seen(&mut draft)?;
        crate::storage::file_store::mentions::name_copied_files(database, &mut draft)?;
        check(copy, &draft)?;
        rebase::push_write(copy, device, id, draft)
    });
    pushed?.ok_or(circlestore_rows::Error::RolledBack.into())
}

/// The last step of the app's transaction before the database in use commits.
pub(in crate::storage) fn commit_in_copy(database: &mut Database) -> Result<()> {
    if database.old_app.write != WriteState::Open {
        return Ok(());
    }
    with_both(database, |database, copy, mut record| {
        // This is what may refuse it, so it comes before the commit that counts.
        forwarding::forward_writes(database, copy, &mut record)?;
        copy.finish_request(|copy| forwarding::note_commit(database, copy))?;
        database.old_app.write = WriteState::HalfCommitted;
        exchange_counters(&database.rows, &copy.rows);
        copy.read(|copy| forwarding::forward_the_rest(database, copy, record))
    })
    .map(drop)
}

/// The answer to `PRAGMA user_version`, inside a transaction of the database in use.
pub(crate) fn user_version(database: &mut Database) -> Result<ResultSet> {
    let mut version = None;
    if database.is_writing_in_old_copy() {
        version = Some(versions::user_version(database, database.in_write())?);
    } else if versions::outdated(database)?.is_some() {
        let of_copy = with_both(database, |database, copy, _| {
            copy.read(|copy| match versions::may_use(database, copy)? {
                true => versions::user_version(database, copy).map(Some),
                false => Ok(None),
            })
        });
        version = of_copy?.flatten();
    }
    let version = version.map_or_else(|| versions::user_version(database, database), Ok)?;
    Ok(ResultSet {
        columns: vec!["user_version".into()],
        rows: vec![vec![i64::from(version).into()]],
        ..ResultSet::default()
    })
}

/// The app does not see which connection it is using, so `last_insert_rowid()` and the like go along.
fn exchange_counters(one: &Rows, other: &Rows) {
    one.replace_counters(other.replace_counters(one.replace_counters(Default::default())));
}

/// Whether a query reads only system tables, and one that the old copy does not follow, such as the outbox.
fn is_of_the_device(database: &Database, copy: &Database, sql: &str) -> Result<bool> {
    let is_unfollowed = |word: &String| {
        word.strip_prefix(SYSTEM)
            .is_some_and(|it| !it.is_empty() && !following::FOLLOWED_BY_NAME.contains(&it))
    };
    Ok(words(sql).iter().any(is_unfollowed) && names_no_synced_table(database, copy, sql)?)
}

/// Whether the query can run in the database in use, and means there what it would in `shown`.
fn names_no_synced_table(database: &Database, shown: &Database, sql: &str) -> Result<bool> {
    let is_the_same = std::ptr::eq(database, shown);
    // Only the old copy has the local tables as of the app's last commit.
    let is_harmless =
        |name: &str| name.starts_with(SYSTEM) || is_the_same && name.starts_with("local__");
    match database.rows.tables_read_by(sql) {
        Ok(TableSet::Only(tables)) => Ok(tables.iter().all(|it| is_harmless(it))),
        // A function such as `json_each` hides which tables it reads.
        Ok(TableSet::All) => {
            let select = "SELECT lower(name) FROM sqlite_schema WHERE type IN ('table', 'view')";
            let mut names: Vec<String> = shown.select(select, [], |row| row.get(0))?;
            names.retain(|it| !is_harmless(it));
            let words = words(sql);
            let is_named = |name: &String| words.is_superset(&self::words(name));
            Ok(!names.iter().any(is_named))
        }
        Err(_) => Ok(false),
    }
}

fn words(sql: &str) -> BTreeSet<String> {
    let words = sql.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.map(str::to_ascii_lowercase).collect()
}

impl Error {
    /// A circle that was joined after the migration has no rows in the old copy, and never will.
    pub(crate) fn for_old_copy(self, database: &Database) -> Self {
        match self {
            Self::CircleReloading(_) if database.is_writing_in_old_copy() => {
                (versions::outdated(database).ok().flatten()).unwrap_or(self)
            }
            other => other,
        }
    }
}
