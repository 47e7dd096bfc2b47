//! An admin's senior paper key outranks every phone, so that one stolen phone cannot take a store.

use circlestore::{Allow, Device, Invitation, Position, Value};
use circlestore_protocol::Intent;

use crate::{
    mallory::Mallory,
    recovery::with_code,
    shown_keys::let_a_retention_pass,
    stage::column,
    suspension::{Office, error_of, office, user},
};

fn admins(device: &Device) -> Vec<Value> {
    column(
        device,
        "SELECT name FROM circlestore_users WHERE admin ORDER BY name",
    )
}

fn puppet_of(office: &mut Office, phone: &Device) -> Device {
    let code = phone.invite("Thief", true, Invitation::WEEK).unwrap().code;
    let puppet = with_code(&code);
    office.stage.sync(&[phone, &puppet, phone]);
    puppet
}

#[test]
fn an_only_admins_paper_key_takes_the_store_back_whatever_her_stolen_phone_has_done() {
    for consent in [None, Some(0), Some(u32::MAX)] {
        let (mut office, [phone, ben, ..]) = office(1);
        let paper = phone.paper_key().unwrap().code;
        phone.require_consent(None).unwrap();
        let thiefs_paper = phone.paper_key().unwrap().code;
        let [first, second] = [(); 2].map(|()| puppet_of(&mut office, &phone));
        let thiefs_laptop = with_code(&thiefs_paper);
        phone.require_consent(consent).unwrap();
        office.stage.sync(&[&phone, &thiefs_laptop]);
        for thief in [&phone, &thiefs_laptop, &first, &second] {
            office.standing(thief);
            let _ = thief.revoke_with(&[], &[paper.id()], &[], Allow::DESTROY);
            let _ = thief.set_admin(user(&phone), false);
            let _ = thief.invite_replacement_with(user(&phone), Invitation::WEEK, Allow::DESTROY);
            office.standing(thief);
        }

        let laptop = with_code(&paper);
        office.stage.sync(&[&laptop]);
        for thief in [&phone, &first] {
            office.standing(thief);
            let _ = thief.revoke_with(&[], &[laptop.id()], &[], Allow::DESTROY);
            office.standing(thief);
        }
        office.stage.sync(&[&laptop]);
        let puppets = [&first, &second].map(user);
        laptop.revoke(&puppets, &[phone.id()]).unwrap();
        office.stage.sync(&[&laptop, &ben]);
        let standings = [&phone, &thiefs_laptop, &first, &second].map(|it| office.standing(it));
        assert_eq!(standings, ["revoked"; 4], "{consent:?}");
        assert_eq!(admins(&ben), admins(&laptop));
        assert_eq!(admins(&ben).len(), 1);
    }
}

#[test]
fn a_thiefs_admin_cannot_put_a_senior_paper_key_on_hold() {
    let (mut office, [phone, ..]) = office(1);
    let paper = phone.paper_key().unwrap().code;
    phone.require_consent(None).unwrap();
    let puppet = puppet_of(&mut office, &phone);
    puppet.revoke(&[], &[phone.id()]).unwrap();
    let laptop = with_code(&paper);
    office.stage.sync(&[&puppet, &laptop]);
    office.revoke(&laptop, &[&puppet], Allow::default());
    assert_eq!(office.standing(&puppet), "revoked");
}

#[test]
fn of_two_admins_a_paper_key_that_is_a_retention_old_answers_a_thief() {
    for is_old in [false, true] {
        let (mut office, [ada, ben, _, stolen]) = office(2);
        let paper = ada.paper_key().unwrap().code;
        office.stage.sync(&[&ada, &stolen]);
        if is_old {
            let_a_retention_pass(&mut office);
            // Any device logs how old it is.
            office.stage.sync(&[&ben]);
        }
        stolen.revoke(&[], &[ada.id(), paper.id()]).unwrap();
        stolen.require_consent(Some(0)).unwrap();
        office.stage.sync(&[&stolen]);
        let laptop = with_code(&paper);
        if !is_old {
            assert_eq!(office.standing(&laptop), "InviteEnded");
            continue;
        }
        office.stage.sync(&[&laptop]);
        laptop.revoke(&[], &[stolen.id()]).unwrap();
        office.stage.sync(&[&laptop]);
        assert_eq!(office.standing(&stolen), "Suspended");
    }
}

#[test]
fn a_senior_paper_key_needs_consent_against_an_admin_whom_two_have_appointed() {
    let (mut office, [ada, _, cleo, dan]) = office(2);
    let paper = ada.paper_key().unwrap().code;
    office.stage.sync(&[&ada, &dan]);
    let_a_retention_pass(&mut office);
    office.stage.sync(&[&dan, &ada]);
    for admin in [&ada, &dan] {
        admin.set_admin(user(&cleo), true).unwrap();
        office.stage.sync(&[admin, &ada, &dan]);
    }
    assert_eq!(admins(&dan).len(), 3);

    let laptop = with_code(&paper);
    office.stage.sync(&[&laptop]);
    let item = laptop.set_admin(user(&cleo), false).unwrap();
    office.stage.sync(&[&laptop, &laptop, &dan]);
    assert_eq!(error_of(&laptop, item).as_deref(), Some("NeedsConsent"));
    assert_eq!(admins(&dan).len(), 3);
}

#[test]
fn a_phones_notice_ends_a_senior_paper_key_a_retention_later() {
    let (mut office, [ada, ..]) = office(1);
    let paper = ada.paper_key().unwrap().code;
    let item = ada.revoke(&[], &[paper.id()]).unwrap();
    office.stage.sync(&[&ada, &ada]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("NeedsConsent"));
    let keys = "SELECT id FROM circlestore_codes WHERE kind = 'paper'";
    assert_eq!(column(&ada, keys).len(), 1);
    let_a_retention_pass(&mut office);
    office.stage.sync(&[&ada]);
    assert_eq!(column(&ada, keys), []);
    assert_eq!(column(&ada, "SELECT id FROM circlestore_proposals"), []);
    assert_eq!(office.standing(&with_code(&paper)), "InviteEnded");
}

#[test]
fn using_a_paper_key_ends_the_notice_about_it() {
    let (mut office, [phone, ..]) = office(1);
    let paper = phone.paper_key().unwrap().code;
    phone.revoke(&[], &[paper.id()]).unwrap();
    let laptop = with_code(&paper);
    office.stage.sync(&[&phone, &laptop]);
    let_a_retention_pass(&mut office);
    office.stage.sync(&[&phone, &phone]);
    assert_eq!(office.standing(&laptop), "in");
    assert_eq!(column(&phone, "SELECT id FROM circlestore_proposals"), []);
}

#[test]
fn a_handover_is_final_after_a_retention_or_once_the_founder_has_used_her_key() {
    for uses_it in [false, true] {
        let (mut office, [ada, _, _, dan]) = office(1);
        let paper = ada.paper_key().unwrap().code;
        ada.set_admin(user(&dan), true).unwrap();
        ada.set_admin(user(&ada), false).unwrap();
        office.stage.sync(&[&ada, &dan]);
        assert_eq!(admins(&dan).len(), 2);
        if uses_it {
            let laptop = with_code(&paper);
            office.stage.sync(&[&laptop]);
            laptop.set_admin(user(&ada), false).unwrap();
            office.stage.sync(&[&laptop]);
        } else {
            let_a_retention_pass(&mut office);
        }
        office.stage.sync(&[&ada, &dan]);
        assert_eq!(admins(&dan), ["Dan".into()]);
    }
}

#[test]
fn two_admins_end_a_senior_paper_key_at_once_if_each_has_been_one_for_a_retention() {
    for are_established in [false, true] {
        let (mut office, [ada, _, _, dan]) = office(1);
        let paper = ada.paper_key().unwrap().code;
        ada.set_admin(user(&dan), true).unwrap();
        office.stage.sync(&[&ada, &dan]);
        if are_established {
            let_a_retention_pass(&mut office);
        }
        ada.revoke(&[], &[paper.id()]).unwrap();
        office.stage.sync(&[&ada]);
        office.answer(&dan, Device::consent_to);
        let expected = if are_established { "InviteEnded" } else { "in" };
        assert_eq!(office.standing(&with_code(&paper)), expected);
    }
}

#[test]
fn a_used_keys_rank_passes_to_the_next_key_so_that_its_device_can_be_stolen_too() {
    let (mut office, [phone, ..]) = office(1);
    let laptop = with_code(&phone.paper_key().unwrap().code);
    office.stage.sync(&[&phone, &laptop]);
    let paper = laptop.paper_key().unwrap().code;
    laptop.revoke(&[], &[paper.id()]).unwrap();
    let rescuer = with_code(&paper);
    office.stage.sync(&[&laptop, &rescuer]);
    rescuer.revoke(&[], &[laptop.id()]).unwrap();
    office.stage.sync(&[&rescuer]);
    assert_eq!(office.standing(&laptop), "revoked");
}

#[test]
fn a_relay_logs_no_age_before_its_time() {
    let (mut office, [ada, ..]) = office(1);
    ada.paper_key().unwrap();
    let mut mallory = Mallory::hired(&mut office.stage);
    let head = office.stage.engine.full_records(ada.store()).len() as u64;
    let early = mallory.change(&office.stage, &Intent::Age(Position(head)));
    assert!(mallory.submit(&mut office.stage, early).is_err());
}

#[test]
fn her_other_device_ends_a_paper_key_that_a_thief_has_just_printed() {
    let (mut office, [phone, ..]) = office(1);
    let laptop = office.stage.link(&phone);
    office.stage.sync(&[&laptop, &phone]);
    let thiefs_paper = phone.paper_key().unwrap().code;
    office.stage.sync(&[&phone, &laptop]);
    laptop.revoke(&[], &[phone.id()]).unwrap();
    office.stage.sync(&[&laptop]);
    assert_eq!(office.standing(&with_code(&thiefs_paper)), "InviteEnded");
}
