//! Snapshots among honest people: who signs them, what they forget, and starting from one.

use circlestore_protocol::{codec::encode, *};

use crate::{log::*, recovery::enter};

/// Removes someone from the circle, opens the next epoch and adds her again.
pub fn churn(log: &mut Log, circle: CircleId, manager: usize, member: usize) {
    log.change(manager, log.remove(circle, member)).unwrap();
    log.change(manager, open(circle)).unwrap();
    log.change(manager, log.add(circle, member, false)).unwrap();
}

/// The user of `device` links another, and revokes the first.
pub fn change_phones(log: &mut Log, device: usize) -> usize {
    let code = log.link(device);
    let new = log.join(code).unwrap();
    log.change(new, log.revoke_device(device)).unwrap();
    log.change(new, open(STORE)).unwrap();
    new
}

#[test]
fn only_those_who_could_add_a_member_sign_a_snapshot() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    for outsider in [ADA, cy, dee] {
        assert_eq!(
            log.snapshot(outsider, circle),
            rejected(Rejection::NotPermitted)
        );
    }
    let keeper = Intent::Keeper {
        user: log.user(dee),
        trusted: true,
    };
    log.change(ADA, keeper).unwrap();
    assert_eq!(log.snapshot(dee, STORE), rejected(Rejection::NotPermitted));
    log.snapshot(bob, circle).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    assert_eq!(log.snapshot(ADA, STORE), Err(Denial::Unchanged));
}

#[test]
fn two_followers_share_a_roster_only_once_both_have_had_the_same_changes() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let (mut rosters, mut archive) = (log.rosters.clone(), log.archive.clone());
    let known = log.entries.len();
    churn(&mut log, circle, bob, cy);
    log.snapshot(bob, circle).unwrap();
    change_phones(&mut log, cy);
    log.snapshot(ADA, STORE).unwrap();
    let ahead = (&log.archive, &log.rosters);
    let is_shared = |rosters: &Rosters| {
        std::ptr::eq(
            rosters.circle(circle).unwrap(),
            log.rosters.circle(circle).unwrap(),
        )
    };

    for (position, next) in (1..).map(Position).zip(&log.entries).skip(known) {
        let audience = next.entry.roster().unwrap().audience;
        let before = encode(&(&rosters, &archive));
        assert!(!archive.share(&mut rosters, ahead, audience));
        assert_eq!(encode(&(&rosters, &archive)), before);
        let entry = rosters.verify(next.entry.clone()).unwrap();
        archive.apply(&mut rosters, &entry, position).unwrap();
    }
    assert!(!is_shared(&rosters));
    for audience in [STORE, circle.into()] {
        assert!(archive.share(&mut rosters, ahead, audience));
    }
    assert!(is_shared(&rosters));
    assert_eq!(encode(&(&archive, &rosters)), encode(&ahead));
}

#[test]
fn a_roster_under_steady_churn_stops_growing() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let mut sizes = Vec::new();
    for _ in 0..12 {
        churn(&mut log, circle, bob, cy);
        let code = log.link(dee);
        let spare = log.join(code).unwrap();
        log.change(dee, log.revoke_device(spare)).unwrap();
        log.change(ADA, open(STORE)).unwrap();
        log.snapshot(bob, circle).unwrap();
        log.snapshot(ADA, STORE).unwrap();
        let line = log.archive.copy(circle.into()).unwrap().line.len();
        sizes.push((log.rows.len(), line));
    }
    assert!(sizes[1..].iter().all(|size| *size == sizes[1]), "{sizes:?}");
}

#[test]
fn a_newcomer_who_starts_from_snapshots_has_the_rosters_of_one_who_followed() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let cy = change_phones(&mut log, cy);
    churn(&mut log, circle, bob, cy);
    let mut away = log.rosters.clone();
    log.change(bob, log.add(circle, dee, true)).unwrap();
    log.change(dee, log.remove(circle, bob)).unwrap();
    let eve = log.enrol(true);
    log.change(eve, log.set_admin(ADA, false)).unwrap();
    log.snapshot(dee, circle).unwrap();
    log.snapshot(eve, STORE).unwrap();
    churn(&mut log, circle, dee, cy);

    assert_eq!(log.newcomer(cy).unwrap(), log.rosters);
    log.catch_up(cy, &mut away).unwrap();
    assert_eq!(encode(&away), encode(&log.rosters));
}

#[test]
fn a_newcomer_counts_a_snapshot_as_its_followers_do_on_either_side_of_a_raise_and_of_a_restart() {
    let steps = [
        Intent::Set(Setting::Format(StoreFormat::SIX)),
        Intent::Restart(RestartStep::Begin),
        Intent::Restart(RestartStep::End),
    ];
    // Each bit says whether one roster gets a snapshot before one step, or after the last.
    for choice in 0..1 << 8 {
        let (mut log, [bob, cy, _], circle) = Log::with_circle();
        let mut away = log.rosters.clone();
        for (index, step) in steps.iter().map(Some).chain([None]).enumerate() {
            for (bit, (signer, audience)) in
                [(bob, circle.into()), (ADA, STORE)].into_iter().enumerate()
            {
                log.change(signer, open(audience)).unwrap();
                if choice >> (2 * index + bit) & 1 == 1 {
                    log.snapshot(signer, audience).unwrap();
                }
            }
            step.into_iter()
                .for_each(|it| log.change(ADA, it.clone()).unwrap());
        }
        log.catch_up(cy, &mut away).unwrap();
        assert_eq!(log.newcomer(cy).unwrap(), log.rosters, "{choice:b}");
        assert_eq!(encode(&away), encode(&log.rosters), "{choice:b}");
    }
}

#[test]
fn an_heir_an_invited_manager_and_a_replaced_admin_can_each_sign() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let before = log.rosters.clone();
    log.change(ADA, log.revoke(bob)).unwrap();
    log.change(ADA, open(STORE)).unwrap();
    log.snapshot(cy, circle).unwrap();

    let code = log.invite(ADA, false).unwrap();
    log.change(cy, open(circle)).unwrap();
    log.change(cy, log.add(circle, code, true)).unwrap();
    log.snapshot(cy, circle).unwrap();
    let eve = log.join(code).unwrap();
    log.change(eve, enter(&log, circle, cy, eve)).unwrap();
    log.change(eve, log.remove(circle, cy)).unwrap();
    log.snapshot(eve, circle).unwrap();

    log.change(ADA, log.set_admin(dee, true)).unwrap();
    let code = log.replacement(ADA, dee).unwrap();
    let dee = log.join(code).unwrap();
    log.snapshot(dee, STORE).unwrap();
    for mut rosters in [Rosters::new(log.rosters.id()), before] {
        log.catch_up(eve, &mut rosters).unwrap();
        assert_eq!(rosters, log.rosters);
    }
}

#[test]
fn the_newest_key_still_leads_to_those_that_sealed_names_and_the_schema() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    for _ in 0..3 {
        churn(&mut log, circle, bob, cy);
        log.change(ADA, open(STORE)).unwrap();
    }
    log.enrol(false);
    for _ in 0..3 {
        log.change(ADA, open(STORE)).unwrap();
    }
    log.snapshot(bob, circle).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    log.change(bob, log.add(circle, dee, false)).unwrap();
    let eve = log.enrol(false);
    let held =
        |who, audience: Audience| Vec::from_iter((0..7).filter(|it| log.holds(who, audience, *it)));
    assert_eq!(held(dee, circle.into()), [0, 3]);
    assert_eq!(held(eve, STORE), [0, 3, 6]);
}

#[test]
fn an_add_that_was_decided_before_a_forgotten_removal_is_superseded() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(bob, log.add(circle, dee, true)).unwrap();
    let stale = log.add(circle, cy, true);
    log.change(bob, log.remove(circle, cy)).unwrap();
    log.snapshot(bob, circle).unwrap();
    assert!(
        log.rosters
            .circle(circle)
            .unwrap()
            .periods(log.user(cy))
            .is_empty()
    );
    assert_eq!(log.change(dee, stale), rejected(Rejection::Superseded));
    log.change(dee, log.add(circle, cy, true)).unwrap();
}

#[test]
fn a_write_from_before_a_forgotten_removal_is_still_known_to_have_lost_its_access() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let made_at = log.head();
    churn(&mut log, circle, bob, cy);
    log.snapshot(bob, circle).unwrap();
    let roster = log.rosters.circle(circle).unwrap();
    assert!(roster.left_since(log.user(cy), made_at));
    assert!(!roster.left_since(log.user(cy), log.head()));
    assert!(!roster.left_since(log.user(bob), Position::START));
}

#[test]
fn no_write_at_or_before_the_horizon_passes_for_checked() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let (write, early) = (log.write(bob, &[circle.into()]), log.head());
    let write = log.rosters.verify(write).unwrap();
    let part = write.write().unwrap().part(circle.into()).unwrap();
    log.rosters.check_part(&write, part, early).unwrap();
    log.snapshot(bob, circle).unwrap();
    assert_eq!(
        log.rosters.check_part(&write, part, early),
        Err(Denial::Stale)
    );
    log.rosters.check_part(&write, part, early.next()).unwrap();
}

#[test]
fn a_device_is_kept_while_a_circles_history_or_a_later_device_needs_it() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let code = log.link(cy);
    let spare = log.join(code).unwrap();
    churn(&mut log, circle, bob, cy);
    log.change(cy, log.revoke_device(spare)).unwrap();
    change_phones(&mut log, cy);
    let is_known = |log: &Log, who| log.rosters.store().principal(log.id(who)).is_some();

    log.snapshot(ADA, STORE).unwrap();
    assert!(is_known(&log, spare));
    log.newcomer(bob).unwrap();
    log.snapshot(bob, circle).unwrap();
    log.change(ADA, open(STORE)).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    assert!(!is_known(&log, spare) && log.archive.is_forgotten(log.id(spare)));
    assert!(is_known(&log, cy));

    log.change(ADA, open(STORE)).unwrap();
    let terms = SnapshotTerms {
        horizon: log.head(),
        forgets: vec![log.id(cy)],
    };
    assert_eq!(
        log.change(
            ADA,
            Intent::Snapshot {
                audience: STORE,
                terms
            }
        ),
        Err(Denial::Stale)
    );
}

#[test]
fn a_forgotten_device_learns_from_the_snapshot_that_it_was_revoked() {
    let (mut log, [_, _, dee], _) = Log::with_circle();
    let mut own = log.rosters.clone();
    log.change(ADA, log.revoke(dee)).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    assert!(log.archive.is_forgotten(log.id(dee)));
    log.catch_up(dee, &mut own).unwrap();
    assert!(
        own.store()
            .principal(log.id(dee))
            .unwrap()
            .span
            .until
            .is_some()
    );
}

#[test]
fn an_admin_outside_follows_a_circle_without_its_history_and_gets_that_when_she_is_added() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    churn(&mut log, circle, bob, cy);
    let terms = SnapshotTerms::default();
    log.change(
        bob,
        Intent::Snapshot {
            audience: circle.into(),
            terms,
        },
    )
    .unwrap();
    let mut own = log.rosters.clone();
    assert!(
        !own.keep_only_what_concerns(log.user(ADA), circle)
            .is_empty()
    );
    assert_eq!(own.epochs(circle.into()).unwrap().iter().count(), 1);

    let follow = |log: &Log, own: &mut Rosters| {
        let entry = own
            .verify(log.entries.last().unwrap().entry.clone())
            .unwrap();
        own.apply(&entry, log.head()).unwrap();
    };
    let (audience, epoch) = (circle.into(), Epoch(0));
    let changes = [
        (cy, Intent::AskKey { audience, epoch }),
        (
            bob,
            Intent::Rewrap {
                audience,
                epoch,
                devices: vec![log.id(cy)],
            },
        ),
        (bob, log.add(circle, dee, false)),
        (bob, log.add(circle, ADA, false)),
    ];
    for (who, intent) in changes {
        log.change(who, intent).unwrap();
        follow(&log, &mut own);
    }
    assert!(!own.remembers(audience, log.head()));

    // The relay stops at the snapshot, which would take her back to before the later changes.
    let mut cut_short = own.clone();
    cut_short
        .adopt(
            &log.archive.copy(audience).unwrap(),
            log.id(ADA),
            Position::START,
        )
        .unwrap();
    assert_eq!(cut_short.drop_those_cut_short().len(), 1);
    assert!(cut_short.circle(circle).is_none());

    log.catch_up(ADA, &mut own).unwrap();
    assert!(own.drop_those_cut_short().is_empty());
    assert_eq!(own.circle(circle), log.rosters.circle(circle));
}

#[test]
fn a_revoked_copy_is_remembered_while_another_copy_may_hold_the_same_writes() {
    let (mut log, [bob, ..], _) = Log::with_circle();
    let original = log.enrol(false);
    let moved = Some(MovedWrites {
        first: (1, WriteId([1; 8])),
        last: (1, WriteId([1; 8])),
    });
    let [first, second] = [(); 2].map(|()| {
        let copy = log.party();
        let proof = Change::copy_proof(log.rosters.id(), &log.keys(copy));
        let intent = Intent::Copy {
            original: log.id(original),
            proof: log.parties[original].identity.sign(proof),
            moved,
        };
        log.change(copy, intent).map(|()| copy).unwrap()
    });
    for device in [original, first] {
        log.change(ADA, log.revoke_device(device)).unwrap();
    }
    log.change(bob, open(STORE)).unwrap();
    let others = |log: &Log| OtherCopies::of(&log.rosters, log.id(second), 1, Rosters::NOW);
    let before = others(&log);
    log.snapshot(ADA, STORE).unwrap();
    assert_eq!(others(&log), before);
}

fn has_line(log: &Log, who: usize, circle: CircleId) -> bool {
    (log.archive).has_line_to(&log.rosters, log.user(who), circle.into())
}

/// Cy is promoted long before she signs, and Eve enters with a pass.
#[test]
fn a_line_of_appointments_leads_from_every_earlier_state_to_each_appointed_manager() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
    let mut earlier = vec![Rosters::new(log.rosters.id()), log.rosters.clone()];
    let mut sign = |log: &mut Log, who| {
        assert!(has_line(log, who, circle));
        log.snapshot(who, circle).unwrap();
        for mut rosters in earlier.clone() {
            log.catch_up(who, &mut rosters).unwrap();
            assert_eq!(rosters, log.rosters);
        }
        earlier.push(log.rosters.clone());
    };
    log.change(bob, log.add(circle, cy, true)).unwrap();
    sign(&mut log, bob);
    log.change(bob, log.add(circle, dee, false)).unwrap();
    sign(&mut log, bob);
    log.change(cy, log.remove(circle, bob)).unwrap();
    log.change(cy, open(circle)).unwrap();
    let code = log.invite(ADA, false).unwrap();
    log.change(cy, log.add(circle, code, true)).unwrap();
    sign(&mut log, cy);
    let eve = log.join(code).unwrap();
    log.change(eve, enter(&log, circle, cy, eve)).unwrap();
    log.change(eve, log.remove(circle, cy)).unwrap();
    sign(&mut log, eve);
    assert!(!has_line(&log, dee, circle));

    let mut lengths = Vec::new();
    for _ in 0..3 {
        churn(&mut log, circle, eve, dee);
        sign(&mut log, eve);
        lengths.push(log.archive.copy(circle.into()).unwrap().line.len());
    }
    assert_eq!(lengths, [5; 3]);
}

#[test]
fn someone_who_enters_with_a_pass_signs_only_if_every_reader_can_follow_her_line() {
    let all = [Role::Member, Role::Manager, Role::ReadOnly];
    let mut signers = 0;
    for draw in 0..3 * 27 {
        let roles = [1, 3, 9].map(|place| all[draw / place % 3]);
        let (mut log, [bob, ..], circle) = Log::with_circle_in_format_6();
        let mut earlier = vec![Rosters::new(log.rosters.id())];
        // She joins the store after so many of the adds, and those that follow have no pass.
        let (mut eve, joins_after) = (log.invite(ADA, false).unwrap(), draw / 27);
        for (index, role) in roles.into_iter().enumerate() {
            if log.change(bob, log.add_as(circle, eve, role)).is_ok() {
                log.snapshot(bob, circle).unwrap();
                earlier.push(log.rosters.clone());
            }
            if index == joins_after {
                eve = log.join(eve).unwrap();
            }
        }
        log.change(eve, enter(&log, circle, bob, eve)).unwrap();
        if !has_line(&log, eve, circle) {
            continue;
        }
        signers += 1;
        log.snapshot(eve, circle).unwrap();
        for mut rosters in earlier {
            let followed = log.catch_up(eve, &mut rosters);
            assert_eq!(followed, Ok(()), "{roles:?}, joining after {joins_after}");
        }
    }
    assert!(signers > 20, "{signers}");
}

#[test]
fn no_line_leads_to_an_heir_so_a_newcomer_follows_the_changes_since_the_last_appointed_manager() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
    // She was a manager once, which a device that saw her removed would not count.
    log.change(bob, log.add(circle, cy, true)).unwrap();
    churn(&mut log, circle, bob, cy);
    log.snapshot(bob, circle).unwrap();
    log.change(bob, log.remove(circle, bob)).unwrap();
    log.change(cy, open(circle)).unwrap();
    log.change(cy, log.add(circle, dee, true)).unwrap();
    assert!(!has_line(&log, cy, circle) && !has_line(&log, dee, circle));
    log.snapshot(ADA, STORE).unwrap();
    assert_eq!(log.newcomer(dee).unwrap(), log.rosters);
}
