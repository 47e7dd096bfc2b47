//! A write had applied in the lost log, and loses when it is given back. Its author must be told.

use circlestore::Value;

use crate::{
    backups::outcome,
    restart_after_trimming::{position, trim_past},
    restarts::{LEFT, TAKE, note, restart, restore, with_team},
    stage::{column, run},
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
