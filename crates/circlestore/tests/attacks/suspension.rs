//! Under default settings a revocation shuts out at once, and one admin cannot take a circle with it.

use std::sync::Arc;

use circlestore::{
    Allow, CircleId, Device, Invitation, ItemState, Position, SyncStatus, UserId, Value, WriteId,
};
use circlestore_protocol::{Intent, Rosters, message::ToRelay};
use parking_lot::Mutex;
use rusqlite::Connection;

use crate::recovery::with_code;
use crate::stage::{SCHEMA, Stage, column, founder, run};

/// Ben and Cleo have a circle with one note. Ada is an admin, and Dan may be.
pub struct Office {
    pub stage: Stage,
    pub team: CircleId,
}

pub fn office(admins: usize) -> (Office, [Device; 4]) {
    let mut stage = Stage::with_default_settings(founder(SCHEMA));
    stage.ada.limit_circle_creators(false).unwrap();
    let [ben, cleo, dan] = ["Ben", "Cleo", "Dan"].map(|name| stage.hire(name));
    let (ada, team) = (stage.ada.clone(), stage.circle(&ben, &[&cleo]));
    ada.set_admin(user(&dan), admins == 2).unwrap();
    let mut office = Office { stage, team };
    office.write(&ben, "first");
    office.stage.sync(&[&ada, &ben, &cleo, &dan, &ada]);
    (office, [ada, ben, cleo, dan])
}

impl Office {
    pub fn write(&self, device: &Device, id: &str) {
        run(
            device,
            &format!("INSERT INTO note VALUES ('{}', '{id}', NULL)", self.team),
        );
    }

    /// Where a device stands once it has tried to sync.
    pub fn standing(&mut self, device: &Device) -> &'static str {
        match self.stage.sync_with(device, |_, _| {}) {
            Err(error) => error.name(),
            Ok(_) if device.status().unwrap().revoked => "revoked",
            Ok(SyncStatus::Current) => "in",
            Ok(_) => "waiting",
        }
    }

    pub fn revoke(&mut self, admin: &Device, users: &[&Device], allow: Allow) -> WriteId {
        let users = Vec::from_iter(users.iter().map(|it| user(it)));
        let item = admin.revoke_with(&users, &[], &[], allow).unwrap();
        self.stage.sync(&[admin]);
        item
    }

    pub fn answer(
        &mut self,
        admin: &Device,
        how: fn(&Device, Position) -> circlestore::Result<WriteId>,
    ) {
        self.stage.sync(&[admin]);
        for id in column(admin, "SELECT '' || id FROM circlestore_proposals") {
            how(admin, Position(id.as_text().unwrap().parse().unwrap())).unwrap();
        }
        self.stage.sync(&[admin]);
    }
}

pub fn user(device: &Device) -> UserId {
    device.user().unwrap()
}

pub fn error_of(device: &Device, item: WriteId) -> Option<String> {
    device.outbox_item(item).unwrap().unwrap().error
}

pub fn notes(device: &Device) -> Vec<Value> {
    column(device, "SELECT id FROM note ORDER BY id")
}

#[test]
fn a_circles_last_members_are_suspended_and_come_back_with_their_pending_writes() {
    for (admins, allow) in [
        (1, Allow::default()),
        (2, Allow::default()),
        (2, Allow::DESTROY),
    ] {
        let (mut office, [ada, ben, cleo, dan]) = office(admins);
        office.write(&ben, "pending");
        let item = office.revoke(&ada, &[&ben, &cleo], allow);
        assert_eq!(
            ada.outbox_item(item).unwrap().unwrap().state,
            ItemState::Applied
        );
        assert_eq!(ada.circles_emptied_by(item).unwrap(), []);
        assert_eq!(ada.devices_suspended_by(item).unwrap().len(), 2);
        let again = office.revoke(&ada, &[&ben, &cleo], allow);
        assert_eq!(ada.circles_emptied_by(again).unwrap(), []);
        assert_eq!([&ben, &ben].map(|it| office.standing(it)), ["Suspended"; 2]);

        office.answer([&ada, &dan][admins - 1], Device::retract_proposal);
        office.stage.sync(&[&ben, &cleo]);
        assert_eq!(notes(&cleo), ["first".into(), "pending".into()]);
        assert_eq!(notes(&ben), notes(&cleo));
    }
}

#[test]
fn a_suspended_device_shows_no_row_by_any_call() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    let answers = Arc::new(Mutex::new(Vec::new()));
    let heard = answers.clone();
    let _watch = ben.watch("SELECT id FROM note", &[], move |it| {
        heard
            .lock()
            .push(it.map(|it| it.rows.len()).map_err(|it| it.name()))
    });
    office.revoke(&ada, &[&ben, &cleo], Allow::default());
    assert_eq!(office.standing(&ben), "Suspended");
    let errors = [
        ben.query("SELECT count(*) FROM note", &[]).err(),
        ben.query("SELECT 1; SELECT id FROM note", &[]).err(),
        ben.query("SELECT * FROM circlestore_conflicts", &[]).err(),
        ben.execute("DELETE FROM note RETURNING id", &[]).err(),
        ben.export_into(&mut Connection::open_in_memory().unwrap())
            .err(),
        ben.paper_key().err(),
        ben.begin_deferred()
            .unwrap()
            .execute("SELECT id FROM note", &[])
            .err(),
    ];
    assert_eq!(
        errors.map(|it| it.map(|it| it.name())),
        [Some("Suspended"); 7]
    );
    assert!(ben.status().unwrap().suspended);
    assert!(!column(&ben, "SELECT id FROM circlestore_outbox").is_empty());

    office.answer(&ada, Device::retract_proposal);
    office.stage.sync(&[&ben]);
    assert_eq!(*answers.lock(), [Ok(1), Err("Suspended"), Ok(1)]);
}

#[test]
fn only_a_second_admin_or_the_only_one_makes_it_final() {
    let (mut two, [ada, ben, cleo, dan]) = office(2);
    two.revoke(&ada, &[&ben, &cleo], Allow::default());
    two.answer(&ada, Device::consent_to);
    two.revoke(&ada, &[&ben], Allow::DESTROY);
    assert_eq!(two.standing(&ben), "Suspended");
    two.answer(&dan, Device::consent_to);
    assert_eq!([&ben, &cleo].map(|it| two.standing(it)), ["revoked"; 2]);
    assert_eq!(notes(&ben), []);
    let listed = column(&dan, "SELECT kind FROM circlestore_proposals");
    assert_eq!(listed, ["revoked".into()]);

    let (mut one, [ada, ben, cleo, _]) = office(1);
    one.revoke(&ada, &[&ben, &cleo], Allow::default());
    let item = one.revoke(&ada, &[&ben, &cleo], Allow::DESTROY);
    assert_eq!(ada.circles_emptied_by(item).unwrap(), [one.team]);
    assert_eq!(one.standing(&ben), "revoked");
}

#[test]
fn no_sequence_of_steps_lets_one_of_two_admins_erase_a_circle() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    office.revoke(&ada, &[&ben], Allow::DESTROY);
    let replacement = ada.invite_replacement_with(user(&cleo), Invitation::WEEK, Allow::DESTROY);
    office.stage.sync(&[&ada]);
    office.revoke(&ada, &[&cleo], Allow::DESTROY);
    let refused = [
        replacement.unwrap().id,
        ada.remove_members_with(office.team, &[user(&cleo)], Allow::DESTROY)
            .unwrap(),
        ada.revoke(&[user(&dan)], &[]).unwrap(),
        ada.set_admin(user(&dan), false).unwrap(),
        ada.require_consent(None).unwrap(),
        ada.invite("Ada too", true, Invitation::WEEK).unwrap().id,
        ada.migrate_with("DROP TABLE note", Allow::DESTROY).unwrap(),
    ];
    office.stage.sync(&[&ada]);
    for item in refused {
        assert_eq!(error_of(&ada, item).as_deref(), Some("NeedsConsent"));
    }
    assert_eq!(
        [&ben, &cleo, &dan].map(|it| office.standing(it)),
        ["revoked", "Suspended", "in"]
    );
    office.answer(&dan, Device::retract_proposal);
    office.stage.sync(&[&cleo]);
    assert_eq!(notes(&cleo), ["first".into()]);
}

#[test]
fn a_revocation_that_races_the_other_members_leaving_only_suspends() {
    for admins in [1, 2] {
        let (mut office, [ada, ben, cleo, _]) = office(admins);
        cleo.leave_circle(office.team).unwrap();
        let item = ada.revoke(&[user(&ben)], &[]).unwrap();
        let race = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
            if messages
                .iter()
                .any(|it| matches!(it, ToRelay::Submit { .. }))
            {
                stage.sync(&[&cleo]);
            }
        };
        office.stage.sync_with(&ada, race).unwrap();
        assert_eq!(ada.devices_suspended_by(item).unwrap(), [ben.id()]);
        assert_eq!(office.standing(&ben), "Suspended");
    }
}

#[test]
fn an_admins_stolen_phone_is_out_at_once_with_its_codes_and_she_still_counts() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    let codes = [
        dan.link(Invitation::WEEK),
        dan.invite("Thief", false, Invitation::WEEK),
    ];
    office.stage.sync(&[&dan]);
    ada.revoke(&[], &[dan.id()]).unwrap();
    office.revoke(&ada, &[&ben, &cleo], Allow::DESTROY);
    assert_eq!([&dan, &ben].map(|it| office.standing(it)), ["Suspended"; 2]);
    for code in codes {
        let thief = with_code(&code.unwrap().code);
        assert_eq!(office.standing(&thief), "InviteEnded");
    }
    let leaving = [
        ada.set_admin(user(&ada), false),
        ada.revoke(&[user(&ada)], &[]),
    ];
    office.stage.sync(&[&ada]);
    for item in leaving {
        assert_eq!(error_of(&ada, item.unwrap()).as_deref(), Some("LastAdmin"));
    }
}

#[test]
fn a_paper_key_that_outlasts_an_admins_suspended_phone_reads_nothing_new() {
    let (mut office, [ada, _, _, dan]) = office(2);
    let paper = dan.paper_key().unwrap().code;
    ada.revoke(&[], &[dan.id()]).unwrap();
    office.stage.sync(&[&dan, &ada]);
    run(&ada, "INSERT INTO notice VALUES ('later', NULL)");
    office.stage.sync(&[&ada]);
    let thief = with_code(&paper);
    assert_eq!(office.standing(&thief), "waiting");
    let write = thief.execute("INSERT INTO notice VALUES ('mine', NULL)", &[]);
    assert_eq!(write.unwrap_err().name(), "Unconfirmed");
    assert_eq!(column(&thief, "SELECT id FROM notice"), []);
}

#[test]
fn a_suspension_outlasts_its_admin_and_the_need_for_consent() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    office.revoke(&ada, &[&ben, &cleo], Allow::default());
    for admin in [&ada, &dan] {
        admin.require_consent(None).unwrap();
        office.stage.sync(&[admin]);
    }
    office.revoke(&dan, &[&ada], Allow::default());
    office.revoke(&dan, &[&ben, &cleo], Allow::default());
    assert_eq!(
        [&ada, &ben].map(|it| office.standing(it)),
        ["revoked", "Suspended"]
    );
    office.answer(&dan, Device::retract_proposal);
    assert_eq!(office.standing(&ben), "in");
}

#[test]
fn a_reinstated_member_keeps_a_circle_alive_only_once_she_has_its_newest_key() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    office.stage.circle(&cleo, &[]);
    office.revoke(&ada, &[&cleo], Allow::default());
    office.write(&ben, "later");
    office.stage.sync(&[&ben]);
    office.answer(&dan, Device::retract_proposal);
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "Suspended");

    office.answer(&dan, Device::retract_proposal);
    assert_eq!(
        [&cleo, &ben, &cleo].map(|it| office.standing(it)),
        ["waiting", "in", "in"]
    );
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "revoked");
    assert_eq!(notes(&cleo), ["first".into(), "later".into()]);
}

#[test]
fn one_of_two_admins_can_confirm_the_only_member_of_a_circle() {
    let (mut office, [ada, _, cleo, _]) = office(2);
    let papers = [(); 2].map(|()| cleo.paper_key().unwrap().code);
    office.stage.circle(&cleo, &[]);
    ada.revoke(&[], &[cleo.id()]).unwrap();
    office.stage.sync(&[&ada]);
    let new = with_code(&papers[0]);
    office.standing(&new);
    office.stage.sync(&[&ada]);
    let confirmations = ada.confirm_user_unverified(user(&cleo)).unwrap();
    office.stage.sync(&[&ada]);
    assert_eq!(error_of(&ada, confirmations[0].id), None);
}

#[test]
fn a_paper_key_that_is_reinstated_without_its_phone_is_on_hold() {
    let (mut office, [ada, _, cleo, _]) = office(2);
    let paper = cleo.paper_key().unwrap().code;
    office.stage.circle(&cleo, &[]);
    office.revoke(&ada, &[&cleo], Allow::default());
    ada.revoke(&[], &[cleo.id()]).unwrap();
    office.stage.sync(&[&ada]);
    let first = column(&ada, "SELECT '' || min(id) FROM circlestore_proposals");
    ada.retract_proposal(Position(first[0].as_text().unwrap().parse().unwrap()))
        .unwrap();
    office.stage.sync(&[&ada]);
    run(&ada, "INSERT INTO notice VALUES ('later', NULL)");
    office.stage.sync(&[&ada]);
    let thief = with_code(&paper);
    assert_eq!(office.standing(&thief), "waiting");
    assert_eq!(column(&thief, "SELECT id FROM notice"), []);
}

#[test]
fn reinstating_a_phone_ends_the_hold_that_its_suspension_began() {
    let (mut office, [ada, ben, _, dan]) = office(2);
    ben.add_members(office.team, &[user(&dan)], false).unwrap();
    dan.paper_key().unwrap();
    office.stage.sync(&[&ben, &dan]);
    office.write(&dan, "pending");
    ada.revoke(&[], &[dan.id()]).unwrap();
    office.write(&ben, "meanwhile");
    office.stage.sync(&[&ada, &ben]);
    assert_eq!(office.standing(&dan), "Suspended");
    office.answer(&ada, Device::retract_proposal);
    office.standing(&dan);
    office.stage.sync(&[&ben, &dan, &ben]);
    assert_eq!(
        notes(&dan),
        ["first".into(), "meanwhile".into(), "pending".into()]
    );
    assert_eq!(notes(&ben), notes(&dan));
}

#[test]
fn only_an_admin_reinstates() {
    let (mut office, [ada, ben, cleo, dan]) = office(1);
    office.revoke(&ada, &[&ben, &cleo], Allow::default());
    office.answer(&dan, Device::retract_proposal);
    assert_eq!(office.standing(&ben), "Suspended");
}

#[test]
fn the_limit_on_proposals_keeps_no_stolen_phone_in() {
    let (mut office, [ada, ..]) = office(2);
    for _ in 0..=circlestore_protocol::limits::PROPOSALS {
        let phone = office.stage.hire("Eve");
        office.stage.circle(&phone, &[]);
        office.revoke(&ada, &[&phone], Allow::default());
        assert_eq!(office.standing(&phone), "Suspended");
    }
}

#[test]
fn the_only_admin_can_decline_consent_before_she_appoints_another() {
    let (mut office, [ada, _, _, dan]) = office(1);
    ada.require_consent(None).unwrap();
    ada.set_admin(user(&dan), true).unwrap();
    office.stage.sync(&[&ada]);
    office.revoke(&ada, &[&dan], Allow::default());
    assert_eq!(office.standing(&dan), "revoked");
}

#[test]
fn one_of_three_admins_suspends_only_one_other_at_a_time() {
    let (mut office, [ada, ben, _, dan]) = office(2);
    for admin in [&ada, &dan] {
        admin.set_admin(user(&ben), true).unwrap();
        office.stage.sync(&[admin]);
    }
    let attempts = [&[ada.id(), ben.id()][..], &[ada.id()], &[ben.id()]];
    let errors = attempts.map(|devices| {
        let item = dan.revoke(&[], devices).unwrap();
        office.stage.sync(&[&dan]);
        error_of(&dan, item)
    });
    let refused = || Some("NeedsConsent".to_owned());
    assert_eq!(errors, [refused(), None, refused()]);

    ben.revoke(&[], &[dan.id()]).unwrap();
    office.stage.sync(&[&ben]);
    assert_eq!([&ada, &dan].map(|it| office.standing(it)), ["Suspended"; 2]);
}

#[test]
fn a_paper_key_from_before_the_second_admin_outlasts_her_thief() {
    let (mut office, [ada, _, _, dan]) = office(1);
    let senior = ada.paper_key().unwrap().code;
    office.stage.sync(&[&ada]);
    ada.set_admin(user(&dan), true).unwrap();
    office.stage.sync(&[&ada]);
    let junior = ada.paper_key().unwrap().code;
    office.stage.sync(&[&ada, &dan]);
    dan.revoke(&[], &[ada.id()]).unwrap();
    run(&dan, "INSERT INTO notice VALUES ('later', NULL)");
    office.stage.sync(&[&dan]);
    assert_eq!(office.standing(&ada), "Suspended");
    assert_eq!(office.standing(&with_code(&junior)), "InviteEnded");

    let back = with_code(&senior);
    office.stage.sync(&[&back]);
    assert_eq!(column(&back, "SELECT id FROM notice"), ["later".into()]);
    back.revoke(&[], &[dan.id()]).unwrap();
    office.stage.sync(&[&back]);
    assert_eq!(office.standing(&dan), "revoked");
}

#[test]
fn a_reinstated_devices_spanning_write_waits_for_the_key_that_it_has_missed() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    office.stage.circle(&cleo, &[]);
    let sql = format!(
        "INSERT INTO note VALUES ('store', 'gauze', NULL), ('{}', 'visit', NULL)",
        office.team
    );
    let write = cleo.execute(&sql, &[]).unwrap().write.unwrap();
    office.revoke(&ada, &[&cleo], Allow::default());
    office.write(&ben, "meanwhile");
    office.stage.sync(&[&ben]);
    office.answer(&ada, Device::retract_proposal);
    assert_eq!(
        [&cleo, &ben, &cleo].map(|it| office.standing(it)),
        ["waiting", "in", "in"]
    );
    assert_eq!(
        cleo.outbox_item(write).unwrap().unwrap().state,
        ItemState::Applied
    );
}

#[test]
fn a_revocation_names_the_users_whom_its_device_has_let_in() {
    let (mut office, [ada, ..]) = office(1);
    let phone = office.stage.link(&ada);
    office.stage.sync(&[&phone, &ada]);
    let item = ada.revoke(&[], &[phone.id()]).unwrap();
    let code = phone.invite("Guest", false, Invitation::WEEK).unwrap().code;
    let guest = with_code(&code);
    office.stage.sync(&[&phone, &guest, &ada]);
    assert_eq!(ada.users_invited_by_revoked(item).unwrap(), [user(&guest)]);
}

#[test]
fn a_consent_also_ends_what_the_stolen_phone_has_linked_since_the_proposal() {
    let (mut office, [ada, _, cleo, dan]) = office(2);
    let kept = office.stage.link(&cleo);
    ada.require_consent(Some(0)).unwrap();
    office.stage.sync(&[&kept, &ada]);
    (ada.revoke_keeping(&[], &[cleo.id()], &[kept.id()])).unwrap();
    office.stage.sync(&[&ada]);
    let [thiefs, hers] = [&cleo, &kept].map(|it| office.stage.link(it));
    office.stage.sync(&[&thiefs, &hers]);
    office.answer(&dan, Device::consent_to);
    assert_eq!(
        [&cleo, &thiefs, &kept, &hers].map(|it| office.standing(it)),
        ["revoked", "revoked", "in", "in"]
    );
    let named = "SELECT value FROM circlestore_outbox, json_each(content, '$.descendants')";
    assert_eq!(column(&dan, named), [thiefs.id().to_string().into()]);
}

#[test]
fn the_rosters_do_not_contradict_a_suspension_that_has_spared_a_senior_paper_key() {
    let (mut office, [ada, _, _, dan]) = office(1);
    let devices = vec![dan.id(), dan.paper_key().unwrap().code.id()];
    ada.set_admin(user(&dan), true).unwrap();
    office.stage.sync(&[&dan, &ada]);
    let item = ada.revoke(&[], &devices).unwrap();
    office.stage.sync(&[&ada]);
    let (users, mut rosters, mut verdicts) = (Vec::new(), Rosters::new(ada.store()), Vec::new());
    let revocation = Intent::Revoke { users, devices };
    for logged in office.stage.engine.full_records(ada.store()) {
        let (entry, at) = (
            rosters.verify(logged.record.entry.clone()).unwrap(),
            logged.record.position(),
        );
        let before = rosters.contradict(&revocation, at..=at);
        if entry.roster().is_some() {
            rosters.apply(&entry, at).unwrap();
        }
        if entry.stamp.id == item {
            verdicts = vec![before, rosters.contradict(&revocation, at..=at)];
        }
    }
    assert_eq!(verdicts, [true, false]);
}
