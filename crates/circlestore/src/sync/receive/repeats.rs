//! Counting a write that could honestly reach an audience twice: from two copies of its device, or
//! again after a relay has lost it.

use circlestore_protocol::{
    OtherCopies, Part, Position, SequenceNumbers, VerifiedEntry, Write, WriteKind,
};
use circlestore_rows::{FoldInput, MadeAt, Verdicts};

use crate::{
    Result, Tampering,
    storage::{Database, identity, returned_sums, sent_writes},
    sync::{body::PartBody, recovery, sync_state::SyncState},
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
            || sync_state.recovery.misses_authors_in(part.audience)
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
        let author = sync_state.rosters.enrolment(entry.author);
        recovery::note_write(database, sync_state, audience, author)?;
        let mut is_later = count()?;
        recovery::note_write(database, sync_state, audience, author)?;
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

/// Follows the fold of a write, which may be a lost one that has come back.
pub(in crate::sync) fn note_verdicts(
    database: &Database,
    sync_state: &SyncState,
    (position, entry): (Position, &VerifiedEntry),
    (write, verdicts): (&FoldInput<'_>, &Verdicts),
) -> Result<()> {
    for &(audience, part) in &write.parts {
        if sync_state.recovery.misses_authors_in(audience)
            && sync_state.staged.is_none()
            && let Some(part) = part.filter(|_| verdicts.get(audience) == Some(Ok(())))
        {
            let author = (
                sync_state.rosters.enrolment(entry.author),
                SequenceNumbers::of(entry).write,
            );
            returned_sums::note_applied(database, (audience, position), author, part)?;
        }
    }
    Ok(())
}

/// Whether it is a write of this device's that is in question after a lost log, and so may go back into the outbox.
pub(super) fn may_be_queued_again(
    database: &Database,
    sync_state: &SyncState,
    entry: &VerifiedEntry,
) -> Result<bool> {
    let is_own_user = |it| Some(it) == database.progress().user;
    Ok(sync_state.recovery.has_questions()
        && sync_state.user_of(entry.actor()).is_none_or(is_own_user)
        && sent_writes::is_in_question(database, entry.first_id())?)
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
