//! A one-time code that waits in the outbox.

use circlestore_protocol::{CodeKind, DeviceId, Intent, PublicKeys, UserId};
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
    NewUser { name: String, admin: bool },
    PaperKey,
    Replacement(UserId),
    Custodian(String),
    SafeReplacement(UserId),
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

    /// The user whose devices it would replace.
    pub fn replaced_user(&self) -> Option<UserId> {
        match self.holder {
            CodeHolder::Replacement(user) | CodeHolder::SafeReplacement(user) => Some(user),
            CodeHolder::OwnDevice
            | CodeHolder::NewUser { .. }
            | CodeHolder::PaperKey
            | CodeHolder::Custodian(_) => None,
        }
    }

    /// Whether it is an invite for a new user who will be no admin.
    pub fn invites_a_member(&self) -> bool {
        matches!(self.holder, CodeHolder::NewUser { admin: false, .. })
    }

    pub fn kind(&self) -> CodeKind {
        match self.holder {
            CodeHolder::OwnDevice => CodeKind::Link,
            CodeHolder::NewUser { .. } => CodeKind::Invite,
            CodeHolder::PaperKey | CodeHolder::Custodian(_) => CodeKind::PaperKey,
            CodeHolder::Replacement(_) | CodeHolder::SafeReplacement(_) => CodeKind::Replacement,
        }
    }

    /// The change to send when the relay's clock shows `relay_unix_ms`.
    pub fn intent(&self, relay_unix_ms: u64) -> Intent {
        let (keys, expires) = (self.keys, relay_unix_ms.saturating_add(self.valid_for_ms));
        match self.holder.clone() {
            CodeHolder::OwnDevice => Intent::Link { keys, expires },
            CodeHolder::NewUser { name, admin } => Intent::Invite {
                keys,
                expires,
                name,
                admin,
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
