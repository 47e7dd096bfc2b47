//! One connection's position in one file: following the frames that others append, and appending.
//!
//! A frame counts if it is whole, authentic, and names the frame before it. The first that fails is
//! where the log ends. Frames are taken back only before any other writer's has come after them: when
//! a transaction is rolled back, when its writer has died, or when a sync fails. A reader
//! therefore leaves a durable commit alone while its writer is still waiting for the sync.

use std::sync::Arc;

use crate::{
    Error, Key, Result, Settings,
    disk::{Disk, File, LockName},
    format::{
        cipher::{Cipher, Purpose, Sealer, TAG_SIZE, Tag},
        frame::{Change, Frame, PREFIX_SIZE, Summary},
        header::{
            self, FIRST_FRAME, HEADER_SIZE, MARK_OFFSET, MapPointer, POINTER_OFFSET, POINTER_SIZE,
            SyncMark,
        },
    },
    frame_reader::FrameReader,
    page_map::{Catalog, Location, MergeProgress},
    parity::Parity,
};

mod salvage;

pub use self::salvage::salvage;

/// A durable commit syncs all that is unsynced, so no more than this is left to gather.
const MOST_UNSYNCED: u64 = 1 << 20;

pub struct Log {
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    cipher: Arc<Cipher>,
    catalog: Catalog,
    /// Where the last frame that was taken in ends, and its tag.
    end: u64,
    last_tag: Tag,
    /// How much of the file is known to be synced.
    synced: u64,
    /// Where the latest durable frame ends.
    durable_end: u64,
    /// Where the latest commit or saved map ends. The frames after it may yet be taken back.
    settled_end: u64,
    /// If the log ends in frames of a transaction that has not committed: its database, and where they start.
    uncommitted: Option<(u64, u64)>,
    name: Name,
    /// Where the latest saved map ends.
    map_end: u64,
    sealer: Option<Sealer>,
}

/// Which name the file has.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Name {
    Next,
    /// The merge that made it may have been killed just after renaming it.
    CurrentUnsynced,
    Current,
}

/// How far a log is followed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// To its end. This is for whoever appends or merges, and so must know of every frame.
    All,
    /// Not into a durable commit that may yet fail.
    Settled,
    /// Not into a frame that commits to this database.
    Keeping(u64),
    /// Not beyond this offset.
    UpTo(u64),
}

/// Why [`Log::follow`] stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    End,
    /// There are more bytes, which are no frame: one is being written, or was torn or damaged.
    BadFrame,
    /// The next frame is whole, and beyond the [`Reach`] that was asked for.
    OutOfReach,
    /// Frames that were taken in have been taken back, so the file must be opened again.
    TakenBack,
}

impl Log {
    /// Starts the next file, in place of any that there is. The caller holds the merge lock.
    pub fn create_next(disk: Arc<dyn Disk>, key: &Key) -> Result<Self> {
        discard_next(&*disk)?;
        let file = disk.create_next()?;
        // If a power cut took its name, nobody could erase its header any more.
        disk.sync_names()?;
        let (bytes, cipher) = header::create(&*disk, key)?;
        file.write_at(&bytes, 0)?;
        Ok(Self::at_start(disk, file, cipher, Name::Next))
    }

    /// Opens the next file as it was when its merge last saved its progress, if it ever did. The
    /// caller holds the merge lock.
    pub fn open_next(disk: &Arc<dyn Disk>, key: &Key) -> Result<Option<(Self, MergeProgress)>> {
        let Some(file) = disk.open_next()? else {
            return Ok(None);
        };
        let Ok(cipher) = header::unlock(&*file, key) else {
            return Ok(None);
        };
        let mut log = Self::at_start(disk.clone(), file, cipher, Name::Next);
        match log.load_map() {
            Ok(progress) => Ok(progress.map(|progress| (log, progress))),
            Err(Error::Damaged { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Opens the current file, and reads to its end.
    pub fn open(disk: &Arc<dyn Disk>, key: &Key) -> Result<Self> {
        loop {
            let mut log = Self::unread(disk, key)?;
            log.load_map()?;
            let has_map = log.map_end > 0;
            match log.follow(Reach::Settled)? {
                Stop::TakenBack if log.end == FIRST_FRAME => return Err(log.damaged()),
                Stop::TakenBack => continue,
                Stop::BadFrame | Stop::End => log.refuse_damage(Reach::Settled).map(drop)?,
                Stop::OutOfReach => {}
            }
            // A file gets its name only after its base is whole and synced.
            if log.catalog.base_size().is_none() {
                return Err(log.damaged());
            }
            if !has_map {
                tracing::warn!("the pointer to the saved map was torn, so the whole file was read");
                log.map_end = 0;
            }
            return Ok(log);
        }
    }

    /// Opens the current file, and reads only its header.
    pub fn unread(disk: &Arc<dyn Disk>, key: &Key) -> Result<Self> {
        loop {
            let file = disk.open()?.ok_or(Error::NotAPageFile)?;
            match header::unlock(&*file, key) {
                // A merge has replaced the file just now, and erased this one's header.
                Err(_) if !file.is_current()? => {}
                cipher => {
                    return Ok(Self::at_start(
                        disk.clone(),
                        file,
                        cipher?,
                        Name::CurrentUnsynced,
                    ));
                }
            }
        }
    }

    fn at_start(disk: Arc<dyn Disk>, file: Box<dyn File>, cipher: Cipher, name: Name) -> Self {
        Self {
            disk,
            file: file.into(),
            cipher: cipher.into(),
            catalog: Catalog::default(),
            end: FIRST_FRAME,
            last_tag: Tag::default(),
            synced: 0,
            durable_end: 0,
            settled_end: 0,
            uncommitted: None,
            name,
            map_end: 0,
            sealer: None,
        }
    }

    /// Another position in the same file, which starts here.
    pub fn fork(&self) -> Self {
        self.fork_with(self.catalog.clone())
    }

    /// The same, only for [`Self::read_record`]. A large transaction makes one for each batch, and its map grows with each.
    pub fn fork_for_records(&self) -> Self {
        self.fork_with(self.catalog.only_salts())
    }

    fn fork_with(&self, catalog: Catalog) -> Self {
        Self {
            disk: self.disk.clone(),
            file: self.file.clone(),
            cipher: self.cipher.clone(),
            catalog,
            sealer: None,
            ..*self
        }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn cores(&self) -> usize {
        self.disk.cores()
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// Where the frames start that end the log, if they are this database's and no commit is among them.
    pub fn uncommitted_from(&self, database: u64) -> Option<u64> {
        let (owner, start) = self.uncommitted?;
        (owner == database).then_some(start)
    }

    pub fn is_current(&self) -> Result<bool> {
        Ok(self.file.is_current()?)
    }

    /// How many bytes have yet to be taken in.
    pub fn unread_bytes(&self) -> Result<u64> {
        Ok(self.file.size()?.saturating_sub(self.end))
    }

    /// Takes in new frames.
    pub fn follow(&mut self, reach: Reach) -> Result<Stop> {
        self.follow_beyond(reach, 0, |_| {})
    }

    /// The same, where the file is known to have been synced as far as `proven`.
    pub fn follow_beyond(
        &mut self,
        reach: Reach,
        proven: u64,
        mut visit: impl FnMut(&Frame),
    ) -> Result<Stop> {
        let (durable_before, mut mark) = (self.durable_end, None);
        let stop = loop {
            // One read shows both that the last frame is still there, and whether there is another.
            let mut bytes = [0; TAG_SIZE + PREFIX_SIZE];
            let count = self
                .frames()
                .read_at(&mut bytes, self.end - TAG_SIZE as u64)?;
            let Some(prefix) = bytes[..count].strip_prefix(&self.last_tag) else {
                return Ok(Stop::TakenBack);
            };
            if prefix.is_empty() {
                break Stop::End;
            }
            let frame = self.frames().frame_with_prefix(self.end, prefix)?;
            let Some(frame) = frame.filter(|it| it.summary.previous == self.last_tag) else {
                break Stop::BadFrame;
            };
            if mark.is_none() {
                mark = Some(self.frames().mark()?);
            }
            // A power cut can keep a summary and lose a record before it. A frame that was synced
            // is not torn, and damage to one of its records need only fail the reads of that page.
            let is_synced = frame.end() <= proven.max(mark.unwrap_or(0));
            if !is_synced && !self.frames().has_whole_records(&frame)? {
                break Stop::BadFrame;
            }
            let is_in_reach = match reach {
                Reach::All => true,
                Reach::Settled => is_synced || self.is_settled(&frame)?,
                Reach::Keeping(database) => frame.summary.change.commits_to() != Some(database),
                Reach::UpTo(offset) => frame.end() <= offset,
            };
            if !is_in_reach {
                break Stop::OutOfReach;
            }
            self.take_in(&frame);
            visit(&frame);
        };
        self.synced = self.synced.max(mark.unwrap_or(0).min(self.end));
        // The writer may have been killed before it could sync. Nobody must act on a
        // durable commit that a power cut could undo. A failing disk must still be readable.
        if self.durable_end > self.synced.max(durable_before)
            && let Err(error) = self.sync()
        {
            tracing::warn!(%error, "could not sync another connection's commit");
        }
        Ok(stop)
    }

    /// Whether a frame beyond the sync mark may be shown. A durable commit may not until its writer has
    /// finished with it, which a later frame, a free append lock or a newer mark each prove.
    fn is_settled(&self, frame: &Frame) -> Result<bool> {
        let change = &frame.summary.change;
        if !change.is_durable() || change.commits_to().is_none() {
            return Ok(true);
        }
        let has_finished = self.file.size()? > frame.end()
            || self.disk.open_lock(LockName::Append)?.try_lock()?
            || self.frames().mark()? >= frame.end();
        // The writer may have finished by taking it back.
        let is_there = |found: Frame| found.tag == frame.tag;
        Ok(has_finished && self.frames().frame_at(frame.offset)?.is_some_and(is_there))
    }

    /// Opens a record into `buffer`.
    pub fn read_record(&self, location: Location, buffer: &mut Vec<u8>) -> Result<()> {
        let bytes = location.offset()..location.offset() + location.size() as u64;
        match self.open_record(location, buffer) {
            Err(Error::Damaged { .. }) if self.frames().repair(bytes) => {
                self.open_record(location, buffer)
            }
            result => result,
        }
    }

    fn open_record(&self, location: Location, buffer: &mut Vec<u8>) -> Result<()> {
        let offset = location.offset();
        buffer.resize(location.size(), 0);
        let count = self.frames().read_at(buffer, offset)?;
        let size = self
            .catalog
            .salt_at(offset)
            .and_then(|salt| {
                self.cipher
                    .open(salt, offset, Purpose::Record, &mut buffer[..count])
            })
            .ok_or(Error::Damaged { offset })?
            .len();
        buffer.truncate(size);
        Ok(())
    }

    /// Removes what a dead writer or a power cut left after the last frame. The caller holds the
    /// append lock.
    pub fn remove_bad_frame(&mut self) -> Result<()> {
        if self.refuse_damage(Reach::All)? != Stop::BadFrame {
            return Ok(());
        }
        tracing::info!(offset = self.end, "removing a torn frame");
        self.cut_back(self.end)
    }

    /// Takes back the frames from `offset` on. The caller holds the append lock.
    pub fn cut_back(&self, offset: u64) -> Result<()> {
        self.file.truncate(offset)?;
        Ok(self.file.sync()?)
    }

    /// Appends a frame. The caller holds the append lock, and has followed to the end.
    pub fn append(&mut self, change: Change, records: &[Vec<u8>]) -> Result<Frame> {
        let frame = self.append_one(change, records)?;
        // Frames that are no commit may yet be taken back, and the mark never goes back.
        let moves_the_mark = self.synced == self.end && self.settled_end == self.end;
        // The frame counts whether or not this works, and the next one tries again.
        if let Err(error) = self.append_parity_if_due(moves_the_mark) {
            tracing::warn!(%error, "could not append parity");
        }
        if moves_the_mark {
            self.write_mark(self.synced);
        }
        Ok(frame)
    }

    fn append_parity_if_due(&mut self, must_sync: bool) -> Result<()> {
        let unprotected = self.catalog.parity_end().max(FIRST_FRAME)..self.end;
        if let Some(parity) = Parity::of(&*self.file, unprotected)? {
            self.append_one(Change::Parity(parity), &[])?;
            // Only what is below the mark can be rebuilt, and a block that cannot be read stops every reader.
            if must_sync {
                self.sync()?;
            }
        }
        Ok(())
    }

    fn append_one(&mut self, change: Change, records: &[Vec<u8>]) -> Result<Frame> {
        // A sealer is ahead of the end after a failed write, and behind it after another's frame.
        let mut sealer = match self.sealer.take() {
            Some(sealer) if sealer.offset() == self.end => sealer,
            _ => Sealer::new(&*self.disk, self.end)?,
        };
        let has_a_copy = self.catalog.databases().nth(1).is_some();
        let synced = if has_a_copy && change.is_durable() && change.commits_to().is_some() {
            // A power cut can take the mark that follows this commit. Damage to a copy's frame before
            // it would then pass for a torn write, and the commit would be cut off too. So those
            // frames are synced first, and the commit itself says that they were.
            if self.synced < self.end {
                self.sync()?;
            }
            self.end
        } else {
            // A power cut during a rollback can spoil the first frame that is being taken back, and
            // keep the later ones. They must not make that look like damage.
            self.synced.min(self.settled_end)
        };
        let summary = Summary {
            previous: self.last_tag,
            synced,
            change,
        };
        let (frame, bytes) = Frame::seal(&self.cipher, &mut sealer, summary, records);
        let must_sync =
            frame.summary.change.is_durable() || frame.end() > self.synced + MOST_UNSYNCED;
        let mut result = self.file.write_at(&bytes, self.end).map_err(Error::from);
        // A disk can store what it reports as failed, unless it reports that it is full.
        let is_full =
            matches!(&result, Err(Error::Io(it)) if it.kind() == std::io::ErrorKind::StorageFull);
        let may_be_a_whole_commit = !is_full
            && matches!(&frame.summary.change, Change::Pages(batch, _) if batch.commit.is_some());
        if must_sync {
            result = result.and_then(|()| self.sync());
        }
        if let Err(error) = result {
            // The caller is told that it failed, so it must not show later.
            let removed = (self.file.truncate(self.end))
                .or_else(|_| self.file.write_at(&[0; PREFIX_SIZE], self.end));
            return Err(match removed.and(self.file.sync()) {
                Err(cause) if may_be_a_whole_commit => Error::CommitInDoubt(cause),
                Err(_) | Ok(()) => error,
            });
        }
        self.take_in(&frame);
        if must_sync {
            self.synced = self.end;
        }
        self.sealer = Some(sealer);
        Ok(frame)
    }

    /// Writes the sync mark that a writer was killed before writing. The caller holds the append
    /// lock, and has followed to the end.
    pub fn complete_mark(&self) -> Result<()> {
        if self.durable_end <= self.synced && self.durable_end > self.frames().mark()? {
            self.write_mark(self.durable_end);
        }
        Ok(())
    }

    /// Brings every commit below the sync mark. The caller holds the append lock.
    pub fn sync_commits(&mut self) -> Result<()> {
        if self.is_current()?
            && self.follow(Reach::All)? != Stop::TakenBack
            && self.settled_end > self.frames().mark()?
        {
            self.sync()?;
            self.write_mark(self.settled_end);
        }
        Ok(())
    }

    pub fn is_map_due(&self, settings: &Settings) -> bool {
        // However large the databases are, maps stay a small share of what is written.
        let pages: usize = self
            .catalog
            .databases()
            .map(|it| it.1.pages().count())
            .sum();
        self.end - self.map_end > settings.map_interval.max(64 * pages as u64)
    }

    /// The caller holds the append lock, and has followed to the end.
    pub fn save_map(&mut self, progress: Option<MergeProgress>) -> Result<()> {
        let frame = self.append(Change::SavedMap(self.catalog.clone(), progress), &[])?;
        let pointer = MapPointer {
            offset: frame.offset,
            tag: frame.tag,
        };
        let bytes = pointer.seal(&*self.disk, &self.cipher)?;
        Ok(self.file.write_at(&bytes, POINTER_OFFSET)?)
    }

    /// Makes this, the next file, the current one. The first durable commit syncs its name.
    pub fn promote(&mut self) -> Result<()> {
        self.save_map(None)?;
        // Only what is below the mark can be repaired.
        self.move_mark(self.map_end)?;
        self.file.sync()?;
        Ok(self.disk.promote_next()?)
    }

    /// Overwrites the salt of a file that has been replaced. The blocks that the disk keeps of it
    /// can then not be decrypted even with the key. Those who have it open can go on reading.
    pub fn erase_header(&self) -> Result<()> {
        erase_header(&*self.file)
    }

    pub fn sync(&mut self) -> Result<()> {
        self.file.sync()?;
        if self.name == Name::CurrentUnsynced {
            self.disk.sync_names()?;
            self.name = Name::Current;
        }
        self.synced = self.end;
        Ok(())
    }

    /// The mark is not synced itself. It reaches the disk with the next sync, or when the system
    /// writes it back. The commit has worked whether or not this does.
    fn write_mark(&self, synced: u64) {
        // A merge that resumes cuts its file back.
        if self.name == Name::Next {
            return;
        }
        if let Err(error) = self.move_mark(synced) {
            tracing::warn!(%error, "could not write the sync mark");
        }
    }

    fn move_mark(&self, synced: u64) -> Result<()> {
        let frames = self.frames();
        // Damage that no read has met yet must not get into the new parity.
        if let Err(error) = frames.mark().and_then(|old| frames.tail(old).repair()) {
            tracing::warn!(%error, "could not check the last blocks");
        }
        let mark = SyncMark(synced).seal(&*self.disk, &self.cipher)?;
        self.file.write_at(&mark, MARK_OFFSET)?;
        frames.tail(synced).protect()
    }

    fn take_in(&mut self, frame: &Frame) {
        self.catalog.apply(frame);
        self.uncommitted = match &frame.summary.change {
            Change::Pages(batch, _) if batch.commit.is_none() => {
                let start = self.uncommitted_from(batch.database);
                Some((batch.database, start.unwrap_or(frame.offset)))
            }
            Change::Parity(_) => self.uncommitted,
            Change::Pages(..) | Change::Copy { .. } | Change::Remove(_) | Change::SavedMap(..) => {
                None
            }
        };
        self.end = frame.end();
        self.last_tag = frame.tag;
        self.synced = self.synced.max(frame.summary.synced);
        if frame.summary.change.is_durable() {
            self.durable_end = self.end;
        }
        if frame.summary.change.is_durable() || frame.summary.change.commits_to().is_some() {
            self.settled_end = self.end;
        }
        if matches!(frame.summary.change, Change::SavedMap(..)) {
            self.map_end = self.end;
        }
    }

    /// Moves on to the latest saved map, if the pointer names one, and returns what it says of a
    /// merge.
    fn load_map(&mut self) -> Result<Option<MergeProgress>> {
        let Some(MapPointer { offset, tag }) = self.map_pointer()? else {
            return Ok(None);
        };
        let mut frame = self.frames().frame_at(offset)?;
        if frame.is_none() && self.frames().repair(offset..offset + 1) {
            frame = self.frames().frame_at(offset)?;
        }
        let frame = frame.filter(|it| it.tag == tag);
        let mut frame = frame.ok_or(Error::Damaged { offset })?;
        let Change::SavedMap(catalog, progress) = &mut frame.summary.change else {
            return Err(Error::Damaged { offset });
        };
        self.catalog = std::mem::take(catalog);
        let progress = progress.clone();
        self.take_in(&frame);
        self.synced = self.end;
        Ok(progress)
    }

    fn map_pointer(&self) -> Result<Option<MapPointer>> {
        let mut bytes = [0; POINTER_SIZE];
        self.file.read_at(&mut bytes, POINTER_OFFSET)?;
        Ok(MapPointer::open(bytes, &self.cipher))
    }

    /// Fails if the log ends before what is known to have been synced. Taking that for a torn write
    /// would silently drop commits. This may take in more frames.
    pub fn refuse_damage(&mut self, reach: Reach) -> Result<Stop> {
        let mut repaired_at = None;
        loop {
            let (end, mark) = (self.end, self.frames().mark()?);
            let proven = mark.max(self.synced_by_later_frames()?);
            // Without the append lock, the frame may only have been incomplete when it was read, and
            // the later frames may have been taken back since.
            match self.follow_beyond(reach, proven, |_| {})? {
                Stop::BadFrame if self.end > end => {}
                Stop::BadFrame if proven > end => {
                    // A disk that does not keep the repair must not be asked for ever.
                    let is_second_try = repaired_at.replace(end) == Some(end);
                    if is_second_try || !self.frames().repair(end..end + 1) {
                        return Err(self.damaged());
                    }
                }
                Stop::End if mark > self.end => return Err(self.damaged()),
                stop @ (Stop::BadFrame | Stop::End | Stop::OutOfReach | Stop::TakenBack) => {
                    return Ok(stop);
                }
            }
        }
    }

    /// Looks beyond the end for a frame that says that more than the end had been synced.
    fn synced_by_later_frames(&self) -> Result<u64> {
        let frames = self.frames();
        let frame = frames.search(self.end + 1, |frame| frame.summary.synced > self.end)?;
        Ok(frame.map_or(0, |frame| frame.summary.synced))
    }

    fn frames(&self) -> FrameReader<'_> {
        FrameReader::new(&*self.file, &self.cipher)
    }

    fn damaged(&self) -> Error {
        Error::Damaged { offset: self.end }
    }
}

/// Removes the next file, so that the key cannot open what the disk keeps of it. The caller holds
/// the merge lock.
pub fn discard_next(disk: &dyn Disk) -> Result<()> {
    if let Some(file) = disk.open_next()? {
        // It may be the file that a merge has replaced, which a power cut must not bring back.
        disk.sync_names()?;
        erase_header(&*file)?;
        disk.remove_next()?;
    }
    Ok(())
}

fn erase_header(file: &dyn File) -> Result<()> {
    // It is also someone's backup, and is left as any other copy would be.
    if file.has_name_elsewhere()? {
        return Ok(());
    }
    // An empty file has no header, and a full disk would have no room for one.
    for offset in header::HEADER_OFFSETS {
        let length = file.size()?.saturating_sub(offset).min(HEADER_SIZE as u64);
        if length > 0 {
            file.write_at(&[0; HEADER_SIZE][..length as usize], offset)?;
        }
    }
    Ok(file.sync()?)
}
