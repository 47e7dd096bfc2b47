//! What someone who has the key can get out of a file's bytes, for testing purges.

use std::{ops::Range, sync::Arc};

use crate::{
    Key, Page, Result, Settings,
    disk::{Disk, SimulatedDisk},
    format::frame::Change,
    log::{Log, Reach},
    versions::Versions,
};

/// One version of one page.
pub struct RecoveredPage {
    /// The database that it was written to.
    pub database: u64,
    /// Where its record is in the file.
    pub record: Range<usize>,
    /// Its contents.
    pub bytes: Page,
}

/// Every version of every page in a file, whether it is old, removed, or was never committed. The
/// file may be one that a merge has not finished. It fails only if the key does not open the file.
pub fn recover_pages(file: Vec<u8>, key: &Key) -> Result<Vec<RecoveredPage>> {
    let disk: Arc<dyn Disk> = Arc::new(SimulatedDisk::holding(0, file));
    let (mut log, mut records) = (Log::unread(&disk, key)?, Vec::new());
    log.follow_beyond(Reach::All, u64::MAX, |frame| {
        if let Change::Pages(batch, _) = &frame.summary.change {
            records.extend(frame.records().map(|(_, it)| (batch.database, it)));
        }
    })?;
    let mut versions = Versions::new(log, Settings::default())?;
    let pages = records.into_iter().filter_map(|(database, location)| {
        let start = location.offset() as usize;
        Some(RecoveredPage {
            database,
            record: start..start + location.size(),
            bytes: versions.read(location).ok()?.bytes,
        })
    });
    Ok(pages.collect())
}
