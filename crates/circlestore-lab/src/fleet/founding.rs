//! Getting a store ready for a run: founding it, or taking up one that an earlier run kept.
//!
//! A kept store's file holds the founder as it was once the circles existed. All that happened later
//! is read from the log again, so the store can be used whether or not its last run ended well.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use circlestore_protocol::{
    Hash,
    codec::{decode, digest, encode},
};
use serde::{Deserialize, Serialize};

use super::{
    founder::{Founder, SavedFounder},
    generator::Generator,
    install::Codes,
    keeper::Keeper,
    population::EarlierRuns,
    world::World,
};

/// A store with its light devices, circles and rows.
pub struct Founded<'w> {
    pub founder: Founder<'w>,
    pub earlier: EarlierRuns,
}

#[derive(Serialize, Deserialize)]
struct KeptStore {
    /// Of all in the workload that decided how it was founded.
    shape: Hash,
    runs: u64,
    founder: SavedFounder,
}

impl<'w> Founded<'w> {
    /// Takes up the store that is `kept` in a file, if that exists. Otherwise it founds one, and keeps
    /// it there.
    pub async fn new(
        world: &'w World,
        token: Option<String>,
        folder: &Path,
        kept: Option<&Path>,
    ) -> Result<Self> {
        if let Some(path) = kept.filter(|path| path.exists()) {
            let taking_up = Self::take_up(world, folder, path).await;
            return taking_up.with_context(|| format!("cannot use {}", path.display()));
        }
        let (population, data) = (&world.population, &world.data);
        let mut founder = Founder::found(population, &world.dialer, data.ddl(), token).await?;
        world.say("enrolling the light devices");
        founder.enrol_light_devices().await?;
        world.say("creating the circles");
        founder.create_circles().await?;
        let saved = match kept {
            Some(path) => Some((path, founder.save_unread().await?)),
            None => None,
        };
        start_model(&mut founder, world, folder)?;
        world.say("inserting the first rows");
        founder.insert_first_rows(data).await?;
        let writes = world.settings.past.busiest_circle_writes;
        founder.write_to_busiest_circle(data, writes).await?;
        if let Some((path, founder)) = saved {
            let (shape, runs) = (shape_of(world), 1);
            let kept = KeptStore {
                shape,
                runs,
                founder,
            };
            kept.write(path)?;
        }
        let earlier = EarlierRuns::default();
        Ok(Self { founder, earlier })
    }

    async fn take_up(world: &'w World, folder: &Path, path: &Path) -> Result<Self> {
        let mut kept: KeptStore = decode(&std::fs::read(path)?)?;
        ensure!(
            kept.shape == shape_of(world),
            "it was founded with another seed, or other [people] or [data]"
        );
        // The count is raised before any write is made, so no two runs make rows with the same keys.
        let runs = kept.runs;
        kept.runs += 1;
        kept.write(path)?;
        let mut founder = Founder::resume(&world.population, &world.dialer, &kept.founder)?;
        start_model(&mut founder, world, folder)?;
        world.say("reading what earlier runs did");
        let log = founder.read_earlier_runs().await?;
        let earlier = EarlierRuns::new(runs, &log);
        Ok(Self { founder, earlier })
    }

    /// Starts the keeper, if the workload has one, and makes the codes for the full devices.
    pub fn invite(
        &mut self,
        generator: &Generator,
        world: &World,
        folder: &Path,
    ) -> Result<(Option<Keeper>, Codes)> {
        let (runtime, relays) = (&generator.runtime, &generator.relays);
        let keeper = match world.settings.people.keeper {
            true => Some(runtime.block_on(self.founder.invite_keeper(&relays.urls))?),
            false => None,
        };
        let users = (0..world.population.full).filter(|it| !self.earlier.revoked.contains(it));
        let codes = (self.founder).invite_full_devices(users.collect(), &relays.urls);
        let codes = runtime.block_on(codes)?;
        let start = |code| {
            world.say("the keeper replays the store and publishes it");
            Keeper::start(
                folder,
                &code,
                relays.options(folder)?,
                self.earlier.has_checkpoint,
            )
        };
        Ok((keeper.map(start).transpose()?, codes))
    }
}

impl KeptStore {
    /// The file has the store's keys, and only its owner may read it.
    fn write(&self, path: &Path) -> Result<()> {
        let file = tempfile::NamedTempFile::new_in(path.with_file_name("."))?;
        std::fs::write(&file, encode(self))?;
        file.persist(path)?;
        Ok(())
    }
}

/// Only full devices have rows to compare with plain SQLite's.
fn start_model<'w>(founder: &mut Founder<'w>, world: &'w World, folder: &Path) -> Result<()> {
    match world.population.full {
        0 => Ok(()),
        _ => founder.start_model(&world.data, folder),
    }
}

fn shape_of(world: &World) -> Hash {
    let (people, data) = (&world.population, &world.data);
    let rows = |table| [None, Some(0), Some(1)].map(|circle| data.first_rows(table, circle));
    let rows = Vec::from_iter(data.tables().map(rows));
    let people = (people.users, people.light, &people.members);
    digest(
        "lab store",
        &(world.settings.seed, people, data.ddl(), rows),
    )
}
