//! Reading a conflict back as the change that restores it.
//!
//! The fold does this for the conflicts that a restore names. So the change depends only on the
//! conflict and on the schema as it was at the restore's position, never on a later migration that
//! this reader happens to have.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use circlestore_protocol::{Audience, Position, StoreFormat, UserId, WriteId};
use serde_json::{Map, Value as Json};

use super::{
    conflicts::Conflict,
    converting::Since,
    sql,
    tables::{Tables, read_row},
};
use crate::{
    Error, Identity, KeptIdentity, Loss, Read, Result, RowChange, Value,
    schema::{ColumnId, LATEST, Rewrite, Table},
    sum::Number,
};

/// A row of `circlestore_conflicts`.
pub(crate) struct Kept {
    pub(crate) audience: Audience,
    pub(crate) position: Position,
    pub(crate) ordinal: u32,
    /// In how many audiences the same write's conflicts must be restored with it.
    pub(crate) parts: usize,
    is_by_a_migration: bool,
    error: String,
    table: Option<String>,
    change: Option<String>,
    content: String,
    meaning: RowsMeant,
}

/// What tells which rows a kept change means.
#[derive(Debug, Clone)]
pub(crate) enum RowsMeant {
    Named(KeptIdentity),
    /// It is from before format 9, and means the rows that had its keys just before this position.
    KeyedBefore(Position),
}

/// The content does not fit the schema, or cannot be converted to it. It may come from a dishonest
/// writer.
pub(crate) struct Unreadable;

/// A change that restores something, unless all that it would bring back has been dropped.
pub(crate) type Redone = Result<Option<Redo>, Unreadable>;

/// By what a conflict is turned back into a change.
#[derive(Clone, Copy)]
pub(crate) enum Redoing {
    /// By a device that drafts a write. It goes by the newest rules, and by the rows in view.
    Drafting,
    /// By the fold at this position, under this format's rules. It reads no row.
    Folding(Position, StoreFormat),
}

impl Redoing {
    fn position_and_format(self) -> (Position, StoreFormat) {
        match self {
            Self::Drafting => (LATEST, StoreFormat::NEWEST),
            Self::Folding(position, format) => (position, format),
        }
    }
}

/// A change that restores a conflict.
#[derive(PartialEq)]
pub(crate) struct Redo {
    pub(crate) change: RowChange,
    /// The `sum` columns for which an update holds an amount to add, as if its author had read
    /// zero.
    pub(crate) amounts: Vec<ColumnId>,
}

impl Tables<'_> {
    /// The audience's conflicts at `position` that have these ordinals, in order.
    pub(crate) fn kept(
        &self,
        audience: Audience,
        position: Position,
        ordinals: &Range<u32>,
    ) -> Result<Vec<Kept>> {
        let select = "SELECT * FROM circlestore_conflicts \
                      WHERE audience = +? AND position = +? AND ordinal >= ? AND ordinal < ? ORDER BY ordinal";
        let parameters = (
            audience.to_string(),
            sql(position),
            ordinals.start,
            ordinals.end,
        );
        let read = |row: &rusqlite::Row<'_>| {
            Kept::of(&read_row(row)?).ok_or(Error::Damaged("record of conflicts"))
        };
        let mut select = self.connection().prepare_cached(select)?;
        let mut kept: Vec<Kept> = select
            .query_and_then(parameters, read)?
            .collect::<Result<_>>()?;
        let mut named = self.identities_of_conflicts((audience, position), ordinals)?;
        let before = self.basis_of(audience, position)?.keys_before;
        for it in &mut kept {
            it.meaning = (named.remove(&it.ordinal))
                .map_or(RowsMeant::KeyedBefore(before), RowsMeant::Named);
        }
        Ok(kept)
    }
}

impl Kept {
    /// From all the columns of its row.
    pub(crate) fn of(row: &[Value]) -> Option<Self> {
        let text = |column: usize| row.get(column)?.as_text();
        let number = |column: usize| match row.get(column)? {
            Value::Integer(number) => Some(*number),
            _ => None,
        };
        Some(Self {
            audience: text(0)?.parse().ok()?,
            position: Position(number(1)?.cast_unsigned()),
            ordinal: number(2)?.try_into().ok()?,
            is_by_a_migration: text(4)?.parse().ok() == Some(UserId::default()),
            error: text(5)?.to_owned(),
            table: text(6).map(str::to_owned),
            change: text(7).map(str::to_owned),
            content: text(8)?.to_owned(),
            parts: usize::try_from(number(10)?).unwrap_or(usize::MAX),
            meaning: RowsMeant::KeyedBefore(Position::START),
        })
    }

    /// One change of a write that never entered the log: its table, its kind and its content, under the schema at
    /// `position`.
    pub(crate) fn of_rejected(
        audience: Audience,
        position: Position,
        (table, change, content): (String, String, String),
        meaning: RowsMeant,
    ) -> Self {
        Self {
            audience,
            position,
            ordinal: 0,
            parts: 1,
            is_by_a_migration: false,
            error: String::new(),
            table: Some(table),
            change: Some(change),
            content,
            meaning,
        }
    }

    /// `None` if it is from before format 9.
    pub(crate) fn recorded_identity(&self) -> Option<&KeptIdentity> {
        match &self.meaning {
            RowsMeant::Named(identity) => Some(identity),
            RowsMeant::KeyedBefore(_) => None,
        }
    }

    /// The row and the parents that the change which [restores](Self::redo) it at `now` means. If it is from before format 9, a
    /// row also counts that a write which it `builds_on` has inserted.
    pub(crate) fn identity(
        &self,
        tables: Tables<'_>,
        (now, change): (Position, &RowChange),
        builds_on: &BTreeSet<WriteId>,
    ) -> Result<Identity> {
        let before = match &self.meaning {
            RowsMeant::Named(kept) => return Ok(kept.identity.clone()),
            RowsMeant::KeyedBefore(position) => *position,
        };
        let identity = tables.identity_before((self.audience, now), change, before, builds_on)?;
        // The row that had the key then is the one to which a lost insert has lost.
        Ok(match self.is_an_insert() && !self.is_a_former_row() {
            true => Identity {
                parents: identity.parents,
                ..Identity::default()
            },
            false => identity,
        })
    }

    /// Whether it is a row that went with its parent, and not a change that had no effect.
    pub(crate) fn is_set_aside(&self) -> bool {
        self.error == "ParentDeleted"
    }

    /// Whether it is a row that a delete or a migration has taken out of its table. Any other holds
    /// only what some writer claimed.
    pub(crate) fn is_a_former_row(&self) -> bool {
        self.is_set_aside() || self.is_by_a_migration
    }

    /// Whether it is a change that applied, but for its dropped columns or a migration's copy of its row.
    fn has_applied(&self) -> bool {
        matches!(&*self.error, "ColumnDropped" | "MissedCopy")
    }

    /// Whether it is an insert that had no effect, or a row that a migration has set aside.
    pub(crate) fn is_an_insert(&self) -> bool {
        self.change.as_deref() == Some("insert")
    }

    /// It as a conflict of a later position. `None` if its content cannot be given that position's names and values.
    pub(crate) fn carried_to(self, tables: Tables<'_>, now: Position) -> Result<Option<Conflict>> {
        let identity = self.recorded_identity().cloned();
        if self.is_set_aside() {
            let redo = self
                .redo(tables, Redoing::Folding(now, tables.format_at(now)?))?
                .ok()
                .flatten();
            let row = redo.and_then(|it| tables.row_changed_by(self.audience, now, &it.change));
            return Ok(row
                .map(|(table, row)| Conflict::parent_deleted(table, now, &row).meaning(identity)));
        }
        let schema = tables.catalog().schema();
        let table = self
            .table
            .as_ref()
            .and_then(|it| schema.table_named_at(it, self.position));
        let is_renamed = table.is_some_and(|table| {
            table.name_at(self.position) != table.name_at(now)
                || (table.columns.iter()).any(|it| it.name_at(self.position) != it.name_at(now))
        });
        let means_the_same =
            !is_renamed && schema.migrations_between(self.position, now).is_empty();
        Ok(
            (means_the_same && self.parts == 1 && !self.is_by_a_migration).then(|| Conflict {
                error: self.error.into(),
                table: self.table,
                change: self.change.map(Into::into),
                content: self.content,
                parts: 1,
                identity,
            }),
        )
    }

    /// The change that restores it.
    pub(crate) fn redo(&self, tables: Tables<'_>, by: Redoing) -> Result<Redone> {
        if self.has_applied() {
            return Ok(Ok(None));
        }
        let kind = match self.is_set_aside() {
            true => Some("insert"),
            false => self.change.as_deref(),
        };
        let (Some(kind), Some(table), Ok(columns)) =
            (kind, &self.table, serde_json::from_str(&self.content))
        else {
            return Ok(Err(Unreadable));
        };
        let content = Content {
            audience: self.audience,
            position: self.position,
            table,
            columns: &columns,
            is_a_whole_row: false,
        };
        if by.position_and_format().1.rules().converts_exactly
            && self.is_unconverted(tables, &content)?
        {
            return Ok(Err(Unreadable));
        }
        content.redo(kind, tables, by)
    }

    /// A lost change as its author made it, if it has a value for a column that has since been dropped and lives on in no other.
    pub(crate) fn with_what_is_dropped(&self, tables: Tables<'_>) -> Result<Option<RowChange>> {
        let schema = tables.catalog().schema();
        let (Some(kind), Some(name), Ok(columns)) = (
            &self.change,
            &self.table,
            serde_json::from_str::<Map<_, _>>(&self.content),
        ) else {
            return Ok(None);
        };
        let table = schema.table_named_at(name, self.position);
        let is_a_lost_change = !self.is_a_former_row() && !self.has_applied();
        let Some(table) = table.filter(|it| is_a_lost_change && it.past.dropped.is_none()) else {
            return Ok(None);
        };
        let content = Content {
            audience: self.audience,
            position: self.position,
            table: name,
            columns: &columns,
            is_a_whole_row: false,
        };
        let missed = content.since(tables, Redoing::Drafting).missed(table)?;
        let is_dropped = |(name, value): (&String, &Json)| {
            let id = table
                .column_named_at(name, self.position)
                .filter(|_| !value.is_null());
            id.is_some_and(|id| {
                table.keeps(id, self.position)
                    && !table.keeps(id, LATEST)
                    && !missed.has_drawn_on(id)
            })
        };
        let original = || {
            content
                .change(kind, tables, table, (self.position, LATEST))
                .ok()
                .flatten()
        };
        Ok(columns
            .iter()
            .any(is_dropped)
            .then(original)
            .flatten()
            .map(|it| it.change))
    }

    /// Whether its values are those of an older schema than its position had. A migration keeps a row as
    /// it was if the conversion fails on it, and then that fails again.
    fn is_unconverted(&self, tables: Tables<'_>, content: &Content<'_>) -> Result<bool> {
        let failures = [Loss::CheckFailed, Loss::TooCostly].map(Loss::name);
        if !self.is_by_a_migration || !failures.contains(&&*self.error) {
            return Ok(self.error == Loss::SchemaChanged.name());
        }
        let catalog = tables.catalog();
        let Some(table) = catalog
            .schema()
            .table_named_at(content.table, self.position)
        else {
            return Ok(false);
        };
        let mut row = catalog.blank_row(table, self.audience);
        for (name, json) in content.columns {
            let value = table
                .column_named_at(name, self.position)
                .zip(Value::from_json(json));
            value.into_iter().for_each(|(id, value)| row[id] = value);
        }
        let mut rewrites = catalog.schema().rewrites().iter().enumerate();
        let own = rewrites.find(|(_, it)| it.position == self.position && it.table == table.id);
        let convert = |(index, it): (_, &Rewrite)| {
            Some(catalog.convert(index, it.conversion.as_ref()?, &row))
        };
        match own.and_then(convert).transpose() {
            Err(Error::Rule(_)) => Ok(true),
            converted => converted.map(|_| false),
        }
    }
}

/// A row or a change as JSON, under the names that held at its position.
pub(crate) struct Content<'a> {
    pub(crate) audience: Audience,
    pub(crate) position: Position,
    pub(crate) table: &'a str,
    pub(crate) columns: &'a Map<String, Json>,
    /// Whether it had every column at first, so that a missing one has been erased.
    pub(crate) is_a_whole_row: bool,
}

impl Content<'_> {
    /// It as an `insert`, an `update` or a `delete`: converted across the migrations since, and then without what has
    /// been dropped. An update is converted only if its own values are enough for that, so it never sets another column.
    pub(crate) fn redo(&self, kind: &str, tables: Tables<'_>, by: Redoing) -> Result<Redone> {
        let (now, format) = by.position_and_format();
        if !format.rules().writers_convert_late_writes {
            return self.redo_as_readers_did(kind, tables, (now, format));
        }
        let schema = tables.catalog().schema();
        let Some(table) = schema.table_named_at(self.table, self.position) else {
            return Ok(Err(Unreadable));
        };
        let missed = self.since(tables, by).missed(table)?;
        // A dropped column's value may live on in another.
        let kept_at = if missed.is_nothing() {
            now
        } else {
            self.position
        };
        if table.past.is_dropped_at(kept_at) {
            return Ok(Ok(None));
        }
        let last = (table.past.dropped).map_or(now, |it| now.min(Position(it.0 - 1)));
        let Redo { change, amounts } = match self.change(kind, tables, table, (kept_at, last)) {
            Ok(Some(redo)) if !missed.is_nothing() => redo,
            as_it_is => return Ok(as_it_is),
        };
        let is_erased =
            |id: ColumnId| !(self.columns).contains_key(&*table.columns[id].name_at(self.position));
        let mut columns = table.changeable_columns(self.position);
        if self.is_a_whole_row && columns.any(|id| is_erased(id) && missed.has_drawn_on(id)) {
            return Ok(Err(Unreadable));
        }
        // It is made as if its author had read zero where it holds an amount.
        let read: Read = amounts.iter().map(|&id| (id, Value::Integer(0))).collect();
        let change = match missed.convert(&change, (&read, &Read::new()), None) {
            Err(Error::Rule(_)) => return Ok(Err(Unreadable)),
            converted => converted?.change,
        };
        let change = without_dropped(&schema[change.table()], change, now);
        Ok(Ok(change.map(|change| Redo { change, amounts })))
    }

    fn since<'t>(&self, tables: Tables<'t>, by: Redoing) -> Since<'t> {
        Since {
            tables,
            audience: self.audience,
            seen: tables.catalog().schema().rewrites_through(self.position),
            first_seen: None,
            now: by.position_and_format().0,
            is_a_verdict: matches!(by, Redoing::Folding(..)),
        }
    }

    /// It as a change to the columns that its table has at `last`, with the values of those that
    /// remain at `kept_at`.
    pub(super) fn change(
        &self,
        kind: &str,
        tables: Tables<'_>,
        table: &Table,
        (kept_at, last): (Position, Position),
    ) -> Redone {
        if !table.can_hold(self.audience) {
            return Err(Unreadable);
        }
        let (mut values, amounts) = self.values(table, kept_at, kind == "update")?;
        let new_keys = self.new_keys(table)?;
        let mut key = || {
            table
                .sent_key()
                .map(|id| values.remove(&id).ok_or(Unreadable))
                .collect::<Result<_, _>>()
        };
        let change = match kind {
            "delete" => RowChange::Delete {
                table: table.id,
                key: key()?,
            },
            // The key only finds the row. Its collation or its lack of affinity may let the row
            // spell it differently.
            "update" => {
                let key = key()?;
                values.extend(new_keys);
                if values.is_empty() {
                    return Ok(None);
                }
                RowChange::Update {
                    table: table.id,
                    key,
                    values: values.into_iter().collect(),
                }
            }
            "insert" => {
                let defaults = tables.catalog().defaults(table.id);
                let value = |id| match values.remove(&id) {
                    Some(value) => value,
                    None if table.keeps(id, kept_at) => defaults[id].clone(),
                    None => Value::Null,
                };
                RowChange::Insert {
                    table: table.id,
                    values: table.sent_columns(last).map(value).collect(),
                }
            }
            _ => return Err(Unreadable),
        };
        Ok(Some(Redo { change, amounts }))
    }

    /// What an update of the primary key gives its columns.
    fn new_keys(&self, table: &Table) -> Result<Vec<(ColumnId, Value)>, Unreadable> {
        let updated =
            (self.columns.iter()).filter_map(|(name, json)| Some((name, json.get("to")?)));
        let read = |(name, json): (&String, _)| {
            (table.column_named_at(name, self.position)).zip(Value::from_json(json))
        };
        updated.map(|it| read(it).ok_or(Unreadable)).collect()
    }

    /// The values of the columns that remain at `now`, and which of them are amounts.
    fn values(
        &self,
        table: &Table,
        now: Position,
        may_add: bool,
    ) -> Result<(BTreeMap<ColumnId, Value>, Vec<ColumnId>), Unreadable> {
        let (mut values, mut amounts) = (BTreeMap::new(), Vec::new());
        for (name, json) in self.columns {
            let id = table
                .column_named_at(name, self.position)
                .ok_or(Unreadable)?;
            let column = &table.columns[id];
            // Content must not be able to choose its audience.
            if column.generated || table.is_audience_column(id) {
                return Err(Unreadable);
            }
            if !table.keeps(id, now) {
                continue;
            }
            let value = match json
                .get("add")
                .filter(|_| may_add && column.merge.is_kept_as_amount())
            {
                Some(amount) => {
                    amounts.push(id);
                    let amount = Value::from_json(amount).as_ref().and_then(Number::of);
                    amount.and_then(|amount| amount.stored_as(column.affinity))
                }
                None => Value::from_json(json.get("from").unwrap_or(json)),
            };
            values.insert(id, value.ok_or(Unreadable)?);
        }
        Ok((values, amounts))
    }
}

/// The change without what has been dropped by `now`, unless nothing is left.
pub(super) fn without_dropped(
    table: &Table,
    mut change: RowChange,
    now: Position,
) -> Option<RowChange> {
    match &mut change {
        _ if table.past.is_dropped_at(now) => return None,
        RowChange::Insert { values, .. } => {
            let values = table.sent_columns(now).zip(values);
            (values.filter(|(id, _)| !table.keeps(*id, now))).for_each(|it| *it.1 = Value::Null);
        }
        RowChange::Update { values, .. } => {
            values.retain(|(id, _)| table.keeps(*id, now));
            values.first()?;
        }
        RowChange::Delete { .. } => {}
    }
    Some(change)
}
