//! The keys of a device, or of an invite: Ed25519 to sign, X25519 HPKE to receive wraps.

use ed25519_dalek::{Signer, SigningKey};
use hpke::{Kem as _, Serializable};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    DeviceId, Fingerprint, Hash, Signature, StoreId,
    codec::{digest, prefix},
    signature::Claim,
};

pub(crate) type Kem = hpke::kem::X25519HkdfSha256;

/// The public half of an [`Identity`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKeys {
    /// The Ed25519 key.
    pub signing: [u8; 32],
    /// The X25519 key.
    pub wrapping: [u8; 32],
}

impl PublicKeys {
    /// The id that these keys go by. It is short, so it names keys in a roster but never vouches
    /// for them.
    pub fn id(&self) -> DeviceId {
        DeviceId(prefix(digest("device id", self)))
    }

    /// What stands for these keys where they must be told from any others.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint(prefix(digest("fingerprint", self)))
    }

    /// The id of the store that these keys would found.
    pub fn store(&self) -> StoreId {
        StoreId(prefix(digest("store id", self)))
    }

    /// Whether the signature is these keys' own, over this message.
    pub fn signed(&self, message: Hash, signature: Signature) -> bool {
        self.claim(message, signature).holds()
    }

    pub(crate) fn claim(&self, message: Hash, signature: Signature) -> Claim {
        Claim {
            key: self.signing,
            message,
            signature,
        }
    }
}

/// The secret keys of one device or invite, all derived from one seed.
#[derive(Clone)]
pub struct Identity {
    seed: Zeroizing<[u8; 32]>,
    signing: SigningKey,
    pub(crate) wrapping: <Kem as hpke::Kem>::PrivateKey,
    keys: PublicKeys,
    id: DeviceId,
}

impl Identity {
    /// Makes new keys.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(*seed)
    }

    /// The keys that a seed stands for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let derive = |context| Zeroizing::new(blake3::derive_key(context, &seed));
        let signing = SigningKey::from_bytes(&derive("circlestore 1 signing key"));
        let (wrapping, public) = Kem::derive_keypair(&*derive("circlestore 1 wrapping key"));
        let keys = PublicKeys {
            signing: signing.verifying_key().to_bytes(),
            wrapping: public.to_bytes().into(),
        };
        Self {
            seed: Zeroizing::new(seed),
            signing,
            wrapping,
            keys,
            id: keys.id(),
        }
    }

    /// A device whose seed has been erased. It keeps its id, but no signature of its verifies and
    /// no wrap opens for it.
    pub fn without_secrets(keys: PublicKeys) -> Self {
        Self {
            keys,
            id: keys.id(),
            ..Self::from_seed([0; 32])
        }
    }

    /// The secret from which [`Self::from_seed`] restores this identity.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The public keys.
    pub fn keys(&self) -> PublicKeys {
        self.keys
    }

    /// The id of the public keys.
    pub fn id(&self) -> DeviceId {
        self.id
    }

    /// Signs a hash made by [`digest`], whose domain says what the signature means.
    pub fn sign(&self, message: Hash) -> Signature {
        let signature = self.signing.sign(&message.0);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Identity({})", self.id)
    }
}
