//! Changes to a table that devices cannot make in place, and so make by a rebuild.
//!
//! In place, a change must succeed whatever rows a device holds: a circle's older rows may still be
//! replayed in the table, and the store's may be older than the migration while a checkpoint loads.
//! A rebuild leaves those in the old table, and judges each row when it is copied.

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    check::{limits, rehearsal::with_system_tables},
    parse::{
        head::StatementHead, reader::StatementReader, source::SchemaSource, statement::Statement,
    },
    problem::Problem,
    quote,
    scratch::SqliteRefusal,
};

impl StatementReader {
    /// Rebuilds the statement's table if it needs that. Returns whether the statement has been read too.
    pub(super) fn read_by_rebuilding(
        &mut self,
        statement: Statement,
        position: Position,
    ) -> Result<bool, SqliteRefusal> {
        let Ok(head) = StatementHead::of(statement) else {
            return Ok(false);
        };
        let table = match (head.verb, head.object) {
            (TK_ALTER, _) => self.draft.position_of(&head.name),
            (TK_CREATE, TK_INDEX) if !self.scratch.defines(&head.name)? => {
                self.draft.position_of(&statement.name(head.name_index + 2))
            }
            (TK_DROP, TK_INDEX) => (self.draft.index_named(&head.name))
                .filter(|&(table, index)| self.draft.tables[table].indexes[index].is_rule())
                .map(|(table, _)| table),
            _ => None,
        };
        let Some(index) = table.filter(|&it| self.draft.tables[it].table.past.dropped.is_none())
        else {
            return Ok(false);
        };
        let draft = &self.draft.tables[index];
        let (is_in_circles, is_older) = (draft.is_in_circles(), draft.table.since < position);
        let is_alteration = head.verb == TK_ALTER;
        let is_needed = match head.verb {
            TK_DROP => is_in_circles && is_older,
            // A NOT NULL column without a default would set aside every row of every circle. An admin
            // who wants that can write the rebuild. And a rebuild would not see a rule in a comment.
            TK_ALTER if is_in_circles || statement.annotations().next().is_some() => false,
            TK_ALTER if statement.is(head.name_index + 1, TK_RENAME) => false,
            _ => {
                (is_older || is_alteration)
                    && self.is_refused_in_place(statement, &head, position)?
            }
        };
        if is_needed {
            self.rebuild(statement, index, is_alteration, position)?;
        }
        Ok(is_needed && is_alteration)
    }

    /// Tries the statement, and takes it back.
    fn is_refused_in_place(
        &mut self,
        statement: Statement,
        head: &StatementHead,
        position: Position,
    ) -> Result<bool, SqliteRefusal> {
        let (draft, report) = (self.draft.clone(), std::mem::take(&mut self.report));
        self.scratch.run("SAVEPOINT in_place")?;
        if let Err(refusal) = self.read_statement(statement, head, position) {
            self.report.add(0, refusal.problem);
        }
        self.draft = draft;
        let found = std::mem::replace(&mut self.report, report);
        self.take_back("in_place")?;
        Ok(found.has_only(|problem| {
            matches!(
                problem,
                Problem::AddsGeneratedColumn
                    | Problem::AltersConstraint
                    | Problem::BadAddedColumn(_)
                    | Problem::IndexCouldFail
                    | Problem::UndroppableColumn { .. }
            )
        }))
    }

    fn take_back(&self, savepoint: &str) -> Result<(), SqliteRefusal> {
        self.scratch.run(&format!("ROLLBACK TO {savepoint}"))?;
        self.scratch.run(&format!("RELEASE {savepoint}"))
    }

    /// Rebuilds a table as it is, or as the statement would leave it if that `is_alteration`.
    pub(super) fn rebuild(
        &mut self,
        statement: Statement,
        index: usize,
        is_alteration: bool,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        limits::screen(statement)?;
        self.limit_expansion()?;
        let table = &self.draft.tables[index].table;
        self.scratch.run("SAVEPOINT altered")?;
        let alter = || self.scratch.run(statement.text());
        let altered = is_alteration
            .then(|| with_system_tables(&self.scratch, self.rules.map(|it| it.format), alter));
        let create = self.scratch.definition("table", &table.name);
        let columns = self.scratch.columns(&table.name);
        self.take_back("altered")?;
        altered.transpose()?;

        let stored = columns?
            .into_iter()
            .filter(|it| !it.generated)
            .map(|it| it.name);
        let stored = stored.filter(|name| table.column_named(name).is_some());
        let stored = stored.map(|it| quote(&it)).collect::<Vec<_>>().join(", ");
        let create = SchemaSource::new(&create?);
        let start = create.whole().find(TK_LP).ok_or(Problem::Unreadable)?;
        let body = create.whole().after(start - 1).unqualified_text();
        let (name, copy) = (quote(&table.name), quote(&format!("{} (copy)", table.name)));
        let others = self.scratch.definitions_on(&table.name)?.join("; ");
        let before = self.migration.keeps_old_names;
        let statements = format!(
            "CREATE TABLE {copy} {body}; INSERT INTO {copy} ({stored}) SELECT {stored} FROM {name};
             DROP TABLE {name}; PRAGMA legacy_alter_table = true; ALTER TABLE {copy} RENAME TO {name};
             PRAGMA legacy_alter_table = {before}; {others}"
        );
        let was_temporary = self.migration.temporary.contains(&index);
        (self.migration.temporary).extend(was_temporary.then_some(self.draft.tables.len()));
        self.read_instead(statement.at(), &statements, position);
        Ok(())
    }
}
