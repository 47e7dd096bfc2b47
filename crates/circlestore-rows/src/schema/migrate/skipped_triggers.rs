//! Refusing a migration whose statement would fire a trigger in SQLite.
//!
//! A migration fires no trigger, so whatever that keeps up to date or checks would be passed over with no
//! error. Its admin's device refuses it before it is queued, unless a comment in it accepts that. This is no
//! rule of the fold, since such migrations have applied.

use sqlite3_parser::lexer::sql::{TokenType, TokenType::*};

use super::{
    has_comment,
    row_statement::{RowStatement, RowVerb},
};
use crate::schema::{
    OnDelete, Schema, SchemaErrors,
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
    report::ProblemReport,
    trigger,
};

/// In a comment, anywhere in a migration.
const CONSENT: &str = "triggers: skip";

/// A trigger that does more than keep a search index, which the library does in its place.
struct Skipped {
    name: String,
    table: String,
    event: TokenType,
    /// Those of `UPDATE OF`.
    columns: Vec<String>,
}

impl Schema {
    /// Checks the latest migration, whose text is `ddl` and which was made on top of `before`.
    pub(crate) fn check_skips_no_trigger(
        &self,
        before: &Self,
        ddl: &str,
    ) -> Result<(), SchemaErrors> {
        let (source, mut report) = (SchemaSource::new(ddl), ProblemReport::default());
        if has_comment(ddl, &source, CONSENT) {
            return Ok(());
        }
        let read = |statement: Statement| Skipped::read(statement, [before, self]);
        let installed = before.install_sql().iter();
        let mut triggers: Vec<_> = installed
            .filter_map(|it| read(SchemaSource::new(it).whole()))
            .collect();
        for statement in source.statements() {
            triggers.extend(read(statement));
            let at = statement.skip_schema(if statement.is(2, TK_IF) { 4 } else { 2 });
            let is_named = |it: &str| it.eq_ignore_ascii_case(&statement.name(at));
            match (statement.kind(0), statement.kind(1)) {
                (TK_DROP, TK_TRIGGER) => triggers.retain(|it| !is_named(&it.name)),
                (TK_DROP, TK_TABLE) => triggers.retain(|it| !is_named(&it.table)),
                (TK_ALTER, TK_TABLE)
                    if statement.is(at + 1, TK_RENAME) && statement.is(at + 2, TK_TO) =>
                {
                    let renamed = triggers.iter_mut().filter(|it| is_named(&it.table));
                    renamed.for_each(|it| it.table = statement.name(at + 3));
                }
                (TK_ALTER, TK_TABLE) if statement.is(at + 1, TK_RENAME) => {
                    let from = at + 2 + usize::from(statement.is(at + 2, TK_COLUMNKW));
                    let own = triggers.iter_mut().filter(|it| is_named(&it.table));
                    (own.flat_map(|it| &mut it.columns))
                        .filter(|it| it.eq_ignore_ascii_case(&statement.name(from)))
                        .for_each(|it| *it = statement.name(from + 2));
                }
                _ if statement.is_seed() => {
                    let parts = RowStatement::of(statement).ok();
                    let events = parts.map_or(Vec::new(), |it| events_of(&it, [before, self]));
                    let is_fired = |it: &&Skipped| events.iter().any(|event| it.is_fired_by(event));
                    if let Some(it) = triggers.iter().find(is_fired) {
                        report.add(statement.at(), Problem::SkipsTrigger(it.name.clone()));
                    }
                }
                _ => {}
            }
        }
        report.conclude(ddl)
    }
}

impl Skipped {
    fn read(text: Statement, schemas: [&Schema; 2]) -> Option<Self> {
        if !text.is(0, TK_CREATE) || !text.is(1, TK_TRIGGER) {
            return None;
        }
        let (on, places) = (text.find(TK_ON)?, || 0..text.tokens.len());
        let event =
            places().find(|&at| matches!(text.kind(at), TK_INSERT | TK_UPDATE | TK_DELETE))?;
        let table = text.name(text.skip_schema(on + 1));
        let keeps_an_index = |statement: Statement| {
            let written = statement.written_table().map(|at| statement.name(at));
            let mut plans = schemas.iter().flat_map(|it| it.search_plans());
            written.is_some_and(|name| {
                plans.any(|it| it.own_rows().is_none() && it.name.eq_ignore_ascii_case(&name))
            })
        };
        let begin = trigger::body_start(text, on)?;
        let ends = places().filter(|&at| text.is(at, TK_SEMI));
        let mut body = ([begin].into_iter().chain(ends.clone()).zip(ends))
            .map(|(start, end)| text.slice(start + 1..end));
        (!body.all(keeps_an_index)).then(|| Self {
            name: text.name(text.skip_schema(if text.is(2, TK_IF) { 5 } else { 2 })),
            table,
            event: text.kind(event),
            columns: (event + 2..on).step_by(2).map(|at| text.name(at)).collect(),
        })
    }

    fn is_fired_by(&self, event: &Event) -> bool {
        let is_watched = |name: &String| {
            self.columns.is_empty() || self.columns.iter().any(|it| it.eq_ignore_ascii_case(name))
        };
        self.table.eq_ignore_ascii_case(&event.table)
            && self.event == event.kind
            && (event.kind != TK_UPDATE || event.columns.iter().any(is_watched))
    }
}

/// Something that happens to a table's rows.
#[derive(PartialEq)]
struct Event {
    table: String,
    kind: TokenType,
    /// Those that an update assigns to.
    columns: Vec<String>,
}

/// What a statement does, also by the `ON DELETE` actions that either schema has.
fn events_of(parts: &RowStatement, schemas: [&Schema; 2]) -> Vec<Event> {
    let event = |table: &str, kind, columns| Event {
        table: table.to_owned(),
        kind,
        columns,
    };
    let assigned = parts.assigned().into_iter().map(|it| it.0).collect();
    let mut events = vec![event(&parts.table, TK_UPDATE, assigned)];
    match parts.verb {
        RowVerb::Insert => events.push(event(&parts.table, TK_INSERT, Vec::new())),
        RowVerb::Delete => events.push(event(&parts.table, TK_DELETE, Vec::new())),
        RowVerb::Update => {}
    }
    let mut next = 0;
    while let Some(cause) = events.get(next) {
        next += 1;
        let is_a_delete = cause.kind == TK_DELETE;
        let parents = schemas.map(|it| it.table_named(&cause.table).filter(|_| is_a_delete));
        for (schema, parent) in schemas.into_iter().zip(parents) {
            let children = parent.into_iter().flat_map(|it| schema.children(it));
            for (child, reference) in children.filter(|it| it.1.dropped.is_none()) {
                let columns = (reference.columns.iter()).map(|&id| child.columns[id].name.clone());
                let action = match reference.on_delete {
                    OnDelete::Cascade => event(&child.name, TK_DELETE, Vec::new()),
                    OnDelete::SetNull => event(&child.name, TK_UPDATE, columns.collect()),
                    OnDelete::Restrict => continue,
                };
                if !events.contains(&action) {
                    events.push(action);
                }
            }
        }
    }
    events
}
