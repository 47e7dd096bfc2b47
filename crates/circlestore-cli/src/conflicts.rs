//! `conflicts`, `undo` and `row`: each change is made of writes, and needs no network.

use circlestore::{Device, Onto, Undone, Value, WriteId};
use serde_json::json;

use crate::{Output, Result, status};

#[derive(clap::Subcommand)]
pub enum ConflictsCommand {
    /// Make a write's lost changes again, and put back the rows that it set aside
    #[command(alias = "retry")]
    Restore {
        #[command(flatten)]
        which: Which,
        /// Reach whichever rows have its keys now, even if those are not the rows that it was made for
        #[arg(long)]
        onto_present_rows: bool,
    },
    /// Take a write's conflicts away for every reader
    Dismiss(Which),
}

#[derive(clap::Args)]
pub struct Which {
    /// The write that the conflicts are listed under
    write: WriteId,
    /// Only those in this audience: `store`, or a circle's id or name
    #[arg(long = "in", value_name = "AUDIENCE")]
    audience: Option<String>,
}

#[derive(clap::Args)]
pub struct Deletion {
    /// The write that deleted, as `circlestore_deletions` and `log` list it
    write: WriteId,
    /// Only in this audience: `store`, or a circle's id or name
    #[arg(long = "in", value_name = "AUDIENCE")]
    audience: Option<String>,
    /// Give a deleted row's children and references to whichever row has its key now
    #[arg(long)]
    onto_present_rows: bool,
}

#[derive(clap::Subcommand)]
pub enum RowCommand {
    /// Move a row and its descendants to another audience, as one write
    Move {
        /// Its table
        table: String,
        /// Its primary key, without the audience
        #[arg(required = true)]
        key: Vec<String>,
        /// `store`, or a circle's id or name
        #[arg(long, value_name = "AUDIENCE")]
        from: String,
        /// `store`, or a circle's id or name
        #[arg(long, value_name = "AUDIENCE")]
        to: String,
    },
}

pub fn run(device: &Device, command: Option<ConflictsCommand>, output: Output) -> Result<()> {
    let within = |name: Option<String>| name.map(|name| device.find_audience(&name)).transpose();
    match command {
        None => status::conflicts(device, output),
        Some(ConflictsCommand::Restore {
            which: Which { write, audience },
            onto_present_rows,
        }) => {
            let onto = Onto::present_rows_if(onto_present_rows);
            let id = device.restore_conflicts_with(write, within(audience)?, onto)?;
            output.queued(id, format_args!("restore the conflicts of {write}"))
        }
        Some(ConflictsCommand::Dismiss(Which { write, audience })) => {
            let id = device.dismiss_conflicts(write, within(audience)?)?;
            output.queued(id, format_args!("dismiss the conflicts of {write}"))
        }
    }
}

pub fn undo(
    device: &Device,
    Deletion {
        write,
        audience,
        onto_present_rows,
    }: Deletion,
    output: Output,
) -> Result<()> {
    let audience = audience.map(|name| device.find_audience(&name));
    let onto = Onto::present_rows_if(onto_present_rows);
    let Undone { writes, left } = device.undo_delete_with(write, audience.transpose()?, onto)?;
    let writes: Vec<_> = writes.iter().map(WriteId::to_string).collect();
    let mut text = format!(
        "Queued {}: undo the deletes of {write}. It takes effect on sync.",
        writes.join(", ")
    );
    match left {
        Some(0) => {}
        Some(left) => {
            text += &format!(
                "\nRows that this device cannot bring back: {left}. Their authors, an admin or a circle's writers may be able to."
            )
        }
        None => {
            text += "\nThe store has forgotten this delete, so some of its rows may still be gone."
        }
    }
    output.reply(json!({ "writes": writes, "left": left }), text)
}

pub fn move_row(
    device: &Device,
    RowCommand::Move {
        table,
        key,
        from,
        to,
    }: RowCommand,
    output: Output,
) -> Result<()> {
    let key: Vec<Value> = key.into_iter().map(Value::Text).collect();
    let id = device.move_row(
        &table,
        &key,
        device.find_audience(&from)?,
        device.find_audience(&to)?,
    )?;
    output.queued(id, format_args!("move a row of {table} to {to}"))
}
