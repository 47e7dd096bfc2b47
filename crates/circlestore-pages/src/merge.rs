//! Writing a new base beside readers and writers, and switching to it by a rename.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    Error, Key, PageFile, Result,
    disk::{Lock, LockName},
    format::frame::{Batch, Change, Durability},
    log::{Log, Reach, discard_next},
    page_map::{Copied, Location, MergeProgress},
    versions::{Pages, Versions},
};

/// Writers are kept out only once so few pages are left to copy. The limit rises by as much again
/// after each so many passes, in case they change pages as fast as those are copied.
const FEW_PAGES: usize = 256;
const PATIENT_PASSES: usize = 16;

/// A merge under way. It saves its progress as it goes, so if it is dropped or killed,
/// [`PageFile::resume_or_start_merge`] goes on with it.
///
/// When it has finished, the file holds nothing that was overwritten or removed before it first
/// started. That is how a purge ends. A connection keeps the old, nameless file open until its next
/// transaction.
pub struct Merge {
    file: PageFile,
    source: Versions,
    target: Versions,
    label: u64,
    copied: Copied,
    /// The pages that the pass still has to copy, by database.
    remaining: VecDeque<(u64, VecDeque<u32>)>,
    passes: usize,
    phase: Phase,
    progress: Progress,
    _merge_lock: Box<dyn Lock>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Copying,
    /// The pass is short, and the switch follows it.
    Closing,
    /// Others may now append to the target, so the merge must not.
    Renamed,
    Finished,
}

/// Whether the target is worth keeping if the merge stops.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unsaved,
    Saved,
    /// The target has another key, and the caller may forget that.
    NeverSaved,
}

impl Merge {
    pub(crate) fn start(file: PageFile, key: &Key) -> Result<Self> {
        let (merge_lock, source) = Self::open_source(&file)?;
        let target = Log::create_next(file.disk.clone(), key)?;
        Self::new(file, merge_lock, source, target, Progress::NeverSaved)
    }

    pub(crate) fn resume_or_start(file: PageFile, label: u64) -> Result<Self> {
        let (merge_lock, source) = Self::open_source(&file)?;
        // A power cut or a restored backup may have given the source another history.
        let saved = Log::open_next(&file.disk, &file.key)?.filter(|(_, progress)| {
            let (end, salt) = progress.source;
            end <= source.log.end() && source.log.catalog().salt_at(end - 1) == Some(&salt)
        });
        let Some((target, saved)) = saved else {
            let target = Log::create_next(file.disk.clone(), &file.key)?;
            let mut merge = Self::new(file, merge_lock, source, target, Progress::Unsaved)?;
            merge.label = label;
            return Ok(merge);
        };
        target.cut_back(target.end())?;
        let mut merge = Self::new(file, merge_lock, source, target, Progress::Saved)?;
        merge.label = saved.label;
        merge.copied = saved.copied;
        Ok(merge)
    }

    /// What the caller gave when this merge first started, to tell what it covers.
    pub fn label(&self) -> u64 {
        self.label
    }

    /// Gives the merge up, and frees the room that it has taken.
    pub fn abandon(mut self) {
        self.progress = Progress::Unsaved;
    }

    fn open_source(file: &PageFile) -> Result<(Box<dyn Lock>, Versions)> {
        let merge_lock = file.disk.open_lock(LockName::Merge)?;
        if !merge_lock.try_lock()? {
            return Err(Error::Busy);
        }
        Ok((merge_lock, file.open_versions()?))
    }

    fn new(
        file: PageFile,
        merge_lock: Box<dyn Lock>,
        source: Versions,
        target: Log,
        progress: Progress,
    ) -> Result<Self> {
        tracing::info!(bytes = source.log.end(), written = target.end(), "merging");
        Ok(Self {
            source,
            target: Versions::new(target, file.settings)?,
            file,
            label: 0,
            copied: BTreeMap::new(),
            remaining: VecDeque::new(),
            passes: 0,
            phase: Phase::Copying,
            progress,
            _merge_lock: merge_lock,
        })
    }

    /// Copies about a megabyte, and returns whether the merge has finished.
    ///
    /// The last step keeps writers out. It fails as [`Error::Busy`] while a write transaction is
    /// open. After that or any other failure it can be called again.
    pub fn advance(&mut self) -> Result<bool> {
        match self.phase {
            Phase::Copying | Phase::Closing if !self.remaining.is_empty() => {
                self.copy_some()?;
                self.save_progress_if_due()?;
            }
            Phase::Copying => {
                if self.plan_pass()? <= self.few_pages() {
                    self.phase = Phase::Closing;
                }
            }
            Phase::Closing => {
                // If writers are in the way, more will have changed by the next try.
                self.phase = Phase::Copying;
                self.switch()?;
            }
            Phase::Renamed => {
                // Until the name is synced, a power cut can bring the old file back.
                self.file.disk.sync_names()?;
                self.source.log.erase_header()?;
                self.file.disk.remove_next()?;
                self.file.forget_latest();
                tracing::info!(bytes = self.target.log.end(), "merged");
                self.phase = Phase::Finished;
            }
            Phase::Finished => {}
        }
        Ok(self.phase == Phase::Finished)
    }

    /// Whether the new file has the name.
    pub(crate) fn has_switched(&self) -> bool {
        matches!(self.phase, Phase::Renamed | Phase::Finished)
    }

    pub(crate) fn finish(mut self) -> Result<()> {
        while !self.advance()? {}
        Ok(())
    }

    fn few_pages(&self) -> usize {
        FEW_PAGES * (1 + self.passes / PATIENT_PASSES)
    }

    fn save_progress_if_due(&mut self) -> Result<()> {
        let (source, target) = (&mut self.source.log, &mut self.target.log);
        if self.progress == Progress::NeverSaved || !target.is_map_due(&self.file.settings) {
            return Ok(());
        }
        // The progress is of no use if a power cut takes away the frames that it refers to.
        source.sync()?;
        let salt = source.catalog().salt_at(source.end() - 1);
        target.save_map(Some(MergeProgress {
            label: self.label,
            source: (source.end(), *salt.expect("every frame has one")),
            copied: self.copied.clone(),
        }))?;
        // A power cut that tore the pointer to it would undo all the progress.
        target.sync()?;
        self.progress = Progress::Saved;
        Ok(())
    }

    /// Takes a new snapshot, and returns how many pages it has that the target lacks.
    fn plan_pass(&mut self) -> Result<usize> {
        self.remaining.clear();
        if self.file.catch_up(&mut self.source)? {
            // Frames were taken back, so a location may now mean other bytes.
            self.copied.values_mut().for_each(|pages| pages.fill(None));
        }
        self.passes += 1;
        let catalog = self.source.log.catalog();
        // The pages that two databases share must be written once. So only the first is copied from
        // nothing, and in a later pass the others start as copies of it.
        let template = self.copied.keys().next().copied();
        let mut remaining = VecDeque::new();
        let mut count = 0;
        for (number, map) in catalog.databases() {
            if !self.copied.contains_key(&number) {
                if let Some(from) = template {
                    let change = Change::Copy { from, to: number };
                    self.target.log.append(change, &[])?;
                    self.copied.insert(number, self.copied[&from].clone());
                } else if !remaining.is_empty() {
                    count += self.few_pages() + 1;
                    continue;
                }
            }
            let copied = self.copied.get(&number).map_or(&[][..], Vec::as_slice);
            let mut pages: Vec<u32> = (0..)
                .zip(map.pages().iter())
                .filter(|(page, version)| copied.get(*page as usize) != Some(&Some(*version)))
                .map(|(page, _)| page)
                .collect();
            // If the app only ever runs briefly, what keeps changing must not hold up the rest.
            pages.sort_by_key(|page| copied.get(*page as usize).is_some_and(Option::is_some));
            count += pages.len();
            remaining.push_back((number, pages.into()));
        }
        for number in self.copied.keys().copied().collect::<Vec<_>>() {
            if catalog.database(number).is_err() {
                self.target.log.append(Change::Remove(number), &[])?;
                self.copied.remove(&number);
            }
        }
        self.remaining = remaining;
        Ok(count)
    }

    /// Appends one batch. It has no pages if only the database's size is to be set.
    fn copy_some(&mut self) -> Result<()> {
        let Some((number, remaining)) = self.remaining.front_mut() else {
            return Ok(());
        };
        let map = self.source.log.catalog().database(*number)?;
        let (size, page_count) = (map.size(), map.pages().count());
        let versions: Vec<(u32, Location)> = (remaining.iter())
            .take(self.file.settings.buffered_pages.max(1))
            .map(|page| (*page, map.committed(*page)))
            .collect();
        let (compressed, pages) =
            match read_batch(&mut self.source, &self.target, *number, &versions) {
                Ok(read) => read,
                Err(error) => {
                    // Its frame may have been taken back, so another try needs a new snapshot.
                    self.remaining.clear();
                    return Err(error);
                }
            };
        // Nobody reads the target yet, so each batch can be a commit.
        let batch = Batch {
            database: *number,
            is_first: true,
            cut_at: None,
            size,
            commit: Some(Durability::Recomputable),
        };
        let is_all_compressed = pages.is_empty() && !compressed.is_empty();
        if !compressed.is_empty() {
            self.target.append_compressed(batch, compressed)?;
        }
        if !is_all_compressed {
            self.target.append_to_base(batch, &pages)?;
        }
        let copied = self.copied.entry(*number).or_default();
        copied.resize(page_count, None);
        for (page, location) in &versions {
            copied[*page as usize] = Some(*location);
        }
        remaining.drain(..versions.len());
        if remaining.is_empty() {
            self.remaining.pop_front();
        }
        Ok(())
    }

    fn switch(&mut self) -> Result<()> {
        let mut locks = Vec::new();
        for name in [LockName::EvenWriter, LockName::OddWriter] {
            let lock = self.file.disk.open_lock(name)?;
            if !lock.try_lock()? {
                // Waiting for one long transaction is no sign that writers outrun the merge.
                self.passes = self.passes.saturating_sub(1);
                return Err(Error::Busy);
            }
            locks.push(lock);
        }
        // Nothing can be committed now. A frame that is bad but not torn must stop the merge, which
        // would otherwise drop the commits after it for good.
        let count = self.plan_pass()?;
        let planned_end = self.source.log.end();
        self.source.log.refuse_damage(Reach::All)?;
        // A read that failed only once has hidden commits from the plan.
        if self.source.log.end() != planned_end {
            self.remaining.clear();
            return Ok(());
        }
        if count > 2 * self.few_pages() {
            return Ok(());
        }
        while !self.remaining.is_empty() {
            self.copy_some()?;
        }
        if self.copied.len() < self.source.log.catalog().databases().count() {
            return Ok(());
        }
        self.target.log.promote()?;
        self.phase = Phase::Renamed;
        self.progress = Progress::Unsaved;
        Ok(())
    }
}

/// Returns the records that can be copied as they are, and the other pages. Most pages have not changed since the last
/// merge or load compressed them, and compressing them again would be most of the work.
fn read_batch(
    source: &mut Versions,
    target: &Versions,
    database: u64,
    versions: &[(u32, Location)],
) -> Result<(BTreeMap<u32, Vec<u8>>, Pages)> {
    let (mut compressed, mut numbers, mut locations) = (BTreeMap::new(), Vec::new(), Vec::new());
    let map = target.log.catalog().database(database).ok();
    for &(page, location) in versions {
        // Where the target has an earlier version, a difference from that may be shorter.
        if map.is_none_or(|it| it.committed(page) == Location::ZEROS)
            && let Some(record) = source.read_if_compressed(location)?
        {
            compressed.insert(page, record);
        } else {
            numbers.push(page);
            locations.push(location);
        }
    }
    let rebuilt = source.read_all(&locations)?.into_iter();
    let pages = numbers
        .into_iter()
        .zip(rebuilt.map(|it| Box::new(it.bytes)));
    Ok((compressed, pages.collect()))
}

impl Drop for Merge {
    fn drop(&mut self) {
        // If this fails, the next merge or the next opening removes it.
        if self.progress != Progress::Saved {
            let _ = discard_next(&*self.file.disk);
        }
    }
}
