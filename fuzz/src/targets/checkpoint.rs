//! Checkpoints from a dishonest publisher, who states whatever digest its chunks lead to: each is
//! refused by name, or leaves digests that are true to the rows and a fold that goes on.

use std::cell::RefCell;

use circlestore_protocol::{Audience, Hash, Position};
use circlestore_rows::{Draft, Error, Export, Import, ImportMode, ImportStep, Rows};

use crate::{
    frames,
    tables::{self, CIRCLE},
};

const FROM: Position = Position(1);
const THROUGH: Position = Position(4);

/// A deleted record of the first table, with the one value 1.
const BLOCK_OF_FORMAT_6: [u8; 9] = [9, 0, 1, 1, 2, 0, 1, 1, 2];

type Way = (Audience, ImportMode);
const WAYS: [Way; 4] = [
    (Audience::Store, ImportMode::Advance(FROM)),
    (CIRCLE, ImportMode::Advance(FROM)),
    (Audience::Store, ImportMode::Install),
    (CIRCLE, ImportMode::Install),
];

thread_local! {
    static READER: RefCell<(Rows, Draft)> = RefCell::new(reader_and_later_write());
}

fn reader_and_later_write() -> (Rows, Draft) {
    let mut rows = tables::reader(true);
    rows.begin().unwrap();
    let later = tables::draft(
        &mut rows,
        "DELETE FROM t WHERE id = 1; INSERT INTO t (id) VALUES (9); INSERT INTO list VALUES ($C, 'z', 9)",
    );
    rows.rollback().unwrap();
    (rows, later)
}

/// The first frame chooses the audience, and whether it is taken on or is loaded from nothing. Each of
/// the others is a run of one chunk, before compression.
pub fn run(input: &[u8]) {
    let mut frames = frames::split(input);
    let choice = frames
        .next()
        .and_then(|first| first.first())
        .map_or(0, |choice| usize::from(*choice));
    let (audience, mode) = WAYS[choice % WAYS.len()];
    let runs: Vec<_> = frames
        .map(|blocks| [vec![0], zstd::bulk::compress(blocks, 1).unwrap()].concat())
        .collect();
    READER.with_borrow_mut(|(rows, later)| {
        let (_, reached) = load(rows, (audience, mode), &runs, Hash([0; 32]));
        rows.rollback().unwrap();
        if load(rows, (audience, mode), &runs, reached).0 {
            go_on(rows, (audience, mode), later);
        }
        rows.rollback().unwrap();
    });
}

/// Whether it was accepted, and the digest that it came to.
fn load(rows: &mut Rows, (audience, mode): Way, runs: &[Vec<u8>], digest: Hash) -> (bool, Hash) {
    rows.begin().unwrap();
    let mut import = Import::new(audience, mode, vec![1; runs.len()], THROUGH, digest);
    let accepted = loop {
        match import.step(rows, &mut |_, run, _| Ok(Some(runs[run].clone()))) {
            Ok(ImportStep::More) => {}
            Ok(ImportStep::Done) => break true,
            Err(Error::BadCheckpoint(_)) => break false,
            other => panic!("{other:?}"),
        }
    };
    (accepted, rows.digest(audience).unwrap())
}

/// The loader shows what it has, folds a write, and publishes in its turn.
fn go_on(rows: &mut Rows, (audience, mode): Way, later: &Draft) {
    let (circle, lag) = (
        CIRCLE.circle().unwrap(),
        if audience == CIRCLE { THROUGH } else { FROM },
    );
    if (audience, mode) == (CIRCLE, ImportMode::Install)
        || mode != ImportMode::Install && rows.lag(circle, lag).is_ok()
    {
        rows.end_lag(circle, THROUGH).unwrap();
    }
    tables::assert_digests_are_true(rows);
    rows.track(audience, THROUGH).unwrap();
    fold(rows, THROUGH.next(), later);
    tables::assert_digests_are_true(rows);
    for from in [None, Some(THROUGH)] {
        let mut export = Export::new(audience, from, THROUGH.next(), THROUGH);
        while export.next_slice(rows).unwrap().is_some() {}
    }
}

fn fold(rows: &mut Rows, position: Position, draft: &Draft) {
    tables::fold(rows, true, position, false, tables::parts_of(draft));
}

/// Each audience's full checkpoint, its delta checkpoint, and both, after a write that applies, one
/// that loses and a migration.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut rows = tables::reader(true);
    rows.begin().unwrap();
    let write = "DELETE FROM t WHERE id = 2; INSERT INTO t (id, code) VALUES (3, 'b'); INSERT INTO list VALUES ($C, 'n ', 3);
        UPDATE stock SET holder = 'Ben'";
    let write = tables::draft(&mut rows, write);
    [Audience::Store, CIRCLE]
        .into_iter()
        .for_each(|audience| rows.track(audience, FROM).unwrap());
    [2, 3]
        .into_iter()
        .for_each(|position| fold(&mut rows, Position(position), &write));
    rows.migrate_with(
        THROUGH,
        "ALTER TABLE t ADD COLUMN added DEFAULT 1; ALTER TABLE stock DROP weight",
        true,
    )
    .unwrap()
    .unwrap();
    let seeds_of = |(choice, audience)| {
        let [full_checkpoint, delta] = [None, Some(FROM)].map(|from| {
            let chunk = Export::new(audience, from, THROUGH, Position::START)
                .next_slice(&rows)
                .unwrap();
            zstd::decode_all(&chunk.unwrap()[1..]).unwrap()
        });
        [
            vec![full_checkpoint.clone()],
            vec![delta.clone()],
            vec![full_checkpoint, delta],
        ]
        .map(|runs| frames::join(&[vec![vec![choice]], runs].concat()))
    };
    (0..)
        .zip(WAYS.map(|(audience, _)| audience))
        .flat_map(seeds_of)
        .chain([frames::join(&[vec![0], BLOCK_OF_FORMAT_6.into()])])
        .collect()
}
