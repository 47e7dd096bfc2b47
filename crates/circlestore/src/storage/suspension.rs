//! A suspended device hides its rows from the app. They stay in the file, which may be the last copy of some circle.

use circlestore_rows::TableSet;

use super::{Database, Sql};
use crate::{Error, Result};

const SUSPENDED: &str = "suspended";

/// What an app needs in order to start, to sync and to say where it stands. These hold no audience's rows.
const STILL_READABLE: [&str; 15] = [
    "circlestore__consumers",
    "circlestore__finished",
    "circlestore__handed_over",
    "circlestore__invitees",
    "circlestore__members",
    "circlestore__queue",
    "circlestore_circles",
    "circlestore_codes",
    "circlestore_devices",
    "circlestore_feeds",
    "circlestore_former_users",
    "circlestore_proposals",
    "circlestore_restart",
    "circlestore_settings",
    "circlestore_users",
];

pub(crate) fn is_suspended(database: &Database) -> Result<bool> {
    Ok(database.get(SUSPENDED)?.unwrap_or(false))
}

/// Keeps what the rosters say, for the handles that do not load them.
pub(crate) fn set(database: &Database, suspended: bool) -> Result<()> {
    if is_suspended(database)? == suspended {
        return Ok(());
    }
    // Every live query has another answer now.
    database.rows().ignore_changes();
    database.put(SUSPENDED, &suspended)
}

pub(crate) fn require_none(database: &Database) -> Result<()> {
    match is_suspended(database)? {
        true => Err(Error::Suspended),
        false => Ok(()),
    }
}

/// Fails if a query would read what the device hides.
pub(crate) fn check_query(database: &Database, sql: &str) -> Result<()> {
    require_none(database).or_else(|error| match database.rows().tables_read_by(sql) {
        Ok(TableSet::Only(tables))
            if tables
                .iter()
                .all(|it| STILL_READABLE.contains(&it.as_str())) =>
        {
            Ok(())
        }
        Ok(_) | Err(_) => Err(error),
    })
}
