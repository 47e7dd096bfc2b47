//! What a thief can do with a phone before it is revoked, and what its revocation tells of that.

use circlestore::{Allow, Device, Invitation, Value};

use crate::{
    recovery::with_code,
    stage::column,
    suspension::{Office, notes, office, user},
};

fn guest_of(office: &mut Office, host: &Device, admin: bool) -> Device {
    let guest = with_code(&host.invite("Guest", admin, Invitation::WEEK).unwrap().code);
    office.stage.sync(&[host, &guest, host]);
    guest
}

#[test]
fn a_revocation_names_what_its_device_has_granted_even_through_one_that_has_signed_out() {
    let (mut office, [ada, ben, cleo, dan]) = office(1);
    let circle = office.stage.circle(&ada, &[&dan]);
    let phone = office.stage.link(&ada);
    office.stage.sync(&[&phone]);
    let thiefs = office.stage.link(&phone);
    office.stage.sync(&[&thiefs]);
    let guest = guest_of(&mut office, &thiefs, false);
    (thiefs.add_members(circle, &[user(&ben), user(&cleo)], true)).unwrap();
    thiefs.trust_keeper(user(&cleo), true).unwrap();
    office.stage.sync(&[&thiefs]);
    thiefs.revoke(&[], &[thiefs.id()]).unwrap();
    assert_eq!(office.standing(&thiefs), "revoked");
    phone.set_admin(user(&dan), true).unwrap();
    office.stage.sync(&[&phone, &ada]);
    ada.remove_members(circle, &[user(&cleo)]).unwrap();

    let item = ada.revoke(&[], &[phone.id()]).unwrap();
    office.stage.sync(&[&ada]);
    assert_eq!(ada.users_invited_by_revoked(item).unwrap(), [user(&guest)]);
    let granted = "SELECT concat_ws(' ', value ->> 'user', value ->> 'right', value ->> 'audience')
                   FROM circlestore_outbox, json_each(content, '$.granted') WHERE kind = 'revoke'";
    let expected = [
        format!("{} admin store", user(&dan)),
        format!("{} manager {circle}", user(&ben)),
        format!("{} keeper store", user(&cleo)),
    ];
    assert_eq!(column(&ada, granted), expected.map(Value::from));
}

#[test]
fn the_revocation_of_a_guest_names_her_own_guests() {
    let (mut office, [ada, ..]) = office(1);
    ada.require_consent(None).unwrap();
    let guest = guest_of(&mut office, &ada, true);
    let second = guest_of(&mut office, &guest, false);
    let item = office.revoke(&ada, &[&guest], Allow::default());
    assert_eq!(ada.users_invited_by_revoked(item).unwrap(), [user(&second)]);
}

#[test]
fn an_only_admins_paper_key_outranks_the_admins_whom_her_stolen_phone_appoints() {
    let (mut office, [phone, ..]) = office(1);
    let paper = phone.paper_key().unwrap().code;
    let thief = guest_of(&mut office, &phone, true);
    phone.set_admin(user(&phone), false).unwrap();
    let laptop = with_code(&paper);
    office.stage.sync(&[&phone, &laptop]);
    laptop.revoke(&[], &[phone.id(), thief.id()]).unwrap();
    office.stage.sync(&[&laptop]);
    assert_ne!(office.standing(&thief), "in", "the thief keeps the store");
}

#[test]
fn a_users_own_circle_outlasts_her_stolen_phones_leave() {
    for is_admin in [false, true] {
        let (mut office, [ada, phone, cleo, _]) = office(1);
        ada.set_admin(user(&phone), is_admin).unwrap();
        let paper = phone.paper_key().unwrap().code;
        cleo.leave_circle(office.team).unwrap();
        office.stage.sync(&[&ada, &cleo, &phone]);
        // A second removal must not hide who made the first.
        for _ in 0..2 {
            (phone.leave_circle_with(office.team, Allow::DESTROY)).unwrap();
            office.stage.sync(&[&phone]);
        }
        let laptop = with_code(&paper);
        office.stage.sync(&[&laptop]);
        laptop.revoke(&[], &[phone.id()]).unwrap();
        office.answer(&laptop, Device::retract_proposal);
        assert_eq!(notes(&laptop), ["first".into()]);
        assert_eq!(office.standing(&phone), "revoked");
    }
}

// Known issue K55.
#[test]
#[should_panic(expected = "the thief stays in control")]
fn of_two_admins_the_one_whom_a_thief_has_suspended_can_still_shut_him_out() {
    let (mut office, [ada, _, _, stolen]) = office(2);
    stolen.revoke(&[], &[ada.id()]).unwrap();
    ada.revoke(&[], &[stolen.id()]).unwrap();
    let [.., last] = [&stolen, &ada, &stolen].map(|it| office.standing(it));
    assert_ne!(last, "in", "the thief stays in control");
}

// Known issue L24.
#[test]
#[should_panic(expected = "nothing that needs consent can be done")]
fn of_two_admins_one_who_has_lost_everything_can_be_stood_down() {
    let (mut office, [ada, _, _, lost]) = office(2);
    ada.revoke(&[], &[lost.id()]).unwrap();
    ada.set_admin(user(&lost), false).unwrap();
    office.stage.sync(&[&ada]);
    let admins = column(&ada, "SELECT name FROM circlestore_users WHERE admin");
    assert_eq!(admins.len(), 1, "nothing that needs consent can be done");
}
