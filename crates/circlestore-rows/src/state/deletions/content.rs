//! What a record holds, and the change that reverses it.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};

use super::Record;
use crate::{
    Identity, Result, RowChange, Value,
    schema::{Column, ColumnId, LATEST, OnDelete, Roles, Schema, Table, TableId},
    state::{
        conflicts,
        kept::{Content, Redoing, Unreadable},
        tables::Tables,
    },
    value::{Row, pack},
};

/// A checkpoint has room for a record of this size. No write leaves a larger row, and only a migration can.
const LARGEST_BYTES: usize = 56 << 20;

/// What a record stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A deleted row.
    Delete,
    /// A row's key, and the former values of the references that a delete has nulled or set to their defaults.
    Update,
    /// The key of a row that was [already set aside](super::missed) when it was deleted.
    Missed,
    /// A store row that circles' [conflicts may need](crate::state::deleted_parents), and no undo brings back. In the store, a
    /// migration has deleted it. In a circle it was too large for conflicts from before format 9.
    Parent,
    /// A deleted row that was too large to keep.
    TooLong,
    /// One that an undo has used, or that has nothing left to tell of.
    Spent,
    /// A deleted row that was forgotten before any undo brought it back, while other records of its write last.
    Expired,
    /// One whose table has been dropped, or whose references are all [superseded](super::superseding).
    Erased,
    /// How far the audience's records have been [forgotten](super::forgetting).
    Forgotten,
    /// What an undo had brought back [before format 7](super::legacy).
    Returned,
    /// The key of a row that an undo has [spelled out](super::spelled_out).
    Undone,
    /// A key that a row has [left](super::legacy::vacated).
    Vacated,
    /// The [position](super::basis) to which the keys of its write's conflicts belong.
    Basis,
    /// The [rows](super::identities) that some of its write's conflicts mean.
    Identities,
    /// A circle's row that has gone with a retired one of the store, and is in no [archive](super::archives) yet.
    Retired,
    /// An archive whose rows are still in their tables.
    Offer,
    /// An archive. It has no content once it has been withdrawn or restored.
    Archive,
    /// One sealed chunk of an archive's [file](super::archive_copies).
    Copy,
}

impl Kind {
    const NAMES: [(Self, &str); 18] = [
        (Self::Delete, "delete"),
        (Self::Update, "update"),
        (Self::Missed, "missed"),
        (Self::Parent, "parent"),
        (Self::TooLong, "too long"),
        (Self::Spent, "spent"),
        (Self::Expired, "expired"),
        (Self::Erased, "erased"),
        (Self::Forgotten, "forgotten"),
        (Self::Returned, "returned"),
        (Self::Undone, "undone"),
        (Self::Vacated, "vacated"),
        (Self::Basis, "basis"),
        (Self::Identities, "identities"),
        (Self::Retired, "retired"),
        (Self::Offer, "offer"),
        (Self::Archive, "archive"),
        (Self::Copy, "copy"),
    ];

    pub(crate) fn name(self) -> &'static str {
        Self::NAMES[self as usize].1
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        Self::NAMES.iter().find(|it| it.1 == name).map(|it| it.0)
    }

    pub(super) fn is_a_whole_row(self) -> bool {
        matches!(self, Self::Delete | Self::Parent | Self::Retired)
    }
}

/// Some values of one row.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deleted {
    pub(crate) table: TableId,
    /// A column that has been dropped is left out.
    pub(crate) values: Vec<(ColumnId, Value)>,
    /// For an update: the defaults that the delete left. It left NULL in the other columns. For what an undo has
    /// spelled out: the columns that it has set, unless it has inserted the row.
    pub(crate) defaults: Vec<(ColumnId, Value)>,
    /// For a missed delete: whether its author was an admin, and a manager. `None` if no reader can check that.
    pub(crate) roles: Option<(bool, bool)>,
    /// The position whose schema the values belong to. It is the delete's, unless a migration has converted them.
    pub(crate) as_of: Position,
    /// From format 9, the row and the parents that it had. It is kept after the rest.
    #[serde(skip)]
    pub(crate) identity: Option<Identity>,
}

impl Deleted {
    pub(super) fn of(
        table: &Table,
        at: Position,
        row: &Row,
        columns: impl Iterator<Item = ColumnId>,
    ) -> Self {
        let kept = columns.filter(|&id| table.keeps(id, at));
        Self {
            table: table.id,
            as_of: at,
            values: kept.map(|id| (id, row[id].clone())).collect(),
            defaults: Vec::new(),
            roles: None,
            identity: None,
        }
    }

    pub(crate) fn named(self, identity: Option<Identity>) -> Self {
        Self { identity, ..self }
    }

    pub(crate) fn row(table: &Table, at: Position, row: &Row) -> Self {
        Self::of(table, at, row, table.sent_columns(at))
    }

    pub(crate) fn missed(table: &Table, at: Position, row: &Row, roles: Roles) -> Self {
        Self {
            roles: Some((roles.is_admin, roles.is_manager)),
            ..Self::of(table, at, row, table.sent_key())
        }
    }

    /// The row's former references, if a delete's action may have changed any.
    pub(crate) fn references(table: &Table, at: Position, old: &Row, new: &Row) -> Option<Self> {
        let cut = table.references.iter().filter(|it| {
            let is_nulled =
                it.on_delete == OnDelete::SetNull && it.columns.iter().all(|&id| new[id].is_null());
            let may_be_reset = it.sets_default && it.columns.iter().any(|&id| new[id] != old[id]);
            it.holds_at(at) && (is_nulled || may_be_reset) && it.values(old).is_some()
        });
        let columns: BTreeSet<_> = cut.flat_map(|it| it.columns.iter().copied()).collect();
        let columns = || columns.iter().copied().filter(|&id| !table.is_key(id));
        columns().next()?;
        let reset = columns().filter(|&id| !new[id].is_null());
        Some(Self {
            defaults: reset.map(|id| (id, new[id].clone())).collect(),
            ..Self::of(table, at, old, table.sent_key().chain(columns()))
        })
    }

    /// How the bytes of a record of this row's [references](Self::references) can start. The key comes first among its
    /// values, but after their number.
    pub(super) fn starts_of_updates(table: &Table, row: &Row) -> impl Iterator<Item = Vec<u8>> {
        let most: usize = table.references.iter().map(|it| it.columns.len()).sum();
        (1..=most).map(|references| {
            let head = pack(
                Vec::new(),
                &(table.id, table.sent_key().count() + references),
            );
            (table.sent_key()).fold(head, |bytes, id| pack(bytes, &(id, &row[id])))
        })
    }

    pub(super) fn encode(&self, kind: Kind) -> (Kind, Value) {
        match self.identity.iter().fold(pack(Vec::new(), self), pack) {
            bytes if bytes.len() > LARGEST_BYTES => (Kind::TooLong, Value::Null),
            bytes => (kind, bytes.into()),
        }
    }

    /// `None` unless it fits the schema. It may come from a false checkpoint.
    fn decode(schema: &Schema, bytes: &[u8]) -> Option<Self> {
        let (deleted, rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        let deleted = deleted.named(postcard::from_bytes(rest).ok());
        let columns = schema.table(deleted.table)?.columns.len();
        let fits = (deleted.values.iter().chain(&deleted.defaults)).all(|it| it.0 < columns);
        fits.then_some(deleted)
    }

    fn value(&self, id: ColumnId) -> Option<&Value> {
        self.values.iter().find(|it| it.0 == id).map(|it| &it.1)
    }

    /// The change that reverses it, while the schema is still the one that its values belong to.
    fn change(self, table: &Table, kind: Kind) -> Option<RowChange> {
        let key: Option<_> = table.sent_key().map(|id| self.value(id).cloned()).collect();
        let (key, mut values) = (key?, self.values);
        Some(match kind {
            Kind::Delete | Kind::Parent | Kind::Retired => {
                let mut row = vec![Value::Null; table.columns.len()];
                values.into_iter().for_each(|(id, value)| row[id] = value);
                let sent = table.sent_columns(self.as_of);
                RowChange::Insert {
                    table: table.id,
                    values: sent.map(|id| std::mem::take(&mut row[id])).collect(),
                }
            }
            Kind::Update => {
                values.retain(|it| !table.is_key(it.0));
                RowChange::Update {
                    table: table.id,
                    key,
                    values,
                }
            }
            _ => RowChange::Delete {
                table: table.id,
                key,
            },
        })
    }
}

/// A record's content as `circlestore_deletions` shows it: a JSON object, under the names of its time.
pub(crate) fn as_json(schema: &Schema, content: &[u8]) -> Option<String> {
    let deleted = Deleted::decode(schema, content)?;
    let table = &schema[deleted.table];
    Some(conflicts::values_content(
        table,
        deleted.as_of,
        &deleted.values,
    ))
}

/// The change that reverses a record. `None` if a migration has dropped all that there was.
pub(crate) type Reversal = Result<Option<RowChange>, Unreadable>;

impl Record {
    /// `None` if it holds nothing that fits the schema.
    pub(crate) fn deleted(&self, schema: &Schema) -> Option<Deleted> {
        match &self.content {
            _ if matches!(
                self.kind,
                Kind::Vacated
                    | Kind::Basis
                    | Kind::Identities
                    | Kind::Offer
                    | Kind::Archive
                    | Kind::Copy
            ) =>
            {
                None
            }
            Value::Blob(bytes) => Deleted::decode(schema, bytes),
            Value::Text(json) => super::legacy::from_json(schema, self, json),
            Value::Null | Value::Integer(_) | Value::Real(_) => None,
        }
    }

    /// The row and the parents that its [reversal](Self::reversal) at `now` means.
    pub(crate) fn identity(
        &self,
        tables: Tables<'_>,
        now: Position,
        reversal: &RowChange,
    ) -> Result<Identity> {
        let deleted = self.deleted(tables.catalog().schema());
        let (place, before) = ((self.home(), now), self.origin.position);
        (deleted.and_then(|it| it.identity)).map_or_else(
            || tables.identity_before(place, reversal, before, &BTreeSet::new()),
            Ok,
        )
    }

    /// For a record of a row: whether it has bytes that the fold cannot have filed.
    pub(crate) fn is_damaged(&self, schema: &Schema) -> bool {
        matches!(&self.content, Value::Blob(bytes) if Deleted::decode(schema, bytes).is_none())
    }

    /// The audience of its row.
    pub(super) fn home(&self) -> Audience {
        match self.kind {
            Kind::Parent => Audience::Store,
            _ => self.audience,
        }
    }

    /// The change that reverses it at `now`: an insert or an update, or for a missed delete that delete. It
    /// follows migrations as a conflict does, and so depends on no row.
    pub(crate) fn reversal(&self, tables: Tables<'_>, now: Position) -> Result<Reversal> {
        let schema = tables.catalog().schema();
        let Some(deleted) = self.deleted(schema) else {
            return Ok(match self.kind {
                Kind::Erased => Ok(None),
                _ => Err(Unreadable),
            });
        };
        let (table, as_of) = (&schema[deleted.table], deleted.as_of);
        if !table.can_hold(self.home()) {
            return Ok(Err(Unreadable));
        }
        let is_added = |it: &Column| as_of < it.since && it.since <= now;
        if schema.migrations_between(as_of, now).is_empty() && !table.columns.iter().any(is_added) {
            return Ok(deleted.change(table, self.kind).map(Some).ok_or(Unreadable));
        }
        let named = |(id, value): &(ColumnId, Value)| {
            let name = table.columns[*id].name_at(as_of);
            (name.into_owned(), value.to_json())
        };
        let columns: Map<String, Json> = deleted.values.iter().map(named).collect();
        let content = Content {
            audience: self.home(),
            position: as_of,
            table: &table.name_at(as_of),
            columns: &columns,
            is_a_whole_row: self.kind.is_a_whole_row(),
        };
        let kind = match self.kind {
            Kind::Delete | Kind::Parent | Kind::Retired => "insert",
            Kind::Update => "update",
            _ => "delete",
        };
        // No verdict depends on a record that is no state, so it can go by all that this device knows.
        let by = match now == LATEST && !self.is_state {
            true => Redoing::Drafting,
            false => Redoing::Folding(now, tables.format_at(now)?),
        };
        let redone = content.redo(kind, tables, by)?;
        Ok(redone.map(|it| it.map(|it| it.change)))
    }

    /// The row with the former `values` of those references that are still as the delete left them. Somebody
    /// may have chosen another parent meanwhile.
    pub(crate) fn relinked(
        &self,
        tables: Tables<'_>,
        (table, row): (&Table, &Row),
        values: &[(ColumnId, Value)],
    ) -> Result<Row> {
        let defaults = match &self.content {
            Value::Text(_) => super::legacy::defaults_in(tables, table, row)?,
            _ => (self.deleted(tables.catalog().schema())).map_or(Vec::new(), |it| it.defaults),
        };
        let is_as_left = |id: ColumnId| match defaults.iter().find(|it| it.0 == id) {
            Some((_, default)) => row[id] == *default,
            None => row[id].is_null() || table.is_key(id),
        };
        let is_changed = |id: &ColumnId| values.iter().any(|it| it.0 == *id);
        let mut relinked = row.clone();
        for (id, value) in values {
            let sharing = table.references.iter().filter(|it| it.columns.contains(id));
            let columns = sharing.flat_map(|it| it.columns.iter().copied());
            if columns.filter(is_changed).chain([*id]).all(is_as_left) {
                relinked[*id] = value.clone();
            }
        }
        Ok(relinked)
    }
}

impl<'a> Tables<'a> {
    /// The table of a change that was made for the schema at `at`, and a row with its key. For an insert that is
    /// the whole row.
    pub(crate) fn row_changed_by(
        &self,
        audience: Audience,
        at: Position,
        change: &RowChange,
    ) -> Option<(&'a Table, Row)> {
        let catalog = self.catalog();
        let table = (catalog.schema().table(change.table())).filter(|it| it.can_hold(audience))?;
        let mut row = catalog.blank_row(table, audience);
        let (columns, values): (Vec<_>, _) = match change {
            RowChange::Insert { values, .. } => (table.sent_columns(at).collect(), values),
            RowChange::Update { key, .. } | RowChange::Delete { key, .. } => {
                (table.sent_key().collect(), key)
            }
        };
        (columns.into_iter().zip(values)).for_each(|(id, value)| row[id] = value.clone());
        Some((table, row))
    }

    /// The same, of the change that reverses a record, if there is one.
    pub(crate) fn row_of_record(
        &self,
        record: &Record,
        at: Position,
    ) -> Result<Option<(&'a Table, Row)>> {
        let change = record.reversal(*self, at)?.ok().flatten();
        Ok(change.and_then(|it| self.row_changed_by(record.home(), at, &it)))
    }

    /// The same, with the row's identity.
    pub(crate) fn named_row_of_record(
        &self,
        record: &Record,
        at: Position,
    ) -> Result<Option<(&'a Table, Row, crate::Identity)>> {
        let Ok(Some(change)) = record.reversal(*self, at)? else {
            return Ok(None);
        };
        let identity = record.identity(*self, at, &change)?;
        let found = self.row_changed_by(record.home(), at, &change);
        Ok(found.map(|(table, row)| (table, row, identity)))
    }
}
