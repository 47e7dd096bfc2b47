//! Statements by which a tool records the revision that a migration leads to.
//!
//! Alembic keeps that in a table whose only column is its primary key, and ends each migration by updating it.
//! A migration that updates a key loses. So the admin's device writes the update as an insert and a delete
//! before it signs. Readers see only those, and need no rule for this.

use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    Affinity, Schema,
    parse::{source::SchemaSource, statement::Statement},
    quote,
    rewrite::Replacements,
};

impl Schema {
    /// The text of the latest migration, which was made on top of `before`, with each such update replaced.
    pub(crate) fn with_stamps_respelled(&self, before: &Self, ddl: &str) -> String {
        let (source, mut replacements) = (SchemaSource::new(ddl), Replacements::default());
        for statement in source.statements() {
            if let Some(text) = self.respelled_stamp(before, statement) {
                replacements.replace(statement.span(), text);
            }
        }
        replacements.apply(ddl).into_owned()
    }

    /// It must be `UPDATE table SET column = 'new' WHERE column = 'old'`.
    fn respelled_stamp(&self, before: &Self, statement: Statement) -> Option<String> {
        let starts = [(0, TK_UPDATE), (2, TK_SET), (4, TK_EQ), (5, TK_STRING)];
        if !starts.iter().all(|&(at, kind)| statement.is(at, kind)) || !statement.is(6, TK_WHERE) {
            return None;
        }
        let filter = statement.after(6);
        let tested = filter.skip_schema(0);
        if filter.tokens.len() != tested + 3
            || !filter.is(tested + 1, TK_EQ)
            || !filter.is(tested + 2, TK_STRING)
        {
            return None;
        }
        // The new row must not collide with the old one, under any collation.
        let (old, new) = (filter.name(tested + 2), statement.name(5));
        if old.trim_end().eq_ignore_ascii_case(new.trim_end()) {
            return None;
        }
        // An insert would not carry other columns over, and a delete would run the children's actions.
        let (name, column) = (statement.name(1), statement.name(3));
        let id = before.table_named(&name)?.id;
        let holds_only_stamps = |schema: &&Self| {
            schema.table_named(&name).is_some_and(|table| {
                table.id == id
                    && table.columns.len() == 1
                    && table.is_key(0)
                    && table.columns[0].affinity == Affinity::Text
                    && schema.children(table).next().is_none()
            })
        };
        [before, self].iter().all(holds_only_stamps).then(|| {
            let rows = format!("FROM {} WHERE {}", quote(&name), filter.text());
            let (name, column, new) = (quote(&name), quote(&column), statement.slice(5..6).text());
            format!("INSERT INTO {name} ({column}) SELECT {new} {rows}; DELETE {rows}")
        })
    }
}
