//! `doctor`: why a device is not current, and whether its rows are intact, in plain words.

use std::time::Duration;

use circlestore::{Audience, AudienceState, Device, Error, Status};
use console::style;
use serde_json::json;

use crate::{
    Output, Result, advice::advice, circle::Names, folder::FolderArguments, output::counted,
};

/// How long it syncs before it reports where the device has got to.
const PATIENCE: Duration = Duration::from_secs(10);

/// One thing that is wrong, under the error name that the rest of the system has for it.
struct Finding {
    name: String,
    message: String,
}

/// Opens the device, and reads its outbox. Returns the audiences whose rows differ from their digests, unless its pages
/// have shown damage already.
fn examine(
    folder: &FolderArguments,
    has_bad_pages: bool,
) -> circlestore::Result<(Device, Vec<Audience>)> {
    let device = Device::open(&folder.path, folder.options()?)?;
    device.status()?;
    let damaged = match has_bad_pages {
        true => Vec::new(),
        false => device.damaged_audiences()?,
    };
    Ok((device, damaged))
}

/// Checks a plain folder's pages, and mends what it can.
fn bad_pages(folder: &FolderArguments) -> circlestore::Result<Option<Finding>> {
    let message = match Device::mend(&folder.path) {
        Ok(false) => return Ok(None),
        Ok(true) => {
            "Some pages of the file were damaged. The rows are hidden until a sync has loaded them again. If the \
             damage was in its write-ahead log, the writes after it are lost, unless a relay has them."
        }
        Err(error) if error.name() == "DatabaseDamaged" => {
            "Some pages of the file are damaged, and no reload can mend them. Let this device send what it \
             can, then link a new one and revoke this one."
        }
        Err(error) => return Err(error),
    };
    Ok(Some(Finding::new("DatabaseDamaged", message)))
}

pub fn run(folder: &FolderArguments, output: Output) -> Result<()> {
    // The rows are checked first, since a sync would build on damaged ones.
    let bad_pages = bad_pages(folder)?;
    let has_bad_pages = bad_pages.is_some();
    let examined = examine(folder, has_bad_pages);
    let is_salvaged = match (&examined, folder.options()?.key) {
        (Err(error), Some(key)) if error.name() == "DatabaseDamaged" => {
            Device::salvage(&folder.path, &key)?
        }
        _ => false,
    };
    let (device, damaged) = &if is_salvaged {
        examine(folder, has_bad_pages)
    } else {
        examined
    }?;
    let names = Names::of(device)?;
    let mut findings = Vec::from_iter(damaged.iter().map(|audience| {
        let message = format!(
            "The rows of {} do not match their digest, so the file was damaged or changed by another \
             program. Let this device send what it has pending, then link a new one and revoke this one.",
            names.get(*audience)
        );
        Finding::new("DatabaseDamaged", message)
    }));
    findings.extend(bad_pages);
    if is_salvaged {
        let message = "The encrypted file was damaged, and has been cut back to its last whole commit. \
                       Later writes are lost, unless a relay has them.";
        findings.push(Finding::new("DatabaseDamaged", message));
    }

    let before = device.status()?;
    let outcome = device.sync(Some(PATIENCE));
    let status = device.status()?;
    let is_current = outcome.is_ok() && !status.revoked;
    let is_news = |error: &Error| !has_bad_pages || error.name() != "DatabaseDamaged";
    findings.extend(
        outcome
            .err()
            .filter(is_news)
            .map(|error| explain(&error, &before, &status)),
    );
    if status.revoked {
        let message = "This device has been revoked, and holds no rows. Ask for a new code.";
        findings.push(Finding::new("AccessLost", message));
    }
    findings.extend(hidden_audiences(&status, &Names::of(device)?));
    let recovering = crate::restart::waiting(device)?.into_iter();
    findings.extend(recovering.map(|it| Finding::new(it.error, it.text)));
    findings.extend(waiting_items(device, &status)?);

    let mut lines = Vec::from_iter(findings.iter().map(|Finding { name, message }| {
        format!("{} {message}", style(format!("{name}:")).red().bold())
    }));
    if is_current {
        lines.push(format!(
            "The device is current, at position {}.",
            status.position
        ));
    }
    let is_intact = damaged.is_empty() && !has_bad_pages;
    if is_intact && !status.revoked {
        lines.push("Its rows match their digests.".into());
    }
    let (own, others): (Vec<_>, Vec<_>) = if status.revoked {
        Default::default()
    } else {
        device
            .devices()?
            .into_iter()
            .partition(|it| it.id == device.id())
    };
    let linked_by = own
        .first()
        .and_then(|it| it.linked_by)
        .map(|it| it.to_string());
    let others = Vec::from_iter(others.iter().map(|it| it.id.to_string()));
    if let Some(maker) = &linked_by {
        lines.push(format!(
            "It was not invited: it began as a link from the device {maker}, or as a copy of it."
        ));
    }
    if !others.is_empty() {
        lines.push(format!(
            "These devices act for the same user, and read all that this one does: {}. \
             If one is not yours: circlestore revoke --device ID",
            others.join(", ")
        ));
    }
    let findings = findings
        .iter()
        .map(|it| json!({ "error": it.name, "message": it.message }));
    let reply = json!({
        "current": is_current,
        "intact": is_intact,
        "findings": Vec::from_iter(findings),
        "linked_by": linked_by,
        "other_devices": others,
    });
    output.reply(reply, lines.join("\n"))
}

impl Finding {
    fn new(name: &str, message: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            message: message.into(),
        }
    }
}

fn explain(error: &Error, before: &Status, after: &Status) -> Finding {
    let message = match error.name() {
        "SyncTimeout" => format!(
            "A relay answers, but the device was not current after {} seconds. It went from position {} to {}, \
             and `circlestore sync` goes on from there.",
            PATIENCE.as_secs(),
            before.position,
            after.position
        ),
        _ => format!("The device cannot become current: {error}."),
    };
    Finding::new(error.name(), message)
}

fn hidden_audiences(status: &Status, names: &Names) -> Vec<Finding> {
    let findings = status.audiences.iter().filter_map(|(id, audience)| {
        let name = names.get(*id);
        match (&audience.error, audience.state) {
            // The sync has said so.
            (Some(error), _) if error == "UpdateNeeded" => None,
            (Some(error), _) => {
                let message = format!(
                    "The key of {name} is missing. Any member who has it sends it on syncing."
                );
                Some(Finding::new(error, message))
            }
            (None, AudienceState::Reloading) => {
                let message =
                    format!("The rows of {name} are hidden until they have all been loaded.");
                Some(Finding::new("Reloading", message))
            }
            (None, AudienceState::Ready) => None,
        }
    });
    findings.collect()
}

/// Items go out in order, so the oldest one that is pending explains the others.
fn waiting_items(device: &Device, status: &Status) -> Result<Option<Finding>> {
    let oldest = "SELECT id, kind, error FROM circlestore_outbox WHERE state = 'pending' ORDER BY seq LIMIT 1";
    let rows = device.query(oldest, &[])?.rows;
    Ok(rows.first().map(|row| {
        let [id, kind] = [0, 1].map(|column| row[column].as_text().unwrap_or_default());
        let reason = row[2].as_text().map(|error| format!(" It waits because of {error}: {}.", advice(error)));
        let message = format!(
            "The outbox holds {} without an outcome. The oldest that no relay has saved is the {kind} {id}.{}",
            counted(status.pending, "item"),
            reason.unwrap_or_default()
        );
        Finding::new("Pending", message)
    }))
}
