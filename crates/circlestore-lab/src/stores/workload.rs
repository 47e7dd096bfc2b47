//! A workload of many stores: a fleet's workload that gives the totals, and a `[stores]` table that
//! says how they are divided.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::{Table, Value};

use crate::{
    fleet::{
        FILES_A_SHARD,
        settings::{Happening, Settings},
    },
    workload::{self, lay_over},
};

/// Two users, one of whom has a second device.
const LEAST_DEVICES: u32 = 3;
/// A write that updates or refers to a row needs some to choose from.
const LEAST_ROWS: i64 = 8;

/// The `[stores]` table. `workloads/README.md` lists the settings.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Division {
    pub count: usize,
    skew: f64,
    largest: Option<Largest>,
    with_full_devices: usize,
    burst: Option<Burst>,
    /// The second at which each phase of the report begins.
    #[serde(default)]
    pub phases: BTreeMap<String, u64>,
    #[serde(default = "files_a_process")]
    pub files_a_process: u32,
    pub at_once: usize,
}

fn files_a_process() -> u32 {
    FILES_A_SHARD
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Largest {
    devices: u32,
    share_of_writes: f64,
    /// Laid over its part of the workload.
    #[serde(default)]
    settings: Table,
}

/// Writes that one store makes on top of its share.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Burst {
    rank: usize,
    from: f64,
    until: f64,
    writes_a_second: f64,
}

/// One store's part of the totals.
#[derive(Debug, Clone, Copy)]
pub struct Size {
    pub devices: u32,
    /// How many devices the larger stores have together.
    devices_before: u32,
    pub full: u32,
    share_of_writes: f64,
}

pub struct Workload {
    pub division: Division,
    /// The totals, and all that the stores have in common.
    pub whole: Settings,
    /// The largest is first, and has the rank 1.
    pub sizes: Vec<Size>,
    table: Table,
}

impl Workload {
    pub fn parse(text: &str) -> Result<Self> {
        let mut table: Table = workload::parse(text)?;
        let division = table.remove("stores");
        let division: Division = (division.context("the workload has no [stores]")?)
            .try_into()
            .context("[stores] is not valid")?;
        let (whole, _) = Settings::parse(&table.to_string())?;
        division.check(whole.people.devices)?;
        table.remove("targets");
        let sizes = division.sizes(whole.people.devices, whole.people.full);
        Ok(Self {
            division,
            whole,
            sizes,
            table,
        })
    }

    /// The most writes that a store makes in a second, apart from a burst.
    pub fn peak_rate(&self, size: &Size) -> f64 {
        let rates = self.whole.load.rate.iter().map(|[_, rate]| *rate);
        rates.fold(0.0, f64::max) * size.share_of_writes
    }

    /// One store's own workload.
    pub fn of_store(&self, rank: usize) -> Result<String> {
        let (size, whole) = (&self.sizes[rank - 1], &self.whole);
        let (people, light) = (&whole.people, size.devices - size.full);
        let users = self.part(size, people.users).clamp(2.max(size.full), light);
        let circles = self.part(size, people.circles).max(1);
        let supervised = self.part(size, people.supervisor_circles).min(circles);
        let (devices, full, keeper) = (size.devices, size.full, people.keeper && size.full > 0);
        let seed = (whole.seed as i64).wrapping_add((rank as i64) << 32) & i64::MAX;
        let rate = Value::try_from(self.rate(rank))?;
        let share = f64::from(size.devices) / f64::from(people.devices);
        let churn = Value::try_from(scaled(&whole.churn.per_hour, share))?;
        let missed = whole.past.writes_an_hour * size.share_of_writes;
        let events = self.events(size);

        let mut table = self.table.clone();
        let own = toml::toml! {
            seed = seed
            events = events
            [people]
            users = users
            devices = devices
            full = full
            keeper = keeper
            circles = circles
            supervisor_circles = supervised
            [load]
            rate = rate
            [churn]
            per_hour = churn
            [past]
            writes_an_hour = missed
        };
        lay_over(&mut table, own);
        let tables = table["data"]
            .get_mut("tables")
            .and_then(Value::as_table_mut);
        for (_, described) in tables.into_iter().flatten() {
            if let Some(Value::Integer(rows)) = described.get_mut("rows") {
                *rows = ((*rows as f64 * share) as i64).max(LEAST_ROWS.min(*rows));
            }
        }
        if let Some(largest) = self.division.largest.as_ref().filter(|_| rank == 1) {
            lay_over(&mut table, largest.settings.clone());
        }
        Ok(table.to_string())
    }

    /// A store's part of a total, by its devices. The parts of all stores add up to the total.
    fn part(&self, size: &Size, total: u32) -> u32 {
        let all = u64::from(self.whole.people.devices);
        let up_to = |devices: u32| (u64::from(total) * u64::from(devices) + all / 2) / all;
        (up_to(size.devices_before + size.devices) - up_to(size.devices_before)) as u32
    }

    fn rate(&self, rank: usize) -> Vec<[f64; 2]> {
        let steps = scaled(&self.whole.load.rate, self.sizes[rank - 1].share_of_writes);
        let Some(burst) = self.division.burst.as_ref().filter(|it| it.rank == rank) else {
            return steps;
        };
        let mut times = Vec::from_iter(steps.iter().map(|[at, _]| *at));
        times.extend([burst.from, burst.until]);
        times.sort_by(f64::total_cmp);
        times.dedup();
        let step = |at: f64| {
            let ordinary = steps.iter().rfind(|[from, _]| *from <= at);
            let is_bursting = (burst.from..burst.until).contains(&at);
            let more = f64::from(is_bursting) * burst.writes_a_second;
            [at, ordinary.map_or(0.0, |[_, rate]| *rate) + more]
        };
        times.into_iter().map(step).collect()
    }

    /// What harms the relays is the shard's to do, and no store's.
    fn events(&self, size: &Size) -> Vec<Value> {
        let users = |total| {
            let part = self.part(size, total);
            (part > 0).then(|| Value::from(part))
        };
        let own = self.whole.events.iter().filter_map(|event| {
            let (name, amount) = match event.happening {
                Happening::Run(_) | Happening::KillRelay(_) => return None,
                Happening::Close(share) => ("close", share.into()),
                Happening::Open(share) => ("open", share.into()),
                Happening::Revoke(total) => ("revoke", users(total)?),
                Happening::JoinBusiest(total) => ("join_busiest", users(total)?),
            };
            Some(BTreeMap::from([("at", event.at.into()), (name, amount)]).into())
        });
        own.collect()
    }
}

fn scaled(steps: &[[f64; 2]], share: f64) -> Vec<[f64; 2]> {
    steps.iter().map(|[at, rate]| [*at, rate * share]).collect()
}

impl Division {
    fn check(&self, devices: u32) -> Result<()> {
        let largest = self.largest.as_ref();
        ensure!(
            self.count > usize::from(largest.is_some()) && self.at_once > 0,
            "[stores] needs a `count`, of 2 or more if one is the `largest`, and an `at_once`"
        );
        let in_largest = largest.map_or(LEAST_DEVICES, |it| it.devices);
        let in_others = (self.count as u64 - 1).saturating_mul(LEAST_DEVICES.into());
        ensure!(
            in_largest >= LEAST_DEVICES
                && u64::from(devices.saturating_sub(in_largest)) >= in_others
                && devices >= in_largest,
            "each store needs {LEAST_DEVICES} devices"
        );
        ensure!(
            largest.is_none_or(|it| (0.0..=1.0).contains(&it.share_of_writes)),
            "a share is from 0 to 1"
        );
        ensure!((0.0..=8.0).contains(&self.skew), "`skew` must be 0 to 8");
        ensure!(
            self.files_a_process >= LEAST_DEVICES,
            "`files_a_process` is too few for a store"
        );
        ensure!(
            (self.burst.as_ref()).is_none_or(|it| (1..=self.count).contains(&it.rank)),
            "`burst.rank` must be from 1 to the number of stores"
        );
        Ok(())
    }

    /// By Zipf's law, apart from a largest store that is given. The others get writes by their devices.
    fn sizes(&self, devices: u32, full: u32) -> Vec<Size> {
        let given = Vec::from_iter(self.largest.iter().map(|it| it.devices));
        let ranks = given.len() + 1..=self.count;
        let weights = Vec::from_iter(ranks.map(|rank| (rank as f64).powf(-self.skew)));
        let in_others = devices - given.iter().sum::<u32>();
        let spare = f64::from(in_others - LEAST_DEVICES * weights.len() as u32);
        let (total, mut so_far, mut handed_out) = (weights.iter().sum::<f64>(), 0.0, 0);
        let drawn = weights.iter().map(|weight| {
            so_far += weight;
            let before = handed_out;
            handed_out = (so_far / total * spare).round() as u32;
            LEAST_DEVICES + handed_out - before
        });

        let of_largest = self.largest.as_ref().map(|it| it.share_of_writes);
        let of_each_device = (1.0 - of_largest.unwrap_or_default()) / f64::from(in_others);
        let (with_full, mut devices_before) = (self.ranks_with_full_devices(), 0);
        let size = |(rank, devices): (usize, u32)| {
            let size = Size {
                devices,
                devices_before,
                // Each belongs to a user who has a light device too, and there are two users at least.
                full: match with_full.contains(&rank) {
                    true => full.min(devices / 2).min(devices - 2),
                    false => 0,
                },
                share_of_writes: (of_largest.filter(|_| rank == 1))
                    .unwrap_or(of_each_device * f64::from(devices)),
            };
            devices_before += devices;
            size
        };
        (1..)
            .zip(given.into_iter().chain(drawn))
            .map(size)
            .collect()
    }

    /// Evenly spaced on a logarithmic scale, so that they include the few largest and some of every size.
    fn ranks_with_full_devices(&self) -> BTreeSet<usize> {
        let (wanted, mut rank) = (self.with_full_devices.min(self.count), 0);
        let next = |number: usize| {
            let ideal = (self.count as f64).powf(number as f64 / wanted as f64);
            rank = (ideal as usize).max(rank + 1);
            rank
        };
        (0..wanted).map(next).collect()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::workload::{Overrides, resolve};

    pub fn shipped(size: &str) -> Workload {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/stores.toml");
        let overrides = Overrides {
            size: Some(size.into()),
            set: Vec::new(),
        };
        Workload::parse(&resolve(path.as_ref(), &overrides).unwrap()).unwrap()
    }

    #[test]
    fn the_full_size_has_600_000_devices_of_which_the_largest_store_has_65_000() {
        let workload = shipped("full");
        let sizes = &workload.sizes;
        assert_eq!(sizes.len(), 5_000);
        assert_eq!(sizes.iter().map(|it| it.devices).sum::<u32>(), 600_000);
        let rate: f64 = sizes.iter().map(|it| workload.peak_rate(it)).sum();
        assert_eq!(rate.round(), 3_000.0);

        let store = |rank| {
            Settings::parse(&workload.of_store(rank).unwrap())
                .unwrap()
                .0
        };
        let (largest, median, smallest) = (store(1), store(2_500), store(5_000));
        assert_eq!(largest.people.devices, 65_000);
        assert_eq!(largest.people.circle_size, [3, 3_000]);
        assert_eq!(largest.load.rate.last().unwrap()[1], 600.0);
        assert!(largest.people.users.abs_diff(50_000) < 100 && largest.people.full > 1);
        assert!(median.people.users.abs_diff(50) < 5 && smallest.people.circles > 1);
    }
}
