//! An item that would change nothing ends in its turn, and leaves a trace.

use circlestore::{Allow, Invitation, Position, UserId, Value};

use crate::{
    backups::{Ward, outcome},
    stage::column,
    suspension::{error_of, office, user},
};

#[test]
fn a_revocation_is_not_undone_by_the_reinstatement_that_it_has_passed() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    office.revoke(&ada, &[&ben, &cleo], Allow::default());
    let [Value::Integer(proposal)] = column(&ada, "SELECT id FROM circlestore_proposals")[..]
    else {
        panic!("there is one suspension");
    };
    ada.create_circle("Rota").unwrap();
    (ada.retract_proposal(Position(proposal.cast_unsigned()))).unwrap();
    let again = office.revoke(&ada, &[&ben, &cleo], Allow::default());
    assert_eq!(error_of(&ada, again), None);
    assert_eq!(office.standing(&ben), "Suspended");
}

#[test]
fn a_backup_does_not_send_what_its_original_found_to_be_so_already() {
    let (mut ward, ben) = Ward::new(true);
    let ada = ward.stage.ada.clone();
    let needless = ben.limit_circle_creators(false).unwrap();
    let backup = ward.copy("ben", "backup");
    ward.stage.sync(&[&ben]);
    ada.limit_circle_creators(true).unwrap();
    ward.stage.sync(&[&ada, &backup, &ada]);
    assert_eq!(
        [&ben, &backup].map(|it| outcome(it, needless)),
        ["applied"; 2]
    );
    let sql = "SELECT value FROM circlestore_settings WHERE name = 'limit_creators'";
    assert_eq!(column(&ada, sql), [Value::Integer(1)]);
}

#[test]
fn a_second_managers_add_is_rejected_if_its_pass_would_open_nothing() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    let invite = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
    ben.add_members(office.team, &[user(&cleo)], true).unwrap();
    office.stage.sync(&[&ada, &ben, &cleo]);
    let eve = [UserId::enrolled_by(invite.id())];
    let outcomes = [&ben, &cleo, &ben].map(|manager| {
        let add = manager.add_members(office.team, &eve, false).unwrap();
        office.stage.sync(&[manager]);
        outcome(manager, add)
    });
    assert_eq!(outcomes, ["applied", "rejected Superseded", "applied"]);
}
