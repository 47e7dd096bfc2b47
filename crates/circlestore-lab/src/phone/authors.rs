//! Who signs the rest of the agency's writes: the founder alone, or each user her own.
//!
//! A device checks one key's signatures faster than many keys', and a checkpoint has a record for
//! each author. So one key for everything makes a phone look better than it is.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use circlestore_protocol::{
    Audience, Composer, Identity, Keyring, Position, Stamp, StoreId, Submission, WriteId,
    limits::IN_FLIGHT_ENTRIES,
    message::{Mark, ToDevice, ToRelay},
};
use futures_util::future::try_join_all;
use rayon::prelude::*;

use super::{PATIENCE, plan::Plan};
use crate::{
    data::Occasion,
    fleet::{
        founder::Founder,
        sealing,
        site::{Site, restore_keys},
        socket::{Dialer, hello},
    },
};

/// So many writes race each other to the relay, each on a connection of its author's.
const AT_ONCE: usize = 512;

/// The latest entry of each light device that has written.
pub type Stamps = BTreeMap<u32, Stamp>;

pub struct Authors<'a> {
    plan: &'a Plan,
    dialer: &'a Dialer,
    stamps: Stamps,
    /// Copied from the founder when it is first needed.
    access: Option<Access>,
}

/// What the authors need in order to write: the rosters, and every audience's keys.
struct Access {
    site: Site,
    keyring: Keyring,
}

impl<'a> Authors<'a> {
    pub fn new(plan: &'a Plan, dialer: &'a Dialer, stamps: Stamps) -> Self {
        Self {
            plan,
            dialer,
            stamps,
            access: None,
        }
    }

    pub fn into_stamps(self) -> Stamps {
        self.stamps
    }

    /// Takes in the epochs that newly installed devices have opened or closed.
    pub async fn read_roster_changes(&mut self, founder: &mut Founder<'_>) -> Result<()> {
        self.access = None;
        founder.read_roster_changes().await?;
        founder.open_closed_circles().await
    }

    /// Has the writes saved, and returns them in the order of the log.
    pub async fn write(
        &mut self,
        founder: &mut Founder<'_>,
        occasions: &[Occasion],
    ) -> Result<Vec<Occasion>> {
        let plan = self.plan;
        if !plan.settings.phone.many_authors {
            founder
                .write_occasions(&plan.data, occasions.into())
                .await?;
            return Ok(occasions.into());
        }
        let access = match &mut self.access {
            Some(access) => access,
            missing => missing.insert(Access::copy(founder).await?),
        };
        let mut saved = BTreeMap::new();
        for race in occasions.chunks(AT_ONCE) {
            let mut by_device = BTreeMap::<u32, Vec<_>>::new();
            for &occasion in race {
                let device = plan.author_of(occasion);
                let enrolled = access.site.stamps[device as usize];
                let stamp = self.stamps.entry(device).or_insert(enrolled);
                *stamp = stamp.followed_by(WriteId(rand::random()));
                by_device
                    .entry(device)
                    .or_default()
                    .push((*stamp, occasion));
            }
            let (site, keyring) = (&access.site, &access.keyring);
            let signed = (by_device.par_iter())
                .map(|(device, writes)| sign(plan, site, keyring, *device, writes))
                .collect::<Result<Vec<_>>>()?;
            let from = (site.rosters.id(), founder.head().await?);
            let sessions = (signed.iter())
                .map(|(identity, submissions)| send(self.dialer, from, identity, submissions));
            let positions =
                tokio::time::timeout(PATIENCE.unwrap_or_default(), try_join_all(sessions));
            let positions = positions.await.context("the relay is silent")??.concat();
            saved.extend(std::iter::zip(positions, by_device.into_values().flatten()));
        }
        Ok(saved.into_values().map(|(_, occasion)| occasion).collect())
    }
}

impl Access {
    async fn copy(founder: &Founder<'_>) -> Result<Self> {
        let head = founder.start_at(founder.head().await?);
        let site = founder.site(head, head)?;
        let circles = site.directory.circles.iter().map(|it| (*it).into());
        let mut keyring = Keyring::default();
        for (audience, keys) in [Audience::Store].into_iter().chain(circles).zip(&site.keys) {
            restore_keys(&mut keyring, audience, keys);
        }
        Ok(Self { site, keyring })
    }
}

/// No write competes with another for a value in a circle, so no part needs a guard.
fn sign(
    plan: &Plan,
    site: &Site,
    keyring: &Keyring,
    device: u32,
    writes: &[(Stamp, Occasion)],
) -> Result<(Identity, Vec<Submission>)> {
    let (identity, schema) = (site.secret.device(device), &plan.data.schema);
    let composer = Composer {
        identity: &identity,
        rosters: &site.rosters,
        keyring,
    };
    let mut submissions = Vec::new();
    for &(stamp, occasion) in writes {
        let write = plan.data.write(occasion);
        let parts = write.parts(schema, &site.directory.circles);
        let parts = sealing::unsealed(schema, parts.iter().map(|(audience, it)| (audience, it)));
        submissions.push(composer.write(stamp, stamp.number, false, &parts)?);
    }
    Ok((identity, submissions))
}

/// One author's session, which starts at the log's head and ends with her last receipt.
async fn send(
    dialer: &Dialer,
    (store, head): (StoreId, Mark),
    identity: &Identity,
    submissions: &[Submission],
) -> Result<Vec<Position>> {
    let (mut socket, challenge) = dialer.dial(0, None).await?;
    let greeting = hello(store, identity, challenge, head, head, None);
    socket.send([greeting]).await?;
    while !matches!(socket.receive().await?, ToDevice::Welcome { .. }) {}
    let mut positions = Vec::new();
    for window in submissions.chunks(IN_FLIGHT_ENTRIES / 2) {
        let messages = window.iter().map(|submission| ToRelay::Submit {
            folded: None,
            attempt: 0,
            queued: false,
            submission: submission.clone(),
        });
        socket.send(messages).await?;
        let sent = positions.len() + window.len();
        while positions.len() < sent {
            match socket.receive().await? {
                ToDevice::Saved(receipt) => positions.push(receipt.position),
                ToDevice::Refused { refusal, .. } => {
                    bail!("the relay refused a write: {refusal:?}")
                }
                _ => {}
            }
        }
    }
    Ok(positions)
}
