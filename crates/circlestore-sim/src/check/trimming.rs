//! What relays delete: only after the retention, and only the writes that checkpoints which they still
//! hold cover, and the roster changes that a snapshot has forgotten.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore::{Audience, Epoch, UserId};
use circlestore_protocol::{Hash, Position, RosterChange};
use circlestore_relay::record::FullRecord;

use super::{Checker, checkpoints::PublishedCheckpoint};
use crate::violation::{Checked, ensure, violation};

#[derive(Default)]
pub struct Trimmed {
    pub retention_ms: u64,
    /// When each entry became durable.
    logged_at: Vec<u64>,
    gone: BTreeSet<u64>,
    /// The latest write of each audience that has gone.
    latest: BTreeMap<Audience, u64>,
}

impl Trimmed {
    pub fn note_gone(&mut self, audience: Audience, write: u64) {
        let latest = self.latest.entry(audience).or_default();
        *latest = write.max(*latest);
    }

    pub fn latest(&self, audience: Audience) -> u64 {
        self.latest.get(&audience).copied().unwrap_or_default()
    }
}

impl Checker {
    /// Holds what the engine has now against all that it ever had.
    pub(super) fn check_kept(&mut self, log: &[Arc<FullRecord>]) -> Checked {
        let mut kept = log.iter().map(|full_record| &full_record.record).peekable();
        for position in 1..=self.head() {
            match kept.next_if(|record| record.position().0 == position) {
                Some(record) => {
                    let is_same = record.link == self.log[position as usize - 1].record.link;
                    ensure!(
                        is_same,
                        Saved,
                        "the durable log has changed position {position}"
                    );
                }
                None if self.trimmed.gone.insert(position) => self.check_may_go(position)?,
                None => {}
            }
        }
        Ok(())
    }

    fn check_may_go(&mut self, position: u64) -> Checked {
        self.diary.count("entry trimmed");
        self.diary.note(|| format!("LOG {position} is trimmed"));
        let entry = &self.log[position as usize - 1].record.entry;
        // A live device's enrolment holds its first keys.
        let is_forgotten = |it: &RosterChange| {
            let enrolled = it.change.enrolling_keys().map(|keys| keys.id());
            position <= self.latest_snapshot(it.audience).1
                && !enrolled.is_some_and(|id| self.members.devices.contains_key(&id))
        };
        if entry.roster().is_some_and(is_forgotten) && self.is_old(position) {
            self.diary.count("roster change trimmed");
            // It has that holder's first keys, and a quiet circle may have had no later ones.
            let holder = entry.roster().and_then(|it| it.change.new_keys());
            let is_live =
                |id| self.members.devices.contains_key(&id) || self.members.is_live_code(id);
            ensure!(
                !holder.is_some_and(|keys| is_live(keys.id())),
                Saved,
                "the enrolment at {position} is trimmed while its device or code is in use"
            );
            return Ok(());
        }
        let write = entry.write().filter(|_| self.is_old(position));
        let write = write
            .ok_or_else(|| violation!(Saved, "the durable log has lost position {position}"))?;
        for part in write.parts() {
            self.trimmed.note_gone(part.audience, position);
        }
        Ok(())
    }

    /// Checkpoints reach all that has gone, and not on the word of one user, unless nobody could
    /// second it. `chunks` are those in the engine.
    pub fn check_covered(&self, chunks: &BTreeSet<Hash>) -> Checked {
        for (&audience, &gone) in self.trimmed.latest.iter().filter(|_| self.is_watching) {
            let kept = self
                .kept(audience, chunks)
                .filter(|(position, _)| self.is_old(*position));
            let kept: Vec<_> = kept.map(|(_, it)| it).collect();
            let is_deserted = audience
                .circle()
                .is_some_and(|circle| self.members.circles[&circle].is_empty());
            let may_end = |it: &PublishedCheckpoint| {
                it.is_vouched || !it.had_a_second && it.witnesses.is_empty() || is_deserted
            };
            let furthest = reach(kept.iter().copied(), may_end);
            ensure!(
                gone <= furthest,
                Saved,
                "{audience} is trimmed to {gone}, and checkpoints cover it to {furthest}"
            );
            let without = |user| {
                reach(
                    kept.iter()
                        .copied()
                        .filter(|it| it.stood_alone || it.publisher != user),
                    may_end,
                )
            };
            let relied_on = kept
                .iter()
                .map(|it| it.publisher)
                .find(|user| without(*user) < gone);
            ensure!(
                relied_on.is_none(),
                Saved,
                "{audience} is trimmed to {gone} on the word of {relied_on:?} alone"
            );
        }
        Ok(())
    }

    /// Whether what the engine still has leads to an audience's true rows, for readers who hold
    /// these epochs' keys.
    ///
    /// A reset can give up any other epoch, but then the checkpoints since it began are spoiled.
    pub fn has_a_true_route(
        &self,
        audience: Audience,
        held: &BTreeSet<Epoch>,
        chunks: &BTreeSet<Hash>,
    ) -> bool {
        self.has_a_route_if(audience, held, chunks, |_| true)
    }

    /// The same, without a reset that would leave what is trimmed on the word of one user. A relay
    /// refuses that one, even where her word is true.
    pub fn has_a_permitted_route(
        &self,
        audience: Audience,
        held: &BTreeSet<Epoch>,
        chunks: &BTreeSet<Hash>,
    ) -> bool {
        self.has_a_route_if(audience, held, chunks, |since| {
            let spared = || {
                let kept = self.kept(audience, chunks);
                kept.filter(|(at, _)| *at < since).map(|(_, it)| it)
            };
            spared().map(|it| it.publisher).all(|user| {
                let others = spared().filter(|it| it.stood_alone || it.publisher != user);
                reach(others, |_| true) >= self.trimmed.latest(audience)
            })
        })
    }

    /// `may_reset` is given the position at which the first epoch to be given up began.
    fn has_a_route_if(
        &self,
        audience: Audience,
        held: &BTreeSet<Epoch>,
        chunks: &BTreeSet<Hash>,
        may_reset: impl Fn(u64) -> bool,
    ) -> bool {
        let is_lost =
            |epoch: &Epoch| !held.contains(epoch) && !self.void.contains(&(audience, *epoch));
        let parts = self
            .entries()
            .filter_map(|(at, entry)| Some((at, entry.write()?.part(audience)?.epoch)));
        let unreadable: Vec<_> = parts.filter(|(_, epoch)| is_lost(epoch)).collect();
        // Of the checkpoints that a user published while she was alone, those who came later get
        // only the trim point's.
        let has_false = self
            .kept(audience, chunks)
            .any(|(_, it)| it.is_false && !it.had_a_second);
        let may_end = |it: &PublishedCheckpoint| {
            it.is_vouched || !self.has_had_a_second(it) || !(it.had_a_second || has_false)
        };
        let leads_to = |goal: u64, before: u64| {
            let is_good = |(at, it): &(u64, &PublishedCheckpoint)| {
                *at < before && !it.is_false && !it.is_void && !is_lost(&it.epoch)
            };
            reach(
                self.kept(audience, chunks)
                    .filter(is_good)
                    .map(|(_, it)| it),
                may_end,
            ) >= goal
        };
        let gone = match audience {
            Audience::Store => self.trimmed.latest(audience).max(self.first_rows_pin()),
            Audience::Circle(_) => self.trimmed.latest(audience),
        };
        leads_to(
            unreadable.last().map_or(gone, |(at, _)| gone.max(*at)),
            u64::MAX,
        ) || unreadable
            .first()
            .map(|(_, epoch)| self.opening_of(audience, *epoch))
            .is_some_and(|since| leads_to(gone, since) && may_reset(since))
    }

    /// Whether, at some time since the last write that was trimmed, no other user read the circle.
    pub fn has_been_alone_since_trimming(&self, audience: Audience, user: UserId) -> bool {
        let members = &self.members;
        let is_another = |it: UserId| it != user && Some(it) != members.custodian;
        let others = (self.watched.iter()).filter(|it| it.user.is_some_and(is_another));
        (self.trimmed.latest(audience)..=self.head()).any(|at| {
            let mut devices = others.clone().flat_map(|it| &it.ids);
            !devices.any(|device| members.reads_at(*device, audience, at))
        })
    }

    /// The audience's checkpoints that the engine still has whole.
    fn kept(
        &self,
        audience: Audience,
        chunks: &BTreeSet<Hash>,
    ) -> impl Iterator<Item = (u64, &PublishedCheckpoint)> {
        self.published
            .manifests
            .iter()
            .map(|(position, it)| (*position, it))
            .filter(move |(position, it)| {
                it.audience == audience
                    && !self.trimmed.gone.contains(position)
                    && it
                        .manifest
                        .chunks()
                        .all(|chunk| chunks.contains(&chunk.hash))
            })
    }

    pub(super) fn note_logged(&mut self) {
        self.trimmed.logged_at.push(self.diary.now());
    }

    /// The same as [`Self::is_old`], to the second in which a relay counts.
    pub(super) fn is_nearly_old(&self, position: u64) -> bool {
        let logged_at = self.trimmed.logged_at.get(position as usize - 1);
        logged_at.is_some_and(|it| self.diary.now() + 1000 - it >= self.trimmed.retention_ms)
    }

    /// Whether an entry has been in the log for the retention.
    pub fn is_old(&self, position: u64) -> bool {
        self.diary.now() - self.trimmed.logged_at[position as usize - 1]
            >= self.trimmed.retention_ms
    }
}

/// How far a full checkpoint, and delta checkpoints after it, lead, stopping only at one that
/// `may_end` a load.
fn reach<'a>(
    checkpoints: impl Iterator<Item = &'a PublishedCheckpoint>,
    may_end: impl Fn(&PublishedCheckpoint) -> bool,
) -> u64 {
    let mut checkpoints: Vec<_> = checkpoints.collect();
    checkpoints.sort_by_key(|it| it.manifest.through);
    let (mut reached, mut end) = (Position::START, Position::START);
    for it in checkpoints {
        if it
            .manifest
            .from
            .is_none_or(|from| from <= reached && reached > Position::START)
        {
            reached = it.manifest.through;
            if may_end(it) {
                end = reached;
            }
        }
    }
    end.0
}
