//! A join is cut short once it has used its code, and the folder is then given another code.

use std::{path::Path, time::Duration};

use circlestore::{CheckpointRules, Code, Device, ExpectedCode, Invitation, Options, WriteId};
use circlestore_protocol::{
    Audience, Change, Composer, Identity, Intent, Keyring, SnapshotTerms, Stamp,
};
use circlestore_relay::{Limits, testing::Stepped};
use rusqlite::Connection;

use crate::{
    mallory::Mallory,
    restores::{failure, restore},
    script::force,
    stage::{SCHEMA, Stage, eager, new_store, run},
};

pub fn join(folder: &Path, code: &Code) -> Device {
    let relays = vec!["ws://127.0.0.1:1".into()];
    let code = Code {
        relays,
        ..code.clone()
    };
    let options = Options {
        expect: ExpectedCode::Any,
        ..Options::default()
    };
    Device::prepare_join(folder, &code, options).unwrap()
}

/// Kills a join after the relay has saved it, and before it is welcomed.
pub fn enrol_only(stage: &mut Stage, folder: &Path, code: &Code) {
    let entries = |stage: &Stage| stage.engine.full_records(code.store).len();
    let before = entries(stage);
    let is_enrolled = (1..100).any(|steps| {
        stage.crash_after(&join(folder, code), steps, |_, _| {});
        entries(stage) > before
    });
    assert!(is_enrolled);
}

#[test]
fn a_join_with_another_users_invite_does_not_go_on_as_the_first_user() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let ada = stage.ada.clone();
    let invite = |name| ada.invite(name, false, Invitation::WEEK).unwrap().code;
    let bens = invite("Ben");
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &bens);
    let cleos = invite("Cleo");
    stage.sync(&[&ada]);
    assert_eq!(
        failure(&mut stage, &join(folder.path(), &cleos)),
        "DeviceExists"
    );

    let other = tempfile::tempdir().unwrap();
    let (ben, cleo) = (join(folder.path(), &bens), join(other.path(), &cleos));
    stage.sync(&[&ben, &cleo, &ada]);
    for (device, name) in [(ben, "Ben"), (cleo, "Cleo")] {
        assert_eq!(device.user().unwrap(), ada.find_user(name).unwrap());
    }
}

#[test]
fn a_join_with_another_link_of_the_same_user_goes_on() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let ada = stage.ada.clone();
    let [first, second] = [(); 2].map(|()| ada.link(Invitation::WEEK).unwrap().code);
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &first);
    let laptop = join(folder.path(), &second);
    stage.sync(&[&laptop]);
    assert_eq!(laptop.user().unwrap(), ada.user().unwrap());
}

#[test]
fn nor_does_it_go_on_as_the_first_user_if_the_log_has_yet_to_get_the_second_invite() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let ada = stage.ada.clone();
    let invite = |name| ada.invite(name, false, Invitation::WEEK).unwrap().code;
    let bens = invite("Ben");
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &bens);
    let cleos = invite("Cleo");
    assert_eq!(
        failure(&mut stage, &join(folder.path(), &cleos)),
        "InviteEnded"
    );
    stage.sync(&[&join(folder.path(), &bens)]);
}

#[test]
fn a_second_link_accuses_no_relay_of_hiding_a_migration_that_came_after_the_first_join() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let first = ben.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ben]);
    enrol_only(&mut stage, folder.path(), &first);
    ada.migrate("ALTER TABLE note ADD COLUMN more").unwrap();
    stage.sync(&[&ada, &ben, &ada, &ben]);
    let second = ben.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ben]);
    stage.sync(&[&join(folder.path(), &second)]);
}

#[test]
fn a_join_is_finished_by_its_own_code_although_a_snapshot_has_taken_its_place() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let (ada, mut admin) = (stage.ada.clone(), Mallory::hired(&mut stage));
    ada.set_admin(admin.device.user().unwrap(), true).unwrap();
    let code = ada.invite("Ben", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &code);
    admin.sign_a_snapshot(&mut stage);
    stage.sync(&[&join(folder.path(), &code)]);
}

/// Has the log trimmed, and then a snapshot forget this code, which has ended.
fn forget(stage: &mut Stage, admin: &mut Mallory, code: &Code) {
    let (ada, store) = (stage.ada.clone(), admin.rosters(stage).store());
    let horizon = store.principal(code.id()).unwrap().span.until.unwrap();
    // A snapshot forgets only what is older than the log's trim point.
    let limits = Limits {
        retention: Duration::from_secs(600),
        ..Limits::default()
    };
    stage.relay = Stepped::new(stage.engine.clone(), limits, 1);
    stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    run(&ada, "INSERT INTO notice VALUES ('later', NULL)");
    stage.sync(&[&ada]);
    (0..60).for_each(|_| stage.relay.advance(Duration::from_secs(30)));
    let forgets = vec![code.id()];
    let terms = SnapshotTerms { horizon, forgets };
    let audience = Audience::Store;
    let snapshot = admin.change(stage, &Intent::Snapshot { audience, terms });
    force(stage, snapshot.entry);
}

#[test]
fn so_is_a_join_with_a_replacement_code_that_a_snapshot_has_forgotten() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let (ada, mut admin) = (stage.ada.clone(), Mallory::hired(&mut stage));
    ada.set_admin(admin.device.user().unwrap(), true).unwrap();
    let [ben, cleo] = ["Ben", "Cleo"].map(|name| stage.hire(name).user().unwrap());
    let replace = |user| ada.invite_replacement(user, Invitation::WEEK).unwrap().code;
    let code = replace(ben);
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &code);
    let unsent = replace(cleo);
    assert_eq!(
        failure(&mut stage, &join(folder.path(), &unsent)),
        "InviteEnded"
    );

    forget(&mut stage, &mut admin, &code);
    let phone = join(folder.path(), &code);
    stage.sync(&[&phone]);
    assert_eq!(phone.user().unwrap(), ben);
}

#[test]
fn a_forgotten_code_of_one_kind_lets_no_other_users_code_finish_its_join() {
    for is_replacement in [false, true] {
        let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
        let (ada, mut admin) = (stage.ada.clone(), Mallory::hired(&mut stage));
        ada.set_admin(admin.device.user().unwrap(), true).unwrap();
        let [cleo, dee] = ["Cleo", "Dee"].map(|name| stage.hire(name));
        let replace = |it: &Device| ada.invite_replacement(it.user().unwrap(), Invitation::WEEK);
        let invite = |name| ada.invite(name, false, Invitation::WEEK);
        let code = if is_replacement {
            replace(&dee)
        } else {
            invite("Ben")
        };
        let code = code.unwrap().code;
        stage.sync(&[&ada]);
        enrol_only(&mut stage, folder.path(), &code);
        forget(&mut stage, &mut admin, &code);

        let others = [invite("Eve"), cleo.link(Invitation::WEEK)];
        let replacement = replace(&cleo).unwrap().code;
        let refusal = |stage: &mut Stage, code: &Code| failure(stage, &join(folder.path(), code));
        // No signature tells a forgotten replacement code from another that the log lacks.
        if !is_replacement {
            assert_eq!(refusal(&mut stage, &replacement), "InviteEnded");
        }
        for other in others {
            assert_eq!(refusal(&mut stage, &other.unwrap().code), "InviteEnded");
        }
        stage.sync(&[&ada]);
        assert_eq!(refusal(&mut stage, &replacement), "DeviceExists");
        stage.sync(&[&join(folder.path(), &code)]);
    }
}

/// The relay shows the code the true roster, and keeps the join. It then shows the device a snapshot of
/// another history, which has that join in it.
#[test]
fn a_relay_cannot_get_past_what_a_code_knows_by_a_snapshot_that_lists_the_new_device() {
    let mut founder = Mallory::hired_by(|entropy| {
        let memory = Connection::open_in_memory().unwrap();
        Device::create_in(memory, entropy, &new_store(SCHEMA)).unwrap()
    });
    let mut stage = Stage::founded_by(founder.device.clone());
    let spare = stage.link(&founder.device);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    let ben = stage.hire("Ben");
    let link = ben.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ben]);

    restore(&mut stage, &backup);
    spare.name_custodian("Ada again").unwrap();
    stage.sync(&[&spare]);
    stage.ada = spare;
    let mut accomplice = Mallory::hired(&mut stage);
    let code = Identity::from_seed(link.seed);
    let (keys, expires) = (code.keys(), u64::MAX / 4);
    accomplice.make(&mut stage, &Intent::Link { keys, expires });
    // The snapshot needs only the join's signatures, so this join stands in for the one that the relay kept.
    let phone = Mallory::hired_by(|entropy| {
        Device::join_in(Connection::open_in_memory().unwrap(), entropy, &link).unwrap()
    });
    let (phone, identity) = phone.into_device_and_keys();
    let proof = code.sign(Change::join_proof(link.store, &identity.keys()));
    let composer = Composer {
        identity: &identity,
        rosters: accomplice.rosters(&stage),
        keyring: &Keyring::default(),
    };
    let (invite, stamp) = (code.id(), Stamp::first(WriteId([1; 8])));
    let join = composer.change(stamp, &Intent::Join { invite, proof }, &mut rand::rng());
    force(&mut stage, join.unwrap().entry);
    founder.sign_a_snapshot(&mut stage);
    assert_eq!(failure(&mut stage, &phone), "RelayTampered");
}
