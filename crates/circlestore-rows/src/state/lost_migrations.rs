//! Why a migration has lost, which is kept beside the state.
//!
//! Every reader finds that it loses. But one that is both too costly and breaks a rule stops at whichever
//! comes first in the order in which a device has its rows. So no digest may cover the name.
//!
//! A migration that loses is folded as a malformed write. Its record of the loss and its conflict then get
//! the true name, in a form that no other has, and are hashed as they were before. Checkpoints carry them
//! like any others. No verdict depends on the name.

use std::borrow::Cow;

use circlestore_protocol::{Audience, Position, Rejection};
use rusqlite::Connection;

use super::sql;
use crate::{Loss, Result, Value, schema::SchemaRule};

/// What comes before the name in a record of `circlestore__lost`.
const PREFIX: &str = "migration: ";

/// Names the loss at `position`. Its conflict gets 0 `parts`, since there is nothing to restore.
pub(super) fn rename(connection: &Connection, position: Position, name: &str) -> Result<()> {
    let Some(name) = known(name) else {
        return Ok(());
    };
    let (store, position) = (Audience::Store.to_string(), sql(position));
    connection.execute(
        "UPDATE circlestore__lost SET loss = ? WHERE audience = ? AND position = ?",
        (format!("{PREFIX}{name}"), &store, position),
    )?;
    connection.execute(
        "UPDATE circlestore_conflicts SET error = ?, parts = 0 WHERE audience = ? AND position = ?",
        (name, &store, position),
    )?;
    Ok(())
}

/// The name in the column `loss` of `circlestore__lost`, if the record is a migration's.
pub(super) fn name_in(loss: &str) -> Option<&'static str> {
    known(loss.strip_prefix(PREFIX)?)
}

/// A row of `circlestore__lost`, as it is hashed.
pub(super) fn hashed_record(row: &[Value]) -> Cow<'_, [Value]> {
    match row {
        [rest @ .., Value::Text(loss)] if name_in(loss).is_some() => {
            [rest, &[Loss::Malformed.name().into()]].concat().into()
        }
        _ => row.into(),
    }
}

/// A row of `circlestore_conflicts`, as it is hashed.
pub(super) fn hashed_conflict(row: &[Value]) -> Cow<'_, [Value]> {
    use Value::{Integer, Null, Text};
    match row {
        [
            origin @ ..,
            Text(error),
            Null,
            Null,
            content,
            Null,
            Integer(0),
        ] if known(error).is_some() => {
            let error = Loss::Malformed.name().into();
            [
                origin,
                &[error, Null, Null, content.clone(), Null, Integer(1)],
            ]
            .concat()
            .into()
        }
        _ => row.into(),
    }
}

fn known(name: &str) -> Option<&'static str> {
    let rules = SchemaRule::ALL.map(SchemaRule::name).into_iter();
    rules
        .chain([Loss::SchemaChanged.name(), Rejection::NeedsConsent.name()])
        .find(|it| *it == name)
}
