//! A disk in memory, for tests. It knows what was synced, and can fail at any operation.

use std::{collections::BTreeMap, io, sync::Arc};

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use super::{Disk, File, Lock, LockName};

const SECTOR: usize = 512;

/// How a [`SimulatedDisk`] fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// One operation fails as on a full disk. A write is left half done.
    Once,
    /// That operation and all later ones fail, as if every process had died, until a restart.
    Stop,
}

/// A seeded disk in memory. Clones share it. Its random bytes are no secret.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<Machine>>);

struct Machine {
    rng: Rng,
    /// Every file that there has been, since a disk keeps the blocks of a removed one.
    files: Vec<Contents>,
    names: Names,
    /// What the names may be after a power cut.
    maybe_names: Vec<Names>,
    holders: BTreeMap<LockName, u64>,
    /// The fault to come, and how many operations succeed before it.
    planned: Option<(Fault, u32)>,
    /// How many reads come before the one that gives wrong bytes.
    misread_after: Option<u32>,
    is_stopped: bool,
    bytes_written: u64,
}

#[derive(Clone, Copy, Default)]
struct Names {
    current: Option<usize>,
    next: Option<usize>,
}

#[derive(Clone, Default)]
struct Contents {
    visible: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Operation>,
    /// Reads of this byte fail until it is written again.
    unreadable: Option<usize>,
}

#[derive(Clone)]
enum Operation {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

struct SimulatedFile(SimulatedDisk, usize);

struct SimulatedLock {
    disk: SimulatedDisk,
    name: LockName,
    id: u64,
}

impl Operation {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => {
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::Truncate(size) => file.resize(*size, 0),
        }
    }
}

impl Contents {
    fn change(&mut self, operation: Operation) {
        operation.apply(&mut self.visible);
        self.unsynced.push(operation);
    }

    /// Each sector of each unsynced write arrives, is lost or is garbled, whatever became of those
    /// before it.
    fn lose_power(&mut self, rng: &mut Rng) {
        let one_in = [1, 2, 10, 100, u32::MAX][rng.usize(..5)];
        for operation in std::mem::take(&mut self.unsynced) {
            let Operation::Write(mut offset, bytes) = operation else {
                if rng.bool() {
                    operation.apply(&mut self.synced);
                }
                continue;
            };
            let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - offset % SECTOR));
            for sector in [first].into_iter().chain(rest.chunks(SECTOR)) {
                let mut bytes = sector.to_vec();
                let is_hit = rng.u32(..one_in) == 0;
                if is_hit {
                    rng.fill(&mut bytes[rng.clone().usize(..=sector.len())..]);
                }
                if !is_hit || rng.u8(..4) == 0 {
                    Operation::Write(offset, bytes).apply(&mut self.synced);
                }
                offset += sector.len();
            }
        }
        self.visible = self.synced.clone();
    }
}

impl Machine {
    fn rename(&mut self, current: Option<usize>, next: Option<usize>) {
        self.names = Names { current, next };
        self.maybe_names.push(self.names);
    }

    fn add_file(&mut self) -> usize {
        self.files.push(Contents::default());
        self.files.len() - 1
    }

    /// Counts an operation that changes the disk, and fails it if its turn has come.
    fn operate(&mut self) -> io::Result<()> {
        match self.planned {
            Some((fault, 0)) => {
                self.planned = None;
                self.is_stopped = fault == Fault::Stop;
                return Err(io::ErrorKind::StorageFull.into());
            }
            Some((fault, left)) => self.planned = Some((fault, left - 1)),
            None => {}
        }
        Ok(())
    }
}

impl SimulatedDisk {
    /// An empty disk.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Machine {
            rng: Rng::with_seed(seed),
            files: Vec::new(),
            names: Names::default(),
            maybe_names: vec![Names::default()],
            misread_after: None,
            holders: BTreeMap::new(),
            planned: None,
            is_stopped: false,
            bytes_written: 0,
        })))
    }

    /// A disk whose current file has these bytes, as after restoring a backup.
    pub fn holding(seed: u64, bytes: Vec<u8>) -> Self {
        let disk = Self::new(seed);
        let mut machine = disk.0.lock();
        machine.files.push(Contents {
            visible: bytes.clone(),
            synced: bytes,
            ..Contents::default()
        });
        machine.names.current = Some(0);
        machine.maybe_names = vec![machine.names];
        drop(machine);
        disk
    }

    /// Another disk with the same files, synced as far, and with no lock held and no fault to come.
    pub fn duplicate(&self) -> Self {
        let mut machine = self.0.lock();
        let disk = Self::new(machine.rng.u64(..));
        let mut copy = disk.0.lock();
        copy.files = machine.files.clone();
        copy.names = machine.names;
        copy.maybe_names = machine.maybe_names.clone();
        drop(copy);
        disk
    }

    /// Overwrites bytes of the current file, as decay would.
    pub fn damage(&self, range: std::ops::Range<usize>) {
        let machine = &mut *self.0.lock();
        let file = &mut machine.files[machine.names.current.expect("there is a file")];
        for bytes in [&mut file.visible, &mut file.synced] {
            bytes
                .iter_mut()
                .take(range.end)
                .skip(range.start)
                .for_each(|it| *it ^= 0xee);
        }
    }

    /// Spoils the parity of the current file's last blocks, so that damage to those stays.
    pub fn damage_tail_parity(&self) {
        let start = crate::tail::OFFSET as usize;
        self.damage(start..start + 1);
    }

    /// Makes reads of one byte of the current file fail, as those of a worn block do.
    pub fn make_unreadable(&self, offset: usize) {
        let machine = &mut *self.0.lock();
        machine.files[machine.names.current.expect("there is a file")].unreadable = Some(offset);
    }

    /// Lets so many more reads succeed, and then has one give wrong bytes. Returns whether the one
    /// that was planned before is still to come.
    pub fn misread_after(&self, reads: Option<u32>) -> bool {
        std::mem::replace(&mut self.0.lock().misread_after, reads).is_some()
    }

    /// Lets so many more changes and syncs succeed, and then fails.
    pub fn fail_after(&self, operations: u32, fault: Fault) {
        self.0.lock().planned = Some((fault, operations));
    }

    /// Whether a [`Fault::Stop`] has struck.
    pub fn is_stopped(&self) -> bool {
        self.0.lock().is_stopped
    }

    /// Makes the disk work again, with all that was written, and calls off any fault to come.
    pub fn restart(&self) {
        let mut machine = self.0.lock();
        machine.planned = None;
        machine.is_stopped = false;
    }

    /// Tears, reorders and drops what was not synced, and restarts. Close every connection first.
    pub fn lose_power(&self) {
        self.restart();
        let machine = &mut *self.0.lock();
        for file in &mut machine.files {
            file.lose_power(&mut machine.rng);
        }
        machine.names = machine.maybe_names[machine.rng.usize(..machine.maybe_names.len())];
        machine.maybe_names = vec![machine.names];
    }

    /// As [`Self::lose_power`], where nothing that was not synced arrives.
    pub fn lose_all_unsynced(&self) {
        let mut machine = self.0.lock();
        machine
            .files
            .iter_mut()
            .for_each(|file| file.unsynced.clear());
        machine.maybe_names.truncate(1);
        drop(machine);
        self.lose_power();
    }

    /// The bytes of the current file.
    pub fn current_bytes(&self) -> Vec<u8> {
        let machine = self.0.lock();
        let current = machine
            .names
            .current
            .map(|it| machine.files[it].visible.clone());
        current.unwrap_or_default()
    }

    /// The bytes of every file that there has been, the oldest first, with those that were removed.
    pub fn all_bytes(&self) -> Vec<Vec<u8>> {
        let machine = self.0.lock();
        machine.files.iter().map(|it| it.visible.clone()).collect()
    }

    /// How much has been written so far.
    pub fn bytes_written(&self) -> u64 {
        self.0.lock().bytes_written
    }

    fn running(&self) -> io::Result<MutexGuard<'_, Machine>> {
        let machine = self.0.lock();
        if machine.is_stopped {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        Ok(machine)
    }

    fn operating(&self) -> io::Result<MutexGuard<'_, Machine>> {
        let mut machine = self.running()?;
        machine.operate().map(|()| machine)
    }
}

impl Disk for SimulatedDisk {
    fn open(&self) -> io::Result<Option<Box<dyn File>>> {
        let current = self.running()?.names.current;
        Ok(current.map(|number| Box::new(SimulatedFile(self.clone(), number)) as _))
    }

    fn open_next(&self) -> io::Result<Option<Box<dyn File>>> {
        let next = self.running()?.names.next;
        Ok(next.map(|number| Box::new(SimulatedFile(self.clone(), number)) as _))
    }

    fn create_next(&self) -> io::Result<Box<dyn File>> {
        let machine = &mut *self.operating()?;
        if machine.names.next.is_some() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let number = machine.add_file();
        machine.rename(machine.names.current, Some(number));
        Ok(Box::new(SimulatedFile(self.clone(), number)))
    }

    fn remove_next(&self) -> io::Result<()> {
        let machine = &mut *self.running()?;
        machine.rename(machine.names.current, None);
        Ok(())
    }

    fn promote_next(&self) -> io::Result<()> {
        let machine = &mut *self.operating()?;
        let next = machine.names.next.ok_or(io::ErrorKind::NotFound)?;
        machine.rename(Some(next), machine.names.current);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut machine = self.operating()?;
        machine.maybe_names = vec![machine.names];
        Ok(())
    }

    fn create_temporary(&self) -> io::Result<Box<dyn File>> {
        let number = self.operating()?.add_file();
        Ok(Box::new(SimulatedFile(self.clone(), number)))
    }

    fn open_lock(&self, name: LockName) -> io::Result<Box<dyn Lock>> {
        let id = self.running()?.rng.u64(..);
        let disk = self.clone();
        Ok(Box::new(SimulatedLock { disk, name, id }))
    }

    fn fill_random(&self, bytes: &mut [u8]) -> io::Result<()> {
        self.running()?.rng.fill(bytes);
        Ok(())
    }
}

impl File for SimulatedFile {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut machine = self.0.running()?;
        let wanted = offset as usize..offset as usize + bytes.len();
        if (machine.files[self.1].unreadable).is_some_and(|it| wanted.contains(&it)) {
            return Err(io::Error::other("the block is worn out"));
        }
        let file = &machine.files[self.1].visible;
        let rest = file.get(offset as usize..).unwrap_or_default();
        let count = rest.len().min(bytes.len());
        bytes[..count].copy_from_slice(&rest[..count]);
        if machine.misread_after == Some(0) && count > 0 {
            bytes[count - 1] ^= 1;
        }
        machine.misread_after = machine.misread_after.and_then(|it| it.checked_sub(1));
        Ok(count)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut machine = self.0.running()?;
        let result = machine.operate();
        let count = match result {
            Ok(()) => bytes.len(),
            Err(_) => machine.rng.usize(..bytes.len().max(1)),
        };
        machine.bytes_written += count as u64;
        let written = offset as usize..offset as usize + count;
        (machine.files[self.1].unreadable).take_if(|it| written.contains(it));
        machine.files[self.1].change(Operation::Write(offset as usize, bytes[..count].to_vec()));
        result
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.running()?.files[self.1].visible.len() as u64)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.operating()?.files[self.1].change(Operation::Truncate(size as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let file = &mut self.0.operating()?.files[self.1];
        for operation in file.unsynced.drain(..) {
            operation.apply(&mut file.synced);
        }
        Ok(())
    }

    fn is_current(&self) -> io::Result<bool> {
        Ok(self.0.running()?.names.current == Some(self.1))
    }
}

impl Lock for SimulatedLock {
    fn try_lock(&self) -> io::Result<bool> {
        let mut machine = self.disk.running()?;
        Ok(*machine.holders.entry(self.name).or_insert(self.id) == self.id)
    }

    fn lock(&self) -> io::Result<()> {
        while !self.try_lock()? {
            std::thread::yield_now();
        }
        Ok(())
    }

    fn unlock(&self) {
        self.disk.0.lock().holders.retain(|_, id| *id != self.id);
    }
}

impl Drop for SimulatedLock {
    fn drop(&mut self) {
        self.unlock();
    }
}
