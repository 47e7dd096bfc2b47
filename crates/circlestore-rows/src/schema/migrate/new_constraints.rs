//! Refusing a migration whose constraints could set circles' rows aside.
//!
//! No circle can make a migration lose, so a row that breaks a new constraint leaves its table. The admin cannot see
//! whether there is one. So her device goes by the schema alone, and refuses the migration unless a comment in it
//! accepts that. It decides no verdict: she could write that comment anyway.

use std::collections::BTreeSet;

use rusqlite::params_from_iter;
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{has_comment, never_null::values_never_null};
use crate::{
    Value,
    schema::{
        Collation, ColumnId, KeyColumn, Reference, Rewrite, Schema, SchemaChecker, SchemaErrors,
        Table,
        draft::{DraftIndex, DraftTable, IndexOrigin},
        parse::{expression::can_raise, source::SchemaSource, statement::Statement},
        problem::Problem,
        report::ProblemReport,
        scratch::Scratch,
    },
};

/// In a comment, anywhere in a migration.
const CONSENT: &str = "sets aside: rows";

impl Schema {
    /// The migration, with the comment that lets it set circles' rows aside.
    pub fn setting_aside(ddl: &str) -> String {
        // On the first line, so that errors keep their line numbers.
        let (edition, rest) = ddl.split_at(crate::schema::edition::line_length(ddl));
        let rest = rest.trim_start_matches('\u{feff}');
        format!("{edition}/* {CONSENT} */ {rest}")
    }

    /// Refuses the latest migration, whose text is `ddl`, if a row that some circle has could break it.
    pub fn check_keeps_circles_rows(&self, ddl: &str) -> Result<(), SchemaErrors> {
        let (position, mut report) = (self.latest_position(), ProblemReport::default());
        let rewrites = self.rewrites_of_circles();
        let rewrites = Vec::from_iter(rewrites.filter(|it| it.position == position));
        if rewrites.is_empty() || has_comment(ddl, &SchemaSource::new(ddl), CONSENT) {
            return Ok(());
        }
        let mut checker = SchemaChecker::default();
        let mut definitions = |texts| {
            checker.with_definitions(self, texts, |draft, scratch| {
                let read = |it: &&Rewrite| {
                    Definition::read(&draft.tables[usize::from(it.table.0)], scratch)
                };
                Vec::from_iter(rewrites.iter().map(read))
            })
        };
        let texts = self.history().len();
        let (before, after) = (definitions(texts - 1), definitions(texts));
        for ((rewrite, old), new) in rewrites.iter().zip(&before).zip(&after) {
            let (old_table, table) = (&old.draft.table, &self[rewrite.table]);
            let change = Change {
                rewrite,
                table,
                old_table,
                old,
                new,
            };
            if let Some(what) = change.what_could_fail() {
                report.add_in(0, table, None, Problem::SetsRowsAside(what));
            }
        }
        report.conclude(ddl)
    }
}

/// A token in a form that neither quotes, capitals nor a rename change.
#[derive(PartialEq)]
enum Token {
    Column(ColumnId, Collation),
    Other(String),
}

type Expression = Vec<Token>;

fn expression(table: &Table, text: Statement) -> Expression {
    let token = |index| {
        let written = text.slice(index..index + 1).text();
        let column = table.column_named(&text.name(index));
        match column.filter(|_| text.is_column(index)) {
            Some(id) => Token::Column(id, table.columns[id].collation),
            None if text.is(index, TK_STRING) => Token::Other(written.into()),
            None => Token::Other(written.to_ascii_lowercase()),
        }
    };
    (0..text.tokens.len()).map(token).collect()
}

fn columns_of(expression: &Expression) -> impl Iterator<Item = ColumnId> {
    expression.iter().filter_map(|token| match token {
        Token::Column(id, _) => Some(*id),
        Token::Other(_) => None,
    })
}

/// A table on one side of the migration.
struct Definition {
    draft: DraftTable,
    checks: Vec<Expression>,
    /// The indexes that can refuse a row. Each has its text from its terms on, if a statement has made it.
    indexes: Vec<(DraftIndex, Option<Expression>)>,
}

impl Definition {
    /// The draft has no text of a CHECK or an index, so those are read from SQLite, which has followed the renames.
    fn read(draft: &DraftTable, scratch: &Scratch) -> Self {
        let table = &draft.table;
        let create = scratch.definition("table", &table.name).ok();
        let create = SchemaSource::new(&create.unwrap_or_default());
        let text = create.whole();
        let checks = (0..text.tokens.len()).filter(|&at| text.is(at, TK_CHECK));
        let text_of = |index: &DraftIndex| {
            let IndexOrigin::Statement(name) = &index.origin else {
                return None;
            };
            let create = SchemaSource::new(&scratch.definition("index", name).ok()?);
            let text = create.whole();
            Some(expression(table, text.after(text.find(TK_LP)?)))
        };
        let indexes = draft.indexes.iter().filter(|it| it.is_rule());
        Self {
            draft: draft.clone(),
            checks: Vec::from_iter(
                checks.map(|at| expression(table, text.after(at).parenthesised())),
            ),
            indexes: indexes.map(|it| (it.clone(), text_of(it))).collect(),
        }
    }
}

/// What one migration does to one older table with an audience column.
struct Change<'a> {
    rewrite: &'a Rewrite,
    /// As the checked schema has it, with its references.
    table: &'a Table,
    old_table: &'a Table,
    old: &'a Definition,
    new: &'a Definition,
}

impl Change<'_> {
    /// In words, the first thing that some row could break.
    fn what_could_fail(&self) -> Option<&'static str> {
        let (table, new) = (self.table, self.new);
        let mut references = table.references.iter();
        let position = self.rewrite.position;
        let failures = [
            (
                new.indexes.iter().any(|it| self.index_could_fail(it)),
                "a unique key or an index",
            ),
            (
                new.checks.iter().any(|it| self.check_could_fail(it)),
                "a CHECK",
            ),
            (
                table.shown_columns().any(|id| self.could_be_null(id)),
                "a NOT NULL",
            ),
            (
                references.any(|it| it.holds_at(position) && self.could_lack_parent(it))
                    || self.could_name_no_user(),
                "a reference",
            ),
            (self.could_break_strict(), "STRICT"),
            (self.could_raise(), "an expression"),
        ];
        failures.into_iter().find(|it| it.0).map(|it| it.1)
    }

    fn is_new(&self, id: ColumnId) -> bool {
        self.table.columns[id].since == self.rewrite.position
    }

    fn is_written(&self, id: ColumnId) -> bool {
        let mut outputs = self.rewrite.conversion.iter().flat_map(|it| &it.outputs);
        outputs.any(|it| it.column == id)
    }

    /// Whether every row has in these columns what it had before.
    fn are_untouched(&self, columns: impl IntoIterator<Item = ColumnId>) -> bool {
        let mut inputs = self.new.draft.with_inputs(columns).into_iter();
        inputs.all(|id| !self.is_new(id) && !self.is_written(id))
    }

    /// What all the older rows get in a new column, if that is one value.
    fn constant(&self, id: ColumnId) -> Option<Value> {
        (self.is_new(id) && !self.is_written(id) && !self.table.columns[id].generated)
            .then(|| self.table.earlier_value(id))
    }

    fn is_blank(&self, id: ColumnId) -> bool {
        self.constant(id).is_some_and(|it| it.is_null())
    }

    fn index_could_fail(&self, (index, text): &(DraftIndex, Option<Expression>)) -> bool {
        let is_covered = |it: &KeyColumn| {
            index.columns().any(|term| term == *it) && self.are_untouched([it.column])
        };
        let implies_it = |(old, old_text): &(DraftIndex, Option<Expression>)| {
            let is_the_same = text.is_some()
                && old_text == text
                && old.unique == index.unique
                && self.are_untouched(index.inputs.iter().copied());
            is_the_same
                || !index.fallible
                    && old.unique
                    && old.is_plain()
                    && old.columns().all(|it| is_covered(&it))
        };
        let claims_nothing = !index.fallible && index.columns().any(|it| self.is_blank(it.column));
        // A change of the primary key is refused outright.
        index.origin != IndexOrigin::PrimaryKey
            && !claims_nothing
            && !self.old.indexes.iter().any(implies_it)
    }

    fn check_could_fail(&self, check: &Expression) -> bool {
        let is_as_before = self.old.checks.contains(check) && self.are_untouched(columns_of(check));
        !is_as_before && !self.passes_constants(check)
    }

    /// Whether the CHECK reads only new columns that get one value each, and passes those.
    fn passes_constants(&self, check: &Expression) -> bool {
        let columns = BTreeSet::from_iter(columns_of(check));
        let values: Option<Vec<_>> = columns.iter().map(|&id| self.constant(id)).collect();
        let declared = columns.iter().map(|&id| {
            let column = &self.table.columns[id];
            format!(
                "c{id} {} COLLATE {}, ",
                column.affinity.sql(),
                column.collation.sql()
            )
        });
        let words = check.iter().map(|token| match token {
            Token::Column(id, _) => format!("c{id} "),
            Token::Other(text) => format!("{text} "),
        });
        let (declared, words) = (String::from_iter(declared), String::from_iter(words));
        values.is_some_and(|values| {
            let scratch = Scratch::new().0;
            let create = format!("CREATE TABLE t ({declared} spare, CHECK ({words}))");
            let insert = format!("INSERT INTO t VALUES ({} NULL)", "?, ".repeat(values.len()));
            scratch.execute(&create, []).is_ok()
                && scratch.execute(&insert, params_from_iter(values)).is_ok()
        })
    }

    fn could_be_null(&self, id: ColumnId) -> bool {
        let mut outputs = self.rewrite.conversion.iter().flat_map(|it| &it.outputs);
        let is_filled = outputs.any(|it| {
            let fills_itself = it.only_fills && it.other_inputs().next().is_none();
            it.column == id && (fills_itself || it.inputs.is_empty())
        });
        let had_values = self.are_untouched([id]) && self.old_table.columns[id].not_null;
        self.table.columns[id].not_null
            && !is_filled
            && !had_values
            && self.constant(id).is_none_or(|it| it.is_null())
            && !self.is_filled_from_values(id)
    }

    fn is_filled_from_values(&self, id: ColumnId) -> bool {
        let had_values = |id| {
            (self.old_table.columns.get(id))
                .is_some_and(|it: &crate::schema::Column| it.not_null && !it.generated)
        };
        self.rewrite.conversion.as_ref().is_some_and(|conversion| {
            let output = conversion.outputs.iter().find(|it| it.column == id);
            output.is_some_and(|it| values_never_null(conversion, had_values)[it.index])
        })
    }

    fn could_lack_parent(&self, reference: &Reference) -> bool {
        let before = circlestore_protocol::Position(self.rewrite.position.0 - 1);
        // One with another delete action counts as a new reference, and asks no more of a row.
        let is_alike = |it: &Reference| {
            it.holds_at(before)
                && (&it.columns, it.parent) == (&reference.columns, reference.parent)
                && it.parent_columns == reference.parent_columns
        };
        let is_as_before = self.table.references.iter().any(is_alike)
            && self.are_untouched(reference.columns.iter().copied());
        !is_as_before && !reference.columns.iter().any(|&id| self.is_blank(id))
    }

    fn could_name_no_user(&self) -> bool {
        let before = &self
            .old_table
            .permissions
            .at(self.rewrite.position)
            .user_columns;
        let mut columns = self
            .table
            .permissions
            .at(self.rewrite.position)
            .user_columns
            .iter();
        columns.any(|&id| !(self.is_blank(id) || before.contains(&id) && self.are_untouched([id])))
    }

    fn could_break_strict(&self) -> bool {
        let mut outputs = self.rewrite.conversion.iter().flat_map(|it| &it.outputs);
        self.table.strict
            && (!self.old_table.strict || outputs.any(|it| it.other_inputs().next().is_some()))
    }

    /// Whether a backfill or a new generated column can raise an error on some row's values. `||` could only on a row that is
    /// too large already.
    fn could_raise(&self) -> bool {
        let stages = self.rewrite.conversion.iter().flat_map(|it| &it.stages);
        let generated = self.table.shown_columns().filter(|&id| self.is_new(id));
        let formulas = generated.map(|id| self.new.draft.formula_of(id).join(" "));
        let values = stages.flat_map(|it| it.values.iter().cloned());
        values.chain(formulas).any(|text| {
            let source = SchemaSource::new(&text);
            let text = source.whole();
            let places = || 0..text.tokens.len();
            let is_a_call = |at| text.is(at + 1, TK_LP);
            let raises = |at| {
                matches!(text.kind(at), TK_PTR | TK_ESCAPE)
                    || text.is(at, TK_LIKE_KW) && !text.is(at + 1, TK_STRING)
                    || is_a_call(at) && can_raise(&text.name(at))
            };
            places().any(raises) && places().any(|at| text.is_column(at) && !is_a_call(at))
        })
    }
}
