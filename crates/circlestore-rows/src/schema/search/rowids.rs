//! Keeping a device's own rowids away from the search indexes whose rows are synced.
//!
//! Each device numbers the rows of a table that has another key by itself. An entry that is filed or looked up
//! under such a number would stand for another row on the next device. So no statement may use both kinds.
//!
//! This goes by a statement's text, and knows nothing of a number that the app reads and then binds.

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    Rowid, Schema,
    parse::{scopes::Scopes, source::SchemaSource, statement::Statement},
    rewrite::Insert,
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
            let is_local = |(table, name): &(String, String)| {
                (self.table_named(table)).is_some_and(|it| {
                    it.rowid == Rowid::Local
                        && Rowid::is_name(name)
                        && it.column_named(name).is_none()
                })
            };
            let asks_for_the_last = (0..statement.tokens.len()).any(|at| {
                statement.is(at + 1, TK_LP)
                    && statement.name(at).eq_ignore_ascii_case("last_insert_rowid")
            });
            let index = uses.iter().find_map(|(table, name)| {
                index_named(table)
                    .filter(|it| !it.columns.iter().any(|it| it.eq_ignore_ascii_case(name)))
            });
            if let Some(index) = index
                && (is_last_local && asks_for_the_last || uses.iter().any(is_local))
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
