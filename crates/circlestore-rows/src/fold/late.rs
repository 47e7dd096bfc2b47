//! Parts that were made before a migration rewrote their tables, and reach the log after it.

use std::{borrow::Cow, collections::BTreeSet};

use circlestore_protocol::{Audience, StoreFormat};

use super::{Fold, verdict};
use crate::{
    Loss, OpenedPart, Read, Result, RowChange,
    key::Key,
    schema::Rewrite,
    state::{conflicts::Conflict, translation::Translator},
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

    /// Whether [`Self::translated`] may give the part other values, or other tables.
    pub(super) fn may_translate(&self, part: &OpenedPart) -> bool {
        let (schema, seen) = (self.tables.catalog().schema(), part.terms.rewrites_seen);
        let has_side_effects = |table| {
            let mut effects = schema.side_effects_missed(table, (seen, self.position));
            effects.next().is_some()
        };
        self.missed_by(part).next().is_some()
            || (seen as usize) < schema.rewrites().len()
                && part
                    .changes
                    .iter()
                    .map(RowChange::table)
                    .any(has_side_effects)
    }

    /// The part with the values that its rows would have if it had come just before those.
    pub(super) fn translated<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
    ) -> Result<Cow<'p, OpenedPart>> {
        let (schema, mut translated) = (self.tables.catalog().schema(), Cow::Borrowed(part));
        if schema.rewrites().len() <= part.terms.rewrites_seen as usize {
            return Ok(translated);
        }
        let translator = Translator {
            tables: self.tables,
            audience,
            seen: part.terms.rewrites_seen,
            position: self.position,
            format: self.tables.format_at(self.position)?,
        };
        let tables: BTreeSet<_> = part.changes.iter().map(RowChange::table).collect();
        let concerned: Vec<_> = tables
            .into_iter()
            .filter(|it| translator.concerns(*it))
            .collect();
        let changes = part.changes_and_reads().enumerate();
        for (index, (change, read)) in changes.filter(|(_, it)| concerned.contains(&it.0.table())) {
            let table = &schema[change.table()];
            let stored = self.row_met_by(audience, change, part.terms.strict)?;
            let is_read = part.terms.strict && !matches!(change, RowChange::Insert { .. });
            if let Some(change) = translator.translate(change, read, stored.as_ref())? {
                translated.to_mut().changes[index] = change;
            }
            if let Some(stored) =
                stored.filter(|_| is_read && translator.format >= StoreFormat::SIX)
            {
                let reads = &mut translated.to_mut().terms.reads;
                reads.resize(reads.len().max(index + 1), Read::new());
                reads[index] = translator.translate_read(table, read, &stored)?;
            }
        }
        Ok(translated)
    }

    /// The stored row that has a change's key, if its values matter to the change.
    fn row_met_by(
        &self,
        audience: Audience,
        change: &RowChange,
        strict: bool,
    ) -> Result<Option<Row>> {
        let table = &self.tables.catalog().schema()[change.table()];
        let (columns, values): (Vec<_>, _) = match change {
            _ if !table.can_hold(audience) || table.since > self.position => return Ok(None),
            RowChange::Insert { values, .. } if table.merges_inserts => {
                (table.sent_columns(self.position).collect(), values)
            }
            RowChange::Update { key, .. } => (table.sent_key().collect(), key),
            RowChange::Delete { key, .. } if strict => (table.sent_key().collect(), key),
            RowChange::Insert { .. } | RowChange::Delete { .. } => return Ok(None),
        };
        let mut like = self.tables.catalog().blank_row(table, audience);
        (columns.into_iter().zip(values)).for_each(|(id, value)| like[id] = value.clone());
        self.note_row(&Key::primary(table, &like));
        self.make_way()?;
        self.tables.row(table, &like)
    }

    /// A part that has failed with `loss` as its conflicts are to keep it, and the name that they get.
    /// That is `SchemaChanged` if its values are still those of the older schema, so that nobody
    /// restores them as if they were not.
    pub(super) fn as_kept<'p>(
        &self,
        audience: Audience,
        part: &'p OpenedPart,
        loss: Loss,
    ) -> Result<(Cow<'p, OpenedPart>, Loss)> {
        Ok(match verdict(self.translated(audience, part))? {
            Ok(translated) => (translated, loss),
            Err(_) if self.tables.format_at(self.position)? >= StoreFormat::SIX => {
                (Cow::Borrowed(part), Loss::SchemaChanged)
            }
            Err(_) => (Cow::Borrowed(part), loss),
        })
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
