//! The device that builds the store before a run, and reads the log back after it.
//!
//! It creates every circle and stays in it, so it can open every part. It is offline while the load
//! runs, and is not counted among the fleet.

mod audit;
mod enrolment;
mod past;
mod pipeline;
mod saved;

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use circlestore_protocol::{
    Audience, CircleId, Composer, Epoch, Identity, Intent, Keyring, Position, Role, Rosters, Stamp,
    Submission, Unready, WriteId, message::Mark,
};
use rayon::prelude::*;

use self::pipeline::Pipeline;
pub use self::saved::SavedFounder;
use super::{
    population::Population,
    site::{Directory, Secret, Site, Start},
    socket::Dialer,
};
use crate::{history::Scope, model::Model};

/// How many entries are built on all cores before they are sent.
const BATCH: usize = 4096;

pub struct Founder<'a> {
    population: &'a Population,
    pipeline: Pipeline<'a>,
    secret: Secret,
    identity: Identity,
    last: Stamp,
    rosters: Rosters,
    keyring: Keyring,
    directory: Directory,
    stamps: Vec<Stamp>,
    /// Up to here it has applied every roster change.
    read: Mark,
    /// The store's writes that it has made or read.
    length: u64,
    model: Option<Model<'a>>,
    lost_in_model: BTreeSet<(u64, Scope)>,
}

impl<'a> Founder<'a> {
    /// Founds a store with this schema.
    pub async fn found(
        population: &'a Population,
        dialer: &'a Dialer,
        schema: &str,
        token: Option<String>,
    ) -> Result<Self> {
        let identity = Identity::generate(&mut rand::rng());
        let store = identity.keys().store();
        let mut founder = Self {
            population,
            pipeline: Pipeline::new(dialer, store),
            secret: Secret(rand::random()),
            identity,
            last: Stamp::first(new_id()),
            rosters: Rosters::new(store),
            keyring: Keyring::default(),
            directory: Directory::default(),
            stamps: vec![Stamp::default(); population.light as usize],
            read: Mark::default(),
            length: 0,
            model: None,
            lost_in_model: BTreeSet::new(),
        };
        let found = Intent::Found {
            name: "founder".into(),
            schema: schema.into(),
            start: circlestore_protocol::Start::new(
                circlestore_protocol::StoreFormat::NEWEST,
                false,
            ),
        };
        let submission =
            founder
                .composer(&founder.identity)
                .change(founder.last, &found, &mut rand::rng())?;
        let position = founder
            .pipeline
            .enrol(token, &submission)
            .await
            .context("cannot create a store")?;
        founder.apply(vec![(position, submission)])?;
        Ok(founder)
    }

    /// Creates every circle, and adds its manager and its other members.
    pub async fn create_circles(&mut self) -> Result<()> {
        let members = &self.population.members;
        let names = (0..members.len()).map(|number| Intent::Create {
            name: format!("team {number}"),
        });
        for stamp in self.change(names.collect()).await? {
            self.directory
                .add_circle(CircleId::created_by(self.identity.id(), stamp.id));
        }
        let add = |circle: &CircleId, users: &[u32], role| {
            let (users, decided_at) = (self.directory.user_ids(users), Position::START);
            (!users.is_empty()).then_some(Intent::Add {
                circle: *circle,
                users,
                role,
                decided_at,
                invited: Vec::new(),
            })
        };
        let circles = self.directory.circles.iter().zip(members);
        let managers = circles
            .clone()
            .filter_map(|(id, it)| add(id, &it[..1], Role::Manager));
        let others = circles.filter_map(|(id, it)| add(id, &it[1..], Role::Member));
        let (managers, others) = (managers.collect(), others.collect());
        self.change(managers).await?;
        self.change(others).await.map(drop)
    }

    pub async fn add_member(&mut self, circle: u32, user: u32) -> Result<()> {
        let add = Intent::Add {
            circle: self.directory.circles[circle as usize],
            users: self.directory.user_ids(&[user]),
            role: Role::Member,
            decided_at: Rosters::NOW,
            invited: Vec::new(),
        };
        self.change(vec![add]).await.map(drop)
    }

    pub fn directory(&mut self) -> &mut Directory {
        &mut self.directory
    }

    /// Where the log ends now.
    pub async fn head(&self) -> Result<Mark> {
        self.pipeline.head(&self.identity).await
    }

    /// A start at a mark up to which it has made or read every write.
    pub fn start_at(&self, mark: Mark) -> Start {
        Start {
            mark,
            length: self.length,
        }
    }

    pub fn site(&self, away_at: Start, head: Start) -> Result<Site> {
        let audiences = [Audience::Store]
            .into_iter()
            .chain(self.directory.circles.iter().map(|it| (*it).into()));
        let keys = audiences.map(|audience| {
            let epochs = self
                .rosters
                .epochs(audience)
                .context("a roster is missing")?;
            let key = |epoch| {
                self.keyring
                    .get(audience, Epoch(epoch))
                    .context("a key is missing")
            };
            (0..epochs.next().0)
                .map(|it| Ok(*key(it)?.as_bytes()))
                .collect()
        });
        let (rosters, directory, stamps) = (
            self.rosters.clone(),
            self.directory.clone(),
            self.stamps.clone(),
        );
        Ok(Site {
            secret: self.secret,
            rosters,
            directory,
            keys: keys.collect::<Result<_>>()?,
            stamps,
            away_at,
            head,
        })
    }

    fn composer<'b>(&'b self, identity: &'b Identity) -> Composer<'b> {
        Composer {
            identity,
            rosters: &self.rosters,
            keyring: &self.keyring,
        }
    }

    /// Makes roster changes, and returns their stamps. Each must be to another roster, since a device's
    /// change is stale unless it has seen that device's last one there.
    async fn change(&mut self, intents: Vec<Intent>) -> Result<Vec<Stamp>> {
        let mut stamps = Vec::new();
        for batch in intents.chunks(BATCH) {
            let build = |composer: Composer, stamp, intent: &Intent| {
                composer.change(stamp, intent, &mut rand::rng())
            };
            let saved = self.submit(batch, build).await?;
            stamps.extend(saved.iter().map(|(_, submission)| submission.entry.stamp));
            self.apply(saved)?;
        }
        Ok(stamps)
    }

    /// Builds one entry of its own for each item, and waits until all are saved.
    async fn submit<T: Sync>(
        &mut self,
        items: &[T],
        build: impl Fn(Composer, Stamp, &T) -> Result<Submission, Unready> + Sync,
    ) -> Result<Vec<(Position, Submission)>> {
        let stamps: Vec<_> = items.iter().map(|_| advance(&mut self.last)).collect();
        let composer = self.composer(&self.identity);
        let built = items
            .par_iter()
            .zip(stamps)
            .map(|(item, stamp)| build(composer, stamp, item));
        let submissions = built.collect::<Result<Vec<_>, _>>()?;
        let positions = self.pipeline.submit(&self.identity, &submissions).await?;
        self.length += submissions
            .iter()
            .filter(|it| it.entry.write().is_some_and(|it| it.in_store))
            .count() as u64;
        Ok(positions.into_iter().zip(submissions).collect())
    }

    /// Takes in saved roster changes that the lab made itself, and the founder's wraps among them.
    fn apply(&mut self, mut saved: Vec<(Position, Submission)>) -> Result<()> {
        saved.sort_by_key(|(position, _)| *position);
        for (position, Submission { entry, wraps }) in saved {
            let signer = self.rosters.signer(&entry)?;
            self.rosters
                .apply(&entry.trust(self.rosters.id(), signer), position)?;
            for wrap in wraps
                .iter()
                .filter(|wrap| wrap.recipient == self.identity.id())
            {
                self.keyring.accept(&self.identity, &self.rosters, wrap);
            }
        }
        Ok(())
    }
}

fn new_id() -> WriteId {
    WriteId(rand::random())
}

/// The stamp of a device's next entry, which becomes its last.
fn advance(last: &mut Stamp) -> Stamp {
    *last = last.followed_by(new_id());
    *last
}
