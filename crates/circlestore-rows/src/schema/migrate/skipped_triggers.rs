//! Refusing a migration whose statement would fire a trigger in SQLite.
//!
//! A migration fires no trigger, so whatever that keeps up to date or checks would be passed over with no
//! error. Its admin's device refuses it before it is queued, unless a comment in it accepts that. This is no
//! rule of the fold, since such migrations have applied.

use sqlite3_parser::lexer::sql::{TokenType, TokenType::*};

use super::row_statement::{RowStatement, RowVerb};
use crate::schema::{
    Schema, SchemaErrors,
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
        // The source has its comments blanked.
        let is_in_a_comment = |at| source.whole().source.as_bytes().get(at) == Some(&b' ');
        if (ddl.match_indices(CONSENT)).any(|(at, _)| is_in_a_comment(at)) {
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
                _ if statement.is_seed() => {
                    let parts = RowStatement::of(statement).ok();
                    if let Some(it) =
                        parts.and_then(|parts| triggers.iter().find(|it| it.is_fired_by(&parts)))
                    {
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

    fn is_fired_by(&self, parts: &RowStatement) -> bool {
        let is_watched = |name: &str| {
            self.columns.is_empty() || self.columns.iter().any(|it| it.eq_ignore_ascii_case(name))
        };
        self.table.eq_ignore_ascii_case(&parts.table)
            && match self.event {
                TK_INSERT => parts.verb == RowVerb::Insert,
                TK_DELETE => parts.verb == RowVerb::Delete,
                _ => parts.assigned().iter().any(|(name, _)| is_watched(name)),
            }
    }
}
