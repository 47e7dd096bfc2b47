//! Images: a folder's files as of one moment, from which a mirror's full copies are made.
//!
//! Putting files in place takes a small part of the time that inserting their records would.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use circlestore_protocol::StoreId;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::{
    Embedded, OpenError,
    damage::count_damage,
    folder::{CHUNK_STORE, Counted, DATABASE, DataFolder},
    mirroring::MirrorRow,
    tables,
};
use crate::engine::EngineError;

/// One file of an image.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::engine) enum FolderFile {
    Snapshot(StoreId),
    ChunkStore,
    Log,
}

impl FolderFile {
    pub fn path_in(self, folder: &Path) -> PathBuf {
        match self {
            Self::Snapshot(store) => folder.join("snapshots").join(store.to_string()),
            Self::ChunkStore => folder.join(CHUNK_STORE),
            Self::Log => folder.join(DATABASE),
        }
    }
}

/// What is in an image that has just been taken.
pub(in crate::engine) struct Image {
    pub files: Vec<FolderFile>,
    pub row: MirrorRow,
    /// How many of its rows and indexes are damaged.
    pub damaged: u64,
}

impl Embedded {
    /// Where an image is kept on its way to or from the mirror.
    pub(in crate::engine) fn image_folder(&self) -> PathBuf {
        self.path().join("mirror-copy")
    }

    pub(in crate::engine) async fn delete_image(&self) -> Result<(), EngineError> {
        let image = self.image_folder();
        self.blocking(move |_| Ok(unless_absent(fs::remove_dir_all(image))?))
            .await
    }

    /// Takes an image while the folder is in use, and gives it the place in the mirror that `mark`
    /// makes of the folder's. Dropping the call stops the work.
    pub(in crate::engine) async fn take_image(
        &self,
        mark: fn(MirrorRow) -> Result<MirrorRow, EngineError>,
    ) -> Result<Image, EngineError> {
        self.delete_image().await?;
        let (image, stop) = (self.image_folder(), CancellationToken::new());
        let _stop_when_dropped = stop.clone().drop_guard();
        self.blocking(move |shared| {
            // No snapshot may be ahead of the log, and the chunk store must have all that the log
            // relies on. So they are copied in this order.
            let mut files = copy_snapshots(&shared.folder.path, &image)?;
            let log = compact(FolderFile::Log, &shared.folder.path, &image, &stop)?;
            let chunks = compact(FolderFile::ChunkStore, &shared.folder.path, &image, &stop)?;
            files.extend([FolderFile::ChunkStore, FolderFile::Log]);
            let row = MirrorRow::read(&log)?.ok_or(EngineError::corrupt("it has no mirror"));
            let row = mark(row?)?;
            row.write(&log)?;
            Ok(Image {
                files,
                row,
                damaged: count_damage(&log, &chunks)?,
            })
        })
        .await
    }

    /// Opens the image as a relay that heals from it would.
    pub(in crate::engine) async fn open_image(&self) -> Result<Self, EngineError> {
        let image = self.image_folder();
        self.blocking(move |_| {
            // A folder with no witness would lose its snapshots.
            fs::write(image.join(super::folder::WITNESS), [0; 16])?;
            Self::open_any(&image).map_err(EngineError::unavailable)
        })
        .await
    }

    /// Replaces the folder's files with those of its image, and opens it again.
    pub(in crate::engine) async fn adopt_image(
        &self,
        files: Vec<FolderFile>,
    ) -> Result<Self, OpenError> {
        self.close().await;
        let (path, image) = (self.path().to_owned(), self.image_folder());
        let adopted = tokio::task::spawn_blocking(move || {
            let folder = DataFolder::lock(&path)?;
            let moved = move_in(&folder, &image, &files);
            moved.map_err(|error| OpenError::Unusable(path.clone(), error.into()))?;
            folder.unlock();
            Self::open_any(&path)
        });
        adopted
            .await
            .map_err(|error| self.unusable(EngineError::unavailable(error)))?
    }
}

fn copy_snapshots(from: &Path, to: &Path) -> io::Result<Vec<FolderFile>> {
    fs::create_dir_all(to.join("snapshots"))?;
    let mut files = Vec::new();
    for snapshot in fs::read_dir(from.join("snapshots"))? {
        if let Ok(store) = snapshot?.file_name().to_string_lossy().parse() {
            let file = FolderFile::Snapshot(store);
            fs::copy(file.path_in(from), file.path_in(to))?;
            files.push(file);
        }
    }
    Ok(files)
}

/// Copies a database without its free pages, which hold what has been trimmed, and opens the copy.
fn compact(
    file: FolderFile,
    from: &Path,
    to: &Path,
    stop: &CancellationToken,
) -> Result<Connection, EngineError> {
    let stoppable = |mut connection: Connection| {
        let stop = stop.clone();
        connection.progress_handler(10_000, Some(move || stop.is_cancelled()))?;
        Ok::<_, EngineError>(connection)
    };
    // An absolute path cannot be taken for a URI.
    let copy = std::path::absolute(file.path_in(to))?;
    stoppable(tables::connect_reader(&file.path_in(from))?)?.execute(
        "VACUUM INTO CAST(? AS TEXT)",
        [copy.as_os_str().as_encoded_bytes()],
    )?;
    stoppable(Connection::open(copy)?)
}

/// The log goes first and comes last. A crash in between leaves a folder with no stores, which is
/// filled from the mirror again.
fn move_in(folder: &DataFolder, image: &Path, files: &[FolderFile]) -> io::Result<()> {
    for file in files {
        File::open(file.path_in(image))?.sync_all()?;
    }
    folder.witness(Counted::Log, 0);
    folder.witness(Counted::ChunkStore, 0);
    File::open(folder.path.join(super::folder::WITNESS))?.sync_all()?;
    for name in [DATABASE, CHUNK_STORE] {
        for ending in ["", "-wal", "-shm", "-journal"] {
            unless_absent(fs::remove_file(folder.path.join(format!("{name}{ending}"))))?;
        }
    }
    fs::remove_dir_all(folder.path.join("snapshots"))?;
    folder.sync()?;
    fs::rename(image.join("snapshots"), folder.path.join("snapshots"))?;
    for file in [FolderFile::ChunkStore, FolderFile::Log] {
        fs::rename(file.path_in(image), file.path_in(&folder.path))?;
        folder.sync()?;
    }
    fs::remove_dir_all(image)
}

fn unless_absent(removal: io::Result<()>) -> io::Result<()> {
    match removal {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}
