//! A device that had read a lost log returns only after the restored log has been trimmed past its cursor.

use std::time::Duration;

use circlestore::{CheckpointRules, CircleId, Device, Value};
use circlestore_protocol::Position;

use crate::{
    restarts::{LEFT, NOTES, TAKE, note, restart, restore, with_team},
    stage::{Stage, column, eager, run},
};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const RENAME: &str = "UPDATE stock SET name = name || '!'";

pub fn position(device: &Device) -> Position {
    device.status().unwrap().position
}

fn write_past(stage: &mut Stage, cursor: Position) {
    let ada = stage.ada.clone();
    while position(&ada) <= cursor {
        run(&ada, RENAME);
        stage.sync(&[&ada]);
    }
}

pub fn trim_past(stage: &mut Stage, cursor: Position) {
    write_past(stage, cursor);
    let (ada, rules) = (stage.ada.clone(), stage.rules);
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    for _ in 0..8 {
        run(&ada, RENAME);
        stage.sync(&[&ada]);
    }
    stage.rules = rules;
    stage.relay.advance(9 * DAY);
    // It would go on checking marks by the records that it has in memory.
    stage.restart_relay();
    let log = stage.engine.full_records(ada.store());
    assert!(log.iter().all(|it| it.record.position() != cursor));
}

/// Cleo alone has her twenty lost writes to the store, and one to the circle.
fn with_lost_writes() -> (Stage, [Device; 3], CircleId) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "dose"));
    (0..20).for_each(|_| run(&cleo, TAKE));
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    (stage, [ada, ben, cleo], circle)
}

fn assert_writes_come_back(stage: &mut Stage, ben: &Device, cleo: &Device) {
    stage.sync(&[cleo, ben]);
    for device in [cleo, ben] {
        assert_eq!(column(device, LEFT), [Value::from(-10)]);
        assert_eq!(column(device, NOTES), [Value::from("dose")]);
    }
}

#[test]
fn a_device_that_returns_after_a_trim_follows_the_restart_and_gives_its_writes_back() {
    let (mut stage, [_, ben, cleo], _) = with_lost_writes();
    restart(&mut stage);
    trim_past(&mut stage, position(&cleo));
    assert_writes_come_back(&mut stage, &ben, &cleo);
}

#[test]
fn such_a_device_does_not_accuse_the_relay_for_a_later_change_of_members() {
    let (mut stage, [ada, ben, cleo], _) = with_lost_writes();
    restart(&mut stage);
    trim_past(&mut stage, position(&cleo));
    ada.end_restart().unwrap();
    stage.hire("Dan");
    assert_writes_come_back(&mut stage, &ben, &cleo);
}

#[test]
fn a_device_that_has_followed_the_restart_does_not_rewind_after_a_trim() {
    let (mut stage, [_, ben, cleo], _) = with_lost_writes();
    restart(&mut stage);
    stage.sync(&[&cleo]);
    run(&cleo, RENAME);
    stage.sync(&[&cleo]);
    trim_past(&mut stage, position(&cleo));
    assert_writes_come_back(&mut stage, &ben, &cleo);
}

#[test]
fn a_device_follows_a_restart_that_a_copied_back_relay_logged_beyond_its_trimmed_cursor() {
    let (mut stage, [_, ben, cleo], _) = with_lost_writes();
    write_past(&mut stage, position(&cleo));
    restart(&mut stage);
    trim_past(&mut stage, position(&cleo));
    assert_writes_come_back(&mut stage, &ben, &cleo);
}

/// The admin who restarts the store was appointed after the device had last synced.
#[test]
fn a_device_that_was_behind_the_backup_goes_on_after_a_trim() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    run(&cleo, TAKE);
    stage.sync(&[&cleo]);
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    ben.restart_store().unwrap();
    stage.sync(&[&ben, &ada]);
    trim_past(&mut stage, position(&cleo));
    run(&cleo, TAKE);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, LEFT), [Value::from(8)]);
}
