//! Keys and references as values, compared the way SQLite compares them.

use serde::{Deserialize, Serialize};

use crate::{
    Value,
    schema::{Collation, KeyColumn, Reference, Schema, Table, TableId},
    value::{Row, pack},
};

/// One value of one unique key of one table. Two are equal exactly when SQLite's index would say
/// so.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Key(#[serde(with = "serde_bytes")] Vec<u8>);

/// A short hash of a key, or of some values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ShortHash(pub(crate) [u8; 8]);

impl ShortHash {
    pub(crate) fn of(bytes: &[u8]) -> Self {
        let hash = blake3::hash(bytes);
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

impl Key {
    fn new<'v>(
        table: TableId,
        columns: &[KeyColumn],
        values: impl Iterator<Item = &'v Value>,
    ) -> Self {
        let mut bytes = pack(Vec::with_capacity(64), &table);
        for (column, value) in columns.iter().zip(values) {
            let canonical = canonical(value, column.collation);
            bytes = pack(bytes, &(column, canonical.as_ref().unwrap_or(value)));
        }
        Self(bytes)
    }

    /// The row's value for one of its table's keys.
    pub(crate) fn of(table: TableId, columns: &[KeyColumn], row: &Row) -> Self {
        Self::new(table, columns, columns.iter().map(|key| &row[key.column]))
    }

    pub(crate) fn primary(table: &Table, row: &Row) -> Self {
        Self::of(table.id, &table.primary_key, row)
    }

    /// The parent's key that a reference with these values names.
    pub(crate) fn referenced(reference: &Reference, values: &[Value]) -> Self {
        Self::new(reference.parent, &reference.parent_columns, values.iter())
    }

    /// The key with these bytes before its last value, whose collation is binary.
    pub(crate) fn ending_in(start: &[u8], value: &Value) -> Self {
        let canonical = canonical(value, Collation::Binary);
        let mut bytes = Vec::with_capacity(start.len() + 17);
        bytes.extend(start);
        Self(pack(bytes, canonical.as_ref().unwrap_or(value)))
    }

    /// The table of a primary key.
    pub(crate) fn table<'s>(&self, schema: &'s Schema) -> &'s Table {
        &schema[postcard::from_bytes::<TableId>(&self.0).expect("a key begins with its table")]
    }

    /// Whether it is its table's primary key, and no other that is referenced.
    pub(crate) fn is_primary(&self, schema: &Schema) -> bool {
        let table = self.table(schema);
        *self == Self::primary(table, &self.like(table))
    }

    /// The reverse of [`Self::as_bytes`].
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    /// A row that has this primary key, though it may spell it differently, and NULL in its other columns.
    pub(crate) fn like(&self, table: &Table) -> Row {
        let mut row = vec![Value::Null; table.columns.len()];
        let mut rest = postcard::take_from_bytes::<TableId>(&self.0).map_or(&[][..], |it| it.1);
        while let Ok(((key, value), after)) = postcard::take_from_bytes::<(KeyColumn, Value)>(rest)
        {
            row[key.column] = value;
            rest = after;
        }
        row
    }

    /// Its bytes, in a form that stays the same when a migration turns its integers into text, or back.
    pub(crate) fn without_types(&self) -> Vec<u8> {
        let Ok((table, mut rest)) = postcard::take_from_bytes::<TableId>(&self.0) else {
            return self.0.clone();
        };
        let mut bytes = pack(Vec::with_capacity(self.0.len() + 16), &table);
        while let Ok(((key, value), after)) = postcard::take_from_bytes::<(KeyColumn, Value)>(rest)
        {
            bytes = match value {
                Value::Integer(number) => {
                    pack(bytes, &(key.column, Value::from(number.to_string())))
                }
                other => pack(bytes, &(key.column, other)),
            };
            rest = after;
        }
        bytes
    }

    /// It in no more memory than it needs, for a set that may have very many.
    pub(crate) fn compact(&self) -> Self {
        self.clone()
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The one spelling of all the values that compare equal to this one, if this is not already it.
pub(crate) fn canonical(value: &Value, collation: Collation) -> Option<Value> {
    match (value, collation) {
        (Value::Real(real), _) => as_integer(*real).map(Value::Integer),
        (Value::Text(text), Collation::RTrim) => Some(text.trim_end_matches(' ').into()),
        (Value::Text(text), Collation::NoCase) => {
            // NOCASE stops at a NUL, and then compares only the lengths.
            let (compared, ignored) = text.split_at(text.find('\0').unwrap_or(text.len()));
            Some(Value::Text(
                compared.to_ascii_lowercase() + &"\0".repeat(ignored.len()),
            ))
        }
        _ => None,
    }
}

/// The integer that is exactly this real.
pub(crate) fn as_integer(real: f64) -> Option<i64> {
    let in_range = (i64::MIN as f64..i64::MAX as f64).contains(&real);
    (in_range && real.fract() == 0.0).then_some(real as i64)
}

/// The store values that a part which is given back after a restart must take as missing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedParents(pub(crate) Vec<Key>);

impl ReplacedParents {
    pub(crate) fn keys(&self) -> std::collections::BTreeSet<Key> {
        self.0.iter().cloned().collect()
    }
}
