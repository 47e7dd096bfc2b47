//! `sql`: a script is one transaction, and the shell makes one of each statement.

mod script;
mod shell;
mod wait;

use std::io::IsTerminal;

use circlestore::{Committed, Device, ItemState, ResultSet, WriteId};
use serde_json::json;

use self::script::{Script, ScriptStatement};
pub use self::wait::Wait;
use crate::{
    CommandFailure, Output, Result, input,
    output::{RowForm, counted},
    table,
};

pub fn run(
    device: &Device,
    sql: Option<String>,
    strict: bool,
    wait: &Wait,
    form: RowForm,
    output: Output,
) -> Result<()> {
    let sql = match sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() && !output.json && !strict => {
            return shell::run(device, output);
        }
        None => input::stdin()?,
    };
    let Committed {
        value: results,
        write,
    } = execute(device, &Script::read(&sql).in_one_transaction()?, strict)?;
    let state = write.map(|id| wait.for_write(device, id)).transpose()?;
    let mut tables = results.iter().filter(|result| !result.columns.is_empty());
    if output.json {
        let mut reply = form.json(tables.next_back().unwrap_or(&ResultSet::default()));
        reply["write"] = json!(write.map(|id| id.to_string()));
        if let Some(state) = state.filter(|state| *state != ItemState::Pending) {
            reply["state"] = state.name().into();
        }
        return output.json(&reply);
    }
    tables
        .clone()
        .try_for_each(|rows| show_rows(rows, output))?;
    match write.zip(state) {
        Some((id, state)) => show_write(
            id,
            state,
            results.iter().map(|result| result.changes).sum(),
            output,
        ),
        None if tables.next().is_none() => output.text("No row changed."),
        None => Ok(()),
    }
}

fn execute(
    device: &Device,
    statements: &[ScriptStatement<'_>],
    strict: bool,
) -> Result<Committed<Vec<ResultSet>>> {
    // A lone query takes no write lock.
    if let [only] = statements
        && !strict
    {
        let Committed { value, write } = device.execute(only.text, &[])?;
        return Ok(Committed {
            value: vec![value],
            write,
        });
    }
    let mut failed_line = None;
    let committed = device.transaction(|transaction| {
        if strict {
            transaction.strict()?;
        }
        let results = statements.iter().map(|statement| {
            transaction
                .execute(statement.text, &[])
                .inspect_err(|_| failed_line = Some(statement.line))
        });
        results.collect()
    });
    committed.map_err(|source| match failed_line {
        Some(line) => CommandFailure::Statement { line, source },
        None => source.into(),
    })
}

pub fn show_rows(rows: &ResultSet, output: Output) -> Result<()> {
    if rows.rows.is_empty() {
        output.text("No rows.")
    } else {
        output.text(table::draw(rows))
    }
}

fn show_write(id: WriteId, state: ItemState, changes: u64, output: Output) -> Result<()> {
    // SQLite counts no change that a trigger makes, and so none for a write through a view.
    let rows = if changes == 0 {
        "rows".into()
    } else {
        counted(changes as usize, "row")
    };
    output.text(format_args!(
        "Changed {rows} on this device: write {id} is {}.",
        state.name()
    ))
}
