//! A device that lies about checkpoints and nothing else: it falsifies its own, vouches for them
//! itself, keeps back its vouches for others', and asks for full checkpoints that it does not need.
//!
//! It may be a keeper, and so an admin's: a keeper with a bad disk does the same in good faith.

use circlestore_protocol::{
    Body, DeviceId, Entry, PartSlot, Position, Submission, Vouch, Write, WriteId, WriteKind,
    message::ToRelay,
};

use self::Falsehood::Flipped;
use crate::{
    check::log::{CHUNK_KEY, DIGEST},
    mix::pick,
    violation::Checked,
    world::World,
};

pub struct Misleader {
    pub phone: usize,
    /// Out of four: how often it falsifies a manifest, and how often a pin or a vouch leaves it as
    /// something else.
    manifests: u8,
    swaps: u8,
    falsehoods: &'static [Falsehood],
}

#[derive(Clone, Copy)]
enum Falsehood {
    /// This byte of the sealed half is changed.
    Flipped(usize, &'static str),
    /// The chunks and the digest are those of the audience's first full checkpoint. If the authors'
    /// numbers are true, only a witness can tell, and where no vouch is needed a loader would hold
    /// wrong rows. So only a staged run has this.
    #[cfg(test)]
    Stale { true_numbers: bool },
}

/// Only a loader can see through this one.
const FALSE_KEY: Falsehood = Flipped(CHUNK_KEY.start, FALSE_KEY_NAME);
const FALSE_KEY_NAME: &str = "false chunk key";
const FALSEHOODS: &[Falsehood] = &[
    Flipped(0, "garbage manifest"),
    FALSE_KEY,
    Flipped(DIGEST.start, "false digest"),
];

#[cfg(test)]
impl Misleader {
    pub fn of_chunk_keys(phone: usize) -> Self {
        Self {
            phone,
            manifests: 4,
            swaps: 0,
            falsehoods: &[FALSE_KEY],
        }
    }

    /// The chain's hash follows the digest and a short length.
    pub fn of_chains(phone: usize) -> Self {
        const FALSE_CHAIN: Falsehood = Flipped(DIGEST.end + 4, "false chain");
        Self {
            phone,
            manifests: 4,
            swaps: 0,
            falsehoods: &[FALSE_CHAIN],
        }
    }

    pub fn of_stale_full_checkpoints(phone: usize) -> Self {
        Self {
            phone,
            manifests: 4,
            swaps: 0,
            falsehoods: &[Falsehood::Stale { true_numbers: true }],
        }
    }

    pub fn of_stale_numbers(phone: usize) -> Self {
        Self {
            phone,
            manifests: 4,
            swaps: 0,
            falsehoods: &[Falsehood::Stale {
                true_numbers: false,
            }],
        }
    }
}

pub fn turn_a_publisher(world: &mut World) -> Checked {
    let fits = |world: &World, it: usize| world.misleader.is_none() && world.phones[it].is_usable();
    let Some(phone) = world
        .any_phone(fits)
        .filter(|_| world.mix.checkpoints.is_some())
    else {
        return Ok(());
    };
    let (manifests, swaps) = pick(&mut world.rng, &[(2, 0), (1, 1), (0, 2)]);
    world
        .diary
        .note(|| format!("d{phone} sets out to lie about checkpoints"));
    world.misleader = Some(Misleader {
        phone,
        manifests,
        swaps,
        falsehoods: FALSEHOODS,
    });
    Ok(())
}

impl World {
    pub fn let_misleader_edit(&mut self, phone: usize, message: &mut ToRelay) {
        let Some(&Misleader {
            manifests, swaps, ..
        }) = self.misleader.as_ref().filter(|it| it.phone == phone)
        else {
            return;
        };
        let ToRelay::Submit {
            submission: Submission { entry, .. },
            ..
        } = message
        else {
            return;
        };
        let name = (entry.author, entry.stamp.id);
        let Body::Write(write) = &mut entry.body else {
            return;
        };
        let lie = match write.kind {
            WriteKind::Manifest(_) if self.rng.u8(..4) < manifests => self.falsify(write, name),
            WriteKind::Pin | WriteKind::Vouch(_) if self.rng.u8(..4) < swaps => {
                self.swap(phone, write)
            }
            _ => None,
        };
        let Some(lie) = lie else { return };
        self.checker
            .told_a_lie(entry.stamp.id, lie != FALSE_KEY_NAME);
        self.diary.note(|| format!("d{phone} lies: {lie}"));
        self.diary.count(format!("member: {lie}"));
        let identity = self.phones[phone].dice.identity(entry.author);
        *entry = Entry::sign(self.store, &identity, entry.stamp, entry.body.clone());
    }

    fn falsify(&mut self, write: &mut Write, name: (DeviceId, WriteId)) -> Option<&'static str> {
        let PartSlot::Shown(part) = write.slots.first_mut()? else {
            return None;
        };
        let key = self.checker.keys.get(&(part.audience, part.epoch))?.clone();
        let mut body = key.open_part(name, &part.sealed)?;
        let start = crate::check::log::mark_length(&body);
        let contents = &mut body[start..];
        let lie = match pick(&mut self.rng, self.misleader.as_ref()?.falsehoods) {
            Flipped(byte, lie) => {
                contents[byte] ^= 0x80;
                lie
            }
            #[cfg(test)]
            Falsehood::Stale { true_numbers } => {
                let (position, first) = self
                    .checker
                    .published
                    .manifests
                    .iter()
                    .find(|(_, it)| it.audience == part.audience)?;
                let (entry, WriteKind::Manifest(manifest)) = (
                    &self.checker.log[*position as usize - 1].record.entry,
                    &mut write.kind,
                ) else {
                    return None;
                };
                let old = key.open_part(
                    (entry.author, entry.stamp.id),
                    &entry.write()?.part(part.audience)?.sealed,
                )?;
                let old = &old[crate::check::log::mark_length(&old)..];
                manifest.runs = first.manifest.runs.clone();
                if true_numbers {
                    let closing = self.run_of_numbers(part.audience)?;
                    manifest.runs[1] = closing
                        .iter()
                        .map(|it| self.upload(it, &old[CHUNK_KEY]))
                        .collect::<Option<_>>()?;
                }
                contents[..DIGEST.end].copy_from_slice(&old[..DIGEST.end]);
                "stale checkpoint"
            }
        };
        part.sealed = key.seal_part(name, &body);
        Some(lie)
    }

    /// A closing run with nothing in it but the true numbers of the audience's authors.
    #[cfg(test)]
    fn run_of_numbers(&self, audience: circlestore::Audience) -> Option<Vec<Vec<u8>>> {
        use circlestore_protocol::SequenceNumbers;
        use circlestore_rows::{Export, Rows};
        let dice = self.phones[self.misleader.as_ref()?.phone].dice.clone();
        let mut rows = Rows::open(rusqlite::Connection::open_in_memory().ok()?, dice).ok()?;
        for (position, entry) in self.checker.entries() {
            if entry
                .write()
                .and_then(|write| write.part(audience))
                .is_none()
            {
                continue;
            }
            let author = Position(
                self.checker
                    .entries()
                    .find(|(_, it)| it.author == entry.author)?
                    .0,
            );
            rows.sequences()
                .count_write(
                    audience,
                    author,
                    SequenceNumbers::of(entry),
                    Default::default(),
                    Position(position),
                )
                .ok()?;
        }
        rows.track(audience, Position::START).ok()?;
        let export = Export::new(audience, None, Position::START, Position::START);
        export.patch(&rows, Position(self.checker.head())).ok()
    }

    #[cfg(test)]
    fn upload(&mut self, plain: &[u8], key: &[u8]) -> Option<circlestore_protocol::Chunk> {
        use circlestore_protocol::{AudienceKey, Chunk, SealPurpose, codec};
        use rand::{SeedableRng, rngs::StdRng};
        let sealed = AudienceKey::from_slice(key)?.seal(
            SealPurpose::Chunk,
            plain,
            &mut StdRng::seed_from_u64(0),
        );
        let bytes = codec::encode(&sealed);
        self.send(
            self.misleader.as_ref()?.phone,
            ToRelay::PutChunk(bytes.clone().into()),
        );
        Some(Chunk::of(&bytes))
    }

    /// Turns a pin or a vouch into a request for a full checkpoint, or into a vouch that must not
    /// count.
    fn swap(&mut self, phone: usize, write: &mut Write) -> Option<&'static str> {
        let audience = write.parts().next()?.audience;
        let identity = self.phones[phone].identity();
        let lie = match &mut write.kind {
            WriteKind::Vouch(vouch) if self.rng.bool() => {
                vouch.entry.0[0] ^= 1;
                "vouch for another entry"
            }
            WriteKind::Pin if self.rng.bool() => {
                let entry_at =
                    |position: u64| &self.checker.log[position as usize - 1].record.entry;
                let mut manifests = self.checker.published.manifests.iter();
                let (&own, _) = manifests.rfind(|(at, it)| {
                    it.audience == audience && entry_at(**at).author == identity.id()
                })?;
                let entry = entry_at(own)
                    .clone()
                    .trust(self.store, identity.keys())
                    .digest();
                write.kind = WriteKind::Vouch(
                    Vouch {
                        manifest: Position(own),
                        entry,
                    }
                    .into(),
                );
                "vouch for its own checkpoint"
            }
            kind => {
                *kind = WriteKind::AskFullCheckpoint;
                "needless request for a full checkpoint"
            }
        };
        Some(lie)
    }
}
