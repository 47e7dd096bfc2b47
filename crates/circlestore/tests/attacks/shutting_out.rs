//! A change of members or rights does all that its outcome says, and no more.

use std::{
    cell::Cell,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use circlestore::{
    Allow, Audience, Code, Device, DeviceId, Invitation, ItemState, Position, SyncStatus,
    SystemEntropy, Value, WriteId,
};
use circlestore_protocol::{
    Identity,
    message::{ToDevice, ToRelay},
};
use rusqlite::Connection;

use crate::{
    forgetting::Ahead,
    mallory::Mallory,
    script::{Script, force},
    stage::{Stage, column, run},
};

fn join(code: &Code) -> Device {
    let database = Connection::open_in_memory().unwrap();
    Device::join_in(database, Arc::new(SystemEntropy), code).unwrap()
}

fn id_of(code: &Code) -> DeviceId {
    Identity::from_seed(code.seed).id()
}

fn is_in(stage: &mut Stage, device: &Device) -> bool {
    matches!(stage.sync_with(device, |_, _| {}), Ok(SyncStatus::Current))
}

fn error_of(device: &Device, id: WriteId) -> Option<String> {
    device.outbox_item(id).unwrap().unwrap().error
}

fn linked(stage: &mut Stage, maker: &Device) -> Device {
    let device = stage.link(maker);
    stage.sync(&[&device]);
    device
}

#[test]
fn revoking_a_device_ends_the_devices_and_paper_keys_that_descend_from_it() {
    let mut stage = Stage::new();
    let bea = stage.hire("Bea");
    let stolen = linked(&mut stage, &bea);
    stage.sync(&[&bea]);
    bea.revoke(&[], &[stolen.id()]).unwrap();
    let child = linked(&mut stage, &stolen);
    let grandchild = linked(&mut stage, &child);
    let paper = stolen.paper_key().unwrap().code;
    stage.sync(&[&stolen, &bea]);
    let left = [&child, &grandchild, &join(&paper)].map(|it| is_in(&mut stage, it));
    assert_eq!(left, [false; 3]);
}

#[test]
fn a_device_that_joins_while_its_sponsors_revocation_is_on_its_way_is_revoked_too() {
    let mut stage = Stage::new();
    let bea = stage.hire("Bea");
    let stolen = linked(&mut stage, &bea);
    let (thief, mut has_raced) = (stage.link(&stolen), false);
    bea.revoke(&[], &[stolen.id()]).unwrap();
    let race = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        let submits = |it: &ToRelay| matches!(it, ToRelay::Submit { .. });
        if messages.iter().any(submits) && !std::mem::replace(&mut has_raced, true) {
            stage.sync(&[&thief]);
        }
    };
    stage.sync_with(&bea, race).unwrap();
    assert!(!is_in(&mut stage, &thief));
}

#[test]
fn a_revocation_spares_the_line_of_the_device_that_makes_it() {
    let mut stage = Stage::new();
    let phone = stage.hire("Bea");
    let tablet = linked(&mut stage, &phone);
    let laptop = linked(&mut stage, &tablet);
    let watch = linked(&mut stage, &laptop);
    laptop.revoke(&[], &[phone.id()]).unwrap();
    let left = [&laptop, &tablet, &watch, &phone].map(|it| is_in(&mut stage, it));
    assert_eq!(left, [true, true, true, false]);
}

#[test]
fn a_revocation_asks_before_it_ends_a_descendant_that_is_a_circles_last_reader() {
    let mut stage = Stage::new();
    let (ada, phone) = (stage.ada.clone(), stage.hire("Bea"));
    stage.circle(&phone, &[]);
    let (tablet, thief) = (linked(&mut stage, &phone), linked(&mut stage, &phone));
    stage.sync(&[&ada]);
    let refusal = ada.revoke(&[], &[phone.id()]).unwrap_err();
    assert_eq!(refusal.name(), "WouldDestroy");

    let item = (ada.revoke_keeping(&[], &[phone.id()], &[tablet.id()])).unwrap();
    for _ in ["queued", "applied"] {
        assert_eq!(ada.descendants_revoked_by(item).unwrap(), [thief.id()]);
        stage.sync(&[&ada]);
    }
    assert_eq!(
        [&tablet, &thief].map(|it| is_in(&mut stage, it)),
        [true, false]
    );
}

#[test]
fn a_read_only_member_whom_the_custodian_adds_can_write_as_the_heir() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    let (gus, fay) = (stage.hire("Gus"), stage.hire("Fay"));
    let circle = stage.circle(&gus, &[]);
    ada.revoke(&[gus.user().unwrap()], &[]).unwrap();
    let vault = join(&paper);
    stage.sync(&[&ada, &vault]);
    vault.reset(circle.into()).unwrap();
    vault.add_read_only(circle, &[fay.user().unwrap()]).unwrap();
    stage.sync(&[&vault, &fay]);
    run(
        &fay,
        &format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'mine')"),
    );
    stage.sync(&[&fay, &vault]);
    assert_eq!(column(&vault, "SELECT body FROM note"), ["mine".into()]);
}

#[test]
fn cancelling_a_code_that_has_just_been_used_revokes_whoever_used_it() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let codes = [
        ben.paper_key(),
        ben.link(Invitation::WEEK),
        ada.invite("Eve", false, Invitation::WEEK),
    ];
    stage.sync(&[&ben, &ada]);
    for code in codes.map(|it| it.unwrap().code) {
        let item = ada.revoke(&[], &[id_of(&code)]).unwrap();
        let finder = join(&code);
        stage.sync(&[&finder, &ada]);
        let state = ada.outbox_item(item).unwrap().unwrap().state;
        assert_eq!(state, ItemState::Applied);
        assert!(!is_in(&mut stage, &finder), "{}", code.kind);
    }
    assert!(is_in(&mut stage, &ben));
}

#[test]
fn a_revoked_keeper_who_is_let_back_in_is_no_keeper() {
    let mut stage = Stage::new();
    let (ada, kim) = (stage.ada.clone(), stage.hire("Kim"));
    let user = kim.user().unwrap();
    let replace = |stage: &mut Stage| {
        let code = ada.invite_replacement(user, Invitation::WEEK).unwrap().code;
        let new = join(&code);
        stage.sync(&[&ada, &new]);
        new.may_keep().unwrap()
    };
    ada.trust_keeper(user, true).unwrap();
    assert!(replace(&mut stage), "she was never without a device");
    ada.revoke(&[user], &[]).unwrap();
    assert!(!replace(&mut stage));
}

/// Ada and Bea are admins, each of whom may revoke `above` users on her own.
fn with_consent(above: u32) -> (Stage, [Device; 3]) {
    let mut stage = Stage::new();
    let (ada, bea, dan) = (stage.ada.clone(), stage.hire("Bea"), stage.hire("Dan"));
    ada.set_admin(bea.user().unwrap(), true).unwrap();
    ada.require_consent(Some(above)).unwrap();
    stage.sync(&[&ada, &bea, &dan]);
    (stage, [ada, bea, dan])
}

fn only_proposal(device: &Device) -> Position {
    let sql = "SELECT id FROM circlestore_proposals WHERE kind NOT IN ('revoked', 'removed')";
    match column(device, sql)[..] {
        [Value::Integer(id)] => Position(id.cast_unsigned()),
        ref others => panic!("the proposals are {others:?}"),
    }
}

#[test]
fn of_a_retraction_and_a_consent_that_cross_only_the_first_applies() {
    for is_retracted_first in [true, false] {
        let (mut stage, [ada, bea, dan]) = with_consent(1);
        let gone = stage.hire("Gone");
        for device in [&gone, &dan] {
            ada.revoke(&[device.user().unwrap()], &[]).unwrap();
        }
        stage.sync(&[&ada, &bea]);
        let proposal = only_proposal(&bea);
        let mut items = [
            (&bea, bea.consent_to(proposal).unwrap()),
            (&ada, ada.retract_proposal(proposal).unwrap()),
        ];
        items.rotate_left(is_retracted_first.into());
        stage.sync(&items.map(|(device, _)| device));
        let errors = items.map(|(device, id)| error_of(device, id));
        assert_eq!(errors, [None, Some("Superseded".into())]);
        assert_eq!(is_in(&mut stage, &dan), is_retracted_first);
    }
}

#[test]
fn one_admin_cannot_empty_a_circle_where_consent_is_required() {
    let (mut stage, [ada, _, dan]) = with_consent(0);
    let circle = stage.circle(&dan, &[]);
    stage.sync(&[&ada]);
    let users = [dan.user().unwrap()];
    let item = (ada.remove_members_with(circle, &users, Allow::DESTROY)).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("NeedsConsent"));
}

#[test]
fn one_admin_cannot_drop_circles_rows_where_consent_is_required() {
    let (mut stage, [ada, _, dan]) = with_consent(0);
    let circle = stage.circle(&dan, &[]);
    run(
        &dan,
        &format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'warfarin')"),
    );
    let item = ada.migrate_with("DROP TABLE note", Allow::DESTROY).unwrap();
    stage.sync(&[&dan, &ada, &dan]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("NeedsConsent"));
}

#[test]
fn one_admin_cannot_empty_a_circle_by_removing_all_but_one_and_revoking_her() {
    let (mut stage, [ada, bea, dan]) = with_consent(1);
    let eve = stage.hire("Eve");
    stage.sync(&[&dan]);
    let circle = stage.circle(&dan, &[&eve]);
    stage.sync(&[&ada]);
    ada.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada, &bea]);
    assert!(!is_in(&mut stage, &eve));
    bea.retract_proposal(only_proposal(&bea)).unwrap();
    stage.sync(&[&bea]);
    assert!(is_in(&mut stage, &eve), "the circle is gone");
}

// A limit of the security model: see admitted-11.
#[test]
#[should_panic(expected = "the circle is gone")]
fn one_admin_cannot_empty_a_circle_with_a_relays_help() {
    let (mut stage, [ada, _, dan]) = with_consent(1);
    let eve = stage.hire("Eve");
    stage.sync(&[&dan]);
    let circle = stage.circle(&dan, &[&eve]);
    stage.sync(&[&ada]);
    // Her device signs the revocation while Dan is still there, and the relay logs it after her tablet has removed him.
    let tablet = linked(&mut stage, &ada);
    stage.sync(&[&ada]);
    ada.revoke(&[eve.user().unwrap()], &[]).unwrap();
    let (script, sent) = Script::begin(&stage, &ada, Vec::new());
    drop(script);
    tablet
        .remove_members(circle, &[dan.user().unwrap()])
        .unwrap();
    stage.sync(&[&tablet]);
    force(&mut stage, sent[0].clone());
    stage.sync(&[&ada]);
    assert!(is_in(&mut stage, &eve), "the circle is gone");
}

#[test]
fn a_second_admin_can_consent_to_a_revocation_that_empties_a_circle() {
    let (mut stage, [ada, bea, dan]) = with_consent(5);
    let (eve, loner) = (stage.hire("Eve"), stage.hire("Loner"));
    stage.sync(&[&dan]);
    let circle = stage.circle(&dan, &[&eve]);
    stage.circle(&loner, &[]);
    stage.sync(&[&ada]);
    ada.remove_members(circle, &[dan.user().unwrap()]).unwrap();
    let items = [&loner, &eve].map(|it| ada.revoke(&[], &[it.id()]).unwrap());
    stage.sync(&[&ada, &bea]);
    let suspended = items.map(|it| ada.devices_suspended_by(it).unwrap());
    assert_eq!(suspended, [[loner.id()], [eve.id()]]);
    (bea.revoke_with(&[], &[loner.id()], &[], Allow::DESTROY)).unwrap();
    stage.sync(&[&bea]);
    bea.consent_to(only_proposal(&bea)).unwrap();
    stage.sync(&[&bea]);
    for device in [&loner, &eve] {
        assert!(!is_in(&mut stage, device) && device.status().unwrap().revoked);
    }
}

#[test]
fn one_admin_cannot_empty_a_circle_by_a_removal_and_a_replacement_code() {
    // A removal goes ahead of a code that is still pending.
    for is_code_first in [true, false] {
        let (mut stage, [ada, _, dan]) = with_consent(5);
        let eve = stage.hire("Eve");
        stage.sync(&[&dan]);
        let circle = stage.circle(&dan, &[&eve]);
        stage.sync(&[&ada]);
        let (dan, eve) = (dan.user().unwrap(), eve.user().unwrap());
        let code = ada.invite_replacement_with(eve, Invitation::WEEK, Allow::DESTROY);
        if is_code_first {
            stage.sync(&[&ada]);
        }
        let removal = ada.remove_members_with(circle, &[dan], Allow::DESTROY);
        stage.sync(&[&ada]);
        let second = match is_code_first {
            true => removal.unwrap(),
            false => code.unwrap().id,
        };
        let error = error_of(&ada, second);
        assert_eq!(error.as_deref(), Some("NeedsConsent"));
    }
}

#[test]
fn a_read_only_admin_needs_consent_to_inherit_a_circle_by_a_revocation() {
    let (mut stage, [ada, bea, dan]) = with_consent(5);
    let circle = stage.circle(&dan, &[]);
    dan.add_read_only(circle, &[ada.user().unwrap()]).unwrap();
    stage.sync(&[&dan, &ada]);
    let manages = || {
        column(
            &ada,
            "SELECT name FROM circlestore_members WHERE role = 'manager'",
        )
    };
    ada.revoke_with(&[dan.user().unwrap()], &[], &[], Allow::DESTROY)
        .unwrap();
    stage.sync(&[&ada, &bea]);
    assert_eq!(manages(), ["Dan".into()]);
    bea.consent_to(only_proposal(&bea)).unwrap();
    stage.sync(&[&bea, &ada]);
    assert_eq!(manages(), ["Ada".into()]);
}

#[test]
fn cancelling_an_admins_invite_that_has_been_used_revokes_whom_its_user_has_invited() {
    for (is_by_user, is_in_flight) in [(false, false), (true, false), (false, true)] {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let code = ada.invite("Eve", true, Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada]);
        let item = match is_by_user {
            true => ada.revoke(&[ada.find_user("Eve").unwrap()], &[]),
            false => ada.revoke(&[], &[id_of(&code)]),
        };
        let invited_by = |stage: &mut Stage, admin: &Device| {
            stage.sync(&[admin]);
            let made = admin.invite("Accomplice", true, Invitation::WEEK).unwrap();
            stage.sync(&[admin]);
            join(&made.code)
        };
        let second = invited_by(&mut stage, &join(&code));
        let third = invited_by(&mut stage, &second);
        if !is_in_flight {
            stage.sync(&[&third]);
        }
        let mut has_raced = !is_in_flight;
        let race = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
            let submits = |it: &ToRelay| matches!(it, ToRelay::Submit { .. });
            if messages.iter().any(submits) && !std::mem::replace(&mut has_raced, true) {
                stage.sync(&[&third]);
            }
        };
        stage.sync_with(&ada, race).unwrap();
        let left = [&second, &third, &ben].map(|it| is_in(&mut stage, it));
        assert_eq!(left, [false, false, true]);
        let listed = ada.descendants_revoked_by(item.unwrap()).unwrap();
        assert!(listed.contains(&third.id()) && !listed.contains(&id_of(&code)));
    }
}

#[test]
fn revoking_an_admins_lost_phone_ends_nobody_whom_she_has_invited() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let tablet = linked(&mut stage, &ada);
    tablet.revoke(&[], &[ada.id()]).unwrap();
    stage.sync(&[&tablet]);
    assert!(is_in(&mut stage, &ben));
}

#[test]
fn a_revocation_lists_a_paper_key_that_it_spares_even_if_its_author_had_not_heard_of_it() {
    let mut stage = Stage::new();
    let (ada, phone) = (stage.ada.clone(), stage.hire("Bea"));
    ada.revoke(&[], &[phone.id()]).unwrap();
    let paper = phone.paper_key().unwrap().code;
    stage.sync(&[&phone, &ada]);
    let spared = "SELECT value FROM circlestore_outbox, json_each(content, '$.spared')";
    assert_eq!(column(&ada, spared), [id_of(&paper).to_string().into()]);
}

#[test]
fn the_custodian_can_give_a_circle_back_to_a_member_whom_an_admin_removed_and_who_has_new_keys() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let paper = ada.name_custodian("Vault").unwrap().code;
    let gus = stage.hire("Gus");
    let (circle, users) = (stage.circle(&gus, &[]), [gus.user().unwrap()]);
    stage.sync(&[&ada]);
    ada.remove_members(circle, &users).unwrap();
    let code = ada.invite_replacement(users[0], Invitation::WEEK).unwrap();
    let (gus, vault) = (join(&code.code), join(&paper));
    stage.sync(&[&ada, &gus, &vault]);
    let first = vault.add_members(circle, &users, true);
    stage.sync(&[&vault]);
    let items = [
        first,
        vault.remove_members(circle, &users),
        vault.add_members(circle, &users, true),
    ];
    stage.sync(&[&vault, &gus]);
    let errors = items.map(|it| error_of(&vault, it.unwrap()));
    assert_eq!(errors, [Some("KeysChanged".into()), None, None]);
    assert_eq!(column(&gus, "SELECT id FROM circlestore_circles").len(), 1);
}

#[test]
fn a_used_link_opens_no_key_that_seals_a_circles_later_writes() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let circle = stage.circle(&ada, &[]);
    try_a_used_link(&mut stage, &ada, circle.into());
}

#[test]
fn nor_does_it_if_its_user_has_too_many_circles_to_open_an_epoch_in_each() {
    let mut stage = Stage::new();
    let ann = stage.hire("Ann");
    let circles = Vec::from_iter((0..130).map(|_| ann.create_circle("Team").unwrap()));
    try_a_used_link(&mut stage, &ann, circles[77].into());
    let records = stage.engine.full_records(ann.store());
    let changes = records.iter().filter_map(|it| it.record.entry.roster());
    assert_eq!(changes.filter_map(|it| it.change.opening()).count(), 1);

    let third = stage.link(&ann);
    stage.sync(&[&third]);
    assert_eq!(column(&third, "SELECT body FROM note"), ["later".into()]);
}

#[test]
fn a_pass_whose_invite_was_cancelled_does_not_keep_a_used_links_key_in_use() {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let circle = stage.circle(&ann, &[]);
    ada.invite("Eve", false, Invitation::WEEK).unwrap();
    stage.sync(&[&ada, &ann]);
    let eve = [ann.find_user("Eve").unwrap()];
    ann.add_members(circle, &eve, false).unwrap();
    stage.sync(&[&ann]);
    ada.revoke(&eve, &[]).unwrap();
    stage.sync(&[&ada, &ann]);
    run(
        &ann,
        &format!("INSERT INTO note VALUES ('{circle}', 'e', 'earlier')"),
    );
    stage.sync(&[&ann]);
    try_a_used_link(&mut stage, &ann, circle.into());
}

#[test]
fn the_used_links_key_ends_once_a_pass_that_was_out_at_the_join_is_used_or_of_no_use() {
    for end in ["code cancelled", "joined and revoked", "removed", "entered"] {
        let mut stage = Stage::new();
        let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
        let circle = stage.circle(&ann, &[]);
        let invite = ada.invite("Eve", false, Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada, &ann]);
        let eve = [ann.find_user("Eve").unwrap()];
        ann.add_members(circle, &eve, false).unwrap();
        let tablet = stage.link(&ann);
        stage.sync(&[&tablet]);
        let mut reader = Mallory::hired(&mut stage);
        let mut open_epoch = |stage: &Stage| {
            let now = circlestore_protocol::Rosters::NOW;
            reader.rosters(stage).open_epoch(circle.into(), now)
        };
        let wrapped_for_the_link = open_epoch(&stage).unwrap();
        match end {
            "code cancelled" => _ = ada.revoke(&[], &[invite.id()]).unwrap(),
            "removed" => _ = ann.remove_members(circle, &eve).unwrap(),
            _ => {
                let device = join(&invite);
                stage.sync(&[&device, &ada]);
                match end {
                    "entered" => _ = device.enter_with(&ann.pass_for(eve[0])).unwrap(),
                    _ => _ = ada.revoke(&eve, &[]).unwrap(),
                }
                stage.sync(&[&device]);
            }
        }
        stage.sync(&[&ada, &ann, &tablet]);
        assert_ne!(open_epoch(&stage), Some(wrapped_for_the_link), "{end}");
    }
}

#[test]
fn one_new_key_of_the_store_ends_what_all_codes_open_that_were_used_ten_minutes_before() {
    let (mut stage, clock) = (Stage::new(), Arc::new(Ahead::default()));
    let ada = stage.ada.clone();
    let ann = stage.hire_with("Ann", clock.clone());
    let code = ann.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[&ann]);
    let kept = stage.engine.full_records(ada.store()).last().unwrap().wraps[0]
        .wrap
        .clone();
    assert!(kept.open(&Identity::from_seed(code.seed)).is_some());
    let memory = Connection::open_in_memory().unwrap();
    let tablet = Device::join_in(memory, clock.clone(), &code).unwrap();

    for (minutes, new_keys) in [(0, 0), (10, 1), (60, 1)] {
        clock.0.store(minutes * 60_000, Relaxed);
        stage.sync(&[&tablet, &ann, &ada]);
        run(&ada, "INSERT INTO note (body) VALUES ('later')");
        stage.sync(&[&ada]);
        let records = stage.engine.full_records(ada.store());
        let write = records.last().unwrap().record.entry.write().unwrap();
        assert_eq!(
            write.parts().next().unwrap().epoch.0,
            kept.epoch.0 + new_keys
        );
    }
    assert_eq!(column(&stage.hire("Ben"), "SELECT body FROM note").len(), 3);
}

// Known issue admitted-bb: the key stays in use for ten minutes.
#[test]
#[should_panic(expected = "the used link opens the key in use")]
fn a_used_link_opens_no_key_that_seals_the_stores_later_writes() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    try_a_used_link(&mut stage, &ada, Audience::Store);
}

fn try_a_used_link(stage: &mut Stage, maker: &Device, audience: Audience) {
    let code = maker.link(Invitation::WEEK).unwrap().code;
    stage.sync(&[maker]);
    let records = stage.engine.full_records(maker.store());
    let kept = (records.iter().flat_map(|it| &it.wraps))
        .find(|it| it.wrap.recipient == id_of(&code) && it.wrap.audience == audience);
    let kept = &kept.unwrap().wrap;
    stage.sync(&[&join(&code), maker]);
    run(
        maker,
        &format!("INSERT INTO note VALUES ('{audience}', 'n', 'later')"),
    );
    stage.sync(&[maker]);
    let records = stage.engine.full_records(maker.store());
    let write = records.last().unwrap().record.entry.write().unwrap();
    let is_in_use = write.parts().any(|it| it.epoch == kept.epoch);
    let is_open = kept.open(&Identity::from_seed(code.seed)).is_some();
    assert!(
        !(is_open && is_in_use),
        "the used link opens the key in use"
    );
}

#[test]
fn naming_a_keeper_takes_two_admins_where_consent_is_required() {
    let (mut stage, [ada, bea, dan]) = with_consent(0);
    let item = ada.trust_keeper(dan.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &bea]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("NeedsConsent"));
    bea.consent_to(only_proposal(&bea)).unwrap();
    stage.sync(&[&bea, &dan]);
    assert!(dan.may_keep().unwrap());
}

#[test]
fn a_read_only_admin_cannot_make_herself_a_circles_manager_by_removing_the_others() {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let circle = stage.circle(&ann, &[]);
    ann.add_read_only(circle, &[ada.user().unwrap()]).unwrap();
    stage.sync(&[&ann, &ada]);
    let item = ada.remove_members(circle, &[ann.user().unwrap()]).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("NotPermitted"));
}

#[test]
fn a_read_only_admin_cannot_make_herself_a_circles_manager_by_revoking_the_others() {
    let mut stage = Stage::new();
    let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
    let circle = stage.circle(&ann, &[]);
    ann.add_read_only(circle, &[ada.user().unwrap()]).unwrap();
    stage.sync(&[&ann, &ada]);
    ada.revoke(&[ann.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    let managers = "SELECT name FROM circlestore_members WHERE role = 'manager'";
    assert_eq!(column(&ada, managers), ["Ann".into()]);
}

#[test]
fn a_paper_key_that_a_thief_makes_on_a_users_only_phone_reads_nothing_after_that_phones_revocation()
{
    let mut stage = Stage::new();
    let (ada, stolen) = (stage.ada.clone(), stage.hire("Bea"));
    ada.revoke(&[], &[stolen.id()]).unwrap();
    let paper = stolen.paper_key().unwrap().code;
    stage.sync(&[&stolen, &ada]);
    run(&ada, "INSERT INTO note (body) VALUES ('later')");
    stage.sync(&[&ada]);
    let thief = join(&paper);
    assert!(!is_in(&mut stage, &thief), "the thief is in");
    assert_eq!(column(&thief, "SELECT body FROM note"), []);
}

#[test]
fn a_consent_that_is_on_its_way_when_its_proposal_is_retracted_has_no_effect() {
    let (mut stage, [ada, bea, dan]) = with_consent(1);
    let gone = stage.hire("Gone");
    for device in [&gone, &dan] {
        ada.revoke(&[device.user().unwrap()], &[]).unwrap();
    }
    stage.sync(&[&ada, &bea]);
    let proposal = only_proposal(&bea);
    bea.consent_to(proposal).unwrap();
    ada.retract_proposal(proposal).unwrap();
    let race = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        if (messages.iter()).any(|it| matches!(it, ToRelay::Submit { .. })) {
            stage.sync(&[&ada]);
        }
    };
    stage.sync_with(&bea, race).unwrap();
    assert!(is_in(&mut stage, &dan), "Dan is revoked");
}

/// A backup that holds the migration is in the same state, and its original has shown it as rejected.
#[test]
fn a_destructive_migration_that_has_needed_consent_is_not_sent_once_consent_is_off() {
    for is_behind_its_own_consent in [false, true] {
        let (mut stage, [ada, bea, _]) = with_consent(0);
        let (first, second) = match is_behind_its_own_consent {
            true => (&bea, &ada),
            false => (&ada, &bea),
        };
        first.require_consent(None).unwrap();
        stage.sync(&[first, second]);
        second.consent_to(only_proposal(second)).unwrap();
        let item = ada.migrate_with("DROP TABLE note", Allow::DESTROY).unwrap();
        stage.sync(&[second, &ada]);
        let expected = (!is_behind_its_own_consent).then_some("NeedsConsent");
        assert_eq!(error_of(&ada, item).as_deref(), expected);
    }
}

#[test]
fn an_appointment_that_has_waited_does_not_undo_a_later_standing_down() {
    for appoint in [Device::set_admin, Device::trust_keeper] {
        let mut stage = Stage::new();
        let (ada, bea, dan) = (stage.ada.clone(), stage.hire("Bea"), stage.hire("Dan"));
        ada.set_admin(bea.user().unwrap(), true).unwrap();
        stage.sync(&[&ada, &bea]);
        let user = dan.user().unwrap();
        let stale = appoint(&ada, user, true).unwrap();
        for is_given in [true, false] {
            appoint(&bea, user, is_given).unwrap();
        }
        stage.sync(&[&bea, &ada, &dan]);
        assert_eq!(error_of(&ada, stale).as_deref(), Some("Superseded"));
        assert!(!dan.may_keep().unwrap());

        // Her own changes of mind count in their order.
        for is_given in [true, false, true] {
            appoint(&ada, user, is_given).unwrap();
        }
        stage.sync(&[&ada, &dan]);
        assert!(dan.may_keep().unwrap());
    }
}

#[test]
fn a_revocation_passes_a_write_that_waits_for_its_device_to_catch_up() {
    let mut stage = Stage::new();
    let (ada, ann, bea) = (stage.ada.clone(), stage.hire("Ann"), stage.hire("Bea"));
    let circle = stage.circle(&ada, &[&ann]);
    let insert = |id| format!("INSERT INTO note VALUES ('{circle}', '{id}', NULL)");
    stage.sync(&[&ann]);
    run(&ann, &insert("taken"));
    stage.sync(&[&ann]);
    let spanning = format!("INSERT INTO notice VALUES ('n', NULL); {}", insert("taken"));
    run(&ada, &spanning);
    ada.revoke(&[bea.user().unwrap()], &[]).unwrap();

    stage.lie = Box::new(|message| {
        if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
            *message = ToDevice::Wait;
        }
    });
    let _ = stage.sync_with(&ada, |_, _| {});
    stage.lie = Box::new(|_| {});
    assert!(!is_in(&mut stage, &bea));
}

#[test]
fn every_revocation_passes_such_a_write_even_if_it_names_someone_who_is_already_out() {
    for batches in [&[&[0][..], &[1], &[2]][..], &[&[0, 1, 2]]] {
        let mut stage = Stage::new();
        let (ada, ann) = (stage.ada.clone(), stage.hire("Ann"));
        let leavers = ["Bea", "Cy", "Di"].map(|name| stage.hire(name));
        let circle = stage.circle(&ada, &[&ann]);
        ada.set_admin(ann.user().unwrap(), true).unwrap();
        stage.sync(&[&ada, &ann]);
        let insert = format!("INSERT INTO note VALUES ('{circle}', 'taken', NULL)");
        run(&ann, &insert);
        ann.revoke(&[leavers[0].user().unwrap()], &[]).unwrap();
        stage.sync(&[&ann]);
        run(
            &ada,
            &format!("INSERT INTO notice VALUES ('n', NULL); {insert}"),
        );
        for batch in batches {
            let users = Vec::from_iter(batch.iter().map(|it| leavers[*it].user().unwrap()));
            ada.revoke(&users, &[]).unwrap();
        }

        stage.lie = Box::new(|message| {
            if matches!(message, ToDevice::Block(_) | ToDevice::Private(_)) {
                *message = ToDevice::Wait;
            }
        });
        let _ = stage.sync_with(&ada, |_, _| {});
        stage.lie = Box::new(|_| {});
        for leaver in &leavers {
            assert!(!is_in(&mut stage, leaver), "{batches:?}");
        }
    }
}

#[test]
fn a_keeper_who_was_named_before_her_keys_changed_is_not_trusted_with_the_new_ones() {
    let mut stage = Stage::new();
    let (ada, al, kim) = (stage.ada.clone(), stage.hire("Al"), stage.hire("Kim"));
    let user = kim.user().unwrap();
    ada.set_admin(al.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &al]);
    let naming = al.trust_keeper(user, true).unwrap();
    let new = join(&ada.invite_replacement(user, Invitation::WEEK).unwrap().code);
    stage.sync(&[&ada, &new, &al, &new]);
    let error = al.outbox_item(naming).unwrap().unwrap().error;
    assert_eq!(error.as_deref(), Some("KeysChanged"));
    assert!(!new.may_keep().unwrap());
}

#[test]
fn a_join_that_races_a_new_key_reads_only_the_changes_since_its_last_try() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let circle = stage.circle(&ada, &[]);
    run(
        &ada,
        &format!("INSERT INTO note VALUES ('{circle}', 'n', 'mine')"),
    );
    let (tablet, foundings) = (stage.link(&ada), Rc::new(Cell::new(0)));
    let counted = foundings.clone();
    stage.lie = Box::new(move |message| {
        if let ToDevice::Rosters { entries, .. } = message {
            let first = entries.iter().filter(|it| it.position == Position(1));
            counted.set(counted.get() + first.count());
        }
    });
    let mut races = 3;
    let race = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        if races > 0
            && messages
                .iter()
                .any(|it| matches!(it, ToRelay::Enrol { .. }))
        {
            races -= 1;
            ada.reset(circle.into()).unwrap();
            stage.sync(&[&ada]);
        }
    };
    stage.sync_with(&tablet, race).unwrap();
    assert_eq!(column(&tablet, "SELECT body FROM note"), ["mine".into()]);
    assert_eq!((races, foundings.get()), (0, 1));
}
