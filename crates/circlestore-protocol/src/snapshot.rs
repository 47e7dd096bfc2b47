//! Roster snapshots, as they appear in the log and on the wire.
//!
//! A snapshot is a roster change that an admin signs for the store, or a manager for her circle. It
//! says which history the roster forgets, and states the hash of what is left. The relay and every
//! follower work that out for themselves, and refuse the entry if they get another hash. The roster
//! itself is not in the entry. A relay keeps it, for the devices that cannot or need not follow the
//! changes before it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Audience, CircleId, DeviceId, Entry, Epoch, Fingerprint, Hash, Position, PublicKeys, Sealed,
    UserId,
    codec::{digest, prefix},
};

/// What a roster forgets at a snapshot. A relay proposes this, since only it knows what is left of
/// the log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotTerms {
    /// The epochs and membership periods that had ended by here are forgotten. No write at or before
    /// this position can be checked any more.
    pub horizon: Position,
    /// For the store: the revoked devices and used codes that are forgotten, in order.
    pub forgets: Vec<DeviceId>,
}

/// The change by which a roster gets a new starting point.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// What is forgotten.
    pub terms: SnapshotTerms,
    /// What mends the back chain where forgotten epochs were part of it. A few old keys are still
    /// needed, for the names and the schema that they sealed.
    pub key_links: Vec<KeyLink>,
    /// For a circle: everyone whom it lists and every unused pass, in the order of the tags.
    pub members: Vec<MemberTag>,
    /// The hash of the roster's encoding, once it has forgotten and been mended.
    pub roster: Hash,
}

/// An earlier epoch's key, sealed with a later one's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLink {
    /// The epoch whose key seals it.
    pub later: Epoch,
    /// The epoch whose key it holds.
    pub earlier: Epoch,
    /// The sealed key.
    pub sealed: Sealed,
}

/// Stands for one user's place in an audience, and for the keys with which she has it.
///
/// The store's roster says whose device is whose, and an admin signs its snapshots. These tags are
/// what keeps her from putting keys of her own under a member's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberTag([u8; 16]);

impl MemberTag {
    /// `first_keys` is `None` for someone who has yet to use her invite. `since` is where her
    /// membership period began, or the log's start for an admin of the store.
    pub(crate) fn new(
        audience: Audience,
        user: UserId,
        first_keys: Option<Fingerprint>,
        since: Position,
    ) -> Self {
        let place = (audience, user, first_keys, since);
        Self(prefix(digest("member tag", &place)))
    }

    /// Stands for a user's right to enter a circle by showing the pass that has these keys.
    pub(crate) fn of_pass(audience: Audience, user: UserId, pass: &PublicKeys) -> Self {
        Self::new(audience, user, Some(pass.fingerprint()), Position::START)
    }
}

/// One entry in the line of signers that leads from a roster's first entry to a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerLink {
    /// Where it is in the log.
    pub position: Position,
    /// In a circle: where its author's membership period began.
    pub since: Position,
    /// If its author enters a circle by it: the keys of the pass that she shows.
    pub pass: Option<Box<PublicKeys>>,
    /// The entry, as it was first signed.
    pub entry: Entry,
}

/// A snapshot as a relay hands it to a device, in place of the changes up to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotCopy {
    /// Entries that each name the author of a later one. The last is the snapshot.
    pub line: Vec<SignerLink>,
    /// The roster that the snapshot states the hash of. It is left out for a former member, who is
    /// only to learn that the circle no longer lists her.
    pub roster: Option<Bytes>,
}

impl SnapshotCopy {
    /// Whose roster it is, and the snapshot's position.
    pub fn place(&self) -> Option<(Audience, Position)> {
        let last = self.line.last()?;
        Some((last.entry.roster()?.audience, last.position))
    }
}

/// A circle that a device takes itself to be in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircleClaim {
    /// The circle.
    pub circle: CircleId,
    /// The start of the hash of its first entry, which only those know who have had its roster.
    pub proof: [u8; 8],
}
