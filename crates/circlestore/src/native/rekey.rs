//! Changing the key of a folder.
//!
//! One step decides each change: a rename, or the removal of the page file. The new file is opened and
//! read before that step, and the old one is wiped only after it.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, BufWriter},
    path::Path,
};

use circlestore_pages::NativeDisk;
use rusqlite::Connection;

use super::{
    checksums,
    files::{connect, set_journal_mode},
    folder::create_private,
    layout::{self, DECRYPTED, ENCRYPTED, Files, PAGE_FILE},
    mending,
    tenancy::Tenancy,
};
use crate::{
    DatabaseFiles, Error, FolderKey, Result, database_name,
    encryption::{EncryptedFiles, Settings},
    open_database,
    storage::in_use::holds_device,
};

/// How often the steps after the deciding one are tried.
const TRIES_TO_FINISH: usize = 3;

/// A load that had a staging copy makes a new one.
pub(super) fn keep_only_database_in_use(files: &Files) -> Result<u64> {
    let files = files.shared();
    let (number, connection) = open_database(&*files)?;
    crate::storage::old_copy::forget(&connection)?;
    drop(connection);
    for other in files.numbers()?.into_iter().filter(|it| *it != number) {
        files.remove(other)?;
    }
    Ok(number)
}

fn encrypt(folder: &Path, number: u64, key: &FolderKey) -> Result<()> {
    let failed = |source| failed(folder, source);
    let (file, copy) = (folder.join(database_name(number)), folder.join(ENCRYPTED));
    let original = connect(&file)?;
    // This moves the write-ahead log into the file, and deletes it.
    if set_journal_mode(&original, "DELETE")? != "delete" {
        return Err(Error::FolderInUse(folder.into()));
    }
    // The page file would take a damaged page for a sound one.
    if !mending::damaged_tables(&file)?.is_empty() {
        return Err(circlestore_rows::Error::Damaged("file").into());
    }
    layout::remove_unfinished_copies(folder).map_err(failed)?;
    let switch = || {
        layout::note_change_of_key(folder).map_err(failed)?;
        let (disk, plain) = (NativeDisk::new(&copy), File::open(&file).map_err(failed)?);
        let files = EncryptedFiles::import(disk, folder, key, Settings::default(), plain)?;
        files.check_copy(0)?;
        require_same_device(&original, &open_database(&files)?.1)?;
        fs::rename(&copy, folder.join(PAGE_FILE)).map_err(failed)
    };
    switch().inspect_err(|_| drop(layout::remove_unfinished_copies(folder)))?;
    drop(original);
    finish(|| layout::wipe_plain_files(folder))
}

fn decrypt(folder: &Path, number: u64, files: &EncryptedFiles) -> Result<()> {
    let failed = |source| failed(folder, source);
    let (copy, page_file) = (folder.join(DECRYPTED), folder.join(PAGE_FILE));
    let old = OpenOptions::new()
        .write(true)
        .open(&page_file)
        .map_err(failed)?;
    // An old write-ahead log would be played into the new database.
    layout::wipe_plain_files(folder).map_err(failed)?;
    let prepare = || {
        layout::note_change_of_key(folder).map_err(failed)?;
        let plain = create_private(&copy).map_err(failed)?;
        files.export(number, BufWriter::new(&plain))?;
        // A page file does not keep up the checksums of a database that was once plain.
        checksums::stamp_all(&copy).map_err(failed)?;
        require_same_device(&open_database(files)?.1, &connect(&copy)?)?;
        fs::rename(&copy, folder.join(database_name(number))).map_err(failed)?;
        layout::sync_names(folder).map_err(failed)
    };
    prepare().inspect_err(|_| drop(layout::wipe_plain_files(folder)))?;
    fs::remove_file(&page_file).map_err(failed)?;
    finish(|| layout::sync_names(folder))?;
    layout::overwrite(&old, 0);
    finish(|| layout::remove_unfinished_copies(folder))?;
    // If this fails, the next opening tries again.
    let _ = checksums::add_to_database(folder, number);
    Ok(())
}

fn require_same_device(original: &Connection, copy: &Connection) -> Result<()> {
    if holds_device(original)? == holds_device(copy)? {
        Ok(())
    } else {
        Err(circlestore_rows::Error::Damaged("copy under the new key").into())
    }
}

/// Runs a step that follows the deciding one. An ordinary error from it would tell the caller that the
/// old key is still the right one.
fn finish(step: impl Fn() -> io::Result<()>) -> Result<()> {
    let outcome = (1..TRIES_TO_FINISH).fold(step(), |outcome, _| outcome.or_else(|_| step()));
    outcome.map_err(Error::KeyChangeUnfinished)
}

fn failed(folder: &Path, source: io::Error) -> Error {
    Error::Io {
        path: folder.into(),
        source,
    }
}

/// Does the work of [`Device::change_key`].
pub(super) fn change_key(
    path: &Path,
    old: Option<&FolderKey>,
    new: Option<&FolderKey>,
) -> Result<()> {
    if !layout::has_device(path)? {
        return Err(Error::NoDevice(path.into()));
    }
    let _tenancy = Tenancy::sole(path)?;
    let number = keep_only_database_in_use(&Files::open(path, old)?)?;
    match (old, new) {
        // This may be the second try after a decryption that was left unfinished.
        (None, None) => finish(|| layout::sync_names(path)),
        (None, Some(new)) => encrypt(path, number, new),
        (Some(old), Some(new)) => layout::open_page_file(path, old)?.change_key(new),
        (Some(old), None) => decrypt(path, number, &layout::open_page_file(path, old)?),
    }
}
