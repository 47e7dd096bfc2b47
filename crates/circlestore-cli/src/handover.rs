//! `handover`: the writes that removed members and revoked devices could not send. None of it needs the network.

use circlestore::{Device, WriteId};
use serde_json::json;

use crate::{Output, Result, status};

#[derive(clap::Subcommand)]
pub enum HandoverCommand {
    /// List those that wait for a decision, as of the last sync
    List,
    /// Make one's changes, in its author's name
    Accept {
        /// From `handover list`
        id: WriteId,
    },
    /// Turn one down, for everyone who has it
    Dismiss {
        /// From `handover list`
        id: WriteId,
    },
}

pub fn run(device: &Device, command: HandoverCommand, output: Output) -> Result<()> {
    let (write, verb, id) = match command {
        HandoverCommand::List => return list(device, output),
        HandoverCommand::Accept { id } => (device.accept_handover(id)?, "accept", id),
        HandoverCommand::Dismiss { id } => (device.dismiss_handover(id)?, "dismiss", id),
    };
    output.reply(
        json!({ "write": write.to_string() }),
        format_args!("Queued {write}: {verb} the hand-over {id}. It takes effect on sync."),
    )
}

fn list(device: &Device, output: Output) -> Result<()> {
    let sql = match output.json {
        true => "SELECT id, audience, author, content FROM circlestore_handovers",
        false => {
            "SELECT id,
               coalesce((SELECT name FROM circlestore_circles WHERE id = audience), audience) AS audience,
               coalesce((SELECT name FROM circlestore_users WHERE id = author),
                        (SELECT name FROM circlestore_former_users WHERE id = author), author) AS author,
               content
             FROM circlestore_handovers"
        }
    };
    status::list_with_content("handovers", device.query(sql, &[])?, output)
}
