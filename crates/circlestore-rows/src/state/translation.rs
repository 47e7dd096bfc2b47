//! Converting a change that was made before a migration, as if it had come just before that.
//!
//! Only the statements that work on each row by itself are repeated. A row is never deleted here,
//! even if the migration would have deleted it: a write must not apply and leave nothing.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};

use super::catalog::Catalog;
use crate::{
    Loss, Result, RowChange, Value,
    schema::{ColumnId, Conversion, Table},
    value::Row,
};

/// A conversion that a change has missed.
struct Missed<'a> {
    /// The index of its rewrite.
    index: usize,
    position: Position,
    conversion: &'a Conversion,
}

impl Catalog {
    /// The change as it is to be folded at `position`, if its author had `seen` so many rewrites.
    /// `None` means that it needs no conversion. `stored` is the row that an update changes.
    ///
    /// A change that has the wrong shape is left for the fold to refuse.
    pub(crate) fn translate(
        &self,
        audience: Audience,
        change: &RowChange,
        (seen, position): (u32, Position),
        stored: Option<Row>,
    ) -> Result<Option<RowChange>> {
        let rewrites = self.schema().rewrites_missed(seen, position);
        let missed = rewrites.filter(|(_, it)| it.table == change.table());
        let missed: Vec<_> = missed
            .filter_map(|(index, it)| {
                Some(Missed {
                    index,
                    position: it.position,
                    conversion: it.conversion.as_ref()?,
                })
            })
            .collect();
        let table = self.schema().table(change.table());
        let Some(table) = table.filter(|it| !missed.is_empty() && !it.past.is_dropped_at(position))
        else {
            return Ok(None);
        };
        let translation = Translation {
            catalog: self,
            table,
            position,
            missed,
        };
        let blank = self.blank_row(table, audience);
        match change {
            RowChange::Insert { values, .. } => translation.insert(blank, values),
            RowChange::Update { key, values, .. } => {
                let mut row = stored.unwrap_or(blank);
                (table.sent_key().zip(key)).for_each(|(id, value)| row[id] = value.clone());
                let values = translation.update(row, values)?;
                Ok(values.map(|values| RowChange::Update {
                    table: table.id,
                    key: key.clone(),
                    values,
                }))
            }
            RowChange::Delete { .. } => Ok(None),
        }
    }
}

struct Translation<'a> {
    catalog: &'a Catalog,
    table: &'a Table,
    position: Position,
    missed: Vec<Missed<'a>>,
}

impl Translation<'_> {
    fn insert(&self, mut row: Row, values: &[Value]) -> Result<Option<RowChange>> {
        let sent: Vec<_> = self.table.sent_columns(self.position).collect();
        let Some(omitted) = sent.get(values.len()..) else {
            return Ok(None);
        };
        (sent.iter().zip(values)).for_each(|(&id, value)| row[id] = value.clone());
        // A dropped column's value is no loss if it has gone into another, or was never written.
        let mut used: BTreeSet<_> = omitted.iter().copied().collect();
        let mut count = values.len();
        for missed in &self.missed {
            let converted = self
                .catalog
                .convert(missed.index, missed.conversion, &row)?;
            for (output, value) in missed.conversion.outputs.iter().zip(converted.values) {
                row[output.column] = value;
                used.extend(output.other_inputs());
                count = count.max(sent.partition_point(|&id| id <= output.column));
            }
        }
        // It still says nothing of later columns, which matters if it is merged into a row.
        let value = |id: ColumnId| match used.contains(&id) && !self.keeps(id) {
            true => Value::Null,
            false => std::mem::take(&mut row[id]),
        };
        Ok(Some(RowChange::Insert {
            table: self.table.id,
            values: sent.into_iter().take(count).map(value).collect(),
        }))
    }

    /// `row` is as it is stored, and so has been converted already.
    fn update(
        &self,
        mut row: Row,
        values: &[(ColumnId, Value)],
    ) -> Result<Option<Vec<(ColumnId, Value)>>> {
        let is_known = |id: ColumnId| {
            self.table
                .columns
                .get(id)
                .is_some_and(|it| it.since <= self.position)
        };
        if !values.iter().all(|(id, _)| is_known(*id)) {
            return Ok(None);
        }
        let (mut written, mut used) = (BTreeSet::new(), BTreeSet::<ColumnId>::new());
        for (id, value) in values {
            row[*id] = value.clone();
            written.insert(*id);
        }
        for (index, missed) in self.missed.iter().enumerate() {
            let mut outputs = self.missed[index..]
                .iter()
                .flat_map(|it| &it.conversion.outputs);
            let converted: BTreeSet<_> = outputs.by_ref().map(|it| it.column).collect();
            // The stored row still has the value that the conversion would have read.
            let is_at_hand =
                |id: &ColumnId| written.contains(id) || self.keeps(*id) && !converted.contains(id);
            let mut affected = Vec::new();
            for (place, output) in missed.conversion.outputs.iter().enumerate() {
                let (id, column) = (output.column, &self.table.columns[output.column]);
                let mut changed = output.inputs.intersection(&written).peekable();
                // Either its new value is converted, or it is made from other columns' new values.
                let is_converted = written.contains(&id) && output.inputs.contains(&id);
                let is_derived = !written.contains(&id) && !output.inputs.contains(&id);
                if !is_converted && (!is_derived || changed.peek().is_none()) {
                    continue;
                }
                // An amount that was added, or a version that was read, cannot be converted.
                let is_plain = column.merge.name().is_none()
                    || is_converted && (output.only_fills || !self.keeps(id));
                if output.inputs.iter().all(is_at_hand) && is_plain && !column.immutable {
                    affected.push((place, output));
                } else if is_converted || changed.any(|&id| !self.table.keeps(id, missed.position))
                {
                    return Err(Loss::SchemaChanged.because(format!(
                        "a migration has converted {}.{} since this write was made",
                        self.table.name_at(self.position),
                        column.name_at(self.position)
                    )));
                }
            }
            if affected.is_empty() {
                continue;
            }
            let needed: BTreeSet<_> = affected.iter().flat_map(|(_, it)| &it.inputs).collect();
            let given = |(id, value): (ColumnId, &Value)| match needed.contains(&id) {
                true => value.clone(),
                false => Value::Null,
            };
            let given = row.iter().enumerate().map(given).collect();
            let mut new = self
                .catalog
                .convert(missed.index, missed.conversion, &given)?;
            for (place, output) in affected {
                row[output.column] = std::mem::take(&mut new.values[place]);
                written.insert(output.column);
                used.extend(output.other_inputs());
            }
        }
        written.retain(|id| self.keeps(*id) || !used.contains(id));
        let values = written
            .into_iter()
            .map(|id| (id, std::mem::take(&mut row[id])));
        Ok(Some(values.collect()))
    }

    fn keeps(&self, id: ColumnId) -> bool {
        self.table.keeps(id, self.position)
    }
}
