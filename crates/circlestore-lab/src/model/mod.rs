//! What the rows must be, according to plain SQLite.
//!
//! Devices that share a bug in the fold still agree with each other, so agreement alone proves
//! little. This model runs the log's row changes as ordinary SQL, with foreign keys on, and lets
//! SQLite's own constraints decide which writes lose. It shares the schema's description and the
//! format of a change with Circlestore, and none of the fold.
//!
//! It follows every schema. A write that it cannot judge, of a kind that no workload makes, ends the
//! run with an error. No workload gives a key to a second row, so a key is a row's identity here.
//! The model ignores the identities that parts name, and a writer that names a wrong one differs
//! from it.

mod rules;

use std::{collections::HashSet, path::Path};

use anyhow::{Result, ensure};
use circlestore::{
    Audience, CircleId, Value, WriteId,
    schema::{ColumnId, OnDelete, Schema, Table, TableId, quote},
};
use circlestore_rows::{OpenedPart, Read, RowChange, WritePurpose};
use rusqlite::{ErrorCode, ffi::SQLITE_CONSTRAINT_FOREIGNKEY, params_from_iter};

use self::rules::Rules;
use crate::{
    bench::plain::Plain,
    contents::{self, Contents, Readable},
};

/// Some columns of a row, with their values.
type Columns = Vec<(ColumnId, Value)>;

/// A write of the log, with every part opened.
pub struct OpenedWrite {
    pub id: WriteId,
    pub by_admin: bool,
    pub is_withdrawn: bool,
    /// The store's part comes first.
    pub parts: Vec<(Audience, OpenedPart)>,
}

/// Every audience's rows, in one SQLite database.
pub struct Model<'a> {
    schema: &'a Schema,
    database: Plain,
    lost: HashSet<(Audience, WriteId)>,
    /// The keys that writes have deleted by name.
    deleted: HashSet<(Audience, TableId, String)>,
}

/// What SQLite said to one statement.
#[derive(PartialEq)]
enum Answer {
    Done,
    BrokenReference,
    BrokenConstraint,
}

impl<'a> Model<'a> {
    pub fn create(
        path: &Path,
        schema: &'a Schema,
        ddl: &str,
        circles: &[CircleId],
    ) -> Result<Self> {
        let database = Plain::create(path, ddl, circles)?;
        // A trigger has already run on the writer, and its effects are among the write's changes.
        for row in database.select("SELECT name FROM sqlite_schema WHERE type = 'trigger'", &[])? {
            let name = quote(row[0].as_text().unwrap_or_default());
            database
                .connection()
                .execute_batch(&format!("DROP TRIGGER {name}"))?;
        }
        // Without these, each delete of a parent would scan its children's tables.
        for table in &schema.tables {
            for (number, reference) in table.references.iter().enumerate() {
                let (index, name) = (format!("model_{}_{number}", table.id.0), quote(&table.name));
                let columns = names(table, reference.columns.iter().copied()).join(", ");
                database
                    .connection()
                    .execute_batch(&format!("CREATE INDEX {index} ON {name} ({columns})"))?;
            }
        }
        Self::begin(database, schema)
    }

    /// Opens a model as it was last saved. It has forgotten which writes lost.
    pub fn open(path: &Path, schema: &'a Schema) -> Result<Self> {
        Self::begin(Plain::open(path)?, schema)
    }

    fn begin(database: Plain, schema: &'a Schema) -> Result<Self> {
        // A model is mostly thrown away after the run, so nothing is committed until it is saved.
        database
            .connection()
            .execute_batch("PRAGMA cache_size = -262144; BEGIN")?;
        Rules::of(&database, schema).install()?;
        Ok(Self {
            schema,
            database,
            lost: HashSet::new(),
            deleted: HashSet::new(),
        })
    }

    pub fn save(&self) -> Result<()> {
        Ok(self.connection().execute_batch("COMMIT; BEGIN")?)
    }

    pub fn connection(&self) -> &rusqlite::Connection {
        self.database.connection()
    }

    /// Applies the next write of the log, and returns the audiences in which it lost.
    pub fn apply(&mut self, write: &OpenedWrite) -> Result<Vec<Audience>> {
        let mut losses = Vec::new();
        self.rules().begin(write)?;
        for (audience, part) in &write.parts {
            ensure!(
                !part.terms.strict && part.terms.purpose == WritePurpose::Edit,
                "plain SQLite cannot judge a strict write, a move or a restore"
            );
            self.require_new_keys(*audience, part)?;
            let is_forbidden = |change: &RowChange| {
                self.schema[change.table()].rules().admins_write && !write.by_admin
            };
            let has_lost = |earlier: &WriteId| {
                [Audience::Store, *audience]
                    .iter()
                    .any(|it| self.lost.contains(&(*it, *earlier)))
            };
            let may_apply = !write.is_withdrawn
                && !losses.contains(&Audience::Store)
                && !part.after.iter().any(has_lost)
                && !part.changes.iter().any(is_forbidden);
            // The orphan rule: a spanning write's circle part applies even if a parent has just
            // gone.
            let allows_orphans = write.parts.len() > 1 && *audience != Audience::Store;
            if !(may_apply && self.apply_part(*audience, part, allows_orphans)?) {
                self.lost.insert((*audience, write.id));
                losses.push(*audience);
            }
        }
        Ok(losses)
    }

    fn require_new_keys(&mut self, audience: Audience, part: &OpenedPart) -> Result<()> {
        for change in &part.changes {
            let (table, place) = (&self.schema[change.table()], |key| {
                (audience, change.table(), format!("{key:?}"))
            });
            match change {
                RowChange::Delete { key, .. } => _ = self.deleted.insert(place(key.clone())),
                RowChange::Insert { values, .. } if !self.deleted.is_empty() => {
                    let sent = (0..table.columns.len()).filter(|id| {
                        !table.columns[*id].generated && !table.is_audience_column(*id)
                    });
                    let key = sent.zip(values).filter(|(id, _)| table.is_key(*id));
                    ensure!(
                        !self
                            .deleted
                            .contains(&place(key.map(|it| it.1.clone()).collect())),
                        "plain SQLite cannot tell apart two rows that have had one key"
                    );
                }
                RowChange::Insert { .. } | RowChange::Update { .. } => {}
            }
        }
        Ok(())
    }

    pub fn contents(&self) -> Result<Contents> {
        contents::read(&self.database, self.schema, |_, _, _| {})
    }

    fn rules(&self) -> Rules<'_> {
        Rules::of(&self.database, self.schema)
    }

    /// Applies all of a part's changes or none, and returns which.
    fn apply_part(
        &self,
        audience: Audience,
        part: &OpenedPart,
        allows_orphans: bool,
    ) -> Result<bool> {
        self.run("SAVEPOINT part", [])?;
        let mut applies = true;
        let unread = Read::new();
        for (index, change) in part.changes.iter().enumerate() {
            let read = part.terms.reads.get(index).unwrap_or(&unread);
            applies = applies && self.apply_change(audience, change, read, allows_orphans)?;
            if part.terms.needs_rows && matches!(change, RowChange::Update { .. }) {
                applies = applies && self.connection().changes() > 0;
            }
        }
        if !applies {
            self.run("ROLLBACK TO part", [])?;
        }
        self.run("RELEASE part", [])?;
        Ok(applies)
    }

    fn apply_change(
        &self,
        audience: Audience,
        change: &RowChange,
        read: &Read,
        allows_orphans: bool,
    ) -> Result<bool> {
        let table = &self.schema[change.table()];
        // A change leaves out the audience column, since its part implies it.
        let complete = |columns: &mut dyn Iterator<Item = ColumnId>, values: &[Value]| -> Columns {
            let sent = columns
                .filter(|id| !table.is_audience_column(*id))
                .zip(values.iter().cloned());
            sent.chain(
                table
                    .audience
                    .map(|it| (it.column, audience.to_string().into())),
            )
            .collect()
        };
        let key_of = |values| complete(&mut table.primary_key.iter().map(|key| key.column), values);
        let (key, mut values) = match change {
            RowChange::Insert { values, .. } => {
                let mut stored =
                    (0..table.columns.len()).filter(|id| !table.columns[*id].generated);
                (None, complete(&mut stored, values))
            }
            RowChange::Update { key, values, .. } => (Some(key_of(key)), values.clone()),
            RowChange::Delete { key, .. } => {
                return Ok(self.delete(table, &key_of(key))? == Answer::Done);
            }
        };
        if let Some(key) = &key
            && !(self.rules()).settle_update(table, (key, &mut values), read, allows_orphans)?
        {
            return Ok(false);
        }
        let mut answer = self.put(table, key.as_ref(), &values)?;
        if answer == Answer::BrokenReference {
            self.null_missing_parents(table, &mut values)?;
            answer = self.put(table, key.as_ref(), &values)?;
        }
        if answer == Answer::BrokenReference && allows_orphans {
            answer = key.map_or(Ok(Answer::Done), |key| self.delete(table, &key))?;
        }
        Ok(answer == Answer::Done)
    }

    /// A missing parent nulls a SET NULL reference, as if it had been deleted just after the write.
    fn null_missing_parents(&self, table: &Table, values: &mut Columns) -> Result<()> {
        for reference in table
            .references
            .iter()
            .filter(|it| it.on_delete == OnDelete::SetNull)
        {
            let parent = &self.schema[reference.parent];
            let pairs = reference.columns.iter().zip(&reference.parent_columns);
            let value_of = |column: &ColumnId| values.iter().find(|(id, _)| id == column);
            let wanted: Columns = pairs
                .filter_map(|(column, key)| Some((key.column, value_of(column)?.1.clone())))
                .collect();
            if wanted.is_empty() {
                continue;
            }
            let sql = format!(
                "SELECT 1 FROM {} WHERE {}",
                quote(&parent.name),
                terms(parent, &wanted, " AND ")
            );
            let parameters: Vec<_> = wanted.into_iter().map(|(_, value)| value).collect();
            if self.database.select(&sql, &parameters)?.is_empty() {
                for (_, value) in values
                    .iter_mut()
                    .filter(|(id, _)| reference.columns.contains(id))
                {
                    *value = Value::Null;
                }
            }
        }
        Ok(())
    }

    /// Updates the row with this key, or inserts one if there is no key.
    fn put(&self, table: &Table, key: Option<&Columns>, values: &Columns) -> Result<Answer> {
        let name = quote(&table.name);
        let sql = match key {
            Some(key) => {
                format!(
                    "UPDATE {name} SET {} WHERE {}",
                    terms(table, values, ", "),
                    terms(table, key, " AND ")
                )
            }
            None => {
                let columns = names(table, values.iter().map(|(id, _)| *id)).join(", ");
                format!(
                    "INSERT INTO {name} ({columns}) VALUES ({})",
                    vec!["?"; values.len()].join(", ")
                )
            }
        };
        self.run(&sql, values.iter().chain(key.into_iter().flatten()))
    }

    fn delete(&self, table: &Table, key: &Columns) -> Result<Answer> {
        self.run(
            &format!(
                "DELETE FROM {} WHERE {}",
                quote(&table.name),
                terms(table, key, " AND ")
            ),
            key,
        )
    }

    fn run<'v>(
        &self,
        sql: &str,
        values: impl IntoIterator<Item = &'v (ColumnId, Value)>,
    ) -> Result<Answer> {
        let parameters = params_from_iter(values.into_iter().map(|(_, value)| value));
        match self
            .database
            .connection()
            .prepare_cached(sql)?
            .execute(parameters)
        {
            Ok(_) => Ok(Answer::Done),
            Err(error) => match error.sqlite_error() {
                Some(it) if it.extended_code == SQLITE_CONSTRAINT_FOREIGNKEY => {
                    Ok(Answer::BrokenReference)
                }
                Some(it) if it.code == ErrorCode::ConstraintViolation => {
                    Ok(Answer::BrokenConstraint)
                }
                _ => Err(error.into()),
            },
        }
    }
}

fn names(table: &Table, columns: impl Iterator<Item = ColumnId>) -> Vec<String> {
    columns.map(|id| quote(&table.columns[id].name)).collect()
}

/// `column = ?` for each column, joined by `separator`.
fn terms(table: &Table, columns: &Columns, separator: &str) -> String {
    let names = names(table, columns.iter().map(|(id, _)| *id));
    names
        .iter()
        .map(|name| format!("{name} = ?"))
        .collect::<Vec<_>>()
        .join(separator)
}
