//! What tables and columns used to be called, and when they were dropped.
//!
//! A device that replays a circle does so under today's tables, and must write the conflicts that
//! the circle's readers wrote at the time.

use std::{borrow::Cow, collections::BTreeSet};

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{Column, ColumnId, Reference, Schema, Table};
use crate::Value;

/// How SQLite's name for a dropped table or column starts. It stays, for those who replay older
/// writes.
pub const DROPPED_PREFIX: &str = "circlestore__dropped_";

/// A position after every migration, at which a device makes and shows its own writes.
pub(crate) const LATEST: Position = Position(i64::MAX as u64);

/// What migrations have done to a table or a column.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Its former names, oldest first, each with the migration that ended it.
    names: Vec<(Position, String)>,
    /// The migration that dropped it.
    pub dropped: Option<Position>,
}

impl Past {
    /// Whether a write at `position` comes after the drop.
    pub fn is_dropped_at(&self, position: Position) -> bool {
        self.dropped.is_some_and(|dropped| dropped <= position)
    }

    /// Oldest first. The name that it had when it was dropped is one of them.
    pub(super) fn former_names(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(|(_, name)| name.as_str())
    }

    /// The name that it had when it was dropped, if it has been.
    pub(crate) fn last_name(&self) -> Option<&str> {
        self.dropped.and(self.former_names().last())
    }

    pub(super) fn rename(&mut self, name: &mut String, to: String, position: Position) {
        self.names.push((position, std::mem::replace(name, to)));
    }

    /// That of something which no write can have named before this migration dropped it.
    pub(super) fn dropped_at(position: Position) -> Self {
        Self {
            names: Vec::new(),
            dropped: Some(position),
        }
    }

    pub(super) fn without_names(&self) -> Self {
        self.dropped.map(Self::dropped_at).unwrap_or_default()
    }

    /// As it was at `position`.
    pub(super) fn until(&self, position: Position) -> Self {
        let names = self.names.iter().filter(|(until, _)| *until <= position);
        Self {
            names: names.cloned().collect(),
            dropped: self.dropped.filter(|dropped| *dropped <= position),
        }
    }

    /// A dropped name is marked, since another table or column may have taken it.
    fn name_at<'a>(&'a self, current: &'a str, position: Position) -> Cow<'a, str> {
        match (
            self.names.iter().find(|(until, _)| position < *until),
            self.names.last(),
        ) {
            (Some((_, name)), _) => name.into(),
            (None, Some((_, last))) if self.dropped.is_some() => format!("{last} (dropped)").into(),
            (None, _) => current.into(),
        }
    }
}

impl Table {
    /// If the migration at `position` has given it its name: the one of the `others` that had that name last.
    pub(super) fn predecessor_in_name<'t>(
        &self,
        others: impl Iterator<Item = &'t Self>,
        position: Position,
    ) -> Option<&'t Self> {
        let had_it = self.since < position
            && self
                .name_at(Position(position.0 - 1))
                .eq_ignore_ascii_case(&self.name);
        if had_it || self.past.dropped.is_some() {
            return None;
        }
        let bearers = others.filter_map(|table| {
            let mut ends = table
                .past
                .names
                .iter()
                .map(|it| it.0)
                .filter(|&it| table.since < it);
            let end = ends.rfind(|it| {
                table
                    .name_at(Position(it.0 - 1))
                    .eq_ignore_ascii_case(&self.name)
            })?;
            Some((end, table))
        });
        bearers
            .max_by_key(|it| it.0)
            .map(|it| it.1)
            .filter(|it| it.id != self.id)
    }
}

impl Schema {
    /// The table that had this name at `position`, as a conflict gives it.
    pub fn table_named_at(&self, name: &str, position: Position) -> Option<&Table> {
        self.tables
            .iter()
            .find(|table| table.since <= position && table.name_at(position) == name)
    }

    /// The migrations after `after` and up to `through` that dropped or rewrote something.
    pub(crate) fn migrations_between(
        &self,
        after: Position,
        through: Position,
    ) -> BTreeSet<Position> {
        let drops = self.tables.iter().flat_map(Table::drops);
        (drops.chain(self.rewrites().iter().map(|it| it.position)))
            .filter(|&position| after < position && position <= through)
            .collect()
    }

    /// The tables that were dropped at `position`, or lost a column there.
    pub(crate) fn cut_at(&self, position: Position) -> impl Iterator<Item = &Table> {
        self.tables
            .iter()
            .filter(move |table| table.drops().any(|dropped| dropped == position))
    }
}

impl Schema {
    /// The migrations that changed a rule of a circle table in a way that the rule itself does not
    /// date: they rebuilt the table, or began or ended a reference to it.
    pub(crate) fn changes_of_circle_rules(&self) -> BTreeSet<Position> {
        let rebuilds = self.rewrites.iter().filter(|it| it.former.is_some());
        let references = self.tables.iter().flat_map(|it| &it.references);
        let references = references.filter(|it| self[it.parent].audience.is_some());
        (references
            .flat_map(|it| [Some(it.since), it.dropped])
            .flatten())
        .chain(rebuilds.map(|it| it.position))
        .filter(|&position| position > Position::START)
        .collect()
    }

    /// The schema by which circles are replayed up to the migration at `position`. Each table that
    /// has been rebuilt since then stands for the one that keeps its definition of that time.
    pub(crate) fn before(&self, position: Position) -> Self {
        let mut schema = Self {
            tables: self.tables.clone(),
            rewrites: self.rewrites.clone(),
            side_effects: self.side_effects.clone(),
            read_closely: self.read_closely.clone(),
            loss_window: self.loss_window,
            ..Self::default()
        };
        let later = self.rewrites.iter().filter(|it| it.position >= position);
        for (id, former) in later.rev().filter_map(|it| Some((it.table, it.former?))) {
            schema.tables[usize::from(id.0)] = self[id].stored_in(&self[former]);
        }
        for table in self.tables.iter().filter(|it| it.audience.is_some()) {
            let fixing = self.children(table);
            let fixing = fixing.filter(|(child, it)| it.fixes_at(child, Position(position.0 - 1)));
            let keys = fixing.flat_map(|(_, it)| &it.parent_columns);
            let fixed: BTreeSet<_> = keys.chain(&table.primary_key).map(|it| it.column).collect();
            let columns = schema.tables[usize::from(table.id.0)].columns.iter_mut();
            (columns.enumerate()).for_each(|(id, column)| column.immutable = fixed.contains(&id));
        }
        schema
    }
}

impl Table {
    /// It with the definition that `former` keeps. What it was called at each position stays the same.
    ///
    /// Every field is listed, here and for a column, so that a new one does not compile until somebody
    /// has decided what a replay is to see of it.
    fn stored_in(&self, former: &Self) -> Self {
        let mut table = Self {
            // No rebuild changes these.
            id: self.id,
            since: self.since,
            primary_key: self.primary_key.clone(),
            audience: self.audience,
            // These say from when and until when they hold.
            name: self.name.clone(),
            past: self.past.clone(),
            references: self.references.clone(),
            referenced_by: self.referenced_by.clone(),
            permissions: self.permissions.clone(),
            versioned_since: self.versioned_since,
            // These are as they were.
            columns: (self.columns.iter().enumerate())
                .map(|(id, column)| column.stored_in(former.columns.get(id)))
                .collect(),
            uniques: former.uniques.clone(),
            strict: former.strict,
            rowid: former.rowid,
            fixed_column: former.fixed_column,
            merges_inserts: former.merges_inserts,
            is_rearranged: former.is_rearranged,
        };
        (table.past).rename(&mut table.name, former.name.clone(), LATEST);
        table
    }

    /// What it was called at `position`.
    pub fn name_at(&self, position: Position) -> Cow<'_, str> {
        self.past.name_at(&self.name, position)
    }

    /// Whether the migration at `position` has dropped the other, older table, and left it that one's name.
    pub(crate) fn has_taken_the_name_of(&self, other: &Self, position: Position) -> bool {
        other.past.dropped == Some(position)
            && other.since < self.since
            && self.since <= position
            && self.past.dropped.is_none_or(|it| it > position)
            && (other.name_at(Position(position.0 - 1)))
                .eq_ignore_ascii_case(&self.name_at(position))
    }

    /// The column that had this name at `position`, as a conflict gives it.
    pub fn column_named_at(&self, name: &str, position: Position) -> Option<ColumnId> {
        self.columns
            .iter()
            .position(|column| column.since <= position && column.name_at(position) == name)
    }

    /// Whether a write at `position` can still give the column a value.
    pub(crate) fn keeps(&self, column: ColumnId, position: Position) -> bool {
        !self.columns[column].past.is_dropped_at(position)
    }

    fn drops(&self) -> impl Iterator<Item = Position> {
        self.columns
            .iter()
            .map(|column| &column.past)
            .chain([&self.past])
            .filter_map(|past| past.dropped)
    }
}

impl Column {
    /// It as a table's earlier definition has it, if that does.
    fn stored_in(&self, former: Option<&Self>) -> Self {
        let Some(old) = former.filter(|it| it.place.is_some()) else {
            return Self {
                place: None,
                not_null: false,
                earlier_value: former.map_or(Some(Value::Null), |_| self.earlier_value.clone()),
                ..self.clone()
            };
        };
        let mut column = Self {
            // No rebuild changes these.
            since: self.since,
            generated: self.generated,
            merge: self.merge,
            earlier_value: self.earlier_value.clone(),
            // These say from when and until when they hold.
            name: self.name.clone(),
            past: self.past.clone(),
            // These are as they were. Which columns are immutable also depends on other tables.
            place: old.place,
            affinity: old.affinity,
            collation: old.collation,
            not_null: old.not_null,
            default: old.default.clone(),
            constrained: old.constrained,
            immutable: old.immutable,
        };
        if column.name != old.name {
            (column.past).rename(&mut column.name, old.name.clone(), LATEST);
        }
        column
    }

    /// What it was called at `position`.
    pub fn name_at(&self, position: Position) -> Cow<'_, str> {
        self.past.name_at(&self.name, position)
    }
}

impl Reference {
    /// Whether it is checked, and its delete action runs, for a write at `position`.
    pub fn holds_at(&self, position: Position) -> bool {
        self.since <= position && self.dropped.is_none_or(|dropped| position < dropped)
    }

    /// Whether it keeps its parent's columns from being updated at `position`. That of a circle table
    /// does so for good, since a replay looks its older rows' parents up by those columns.
    pub(super) fn fixes_at(&self, child: &Table, position: Position) -> bool {
        self.holds_at(position) || child.audience.is_some() && self.since <= position
    }
}
