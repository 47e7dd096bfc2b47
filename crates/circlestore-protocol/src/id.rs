//! The names of things. Ids are opaque bytes, written as lowercase hex.

use std::{fmt, str::FromStr};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

/// The text is not an id of the expected kind.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("not an id: expected {0} lowercase hex digits")]
pub struct BadId(usize);

macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $bytes:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $bytes]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * size_of::<Self>()];
                f.pad(HEXLOWER.encode_mut_str(&self.0, &mut digits))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = BadId;

            fn from_str(text: &str) -> Result<Self, BadId> {
                let bytes = HEXLOWER.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
                bytes.map(Self).ok_or(BadId($bytes * 2))
            }
        }
    };
}

id!(
    /// A store. It is derived from the founder's key, so whoever knows it can verify the roster
    /// from its start.
    StoreId, 16
);
id!(
    /// A circle. It is derived from the entry that creates it, so nobody else can create the same
    /// one.
    CircleId, 12
);
id!(
    /// A person, with any number of devices.
    UserId, 8
);
id!(
    /// A holder of keys: a device, or an unused invite. It is derived from the public keys.
    DeviceId, 8
);
id!(
    /// One write or roster change among those of its device. It is random, and survives re-sealing.
    WriteId, 8
);
id!(
    /// Public keys, by a hash that is long enough to vouch for them.
    Fingerprint, 16
);
id!(
    /// A BLAKE3 hash.
    Hash, 32
);

/// A place in a store's log. The first entry is at 1, and no number is skipped.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position(pub u64);

impl Position {
    /// Before the first entry.
    pub const START: Self = Self(0);

    /// The highest that a reader follows a relay to. SQLite holds positions as signed integers, and
    /// the highest of those stands for a device's own undecided writes.
    pub const HIGHEST: Self = Self(i64::MAX.cast_unsigned() - 1);

    /// The position after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The life of one audience key, counted from 0.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u32);

/// Who may read a row: the store, or one circle. The store sorts first.
///
/// Its text is what an audience column holds:
///
/// ```
/// # use circlestore_protocol::Audience;
/// assert_eq!("store".parse(), Ok(Audience::Store));
/// ```
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Audience {
    /// Every user.
    Store,
    /// The members of one circle.
    Circle(CircleId),
}

impl Audience {
    /// The circle, unless this is the store.
    pub fn circle(self) -> Option<CircleId> {
        match self {
            Self::Store => None,
            Self::Circle(circle) => Some(circle),
        }
    }
}

impl From<CircleId> for Audience {
    fn from(circle: CircleId) -> Self {
        Self::Circle(circle)
    }
}

impl fmt::Display for Audience {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store => f.pad("store"),
            Self::Circle(circle) => circle.fmt(f),
        }
    }
}

impl FromStr for Audience {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        if text == "store" {
            Ok(Self::Store)
        } else {
            text.parse().map(Self::Circle)
        }
    }
}
