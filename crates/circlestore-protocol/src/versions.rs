//! The versions of what devices and relays exchange. `docs/reference/protocol.md` gives the rules.
//!
//! Two things have versions, because they change at different moments. The **wire version** says
//! which messages a connection may carry, and is agreed anew on each. The **store format** says how
//! a store's entries, rosters and checkpoints are written and judged. Every reader must agree on
//! that, so it is in the store's roster. The founder [names it](crate::Start), and only an admin
//! [raises it](crate::Setting::Format).

use serde::{Deserialize, Serialize};

/// The newest wire version.
pub const VERSION: u32 = 7;

/// The number that stands for [`VERSION`] in a greeting and in the mark of a relay's log: a hundred times the
/// version, plus a count of its drafts. The first drafts all said 6.
///
/// Two drafts can judge one entry differently, so they must never share a store. Raise this with any change to the
/// unreleased version's messages, entries or verdicts.
pub const DRAFT: u32 = 700;

/// The oldest wire version that relays serve and devices speak.
pub const OLDEST_VERSION: u32 = 5;

/// A version of the rules by which a store's entries, rosters and checkpoints are written and
/// judged. Each includes all the earlier ones, for ever.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreFormat(pub u32);

impl StoreFormat {
    /// The first stable format.
    pub const FIRST: Self = Self(5);
    /// Parts and names are padded, and checkpoints hold times as numbers.
    pub const SIX: Self = Self(6);
    /// See [`Rules`](crate::Rules) for what it changes.
    pub const SEVEN: Self = Self(7);
    /// The newest that this library reads, and the only one that it writes.
    pub const NEWEST: Self = Self(7);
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

/// The newest versions that one end of a connection knows.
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
        wire: DRAFT,
        store: StoreFormat::NEWEST,
    };

    /// These, on a connection whose other end knows wire versions up to `theirs`. There is no
    /// answer if the two have none in common.
    ///
    /// ```
    /// use circlestore_protocol::{Versions, message::DRAFT};
    ///
    /// assert_eq!(Versions::NEWEST.agreed_with(DRAFT + 1), Some(Versions::NEWEST));
    /// assert_eq!(Versions::NEWEST.agreed_with(DRAFT - 1), None);
    /// assert_eq!(Versions::NEWEST.agreed_with(4), None);
    /// ```
    pub fn agreed_with(self, theirs: u32) -> Option<Self> {
        let wire = self.wire.min(theirs);
        Some(Self { wire, ..self }).filter(|it| it.is_spoken())
    }

    /// Whether this library speaks the wire version. It speaks no draft but its own.
    pub fn is_spoken(self) -> bool {
        [OLDEST_VERSION, DRAFT].contains(&self.wire)
    }
}

impl Default for Versions {
    fn default() -> Self {
        Self::NEWEST
    }
}
