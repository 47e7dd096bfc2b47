//! One handle's database, as its threads share it.
//!
//! There are two locks. The mutex keeps this handle's threads apart, and a query needs it. SQLite's write
//! lock keeps handles apart, and another may hold it for minutes. So no thread waits for the write lock
//! while it has the mutex.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
};

use parking_lot::{ArcMutexGuard, Mutex, RawMutex};

use super::{Database, Durability, busy};
use crate::Result;

pub(crate) struct SharedDatabase(Arc<Mutex<Database>>);

/// Holds the mutex. Its own methods let other threads in while they wait, so what was read before them
/// may be out of date.
pub(crate) struct LockedDatabase(ArcMutexGuard<RawMutex, Database>);

impl SharedDatabase {
    pub fn new(mut database: Database) -> Self {
        let _ = database.close_if_read_only();
        Self(Arc::new(Mutex::new(database)))
    }

    pub fn lock(&self) -> LockedDatabase {
        LockedDatabase::new(self.0.lock_arc())
    }

    pub fn try_lock(&self) -> Option<LockedDatabase> {
        self.0.try_lock_arc().map(LockedDatabase::new)
    }
}

impl LockedDatabase {
    fn new(mut database: ArcMutexGuard<RawMutex, Database>) -> Self {
        // A transaction tries again, and reports the error.
        let _ = database.begin_use();
        Self(database)
    }

    /// As [`Database::write`].
    pub fn write<T>(
        &mut self,
        durability: Durability,
        work: impl FnOnce(&mut Database) -> Result<T>,
    ) -> Result<T> {
        self.begin_write(durability)?;
        self.0.finish(work)
    }

    /// As [`Database::begin_write`].
    pub fn begin_write(&mut self, durability: Durability) -> Result<()> {
        self.patiently(|database| database.begin_write(durability).map(|()| true))
            .map(drop)
    }

    /// Repeats `attempt` while another handle's lock keeps it from returning true.
    pub fn patiently(&mut self, attempt: impl Fn(&mut Database) -> Result<bool>) -> Result<bool> {
        self.repeat(attempt, busy::pause)
    }

    /// `pause` says whether to go on after so many tries. If it says no, but the holder of the lock has
    /// written something meanwhile, the count starts again. That tells long work, such as a migration, from
    /// an idle transaction or a suspended process.
    fn repeat(
        &mut self,
        attempt: impl Fn(&mut Database) -> Result<bool>,
        mut pause: impl FnMut(i32) -> bool,
    ) -> Result<bool> {
        let (mut tries, mut written) = (0, None);
        loop {
            let (outcome, was_busy) = busy::without_waiting(|| attempt(&mut self.0));
            if !was_busy || matches!(outcome, Ok(true)) || busy::should_give_up() {
                return outcome;
            }
            if tries == 0 {
                written = self.write_mark();
            }
            let goes_on = ArcMutexGuard::unlocked(&mut self.0, || pause(tries));
            // Another thread's use may have ended meanwhile.
            self.0.begin_use()?;
            if goes_on {
                tries += 1;
            } else if self.write_mark() != written {
                tries = 0;
            } else {
                return outcome;
            }
        }
    }

    fn write_mark(&self) -> Option<u64> {
        self.files.as_ref()?.write_mark(self.number)
    }
}

impl Drop for LockedDatabase {
    fn drop(&mut self) {
        // If this fails, the next use tries again.
        let _ = self.0.end_use();
    }
}

impl Deref for LockedDatabase {
    type Target = Database;

    fn deref(&self) -> &Database {
        &self.0
    }
}

impl DerefMut for LockedDatabase {
    fn deref_mut(&mut self) -> &mut Database {
        &mut self.0
    }
}

#[cfg(all(test, feature = "native"))]
mod tests {
    use super::*;
    use crate::{Device, FolderKey, NewStore, Options};

    /// Runs `test` with two handles on a plain folder, and then with two on an encrypted one.
    fn with_two_handles(test: impl Fn(&Device, &Device)) {
        for key in [None, Some(FolderKey::from([7; 32]))] {
            let folder = tempfile::tempdir().unwrap();
            let options = || Options {
                key: key.clone(),
                ..Options::default()
            };
            let new = NewStore {
                relays: vec!["ws://127.0.0.1:1".into()],
                schema: "CREATE TABLE note (id INTEGER PRIMARY KEY)".into(),
                user: "Ada".into(),
                token: None,
            };
            let holder = Device::prepare_create(folder.path(), &new, options()).unwrap();
            let declared = holder.declare_local("CREATE TABLE local__photo (bytes)");
            declared.unwrap();
            test(&holder, &Device::open(folder.path(), options()).unwrap());
        }
    }

    fn begin(database: &mut Database) -> Result<bool> {
        database.begin_write(Durability::Durable).map(|()| true)
    }

    #[test]
    fn a_handle_can_be_read_while_it_waits_for_an_idle_writer_and_then_gives_up() {
        with_two_handles(|holder, waiter| {
            let _idle = holder.begin().unwrap();
            let mut pauses = 0;
            let outcome = waiter.lock().repeat(begin, |tries| {
                assert!(waiter.try_query("SELECT * FROM note", &[]).is_some());
                pauses += 1;
                tries < 2
            });
            assert_eq!((outcome.unwrap_err().name(), pauses), ("Busy", 3));
        });
    }

    #[test]
    fn a_commit_waits_for_as_long_as_the_writer_before_it_goes_on_writing() {
        with_two_handles(|holder, waiter| {
            let (mut long, mut rounds) = (Some(holder.begin().unwrap()), 0);
            // Each pause stands for all the time that an idle writer is given.
            let outcome = waiter.lock().repeat(begin, |_| {
                let more_than_the_cache = "INSERT INTO local__photo VALUES (randomblob(12 << 20))";
                let open = long.as_mut().unwrap();
                open.execute(more_than_the_cache, &[]).unwrap();
                rounds += 1;
                if rounds == 3 {
                    long.take().unwrap().commit(None).unwrap();
                }
                false
            });
            assert_eq!((outcome.unwrap(), rounds), (true, 3));
        });
    }
}
