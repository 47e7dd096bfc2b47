//! Holding no file lock between uses of the database, for a process that may be suspended.

use super::{Database, Sql};
use crate::Result;

/// The lock that a platform holds for as long as a device's files are in use. These are called with
/// the database's mutex held.
pub(crate) trait Dormancy: Send + Sync {
    /// Whether the use that is ending should leave no lock behind.
    fn should_let_go(&self) -> bool;

    fn let_go(&self);

    /// Fails if the files may have been replaced since [`Self::let_go`].
    fn take_back(&self) -> Result<()>;
}

impl Database {
    #[cfg(feature = "native")]
    pub fn set_dormancy(&mut self, dormancy: std::sync::Arc<dyn Dormancy>) {
        self.dormancy = Some(dormancy);
    }

    /// Comes before each use, and undoes [`Self::end_use`].
    pub(super) fn begin_use(&mut self) -> Result<()> {
        if let Some(Err(error)) = self.dormancy.as_ref().map(|it| it.take_back()) {
            self.close()?;
            return Err(error);
        }
        self.reconnect_if_closed()
    }

    pub(super) fn end_use(&mut self) -> Result<()> {
        self.close_if_read_only()?;
        let dormancy = self.dormancy.as_ref().filter(|it| it.should_let_go());
        if let Some(dormancy) = dormancy.cloned()
            && self.connection().is_autocommit()
        {
            // An idle connection locks a plain database and its log's index, but no page file.
            if !self.is_append_only() {
                self.close()?;
            }
            dormancy.let_go();
        }
        Ok(())
    }
}
