//! Telling the folder that a relay last served from a copy of it, which may be old.
//!
//! Each start creates an empty file, and writes the time of its creation into a second one. A copy has
//! the same content and another time. A snapshot of the whole file system keeps both, and goes unnoticed.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    time::UNIX_EPOCH,
};

use super::{Embedded, OpenError};

const MARKER: &str = "origin";
const NOTE: &str = "origin-time";

impl Embedded {
    /// Whether the folder is known not to be the one that a relay last served.
    pub(crate) fn is_a_copy(&self) -> Result<bool, OpenError> {
        let folder = &self.0.folder.path;
        let differs = || match unless_absent(fs::read(folder.join(NOTE)))? {
            None => Ok(false),
            noted => Ok(noted != unless_absent(created_at(&folder.join(MARKER)))?),
        };
        differs().map_err(|error: io::Error| self.unusable(error.into()))
    }

    /// Makes the folder the original, and all that has been copied from it so far a copy.
    pub(crate) fn mark_as_original(&self) -> io::Result<()> {
        let folder = &self.0.folder;
        let marker = folder.path.join(MARKER);
        // The note goes first, so that a crash does not leave the folder looking like a copy.
        unless_absent(fs::remove_file(folder.path.join(NOTE)))?;
        folder.sync()?;
        unless_absent(fs::remove_file(&marker))?;
        File::create(&marker)?.sync_all()?;
        folder.sync()?;
        self.note_origin(&created_at(&marker)?)
    }

    /// Has a relay that is started on this folder take it for a copy, and stop its stores.
    pub fn mark_as_a_copy(&self) -> Result<(), OpenError> {
        (self.note_origin(b"a copy")).map_err(|error| self.unusable(error.into()))
    }

    fn note_origin(&self, note: &[u8]) -> io::Result<()> {
        let folder = &self.0.folder;
        let draft = folder.path.join(NOTE).with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(note)?;
        file.sync_all()?;
        fs::rename(draft, folder.path.join(NOTE))?;
        folder.sync()
    }
}

/// Where a file system has no such time, that of the file's last change of status stands in.
fn created_at(file: &Path) -> io::Result<Vec<u8>> {
    let metadata = fs::metadata(file)?;
    let born = (metadata.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let time = match born.unwrap_or_default().as_nanos() {
        #[cfg(unix)]
        0 => {
            use std::os::unix::fs::MetadataExt;
            format!("{}{:09}", metadata.ctime(), metadata.ctime_nsec())
        }
        nanoseconds => nanoseconds.to_string(),
    };
    Ok(time.into_bytes())
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
