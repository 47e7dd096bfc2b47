//! A migration has a signature of its own, inside its write's. Checkpoints carry that one, since
//! they outlast the write.
//!
//! The migrations that have applied form a hash chain, whose latest hash is the schema's **head**. From store
//! format 6 on, each migration names the head that it was written for. Once it has applied, an [`Anchor`]
//! puts the new head in the store's roster, where a device that loads a checkpoint finds it.

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Hash, Identity, Position, Rosters, Signature, StoreId, StoreRoster, codec::digest,
};

/// What a migration's author signs beside its statements.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MigrationTerms {
    /// As in format 5: it runs on whatever schema it meets.
    #[default]
    Unchained,
    /// The same, and it may erase data in circles.
    UnchainedAndDestroys,
    /// It runs only on one schema.
    Chained {
        /// Whether it may erase data in circles.
        destroy: bool,
        /// That schema's head. The first schema's is all zeros.
        follows: Hash,
        /// Relays see heads. This keeps them from testing guesses at the statements. Its first bytes say
        /// whether it [is revised](Self::is_revised).
        salt: [u8; 16],
    },
}

/// How the salt of every new migration starts. The mark is there, and not in a variant of its own, so that a
/// reader which does not know it still runs the migration.
const REVISED_FOUR_TIMES: &[u8] = b"rev1+r4";
/// The third revision's mark.
const REVISED_THRICE: &[u8] = b"rev1+r3";
/// The second revision's mark. The third does not start with it, since the random bytes that follow could then pass
/// for the rest.
const REVISED_TWICE: &[u8] = b"rev1+r2";
/// The first revision's mark. The others start with it, so that a reader of the first keeps those rules.
const REVISED: &[u8] = b"rev1";

impl MigrationTerms {
    /// The terms of a new migration. `salt` must be random.
    pub fn chained(destroy: bool, follows: Hash, mut salt: [u8; 16]) -> Self {
        salt[..REVISED_FOUR_TIMES.len()].copy_from_slice(REVISED_FOUR_TIMES);
        Self::Chained {
            destroy,
            follows,
            salt,
        }
    }

    /// Whether it is under the rules that the first migrations of format 6 did not have. If it loses, readers
    /// record why, and not `Malformed`. And it may be the second half of a conversion that an earlier
    /// migration began, which a late write must not pass unconverted.
    pub fn is_revised(self) -> bool {
        matches!(self, Self::Chained { salt, .. } if salt.starts_with(REVISED))
    }

    /// Whether it is also under the second revision of the rules. A late write then loses in more of the cases
    /// in which copies have replaced its rows, and the migration's new keys follow those that it gives itself.
    pub fn is_revised_twice(self) -> bool {
        matches!(self, Self::Chained { salt, .. } if salt.starts_with(REVISED_TWICE))
            || self.is_revised_thrice()
    }

    /// Whether it is also under the third revision. It then gives no new row the key of a deleted one, and a late
    /// write loses if a view shows copies of its rows beside them.
    pub fn is_revised_thrice(self) -> bool {
        matches!(self, Self::Chained { salt, .. } if salt.starts_with(REVISED_THRICE))
            || self.is_revised_four_times()
    }

    /// Whether it is also under the fourth revision. It then loses if it makes one of the store's rows too large for
    /// an undo to bring back.
    pub fn is_revised_four_times(self) -> bool {
        matches!(self, Self::Chained { salt, .. } if salt.starts_with(REVISED_FOUR_TIMES))
    }

    /// The terms that format 5 has.
    pub fn unchained(destroy: bool) -> Self {
        match destroy {
            true => Self::UnchainedAndDestroys,
            false => Self::Unchained,
        }
    }

    /// Whether the statements may drop a table that can hold circles' rows, or a column of one.
    pub fn destroys(self) -> bool {
        matches!(
            self,
            Self::UnchainedAndDestroys | Self::Chained { destroy: true, .. }
        )
    }

    /// The head that the migration was written for, if it names one.
    pub fn follows(self) -> Option<Hash> {
        match self {
            Self::Chained { follows, .. } => Some(follows),
            Self::Unchained | Self::UnchainedAndDestroys => None,
        }
    }

    /// The head that these statements lead to, if the terms name one to start from.
    pub fn head_after(self, ddl: &str) -> Option<Hash> {
        Some(head(self.follows()?, self.content(ddl)))
    }

    fn content(self, ddl: &str) -> Hash {
        digest("content of a migration", &(ddl, self))
    }
}

/// A change to the schema, in its author's words.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The statements.
    pub ddl: String,
    /// What they may do, and to which schema.
    pub terms: MigrationTerms,
    /// The device that made it.
    pub author: DeviceId,
    signature: Signature,
}

impl Migration {
    /// Signs these statements for one store.
    pub fn sign(store: StoreId, identity: &Identity, ddl: &str, terms: MigrationTerms) -> Self {
        Self {
            ddl: ddl.into(),
            terms,
            author: identity.id(),
            signature: identity.sign(signed_digest(store, ddl, terms)),
        }
    }

    /// Whether a device of one of the store's admins, past or present, has signed it.
    pub fn is_signed_by_an_admin(&self, rosters: &Rosters) -> bool {
        let signed = signed_digest(rosters.id(), &self.ddl, self.terms);
        is_an_admins(rosters.store(), (self.author, self.signature), signed)
    }

    /// What tells the roster that it has applied at a position, to the schema with this head.
    pub fn anchor(&self, follows: Hash, applied_at: Position) -> Anchor {
        let is_chained = self.terms.follows().is_some();
        Anchor {
            follows,
            content: match is_chained {
                true => self.terms.content(&self.ddl),
                // Its signature serves as the salt.
                false => digest("unchained migration", self),
            },
            signed: is_chained.then_some((self.author, self.signature)),
            applied_at,
        }
    }
}

/// A device's word that a migration has applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The schema's head before it.
    pub follows: Hash,
    /// A salted hash of the migration.
    pub content: Hash,
    /// Its author, and her signature over the head that it leads to. One of format 5 has none.
    pub signed: Option<(DeviceId, Signature)>,
    /// Its place in the log.
    pub applied_at: Position,
}

impl Anchor {
    /// The schema's head after the migration.
    pub fn head(&self) -> Hash {
        head(self.follows, self.content)
    }

    pub(crate) fn is_signed_by_an_admin(&self, id: StoreId, roster: &StoreRoster) -> bool {
        (self.signed).is_some_and(|it| is_an_admins(roster, it, signed_head(id, self.head())))
    }
}

/// A code does not count: it has been passed around, and nobody guards it once it is used.
fn is_an_admins(
    roster: &StoreRoster,
    (author, signature): (DeviceId, Signature),
    signed: Hash,
) -> bool {
    let device = roster.principal(author).filter(|it| it.is_device());
    let admin = device.filter(|it| roster.was_ever_admin(it.user));
    admin.is_some_and(|it| it.keys.signed(signed, signature))
}

fn head(follows: Hash, content: Hash) -> Hash {
    digest("head of a schema", &(follows, content))
}

fn signed_head(store: StoreId, head: Hash) -> Hash {
    digest("chained migration", &(store, head))
}

fn signed_digest(store: StoreId, ddl: &str, terms: MigrationTerms) -> Hash {
    match terms.head_after(ddl) {
        Some(head) => signed_head(store, head),
        None => digest("migration", &(store, ddl, terms.destroys())),
    }
}
