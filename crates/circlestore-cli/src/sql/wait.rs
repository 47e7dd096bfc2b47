//! `sql --wait`: staying on until the write is saved or decided.

use std::time::Duration;

use circlestore::{Device, Error, ItemState, Milestone, WriteId};

use crate::{CommandFailure, Result, arguments::seconds};

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Wait {
    /// Sync until the write has come this far, and fail if it loses or is rejected by then
    #[arg(long, value_name = "UNTIL")]
    wait: Option<Until>,
    /// With --wait: give up after this long. The write stays in the outbox
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "30", requires = "wait")]
    timeout: Duration,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Until {
    /// It is durable on the relays
    Saved,
    /// It has applied
    Verdict,
}

impl Wait {
    /// The state that the write has reached.
    pub fn for_write(&self, device: &Device, id: WriteId) -> Result<ItemState> {
        let milestone = match self.wait {
            None => return Ok(ItemState::Pending),
            Some(Until::Saved) => Milestone::Saved,
            Some(Until::Verdict) => Milestone::Verdict,
        };
        // If another process is syncing the folder, this only stands by to take over.
        let _following = device.follow();
        let item = match device.wait_for(id, milestone, Some(self.timeout)) {
            // It is reported below, with its id and state.
            Err(Error::DeviceCopied(_)) => device.wait_for(id, Milestone::Verdict, None)?,
            item => item?,
        };
        item.error.map_or(Ok(item.state), |name| {
            Err(CommandFailure::Unapplied {
                id,
                state: item.state,
                name,
            })
        })
    }
}
