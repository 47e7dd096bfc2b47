//! How readers of formats 5 and 6 convert a change that was made before a migration.
//!
//! Only the statements that work on each row by itself are repeated. A row is never deleted here,
//! even if the migration would have deleted it: a write must not apply and leave nothing. Where the
//! outcome cannot be known, the change loses as `SchemaChanged`.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, MigrationTerms, Position, StoreFormat};

use crate::{
    Error, Loss, Read, Result, RowChange, Value,
    merge_rule::ColumnUpdate,
    part::{brief, value_read},
    schema::{Assignment, ColumnId, Conversion, OnDelete, Output, SideEffectKind, Table, TableId},
    state::{catalog::Catalog, originals::Originals, tables::Tables},
    value::Row,
};

/// Converts the changes of one part, or of one conflict.
#[derive(Clone, Copy)]
pub(crate) struct Translator<'a> {
    pub(crate) tables: Tables<'a>,
    pub(crate) audience: Audience,
    /// How many rewrites their author had seen.
    pub(crate) seen: u32,
    /// Where they are to be folded.
    pub(crate) position: Position,
    /// Whose rules apply. Those of format 5 convert some changes whose outcome cannot be known.
    pub(crate) format: StoreFormat,
}

/// A conversion that a change has missed.
struct Missed<'a> {
    /// The index of its rewrite.
    index: usize,
    position: Position,
    conversion: &'a Conversion,
}

impl<'a> Translator<'a> {
    /// Whether any change to the table could need converting, or lose for what it has missed.
    pub(crate) fn concerns(&self, table: TableId) -> bool {
        let schema = self.tables.catalog().schema();
        let mut effects = schema.side_effects_missed(table, (self.seen, self.position));
        !self.conversions_of(table).is_empty() || effects.next().is_some()
    }

    /// The change as it is to be folded. `None` means that it needs no conversion. `stored` is the
    /// row that has its key, and `read` is what its author read of that.
    ///
    /// A change that has the wrong shape is left for the fold to refuse.
    pub(crate) fn translate(
        &self,
        change: &RowChange,
        read: &Read,
        stored: Option<&Row>,
    ) -> Result<Option<RowChange>> {
        let Some(table) = self.tables.catalog().schema().table(change.table()) else {
            return Ok(None);
        };
        if let Some(dropped) = table.past.dropped.filter(|it| *it <= self.position) {
            return self.follow_copy(table, dropped, change);
        }
        let mut translation = self.translation(table, stored);
        if let RowChange::Update { values, .. } = change {
            translation.returned = self.columns_returned(table, &translation.missed, values)?;
        }
        let translated = match change {
            _ if translation.missed.is_empty() => None,
            RowChange::Insert { values, .. } => translation.insert(values)?,
            RowChange::Update { key, values, .. } => translation.update(key, values, read)?,
            RowChange::Delete { .. } => None,
        };
        for change in translated.iter().chain([change]) {
            self.check_side_effects(table, change)?;
        }
        self.check_rows_are_no_copies(table)?;
        self.check_nothing_is_left_behind(table, translated.as_ref().unwrap_or(change))?;
        Ok(translated)
    }

    /// What a strict write would have read after the conversions that only add values: those that fill
    /// NULLs, and those that fill new columns. Any other has changed the row, as a write would have.
    pub(crate) fn translate_read(&self, table: &Table, read: &Read, stored: &Row) -> Result<Read> {
        let (catalog, mut read) = (self.tables.catalog(), read.clone());
        // A long value is read as its hash, and the stored row has it if it is unchanged.
        let value = |(id, stored): (ColumnId, &Value)| match value_read(&read, id) {
            _ if table.is_key(id) => stored.clone(),
            Some(value) if *value == *brief(stored) => stored.clone(),
            Some(value) => value.clone(),
            None => catalog.defaults(table.id)[id].clone(),
        };
        let mut row: Row = stored.iter().enumerate().map(value).collect();
        for missed in self.conversions_of(table.id) {
            let converted = match catalog.convert(missed.index, missed.conversion, &row) {
                Err(Error::Rule(_)) => break,
                converted => converted?,
            };
            for (output, value) in missed.conversion.outputs.iter().zip(converted.values) {
                let id = output.column;
                let only_adds = output.only_fills || table.columns[id].since == missed.position;
                if only_adds && !table.is_key(id) {
                    read.retain(|(column, _)| *column != id);
                    read.push((id, brief(&value).into_owned()));
                    row[id] = value;
                }
            }
        }
        Ok(read)
    }

    /// Whether a missed migration has made other values out of this column's.
    pub(crate) fn has_drawn_on(&self, table: &Table, id: ColumnId) -> Result<bool> {
        let conversions = self.conversions_of(table.id);
        let mut outputs = conversions.iter().flat_map(|it| &it.conversion.outputs);
        Ok(outputs.any(|it| it.other_inputs().any(|it| it == id))
            || self.columns_read(table)?.contains(&id))
    }

    /// Whether the values that the migration at `position` puts in a column may be the column's own, which
    /// an earlier migration took elsewhere. It makes no difference whether the author had seen that one: the
    /// column kept its old meaning until this one.
    fn may_return_to(&self, table: &Table, id: ColumnId, position: Position) -> Result<bool> {
        let before = Self {
            seen: 0,
            position: Position(position.0 - 1),
            ..*self
        };
        Ok(self.is_exact() && before.has_drawn_on(table, id)? && self.is_revised(position)?)
    }

    fn is_revised(&self, migration: Position) -> Result<bool> {
        Ok(self.is_exact() && Originals::new(self.tables).is_revised(migration)?)
    }

    /// The position of the last migration that the author is known to have seen.
    fn seen_through(&self) -> Position {
        self.tables.catalog().schema().seen_through(self.seen)
    }

    /// Whether a missed assignment may have converted a column, alone or with other missed statements.
    fn may_convert(
        &self,
        table: &Table,
        id: ColumnId,
        (assignment, position): (Assignment, Position),
    ) -> Result<bool> {
        let conversions = self.conversions_of(table.id);
        let mut outputs = conversions.iter().flat_map(|missed| {
            let outputs = missed.conversion.outputs.iter();
            outputs
                .filter(|it| it.column == id)
                .map(|it| (missed.position, it))
        });
        Ok(match assignment {
            Assignment::Conversion => true,
            // What follows may choose between the column and a copy of it, by what this has left there.
            Assignment::Replacement => outputs.any(|(at, it)| {
                at == position && !it.only_fills
                    || at > position && it.other_inputs().next().is_some()
            }),
            // An earlier migration may have made the NULLs.
            Assignment::Fill => {
                let mut is_cleared = outputs.any(|(at, it)| at < position && !it.only_fills);
                for (index, effect) in self.side_effects_on(table)? {
                    let at = self.tables.catalog().schema().side_effects()[index].position;
                    is_cleared |= at < position
                        && matches!(effect, SideEffectKind::Assigned(Assignment::Replacement, columns) if columns.contains(&id));
                }
                is_cleared && self.may_return_to(table, id, position)?
            }
        })
    }

    /// Whether `other` now has a name that the column had for the author, or before the migration at `position`.
    fn has_passed_its_name(
        &self,
        table: &Table,
        (id, other): (ColumnId, ColumnId),
        position: Position,
    ) -> bool {
        let heir = &table.columns[other];
        let had_it_at = |at| {
            table.columns[id]
                .name_at(at)
                .eq_ignore_ascii_case(&heir.name_at(self.position))
        };
        other != id
            && heir.since <= self.position
            && table.keeps(other, self.position)
            && (had_it_at(self.seen_through()) || had_it_at(Position(position.0 - 1)))
    }

    /// Whether apps now know another table by a name that this one had for the author, or before the migration
    /// at `position`.
    fn has_lost_its_name(&self, table: &Table, position: Position) -> Result<bool> {
        let schema = self.tables.catalog().schema();
        let is_taken = |at| {
            let heir = schema.table_named_at(&table.name_at(at), self.position);
            heir.is_some_and(|it| it.id != table.id)
        };
        Ok(is_taken(Position(position.0 - 1))
            || is_taken(self.seen_through()) && self.is_revised(position)?)
    }

    /// Whether a missed conversion makes a column from another that may have been given the column's own
    /// values, by a statement that cannot be repeated.
    fn mixes_in_a_copy(&self, table: &Table, output: &Output, position: Position) -> Result<bool> {
        let so_far = Self { position, ..*self };
        let (effects, conversions) = (
            so_far.side_effects_on(table)?,
            so_far.conversions_of(table.id),
        );
        let has_changed = |id: ColumnId| {
            let is_assigned = |(_, effect): &(usize, &SideEffectKind)| matches!(effect, SideEffectKind::Assigned(_, columns) if columns.contains(&id));
            let earlier = conversions.iter().filter(|it| it.position < position);
            let mut outputs = earlier.flat_map(|it| &it.conversion.outputs);
            table.columns[id].since > self.seen_through()
                || effects.iter().any(is_assigned)
                || outputs.any(|it| it.column == id)
        };
        Ok(output.other_inputs().any(has_changed)
            && so_far.columns_read(table)?.contains(&output.column)
            && self.is_revised(position)?)
    }

    /// Those of an update's columns to which a missed conversion may return their own values, each with
    /// the index of that conversion's rewrite.
    fn columns_returned(
        &self,
        table: &Table,
        missed: &[Missed<'_>],
        values: &[(ColumnId, Value)],
    ) -> Result<BTreeSet<(usize, ColumnId)>> {
        let mut returned = BTreeSet::new();
        for missed in missed {
            for Output { column, inputs, .. } in &missed.conversion.outputs {
                if !inputs.is_empty()
                    && !inputs.contains(column)
                    && values.iter().any(|it| it.0 == *column)
                    && self.may_return_to(table, *column, missed.position)?
                {
                    returned.insert((missed.index, *column));
                }
            }
        }
        Ok(returned)
    }

    fn is_exact(&self) -> bool {
        self.format >= StoreFormat::SIX
    }

    fn translation<'t>(&self, table: &'t Table, stored: Option<&'t Row>) -> Translation<'t>
    where
        'a: 't,
    {
        Translation {
            translator: *self,
            catalog: self.tables.catalog(),
            table,
            audience: self.audience,
            position: self.position,
            is_exact: self.is_exact(),
            stored,
            missed: self.conversions_of(table.id),
            returned: BTreeSet::new(),
        }
    }

    fn conversions_of(&self, table: TableId) -> Vec<Missed<'a>> {
        let schema = self.tables.catalog().schema();
        let rewrites = schema.rewrites_missed(self.seen, self.position);
        (rewrites.filter(|(_, it)| it.table == table))
            .filter_map(|(index, it)| {
                Some(Missed {
                    index,
                    position: it.position,
                    conversion: it.conversion.as_ref()?,
                })
            })
            .collect()
    }

    /// Those that the change has missed, and that count. A device that folded a migration in format 5 has no
    /// record of its side effects.
    fn side_effects_on(&self, table: &Table) -> Result<Vec<(usize, &'a SideEffectKind)>> {
        let (schema, mut effects) = (self.tables.catalog().schema(), Vec::new());
        for (index, effect) in schema.side_effects_missed(table.id, (self.seen, self.position)) {
            if self.is_exact()
                && self.tables.format_at(effect.position)? >= StoreFormat::SIX
                && (!effect.kind.needs_a_revised_migration() || self.is_revised(effect.position)?)
            {
                effects.push((index, &effect.kind));
            }
        }
        Ok(effects)
    }

    fn columns_read(&self, table: &Table) -> Result<BTreeSet<ColumnId>> {
        let effects = self.side_effects_on(table)?.into_iter();
        let read = effects.filter_map(|(_, kind)| match kind {
            SideEffectKind::Read(columns) | SideEffectKind::ReadIndirectly(columns) => {
                Some(columns)
            }
            SideEffectKind::Copied { .. }
            | SideEffectKind::KeyAssigned
            | SideEffectKind::Converted(_)
            | SideEffectKind::Overwritten(_)
            | SideEffectKind::Assigned(..)
            | SideEffectKind::Emptied
            | SideEffectKind::Filled
            | SideEffectKind::Sifted
            | SideEffectKind::Displaced
            | SideEffectKind::Accompanied
            | SideEffectKind::DrawnOn(_)
            | SideEffectKind::Steered(_)
            | SideEffectKind::Seeded
            | SideEffectKind::Carried { .. }
            | SideEffectKind::Refilled => None,
        });
        Ok(read.flatten().copied().collect())
    }

    fn columns_written(&self, table: &Table, change: &RowChange) -> Vec<ColumnId> {
        match change {
            RowChange::Insert { values, .. } => {
                let values = table.sent_columns(self.position).zip(values);
                values.filter(|it| !it.1.is_null()).map(|it| it.0).collect()
            }
            RowChange::Update { values, .. } => values.iter().map(|it| it.0).collect(),
            RowChange::Delete { .. } => Vec::new(),
        }
    }

    /// Refuses a change that would have had another outcome just before a statement that cannot be
    /// repeated for it.
    fn check_side_effects(&self, table: &Table, change: &RowChange) -> Result<()> {
        let schema = self.tables.catalog().schema();
        let (read, written) = (
            self.columns_read(table)?,
            self.columns_written(table, change),
        );
        let (mut changed, mut is_emptied, mut filled_at) = (BTreeSet::new(), false, None);
        for (index, effect) in self.side_effects_on(table)? {
            let position = schema.side_effects()[index].position;
            let is_replaced = match effect {
                SideEffectKind::Read(columns) | SideEffectKind::ReadIndirectly(columns) => {
                    for &id in columns.iter().filter(|id| written.contains(id)) {
                        let is_heir =
                            |other| self.has_passed_its_name(table, (id, other), position);
                        if (0..table.columns.len()).any(is_heir) && self.is_revised(position)? {
                            changed.insert(id);
                        }
                    }
                    self.has_lost_its_name(table, position)?
                }
                SideEffectKind::Emptied => {
                    is_emptied = true;
                    false
                }
                SideEffectKind::Filled => {
                    filled_at = Some(position);
                    false
                }
                SideEffectKind::Refilled => !read.is_empty(),
                SideEffectKind::Converted(columns) => {
                    changed.extend(columns);
                    false
                }
                SideEffectKind::Overwritten(columns) => {
                    for &id in columns.iter().filter(|id| written.contains(id)) {
                        changed.extend(self.may_return_to(table, id, position)?.then_some(id));
                    }
                    false
                }
                SideEffectKind::Assigned(assignment, columns) => {
                    for &id in columns.iter().filter(|id| written.contains(id)) {
                        changed.extend(
                            self.may_convert(table, id, (*assignment, position))?
                                .then_some(id),
                        );
                    }
                    false
                }
                // The change's key may now be another row's, or one that the statement would have updated.
                SideEffectKind::KeyAssigned => (Originals::new(self.tables).terms(position)?)
                    .is_some_and(MigrationTerms::is_revised_thrice),
                SideEffectKind::Copied { .. }
                | SideEffectKind::Sifted
                | SideEffectKind::Displaced
                | SideEffectKind::DrawnOn(_)
                | SideEffectKind::Steered(_)
                | SideEffectKind::Seeded
                | SideEffectKind::Carried { .. }
                | SideEffectKind::Accompanied => false,
            };
            if is_replaced {
                return Err(taken_elsewhere(table, position));
            }
        }
        // The rows may have been copied out, deleted and brought back by different migrations.
        if let Some(position) = filled_at.filter(|_| is_emptied) {
            for &id in &written {
                changed.extend(self.may_return_to(table, id, position)?.then_some(id));
            }
        }
        // What has been taken out of a column may have come back to it by way of another.
        for missed in self.conversions_of(table.id) {
            for output in &missed.conversion.outputs {
                if written.contains(&output.column)
                    && self.mixes_in_a_copy(table, output, missed.position)?
                {
                    changed.insert(output.column);
                }
            }
            let outputs = missed.conversion.outputs.iter();
            let overwritten = outputs.filter(|it| !it.inputs.contains(&it.column));
            changed.extend(
                overwritten
                    .map(|it| it.column)
                    .filter(|id| read.contains(id)),
            );
        }
        match written.into_iter().find(|id| changed.contains(id)) {
            Some(id) => Err(converted(table, id, self.position)),
            None => Ok(()),
        }
    }

    /// Refuses any change to a table whose rows missed migrations have read, if apps may since have come to see
    /// copies in their place. A delete would otherwise apply and leave its row there.
    fn check_rows_are_no_copies(&self, table: &Table) -> Result<()> {
        let all = self.tables.catalog().schema().side_effects();
        let effects = self.side_effects_on(table)?;
        let effects = effects
            .iter()
            .map(|&(index, kind)| (all[index].position, kind));
        let is_a_read = |kind: &SideEffectKind| matches!(kind, SideEffectKind::Read(columns) if !columns.is_empty());
        let Some((read_at, _)) = effects.clone().find(|it| is_a_read(it.1)) else {
            return Ok(());
        };
        let cascades = self.possible_cascades_into(table)?.into_iter();
        let cascades = cascades.map(|position| (position, &SideEffectKind::Emptied));
        let mut effects = Vec::from_iter(effects.chain(cascades).filter(|it| it.0 >= read_at));
        effects.sort_by_key(|it| it.0);
        let (mut has_lost_rows, mut has_gained_rows) = (false, false);
        for (position, kind) in effects {
            let terms = Originals::new(self.tables).terms(position)?;
            let is_revised_thrice = terms.is_some_and(MigrationTerms::is_revised_thrice);
            match kind {
                SideEffectKind::Emptied | SideEffectKind::Sifted => has_lost_rows = true,
                SideEffectKind::Filled => has_gained_rows = true,
                SideEffectKind::Displaced => (has_lost_rows, has_gained_rows) = (true, true),
                SideEffectKind::Accompanied if is_revised_thrice => {
                    (has_lost_rows, has_gained_rows) = (true, true)
                }
                _ => continue,
            }
            if has_lost_rows
                && has_gained_rows
                && terms.is_some_and(MigrationTerms::is_revised_twice)
            {
                return Err(taken_elsewhere(table, position));
            }
        }
        Ok(())
    }

    /// The missed migrations that may have taken rows from a table by deleting their parents, or those rows' parents.
    fn possible_cascades_into(&self, table: &Table) -> Result<Vec<Position>> {
        let schema = self.tables.catalog().schema();
        let (mut children, mut reached) = (vec![table], BTreeSet::from([table.id]));
        let mut positions = Vec::new();
        while let Some(child) = children.pop() {
            for reference in &child.references {
                let may_cascade = reference.on_delete == OnDelete::Cascade
                    && reference.since <= self.position
                    && reference.dropped.is_none_or(|it| it > self.seen_through());
                if !may_cascade || !reached.insert(reference.parent) {
                    continue;
                }
                let parent = &schema[reference.parent];
                children.push(parent);
                for (index, kind) in self.side_effects_on(parent)? {
                    if matches!(kind, SideEffectKind::Emptied | SideEffectKind::Sifted) {
                        positions.push(schema.side_effects()[index].position);
                    }
                }
                // A table with an audience column has no side effects, so each of its rewrites counts.
                if parent.audience.is_some() {
                    let rewrites = schema.rewrites_missed(self.seen, self.position);
                    let own = rewrites.filter(|(_, it)| it.table == parent.id);
                    positions.extend(own.map(|(_, it)| it.position));
                }
            }
        }
        Ok(positions)
    }

    /// A value for a column that was meant to go is kept as a conflict, and the rest of its write
    /// applies. That would be half a write if the column's values live on elsewhere.
    fn check_nothing_is_left_behind(&self, table: &Table, change: &RowChange) -> Result<()> {
        let written = self.columns_written(table, change);
        let mut read = self.columns_read(table)?.into_iter();
        match read.find(|&id| !table.keeps(id, self.position) && written.contains(&id)) {
            Some(id) => Err(converted(table, id, self.position)),
            None => Ok(()),
        }
    }

    /// The same for a dropped table. An insert can follow its rows, if each was copied by itself.
    fn follow_copy(
        &self,
        table: &Table,
        dropped: Position,
        change: &RowChange,
    ) -> Result<Option<RowChange>> {
        let (catalog, mut effects) = (self.tables.catalog(), self.side_effects_on(table)?);
        effects.retain(|it| !it.1.needs_a_revised_migration());
        let lost = || taken_elsewhere(table, dropped);
        let (index, into, conversion, values) = match (effects.last(), change) {
            (None, _) => return Ok(None),
            (
                Some((index, SideEffectKind::Copied { into, conversion })),
                RowChange::Insert { values, .. },
            ) if self.audience == Audience::Store => (index, into, conversion, values),
            _ => return Err(lost()),
        };
        let before = Self {
            position: Position(dropped.0 - 1),
            ..*self
        };
        let translated = before.translate(change, &Read::new(), None)?;
        let values = match &translated {
            Some(RowChange::Insert { values, .. }) => values,
            _ => values,
        };
        let mut row = catalog.blank_row(table, self.audience);
        let mut sent = table.sent_columns(before.position);
        for value in values {
            // No conflict would keep a value that the copy leaves out. Only a key may be replaced.
            let is_carried = |id: &ColumnId| {
                value.is_null() || conversion.inputs.contains(id) || table.is_key(*id)
            };
            row[sent.next().filter(is_carried).ok_or_else(lost)?] = value.clone();
        }
        let converter = catalog.schema().rewrites().len() + index;
        let copied = catalog.convert(converter, conversion, &row)?.values;
        let into = &catalog.schema()[*into];
        let mut row = catalog.blank_row(into, self.audience);
        (conversion.outputs.iter().zip(copied)).for_each(|(it, value)| row[it.column] = value);
        let lacks_a_key = into.primary_key.iter().any(|it| row[it.column].is_null());
        if lacks_a_key || into.audience_of(&row) != Some(self.audience) {
            return Err(lost());
        }
        let values = into.sent_columns(dropped);
        let insert = RowChange::Insert {
            table: into.id,
            values: values.map(|id| std::mem::take(&mut row[id])).collect(),
        };
        let after = Self {
            seen: catalog.schema().rewrites_through(dropped),
            ..*self
        };
        // It cannot tell whether it will be merged into a row, and so must not count on that.
        let stored = Some(&row).filter(|_| into.merges_inserts);
        let translated = after.translate(&insert, &Read::new(), stored)?;
        Ok(Some(translated.unwrap_or(insert)))
    }
}

fn taken_elsewhere(table: &Table, migration: Position) -> Error {
    let name = table.name_at(Position(migration.0 - 1));
    Loss::SchemaChanged.because(format!(
        "a migration has taken the rows of {name} elsewhere since this write was made"
    ))
}

fn converted(table: &Table, id: ColumnId, position: Position) -> Error {
    Loss::SchemaChanged.because(format!(
        "a migration has converted {}.{} since this write was made",
        table.name_at(position),
        table.columns[id].name_at(position)
    ))
}

/// The conversions that one change has missed, in a table that is still there.
struct Translation<'a> {
    translator: Translator<'a>,
    catalog: &'a Catalog,
    table: &'a Table,
    audience: Audience,
    position: Position,
    /// False under the rules of format 5.
    is_exact: bool,
    /// It has been converted already.
    stored: Option<&'a Row>,
    missed: Vec<Missed<'a>>,
    /// What [`Translator::columns_returned`] says of an update.
    returned: BTreeSet<(usize, ColumnId)>,
}

/// Where the conversions have taken a change's values. One that ends in a dropped column is kept as a conflict.
struct Trail {
    /// The columns that it wrote, and the dropped ones that have taken over the value of a dropped one of those.
    own: BTreeSet<ColumnId>,
    /// The columns whose values have gone into others.
    used: BTreeSet<ColumnId>,
}

impl Trail {
    fn of(written: impl Iterator<Item = ColumnId>) -> Self {
        Self {
            own: written.collect(),
            used: BTreeSet::new(),
        }
    }
}

impl Translation<'_> {
    fn insert(&self, values: &[Value]) -> Result<Option<RowChange>> {
        let sent: Vec<_> = self.table.sent_columns(self.position).collect();
        let Some(omitted) = sent.get(values.len()..) else {
            return Ok(None);
        };
        let mut row = self.catalog.blank_row(self.table, self.audience);
        (sent.iter().zip(values)).for_each(|(&id, value)| row[id] = value.clone());
        let is_merged = self.is_exact && self.table.merges_inserts && self.stored.is_some();
        let given = sent.iter().zip(values).filter(|it| !it.1.is_null());
        let mut trail = Trail::of(given.map(|it| *it.0));
        let mut count = values.len();
        for missed in &self.missed {
            // What a rule would have made of the two values cannot be told from the converted ones.
            for output in missed.conversion.outputs.iter().filter(|_| is_merged) {
                let is_unchanged =
                    |id: ColumnId| output.only_fills && id == output.column && !row[id].is_null();
                let mut inputs = output.inputs.iter();
                if let Some(&id) = inputs.find(|&&id| self.has_a_rule(id) && !is_unchanged(id)) {
                    return Err(converted(self.table, id, self.position));
                }
            }
            let converted = self
                .catalog
                .convert(missed.index, missed.conversion, &row)?;
            for (output, value) in missed.conversion.outputs.iter().zip(converted.values) {
                row[output.column] = value;
                self.follow_values(&mut trail, missed, output)?;
                count = count.max(sent.partition_point(|&id| id <= output.column));
            }
        }
        // A dropped column's value is no loss if it has gone into another, or was never written.
        let is_no_loss =
            |id| trail.used.contains(&id) || omitted.contains(&id) && !trail.own.contains(&id);
        // It still says nothing of later columns, which matters if it is merged into a row.
        let value = |id: ColumnId| match !self.keeps(id) && is_no_loss(id) {
            true => Value::Null,
            false => std::mem::take(&mut row[id]),
        };
        Ok(Some(RowChange::Insert {
            table: self.table.id,
            values: sent.iter().copied().take(count).map(value).collect(),
        }))
    }

    fn update(
        &self,
        key: &[Value],
        values: &[(ColumnId, Value)],
        read: &Read,
    ) -> Result<Option<RowChange>> {
        let is_known = |id: ColumnId| {
            self.table
                .columns
                .get(id)
                .is_some_and(|it| it.since <= self.position)
        };
        if !values.iter().all(|(id, _)| is_known(*id)) {
            return Ok(None);
        }
        let blank = || self.catalog.blank_row(self.table, self.audience);
        let mut row = self.stored.cloned().unwrap_or_else(blank);
        (self.table.sent_key().zip(key)).for_each(|(id, value)| row[id] = value.clone());
        let mut written = BTreeSet::new();
        for (id, value) in values {
            row[*id] = value.clone();
            written.insert(*id);
        }
        let mut trail = Trail::of(written.iter().copied());
        let mut stale = BTreeSet::new();
        for (index, missed) in self.missed.iter().enumerate() {
            let affected = self.affected_outputs(index, &written, read)?;
            stale = self.stale_after(missed, &affected, (&written, stale), values)?;
            if affected.is_empty() {
                continue;
            }
            let needed: BTreeSet<_> = affected.iter().flat_map(|(_, it)| &it.inputs).collect();
            let is_output = |id| affected.iter().any(|(_, it)| it.column == id);
            let given = |(id, value): (ColumnId, &Value)| match needed.contains(&id) {
                true if written.contains(&id) && !is_output(id) => self.merged(id, read, value),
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
                self.follow_values(&mut trail, missed, output)?;
            }
        }
        // A dropped column's value is no loss if it has gone into another, or if only a conversion wrote it.
        let is_its_own = |id: &ColumnId| !self.is_exact || trail.own.contains(id);
        written.retain(|id| self.keeps(*id) || !trail.used.contains(id) && is_its_own(id));
        let values = written
            .into_iter()
            .map(|id| (id, std::mem::take(&mut row[id])));
        Ok(Some(RowChange::Update {
            table: self.table.id,
            key: key.to_vec(),
            values: values.collect(),
        }))
    }

    /// Notes where one output of a missed conversion takes the change's values.
    fn follow_values(&self, trail: &mut Trail, missed: &Missed<'_>, output: &Output) -> Result<()> {
        // Before the third revision a value counts as living on even in a dropped column, and such logs must
        // keep their verdicts.
        let dropped = self.table.columns[output.column].past.dropped;
        if let Some(dropped) = dropped.filter(|_| self.is_exact && !self.keeps(output.column))
            && (Originals::new(self.translator.tables).terms(dropped)?)
                .is_some_and(MigrationTerms::is_revised_thrice)
        {
            // A column that goes with the migration that fills it takes nothing over.
            if dropped == missed.position {
                return Ok(());
            }
            let mut inputs = output.other_inputs();
            if inputs.any(|id| trail.own.contains(&id) && !self.keeps(id)) {
                trail.own.insert(output.column);
            }
        }
        trail.used.extend(output.other_inputs());
        Ok(())
    }

    /// The columns that the update would have changed by the end of a missed conversion, and that cannot be
    /// computed again. They keep their values, so none may be what one of the update's `own` comes from, or have
    /// taken its name.
    fn stale_after(
        &self,
        missed: &Missed<'_>,
        affected: &[(usize, &Output)],
        (written, before): (&BTreeSet<ColumnId>, BTreeSet<ColumnId>),
        own: &[(ColumnId, Value)],
    ) -> Result<BTreeSet<ColumnId>> {
        let mut stale = before.clone();
        for output in &missed.conversion.outputs {
            let is_repeated = affected.iter().any(|(_, it)| it.column == output.column);
            let is_left = !is_repeated && !output.inputs.is_disjoint(written);
            if !is_left && output.inputs.is_disjoint(&before)
                || !self.translator.is_revised(missed.position)?
            {
                continue;
            }
            let is_where_apps_look = |&id: &ColumnId| {
                id == output.column
                    || self.translator.has_passed_its_name(
                        self.table,
                        (id, output.column),
                        missed.position,
                    )
            };
            if let Some(id) = own.iter().map(|it| it.0).find(is_where_apps_look) {
                return Err(converted(self.table, id, self.position));
            }
            stale.insert(output.column);
        }
        Ok(stale)
    }

    /// The outputs of one missed conversion that an update of the `written` columns changes, each with
    /// its place among them all.
    fn affected_outputs(
        &self,
        index: usize,
        written: &BTreeSet<ColumnId>,
        read: &Read,
    ) -> Result<Vec<(usize, &Output)>> {
        let (missed, mut affected) = (&self.missed[index], Vec::new());
        let outputs = self.missed[index..].iter();
        let outputs = outputs.flat_map(|it| &it.conversion.outputs);
        let converted_since: BTreeSet<_> = outputs.map(|it| it.column).collect();
        // The stored row still has the value that the conversion would have read.
        let is_as_it_was = |id: ColumnId| {
            let has_row = self.stored.is_some() || self.table.is_key(id) || !self.is_exact;
            has_row && self.keeps(id) && !converted_since.contains(&id)
        };
        // A value with a rule counts only once it has been merged with the stored one.
        let is_at_hand = |output: &Output, id: ColumnId| match written.contains(&id) {
            true if self.is_exact && id != output.column && self.has_a_rule(id) => is_as_it_was(id),
            true => true,
            false => is_as_it_was(id),
        };
        let gone_by = match self.is_exact {
            true => self.position,
            false => missed.position,
        };
        for (place, output) in missed.conversion.outputs.iter().enumerate() {
            let id = output.column;
            let changed: Vec<_> = output.inputs.intersection(written).collect();
            let leaves_a_value = changed.iter().any(|&&id| !self.table.keeps(id, gone_by));
            // Either its new value is converted, or it is made from other columns' new values.
            let is_converted = written.contains(&id) && output.inputs.contains(&id);
            let is_derived =
                !written.contains(&id) && !output.inputs.contains(&id) && !changed.is_empty();
            // Or its new value has been taken elsewhere, and something else has been put in its place.
            let is_displaced = self.is_exact
                && written.contains(&id)
                && !is_converted
                && (self.returned.contains(&(missed.index, id))
                    || self.missed[..=index].iter().any(|it| {
                        let mut outputs = it.conversion.outputs.iter();
                        outputs.any(|it| it.other_inputs().any(|it| it == id))
                    }));
            let is_made_anew = is_displaced && (output.inputs.is_empty() || !changed.is_empty());
            // An amount that was added, or a version that was read, cannot be converted.
            let is_plain = !self.has_a_rule(id)
                || is_converted && !self.keeps(id)
                || is_converted
                    && output.only_fills
                    && !self.adds_to_a_filling(missed, place, read)?;
            let can_convert = output.inputs.iter().all(|&id| is_at_hand(output, id))
                && is_plain
                && !self.table.columns[id].immutable;
            let must_convert = is_converted
                || is_displaced
                || leaves_a_value && (is_derived || self.is_exact && !written.contains(&id));
            if (is_converted || is_derived || is_made_anew) && can_convert {
                affected.push((place, output));
            } else if must_convert {
                return Err(converted(self.table, id, self.position));
            }
        }
        Ok(affected)
    }

    /// Whether an update adds to a column in which its author read NULL, and a conversion has put
    /// something other than zero there.
    fn adds_to_a_filling(&self, missed: &Missed<'_>, place: usize, read: &Read) -> Result<bool> {
        let id = missed.conversion.outputs[place].column;
        let is_an_amount = self.table.columns[id].merge.is_kept_as_amount();
        if !self.is_exact || !is_an_amount || value_read(read, id).is_some_and(|it| !it.is_null()) {
            return Ok(false);
        }
        let nulls = vec![Value::Null; self.table.columns.len()];
        let filled = self
            .catalog
            .convert(missed.index, missed.conversion, &nulls)?;
        Ok(![Value::Null, Value::Integer(0), Value::Real(0.0)].contains(&filled.values[place]))
    }

    /// What a column will hold once `written` has been merged into the stored row. If that fails, the
    /// update loses whatever is made of it here.
    fn merged(&self, id: ColumnId, read: &Read, written: &Value) -> Value {
        let column = &self.table.columns[id];
        let merged = self.stored.filter(|_| self.is_exact).map(|stored| {
            column.merge.merge(ColumnUpdate {
                affinity: column.affinity,
                stored: &stored[id],
                read: value_read(read, id).unwrap_or(&Value::Null),
                written,
            })
        });
        merged
            .and_then(Result::ok)
            .unwrap_or_else(|| written.clone())
    }

    fn has_a_rule(&self, id: ColumnId) -> bool {
        self.table.columns[id].merge.name().is_some()
    }

    fn keeps(&self, id: ColumnId) -> bool {
        self.table.keeps(id, self.position)
    }
}
