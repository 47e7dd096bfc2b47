//! Who may [hand a write over](crate::handover), to whom, and how any reader can tell later whose device it was.

use serde::{Deserialize, Serialize};

use super::{Principal, Rosters};
use crate::{Audience, DeviceId, Position, PublicKeys, Role, UserId};

/// The most devices and codes in a [`Pedigree`]. Each costs every reader a signature's check.
const LONGEST_PEDIGREE: usize = 128;

/// The signatures that lead from a device back to its user's first.
///
/// Rosters forget revoked devices, and not all at the same position. They never forget a user's first keys. So this is
/// what lets all readers of a write agree on whose device has signed something.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pedigree(Vec<Principal>);

impl Pedigree {
    /// The keys of the device.
    pub fn keys(&self) -> Option<PublicKeys> {
        self.0.first().filter(|it| it.is_device()).map(|it| it.keys)
    }
}

impl Rosters {
    /// A device's pedigree, unless the roster has forgotten it.
    pub fn pedigree(&self, device: DeviceId) -> Option<Pedigree> {
        let (mut line, mut next) = (Vec::new(), self.store.principal(device)?);
        let first = self.store.user(next.user)?.first_keys_at(next.span.from)?;
        while line.len() < LONGEST_PEDIGREE {
            line.push(next.clone());
            if next.keys.fingerprint() == first {
                return Some(Pedigree(line));
            }
            next = self.store.principal(next.sponsor()?)?;
        }
        None
    }

    /// Whether a pedigree leads to a first device that the user had by `position`. It says nothing of revocations.
    pub fn is_device_of(
        &self,
        user: UserId,
        Pedigree(line): &Pedigree,
        position: Position,
    ) -> bool {
        let starts_with_hers = |first: &Principal| {
            (self.store.user(user)).is_some_and(|it| it.has_begun_with(&first.keys, position))
        };
        // A code for someone else is signed by its maker too.
        let is_endorsed = |[it, sponsor]: &[Principal; 2]| {
            !it.is_for_another()
                && (it.claim(self.id(), &sponsor.keys)).is_some_and(|it| it.holds())
        };
        line.len() <= LONGEST_PEDIGREE
            && line.last().is_some_and(starts_with_hers)
            && line.array_windows().all(is_endorsed)
    }

    /// The devices for which a hand-over is sealed: those of a circle's members, or of the store's admins.
    pub fn handover_recipients(&self, audience: Audience) -> Vec<PublicKeys> {
        let holders = self.recipients(audience, Self::NOW).into_iter();
        let devices = holders.filter(|it| self.receives_handovers(*it, audience));
        (devices.filter_map(|it| Some(self.store.principal(it)?.keys))).collect()
    }

    /// Whether a relay gives a device the parcels that were sealed for it in an audience.
    pub fn receives_handovers(&self, device: DeviceId, audience: Audience) -> bool {
        let may_read = |it: &Principal| {
            it.is_device() && (audience != Audience::Store || self.store.is_admin(it.user))
        };
        self.store.principal(device).is_some_and(may_read)
            && self.may_fetch(device, audience)
            && !self.is_on_hold(device, audience, Self::NOW)
    }

    /// Whether a device's user may accept and dismiss an audience's hand-overs.
    pub fn settles_handovers(&self, device: DeviceId, audience: Audience) -> bool {
        let role = |it: &Principal| self.role(it.user, audience, Self::NOW);
        self.receives_handovers(device, audience)
            && matches!(
                self.store.principal(device).and_then(role),
                Some(Role::Manager | Role::Admin)
            )
    }

    /// Where a device was last shut out of an audience, by a removal, a revocation or a suspension.
    pub fn last_shut_out(&self, device: DeviceId, audience: Audience) -> Option<Position> {
        let principal = self.store.principal(device).filter(|it| it.is_device())?;
        let roster = audience.circle().and_then(|it| self.circle(it));
        let removals = roster.iter().flat_map(|it| it.periods(principal.user));
        let ends = (removals.filter_map(|it| it.until))
            .chain(principal.span.until)
            .chain(self.store.suspended_at(device));
        let was_in = |end: &Position| {
            let before = Position(end.0.saturating_sub(1));
            self.access(device, audience, before).is_some()
        };
        ends.filter(was_in).max()
    }

    /// False only if nobody has been shut out of an audience, as far as its roster remembers.
    pub fn may_have_handovers(&self, audience: Audience) -> bool {
        let has_left = |circle: &super::CircleRoster| {
            circle.forgotten_removal() > Position::START
                || (circle.named()).any(|user| circle.left_since(user, Position::START))
        };
        self.store.last_loss > Position::START
            || !self.store.suspended_users().is_empty()
            || (audience.circle().and_then(|it| self.circle(it))).is_some_and(has_left)
    }
}
