//! What a device notes of deleted rows, and undoing a delete from that.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use circlestore_protocol::{Audience, Position, UserId, limits};
use circlestore_rows::{
    Access, Draft, Entropy, ImportMode, LaterWrites, OpenedPart, Rows, ShownRows, Undo,
};
use rusqlite::Connection;

use crate::device::{A, BEN, CLEO, Device, Entry, MAY};

const SCHEMA: &str = "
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
const ROWS: &str = "INSERT INTO ward VALUES ('w', 'East', 'code'), ('x', 'West', NULL); INSERT INTO bed VALUES (1, '', 'w');
    INSERT INTO trolley VALUES ('t', 'w'), ('u', 'w'); INSERT INTO chart VALUES ($A, 'in', 1, 'w'), ($A, 'out', NULL, 'w')";
const DELETE: &str = "DELETE FROM ward WHERE id = 'w'";

impl Device {
    /// Folds each write of an undo at once. Returns how many there were, and how many rows are left.
    pub fn undo(&mut self, delete: &Entry, author: UserId) -> (usize, usize) {
        let undo = self
            .rows
            .undo_planner()
            .start_undeleting(delete.id, None, (author, false));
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
            for step in self
                .rows
                .undo_planner()
                .plan_reinsertion(&undo, audience)
                .unwrap()
            {
                fold(self, self.rows.restore_planner().draft_step(step).unwrap());
            }
            if let Some(draft) = self
                .rows
                .undo_planner()
                .draft_return_of_set_aside(&undo, audience)
                .unwrap()
            {
                fold(self, draft);
            }
            for step in self
                .rows
                .undo_planner()
                .plan_relinking(&undo, audience)
                .unwrap()
            {
                fold(self, self.rows.restore_planner().draft_step(step).unwrap());
            }
            left += self
                .rows
                .undo_planner()
                .count_still_deleted(&undo, audience)
                .unwrap();
        }
        (writes, left)
    }

    fn all_rows(&self) -> [Vec<String>; 6] {
        ["ward", "bed", "trolley", "report", "page", "chart"]
            .map(|table| self.read(&format!("SELECT * FROM {table} ORDER BY id")))
    }
}

fn with_rows() -> Device {
    let mut device = Device::new(SCHEMA, &[A]);
    device.write(ROWS);
    device
}

#[test]
fn an_undo_brings_back_cascades_and_nulled_references_in_the_store_and_in_circles() {
    let mut device = with_rows();
    let before = device.all_rows();
    let delete = device.write(DELETE);
    assert_eq!(device.undo(&delete, CLEO), (4, 0));
    assert_eq!((device.all_rows(), device.conflicts()), (before, vec![]));
    assert_eq!(device.undo(&delete, CLEO), (0, 0));
}

#[test]
fn an_undo_leaves_alone_what_has_been_set_since() {
    let mut device = with_rows();
    let delete = device.write(DELETE);
    device.write("INSERT INTO ward (id, name) VALUES ('w', 'New'); UPDATE trolley SET ward = 'x' WHERE id = 'u'");
    assert_eq!(device.undo(&delete, BEN).1, 0);
    assert_eq!(
        device.read("SELECT name FROM trolley JOIN ward ON ward.id = ward ORDER BY trolley.id"),
        ["New", "West"]
    );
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
        assert_eq!(outcome, (0, 3));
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
        let undo = planner.start_undeleting(delete.id, None, (CLEO, false));
        let steps = planner.plan_reinsertion(&undo.unwrap(), Audience::Store);
        let lost = (device.rows.restore_planner()).draft_step(steps.unwrap().remove(0));
        device.write("INSERT INTO ward (id) VALUES ('w')");
        assert!(device.loss(&Entry::new(lost.unwrap().parts)).is_some());
        device.write(DELETE);
        assert_eq!(device.undo(&delete, BEN), (4, 0));
        assert_eq!(device.all_rows(), before);
    }
}

#[test]
fn an_undo_that_is_confirmed_in_place_is_not_repeated() {
    let mut device = with_rows();
    let sql = "DELETE FROM chart WHERE id = 'out'";
    let delete = device.write(sql);
    let planner = device.rows.undo_planner();
    let undo = planner.start_undeleting(delete.id, None, (BEN, false));
    let mut steps = planner.plan_reinsertion(&undo.unwrap(), A.into()).unwrap();
    let draft = device.rows.restore_planner().draft_step(steps.remove(0));
    let entry = Entry::new(draft.unwrap().parts);
    let (_, shown) = device.show(&entry);
    device.position = device.position.next();
    let verdicts = (device.rows).confirm_in_place(device.position, &entry.seen_by(&[A]), shown);
    assert!(verdicts.unwrap().is_some());
    device.write(sql);
    assert_eq!(device.undo(&delete, BEN), (0, 1));
}

#[test]
fn what_format_5_kept_of_an_undecided_write_can_still_be_read() {
    // Its request, one effect in the store, and that effect's twelve fields, each empty or false.
    let kept = ([0u8; 16], vec![(Audience::Store, [0u8; 12])]);
    let kept = postcard::to_extend(&kept, Vec::new()).unwrap();
    let (_, rest) = postcard::take_from_bytes::<Undo>(&kept).unwrap();
    assert!(rest.is_empty());
}

#[test]
fn a_reference_that_is_nulled_after_an_undo_stays_null_beyond_the_retention() {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by(clock.clone());
    device.write(ROWS);
    let delete = device.write(DELETE);
    clock.0.store(20_003, Relaxed);
    device.undo(&delete, BEN);
    device.write("UPDATE chart SET home = NULL WHERE id = 'out'");
    for day in [20_008, 20_011, 20_030] {
        clock.0.store(day, Relaxed);
        device.rows.forget_old_deletions().unwrap();
        assert_eq!(device.undo(&delete, BEN), (0, 1), "on day {day}");
    }
    device.write("UPDATE chart SET home = 'x'");
    clock.0.store(20_040, Relaxed);
    device.rows.forget_old_deletions().unwrap();
    assert_eq!(device.read("SELECT 1 FROM circlestore_deletions"), [""; 0]);
}

// Known issue again-2.
#[test]
#[should_panic(expected = "set twice")]
fn a_reference_that_came_back_under_another_name_stays_null_beyond_the_retention() {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by(clock.clone());
    device.write(ROWS);
    let delete = device.write(DELETE);
    device.migrate("ALTER TABLE chart RENAME COLUMN home TO base");
    device.undo(&delete, BEN);
    device.write("UPDATE chart SET base = NULL WHERE id = 'out'");
    assert_eq!(device.undo(&delete, BEN), (0, 1));
    clock.0.store(20_008, Relaxed);
    device.rows.forget_old_deletions().unwrap();
    assert_eq!(device.undo(&delete, BEN), (0, 1), "it is set twice");
}

#[test]
fn a_row_that_was_too_large_for_one_write_comes_back_only_once() {
    let mut device = with_rows();
    for column in ["name", "secret"] {
        device.write(&format!(
            "UPDATE ward SET {column} = printf('%.*c', 1500000, 'a') WHERE id = 'x'"
        ));
    }
    let sql = "DELETE FROM ward WHERE id = 'x'";
    let first = device.write(sql);
    assert_eq!(device.undo(&first, BEN), (2, 0));
    let second = device.write(sql);
    assert_eq!(device.undo(&first, BEN), (0, 1));
    assert_eq!(device.undo(&second, BEN), (2, 0));
}

/// The first write of an undo in an audience, and where its device had read to.
fn unsent_undo(audience: Audience, device: &Device, delete: &Entry) -> (OpenedPart, Position) {
    let planner = device.rows.undo_planner();
    let undo = planner.start_undeleting(delete.id, None, (BEN, false));
    let mut steps = planner.plan_reinsertion(&undo.unwrap(), audience).unwrap();
    let draft = device.rows.restore_planner().draft_step(steps.remove(0));
    (draft.unwrap().parts[&audience].clone(), device.position)
}

#[test]
fn an_unsent_undo_is_overtaken_only_by_a_later_one_that_brings_back_its_row() {
    let mut device = with_rows();
    let sql = "DELETE FROM chart WHERE id = 'out'";
    let earlier = device.write(sql);
    device.undo(&earlier, BEN);
    let (delete, other) = (device.write(sql), device.write("DELETE FROM chart"));
    let (part, made_at) = unsent_undo(A.into(), &device, &delete);
    let is_overtaken = |device: &Device| {
        let planner = device.rows.undo_planner();
        planner
            .is_overtaken((A.into(), &part), made_at, None)
            .unwrap()
    };
    device.undo(&other, BEN);
    assert!(!is_overtaken(&device));
    // The other undo then leaves out a reference that the unsent one has.
    device.write(DELETE);
    device.undo(&delete, BEN);
    device.write(sql);
    device.migrate("ALTER TABLE chart ADD COLUMN note TEXT; UPDATE chart SET note = upper(id)");
    assert!(is_overtaken(&device));
}

#[test]
fn an_unsent_undo_that_leaves_out_a_reference_is_overtaken_by_one_that_has_it() {
    let mut device = with_rows();
    let delete = device.write("DELETE FROM chart WHERE id = 'out'");
    let parent = device.write(DELETE);
    let (part, made_at) = unsent_undo(A.into(), &device, &delete);
    device.undo(&parent, BEN);
    device.undo(&delete, BEN);
    let planner = device.rows.undo_planner();
    assert!(
        planner
            .is_overtaken((A.into(), &part), made_at, None)
            .unwrap()
    );
}

#[test]
fn an_unsent_undo_of_a_row_that_is_too_large_for_one_write_is_overtaken_too() {
    let mut device = with_rows();
    for column in ["name", "secret"] {
        device.write(&format!(
            "UPDATE ward SET {column} = printf('%.*c', 1500000, 'a') WHERE id = 'x'"
        ));
    }
    let delete = device.write("DELETE FROM ward WHERE id = 'x'");
    let (part, made_at) = unsent_undo(Audience::Store, &device, &delete);
    device.undo(&delete, BEN);
    let is_overtaken =
        (device.rows.undo_planner()).is_overtaken((Audience::Store, &part), made_at, None);
    assert!(is_overtaken.unwrap());
}

#[test]
fn a_device_that_passes_over_an_undo_in_a_table_with_a_write_rule_does_not_repeat_it() {
    let schema = CARE.replace(
        "dose (",
        "dose ( /* write: author(nurse) */ nurse TEXT REFERENCES circlestore_users, ",
    );
    let [mut member, mut loader] = publisher_and_loader(&schema);
    loader.fold(&member.write(&MEDICATIONS.replace("SELECT", &format!("SELECT '{BEN}',"))));
    let sql = "DELETE FROM dose WHERE medication = 'aspirin'";
    let delete = member.write(sql);
    loader.fold(&delete);
    let (part, made_at) = unsent_undo(A.into(), &loader, &delete);
    member.undo(&delete, BEN);
    member.write(sql);
    catch_up_by_checkpoints(&mut loader, &mut member);
    let planner = loader.rows.undo_planner();
    assert!(
        planner
            .is_overtaken((A.into(), &part), made_at, None)
            .unwrap()
    );
    assert_eq!(loader.undo(&delete, BEN), (0, 1));
}

// Known issue tools-1.
#[test]
#[should_panic(expected = "it would be sent")]
fn an_unsent_undo_is_overtaken_by_one_that_a_checkpoint_no_longer_records() {
    let clock = Arc::new(Days(20_000.into()));
    let [mut member, mut away] = [(); 2].map(|()| going_by(clock.clone()));
    let sql = "DELETE FROM chart WHERE id = 'out'";
    away.fold(&member.write(ROWS));
    let delete = member.write(sql);
    away.fold(&delete);
    let (part, made_at) = unsent_undo(A.into(), &away, &delete);
    for audience in [Audience::Store, A.into()] {
        member.rows.track(audience, made_at).unwrap();
    }
    member.undo(&delete, BEN);
    member.write(sql);
    clock.0.fetch_add(8, Relaxed);
    member.rows.forget_old_deletions().unwrap();
    catch_up_by_checkpoints(&mut away, &mut member);
    let is_overtaken = (away.rows.undo_planner()).is_overtaken((A.into(), &part), made_at, None);
    assert!(is_overtaken.unwrap(), "it would be sent");
}

/// A device that can publish delta checkpoints, and another.
fn publisher_and_loader(schema: &str) -> [Device; 2] {
    let [mut publisher, loader] = [(); 2].map(|()| Device::new(schema, &[A]));
    for audience in [Audience::Store, A.into()] {
        publisher.rows.track(audience, Position::START).unwrap();
    }
    [publisher, loader]
}

fn catch_up_by_checkpoints(loader: &mut Device, publisher: &mut Device) {
    let from = loader.position;
    for audience in [Audience::Store, A.into()] {
        let checkpoint = publisher.publish(audience, Some(from));
        loader.load(&checkpoint, ImportMode::Advance(from)).unwrap();
    }
}

// Known issue tools-1.
#[test]
#[should_panic(expected = "the row is left out")]
fn an_undo_brings_back_a_row_that_a_circles_checkpoint_falsely_says_has_been_back() {
    let [mut forger, mut loader] = publisher_and_loader(SCHEMA);
    loader.fold(&forger.write(ROWS));
    let delete = forger.write("DELETE FROM chart WHERE id = 'out'");
    loader.fold(&delete);
    forger.write("UPDATE chart SET home = 'x'");
    let forge = "INSERT INTO circlestore__circle_deletions
        SELECT audience, position + 1, write, author, noted_at, table_name, 'returned', content, ordinal
        FROM circlestore__circle_deletions";
    assert_eq!(forger.rows.connection().execute(forge, []), Ok(1));
    catch_up_by_checkpoints(&mut loader, &mut forger);
    assert_eq!(loader.undo(&delete, BEN), (1, 0), "the row is left out");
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
    assert!(writes > 6 && left == 0 && device.all_rows() == before);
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
    assert_eq!(device.undo(&delete, CLEO).1, 2);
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

struct Days(AtomicU64);

impl Entropy for Days {
    fn fill(&self, bytes: &mut [u8]) {
        fastrand::fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        self.0.load(Relaxed) * 24 * 60 * 60 * 1000
    }
}

/// A device of the circle that has no rows yet, and goes by this clock.
fn going_by(clock: Arc<Days>) -> Device {
    going_by_with(SCHEMA, clock)
}

fn going_by_with(schema: &str, clock: Arc<Days>) -> Device {
    let mut device = Device::blank(&[A]);
    device.rows = Rows::open(Connection::open_in_memory().unwrap(), clock).unwrap();
    device.rows.set_staging_copy(true).unwrap();
    device.rows.begin().unwrap();
    device.rows.install(schema).unwrap();
    device
}

#[test]
fn an_undo_reaches_a_circle_whose_checkpoint_came_from_a_device_with_a_slow_clock() {
    let [mut publisher, mut joiner] =
        [19_982, 20_000].map(|day| going_by(Arc::new(Days(day.into()))));
    joiner.circles.clear();
    joiner.fold(&publisher.write(ROWS));
    let before = publisher.all_rows();
    let delete = publisher.write(DELETE);
    joiner.fold(&delete);

    joiner.circles.push(A);
    joiner
        .load(&publisher.publish(A, None), ImportMode::Install)
        .unwrap();
    assert_eq!(joiner.undo(&delete, CLEO).1, 0);
    assert_eq!(joiner.all_rows(), before);
}

/// The device has not synced since, so nothing has pruned its records.
#[test]
fn an_undo_of_rows_that_were_set_aside_brings_back_the_expired_ones_that_are_still_listed() {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by(clock.clone());
    device.write(ROWS);
    let before = device.all_rows();
    let delete = device.write(DELETE);
    clock.0.store(20_008, Relaxed);
    assert_eq!(device.undo(&delete, CLEO).1, 0);
    assert_eq!(device.all_rows(), before);
}

#[test]
fn deleted_rows_are_forgotten_after_the_retention() {
    for (retention, days) in [(None, 7), (Some(30), 30), (Some(1), 1)] {
        forgets_after(retention, days);
    }
}

fn forgets_after(retention: Option<u32>, days: u64) {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by(clock.clone());
    device.write(ROWS);
    let delete = device.write("DELETE FROM trolley");
    retention
        .into_iter()
        .for_each(|days| device.rows.set_retention(days * 86_400).unwrap());
    for (day, noted) in [(20_000 + days, 2), (20_001 + days, 0)] {
        clock.0.store(day, Relaxed);
        let undo = device
            .rows
            .undo_planner()
            .start_undeleting(delete.id, None, (BEN, false));
        assert_eq!(undo.is_ok(), noted > 0);
        device.rows.forget_old_deletions().unwrap();
        assert_eq!(
            device.read("SELECT 1 FROM circlestore_deletions").len(),
            noted
        );
    }
}

#[test]
fn an_undo_of_a_replace_sets_the_references_that_it_nulled() {
    let mut device = with_rows();
    let replace = device.write("REPLACE INTO ward (id, name) VALUES ('w', 'New')");
    let linked = "SELECT count(ward) FROM trolley";
    assert_eq!(device.read(linked), ["0"]);
    assert_eq!(device.undo(&replace, BEN).1, 0);
    assert_eq!(device.read(linked), ["2"]);
}

const CARE: &str = "
    CREATE TABLE patient (id TEXT PRIMARY KEY);
    CREATE TABLE medication (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
        patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id));
    CREATE TABLE dose (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, medication TEXT,
        PRIMARY KEY (circle, id), FOREIGN KEY (circle, medication) REFERENCES medication ON DELETE CASCADE);";
const MEDICATIONS: &str = "INSERT INTO patient VALUES ('p');
    INSERT INTO medication VALUES ($A, 'aspirin', 'p'), ($A, 'warfarin', 'p');
    INSERT INTO dose SELECT circle, id || ' dose', id FROM medication";
const IN_CARE: &str = "SELECT id FROM medication UNION SELECT id FROM dose";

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
    assert_eq!(device.undo(&delete, BEN).1, 0);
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
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by_with(CARE, clock.clone());
    device.write(MEDICATIONS);
    let stop = device.make("DELETE FROM medication WHERE id = 'warfarin'");
    let delete = device.write("DELETE FROM patient");
    device.fold(&stop);
    for day in [20_008, 20_016] {
        clock.0.store(day, Relaxed);
        device.rows.forget_old_deletions().unwrap();
    }
    let restore = device.rows.resolver().draft_restoration(delete.id, None);
    assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    assert_eq!(device.read(IN_CARE), ["aspirin", "aspirin dose"]);

    clock.0.store(20_024, Relaxed);
    device.rows.forget_old_deletions().unwrap();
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
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, _, delete) = stopped_behind_a_mebibyte(going_by_with(CARE, clock.clone()));
    for day in [20_008, 20_016] {
        clock.0.store(day, Relaxed);
        device.rows.forget_old_deletions().unwrap();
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

/// A member, and a device that has loaded her checkpoint, after `deleter` has deleted doses that were set aside.
fn with_protected_doses_deleted(
    rule: &str,
    (deleter, is_behind_a_mebibyte): (UserId, bool),
    clock: &Arc<Days>,
) -> ([Device; 2], Entry) {
    let schema = CARE.replace("dose (", &format!("dose ( /* {rule} */ "));
    let mut member = going_by_with(&schema, clock.clone());
    let mut joiner = going_by_with(&schema, clock.clone());
    member.write(MEDICATIONS);
    if is_behind_a_mebibyte {
        member.write("INSERT INTO medication VALUES ($A, 'z' || hex(zeroblob(600000)), 'p')");
    }
    let stop = member.draft("DELETE FROM medication WHERE id = 'warfarin'");
    let stop = Entry {
        author: deleter,
        ..Entry::new(stop.unwrap().parts)
    };
    let delete = member.write("DELETE FROM patient");
    assert_eq!(member.loss(&stop), None);
    for audience in [Audience::Store, A.into()] {
        let checkpoint = member.publish(audience, None);
        joiner.load(&checkpoint, ImportMode::Install).unwrap();
    }
    joiner.position = member.position;
    ([member, joiner], delete)
}

fn restore_as_a_manager(device: &mut Device, delete: &Entry) -> Result<(), &'static str> {
    let draft = device.rows.resolver().draft_restoration(delete.id, None);
    let restore = Entry {
        author: MAY,
        ..Entry::new(draft.map_err(|it| it.name())?.parts)
    };
    device.loss(&restore).map_or(Ok(()), |it| Err(it.name()))
}

#[test]
fn a_checkpoints_claim_of_a_delete_under_a_write_rule_neither_discards_the_row_nor_brings_it_back()
{
    for (is_behind_a_mebibyte, days) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let clock = Arc::new(Days(20_000.into()));
        let (mut devices, delete) =
            with_protected_doses_deleted("delete: managers", (MAY, is_behind_a_mebibyte), &clock);
        for _ in 0..days {
            clock.0.fetch_add(8, Relaxed);
            (devices.iter_mut()).for_each(|it| it.rows.forget_old_deletions().unwrap());
        }
        let [mut member, mut joiner] = devices;
        assert_eq!(restore_as_a_manager(&mut member, &delete), Ok(()));
        assert_eq!(short_rows_in_care(&member), ["aspirin", "aspirin dose"]);

        assert_eq!(
            restore_as_a_manager(&mut joiner, &delete),
            Err("CannotRestore")
        );
        joiner.write(
            "INSERT INTO patient VALUES ('p'); INSERT INTO medication VALUES ($A, 'warfarin', 'p');
             INSERT INTO dose VALUES ($A, 'warfarin dose', 'warfarin')",
        );
        assert_eq!(restore_as_a_manager(&mut joiner, &delete), Ok(()));
        assert_eq!(short_rows_in_care(&joiner).len(), 4);
    }
}

#[test]
fn a_delete_that_a_write_rule_forbids_discards_nothing_from_behind_a_mebibyte_of_conflicts() {
    for (rule, deleter) in [
        ("delete: managers", BEN),
        ("delete: admins", MAY),
        ("write: append", MAY),
    ] {
        let clock = Arc::new(Days(20_000.into()));
        let ([mut member, _], delete) = with_protected_doses_deleted(rule, (deleter, true), &clock);
        assert_eq!(restore_as_a_manager(&mut member, &delete), Ok(()));
        assert_eq!(short_rows_in_care(&member).len(), 4, "{rule}");
    }
}

#[test]
fn deleting_a_row_that_was_set_aside_again_and_again_takes_no_more_room() {
    let mut device = Device::new(CARE, &[A]);
    device.write(MEDICATIONS);
    let stop = device.draft("DELETE FROM medication WHERE id = 'warfarin'");
    let stop = stop.unwrap().parts;
    device.write("DELETE FROM patient");
    for _ in 0..3 {
        assert_eq!(device.loss(&Entry::new(stop.clone())), None);
    }
    let noted = "SELECT table_name FROM circlestore_deletions WHERE audience <> 'store' ORDER BY 1";
    assert_eq!(device.read(noted), ["dose", "medication"]);
}

#[test]
fn a_circles_reference_that_a_delete_in_the_store_nulled_is_remembered_while_it_stays_null() {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by(clock.clone());
    device.write(ROWS);
    device.write(
        "DELETE FROM chart WHERE id = 'in'; INSERT INTO chart VALUES ($A, 'moved', NULL, 'w')",
    );
    let delete = device.write(DELETE);
    device.write("UPDATE chart SET home = 'x' WHERE id = 'moved'");
    for day in [20_008, 20_016] {
        clock.0.store(day, Relaxed);
        device.rows.forget_old_deletions().unwrap();
        let kept = device.read("SELECT content FROM circlestore_deletions");
        assert_eq!(kept, [r#"{"id":"out","home":"w"}"#]);
    }
    device.write("INSERT INTO ward VALUES ('w', 'East', NULL)");
    assert_eq!(device.undo(&delete, BEN), (1, 0));
    assert_eq!(
        device.read("SELECT home FROM chart ORDER BY id"),
        ["x", "w"]
    );
}

/// One undecided write, and its footprint.
struct Undecided(std::cell::Cell<Option<Undo>>, Vec<Access>);

impl LaterWrites for Undecided {
    fn make_way(&self, rows: ShownRows<'_>, accesses: &[Access]) -> circlestore_rows::Result<bool> {
        let overlaps =
            (accesses.iter().flat_map(|it| it.overlapping())).any(|it| self.1.contains(&it));
        let undo = overlaps.then(|| self.0.take()).flatten();
        undo.map_or(Ok(false), |it| rows.undo(&it).map(|()| true))
    }
}

#[test]
fn a_nulled_reference_is_not_forgotten_for_a_write_that_may_yet_lose() {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by(clock.clone());
    device.write(ROWS);
    device.write(DELETE);
    let hiding = Entry::new(device.draft("DELETE FROM chart").unwrap().parts);
    let shown = (device.rows)
        .apply_tentative(&hiding.seen_by(&[A]), &|_| false, None)
        .unwrap();
    let later = Undecided(Some(shown.undo).into(), shown.footprint);
    clock.0.store(20_008, Relaxed);
    device
        .rows
        .forget_old_deletions_beneath(Some(&later))
        .unwrap();
    let kept = device.read("SELECT content FROM circlestore_deletions");
    assert_eq!(kept, [r#"{"id":"out","home":"w"}"#]);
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
fn with_a_large_parent_deleted(clock: Arc<Days>) -> (Device, Entry) {
    let schema = CARE.replacen("PRIMARY KEY", "PRIMARY KEY, a, b", 1);
    let mut device = going_by_with(&schema, clock);
    device.write(&MEDICATIONS.replace("('p')", "('p', NULL, NULL)"));
    for column in ["a", "b"] {
        device.write(&format!(
            "UPDATE patient SET {column} = printf('%.*c', 1500000, char(1))"
        ));
    }
    let delete = device.write("DELETE FROM patient");
    (device, delete)
}

#[test]
fn a_parent_too_large_for_the_conflicts_can_be_undeleted_for_as_long_as_they_are_there() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, delete) = with_a_large_parent_deleted(clock.clone());
    for day in [20_008, 20_016] {
        clock.0.store(day, Relaxed);
        device.rows.forget_old_deletions().unwrap();
    }
    let mut outsider = going_by_with(CARE, clock.clone());
    let checkpoint = device.publish(Audience::Store, None);
    outsider.load(&checkpoint, ImportMode::Install).unwrap();
    assert_eq!(
        outsider.read("SELECT 1 FROM circlestore_deletions"),
        [""; 0]
    );

    assert_eq!(device.undo(&delete, BEN).1, 0);
    assert_eq!(
        device.read("SELECT length(a || b) FROM patient"),
        ["3000000"]
    );
    assert_eq!(device.read(IN_CARE).len(), 4);
    clock.0.store(20_024, Relaxed);
    device.rows.forget_old_deletions().unwrap();
    assert_eq!(device.read("SELECT 1 FROM circlestore_deletions"), [""; 0]);
}

#[test]
fn a_store_row_whose_record_outlasts_the_retention_comes_back_only_once() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, first) = with_a_large_parent_deleted(clock.clone());
    assert_eq!(device.undo(&first, BEN).1, 0);
    device.write("INSERT INTO patient (id) VALUES ('small')");
    let delete = device.write("DELETE FROM patient");
    let planner = device.rows.undo_planner();
    let undo = planner.start_undeleting(delete.id, Some(Audience::Store), (BEN, false));
    for step in (planner.plan_reinsertion(&undo.unwrap(), Audience::Store)).unwrap() {
        let draft = device.rows.restore_planner().draft_step(step).unwrap();
        assert_eq!(device.loss(&Entry::new(draft.parts)), None);
    }
    device.write("DELETE FROM patient WHERE id = 'small'");
    for day in [20_008, 20_016] {
        clock.0.store(day, Relaxed);
        device.rows.forget_old_deletions().unwrap();
    }
    assert_eq!(device.undo(&delete, BEN).1, 1);
    assert_eq!(device.read("SELECT id FROM patient"), ["p"]);
}

/// Folds each write of a restore at once, and returns the name of the first failure.
fn restore(device: &mut Device, delete: &Entry) -> Result<(), &'static str> {
    let fold = |device: &mut Device, draft: Draft| {
        let bytes = draft.parts.values().map(|it| it.encode().len());
        assert!(bytes.sum::<usize>() <= limits::WRITE_BYTES);
        (device.loss(&Entry::new(draft.parts))).map_or(Ok(()), |it| Err(it.name()))
    };
    let steps = device.rows.restore_planner().plan_parents(delete.id, None);
    for step in steps.unwrap() {
        let draft = device.rows.restore_planner().draft_step(step).unwrap();
        fold(device, draft)?;
    }
    let draft = device.rows.resolver().draft_restoration(delete.id, None);
    fold(device, draft.map_err(|it| it.name())?)
}

#[test]
fn a_restore_brings_back_a_parent_of_any_size() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, delete) = with_a_large_parent_deleted(clock.clone());
    clock.0.store(20_008, Relaxed);
    device.rows.forget_old_deletions().unwrap();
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

/// A device that loads the checkpoints of the store and the circle, and then sees the retention pass.
fn joining_from(device: &mut Device, clock: &Arc<Days>) -> Device {
    let mut newcomer = going_by_with(CARE, clock.clone());
    for audience in [Audience::Store, A.into()] {
        let checkpoint = device.publish(audience, None);
        newcomer.load(&checkpoint, ImportMode::Install).unwrap();
    }
    newcomer.position = device.position;
    clock.0.fetch_add(8, Relaxed);
    newcomer.rows.forget_old_deletions().unwrap();
    newcomer
}

#[test]
fn a_device_that_joins_after_the_retention_restores_a_parent_of_any_size() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, delete) = with_a_large_parent_deleted(clock.clone());
    clock.0.store(20_008, Relaxed);
    device.rows.forget_old_deletions().unwrap();
    let mut newcomer = joining_from(&mut joining_from(&mut device, &clock), &clock);
    assert_eq!(restore(&mut newcomer, &delete), Ok(()));
    let patient = newcomer.read("SELECT length(a || b) FROM patient");
    assert_eq!(patient, ["3000000"]);
    assert_eq!(newcomer.read(IN_CARE).len(), 4);

    clock.0.fetch_add(8, Relaxed);
    newcomer.rows.forget_old_deletions().unwrap();
    assert_eq!(
        newcomer.read("SELECT 1 FROM circlestore_deletions"),
        [""; 0]
    );
}

// Known issue admitted-f.
#[test]
#[should_panic(expected = "the newcomer lacks the parent")]
fn a_device_that_joins_after_the_retention_restores_a_large_parent_that_only_admins_may_write() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, delete) = with_a_large_parent_deleted(clock.clone());
    device.migrate("ALTER TABLE patient SET RULES /* write: admins */");
    clock.0.store(20_008, Relaxed);
    device.rows.forget_old_deletions().unwrap();
    let newcomer = joining_from(&mut device, &clock);
    let steps = newcomer
        .rows
        .restore_planner()
        .plan_parents(delete.id, None);
    assert!(!steps.unwrap().is_empty(), "the newcomer lacks the parent");
}

#[test]
fn a_restore_brings_back_the_small_parent_of_a_large_parent_and_spares_one_that_is_back() {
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
            device.write("INSERT INTO bed VALUES ('b', 'x', 'y', NULL)");
        }
        assert_eq!(restore(&mut device, &delete), Ok(()));
        let beds = device.read("SELECT length(first || b), ward NOT NULL FROM bed");
        assert_eq!(beds, [if is_back { "2|0" } else { "3000000|1" }]);
        assert_eq!(device.read("SELECT bed FROM chart"), ["b"]);
    }
}

#[test]
fn a_device_that_has_a_large_parent_from_both_checkpoints_publishes_one_that_loads() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, delete) = with_a_large_parent_deleted(clock.clone());
    let mut early = going_by_with(CARE, clock.clone());
    for audience in [Audience::Store, A.into()] {
        let checkpoint = device.publish(audience, None);
        early.load(&checkpoint, ImportMode::Install).unwrap();
    }
    let mut newcomer = joining_from(&mut early, &clock);
    assert_eq!(restore(&mut newcomer, &delete), Ok(()));
    let patient = newcomer.read("SELECT length(a || b) FROM patient");
    assert_eq!(patient, ["3000000"]);
}

#[test]
fn a_made_up_parent_in_a_checkpoint_does_not_spoil_those_that_its_loader_publishes() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut forger, _) = with_a_large_parent_deleted(clock.clone());
    let mut member = going_by_with(CARE, clock.clone());
    let store = forger.publish(Audience::Store, None);
    member.load(&store, ImportMode::Install).unwrap();
    // It takes the place that the member's own checkpoint gives the true parent.
    let forge = r#"INSERT INTO circlestore__circle_deletions
        SELECT (SELECT audience FROM circlestore_conflicts), position, write, author, noted_at, table_name, 'parent',
          '{"id":"q"}', ordinal + (1 << 61) FROM circlestore__store_deletions;
        DELETE FROM circlestore__store_deletions"#;
    forger.rows.connection().execute_batch(forge).unwrap();
    let circle = forger.publish(A, None);
    member.load(&circle, ImportMode::Install).unwrap();
    let newcomer = joining_from(&mut member, &clock);
    member.assert_agrees(&newcomer, A);
}

#[test]
fn a_made_up_parent_in_a_checkpoint_adds_nothing_to_a_restore_that_has_its_parents() {
    let schema = "CREATE TABLE ward (id TEXT PRIMARY KEY);
        CREATE TABLE bed (id TEXT PRIMARY KEY, code TEXT UNIQUE, ward TEXT REFERENCES ward);
        CREATE TABLE chart (circle TEXT REFERENCES circlestore_circles, id TEXT, bed TEXT REFERENCES bed ON DELETE CASCADE,
          spare TEXT REFERENCES bed (code) ON DELETE CASCADE, PRIMARY KEY (circle, id))";
    for bed in [
        r#"{"id":"gone","code":null,"ward":"false"}"#,
        r#"{"id":"stays","code":"s","ward":"false"}"#,
        r#"{"id":"false","code":"s","ward":null}"#,
    ] {
        let clock = Arc::new(Days(20_000.into()));
        let mut forger = going_by_with(schema, clock.clone());
        forger.write(
            "INSERT INTO bed VALUES ('gone', NULL, NULL), ('stays', 's', NULL);
             INSERT INTO chart VALUES ($A, 'c', 'gone', 's')",
        );
        let delete = forger.write("DELETE FROM bed WHERE id = 'gone'");
        let forge = "INSERT INTO circlestore__circle_deletions
            SELECT audience, position, write, author, 0, ?, 'parent', ?, ? FROM circlestore_conflicts";
        for record in [("bed", bed, 1), ("ward", r#"{"id":"false"}"#, 2)] {
            forger.rows.connection().execute(forge, record).unwrap();
        }
        let mut newcomer = joining_from(&mut forger, &clock);
        assert_eq!(restore(&mut newcomer, &delete), Ok(()), "{bed}");
        let rows = "SELECT id FROM ward UNION SELECT id FROM bed UNION SELECT id FROM chart";
        assert_eq!(newcomer.read(rows), ["c", "gone", "stays"], "{bed}");
    }
}

#[test]
fn a_device_that_has_only_a_claim_restores_another_authors_row_once_that_delete_is_undone() {
    let schema = CARE.replace(
        "dose (",
        "dose ( /* write: author(nurse) */ nurse TEXT REFERENCES circlestore_users, ",
    );
    for is_behind_a_mebibyte in [false, true] {
        let clock = Arc::new(Days(20_000.into()));
        let mut member = going_by_with(&schema, clock.clone());
        member.write(&MEDICATIONS.replace("SELECT", &format!("SELECT '{BEN}',")));
        if is_behind_a_mebibyte {
            member.write("INSERT INTO medication VALUES ($A, 'z' || hex(zeroblob(600000)), 'p')");
        }
        let stops = ["warfarin", "aspirin"]
            .map(|it| member.make(&format!("DELETE FROM dose WHERE medication = '{it}'")));
        let delete = member.write("DELETE FROM patient");
        for stop in &stops {
            assert_eq!(member.loss(stop), None);
        }
        // Its user cannot insert Ben's doses, and no device that has read his deletes need be left.
        let mut joiner = joining_from(&mut member, &clock);
        for stop in &stops {
            let refusal = restore_as_a_manager(&mut joiner, &delete);
            assert_eq!(refusal, Err("CannotRestore"));
            assert_eq!(joiner.undo(stop, MAY).1, 1);
        }
        assert_eq!(restore_as_a_manager(&mut joiner, &delete), Ok(()));
        assert_eq!(short_rows_in_care(&joiner).len(), 4);
    }
}

#[test]
fn a_false_claim_cannot_escape_an_undo_by_the_id_that_it_gives() {
    for (id, refusal) in [
        ("'none'", Ok(())),
        ("?1", Err("CannotRestore")),
        ("?1 || ' '", Ok(())),
    ] {
        let clock = Arc::new(Days(20_000.into()));
        let schema = CARE.replace("dose (", "dose ( /* delete: managers */ ");
        let mut forger = going_by_with(&schema, clock.clone());
        forger.write(&format!("{MEDICATIONS}; INSERT INTO patient VALUES ('q')"));
        let other = forger.write("DELETE FROM patient WHERE id = 'q'");
        let delete = forger.write("DELETE FROM patient");
        forger.write("INSERT INTO patient VALUES ('r')");
        let forge = format!(
            "INSERT INTO circlestore__circle_deletions SELECT audience, position + 1, {id}, author,
               20000 * 86400000, table_name, 'claimed', content, ordinal FROM circlestore_conflicts
             WHERE table_name = 'dose' AND ?1 NOT NULL"
        );
        (forger
            .rows
            .connection()
            .execute(&forge, [other.id.to_string()]))
        .unwrap();
        let mut joiner = going_by_with(&schema, clock);
        for audience in [Audience::Store, A.into()] {
            let checkpoint = forger.publish(audience, None);
            joiner.load(&checkpoint, ImportMode::Install).unwrap();
        }
        assert_eq!(restore_as_a_manager(&mut joiner, &delete), refusal);
        if refusal.is_err() {
            joiner.undo(&other, MAY);
            assert_eq!(restore_as_a_manager(&mut joiner, &delete), Ok(()));
        }
        assert_eq!(joiner.read(IN_CARE).len(), 4);
    }
}

/// The retention passes while a dismissal of the delete's conflicts is undecided, and that then loses.
fn expire_beneath_a_dismissal(device: &mut Device, delete: &Entry, clock: &Days) {
    let dismissal = device.rows.resolver().draft_dismissal(delete.id, None);
    let dismissal = Entry::new(dismissal.unwrap().parts);
    let shown = (device.rows)
        .apply_tentative(&dismissal.seen_by(&[A]), &|_| false, None)
        .unwrap();
    assert_eq!(device.conflicts(), [""; 0]);
    let later = Undecided(Some(shown.undo).into(), shown.footprint);
    clock.0.fetch_add(8, Relaxed);
    (device.rows.forget_old_deletions_beneath(Some(&later))).unwrap();
    if let Some(undo) = later.0.take() {
        device.rows.shown().undo(&undo).unwrap();
    }
}

#[test]
fn a_row_stays_deleted_if_its_record_expires_beneath_a_dismissal_that_loses() {
    let clock = Arc::new(Days(20_000.into()));
    let mut device = going_by_with(CARE, clock.clone());
    device.write(MEDICATIONS);
    let stop = device.make("DELETE FROM medication WHERE id = 'warfarin'");
    let delete = device.write("DELETE FROM patient");
    device.fold(&stop);
    expire_beneath_a_dismissal(&mut device, &delete, &clock);
    assert_eq!(restore(&mut device, &delete), Ok(()));
    assert_eq!(device.read(IN_CARE), ["aspirin", "aspirin dose"]);
}

#[test]
fn a_large_parent_is_kept_if_its_record_expires_beneath_a_dismissal_that_loses() {
    let clock = Arc::new(Days(20_000.into()));
    let (mut device, delete) = with_a_large_parent_deleted(clock.clone());
    expire_beneath_a_dismissal(&mut device, &delete, &clock);
    assert_eq!(restore(&mut device, &delete), Ok(()));
}

#[test]
fn a_claim_can_be_undone_for_as_long_as_it_holds_up_a_restore() {
    for (days, noted_at) in [(8, "noted_at"), (0, "0"), (0, "1 << 62")] {
        let clock = Arc::new(Days(20_000.into()));
        let schema = CARE.replace("dose (", "dose ( /* delete: managers */ ");
        let mut forger = going_by_with(&schema, clock.clone());
        forger.write(&format!(
            "{MEDICATIONS}; INSERT INTO medication VALUES ($A, 'other', NULL)"
        ));
        forger.write("DELETE FROM medication WHERE id = 'other'");
        let delete = forger.write("DELETE FROM patient");
        let other = forger.write("INSERT INTO patient VALUES ('r')");
        let forge = format!(
            "INSERT INTO circlestore__circle_deletions SELECT audience, position + 1, ?, author,
               (SELECT {noted_at} FROM circlestore__store_deletions), table_name, 'claimed', content, ordinal
             FROM circlestore_conflicts WHERE table_name = 'dose'"
        );
        let connection = forger.rows.connection();
        connection.execute(&forge, [other.id.to_string()]).unwrap();
        let mut joiner = going_by_with(&schema, clock.clone());
        for audience in [Audience::Store, A.into()] {
            let checkpoint = forger.publish(audience, None);
            joiner.load(&checkpoint, ImportMode::Install).unwrap();
        }
        clock.0.fetch_add(days, Relaxed);
        joiner.rows.forget_old_deletions_beneath(None).unwrap();
        let refusal = restore_as_a_manager(&mut joiner, &delete);
        assert_eq!(refusal, Err("CannotRestore"), "{noted_at}");
        joiner.undo(&other, MAY);
        assert_eq!(restore_as_a_manager(&mut joiner, &delete), Ok(()));
    }
}
