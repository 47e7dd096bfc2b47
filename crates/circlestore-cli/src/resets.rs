//! `reset` and `voided`: giving up keys, and what a device has kept of the rows that they sealed.

use circlestore::{Allow, Device, Undone, WriteId};
use serde_json::json;

use crate::{Output, Result, output::counted};

#[derive(clap::Subcommand)]
pub enum VoidedCommand {
    /// Write an audience's voided rows back, over any that have the same keys now
    Restore {
        /// `store`, or a circle's id or name
        audience: String,
    },
    /// Erase an audience's voided rows from this device
    Dismiss {
        /// `store`, or a circle's id or name
        audience: String,
    },
}

pub fn reset(device: &Device, name: &str, destroy: bool, output: Output) -> Result<()> {
    let id = device.reset_with(device.find_audience(name)?, Allow { destroy })?;
    output.queued(id, format_args!("reset {name}"))
}

pub fn voided(device: &Device, command: Option<VoidedCommand>, output: Output) -> Result<()> {
    match command {
        None => {
            let rows = device.query("SELECT * FROM circlestore_voided_rows", &[])?;
            output.list("voided", &rows)
        }
        Some(VoidedCommand::Restore { audience }) => {
            let Undone { writes, left } =
                device.restore_voided_rows(device.find_audience(&audience)?)?;
            let left = left.unwrap_or_default();
            let text = format!(
                "Queued {}, to take effect on sync. Rows that stay listed: {left}. `circlestore voided` shows the obstacle of each.",
                counted(writes.len(), "write")
            );
            let writes: Vec<_> = writes.iter().map(WriteId::to_string).collect();
            output.reply(json!({ "writes": writes, "left": left }), text)
        }
        Some(VoidedCommand::Dismiss { audience }) => {
            let had_any = device.dismiss_voided_rows(device.find_audience(&audience)?)?;
            let text = format!("This device has no voided rows of {audience} now.");
            output.reply(json!({ "dismissed": had_any }), text)
        }
    }
}
