//! Parts that were made before a migration rewrote their tables, and reach the log after it.

use std::borrow::Cow;

use circlestore_protocol::Audience;

use super::Fold;
use crate::{
    Loss, OpenedPart, Result, RowChange, key::Key, schema::Rewrite, state::conflicts::Conflict,
    value::Row,
};

impl<'a> Fold<'a> {
    /// The rewrites that the part's author had not seen.
    pub(super) fn missed_by(
        &self,
        part: &OpenedPart,
    ) -> impl Iterator<Item = &'a Rewrite> + use<'a> {
        let schema = &self.tables.catalog().schema();
        let has_changes = !part.changes.is_empty() || !part.terms.purpose.restored().is_empty();
        let missed = schema.rewrites_missed(part.terms.rewrites_seen, self.position);
        missed.map(|(_, it)| it).take_while(move |_| has_changes)
    }

    /// The part with the values that its rows would have if it had come just before those.
    pub(super) fn translated<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
    ) -> Result<Cow<'p, OpenedPart>> {
        let missed = self.missed_by(part).filter(|it| it.conversion.is_some());
        let converted: Vec<_> = missed.map(|it| it.table).collect();
        let (mut translated, since) = (
            Cow::Borrowed(part),
            (part.terms.rewrites_seen, self.position),
        );
        let changes = part.changes.iter().enumerate();
        for (index, change) in changes.filter(|(_, it)| converted.contains(&it.table())) {
            let stored = self.row_updated_by(audience, change)?;
            if let Some(change) = self
                .tables
                .catalog()
                .translate(audience, change, since, stored)?
            {
                translated.to_mut().changes[index] = change;
            }
        }
        Ok(translated)
    }

    fn row_updated_by(&self, audience: Audience, change: &RowChange) -> Result<Option<Row>> {
        let table = &self.tables.catalog().schema()[change.table()];
        let (RowChange::Update { key, .. }, true) = (change, table.can_hold(audience)) else {
            return Ok(None);
        };
        let mut like = self.tables.catalog().blank_row(table, audience);
        (table.sent_key().zip(key)).for_each(|(id, value)| like[id] = value.clone());
        self.note_row(&Key::primary(table, &like));
        self.make_way()?;
        self.tables.row(table, &like)
    }

    /// The conflicts that keep a circle's part of a spanning write, if it fails and yet may not lose.
    ///
    /// A guard keeps such a write from passing a migration that its device has not read. This is for one
    /// that has no such guard, as in format 5, or whose relay has ignored it. Outsiders could not learn
    /// of a loss. So the write applies, and the part is set aside as its rows would have been if it
    /// had come just before the migration.
    pub(super) fn spare(
        &self,
        audience: Audience,
        part: &OpenedPart,
        loss: Loss,
    ) -> Option<Vec<Conflict>> {
        let schema = &self.tables.catalog().schema();
        let is_overtaken = self
            .missed_by(part)
            .any(|it| schema[it.table].audience.is_some());
        let keep =
            |(change, read)| Conflict::of_change(schema, self.position, change, read, loss.name());
        // What a restore would have brought back is still in the conflicts.
        let is_kept = |_: &_| part.terms.purpose.restored().is_empty();
        (self.orphan_rule && audience != Audience::Store && is_overtaken)
            .then(|| part.changes_and_reads().filter(is_kept).map(keep).collect())
    }
}
