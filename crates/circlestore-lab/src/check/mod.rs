//! Tests a history against the five promises.
//!
//! It uses nothing of Circlestore: who may read what is worked out again here, in [`Access`], from
//! the log.

mod access;
mod agreement;
mod log;
mod model;
mod order;
mod outcomes;
mod reach;
mod secrecy;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::{access::Access, log::Log, reach::missed_in_circles};
use crate::history::History;

const EXAMPLES: usize = 5;

/// The promises, from the first to the fifth.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A saved write survives, and reaches every reader of its audience.
    SavedReachesAll,
    /// Readers of an audience hold the same rows, and reach the same verdicts.
    ReadersAgree,
    /// A removed member reads nothing later, and her loss deletes nothing.
    RemovalHides,
    /// Everything ends, visibly, and fails only for a real reason.
    OutcomesAreVisible,
    /// A device's writes appear in order, and each all at once.
    OrderedAndWhole,
}

/// How often a promise was broken, and the first few ways.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Broken {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Findings(pub BTreeMap<Promise, Broken>);

impl Findings {
    pub fn count(&self) -> u64 {
        self.0.values().map(|broken| broken.count).sum()
    }

    /// Takes in those of another history, whose examples get a prefix.
    pub fn absorb(&mut self, other: Self, prefix: &str) {
        for (promise, theirs) in other.0 {
            let broken = self.0.entry(promise).or_default();
            broken.count += theirs.count;
            (broken.examples).extend(theirs.examples.iter().map(|it| format!("{prefix}{it}")));
            broken.examples.truncate(EXAMPLES);
        }
    }

    fn note(&mut self, promise: Promise, how: std::fmt::Arguments) {
        let broken = self.0.entry(promise).or_default();
        broken.count += 1;
        if broken.examples.len() < EXAMPLES {
            broken.examples.push(how.to_string());
        }
    }
}

/// Unless the condition holds, notes that the promise was broken and says how.
macro_rules! require {
    ($findings:expr, $promise:ident, $holds:expr, $($otherwise:tt)*) => {
        if !$holds {
            $findings.note($crate::check::Promise::$promise, format_args!($($otherwise)*));
        }
    };
}
use require;

pub fn check(history: &History) -> Findings {
    let (log, access, mut findings) =
        (Log::new(history), Access::new(history), Findings::default());
    for check in [
        reach::check,
        agreement::check,
        model::check,
        secrecy::check,
        outcomes::check,
        order::check,
    ] {
        check(history, &log, &access, &mut findings);
    }
    findings
}
