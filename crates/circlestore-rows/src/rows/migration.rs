//! Taking a device's tables through a migration.
//!
//! It can fail on the store's rows, which every reader has, and never on a circle's.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, MigrationTerms, Position};
use rusqlite::Connection;

use super::queued_migrations::QueuedMigrations;
use super::{
    budget::{Budget, too_costly},
    strangers::IsAUser,
};
use crate::{
    Error, Loss, LossDetail, Result, Rows, Value,
    fold::{FoldSavepoint, MigrationBound, StoreEffects, check_value},
    local::stored_rowids,
    schema::{
        MigrationStep, Rewrite, Rowid, Schema, SchemaErrors, Table, TextRules, new_keys, quote,
        sorting,
    },
    state::{
        displaced::as_stored,
        earlier_rows::EarlierRows,
        edit::{RowEdit, refusal},
        reference_history::Gone,
        tables::{Tables, in_audience},
    },
    value::pack,
};

const CREATE_UNIQUE: &str = "CREATE UNIQUE INDEX ";
const CREATE_PLAIN: &str = "CREATE INDEX ";

impl Rows {
    /// Has the migrations that `other` has abandoned lose at once here too.
    pub fn learn_abandoned_migrations(&mut self, other: &Self) {
        (self.abandoned_migrations).extend(&other.abandoned_migrations);
    }

    /// Applies the migration at `position`, with tentative writes undone. The inner error is a
    /// verdict: every reader refuses the same migrations, and a refused one changes nothing.
    ///
    /// [`Error::MigrationAbandoned`] is no verdict: the transaction is gone, and the verdict comes when it is repeated.
    pub fn migrate(&mut self, position: Position, ddl: &str) -> Result<Result<(), SchemaErrors>> {
        self.migrate_with(position, ddl, false)
    }

    /// The same, for a migration that may erase data in circles if `destroy` is set.
    pub fn migrate_with(
        &mut self,
        position: Position,
        ddl: &str,
        destroy: bool,
    ) -> Result<Result<(), SchemaErrors>> {
        let terms = MigrationTerms::chained(destroy, Default::default(), [0; 16]);
        self.migrate_under(position, ddl, terms)
    }

    /// The same, under the terms that its admin has signed. The caller checks which schema they follow.
    pub fn migrate_under(
        &mut self,
        position: Position,
        ddl: &str,
        terms: MigrationTerms,
    ) -> Result<Result<(), SchemaErrors>> {
        self.migrate_among(position, ddl, terms, &|_| true)
    }

    /// The same, where it is known who has joined the store.
    pub fn migrate_among(
        &mut self,
        position: Position,
        ddl: &str,
        terms: MigrationTerms,
        is_a_user: IsAUser<'_>,
    ) -> Result<Result<(), SchemaErrors>> {
        let format = self.format_at(position)?;
        let is_revised_thrice = terms.is_revised_thrice() && format.rules().migrations_are_chained;
        let rules = TextRules {
            format,
            is_revised_twice: terms.is_revised_twice(),
            is_revised_thrice,
            is_revised_four_times: is_revised_thrice && terms.is_revised_four_times(),
            writes_searches: is_revised_thrice,
        };
        let (schema, mut steps) = match self.migrated_schema(ddl, position, rules) {
            Ok(migrated) => migrated,
            Err(errors) => return Ok(Err(errors)),
        };
        if !terms.destroys()
            && let Err(errors) = schema.check_spares_circles(ddl)
        {
            return Ok(Err(errors));
        }
        if !format.rules().checks_continuity {
            (steps.iter_mut()).for_each(|step| step.sql = new_keys::in_format_5(&step.sql));
        } else if let Err(errors) = schema.check_continuity(self.catalog.schema(), ddl) {
            return Ok(Err(errors));
        }
        if format.rules().circle_columns_keep_their_order
            && let Err(errors) = schema.check_column_order(self.catalog.schema(), ddl)
        {
            return Ok(Err(errors));
        }
        if rules.is_revised_thrice {
            self.fill_in_used_keys(&mut steps)?;
        }
        let attempt = (
            ddl,
            self.catalog.history_hash(),
            self.digest(Audience::Store)?,
        );
        let attempt: [u8; 32] = blake3::hash(&pack(Vec::new(), &attempt)).into();
        let outcome = match self.abandoned_migrations.contains(&attempt) {
            true => Err(too_costly()),
            false => self.while_unwatched(|rows| {
                rows.migrate_or_take_back(&schema, &steps, rules, is_a_user)
            }),
        };
        let outcome = match outcome {
            Err(Error::Rule(failure)) => Err(failure),
            Err(Error::MigrationAbandoned) => {
                self.abandoned_migrations.insert(attempt);
                return Err(Error::MigrationAbandoned);
            }
            outcome => outcome?,
        };
        Ok(outcome.map_err(|failure| SchemaErrors::broken_by_rows(ddl, failure)))
    }

    /// The schema that a migration would lead to at `position`, behind the `earlier` ones that are
    /// waiting for the log. Those of them that are refused are left out. Nothing is changed.
    pub fn preview_migration(
        &mut self,
        earlier: &[String],
        ddl: &str,
        position: Position,
    ) -> Result<Schema, SchemaErrors> {
        let known = self.queued_migrations.take();
        let (schema, checker) = if earlier.is_empty() {
            (self.catalog.schema(), &mut self.checker)
        } else {
            let queued = QueuedMigrations::of(known, &self.catalog, position, earlier);
            let queued = self.queued_migrations.insert(queued);
            (&queued.schema, &mut queued.checker)
        };
        let (migrated, _) = schema.migrate_with(checker, ddl, position, TextRules::NEWEST)?;
        migrated.check_continuity(schema, ddl)?;
        migrated.check_loses_no_merge_rule(ddl)?;
        migrated.check_column_order(schema, ddl)?;
        migrated.check_exposes_no_protected_rows(schema, ddl)?;
        migrated.check_replaces_no_view(schema, ddl)?;
        migrated.check_skips_no_trigger(schema, ddl)?;
        migrated.check_counts_on_no_deleted_key(schema, ddl)?;
        migrated.check_copies_keep_keys_retired(schema, ddl)?;
        Ok(migrated)
    }

    /// The schema that these statements lead to, and the steps that get there. Nothing is changed.
    pub(crate) fn migrated_schema(
        &mut self,
        ddl: &str,
        position: Position,
        rules: TextRules,
    ) -> Result<(Schema, Vec<MigrationStep>), SchemaErrors> {
        (self.catalog.schema()).migrate_with(&mut self.checker, ddl, position, rules)
    }

    /// Tells the statements that number rows which keys their tables have used before the migration.
    fn fill_in_used_keys(&self, steps: &mut [MigrationStep]) -> Result<()> {
        let tables = self.catalog.schema().tables.iter();
        for table in tables.filter(|it| it.past.dropped.is_none()) {
            let blank = new_keys::used_key_of(table.id);
            if steps.iter().any(|it| it.sql.contains(&blank))
                && let Some(key) = self.tables().largest_key_used(table)?
            {
                for step in steps.iter_mut().filter(|it| it.changes_rows()) {
                    step.sql = step.sql.replace(&blank, &key.to_string());
                }
            }
        }
        Ok(())
    }

    /// Live queries and search indexes start afresh after any migration. Noting each row for them
    /// would only take memory.
    fn while_unwatched<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.sandbox.watch(&mut self.connection, false)?;
        let outcome = work(self);
        self.sandbox.watch(&mut self.connection, true)?;
        // A failure may have come between the steps that turn it on and off.
        self.connection
            .pragma_update(None, "legacy_alter_table", false)?;
        outcome
    }

    fn migrate_or_take_back(
        &mut self,
        schema: &Schema,
        steps: &[MigrationStep],
        rules: TextRules,
        is_a_user: IsAUser<'_>,
    ) -> Result<Result<(), LossDetail>> {
        // What is in memory from here on is then the migration's alone.
        self.digests.flush(&self.connection)?;
        (self.changes).flush(&self.connection, self.entropy.unix_ms())?;
        self.sequences().save()?;
        self.flush_feeds()?;
        let had_small_rowids = stored_rowids::tables_with_small_rowids(self.tables())?;
        self.run("SAVEPOINT circlestore_migration")?;
        let mut failure = self.try_migration(schema, steps, rules, is_a_user)?;
        if failure.is_none() {
            self.folding().migrate_circles(schema.latest_position())?;
            // Its statements have numbered rows from 1, since they must give every device the same result.
            for id in stored_rowids::tables_with_small_rowids(self.tables())? {
                if !had_small_rowids.contains(&id) {
                    stored_rowids::move_into_range(self.tables(), &schema[id])?;
                }
            }
        } else if failure
            .as_ref()
            .is_some_and(|it| it.loss != Loss::TooCostly)
        {
            failure = self
                .failure_in_key_order(schema, steps, rules, is_a_user)?
                .or(failure);
        }
        self.run("RELEASE circlestore_migration")?;
        Ok(failure.map_or(Ok(()), Err))
    }

    /// Runs a migration that has failed again, for the name of its loss alone. SQLite reports the first broken rule
    /// that it meets, and each device has chosen its own rowids. So the tables that it names are sorted first.
    fn failure_in_key_order(
        &mut self,
        schema: &Schema,
        steps: &[MigrationStep],
        rules: TextRules,
        is_a_user: IsAUser<'_>,
    ) -> Result<Option<LossDetail>> {
        if !steps.iter().any(MigrationStep::changes_rows) {
            return Ok(None);
        }
        let words: BTreeSet<_> = steps.iter().flat_map(MigrationStep::words).collect();
        let before = self.fold.savepoint();
        for table in &self.catalog.schema().tables {
            let is_in_the_store = table.audience.is_none() && table.past.dropped.is_none();
            if is_in_the_store
                && table.rowid == Rowid::Local
                && words.contains(&table.name.to_ascii_lowercase())
            {
                let (columns, key) = table.sorting_terms();
                let statements = sorting(&quote(&table.name), &columns, &key);
                self.connection.execute_batch(&statements.join(";"))?;
            }
        }
        let failure = self.try_migration(schema, steps, rules, is_a_user)?;
        if failure.is_none() {
            self.take_migration_back(before)?;
        }
        Ok(failure)
    }

    /// Runs it on the store's rows. If it breaks a rule, all since the savepoint is taken back.
    fn try_migration(
        &mut self,
        schema: &Schema,
        steps: &[MigrationStep],
        rules: TextRules,
        is_a_user: IsAUser<'_>,
    ) -> Result<Option<LossDetail>> {
        let before = self.fold.savepoint();
        let outcome = self.run_migration(schema, steps, rules, is_a_user);
        let may_be_damage = matches!(outcome, Err(Error::InvalidText));
        let failure = match outcome {
            Ok(()) => None,
            Err(Error::Rule(failure))
                if failure.loss == Loss::TooCostly && !self.in_transaction() =>
            {
                return Err(Error::MigrationAbandoned);
            }
            Err(Error::Rule(failure)) => Some(failure),
            Err(Error::InvalidText) => Some(LossDetail {
                loss: Loss::CheckFailed,
                detail: "it makes text that is not UTF-8".into(),
            }),
            Err(error) => return Err(error),
        };
        if failure.is_some() {
            self.take_migration_back(before)?;
        }
        // Such a text is no verdict if it was there before, since no other device has it. Reading every row fails then.
        if may_be_damage && self.catalog.installed_schema().is_some() {
            self.recompute_digest(circlestore_protocol::Audience::Store)?;
        }
        Ok(failure)
    }

    fn take_migration_back(&mut self, before: FoldSavepoint) -> Result<()> {
        self.run("ROLLBACK TO circlestore_migration")?;
        (self.digests, self.changes) = Default::default();
        self.fold.roll_back_to(before);
        self.load_catalog()
    }

    fn run_migration(
        &mut self,
        schema: &Schema,
        steps: &[MigrationStep],
        rules: TextRules,
        is_a_user: IsAUser<'_>,
    ) -> Result<()> {
        self.schema_version = None;
        let ended = self.values_of_ended_keys(schema)?;
        let strangers = self.strangers(schema, is_a_user)?;
        let earlier = self.copy_earlier_rows(schema, |rewrite, table| {
            rewrite.may_change_rows && (table.audience.is_none() || table.since == rewrite.position)
        })?;
        let is_bounded = rules.is_revised_four_times && !earlier.is_empty();
        let bound = (is_bounded.then(|| MigrationBound::before(self.tables()))).transpose()?;
        let mut budget = Budget::new(
            &self.connection,
            self.sandbox.progress(),
            self.catalog.schema(),
            steps,
        )?;
        for step in steps {
            if step.changes_rows() {
                budget.run(&mut self.connection, step)?;
                continue;
            }
            let outcome = self.connection.execute_batch(&step.sql);
            outcome.map_err(|error| {
                // An index's expression can fail on a row too.
                let is_an_index = [CREATE_UNIQUE, CREATE_PLAIN]
                    .iter()
                    .any(|it| step.sql.starts_with(it));
                match is_an_index {
                    true => refusal("the migration", error),
                    false => error.into(),
                }
            })?;
        }
        self.change_schema(schema, &[])?;
        let effects = StoreEffects {
            earlier: &earlier,
            ended,
            retires_keys: rules.is_revised_thrice,
            updates_keys: rules.is_revised_thrice,
            bound,
        };
        self.folding()
            .migrate_store(schema.latest_position(), effects)?;
        if !self.strangers(schema, is_a_user)?.is_subset(&strangers) {
            return Err(Loss::ParentMissing
                .because("it leaves a reference to circlestore_users that is no user's id"));
        }
        (earlier.into_iter()).try_for_each(|rows| rows.discard(&self.connection))
    }

    /// The store's values of each key that circles have referenced, and that is about to stop being
    /// unique. The reference history cannot follow a value that several rows share, so they all die in it.
    fn values_of_ended_keys(&self, schema: &Schema) -> Result<Vec<Gone>> {
        let (before, mut ended) = (self.catalog.schema(), Vec::new());
        if !self
            .rules_at(schema.latest_position())?
            .history_follows_migrations
        {
            return Ok(ended);
        }
        for id in schema.references_to_ended_keys(before) {
            let reference = self.catalog.reference(id);
            self.tables()
                .scan(&before[reference.parent], Audience::Store, |row| {
                    let key = reference.parent_columns.iter();
                    let values: Vec<_> = key.map(|it| row[it.column].clone()).collect();
                    if !values.iter().any(Value::is_null) {
                        ended.push(Gone {
                            reference: id,
                            values,
                        });
                    }
                })?;
        }
        Ok(ended)
    }

    /// Copies the store's rows of some of the tables that the schema's last migration rewrites.
    fn copy_earlier_rows(
        &self,
        schema: &Schema,
        is_wanted: impl Fn(&Rewrite, &Table) -> bool,
    ) -> Result<Vec<EarlierRows>> {
        let rewrites = schema.rewrites_at(schema.latest_position());
        let wanted = rewrites.filter(|it| is_wanted(it, &schema[it.table]));
        wanted
            .map(|it| EarlierRows::copy(self.tables(), &schema[it.table]))
            .collect()
    }

    /// Applies a migration from a checkpoint, whose rows are yet to come. They include every row that
    /// the migration changed, so its statements on rows are left out.
    ///
    /// The older rows here may hold duplicates that were gone by then: such an index is left plain
    /// until [`enforce_uniques`](Self::enforce_uniques).
    pub(crate) fn migrate_ahead_of_rows(
        &mut self,
        schema: &Schema,
        steps: &[MigrationStep],
    ) -> Result<()> {
        self.schema_version = None;
        // The checkpoint's rows will overwrite what it drops.
        let cut = schema.cut_at(schema.latest_position());
        self.fold.note_erased(
            cut.filter(|_| self.catalog.installed())
                .map(|table| table.id),
        );
        self.while_unwatched(|rows| {
            let earlier = rows.copy_earlier_rows(schema, |rewrite, table| {
                rewrite.is_rebuilt && table.holds_store_rows()
            })?;
            for table in earlier.iter().map(|it| &rows.catalog.schema()[it.table]) {
                // A replaced table with an audience column stays, for the circles that are behind.
                let delete = format!(
                    "DELETE FROM {} WHERE {}",
                    quote(&table.name),
                    in_audience(table)
                );
                if table.audience.is_some() {
                    rows.tables()
                        .execute(&delete, [Audience::Store.to_string()].iter())?;
                }
            }
            for MigrationStep { sql, .. } in steps.iter().filter(|step| !step.changes_rows()) {
                match rows.connection.execute_batch(sql) {
                    Err(error) if Error::broken_rule(&error) == Some(Loss::UniqueTaken) => rows
                        .connection
                        .execute_batch(&sql.replacen(CREATE_UNIQUE, CREATE_PLAIN, 1))?,
                    outcome => outcome?,
                }
            }
            rows.change_schema(schema, &[])?;
            earlier
                .into_iter()
                .try_for_each(|earlier| rows.refill(earlier))
        })
    }

    /// Puts the older rows into a rebuilt table as they are. One that does not fit is
    /// [displaced](crate::state::displaced).
    fn refill(&mut self, earlier: EarlierRows) -> Result<()> {
        let catalog = self.catalog.clone();
        let table = &catalog.schema()[earlier.table];
        let tables = Tables::new(&self.connection, &catalog);
        let edit = |old, new| RowEdit {
            table: table.id,
            old,
            new,
        };
        // Of two rows with one unique value, either may be the one that is to stay.
        recreate_indexes(tables.connection(), &table.name, |_, sql| {
            match sql.strip_prefix(CREATE_UNIQUE) {
                Some(rest) => format!("{CREATE_PLAIN}{rest}"),
                None => sql.to_owned(),
            }
        })?;
        let digest = self.digests.of(Audience::Store);
        earlier.scan(tables, |old| {
            let new = as_stored(table, &old);
            let insert = || {
                let mut values = new.iter().enumerate();
                values.try_for_each(|(id, value)| check_value(tables, table, id, value))?;
                tables.write_one(&edit(None, Some(new.clone())))
            };
            match insert() {
                Ok(()) if new == old => {}
                Ok(()) => digest.follow(&catalog, &edit(Some(old), Some(new))),
                Err(Error::Rule(_)) => {
                    digest.follow(&catalog, &edit(Some(old), None));
                    tables.keep_displaced(table, new)?;
                }
                Err(error) => return Err(error),
            }
            Ok(())
        })?;
        earlier.discard(&self.connection)
    }

    pub(crate) fn enforce_uniques(&mut self) -> Result<()> {
        let catalog = self.catalog.clone();
        let unique = catalog.schema().unique_indexes();
        let select = "SELECT name, tbl_name FROM sqlite_schema WHERE type = 'index' AND sql GLOB 'CREATE INDEX *'";
        let plain: Vec<(String, String)> = (self.connection.prepare(select)?)
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let tables = plain.into_iter().filter(|(name, _)| unique.contains(name));
        for table in tables.map(|(_, table)| table).collect::<BTreeSet<_>>() {
            self.schema_version = None;
            recreate_indexes(&self.connection, &table, |name, sql| {
                match sql.strip_prefix(CREATE_PLAIN) {
                    Some(rest) if unique.iter().any(|it| it == name) => {
                        format!("{CREATE_UNIQUE}{rest}")
                    }
                    _ => sql.to_owned(),
                }
            })?;
        }
        Ok(())
    }
}

/// Gives a table's indexes the statements that `change` makes of their names and statements. They keep
/// their order, which can decide the plan of a later migration's statement.
fn recreate_indexes(
    connection: &Connection,
    table: &str,
    change: impl Fn(&str, &str) -> String,
) -> Result<()> {
    let select = "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? AND sql IS NOT NULL ORDER BY rowid";
    let indexes: Vec<(String, String)> = (connection.prepare(select)?)
        .query_map([table], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    for (name, sql) in indexes
        .iter()
        .skip_while(|(name, sql)| change(name, sql) == *sql)
    {
        let again = crate::state::statistics::drop_index(connection, name, &change(name, sql))?;
        connection
            .execute_batch(&again)
            .map_err(|error| refusal("an index", error))?;
    }
    Ok(())
}
