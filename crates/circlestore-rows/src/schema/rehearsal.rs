//! Installs the schema in an empty database, and compiles a write to every table.
//!
//! SQLite accepts a trigger that names a missing table, and from then on refuses to compile any write to
//! the trigger's table. Such a schema should never reach the log.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use rusqlite::functions::FunctionFlags;
use sqlite3_parser::lexer::sql::{TokenType, TokenType::*};

use super::{
    Table,
    draft::Draft,
    install::{Step, StepKind},
    problem::Problem,
    quote,
    report::Report,
    scratch::{Refusal, Scratch},
};

/// What a view or a trigger may read of the system tables.
const SYSTEM_TABLES: [(&str, &str); 7] = [
    ("circlestore_circles", "id, name, state, error"),
    ("circlestore_audiences", "id"),
    ("circlestore_members", "audience, user, role, name"),
    ("circlestore_outbox", "seq, id, kind, state, error, content"),
    (
        "circlestore_conflicts",
        "audience, position, ordinal, write, author, error, table_name, change, content, parents",
    ),
    ("circlestore_users", "id, name, admin"),
    ("circlestore_devices", "id, user"),
];

pub(super) fn rehearse(draft: &Draft, steps: &[Step], report: &mut Report) {
    let scratch = Scratch::new();
    for function in ["uuid7", "circlestore_random_key", "circlestore_in_app"] {
        scratch.declare_function(function, 0, FunctionFlags::SQLITE_INNOCUOUS);
    }
    let mut attempt = |at, outcome: Result<(), Refusal>| {
        if let Err(refusal) = outcome {
            report.add(at, refusal.problem);
        }
    };
    attempt(0, create_system_tables(&scratch));
    // In this order each fault is found at its own statement, and a twin cannot be named by the app.
    let (storage, behaviour): (Vec<_>, Vec<_>) =
        steps.iter().partition(|step| !step.kind.is_always_rebuilt());
    for step in storage.iter().filter(|step| !step.aside) {
        attempt(step.at, scratch.run(&step.sql));
    }
    for table in &draft.tables {
        attempt(table.at, compile(&scratch, &table.table.name, TK_INSERT));
        attempt(table.at, check_dropped_columns(&scratch, &table.table));
    }
    for step in behaviour.iter().filter(|step| step.kind != StepKind::Statistics) {
        attempt(step.at, scratch.run(&step.sql));
    }
    for view in &draft.views {
        attempt(view.at, compile(&scratch, &view.name, TK_SELECT));
    }
    let mut compiled = BTreeSet::new();
    for trigger in draft.triggers.iter().rev() {
        if compiled.insert((trigger.target.to_ascii_lowercase(), trigger.event as u16)) {
            attempt(trigger.at, compile(&scratch, &trigger.target, trigger.event));
        }
    }
    for step in storage.iter().filter(|step| step.aside) {
        attempt(step.at, scratch.run(&step.sql));
    }
}

/// SQLite takes only one NOT NULL off a column that has two.
fn check_dropped_columns(scratch: &Scratch, table: &Table) -> Result<(), Refusal> {
    for (column, installed) in table.columns.iter().zip(scratch.columns(&table.name)?) {
        if let Some(position) = column.past.dropped.filter(|_| installed.not_null) {
            let column = column.name_at(Position(position.0.saturating_sub(1))).into();
            return Err(Problem::UndroppableColumn { column, obstacle: "it is NOT NULL twice" }.into());
        }
    }
    Ok(())
}

/// As views, so that a trigger that writes to one does not compile.
fn create_system_tables(scratch: &Scratch) -> Result<(), Refusal> {
    SYSTEM_TABLES.iter().try_for_each(|(name, columns)| {
        let nulls = vec!["NULL"; columns.split(',').count()].join(", ");
        scratch.run(&format!("CREATE VIEW {name} ({columns}) AS SELECT {nulls}"))
    })
}

/// Lets SQLite resolve views and triggers, but does not let a definition name a system table as its own.
pub(super) fn with_system_tables(
    scratch: &Scratch,
    work: impl FnOnce() -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    create_system_tables(scratch)?;
    let outcome = work();
    SYSTEM_TABLES.iter().try_for_each(|(name, _)| scratch.run(&format!("DROP VIEW {name}")))?;
    outcome
}

fn compile(scratch: &Scratch, target: &str, verb: TokenType) -> Result<(), Refusal> {
    let name = quote(target);
    let sql = match verb {
        TK_INSERT => format!("INSERT INTO {name} DEFAULT VALUES"),
        TK_DELETE => format!("DELETE FROM {name}"),
        TK_UPDATE => {
            let stored = scratch.columns(target)?.into_iter().filter(|column| !column.generated);
            let assignments: Vec<_> =
                stored.map(|column| format!("{} = NULL", quote(&column.name))).collect();
            format!("UPDATE {name} SET {}", assignments.join(", "))
        }
        _ => format!("SELECT * FROM {name}"),
    };
    scratch.0.prepare(&sql)?;
    Ok(())
}
