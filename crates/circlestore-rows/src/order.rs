//! The order of a table's primary key, as bytes that can be compared without SQLite.

use std::ffi::CStr;

use rusqlite::types::ValueRef;
use serde::{Deserialize, Serialize};

use crate::{
    Value,
    key::canonical,
    schema::{Collation, KeyColumn},
};

const NULL: u8 = 0;
const NUMBER: u8 = 1;
const TEXT: u8 = 2;
const BLOB: u8 = 3;
/// A string ends in two zeros, so a zero inside it is followed by this.
const ESCAPE: u8 = 0xff;
const SIGN: u64 = 1 << 63;

/// Some values, which compare as an ascending index on them would.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SortKey(#[serde(with = "serde_bytes")] Vec<u8>);

impl SortKey {
    /// Of the values at these indexes.
    pub(crate) fn new(columns: impl IntoIterator<Item = KeyColumn>, values: &[Value]) -> Self {
        let mut key = Self(Vec::with_capacity(40));
        columns
            .into_iter()
            .for_each(|column| key.push(&values[column.column], column.collation));
        key
    }

    /// Of one value, under the binary collation.
    pub(crate) fn of_binary(value: &Value) -> Self {
        let mut key = Self(Vec::with_capacity(40));
        key.push(value, Collation::Binary);
        key
    }

    pub(crate) fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The bytes of its first value, if that is a text. They need not be UTF-8, or be properly ended.
    pub(crate) fn text_bytes(&self) -> Option<Vec<u8>> {
        take_string(&mut &[self.0.strip_prefix(&[TEXT])?, &[0, 0]].concat()[..])
    }

    /// Values that compare equal to those from which it was made.
    pub(crate) fn values(&self) -> Option<Vec<Value>> {
        let (mut values, mut rest) = (Vec::new(), &self.0[..]);
        while let Some(&class) = rest.split_off_first() {
            values.push(match class {
                NUMBER => take_number(&mut rest)?,
                TEXT => String::from_utf8(take_string(&mut rest)?).ok()?.into(),
                BLOB => take_string(&mut rest)?.into(),
                _ => Value::Null,
            });
        }
        Some(values)
    }

    /// Starts again, with these bytes before the first value.
    pub(crate) fn restart(&mut self, start: &[u8]) {
        start.clone_into(&mut self.0);
    }

    pub(crate) fn push_byte(&mut self, byte: u8) {
        self.0.push(byte);
    }

    /// Whether [`take_exact`] gives back just this value.
    pub(crate) fn keeps_exactly(value: &Value, collation: Collation) -> bool {
        match value {
            Value::Null | Value::Integer(_) => true,
            Value::Real(_) => false,
            Value::Text(text) => collation == Collation::Binary && !text.contains('\0'),
            Value::Blob(bytes) => !bytes.contains(&0),
        }
    }

    pub(crate) fn push(&mut self, value: &Value, collation: Collation) {
        match canonical(value, collation).as_ref().unwrap_or(value) {
            Value::Null => self.0.push(NULL),
            Value::Integer(integer) => {
                let nearest = *integer as f64;
                self.push_number(nearest, (i128::from(*integer) - nearest as i128) as i16);
            }
            Value::Real(real) => self.push_number(*real, 0),
            Value::Text(text) => self.push_string(TEXT, text.as_bytes()),
            Value::Blob(bytes) => self.push_string(BLOB, bytes),
        }
    }

    /// Integers and reals share one order: by the nearest real, then by the distance from it.
    fn push_number(&mut self, nearest: f64, distance: i16) {
        let bits = nearest.to_bits();
        self.0.push(NUMBER);
        self.0
            .extend((if bits & SIGN == 0 { bits | SIGN } else { !bits }).to_be_bytes());
        self.0.extend((distance ^ i16::MIN).to_be_bytes());
    }

    fn push_string(&mut self, class: u8, bytes: &[u8]) {
        self.0.push(class);
        if bytes.contains(&0) {
            self.0.extend(
                bytes
                    .split(|&byte| byte == 0)
                    .collect::<Vec<_>>()
                    .join(&[0, ESCAPE][..]),
            );
        } else {
            self.0.extend(bytes);
        }
        self.0.extend([0, 0]);
    }
}

/// Takes the first value from a key's bytes, without copying it. The key must [keep it exactly](SortKey::keeps_exactly).
pub(crate) fn take_exact<'k>(rest: &mut &'k [u8]) -> Option<ValueRef<'k>> {
    let class = *rest.split_off_first()?;
    if let TEXT | BLOB = class {
        let bytes = CStr::from_bytes_until_nul(rest).ok()?.to_bytes();
        *rest = rest.get(bytes.len() + 2..)?;
        return Some(if class == TEXT {
            ValueRef::Text(bytes)
        } else {
            ValueRef::Blob(bytes)
        });
    }
    match (class == NUMBER).then(|| take_number(rest)) {
        None => Some(ValueRef::Null),
        Some(Some(Value::Integer(integer))) => Some(ValueRef::Integer(integer)),
        Some(_) => None,
    }
}

fn take_number(rest: &mut &[u8]) -> Option<Value> {
    let bits = u64::from_be_bytes(rest.split_off(..8)?.try_into().ok()?);
    let distance = i16::from_be_bytes(rest.split_off(..2)?.try_into().ok()?) ^ i16::MIN;
    let nearest = f64::from_bits(if bits & SIGN == 0 { !bits } else { bits ^ SIGN });
    let integer =
        (nearest.fract() == 0.0).then(|| (nearest as i128).saturating_add(distance.into()));
    Some(
        integer
            .and_then(|integer| integer.try_into().ok())
            .map_or(Value::Real(nearest), Value::Integer),
    )
}

fn take_string(rest: &mut &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        bytes.extend(rest.split_off(..=rest.iter().position(|&byte| byte == 0)?)?);
        if *rest.split_off_first()? != ESCAPE {
            bytes.pop();
            return Some(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sort_keys_compare_as_sqlite_does_and_give_back_equal_values() {
        let integers = [
            i64::MIN,
            i64::MIN + 1,
            -1,
            0,
            1,
            (1 << 53) + 1,
            1 << 53,
            i64::MAX - 1,
            i64::MAX,
        ];
        let reals = [
            f64::NEG_INFINITY,
            -1e19,
            i64::MIN as f64,
            -0.5,
            -0.0,
            1.0,
            i64::MAX as f64,
            1e300,
        ];
        let texts = [
            "", " ", "a", "A", "a ", "a\0", "a\0b", "A\0c", "a\0\0\0", "a\u{1}", "_", "é", "1",
        ];
        let blobs: [&[u8]; 5] = [b"", b"\0", b"\0\xff", b"\0\0", b"a"];
        let mut values: Vec<Value> = integers.map(Value::from).into();
        values.extend(
            reals
                .map(Value::from)
                .into_iter()
                .chain(texts.map(Value::from)),
        );
        values.extend(blobs.map(Value::from));
        let sqlite = rusqlite::Connection::open_in_memory().unwrap();
        for collation in [Collation::Binary, Collation::NoCase, Collation::RTrim] {
            let sql = format!(
                "SELECT (?1 > ?2 COLLATE {0}) - (?1 < ?2 COLLATE {0})",
                collation.sql()
            );
            let compare =
                |a: &Value, b: &Value| sqlite.query_row(&sql, (a, b), |row| row.get::<_, i8>(0));
            let key = |value: &Value| {
                SortKey::new(
                    [KeyColumn {
                        column: 0,
                        collation,
                    }; 2],
                    std::slice::from_ref(value),
                )
            };
            for a in &values {
                assert_eq!(
                    compare(a, &key(a).values().unwrap()[1]).unwrap(),
                    0,
                    "{a:?}"
                );
                for b in &values {
                    assert_eq!(
                        key(a).cmp(&key(b)) as i8,
                        compare(a, b).unwrap(),
                        "{a:?} {b:?}"
                    );
                }
            }
        }
    }
}
