//! A device that connects after its revocation is sent no key, and nothing that its own verdicts do
//! not need.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, DeviceId,
    message::{PositionedEntry, ToDevice},
};

use super::{Checker, members::STILL};
use crate::violation::{Checked, ensure};

impl Checker {
    /// Judges a message on a connection that `device` opened when the log ended at `opened_at`.
    pub fn check_sent_to_revoked(
        &mut self,
        phone: usize,
        device: DeviceId,
        opened_at: u64,
        message: &ToDevice,
    ) -> Checked {
        let periods = self.members.periods_of(device, Audience::Store);
        let revoked_at = periods.last().map_or(STILL, |period| period.end);
        self.watched[phone].was_served_while_revoked |=
            revoked_at != STILL && matches!(message, ToDevice::Rosters { .. });
        if !self.is_watching || revoked_at > opened_at {
            return Ok(());
        }
        match message {
            ToDevice::Rosters { wraps, .. } => {
                self.diary.count("revoked device: sent its revocation");
                ensure!(
                    wraps.is_empty(),
                    Secrecy,
                    "d{phone} is revoked, and is sent wraps"
                );
            }
            ToDevice::Block(block) => self.check_needed(phone, device, &block.entries)?,
            ToDevice::Private(entries) => self.check_needed(phone, device, entries)?,
            ToDevice::History(_)
            | ToDevice::Audit(_)
            | ToDevice::Chunk { .. }
            | ToDevice::Shortcut(_)
            | ToDevice::Offer(_) => {
                ensure!(
                    false,
                    Secrecy,
                    "d{phone} is revoked, and is sent history or a checkpoint"
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Each part must be followed by, or belong to, a write of the device's that it can affect.
    fn check_needed(&self, phone: usize, device: DeviceId, entries: &[PositionedEntry]) -> Checked {
        let own = self.entries().filter(|(_, entry)| entry.author == device);
        let (mut last, mut written) = (0, BTreeSet::from([Audience::Store]));
        for (position, write) in
            own.filter_map(|(position, entry)| Some((position, entry.write()?)))
        {
            last = position;
            written.extend(write.parts().map(|part| part.audience));
        }
        for PositionedEntry { position, entry } in entries {
            self.diary
                .count("revoked device: sent a write for its verdicts");
            let mut parts = entry.write().into_iter().flat_map(|write| write.parts());
            ensure!(
                position.0 <= last && parts.all(|part| written.contains(&part.audience)),
                Secrecy,
                "d{phone} is revoked, and is sent the write at {position}, which no verdict of its needs"
            );
        }
        Ok(())
    }
}
