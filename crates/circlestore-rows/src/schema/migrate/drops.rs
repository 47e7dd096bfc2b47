//! Drops. A dropped table or column leaves the app's sight and takes no more values, and the fold
//! erases those it has.
//!
//! A device that joins a circle later replays its old writes, or loads its old checkpoint, under
//! today's tables. So the empty table or column stays on every device, with the rules that once
//! judged its values.

use circlestore_protocol::Position;
use sqlite3_parser::{ast::RefAct, lexer::sql::TokenType::TK_INDEX};

use super::added_column::filled_values;
use crate::schema::{
    ColumnId, DROPPED_PREFIX, Schema, SchemaErrors,
    draft::{Alteration, DeclaredSchema, DraftIndex, DraftTable, IndexOrigin},
    parse::{head::StatementHead, source::SchemaSource},
    problem::Problem,
    report::ProblemReport,
    scratch::SqliteRefusal,
};

impl Schema {
    /// Refuses the latest migration, whose text is `ddl`, if it erases data in circles. It goes by
    /// the schema alone, since no device can tell whether every circle's table is empty.
    pub fn check_spares_circles(&self, ddl: &str) -> Result<(), SchemaErrors> {
        let mut report = ProblemReport::default();
        for dropped in self.dropped_in_circles(self.latest_position()) {
            report.add(0, Problem::ErasesInCircles(dropped));
        }
        report.conclude(ddl)
    }

    /// The tables with an audience column, and their columns, that the migration at `position`
    /// found and dropped. A table whose rows it deletes or overwrites is among them.
    pub(crate) fn dropped_in_circles(&self, position: Position) -> Vec<String> {
        let (mut dropped, before) = (Vec::new(), Position(position.0.saturating_sub(1)));
        for table in self
            .cut_at(position)
            .filter(|table| table.audience.is_some() && table.since < position)
        {
            let name = table.name_at(before);
            if table.past.dropped == Some(position) {
                dropped.push(name.into_owned());
            } else {
                let columns = table
                    .columns
                    .iter()
                    .filter(|it| it.since < position && it.past.dropped == Some(position));
                dropped.extend(columns.map(|column| format!("{name}.{}", column.name_at(before))));
            }
        }
        let rewritten = self.rewrites_at(position).filter(|it| it.destroys);
        let rewritten = rewritten
            .map(|it| &self[it.table])
            .filter(|it| it.audience.is_some());
        dropped.extend(rewritten.map(|table| table.name_at(before).into_owned()));
        dropped
    }
}

impl DeclaredSchema {
    /// `definitions` are the statements that create the table's indexes.
    pub fn drop_table(
        &mut self,
        at: usize,
        index: usize,
        definitions: &[String],
        position: Position,
    ) {
        let (name, serial) = (
            self.tables[index].table.name.clone(),
            self.tables[index].serial,
        );
        self.triggers
            .retain(|trigger| !trigger.target.eq_ignore_ascii_case(&name));
        let is_replayed = self.tables[index].is_in_circles();
        let is_named = |index: &mut DraftIndex| matches!(index.origin, IndexOrigin::Statement(_));
        let named: Vec<_> = self.tables[index]
            .indexes
            .extract_if(.., is_named)
            .collect();
        // Their names are free at once. One that can make a circle's older write lose gets another.
        for (number, mut old) in named.into_iter().enumerate() {
            let IndexOrigin::Statement(name) = old.origin.clone() else {
                continue;
            };
            let definition = definitions.iter().find_map(|sql| definition_of(&name, sql));
            self.alter(at, index, Alteration::DropIndex(name));
            if let Some(definition) = definition.filter(|_| is_replayed && old.is_rule()) {
                let (name, unique) = (
                    format!("{DROPPED_PREFIX}{serial}_index_{number}"),
                    old.unique,
                );
                old.origin = IndexOrigin::Statement(name.clone());
                self.tables[index].indexes.push(old);
                self.alter(
                    at,
                    index,
                    Alteration::CreateIndex {
                        name,
                        unique,
                        definition,
                    },
                );
            }
        }
        self.rename_table(at, index, format!("{DROPPED_PREFIX}{serial}"), position);
        self.tables[index].table.past.dropped = Some(position);
    }

    /// SQLite has already refused a column that a key, an index, a view or another column's rule
    /// reads.
    pub fn drop_column(
        &mut self,
        at: usize,
        index: usize,
        id: ColumnId,
        position: Position,
    ) -> Result<(), SqliteRefusal> {
        if let Some(obstacle) = obstacle(&self.tables[index], id) {
            let column = self.tables[index].table.columns[id].name.clone();
            return Err(Problem::UndroppableColumn { column, obstacle }.into());
        }
        let hidden = format!("{DROPPED_PREFIX}{}_{id}", self.tables[index].serial);
        self.rename_column(at, index, id, hidden.clone(), position);
        let column = &mut self.tables[index].table.columns[id];
        column.past.dropped = Some(position);
        if column.not_null {
            self.alter(at, index, Alteration::AllowNull(hidden));
        }
        Ok(())
    }

    /// The store is always read in order, so an index of its own tables can go even if it has decided
    /// verdicts. A table with an audience column has been rebuilt before it loses such an index.
    pub fn drop_index(&mut self, at: usize, name: &str) -> Result<(), Problem> {
        let (table, index) = self.index_named(name).ok_or(Problem::NotADefinition)?;
        self.tables[table].indexes.remove(index);
        self.alter(at, table, Alteration::DropIndex(name.to_owned()));
        Ok(())
    }
}

/// What follows the table's name, if the statement creates this index.
fn definition_of(index: &str, sql: &str) -> Option<String> {
    let source = SchemaSource::new(sql);
    let head = StatementHead::of(source.whole()).ok()?;
    let is_it = head.object == TK_INDEX && head.name == index;
    is_it.then(|| source.whole().after(head.name_index + 2).unqualified_text())
}

/// From now on the column holds NULL in new rows, and for a moment its default. Nothing may object
/// to either.
fn obstacle(draft: &DraftTable, id: ColumnId) -> Option<&'static str> {
    let column = &draft.table.columns[id];
    let checks = || draft.rules.iter().filter(|rule| rule.inputs.contains(&id));
    let default_may_fail = || {
        let place = column.place.unwrap_or(id);
        let added = place >= draft.created_columns;
        let probe = || filled_values(&column.name, &draft.items[place], draft.table.strict);
        !added && column.default.is_some() && checks().next().is_some() && probe().is_err()
    };
    let mut references = draft
        .foreign_keys
        .iter()
        .filter(|key| key.ended.is_none() && key.columns.contains(&id));
    if column.generated {
        Some("it is generated")
    } else if checks().any(|rule| rule.inputs.len() > 1) {
        Some("a CHECK reads it together with another column")
    } else if checks().any(|rule| rule.needs.contains(&id)) || default_may_fail() {
        Some("its CHECK could fail in a row that leaves it out")
    } else if draft.is_in_circles() && references.any(|key| key.on_delete == RefAct::Cascade) {
        Some("a write that is on its way to a circle may count on its cascade")
    } else {
        None
    }
}
