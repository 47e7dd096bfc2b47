//! What the log holds, and how one signature serves readers who each see different parts.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Audience, AudienceKey, Change, CoveredWrites, Denial, DeviceId, Epoch, Guard, Hash, Head,
    Identity, Manifest, PublicKeys, ReturnedWrite, RosterChange, SequenceProof, Signature,
    StoreChange, StoreFormat, StoreId, Summary, Vouch, Wrap, WriteId, WritesHash, codec::digest,
    denial::require, limits, replay,
};

/// Where an entry stands among those of its device.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The entry's id. Sealing it again, or withdrawing it, keeps the id.
    pub id: WriteId,
    /// 1 for a device's first entry, and so on. A reader sees only some, and checks that the
    /// numbers rise.
    pub number: u64,
    /// The id of the entry before. Two copies of one device can share numbers, but never this.
    pub previous: WriteId,
}

impl Stamp {
    /// The stamp of a device's first entry.
    pub fn first(id: WriteId) -> Self {
        Self::default().followed_by(id)
    }

    /// The stamp of the entry after this one.
    pub fn followed_by(self, id: WriteId) -> Self {
        Self {
            id,
            number: self.number.saturating_add(1),
            previous: self.id,
        }
    }
}

/// One audience's share of a write: a clear header for the relay, and a sealed body.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Who may read it.
    pub audience: Audience,
    /// Which key sealed it.
    pub epoch: Epoch,
    /// The condition on which the relay admits the write.
    pub guard: Option<Guard>,
    /// What other writes' guards are checked against.
    pub summary: Option<Summary>,
    /// If two ids of one device may hold this write: all that the others have written to the
    /// audience, as its writer knew it. See [`OtherCopies`](crate::OtherCopies).
    pub other_copies: Option<WritesHash>,
    /// The audience's chain of writes, as far as the writer had seen it.
    pub seen: Head,
    /// The body, from [`AudienceKey::seal_part`]. Its tag, which nobody without the key can guess,
    /// salts the part's hash.
    pub sealed: Bytes,
}

impl Part {
    /// What its entry's signature covers of it.
    pub(crate) fn hash(&self) -> Hash {
        digest("part", self)
    }

    fn has_few_tags(&self) -> bool {
        let guard = self.guard.as_ref();
        let lists = [
            self.summary.as_ref().map(|summary| &summary.tags),
            guard.and_then(|guard| guard.tags.as_ref()),
            guard.and_then(|guard| Some(&guard.store.as_ref()?.tables)),
        ];
        lists.iter().flatten().all(|it| it.len() <= limits::TAGS)
    }
}

/// A part, or only its salted hash, which does not tell its audience.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartSlot {
    /// For a reader of the part's audience.
    Shown(Part),
    /// For everyone else.
    Hidden(Hash),
}

impl PartSlot {
    fn hash(&self) -> Hash {
        match self {
            Self::Shown(part) => part.hash(),
            Self::Hidden(hash) => *hash,
        }
    }

    fn shown(&self) -> Option<&Part> {
        match self {
            Self::Shown(part) => Some(part),
            Self::Hidden(_) => None,
        }
    }
}

/// What a write is for. One that is about a checkpoint has one part, and changes no row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// Changes to rows, or to the schema.
    Changes,
    /// Changes that their writer found no longer hold: they are saved, and lose for everyone.
    Withdrawn,
    /// Where its author's next checkpoint will end.
    Pin,
    /// A checkpoint.
    Manifest(Box<Manifest>),
    /// Its author followed the log to a manifest's pin, and had the state there that the manifest
    /// claims.
    Vouch(Box<Vouch>),
    /// Its author could not load a checkpoint, and asks for a new full checkpoint. No reader
    /// changes a row because of it.
    AskFullCheckpoint,
    /// A write that a restored log lacks, or some of its parts.
    Returned(Box<ReturnedWrite>),
    /// Changes that bring one audience's rows to what its author's device had before a restart. The
    /// last such write lists what they cover, which can then not come back in any other way.
    Restated(Vec<CoveredWrites>),
    /// Its author has ended an item of its outbox unsent, which no copy of the device may then send. Its id
    /// says [which, and why](crate::Identity::notice_id). It has one part, in the store, and changes no row.
    RejectionNotice,
    /// Lost writes to a circle that its author is out of, sealed again for those who have their key. It has one
    /// part, in the store, and changes no row.
    Handover,
    /// From format 7: its audience forgets the deleted rows that it keeps from this position or earlier. A relay
    /// refuses it unless the position is older than the retention. It has one part, and changes no row.
    Forget(crate::Position),
}

impl WriteKind {
    /// Whether a read-only member may log it. A checkpoint counts as writing, since its loaders
    /// take its rows.
    pub fn is_open_to_read_only(&self) -> bool {
        matches!(
            self,
            Self::Vouch(_) | Self::AskFullCheckpoint | Self::RejectionNotice
        )
    }
}

/// One transaction, or a step in publishing a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The rules by which its parts are read. It is signed, so no relay can make two readers judge
    /// one write by different rules. It is no newer than the store's format at its position.
    pub format: StoreFormat,
    /// What it is for.
    pub kind: WriteKind,
    /// Higher than that of its device's earlier writes, however often either is signed: see
    /// [`SequenceProof`]. It counts only if the write [has one](Self::has_sequence).
    pub write_sequence: u64,
    /// Whether the first slot is the store's, so that a relay cannot pass it off as some circle's.
    pub in_store: bool,
    /// One slot for each audience, in the audiences' order.
    pub slots: Vec<PartSlot>,
}

impl Write {
    /// The parts that this copy shows.
    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.slots.iter().filter_map(PartSlot::shown)
    }

    /// The part for an audience, if this copy shows one.
    pub fn part(&self, audience: Audience) -> Option<&Part> {
        self.parts().find(|part| part.audience == audience)
    }

    /// Whether it is for the fold, and not about a checkpoint.
    pub fn has_changes(&self) -> bool {
        self.has_sequence() || matches!(self.kind, WriteKind::Returned(_) | WriteKind::Restated(_))
    }

    /// Whether it comes from its author's outbox, so that its `write_sequence` counts.
    pub fn has_sequence(&self) -> bool {
        matches!(self.kind, WriteKind::Changes | WriteKind::Withdrawn)
    }

    /// The write that it gives back, if that is what it does.
    pub fn returned(&self) -> Option<&ReturnedWrite> {
        if let WriteKind::Returned(write) = &self.kind {
            Some(write)
        } else {
            None
        }
    }

    /// Whether it loses for everyone, whatever its changes are.
    pub fn is_withdrawn(&self) -> bool {
        self.kind == WriteKind::Withdrawn || self.returned().is_some_and(|it| it.withdrawn)
    }

    /// Whether it is bound by the rule of [`OtherCopies`](crate::OtherCopies), and counts in the hash of
    /// its author's writes. A withdrawn write is if it says so, and its author then shows it as lost.
    pub fn excludes_other_copies(&self) -> bool {
        match self.kind {
            WriteKind::Changes => true,
            WriteKind::Withdrawn => {
                self.format.rules().losses_are_final
                    && self.parts().any(|it| it.other_copies.is_some())
            }
            _ => false,
        }
    }

    /// The manifest, if it is one.
    pub fn manifest(&self) -> Option<&Manifest> {
        if let WriteKind::Manifest(manifest) = &self.kind {
            Some(manifest)
        } else {
            None
        }
    }

    /// The vouch, if it is one.
    pub fn vouch(&self) -> Option<&Vouch> {
        if let WriteKind::Vouch(vouch) = &self.kind {
            Some(vouch)
        } else {
            None
        }
    }

    /// Whether it has several parts, shown or not.
    pub fn is_spanning(&self) -> bool {
        self.slots.len() > 1
    }

    /// Whether it hides no part. A relay admits only such writes.
    pub fn is_whole(&self) -> bool {
        self.parts().count() == self.slots.len()
    }

    fn check_shape(&self) -> Result<(), Denial> {
        let in_place = |(index, slot): (usize, &PartSlot)| {
            slot.shown().is_none_or(|part| {
                (part.audience == Audience::Store) == (index == 0 && self.in_store)
            })
        };
        let holds = (1..=limits::PARTS).contains(&self.slots.len())
            && self.format >= StoreFormat::FIRST
            && self.write_sequence <= replay::HIGHEST
            && self.slots.iter().enumerate().all(in_place)
            && self.parts().all(Part::has_few_tags)
            && self.parts().is_sorted_by(|a, b| a.audience < b.audience);
        require(
            holds && (self.has_sequence() || self.returned().is_some() || !self.is_spanning()),
            Denial::Invalid,
        )?;
        let fits_its_kind = match self.kind {
            // Readers who see different parts must agree about it.
            WriteKind::Withdrawn if self.excludes_other_copies() => {
                self.parts().all(|it| it.other_copies.is_some())
            }
            WriteKind::RejectionNotice | WriteKind::Handover => {
                self.in_store && self.format.rules().losses_are_final
            }
            WriteKind::Forget(_) => self.format.rules().deleted_rows_are_state,
            _ => true,
        };
        require(fits_its_kind, Denial::Invalid)?;
        self.manifest().map_or(Ok(()), Manifest::check_shape)
    }
}

/// What an entry says.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Body {
    /// Changes to rows, or to the schema.
    Write(Write),
    /// A change to one audience's members or keys.
    Roster(Box<RosterChange>),
}

/// A signed entry, as yet unchecked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The device that made it.
    pub author: DeviceId,
    /// Its place among that device's entries.
    pub stamp: Stamp,
    /// What it says.
    pub body: Body,
    /// The author's signature over the store's id and all of the above, each part taken by its
    /// hash.
    pub signature: Signature,
}

impl Entry {
    /// Signs a body.
    pub fn sign(store: StoreId, identity: &Identity, stamp: Stamp, body: Body) -> Self {
        let mut entry = Self {
            author: identity.id(),
            stamp,
            body,
            signature: Signature::default(),
        };
        entry.signature = identity.sign(entry.signed(store).0);
        entry
    }

    /// Checks the shape and the signature. [`crate::Rosters`] says which keys to use, and checks
    /// again that they were.
    pub fn verify(self, store: StoreId, signer: PublicKeys) -> Result<VerifiedEntry, Denial> {
        self.write().map_or(Ok(()), Write::check_shape)?;
        let entry = self.trust(store, signer);
        require(
            signer.signed(entry.digest, entry.signature),
            Denial::BadSignature,
        )
        .map(|()| entry)
    }

    /// As [`Self::verify`] for each entry, with the same answers in a fraction of the time.
    pub fn verify_all(
        store: StoreId,
        entries: impl IntoIterator<Item = (Self, PublicKeys)>,
    ) -> Vec<Result<VerifiedEntry, Denial>> {
        let well_formed = |(entry, signer): (Self, PublicKeys)| {
            entry.write().map_or(Ok(()), Write::check_shape)?;
            Ok(entry.trust(store, signer))
        };
        let entries: Vec<_> = entries.into_iter().map(well_formed).collect();
        let claims: Vec<_> = (entries.iter().flatten())
            .map(|entry| entry.signer.claim(entry.digest, entry.signature))
            .collect();
        let mut answers = crate::signature::each_holds(&claims).into_iter();
        let mut signed = |entry| match answers.next() {
            Some(true) => Ok(entry),
            Some(false) | None => Err(Denial::BadSignature),
        };
        let entries = entries.into_iter();
        entries.map(|entry| entry.and_then(&mut signed)).collect()
    }

    /// Skips the signature, for an entry from storage or a peer that the caller trusts to have
    /// verified it.
    pub fn trust(self, store: StoreId, signer: PublicKeys) -> VerifiedEntry {
        let (digest, sequence_proof) = self.signed(store);
        VerifiedEntry {
            entry: self,
            signer,
            digest,
            sequence_proof,
            voucher: None,
        }
    }

    /// The write, if it is one.
    pub fn write(&self) -> Option<&Write> {
        match &self.body {
            Body::Write(write) => Some(write),
            Body::Roster(_) => None,
        }
    }

    /// The roster change, if it is one.
    pub fn roster(&self) -> Option<&RosterChange> {
        match &self.body {
            Body::Write(_) => None,
            Body::Roster(change) => Some(change),
        }
    }

    /// The device that it counts as made by: its author, unless it gives back another's entry.
    pub fn actor(&self) -> DeviceId {
        match &self.body {
            Body::Write(write) => write.returned().map_or(self.author, |it| it.author),
            Body::Roster(change) => change.actor(self.author),
        }
    }

    /// Its id, or that of the entry that it gives back.
    pub fn first_id(&self) -> WriteId {
        let returned = self.write().and_then(Write::returned);
        returned.map_or(self.first_stamp().id, |it| it.proof.id)
    }

    /// Its stamp, or that of the roster change that it gives back.
    pub(crate) fn first_stamp(&self) -> Stamp {
        let returned = self.roster().and_then(|it| it.returned.as_ref());
        returned.map_or(self.stamp, |first| first.stamp)
    }

    /// For a write with changes: the proof that its author gave it this sequence number.
    pub fn prove_sequence(&self, store: StoreId) -> Option<SequenceProof> {
        self.signed(store).1
    }

    /// The copy for a reader of only some audiences. The signature still verifies.
    pub fn showing(&self, reads: impl Fn(Audience) -> bool) -> Self {
        let Body::Write(write) = &self.body else {
            return self.clone();
        };
        let show = |slot: &PartSlot| match slot.shown() {
            Some(part) if reads(part.audience) => slot.clone(),
            _ => PartSlot::Hidden(slot.hash()),
        };
        let slots = write.slots.iter().map(show).collect();
        Self {
            body: Body::Write(Write {
                kind: write.kind.clone(),
                slots,
                ..*write
            }),
            ..*self
        }
    }

    /// What the signature is over, and the proof of its sequence number if that counts.
    fn signed(&self, store: StoreId) -> (Hash, Option<SequenceProof>) {
        let Self {
            author,
            stamp,
            signature,
            ..
        } = *self;
        match &self.body {
            Body::Write(write) => {
                let parts: Vec<_> = write.slots.iter().map(PartSlot::hash).collect();
                let rest = digest(
                    "rest of a write",
                    &(stamp, write.format, &write.kind, write.in_store, parts),
                );
                let proof = SequenceProof {
                    id: stamp.id,
                    write_sequence: write.write_sequence,
                    rest,
                    signature,
                };
                (
                    proof.signed_digest(store, author),
                    write.has_sequence().then_some(proof),
                )
            }
            Body::Roster(change) => (change.signed_digest(store, author, stamp), None),
        }
    }
}

/// An entry whose signature has been checked.
#[derive(Debug, Clone)]
pub struct VerifiedEntry {
    entry: Entry,
    signer: PublicKeys,
    digest: Hash,
    sequence_proof: Option<SequenceProof>,
    /// For a join: the keys of a code that are known to have signed its proof.
    voucher: Option<Box<PublicKeys>>,
}

impl VerifiedEntry {
    /// The keys that signed it.
    pub fn signer(&self) -> &PublicKeys {
        &self.signer
    }

    /// What was signed. It is the same in every reader's copy.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// For a write with changes: what shows another copy of its device that the sequence number is
    /// taken.
    pub fn sequence_proof(&self) -> Option<SequenceProof> {
        self.sequence_proof
    }

    /// Opens one of its parts. With the key that the roster commits to, `None` means that the
    /// author sealed garbage.
    pub fn open(&self, part: &Part, key: &AudienceKey) -> Option<Vec<u8>> {
        let opened = key.open_part((self.author, self.stamp.id), &part.sealed)?;
        self.write()?.format.unpad(opened)
    }

    /// Checks a join's proof ahead of time, where that can be done on many cores. The rosters check
    /// it otherwise.
    pub fn check_proof_early(&mut self, store: StoreId, code: PublicKeys) {
        self.voucher = self.is_vouched_for(store, &code).then(|| code.into());
    }

    /// Whether it is a join whose proof this code signed, or a copy whose proof this original
    /// signed.
    pub fn is_vouched_for(&self, store: StoreId, code: &PublicKeys) -> bool {
        let Some(Change::Store(change)) = self.roster().map(|roster| &roster.change) else {
            return false;
        };
        let (message, proof) = match change {
            StoreChange::Join { keys, proof, .. } => (Change::join_proof(store, keys), proof),
            StoreChange::Copy { keys, proof, .. } => (Change::copy_proof(store, keys), proof),
            StoreChange::Found { .. }
            | StoreChange::Invite { .. }
            | StoreChange::Revoke { .. }
            | StoreChange::Keeper { .. }
            | StoreChange::Grant { .. }
            | StoreChange::Set(_)
            | StoreChange::Propose(_)
            | StoreChange::Confirm(_)
            | StoreChange::Retract(_)
            | StoreChange::Anchor(_)
            | StoreChange::Reinstate(_)
            | StoreChange::Settle(_)
            | StoreChange::Age(_)
            | StoreChange::Restart(_) => return false,
        };
        self.voucher.as_deref() == Some(code) || code.signed(message, *proof)
    }

    /// The entry itself.
    pub fn into_entry(self) -> Entry {
        self.entry
    }
}

impl Deref for VerifiedEntry {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.entry
    }
}

/// An entry on its way to the log, with the wraps that must be saved with it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The entry, with no part hidden.
    pub entry: Entry,
    /// Exactly the wraps that [`crate::Rosters::required_wraps`] lists, in its order.
    pub wraps: Vec<Wrap>,
}
