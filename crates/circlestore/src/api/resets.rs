//! Giving up keys that nobody can supply, and dismissing the rows that this takes away.

use circlestore_protocol::{Audience, Intent, WriteId};

use super::membership::push_change;
use crate::{
    Allow, Device, Error, Result,
    storage::{RELOAD_ASKED, Sql, held_over, traces},
};

impl Device {
    /// Makes the next sync read the log again, for a device that has loaded false rows. It keeps its identity
    /// and its outbox, and believes a checkpoint only where the relay has trimmed the log.
    ///
    /// Until it is back where it was, the app reads and writes the store's former rows.
    pub fn reload(&self) -> Result<()> {
        self.write(|database| database.put(RELOAD_ASKED, &()))
    }

    /// Opens a new epoch of an audience. If this device lacks any of its keys, it fails with
    /// `WouldDestroy`, and says which: see [`Self::reset_with`].
    pub fn reset(&self, audience: Audience) -> Result<WriteId> {
        self.reset_with(audience, Allow::default())
    }

    /// With [`Allow::DESTROY`], gives up the audience's epochs whose keys this device lacks, and opens a
    /// new one. Every reader then counts what they sealed as lost, even if it has the keys. It is the
    /// last resort after `BadKey`, for a manager or, in the store, an admin.
    ///
    /// It spares an epoch whose key arrives before the reset is sent. It also spares one that began before
    /// what the relay has trimmed, since the only checkpoint that stands in for those writes would go with
    /// it. Only a member who holds that key can help.
    pub fn reset_with(&self, audience: Audience, Allow { destroy }: Allow) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let void = database.keys().missing_epochs(self.store(), audience)?;
            if !destroy && !void.is_empty() {
                let epochs = void.len();
                return Err(Error::ResetWouldDestroy { audience, epochs });
            }
            push_change(database, id, Intent::Open { audience, void })
        })
    }

    /// Erases an audience's rows in `circlestore_voided_rows` from this device. Returns whether there
    /// were any.
    pub fn dismiss_voided_rows(&self, audience: Audience) -> Result<bool> {
        let had_any = self.write(|database| {
            let had_any = held_over::dismiss(database, audience)?;
            self.note_in_receipt(|| had_any.to_string());
            traces::owe_scrubbing(database, Vec::new()).map(|()| had_any)
        })?;
        self.0.host.get().inspect(|host| host.wake_syncer());
        Ok(had_any)
    }
}
