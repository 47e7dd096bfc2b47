//! Makes each INSERT ask the library for the keys that SQLite would number 1, 2, 3.
//!
//! SQLite has no hook for choosing a rowid, and ignores a default on one. So the statement itself
//! has to supply it. This is done to the app's statements and to those in its triggers. Both run
//! only on the writing device, and so decide no verdict.

use std::{borrow::Cow, ops::Range};

use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    Rowid, Table,
    parse::{source::SchemaSource, statement::Statement},
    quote,
    stars::{self, Stars},
};
use crate::schema::{new_keys, rowid_ranges};

/// Pieces of a text, each with what takes its place.
#[derive(Default)]
pub(super) struct Replacements(Vec<(Range<usize>, String)>);

impl Replacements {
    pub fn replace(&mut self, range: Range<usize>, text: impl Into<String>) {
        self.0.push((range, text.into()));
    }

    pub fn insert(&mut self, at: usize, text: impl Into<String>) {
        self.replace(at..at, text);
    }

    /// The same for a piece of the text, which has all the replacements in it.
    pub fn apply_within(mut self, sql: &str, span: Range<usize>) -> String {
        self.0.retain(|(range, _)| range.start >= span.start);
        for (range, _) in &mut self.0 {
            *range = range.start - span.start..range.end - span.start;
        }
        self.apply(&sql[span]).into_owned()
    }

    /// Insertions at one place keep their order. A piece inside another goes with that one.
    pub fn apply(mut self, sql: &str) -> Cow<'_, str> {
        if self.0.is_empty() {
            return sql.into();
        }
        self.0.sort_by_key(|(range, _)| range.start);
        let (mut text, mut copied) = (String::with_capacity(sql.len() * 2), 0);
        for (range, replacement) in self.0 {
            if let Some(kept) = sql.get(copied..range.start) {
                text.extend([kept, &replacement]);
                copied = range.end;
            }
        }
        (text + &sql[copied..]).into()
    }
}

/// The text, in which every INSERT into one of these tables supplies the table's key.
pub(super) fn with_new_keys<'s, 't>(
    sql: &'s str,
    tables: impl Iterator<Item = &'t Table> + Clone,
) -> Cow<'s, str> {
    let tables = tables.filter(|table| table.is_numbered());
    if !tables.clone().any(|_| true) || !mentions(sql, "into") {
        return sql.into();
    }
    let (source, mut replacements) = (SchemaSource::new(sql), Replacements::default());
    let text = source.whole();
    for into in (0..text.tokens.len()).filter(|&index| text.is(index, TK_INTO)) {
        let insert = Insert::after(text, into);
        if let Some(table) = tables
            .clone()
            .find(|it| it.name.eq_ignore_ascii_case(&insert.table))
        {
            supply_key(&insert, table, &mut replacements);
        }
        let start = (0..into)
            .rfind(|&index| text.is(index, TK_SEMI))
            .unwrap_or(0);
        let end = (into..text.tokens.len()).find(|&index| text.is(index, TK_SEMI));
        let statement = text.slice(start..end.unwrap_or(text.tokens.len()));
        let keyed = tables
            .clone()
            .filter(|it| has_visible_hidden_key(it) && !is_a_common_table(statement, &it.name));
        if insert.rows.selects_all() {
            read_shown_columns(insert.rows, keyed, &mut replacements);
        }
    }
    replacements.apply(sql)
}

/// The text, in which every INSERT into one of these tables gives its rows rowids of this device's range.
pub(super) fn with_first_rowids<'s>(
    sql: &'s str,
    tables: &[&Table],
    schema: &super::Schema,
) -> Cow<'s, str> {
    let (source, mut replacements) = (SchemaSource::new(sql), Replacements::default());
    let text = source.whole();
    for into in (0..text.tokens.len()).filter(|&index| text.is(index, TK_INTO)) {
        let insert = Insert::after(text, into);
        // An insert into a rearranged table that lists no columns is left as it is, to be refused.
        let is_its = |it: &&&Table| {
            it.name.eq_ignore_ascii_case(&insert.table)
                && (insert.columns.is_some() || !it.is_rearranged)
        };
        if let Some(table) = tables.iter().find(is_its) {
            let first = rowid_ranges::expression(&quote(&table.name));
            // Any row may be skipped, so each gets a number. But a trigger's row would take that of the next.
            let of_many = match super::rowids::may_trigger_insert_into(schema, table.id) {
                true => format!("CASE row_number() OVER () WHEN 1 THEN {first} END"),
                false => format!("({first} + row_number() OVER () - 1)"),
            };
            supply_rowid(&insert, table, (&first, &of_many), &mut replacements);
        }
    }
    replacements.apply(sql)
}

/// The text, in which no query compares or counts a hidden key or a dropped column. Other queries have
/// those taken out of their results, and a view, which any query may read, never has them.
pub(super) fn without_hidden_columns<'s, 't>(
    sql: &'s str,
    tables: impl Iterator<Item = &'t Table> + Clone,
    stars: Stars,
) -> Cow<'s, str> {
    let tables = tables.filter(|it| hides_a_column(it));
    if tables.clone().next().is_none() || !(sql.contains('*') || mentions(sql, "natural")) {
        return sql.into();
    }
    let (source, mut replacements) = (SchemaSource::new(sql), Replacements::default());
    for query in source.statements() {
        let is_a_view = query.is(0, TK_CREATE) && query.is(1, TK_VIEW);
        if is_a_view && query.selects_all() || counts_stars(query) || has_natural_join(query) {
            let read = tables
                .clone()
                .filter(|it| !is_a_common_table(query, &it.name));
            match needs_its_tables(query) {
                true => stars::spell_out(query, read, stars, &mut replacements),
                false => read_shown_columns(query, read, &mut replacements),
            }
        }
    }
    replacements.apply(sql)
}

/// Whether SQLite has columns in the table that the app is not shown.
pub(super) fn hides_a_column(table: &Table) -> bool {
    let has_dropped = table
        .columns
        .iter()
        .any(|it| it.past.dropped.is_some() && it.place.is_some());
    table.past.dropped.is_none()
        && !table.is_rearranged
        && (has_dropped || has_visible_hidden_key(table))
}

pub(super) fn has_natural_join(query: Statement<'_>) -> bool {
    (0..query.tokens.len())
        .any(|at| query.is(at, TK_JOIN_KW) && query.name(at).eq_ignore_ascii_case("natural"))
}

/// Whether it may compare whole rows of `*`, or name one of those columns by its number.
pub(super) fn counts_stars(query: Statement<'_>) -> bool {
    let places = || 0..query.tokens.len();
    let first_by = query.find(TK_BY);
    let is_numbered = |at: usize| {
        // SQLite also takes `(2)` and `+2` for a column's number.
        let before = || {
            (0..at)
                .map(|it| query.kind(it))
                .rfind(|it| !matches!(it, TK_LP | TK_PLUS))
        };
        query.is(at, TK_INTEGER)
            && first_by.is_some_and(|by| by < at)
            && matches!(before(), Some(TK_BY | TK_COMMA))
    };
    let compares_rows = |at| {
        matches!(
            query.kind(at),
            TK_DISTINCT | TK_UNION | TK_INTERSECT | TK_EXCEPT
        )
    };
    query.selects_all() && places().any(|at| compares_rows(at) || is_numbered(at))
}

/// Whether SQLite counts its hidden key among `*`. A rearranged table is left as it is, to be refused.
fn has_visible_hidden_key(table: &Table) -> bool {
    table.hidden_key().is_some() && table.rowid_column().is_none() && !table.is_rearranged
}

/// Whether the text may define a common table expression of this name, which then hides the table.
pub(super) fn is_a_common_table(text: Statement, name: &str) -> bool {
    let mut places = (1..text.tokens.len())
        .filter(|&at| matches!(text.kind(at - 1), TK_WITH | TK_RECURSIVE | TK_COMMA));
    places.any(|at| {
        let is_defined = text.is(at + 1, TK_LP)
            || text.is(at + 1, TK_AS)
                && matches!(text.kind(at + 2), TK_LP | TK_NOT | TK_MATERIALIZED);
        is_defined && text.name(at).eq_ignore_ascii_case(name)
    })
}

/// Whether no subquery can stand in for a table there. One has neither a rowid nor indexes, and is in no schema.
pub(super) fn needs_its_tables(query: Statement<'_>) -> bool {
    (0..query.tokens.len()).any(|at| {
        Rowid::is_name(&query.name(at))
            || query.is(at, TK_INDEXED)
            || query.is(at, TK_DOT) && query.is(at + 2, TK_DOT)
    })
}

/// Has a query read each of these tables through a subquery that has only the app's columns, so that
/// `*` gives as many as the app expects.
fn read_shown_columns<'t>(
    query: Statement<'_>,
    tables: impl Iterator<Item = &'t Table> + Clone,
    replacements: &mut Replacements,
) {
    if needs_its_tables(query) {
        return;
    }
    // For each open parenthesis, whether a FROM clause is being read in it.
    let mut in_from = vec![false];
    for at in 0..query.tokens.len() {
        let (level, before) = (in_from.len() - 1, query.kind(at.wrapping_sub(1)));
        let is_a_source = in_from[level] && matches!(before, TK_FROM | TK_JOIN | TK_COMMA | TK_LP);
        match query.kind(at) {
            TK_LP => in_from.push(is_a_source),
            TK_RP if level > 0 => drop(in_from.pop()),
            TK_FROM => in_from[level] = !matches!(before, TK_DISTINCT | TK_DELETE),
            TK_SELECT | TK_VALUES | TK_WITH | TK_WHERE | TK_GROUP | TK_ORDER | TK_LIMIT
            | TK_RETURNING | TK_SET | TK_SEMI => in_from[level] = false,
            _ if is_a_source => {
                let name = query.skip_schema(at);
                let Some(table) = tables
                    .clone()
                    .find(|it| it.name.eq_ignore_ascii_case(&query.name(name)))
                else {
                    continue;
                };
                let columns: Vec<_> = table
                    .shown_columns()
                    .map(|id| quote(&table.columns[id].name))
                    .collect();
                let (columns, source) = (columns.join(", "), query.slice(at..name + 1));
                let alias = match ends_a_source(query, name + 1) {
                    true => quote(&table.name),
                    false => String::new(),
                };
                let ([open, close], written) = (ADDED, source.text());
                replacements.replace(
                    source.span(),
                    format!("{open}(SELECT {columns} FROM {close}{written}{open}) {alias}{close}"),
                );
            }
            _ => {}
        }
    }
}

/// Whether what follows a table's name there is no alias. Most keywords can be one.
pub(super) fn ends_a_source(query: Statement<'_>, at: usize) -> bool {
    match query.kind(at) {
        TK_WINDOW => query.is(at + 2, TK_AS),
        TK_SEMI | TK_RP | TK_COMMA | TK_JOIN | TK_JOIN_KW | TK_ON | TK_USING | TK_WHERE
        | TK_GROUP | TK_HAVING | TK_ORDER | TK_LIMIT | TK_UNION | TK_INTERSECT | TK_EXCEPT
        | TK_RETURNING => true,
        _ => at >= query.tokens.len(),
    }
}

/// The comments around what [`read_shown_columns`] adds to a text.
const ADDED: [&str; 2] = ["/*circlestore(*/", "/*)circlestore*/"];

/// SQLite names a column that has no alias by its expression's text. This takes out what was added to it.
pub(crate) fn as_written(name: &str) -> String {
    let [open, close] = ADDED;
    let pieces = name.split(open);
    pieces
        .map(|it| it.split_once(close).map_or(it, |(_, after)| after))
        .collect()
}

/// Whether the letters occur in the text, in any case. It saves reading a text that cannot matter.
pub(super) fn mentions(sql: &str, letters: &str) -> bool {
    let mut windows = sql.as_bytes().windows(letters.len());
    windows.any(|it| it.eq_ignore_ascii_case(letters.as_bytes()))
}

/// `INTO table [AS alias] [(columns)] rows`
pub(super) struct Insert<'a> {
    pub table: String,
    pub columns: Option<Statement<'a>>,
    /// `VALUES …`, a query, or `DEFAULT VALUES`.
    pub rows: Statement<'a>,
}

impl<'a> Insert<'a> {
    /// `into` is the index of the word INTO.
    pub fn after(text: Statement<'a>, into: usize) -> Self {
        let name = text.skip_schema(into + 1);
        let mut rest = text.after(if text.is(name + 1, TK_AS) {
            name + 2
        } else {
            name
        });
        let columns = rest.is(0, TK_LP).then(|| rest.parenthesised());
        if let Some(columns) = columns {
            rest = rest.after(columns.tokens.len() + 1);
        }
        let ends_rows = |&(index, depth): &(usize, usize)| {
            let is_upsert = rest.is(index, TK_ON)
                && rest.is(index + 1, TK_CONFLICT)
                && matches!(rest.kind(index + 2), TK_LP | TK_DO);
            rest.is(index, TK_SEMI) || depth == 0 && (is_upsert || rest.is(index, TK_RETURNING))
        };
        let end = rest.depths().find(ends_rows);
        Self {
            table: text.name(name),
            columns,
            rows: rest.slice(0..end.map_or(rest.tokens.len(), |(index, _)| index)),
        }
    }

    pub fn column_names(&self) -> Option<Vec<String>> {
        Some(self.columns?.items().iter().map(|it| it.name(0)).collect())
    }

    /// The expressions of `VALUES (…)`, if it has just one row.
    pub fn only_row(&self) -> Option<Vec<Statement<'a>>> {
        let values = self.rows.parenthesised();
        let is_all =
            self.rows.is(0, TK_VALUES) && self.rows.tokens.len() == values.tokens.len() + 3;
        is_all.then(|| values.items())
    }
}

impl Insert<'_> {
    /// Such a statement is left for SQLite to refuse.
    fn is_malformed(&self) -> bool {
        self.rows.tokens.is_empty() || self.columns.is_some_and(|it| it.tokens.is_empty())
    }
}

fn quoted_list(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|it| quote(it))).join(", ")
}

fn supply_key(insert: &Insert<'_>, table: &Table, replacements: &mut Replacements) {
    if let Some(key) = table.rowid_column() {
        let new_key = new_keys::expression(table, &quote(&table.columns[key].name));
        return supply_rowid(insert, table, (&new_key, &new_key), replacements);
    }
    // A hidden key beside an audience column is an ordinary column, and has a default. If a
    // migration has rearranged the columns, the statement is left as it is, to be refused.
    let (rows, is_unlisted) = (
        insert.rows,
        insert.columns.is_none() && !insert.is_malformed(),
    );
    if is_unlisted && !rows.is(0, TK_DEFAULT) && !table.is_rearranged {
        let list = quoted_list(&table.unlisted_insert_columns());
        replacements.insert(rows.at(), format!(" ({list}) "));
    }
}

/// Gives the rows that have no rowid that of `new_key`, or of `of_many` unless the statement has just one row.
fn supply_rowid(
    insert: &Insert<'_>,
    table: &Table,
    (new_key, of_many): (&str, &str),
    replacements: &mut Replacements,
) {
    if insert.is_malformed() {
        return;
    }
    let (rows, key) = (insert.rows, table.rowid_column());
    let names = (insert.column_names()).unwrap_or_else(|| table.unlisted_insert_columns());
    let list = || quoted_list(&names);
    let key_name = key.map_or("_rowid_".into(), |key| quote(&table.columns[key].name));
    if rows.is(0, TK_DEFAULT) {
        return replacements.replace(rows.span(), format!(" ({key_name}) VALUES ({new_key})"));
    }
    let is_key = |name: &String| match table.column_named(name) {
        Some(column) => Some(column) == key,
        None => Rowid::is_name(name),
    };
    let place = names.iter().position(is_key);
    let added = place.map_or(format!(", {key_name}"), |_| String::new());
    match insert.columns {
        Some(columns) => replacements.insert(columns.span().end, added),
        None => replacements.insert(rows.at(), format!(" ({}{added}) ", list())),
    }

    let is_whole = |values: &Vec<Statement<'_>>| {
        values.len() == names.len() && values.iter().all(|it| !it.tokens.is_empty())
    };
    match (insert.only_row().filter(is_whole), place) {
        (Some(values), Some(place)) => {
            replacements.insert(values[place].at(), " coalesce(");
            replacements.insert(values[place].span().end, format!(", {new_key})"));
        }
        (Some(_), None) => replacements.insert(rows.span().end - 1, format!(", {new_key}")),
        (None, _) => {
            let mut results: Vec<_> = (0..names.len()).map(|at| format!("c{at}")).collect();
            let start = format!(r#" WITH "to insert" ({}) AS ("#, results.join(", "));
            match place {
                Some(place) => results[place] = format!("coalesce(c{place}, {of_many})"),
                None => results.push(of_many.into()),
            }
            replacements.insert(rows.at(), start);
            // The first branch of a compound query gives the others' values its affinity here, which an
            // INSERT would not. So an empty one goes first, which has none.
            let has = |kind| rows.outermost(kind).next();
            let first = [TK_SELECT, TK_VALUES].into_iter().filter_map(has).min();
            let is_compound = [TK_UNION, TK_INTERSECT, TK_EXCEPT]
                .into_iter()
                .any(|it| has(it).is_some());
            if let Some(first) = first.filter(|_| is_compound) {
                let blanks = vec!["CAST(NULL AS BLOB)"; names.len()].join(", ");
                let at = rows.slice(first..first + 1).at();
                replacements.insert(at, format!(" SELECT {blanks} WHERE 0 UNION ALL "));
            }
            // Without a WHERE, SQLite would take the ON of an upsert for that of a join.
            let end = format!(
                r#") SELECT {} FROM "to insert" WHERE 1 "#,
                results.join(", ")
            );
            replacements.insert(rows.span().end, end);
        }
    }
}
