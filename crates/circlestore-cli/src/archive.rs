//! `retire` and `archive`: moving old rows off the devices, and reading them afterwards.

use circlestore::{Device, Retired, TimeRange, WriteId};
use serde_json::json;

use crate::{
    Output, Result, input,
    output::{RowForm, counted},
    progress, sql,
};

#[derive(clap::Subcommand)]
pub enum ArchiveCommand {
    /// Query retired rows, fetching only the archives that this needs
    Sql {
        /// One SELECT; without it, stdin is read
        sql: Option<String>,
        /// Only this audience's rows: a circle's id or name, or `store`
        #[arg(long)]
        circle: Option<String>,
        /// Only rows of this date or time, or later
        #[arg(long, value_name = "TIME")]
        from: Option<String>,
        /// Only rows of this date or time, or earlier
        #[arg(long, value_name = "TIME")]
        to: Option<String>,
        #[command(flatten)]
        form: RowForm,
    },
    /// Bring an archive's rows back into their tables
    Restore {
        /// Its id in `circlestore_archives`
        archive: WriteId,
    },
}

pub fn retire(device: &Device, is_a_dry_run: bool, output: Output) -> Result<()> {
    let what = if is_a_dry_run {
        "counting rows"
    } else {
        "retiring rows"
    };
    let Retired { retired, waiting } =
        progress::archives(what, |report| device.retire(is_a_dry_run, report))?;
    let (mut json, rows) = (
        json!({ "retired": retired }),
        counted(retired as usize, "row"),
    );
    let mut text = format!(
        "{} {rows}.",
        if is_a_dry_run {
            "Would retire"
        } else {
            "Retired"
        }
    );
    if waiting > 0 {
        json["waiting"] = waiting.into();
        text += &format!(
            "\nWaiting for another user's device to check their archive: {}. Its next sync does that.",
            counted(waiting as usize, "row")
        );
    }
    output.reply(json, text)
}

pub fn run(device: &Device, command: ArchiveCommand, output: Output) -> Result<()> {
    match command {
        ArchiveCommand::Sql {
            sql,
            circle,
            from,
            to,
            form,
        } => {
            let sql = sql.map_or_else(input::stdin, Ok)?;
            let audience = circle.map(|name| device.find_audience(&name)).transpose()?;
            let times = TimeRange::between(from.as_deref(), to.as_deref())
                .map_err(circlestore::Error::from)?;
            let mut reading = device.start_archive_query(&sql, &[], audience, times)?;
            let rows = progress::archives("reading archives", |report| {
                device.finish(&mut reading, report)
            })?;
            if !output.json {
                return sql::show_rows(&rows, output);
            }
            let mut reply = form.json(&rows);
            reply["write"] = serde_json::Value::Null;
            output.json(&reply)
        }
        ArchiveCommand::Restore { archive } => {
            let undone = device.restore_archive(archive)?;
            let writes = Vec::from_iter(undone.writes.iter().map(WriteId::to_string));
            let text = format!(
                "Queued {}: restore the archive {archive}. It takes effect on sync.",
                writes.join(", ")
            );
            output.reply(json!({ "writes": writes, "left": undone.left }), text)
        }
    }
}
