//! A staff directory renews an invite that has expired, and never one that a person has revoked.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use circlestore::{Device, Entropy, Invitation, SystemEntropy, UserId, staff::Listing};
use rusqlite::Connection;

use crate::{
    false_resumes::steal_a_device_of_adas,
    stage::{SCHEMA, Stage, column, new_store},
};

const TODAY_MS: u64 = 1_800_000_000_000;
const TOMORROW_MS: u64 = TODAY_MS + 24 * 60 * 60 * 1000;

struct Clock(AtomicU64);

impl Entropy for Clock {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
    }

    fn unix_ms(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[test]
fn a_revoked_invite_is_not_renewed_although_no_run_came_before_it_expired() {
    assert_eq!(renewed(false), [("Dan".into(), "Dan".into())]);
}

#[test]
fn nor_is_it_by_a_device_that_has_passed_the_revocation_by_a_snapshot() {
    assert_eq!(renewed(true), [("Dan".into(), "Dan".into())]);
}

/// Ada's directory invites Dan, Eve and Fay, and her phone revokes the last two. Returns whom the next day's run invites.
fn renewed(starts_from_a_snapshot: bool) -> Vec<(String, String)> {
    let clock = Arc::new(Clock(TODAY_MS.into()));
    let database = Connection::open_in_memory().unwrap();
    let ada = Device::create_in(database, clock.clone(), &new_store(SCHEMA)).unwrap();
    let mut stage = Stage::with_default_settings(ada.clone());
    stage.relay.set_unix_ms(TODAY_MS);
    let mut signer = steal_a_device_of_adas(&mut stage);
    let phone = signer.device.clone();

    let mut listing = Listing::default();
    for name in ["Dan", "Eve", "Fay"] {
        listing.people.insert(name.into(), name.into());
    }
    let plan = |it: &Device| it.plan_directory(&listing, Default::default()).unwrap();
    (ada.queue_directory(&plan(&ada), Duration::from_secs(3600))).unwrap();
    stage.sync(&[&ada, &phone]);
    let codes = ada.directory_codes().unwrap();
    let (eves, fays) = (codes[1].1.id(), codes[2].1.id());
    phone.revoke(&[UserId::enrolled_by(eves)], &[]).unwrap();
    phone.revoke(&[], &[fays]).unwrap();
    stage.sync(&[&phone]);
    let mut runner = ada.clone();
    if starts_from_a_snapshot {
        signer.sign_a_snapshot(&mut stage);
        // Forcing an entry restarts the relay.
        stage.relay.set_unix_ms(TODAY_MS);
        stage.sync(&[&ada]);
        let code = ada.link(Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada]);
        let database = Connection::open_in_memory().unwrap();
        runner = Device::join_in(database, clock.clone(), &code).unwrap();
    }

    clock.0.store(TOMORROW_MS, Ordering::Relaxed);
    stage.relay.set_unix_ms(TOMORROW_MS);
    stage.sync(&[&ada, &runner, &runner]);
    let plan = plan(&runner);
    (runner.queue_directory(&plan, Invitation::WEEK)).unwrap();
    stage.sync(&[&runner]);
    let invited = column(
        &runner,
        "SELECT user FROM circlestore_codes WHERE kind = 'invite'",
    );
    assert_eq!(
        invited,
        [UserId::enrolled_by(codes[0].1.id()).to_string().into()]
    );
    plan.invites
}
