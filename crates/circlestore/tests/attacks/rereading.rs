//! A device that reads the store again from its start goes on showing, and judging writes by, the rows that it had.

use circlestore::{Audience, Device, Value};
use circlestore_protocol::{
    Epoch, Intent,
    message::{ToDevice, ToRelay},
};

use crate::{
    mallory::Mallory,
    stage::{Stage, column, eager, run},
};

const NOTICES: &str = "SELECT group_concat(id || '=' || body, ' ' ORDER BY id) FROM notice";
const BEFORE: &str = "a=2 b=3 void=4";

pub fn open(void: &[Epoch]) -> Intent {
    Intent::Open {
        audience: Audience::Store,
        void: void.to_vec(),
    }
}

/// Ada has read three epochs, and has yet to hear that the second has been given up.
fn with_a_reset(has_checkpoint: bool) -> (Stage, Device, Mallory) {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO notice VALUES ('a', '1')");
    let rules = stage.rules;
    if has_checkpoint {
        stage.rules = eager();
        stage.rules.keeper = true;
    }
    stage.sync(&[&ada, &ada]);
    stage.rules = rules;
    let mut mallory = Mallory::hired(&mut stage);
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    run(&ada, "UPDATE notice SET body = '2'");
    stage.sync(&[&ada]);
    mallory.make(&mut stage, &open(&[]));
    run(&ada, "INSERT INTO notice VALUES ('void', '4')");
    stage.sync(&[&ada]);
    mallory.make(&mut stage, &open(&[]));
    run(&ada, "INSERT INTO notice VALUES ('b', '3')");
    stage.sync(&[&ada]);
    mallory.make(&mut stage, &open(&[Epoch(1)]));
    (stage, ada, mallory)
}

/// Syncs, and returns each state that the app could see meanwhile, and how many chunks were asked for.
fn states_seen(stage: &mut Stage, device: &Device) -> (Vec<Value>, usize) {
    let (mut seen, mut chunks) = (Vec::new(), 0);
    let look = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        seen.extend(column(device, NOTICES));
        let is_for_a_chunk = |it: &&ToRelay| matches!(it, ToRelay::GetChunk { .. });
        chunks += sent.iter().filter(is_for_a_chunk).count();
    };
    stage.sync_with(device, look).unwrap();
    seen.dedup();
    (seen, chunks)
}

/// Syncs with a relay whose blocks never arrive.
fn hear_of_the_reset(stage: &mut Stage, device: &Device) {
    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
            *message = ToDevice::Wait;
        }
    });
    stage.follow(device, 40, |_, _| {});
    stage.lie = Box::new(|_| {});
}

#[test]
fn a_device_can_be_used_while_it_reads_the_store_again_after_a_reset() {
    for has_checkpoint in [false, true] {
        let (mut stage, ada, _) = with_a_reset(has_checkpoint);
        let (seen, chunks) = states_seen(&mut stage, &ada);
        assert_eq!(seen, [BEFORE.into(), "a=2 b=3".into()]);
        assert_eq!(chunks > 0, has_checkpoint);
        let voided = "SELECT content ->> 'id' FROM circlestore_voided_rows";
        assert_eq!(column(&ada, voided), ["void".into()]);
    }
}

#[test]
fn a_write_is_judged_by_the_rows_from_before_a_reset_until_the_store_has_been_read_again() {
    for has_checkpoint in [false, true] {
        let (mut stage, ada, _) = with_a_reset(has_checkpoint);
        hear_of_the_reset(&mut stage, &ada);
        let taken = ada.execute("INSERT INTO notice VALUES ('c', '3')", &[]);
        assert!(taken.is_err());
        run(&ada, "UPDATE notice SET body = body || '!' WHERE id = 'a'");
        let (seen, _) = states_seen(&mut stage, &ada);
        assert_eq!(seen, ["a=2! b=3 void=4".into(), "a=2! b=3".into()]);
        let state = "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";
        assert_eq!(column(&ada, state), ["applied".into()]);
    }
}

#[test]
fn a_second_reset_while_the_store_is_read_again_voids_each_row_once() {
    for has_checkpoint in [false, true] {
        let (mut stage, ada, mut mallory) = with_a_reset(has_checkpoint);
        hear_of_the_reset(&mut stage, &ada);
        mallory.make(&mut stage, &open(&[Epoch(2)]));
        let (seen, _) = states_seen(&mut stage, &ada);
        assert_eq!(seen, [BEFORE.into(), "a=2".into()]);
        let voided = "SELECT content ->> 'id' FROM circlestore_voided_rows ORDER BY 1";
        assert_eq!(column(&ada, voided), ["b".into(), "void".into()]);
    }
}

#[test]
fn a_device_that_is_revoked_while_it_reads_the_store_again_erases_its_rows() {
    let (mut stage, ada, mallory) = with_a_reset(true);
    hear_of_the_reset(&mut stage, &ada);
    mallory.device.revoke(&[], &[ada.id()]).unwrap();
    let _ = stage.sync_with(&mallory.device, |_, _| {});
    let _ = stage.sync_with(&ada, |_, _| {});
    assert!(ada.status().unwrap().revoked);
    assert_eq!(column(&ada, "SELECT id FROM notice"), []);
}

#[test]
fn a_reload_shows_the_same_rows_throughout() {
    let (mut stage, ada, _) = with_a_reset(false);
    stage.sync(&[&ada]);
    ada.reload().unwrap();
    assert_eq!(states_seen(&mut stage, &ada).0, ["a=2 b=3".into()]);
}

#[test]
fn a_write_that_is_saved_while_the_store_is_read_again_gets_its_verdict_from_a_later_checkpoint() {
    let (mut stage, ada, _) = with_a_reset(false);
    let code = ada.link(circlestore::Invitation::WEEK).unwrap().code;
    hear_of_the_reset(&mut stage, &ada);
    run(&ada, "INSERT INTO notice VALUES ('c', '5')");
    hear_of_the_reset(&mut stage, &ada);
    let state = "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";
    assert_eq!(column(&ada, state), ["saved".into()]);

    let database = rusqlite::Connection::open_in_memory().unwrap();
    let entropy = std::sync::Arc::new(circlestore::SystemEntropy);
    let tablet = Device::join_in(database, entropy, &code).unwrap();
    let rules = std::mem::replace(&mut stage.rules, eager());
    stage.rules.keeper = true;
    stage.sync(&[&tablet, &tablet]);
    stage.rules = rules;

    let (seen, chunks) = states_seen(&mut stage, &ada);
    assert!(chunks > 0);
    assert_eq!(seen, ["a=2 b=3 c=5 void=4".into(), "a=2 b=3 c=5".into()]);
    assert_eq!(column(&ada, state), ["applied".into()]);
}

/// Rows that fill several blocks.
fn add_bulk(device: &Device) {
    for _ in 0..8 {
        run(
            device,
            "INSERT INTO note (body) VALUES (hex(randomblob(100000)))",
        );
    }
}

#[test]
fn a_device_that_is_killed_again_and_again_while_it_reads_the_store_again_shows_no_other_rows() {
    for has_checkpoint in [false, true] {
        let (mut stage, ada, mut mallory) = with_a_reset(has_checkpoint);
        stage.sync(&[&ada]);
        add_bulk(&ada);
        stage.sync(&[&ada]);
        mallory.make(&mut stage, &open(&[]));
        run(&ada, "INSERT INTO notice VALUES ('void', '4')");
        stage.sync(&[&ada]);
        mallory.make(&mut stage, &open(&[Epoch(4)]));

        let mut seen = Vec::new();
        for steps in (1..12).flat_map(|it| [it; 2]) {
            run(&ada, "INSERT INTO price VALUES (uuid7(), 1)");
            stage.crash_after(&ada, steps, |_, _| {
                seen.extend(column(&ada, NOTICES));
                assert_eq!(column(&ada, "SELECT count(*) FROM note"), [8.into()]);
            });
        }
        stage.sync(&[&ada, &mallory.device]);
        seen.dedup();
        assert_eq!(seen, [BEFORE.into(), "a=2 b=3".into()]);
        for device in [&ada, &mallory.device] {
            assert_eq!(column(device, "SELECT count(*) FROM price"), [22.into()]);
        }
    }
}

#[test]
fn a_device_takes_writes_while_its_reload_is_cut_off() {
    let (mut stage, ada, _) = with_a_reset(false);
    stage.sync(&[&ada]);
    ada.reload().unwrap();
    hear_of_the_reset(&mut stage, &ada);
    run(&ada, "UPDATE notice SET body = body || '!' WHERE id = 'a'");
    assert_eq!(states_seen(&mut stage, &ada).0, ["a=2! b=3".into()]);
    let state = "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";
    assert_eq!(column(&ada, state), ["applied".into()]);
}
