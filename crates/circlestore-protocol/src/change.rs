//! The entries that change a roster. Relays read them, so they hold only opaque ids, and names are
//! sealed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Anchor, Audience, CircleId, CodeKind, DeviceId, Epoch, Fingerprint, FirstSigned, Hash, Head,
    PassRecord, Position, PublicKeys, RestartStep, Sealed, Signature, Snapshot, Stamp, StoreFormat,
    StoreId, UserId, WriteId,
    codec::{digest, prefix},
};

/// What a user may do in an audience.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Reads and writes.
    Member,
    /// Also adds and removes the members of a circle.
    Manager,
    /// In the store: also enrols and revokes users, and sees and removes the members of any circle.
    Admin,
    /// In a circle: reads, looks after keys, vouches for checkpoints and may leave, but writes
    /// nothing.
    ReadOnly,
    /// In a circle: the store's custodian. She is read-only, cannot be removed, and may add members
    /// once no other is left.
    Custodian,
}

impl Role {
    /// The role's public name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Member => "member",
            Self::Manager => "manager",
            Self::Admin => "admin",
            Self::ReadOnly => "read-only",
            Self::Custodian => "custodian",
        }
    }
}

/// A change to one audience's roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterChange {
    /// Whose roster.
    pub audience: Audience,
    /// That roster's chain, as far as the author had seen it.
    pub seen: Head,
    /// The position of the latest change to the store's roster that the author had seen.
    pub store_seen: Position,
    /// For each user whom it lets into a circle or makes an admin: the keys of the first device in
    /// her chain, unless she has yet to join or to show a pass. They let the entry stand in a snapshot's line of signers.
    /// From format 7, those of each of a new admin's devices and codes follow.
    pub first_keys: Vec<Option<Fingerprint>>,
    /// What changes.
    pub change: Change,
    /// Set if its author only gives back a change that a restored log lacks.
    pub returned: Option<Box<FirstSigned>>,
}

impl RosterChange {
    /// The device by whose rights it is decided, given its entry's author.
    pub fn actor(&self, author: DeviceId) -> DeviceId {
        self.returned.as_ref().map_or(author, |first| first.author)
    }
}

impl RosterChange {
    /// What its author signs.
    pub(crate) fn signed_digest(&self, store: StoreId, author: DeviceId, stamp: Stamp) -> Hash {
        digest("roster change", &((store, author, stamp), self))
    }
}

/// Whom a code will enrol.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Invitee {
    /// Another device of the code's maker.
    OwnDevice,
    /// A new user, whose id will be that of the invite.
    NewUser {
        /// Whether they will be an admin.
        admin: bool,
        /// The store's open epoch, which seals the name.
        epoch: Epoch,
        /// Their name.
        name: Sealed,
    },
    /// A device of the code's maker, at any later time. It does not expire, and outlasts the device
    /// that made it.
    PaperKey,
    /// The first device of a user who has lost all her others. It gets none of her circles' keys.
    Replacement {
        /// Whom.
        user: UserId,
    },
    /// A device of the store's custodian, who becomes a user at once, with this as her paper key.
    Custodian {
        /// The store's open epoch, which seals the name.
        epoch: Epoch,
        /// Her name.
        name: Sealed,
    },
    /// As [`Self::Replacement`], but relays refuse its use while that would
    /// [erase a circle](crate::Rosters::check_before_logging). It needs format 6.
    SafeReplacement {
        /// Whom.
        user: UserId,
    },
    /// Someone whose invites have all ended unused. She keeps the id and the name in her first, and none of the places
    /// that circles had kept for her. It needs format 9.
    Renewal {
        /// Whom.
        user: UserId,
    },
}

impl Invitee {
    /// The user whose devices it replaces, if it is a replacement code of either kind.
    pub fn replaced(&self) -> Option<UserId> {
        match self {
            Self::Replacement { user } | Self::SafeReplacement { user } => Some(*user),
            Self::OwnDevice
            | Self::NewUser { .. }
            | Self::Renewal { .. }
            | Self::PaperKey
            | Self::Custodian { .. } => None,
        }
    }

    /// The kind of code that enrols it.
    pub fn code_kind(&self) -> CodeKind {
        match self {
            Self::OwnDevice => CodeKind::Link,
            Self::NewUser { .. } | Self::Renewal { .. } => CodeKind::Invite,
            Self::PaperKey | Self::Custodian { .. } => CodeKind::PaperKey,
            Self::Replacement { .. } | Self::SafeReplacement { .. } => CodeKind::Replacement,
        }
    }
}

/// Something that an admin can allow a user.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// To be an admin.
    Admin,
    /// To create circles in a store that [limits](Setting::LimitCreators) who may.
    CreateCircles,
    /// To be in the store on a staff directory's word, although none has enrolled her. It allows nothing, and tells
    /// every admin's device that she is a leaver once a listing lacks her.
    Listed,
}

impl Right {
    /// The right's public name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Admin => "admin",
            Self::CreateCircles => "create-circles",
            Self::Listed => "listed",
        }
    }
}

/// One of a store's settings, with its new value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// Whether only admins and the users who have [`Right::CreateCircles`] create circles.
    LimitCreators(bool),
    /// If set, an admin needs a second one's consent to change who the admins are, and to revoke
    /// more than so many users since she last had that consent.
    Consent(Option<u32>),
    /// The store's format from here on, which only ever rises. A device that does not read it stops
    /// here until its app is updated.
    Format(StoreFormat),
}

/// A change to the store that can need a second admin's consent. The fields are those of
/// [`StoreChange`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Motion {
    /// Its lists are sorted, so that equal revocations compare as equal.
    Revoke {
        users: Vec<UserId>,
        devices: Vec<DeviceId>,
    },
    Admin {
        user: UserId,
        granted: bool,
    },
    Consent(Option<u32>),
    /// The naming of a keeper, from format 6 on.
    Keeper(UserId),
    /// Taking back the provisional revocation at this position, from format 9 on.
    Reinstate(Position),
}

impl Motion {
    /// The user whom it would trust with something.
    pub fn appointee(&self) -> Option<UserId> {
        match *self {
            Self::Admin { user, granted } => granted.then_some(user),
            Self::Keeper(user) => Some(user),
            Self::Revoke { .. } | Self::Consent(_) | Self::Reinstate(_) => None,
        }
    }

    /// What an admin would propose in order to make this change, if it is of such a kind.
    pub fn of(change: &StoreChange) -> Option<Self> {
        fn sorted<T: Ord + Copy>(items: &[T]) -> Vec<T> {
            BTreeSet::from_iter(items).into_iter().copied().collect()
        }
        match change {
            StoreChange::Revoke { users, devices } => Some(Self::Revoke {
                users: sorted(users),
                devices: sorted(devices),
            }),
            &StoreChange::Grant {
                user,
                right: Right::Admin,
                granted,
            } => Some(Self::Admin { user, granted }),
            StoreChange::Set(Setting::Consent(users)) => Some(Self::Consent(*users)),
            &StoreChange::Keeper { user, trusted } => trusted.then_some(Self::Keeper(user)),
            &StoreChange::Reinstate(revocation) => Some(Self::Reinstate(revocation)),
            StoreChange::Found { .. }
            | StoreChange::Invite { .. }
            | StoreChange::Join { .. }
            | StoreChange::Copy { .. }
            | StoreChange::Grant {
                right: Right::CreateCircles | Right::Listed,
                ..
            }
            | StoreChange::Set(Setting::LimitCreators(_) | Setting::Format(_))
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Anchor(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Restart(_) => None,
        }
    }

    /// The change by which a second admin consents.
    pub fn change(&self) -> StoreChange {
        match self.clone() {
            Self::Revoke { users, devices } => StoreChange::Revoke { users, devices },
            Self::Admin { user, granted } => StoreChange::Grant {
                user,
                right: Right::Admin,
                granted,
            },
            Self::Consent(users) => StoreChange::Set(Setting::Consent(users)),
            Self::Reinstate(revocation) => StoreChange::Reinstate(revocation),
            Self::Keeper(user) => StoreChange::Keeper {
                user,
                trusted: true,
            },
        }
    }
}

/// The start of an epoch after the first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The epoch after the newest.
    pub epoch: Epoch,
    /// The commitment to its key.
    pub commitment: Hash,
    /// The back chain: earlier keys, latest first, each sealed with the new one. It has the latest
    /// that the author holds, and any other of the author's that a dishonest member has cut off
    /// from that one, up to [`crate::limits::BACK_LINKS`].
    pub back: Vec<(Epoch, Sealed)>,
    /// The digest of the devices that the key was wrapped for. Readers see no wraps but their own,
    /// and check this.
    pub recipients: Hash,
    /// A reset: epochs whose keys nobody honest holds. Their parts lose as `Malformed` on every
    /// reader.
    pub void: Vec<Epoch>,
}

/// A run of consecutive writes that were made by one device and are sent by its copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedWrites {
    /// The sequence number and the id of the first.
    pub first: (u64, WriteId),
    /// Those of the last.
    pub last: (u64, WriteId),
}

/// The ways in which a roster changes.
///
/// No `match` that decides about a change has a `_` arm, so a new kind does not compile until each
/// has decided about it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// To who is in the store. Only the store's roster takes it.
    Store(StoreChange),
    /// To who is in a circle. Only a circle's roster takes it.
    Circle(CircleChange),
    /// To the keys of either kind of audience.
    Key(KeyChange),
    /// To what either kind of roster remembers.
    Snapshot(Box<Snapshot>),
    /// To where either kind of audience continues, after its log has lost its end.
    Recovery(crate::RecoveryChange),
}

/// How a store starts. Its founder signs this, so every device that trusts the store's id knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// In the first format, with no rows.
    Empty,
    /// In the first format, with rows.
    WithRows,
    /// In a later format.
    InFormat {
        /// Which.
        format: StoreFormat,
        /// Whether it starts with rows.
        has_rows: bool,
    },
    /// As `InFormat`, from format 7 on, with a second admin's consent turned off.
    WithoutConsent {
        /// Which.
        format: StoreFormat,
        /// Whether it starts with rows.
        has_rows: bool,
    },
}

impl Start {
    /// The only way to say so that a roster accepts, for a store with default settings.
    pub fn new(format: StoreFormat, has_rows: bool) -> Self {
        match (format > StoreFormat::FIRST, has_rows) {
            (true, _) => Self::InFormat { format, has_rows },
            (false, true) => Self::WithRows,
            (false, false) => Self::Empty,
        }
    }

    /// The store's format until an admin raises it.
    pub fn format(self) -> StoreFormat {
        match self {
            Self::Empty | Self::WithRows => StoreFormat::FIRST,
            Self::InFormat { format, .. } | Self::WithoutConsent { format, .. } => format,
        }
    }

    /// Whether the store starts with the rows of an existing database. No write holds those, so
    /// every other device starts from a checkpoint.
    pub fn has_rows(self) -> bool {
        matches!(
            self,
            Self::WithRows
                | Self::InFormat { has_rows: true, .. }
                | Self::WithoutConsent { has_rows: true, .. }
        )
    }
}

/// A change to the store's users and their devices.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreChange {
    /// The first entry of a store. Its author is the first admin, and it opens epoch 0.
    Found {
        /// The author's keys, from which the store's id derives.
        keys: PublicKeys,
        /// The commitment to the first key.
        commitment: Hash,
        /// The author's name.
        name: Sealed,
        /// The schema's DDL.
        schema: Sealed,
        /// The store's first format, and whether it starts with rows.
        start: Start,
    },
    /// Makes a one-time code, which receives wraps like a device until it ends.
    Invite {
        /// The keys that the code stands for.
        keys: PublicKeys,
        /// When relays stop honouring it, in Unix milliseconds.
        expires: u64,
        /// Whom it will enrol.
        invitee: Invitee,
    },
    /// Uses a code. Its author is the new device.
    Join {
        /// The code's id.
        invite: DeviceId,
        /// The author's keys.
        keys: PublicKeys,
        /// The code's signature over [`Change::join_proof`].
        proof: Signature,
    },
    /// Ends users, devices and unused codes, in all their audiences at once.
    Revoke {
        /// Users, with all their devices.
        users: Vec<UserId>,
        /// Single devices, or codes.
        devices: Vec<DeviceId>,
    },
    /// Lets a user's devices publish the store's checkpoints, as an admin's may, or stops them.
    Keeper {
        /// Whom.
        user: UserId,
        /// Which of the two.
        trusted: bool,
    },
    /// A device that has found itself to be a copy of another takes new keys. Its author is the new
    /// device, which belongs to the same user. The original stays enrolled, since another copy may
    /// still be using it.
    Copy {
        /// The device that it was.
        original: DeviceId,
        /// The author's keys.
        keys: PublicKeys,
        /// The original's signature over [`Change::copy_proof`].
        proof: Signature,
        /// The queued writes that it takes along, so that no further copy which holds them sends
        /// them too.
        moved: Option<MovedWrites>,
    },
    /// Gives a user a right, or takes it away.
    Grant {
        /// Whom.
        user: UserId,
        /// Which right.
        right: Right,
        /// Which of the two.
        granted: bool,
    },
    /// Changes one of the store's settings.
    Set(Setting),
    /// Asks for a second admin's consent. She gives it by making the same change herself.
    /// A proposed revocation may [suspend](crate::StoreRoster::is_suspended) its devices meanwhile.
    Propose(Motion),
    /// Takes back the author's user's proposal at this position. Any admin may end one that has suspended devices,
    /// which reinstates them.
    Retract(Position),
    /// Takes a step in going on from a restored backup.
    Restart(RestartStep),
    /// Says that a migration has applied. It needs format 6.
    Anchor(Anchor),
    /// Ends a user's [hold](crate::StoreRoster::is_on_hold), for the device with this first id. It revokes her
    /// other devices and her paper keys.
    Confirm(DeviceId),
    /// Takes back the [provisional](crate::Provisional) revocation at this position.
    Reinstate(Position),
    /// Makes that revocation final. Relays log it only once no circle needs its devices' keys.
    Settle(Position),
    /// Says that everything up to this position is a retention old, which makes admins' paper keys senior. Only a
    /// relay checks that.
    Age(Position),
}

/// A change to a circle's members.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CircleChange {
    /// The first entry of a circle. Its author is the first manager, and it opens epoch 0.
    Create {
        /// The commitment to the first key.
        commitment: Hash,
        /// The circle's name.
        name: Sealed,
        /// As in [`Opening`]: the author's devices.
        recipients: Hash,
    },
    /// Adds users to a circle, or gives members another role. A manager who is added as a member
    /// stays a manager.
    Add {
        /// Whom.
        users: Vec<UserId>,
        /// As what.
        role: Role,
        /// How far the author had seen the rosters when the user asked for this.
        decided_at: Position,
        /// As in [`Opening`]: those users' devices. A revocation that is put before the add closes
        /// no epoch for it.
        recipients: Hash,
        /// The passes of those who had yet to join, in the order of their ids.
        passes: Vec<PassRecord>,
    },
    /// Removes users from a circle. To leave is to remove oneself.
    Remove {
        /// Whom.
        users: Vec<UserId>,
        /// How far the author had seen the rosters when the user asked for this.
        decided_at: Position,
        /// Whether it may take the circle's last member.
        destroy: bool,
    },
    /// Takes back a member who has used a replacement code, in the role that she had, or ends the
    /// [hold](crate::CircleRoster::is_on_hold) of one who has used a paper key.
    Confirm {
        /// Whom.
        user: UserId,
        /// The position at which she got the keys that the author vouches for.
        keys_changed: Position,
        /// How far the author had seen the rosters when the user asked for this.
        decided_at: Position,
        /// As in [`Opening`]: her new devices.
        recipients: Hash,
    },
    /// Gives the circle another name.
    Rename {
        /// The circle's open epoch, which seals the name.
        epoch: Epoch,
        /// The name.
        name: Sealed,
        /// How far the author had seen the rosters when the user asked for this.
        decided_at: Position,
    },
    /// Stops all writes to the circle, or allows them again. Its members go on reading it.
    Close {
        /// Which of the two.
        closed: bool,
        /// How far the author had seen the rosters when the user asked for this.
        decided_at: Position,
    },
    /// Uses a [pass](crate::Pass). Its author's user takes the place that an add has kept for her.
    Enter {
        /// The pass's signature for the author and the circle.
        proof: Signature,
        /// As in [`Opening`]: her devices.
        recipients: Hash,
    },
    /// Makes a manager an ordinary member. It closes no epoch, so her writes that are under way still apply.
    Demote {
        /// Whom.
        user: UserId,
        /// How far the author had seen the rosters when the user asked for this.
        decided_at: Position,
    },
    /// Takes back the removal at this position, which no opening has followed yet.
    Reinstate(Position),
}

/// A change to an audience's keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyChange {
    /// Opens the next epoch.
    Open(Opening),
    /// Says that the author lacks a key, or was given a wrong one.
    AskKey(Epoch),
    /// Wraps an epoch's key again, for devices that asked.
    Rewrap(Epoch, Vec<DeviceId>),
}

impl Change {
    /// The format that the store has from this change on, if it sets one.
    pub fn new_format(&self) -> Option<StoreFormat> {
        match self {
            Self::Store(StoreChange::Found { start, .. }) => Some(start.format()),
            Self::Store(StoreChange::Set(Setting::Format(format))) => Some(*format),
            Self::Store(_)
            | Self::Circle(_)
            | Self::Key(_)
            | Self::Snapshot(_)
            | Self::Recovery(_) => None,
        }
    }

    /// What a code signs to hand its place to a device.
    pub fn join_proof(store: StoreId, device: &PublicKeys) -> Hash {
        digest("join", &(store, device))
    }

    /// What a device signs to enrol the new keys of a copy of itself.
    pub fn copy_proof(store: StoreId, copy: &PublicKeys) -> Hash {
        digest("copy", &(store, copy))
    }

    /// The keys of the author, in the changes by which an author enters the roster.
    pub fn enrolling_keys(&self) -> Option<PublicKeys> {
        let Self::Store(change) = self else {
            return None;
        };
        match change {
            StoreChange::Found { keys, .. }
            | StoreChange::Join { keys, .. }
            | StoreChange::Copy { keys, .. } => Some(*keys),
            StoreChange::Invite { .. }
            | StoreChange::Revoke { .. }
            | StoreChange::Keeper { .. }
            | StoreChange::Grant { .. }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Anchor(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Restart(_) => None,
        }
    }

    /// The keys of the device or the code that it brings into the roster.
    pub fn new_keys(&self) -> Option<PublicKeys> {
        if let Self::Store(StoreChange::Invite { keys, .. }) = self {
            Some(*keys)
        } else {
            self.enrolling_keys()
        }
    }

    /// The code that a join uses, or the device that a copy came from. It signs for the author's keys.
    pub fn sponsor(&self) -> Option<DeviceId> {
        let Self::Store(change) = self else {
            return None;
        };
        match change {
            StoreChange::Join { invite, .. } => Some(*invite),
            StoreChange::Copy { original, .. } => Some(*original),
            StoreChange::Found { .. }
            | StoreChange::Invite { .. }
            | StoreChange::Revoke { .. }
            | StoreChange::Keeper { .. }
            | StoreChange::Grant { .. }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Anchor(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Restart(_) => None,
        }
    }

    /// What an admin would propose in order to make it, if it is of such a kind.
    pub fn motion(&self) -> Option<Motion> {
        match self {
            Self::Store(change) => Motion::of(change),
            Self::Circle(_) | Self::Key(_) | Self::Snapshot(_) | Self::Recovery(_) => None,
        }
    }

    /// The users and the devices that it names, if it is a revocation or the proposal of one, which may suspend them.
    pub fn shuts_out(&self) -> Option<(&[UserId], &[DeviceId])> {
        if let Self::Store(
            StoreChange::Revoke { users, devices }
            | StoreChange::Propose(Motion::Revoke { users, devices }),
        ) = self
        {
            return Some((users, devices));
        }
        None
    }

    /// The opening, if that is what it is.
    pub fn opening(&self) -> Option<&Opening> {
        if let Self::Key(KeyChange::Open(opening)) = self {
            Some(opening)
        } else {
            None
        }
    }

    /// Whether none of its lists repeats itself. Each mention costs every reader work, and some a
    /// wrap.
    pub(crate) fn names_each_once(&self) -> bool {
        fn are_distinct(items: &[impl Ord]) -> bool {
            items.iter().collect::<BTreeSet<_>>().len() == items.len()
        }
        match self {
            Self::Store(StoreChange::Revoke { users, devices }) => {
                are_distinct(users) && are_distinct(devices)
            }
            Self::Circle(CircleChange::Add { users, .. } | CircleChange::Remove { users, .. }) => {
                are_distinct(users)
            }
            Self::Key(KeyChange::Open(opening)) => are_distinct(&opening.void),
            Self::Key(KeyChange::Rewrap(_, devices)) => are_distinct(devices),
            Self::Store(
                StoreChange::Found { .. }
                | StoreChange::Invite { .. }
                | StoreChange::Join { .. }
                | StoreChange::Keeper { .. }
                | StoreChange::Copy { .. }
                | StoreChange::Grant { .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Anchor(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Restart(_),
            )
            | Self::Circle(
                CircleChange::Create { .. }
                | CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Close { .. }
                | CircleChange::Enter { .. },
            )
            | Self::Key(KeyChange::AskKey(_))
            | Self::Snapshot(_)
            | Self::Recovery(_) => true,
        }
    }
}

impl CircleId {
    /// The id of the circle that this entry of this device creates. A copy of a device uses its
    /// [first id](crate::StoreRoster::first_id), since it may have written to the circle before it
    /// took a new one.
    pub fn created_by(author: DeviceId, id: WriteId) -> Self {
        Self(prefix(digest("circle id", &(author, id))))
    }
}

impl UserId {
    /// The id of the user whom this first invite enrols, or who founds the store with this device.
    pub fn enrolled_by(principal: DeviceId) -> Self {
        Self(principal.0)
    }
}
