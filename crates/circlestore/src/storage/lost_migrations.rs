//! Holding over rows that have been through migrations which the log has lost.
//!
//! A row that can be told without those migrations is held so, and is then like any other. The rest **need** them.
//! Such a row is compared by its key alone, and is restored only once the store has had the very same migrations again.
//! Others may come between them, if they leave its table alone.

use circlestore_protocol::{
    Audience, Position,
    codec::{decode, digest, encode},
};
use circlestore_rows::{EarlierForm, MigratedTables, schema::Schema};
use serde::{Deserialize, Serialize};

use super::{Database, Sql};
use crate::Result;

const RECORD: &str = "migrations being left";

/// The migrations in view that the log lacks.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LostMigrations {
    /// They are those after this position.
    pub kept: Position,
    /// The encoded [`Needs`] of a row that needs them.
    pub needs: Vec<u8>,
    pub tables: MigratedTables,
}

/// Comes before the rows leave the view for a log that has the store's writes up to `kept`. Tentative writes must be
/// undone.
pub(crate) fn begin(
    database: &mut Database,
    audiences: impl IntoIterator<Item = Audience>,
    kept: Position,
) -> Result<()> {
    let migrations = migrations(database)?;
    let (earlier, lost) = migrations.split_at(migrations.partition_point(|it| it.0 <= kept));
    if lost.is_empty() {
        return Ok(());
    }
    let needs = encode(&Needs::new(earlier, lost));
    for audience in audiences {
        database.rows_mut().take_back_names(audience, kept)?;
    }
    let tables = database.rows().loose_rows().migrated_tables(kept);
    database.put(
        RECORD,
        &LostMigrations {
            kept,
            needs,
            tables,
        },
    )
}

/// Follows in the same transaction, once they have left.
pub(crate) fn end(database: &Database) -> Result<()> {
    database.forget(RECORD)
}

impl LostMigrations {
    pub fn find(database: &Database) -> Result<Option<Self>> {
        database.get(RECORD)
    }

    /// Holds over the rows of an audience that stands at `position`.
    pub fn copy(&self, database: &Database, audience: Audience, position: Position) -> Result<()> {
        let mut insert = database.connection().prepare_cached(
            "INSERT INTO circlestore__held_over
               (audience, position, is_voided, table_name, content, needs, earlier_table, earlier_form, identity)
             VALUES (?, ?, FALSE, ?, ?, ?, ?, ?, ?)",
        )?;
        let (name, needs) = (audience.to_string(), Some(&self.needs));
        let hold = |row, form, identity| {
            let (row, needs, table, form) = match form {
                EarlierForm::Whole(it) => (it, None, None, None),
                EarlierForm::Partial(it) => (row, needs, Some(it.table), Some(it.content)),
                EarlierForm::Absent => (row, needs, None, None),
                EarlierForm::Unknown => (row, needs, None, Some(String::new())),
            };
            let at = row.position.0.cast_signed();
            Ok((insert.execute((
                &name,
                at,
                row.table,
                row.content,
                needs,
                table,
                form,
                identity,
            )))
            .map(drop)?)
        };
        let rows = database.rows().loose_rows();
        Ok(rows.copy_with_earlier_forms(audience, (position, self.kept), hold)?)
    }
}

/// Frees the rows whose migrations are back, unless another migration among those has changed their table. They then
/// stand at the last of those.
pub(super) fn note_those_back(database: &Database, audience: Audience) -> Result<()> {
    // A listed delete holds the row as the log had it.
    let sql = "SELECT DISTINCT needs, table_name, iif(change IS 'delete', position, NULL)
               FROM circlestore__held_over WHERE audience = ? AND needs NOT NULL";
    let name = audience.to_string();
    let waiting: Vec<(Vec<u8>, String, Option<i64>)> =
        database.select(sql, [&name], |row| row.try_into())?;
    if waiting.is_empty() {
        return Ok(());
    }
    let (migrations, rows) = (migrations(database)?, database.rows().loose_rows());
    for (needs, table, held_at) in waiting {
        let Some((last, others)) = decode::<Needs>(&needs)?.find_in(&migrations) else {
            continue;
        };
        let at = held_at.map_or(last, |it| Position(it.cast_unsigned()));
        if others.iter().all(|it| rows.is_spared_by(*it, (&table, at))) {
            let sql = "UPDATE circlestore__held_over SET needs = NULL, position = ?
                       WHERE audience = ? AND needs = ? AND table_name = ? AND iif(change IS 'delete', position, NULL) IS ?";
            database.run(sql, (at.0.cast_signed(), &name, &needs, &table, held_at))?;
        }
    }
    Ok(())
}

/// What a row has been through, by the migrations' statements. The schema's own head would not do, since a migration
/// that is made again gets a new salt and time.
#[derive(Serialize, Deserialize)]
struct Needs {
    /// How many migrations the log has kept, and a hash of them all.
    kept: (usize, Statements),
    lost: Vec<Statements>,
}

/// A short hash, since each waiting row has a copy.
type Statements = [u8; 8];

impl Needs {
    fn new(kept: &[(Position, Statements)], lost: &[(Position, Statements)]) -> Self {
        Self {
            kept: (kept.len(), hash_of_all(kept)),
            lost: lost.iter().map(|it| it.1).collect(),
        }
    }

    /// Where the last lost migration has been made again, and where the other migrations are that came before that.
    fn find_in(&self, migrations: &[(Position, Statements)]) -> Option<(Position, Vec<Position>)> {
        let (kept, later) = migrations.split_at_checked(self.kept.0)?;
        if hash_of_all(kept) != self.kept.1 {
            return None;
        }
        let (mut lost, mut others) = (self.lost.iter().peekable(), Vec::new());
        for (position, statements) in later {
            if lost.next_if_eq(&statements).is_none() {
                others.push(*position);
            } else if lost.peek().is_none() {
                return Some((*position, others));
            }
        }
        None
    }
}

fn hash_of_all(migrations: &[(Position, Statements)]) -> Statements {
    hash_of(&Vec::from_iter(migrations.iter().map(|it| it.1)))
}

fn hash_of(value: &impl Serialize) -> Statements {
    let hash = digest("statements of migrations", value);
    std::array::from_fn(|index| hash.0[index])
}

/// Each migration's position and statements.
fn migrations(database: &Database) -> Result<Vec<(Position, Statements)>> {
    let Some(schema) = database.rows().schema() else {
        return Ok(Vec::new());
    };
    let originals = database.rows().originals().migrations()?;
    let statements = (originals.iter()).map(|it| hash_of(&Schema::migration_as_written(&it.ddl)));
    Ok(schema.migrations().map(|it| it.0).zip(statements).collect())
}
