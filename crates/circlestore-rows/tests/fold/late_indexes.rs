//! A large circle's indexes are built after its rows, and come out as SQLite would have made them.

use circlestore_protocol::CircleId;
use circlestore_rows::{Import, ImportMode, Step};

use crate::{
    checkpoints::series,
    cover::Cover,
    device::{A, B, Device},
};

const SCHEMA: &str = "
    CREATE TABLE item (
        circle TEXT REFERENCES circlestore_circles, id TEXT COLLATE NOCASE, name TEXT NOT NULL, weight REAL NOT NULL,
        anything NOT NULL, maybe, PRIMARY KEY (circle, id DESC)
    );
    CREATE INDEX by_name ON item (name COLLATE NOCASE DESC, weight);
    CREATE INDEX by_anything ON item (circle, anything, id COLLATE BINARY);
    CREATE INDEX by_maybe ON item (maybe);";
const LARGE: usize = 14_000;

struct Join {
    member: Device,
    joiner: Device,
    cover: Cover,
    import: Import,
    layout: Vec<String>,
}

/// Every table and index, and what the query planner is told of them.
fn layout(device: &Device) -> Vec<String> {
    let select = "SELECT sql FROM sqlite_schema WHERE sql NOT NULL UNION ALL SELECT idx || stat FROM sqlite_stat1 ORDER BY 1";
    let mut select = device.rows.connection().prepare(select).unwrap();
    select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

impl Join {
    /// The joiner has taken so many steps since its twin lost the indexes.
    fn under_way(steps: usize, rows_of_b: usize) -> Self {
        let (mut member, mut joiner) = (Device::new(SCHEMA, &[A, B]), Device::new(SCHEMA, &[]));
        for (circle, size) in [(A, LARGE), (B, rows_of_b)] {
            joiner.fold(&member.write(&format!(
                "{} INSERT INTO item SELECT '{circle}', char(65 + i % 2 * 32) || i, char(65 + i * 7 % 58), i % 9 / 2.0,
                   iif(i % 3, i * 31 % 1000, iif(i % 2, x'00ff', uuid7())), nullif(i % 2, 0) FROM series",
                series(size)
            )));
        }
        let cover = member.publish(A, None);
        let mut join =
            Self { import: cover.import(ImportMode::Aside), layout: layout(&joiner), member, joiner, cover };
        while layout(&join.joiner) == join.layout {
            assert_eq!(join.step(), Step::More);
        }
        (0..steps).for_each(|_| assert_eq!(join.step(), Step::More));
        join
    }

    fn step(&mut self) -> Step {
        let mut chunks = |_: &_, run: usize, index: usize| Ok(Some(self.cover.runs[run][index].clone()));
        let step = self.joiner.rows.import_step(&mut self.import, &mut chunks).unwrap();
        self.joiner.commit();
        step
    }

    fn load_b(&mut self) {
        self.joiner.load(&self.member.publish(B, None), ImportMode::Aside).unwrap();
    }

    fn show(&mut self, circle: CircleId) {
        self.joiner.rows.swap_in(circle, self.joiner.position).unwrap();
        self.joiner.assert_agrees(&self.member, circle);
    }

    fn finish(&mut self) {
        while self.step() != Step::Done {}
        assert_eq!(self.joiner.integrity(), "ok");
        self.show(A);
        assert_eq!((layout(&self.joiner), self.joiner.integrity()), (layout(&self.member), "ok".into()));
    }
}

#[test]
fn they_are_finished_although_the_import_is_restored_at_every_step() {
    let mut join = Join::under_way(0, 1);
    while join.step() != Step::Done {
        join.import = postcard::from_bytes(&postcard::to_stdvec(&join.import).unwrap()).unwrap();
    }
    join.finish();
}

#[test]
fn another_circle_may_come_and_go_meanwhile() {
    for (steps, rows_of_b, is_shown) in [(0, 50, false), (10, 50, true), (10, 50, false), (10, LARGE, true)] {
        let mut join = Join::under_way(steps, rows_of_b);
        join.load_b();
        if is_shown {
            join.show(B);
        }
        join.finish();
    }
}

#[test]
fn a_migration_meanwhile_finds_them_in_place() {
    for steps in [0, 10] {
        let mut join = Join::under_way(steps, 1);
        let migration = "DROP INDEX by_name; ALTER TABLE item RENAME COLUMN anything TO something";
        [&mut join.member, &mut join.joiner].into_iter().for_each(|device| device.migrate(migration));
        join.finish();
    }
}

#[test]
fn a_purge_meanwhile_leaves_the_tables_as_they_were() {
    for (steps, of_all) in [(0, false), (10, false), (10, true)] {
        let mut join = Join::under_way(steps, 1);
        if of_all { join.joiner.rows.purge_all() } else { join.joiner.rows.purge(A) }.unwrap();
        assert_eq!((layout(&join.joiner), join.joiner.integrity()), (join.layout, "ok".into()));
    }
}
