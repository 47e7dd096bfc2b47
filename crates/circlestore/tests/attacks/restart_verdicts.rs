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
