//! The store's keeper: a real device in no circle, which shard 0 runs beside the fleet and does not
//! count in it.

use std::{path::Path, sync::mpsc, time::Duration};

use anyhow::{Context, Result};
use circlestore::{Audience, Code, Device, Event, Following, Options};

/// Far longer than a replay and a full checkpoint take. It turns a hang into an error.
const PATIENCE: Duration = Duration::from_secs(3600);

/// It publishes until this is dropped.
pub struct Keeper {
    device: Device,
    _following: Following,
}

impl Keeper {
    /// Joins, replays the store, and returns once a full checkpoint is in the log. It publishes none
    /// at first if the store has one already.
    pub fn start(
        folder: &Path,
        code: &Code,
        mut options: Options,
        has_checkpoint: bool,
    ) -> Result<Self> {
        options.checkpoints.keeper = true;
        options.checkpoints.first_weight = 1;
        let device = Device::prepare_join(&folder.join("keeper"), code, options)?;
        let (tell, published) = mpsc::channel();
        let _subscription = device.subscribe(move |event| {
            if let Event::Published {
                audience: Audience::Store,
                ..
            } = event
            {
                let _ = tell.send(());
            }
        });
        device
            .sync(Some(PATIENCE))
            .context("the keeper cannot join")?;
        let _following = device.follow();
        if !has_checkpoint {
            (published.recv_timeout(PATIENCE)).context("the keeper publishes nothing")?;
        }
        Ok(Self { device, _following })
    }

    pub fn catch_up(&self) -> Result<()> {
        Ok(self.device.sync(Some(PATIENCE))?)
    }
}
