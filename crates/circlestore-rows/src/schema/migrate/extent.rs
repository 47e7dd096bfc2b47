//! Which rows a migration may work on, as far as its text shows. No verdict depends on this.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    LATEST, Schema,
    parse::{source::SchemaSource, statement::Statement},
};

impl Schema {
    /// The words, in lowercase, of those statements of a migration that take longer the more rows there are.
    pub(crate) fn words_of_row_work(&self, ddl: &str) -> BTreeSet<String> {
        let source = SchemaSource::new(ddl);
        let statements = source.definitions(Position::START.next()).into_iter();
        (statements.filter(|it| !self.only_defines(*it)))
            .flat_map(|it| (0..it.tokens.len()).map(move |at| it.name(at).to_ascii_lowercase()))
            .collect()
    }

    fn only_defines(&self, statement: Statement<'_>) -> bool {
        match (statement.kind(0), statement.kind(1)) {
            (TK_CREATE, TK_TABLE) => !statement.is_table_from_query(),
            (TK_CREATE | TK_DROP, TK_VIEW | TK_TRIGGER) => true,
            (TK_ALTER, _) => {
                let name = statement.skip_schema(2);
                // SQLite checks every row against these, and the fold every reference to a user.
                let is_checked = [TK_CHECK, TK_AS, TK_REFERENCES, TK_CONSTRAINT, TK_UNIQUE]
                    .into_iter()
                    .any(|it| statement.find(it).is_some());
                let is_scanned = self.table_named(&statement.name(name)).is_some_and(|it| {
                    it.strict || !it.permissions.at(LATEST).user_columns.is_empty()
                });
                statement.is(name + 1, TK_ADD) && !is_checked && !is_scanned
            }
            _ => false,
        }
    }
}
