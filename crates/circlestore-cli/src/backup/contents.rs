//! A backup's list of what it must hold, so that a restore notices what it has lost or never got.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use circlestore_protocol::{
    Position, StoreId,
    codec::{decode, encode},
};
use circlestore_relay::{
    TransferError::Source,
    engine::{Chunks, Embedded, Engine, EngineError},
};
use serde::{Deserialize, Serialize};

use crate::{CommandFailure, Result};

/// A backup of an earlier version has no list, which is as if it were empty.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents(BTreeMap<StoreId, Option<Extent>>);

/// How much of a store was copied. Neither number falls when a backup is brought up to date.
#[derive(Serialize, Deserialize)]
struct Extent {
    end: Position,
    chunks: usize,
    /// Whether it had a suspension or a quota.
    is_restricted: bool,
}

impl Extent {
    async fn of(store: StoreId, backup: &Embedded) -> Result<Self, EngineError> {
        Ok(Self {
            end: backup.head(store).await?.position,
            chunks: backup.uploads(store, None).await?.len(),
            is_restricted: backup.restrictions().await?.of(store) != Default::default(),
        })
    }
}

impl Contents {
    pub fn read(folder: &Path) -> Result<Self> {
        let bytes = match fs::read(folder.join(Embedded::BACKUP_CONTENTS)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            read => read.map_err(CommandFailure::system("read the backup's folder"))?,
        };
        (bytes.split_last_chunk::<32>())
            .filter(|(list, hash)| blake3::hash(list) == **hash)
            .and_then(|(list, _)| decode(list).ok())
            .ok_or(CommandFailure::UnlistedBackup)
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        let (file, list) = (folder.join(Embedded::BACKUP_CONTENTS), encode(self));
        let mut draft = File::create(file.with_extension("draft"))?;
        draft.write_all(&[&list[..], blake3::hash(&list).as_bytes()].concat())?;
        draft.sync_all()?;
        fs::rename(file.with_extension("draft"), file)?;
        super::making::sync_names(folder)
    }

    /// Lists stores that are about to be copied.
    pub fn expect(&mut self, stores: &[StoreId]) {
        for store in stores {
            self.0.entry(*store).or_default();
        }
    }

    pub async fn note_copy(
        &mut self,
        store: StoreId,
        backup: &Embedded,
    ) -> Result<(), EngineError> {
        self.0.insert(store, Some(Extent::of(store, backup).await?));
        Ok(())
    }

    pub fn strike(&mut self, store: StoreId) {
        self.0.remove(&store);
    }

    pub fn was_never_copied(&self, store: StoreId) -> bool {
        self.0.get(&store).is_some_and(Option::is_none)
    }

    /// The stores of which a backup has less than it should.
    pub async fn lacking_in(
        &self,
        backup: &Embedded,
        only: Option<StoreId>,
    ) -> Result<Vec<StoreId>> {
        let (restrictions, mut lacking) =
            (backup.restrictions().await.map_err(Source)?, Vec::new());
        // An operator may lift a restriction in a backup, which leaves their file.
        let has_restrictions = backup.has_a_file_of_restrictions();
        for (&store, listed) in &self.0 {
            if only.is_some_and(|it| it != store) || restrictions.of(store).is_deleted {
                continue;
            }
            let is_whole = |found: Extent| match listed {
                // The store's own copy mark says whether a first copy that was begun has ended.
                None => found.end > Position::START,
                Some(listed) => {
                    found.end >= listed.end
                        && found.chunks >= listed.chunks
                        && (has_restrictions || !listed.is_restricted)
                }
            };
            if !Extent::of(store, backup).await.is_ok_and(is_whole) {
                lacking.push(store);
            }
        }
        Ok(lacking)
    }
}
