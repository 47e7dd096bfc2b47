//! Going on after a relay has been restored from a backup that lacks the end of the log.

use circlestore_protocol::{Intent, RestartStep, WriteId};

use super::membership;
use crate::{Device, Result};

impl Device {
    /// Tells every device to follow the log that the relays now have, and to give back what that lacks.
    /// Only an admin may. Call it once devices fail with `RelayRolledBack`, and then sync.
    ///
    /// This device goes first, so use the admin's device that had read furthest. It gives back the signed
    /// entries that it has kept. If it lacks some of the store's writes, it restates its rows instead.
    pub fn restart_store(&self) -> Result<WriteId> {
        self.queue_restart(RestartStep::Begin)
    }

    /// Ends a restart, once the devices that had read further are back. From then on no device may give
    /// back another's entries, and no admin or manager may restate rows. Only an admin may.
    pub fn end_restart(&self) -> Result<WriteId> {
        self.queue_restart(RestartStep::End)
    }

    fn queue_restart(&self, step: RestartStep) -> Result<WriteId> {
        self.enqueue(|database, id| {
            membership::require_admin(database)?;
            membership::push_change(database, id, Intent::Restart(step))
        })
    }
}
