//! `devices --all`, on one relay.

use std::fs;

use crate::rig::{
    Site,
    sightings::{SCHEMA, an_admin_sees_how_far_devices_are_and_on_which_schema, sighting},
};

#[test]
fn a_relay_tells_who_is_behind_and_forgets_only_that_if_its_sightings_are_damaged() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let ben = an_admin_sees_how_far_devices_are_and_on_which_schema(&ada);

    relay.kill();
    fs::write(relay.data.join("sightings.sqlite"), [7; 8192]).unwrap();
    relay.start();
    assert!(sighting(&ada, &ben)["last_seen"].is_null());
    ben.ok(&["--schema", "7", "sync"]);
    assert!(sighting(&ada, &ben)["last_seen"].is_string());

    ada.change(&["revoke", "ben"]);
    let listed = ada.ok(&["devices", "--all"]);
    assert_eq!(listed["devices"].as_array().unwrap().len(), 2);
}
