//! How far each audience has got from its resume to the checkpoint that holds its lost writes.
//!
//! The source's first pin brings the chain and the authors' numbers at the cut, and from then on the
//! relay judges by those. It keeps its own until the checkpoint can be loaded, since the source may
//! vanish and be replaced by one that has less.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Chain, Position, Resumption, SourceState};
use serde::{Deserialize, Serialize};

use super::{LogHistory, LogState, catalogue::Totals};
use crate::record::Record;

/// What a log's state has gained with format 7.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Recovery {
    pub history: LogHistory,
    audiences: BTreeMap<Audience, Resumed>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Resumed {
    /// The resume whose checkpoint cannot be loaded yet.
    awaited: Option<Resumption>,
    /// What the audience had before that source's pin.
    own: Option<(Chain, Totals)>,
    /// The cut and the manifest of the latest source that has published.
    published: Option<(Position, Position)>,
    /// The last entry of a source that was replaced. It is in the log, and not in the chain.
    abandoned: Position,
}

impl LogState {
    pub fn history(&self) -> &LogHistory {
        &self.recovery.history
    }

    /// The resume whose source has yet to publish a checkpoint that can be loaded.
    pub fn awaited_checkpoint(&self, audience: Audience) -> Option<&Resumption> {
        self.resumed(audience)?.awaited.as_ref()
    }

    /// Whether an audience takes no new write until it has resumed, or its source has published.
    pub fn is_resuming(&self, audience: Audience) -> bool {
        self.awaited_checkpoint(audience).is_some() || self.rosters.awaits_resume(audience)
    }

    /// Whether that is so of the store, or of any circle.
    pub fn is_any_resuming(&self) -> bool {
        let mut circles = self.rosters.circles();
        self.is_resuming(Audience::Store) || circles.any(|(it, _)| self.is_resuming(it.into()))
    }

    /// Whether the awaited source has pinned, and so brought its state.
    pub fn has_source_state(&self, audience: Audience) -> bool {
        self.resumed(audience).is_some_and(|it| it.own.is_some())
    }

    /// The chain of the writes that a reader can get from this log, with no help from a source.
    pub fn own_chain(&self, audience: Audience) -> Option<&Chain> {
        let own = self.resumed(audience).and_then(|it| it.own.as_ref());
        own.map(|(chain, _)| chain).or(self.chain(audience))
    }

    /// The log lacks some of the audience's writes up to here, and only a checkpoint has them.
    pub fn cut(&self, audience: Audience) -> Position {
        let Some(resumed) = self.resumed(audience) else {
            return Position::START;
        };
        let awaited = resumed.awaited.map(|it| it.resume.cut);
        (awaited.max(resumed.published.map(|(cut, _)| cut))).unwrap_or_default()
    }

    /// The position of the manifest that holds those writes.
    pub fn source_checkpoint(&self, audience: Audience) -> Option<Position> {
        Some(self.resumed(audience)?.published?.1)
    }

    /// The latest such manifest that a reset of this audience could spoil. The store's writes may have
    /// cascaded into any circle.
    pub fn source_checkpoint_at_risk(&self, audience: Audience) -> Option<Position> {
        let all = self.recovery.audiences.keys();
        all.filter(|it| audience == Audience::Store || **it == audience)
            .filter_map(|it| self.source_checkpoint(*it))
            .max()
    }

    pub(super) fn last_abandoned(&self, audience: Audience) -> Position {
        (self.resumed(audience)).map_or(Position::START, |it| it.abandoned)
    }

    /// Comes before the pin that brought the state is counted.
    pub(super) fn adopt_source_state(&mut self, state: &SourceState) {
        if state.audience == Audience::Store {
            self.latest_migration = self
                .latest_migration
                .max(state.chain.last_without_summary());
        }
        let chain = self.chains.insert(state.audience, state.chain.clone());
        let totals = self.catalogue.adopt(state, self.tip.position);
        let resumed = self.recovery.audiences.entry(state.audience).or_default();
        resumed.own = Some((chain.unwrap_or_default(), totals));
    }

    /// Takes a record that the rosters and the catalogue include.
    pub(super) fn follow_recovery(&mut self, record: &Record) {
        if let Some(roster) = record.entry.roster()
            && roster.change.resume().is_some()
        {
            self.follow_resume(roster.audience);
        }
        let write = record.entry.write().filter(|it| !it.has_changes());
        for part in write.iter().flat_map(|it| it.parts()) {
            self.look_for_checkpoint(part.audience);
        }
    }

    fn follow_resume(&mut self, audience: Audience) {
        if audience == Audience::Store {
            // Every circle now needs another resume, and will choose its source afresh. Until then its log
            // cannot be replayed if it has a source's steps that no resume has dropped.
            let has_steps = |it: &Resumed| {
                let keeps = |awaited: Resumption| {
                    (Position::START.next()..=awaited.resume.cut).contains(&it.abandoned)
                };
                it.own.is_some() || it.awaited.is_some_and(keeps)
            };
            let all = self.recovery.audiences.values_mut();
            all.filter(|it| !has_steps(it))
                .for_each(|it| it.awaited = None);
        }
        let resumed = self.recovery.audiences.entry(audience).or_default();
        if let Some((chain, totals)) = resumed.own.take() {
            self.catalogue.revert(audience, totals, chain.last());
            let replaced = self.chains.insert(audience, chain);
            resumed.abandoned = replaced.unwrap_or_default().last();
        }
        let latest = self.rosters.latest_resume(audience).copied();
        resumed.awaited = latest.filter(|it| it.resume.source.is_some());
    }

    fn look_for_checkpoint(&mut self, audience: Audience) {
        let Some(resumed) = self.recovery.audiences.get_mut(&audience) else {
            return;
        };
        let (Some(awaited), Some(checkpoints)) = (
            resumed.awaited,
            self.catalogue.audience_checkpoints(audience),
        ) else {
            return;
        };
        let loadable = checkpoints.after(awaited.position).iter().find(|it| {
            awaited.is_countersigned || it.is_confirmed(audience, &self.rosters, self.tip.position)
        });
        if let Some(listing) = loadable {
            resumed.published = Some((awaited.resume.cut, listing.position));
            (resumed.awaited, resumed.own) = (None, None);
        }
    }

    fn resumed(&self, audience: Audience) -> Option<&Resumed> {
        self.recovery.audiences.get(&audience)
    }
}
