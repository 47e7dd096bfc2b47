//! An app that names the schema that it was written for.

use crate::{
    Device, Result,
    storage::old_copy::{self, versions},
};

impl Device {
    /// Says which schema the app was written for, as migrations state it by `PRAGMA user_version`. Call it before the first
    /// sync. A device in a folder takes it from `Options::schema`.
    ///
    /// If a later migration does more than add, the app goes on with the rows as they were before it. Its writes are converted
    /// and saved, but it sees nobody else's until it is opened with a number that suits the store.
    pub fn set_app_schema(&self, schema: u32) -> Result<()> {
        old_copy::set_app_schema(&mut self.lock(), schema)?;
        self.announce(self.lock(), []);
        Ok(())
    }

    /// Fails as `UpdateNeeded` if the store's schema has moved beyond [the app's](Self::set_app_schema).
    pub fn require_current_app(&self) -> Result<()> {
        let mut database = self.lock();
        match database.has_app_schema() {
            true => database.read(|database| versions::require_current_app(database)),
            false => Ok(()),
        }
    }
}
