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
    Rowid, Schema, SchemaErrors, Table,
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
            let mut has_lost_rows = false;
            for (at, parts) in statements_on(table, &source, self.latest_position()) {
                has_lost_rows |= parts.verb == RowVerb::Delete;
                if parts.verb == RowVerb::Insert
                    && leaves_out_a_key(&parts, [table, &before[table.id]])
                    && (has_lost_rows || before.has_been_left_empty(&before[table.id]))
                {
                    report.add(at, Problem::CountsOnDeletedKeys(table.name.clone()));
                    break;
                }
            }
        }
        report.conclude(ddl)
    }

    /// Whether a migration has deleted all the table's rows, and none has inserted any since.
    fn has_been_left_empty(&self, table: &Table) -> bool {
        let migrations = self.history().iter().filter(|it| it.0 > table.since);
        let mut is_empty = false;
        for (position, text) in migrations {
            for (_, parts) in statements_on(table, &SchemaSource::new(text), *position) {
                match parts.verb {
                    RowVerb::Insert => is_empty = false,
                    RowVerb::Delete => is_empty |= parts.rest.tokens.is_empty(),
                    RowVerb::Update => {}
                }
            }
        }
        is_empty
    }
}

/// Those of the migration at `position` that write to the table, under its name before or after that. Each
/// comes with its offset.
fn statements_on<'a>(
    table: &Table,
    source: &'a SchemaSource,
    position: Position,
) -> Vec<(usize, RowStatement<'a>)> {
    let names = [Position(position.0 - 1), position].map(|it| table.name_at(it));
    let on_rows = source.statements().into_iter().filter(|it| it.is_seed());
    on_rows
        .filter_map(|it| Some((it.at(), RowStatement::of(it).ok()?)))
        .filter(|(_, parts)| names.iter().any(|it| it.eq_ignore_ascii_case(&parts.table)))
        .collect()
}

/// Whether an INSERT has no key, or NULL for one. It may be written for either form of its table.
fn leaves_out_a_key(parts: &RowStatement, forms: [&Table; 2]) -> bool {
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
