//! No circle loses its last key unless someone has asked for that.

use circlestore::{Allow, Device};

use crate::{
    backups::{Ward, take},
    recovery::with_code,
    suspension::{error_of, notes, office, user},
};

#[test]
fn a_member_who_was_added_while_on_hold_does_not_keep_a_circle_alive() {
    let (mut office, [ada, ben, cleo, dan]) = office(1);
    dan.paper_key().unwrap();
    cleo.leave_circle(office.team).unwrap();
    office.stage.sync(&[&dan, &cleo, &ada]);
    office.write(&ben, "second");
    ada.revoke(&[], &[dan.id()]).unwrap();
    office.stage.sync(&[&ben, &ada, &ben]);
    ben.add_members(office.team, &[user(&dan)], true).unwrap();
    let leave = ben.leave_circle(office.team).unwrap();
    office.stage.sync(&[&ben]);
    assert_eq!(error_of(&ben, leave).as_deref(), Some("WouldDestroy"));
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "Suspended");
}

#[test]
fn a_sign_out_that_crosses_the_other_members_leave_only_suspends() {
    let (mut office, [ada, ben, cleo, _]) = office(2);
    ben.revoke(&[], &[ben.id()]).unwrap();
    cleo.leave_circle(office.team).unwrap();
    let _ = [&cleo, &ben].map(|it| office.standing(it));
    assert_eq!(office.standing(&ben), "Suspended");
    office.answer(&ada, Device::retract_proposal);
    office.stage.sync(&[&ben]);
    assert_eq!(notes(&ben), ["first".into()]);
    (ben.revoke_with(&[], &[ben.id()], &[], Allow::DESTROY)).unwrap();
    assert_eq!(office.standing(&ben), "revoked");
}

#[test]
fn a_stolen_phone_only_suspends_its_owners_other_ways_into_her_own_circle() {
    let (mut office, [ada, phone, cleo, _]) = office(1);
    let tablet = office.stage.link(&phone);
    let paper = phone.paper_key().unwrap().code;
    cleo.leave_circle(office.team).unwrap();
    office.stage.sync(&[&tablet, &cleo, &phone]);
    phone.revoke(&[], &[tablet.id(), paper.id()]).unwrap();
    office.stage.sync(&[&phone]);
    assert_eq!(office.standing(&tablet), "Suspended");
    assert_eq!(office.standing(&with_code(&paper)), "InviteEnded");
    office.answer(&ada, Device::retract_proposal);
    (ada.revoke_keeping(&[], &[phone.id()], &[tablet.id()])).unwrap();
    office.stage.sync(&[&ada, &tablet]);
    assert_eq!(office.standing(&phone), "revoked");
    assert_eq!(notes(&tablet), ["first".into()]);
}

#[test]
fn a_revocation_that_cannot_suspend_does_not_erase_a_circle_by_matching_a_proposal() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    ada.require_consent(Some(0)).unwrap();
    office.stage.sync(&[&ada]);
    let errors = [&ada, &dan]
        .map(|it| error_of(it, office.revoke(it, &[&ben, &cleo], Allow::default())).unwrap());
    assert_eq!(errors, ["NeedsConsent", "WouldDestroy"]);
    office.answer(&dan, Device::consent_to);
    assert_eq!(office.standing(&ben), "revoked");
}

#[test]
fn an_admin_who_signs_out_with_a_circles_last_keys_is_only_suspended() {
    for (allow, expected) in [(Allow::default(), "Suspended"), (Allow::DESTROY, "revoked")] {
        let (mut office, [_, _, _, dan]) = office(2);
        office.stage.circle(&dan, &[]);
        dan.revoke_with(&[], &[dan.id()], &[], allow).unwrap();
        office.standing(&dan);
        assert_eq!(office.standing(&dan), expected);
    }
}

#[test]
fn two_admins_who_each_suspend_a_circles_last_members_erase_nothing() {
    let (mut office, [ada, ben, cleo, dan]) = office(2);
    for admin in [&ada, &dan] {
        let item = office.revoke(admin, &[&ben, &cleo], Allow::default());
        assert_eq!(admin.devices_suspended_by(item).unwrap().len(), 2);
    }
    assert_eq!(office.standing(&ben), "Suspended");
    office.answer(&ada, Device::retract_proposal);
    office.stage.sync(&[&ben]);
    assert_eq!(notes(&ben), ["first".into()]);
}

#[test]
fn another_members_ask_does_not_hide_who_was_given_the_key_before() {
    for cleo_answers in [false, true] {
        let (mut office, [ada, ben, cleo, dan]) = office(1);
        (ben.add_members(office.team, &[user(&cleo), user(&dan)], true)).unwrap();
        office.stage.sync(&[&ben]);
        office.stage.circle(&dan, &[]);
        office.revoke(&ada, &[&cleo, &dan], Allow::default());
        office.write(&ben, "second");
        office.stage.sync(&[&ben]);
        office.answer(&ada, Device::retract_proposal);
        let _ = [&cleo, &ben, &cleo].map(|it| office.standing(it));
        ben.leave_circle(office.team).unwrap();
        let _ = [&ben, &dan].map(|it| office.standing(it));
        assert_eq!(notes(&ben), []);

        if cleo_answers {
            office.stage.sync(&[&cleo, &dan]);
            let removal = cleo.remove_members(office.team, &[user(&dan)]).unwrap();
            office.stage.sync(&[&cleo]);
            assert_eq!(error_of(&cleo, removal), None);
        } else {
            office.revoke(&ada, &[&cleo], Allow::default());
            assert_eq!(office.standing(&cleo), "Suspended");
        }
    }
}

#[test]
fn a_tablet_that_missed_a_key_does_not_stand_in_for_its_users_phone() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    let tablet = office.stage.link(&ben);
    office.stage.circle(&cleo, &[]);
    cleo.leave_circle(office.team).unwrap();
    office.stage.sync(&[&tablet, &cleo, &ada]);
    ada.revoke(&[user(&cleo)], &[tablet.id()]).unwrap();
    office.write(&ben, "second");
    office.stage.sync(&[&ada, &ben]);
    office.answer(&ada, Device::retract_proposal);
    (ada.revoke_keeping(&[], &[ben.id()], &[tablet.id()])).unwrap();
    office.stage.sync(&[&ada]);
    assert_eq!(office.standing(&ben), "Suspended");
}

#[test]
fn a_restored_phones_former_id_keeps_no_circle_alive() {
    let (mut ward, ben) = Ward::new(false);
    let ada = ward.stage.ada.clone();
    ward.stage.circle(&ben, &[]);
    let restored = ward.copy("ben", "restored");
    take(&ben, 1);
    ward.stage.sync(&[&ben, &restored, &ada]);
    assert_ne!(restored.id(), ben.id());
    let item = ada.revoke(&[], &[restored.id()]).unwrap();
    ward.stage.sync(&[&ada]);
    assert_eq!(ada.devices_suspended_by(item).unwrap(), [restored.id()]);
}

#[test]
fn a_paper_key_that_nobody_has_shown_is_no_safe_copy_of_a_circle() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    let paper = cleo.paper_key().unwrap().code;
    office.stage.sync(&[&cleo]);
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "revoked");
    office.answer(&ada, Device::retract_proposal);
    office.stage.sync(&[&ben]);
    assert_eq!(notes(&ben), ["first".into()]);

    let new_phone = with_code(&paper);
    office.revoke(&ada, &[&ben], Allow::default());
    office.stage.sync(&[&new_phone]);
    office.answer(&ada, Device::retract_proposal);
    assert_eq!(office.standing(&ben), "revoked");
    assert_eq!(notes(&new_phone), ["first".into()]);
}

#[test]
fn a_circle_outlasts_its_last_phones_revocation_although_the_paper_key_is_lost() {
    for signs_out in [false, true] {
        let (mut office, [ada, ben, cleo, _]) = office(1);
        ben.paper_key().unwrap();
        cleo.leave_circle(office.team).unwrap();
        office.stage.sync(&[&cleo, &ben, &ada]);
        let author = if signs_out { &ben } else { &ada };
        author.revoke(&[], &[ben.id()]).unwrap();
        office.standing(author);
        assert_eq!(office.standing(&ben), "Suspended");
        office.answer(&ada, Device::retract_proposal);
        office.stage.sync(&[&ben]);
        assert_eq!(notes(&ben), ["first".into()]);
    }
}

#[test]
fn a_suspended_phone_is_erased_once_its_paper_key_has_been_used_and_confirmed() {
    for admins in [1, 2] {
        let (mut office, [ada, ben, cleo, _]) = office(admins);
        let paper = ben.paper_key().unwrap().code;
        cleo.leave_circle(office.team).unwrap();
        office.stage.sync(&[&cleo, &ben, &ada]);
        ada.revoke(&[], &[ben.id()]).unwrap();
        let new_phone = with_code(&paper);
        let _ = [&ada, &new_phone, &ada].map(|it| office.standing(it));
        assert_eq!(notes(&new_phone), ["first".into()]);
        ada.confirm_user_unverified(user(&ben)).unwrap();
        office.stage.sync(&[&ada, &new_phone]);
        assert_eq!(office.standing(&ben), "revoked");
        assert_eq!(notes(&new_phone), ["first".into()]);
    }
}
