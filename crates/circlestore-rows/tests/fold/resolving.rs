//! Restoring and dismissing conflicts.

use circlestore_protocol::Audience;
use circlestore_rows::{Change, Loss, Part, schema::TableId};

use crate::device::{A, B, Device, Entry, LARKSPUR, larkspur};

const LIST: &str = "INSERT INTO medication VALUES ($A, 'm', 'p', 'warfarin', '3 mg');
    INSERT INTO dose VALUES ($A, 'd', 'm', '08:00', 'Ada');
    INSERT INTO note VALUES ($A, 'n', 'v', 'well', ''), ($B, 'n', 'v', 'asleep', '')";

fn restoration(device: &Device, of: &Entry, audience: Option<Audience>) -> Entry {
    Entry::new(device.rows.draft_restoration(of.id, audience).unwrap().parts)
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
        assert_eq!((restore.parts.len(), device.loss(&restore)), (if circle == B { 2 } else { 1 }, None));
    }
    assert_eq!((device.read(everything), device.conflicts()), (before, vec![]));
    device.assert_agrees(&device, A);
}

#[test]
fn a_circle_that_is_replayed_later_keeps_the_same_parents() {
    let (mut member, first) = larkspur(&[A, B]);
    let log = [first, member.write(LIST), member.write("DELETE FROM patient")];
    let mut joiner = Device::new(LARKSPUR, &[]);
    log.iter().for_each(|entry| drop(joiner.fold(entry)));
    joiner.rows.fold_aside(A, circlestore_protocol::Position(2), &log[1].seen_by(&[A])).unwrap();
    joiner.rows.swap_in(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
    assert_eq!(
        joiner.read("SELECT value ->> 'table' FROM circlestore_conflicts, json_each(parents)"),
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
    let dismissal = Entry::new(device.rows.draft_dismissal(take.id, None).unwrap().parts);
    assert_eq!(
        [first, second, dismissal].map(|it| device.loss(&it)),
        [None, Some(Loss::AlreadyResolved), None]
    );
    assert_eq!((device.read("SELECT quantity FROM supply"), device.conflicts()), (vec!["16".into()], vec![]));
    assert_eq!(device.rows.draft_restoration(take.id, None).unwrap_err().name(), "NoSuchConflict");
    device.assert_agrees(&device, Audience::Store);
}

#[test]
fn an_undecided_dismissal_hides_conflicts_until_it_is_undone() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write(LIST);
    let delete = device.write("DELETE FROM patient");
    let before = device.read("SELECT * FROM circlestore_conflicts");
    let (_, undo) = device.show(&Entry::new(device.rows.draft_dismissal(delete.id, None).unwrap().parts));
    assert!(device.conflicts().is_empty());
    device.rows.undo(&undo).unwrap();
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
        restoration(&device, &lost, None).parts[0].1.as_ref().unwrap().changes,
        lost.parts[0].1.as_ref().unwrap().changes
    );
}

#[test]
fn what_cannot_be_restored_says_so() {
    let (mut device, _) = larkspur(&[A, B]);
    device.write("INSERT INTO task VALUES ($A, 't', 'call', NULL, 0)");
    let edit = device.make("UPDATE visit SET minutes = 5");
    device.write("DELETE FROM visit");
    let redirect =
        Change::Update { table: TableId(3), key: vec!["t".into()], values: vec![(0, B.to_string().into())] };
    let stray = Entry::new([(A.into(), Part { changes: vec![redirect], ..Part::default() })]);
    let empty = Entry { withdrawn: true, ..Entry::new([(A.into(), Part::default())]) };
    for entry in [edit, stray, empty] {
        device.fold(&entry);
        assert_eq!(device.rows.draft_restoration(entry.id, None).unwrap_err().name(), "CannotRestore");
    }
}
