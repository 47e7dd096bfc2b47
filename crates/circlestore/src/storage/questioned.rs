//! What the outbox shows of a write that a relay may have lost, whole or in part.
//!
//! A state speaks for all of a write's parts. So a write shows as `pending` while it is **in question**, and as
//! `unknown` if it fails although the log has kept another of its parts.

use circlestore_protocol::WriteId;
use circlestore_rows::Loss;
use serde::{Deserialize, Serialize};

use super::{Database, Sql};
use crate::{Error, Event, ItemState, OutboxItem, Result};

/// Starts the name of a record of [`KeptParts`]. The write's id follows.
const KEPT_PARTS: &str = "kept parts of ";

/// The verdict on those parts of a write that a resumed log has.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KeptParts {
    None,
    Lost(Loss),
    MayHaveApplied,
}

pub(crate) fn note_kept_parts(database: &Database, id: WriteId, kept: KeptParts) -> Result<()> {
    let name = format!("{KEPT_PARTS}{id}");
    match kept {
        KeptParts::None => database.forget(&name),
        KeptParts::Lost(_) | KeptParts::MayHaveApplied => database.put(&name, &kept),
    }
}

/// The outcome of a whole write, given that of the parts which were sent last.
pub(super) fn outcome_of_whole(
    database: &Database,
    id: WriteId,
    state: ItemState,
    error: Option<&'static str>,
) -> Result<(ItemState, Option<&'static str>)> {
    if !matches!(
        state.shown_with(error),
        ItemState::Lost | ItemState::Rejected
    ) {
        return Ok((state, error));
    }
    Ok(match database.get(&format!("{KEPT_PARTS}{id}"))? {
        Some(KeptParts::MayHaveApplied) => (state, Some(OutboxItem::INCOMPLETE)),
        Some(KeptParts::Lost(loss)) if state == ItemState::Rejected => {
            (ItemState::Lost, Some(loss.name()))
        }
        _ => (state, error),
    })
}

/// Whether any finished write shows as pending.
pub(crate) fn any(database: &Database) -> Result<bool> {
    let sql = "SELECT 1 FROM circlestore__finished WHERE in_question LIMIT 1";
    Ok(!database.select(sql, [], |_| Ok(()))?.is_empty())
}

/// How many do.
pub(crate) fn count(database: &Database) -> Result<usize> {
    let sql = "SELECT count(*) FROM circlestore__finished WHERE in_question";
    let counts = database.select(sql, [], |row| row.get::<_, u32>(0))?;
    Ok(counts.into_iter().sum::<u32>() as usize)
}

/// Shows a finished write as pending. One that is rejected or unknown does not claim to be in the log, and stays so.
pub(crate) fn hide_verdict(database: &Database, id: WriteId) -> Result<Option<Event>> {
    let sql = "UPDATE circlestore__finished SET in_question = TRUE
               WHERE id = ? AND NOT in_question AND state <> 'rejected'
                 AND error IS NOT 'DeviceCopied' AND error IS NOT 'WriteIncomplete'";
    let event = Event::Outbox {
        id,
        state: ItemState::Pending,
        error: None,
    };
    Ok((database.run(sql, [id.to_string()])? > 0).then_some(event))
}

/// Shows a write's verdict again, which may have changed meanwhile.
pub(crate) fn show_verdict(database: &Database, id: WriteId) -> Result<Option<Event>> {
    let sql = "UPDATE circlestore__finished SET in_question = FALSE WHERE id = ? AND in_question
               RETURNING state, error";
    let mut shown: Vec<(String, Option<String>)> =
        database.select(sql, [id.to_string()], |row| row.try_into())?;
    Ok(shown.pop().map(|(state, error)| {
        let error = error.as_deref().and_then(error_named);
        let state = ItemState::named(&state).shown_with(error);
        Event::Outbox { id, state, error }
    }))
}

/// An event needs the name as a constant.
fn error_named(name: &str) -> Option<&'static str> {
    let others = [
        OutboxItem::NO_VERDICT,
        OutboxItem::INCOMPLETE,
        Error::RelayRolledBack.name(),
    ];
    (Loss::named(name).map(Loss::name)).or(others.into_iter().find(|it| *it == name))
}
