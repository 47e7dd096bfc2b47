//! A write had applied in the lost log, and loses when it is given back. Its author must be told.

use circlestore::{CircleId, Device, Value};
use circlestore_protocol::{Position, message::ToRelay};

use crate::{
    backups::outcome,
    restart_after_trimming::{position, trim_past},
    restarts::{LEFT, TAKE, note, restart, restore, with_team},
    stage::{Stage, column, eager, run},
    unreadable_circles::trim,
};

#[test]
fn a_write_that_comes_back_withdrawn_is_no_longer_called_applied() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    run(&ben, &note(circle, "first"));
    let sql = note(circle, "taken") + TAKE;
    let write = ben.execute(&sql, &[]).unwrap().write.unwrap();
    stage.sync(&[&ben]);
    run(&cleo, &note(circle, "taken"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben, &ada]);
    assert_eq!(column(&ben, LEFT), [Value::from(10)]);
    assert_eq!(outcome(&ben, write), "lost DuplicateKey");
}

#[test]
fn nor_is_one_that_has_come_back_and_lost_behind_a_checkpoint() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let backup = stage.engine.backup();
    let sql = "INSERT INTO stock VALUES ('masks', 'Masks', 1)";
    let write = ben.execute(sql, &[]).unwrap().write.unwrap();
    stage.sync(&[&ben, &ada]);
    restore(&mut stage, &backup);
    run(&cleo, "INSERT INTO stock VALUES ('masks', 'Masks', 2)");
    stage.sync(&[&cleo]);
    restart(&mut stage);

    run(&ada, TAKE);
    stage.sync(&[&ada]);
    trim_past(&mut stage, position(&ada));
    stage.sync(&[&ben]);
    assert_eq!(outcome(&ben, write), "lost DuplicateKey");
}

#[test]
fn one_that_has_come_back_withdrawn_behind_a_checkpoint_is_not_blamed_on_a_copy() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "first"));
    let sql = note(circle, "taken") + TAKE;
    let write = cleo.execute(&sql, &[]).unwrap().write.unwrap();
    stage.sync(&[&cleo, &ben]);
    run(&dan, &note(circle, "taken"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan, &ben, &ada]);

    run(&ada, TAKE);
    stage.sync(&[&ada]);
    trim_past(&mut stage, position(&ada));
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, LEFT), [Value::from(9)]);
    assert_eq!(outcome(&cleo, write), "lost DuplicateKey");
    let listed = "SELECT error FROM circlestore_voided_rows WHERE error NOT NULL";
    assert_eq!(column(&cleo, listed), []);
}

#[test]
fn nor_is_one_that_has_come_back_withdrawn_between_two_that_have_applied() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    let writes = ["first", "taken", "last"].map(|body| {
        let sql = note(circle, body) + TAKE;
        cleo.execute(&sql, &[]).unwrap().write.unwrap()
    });
    stage.sync(&[&cleo, &ben]);
    run(&dan, &note(circle, "taken"));
    restore(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&dan, &ben, &ada]);

    run(&ada, "UPDATE stock SET name = 'Blue gloves'");
    stage.sync(&[&ada]);
    trim_past(&mut stage, position(&ada));
    load_the_circle(&mut stage, [&ben, &dan], circle, &cleo);
    assert_eq!(column(&cleo, LEFT), [Value::from(8)]);
    let outcomes = writes.map(|it| outcome(&cleo, it));
    assert_eq!(outcomes, ["applied", "lost DuplicateKey", "applied"]);
    let listed = "SELECT error FROM circlestore_voided_rows WHERE error NOT NULL";
    assert_eq!(column(&cleo, listed), []);
}

#[test]
fn a_lost_spanning_write_loses_whole_although_its_giver_has_the_new_write_from_a_checkpoint() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    (ben.add_members(circle, &[dan.user().unwrap()], false)).unwrap();
    stage.sync(&[&ben, &dan, &cleo, &ada]);
    let backup = stage.engine.backup();
    run(&cleo, &note(circle, "first"));
    let sql = note(circle, "taken") + TAKE;
    let write = cleo.execute(&sql, &[]).unwrap().write.unwrap();
    stage.sync(&[&cleo]);
    restore(&mut stage, &backup);
    restart(&mut stage);
    run(&ben, &note(circle, "taken"));
    load_the_circle(&mut stage, [&ben, &dan], circle, &cleo);
    stage.sync(&[&ada]);
    let left = column(&ada, LEFT);
    assert_eq!(left, [Value::from(10)], "half of the write has applied");
    assert_eq!(outcome(&cleo, write), "lost DuplicateKey");
}

/// The first member publishes a checkpoint of the circle, the second vouches for it, and the device loads it. A device
/// that has rewound does so only if the relay says that it has trimmed the circle's writes.
fn load_the_circle(stage: &mut Stage, members: [&Device; 2], circle: CircleId, device: &Device) {
    let [manager, witness] = members;
    let lazy = std::mem::replace(&mut stage.rules, eager());
    stage.sync(&[manager, manager]);
    stage.follow(witness, 50, |_, _| {});
    stage.rules = lazy;
    stage.lie = Box::new(|message| trim(message, Position(1)));
    let mut has_loaded = false;
    let is_loading = |it: &ToRelay| matches!(it, ToRelay::GetChunk { audience, .. } if *audience == circle.into());
    let watch = |_: &mut Stage, sent: &mut Vec<ToRelay>| has_loaded |= sent.iter().any(is_loading);
    stage.sync_with(device, watch).unwrap();
    assert!(has_loaded);
}
