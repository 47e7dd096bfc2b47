//! An app's statements that go by the order of a table's columns.
//!
//! A rebuild can put a circle table's columns in another order. A statement that names none would
//! then put one column's values where the app expects another's, and the app might publish those.

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    Schema, Table,
    parse::{source::SchemaSource, statement::Statement},
    rewrite::is_a_common_table,
};

impl Schema {
    /// A rearranged table that one of the statements fills without listing its columns, or may read by
    /// their places.
    pub(crate) fn rearranged_table_in(&self, sql: &str) -> Option<String> {
        let is_into_or_in = |text: &[u8]| {
            text.eq_ignore_ascii_case(b"into")
                || text[..2].eq_ignore_ascii_case(b"in") && !text[2].is_ascii_alphanumeric()
        };
        let is_any = self.tables.iter().any(|table| table.is_rearranged);
        if !is_any || !(sql.contains('*') || sql.as_bytes().windows(4).any(is_into_or_in)) {
            return None;
        }
        let source = SchemaSource::new(sql);
        let mut statements = source.statements().into_iter();
        statements.find_map(|statement| self.rearranged_table_of(statement))
    }

    fn rearranged_table_of(&self, statement: Statement) -> Option<String> {
        let rearranged = |index: usize| {
            let table = self.table_named(&statement.name(index));
            table
                .filter(|it| it.is_rearranged)
                .map(|it| it.name.clone())
        };
        if (pairs_columns_by_place(statement) || self.numbers_a_moved_column(statement))
            && let Some(table) = (0..statement.tokens.len()).find_map(rearranged)
        {
            return Some(table);
        }
        let target = statement.skip_schema(statement.outermost(TK_INTO).next()? + 1);
        let next = target
            + if statement.is(target + 1, TK_AS) {
                3
            } else {
                1
            };
        let lists_columns = matches!(statement.kind(next), TK_LP | TK_DEFAULT);
        let selects_all = statement.selects_all();
        let mut read = (0..statement.tokens.len()).filter(|&index| selects_all && index != target);
        (rearranged(target).filter(|_| !lists_columns)).or_else(|| read.find_map(rearranged))
    }

    /// Whether a number after `ORDER BY` or `GROUP BY` may mean another column than it once did.
    fn numbers_a_moved_column(&self, statement: Statement) -> bool {
        let mut clauses = (0..statement.tokens.len()).filter(|&at| statement.is(at, TK_BY));
        clauses.any(|by| {
            let number = highest_number(statement.after(by));
            number > 0
                && query_before(statement, by)
                    .is_some_and(|query| number > self.steady_results(statement, query))
        })
    }

    /// How many of a query's first result columns are sure to have kept their places. Those are the ones
    /// before its first `*`, and the unmoved ones of its first table if that `*` starts with them.
    fn steady_results(&self, statement: Statement, query: Statement) -> usize {
        let is_the_clause = |at: &usize| !query.is(at.wrapping_sub(1), TK_DISTINCT);
        let from = query.outermost(TK_FROM).find(is_the_clause).unwrap_or(0);
        let first = usize::from(matches!(query.kind(0), TK_DISTINCT | TK_ALL)).min(from);
        let results = query.slice(first..from).items();
        let is_a_star = |it: &Statement| it.is(it.tokens.len().wrapping_sub(1), TK_STAR);
        let Some(listed) = results.iter().position(is_a_star) else {
            return usize::MAX;
        };
        let (star, name) = (results[listed], query.skip_schema(from + 1));
        // A table that has an alias leaves its own name to another.
        let known_as = match query.kind(name + 1) {
            TK_COMMA | TK_JOIN | TK_JOIN_KW | TK_INDEXED | TK_NOT | TK_WHERE | TK_GROUP
            | TK_ORDER => name,
            TK_AS => name + 2,
            _ => name + 1,
        };
        let starts_with_it =
            star.tokens.len() == 1 || query.name(known_as).eq_ignore_ascii_case(&star.name(0));
        let table = (self.table_named(&query.name(name)))
            .filter(|it| starts_with_it && !is_a_common_table(statement, &it.name));
        // Its columns were not compared by place with those of a table whose name it has taken.
        let table = table.filter(|it| !(it.is_rearranged && self.was_renamed_to_a_used_name(it)));
        listed + table.map_or(0, unmoved_columns)
    }

    /// Whether apps may have known another table by the name to which this one has been renamed.
    fn was_renamed_to_a_used_name(&self, table: &Table) -> bool {
        // The record of a rebuilt table's earlier definition starts and ends with one migration.
        let has_lasted = |it: &&Table| it.id != table.id && it.past.dropped != Some(it.since);
        let others = self.tables.iter().filter(has_lasted);
        let mut used = others.flat_map(|it| it.past.former_names());
        table.past.former_names().next().is_some()
            && used.any(|name| name.eq_ignore_ascii_case(&table.name))
    }
}

/// How many of a table's first columns are where they were declared.
fn unmoved_columns(table: &Table) -> usize {
    let shown = table.shown_columns().enumerate();
    shown
        .take_while(|&(place, id)| id == place && table.columns[id].place == Some(place))
        .count()
}

/// What lies between the `BY` at this index and its query's `SELECT`. That of a window or an aggregate has none.
fn query_before(statement: Statement, by: usize) -> Option<Statement> {
    let mut depth = 0;
    for index in (0..by).rev() {
        match statement.kind(index) {
            TK_SELECT if depth == 0 => return Some(statement.slice(index + 1..by)),
            TK_LP if depth == 0 => break,
            TK_LP => depth -= 1,
            TK_RP => depth += 1,
            _ => {}
        }
    }
    None
}

/// Whether SQL itself may pair the columns of a `*` with others: in a compound query, under a common table
/// expression's list of names, or in a comparison of rows. A `*` whose columns keep their names is left to the app.
fn pairs_columns_by_place(statement: Statement) -> bool {
    let kind_before = |index: usize| statement.kind(index.wrapping_sub(1));
    let pairs = |index: usize| match statement.kind(index) {
        TK_UNION | TK_EXCEPT | TK_INTERSECT => true,
        TK_AS => {
            kind_before(index) == TK_RP
                && matches!(statement.kind(index + 1), TK_LP | TK_MATERIALIZED | TK_NOT)
        }
        TK_LP if matches!(statement.kind(index + 1), TK_SELECT | TK_WITH) => {
            let query = statement
                .slice(index..statement.tokens.len())
                .parenthesised();
            let is_compared = || {
                let next = statement.kind(index + query.tokens.len() + 2);
                matches!(
                    next,
                    TK_EQ
                        | TK_NE
                        | TK_LT
                        | TK_LE
                        | TK_GT
                        | TK_GE
                        | TK_IS
                        | TK_IN
                        | TK_NOT
                        | TK_BETWEEN
                )
            };
            let is_a_table = match kind_before(index) {
                TK_FROM => kind_before(index - 1) != TK_DISTINCT,
                TK_COMMA => !is_compared(),
                kind => matches!(kind, TK_JOIN | TK_EXISTS | TK_AS | TK_MATERIALIZED),
            };
            let from = query.outermost(TK_FROM).next().unwrap_or(0);
            !is_a_table && query.slice(0..from).selects_all()
        }
        _ => false,
    };
    statement.has_in_table() || statement.selects_all() && (0..statement.tokens.len()).any(pairs)
}

/// The highest column number that a term of the `ORDER BY` or `GROUP BY` which starts this text may be, or 0.
/// SQLite also takes `(2)` and `+2` for one.
fn highest_number(terms: Statement) -> usize {
    let (mut depth, mut starts_a_term, mut highest) = (0, true, 0);
    for (index, token) in terms.tokens.iter().enumerate() {
        match token.kind {
            TK_INTEGER if starts_a_term => {
                highest = highest.max(terms.name(index).parse().unwrap_or(usize::MAX))
            }
            TK_RP | TK_LIMIT if depth == 0 => break,
            TK_LP => depth += 1,
            TK_RP => depth -= 1,
            _ => {}
        }
        starts_a_term = match token.kind {
            TK_LP | TK_PLUS | TK_MINUS => starts_a_term,
            kind => kind == TK_COMMA && depth == 0,
        };
    }
    highest
}
