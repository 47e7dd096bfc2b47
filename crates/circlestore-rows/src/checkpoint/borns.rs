//! The [`Born`] of a row's primary key, as a part of the row's record.
//!
//! It is kept as a [version](crate::state::born) under the key's own bytes. As a record of its own it would repeat that key,
//! which is most of a small row. So a block of rows can have one more column, which says what becomes of each key's `Born`.
//! The rows of one write have the same value there, and it is spelled out once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use circlestore_protocol::Audience;
use rusqlite::{Connection, types::ValueRef};

use super::{inserts::Inserts, load::MISSHAPEN};
use crate::{
    Born, Result, Value,
    key::Key,
    order::SortKey,
    schema::{KeyColumn, Table, TableId},
    state::{
        born::{self, Names},
        changes::ChangedColumns,
        index_edits::EditBatch,
        tables::Tables,
        versions::{self, Revision, Version, Versioned, Versions},
    },
    value::{Row, pack},
};

/// The eight bytes of each name, or none if the key has no record.
fn value_of(version: Option<&Version>) -> Value {
    let Names { born, merged } = match version {
        Some(version) => version.as_names(),
        None => return Value::Blob(Vec::new()),
    };
    let names = [born].into_iter().chain(merged);
    Value::Blob(names.flat_map(|it| it.0.to_le_bytes()).collect())
}

fn has_only_names(version: &Version) -> bool {
    Version::of_names(&version.as_names()) == *version
}

fn version_of(value: &Value) -> Result<Option<Version>> {
    let Value::Blob(bytes) = value else {
        return Err(MISSHAPEN);
    };
    let (names, []) = bytes.as_chunks() else {
        return Err(MISSHAPEN);
    };
    let mut names = names.iter().map(|it| Born(i64::from_le_bytes(*it)));
    Ok(names.next().map(|born| {
        let merged = names.collect();
        Version::of_names(&Names { born, merged })
    }))
}

/// If a version is the `Born` of a primary key: its table, and a row that has only that key.
fn row_named_by<'t>(
    tables: Tables<'t>,
    audience: Audience,
    key: &SortKey,
) -> Option<(&'t Table, Row)> {
    // An earlier checkpoint's publisher may have chosen the bytes.
    let (id, mut rest) = postcard::take_from_bytes(key.as_bytes()).ok()?;
    let table = tables.catalog().schema().table(id)?;
    let mut like = vec![Value::Null; table.columns.len()];
    for key in &table.primary_key {
        ((_, like[key.column]), rest) =
            postcard::take_from_bytes::<(KeyColumn, Value)>(rest).ok()?;
    }
    let is_its_own = table.can_hold(audience) && table.audience_of(&like) == Some(audience);
    (is_its_own && Key::primary(table, &like).as_bytes() == key.as_bytes()).then_some((table, like))
}

/// Whether a full checkpoint leaves this version to its row's record.
pub(super) fn is_carried(tables: Tables<'_>, of: &Versioned, version: &Version) -> Result<bool> {
    let is_a_born = of.table == born::TABLE && has_only_names(version);
    match is_a_born.then(|| row_named_by(tables, of.audience, &of.key)) {
        Some(Some((table, like))) => Ok(tables.row(table, &like)?.is_some()),
        Some(None) | None => Ok(false),
    }
}

/// For a delta checkpoint, the rows of each table whose records say what has become of their `Born`.
#[derive(Default)]
pub(super) struct RebornRows(BTreeMap<TableId, BTreeSet<SortKey>>);

impl RebornRows {
    /// Takes a key whose `Born` has changed, if it is a primary key. Its row is then among the `changed` ones.
    pub(super) fn take(
        &mut self,
        (tables, audience): (Tables<'_>, Audience),
        key: &SortKey,
        changed: &mut BTreeMap<TableId, BTreeMap<SortKey, ChangedColumns>>,
    ) -> bool {
        let Some((table, like)) = row_named_by(tables, audience, key) else {
            return false;
        };
        let key = SortKey::new(table.sort_columns(), &like);
        (changed.entry(table.id).or_default()).insert(key.clone(), ChangedColumns::WHOLE_ROW);
        self.0.entry(table.id).or_default().insert(key);
        true
    }

    pub(super) fn of(&self, table: TableId) -> BornColumn<'_> {
        self.0
            .get(&table)
            .map_or(BornColumn::Absent, BornColumn::Changed)
    }
}

/// Which records of one table say something in that column.
#[derive(Clone, Copy)]
pub(super) enum BornColumn<'a> {
    Absent,
    /// In a full checkpoint, those whose key has a record.
    Recorded,
    Changed(&'a BTreeSet<SortKey>),
}

impl BornColumn<'_> {
    pub(super) fn of_all_rows(
        tables: Tables<'_>,
        audience: Audience,
        table: TableId,
    ) -> Result<Self> {
        let start = pack(Vec::new(), &table);
        let (before, mut has_any) = (born::record(audience, &Key::from_bytes(&start)), false);
        Versions(tables.connection()).scan(audience, Some(&before), |first, _| {
            has_any = first.table == born::TABLE && first.key.as_bytes().starts_with(&start);
            false
        })?;
        Ok(if has_any {
            Self::Recorded
        } else {
            Self::Absent
        })
    }

    /// What the record of this row has there. NULL says nothing.
    pub(super) fn value(
        self,
        (tables, audience): (Tables<'_>, Audience),
        table: &Table,
        row: &Row,
    ) -> Result<Option<Value>> {
        let get = || {
            Versions(tables.connection()).get(&born::record(audience, &Key::primary(table, row)))
        };
        Ok(match self {
            Self::Absent => None,
            Self::Recorded => Some(
                get()?
                    .filter(has_only_names)
                    .map(|it| value_of(Some(&it)))
                    .into(),
            ),
            Self::Changed(keys) if keys.contains(&SortKey::new(table.sort_columns(), row)) => {
                Some(value_of(get()?.as_ref()))
            }
            Self::Changed(_) => Some(Value::Null),
        })
    }
}

/// The `Born` that a record gives to a new row, as it was written.
pub(super) struct NewBorn(Value);

impl NewBorn {
    /// Any other value is for [`set`].
    pub(super) fn of(value: Value) -> Result<Self, Value> {
        match &value {
            Value::Blob(it) if !it.is_empty() && it.len() % 8 == 0 => Ok(Self(value)),
            _ => Err(value),
        }
    }

    /// What storing it does. It needs no database.
    pub(super) fn revision(&self, audience: Audience, key: &Key) -> Revision {
        Revision {
            row: born::record(audience, key),
            old: None,
            new: version_of(&self.0).unwrap_or_default(),
        }
    }
}

/// Does what a record says in that column, and returns the change for the digest.
pub(super) fn set(
    connection: &Connection,
    audience: Audience,
    key: &Key,
    value: &Value,
) -> Result<Revision> {
    let (row, new) = (born::record(audience, key), version_of(value)?);
    let old = Versions(connection).get(&row)?;
    if old != new {
        Versions(connection).set(&row, new.as_ref())?;
    }
    Ok(Revision { row, old, new })
}

/// Stores new `Born`s, each given as its key and its encoded version. Returns the removal of any that they replace.
pub(super) fn insert(
    connection: &Connection,
    audience: Audience,
    borns: &EditBatch,
) -> Result<Vec<Revision>> {
    let keys = || borns.iter().map(|it| it.0);
    let Some((first, last)) = keys().min().zip(keys().max()) else {
        return Ok(Vec::new());
    };
    // The section of versions seldom has any of these keys, and one look spares a search for each.
    let among = versions::on_table_of!(
        audience,
        "SELECT 1 FROM",
        "WHERE audience = +? AND table_id = +? AND key BETWEEN +? AND +?"
    );
    let mut replaced = Vec::new();
    if (connection.prepare_cached(among)?).exists((
        audience.to_string(),
        born::TABLE.0,
        first,
        last,
    ))? {
        for key in keys() {
            replaced.push(set(
                connection,
                audience,
                &Key::from_bytes(key),
                &value_of(None),
            )?);
        }
    }
    static INSERTS: LazyLock<[Inserts; 2]> = LazyLock::new(|| {
        [versions::OF_THE_STORE, versions::OF_CIRCLES].map(|it| Inserts::new(it, 4))
    });
    let inserts = &INSERTS[usize::from(audience != Audience::Store)];
    let (audience, table) = (
        audience.to_string(),
        ValueRef::Integer(born::TABLE.0.into()),
    );
    inserts.run(
        connection,
        &Vec::from_iter(borns.iter()),
        |&(key, version)| [audience.as_str().into(), table, key.into(), version.into()].into_iter(),
    )?;
    Ok(replaced)
}
