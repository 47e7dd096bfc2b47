//! The migrations that a device expects its store to begin with.
//!
//! The triggers and views of a migration can do anything with the circle tables that it creates. An admin can
//! sign a second migration for the same table, and show it to a device that builds its schema from the start:
//! in a checkpoint, or with a relay's help in the log. The circle's true rows would then fill a table that her
//! trigger copies to the store. So such a device is told what to expect, by the maker of its code or by itself
//! before a reset. Triggers run only in the app's writes, and those are refused while the danger lasts.
//!
//! None of this decides a verdict.

use circlestore_protocol::{Position, codec::digest};
use circlestore_rows::{StatementRefusal, schema::Schema};
use serde::Serialize;

use super::{Database, Sql};
use crate::Result;

const RECORD: &str = "known migrations";

/// A secret that keeps an admin from searching for two histories with the same short hash.
pub(crate) type Salt = [u8; 18];
pub(crate) type ShortHash = [u8; 4];

/// How many migrations there were, with their hash.
pub(crate) type KnownMigrations = (Salt, u16, ShortHash);

pub(crate) fn short_hash(salt: &Salt, value: &impl Serialize) -> ShortHash {
    let hash = digest("expected of a store", &(salt, value));
    std::array::from_fn(|index| hash.0[index])
}

/// The schema's migrations before a position.
pub(crate) fn before(schema: Option<&Schema>, end: Position, salt: Salt) -> KnownMigrations {
    let migrations = schema.into_iter().flat_map(Schema::migrations);
    let texts = migrations.filter(|it| it.0 < end).map(|it| it.1);
    let texts = Vec::from_iter(texts.take(u16::MAX.into()));
    (salt, texts.len() as u16, short_hash(&salt, &texts))
}

fn is_met((salt, count, hash): &KnownMigrations, schema: &Schema) -> bool {
    let texts = Vec::from_iter(schema.migrations().map(|it| it.1).take((*count).into()));
    short_hash(salt, &texts) == *hash
}

/// Expects these from now on, in the place of any that the present schema has met.
pub(crate) fn expect(database: &Database, known: KnownMigrations) -> Result<()> {
    let mut all = forget_those_met(database)?;
    if known.1 > 0 {
        all.push(known);
        database.put(RECORD, &all)?;
    }
    Ok(())
}

/// A schema only grows until the store is read again from its start. Returns those that are left.
pub(crate) fn forget_those_met(database: &Database) -> Result<Vec<KnownMigrations>> {
    let mut all: Vec<KnownMigrations> = database.get(RECORD)?.unwrap_or_default();
    let before = all.len();
    if let Some(schema) = database.rows().schema() {
        all.retain(|it| !is_met(it, schema));
    }
    if all.len() < before {
        database.put(RECORD, &all)?;
    }
    Ok(all)
}

pub(super) fn forget_all(database: &Database) -> Result<()> {
    database.forget(RECORD)
}

/// Fails if a trigger or a view may be able to read circles' rows that were not written for its table.
pub(crate) fn require_safe_to_write(database: &Database, schema: &Schema) -> Result<()> {
    let refuse = |refusal: StatementRefusal| Err(circlestore_rows::Error::from(refusal).into());
    // Writes name their tables by number. If a reset has voided a migration, later tables have other
    // numbers than they had, and may have been filled with the rows of one that their triggers could not reach.
    let resets = database.keys().replayed_by_resets()?;
    let is_replayed = |position| resets.iter().any(|it| it.contains(&position));
    if let Some(name) = schema.view_or_trigger_of_a_circle_table(is_replayed) {
        return refuse(StatementRefusal::UnsafeAfterReset(name.into()));
    }
    let is_in_doubt = !forget_those_met(database)?.is_empty();
    match schema.view_or_trigger_of_a_circle_table(|_| is_in_doubt) {
        Some(name) => refuse(StatementRefusal::UnexpectedMigrations(name.into())),
        None => Ok(()),
    }
}
