//! Sending a large write in pieces, so that a relay can say how far it has got, and a broken upload can go on.
//!
//! What is uploaded is the write's sealed parts, one after another. Sealing is deterministic, so those bytes are the
//! same when the write is built again, on another connection or by another process. The rest of its entry is not.
//!
//! If the write has more claims on files than one announcement holds, they follow its parts.
//!
//! Of a roster change it is the wraps. A new device or code has one for each of its user's circles.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Body, Denial, Hash, PartSlot, Rejection, Submission, Wrap,
    codec::{decode, digest, encode},
    denial::require,
    file::Claim,
    limits,
};

/// A submission with more bytes than this to upload goes in pieces.
const WHOLE_BYTES: usize = 16 << 10;

/// Names the bytes of an upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadId {
    /// Their hash.
    pub hash: Hash,
    /// How many they are.
    pub length: u32,
}

impl UploadId {
    /// That of these bytes.
    pub fn of(bytes: &Bytes) -> Self {
        Self {
            hash: digest("upload", bytes),
            length: bytes.len().try_into().unwrap_or(u32::MAX),
        }
    }
}

/// A write whose sealed parts travel as an upload, or a roster change whose wraps do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadedWrite {
    /// The upload.
    pub upload: UploadId,
    /// How many of its bytes belong to each part.
    pub lengths: Vec<u32>,
    /// The write, with each part's `sealed` empty, or the change with no wraps.
    pub submission: Submission,
}

impl UploadedWrite {
    /// Whether a submission is a large write, or brings in a device or a code with many wraps.
    pub fn is_due_for(Submission { entry, wraps }: &Submission) -> bool {
        let bytes = match &entry.body {
            Body::Write(write) => write.parts().map(|it| it.sealed.len()).sum(),
            Body::Roster(it) if it.change.new_keys().is_some() => wraps.len() * Wrap::BYTES,
            Body::Roster(_) => 0,
        };
        bytes > WHOLE_BYTES
    }

    /// Returns it with the bytes to upload.
    pub fn split(mut submission: Submission, claims: &[Claim]) -> (Self, Bytes) {
        let sealed = Vec::from_iter(sealed_parts(&mut submission).map(std::mem::take));
        let bytes = Bytes::from(match submission.entry.body {
            Body::Write(_) if claims.is_empty() => sealed.concat(),
            Body::Write(_) => [sealed.concat(), encode(&claims)].concat(),
            Body::Roster(_) => encode(&std::mem::take(&mut submission.wraps)),
        });
        let write = Self {
            upload: UploadId::of(&bytes),
            lengths: sealed.iter().map(|it| it.len() as u32).collect(),
            submission,
        };
        (write, bytes)
    }

    /// The write as it was signed, and its claims, unless these are not its bytes.
    pub fn join(mut self, mut bytes: Bytes) -> Option<(Submission, Vec<Claim>)> {
        if UploadId::of(&bytes) != self.upload {
            return None;
        }
        if let Body::Roster(_) = self.submission.entry.body {
            self.submission.wraps = decode(&std::mem::take(&mut bytes)).ok()?;
        }
        let mut lengths = self.lengths.iter().map(|it| *it as usize);
        for sealed in sealed_parts(&mut self.submission) {
            *sealed = bytes.split_to(lengths.next().filter(|it| *it <= bytes.len())?);
        }
        let claims = match bytes.is_empty() {
            true => Vec::new(),
            false => decode(&bytes).ok()?,
        };
        lengths
            .next()
            .is_none()
            .then_some((self.submission, claims))
    }
}

fn sealed_parts(submission: &mut Submission) -> impl Iterator<Item = &mut Bytes> {
    let slots = match &mut submission.entry.body {
        Body::Write(write) => &mut write.slots[..],
        Body::Roster(_) => &mut [],
    };
    slots.iter_mut().filter_map(|slot| match slot {
        PartSlot::Shown(part) => Some(&mut part.sealed),
        PartSlot::Hidden(_) => None,
    })
}

impl Submission {
    /// Fails if no relay would take it. Sent again and again, it would hold up its device for ever.
    pub fn check_size(&self) -> Result<(), Denial> {
        let fits = encode(&self.entry).len() <= limits::ENTRY_BYTES
            && encode(&self.wraps).len() <= limits::WRAPS_BYTES;
        require(fits, Rejection::WriteTooLarge)
    }
}
