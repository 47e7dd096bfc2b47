//! Renames. Changes name tables and columns by number, so a rename alters no verdict.
//!
//! SQLite rewrites whatever mentions the old name: on each device its tables and indexes, and here,
//! in the scratch database, the views and triggers.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    ColumnId,
    check::{expansion, rehearsal::with_system_tables},
    draft::{Alteration, DeclaredSchema},
    parse::{
        head::{StatementHead, is_reserved},
        reader::StatementReader,
        source::SchemaSource,
        statement::Statement,
        table::is_reserved_column,
    },
    problem::Problem,
    report::ProblemReport,
    scratch::SqliteRefusal,
    trigger,
};

impl StatementReader {
    /// Reads an ALTER TABLE that renames the table, or renames or drops a column.
    pub fn read_alteration(
        &mut self,
        statement: Statement,
        head: &StatementHead,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        self.limit_expansion()?;
        with_system_tables(&self.scratch, self.rules.map(|it| it.format), || {
            self.scratch.run(statement.text())
        })?;

        let (at, rest) = (statement.at(), statement.after(head.name_index));
        let from_end = |back: usize| rest.name(rest.tokens.len().saturating_sub(back));
        let table = self
            .draft
            .position_of(&head.name)
            .ok_or(Problem::NotADefinition)?;
        let column = |name: &str| {
            self.draft.tables[table]
                .table
                .column_named(name)
                .ok_or(Problem::Unreadable)
        };
        if rest.is(0, TK_DROP) {
            return self
                .draft
                .drop_column(at, table, column(&from_end(1))?, position);
        }
        let to = from_end(1);
        if !rest.is(1, TK_TO) {
            check_column_name(&to)?;
            self.draft
                .rename_column(at, table, column(&from_end(3))?, to, position);
        } else if is_reserved(&to) {
            return Err(Problem::Reserved(to).into());
        } else {
            self.draft.rename_table(at, table, to, position);
        }
        self.reread_views_and_triggers()
    }

    /// Call it before SQLite expands the views and triggers.
    pub(super) fn limit_expansion(&self) -> Result<(), Problem> {
        let mut expanded = ProblemReport::default();
        expansion::check_views_and_triggers(&self.draft, &mut expanded);
        match expanded.is_clean() {
            true => Ok(()),
            false => Err(Problem::TooLarge(
                "steps to expand the views and triggers".into(),
            )),
        }
    }

    fn reread_views_and_triggers(&mut self) -> Result<(), SqliteRefusal> {
        for view in &mut self.draft.views {
            view.sql = self.scratch.definition("view", &view.name)?;
        }
        for old in &mut self.draft.triggers {
            let source = SchemaSource::new(&self.scratch.definition("trigger", &old.name)?);
            let new = trigger::read(source.whole(), old.name.clone(), old.since)?;
            (old.target, old.sql) = (new.target, new.sql);
        }
        Ok(())
    }
}

/// For a column of a table that exists. One called `true` would change what the table's CHECKs
/// mean.
pub(in crate::schema) fn check_column_name(name: &str) -> Result<(), Problem> {
    let lowercase = name.to_ascii_lowercase();
    match is_reserved_column(name) || matches!(&*lowercase, "true" | "false") {
        true => Err(Problem::Reserved(name.to_owned())),
        false => Ok(()),
    }
}

impl DeclaredSchema {
    pub fn rename_table(&mut self, at: usize, index: usize, to: String, position: Position) {
        self.alter(at, index, Alteration::Rename(to.clone()));
        let from = self.tables[index].table.name.clone();
        let keys = self
            .tables
            .iter_mut()
            .flat_map(|draft| &mut draft.foreign_keys);
        keys.filter(|key| key.parent.eq_ignore_ascii_case(&from))
            .for_each(|key| key.parent.clone_from(&to));
        let table = &mut self.tables[index].table;
        table.past.rename(&mut table.name, to, position);
    }

    pub fn rename_column(
        &mut self,
        at: usize,
        index: usize,
        id: ColumnId,
        to: String,
        position: Position,
    ) {
        let table = &self.tables[index].table;
        let (parent, from) = (table.name.clone(), table.columns[id].name.clone());
        let keys = self
            .tables
            .iter_mut()
            .flat_map(|draft| &mut draft.foreign_keys);
        let keys = keys.filter(|key| key.parent.eq_ignore_ascii_case(&parent));
        let names = keys.flat_map(|key| key.parent_columns.iter_mut().flatten());
        names
            .filter(|name| name.eq_ignore_ascii_case(&from))
            .for_each(|name| name.clone_from(&to));
        self.alter(
            at,
            index,
            Alteration::RenameColumn {
                from,
                to: to.clone(),
            },
        );
        let column = &mut self.tables[index].table.columns[id];
        column.past.rename(&mut column.name, to, position);
    }
}
