//! Converting an insert, which has all of its row.

use std::collections::BTreeSet;

use super::{ConvertedChange, Missed, Since, Step, Trail};
use crate::{
    Read, Result, RowChange, Value,
    schema::{ColumnId, TableId},
    value::Row,
};

impl Missed<'_> {
    /// The row is inserted even if a statement would have deleted it: a write must not apply and leave nothing.
    pub(super) fn convert_insert(
        &self,
        values: &[Value],
        expected: &Read,
    ) -> Result<ConvertedChange> {
        let table = self.table;
        let sent = Vec::from_iter(table.sent_columns(self.until));
        let mut given = self.catalog.blank_row(table, self.since.audience);
        (sent.iter().zip(values)).for_each(|(&id, value)| given[id] = value.clone());
        let written = sent.iter().zip(values).filter(|it| !it.1.is_null());
        let mut trail = Trail::of(self, written.map(|it| *it.0));
        self.check_written(trail.own.iter().copied())?;

        let (mut row, mut stale) = (given.clone(), BTreeSet::new());
        for step in &self.earlier_steps {
            // An earlier conversion has not written a derived value that equals its column's default.
            let derived =
                (step.lasting_outputs(table)).filter(|it| it.other_inputs().next().is_some());
            let derived = derived.map(|it| it.column);
            self.check_written(derived.filter(|&id| self.keeps(id) && !row[id].is_null()))?;
            stale = self.stale_after(step, &row, &stale);
        }
        for step in &self.steps {
            stale = self.stale_after(step, &row, &stale);
            let converted = self.run(step, &row)?;
            for output in step.lasting_outputs(table) {
                let id = output.column;
                trail.follow(self, output);
                // What is made from its author's values may happen to equal the column's default.
                let is_derived = output.other_inputs().any(|it| trail.own.contains(&it));
                if converted[id] != row[id] || is_derived && !row[id].is_null() {
                    self.check_made(step, id, &converted[id])?;
                }
            }
            row = converted;
        }
        if let Some(&id) = stale.intersection(&trail.own).next() {
            return Err(self.refusal(id));
        }
        let altered = sent.iter().copied();
        let altered = Vec::from_iter(altered.filter(|&id| row[id] != given[id] && self.keeps(id)));
        for &id in sent.iter().filter(|&&id| !trail.needs(self, id)) {
            row[id] = Value::Null;
        }
        if let Some((into, step)) = &self.copy {
            return self.follow_copy(&row, *into, step);
        }

        // What it says nothing of stays as it is in a row that it is merged into.
        let is_needed =
            |&id: &usize| altered.contains(&id) || !self.keeps(id) && !row[id].is_null();
        let count = (sent.iter().rposition(is_needed)).map_or(0, |last| last + 1);
        // A merge would overwrite columns that its author did not set, or apply a rule to converted values.
        let can_be_merged = |&id: &usize| {
            !self.has_a_rule(id)
                && sent.iter().take(values.len()).any(|it| *it == id)
                && (self.outputs()).all(|it| it.column != id || it.other_inputs().next().is_none())
        };
        // Nor would it compute again what that row has had from other columns. That is harmless only if the insert can
        // count as made after the migrations, with all of its values.
        let leaves_a_stale_value = (self.outputs().flat_map(|it| it.other_inputs()))
            .any(|id| !altered.is_empty() || !self.keeps(id));
        let must_be_new = leaves_a_stale_value || !altered.iter().all(can_be_merged);
        let expected = match table.merges_inserts && must_be_new {
            // No row has a NULL in its key, so it expects that there is none.
            true => vec![(table.version_column(), Value::Null)],
            false => expected.clone(),
        };
        let sent = sent.iter().take(count.max(values.len()));
        Ok(ConvertedChange {
            change: RowChange::Insert {
                table: table.id,
                values: sent.map(|&id| std::mem::take(&mut row[id])).collect(),
            },
            expected,
            taken: BTreeSet::new(),
        })
    }

    /// The columns that rest on a value which the other rows have got, and this one has not. Its author's values must
    /// not be among them. `row` and `stale` are those before the step.
    fn stale_after(
        &self,
        step: &Step<'_>,
        row: &Row,
        stale: &BTreeSet<ColumnId>,
    ) -> BTreeSet<ColumnId> {
        let is_stale = |id| stale.contains(&id) || self.others.spoiled.contains_key(&id);
        let made = (step.lasting_outputs(self.table))
            .filter(|it| self.lacks_a_backfill(it, row) || it.other_inputs().any(is_stale));
        made.map(|it| it.column)
            .chain(stale.iter().copied())
            .collect()
    }

    /// The values that a copy gives. A row may be larger than a conversion can hold, so long values that are copied
    /// as they are go around it.
    fn copied_values(&self, step: &Step<'_>, row: &Row) -> Result<Vec<Value>> {
        const LONG: usize = 1 << 10;
        let outputs = &step.conversion.outputs;
        let may_go_around =
            !self.since.is_a_verdict || self.catalog.schema().has_read_closely(step.position);
        let goes_around = |id: ColumnId| {
            let mut copies = outputs.iter().filter(|it| it.inputs.contains(&id));
            may_go_around
                && row[id].size() > LONG
                && copies.all(|it| it.only_fills && it.inputs.len() == 1)
        };
        let short = (0..row.len()).map(|id| {
            if goes_around(id) {
                Value::Null
            } else {
                row[id].clone()
            }
        });
        let mut values = self
            .catalog
            .convert(step.index, step.conversion, &short.collect())?
            .values;
        for (output, value) in outputs.iter().zip(&mut values) {
            if let Some(&id) = output.inputs.first().filter(|&&id| goes_around(id)) {
                value.clone_from(&row[id]);
            }
        }
        Ok(values)
    }

    /// Takes a row through the copy that gave its table another key, and on from there.
    fn follow_copy(&self, row: &Row, into: TableId, step: &Step<'_>) -> Result<ConvertedChange> {
        let (schema, audience) = (self.catalog.schema(), self.since.audience);
        // No conflict would keep a value that the copy leaves out. Only a key may be replaced.
        let is_left_out = |&id: &usize| !row[id].is_null() && !step.conversion.inputs.contains(&id);
        let sent = self.table.sent_columns(self.until);
        if let Some(id) = sent.filter(is_left_out).find(|&id| !self.table.is_key(id)) {
            return Err(self.refusal(id));
        }
        let copied = self.copied_values(step, row)?;
        let into = &schema[into];
        let mut row = self.catalog.blank_row(into, audience);
        for (output, value) in step.conversion.outputs.iter().zip(copied) {
            row[output.column] = value;
        }
        let lacks_a_key = into.primary_key.iter().any(|it| row[it.column].is_null());
        if lacks_a_key || into.audience_of(&row) != Some(audience) {
            return Err(self.refusal(self.table.version_column()));
        }
        let values = into.sent_columns(step.position);
        let insert = RowChange::Insert {
            table: into.id,
            values: values.map(|id| std::mem::take(&mut row[id])).collect(),
        };
        let since = Since {
            seen: schema.rewrites_through(step.position),
            first_seen: None,
            ..self.since
        };
        let no_row = (into.merges_inserts).then(|| (into.version_column(), Value::Null));
        let expected = Read::from_iter(no_row);
        (since.missed(into)?).convert(&insert, (&Read::new(), &expected), None)
    }
}
