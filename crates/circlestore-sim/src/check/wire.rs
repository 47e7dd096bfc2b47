//! What relays say, judged at the moment when they say it.

use circlestore_protocol::{
    Audience, Denial, DeviceId,
    message::{Block, CloseReason, EntryReceipt, PositionedEntry, Refusal, ToDevice},
};

use super::{Checker, members::STILL};
use crate::violation::{Checked, ensure};

impl Checker {
    pub fn relay_said(&mut self, phone: usize, message: &ToDevice) -> Checked {
        match message {
            _ if !self.is_watching => {}
            ToDevice::Saved(receipt) => self.check_receipt(phone, receipt)?,
            ToDevice::Own(receipts) => receipts
                .iter()
                .try_for_each(|receipt| self.check_receipt(phone, receipt))?,
            ToDevice::Block(block) => {
                let through = block.through.position;
                ensure!(
                    through.0 <= self.head(),
                    Saved,
                    "a relay delivers position {through} before it is durable"
                );
                if block.entries.len() > 1 {
                    self.diary.count("flow: block of several writes");
                }
                self.check_shown(phone, &block.entries)?;
            }
            ToDevice::Private(entries) | ToDevice::Rosters { entries, .. } => {
                self.check_shown(phone, entries)?
            }
            ToDevice::Snapshots(copies) => self.check_copies(phone, copies)?,
            ToDevice::Bye(CloseReason::NameCircles) => {
                self.diary.count("asked to name its circles")
            }
            ToDevice::History(page) => self.check_shown(phone, &page.entries)?,
            ToDevice::Refused { refusal, id, .. } => self.diary.count(match refusal {
                Refusal::Denied(Denial::Stale)
                    if self.watched[phone]
                        .items
                        .get(id)
                        .is_some_and(|it| it.is_write()) =>
                {
                    "refused: a write in a closed epoch".to_owned()
                }
                Refusal::Denied(Denial::Rejected(rejection)) => format!("refused: {rejection:?}"),
                Refusal::Denied(denial) => format!("refused: {denial:?}"),
                Refusal::OverBudget(budget) => format!("refused: over the budget of {budget:?}"),
                Refusal::RelaysOutdated => "refused: RelaysOutdated".to_owned(),
                Refusal::SequenceTaken(_) => "refused: SequenceTaken".to_owned(),
                Refusal::UnreadMigration(_) => "refused: UnreadMigration".to_owned(),
                // No pause for a backlog of offline writes is shorter.
                Refusal::Busy { retry_ms: 250.. } => {
                    "refused: for a quarter of a second or more".to_owned()
                }
                _ => "refused: another's turn".to_owned(),
            }),
            ToDevice::Wait => self.diary.count("flow: told to wait for a page"),
            ToDevice::Resting { .. } => self.diary.count("pocket: told that it rests"),
            ToDevice::Probe(_) => self.diary.count("flow: probe"),
            ToDevice::Behind => self.diary.count("flow: told to load on an open connection"),
            ToDevice::Reservation { .. } => self.diary.count("turn to open the store's epoch"),
            ToDevice::AccessEnded => self.diary.count("pocket: told of a removal"),
            _ => {}
        }
        Ok(())
    }

    /// The first removal of a device from a circle that these writes are for.
    pub fn removal_after(&self, device: DeviceId, entries: &[PositionedEntry]) -> Option<u64> {
        let removals = entries.iter().flat_map(|it| {
            let parts = it.entry.write().into_iter().flat_map(|write| write.parts());
            let periods = parts.flat_map(|part| self.members.periods_of(device, part.audience));
            periods.filter(|period| period.contains(&it.position.0) && period.end != STILL)
        });
        let is_judged = self.is_watching && self.members.devices.contains_key(&device);
        removals.map(|it| it.end).min().filter(|_| is_judged)
    }

    /// A device may purge a circle before it folds the block with its removal, so that block must
    /// have no write to the circle.
    pub fn check_block_end(&self, phone: usize, removal: u64, block: &Block) -> Checked {
        self.diary.count("block that ends before a removal");
        ensure!(
            block.through.position.0 < removal,
            Saved,
            "d{phone} is sent a circle's write in one block with its removal at {removal}"
        );
        Ok(())
    }

    fn check_receipt(
        &self,
        phone: usize,
        EntryReceipt { stamp, position }: &EntryReceipt,
    ) -> Checked {
        ensure!(
            self.positions_of(phone, stamp.id)
                .any(|at| at == position.0),
            Saved,
            "d{phone} is told that {} is at {position}, which is not so",
            stamp.id
        );
        Ok(())
    }

    /// Who has never been in a circle is not even told that an entry touches it. Admins are sent
    /// its roster.
    fn check_shown(&self, phone: usize, entries: &[PositionedEntry]) -> Checked {
        let Some(user) = self.watched[phone].user else {
            return Ok(());
        };
        let is_known = |audience: &Audience| {
            let mut devices = self
                .watched
                .iter()
                .filter(|watched| watched.user == Some(user));
            devices.any(|watched| {
                watched
                    .ids
                    .iter()
                    .any(|id| !self.members.periods_of(*id, *audience).is_empty())
            })
        };
        for PositionedEntry { position, entry } in entries {
            let parts = entry
                .write()
                .into_iter()
                .flat_map(|write| write.parts())
                .map(|part| part.audience);
            let roster = entry
                .roster()
                .filter(|_| !self.members.was_admin_since(user, position.0))
                .map(|roster| roster.audience)
                .filter(|audience| {
                    audience
                        .circle()
                        .is_none_or(|circle| !self.members.ever_listed.contains(&(circle, user)))
                });
            let strange = parts.chain(roster).find(|audience| !is_known(audience));
            ensure!(
                strange.is_none(),
                Secrecy,
                "d{phone} is shown {strange:?} at {position}, and was never in it"
            );
        }
        Ok(())
    }
}
