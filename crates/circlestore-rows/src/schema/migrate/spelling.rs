//! Statements of a migration that are read as if they had been written in a longer way.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use super::clock;
use crate::schema::{
    check::limits,
    parse::{
        head::StatementHead, reader::StatementReader, source::SchemaSource, statement::Statement,
    },
    quote,
    scratch::SqliteRefusal,
};

impl StatementReader {
    /// Reads a statement that only a migration may have. Returns false if it is none of those.
    pub(in crate::schema) fn read_in_migration(
        &mut self,
        statement: Statement,
        position: Position,
    ) -> Result<bool, SqliteRefusal> {
        let is_pragma =
            |name: &str| statement.is(0, TK_PRAGMA) && statement.name(1).eq_ignore_ascii_case(name);
        if statement.is_seed() {
            self.read_row_statement(statement, position)?;
        } else if let Some(time) = clock::declared_by(statement) {
            self.migration.time = Some(time);
        } else if is_pragma("legacy_alter_table") {
            let value = statement.name(3).to_ascii_lowercase();
            self.keep_old_names(["1", "on", "true", "yes"].contains(&&*value))?;
        } else if statement.is(0, TK_CREATE)
            && statement.is(1, TK_TEMP)
            && statement.is(2, TK_TABLE)
        {
            let count = self.draft.tables.len();
            let ordinary = format!("CREATE {}", statement.after(1).text());
            self.read_instead(statement.at(), &ordinary, position);
            let created = count..self.draft.tables.len();
            self.migration.temporary.extend(created);
        } else if statement.sets_rules() {
            self.read_rule_change(statement, position)?;
        } else if statement.is_table_from_query() {
            self.read_table_from_query(statement, position)?;
        } else {
            return self.read_by_rebuilding(statement, position);
        }
        Ok(true)
    }

    /// Sets whether a table's rename leaves the views and triggers that name it as they are.
    pub(super) fn keep_old_names(&mut self, on: bool) -> Result<(), SqliteRefusal> {
        self.migration.keeps_old_names = on;
        self.scratch
            .run(&format!("PRAGMA legacy_alter_table = {on}"))
    }

    /// Reads CREATE TABLE … AS SELECT as a CREATE TABLE and an INSERT.
    fn read_table_from_query(
        &mut self,
        statement: Statement,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        limits::screen(statement)?;
        self.limit_expansion()?;
        let head = StatementHead::of(statement)?;
        if statement.is(2, TK_IF) && self.scratch.defines(&head.name)? {
            return Ok(());
        }
        let (name, select) = (quote(&head.name), statement.after(head.name_index + 1));
        self.compile_portably(select)?;
        let select = select.text();
        let empty = format!("CREATE TABLE {name} AS SELECT * FROM ({select}) LIMIT 0");
        self.scratch.run(&empty)?;
        let create = self.scratch.definition("table", &head.name)?;
        self.scratch.run(&format!("DROP TABLE {name}"))?;
        let both = format!("{create}; INSERT INTO {name} {select}");
        self.read_instead(statement.at(), &both, position);
        Ok(())
    }

    /// Reads other statements in the place of the one at `at`, where their problems are reported.
    pub(in crate::schema) fn read_instead(&mut self, at: usize, sql: &str, position: Position) {
        let (tables, storage) = (self.draft.tables.len(), self.draft.storage.len());
        let earlier = std::mem::take(&mut self.report);
        self.read_statements(&SchemaSource::new(sql), position);
        let found = std::mem::replace(&mut self.report, earlier);
        self.report.add_all_at(at, found);
        for table in &mut self.draft.tables[tables..] {
            table.forget_places(at);
        }
        for step in &mut self.draft.storage[storage..] {
            step.at = at;
        }
    }
}
