//! Taking conflicts away once somebody has restored or dismissed them.
//!
//! All that one write left in one audience goes together, content and all. A note of that is kept
//! only for as long as a delta checkpoint may have to pass it on, and is no part of the digest.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use super::{
    deleted_parents::take_list,
    digest::Sum,
    sql,
    tables::{Tables, read_row},
};
use crate::{Result, value::Row};

impl Tables<'_> {
    pub(crate) fn has_conflicts_at(&self, audience: Audience, position: Position) -> Result<bool> {
        let select = "SELECT 1 FROM circlestore_conflicts WHERE audience = +? AND position = +?";
        Ok(self
            .connection()
            .prepare_cached(select)?
            .exists((audience.to_string(), sql(position)))?)
    }

    /// Deletes the conflicts of the write at `position`, and returns their rows.
    pub(crate) fn take_conflicts(
        &self,
        audience: Audience,
        position: Position,
    ) -> Result<Vec<Row>> {
        let delete =
            "DELETE FROM circlestore_conflicts WHERE audience = +? AND position = +? RETURNING *";
        let mut delete = self.connection().prepare_cached(delete)?;
        delete
            .query_and_then((audience.to_string(), sql(position)), read_row)?
            .map(|row| take_list(self.connection(), row?))
            .collect()
    }

    /// The same for those with these ordinals. Only a tentative write leaves the others where they are.
    pub(crate) fn take_some_conflicts(
        &self,
        audience: Audience,
        position: Position,
        ordinals: &BTreeSet<u32>,
    ) -> Result<Vec<Row>> {
        let delete = "DELETE FROM circlestore_conflicts WHERE audience = +? AND position = +? AND ordinal = +? RETURNING *";
        let (mut delete, mut taken) = (self.connection().prepare_cached(delete)?, Vec::new());
        for ordinal in ordinals {
            for row in
                delete.query_and_then((audience.to_string(), sql(position), ordinal), read_row)?
            {
                taken.push(take_list(self.connection(), row?)?);
            }
        }
        Ok(taken)
    }

    /// Deletes all the conflicts at `position` for good. False if there were none.
    pub(crate) fn resolve(
        &self,
        audience: Audience,
        position: Position,
        digest: &mut Sum,
    ) -> Result<bool> {
        let taken = self.take_conflicts(audience, position)?;
        taken.iter().for_each(|row| digest.remove_conflict(row));
        Ok(!taken.is_empty())
    }

    /// Notes for delta checkpoints that the write at `by` resolved the conflicts at `position`, if
    /// the audience is tracked.
    pub(crate) fn note_resolved(
        &self,
        audience: Audience,
        by: Position,
        position: Position,
    ) -> Result<()> {
        let insert = "INSERT INTO circlestore__resolved SELECT audience, ?2, ?3 FROM circlestore__tracked WHERE audience = ?1";
        self.connection().prepare_cached(insert)?.execute((
            audience.to_string(),
            sql(by),
            sql(position),
        ))?;
        Ok(())
    }
}
