//! Which files hold a folder's databases.
//!
//! A folder with a key has one page file, and one without has ordinary SQLite files. While the page
//! file exists it is the one that counts. So creating it or deleting it is the single step by which
//! a folder is encrypted or decrypted, and what a crash leaves of the other kind is only wiped.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use circlestore_pages::NativeDisk;

use super::{files::FolderFiles, folder::create_private};
use crate::{
    DatabaseFiles, Error, FolderKey, KeyProblem, Result, database_name, database_number,
    encryption::{EncryptedFiles, Settings},
    open_database,
    storage::{FORMAT, in_use::holds_device},
};

pub(super) const PAGE_FILE: &str = "circlestore.db.pages";
const UNFINISHED_PAGE_FILE: &str = "circlestore.db.pages-next";
/// A plain copy of the page file, until it is whole.
pub(super) const DECRYPTED: &str = "circlestore.db.rekeyed";
/// A page file that is made from the plain database, until it has been read back. Its locks have
/// longer names.
pub(super) const ENCRYPTED: &str = "circlestore.db.encrypted";
/// A copy of the plain database with checksums, until it is whole. Its journal has a longer name.
pub(super) const CHECKSUMMED: &str = "circlestore.db.checksummed";
/// Says that the plain files beside a page file are the doing of a change of key.
const CHANGING_KEY: &str = "circlestore.db.rekeying";

pub(super) enum Files {
    Plain(Arc<FolderFiles>),
    Encrypted(Arc<EncryptedFiles>),
}

impl Files {
    /// Creates them in an empty folder. The caller keeps changes of key out.
    pub fn open(folder: &Path, key: Option<&FolderKey>) -> Result<Self> {
        let plain = FolderFiles::new(folder);
        let failed = |source| Error::Io {
            path: folder.into(),
            source,
        };
        match (key, has_page_file(folder)?) {
            (None, true) => Err(KeyProblem::Missing.into()),
            (Some(_), false) if plain.has_any()? => Err(match open_database(&plain) {
                // Earlier versions encrypted the files of this name with SQLCipher.
                Err(error) if error.name() == "DatabaseDamaged" => Error::OlderFormat(FORMAT),
                Ok(_) | Err(_) => KeyProblem::NotEncrypted.into(),
            }),
            (Some(key), _) => {
                let files = open_page_file(folder, key)?;
                let has_leftovers = plain_files(folder).is_ok_and(|it| !it.is_empty());
                if has_leftovers && holds_device(&open_database(&files)?.1)? {
                    require_only_leftovers(folder, &plain)?;
                    // They are tried again at the next opening.
                    let _ = wipe_plain_files(folder);
                }
                Ok(Self::Encrypted(files.into()))
            }
            (None, false) => {
                if !plain.has_any()? {
                    create_private(&plain.path_of(0))
                        .and_then(|_| sync_names(folder))
                        .map_err(failed)?;
                }
                Ok(Self::Plain(plain.into()))
            }
        }
    }

    pub fn shared(&self) -> Arc<dyn DatabaseFiles> {
        match self {
            Self::Plain(files) => files.clone(),
            Self::Encrypted(files) => files.clone(),
        }
    }

    /// Waits until nothing of this handle's is moving a write-ahead log.
    pub fn wait_for_logs(&self) {
        match self {
            Self::Plain(files) => files.wait_for_logs(),
            Self::Encrypted(_) => {}
        }
    }
}

pub(super) fn has_device(folder: &Path) -> Result<bool> {
    Ok(has_page_file(folder)? || FolderFiles::new(folder).has_any()?)
}

/// A page file gets its name only once it is whole, so an empty one is another program's doing.
pub(super) fn has_page_file(folder: &Path) -> Result<bool> {
    let found = if_found(fs::metadata(folder.join(PAGE_FILE))).map_err(|source| Error::Io {
        path: folder.into(),
        source,
    })?;
    Ok(found.is_some_and(|it| it.len() > 0))
}

/// Comes before a change of key gives a folder both kinds of file.
pub(super) fn note_change_of_key(folder: &Path) -> io::Result<()> {
    create_private(&folder.join(CHANGING_KEY)).and_then(|_| sync_names(folder))
}

/// Passes if the plain files beside a page file may be wiped. One of the two may instead be a backup
/// that has been copied into the folder.
fn require_only_leftovers(folder: &Path, plain: &FolderFiles) -> Result<()> {
    let is_noted = folder.join(CHANGING_KEY).try_exists();
    if is_noted.map_err(|source| plain.failed(source))? {
        return Ok(());
    }
    for number in plain.numbers()? {
        let opened = plain.open(number);
        match opened.and_then(|it| it.as_ref().map_or(Ok(false), holds_device)) {
            Ok(true) => {
                return Err(Error::TwoDatabases([
                    PAGE_FILE.into(),
                    database_name(number),
                ]));
            }
            Err(error) if error.name() != "DatabaseDamaged" => return Err(error),
            Ok(false) | Err(_) => {}
        }
    }
    Ok(())
}

/// Tells a file that is absent from a file system that fails.
pub(super) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    let absent = [io::ErrorKind::NotFound, io::ErrorKind::NotADirectory];
    match result {
        Err(error) if absent.contains(&error.kind()) => Ok(None),
        other => other.map(Some),
    }
}

/// If there is none, an empty one is made.
pub(super) fn open_page_file(folder: &Path, key: &FolderKey) -> Result<EncryptedFiles> {
    let disk = NativeDisk::new(folder.join(PAGE_FILE));
    EncryptedFiles::open(disk, folder, key, Settings::default())
}

/// Wipes what a change of key has left in a plain folder.
pub(super) fn remove_unfinished_copies(folder: &Path) -> io::Result<()> {
    let is_left = |name: &str| is_unfinished_copy(name) || name == UNFINISHED_PAGE_FILE;
    files_named(folder, is_left)?
        .iter()
        .try_for_each(|it| wipe(it))
}

/// Wipes what a change of key has left in an encrypted folder.
pub(super) fn wipe_plain_files(folder: &Path) -> io::Result<()> {
    let mut files = plain_files(folder)?;
    files.sort_by_key(|it| it.ends_with(CHANGING_KEY));
    if !files.is_empty() {
        // A power cut must not take the page file away afterwards.
        sync_names(folder)?;
    }
    files.iter().try_for_each(|it| wipe(it))
}

fn plain_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    files_named(folder, |name| {
        let database = name.split_once('-').map_or(name, |(database, _)| database);
        let belongs_to_it =
            ["", "-wal", "-shm", "-journal", "-synced", "-used"].contains(&&name[database.len()..]);
        is_unfinished_copy(name) || (belongs_to_it && database_number(database).is_some())
    })
}

fn is_unfinished_copy(name: &str) -> bool {
    [DECRYPTED, CHANGING_KEY].contains(&name)
        || [ENCRYPTED, CHECKSUMMED]
            .iter()
            .any(|it| name.starts_with(it))
}

fn files_named(folder: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if is_wanted(&entry.file_name().to_string_lossy()) {
            files.push(entry.path());
        }
    }
    Ok(files)
}

/// Overwrites a file, if it exists, and deletes it.
fn wipe(path: &Path) -> io::Result<()> {
    let wiped = OpenOptions::new().write(true).open(path).and_then(|file| {
        overwrite(&file, 1);
        fs::remove_file(path)
    });
    if_found(wiped).map(drop)
}

/// This is as much as a program can do about what a disk remembers, and a full disk may refuse it.
///
/// A file that has more names than its `own_names` in the folder is also someone's backup, and is left
/// as any other copy would be.
pub(super) fn overwrite(mut file: &File, own_names: u64) {
    let metadata = file.metadata().ok().filter(|it| it.nlink() <= own_names);
    let size = metadata.map_or(0, |it| it.len());
    let _ = io::copy(&mut io::repeat(0).take(size), &mut file).and_then(|_| file.sync_all());
}

pub(super) fn sync_names(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Whether a file of this name is a database, the page file, or what belongs to one of them.
pub(super) fn is_own_name(name: &str) -> bool {
    let (file, suffix) = name.split_once('-').unwrap_or((name, ""));
    match file {
        PAGE_FILE if suffix.starts_with("lost-") => true,
        PAGE_FILE | ENCRYPTED => matches!(
            suffix,
            "" | "next" | "merge.lock" | "even.lock" | "odd.lock" | "second.lock" | "append.lock"
        ),
        _ => {
            ([DECRYPTED, CHECKSUMMED, CHANGING_KEY].contains(&file)
                || database_number(file).is_some())
                && matches!(suffix, "" | "wal" | "shm" | "journal" | "synced" | "used")
        }
    }
}
