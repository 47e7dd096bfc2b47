//! The clauses of an INSERT, an UPDATE or a DELETE that SQLite has accepted.

use std::ops::Range;

use sqlite3_parser::lexer::sql::{TokenType, TokenType::*};

use crate::schema::{parse::statement::Statement, problem::Problem};

pub(super) struct RowStatement<'a> {
    /// Its common table expressions, if it starts with any.
    pub with: Statement<'a>,
    /// `IGNORE`, `REPLACE` or `ABORT`. Any failure ends the migration, so the last stands for `FAIL`
    /// and `ROLLBACK` too.
    pub on_conflict: &'static str,
    pub table: String,
    pub alias: Option<String>,
    /// All that follows the table and its alias.
    pub rest: Statement<'a>,
    pub verb: RowVerb,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowVerb {
    Insert,
    Update,
    Delete,
}

/// What follows the table in an INSERT.
pub(super) struct Insertion<'a> {
    pub columns: Option<Vec<String>>,
    /// A SELECT or a VALUES. It is `None` for DEFAULT VALUES.
    pub source: Option<Statement<'a>>,
    pub upsert: Statement<'a>,
}

/// A SELECT from one table.
pub(super) struct Selection<'a> {
    /// What it selects, without any aliases.
    pub items: Vec<Statement<'a>>,
    pub table: String,
    pub alias: Option<String>,
    pub filter: Option<Statement<'a>>,
    /// Whether it groups its rows, leaves out repeated ones, or takes only some number of them.
    pub is_reduced: bool,
    /// The text of the items, and the text before and after that.
    pub list: Statement<'a>,
    pub around: [Statement<'a>; 2],
}

/// What follows the table in an UPDATE that joins no other table, or in a DELETE.
pub(super) struct Assignments<'a> {
    pub values: Vec<(String, Statement<'a>)>,
    pub filter: Option<Statement<'a>>,
}

impl<'a> RowStatement<'a> {
    pub fn of(statement: Statement<'a>) -> Result<Self, Problem> {
        let starts = |&(index, depth): &(usize, usize)| {
            let is_replace = statement.is(index, TK_REPLACE) && statement.is(index + 1, TK_INTO);
            let is_other = matches!(statement.kind(index), TK_INSERT | TK_UPDATE | TK_DELETE);
            depth == 0 && (is_replace || is_other)
        };
        let start = statement.depths().find(starts);
        let (start, _) = start.ok_or(Problem::NotADefinition)?;
        let has_clause = statement.is(start + 1, TK_OR);
        let on_conflict = match statement.kind(if has_clause { start + 2 } else { start }) {
            TK_IGNORE => "IGNORE",
            TK_REPLACE => "REPLACE",
            _ => "ABORT",
        };
        let verb = match statement.kind(start) {
            TK_UPDATE => RowVerb::Update,
            TK_DELETE => RowVerb::Delete,
            _ => RowVerb::Insert,
        };
        let name = start + 1 + 2 * usize::from(has_clause) + usize::from(verb != RowVerb::Update);
        let name = statement.skip_schema(name);
        let alias = statement.is(name + 1, TK_AS).then_some(name + 2);
        // There is nobody to return anything to.
        let end = statement.outermost(TK_RETURNING).next();
        let statement = statement.slice(0..end.unwrap_or(statement.tokens.len()));
        Ok(Self {
            with: statement.slice(0..start),
            on_conflict,
            table: statement.name(name),
            alias: alias.map(|index| statement.name(index)),
            rest: statement.after(alias.unwrap_or(name)),
            verb,
        })
    }

    pub fn insertion(&self) -> Insertion<'a> {
        let listed = self.rest.is(0, TK_LP).then(|| self.rest.parenthesised());
        let body = listed.map_or(self.rest, |it| self.rest.after(it.tokens.len() + 1));
        let mut ons = body.outermost(TK_ON);
        let upsert = ons.find(|&index| body.is(index + 1, TK_CONFLICT));
        let upsert = upsert.unwrap_or(body.tokens.len());
        Insertion {
            columns: listed.map(|it| it.items().iter().map(|item| item.name(0)).collect()),
            source: (!body.is(0, TK_DEFAULT)).then(|| body.slice(0..upsert)),
            upsert: body.slice(upsert..body.tokens.len()),
        }
    }

    /// Whether it has one loop at most, and keeps no value from one row for the next.
    pub fn visits_each_row_once(&self) -> bool {
        let rest = self.rest;
        let count = |kind| rest.tokens.iter().filter(|it| it.kind == kind).count();
        let gathers = (0..rest.tokens.len()).any(|index| {
            let name = rest.name(index).to_ascii_lowercase();
            rest.is(index + 1, TK_LP) && (name.contains("group_") || name == "string_agg")
        });
        let queries = count(TK_SELECT) + count(TK_VALUES);
        let has_one_loop = match self.verb {
            RowVerb::Insert => {
                let Insertion { source, upsert, .. } = self.insertion();
                let is_plain = |it: Statement| it.is(0, TK_VALUES) || Selection::of(it).is_some();
                queries == 1 && upsert.tokens.is_empty() && source.is_none_or(is_plain)
            }
            RowVerb::Update | RowVerb::Delete => queries == 0 && from_in(rest).is_none(),
        };
        has_one_loop
            && self.with.tokens.is_empty()
            && !rest.has_in_table()
            && !gathers
            && count(TK_OVER) == 0
    }

    /// Each column that an UPDATE or an upsert of any form assigns to, with the text of its value.
    pub fn assigned(&self) -> Vec<(String, Statement<'a>)> {
        let mut assigned = Vec::new();
        for list in self.set_lists() {
            for item in self.rest.slice(list).items() {
                let value = item.after(item.outermost(TK_EQ).next().unwrap_or(0));
                let names = match item.is(0, TK_LP) {
                    true => item.parenthesised().items(),
                    false => vec![item],
                };
                assigned.extend(names.iter().map(|it| (it.name(0), value)));
            }
        }
        assigned
    }

    /// Where in `rest` the assignments of each SET are.
    fn set_lists(&self) -> impl Iterator<Item = Range<usize>> {
        let rest = self.rest;
        rest.outermost(TK_SET).map(move |at| {
            let set = rest.after(at);
            let ends = [TK_WHERE, TK_ON].map(|kind| set.outermost(kind).next());
            let end = ends.into_iter().chain([from_in(set)]).flatten().min();
            at + 1..at + 1 + end.unwrap_or(set.tokens.len())
        })
    }

    /// All of its text, except the names of the table and the columns that it writes.
    pub fn texts_read(&self) -> Vec<Statement<'a>> {
        let mut texts = vec![self.with];
        let lists_columns = self.rest.is(0, TK_LP);
        let list_end = self.rest.outermost(TK_RP).next().filter(|_| lists_columns);
        let mut start = list_end.map_or(0, |at| at + 1);
        for list in self.set_lists() {
            texts.push(self.rest.slice(start..list.start));
            start = list.end;
        }
        texts.push(self.rest.slice(start..self.rest.tokens.len()));
        texts.extend(self.assigned().into_iter().map(|(_, value)| value));
        texts
    }

    /// A test that every row which an UPDATE changes has passed: its WHERE, up to the first AND.
    pub fn first_condition(&self) -> Option<Statement<'a>> {
        let filter = self.rest.after(self.rest.outermost(TK_WHERE).next()?);
        let end = filter.outermost(TK_AND).next();
        let is_certain = self.verb == RowVerb::Update && filter.outermost(TK_OR).next().is_none();
        is_certain.then(|| filter.slice(0..end.unwrap_or(filter.tokens.len())))
    }

    /// `None` unless it has the plainest form.
    pub fn assignments(&self) -> Option<Assignments<'a>> {
        let end = self.rest.outermost(TK_WHERE).next();
        let set = self.rest.slice(0..end.unwrap_or(self.rest.tokens.len()));
        let assignment = |item: Statement<'a>| {
            (!item.is(0, TK_LP) && item.is(1, TK_EQ)).then(|| (item.name(0), item.after(1)))
        };
        let values = match self.verb {
            RowVerb::Update if set.is(0, TK_SET) && from_in(set).is_none() => {
                let items = set.after(0).items().into_iter();
                items.map(assignment).collect::<Option<_>>()?
            }
            RowVerb::Delete if set.tokens.is_empty() => Vec::new(),
            RowVerb::Insert | RowVerb::Update | RowVerb::Delete => return None,
        };
        let filter = end.map(|index| self.rest.after(index));
        (self.with.tokens.is_empty() && self.on_conflict == "ABORT")
            .then_some(Assignments { values, filter })
    }
}

impl<'a> Selection<'a> {
    pub fn of(select: Statement<'a>) -> Option<Self> {
        let first_of = |text: Statement, kinds: &[TokenType]| {
            let found = kinds.iter().filter_map(|&kind| text.outermost(kind).next());
            found.min()
        };
        let from = from_in(select).filter(|_| select.is(0, TK_SELECT) && !select.is_compound())?;
        let first = 1 + usize::from(matches!(select.kind(1), TK_DISTINCT | TK_ALL));
        let source = select.after(from);
        let clauses = [TK_WHERE, TK_GROUP, TK_HAVING, TK_ORDER, TK_LIMIT];
        let end = first_of(source, &clauses).unwrap_or(source.tokens.len());
        let name = source.skip_schema(0);
        let alias = match end.checked_sub(name + 1)? {
            0 => None,
            1 => Some(name + 1),
            2 if source.is(name + 1, TK_AS) => Some(name + 2),
            _ => return None,
        };
        let filter_end = first_of(source, &clauses[1..]).unwrap_or(source.tokens.len());
        let without_alias = |item: Statement<'a>| {
            let alias = item.outermost(TK_AS).next();
            item.slice(0..alias.unwrap_or(item.tokens.len()))
        };
        let items = select.slice(first..from).items().into_iter();
        Some(Self {
            items: items.map(without_alias).collect(),
            table: source.name(name),
            alias: alias.map(|index| source.name(index)),
            filter: (source.is(end, TK_WHERE)).then(|| source.slice(end + 1..filter_end)),
            is_reduced: first_of(source, &[TK_GROUP, TK_HAVING, TK_LIMIT]).is_some()
                || select.is(1, TK_DISTINCT),
            list: select.slice(first..from),
            around: [select.slice(0..first), select.after(from - 1)],
        })
    }
}

impl Statement<'_> {
    /// Whether it joins several queries by UNION, EXCEPT or INTERSECT.
    pub(super) fn is_compound(self) -> bool {
        let mut kinds = [TK_UNION, TK_EXCEPT, TK_INTERSECT].into_iter();
        kinds.any(|it| self.outermost(it).next().is_some())
    }
}

/// The FROM that starts a clause, unlike that of `IS DISTINCT FROM`.
fn from_in(text: Statement) -> Option<usize> {
    text.outermost(TK_FROM)
        .find(|&index| index > 0 && !text.is(index - 1, TK_DISTINCT))
}
