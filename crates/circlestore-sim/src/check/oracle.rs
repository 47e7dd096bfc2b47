//! Plain SQLite with `foreign_keys = ON`, given parts. Its own constraints and delete actions reach
//! the verdict.
//!
//! A part is net changes, judged together, and SQLite judges each statement. So changed rows first
//! take only their keys and references, then the deletes run, and only then do the rows that are
//! left take their other values.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use circlestore::{Audience, UserId, Value};
use circlestore_rows::{OpenedPart, RowChange};
use rusqlite::{Connection, ErrorCode, params_from_iter, types::Value as Stored};

use super::{
    numbering::Numbering,
    permissions::{ModelWriter, first_name},
};
use crate::catalog::{ModelCatalog, ModelColumn, ModelRow, ModelTable, with_hidden_keys};

/// Why parts did not apply.
enum LossCause {
    Lost,
    Failed(rusqlite::Error),
}

impl From<rusqlite::Error> for LossCause {
    fn from(error: rusqlite::Error) -> Self {
        if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) {
            Self::Lost
        } else {
            Self::Failed(error)
        }
    }
}

/// What parts that applied did, beyond the rows.
#[derive(Default)]
pub struct Effect {
    /// The updates whose rows were gone.
    pub missed: Vec<(Audience, RowChange)>,
    /// The keys of the rows that were inserted, whether or not they were still there at the end.
    pub inserted: Vec<ModelRow>,
    /// From format 6, the keys of the rows that were inserted or changed, likewise.
    pub written: Vec<ModelRow>,
    /// How many rows the orphan rule took.
    pub orphans: usize,
    /// How many inserts were merged into a row that had their key.
    pub merged_inserts: usize,
    /// The parts, with plain values for their amounts, and updates for their replacements and merged inserts.
    pub settled: Vec<(Audience, OpenedPart)>,
}

/// One change, in the names of the catalog.
struct ModelEdit<'a> {
    table: &'a ModelTable,
    audience: Audience,
    id: &'a Value,
    values: Vec<(&'a ModelColumn, &'a Value)>,
    change: &'a RowChange,
}

pub struct Oracle {
    pub(super) connection: Connection,
    pub catalog: Rc<ModelCatalog>,
    /// The names that columns have lost, each with the present name of its table. That is `None` if
    /// the column has been dropped.
    pub(super) given_up: Vec<(Option<String>, String)>,
    pub(super) writer: ModelWriter,
    /// How the write that is being decided numbers tables and columns.
    pub(super) numbering: Numbering,
    /// Whether the store has format 6 at the write that is being decided.
    pub(super) is_in_format_6: bool,
    /// Everyone who has ever joined.
    pub(super) users: BTreeSet<String>,
    /// The tables whose write rules are off, by their first names.
    pub(super) unruled: BTreeSet<String>,
    /// How write rules have refused parts, for the diary.
    pub(super) refusals: RefCell<Vec<&'static str>>,
}

impl Oracle {
    pub fn new(schema: &str) -> rusqlite::Result<Self> {
        let (connection, schema) = (Connection::open_in_memory()?, with_hidden_keys(schema));
        connection.set_prepared_statement_cache_capacity(256);
        connection.execute_batch(&format!(
            "PRAGMA foreign_keys = ON; PRAGMA temp_store = MEMORY; BEGIN; PRAGMA defer_foreign_keys = ON;
             CREATE TABLE circlestore_circles (id TEXT PRIMARY KEY);
             CREATE TABLE circlestore_audiences (id TEXT PRIMARY KEY);
             CREATE TABLE circlestore_users (id TEXT PRIMARY KEY);
             INSERT INTO circlestore_audiences VALUES ('store'); {schema}"
        ))?;
        // Triggers ran on the writer, and what they did is in its parts.
        connection.set_db_config(
            rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER,
            false,
        )?;
        let catalog = ModelCatalog::read(&connection)?;
        Ok(Self {
            numbering: Numbering::new(&catalog),
            catalog: catalog.into(),
            connection,
            given_up: Vec::new(),
            writer: ModelWriter::default(),
            is_in_format_6: false,
            users: BTreeSet::new(),
            unruled: BTreeSet::new(),
            refusals: RefCell::default(),
        })
    }

    pub fn add_circle(&self, circle: Audience) -> rusqlite::Result<()> {
        self.connection.execute_batch(&format!(
            "INSERT INTO circlestore_circles VALUES ('{circle}'); INSERT INTO circlestore_audiences VALUES ('{circle}')"
        ))
    }

    pub fn add_user(&mut self, user: UserId) -> rusqlite::Result<()> {
        match self.users.insert(user.to_string()) {
            true => self.run(
                "INSERT INTO circlestore_users VALUES (?)",
                [user.to_string()],
            ),
            false => Ok(()),
        }
    }

    /// Whether SQLite takes the statement, every reference still has its table, and no circle's
    /// column has been renamed to what another column was once called.
    pub fn migrate(&mut self, ddl: &str) -> rusqlite::Result<bool> {
        self.run("SAVEPOINT migration", [])?;
        let is_taken = self.connection.execute(ddl, []).is_ok();
        let catalog = ModelCatalog::read(&self.connection)?;
        let given_up = self.given_up_after(ddl);
        let applies = is_taken
            && has_every_parent(&catalog)
            && !takes_a_former_name(ddl, &catalog, &given_up);
        if applies {
            self.catalog = catalog.into();
            self.given_up = given_up;
        } else {
            self.run("ROLLBACK TO migration", [])?;
        }
        self.run("RELEASE migration", [])?;
        Ok(applies)
    }

    fn given_up_after(&self, ddl: &str) -> Vec<(Option<String>, String)> {
        let mut given_up = self.given_up.clone();
        let mut hand_over = |table: &str, to: Option<&str>| {
            let of_table = given_up.iter_mut().map(|(of, _)| of);
            of_table
                .filter(|of| of.as_deref() == Some(table))
                .for_each(|of| *of = to.map(str::to_owned));
        };
        match ddl.split(' ').collect::<Vec<_>>()[..] {
            ["DROP", "TABLE", table] => hand_over(table, None),
            ["ALTER", "TABLE", table, "RENAME", "TO", new] => hand_over(table, Some(new)),
            ["ALTER", "TABLE", table, "RENAME", column, "TO", _] => {
                given_up.push((Some(table.into()), column.into()));
            }
            ["ALTER", "TABLE", _, "DROP", "COLUMN", column] => given_up.push((None, column.into())),
            _ => {}
        }
        given_up
    }

    pub fn rows(&self) -> rusqlite::Result<BTreeSet<ModelRow>> {
        ModelRow::all_in(&self.connection, &self.catalog)
    }

    /// Applies all of the parts, or none.
    pub fn apply(
        &self,
        parts: &[(Audience, &OpenedPart)],
        orphan_rule: bool,
    ) -> rusqlite::Result<Option<Effect>> {
        self.attempt(parts, orphan_rule, true)
    }

    /// For a change that nobody has asked for.
    pub(super) fn apply_without_rules(
        &mut self,
        audience: Audience,
        part: &OpenedPart,
    ) -> rusqlite::Result<bool> {
        let writer = ModelWriter {
            returned: [(audience, part.changes.clone())].into(),
            ..ModelWriter::default()
        };
        let all = self
            .catalog
            .tables
            .iter()
            .map(|it| first_name(&it.name).to_owned());
        let (writer, unruled) = (
            std::mem::replace(&mut self.writer, writer),
            std::mem::replace(&mut self.unruled, all.collect()),
        );
        let effect = self.apply(&[(audience, part)], false);
        (self.writer, self.unruled) = (writer, unruled);
        Ok(effect?.is_some())
    }

    pub fn would_apply(
        &self,
        parts: &[(Audience, &OpenedPart)],
        orphan_rule: bool,
    ) -> rusqlite::Result<bool> {
        Ok(self.attempt(parts, orphan_rule, false)?.is_some())
    }

    fn attempt(
        &self,
        parts: &[(Audience, &OpenedPart)],
        orphan_rule: bool,
        keep: bool,
    ) -> rusqlite::Result<Option<Effect>> {
        self.run("SAVEPOINT write", [])?;
        let effect = match self.merge(parts, orphan_rule) {
            Ok(effect) => Some(effect),
            Err(LossCause::Lost) => None,
            Err(LossCause::Failed(error)) => return Err(error),
        };
        if effect.is_none() || !keep {
            self.run("ROLLBACK TO write", [])?;
        }
        self.run("RELEASE write", [])?;
        Ok(effect)
    }

    fn merge(
        &self,
        parts: &[(Audience, &OpenedPart)],
        orphan_rule: bool,
    ) -> Result<Effect, LossCause> {
        let (mut settled, mut passing, mut merged_inserts) = (Vec::new(), Vec::new(), 0);
        let mut authors = self.has_write_rules().then(|| self.authors()).transpose()?;
        for &(audience, part) in parts {
            if let Some(authors) = &mut authors {
                self.require(
                    self.permits(audience, part, authors)?,
                    "rule: a change is refused",
                )?;
            }
            let part = self.settle_reads(audience, part, orphan_rule)?;
            let mut part = part.ok_or(LossCause::Lost)?;
            let passed = self.join_replacements(audience, &mut part)?;
            if !passed.is_empty() {
                passing.push((settled.len(), passed, self.rows()?));
            }
            merged_inserts += self.merge_inserts(audience, &mut part)?;
            if let Some(authors) = &authors {
                self.require(
                    self.permits_new_parents(audience, &part, authors)?,
                    "rule: a new parent is refused",
                )?;
            }
            settled.push((audience, part));
        }
        let changes = settled
            .iter()
            .flat_map(|(audience, part)| part.changes.iter().map(|change| (*audience, change)));
        let edits: Option<Vec<_>> = changes
            .map(|(audience, change)| self.read(audience, change))
            .collect();
        let edits = edits
            .filter(|edits| touch_each_row_once(edits))
            .ok_or(LossCause::Lost)?;
        let (deletes, others): (Vec<_>, Vec<_>) = edits
            .iter()
            .partition(|it| matches!(it.change, RowChange::Delete { .. }));

        let needs_rows = |audience| {
            parts
                .iter()
                .any(|(of, part)| *of == audience && part.terms.needs_rows)
        };
        let (mut effect, mut postponed) = (Effect::default(), Vec::new());
        for edit in &deletes {
            let is_kept = parts.iter().any(|(of, part)| {
                *of == edit.audience && part.terms.additions.after_loss.keeps_missed_deletes
            });
            if is_kept && !self.has_row(edit)? {
                effect.missed.push((edit.audience, edit.change.clone()));
            }
        }
        let mut written = Vec::new();
        for edit in others {
            let is_written = self.is_in_format_6 && self.would_change_its_row(edit)?;
            if let RowChange::Insert { .. } = edit.change {
                effect.inserted.push(self.insert_key(edit)?);
            }
            if is_written {
                written.push(edit);
                effect.written.extend(self.key_of(edit)?);
            }
            match self.write_references(edit)? {
                Some(rest) => postponed.push((edit, rest)),
                None if needs_rows(edit.audience) => return Err(LossCause::Lost),
                None => effect.missed.push((edit.audience, edit.change.clone())),
            }
        }
        // A circle's row that the write deletes by name takes its own children, on the writer's account,
        // even if a delete in the store would have reached it too.
        let in_circles = deletes.iter().filter(|it| it.audience != Audience::Store);
        for edit in in_circles.filter(|_| authors.is_some()) {
            for reference in &edit.table.references {
                let (table, column) = (&edit.table.name, &reference.column);
                self.run(
                    &format!("UPDATE {table} SET {column} = NULL {}", edit.filter()),
                    [edit.id],
                )?;
            }
        }
        for &(audience, part) in parts {
            let rows_before = authors.as_ref().map(|_| self.rows()).transpose()?;
            let bystanders = || {
                part.terms
                    .strict
                    .then(|| self.bystanders(audience, part))
                    .transpose()
            };
            let before = bystanders()?;
            // Only the orphan rule may take a row that the write writes, for a delete in the store.
            let count_written = || {
                let guarded = written
                    .iter()
                    .filter(|it| it.audience == audience || !orphan_rule);
                guarded
                    .map(|it| self.has_row(it).map(usize::from))
                    .sum::<rusqlite::Result<usize>>()
            };
            let written_before = count_written()?;
            for edit in deletes.iter().filter(|edit| edit.audience == audience) {
                self.run(
                    &format!("DELETE FROM {} {}", edit.table.name, edit.filter()),
                    [edit.id],
                )?;
            }
            if bystanders()? != before || count_written()? != written_before {
                return Err(LossCause::Lost);
            }
            if let Some((rows, authors)) = rows_before.zip(authors.as_ref()) {
                self.require(
                    self.permits_delete_actions(audience, &rows, authors)?,
                    "rule: a delete action is refused",
                )?;
            }
        }
        effect.merged_inserts = merged_inserts;
        effect.settled = settled.clone();
        effect.orphans = self.settle_missing_parents(orphan_rule)?;
        postponed
            .into_iter()
            .try_for_each(|(edit, rest)| self.update(edit, &rest))?;
        for (index, passed, before) in passing {
            self.require(
                !self.hands_over_a_child(parts[index], &passed, &before)?,
                "replacement that would hand over a child",
            )?;
        }
        for (audience, _) in parts {
            self.require(
                self.permits_discarding(*audience)?,
                "rule: discarding is refused",
            )?;
        }
        Ok(effect)
    }

    /// Nothing, if the row is not there.
    fn key_of(&self, edit: &ModelEdit<'_>) -> rusqlite::Result<Option<ModelRow>> {
        let (table, key) = (&edit.table.name, edit.table.key());
        let sql = format!("SELECT quote({key}) FROM {table} {}", edit.filter());
        let mut select = self.connection.prepare_cached(&sql)?;
        let id = select
            .query_map([edit.id], |row| row.get(0))?
            .next()
            .transpose()?;
        Ok(id.map(|id| ModelRow {
            audience: edit.audience,
            table: table.clone(),
            id,
            values: String::new(),
        }))
    }

    fn has_row(&self, edit: &ModelEdit<'_>) -> rusqlite::Result<bool> {
        let cell = self.cell(
            edit.table,
            edit.audience,
            Some(edit.id),
            &edit.table.columns[0],
        )?;
        Ok(cell.is_some())
    }

    fn would_change_its_row(&self, edit: &ModelEdit<'_>) -> rusqlite::Result<bool> {
        for (column, value) in &edit.values {
            if self.cell(edit.table, edit.audience, Some(edit.id), column)? != Some(stored(value)) {
                return Ok(true);
            }
        }
        Ok(!self.has_row(edit)?)
    }

    fn require(&self, is_permitted: bool, refusal: &'static str) -> Result<(), LossCause> {
        self.refusals
            .borrow_mut()
            .extend((!is_permitted).then_some(refusal));
        is_permitted.then_some(()).ok_or(LossCause::Lost)
    }

    /// Nothing, for a change that no honest writer makes.
    fn read<'a>(&'a self, audience: Audience, change: &'a RowChange) -> Option<ModelEdit<'a>> {
        let table = self
            .catalog
            .tables
            .get(usize::from(change.table().0))
            .filter(|table| table.holds(audience))?;
        let (id, values): (_, Vec<_>) = match change {
            RowChange::Insert { values, .. } if values.len() > table.plain_columns().count() => {
                return None;
            }
            RowChange::Insert { values, .. } => (
                table.key_among(values)?,
                (table.plain_columns().zip(values))
                    .filter(|(column, _)| !column.is_key())
                    .collect(),
            ),
            RowChange::Update { key, values, .. } => {
                let named = values
                    .iter()
                    .map(|(column, value)| Some((table.columns.get(*column)?, value)));
                (key.first()?, named.collect::<Option<_>>()?)
            }
            RowChange::Delete { key, .. } => (key.first()?, Vec::new()),
        };
        let changes_key = values
            .iter()
            .any(|(column, _)| column.name == "audience" || column.is_key());
        (!changes_key && !id.is_null()).then_some(ModelEdit {
            table,
            audience,
            id,
            values,
            change,
        })
    }

    fn insert_key(
        &self,
        ModelEdit {
            table,
            audience,
            id,
            ..
        }: &ModelEdit<'_>,
    ) -> rusqlite::Result<ModelRow> {
        let key = table.key();
        let (columns, values) = if table.in_circles {
            (format!("audience, {key}"), format!("'{audience}', ?"))
        } else {
            (key.to_owned(), "?".into())
        };
        let sql = format!(
            "INSERT INTO {} ({columns}) VALUES ({values}) RETURNING quote({key})",
            table.name
        );
        let id = self
            .connection
            .prepare_cached(&sql)?
            .query_one([id], |row| row.get(0))?;
        Ok(ModelRow {
            audience: *audience,
            table: table.name.clone(),
            id,
            values: String::new(),
        })
    }

    /// Blanks the row's other columns, and returns what they are to hold. Nothing, if the row is
    /// gone.
    fn write_references<'a>(
        &self,
        edit: &ModelEdit<'a>,
    ) -> rusqlite::Result<Option<Vec<(&'a ModelColumn, Stored)>>> {
        let columns: Vec<_> = edit
            .table
            .plain_columns()
            .filter(|it| !it.is_key())
            .collect();
        let names: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
        let sql = format!(
            "SELECT {} FROM {} {}",
            names.join(", "),
            edit.table.name,
            edit.filter()
        );
        let mut select = self.connection.prepare_cached(&sql)?;
        let mut found = select.query([edit.id])?;
        let Some(old) = found.next()? else {
            return Ok(None);
        };
        let (mut now, mut later) = (Vec::new(), Vec::new());
        for (index, column) in columns.into_iter().enumerate() {
            let new = edit.values.iter().find(|(it, _)| it.name == column.name);
            let value = new.map_or_else(|| old.get(index), |(_, value)| Ok(stored(value)))?;
            if column.not_null || edit.table.is_in_a_reference(column) {
                now.push((column, value));
            } else {
                now.push((column, Stored::Null));
                later.push((column, value));
            }
        }
        drop(found);
        self.update(edit, &now).map(|()| Some(later))
    }

    fn update(
        &self,
        edit: &ModelEdit<'_>,
        values: &[(&ModelColumn, Stored)],
    ) -> rusqlite::Result<()> {
        let assignments: Vec<_> = values
            .iter()
            .map(|(column, _)| format!("{} = ?", column.name))
            .collect();
        let sql = format!(
            "UPDATE {} SET {} {}",
            edit.table.name,
            assignments.join(", "),
            edit.filter()
        );
        self.run(
            &sql,
            params_from_iter(
                values
                    .iter()
                    .map(|(_, value)| value)
                    .chain([&stored(edit.id)]),
            ),
        )
    }

    /// A missing parent nulls a SET NULL reference, and takes an orphan with it. Otherwise the
    /// parts lose.
    fn settle_missing_parents(&self, orphan_rule: bool) -> Result<usize, LossCause> {
        let mut check = self.connection.prepare_cached("PRAGMA foreign_key_check")?;
        let broken = check.query_map([], |row| Ok((row.get(0)?, row.get(1)?, row.get(3)?)))?;
        let broken: Vec<(String, i64, i64)> = broken.collect::<Result<_, _>>()?;
        let mut orphans = 0;
        for (name, rowid, id) in broken {
            let table = self
                .catalog
                .tables
                .iter()
                .find(|table| table.name == name)
                .ok_or(LossCause::Lost)?;
            let reference = table
                .references
                .iter()
                .find(|reference| reference.id == id)
                .ok_or(LossCause::Lost)?;
            let repair = match reference.on_delete.as_str() {
                "SET NULL" => format!(
                    "UPDATE {name} SET {} = NULL WHERE rowid = ?",
                    reference.column
                ),
                "CASCADE" if orphan_rule => format!("DELETE FROM {name} WHERE rowid = ?"),
                _ => return Err(LossCause::Lost),
            };
            self.run(&repair, [rowid])?;
            orphans += usize::from(reference.on_delete == "CASCADE");
        }
        Ok(orphans)
    }

    fn run(&self, sql: &str, parameters: impl rusqlite::Params) -> rusqlite::Result<()> {
        self.connection
            .prepare_cached(sql)?
            .execute(parameters)
            .map(drop)
    }
}

impl ModelEdit<'_> {
    fn filter(&self) -> String {
        format!(
            "WHERE {} = '{}' AND {} = ?",
            self.table.audience(),
            self.audience,
            self.table.key()
        )
    }
}

pub(super) fn has_every_parent(catalog: &ModelCatalog) -> bool {
    let mut references = catalog.tables.iter().flat_map(|table| &table.references);
    references.all(|it| catalog.tables.iter().any(|table| table.name == it.parent))
}

/// Whether a migration renames a circle table's column to a name that another column has given up.
fn takes_a_former_name(
    ddl: &str,
    catalog: &ModelCatalog,
    given_up: &[(Option<String>, String)],
) -> bool {
    let ["ALTER", "TABLE", table, "RENAME", _, "TO", new] = Vec::from_iter(ddl.split(' '))[..]
    else {
        return false;
    };
    // The workload renames a column only by adding this ending or taking it off.
    new.ends_with("_b")
        && (catalog.tables.iter()).any(|it| it.in_circles && it.name == table)
        && (given_up.iter()).any(|(of, name)| name == new && of.as_deref() != Some(table))
}

fn touch_each_row_once(edits: &[ModelEdit<'_>]) -> bool {
    let same = |a: &ModelEdit<'_>, b: &ModelEdit<'_>| {
        (a.audience, &a.table.name, a.id) == (b.audience, &b.table.name, b.id)
    };
    edits
        .iter()
        .enumerate()
        .all(|(index, edit)| !edits[..index].iter().any(|earlier| same(earlier, edit)))
}

pub(super) fn stored(value: &Value) -> Stored {
    match value.clone() {
        Value::Null => Stored::Null,
        Value::Integer(integer) => Stored::Integer(integer),
        Value::Real(real) => Stored::Real(real),
        Value::Text(text) => Stored::Text(text),
        Value::Blob(bytes) => Stored::Blob(bytes),
    }
}
