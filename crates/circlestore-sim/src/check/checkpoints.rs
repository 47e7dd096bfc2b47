//! The checkpoints in the log, and which are false. Nobody may vouch for a false claim, and one
//! vouch is enough.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use circlestore::{Audience, DeviceId, Epoch, UserId};
use circlestore_protocol::{
    Change, Entry, Hash, KeyChange, Manifest, RosterChange, Write, WriteId, WriteKind,
};

use super::Checker;
use crate::violation::{Checked, ensure, violation};

/// A manifest in the log.
pub struct PublishedCheckpoint {
    pub audience: Audience,
    pub manifest: Manifest,
    /// Its publisher altered it.
    pub is_false: bool,
    /// What was altered is the digest or the chain that it claims, which is all that a witness
    /// compares.
    claims_falsely: bool,
    /// Another user has vouched for it, in good faith.
    pub is_vouched: bool,
    /// At some time between its pin and itself, there was a user whose vouch every loader needs.
    pub had_a_second: bool,
    /// For the store: the users who could vouch for it when it was logged.
    pub witnesses: BTreeSet<UserId>,
    pub publisher: UserId,
    pub epoch: Epoch,
    /// At some time since, nobody could have seconded it.
    pub stood_alone: bool,
    /// A reset has spoiled it.
    pub is_void: bool,
}

struct Pin {
    audience: Audience,
    publisher: UserId,
    /// At some time since, there was a user who could have vouched.
    has_had_a_second: bool,
}

#[derive(Default)]
pub struct PublishedCheckpoints {
    pub manifests: BTreeMap<u64, PublishedCheckpoint>,
    /// Every chunk that was ever sent to a relay.
    pub chunks: BTreeMap<Hash, Bytes>,
    /// The entries that were altered on their way out, and whether that made a manifest's claim
    /// false.
    lies: BTreeMap<WriteId, bool>,
    pins: BTreeMap<u64, Pin>,
}

impl Checker {
    pub fn told_a_lie(&mut self, id: WriteId, claims_falsely: bool) {
        self.published.lies.insert(id, claims_falsely);
    }

    /// Takes in a write that is about a checkpoint.
    pub(super) fn follow_notice(&mut self, position: u64, entry: &Entry, write: &Write) -> Checked {
        let Some(part) = write.parts().next() else {
            return Ok(());
        };
        let (audience, is_false) = (
            part.audience,
            self.published.lies.contains_key(&entry.stamp.id),
        );
        let user = self.members.devices[&entry.author];
        match &write.kind {
            WriteKind::Pin => {
                let has_had_a_second = self.members.wants_a_vouch(audience, user);
                self.published.pins.insert(
                    position,
                    Pin {
                        audience,
                        publisher: user,
                        has_had_a_second,
                    },
                );
            }
            WriteKind::Manifest(manifest) => {
                self.count_manifest(audience, manifest, is_false);
                let is_first = self
                    .published
                    .manifests
                    .values()
                    .all(|it| it.manifest.through != manifest.through);
                ensure!(
                    is_first,
                    Soundness,
                    "the manifest at {position} is the second for its pin"
                );
                let stood_alone = self.members.has_no_second(audience, user);
                let listed = PublishedCheckpoint {
                    audience,
                    manifest: (**manifest).clone(),
                    is_false,
                    claims_falsely: self.published.lies.get(&entry.stamp.id) == Some(&true),
                    is_vouched: false,
                    had_a_second: self.published.pins[&manifest.through.0].has_had_a_second,
                    witnesses: match audience {
                        Audience::Store => self.members.store_witnesses(user),
                        Audience::Circle(_) => BTreeSet::new(),
                    },
                    publisher: user,
                    epoch: part.epoch,
                    stood_alone,
                    is_void: false,
                };
                self.published.manifests.insert(position, listed);
                Vec::from_iter(self.phones_of(entry.author))
                    .into_iter()
                    .for_each(|it| self.watched[it].routes.is_publishing = false);
            }
            // A relay admits and ignores a vouch for a manifest that it has pruned, and a liar's
            // counts for nothing.
            WriteKind::RejectionNotice => self.follow_rejection_notice(entry)?,
            WriteKind::Forget(through) => self.follow_forget(position, audience, through.0)?,
            WriteKind::Vouch(_) | WriteKind::AskFullCheckpoint if is_false => {}
            WriteKind::Vouch(vouch) => {
                self.check_is_own_word(position, entry.author, vouch.manifest.0)?;
                self.follow_vouch(position, user, vouch.manifest.0)?
            }
            WriteKind::AskFullCheckpoint => self.follow_request(entry.author, audience)?,
            // Restarts have a story of their own.
            WriteKind::Handover => {
                return Err(violation!(
                    Secrecy,
                    "the handover at {position} follows no restart"
                ));
            }
            WriteKind::Changes
            | WriteKind::Withdrawn
            | WriteKind::Returned(_)
            | WriteKind::Restated(_) => {}
        }
        Ok(())
    }

    fn count_manifest(&self, audience: Audience, manifest: &Manifest, is_false: bool) {
        let kinds = [
            (
                manifest.from.is_none(),
                format!("published: a full checkpoint of {}", kind_of(audience)),
            ),
            (
                manifest.from.is_some(),
                format!("published: a delta checkpoint of {}", kind_of(audience)),
            ),
            (
                manifest.level > 0,
                "published: a delta checkpoint of a higher level".into(),
            ),
            (
                manifest.runs.first().is_some_and(|run| run.len() > 1),
                "published: several chunks".into(),
            ),
            (
                manifest.runs.get(1).is_some_and(|run| !run.is_empty()),
                "published: a closing run".into(),
            ),
            (
                manifest.from.is_none() && manifest.reference_history_after.0 > 0,
                "published: a pruned reference history".into(),
            ),
            (is_false, "published: a false checkpoint".into()),
        ];
        kinds
            .into_iter()
            .filter(|(holds, _)| *holds)
            .for_each(|(_, kind)| self.diary.count(kind));
    }

    fn follow_vouch(&mut self, position: u64, voucher: UserId, manifest: u64) -> Checked {
        let listed = (self.published.manifests.get(&manifest))
            .ok_or_else(|| violation!(Soundness, "the vouch at {position} is for no manifest"))?;
        ensure!(
            !listed.claims_falsely,
            Detection,
            "the vouch at {position} is for the false checkpoint at {manifest}"
        );
        ensure!(
            listed.publisher != voucher,
            Soundness,
            "the vouch at {position} is by the publisher's own user"
        );
        // A relay can refuse a second vouch only while it lists the manifest.
        let has_replaced_it = |(at, it): (&u64, &PublishedCheckpoint)| {
            it.audience == listed.audience
                && it.manifest.through >= listed.manifest.through
                && self.is_old(*at)
        };
        let may_be_pruned = listed.is_void || self.published.manifests.iter().any(has_replaced_it);
        ensure!(
            !listed.is_vouched || may_be_pruned,
            Soundness,
            "the vouch at {position} is the second for {manifest}"
        );
        self.diary
            .count(format!("vouch: for {}", kind_of(listed.audience)));
        if listed.is_false {
            self.diary
                .count("vouch: for a true digest with false chunks");
        }
        self.published
            .manifests
            .entry(manifest)
            .and_modify(|it| it.is_vouched = true);
        Ok(())
    }

    fn follow_request(&self, author: DeviceId, audience: Audience) -> Checked {
        self.diary.count("request for a full checkpoint");
        let has_cause = self
            .published
            .manifests
            .values()
            .any(|it| it.audience == audience && it.is_false);
        ensure!(
            has_cause,
            Detection,
            "{author} asks for a new full checkpoint of {audience}, whose checkpoints are all true"
        );
        Ok(())
    }

    /// The pin of the checkpoint that holds an imported store's first rows, and otherwise 0.
    pub(super) fn first_rows_pin(&self) -> u64 {
        let first = self.published.manifests.values().next();
        first
            .filter(|_| self.first_rows.is_some())
            .map_or(0, |it| it.manifest.through.0)
    }

    /// Whether any user could have vouched for a checkpoint since its pin.
    pub(super) fn has_had_a_second(&self, listed: &PublishedCheckpoint) -> bool {
        self.published.pins[&listed.manifest.through.0].has_had_a_second
    }

    /// Takes in what a roster change means for the checkpoints so far.
    pub(super) fn review_checkpoints(
        &mut self,
        RosterChange {
            audience, change, ..
        }: &RosterChange,
    ) {
        let void = if let Change::Key(KeyChange::Open(opening)) = change {
            opening.void.iter().min()
        } else {
            None
        };
        let since = void.map_or(u64::MAX, |epoch| self.opening_of(*audience, *epoch));
        for pin in self.published.pins.values_mut() {
            pin.has_had_a_second |= self.members.wants_a_vouch(pin.audience, pin.publisher);
        }
        for (position, it) in &mut self.published.manifests {
            it.stood_alone |= self.members.has_no_second(it.audience, it.publisher);
            it.is_void |= *position > since && [it.audience, Audience::Store].contains(audience);
        }
    }

    /// Where an epoch began, or 0 for the first.
    pub(super) fn opening_of(&self, audience: Audience, epoch: Epoch) -> u64 {
        let opens = |entry: &Entry| {
            let change = entry
                .roster()
                .filter(|roster| roster.audience == audience)
                .map(|roster| &roster.change);
            matches!(change, Some(Change::Key(KeyChange::Open(opening))) if opening.epoch == epoch)
        };
        self.entries()
            .find(|(_, entry)| opens(entry))
            .map_or(0, |(position, _)| position)
    }
}

pub(super) fn kind_of(audience: Audience) -> &'static str {
    if audience == Audience::Store {
        "the store"
    } else {
        "a circle"
    }
}
