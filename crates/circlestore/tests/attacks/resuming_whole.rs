//! A recovery gives up nothing unasked, and leaves every device able to work.

use circlestore::{Allow, Audience, ItemState};

use crate::{
    restores::with_team,
    resuming::{
        NOTES, VOIDED, WAITING, note, outcome, restore, resume, settle, stock, texts, try_sync,
        write,
    },
    stage::run,
};

#[test]
fn a_plain_restart_waits_rather_than_give_up_what_a_member_has_read() {
    for gives_up in [false, true] {
        let (mut stage, [ada, ben, cleo], circle) = with_team();
        let backup = stage.engine.backup();
        run(&cleo, &(stock("masks") + &note(circle, "dose")));
        stage.sync(&[&cleo, &ben]);
        restore(&mut stage, &backup);
        let restart = ada.restart_store().unwrap();
        try_sync(&mut stage, &[&ben, &ada]);
        assert_eq!(outcome(&ada, restart).0, ItemState::Pending);
        assert_eq!(texts(&ada, WAITING), ["admin", "choice", "furthest"]);

        if gives_up {
            ada.restart_store_with(Allow::DESTROY).unwrap();
        }
        ada.end_restart().unwrap();
        settle(&mut stage, &[&ada, &ben]);
        assert_eq!(outcome(&ada, restart).0, ItemState::Applied);
        let counts = [NOTES, VOIDED].map(|it| texts(&ben, it).len());
        assert_eq!(counts, if gives_up { [0, 2] } else { [1, 0] });
    }
}

#[test]
fn a_write_that_waits_for_its_circle_to_resume_counts_as_pending() {
    let (mut stage, [ada, ben, cleo], circle) = with_team();
    let backup = stage.engine.backup();
    let dose = write(&cleo, &note(circle, "dose"));
    run(&ben, &note(circle, "pulse"));
    stage.sync(&[&ben, &cleo]);
    resume(&mut stage, &backup, &[&cleo]);
    try_sync(&mut stage, &[&cleo]);
    assert_eq!(outcome(&cleo, dose).0, ItemState::Pending);
    assert_eq!(cleo.status().unwrap().pending, 1);
    ada.end_restart().unwrap();
    settle(&mut stage, &[&ada, &cleo, &ben]);
    assert_eq!(cleo.status().unwrap().pending, 0);
}

#[test]
fn a_removal_that_waits_for_its_circle_holds_up_no_confirmation_of_the_store() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let circle = stage.circle(&ada, &[&ben, &cleo]);
    let backup = stage.engine.backup();
    run(&ben, &stock("masks"));
    stage.sync(&[&ben]);
    restore(&mut stage, &backup);
    ada.restart(Audience::Store, Some(ben.id())).unwrap();
    try_sync(&mut stage, &[&ben, &ada]);

    let removal = (ada.remove_members(circle, &[cleo.user().unwrap()])).unwrap();
    let confirmation = ada.confirm_members(Audience::Store).unwrap();
    try_sync(&mut stage, &[&ada]);
    let states = [removal, confirmation].map(|it| outcome(&ada, it).0);
    assert_eq!(states, [ItemState::Pending, ItemState::Applied]);
}

#[test]
fn more_lost_removals_than_one_report_can_show_are_all_held() {
    let (mut stage, [ada, ben, cleo], _) = with_team();
    let (count, cleo) = (
        circlestore_protocol::Report::MOST_DOUBTS + 1,
        [cleo.user().unwrap()],
    );
    let circles = Vec::from_iter((0..count).map(|it| ben.create_circle(&it.to_string()).unwrap()));
    for circle in &circles {
        ben.add_members(*circle, &cleo, false).unwrap();
    }
    stage.sync(&[&ben]);
    let backup = stage.engine.backup();
    for circle in &circles {
        ben.remove_members(*circle, &cleo).unwrap();
    }
    stage.sync(&[&ben]);
    resume(&mut stage, &backup, &[]);
    ada.end_restart().unwrap();
    stage.sync(&[&ada, &ben]);
    let held = "SELECT audience FROM circlestore_restart WHERE reason = 'confirmation'";
    assert_eq!(texts(&ben, held).len(), count);
}
