//! Holding over rows that have been through migrations which the log has lost.
//!
//! A row that can be told without those migrations is held so, and is then like any other. The rest **need** them.
//! Such a row is compared by its key alone, and is restored only once the store has had the very same migrations again.

use circlestore_protocol::{Audience, Hash, Position, codec::digest};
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
    /// The last of their [`heads`].
    pub head: Hash,
    pub tables: MigratedTables,
}

/// Comes before the rows leave the view for a log that has the store's writes up to `kept`. Tentative writes must be
/// undone.
pub(crate) fn begin(
    database: &mut Database,
    audiences: impl IntoIterator<Item = Audience>,
    kept: Position,
) -> Result<()> {
    let Some((_, head)) = heads(database)?.pop().filter(|(at, _)| *at > kept) else {
        return Ok(());
    };
    for audience in audiences {
        database.rows_mut().take_back_names(audience, kept)?;
    }
    let tables = database.rows().loose_rows().migrated_tables(kept);
    database.put(RECORD, &LostMigrations { kept, head, tables })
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
               (audience, position, is_voided, table_name, content, needs, earlier_table, earlier_form)
             VALUES (?, ?, FALSE, ?, ?, ?, ?, ?)",
        )?;
        let (name, head) = (audience.to_string(), Some(self.head.0));
        let hold = |row, form| {
            let (row, needs, table, form) = match form {
                EarlierForm::Whole(it) => (it, None, None, None),
                EarlierForm::Partial(it) => (row, head, Some(it.table), Some(it.content)),
                EarlierForm::Absent => (row, head, None, None),
                EarlierForm::Unknown => (row, head, None, Some(String::new())),
            };
            let at = row.position.0.cast_signed();
            Ok(
                (insert.execute((&name, at, row.table, row.content, needs, table, form)))
                    .map(drop)?,
            )
        };
        let rows = database.rows().loose_rows();
        Ok(rows.copy_with_earlier_forms(audience, (position, self.kept), hold)?)
    }
}

/// Frees the rows whose migrations are back. They then stand at the last of those.
pub(super) fn note_those_back(database: &Database, audience: Audience) -> Result<()> {
    let sql =
        "SELECT DISTINCT needs FROM circlestore__held_over WHERE audience = ? AND needs NOT NULL";
    let needed: Vec<[u8; 32]> = database.select(sql, [audience.to_string()], |row| row.get(0))?;
    if needed.is_empty() {
        return Ok(());
    }
    for (position, head) in heads(database)?
        .iter()
        .filter(|it| needed.contains(&it.1.0))
    {
        // A listed delete holds the row as the log had it.
        let sql = "UPDATE circlestore__held_over SET needs = NULL, position = iif(change IS 'delete', position, ?)
                   WHERE audience = ? AND needs = ?";
        database.run(
            sql,
            (position.0.cast_signed(), audience.to_string(), head.0),
        )?;
    }
    Ok(())
}

/// Each migration's position, with a hash of its statements and all earlier ones. The schema's own head would not do,
/// since a migration that is made again gets a new salt and time.
fn heads(database: &Database) -> Result<Vec<(Position, Hash)>> {
    let Some(schema) = database.rows().schema() else {
        return Ok(Vec::new());
    };
    let migrations = database.rows().originals().migrations()?;
    let heads = migrations.iter().scan(Hash::default(), |head, it| {
        *head = digest(
            "statements of migrations",
            &(*head, Schema::migration_as_written(&it.ddl)),
        );
        Some(*head)
    });
    Ok(schema.migrations().map(|it| it.0).zip(heads).collect())
}
