//! A lost undo whose delete somebody has undone again on the restored relay.
//!
//! If its rows have since been moved or deleted, giving it back would reverse that. So it is sent as withdrawn.
//! An undo does not name its delete, and a lost write may have deleted the same rows once more. So a new undo
//! counts only until a delete is given back.

use circlestore_protocol::{Audience, Position, ReturnedWrite, SequenceProof, Write};
use circlestore_rows::OpenedPart;

use super::writes::first_changes;
use crate::{
    Result,
    storage::{Sql, kept_entries::KeptWrite, undos},
    sync::receive::batch::ReceiveBatch,
};

pub(super) fn note_write(
    batch: &ReceiveBatch<'_>,
    position: Position,
    write: &Write,
    (audience, part): (Audience, &OpenedPart),
) -> Result<()> {
    let (database, restarts) = (&*batch.database, batch.sync_state.rosters.restarts());
    if write.returned().is_some() {
        if part.may_delete() {
            undos::forget_new_in(database.connection(), audience)?;
        }
    } else if part.brings_back()
        && restarts.latest().is_some_and(|it| it.position < position)
        && (database.kept_entries().former_audiences()?).contains(&audience)
    {
        undos::note_new(database.connection(), audience, position)?;
    }
    Ok(())
}

/// Whether this kept part is an undo's, and must not apply again. `None` if no new undo can have repeated it.
pub(super) fn is_repeated(
    batch: &ReceiveBatch<'_>,
    proof: SequenceProof,
    parts: &[(Audience, &KeptWrite)],
) -> Result<Option<bool>> {
    let &[(audience, kept)] = parts else {
        return Ok(None);
    };
    let Some(new) = undos::first_new(batch.database.connection(), audience)? else {
        return Ok(None);
    };
    let header = ReturnedWrite {
        author: kept.signed.entry.author,
        proof,
        withdrawn: false,
    };
    let part = first_changes(batch, &header, audience, kept).filter(OpenedPart::brings_back);
    let planner = batch.database.rows().undo_planner();
    let is_repeated = part.map(|it| planner.is_repeated_from((audience, &it), new));
    Ok(is_repeated.transpose()?)
}
