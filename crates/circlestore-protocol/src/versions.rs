//! The versions of what devices and relays exchange. `docs/reference/formats.md` gives the rules.
//!
//! The **wire version** says which messages a connection carries. Only the newest is spoken. The **store format** says
//! how a store's entries, rosters and checkpoints are judged. Every reader must agree on that, so it is in the store's
//! roster: the founder [names it](crate::Start), and the first device with a newer library
//! [raises it](crate::Setting::Format). Only the newest is written, and every earlier one is still read.

use serde::{Deserialize, Serialize};

/// Wire version 9, as a greeting names it. Programs of version 6 say 603, and take any lower number for an older
/// program's, so each version is named by a hundred times its number.
pub const VERSION: u32 = 900;

/// A version of the [rules](crate::Rules) by which a store's entries, rosters and checkpoints are judged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreFormat(pub u32);

impl StoreFormat {
    /// The first stable format.
    pub const FIRST: Self = Self(5);
    /// Format 6.
    pub const SIX: Self = Self(6);
    /// Format 7.
    pub const SEVEN: Self = Self(7);
    /// Format 8.
    pub const EIGHT: Self = Self(8);
    /// Format 9.
    pub const NINE: Self = Self(9);
    /// The newest that this library reads, and the only one that it writes.
    pub const NEWEST: Self = Self(9);
}

impl Default for StoreFormat {
    fn default() -> Self {
        Self::FIRST
    }
}

impl std::fmt::Display for StoreFormat {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

/// The newest versions that a device knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// Of messages.
    pub wire: u32,
    /// Of what a store's log holds.
    pub store: StoreFormat,
}

impl Versions {
    /// This library's.
    pub const NEWEST: Self = Self {
        wire: VERSION,
        store: StoreFormat::NEWEST,
    };

    /// What a device answers to a relay that names the wire version `theirs`. An older relay gets no answer. It is for
    /// a newer one to say whether it still serves this version.
    ///
    /// ```
    /// use circlestore_protocol::{Versions, message::VERSION};
    ///
    /// assert_eq!(Versions::for_a_relay_of(VERSION + 100), Some(Versions::NEWEST));
    /// assert_eq!(Versions::for_a_relay_of(603), None);
    /// ```
    pub fn for_a_relay_of(theirs: u32) -> Option<Self> {
        (theirs >= VERSION).then_some(Self::NEWEST)
    }
}

impl Default for Versions {
    fn default() -> Self {
        Self::NEWEST
    }
}
