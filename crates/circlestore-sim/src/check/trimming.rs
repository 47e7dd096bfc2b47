//! What relays delete: only writes, only after the retention, and only what checkpoints that they still hold cover.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore::Audience;
use circlestore_protocol::{Hash, Position};
use circlestore_relay::record::Filing;

use super::Checker;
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
    pub fn latest(&self, audience: Audience) -> u64 {
        self.latest.get(&audience).copied().unwrap_or_default()
    }
}

impl Checker {
    /// Holds what the engine has now against all that it ever had.
    pub(super) fn check_kept(&mut self, log: &[Arc<Filing>]) -> Checked {
        let mut kept = log.iter().map(|filing| &filing.record).peekable();
        for position in 1..=self.head() {
            match kept.next_if(|record| record.position().0 == position) {
                Some(record) => {
                    let is_same = record.link == self.log[position as usize - 1].record.link;
                    ensure!(is_same, Saved, "the durable log has changed position {position}");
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
        let write = self.log[position as usize - 1].record.entry.write().filter(|_| self.is_old(position));
        let write = write.ok_or_else(|| violation!(Saved, "the durable log has lost position {position}"))?;
        for part in write.parts() {
            let latest = self.trimmed.latest.entry(part.audience).or_default();
            *latest = position.max(*latest);
        }
        Ok(())
    }

    /// Each audience has a base, and tiers after it, that reach all that has gone. `chunks` are those in the engine.
    pub fn check_covered(&self, chunks: &BTreeSet<Hash>) -> Checked {
        for (&audience, &gone) in self.trimmed.latest.iter().filter(|_| self.is_watching) {
            let whole = self.shelves.manifests.iter().filter(|(position, it)| {
                let is_whole = it.manifest.chunks().all(|chunk| chunks.contains(&chunk.hash));
                it.audience == audience
                    && self.is_old(**position)
                    && !self.trimmed.gone.contains(position)
                    && is_whole
            });
            let mut manifests: Vec<_> = whole.map(|(_, it)| &it.manifest).collect();
            manifests.sort_by_key(|manifest| manifest.through);
            let reach = manifests.iter().fold(Position::START, |reach, manifest| match manifest.from {
                Some(from) if reach < from || reach == Position::START => reach,
                _ => manifest.through,
            });
            ensure!(
                gone <= reach.0,
                Saved,
                "{audience} is trimmed to {gone}, and checkpoints cover it to {reach}"
            );
        }
        Ok(())
    }

    pub(super) fn note_logged(&mut self) {
        self.trimmed.logged_at.push(self.diary.now());
    }

    /// Whether an entry had been in the log for the retention when a later one came.
    pub(super) fn was_old(&self, position: u64, later: u64) -> bool {
        let logged_at = |position: u64| self.trimmed.logged_at[position as usize - 1];
        logged_at(later) - logged_at(position) >= self.trimmed.retention_ms
    }

    /// Whether an entry has been in the log for the retention.
    pub(super) fn is_old(&self, position: u64) -> bool {
        self.diary.now() - self.trimmed.logged_at[position as usize - 1] >= self.trimmed.retention_ms
    }
}
