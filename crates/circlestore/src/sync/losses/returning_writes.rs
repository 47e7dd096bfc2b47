//! What the fold of a write owes to the lists, if that write may be a lost one that has come back.

use circlestore_protocol::{Position, SequenceNumbers, VerifiedEntry};
use circlestore_rows::{FoldInput, Verdicts};

use crate::{
    Result,
    storage::{Database, returned_sums, sent_writes},
    sync::state::SyncState,
};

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
pub(in crate::sync) fn may_be_queued_again(
    database: &Database,
    sync_state: &SyncState,
    entry: &VerifiedEntry,
) -> Result<bool> {
    let is_own_user = |it| Some(it) == database.progress().user;
    Ok(sync_state.recovery.has_questions()
        && sync_state.user_of(entry.actor()).is_none_or(is_own_user)
        && sent_writes::is_in_question(database, entry.first_id())?)
}
