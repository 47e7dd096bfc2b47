//! Making sure that a commit which has failed stays undone.
//!
//! SQLite writes a commit to its write-ahead log, syncs the log, and only then shows the commit. After a
//! failure it leaves the bytes where they are, and the recovery that follows a crash would take them for
//! a commit that worked. So another commit, which changes nothing, is written over them.
//!
//! A page file cuts a failed commit off by itself, and reports a failed sync only if it could not.

use rusqlite::ffi;

use super::{Database, Durability, FORMAT, OldApp, Sql, busy, old_copy};
use crate::{Error, Result};

impl Database {
    /// As [`Self::finish`], for a change that the app has asked for and may ask for again. After an error
    /// that change never takes effect, unless the error is [`Error::CommitInDoubt`].
    pub fn finish_request<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let mut has_begun_to_commit = false;
        let mut is_in_old_copy = false;
        let outcome = self.finish(|database| {
            let value = work(database)?;
            let committed = old_copy::statements::commit_in_copy(database);
            is_in_old_copy = OldApp::end_write(database);
            has_begun_to_commit = committed.is_ok();
            committed.map(|()| value)
        });
        match outcome {
            // It reaches the outbox with the next use of the device that finds room.
            Err(error) if is_in_old_copy => Err(Error::CommitInDoubt(error.into())),
            Err(error) if has_begun_to_commit && code_of(&error).is_some() => {
                let is_gone = !self.is_append_only() && self.overwrite_failed_commit();
                if is_gone || !self.may_have_stored_all(&error) {
                    return Err(error);
                }
                Err(Error::CommitInDoubt(error.into()))
            }
            other => other,
        }
    }

    /// Follows any transaction that has failed.
    ///
    /// After a failed sync the system may never write what it had cached, and still report the next sync as a
    /// success. Later commits would then follow a hole in the log, and a power cut would take them. So the log is
    /// moved into the database while the cache still has it.
    pub(super) fn distrust_log_after(&self, error: &Error) {
        if code_of(error) == Some(ffi::SQLITE_IOERR_FSYNC) {
            busy::without_waiting(|| self.try_to_empty_log());
        }
    }

    /// Whether a commit has failed at a step that follows the writing of its last page, or may be that writing.
    /// A disk can store what it reports as failed, unless it reports that it is full.
    fn may_have_stored_all(&self, error: &Error) -> bool {
        match code_of(error) {
            Some(
                ffi::SQLITE_IOERR_FSYNC | ffi::SQLITE_IOERR_SHMSIZE | ffi::SQLITE_IOERR_SHMMAP,
            ) => true,
            Some(ffi::SQLITE_IOERR_WRITE) => !self.is_append_only(),
            _ => false,
        }
    }

    /// Returns whether the disk has confirmed it.
    fn overwrite_failed_commit(&mut self) -> bool {
        let touch = |database: &mut Self| {
            let connection = database.connection();
            Ok(connection.pragma_update(None, "user_version", FORMAT)?)
        };
        // If the failed commit is the first in its log, SQLite overwrites nothing until a sync has worked.
        // Emptying such a log needs none.
        let outcome = self.write(Durability::Durable, touch);
        outcome.inspect_err(|_| self.try_to_empty_log()).is_ok()
    }

    fn try_to_empty_log(&self) {
        let pragma = "PRAGMA wal_checkpoint(TRUNCATE)";
        let _ = self.connection().execute_batch(pragma);
    }
}

fn code_of(error: &Error) -> Option<i32> {
    match error {
        Error::Rows(circlestore_rows::Error::Storage(error)) => error.sqlite_extended_error_code(),
        _ => None,
    }
}
