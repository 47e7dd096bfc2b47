//! `log` and `export`: what an auditor asks for.

use std::{
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use circlestore::{Audience, Device, Log, LogEntry, LogQuery, Position, ResultSet, Subject};
use serde_json::{Value, json};

use crate::{Output, Result, progress, table};

#[derive(clap::Args)]
pub struct AuditArguments {
    /// Only this table's rows
    table: Option<String>,
    /// Only the row with this primary key, less its audience column
    #[arg(allow_negative_numbers = true)]
    key: Vec<String>,
    /// A circle's id or name; without it, the store
    #[arg(long)]
    circle: Option<String>,
    /// Changes to members, devices and keys, and not to rows
    #[arg(long, conflicts_with = "table")]
    roster: bool,
    /// Read forwards from this position
    #[arg(long, value_name = "POSITION")]
    after: Option<u64>,
    /// Only so many entries: the next ones with --after, and otherwise the latest
    #[arg(long, value_name = "N", default_value = "1000")]
    limit: usize,
}

pub fn log(device: &Device, arguments: AuditArguments, output: Output) -> Result<()> {
    progress::sync(device, None)?;
    let circle = arguments
        .circle
        .map(|circle| device.find_circle(&circle))
        .transpose()?;
    let subject = match arguments.table {
        Some(table) => Subject::Rows {
            table,
            key: arguments.key.into_iter().map(Into::into).collect(),
        },
        None if arguments.roster => Subject::Roster,
        None => Subject::Writes,
    };
    let (audience, after) = (
        circle.map_or(Audience::Store, Into::into),
        Position(arguments.after.unwrap_or(0)),
    );
    let query = LogQuery {
        audience,
        subject,
        after,
        limit: arguments.limit,
    };
    let log = match arguments.after {
        Some(_) => device.log_forwards(&query)?,
        None => device.log(&query)?,
    };
    if output.json {
        return output.json(&json!({
            "entries": log.entries.iter().map(to_json).collect::<Value>(),
            "after": log.after.0,
            "left_out": log.left_out,
            "lost_through": log.lost_through.map(|it| it.0),
            "proven_whole": log.is_proven_whole,
        }));
    }
    output.text(if log.entries.is_empty() {
        "No entries.".into()
    } else {
        table::draw(&to_table(&log)).to_string()
    })?;
    if let Some(position) = log.lost_through {
        output.hint(format_args!(
            "A restore of the relay has lost some entries up to position {position}. Their rows came back from a device."
        ));
    }
    if log.after > after {
        output.text(format_args!(
            "The relays no longer have the writes up to position {}.",
            log.after
        ))?;
    }
    if log.left_out > 0 && arguments.after.is_some() {
        let last = log.entries.back().map_or(log.after, |it| it.position);
        output.text(format_args!(
            "More entries follow; go on with --after {last}."
        ))?;
    } else if log.left_out > 0 {
        output.text(format_args!(
            "{} older entries are left out; raise --limit.",
            log.left_out
        ))?;
    }
    Ok(())
}

pub fn export(device: &Device, file: &Path, output: Output) -> Result<()> {
    let position = device.export(file)?;
    let text = format_args!(
        "Wrote the rows at position {position} to {}. It is not encrypted.",
        file.display()
    );
    output.reply(
        json!({ "file": file.to_string_lossy(), "position": position.0 }),
        text,
    )
}

/// The time is a relay's word, and so may be any number.
fn time(entry: &LogEntry) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(
        UNIX_EPOCH + Duration::from_secs(entry.saved_at.min(END_OF_9999)),
    )
    .to_string()
}

fn to_json(entry: &LogEntry) -> Value {
    let changes = entry
        .audit_action
        .changes()
        .into_iter()
        .map(|(change, table, content)| {
            let content: Value = serde_json::from_str(&content).unwrap_or_default();
            json!({ "change": change, "table": table, "content": content })
        });
    json!({
        "position": entry.position.0,
        "saved_at": time(entry),
        "id": entry.id.to_string(),
        "user": entry.user.to_string(),
        "name": entry.user_name,
        "device": entry.device.to_string(),
        "verdict": entry.error.unwrap_or("applied"),
        "changes": changes.collect::<Value>(),
    })
}

fn to_table(log: &Log) -> ResultSet {
    let rows = log.entries.iter().flat_map(|entry| {
        entry
            .audit_action
            .changes()
            .into_iter()
            .map(move |(change, table, content)| {
                let who = entry
                    .user_name
                    .clone()
                    .unwrap_or_else(|| entry.user.to_string());
                let what = table.map_or(change.to_owned(), |table| format!("{change} {table}"));
                let verdict = entry.error.unwrap_or("applied").to_owned();
                [
                    entry.position.to_string(),
                    time(entry),
                    who,
                    what,
                    verdict,
                    content,
                ]
                .map(Into::into)
                .to_vec()
            })
    });
    let columns = ["position", "saved", "by", "change", "verdict", "content"]
        .map(Into::into)
        .to_vec();
    ResultSet {
        columns,
        rows: rows.collect(),
        ..ResultSet::default()
    }
}
