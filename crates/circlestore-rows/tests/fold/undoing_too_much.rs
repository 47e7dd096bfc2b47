//! An undo brings back only what the delete took, and takes back nothing that has been done since.

use circlestore_protocol::Audience;

use crate::{
    deleted_rows::{catch_up_by_checkpoints, first_write, publisher_and_loader},
    device::{A, BEN, Device, Entry},
    undeleting::DELETE,
};

const TAGS: &str = "
    CREATE TABLE tag (id TEXT PRIMARY KEY, remark);
    CREATE TABLE alias (tag TEXT REFERENCES tag ON UPDATE CASCADE ON DELETE CASCADE, name TEXT, PRIMARY KEY (tag, name))";
const RENAME: &str = "UPDATE tag SET id = 'w' WHERE id = 'x'";
const ALL: &str = "SELECT id FROM tag UNION ALL SELECT tag || name FROM alias ORDER BY 1";

/// Three tags of so many bytes, two of which have an alias.
fn with_tags(bytes: usize) -> Device {
    let mut device = Device::new(TAGS, &[]);
    for id in ["x", "y", "z"] {
        device.write(&format!(
            "INSERT INTO tag VALUES ('{id}', zeroblob({bytes}))"
        ));
    }
    device.write("INSERT INTO alias VALUES ('x', '1'), ('y', '2')");
    device
}

#[test]
fn an_undo_does_not_copy_the_rows_whose_keys_its_write_updated() {
    // The fold does not hold the larger rows in memory.
    for bytes in [1, 1 << 20] {
        let mut device = with_tags(bytes);
        let write = device.write(&format!("{RENAME}; DELETE FROM tag WHERE id > 'x'"));
        assert_eq!(device.undo(&write, BEN).1, 0);
        assert_eq!(device.read(ALL), ["w", "w1", "y", "y2", "z"]);
    }
}

#[test]
fn an_update_of_a_key_is_no_delete_even_when_it_is_restored() {
    let mut device = with_tags(1);
    let lost = device.make(RENAME);
    device.write("UPDATE tag SET remark = 'edited'");
    assert!(device.loss(&lost).is_some());
    let restore = device.rows.resolver().draft_restoration(lost.id, None);
    assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    device.write("UPDATE tag SET id = 'v' WHERE id = 'y'");
    assert_eq!(device.read(ALL), ["v", "v2", "w", "w1", "z"]);
    assert_eq!(device.read("SELECT * FROM circlestore_deletions"), [""; 0]);
}

const WARDS: &str = "SELECT ward FROM trolley UNION ALL SELECT home FROM chart WHERE id = 'out'";
const CLEARING: [&str; 2] = [
    "UPDATE trolley SET ward = 'x' WHERE id = 'u'; UPDATE chart SET home = 'x'",
    "UPDATE trolley SET ward = NULL; UPDATE chart SET home = NULL",
];
const REPLACING: [&str; 2] = [
    "DELETE FROM trolley WHERE id = 'u'; DELETE FROM chart",
    "INSERT INTO trolley VALUES ('u', NULL); INSERT INTO chart VALUES ($A, 'out', NULL, NULL)",
];

fn wards(device: &Device) -> Vec<String> {
    device.read(&format!("{WARDS} ORDER BY 1"))
}

#[test]
fn an_undo_leaves_a_reference_that_has_been_cleared_since_or_is_a_new_rows() {
    for writes in [CLEARING, REPLACING] {
        let [mut member, mut loader] = publisher_and_loader();
        let delete = member.write(DELETE);
        loader.fold(&delete);
        writes.iter().for_each(|sql| drop(member.write(sql)));
        catch_up_by_checkpoints(&mut loader, &mut member);
        for mut device in [member, loader] {
            assert_eq!(device.undo(&delete, BEN).1, 0);
            assert_eq!(wards(&device), ["null", "null", "w"], "{writes:?}");
        }
    }
}

#[test]
fn a_late_write_that_clears_a_reference_yields_to_an_undo_only_if_it_repeats_the_delete() {
    let cases = [("UPDATE ward SET name = 'East'", "null"), (DELETE, "w")];
    for (sql, expected) in cases {
        let mut device = Device::new(
            "CREATE TABLE ward (id TEXT PRIMARY KEY, name TEXT);
             CREATE TABLE nurse (id TEXT PRIMARY KEY, ward TEXT REFERENCES ward ON DELETE SET NULL)",
            &[],
        );
        device
            .write("INSERT INTO ward VALUES ('w', 'West'); INSERT INTO nurse VALUES ('Ada', 'w')");
        let late = device.make(&format!("UPDATE nurse SET ward = NULL; {sql}"));
        let delete = device.write(DELETE);
        assert_eq!(device.loss(&late), None);
        assert_eq!(device.undo(&delete, BEN).1, 0);
        assert_eq!(device.read("SELECT ward FROM nurse"), [expected], "{sql}");
    }
}

#[test]
fn a_row_that_has_been_deleted_and_brought_back_gets_its_reference_back_too() {
    let [mut member, _] = publisher_and_loader();
    let deletes = [DELETE, REPLACING[0]].map(|sql| member.write(sql));
    for delete in deletes.iter().rev() {
        assert_eq!(member.undo(delete, BEN).1, 0);
    }
    assert_eq!(wards(&member), ["w"; 3]);
}

#[test]
fn an_undo_that_was_queued_first_sets_the_references_that_nobody_has_cleared() {
    let [mut member, _] = publisher_and_loader();
    let delete = member.write(DELETE);
    member.fold(&first_write(&member, &delete, Audience::Store, BEN));
    let relinking = first_write(&member, &delete, Audience::Store, BEN);
    member.write(CLEARING[0]);

    // To confirm the clearing where it is would leave an undo on top of it as it was shown.
    let clearing = member.make(CLEARING[1]);
    let (_, shown) = member.show(&clearing);
    let (next, write) = (member.position.next(), clearing.seen_by(&[A]));
    assert!(
        member
            .rows
            .confirm_in_place(next, &write, shown.clone())
            .unwrap()
            .is_none()
    );
    member.rows.shown().undo(&shown).unwrap();

    assert_eq!([clearing, relinking].map(|it| member.loss(&it)), [None; 2]);
    assert_eq!(wards(&member), ["null", "null", "w"]);
}

#[test]
fn only_the_reference_that_was_given_its_default_on_purpose_keeps_it() {
    let mut device = Device::new(
        "CREATE TABLE ward (id TEXT PRIMARY KEY);
         CREATE TABLE nurse (name TEXT, n INTEGER, home TEXT DEFAULT 'pool' REFERENCES ward ON DELETE SET DEFAULT,
           today TEXT REFERENCES ward ON DELETE SET NULL, PRIMARY KEY (n, name))",
        &[],
    );
    device.write("INSERT INTO ward VALUES ('pool'), ('w'), ('x'); INSERT INTO nurse VALUES ('Ada', 1, 'w', 'w')");
    let delete = device.write(DELETE);
    device.migrate("ALTER TABLE nurse ADD shift TEXT");
    device.write("UPDATE nurse SET home = 'x'");
    device.write("UPDATE nurse SET home = 'pool'");
    assert_eq!(device.undo(&delete, BEN).1, 0);
    assert_eq!(device.read("SELECT home, today FROM nurse"), ["pool|w"]);
}
