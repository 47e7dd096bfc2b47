//! `sync`, and its account of what changed. The account compares the device before and after, since
//! another process may be the one that does the work and hears the events.

use std::time::Duration;

use circlestore::{Audience, Device, DeviceId, ResultSet, Status, Value};
use console::style;
use serde_json::json;

use crate::{
    Output, Result,
    advice::advice,
    circle::Names,
    output::{counted, objects, printable},
    progress,
};

/// Beyond this many failed items, a person is sent to `outbox`.
const LISTED: usize = 10;

struct Account {
    before: Status,
    after: Status,
    names: Names,
    lost: ResultSet,
    rejected: ResultSet,
    unknown: ResultSet,
    /// How many of the rejected writes a relay has saved as hand-overs.
    handed_over: Value,
    /// The circles whose last members this device's revocations took.
    emptied: Vec<Audience>,
    /// The devices and codes that its revocations have only suspended.
    suspended: Vec<String>,
    /// The paper keys that outlast the devices which those revocations ended.
    spared: ResultSet,
    /// What to say of the users whom those devices have let in.
    invited: Option<String>,
    /// The same for the rights that they have given.
    granted: Option<String>,
    new_conflicts: usize,
    new_devices: Vec<String>,
    /// The device's ids before and after, if it turned out to be a copy.
    copied: Option<(DeviceId, DeviceId)>,
}

pub fn run(device: &Device, timeout: Option<Duration>, output: Output) -> Result<()> {
    let account = Account::of_sync(device, timeout)?;
    output.reply(account.to_json(), account.lines().join("\n"))?;
    (crate::restart::waiting(device)?.iter().take(LISTED)).for_each(|it| output.hint(&it.text));
    let waiting = "SELECT DISTINCT waiting.name FROM circlestore_waiting AS waiting
                   JOIN circlestore_audiences ON id = circle WHERE reason = 'keys-changed'";
    for row in device.query(waiting, &[])?.rows.iter().take(LISTED) {
        output.hint(format_args!("{} has new keys, and is waiting until an admin or a circle's manager runs `circlestore circle confirm`.", printable(row[0].as_text().unwrap_or_default())));
    }
    let handovers = "SELECT count(*) FROM circlestore_handovers";
    if let Ok(Value::Integer(count @ 1..)) = device.query(handovers, &[]).map(single) {
        let count = counted(count as usize, "hand-over");
        output.hint(format_args!(
            "{count} to accept or dismiss; `circlestore handover list` has the content."
        ));
    }
    Ok(())
}

impl Account {
    fn of_sync(device: &Device, timeout: Option<Duration>) -> Result<Self> {
        let undecided =
            "SELECT min(seq) FROM circlestore_outbox WHERE state IN ('pending', 'saved')";
        let first = single(device.query(undecided, &[])?);
        let (before, mut names) = (device.status()?, Names::of(device)?);
        let known = device.devices().unwrap_or_default();
        let original = device.id();
        progress::sync(device, timeout)?;
        let after = device.status()?;
        let added = device
            .devices()?
            .into_iter()
            .filter(|it| it.id != device.id() && !known.contains(it));
        names.learn(device)?;

        let ended = "SELECT id, kind, error FROM circlestore_outbox WHERE seq >= ? AND state = ?";
        let handed_over =
            "SELECT count(*) FROM circlestore_outbox WHERE seq >= ? AND handover = 'saved'";
        let conflicts = "SELECT count(*) FROM circlestore_conflicts
                         WHERE audience IN (SELECT id FROM circlestore_audiences) AND position > ?";
        let new_conflicts = single(device.query(conflicts, &[(before.position.0 as i64).into()])?);
        let emptied = "SELECT value FROM circlestore_outbox, json_each(content, '$.empties')
                       WHERE seq >= ? AND kind = 'revoke' AND state = 'applied'";
        let emptied = device.query(emptied, std::slice::from_ref(&first))?.rows;
        let spared = "SELECT value FROM circlestore_outbox, json_each(content, '$.spared')
                      WHERE seq >= ? AND kind = 'revoke' AND value IN (SELECT id FROM circlestore_codes)";
        let suspended = "SELECT value FROM circlestore_outbox, json_each(content, '$.suspended')
                         WHERE seq >= ? AND kind = 'revoke'";
        let suspended = device.query(suspended, std::slice::from_ref(&first))?.rows;
        let invited = "SELECT value FROM circlestore_outbox, json_each(content, '$.invited')
                       WHERE seq >= ? AND kind = 'revoke' AND state = 'applied'";
        let invited = device.query(invited, std::slice::from_ref(&first))?.rows;
        let invited = (invited.iter()).filter_map(|row| row[0].as_text()?.parse().ok());
        Ok(Self {
            granted: crate::membership::granted_rights(device, &first)?,
            invited: crate::membership::invited_users(device, &Vec::from_iter(invited))?,
            suspended: (suspended
                .iter()
                .filter_map(|row| Some(row[0].as_text()?.to_owned())))
            .collect(),
            spared: device.query(spared, std::slice::from_ref(&first))?,
            emptied: emptied
                .iter()
                .filter_map(|row| row[0].as_text()?.parse().ok())
                .collect(),
            handed_over: single(device.query(handed_over, std::slice::from_ref(&first))?),
            lost: device.query(ended, &[first.clone(), "lost".into()])?,
            unknown: device.query(ended, &[first.clone(), "unknown".into()])?,
            rejected: device.query(ended, &[first, "rejected".into()])?,
            new_conflicts: if let Value::Integer(count) = new_conflicts {
                count as usize
            } else {
                0
            },
            new_devices: added.map(|it| it.id.to_string()).collect(),
            copied: Some((original, device.id())).filter(|(original, now)| original != now),
            before,
            after,
            names,
        })
    }

    fn to_json(&self) -> serde_json::Value {
        let ids = |audiences: Vec<Audience>| {
            audiences
                .iter()
                .map(ToString::to_string)
                .collect::<Vec<_>>()
        };
        json!({
            "position": self.after.position.0,
            "pending": self.after.pending,
            "lost": objects(&self.lost),
            "rejected": objects(&self.rejected),
            "unknown": objects(&self.unknown),
            "conflicts": self.new_conflicts,
            "joined": ids(only_in(&self.after, &self.before)),
            "hidden": ids(only_in(&self.before, &self.after)),
            "new_devices": self.new_devices,
            "emptied": ids(self.emptied.clone()),
            "suspended": self.suspended,
            "copied": self.copied.map(|(original, device)| json!({ "original": original.to_string(), "device": device.to_string() })),
            "revoked": self.after.revoked,
        })
    }

    fn lines(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(
            self.copied
                .map(|(original, device)| copied(original, device)),
        );
        for (state, items) in [
            ("Lost:", &self.lost.rows),
            ("Rejected:", &self.rejected.rows),
            ("Unknown:", &self.unknown.rows),
        ] {
            for item in items.iter().take(LISTED) {
                let [id, kind, error] =
                    [0, 1, 2].map(|column| item[column].as_text().unwrap_or_default());
                lines.push(format!(
                    "{} {kind} {id}, {error}: {}.",
                    style(state).red().bold(),
                    advice(error)
                ));
            }
            if items.len() > LISTED {
                lines.push(format!(
                    "{state} {} more; `circlestore outbox` has them all.",
                    items.len() - LISTED
                ));
            }
        }
        if let Value::Integer(count @ 1..) = self.handed_over {
            let (word, writes) = (
                style("Handed over:").green().bold(),
                counted(count as usize, "write"),
            );
            lines.push(format!(
                "{word} {writes}, for a manager or an admin to accept."
            ));
        }
        if self.new_conflicts > 0 {
            let rows = counted(self.new_conflicts, "row");
            lines.push(format!(
                "{rows} lost or set aside; `circlestore conflicts` has the content."
            ));
        }
        for circle in &self.emptied {
            let (word, name) = (style("Emptied:").red().bold(), self.names.get(*circle));
            lines.push(format!(
                "{word} {name}. A revocation took its last member, and nobody can read it again."
            ));
        }
        if !self.suspended.is_empty() {
            lines.push(format!(
                "{} {}, shut out but not erased. `circlestore consent list` has the proposal. `reinstate ID` undoes it, and \
                 `consent give ID` makes it final: that is for another admin, if the store requires consent.",
                style("Suspended:").yellow().bold(),
                counted(self.suspended.len(), "device")
            ));
        }
        for key in self.spared.rows.iter().filter_map(|row| row[0].as_text()) {
            lines.push(format!(
                "{} the paper key {key}, which a revoked device made. It opens what that device could read. If its user does not have it: circlestore revoke --device {key}",
                style("Kept:").yellow().bold()
            ));
        }
        lines.extend(self.invited.clone());
        lines.extend(self.granted.clone());
        for audience in only_in(&self.after, &self.before) {
            lines.push(format!(
                "{} {}.",
                style("Joined:").green().bold(),
                self.names.get(audience)
            ));
        }
        lines.extend(
            only_in(&self.before, &self.after)
                .into_iter()
                .map(|lost| hidden(&self.names, lost)),
        );
        lines.push(self.conclusion());
        lines
    }

    fn conclusion(&self) -> String {
        let failed = self.lost.rows.len() + self.rejected.rows.len() + self.unknown.rows.len();
        match (
            self.after.position,
            self.before.pending.saturating_sub(failed),
        ) {
            _ if self.after.revoked => "This device has been revoked, and holds no rows.".into(),
            (position, 0) => format!("Current at position {position}."),
            (position, applied) => {
                format!("Current at position {position}; {applied} of yours applied.")
            }
        }
    }
}

pub fn hidden(names: &Names, audience: Audience) -> String {
    let (word, name) = (style("Hidden:").yellow().bold(), names.get(audience));
    format!("{word} {name}. This device has lost access; nothing was deleted for others.")
}

pub fn copied(original: DeviceId, device: DeviceId) -> String {
    format!(
        "{} this folder was a copy of the device {original}, and is now the device {device}. \
         If no other copy is in use, run `circlestore revoke --device {original}`.",
        style("New device:").yellow().bold()
    )
}

fn only_in(these: &Status, not_those: &Status) -> Vec<Audience> {
    these
        .audiences
        .keys()
        .copied()
        .filter(|audience| !not_those.audiences.contains_key(audience))
        .collect()
}

fn single(result: ResultSet) -> Value {
    result.rows.into_iter().flatten().next().unwrap_or_default()
}
