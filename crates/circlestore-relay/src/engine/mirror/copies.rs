//! Full copies of the folder, which let the batches before them be deleted.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    MirrorError, Place, Settings, Shared,
    batch::{Cursor, Link},
    layout::{self, COPIES, Listed, ObjectHash, PIECES, Survey},
    reading_back::until_damaged,
    sender::Task,
};
use crate::engine::{
    Embedded, EngineError,
    embedded::{FolderFile, Image, MirrorRow},
};

const PIECE_BYTES: u64 = 8 << 20;
/// Few, since they share the network with the batches that writes wait for.
const UPLOADS_AT_ONCE: usize = 4;
const DOWNLOADS_AT_ONCE: usize = 24;
/// A new copy is made once the batches since the last are this part of its size. Batches are applied
/// far more slowly than files are fetched, so this bounds the time to heal as well as the mirror's size.
const GROWTH_DIVISOR: u64 = 8;
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// Lists a full copy's pieces. It is stored after them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct FullCopy {
    pub link: Link,
    /// Keeps its pieces apart from those of any other try.
    nonce: u64,
    pieces: Vec<Piece>,
    /// How many rows, indexes and stores in it are damaged.
    damaged: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Piece {
    file: FolderFile,
    offset: u64,
    bytes: u64,
    hash: ObjectHash,
}

impl FullCopy {
    /// The latest in a survey, unless there is none or it has just been replaced.
    pub async fn latest(place: &Place, survey: &Survey) -> Result<Option<Self>, MirrorError> {
        let Some(Listed { name, .. }) = survey.copies.last() else {
            return Ok(None);
        };
        let found = place.get(name).await?;
        let unpacked = found.map(|bytes| layout::unpack(place, name, &bytes));
        Ok(unpacked.transpose()?.map(|(copy, _)| copy))
    }

    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.bytes).sum()
    }

    /// Whether the mirror still has all its pieces, to judge by their sizes.
    pub async fn is_complete(&self, place: &Place) -> Result<bool, MirrorError> {
        let mut listed = layout::list::<3>(place, PIECES).await?;
        listed.retain(|it| it.numbers[..2] == [self.link.number, self.nonce]);
        let sizes = listed.iter().map(|it| it.bytes);
        Ok(sizes.eq(self.pieces.iter().map(|piece| piece.bytes)))
    }

    /// Fails unless the mirror has it, and every piece passes its hash.
    pub async fn read_back(&self, place: &Place) -> Result<(), MirrorError> {
        let name = layout::name(COPIES, &[self.link.number]);
        layout::unpack::<Self>(place, &name, &require(place, &name).await?)?;
        for (index, piece) in self.pieces.iter().enumerate() {
            let name = self.piece_name(index);
            let bytes = require(place, &name).await?;
            let hash = tokio::task::spawn_blocking(move || blake3::hash(&bytes)).await;
            if hash.map_err(|error| place.unavailable(error))? != piece.hash {
                return Err(place.damaged(format!("{name} fails its hash")));
            }
        }
        Ok(())
    }

    /// Takes an image of the folder and stores its pieces. It is of no use until it is published.
    ///
    /// It fails if more is damaged than `known_damage`, so that a bad disk cannot spoil its own mirror.
    pub async fn upload(
        local: &Embedded,
        place: &Place,
        settings: &Settings,
        known_damage: u64,
    ) -> Result<Self, MirrorError> {
        // Whoever opens the image is not the relay that wrote it.
        let mark = |row: MirrorRow| {
            let cursor = Cursor {
                has_healed: true,
                ..Cursor::of(&row)?
            };
            Ok(cursor.row())
        };
        let checked_image = async {
            let mut image = local.take_image(mark).await?;
            if let Some(count_damaged_stores) = settings.count_damaged_stores {
                let opened = local.open_image().await?;
                let damaged = count_damaged_stores(opened.clone()).await;
                opened.close().await;
                image.damaged += damaged?;
            }
            Ok(image)
        };
        let uploaded = match checked_image.await {
            Ok(image) if image.damaged > known_damage => {
                let problem = format!("{} rows, indexes or stores are damaged", image.damaged);
                Err(local.unusable(EngineError::corrupt(problem)).into())
            }
            Ok(image) => Self::upload_image(local, place, image).await,
            Err(error) => Err(local.unusable(error).into()),
        };
        let _ = local.delete_image().await;
        uploaded
    }

    async fn upload_image(
        local: &Embedded,
        place: &Place,
        image: Image,
    ) -> Result<Self, MirrorError> {
        let cursor = Cursor::of(&image.row).map_err(|error| local.unusable(error))?;
        let mut copy = Self {
            link: cursor.link,
            nonce: rand::random(),
            pieces: Vec::new(),
            damaged: image.damaged,
        };
        let mut starts = Vec::new();
        for file in image.files {
            let bytes = on_file(local, file, |path| Ok(fs::metadata(path)?.len())).await?;
            starts.extend(
                (0..bytes)
                    .step_by(PIECE_BYTES as usize)
                    .map(|at| (file, at)),
            );
        }
        let names: Vec<_> = (0..starts.len()).map(|it| copy.piece_name(it)).collect();
        let uploads =
            starts
                .into_iter()
                .zip(names.clone())
                .map(|((file, offset), name)| async move {
                    let (bytes, hash) =
                        on_file(local, file, move |path| read_piece(path, offset)).await?;
                    let piece = Piece {
                        file,
                        offset,
                        bytes: bytes.len() as u64,
                        hash,
                    };
                    place.replace(&name, bytes.into()).await.map(|()| piece)
                });
        let uploads: Vec<_> = uploads.collect();
        match stream::iter(uploads)
            .buffered(UPLOADS_AT_ONCE)
            .try_collect()
            .await
        {
            Ok(pieces) => copy.pieces = pieces,
            Err(error) => {
                // They may be what has filled the storage.
                let _ = place.delete(names).await;
                return Err(error);
            }
        }
        Ok(copy)
    }

    /// Makes it the mirror's copy, unless another has its number. Returns whether it did.
    pub async fn publish(&self, place: &Place) -> Result<bool, MirrorError> {
        let name = layout::name(COPIES, &[self.link.number]);
        Ok(place.occupy(&name, &layout::pack_up(self).0).await? == Some(true))
    }

    /// Fetches it, and puts it in place of the folder's files. The folder is as it was if a piece
    /// cannot be had.
    pub async fn adopt(&self, local: &mut Embedded, place: &Place) -> Result<(), MirrorError> {
        tracing::info!(bytes = self.bytes(), "fetching the mirror's full copy");
        local
            .delete_image()
            .await
            .map_err(|error| local.unusable(error))?;
        let snapshots = local.image_folder().join("snapshots");
        fs::create_dir_all(snapshots).map_err(|error| local.unusable(error.into()))?;
        let downloads: Vec<_> = (0..self.pieces.len())
            .map(|it| self.download(it, local, place))
            .collect();
        let downloads = stream::iter(downloads).buffer_unordered(DOWNLOADS_AT_ONCE);
        if let Err(error) = downloads.try_collect::<()>().await {
            let _ = local.delete_image().await;
            return Err(error);
        }
        let firsts = self.pieces.iter().filter(|piece| piece.offset == 0);
        *local = local
            .adopt_image(firsts.map(|piece| piece.file).collect())
            .await?;
        Ok(())
    }

    async fn download(
        &self,
        index: usize,
        local: &Embedded,
        place: &Place,
    ) -> Result<(), MirrorError> {
        let (piece, name) = (self.pieces[index], self.piece_name(index));
        let bytes = require(place, &name).await?;
        let is_intact = on_file(local, piece.file, move |path| {
            let mut file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?;
            file.seek(SeekFrom::Start(piece.offset))?;
            file.write_all(&bytes)?;
            Ok(blake3::hash(&bytes) == piece.hash)
        });
        match is_intact.await? {
            true => Ok(()),
            false => Err(place.damaged(format!("{name} fails its hash"))),
        }
    }

    fn piece_name(&self, index: usize) -> String {
        layout::name(PIECES, &[self.link.number, self.nonce, index as u64])
    }

    /// The objects that it makes needless. None is later than it, so a relay that has been replaced
    /// cannot delete what its successor needs.
    async fn superseded(&self, place: &Place) -> Result<Vec<String>, MirrorError> {
        let (number, survey) = (self.link.number, Survey::take(place).await?);
        let pieces = layout::list::<3>(place, PIECES).await?;
        // Every tenure but the last has the claim that ended it.
        let tenures = survey.batches.iter().map(|batch| batch.numbers[1]);
        let claims: BTreeSet<_> = tenures.chain([self.link.tenure]).collect();
        let batches = survey
            .batches
            .into_iter()
            .filter(|it| !claims.contains(&it.numbers[0]));
        let copies = survey
            .copies
            .into_iter()
            .filter(|it| it.numbers[0] < number);
        let pieces = pieces
            .into_iter()
            .filter(|it| it.numbers[..2] != [number, self.nonce]);
        Ok((copies.map(|it| (0, it.name)))
            .chain(pieces.map(|it| (it.numbers[0], it.name)))
            .chain(survey.packs.into_iter().map(|it| (it.numbers[1], it.name)))
            .chain(batches.map(|it| (it.numbers[0], it.name)))
            .filter_map(|(last, name)| (last <= number).then_some(name))
            .collect())
    }
}

async fn require(place: &Place, name: &str) -> Result<Bytes, MirrorError> {
    let found = place.get(name).await?;
    found.ok_or_else(|| place.damaged(format!("{name} is missing")))
}

fn read_piece(path: PathBuf, offset: u64) -> io::Result<(Vec<u8>, ObjectHash)> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(offset))?;
    file.take(PIECE_BYTES).read_to_end(&mut bytes)?;
    let hash = blake3::hash(&bytes).into();
    Ok((bytes, hash))
}

/// Works on a file of the folder's image, on a thread that may block.
async fn on_file<T: Send + 'static>(
    local: &Embedded,
    file: FolderFile,
    work: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
) -> Result<T, MirrorError> {
    let path = file.path_in(&local.image_folder());
    let done = tokio::task::spawn_blocking(|| work(path)).await;
    let done = done.unwrap_or_else(|error| Err(error.into()));
    done.map_err(|error| local.unusable(error.into()).into())
}

/// Makes a new copy whenever the mirror has grown enough, or is damaged.
pub(super) struct Copier {
    shared: Arc<Shared>,
    copy: FullCopy,
    /// The bytes that have been added to the mirror, of which the copy has the first `copied`.
    growth: watch::Receiver<u64>,
    copied: u64,
    is_overdue: bool,
    read_back_at: Instant,
}

impl Copier {
    /// `growth` is what the mirror has after its copy, or none if that must be replaced now. Further
    /// growth is to be added to the sender that it returns.
    pub fn new(
        shared: Arc<Shared>,
        copy: FullCopy,
        growth: Option<u64>,
    ) -> (Self, watch::Sender<u64>) {
        let (grown, watched) = watch::channel(growth.unwrap_or_default());
        let copier = Self {
            shared,
            copy,
            growth: watched,
            copied: 0,
            is_overdue: growth.is_none(),
            read_back_at: Instant::now(),
        };
        (copier, grown)
    }

    pub async fn run(mut self) {
        let mut pause = Duration::ZERO;
        while let Some(growth) = self.until_due().await {
            let began = Instant::now();
            match self.replace_copy().await {
                Ok(()) => {
                    (self.copied, self.is_overdue) = (growth, false);
                    pause = began.elapsed();
                }
                Err(error) => {
                    self.shared.metrics.failed_compactions.inc();
                    tracing::error!(%error, "no full copy was made, so the mirror keeps growing");
                    let least = began.elapsed().max(self.shared.settings.lease);
                    pause = LONGEST_PAUSE.min(pause * 2).max(least);
                }
            }
            // Copying takes half of the time at most.
            sleep(pause).await;
        }
    }

    async fn until_due(&mut self) -> Option<u64> {
        let Shared {
            settings, metrics, ..
        } = &*self.shared;
        let enough = settings
            .least_growth_bytes
            .max(self.copy.bytes() / GROWTH_DIVISOR);
        metrics.copy_bytes.set(self.copy.bytes() as i64);
        let due = self.growth.wait_for(|growth| {
            metrics.growth_bytes.set((growth - self.copied) as i64);
            self.is_overdue || growth - self.copied >= enough
        });
        let is_damaged = tokio::select! {
            biased;
            is_due = async { due.await.is_ok() } => is_due.then_some(false)?,
            () = until_damaged(&self.shared, &self.copy, &mut self.read_back_at) => true,
        };
        self.is_overdue |= is_damaged;
        Some(*self.growth.borrow())
    }

    async fn replace_copy(&mut self) -> Result<(), MirrorError> {
        let Shared {
            local,
            place,
            floor,
            metrics,
            ..
        } = &*self.shared;
        let copy = FullCopy::upload(local, place, &self.shared.settings, self.copy.damaged).await?;
        // The image may have writes that were ahead of the mirror, and that a successor would lack.
        let flushed = self.shared.ask_patiently(Task::Flush).await;
        flushed.map_err(|error| place.unavailable(error))?;
        if !copy.is_complete(place).await? {
            return Err(place.unavailable("it has lost pieces of the new copy"));
        }
        if !copy.publish(place).await? {
            return Err(place.unavailable("it already has a copy with that number"));
        }
        metrics.copies.inc();
        tracing::info!(bytes = copy.bytes(), "the mirror has a new full copy");
        self.copy = copy;
        let superseded = self.copy.superseded(place).await?;
        floor
            .delete_through(self.copy.link.number, superseded)
            .await
    }
}
