//! What a log of format 5 or 6 holds after its relay was restored from a backup that lacked its end.
//!
//! The restored log goes on. An admin's [restart](RestartStep) tells the devices that had read
//! further to follow it, and they give back what it lacks:
//!
//! - A roster change comes back with its [first signature](FirstSigned), and is decided as if its
//!   first author had made it now.
//! - A write comes back inside a [new one](ReturnedWrite), and is folded as its first author's.
//! - Where entries are missing, an admin or a manager restates the rows that her device had, and
//!   says which writes those [cover](CoveredWrites).
//!
//! None of these can apply anything twice, since each raises its first author's sequence numbers.

use serde::{Deserialize, Serialize};

use crate::{
    Audience, Body, Change, CircleChange, DeviceId, Entry, Fingerprint, Head, Invitee, Position,
    RosterChange, SequenceProof, Signature, Stamp, StoreChange, WriteId,
};

/// The steps of a restart, which admins log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestartStep {
    /// Devices may leave the history that they followed for this one. Its author's device gives
    /// back what it has, and the others wait, so that writes come back in their first order.
    Begin,
    /// That device has finished, and the others give back what is still missing.
    Resume,
    /// No device may give back another's entries or restate rows any more.
    End,
    /// A `Begin` after which every `Restated` write's id has the [restating mark](WriteId::has_restating_mark).
    /// It needs format 6, and there a device sends it in the place of `Begin`.
    BeginWithMarks,
}

impl RestartStep {
    /// The step's public name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Begin | Self::BeginWithMarks => "begin",
            Self::Resume => "resume",
            Self::End => "end",
        }
    }
}

impl Change {
    /// Whether it is the first step of a restart.
    pub fn begins_a_restart(&self) -> bool {
        use RestartStep::{Begin, BeginWithMarks};
        matches!(
            self,
            Self::Store(StoreChange::Restart(Begin | BeginWithMarks))
        )
    }
}

/// The first bytes of the id of a `Restated` write. A row's version keeps only the id of the write that set a
/// column, so this is all that tells a restated value from a new one. A device gives them to no other write.
const RESTATING_MARK: [u8; 2] = *b"rs";

impl WriteId {
    /// Whether it starts like the ids of restating writes.
    pub fn has_restating_mark(self) -> bool {
        self.0.starts_with(&RESTATING_MARK)
    }

    /// The same id with that start.
    pub fn with_restating_mark(mut self) -> Self {
        self.0[..RESTATING_MARK.len()].copy_from_slice(&RESTATING_MARK);
        self
    }
}

/// A roster change as its first author signed it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstSigned {
    /// The device that made it.
    pub author: DeviceId,
    /// Its place among that device's entries.
    pub stamp: Stamp,
    /// What it changed.
    pub change: Change,
    pub(crate) seen: Head,
    store_seen: Position,
    first_keys: Vec<Option<Fingerprint>>,
    signature: Signature,
}

impl FirstSigned {
    /// The change in an entry, or the one that the entry gives back. `None` for a write.
    pub fn of(entry: &Entry) -> Option<Self> {
        let roster = entry.roster()?;
        let own = || Self {
            author: entry.author,
            stamp: entry.stamp,
            change: roster.change.clone(),
            seen: roster.seen,
            store_seen: roster.store_seen,
            first_keys: roster.first_keys.clone(),
            signature: entry.signature,
        };
        Some(roster.returned.as_deref().cloned().unwrap_or_else(own))
    }

    /// The entry that was signed, if it was for this audience.
    pub fn entry(&self, audience: Audience) -> Entry {
        let roster = RosterChange {
            audience,
            seen: self.seen,
            store_seen: self.store_seen,
            first_keys: self.first_keys.clone(),
            change: self.change.clone(),
            returned: None,
        };
        Entry {
            author: self.author,
            stamp: self.stamp,
            body: Body::Roster(roster.into()),
            signature: self.signature,
        }
    }

    /// Whether `change` asks for the same. It may differ in what belonged to the lost log: positions,
    /// the epoch that seals a name, and the devices of its own author.
    pub fn means(&self, change: &Change) -> bool {
        self.change.meaning().is_some() && self.change.meaning() == change.meaning()
    }

    /// Whether both are adds that ask for the same, but for the devices that they name.
    pub(crate) fn adds_the_same_users(&self, change: &Change) -> bool {
        let mut change = change.clone();
        let (
            Change::Circle(CircleChange::Add {
                recipients: was, ..
            }),
            Change::Circle(CircleChange::Add { recipients, .. }),
        ) = (&self.change, &mut change)
        else {
            return false;
        };
        *recipients = *was;
        self.means(&change)
    }
}

impl Change {
    /// `None` unless another device could give it back. Epochs, anchors and snapshots are made anew, and a retraction names
    /// a position of the lost log.
    fn meaning(&self) -> Option<Self> {
        let mut change = self.clone();
        match &mut change {
            Self::Key(_)
            | Self::Snapshot(_)
            | Self::Recovery(_)
            | Self::Circle(CircleChange::Reinstate(_))
            | Self::Store(
                StoreChange::Found { .. }
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Restart(_)
                | StoreChange::Confirm(_)
                | StoreChange::Retract(_)
                | StoreChange::Anchor(_)
                | StoreChange::Invite {
                    invitee: Invitee::Custodian { .. } | Invitee::Renewal { .. },
                    ..
                },
            ) => return None,
            Self::Store(StoreChange::Invite {
                invitee: Invitee::NewUser { epoch, name, .. },
                ..
            }) => (*epoch, *name) = Default::default(),
            Self::Store(
                StoreChange::Invite {
                    invitee:
                        Invitee::OwnDevice
                        | Invitee::PaperKey
                        | Invitee::Replacement { .. }
                        | Invitee::SafeReplacement { .. },
                    ..
                }
                | StoreChange::Join { .. }
                | StoreChange::Copy { .. }
                | StoreChange::Revoke { .. }
                | StoreChange::Keeper { .. }
                | StoreChange::Grant { .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_),
            ) => {}
            Self::Circle(
                CircleChange::Create { recipients, .. } | CircleChange::Enter { recipients, .. },
            ) => *recipients = Default::default(),
            // The `recipients` of these two stay. An admin could otherwise use a code again that the
            // restore has brought back, and be let in as the person whom the manager meant.
            Self::Circle(CircleChange::Add { decided_at, .. }) => *decided_at = Default::default(),
            Self::Circle(CircleChange::Confirm {
                keys_changed,
                decided_at,
                ..
            }) => (*keys_changed, *decided_at) = Default::default(),
            Self::Circle(CircleChange::Rename {
                epoch,
                name,
                decided_at,
            }) => (*epoch, *name, *decided_at) = Default::default(),
            Self::Circle(
                CircleChange::Remove { decided_at, .. }
                | CircleChange::Close { decided_at, .. }
                | CircleChange::Demote { decided_at, .. },
            ) => *decided_at = Default::default(),
        }
        Some(change)
    }
}

/// The clear header of a write that gives another back. Each of its parts seals the first entry, with
/// the key that opens that entry's part for the same audience.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnedWrite {
    /// The device that made the write.
    pub author: DeviceId,
    /// Its signature, with the write's id and sequence number.
    pub proof: SequenceProof,
    /// Whether the write had lost. It then loses again.
    pub withdrawn: bool,
}

/// How far one device had written to an audience, in a state whose rows have been restated.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoveredWrites {
    /// The device.
    pub author: DeviceId,
    /// The sequence number of its latest write.
    pub write_sequence: u64,
    /// How many it had made.
    pub count: u64,
}

impl Entry {
    /// Whether it is of a kind that only restarts made. Old logs have these, and relays admit none.
    pub fn belongs_to_a_restart(&self) -> bool {
        use crate::WriteKind::{Handover, Restated, Returned};
        let is_step = |change: &Change| matches!(change, Change::Store(StoreChange::Restart(_)));
        (self.roster()).is_some_and(|it| it.returned.is_some() || is_step(&it.change))
            || (self.write())
                .is_some_and(|it| matches!(it.kind, Returned(_) | Restated(_) | Handover))
    }
}
