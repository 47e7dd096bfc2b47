//! What years of membership changes leave behind, at Larkspur's size.
//!
//! ```sh
//! cargo run --release -p circlestore-relay --example roster_years -- [DAYS [PHONES [HIRES]]]
//! ```
//!
//! There are 500 changes an hour in 8,000 circles of ten, and an opening after each removal. `PHONES`
//! are also replaced each day, and `HIRES` members of staff. The defaults are five years, 0 and 0.
//!
//! Every change is signed. A relay's rosters and an admin's each follow them in a process of their own,
//! so that its memory can be measured. Both decide every change and check every snapshot. Only the
//! devices that join verify signatures, keys are made up, and no wrap is made, or it would take hours.
//! There are no writes, so the horizon is taken to be nine days back: the default retention, and two
//! days for a circle's two checkpoints.

mod agency;
mod followers;
mod joining;

use agency::Agency;

/// The days on which everything is measured, beside the last.
const MEASURED: [usize; 5] = [30, 365, 730, 1095, 1460];

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.first().map(String::as_str) {
        Some("relay") => return followers::run_relay(),
        Some("admin") => return followers::run_admin(),
        Some("open") => return followers::open(&arguments[1]).expect("the file is a database"),
        _ => {}
    }
    let number = |index: usize, default| {
        let given = arguments.get(index).map(|it| it.parse());
        given
            .unwrap_or(Ok(default))
            .expect("the arguments are numbers")
    };
    let (days, phones, hires) = (number(0, 1826), number(1, 0), number(2, 0));
    let mut agency = Agency::found();
    for day in 1..=days {
        agency.live_a_day(phones, hires);
        if day == days || MEASURED.contains(&day) {
            println!("day {day}");
            agency.report();
        }
    }
    agency.finish();
}
