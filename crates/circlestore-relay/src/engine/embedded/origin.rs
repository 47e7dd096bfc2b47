//! Telling the folder that a relay last served from a copy of it, which may be old.
//!
//! The folder has one empty *marker* file, `origin-BORN-COMMITS`. `BORN` is when that very file was created, so a
//! copy's marker does not match its name. The marker is renamed after each durable commit. So where older files are
//! put back over the folder, it is left ahead of the log. The rename is not synced, and a crash can only leave it
//! behind. A snapshot of the whole file system keeps all this, and goes unnoticed.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use super::{Embedded, OpenError};

/// Starts the name of every file that this module keeps.
const PREFIX: &str = "origin";
const DRAFT: &str = "origin-draft";
const UNMARKED: &str = "origin-unknown";
/// Format 7 had an empty file, and the time of its creation in a second one.
const OF_FORMAT_7: [&str; 2] = ["origin", "origin-time"];
/// The first format in which every folder has a marker.
const MARKED_FROM: i64 = 8;

/// What is known of a folder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// It has all that was ever committed to it.
    Original,
    /// It cannot prove that.
    #[default]
    Copy,
    /// It was left by a version that had no marker.
    Unmarked,
}

#[derive(Default)]
pub(super) struct Origin {
    folder: PathBuf,
    provenance: Provenance,
    marker: Option<Marker>,
}

#[derive(Clone, Copy)]
struct Marker {
    born: u128,
    commits: u64,
}

impl Origin {
    /// Comes before the log is opened. `format` is the log's, unless there is no log yet.
    pub fn find(folder: &Path, format: Option<i64>) -> io::Result<Self> {
        if format < Some(MARKED_FROM) {
            convert_marker_of_format_7(folder)?;
        }
        let (mut names, mut marker) = (names_in(folder)?, None);
        names.retain(|it| it != DRAFT);
        if let [name] = &names[..] {
            let born = born(&folder.join(name))?;
            marker = Marker::named(name).filter(|it| it.born == born);
        }
        let is_unmarked = match &names[..] {
            [] => format < Some(MARKED_FROM),
            names => names == [UNMARKED],
        };
        let mut origin = Self {
            folder: folder.into(),
            provenance: marker.map_or(Provenance::Copy, |_| Provenance::Original),
            marker,
        };
        if format.is_none() {
            origin.mark(0)?;
        } else if is_unmarked {
            // The log is about to be converted, and will then no longer show that it is so old.
            File::create(folder.join(UNMARKED))?;
            origin.sync()?;
            origin.provenance = Provenance::Unmarked;
        }
        Ok(origin)
    }

    /// Takes the number of commits that the log was found with.
    pub fn check(&mut self, found: u64) -> io::Result<()> {
        // The marker leaves 0 durably, so a longer log has been put into a folder that had none.
        match self.marker.map(|it| it.commits) {
            Some(marked) if marked > found.max(1) || (marked == 0 && found > 1) => self.unmark(),
            // On a full disk it may stay behind, as after a crash.
            Some(_) | None => self.advance(found).or(Ok(())),
        }
    }

    /// Follows a durable commit.
    pub fn advance(&mut self, commits: u64) -> io::Result<()> {
        let Some(old) = self.marker.filter(|it| it.commits != commits) else {
            return Ok(());
        };
        let new = Marker { commits, ..old };
        fs::rename(self.folder.join(old.name()), self.folder.join(new.name()))?;
        self.marker = Some(new);
        if old.commits == 0 {
            self.sync()
        } else {
            Ok(())
        }
    }

    fn mark(&mut self, commits: u64) -> io::Result<()> {
        let draft = self.folder.join(DRAFT);
        File::create(&draft)?.sync_all()?;
        let born = born(&draft)?;
        let marker = Marker { born, commits };
        fs::rename(draft, self.folder.join(marker.name()))?;
        self.remove_all_but(Some(marker))?;
        self.provenance = Provenance::Original;
        Ok(())
    }

    fn unmark(&mut self) -> io::Result<()> {
        self.provenance = Provenance::Copy;
        self.remove_all_but(None)
    }

    fn remove_all_but(&mut self, marker: Option<Marker>) -> io::Result<()> {
        self.marker = marker;
        for name in names_in(&self.folder)? {
            if marker.is_none_or(|it| it.name() != name) {
                fs::remove_file(self.folder.join(name))?;
            }
        }
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        #[cfg(unix)]
        File::open(&self.folder)?.sync_all()?;
        Ok(())
    }
}

impl Marker {
    fn name(self) -> String {
        format!("{PREFIX}-{}-{}", self.born, self.commits)
    }

    fn named(name: &str) -> Option<Self> {
        let mut parts = name.split('-').skip(1);
        Some(Self {
            born: parts.next()?.parse().ok()?,
            commits: parts.next()?.parse().ok()?,
        })
    }
}

impl Embedded {
    pub(crate) fn provenance(&self) -> Provenance {
        self.0.folder.origin.lock().provenance
    }

    /// Makes a folder the original, once its stores are stopped or known to lack nothing.
    pub(crate) fn mark_as_original(&self) {
        let mut origin = self.0.folder.origin.lock();
        if origin.provenance != Provenance::Original {
            let marked = self.0.folder.commits().and_then(|it| origin.mark(it));
            // A relay on a full disk still serves its readers.
            if let Err(error) = marked {
                tracing::warn!(%error, "the folder will be taken for a copy at the next start too");
            }
        }
    }

    /// Has a relay that is started on this folder take it for a copy, and stop its stores.
    pub fn mark_as_a_copy(&self) -> Result<(), OpenError> {
        let unmarked = self.0.folder.origin.lock().unmark();
        unmarked.map_err(|error| self.unusable(error.into()))
    }
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().into_string().ok();
        names.extend(name.filter(|it| it.starts_with(PREFIX)));
    }
    Ok(names)
}

/// Where a file system has no time of creation, the file's number stands in, which a rename keeps too.
fn born(file: &Path) -> io::Result<u128> {
    let metadata = fs::metadata(file)?;
    Ok(match created_at(&metadata) {
        #[cfg(unix)]
        0 => std::os::unix::fs::MetadataExt::ino(&metadata).into(),
        nanoseconds => nanoseconds,
    })
}

fn created_at(metadata: &fs::Metadata) -> u128 {
    let time = (metadata.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    time.unwrap_or_default().as_nanos()
}

/// The marker is renamed before its note goes, so that a crash in between leaves the proof.
fn convert_marker_of_format_7(folder: &Path) -> io::Result<()> {
    let [old, note] = OF_FORMAT_7.map(|it| folder.join(it));
    if is_as_noted(&old, &note)? {
        let (born, commits) = (born(&old)?, 1);
        fs::rename(&old, folder.join(Marker { born, commits }.name()))?;
    }
    let is_renamed =
        (names_in(folder)?.iter()).any(|it| Marker::named(it).is_some_and(|it| it.commits == 1));
    if is_renamed && note.try_exists()? {
        fs::remove_file(note)?;
    }
    Ok(())
}

fn is_as_noted(marker: &Path, note: &Path) -> io::Result<bool> {
    if !(marker.try_exists()? && note.try_exists()?) {
        return Ok(false);
    }
    let metadata = fs::metadata(marker)?;
    let time = match created_at(&metadata) {
        #[cfg(unix)]
        0 => {
            use std::os::unix::fs::MetadataExt;
            format!("{}{:09}", metadata.ctime(), metadata.ctime_nsec())
        }
        nanoseconds => nanoseconds.to_string(),
    };
    Ok(fs::read(note)? == time.as_bytes())
}
