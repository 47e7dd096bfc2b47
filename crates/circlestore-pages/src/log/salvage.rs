//! Cutting a file that is refused as damaged back to its last whole commit.

use std::{io, ops::Range, sync::Arc};

use super::{Log, Reach, Stop};
use crate::{
    Error, Key, Result, Settings,
    disk::{Disk, LockName},
    versions::Versions,
};

const PAGES_READ_AT_ONCE: usize = 256;

/// Makes a damaged or shortened file open again, without the commits from the damage on. Those are
/// differences from what is lost, so they cannot be used. Nothing else may have the file open.
///
/// `keep` is given the offset of the cut and the bytes beyond it, before anything changes. Returns
/// whether it found damage that it could cut off. Damage to the base is an error, and changes nothing.
pub fn salvage(
    disk: impl Disk,
    key: Key,
    keep: impl FnOnce(u64, &[u8]) -> io::Result<()>,
) -> Result<bool> {
    let disk: Arc<dyn Disk> = Arc::new(disk);
    let append_lock = disk.open_lock(LockName::Append)?;
    append_lock.lock()?;
    let (mut log, frames) = read_past_damage(&disk, &key, Reach::All)?;
    if let Some(offset) = first_with_a_bad_record(&log, &frames)? {
        // Later commits may have replaced every page that depended on the record.
        match read_every_page(&disk, &key) {
            Err(Error::Damaged { .. }) => {}
            sound => return sound.map(|()| false),
        }
        log = read_past_damage(&disk, &key, Reach::UpTo(offset))?.0;
    } else {
        match Log::open(&disk, &key) {
            Err(Error::Damaged { .. }) => {}
            sound => return sound.map(|_| false),
        }
    }
    if log.catalog.base_size().is_none() {
        return Err(log.damaged());
    }
    let mut lost = vec![0; log.unread_bytes()? as usize];
    log.file.read_at(&mut lost, log.end)?;
    keep(log.end, &lost)?;
    tracing::warn!(offset = log.end, bytes = lost.len(), "cutting off damage");
    // Until the mark and the pointer have moved too, the file is still refused, and can be salvaged again.
    log.cut_back(log.end)?;
    log.save_map(None)?;
    log.sync().map(|()| true)
}

fn read_every_page(disk: &Arc<dyn Disk>, key: &Key) -> Result<()> {
    let mut log = Log::open(disk, key)?;
    log.follow(Reach::All)?;
    let locations: Vec<_> = (log.catalog.databases())
        .flat_map(|(_, map)| map.pages().iter())
        .collect();
    let mut versions = Versions::new(log, Settings::default())?;
    (locations.chunks(PAGES_READ_AT_ONCE)).try_for_each(|some| versions.read_all(some).map(drop))
}

/// Reads as far as frames can be rebuilt or done without. Returns where those that it read are.
fn read_past_damage(
    disk: &Arc<dyn Disk>,
    key: &Key,
    reach: Reach,
) -> Result<(Log, Vec<Range<u64>>)> {
    let mut log = Log::unread(disk, key)?;
    let mut lost_map = match log.load_map() {
        Err(Error::Damaged { .. }) => log.map_pointer()?,
        loaded => loaded.map(|_| None)?,
    };
    let (mut frames, mut repaired_at) = (Vec::new(), None);
    loop {
        let stop = log.follow_beyond(reach, u64::MAX, |it| frames.push(it.offset..it.end()))?;
        let end = log.end;
        if let Some(map) = lost_map.take_if(|it| it.offset == end) {
            // A saved map only repeats what the frames before it say.
            log.catalog.note_saved_map(end);
            let next = log
                .frames()
                .search(end + 1, |it| it.summary.previous == map.tag)?;
            let Some(next) = next.filter(|it| reach != Reach::UpTo(it.offset)) else {
                return Ok((log, frames));
            };
            log.take_in(&next);
            frames.push(next.offset..next.end());
        } else if stop != Stop::BadFrame
            || repaired_at.replace(end) == Some(end)
            || !log.frames().repair(end..end + 1)
        {
            return Ok((log, frames));
        }
    }
}

/// Looks only at the end of the file, which has no parity yet. An earlier record is rebuilt when it is
/// read, and cutting there would cost more than the one page that it holds.
fn first_with_a_bad_record(log: &Log, frames: &[Range<u64>]) -> Result<Option<u64>> {
    let reader = log.frames();
    for bytes in frames.iter().filter(|it| it.end > log.catalog.parity_end()) {
        let frame = reader.frame_at(bytes.start)?.ok_or(log.damaged())?;
        let is_whole = reader.has_whole_records(&frame)?
            || (reader.repair(bytes.clone()) && reader.has_whole_records(&frame)?);
        if !is_whole {
            return Ok(Some(bytes.start));
        }
    }
    Ok(None)
}
