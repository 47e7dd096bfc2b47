//! Sealing with AES-256-GCM.
//!
//! Each file has its own key, derived from the caller's and from a random salt in its header. A
//! nonce is a writer's random *run salt*, XORed with the offset at which the bytes are stored. Only a
//! [`Sealer`] can seal. It draws its own salt, is never stored, and only moves forwards, so writing
//! again over a torn frame or on a restored backup cannot repeat a nonce.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, UnboundKey};
use zeroize::Zeroizing;

use crate::disk::Disk;

pub const TAG_SIZE: usize = 16;

pub type Tag = [u8; TAG_SIZE];
pub type FileSalt = [u8; 32];
pub type RunSalt = [u8; 12];

/// The key to a page file: 32 random bytes. It is not stretched, so a password will not do.
#[derive(Clone)]
pub struct Key(Zeroizing<[u8; 32]>);

impl From<[u8; 32]> for Key {
    fn from(bytes: [u8; 32]) -> Self {
        Self(bytes.into())
    }
}

/// What sealed bytes are. It is authenticated, so that one kind cannot stand in for another.
#[derive(Clone, Copy)]
pub enum Purpose<'a> {
    Record,
    /// A frame's summary, which also vouches for the frame's prefix.
    Summary(&'a [u8]),
    MapPointer,
    SyncMark,
}

impl Purpose<'_> {
    /// These cannot be confused, since a prefix is longer than any of the words.
    fn associated_data(&self) -> Aad<&[u8]> {
        Aad::from(match self {
            Self::Record => &b"record"[..],
            Self::Summary(prefix) => prefix,
            Self::MapPointer => b"map",
            Self::SyncMark => b"synced",
        })
    }
}

/// Seals and opens the contents of one file.
pub struct Cipher {
    /// "Less safe" means that its user chooses the nonces.
    aes: LessSafeKey,
    mask: Zeroizing<blake3::OutputReader>,
    fingerprint: [u8; 32],
}

impl Cipher {
    pub fn new(key: &Key, salt: &FileSalt) -> Self {
        let derive = |context| {
            let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(context));
            hasher.update(salt).update(&key.0[..]);
            Zeroizing::new(hasher.finalize_xof())
        };
        let first_bytes = |context| {
            let mut bytes = Zeroizing::new([0; 32]);
            derive(context).fill(&mut *bytes);
            bytes
        };
        let file_key = first_bytes("circlestore 2027-01 key of a page file");
        Self {
            aes: LessSafeKey::new(
                UnboundKey::new(&AES_256_GCM, &*file_key).expect("it has 32 bytes"),
            ),
            mask: derive("circlestore 2027-01 mask of a page file"),
            fingerprint: *first_bytes("circlestore 2027-01 fingerprint of a page file"),
        }
    }

    /// Hides bytes that are stored at `offset`, or shows them again. It authenticates nothing, and
    /// is only for frames' prefixes, so that a copy of the file does not show where frames end.
    pub fn mask(&self, bytes: &mut [u8], offset: u64) {
        let (mut stream, mut mask) = (self.mask.clone(), [0; 1024]);
        stream.set_position(offset);
        for piece in bytes.chunks_mut(mask.len()) {
            stream.fill(&mut mask[..piece.len()]);
            piece
                .iter_mut()
                .zip(&mask)
                .for_each(|(byte, mask)| *byte ^= mask);
        }
    }

    /// A public value by which a wrong key is told from damage.
    pub fn fingerprint(&self) -> &[u8; 32] {
        &self.fingerprint
    }

    /// Opens what was sealed at `offset`, in place. Returns nothing if it is not authentic.
    pub fn open<'a>(
        &self,
        salt: &RunSalt,
        offset: u64,
        purpose: Purpose<'_>,
        sealed: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (nonce, data) = (nonce(salt, offset), purpose.associated_data());
        Some(self.aes.open_in_place((&nonce).into(), data, sealed).ok()?)
    }
}

/// Seals bytes for consecutive offsets, under a salt that nothing else has.
pub struct Sealer {
    salt: RunSalt,
    offset: u64,
}

impl Sealer {
    pub fn new(disk: &dyn Disk, offset: u64) -> std::io::Result<Self> {
        let mut salt = RunSalt::default();
        disk.fill_random(&mut salt)?;
        Ok(Self { salt, offset })
    }

    pub fn salt(&self) -> RunSalt {
        self.salt
    }

    /// Where the next sealed bytes must be stored.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Appends bytes that are masked, and not sealed.
    pub fn pass(&mut self, cipher: &Cipher, bytes: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(bytes);
        cipher.mask(&mut output[start..], self.offset);
        self.offset += bytes.len() as u64;
    }

    /// Appends the sealed bytes and their tag.
    pub fn seal(
        &mut self,
        cipher: &Cipher,
        purpose: Purpose<'_>,
        plain: &[u8],
        output: &mut Vec<u8>,
    ) {
        let start = output.len();
        output.extend_from_slice(plain);
        self.seal_from(cipher, purpose, start, output);
    }

    /// Seals the end of `output` where it is, and appends the tag.
    pub fn seal_from(
        &mut self,
        cipher: &Cipher,
        purpose: Purpose<'_>,
        start: usize,
        output: &mut Vec<u8>,
    ) {
        let (nonce, data) = (nonce(&self.salt, self.offset), purpose.associated_data());
        let bytes = &mut output[start..];
        // The tag makes even an empty message move the offset on.
        self.offset += (bytes.len() + TAG_SIZE) as u64;
        let tag = (cipher.aes).seal_in_place_separate_tag((&nonce).into(), data, bytes);
        let tag = tag.expect("a frame is far shorter than GCM's limit");
        output.extend_from_slice(tag.as_ref());
    }
}

fn nonce(salt: &RunSalt, offset: u64) -> [u8; 12] {
    let mut nonce = *salt;
    for (byte, other) in nonce.iter_mut().zip(offset.to_le_bytes()) {
        *byte ^= other;
    }
    nonce
}
