//! SQLite's values in PostgreSQL's types.
//!
//! Outside a STRICT table, a SQLite column can hold a value of any type. A copied column starts with the
//! type that was declared, and is widened when a value does not fit.

use circlestore::Value;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnType {
    Bigint,
    Double,
    Numeric,
    Bytea,
    Text,
}

impl ColumnType {
    /// In the order of SQLite's rules for affinity. Other names, such as DATETIME, mostly hold text.
    pub fn declared_as(name: &str) -> Self {
        let name = name.to_ascii_uppercase();
        let rules: [(&[&str], Self); 5] = [
            (&["INT"], Self::Bigint),
            (&["CHAR", "CLOB", "TEXT"], Self::Text),
            (&["BLOB"], Self::Bytea),
            (&["REAL", "FLOA", "DOUB"], Self::Double),
            (&["NUM", "DEC", "MONEY", "BOOL"], Self::Numeric),
        ];
        let mut rules = rules.into_iter();
        let found = rules.find(|(parts, _)| parts.iter().any(|part| name.contains(part)));
        found.map_or(Self::Text, |(_, it)| it)
    }

    /// The reverse of [`Self::sql`].
    pub fn named(sql: &str) -> Self {
        let mut all = [Self::Bigint, Self::Double, Self::Numeric, Self::Bytea].into_iter();
        all.find(|it| it.sql() == sql).unwrap_or(Self::Text)
    }

    /// The narrowest type that holds this value too.
    pub fn widened_for(self, value: &Value) -> Self {
        match (self, value) {
            (_, Value::Null)
            | (Self::Bigint, Value::Integer(_))
            | (Self::Double, Value::Real(_))
            | (Self::Bytea, Value::Blob(_)) => self,
            (Self::Bigint | Self::Double | Self::Numeric, Value::Integer(_) | Value::Real(_)) => {
                Self::Numeric
            }
            _ => Self::Text,
        }
    }

    /// The narrowest type that holds the values of both.
    pub fn joined_with(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Bytea | Self::Text, _) | (_, Self::Bytea | Self::Text) => Self::Text,
            _ => Self::Numeric,
        }
    }

    pub fn sql(self) -> &'static str {
        match self {
            Self::Bigint => "bigint",
            Self::Double => "double precision",
            Self::Numeric => "numeric",
            Self::Bytea => "bytea",
            Self::Text => "text",
        }
    }

    /// A regular expression for the [text](text_of) of its values.
    pub fn pattern(self) -> &'static str {
        match self {
            Self::Bigint => "^-?[0-9]{1,18}$|^-?[1-8][0-9]{18}$",
            Self::Double | Self::Numeric => r"^-?[0-9]{1,99}(\.[0-9]{1,99})?(e[-+]?[0-9]{1,2})?$",
            Self::Bytea => r"^\\x([0-9a-f]{2})*$",
            Self::Text => "",
        }
    }
}

/// What PostgreSQL reads as the value, in any type that holds it. Its text cannot hold U+0000, which
/// becomes the symbol for that, U+2400.
pub fn text_of(value: Value) -> Option<String> {
    Some(match value {
        Value::Null => return None,
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => format!("{real:?}").replace("inf", "Infinity"),
        Value::Text(text) if text.contains('\0') => text.replace('\0', "\u{2400}"),
        Value::Text(text) => text,
        Value::Blob(bytes) => format!("\\x{}", HEXLOWER.encode(&bytes)),
    })
}

pub fn literal(value: Value) -> String {
    text_of(value).map_or("NULL".into(), |it| format!("'{}'", it.replace('\'', "''")))
}
