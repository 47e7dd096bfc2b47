//! A schedule of visits as an agency has it: each patient has a usual time, length and few carers,
//! visits are planned a week at a time, and edits fall on the latest weeks.
//!
//! A write is drawn without reading any rows, yet must not book a carer twice. So each write has
//! one patient's week at one time of day to itself, which follows from its serial.

use anyhow::{Result, ensure};
use rand::RngExt;
use serde::Deserialize;

use super::{Class, Draws, Occasion, draws, source::RUN_MS};

/// The most visits that one write can book.
pub const DAYS_A_WEEK: u64 = 7;
const MINUTES_A_DAY: u64 = 24 * 60;
const FIRST_VISITS_A_WEEK: u64 = 3;
/// Of the weeks that a store starts with, so many are still to come.
const OPEN_WEEKS: u64 = 2;
/// A carer's day has six windows of two hours, from 07:00. A patient is always visited in the same.
const DAY_STARTS: u64 = 7 * 60;
const WINDOWS: u64 = 6;
const QUARTERS_A_WINDOW: u64 = 8;
/// Who comes in each quarter of an hour of a window, counted from the patient's usual carer.
const STAND_INS: [u64; QUARTERS_A_WINDOW as usize] = [0, 0, 0, 1, 0, 2, 1, 3];
const LENGTHS: [i64; 8] = [30, 30, 45, 45, 60, 60, 90, 120];
const PATIENTS_A_CIRCLE: u64 = 8;

/// The numbers of the patients and the visits that a store starts with.
#[derive(Debug, Clone, Copy)]
pub struct Schedule {
    seed: u64,
    patients: u64,
    first_visits: u64,
}

/// What a column takes from its row's [`Visit`].
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Field {
    Start,
    Minutes,
    Carer,
    Status,
}

#[derive(Debug, Clone, Copy)]
pub struct Visit {
    /// The number of the patient's row.
    pub patient: u64,
    pub carer: u64,
    pub starts_unix_ms: u64,
    pub planned_minutes: i64,
}

/// With a patient, this decides a carer and a start that no other pair of the two has.
#[derive(Default)]
struct Slot {
    week: u64,
    /// Which of that week's visits it is, below [`DAYS_A_WEEK`].
    nth: u64,
    /// Quarters of an hour from the patient's usual time, counted round within the window.
    quarters: u64,
    /// Further steps of five minutes, below 3.
    fives: u64,
}

impl Schedule {
    pub fn new(seed: u64, patients: u64, first_visits: u64) -> Result<Self> {
        ensure!(
            patients > 0 && first_visits >= patients * FIRST_VISITS_A_WEEK,
            "it takes a patient, and {FIRST_VISITS_A_WEEK} visits for each"
        );
        Ok(Self {
            seed,
            patients,
            first_visits,
        })
    }

    /// The visit in a row that the store starts with. Rows beyond those continue the same plan.
    pub fn first_visit(&self, row: u64) -> Visit {
        let plan = row / FIRST_VISITS_A_WEEK;
        let slot = Slot {
            week: plan / self.patients,
            nth: row % FIRST_VISITS_A_WEEK,
            fives: if row < self.first_visits { 0 } else { 2 },
            ..Slot::default()
        };
        self.visit(plan % self.patients, &slot)
    }

    /// One of the visits that a write books.
    pub fn booked_by(&self, serial: u64, nth: u64) -> Visit {
        // Each source of writes counts its serials from a multiple of 2³². In any one run, the
        // sources that book visits differ in that multiple modulo 3.
        let (source, count) = (serial >> 32, u64::from(serial as u32));
        let round = count / self.patients;
        let slot = Slot {
            week: self.whole_weeks() + 1 + round / QUARTERS_A_WINDOW,
            nth,
            quarters: round % QUARTERS_A_WINDOW,
            fives: source % 3,
        };
        self.visit(shuffled(count % self.patients, self.patients, round), &slot)
    }

    /// The patient whom a write is about. A circle cares for a few, who share their carers.
    pub fn patient_of(&self, occasion: Occasion, draws: &mut Draws) -> u64 {
        if occasion.class == Class::Store {
            return self.booked_by(occasion.serial, 0).patient;
        }
        self.patient_in(occasion.circle, draws)
    }

    pub fn patient_in(&self, circle: u32, draws: &mut Draws) -> u64 {
        let first = u64::from(circle) * PATIENTS_A_CIRCLE;
        (first + draws.random_range(0..PATIENTS_A_CIRCLE)) % self.patients
    }

    /// The row of one of the patient's first visits that were still to come when the run started.
    pub fn open_visit(&self, patient: u64, draws: &mut Draws) -> u64 {
        let week = draws.random_range(self.first_open_week()..self.whole_weeks());
        let plan = week * self.patients + patient;
        plan * FIRST_VISITS_A_WEEK + draws.random_range(0..FIRST_VISITS_A_WEEK)
    }

    fn whole_weeks(&self) -> u64 {
        self.first_visits / FIRST_VISITS_A_WEEK / self.patients
    }

    fn first_open_week(&self) -> u64 {
        self.whole_weeks().saturating_sub(OPEN_WEEKS)
    }

    fn visit(&self, patient: u64, slot: &Slot) -> Visit {
        let habits = &mut draws(self.seed, "habits", patient);
        let quarter = habits.random_range(0..QUARTERS_A_WINDOW) + slot.quarters;
        let quarter = quarter % QUARTERS_A_WINDOW;
        let weekday = (habits.random_range(0..DAYS_A_WEEK) + 2 * slot.nth) % DAYS_A_WEEK;
        let first_day =
            RUN_MS.div_ceil(MINUTES_A_DAY * 60_000) - self.first_open_week() * DAYS_A_WEEK;
        let day = first_day + slot.week * DAYS_A_WEEK + weekday;
        let quarters = patient % WINDOWS * QUARTERS_A_WINDOW + quarter;
        let minute = DAY_STARTS + 15 * quarters + 5 * slot.fives;
        Visit {
            patient,
            carer: patient / WINDOWS + STAND_INS[quarter as usize],
            starts_unix_ms: (day * MINUTES_A_DAY + minute) * 60_000,
            planned_minutes: LENGTHS[habits.random_range(0..LENGTHS.len())],
        }
    }
}

/// A number's place in one of many orders of those below `count`. A fixed stride would not do, since
/// a format could predict it.
fn shuffled(number: u64, count: u64, order: u64) -> u64 {
    let bits = count.next_power_of_two().ilog2().max(2);
    let step = |it: u64| {
        let mixed = it.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(order) % (1 << bits);
        mixed ^ (mixed >> (bits / 2))
    };
    // Each step permutes the numbers of so many bits, so this returns to those below `count`.
    let mut place = step(step(step(number)));
    while place >= count {
        place = step(step(step(place)));
    }
    place
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_carer_is_booked_twice() {
        for (patients, first_visits) in [(1, 3), (7, 100), (64, 640), (100, 1_501)] {
            let schedule = Schedule::new(1, patients, first_visits).unwrap();
            let first = (0..2 * first_visits).map(|row| schedule.first_visit(row));
            let serials = (0..3_000).flat_map(|count| [count, (1 << 32) + count]);
            let booked = serials.flat_map(|serial| {
                (0..DAYS_A_WEEK).map(move |nth| schedule.booked_by(serial, nth))
            });
            let mut taken = HashSet::new();
            for visit in first.chain(booked) {
                assert!(
                    taken.insert((visit.carer, visit.starts_unix_ms)),
                    "{visit:?}"
                );
            }
        }
    }

    #[test]
    fn an_edit_falls_on_a_coming_visit_of_its_patient() {
        let (schedule, draws) = (Schedule::new(1, 100, 1_501).unwrap(), &mut draws(1, "", 0));
        for patient in 0..100 {
            let row = schedule.open_visit(patient, draws);
            let visit = schedule.first_visit(row);
            assert!(row < 1_501 && visit.patient == patient && visit.starts_unix_ms > RUN_MS);
        }
    }
}
