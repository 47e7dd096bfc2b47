//! Opening a folder in order to copy its logs elsewhere.

use std::{fs, path::Path};

use rusqlite::{Connection, MAIN_DB, OpenFlags};

use super::{
    Embedded, OpenError,
    folder::{CHUNK_STORE, DATABASE, MOVING, RETIRED, WITNESS},
    in_use::IN_USE,
    operating::RESTRICTIONS,
};
use crate::engine::EngineError;

impl Embedded {
    /// The file in which a backup lists what it holds.
    pub const BACKUP_CONTENTS: &str = "contents";

    /// A relay trims and deletes, so the list would not stay true of a backup that it serves.
    pub(crate) fn cease_to_be_a_backup(&self) {
        let _ = fs::remove_file(self.path().join(Self::BACKUP_CONTENTS));
        let _ = fs::remove_file(self.path().join(IN_USE));
    }

    /// Opens a folder in order to read it. A mistyped path does not pass for a folder with no stores.
    pub fn open_existing(path: &Path) -> Result<Self, OpenError> {
        require_log(path).and_then(|()| Self::open_any(path))
    }

    /// Copies a folder as of one commit into an empty one, and opens that. A relay may be using the
    /// original.
    pub fn open_copy(path: &Path, scratch: &Path) -> Result<Self, OpenError> {
        require_log(path)?;
        require_not_retired(path)?;
        copy(path, scratch).map_err(|error| OpenError::Unusable(path.into(), error))?;
        Self::open_any(scratch).map_err(|mut error| {
            if let OpenError::Truncated { path: file, .. } = &mut error {
                *file = path.join(file.file_name().unwrap_or_default());
            } else if let OpenError::UnknownFormat(folder, _) = &mut error {
                *folder = path.into();
            }
            error
        })
    }

    /// Closes the folder for good, since its stores are now served from elsewhere.
    pub async fn retire(self) -> Result<(), OpenError> {
        self.mark(RETIRED)?;
        self.close().await;
        Ok(())
    }

    /// Keeps relays out of the folder, since its stores are about to be served from elsewhere. It can still be copied.
    pub fn begin_moving(&self) -> Result<(), OpenError> {
        self.mark(MOVING)
    }

    /// Whether [`Self::begin_moving`] has ever been called.
    pub fn is_moving(&self) -> Result<bool, OpenError> {
        (self.path().join(MOVING).try_exists()).map_err(|error| self.unusable(error.into()))
    }

    fn mark(&self, name: &str) -> Result<(), OpenError> {
        (self.0.folder.mark(name)).map_err(|error| self.unusable(error.into()))
    }
}

pub(super) fn require_log(path: &Path) -> Result<(), OpenError> {
    match path.join(DATABASE).try_exists() {
        Ok(true) => Ok(()),
        Ok(false) => Err(OpenError::Empty(path.into())),
        Err(error) => Err(OpenError::Unusable(path.into(), error.into())),
    }
}

pub(super) fn require_not_retired(path: &Path) -> Result<(), OpenError> {
    match path.join(RETIRED).exists() {
        true => Err(OpenError::Retired(path.into())),
        false => Ok(()),
    }
}

fn copy(from: &Path, to: &Path) -> Result<(), EngineError> {
    // The witness and the snapshots go first, so that none is ahead of the copied log.
    fs::create_dir_all(to.join("snapshots"))?;
    for name in [WITNESS, RESTRICTIONS] {
        if from.join(name).try_exists()? {
            fs::copy(from.join(name), to.join(name))?;
        }
    }
    for snapshot in fs::read_dir(from.join("snapshots"))? {
        let snapshot = snapshot?;
        if snapshot.file_name() != "draft" {
            fs::copy(
                snapshot.path(),
                to.join("snapshots").join(snapshot.file_name()),
            )?;
        }
    }
    // The chunk store is as of an instant after the log, so it has the chunks and the trim points
    // that the log relies on.
    for (name, original) in [
        (DATABASE, hold(&from.join(DATABASE))?),
        (CHUNK_STORE, hold(&from.join(CHUNK_STORE))?),
    ] {
        original.backup(MAIN_DB, to.join(name), None::<fn(_)>)?;
    }
    Ok(())
}

/// A connection that goes on seeing a file as it is now.
fn hold(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    connection.execute_batch("BEGIN")?;
    connection.query_one("SELECT count(*) FROM sqlite_schema", [], |_| Ok(()))?;
    Ok(connection)
}
