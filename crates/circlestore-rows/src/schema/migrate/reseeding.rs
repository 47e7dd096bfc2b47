//! Refusing a migration that may count on the keys of deleted rows being used again.
//!
//! SQLite numbers the rows of an emptied table from 1, so a migration that seeds a table again may name its new
//! rows by those numbers. Here they follow the [retired keys](crate::state::retired_keys), and such a statement
//! would miss them with no error. Its admin's device refuses it before it is queued, unless a comment in it accepts
//! that. This is no rule of the fold.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    data::columns_given,
    has_comment,
    row_statement::{RowStatement, RowVerb},
};
use crate::schema::{
    LATEST, Rowid, Schema, SchemaErrors, Table,
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
    report::ProblemReport,
};

/// In a comment, anywhere in a migration.
const CONSENT: &str = "keys: continue";

impl Schema {
    /// Checks the latest migration, whose text is `ddl` and which was made on top of `before`.
    pub(crate) fn check_counts_on_no_deleted_key(
        &self,
        before: &Self,
        ddl: &str,
    ) -> Result<(), SchemaErrors> {
        let (source, mut report) = (SchemaSource::new(ddl), ProblemReport::default());
        if has_comment(ddl, &source, CONSENT) {
            return Ok(());
        }
        let is_concerned = |it: &&Table| {
            it.since < self.latest_position()
                && it.past.dropped.is_none()
                && it.audience.is_none()
                && it.rowid == Rowid::Key
                && it.is_numbered()
        };
        for table in self.tables.iter().filter(is_concerned) {
            if let Some(at) = self.reseeding_of(table, before, &source) {
                report.add(at, Problem::CountsOnDeletedKeys(table.name.clone()));
            }
        }
        report.conclude(ddl)
    }

    /// The offset of the latest migration's first insert whose numbers may be counted on, and are not SQLite's.
    fn reseeding_of(&self, table: &Table, before: &Self, source: &SchemaSource) -> Option<usize> {
        let position = self.latest_position();
        let names = names_with_copies(table, position, source);
        let statements = statements_on(&names, source);
        let is_keyless = |it: &RowStatement| {
            it.verb == RowVerb::Insert && leaves_out_a_key(it, [table, &before[table.id]])
        };
        // Only then is the history read.
        statements.iter().find(|it| is_keyless(&it.1))?;
        let counted_since = self.autoincrement_since(table);
        let frees_keys = |at: Position| counted_since.is_none_or(|since| at <= since);
        let mut freed = match before.left_empty_at(&before[table.id]) {
            Some(at) if frees_keys(at) => FreedKeys::Known,
            _ => FreedKeys::None,
        };
        for (at, parts) in statements {
            if is_keyless(&parts) {
                if freed == FreedKeys::Known
                    || freed == FreedKeys::UpToTheRows && may_name_a_key(table, &names, source, at)
                {
                    return Some(at);
                }
            } else if parts.verb == RowVerb::Delete && frees_keys(position) {
                freed = freed.max(FreedKeys::by(&parts, &before[table.id]));
            } else if parts.verb == RowVerb::Insert && copies_from_elsewhere(&parts, &names) {
                freed = freed.min(FreedKeys::UpToTheRows);
            }
        }
        None
    }

    /// The migration that has deleted all the table's rows, if none has inserted any since.
    fn left_empty_at(&self, table: &Table) -> Option<Position> {
        let migrations = self.history().iter().filter(|it| it.0 > table.since);
        let mut emptied = None;
        for (position, text) in migrations {
            let names = names_around(table, *position);
            for (_, parts) in statements_on(&names, &SchemaSource::new(text)) {
                match parts.verb {
                    RowVerb::Insert => emptied = None,
                    RowVerb::Delete if parts.rest.tokens.is_empty() => emptied = Some(*position),
                    RowVerb::Delete | RowVerb::Update => {}
                }
            }
        }
        emptied
    }

    /// Where the table was created or last rebuilt, if that was with `AUTOINCREMENT` and no migration may have set
    /// its counter since. SQLite then uses no key again that is deleted later.
    fn autoincrement_since(&self, table: &Table) -> Option<Position> {
        let mut name = table.name.clone();
        for (position, text) in self.history().iter().rev() {
            let source = SchemaSource::new(text);
            for statement in source.definitions(*position).into_iter().rev() {
                if let Some((former, _)) = renaming(statement).filter(|it| is(&it.1, &name)) {
                    name = former;
                } else if creates(statement, &name) {
                    return statement.find(TK_AUTOINCR).map(|_| *position);
                } else if may_set_counter(statement, &name) {
                    return None;
                }
            }
        }
        None
    }
}

/// Which keys SQLite would use again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FreedKeys {
    None,
    /// It depends on what the table holds. An app's own deletes have that effect too, and are not refused.
    UpToTheRows,
    /// The migration's text tells which.
    Known,
}

impl FreedKeys {
    fn by(delete: &RowStatement, table: &Table) -> Self {
        let filter = delete.rest;
        let columns = table.sent_columns(LATEST).filter(|&id| !table.is_key(id));
        let mut names = columns.map(|id| &table.columns[id].name);
        match names.any(|name| has_name(filter, name)) {
            true => Self::UpToTheRows,
            false => Self::Known,
        }
    }
}

fn is(name: &str, other: &str) -> bool {
    name.eq_ignore_ascii_case(other)
}

pub(super) fn has_name(text: Statement, name: &str) -> bool {
    (0..text.tokens.len()).any(|at| is(&text.name(at), name))
}

/// The table's names before and after the migration at `position`.
fn names_around(table: &Table, position: Position) -> Vec<String> {
    let names = [Position(position.0 - 1), position].map(|it| table.name_at(it).to_string());
    names.into()
}

/// The same, and the names of the tables that this migration renames to the table's, as a rebuild does.
pub(super) fn names_with_copies(
    table: &Table,
    position: Position,
    source: &SchemaSource,
) -> Vec<String> {
    let (mut names, name) = (names_around(table, position), table.name_at(position));
    let renames = source.statements().into_iter().filter_map(renaming);
    names.extend(renames.filter(|it| is(&it.1, &name)).map(|it| it.0));
    names
}

/// The former and the new name of a table that the statement renames.
fn renaming(statement: Statement) -> Option<(String, String)> {
    let at = statement.skip_schema(2);
    (statement.is(0, TK_ALTER) && statement.is(at + 1, TK_RENAME) && statement.is(at + 2, TK_TO))
        .then(|| (statement.name(at), statement.name(at + 3)))
}

fn creates(statement: Statement, table: &str) -> bool {
    let at = statement.skip_schema(if statement.is(2, TK_IF) { 5 } else { 2 });
    statement.is(0, TK_CREATE) && statement.is(1, TK_TABLE) && is(&statement.name(at), table)
}

/// Whether it writes to `sqlite_sequence`, and does not say that it means another table.
fn may_set_counter(statement: Statement, table: &str) -> bool {
    let written = statement.written_table();
    let filter = (statement.outermost(TK_WHERE).next()).map(|at| statement.after(at));
    let means_another = |it: Statement| {
        it.tokens.len() == 3 && it.is(1, TK_EQ) && it.is(2, TK_STRING) && !has_name(it, table)
    };
    written.is_some_and(|at| is(&statement.name(at), "sqlite_sequence"))
        && !filter.is_some_and(means_another)
}

/// Whether an INSERT has the rows of a query that does not read its own table, as one that puts them back does.
fn copies_from_elsewhere(insert: &RowStatement, names: &[String]) -> bool {
    insert.rest.find(TK_FROM).is_some() && !names.iter().any(|it| has_name(insert.rest, it))
}

/// Whether a statement from this offset on has a number that could be meant as one of the table's keys.
fn may_name_a_key(table: &Table, names: &[String], source: &SchemaSource, from: usize) -> bool {
    let references_itself = table.referenced_by.iter().any(|it| it.child == table.id);
    let only_adds_rows = |it: Statement| {
        let parts = RowStatement::of(it);
        parts.is_ok_and(|it| {
            it.verb == RowVerb::Insert && names.iter().any(|name| is(name, &it.table))
        })
    };
    let mut later = source.statements().into_iter().filter(|it| it.at() >= from);
    later.any(|it| {
        it.is_seed() && it.find(TK_INTEGER).is_some() && (references_itself || !only_adds_rows(it))
    })
}

/// Those that write to a table with one of these names. Each comes with its offset.
pub(super) fn statements_on<'a>(
    names: &[String],
    source: &'a SchemaSource,
) -> Vec<(usize, RowStatement<'a>)> {
    let on_rows = source.statements().into_iter().filter(|it| it.is_seed());
    on_rows
        .filter_map(|it| Some((it.at(), RowStatement::of(it).ok()?)))
        .filter(|(_, parts)| names.iter().any(|it| is(it, &parts.table)))
        .collect()
}

/// Whether an INSERT has no key, or NULL for one. It may be written for either form of its table.
pub(super) fn leaves_out_a_key(parts: &RowStatement, forms: [&Table; 2]) -> bool {
    let insertion = parts.insertion();
    let place = forms.into_iter().find_map(|table| {
        let given = columns_given(&insertion, table).ok()?;
        given.iter().position(|&id| table.is_key(id))
    });
    let Some((place, source)) = place.zip(insertion.source) else {
        return true;
    };
    let is_null = |row: Statement| row.items().get(place).is_some_and(|it| it.is(0, TK_NULL));
    match source.is(0, TK_VALUES) {
        true => (source.items().into_iter()).any(|it| is_null(it.parenthesised())),
        false => (source.outermost(TK_SELECT)).any(|at| is_null(source.after(at))),
    }
}
