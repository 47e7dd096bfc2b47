//! What a command prints: one JSON value for a script, or text for a person. Nothing else writes to
//! stdout, and nothing here panics when a stream is closed.

use std::{
    fmt::Display,
    io::{self, Write},
};

use circlestore::{Error, ResultSet, WriteId, schema::SchemaErrors};
use console::style;
use serde_json::{Map, Value, json};

use crate::{CommandFailure, Result, table};

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// The command's result, in whichever form was asked for.
    pub fn reply(self, json: Value, text: impl Display) -> Result<()> {
        if self.json {
            self.json(&json)
        } else {
            self.text(text)
        }
    }

    pub fn json(self, value: &Value) -> Result<()> {
        print(value)
    }

    /// A line that only people get.
    pub fn text(self, text: impl Display) -> Result<()> {
        if self.json { Ok(()) } else { print(text) }
    }

    /// A line that only people get, and that `$(…)` does not capture.
    pub fn hint(self, text: impl Display) {
        if !self.json {
            to_stderr(style(text).for_stderr().dim());
        }
    }

    /// Rows under the key `name`, or a table.
    pub fn list(self, name: &str, rows: &ResultSet) -> Result<()> {
        match (self.json, rows.rows.is_empty()) {
            (true, _) => self.json(&json!({ name: objects(rows) })),
            (false, true) => self.text(format_args!("No {name}.")),
            (false, false) => self.text(table::draw(rows)),
        }
    }

    /// The result of a command that only puts a change in the outbox.
    pub fn queued(self, id: WriteId, what: impl Display) -> Result<()> {
        let text = format_args!("Queued {id}: {what}. It takes effect on sync.");
        self.reply(json!({ "id": id.to_string() }), text)
    }

    pub fn failure(self, failure: &CommandFailure) {
        match failure {
            CommandFailure::AfterReply(it) if self.json => to_stderr(it.to_json()),
            _ if self.json && self.json(&failure.to_json()).is_ok() => {}
            CommandFailure::Device(Error::Schema(errors)) => broken_rules(errors),
            _ => to_stderr(format_args!(
                "{} {}",
                style(format_args!("{}:", failure.name()))
                    .for_stderr()
                    .red()
                    .bold(),
                printable(&failure.to_string())
            )),
        }
    }
}

/// The `--arrays` flag of the commands that print a query's rows.
#[derive(Clone, Copy, clap::Args)]
#[command(about = None, long_about = None)]
pub struct RowForm {
    /// With --json: give each row as an array of values, and their names once as "columns"
    #[arg(long)]
    arrays: bool,
}

impl RowForm {
    /// An object with `rows`, and perhaps `columns`.
    pub fn json(self, result: &ResultSet) -> Value {
        if !self.arrays {
            return json!({ "rows": objects(result) });
        }
        let array =
            |row: &Vec<circlestore::Value>| Value::from_iter(row.iter().map(|it| it.to_json()));
        json!({ "columns": result.columns, "rows": Value::from_iter(result.rows.iter().map(array)) })
    }
}

/// Each row as `{column: value}`, under [`ResultSet::distinct_names`].
pub fn objects(rows: &ResultSet) -> Value {
    let names = rows.distinct_names();
    let object = |row: &Vec<circlestore::Value>| -> Map<_, _> {
        names
            .iter()
            .cloned()
            .zip(row.iter().map(circlestore::Value::to_json))
            .collect()
    };
    rows.rows.iter().map(object).collect()
}

/// Names and rows come from other people, and must not be able to drive a terminal.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && character != '\n' {
            shown.extend(character.escape_default());
        } else {
            shown.push(character);
        }
    }
    shown
}

/// "1 row", "2 rows".
pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// There is nowhere to report a failure to write here.
pub fn to_stderr(line: impl Display) {
    let _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

fn print(line: impl Display) -> Result<()> {
    print_piece(format_args!("{line}\n"))
}

/// For a value that is too large to be held whole.
pub fn print_piece(text: impl Display) -> Result<()> {
    io::stdout()
        .write_all(text.to_string().as_bytes())
        .map_err(|error| match error.kind() {
            io::ErrorKind::BrokenPipe => CommandFailure::ClosedPipe,
            _ => CommandFailure::system("write to stdout")(error),
        })
}

fn broken_rules(errors: &SchemaErrors) {
    for error in &errors.0 {
        let text = error.to_string();
        let (title, details) = text.split_once('\n').unwrap_or((&text, ""));
        to_stderr(format_args!(
            "{}\n{details}\n",
            style(title).for_stderr().red().bold()
        ));
    }
    to_stderr(format_args!(
        "The schema is refused: {}.",
        counted(errors.0.len(), "broken rule")
    ));
}
