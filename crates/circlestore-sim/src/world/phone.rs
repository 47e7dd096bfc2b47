//! One device, with the disk under it and the app around it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use circlestore::{CheckpointRules, Device, DeviceId, Event, Subscription, SyncStatus, Syncer};
use circlestore_protocol::{Audience, AudienceKey, Epoch, Identity};
use parking_lot::Mutex;

use super::{
    disk::{Disk, Image},
    entropy::Dice,
};
use crate::{actions::screens::Screen, violation::Checked};

/// What a crash wipes.
pub struct App {
    pub device: Device,
    pub syncer: Syncer,
    pub events: Arc<Mutex<Vec<Event>>>,
    pub screens: Vec<Screen>,
    /// Where the log ended when this process began the latest connection whose greeting it has finished.
    pub greeted_at: u64,
    /// Whether its present connection has said which keys to keep.
    pub has_heard_of_keys: bool,
    _subscription: Subscription,
}

impl App {
    pub fn start(device: Device) -> Checked<Self> {
        let events = Arc::<Mutex<Vec<Event>>>::default();
        let heard = events.clone();
        let _subscription = device.subscribe(move |event| heard.lock().push(event.clone()));
        Ok(Self {
            syncer: Syncer::new(&device)?,
            device,
            events,
            screens: Vec::new(),
            greeted_at: 0,
            has_heard_of_keys: false,
            _subscription,
        })
    }
}

pub struct Phone {
    pub app: App,
    pub disk: Disk,
    pub dice: Arc<Dice>,
    pub backup: Option<Image>,
    /// The disks that restores have replaced, each with the id that it had.
    pub replaced: Vec<(DeviceId, Image)>,
    pub latency: u64,
    pub is_on_screen: bool,
    pub catch_up_every: Duration,
    /// How it stood when it last was not resting.
    pub last_awake: SyncStatus,
    pub rules: CheckpointRules,
    /// It makes no connection before this.
    pub dial_at: u64,
    /// A step in a staging copy takes time, so that other things happen between two of them.
    pub busy_until: u64,
    pub offline_until: u64,
    /// It was revoked, its code did not work, or its owner has gone for good.
    pub has_ended: bool,
    /// The names of the errors that syncing has given its app.
    pub errors: BTreeSet<&'static str>,
}

impl Phone {
    pub fn device(&self) -> &Device {
        &self.app.device
    }

    pub fn identity(&self) -> Identity {
        self.dice.identity(self.device().id())
    }

    pub fn standing(&self) -> SyncStatus {
        self.app.syncer.standing()
    }

    /// Whether its app can write.
    pub fn is_usable(&self) -> bool {
        !self.has_ended
            && self
                .device()
                .status()
                .is_ok_and(|status| status.position.0 > 0 && !status.revoked && !status.suspended)
    }

    /// Starts the app again on a disk with these files.
    pub fn boot(&mut self, image: Image) -> Checked {
        self.disk = Disk::holding(image);
        self.app = App::start(Device::open_in(self.disk.storage(), self.dice.clone())?)?;
        Ok(())
    }

    /// The keys that a thief would find in a copy of the disk.
    pub fn keys_on_disk(&self) -> Checked<Vec<(Audience, Epoch, AudienceKey)>> {
        let copy = Disk::holding(self.disk.image()).connect()?;
        let mut select = copy.prepare("SELECT audience, epoch, key FROM circlestore__keys")?;
        let rows = select.query_map([], |row| {
            Ok((
                row.get::<_, String>(0)?,
                row.get(1)?,
                row.get::<_, Vec<u8>>(2)?,
            ))
        })?;
        let rows = rows.collect::<Result<Vec<_>, _>>()?.into_iter();
        let key = |(audience, epoch, key): (String, u32, Vec<u8>)| {
            Some((
                audience.parse().ok()?,
                Epoch(epoch),
                AudienceKey::from_slice(&key)?,
            ))
        };
        Ok(rows.filter_map(key).collect())
    }
}
