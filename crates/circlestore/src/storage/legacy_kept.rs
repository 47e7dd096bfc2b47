//! What a folder of format 6 may hold for restarts: signed entries, former rows and former keys. Nothing adds to
//! them any more, but they are erased with their audience.

use circlestore_protocol::Audience;

use super::{Database, Sql};
use crate::Result;

/// They are large, so a staging copy neither compares nor carries them.
pub(super) const KEPT_WRITES: [&str; 2] = [
    "circlestore__kept_store_writes",
    "circlestore__kept_circle_writes",
];
const OTHERS: [&str; 7] = [
    "circlestore__kept_changes",
    "circlestore__owed_writes",
    "circlestore__owed_changes",
    "circlestore__former_keys",
    "circlestore__former_rows",
    "circlestore__former_authors",
    "circlestore__former_news",
];

/// Erases what there is of an audience. With the store all goes.
pub(crate) fn forget(database: &Database, audience: Audience) -> Result<()> {
    for table in KEPT_WRITES.into_iter().chain(OTHERS) {
        let delete = format!("DELETE FROM {table} WHERE ?1 IN ('store', audience)");
        database.run(&delete, [audience.to_string()])?;
    }
    Ok(())
}

/// The tables to scrub once the store has been erased, beside those that any purge scrubs.
pub(crate) fn tables_with_keys() -> Vec<String> {
    KEPT_WRITES.map(String::from).into()
}
