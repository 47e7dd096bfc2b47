//! Converting an update, which has only some of its row.
//!
//! Each migration is run on the row with and without it. The new update sets its author's columns, and those that then
//! differ. Where a migration computes one column from another, that outcome rests on values which she did not set. So
//! the update expects all the columns concerned to be as they would be without it. And its device must know that the
//! migration read those very values. The present row cannot show that, since one may have been changed back.

use std::collections::BTreeSet;

use circlestore_protocol::Position;

use super::{ConvertedChange, Missed, Step, Trail};
use crate::{
    Error, Read, Result, RowChange, Value,
    part::{brief, value_read},
    schema::{ColumnId, Output},
    value::Row,
};

/// The row on which an update was last shown, under the schema that it was made for.
#[derive(Clone, Copy)]
pub(crate) struct SeenRow<'a> {
    pub(crate) without: &'a Row,
    pub(crate) with: &'a Row,
    /// The migration that met just this row, if the device has read the log up to one.
    pub(crate) met_by: Option<Position>,
}

/// An update on its way through the steps.
struct Update<'a> {
    missed: &'a Missed<'a>,
    read: &'a Read,
    seen: Option<SeenRow<'a>>,
    /// Without a row that was seen, only the key and the columns that it sets mean anything here.
    with: Row,
    without: Option<Row>,
    set: BTreeSet<ColumnId>,
    expected: BTreeSet<ColumnId>,
    /// The columns that it does not set, and whose values it has taken from the row that was seen.
    taken: BTreeSet<ColumnId>,
    trail: Trail,
}

impl Missed<'_> {
    pub(super) fn convert_update(
        &self,
        (key, values): (&[Value], &[(ColumnId, Value)]),
        (read, expected): (&Read, &Read),
        seen: Option<SeenRow<'_>>,
    ) -> Result<ConvertedChange> {
        let table = self.table;
        let written = || values.iter().map(|it| it.0);
        self.check_written(written())?;
        if let Some(id) = written().find(|id| self.others.steering.contains_key(id)) {
            return Err(self.refusal(id));
        }
        let mut with = match seen {
            Some(seen) => self.widened(seen.with),
            None => {
                let mut row = self.catalog.blank_row(table, self.since.audience);
                (table.sent_key().zip(key)).for_each(|(id, value)| row[id] = value.clone());
                (values.iter()).for_each(|(id, value)| row[*id] = value.clone());
                row
            }
        };
        // It was shown with NULL for a reference whose parent was missing then, and that may yet come back.
        let plain = values.iter().filter(|it| !self.has_a_rule(it.0));
        plain.for_each(|(id, value)| with[*id] = value.clone());
        let mut update = Update {
            missed: self,
            read,
            seen,
            with,
            without: seen.map(|it| self.widened(it.without)),
            set: written().collect(),
            expected: expected.iter().map(|it| it.0).collect(),
            taken: BTreeSet::new(),
            trail: Trail::of(self, written()),
        };
        self.steps.iter().try_for_each(|it| update.take(it))?;
        // Such a column may have come by its value in a way that the steps do not show.
        let mut used = update.set.union(&update.expected);
        if let Some(&id) = used.find(|&&id| self.is_spoiled(id)) {
            return Err(self.refusal(id));
        }

        // A value with a rule is sent as it was written, and not as it was merged.
        with = update.with;
        let ruled = values.iter().filter(|it| self.has_a_rule(it.0));
        ruled.for_each(|(id, value)| with[*id] = value.clone());
        let sent = (update.set.into_iter()).filter(|&id| update.trail.needs(self, id));
        let expected = match &update.without {
            Some(without) => (update.expected.into_iter())
                .filter(|&id| self.keeps(id))
                .map(|id| (id, brief(&without[id]).into_owned()))
                .collect(),
            None => expected.clone(),
        };
        Ok(ConvertedChange {
            change: RowChange::Update {
                table: table.id,
                key: key.to_vec(),
                values: sent.map(|id| (id, std::mem::take(&mut with[id]))).collect(),
            },
            expected,
            taken: update.taken,
        })
    }
}

impl Update<'_> {
    fn take(&mut self, step: &Step<'_>) -> Result<()> {
        let missed = self.missed;
        let with = missed.run(step, &self.with)?;
        let without = self.without.as_ref().map(|it| missed.run(step, it));
        let without = without.transpose()?;

        let mut derived = Vec::new();
        for output in step.lasting_outputs(missed.table) {
            let id = output.column;
            if self.set.contains(&id) || !output.inputs.is_disjoint(&self.set) {
                let differs = without.as_ref().is_none_or(|it| it[id] != with[id]);
                self.check(step, output, &with[id], differs)?;
                self.expect_inputs(step, output)?;
                if with[id] != self.with[id] {
                    missed.check_made(step, id, &with[id])?;
                }
                let takes_over = self.trail.follow(missed, output);
                derived.extend((differs || takes_over).then_some(id));
            }
        }
        let mut computed = step.conversion.outputs.iter().map(|it| it.column);
        let is_unknown = |id: &ColumnId| without.is_none() && self.expected.contains(id);
        if let Some(id) = computed.find(is_unknown) {
            return Err(missed.refusal(id));
        }
        self.refuse_masked_inputs(step, &with)?;
        self.refuse_overwritten_values(step, &with, without.as_ref())?;
        self.set.extend(derived);
        (self.with, self.without) = (with, without);
        Ok(())
    }

    /// Refuses a value that the step combines with others and then drops or overwrites, if it makes no difference to the
    /// `converted` row. Another late write could change those others, and this value would then be missing with no trace.
    fn refuse_masked_inputs(&self, step: &Step<'_>, converted: &Row) -> Result<()> {
        let (missed, Some(without)) = (self.missed, &self.without) else {
            return Ok(());
        };
        let outputs = || step.lasting_outputs(missed.table);
        let is_anothers = |id: &ColumnId| !self.set.contains(id) && !missed.table.is_key(*id);
        for &id in self.set.iter().filter(|&&id| without[id] != self.with[id]) {
            let is_combined =
                outputs().any(|it| it.inputs.contains(&id) && it.inputs.iter().any(is_anothers));
            if is_combined && (!missed.keeps(id) || outputs().any(|it| it.column == id)) {
                let mut unwritten = self.with.clone();
                unwritten[id] = without[id].clone();
                let unwritten = missed.run(step, &unwritten)?;
                if outputs().all(|it| unwritten[it.column] == converted[it.column]) {
                    return Err(missed.refusal(id));
                }
            }
        }
        Ok(())
    }

    /// Refuses a value that the step replaces in this row whatever it is, as `SET note = 'see chart' WHERE id = 7` does. That is
    /// taken to be so if the row's former value and an unrelated one would both end the same.
    fn refuse_overwritten_values(
        &self,
        step: &Step<'_>,
        with: &Row,
        without: Option<&Row>,
    ) -> Result<()> {
        let missed = self.missed;
        let is_replaced = |&&id: &&ColumnId| {
            !missed.since.is_a_verdict
                && missed.keeps(id)
                && with[id] != self.with[id]
                && without.is_none_or(|it| it[id] == with[id])
        };
        for &id in self.set.iter().filter(is_replaced) {
            let mut other = self.with.clone();
            other[id] = match &other[id] {
                Value::Null => continue,
                Value::Integer(it) => Value::Integer(it.wrapping_add(1_000_003)),
                Value::Real(it) => Value::Real(it + 1_000_003.0),
                Value::Text(it) => format!("x{it}x").into(),
                Value::Blob(it) => [b"x", &it[..], b"x"].concat().into(),
            };
            let ends_the_same = |row: Row| {
                step.lasting_outputs(missed.table)
                    .all(|it| row[it.column] == with[it.column])
            };
            match missed.run(step, &other).map(ends_the_same) {
                Ok(true) => return Err(missed.refusal(id)),
                Ok(false) | Err(Error::Rule(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Refuses an output that the update cannot carry, where it would get this `value`.
    fn check(&self, step: &Step<'_>, output: &Output, value: &Value, differs: bool) -> Result<()> {
        let (missed, id) = (self.missed, output.column);
        let is_sound = if missed.lacks_a_backfill(output, &self.with) {
            false
        } else if !self.set.contains(&id) {
            let takes_over = output
                .other_inputs()
                .any(|it| self.set.contains(&it) && !missed.keeps(it));
            !(differs || takes_over)
                || !missed.has_a_rule(id) && !missed.table.columns[id].immutable
        } else if missed.has_a_rule(id) {
            // An amount that was added, or a version that was read, cannot be converted.
            output.only_fills && *value == self.with[id] && !self.adds_to_a_filling(step, id)?
        } else {
            // Otherwise the write would apply, and leave nothing of this value.
            let mut outputs = step.lasting_outputs(missed.table);
            *value == self.with[id]
                || !output.inputs.is_disjoint(&self.set)
                || outputs.any(|it| it.inputs.contains(&id))
        };
        is_sound.then_some(()).ok_or_else(|| missed.refusal(id))
    }

    /// Notes what an output rests on, beyond the values that the update sets.
    fn expect_inputs(&mut self, step: &Step<'_>, output: &Output) -> Result<()> {
        let missed = self.missed;
        let changeable = output.inputs.iter().copied();
        let inputs = Vec::from_iter(changeable.filter(|&id| !missed.table.is_key(id)));
        // What a rule makes of a value depends on what the column holds.
        let is_given = |id: &ColumnId| {
            self.set.contains(id) && (*id == output.column || !missed.has_a_rule(*id))
        };
        let taken = Vec::from_iter(inputs.iter().copied().filter(|id| !is_given(id)));
        if taken.is_empty() && self.set.contains(&output.column) {
            // Another's edit of an expected column has come here with it, and must not be overwritten unseen.
            if inputs.iter().any(|id| self.expected.contains(id)) {
                self.expected.insert(output.column);
            }
            return Ok(());
        }
        let is_a_lost_amount =
            |&id: &ColumnId| missed.has_a_rule(id) && !missed.keeps(id) && self.set.contains(&id);
        let were_read_as_seen = self.seen.and_then(|it| it.met_by) == Some(step.position);
        if self.without.is_none()
            || taken.iter().any(is_a_lost_amount)
            || !(taken.is_empty() || were_read_as_seen)
        {
            return Err(missed.refusal(output.column));
        }
        self.taken.extend(taken);
        self.expected
            .extend(inputs.into_iter().chain([output.column]));
        Ok(())
    }

    /// Whether it adds to a column in which its author read NULL, and the step puts something other than zero there.
    fn adds_to_a_filling(&self, step: &Step<'_>, id: ColumnId) -> Result<bool> {
        let is_an_amount = self.missed.table.columns[id].merge.is_kept_as_amount();
        if !is_an_amount || value_read(self.read, id).is_some_and(|it| !it.is_null()) {
            return Ok(false);
        }
        let mut row = self.with.clone();
        row[id] = Value::Null;
        let filled = self.missed.run(step, &row)?;
        Ok(![Value::Null, Value::Integer(0), Value::Real(0.0)].contains(&filled[id]))
    }
}
