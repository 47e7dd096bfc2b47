//! Who may change the store's roster, and what follows.

use circlestore_protocol::{Rejection::*, *};

use crate::log::*;

#[test]
fn a_store_is_founded_once_and_only_by_the_owner_of_its_id() {
    let mut log = Log::new();
    let (found, other) = (log.entries[0].clone(), log.party());
    let again = log.forge(ADA, &found, |_| {});
    assert_eq!(log.admit(again), Err(Denial::Invalid));
    log.rosters = Rosters::new(log.rosters.id());
    assert_eq!(
        log.change(
            other,
            Intent::Found {
                name: "Eve".into(),
                schema: String::new(),
                start: circlestore_protocol::Start::Empty,
            }
        ),
        Err(Denial::Invalid)
    );
}

#[test]
fn only_an_admin_enrols_or_revokes_others() {
    let mut log = Log::new();
    let [bob, cy] = [(); 2].map(|()| log.enrol(false));
    assert_eq!(log.invite(bob, false), rejected(NotPermitted));
    assert_eq!(log.change(bob, log.revoke(cy)), rejected(NotPermitted));
    assert_eq!(
        log.change(bob, log.revoke_device(cy)),
        rejected(NotPermitted)
    );
    let as_a_user = Intent::Revoke {
        users: vec![UserId(log.id(cy).0)],
        devices: Vec::new(),
    };
    assert_eq!(log.change(bob, as_a_user), rejected(NotPermitted));
    assert_eq!(log.change(bob, log.revoke(bob)), Ok(()));
    assert_eq!(log.change(bob, open(STORE)), rejected(AccessLost));
}

#[test]
fn the_last_admin_stays_even_if_an_unused_code_would_make_another() {
    let mut log = Log::new();
    let (code, _link) = (log.invite(ADA, true).unwrap(), log.link(ADA));
    assert_eq!(log.change(ADA, log.revoke(ADA)), rejected(LastAdmin));
    assert_eq!(log.change(ADA, log.revoke_device(ADA)), rejected(LastAdmin));
    let eve = log.join(code).unwrap();
    let both = Intent::Revoke {
        users: vec![log.user(ADA), log.user(eve)],
        devices: Vec::new(),
    };
    assert_eq!(log.change(eve, both), rejected(LastAdmin));
    assert_eq!(log.change(eve, log.revoke(ADA)), Ok(()));
}

#[test]
fn a_code_works_once_closes_no_epoch_and_signs_nothing() {
    let mut log = Log::new();
    let code = log.link(ADA);
    assert_eq!(log.change(code, open(STORE)), rejected(AccessLost));
    let phone = log.join(code).unwrap();
    assert_eq!(
        (log.user(phone), log.epoch(STORE)),
        (log.user(ADA), Some(Epoch(0)))
    );
    assert_eq!(log.join(code), rejected(InviteEnded));
}

#[test]
fn a_code_dies_with_its_maker() {
    let mut log = Log::new();
    let eve = log.enrol(true);
    let codes = [log.invite(eve, true).unwrap(), log.link(eve)];
    let revocation = log.compose(ADA, log.revoke_device(eve)).unwrap();
    assert_eq!(
        log.rosters
            .store()
            .codes_ended_by(revocation.entry.roster().unwrap())
            .len(),
        2
    );
    log.admit(revocation).unwrap();
    assert_eq!(codes.map(|code| log.join(code)), [rejected(InviteEnded); 2]);
    assert_eq!(log.role(eve, STORE), None);
}

#[test]
fn a_relay_cannot_turn_an_overheard_join_into_its_own() {
    let mut log = Log::new();
    let code = log.invite(ADA, false).unwrap();
    let ((_, join), thief) = (log.joining(code).unwrap(), log.party());
    let thiefs = log.keys(thief);
    let stolen = log.forge(thief, &join, |roster| {
        let Change::Store(StoreChange::Join { keys, .. }) = &mut roster.change else {
            unreachable!()
        };
        *keys = thiefs;
    });
    assert_eq!(log.admit(stolen), Err(Denial::BadSignature));
}

#[test]
fn keys_that_were_ever_in_the_store_never_come_back() {
    let mut log = Log::new();
    let bob = log.enrol(false);
    log.change(ADA, log.revoke(bob)).unwrap();
    assert_eq!(
        log.change(
            ADA,
            Intent::Link {
                keys: log.keys(bob),
                expires: 9
            }
        ),
        Err(Denial::Invalid)
    );
}

#[test]
fn a_name_has_a_limit() {
    let mut log = Log::new();
    let create = |bytes| Intent::Create {
        name: "n".repeat(bytes),
    };
    assert_eq!(log.change(ADA, create(limits::NAME_BYTES)), Ok(()));
    assert_eq!(
        log.change(ADA, create(limits::NAME_BYTES + 1)),
        Err(Denial::Invalid)
    );
}
