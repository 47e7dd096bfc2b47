//! Writing what a device may read to a plain SQLite file.

use std::{
    fs::{File, OpenOptions},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use circlestore_protocol::Position;
use rusqlite::Connection;

use crate::{Device, Error, Result};

const SYSTEM_TABLES: [&str; 6] = [
    "circlestore_circles",
    "circlestore_users",
    "circlestore_devices",
    "circlestore_members",
    "circlestore_conflicts",
    "circlestore_outbox",
];

impl Device {
    /// Writes all that [`Self::query`] can read, as of one moment, to a new file, and returns the position of that
    /// moment. The file is not encrypted, and holds no key. Its table `circlestore_export` says whose copy it is.
    pub fn export(&self, file: &Path) -> Result<Position> {
        let failed = |source| Error::Io { path: file.into(), source };
        OpenOptions::new().write(true).create_new(true).mode(0o600).open(file).map_err(failed)?;
        let exported = self.export_to(file).and_then(|position| {
            File::open(file).and_then(|file| file.sync_all()).map_err(failed).map(|()| position)
        });
        if exported.is_err() {
            let _ = std::fs::remove_file(file);
        }
        exported
    }

    /// It is one transaction, so a crash leaves a file with no tables, and never one with some of the rows.
    fn export_to(&self, file: &Path) -> Result<Position> {
        let mut plain = Connection::open(file)?;
        let copy = plain.transaction()?;
        let position = self.lock().read(|database| {
            database.rows.copy_plainly(&SYSTEM_TABLES, &copy)?;
            let (position, undecided) = (database.progress.data.position, database.outbox.items().len());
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
