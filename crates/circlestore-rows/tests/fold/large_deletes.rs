//! A delete that reaches more rows than the fold holds in memory.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{ImportMode, Loss, UndoStage};

use crate::device::{A, BEN, Device, Entry};

const SCHEMA: &str = "
    CREATE TABLE album (id TEXT PRIMARY KEY, name TEXT UNIQUE);
    CREATE TABLE photo (id TEXT PRIMARY KEY COLLATE NOCASE, album TEXT REFERENCES album ON DELETE CASCADE,
      place INTEGER UNIQUE, title TEXT /* merge: first */, pixels BLOB);
    CREATE TABLE print (id INTEGER PRIMARY KEY, photo TEXT REFERENCES photo ON DELETE CASCADE,
      album TEXT REFERENCES album ON DELETE CASCADE);
    CREATE TABLE frame (id INTEGER PRIMARY KEY, photo TEXT REFERENCES photo ON DELETE SET NULL);
    CREATE TABLE remark (circle TEXT REFERENCES circlestore_circles, photo TEXT COLLATE NOCASE REFERENCES photo ON DELETE CASCADE,
      PRIMARY KEY (circle, photo));";
const DELETES: [&str; 3] = [
    "DELETE FROM album WHERE id = 'a'",
    "DELETE FROM photo",
    "DELETE FROM photo WHERE place % 2; DELETE FROM album WHERE id = 'a'",
];

/// Two devices with 6 MB of photos. The second has loaded them, and does not read the circle.
fn with_photos() -> [Device; 2] {
    let (mut member, mut outsider) = (Device::new(SCHEMA, &[A]), Device::blank(&[]));
    member.write("INSERT INTO album VALUES ('a', 'all'), ('b', 'other')");
    for first in [0, 20, 40, 60] {
        member.write(&format!(
            "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i % 20 < 19)
             INSERT INTO photo SELECT 'P' || i, 'a', i, 'untitled', randomblob(75000) FROM n"
        ));
    }
    member.write(
        "INSERT INTO print SELECT place, id, album FROM photo; INSERT INTO frame SELECT place, id FROM photo;
         INSERT INTO remark SELECT $A, id FROM photo WHERE place IN (0, 79)",
    );
    let checkpoint = member.publish(Audience::Store, None);
    outsider.load(&checkpoint, ImportMode::Install).unwrap();
    outsider.position = member.position;
    [member, outsider]
}

fn all_rows(device: &Device) -> [Vec<String>; 5] {
    ["album", "photo", "print", "frame", "remark"]
        .map(|table| device.read(&format!("SELECT * FROM {table} ORDER BY 1, 2")))
}

/// Its digest is true to its rows and their versions, and no row waits on disk.
fn assert_is_sound(device: &Device) {
    device.assert_agrees(device, Audience::Store);
    let waiting = "SELECT count(*) FROM circlestore__removed";
    let waiting = (device.rows.connection()).query_one(waiting, [], |row| row.get(0));
    assert_eq!(waiting, Ok(0));
}

#[test]
fn a_large_delete_is_filed_checkpointed_and_undone_like_a_small_one() {
    for sql in DELETES {
        let [mut member, mut outsider] = with_photos();
        let (before, from) = (all_rows(&member), member.position);
        let delete = member.write(sql);
        assert_is_sound(&member);
        assert_eq!(
            member.read("SELECT 1 FROM photo UNION SELECT 1 FROM print"),
            [""; 0]
        );
        assert_eq!(member.conflicts().len(), 2);
        let delta = member.publish(Audience::Store, Some(from));
        outsider.load(&delta, ImportMode::Advance(from)).unwrap();
        member.assert_agrees(&outsider, Audience::Store);
        assert_eq!(member.undo(&delete, BEN).1, 0);
        assert!(all_rows(&member) == before, "{sql}");
    }
}

/// A circle that is replayed has the columns that were added later, so its reader holds fewer rows of the same delete.
#[test]
fn readers_agree_on_a_delete_that_is_large_for_only_one_of_them() {
    let schema = "CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id INTEGER,
        parent INTEGER, PRIMARY KEY (circle, id), FOREIGN KEY (circle, parent) REFERENCES note ON DELETE CASCADE)";
    let (mut member, mut joiner) = (Device::new(schema, &[A]), Device::new(schema, &[]));
    let writes = [
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000)
         INSERT INTO note SELECT $A, i, nullif(i / 2, 0) FROM n",
        "DELETE FROM note WHERE id IN (2, 7)",
    ]
    .map(|sql| member.write(sql));
    joiner.position = member.position;
    let padding = "x".repeat(1000);
    for device in [&mut member, &mut joiner] {
        device.migrate(&format!(
            "ALTER TABLE note ADD padding TEXT DEFAULT '{padding}'"
        ));
    }
    for (position, write) in (1..).zip(&writes) {
        (joiner
            .rows
            .fold_lagging(A, Position(position), &write.seen_by(&[A])))
        .unwrap();
    }
    joiner.rows.end_lag(A, joiner.position).unwrap();
    member.assert_agrees(&joiner, A);
}

#[test]
fn a_large_delete_that_is_taken_off_or_loses_leaves_every_row_and_version_as_it_was() {
    for sql in DELETES {
        let [mut member, _] = with_photos();
        let before = all_rows(&member);
        let (verdicts, undo) = member
            .draft(sql)
            .map(|it| member.show(&Entry::new(it.parts)))
            .unwrap();
        assert!(verdicts.applied() && member.read("SELECT 1 FROM photo").is_empty());
        member.rows.shown().undo(&undo).unwrap();
        assert!(all_rows(&member) == before, "{sql}");
        assert_is_sound(&member);

        let late = member.make(&format!("{sql}; INSERT INTO album VALUES ('c', 'taken')"));
        member.write("UPDATE album SET name = 'taken' WHERE id = 'b'");
        let before = all_rows(&member);
        assert!(matches!(
            member.loss(&late),
            Some(Loss::UniqueTaken | Loss::TooCostly)
        ));
        assert!(all_rows(&member) == before, "{sql}");
        assert_is_sound(&member);
    }
}

#[test]
fn a_large_delete_frees_its_unique_values_for_its_own_write() {
    let [mut member, _] = with_photos();
    member.write(
        "DELETE FROM album WHERE id = 'a'; INSERT INTO photo VALUES ('new', 'b', 79, NULL, NULL)",
    );
    assert_eq!(member.read("SELECT id FROM photo"), ["new"]);
    assert_is_sound(&member);
}

#[test]
fn a_large_undo_is_planned_in_slices_whatever_the_order_of_parents_and_children() {
    // Each row's parent is the first, the last, or the next in a cycle.
    for parent in ["1", "24", "id % 24 + 1"] {
        let mut device = Device::new(
            "CREATE TABLE scan (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES scan ON DELETE SET NULL, pixels BLOB)",
            &[],
        );
        for id in 1..=24 {
            device.write(&format!(
                "INSERT INTO scan VALUES ({id}, NULL, zeroblob(1 << 20))"
            ));
        }
        device.write(&format!("UPDATE scan SET parent = {parent}"));
        let all = "SELECT id, parent, length(pixels) FROM scan";
        let before = device.read(all);
        for sql in ["DELETE FROM scan", "DELETE FROM scan WHERE id = 1"] {
            let delete = device.write(sql);
            let planner = device.rows.undo_planner();
            let undo = planner
                .start_undeleting(delete.id, None, (BEN, false), Default::default())
                .unwrap();
            let first = planner.plan_next(&undo, Audience::Store, &mut UndoStage::Rows.into());
            assert!(first.unwrap().unwrap().len() <= 8, "it holds every row");
            assert_eq!(device.undo(&delete, BEN).1, 0);
            assert_eq!(device.read(all), before, "{sql}, with the parent {parent}");
        }
    }
}

// Known issue K39.
#[test]
#[should_panic(expected = "they are all in memory")]
fn the_rows_that_a_delete_sets_aside_wait_on_disk_as_deleted_ones_do() {
    let scans = "CREATE TABLE scan (circle TEXT REFERENCES circlestore_circles, id,
        album TEXT REFERENCES album ON DELETE CASCADE, pixels, PRIMARY KEY (circle, id))";
    let mut member = Device::new(&format!("{SCHEMA}{scans}"), &[A]);
    member.write("INSERT INTO album VALUES ('a', 'all')");
    for id in 0..6 {
        member.write(&format!(
            "INSERT INTO scan VALUES ($A, {id}, 'a', zeroblob(1 << 20))"
        ));
    }
    let held = circlestore_protocol::codec::encode(&member.make(DELETES[0]).shown);
    assert!(held.len() < 3 << 20, "they are all in memory");
}
