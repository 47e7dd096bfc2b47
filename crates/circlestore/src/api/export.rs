//! Copying what a device may read into a plain SQLite database.

use circlestore_protocol::Position;
use rusqlite::Connection;

use crate::{
    Device, Result,
    storage::{old_copy::versions, suspension},
};

const SYSTEM_TABLES: [&str; 19] = [
    "circlestore_archives",
    "circlestore_circle_migrations",
    "circlestore_circles",
    "circlestore_users",
    "circlestore_former_users",
    "circlestore_people",
    "circlestore_devices",
    "circlestore_members",
    "circlestore_waiting",
    "circlestore_codes",
    "circlestore_settings",
    "circlestore_proposals",
    "circlestore_conflicts",
    "circlestore_parents",
    "circlestore_deletions",
    "circlestore_voided_rows",
    "circlestore_voided_authors",
    "circlestore_handovers",
    "circlestore_outbox",
];

impl Device {
    /// Copies all that [`Self::query`] can read, as of one moment, into an empty database, and
    /// returns the position of that moment. The copy holds no key. Its table `circlestore_export`
    /// says whose it is.
    ///
    /// It is one transaction, so a crash leaves no tables, and never some of the rows.
    pub fn export_into(&self, plain: &mut Connection) -> Result<Position> {
        let copy = plain.transaction()?;
        let position = self.lock().read(|database| {
            suspension::require_none(database)?;
            versions::require_current_app(database)?;
            database.rows().copy_plainly(&SYSTEM_TABLES, &copy)?;
            let (position, undecided) = (database.rows_position()?, database.outbox().items().len());
            copy.execute(
                "CREATE TABLE circlestore_export AS
                 SELECT ? AS store, ? AS device, ? AS position, ? AS undecided, datetime() AS exported_at",
                (self.store().to_string(), self.id().to_string(), position.0 as i64, undecided as i64),
            )?;
            Ok(position)
        })?;
        copy.execute_batch(
            "CREATE VIEW circlestore_audiences AS SELECT 'store' AS id UNION ALL SELECT id FROM circlestore_circles",
        )?;
        Ok(copy.commit().map(|()| position)?)
    }
}
