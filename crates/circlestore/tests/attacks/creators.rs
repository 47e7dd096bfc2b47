//! Who may start a circle, and so put others in it, under a new store's settings.

use circlestore::{Device, Value};

use crate::stage::{SCHEMA, Stage, column, founder};

const CIRCLES: &str = "SELECT id FROM circlestore_circles";

fn new_store() -> (Stage, Device, Device) {
    let mut stage = Stage::with_default_settings(founder(SCHEMA));
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    (stage, ada, ben)
}

#[test]
fn a_member_of_a_new_store_is_told_whom_to_ask_for_the_right_to_create_circles() {
    let (mut stage, ada, ben) = new_store();
    let refusal = ben.create_circle("Lunch").unwrap_err();
    assert_eq!(refusal.name(), "NotPermitted");
    assert!(refusal.to_string().contains("`creators add USER`"));

    let cleo = stage.hire("Cleo");
    ada.set_circle_creator(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben, &cleo]);
    assert_eq!(
        cleo.create_circle("Lunch").unwrap_err().name(),
        "NotPermitted"
    );
    let circle = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, CIRCLES), [Value::from(circle.to_string())]);
}

#[test]
fn a_founder_creates_a_circle_before_her_first_sync() {
    let ada = founder(SCHEMA);
    let circle = ada.create_circle("Team").unwrap();
    Stage::with_default_settings(ada.clone());
    assert_eq!(column(&ada, CIRCLES), [Value::from(circle.to_string())]);
    let states = column(&ada, "SELECT state FROM circlestore_outbox");
    assert_eq!(states, [Value::from("applied")]);
}

#[test]
fn an_admin_who_has_been_stood_down_creates_no_circle() {
    let (mut stage, ada, ben) = new_store();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    let laptop = stage.link(&ben);
    stage.sync(&[&laptop]);
    ben.set_admin(ben.user().unwrap(), false).unwrap();
    stage.sync(&[&ben]);

    stage.circle(&laptop, &[&ada]);
    stage.sync(&[&ada]);
    let refused = "SELECT error FROM circlestore_outbox WHERE kind = 'create'";
    assert_eq!(column(&laptop, refused), [Value::from("NotPermitted")]);
    assert_eq!(column(&ada, CIRCLES), []);
}
