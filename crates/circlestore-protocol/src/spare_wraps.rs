//! Copies of a new member's wraps, which admins keep in case the relay is restored from an older backup.
//!
//! An admin who gives an add back has no key to wrap, and all who had one may be gone. So she gives back the
//! wrap that first came with it, which only its recipient can open. Its epoch may have been lost too, so a
//! **spare wrap** also carries the links that lead back from that epoch to the ones before.

use bytes::Bytes;

use crate::{
    AudienceKey, Change, CircleChange, DeviceId, Epoch, Identity, Position, RosterChange, Rosters,
    SealPurpose, Sealed, UserId, Wrap,
    codec::{decode, encode},
};

/// The first wrap's epoch and bytes, then the links, the latest first.
type Contents = (Epoch, Bytes, Vec<(Epoch, Sealed)>);

/// The most links in a spare wrap.
const LINKS: usize = 32;

impl Wrap {
    /// The most spare wraps that go with one change. Any one of their recipients can pass the keys on.
    pub const SPARES: usize = 8;
    /// The most bytes in one.
    pub const SPARE_BYTES: usize = 2560;

    /// Whether its length is that of a spare wrap.
    pub fn is_spare(&self) -> bool {
        (Self::BYTES + 1..=Self::SPARE_BYTES).contains(&self.bytes.len())
    }

    /// The keys that a spare wrap leads to, which the caller must still check against their commitments.
    pub(crate) fn open_spare(&self, identity: &Identity) -> Vec<(Epoch, AudienceKey)> {
        let contents = (self.is_spare()).then(|| decode::<Contents>(&self.bytes).ok());
        let Some((epoch, bytes, links)) = contents.flatten() else {
            return Vec::new();
        };
        let first = Self {
            epoch,
            bytes,
            ..*self
        };
        let mut keys = Vec::from_iter(first.open(identity).map(|key| (epoch, key)));
        for (earlier, sealed) in links.iter().take(LINKS) {
            let mut later = keys.iter().rev();
            let opened = later.find_map(|(_, key)| key.open(SealPurpose::BackChain, sealed));
            let key = opened.and_then(|it| AudienceKey::from_slice(&it));
            keys.extend(key.map(|key| (*earlier, key)));
        }
        keys
    }
}

impl Rosters {
    /// The devices whose wraps from the change at `position` the devices of `keeper` are to keep. Hers are
    /// not among them, since she must be able to erase a key.
    pub fn spares_for(
        &self,
        keeper: UserId,
        roster: &RosterChange,
        position: Position,
    ) -> Vec<DeviceId> {
        let users = match &roster.change {
            Change::Circle(CircleChange::Add { users, .. }) => &users[..],
            Change::Circle(CircleChange::Confirm { user, .. }) => std::slice::from_ref(user),
            _ => &[],
        };
        let others = users.iter().filter(|it| **it != keeper);
        let principals = others
            .filter_map(|it| self.store().user(*it))
            .flat_map(|it| it.principals.iter().rev().copied());
        let has_one = |id: &DeviceId| {
            self.store().principal(*id).is_some_and(|it| it.is_device())
                && [position, Self::NOW]
                    .into_iter()
                    .all(|at| self.access(*id, roster.audience, at).is_some())
        };
        principals.filter(has_one).take(Wrap::SPARES).collect()
    }

    /// The spare form of a wrap, unless that is empty.
    pub fn spare_of(&self, wrap: Wrap) -> Option<Wrap> {
        if wrap.bytes.len() != Wrap::BYTES {
            return Some(wrap).filter(Wrap::is_spare);
        }
        let epochs = self.epochs(wrap.audience)?.iter().rev();
        let links = (epochs.filter(|it| it.epoch <= wrap.epoch)).flat_map(|it| &it.back);
        let contents: Contents = (wrap.epoch, wrap.bytes, links.take(LINKS).cloned().collect());
        let bytes = encode(&contents).into();
        Some(Wrap { bytes, ..wrap })
    }
}
