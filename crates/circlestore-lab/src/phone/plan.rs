//! Who is in the store, and how large each case is.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use circlestore::schema::Table;
use circlestore_protocol::{codec::digest, message::VERSION};
use serde::Deserialize;

use crate::{
    data::{Class, Data, Occasion, draws},
    fleet::{population::Population, schedule::draw_class, settings::Settings},
};

/// The users whose devices run the library. The keeper is the admin, and publishes the store's
/// checkpoints. She and the colleague also publish and vouch for those of the nurse's circles.
pub const KEEPER: u32 = 0;
pub const SUPERVISOR: u32 = 1;
pub const NURSE: u32 = 2;
pub const COLLEAGUE: u32 = 3;
/// The circle that the nurse and the supervisor join.
pub const LARGE_CIRCLE: u32 = 0;
/// A circle that both are in from the start, and write to.
pub const OWN_CIRCLE: u32 = 1;

/// A workload's `[phone]` table, which it may leave out.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Sizes {
    /// By default half as many as the store has rows.
    writes_a_day: Option<u64>,
    /// A brief case is run so many times, and the run with the median time is reported.
    pub repeats: usize,
    /// How many of a day's 88 syncs are made. The figures are scaled up to all of them.
    pub day_syncs: u32,
    /// How many of a day's 7,200 seconds on screen are spent, likewise.
    pub day_seconds_on_screen: f64,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            writes_a_day: None,
            repeats: 3,
            day_syncs: 8,
            day_seconds_on_screen: 20.0,
        }
    }
}

/// A workload, as this benchmark uses it. Every size follows from the number of the store's rows,
/// so that two million of them give the agency's real figures.
pub struct Plan {
    pub settings: Settings,
    pub data: Data,
    pub population: Population,
    pub store_rows: u64,
    /// Equal for two plans that build the same store.
    pub fingerprint: String,
}

impl Plan {
    pub fn new(workload: &str) -> Result<Self> {
        let (mut settings, mut data) = Settings::parse(workload)?;
        ensure!(
            settings.people.users > COLLEAGUE && settings.people.circles > OWN_CIRCLE,
            "it takes 4 users and 2 circles"
        );
        Class::ALL.into_iter().try_for_each(|it| data.require(it))?;
        let store_rows: u64 = data.tables().map(|it| data.first_rows(it, None)).sum();
        ensure!(store_rows >= 1000, "it takes 1,000 store rows");
        data.enlarge_busiest_circle(store_rows / 10);

        settings.people.full = COLLEAGUE + 1;
        let mut population = Population::new(&settings);
        for (circle, members) in (0..).zip(&mut population.members) {
            let mut added = Vec::new();
            if circle == LARGE_CIRCLE {
                members.retain(|user| ![NURSE, SUPERVISOR].contains(user));
            } else if circle == OWN_CIRCLE {
                added.extend([NURSE, SUPERVISOR]);
            }
            if circle <= OWN_CIRCLE || members.contains(&NURSE) {
                added.extend([KEEPER, COLLEAGUE]);
            }
            added.retain(|user| !members.contains(user));
            members.extend(added);
        }

        // How often a case is run does not change the store.
        let mut table: toml::Table = workload.parse()?;
        table.remove("phone");
        let built_from = (table.to_string(), settings.phone.writes_a_day, VERSION);
        Ok(Self {
            fingerprint: format!("{:02x?}", digest("phone store", &built_from).0),
            settings,
            data,
            population,
            store_rows,
        })
    }

    pub fn writes_a_day(&self) -> u64 {
        let given = self.settings.phone.writes_a_day;
        given.unwrap_or(self.store_rows / 2)
    }

    pub fn writes_in(&self, minutes: u64) -> u64 {
        self.writes_a_day() * minutes / (24 * 60)
    }

    pub fn circles_of(&self, user: u32) -> BTreeSet<u32> {
        let circles = (0..).zip(&self.population.members);
        circles
            .filter(|(_, members)| members.contains(&user))
            .map(|(circle, _)| circle)
            .collect()
    }

    pub fn largest_table(&self) -> &Table {
        let rows = |table: &&Table| self.data.first_rows(table, None);
        self.data.tables().max_by_key(rows).expect("there are rows")
    }

    /// Other people's writes, in the workload's mix. None goes to the large circle.
    pub fn others_writes(&self, serials: std::ops::Range<u64>) -> Vec<Occasion> {
        let settings = &self.settings;
        let draws = &mut draws(settings.seed, "others", serials.start);
        let others = u64::from(settings.people.circles) - 1;
        serials
            .map(|serial| {
                let circle = 1 + settings.load.circle_skew.pick(others, draws) as u32;
                occasion(serial, draw_class(settings, draws), circle)
            })
            .collect()
    }

    /// What the phone's user writes, in the workload's mix.
    pub fn own_writes(&self) -> impl Iterator<Item = Occasion> {
        let mut draws = draws(self.settings.seed, "own", 0);
        (OWN_SERIALS..)
            .map(move |serial| occasion(serial, draw_class(&self.settings, &mut draws), OWN_CIRCLE))
    }

    /// The large circle's history. It only updates rows, so that there are five entries to a row.
    pub fn large_circle_writes(&self) -> Result<Vec<Occasion>> {
        let wanted = self.store_rows / 2;
        let candidates = LARGE_CIRCLE_SERIALS..LARGE_CIRCLE_SERIALS + 1000 * wanted;
        let updates = candidates
            .map(|serial| occasion(serial, Class::Circle, LARGE_CIRCLE))
            .filter(|occasion| self.data.only_updates(*occasion));
        Some(updates.take(wanted as usize).collect::<Vec<_>>())
            .filter(|updates| !updates.is_empty())
            .context("[data.writes] needs a circle write that only updates")
    }
}

/// Other people's serials count from 0, and stay below these.
const OWN_SERIALS: u64 = 1 << 32;
const LARGE_CIRCLE_SERIALS: u64 = 2 << 32;

fn occasion(serial: u64, class: Class, circle: u32) -> Occasion {
    Occasion {
        serial,
        class,
        circle,
        at_ms: serial,
        may_contend: false,
    }
}
