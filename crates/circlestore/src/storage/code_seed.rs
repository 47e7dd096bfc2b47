//! What a code's seed says of its store, so that an admin and a relay cannot show the new device another.
//!
//! It is in the seed because an older app must still be able to use the code. To that app, and to anyone
//! who lacks the code, the seed is as random as any. It has 144 secret bits, and its keys give 128 bits of security.
//!
//! | bytes | what |
//! | --- | --- |
//! | 18 | the secret, which salts the hashes |
//! | 4 | a hash of nothing, which tells such a seed from an older app's |
//! | 2, 4 | how many migrations its maker's roster had, and a hash of their head |
//! | 4 | a hash of the custodian |

use circlestore_protocol::{Hash, StoreRoster, UserId, codec::digest};
use serde::Serialize;

/// A secret that keeps an admin from searching for two histories with the same short hash.
type Salt = [u8; 18];
type ShortHash = [u8; 4];

fn short_hash(salt: &Salt, value: &impl Serialize) -> ShortHash {
    let hash = digest("expected of a store", &(salt, value));
    std::array::from_fn(|index| hash.0[index])
}

/// What the maker of a code knew.
pub(crate) struct CodeSeed {
    salt: Salt,
    migrations: (u16, ShortHash),
    custodian: ShortHash,
}

impl CodeSeed {
    /// `migrations` has their number and their head. `custodian` is `None` if the store could still name one.
    pub fn new(
        salt: Salt,
        migrations: Option<(usize, Hash)>,
        custodian: Option<Option<UserId>>,
    ) -> Self {
        let migrations = migrations.and_then(|(count, head)| Some((count.try_into().ok()?, head)));
        let (count, head) = migrations.unwrap_or_default();
        Self {
            salt,
            migrations: (count, short_hash(&salt, &head)),
            custodian: short_hash(&salt, &custodian),
        }
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        let (salt, (count, hash)) = (&self.salt, &self.migrations);
        let fields = [
            &salt[..],
            &short_hash(salt, &()),
            &count.to_le_bytes(),
            hash,
            &self.custodian,
        ];
        fields
            .concat()
            .try_into()
            .expect("the fields have 32 bytes")
    }

    /// `None` for a seed that says nothing.
    pub fn from_bytes(seed: &[u8; 32]) -> Option<Self> {
        let (salt, rest): (&Salt, _) = seed.split_first_chunk()?;
        let rest = rest.strip_prefix(&short_hash(salt, &()))?;
        let (count, rest) = rest.split_first_chunk()?;
        let (hash, custodian) = rest.split_first_chunk()?;
        Some(Self {
            salt: *salt,
            migrations: (u16::from_le_bytes(*count), *hash),
            custodian: custodian.try_into().ok()?,
        })
    }

    /// Whether a roster's chain of migrations begins with the one that the maker knew.
    pub fn allows_migrations(&self, shown: &StoreRoster) -> bool {
        let (count, hash) = self.migrations;
        usize::from(count).checked_sub(1).is_none_or(|last| {
            let link = shown.migrations().get(last);
            link.is_some_and(|it| short_hash(&self.salt, &it.head) == hash)
        })
    }

    /// A store that is shown without its custodian gives nothing away, and a restore can have lost her.
    pub fn allows_custodian(&self, shown: Option<UserId>) -> bool {
        let says = |it: Option<Option<UserId>>| short_hash(&self.salt, &it) == self.custodian;
        shown.is_none() || says(None) || says(Some(shown))
    }
}
