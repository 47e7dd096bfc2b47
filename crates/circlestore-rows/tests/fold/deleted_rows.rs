//! Deleted rows are state: an undo uses them up for every reader, and only the log forgets them.

use circlestore_protocol::{Audience, Position, StoreFormat, UserId};
use circlestore_rows::{ImportMode, Loss, Onto, UndoStage, WritePurpose};

use crate::{
    device::{A, B, BEN, CLEO, Device, Entry, MAY},
    late_circles::fold_lagging,
    undeleting::{CARE, DELETE, MEDICATIONS, ROWS, SCHEMA, joining_from, restore, with_rows},
};

const LISTED: &str =
    "SELECT table_name, change, content FROM circlestore_deletions ORDER BY 1, 2, 3";

/// The first write of an undo in an audience.
pub fn first_write(device: &Device, delete: &Entry, audience: Audience, author: UserId) -> Entry {
    first_write_onto(device, delete, (audience, author), Onto::SameRows)
}

fn first_write_onto(
    device: &Device,
    delete: &Entry,
    (audience, author): (Audience, UserId),
    onto: Onto,
) -> Entry {
    let planner = device.rows.undo_planner();
    let undo = (planner.start_undeleting(delete.id, None, (author, false), onto)).unwrap();
    let plan = |stage: UndoStage| {
        planner
            .plan_next(&undo, audience, &mut stage.into())
            .unwrap()
            .unwrap()
    };
    let mut steps = plan(UndoStage::Rows);
    steps.extend(plan(UndoStage::References));
    let draft = device.rows.restore_planner().draft_step(steps.remove(0));
    Entry {
        author,
        ..Entry::new(draft.unwrap().parts)
    }
}

/// A device with rows that can publish delta checkpoints, and another with the same rows.
pub fn publisher_and_loader() -> [Device; 2] {
    let [mut publisher, mut loader] = [(); 2].map(|()| Device::new(SCHEMA, &[A]));
    for audience in [Audience::Store, A.into()] {
        publisher.rows.track(audience, Position::START).unwrap();
    }
    loader.fold(&publisher.write(ROWS));
    [publisher, loader]
}

pub fn catch_up_by_checkpoints(loader: &mut Device, publisher: &mut Device) {
    let from = loader.position;
    for audience in [Audience::Store, A.into()] {
        let checkpoint = publisher.publish(audience, Some(from));
        loader.load(&checkpoint, ImportMode::Advance(from)).unwrap();
        loader.assert_agrees(publisher, audience);
    }
    loader.position = publisher.position;
    assert_eq!(loader.read(LISTED), publisher.read(LISTED));
}

#[test]
fn a_late_undo_loses_whatever_has_happened_since_the_first() {
    let sequels: [fn(&mut Device); 4] = [
        |_| {},
        |it| it.forget_all(),
        |it| it.migrate("ALTER TABLE chart RENAME COLUMN home TO base"),
        |it| {
            it.migrate(
                "ALTER TABLE bed ADD code; UPDATE bed SET code = text; ALTER TABLE bed DROP text",
            )
        },
    ];
    let mistakes = [
        ("DELETE FROM chart WHERE id = 'out'", A.into()),
        ("DELETE FROM bed", Audience::Store),
        (crate::undeleting::DELETE, Audience::Store),
    ];
    for (sequel, (sql, audience)) in sequels.iter().flat_map(|it| mistakes.map(|of| (it, of))) {
        let [mut member, mut away] = publisher_and_loader();
        let delete = member.write(sql);
        away.fold(&delete);
        if sql.contains("ward") {
            away.fold(&member.write(crate::undeleting::TYPED_AGAIN));
        }
        let late = first_write_onto(&away, &delete, (audience, CLEO), Onto::PresentRows);
        assert_eq!(member.undo_onto(&delete, BEN, Onto::PresentRows).1, 0);
        member.write(sql);
        catch_up_by_checkpoints(&mut away, &mut member);
        for device in [&mut member, &mut away] {
            sequel(device);
            let rows = device.all_rows();
            assert_eq!(device.loss(&late), Some(Loss::AlreadyResolved), "{sql}");
            assert_eq!(device.all_rows(), rows);
        }
    }
}

#[test]
fn an_undo_that_was_made_before_a_migration_brings_back_converted_rows() {
    let mut device = with_rows();
    let delete = device.write("DELETE FROM ward WHERE id = 'x'");
    let undo = first_write(&device, &delete, Audience::Store, BEN);
    device.migrate(
        "ALTER TABLE ward ADD code; UPDATE ward SET code = upper(name); ALTER TABLE ward DROP name",
    );
    assert_eq!(
        device.read(LISTED),
        [r#"ward|delete|{"id":"x","secret":null,"code":"WEST"}"#]
    );
    assert_eq!(device.loss(&undo), None);
    assert_eq!(
        device.read("SELECT code FROM ward ORDER BY id"),
        ["EAST", "WEST"]
    );
}

#[test]
fn rows_follow_a_rebuild_under_another_key_or_stay_listed_and_count_as_left() {
    let patient = "patient TEXT REFERENCES patient ON DELETE CASCADE";
    let cases = [
        (
            "id INTEGER PRIMARY KEY, note TEXT",
            "SELECT id, note, patient FROM visit",
            0,
        ),
        (
            "id TEXT PRIMARY KEY, note TEXT",
            "SELECT visit.id, note, name FROM visit JOIN patient ON patient = patient.id",
            2,
        ),
    ];
    for (columns, select, left) in cases {
        let mut device = Device::new(
            &format!(
                "CREATE TABLE patient (id TEXT PRIMARY KEY, name TEXT);
                 CREATE TABLE visit (id TEXT PRIMARY KEY, {patient}, note TEXT, secret TEXT)"
            ),
            &[],
        );
        device.write("INSERT INTO patient VALUES ('r', 'Rosa'); INSERT INTO visit VALUES ('1', 'r', 'Fell', NULL), ('2', 'r', 'Slept', NULL)");
        let delete = device.write("DELETE FROM patient");
        device.migrate_as_signed(&format!(
            "CREATE TABLE new ({columns}, {patient}); INSERT INTO new {select};
             DROP TABLE visit; ALTER TABLE new RENAME TO visit"
        ));
        assert_eq!(device.undo(&delete, BEN).1, left);
        let notes =
            "SELECT note FROM visit UNION SELECT content ->> 'note' FROM circlestore_deletions";
        assert_eq!(device.read(notes), ["Fell", "Slept"]);
        assert_eq!(device.read("SELECT 1 FROM visit").len(), 2 - left);
        assert!(!device.read(LISTED).concat().contains("secret"));
    }
}

/// Runs the migrations after a delete. A newcomer and a device that follows by delta checkpoints must agree with
/// the one that folds.
fn migrated_after(schema: &str, rows: &str, delete: &str, migrations: &[&str]) -> (Device, Entry) {
    let [mut device, mut loader] = [(); 2].map(|()| Device::new(schema, &[A]));
    for audience in [Audience::Store, A.into()] {
        device.rows.track(audience, Position::START).unwrap();
    }
    loader.fold(&device.write(rows));
    let delete = device.write(delete);
    catch_up_by_checkpoints(&mut loader, &mut device);
    for migration in migrations {
        device.migrate_as_signed(migration);
    }
    catch_up_by_checkpoints(&mut loader, &mut device);
    let newcomer = joining_from(&mut device);
    newcomer.assert_agrees(&device, Audience::Store);
    assert_eq!(newcomer.read(LISTED), device.read(LISTED));
    (device, delete)
}

#[test]
fn a_drop_reaches_rows_that_were_deleted_before_their_table_got_new_keys() {
    let rebuild = |select: &str| {
        format!(
            "CREATE TABLE n (k INTEGER PRIMARY KEY, id TEXT, pw TEXT); INSERT INTO n {select};
             DROP TABLE t; ALTER TABLE n RENAME TO t"
        )
    };
    let by_row = rebuild("SELECT NULL, id, pw FROM t");
    let by_join = rebuild("SELECT NULL, t.id, pw FROM t LEFT JOIN other USING (id)");
    let again = "CREATE TABLE n (id TEXT PRIMARY KEY, pw TEXT); INSERT INTO n SELECT id, pw FROM t;
                 DROP TABLE t; ALTER TABLE n RENAME TO t";
    let (column, table) = ("ALTER TABLE t DROP pw", "DROP TABLE t");
    let cases: [(&[&str], bool); 9] = [
        (&[&by_row], true),
        (&[&by_row, "DROP TABLE other", again], true),
        (&[&by_row, column], false),
        (&[&by_row, table], false),
        (&[&by_row, again, column], false),
        (&[&format!("{by_row}; {column}")], false),
        (&[&by_join, "ALTER TABLE t ADD more"], true),
        (&[&by_join, column], false),
        (&[&by_join, table], false),
    ];
    for (migrations, is_listed) in cases {
        let (mut device, delete) = migrated_after(
            "CREATE TABLE t (id TEXT PRIMARY KEY, pw TEXT); CREATE TABLE other (id TEXT PRIMARY KEY)",
            "INSERT INTO t VALUES ('x', 'swordfish')",
            "DELETE FROM t",
            migrations,
        );
        let listed = device.read(LISTED).concat();
        assert_eq!(listed.contains("swordfish"), is_listed, "{migrations:?}");
        assert_eq!(device.undo(&delete, BEN), (0, 1), "{migrations:?}");
    }
}

const WITH_TWO_REFERENCES: &str = "CREATE TABLE p (id TEXT PRIMARY KEY);
    CREATE TABLE r (
      id TEXT PRIMARY KEY, p TEXT REFERENCES p ON DELETE SET NULL, q TEXT REFERENCES p ON DELETE SET NULL
    )";
const COPY_P: &str = "ALTER TABLE r ADD w TEXT REFERENCES p ON DELETE SET NULL; UPDATE r SET w = p";
const DROP_P: &str = "ALTER TABLE r DROP p";

#[test]
fn a_nulled_reference_that_a_migration_has_moved_counts_as_left() {
    let to_a_table = "CREATE TABLE link (id TEXT PRIMARY KEY, parent TEXT); INSERT INTO link SELECT id, p FROM r";
    let cases: [(&[&str], usize); 4] = [
        (&[DROP_P], 0),
        (&[&format!("{COPY_P}; {DROP_P}")], 1),
        (&[COPY_P, DROP_P], 1),
        (&[to_a_table, DROP_P], 1),
    ];
    for (migrations, left) in cases {
        for (q, back) in [("NULL", "null"), ("'f'", "f")] {
            let (mut device, delete) = migrated_after(
                WITH_TWO_REFERENCES,
                &format!("INSERT INTO p VALUES ('e'), ('f'); INSERT INTO r VALUES ('r', 'e', {q})"),
                "DELETE FROM p",
                migrations,
            );
            assert!(!device.read(LISTED).concat().contains(r#""p":"#));
            assert_eq!(device.undo(&delete, BEN).1, left, "{migrations:?}");
            assert_eq!(device.read("SELECT q FROM r"), [back]);
        }
    }
}

#[test]
fn a_circle_that_is_replayed_late_counts_the_same_moved_reference_as_left() {
    let schema = "CREATE TABLE p (id TEXT PRIMARY KEY);
        CREATE TABLE r (
          circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL,
          p TEXT REFERENCES p ON DELETE SET NULL, q TEXT REFERENCES p ON DELETE SET NULL,
          PRIMARY KEY (circle, id)
        )";
    let (mut member, mut joiner) = (Device::new(schema, &[A]), Device::new(schema, &[]));
    let log = [
        "INSERT INTO p VALUES ('e')",
        "INSERT INTO r VALUES ($A, 'both', 'e', 'e'), ($A, 'one', 'e', NULL)",
        "DELETE FROM p",
    ]
    .map(|sql| member.write(sql));
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    for migration in [COPY_P, DROP_P, "ALTER TABLE r DROP w"] {
        member.migrate_as_signed(migration);
        joiner.migrate_as_signed(migration);
    }
    for (position, entry) in (1..).zip(&log) {
        fold_lagging(&mut joiner, position, entry);
    }
    joiner.rows.end_lag(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
    joining_from(&mut member).assert_agrees(&member, A);
    assert_eq!(member.undo(&log[2], BEN).1, 2);
    assert_eq!(member.read("SELECT q FROM r ORDER BY id"), ["e", "null"]);
}

#[test]
fn an_undo_loses_if_its_reference_is_moved_while_it_is_on_its_way() {
    let mut device = Device::new(WITH_TWO_REFERENCES, &[]);
    device.write("INSERT INTO p VALUES ('e'); INSERT INTO r VALUES ('r', 'e', NULL)");
    let delete = device.write("DELETE FROM p");
    device.write("INSERT INTO p VALUES ('e')");
    let undo = first_write_onto(&device, &delete, (Audience::Store, BEN), Onto::PresentRows);
    device.migrate_as_signed(&format!("{COPY_P}; {DROP_P}"));
    assert_eq!(device.loss(&undo), Some(Loss::SchemaChanged));
}

#[test]
fn a_row_counts_as_left_if_an_earlier_migration_than_its_drop_has_drawn_on_it() {
    let copy = "ALTER TABLE t ADD c; UPDATE t SET c = (SELECT a FROM o WHERE o.id = t.id)";
    let cases: [(&[&str], usize); 4] = [
        (&["UPDATE o SET b = a", "DROP TABLE o"], 0),
        (&[copy, "DROP TABLE o"], 1),
        (&[copy, "ALTER TABLE o DROP a"], 1),
        (&[copy, "ALTER TABLE o DROP b", "DROP TABLE o"], 1),
    ];
    for (migrations, left) in cases {
        let (mut device, delete) = migrated_after(
            "CREATE TABLE t (id TEXT PRIMARY KEY);
             CREATE TABLE o (id TEXT PRIMARY KEY REFERENCES t ON DELETE CASCADE, a, b)",
            "INSERT INTO t VALUES ('x'); INSERT INTO o VALUES ('x', 'swordfish', 1)",
            "DELETE FROM t",
            migrations,
        );
        let is_listed = |device: &Device| device.read(LISTED).concat().contains("swordfish");
        assert_eq!(is_listed(&device), left > 0, "{migrations:?}");
        if left > 0 {
            device.migrate("ALTER TABLE t DROP c");
        }
        assert!(!is_listed(&device));
        assert_eq!(device.undo(&delete, BEN).1, left, "{migrations:?}");
        assert_eq!(device.read("SELECT id FROM t"), ["x"]);
    }
}

#[test]
fn a_nulled_reference_counts_as_left_while_its_row_is_moved_or_deleted() {
    let mut device = Device::new(SCHEMA, &[A, B]);
    device.write(ROWS);
    let delete = device.write(DELETE);
    let moving = (device.rows).draft_move("chart", &["out".into()], A.into(), B.into());
    assert_eq!(device.loss(&Entry::new(moving.unwrap().parts)), None);
    let later = device.write("DELETE FROM trolley WHERE id = 't'");
    assert_eq!(device.undo(&delete, BEN).1, 2);
    device.undo(&later, BEN);
    assert_eq!(device.undo(&delete, BEN), (1, 1));
    assert_eq!(device.read("SELECT ward FROM trolley"), ["w", "w"]);
}

#[test]
fn an_undo_leaves_a_reference_that_is_set_while_it_is_on_its_way() {
    let mut device = with_rows();
    let delete = device.write(crate::undeleting::DELETE);
    device.write(crate::undeleting::TYPED_AGAIN);
    device.write("INSERT INTO bed VALUES (1, '', 'w')");
    let undo = first_write_onto(&device, &delete, (Audience::Store, BEN), Onto::PresentRows);
    device.write("UPDATE trolley SET ward = 'x' WHERE id = 't'");
    assert_eq!(device.loss(&undo), None);
    assert_eq!(
        device.read("SELECT ward FROM trolley ORDER BY id"),
        ["x", "w"]
    );
}

#[test]
fn only_the_deleter_and_those_who_may_insert_a_row_bring_it_back() {
    for (author, loss) in [(BEN, None), (CLEO, None), (MAY, Some(Loss::NotPermitted))] {
        let mut device = with_rows();
        device.write(&format!("INSERT INTO report VALUES ('r', '{BEN}', 'w')"));
        let mut delete = Entry::new(device.draft("DELETE FROM report").unwrap().parts);
        (delete.author, delete.by_admin) = (CLEO, true);
        assert_eq!(device.loss(&delete), None);
        let undo = first_write(&device, &delete, Audience::Store, CLEO);
        assert_eq!(device.loss(&Entry { author, ..undo }), loss);
        let authors = Vec::from_iter(loss.is_none().then(|| BEN.to_string()));
        assert_eq!(device.read("SELECT author FROM report"), authors);
    }
}

#[test]
fn an_undo_that_names_badly_or_has_not_paid_loses_and_uses_nothing_up() {
    let mut device = with_rows();
    let delete = device.write(DELETE);
    let (undo, listed) = (
        first_write(&device, &delete, Audience::Store, BEN),
        device.read(LISTED),
    );
    for (named, padding, loss) in [
        (vec![0..1, 0..2], 99, Loss::Malformed),
        (vec![0..1, 1..1], 99, Loss::Malformed),
        (vec![0..1, 1..2], 1, Loss::Malformed),
        (vec![0..1, 2..u32::MAX], 1 << 20, Loss::AlreadyResolved),
    ] {
        let mut forged = undo.clone();
        let part = forged.parts[0].1.as_mut().unwrap();
        let WritePurpose::Undo(undone) = &mut part.terms.purpose else {
            panic!("{part:?}")
        };
        (undone.named, undone.padding) = (named, vec![0; padding]);
        assert_eq!(device.loss(&forged), Some(loss));
        assert_eq!(device.read(LISTED), listed);
    }
}

#[test]
fn an_audit_says_which_delete_an_undo_names_and_how_many_rows() {
    let mut device = with_rows();
    let delete = device.write("DELETE FROM trolley");
    let (position, rows) = (device.position, device.read(LISTED).len());
    let undo = first_write(&device, &delete, Audience::Store, BEN);
    let part = undo.parts[0].1.as_ref().unwrap();
    let describer = device.rows.log_describer();
    let logged = |filter, deleted_at| {
        let all = describer.logged_changes(position.next(), part, filter, |at| at == deleted_at);
        Vec::from_iter(all.iter().map(|it| format!("{} {}", it.table, it.content)))
    };
    let named = format!(r#"circlestore_deletions {{"position":{position},"rows":{rows}}}"#);
    let (all, trolleys) = (
        Default::default(),
        describer.row_filter("trolley", &[]).unwrap(),
    );
    assert_eq!(logged(&all, Position::START), [&*named]);
    assert_eq!(logged(&trolleys, position), [&*named]);
    assert_eq!(logged(&trolleys, Position::START), [""; 0]);
}

#[test]
fn an_undecided_undo_hides_its_records_until_it_is_taken_off() {
    let mut device = with_rows();
    let delete = device.write("DELETE FROM trolley");
    let (undo, listed) = (
        first_write(&device, &delete, Audience::Store, BEN),
        device.read(LISTED),
    );
    let (_, shown) = device.show(&undo);
    assert_eq!(device.read(LISTED), [""; 0]);
    device.rows.shown().undo(&shown).unwrap();
    assert_eq!(device.read(LISTED), listed);
}

#[test]
fn a_restore_uses_up_the_parents_that_it_brings_back() {
    let mut device = Device::new(CARE, &[A]);
    device.write(MEDICATIONS);
    let delete = device.write("DELETE FROM patient");
    assert_eq!(restore(&mut device, &delete), Ok(()));
    device.write("DELETE FROM medication; DELETE FROM patient");
    assert_eq!(device.undo(&delete, BEN), (0, 0));
    assert_eq!(device.read("SELECT 1 FROM patient"), [""; 0]);
}

#[test]
fn a_delta_checkpoint_tells_of_records_that_are_filed_used_erased_renewed_and_forgotten() {
    let steps: [fn(&mut Device); 6] = [
        |it| drop(it.write(DELETE)),
        |it| {
            let delete = it.write("DELETE FROM trolley");
            it.undo(&delete, BEN);
        },
        |it| it.migrate("ALTER TABLE ward DROP secret"),
        |it| it.forget_all(),
        |it| drop(it.write("UPDATE chart SET home = 'x'")),
        |it| it.forget_all(),
    ];
    for stride in 1..=steps.len() {
        let [mut publisher, mut loader] = publisher_and_loader();
        for steps in steps.chunks(stride) {
            steps.iter().for_each(|step| step(&mut publisher));
            catch_up_by_checkpoints(&mut loader, &mut publisher);
        }
        assert_eq!(loader.read(LISTED), [""; 0]);
    }
}

#[test]
fn a_checkpoint_with_a_record_that_the_log_has_not_filed_or_used_is_refused() {
    for forge in [
        "UPDATE circlestore__circle_deletions SET change = 'spent', content = NULL",
        "UPDATE circlestore__circle_deletions SET author = '0303030303030303'",
        "DELETE FROM circlestore__circle_deletions",
    ] {
        let [mut forger, mut loader] = publisher_and_loader();
        let from = loader.position;
        forger.write("DELETE FROM chart WHERE id = 'out'");
        let forge = format!("{forge} WHERE change = 'delete'");
        assert_eq!(forger.rows.connection().execute(&forge, []), Ok(1));
        let loaded = loader.load(&forger.publish(A, Some(from)), ImportMode::Advance(from));
        assert_eq!(loaded.unwrap_err().name(), "BadCheckpoint", "{forge}");
    }
}

#[test]
fn a_forget_reaches_only_what_was_deleted_up_to_its_position_and_no_newcomer_learns_that() {
    let mut device = with_rows();
    let old = device.write("DELETE FROM ward WHERE id = 'x'");
    let (late, through) = (
        first_write(&device, &old, Audience::Store, BEN),
        device.position,
    );
    let young = device.write("DELETE FROM trolley WHERE id = 't'");
    device.position = device.position.next();
    (device
        .rows
        .forget_deletions(Audience::Store, device.position, through))
    .unwrap();
    for device in [&mut joining_from(&mut device), &mut device] {
        assert_eq!(
            device.read(LISTED),
            [r#"trolley|delete|{"id":"t","ward":"w"}"#]
        );
        let undo = (device.rows.undo_planner()).start_undeleting(
            old.id,
            None,
            (BEN, false),
            Default::default(),
        );
        assert_eq!(undo.unwrap_err().name(), "NothingToUndo");
        assert_eq!(device.loss(&late), Some(Loss::AlreadyResolved));
        assert_eq!(device.undo(&young, BEN), (1, 0));
    }
}

#[test]
fn a_deleted_blob_takes_no_more_room_than_it_did() {
    let mut device = Device::new(
        "CREATE TABLE photo (id INTEGER PRIMARY KEY, pixels BLOB)",
        &[],
    );
    for _ in 0..8 {
        device.write("INSERT INTO photo (pixels) VALUES (randomblob(1000000))");
    }
    let pages = |it: &Device| -> u32 {
        let connection = it.rows.connection();
        (connection.pragma_query_value(None, "page_count", |row| row.get(0))).unwrap()
    };
    let before = pages(&device);
    device.write("DELETE FROM photo");
    assert!(pages(&device) < before + before / 6);
    let listed = "SELECT sum(length(content ->> '$.pixels.blob')) FROM circlestore_deletions";
    assert_eq!(device.read(listed), ["16000000"]);
}

/// A device whose store is raised to format 7 just after these statements.
fn raised_after(sql: &str) -> (Device, Entry) {
    let mut device = Device::new(SCHEMA, &[A]);
    let formats = [
        (Position::START, StoreFormat::SIX),
        (Position(3), StoreFormat::SEVEN),
    ];
    device.rows.set_formats(&formats).unwrap();
    device.write(ROWS);
    let delete = device.write(sql);
    (device, delete)
}

#[test]
fn a_delete_from_before_format_7_is_in_no_digest_and_is_undone_once_by_plain_inserts() {
    let (mut device, delete) = raised_after(DELETE);
    let (without, _) = raised_after(DELETE);
    let drop_records = "DELETE FROM circlestore__store_deletions";
    assert_eq!(without.rows.connection().execute(drop_records, []), Ok(4));
    let digest = |it: &Device| it.rows.digest(Audience::Store).unwrap();
    assert_eq!(
        digest(&without),
        without.rows.recompute_digest(Audience::Store).unwrap()
    );

    let undo = first_write(&device, &delete, Audience::Store, BEN);
    let part = undo.parts[0].1.as_ref().unwrap();
    assert!(matches!(&part.terms.purpose, WritePurpose::Undo(it) if it.named.is_empty()));
    assert_eq!(part.changes.len(), 2);
    assert_eq!(device.undo(&delete, BEN).1, 0);
    assert_eq!(device.all_rows(), with_rows().all_rows());
    device.write("DELETE FROM chart; DELETE FROM bed; UPDATE trolley SET ward = NULL");
    assert_eq!(device.undo(&delete, BEN), (0, 0));
    device.forget_all();
    assert_eq!(device.read(LISTED), [""; 0]);
}

#[test]
fn of_two_crossing_undos_of_a_delete_from_before_format_7_only_one_applies() {
    for gone_again in ["DELETE FROM trolley", "UPDATE trolley SET id = id || '2'"] {
        let (mut device, delete) = raised_after("DELETE FROM trolley");
        let (mut loader, _) = raised_after("DELETE FROM trolley");
        let [first, late] =
            [BEN, CLEO].map(|it| first_write(&device, &delete, Audience::Store, it));
        assert_eq!(device.loss(&first), None);
        device.write(gone_again);

        let checkpoint = device.publish(Audience::Store, None);
        loader.load(&checkpoint, ImportMode::Install).unwrap();
        loader.position = device.position;
        for device in [&mut device, &mut loader] {
            assert_eq!(
                device.loss(&late),
                Some(Loss::AlreadyResolved),
                "{gone_again}"
            );
            device.forget_all();
            assert_eq!(
                device.loss(&late),
                Some(Loss::AlreadyResolved),
                "{gone_again}"
            );
        }
        device.assert_agrees(&loader, Audience::Store);
    }
}

#[test]
fn a_reference_that_was_nulled_before_format_7_is_set_again_only_once() {
    let (mut device, delete) = raised_after(DELETE);
    let rows = first_write(&device, &delete, Audience::Store, BEN);
    assert_eq!(device.loss(&rows), None);
    let relinking = |device: &Device| {
        let planner = device.rows.undo_planner();
        let undo = planner
            .start_undeleting(delete.id, None, (BEN, false), Default::default())
            .unwrap();
        let steps = planner.plan_next(&undo, Audience::Store, &mut UndoStage::References.into());
        let step = steps.unwrap().unwrap().remove(0);
        Entry::new(
            device
                .rows
                .restore_planner()
                .draft_step(step)
                .unwrap()
                .parts,
        )
    };
    let (first, late) = (relinking(&device), relinking(&device));
    assert_eq!(device.loss(&first), None);
    device.write("UPDATE trolley SET ward = NULL");
    assert_eq!(device.loss(&late), Some(Loss::AlreadyResolved));
}
