//! Getting one archive's rows from its file.

use circlestore_rows::{Archive, ArchiveContent};

use crate::{
    Device, FileFetch, Result,
    storage::{Durability, file_store::archive_copies},
};

/// An archive whose file has been asked for.
pub(super) struct Fetching {
    pub archive: Archive,
    file: FileFetch,
    /// How many bytes were missing at the last poll, and at how many polls in a row.
    missing: (u32, u32),
}

impl Fetching {
    pub fn start(device: &Device, archive: Archive) -> Result<Self> {
        let file = archive.file()?;
        if file.size() > ArchiveContent::MOST_BYTES {
            return Err(circlestore_rows::Error::BadArchive(archive.id()).into());
        }
        // An offer is to be checked, so its file must come from a relay.
        if archive.retired.is_some() {
            match device.change_files(Durability::Recomputable, |it| {
                archive_copies::unpack(it, &archive)
            }) {
                Err(error) if error.name() != "DiskFull" => return Err(error),
                _ => {}
            }
        }
        Ok(Self {
            file: device.fetch_file(&file, ..)?,
            archive,
            missing: (0, 0),
        })
    }

    /// Whether several polls in a row have brought nothing.
    pub fn is_idle(&self) -> bool {
        self.missing.1 > 3
    }

    /// Its rows, once all of the file is here.
    pub fn poll(&mut self, device: &Device) -> Result<Option<ArchiveContent>> {
        // No archive has 4 GiB.
        let missing = self.file.missing_bytes()? as u32;
        if missing > 0 {
            let earlier = if self.missing.0 == missing {
                self.missing.1
            } else {
                0
            };
            self.missing = (missing, earlier + 1);
            return Ok(None);
        }
        let mut bytes = Vec::new();
        self.file.read(u64::MAX, &mut bytes)?;
        // A chunk has turned out to be damaged here.
        if !self.file.range().is_empty() {
            *self = Self::start(device, self.archive.clone())?;
            return Ok(None);
        }
        let open = |database: &mut crate::storage::Database| {
            Ok(database.rows().archives().open(&self.archive, &bytes)?)
        };
        device.lock().read(open).map(Some)
    }
}

/// Some archives to be read in order. The next few are fetched ahead.
#[derive(Default)]
pub(super) struct FetchQueue {
    later: std::collections::VecDeque<Archive>,
    fetching: std::collections::VecDeque<Fetching>,
}

impl FetchQueue {
    const AHEAD: usize = 32;

    pub fn of(archives: impl IntoIterator<Item = Archive>) -> Self {
        Self {
            later: archives.into_iter().collect(),
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.later.is_empty() && self.fetching.is_empty()
    }

    /// The next archive, if it has come.
    pub fn poll(&mut self, device: &Device) -> Result<Option<(Archive, ArchiveContent)>> {
        while self.fetching.len() < Self::AHEAD
            && let Some(archive) = self.later.pop_front()
        {
            self.fetching.push_back(Fetching::start(device, archive)?);
        }
        let content = self
            .fetching
            .front_mut()
            .map_or(Ok(None), |it| it.poll(device))?;
        Ok(content.and_then(|content| Some((self.fetching.pop_front()?.archive, content))))
    }
}
