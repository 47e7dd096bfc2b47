//! Giving checksums to a database that has none: one from before format 9, one that was made with a key, or another SQLite's copy.
//!
//! The room for them can be reserved only in a new file. `VACUUM INTO` writes one, and unlike `VACUUM` it keeps every rowid.
//! The rename is the one step that counts. A database that cannot be converted now, for want of room or because another
//! process has it open, is used as it is, and the next opening tries again.

use std::{fs, path::Path, sync::Arc};

use super::{lacks_checksums, reserve, stamp_all};
use crate::{
    Device, Error, Result,
    native::{
        SystemEntropy,
        files::{FolderFiles, connect_with, set_journal_mode},
        folder::create_private,
        layout::{self, CHECKSUMMED, Files},
        mending,
        rekey::keep_only_database_in_use,
        spare_room,
        tenancy::Tenancy,
    },
    storage::{Durability, ROWS_DAMAGED, Sql, staging},
};

/// Converts a plain folder that nobody has open.
pub(in crate::native) fn add_if_alone(folder: &Path) {
    let add = || {
        let _tenancy = Tenancy::sole_at_once(folder)?;
        add_to_database(
            folder,
            keep_only_database_in_use(&Files::open(folder, None)?)?,
        )
    };
    if let Err(error) = add() {
        tracing::warn!(%error, "the database goes on without checksums for now");
    }
}

/// The caller has the folder to itself.
pub(in crate::native) fn add_to_database(folder: &Path, number: u64) -> Result<()> {
    let files = FolderFiles::new(folder);
    let failed = |source| files.failed(source);
    let (file, copy) = (files.path_of(number), folder.join(CHECKSUMMED));
    layout::remove_unfinished_copies(folder).map_err(failed)?;
    let size = fs::metadata(&file).map_err(failed)?.len();
    if spare_room::free_bytes(folder).is_some_and(|it| it < size + size / 8) {
        return Err(failed(std::io::ErrorKind::StorageFull.into()));
    }
    // Copying a table takes the functions that its definition calls, which a device's connection has.
    let connection = connect_with(&file, reserve)?;
    let device = Device::open_in(connection, Arc::new(SystemEntropy))?;
    if !lacks_checksums(device.lock().connection()) {
        return Ok(());
    }
    hide_damaged_rows(&device)?;
    let switch = || {
        let database = device.lock();
        let connection = database.connection();
        // This moves the write-ahead log into the file, and deletes it. It must never meet the new file.
        if set_journal_mode(connection, "DELETE")? != "delete" {
            return Err(Error::FolderInUse(folder.into()));
        }
        create_private(&copy).map_err(failed)?;
        let name = rusqlite::types::ValueRef::Text(copy.as_os_str().as_encoded_bytes());
        connection.execute(
            "VACUUM INTO ?",
            [rusqlite::types::ToSqlOutput::Borrowed(name)],
        )?;
        // The first page says that there are stamps, and SQLite writes that one last.
        stamp_all(&copy).map_err(failed)?;
        layout::sync_names(folder).map_err(failed)?;
        fs::rename(&copy, &file).map_err(failed)
    };
    switch().inspect_err(|_| drop(layout::remove_unfinished_copies(folder)))?;
    tracing::info!("gave the database checksums");
    layout::sync_names(folder).map_err(failed)
}

/// The new checksums would vouch for whatever the pages hold. So the synced rows are first compared with their digests and
/// their indexes. An older file has nothing to compare its other values with.
fn hide_damaged_rows(device: &Device) -> Result<()> {
    let has_wrong_rows = !device.damaged_audiences()?.is_empty();
    device.lock().write(Durability::Durable, |database| {
        let mut is_damaged = has_wrong_rows;
        for table in staging::table_names(database.connection())? {
            if mending::is_reloaded(&table) && !database.rows_mut().is_table_sound(&table)? {
                mending::prepare_to_empty(database, &table)?;
                is_damaged = true;
            }
        }
        match is_damaged {
            true => database.put(ROWS_DAMAGED, &()),
            false => Ok(()),
        }
    })
}
