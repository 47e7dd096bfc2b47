//! Why a sign-in did not give a device its code.

use serde::{Deserialize, Serialize};

/// The sign-in service's reason for a refusal. It sends only which one, so no text of its own reaches a screen.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum SignInRefusal {
    #[error("this is not an ID token with all the required claims; pass the provider's id_token")]
    Malformed,
    #[error(
        "the token has more than {} bytes; have the provider put fewer claims in it",
        Self::TOKEN_BYTES
    )]
    TooLarge,
    #[error("none of the provider's keys has signed this token; log in again")]
    Unsigned,
    #[error(
        "the token lacks the claim with the staff id, or says that it is unverified; ask whoever runs the provider"
    )]
    NoStaffId,
    #[error(
        "the token is from another provider than the sign-in service's; log in with the agency's"
    )]
    ForeignIssuer,
    #[error("the token is for another app; log in with a client id that the sign-in service knows")]
    ForeignAudience,
    #[error("the token has expired, is over an hour old, or is not valid yet; log in again")]
    Expired,
    #[error("the token was issued for another device; log in again with this device's nonce")]
    WrongNonce,
    #[error(
        "this token has been used. If this device had begun to join, open it and sync; otherwise log in again"
    )]
    Replayed,
    #[error("the store has nobody with this staff id; ask an admin to add you to the directory")]
    UnknownStaffId,
    #[error(
        "this staff id's user has been revoked. If you have only lost your devices, say so when you sign in, and ask an \
         admin to approve it"
    )]
    Removed,
    #[error("this staff id's user is suspended; ask an admin to reinstate you")]
    Suspended,
    #[error(
        "the sign-in service has no unused invite for this staff id, or the staff directory has put it in doubt; ask an admin"
    )]
    NoInvite,
    #[error(
        "you have joined before. Enter this device's approval code on another device of yours, or if you have said that \
         they are lost, give it to an admin. Then try again. If you have never joined, someone has in your name, so tell \
         an admin, and give the code to nobody"
    )]
    ApprovalNeeded,
    #[error(
        "no device has signed in as this user with that approval code, or it has been let in already; log in on the new \
         device first"
    )]
    NoRequest,
    #[error(
        "the sign-in service cannot reach its provider, its relay or its disk; try again later"
    )]
    Unavailable,
}

impl SignInRefusal {
    /// The most bytes in an ID token.
    pub const TOKEN_BYTES: usize = 16 << 10;

    /// The error's public name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Malformed | Self::TooLarge | Self::Unsigned | Self::NoStaffId => "BadToken",
            Self::ForeignIssuer | Self::ForeignAudience => "ForeignToken",
            Self::Expired => "TokenExpired",
            Self::WrongNonce => "WrongNonce",
            Self::Replayed => "TokenReplayed",
            Self::UnknownStaffId => "UnknownUser",
            Self::Removed => "AccessLost",
            Self::Suspended => "Suspended",
            Self::NoInvite => "InviteEnded",
            Self::ApprovalNeeded => "ApprovalNeeded",
            Self::NoRequest => "BadCode",
            Self::Unavailable => "SignInUnavailable",
        }
    }
}

/// Why a sign-in or its approval failed. No device has been made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum SignInError {
    #[error(transparent)]
    Refused(#[from] SignInRefusal),
    #[error("{0:?} is no address for signing in; use https://, or http:// on this machine")]
    BadAddress(String),
    #[error("no answer came from {0}; try again")]
    Unreachable(String),
    #[error("the answer is not that of a sign-in service; check its address, and try again")]
    BadAnswer,
    #[error(
        "this is not the secret of a sign-in; begin one, and keep its secret until the device has joined"
    )]
    BadSecret,
    #[error(
        "this is not an approval code, or it has a typing mistake; copy all 24 characters from the new device"
    )]
    BadApprovalCode,
}

impl SignInError {
    /// The error's public name.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Refused(refusal) => refusal.name(),
            Self::BadAddress(_) | Self::Unreachable(_) | Self::BadAnswer => "SignInUnavailable",
            Self::BadSecret | Self::BadApprovalCode => "BadCode",
        }
    }
}
