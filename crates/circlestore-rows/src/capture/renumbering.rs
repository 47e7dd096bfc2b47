//! One statement that updates several keys of a table which references itself.
//!
//! SQLite runs each row's `ON UPDATE` action before it computes the next row. Here [actions](super::actions)
//! run after the statement. Both give the same rows unless a `SET` clause uses the reference:
//!
//! - If it only assigns to it, the earlier rows' actions must spare that value, even one that the row had before.
//!   SQLite runs those actions first, and a trigger that they fire could tell. With one, the statement is refused.
//! - If it reads it, SQLite may have read a value that an action had moved. The statement is refused.
//!
//! So is one that pushes a row out by `OR REPLACE`, since that row's delete action depends on the same order.
//!
//! The preupdate hook cannot tell what a statement assigns or reads. The authorizer can, so such a statement is
//! compiled once more.

use std::collections::BTreeSet;

use rusqlite::hooks::{AuthAction, AuthContext};

use super::Sandbox;
use crate::{
    Result, StatementRefusal,
    schema::{ColumnId, OnUpdate, Reference, ReferenceId, Schema, Table},
    state::tables::Tables,
};

/// Each is a table's name and a column's.
type Columns = BTreeSet<(String, String)>;

/// The columns that some `SET` clauses use.
#[derive(Default)]
struct Uses {
    assigned: Columns,
    read: Columns,
    /// Those that have been read since the last assignment. SQLite reports each assignment after its
    /// expression and before the `WHERE` clause, which it evaluates before it changes any row.
    read_since: Columns,
}

/// What the `SET` clauses of a statement use, and those of its triggers.
#[derive(Default)]
pub(super) struct SetClauses {
    own: Uses,
    in_triggers: Uses,
}

impl SetClauses {
    /// `None` if the text does not compile.
    pub(super) fn of(tables: Tables<'_>, sandbox: &Sandbox, sql: &str) -> Option<Self> {
        sandbox.state().set_clauses = Some(Self::default());
        let compiles = tables.connection().prepare(sql).is_ok();
        sandbox.state().set_clauses.take().filter(|_| compiles)
    }

    pub(super) fn note(&mut self, context: &AuthContext<'_>) {
        match context.action {
            AuthAction::Read {
                table_name,
                column_name,
            } => {
                let column = (table_name.to_owned(), column_name.to_owned());
                // The accessor is a trigger, or a view that the statement itself may read.
                if context.accessor.is_some() {
                    self.in_triggers.read_since.insert(column.clone());
                }
                self.own.read_since.insert(column);
            }
            AuthAction::Update {
                table_name,
                column_name,
            } => {
                let uses = match context.accessor {
                    Some(_) => &mut self.in_triggers,
                    None => &mut self.own,
                };
                uses.read.append(&mut uses.read_since);
                uses.assigned
                    .insert((table_name.to_owned(), column_name.to_owned()));
            }
            _ => {}
        }
    }
}

/// The table's references to itself that have an `ON UPDATE` action.
pub(super) fn self_references(table: &Table) -> impl Iterator<Item = (ReferenceId, &Reference)> {
    table.references_with_ids().filter(|(id, it)| {
        it.dropped.is_none()
            && it.on_update != OnUpdate::Restrict
            && table.referenced_by.contains(id)
    })
}

/// The self-references to which a statement has assigned, in a row that it updated after another's key.
/// It fails if SQLite might have given that row other values.
pub(super) fn assigned_references(
    clauses: Option<&SetClauses>,
    (schema, table): (&Schema, &Table),
    is_in_a_trigger: bool,
) -> Result<Vec<ReferenceId>> {
    let refusal = || StatementRefusal::RenumberedReference(table.name.clone());
    let clauses = clauses.ok_or_else(refusal)?;
    let uses = match is_in_a_trigger {
        true => &clauses.in_triggers,
        false => &clauses.own,
    };
    let has = |columns: &Columns, id: ColumnId| {
        columns.contains(&(table.name.clone(), table.columns[id].name.clone()))
    };
    let mut assigned = Vec::new();
    for (id, reference) in self_references(table) {
        let columns = || reference.columns.iter().copied();
        let assigns = |id| has(&uses.assigned, id);
        // As when a tenant's name is part of both the key and the reference, and only that changes.
        let assigns_all_that_moves = reference.on_update == OnUpdate::Cascade
            && (columns().zip(&reference.parent_columns))
                .all(|(own, parents)| assigns(own) || !assigns(parents.column));
        let is_settled = match columns().filter(|&id| assigns(id)).count() {
            0 => true,
            // There is no telling which of the triggers' statements has updated the row.
            _ if is_in_a_trigger => false,
            _ if schema.has_trigger_on(table, &reference.columns) => false,
            count if count == reference.columns.len() => {
                assigned.push(id);
                true
            }
            _ => assigns_all_that_moves,
        };
        if !is_settled || columns().any(|id| has(&uses.read, id)) {
            return Err(refusal().into());
        }
    }
    Ok(assigned)
}
