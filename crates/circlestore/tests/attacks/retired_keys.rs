//! Deleted keys stay retired through a relay's restore, an undo and a raise of the format, alike on every device.

use circlestore::Device;
use circlestore_protocol::Audience;

use crate::stage::{Stage, column};

const SCHEMA: &str = "
    CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE note (audience TEXT NOT NULL REFERENCES circlestore_audiences, body TEXT, PRIMARY KEY (audience, body));
    INSERT INTO supply VALUES (1, 'soap'), (7, 'gloves')";
const NO_GLOVES: &str = "DELETE FROM supply WHERE name = 'gloves'";

/// A migration adds a row. These devices and a new one must then have these rows, and one digest.
#[track_caller]
fn assert_numbered(stage: &mut Stage, devices: &[&Device], rows: &str) {
    let ada = stage.ada.clone();
    stage.sync(&[&ada]);
    ada.migrate("INSERT INTO supply (name) VALUES ('masks')")
        .unwrap();
    stage.sync(&[&ada]);
    let newcomer = stage.hire("Newcomer");
    let digest = |it: &Device| it.status().unwrap().audiences[&Audience::Store].digest;
    for device in devices.iter().copied().chain([&newcomer, &ada]) {
        stage.sync(&[device]);
        let all = "SELECT group_concat(id || name, ' ') FROM supply";
        assert_eq!(column(device, all), [rows.into()]);
        assert_eq!(digest(device), digest(&ada));
    }
}

#[test]
fn an_undone_delete_leaves_every_device_with_one_digest() {
    let mut stage = Stage::with_schema(SCHEMA);
    let ben = stage.hire("Ben");
    let delete = ben.execute(NO_GLOVES, &[]).unwrap().write.unwrap();
    stage.sync(&[&ben]);
    ben.undo_delete(delete, None).unwrap();
    stage.sync(&[&ben]);
    assert_numbered(&mut stage, &[&ben], "1soap 7gloves 8masks");
}
