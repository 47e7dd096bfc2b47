//! What a purge or a drop leaves behind, and wiping it out.
//!
//! The purge itself only hides rows, and is quick. In the same transaction it notes which tables
//! are to be scrubbed. That follows one table to a transaction, and the WAL goes last, so a crash
//! at any point only puts the rest off. In files that overwrite nothing, [a merge](super::merges)
//! goes last instead.
//!
//! Large tables are left for a staging copy, since writing one again would hold up the app. Every staging copy scrubs what was
//! owed when it was made.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, DeviceId, PublicKeys, codec::encode};
use rusqlite::Connection;

use super::{
    Database, Durability, LockedDatabase, Seed, Settings, SharedDatabase, Sql, file_store, merges,
    parsed, sent_writes, staging,
};
use crate::{Error, Result};

pub(super) const OWED: &str = "tables to scrub";
/// Stands among them for the pages that no table has. It sorts first, and so is done last.
const FREE_PAGES: &str = "";

/// The library's tables that can hold a circle's values or keys, or the names of a store's users.
const OWN: [&str; 14] = [
    "__handovers",
    "__files",
    "__sent_writes",
    "__held_over",
    "__queue",
    "__undo_pieces",
    "__finished",
    "__keys",
    "__held",
    "__transfers",
    "__chunks",
    "__tails",
    "_circles",
    "_users",
];

/// How far [`wipe_traces`] has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wiped {
    /// At most a merge is left.
    All,
    /// A reader or a failure was in the way.
    NotYet,
    /// The rest is for a staging copy.
    AllButLargeTables,
}

/// Tells how many synced rows may be written again in place.
pub(crate) type RowLimit = dyn Fn(&Database) -> Result<u64> + Send;

/// Follows a purge, in its transaction.
pub(crate) fn note_purge(
    database: &mut Database,
    device: DeviceId,
    audience: Audience,
) -> Result<()> {
    forget_own_content(database, device, audience)?;
    database.rows.hide_from_feeds(audience)?;
    file_store::purging::note_purge(database, audience)?;
    owe_scrubbing(database, database.rows.tables_to_scrub(audience))
}

/// Replaces the device's seed with its public keys. With the seed, any wrap that was ever made
/// for it would open.
pub(crate) fn erase_seed(database: &mut Database, keys: PublicKeys) -> Result<()> {
    let settings = database.settings()?.ok_or(Error::NotJoined)?;
    database.put_settings(&Settings {
        seed: Seed::Erased(keys),
        enrolment: None,
        ..settings
    })?;
    owe_scrubbing(database, vec!["circlestore__meta".into()])
}

/// Follows any step of syncing, in its transaction. Returns whether that has passed a migration's
/// drop, and so has left something to scrub.
pub(crate) fn note_drops(database: &mut Database) -> Result<bool> {
    let tables = database.rows.take_erased_tables();
    if tables.is_empty() {
        Ok(false)
    } else {
        note_drop(database, tables).map(|()| true)
    }
}

/// Follows a drop, of which these synced tables still have traces.
pub(crate) fn note_drop(database: &mut Database, tables: Vec<String>) -> Result<()> {
    sent_writes::erase(database, Audience::Store)?;
    file_store::purging::note_drop(database)?;
    owe_scrubbing(database, tables)
}

/// Follows a step of syncing that has left something to scrub in the library's own tables.
///
/// The `outlived` circles, which need no purge or have had it, have only now lost a key, or a queued
/// write with its content and the values that it had read.
pub(crate) fn note_leftovers(
    database: &mut Database,
    device: DeviceId,
    outlived: &BTreeSet<Audience>,
) -> Result<()> {
    outlived
        .iter()
        .try_for_each(|audience| forget_own_content(database, device, *audience))?;
    owe_scrubbing(database, Vec::new())
}

/// Notes that the library's own tables, and `more`, are to be scrubbed.
pub(crate) fn owe_scrubbing(database: &mut Database, more: Vec<String>) -> Result<()> {
    owe(database, [more, vec![FREE_PAGES.into()]].concat())
}

/// Follows a scrub in the staging copy. If that shares its pages with the database that it
/// replaces, removing that one wipes nothing.
pub(crate) fn note_scrub_in_staging_copy(database: &mut Database) -> Result<()> {
    if database.is_append_only() {
        owe(database, Vec::new())?;
    }
    Ok(())
}

/// Part of a switch. The copy has scrubbed all that was owed, but for these tables.
pub(super) fn owe_only(database: &mut Database, tables: BTreeSet<String>) -> Result<()> {
    if owes_tables(database)? {
        database.put(OWED, &BTreeSet::<String>::new())?;
    }
    if tables.is_empty() {
        return Ok(());
    }
    owe_scrubbing(database, tables.into_iter().collect())
}

/// Those of the `owed` tables that are left for a staging copy.
fn large_tables(database: &Database, owed: &[String], most_rows: &RowLimit) -> Result<Vec<String>> {
    let synced = database.rows.synced_tables_to_scrub(Audience::Store);
    let mut synced = Vec::from_iter(synced.into_iter().filter(|it| owed.contains(it)));
    // A revoked device is about to stop syncing.
    if synced.is_empty() || database.progress.revoked {
        return Ok(Vec::new());
    }
    let limit = most_rows(database)?;
    if limit == u64::MAX || database.rows.cost_of_scrubbing(&synced, limit + 1)? <= limit {
        return Ok(Vec::new());
    }
    synced.push(FREE_PAGES.into());
    Ok(synced)
}

/// Whether any table is waiting to be scrubbed.
pub(crate) fn owes_tables(database: &Database) -> Result<bool> {
    Ok(!tables_owed(database.connection())?.is_empty())
}

pub(crate) fn tables_owed(connection: &Connection) -> Result<BTreeSet<String>> {
    Ok(connection.get(OWED)?.unwrap_or_default())
}

fn owe(database: &mut Database, more: Vec<String>) -> Result<()> {
    let mut tables = BTreeSet::from_iter(more);
    tables.extend(OWN.map(|name| format!("circlestore{name}")));
    staging::note_scrub(database.connection(), &tables)?;
    tables.extend(tables_owed(database.connection())?);
    database.put(OWED, &tables)
}

/// Takes what they said of the audience out of the outbox's finished items. A rejected one
/// keeps it until it is dismissed, because it is in no log, and so does one that has lost with a move. A write loses its
/// other parts too: if it was a move, they hold the audience's rows.
fn forget_own_content(database: &Database, device: DeviceId, audience: Audience) -> Result<()> {
    sent_writes::erase(database, audience)?;
    super::handovers::forget_audience(database, audience)?;
    let created = database.select(
        "SELECT id FROM circlestore__finished WHERE kind = 'create'",
        [],
        |row| parsed(row, 0),
    )?;
    let device = database.progress.identity.first_id(device);
    let creation = created
        .into_iter()
        .find(|id| audience == CircleId::created_by(device, *id).into());
    let sql = "UPDATE circlestore__finished SET content = iif(kind <> 'write', '{}', '[]')
               WHERE state <> 'rejected' AND (?1 = 'store' OR instr(content, ?1) OR id = ?2)
                 AND NOT EXISTS (SELECT 1 FROM circlestore__meta WHERE name = ?3 || circlestore__finished.id)";
    database
        .run(
            sql,
            (
                audience.to_string(),
                creation.map(|id| id.to_string()),
                super::retries::IN_NO_CONFLICT,
            ),
        )
        .map(drop)
}

/// Scrubs one of the tables that are owed, and no longer owes it.
fn scrub(database: &mut LockedDatabase, table: &str) -> Result<()> {
    database.write(Durability::Recomputable, |database| {
        match table {
            FREE_PAGES => zero_free_pages(database.connection())?,
            table => database.rows.scrub(table)?,
        }
        let mut tables = tables_owed(database.connection())?;
        tables.remove(table);
        if tables.is_empty() {
            merges::count_scrub(database.connection())?;
        }
        database.put(OWED, &tables)
    })
}

/// A page that was taken from the free list goes back to it as it is when a savepoint is rolled
/// back, with the rows that were put on it. So each free page is used once more, and then freed
/// in the way that zeroes it.
pub(crate) fn zero_free_pages(connection: &Connection) -> Result<()> {
    let sql =
        "INSERT INTO circlestore__tails SELECT '', '', x'', zeroblob(min(freelist_count, 256) * page_size * 7 / 8)
               FROM pragma_freelist_count, pragma_page_size WHERE freelist_count > 0";
    while connection.run(sql, [])? > 0 {}
    connection
        .run("DELETE FROM circlestore__tails WHERE audience = ''", [])
        .map(drop)
}

/// A reader in another process can need the old pages. The WAL then stays owed.
fn empty_wal(database: &mut LockedDatabase, wait_for_log: impl Fn()) -> Result<()> {
    let checkpoint = |database: &Database, mode: &str| -> Result<bool> {
        let is_whole = |row: &rusqlite::Row<'_>| {
            Ok(row.get::<_, i64>(0)? == 0 && row.get::<_, i64>(1)? == row.get::<_, i64>(2)?)
        };
        Ok(database.select(&format!("PRAGMA wal_checkpoint({mode})"), [], is_whole)? == [true])
    };
    // Only the second waits, for a writer or for readers of the latest commit.
    let is_empty = database.patiently(|database| {
        wait_for_log();
        Ok(checkpoint(database, "PASSIVE")? && checkpoint(database, "TRUNCATE")?)
    })?;
    if !is_empty {
        return Ok(());
    }
    database.write(Durability::Recomputable, forget_old_versions_owed)
}

/// Whether every table has been scrubbed, and only the old versions of their pages are left.
pub(super) fn owes_only_old_versions(connection: &Connection) -> Result<bool> {
    Ok(connection
        .get::<Vec<String>>(OWED)?
        .is_some_and(|it| it.is_empty()))
}

/// Whether only a reader keeps what a purge has erased in the WAL.
#[cfg(feature = "native")]
pub(crate) fn waits_for_a_reader(database: &Database) -> Result<bool> {
    Ok(!database.is_append_only() && owes_only_old_versions(database.connection())?)
}

pub(super) fn forget_old_versions_owed(database: &mut Database) -> Result<()> {
    let sql = "DELETE FROM circlestore__meta WHERE name = ? AND value = ?";
    database
        .run(sql, (OWED, encode(&Vec::<String>::new())))
        .map(drop)
}

/// Does what purges have left owing, as far as `most_rows` allows. A step
/// that fails holds up no other. It is left for the next call, and the first such error is returned.
///
/// `wait_for_log` returns once no other thread is moving the write-ahead log into the file.
pub(crate) fn wipe_traces(
    shared: &SharedDatabase,
    most_rows: &RowLimit,
    wait_for_log: impl Fn(),
) -> Result<Wiped> {
    let (mut outcome, mut failed) = (staging::remove_unused_files(shared), BTreeSet::new());
    // This comes first, since it makes room for the rest.
    outcome = outcome.and(file_store::room::free_erased(shared, &wait_for_log));
    // Weighing the tables counts their rows, so it is done again only if more have come to be owed.
    let (mut weighed, mut large) = (Vec::new(), Vec::new());
    loop {
        let mut database = shared.lock();
        wait_for_log();
        let Some(tables) = database.get::<Vec<String>>(OWED)? else {
            break;
        };
        if !tables.iter().all(|it| weighed.contains(it)) {
            large = large_tables(&database, &tables, most_rows)?;
            weighed.clone_from(&tables);
        }
        large.retain(|it| tables.contains(it));
        let is_due = |it: &String| !failed.contains(it) && !large.contains(it);
        if let Some(table) = tables.into_iter().rfind(is_due) {
            if let Err(error) = scrub(&mut database, &table) {
                outcome = outcome.and(Err(error));
                failed.insert(table);
            }
        } else if !large.is_empty() {
            return outcome.map(|()| Wiped::AllButLargeTables);
        } else if database.is_append_only() {
            break;
        } else {
            outcome.and(empty_wal(&mut database, &wait_for_log))?;
            let is_done = database.get::<Vec<String>>(OWED)?.is_none();
            return Ok(if is_done { Wiped::All } else { Wiped::NotYet });
        }
    }
    outcome?;
    merges::merge_if_revoked(shared).map(|()| Wiped::All)
}
