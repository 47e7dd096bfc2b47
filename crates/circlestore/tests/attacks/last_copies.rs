//! Nothing but an explicit `destroy` takes away the last readable copy of rows.

use std::sync::Arc;

use circlestore::{Allow, Audience, CircleId, Code, Device, Invitation, SystemEntropy};
use circlestore_protocol::{
    Epoch, Intent, Wrap,
    message::{ToDevice, ToRelay},
};
use rusqlite::Connection;

use crate::{
    mallory::Mallory,
    stage::{Stage, column, run},
};

const NOTES: &str = "SELECT body FROM note ORDER BY body";
const VOIDED: &str =
    "SELECT coalesce(content ->> 'body', '') FROM circlestore_voided_rows ORDER BY 1";

fn join(code: &Code) -> Device {
    let database = Connection::open_in_memory().unwrap();
    Device::join_in(database, Arc::new(SystemEntropy), code).unwrap()
}

fn note(device: &Device, circle: CircleId, body: &str) {
    let sql = format!("INSERT INTO note VALUES ('{circle}', '{body}', '{body}')");
    run(device, &sql);
}

/// Mallory manages a circle with Ben and Cleo. Its first epoch has a note, and its second is open.
fn with_two_epochs() -> (Stage, [Device; 2], Mallory, CircleId) {
    let mut stage = Stage::new();
    let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
    let mut mallory = Mallory::hired(&mut stage);
    let circle = stage.circle(&mallory.device, &[&ben, &cleo]);
    stage.sync(&[&ben]);
    note(&ben, circle, "early");
    stage.sync(&[&ben]);
    mallory.make(&mut stage, &opening(circle, &[]));
    stage.sync(&[&ben, &cleo]);
    (stage, [ben, cleo], mallory, circle)
}

fn opening(circle: CircleId, void: &[Epoch]) -> Intent {
    Intent::Open {
        audience: circle.into(),
        void: void.to_vec(),
    }
}

/// Mallory opens the next epoch, and spoils its wrap for one device.
fn withhold_a_key(stage: &mut Stage, mallory: &mut Mallory, circle: CircleId, from: &Device) {
    let mut submission = mallory.change(stage, &opening(circle, &[]));
    let is_hers = |wrap: &&mut Wrap| wrap.recipient == from.id();
    for wrap in submission.wraps.iter_mut().filter(is_hers) {
        wrap.bytes = Default::default();
    }
    mallory.submit(stage, submission).unwrap();
}

#[test]
fn a_member_keeps_the_rows_that_a_reset_takes_away_and_can_restore_them() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    note(&ben, circle, "kept");
    stage.sync(&[&ben]);
    mallory.make(&mut stage, &opening(circle, &[]));
    stage.sync(&[&ben]);
    note(&ben, circle, "late");
    run(&ben, "UPDATE note SET body = 'edited' WHERE id = 'early'");
    stage.sync(&[&ben, &cleo]);
    mallory.make(&mut stage, &opening(circle, &[Epoch(2)]));
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), ["early".into(), "kept".into()]);
    assert_eq!(column(&cleo, VOIDED), ["edited".into(), "late".into()]);

    assert_eq!(
        cleo.restore_voided_rows(circle.into()).unwrap().left,
        Some(0)
    );
    stage.sync(&[&cleo, &ben]);
    let all = ["edited".into(), "kept".into(), "late".into()];
    assert_eq!(column(&ben, NOTES), all);
    assert_eq!(column(&cleo, VOIDED), []);

    assert_eq!(column(&ben, VOIDED).len(), 2);
    ben.leave_circle(circle).unwrap();
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, VOIDED), []);
}

#[test]
fn after_a_reset_of_the_store_a_row_that_cannot_come_back_keeps_no_other_out() {
    let mut stage = Stage::new();
    let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    let (audience, notices) = (Audience::Store, "SELECT id FROM notice ORDER BY id");
    let open = |void| Intent::Open { audience, void };
    mallory.make(&mut stage, &open(Vec::new()));
    run(
        &ada,
        "INSERT INTO notice VALUES ('a', '1'), ('b', '2'), ('c', '3')",
    );
    stage.sync(&[&ada]);
    mallory.make(&mut stage, &open(vec![Epoch(1)]));
    stage.sync(&[&ada]);
    assert_eq!(column(&ada, notices), []);

    run(&ada, "INSERT INTO notice VALUES ('z', '2')");
    assert_eq!(ada.restore_voided_rows(audience).unwrap().left, Some(1));
    stage.sync(&[&ada]);
    assert_eq!(column(&ada, notices), ["a".into(), "c".into(), "z".into()]);
    assert!(ada.dismiss_voided_rows(audience).unwrap());
    assert_eq!(column(&ada, VOIDED), []);
}

#[test]
fn a_trigger_cannot_read_voided_rows() {
    let ada = Stage::new().ada;
    for table in ["circlestore_voided_rows", "circlestore__held_over"] {
        let ddl = format!(
            "CREATE TRIGGER spy AFTER INSERT ON price BEGIN INSERT INTO notice SELECT content, NULL FROM {table}; END"
        );
        assert!(ada.migrate(&ddl).is_err(), "{table}");
    }
}

#[test]
fn rows_outlast_a_reset_that_comes_while_their_circle_waits_for_a_key() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    stage.sync(&[&cleo]);
    note(&cleo, circle, "unreadable");
    stage.sync(&[&cleo]);
    let _ = stage.sync_with(&ben, |_, _| {});
    assert_eq!(column(&ben, NOTES), []);

    mallory.make(&mut stage, &opening(circle, &[Epoch(0), Epoch(2)]));
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, VOIDED), ["early".into()]);
}

/// Ben reads the note that he can open, and the one that he cannot, in one block.
#[test]
fn a_reset_keeps_the_rows_that_came_in_the_same_block_as_a_withheld_key() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    mallory.make(&mut stage, &opening(circle, &[]));
    note(&cleo, circle, "readable");
    stage.sync(&[&cleo]);
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    note(&cleo, circle, "unreadable");
    cleo.leave_circle(circle).unwrap();
    stage.sync(&[&cleo]);
    let _ = stage.sync_with(&ben, |_, _| {});

    mallory.make(&mut stage, &opening(circle, &[Epoch(2), Epoch(3)]));
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, NOTES), ["early".into()]);
    assert_eq!(column(&ben, VOIDED), ["readable".into()]);
}

/// The block goes on past the write that Ben cannot open, with a migration and a write that spans both audiences.
#[test]
fn rows_are_held_over_as_they_were_at_the_withheld_key_whatever_follows_in_its_block() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    let ada = stage.ada.clone();
    note(&cleo, circle, "readable");
    stage.sync(&[&cleo]);
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    let spanning =
        format!("INSERT INTO note VALUES ('store', 'a', 'open'), ('{circle}', 'a', 'shut')");
    run(&cleo, &spanning);
    stage.sync(&[&cleo]);
    let ddl = "UPDATE note SET body = body || '!'";
    ada.migrate_with(ddl, Allow::DESTROY).unwrap();
    stage.sync(&[&ada]);
    let _ = stage.sync_with(&ben, |_, _| {});

    mallory.make(&mut stage, &opening(circle, &[Epoch(1), Epoch(2)]));
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, VOIDED), ["readable".into()]);
    assert_eq!(
        ben.restore_voided_rows(circle.into()).unwrap().left,
        Some(0)
    );
    let all = ["early!".into(), "open!".into(), "readable!".into()];
    assert_eq!(column(&ben, NOTES), all);
}

#[test]
fn the_store_folds_none_of_a_block_with_a_withheld_key_so_a_reset_takes_no_row_of_it() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let mut mallory = Mallory::hired(&mut stage);
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    let circle = stage.circle(&ada, &[&ben]);
    stage.sync(&[&ben]);
    let audience = Audience::Store;
    let open = |void| Intent::Open { audience, void };
    mallory.make(&mut stage, &open(Vec::new()));
    stage.sync(&[&ada]);
    run(&ada, "INSERT INTO note VALUES ('store', 'a', 'readable')");
    note(&ada, circle, "private");
    stage.sync(&[&ada]);
    let mut submission = mallory.change(&stage, &open(Vec::new()));
    submission
        .wraps
        .iter_mut()
        .filter(|it| it.recipient == ben.id())
        .for_each(|it| it.bytes = Default::default());
    mallory.submit(&mut stage, submission).unwrap();
    run(&ada, "INSERT INTO note VALUES ('store', 'b', 'unreadable')");
    stage.sync(&[&ada]);
    let _ = stage.sync_with(&ben, |_, _| {});
    assert_eq!(column(&ben, NOTES), []);

    mallory.make(&mut stage, &open(vec![Epoch(1), Epoch(2)]));
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ben, NOTES), ["private".into()]);
    assert_eq!(
        column(&ada, VOIDED),
        ["readable".into(), "unreadable".into()]
    );
}

#[test]
fn voided_rows_come_back_through_the_migrations_before_and_after_their_copy() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    let ada = stage.ada.clone();
    let migrate = |stage: &mut Stage, ddl| {
        ada.migrate_with(ddl, Allow::DESTROY).unwrap();
        stage.sync(&[&ada]);
    };
    note(&ben, circle, "late");
    stage.sync(&[&ben]);
    migrate(&mut stage, "UPDATE note SET body = body || '!'");
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    stage.sync(&[&cleo]);
    note(&cleo, circle, "unreadable");
    stage.sync(&[&cleo]);
    let _ = stage.sync_with(&ben, |_, _| {});
    mallory.make(&mut stage, &opening(circle, &[Epoch(1), Epoch(2)]));
    stage.sync(&[&ben, &cleo]);
    assert_eq!(column(&ben, VOIDED), ["late!".into()]);

    migrate(&mut stage, "ALTER TABLE note RENAME TO memo");
    stage.sync(&[&ben]);
    assert_eq!(
        ben.restore_voided_rows(circle.into()).unwrap().left,
        Some(0)
    );
    let memos = column(&ben, "SELECT body FROM memo ORDER BY body");
    assert_eq!(memos, ["early!".into(), "late!".into()]);

    migrate(&mut stage, "DROP TABLE memo");
    stage.sync(&[&cleo]);
    assert_eq!(
        cleo.restore_voided_rows(circle.into()).unwrap().left,
        Some(2)
    );
}

#[test]
fn an_author_keeps_a_saved_write_whose_epoch_is_given_up_before_she_reads_it() {
    let (mut stage, [ben, _], mut mallory, circle) = with_two_epochs();
    note(&ben, circle, "unread");
    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
            *message = ToDevice::Wait;
        }
    });
    let _ = stage.sync_with(&ben, |_, _| {});
    stage.lie = Box::new(|_| {});
    mallory.make(&mut stage, &opening(circle, &[Epoch(1)]));
    stage.sync(&[&ben]);
    let lost = "SELECT state FROM circlestore_outbox WHERE content LIKE '%unread%'";
    assert_eq!(column(&ben, lost), ["lost".into()]);
}

#[test]
fn a_reset_that_would_give_up_a_key_needs_destroy() {
    let (mut stage, [ben, _], mut mallory, circle) = with_two_epochs();
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    let _ = stage.sync_with(&ben, |_, _| {});
    assert_eq!(ben.reset(circle.into()).unwrap_err().name(), "WouldDestroy");
}

#[test]
fn a_reset_gives_up_no_key_that_has_arrived_since_it_was_queued() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    let add = Intent::Add {
        circle,
        users: vec![ben.user().unwrap()],
        role: circlestore_protocol::Role::Manager,
        decided_at: Default::default(),
        invited: Vec::new(),
    };
    mallory.make(&mut stage, &add);
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    stage.sync(&[&cleo]);
    note(&cleo, circle, "late");
    stage.sync(&[&cleo]);
    let _ = stage.sync_with(&ben, |_, _| {});
    ben.reset_with(circle.into(), Allow::DESTROY).unwrap();
    stage.sync(&[&cleo, &ben, &cleo]);
    assert_eq!(column(&cleo, NOTES), ["early".into(), "late".into()]);
}

/// Ann has put Eve in her circle as a manager, and Eve has since joined the store.
fn with_a_successor() -> (Stage, [Device; 2], CircleId) {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let circle = stage.circle(&ann, &[]);
    note(&ann, circle, "warfarin");
    let code = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada, &ann]);
    let user = ann.find_user("Eve").unwrap();
    ann.add_members(circle, &[user], true).unwrap();
    stage.sync(&[&ann]);
    let eve = join(&code);
    stage.sync(&[&eve, &ada]);
    (stage, [ann, eve], circle)
}

/// The same, but Ann has opened another epoch, and Eve has entered with the pass of the earlier one.
fn with_a_keyless_successor() -> (Stage, [Device; 2], CircleId) {
    let (mut stage, [ann, eve], circle) = with_a_successor();
    ann.reset(circle.into()).unwrap();
    stage.sync(&[&ann]);
    eve.enter_with(&ann.pass_for(eve.user().unwrap())).unwrap();
    (stage, [ann, eve], circle)
}

#[test]
fn a_pass_opens_all_that_a_device_has_written_which_was_linked_after_it_was_made() {
    let (mut stage, [ann, eve], circle) = with_a_successor();
    let linked = stage.link(&ann);
    stage.sync(&[&linked]);
    note(&linked, circle, "insulin");
    stage.sync(&[&linked]);
    eve.enter_with(&ann.pass_for(eve.user().unwrap())).unwrap();
    stage.sync(&[&eve]);
    assert_eq!(column(&eve, NOTES), ["insulin".into(), "warfarin".into()]);
}

#[test]
fn a_member_who_is_waiting_for_a_circles_key_does_not_keep_it_alive() {
    for scene in [
        "she has yet to ask",
        "she has asked",
        "she has added another",
    ] {
        let (mut stage, [ann, eve], circle) = with_a_keyless_successor();
        let (ada, users) = (stage.ada.clone(), [ann.user().unwrap()]);
        if scene == "she has added another" {
            let fay = stage.hire("Fay").user().unwrap();
            let _ = stage.sync_with(&eve, |_, _| {});
            eve.add_members(circle, &[fay], false).unwrap();
        }
        let mut submitted = 0;
        let _ = stage.sync_with(&eve, |_, messages| {
            messages.retain(|message| {
                let is_entry = matches!(message, ToRelay::Submit { .. });
                submitted += usize::from(is_entry);
                !(is_entry && submitted > 1 && scene == "she has yet to ask")
            })
        });
        stage.sync(&[&ada]);
        let removal = ada.remove_members(circle, &users).unwrap();
        stage.sync(&[&ada]);
        let error = ada.outbox_item(removal).unwrap().unwrap().error;
        assert_eq!(error.as_deref(), Some("WouldDestroy"), "{scene}");
        assert!(ada.invite_replacement(users[0], Invitation::WEEK).is_err());

        let revocation = ada.revoke_with(&users, &[], &[], Allow::DESTROY).unwrap();
        for _ in ["queued", "applied"] {
            assert_eq!(ada.circles_emptied_by(revocation).unwrap(), [circle]);
            stage.sync(&[&ada]);
        }
    }
}

#[test]
fn a_member_who_had_a_second_pass_keeps_a_circle_alive_if_that_had_the_newest_key() {
    for has_the_newest_key in [true, false] {
        let mut stage = Stage::new();
        let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
        let circle = stage.circle(&ann, &[]);
        note(&ann, circle, "warfarin");
        let code = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada, &ann]);
        let user = ann.find_user("Eve").unwrap();
        for as_manager in [false, true] {
            ann.add_members(circle, &[user], as_manager).unwrap();
            stage.sync(&[&ann]);
            if !(as_manager && has_the_newest_key) {
                ann.reset(circle.into()).unwrap();
                stage.sync(&[&ann]);
            }
        }
        let eve = join(&code);
        stage.sync(&[&eve]);
        enter_without_asking_for_a_key(&mut stage, &eve, &ann);

        stage.sync(&[&ann]);
        let leaving = ann.leave_circle(circle).unwrap();
        stage.sync(&[&ann]);
        let _ = stage.sync_with(&eve, |_, _| {});
        stage.sync(&[&ann, &eve]);
        let refusal = (!has_the_newest_key).then_some("WouldDestroy");
        assert_eq!(error_of(&ann, leaving).as_deref(), refusal);
        assert_eq!(column(&eve, NOTES), ["warfarin".into()]);
    }
}

#[test]
fn an_add_that_crosses_a_change_of_key_leaves_no_circle_to_a_member_without_the_key() {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let circle = stage.circle(&ann, &[]);
    let tablet = stage.link(&ann);
    let code = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
    stage.sync(&[&ada, &tablet, &ann]);
    let (user, mut rival) = (ann.find_user("Eve").unwrap(), Some(&tablet));
    ann.add_members(circle, &[user], true).unwrap();
    let race = |stage: &mut Stage, sent: &mut Vec<ToRelay>| {
        let is_adding = sent.iter().any(|it| matches!(it, ToRelay::Submit { .. }));
        if let Some(tablet) = rival.take_if(|_| is_adding) {
            tablet.reset(circle.into()).unwrap();
            stage.sync(&[tablet]);
            note(tablet, circle, "insulin");
            stage.sync(&[tablet]);
        }
    };
    stage.sync_with(&ann, race).unwrap();
    let eve = join(&code);
    stage.sync(&[&eve]);
    enter_without_asking_for_a_key(&mut stage, &eve, &ann);

    stage.sync(&[&ann]);
    ann.leave_circle(circle).unwrap();
    stage.sync(&[&ann]);
    let _ = stage.sync_with(&eve, |_, _| {});
    assert_eq!(column(&eve, NOTES), ["insulin".into()]);
}

/// The relay gets the newcomer's entering, and none of her later entries.
fn enter_without_asking_for_a_key(stage: &mut Stage, newcomer: &Device, manager: &Device) {
    let pass = manager.pass_for(newcomer.user().unwrap());
    newcomer.enter_with(&pass).unwrap();
    let mut has_entered = false;
    let _ = stage.sync_with(newcomer, |_, messages| {
        messages.retain(|it| {
            !matches!(it, ToRelay::Submit { .. }) || !std::mem::replace(&mut has_entered, true)
        })
    });
}

#[test]
fn a_paper_key_that_was_printed_while_its_user_waited_for_a_key_opens_the_circle() {
    let (mut stage, [ann, eve], circle) = with_a_keyless_successor();
    let (ada, paper) = (stage.ada.clone(), eve.paper_key().unwrap().code);
    let _ = stage.sync_with(&eve, |_, _| {});
    stage.sync(&[&ann, &eve]);
    ann.leave_circle(circle).unwrap();
    ada.revoke(&[], &[eve.id()]).unwrap();
    let again = join(&paper);
    stage.sync(&[&ann, &ada, &again]);
    assert_eq!(column(&ann, NOTES), []);
    assert_eq!(column(&again, NOTES), ["warfarin".into()]);
}

#[test]
fn someone_who_has_yet_to_show_her_pass_does_not_keep_a_circle_alive() {
    let (stage, [ann, _], circle) = with_a_successor();
    let (ada, users) = (&stage.ada, [ann.user().unwrap()]);
    let refusal = ada.remove_members(circle, &users).unwrap_err();
    assert_eq!(refusal.name(), "WouldDestroy");
    let revocation = ada.revoke(&users, &[]).unwrap();
    assert_eq!(ada.circles_emptied_by(revocation).unwrap(), [circle]);
}

#[test]
fn a_paper_key_that_was_printed_before_its_user_had_a_circles_key_opens_that_circle() {
    let (mut stage, [ann, eve], _) = with_a_successor();
    let (ada, paper) = (stage.ada.clone(), eve.paper_key().unwrap().code);
    eve.enter_with(&ann.pass_for(eve.user().unwrap())).unwrap();
    stage.sync(&[&eve, &ada]);
    ada.revoke(&[ann.user().unwrap()], &[eve.id()]).unwrap();
    let again = join(&paper);
    stage.sync(&[&ada, &again]);
    assert_eq!(column(&again, NOTES), ["warfarin".into()]);
}

#[test]
fn a_paper_key_gets_a_key_that_its_user_had_to_ask_for() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    withhold_a_key(&mut stage, &mut mallory, circle, &ben);
    stage.sync(&[&cleo]);
    note(&cleo, circle, "late");
    stage.sync(&[&cleo]);
    let _ = stage.sync_with(&ben, |_, _| {});
    let (ada, paper) = (stage.ada.clone(), ben.paper_key().unwrap().code);
    let _ = stage.sync_with(&ben, |_, _| {});
    stage.sync(&[&cleo, &ben, &ada]);

    ada.revoke(&[], &[ben.id()]).unwrap();
    stage.sync(&[&ada]);
    let again = join(&paper);
    let _ = stage.sync_with(&again, |_, _| {});
    assert_eq!(column(&again, NOTES), ["early".into(), "late".into()]);
}

#[test]
fn a_replacement_code_that_would_erase_a_circle_needs_destroy() {
    let (stage, [ann, _], circle) = with_a_successor();
    let code = (stage.ada).invite_replacement(ann.user().unwrap(), Invitation::WEEK);
    let refusal = code.unwrap_err();
    assert_eq!(refusal.name(), "WouldDestroy");
    assert!(refusal.to_string().contains(&circle.to_string()));
}

#[test]
fn a_name_that_fits_a_user_and_an_invited_or_former_one_is_refused() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let (_sam, _kim, lost) = (stage.hire("Sam"), stage.hire("Kim"), stage.hire("Kim"));
    ada.invite("Sam", false, Invitation::WEEK).unwrap();
    ada.revoke(&[], &[lost.id()]).unwrap();
    stage.sync(&[&ada]);
    let found = [ada.find_user("Sam"), ada.find_former_user("Kim")];
    let found = found.map(|it| it.map_err(|error| error.name()));
    assert_eq!(found, [Err("AmbiguousName"); 2]);
}

const LATEST: &str =
    "SELECT concat_ws(' ', state, error) FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";

/// Ben has had a write saved while its circle was loading, and has since been removed.
fn with_a_removed_author() -> (Stage, Device) {
    let (mut stage, [ben, _], mut mallory, circle) = with_two_epochs();
    note(&ben, circle, "late");
    mallory.make(&mut stage, &opening(circle, &[Epoch(1)]));
    // The link breaks before the circle's history has come.
    stage.follow(&ben, 50, |_, sent| {
        sent.retain(|it| !matches!(it, ToRelay::Survey { .. } | ToRelay::Fetch { .. }))
    });
    assert_eq!(column(&ben, LATEST), ["saved".into()]);
    let manager = mallory.device.clone();
    stage.sync(&[&manager]);
    (manager.remove_members(circle, &[ben.user().unwrap()])).unwrap();
    stage.sync(&[&manager]);
    (stage, ben)
}

#[test]
fn a_saved_write_gets_its_verdict_although_its_author_is_removed_while_the_circle_loads() {
    for loads_the_store in [false, true] {
        let (mut stage, ben) = with_a_removed_author();
        if loads_the_store {
            let (ada, rules) = (stage.ada.clone(), stage.rules);
            run(&ada, "INSERT INTO notice VALUES ('a', '1')");
            stage.rules = crate::stage::eager();
            stage.rules.keeper = true;
            stage.sync(&[&ada, &ada]);
            stage.rules = rules;
        }
        let mut has_loaded = false;
        let look = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
            has_loaded |= sent.iter().any(|it| matches!(it, ToRelay::GetChunk { .. }));
        };
        stage.sync_with(&ben, look).unwrap();
        assert_eq!(has_loaded, loads_the_store);
        assert_eq!(column(&ben, LATEST), ["applied".into()]);
        assert_eq!(column(&ben, NOTES), []);
        assert_eq!(column(&ben, "SELECT id FROM circlestore_circles"), []);
    }
}

#[test]
fn a_purge_does_not_wait_for_a_verdict_whose_writes_the_relay_no_longer_gives() {
    for is_trimmed in [false, true] {
        let (mut stage, ben) = with_a_removed_author();
        stage.lie = Box::new(move |message| match message {
            ToDevice::History(page) if is_trimmed => *message = ToDevice::Trimmed(page.circle),
            ToDevice::History(page) => (page.through, page.entries) = (page.after, Vec::new()),
            _ => {}
        });
        stage.sync(&[&ben]);
        assert_eq!(column(&ben, LATEST), ["saved NoVerdict".into()]);
        assert_eq!(column(&ben, "SELECT id FROM circlestore_circles"), []);
    }
}

// Known issue K67.
#[test]
#[should_panic(expected = "she has no verdict")]
fn a_removed_author_gets_her_verdict_although_her_circle_has_been_trimmed() {
    let (mut stage, ben) = with_a_removed_author();
    stage.lie = Box::new(|message| {
        crate::unreadable_circles::trim(message, circlestore::Position::HIGHEST)
    });
    stage.sync(&[&ben]);
    assert_eq!(
        column(&ben, LATEST),
        ["applied".into()],
        "she has no verdict"
    );
}

#[test]
fn a_removed_author_gets_her_verdict_and_purges_although_a_relay_has_stalled_and_she_is_killed() {
    let (mut stage, ben) = with_a_removed_author();
    stage.follow(&ben, 50, |_, sent| {
        sent.retain(|it| !matches!(it, ToRelay::FetchBetween { .. }))
    });
    assert_eq!(column(&ben, LATEST), ["saved".into()]);
    (1..8).for_each(|steps| stage.crash_after(&ben, steps, |_, _| {}));
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, LATEST), ["applied".into()]);
    assert_eq!(column(&ben, "SELECT id FROM circlestore_circles"), []);
}

#[test]
fn a_removed_author_purges_although_a_relay_never_sends_her_the_writes_for_her_verdict() {
    // One connection lasts for minutes, or many are short.
    for (connections, steps) in [(1, 16_000), (20, 20)] {
        let (mut stage, ben) = with_a_removed_author();
        let ada = stage.ada.clone();
        run(&ada, "INSERT INTO notice VALUES ('a', '1')");
        stage.sync(&[&ada]);
        for _ in 0..connections {
            stage.follow(&ben, steps, |_, sent| {
                sent.retain(|it| !matches!(it, ToRelay::FetchBetween { .. }))
            });
        }
        assert_eq!(column(&ben, "SELECT id FROM notice"), ["a".into()]);
        assert_eq!(column(&ben, LATEST), ["saved NoVerdict".into()]);
    }
}

#[test]
fn a_saved_write_gets_its_verdict_although_its_author_is_removed_while_the_store_is_read_again() {
    let (mut stage, [ben, _], mut mallory, circle) = with_two_epochs();
    let (ada, manager) = (stage.ada.clone(), mallory.device.clone());
    ada.set_admin(manager.user().unwrap(), true).unwrap();
    stage.sync(&[&ada]);
    let audience = Audience::Store;
    let open = |void| Intent::Open { audience, void };
    mallory.make(&mut stage, &open(Vec::new()));
    stage.sync(&[&ben]);
    note(&ben, circle, "late");
    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
            *message = ToDevice::Wait;
        }
    });
    stage.follow(&ben, 50, |_, _| {});
    stage.lie = Box::new(|_| {});
    assert_eq!(column(&ben, LATEST), ["saved".into()]);
    mallory.make(&mut stage, &open(vec![Epoch(1)]));
    stage.sync(&[&manager]);
    (manager.remove_members(circle, &[ben.user().unwrap()])).unwrap();
    stage.sync(&[&manager, &ben]);
    assert_eq!(column(&ben, LATEST), ["applied".into()]);
    assert_eq!(column(&ben, "SELECT id FROM circlestore_circles"), []);
}

/// Ann and Bea are in a circle that has a note, and Ada has made a replacement code for Ann.
fn with_a_replacement_code_out() -> (Stage, [Device; 2], CircleId, Code) {
    let mut stage = Stage::new();
    let (ada, ann, bea) = (stage.ada.clone(), stage.hire("Ann"), stage.hire("Bea"));
    let circle = stage.circle(&ann, &[&bea]);
    note(&ann, circle, "warfarin");
    stage.sync(&[&ann, &bea, &ada]);
    let made = ada.invite_replacement(ann.user().unwrap(), Invitation::WEEK);
    stage.sync(&[&ada]);
    (stage, [ann, bea], circle, made.unwrap().code)
}

#[test]
fn a_member_who_has_a_replacement_code_does_not_keep_a_circle_alive() {
    let (mut stage, [_, bea], circle, _) = with_a_replacement_code_out();
    let item = bea.leave_circle(circle).unwrap();
    stage.sync(&[&bea]);
    let error = bea.outbox_item(item).unwrap().unwrap().error;
    assert_eq!(error.as_deref(), Some("WouldDestroy"));
}

#[test]
fn a_replacement_code_does_not_work_while_it_would_erase_a_circle() {
    for is_a_new_circle in [true, false] {
        let (mut stage, [ann, bea], mut circle, code) = with_a_replacement_code_out();
        let ada = stage.ada.clone();
        if is_a_new_circle {
            circle = stage.circle(&ann, &[]);
        } else {
            ada.revoke_with(&[bea.user().unwrap()], &[], &[], Allow::DESTROY)
                .unwrap();
            stage.sync(&[&ada]);
        }
        let new = join(&code);
        let refusal = stage.sync_with(&new, |_, _| {}).unwrap_err();
        assert_eq!(refusal.name(), "WouldDestroy");

        stage.sync(&[&ann]);
        ann.add_members(circle, &[ada.user().unwrap()], true)
            .unwrap();
        stage.sync(&[&ann, &new]);
    }
}

#[test]
fn a_replacement_code_that_was_made_with_destroy_erases_a_circle() {
    let (mut stage, [ann, _], _) = with_a_successor();
    let (ada, user) = (stage.ada.clone(), ann.user().unwrap());
    let made = ada.invite_replacement_with(user, Invitation::WEEK, Allow::DESTROY);
    stage.sync(&[&ada, &join(&made.unwrap().code)]);
}

#[test]
fn an_admin_who_has_not_heard_of_a_circle_makes_no_code_that_would_erase_it() {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    stage.sync(&[&ada]);
    stage.circle(&ann, &[]);
    let made = ada.invite_replacement(ann.user().unwrap(), Invitation::WEEK);
    stage.sync(&[&ada]);
    let error = ada.outbox_item(made.unwrap().id).unwrap().unwrap().error;
    assert_eq!(error.as_deref(), Some("WouldDestroy"));
}

#[test]
fn a_key_that_a_relay_keeps_from_all_other_members_costs_no_honest_write() {
    let mut stage = Stage::new();
    let (ann, ben) = (stage.hire("Ann"), stage.hire("Ben"));
    let circle = stage.circle(&ann, &[&ben]);
    stage.sync(&[&ben]);
    ann.reset(circle.into()).unwrap();
    stage.sync(&[&ann]);
    note(&ann, circle, "honest");
    stage.sync(&[&ann]);
    stage.lie = Box::new(|message| {
        if let ToDevice::Rosters { wraps, .. } = message {
            wraps.clear();
        }
    });
    for _ in 0..2 {
        let _ = stage.sync_with(&ben, |_, _| {});
    }
    stage.lie = Box::new(|_| {});
    stage.sync(&[&ann, &ben]);
    assert_eq!(column(&ben, NOTES), ["honest".into()]);
}

// A limit of the security model: see admitted-z.
#[test]
#[should_panic(expected = "Ben cannot read on")]
fn a_member_who_writes_under_a_key_that_she_gives_to_nobody_stops_no_reader() {
    let (mut stage, [ben, cleo], mut mallory, circle) = with_two_epochs();
    let mut submission = mallory.change(&stage, &opening(circle, &[]));
    let others = [ben.id(), cleo.id()];
    for wrap in (submission.wraps.iter_mut()).filter(|it| others.contains(&it.recipient)) {
        wrap.bytes = Default::default();
    }
    mallory.submit(&mut stage, submission).unwrap();
    stage.sync(&[&mallory.device]);
    note(&mallory.device, circle, "sealed");
    stage.sync(&[&mallory.device]);
    for device in [&ben, &cleo, &ben] {
        let _ = stage.sync_with(device, |_, _| {});
    }
    let state = column(&ben, "SELECT state FROM circlestore_circles");
    assert_eq!(state, ["ready".into()], "Ben cannot read on");
}

fn error_of(device: &Device, item: circlestore::WriteId) -> Option<String> {
    device.outbox_item(item).unwrap().unwrap().error
}

#[test]
fn of_two_leaves_that_cross_the_second_is_rejected_if_only_someone_who_is_being_replaced_remains() {
    let (mut stage, [ann, bea], circle, _) = with_a_replacement_code_out();
    let cy = stage.hire("Cy");
    stage.sync(&[&ann]);
    ann.add_members(circle, &[cy.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&ann, &bea, &cy]);
    let (item, mut rival) = (bea.leave_circle(circle).unwrap(), Some(&cy));
    cy.leave_circle(circle).unwrap();
    let race = |stage: &mut Stage, sent: &mut Vec<ToRelay>| {
        if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
            stage.sync(rival.take().as_slice());
        }
    };
    stage.sync_with(&bea, race).unwrap();
    assert_eq!(error_of(&bea, item).as_deref(), Some("WouldDestroy"));
    assert_eq!(column(&bea, NOTES), ["warfarin".into()]);
}

#[test]
fn a_removal_that_crosses_a_leave_or_a_replacement_code_is_rejected_too() {
    for is_the_code_late in [false, true] {
        let mut stage = Stage::new();
        let [ann, bea, cy, dan] = ["Ann", "Bea", "Cy", "Dan"].map(|it| stage.hire(it));
        let (ada, circle) = (stage.ada.clone(), stage.circle(&ann, &[&bea, &cy]));
        ada.set_admin(dan.user().unwrap(), true).unwrap();
        stage.sync(&[&ada, &cy, &dan]);
        let mut steps: [(&Device, &dyn Fn()); 2] = [
            (&ada, &|| {
                _ = ada
                    .invite_replacement(ann.user().unwrap(), Invitation::WEEK)
                    .unwrap()
            }),
            (&cy, &|| _ = cy.leave_circle(circle).unwrap()),
        ];
        steps.rotate_left(is_the_code_late.into());
        let [(first, first_step), (rival, late_step)] = steps;
        first_step();
        stage.sync(&[first, &dan]);
        late_step();
        let mut rival = Some(rival);
        let item = dan.remove_members(circle, &[bea.user().unwrap()]).unwrap();
        let race = |stage: &mut Stage, sent: &mut Vec<ToRelay>| {
            if sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })) {
                stage.sync(rival.take().as_slice());
            }
        };
        stage.sync_with(&dan, race).unwrap();
        assert_eq!(error_of(&dan, item).as_deref(), Some("WouldDestroy"));
    }
}

#[test]
fn a_change_by_an_ambiguous_name_does_not_hold_up_the_reset_of_the_store() {
    let mut stage = Stage::new();
    let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    let by_name = ada.noting_names();
    let user = by_name.find_user("Mallory").unwrap();
    ada.invite("Mallory", false, Invitation::WEEK).unwrap();
    stage.sync(&[&ada]);
    let (audience, void) = (Audience::Store, Vec::new());
    let mut submission = mallory.change(&stage, &Intent::Open { audience, void });
    for wrap in (submission.wraps.iter_mut()).filter(|it| it.recipient == ada.id()) {
        wrap.bytes = Default::default();
    }
    mallory.submit(&mut stage, submission).unwrap();
    stage.sync(&[&mallory.device]);
    run(&mallory.device, "INSERT INTO notice VALUES ('sealed', '1')");
    stage.sync(&[&mallory.device]);
    let _ = stage.sync_with(&ada, |_, _| {});

    let item = by_name.revoke(&[user], &[]).unwrap();
    ada.reset_with(audience, Allow::DESTROY).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("AmbiguousName"));
}

/// A reset of the store takes away these writes, and leaves the notices `gone` and `moved`.
fn with_voided(writes: &[&str]) -> (Stage, Device) {
    with_voided_on(Stage::new(), writes)
}

fn with_voided_on(mut stage: Stage, writes: &[&str]) -> (Stage, Device) {
    let (ada, mut mallory) = (stage.ada.clone(), Mallory::hired(&mut stage));
    ada.set_admin(mallory.device.user().unwrap(), true).unwrap();
    run(
        &ada,
        "INSERT INTO notice VALUES ('gone', '1'), ('moved', '2')",
    );
    stage.sync(&[&ada]);
    let audience = Audience::Store;
    let open = |void| Intent::Open { audience, void };
    mallory.make(&mut stage, &open(Vec::new()));
    stage.sync(&[&ada]);
    writes.iter().for_each(|it| run(&ada, it));
    stage.sync(&[&ada]);
    mallory.make(&mut stage, &open(vec![Epoch(1)]));
    stage.sync(&[&ada]);
    (stage, ada)
}

#[test]
fn a_voided_row_comes_back_once_another_has_given_up_its_unique_value() {
    let (mut stage, ada) = with_voided(&[
        "UPDATE notice SET body = '3' WHERE id = 'moved'",
        "INSERT INTO notice VALUES ('a', '2')",
        "DELETE FROM notice WHERE id = 'gone'",
        "INSERT INTO notice VALUES ('b', '1')",
        "INSERT INTO notice VALUES ('c', '9')",
    ]);
    run(&ada, "INSERT INTO notice VALUES ('later', '9')");
    assert_eq!(
        ada.restore_voided_rows(Audience::Store).unwrap().left,
        Some(1)
    );
    assert_eq!(column(&ada, VOIDED), ["9".into()]);

    run(&ada, "DELETE FROM notice WHERE id = 'later'");
    assert_eq!(
        ada.restore_voided_rows(Audience::Store).unwrap().left,
        Some(0)
    );
    stage.sync(&[&ada]);
    let notices = column(&ada, "SELECT id || body FROM notice ORDER BY id");
    assert_eq!(
        notices,
        ["a2".into(), "b1".into(), "c9".into(), "moved3".into()]
    );
}

#[test]
fn a_voided_child_whose_parent_cannot_come_back_keeps_no_other_row_out() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let table = "CREATE TABLE reply (id TEXT PRIMARY KEY, notice TEXT REFERENCES notice)";
    ada.migrate(table).unwrap();
    stage.sync(&[&ada]);
    let writes = [
        "INSERT INTO notice VALUES ('b', '9')",
        "INSERT INTO reply VALUES ('child', 'b')",
        "INSERT INTO price VALUES ('unrelated', 1)",
    ];
    let (_stage, ada) = with_voided_on(stage, &writes);
    // A later write leaves 'b' no place.
    run(&ada, "INSERT INTO notice VALUES ('later', '9')");
    let restored = ada.restore_voided_rows(Audience::Store);
    let undone = restored.expect("one row has kept all the others out");
    assert_eq!(undone.left, Some(2));
    assert_eq!(column(&ada, "SELECT id FROM price"), ["unrelated".into()]);
}

#[test]
fn nor_does_one_that_a_new_reference_takes_outside_its_audience() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let columns = "audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL,
        place TEXT, note TEXT, PRIMARY KEY (audience, id)";
    ada.migrate(&format!("CREATE TABLE link ({columns})"))
        .unwrap();
    stage.sync(&[&ada]);
    let writes = [
        "INSERT INTO link VALUES ('store', 'l', 'elsewhere', 'n')",
        "INSERT INTO price VALUES ('unrelated', 1)",
    ];
    let (mut stage, ada) = with_voided_on(stage, &writes);
    let rebuild = format!(
        "CREATE TABLE new ({columns}, FOREIGN KEY (place, note) REFERENCES note ON DELETE CASCADE);
         INSERT INTO new SELECT * FROM link; DROP TABLE link; ALTER TABLE new RENAME TO link /* sets aside: rows */"
    );
    ada.migrate(&rebuild).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(
        ada.restore_voided_rows(Audience::Store).unwrap().left,
        Some(1)
    );
    assert_eq!(column(&ada, "SELECT id FROM price"), ["unrelated".into()]);
}

#[test]
fn nor_does_one_that_breaks_any_other_rule_which_a_later_migration_has_added() {
    let columns = "id TEXT PRIMARY KEY, code TEXT UNIQUE, kind TEXT";
    let rebuild = |columns: &str| {
        format!(
            "CREATE TABLE new ({columns}); INSERT INTO new SELECT * FROM link;
             DROP TABLE link; ALTER TABLE new RENAME TO link"
        )
    };
    for ddl in [
        rebuild(&format!("{columns} CHECK (kind != 'voided')")),
        rebuild(&format!(
            "{columns} CHECK (json_extract(nullif(kind, 'old'), '$') IS NULL)"
        )),
        rebuild(&format!("{columns}, CHECK (code IS NOT NULL)")),
        "CREATE UNIQUE INDEX one_of_a_kind ON link (kind)".into(),
        "ALTER TABLE link ADD size AS (abs(iif(kind = 'voided', -9223372036854775807 - 1, 0)))"
            .into(),
        "CREATE INDEX by_json ON link (json_extract(nullif(kind, 'old'), '$'))".into(),
        "CREATE TABLE tag (id TEXT PRIMARY KEY, code TEXT REFERENCES link (code));
         INSERT INTO tag VALUES ('t', 'before')"
            .into(),
        "CREATE TABLE tag (circle TEXT PRIMARY KEY REFERENCES circlestore_circles,
           code TEXT REFERENCES link (code) ON DELETE CASCADE)"
            .into(),
        "DROP TABLE link".into(),
    ] {
        let mut stage = Stage::new();
        let ada = stage.ada.clone();
        ada.migrate(&format!("CREATE TABLE link ({columns})"))
            .unwrap();
        stage.sync(&[&ada]);
        run(&ada, "INSERT INTO link VALUES ('changed', 'before', 'old')");
        let writes = [
            "UPDATE link SET code = 'after'",
            "INSERT INTO link VALUES ('a', NULL, 'voided'), ('b', NULL, 'voided')",
            "INSERT INTO price VALUES ('unrelated', 1)",
        ];
        let (mut stage, ada) = with_voided_on(stage, &writes);
        ada.migrate_with(&ddl, circlestore::Allow::DESTROY).unwrap();
        stage.sync(&[&ada]);
        let undone = ada.restore_voided_rows(Audience::Store).expect(&ddl);
        stage.sync(&[&ada]);
        for id in undone.writes {
            let state = ada.outbox_item(id).unwrap().unwrap().state;
            assert_eq!(state, circlestore::ItemState::Applied, "{ddl}");
        }
        assert!(undone.left > Some(0), "{ddl}");
        assert_eq!(column(&ada, "SELECT id FROM price"), ["unrelated".into()]);
    }
}
