//! `admin`, `consent` and `creators`: what admins decide about the store itself. Each change is
//! queued like a write.

use circlestore::{Device, Error, Position};

use crate::{Output, Result, circle::Names, output::printable};

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Make a user an admin
    Add {
        /// An id or a name
        user: String,
    },
    /// Stand an admin down; she stays a user
    Remove {
        /// An id or a name
        user: String,
    },
}

#[derive(clap::Subcommand)]
pub enum ConsentCommand {
    /// Require a second admin's consent for changing who the admins are, and for large revocations
    Require {
        /// How many users an admin may revoke before she next needs consent
        #[arg(long, value_name = "USERS")]
        above: u32,
    },
    /// Stop requiring it, which itself needs consent; a store's only admin can do so before she appoints a second
    Off,
    /// List the proposals that wait for a second admin
    List,
    /// Make the change that another admin has proposed
    Give {
        /// From `consent list`
        proposal: u64,
    },
    /// Take back a proposal of yours
    Retract {
        /// From `consent list`
        proposal: u64,
    },
}

#[derive(clap::Subcommand)]
pub enum CreatorsCommand {
    /// Let only admins, and the users whom they add, create circles, as in a new store
    Limit,
    /// Let everyone create circles, and so add anyone to a circle of their own
    Everyone,
    /// Let a user create circles while the limit holds
    Add {
        /// An id or a name
        user: String,
    },
    /// Take that right away; her circles stay
    Remove {
        /// An id or a name
        user: String,
    },
}

pub fn admin(device: &Device, command: AdminCommand, output: Output) -> Result<()> {
    let (user, admin, what) = match &command {
        AdminCommand::Add { user } => (user, true, "appoint"),
        AdminCommand::Remove { user } => (user, false, "stand down"),
    };
    let id = device.set_admin(device.find_user(user)?, admin)?;
    output.queued(id, format_args!("{what} {} as an admin", printable(user)))?;
    if admin {
        output.hint("Of two admins, neither can replace the other if she loses her devices. Keep three, or have each print a paper key before she is appointed.");
    }
    Ok(())
}

pub fn consent(device: &Device, command: ConsentCommand, output: Output) -> Result<()> {
    match command {
        ConsentCommand::Require { above } => {
            output.queued(
                device.require_consent(Some(above))?,
                "require a second admin's consent",
            )?;
            output.hint(
                "Of two admins, neither can remove the other alone. Keep three, or have each print a paper key.",
            );
            Ok(())
        }
        ConsentCommand::Off => {
            output.queued(device.require_consent(None)?, "stop requiring consent")
        }
        ConsentCommand::List => {
            let sql = "SELECT proposal.id, proposer, name, kind, content
                       FROM circlestore_proposals AS proposal LEFT JOIN circlestore_users AS user ON user.id = proposer
                       ORDER BY proposal.id";
            output.list("proposals", &device.query(sql, &[])?)
        }
        ConsentCommand::Give { proposal } => {
            let id = device.consent_to(Position(proposal))?;
            output.queued(id, format_args!("consent to the proposal {proposal}"))?;
            let names = Names::of(device)?;
            for circle in device.circles_emptied_by(id)? {
                let name = names.get(circle.into());
                output.text(format_args!(
                    "It empties the circle {name}, which nobody can then read again unless this is taken back within the relay's retention."
                ))?;
            }
            Ok(())
        }
        ConsentCommand::Retract { proposal } => output.queued(
            device.retract_proposal(Position(proposal))?,
            format_args!("retract the proposal {proposal}"),
        ),
    }
}

pub fn reinstate(device: &Device, proposal: u64, output: Output) -> Result<()> {
    let sql = "SELECT 1 FROM circlestore_proposals
               WHERE id = ? AND (content -> 'suspended' NOT NULL OR kind IN ('revoked', 'removed'))";
    if device
        .query(sql, &[proposal.cast_signed().into()])?
        .rows
        .is_empty()
    {
        return Err(Error::UnknownProposal(Position(proposal)).into());
    }
    output.queued(
        device.retract_proposal(Position(proposal))?,
        format_args!("reinstate those whom the change {proposal} has shut out"),
    )
}

pub fn creators(device: &Device, command: CreatorsCommand, output: Output) -> Result<()> {
    let allow = |user: &str, allowed| device.set_circle_creator(device.find_user(user)?, allowed);
    match command {
        CreatorsCommand::Limit => output.queued(
            device.limit_circle_creators(true)?,
            "limit who creates circles",
        ),
        CreatorsCommand::Everyone => output.queued(
            device.limit_circle_creators(false)?,
            "let everyone create circles",
        ),
        CreatorsCommand::Add { user } => output.queued(
            allow(&user, true)?,
            format_args!("let {} create circles", printable(&user)),
        ),
        CreatorsCommand::Remove { user } => output.queued(
            allow(&user, false)?,
            format_args!("stop {} from creating circles", printable(&user)),
        ),
    }
}

pub fn reload(device: &Device, output: Output) -> Result<()> {
    device.reload()?;
    let text = "This device reads the log again at its next sync.";
    output.reply(serde_json::json!({}), text)
}

pub fn upgrade(device: &Device, output: Output) -> Result<()> {
    let (is_due, format) = (
        device.upgrade_store()?,
        circlestore_protocol::StoreFormat::NEWEST,
    );
    let text = match is_due {
        true => format!("The store will have format {format} once this device syncs."),
        false => format!("The store has format {format} already."),
    };
    output.reply(
        serde_json::json!({ "format": format.0, "done": !is_due }),
        text,
    )
}
