//! Checkpoints from a dishonest publisher, who states whatever digest its chunks lead to: each is refused by name,
//! or leaves digests that are true to the rows and a fold that goes on.

use std::cell::RefCell;

use circlestore_protocol::{Audience, Hash, Position};
use circlestore_rows::{Draft, Error, Export, Import, ImportMode, Rows, Step};

use crate::{
    frames,
    tables::{self, CIRCLE},
};

const FROM: Position = Position(1);
const THROUGH: Position = Position(4);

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

/// The first frame chooses the audience. Each of the others is a run of one chunk, before compression.
pub fn run(input: &[u8]) {
    let mut frames = frames::split(input);
    let audience = if frames.next().is_some_and(|first| first == [0]) { Audience::Store } else { CIRCLE };
    let runs: Vec<_> =
        frames.map(|blocks| [vec![0], zstd::bulk::compress(blocks, 1).unwrap()].concat()).collect();
    READER.with_borrow_mut(|(rows, later)| {
        let (_, reached) = jump(rows, audience, &runs, Hash([0; 32]));
        rows.rollback().unwrap();
        if jump(rows, audience, &runs, reached).0 {
            tables::assert_digests_are_true(rows);
            let circle = CIRCLE.circle().unwrap();
            if rows.lag(circle, if audience == CIRCLE { THROUGH } else { FROM }).is_ok() {
                rows.swap_in(circle, THROUGH).unwrap();
            }
            fold(rows, THROUGH.next(), later);
            tables::assert_digests_are_true(rows);
        }
        rows.rollback().unwrap();
    });
}

/// Whether it was accepted, and the digest that it came to.
fn jump(rows: &mut Rows, audience: Audience, runs: &[Vec<u8>], digest: Hash) -> (bool, Hash) {
    rows.begin().unwrap();
    let mut import = Import::new(audience, ImportMode::Jump(FROM), vec![1; runs.len()], THROUGH, digest);
    let accepted = loop {
        match rows.import_step(&mut import, &mut |_, run, _| Ok(Some(runs[run].clone()))) {
            Ok(Step::More) => {}
            Ok(Step::Done) => break true,
            Err(Error::BadCheckpoint(_)) => break false,
            other => panic!("{other:?}"),
        }
    };
    (accepted, rows.digest(audience).unwrap())
}

fn fold(rows: &mut Rows, position: Position, draft: &Draft) {
    let parts = draft.parts.iter().map(|(audience, part)| (*audience, Some(part))).collect();
    tables::fold(rows, true, position, false, parts);
}

/// Each audience's base, its tier, and both, after a write that applies, one that loses and a migration.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut rows = tables::reader(true);
    rows.begin().unwrap();
    let write = "DELETE FROM t WHERE id = 2; INSERT INTO t (id, code) VALUES (3, 'b'); INSERT INTO list VALUES ($C, 'n ', 3)";
    let write = tables::draft(&mut rows, write);
    [Audience::Store, CIRCLE].into_iter().for_each(|audience| rows.track(audience, FROM).unwrap());
    [2, 3].into_iter().for_each(|position| fold(&mut rows, Position(position), &write));
    rows.migrate(THROUGH, "ALTER TABLE t ADD COLUMN added DEFAULT 1").unwrap().unwrap();
    let seeds_of = |(choice, audience)| {
        let [base, tier] = [None, Some(FROM)].map(|from| {
            let chunk =
                rows.export_slice(&mut Export::new(audience, from, THROUGH, Position::START)).unwrap();
            zstd::decode_all(&chunk.unwrap()[1..]).unwrap()
        });
        [vec![base.clone()], vec![tier.clone()], vec![base, tier]]
            .map(|runs| frames::join(&[vec![vec![choice]], runs].concat()))
    };
    [(0, Audience::Store), (1, CIRCLE)].into_iter().flat_map(seeds_of).collect()
}
