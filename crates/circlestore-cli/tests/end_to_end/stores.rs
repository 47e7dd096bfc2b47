//! An operator's commands for the stores of an embedded relay.

use crate::{
    NOTES,
    rig::{Ran, Site, circlestore, hosting},
};

#[test]
fn a_suspended_or_full_stores_writes_stay_pending_until_its_operator_lets_them_in() {
    let site = Site::new();
    let mut relay = site.relay();
    let logs = ["--data".into(), relay.data.display().to_string()];
    hosting::suspend_and_fill_a_store(&relay.url.clone(), &logs, || {
        relay.kill();
        relay.start();
    });
}

#[test]
fn a_wrong_folder_or_damaged_restrictions_are_not_taken_for_none() {
    let site = Site::new();
    let list = |folder| {
        Ran::of(circlestore(&["stores", "list", "--json", "--data"]).arg(site.path(folder)))
    };
    assert_eq!(list("mistyped").error(), "NoLog");

    let mut relay = site.relay();
    site.store(&relay.url, NOTES);
    relay.stop();
    assert_eq!(list("relay").ok()["stores"][0]["suspended"], false);
    site.file("relay/restrictions", "damaged");
    assert_eq!(list("relay").error(), "FolderUnusable");
    assert_eq!(relay.try_start().unwrap_err(), "FolderUnusable");
}
