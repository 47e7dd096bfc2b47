//! Keeping a device's own rowids away from the search indexes whose rows are synced.
//!
//! Each device numbers the rows of a table that has another key by itself. An entry that is filed or looked up
//! under such a number would stand for another row on the next device. So no statement may use both kinds.
//!
//! An app can also carry a number from one statement to the next, and it is then an ordinary integer. But to get
//! from an entry to a row, some statement has to name that row's rowid. So where an index has numbers that could be
//! a device's own, no statement may give out such a rowid, or compare it with a number from outside.

use std::collections::BTreeSet;

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    ROWID, Rowid, Schema,
    new_keys::LEAST_MADE_KEY,
    parse::{scopes::Scopes, source::SchemaSource, statement::Statement},
    quote,
    rewrite::{Insert, Replacements, mentions},
};

impl Schema {
    /// The index, of those whose rows are synced, whose rowid one of these statements uses beside a device's
    /// own. `is_last_local` says whether `last_insert_rowid()` starts out as one of those.
    pub(crate) fn index_beside_a_local_rowid(
        &self,
        sql: &str,
        is_last_local: impl FnOnce() -> bool,
    ) -> Option<String> {
        let synced = || (self.search_plans().iter()).filter(|it| it.own_rows.is_some());
        if !synced().any(|plan| plan.is_mentioned_in(sql)) {
            return None;
        }
        let index_named = |name: &str| synced().find(|it| it.name.eq_ignore_ascii_case(name));
        let (source, mut is_last_local) = (SchemaSource::new(sql), is_last_local());
        for statement in source.statements() {
            let insert = statement.outermost(TK_INTO).next();
            let insert = insert.map(|into| Insert::after(statement, into));
            let is_table = |it: &str| self.table_named(it).is_some() || index_named(it).is_some();
            let mut uses = uses_of_rowids(statement, insert.as_ref(), is_table);
            for view in self.views_behind(statement.text()) {
                uses.extend(uses_of_rowids(
                    SchemaSource::new(view).whole(),
                    None,
                    is_table,
                ));
            }
            let asks_for_the_last = (0..statement.tokens.len()).any(|at| {
                statement.is(at + 1, TK_LP)
                    && statement.name(at).eq_ignore_ascii_case("last_insert_rowid")
            });
            let index = uses.iter().find_map(|(table, name)| {
                index_named(table)
                    .filter(|it| !it.columns.iter().any(|it| it.eq_ignore_ascii_case(name)))
            });
            if let Some(index) = index
                && (is_last_local && asks_for_the_last || uses.iter().any(|it| self.is_local(it)))
            {
                return Some(index.name.clone());
            }
            let Some(insert) = insert else { continue };
            match self.table_named(&insert.table).map(|it| it.rowid) {
                Some(Rowid::Without) => {}
                Some(rowid) => is_last_local = rowid == Rowid::Local,
                None => is_last_local &= index_named(&insert.table).is_none(),
            }
        }
        None
    }

    /// The table whose rowid, a device's own, these statements could take from the app or give to it. It is looked
    /// for only if the schema has an index whose rows are synced.
    pub(crate) fn table_with_an_exposed_rowid(&self, sql: &str) -> Option<String> {
        let plans = self.search_plans();
        plans.iter().find(|it| it.own_rows.is_some())?;
        let is_table = |name: &str| {
            self.table_named(name).is_some()
                || plans.iter().any(|it| it.name.eq_ignore_ascii_case(name))
        };
        let texts = self.views_behind(sql).into_iter().chain([sql]);
        let mut texts = texts.filter(|it| mentions(it, "rowid") || mentions(it, "oid"));
        texts.find_map(|text| {
            let text = without_enclosed_rowids(text);
            let source = SchemaSource::new(&text);
            let mut uses =
                (source.statements().into_iter()).flat_map(|it| uses_of_rowids(it, None, is_table));
            uses.find(|it| self.is_local(it)).map(|(table, _)| table)
        })
    }

    /// The name of each index whose rows are synced, and a query for an entry whose number the library has not made.
    pub(crate) fn queries_for_small_numbers(&self) -> impl Iterator<Item = (&str, String)> {
        self.search_plans().iter().filter_map(|plan| {
            let rows = quote(plan.own_rows.as_ref()?);
            let select = format!("SELECT 1 FROM main.{rows} WHERE {ROWID} < {LEAST_MADE_KEY}");
            Some((&*plan.name, select))
        })
    }

    fn is_local(&self, (table, name): &(String, String)) -> bool {
        self.table_named(table).is_some_and(|it| {
            it.rowid == Rowid::Local && Rowid::is_name(name) && it.column_named(name).is_none()
        })
    }
}

/// The text with NULL for each rowid whose number stays within its statement: a term of `ORDER BY`, one that is
/// counted, and one that is compared with `last_insert_rowid()` or with a subquery of rowids.
fn without_enclosed_rowids(sql: &str) -> String {
    let (source, mut enclosed) = (SchemaSource::new(sql), BTreeSet::new());
    let all = source.whole();
    // The index after a rowid that starts at `at`, with or without its table's name.
    let rowid_end = |at: usize| {
        let name = at + 2 * usize::from(all.is(at + 1, TK_DOT));
        Rowid::is_name(&all.name(name)).then_some(name + 1)
    };
    let calls = |at: usize, function: &str| {
        all.is(at + 1, TK_LP) && all.name(at).eq_ignore_ascii_case(function)
    };
    // At each depth of parentheses, whether the latest clause is ORDER BY.
    let mut is_sorting = vec![false];
    for at in 1..all.tokens.len() {
        let before = all.kind(at - 1);
        match before {
            TK_LP => is_sorting.push(false),
            TK_RP if is_sorting.len() > 1 => drop(is_sorting.pop()),
            TK_ORDER | TK_LIMIT | TK_SEMI | TK_RETURNING => {
                is_sorting.pop();
                is_sorting.push(before == TK_ORDER);
            }
            _ => {}
        }
        let Some(end) = rowid_end(at).filter(|_| before != TK_DOT) else {
            continue;
        };
        let is_a_term = is_sorting.last() == Some(&true)
            && matches!(before, TK_BY | TK_COMMA)
            && matches!(
                all.kind(end),
                TK_ASC | TK_DESC | TK_COMMA | TK_LIMIT | TK_RP | TK_SEMI | TK_EOF
            );
        let is_counted = at > 1 && calls(at - 2, "count") && all.is(end, TK_RP);
        let operator = end + usize::from(all.is(end, TK_NOT));
        let is_compared = matches!(all.kind(operator), TK_EQ | TK_IN);
        if is_a_term || is_counted || is_compared && calls(operator + 1, "last_insert_rowid") {
            enclosed.insert((at, end));
        } else if is_compared && all.is(operator + 1, TK_LP) && all.is(operator + 2, TK_SELECT) {
            let is_extreme = calls(operator + 3, "min") || calls(operator + 3, "max");
            let inner = operator + 3 + 2 * usize::from(is_extreme);
            let is_the_result = |end: &usize| all.is(end + usize::from(is_extreme), TK_FROM);
            if let Some(inner_end) = rowid_end(inner).filter(is_the_result) {
                enclosed.extend([(at, end), (inner, inner_end)]);
            }
        }
    }
    let mut replacements = Replacements::default();
    for (start, end) in enclosed {
        replacements.replace(all.slice(start..end).span(), " NULL ");
    }
    replacements.apply(sql).into_owned()
}

/// Each name for a rowid in the statement, after that of a table to which it may belong.
fn uses_of_rowids(
    statement: Statement<'_>,
    insert: Option<&Insert<'_>>,
    is_table: impl Fn(&str) -> bool + Copy,
) -> Vec<(String, String)> {
    let is_rowid = |name: &str| Rowid::is_name(name) || name.eq_ignore_ascii_case("docid");
    let (mut uses, places) = (Vec::new(), || 0..statement.tokens.len());
    if let Some(insert) = insert {
        let filled = insert.column_names().into_iter().flatten();
        uses.extend(
            filled
                .filter(|it| is_rowid(it))
                .map(|it| (insert.table.clone(), it)),
        );
    }
    for (name, candidates) in Scopes::of(statement).names(is_rowid, is_table) {
        let nearest = candidates.first().map(|it| it.level);
        let own = candidates.iter().filter(|it| Some(it.level) == nearest);
        uses.extend(own.map(|it| (it.table.to_owned(), name.to_owned())));
    }
    for dot in places().filter(|&at| at > 0 && statement.is(at, TK_DOT)) {
        let (qualifier, name) = (statement.name(dot - 1), statement.name(dot + 1));
        if is_rowid(&name) {
            let tables = places().filter_map(|at| table_called(statement, at, &qualifier));
            uses.extend(tables.map(|table| (table, name.clone())));
        }
    }
    uses
}

/// The name at `at`, if it is `qualifier` or is followed by that alias.
fn table_called(statement: Statement<'_>, at: usize, qualifier: &str) -> Option<String> {
    let mut next = at + 1;
    // An index can be called like a function.
    if statement.is(next, TK_LP) {
        next += statement.after(at).outermost(TK_RP).next()? + 1;
    }
    let alias = next + usize::from(statement.is(next, TK_AS));
    let is_called = |at| statement.name(at).eq_ignore_ascii_case(qualifier);
    (statement.may_name_a_table(at) && (is_called(at) || is_called(alias)))
        .then(|| statement.name(at))
}
