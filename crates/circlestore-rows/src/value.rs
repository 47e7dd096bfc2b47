//! SQLite's values, owned.

use std::borrow::Cow;

use rusqlite::types::{ToSql, ToSqlOutput, ValueRef};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use uuid::{Uuid, fmt::Hyphenated};

/// One SQL value. Two are equal only if they have the same type and the same bits.
#[derive(Debug, Clone, Default)]
pub enum Value {
    /// `NULL`.
    #[default]
    Null,
    /// A 64-bit integer.
    Integer(i64),
    /// A 64-bit float.
    Real(f64),
    /// UTF-8 text.
    Text(String),
    /// Bytes.
    Blob(Vec<u8>),
}

/// A table's row, by column id. A generated column holds [`Value::Null`].
pub(crate) type Row = Vec<Value>;

impl Value {
    /// Whether it is `NULL`.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// The text, if it is text.
    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            _ => None,
        }
    }

    /// Its form in conflicts and in the outbox. What JSON cannot hold becomes `{"blob": "<hex>"}`
    /// or `{"real": "inf"}`.
    pub fn to_json(&self) -> serde_json::Value {
        use serde_json::json;
        match self {
            Self::Null => serde_json::Value::Null,
            Self::Integer(integer) => json!(integer),
            Self::Real(real) if real.is_finite() => json!(real),
            Self::Real(real) => json!({ "real": real.to_string() }),
            Self::Text(text) => json!(text),
            Self::Blob(bytes) => {
                // On 32 bits, the encoder panics for 8 MiB or more at once.
                let pieces = bytes
                    .chunks(1 << 20)
                    .map(|it| data_encoding::HEXLOWER.encode(it));
                json!({ "blob": pieces.collect::<String>() })
            }
        }
    }

    /// The reverse of [`to_json`](Self::to_json).
    pub(crate) fn from_json(json: &serde_json::Value) -> Option<Self> {
        let tagged = |tag| json.get(tag)?.as_str();
        let blob = || {
            data_encoding::HEXLOWER
                .decode(tagged("blob")?.as_bytes())
                .ok()
                .map(Self::Blob)
        };
        match json {
            serde_json::Value::Null => Some(Self::Null),
            serde_json::Value::Number(number) => number
                .as_i64()
                .map(Self::Integer)
                .or(number.as_f64().map(Self::Real)),
            serde_json::Value::String(text) => Some(text.as_str().into()),
            _ => blob().or_else(|| tagged("real")?.parse().ok().map(Self::Real)),
        }
    }

    /// Roughly the bytes that it takes.
    pub(crate) fn size(&self) -> usize {
        match self {
            Self::Text(text) => text.len(),
            Self::Blob(bytes) => bytes.len(),
            _ => 8,
        }
    }

    /// `None` for text that is not UTF-8, which SQLite can hold and a write cannot.
    pub(crate) fn from_sql(value: ValueRef<'_>) -> Option<Self> {
        Some(match value {
            ValueRef::Null => Self::Null,
            ValueRef::Integer(integer) => Self::Integer(integer),
            ValueRef::Real(real) => Self::Real(real),
            ValueRef::Text(bytes) => Self::Text(str::from_utf8(bytes).ok()?.to_owned()),
            ValueRef::Blob(bytes) => Self::Blob(bytes.to_vec()),
        })
    }

    /// The UUID that this text spells exactly as `uuid7()` would.
    pub(crate) fn as_uuid(&self) -> Option<[u8; 16]> {
        let text = self
            .as_text()
            .filter(|text| text.len() == Hyphenated::LENGTH)?;
        let lowercase = !text.bytes().any(|byte| byte.is_ascii_uppercase());
        Uuid::try_parse(text)
            .ok()
            .filter(|_| lowercase)
            .map(Uuid::into_bytes)
    }
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Null, Self::Null) => true,
            (Self::Integer(a), Self::Integer(b)) => a == b,
            (Self::Real(a), Self::Real(b)) => a.to_bits() == b.to_bits(),
            (Self::Text(a), Self::Text(b)) => a == b,
            (Self::Blob(a), Self::Blob(b)) => a == b,
            _ => false,
        }
    }
}

impl Eq for Value {}

impl ToSql for Value {
    fn to_sql(&self) -> rusqlite::Result<ToSqlOutput<'_>> {
        Ok(ToSqlOutput::Borrowed(self.into()))
    }
}

impl<'a> From<&'a Value> for ValueRef<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Null => ValueRef::Null,
            Value::Integer(integer) => ValueRef::Integer(*integer),
            Value::Real(real) => ValueRef::Real(*real),
            Value::Text(text) => ValueRef::Text(text.as_bytes()),
            Value::Blob(bytes) => ValueRef::Blob(bytes),
        }
    }
}

macro_rules! value_from {
    ($($from:ty => $variant:ident),*) => {$(
        impl From<$from> for Value {
            fn from(value: $from) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

value_from!(bool => Integer, i32 => Integer, i64 => Integer, f64 => Real);
value_from!(&str => Text, String => Text, &[u8] => Blob, Vec<u8> => Blob);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

/// A value on the wire. Keys are mostly UUIDs, which take 17 bytes this way instead of 38.
#[derive(Serialize, Deserialize)]
enum WireValue<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(Cow<'a, str>),
    Blob(#[serde(borrow, with = "serde_bytes")] Cow<'a, [u8]>),
    Uuid([u8; 16]),
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let packed = match self {
            Self::Null => WireValue::Null,
            Self::Integer(integer) => WireValue::Integer(*integer),
            Self::Real(real) => WireValue::Real(*real),
            Self::Text(text) => self
                .as_uuid()
                .map_or(WireValue::Text(text.into()), WireValue::Uuid),
            Self::Blob(bytes) => WireValue::Blob(bytes.into()),
        };
        packed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match WireValue::deserialize(deserializer)? {
            WireValue::Null => Self::Null,
            WireValue::Integer(integer) => Self::Integer(integer),
            WireValue::Real(real) => Self::Real(real),
            WireValue::Text(text) => Self::Text(text.into_owned()),
            WireValue::Blob(bytes) => Self::Blob(bytes.into_owned()),
            WireValue::Uuid(bytes) => Self::Text(Uuid::from_bytes(bytes).to_string()),
        })
    }
}

/// The length of the texts and blobs among these values.
pub(crate) fn bytes_in<'v>(values: impl IntoIterator<Item = &'v Value>) -> u64 {
    let long = values
        .into_iter()
        .filter(|it| matches!(it, Value::Text(_) | Value::Blob(_)));
    long.map(|it| it.size() as u64).sum()
}

/// Roughly the memory that a row takes on a 64-bit machine. It is the same on every platform, and must stay as it is:
/// the fold of format 7 depends on it.
pub(crate) fn memory_of(row: &Row) -> usize {
    const BESIDE_A_VALUE: usize = 32;
    row.iter().map(|it| BESIDE_A_VALUE + it.size()).sum()
}

/// Appends postcard's encoding, which cannot fail for this crate's types.
pub(crate) fn pack(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    circlestore_protocol::codec::append(bytes, value)
}
