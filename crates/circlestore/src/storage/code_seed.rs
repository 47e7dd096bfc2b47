//! What a code's seed says of its store, so that an admin and a relay cannot show the new device another.
//!
//! It is in the seed because an older app must still be able to use the code. To that app, and to anyone
//! who lacks the code, the seed is as random as any. It has 144 secret bits, and its keys give 128 bits of security.
//!
//! | bytes | what |
//! | --- | --- |
//! | 18 | the secret, which salts the hashes |
//! | 4 | a hash of nothing, which tells such a seed from an older app's |
//! | 2, 4 | how many migrations its maker had, and their hash |
//! | 4 | a hash of the custodian |

use circlestore_protocol::UserId;

use super::known_migrations::{KnownMigrations, Salt, short_hash};

/// What the maker of a code knew.
pub(crate) struct CodeSeed {
    migrations: KnownMigrations,
    custodian: [u8; 4],
}

impl CodeSeed {
    /// `custodian` is `None` if the store could still name one.
    pub fn new(migrations: KnownMigrations, custodian: Option<Option<UserId>>) -> Self {
        let custodian = short_hash(&migrations.0, &custodian);
        Self {
            migrations,
            custodian,
        }
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        let (salt, count, hash) = &self.migrations;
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
            migrations: (*salt, u16::from_le_bytes(*count), *hash),
            custodian: custodian.try_into().ok()?,
        })
    }

    pub fn migrations(&self) -> KnownMigrations {
        self.migrations
    }

    /// A store that is shown without its custodian gives nothing away, and a restore can have lost her.
    pub fn allows_custodian(&self, shown: Option<UserId>) -> bool {
        let says =
            |it: Option<Option<UserId>>| short_hash(&self.migrations.0, &it) == self.custodian;
        shown.is_none() || says(None) || says(Some(shown))
    }
}
