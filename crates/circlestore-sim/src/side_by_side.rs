//! Runs the cases of one long test on several threads, so that the suite does not end on a single core.

use std::{ops::Range, panic::resume_unwind, thread};

use parking_lot::Mutex;

use crate::{diary::Diary, violation::Checked};

/// The suite already runs a test on every core.
const MOST_THREADS: usize = 8;

/// The results, in the order of the cases. A case that panics fails the test.
pub fn side_by_side<T: Send, U: Send>(
    cases: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let cases = Mutex::new(Vec::from_iter(cases).into_iter().enumerate());
    let work = || {
        let taken = std::iter::from_fn(|| cases.lock().next());
        Vec::from_iter(taken.map(|(place, case)| (place, run(case))))
    };
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let mut results = thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads.min(MOST_THREADS)).map(|_| scope.spawn(work)));
        let shares = workers.into_iter().map(|it| it.join());
        Vec::from_iter(shares.flat_map(|it| it.unwrap_or_else(|panic| resume_unwind(panic))))
    });
    results.sort_by_key(|(place, _)| *place);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Plays a story on each seed, and names all that break a promise. A single seed that fails is printed whole.
pub fn each_seed_holds(seeds: Range<u64>, play: fn(u64, &Diary) -> Checked) {
    let is_alone = seeds.end - seeds.start == 1;
    let failures = side_by_side(seeds, |seed| {
        let diary = Diary::new(is_alone);
        let violation = play(seed, &diary).err()?.to_string();
        diary.trace().iter().for_each(|line| println!("{line}"));
        Some(format!("{seed}: {}\n", diary.with_names(&violation)))
    });
    let failures = String::from_iter(failures.into_iter().flatten());
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn every_case_runs_once() {
    let doubled = side_by_side(0..100, |case| 2 * case);
    assert_eq!(doubled, Vec::from_iter((0..200).step_by(2)));
}

#[test]
#[should_panic = "the last case"]
fn one_failed_case_fails_the_test() {
    side_by_side(0..100, |case| assert!(case < 99, "the last case"));
}
