//! A deterministic simulation of Circlestore's real device and relay code, and a checker that
//! shares no logic with it.
//!
//! One seed decides everything: the schema, the mix of actions, each delay, crash and lie, and
//! every key.
//!
//! - `world` is the devices, their disks, the network and the relays, on one simulated clock.
//! - `actions` is what people and accidents do to the world. To add one, write a function and list
//!   it.
//! - `check` watches the log, the wire and each device's SQL, and knows the promises.
//! - `story` is one run: a start, the actions, healing, the last checks, and a relay that turns
//!   dishonest.
//! - `restoring` is a second story, in which a relay is restored from an old backup. One seed in three
//!   plays it after the first.
//! - `migrating` is a third, in which two admins change keys, references, types and merge rules under offline
//!   writers. Another seed in three plays that.
//! - `converting` is a fourth, in which generated migrations meet late writes and retries, and are compared with
//!   plain SQLite. The last seed in three plays that.
//! - `suspending` is a fifth, in which an admin tries to erase or inherit circles under default settings. One seed
//!   in four plays that too.
//! - `handovers` has circles change hands through holds, suspensions, passes, sign-outs and backups, and checks that
//!   none loses its last key. One seed in eight plays it.
//! - `old_apps` keeps an app in the first schema through migrations, removals, kills and restores. One seed in twenty plays it.
//! - `handing_over` has removed, revoked and suspended members hand their writes over, and checks that each applies at
//!   most once and that none is stranded. One seed in five plays it.
//! - `tokens` gives every row a token of its own, and checks that no write reaches another row under a reused key.
//!   It has seeds of its own.
//! - `retiring` moves old rows to archives under faults, and checks that each row is in just one place. One seed in ten plays it.
//! - `feeding` keeps a copy of each device's rows from its change feed, in every story of one seed in eleven.
//! - `mutants` drops one rule at a time from the real source, to show that the checker notices.
//!
//! ```
//! let report = circlestore_sim::run(7);
//! assert_eq!(report.violation, None);
//! assert_eq!(report.fingerprint, circlestore_sim::run(7).fingerprint);
//! ```

mod actions;
mod allocator;
mod auditing;
mod catalog;
mod check;
mod converting;
mod coverage;
mod deceit;
mod diary;
mod existing;
mod feeding;
mod handing_over;
mod handovers;
mod healing;
mod kept_content;
mod marker;
mod migrating;
mod mix;
mod mutants;
mod old_apps;
#[cfg(test)]
mod regressions;
mod remedies;

mod restoring;
mod retiring;
mod rival_admins;
mod sharing_files;
#[cfg(test)]
mod side_by_side;
mod stage;
mod story;
mod suspending;
mod sweep;
mod theft;
mod tokens;
mod trace;
mod violation;
mod world;

pub use mutants::{MUTANTS, Mutant};
pub use story::{Report, replay, run, run_restores, run_tokens};
pub use sweep::{Summary, Sweep, work};
pub use violation::{Promise, Violation};
