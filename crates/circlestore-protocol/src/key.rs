//! An epoch's key: what it seals, and how it is wrapped for a device.

use aes_gcm_siv::Aes256GcmSiv;
use bytes::Bytes;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, aead::Aead};
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    Audience, DeviceId, Epoch, Hash, Identity, Label, PublicKeys, StoreFormat, WriteId,
    codec::{digest, encode},
    identity::Kem,
    padding::unpad_name,
};

type WrapAead = hpke::aead::ChaCha20Poly1305;
type WrapKdf = hpke::kdf::HkdfSha256;

/// What is being sealed. Each purpose has its own subkey, so sealed bytes open nowhere but in their
/// own place.
#[derive(Debug, Clone, Copy, Serialize)]
pub enum SealPurpose {
    /// The name of a user or a circle.
    Name,
    /// The store's first schema.
    Schema,
    /// An earlier epoch's key.
    BackChain,
    /// A chunk of a checkpoint, under that checkpoint's own key.
    Chunk,
    /// Lost writes in a [handover](crate::WriteKind::Handover), and its label.
    Handover,
    /// The content of a [parcel](crate::handover::Parcel), under that parcel's own key.
    Parcel,
}

/// Bytes sealed with ChaCha20-Poly1305.
///
/// The nonce is random, never counted, since a device restored from a backup would count the same
/// again.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    /// The nonce.
    pub nonce: [u8; 12],
    /// The ciphertext and its tag.
    pub bytes: Bytes,
}

impl Sealed {
    /// How much longer [`Self::bytes`] is than what it seals.
    pub(crate) const TAG_BYTES: usize = 16;
}

/// One epoch's key, sealed with HPKE for one device.
///
/// A wrap travels beside its entry, unsigned: the commitment in the roster says whether the key is
/// right. So a device downloads only its own wraps, and a relay can delete those of a used invite.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrap {
    /// Whose key it is.
    pub audience: Audience,
    /// Which of its keys.
    pub epoch: Epoch,
    /// The device or invite that can open it.
    pub recipient: DeviceId,
    /// The encapsulated key, then the ciphertext. Empty if the sender could not make one.
    pub bytes: Bytes,
}

impl Wrap {
    /// The length of [`Self::bytes`] when it holds a key.
    pub const BYTES: usize = 80;

    /// The key inside, which the caller must still check against the epoch's commitment.
    pub fn open(&self, identity: &Identity) -> Option<AudienceKey> {
        let (encapsulated, ciphertext) = self.bytes.split_at_checked(32)?;
        let encapsulated = Deserializable::from_bytes(encapsulated).ok()?;
        let info = wrap_info(self.audience, self.epoch);
        let key = hpke::single_shot_open::<WrapAead, WrapKdf, Kem>(
            &OpModeR::Base,
            &identity.wrapping,
            &encapsulated,
            &info,
            ciphertext,
            &[],
        );
        AudienceKey::from_slice(&Zeroizing::new(key.ok()?))
    }
}

fn wrap_info(audience: Audience, epoch: Epoch) -> Vec<u8> {
    encode(&("circlestore 1 wrap", audience, epoch))
}

/// The secret key of one epoch of one audience.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub struct AudienceKey([u8; 32]);

impl AudienceKey {
    /// Mints a key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut key = Self([0; 32]);
        rng.fill_bytes(&mut key.0);
        key
    }

    /// The key with these bytes, if there are 32.
    pub fn from_slice(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self)
    }

    /// The secret itself.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// What the roster says of the key, so that all readers open a part with the same one.
    pub fn commitment(&self, audience: Audience, epoch: Epoch) -> Hash {
        digest("key commitment", &(audience, epoch, self.0))
    }

    /// Seals `plain`.
    pub fn seal(&self, purpose: SealPurpose, plain: &[u8], rng: &mut impl CryptoRng) -> Sealed {
        let mut nonce = [0; 12];
        rng.fill_bytes(&mut nonce);
        let bytes = self
            .cipher::<ChaCha20Poly1305>(&purpose)
            .encrypt(&nonce.into(), plain)
            .expect("the cipher takes up to 256 GiB");
        Sealed {
            nonce,
            bytes: bytes.into(),
        }
    }

    /// Opens what this key sealed for this purpose.
    pub fn open(&self, purpose: SealPurpose, sealed: &Sealed) -> Option<Vec<u8>> {
        self.cipher::<ChaCha20Poly1305>(&purpose)
            .decrypt(&sealed.nonce.into(), &*sealed.bytes)
            .ok()
    }

    /// Seals the name of a user or a circle, as a store of this format does.
    pub fn seal_name(&self, format: StoreFormat, name: &str, rng: &mut impl CryptoRng) -> Sealed {
        self.seal(SealPurpose::Name, &format.pad_name(name), rng)
    }

    /// Opens a name or a schema.
    pub fn open_text(&self, purpose: SealPurpose, sealed: &Sealed) -> Option<String> {
        match purpose {
            SealPurpose::Name => Some(self.open_label(sealed)?.name),
            SealPurpose::Schema
            | SealPurpose::BackChain
            | SealPurpose::Chunk
            | SealPurpose::Handover
            | SealPurpose::Parcel => String::from_utf8(self.open(purpose, sealed)?).ok(),
        }
    }

    /// Opens a name, with what a staff directory has sealed beside it.
    pub fn open_label(&self, sealed: &Sealed) -> Option<Label> {
        let opened = unpad_name(self.open(SealPurpose::Name, sealed)?);
        Some(str::from_utf8(&opened).ok()?.into())
    }

    /// Seals the body of one write's part, under a subkey for that write alone.
    ///
    /// It sends no nonce. AES-GCM-SIV derives its keystream from the body, so sealing a write
    /// again, with any body, shows only whether the body is the same.
    pub fn seal_part(&self, write: (DeviceId, WriteId), body: &[u8]) -> Bytes {
        let sealed = self
            .cipher::<Aes256GcmSiv>(&("part", write))
            .encrypt(&Default::default(), body);
        sealed.expect("the cipher takes up to 64 GiB").into()
    }

    /// Opens a part that this key sealed for this write.
    pub fn open_part(&self, write: (DeviceId, WriteId), sealed: &[u8]) -> Option<Vec<u8>> {
        self.cipher::<Aes256GcmSiv>(&("part", write))
            .decrypt(&Default::default(), sealed)
            .ok()
    }

    /// Seals one chunk of the file whose key this is, under a subkey for that number alone.
    pub(crate) fn seal_file_chunk(&self, number: u32, plain: &[u8]) -> Vec<u8> {
        self.cipher::<ChaCha20Poly1305>(&("file", number))
            .encrypt(&Default::default(), plain)
            .expect("the cipher takes up to 256 GiB")
    }

    pub(crate) fn open_file_chunk(&self, number: u32, sealed: &[u8]) -> Option<Vec<u8>> {
        self.cipher::<ChaCha20Poly1305>(&("file", number))
            .decrypt(&Default::default(), sealed)
            .ok()
    }

    /// Wraps the key for one device. A device that enrolled an unusable key gets an empty wrap, and
    /// stops nobody.
    pub fn wrap(
        &self,
        audience: Audience,
        epoch: Epoch,
        recipient: &PublicKeys,
        rng: &mut impl CryptoRng,
    ) -> Wrap {
        let sealed = Deserializable::from_bytes(&recipient.wrapping).and_then(|public| {
            let info = wrap_info(audience, epoch);
            hpke::single_shot_seal_with_rng::<WrapAead, WrapKdf, Kem>(
                &OpModeS::Base,
                &public,
                &info,
                &self.0,
                &[],
                rng,
            )
        });
        let bytes = sealed
            .map(|(encapsulated, ciphertext)| [&encapsulated.to_bytes()[..], &ciphertext].concat());
        Wrap {
            audience,
            epoch,
            recipient: recipient.id(),
            bytes: bytes.unwrap_or_default().into(),
        }
    }

    /// A hash that nobody without the key can make or reverse.
    pub(crate) fn short_hash(&self, value: &impl Serialize) -> u32 {
        let hash = blake3::keyed_hash(&self.0, &encode(&("tag", value)));
        u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    fn cipher<C: KeyInit>(&self, purpose: &impl Serialize) -> C {
        let subkey = Zeroizing::new(*blake3::keyed_hash(&self.0, &encode(purpose)).as_bytes());
        C::new_from_slice(&*subkey).expect("both ciphers take 32 bytes")
    }
}

impl std::fmt::Debug for AudienceKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("AudienceKey(..)")
    }
}
