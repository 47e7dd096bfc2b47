//! Keeping a device's own rowids apart from synced values.
//!
//! Each device numbers the rows of a table that has another key by itself. Such a number stands for another row on the
//! next device. So no statement may store it in a synced column, or match it with a value from one.
//!
//! - `relations` says where the columns of a table, a view or a query come from.
//! - `tracing` follows values through a statement's syntax tree.
//!
//! A parameter has no origin, so this knows nothing of a number that the app reads and then binds. It decides no verdict.

mod relations;
mod tracing;

use std::{collections::BTreeMap, sync::OnceLock};

use bumpalo::Bump;
use fallible_iterator::FallibleIterator;
use sqlite3_parser::{
    ast::{Cmd, Stmt},
    lexer::sql::{Parser, TokenType},
};

use self::{
    relations::{Origin, Relation},
    tracing::Tracer,
};
use super::{
    Rowid, Schema, TableId,
    install::StepKind,
    may_name,
    parse::source::SchemaSource,
    rewrite::{Insert, mentions},
    search::SearchPlan,
    trigger,
};
use crate::nesting::is_shallow;

/// The SQL function that a refused trigger calls, with its name and the number of the rowid's table.
pub(crate) const REFUSING_FUNCTION: &str = "circlestore_misused_rowid";

/// What one schema's views, triggers and search indexes do with a device's own rowids. It is worked out on first use.
#[derive(Default)]
pub(crate) struct RowidUses {
    are_in_definitions: OnceLock<bool>,
    definitions: OnceLock<Definitions>,
}

/// A local table, its column, and the synced table whose rowids that holds.
pub(crate) type KeptRowid = (String, String, TableId);

/// What the device's local tables and own indexes hold. All names are in lower case.
#[derive(Default)]
pub(crate) struct LocalOrigins {
    relations: BTreeMap<String, Relation>,
    /// What the statements that have been traced put there.
    pub(crate) kept: Vec<KeptRowid>,
}

impl LocalOrigins {
    /// Whether `sql` could take a rowid to or from something whose name has this prefix.
    pub(crate) fn may_matter(
        sql: &str,
        prefix: &str,
        has_kept_any: impl Fn() -> rusqlite::Result<bool>,
    ) -> rusqlite::Result<bool> {
        Ok(mentions(sql, prefix) && (names_a_rowid(sql) || has_kept_any()?))
    }

    /// A table's columns must come in their order.
    pub(crate) fn add_column(&mut self, table: String, column: String, kept: Option<TableId>) {
        let table = self.relations.entry(table).or_default();
        table.columns.push((column, Origin::of_rowid(kept)));
        table.rowid = Some(Origin::default());
    }

    /// Each device numbers the entries of its own index over a table.
    pub(crate) fn add_index(&mut self, name: String, table: TableId) {
        self.relations.entry(name).or_default().rowid = Some(Origin::of_rowid(Some(table)));
    }
}

/// All names are in lower case.
#[derive(Default)]
struct Definitions {
    /// The views and the search indexes.
    relations: BTreeMap<String, Relation>,
    /// The triggers that misuse a rowid, each with the definition that takes its place.
    triggers: BTreeMap<String, String>,
}

impl RowidUses {
    /// A table whose rowid one of these statements misuses, itself or through a view. `last_insert` is the table that
    /// `last_insert_rowid()` starts out as a device's own rowid of.
    pub(crate) fn misused_by(
        &self,
        schema: &Schema,
        sql: &str,
        mut last_insert: Option<TableId>,
        local: &mut LocalOrigins,
    ) -> Option<TableId> {
        let reads_a_definition = || {
            let mut relations = self.definitions(schema).relations.iter();
            relations.any(|(name, it)| it.passes_a_rowid_on() && may_name(sql, name))
                || tables_with_such_defaults(schema).any(|it| may_name(sql, &it.name))
        };
        let may_misuse = has_own_rowids(schema)
            && (names_a_rowid(sql) || self.are_in_definitions(schema) && reads_a_definition());
        // A text that is too deep or does not parse fails when it is run.
        if !may_misuse && local.relations.is_empty() || !is_shallow(sql) {
            return None;
        }
        let (relations, mut misused) = (&self.definitions(schema).relations, None);
        each_statement(sql, |statement| {
            let mut tracer = Tracer::new(schema, relations, last_insert);
            std::mem::swap(&mut tracer.local, local);
            tracer.statement(statement);
            std::mem::swap(&mut tracer.local, local);
            misused = misused.or(tracer.misused);
            last_insert = tracer.last_insert;
        });
        misused
    }

    /// The triggers that misuse a rowid, by their names in lower case. Each comes with a definition that fails instead.
    pub(crate) fn refused_triggers(&self, schema: &Schema) -> &BTreeMap<String, String> {
        const NONE: &BTreeMap<String, String> = &BTreeMap::new();
        match self.are_in_definitions(schema) {
            true => &self.definitions(schema).triggers,
            false => NONE,
        }
    }

    /// Every trigger's name and definition, in order, if any is [refused](Self::refused_triggers).
    pub(crate) fn triggers_with_refusals<'s>(
        &'s self,
        schema: &'s Schema,
    ) -> Option<Vec<(&'s str, &'s str)>> {
        let refused = Some(self.refused_triggers(schema)).filter(|it| !it.is_empty())?;
        let replaced = |(name, sql): (&'s str, &'s str)| {
            (
                name,
                refused
                    .get(&name.to_ascii_lowercase())
                    .map_or(sql, String::as_str),
            )
        };
        Some(triggers(schema).map(replaced).collect())
    }

    fn are_in_definitions(&self, schema: &Schema) -> bool {
        *self.are_in_definitions.get_or_init(|| {
            let feeds = schema.search_plans.iter().flat_map(|it| &it.feeds);
            let steps = schema.install.iter().rev().zip(schema.views_and_triggers());
            let mut texts = steps.map(|it| it.0).chain(feeds.map(|it| &it.select));
            has_own_rowids(schema)
                && (texts.any(|it| names_a_rowid(it))
                    || tables_with_such_defaults(schema).next().is_some())
        })
    }

    fn definitions(&self, schema: &Schema) -> &Definitions {
        self.definitions.get_or_init(|| {
            let mut definitions = Definitions::default();
            definitions.add_views(schema);
            for plan in &schema.search_plans {
                definitions.add_index(schema, plan);
            }
            definitions.add_triggers(schema);
            definitions
        })
    }
}

impl Definitions {
    /// A view may read one that is defined after it, and then waits for a later round.
    fn add_views(&mut self, schema: &Schema) {
        let mut waiting = BTreeMap::new();
        for (sql, kind) in schema.install.iter().zip(&schema.installs) {
            if let StepKind::View(name) = kind {
                waiting.insert(name.to_ascii_lowercase(), sql);
            }
        }
        let mut count = usize::MAX;
        while waiting.len() < std::mem::replace(&mut count, waiting.len()) {
            for (name, sql) in waiting.clone() {
                let mut tracer = Tracer::new(schema, &self.relations, None);
                let view = tracer.text(sql);
                if !tracer.unknown.iter().any(|it| waiting.contains_key(it)) {
                    waiting.remove(&name);
                    self.relations.insert(name, view);
                }
            }
        }
    }

    /// An index's values, and its rowids, come from where its feeds take them.
    fn add_index(&mut self, schema: &Schema, plan: &SearchPlan) {
        let mut index = Relation::of_index(&plan.columns);
        for feed in &plan.feeds {
            let given = Tracer::new(schema, &self.relations, None).text(&feed.select);
            for (name, origin) in feed.columns.iter().zip(given.origins()) {
                index.feed(&name.to_ascii_lowercase(), origin);
            }
        }
        self.relations.insert(plan.name.to_ascii_lowercase(), index);
    }

    fn add_triggers(&mut self, schema: &Schema) {
        let misused = |sql: &str| Tracer::new(schema, &self.relations, None).text(sql).misused;
        for (name, sql) in triggers(schema) {
            let Some(table) = misused(sql) else { continue };
            let refusal = format!(
                "SELECT {REFUSING_FUNCTION}('{}', {})",
                name.replace('\'', "''"),
                table.0
            );
            // If the misuse is in its condition, nobody can tell whether it should fire.
            let replacement = trigger::with_body(sql, &refusal, true)
                .filter(|it| misused(it).is_none())
                .or_else(|| trigger::with_body(sql, &refusal, false));
            (self.triggers).extend(replacement.map(|it| (name.to_ascii_lowercase(), it)));
        }
    }
}

fn triggers(schema: &Schema) -> impl Iterator<Item = (&str, &str)> {
    let steps = schema.install.iter().zip(&schema.installs);
    steps.filter_map(|(sql, kind)| match kind {
        StepKind::Trigger(name) => Some((name.as_str(), sql.as_str())),
        _ => None,
    })
}

/// Whether a search index numbers its entries by a device's own rowids.
pub(crate) fn are_own_in_index(schema: &Schema, plan: &SearchPlan) -> bool {
    let uses = RowidUses::default();
    let index = (uses.definitions(schema).relations).get(&plan.name.to_ascii_lowercase());
    index.and_then(|it| it.rowid?.rowid).is_some()
}

/// Whether a trigger may give rowids of its own choice to the rows that it inserts into this table.
pub(crate) fn may_trigger_choose_rowids(schema: &Schema, table: TableId) -> bool {
    triggers(schema).any(|(_, sql)| may_choose_rowids(sql, &schema[table].name))
}

/// The same of any statements.
pub(crate) fn may_choose_rowids(sql: &str, table: &str) -> bool {
    has_insert(sql, table, |insert| {
        (insert.column_names().iter().flatten()).any(|it| Rowid::is_name(it))
    })
}

pub(super) fn may_trigger_insert_into(schema: &Schema, table: TableId) -> bool {
    triggers(schema).any(|(_, sql)| has_insert(sql, &schema[table].name, |_| true))
}

fn has_insert(sql: &str, table: &str, is_such: impl Fn(&Insert<'_>) -> bool) -> bool {
    let source = SchemaSource::new(sql);
    let text = source.whole();
    let inserts = (0..text.tokens.len()).filter(|&at| text.is(at, TokenType::TK_INTO));
    (inserts.map(|at| Insert::after(text, at)))
        .any(|it| it.table.eq_ignore_ascii_case(table) && is_such(&it))
}

/// Those in which a column's default may be a rowid.
fn tables_with_such_defaults(schema: &Schema) -> impl Iterator<Item = &super::Table> {
    (schema.tables.iter())
        .filter(|it| (it.columns.iter()).any(|it| it.default.as_deref().is_some_and(names_a_rowid)))
}

fn has_own_rowids(schema: &Schema) -> bool {
    schema.tables.iter().any(|it| it.rowid == Rowid::Local)
}

/// It saves parsing a text that cannot matter.
pub(crate) fn names_a_rowid(sql: &str) -> bool {
    let words = || sql.split(|it: char| !it.is_ascii_alphabetic());
    mentions(sql, "rowid")
        || mentions(sql, "docid")
        || mentions(sql, "oid") && words().any(|it| it.eq_ignore_ascii_case("oid"))
}

/// It stops at a statement that does not parse.
fn each_statement(sql: &str, mut visit: impl FnMut(&Stmt<'_>)) {
    let bump = Bump::new();
    let mut parser = Parser::new(&bump, sql.as_bytes());
    while let Ok(Some(command)) = parser.next() {
        if let Cmd::Stmt(statement) = &command {
            visit(statement);
        }
    }
}
