//! Taking a change through the migrations that have come since it was made.
//!
//! The statements that work on each row by itself are run again on the change's row. Any other statement cannot be, so
//! a change is refused if such a statement may have given its columns another meaning or another place.
//!
//! A device does this to its own [late writes](crate::capture::late_writes), and to the conflicts that it restores.
//! Readers do it only to the rows that a restore names. So that much is part of a verdict, and the rest can be mended
//! without a new format.

mod updates;
mod whole_rows;

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use super::{catalog::Catalog, tables::Tables};
use crate::{
    Error, Loss, Read, Result, RowChange, Value,
    schema::{Assignment, ColumnId, Conversion, OnDelete, Output, SideEffectKind, Table, TableId},
    value::Row,
};

pub(crate) use updates::SeenRow;

/// The migrations to take a change through.
#[derive(Clone, Copy)]
pub(crate) struct Since<'a> {
    pub(crate) tables: Tables<'a>,
    pub(crate) audience: Audience,
    /// How many rewrites its values are for.
    pub(crate) seen: u32,
    /// How many its author had seen, if it has been converted before. A migration can complete what an earlier one began,
    /// as by dropping the original of a copy that lacks the change.
    pub(crate) first_seen: Option<u32>,
    /// Where it is to be folded.
    pub(crate) now: Position,
    /// Whether every reader must come to the same result. Devices may differ in what they have recorded of the side
    /// effects of a migration from before format 7, so those are then left out.
    pub(crate) is_a_verdict: bool,
}

/// What those migrations have done to one table.
pub(crate) struct Missed<'a> {
    since: Since<'a>,
    catalog: &'a Catalog,
    table: &'a Table,
    /// `now`, or the last position before the table's rows were copied to one with another key.
    until: Position,
    steps: Vec<Step<'a>>,
    /// Those that the change has been taken through before.
    earlier_steps: Vec<Step<'a>>,
    copy: Option<(TableId, Step<'a>)>,
    others: OtherStatements,
}

/// One migration's statements that work on each row by itself.
struct Step<'a> {
    /// What the catalog knows its converter by.
    index: usize,
    position: Position,
    conversion: &'a Conversion,
}

/// Columns, each with the last migration that has done something to it.
type Touched = BTreeMap<ColumnId, Position>;

/// What the statements that cannot be run on one row have done.
#[derive(Default)]
struct OtherStatements {
    /// `None` if they have not looked at the table at all.
    read: Option<Touched>,
    /// Of those, the columns that have since given way to what was made from them.
    moved: Touched,
    /// The columns whose values may now mean something else.
    spoiled: Touched,
    /// The columns according to which they have replaced other values of the same rows.
    steering: Touched,
    /// The columns whose NULLs they have filled.
    filled: Touched,
    has_deleted: bool,
    /// Whether they have copied its values to another table, which is still there.
    has_copied_out: bool,
    /// The columns whose values they have taken there, or to other columns of their own table.
    copied: BTreeSet<ColumnId>,
    /// Whether a key may now find another row, or only the original of a copy that apps use in its place.
    has_replaced_rows: bool,
}

/// A change under the present schema.
pub(crate) struct ConvertedChange {
    pub(crate) change: RowChange,
    /// The values that its row must still have.
    pub(crate) expected: Read,
    /// The columns whose values it has taken from the row on which it was shown.
    pub(crate) taken: BTreeSet<ColumnId>,
}

impl<'a> Tables<'a> {
    /// What the migrations after `as_of` and up to `now` have done to a table.
    pub(crate) fn missed_since(
        self,
        audience: Audience,
        as_of: Position,
        now: Position,
        table: &'a Table,
    ) -> Result<Missed<'a>> {
        let since = Since {
            tables: self,
            audience,
            seen: self.catalog().schema().rewrites_through(as_of),
            first_seen: None,
            now,
            is_a_verdict: now != crate::schema::LATEST,
        };
        since.missed(table)
    }
}

impl<'a> Since<'a> {
    pub(crate) fn missed(self, table: &'a Table) -> Result<Missed<'a>> {
        let catalog = self.tables.catalog();
        let schema = catalog.schema();
        let (mut effects, mut copy) = (Vec::new(), None);
        let first_seen = self.first_seen.unwrap_or(self.seen);
        for (index, effect) in schema.side_effects_missed(table.id, (first_seen, self.now)) {
            let position = effect.position;
            if self.is_a_verdict && !self.tables.rules_at(position)?.writers_convert_late_writes {
                continue;
            }
            match &effect.kind {
                SideEffectKind::Copied { into, conversion } => {
                    let step = Step {
                        index: schema.rewrites().len() + index,
                        position,
                        conversion,
                    };
                    copy = Some((*into, step));
                }
                SideEffectKind::Read(_) | SideEffectKind::ReadIndirectly(_)
                    if schema.has_read_closely(position) => {}
                kind => effects.push((position, kind)),
            }
        }
        let rewrites = schema.rewrites_missed(first_seen, self.now);
        let steps = (rewrites.filter(|(_, it)| it.table == table.id)).filter_map(|(index, it)| {
            Some(Step {
                index,
                position: it.position,
                conversion: it.conversion.as_ref()?,
            })
        });
        let (earlier_steps, steps) = steps.partition(|it| it.index < self.seen as usize);
        let mut missed = Missed {
            since: self,
            catalog,
            table,
            until: (copy.as_ref()).map_or(self.now, |(_, it)| Position(it.position.0 - 1)),
            steps,
            earlier_steps,
            copy,
            others: OtherStatements::default(),
        };
        missed.others = missed.judge(&effects, schema.seen_through(first_seen));
        Ok(missed)
    }
}

impl Missed<'_> {
    /// Whether every change to the table stays as it is.
    pub(crate) fn is_nothing(&self) -> bool {
        let others = &self.others;
        self.steps.is_empty()
            && self.earlier_steps.is_empty()
            && self.copy.is_none()
            && others.read.is_none()
            && others.spoiled.is_empty()
            && others.filled.is_empty()
            && !others.has_deleted
            && !others.has_replaced_rows
    }

    /// Whether migrations have both copied rows to another table and deleted some, as when they archive them.
    pub(crate) fn may_have_moved_rows(&self) -> bool {
        self.others.has_copied_out && self.others.has_deleted
    }

    /// Whether a migration has copied what this change alters, by a statement that is not run again.
    pub(crate) fn has_copied_without(&self, change: &RowChange) -> bool {
        let OtherStatements {
            copied,
            has_copied_out,
            ..
        } = &self.others;
        match change {
            RowChange::Update { values, .. } => values.iter().any(|it| copied.contains(&it.0)),
            RowChange::Insert { values, .. } => {
                let mut values = self.table.sent_columns(self.until).zip(values);
                *has_copied_out || values.any(|(id, it)| copied.contains(&id) && !it.is_null())
            }
            RowChange::Delete { .. } => *has_copied_out,
        }
    }

    /// The columns of a converted row to which a statement that is not run again may have given a value.
    pub(crate) fn passed_over<'r>(&'r self, row: &'r Row) -> impl Iterator<Item = ColumnId> + 'r {
        let defaults = self.catalog.defaults(self.table.id);
        let assigned = self
            .others
            .filled
            .keys()
            .chain(self.others.spoiled.keys())
            .copied();
        assigned.filter(move |&id| self.keeps(id) && (row[id].is_null() || row[id] == defaults[id]))
    }

    /// Whether a migration has made other values out of this column's.
    pub(crate) fn has_drawn_on(&self, id: ColumnId) -> bool {
        let mut copy = self.copy.iter().map(|(_, step)| step.conversion);
        (self.outputs()).any(|it| it.other_inputs().any(|it| it == id))
            || copy.any(|it| it.inputs.contains(&id))
            || self.is_read(id)
    }

    /// Fails as `SchemaChanged` if the outcome would be a guess. `read` is what its author read, and `expected` what an
    /// earlier conversion has made it expect.
    pub(crate) fn convert(
        &self,
        change: &RowChange,
        (read, expected): (&Read, &Read),
        seen: Option<SeenRow<'_>>,
    ) -> Result<ConvertedChange> {
        let is_copied = self.copy.is_some() && !matches!(change, RowChange::Insert { .. });
        if self.others.has_replaced_rows || is_copied {
            return Err(Loss::SchemaChanged.because(format!(
                "a migration has taken the rows of {} elsewhere",
                self.table.name_at(self.until)
            )));
        }
        let as_it_is = || ConvertedChange {
            change: change.clone(),
            expected: Read::new(),
            taken: BTreeSet::new(),
        };
        match change {
            // No statement has read it, so it was meant to go. Readers keep the change as a conflict.
            _ if self.table.past.is_dropped_at(self.until) => Ok(as_it_is()),
            RowChange::Insert { values, .. } => self.convert_insert(values, expected),
            RowChange::Update { key, values, .. } => {
                self.convert_update((key, values), (read, expected), seen)
            }
            RowChange::Delete { .. } => Ok(as_it_is()),
        }
    }

    /// `then` is the last migration that the change's author is known to have seen.
    fn judge(&self, effects: &[(Position, &SideEffectKind)], then: Position) -> OtherStatements {
        let mut others = OtherStatements::default();
        let (mut has_gained_rows, mut is_displaced) = (false, false);
        for &(position, effect) in effects {
            let touched = |&id: &ColumnId| (id, position);
            match effect {
                SideEffectKind::Read(columns)
                | SideEffectKind::ReadIndirectly(columns)
                | SideEffectKind::DrawnOn(columns) => others
                    .read
                    .get_or_insert_default()
                    .extend(columns.iter().map(touched)),
                SideEffectKind::Assigned(Assignment::Fill, columns) => {
                    others.filled.extend(columns.iter().map(touched))
                }
                SideEffectKind::Assigned(_, columns)
                | SideEffectKind::Converted(columns)
                | SideEffectKind::Overwritten(columns) => {
                    others.spoiled.extend(columns.iter().map(touched))
                }
                SideEffectKind::KeyAssigned | SideEffectKind::Refilled => {
                    others.has_replaced_rows = true
                }
                SideEffectKind::Emptied | SideEffectKind::Sifted => others.has_deleted = true,
                SideEffectKind::Filled => has_gained_rows = true,
                SideEffectKind::Displaced | SideEffectKind::Accompanied => is_displaced = true,
                SideEffectKind::Steered(columns) => {
                    others.steering.extend(columns.iter().map(touched))
                }
                SideEffectKind::Carried { columns, into } => {
                    let remains = |&it: &TableId| {
                        it != self.table.id
                            && !self.catalog.schema()[it].past.is_dropped_at(self.until)
                    };
                    let is_elsewhere = into.iter().any(remains);
                    others.has_copied_out |= is_elsewhere;
                    // A statement on the table itself also reads its key, only to find the row.
                    let has_a_new_column = (self.table.columns.iter())
                        .any(|it| then < it.since && it.since <= position);
                    let is_beside = has_a_new_column && into.contains(&self.table.id);
                    let is_copied =
                        |id: &&ColumnId| is_elsewhere || is_beside && !self.table.is_key(**id);
                    others.copied.extend(columns.iter().filter(is_copied));
                }
                SideEffectKind::Copied { .. } | SideEffectKind::Seeded => {}
            }
        }
        // A statement that has only read a value does no harm, unless the original has since given way to what it made.
        let (table, now) = (self.table, self.until);
        if let Some(read) = &others.read {
            let cascades = (table.references.iter()).any(|it| it.on_delete == OnDelete::Cascade);
            others.has_replaced_rows |= is_displaced
                || table.past.is_dropped_at(now)
                || table.name_at(then) != table.name_at(now)
                || has_gained_rows && (others.has_deleted || cascades);
            let has_given_way = |id: ColumnId| {
                let column = &table.columns[id];
                !table.keeps(id, now)
                    || column.name_at(then) != column.name_at(now)
                    || (self.outputs()).any(|it| it.column == id && !it.inputs.iter().eq([&id]))
                    || self.is_converted_after_a_read(effects, id)
            };
            others.moved.clone_from(read);
            others.moved.retain(|&id, _| has_given_way(id));
        }
        others
    }

    /// Whether a step converts a column that another statement has read by then. The two may be halves of one conversion,
    /// as when one multiplies amounts by their unit's factor and the other renames the unit.
    fn is_converted_after_a_read(
        &self,
        effects: &[(Position, &SideEffectKind)],
        id: ColumnId,
    ) -> bool {
        let first_read = effects.iter().find(|(_, kind)| match kind {
            SideEffectKind::DrawnOn(columns) => columns.contains(&id),
            // Readers let this pass for a migration of format 7, and must keep their verdicts.
            SideEffectKind::Read(columns) | SideEffectKind::ReadIndirectly(columns) => {
                !self.since.is_a_verdict && columns.contains(&id)
            }
            _ => false,
        });
        first_read.is_some_and(|&(position, _)| {
            let later = self.steps.iter().filter(|it| it.position >= position);
            (later.flat_map(|it| &it.conversion.outputs))
                .any(|it| it.column == id && !it.only_fills)
        })
    }

    fn outputs(&self) -> impl Iterator<Item = &Output> {
        self.steps.iter().flat_map(|it| &it.conversion.outputs)
    }

    fn is_read(&self, id: ColumnId) -> bool {
        (self.others.read.as_ref()).is_some_and(|it| it.contains_key(&id))
    }

    fn keeps(&self, id: ColumnId) -> bool {
        self.table.keeps(id, self.until)
    }

    fn has_a_rule(&self, id: ColumnId) -> bool {
        self.table.columns[id].merge.name().is_some()
    }

    /// Whether the column has been spoiled since the change was last converted.
    fn is_spoiled(&self, id: ColumnId) -> bool {
        let converted_to = self.catalog.schema().seen_through(self.since.seen);
        self.others.spoiled.get(&id) > Some(&converted_to)
    }

    /// Refuses values for columns that now have another meaning or another place.
    fn check_written(&self, mut written: impl Iterator<Item = ColumnId>) -> Result<()> {
        match written.find(|&id| self.is_spoiled(id) || self.others.moved.contains_key(&id)) {
            Some(id) => Err(self.refusal(id)),
            None => Ok(()),
        }
    }

    /// The same for a new `value` that a step gives a column. A NULL may only have made room for a backfill.
    fn check_made(&self, step: &Step<'_>, id: ColumnId, value: &Value) -> Result<()> {
        let others = &self.others;
        let follows = |touched: &Touched| touched.get(&id) >= Some(&step.position);
        let is_overtaken = follows(&others.spoiled)
            || follows(&others.moved)
            || value.is_null() && follows(&others.filled);
        (!is_overtaken)
            .then_some(())
            .ok_or_else(|| self.refusal(id))
    }

    /// Whether an output is made from a NULL of this row that a backfill may have filled in others.
    fn lacks_a_backfill(&self, output: &Output, row: &Row) -> bool {
        (output.other_inputs()).any(|id| row[id].is_null() && self.others.filled.contains_key(&id))
    }

    fn refusal(&self, id: ColumnId) -> Error {
        Loss::SchemaChanged.because(format!(
            "a migration has converted {}.{} since",
            self.table.name_at(self.until),
            self.table.columns[id].name_at(self.until)
        ))
    }

    /// A row after one step, even if that would delete it.
    fn run(&self, step: &Step<'_>, row: &Row) -> Result<Row> {
        let converted = self.catalog.convert(step.index, step.conversion, row)?;
        let mut row = row.clone();
        for (output, value) in step.conversion.outputs.iter().zip(converted.values) {
            row[output.column] = value;
        }
        Ok(row)
    }

    /// A row that was there all along, as the migrations have left it.
    pub(crate) fn convert_row(&self, row: &Row) -> Result<Row> {
        (self.steps.iter()).try_fold(self.widened(row), |row, step| self.run(step, &row))
    }

    /// The columns that some step computes.
    pub(crate) fn computed_columns(&self) -> BTreeSet<ColumnId> {
        self.outputs().map(|it| it.column).collect()
    }

    /// A row of an earlier schema, with the columns that have been added since.
    fn widened(&self, row: &[Value]) -> Row {
        let added = self.catalog.defaults(self.table.id).iter().skip(row.len());
        row.iter().chain(added).cloned().collect()
    }
}

/// Follows a change's values into other columns, to tell which of those in dropped columns live on nowhere else.
/// Readers keep such a value as a conflict.
struct Trail {
    /// The columns that it wrote, and those that have taken over from a dropped one of these.
    own: BTreeSet<ColumnId>,
    /// The columns whose values have gone into others.
    used: BTreeSet<ColumnId>,
}

impl Trail {
    fn of(missed: &Missed<'_>, written: impl Iterator<Item = ColumnId>) -> Self {
        let own = BTreeSet::from_iter(written);
        let earlier = (missed.earlier_steps.iter()).flat_map(|it| it.lasting_outputs(missed.table));
        let carried = earlier.filter(|it| own.contains(&it.column) && missed.keeps(it.column));
        Self {
            used: carried.flat_map(Output::other_inputs).collect(),
            own,
        }
    }

    /// Returns whether the output takes over from a dropped column.
    fn follow(&mut self, missed: &Missed<'_>, output: &Output) -> bool {
        let mut inputs = output.other_inputs();
        let takes_over = inputs.any(|id| self.own.contains(&id) && !missed.keeps(id));
        self.own.extend(takes_over.then_some(output.column));
        self.used.extend(output.other_inputs());
        takes_over
    }

    /// Whether a column's value is to be sent.
    fn needs(&self, missed: &Missed<'_>, id: ColumnId) -> bool {
        missed.keeps(id) || self.own.contains(&id) && !self.used.contains(&id)
    }
}

impl Step<'_> {
    /// A column that goes with the migration that fills it takes nothing over.
    fn lasting_outputs(&self, table: &Table) -> impl Iterator<Item = &Output> {
        (self.conversion.outputs.iter()).filter(|it| table.keeps(it.column, self.position))
    }
}
