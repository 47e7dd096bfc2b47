//! A one-time code that waits in the outbox.

use bytes::Bytes;
use circlestore_protocol::{CodeKind, DeviceId, Intent, PublicKeys, UserId, Wrap};
use serde::{Deserialize, Serialize};

/// A code in the outbox. It has no expiry until it is sent, since only a relay can say what time it
/// is.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct NewCode {
    keys: PublicKeys,
    valid_for_ms: u64,
    holder: CodeHolder,
}

/// Whom a code is for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum CodeHolder {
    OwnDevice,
    NewUser {
        name: String,
        admin: bool,
    },
    PaperKey,
    Replacement(UserId),
    Custodian(String),
    SafeReplacement(UserId),
    /// Any of those, with the list of rosters that relays are to keep for the code.
    WithList(Box<Self>, Bytes),
    Renewal(UserId),
}

impl NewCode {
    pub fn new(keys: PublicKeys, valid_for_ms: u64, holder: CodeHolder) -> Self {
        Self {
            keys,
            valid_for_ms,
            holder,
        }
    }

    /// The id under which the roster will list it.
    pub fn id(&self) -> DeviceId {
        self.keys.id()
    }

    /// What carries its list of rosters, if it has one.
    pub fn list(&self) -> Option<Wrap> {
        let CodeHolder::WithList(_, list) = &self.holder else {
            return None;
        };
        Some(Wrap::of_list(self.id(), list.clone()))
    }

    fn held_by(&self, holder: &CodeHolder) -> Self {
        Self::new(self.keys, self.valid_for_ms, holder.clone())
    }

    /// The user whose devices it would replace.
    pub fn replaced_user(&self) -> Option<UserId> {
        match self.holder {
            CodeHolder::WithList(ref holder, _) => self.held_by(holder).replaced_user(),
            CodeHolder::Replacement(user) | CodeHolder::SafeReplacement(user) => Some(user),
            CodeHolder::OwnDevice
            | CodeHolder::NewUser { .. }
            | CodeHolder::Renewal(_)
            | CodeHolder::PaperKey
            | CodeHolder::Custodian(_) => None,
        }
    }

    /// Whether it is an invite for a new user who will be no admin.
    pub fn invites_a_member(&self) -> bool {
        matches!(
            self.intent(0),
            Intent::Invite { admin: false, .. } | Intent::Renew { .. }
        )
    }

    /// The user whose invite it renews.
    pub fn renewed_user(&self) -> Option<UserId> {
        match self.intent(0) {
            Intent::Renew { user, .. } => Some(user),
            _ => None,
        }
    }

    pub fn kind(&self) -> CodeKind {
        match self.holder {
            CodeHolder::WithList(ref holder, _) => self.held_by(holder).kind(),
            CodeHolder::OwnDevice => CodeKind::Link,
            CodeHolder::NewUser { .. } | CodeHolder::Renewal(_) => CodeKind::Invite,
            CodeHolder::PaperKey | CodeHolder::Custodian(_) => CodeKind::PaperKey,
            CodeHolder::Replacement(_) | CodeHolder::SafeReplacement(_) => CodeKind::Replacement,
        }
    }

    /// The change to send when the relay's clock shows `relay_unix_ms`.
    pub fn intent(&self, relay_unix_ms: u64) -> Intent {
        let (keys, expires) = (self.keys, relay_unix_ms.saturating_add(self.valid_for_ms));
        match self.holder.clone() {
            CodeHolder::WithList(holder, _) => self.held_by(&holder).intent(relay_unix_ms),
            CodeHolder::OwnDevice => Intent::Link { keys, expires },
            CodeHolder::NewUser { name, admin } => Intent::Invite {
                keys,
                expires,
                name,
                admin,
            },
            CodeHolder::Renewal(user) => Intent::Renew {
                keys,
                expires,
                user,
            },
            CodeHolder::PaperKey => Intent::PaperKey { keys },
            CodeHolder::Replacement(user) => Intent::Replace {
                keys,
                expires,
                user,
            },
            CodeHolder::SafeReplacement(user) => Intent::ReplaceSafely {
                keys,
                expires,
                user,
            },
            CodeHolder::Custodian(name) => Intent::Custodian { keys, name },
        }
    }
}
