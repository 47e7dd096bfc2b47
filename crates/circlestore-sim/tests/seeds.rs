//! The simulation as the test command runs it.

use std::ops::ControlFlow::Continue;

use circlestore_sim::{Sweep, replay, run};

#[test]
fn a_thousand_seeds_keep_every_promise_and_bring_every_rule_into_play() {
    let program = env!("CARGO_BIN_EXE_circlestore-sim").into();
    let jobs = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = Sweep {
        program,
        seeds: 0..1_000,
        jobs,
    }
    .run(|_| Continue(()))
    .unwrap();
    if let Some((seed, _)) = summary.failures.first() {
        let (_, trace) = replay(*seed);
        let end = trace[trace.len().saturating_sub(100)..].join("\n");
        panic!(
            "{end}\n{summary}\nAll of it: cargo run --release -p circlestore-sim -- replay {seed}"
        );
    }
    assert_eq!(summary.never_happened(), [""; 0], "{summary}");
}

#[test]
fn a_seed_replays_byte_for_byte_in_another_process_and_with_a_trace() {
    let program = env!("CARGO_BIN_EXE_circlestore-sim").into();
    let mut fingerprints = std::collections::BTreeSet::new();
    let compare = |elsewhere: &circlestore_sim::Report| {
        for here in [run(elsewhere.seed), replay(elsewhere.seed).0] {
            assert_eq!(
                (&here.fingerprint, &here.counts),
                (&elsewhere.fingerprint, &elsewhere.counts)
            );
        }
        assert!(
            fingerprints.insert(elsewhere.fingerprint.clone()),
            "two seeds ran alike"
        );
        Continue(())
    };
    Sweep {
        program,
        seeds: 0..12,
        jobs: 2,
    }
    .run(compare)
    .unwrap();
}

/// The first fails unless the outbox is scrubbed after a move that lost, and the second unless a
/// commit is announced when the disk fills just after it. A change to what a seed draws can take
/// them off those paths.
#[test]
fn seeds_that_once_failed_hold() {
    for seed in [
        58_212, 54_095, 340, 443, 782, 878, 2_100_027, 3_000_206, 3_000_502, 3_001_841,
    ] {
        let program = env!("CARGO_BIN_EXE_circlestore-sim").into();
        let summary = Sweep {
            program,
            seeds: seed..seed + 1,
            jobs: 1,
        }
        .run(|_| Continue(()))
        .unwrap();
        assert!(summary.failures.is_empty(), "{summary}");
    }
}
