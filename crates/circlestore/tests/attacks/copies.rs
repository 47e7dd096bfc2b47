//! A relay that has one write signed under two numbers or two sequence numbers, and logs both
//! copies.

use std::{cell::Cell, rc::Rc};

use circlestore::{CheckpointRules, Device, Value, WriteId};
use circlestore_protocol::{
    Entry, Identity, SequenceProof, Stamp,
    message::{Budget, EntryReceipt, Refusal, ToDevice},
};

use crate::{
    script::{Script, force},
    stage::{Stage, column, eager, run},
};

const SCHEMA: &str = "
    CREATE TABLE stock (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id TEXT NOT NULL,
        masks INTEGER /* merge: sum */,
        counted_by TEXT,
        PRIMARY KEY (audience, id));";

fn proof_of(stage: &Stage, entry: &Entry) -> SequenceProof {
    entry
        .clone()
        .trust(stage.ada.store(), Identity::from_seed([0; 32]).keys())
        .sequence_proof()
        .unwrap()
}

fn write_sequences(entries: &[Entry]) -> Vec<u64> {
    entries
        .iter()
        .map(|entry| entry.write().unwrap().write_sequence)
        .collect()
}

/// Two copies of the write that is in the device's outbox.
fn sign_twice(stage: &Stage, device: &Device) -> [Entry; 2] {
    let (mut script, mut sent) = Script::begin(stage, device, Vec::new());
    let first = sent.remove(0);
    // A receipt is not signed. This one says that a copy of the device has used the number.
    let second = script
        .save(Stamp {
            id: WriteId([7; 8]),
            ..first.stamp
        })
        .remove(0);
    assert!(second.stamp.id == first.stamp.id && second.stamp.number > first.stamp.number);
    [first, second]
}

/// The store and a circle have 10 masks each, and `expected` after Ben's update.
fn every_reader_takes_it_once(update: &str, expected: [i64; 2]) {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (replayer, returner, added) = (stage.hire("Cleo"), stage.hire("Dev"), stage.hire("Eve"));
    let circle = stage.circle(&ada, &[&ben, &replayer, &returner]);
    run(
        &ada,
        &format!(
            "INSERT INTO stock (audience, id, masks) VALUES ('store', 'ward', 10), ('{circle}', 'ward', 10)"
        ),
    );
    stage.sync(&[&ada, &returner, &ben]);
    run(
        &ben,
        &format!("UPDATE stock SET counted_by = 'Ben', {update}"),
    );
    let [first, second] = sign_twice(&stage, &ben);

    // The checkpoints have the first copy, so that their loaders read only the second.
    force(&mut stage, first);
    stage.sync(&[&ada]);
    run(&ada, "UPDATE stock SET counted_by = 'Ada'");
    for shed in 0..20 {
        run(
            &ada,
            &format!(
                "INSERT INTO stock (audience, id, masks) VALUES ('store', '{shed}', 0), ('{circle}', '{shed}', 0)"
            ),
        );
    }
    let lazy = std::mem::replace(
        &mut stage.rules,
        CheckpointRules {
            keeper: true,
            ..eager()
        },
    );
    stage.sync(&[&ada, &ada, &ada]);
    stage.rules = lazy;
    let voucher = stage.hire("Voucher");
    ada.add_members(circle, &[voucher.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ada, &voucher, &added]);
    ada.add_members(circle, &[added.user().unwrap()], false)
        .unwrap();
    let newcomer = stage.link(&ada);
    stage.sync(&[&ada]);
    force(&mut stage, second);

    let mut check = |reader: &Device, loads: bool| {
        let loaded = Rc::new(Cell::new(false));
        let seen = loaded.clone();
        stage.lie =
            Box::new(move |it| seen.set(seen.get() || matches!(it, ToDevice::Chunk { .. })));
        stage.rules.load = loads;
        let error = stage
            .sync_with(reader, |_, _| {})
            .err()
            .map(|error| error.name());
        assert_eq!((error, loaded.get()), (Some("RelayTampered"), loads));
        assert_eq!(
            column(
                reader,
                "SELECT id FROM stock WHERE masks = 8 OR counted_by = 'Ben'"
            ),
            []
        );
    };
    check(&ada, false);
    check(&replayer, false);
    check(&returner, true);
    check(&newcomer, true);
    // Where the store has a part, this device is stopped by that before it loads the circle.
    check(&added, expected[0] == 10);
    let masks = column(
        &ada,
        "SELECT masks FROM stock WHERE id = 'ward' ORDER BY audience != 'store'",
    );
    assert_eq!(masks, expected.map(Value::from));
}

#[test]
fn a_write_to_the_store_that_is_logged_under_two_numbers_applies_once() {
    every_reader_takes_it_once("masks = masks - 1 WHERE audience = 'store'", [9, 10]);
}

#[test]
fn a_write_to_a_circle_that_is_logged_under_two_numbers_applies_once() {
    every_reader_takes_it_once("masks = masks - 1 WHERE audience != 'store'", [10, 9]);
}

#[test]
fn a_spanning_write_that_is_logged_under_two_numbers_applies_once() {
    // A sum in the circle would bring a guard, which stops the second copy by itself.
    every_reader_takes_it_once("masks = masks - (audience = 'store')", [9, 10]);
}

/// Ada has one write in the log, and has sent two more.
fn two_writes_in_flight() -> (Stage, Script, Vec<Entry>) {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO notice VALUES ('first', NULL)");
    stage.sync(&[&ada]);
    run(&ada, "INSERT INTO notice VALUES ('second', NULL)");
    run(&ada, "INSERT INTO notice VALUES ('third', NULL)");
    let (script, sent) = Script::begin(&stage, &ada, Vec::new());
    assert_eq!(write_sequences(&sent), [2, 3]);
    (stage, script, sent)
}

#[test]
fn a_relay_cannot_get_a_new_sequence_number_by_showing_a_device_its_own_writes() {
    let (stage, mut script, sent) = two_writes_in_flight();
    let logged = stage
        .engine
        .full_records(stage.ada.store())
        .last()
        .unwrap()
        .record
        .entry
        .clone();
    for shown in [&logged, &sent[0], &sent[1]] {
        assert_eq!(
            write_sequences(&script.refuse(&sent[0], proof_of(&stage, shown)).unwrap()),
            [2, 3]
        );
    }
}

#[test]
fn a_relay_cannot_make_up_a_write_that_has_taken_a_sequence_number() {
    let (stage, mut script, sent) = two_writes_in_flight();
    let mut forged = proof_of(&stage, &sent[0]);
    forged.id = WriteId([7; 8]);
    assert_eq!(
        script.refuse(&sent[0], forged).unwrap_err().name(),
        "RelayTampered"
    );
    drop(script);
    let (mut stage, id) = (stage, sent[0].author);
    stage.sync(&[&stage.ada.clone()]);
    assert_eq!(stage.ada.id(), id);
}

#[test]
fn a_write_that_a_later_one_has_passed_is_never_signed_again() {
    let (stage, mut script, sent) = two_writes_in_flight();
    assert_eq!(
        script.save(Stamp {
            id: sent[1].stamp.id,
            ..sent[0].stamp
        }),
        []
    );
    let states = column(
        &stage.ada,
        "SELECT state FROM circlestore_outbox WHERE kind = 'write'",
    );
    assert_eq!(states, ["applied", "rejected", "saved"].map(Value::from));
}

#[test]
fn a_relay_that_pretends_to_have_forgotten_receipts_gets_no_new_id_or_sequence_number() {
    let (stage, script, sent) = two_writes_in_flight();
    let later = EntryReceipt {
        stamp: sent[1].stamp,
        position: script.head,
    };
    drop(script);
    stage
        .ada
        .migrate("CREATE TABLE shift (id TEXT PRIMARY KEY)")
        .unwrap();
    run(&stage.ada, "INSERT INTO notice VALUES ('fourth', NULL)");
    let (_, again) = Script::begin(&stage, &stage.ada, vec![later]);
    // Readers take each of these numbers once, whatever the relay has kept back.
    assert_eq!(write_sequences(&again), [4, 5]);
    assert!(again.iter().all(|entry| entry.author == sent[0].author));
    // The forgotten receipt may be the first write's, so that must not be shown as rejected.
    let given_up = column(
        &stage.ada,
        "SELECT concat_ws(' ', kind, state, error) FROM circlestore_outbox WHERE error NOT NULL",
    );
    assert_eq!(given_up, ["write unknown DeviceCopied"].map(Value::from));
}

#[test]
fn a_write_that_gets_in_after_its_refusal_for_a_budget_does_not_hold_up_the_next() {
    let (_stage, mut script, sent) = two_writes_in_flight();
    let refused = ToDevice::Refused {
        attempt: script.attempt,
        id: sent[0].stamp.id,
        refusal: Refusal::OverBudget(Budget::WriteBytes),
        at: script.head,
    };
    assert_eq!(script.tell(vec![refused]).unwrap(), []);
    let mut again = script.save(sent[0].stamp);
    again.extend(script.tell(Vec::new()).unwrap());
    assert_eq!(write_sequences(&again), [3]);
}
