//! Undoing a delete, from the records that the fold files of it.

use circlestore_protocol::{Audience, UserId, limits};
use circlestore_rows::{Draft, ImportMode, Onto, UndoStage};

use crate::device::{A, BEN, CLEO, Device, Entry, MAY};

pub const SCHEMA: &str = "
    CREATE TABLE ward (id TEXT PRIMARY KEY, name TEXT, secret TEXT);
    CREATE TABLE bed (id INTEGER PRIMARY KEY, text TEXT, ward TEXT REFERENCES ward ON DELETE CASCADE);
    CREATE TABLE trolley (id TEXT PRIMARY KEY, ward TEXT REFERENCES ward ON DELETE SET NULL);
    CREATE TABLE report ( /* write: author(author) */ /* delete: admins */
      id TEXT PRIMARY KEY, author TEXT REFERENCES circlestore_users, ward TEXT REFERENCES ward ON DELETE CASCADE);
    CREATE TABLE page (id TEXT PRIMARY KEY, report TEXT REFERENCES report ON DELETE CASCADE);
    CREATE TABLE chart (
      audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT,
      bed INTEGER REFERENCES bed ON DELETE CASCADE, home TEXT REFERENCES ward ON DELETE SET NULL,
      PRIMARY KEY (audience, id));";
pub const ROWS: &str = "INSERT INTO ward VALUES ('w', 'East', 'code'), ('x', 'West', NULL); INSERT INTO bed VALUES (1, '', 'w');
    INSERT INTO trolley VALUES ('t', 'w'), ('u', 'w'); INSERT INTO chart VALUES ($A, 'in', 1, 'w'), ($A, 'out', NULL, 'w')";
pub const DELETE: &str = "DELETE FROM ward WHERE id = 'w'";

impl Device {
    /// Folds each write of an undo at once. Returns how many there were, and how many rows are left.
    pub fn undo(&mut self, delete: &Entry, author: UserId) -> (usize, usize) {
        self.undo_onto(delete, author, Onto::SameRows)
    }

    pub fn undo_onto(&mut self, delete: &Entry, author: UserId, onto: Onto) -> (usize, usize) {
        let undo =
            self.rows
                .undo_planner()
                .start_undeleting(delete.id, None, (author, false), onto);
        let (undo, mut writes, mut left) = (undo.unwrap(), 0, 0);
        let mut fold = |device: &mut Self, draft: Draft| {
            let bytes = draft.parts.values().map(|it| it.encode().len());
            assert!(bytes.sum::<usize>() <= limits::WRITE_BYTES);
            assert_eq!(
                device.loss(&Entry {
                    author,
                    ..Entry::new(draft.parts)
                }),
                None
            );
            writes += 1;
        };
        for &audience in undo.audiences() {
            for stage in [UndoStage::Rows, UndoStage::References] {
                if stage == UndoStage::References
                    && let Some(draft) = (self.rows.undo_planner())
                        .draft_return_of_set_aside(&undo, audience)
                        .unwrap()
                {
                    fold(self, draft);
                }
                let mut progress = stage.into();
                while let Some(steps) = (self.rows.undo_planner())
                    .plan_next(&undo, audience, &mut progress)
                    .unwrap()
                {
                    for step in steps {
                        fold(self, self.rows.restore_planner().draft_step(step).unwrap());
                    }
                }
            }
            left += self
                .rows
                .undo_planner()
                .count_still_deleted(&undo, audience)
                .unwrap();
        }
        (writes, left)
    }

    /// Folds a `Forget` of all that has been deleted so far, in each audience.
    pub fn forget_all(&mut self) {
        let (through, circles) = (self.position, self.circles.clone());
        for audience in circles.into_iter().map(Into::into).chain([Audience::Store]) {
            self.position = self.position.next();
            (self.rows.forget_deletions(audience, self.position, through)).unwrap();
        }
    }

    pub fn all_rows(&self) -> [Vec<String>; 6] {
        ["ward", "bed", "trolley", "report", "page", "chart"]
            .map(|table| self.read(&format!("SELECT * FROM {table} ORDER BY id")))
    }
}

pub fn with_rows() -> Device {
    let mut device = Device::new(SCHEMA, &[A]);
    device.write(ROWS);
    device
}

#[test]
fn an_undo_brings_back_cascades_and_nulled_references_in_the_store_and_in_circles() {
    let mut device = with_rows();
    let before = device.all_rows();
    let delete = device.write(DELETE);
    assert_eq!(device.undo(&delete, CLEO), (2, 0));
    assert_eq!((device.all_rows(), device.conflicts()), (before, vec![]));
    assert_eq!(device.undo(&delete, CLEO), (0, 0));
}

#[test]
fn an_undo_leaves_alone_what_has_been_set_since() {
    let mut device = with_rows();
    let delete = device.write(DELETE);
    device.write("INSERT INTO ward VALUES ('w', 'East', 'code'); UPDATE trolley SET ward = 'x' WHERE id = 'u'");
    assert_eq!(device.undo_onto(&delete, BEN, Onto::PresentRows).1, 0);
    assert_eq!(
        device.read("SELECT name FROM trolley JOIN ward ON ward.id = ward ORDER BY trolley.id"),
        ["East", "West"]
    );
}

#[test]
fn an_undo_leaves_alone_a_different_row_under_a_deleted_ones_key() {
    let mut device = with_rows();
    let delete = device.write(DELETE);
    device.write("INSERT INTO ward (id, name) VALUES ('w', 'New')");
    let before = device.all_rows();
    assert_eq!(device.undo(&delete, BEN), (0, 6));
    assert_eq!(device.all_rows(), before);
}

#[test]
fn a_repeated_undo_leaves_alone_what_has_been_moved_deleted_or_nulled_since_the_first() {
    let mut device = with_rows();
    device.write("INSERT INTO chart VALUES ('store', 'moved', NULL, 'w')");
    let delete = device.write(&format!("DELETE FROM chart WHERE id = 'moved'; {DELETE}"));
    assert_eq!(device.undo(&delete, BEN).1, 0);
    let key = ["moved".into()];
    let moving = (device.rows).draft_move("chart", &key, Audience::Store, A.into());
    assert_eq!(device.loss(&Entry::new(moving.unwrap().parts)), None);
    device.write("UPDATE bed SET text = 'broken'; UPDATE trolley SET ward = NULL WHERE id = 't'");
    let later = device.write("DELETE FROM bed");
    device.migrate("ALTER TABLE bed ADD COLUMN size INTEGER DEFAULT 1; ALTER TABLE bed RENAME TO cot; ALTER TABLE cot RENAME TO bed");
    let rows = device.all_rows();

    let mut newcomer = Device::blank(&[A]);
    for audience in [Audience::Store, A.into()] {
        let checkpoint = device.publish(audience, None);
        newcomer.load(&checkpoint, ImportMode::Install).unwrap();
    }
    newcomer.position = device.position;
    for device in [&mut device, &mut newcomer] {
        let outcome = device.undo(&delete, BEN);
        assert_eq!(device.all_rows(), rows);
        assert_eq!(outcome, (0, 0));
        assert_eq!(device.undo(&later, BEN).1, 0);
        assert_eq!(device.read("SELECT text FROM bed"), ["broken"]);
    }
}

#[test]
fn a_row_still_comes_back_after_another_with_its_key_has() {
    let mut device = with_rows();
    let delete = "DELETE FROM ward WHERE id = 'x'";
    let first = device.write(delete);
    device.write("INSERT INTO ward VALUES ('x', 'Another', NULL)");
    let second = device.write(delete);
    assert_eq!(device.undo(&second, BEN), (1, 0));
    device.write(delete);
    assert_eq!(device.undo(&first, BEN), (1, 0));
    assert_eq!(
        device.read("SELECT name FROM ward WHERE id = 'x'"),
        ["West"]
    );
}

#[test]
fn a_row_still_comes_back_after_another_that_differs_only_in_a_reference_has() {
    let mut device = with_rows();
    let delete = "DELETE FROM trolley WHERE id = 't'";
    let first = device.write(delete);
    device.write("INSERT INTO trolley VALUES ('t', 'x')");
    let second = device.write(delete);
    assert_eq!(device.undo(&second, BEN), (1, 0));
    device.write(delete);
    assert_eq!(device.undo(&first, BEN), (1, 0));
    assert_eq!(
        device.read("SELECT ward FROM trolley WHERE id = 't'"),
        ["w"]
    );
}

#[test]
fn each_delete_of_a_row_can_be_undone_once_also_after_an_undo_has_lost() {
    let mut device = with_rows();
    let before = device.all_rows();
    for _ in 0..3 {
        let delete = device.write(DELETE);
        let planner = device.rows.undo_planner();
        let undo = planner.start_undeleting(delete.id, None, (CLEO, false), Default::default());
        let steps = planner
            .plan_next(&undo.unwrap(), Audience::Store, &mut UndoStage::Rows.into())
            .unwrap();
        let lost = (device.rows.restore_planner()).draft_step(steps.unwrap().remove(0));
        device.write("INSERT INTO ward (id) VALUES ('w')");
        assert!(device.loss(&Entry::new(lost.unwrap().parts)).is_some());
        device.write(DELETE);
        assert_eq!(device.undo(&delete, BEN), (2, 0));
        assert_eq!(device.all_rows(), before);
    }
}

#[test]
fn a_row_that_is_too_large_for_one_write_comes_back_only_once() {
    let mut device = with_rows();
    for column in ["name", "secret"] {
        device.write(&format!(
            "UPDATE ward SET {column} = printf('%.*c', 1500000, 'a') WHERE id = 'x'"
        ));
    }
    let sql = "DELETE FROM ward WHERE id = 'x'";
    let first = device.write(sql);
    assert_eq!(device.undo(&first, BEN), (1, 0));
    let second = device.write(sql);
    assert_eq!(device.undo(&first, BEN), (0, 0));
    assert_eq!(device.undo(&second, BEN), (1, 0));
}

#[test]
fn an_undo_neither_returns_nor_counts_a_row_whose_conflict_was_dismissed() {
    let mut device = with_rows();
    let delete = device.write(DELETE);
    let dismissal = device.rows.resolver().draft_dismissal(delete.id, None);
    assert_eq!(device.loss(&Entry::new(dismissal.unwrap().parts)), None);
    assert_eq!(device.undo(&delete, CLEO).1, 0);
    assert_eq!(device.read("SELECT id || home FROM chart"), ["outw"]);
}

#[test]
fn a_row_that_was_set_aside_returned_and_deleted_again_comes_back_with_the_later_delete() {
    let mut device = with_rows();
    let before = device.all_rows();
    let first = device.write(DELETE);
    device.undo(&first, CLEO);
    let second = device.write("DELETE FROM chart WHERE id = 'in'");
    assert_eq!(device.undo(&first, CLEO), (0, 0));
    assert_eq!(device.undo(&second, CLEO), (1, 0));
    assert_eq!(device.all_rows(), before);
}

#[test]
fn an_undo_that_is_larger_than_a_write_takes_several() {
    let mut device = with_rows();
    for _ in 0..4 {
        device.write(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 150)
             INSERT INTO bed (text, ward) SELECT hex(randomblob(5000)), 'w' FROM n",
        );
    }
    for column in ["name", "secret"] {
        device.write(&format!(
            "UPDATE ward SET {column} = hex(randomblob(700000)) WHERE id = 'w'"
        ));
    }
    let before = device.all_rows();
    let delete = device.write(DELETE);
    let (writes, left) = device.undo(&delete, BEN);
    assert!(writes > 5 && left == 0 && device.all_rows() == before);
}

#[test]
fn a_row_with_an_author_and_its_children_come_back_when_she_undoes() {
    let mut device = with_rows();
    device.write(&format!(
        "INSERT INTO report VALUES ('r', '{BEN}', 'w'); INSERT INTO page VALUES ('p', 'r')"
    ));
    let before = device.all_rows();
    let mut delete = Entry::new(device.draft(DELETE).unwrap().parts);
    (delete.author, delete.by_admin) = (CLEO, true);
    assert_eq!(device.loss(&delete), None);
    assert_eq!(device.undo(&delete, MAY).1, 2);
    assert_eq!(device.undo(&delete, BEN), (1, 0));
    assert_eq!(device.all_rows(), before);
}

#[test]
fn a_migration_converts_what_is_undone_and_erases_what_it_drops() {
    let mut device = with_rows();
    let delete = device.write(DELETE);
    device.migrate(
        "ALTER TABLE ward DROP COLUMN secret; UPDATE ward SET name = upper(name); DROP TABLE page",
    );
    assert!(
        !device
            .read("SELECT content FROM circlestore_deletions")
            .concat()
            .contains("code")
    );
    assert_eq!(device.undo(&delete, BEN).1, 0);
    assert_eq!(
        device.read("SELECT * FROM ward ORDER BY id"),
        ["w|EAST", "x|WEST"]
    );
}

#[test]
fn nothing_is_noted_of_a_move_or_kept_of_a_purged_circle() {
    let mut device = with_rows();
    let key = ["in".into()];
    let moving = device
        .rows
        .draft_move("chart", &key, A.into(), Audience::Store);
    assert_eq!(device.loss(&Entry::new(moving.unwrap().parts)), None);
    device.write("DELETE FROM chart WHERE id = 'out'");
    assert_eq!(
        device.read("SELECT content ->> 'id' FROM circlestore_deletions"),
        ["out"]
    );
    device.rows.purge(A).unwrap();
    assert!(
        device
            .read("SELECT 1 FROM circlestore_deletions")
            .is_empty()
    );
}

/// Types a ward that has been replaced in again.
pub const TYPED_AGAIN: &str = "INSERT INTO ward VALUES ('w', 'East', 'code')";

#[test]
fn an_undo_of_a_replace_sets_the_references_that_it_nulled_only_onto_the_present_row() {
    let mut device = Device::new(SCHEMA.split("CREATE TABLE chart").next().unwrap(), &[]);
    device.write(ROWS.split("INSERT INTO chart").next().unwrap());
    let replace = device.write("REPLACE INTO ward (id, name) VALUES ('w', 'New')");
    let linked = "SELECT count(ward) FROM trolley";
    assert_eq!(device.undo(&replace, BEN).0, 0);
    assert_eq!(device.read(linked), ["0"]);
    assert_eq!(device.undo_onto(&replace, BEN, Onto::PresentRows).1, 0);
    assert_eq!(device.read(linked), ["2"]);
}

pub const CARE: &str = "
    CREATE TABLE patient (id TEXT PRIMARY KEY); /* sets aside: protected rows */
    CREATE TABLE medication (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
        patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id));
    CREATE TABLE dose (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, medication TEXT,
        PRIMARY KEY (circle, id), FOREIGN KEY (circle, medication) REFERENCES medication ON DELETE CASCADE);";
pub const MEDICATIONS: &str = "INSERT INTO patient VALUES ('p');
    INSERT INTO medication VALUES ($A, 'aspirin', 'p'), ($A, 'warfarin', 'p');
    INSERT INTO dose SELECT circle, id || ' dose', id FROM medication";
pub const IN_CARE: &str = "SELECT id FROM medication UNION SELECT id FROM dose";

/// The patient's delete reaches the log just before `sql`, and is undone. Returns the write of `sql`.
fn stopped_beside_a_delete(schema: &str, sql: &str) -> (Device, Entry) {
    let mut device = Device::new(schema, &[A]);
    device.write(MEDICATIONS);
    let stop = device.make(sql);
    let delete = device.write("DELETE FROM patient");
    assert_eq!(device.loss(&stop), None);
    assert_eq!(device.undo(&delete, BEN).1, 0);
    (device, stop)
}

#[test]
fn a_row_whose_delete_applied_does_not_come_back_with_its_parent_and_that_delete_can_be_undone() {
    for (sql, left) in [
        (
            "DELETE FROM medication WHERE id = 'warfarin'",
            &["aspirin", "aspirin dose"][..],
        ),
        (
            "DELETE FROM dose; INSERT INTO patient VALUES ('other')",
            &["aspirin", "warfarin"],
        ),
        ("DELETE FROM medication", &[]),
    ] {
        let (mut device, stop) = stopped_beside_a_delete(CARE, sql);
        assert_eq!(device.read(IN_CARE), left, "{sql}");
        assert_eq!(device.conflicts(), [""; 0]);
        assert_eq!(device.undo(&stop, BEN).1, 0);
        assert_eq!(device.read(IN_CARE).len(), 4, "{sql}");
    }
}

#[test]
fn a_deleted_row_comes_back_if_a_row_that_was_set_aside_with_it_needs_it() {
    let mut device = Device::new(CARE, &[A]);
    device.write(MEDICATIONS);
    let delete = device.write("DELETE FROM patient");
    device.write(
        "INSERT INTO patient VALUES ('p'); INSERT INTO medication VALUES ($A, 'aspirin', 'p')",
    );
    device.write("DELETE FROM medication");
    assert_eq!(device.undo_onto(&delete, BEN, Onto::PresentRows).1, 0);
    assert_eq!(device.read(IN_CARE).len(), 4);
}

#[test]
fn a_row_under_a_write_rule_whose_delete_applied_does_not_come_back_with_its_parent() {
    let schema = CARE.replace("dose (", "dose ( /* delete: managers */ ");
    let mut device = Device::new(&schema, &[A]);
    device.write(MEDICATIONS);
    let stop = Entry::new(device.draft("DELETE FROM dose").unwrap().parts);
    let delete = device.write("DELETE FROM patient");
    assert_eq!(
        device.loss(&Entry {
            author: MAY,
            ..stop
        }),
        None
    );
    device.undo(&delete, MAY);
    assert_eq!(
        device.read("SELECT id FROM dose"),
        [""; 0],
        "a deleted row has come back"
    );
}

#[test]
fn a_row_under_a_write_rule_comes_back_unless_its_delete_was_rightful() {
    let schema = CARE.replace("dose (", "dose ( /* delete: managers */ ");
    for (author, loads, left) in [
        (MAY, false, 0),
        (BEN, false, 4),
        (MAY, true, 0),
        (BEN, true, 4),
    ] {
        let [mut device, mut joiner] = [&[A][..], &[]].map(|it| Device::new(&schema, it));
        joiner.fold(&device.write(MEDICATIONS));
        let stop = Entry::new(device.draft("DELETE FROM medication").unwrap().parts);
        let delete = device.write("DELETE FROM patient");
        joiner.fold(&delete);
        let stop = Entry { author, ..stop };
        assert_eq!(device.loss(&stop), None);
        if loads {
            joiner.fold(&stop);
            joiner.circles.push(A);
            joiner
                .load(&device.publish(A, None), ImportMode::Install)
                .unwrap();
            device = joiner;
        }
        device.undo(&delete, MAY);
        assert_eq!(device.read(IN_CARE).len(), left);
    }
}

#[test]
fn a_row_whose_delete_applied_stays_deleted_for_as_long_as_a_conflict_has_it() {
    let mut device = Device::new(CARE, &[A]);
    device.write(MEDICATIONS);
    let stop = device.make("DELETE FROM medication WHERE id = 'warfarin'");
    let delete = device.write("DELETE FROM patient");
    device.fold(&stop);
    for _ in 0..2 {
        device.forget_all();
    }
    let restore = device.rows.resolver().draft_restoration(delete.id, None);
    assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    assert_eq!(device.read(IN_CARE), ["aspirin", "aspirin dose"]);

    device.forget_all();
    assert_eq!(device.read("SELECT 1 FROM circlestore_deletions"), [""; 0]);
}

/// As `stopped_beside_a_delete`, where the delete also sets aside a row that fills the fold's search.
fn stopped_behind_a_mebibyte(mut device: Device) -> (Device, Entry, Entry) {
    device.write(MEDICATIONS);
    device.write("INSERT INTO medication VALUES ($A, 'z' || hex(zeroblob(600000)), 'p')");
    let stop = device.make("DELETE FROM medication WHERE id = 'warfarin'");
    let delete = device.write("DELETE FROM patient");
    device.fold(&stop);
    (device, stop, delete)
}

fn short_rows_in_care(device: &Device) -> Vec<String> {
    let rows = device.read(IN_CARE).into_iter();
    rows.filter(|it| it.len() < 100).collect()
}

#[test]
fn a_row_whose_delete_applied_does_not_come_back_from_behind_a_mebibyte_of_conflicts() {
    let (mut device, stop, delete) = stopped_behind_a_mebibyte(Device::new(CARE, &[A]));
    device.migrate("ALTER TABLE medication RENAME COLUMN patient TO taker");
    device.undo(&delete, BEN);
    assert_eq!(short_rows_in_care(&device), ["aspirin", "aspirin dose"]);
    assert_eq!(device.undo(&stop, BEN).1, 0);
    assert_eq!(short_rows_in_care(&device).len(), 4);
}

#[test]
fn a_delete_from_behind_a_mebibyte_of_conflicts_outlasts_the_retention() {
    let (mut device, _, delete) = stopped_behind_a_mebibyte(Device::new(CARE, &[A]));
    for _ in 0..2 {
        device.forget_all();
    }
    let restore = device.rows.resolver().draft_restoration(delete.id, None);
    assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    assert_eq!(short_rows_in_care(&device), ["aspirin", "aspirin dose"]);
}

#[test]
fn a_row_under_a_write_rule_does_not_come_back_from_behind_a_mebibyte_of_conflicts() {
    let schema = CARE.replace("dose (", "dose ( /* delete: managers */ ");
    let mut device = Device::new(&schema, &[A]);
    device.write(MEDICATIONS);
    device.write("INSERT INTO medication VALUES ($A, 'z' || hex(zeroblob(600000)), 'p')");
    let stop = Entry::new(device.draft("DELETE FROM dose").unwrap().parts);
    let delete = device.write("DELETE FROM patient");
    assert_eq!(
        device.loss(&Entry {
            author: MAY,
            ..stop
        }),
        None
    );
    device.undo(&delete, MAY);
    let back = device.read("SELECT 1 FROM dose");
    assert_eq!(back, [""; 0], "a deleted row has come back");
}

#[test]
fn a_circles_reference_that_a_delete_in_the_store_nulled_is_remembered_while_it_stays_null() {
    let mut device = Device::new(SCHEMA, &[A]);
    device.write(ROWS);
    device.write(
        "DELETE FROM chart WHERE id = 'in'; INSERT INTO chart VALUES ($A, 'moved', NULL, 'w')",
    );
    let delete = device.write(DELETE);
    device.write("UPDATE chart SET home = 'x' WHERE id = 'moved'");
    for _ in 0..2 {
        device.forget_all();
        let kept = device.read("SELECT content FROM circlestore_deletions");
        assert_eq!(kept, [r#"{"id":"out","home":"w"}"#]);
    }
    device.write("INSERT INTO ward VALUES ('w', 'East', 'code')");
    assert_eq!(device.undo_onto(&delete, BEN, Onto::PresentRows), (1, 0));
    assert_eq!(
        device.read("SELECT home FROM chart ORDER BY id"),
        ["x", "w"]
    );
}

#[test]
fn an_undo_sets_the_references_that_still_have_the_default_which_the_delete_gave_them() {
    let mut device = Device::new(
        "CREATE TABLE ward (id TEXT PRIMARY KEY);
         CREATE TABLE bed (id TEXT PRIMARY KEY, ward TEXT DEFAULT 0 REFERENCES ward ON DELETE SET DEFAULT)",
        &[],
    );
    device.write("INSERT INTO ward VALUES (0), ('w'), ('x'); INSERT INTO bed VALUES ('a', 'w'), ('b', 'w'), ('c', 0)");
    let delete = device.write(DELETE);
    device.write("UPDATE bed SET ward = 'x' WHERE id = 'b'");
    assert_eq!(device.undo(&delete, BEN).1, 0);
    assert_eq!(
        device.read("SELECT ward FROM bed ORDER BY id"),
        ["w", "x", "0"]
    );
}

/// A parent of this size takes more than 16 MiB as text.
fn with_a_large_parent_deleted() -> (Device, Entry) {
    let schema = CARE.replacen("PRIMARY KEY", "PRIMARY KEY, a, b", 1);
    let mut device = Device::new(&schema, &[A]);
    device.write(&MEDICATIONS.replace("('p')", "('p', NULL, NULL)"));
    for column in ["a", "b"] {
        device.write(&format!(
            "UPDATE patient SET {column} = printf('%.*c', 1500000, char(1))"
        ));
    }
    let delete = device.write("DELETE FROM patient");
    (device, delete)
}

/// Folds each write of a restore at once, and returns the name of the first failure.
pub fn restore(device: &mut Device, delete: &Entry) -> Result<(), &'static str> {
    let fold = |device: &mut Device, draft: Draft| {
        let bytes = draft.parts.values().map(|it| it.encode().len());
        assert!(bytes.sum::<usize>() <= limits::WRITE_BYTES);
        // Only a part in the store can need an admin.
        let entry = Entry {
            by_admin: draft.parts.len() == 1,
            ..Entry::new(draft.parts)
        };
        device.loss(&entry).map_or(Ok(()), |it| Err(it.name()))
    };
    let steps = device.rows.restore_planner().plan_parents(delete.id, None);
    for step in steps.unwrap() {
        let draft = device.rows.restore_planner().draft_step(step).unwrap();
        fold(device, draft)?;
    }
    // The rows return with parents that go ahead as an undo.
    if device.conflicts().is_empty() {
        return Ok(());
    }
    let draft = device.rows.resolver().draft_restoration(delete.id, None);
    fold(device, draft.map_err(|it| it.name())?)
}

#[test]
fn a_restore_brings_back_a_parent_of_any_size() {
    let (mut device, delete) = with_a_large_parent_deleted();
    device.forget_all();
    assert_eq!(restore(&mut device, &delete), Ok(()));
    let patient = device.read("SELECT length(a || b) FROM patient");
    assert_eq!(patient, ["3000000"]);
    assert_eq!(device.read(IN_CARE).len(), 4);
}

#[test]
fn a_restore_brings_back_only_the_large_rows_that_its_own_rows_need() {
    let mut device = Device::new(
        "CREATE TABLE ward (id TEXT PRIMARY KEY, a, b);
         CREATE TABLE bed (id TEXT PRIMARY KEY, ward TEXT REFERENCES ward ON DELETE CASCADE);
         CREATE TABLE chart (circle TEXT REFERENCES circlestore_circles,
           bed TEXT REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, bed))",
        &[A],
    );
    device.write("INSERT INTO ward (id) VALUES ('w'), ('x'); INSERT INTO bed VALUES ('b', 'w'); INSERT INTO chart VALUES ($A, 'b')");
    for (column, ward) in [("a", "w"), ("b", "w"), ("a", "x"), ("b", "x")] {
        device.write(&format!(
            "UPDATE ward SET {column} = printf('%.*c', 1500000, char(1)) WHERE id = '{ward}'"
        ));
    }
    let delete = device.write("DELETE FROM ward");
    assert_eq!(restore(&mut device, &delete), Ok(()));
    let wards = device.read("SELECT id, length(a || b) FROM ward");
    assert_eq!(wards, ["w|3000000"]);
    assert_eq!(device.read("SELECT bed FROM chart"), ["b"]);
}

#[test]
fn a_restore_brings_back_the_small_parent_of_a_large_parent_and_an_undo_needs_none() {
    for is_back in [false, true] {
        let mut device = Device::new(
            "CREATE TABLE ward (id TEXT PRIMARY KEY);
             CREATE TABLE bed (id TEXT PRIMARY KEY, a, b, ward TEXT REFERENCES ward ON DELETE CASCADE);
             CREATE TABLE chart (circle TEXT REFERENCES circlestore_circles,
               bed TEXT REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, bed))",
            &[A],
        );
        device.write("INSERT INTO ward VALUES ('w'); INSERT INTO bed (id, ward) VALUES ('b', 'w'); INSERT INTO chart VALUES ($A, 'b')");
        for column in ["a", "b"] {
            device.write(&format!(
                "UPDATE bed SET {column} = printf('%.*c', 1500000, char(1))"
            ));
        }
        let delete = device.write("DELETE FROM ward");
        device.migrate("ALTER TABLE bed RENAME COLUMN a TO first");
        if is_back {
            while device.read("SELECT id FROM bed").is_empty() {
                let undo = crate::deleted_rows::first_write(&device, &delete, Audience::Store, BEN);
                assert_eq!(device.loss(&undo), None);
            }
            device.write("UPDATE bed SET first = 'x', b = 'y', ward = NULL");
        } else {
            assert_eq!(restore(&mut device, &delete), Ok(()));
        }
        let beds = device.read("SELECT length(first || b), ward NOT NULL FROM bed");
        assert_eq!(beds, [if is_back { "2|0" } else { "3000000|1" }]);
        assert_eq!(device.read("SELECT bed FROM chart"), ["b"]);
    }
}

/// A device that loads the checkpoints of the store and the circle.
pub fn joining_from(device: &mut Device) -> Device {
    let mut newcomer = Device::blank(&[A]);
    for audience in [Audience::Store, A.into()] {
        let checkpoint = device.publish(audience, None);
        newcomer.load(&checkpoint, ImportMode::Install).unwrap();
    }
    newcomer.position = device.position;
    newcomer
}

#[test]
fn a_device_that_joins_after_the_retention_restores_a_parent_of_any_size_unless_it_could_be_forged()
{
    for rule in ["anyone", "admins"] {
        let (mut device, delete) = with_a_large_parent_deleted();
        device.migrate(&format!(
            "ALTER TABLE patient SET RULES /* write: {rule} */"
        ));
        device.forget_all();
        let mut newcomer = joining_from(&mut joining_from(&mut device));
        newcomer.forget_all();
        let in_the_store = "SELECT 1 FROM circlestore_deletions WHERE audience = 'store'";
        assert_eq!(newcomer.read(in_the_store), [""; 0]);
        if rule == "admins" {
            assert!(restore(&mut newcomer, &delete).is_err());
            let kept =
                "SELECT length(parents ->> '$[0].content.a') > 0, parents ->> '$[0].unverified'
                FROM circlestore_parents";
            assert_eq!(newcomer.read(kept), ["1|1"]);
            // A member who was there still can.
            newcomer = device;
        }
        assert_eq!(restore(&mut newcomer, &delete), Ok(()));
        let patient = newcomer.read("SELECT length(a || b) FROM patient");
        assert_eq!(patient, ["3000000"]);
        assert_eq!(newcomer.read(IN_CARE).len(), 4);
        newcomer.forget_all();
        assert_eq!(
            newcomer.read("SELECT 1 FROM circlestore_deletions"),
            [""; 0]
        );
    }
}

#[test]
fn a_delete_of_a_row_that_was_set_aside_counts_alike_on_a_device_that_loads_past_it() {
    for (rule, deleter, back) in [
        ("delete: managers", MAY, 2),
        ("delete: managers", BEN, 4),
        ("delete: admins", MAY, 4),
        ("write: append", MAY, 4),
    ] {
        let schema = CARE.replace("dose (", &format!("dose ( /* {rule} */ "));
        let mut member = Device::new(&schema, &[A]);
        member.write(MEDICATIONS);
        member.write("INSERT INTO medication VALUES ($A, 'z' || hex(zeroblob(600000)), 'p')");
        let stop = member.draft("DELETE FROM medication WHERE id = 'warfarin'");
        let stop = Entry {
            author: deleter,
            ..Entry::new(stop.unwrap().parts)
        };
        let delete = member.write("DELETE FROM patient");
        assert_eq!(member.loss(&stop), None);
        member.forget_all();
        let mut joiner = joining_from(&mut member);
        for device in [&mut member, &mut joiner] {
            // She could not delete a dose herself.
            assert_eq!(restore(device, &delete), Ok(()));
            assert_eq!(short_rows_in_care(device).len(), back, "{rule}");
        }
    }
}

#[test]
fn a_restore_leaves_out_a_row_whose_delete_reaches_the_log_just_before_it() {
    let mut device = Device::new(CARE, &[A]);
    device.write(MEDICATIONS);
    let stop = device.make("DELETE FROM medication WHERE id = 'warfarin'");
    let delete = device.write("DELETE FROM patient");
    let restore = device.rows.resolver().draft_restoration(delete.id, None);
    device.fold(&stop);
    assert_eq!(device.undo(&stop, BEN), (0, 2));
    assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    assert_eq!(device.read(IN_CARE), ["aspirin", "aspirin dose"]);
    assert_eq!(device.undo(&stop, BEN), (1, 0));
    assert_eq!(device.read(IN_CARE).len(), 4);
}

#[test]
fn an_undo_counts_a_row_as_left_if_it_was_forgotten_beside_a_reference_that_lasts() {
    let mut device = with_rows();
    let delete = device.write("DELETE FROM chart WHERE id = 'in'; UPDATE chart SET home = NULL");
    for _ in 0..2 {
        device.forget_all();
    }
    assert_eq!(device.undo(&delete, BEN), (1, 1));
    assert_eq!(device.read("SELECT id || home FROM chart"), ["outw"]);
}

#[test]
fn an_undo_leaves_a_reference_that_was_set_since_and_that_a_migration_has_nulled_again() {
    for migration in [
        "DELETE FROM ward",
        "UPDATE trolley SET ward = nullif(ward, 'x'); UPDATE chart SET home = nullif(home, 'x')",
    ] {
        let mut device = with_rows();
        let delete = device.write(DELETE);
        device.write("UPDATE trolley SET ward = 'x' WHERE id = 'u'; UPDATE chart SET home = 'x'");
        device.migrate(migration);
        device.undo(&delete, BEN);
        assert_eq!(
            device.read("SELECT ward FROM trolley ORDER BY id"),
            ["w", "null"],
            "{migration}"
        );
        assert_eq!(
            device.read("SELECT home FROM chart WHERE id = 'out'"),
            ["null"],
            "{migration}"
        );
    }
}
