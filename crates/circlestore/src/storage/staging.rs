//! Making a staging copy of the database, switching it in, and dropping it.
//!
//! A load changes only the copy's synced rows. The outbox, the keys, the cursors and the local
//! tables go on changing in the database in use, which notes the keys of those rows. The switch
//! holds that database's write lock while it does three things:
//!
//! 1. It copies the noted rows over, and lets the load finish in the copy.
//! 2. It commits the copy, durably.
//! 3. It commits a mark in the old database, durably. Every process that meets the mark goes on to
//!    the next file.
//!
//! The third step is the only one that counts. After a crash before it, the old database is still
//! whole and still in use, so nothing that cannot be fetched again ever depends on the copy.

use std::{collections::BTreeSet, sync::OnceLock};

use circlestore_protocol::{Audience, Hash, Position, codec::digest};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{
    CACHE_KIB, Database, Durability, FileCopy, LockedDatabase, SharedDatabase, Sql, in_use,
    old_copy, traces,
};
use crate::{AudienceState, Error, Result};

const RECORD: &str = "staging copy";
const FAILED_SWITCHES: &str = "failed switches";
/// In a copy whose files do not find damage themselves: a hash of what only that can vouch for, as of
/// its last commit. The database in use has the record too, with no hash.
const CHECKSUM: &str = "checksum of the staging copy";
const FAILURES: &str = "failed staging copies";

/// The record which says that the copy is to fold the blocks that are folded here meanwhile, and from which position.
const FOLLOWING: &str = "staging copy follows";
/// Stands for the audience of those blocks, in the table of tails.
pub(crate) const KEPT_BLOCKS: &str = "kept blocks";

/// A load reads these from the database in use, and deletes its own rows of them in the copy.
const DOWNLOADS: [&str; 2] = ["circlestore__chunks", "circlestore__tails"];

/// While there is a staging copy, the original's cache would mostly hold downloads.
const CACHE_KIB_OF_AN_ORIGINAL: i32 = 2 << 10;

/// How a step of a load uses a staging copy's pages, which decides how many are worth caching.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PageUse {
    /// It writes tables and indexes in order, and needs the memory to sort.
    InOrder,
    /// It purges or scrubs whole tables, and SQLite sorts in as much memory again.
    Rewriting,
    /// It visits pages all over the database, and few of them twice.
    Scattered,
    /// It changes the rows of one circle again and again.
    Repeated,
}

/// What the database in use knows of its staging copy.
#[derive(Default, Serialize, Deserialize)]
struct StagingRecord {
    is_copied: bool,
    /// What has come to be owed here since the copy was made.
    scrub_again: BTreeSet<String>,
}

/// How many pages it would cost to make a staging copy, if one can be made.
pub(crate) fn pages_in_a_copy(database: &Database) -> Result<Option<u64>> {
    match &database.files {
        None => Ok(None),
        Some(files) if files.is_copy_free() => Ok(Some(0)),
        Some(_) => {
            let mut pages = database.select("PRAGMA page_count", [], |row| row.get::<_, u32>(0))?;
            Ok(pages.pop().map(u64::from))
        }
    }
}

/// How many staging copies have failed since a load last worked.
pub(crate) fn failed_staging_copies(connection: &Connection) -> Result<u8> {
    Ok(connection.get(FAILURES)?.unwrap_or(0))
}

pub(crate) fn count_failed_staging_copy(connection: &Connection) -> Result<()> {
    connection.put(
        FAILURES,
        &failed_staging_copies(connection)?.saturating_add(1),
    )
}

pub(crate) fn forget_failed_staging_copies(connection: &Connection) -> Result<()> {
    connection.forget(FAILURES)
}

/// Says that the next staging copy follows the log.
pub(crate) fn begin_following(database: &Database) -> Result<()> {
    database.put(FOLLOWING, &database.progress.data.position)
}

pub(crate) fn is_following(database: &Database) -> Result<bool> {
    Ok(database.get::<Position>(FOLLOWING)?.is_some())
}

/// A staging copy may have yet to fold any write after this position.
pub(crate) fn start_of_kept_writes(database: &Database) -> Result<Position> {
    Ok((database.get(FOLLOWING)?).unwrap_or(database.progress.data.position))
}

pub(crate) fn delete_kept_blocks(database: &Database) -> Result<()> {
    let delete = "DELETE FROM circlestore__tails WHERE audience = ?";
    database.run(delete, [KEPT_BLOCKS]).map(drop)
}

pub(crate) fn damaged() -> Error {
    circlestore_rows::Error::Damaged("staging copy").into()
}

/// Prepares for a new staging copy, in place of any earlier one. The transaction must be
/// durable, and [`start_copy`] follows it.
pub(crate) fn begin_staging(database: &mut Database) -> Result<()> {
    database.put(RECORD, &StagingRecord::default())?;
    if !database.files()?.finds_all_damage() {
        database.put(CHECKSUM, &None::<Hash>)?;
    }
    require_no_later_device(database)?;
    in_use::claim_copy(database.connection(), database.number)?;
    let mut tables = carried_tables()?;
    if is_following(database)? {
        tables.extend(database.rows.tables_with_own_rowids());
    }
    Ok(database.rows.start_noting_edits(&tables)?)
}

/// Gives the staging copy up. [`remove_unused_files`] follows the commit.
pub(crate) fn end_staging(database: &mut Database) -> Result<()> {
    database.forget(RECORD)?;
    database.forget(CHECKSUM)?;
    database.forget(FOLLOWING)?;
    delete_kept_blocks(database)?;
    set_cache(database, CACHE_KIB)?;
    Ok(database.rows.stop_noting_edits()?)
}

pub(crate) fn start_copy(database: &Database) -> Result<Box<dyn FileCopy>> {
    database
        .files()?
        .start_copy(database.rows.connection(), database.number)
}

pub(crate) fn note_copied(connection: &Connection) -> Result<()> {
    // The copy's record will differ, so it must be among the noted rows.
    if let Some(checksum) = connection.get::<Option<Hash>>(CHECKSUM)? {
        connection.put(CHECKSUM, &checksum)?;
    }
    edit_staging_record(connection, |record| record.is_copied = true)
}

/// The last step before each commit of a staging copy. `load` is what the copy records of its progress.
pub(crate) fn save_checksum(copy: &mut Database, load: &impl Serialize) -> Result<()> {
    if copy.get::<Option<Hash>>(CHECKSUM)?.is_none() {
        return Ok(());
    }
    let checksum = checksum(copy, load)?;
    copy.put(CHECKSUM, &Some(checksum))
}

/// Comes before a load goes on in a copy that has been left on disk.
pub(crate) fn verify_checksum(copy: &mut Database, load: &impl Serialize) -> Result<()> {
    copy.read(|copy| match copy.get::<Option<Hash>>(CHECKSUM)?.flatten() {
        Some(saved) if saved != checksum(copy, load)? => Err(damaged()),
        Some(_) if !copy.rows.is_reference_history_sound()? => Err(damaged()),
        Some(_) | None => Ok(()),
    })
}

/// The carried tables are compared with the original's instead. Downloads are large, and
/// have hashes or signatures of their own.
fn checksum(copy: &mut Database, load: &impl Serialize) -> Result<Hash> {
    let mut except = carried_tables()?;
    except.extend(DOWNLOADS.map(String::from));
    let records = copy.rows.hash_of_records(&except)?;
    Ok(digest("staging copy", &(records, load)))
}

/// Has tables that are scrubbed here scrubbed again after the switch.
pub(super) fn note_scrub(connection: &Connection, tables: &BTreeSet<String>) -> Result<()> {
    edit_staging_record(connection, |record| {
        record.scrub_again.extend(tables.iter().cloned())
    })
}

/// Gives a staging copy the page cache for its next steps.
pub(crate) fn size_cache(copy: &Database, page_use: PageUse, original: &Database) -> Result<()> {
    // A page file needs memory of its own, and writes little more if a page leaves the cache early.
    let mib = match (page_use, original.is_append_only()) {
        (PageUse::InOrder, true) => 3,
        (PageUse::InOrder, false) | (PageUse::Rewriting, _) => 8,
        (PageUse::Scattered, true) => 18,
        (PageUse::Repeated, true) => 30,
        (PageUse::Scattered | PageUse::Repeated, false) => 48,
    };
    set_cache(copy, mib << 10)
}

fn set_cache(database: &Database, kib: i32) -> Result<()> {
    Ok(database
        .connection()
        .pragma_update(None, "cache_size", -kib)?)
}

/// The tables that [`check_table`] is to look at.
pub(crate) fn table_names(connection: &Connection) -> Result<Vec<String>> {
    let select = "SELECT name FROM sqlite_schema WHERE type = 'table'";
    connection.select(select, [], |row| row.get(0))
}

/// Checks one table of a staging copy: that its pages are sound, that its indexes agree with it, and that
/// it has lost nothing of what only the device has.
pub(crate) fn check_table(
    database: &mut Database,
    name: &str,
    shared: &SharedDatabase,
) -> Result<()> {
    // SQLite's check reads the whole table, which can take longer than an app is left to run.
    let is_left_to_files = shared.lock().files()?.finds_all_damage();
    if !is_left_to_files && !database.rows.is_table_sound(name)? {
        return Err(damaged());
    }
    let compare =
        |original: &mut Database| Ok(database.rows.check_unedited_rows(&original.rows, name)?);
    shared.lock().read(compare)
}

/// Forgets what has been downloaded for an audience's load. Returns whether there was anything.
pub(crate) fn delete_downloads(connection: &Connection, audience: Audience) -> Result<bool> {
    let mut deleted = 0;
    for table in DOWNLOADS {
        let delete = format!("DELETE FROM {table} WHERE audience = ?");
        deleted += connection.run(&delete, [audience.to_string()])?;
    }
    Ok(deleted > 0)
}

/// Makes `copy` the database in use, after `work` has run in it as in any write. `work` finds
/// only confirmed rows in the app's tables.
///
/// Afterwards `copy` holds the old connection. Closing that can take a while, so drop it with
/// no lock held. After an error `copy` must be dropped too.
pub(crate) fn switch_to<T>(
    database: &mut LockedDatabase,
    copy: &mut Database,
    work: impl FnOnce(&mut Database) -> Result<T>,
) -> Result<T> {
    copy.set_loading(false)?;
    database.set_loading(false)?;
    database.begin_write(Durability::Durable)?;
    let carried = copy
        .begin_write(Durability::Durable)
        .and_then(|()| Ok(copy.rows.repeat_edits_of(&database.rows)?));
    if let Err(error) = carried {
        database.abandon();
        return Err(error);
    }

    // What this value holds in memory, such as the outbox, is now true of the copy. So it takes
    // the copy's connection, and `copy` is left holding the old database's write lock.
    database.exchange_connections(copy);
    let outcome = database.finish(|database| {
        let record: StagingRecord = database.get(RECORD)?.unwrap_or_default();
        database.forget(RECORD)?;
        database.forget(CHECKSUM)?;
        database.forget(FOLLOWING)?;
        in_use::note_no_copy(database.connection())?;
        traces::owe_only(database, record.scrub_again)?;
        database.old_app.met_by = None;
        let last_seq = database.outbox.last_seq();
        let value = work(database)?;
        database.rows.keep_rowids_of(&copy.rows)?;
        old_copy::keep_if_needed(database, copy, last_seq)?;
        database.rows.set_staging_copy(false)?;
        Ok(value)
    });
    let outcome = outcome.and_then(|value| {
        in_use::mark_replaced(copy.connection())?;
        // Other processes must hear of this commit, since it is the one that they can see.
        let _committing = database
            .commit_news
            .as_ref()
            .map(|news| news.begin_commit());
        copy.rows.commit()?;
        Ok(value)
    });
    if outcome.is_ok() {
        database.number += 1;
    } else {
        database.exchange_connections(copy);
        database.abandon();
        database.version = None;
        database.is_switch_in_doubt = true;
    }
    outcome
}

fn edit_staging_record(
    connection: &Connection,
    edit: impl FnOnce(&mut StagingRecord),
) -> Result<()> {
    let Some(mut record) = connection.get(RECORD)? else {
        return Ok(());
    };
    edit(&mut record);
    connection.put(RECORD, &record)
}

/// The tables that this crate creates.
pub(super) fn own_tables() -> Result<Vec<String>> {
    // Every checksum of a staging copy asks, and creating the tables takes milliseconds.
    static NAMES: OnceLock<Vec<String>> = OnceLock::new();
    if let Some(names) = NAMES.get() {
        return Ok(names.clone());
    }
    let empty = Connection::open_in_memory()?;
    empty.execute_batch(include_str!("tables.sql"))?;
    let mut select = empty.prepare("SELECT name FROM sqlite_schema WHERE type = 'table'")?;
    let names = select.query_map([], |row| row.get(0))?;
    let names = names.collect::<Result<_, _>>()?;
    Ok(NAMES.get_or_init(|| names).clone())
}

/// The library's tables whose changes the switch carries over: all but those that only a load changes.
fn carried_tables() -> Result<Vec<String>> {
    let mut names = own_tables()?;
    names.retain(|name| !DOWNLOADS.contains(&name.as_str()));
    names.extend(circlestore_rows::Rows::LASTING_TABLES.map(String::from));
    names.extend(circlestore_rows::Rows::FEED_TABLES.map(String::from));
    Ok(names)
}

/// Locks the database for reading outside a transaction, which would otherwise not notice that
/// another process has switched a staging copy in.
pub(crate) fn lock_current(shared: &SharedDatabase) -> Result<LockedDatabase> {
    let mut database = shared.lock();
    database.begin_use()?;
    if database.files.is_some() && in_use::is_replaced(database.rows.connection())? {
        database.follow_switch()?;
    }
    Ok(database)
}

/// Opens the staging copy, if it was copied whole and is still there.
pub(crate) fn open_staging_copy(shared: &SharedDatabase) -> Result<Option<Database>> {
    let (record, files, number, may_use_temporary_files) = shared.lock().read(|it| {
        let record = it.get::<StagingRecord>(RECORD)?;
        Ok((
            record,
            it.files()?.clone(),
            it.number,
            it.may_use_temporary_files,
        ))
    })?;
    if !record.is_some_and(|record| record.is_copied) {
        return Ok(None);
    }
    // With no lock held, since this may have a long log to recover.
    let Some(connection) = files.open(number + 1)? else {
        return Ok(None);
    };
    set_cache(&shared.lock(), CACHE_KIB_OF_AN_ORIGINAL)?;
    let entropy = shared.lock().entropy.clone();
    let mut copy = Database::open(connection.into(), entropy)?;
    copy.may_use_temporary_files = may_use_temporary_files;
    copy.set_loading(true)?;
    copy.rows.set_staging_copy(true)?;
    Ok(Some(copy))
}

/// Checks what [`check_table`] cannot: the pages that are in no table, and the values in synced rows.
pub(crate) fn check_staging_copy(
    copy: &mut Database,
    loaded: &BTreeSet<Audience>,
    shared: &SharedDatabase,
) -> Result<()> {
    let (files, number) = shared
        .lock()
        .read(|it| Ok((it.files()?.clone(), it.number)))?;
    files.check_copy(number + 1)?;
    if files.finds_all_damage() {
        return Ok(());
    }
    copy.read(|copy| {
        let shown = copy.directory().shown_circles()?.into_iter();
        let ready = shown.filter(|(_, state, _)| *state == AudienceState::Ready);
        let mut audiences = loaded.clone();
        audiences.extend(ready.map(|(circle, ..)| circle).chain([Audience::Store]));
        for audience in audiences {
            if copy.rows.recompute_digest(audience)? != copy.rows.digest(audience)? {
                return Err(damaged());
            }
        }
        Ok(())
    })
}

/// Deletes the databases that have been replaced, and a staging copy that has been given up.
/// Only the syncer may call this, since it alone makes copies.
pub(crate) fn remove_unused_files(shared: &SharedDatabase) -> Result<()> {
    let Some(files) = shared.lock().files.clone() else {
        return Ok(());
    };
    let (number, is_staging, may_have_copy) = shared.lock().read(|database| {
        require_no_later_device(database)?;
        Ok((
            database.number,
            database.get::<StagingRecord>(RECORD)?.is_some(),
            in_use::may_have_copy(database.connection())?,
        ))
    })?;
    files.remove_leftovers()?;
    let kept = number..=number + u64::from(is_staging);
    let old = shared.lock().read(|it| old_copy::number(it))?;
    let others = files.numbers()?.into_iter().filter(|it| Some(*it) != old);
    let mut unused = others.filter(|it| !kept.contains(it));
    unused.try_for_each(|number| files.remove(number))?;
    if may_have_copy && !is_staging {
        let note = |database: &mut Database| in_use::note_no_copy(database.connection());
        shared.lock().write(Durability::Recomputable, note)?;
    }
    Ok(())
}

fn require_no_later_device(database: &Database) -> Result<()> {
    in_use::require_no_later_device(&**database.files()?, database.connection(), database.number)
}

/// Deletes the staging copy, which must be closed, although the database still expects one.
pub(crate) fn remove_staging_copy(shared: &SharedDatabase) -> Result<()> {
    // A switch that failed may have left its mark in the log, where a restart would find it and
    // look for the copy. A later commit takes that place in the log.
    let mut locked = shared.lock();
    if locked.is_switch_in_doubt {
        locked.write(Durability::Durable, |database| {
            let failures = database.get::<u64>(FAILED_SWITCHES)?.unwrap_or(0);
            database.put(FAILED_SWITCHES, &(failures + 1))
        })?;
        locked.is_switch_in_doubt = false;
    }
    drop(locked);
    let (files, number) = shared.lock().read(|database| {
        require_no_later_device(database)?;
        Ok((database.files()?.clone(), database.number))
    })?;
    files.remove(number + 1)
}
