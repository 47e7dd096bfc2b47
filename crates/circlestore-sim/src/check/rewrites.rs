//! Migrations that rebuild a table or delete from one, and the writes that reach the log after them.
//!
//! The oracle runs such a migration as plain SQLite would, with its references turned off. It really
//! drops the old table, and knows nothing of how a device keeps that table's identity.

use std::collections::BTreeSet;

use circlestore::{Audience, Value};
use circlestore_rows::{OpenedPart, RowChange, WritePurpose};
use rusqlite::ErrorCode;

use super::{
    expected::Opened,
    numbering::Numbering,
    oracle::{Oracle, has_every_parent},
};
use crate::catalog::{ModelCatalog, ModelRow};

const COPY: &str = "INSERT INTO fresh ";

/// One of the workload's migrations, as far as its text tells.
pub struct ModelRewrite<'a> {
    ddl: &'a str,
    pub table: &'a str,
    /// The statement that copies the rows. A delete has none.
    copy: Option<&'a str>,
    /// The column to which the copy adds one.
    converted: Option<&'a str>,
}

impl<'a> ModelRewrite<'a> {
    pub fn of(ddl: &'a str) -> Option<Self> {
        let copy = ddl.split(";\n").find(|it| it.starts_with(COPY));
        let table = match copy {
            Some(copy) => copy.rsplit(' ').next()?,
            None => ddl.split_once("DELETE FROM ")?.1.split(' ').next()?,
        };
        let before_sum = copy.and_then(|it| Some(it.split_once(" + 1")?.0));
        Some(Self {
            ddl,
            table,
            copy,
            converted: before_sum.and_then(|it| it.rsplit(' ').next()),
        })
    }

    pub fn is_delete(&self) -> bool {
        self.copy.is_none()
    }

    /// A delete takes the row with the least id.
    pub fn deleted_row<'r>(&self, rows: &'r BTreeSet<ModelRow>) -> Option<&'r ModelRow> {
        let rows = rows
            .iter()
            .filter(|it| self.is_delete() && it.table == self.table);
        rows.min_by_key(|it| (it.id.parse::<i64>().ok(), it.id.trim_matches('\'')))
    }
}

/// Those that have applied, in order. A part says how many of them its author had seen.
#[derive(Default)]
pub struct ModelRewrites(Vec<Applied>);

struct Applied {
    position: u64,
    table: usize,
    is_in_circles: bool,
    converted: Option<Converted>,
}

struct Converted {
    column: usize,
    place_in_inserts: usize,
}

impl ModelRewrites {
    /// `numbering` is from before it.
    pub fn push(&mut self, position: u64, rewrite: &ModelRewrite, numbering: &Numbering) {
        let (table, numbered) = numbering.named(rewrite.table).expect("it has applied");
        let mut columns = numbered.kept_columns();
        let converted = columns.find(|(_, it)| Some(&*it.name) == rewrite.converted);
        self.0.push(Applied {
            position,
            table,
            is_in_circles: numbered.table.in_circles,
            converted: converted.map(|(column, _)| Converted {
                column,
                place_in_inserts: numbered.place_in_inserts(column),
            }),
        });
    }

    fn missed_by(&self, part: &OpenedPart) -> &[Applied] {
        let seen = part.terms.rewrites_seen as usize;
        self.0.get(seen..).unwrap_or_default()
    }

    pub fn has_overtaken(&self, part: &OpenedPart) -> bool {
        changes_rows(part) && self.missed_by(part).iter().any(|it| it.is_in_circles)
    }

    /// The audiences whose parts have missed a rewrite that counts for them. Only a writer converts, so those lose.
    pub fn unconverted_parts(&self, write: &Opened) -> BTreeSet<Audience> {
        let is_late = |audience: Audience, part: &OpenedPart| {
            let counts = |it: &Applied| {
                audience == Audience::Store || it.is_in_circles || it.converted.is_some()
            };
            changes_rows(part) && self.missed_by(part).iter().any(counts)
        };
        let parts = write.parts.iter();
        let late = parts.filter(|(of, part)| part.as_ref().is_some_and(|it| is_late(**of, it)));
        late.map(|(audience, _)| *audience).collect()
    }

    /// Converts the inserts of rows that were written down at `position`.
    pub fn convert_since(&self, position: u64, inserts: &mut [RowChange]) {
        for applied in self.0.iter().filter(|it| it.position > position) {
            applied.convert(inserts);
        }
    }
}

impl Applied {
    fn convert(&self, changes: &mut [RowChange]) {
        let Some(converted) = &self.converted else {
            return;
        };
        for change in changes
            .iter_mut()
            .filter(|it| usize::from(it.table().0) == self.table)
        {
            let value = match change {
                RowChange::Insert { values, .. } => values.get_mut(converted.place_in_inserts),
                RowChange::Update { values, .. } => {
                    let written = values.iter_mut().find(|it| it.0 == converted.column);
                    written.map(|it| &mut it.1)
                }
                RowChange::Delete { .. } => None,
            };
            if let Some(Value::Integer(number)) = value {
                *number += 1;
            }
        }
    }
}

fn changes_rows(part: &OpenedPart) -> bool {
    matches!(part.terms.purpose, WritePurpose::Restore(Some(_))) || !part.changes.is_empty()
}

/// The write with only those of its inserts that expect to meet no row, since a migration has converted a value that would
/// be merged.
pub fn inserts_that_cannot_merge(write: &Opened) -> Opened {
    let mut only_those = write.clone();
    for part in only_those.parts.values_mut().flatten() {
        let changes = part.changes.iter().zip(&part.terms.additions.expected);
        let those =
            changes.filter(|it| matches!(it.0, RowChange::Insert { .. }) && !it.1.is_empty());
        *part = OpenedPart {
            changes: those.map(|it| it.0.clone()).collect(),
            ..OpenedPart::default()
        };
    }
    only_those
}

impl Oracle {
    /// Runs all of the migration or none, and says which.
    pub fn rewrite(&mut self, rewrite: &ModelRewrite, destroy: bool) -> rusqlite::Result<bool> {
        self.connection
            .execute_batch("COMMIT; PRAGMA foreign_keys = OFF; BEGIN")?;
        let is_taken = match self.run_rewrite(rewrite) {
            Err(error) if error.sqlite_error_code().is_some_and(is_a_failure) => return Err(error),
            outcome => outcome.unwrap_or(false),
        };
        let catalog = ModelCatalog::read(&self.connection)?;
        let columns_in = |catalog: &ModelCatalog| -> Vec<String> {
            let tables = catalog.tables.iter().filter(|it| it.name == rewrite.table);
            tables
                .flat_map(|it| &it.columns)
                .map(|it| it.name.clone())
                .collect()
        };
        // A rebuild that comes late leaves out the columns that have been added meanwhile.
        let (mut left_out, kept) = (columns_in(&self.catalog), columns_in(&catalog));
        left_out.retain(|it| !kept.contains(it));
        let destroys = self.is_in_circles(rewrite.table)
            && (rewrite.converted.is_some() || !left_out.is_empty());
        let mut given_up = self.given_up.clone();
        given_up.extend(left_out.into_iter().map(|it| (None, it)));
        let applies = is_taken && (destroy || !destroys) && has_every_parent(&catalog);
        if applies {
            (self.catalog, self.given_up) = (catalog.into(), given_up);
            self.follow_rule_change(rewrite.table, rewrite.ddl);
        }
        self.connection.execute_batch(&format!(
            "{}; PRAGMA legacy_alter_table = OFF; PRAGMA foreign_keys = ON; BEGIN; PRAGMA defer_foreign_keys = ON",
            if applies { "COMMIT" } else { "ROLLBACK" }
        ))?;
        Ok(applies)
    }

    fn is_in_circles(&self, table: &str) -> bool {
        let mut tables = self.catalog.tables.iter();
        tables.any(|it| it.name == table && it.in_circles)
    }

    fn run_rewrite(&self, rewrite: &ModelRewrite) -> rusqlite::Result<bool> {
        let (table, connection) = (rewrite.table, &self.connection);
        let Some(copy) = rewrite.copy else {
            connection.execute_batch(rewrite.ddl)?;
            return self.remove_orphans();
        };
        let place = "SELECT rowid FROM sqlite_schema WHERE type = 'table' AND name = ?";
        let place: i64 = connection.query_one(place, [table], |row| row.get(0))?;
        if self.is_in_circles(table) {
            // The rows meet the new table once it has all of its rules, and those that break one stay out.
            let copy = copy.replace(COPY, &format!("INSERT OR IGNORE INTO {table} "));
            let (copy, ddl) = (copy.trim_end_matches(table), rewrite.ddl);
            connection.execute_batch(&format!(
                "CREATE TEMP TABLE saved AS SELECT * FROM {table}; DELETE FROM {table}; {ddl};
                 {copy} saved ORDER BY audience, id; DROP TABLE saved"
            ))?;
        } else {
            connection.execute_batch(rewrite.ddl)?;
        }
        // The rename fails if a trigger names what is not there. Tables are numbered in the order of
        // SQLite's list, so the new one takes the old one's place there.
        connection.execute_batch(&format!(
            "PRAGMA legacy_alter_table = OFF; CREATE TABLE probe (id); ALTER TABLE probe RENAME TO probed;
             DROP TABLE probed; PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET rowid = {place} WHERE type = 'table' AND name = '{table}';
             PRAGMA writable_schema = OFF"
        ))?;
        self.remove_orphans()
    }

    /// Nulls or takes away each row whose parent is gone. False if one of the store's own objects.
    fn remove_orphans(&self) -> rusqlite::Result<bool> {
        let catalog = ModelCatalog::read(&self.connection)?;
        loop {
            let mut check = self.connection.prepare("PRAGMA foreign_key_check")?;
            let broken = check.query_map([], |row| Ok((row.get(0)?, row.get(1)?, row.get(3)?)))?;
            let broken: Vec<(String, i64, i64)> = broken.collect::<Result<_, _>>()?;
            if broken.is_empty() {
                return Ok(true);
            }
            for (name, rowid, id) in broken {
                let tables = catalog.tables.iter().filter(|it| it.name == name);
                let mut references = tables.flat_map(|it| &it.references);
                let Some(reference) = references.find(|it| it.id == id) else {
                    return Ok(false);
                };
                let repair = match &*reference.on_delete {
                    "SET NULL" => format!("UPDATE {name} SET {} = NULL", reference.column),
                    "RESTRICT" if !self.is_in_circles(&name) => return Ok(false),
                    _ => format!("DELETE FROM {name}"),
                };
                self.connection
                    .execute(&format!("{repair} WHERE rowid = ?"), [rowid])?;
            }
        }
    }
}

/// Whether SQLite has failed, and not the statement.
fn is_a_failure(code: ErrorCode) -> bool {
    !matches!(code, ErrorCode::Unknown | ErrorCode::ConstraintViolation)
}
