//! In formats 5 and 6, each reader converts a part that was made before a migration rewrote its tables.

use std::{borrow::Cow, collections::BTreeSet};

use circlestore_protocol::{Audience, StoreFormat};

use crate::{
    OpenedPart, Read, Result, RowChange, fold::Fold, key::Key,
    state::legacy::translation::Translator, value::Row,
};

impl Fold<'_> {
    /// The part with the values that its rows would have if it had come just before the rewrites that it has missed.
    pub(in crate::fold) fn translated<'p>(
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
}
