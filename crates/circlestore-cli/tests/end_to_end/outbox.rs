//! A revocation behind a long outbox, and retrying what has been rejected.

use std::time::Instant;

use crate::{
    NOTES, note,
    rig::{Site, eventually},
};

/// Queues the work, and revokes Ben's phone from another process while Ada's is sending it. Returns how many of her
/// items were then pending, and how many were saved from then until the revocation was.
fn revoke_behind(
    relay_flags: &[&str],
    queue: impl Fn(&circlestore::Device, circlestore::UserId),
) -> (usize, usize) {
    let site = Site::new();
    let relay = crate::rig::Relay::new(site.path("relay"));
    let relay = relay.with(relay_flags).started();
    let ada = site.store(&relay.url, NOTES);
    let (ben, cy) = (ada.invite("ben"), ada.invite("cy"));
    let open = |folder| circlestore::Device::open(folder, Default::default()).unwrap();
    let (app, phone) = (open(&ada.folder), open(&ben.folder).id());
    queue(&app, open(&cy.folder).user().unwrap());
    let count = |state: &str| {
        let sql = "SELECT 1 FROM circlestore_outbox WHERE state = ?";
        app.query(sql, &[state.into()]).unwrap().rows.len()
    };
    let (queued, _follower) = (count("pending"), ada.follow());
    eventually("the outbox moves", || count("pending") < queued);

    let began = Instant::now();
    let revocation = app.revoke(&[], &[phone]).unwrap();
    let (queued_after, pending) = (began.elapsed(), count("pending"));
    while app.outbox_item(revocation).unwrap().unwrap().state == circlestore::ItemState::Pending {
        assert!(began.elapsed() < crate::rig::PATIENCE);
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let (saved_after, left) = (began.elapsed(), count("pending"));
    println!("{pending} pending: queued after {queued_after:?}, saved after {saved_after:?}");
    assert_eq!(ben.sync()["revoked"], true);
    (pending, pending - left)
}

#[test]
fn a_revocation_is_saved_ahead_of_thousands_of_new_circles_and_adds() {
    let teams = std::env::var("TEAMS").map_or(1000, |it| it.parse().unwrap());
    let (pending, saved_meanwhile) = revoke_behind(&[], |app, member| {
        for _ in 0..teams {
            let circle = app.create_circle("Team").unwrap();
            app.add_members(circle, &[member], false).unwrap();
        }
    });
    assert!(
        pending > teams && saved_meanwhile < teams / 2,
        "{saved_meanwhile} of {pending}"
    );
}

#[test]
fn a_revocation_is_saved_ahead_of_the_writes_that_a_relay_is_slow_to_read() {
    let flags = ["--user-bytes-per-second", "20000"];
    let (pending, saved_meanwhile) = revoke_behind(&flags, |app, _| {
        for number in 0..400 {
            let sql = "INSERT INTO item (id, body) VALUES (?, randomblob(2000))";
            app.execute(sql, &[number.into()]).unwrap();
        }
    });
    assert!(
        pending > 200 && saved_meanwhile < 100,
        "{saved_meanwhile} of {pending}"
    );
}

#[test]
fn a_write_that_was_rejected_is_retried_once_its_author_is_back() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    ben.sync();
    let write = ben.write(&note(&team, "visit"));
    ada.change(&["circle", "remove", "team", "ben"]);
    ben.sync();
    assert_eq!(ben.outcome(&write), "rejected AccessLost");
    assert_eq!(ben.error(&["retry", &write]), "NotAMember");

    ada.change(&["circle", "add", "team", "ben"]);
    ben.sync();
    let retry = ben.field(&["retry", &write], "write");
    assert_eq!(ben.error(&["retry", &write]), "UnknownItem");
    ben.sync();
    ada.sync();
    assert_eq!(ben.outcome(&retry), "applied");
    assert_eq!(ada.rows("SELECT id FROM note"), ["visit"]);
}
