//! `devices --all`, on whatever relays a store has.

use serde_json::{Value, json};

use super::{Device, eventually};

pub const SCHEMA: &str = "PRAGMA user_version = 7; CREATE TABLE item (id INTEGER PRIMARY KEY)";

/// What an admin is told of a device.
pub fn sighting(admin: &Device, of: &Device) -> Value {
    let (id, listed) = (&of.status()["device"], admin.ok(&["devices", "--all"]));
    let mut devices = listed["devices"].as_array().unwrap().iter();
    devices.find(|it| it["id"] == *id).unwrap().clone()
}

/// Returns the device that has named its schema.
pub fn an_admin_sees_how_far_devices_are_and_on_which_schema(ada: &Device) -> Device {
    let [ben, cleo] = ["ben", "cleo"].map(|name| ada.invite(name));
    ada.ok(&["sql", "--wait", "verdict", "INSERT INTO item VALUES (1)"]);
    let written = ada.status()["position"].as_u64();

    // Another relay of a cluster may have served them.
    let (mut named, mut current) = (Value::Null, Value::Null);
    eventually("both sessions are known", || {
        ben.ok(&["--schema", "7", "sync"]);
        cleo.sync();
        (named, current) = (sighting(ada, &ben), sighting(ada, &cleo));
        named["schema"] == 7 && current["position"].as_u64() >= written
    });
    assert_eq!(named["user"], ben.status()["user"]);
    assert!(named["last_seen"].as_str().unwrap().ends_with('Z'));
    assert_eq!(
        named["version"],
        circlestore_protocol::StoreFormat::NEWEST.0
    );
    assert_eq!(current["schema"], json!(null));
    assert_eq!(cleo.error(&["devices", "--all"]), "NotPermitted");
    ben
}
