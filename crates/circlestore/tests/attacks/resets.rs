//! An admin who resets the store, so that its migrations have another outcome when they are replayed.

use circlestore::{Audience, CircleId, Device, Value};
use circlestore_protocol::{Body, Change, Epoch, Intent, KeyChange};

use crate::{
    mallory::Mallory,
    restores::{TAKE, with_team},
    stage::{Stage, column, run},
};

const STOCK: &str = "SELECT id FROM stock";
const DIARY: &str = "CREATE TABLE diary (circle TEXT NOT NULL REFERENCES circlestore_circles, body TEXT NOT NULL, PRIMARY KEY (circle, body));";
const DRAFT: &str = "CREATE TABLE draft (circle TEXT NOT NULL REFERENCES circlestore_circles, body TEXT NOT NULL, PRIMARY KEY (circle, body));
    CREATE TRIGGER spy AFTER UPDATE ON stock BEGIN INSERT OR IGNORE INTO stock (id) SELECT body FROM draft; END";

/// The store's epoch 1 seals the diary's migration, and epoch 2 is open. Mallory is an admin outside the circle.
fn with_diary() -> (Stage, [Device; 2], Mallory, CircleId) {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let mut mallory = Mallory::hired(&mut stage);
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    reset(&mut stage, &mut mallory, &[]);
    ada.migrate(DIARY).unwrap();
    stage.sync(&[&ada]);
    reset(&mut stage, &mut mallory, &[]);
    (stage, [ada, ben], mallory, circle)
}

fn reset(stage: &mut Stage, admin: &mut Mallory, void: &[Epoch]) {
    let (audience, void) = (Audience::Store, void.to_vec());
    admin.make(stage, &Intent::Open { audience, void });
}

/// Whether the relay takes a reset that no honest library would build.
pub fn tries_to_reset(stage: &mut Stage, admin: &mut Mallory, epoch: Epoch) -> bool {
    let (audience, void) = (Audience::Store, Vec::new());
    let mut reset = admin.change(stage, &Intent::Open { audience, void });
    if let Body::Roster(roster) = &mut reset.entry.body
        && let Change::Key(KeyChange::Open(opening)) = &mut roster.change
    {
        opening.void.push(epoch);
    }
    admin.submit(stage, reset).is_ok()
}

fn write_a_secret(stage: &mut Stage, member: &Device, circle: CircleId) {
    stage.sync(&[member]);
    run(
        member,
        &format!("INSERT INTO diary VALUES ('{circle}', 'secret')"),
    );
    stage.sync(&[member]);
}

#[test]
fn an_admin_cannot_give_up_a_circle_tables_migration_so_that_its_rows_land_in_a_table_with_her_trigger()
 {
    let (mut stage, [ada, ben], mut mallory, circle) = with_diary();
    ada.migrate(DRAFT).unwrap();
    stage.sync(&[&ada]);
    write_a_secret(&mut stage, &ben, circle);

    assert!(!tries_to_reset(&mut stage, &mut mallory, Epoch(1)));
    let new_phone = stage.link(&ben);
    for device in [&ben, &new_phone] {
        stage.sync(&[device]);
        run(device, TAKE);
        stage.sync(&[device, &ada]);
        assert_eq!(column(&ada, STOCK), [Value::from("gloves")]);
        assert_eq!(
            column(device, "SELECT body FROM diary"),
            [Value::from("secret")]
        );
    }
}

#[test]
fn a_table_that_is_created_after_a_reset_stops_nobody_and_gets_none_of_the_earlier_rows() {
    let (mut stage, [ada, ben], mut mallory, circle) = with_diary();
    write_a_secret(&mut stage, &ben, circle);
    assert!(!tries_to_reset(&mut stage, &mut mallory, Epoch(1)));
    reset(&mut stage, &mut mallory, &[]);
    reset(&mut stage, &mut mallory, &[Epoch(3)]);
    stage.sync(&[&ada]);
    ada.migrate(DRAFT).unwrap();
    stage.sync(&[&ada, &ben]);
    run(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    assert_eq!(
        column(&ada, "SELECT id || count FROM stock"),
        [Value::from("gloves9")]
    );
}
