//! An outsider with the relay's whole disk, and every key that her device ever held, reads nothing
//! that was written while she was out. A member who rejoins may read it all, so each absence is
//! judged with the keys from before its end.

use std::ops::Range;

use circlestore_protocol::{
    Audience, AudienceKey, Change, Chunk, CircleChange, DeviceId, Entry, Identity, Invitee,
    KeyChange, Part, SealPurpose, Sealed, StoreChange, codec::decode,
};

use super::{Checker, log::CHUNK_KEY, members::STILL};
use crate::violation::{Checked, ensure, violation};

/// A key, and the position from which a device had it.
pub type HeldKey = (u64, AudienceKey);

impl Checker {
    pub(super) fn check_secrecy(&self, phone: usize) -> Checked {
        let absences = self.absences(phone);
        if absences.is_empty() {
            return Ok(());
        }
        let held = self.keys_within_reach(phone);
        for (audience, absence) in absences {
            let keys = self.with_back_chains(held.iter().filter(|(since, _)| *since < absence.end));
            let keys = self.with_chunk_keys(keys);
            for (position, entry) in self
                .entries()
                .filter(|(position, _)| absence.contains(position))
            {
                let chunks = self.chunks_of(audience, position)?;
                let chunks = chunks
                    .iter()
                    .map(|chunk| Ciphertext::Other(SealPurpose::Chunk, chunk));
                for secret in sealed_for(audience, entry).into_iter().chain(chunks) {
                    self.diary
                        .count("sealed bytes tried with an outsider's keys");
                    let opens = keys.iter().any(|key| secret.open(key).is_some());
                    ensure!(
                        !opens,
                        Secrecy,
                        "d{phone} can decrypt the entry at {position}, written while it was out of {audience}"
                    );
                }
            }
        }
        Ok(())
    }

    /// The ranges of the log, from the device's enrolment on, in which it was out of an audience.
    fn absences(&self, phone: usize) -> Vec<(Audience, Range<u64>)> {
        // Its ids have the same past, and the disk holds what the last to be revoked was given.
        let end = |id: &&DeviceId| {
            self.members
                .periods_of(**id, Audience::Store)
                .last()
                .map(|period| period.end)
        };
        let Some(&id) = self.watched[phone].ids.iter().max_by_key(end) else {
            return Vec::new();
        };
        let Some(enrolled) = self.members.periods_of(id, Audience::Store).first() else {
            return Vec::new();
        };
        let mut absences = Vec::new();
        for audience in self
            .members
            .circles
            .keys()
            .map(|circle| Audience::Circle(*circle))
            .chain([Audience::Store])
        {
            let periods = self.members.periods_of(id, audience);
            let starts = [enrolled.start]
                .into_iter()
                .chain(periods.iter().map(|period| period.end));
            let ends = periods.iter().map(|period| period.start).chain([STILL]);
            absences.extend(starts.zip(ends).map(|(start, end)| (audience, start..end)));
        }
        absences.retain(|(audience, absence)| {
            self.entries().any(|(at, entry)| {
                absence.contains(&at) && !sealed_for(*audience, entry).is_empty()
            })
        });
        absences
    }

    /// What it made or had on disk, and what it can unwrap, as itself or as a code that it made or
    /// used. If it was ever removed, it tries every wrap that the relay stored, whoever that was
    /// for.
    fn keys_within_reach(&self, phone: usize) -> Vec<HeldKey> {
        let watched = &self.watched[phone];
        let was_removed = self
            .members
            .periods
            .keys()
            .any(|(_, audience)| self.members.lost_since(watched.id, *audience, 0));
        let seeds = watched
            .ids
            .iter()
            .map(|id| *watched.dice.identity(*id).seed())
            .chain(watched.codes.iter().copied());
        let mut held = watched.held.clone();
        for identity in seeds.map(Identity::from_seed) {
            let tries_all = was_removed && watched.ids.contains(&identity.id());
            let wraps = self.log.iter().flat_map(|full_record| &full_record.wraps);
            let wraps = wraps.filter(|filed| tries_all || filed.wrap.recipient == identity.id());
            held.extend(
                wraps.filter_map(|filed| Some((filed.position.0, filed.wrap.open(&identity)?))),
            );
        }
        held
    }

    /// Adds the key of each checkpoint whose manifest these open.
    fn with_chunk_keys(&self, mut keys: Vec<AudienceKey>) -> Vec<AudienceKey> {
        let manifests = self
            .published
            .manifests
            .iter()
            .flat_map(|(position, listed)| {
                sealed_for(
                    listed.audience,
                    &self.log[*position as usize - 1].record.entry,
                )
            });
        let bodies = manifests.filter_map(|secret| keys.iter().find_map(|key| secret.open(key)));
        let found: Vec<_> = bodies
            .filter_map(|body| {
                AudienceKey::from_slice(body[super::log::mark_length(&body)..].get(CHUNK_KEY)?)
            })
            .collect();
        keys.extend(found);
        keys
    }

    /// The chunks that the entry at a position names, if it is one of the audience's manifests.
    fn chunks_of(&self, audience: Audience, position: u64) -> Checked<Vec<Sealed>> {
        let listed = self
            .published
            .manifests
            .get(&position)
            .filter(|it| it.audience == audience);
        let sealed = |chunk: &Chunk| {
            self.diary.count("chunk tried with an outsider's keys");
            let sealed = self
                .published
                .chunks
                .get(&chunk.hash)
                .and_then(|bytes| decode(bytes).ok());
            sealed.ok_or_else(|| {
                violation!(
                    Secrecy,
                    "a chunk of the checkpoint at {position} is not sealed"
                )
            })
        };
        listed
            .into_iter()
            .flat_map(|it| it.manifest.chunks())
            .map(sealed)
            .collect()
    }

    fn with_back_chains<'a>(&self, held: impl Iterator<Item = &'a HeldKey>) -> Vec<AudienceKey> {
        let links = self
            .entries()
            .filter_map(|(_, entry)| match &entry.roster()?.change {
                Change::Key(KeyChange::Open(opening)) => {
                    Some(opening.back.iter().map(|(_, sealed)| sealed))
                }
                _ => None,
            });
        let links: Vec<_> = links.flatten().collect();
        let (mut keys, mut fresh) = (
            Vec::new(),
            held.map(|(_, key)| key.clone()).collect::<Vec<_>>(),
        );
        while let Some(key) = fresh.pop() {
            if !keys.contains(&key) {
                let opened = links
                    .iter()
                    .filter_map(|link| key.open(SealPurpose::BackChain, link));
                fresh.extend(opened.filter_map(|bytes| AudienceKey::from_slice(&bytes)));
                keys.push(key);
            }
        }
        keys
    }
}

enum Ciphertext<'a> {
    Part(&'a Entry, &'a Part),
    Other(SealPurpose, &'a Sealed),
}

impl Ciphertext<'_> {
    fn open(&self, key: &AudienceKey) -> Option<Vec<u8>> {
        match self {
            Self::Part(entry, part) => key.open_part((entry.author, entry.stamp.id), &part.sealed),
            Self::Other(purpose, sealed) => key.open(*purpose, sealed),
        }
    }
}

/// All that an entry seals for an audience.
fn sealed_for(audience: Audience, entry: &Entry) -> Vec<Ciphertext<'_>> {
    let part = entry.write().and_then(|write| write.part(audience));
    let part = part.map(|part| Ciphertext::Part(entry, part));
    let change = match entry
        .roster()
        .filter(|roster| roster.audience == audience)
        .map(|it| &it.change)
    {
        Some(
            Change::Circle(CircleChange::Create { name, .. } | CircleChange::Rename { name, .. })
            | Change::Store(StoreChange::Invite {
                invitee: Invitee::NewUser { name, .. } | Invitee::Custodian { name, .. },
                ..
            }),
        ) => {
            vec![Ciphertext::Other(SealPurpose::Name, name)]
        }
        Some(Change::Key(KeyChange::Open(it))) => it
            .back
            .iter()
            .map(|(_, sealed)| Ciphertext::Other(SealPurpose::BackChain, sealed))
            .collect(),
        _ => Vec::new(),
    };
    part.into_iter().chain(change).collect()
}
