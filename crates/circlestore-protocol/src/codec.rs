//! The one binary encoding: postcard, with nothing left over.

use serde::{Serialize, de::DeserializeOwned};

/// The bytes are not a value of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    /// They end early, or hold an impossible tag or number.
    #[error("the bytes do not decode: {0}")]
    Broken(#[from] postcard::Error),
    /// They go on after the value's end.
    #[error("{0} bytes follow the end of the value")]
    Trailing(usize),
    /// They hold a value whose own encoding is another.
    #[error("the bytes are not their value's own encoding")]
    NotCanonical,
    /// They are one row of a larger value, and are out of order or lack a row that they depend on.
    #[error("a row is missing or out of order")]
    Misplaced,
    /// They are a fragment of a message that has no start, or that grows too long.
    #[error("a fragment belongs to no possible message")]
    StrayFragment,
}

/// Encodes a value.
///
/// # Panics
/// If the value holds a sequence of unknown length, which no type of this project does.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_with_room(value, 64)
}

/// Growing a buffer from nothing costs more than encoding a small value into it.
fn encode_with_room(value: &impl Serialize, bytes: usize) -> Vec<u8> {
    append(Vec::with_capacity(bytes), value)
}

/// Adds a value's encoding to `bytes`. It panics where [`encode`] does.
pub fn append(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Appending(bytes))
        .expect("every sequence has a known length")
}

/// postcard's own way to append costs a call for each byte of a hash or a key.
struct Appending(Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Decodes bytes that may come from anyone.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Undecodable::Trailing(rest.len())),
    }
}

/// Decodes the first fields of a record, whatever follows them.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    Ok(postcard::take_from_bytes(bytes)?.0)
}

/// Decodes bytes whose meaning every reader must agree on. They must be the value's own encoding,
/// because postcard accepts a padded length of up to as many bits as the machine has.
///
/// ```
/// # use circlestore_protocol::codec::decode_canonical;
/// assert_eq!(decode_canonical(&[1, 7]), Ok(vec![7_u8]));
/// assert!(decode_canonical::<Vec<u8>>(&[0x81, 0x80, 0x80, 0x80, 0x80, 0, 7]).is_err());
/// ```
pub fn decode_canonical<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    let value = decode(bytes)?;
    match encode_with_room(&value, bytes.len()) == bytes {
        true => Ok(value),
        false => Err(Undecodable::NotCanonical),
    }
}

/// Hashes a value's encoding. The `domain` keeps one use of a hash from passing as another.
pub fn digest(domain: &str, value: &impl Serialize) -> crate::Hash {
    let bytes = encode_with_room(&("circlestore 1", domain, value), 256);
    crate::Hash(*blake3::hash(&bytes).as_bytes())
}

/// The first bytes of a hash.
pub(crate) fn prefix<const N: usize>(hash: crate::Hash) -> [u8; N] {
    std::array::from_fn(|index| hash.0[index])
}
