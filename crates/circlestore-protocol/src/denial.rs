//! Why the rules keep an entry out of the log.

use serde::{Deserialize, Serialize};

/// A reason that rebuilding the entry cannot cure. The outbox shows it by name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The author was removed or revoked.
    #[error(
        "this device has lost access to the audience; ask a manager or an admin to let you in again"
    )]
    AccessLost,
    /// The author's role does not allow it.
    #[error("your role does not allow this; ask a manager of the circle or an admin")]
    NotPermitted,
    /// The user or device is not in the store.
    #[error(
        "no such user or device is in the store; a new user must be invited before being added to a circle"
    )]
    UnknownUser,
    /// The user was removed after the add was decided on. Or a restored backup cannot tell if the
    /// item was ever logged.
    #[error(
        "someone removed the user before this add arrived, or has added her with another pass; use that pass, or remove her and add her again"
    )]
    Superseded,
    /// The store would have no admin.
    #[error("this would leave the store with no admin; appoint another admin first")]
    LastAdmin,
    /// The code was used, cancelled or has expired, or its maker was revoked.
    #[error("the code was used, cancelled or has expired; ask for a new one")]
    InviteEnded,
    /// The user has [`crate::limits::USER_PRINCIPALS`] devices and unused links.
    #[error("you have as many devices and unused links as a user may; revoke one first")]
    TooManyDevices,
    /// The circle would have no member, and the removal does not allow that.
    #[error(
        "this would destroy a circle's data for good, as removing its last member does; if you mean to, ask again \
         with --destroy (in an SDK, the option `destroy`)"
    )]
    WouldDestroy,
    /// The user has used a replacement code, and the author has not vouched for her new keys.
    #[error(
        "the user's keys have changed; check with her that she did lose her devices, then confirm her or ask again. If an admin has removed her from the circle, remove her yourself first"
    )]
    KeysChanged,
    /// The store requires a second admin's consent, and none has given it.
    #[error(
        "this store requires a second admin's consent for that; a revocation, an appointment or a change to this \
         setting now waits for her in circlestore_proposals (`circlestore consent list`). No code can wait: invite a \
         plain user and then appoint her, and revoke a user's devices before replacing them. Nor can a migration or a \
         removal that erases data: two admins first turn consent off (`circlestore consent off`). Ending an admin's senior \
         paper key, or standing her down while she has one, takes effect once its proposal is a retention old"
    )]
    NeedsConsent,
    /// The circle is closed.
    #[error("the circle is closed, and takes no writes; one of its managers can reopen it")]
    CircleClosed,
    /// The author asked for it by a name that has come to fit someone else. Only her own device says this.
    #[error(
        "a name that you used has come to fit another user or circle; look at which you mean, and ask again with the id"
    )]
    AmbiguousName,
    /// The user is [on hold](crate::StoreRoster::is_on_hold).
    #[error(
        "a paper key that outlasts its user's last device may be a thief's, so the device that uses it gets no new rows \
         and changes nothing until it is confirmed; read its safety number (`circlestore users`) to an admin, and then to \
         a manager of each shared circle, who each run `circlestore circle confirm` (in an SDK, `confirm_user`)"
    )]
    Unconfirmed,
    /// Its entry would exceed [`crate::limits::ENTRY_BYTES`]. Only its own device says this.
    #[error("this is too large to be sent as one change; split it into several")]
    WriteTooLarge,
}

impl Rejection {
    /// Each of them.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..).map_while(|variant| crate::codec::decode(&[variant]).ok())
    }

    /// The rejection with this [name](Self::name).
    pub fn named(name: &str) -> Option<Self> {
        Self::all().find(|it| it.name() == name)
    }

    /// The error's public name.
    pub fn name(self) -> &'static str {
        match self {
            Self::AccessLost => "AccessLost",
            Self::NotPermitted => "NotPermitted",
            Self::UnknownUser => "UnknownUser",
            Self::Superseded => "Superseded",
            Self::LastAdmin => "LastAdmin",
            Self::InviteEnded => "InviteEnded",
            Self::TooManyDevices => "TooManyDevices",
            Self::WouldDestroy => "WouldDestroy",
            Self::KeysChanged => "KeysChanged",
            Self::NeedsConsent => "NeedsConsent",
            Self::CircleClosed => "CircleClosed",
            Self::AmbiguousName => "AmbiguousName",
            Self::Unconfirmed => "Unconfirmed",
            Self::WriteTooLarge => "WriteTooLarge",
        }
    }
}

/// Why an entry may not stand at a position. A reader that finds one in the log has caught the
/// relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    /// The author has no right to it.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// It was built for an epoch or a set of devices that has since changed.
    #[error("the entry was built for an epoch or a set of devices that has changed")]
    Stale,
    /// The log has had a write that a guard of this one names.
    #[error("a write that could make the entry apply in part has come since it was checked")]
    GuardFailed,
    /// Its author saw another history than this one.
    #[error("the entry's author saw a different history")]
    Forked,
    /// It does not follow its device's previous entry.
    #[error("the entry does not follow its device's previous entry")]
    OutOfOrder,
    /// Its signer is not in the roster, or its signature is wrong.
    #[error("the entry is not signed by the device that it names")]
    BadSignature,
    /// No honest device builds an entry of this shape.
    #[error("the entry has an impossible shape")]
    Invalid,
    /// The roster is already as the change would leave it. Its author's outbox shows it as applied.
    #[error("the entry would change nothing")]
    Unchanged,
    /// Another device has just vouched for the same checkpoint, or asked for the same thing.
    #[error("another entry has already said the same")]
    Redundant,
}

/// Passes if `condition` holds.
pub(crate) fn require(condition: bool, otherwise: impl Into<Denial>) -> Result<(), Denial> {
    if condition {
        Ok(())
    } else {
        Err(otherwise.into())
    }
}
