//! Who is in the store, and how large each case is.

use std::{collections::BTreeSet, num::NonZeroU32};

use anyhow::{Context, Result, ensure};
use circlestore::{Audience, CircleId, schema::Table};
use circlestore_protocol::{
    codec::{digest, encode},
    message::VERSION,
};
use rand::RngExt;
use serde::Deserialize;

use crate::{
    data::{Class, Data, Occasion, Write, draws},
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
    /// As many are spent at the peak.
    pub day_seconds_on_screen: f64,
    /// Whether each of the other people's writes is signed by its author, and not all by one key.
    pub many_authors: bool,
    /// Puts the nurse in just so many circles, spread evenly from the busy to the quiet. Without
    /// it she is in the busiest.
    ordinary_circles: Option<NonZeroU32>,
    /// Whether the store's history is only 11 hours long, and not 70.
    pub one_night: bool,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            writes_a_day: None,
            repeats: 3,
            day_syncs: 8,
            day_seconds_on_screen: 20.0,
            many_authors: false,
            ordinary_circles: None,
            one_night: false,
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

        ensure!(
            !settings.phone.many_authors || settings.people.circle_size[0] >= 3,
            "`many_authors` takes circles of 3 users or more"
        );
        let ordinary = ordinary_circles(&settings);
        ensure!(
            ordinary.is_none_or(|(_, apart)| apart > 0),
            "`ordinary_circles` must be fewer than `circles`"
        );

        settings.people.full = COLLEAGUE + 1;
        let mut population = Population::new(&settings);
        for (circle, members) in (0..).zip(&mut population.members) {
            let mut added = Vec::new();
            if circle == LARGE_CIRCLE {
                members.retain(|user| ![NURSE, SUPERVISOR].contains(user));
            } else if circle == OWN_CIRCLE {
                added.extend([NURSE, SUPERVISOR]);
            } else if let Some((count, apart)) = ordinary {
                members.retain(|user| *user != NURSE);
                let from_own = circle - OWN_CIRCLE;
                if from_own.is_multiple_of(apart) && from_own / apart < count {
                    members.push(NURSE);
                } else if members.is_empty() {
                    members.push(COLLEAGUE);
                }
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
        let phone = settings.phone;
        let history = (phone.writes_a_day, phone.one_night, phone.many_authors);
        let built_from = (table.to_string(), history, phone.ordinary_circles, VERSION);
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
        // Counted from here, each of an ordinary nurse's circles is the median of its stretch.
        let own_rank = ordinary_circles(settings).map_or(0, |(_, apart)| u64::from(apart / 2));
        serials
            .map(|serial| {
                let rank = settings.load.circle_skew.pick(others, draws);
                let circle = OWN_CIRCLE + ((rank + others - own_rank) % others) as u32;
                self.occasion(serial, draw_class(settings, draws), circle)
            })
            .collect()
    }

    /// The light device that signs one of the other people's writes, if there are many authors.
    /// It is never the supervisor's, which must stay as the founder left it to make her next code.
    pub fn author_of(&self, occasion: Occasion) -> u32 {
        let (population, skew) = (&self.population, self.settings.load.writer_skew);
        let draws = &mut draws(self.settings.seed, "author", occasion.serial);
        let user = if occasion.class == Class::Store {
            let rank = skew.pick((population.users - COLLEAGUE).into(), draws);
            COLLEAGUE + rank as u32
        } else {
            let mut members = population.members[occasion.circle as usize].clone();
            members.retain(|user| *user != SUPERVISOR);
            members[skew.pick(members.len() as u64, draws) as usize]
        };
        let mut devices = population.light_devices(user);
        let nth = skew.pick(devices.len() as u64, draws);
        devices.nth(nth as usize).unwrap_or(user)
    }

    /// How many of these writes the nurse reads, and the bytes of the changes that she reads in
    /// them, before sealing.
    pub fn read_by_nurse(&self, occasions: &[Occasion], circles: &[CircleId]) -> (usize, usize) {
        let audiences = self.audiences_of(NURSE, circles);
        let (mut writes, mut bytes) = (0, 0);
        for occasion in occasions {
            let mut parts = self.data.write(*occasion).parts(&self.data.schema, circles);
            parts.retain(|(audience, _)| audiences.contains(audience));
            writes += usize::from(!parts.is_empty());
            for (_, part) in parts {
                bytes += encode(&part.changes).len();
            }
        }
        (writes, bytes)
    }

    pub fn audiences_of(&self, user: u32, ids: &[CircleId]) -> Vec<Audience> {
        let circles = self.circles_of(user).into_iter();
        let circles = circles.map(|circle| ids[circle as usize].into());
        [Audience::Store].into_iter().chain(circles).collect()
    }

    /// The writes that insert the first rows of the store and of so many circles.
    pub fn first_writes(&self, circles: u32) -> impl Iterator<Item = Write> {
        const ROWS_AT_ONCE: u64 = 1000;
        let (data, audiences) = (&self.data, [None].into_iter().chain((0..circles).map(Some)));
        let tables = audiences.flat_map(|circle| data.tables().map(move |table| (circle, table)));
        tables.flat_map(move |(circle, table)| {
            let rows = data.first_rows(table, circle);
            let starts = (0..rows).step_by(ROWS_AT_ONCE as usize);
            starts.map(move |from| {
                data.first_write(table, circle, from..rows.min(from + ROWS_AT_ONCE))
            })
        })
    }

    /// What the phone's user writes, in the workload's mix.
    pub fn own_writes(&self) -> impl Iterator<Item = Occasion> {
        let mut draws = draws(self.settings.seed, "own", 0);
        (OWN_SERIALS..).map(move |serial| {
            self.occasion(serial, draw_class(&self.settings, &mut draws), OWN_CIRCLE)
        })
    }

    /// The large circle's history. It only updates rows, so that there are five entries to a row.
    pub fn large_circle_writes(&self) -> Result<Vec<Occasion>> {
        self.updates(Class::Circle, self.store_rows / 2)
    }

    /// So many writes that only update rows of the store, or of the large circle.
    pub fn updates(&self, class: Class, wanted: u64) -> Result<Vec<Occasion>> {
        let first = if class == Class::Store {
            0
        } else {
            LARGE_CIRCLE_SERIALS
        };
        let updates = (first..first + 1000 * wanted)
            .map(|serial| self.occasion(serial, class, LARGE_CIRCLE))
            .filter(|occasion| self.data.only_updates(*occasion));
        Some(updates.take(wanted as usize).collect::<Vec<_>>())
            .filter(|updates| !updates.is_empty())
            .with_context(|| {
                format!(
                    "[data.writes] needs a {} write that only updates",
                    class.name()
                )
            })
    }

    fn occasion(&self, serial: u64, class: Class, circle: u32) -> Occasion {
        // Many people's writes are spread over the day. A fixed gap would make their keys cheaper.
        let at_ms = if self.settings.phone.many_authors {
            let gap = (MS_A_DAY / self.writes_a_day().max(1)).max(1);
            let within = draws(self.settings.seed, "time", serial).random_range(0..gap);
            serial % OWN_SERIALS * gap + within
        } else {
            serial
        };
        Occasion {
            serial,
            class,
            circle,
            at_ms,
            may_contend: false,
        }
    }
}

/// How many circles an ordinary nurse is in, and how far apart their numbers are.
fn ordinary_circles(settings: &Settings) -> Option<(u32, u32)> {
    let count = settings.phone.ordinary_circles?;
    Some((count.get(), (settings.people.circles - 1) / count))
}

const MS_A_DAY: u64 = 86_400_000;
/// Other people's serials count from 0, and stay below these.
const OWN_SERIALS: u64 = 1 << 32;
const LARGE_CIRCLE_SERIALS: u64 = 2 << 32;
