//! Restoring and dismissing conflicts.

use circlestore_protocol::{Audience, CircleId, limits};
use circlestore_rows::{Loss, OpenedPart, Restored, RowChange, WritePurpose, schema::TableId};

use crate::device::{A, B, Device, Entry, LARKSPUR, larkspur};

const LIST: &str = "INSERT INTO medication VALUES ($A, 'm', 'p', 'warfarin', '3 mg');
    INSERT INTO dose VALUES ($A, 'd', 'm', '08:00', 'Ada');
    INSERT INTO note VALUES ($A, 'n', 'v', 'well', ''), ($B, 'n', 'v', 'asleep', '')";

fn restoration(device: &Device, of: &Entry, audience: Option<Audience>) -> Entry {
    Entry::new(
        device
            .rows
            .resolver()
            .draft_restoration(of.id, audience)
            .unwrap()
            .parts,
    )
}

#[test]
fn rows_set_aside_come_back_with_their_parents_circle_by_circle() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write(LIST);
    let everything = "SELECT * FROM patient, visit, medication, dose, note ORDER BY note.circle";
    let before = device.read(everything);
    let delete = device.write("DELETE FROM patient");
    for circle in [B, A] {
        let restore = restoration(&device, &delete, Some(circle.into()));
        assert_eq!(
            (restore.parts.len(), device.loss(&restore)),
            (if circle == B { 2 } else { 1 }, None)
        );
    }
    assert_eq!(
        (device.read(everything), device.conflicts()),
        (before, vec![])
    );
    device.assert_agrees(&device, A);
}

#[test]
fn a_circle_that_is_replayed_later_keeps_the_same_parents() {
    let (mut member, first) = larkspur(&[A, B]);
    let log = [
        first,
        member.write(LIST),
        member.write("DELETE FROM patient"),
    ];
    let mut joiner = Device::new(LARKSPUR, &[]);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    joiner
        .rows
        .fold_lagging(A, circlestore_protocol::Position(2), &log[1].seen_by(&[A]))
        .unwrap();
    joiner.rows.end_lag(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
    assert_eq!(
        joiner.read("SELECT value ->> 'table' FROM circlestore_parents, json_each(parents)"),
        ["patient", "visit"]
    );
}

#[test]
fn of_two_racing_restores_one_applies_and_the_other_leaves_nothing() {
    let (mut device, _) = larkspur(&[]);
    device.write("INSERT INTO supply VALUES ('s', 'gauze', 5)");
    let take = device.make("UPDATE supply SET quantity = quantity - 4");
    device.write("UPDATE supply SET quantity = 1");
    assert_eq!(device.loss(&take), Some(Loss::CheckFailed));
    device.write("UPDATE supply SET quantity = 20");
    let [first, second] = [0; 2].map(|_| restoration(&device, &take, None));
    let dismissal = Entry::new(
        device
            .rows
            .resolver()
            .draft_dismissal(take.id, None)
            .unwrap()
            .parts,
    );
    assert_eq!(
        [first, second, dismissal].map(|it| device.loss(&it)),
        [None, Some(Loss::AlreadyResolved), None]
    );
    assert_eq!(
        (
            device.read("SELECT quantity FROM supply"),
            device.conflicts()
        ),
        (vec!["16".into()], vec![])
    );
    assert_eq!(
        device
            .rows
            .resolver()
            .draft_restoration(take.id, None)
            .unwrap_err()
            .name(),
        "NoSuchConflict"
    );
    device.assert_agrees(&device, Audience::Store);
}

#[test]
fn an_undecided_dismissal_hides_conflicts_until_it_is_undone() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write(LIST);
    let delete = device.write("DELETE FROM patient");
    let before = device.read("SELECT * FROM circlestore_conflicts");
    let (_, undo) = device.show(&Entry::new(
        device
            .rows
            .resolver()
            .draft_dismissal(delete.id, None)
            .unwrap()
            .parts,
    ));
    assert!(device.conflicts().is_empty());
    device.rows.shown().undo(&undo).unwrap();
    assert_eq!(device.read("SELECT * FROM circlestore_conflicts"), before);
}

#[test]
fn every_kind_of_value_is_restored_exactly() {
    let schema = "CREATE TABLE t (id PRIMARY KEY, claim UNIQUE, a, b, c, d, e, f, g)";
    let insert = "INSERT INTO t VALUES (1, 1, x'00ff', -9e999, 1.0, 2.638344616030823e-256, -9223372036854775807, '{}', NULL)";
    let (mut device, mut direct) = (Device::new(schema, &[]), Device::new(schema, &[]));
    let lost = direct.write(insert);
    device.write("INSERT INTO t (id, claim) VALUES (2, 1)");
    device.fold(&lost);
    device.write("DELETE FROM t");
    assert_eq!(
        restoration(&device, &lost, None).parts[0]
            .1
            .as_ref()
            .unwrap()
            .changes,
        lost.parts[0].1.as_ref().unwrap().changes
    );
}

#[test]
fn what_cannot_be_restored_says_so() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write("INSERT INTO task VALUES ($A, 't', 'call', NULL, 0)");
    let edit = device.make("UPDATE visit SET minutes = 5");
    device.write("DELETE FROM visit");
    let redirect = RowChange::Update {
        table: TableId(3),
        key: vec!["t".into()],
        values: vec![(0, B.to_string().into())],
    };
    let stray = Entry::new([(
        A.into(),
        OpenedPart {
            changes: vec![redirect],
            ..OpenedPart::default()
        },
    )]);
    let empty = Entry {
        withdrawn: true,
        ..Entry::new([(A.into(), OpenedPart::default())])
    };
    for entry in [edit, stray, empty] {
        device.fold(&entry);
        assert_eq!(
            device
                .rows
                .resolver()
                .draft_restoration(entry.id, None)
                .unwrap_err()
                .name(),
            "CannotRestore"
        );
    }
}

/// Ben's dose and its stock, which lose to Ada's.
fn lost_dose(circles: &[CircleId]) -> (Device, Entry) {
    let (mut writer, first) = larkspur(&[A, B]);
    let stock = writer.write("INSERT INTO supply VALUES ('s', 'gauze', 10)");
    let dose = writer.make(
        "INSERT INTO note VALUES ($A, 'n', 'v', 'given', ''), ($B, 'n', 'v', 'given', '');
         UPDATE supply SET quantity = quantity - 1",
    );
    let (mut reader, lost) = (
        Device::new(LARKSPUR, circles),
        Entry {
            withdrawn: true,
            ..dose
        },
    );
    for entry in [&first, &stock, &lost] {
        reader.fold(entry);
    }
    (reader, lost)
}

#[test]
fn a_lost_spanning_write_is_restored_whole_or_not_at_all() {
    let refusal = |device: &Device, lost: &Entry, audience| {
        device
            .rows
            .resolver()
            .draft_restoration(lost.id, audience)
            .unwrap_err()
            .name()
    };
    for circles in [&[][..], &[A]] {
        let (outsider, lost) = lost_dose(circles);
        assert_eq!(refusal(&outsider, &lost, None), "CannotRestore");
    }
    let (mut insider, lost) = lost_dose(&[A, B]);
    for audience in [Audience::Store, A.into()] {
        assert_eq!(refusal(&insider, &lost, Some(audience)), "CannotRestore");
    }
    let [first, second] = [0; 2].map(|_| restoration(&insider, &lost, None));
    assert_eq!(
        [first, second].map(|it| insider.loss(&it)),
        [None, Some(Loss::AlreadyResolved)]
    );
    assert_eq!(
        insider.read("SELECT quantity, (SELECT count(*) FROM note) FROM supply"),
        ["9|2"]
    );

    let (mut insider, lost) = lost_dose(&[A, B]);
    insider.fold(&Entry::new(
        insider
            .rows
            .resolver()
            .draft_dismissal(lost.id, Some(A.into()))
            .unwrap()
            .parts,
    ));
    assert_eq!(refusal(&insider, &lost, None), "CannotRestore");
}

#[test]
fn a_lost_insert_is_not_passed_over_because_its_row_is_there() {
    let (mut device, _) = larkspur(&[]);
    device.write("INSERT INTO supply VALUES ('s', 'gauze', 10)");
    let take = "INSERT INTO supply VALUES ('o', 'opened', 1); UPDATE supply SET quantity = quantity - 1 WHERE id = 's'";
    let second = device.make(take);
    device.write(take);
    assert_eq!(device.loss(&second), Some(Loss::DuplicateKey));
    assert_eq!(
        device
            .rows
            .resolver()
            .draft_restoration(second.id, None)
            .unwrap_err()
            .name(),
        "DuplicateKey"
    );
}

#[test]
fn an_update_is_restored_onto_a_row_that_spells_its_key_differently() {
    let onto_the_present_row = |device: &Device, of: &Entry| {
        let resolver = device
            .rows
            .resolver()
            .onto(circlestore_rows::Onto::PresentRows);
        Entry::new(resolver.draft_restoration(of.id, None).unwrap().parts)
    };
    for (definition, was, is) in [
        ("id TEXT COLLATE NOCASE PRIMARY KEY, v", "'k'", "'K'"),
        ("id TEXT COLLATE RTRIM PRIMARY KEY, v", "'k'", "'k  '"),
        ("id TEXT, v, PRIMARY KEY (id COLLATE NOCASE)", "'K'", "'k'"),
        ("id PRIMARY KEY, v", "1", "1.0"),
        ("id BLOB PRIMARY KEY, v", "2.0", "2"),
        ("id REAL PRIMARY KEY, v", "3", "3"),
        ("id NUMERIC PRIMARY KEY, v", "'4.0'", "4"),
    ] {
        let mut device = Device::new(&format!("CREATE TABLE t ({definition})"), &[]);
        device.write(&format!("INSERT INTO t VALUES ({was}, 0)"));
        let (update, delete) = (
            device.make("UPDATE t SET v = 1"),
            device.make("DELETE FROM t"),
        );
        let delete = Entry {
            withdrawn: true,
            ..delete
        };
        device.write("DELETE FROM t");
        device.fold(&update);
        device.fold(&delete);
        device.write(&format!("INSERT INTO t VALUES ({is}, 0)"));
        let key = device.read("SELECT quote(id) FROM t");
        assert_eq!(
            device.loss(&onto_the_present_row(&device, &update)),
            None,
            "{definition}"
        );
        assert_eq!(
            device.read("SELECT quote(id) FROM t WHERE v = 1"),
            key,
            "{definition}"
        );
        assert_eq!(
            device.loss(&onto_the_present_row(&device, &delete)),
            None,
            "{definition}"
        );
        assert!(device.read("SELECT * FROM t").is_empty() && device.conflicts().is_empty());
    }
}

#[test]
fn rows_that_a_restore_names_come_back_alike_in_a_replay_under_a_later_schema() {
    let (mut member, first) = larkspur(&[A, B]);
    let mut joiner = Device::new(LARKSPUR, &[]);
    joiner.fold(&first);
    let mut log = Vec::new();
    let mut share = |joiner: &mut Device, entry: Entry| {
        joiner.fold(&entry);
        log.push((joiner.position, entry));
    };
    share(&mut joiner, member.write(LIST));
    let delete = member.write("DELETE FROM patient");
    share(&mut joiner, delete.clone());
    let restore = restoration(&member, &delete, None);
    assert!(
        restore.parts[1].1.as_ref().unwrap().changes.is_empty(),
        "it carries no row of the circle"
    );
    for device in [&mut member, &mut joiner] {
        device.migrate(
            "ALTER TABLE note RENAME body TO text; ALTER TABLE note ADD mood DEFAULT 'calm'",
        );
    }
    assert_eq!(member.loss(&restore), None);
    share(&mut joiner, restore);
    for device in [&mut member, &mut joiner] {
        device.migrate(
            "ALTER TABLE note DROP mood; ALTER TABLE note ADD body DEFAULT 'new'; DROP TABLE dose",
        );
    }
    for (position, entry) in &log {
        joiner
            .rows
            .fold_lagging(A, *position, &entry.seen_by(&[A]))
            .unwrap();
    }
    joiner.rows.end_lag(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
    assert_eq!(joiner.read("SELECT text, body FROM note"), ["well|new"]);
}

#[test]
fn a_restore_that_names_what_is_not_there_is_malformed() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write(LIST);
    device.write("DELETE FROM visit");
    let position = device.position;
    device.write("INSERT INTO visit (id, patient, starts_at) VALUES ('v', 'p', '09:00')");
    for named in [[0..1, 0..1], [0..1, 1..u32::MAX]] {
        let mut part = OpenedPart::default();
        part.terms.purpose = WritePurpose::Restore(Some(Restored {
            repeats: Vec::new(),
            position,
            named: named.into(),
            padding: vec![0; Restored::padding_for(usize::MAX, 1)],
        }));
        assert_eq!(
            device.loss(&Entry::new([(A.into(), part)])),
            Some(Loss::Malformed)
        );
    }
    assert_eq!(device.conflicts().len(), 2);
}

#[test]
fn a_lost_write_is_restored_although_its_conditions_would_make_it_too_large() {
    let mut device = Device::new(
        "CREATE TABLE t (id INT PRIMARY KEY, a /* merge: first */, n INT /* merge: sum */, pad)",
        &[],
    );
    device.write(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
         INSERT INTO t SELECT i, 0, 10, NULL FROM n",
    );
    let large = device.make("UPDATE t SET a = 1, n = n + 5, pad = zeroblob(2060)");
    assert!(large.parts[0].1.as_ref().unwrap().encode().len() <= limits::WRITE_BYTES);
    device.write("UPDATE t SET a = 2, n = n + 1e15");
    assert_eq!(device.loss(&large), Some(Loss::ChangedSinceRead));

    let unaware = restoration(&device, &large, None);
    assert!(unaware.parts[0].1.as_ref().unwrap().encode().len() < 64 << 10);
    device.write("UPDATE t SET a = 3 WHERE id = 1000");
    assert_eq!(device.loss(&unaware), Some(Loss::ChangedSinceRead));
    assert_eq!(device.loss(&restoration(&device, &large, None)), None);
    assert_eq!(
        device.read("SELECT DISTINCT a, n % 100, length(pad) FROM t"),
        ["1|15|2060"]
    );
}

#[test]
fn a_write_that_two_copies_of_a_device_withdrew_is_resolved_once() {
    for is_restore in [true, false] {
        let (mut device, _) = larkspur(&[A]);
        let mut write = device.make("INSERT INTO supply VALUES ('s', 'masks', 1)");
        write.withdrawn = true;
        device.fold(&write);
        device.fold(&write);
        assert_eq!(device.conflicts().len(), 2);

        let draft = if is_restore {
            device.rows.resolver().draft_restoration(write.id, None)
        } else {
            device.rows.resolver().draft_dismissal(write.id, None)
        };
        assert_eq!(device.loss(&Entry::new(draft.unwrap().parts)), None);
        assert_eq!(device.conflicts(), [""; 0]);
    }
}
