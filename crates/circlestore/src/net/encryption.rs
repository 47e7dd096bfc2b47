//! Encryption at rest. SQLCipher encrypts and authenticates each page of the database and of its WAL. Nothing else
//! in the folder has content, and temporary tables and sorts stay in memory.

use std::{
    fs::{File, OpenOptions},
    io::{self, Read},
    path::Path,
    str::FromStr,
};

use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use rusqlite::{Connection, ErrorCode};

use super::folder::{DATABASE, Tenancy, create_private};
use crate::{Device, Error, KeyProblem, Result};

/// The copy under the new key, until it takes the database's place.
const REKEYED: &str = "circlestore.db.rekeyed";

/// The key to a device's folder: 32 random bytes, which the app keeps in the platform's keystore. It is used as it
/// is, so a password will not do.
#[derive(Clone, PartialEq, Eq)]
pub struct FolderKey([u8; 32]);

impl FolderKey {
    /// SQLCipher's spelling of a key that needs no stretching.
    fn raw(&self) -> String {
        format!("x'{}'", HEXLOWER.encode(&self.0))
    }
}

impl From<[u8; 32]> for FolderKey {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }
}

/// From 64 hexadecimal digits.
impl FromStr for FolderKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok();
        bytes.and_then(|bytes| bytes.try_into().ok()).map(Self).ok_or(KeyProblem::Malformed.into())
    }
}

impl std::fmt::Debug for FolderKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("FolderKey(..)")
    }
}

/// Opens the database and reads its first page, which only the right key can.
pub(super) fn unlock(file: &Path, key: Option<&FolderKey>) -> Result<Connection> {
    let open = |key: Option<&FolderKey>| {
        let connection = super::folder::connect(file)?;
        // SQLCipher would otherwise write to stderr about each page that it cannot read.
        connection.execute_batch("PRAGMA cipher_log_level = NONE")?;
        key.map_or(Ok(()), |key| connection.pragma_update(None, "key", key.raw()))?;
        connection.execute_batch("PRAGMA temp_store = MEMORY; PRAGMA user_version").map(|()| connection)
    };
    open(key).map_err(|error| match (error.sqlite_error_code(), key) {
        (Some(ErrorCode::NotADatabase), None) => KeyProblem::Missing.into(),
        (Some(ErrorCode::NotADatabase), Some(_)) if open(None).is_ok() => KeyProblem::NotEncrypted.into(),
        (Some(ErrorCode::NotADatabase), Some(_)) => KeyProblem::Wrong.into(),
        _ => error.into(),
    })
}

impl Device {
    /// Encrypts a folder, changes its key, or with no new key decrypts it. Nothing may have the folder open.
    ///
    /// It writes a copy and renames that, so it needs as much space again, and after a crash exactly one of the two
    /// keys opens the folder.
    pub fn change_key(path: &Path, old: Option<&FolderKey>, new: Option<&FolderKey>) -> Result<()> {
        let (file, copy) = (path.join(DATABASE), path.join(REKEYED));
        let failed = |source| Error::Io { path: path.into(), source };
        if !file.exists() {
            return Err(Error::NoDevice(path.into()));
        }
        let tenancy = Tenancy::sole(path)?;
        let connection = unlock(&file, old)?;
        create_private(&copy).and_then(|copy| copy.set_len(0)).map_err(failed)?;
        if let Err(error) = write_copy(connection, &copy, new) {
            let _ = std::fs::remove_file(&copy);
            return Err(error);
        }
        replace(&file, &copy, &tenancy).map_err(failed)
    }
}

fn write_copy(connection: Connection, copy: &Path, key: Option<&FolderKey>) -> Result<()> {
    // A WAL that outlived its database would be played into the new one.
    connection.execute_batch("PRAGMA journal_mode = DELETE; PRAGMA foreign_keys = OFF")?;
    let format: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let (name, key) = (copy.as_os_str().as_encoded_bytes(), key.map(FolderKey::raw).unwrap_or_default());
    connection.execute("ATTACH CAST(? AS TEXT) AS rekeyed KEY ?", (name, key))?;
    connection.execute_batch("PRAGMA rekeyed.journal_mode = OFF; SELECT sqlcipher_export('rekeyed')")?;
    connection.pragma_update(Some("rekeyed"), "user_version", format)?;
    Ok(connection.close().map_err(|(_, error)| error)?)
}

/// Afterwards it overwrites the old file, which is as much as a program can do about what a disk remembers.
fn replace(file: &Path, copy: &Path, tenancy: &Tenancy) -> io::Result<()> {
    let mut old = OpenOptions::new().write(true).open(file)?;
    File::open(copy)?.sync_all()?;
    std::fs::rename(copy, file)?;
    tenancy.sync()?;
    let size = old.metadata()?.len();
    // The key has changed, whether or not this works.
    let _ = io::copy(&mut io::repeat(0).take(size), &mut old).and_then(|_| old.sync_all());
    Ok(())
}
