//! A device was only behind the backup, and stays away until the log has been trimmed past its cursor. Its relay
//! cannot check what it has read, so it rewinds. That must change nothing.

use circlestore::{CircleId, Device, Invitation, Value};
use circlestore_protocol::{Audience, Intent, SnapshotTerms};

use crate::{
    backups::outcome,
    old_backups::{forget, hire_signer},
    restart_after_trimming::{position, trim_past},
    restart_gaps::{end_restart, sign_snapshot},
    restart_old_adds::{forget_removals, with_managers},
    restarts::{LEFT, NOTES, TAKE, note, restart, restore, with_code, with_team},
    script::force,
    stage::{Stage, column, run},
};

const VOIDED: &str = "SELECT content FROM circlestore_voided_rows";

fn return_after_a_trim(stage: &mut Stage, device: &Device) {
    trim_past(stage, position(device));
    stage.sync(&[device, device]);
}

#[test]
fn no_write_is_lost_doubled_or_revived_and_no_row_is_listed() {
    for (role, has_ended) in [(0, false), (1, false), (2, false), (0, true), (1, true)] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let dan = stage.hire("Dan");
        if role == 0 {
            ada.set_admin(dan.user().unwrap(), true).unwrap();
        }
        stage.sync(&[&ada, &ben]);
        ben.add_members(circle, &[dan.user().unwrap()], role == 1)
            .unwrap();
        stage.sync(&[&ben, &dan]);
        let sql = note(circle, "deleted") + &note(circle, "kept") + TAKE;
        let old = dan.execute(&sql, &[]).unwrap().write.unwrap();
        run(&dan, "INSERT INTO stock VALUES ('masks', 'Masks', 1)");
        run(&cleo, TAKE);
        stage.sync(&[&cleo, &dan, &ben]);
        let pending = dan.execute(TAKE, &[]).unwrap().write.unwrap();
        run(&ben, "DELETE FROM note WHERE body = 'deleted'");
        run(&ben, "DELETE FROM stock WHERE id = 'masks'");
        run(&ben, &(note(circle, "new") + TAKE));
        stage.sync(&[&ben, &ada]);
        restart(&mut stage);
        if has_ended {
            end_restart(&mut stage);
        }
        return_after_a_trim(&mut stage, &dan);
        if !has_ended {
            end_restart(&mut stage);
        }
        stage.sync(&[&dan, &ben]);
        for device in [&dan, &ben] {
            assert_eq!(column(device, "SELECT count FROM stock"), [Value::from(6)]);
            assert_eq!(column(device, NOTES), ["kept", "new"].map(Value::from));
            assert_eq!(column(device, VOIDED), []);
        }
        assert_eq!([old, pending].map(|it| outcome(&dan, it)), ["applied"; 2]);
    }
}

#[test]
fn no_row_is_listed_because_the_roster_has_forgotten_an_author() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let (mut signer, dan) = (hire_signer(&mut stage), stage.hire("Dan"));
    run(&dan, TAKE);
    stage.sync(&[&dan, &cleo]);
    ada.revoke(&[], &[dan.id()]).unwrap();
    run(&ben, TAKE);
    stage.sync(&[&ben, &ada]);
    let invite = signer.rosters(&stage).store().sponsor_of(dan.id()).unwrap();
    forget(&mut stage, &mut signer, vec![invite, dan.id()]);
    restart(&mut stage);
    return_after_a_trim(&mut stage, &cleo);
    end_restart(&mut stage);
    stage.sync(&[&cleo]);
    assert_eq!(column(&cleo, LEFT), [Value::from(8)]);
    assert_eq!(column(&cleo, VOIDED), [], "rows are listed");
}

#[test]
fn a_forgotten_authors_row_is_listed_if_it_was_lost() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let (mut signer, dan) = (hire_signer(&mut stage), stage.hire("Dan"));
    run(&dan, TAKE);
    stage.sync(&[&dan, &cleo]);
    let backup = stage.engine.backup();
    run(&dan, "INSERT INTO stock VALUES ('masks', 'Masks', 1)");
    stage.sync(&[&dan, &cleo]);
    restore(&mut stage, &backup);
    ada.revoke(&[], &[dan.id()]).unwrap();
    stage.sync(&[&ada]);
    let invite = signer.rosters(&stage).store().sponsor_of(dan.id()).unwrap();
    forget(&mut stage, &mut signer, vec![invite, dan.id()]);
    restart(&mut stage);
    return_after_a_trim(&mut stage, &cleo);
    end_restart(&mut stage);
    stage.sync(&[&cleo]);
    let masks = format!("{VOIDED} WHERE content LIKE '%masks%'");
    assert_eq!(column(&cleo, &masks).len(), 1);
}

fn assert_stays_in(stage: &mut Stage, manager: &Device, member: &Device, circle: CircleId) {
    run(manager, &note(circle, "welcome"));
    stage.sync(&[manager, member]);
    assert_eq!(column(member, NOTES), ["welcome".into()], "she is out");
}

#[derive(Clone, Copy, PartialEq)]
enum Added {
    BeforeTheRestart,
    AfterIt,
    AfterItBehindASnapshot,
}

/// Ben reads the removal of Cleo, or of Eve, who is the last to have come in. Another manager adds her again, and
/// a snapshot forgets the removal.
fn add_again_and_forget(added: Added, is_the_last: bool) {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let (mut signer, dan) = (hire_signer(&mut stage), stage.hire("Dan"));
    let eve = stage.hire("Eve");
    stage.sync(&[&ben]);
    let managers = [&signer.device, &dan].map(|it| it.user().unwrap());
    ben.add_members(circle, &managers, true).unwrap();
    ben.add_members(circle, &[eve.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ben]);
    let member = if is_the_last { eve } else { cleo };
    let users = [member.user().unwrap()];
    ben.remove_members(circle, &users).unwrap();
    run(&ben, TAKE);
    stage.sync(&[&ben, &dan, &ada]);
    if added != Added::BeforeTheRestart {
        restart(&mut stage);
        end_restart(&mut stage);
    }
    dan.add_members(circle, &users, false).unwrap();
    stage.sync(&[&dan, &ada]);
    // A relay sends a circle's snapshot with the store's.
    if added != Added::AfterIt {
        sign_snapshot(&mut stage, &mut signer, Audience::Store);
        stage.sync(&[&ada]);
    }
    let audience = circle.into();
    let terms = SnapshotTerms {
        horizon: signer.rosters(&stage).chain(audience).unwrap().last(),
        forgets: Vec::new(),
    };
    let snapshot = signer.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    stage.sync(&[&ada]);
    if added == Added::BeforeTheRestart {
        restart(&mut stage);
    }
    return_after_a_trim(&mut stage, &ben);
    assert_stays_in(&mut stage, &ben, &member, circle);
}

// Known issue rewind-5.
#[test]
#[should_panic(expected = "she is out")]
fn a_member_who_was_added_again_before_the_restart_stays_in() {
    add_again_and_forget(Added::BeforeTheRestart, true);
}

// Known issue rewind-5.
#[test]
#[should_panic(expected = "she is out")]
fn so_does_one_who_was_added_again_after_it() {
    add_again_and_forget(Added::AfterIt, true);
}

// Known issue rewind-5.
#[test]
#[should_panic(expected = "she is out")]
fn so_does_she_behind_a_snapshot_if_both_logs_have_a_later_add_than_her_first() {
    add_again_and_forget(Added::AfterItBehindASnapshot, false);
}

// Known issue rewind-5.
#[test]
#[should_panic(expected = "she is out")]
fn so_does_she_if_they_have_none() {
    add_again_and_forget(Added::AfterItBehindASnapshot, true);
}

#[test]
fn she_stays_in_if_the_device_had_read_a_write_to_the_circle_after_her_removal() {
    let (mut stage, mut signer, [ben, cleo, dan, ..], circle) = with_managers();
    let (ada, users) = (stage.ada.clone(), [cleo.user().unwrap()]);
    ben.remove_members(circle, &users).unwrap();
    run(&ben, &note(circle, "deleted"));
    run(&ben, "DELETE FROM note");
    run(&ben, TAKE);
    stage.sync(&[&ben, &dan, &ada]);
    sign_snapshot(&mut stage, &mut signer, Audience::Store);
    stage.sync(&[&ada]);
    forget_removals(&mut stage, &mut signer, circle);
    stage.sync(&[&dan]);
    dan.add_members(circle, &users, false).unwrap();
    stage.sync(&[&dan, &ada]);
    restart(&mut stage);
    return_after_a_trim(&mut stage, &ben);
    assert_stays_in(&mut stage, &ben, &cleo, circle);
}

#[test]
fn a_member_who_has_shown_her_pass_meanwhile_stays_in() {
    let (mut stage, [ada, ben, _], circle) = with_team();
    let code = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada, &ben]);
    let user = ben.find_user("Eve").unwrap();
    ben.add_members(circle, &[user], false).unwrap();
    run(&ben, TAKE);
    stage.sync(&[&ben]);
    let (eve, pass) = (with_code(&code), ben.pass_for(user));
    stage.sync(&[&eve]);
    eve.enter_with(&pass).unwrap();
    stage.sync(&[&eve, &ada]);
    restart(&mut stage);
    return_after_a_trim(&mut stage, &ben);
    assert_stays_in(&mut stage, &ben, &eve, circle);
}
