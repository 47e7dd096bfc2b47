//! Getting a plain folder going again after some of its pages have failed their checksums.
//!
//! The log has every synced row, so damage to those can be mended by loading them again. Nothing can give back the outbox,
//! the keys or a local table. Damage there stays as it is, and goes on failing by name.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use rusqlite::Connection;

use super::{
    SystemEntropy, checksums,
    files::{FolderFiles, connect_with},
    layout::{self, Files},
    rekey::keep_only_database_in_use,
    tenancy::Tenancy,
};
use crate::{
    Result, open_database,
    storage::{Database, Durability, ROWS_DAMAGED, Sql},
};

/// Does the work of [`crate::Device::mend`].
pub(super) fn mend(folder: &Path) -> Result<bool> {
    let files = FolderFiles::new(folder);
    if layout::has_page_file(folder)? || !files.has_any()? {
        return Ok(false);
    }
    // A folder that is sound may stay open elsewhere.
    if damaged_tables(&files.path_of(open_database(&files)?.0))?.is_empty() {
        return Ok(false);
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

/// Passes if the table is a synced one, and SQLite can still delete its rows.
fn prepare_to_empty(database: &Database, table: &str) -> Result<()> {
    let is_synced = !["circlestore_", "sqlite_", "local__", "search__"]
        .iter()
        .any(|it| table.starts_with(it));
    // A reload replaces the rows' versions and identities with them.
    let is_synced = is_synced || table == "circlestore__versions";
    let check = "SELECT 1 FROM pragma_quick_check(?) WHERE quick_check GLOB '[*][*][*]*'";
    if !is_synced || !database.select(check, [table], |_| Ok(()))?.is_empty() {
        return Err(
            circlestore_rows::Error::Damaged("file, beyond what a reload can mend,").into(),
        );
    }
    // A delete fails where an index lacks its row.
    let reindex = format!("REINDEX \"{}\"", table.replace('"', "\"\""));
    Ok(database.connection().execute_batch(&reindex)?)
}
