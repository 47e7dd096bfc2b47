//! Storing and reading files, with no network. Whoever is syncing the device uploads and fetches them.

use std::{
    io::{Read, Write},
    ops::{Bound, Range, RangeBounds},
};

use circlestore_protocol::{
    AudienceKey,
    file::{BadFileReference, CHUNK_BYTES, FILE_BYTES, FileId, FileReference, chunks_of},
};

use super::transaction::check_circles;
use crate::{
    Device, FileError, Result,
    storage::{
        Database, Durability, Sql,
        file_store::{
            self, HELD_CHUNKS,
            cache::{self, HAS_AUDIENCES},
            checks::{IS_UNSHARED, OWES_CLAIMS},
            drafts,
            mentions::IS_MENTIONED,
            room,
            wants::{self, Want},
        },
        suspension,
    },
};

/// A file that is being stored in parts. See [`Device::begin_file`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FileDraft(pub i64);

impl FileDraft {
    /// The length of every part but the last.
    pub const PART_BYTES: usize = 4 * CHUNK_BYTES;
}

/// A file of which a device has something, or that it has pinned, or has yet to share.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FileStatus {
    /// The file.
    pub file: FileReference,
    /// Whether this device has yet to give a relay some of it, or a claim on it.
    pub is_pending: bool,
    /// Whether a row that was written here names it, and relays do not let this device share it with that row's readers.
    pub is_unshared: bool,
    /// Whether a relay has said that it has all of it.
    pub is_saved: bool,
    /// About how many of its bytes relays are known to have.
    pub saved_bytes: u64,
    /// About how many of them this device has.
    pub local_bytes: u64,
    /// Whether it is [pinned](Device::pin_file).
    pub is_pinned: bool,
}

impl FileStatus {
    /// `pending`, `saved` or `unshared`.
    pub fn state(&self) -> &'static str {
        match self {
            Self {
                is_pending: false,
                is_unshared: true,
                ..
            } => "unshared",
            Self {
                is_pending: false,
                is_saved: true,
                ..
            } => "saved",
            _ => "pending",
        }
    }
}

/// Some bytes of a file that the app is about to read. While this lives, a sync fetches them, and the cache keeps them.
///
/// A syncer in another process cannot tell whether it lives, so call [`Self::missing_bytes`] while you wait.
pub struct FileFetch {
    device: Device,
    file: FileReference,
    range: Range<u64>,
    want: Want,
    /// Whether the cache has had to grow for it.
    is_new: bool,
}

impl Device {
    /// The most bytes in a file: 2 GiB.
    pub const FILE_BYTES: u64 = FILE_BYTES;

    /// Stores all that `content` gives as a file, durably and with no network. Write its reference into a row, and that
    /// row's readers can fetch it.
    pub fn put_file(&self, content: impl Read) -> Result<FileReference> {
        self.put_file_of_size(content, 0)
    }

    /// The same for content that is known to have at least `size` bytes. If the disk has no room for those, none is read.
    pub fn put_file_of_size(&self, mut content: impl Read, size: u64) -> Result<FileReference> {
        let draft = self.begin_file(size)?;
        let (mut part, mut size) = (Vec::new(), 0);
        let mut put = || loop {
            part.clear();
            let mut next = content.by_ref().take(FileDraft::PART_BYTES as u64);
            next.read_to_end(&mut part).map_err(FileError::Unreadable)?;
            if part.len() < FileDraft::PART_BYTES {
                return self.finish_file(draft, size, &part);
            }
            self.write_file_part(draft, size, &part)?;
            size += part.len() as u64;
        };
        // If this fails too, a later draft or sync clears it away.
        put().inspect_err(|_| drop(self.abandon_file(draft)))
    }

    /// Starts to store a file in parts, for a caller that has no [`Read`] to give. A file that is known to have at least
    /// `size` bytes is refused now if that is too many.
    pub fn begin_file(&self, size: u64) -> Result<FileDraft> {
        require_room(size, &[])?;
        let key = AudienceKey::generate(&mut self.random());
        if self.change_files(Durability::Recomputable, |it| drafts::abandon_stale(it))? {
            self.free_erased_files();
        }
        self.change_files(Durability::Recomputable, |database| {
            check_circles(database, [])?;
            database.user()?;
            drafts::begin(database, &key, size).map(FileDraft)
        })
    }

    /// Adds the [`FileDraft::PART_BYTES`] from `offset` on, which is a multiple of that. It is safe to repeat.
    pub fn write_file_part(&self, draft: FileDraft, offset: u64, part: &[u8]) -> Result<()> {
        require_part(offset, part, part.len() == FileDraft::PART_BYTES)?;
        self.change_files(Durability::Recomputable, |database| {
            drafts::write(database, draft.0, offset, part)
        })
    }

    /// Adds the last part, which may be shorter or empty, and makes the file durable. It is safe to repeat.
    pub fn finish_file(&self, draft: FileDraft, offset: u64, part: &[u8]) -> Result<FileReference> {
        require_part(offset, part, part.len() <= FileDraft::PART_BYTES)?;
        let finish = |database: &mut Database| drafts::finish(database, draft.0, offset, part);
        let file = self.change_files(Durability::Durable, finish)?;
        self.start_transfer();
        Ok(file)
    }

    /// Frees the room of a draft that will not be finished.
    pub fn abandon_file(&self, draft: FileDraft) -> Result<()> {
        self.change_files(Durability::Recomputable, |it| drafts::abandon(it, draft.0))?;
        self.free_erased_files();
        Ok(())
    }

    /// Asks for a range of a file's bytes, which is cut at the file's end. Whoever is syncing the device fetches those that
    /// it lacks. In a native build, `get_file` does all of this in one call.
    pub fn fetch_file(
        &self,
        file: &FileReference,
        range: impl RangeBounds<u64>,
    ) -> Result<FileFetch> {
        let range = within(range, file.size());
        let want = Want {
            slot: 0,
            file: file.id(),
            chunks: chunks_of(&range),
        };
        self.0.files_being_read.lock().push(file.id());
        let mut fetch = FileFetch {
            device: self.clone(),
            file: file.clone(),
            range,
            want,
            is_new: false,
        };
        match fetch.ask() {
            // What is here can be read on a full disk too.
            Err(error) if error.name() == "DiskFull" => {
                let found = self.lock().read(|database| {
                    suspension::require_none(database)?;
                    file_store::find(database, file.id())
                })?;
                fetch.want.slot = found.ok_or(error)?;
            }
            asked => asked?,
        }
        Ok(fetch)
    }

    /// The files that are on this device, in whole or in part, and those that are pinned or not yet shared.
    /// The latest to be used is last.
    pub fn files(&self) -> Result<Vec<FileStatus>> {
        // A relay deletes a file that nothing has claimed within the retention.
        let sql = format!("SELECT reference, state = 'pending' OR {IS_MENTIONED} OR {OWES_CLAIMS}, {IS_UNSHARED},
                     iif(state = 'kept' AND kept_until <= ? AND NOT {HAS_AUDIENCES}, NULL, unsent), is_pinned,
                     (SELECT count(*) FROM {HELD_CHUNKS} WHERE slot = file.slot AND number > 0)
                   FROM circlestore__files AS file WHERE reference IS NOT NULL AND {} ORDER BY used_at, slot", cache::is_in_use());
        type Row = (String, bool, bool, Option<u32>, bool, u32);
        let rows: Vec<Row> = self.lock().read(|database| {
            suspension::require_none(database)?;
            database.select(
                &sql,
                [crate::storage::age_clock::at_most(database)?],
                |row| row.try_into(),
            )
        })?;
        let status = |(reference, is_pending, is_unshared, unsent, is_pinned, chunks): Row| {
            let file: FileReference = reference.parse()?;
            let is_saved = unsent == Some(0);
            let unsent = unsent.map_or(file.size(), bytes_in);
            Ok(FileStatus {
                is_pending,
                is_unshared,
                is_saved,
                saved_bytes: file.size().saturating_sub(unsent),
                local_bytes: file.size().min(bytes_in(chunks)),
                is_pinned,
                file,
            })
        };
        rows.into_iter().map(status).collect()
    }

    /// Pins a file, or takes the pin away. Syncing fetches a pinned file once it can, and the cache never evicts it.
    pub fn pin_file(&self, file: &FileReference, is_pinned: bool) -> Result<()> {
        self.change_files(Durability::Durable, |database| {
            check_circles(database, [])?;
            wants::set_pinned(database, file_store::note_use(database, file)?, is_pinned)?;
            cache::trim(database, cache::CACHE_BYTES, None)
        })?;
        self.free_erased_files();
        self.start_transfer();
        Ok(())
    }

    /// Removes a file and its pin from this device. Returns false, and changes nothing, if this copy is still needed:
    /// relays may lack some of it, a write that names it has yet to share it, or it was stored here and a row has not
    /// named it for the store's retention.
    pub fn evict_file(&self, file: &FileReference) -> Result<bool> {
        self.remove_file(file, cache::evict)
    }

    /// As [`Self::evict_file`], but it also gives up a file that was stored here and that no write names, such as a photo
    /// that was taken again. Do not write its reference afterwards.
    pub fn discard_file(&self, file: &FileReference) -> Result<bool> {
        self.remove_file(file, cache::discard)
    }

    fn remove_file(
        &self,
        file: &FileReference,
        remove: fn(&Database, file_store::Slot) -> Result<bool>,
    ) -> Result<bool> {
        let is_gone = self.change_files(Durability::Durable, |database| {
            let slot = file_store::find(database, file.id())?;
            slot.map_or(Ok(true), |slot| remove(database, slot))
        })?;
        self.free_erased_files();
        Ok(is_gone)
    }

    /// Live queries and receipts have no part in these commits. On a full disk it frees what it can, and tries once more.
    pub(crate) fn change_files<T>(
        &self,
        durability: Durability,
        mut work: impl FnMut(&mut Database) -> Result<T>,
    ) -> Result<T> {
        let mut attempt =
            || (self.0.waiting_commits).during(|| self.lock().write(durability, &mut work));
        match attempt() {
            Err(error) if error.name() == "DiskFull" => {
                self.free_erased_files();
                room::empty_log(&self.lock(), &|| self.wait_for_log());
                attempt()
            }
            outcome => outcome,
        }
    }

    /// Syncing tries again what this has to leave.
    pub(crate) fn free_erased_files(&self) {
        self.0
            .host
            .get()
            .inspect(|host| host.release_spare_room_if_needed());
        if let Err(error) = room::free_erased(self.database(), &|| self.wait_for_log()) {
            tracing::warn!(%error, "the room of erased files could not be freed");
        }
    }

    pub(crate) fn files_being_read(&self) -> Vec<FileId> {
        self.0.files_being_read.lock().clone()
    }

    /// Follows a commit that gives the syncer a file to upload or to fetch.
    fn start_transfer(&self) {
        if let Some(host) = self.0.host.get() {
            host.keep_spare_room();
            host.wake_syncer();
        }
    }
}

impl FileFetch {
    /// The bytes that it is for.
    pub fn range(&self) -> Range<u64> {
        self.range.clone()
    }

    /// About how many bytes have yet to come, or 0 once all are here. It fails if a relay has refused them.
    pub fn missing_bytes(&mut self) -> Result<u64> {
        let Want { slot, chunks, .. } = &self.want;
        let (missing, outcome) = self.device.lock().read(|database| {
            let missing = file_store::count_missing(database, *slot, chunks)?;
            Ok((missing, self.want.outcome(database)?))
        })?;
        match outcome.filter(|_| missing > 0) {
            Some(Err(failure)) => return Err(failure.into()),
            // The file was evicted, or another reader of the same range has given up.
            Some(Ok(())) => self.ask()?,
            None => {}
        }
        Ok(bytes_in(missing).min(self.range.end - self.range.start))
    }

    /// Writes the next bytes to `out`, up to `most` and as far as they are here, and moves [`Self::range`] past them.
    /// Each chunk is checked before any of it is written.
    pub fn read(&mut self, most: u64, mut out: impl Write) -> Result<()> {
        let end = self.range.end.min(self.range.start.saturating_add(most));
        for number in chunks_of(&(self.range.start..end)) {
            let Some(plain) = self.open_chunk(number)? else {
                break;
            };
            let offset = bytes_in(number - 1);
            let until = end.min(offset + plain.len() as u64);
            let bytes = &plain[(self.range.start - offset) as usize..(until - offset) as usize];
            out.write_all(bytes).map_err(FileError::Unwritable)?;
            self.range.start = until;
        }
        Ok(())
    }

    fn open_chunk(&self, number: u32) -> Result<Option<Vec<u8>>> {
        let (device, slot) = (&self.device, self.want.slot);
        let Some(sealed) = (device.lock()).read(|it| file_store::chunk(it, slot, number))? else {
            return Ok(None);
        };
        let drop = |it: &mut Database| file_store::drop_if_damaged(it, slot, number, &sealed);
        match self.file.open_chunk(number, &sealed) {
            None if !device.change_files(Durability::Recomputable, drop)? => {
                Err(BadFileReference.into())
            }
            plain => Ok(plain),
        }
    }

    fn ask(&mut self) -> Result<()> {
        let is_new = self
            .device
            .change_files(Durability::Recomputable, |database| {
                suspension::require_none(database)?;
                self.want.slot = file_store::note_use(database, &self.file)?;
                match self.want.add(database)? {
                    true if database.progress().revoked => Err(FileError::NotClaimed.into()),
                    is_new => Ok(is_new),
                }
            })?;
        if is_new {
            self.is_new = true;
            self.device.start_transfer();
        }
        Ok(())
    }
}

impl Drop for FileFetch {
    fn drop(&mut self) {
        {
            let mut being_read = self.device.0.files_being_read.lock();
            let place = being_read.iter().position(|it| *it == self.want.file);
            place.map(|it| being_read.swap_remove(it));
        }
        // A want that stays is dropped by the next sync.
        let _ = (self.device).change_files(Durability::Recomputable, |database| {
            self.want.remove(database)?;
            match self.is_new {
                true => cache::trim(database, cache::CACHE_BYTES, Some(self.want.slot)),
                false => Ok(()),
            }
        });
        if self.is_new {
            self.device.free_erased_files();
        }
    }
}

fn bytes_in(chunks: u32) -> u64 {
    u64::from(chunks) * CHUNK_BYTES as u64
}

fn require_room(offset: u64, part: &[u8]) -> Result<()> {
    match offset.saturating_add(part.len() as u64) <= FILE_BYTES {
        true => Ok(()),
        false => Err(FileError::TooLarge.into()),
    }
}

fn require_part(offset: u64, part: &[u8], has_right_length: bool) -> Result<()> {
    match has_right_length && offset.is_multiple_of(FileDraft::PART_BYTES as u64) {
        true => require_room(offset, part),
        false => Err(FileError::BadDraft.into()),
    }
}

fn within(range: impl RangeBounds<u64>, size: u64) -> Range<u64> {
    let end = match range.end_bound() {
        Bound::Included(last) => last.saturating_add(1).min(size),
        Bound::Excluded(end) => size.min(*end),
        Bound::Unbounded => size,
    };
    match range.start_bound() {
        Bound::Included(start) => end.min(*start)..end,
        Bound::Excluded(before) => before.saturating_add(1).min(end)..end,
        Bound::Unbounded => 0..end,
    }
}
