//! The story in which every row has a token of its own. `TOKEN_SEEDS=5000` runs more of it.

use std::collections::BTreeSet;

use circlestore_sim::run_tokens;

const MUST_HAPPEN: [&str; 22] = [
    "REPLACE",
    "UPDATE OR REPLACE",
    "circle's row back with its parent",
    "circle's row set aside",
    "delete",
    "delete and insert",
    "dismissal",
    "edit",
    "edit kept as a conflict",
    "edit that reaches its row",
    "insert",
    "key update",
    "link",
    "migration",
    "move",
    "replacement refused",
    "restore",
    "retry",
    "swap of keys",
    "undo",
    "voided rows restored",
    "write to a table that merges inserts",
];

#[test]
fn no_edit_child_or_undo_reaches_another_row_under_a_reused_key() {
    let seeds = std::env::var("TOKEN_SEEDS").map_or(120, |it| it.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let reports: Vec<_> = std::thread::scope(|scope| {
        let share = |first| {
            let seeds = (first..seeds).step_by(threads);
            scope.spawn(move || Vec::from_iter(seeds.map(|seed| run_tokens(seed, false).0)))
        };
        let shares = Vec::from_iter((0..threads as u64).map(share));
        shares
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });
    let failures = (reports.iter())
        .filter_map(|it| Some(format!("seed {}: {}\n", it.seed, it.violation.as_ref()?)));
    let failures = String::from_iter(failures);
    assert!(
        failures.is_empty(),
        "{failures}All of one: cargo run --release -p circlestore-sim -- tokens SEED"
    );

    let kinds = reports.iter().flat_map(|it| it.counts.keys());
    let happened = BTreeSet::from_iter(kinds.filter_map(|it| it.strip_prefix("tokens: ")));
    assert_eq!(happened, MUST_HAPPEN.into());
}
