//! No circle loses its last key unless someone has asked for that.

use std::time::Duration;

use circlestore::{Allow, Device};
use circlestore_relay::Limits;

use crate::{
    backups::{Ward, take},
    recovery::with_code,
    stage::{SCHEMA, Stage, founder},
    suspension::{Office, error_of, notes, office, user},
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

fn long_silence() -> Duration {
    Limits::default().retention + Duration::from_secs(60)
}

#[test]
fn a_device_that_has_been_silent_for_a_retention_is_no_safe_copy_of_a_circle() {
    let signs_of_life: [fn(&mut Office, &Device); 3] = [
        |_, _| {},
        |office, cleo| office.stage.sync(&[cleo]),
        |office, cleo| {
            office.write(cleo, "second");
            office.stage.sync(&[cleo]);
            office.stage.restart_relay();
            (office.stage.relay).set_unix_ms(long_silence().as_millis() as u64 + 60_000);
        },
    ];
    for (admins, allow) in [(1, Allow::default()), (2, Allow::DESTROY)] {
        let standings = signs_of_life.map(|sign| {
            let (mut office, [ada, ben, cleo, _]) = office(admins);
            office.stage.relay.advance(long_silence());
            sign(&mut office, &cleo);
            office.revoke(&ada, &[&ben], allow);
            office.standing(&ben)
        });
        assert_eq!(standings, ["Suspended", "revoked", "revoked"]);
    }
}

#[test]
fn a_member_leaves_a_circle_to_a_long_silent_one_only_once_she_has_shown_herself() {
    let (mut office, [_, ben, cleo, _]) = office(1);
    office.stage.relay.advance(long_silence());
    let errors = [(); 2].map(|()| {
        let leave = ben.leave_circle(office.team).unwrap();
        office.stage.sync(&[&ben, &cleo]);
        error_of(&ben, leave)
    });
    assert_eq!(errors, [Some("WouldDestroy".into()), None]);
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
    office.stage.relay.advance(long_silence());
    let leave = ben.leave_circle(office.team).unwrap();
    office.stage.sync(&[&ben]);
    assert_eq!(error_of(&ben, leave).as_deref(), Some("WouldDestroy"));
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "Suspended");

    office.answer(&ada, Device::retract_proposal);
    let new_phone = with_code(&paper);
    office.stage.sync(&[&new_phone]);
    office.revoke(&ada, &[&ben], Allow::default());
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

/// Ben has a circle of his own, and the custodian's paper key is older than the retention.
fn office_with_a_silent_custodian() -> (Office, [Device; 3]) {
    let mut stage = Stage::with_default_settings(founder(SCHEMA));
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    ada.limit_circle_creators(false).unwrap();
    let ben = stage.hire("Ben");
    let team = stage.circle(&ben, &[]);
    let mut office = Office { stage, team };
    office.write(&ben, "first");
    office.stage.sync(&[&ben, &ada]);
    office.stage.relay.advance(long_silence());
    (office, [ada, ben, with_code(&paper)])
}

#[test]
fn a_revocation_leaves_a_circle_to_a_long_silent_custodian_only_once_she_has_shown_her_key() {
    let (mut office, [ada, ben, vault]) = office_with_a_silent_custodian();
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "Suspended");
    // A plain revocation never makes a suspension final, so that is taken back before each new try.
    office.answer(&ada, Device::retract_proposal);
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "Suspended");
    office.answer(&ada, Device::retract_proposal);
    office.stage.sync(&[&vault, &ada]);
    office.revoke(&ada, &[&ben], Allow::default());
    assert_eq!(office.standing(&ben), "revoked");
    assert_eq!(notes(&vault), ["first".into()]);
}

#[test]
fn a_circle_outlasts_its_last_members_leave_although_the_custodians_paper_key_is_lost() {
    let (mut office, [_, ben, _]) = office_with_a_silent_custodian();
    ben.leave_circle(office.team).unwrap();
    office.stage.sync(&[&ben]);
    assert_ne!(notes(&ben), [], "no device that is left has the circle");
}

#[test]
fn a_removal_leaves_a_circle_to_a_long_silent_custodian_once_she_has_shown_her_key_or_if_it_may_destroy()
 {
    for is_shown in [false, true] {
        let (mut office, [ada, ben, vault]) = office_with_a_silent_custodian();
        let removal = ada.remove_members(office.team, &[user(&ben)]).unwrap();
        office.stage.sync(&[&ada]);
        assert_eq!(error_of(&ada, removal).as_deref(), Some("WouldDestroy"));
        let allow = if is_shown {
            office.stage.sync(&[&vault]);
            Allow::default()
        } else {
            Allow::DESTROY
        };
        ben.leave_circle_with(office.team, allow).unwrap();
        office.stage.sync(&[&ben, &vault]);
        assert_eq!(notes(&ben), []);
        assert_eq!(notes(&vault), ["first".into()]);
    }
}

// Known issue L25.
#[test]
#[should_panic(expected = "no device that is left has the circle")]
fn a_circle_outlasts_a_leave_just_after_its_other_members_phone_was_lost() {
    let (mut office, [_, ben, lost_phone, _]) = office(1);
    drop(lost_phone);
    ben.leave_circle(office.team).unwrap();
    office.stage.sync(&[&ben]);
    assert_ne!(notes(&ben), [], "no device that is left has the circle");
}

#[test]
fn a_relay_remembers_who_has_synced_although_it_has_closed_the_idle_store() {
    let (mut office, [_, ben, cleo, _]) = office(1);
    office.stage.relay.advance(long_silence());
    office.stage.sync(&[&cleo]);
    office.stage.relay.advance(Duration::from_secs(3600));
    let leave = ben.leave_circle(office.team).unwrap();
    office.stage.sync(&[&ben]);
    assert_eq!(error_of(&ben, leave), None);
}
