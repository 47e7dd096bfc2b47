//! The schema rules: whoever can read a row can check it.
//!
//! Every device checks the schema and each migration for itself, as whoever signed them may be
//! dishonest. So the outcome depends on the text alone: never on rows, the clock or the machine.
//!
//! ```
//! use circlestore_rows::schema::Schema;
//!
//! let errors = Schema::check(
//!     "CREATE TABLE visit (id TEXT PRIMARY KEY);
//!      CREATE TABLE note (
//!        circle TEXT REFERENCES circlestore_circles,
//!        id     TEXT,
//!        visit  TEXT REFERENCES visit,
//!        PRIMARY KEY (circle, id)
//!      );",
//! )
//! .unwrap_err();
//! assert_eq!((errors.name(), errors.0[0].place.line), ("HiddenVeto", 5));
//! ```
//!
//! The `checker` takes a text from `source` through `reader` into a `draft`. Then `keys`,
//! `references` and `actions` check the rules, `install` writes what devices run, `rehearsal` tries
//! it, and `confinement` judges what SQLite reported meanwhile.

mod aliases;
mod check;
mod column_names;
mod draft;
mod dump;
pub(crate) mod edition;
mod error;
mod explanation;
pub(crate) mod few_values;
mod flatten;
mod footprint;
mod heirs;
mod install;
mod keep;
mod key_history;
mod loose_references;
mod loss_window;
mod mark;
mod migrate;
mod model;
pub(crate) mod new_keys;
mod notes;
mod parse;
mod past;
mod private_names;
mod problem;
mod proofreading;
mod protected_rows;
mod report;
mod rewrite;
pub(crate) mod rowid_ranges;
pub(crate) mod rowids;
mod scratch;
pub(crate) mod search;
mod stars;
mod trigger;
mod unique_constraints;
mod unlisted_stars;
mod write_rules;

pub(crate) use migrate::replaced_views::ReplacedViews;
pub(crate) use rewrite::as_written;
pub(crate) use rowids::{KeptRowid, LocalOrigins, REFUSING_FUNCTION, RowidUses};
use std::{borrow::Cow, collections::BTreeSet};

pub(crate) use self::check::checker::{SchemaChecker, TextRules};
pub(crate) use self::migrate::{
    clock,
    lengths::{MEASURE, QueryLengths},
    price::Work,
    rewrite::{Conversion, Converted, Converter, Output, Rewrite},
    side_effects::{Assignment, SideEffect, SideEffectKind},
};
pub(crate) use self::parse::statement::unquote;
pub use crate::merge_rule::MergeRule;
use circlestore_protocol::{Position, StoreFormat};
pub use error::*;
use install::StepKind;
pub(crate) use install::sorting;
pub use keep::Keep;
pub use key_history::TrueSummary;
pub use mark::SchemaMark;
pub use migrate::app_versions::SchemaVersions;
pub use proofreading::has_a_runaway_comment;

pub use model::*;
pub use notes::{Difference, SchemaNote};
pub(crate) use past::LATEST;
pub use past::{DROPPED_PREFIX, Past};
use search::SearchPlan;
use serde::{Deserialize, Serialize};
pub(crate) use unique_constraints::without_primary_key;
pub(crate) use unlisted_stars::UnlistedStars;
pub use write_rules::WriteRules;
pub(crate) use write_rules::{Roles, USER_FUNCTION};

/// Starts the name of each local table, and of its indexes.
pub(crate) const LOCAL: &str = "local__";
/// Starts the name of each search index.
pub(crate) const SEARCH: &str = "search__";

/// A schema that keeps every rule. A device stores it serialised, and does not check it again.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// The app's tables, each at the index of its id. Dropped ones stay.
    pub tables: Vec<Table>,
    install: Vec<String>,
    /// What each statement of `install` makes.
    installs: Vec<StepKind>,
    rewrites: Vec<Rewrite>,
    /// The names of the unique indexes.
    unique_indexes: Vec<String>,
    search_plans: Vec<SearchPlan>,
    /// What the next migration may do with circles' rows.
    confinement: self::check::confinement::Confinement,
    /// The definitions of the schema file and of each migration. The next migration is read on top
    /// of them.
    history: Vec<(Position, String)>,
    loss_window: u64,
    key_history: key_history::KeyHistory,
    /// A device stores them after all the rest, where folders of version 5 have nothing.
    #[serde(skip)]
    side_effects: Vec<SideEffect>,
    /// The migrations that were [read closely](circlestore_protocol::Rules::reads_migrations_closely), and must be
    /// whenever the history is read again. A device stores them last.
    #[serde(skip)]
    read_closely: BTreeSet<Position>,
}

/// One of the statements that take a device through a migration.
pub(crate) struct MigrationStep {
    pub sql: String,
    pub work: Work,
}

impl Schema {
    /// Checks a schema file, and reports every rule that it breaks. Its seed rows are not looked
    /// at.
    pub fn check(sql: &str) -> Result<Self, SchemaErrors> {
        let sql = edition::marked(&dump::cleaned(sql));
        Ok(SchemaChecker::default()
            .extend(
                &Self::default(),
                &sql,
                Position::START,
                TextRules::of(StoreFormat::FIRST),
            )?
            .0)
    }

    /// A schema file as the other methods take it. If it is a plain SQLite file that alters or drops
    /// tables which it has created, as an app's migrations do, that is a dump of what it leaves.
    ///
    /// This runs the file's statements, so it is only for a file that the caller trusts.
    pub fn flatten(sql: &str) -> Cow<'_, str> {
        flatten::flattened(sql).map_or(sql.into(), Cow::Owned)
    }

    /// Where a schema file that [`check`](Self::check) accepts behaves otherwise than in plain
    /// SQLite. It takes the file from before [`flatten`](Self::flatten).
    pub fn notes(sql: &str) -> Vec<SchemaNote> {
        notes::of(sql)
    }

    /// Splits a schema file into its definitions, which go in the log, and the statements that
    /// write its seed rows. The definitions keep their line numbers.
    pub fn split(sql: &str) -> (String, String) {
        let (definitions, seed) = self::parse::source::split(&dump::cleaned(sql));
        (edition::marked(&definitions), seed)
    }

    /// The statements that write a schema file's seed rows: those before its first trigger, and
    /// those after.
    pub(crate) fn seeds_around_first_trigger(sql: &str) -> [String; 2] {
        use self::parse::source::{first_trigger, split};
        let sql = dump::cleaned(sql);
        let (before, after) = sql.split_at(first_trigger(&sql).unwrap_or(sql.len()));
        [split(before).1, split(after).1]
    }

    /// The app's statements as a device runs them.
    pub(crate) fn rewrite<'s>(&self, sql: &'s str) -> Cow<'s, str> {
        let Some(any_table) = self.tables.iter().find(|it| it.past.dropped.is_none()) else {
            return sql.into();
        };
        match search::writes::in_statements(sql, &self.search_plans, any_table) {
            Cow::Borrowed(sql) => rewrite::with_new_keys(sql, self.tables.iter()),
            Cow::Owned(sql) => {
                (rewrite::with_new_keys(&sql, self.tables.iter()).into_owned()).into()
            }
        }
    }

    /// The same statements, in which a table that `is_below_ranges` begins this device's range of rowids.
    pub(crate) fn begin_rowid_ranges<'s, E>(
        &self,
        sql: &'s str,
        is_below_ranges: impl Fn(&Table) -> Result<bool, E>,
    ) -> Result<Cow<'s, str>, E> {
        let mut due = Vec::new();
        let tables = self.tables.iter().filter(|it| it.past.dropped.is_none());
        if rewrite::mentions(sql, "into") {
            for table in tables.filter(|it| it.rowid == Rowid::Local && may_name(sql, &it.name)) {
                // An earlier statement of the text may empty the table.
                if rewrite::mentions(sql, "delete") || is_below_ranges(table)? {
                    due.push(table);
                }
            }
        }
        Ok(match due.is_empty() {
            true => sql.into(),
            false => rewrite::with_first_rowids(sql, &due, self),
        })
    }

    /// The app's queries as a device runs them.
    pub(crate) fn hide_columns<'s>(&self, sql: &'s str) -> Cow<'s, str> {
        rewrite::without_hidden_columns(sql, self.tables.iter(), stars::Stars::ListedOrRefused)
    }

    /// The names of all its triggers. One that only feeds a search index is not installed, so `sqlite_schema` lacks it.
    pub fn declared_triggers(&self) -> Vec<String> {
        SchemaChecker::default().triggers_of(self)
    }

    pub(crate) fn has_triggers(&self) -> bool {
        self.views_and_triggers()
            .any(|it| matches!(it, StepKind::Trigger(_)))
    }

    /// Whether an update of these columns can fire one of the app's triggers.
    pub(crate) fn has_trigger_on(&self, table: &Table, columns: &[ColumnId]) -> bool {
        let columns = Vec::from_iter(columns.iter().map(|&id| &*table.columns[id].name));
        let mut steps = self.install.iter().rev().zip(self.views_and_triggers());
        steps.any(|(sql, kind)| {
            matches!(kind, StepKind::Trigger(_)) && {
                let source = parse::source::SchemaSource::new(sql);
                trigger::waits_for_update(source.whole(), &table.name, &columns)
            }
        })
    }

    /// Whether an app's text may name one of the views.
    pub(crate) fn may_name_a_view(&self, sql: &str) -> bool {
        self.views_and_triggers()
            .any(|it| matches!(it, StepKind::View(name) if may_name(sql, name)))
    }

    /// The last steps, among which those are.
    fn views_and_triggers(&self) -> impl Iterator<Item = &StepKind> {
        self.installs
            .iter()
            .rev()
            .take_while(|it| it.is_always_rebuilt())
    }

    /// The search indexes that its FTS tables become.
    pub(crate) fn search_plans(&self) -> &[SearchPlan] {
        &self.search_plans
    }

    /// How many statements a text has.
    pub(crate) fn count_statements(sql: &str) -> usize {
        self::parse::source::SchemaSource::new(sql)
            .statements()
            .len()
    }

    /// A migration as it must go in the log. If it changes rows, it then says what time its statements
    /// are to see. If it uses a rule that older libraries do not have, it tells them to wait for an
    /// update.
    pub fn prepare_migration(ddl: &str, unix_ms: u64) -> String {
        let (edition, rest) = ddl.split_at(edition::line_length(ddl));
        let rest = self::parse::source::with_quoted_names_respelled(rest);
        edition::marked(&[edition, &clock::dated(&rest, unix_ms)].concat())
    }

    /// A migration of the log, without what [`Self::prepare_migration`] has added.
    pub fn migration_as_written(ddl: &str) -> &str {
        clock::undated(&ddl[edition::line_length(ddl)..])
    }

    /// The schema after the migration at `position`, and the statements that take a device there.
    /// Only the store's rows can make them fail.
    ///
    /// To check a migration that is not yet in the log, pass any position.
    pub fn migrate(
        &self,
        ddl: &str,
        position: Position,
    ) -> Result<(Self, Vec<String>), SchemaErrors> {
        let (checker, ddl) = (&mut SchemaChecker::default(), edition::marked(ddl));
        let (schema, steps) = self.migrate_with(checker, &ddl, position, TextRules::NEWEST)?;
        Ok((schema, steps.into_iter().map(|step| step.sql).collect()))
    }

    /// The same for a migration as it is in the log, and quicker if the checker has seen the earlier
    /// ones.
    pub(crate) fn migrate_with(
        &self,
        checker: &mut SchemaChecker,
        ddl: &str,
        position: Position,
        rules: TextRules,
    ) -> Result<(Self, Vec<MigrationStep>), SchemaErrors> {
        let (next, taken) = checker.extend(
            self,
            ddl,
            position.max(self.latest_position().next()),
            rules,
        )?;
        let drops = self
            .steps_not_in(&next, usize::MAX)
            .into_iter()
            .rev()
            .filter_map(|(_, kind)| kind.undo());
        // An earlier library may have taken this schema through the same history in fewer steps.
        let added = next.steps_not_in(self, taken).into_iter();
        let added = added.map(|(sql, kind)| (sql.clone(), kind.work()));
        let steps = drops.map(|sql| (sql, Work::Definition)).chain(added);
        let steps = steps
            .map(|(sql, work)| MigrationStep { sql, work })
            .collect();
        Ok((next, steps))
    }

    /// The first `done` are storage steps that have been taken. A lookup is the same under any names of
    /// its columns.
    fn steps_not_in(&self, other: &Self, done: usize) -> Vec<(&String, &StepKind)> {
        let shared: BTreeSet<_> = other
            .installs
            .iter()
            .filter(|kind| !kind.is_always_rebuilt())
            .collect();
        let is_new = |index: usize, kind: &StepKind| match kind.is_history() {
            true => index >= done,
            false => !shared.contains(kind),
        };
        let steps = self.install.iter().zip(&self.installs).enumerate();
        steps
            .filter(|(index, (_, kind))| is_new(*index, kind))
            .map(|(_, step)| step)
            .collect()
    }

    /// Whether it was first made from this schema file, whatever migrations have followed.
    pub fn began_as(&self, sql: &str) -> bool {
        self.history.first().is_some_and(|(_, first)| {
            *first == recorded(&edition::marked(&dump::cleaned(sql)), Position::START)
        })
    }

    /// A column by which migrations may have changed what one of an app's `NATURAL` joins with
    /// circles' rows compares, as `table.column`.
    pub(crate) fn changed_in_natural_joins(&self, sql: &str) -> Option<String> {
        let is_the_word = |word: &[u8]| word.eq_ignore_ascii_case(b"natural");
        if self.history.len() < 2 || !sql.as_bytes().windows(7).any(is_the_word) {
            return None;
        }
        let source = self::parse::source::SchemaSource::new(sql);
        let mut statements = source.statements().into_iter();
        statements.find_map(|it| self.confinement.changed_in_joins(it))
    }

    /// Whether [`captured_name`](Self::captured_name) can find one in any statement.
    pub(crate) fn may_capture_names(&self) -> bool {
        self.confinement.has_changed_names()
    }

    /// An unqualified name in an app's statements about circles' rows that migrations have moved to or
    /// from a table. `device` is the connection on which they are to run.
    pub(crate) fn captured_name(
        &self,
        sql: &str,
        device: &rusqlite::Connection,
    ) -> crate::Result<Option<String>> {
        match self.confinement.captured_in(sql) {
            Some(name) => Ok(Some(name)),
            None => self.confinement.captured_alias_in(sql, device),
        }
    }

    /// Each migration's rewrite of an older circle table. It takes the rows that circles have through
    /// an admin's expressions and constraints.
    pub(crate) fn rewrites_of_circles(&self) -> impl Iterator<Item = &Rewrite> {
        let rewrites = self.rewrites.iter();
        rewrites
            .filter(|it| self[it.table].audience.is_some() && self[it.table].since < it.position)
    }

    /// The bytes in which a device stores it.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let feeds = self.search_plans.iter().flat_map(|it| &it.feeds);
        let bytes = crate::value::pack(Vec::new(), &(self, &self.side_effects, &self.read_closely));
        let bytes = feeds
            .map(|it| &it.as_triggered)
            .fold(bytes, crate::value::pack);
        let plans = self.search_plans.iter();
        let bytes = plans
            .map(|it| &it.only_on_update)
            .fold(bytes, crate::value::pack);
        let keeps = self.tables.iter().flat_map(|it| it.permissions.keeps());
        (keeps.filter(|_| self.may_have_archives())).fold(bytes, crate::value::pack)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut schema, mut rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        if !rest.is_empty() {
            (schema.side_effects, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            (schema.read_closely, rest) = postcard::take_from_bytes(rest).ok()?;
            for feed in schema.search_plans.iter_mut().flat_map(|it| &mut it.feeds) {
                (feed.as_triggered, rest) = postcard::take_from_bytes(rest).ok()?;
            }
            if rest.is_empty() && !schema.search_plans.is_empty() {
                // A library of format 8 has stored it. Its indexes were built by its own feeds, so those stay.
                let plans = SchemaChecker::default().search_plans_of(&schema);
                for (stored, plan) in schema.search_plans.iter_mut().zip(plans) {
                    stored.only_on_update = plan.only_on_update;
                }
                return Some(schema);
            }
            for plan in &mut schema.search_plans {
                (plan.only_on_update, rest) = postcard::take_from_bytes(rest).ok()?;
            }
            if !rest.is_empty() {
                for keep in (schema.tables.iter_mut()).flat_map(|it| it.permissions.keeps_mut()) {
                    (*keep, rest) = postcard::take_from_bytes(rest).ok()?;
                }
            }
        } else if !schema.search_plans.is_empty() {
            // A library before format 8 has stored it, with other feeds.
            schema.search_plans = SchemaChecker::default().search_plans_of(&schema);
        }
        Some(schema)
    }

    /// The statements that create this schema in an empty database.
    pub fn install_sql(&self) -> &[String] {
        &self.install
    }

    /// For how many of its own writes an audience remembers, at least, that one lost.
    pub fn loss_window(&self) -> u64 {
        self.loss_window
    }

    /// The definitions of the schema file and of each migration, with their positions.
    pub(crate) fn history(&self) -> &[(Position, String)] {
        &self.history
    }

    /// The position and the definitions of each migration.
    pub fn migrations(&self) -> impl Iterator<Item = (Position, &str)> {
        self.history.iter().skip(1).map(|it| (it.0, &*it.1))
    }

    /// Whether the migration at this position was [read closely](circlestore_protocol::Rules::reads_migrations_closely).
    pub(crate) fn has_read_closely(&self, position: Position) -> bool {
        self.read_closely.contains(&position)
    }

    /// The position of its last migration.
    pub(crate) fn latest_position(&self) -> Position {
        let last = self.history.last();
        last.map_or(Position::START, |(position, _)| *position)
    }

    pub(crate) fn unique_indexes(&self) -> &[String] {
        &self.unique_indexes
    }

    /// The table with this id, which may come from a peer.
    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.tables.get(usize::from(id.0))
    }

    /// The table with this name, in any ASCII case.
    pub fn table_named(&self, name: &str) -> Option<&Table> {
        self.tables
            .iter()
            .find(|table| table.name.eq_ignore_ascii_case(name))
    }

    /// The references whose parent is `table`, each with the table that declares it, in a fixed
    /// order.
    pub fn children<'a>(
        &'a self,
        table: &'a Table,
    ) -> impl Iterator<Item = (&'a Table, &'a Reference)> {
        table.referenced_by.iter().map(|id| {
            let child = &self[id.child];
            (child, &child.references[id.index])
        })
    }
}

/// For ids that come from this schema. [`Schema::table`] is for those that come from a peer.
impl std::ops::Index<TableId> for Schema {
    type Output = Table;

    fn index(&self, id: TableId) -> &Table {
        &self.tables[usize::from(id.0)]
    }
}

/// A quote in a name is written twice, so such a name is not found in a text as it is.
fn may_name(sql: &str, name: &str) -> bool {
    name.is_empty() || name.contains(['"', '`', '\'']) || rewrite::mentions(sql, name)
}

/// The definitions of the text at `position`, as a schema's history would hold them.
pub(crate) fn recorded(sql: &str, position: Position) -> String {
    self::check::checker::as_recorded(
        sql,
        &self::parse::source::SchemaSource::as_signed(sql),
        position,
    )
}

/// Whether the generated columns of each CREATE TABLE in a text stay within the limit that synced
/// tables have.
pub(crate) fn generated_columns_are_bounded(sql: &str) -> bool {
    let source = self::parse::source::SchemaSource::new(sql);
    source
        .statements()
        .iter()
        .all(|it| self::check::expansion::check_generated_columns(it.parenthesised()).is_ok())
}

/// An identifier as SQL writes it, whatever characters it holds.
pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
