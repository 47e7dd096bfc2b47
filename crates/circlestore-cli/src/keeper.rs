//! `keeper`: an always-on device that publishes the store's checkpoints.

use circlestore::Device;

use crate::{CommandFailure, Output, Result, folder::FolderArguments, follow, progress};

#[derive(clap::Subcommand)]
pub enum KeeperCommand {
    /// Let a user's devices be keepers; an admin's may be already
    Trust {
        /// By id or name; best a user made for the purpose, who is in no circle
        user: String,
    },
    /// Stop a user's devices from being keepers
    Distrust {
        /// By id or name
        user: String,
    },
}

pub fn run(folder: &FolderArguments, command: Option<KeeperCommand>, output: Output) -> Result<()> {
    let (name, trusted) = match command {
        None => return keep(folder, output),
        Some(KeeperCommand::Trust { user }) => (user, true),
        Some(KeeperCommand::Distrust { user }) => (user, false),
    };
    let device = folder.open()?;
    let id = device.trust_keeper(device.find_user(&name)?, trusted)?;
    output.queued(
        id,
        format_args!(
            "{} {name} as a keeper",
            if trusted { "trust" } else { "stop trusting" }
        ),
    )
}

fn keep(folder: &FolderArguments, output: Output) -> Result<()> {
    let device = folder.open()?;
    if !device.may_keep()? {
        // The trust may be newer than this device's roster.
        progress::sync(&device, None)?;
        device
            .may_keep()?
            .then_some(())
            .ok_or(CommandFailure::NotAKeeper)?;
    }
    if device.keeps_alone()? {
        output.hint(
            "warning: the store has no second keeper, so most devices take this one's word for its rows, \
             and relays trim only what another admin, if there is one, has synced and vouched for; \
             name another with `circlestore keeper trust`",
        );
    }
    let mut options = folder.options()?;
    options.checkpoints.keeper = true;
    follow::run(
        &Device::open(&folder.path, options)?,
        None,
        follow::Detail::Checkpoints,
        output,
    )
}
