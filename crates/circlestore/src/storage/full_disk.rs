//! Reading a plain folder that is opened on a full disk.
//!
//! The first connection to a database makes the index of its write-ahead log, which is a file. Without room
//! for that, SQLite keeps the index in memory, and the connection can never write. Nor can any other that
//! the process opens meanwhile. So such a connection is closed after each use, and each use tries again
//! for an ordinary one.

use circlestore_rows::Rows;
use rusqlite::{Connection, ErrorCode, MAIN_DB, ffi};

use super::{Database, Sql, in_use};
use crate::Result;

/// What a [`Database`]'s connection can do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    ReadAndWrite,
    /// The disk had no room for the log's index.
    ReadOnly,
    /// It has been closed, and an empty database in memory stands in for it.
    Closed,
}

impl Access {
    /// Tells it from the outcome of an attempt to move the log.
    pub fn of(connection: &Connection, moved_log: rusqlite::Result<()>) -> Result<Self> {
        let refusal = moved_log.err().and_then(|it| it.sqlite_error_code());
        // A file that may not be written is refused in the same words.
        if refusal == Some(ErrorCode::ReadOnly) && !connection.is_readonly(MAIN_DB)? {
            return Ok(Self::ReadOnly);
        }
        Ok(Self::ReadAndWrite)
    }
}

impl Database {
    pub(super) fn require_room(&self) -> Result<()> {
        if self.access == Access::ReadAndWrite {
            return Ok(());
        }
        Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_FULL), None).into())
    }

    pub(super) fn close_if_read_only(&mut self) -> Result<()> {
        if self.access == Access::ReadOnly && self.connection().is_autocommit() {
            self.close()?;
        }
        Ok(())
    }

    pub(super) fn close(&mut self) -> Result<()> {
        self.old_app.close();
        if self.access != Access::Closed {
            self.exchange_rows(&mut Rows::open(
                Connection::open_in_memory()?,
                self.entropy.clone(),
            )?);
            self.access = Access::Closed;
            self.version = None;
            self.in_step_at = None;
        }
        Ok(())
    }

    pub(super) fn reconnect_if_closed(&mut self) -> Result<()> {
        if self.access == Access::Closed {
            let opened = in_use::open_from(&**self.files()?, self.number)?;
            self.take_connection(opened)?;
        }
        Ok(())
    }
}
