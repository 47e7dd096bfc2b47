//! `circle`: each change is queued like a write, and needs no network.

use std::collections::BTreeMap;

use circlestore::{Allow, Audience, CircleId, Device, Error, Pass, WriteId};
use serde_json::json;

use crate::{
    Output, Result,
    membership::{find_users, sync_what_it_can},
    output::{counted, printable},
};

#[derive(clap::Subcommand)]
pub enum CircleCommand {
    /// Create a circle, which you manage and can write to at once
    Create {
        /// Its name, which only its members see
        name: String,
    },
    /// Add users, who then read the circle's whole history
    Add {
        #[command(flatten)]
        whom: MemberArguments,
        /// Let them add and remove members
        #[arg(long)]
        manager: bool,
        /// Let them read but not write; for members, take the right to write away
        #[arg(long, conflicts_with = "manager")]
        read_only: bool,
    },
    /// Remove users, whose devices then hide the circle's rows
    Remove {
        #[command(flatten)]
        whom: MemberArguments,
        /// Go ahead even if no member is left, and nobody can ever read the circle again
        #[arg(long)]
        destroy: bool,
    },
    /// Leave a circle, with all of your devices
    Leave {
        /// An id or a name
        circle: String,
        /// Go ahead even if you are its last member, and nobody can ever read it again
        #[arg(long)]
        destroy: bool,
    },
    /// Vouch for a user who is back by a replacement code or a paper key: in your circles, and as an admin in the store
    Confirm {
        /// An id or a name
        user: String,
        /// Fail unless her keys have this number, which she reads out to you
        #[arg(long, value_name = "NUMBER")]
        safety_number: Option<String>,
        /// Do without that number, although an admin or a thief could then be posing as her
        #[arg(long, conflicts_with = "safety_number")]
        unverified: bool,
    },
    /// Show the pass of an invited person whom you have added to circles, to give to her yourself
    Pass {
        /// An id or a name
        user: String,
    },
    /// Enter the circles that a manager put you in before you joined
    Enter {
        /// From that manager; `-` reads it from stdin
        pass: String,
    },
    /// Give a circle another name
    Rename {
        /// An id or a name
        circle: String,
        /// Its new name
        name: String,
    },
    /// Stop all writes to a circle; its members go on reading it
    Close {
        /// An id or a name
        circle: String,
    },
    /// Let a closed circle take writes again
    Reopen {
        /// An id or a name
        circle: String,
    },
    /// List your circles; an admin also sees the ids of all others
    List,
    /// List a circle's members, and those who are invited or wait to be confirmed
    Members {
        /// An id or a name
        circle: String,
    },
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// An id or a name
    circle: String,
    /// Ids or names
    #[arg(value_name = "USER", required = true)]
    users: Vec<String>,
}

const LIST: &str = "
    SELECT id, name, iif(closed AND state = 'ready', 'closed', coalesce(state, 'outside')) AS state,
           (SELECT role FROM circlestore_members WHERE audience = id AND user = ?) AS role,
           (SELECT count(*) FROM circlestore_members WHERE audience = id) AS members
    FROM (SELECT id FROM circlestore_circles UNION SELECT audience FROM circlestore_members WHERE audience != 'store')
    LEFT JOIN circlestore_circles USING (id)
    ORDER BY name NULLS LAST, id";

pub fn run(device: &Device, command: CircleCommand, output: Output) -> Result<()> {
    match command {
        CircleCommand::Create { name } => {
            let id = device.create_circle(&name)?;
            output.reply(
                json!({ "id": id.to_string() }),
                format_args!("Created the circle {id}: {name}."),
            )
        }
        CircleCommand::Add {
            whom,
            manager,
            read_only,
        } => add(device, &whom, (manager, read_only), output),
        CircleCommand::Pass { user } => {
            let pass = device.pass_for(device.find_user(&user)?);
            output.reply(json!({ "pass": pass.to_string() }), pass)
        }
        CircleCommand::Enter { pass } => {
            let entered = enter(device, &read_pass(pass)?)?;
            let items = entered
                .iter()
                .map(|(circle, id)| json!({ "circle": circle.to_string(), "id": id.to_string() }));
            output.reply(
                json!({ "id": entered.last().map(|it| it.1.to_string()), "circles": items.collect::<Vec<_>>() }),
                format_args!("Queued: enter {}. It takes effect on sync.", counted(entered.len(), "circle")),
            )
        }
        CircleCommand::Remove {
            whom: MemberArguments { circle, users },
            destroy,
        } => {
            let id = device.remove_members_with(
                device.find_circle(&circle)?,
                &find_users(device, &users)?,
                Allow { destroy },
            )?;
            output.queued(
                id,
                format_args!("remove {} from {circle}", counted(users.len(), "member")),
            )
        }
        CircleCommand::Leave { circle, destroy } => {
            let id = device.leave_circle_with(device.find_circle(&circle)?, Allow { destroy })?;
            output.queued(id, format_args!("leave {circle}"))
        }
        CircleCommand::Confirm {
            user,
            safety_number,
            unverified,
        } => confirm(device, &user, safety_number.as_deref(), unverified, output),
        CircleCommand::Rename { circle, name } => output.queued(
            device.rename_circle(device.find_circle(&circle)?, &name)?,
            format_args!("rename {circle} to {name}"),
        ),
        CircleCommand::Close { circle } => output.queued(
            device.close_circle(device.find_circle(&circle)?)?,
            format_args!("close {circle}"),
        ),
        CircleCommand::Reopen { circle } => output.queued(
            device.reopen_circle(device.find_circle(&circle)?)?,
            format_args!("reopen {circle}"),
        ),
        CircleCommand::List => output.list(
            "circles",
            &device.query(LIST, &[device.user()?.to_string().into()])?,
        ),
        CircleCommand::Members { circle } => {
            let sql = "SELECT user, name, role, NULL AS waiting FROM circlestore_members WHERE audience = ?1
                         AND user NOT IN (SELECT user FROM circlestore_waiting WHERE circle = ?1)
                       UNION ALL SELECT user, name, role, reason FROM circlestore_waiting WHERE circle = ?1
                       ORDER BY name, user";
            output.list(
                "members",
                &device.query(sql, &[device.find_circle(&circle)?.to_string().into()])?,
            )
        }
    }
}

fn add(
    device: &Device,
    whom: &MemberArguments,
    (manager, read_only): (bool, bool),
    output: Output,
) -> Result<()> {
    warn_of_changed_keys(device, &whom.users, output)?;
    let (circle, users) = (
        device.find_circle(&whom.circle)?,
        find_users(device, &whom.users)?,
    );
    let (id, role) = match (read_only, manager) {
        (true, _) => (device.add_read_only(circle, &users)?, "read-only member"),
        (false, true) => (device.add_members(circle, &users, true)?, "manager"),
        (false, false) => (device.add_members(circle, &users, false)?, "member"),
    };
    let mut json = json!({ "id": id.to_string() });
    let mut text = format!(
        "Queued {id}: add {} to {}. It takes effect on sync.",
        counted(users.len(), role),
        whom.circle
    );
    for (user, name) in users.iter().zip(&whom.users) {
        let sql = "SELECT 1 FROM circlestore_codes WHERE kind = 'invite' AND user = ?";
        if !device
            .query(sql, &[user.to_string().into()])?
            .rows
            .is_empty()
        {
            let pass = device.pass_for(*user).to_string();
            text += &format!(
                "
{} has yet to join. Give her this pass yourself. She needs it unless the admin who invited her is in the circle:
{pass}",
                printable(name)
            );
            json["passes"][user.to_string()] = pass.into();
        }
    }
    output.reply(json, text)
}

/// Reads a pass from the command line, or for `-` from stdin.
pub fn read_pass(mut text: String) -> Result<Pass> {
    if text == "-" {
        text.clear();
        (std::io::stdin().read_line(&mut text))
            .map_err(crate::CommandFailure::system("read the pass from stdin"))?;
    }
    Ok(text.parse().map_err(Error::from)?)
}

/// Queues the entering. The manager may have synced only a moment ago, so this device may not have heard.
fn enter(device: &Device, pass: &Pass) -> Result<Vec<(CircleId, WriteId)>> {
    Ok(match device.enter_with(pass) {
        Err(Error::Rejected(_)) if sync_what_it_can(device).is_ok() => device.enter_with(pass)?,
        entered => entered?,
    })
}

/// An admin could be behind keys that came with a replacement code.
fn warn_of_changed_keys(device: &Device, names: &[String], output: Output) -> Result<()> {
    let sql = "SELECT safety_number FROM circlestore_users WHERE id = ?";
    for name in names {
        let found = device.query(sql, &[device.find_user(name)?.to_string().into()])?;
        if let Some(number) = found.rows.first().and_then(|row| row[0].as_text()) {
            output.hint(format_args!(
                "{} has come back with new keys. Before you sync, check that her safety number is {number}.",
                printable(name)
            ));
        }
    }
    Ok(())
}

fn confirm(
    device: &Device,
    name: &str,
    safety_number: Option<&str>,
    unverified: bool,
    output: Output,
) -> Result<()> {
    if safety_number.is_none() && !unverified {
        output.hint("Pass --safety-number NUMBER, or else --unverified.");
        return Err(Error::NoSafetyNumber.into());
    }
    let confirm = || match unverified {
        true => device.confirm_user_unverified(device.find_user(name)?),
        false => device.confirm_user(device.find_user(name)?, safety_number),
    };
    let confirmed = match confirm() {
        // She has usually joined a moment ago, and this device may not have heard.
        Err(
            Error::NothingToConfirm(_)
            | Error::UnknownUser(_)
            | Error::WrongSafetyNumber
            | Error::Rejected(_),
        ) if sync_what_it_can(device).is_ok() => confirm()?,
        confirmed => confirmed?,
    };
    let names = Names::of(device)?;
    let circles: Vec<_> = confirmed.iter().map(|it| names.get(it.audience)).collect();
    let items: Vec<_> = confirmed
        .iter()
        .map(|it| json!({ "circle": it.audience.to_string(), "id": it.id.to_string() }))
        .collect();
    let last = confirmed.last().map(|it| it.id.to_string());
    output.reply(
        json!({ "id": last, "circles": items }),
        format_args!(
            "Queued: take {} back into {}. It takes effect on sync.",
            printable(name),
            circles.join(", ")
        ),
    )
}

/// What to call the audiences that a device is in.
#[derive(Default)]
pub struct Names(BTreeMap<String, String>);

impl Names {
    pub fn of(device: &Device) -> Result<Self> {
        let mut names = Self::default();
        names.learn(device).map(|()| names)
    }

    /// Adds the circles that the device is in now. Those that it has lost keep their names.
    pub fn learn(&mut self, device: &Device) -> Result<()> {
        let circles = device
            .query("SELECT id, name FROM circlestore_circles", &[])?
            .rows;
        let named = circles
            .iter()
            .filter_map(|row| Some((row[0].as_text()?.into(), printable(row[1].as_text()?))));
        self.0.extend(named);
        Ok(())
    }

    /// Fit to print: the name, or else the id.
    pub fn get(&self, audience: Audience) -> String {
        let id = audience.to_string();
        self.0.get(&id).cloned().unwrap_or(id)
    }
}
