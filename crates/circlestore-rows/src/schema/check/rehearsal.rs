//! Installs the schema in an empty database, and compiles a write to every table.
//!
//! SQLite accepts a trigger that names a missing table, and from then on refuses to compile any
//! write to the trigger's table. Such a schema should never reach the log. What SQLite reports
//! while it compiles is kept for `confinement`.

use circlestore_protocol::StoreFormat;

use std::collections::btree_map::Entry;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    confinement::{Footprints, Target, Verb, WriteKind},
    keys::is_audience_table,
};
use crate::schema::{
    Rowid, Table,
    draft::DeclaredSchema,
    footprint::{Footprint, Object, Resolver},
    install::{InstallStep, StepKind},
    parse::head::is_reserved,
    problem::Problem,
    quote,
    report::ProblemReport,
    scratch::{Compiled, Scratch, SqlAccess, SqliteRefusal},
    search::{Feed, declaration::DeclaredSearch, feeds},
};

/// What a view or a trigger may read of the system tables.
const SYSTEM_TABLES: [(&str, &str); 15] = [
    (
        "circlestore_archives",
        "id, audience, state, rows, oldest, newest, file, author, checked_by, position",
    ),
    (
        "circlestore_circle_migrations",
        "position, table_name, destroys, statements",
    ),
    ("circlestore_circles", "id, name, state, error, closed"),
    ("circlestore_audiences", "id"),
    ("circlestore_members", "audience, user, role, name"),
    ("circlestore_outbox", "seq, id, kind, state, error, content"),
    (
        "circlestore_conflicts",
        "audience, position, ordinal, write, author, error, table_name, change, content, parents, parts",
    ),
    (
        "circlestore_users",
        "id, name, admin, custodian, creates_circles, keys_changed, safety_number",
    ),
    (
        "circlestore_deletions",
        "audience, position, write, author, noted_at, table_name, change, content",
    ),
    ("circlestore_former_users", "id, name"),
    ("circlestore_waiting", "circle, user, role, reason, name"),
    (
        "circlestore_codes",
        "id, kind, user, name, admin, made_by, expires",
    ),
    ("circlestore_settings", "name, value"),
    ("circlestore_proposals", "id, proposer, kind, content"),
    ("circlestore_devices", "id, user, joined, linked_by"),
];

/// Those of a format. A further column could make a name in an older view ambiguous.
fn system_tables(format: StoreFormat) -> impl Iterator<Item = (&'static str, String)> {
    let has_external_ids = format.rules().ids_begin_with_the_invite;
    let people = has_external_ids.then_some(("circlestore_people", "id, name, external_id, state"));
    (SYSTEM_TABLES.into_iter().chain(people)).map(move |(name, columns)| {
        match has_external_ids && name.ends_with("_users") {
            true => (name, format!("{columns}, external_id")),
            false => (name, columns.into()),
        }
    })
}

/// The database in which installations are tried. It keeps the steps of migrations that have been
/// accepted.
pub(in crate::schema) struct Rehearsal {
    scratch: Scratch,
    /// How many steps it keeps.
    kept: Option<usize>,
    /// The format whose system tables it has.
    format: Option<StoreFormat>,
}

impl Rehearsal {
    pub fn new() -> Self {
        Self {
            scratch: Scratch::new(),
            kept: None,
            format: None,
        }
    }

    /// The first `settled` steps are those of the schema being migrated.
    pub fn run(
        &mut self,
        draft: &DeclaredSchema,
        steps: &[InstallStep],
        (settled, format): (usize, StoreFormat),
        report: &mut ProblemReport,
    ) -> Footprints {
        let mut attempt = |at, outcome: Result<(), SqliteRefusal>| {
            if let Err(refusal) = outcome {
                report.add(at, refusal.problem);
            }
        };
        let kept = self.kept.replace(settled);
        let earlier = self.format.replace(format);
        if earlier != Some(format) {
            attempt(
                0,
                earlier.map_or(Ok(()), |it| drop_system_tables(&self.scratch, it)),
            );
            attempt(0, create_system_tables(&self.scratch, format));
        }
        steps[kept.unwrap_or(0)..settled]
            .iter()
            .filter(|step| !step.kind.works_on_rows())
            .for_each(|step| attempt(step.at, self.take(step)));
        attempt(0, self.scratch.begin_trial());
        let footprints = self.try_out(draft, &steps[settled..], &mut attempt);
        attempt(0, self.scratch.end_trial());
        footprints
    }

    /// In this order each fault is found at its own statement.
    fn try_out(
        &self,
        draft: &DeclaredSchema,
        steps: &[InstallStep],
        attempt: &mut dyn FnMut(usize, Result<(), SqliteRefusal>),
    ) -> Footprints {
        let (storage, behaviour): (Vec<_>, Vec<_>) = steps
            .iter()
            .partition(|step| !step.kind.is_always_rebuilt());
        storage
            .iter()
            .for_each(|step| attempt(step.at, self.take(step)));
        for table in &draft.tables {
            attempt(
                table.at,
                compile(&self.scratch, &table.table.name, Verb::Insert).map(drop),
            );
            attempt(table.at, check_dropped_columns(&self.scratch, &table.table));
        }
        for step in behaviour
            .iter()
            .filter(|step| step.kind != StepKind::Statistics)
        {
            attempt(step.at, self.take(step));
        }
        let mut footprints = Footprints::default();
        match Resolver::new(draft, &self.scratch) {
            Ok(resolver) => self.compile_all(draft, &resolver, &mut footprints, attempt),
            Err(refusal) => attempt(0, Err(refusal)),
        }
        footprints
    }

    /// Compiles a read of each view, each write that has a trigger, and for its defaults an insert
    /// into each table.
    fn compile_all(
        &self,
        draft: &DeclaredSchema,
        resolver: &Resolver,
        footprints: &mut Footprints,
        attempt: &mut dyn FnMut(usize, Result<(), SqliteRefusal>),
    ) {
        for view in &draft.views {
            let compiled = self
                .scratch
                .compile(&format!("SELECT * FROM {}", quote(&view.name)));
            match compiled {
                Ok(compiled) => {
                    let read = (resolver.footprint(&compiled), compiled.columns);
                    footprints
                        .views
                        .insert(view.name.to_ascii_lowercase(), read);
                }
                Err(refusal) => attempt(view.at, Err(refusal)),
            }
        }
        // An index shows what its feeds read, just as a view would.
        for (search, plan) in draft.searches.iter().zip(feeds::plans(draft)) {
            let mut footprint = Footprint::default();
            let unchecked = feeds::unchecked(draft, search);
            for feed in plan.feeds.iter().filter(|it| !unchecked.contains(it)) {
                let compiled = compile_feed(&self.scratch, search, feed);
                let objects = compiled.map(|it| resolver.footprint(&it).objects);
                let objects = objects.map(|it| {
                    if !feeds::is_row_by_row(draft, search, feed) {
                        let name = search.name.to_ascii_lowercase();
                        let queried = footprints.queried_by_indexes.entry(name).or_default();
                        queried.extend(it.iter().cloned());
                    }
                    footprint.objects.extend(it);
                });
                attempt(search.at, objects);
            }
            let name = search.name.to_ascii_lowercase();
            let triggers = feeds::from_triggers(draft, search)
                .into_iter()
                .filter(|it| !unchecked.contains(&it.1));
            let triggers =
                triggers.map(|(it, _)| Object::Trigger(it.name.to_ascii_lowercase(), it.since));
            let own = Object::View(name.clone(), search.since);
            footprint.objects.extend(triggers.chain([own]));
            footprints
                .views
                .insert(name, (footprint, search.column_names()));
        }
        let triggered = draft.triggers.iter().rev().map(|trigger| {
            let verb = match trigger.event {
                TK_INSERT => Verb::Insert,
                TK_UPDATE => Verb::Update,
                _ => Verb::Delete,
            };
            (trigger.at, &trigger.target, verb)
        });
        let live = draft
            .tables
            .iter()
            .filter(|it| it.table.past.dropped.is_none());
        for (at, name, verb) in
            triggered.chain(live.map(|it| (it.at, &it.table.name, Verb::Insert)))
        {
            let target = match draft.position_of(name) {
                Some(index) => Target::Table(draft.tables[index].table.id),
                None => Target::View(name.to_ascii_lowercase()),
            };
            let kind = WriteKind { target, verb };
            if let Entry::Vacant(entry) = footprints.writes.entry(kind.clone()) {
                let footprint = entry.insert(Default::default());
                let compiled = compile(&self.scratch, name, verb).map(|it| {
                    *footprint = resolver.footprint(&it);
                    footprints
                        .by_triggers
                        .insert(kind, resolver.trigger_writes(&it));
                });
                attempt(at, compiled);
            }
        }
    }

    fn take(&self, step: &InstallStep) -> Result<(), SqliteRefusal> {
        match &step.kind {
            StepKind::Rows { new_tables, .. } => self.check_row_statement(&step.sql, new_tables),
            StepKind::Sorting => Ok(()),
            _ => self.scratch.run(&step.sql),
        }
    }

    /// Refuses a statement that reads or writes anything but tables which every reader has whole.
    /// There is no view and no trigger at that point, here or on a device.
    fn check_row_statement(&self, sql: &str, new_tables: &[String]) -> Result<(), SqliteRefusal> {
        let compiled = self.scratch.compile(sql)?;
        if compiled
            .accesses
            .iter()
            .any(|(it, _)| matches!(it, SqlAccess::Recursion))
        {
            return Err(Problem::TooLarge("no recursive query in a migration".into()).into());
        }
        // Once a table has the largest rowid that there is, SQLite chooses the next ones at random.
        let sets_rowid = |it: &SqlAccess| {
            matches!(
                it,
                SqlAccess::Write {
                    sets_rowid: true,
                    ..
                }
            )
        };
        if compiled.accesses.iter().any(|(it, _)| sets_rowid(it)) {
            return Err(Problem::UnstableStatement("a rowid that it sets".into()).into());
        }
        let tables = self.scratch.root_pages()?;
        let opened = compiled.root_pages.iter().map(|page| tables.get(page));
        let opened = opened.map(|table| table.map_or("sqlite_schema", String::as_str));
        // A DELETE of every row opens nothing.
        let written = compiled
            .accesses
            .iter()
            .filter_map(|(access, _)| match access {
                SqlAccess::Write { table, .. } => Some(table.as_str()),
                _ => None,
            });
        for table in opened
            .chain(written)
            .filter(|it| !new_tables.iter().any(|new| new == it))
        {
            if is_reserved(table) {
                return Err(Problem::Reserved(table.into()).into());
            } else if self
                .scratch
                .parents(table)?
                .iter()
                .any(|it| is_audience_table(it))
            {
                return Err(Problem::BeyondOneRow(table.into()).into());
            }
        }
        Ok(())
    }
}

fn compile_feed(
    scratch: &Scratch,
    search: &DeclaredSearch,
    feed: &Feed,
) -> Result<Compiled, SqliteRefusal> {
    let (compiled, own) = (scratch.compile(&feed.select)?, search.column_names());
    let exists =
        |name: &String| Rowid::is_name(name) || own.iter().any(|it| it.eq_ignore_ascii_case(name));
    if compiled.columns.len() == feed.columns.len() && feed.columns.iter().all(exists) {
        return Ok(compiled);
    }
    let message = format!(
        "a trigger's INSERT does not fit the columns of {}",
        search.name
    );
    Err(Problem::InvalidSql(message).into())
}

/// SQLite takes only one NOT NULL off a column that has two.
fn check_dropped_columns(scratch: &Scratch, table: &Table) -> Result<(), SqliteRefusal> {
    let installed = scratch.columns(&table.name)?;
    for (id, column) in table.columns.iter().enumerate() {
        let installed = table.place_of(id).and_then(|place| installed.get(place));
        let is_not_null = installed.is_some_and(|it| it.not_null);
        if let Some(position) = column.past.dropped.filter(|_| is_not_null) {
            let column = column
                .name_at(Position(position.0.saturating_sub(1)))
                .into();
            return Err(Problem::UndroppableColumn {
                column,
                obstacle: "it is NOT NULL twice",
            }
            .into());
        }
    }
    Ok(())
}

/// As views, so that a trigger that writes to one does not compile.
fn create_system_tables(scratch: &Scratch, format: StoreFormat) -> Result<(), SqliteRefusal> {
    system_tables(format).try_for_each(|(name, columns)| {
        let nulls = vec!["NULL"; columns.split(',').count()].join(", ");
        scratch.run(&format!("CREATE VIEW {name} ({columns}) AS SELECT {nulls}"))
    })
}

fn drop_system_tables(scratch: &Scratch, format: StoreFormat) -> Result<(), SqliteRefusal> {
    system_tables(format).try_for_each(|(name, _)| scratch.run(&format!("DROP VIEW {name}")))
}

/// Lets SQLite resolve views and triggers, but does not let a definition name a system table as its
/// own. A text of the history has no `format`, and a first schema always has the first. Either set of system tables will do for those.
pub(in crate::schema) fn with_system_tables(
    scratch: &Scratch,
    format: Option<StoreFormat>,
    work: impl Fn() -> Result<(), SqliteRefusal>,
) -> Result<(), SqliteRefusal> {
    let attempt = |format| {
        create_system_tables(scratch, format)?;
        let outcome = work();
        drop_system_tables(scratch, format).and(outcome)
    };
    match format.filter(|it| *it > StoreFormat::FIRST) {
        Some(format) => attempt(format),
        None => attempt(StoreFormat::NEWEST).or_else(|_| attempt(StoreFormat::EIGHT)),
    }
}

/// The UPDATE sets every column, and so fires every trigger that some UPDATE could.
fn compile(scratch: &Scratch, target: &str, verb: Verb) -> Result<Compiled, SqliteRefusal> {
    let name = quote(target);
    let sql = match verb {
        Verb::Insert => format!("INSERT INTO {name} DEFAULT VALUES"),
        Verb::Delete => format!("DELETE FROM {name}"),
        Verb::Update => {
            let stored = scratch
                .columns(target)?
                .into_iter()
                .filter(|column| !column.generated);
            let assignments: Vec<_> = stored
                .map(|column| format!("{} = NULL", quote(&column.name)))
                .collect();
            format!("UPDATE {name} SET {}", assignments.join(", "))
        }
    };
    scratch.compile(&sql)
}
