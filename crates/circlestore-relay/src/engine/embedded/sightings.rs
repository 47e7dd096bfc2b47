//! Sightings, in a file of their own. It is never synced, mirrored or backed up, and one that is damaged is begun again.

use std::path::{Path, PathBuf};

use circlestore_protocol::{
    Sighting, StoreId,
    codec::{decode, encode},
};
use rusqlite::{Connection, ErrorCode};

use crate::engine::EngineError;

const FILE: &str = "sightings.sqlite";
const SET_UP: &str = "
    PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS sightings (store BLOB, device BLOB, sighting BLOB NOT NULL, PRIMARY KEY (store, device)) WITHOUT ROWID;";

pub(super) struct SightingsFile(PathBuf);

impl SightingsFile {
    pub fn in_folder(folder: &Path) -> Self {
        Self(folder.join(FILE))
    }

    pub fn keep(&self, store: StoreId, sightings: &[Sighting]) -> Result<(), EngineError> {
        self.in_transaction(|connection| {
            let mut replace = connection.prepare("REPLACE INTO sightings VALUES (?, ?, ?)")?;
            (sightings.iter()).try_for_each(|it| {
                replace
                    .execute((store.0, it.device.0, encode(it)))
                    .map(drop)
            })
        })
    }

    pub fn read(&self, store: StoreId) -> Result<Vec<Sighting>, EngineError> {
        self.in_transaction(|connection| {
            let mut select =
                connection.prepare("SELECT sighting FROM sightings WHERE store = ?")?;
            let rows =
                select.query_map([store.0], |row| Ok(decode(row.get_ref(0)?.as_blob()?).ok()))?;
            rows.filter_map(Result::transpose).collect()
        })
    }

    pub fn forget(&self, store: StoreId) -> Result<(), EngineError> {
        if !self.0.try_exists()? {
            return Ok(());
        }
        let delete = "DELETE FROM sightings WHERE store = ?";
        self.in_transaction(|connection| connection.execute(delete, [store.0]).map(drop))
    }

    fn in_transaction<T>(
        &self,
        work: impl Fn(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, EngineError> {
        let attempt = || {
            let mut connection = Connection::open(&self.0)?;
            connection.execute_batch(SET_UP)?;
            let transaction = connection.transaction()?;
            let value = work(&transaction)?;
            transaction.commit().map(|()| value)
        };
        let outcome = attempt();
        let code = outcome.as_ref().err().and_then(|it| it.sqlite_error_code());
        if matches!(
            code,
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase)
        ) {
            std::fs::remove_file(&self.0)?;
            return attempt().map_err(EngineError::unavailable);
        }
        outcome.map_err(EngineError::unavailable)
    }
}

#[cfg(test)]
mod tests {
    use circlestore_protocol::{DeviceId, Position, StoreFormat};

    use super::*;

    #[test]
    fn each_devices_last_sighting_outlasts_the_relay_and_goes_with_its_store() {
        let folder = tempfile::tempdir().unwrap();
        let file = || SightingsFile::in_folder(folder.path());
        let [first, second] = [1, 2].map(|it| StoreId([it; 16]));
        let seen_at = |unix_ms| Sighting {
            device: DeviceId([3; 8]),
            unix_ms,
            position: Position(300),
            version: StoreFormat::NEWEST,
            schema: Some(7),
        };
        file().keep(first, &[seen_at(1)]).unwrap();
        file().keep(second, &[seen_at(2)]).unwrap();
        file().keep(first, &[seen_at(3)]).unwrap();
        assert_eq!(file().read(first).unwrap(), [seen_at(3)]);

        file().forget(first).unwrap();
        assert_eq!(file().read(first).unwrap(), []);
        assert_eq!(file().read(second).unwrap(), [seen_at(2)]);
    }
}
