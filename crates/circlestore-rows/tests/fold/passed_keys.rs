//! A key that passes to another row takes nothing of the old row along.

use circlestore_protocol::{Audience, Position, StoreFormat};
use circlestore_rows::{
    Draft, ImportMode, Loss, Onto,
    schema::{Difference, Schema},
};
use fastrand::Rng;
use rusqlite::Connection;

use crate::device::{A, B, BEN, Device, Entry};

const BEDS: &str = "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient TEXT);
    CREATE TABLE drip (drug TEXT PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE lamp (id TEXT PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE SET NULL ON UPDATE CASCADE);";
const SWAP: &str = "UPDATE bed SET number = -number; UPDATE bed SET number = 3 + number";
const DISCHARGE: &str = "DELETE FROM bed WHERE number = 1";
const REPLACE: &str = "REPLACE INTO bed VALUES (1, 'Ivy')";
const CLOSE_UP: &str = "UPDATE bed SET number = number - 1";
const CHILDREN: &str = "SELECT child || '|' || patient FROM bed
    JOIN (SELECT drug AS child, bed FROM drip UNION ALL SELECT * FROM lamp) ON bed = number ORDER BY 1";

fn ward() -> Device {
    let mut device = Device::new(BEDS, &[]);
    device.write(
        "INSERT INTO bed VALUES (1, 'Rosa'), (2, 'Omar'); INSERT INTO drip VALUES ('saline', 1)",
    );
    device
}

#[test]
fn a_swap_loses_to_a_child_that_its_author_had_not_seen() {
    for equalise in ["", "UPDATE bed SET patient = 'Rosa'"] {
        for child in ["drip", "lamp"] {
            let mut device = ward();
            if !equalise.is_empty() {
                device.write(equalise);
            }
            let stored = device.draft(SWAP).unwrap().encode();
            let swap = Entry::new(Draft::decode(&stored).unwrap().parts);
            device.write(&format!("INSERT INTO {child} VALUES ('new', 1)"));
            assert_eq!(device.loss(&swap), Some(Loss::ChangedSinceRead));

            let again = device.rows.resolver().draft_restoration(swap.id, None);
            assert_eq!(device.loss(&Entry::new(again.unwrap().parts)), None);
            assert_eq!(
                device.read("SELECT bed FROM drip UNION SELECT bed FROM lamp"),
                ["2"]
            );
        }
    }
}

#[test]
fn an_undo_gives_no_child_to_the_row_that_has_its_parents_key() {
    let at_once = format!("{DISCHARGE}; {CLOSE_UP}");
    for writes in [
        &[&*at_once][..],
        &[DISCHARGE, CLOSE_UP],
        &[DISCHARGE, "INSERT INTO bed VALUES (1, 'Ivy')"],
        &[&format!("{DISCHARGE}; INSERT INTO bed VALUES (1, 'Ivy')")],
        &[REPLACE],
        &[&format!(
            "DELETE FROM drip; UPDATE lamp SET bed = NULL; {REPLACE}"
        )],
    ] {
        let mut device = ward();
        device.write("INSERT INTO lamp VALUES ('lamp', 1)");
        let writes = Vec::from_iter(writes.iter().map(|it| device.write(it)));
        assert_eq!(device.undo(&writes[0], BEN), (0, 3));
        device.write("UPDATE bed SET number = 9 WHERE number = 1");
        assert_eq!(device.undo(&writes[0], BEN).1, 0);
        assert_eq!(device.read(CHILDREN), ["lamp|Rosa", "saline|Rosa"]);
    }
}

#[test]
fn an_undo_gives_the_children_back_if_their_parent_is_the_same_row_or_its_key_is_free() {
    for (writes, child) in [
        (&["REPLACE INTO bed VALUES (1, 'Rosa')"][..], "saline|Rosa"),
        (&[REPLACE, DISCHARGE], "saline|Rosa"),
        (
            &["UPDATE bed SET patient = 'Rose'; DELETE FROM drip"],
            "saline|Rose",
        ),
    ] {
        let mut device = ward();
        let writes = Vec::from_iter(writes.iter().map(|it| device.write(it)));
        assert_eq!(device.undo(&writes[0], BEN).1, 0);
        assert_eq!(device.read(CHILDREN), [child]);
    }
}

#[test]
fn a_replacement_that_was_restored_gets_no_child_by_an_undo() {
    let mut device = ward();
    let replace = device.make(REPLACE);
    device.write("UPDATE bed SET patient = 'Rose' WHERE number = 1");
    assert_eq!(device.loss(&replace), Some(Loss::ChangedSinceRead));
    let again = device.rows.resolver().draft_restoration(replace.id, None);
    let again = Entry::new(again.unwrap().parts);
    assert_eq!(device.loss(&again), None);
    assert_eq!(device.undo(&again, BEN), (0, 2));
    assert_eq!(device.read(CHILDREN), [""; 0]);
}

#[test]
fn an_update_that_was_restored_is_no_replacement() {
    let mut device = ward();
    let update = device.make_strict("UPDATE bed SET patient = 'Rose'; DELETE FROM drip");
    device.write("UPDATE bed SET patient = 'Rosie'");
    assert_eq!(device.loss(&update), Some(Loss::ChangedSinceRead));
    let again = device.rows.resolver().draft_restoration(update.id, None);
    let again = Entry::new(again.unwrap().parts);
    assert_eq!(device.loss(&again), None);
    assert_eq!(device.undo(&again, BEN), (1, 0));
    assert_eq!(device.read(CHILDREN), ["saline|Rose"]);
}

#[test]
fn an_undo_gives_no_child_to_a_later_row_of_its_parents_key_whatever_has_happened_to_that_row() {
    const CONVERT: &str = "UPDATE drip SET bed = bed + 0";
    const OMAR: &str = "REPLACE INTO bed VALUES (1, 'Omar')";
    const MOVE: [&str; 2] = [
        "UPDATE bed SET number = 9 WHERE number = 1",
        "UPDATE bed SET number = 1 WHERE number = 2",
    ];
    for (before, after) in [
        (
            &[][..],
            [&MOVE[..], &["INSERT INTO lamp VALUES ('lamp', 1)", REPLACE]].concat(),
        ),
        (&[], [&MOVE[..], &[DISCHARGE, OMAR, CONVERT]].concat()),
        (
            &[
                DISCHARGE,
                "INSERT INTO bed VALUES (1, 'Zed'); INSERT INTO drip VALUES ('saline', 1)",
            ],
            vec!["INSERT INTO lamp VALUES ('lamp', 1)", OMAR],
        ),
    ] {
        let mut device = ward();
        before.iter().for_each(|it| drop(device.write(it)));
        let delete = device.write("DELETE FROM drip");
        for &step in &after {
            match step {
                CONVERT => device.migrate(step),
                _ => drop(device.write(step)),
            }
        }
        assert_eq!(device.undo(&delete, BEN), (0, 1), "{after:?}");
    }
}

#[test]
fn a_row_that_a_migration_has_deleted_is_the_same_once_a_circles_restore_has_brought_it_back() {
    restore_what_a_migration_has_deleted(&[]);
    restore_what_a_migration_has_deleted(&["INSERT INTO bed VALUES (1, 'Ivy')", DISCHARGE]);
}

fn restore_what_a_migration_has_deleted(earlier: &[&str]) {
    let mut device = Device::new(&format!("{BEDS}{CHARTS}"), &[A, B]);
    earlier.iter().for_each(|it| drop(device.write(it)));
    device.write("INSERT INTO bed VALUES (1, 'Rosa'); INSERT INTO chart VALUES ($A, 1, 1, NULL), ($B, 1, 1, NULL)");
    let late = device.make("UPDATE bed SET patient = 'Rose'");
    device.migrate("DELETE FROM bed");
    let migration = device.read("SELECT write FROM circlestore_conflicts")[0].parse();
    for circle in [A, B] {
        let restore = (device.rows.resolver())
            .draft_restoration(*migration.as_ref().unwrap(), Some(circle.into()));
        assert_eq!(device.loss(&Entry::new(restore.unwrap().parts)), None);
    }
    device.fold(&device.converted(&late));
    assert_eq!(
        device.read("SELECT patient FROM bed JOIN chart ON bed = number"),
        ["Rose"; 2]
    );
}

#[test]
fn a_restored_delete_takes_the_new_children_of_a_row_whose_key_it_passes_on() {
    let mut device = ward();
    let late = device.make(&format!("{DISCHARGE}; {CLOSE_UP}"));
    device.write("INSERT INTO drip VALUES ('insulin', 1); INSERT INTO lamp VALUES ('lamp', 1)");
    assert_eq!(device.loss(&late), Some(Loss::ChangedSinceRead));
    let again = device.rows.resolver().draft_restoration(late.id, None);
    assert_eq!(device.loss(&Entry::new(again.unwrap().parts)), None);
    assert_eq!(device.read(CHILDREN), [""; 0]);
    assert_eq!(device.read("SELECT * FROM bed, lamp"), ["1|Omar|lamp|null"]);
}

fn renumbering(rng: &mut Rng) -> String {
    let mut statement = |_| {
        let (one, other) = (rng.u8(1..6), rng.u8(1..6));
        match rng.u8(..5) {
            0 => "UPDATE bed SET number = -number; UPDATE bed SET number = 6 + number;".to_owned(),
            1 => format!("DELETE FROM bed WHERE number = {one};"),
            2 => format!("DELETE FROM drip WHERE bed = {one};"),
            3 => format!("UPDATE OR REPLACE bed SET number = {other} WHERE number = {one};"),
            _ => format!("UPDATE OR IGNORE bed SET number = {other} WHERE number = {one};"),
        }
    };
    (0..3).map(&mut statement).collect()
}

/// A patient's name is her row's identity, and each child is named for the patient whom it was made for.
#[test]
fn no_renumbering_loss_or_undo_gives_a_child_another_parent_or_hides_a_delete() {
    const ROWS: &str = "INSERT INTO bed VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd');
        INSERT INTO drip SELECT patient, number FROM bed WHERE number < 4;
        INSERT INTO lamp SELECT patient, number FROM bed WHERE number > 1;";
    for seed in 0..120 {
        let (rng, mut device) = (&mut Rng::with_seed(seed), Device::new(BEDS, &[]));
        device.write(ROWS);
        let (sql, has_a_rival) = (renumbering(rng), rng.bool());
        let write = device.make(&sql);
        if has_a_rival {
            let (table, bed) = (["drip", "lamp"][rng.usize(..2)], rng.u8(1..5));
            device.write(&format!(
                "INSERT INTO {table} SELECT patient || 2, number FROM bed WHERE number = {bed}"
            ));
        }
        let loss = device.loss(&write);
        if !has_a_rival {
            let plain = Connection::open_in_memory().unwrap();
            plain
                .execute_batch(&format!("PRAGMA foreign_keys = ON; {BEDS}{ROWS}{sql}"))
                .unwrap();
            let mut select = plain.prepare(CHILDREN).unwrap();
            let expected = select.query_map([], |it| it.get::<_, String>(0)).unwrap();
            assert_eq!(
                (loss, device.read(CHILDREN)),
                (None, expected.flatten().collect()),
                "{sql}"
            );
        }
        let everyone = "SELECT patient FROM bed UNION ALL
            SELECT content ->> 'patient' FROM circlestore_deletions WHERE table_name = 'bed' ORDER BY 1";
        assert_eq!(device.read(everyone), ["a", "b", "c", "d"], "{sql}");
        if rng.bool() {
            device.write(&renumbering(rng));
        }
        let mut loader = Device::blank(&[]);
        loader
            .load(&device.publish(Audience::Store, None), ImportMode::Install)
            .unwrap();
        loader.assert_agrees(&device, Audience::Store);
        let listed = format!(
            "SELECT 1 FROM circlestore_deletions WHERE write = '{}'",
            write.id
        );
        if !device.read(&listed).is_empty() {
            device.undo(&write, BEN);
        }
        for child in device.read(CHILDREN) {
            assert_eq!(
                child.chars().next(),
                child.chars().last(),
                "seed {seed}: {sql}"
            );
        }
    }
}

/// Rows of 16 integers fit in the fold's memory up to the 3,276th, on every platform.
#[test]
fn what_is_filed_depends_on_how_many_rows_fit_in_memory_only_in_format_7() {
    let columns = String::from_iter((1..16).map(|it| format!(", c{it} DEFAULT 0")));
    let schema = format!("{BEDS} CREATE TABLE supply (id INTEGER PRIMARY KEY{columns})");
    for (format, count, listed) in [
        (StoreFormat::SEVEN, 3276, "0"),
        (StoreFormat::SEVEN, 3277, "1"),
        (StoreFormat::EIGHT, 3277, "0"),
    ] {
        let mut device = Device::new(&schema, &[]);
        device
            .rows
            .set_formats(&[(Position::START, format)])
            .unwrap();
        device.write_unchecked(&format!(
            "WITH n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT {count}) INSERT INTO supply (id) SELECT i FROM n;
             INSERT INTO bed VALUES (1, 'Rosa'); INSERT INTO lamp VALUES ('lamp', 1)"
        ));
        device.write_unchecked("UPDATE lamp SET bed = NULL; UPDATE supply SET id = -id");
        assert_eq!(
            device.read("SELECT count(*) FROM circlestore_deletions"),
            [listed]
        );
    }
}

#[test]
fn a_row_does_not_move_to_a_namesake_of_its_parent() {
    let circle = crate::replays::CIRCLE;
    let schema = format!(
        "CREATE TABLE drug ({circle}, id, name, PRIMARY KEY (circle, id));
         CREATE TABLE dose ({circle}, id, drug, PRIMARY KEY (circle, id), FOREIGN KEY (circle, drug) REFERENCES drug)"
    );
    let mut device = Device::new(&schema, &[A, B]);
    device.write("INSERT INTO drug VALUES ($A, 1, 'aspirin'), ($B, 1, 'warfarin'); INSERT INTO dose VALUES ($A, 1, 1)");
    let refusal = device
        .rows
        .draft_move("dose", &[1.into()], A.into(), B.into());
    assert_eq!(refusal.unwrap_err().name(), "ParentMissing");
}

#[test]
fn a_key_is_respelled_in_two_writes_as_its_note_says() {
    let schema = "CREATE TABLE supply (name TEXT PRIMARY KEY COLLATE NOCASE)";
    assert!(
        Schema::notes(schema)
            .iter()
            .any(|it| it.difference == Difference::KeyCannotBeRespelled)
    );
    let mut device = Device::new(schema, &[]);
    device.write("INSERT INTO supply VALUES ('gauze')");
    assert_eq!(
        device.refusal("UPDATE supply SET name = 'Gauze'"),
        "KeyIsImmutable"
    );
    device.write("UPDATE supply SET name = '-'");
    device.write("UPDATE supply SET name = 'Gauze'");
}

const CHARTS: &str = "CREATE TABLE chart (circle TEXT REFERENCES circlestore_circles, id,
    bed INTEGER REFERENCES bed ON DELETE CASCADE, near INTEGER REFERENCES bed ON DELETE SET NULL, PRIMARY KEY (circle, id))";

#[test]
fn a_restore_tells_its_parent_from_another_row_after_the_retention_too() {
    for (is_undone, is_late) in [(true, false), (false, false), (false, true)] {
        let mut device = Device::new(&format!("{BEDS}{CHARTS}"), &[A]);
        device
            .write("INSERT INTO bed VALUES (1, 'Rosa'); INSERT INTO chart VALUES ($A, 1, 1, NULL)");
        let delete = device.write(DISCHARGE);
        if is_late {
            device.forget_all();
        }
        if is_undone {
            let undo = crate::deleted_rows::first_write(&device, &delete, Audience::Store, BEN);
            device.fold(&undo);
        } else {
            device.write("INSERT INTO bed VALUES (1, 'Zed')");
        }
        device.write("UPDATE bed SET patient = upper(patient)");
        device.forget_all();
        let restore = device.rows.resolver().draft_restoration(delete.id, None);
        assert!(restore.is_err());
        assert_eq!(
            device.read("SELECT 1 FROM chart").len(),
            usize::from(is_undone)
        );
    }
}

#[test]
fn a_device_that_loads_a_delta_knows_which_keys_have_passed_after_the_retention_too() {
    let (mut device, mut loader) = (ward(), Device::blank(&[]));
    let (late, from) = (
        device.make("UPDATE bed SET patient = 'Rose' WHERE number = 1"),
        device.position,
    );
    loader
        .load(&device.publish(Audience::Store, None), ImportMode::Install)
        .unwrap();
    device.write(SWAP);
    device.forget_all();
    loader
        .load(
            &device.publish(Audience::Store, Some(from)),
            ImportMode::Advance(from),
        )
        .unwrap();
    loader.position = device.position;
    loader.fold(&late);
    assert_eq!(
        loader.read("SELECT patient FROM bed ORDER BY number"),
        ["Omar", "Rosa"]
    );
}

#[test]
fn a_late_write_misses_a_row_that_has_taken_its_key_after_the_retention() {
    for sql in [
        "UPDATE bed SET patient = 'Rose' WHERE number = 1",
        "INSERT INTO drip VALUES ('insulin', 1)",
        DISCHARGE,
    ] {
        let (mut device, mut loader) = (ward(), Device::blank(&[]));
        let (late, from) = (device.make(sql), device.position);
        let full = device.publish(Audience::Store, None);
        loader.load(&full, ImportMode::Install).unwrap();
        device.write(DISCHARGE);
        device.forget_all();
        let delta = device.publish(Audience::Store, Some(from));
        loader.load(&delta, ImportMode::Advance(from)).unwrap();
        loader.position = device.position;
        loader.fold(&device.write("INSERT INTO bed VALUES (1, 'Zed')"));
        for device in [&mut device, &mut loader] {
            device.fold(&late);
            if let Ok(again) = device.rows.resolver().draft_restoration(late.id, None) {
                device.fold(&Entry::new(again.parts));
            }
            device.write("UPDATE bed SET patient = patient || '!'");
            assert_eq!(device.read("SELECT * FROM bed"), ["1|Zed!", "2|Omar!"]);
            assert_eq!(device.read(CHILDREN), [""; 0]);
            assert_eq!(device.conflicts().len(), usize::from(sql != DISCHARGE));
        }
        loader.assert_agrees(&device, Audience::Store);
    }
}

#[test]
fn in_format_8_a_forgotten_key_goes_with_its_table_also_on_a_device_that_loads_a_delta() {
    let (mut device, mut loader) = (Device::new(BEDS, &[]), Device::blank(&[]));
    for it in [&device, &loader] {
        let formats = [(Position::START, StoreFormat::EIGHT)];
        it.rows.set_formats(&formats).unwrap();
    }
    let holders = |it: &Device| -> u32 {
        let count = "SELECT count(*) FROM circlestore__versions WHERE table_id = 65535";
        (it.rows.connection().query_one(count, [], |row| row.get(0))).unwrap()
    };
    device.write("INSERT INTO bed VALUES (1, 'Rosa'), (2, 'Omar'); INSERT INTO drip VALUES ('saline', 1), (uuid7(), 1)");
    device.write(DISCHARGE);
    device.forget_all();
    let (full, from) = (device.publish(Audience::Store, None), device.position);
    loader.load(&full, ImportMode::Install).unwrap();
    assert_eq!(holders(&loader), 2);
    device.write("INSERT INTO drip VALUES ('insulin', 2)");
    device.migrate("DROP TABLE drip");
    device.write("DELETE FROM bed");
    device.forget_all();
    let delta = device.publish(Audience::Store, Some(from));
    loader.load(&delta, ImportMode::Advance(from)).unwrap();
    loader.assert_agrees(&device, Audience::Store);
    assert_eq!(holders(&loader), 2, "only those of the beds stay");
}

#[test]
fn an_undo_and_a_restore_reach_a_parent_that_is_typed_in_again_only_when_told_to() {
    for (patient, forgets) in [("Rosa", true), ("Ruth", true), ("Rosa", false)] {
        let mut device = Device::new(&format!("{BEDS}{CHARTS}"), &[A]);
        device.write("INSERT INTO bed VALUES (1, 'Rosa'), (2, 'Rosa'); INSERT INTO chart VALUES ($A, 1, NULL, 1)");
        let late = device.make("INSERT INTO drip VALUES ('insulin', 2)");
        let delete = device.write("DELETE FROM bed");
        assert_eq!(device.loss(&late), Some(Loss::ParentMissing));
        if forgets {
            device.forget_all();
        }
        device.write(&format!(
            "INSERT INTO bed VALUES (1, '{patient}'), (2, '{patient}')"
        ));
        assert_eq!(device.undo(&delete, BEN).0, 0);
        assert!(
            device
                .rows
                .resolver()
                .draft_restoration(late.id, None)
                .is_err()
        );

        assert_eq!(device.undo_onto(&delete, BEN, Onto::PresentRows), (1, 0));
        restore_onto_the_present_rows(&mut device, &late);
        assert_eq!(
            device.read("SELECT near, drip.bed FROM chart, drip"),
            ["1|2"]
        );
    }
}

fn restore_onto_the_present_rows(device: &mut Device, write: &Entry) {
    let resolver = device.rows.resolver().onto(Onto::PresentRows);
    let again = Entry::new(resolver.draft_restoration(write.id, None).unwrap().parts);
    assert_eq!(device.loss(&again), None);
}

#[test]
fn a_restore_misses_a_forgotten_rows_successor_also_once_that_has_been_deleted_and_undone() {
    let mut device = ward();
    let late = device.make(INSULIN);
    device.write(DISCHARGE);
    assert_eq!(device.loss(&late), Some(Loss::ParentMissing));
    device.forget_all();
    device.write("INSERT INTO bed VALUES (1, 'Ruth')");
    let delete = device.write(DISCHARGE);
    device.undo(&delete, BEN);
    assert!(
        device
            .rows
            .resolver()
            .draft_restoration(late.id, None)
            .is_err()
    );
}

#[test]
fn it_takes_the_right_to_delete_a_row_to_put_another_in_its_place() {
    let mut device = Device::new(
        "CREATE TABLE bed ( /* delete: admins */ number INTEGER PRIMARY KEY, patient)",
        &[],
    );
    device.write("INSERT INTO bed VALUES (1, 'Rosa')");
    assert_eq!(device.refusal(ADMIT), "NotPermitted");
}

const CODES: &str = "CREATE TABLE bed (id PRIMARY KEY, code TEXT UNIQUE);
    CREATE TABLE drip (drug PRIMARY KEY, bed TEXT REFERENCES bed (code) ON DELETE CASCADE)";
const UPPER: &str = "UPDATE bed SET code = upper(code); UPDATE drip SET bed = upper(bed)";

#[test]
fn a_restore_gives_no_child_to_a_row_that_has_taken_a_value_which_a_migration_converts() {
    for (before, after) in [
        ("('Ruth', 'a')", "('Ivy', 'B')"),
        ("('Ruth', 'A')", "('Ivy', 'B')"),
        ("('Ivy', 'b')", "('Ruth', 'A')"),
        ("('Ivy', 'b')", "('Rosa', 'A')"),
    ] {
        let mut device = Device::new(CODES, &[]);
        device.write("INSERT INTO bed VALUES ('Zed', 'a')");
        device.write("DELETE FROM bed");
        device.write("INSERT INTO bed VALUES ('Rosa', 'a')");
        let late = device.make("INSERT INTO drip VALUES ('insulin', 'a')");
        device.write("DELETE FROM bed");
        assert_eq!(device.loss(&late), Some(Loss::ParentMissing));
        device.write(&format!("INSERT INTO bed VALUES {before}"));
        device.migrate(UPPER);
        device.write(&format!("INSERT INTO bed VALUES {after}"));
        let again = device.rows.resolver().draft_restoration(late.id, None);
        assert!(again.is_err(), "{before}, {after}");
    }
}

#[test]
fn a_late_child_misses_a_row_to_which_a_migration_gives_its_deleted_parents_value() {
    const DELETE: &str = "DELETE FROM bed WHERE id = 'Rosa';";
    for (rosas, ruths) in [('a', 'A'), ('A', 'a')] {
        for (written, earlier, within) in [(DELETE, "", ""), ("", DELETE, ""), ("", "", DELETE)] {
            let mut device = Device::new(CODES, &[]);
            device.write(&format!(
                "INSERT INTO bed VALUES ('Rosa', '{rosas}'), ('Ruth', '{ruths}'), ('Ivy', 'b')"
            ));
            let late = device.make(&format!("INSERT INTO drip VALUES ('insulin', '{rosas}')"));
            let for_ivy = device.make("INSERT INTO drip VALUES ('saline', 'b')");
            if !written.is_empty() {
                device.write(written);
            }
            if !earlier.is_empty() {
                device.migrate(earlier);
            }
            device.migrate(&format!("{within}{UPPER}"));
            let losses = [late, for_ivy].map(|it| device.loss(&device.converted(&it)));
            assert_eq!(
                losses,
                [Some(Loss::ParentMissing), None],
                "{rosas}, {written}, {within}"
            );
        }
    }
}

#[test]
fn a_late_child_misses_a_row_that_has_taken_a_value_which_a_migration_converts() {
    const DELETE: &str = "DELETE FROM bed";
    for (steps, is_passed) in [
        (&[UPPER][..], false),
        (
            &[DELETE, "INSERT INTO bed VALUES ('Zed', 'a')", UPPER],
            true,
        ),
        (
            &[DELETE, UPPER, "INSERT INTO bed VALUES ('Zed', 'A')"],
            true,
        ),
        (
            &[UPPER, DELETE, "INSERT INTO bed VALUES ('Zed', 'A')"],
            true,
        ),
    ] {
        for forgets in [false, true] {
            let mut device = Device::new(CODES, &[]);
            device.write("INSERT INTO bed VALUES ('Rosa', 'a')");
            let late = device.make("INSERT INTO drip VALUES ('insulin', 'a')");
            for &step in steps {
                match step {
                    UPPER => device.migrate(step),
                    _ => drop(device.write(step)),
                }
                if forgets {
                    device.forget_all();
                }
            }
            let loss = device.loss(&device.converted(&late));
            assert_eq!(loss.is_some(), is_passed, "{steps:?}, {forgets}");
        }
    }
}

#[test]
fn a_late_child_misses_a_row_that_has_taken_a_value_which_had_another_name_in_between() {
    let rebuild = |name: &str, columns: &str| {
        format!(
            "CREATE TABLE new ({columns}); INSERT INTO new SELECT * FROM {name};
             DROP TABLE {name}; ALTER TABLE new RENAME TO {name}"
        )
    };
    let respell =
        |how| format!("UPDATE bed SET code = {how}(code); UPDATE drip SET bed = {how}(bed)");
    let (upper, lower) = (respell("upper"), respell("lower"));
    let by_id = rebuild("drip", "drug PRIMARY KEY, bed TEXT REFERENCES bed (id)");
    let rekey = rebuild(
        "bed",
        "id TEXT UNIQUE, code TEXT UNIQUE, patient, PRIMARY KEY (code, id)",
    );
    for (before, after) in [("", &by_id), ("", &rekey), (&upper, &lower)] {
        for is_passed in [false, true] {
            let mut device = Device::new(
                "CREATE TABLE bed (id TEXT PRIMARY KEY, code TEXT UNIQUE, patient);
                 CREATE TABLE drip (drug PRIMARY KEY, bed TEXT REFERENCES bed (code))",
                &[],
            );
            device.write("INSERT INTO bed VALUES ('a', 'a', 'Rosa')");
            let late = device.make("INSERT INTO drip VALUES ('insulin', 'a')");
            if !before.is_empty() {
                device.migrate(before);
            }
            if is_passed {
                device.write("DELETE FROM bed");
            }
            device.migrate(after);
            if is_passed {
                device.write("INSERT INTO bed VALUES ('a', 'a', 'Zed')");
            }
            let loss = device.loss(&device.converted(&late));
            // Another key has identities of its own.
            assert_eq!(loss.is_some(), is_passed || *after == by_id, "{after}");
        }
    }
}

#[test]
fn a_late_edit_misses_a_row_that_has_taken_a_key_which_a_migration_respells() {
    let mut device = Device::new("CREATE TABLE bed (id TEXT PRIMARY KEY, patient)", &[]);
    device.write("INSERT INTO bed VALUES ('007', 'Rosa')");
    let late = device.make("UPDATE bed SET patient = 'Rose'");
    device.write("DELETE FROM bed");
    device.write("INSERT INTO bed VALUES ('007', 'Zed')");
    device.migrate(
        "CREATE TABLE new (id INT PRIMARY KEY, patient); INSERT INTO new SELECT * FROM bed;
         DROP TABLE bed; ALTER TABLE new RENAME TO bed",
    );
    device.fold(&device.converted(&late));
    assert_eq!(device.read("SELECT * FROM bed"), ["7|Zed"]);
    assert_eq!(device.conflicts().len(), 1);
}

const INSULIN: &str = "INSERT INTO drip SELECT 'insulin', number FROM bed WHERE patient = 'Rosa'";

#[test]
fn a_late_write_and_its_restore_reach_just_the_row_that_was_meant_after_any_number_of_swaps() {
    for (seen, missed, later) in (0..30).map(|it| (it % 3, it / 3 % 5, it / 15)) {
        let mut device = ward();
        let swap = |device: &mut Device, times| (0..times).for_each(|_| drop(device.write(SWAP)));
        swap(&mut device, seen);
        let late = device.make(INSULIN);
        let delete = device.make("DELETE FROM bed WHERE patient = 'Omar'");
        swap(&mut device, missed);
        assert_eq!(device.loss(&late).is_none(), missed % 2 == 0);
        swap(&mut device, later);
        if missed % 2 == 1 {
            let again = device.rows.resolver().draft_restoration(late.id, None);
            assert_eq!(again.is_ok(), later == 1, "{seen}, {missed}, {later}");
        }
        device.fold(&delete);
        let omars = device.read("SELECT 1 FROM bed WHERE patient = 'Omar'");
        assert_eq!(omars.len(), (missed + later) % 2);
    }
}

#[test]
fn a_restore_does_not_reach_a_row_that_had_the_key_between_two_missed_passings() {
    let mut device = ward();
    let late = device.make(INSULIN);
    device.write(SWAP);
    device.write("UPDATE bed SET number = 3 WHERE number = 1");
    device.write("INSERT INTO bed VALUES (1, 'Ivy')");
    assert_eq!(device.loss(&late), Some(Loss::ParentMissing));
    device.write(DISCHARGE);
    device.write("UPDATE bed SET number = 1 WHERE number = 3");
    assert!(
        device
            .rows
            .resolver()
            .draft_restoration(late.id, None)
            .is_err()
    );
}

#[test]
fn the_restore_of_a_write_that_builds_on_another_reaches_no_row_that_a_third_has_brought() {
    let mut device = ward();
    let lamp = "INSERT INTO lamp VALUES ('lamp', NULL)";
    let (earlier, mut late) = (device.make(lamp), device.make(INSULIN));
    late.parts[0].1.as_mut().unwrap().after = vec![earlier.id];
    device.write(lamp);
    device.fold(&earlier);
    assert_eq!(device.loss(&late), Some(Loss::DependsOnLostWrite));
    let swap = device.write(SWAP);
    for builds_on in [[earlier.id], [swap.id]] {
        let resolver = device.rows.resolver().building_on(&builds_on);
        assert!(resolver.draft_restoration(late.id, None).is_err());
    }
}

#[test]
fn a_late_write_reaches_a_row_that_is_back_by_way_of_other_keys_and_no_row_that_has_followed_it() {
    for (last, is_hers) in [("Rosa", true), ("Omar", false)] {
        let mut device = ward();
        let late = device.make(INSULIN);
        for (patient, number) in [
            ("Rosa", 5),
            ("Rosa", 6),
            ("Rosa", 7),
            ("Omar", 5),
            (last, 1),
        ] {
            device.write(&format!(
                "UPDATE bed SET number = {number} WHERE patient = '{patient}'"
            ));
        }
        assert_eq!(device.loss(&late).is_none(), is_hers);
    }
}

const ADMIT: &str = "DELETE FROM bed WHERE number = 1; INSERT INTO bed VALUES (1, 'Ruth')";
const FOR_ROSA: [&str; 4] = [
    INSULIN,
    "INSERT INTO lamp VALUES ('lamp', 1)",
    "UPDATE bed SET patient = 'Rose' WHERE number = 1",
    DISCHARGE,
];

#[test]
fn a_late_write_misses_a_row_that_one_write_has_inserted_in_the_place_of_its_own() {
    const RENUMBER: &str = "INSERT INTO bed VALUES (9, 'Ruth'); DELETE FROM bed WHERE number = 1;
        UPDATE bed SET number = 1 WHERE number = 9";
    let ways = [ADMIT, RENUMBER, "REPLACE INTO bed VALUES (1, 'Ruth')"];
    for (sql, admit) in FOR_ROSA
        .into_iter()
        .flat_map(|it| ways.map(|way| (it, way)))
    {
        let mut device = ward();
        if !admit.starts_with("REPLACE") {
            device.write("DELETE FROM drip");
        }
        let late = device.make(sql);
        device.write(admit);
        let loss = (sql == INSULIN).then_some(Loss::ParentMissing);
        assert_eq!(device.loss(&late), loss, "{sql}");
        let is_kept = sql == INSULIN || sql.starts_with("UPDATE");
        assert_eq!(device.conflicts().len(), usize::from(is_kept), "{sql}");
        if let Ok(again) = device.rows.resolver().draft_restoration(late.id, None) {
            device.fold(&Entry::new(again.parts));
        }
        assert_eq!(device.read("SELECT patient FROM bed"), ["Ruth", "Omar"]);
        assert_eq!(device.read(CHILDREN), [""; 0]);
        device.write(&sql.replace("Rosa", "Ruth").replace("'lamp'", "'new'"));
    }
}

#[test]
fn a_row_that_is_inserted_in_anothers_place_gets_nothing_that_was_written_for_that_one_meanwhile() {
    for (sql, can_be_restored) in FOR_ROSA.into_iter().zip([false, false, true, true]) {
        let mut device = ward();
        let (late, for_rosa) = (device.make(ADMIT), device.make(INSULIN));
        device.write(sql);
        assert_eq!(device.loss(&late), Some(Loss::ChangedSinceRead), "{sql}");
        assert!(device.conflicts().concat().contains("Ruth"));
        let again = device.rows.resolver().draft_restoration(late.id, None);
        assert_eq!(again.is_ok(), can_be_restored, "{sql}");
        if let Ok(again) = again {
            assert_eq!(device.loss(&Entry::new(again.parts)), None);
            assert!(device.loss(&for_rosa).is_some());
            assert_eq!(device.read("SELECT patient FROM bed"), ["Ruth", "Omar"]);
        }
    }
}

#[test]
fn a_row_stays_the_same_if_one_write_leaves_it_as_it_was() {
    for save in [
        "REPLACE INTO bed VALUES (1, 'Rosa'); INSERT INTO drip VALUES ('saline', 1)",
        "DELETE FROM bed WHERE number = 1; INSERT INTO bed VALUES (1, 'Rosa')",
        "SAVEPOINT s; DELETE FROM bed; ROLLBACK TO s; UPDATE bed SET patient = 'Rose'",
    ] {
        let mut device = ward();
        let late = device.make("INSERT INTO lamp SELECT patient, number FROM bed");
        device.write(save);
        assert_eq!(device.loss(&late), None, "{save}");
        assert_eq!(device.read("SELECT count(bed) FROM lamp"), ["2"], "{save}");
    }
}

#[test]
fn an_edit_that_misses_a_row_saved_by_replace_is_restored_only_onto_the_present_row() {
    for (rule, key) in [("", "1"), ("", "uuid7()"), ("/* merge: upsert */", "1")] {
        let mut device = Device::new(
            &format!("CREATE TABLE note (id PRIMARY KEY, title, body {rule})"),
            &[],
        );
        device.write(&format!("INSERT INTO note VALUES ({key}, 'a', 'b')"));
        let late = device.make("UPDATE note SET title = 'A'");
        device.write("REPLACE INTO note SELECT id, title, 'B' FROM note");
        assert_eq!(device.loss(&late), None);
        if rule.is_empty() {
            assert_eq!(device.read("SELECT title, body FROM note"), ["a|B"]);
            let refusal = device.rows.resolver().draft_restoration(late.id, None);
            assert_eq!(refusal.unwrap_err().name(), "CannotRestore");
            restore_onto_the_present_rows(&mut device, &late);
        }
        assert_eq!(device.read("SELECT title, body FROM note"), ["A|B"]);
        assert_eq!(device.conflicts(), [""; 0]);
    }
}

#[test]
fn a_late_edit_misses_the_next_row_of_a_uuid_and_the_row_of_a_key_of_another_type() {
    for (first, second) in [("uuid7()", "?"), ("1", "'1'")] {
        let mut device = Device::new("CREATE TABLE note (id PRIMARY KEY, body)", &[]);
        device.write(&format!("INSERT INTO note VALUES ({first}, 'first')"));
        let id = device.read("SELECT quote(id) FROM note").remove(0);
        let late = device.make("UPDATE note SET body = 'late'");
        device.write("DELETE FROM note");
        device.forget_all();
        let second = second.replace('?', &id);
        device.write(&format!(
            "INSERT OR IGNORE INTO note VALUES ({second}, 'next'), ({id}, 'next')"
        ));
        assert_eq!(device.loss(&late), None);
        assert_eq!(device.read("SELECT DISTINCT body FROM note"), ["next"]);
        assert_eq!(device.conflicts().len(), 1);
    }
}

#[test]
fn the_edit_of_a_merged_insert_reaches_the_row_that_took_it_and_no_later_one() {
    let schema = "CREATE TABLE basket (id PRIMARY KEY, holder /* merge: upsert */)";
    for (is_reused, holder) in [(false, "Ben"), (true, "next")] {
        let [mut device, mut away] = [(); 2].map(|()| Device::new(schema, &[]));
        let insert = away.write("INSERT INTO basket VALUES (1, NULL)");
        let mut edit = away.make("UPDATE basket SET holder = 'Ben'");
        edit.parts[0].1.as_mut().unwrap().after = vec![insert.id];
        device.write("INSERT INTO basket VALUES (1, 'Ada')");
        assert_eq!(device.loss(&insert), None);
        if is_reused {
            device.write("DELETE FROM basket");
            device.write("INSERT INTO basket VALUES (1, 'next')");
        }
        let mut loader = Device::blank(&[]);
        let checkpoint = device.publish(Audience::Store, None);
        loader.load(&checkpoint, ImportMode::Install).unwrap();
        loader.position = device.position;
        for device in [&mut device, &mut loader] {
            assert_eq!(device.loss(&edit), None);
            assert_eq!(device.read("SELECT holder FROM basket"), [holder]);
        }
        loader.assert_agrees(&device, Audience::Store);
    }
}

#[test]
fn a_restored_replacement_nulls_only_the_references_that_its_row_has_by_then() {
    let mut device = ward();
    device.write("INSERT INTO lamp VALUES ('lamp', 1)");
    let late = device.make(REPLACE);
    device.write("UPDATE lamp SET bed = 2");
    assert_eq!(device.loss(&late), Some(Loss::ChangedSinceRead));
    let again = device.rows.resolver().draft_restoration(late.id, None);
    assert_eq!(device.loss(&Entry::new(again.unwrap().parts)), None);
    assert_eq!(device.read(CHILDREN), ["lamp|Omar"]);
}

#[test]
fn a_late_child_is_kept_and_not_nulled_if_its_reference_now_leads_to_another_key() {
    let lamp = |name, key| {
        format!(
            "CREATE TABLE {name} (id PRIMARY KEY, bed TEXT REFERENCES bed ({key}) ON DELETE SET NULL);"
        )
    };
    let beds = "CREATE TABLE bed (id TEXT PRIMARY KEY, code TEXT UNIQUE)";
    let mut device = Device::new(&format!("{beds}; {}", lamp("lamp", "id")), &[]);
    device.write("INSERT INTO bed VALUES ('a', 'a')");
    let late = device.make("INSERT INTO lamp VALUES ('lamp', 'a')");
    device.migrate(&format!(
        "{} INSERT INTO new SELECT * FROM lamp; DROP TABLE lamp; ALTER TABLE new RENAME TO lamp",
        lamp("new", "code")
    ));
    assert_eq!(
        device.loss(&device.converted(&late)),
        Some(Loss::ParentMissing)
    );
    let refusal = device.rows.resolver().draft_restoration(late.id, None);
    assert_eq!(refusal.unwrap_err().name(), "CannotRestore");
    restore_onto_the_present_rows(&mut device, &late);
    assert_eq!(device.read("SELECT bed FROM lamp"), ["a"]);
}

#[test]
fn a_refresh_is_less_than_twice_a_first_insert_and_leaves_no_records() {
    let mut device = Device::new("CREATE TABLE price (id INTEGER PRIMARY KEY, cents)", &[]);
    let fill = |cents| {
        format!(
            "WITH n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 2000) INSERT INTO price SELECT i, {cents} FROM n"
        )
    };
    let bytes = |it: Entry| it.parts[0].1.as_ref().unwrap().encode().len();
    let first = bytes(device.write(&fill(1)));
    let refresh = bytes(device.write(&format!("DELETE FROM price; {}", fill(2))));
    assert!(refresh < 2 * first, "{refresh}, {first}");
    let records = "SELECT count(*) FROM circlestore_deletions";
    assert_eq!(device.read(records), ["0"]);
}

#[test]
fn a_late_child_reaches_a_parent_that_was_deleted_twice_and_restored_after_the_retention() {
    let mut device = Device::new(&format!("{BEDS}{CHARTS}"), &[A]);
    device.write("INSERT INTO bed VALUES (1, 'Rosa')");
    let late = device.make("INSERT INTO chart VALUES ($A, 1, 1, NULL)");
    let delete = device.write(DISCHARGE);
    device.undo(&delete, BEN);
    device.write("INSERT INTO chart VALUES ($A, 2, 1, NULL)");
    let delete = device.write(DISCHARGE);
    device.forget_all();
    let again = device.rows.resolver().draft_restoration(delete.id, None);
    assert_eq!(device.loss(&Entry::new(again.unwrap().parts)), None);
    assert_eq!(device.loss(&late), None);
    assert_eq!(device.read("SELECT count(*) FROM chart"), ["2"]);
}

#[test]
fn it_takes_two_writes_to_pass_on_a_key_that_circles_can_reference_and_their_late_child_misses_it()
{
    let mut device = Device::new(&format!("{BEDS}{CHARTS}"), &[A]);
    device.write("INSERT INTO bed VALUES (1, 'Rosa')");
    let late = device.make("INSERT INTO chart VALUES ($A, 1, 1, NULL)");
    assert_eq!(device.refusal(ADMIT), "CannotReplace");
    ADMIT.split(';').for_each(|sql| drop(device.write(sql)));
    assert_eq!(device.loss(&late), Some(Loss::ParentMissing));
    device.write("INSERT INTO chart VALUES ($A, 2, 1, NULL)");
}

#[test]
fn a_circles_late_child_reaches_the_second_row_of_a_store_key_once_that_is_back() {
    let mut device = Device::new(&format!("{BEDS}{CHARTS}"), &[A]);
    let admit = |device: &mut Device, patient| {
        device.write(&format!("INSERT INTO bed VALUES (1, '{patient}')"));
    };
    admit(&mut device, "Ivy");
    device.write(DISCHARGE);
    admit(&mut device, "Rosa");
    let late = device.make("INSERT INTO chart VALUES ($A, 1, 1, NULL)");
    let delete = device.write(DISCHARGE);
    admit(&mut device, "Zed");
    device.write(DISCHARGE);
    device.undo(&delete, BEN);
    assert_eq!(device.loss(&late), None);
}
