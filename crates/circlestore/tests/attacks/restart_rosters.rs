//! Devices that return to a restored log before its lost changes of members have.

use circlestore::{Device, Invitation, Value};
use circlestore_protocol::{Body, FirstSigned, Intent, Role};

use crate::{
    backups::{Ward, take},
    mallory::Mallory,
    restarts::{NOTES, failure, note, restart, with_team},
    restore_gate::restore_by_command,
    stage::{Stage, column, run},
};

#[test]
fn a_write_from_after_a_lost_removal_and_a_lost_add_applies() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    ada.invite("Dan", false, Invitation::WEEK).unwrap();
    stage.sync(&[&ada]);
    let user = [cleo.user().unwrap()];
    ben.remove_members(circle, &user).unwrap();
    stage.sync(&[&ben]);
    ben.add_members(circle, &user, false).unwrap();
    stage.sync(&[&ben, &cleo]);
    run(&cleo, &note(circle, "dose"));

    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ada), "RelayRolledBack");
    restart(&mut stage);
    for device in [&cleo, &ben, &cleo, &ben] {
        let _ = stage.sync_with(device, |_, _| {});
    }
    let rejected = "SELECT error FROM circlestore_outbox WHERE state = 'rejected'";
    let complaint = "it was rejected for a removal from before it was made";
    assert_eq!(column(&cleo, rejected), [], "{complaint}");
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn a_lost_add_comes_back_although_a_copy_of_its_users_device_has_returned_first() {
    let (mut ward, ben) = Ward::new(false);
    let (ada, cleo) = (ward.stage.ada.clone(), ward.stage.hire("Cleo"));
    let circle = ward.stage.circle(&cleo, &[]);
    ward.stage.sync(&[&ada, &ben]);
    let backup = ward.stage.engine.backup();
    ada.invite("Dan", false, Invitation::WEEK).unwrap();
    ward.stage.sync(&[&ada]);
    cleo.add_members(circle, &[ben.user().unwrap()], false)
        .unwrap();
    ward.stage.sync(&[&cleo, &ben]);
    let copy = ward.copy("ben", "copy");
    take(&ben, 1);
    take(&copy, 2);
    ward.stage.sync(&[&ben, &copy, &ben, &cleo]);
    let members = "SELECT name FROM circlestore_members WHERE audience != 'store' ORDER BY name";
    assert_eq!(column(&cleo, members), ["Ben".into(), "Cleo".into()]);

    restore_by_command(&mut ward.stage, &backup);
    assert_eq!(failure(&mut ward.stage, &ada), "RelayRolledBack");
    restart(&mut ward.stage);
    for device in [&copy, &cleo, &ben, &copy, &ada, &cleo] {
        let _ = ward.stage.sync_with(device, |_, _| {});
    }
    let both = ["Ben".into(), "Cleo".into()];
    assert_eq!(column(&cleo, members), both, "the add has not come back");
}

/// The lost part has Dan's add, who has a phone and a laptop. Before it is back, `meanwhile` changes his devices and
/// returns one. Returns the notes that this one has in the end.
fn add_after(meanwhile: impl Fn(&mut Stage, [Device; 2]) -> Device) -> Vec<Value> {
    let (mut stage, [_, ben, _], circle) = with_team();
    let dan = stage.hire("Dan");
    let laptop = stage.link(&dan);
    stage.sync(&[&laptop, &dan]);
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben]);

    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    let device = meanwhile(&mut stage, [dan, laptop]);
    stage.sync(&[&device, &ben, &device]);
    column(&device, NOTES)
}

#[test]
fn a_lost_add_comes_back_although_its_user_has_linked_a_device_since_the_restart() {
    let notes = add_after(|stage, [phone, _]| {
        let tablet = stage.link(&phone);
        stage.sync(&[&tablet]);
        stage.link(&tablet)
    });
    assert_eq!(notes, ["dose".into()], "the add has not come back");
}

#[test]
fn a_lost_add_comes_back_to_the_device_that_has_linked_another_since_the_restart() {
    let notes = add_after(|stage, [phone, _]| {
        let tablet = stage.link(&phone);
        stage.sync(&[&tablet]);
        phone
    });
    assert_eq!(notes, ["dose".into()], "the add has not come back");
}

#[test]
fn a_lost_add_comes_back_although_its_user_has_revoked_a_device_since_the_restart() {
    let notes = add_after(|_, [phone, laptop]| {
        phone.revoke(&[], &[laptop.id()]).unwrap();
        phone
    });
    assert_eq!(notes, ["dose".into()], "the add has not come back");
}

#[test]
fn a_lost_add_comes_back_although_a_link_that_it_names_has_expired() {
    let (mut stage, [_, ben, _], circle) = with_team();
    let [dan, eve] = ["Dan", "Eve"].map(|name| stage.hire(name));
    let hour = std::time::Duration::from_secs(3600);
    dan.link(hour).unwrap();
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&dan, &ben]);
    let backup = stage.engine.backup();
    let users = [&dan, &eve].map(|it| it.user().unwrap());
    ben.add_members(circle, &users, false).unwrap();
    stage.sync(&[&ben]);

    restore_by_command(&mut stage, &backup);
    stage.relay.advance(2 * hour);
    restart(&mut stage);
    stage.sync(&[&dan]);
    assert_eq!(column(&dan, "SELECT id FROM circlestore_codes"), []);
    stage.sync(&[&ben, &dan, &eve]);
    for device in [&dan, &eve] {
        let notes = column(device, NOTES);
        assert_eq!(notes, ["dose".into()], "the add has not come back");
    }
}

#[test]
fn a_lost_add_comes_back_although_its_user_has_replaced_her_laptop_since_the_restart() {
    let notes = add_after(|stage, [phone, laptop]| {
        phone.revoke(&[], &[laptop.id()]).unwrap();
        stage.link(&phone)
    });
    assert_eq!(notes, ["dose".into()], "the add has not come back");
}

#[test]
fn a_lost_add_does_not_let_in_whoever_has_used_a_replacement_code_for_its_user() {
    let notes = add_after(|stage, [phone, _]| {
        let ada = stage.ada.clone();
        let made = ada.invite_replacement(phone.user().unwrap(), Invitation::WEEK);
        stage.sync(&[&ada]);
        crate::restarts::with_code(&made.unwrap().code)
    });
    assert_eq!(notes, []);
}

#[test]
fn a_manager_whose_removal_is_lost_does_not_pass_a_stranger_off_under_anothers_add() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let (dan, mut mallory) = (stage.hire("Dan"), Mallory::hired(&mut stage));
    let (dan, manager) = (dan.user().unwrap(), [mallory.device.user().unwrap()]);
    stage.sync(&[&ben]);
    ben.add_members(circle, &manager, true).unwrap();
    stage.sync(&[&ben, &ada]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &[dan], false).unwrap();
    stage.sync(&[&ben]);
    let log = stage.engine.full_records(ada.store());
    let add = log.last().unwrap().record.entry.clone();
    ben.remove_members(circle, &manager).unwrap();
    stage.sync(&[&ben]);

    // The admin helps her with a code in Dan's name.
    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    let code = ada.invite_replacement(dan, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada]);
    let stranger = crate::restarts::with_code(&code);
    stage.sync(&[&stranger]);
    let her_own = Intent::Add {
        circle,
        users: vec![dan],
        role: Role::Member,
        decided_at: mallory.rosters(&stage).chain(circle.into()).unwrap().last(),
        invited: Vec::new(),
    };
    let mut submission = mallory.change(&stage, &her_own);
    if let Body::Roster(roster) = &mut submission.entry.body {
        roster.returned = Some(FirstSigned::of(&add).unwrap().into());
    }
    mallory.submit(&mut stage, submission).unwrap();

    run(&ben, &note(circle, "after her removal"));
    stage.sync(&[&ben, &stranger]);
    assert_eq!(column(&stranger, NOTES), [], "the stranger reads it");
}

#[test]
fn nor_does_he_give_that_add_back_unchanged_and_then_confirm_a_strangers_keys() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let [dan, gus] = ["Dan", "Gus"].map(|it| stage.hire(it));
    let (dan, manager) = (dan.user().unwrap(), [gus.user().unwrap()]);
    stage.sync(&[&ben]);
    ben.add_members(circle, &manager, true).unwrap();
    stage.sync(&[&ben, &ada]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &[dan], false).unwrap();
    stage.sync(&[&ben, &gus]);
    ben.remove_members(circle, &manager).unwrap();
    stage.sync(&[&ben]);

    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    let code = ada.invite_replacement(dan, Invitation::WEEK).unwrap().code;
    let stranger = crate::restarts::with_code(&code);
    stage.sync(&[&gus, &ada, &stranger, &gus]);
    gus.confirm_user(dan, None).unwrap();
    run(&ben, &note(circle, "after his removal"));
    stage.sync(&[&gus, &ben, &stranger]);
    assert_eq!(column(&stranger, NOTES), [], "the stranger reads it");
}

// Known issue check-8.
#[test]
#[should_panic(expected = "the add has not come back")]
fn a_lost_add_comes_back_although_its_user_has_revoked_a_device_before_the_restart() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let dan = stage.hire("Dan");
    let laptop = stage.link(&dan);
    run(&ben, &note(circle, "dose"));
    stage.sync(&[&laptop, &dan, &ben]);
    let backup = stage.engine.backup();
    ben.add_members(circle, &[dan.user().unwrap()], false)
        .unwrap();
    // The admin passes over the add, and gives this back. Nothing earlier of Ben's can follow it.
    ben.close_circle(circle).unwrap();
    stage.sync(&[&ben, &ada]);

    restore_by_command(&mut stage, &backup);
    dan.revoke(&[], &[laptop.id()]).unwrap();
    stage.sync(&[&dan]);
    restart(&mut stage);
    stage.sync(&[&ben, &dan]);
    let notes = column(&dan, NOTES);
    assert_eq!(notes, ["dose".into()], "the add has not come back");
}

#[test]
fn a_write_from_after_a_lost_entry_by_a_pass_applies() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let code = ada.invite("Dan", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada, &ben]);
    let user = ben.find_user("Dan").unwrap();
    ben.add_members(circle, &[user], false).unwrap();
    stage.sync(&[&ben]);
    let dan = crate::restarts::with_code(&code);
    stage.sync(&[&dan, &ada]);
    let backup = stage.engine.backup();
    ada.invite("Eve", false, Invitation::WEEK).unwrap();
    stage.sync(&[&ada]);
    dan.enter_with(&ben.pass_for(user)).unwrap();
    stage.sync(&[&dan, &ben]);
    run(&dan, &note(circle, "dose"));

    restore_by_command(&mut stage, &backup);
    assert_eq!(failure(&mut stage, &ada), "RelayRolledBack");
    restart(&mut stage);
    for device in [&dan, &ben, &dan, &ben] {
        let _ = stage.sync_with(device, |_, _| {});
    }
    let rejected = "SELECT error FROM circlestore_outbox WHERE state = 'rejected'";
    let complaint = "it was rejected although nobody has removed its author";
    assert_eq!(column(&dan, rejected), [], "{complaint}");
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

#[test]
fn a_write_from_after_a_lost_closing_and_a_lost_reopening_applies() {
    let (mut stage, [_, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    ben.close_circle(circle).unwrap();
    stage.sync(&[&ben]);
    ben.reopen_circle(circle).unwrap();
    stage.sync(&[&ben, &cleo]);
    run(&cleo, &note(circle, "dose"));

    restore_by_command(&mut stage, &backup);
    restart(&mut stage);
    stage.sync(&[&cleo, &ben]);
    assert_eq!(column(&ben, NOTES), [Value::from("dose")]);
}

/// Cleo's first sync after the first restart is cut off after any number of steps.
#[test]
fn a_write_from_after_a_lost_closing_and_reopening_applies_after_a_second_restore() {
    for steps in 1..20 {
        let (mut stage, [_, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        ben.close_circle(circle).unwrap();
        stage.sync(&[&ben]);
        ben.reopen_circle(circle).unwrap();
        stage.sync(&[&ben, &cleo]);
        run(&cleo, &note(circle, "dose"));

        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
        stage.crash_after(&cleo, steps, |_, _| {});
        restore_by_command(&mut stage, &backup);
        restart(&mut stage);
        stage.sync(&[&cleo, &ben]);
        assert_eq!(column(&ben, NOTES), ["dose".into()], "after {steps} steps");
    }
}

#[test]
fn a_purge_that_waits_for_a_lost_add_is_made_once_that_cannot_let_its_user_in() {
    for does_the_manager_return in [false, true] {
        let (mut ward, ben) = Ward::new(false);
        let (ada, cleo) = (ward.stage.ada.clone(), ward.stage.hire("Cleo"));
        let (circle, user) = (ward.stage.circle(&cleo, &[&ben]), [ben.user().unwrap()]);
        ward.stage.sync(&[&ada, &ben]);
        let backup = ward.stage.engine.backup();
        cleo.remove_members(circle, &user).unwrap();
        ward.stage.sync(&[&cleo]);
        cleo.add_members(circle, &user, false).unwrap();
        run(
            &cleo,
            &format!("INSERT INTO stock VALUES ('{circle}', 'pills', 1)"),
        );
        ward.stage.sync(&[&cleo, &ben]);
        cleo.remove_members(circle, &user).unwrap();
        ward.stage.sync(&[&cleo]);
        let kept = |ward: &Ward| {
            let mut count = 0;
            ward.open("ben", |connection| {
                for table in [
                    "kept_circle_writes",
                    "kept_store_writes",
                    "owed_writes",
                    "former_keys",
                    "former_rows",
                    "keys",
                ] {
                    let sql = format!(
                        "SELECT count(*) FROM circlestore__{table} WHERE audience = '{circle}'"
                    );
                    count += connection
                        .query_row(&sql, [], |row| row.get::<_, i64>(0))
                        .unwrap();
                }
            });
            count
        };

        restore_by_command(&mut ward.stage, &backup);
        restart(&mut ward.stage);
        ward.stage.crash_after(&ben, 200, |_, _| {});
        assert!(kept(&ward) > 0);
        if does_the_manager_return {
            ward.stage.sync(&[&cleo]);
        } else {
            ada.end_restart().unwrap();
            ward.stage.sync(&[&ada]);
        }
        ward.stage.crash_after(&ben, 200, |_, _| {});
        assert_eq!(
            kept(&ward),
            0,
            "the manager returns: {does_the_manager_return}"
        );
    }
}
