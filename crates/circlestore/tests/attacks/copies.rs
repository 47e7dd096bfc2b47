//! A relay that has one write signed under two numbers, and logs both copies.

use std::{cell::Cell, rc::Rc, sync::Arc};

use circlestore::{CheckpointRules, Device, Position, Syncer, Value, WriteId};
use circlestore_protocol::{
    Entry, Stamp,
    message::{Receipt, ToDevice, ToRelay, VERSION},
};
use circlestore_relay::record::{Filing, Record, Stream};

use crate::stage::{Stage, column, eager, run};

const SCHEMA: &str = "
    CREATE TABLE stock (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id TEXT NOT NULL,
        masks INTEGER /* merge: sum */,
        counted_by TEXT,
        PRIMARY KEY (audience, id));";

/// Two copies of the write that is in the device's outbox.
fn sign_twice(stage: &Stage, device: &Device) -> [Entry; 2] {
    let mut syncer = Syncer::new(device).unwrap();
    let mut tell = |messages| {
        syncer.handle(0, messages).unwrap();
        let submitted = syncer.poll(0).unwrap().into_iter().find_map(|message| match message {
            ToRelay::Submit { submission, .. } => Some(submission.entry),
            _ => None,
        });
        submitted.unwrap()
    };
    let head = stage.engine.filings(device.store()).last().unwrap().record.tip().mark();
    let welcome = ToDevice::Welcome { head, heartbeat_ms: 500 };
    let first = tell(vec![ToDevice::Challenge { version: VERSION, nonce: [0; 16] }, welcome]);
    // A receipt is not signed. This one says that a copy of the device has used the number.
    let stamp = Stamp { id: WriteId([7; 8]), ..first.stamp };
    let second = tell(vec![ToDevice::Saved(Receipt { stamp, position: head.position })]);
    assert!(second.stamp.id == first.stamp.id && second.stamp.number > first.stamp.number);
    [first, second]
}

/// Appends an entry with no admission.
fn force(stage: &mut Stage, entry: Entry) {
    let store = stage.ada.store();
    stage.engine.damage(store, |log| {
        let prior = |stream| {
            let last = log.iter().rfind(|it| Stream::of(&it.record.entry).any(|it| it == stream));
            last.map_or(Position::START, |it| it.record.position())
        };
        let (last, priors) = (&log.last().unwrap().record, Stream::of(&entry).map(prior).collect());
        let record = Record::new(store, last.tip(), priors, Vec::new(), last.saved_at, entry);
        log.push(Arc::new(Filing { record, wraps: Vec::new() }));
    });
    stage.restart_relay();
}

/// The store and a circle have 10 masks each, and `expected` after Ben's update.
fn every_reader_takes_it_once(update: &str, expected: [i64; 2]) {
    let mut stage = Stage::with_schema(SCHEMA);
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (replayer, jumper, added) = (stage.hire("Cleo"), stage.hire("Dev"), stage.hire("Eve"));
    let circle = stage.circle(&ada, &[&ben, &replayer, &jumper]);
    run(
        &ada,
        &format!(
            "INSERT INTO stock (audience, id, masks) VALUES ('store', 'ward', 10), ('{circle}', 'ward', 10)"
        ),
    );
    stage.sync(&[&ada, &jumper, &ben]);
    run(&ben, &format!("UPDATE stock SET counted_by = 'Ben', {update}"));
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
    let lazy = std::mem::replace(&mut stage.rules, CheckpointRules { keeper: true, ..eager() });
    stage.sync(&[&ada, &ada, &ada]);
    stage.rules = lazy;
    force(&mut stage, second);

    let check = |stage: &mut Stage, reader: &Device, loads: bool| {
        let loaded = Rc::new(Cell::new(false));
        let seen = loaded.clone();
        stage.lie = Box::new(move |it| seen.set(seen.get() || matches!(it, ToDevice::Chunk { .. })));
        stage.rules.load = loads;
        stage.sync(&[reader]);
        let masks = column(reader, "SELECT masks FROM stock WHERE id = 'ward' ORDER BY audience != 'store'");
        assert_eq!((masks, loaded.get()), (expected.map(Value::from).into(), loads));
        assert_eq!(column(reader, "SELECT audience FROM stock WHERE counted_by = 'Ben'"), []);
    };
    check(&mut stage, &ada, false);
    check(&mut stage, &replayer, false);
    let newcomer = stage.link(&replayer);
    check(&mut stage, &jumper, true);
    check(&mut stage, &newcomer, true);
    stage.rules.load = false;
    stage.sync(&[&added]);
    ada.add_members(circle, &[added.user().unwrap()], false).unwrap();
    stage.sync(&[&ada]);
    check(&mut stage, &added, true);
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
