//! Replacement codes, paper keys, invited members, the custodian, and admins who come and go.

use circlestore_protocol::{Rejection::*, *};

use crate::log::*;

pub fn confirm(log: &Log, circle: CircleId, whom: usize) -> Intent {
    let user = log.user(whom);
    let keys_changed = log
        .rosters
        .store()
        .user(user)
        .unwrap()
        .keys_changed()
        .unwrap();
    Intent::Confirm {
        circle,
        user,
        keys_changed,
        decided_at: log.head(),
    }
}

fn replace(log: &mut Log, whom: usize) -> usize {
    log.replacement(ADA, whom)
        .and_then(|code| log.join(code))
        .unwrap()
}

fn paper_key(log: &mut Log, who: usize) -> usize {
    log.code(who, |keys| Intent::PaperKey { keys }).unwrap()
}

fn custodian(log: &mut Log) -> Result<usize, Denial> {
    log.code(ADA, |keys| Intent::Custodian {
        keys,
        name: "Vault".into(),
    })
}

fn create(log: &mut Log, who: usize) -> Result<CircleId, Denial> {
    log.change(
        who,
        Intent::Create {
            name: "Ward".into(),
        },
    )?;
    Ok(log
        .entries
        .last()
        .unwrap()
        .entry
        .roster()
        .unwrap()
        .audience
        .circle()
        .unwrap())
}

#[test]
fn a_replacement_keeps_the_user_and_gets_no_circles_key_until_a_manager_confirms() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let code = log.replacement(ADA, cy).unwrap();
    assert_eq!(
        log.role(cy, circle),
        Some(Role::Member),
        "an unused code changes nothing"
    );
    log.change(bob, open(circle)).unwrap();

    let new = log.join(code).unwrap();
    assert_eq!(
        (log.user(new), log.role(new, circle), log.epoch(circle)),
        (log.user(cy), None, None)
    );
    assert_eq!(log.change(cy, open(STORE)), rejected(AccessLost));
    assert_eq!(
        log.rosters
            .visible_rosters(log.id(new), Position::START, log.head()),
        []
    );
    let (link, ask) = (
        log.link(new),
        Intent::AskKey {
            audience: circle.into(),
            epoch: Epoch(0),
        },
    );
    assert_eq!(log.change(new, ask), rejected(AccessLost));
    log.change(bob, open(circle)).unwrap();
    for party in [code, new, link] {
        assert!((0..3).all(|epoch| !log.holds(party, circle, epoch)));
    }

    assert_eq!(
        log.change(bob, log.add(circle, new, false)),
        rejected(KeysChanged)
    );
    for outsider in [ADA, dee] {
        assert_eq!(
            log.change(outsider, confirm(&log, circle, new)),
            rejected(NotPermitted)
        );
    }
    assert!(log.change(new, confirm(&log, circle, new)).is_err());
    log.change(bob, confirm(&log, circle, new)).unwrap();
    assert!(log.holds(new, circle, 0) && log.holds(link, circle, 2) && !log.holds(cy, circle, 2));
}

#[test]
fn a_confirmation_is_for_one_replacement_and_reopens_no_epoch() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let first = replace(&mut log, cy);
    let intent = confirm(&log, circle, first);
    let held_back = log.compose(bob, intent.clone()).unwrap();
    let second = replace(&mut log, cy);
    assert_eq!(log.admit(held_back), rejected(KeysChanged));
    assert_eq!(log.change(bob, intent), rejected(KeysChanged));

    log.change(bob, confirm(&log, circle, second)).unwrap();
    assert_eq!(log.epoch(circle), None, "her lost phone has that key");
}

#[test]
fn a_manager_whose_phone_was_revoked_first_comes_back_as_a_manager_unless_she_was_removed() {
    for is_removed in [false, true] {
        let (mut log, [bob, cy, _], circle) = Log::with_circle();
        log.change(ADA, log.revoke_device(bob)).unwrap();
        let new = replace(&mut log, bob);
        if is_removed {
            log.change(cy, log.remove(circle, bob)).unwrap();
            assert_eq!(
                log.change(cy, confirm(&log, circle, new)),
                rejected(Superseded)
            );
        } else {
            log.change(cy, confirm(&log, circle, new)).unwrap();
            assert_eq!(log.role(new, circle), Some(Role::Manager));
        }
    }
}

#[test]
fn a_replacement_code_is_an_admins_to_make_works_once_and_ends_the_others() {
    let (mut log, [bob, cy, _], _) = Log::with_circle();
    assert_eq!(log.replacement(bob, cy), rejected(NotPermitted));
    assert_eq!(log.replacement(ADA, ADA), rejected(NotPermitted));
    let paper = paper_key(&mut log, cy);
    let [used, spare] = [(); 2].map(|()| log.replacement(ADA, cy).unwrap());
    log.join(used).unwrap();
    for code in [used, spare, paper] {
        assert_eq!(log.join(code), rejected(InviteEnded));
    }
}

#[test]
fn a_paper_key_outlasts_every_device_and_keeps_its_users_circles_and_rights() {
    let mut log = Log::new();
    let circle = create(&mut log, ADA).unwrap();
    assert_eq!(log.change(ADA, log.revoke_device(ADA)), rejected(LastAdmin));
    let paper = paper_key(&mut log, ADA);
    log.change(ADA, log.revoke_device(ADA)).unwrap();
    assert!(
        !log.rosters
            .store()
            .principal(log.id(paper))
            .unwrap()
            .has_expired(u64::MAX)
    );

    let new = log.join(paper).unwrap();
    assert_eq!(
        (log.role(new, STORE), log.role(new, circle)),
        (Some(Role::Admin), Some(Role::Manager))
    );
    assert!(log.holds(new, circle, 0));
    assert_eq!(log.join(paper), rejected(InviteEnded));
}

#[test]
fn a_newcomer_agrees_on_a_hold_that_a_circles_snapshot_was_the_first_to_record() {
    let (mut log, [bob, ..], _) = Log::with_circle();
    let circle = create(&mut log, bob).unwrap();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    let paper = paper_key(&mut log, bob);
    log.change(ADA, log.revoke_device(bob)).unwrap();
    let new = log.join(paper).unwrap();
    assert!(log.rosters.is_on_hold(log.id(new), STORE, Rosters::NOW));
    let (user, device) = (log.user(bob), log.id(new));
    log.change(ADA, Intent::ConfirmDevice { user, device })
        .unwrap();
    log.snapshot(new, circle).unwrap();
    assert_eq!(log.newcomer(new).unwrap(), log.rosters);
}

#[test]
fn a_hold_outlasts_snapshots_and_no_entry_of_a_device_on_hold_stands() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    let paper = paper_key(&mut log, cy);
    log.change(ADA, log.revoke_device(cy)).unwrap();
    let new = log.join(paper).unwrap();
    let audiences = [(ADA, STORE), (bob, circle.into())];
    for (signer, audience) in audiences {
        log.change(signer, open(audience)).unwrap();
        log.snapshot(signer, audience).unwrap();
    }
    let (user, device) = (log.user(cy), log.id(new));
    let in_circle = Intent::Confirm {
        circle,
        user,
        keys_changed: log.rosters.enrolment(device),
        decided_at: log.head(),
    };
    let confirmations = [Intent::ConfirmDevice { user, device }, in_circle];
    for ((signer, audience), confirmation) in audiences.into_iter().zip(confirmations) {
        let is_on_hold =
            |log: &Log| (log.newcomer(bob).unwrap()).is_on_hold(device, audience, Rosters::NOW);
        assert!(is_on_hold(&log) && !log.holds(new, audience, 1));
        let ask = Intent::AskKey {
            audience,
            epoch: Epoch(1),
        };
        for intent in [open(audience), ask] {
            assert_eq!(log.change(new, intent), rejected(Unconfirmed));
        }
        assert!(log.change(new, confirmation.clone()).is_err());
        log.change(signer, confirmation).unwrap();
        assert!(log.holds(new, audience, 1));
        log.snapshot(signer, audience).unwrap();
        assert!(!is_on_hold(&log));
    }
}

#[test]
fn a_replacement_code_for_a_user_on_hold_gets_the_stores_keys_and_ends_her_hold() {
    let (mut log, [_, cy, _], _) = Log::with_circle();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    paper_key(&mut log, cy);
    log.change(ADA, log.revoke_device(cy)).unwrap();
    log.change(ADA, open(STORE)).unwrap();
    let code = log.replacement(ADA, cy).unwrap();
    let recipients = log.rosters.recipients(STORE, Rosters::NOW);
    assert!(recipients.contains(&log.id(code)));
    assert_eq!(recipients.len(), log.rosters.store().opening_size());
    let new = log.join(code).unwrap();
    log.change(new, open(STORE)).unwrap();
}

#[test]
fn revoking_a_user_ends_her_paper_key_and_the_replacement_codes_for_her() {
    let (mut log, [_, cy, _], _) = Log::with_circle();
    let codes = [paper_key(&mut log, cy), log.replacement(ADA, cy).unwrap()];
    log.change(ADA, log.revoke(cy)).unwrap();
    for code in codes {
        assert_eq!(log.join(code), rejected(InviteEnded));
    }
}

pub fn enter(log: &Log, circle: CircleId, manager: usize, whom: usize) -> Intent {
    let pass = Pass::new(&log.parties[manager].identity, log.user(whom));
    Intent::Enter { circle, pass }
}

#[test]
fn an_admin_who_uses_the_invite_of_a_person_in_a_circle_does_not_get_in() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let code = log.invite(ADA, false).unwrap();
    log.change(bob, log.add(circle, code, false)).unwrap();
    log.change(bob, open(circle)).unwrap();
    assert!(!log.holds(code, circle, 0) && !log.holds(code, circle, 1));

    let joined = log.join(code).unwrap();
    log.change(bob, open(circle)).unwrap();
    assert_eq!(log.role(joined, circle), None);
    assert!((0..3).all(|epoch| !log.holds(joined, circle, epoch)));
    let ask = Intent::AskKey {
        audience: circle.into(),
        epoch: Epoch(2),
    };
    assert_eq!(log.change(joined, ask), rejected(AccessLost));
    for other in [ADA, cy, joined] {
        assert_eq!(
            log.change(joined, enter(&log, circle, other, joined)),
            rejected(NotPermitted)
        );
    }
    // An app that adds whoever is missing from a team does not let her in either.
    log.change(bob, log.add(circle, joined, true)).unwrap();
    assert_eq!(log.role(joined, circle), None);
    assert!(!log.holds(joined, circle, 2));
}

#[test]
fn a_pass_brings_the_circles_key_with_no_member_online() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let code = log.invite(ADA, false).unwrap();
    log.change(bob, log.add(circle, code, true)).unwrap();
    let joined = log.join(code).unwrap();
    log.change(joined, enter(&log, circle, bob, joined))
        .unwrap();
    assert_eq!(log.role(joined, circle), Some(Role::Manager));
    assert!(log.holds(joined, circle, 0));

    log.change(bob, log.remove(circle, joined)).unwrap();
    assert_eq!(
        log.change(joined, enter(&log, circle, bob, joined)),
        rejected(AccessLost)
    );
}

#[test]
fn an_invite_alone_leads_into_a_circle_only_while_its_maker_is_in_it() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    log.change(bob, log.add(circle, ADA, false)).unwrap();
    let [early, late] = [(); 2].map(|()| log.invite(ADA, false).unwrap());
    for code in [early, late] {
        log.change(bob, log.add(circle, code, false)).unwrap();
        assert!(log.holds(code, circle, 0));
    }
    let joined = log.join(early).unwrap();
    assert_eq!(log.role(joined, circle), Some(Role::Member));

    log.change(bob, log.remove(circle, ADA)).unwrap();
    log.change(bob, open(circle)).unwrap();
    assert!(!log.holds(late, circle, 1));
    let joined = log.join(late).unwrap();
    assert_eq!(log.role(joined, circle), None);
    log.change(joined, enter(&log, circle, bob, joined))
        .unwrap();
    assert_eq!(log.role(joined, circle), Some(Role::Member));
}

#[test]
fn an_invite_that_is_used_while_the_add_is_on_its_way_still_needs_the_pass() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let code = log.invite(ADA, false).unwrap();
    let users = vec![log.user(code)];
    let add = Intent::Add {
        circle,
        users: users.clone(),
        role: Role::Member,
        decided_at: log.head(),
        invited: users,
    };
    let joined = log.join(code).unwrap();
    log.change(bob, add).unwrap();
    assert_eq!(log.role(joined, circle), None);
    assert!(!log.holds(joined, circle, 0));
}

#[test]
fn cancelling_an_invite_closes_the_epochs_of_the_circles_that_awaited_it() {
    let mut log = Log::new();
    let (circle, code) = (
        create(&mut log, ADA).unwrap(),
        log.invite(ADA, false).unwrap(),
    );
    log.change(ADA, log.add(circle, code, false)).unwrap();
    assert!(log.holds(code, circle, 0));
    log.change(ADA, log.revoke(code)).unwrap();
    assert_eq!(log.epoch(circle), None);
}

#[test]
fn a_custodian_can_be_named_only_before_anyone_else_is_invited_and_never_replaced() {
    let mut log = Log::new();
    log.invite(ADA, false).unwrap();
    assert_eq!(custodian(&mut log), rejected(NotPermitted));

    let mut log = Log::new();
    let vault = custodian(&mut log).unwrap();
    assert_eq!(custodian(&mut log), rejected(NotPermitted));
    assert_eq!(log.replacement(ADA, vault), rejected(NotPermitted));
    assert_eq!(
        log.change(ADA, log.set_admin(vault, true)),
        rejected(NotPermitted)
    );
    log.change(ADA, log.revoke(vault)).unwrap();
    log.change(ADA, open(STORE)).unwrap();
    assert_eq!(custodian(&mut log), rejected(NotPermitted));
    assert_eq!(log.replacement(ADA, vault), rejected(NotPermitted));
}

#[test]
fn the_custodian_is_in_every_circle_for_good_and_adds_only_to_an_empty_one() {
    let mut log = Log::new();
    let paper = custodian(&mut log).unwrap();
    let [bob, cy] = [(); 2].map(|()| log.enrol(false));
    let circle = create(&mut log, bob).unwrap();
    assert_eq!(
        log.change(bob, log.remove(circle, paper)),
        rejected(NotPermitted)
    );
    assert_eq!(
        log.change(bob, log.add(circle, paper, true)),
        rejected(NotPermitted)
    );
    assert!(
        !log.rosters
            .needs_vouch(circle.into(), log.user(bob), log.head(), Rosters::NOW)
    );

    let vault = log.join(paper).unwrap();
    assert!(log.rosters.is_read_only(log.id(vault), circle.into()));
    assert_eq!(
        log.change(vault, log.add(circle, cy, false)),
        rejected(NotPermitted)
    );
    log.change(ADA, log.revoke(bob)).unwrap();
    log.change(vault, log.add(circle, cy, false)).unwrap();
    assert_eq!(
        (log.role(cy, circle), log.role(vault, circle)),
        (Some(Role::Manager), Some(Role::Custodian))
    );
    assert!(log.holds(cy, circle, 0));
}

#[test]
fn an_admin_has_her_rights_only_from_her_appointment_until_she_is_stood_down() {
    let (mut log, [bob, _, dee], circle) = Log::with_circle();
    assert_eq!(
        log.change(dee, log.set_admin(dee, true)),
        rejected(NotPermitted)
    );
    assert_eq!(
        log.change(ADA, log.set_admin(ADA, false)),
        rejected(LastAdmin)
    );
    let cursor = log.head();
    log.change(ADA, log.set_admin(dee, true)).unwrap();
    let visible = log.rosters.visible_rosters(log.id(dee), cursor, log.head());
    assert_eq!(
        (visible[0].circle, visible[0].after),
        (circle, Position::START)
    );

    let (spare, appointed) = (log.invite(dee, true).unwrap(), log.head());
    let held_back = log.compose(dee, log.revoke(bob)).unwrap();
    log.change(ADA, log.set_admin(dee, false)).unwrap();
    assert_eq!(log.join(spare), rejected(InviteEnded));
    assert_eq!(log.admit(held_back.clone()), rejected(NotPermitted));
    let store = log.rosters.store();
    assert_eq!(
        [cursor, appointed, log.head()].map(|at| store.is_admin_at(log.user(dee), at)),
        [false, true, false]
    );
    assert_eq!(
        log.epoch(STORE),
        None,
        "her spanning writes must be judged again"
    );

    log.change(ADA, log.set_admin(dee, true)).unwrap();
    assert_eq!(log.admit(held_back), Err(Denial::Stale));
}

#[test]
fn a_store_can_limit_who_creates_circles() {
    let (mut log, [bob, cy, _], _) = Log::with_circle();
    let limit = |limited| Intent::Set(Setting::LimitCreators(limited));
    assert_eq!(log.change(bob, limit(true)), rejected(NotPermitted));
    log.change(ADA, limit(true)).unwrap();
    log.change(
        ADA,
        Intent::Grant {
            user: log.user(bob),
            right: Right::CreateCircles,
            granted: true,
        },
    )
    .unwrap();
    assert_eq!(create(&mut log, cy), rejected(NotPermitted));
    assert!(create(&mut log, bob).is_ok() && create(&mut log, ADA).is_ok());
    log.change(ADA, limit(false)).unwrap();
    assert!(create(&mut log, cy).is_ok());
}

#[test]
fn only_a_manager_renames_or_closes_and_a_write_from_before_a_closing_never_gets_in() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let decided_at = log.head();
    let close = |closed| Intent::Close {
        circle,
        closed,
        decided_at,
    };
    let rename = Intent::Rename {
        circle,
        name: "Night".into(),
        decided_at,
    };
    assert_eq!(log.change(cy, close(true)), rejected(NotPermitted));
    assert_eq!(log.change(cy, rename.clone()), rejected(NotPermitted));

    let write = log.write(cy, &[circle.into()]);
    let write = log.rosters.verify(write).unwrap();
    let check = |log: &Log| {
        log.rosters.check_part(
            &write,
            write.write().unwrap().parts().next().unwrap(),
            log.head().next(),
        )
    };
    log.change(bob, close(true)).unwrap();
    assert_eq!(check(&log), rejected(CircleClosed));
    log.change(bob, close(false)).unwrap();
    assert_eq!(check(&log), Err(Denial::Stale));

    log.change(bob, open(circle)).unwrap();
    let held_back = log.compose(bob, rename).unwrap();
    log.change(ADA, log.remove(circle, cy)).unwrap();
    assert_eq!(
        log.admit(held_back),
        Err(Denial::Stale),
        "Cy could read the new name"
    );
}
