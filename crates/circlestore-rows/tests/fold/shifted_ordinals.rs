//! After a reset the log is folded again without some writes, and a delete's ordinals can stand for other rows.

use circlestore_protocol::Audience;
use circlestore_rows::Loss;

use crate::{
    deleted_rows::first_write,
    device::{A, BEN, Device, Entry},
};

const SCHEMA: &str = "CREATE TABLE shelf (id TEXT PRIMARY KEY);
    CREATE TABLE item (id TEXT PRIMARY KEY, shelf TEXT REFERENCES shelf ON DELETE CASCADE);
    CREATE TABLE label (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL, shelf TEXT REFERENCES shelf ON DELETE CASCADE,
      PRIMARY KEY (circle, id)
    );";

/// One device that has folded these writes, one for which a reset has given up the second, and the last write.
fn before_and_after_a_reset(writes: &[&str]) -> (Device, Device, Entry) {
    let [mut before, mut after] = [(); 2].map(|()| Device::new(SCHEMA, &[A]));
    let mut last = None;
    for (index, sql) in writes.iter().enumerate() {
        let entry = before.write(sql);
        match index {
            1 => drop(after.write("INSERT INTO shelf VALUES ('other')")),
            _ => drop(after.fold(&entry)),
        }
        last = Some(entry);
    }
    (before, after, last.unwrap())
}

#[test]
fn a_restore_loses_if_its_ordinals_have_passed_to_other_rows() {
    // The given-up write had kept one row from the delete, so the ordinal of the next row is there all the same.
    let (mut before, mut after, delete) = before_and_after_a_reset(&[
        "INSERT INTO shelf VALUES ('top'); INSERT INTO label VALUES ($A, 'a', 'top'), ($A, 'b', 'top')",
        "DELETE FROM label WHERE id = 'a'",
        "DELETE FROM shelf WHERE id = 'top'",
    ]);
    let restore = before.rows.resolver().draft_restoration(delete.id, None);
    let restore = Entry::new(restore.unwrap().parts);
    assert_eq!(before.loss(&restore), None);
    assert_eq!(before.read("SELECT id FROM label"), ["b"]);
    assert_eq!(after.loss(&restore), Some(Loss::AlreadyResolved));
    assert_eq!(
        after.read("SELECT count(*) FROM circlestore_conflicts WHERE table_name = 'label'"),
        ["2"]
    );
}

#[test]
fn an_undo_loses_if_its_ordinals_have_passed_to_other_rows() {
    let (mut before, mut after, delete) = before_and_after_a_reset(&[
        "INSERT INTO shelf VALUES ('top'); INSERT INTO item VALUES ('a', 'top'), ('b', 'top')",
        "DELETE FROM item WHERE id = 'a'",
        "DELETE FROM shelf WHERE id = 'top'",
    ]);
    let undo = first_write(&before, &delete, Audience::Store, BEN);
    assert_eq!(before.loss(&undo), None);
    assert_eq!(before.read("SELECT id FROM item"), ["b"]);
    assert_eq!(after.loss(&undo), Some(Loss::AlreadyResolved));
    after.undo(&delete, BEN);
    assert_eq!(after.read("SELECT id FROM item ORDER BY id"), ["a", "b"]);
}
