//! Which of a backup's stores were copied while a relay could still save writes to them.
//!
//! Nobody can know that such a copy lacks nothing, so `--nothing-lost` is refused for it. The backup lists their ids
//! in its file `in-use`, one on each line. The converse does not hold: a relay may be started after a backup.

use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::Path,
};

use circlestore_protocol::StoreId;
use itertools::Itertools;

use super::{Embedded, OpenError, folder::WITNESS};

pub(super) const IN_USE: &str = "in-use";

impl Embedded {
    /// Whether a process has a folder open. A relay that was killed has not, and saves nothing more.
    pub fn is_in_use(folder: &Path) -> Result<bool, OpenError> {
        let locked = File::open(folder.join(WITNESS))
            .map_err(TryLockError::Error)
            .and_then(|witness| witness.try_lock_shared());
        match locked {
            Ok(()) => Ok(false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(TryLockError::Error(error)) => Err(unusable(folder, error)),
        }
    }

    /// The stores that were in use when they were copied to a backup.
    pub fn stores_copied_in_use(backup: &Path) -> Result<BTreeSet<StoreId>, OpenError> {
        read_list(backup).map_err(|error| unusable(backup, error))
    }

    /// Notes durably whether these stores of a backup were in use when they were copied.
    pub fn note_copied_in_use(&self, stores: &[StoreId], was_in_use: bool) -> io::Result<()> {
        let (before, stores) = (read_list(self.path())?, stores.iter().copied().collect());
        let after = match was_in_use {
            true => &before | &stores,
            false => &before - &stores,
        };
        if after == before {
            return Ok(());
        }
        let (file, lines) = (self.path().join(IN_USE), after.iter().join("\n"));
        let mut draft = File::create(file.with_extension("draft"))?;
        draft.write_all(lines.as_bytes())?;
        draft.sync_all()?;
        fs::rename(file.with_extension("draft"), file)?;
        self.0.folder.sync()
    }

    /// Fails if the operator cannot know that this folder lacks nothing of its stores, or of only one.
    pub fn check_was_not_in_use(&self, only: Option<StoreId>) -> Result<(), OpenError> {
        let mut stores = Self::stores_copied_in_use(self.path())?.into_iter();
        match stores.find(|store| only.is_none_or(|it| it == *store)) {
            Some(store) => Err(OpenError::CopiedInUse(self.path().into(), store)),
            None => Ok(()),
        }
    }
}

fn read_list(backup: &Path) -> io::Result<BTreeSet<StoreId>> {
    let damaged = |_| io::Error::other("its file `in-use` is damaged; make a new backup");
    match fs::read_to_string(backup.join(IN_USE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        list => (list?.lines().map(|it| it.parse().map_err(damaged))).collect(),
    }
}

fn unusable(folder: &Path, error: io::Error) -> OpenError {
    OpenError::Unusable(folder.into(), error.into())
}
