//! Whoever is removed or revoked erases her rows at once, and her keys only once a remaining member has shown hers.

use std::time::Duration;

use circlestore::{Allow, CheckpointRules, Device, Invitation, Position, SystemEntropy, Value};
use circlestore_protocol::{Audience, Intent};
use circlestore_relay::Limits;
use rusqlite::Connection;
use tempfile::TempDir;

use crate::{
    mallory::Mallory,
    recovery::with_code,
    stage::{SCHEMA, Stage, column, eager, founder, run},
    suspension::{Office, error_of, notes, office, user},
};

pub fn let_a_retention_pass(office: &mut Office) {
    let margin = Duration::from_secs(2 * 60 * 60);
    (office.stage.relay).advance(Limits::default().retention + margin);
}

fn open_changes(device: &Device) -> Vec<Position> {
    let ids = column(device, "SELECT '' || id FROM circlestore_proposals");
    (ids.iter()
        .map(|it| Position(it.as_text().unwrap().parse().unwrap())))
    .collect()
}

/// A member of the team whose file can be read.
struct OnDisk {
    device: Device,
    folder: TempDir,
}

impl OnDisk {
    fn added_by(manager: &Device, office: &mut Office) -> Self {
        let (ada, folder) = (office.stage.ada.clone(), TempDir::new().unwrap());
        let code = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
        let file = Connection::open(folder.path().join("eve")).unwrap();
        let device = Device::join_in(file, std::sync::Arc::new(SystemEntropy), &code).unwrap();
        office.stage.sync(&[&ada, &device, manager]);
        (manager.add_members(office.team, &[user(&device)], false)).unwrap();
        office.stage.sync(&[manager, &device, &ada]);
        Self { device, folder }
    }

    /// Whether it has the team's rows, and whether it has their keys, once it has synced.
    fn after_syncing(&self, office: &mut Office) -> [bool; 2] {
        office.standing(&self.device);
        let file = Connection::open(self.folder.path().join("eve")).unwrap();
        let has = |sql| file.query_row(sql, [], |row| row.get(0)).unwrap();
        [
            has("SELECT count(*) > 0 FROM note"),
            has("SELECT count(*) > 0 FROM circlestore__keys WHERE audience != 'store'"),
        ]
    }
}

#[test]
fn a_circle_outlasts_a_departure_just_after_its_other_members_phone_was_lost() {
    for is_silent in [false, true] {
        for way in 0..5 {
            let (mut office, [ada, ben, lost_phone, _]) = office(1);
            drop(lost_phone);
            if is_silent {
                let_a_retention_pass(&mut office);
            }
            let (author, item) = match way {
                0 => (&ada, ada.revoke(&[user(&ben)], &[])),
                1 => (&ada, ada.revoke_with(&[], &[ben.id()], &[], Allow::DESTROY)),
                2 => (&ben, ben.revoke(&[], &[ben.id()])),
                3 => (&ada, ada.remove_members(office.team, &[user(&ben)])),
                _ => (&ben, ben.leave_circle(office.team)),
            };
            let _ = [author, &ben].map(|it| office.standing(it));
            assert_eq!(
                (error_of(author, item.unwrap()), notes(&ben)),
                (None, vec![])
            );

            let_a_retention_pass(&mut office);
            office.standing(&ben);
            office.answer(if way == 4 { &ben } else { &ada }, Device::retract_proposal);
            office.stage.sync(&[&ben]);
            office.write(&ben, "second");
            ben.add_members(office.team, &[user(&ada)], false).unwrap();
            office.stage.sync(&[&ben, &ada]);
            assert_eq!(notes(&ada), ["first".into(), "second".into()], "{way}");
            assert_eq!([&ada, &ben].map(open_changes), [[], []]);
        }
    }
}

#[test]
fn keys_go_once_a_remaining_member_has_synced_and_not_before() {
    for way in 0..3 {
        let (mut office, [ada, ben, _, dan]) = office(1);
        let eve = OnDisk::added_by(&ben, &mut office);
        let (author, item) = match way {
            0 => (&ada, ada.revoke(&[user(&eve.device)], &[])),
            1 => (&ada, ada.remove_members(office.team, &[user(&eve.device)])),
            _ => (&eve.device, eve.device.leave_circle(office.team)),
        };
        item.unwrap();
        office.stage.sync(&[author]);
        let [change] = open_changes(author)[..] else {
            panic!("nothing can be taken back");
        };
        assert_eq!(eve.after_syncing(&mut office), [false, true]);
        // An outsider's entry in the store shows nothing.
        dan.paper_key().unwrap();
        office.stage.sync(&[&dan, &ada]);
        assert_eq!(eve.after_syncing(&mut office), [false, true]);

        office.stage.sync(&[&ben]);
        let too_late = author.retract_proposal(change).unwrap();
        assert_eq!(eve.after_syncing(&mut office), [false, false]);
        office.stage.sync(&[author]);
        assert_eq!(error_of(author, too_late).as_deref(), Some("Superseded"));
        assert_eq!(open_changes(author), []);
    }
}

#[test]
fn an_author_who_stays_and_has_the_keys_leaves_nothing_to_wait_for() {
    for revokes in [false, true] {
        let (mut office, [ada, ben, ..]) = office(1);
        ben.add_members(office.team, &[user(&ada)], true).unwrap();
        let eve = OnDisk::added_by(&ben, &mut office);
        match revokes {
            true => ada.revoke(&[user(&eve.device)], &[]).unwrap(),
            false => (ada.remove_members(office.team, &[user(&eve.device)])).unwrap(),
        };
        office.stage.sync(&[&ada]);
        assert_eq!(open_changes(&ada), []);
        assert_eq!(eve.after_syncing(&mut office), [false, false]);
    }
}

#[test]
fn a_destroyed_circles_keys_go_after_one_retention() {
    for revokes in [false, true] {
        let (mut office, [ada, ben, cleo, _]) = office(1);
        let eve = OnDisk::added_by(&ben, &mut office);
        let all = [&ben, &cleo, &eve.device].map(user);
        match revokes {
            true => ada.revoke_with(&all, &[], &[], Allow::DESTROY).unwrap(),
            false => (ada.remove_members_with(office.team, &all, Allow::DESTROY)).unwrap(),
        };
        office.stage.sync(&[&ada]);
        let change = open_changes(&ada)[0];
        (office.stage.relay).advance(Limits::default().retention / 2);
        assert_eq!(eve.after_syncing(&mut office), [false, true]);
        let_a_retention_pass(&mut office);
        assert_eq!(eve.after_syncing(&mut office), [false, false]);
        let too_late = ada.retract_proposal(change).unwrap();
        office.stage.sync(&[&ada]);
        assert_eq!(error_of(&ada, too_late).as_deref(), Some("Superseded"));
    }
}

#[test]
fn only_the_authority_that_made_a_change_takes_it_back() {
    let (mut office, [ada, ben, cleo, dan]) = office(1);
    let mut mallory = Mallory::hired(&mut office.stage);
    office.stage.sync(&[&ben]);
    (ben.add_members(office.team, &[user(&mallory.device)], false)).unwrap();
    office.stage.sync(&[&ben, &ada]);
    (ada.remove_members(office.team, &[user(&mallory.device)])).unwrap();
    office.stage.sync(&[&ada]);
    office.revoke(&ada, &[&cleo], Allow::default());
    let [removal, revocation] = open_changes(&ada)[..] else {
        panic!("both can be taken back");
    };
    let (rosters, me) = (mallory.rosters(&office.stage).clone(), mallory.device.id());
    let team = rosters.circle(office.team).unwrap();
    assert_eq!(
        team.removals_open_to(rosters.store(), user(&mallory.device)),
        []
    );
    assert_eq!(
        team.removals_open_to(rosters.store(), user(&ada))[0].position,
        removal
    );
    assert!(
        rosters
            .store()
            .may_reinstate(user(&mallory.device), revocation)
            .is_err()
    );

    // Nor may anyone make it final while the circle may need its devices.
    let settling = mallory.change(&office.stage, &Intent::Settle(revocation));
    assert_eq!(settling.entry.author, me);
    assert!(mallory.submit(&mut office.stage, settling).is_err());
    office.stage.sync(&[&dan]);
    let item = dan.retract_proposal(revocation).unwrap();
    office.stage.sync(&[&dan]);
    assert_eq!(error_of(&dan, item).as_deref(), Some("NotPermitted"));
}

#[test]
fn a_revocation_that_had_consent_is_taken_back_only_with_consent() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    office.revoke(&ada, &[&ben, &cleo], Allow::DESTROY);
    office.answer(&dan, Device::consent_to);
    assert_eq!(office.standing(&ben), "revoked");
    let revocation = open_changes(&dan)[0];
    let errors = [&ada, &dan].map(|admin| {
        office.stage.sync(&[admin]);
        assert_eq!(office.standing(&ben), "revoked");
        let item = admin.retract_proposal(revocation).unwrap();
        office.stage.sync(&[admin]);
        error_of(admin, item)
    });
    assert_eq!(errors, [Some("NeedsConsent".into()), None]);
    office.stage.sync(&[&ben]);
    assert_eq!(notes(&ben), ["first".into()]);
}

#[test]
fn a_late_reader_agrees_with_what_a_circle_did_while_a_reinstated_manager_was_out() {
    let (mut office, [ada, ben, cleo, dan]) = office(1);
    let diary = office.stage.circle(&ben, &[]);
    run(
        &ben,
        &format!("INSERT INTO note VALUES ('{diary}', 'own', NULL)"),
    );
    office.stage.sync(&[&ben, &ada]);
    office.revoke(&ada, &[&ben], Allow::DESTROY);
    assert_eq!(office.standing(&ben), "revoked");
    // Cleo inherits the team, and acts as its manager.
    office.stage.sync(&[&cleo]);
    office.write(&cleo, "second");
    cleo.rename_circle(office.team, "Nights").unwrap();
    office.stage.sync(&[&cleo]);
    office.answer(&ada, Device::retract_proposal);
    cleo.add_members(office.team, &[user(&dan)], false).unwrap();
    office.stage.sync(&[&cleo, &dan]);
    office.write(&cleo, "third");
    office.stage.sync(&[&cleo, &ben, &dan]);
    assert_eq!(notes(&dan), ["first", "second", "third"].map(Value::from));
    // The team has gone on without him, so only its manager lets him in again.
    assert_eq!(notes(&ben), ["own".into()]);
    let members = format!(
        "SELECT count(*) FROM circlestore_members WHERE audience = '{}'",
        office.team
    );
    assert_eq!(column(&cleo, &members), [2.into()]);
    cleo.add_members(office.team, &[user(&ben)], false).unwrap();
    office.stage.sync(&[&cleo, &ben]);
    assert_eq!(
        notes(&ben),
        ["first", "own", "second", "third"].map(Value::from)
    );
}

#[test]
fn a_device_that_knew_of_a_revocation_takes_a_snapshot_from_after_its_reinstatement() {
    let (mut office, [ada, ben, ..]) = office(1);
    let mut admin = Mallory::hired(&mut office.stage);
    ada.set_admin(user(&admin.device), true).unwrap();
    office.revoke(&ada, &[&ben], Allow::default());
    office.stage.sync(&[&ada]);
    let mut earlier = admin.rosters(&office.stage).clone();
    office.answer(&ada, Device::retract_proposal);
    admin.sign_a_snapshot(&mut office.stage);
    let sent = admin.ask(&mut office.stage, Default::default(), &[]);
    let copies = sent.into_iter().find_map(|it| match it {
        circlestore_protocol::message::ToDevice::Snapshots(copies) => Some(copies),
        _ => None,
    });
    let followed = earlier.chain(Audience::Store).unwrap().last();
    earlier
        .adopt(&copies.unwrap()[0], ada.id(), followed)
        .unwrap();
    assert!(earlier.may_fetch(ben.id(), office.team.into()));
}

#[test]
fn a_reinstated_device_loads_a_store_that_has_been_trimmed_meanwhile() {
    let (mut office, [ada, ben, ..]) = office(1);
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "revoked");
    office.stage.rules = CheckpointRules {
        keeper: true,
        ..eager()
    };
    for round in 0..3 {
        ada.migrate(&format!("CREATE TABLE later_{round} (id TEXT PRIMARY KEY)"))
            .unwrap();
        office.stage.sync(&[&ada, &ada]);
        let_a_retention_pass(&mut office);
    }
    office.answer(&ada, Device::retract_proposal);
    office.stage.sync(&[&ben]);
    assert_eq!(notes(&ben), ["first".into()]);
}

#[test]
fn a_circle_outlasts_its_last_members_departure_although_the_custodians_paper_key_is_lost() {
    for leaves in [false, true] {
        let mut stage = Stage::with_default_settings(founder(SCHEMA));
        let ada = stage.ada.clone();
        ada.name_custodian("Vault").unwrap();
        ada.limit_circle_creators(false).unwrap();
        let ben = stage.hire("Ben");
        let team = stage.circle(&ben, &[]);
        let mut office = Office { stage, team };
        office.write(&ben, "first");
        office.stage.sync(&[&ben, &ada]);
        let author = if leaves { &ben } else { &ada };
        match leaves {
            true => ben.leave_circle(team).unwrap(),
            false => ada.revoke(&[user(&ben)], &[]).unwrap(),
        };
        let _ = [author, &ben].map(|it| office.standing(it));
        assert_eq!(notes(&ben), []);
        let_a_retention_pass(&mut office);
        office.standing(&ben);
        office.answer(author, Device::retract_proposal);
        office.stage.sync(&[&ben]);
        assert_eq!(notes(&ben), ["first".into()]);
    }
}

#[test]
fn a_users_own_circle_outlasts_her_stolen_phones_revocation_of_all_else_that_she_has() {
    let (mut office, [ada, phone, cleo, _]) = office(1);
    let paper = phone.paper_key().unwrap().code;
    cleo.leave_circle(office.team).unwrap();
    office.stage.sync(&[&cleo, &phone]);
    (phone.revoke_with(&[], &[paper.id()], &[], Allow::DESTROY)).unwrap();
    office.stage.sync(&[&phone, &phone, &ada, &ada]);
    office.answer(&ada, Device::retract_proposal);
    let laptop = with_code(&paper);
    office.stage.sync(&[&laptop]);
    assert_eq!(notes(&laptop), ["first".into()]);
}

#[test]
fn taking_back_a_devices_revocation_does_not_undo_its_users() {
    let (mut office, [ada, _, cleo, _]) = office(1);
    let tablet = office.stage.link(&cleo);
    office.stage.sync(&[&tablet, &ada]);
    ada.revoke(&[], &[tablet.id()]).unwrap();
    office.revoke(&ada, &[&cleo], Allow::default());
    let [first, second] = open_changes(&ada)[..] else {
        panic!("both can be taken back");
    };
    let outcomes = [first, second, first].map(|change| {
        let item = ada.retract_proposal(change).unwrap();
        office.stage.sync(&[&ada]);
        (error_of(&ada, item), office.standing(&tablet))
    });
    let superseded = Some("Superseded".into());
    assert_eq!(
        outcomes,
        [(superseded, "revoked"), (None, "revoked"), (None, "in")]
    );
}

#[test]
fn an_admin_cannot_take_back_her_own_removal_by_another() {
    let (mut office, [ada, ben, _, dan]) = office(2);
    ben.add_members(office.team, &[user(&dan)], false).unwrap();
    office.stage.sync(&[&ben, &dan, &ada]);
    ada.remove_members(office.team, &[user(&dan)]).unwrap();
    office.stage.sync(&[&ada, &dan]);
    assert_eq!([&ada, &dan].map(|it| open_changes(it).len()), [1, 0]);
}

#[test]
fn an_admin_returns_no_user_or_device_to_a_circle_that_has_gone_on_without_it() {
    for (is_whole_user, adds_at_once) in [(true, false), (true, true), (false, false)] {
        let (mut office, [ada, ben, cleo, dan]) = office(1);
        // Dan never syncs, so the revocation stays open.
        office.stage.circle(&cleo, &[&dan]);
        let tablet = office.stage.link(&cleo);
        office.stage.sync(&[&tablet, &ada]);
        match is_whole_user {
            true => ada.revoke(&[user(&cleo)], &[]).unwrap(),
            false => ada.revoke(&[], &[tablet.id()]).unwrap(),
        };
        office.stage.sync(&[&ada, &ben]);
        office.write(&ben, "second");
        office.stage.sync(&[&ben]);
        office.answer(&ada, Device::retract_proposal);
        let expected = if is_whole_user { "in" } else { "revoked" };
        assert_eq!(office.standing(&tablet), expected);
        assert_eq!(notes(&tablet), []);
        office.stage.sync(&[&ben]);
        if adds_at_once {
            ben.add_members(office.team, &[user(&cleo)], false).unwrap();
        }
        office.write(&ben, "third");
        let _ = [&ben, &tablet, &ben, &tablet].map(|it| office.standing(it));
        assert_eq!(notes(&tablet).len(), if adds_at_once { 3 } else { 0 });
    }
}

/// Has a user use a replacement code, and returns her new device.
fn replace(office: &mut Office, old: &Device) -> Device {
    let ada = office.stage.ada.clone();
    let invitation = ada.invite_replacement(user(old), Invitation::WEEK);
    office.stage.sync(&[&ada]);
    let new = with_code(&invitation.unwrap().code);
    office.stage.sync(&[&new, &ada]);
    new
}

/// The error with which the admin's attempt to take a change back ends.
fn reinstate(office: &mut Office, change: Position) -> Option<String> {
    let ada = office.stage.ada.clone();
    let item = ada.retract_proposal(change).unwrap();
    office.stage.sync(&[&ada]);
    error_of(&ada, item)
}

#[test]
fn a_circle_outlasts_a_replacement_just_after_its_other_members_phone_was_lost() {
    for way in 0..4 {
        let (mut office, [ada, ben, lost_phone, _]) = office(1);
        drop(lost_phone);
        let paper = ben.paper_key().unwrap().code;
        office.stage.sync(&[&ben, &ada]);
        if way == 1 {
            office.revoke(&ada, &[&ben], Allow::default());
        }
        let mut new = replace(&mut office, &ben);
        if way == 2 {
            new = replace(&mut office, &ben);
        }
        let change = open_changes(&ada)[0];
        let _ = [&ben, &ben].map(|it| office.standing(it));
        assert_eq!((office.standing(&ben), notes(&ben)), ("revoked", vec![]));
        let_a_retention_pass(&mut office);
        office.standing(&ben);

        assert_eq!(reinstate(&mut office, change).unwrap(), "KeysChanged");
        office.revoke(&ada, &[&new], Allow::default());
        assert_eq!(reinstate(&mut office, change), None, "{way}");
        assert_eq!(office.standing(&new), "revoked");
        let ben = if way == 3 { with_code(&paper) } else { ben };
        office.stage.sync(&[&ben]);
        let tablet = office.stage.link(&ben);
        office.stage.sync(&[&tablet]);
        office.write(&tablet, "second");
        (tablet.add_members(office.team, &[user(&ada)], false)).unwrap();
        office.stage.sync(&[&tablet, &ada]);
        assert_eq!(notes(&ada), ["first".into(), "second".into()], "{way}");
        assert_eq!(open_changes(&ada), []);
    }
}

#[test]
fn a_replaced_devices_keys_go_once_a_remaining_member_has_synced_and_not_before() {
    let (mut office, [ada, ben, ..]) = office(1);
    let eve = OnDisk::added_by(&ben, &mut office);
    replace(&mut office, &eve.device);
    assert_eq!(eve.after_syncing(&mut office), [false, true]);
    assert_eq!(eve.after_syncing(&mut office), [false, true]);
    office.stage.sync(&[&ben, &ada]);
    assert_eq!(eve.after_syncing(&mut office), [false, false]);
    assert_eq!(open_changes(&ada), []);
}

#[test]
fn old_keys_that_return_get_nothing_that_was_shared_with_their_replacement() {
    let (mut office, [ada, ben, lost_phone, dan]) = office(1);
    drop(lost_phone);
    let rounds = office.stage.circle(&dan, &[&ben]);
    office.stage.sync(&[&ben, &ada]);
    let new = replace(&mut office, &ben);
    let change = open_changes(&ada)[0];
    office.stage.sync(&[&dan]);
    dan.confirm_user_unverified(user(&ben)).unwrap();
    office.stage.sync(&[&dan, &new]);
    run(
        &new,
        &format!("INSERT INTO note VALUES ('{rounds}', 'new', NULL)"),
    );
    office.stage.sync(&[&new, &ada]);

    // Dan's phone may be lost as well.
    office.revoke(&ada, &[&new], Allow::default());
    assert_eq!(reinstate(&mut office, change).unwrap(), "WouldDestroy");
    office.stage.sync(&[&dan]);
    assert_eq!(reinstate(&mut office, change), None);
    let mut admin = Mallory::hired(&mut office.stage);
    ada.set_admin(user(&admin.device), true).unwrap();
    office.stage.sync(&[&ada, &ben, &dan, &ben]);
    assert_eq!(notes(&ben), ["first".into()]);
    assert!(!(admin.rosters(&office.stage)).may_fetch(ben.id(), rounds.into()));

    dan.confirm_user_unverified(user(&ben)).unwrap();
    office.stage.sync(&[&dan, &ben]);
    assert_eq!(notes(&ben), ["first".into(), "new".into()]);

    // A newcomer reads all of that from a snapshot, and the circles' changes after it.
    admin.sign_a_snapshot(&mut office.stage);
    let tablet = office.stage.link(&ben);
    office.stage.sync(&[&tablet]);
    assert_eq!(notes(&tablet), notes(&ben));
}

#[test]
fn a_device_that_was_away_takes_a_snapshot_from_after_a_replacement_was_taken_back() {
    for has_seen_it in [false, true] {
        let (mut office, [ada, ben, ..]) = office(1);
        let mut admin = Mallory::hired(&mut office.stage);
        ada.set_admin(user(&admin.device), true).unwrap();
        office.stage.sync(&[&ada]);
        let mut earlier = admin.rosters(&office.stage).clone();
        let new = replace(&mut office, &ben);
        if has_seen_it {
            earlier = admin.rosters(&office.stage).clone();
        }
        let change = open_changes(&ada)[0];
        office.revoke(&ada, &[&new], Allow::default());
        assert_eq!(reinstate(&mut office, change), None);
        admin.sign_a_snapshot(&mut office.stage);
        let sent = admin.ask(&mut office.stage, Default::default(), &[]);
        let copies = sent.into_iter().find_map(|it| match it {
            circlestore_protocol::message::ToDevice::Snapshots(copies) => Some(copies),
            _ => None,
        });
        let followed = earlier.chain(Audience::Store).unwrap().last();
        (earlier.adopt(&copies.unwrap()[0], ada.id(), followed)).unwrap();
        assert!(earlier.may_fetch(ben.id(), office.team.into()));
        assert!(!earlier.may_fetch(new.id(), Audience::Store));
    }
}
