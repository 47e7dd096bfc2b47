//! An audience's epochs, and the changes that open, ask for and repair their keys.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{CircleRoster, Period, Rosters};
use crate::{
    Audience, Denial, DeviceId, Epoch, Hash, KeyChange, KeyLink, Opening, Position, Rejection,
    Role, RosterChange, Sealed, denial::require, limits,
};

/// A key and its tag.
const SEALED_KEY_BYTES: usize = 32 + Sealed::TAG_BYTES;

/// What the roster says of one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// Which one it is.
    pub epoch: Epoch,
    /// From its opening until its own roster closed it. A revocation can close a circle's epoch
    /// sooner.
    pub span: Period,
    /// The commitment to its key.
    pub commitment: Hash,
    /// Earlier keys, sealed with this one.
    pub back: Vec<(Epoch, Sealed)>,
    /// Where a reset first gave it up.
    pub voided_at: Option<Position>,
    /// How often its key has been asked for, and the device that asked last. An answer ends an ask
    /// even if its wrap is bad, so this is the only sign of a device that pauses before asking again.
    pub asked: Option<(u32, DeviceId)>,
}

/// The epochs of one audience that its roster remembers: all since its horizon, and a few before.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs {
    pub(super) records: Vec<EpochRecord>,
    pub(super) asks: BTreeSet<(Epoch, DeviceId)>,
}

impl Epochs {
    /// Whether a later reset has changed what the audience's state at a position was.
    pub fn was_rewritten(&self, position: Position) -> bool {
        self.records
            .iter()
            .any(|record| record.span.from < position && record.voided_at > Some(position))
    }

    /// One epoch.
    pub fn get(&self, epoch: Epoch) -> Option<&EpochRecord> {
        Some(&self.records[self.index_of(epoch)?])
    }

    /// Every one, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &EpochRecord> {
        self.records.iter()
    }

    /// Whether there has been such an epoch, and nothing that it sealed is needed any more.
    pub fn has_forgotten(&self, epoch: Epoch) -> bool {
        epoch < self.next() && self.get(epoch).is_none()
    }

    /// Where the epoch opened that was the newest at a position.
    pub fn opening_before(&self, position: Position) -> Option<Position> {
        Some(self.newest_at(position)?.1.span.from)
    }

    fn index_of(&self, epoch: Epoch) -> Option<usize> {
        self.records
            .binary_search_by_key(&epoch, |it| it.epoch)
            .ok()
    }

    fn get_mut(&mut self, epoch: Epoch) -> Option<&mut EpochRecord> {
        let index = self.index_of(epoch)?;
        self.records.get_mut(index)
    }

    pub(super) fn is_in_order(&self) -> bool {
        let follows =
            |a: &EpochRecord, b: &EpochRecord| a.epoch < b.epoch && a.span.from < b.span.from;
        !self.records.is_empty() && self.records.is_sorted_by(follows)
    }

    /// Forgets those that had been replaced by `horizon`. One that was given up stays, so that a
    /// device which has been away learns that its rows may be wrong.
    pub(super) fn forget(&mut self, horizon: Position, still_needed: &BTreeSet<Epoch>) {
        let oldest = self.newest_at(horizon).map_or(Epoch(0), |(epoch, _)| epoch);
        self.records.retain(|it| {
            it.epoch >= oldest || it.voided_at.is_some() || still_needed.contains(&it.epoch)
        });
        self.records.shrink_to_fit();
        let kept: BTreeSet<_> = self.records.iter().map(|record| record.epoch).collect();
        for record in &mut self.records {
            record.back.retain(|(earlier, _)| kept.contains(earlier));
            record.back.shrink_to_fit();
        }
        self.asks.retain(|(epoch, _)| kept.contains(epoch));
    }

    /// Whether each of a snapshot's links joins two epochs, and leaves none with too many.
    pub(super) fn check_links(&self, links: &[KeyLink]) -> Result<(), Denial> {
        let fits = |link: &KeyLink| {
            link.earlier < link.later
                && link.sealed.bytes.len() == SEALED_KEY_BYTES
                && self.get(link.earlier).is_some()
                && (self.get(link.later)).is_some_and(|it| it.back.len() < limits::BACK_LINKS)
        };
        require(
            links.is_sorted_by(|a, b| a.later > b.later) && links.iter().all(fits),
            Denial::Invalid,
        )
    }

    /// No link replaces one that is there, since nobody has checked that it is any better.
    pub(super) fn link(&mut self, links: &[KeyLink]) {
        for link in links {
            if let Some(record) = self.get_mut(link.later) {
                record.back.reserve_exact(1);
                record.back.push((link.earlier, link.sealed.clone()));
            }
        }
    }

    /// For an outsider, who has no key with which to follow them. She is sent them again if she is
    /// added.
    pub(super) fn forget_newest_links(&mut self) {
        if let Some(newest) = self.records.last_mut() {
            newest.back = Vec::new();
        }
    }

    /// The newest epoch, open or closed.
    pub fn newest(&self) -> Option<Epoch> {
        self.newest_at(Rosters::NOW).map(|(epoch, _)| epoch)
    }

    /// The epoch that an opening would start.
    pub fn next(&self) -> Epoch {
        (self.records.last()).map_or(Epoch(0), |newest| Epoch(newest.epoch.0.saturating_add(1)))
    }

    /// The keys that devices have asked for, and nobody has wrapped again since.
    pub fn asks(&self) -> &BTreeSet<(Epoch, DeviceId)> {
        &self.asks
    }

    pub(super) fn asks_for(&self, epoch: Epoch) -> impl Iterator<Item = (Epoch, DeviceId)> {
        self.asks
            .range((epoch, DeviceId::default())..)
            .copied()
            .take_while(move |(asked, _)| *asked == epoch)
    }

    pub(super) fn newest_at(&self, position: Position) -> Option<(Epoch, &EpochRecord)> {
        let index = self
            .records
            .partition_point(|record| record.span.from <= position)
            .checked_sub(1)?;
        Some((self.records[index].epoch, &self.records[index]))
    }

    pub(super) fn close(&mut self, position: Position) {
        if let Some(newest) = self.records.last_mut() {
            newest.span.until.get_or_insert(position);
        }
    }

    pub(super) fn enact(&mut self, author: DeviceId, change: &KeyChange, position: Position) {
        match change {
            KeyChange::Open(opening) => {
                for epoch in &opening.void {
                    if let Some(record) = self.get_mut(*epoch) {
                        record.voided_at.get_or_insert(position);
                    }
                    for ask in self.asks_for(*epoch).collect::<Vec<_>>() {
                        self.asks.remove(&ask);
                    }
                }
                self.open(opening.commitment, opening.back.clone(), position);
            }
            KeyChange::AskKey(epoch) => {
                let Some(EpochRecord { asked, .. }) = self.get_mut(*epoch) else {
                    return;
                };
                *asked = Some((
                    asked.map_or(1, |(times, _)| times.saturating_add(1)),
                    author,
                ));
                self.asks.insert((*epoch, author));
            }
            KeyChange::Rewrap(epoch, devices) => {
                for device in devices {
                    self.asks.remove(&(*epoch, *device));
                }
            }
        }
    }

    pub(super) fn open(
        &mut self,
        commitment: Hash,
        back: Vec<(Epoch, Sealed)>,
        position: Position,
    ) {
        self.close(position);
        self.push(EpochRecord {
            epoch: self.next(),
            span: Period::starting(position),
            commitment,
            back,
            voided_at: None,
            asked: None,
        });
    }

    pub(super) fn push(&mut self, record: EpochRecord) {
        // A circle has about ten, so doubling would waste a third of their room.
        if self.records.len() < 64 {
            self.records.reserve_exact(1);
        }
        self.records.push(record);
    }
}

impl Rosters {
    /// For a reset: where the earliest epoch that it gives up began.
    pub fn resets_since(&self, roster: &RosterChange) -> Option<Position> {
        let opening = roster.change.opening()?;
        Some(
            self.epochs(roster.audience)?
                .get(*opening.void.iter().min()?)?
                .span
                .from,
        )
    }

    /// Only a member touches an audience's keys: nobody outside it, or leaving it, ever mints one.
    pub(super) fn decide_keys(
        &self,
        author: DeviceId,
        audience: Audience,
        change: &KeyChange,
        position: Position,
    ) -> Result<(), Denial> {
        let user = self.store.acting_user(author, position)?;
        let role = self
            .role(user, audience, position)
            .ok_or(Rejection::AccessLost)?;
        let epochs = self.epochs(audience).ok_or(Rejection::AccessLost)?;
        // Nobody else is left to give up a key that was withheld from her.
        let is_lone_custodian = || self.is_lone_custodian(user, audience, position);
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        let lacks_history = circle.is_some_and(CircleRoster::lacks_history);
        let is_remembered = |epoch: &Epoch| lacks_history || epochs.get(*epoch).is_some();
        match change {
            KeyChange::Open(opening) => {
                require(
                    opening.void.is_empty()
                        || matches!(role, Role::Manager | Role::Admin)
                        || is_lone_custodian(),
                    Rejection::NotPermitted,
                )?;
                require(looks_only_backwards(opening), Denial::Invalid)?;
                // The store's first key seals the schema, so no reader could go on without it.
                require(
                    audience != Audience::Store || !opening.void.contains(&Epoch(0)),
                    Denial::Invalid,
                )?;
                let spares_migrations = |epoch: &Epoch| {
                    let began = epochs.get(*epoch).map(|it| it.span.from);
                    audience != Audience::Store || began > Some(self.store.latest_migration())
                };
                require(opening.void.iter().all(spares_migrations), Denial::Stale)?;
                require(opening.epoch == epochs.next(), Denial::Stale)?;
                require(opening.void.iter().all(is_remembered), Denial::Stale)?;
                require(
                    opening.recipients == self.recipients_digest(audience, position),
                    Denial::Stale,
                )
            }
            KeyChange::AskKey(epoch) => {
                require(is_remembered(epoch), Denial::Invalid)?;
                let is_open = !lacks_history && epochs.asks.contains(&(*epoch, author));
                require(!is_open, Denial::Unchanged)
            }
            KeyChange::Rewrap(epoch, devices) => {
                let is_owed = |device: &DeviceId| {
                    (lacks_history || epochs.asks.contains(&(*epoch, *device)))
                        && self.access(*device, audience, position).is_some()
                };
                require(
                    !devices.is_empty() && devices.iter().all(is_owed),
                    Denial::Stale,
                )
            }
        }
    }
}

fn looks_only_backwards(
    Opening {
        epoch, back, void, ..
    }: &Opening,
) -> bool {
    back.len() <= limits::BACK_LINKS
        && back
            .iter()
            .all(|(earlier, sealed)| earlier < epoch && sealed.bytes.len() == SEALED_KEY_BYTES)
        && back.is_sorted_by(|a, b| a.0 > b.0)
        && void.iter().all(|void| void < epoch)
}
