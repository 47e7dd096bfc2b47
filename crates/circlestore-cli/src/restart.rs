//! `restart`: going on after a relay has lost the end of its log, and what is still waiting.

use circlestore::{Allow, Audience, Device, DeviceId, ResultSet, Value};
use serde_json::json;

use crate::{
    Output, Result,
    circle::Names,
    membership::user_name,
    output::{counted, objects},
    progress,
};

/// How many devices or people one line names.
const NAMED: usize = 5;

#[derive(clap::Args)]
pub struct RestartArguments {
    /// Continue from this device's rows, in place of the best that has connected since the loss
    #[arg(long, value_name = "DEVICE", conflicts_with_all = ["status", "confirm", "end"])]
    from: Option<DeviceId>,
    /// Sync, and list what is still waiting, and for whom
    #[arg(long, group = "step")]
    status: bool,
    /// As an admin or its manager, resume this circle without waiting for more devices
    #[arg(long, group = "step")]
    circle: Option<String>,
    /// Accept the present members of `store` or of a circle, after the log has lost a removal
    #[arg(long, value_name = "AUDIENCE", group = "step")]
    confirm: Option<String>,
    /// As an admin, resume all that is still waiting, from the best device that has connected
    #[arg(long, group = "step")]
    end: bool,
    /// Resume the store although connected devices have read writes that it will lack
    #[arg(long, group = "step", conflicts_with = "from")]
    destroy: bool,
    /// The operator's token for creating stores, if the store is newer than the backup and the relay asks for one
    #[arg(long, env = "CIRCLESTORE_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

/// One thing that an audience is waiting for.
pub struct Waiting {
    /// The error with which a sync fails for it.
    pub error: &'static str,
    pub text: String,
}

pub fn run(device: &Device, arguments: RestartArguments, output: Output) -> Result<()> {
    let RestartArguments {
        from,
        status,
        circle,
        confirm,
        end,
        destroy,
        token,
    } = arguments;
    if let Some(token) = token {
        device.set_restart_token(crate::enrolment::bare_token(&token))?;
    }
    if status {
        show_status(device, output)
    } else if end {
        output.queued(device.end_restart()?, "resume the circles that are waiting")
    } else if let Some(name) = confirm {
        let id = device.confirm_members(device.find_audience(&name)?)?;
        output.queued(id, format_args!("confirm the members of {name}"))
    } else if let Some(name) = circle {
        let id = device.restart(device.find_circle(&name)?.into(), from)?;
        output.queued(id, format_args!("resume {name}"))
    } else {
        let id = match from {
            Some(_) => device.restart(Audience::Store, from)?,
            None => device.restart_store_with(Allow { destroy })?,
        };
        let source = from.map_or("the furthest device of an admin or a keeper".into(), |it| {
            format!("the device {it}")
        });
        output.queued(id, format_args!("resume the store from {source}"))?;
        waiting(device)?.iter().for_each(|it| output.hint(&it.text));
        Ok(())
    }
}

fn show_status(device: &Device, output: Output) -> Result<()> {
    device.ask_restart_status()?;
    let has_read_further = match progress::sync(device, None) {
        Err(error) if error.name() == "RelayRolledBack" => true,
        Err(error) if error.name() != "RelayRestored" => return Err(error.into()),
        Ok(()) | Err(_) => false,
    };
    let mut lines = Vec::from_iter(waiting(device)?.into_iter().map(|it| it.text));
    if has_read_further {
        lines.push("This device has read further than the relay's log, and keeps its rows.".into());
    }
    if lines.is_empty() {
        lines.push("Nothing is waiting.".into());
    }
    let [waiting, authors] = tables(device)?;
    let reply = json!({ "waiting": objects(&waiting), "missing": objects(&authors) });
    output.reply(reply, lines.join("\n"))
}

fn tables(device: &Device) -> Result<[ResultSet; 2]> {
    let read = |table| device.query(&format!("SELECT * FROM {table} ORDER BY 1 DESC, 2"), &[]);
    Ok([
        read("circlestore_restart")?,
        read("circlestore_voided_authors")?,
    ])
}

/// What the device last knew to be waiting, and the lists that it keeps, in words.
pub fn waiting(device: &Device) -> Result<Vec<Waiting>> {
    let ([waits, authors], names) = (tables(device)?, Names::of(device)?);
    let name_of = |audience: &Value| {
        let audience = audience.as_text().and_then(|it| it.parse().ok());
        audience
            .map(|it| (names.get(it), it))
            .unwrap_or((String::new(), Audience::Store))
    };
    let mut lines = Vec::new();
    for rows in waits.rows.chunk_by(|a, b| a[..2] == b[..2]) {
        let (name, id) = name_of(&rows[0][0]);
        let who = people(device, rows.iter().map(|row| (&row[2], &row[3])))?;
        let reason = rows[0][1].as_text().unwrap_or_default();
        let text = explain(reason, (&name, id), who.as_deref());
        lines.push(Waiting {
            error: "RelayRestored",
            text,
        });
    }
    for rows in authors.rows.chunk_by(|a, b| a[0] == b[0]) {
        let (name, _) = name_of(&rows[0][0]);
        let who = people(device, rows.iter().map(|row| (&row[1], &row[2])))?;
        let text = format!(
            "The log may lack writes to {name} by {}. They come back when that has synced. Until then \
             `circlestore voided` lists the rows that differ.",
            who.as_deref().unwrap_or("a device that is gone")
        );
        lines.push(Waiting {
            error: "RelayRolledBack",
            text,
        });
    }
    Ok(lines)
}

fn explain(reason: &str, (name, id): (&str, Audience), who: Option<&str>) -> String {
    match (reason, who) {
        ("admin", Some(who)) => format!(
            "The store is stopped until an admin runs `circlestore restart`. It would continue from {who}."
        ),
        ("admin", None) => "The store is stopped until an admin runs `circlestore restart`.".into(),
        ("furthest", Some(who)) => {
            format!("Another has read further: {who}. To continue from that, add `--from DEVICE`.")
        }
        ("report", Some(who)) => format!(
            "Writes to {name} wait for {who} to connect. To go on without: circlestore restart --circle {id}"
        ),
        ("source" | "checkpoint", Some(who)) => {
            format!("Writes to {name} wait for {who} to sync, since it has the best rows.")
        }
        ("choice", Some(who)) if id == Audience::Store => format!(
            "A plain restart waits, since it would give up writes that {who} has read. Let their authors sync. Or take \
             that device's rows on trust, with `restart --from DEVICE`, or with `restart --end` once a restart is \
             waiting. `restart --destroy` gives the writes up."
        ),
        ("loss", Some(who)) => format!(
            "A plain restart waits, since it would give up writes to {name} that {who} has read. Let more devices sync, \
             or restore a newer backup. `restart --destroy` gives the writes up."
        ),
        ("history", Some(who)) => format!(
            "The log has taken other entries in place of some that {who} had read, so that is no source. To continue \
             from it, restore the backup again first."
        ),
        ("choice", Some(who)) => format!(
            "Only {who} has the best rows of {name}. To continue from those, a manager or an admin runs: \
             circlestore restart --circle {id}"
        ),
        ("vouch", Some(who)) => format!(
            "Writes to {name} wait for another member to sync, and so vouch for the rows of {who}."
        ),
        ("confirmation", Some(who)) => format!(
            "The log has lost a removal from {name} that {who} had read. A manager or an admin removes whoever \
             should not be there, and runs: circlestore restart --confirm {id}"
        ),
        ("doubt", Some(who)) => format!(
            "This device sends nothing to {name}, since the log has lost a removal, and has members or rights that \
             this device did not know: {who}. Once they are removed or accepted: circlestore restart --confirm {id}"
        ),
        ("doubt", None) => {
            format!("This device sends nothing to {name} until it has compared its members.")
        }
        _ => format!("Writes to {name} wait for any member to sync."),
    }
}

/// Names the first few of these devices or users.
fn people<'a>(
    device: &Device,
    rows: impl ExactSizeIterator<Item = (&'a Value, &'a Value)>,
) -> Result<Option<String>> {
    let (more, mut named) = (rows.len().saturating_sub(NAMED), Vec::new());
    for (id, user) in rows.take(NAMED) {
        let user = user.as_text().and_then(|it| it.parse().ok());
        named.extend(
            match (
                id.as_text(),
                user.map(|it| user_name(device, it)).transpose()?,
            ) {
                (Some(id), Some(user)) => Some(format!("{user}'s device {id}")),
                (Some(id), None) => Some(format!("the device {id}")),
                (None, user) => user,
            },
        );
    }
    named.extend((more > 0).then(|| counted(more, "other")));
    Ok((!named.is_empty()).then(|| named.join(", ")))
}
