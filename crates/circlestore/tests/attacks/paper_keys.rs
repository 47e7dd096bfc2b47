//! A paper key that outlasts its user's last device may be a thief's.

use std::{collections::BTreeMap, sync::Arc};

use circlestore::{
    Audience, CircleId, Code, Device, FeedKind, Invitation, SyncStatus, SystemEntropy, Value,
    WriteId,
};
use circlestore_protocol::message::ToRelay;
use rusqlite::Connection;

use crate::stage::{Stage, column, eager, run};

fn join(stage: &mut Stage, code: &Code) -> Device {
    let database = Connection::open_in_memory().unwrap();
    let device = Device::join_in(database, Arc::new(SystemEntropy), code).unwrap();
    try_sync(stage, &device);
    device
}

fn try_sync(stage: &mut Stage, device: &Device) -> SyncStatus {
    stage.sync_with(device, |_, _| {}).unwrap()
}

fn write(stage: &mut Stage, device: &Device, audience: impl Into<Audience>, body: &str) {
    try_sync(stage, device);
    run(device, &insert(audience.into(), body));
    try_sync(stage, device);
}

fn insert(audience: Audience, body: &str) -> String {
    format!("INSERT INTO note (audience, body) VALUES ('{audience}', '{body}')")
}

fn texts(device: &Device, sql: &str) -> Vec<String> {
    let text = |value: &Value| value.as_text().unwrap().to_owned();
    column(device, sql).iter().map(text).collect()
}

fn notes(device: &Device) -> Vec<String> {
    texts(device, "SELECT body FROM note ORDER BY body")
}

fn number_of(device: &Device) -> String {
    let user = device.user().unwrap();
    let sql = format!("SELECT safety_number FROM circlestore_users WHERE id = '{user}'");
    texts(device, &sql).remove(0)
}

fn error_of(device: &Device, id: WriteId) -> Option<String> {
    device.outbox_item(id).unwrap().unwrap().error
}

/// Confirms a device by the number that it shows. Returns the audiences, or the error's name.
fn confirm(stage: &mut Stage, by: &Device, device: &Device) -> Result<Vec<Audience>, &'static str> {
    try_sync(stage, by);
    let queued = by.confirm_user(device.user().unwrap(), Some(&number_of(device)));
    let queued = queued.map_err(|error| error.name())?;
    try_sync(stage, by);
    try_sync(stage, device);
    assert!(queued.iter().all(|it| error_of(by, it.id).is_none()));
    Ok(queued.iter().map(|it| it.audience).collect())
}

/// Prints paper keys on a phone, which Ada then revokes.
fn lose<const KEYS: usize>(stage: &mut Stage, phone: &Device) -> [Code; KEYS] {
    let (ada, keys) = (stage.ada.clone(), [(); KEYS]);
    let keys = keys.map(|()| phone.paper_key().unwrap().code);
    stage.sync(&[phone, &ada]);
    ada.revoke(&[], &[phone.id()]).unwrap();
    stage.sync(&[&ada]);
    keys
}

/// Ben manages a circle that has Cleo. Ada is only the admin.
fn with_team() -> (Stage, [Device; 3], CircleId) {
    let mut stage = Stage::new();
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    let team = stage.circle(&ben, &[&cleo]);
    stage.sync(&[&cleo]);
    (stage, [ada, ben, cleo], team)
}

#[test]
fn a_paper_key_reads_nothing_new_until_an_admin_and_then_a_manager_confirm_its_device() {
    let (mut stage, [ada, ben, cleo], team) = with_team();
    let own = stage.circle(&cleo, &[]);
    write(&mut stage, &cleo, own, "a: own");
    write(&mut stage, &ben, team, "b: earlier");
    let [paper] = lose(&mut stage, &cleo);
    write(&mut stage, &ada, Audience::Store, "c: store");
    write(&mut stage, &ben, team, "d: team");

    let new = join(&mut stage, &paper);
    stage.sync(&[&ada, &ben]);
    try_sync(&mut stage, &new);
    assert_eq!(notes(&new), ["a: own"]);
    let waiting = "SELECT circle FROM circlestore_waiting WHERE reason = 'keys-changed'";
    assert_eq!(texts(&ada, waiting), ["store"]);
    assert_eq!(confirm(&mut stage, &ben, &new), Err("Unconfirmed"));

    assert_eq!(confirm(&mut stage, &ada, &new), Ok(vec![Audience::Store]));
    stage.sync(&[&ben]);
    write(&mut stage, &new, own, "e: own again");
    assert_eq!(notes(&new), ["a: own", "c: store", "e: own again"]);
    assert_eq!(texts(&ben, waiting), [team.to_string()]);

    assert_eq!(confirm(&mut stage, &ben, &new), Ok(vec![team.into()]));
    write(&mut stage, &new, team, "f: back");
    stage.sync(&[&new, &ben]);
    assert_eq!(notes(&new).len(), 6);
    assert_eq!(
        notes(&ben),
        ["b: earlier", "c: store", "d: team", "f: back"]
    );
    assert_eq!(confirm(&mut stage, &ben, &new), Err("NothingToConfirm"));
}

#[test]
fn a_paper_key_opens_its_users_own_circle_although_the_stores_latest_checkpoint_is_closed_to_it() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let own = stage.circle(&cleo, &[]);
    write(&mut stage, &cleo, own, "own");
    let [paper] = lose(&mut stage, &cleo);
    stage.rules = circlestore::CheckpointRules {
        keeper: true,
        ..eager()
    };
    for _ in 0..3 {
        write(&mut stage, &ada, Audience::Store, "later");
    }
    assert_eq!(notes(&join(&mut stage, &paper)), ["own"]);
}

#[test]
fn an_admins_paper_key_changes_nothing_until_another_admin_confirms_its_device() {
    let (mut stage, [ada, ben, cleo], team) = with_team();
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    stage.sync(&[&ada, &ben]);
    // A thief can sign the phone out himself.
    let paper = ben.paper_key().unwrap().code;
    ben.revoke(&[], &[ben.id()]).unwrap();
    assert_eq!(try_sync(&mut stage, &ben), SyncStatus::Revoked);

    let (thief, users) = (join(&mut stage, &paper), [cleo.user().unwrap()]);
    let refusals = [
        thief.execute(&insert(Audience::Store, "x"), &[]).map(drop),
        thief.execute(&insert(team.into(), "x"), &[]).map(drop),
        thief.revoke(&users, &[]).map(drop),
        thief.remove_members(team, &users).map(drop),
        thief.invite("Eve", false, Invitation::WEEK).map(drop),
        thief.link(Invitation::WEEK).map(drop),
        thief.paper_key().map(drop),
        thief.create_circle("Own").map(drop),
        (thief.confirm_user_unverified(thief.user().unwrap())).map(drop),
    ];
    for refusal in refusals {
        assert_eq!(refusal.map_err(|it| it.name()), Err("Unconfirmed"));
    }
    stage.sync(&[&ada]);
    let item = ada.set_admin(ada.user().unwrap(), false).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(error_of(&ada, item).as_deref(), Some("LastAdmin"));
}

#[test]
fn confirming_the_owners_device_ends_the_thiefs_device_and_his_other_paper_key() {
    let (mut stage, [ada, ben, cleo], team) = with_team();
    let adas = stage.circle(&ada, &[&cleo]);
    stage.sync(&[&cleo]);
    let [own, used, spare] = lose(&mut stage, &cleo);
    write(&mut stage, &ada, adas, "a");
    let (owner, thief) = (join(&mut stage, &own), join(&mut stage, &used));
    try_sync(&mut stage, &owner);
    assert_ne!(number_of(&owner), number_of(&thief));
    stage.sync(&[&ada]);
    let user = owner.user().unwrap();
    let refusals = [
        ada.confirm_user_unverified(user),
        ada.confirm_user(user, Some("1234")),
    ];
    assert_eq!(
        refusals.map(|it| it.unwrap_err().name()),
        ["WrongSafetyNumber"; 2]
    );

    let both = vec![Audience::Store, adas.into()];
    assert_eq!(confirm(&mut stage, &ada, &owner), Ok(both));
    assert_eq!(confirm(&mut stage, &ben, &thief), Err("WrongSafetyNumber"));
    assert_eq!(confirm(&mut stage, &ben, &owner), Ok(vec![team.into()]));
    write(&mut stage, &ben, team, "b");
    stage.sync(&[&owner]);
    assert_eq!(notes(&owner), ["a", "b"]);
    assert_eq!(try_sync(&mut stage, &thief), SyncStatus::Revoked);
    let database = Connection::open_in_memory().unwrap();
    let late = Device::join_in(database, Arc::new(SystemEntropy), &spare).unwrap();
    let ended = stage.sync_with(&late, |_, _| {}).unwrap_err();
    assert_eq!(ended.name(), "InviteEnded");
}

#[test]
fn no_add_gives_a_key_to_a_user_who_is_on_hold() {
    let (mut stage, [ada, ben, cleo], team) = with_team();
    let ([paper], users) = (lose(&mut stage, &cleo), [cleo.user().unwrap()]);
    let other = stage.circle(&ben, &[&cleo]);
    write(&mut stage, &ben, other, "other");
    write(&mut stage, &ben, team, "team");
    let new = join(&mut stage, &paper);
    confirm(&mut stage, &ada, &new).unwrap();
    stage.sync(&[&ben]);
    ben.add_members(team, &users, true).unwrap();
    stage.sync(&[&ben]);
    try_sync(&mut stage, &new);
    assert_eq!(notes(&new), [""; 0]);

    let removal =
        new.remove_members_with(team, &[ben.user().unwrap()], circlestore::Allow::DESTROY);
    try_sync(&mut stage, &new);
    assert_eq!(
        error_of(&new, removal.unwrap()).as_deref(),
        Some("Unconfirmed")
    );
    assert_eq!(confirm(&mut stage, &ben, &new).unwrap().len(), 2);
    assert_eq!(notes(&new), ["other", "team"]);
}

#[test]
fn a_member_confirms_a_circles_only_manager() {
    let (mut stage, [ada, ben, cleo], team) = with_team();
    let [paper] = lose(&mut stage, &ben);
    write(&mut stage, &cleo, team, "later");
    let new = join(&mut stage, &paper);
    confirm(&mut stage, &ada, &new).unwrap();
    let leaving = cleo.remove_members(team, &[cleo.user().unwrap()]).unwrap();
    stage.sync(&[&cleo]);
    assert_eq!(error_of(&cleo, leaving).as_deref(), Some("WouldDestroy"));

    assert_eq!(confirm(&mut stage, &cleo, &new), Ok(vec![team.into()]));
    new.add_members(team, &[ada.user().unwrap()], false)
        .unwrap();
    stage.sync(&[&new, &ada]);
    assert_eq!(notes(&ada), ["later"]);
}

#[test]
fn members_who_are_all_on_hold_confirm_each_other() {
    let (mut stage, [ada, ben, cleo], team) = with_team();
    let [bens] = lose(&mut stage, &ben);
    write(&mut stage, &cleo, team, "a");
    let [cleos] = lose(&mut stage, &cleo);
    let [ben, cleo] = [bens, cleos].map(|it| join(&mut stage, &it));
    for (by, device) in [(&ada, &ben), (&ada, &cleo), (&cleo, &ben), (&ben, &cleo)] {
        confirm(&mut stage, by, device).unwrap();
    }
    write(&mut stage, &ben, team, "b");
    stage.sync(&[&cleo]);
    assert_eq!([notes(&ben), notes(&cleo)], [["a", "b"], ["a", "b"]]);
}

#[test]
fn a_user_needs_no_confirmation_from_someone_whom_she_adds_to_her_own_circle() {
    let (mut stage, [ada, ben, _], _) = with_team();
    let dan = stage.hire("Dan");
    let own = stage.circle(&dan, &[]);
    let [paper] = lose(&mut stage, &dan);
    let new = join(&mut stage, &paper);
    confirm(&mut stage, &ada, &new).unwrap();
    new.add_members(own, &[ben.user().unwrap()], false).unwrap();
    write(&mut stage, &new, own, "shared");
    stage.sync(&[&ben]);
    assert_eq!(notes(&ben), ["shared"]);
}

#[test]
fn the_only_admin_and_a_custodian_who_has_signed_out_need_no_confirmation() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    let first = ada.name_custodian("Vault").unwrap().code;
    let ben = stage.hire("Ben");
    let (team, vault) = (stage.circle(&ben, &[&ada]), join(&mut stage, &first));
    let papers = [vault, ada].map(|device| {
        stage.sync(&[&device]);
        let paper = device.paper_key().unwrap().code;
        device.revoke(&[], &[device.id()]).unwrap();
        assert_eq!(try_sync(&mut stage, &device), SyncStatus::Revoked);
        paper
    });
    write(&mut stage, &ben, team, "later");
    for paper in papers {
        assert_eq!(notes(&join(&mut stage, &paper)), ["later"]);
    }
}

/// Ada, and a device that is on hold. It shows twelve notes of the store, and twelve of its user's own circle.
fn on_hold_after_a_long_log() -> (Stage, Device, Device) {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let own = stage.circle(&cleo, &[]);
    // The log must take several blocks.
    for number in 0..12 {
        let body = format!("{number} {}", "x".repeat(100_000));
        write(&mut stage, &ada, Audience::Store, &body);
        write(&mut stage, &cleo, own, &number.to_string());
    }
    let [paper] = lose(&mut stage, &cleo);
    write(&mut stage, &ada, Audience::Store, "withheld");
    let new = join(&mut stage, &paper);
    (stage, ada, new)
}

fn end_hold(stage: &mut Stage, ada: &Device, new: &Device) {
    stage.sync(&[ada]);
    (ada.confirm_user(new.user().unwrap(), Some(&number_of(new)))).unwrap();
    stage.sync(&[ada]);
}

const STORE_NOTES: &str = "SELECT 1 FROM note WHERE audience = 'store'";

#[test]
fn queries_and_writes_meet_no_earlier_state_when_a_hold_ends() {
    let (mut stage, ada, new) = on_hold_after_a_long_log();
    end_hold(&mut stage, &ada, &new);
    let count = "INSERT INTO note (audience, body)
                 SELECT 'store', 'counted ' || count(*) FROM note WHERE audience = 'store'";
    let (mut reached, mut has_written) = (new.status().unwrap().position, false);
    let mut look = || {
        let status = new.status().unwrap();
        assert!(status.position >= reached);
        reached = status.position;
        assert!(column(&new, STORE_NOTES).len() >= 12 + usize::from(has_written));
        let own = column(&new, "SELECT 1 FROM note WHERE audience <> 'store'");
        let ready = "SELECT 1 FROM circlestore_circles WHERE state = 'ready'";
        assert_eq!(own.len(), 12 * column(&new, ready).len().min(1));
        if !has_written && status.audiences[&Audience::Store].error.is_none() {
            run(&new, count);
            has_written = true;
        }
    };
    stage.sync_with(&new, |_, _| look()).unwrap();
    look();
    try_sync(&mut stage, &new);
    stage.sync(&[&ada]);
    assert_eq!(notes(&new).len(), 26);
    assert!(notes(&ada).contains(&"counted 12".into()));
}

#[test]
fn a_device_that_is_revoked_just_after_its_hold_shows_no_earlier_state() {
    let (mut stage, ada, new) = on_hold_after_a_long_log();
    end_hold(&mut stage, &ada, &new);
    // It has the last keys of its user's own circle, so a plain revocation would only suspend it.
    (ada.revoke_with(&[], &[new.id()], &[], circlestore::Allow::DESTROY)).unwrap();
    stage.sync(&[&ada]);
    let ended = stage.sync_with(&new, |_, _| match new.query(STORE_NOTES, &[]) {
        _ if new.status().unwrap().revoked => {}
        Ok(notes) => assert!(notes.rows.len() >= 12),
        Err(error) => assert_eq!(error.name(), "StoreReloading"),
    });
    assert_eq!(ended.unwrap(), SyncStatus::Revoked);
}

#[test]
fn a_device_on_hold_erases_its_rows_in_the_session_that_tells_it_of_its_users_revocation() {
    let (mut stage, ada, new) = on_hold_after_a_long_log();
    let users = [new.user().unwrap()];
    stage.sync(&[&ada]);
    (ada.revoke_with(&users, &[], &[], circlestore::Allow::DESTROY)).unwrap();
    stage.sync(&[&ada]);
    let mut sessions = 0;
    let ended = stage.sync_with(&new, |_, sent| {
        let greetings = sent.iter().filter(|it| matches!(it, ToRelay::Hello { .. }));
        sessions += greetings.count();
    });
    assert_eq!((ended.unwrap(), sessions), (SyncStatus::Revoked, 1));
    assert_eq!(column(&new, STORE_NOTES), []);
}

#[test]
fn a_device_that_is_erased_while_it_reads_the_store_again_keeps_its_position() {
    let (mut stage, ada, new) = on_hold_after_a_long_log();
    let reached = new.status().unwrap().position;
    end_hold(&mut stage, &ada, &new);
    (ada.revoke_with(&[], &[new.id()], &[], circlestore::Allow::DESTROY)).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(try_sync(&mut stage, &new), SyncStatus::Revoked);
    assert_eq!(new.status().unwrap().position, reached);
}

#[test]
fn a_feed_never_goes_back_when_a_hold_ends() {
    let (mut stage, ada, new) = on_hold_after_a_long_log();
    let (mut reached, mut copied) = (BTreeMap::new(), BTreeMap::new());
    let mut consume = || {
        for batch in new.feed("copy", Default::default()).unwrap().batches {
            if let FeedKind::Replace { audience, .. } = batch.kind {
                assert!(reached.insert(audience, batch.position) <= Some(batch.position));
                copied.insert(audience, 0);
            }
            for change in &batch.changes {
                let before = reached.insert(change.audience, batch.position);
                assert!(batch.kind.write().is_none() || before < Some(batch.position));
                *copied.get_mut(&change.audience).unwrap() += 1;
            }
            new.ack_feed("copy", batch.cursor).unwrap();
        }
        copied.values().sum::<usize>()
    };
    // The store's rows fill the first page.
    consume();
    assert_eq!(consume(), 24);

    end_hold(&mut stage, &ada, &new);
    stage.sync_with(&new, |_, _| _ = consume()).unwrap();
    consume();
    assert_eq!(consume(), 25);
}

// Known issue K80.
#[test]
#[should_panic(expected = "she sees nothing until she is confirmed")]
fn a_paper_key_on_hold_opens_its_users_own_circle_although_the_log_has_been_trimmed() {
    let (mut stage, [ada, _, cleo], _) = with_team();
    let own = stage.circle(&cleo, &[]);
    write(&mut stage, &cleo, own, "own");
    let [paper] = lose(&mut stage, &cleo);
    stage.rules = circlestore::CheckpointRules {
        keeper: true,
        ..eager()
    };
    for _ in 0..2 {
        write(&mut stage, &ada, Audience::Store, "store");
        (stage.relay).advance(2 * circlestore_relay::Limits::default().retention);
    }
    let new = join(&mut stage, &paper);
    let on_hold = new.query("SELECT body FROM note", &[]).map(|it| it.rows);
    confirm(&mut stage, &ada, &new).unwrap();
    assert_eq!(notes(&new), ["own", "store", "store"]);
    assert_eq!(
        on_hold.unwrap_or_default(),
        [["own".into()]],
        "she sees nothing until she is confirmed"
    );
}
