//! SQL values as JSON, without loss in any language.
//!
//! Null, text, and the numbers that a double holds exactly are themselves. The others are
//! `{"integer": "<decimal>"}`, `{"real": "Infinity"}` and `{"blob": "<Base64>"}`.

use circlestore::Value;
use data_encoding::BASE64;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use serde_json::Value as Json;

const LARGEST_EXACT: u64 = (1 << 53) - 1;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Tagged {
    Integer(String),
    Real(String),
    Blob(String),
}

struct Outgoing<'a>(&'a Value);

impl Serialize for Outgoing<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tagged = match self.0 {
            Value::Null => return serializer.serialize_unit(),
            Value::Text(text) => return serializer.serialize_str(text),
            Value::Integer(small) if small.unsigned_abs() <= LARGEST_EXACT => {
                return serializer.serialize_i64(*small);
            }
            Value::Real(real) if real.is_finite() => return serializer.serialize_f64(*real),
            Value::Integer(large) => Tagged::Integer(large.to_string()),
            Value::Real(infinite) => Tagged::Real(
                if *infinite < 0.0 {
                    "-Infinity"
                } else {
                    "Infinity"
                }
                .into(),
            ),
            Value::Blob(bytes) => Tagged::Blob(to_base64(bytes)),
        };
        tagged.serialize(serializer)
    }
}

fn read_value(json: Json) -> Result<Value, &'static str> {
    const NO_VALUE: &str = "a parameter is not a SQL value";
    Ok(match json {
        Json::Null => Value::Null,
        Json::Number(number) => match number.as_i64() {
            Some(integer) => integer.into(),
            None => number.as_f64().ok_or(NO_VALUE)?.into(),
        },
        Json::String(text) => text.into(),
        tagged => match Tagged::deserialize(tagged).map_err(|_| NO_VALUE)? {
            Tagged::Integer(text) => Value::Integer(
                text.parse()
                    .map_err(|_| "an integer does not fit in 64 bits")?,
            ),
            Tagged::Real(text) => {
                // SQLite would store NaN as NULL.
                let real = text.parse().ok().filter(|real: &f64| !real.is_nan());
                Value::Real(real.ok_or("a real is not a number")?)
            }
            Tagged::Blob(text) => Value::Blob(
                BASE64
                    .decode(text.as_bytes())
                    .map_err(|_| "a blob is not Base64")?,
            ),
        },
    })
}

pub(crate) fn read_values<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Value>, D::Error> {
    let values = Vec::<Json>::deserialize(deserializer)?;
    values
        .into_iter()
        .map(|value| read_value(value).map_err(D::Error::custom))
        .collect()
}

pub(crate) fn write_rows<S: Serializer>(
    rows: &[Vec<Value>],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(
        rows.iter()
            .map(|row| row.iter().map(Outgoing).collect::<Vec<_>>()),
    )
}

pub(crate) fn write_row<S: Serializer>(
    row: &Option<Vec<Value>>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let row = row
        .as_ref()
        .map(|row| Vec::from_iter(row.iter().map(Outgoing)));
    row.serialize(serializer)
}

pub(crate) fn write_value<S: Serializer>(value: &Value, serializer: S) -> Result<S::Ok, S::Error> {
    Outgoing(value).serialize(serializer)
}

pub(crate) fn write_integer<S: Serializer>(
    integer: &Option<i64>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    Outgoing(&integer.map_or(Value::Null, Value::Integer)).serialize(serializer)
}

pub(crate) fn read_integer<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<i64>, D::Error> {
    match read_value(Json::deserialize(deserializer)?).map_err(D::Error::custom)? {
        Value::Null => Ok(None),
        Value::Integer(integer) => Ok(Some(integer)),
        _ => Err(D::Error::custom("a rowid is not an integer")),
    }
}

pub(crate) fn write_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&to_base64(bytes))
}

pub(crate) fn read_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    let text = String::deserialize(deserializer)?;
    BASE64.decode(text.as_bytes()).map_err(D::Error::custom)
}

pub(crate) fn read_rows<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Vec<Value>>, D::Error> {
    #[derive(Deserialize)]
    struct Row(#[serde(deserialize_with = "read_values")] Vec<Value>);
    Ok(Vec::<Row>::deserialize(deserializer)?
        .into_iter()
        .map(|row| row.0)
        .collect())
}

/// On 32 bits, the encoder panics for 8 MiB or more at once. A multiple of three bytes needs no padding.
fn to_base64(bytes: &[u8]) -> String {
    bytes.chunks(3 << 20).map(|it| BASE64.encode(it)).collect()
}
