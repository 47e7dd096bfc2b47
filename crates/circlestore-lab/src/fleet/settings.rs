//! A fleet's workload file. `workloads/README.md` lists the settings.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::{
    data::{Class, Data, Description, Skew},
    link::LinkClass,
    report::Target,
    workload,
};

/// A checked workload.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub seed: u64,
    data: Option<Description>,
    pub people: People,
    pub load: Load,
    #[serde(default)]
    pub churn: Churn,
    #[serde(default)]
    pub sessions: Sessions,
    #[serde(default)]
    pub past: Past,
    #[serde(default)]
    pub targets: BTreeMap<String, Target>,
    #[serde(default)]
    pub links: Vec<LinkClass>,
    #[serde(default)]
    pub events: Vec<Event>,
    #[serde(default)]
    pub relay: OwnRelay,
    #[serde(default)]
    pub phone: crate::phone::Sizes,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct People {
    pub users: u32,
    /// Light and full together.
    pub devices: u32,
    pub full: u32,
    /// Whether a keeper publishes the store's checkpoints. Without one, a full device replays the
    /// whole log.
    pub keeper: bool,
    pub circles: u32,
    /// The least and the most users in a circle.
    pub circle_size: [u32; 2],
    pub circle_size_skew: Skew,
    pub supervisor_circles: u32,
    /// How many further circles each user with a full device is in, the busy ones first of all.
    pub full_circles: u32,
    /// The share of devices whose app is on screen, among those that the workload never closes or
    /// opens. The others are in a pocket all through the load. By default none is.
    pub on_screen: Option<f64>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    pub seconds: f64,
    /// From each of these seconds on, so many writes a second.
    pub rate: Vec<[f64; 2]>,
    pub shares: Shares,
    pub writer_skew: Skew,
    pub circle_skew: Skew,
    /// The share of writes that a full device makes, where one may.
    pub full_share: f64,
    /// The share of writes that come from those pockets. By default a writer is drawn with no regard
    /// to where it is.
    pub pocket_share: Option<f64>,
    /// How long the fleet may take to become current after the last write.
    pub settle_seconds: f64,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shares {
    store: f64,
    circle: f64,
    spanning: f64,
}

impl Shares {
    pub fn of(&self, class: Class) -> f64 {
        match class {
            Class::Store => self.store,
            Class::Circle => self.circle,
            Class::Spanning => self.spanning,
        }
    }
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Churn {
    /// From each of these seconds on, so many adds and removals an hour.
    pub per_hour: Vec<[f64; 2]>,
    /// The share that adds or removes a user with a full device.
    pub full_share: f64,
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Sessions {
    /// The share of devices whose app is opened and closed. The others are always on.
    pub short_share: f64,
    pub open_seconds: f64,
    pub closed_seconds: f64,
    /// The share of closings in which a light device abandons its socket without a word.
    pub silent_share: f64,
    /// The share of closings that only take the app off screen.
    pub pocket_share: f64,
}

/// What happened before the run.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Past {
    /// Writes to the busiest circle, which whoever joins it must load.
    pub busiest_circle_writes: u64,
    /// The share of devices that start closed. They stay so until an event opens them, or until
    /// their first short session if no event does.
    pub away_share: f64,
    /// What they have missed.
    pub hours_behind: f64,
    pub writes_an_hour: f64,
    /// How many writes each has made meanwhile.
    pub queued_writes: u32,
}

#[derive(Debug, Clone, Deserialize)]
pub struct Event {
    /// Seconds into the run.
    pub at: f64,
    #[serde(flatten)]
    pub happening: Happening,
}

impl Event {
    pub fn described(&self) -> (f64, String) {
        (self.at, self.happening.to_string())
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    /// A shell command, run by shard 0.
    Run(String),
    /// Kills the run's own relay, and starts it again after so many seconds. Of relays that were
    /// given, it kills the first that is measured, which stays dead.
    KillRelay(f64),
    /// Closes the apps of this share of the devices. A smaller share is always within a larger one.
    Close(f64),
    Open(f64),
    /// The admin revokes so many users in one change.
    Revoke(u32),
    /// Adds so many users to the busiest circle, those with a full device first.
    JoinBusiest(u32),
}

impl std::fmt::Display for Happening {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Run(command) => write!(f, "runs `{command}`"),
            Self::KillRelay(seconds) => write!(f, "kills the relay for {seconds} s"),
            Self::Close(share) => write!(f, "closes {:.0}% of the apps", share * 100.0),
            Self::Open(share) => write!(f, "opens {:.0}% of the apps", share * 100.0),
            Self::Revoke(users) => write!(f, "revokes {users} of the users"),
            Self::JoinBusiest(users) => write!(f, "adds {users} to the busiest circle"),
        }
    }
}

/// The relay that a run starts when it is given none.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct OwnRelay {
    pub tls: bool,
    /// How many of the machine's cores it takes to be its own. The fleet needs the others.
    pub cores: Option<std::num::NonZeroU64>,
    pub flags: Vec<String>,
}

impl Settings {
    pub fn parse(text: &str) -> Result<(Self, Data)> {
        let mut settings: Self = workload::parse(text)?;
        let description = settings
            .data
            .take()
            .ok_or_else(|| anyhow::anyhow!("the workload has no [data]"))?;
        let data = Data::new(settings.seed, description)?;
        settings.check_people()?;
        settings.check_numbers()?;
        let mut used = Class::ALL
            .into_iter()
            .filter(|class| settings.load.shares.of(*class) > 0.0);
        used.try_for_each(|class| data.require(class))?;
        if settings.past.busiest_circle_writes > 0 {
            data.require(Class::Circle)?;
        }
        let has_rows = data.tables().any(|table| data.first_rows(table, None) > 0);
        ensure!(
            has_rows || !settings.people.keeper,
            "a keeper needs store rows to publish"
        );
        Ok((settings, data))
    }

    fn check_people(&self) -> Result<()> {
        let People {
            users,
            devices,
            full,
            circles,
            circle_size: [least, most],
            ..
        } = self.people;
        ensure!(
            users >= 2 && circles >= 1,
            "[people] needs two users and a circle"
        );
        ensure!(full <= users, "a user has at most one full device");
        ensure!(
            devices >= users + full,
            "every user has a light device, so `devices` is `users` + `full` or more"
        );
        ensure!(
            1 <= least && least <= most,
            "`circle_size` is [least, most], from 1 up"
        );
        ensure!(
            self.people.supervisor_circles <= circles,
            "`supervisor_circles` is more than there are"
        );
        Ok(())
    }

    fn check_numbers(&self) -> Result<()> {
        let (load, sessions) = (&self.load, &self.sessions);
        let shares = [
            load.full_share,
            self.churn.full_share,
            sessions.short_share,
            sessions.silent_share,
            sessions.pocket_share,
            load.pocket_share.unwrap_or_default(),
            self.people.on_screen.unwrap_or_default(),
        ];
        let mut shares = shares.into_iter().chain([self.past.away_share]);
        ensure!(
            shares.all(|share| (0.0..=1.0).contains(&share)),
            "a share is from 0 to 1"
        );
        let classes = Class::ALL.map(|class| load.shares.of(class));
        ensure!(
            classes.iter().all(|it| *it >= 0.0) && classes.iter().sum::<f64>() > 0.0,
            "`shares` are all 0"
        );
        let is_amount = |number: f64| (0.0..1e9).contains(&number);
        for steps in [&load.rate, &self.churn.per_hour] {
            let is_sound =
                steps.is_sorted_by(|a, b| a[0] < b[0]) && steps.concat().into_iter().all(is_amount);
            ensure!(
                is_sound,
                "a rate is a list of [second, rate], in order of time"
            );
        }
        ensure!(
            is_amount(load.seconds) && is_amount(load.settle_seconds),
            "a duration is 0 or more"
        );
        let has_lengths = sessions.open_seconds > 0.0 && sessions.closed_seconds > 0.0;
        ensure!(
            sessions.short_share == 0.0 || has_lengths,
            "short sessions need their two lengths"
        );
        let is_within = |event: &Event| (0.0..=load.seconds).contains(&event.at);
        ensure!(
            self.events.iter().all(is_within),
            "an event is outside the run"
        );
        self.links.iter().try_for_each(LinkClass::check)
    }
}
