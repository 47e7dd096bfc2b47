//! A device or a code: whatever has keys of its own in the store's roster.

use serde::{Deserialize, Serialize};

use super::Period;
use crate::{
    Audience, Change, CodeKind, DeviceId, Entry, Epoch, Head, Invitee, MovedWrites, Position,
    PublicKeys, RosterChange, Sealed, Signature, Stamp, StoreChange, StoreId, UserId,
    signature::Claim,
};

/// What holds keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrincipalKind {
    /// An enrolled device.
    Device,
    /// A code. It signs no entry.
    Invite {
        /// The device that made it. Any code but a paper key ends when that is revoked.
        maker: DeviceId,
        /// When relays stop honouring it, in Unix milliseconds.
        expires: u64,
        /// Whom it will enrol.
        invitee: Box<Invitee>,
    },
}

/// A device or a code: something that receives wraps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Principal {
    /// Its keys.
    pub keys: PublicKeys,
    /// Whose it is, or will be.
    pub user: UserId,
    /// Until it was revoked or, for a code, used.
    pub span: Period,
    /// Which of the two it is.
    pub kind: PrincipalKind,
    /// Set for a device that began as a copy of another.
    pub origin: Option<Box<Origin>>,
    /// It shares only those of its user's membership periods that began here or later. That is the
    /// log's start, until she uses a replacement code. Such a code itself shares none.
    pub(super) keys_since: Position,
    /// How many devices had been enrolled before it.
    pub ordinal: u32,
    /// Who signed for its keys. The founder's first device has none, and nor has one that came by a
    /// replacement code.
    pub endorsement: Option<Endorsement>,
}

/// The first fields of a [`Principal`]. A pass over tens of thousands needs no more, and decoding the rest would take
/// ten times as long while the store's writes wait for their new key.
#[derive(Deserialize)]
pub(super) struct PrincipalHead {
    pub keys: PublicKeys,
    pub user: UserId,
    pub span: Period,
}

impl From<&Principal> for PrincipalHead {
    fn from(
        &Principal {
            keys, user, span, ..
        }: &Principal,
    ) -> Self {
        Self { keys, user, span }
    }
}

/// A signature by which one holder of keys brought in another.
///
/// These make a chain for each user: her first device makes a link, the link signs for her next
/// device, and so on. The roster keeps them, so that a device which starts from a snapshot takes
/// nobody's word for which devices a user has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endorsement {
    /// For a code: its maker's.
    Made(Box<CodeSignature>),
    /// For a device: that of the link or the paper key with which it joined.
    Joined(DeviceId, Box<Signature>),
    /// For a copy: its original's.
    Copied(Box<Signature>),
    /// For a user's first device: that of her invite, whose keys give her id. Without it, an admin who
    /// has never seen the invite could claim to have used it.
    Invited(Box<(PublicKeys, Signature)>),
}

/// The signature of the entry that made a code, with what else is needed to check it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeSignature {
    stamp: Stamp,
    seen: Head,
    store_seen: Position,
    /// An invite that was given back to a restored log has had its name sealed anew. This is the one
    /// that was signed.
    first_name: Option<Box<(Epoch, Sealed)>>,
    signature: Signature,
}

impl CodeSignature {
    /// From the entry that made a code, as it was first signed.
    pub(super) fn of(entry: &Entry, was_returned: bool) -> Option<Self> {
        let roster = entry.roster()?;
        let mut first_name = None;
        if was_returned
            && let Change::Store(StoreChange::Invite { invitee, .. }) = &roster.change
            && let Invitee::NewUser { epoch, name, .. } = invitee
        {
            first_name = Some((*epoch, name.clone()).into());
        }
        Some(Self {
            stamp: entry.stamp,
            seen: roster.seen,
            store_seen: roster.store_seen,
            first_name,
            signature: entry.signature,
        })
    }
}

/// Where a device came from that enrolled by a [copy](crate::StoreChange::Copy).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The device that it was a copy of.
    pub original: DeviceId,
    /// The original's own [first id](super::StoreRoster::first_id).
    pub first_id: DeviceId,
    /// The original's writes that it took along.
    pub moved: Option<MovedWrites>,
}

impl Principal {
    /// Whether it is a device, and not a code.
    pub fn is_device(&self) -> bool {
        self.kind == PrincipalKind::Device
    }

    /// Which kind of code it is, unless it is a device.
    pub fn code_kind(&self) -> Option<CodeKind> {
        match &self.kind {
            PrincipalKind::Device => None,
            PrincipalKind::Invite { invitee, .. } => Some(invitee.code_kind()),
        }
    }

    /// Whether it is a device or a paper key. A user is in the store for as long as she has one.
    pub fn is_lasting(&self) -> bool {
        self.code_kind()
            .is_none_or(|kind| kind == CodeKind::PaperKey)
    }

    /// For a code: the device that made it.
    pub fn maker(&self) -> Option<DeviceId> {
        match self.kind {
            PrincipalKind::Device => None,
            PrincipalKind::Invite { maker, .. } => Some(maker),
        }
    }

    /// The device or code in the roster that signed for its keys.
    pub fn sponsor(&self) -> Option<DeviceId> {
        match self.endorsement.as_ref()? {
            Endorsement::Made(_) => self.maker(),
            Endorsement::Joined(code, _) => Some(*code),
            Endorsement::Copied(_) => Some(self.origin.as_ref()?.original),
            Endorsement::Invited(_) => None,
        }
    }

    /// For a code: how many of the store's changes its maker had seen.
    pub(super) fn made_after(&self) -> Option<u64> {
        match self.endorsement.as_ref()? {
            Endorsement::Made(made) => Some(made.seen.length),
            Endorsement::Joined(..) | Endorsement::Copied(_) | Endorsement::Invited(_) => None,
        }
    }

    /// For a user's first device: the keys of the invite with which it joined.
    pub(super) fn invite_keys(&self) -> Option<PublicKeys> {
        match self.endorsement.as_ref()? {
            Endorsement::Invited(invite) => Some(invite.0),
            Endorsement::Made(_) | Endorsement::Joined(..) | Endorsement::Copied(_) => None,
        }
    }

    /// What its endorsement claims that its sponsor signed, unless the two do not fit together.
    pub(super) fn claim(&self, store: StoreId, sponsor: &PublicKeys) -> Option<Claim> {
        let (message, signature) = match (self.endorsement.as_ref()?, &self.kind) {
            (
                Endorsement::Made(made),
                PrincipalKind::Invite {
                    maker,
                    expires,
                    invitee,
                },
            ) => {
                let mut invitee = (**invitee).clone();
                if let (Some(first), Invitee::NewUser { epoch, name, .. }) =
                    (&made.first_name, &mut invitee)
                {
                    (*epoch, *name) = (**first).clone();
                }
                let change = RosterChange {
                    returned: None,
                    audience: Audience::Store,
                    seen: made.seen,
                    store_seen: made.store_seen,
                    first_keys: Vec::new(),
                    change: Change::Store(StoreChange::Invite {
                        keys: self.keys,
                        expires: *expires,
                        invitee,
                    }),
                };
                (
                    change.signed_digest(store, *maker, made.stamp),
                    made.signature,
                )
            }
            (Endorsement::Joined(_, proof), PrincipalKind::Device) => {
                (Change::join_proof(store, &self.keys), **proof)
            }
            (Endorsement::Invited(invite), PrincipalKind::Device) => {
                (Change::join_proof(store, &self.keys), invite.1)
            }
            (Endorsement::Copied(proof), PrincipalKind::Device) => {
                (Change::copy_proof(store, &self.keys), **proof)
            }
            (Endorsement::Made(_), PrincipalKind::Device)
            | (
                Endorsement::Joined(..) | Endorsement::Copied(_) | Endorsement::Invited(_),
                PrincipalKind::Invite { .. },
            ) => {
                return None;
            }
        };
        Some(sponsor.claim(message, signature))
    }

    /// Whether it is a code that an admin made for someone else.
    pub fn is_for_another(&self) -> bool {
        matches!(
            self.code_kind(),
            Some(CodeKind::Invite | CodeKind::Replacement)
        )
    }

    /// Whether it is a code whose time has run out by a relay's clock. No reader's verdict depends
    /// on this.
    pub fn has_expired(&self, unix_ms: u64) -> bool {
        !self.is_lasting()
            && matches!(self.kind, PrincipalKind::Invite { expires, .. } if expires <= unix_ms)
    }
}
