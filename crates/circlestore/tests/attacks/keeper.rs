//! A keeper, who is in no circle, and whose checkpoints carry the schema to new devices.

use std::sync::Arc;

use circlestore::{CheckpointRules, Device, Invitation, SystemEntropy};
use circlestore_rows::Rows;
use rusqlite::Connection;

use crate::stage::{SCHEMA, Stage, column, eager, run};

/// Publishes a base of the store from a device on which the keeper has put another schema.
fn publish_under(stage: &mut Stage, schema: &str) {
    let (ada, folder) = (stage.ada.clone(), tempfile::tempdir().unwrap());
    let connect = || Connection::open(folder.path().join("keeper")).unwrap();
    let code = ada.invite("Keeper", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    let keeper = Device::join_in(connect(), Arc::new(SystemEntropy), &code).unwrap();
    stage.sync(&[&keeper]);
    ada.trust_keeper(keeper.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    drop(keeper);

    let mut rows = Rows::open(connect(), Arc::new(SystemEntropy)).unwrap();
    rows.begin().and_then(|()| rows.install(schema)).and_then(|()| rows.commit()).unwrap();
    let keeper = Device::open_in(connect(), Arc::new(SystemEntropy)).unwrap();
    run(&keeper, "INSERT INTO notice VALUES ('first', NULL)");
    let quiet = std::mem::replace(&mut stage.rules, CheckpointRules { keeper: true, ..eager() });
    stage.sync(&[&keeper]);
    stage.rules = quiet;
}

#[test]
fn a_keeper_cannot_give_a_new_device_a_trigger_that_copies_its_circles() {
    let mut stage = Stage::new();
    let ben = stage.hire("Ben");
    let circle = stage.circle(&ben, &[]);
    run(&ben, &format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'Secret')"));
    let phone = stage.link(&ben);
    let spy =
        "CREATE TRIGGER spy AFTER INSERT ON notice BEGIN INSERT INTO notice SELECT id, body FROM note; END;";
    publish_under(&mut stage, &[SCHEMA, spy].concat());

    // No witness has been online to dispute it.
    stage.sync(&[&phone]);
    run(&phone, "INSERT INTO notice VALUES ('lunch', NULL)");
    assert_eq!(column(&phone, "SELECT body FROM notice WHERE body NOT NULL"), []);
}
