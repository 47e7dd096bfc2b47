//! Rows by their tokens, and what must hold of them wherever they are shown.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Value};

use super::tables::Table;
use crate::violation::{Checked, ensure, violation};

/// Names one row for all its life. No other row ever has it.
pub type Token = String;

/// A token, a slash and a serial number. It says which row the author of an edit or a reference meant.
pub type Stamp = String;

pub fn token_in(stamp: &str) -> &str {
    stamp.split('/').next().unwrap_or_default()
}

/// A key of one table in one audience.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Place {
    pub table: usize,
    pub audience: Audience,
    pub spelling: String,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    pub token: Token,
    pub place: Place,
    pub key: Vec<Value>,
    /// Empty if its reference is NULL.
    pub parent_key: Vec<Value>,
    pub parent_stamp: Option<Stamp>,
    pub edits: Vec<Stamp>,
}

impl Row {
    /// From the values of [`COLUMNS`](super::tables::COLUMNS).
    pub fn new(tables: &[Table], table: usize, audience: Audience, cells: &[Value]) -> Self {
        let filled =
            |cells: &[Value]| Vec::from_iter(cells.iter().filter(|it| !it.is_null()).cloned());
        let text = |cell: &Value| cell.as_text().map(str::to_owned);
        let key = filled(&cells[..2]);
        Self {
            token: text(&cells[2]).unwrap_or_default(),
            place: Place {
                table,
                audience,
                spelling: tables[table].key_type.spelling(&key),
            },
            key,
            parent_key: filled(&cells[3..5]),
            parent_stamp: text(&cells[5]),
            edits: cells[6..].iter().filter_map(text).collect(),
        }
    }

    /// From the result of [`all_rows`](super::tables::all_rows).
    pub fn all(tables: &[Table], result: &[Vec<Value>]) -> impl Iterator<Item = Self> {
        result.iter().map(|cells| {
            let table = cells[0].to_json().as_u64().unwrap_or_default() as usize;
            let audience = cells[1].as_text().and_then(|it| it.parse().ok());
            Self::new(
                tables,
                table,
                audience.unwrap_or(Audience::Store),
                &cells[2..],
            )
        })
    }

    /// The row that it is meant to reference, unless its reference is NULL.
    pub fn parent(&self) -> Option<&str> {
        let stamp = self.parent_stamp.as_deref().unwrap_or_default();
        (!self.parent_key.is_empty()).then(|| token_in(stamp))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Rows(pub BTreeMap<Token, Row>);

impl Rows {
    pub fn of(rows: impl IntoIterator<Item = Row>) -> Checked<Self> {
        let mut by_token = BTreeMap::new();
        for row in rows {
            if let Some(twin) = by_token.insert(row.token.clone(), row) {
                return Err(violation!(Agreement, "{} is there twice", twin.token));
            }
        }
        Ok(Self(by_token))
    }

    /// From the result of [`all_rows`](super::tables::all_rows).
    pub fn read(tables: &[Table], result: &[Vec<Value>]) -> Checked<Self> {
        Self::of(Row::all(tables, result))
    }

    pub fn at(&self, place: &Place) -> Option<&Row> {
        self.0.values().find(|it| it.place == *place)
    }

    pub fn has(&self, token: &str) -> bool {
        self.0.contains_key(token)
    }

    /// These tokens, and those of the rows that their deletes would take.
    pub fn with_descendants(
        &self,
        tables: &[Table],
        mut tokens: BTreeSet<Token>,
    ) -> BTreeSet<Token> {
        // No table comes before its parent.
        for (index, _) in tables.iter().enumerate().filter(|it| it.1.cascades) {
            for row in self.0.values().filter(|it| it.place.table == index) {
                if row.parent().is_some_and(|it| tokens.contains(it)) {
                    tokens.insert(row.token.clone());
                }
            }
        }
        tokens
    }

    /// Every edit is on the row that its author meant, and every reference leads to the one that hers did.
    pub fn check_stamps(&self, tables: &[Table], whose: &str) -> Checked {
        for row in self.0.values() {
            let stray = row.edits.iter().find(|it| token_in(it) != row.token);
            ensure!(
                stray.is_none(),
                Agreement,
                "{whose}: the edit {stray:?} has reached {}",
                row.token
            );
            let Some((meant, table)) = row.parent().zip(tables[row.place.table].parent) else {
                continue;
            };
            let reached = self.at(&Place {
                table,
                audience: match tables[table].has_audience {
                    true => row.place.audience,
                    false => Audience::Store,
                },
                spelling: tables[table].key_type.spelling(&row.parent_key),
            });
            let reached = reached.map(|it| it.token.as_str());
            ensure!(
                reached == Some(meant),
                Agreement,
                "{whose}: {}, a child of {meant}, references {reached:?}",
                row.token
            );
        }
        Ok(())
    }
}
