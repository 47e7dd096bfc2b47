//! Hand-overs: a write that its author may no longer send, sealed for those who can decide about it.
//!
//! Like files, they travel beside the log. A relay keeps each as a [`Parcel`], and gives it only to those of its recipients
//! who are still in its audience. A parcel changes no row. It proves itself, so a revoked device can deliver one after it
//! has erased its keys.

use bytes::Bytes;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    Audience, AudienceKey, DeviceId, Epoch, Hash, Identity, PublicKeys, SealPurpose, Sealed,
    Signature, StoreId, UserId, Wrap,
    codec::{decode_start, digest, encode},
    file::FileId,
};

/// The most bytes in an encoded parcel. It must fit in a connection's first message.
pub const PARCEL_BYTES: usize = crate::limits::ENTRY_BYTES;
/// The most files that go with one parcel.
pub const PARCEL_FILES: usize = 256;
/// The most parcels of one user's that a relay keeps at a time.
pub const USER_PARCELS: usize = 2_000;
/// The most bytes in those.
pub const USER_BYTES: usize = 32 << 20;
/// The most parcels, users or devices that one request names.
pub const NAMED: usize = 256;

/// No audience gets so far, so a parcel's wrap never passes for that of an audience's key.
const EPOCH: Epoch = Epoch(u32::MAX);
/// A relay learns the size of the content only to this step.
const PADDING_STEP: usize = 512;

/// What a relay can read of a parcel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    /// The circle whose members it is for. The store stands for its admins.
    pub audience: Audience,
    /// The device that made the write.
    pub device: DeviceId,
    /// The files of that device's user which the write names. A relay claims them for the audience.
    pub files: Vec<FileId>,
    /// The content's key, for each recipient.
    pub wraps: Vec<Wrap>,
    /// Without it, two recipients could be given keys that open different contents.
    commitment: Hash,
}

/// One write that is handed over.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Whose it is, and for whom.
    pub envelope: Envelope,
    sealed: Sealed,
    signature: Signature,
}

impl Parcel {
    /// Seals `content` under a key of its own. The audience's last key will not do, since other former members have that.
    pub fn seal(
        (store, identity): (StoreId, &Identity),
        (audience, recipients): (Audience, &[PublicKeys]),
        (content, files): (&impl Serialize, Vec<FileId>),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (key, mut plain) = (AudienceKey::generate(rng), encode(content));
        plain.resize(plain.len().next_multiple_of(PADDING_STEP), 0);
        let wraps = recipients.iter().map(|it| wrap(&key, audience, it, rng));
        let envelope = Envelope {
            audience,
            device: identity.id(),
            files,
            wraps: wraps.collect(),
            commitment: key.commitment(audience, EPOCH),
        };
        let sealed = key.seal(SealPurpose::Parcel, &plain, rng);
        let signature = identity.sign(signed(store, &envelope, &sealed));
        Self {
            envelope,
            sealed,
            signature,
        }
    }

    /// Whether these are the keys of its device, and have signed it.
    pub fn is_signed_by(&self, store: StoreId, keys: &PublicKeys) -> bool {
        keys.id() == self.envelope.device
            && keys.signed(signed(store, &self.envelope, &self.sealed), self.signature)
    }

    /// Its key, if one of its own wraps or of the `forwarded` ones gives this device that.
    pub fn key_for(&self, identity: &Identity, forwarded: &[Wrap]) -> Option<AudienceKey> {
        let (envelope, me) = (&self.envelope, identity.id());
        let wraps = (envelope.wraps.iter().chain(forwarded)).filter(|it| it.recipient == me);
        let mut keys = wraps.filter_map(|it| it.open(identity));
        keys.find(|key| key.commitment(envelope.audience, EPOCH) == envelope.commitment)
    }

    /// Its content. The caller must check who has signed it.
    pub fn open<T: serde::de::DeserializeOwned>(&self, key: &AudienceKey) -> Option<T> {
        decode_start(&key.open(SealPurpose::Parcel, &self.sealed)?).ok()
    }
}

/// Wraps a parcel's key for one device.
pub fn wrap(
    key: &AudienceKey,
    audience: Audience,
    recipient: &PublicKeys,
    rng: &mut impl CryptoRng,
) -> Wrap {
    key.wrap(audience, EPOCH, recipient, rng)
}

fn signed(store: StoreId, envelope: &Envelope, sealed: &Sealed) -> Hash {
    digest("parcel", &(store, envelope, sealed))
}

/// What a device asks a relay about hand-overs. Each request has one answer, and answers come in order.
///
/// A revoked device has no session. It answers the challenge with a `Deposit`, and may then send only that and `Chunk`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverRequest {
    /// An encoded [`Parcel`]. Answered by `Kept`.
    Deposit(Bytes),
    /// A chunk of a file that has gone with a parcel on this connection. A file's index comes first. Answered by `Done`.
    Chunk(FileId, Bytes),
    /// Asks which parcels there are for this device. Answered by `Listed`.
    List {
        /// If not, the answer may be a few seconds old.
        must_be_fresh: bool,
    },
    /// Asks for the parcel with this hash. Answered by `Parcel`.
    Get(Hash),
    /// From a recipient: the parcel's key, for devices that have come since it was sealed. Answered by `Done`.
    Forward(Hash, Vec<Wrap>),
    /// From a manager or an admin: these parcels have been accepted or dismissed. Answered by `Done`.
    Drop(Vec<Hash>),
    /// From an admin, or their own user: while these users' present devices or these devices are revoked or suspended,
    /// nothing of theirs is handed over. Answered by `Done`.
    Forbid(Vec<UserId>, Vec<DeviceId>),
}

/// A relay's answer to a [`HandoverRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverReply {
    /// The parcel is as durable as the log. For each of its files, this has the [short hashes](crate::file::short_hash) of
    /// the chunks that are too. It says nothing of who will get it.
    Kept(Vec<Vec<[u8; 8]>>),
    /// The request has been carried out.
    Done,
    /// The parcels for this device, oldest first.
    Listed(Vec<ListedParcel>),
    /// With the wraps that have been forwarded to this device. `None` if it has been dropped, or is not for it.
    Parcel(Option<(Bytes, Vec<Wrap>)>),
    /// The relay will never do that.
    Refused,
    /// The user has too many parcels waiting, a budget is spent, or the relay cannot store anything just now.
    Later,
}

/// A parcel that waits at a relay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedParcel {
    /// The hash of its encoding.
    pub hash: Hash,
    /// Its device has been [forbidden](HandoverRequest::Forbid) to hand over, so whoever has it already forgets it.
    pub is_forbidden: bool,
    /// The devices of its audience for which it has no wrap.
    pub lacking: Vec<DeviceId>,
}
