//! Putting the founder aside, so that a later run can write to a copy of its store.

use std::collections::BTreeSet;

use anyhow::Result;
use circlestore_protocol::{
    Audience, Identity, Intent, Keyring, Rosters, Stamp, Submission,
    message::{PositionedEntry, ToDevice},
};
use serde::{Deserialize, Serialize};

use super::{Founder, pipeline::Pipeline};
use crate::fleet::{
    population::Population,
    site::{Site, restore_keys},
    socket::{Dialer, hello},
};

/// A founder that has been put aside, with all its keys.
#[derive(Serialize, Deserialize)]
pub struct SavedFounder {
    seed: [u8; 32],
    last: Stamp,
    site: Site,
}

impl<'a> Founder<'a> {
    pub async fn save(&mut self) -> Result<SavedFounder> {
        self.read_roster_changes().await?;
        self.save_unread().await
    }

    /// The same, for a founder that has made every entry itself.
    pub async fn save_unread(&self) -> Result<SavedFounder> {
        let head = self.start_at(self.head().await?);
        Ok(SavedFounder {
            seed: *self.identity.seed(),
            last: self.last,
            site: self.site(head, head)?,
        })
    }

    /// Devices that have joined by themselves need wraps too when their user is added to a circle.
    /// They also open new epochs in her circles.
    pub async fn read_roster_changes(&mut self) -> Result<()> {
        let (store, from) = (self.rosters.id(), self.read);
        let (changes, wraps, head) = (self.pipeline)
            .persist(async |mut socket, challenge| {
                let greeting = hello(store, &self.identity, challenge, from, from, None);
                socket.send([greeting]).await?;
                let (mut changes, mut all_wraps) = (Vec::new(), Vec::new());
                loop {
                    match self.pipeline.receive(&mut socket).await? {
                        ToDevice::Rosters { entries, wraps, .. } => {
                            changes.extend(entries);
                            all_wraps.extend(wraps);
                        }
                        ToDevice::Welcome { head, .. } => return Ok((changes, all_wraps, head)),
                        _ => {}
                    }
                }
            })
            .await?;
        self.read = head;
        let without_wraps = |PositionedEntry { position, entry }| {
            let wraps = Vec::new();
            (position, Submission { entry, wraps })
        };
        self.apply(changes.into_iter().map(without_wraps).collect())?;
        for wrap in &wraps {
            self.keyring.accept(&self.identity, &self.rosters, wrap);
        }
        Ok(())
    }

    /// Opens the epochs that a join has closed, as each circle's next writer would.
    pub async fn open_closed_circles(&mut self) -> Result<()> {
        let circles = self.directory.circles.iter().map(|it| (*it).into());
        self.open_closed(circles.collect()).await
    }

    pub(super) async fn open_closed(&mut self, audiences: Vec<Audience>) -> Result<()> {
        let is_closed = |it: &Audience| self.rosters.open_epoch(*it, Rosters::NOW).is_none();
        let closed = audiences.into_iter().filter(is_closed);
        let openings = closed.map(|audience| Intent::Open {
            audience,
            void: Vec::new(),
        });
        self.change(openings.collect()).await?;
        self.read = self.head().await?;
        Ok(())
    }

    pub fn resume(
        population: &'a Population,
        dialer: &'a Dialer,
        SavedFounder { seed, last, site }: &SavedFounder,
    ) -> Result<Self> {
        let circles = site.directory.circles.iter().map(|it| (*it).into());
        let mut keyring = Keyring::default();
        for (audience, keys) in [Audience::Store].into_iter().chain(circles).zip(&site.keys) {
            restore_keys(&mut keyring, audience, keys);
        }
        let pipeline = Pipeline::new(dialer, site.rosters.id());
        pipeline.heard_of(site.head.mark);
        Ok(Self {
            population,
            pipeline,
            secret: site.secret,
            identity: Identity::from_seed(*seed),
            last: *last,
            rosters: site.rosters.clone(),
            keyring,
            directory: site.directory.clone(),
            stamps: site.stamps.clone(),
            read: site.head.mark,
            length: site.head.length,
            model: None,
            lost_in_model: BTreeSet::new(),
        })
    }
}
