//! `sign-in`: the service that hands staff their codes after an OpenID Connect login, and the commands that use it.

mod desk;
mod new_device;
mod provider;
mod service;

use std::path::{Path, PathBuf};

use circlestore::{Code, Device, sign_in::ApprovalCode};
use serde::Deserialize;
use serde_json::json;

use self::desk::Desk;
use crate::{
    CommandFailure, Output, Result,
    directory::InDoubt,
    folder::FolderArguments,
    input,
    membership::{save_code, sync_what_it_can},
    output::counted,
};

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct SignInArguments {
    #[command(flatten)]
    service: service::ServiceArguments,
    #[command(subcommand)]
    command: Option<SignInCommand>,
}

#[derive(clap::Subcommand)]
enum SignInCommand {
    /// In the service's folder: keep these invites until their people sign in
    Hold {
        /// What `directory apply` or `invite --external-id` has printed with --json; `-` reads it from stdin
        file: PathBuf,
    },
    /// On a new device: print the nonce to log in with
    Nonce,
    /// On a new device: join with the ID token of that login, which is read from stdin
    Join {
        /// The sign-in service's URL
        service: String,
        /// You have lost your devices, and an admin is to approve this one
        #[arg(long)]
        lost: bool,
    },
    /// Let in a new device of yours that has signed in
    Approve {
        /// The sign-in service's URL
        service: String,
        /// What the new device shows. That device will read all that you can
        code: String,
        /// As an admin, approve for this user, who has lost her devices, as `invite --replace` does
        #[arg(long, value_name = "USER")]
        replace: Option<String>,
    },
}

impl SignInArguments {
    pub fn is_the_service(&self) -> bool {
        self.command.is_none()
    }
}

pub fn run(folder: &FolderArguments, arguments: SignInArguments, output: Output) -> Result<()> {
    match arguments.command {
        None => service::run(folder, arguments.service, output),
        Some(SignInCommand::Hold { file }) => hold(folder.open()?, &file, output),
        Some(SignInCommand::Nonce) => new_device::nonce(folder, output),
        Some(SignInCommand::Join { service, lost }) => {
            new_device::join(folder, &service, lost, output)
        }
        Some(SignInCommand::Approve {
            service,
            code,
            replace,
        }) => approve(&folder.open()?, &service, &code.parse()?, replace, output),
    }
}

/// What a command has printed with `--json`. The CSV of `directory apply` will not do, since it lacks `in_doubt`.
#[derive(Deserialize)]
#[serde(untagged)]
enum Printed {
    Directory {
        invited: Vec<PrintedCode>,
        in_doubt: Option<InDoubt>,
    },
    Invite(PrintedCode),
}

#[derive(Deserialize)]
struct PrintedCode {
    code: String,
}

fn hold(device: Device, file: &Path, output: Output) -> Result<()> {
    let text = match file.as_os_str() == "-" {
        true => input::stdin()?,
        false => input::file(file)?,
    };
    let (codes, in_doubt) = match serde_json::from_str(&text) {
        Ok(Printed::Directory { invited, in_doubt }) => (invited, in_doubt),
        Ok(Printed::Invite(code)) => (vec![code], None),
        Err(_) => {
            let problem = "give what `directory apply --json` or `invite --external-id ID --json` has printed on success";
            return Err(CommandFailure::Usage(problem.into()));
        }
    };
    let codes = (codes.iter()).map(|it| it.code.parse().map_err(circlestore::Error::from));
    let codes = codes.collect::<Result<Vec<Code>, _>>()?;
    sync_what_it_can(&device)?;
    let desk = Desk::open(device)?;
    in_doubt.map_or(Ok(()), |it| desk.withhold(&it))?;
    let held = desk.hold(&codes)?;
    let (skipped, lacking, withheld) = (
        codes.len() - held,
        desk.lacking_invites()?,
        desk.withheld()?,
    );
    let remarks = [
        (
            skipped,
            "that had ended, or were for an admin or without a staff id, were skipped.",
        ),
        (
            withheld,
            "are withheld, since the staff file lacks their ids or has other names for them.",
        ),
        (
            lacking,
            "of the invited people have no code here. They get new ones from `directory apply` once theirs have \
                   expired, or at once after `revoke USER...` and with --force.",
        ),
    ];
    let mut text = format!("Holding {}.", counted(held, "invite"));
    for (count, remark) in remarks.into_iter().filter(|(count, _)| *count > 0) {
        text += &format!("\n{count} {remark}");
    }
    output.reply(
        json!({ "held": held, "skipped": skipped, "lacking": lacking, "withheld": withheld }),
        text,
    )
}

fn approve(
    device: &Device,
    service: &str,
    code: &ApprovalCode,
    replace: Option<String>,
    output: Output,
) -> Result<()> {
    // Syncing first leaves nothing in the outbox when no relay answers.
    sync_what_it_can(device)?;
    let replaces = replace.map(|it| device.find_former_user(&it)).transpose()?;
    let id = device.approve_sign_in(service, code, replaces)?;
    save_code(device, id)?;
    let rest = match replaces {
        Some(_) => {
            " That revokes her old devices, and the managers of her circles must then confirm her."
        }
        None => "",
    };
    output.reply(
        json!({ "id": id.to_string() }),
        format_args!("Approved. The new device can join within an hour.{rest}"),
    )
}

impl From<circlestore::sign_in::SignInRefusal> for CommandFailure {
    fn from(refusal: circlestore::sign_in::SignInRefusal) -> Self {
        circlestore::Error::SignIn(refusal.into()).into()
    }
}
