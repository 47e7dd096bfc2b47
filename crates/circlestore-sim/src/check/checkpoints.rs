//! The checkpoints in the log, and which are false. Nobody may dispute one that is true.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use circlestore::{Audience, DeviceId, Epoch, UserId};
use circlestore_protocol::{Change, Entry, Hash, Kind, Manifest, RosterChange, Write, WriteId};

use super::Checker;
use crate::violation::{Checked, ensure, violation};

/// A manifest in the log.
pub struct Shelved {
    pub audience: Audience,
    pub manifest: Manifest,
    /// Its publisher altered it.
    pub is_false: bool,
    pub disputed_at: Option<u64>,
    pub publisher: UserId,
    pub epoch: Epoch,
    /// At some time since, nobody could have seconded it.
    pub stood_alone: bool,
    /// A reset has spoiled it.
    pub is_void: bool,
}

#[derive(Default)]
pub struct Shelves {
    pub manifests: BTreeMap<u64, Shelved>,
    /// Every chunk that was ever sent to a relay.
    pub chunks: BTreeMap<Hash, Bytes>,
    /// The manifests and disputes that were altered on their way out.
    lies: BTreeSet<WriteId>,
}

impl Checker {
    pub fn told_a_lie(&mut self, id: WriteId) {
        self.shelves.lies.insert(id);
    }

    /// Takes in a pin, a manifest or a dispute.
    pub(super) fn follow_notice(&mut self, position: u64, entry: &Entry, write: &Write) -> Checked {
        let Some(part) = write.parts().next() else { return Ok(()) };
        let (audience, is_false) = (part.audience, self.shelves.lies.contains(&entry.stamp.id));
        match &write.kind {
            Kind::Manifest(manifest) => {
                self.count_manifest(audience, manifest, is_false);
                let publisher = self.members.devices[&entry.author];
                let stood_alone = self.members.has_no_second(audience, publisher);
                let shelved = Shelved {
                    audience,
                    manifest: (**manifest).clone(),
                    is_false,
                    disputed_at: None,
                    publisher,
                    epoch: part.epoch,
                    stood_alone,
                    is_void: false,
                };
                self.shelves.manifests.insert(position, shelved);
                self.index_of(entry.author)
                    .into_iter()
                    .for_each(|it| self.watched[it].routes.is_publishing = false);
            }
            Kind::Dispute(manifest) => self.follow_dispute(position, entry.author, manifest.0, is_false)?,
            _ => {}
        }
        Ok(())
    }

    fn count_manifest(&self, audience: Audience, manifest: &Manifest, is_false: bool) {
        let kinds = [
            (manifest.from.is_none(), format!("published: a base of {}", kind_of(audience))),
            (manifest.from.is_some(), format!("published: a tier of {}", kind_of(audience))),
            (manifest.level > 0, "published: a tier of a higher level".into()),
            (manifest.runs.first().is_some_and(|run| run.len() > 1), "published: several chunks".into()),
            (manifest.runs.get(1).is_some_and(|run| !run.is_empty()), "published: a closing run".into()),
            (manifest.from.is_none() && manifest.ledger_after.0 > 0, "published: a pruned ledger".into()),
            (is_false, "published: a false checkpoint".into()),
        ];
        kinds.into_iter().filter(|(holds, _)| *holds).for_each(|(_, kind)| self.diary.count(kind));
    }

    fn follow_dispute(&mut self, position: u64, author: DeviceId, manifest: u64, is_a_lie: bool) -> Checked {
        let shelved = (self.shelves.manifests.get_mut(&manifest))
            .ok_or_else(|| violation!(Soundness, "the dispute at {position} is of no manifest"))?;
        shelved.disputed_at.get_or_insert(position);
        self.diary.count(if shelved.is_false { "dispute: just" } else { "dispute: unjust" });
        ensure!(
            shelved.is_false || is_a_lie,
            Detection,
            "{author} disputes the true checkpoint at {manifest}"
        );
        Ok(())
    }

    /// Takes in what a roster change means for the checkpoints so far.
    pub(super) fn review_shelves(&mut self, RosterChange { audience, change, .. }: &RosterChange) {
        let void = if let Change::Open(opening) = change { opening.void.iter().min() } else { None };
        let since = void.map_or(u64::MAX, |epoch| self.opening_of(*audience, *epoch));
        for (position, it) in &mut self.shelves.manifests {
            it.stood_alone |= self.members.has_no_second(it.audience, it.publisher);
            it.is_void |= *position > since && [it.audience, Audience::Store].contains(audience);
        }
    }

    /// Where an epoch began, or 0 for the first.
    pub(super) fn opening_of(&self, audience: Audience, epoch: Epoch) -> u64 {
        let opens = |entry: &Entry| {
            let change =
                entry.roster().filter(|roster| roster.audience == audience).map(|roster| &roster.change);
            matches!(change, Some(Change::Open(opening)) if opening.epoch == epoch)
        };
        self.entries().find(|(_, entry)| opens(entry)).map_or(0, |(position, _)| position)
    }
}

pub(super) fn kind_of(audience: Audience) -> &'static str {
    if audience == Audience::Store { "the store" } else { "a circle" }
}
