//! Fuzz targets for everything that is read from a peer, a disk or a person.
//!
//! Random bytes never get past a signature, so the targets that sit behind one hold the keys of a
//! real store (`history`) and sign whatever the fuzzer has made: they play a dishonest member, or a
//! relay in league with one. Seeds are recorded from that store as the code is now, so they follow
//! the wire format when it changes.
//!
//! `fuzz/run` fuzzes them with libFuzzer. `cargo test` runs the same bodies on seeds and blind
//! mutations.

mod frames;
mod history;
mod tables;

/// One module for each target, with its `run` and its `seeds`.
pub mod targets {
    pub mod audit;
    pub mod checkpoint;
    pub mod code;
    pub mod file;
    pub mod fold;

    pub mod migration;
    pub mod mirror;
    pub mod records;
    pub mod rosters;
    pub mod schema;
    pub mod statements;
    pub mod to_device;
    pub mod to_relay;
}

/// One thing to fuzz.
pub struct Target {
    /// The name of its program, its corpus and its findings.
    pub name: &'static str,
    /// Panics if the input finds a bug.
    pub run: fn(&[u8]),
    /// Well-formed inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! listed {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), run: targets::$name::run, seeds: targets::$name::seeds }),*]
    };
}

/// Every target.
pub const TARGETS: &[Target] = listed![
    audit, checkpoint, code, file, fold, migration, mirror, records, rosters, schema, statements,
    to_device, to_relay
];
