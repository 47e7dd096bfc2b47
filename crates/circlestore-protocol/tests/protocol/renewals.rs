//! Inviting someone again under the user id of an invite that has ended unused.

use circlestore_protocol::{Rejection::*, *};

use crate::{log::*, recovery::enter};

/// Bob manages a circle with Ada in it, and has kept a manager's place for someone whose invite from Ada has since ended.
/// Returns Bob, a second admin outside the circle, that invite and the circle.
fn with_an_ended_invite() -> (Log, [usize; 3], CircleId) {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let eve = log.enrol(true);
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    log.change(bob, log.add(circle, ADA, false)).unwrap();
    let first = log.invite(ADA, false).unwrap();
    log.change(bob, log.add(circle, first, true)).unwrap();
    assert!(log.holds(first, circle, 0));
    end(&mut log, first);
    (log, [bob, eve, first], circle)
}

fn end(log: &mut Log, code: usize) {
    log.change(ADA, log.revoke_device(code)).unwrap();
}

fn renew(log: &mut Log, admin: usize, whom: usize) -> Result<usize, Denial> {
    let user = log.user(whom);
    if log.epoch(STORE).is_none() {
        log.change(ADA, open(STORE)).unwrap();
    }
    log.code(admin, |keys| Intent::Renew {
        keys,
        expires: 9,
        user,
    })
}

#[test]
fn she_joins_under_her_first_id_and_only_by_her_latest_code() {
    let (mut log, [bob, eve, first], _) = with_an_ended_invite();
    assert_eq!(renew(&mut log, bob, first), rejected(NotPermitted));
    let second = renew(&mut log, ADA, first).unwrap();
    assert_eq!(renew(&mut log, eve, first), rejected(Superseded));
    log.change(eve, log.revoke(first)).unwrap();
    let third = renew(&mut log, eve, first).unwrap();
    for code in [first, second] {
        assert_eq!(log.join(code), rejected(InviteEnded));
    }
    let joined = log.join(third).unwrap();
    assert_eq!(log.user(joined), UserId::enrolled_by(log.id(first)));
    assert_eq!(renew(&mut log, ADA, first), rejected(Superseded));
    assert_eq!(renew(&mut log, ADA, bob), rejected(Superseded));
    log.snapshot(ADA, STORE).unwrap();
    assert_eq!(log.newcomer(joined).unwrap().store(), log.rosters.store());
}

#[test]
fn an_admin_who_renews_an_invite_and_uses_it_does_not_get_the_places_of_the_first() {
    let (mut log, [bob, eve, first], circle) = with_an_ended_invite();
    let second = renew(&mut log, eve, first).unwrap();
    let joined = log.join(second).unwrap();
    assert_eq!(log.role(joined, circle), None);
    assert_eq!(
        log.rosters
            .access(log.id(joined), circle.into(), Rosters::NOW),
        None
    );
    assert_eq!(
        log.change(joined, enter(&log, circle, bob, joined)),
        rejected(AccessLost)
    );
    // The first code had the circle's key, so that epoch stays closed once the place is gone.
    assert_eq!(log.epoch(circle), None);
    log.snapshot(bob, circle).unwrap();
    assert_eq!(log.epoch(circle), None);
    log.change(bob, open(circle)).unwrap();
    for holder in [second, joined] {
        assert!(!log.holds(holder, circle, 0) && !log.holds(holder, circle, 1));
    }
    assert!(!log.holds(first, circle, 1));
}

#[test]
fn she_is_added_again_like_any_invited_person() {
    for is_by_an_outsider in [false, true] {
        let (mut log, [bob, eve, first], circle) = with_an_ended_invite();
        let second = renew(&mut log, if is_by_an_outsider { eve } else { ADA }, first).unwrap();
        log.change(bob, open(circle)).unwrap();
        log.change(bob, log.add(circle, second, true)).unwrap();
        assert_eq!(log.holds(second, circle, 1), !is_by_an_outsider);
        let joined = log.join(second).unwrap();
        if is_by_an_outsider {
            assert_eq!(log.role(joined, circle), None);
            log.change(joined, enter(&log, circle, bob, joined))
                .unwrap();
        }
        assert_eq!(log.role(joined, circle), Some(Role::Manager));
        assert!(log.holds(joined, circle, 1));
        // A newcomer can tell that she may sign for the circle.
        log.snapshot(joined, circle).unwrap();
        assert_eq!(
            log.newcomer(bob).unwrap().circle(circle),
            log.rosters.circle(circle)
        );
    }
}

#[test]
fn an_admin_and_a_relay_cannot_date_a_renewal_before_an_add_that_a_device_has_read() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let eve = log.enrol(true);
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    log.change(bob, log.add(circle, ADA, false)).unwrap();
    let first = log.invite(ADA, false).unwrap();
    let mut fork = log.clone();
    for name in ["One", "Two", "Three"].map(String::from) {
        let decided_at = log.head();
        log.change(
            bob,
            Intent::Rename {
                circle,
                name,
                decided_at,
            },
        )
        .unwrap();
    }
    log.change(bob, log.add(circle, first, false)).unwrap();

    end(&mut fork, first);
    let second = renew(&mut fork, eve, first).unwrap();
    assert!(fork.head() < log.head());
    fork.link(eve);
    fork.link(eve);
    fork.join(second).unwrap();
    fork.snapshot(eve, STORE).unwrap();
    let copy = fork.archive.copy(STORE).unwrap();
    let adopted = log
        .rosters
        .clone()
        .adopt(&copy, log.id(bob), Position::START);
    assert_eq!(adopted.err(), Some(Denial::Forked));

    // A new device takes that store, and then refuses the true circle, whose entries name the first invite.
    let mut rosters = Rosters::new(log.rosters.id());
    rosters.adopt(&copy, log.id(bob), Position::START).unwrap();
    assert!(log.catch_up(bob, &mut rosters.clone()).is_err());
    log.snapshot(bob, circle).unwrap();
    assert!(log.catch_up(bob, &mut rosters).is_err());
}

#[test]
fn the_roster_knows_from_where_rows_could_name_a_user_after_it_has_forgotten_her_invite() {
    let mut log = Log::new();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    let code = log.invite(ADA, false).unwrap();
    let (user, invited_at) = (log.user(code), log.head());
    log.link(ADA);
    let joined = log.join(code).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    let rosters = log.newcomer(joined).unwrap();
    assert!(rosters.store().principal(log.id(code)).is_none());
    assert!(!rosters.store().knew_of(user, invited_at));
    assert!(rosters.store().knew_of(user, invited_at.next()));
}
