//! Enrolling the fleet with real invites, links and joins, many at a time.
//!
//! A real device reads the whole roster before it joins. Here every entry of a phase is built
//! against the founder's copy, which then takes them in at the positions that the relay gave them.

use anyhow::{Context, Result, ensure};
use circlestore_protocol::{
    Audience, Change, Code, CodeKind, Composer, Identity, Intent, Setting, Stamp, Submission,
    UserId,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use super::{BATCH, Founder, advance, new_id};
use crate::fleet::population::ADMIN;

const JOINS_AT_ONCE: usize = 256;
/// Each of these sessions is sent the links that the others make meanwhile.
const LINKS_AT_ONCE: usize = 64;
/// The codes are used within minutes, and the machines' clocks need not agree.
const NEVER: u64 = u64::MAX;

impl Founder<'_> {
    /// Enrols every user, with all their light devices.
    pub async fn enrol_light_devices(&mut self) -> Result<()> {
        let (users, light) = (self.population.users, self.population.light);
        let secret = self.secret;
        let codes: Vec<_> = (0..users)
            .into_par_iter()
            .map(|user| secret.code(user).keys())
            .collect();
        codes
            .iter()
            .for_each(|code| self.directory.add_user(UserId::enrolled_by(code.id())));
        let invite = |(user, keys)| Intent::Invite {
            keys,
            expires: NEVER,
            name: format!("user {user}"),
            admin: user == ADMIN,
        };
        // The founder, the keeper and one user are admins, and each acts alone.
        self.change(vec![Intent::Set(Setting::Consent(None))])
            .await?;
        let invites: Vec<_> = (0..).zip(codes).map(invite).collect();
        for batch in invites.chunks(BATCH) {
            self.change_store_in_order(batch).await?;
        }
        self.join(0..users).await?;

        let further =
            (0..users).map(|user| (user, self.population.light_devices(user).skip(1).collect()));
        self.link(further.collect()).await?;
        self.join(users..light).await
    }

    /// Each change to a roster must have seen the one before. While nobody else writes, their positions
    /// are known beforehand, so none has to wait for a receipt.
    async fn change_store_in_order(&mut self, intents: &[Intent]) -> Result<()> {
        let chain = self.rosters.chain(Audience::Store);
        let (mut position, mut submissions) = (chain.context("no store")?.last(), Vec::new());
        for intent in intents {
            let stamp = advance(&mut self.last);
            let composer = self.composer(&self.identity);
            let submission = composer.change(stamp, intent, &mut rand::rng())?;
            position = position.next();
            self.apply(vec![(position, submission.clone())])?;
            submissions.push(submission);
        }
        let saved = self.pipeline.submit(&self.identity, &submissions).await?;
        ensure!(
            saved.last() == Some(&position),
            "another device wrote to the store while it was being founded"
        );
        Ok(())
    }

    /// Makes the code with which a keeper joins. An admin's device may be one.
    pub async fn invite_keeper(&mut self, relays: &[String]) -> Result<Code> {
        let code = Identity::generate(&mut rand::rng());
        self.change(vec![Intent::Invite {
            keys: code.keys(),
            expires: NEVER,
            name: "keeper".into(),
            admin: true,
        }])
        .await?;
        Ok(Code {
            kind: CodeKind::Invite,
            store: self.rosters.id(),
            seed: *code.seed(),
            relays: relays.into(),
            known: Default::default(),
        })
    }

    /// Makes the codes with which these users' full devices join by themselves, each with that
    /// device's number.
    pub async fn invite_full_devices(
        &mut self,
        users: Vec<u32>,
        relays: &[String],
    ) -> Result<Vec<(u32, Code)>> {
        let codes = self.link_others(&users, relays).await?;
        let numbers = users.iter().map(|user| self.population.light + user);
        Ok(numbers.zip(codes).collect())
    }

    /// Makes a code for one more device of a user.
    pub async fn link_another(&mut self, user: u32) -> Result<Code> {
        Ok(self.link_others(&[user], &[]).await?.remove(0))
    }

    /// A code serves once, and a store may be used again, so each is drawn at random.
    async fn link_others(&mut self, users: &[u32], relays: &[String]) -> Result<Vec<Code>> {
        let draw = |user: &u32| {
            (
                *user,
                rand::random_range(self.population.devices()..u32::MAX),
            )
        };
        let links: Vec<_> = users.iter().map(draw).collect();
        // Once a store has been used, one user's link can make another's stale.
        for link in &links {
            self.link_one_each(vec![*link]).await?;
        }
        self.read = self.head().await?;
        let code = |(_, number)| Code {
            kind: CodeKind::Link,
            store: self.rosters.id(),
            seed: *self.secret.code(number).seed(),
            relays: relays.into(),
            known: Default::default(),
        };
        Ok(links.into_iter().map(code).collect())
    }

    /// Has each user's first device make the codes for some others.
    async fn link(&mut self, links: Vec<(u32, Vec<u32>)>) -> Result<()> {
        let most = links.iter().map(|(_, devices)| devices.len()).max();
        for round in 0..most.unwrap_or(0) {
            let next = |(user, devices): &(u32, Vec<u32>)| Some((*user, *devices.get(round)?));
            self.link_one_each(links.iter().filter_map(next).collect())
                .await?;
        }
        Ok(())
    }

    /// A device's next link must have seen this one, so no user may be named twice.
    async fn link_one_each(&mut self, links: Vec<(u32, u32)>) -> Result<()> {
        let (secret, stamps, composer) = (self.secret, &self.stamps, self.composer(&self.identity));
        let build = |&(user, device): &(u32, u32)| {
            let (identity, mut last) = (secret.device(user), stamps[user as usize]);
            let intent = Intent::Link {
                keys: secret.code(device).keys(),
                expires: NEVER,
            };
            let submission = Composer {
                identity: &identity,
                ..composer
            }
            .change(advance(&mut last), &intent, &mut rand::rng())?;
            Ok((identity, submission))
        };
        let built: Vec<(Identity, Submission)> =
            links.par_iter().map(build).collect::<Result<_>>()?;
        let sessions = built
            .iter()
            .map(|(identity, it)| self.pipeline.submit(identity, std::slice::from_ref(it)));
        let positions: Vec<_> = stream::iter(sessions)
            .buffered(LINKS_AT_ONCE)
            .try_concat()
            .await?;
        for ((user, _), (_, submission)) in links.iter().zip(&built) {
            self.stamps[*user as usize] = submission.entry.stamp;
        }
        let submissions = built.into_iter().map(|(_, it)| it);
        self.apply(positions.into_iter().zip(submissions).collect())
    }

    async fn join(&mut self, devices: std::ops::Range<u32>) -> Result<()> {
        let (secret, composer) = (self.secret, self.composer(&self.identity));
        let build = |device| {
            let (code, identity) = (secret.code(device), secret.device(device));
            let proof = code.sign(Change::join_proof(composer.rosters.id(), &identity.keys()));
            let (join, stamp) = (
                Intent::Join {
                    invite: code.id(),
                    proof,
                },
                Stamp::first(new_id()),
            );
            Composer {
                identity: &identity,
                ..composer
            }
            .change(stamp, &join, &mut rand::rng())
        };
        let joins = devices
            .clone()
            .into_par_iter()
            .map(build)
            .collect::<Result<Vec<_>, _>>()?;
        let enrolments = joins.iter().map(|join| self.pipeline.enrol(None, join));
        let positions: Vec<_> = stream::iter(enrolments)
            .buffered(JOINS_AT_ONCE)
            .try_collect()
            .await?;
        for (device, join) in devices.zip(&joins) {
            self.directory.add_device(join.entry.author, device);
            self.stamps[device as usize] = join.entry.stamp;
        }
        self.apply(positions.into_iter().zip(joins).collect())?;
        self.head().await.map(drop)
    }
}
