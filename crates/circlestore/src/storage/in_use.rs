//! Which of a device's numbered databases is in use, and which of the others may be deleted.
//!
//! The one in use is the lowest that holds a device and is not marked as replaced. Any program can
//! leave a file under one of these names, and a restore can leave a second device, so a number alone
//! proves nothing. A file that holds a device is deleted only if it is marked as replaced, or if the
//! database in use says that it is its own staging copy.

use rusqlite::Connection;

use super::{DatabaseFiles, Sql, database_name, old_copy};
use crate::{Error, Result};

const REPLACED: &str = "replaced by the next file";
/// The number of the database that has been copied, from before the copy is made until it has been
/// deleted or switched in. A folder that was converted from format 5 lacks this record at first.
const COPIED: &str = "database that has a copy";

/// Connects to the one of a device's databases that is in use, and gives its number.
pub fn open_database(files: &dyn DatabaseFiles) -> Result<(u64, Connection)> {
    open_from(files, 0)
}

/// The same, where that is known to be no lower than `lowest`.
pub(super) fn open_from(files: &dyn DatabaseFiles, mut lowest: u64) -> Result<(u64, Connection)> {
    loop {
        // Files are removed from the lowest up, and only once they are marked.
        let numbers = files.numbers()?;
        let found = numbers.iter().copied().find(|it| *it >= lowest);
        let number = found.unwrap_or(lowest);
        let highest = numbers.last().map_or(number, |it| number.max(*it));
        let or_past_old_copy = |error| past_damaged_old_copy(files, number, highest, error);
        match files.open(number) {
            Ok(Some(connection)) => match is_in_use(files, &connection, number, highest) {
                Ok(true) => return Ok((number, connection)),
                Err(error) if !is_removed(&error) => return or_past_old_copy(error),
                Ok(false) | Err(_) => {}
            },
            Ok(None) if found.is_some() => {}
            Ok(None) => return Err(circlestore_rows::Error::Damaged("list of files").into()),
            Err(error) => return or_past_old_copy(error),
        }
        lowest = number + 1;
    }
}

/// A damaged file cannot say that it has been replaced, but the one in use can say that it is only its old copy.
fn past_damaged_old_copy(
    files: &dyn DatabaseFiles,
    number: u64,
    highest: u64,
    error: Error,
) -> Result<(u64, Connection)> {
    let is_kept =
        |later: &(u64, Connection)| old_copy::is_kept_by(&later.1, number).unwrap_or(false);
    let may_be_one = error.name() == "DatabaseDamaged" && number < highest;
    let later = may_be_one.then(|| open_from(files, number + 1).ok());
    later.flatten().filter(is_kept).ok_or(error)
}

fn is_in_use(
    files: &dyn DatabaseFiles,
    connection: &Connection,
    number: u64,
    highest: u64,
) -> Result<bool> {
    if !holds_device(connection)? {
        return Ok(number == highest);
    }
    if is_replaced(connection)? {
        return Ok(false);
    }
    // A staging copy has this record from its original. Its rows are half loaded, and its outbox is old.
    if connection
        .get::<Option<u64>>(COPIED)?
        .flatten()
        .map(|it| it + 1)
        == Some(number)
    {
        return Err(circlestore_rows::Error::Damaged("list of files").into());
    }
    if highest <= last_own_number(files, connection, number)? {
        return Ok(true);
    }
    // The syncer may have removed its copy since the files were listed. It can neither begin another
    // nor switch one in while this holds the write lock.
    connection.execute_batch("BEGIN IMMEDIATE")?;
    let outcome = is_replaced(connection).and_then(|is_replaced| match is_replaced {
        true => Ok(false),
        false => require_no_later_device(files, connection, number).map(|()| true),
    });
    let ended = connection.execute_batch("ROLLBACK");
    outcome.and_then(|is_in_use| Ok(ended.map(|()| is_in_use)?))
}

/// Whether a database has a device's keys, and with them whatever else only that device has.
pub(crate) fn holds_device(connection: &Connection) -> Result<bool> {
    let select = "SELECT 1 FROM circlestore__meta WHERE name = 'settings'";
    Ok(connection.table_exists(None, "circlestore__meta")?
        && connection.prepare_cached(select)?.exists([])?)
}

/// Passes if the database in use can do without every file that has a higher number.
pub(super) fn require_no_later_device(
    files: &dyn DatabaseFiles,
    in_use: &Connection,
    number: u64,
) -> Result<()> {
    let last_own = last_own_number(files, in_use, number)?;
    for other in files.numbers()?.into_iter().filter(|it| *it > last_own) {
        if files
            .open(other)?
            .map_or(Ok(false), |it| holds_device(&it))?
        {
            return Err(Error::TwoDatabases([number, other].map(database_name)));
        }
    }
    Ok(())
}

fn last_own_number(files: &dyn DatabaseFiles, in_use: &Connection, number: u64) -> Result<u64> {
    let has_copy = may_have_copy(in_use)? && !files.has_been_in_use(number + 1)?;
    Ok(number + u64::from(has_copy))
}

pub(super) fn may_have_copy(in_use: &Connection) -> Result<bool> {
    Ok(in_use.get::<Option<u64>>(COPIED)? != Some(None))
}

/// Says that the next number is to be a copy of this database. That must be durable before it is.
pub(super) fn claim_copy(in_use: &Connection, number: u64) -> Result<()> {
    in_use.put(COPIED, &Some(number))
}

pub(super) fn note_no_copy(connection: &Connection) -> Result<()> {
    connection.put(COPIED, &None::<u64>)
}

pub(super) fn mark_replaced(connection: &Connection) -> Result<()> {
    connection.put(REPLACED, &())
}

/// Whether a connection is to a database whose place the next file has taken.
pub(super) fn is_replaced(connection: &Connection) -> Result<bool> {
    let select = "SELECT 1 FROM circlestore__meta WHERE name = ?";
    let found = connection
        .prepare_cached(select)
        .and_then(|mut it| it.exists([REPLACED]));
    match found.map_err(Error::from) {
        Err(error) if is_removed(&error) => Ok(true),
        other => other,
    }
}

/// Whether a statement has failed because its database has been replaced, and then removed.
pub(super) fn is_removed(error: &Error) -> bool {
    matches!(error, Error::Rows(circlestore_rows::Error::Storage(error))
        if error.sqlite_extended_error_code() == Some(rusqlite::ffi::SQLITE_IOERR_VNODE))
}
