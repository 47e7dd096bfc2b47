//! Counting a write that could honestly reach an audience twice: from two copies of its device, or
//! again after a relay has lost it.

use circlestore_protocol::{
    OtherCopies, Part, Position, SequenceNumbers, VerifiedEntry, Write, WriteKind,
};
use circlestore_rows::MadeAt;

use crate::{
    Result, Tampering,
    storage::{Database, identity},
    sync::{body::PartBody, state::SyncState},
};

/// One part of such a write.
pub(super) struct Repeatable<'a> {
    sync_state: &'a SyncState,
    position: Position,
    entry: &'a VerifiedEntry,
    part: &'a Part,
    others: Option<OtherCopies>,
}

impl<'a> Repeatable<'a> {
    /// `None` for an ordinary write.
    pub fn of(
        sync_state: &'a SyncState,
        position: Position,
        entry: &'a VerifiedEntry,
        part: &'a Part,
    ) -> Option<Self> {
        let others = OtherCopies::of_entry(&sync_state.rosters, entry, position);
        let is_one = others.is_some()
            || matches!(
                entry.write()?.kind,
                WriteKind::Returned(_) | WriteKind::Restated(_)
            );
        is_one.then_some(Self {
            sync_state,
            position,
            entry,
            part,
            others,
        })
    }

    /// `count` does what is done for any write. Both return whether the audience has not had it yet.
    pub fn count(
        self,
        database: &Database,
        made: MadeAt,
        count: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let Self {
            sync_state,
            position,
            entry,
            part,
            others,
        } = self;
        let audience = part.audience;
        if let Some(others) = others
            && (entry.write()).is_some_and(|write| OtherCopies::binds(write, part))
        {
            OtherCopies::check(part, identity::hashes_of(database, &others, audience)?)
                .map_err(|denial| Tampering::Entry(position, denial))?;
        }
        let mut is_later = count()?;
        let kind = entry.write().map(|write| &write.kind);
        let mut times = restated_times(sync_state, entry, part).into_iter();
        for (author, given) in kind
            .into_iter()
            .flat_map(SequenceNumbers::authors_given_back)
        {
            let made = times.next().map_or(made, |time| MadeAt {
                time,
                is_not_queued: false,
            });
            let author = sync_state.rosters.enrolment(author);
            is_later &= database
                .rows()
                .sequences()
                .take_back(audience, author, given, made, position)?;
        }
        Ok(is_later)
    }
}

/// When the latest write of each author was made, if this part ends a restating and tells that.
fn restated_times(sync_state: &SyncState, entry: &VerifiedEntry, part: &Part) -> Vec<u64> {
    let covers =
        |it: &&Write| matches!(&it.kind, WriteKind::Restated(covered) if !covered.is_empty());
    let times = entry.write().filter(covers).and_then(|write| {
        let key = sync_state.keyring.get(part.audience, part.epoch)?;
        Some(PartBody::uncover(&entry.open(part, key)?, write)?.0)
    });
    times.unwrap_or_default()
}
