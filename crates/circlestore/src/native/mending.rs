//! Getting a plain folder going again after some of its pages have failed their checksums.
//!
//! The log has every synced row, so damage to those can be mended by loading them again. Nothing can give back the outbox,
//! the keys or a local table. Damage there stays as it is, and goes on failing by name.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use rusqlite::{Connection, config::DbConfig};

use super::{
    SystemEntropy,
    checksums::{self, sync_mark},
    files::{FolderFiles, connect, connect_with},
    layout::{self, Files},
    rekey::keep_only_database_in_use,
    tenancy::Tenancy,
};
use crate::{
    DatabaseFiles, Result, open_database,
    storage::{Database, Durability, ROWS_DAMAGED, Sql},
};

const BEYOND_MENDING: circlestore_rows::Error =
    circlestore_rows::Error::Damaged("file, beyond what a reload can mend,");

/// Does the work of [`crate::Device::mend`].
pub(super) fn mend(folder: &Path) -> Result<bool> {
    let files = FolderFiles::new(folder);
    if layout::has_page_file(folder)? || !files.has_any()? {
        return Ok(false);
    }
    let has_cut_a_log = cut_damaged_logs(folder, &files)?;
    // A folder that is sound may stay open elsewhere.
    if damaged_tables(&files.path_of(open_database(&files)?.0))?.is_empty() {
        return Ok(has_cut_a_log);
    }
    let _tenancy = Tenancy::sole(folder)?;
    let file = files.path_of(keep_only_database_in_use(&Files::open(folder, None)?)?);
    let tables = damaged_tables(&file)?;
    let mut database = Database::open(overlooking_damage(&file)?.into(), Arc::new(SystemEntropy))?;
    // The rows are hidden before any damaged page gets a new checksum.
    database.write(Durability::Durable, |database| {
        for table in &tables {
            prepare_to_empty(database, table)?;
        }
        database.put(ROWS_DAMAGED, &())
    })?;
    drop(database);
    checksums::stamp_all(&file).map_err(|source| files.failed(source))?;
    Ok(true)
}

/// Gives up the commits that a damaged write-ahead log has from the damage on, or that a lost one had. Returns whether there was such a log.
fn cut_damaged_logs(folder: &Path, files: &FolderFiles) -> Result<bool> {
    let mut has_cut = false;
    for file in files.numbers()?.into_iter().map(|it| files.path_of(it)) {
        let is_damaged = sync_mark::is_log_damaged(&file).map_err(|source| files.failed(source))?;
        if !is_damaged && !sync_mark::is_log_lost(&file, &connect(&file)?)? {
            continue;
        }
        let _tenancy = Tenancy::sole(folder)?;
        let connection = connect(&file)?;
        // Later pages of the log may be in the database already, and need not fit those that are left. Until that is
        // known, closing must not delete the log.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        if has_broken_trees(&connection, None)? {
            return Err(BEYOND_MENDING.into());
        }
        // This commit takes the place of the damaged one.
        connection.pragma_update(None, "synchronous", "FULL")?;
        connection.put(ROWS_DAMAGED, &())?;
        sync_mark::forget(&file).map_err(|source| files.failed(source))?;
        has_cut = true;
    }
    Ok(has_cut)
}

/// The tables that have a damaged page, or an index with one. A free page is never read.
pub(super) fn damaged_tables(file: &Path) -> Result<BTreeSet<String>> {
    let pages = checksums::damaged_pages(file).map_err(|source| crate::Error::Io {
        path: file.into(),
        source,
    })?;
    if pages.is_empty() {
        return Ok(BTreeSet::new());
    }
    let sql =
        "SELECT DISTINCT coalesce(tbl_name, name) FROM dbstat LEFT JOIN sqlite_schema USING (name)
               WHERE pageno IN (SELECT value FROM json_each(?))";
    let pages = serde_json::Value::from(pages).to_string();
    let tables = overlooking_damage(file)?.select(sql, [pages], |row| row.get(0))?;
    Ok(BTreeSet::from_iter(tables))
}

fn overlooking_damage(file: &Path) -> Result<Connection> {
    connect_with(file, checksums::overlook_damage)
}

/// Whether a reload replaces the table's rows. It does so to the synced rows' versions and identities too.
pub(super) fn is_reloaded(table: &str) -> bool {
    let others = ["circlestore_", "sqlite_", "local__", "search__"];
    let versions = ["circlestore__versions", "circlestore__circle_versions"];
    !others.iter().any(|it| table.starts_with(it)) || versions.contains(&table)
}

/// Whether SQLite cannot walk the pages of this table, or of some table.
fn has_broken_trees(connection: &Connection, table: Option<&str>) -> Result<bool> {
    let check = "SELECT 1 FROM pragma_quick_check(?) WHERE quick_check GLOB '[*][*][*]*'";
    Ok(!connection.select(check, [table], |_| Ok(()))?.is_empty())
}

/// Passes if the table is a synced one, and SQLite can still delete its rows.
pub(super) fn prepare_to_empty(database: &Database, table: &str) -> Result<()> {
    if !is_reloaded(table) || has_broken_trees(database.connection(), Some(table))? {
        return Err(BEYOND_MENDING.into());
    }
    // A delete fails where an index lacks its row.
    let reindex = format!("REINDEX \"{}\"", table.replace('"', "\"\""));
    Ok(database.connection().execute_batch(&reindex)?)
}
