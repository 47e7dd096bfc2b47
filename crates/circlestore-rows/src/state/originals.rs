//! Each migration as its author signed it. Checkpoints carry them, so that a loader need not take
//! the schema on their publisher's word. They are no part of the digest: a loader checks them
//! itself.

use circlestore_protocol::{
    Anchor, Hash, Migration, MigrationTerms, Position,
    codec::{decode, encode},
};
use rusqlite::OptionalExtension;

use super::{sql, tables::Tables};
use crate::{Result, Value, schema::recorded};

/// Each migration as its admin signed it.
pub struct Originals<'a> {
    tables: Tables<'a>,
}

impl<'a> Originals<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Keeps the original of the migration that has just been applied.
    pub fn keep_original(&self, migration: &Migration) -> Result<()> {
        let latest = self
            .tables
            .catalog()
            .schema()
            .history()
            .last()
            .map(|(position, _)| *position);
        self.load_original(latest.unwrap_or_default(), &encode(migration).into())
    }

    /// Whether each migration of the schema has an original that says the same, and that
    /// `is_trusted`.
    pub fn has_originals(&self, is_trusted: impl Fn(Position, &Migration) -> bool) -> Result<bool> {
        for (position, definitions) in self.tables.catalog().schema().history().iter().skip(1) {
            let Value::Blob(bytes) = self.original(*position)? else {
                return Ok(false);
            };
            // A signed migration that lost as `WouldDestroy` must not take effect by way of a
            // checkpoint.
            let is_allowed = |it: &Migration| {
                it.terms.destroys()
                    || self
                        .tables
                        .catalog()
                        .schema()
                        .dropped_in_circles(*position)
                        .is_empty()
            };
            if !decode(&bytes).is_ok_and(|it| {
                is_trusted(*position, &it)
                    && is_allowed(&it)
                    && recorded(&it.ddl, *position) == *definitions
            }) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The migrations of the schema, in order.
    pub fn migrations(&self) -> Result<Vec<Migration>> {
        let read = |(position, _): &(Position, _)| match self.original(*position)? {
            Value::Blob(bytes) => {
                decode(&bytes).or(Err(crate::Error::Damaged("list of migrations")))
            }
            _ => Err(crate::Error::Damaged("list of migrations")),
        };
        self.tables
            .catalog()
            .schema()
            .history()
            .iter()
            .skip(1)
            .map(read)
            .collect()
    }

    /// For each migration of the schema, in order, what would put it in the roster.
    pub fn anchors(&self) -> Result<Vec<Anchor>> {
        let positions = self.tables.catalog().schema().migrations().map(|it| it.0);
        let mut anchors = Vec::new();
        for (migration, position) in self.migrations()?.iter().zip(positions) {
            let follows = anchors.last().map(Anchor::head).unwrap_or_default();
            anchors.push(migration.anchor(follows, position));
        }
        Ok(anchors)
    }

    /// Each table that can hold circles' rows, with a hash of the migration or the first schema that created it.
    pub fn of_circle_tables(&self) -> Vec<(String, Hash)> {
        let schema = &self.tables.catalog().schema();
        let mut origins = Vec::new();
        for (position, text) in schema.history() {
            let created = schema.tables.iter().filter(|it| it.since == *position);
            let mut hash = None;
            for table in created.filter(|it| it.audience.is_some()) {
                let hash = hash.get_or_insert_with(|| Hash(blake3::hash(text.as_bytes()).into()));
                origins.push((table.name.to_string(), *hash));
            }
        }
        origins
    }

    /// How many times they have rewritten a table.
    pub fn rewrites(&self) -> u32 {
        self.tables.catalog().schema().rewrites_seen()
    }

    /// Whether the migration at `position` [is revised](circlestore_protocol::MigrationTerms::is_revised).
    pub(crate) fn is_revised(&self, position: Position) -> Result<bool> {
        Ok(self
            .terms(position)?
            .is_some_and(MigrationTerms::is_revised))
    }

    /// Those of the migration at `position`.
    pub(crate) fn terms(&self, position: Position) -> Result<Option<MigrationTerms>> {
        let Value::Blob(bytes) = self.original(position)? else {
            return Ok(None);
        };
        Ok(decode(&bytes).ok().map(|it: Migration| it.terms))
    }

    /// NULL for the first schema, which is in the store's roster.
    pub(crate) fn original(&self, position: Position) -> Result<Value> {
        let mut select = self
            .tables
            .connection()
            .prepare_cached("SELECT body FROM circlestore__originals WHERE position = ?")?;
        let body: Option<Option<Vec<u8>>> = select
            .query_row([sql(position)], |row| row.get(0))
            .optional()?;
        Ok(body.flatten().map_or(Value::Null, Value::Blob))
    }

    pub(crate) fn load_original(&self, position: Position, body: &Value) -> Result<()> {
        self.tables.connection().execute(
            "REPLACE INTO circlestore__originals VALUES (?, ?)",
            (sql(position), body),
        )?;
        Ok(())
    }
}
