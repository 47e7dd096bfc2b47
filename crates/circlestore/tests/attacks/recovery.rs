//! An admin who tries to get into a circle with a code of her own making.

use std::{sync::Arc, time::Duration};

use circlestore::{
    CircleId, Code, Device, ExpectedCode, Invitation, SystemEntropy, Value, WriteId,
};
use circlestore_protocol::{Identity, Intent};
use rusqlite::Connection;

use crate::{
    mallory::Mallory,
    restores::{failure, restore},
    stage::{Stage, column, run},
};

const NOTES: &str = "SELECT body FROM note";

/// Ben manages a circle with Cleo and a note in it. Ada, the admin, is outside.
fn with_team() -> (Stage, [Device; 3], CircleId) {
    let mut stage = Stage::new();
    let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
    stage.sync(&[&ben]);
    let circle = stage.circle(&ben, &[&cleo]);
    run(
        &ben,
        &format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'secret')"),
    );
    stage.sync(&[&ben, &cleo]);
    let ada = stage.ada.clone();
    (stage, [ada, ben, cleo], circle)
}

pub fn with_code(code: &Code) -> Device {
    Device::join_in(
        Connection::open_in_memory().unwrap(),
        Arc::new(SystemEntropy),
        code,
    )
    .unwrap()
}

fn replace(stage: &mut Stage, whom: &Device) -> Device {
    let ada = stage.ada.clone();
    let code = ada
        .invite_replacement(whom.user().unwrap(), Invitation::WEEK)
        .unwrap()
        .code;
    stage.sync(&[&ada]);
    assert_eq!(
        ExpectedCode::Invite.check(&code).unwrap_err().name(),
        "WrongKindOfCode"
    );
    let new = with_code(&code);
    stage.sync(&[&new]);
    new
}

fn error_of(device: &Device, id: WriteId) -> Option<String> {
    device.outbox_item(id).unwrap().unwrap().error
}

fn safety_number(device: &Device) -> String {
    let sql = format!(
        "SELECT safety_number FROM circlestore_users WHERE id = '{}'",
        device.user().unwrap()
    );
    column(device, &sql)[0].as_text().unwrap().to_owned()
}

#[test]
fn an_admin_who_uses_a_replacement_code_herself_is_let_in_by_no_add() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let (user, other) = (cleo.user().unwrap(), stage.circle(&ben, &[]));
    let impostor = replace(&mut stage, &cleo);
    stage.sync(&[&ben]);
    assert_eq!(
        column(&ben, "SELECT reason FROM circlestore_waiting"),
        [Value::from("keys-changed")]
    );
    let adds = [circle, other].map(|circle| ben.add_members(circle, &[user], false).unwrap());
    stage.sync(&[&ben, &impostor]);
    for add in adds {
        assert_eq!(error_of(&ben, add).as_deref(), Some("KeysChanged"));
    }
    assert_eq!(column(&impostor, "SELECT id FROM circlestore_circles"), []);
}

#[test]
fn an_admin_who_also_removes_the_user_is_not_let_in_by_an_add_that_puts_her_back() {
    for removes_first in [true, false] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let user = cleo.user().unwrap();
        let early = (!removes_first).then(|| replace(&mut stage, &cleo));
        stage.sync(&[&ada]);
        ada.remove_members(circle, &[user]).unwrap();
        stage.sync(&[&ada]);
        let impostor = early.unwrap_or_else(|| replace(&mut stage, &cleo));
        stage.sync(&[&ben]);
        let add = ben.add_members(circle, &[user], false).unwrap();
        stage.sync(&[&ben, &impostor]);
        assert_eq!(error_of(&ben, add).as_deref(), Some("KeysChanged"));
        assert_eq!(column(&impostor, NOTES), []);

        // This is how a manager says that she has checked the new keys.
        ben.remove_members(circle, &[user]).unwrap();
        ben.add_members(circle, &[user], false).unwrap();
        stage.sync(&[&ben, &impostor]);
        assert_eq!(column(&impostor, NOTES), [Value::from("secret")]);
    }
}

#[test]
fn an_add_that_was_queued_before_a_replacement_does_not_trust_the_new_keys() {
    let (mut stage, [_, ben, _], circle) = with_team();
    let dan = stage.hire("Dan");
    stage.sync(&[&ben]);
    let add = ben
        .add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    let impostor = replace(&mut stage, &dan);
    stage.sync(&[&ben, &impostor]);
    assert_eq!(error_of(&ben, add).as_deref(), Some("KeysChanged"));
    assert_eq!(column(&impostor, NOTES), []);
}

#[test]
fn an_admin_who_replaces_a_user_again_does_not_inherit_her_confirmation() {
    let (mut stage, [_, ben, cleo], _) = with_team();
    let (user, genuine) = (cleo.user().unwrap(), replace(&mut stage, &cleo));
    let number = safety_number(&genuine);
    stage.sync(&[&ben]);
    let confirmed = ben.confirm_user(user, Some(&number)).unwrap();
    let impostor = replace(&mut stage, &cleo);
    stage.sync(&[&ben, &impostor]);
    assert_eq!(
        error_of(&ben, confirmed[0].id).as_deref(),
        Some("KeysChanged")
    );
    assert_eq!(
        ben.confirm_user(user, Some(&number)).unwrap_err().name(),
        "WrongSafetyNumber"
    );
    assert_eq!(column(&impostor, NOTES), []);
}

#[test]
fn an_expired_replacement_code_changes_nothing() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    stage.relay.set_unix_ms(1_000_000);
    let code = ada
        .invite_replacement(cleo.user().unwrap(), Duration::from_secs(60))
        .unwrap()
        .code;
    stage.sync(&[&ada]);
    stage.relay.set_unix_ms(2_000_000);
    assert_eq!(
        stage
            .sync_with(&with_code(&code), |_, _| {})
            .unwrap_err()
            .name(),
        "InviteEnded"
    );
    stage.sync(&[&ada, &cleo]);
    assert_eq!(column(&cleo, NOTES), [Value::from("secret")]);
}

#[test]
fn an_outside_admins_invite_is_wrapped_no_circles_key_and_leads_in_only_with_the_managers_pass() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let code = ada.invite("Dan", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada, &ben]);
    ben.add_members(circle, &[ben.find_user("Dan").unwrap()], false)
        .unwrap();
    stage.sync(&[&ben]);
    let invite = circlestore_protocol::Identity::from_seed(code.seed).id();
    let log = stage.engine.full_records(ada.store());
    let mut wraps = log
        .iter()
        .flat_map(|record| &record.wraps)
        .map(|filed| &filed.wrap);
    assert!(!wraps.any(|wrap| wrap.recipient == invite && wrap.audience == circle.into()));

    let dan = with_code(&code);
    stage.sync(&[&dan, &ben, &cleo, &dan]);
    assert_eq!(column(&dan, NOTES), []);
    assert_eq!(
        column(&dan, "SELECT reason FROM circlestore_waiting"),
        [Value::from("pass")]
    );
    let user = dan.user().unwrap();
    assert_eq!(
        dan.enter_with(&ada.pass_for(user)).unwrap_err().name(),
        "NotPermitted"
    );

    // No member is online from here on.
    dan.enter_with(&ben.pass_for(user)).unwrap();
    stage.sync(&[&dan]);
    assert_eq!(column(&dan, NOTES), [Value::from("secret")]);
}

#[test]
fn a_circle_that_its_creator_turns_out_to_have_no_right_to_goes_with_its_rows() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    ada.limit_circle_creators(true).unwrap();
    stage.sync(&[&ada]);
    let circle = cleo.create_circle("Mine").unwrap();
    run(
        &cleo,
        &format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'draft')"),
    );
    stage.sync(&[&cleo]);
    assert_eq!(
        column(&cleo, "SELECT error FROM circlestore_outbox"),
        ["NotPermitted", "AccessLost"].map(Value::from)
    );
    assert_eq!(column(&cleo, NOTES), [Value::from("secret")]);
    assert_eq!(
        cleo.create_circle("Mine").unwrap_err().name(),
        "NotPermitted"
    );
}

#[test]
fn a_founder_and_a_relay_cannot_show_a_members_new_phone_a_custodian() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let spare = stage.link(&ada);
    stage.sync(&[&spare]);
    let backup = stage.engine.backup();
    let ben = stage.hire("Ben");
    let link = ben.link(Invitation::WEEK).unwrap().code;

    // In a second history she names a custodian, and lists the link's public keys, as a false snapshot could.
    restore(&mut stage, &backup);
    spare.name_custodian("Ada again").unwrap();
    stage.sync(&[&spare]);
    stage.ada = spare;
    let mut accomplice = Mallory::hired(&mut stage);
    let keys = Identity::from_seed(link.seed).keys();
    let expires = u64::MAX / 4;
    accomplice.make(&mut stage, &Intent::Link { keys, expires });
    assert_eq!(failure(&mut stage, &with_code(&link)), "RelayTampered");
}
