//! Snapshots by a dishonest signer, with and without a relay that helps her.
//!
//! A relay's help is a fork of the log in which it admits whatever she likes. The victim is then shown
//! only that fork's snapshots.

use circlestore_protocol::{codec::*, *};

use crate::{
    log::*,
    recovery::{confirm, enter},
    snapshots::*,
};

fn snapshot_of(log: &mut Log, who: usize, audience: Audience) -> Submission {
    let terms = log.terms(audience, log.head());
    log.compose(who, Intent::Snapshot { audience, terms })
        .unwrap()
}

/// The change that `victim` could make, with a signature that is not hers.
fn in_the_name_of(log: &mut Log, victim: usize, intent: Intent) {
    let mut forged = log.compose(victim, intent).unwrap();
    forged.entry.signature = Signature::default();
    log.admit_unsigned(forged).unwrap();
}

#[test]
fn followers_refuse_a_snapshot_of_any_other_roster_than_theirs() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    churn(&mut log, circle, bob, cy);
    for (signer, audience) in [(bob, circle.into()), (ADA, STORE)] {
        let mut fork = log.clone();
        fork.change(bob, fork.add(circle, dee, true)).unwrap();
        fork.link(cy);
        let Change::Snapshot(other) = snapshot_of(&mut fork, signer, audience)
            .entry
            .roster()
            .unwrap()
            .change
            .clone()
        else {
            unreachable!()
        };
        let lies: [&dyn Fn(&mut Snapshot); 3] = [
            &|it| it.roster = other.roster,
            &|it| it.members.push(decode(&[7; 16]).unwrap()),
            &|it| it.terms.horizon = Position(1),
        ];
        for lie in lies {
            let honest = snapshot_of(&mut log, signer, audience);
            let forged = log.forge(signer, &honest, |roster| {
                if let Change::Snapshot(snapshot) = &mut roster.change {
                    lie(snapshot)
                }
            });
            assert_eq!(log.admit(forged), Err(Denial::Stale));
        }
    }
}

#[test]
fn a_snapshot_cannot_forget_a_device_that_is_in_use() {
    let (mut log, [_, _, dee], _) = Log::with_circle();
    let terms = SnapshotTerms {
        horizon: log.head(),
        forgets: vec![log.id(dee)],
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
fn a_relay_cannot_play_a_change_again_once_its_number_is_forgotten() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(bob, log.add(circle, dee, true)).unwrap();
    log.change(dee, log.remove(circle, cy)).unwrap();
    let removal = log.entries.last().unwrap().clone();
    log.change(bob, log.add(circle, cy, false)).unwrap();
    log.snapshot(bob, circle).unwrap();
    assert_eq!(log.admit(removal), Err(Denial::Stale));
}

#[test]
fn a_relay_cannot_alter_the_roster_of_a_true_snapshot() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let mut fork = log.clone();
    fork.change(bob, fork.add(circle, dee, false)).unwrap();
    fork.snapshot(bob, circle).unwrap();
    let mut victim = log.rosters.clone();
    log.snapshot(bob, circle).unwrap();
    let copy = SnapshotCopy {
        roster: fork.archive.copy(circle.into()).unwrap().roster,
        ..log.archive.copy(circle.into()).unwrap()
    };
    assert_eq!(
        victim.adopt(&copy, log.id(cy), Position::START).err(),
        Some(Denial::BadSignature)
    );
}

#[test]
fn an_admin_and_a_relay_cannot_add_a_device_to_a_user() {
    let (log, [bob, cy, _], _) = Log::with_circle();
    let mut fork = log.clone();
    let code = fork.party();
    let link = Intent::Link {
        keys: fork.keys(code),
        expires: 9,
    };
    in_the_name_of(&mut fork, cy, link);
    fork.join(code).unwrap();
    fork.snapshot(ADA, STORE).unwrap();
    assert_eq!(fork.newcomer(bob), Err(Denial::BadSignature));
    assert_eq!(
        fork.catch_up(bob, &mut log.rosters.clone()),
        Err(Denial::BadSignature)
    );
}

/// She made the invite, so she knows its secret, and can sign for a first device of her own.
#[test]
fn an_admin_and_a_relay_who_use_a_members_invite_again_are_not_in_her_circle() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let code = log.invite(ADA, false).unwrap();
    let mut fork = log.clone();
    let eve = log.join(code).unwrap();
    log.change(bob, log.add(circle, eve, false)).unwrap();
    let known = log.rosters.clone();
    fork.party();
    fork.join(code).unwrap();
    fork.link(ADA);
    fork.snapshot(ADA, STORE).unwrap();
    let false_store = fork.archive.copy(STORE).unwrap();
    let adopt =
        |rosters: &mut Rosters, copy| rosters.adopt(copy, log.id(bob), Position::START).map(drop);
    assert_eq!(adopt(&mut known.clone(), &false_store), Err(Denial::Forked));

    // A newcomer cannot tell that this store is false, but no true state of the circle fits it.
    let mut newcomer = Rosters::new(log.rosters.id());
    adopt(&mut newcomer, &false_store).unwrap();
    assert_eq!(log.catch_up(bob, &mut newcomer.clone()), Err(Denial::Stale));
    let mut later = log.clone();
    later.snapshot(bob, circle).unwrap();
    assert_eq!(
        adopt(&mut newcomer, &later.archive.copy(circle.into()).unwrap()),
        Err(Denial::Invalid)
    );
}

#[test]
fn a_keeper_and_a_relay_cannot_sign_the_stores_snapshot() {
    let (mut log, [bob, _, dee], _) = Log::with_circle();
    let grant = log.set_admin(dee, true);
    in_the_name_of(&mut log, ADA, grant);
    log.snapshot(dee, STORE).unwrap();
    assert_eq!(log.newcomer(bob), rejected(Rejection::NotPermitted));
}

#[test]
fn an_admin_outside_and_a_relay_cannot_sign_a_circles_snapshot() {
    let (log, [bob, cy, _], circle) = Log::with_circle();
    let mut fork = log.clone();
    let add = fork.add(circle, ADA, true);
    in_the_name_of(&mut fork, bob, add);
    fork.snapshot(ADA, circle).unwrap();
    assert_eq!(fork.newcomer(cy), rejected(Rejection::NotPermitted));
    assert_eq!(
        fork.catch_up(cy, &mut log.rosters.clone()),
        rejected(Rejection::NotPermitted)
    );
}

#[test]
fn an_admin_who_takes_a_managers_place_by_a_replacement_code_cannot_sign_for_her_circle() {
    let (log, [bob, cy, dee], circle) = Log::with_circle();
    let mut fork = log.clone();
    fork.change(bob, fork.add(circle, dee, true)).unwrap();
    let (user, code) = (fork.user(bob), fork.replacement(ADA, bob).unwrap());
    let impostor = fork.join(code).unwrap();
    let (keys_changed, decided_at) = (fork.head(), fork.head());
    in_the_name_of(
        &mut fork,
        dee,
        Intent::Confirm {
            circle,
            user,
            keys_changed,
            decided_at,
        },
    );
    fork.snapshot(impostor, circle).unwrap();
    assert_eq!(fork.newcomer(cy), rejected(Rejection::NotPermitted));
}

#[test]
fn an_admin_who_uses_an_invite_herself_cannot_sign_for_a_circle_without_the_pass() {
    for is_in_a_snapshot in [false, true] {
        let (mut log, [bob, cy, _], circle) = Log::with_circle();
        let code = log.invite(ADA, false).unwrap();
        log.change(bob, log.add(circle, code, true)).unwrap();
        let since = log.head();
        if is_in_a_snapshot {
            log.snapshot(bob, circle).unwrap();
        }
        let impostor = log.join(code).unwrap();
        let known = log.rosters.clone();
        // She has no pass, so she leaves the entry that shows one out of the line.
        log.change(impostor, enter(&log, circle, bob, impostor))
            .unwrap();
        log.snapshot(impostor, circle).unwrap();
        let mut copy = log.archive.copy(circle.into()).unwrap();
        copy.line.retain(|link| link.pass.is_none());
        copy.line.last_mut().unwrap().since = since;
        let mut newcomer = Rosters::new(log.rosters.id());
        log.snapshot(ADA, STORE).unwrap();
        (newcomer.adopt(
            &log.archive.copy(STORE).unwrap(),
            log.id(cy),
            Position::START,
        ))
        .unwrap();
        for mut rosters in [known, newcomer] {
            let adopted = rosters.adopt(&copy, log.id(cy), Position::START);
            assert_eq!(adopted.map(drop), rejected(Rejection::NotPermitted));
        }
    }
}

#[test]
fn someone_whose_removal_a_device_has_seen_cannot_sign_for_it_again() {
    for is_store in [false, true] {
        let (mut log, [bob, cy, dee], circle) = Log::with_circle();
        let (audience, boss, appointment, removal) = match is_store {
            true => (
                STORE,
                ADA,
                log.set_admin(dee, true),
                log.set_admin(dee, false),
            ),
            false => (
                circle.into(),
                bob,
                log.add(circle, dee, true),
                log.remove(circle, dee),
            ),
        };
        // In the fork her appointment comes later, as if it were news to the victim.
        let mut fork = log.clone();
        log.change(boss, appointment).unwrap();
        let appointment = log.entries.last().unwrap().clone();
        log.change(boss, removal).unwrap();
        for _ in 0..3 {
            fork.change(cy, open(audience)).unwrap();
        }
        let appointment = Submission {
            wraps: appointment
                .wraps
                .into_iter()
                .map(|it| Wrap {
                    epoch: Epoch(3),
                    ..it
                })
                .collect(),
            ..appointment
        };
        fork.admit(appointment).unwrap();
        fork.snapshot(dee, audience).unwrap();
        fork.newcomer(cy).unwrap();
        let copy = fork.archive.copy(audience).unwrap();
        assert!(
            log.rosters
                .adopt(&copy, fork.id(cy), Position::START)
                .is_err(),
            "{audience}"
        );
    }
}

#[test]
fn a_relay_cannot_pass_off_a_snapshot_that_lists_a_member_as_her_removal() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(bob, log.add(circle, dee, false)).unwrap();
    let known = log.rosters.clone();
    log.change(bob, log.remove(circle, dee)).unwrap();
    log.snapshot(bob, circle).unwrap();
    let copy = SnapshotCopy {
        roster: None,
        ..log.archive.copy(circle.into()).unwrap()
    };
    let (mut stays, mut goes) = (known.clone(), known);
    assert_eq!(
        stays.adopt(&copy, log.id(cy), Position::START).err(),
        Some(Denial::Invalid)
    );
    goes.adopt(&copy, log.id(dee), Position::START).unwrap();
    assert!(goes.circle(circle).is_none() && stays.circle(circle).is_some());
}

#[test]
fn a_relay_cannot_take_a_roster_back_to_an_older_snapshot() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    log.snapshot(bob, circle).unwrap();
    let mut old = log.archive.copy(circle.into()).unwrap();
    log.change(bob, log.remove(circle, cy)).unwrap();
    let mut victim = log.rosters.clone();
    assert!(
        victim
            .adopt(&old, log.id(bob), Position::START)
            .unwrap()
            .is_none()
    );
    old.line.last_mut().unwrap().position = log.head().next();
    assert_eq!(
        victim.adopt(&old, log.id(bob), Position::START).err(),
        Some(Denial::OutOfOrder)
    );
    assert_eq!(victim, log.rosters);
}

#[test]
fn no_damage_to_a_snapshots_bytes_makes_a_device_panic_or_take_another_roster() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let cy = change_phones(&mut log, cy);
    log.snapshot(bob, circle).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    let bytes = encode(&log.archive.copy(STORE).unwrap());
    for index in (0..bytes.len()).step_by(3) {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1 << (index % 8);
        let mut rosters = Rosters::new(log.rosters.id());
        if let Ok(copy) = decode::<SnapshotCopy>(&damaged)
            && let Ok(Some(_)) = rosters.adopt(&copy, log.id(cy), Position::START)
        {
            assert!(
                rosters
                    .store()
                    .principals()
                    .eq(log.rosters.store().principals())
            );
        }
    }
}

/// Has the relay take one set of keys for another, wherever the rosters hold them.
fn swap_keys(log: &mut Log, from: PublicKeys, to: PublicKeys) {
    let (mut rosters, from, to) = (encode(&log.rosters), encode(&from), encode(&to));
    for bytes in log.rows.values_mut().chain([&mut rosters]) {
        while let Some(at) = bytes.windows(from.len()).position(|it| it == from) {
            bytes[at..at + to.len()].copy_from_slice(&to);
        }
    }
    log.rosters = decode(&rosters).unwrap();
}

/// Ada is in the circle, so her invite leads into it without a pass. Dee has never seen that invite.
#[test]
fn another_admin_and_a_relay_cannot_claim_to_have_used_an_invite_that_leads_into_a_circle() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(ADA, log.set_admin(dee, true)).unwrap();
    log.change(bob, log.add(circle, ADA, false)).unwrap();
    let code = log.invite(ADA, false).unwrap();
    log.change(bob, log.add(circle, code, false)).unwrap();

    let mut fork = log.clone();
    let (own_code, impostor) = (fork.party(), fork.party());
    let (real, own) = (fork.keys(code), fork.keys(own_code));
    let proof = Change::join_proof(fork.rosters.id(), &fork.keys(impostor));
    let proof = fork.parties[own_code].identity.sign(proof);
    swap_keys(&mut fork, real, own);
    let invite = real.id();
    fork.change(impostor, Intent::Join { invite, proof })
        .unwrap();
    swap_keys(&mut fork, own, real);
    fork.snapshot(dee, STORE).unwrap();

    for mut rosters in [log.rosters.clone(), Rosters::new(log.rosters.id())] {
        let _ = fork.catch_up(cy, &mut rosters);
        let readers = rosters.recipients(circle.into(), Rosters::NOW);
        assert!(!readers.contains(&fork.id(impostor)));
    }
}

/// The store's snapshot has forgotten the first device, so nothing in it shows who used the invite.
#[test]
fn another_admin_and_a_relay_cannot_take_an_invited_persons_place_by_a_replacement_code() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(ADA, log.set_admin(dee, true)).unwrap();
    log.change(bob, log.add(circle, ADA, false)).unwrap();
    let code = log.invite(ADA, false).unwrap();
    let mut fork = log.clone();
    for _ in 0..3 {
        log.invite(ADA, false).unwrap();
    }
    log.change(bob, log.add(circle, code, false)).unwrap();
    log.snapshot(bob, circle).unwrap();

    // They claim that she had joined and left before the add, and has come back since.
    let first = fork.join(code).unwrap();
    fork.change(dee, fork.revoke(first)).unwrap();
    fork.change(dee, open(STORE)).unwrap();
    for _ in 0..3 {
        fork.invite(dee, false).unwrap();
    }
    let replacement = fork.replacement(dee, first).unwrap();
    let impostor = fork.join(replacement).unwrap();
    fork.snapshot(dee, STORE).unwrap();

    let mut newcomer = Rosters::new(log.rosters.id());
    for copy in [fork.archive.copy(STORE), log.archive.copy(circle.into())] {
        let _ = newcomer.adopt(&copy.unwrap(), log.id(cy), Position::START);
    }
    let readers = newcomer.recipients(circle.into(), Rosters::NOW);
    assert!(!readers.contains(&fork.id(impostor)));
}

/// The rosters of a device that has yet to read anything, and whose link `maker` has just made.
fn linked_by(log: &Log, maker: usize) -> Rosters {
    let code = Code {
        kind: CodeKind::Link,
        store: log.rosters.id(),
        seed: [7; 32],
        relays: Vec::new(),
        known: log.rosters.known_circles(Some(log.user(maker)), &[7; 32]),
    };
    let code: Code = code.to_string().parse().unwrap();
    let mut rosters = Rosters::new(code.store);
    rosters.expect(code.known.expected_by(&code.seed));
    rosters
}

/// She may be its creator. She makes no change at all, or too few, or more than a chain remembers.
#[test]
fn a_removed_manager_and_a_relay_cannot_give_a_linked_device_a_roster_that_has_her() {
    for (is_creator, changes, signs) in [false, true]
        .into_iter()
        .flat_map(|creator| [0, 1, 2, 5, 140].map(|changes| (creator, changes)))
        .flat_map(|(creator, changes)| [false, true].map(|signs| (creator, changes, signs)))
    {
        let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
        log.change(bob, log.add(circle, dee, true)).unwrap();
        let (forger, remover) = if is_creator { (bob, dee) } else { (dee, bob) };
        let mut fork = log.clone();
        log.change(remover, log.remove(circle, forger)).unwrap();
        log.change(remover, open(circle)).unwrap();
        for _ in 0..changes {
            fork.change(forger, open(circle)).unwrap();
        }
        if signs {
            fork.snapshot(forger, circle).unwrap();
        }
        let mut victim = linked_by(&log, cy);
        let outcome = fork.catch_up(cy, &mut victim);
        victim.drop_those_cut_short();
        assert!(victim.circle(circle).is_none(), "{outcome:?}");
    }
}

/// She may be the founder. In her history she may make up a restart, or take the place of the true admin.
#[test]
fn a_former_admin_and_a_relay_cannot_give_a_new_device_a_store_that_has_her() {
    for choice in 0..1 << 5 {
        let [is_founder, restarts, replaces, pads, signs] =
            [0, 1, 2, 3, 4].map(|bit| choice >> bit & 1 == 1);
        let (mut log, [bob, cy, _], _) = Log::with_circle_in_format_6();
        log.change(ADA, log.set_admin(bob, true)).unwrap();
        let (mut forger, remover) = if is_founder { (ADA, bob) } else { (bob, ADA) };
        let mut fork = log.clone();
        log.change(remover, log.revoke(forger)).unwrap();
        for _ in 0..4 {
            log.change(remover, open(STORE)).unwrap();
        }
        if replaces {
            let code = fork.replacement(forger, remover).unwrap();
            forger = fork.join(code).unwrap();
        }
        if restarts {
            fork.change(forger, Intent::Restart(RestartStep::Begin))
                .unwrap();
        }
        for _ in 0..if pads { 140 } else { 0 } {
            fork.change(forger, open(STORE)).unwrap();
        }
        if signs {
            fork.snapshot(forger, STORE).unwrap();
        }
        let mut victim = linked_by(&log, cy);
        let is_refused = fork.catch_up(cy, &mut victim).is_err();
        assert!(is_refused || victim.is_store_cut_short(), "{choice:b}");
    }
}

/// The stolen device is her first, or was linked from the one that she keeps. The thief may link another.
#[test]
fn nor_can_the_revoked_device_of_someone_who_is_still_an_admin() {
    for choice in 0..1 << 3 {
        let [is_first, links, restarts] = [0, 1, 2].map(|bit| choice >> bit & 1 == 1);
        let (mut log, [_, cy, _], _) = Log::with_circle_in_format_6();
        let code = log.link(ADA);
        let second = log.join(code).unwrap();
        let (mut stolen, kept) = if is_first {
            (ADA, second)
        } else {
            (second, ADA)
        };
        let mut fork = log.clone();
        log.change(kept, log.revoke_device(stolen)).unwrap();
        for _ in 0..4 {
            fork.change(stolen, open(STORE)).unwrap();
        }
        if links {
            let code = fork.link(stolen);
            stolen = fork.join(code).unwrap();
        }
        if restarts {
            fork.change(stolen, Intent::Restart(RestartStep::Begin))
                .unwrap();
        }
        fork.snapshot(stolen, STORE).unwrap();
        let outcome = fork.catch_up(cy, &mut linked_by(&log, cy));
        assert_eq!(outcome, rejected(Rejection::InviteEnded), "{choice:b}");
    }
}

/// The relay ends the roster before the code was cancelled, and lets its holder join.
#[test]
fn nor_can_the_holder_of_a_cancelled_code_that_would_have_made_an_admins_device() {
    for kind in [CodeKind::Invite, CodeKind::Link, CodeKind::Replacement] {
        let (mut log, [bob, cy, _], _) = Log::with_circle_in_format_6();
        log.change(ADA, log.set_admin(bob, true)).unwrap();
        let code = match kind {
            CodeKind::Invite => log.invite(ADA, true).unwrap(),
            CodeKind::Link | CodeKind::PaperKey => log.link(ADA),
            CodeKind::Replacement => log.replacement(ADA, bob).unwrap(),
        };
        let mut fork = log.clone();
        log.change(ADA, log.revoke_device(code)).unwrap();
        let holder = fork.join(code).unwrap();
        fork.snapshot(holder, STORE).unwrap();
        let outcome = fork.catch_up(cy, &mut linked_by(&log, cy));
        assert_eq!(outcome, rejected(Rejection::InviteEnded), "{kind}");
    }
}

/// The backup has her revocation. The relay puts the true restart behind her history instead.
#[test]
fn nor_can_a_former_admin_by_the_true_restart_of_a_log_that_no_longer_has_her() {
    let (mut log, [bob, cy, _], _) = Log::with_circle_in_format_6();
    log.change(ADA, log.set_admin(bob, true)).unwrap();
    let mut fork = log.clone();
    log.change(ADA, log.revoke(bob)).unwrap();
    let restart = (log
        .clone()
        .compose(ADA, Intent::Restart(RestartStep::Begin)))
    .unwrap();
    for _ in 0..140 {
        log.change(ADA, open(STORE)).unwrap();
    }
    for _ in 0..135 {
        fork.change(bob, open(STORE)).unwrap();
    }
    fork.admit(restart).unwrap();
    let outcome = fork.catch_up(cy, &mut linked_by(&log, cy));
    assert_eq!(outcome, Err(Denial::Forked));
}

#[test]
fn a_code_that_names_fifty_devices_of_admins_has_under_400_characters_beside_its_relays() {
    let (mut log, [_, cy, _], _) = Log::with_circle_in_format_6();
    let phone = change_phones(&mut log, ADA);
    for _ in 1..50 {
        let code = log.link(phone);
        log.join(code).unwrap();
    }
    let code = Code {
        kind: CodeKind::Invite,
        store: log.rosters.id(),
        seed: [7; 32],
        relays: Vec::new(),
        known: log.rosters.known_circles(None, &[7; 32]),
    };
    let length = code.to_string().len();
    assert!((350..400).contains(&length), "{length}");
    log.catch_up(cy, &mut linked_by(&log, cy)).unwrap();
}

#[test]
fn a_new_device_takes_whatever_truly_follows_what_its_code_says_of_the_store() {
    let (mut log, [bob, cy, dee], _) = Log::with_circle_in_format_6();
    log.change(ADA, log.set_admin(bob, true)).unwrap();
    log.snapshot(ADA, STORE).unwrap();
    let mut restored = log.clone();
    log.change(bob, log.set_admin(ADA, false)).unwrap();
    log.change(bob, open(STORE)).unwrap();
    let (mut linked, mut admin) = (Vec::new(), bob);
    let check = |log: &Log, mut rosters: Rosters| {
        log.catch_up(cy, &mut rosters).unwrap();
        assert!(!rosters.is_store_cut_short());
        assert_eq!(encode(&rosters), encode(&log.rosters));
    };
    for step in 0..12 {
        linked.push(linked_by(&log, cy));
        match step {
            0 => log.change(bob, log.set_admin(dee, true)).unwrap(),
            1 => admin = dee,
            3 => admin = log.invite(admin, true).unwrap(),
            6 => admin = log.replacement(admin, bob).unwrap(),
            9 => admin = log.link(admin),
            4 | 7 | 10 => admin = log.join(admin).unwrap(),
            _ => log.snapshot(admin, STORE).unwrap(),
        }
        linked.iter().for_each(|it| check(&log, it.clone()));
    }

    // Bob is an admin in the backup too.
    restored
        .change(bob, Intent::Restart(RestartStep::Begin))
        .unwrap();
    check(&restored, linked[1].clone());
    restored.snapshot(bob, STORE).unwrap();
    check(&restored, linked[1].clone());
}

#[test]
fn a_linked_device_takes_whatever_truly_follows_what_its_link_says() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
    let nothing = log.rosters.known_circles(Some(log.user(cy)), &[7; 32]);
    assert_eq!(nothing, KnownCircles::default());
    let mut linked = Vec::new();
    for step in 0..6 {
        match step {
            0 | 2 => churn(&mut log, circle, bob, cy),
            1 => log.snapshot(bob, circle).unwrap(),
            3 => log.change(bob, log.add(circle, dee, true)).unwrap(),
            4 => log.change(dee, log.remove(circle, bob)).unwrap(),
            _ => log.snapshot(dee, circle).unwrap(),
        }
        linked.push(linked_by(&log, cy));
        for mut rosters in linked.clone() {
            log.catch_up(cy, &mut rosters).unwrap();
            rosters.drop_those_cut_short();
            assert_eq!(encode(&rosters), encode(&log.rosters));
        }
    }
}

/// Nothing has told this device of the removal.
// A limit of the security model: see review-10.
#[test]
#[should_panic(expected = "the new device takes it")]
fn a_removed_manager_and_a_relay_cannot_sign_for_a_new_device() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
    log.change(bob, log.add(circle, dee, true)).unwrap();
    let mut fork = log.clone();
    log.change(bob, log.remove(circle, dee)).unwrap();
    fork.snapshot(dee, circle).unwrap();
    assert!(fork.newcomer(cy).is_err(), "the new device takes it");
}

/// The relay puts every true entry of the circle in the line: her add, and a snapshot that lists her.
#[test]
fn a_plain_member_and_a_relay_cannot_sign_a_circles_snapshot() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle_in_format_6();
    let since = log.head();
    log.snapshot(bob, circle).unwrap();
    let mut fork = log.clone();
    let promotion = fork.add(circle, cy, true);
    in_the_name_of(&mut fork, bob, promotion);
    fork.snapshot(cy, circle).unwrap();
    assert!(fork.newcomer(bob).is_err(), "the new device takes it");

    let mut copy = fork.archive.copy(circle.into()).unwrap();
    let forged = copy.line.pop().unwrap();
    let entries = (1..).map(Position).zip(&log.entries);
    let true_links = entries
        .filter(|(_, it)| it.entry.roster().unwrap().audience == circle.into())
        .map(|(position, it)| SignerLink {
            position,
            since: log.rosters.created_at(circle.into()).unwrap(),
            pass: None,
            entry: it.entry.clone(),
        });
    copy.line = true_links.chain([SignerLink { since, ..forged }]).collect();

    let known = log.rosters.clone();
    log.snapshot(ADA, STORE).unwrap();
    let (mut newcomer, store) = (Rosters::new(log.rosters.id()), log.archive.copy(STORE));
    (newcomer.adopt(&store.unwrap(), log.id(bob), Position::START)).unwrap();
    for mut rosters in [newcomer, known] {
        let adopted = rosters.adopt(&copy, log.id(bob), Position::START);
        assert_eq!(adopted.map(drop), rejected(Rejection::NotPermitted));
    }
}

/// The revocation truly follows the opening and the snapshot, so the revoked device has that epoch's key.
#[test]
fn a_relay_cannot_number_a_revocation_before_an_epoch_that_a_circles_snapshot_has() {
    let (mut log, [bob, cy, _], circle) = Log::with_circle();
    let code = log.link(cy);
    let stolen = log.join(code).unwrap();
    let early = log.head().next();
    for _ in 0..2 {
        log.change(bob, open(circle)).unwrap();
    }
    log.snapshot(bob, circle).unwrap();
    log.change(cy, log.revoke_device(stolen)).unwrap();
    assert_eq!(log.epoch(circle), None);

    for (revoked_at, is_honest) in [(log.head(), true), (early, false)] {
        let mut victim = Rosters::new(log.rosters.id());
        for (at, Submission { entry, .. }) in (1..).map(Position).zip(&log.entries) {
            let at = if at == log.head() { revoked_at } else { at };
            if entry.roster().unwrap().audience == STORE {
                let entry = victim.verify(entry.clone()).unwrap();
                victim.apply(&entry, at).unwrap();
            }
        }
        let copy = log.archive.copy(circle.into()).unwrap();
        let adopted = victim.adopt(&copy, log.id(cy), Position::START);
        let epoch = victim.open_epoch(circle.into(), Rosters::NOW);
        assert_eq!(epoch, None, "it seals with the stolen device's key");
        assert_eq!(adopted.is_ok(), is_honest);
    }
}

// Known issue K51. The revocation's author had not seen the store's last change, so the relay can put it in that one's place.
#[test]
#[should_panic(expected = "it seals with the stolen device's key")]
fn nor_can_it_by_leaving_out_a_change_that_the_snapshots_signer_had_seen() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let code = log.link(cy);
    let stolen = log.join(code).unwrap();
    let revocation = log.compose(cy, log.revoke_device(stolen)).unwrap();
    let mut fork = log.clone();
    log.link(dee);
    log.change(bob, open(circle)).unwrap();
    log.snapshot(bob, circle).unwrap();
    fork.admit(revocation).unwrap();

    let mut victim = fork.rosters;
    let copy = log.archive.copy(circle.into()).unwrap();
    let _ = victim.adopt(&copy, log.id(cy), Position::START);
    let epoch = victim.open_epoch(circle.into(), Rosters::NOW);
    assert_eq!(epoch, None, "it seals with the stolen device's key");
}

/// The relay sends the second one as an ordinary entry, and then the true snapshot with its true line.
#[test]
fn a_device_that_has_read_a_second_first_entry_takes_no_snapshot_of_the_true_store() {
    let (mut log, [bob, _, _], _) = Log::with_circle_in_format_6();
    log.snapshot(ADA, STORE).unwrap();
    let (store, first) = (log.rosters.id(), log.entries[0].entry.clone());
    let mut second = first.clone();
    second.stamp.id.0[0] ^= 1;
    let founder = &log.parties[ADA].identity;
    let second = Entry::sign(store, founder, second.stamp, second.body);
    for (entry, is_true) in [(first, true), (second, false)] {
        let mut victim = Rosters::new(store);
        let entry = victim.verify(entry).unwrap();
        victim.apply(&entry, Position(1)).unwrap();
        let copy = log.archive.copy(STORE).unwrap();
        let adopted = victim.adopt(&copy, log.id(bob), Position::START);
        assert_eq!(adopted.is_ok(), is_true, "{adopted:?}");
    }
}

/// She signs its first entry again, as one that lets any member sign.
#[test]
fn a_creator_who_has_been_stood_down_cannot_sign_for_a_device_that_knows_it() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
    log.change(bob, log.add(circle, dee, true)).unwrap();
    log.change(dee, log.remove(circle, bob)).unwrap();
    log.change(dee, open(circle)).unwrap();
    log.change(dee, log.add(circle, bob, false)).unwrap();
    let since = log.head();
    let mut fork = log.clone();
    let promotion = fork.add(circle, bob, true);
    in_the_name_of(&mut fork, dee, promotion);
    fork.snapshot(bob, circle).unwrap();

    let mut copy = fork.archive.copy(circle.into()).unwrap();
    let (mut first, mut last) = (copy.line[0].clone(), copy.line.pop().unwrap());
    let mut roster = first.entry.roster().unwrap().clone();
    roster.first_keys.pop();
    let (creator, body) = (&log.parties[bob].identity, Body::Roster(roster.into()));
    first.entry = Entry::sign(log.rosters.id(), creator, first.entry.stamp, body);
    last.since = since;
    copy.line = vec![first, last];
    let adopted = log
        .rosters
        .clone()
        .adopt(&copy, log.id(cy), Position::START);
    assert_eq!(adopted.map(drop), rejected(Rejection::NotPermitted));
}

/// Her phone was stolen, or her link had leaked, before she became an admin. The relay ends the roster before that
/// was revoked, and puts her true appointment behind a long history of the thief's.
#[test]
fn nor_can_what_was_revoked_before_its_user_became_an_admin() {
    let mut taken = Vec::new();
    for choice in 0..1 << 2 {
        let [is_a_device, is_forgotten] = [0, 1].map(|bit| choice >> bit & 1 == 1);
        let (mut log, [_, cy, _], _) = Log::with_circle_in_format_6();
        let code = log.invite(ADA, false).unwrap();
        let eve = log.join(code).unwrap();
        let mut stolen = log.link(eve);
        if is_a_device {
            stolen = log.join(stolen).unwrap();
        }
        let mut fork = log.clone();
        log.change(eve, log.revoke_device(stolen)).unwrap();
        if is_forgotten {
            log.snapshot(ADA, STORE).unwrap();
            assert!(log.rosters.store().principal(log.id(stolen)).is_none());
        }
        let appointment = log.compose(ADA, log.set_admin(eve, true)).unwrap();
        log.admit(appointment.clone()).unwrap();

        if !is_a_device {
            stolen = fork.join(stolen).unwrap();
        }
        for _ in 0..135 {
            fork.change(stolen, open(STORE)).unwrap();
        }
        fork.admit(appointment).unwrap();
        fork.snapshot(stolen, STORE).unwrap();
        let mut victim = linked_by(&log, cy);
        if fork.catch_up(cy, &mut victim).is_ok() && !victim.is_store_cut_short() {
            taken.push((is_a_device, is_forgotten));
        }
    }
    assert_eq!(taken, []);
}

/// A join that was cut short can be finished only then. The circle's history needs the earlier code, and not the later.
#[test]
fn a_snapshot_keeps_a_used_replacement_code_unless_the_roster_then_shows_that_it_is_forgotten() {
    for has_the_circle_changed in [false, true] {
        let (mut log, [bob, cy, _], circle) = Log::with_circle_in_format_6();
        log.replacement(ADA, cy).unwrap();
        if has_the_circle_changed {
            log.change(bob, open(circle)).unwrap();
        }
        let code = log.replacement(ADA, cy).unwrap();
        let phone = log.join(code).unwrap();
        log.snapshot(ADA, STORE).unwrap();
        let store = log.rosters.store();
        let is_kept = store.principal(log.id(code)).is_some();
        assert_ne!(is_kept, store.has_forgotten_replacement_of(log.id(phone)));
        assert_eq!(is_kept, has_the_circle_changed);
    }
}

/// The circle is older than format 6. Each manager adds the next and is removed by her, and both sign a snapshot.
#[test]
fn a_link_takes_an_older_circles_snapshot_from_later_managers_and_not_from_a_removed_one() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::SIX)))
        .unwrap();
    churn(&mut log, circle, bob, cy);
    let (mut linked, mut manager) = (Vec::new(), bob);
    for next in [dee, log.enrol(false), bob] {
        linked.push(linked_by(&log, cy));
        log.change(manager, log.add(circle, next, true)).unwrap();
        log.snapshot(manager, circle).unwrap();
        let mut fork = log.clone();
        log.change(next, log.remove(circle, manager)).unwrap();
        log.snapshot(next, circle).unwrap();
        for mut rosters in linked.clone() {
            log.catch_up(cy, &mut rosters).unwrap();
            rosters.drop_those_cut_short();
            assert_eq!(encode(&rosters), encode(&log.rosters));
        }

        for _ in 0..5 {
            fork.change(manager, open(circle)).unwrap();
        }
        fork.snapshot(manager, circle).unwrap();
        let outcome = fork.catch_up(cy, &mut linked_by(&log, cy));
        assert_eq!(outcome, rejected(Rejection::InviteEnded));
        manager = next;
    }
}

// Known issue K74.
#[test]
#[should_panic(expected = "the link refuses a true snapshot")]
fn a_link_takes_an_older_circles_snapshot_from_a_member_who_became_a_manager_after_it() {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    churn(&mut log, circle, bob, cy);
    log.change(bob, log.add(circle, dee, false)).unwrap();
    let mut linked = linked_by(&log, cy);
    log.change(bob, log.add(circle, dee, true)).unwrap();
    log.snapshot(dee, circle).unwrap();
    assert_eq!(
        log.catch_up(cy, &mut linked),
        Ok(()),
        "the link refuses a true snapshot"
    );
}

/// Whether a new device takes the snapshot of a thief who has Eve's phone. `between` follows the end of that phone,
/// and makes the code if that is to be older than her appointment.
fn takes_a_thiefs_snapshot(
    is_replaced: bool,
    between: impl Fn(&mut Log, usize) -> Option<Rosters>,
) -> bool {
    let (mut log, [_, cy, _], _) = Log::with_circle_in_format_6();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    let eve = log.enrol(false);
    let code = log.link(eve);
    let stolen = log.join(code).unwrap();
    let mut fork = log.clone();
    if is_replaced {
        let code = log.replacement(ADA, eve).unwrap();
        log.join(code).unwrap();
    } else {
        log.change(eve, log.revoke_device(stolen)).unwrap();
    }
    let user = fork.user(eve);
    let early = between(&mut log, cy);
    let (right, granted) = (Right::Admin, true);
    let appointment = (log.compose(
        ADA,
        Intent::Grant {
            user,
            right,
            granted,
        },
    ))
    .unwrap();
    log.admit(appointment.clone()).unwrap();

    for _ in 0..135 {
        fork.change(stolen, open(STORE)).unwrap();
    }
    let is_signed = fork.admit(appointment).is_ok() && fork.snapshot(stolen, STORE).is_ok();
    let mut victim = early.unwrap_or_else(|| linked_by(&log, cy));
    is_signed && fork.catch_up(cy, &mut victim).is_ok() && !victim.is_store_cut_short()
}

#[test]
fn nor_can_a_phone_that_was_replaced_or_that_several_snapshots_have_passed_over() {
    for (is_replaced, snapshots) in [(true, 0), (true, 1), (true, 3), (false, 3)] {
        let between = |log: &mut Log, _| {
            for _ in 0..snapshots {
                log.change(ADA, open(STORE)).unwrap();
                log.snapshot(ADA, STORE).unwrap();
            }
            None
        };
        assert!(!takes_a_thiefs_snapshot(is_replaced, between));
    }
}

#[test]
fn nor_can_a_revoked_phone_whose_user_becomes_an_admin_after_the_code_was_made() {
    let make_the_code = |log: &mut Log, maker| Some(linked_by(log, maker));
    assert!(
        !takes_a_thiefs_snapshot(false, make_the_code),
        "the new device takes it"
    );
}

/// The thief makes up a roster in which her stolen phone is live, and the relay puts her true appointment in its line.
#[test]
fn an_appointment_lets_only_the_devices_that_it_names_and_later_ones_sign() {
    let (mut log, [_, cy, eve], _) = Log::with_circle_in_format_6();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    let code = log.link(eve);
    let stolen = log.join(code).unwrap();
    let mut fork = log.clone();
    log.change(eve, log.revoke_device(stolen)).unwrap();
    log.change(ADA, log.set_admin(eve, true)).unwrap();
    let appointment = log.entries.last().unwrap().entry.clone();

    fork.change(ADA, fork.set_admin(eve, true)).unwrap();
    fork.snapshot(stolen, STORE).unwrap();
    let mut copy = fork.archive.copy(STORE).unwrap();
    let last = copy.line.len() - 1;
    copy.line[last - 1].entry = appointment;
    let adopted = Rosters::new(log.rosters.id()).adopt(&copy, log.id(cy), Position::START);
    assert_eq!(adopted.map(drop), rejected(Rejection::NotPermitted));

    log.change(eve, open(STORE)).unwrap();
    let code = log.link(eve);
    for signer in [eve, log.join(code).unwrap()] {
        log.change(signer, open(STORE)).unwrap();
        log.snapshot(signer, STORE).unwrap();
        log.newcomer(cy).unwrap();
    }
}

/// Another change passes the appointment on its way, and a link is made before it arrives.
#[test]
fn a_link_takes_the_snapshot_of_someone_whose_appointment_was_on_its_way() {
    for is_in_the_store in [false, true] {
        let (mut log, [bob, cy, dee], circle) = Log::with_circle_in_format_6();
        log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
            .unwrap();
        let code = log.link(ADA);
        let spare = log.join(code).unwrap();
        log.change(ADA, log.revoke_device(spare)).unwrap();
        log.change(bob, log.remove(circle, ADA)).unwrap();
        let (author, audience, intent) = match is_in_the_store {
            true => (ADA, STORE, log.set_admin(dee, true)),
            false => (bob, circle.into(), log.add(circle, dee, true)),
        };
        let late = log.compose(author, intent.clone()).unwrap();
        log.change(
            cy,
            Intent::AskKey {
                audience,
                epoch: Epoch(0),
            },
        )
        .unwrap();
        let linked = linked_by(&log, cy);
        let rebuilt = log.compose(author, intent).unwrap();

        let outcomes = [late, rebuilt].map(|submission| {
            let (mut log, change) = (log.clone(), submission.entry.roster().unwrap());
            let at_the_relay = log.rosters.check_before_logging(log.id(author), change);
            log.admit(submission).unwrap();
            log.snapshot(dee, audience).unwrap();
            (at_the_relay, log.catch_up(cy, &mut linked.clone()))
        });
        let refused = (Err(Denial::Stale), rejected(Rejection::InviteEnded));
        assert_eq!(outcomes, [refused, (Ok(()), Ok(()))]);
    }
}

/// The circle is older than format 6. Its members are added, promoted, removed and given new keys in a drawn order.
#[test]
fn every_reader_follows_an_older_circles_line_whatever_has_become_of_its_managers() {
    for seed in 0..8u8 {
        let (mut log, [bob, cy, dee], circle) = Log::with_circle();
        log.change(ADA, Intent::Set(Setting::Format(StoreFormat::SIX)))
            .unwrap();
        let mut people = [bob, dee, log.enrol(false), log.enrol(false)];
        let mut earlier = vec![Rosters::new(log.rosters.id())];
        for step in 0..60 {
            let drawn = *blake3::hash(&[seed, step]).as_bytes();
            let is_manager = |it: &usize| log.role(*it, circle) == Some(Role::Manager);
            let managers = Vec::from_iter(people.into_iter().filter(is_manager));
            let Some(&manager) = managers.get(usize::from(drawn[0]) % managers.len().max(1)) else {
                break;
            };
            let other = &mut people[usize::from(drawn[1] % 4)];
            match drawn[2] % 10 {
                0..6 if *other == manager => {}
                0..3 => {
                    _ = log.change(manager, open(circle));
                    _ = log.change(manager, log.add(circle, *other, drawn[3] > 60));
                }
                3 => _ = log.change(manager, log.remove(circle, *other)),
                4 => {
                    _ = log.change(ADA, open(STORE));
                    let code = log.replacement(ADA, *other).unwrap();
                    *other = log.join(code).unwrap();
                    _ = log.change(manager, confirm(&log, circle, *other));
                }
                5 => {
                    _ = log.change(manager, log.remove(circle, *other));
                    _ = log.change(ADA, open(STORE));
                    let code = log.invite(ADA, false).unwrap();
                    _ = log.change(manager, open(circle));
                    log.change(manager, log.add(circle, code, true)).unwrap();
                    if drawn[3] > 127 {
                        log.snapshot(manager, circle).unwrap();
                    }
                    *other = log.join(code).unwrap();
                    log.change(*other, enter(&log, circle, manager, *other))
                        .unwrap();
                }
                6 => _ = log.snapshot(ADA, STORE),
                _ if log.snapshot(manager, circle).is_ok() => {
                    for mut rosters in earlier.clone() {
                        assert_eq!(log.catch_up(cy, &mut rosters), Ok(()), "{seed} {step}");
                    }
                    earlier.push(log.rosters.clone());
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_relay_keeps_no_more_of_an_older_circle_for_managers_who_come_and_go() {
    let (mut log, [bob, _, dee], circle) = Log::with_circle();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::SIX)))
        .unwrap();
    let (eve, mut sizes) = (log.enrol(false), Vec::new());
    for _ in 0..12 {
        for (manager, next) in [(bob, dee), (dee, eve)] {
            log.change(manager, log.add(circle, next, true)).unwrap();
            log.snapshot(next, circle).unwrap();
        }
        for leaver in [dee, eve] {
            log.change(bob, log.remove(circle, leaver)).unwrap();
        }
        log.change(bob, open(circle)).unwrap();
        log.snapshot(bob, circle).unwrap();
        sizes.push(encode(&log.archive).len());
    }
    // Only the numbers in it get longer.
    assert!(sizes[11] < sizes[1] + 64, "{sizes:?}");
}

/// Ada and Bob are the admins of a store in the newest format. Cy makes links.
fn with_two_admins() -> (Log, [usize; 2]) {
    let (mut log, [bob, cy, _], _) = Log::with_circle_in_format_6();
    log.change(ADA, Intent::Set(Setting::Format(StoreFormat::NEWEST)))
        .unwrap();
    log.change(ADA, log.set_admin(bob, true)).unwrap();
    (log, [bob, cy])
}

/// Ada suspends a device.
fn suspend(log: &mut Log, who: usize) {
    let (users, devices) = (Vec::new(), vec![log.id(who)]);
    log.change(ADA, Intent::Propose(Motion::Revoke { users, devices }))
        .unwrap();
}

/// What a device that `log` has just linked makes of a snapshot that a thief signs in `fork`.
fn meet_snapshot(log: &Log, maker: usize, mut fork: Log, thief: usize) -> Result<(), Denial> {
    for _ in 0..4 {
        fork.change(thief, open(STORE)).unwrap();
    }
    fork.snapshot(thief, STORE).unwrap();
    fork.catch_up(maker, &mut linked_by(log, maker))
}

#[test]
fn neither_an_admins_suspended_phone_nor_her_paper_key_on_hold_signs_for_a_new_device() {
    for uses_the_paper in [false, true] {
        let (mut log, [bob, cy]) = with_two_admins();
        let paper = log.code(bob, |keys| Intent::PaperKey { keys }).unwrap();
        let mut fork = log.clone();
        suspend(&mut log, bob);
        let thief = match uses_the_paper {
            true => fork.join(paper).unwrap(),
            false => bob,
        };
        let outcome = meet_snapshot(&log, cy, fork, thief);
        assert_eq!(outcome, rejected(Rejection::InviteEnded));
    }
}

/// Returns the log, the same from before the revocation, Cy and the copy.
fn with_a_revoked_copy_of_an_admins_device() -> (Log, Log, [usize; 2]) {
    let (mut log, [bob, cy]) = with_two_admins();
    let (copy, original, moved) = (log.party(), log.id(bob), None);
    let proof = Change::copy_proof(log.rosters.id(), &log.keys(copy));
    let proof = log.parties[bob].identity.sign(proof);
    log.change(
        copy,
        Intent::Copy {
            original,
            proof,
            moved,
        },
    )
    .unwrap();
    let fork = log.clone();
    log.change(bob, log.revoke_device(copy)).unwrap();
    (log, fork, [cy, copy])
}

#[test]
fn nor_does_a_revoked_copy_of_a_device_that_an_admin_still_uses() {
    let (log, fork, [cy, copy]) = with_a_revoked_copy_of_an_admins_device();
    let outcome = meet_snapshot(&log, cy, fork, copy);
    assert_eq!(outcome, rejected(Rejection::InviteEnded));
}

// Known issue K50. A paper key says nothing of the store's roster.
#[test]
#[should_panic(expected = "the paper key's device takes it")]
fn nor_does_that_copy_sign_for_the_device_of_a_paper_key() {
    let (_, mut fork, [cy, copy]) = with_a_revoked_copy_of_an_admins_device();
    fork.snapshot(copy, STORE).unwrap();
    assert!(
        fork.newcomer(cy).is_err(),
        "the paper key's device takes it"
    );
}

#[test]
fn a_reinstated_admin_is_asked_for_no_snapshot_while_a_code_leaves_her_out() {
    let (mut log, [bob, cy]) = with_two_admins();
    suspend(&mut log, bob);
    let (proposal, code) = (log.head(), log.link(cy));
    log.change(ADA, Intent::Retract(proposal)).unwrap();
    let is_asked = |log: &Log| log.archive.has_line_to(&log.rosters, log.user(bob), STORE);
    assert!(!is_asked(&log));
    log.join(code).unwrap();
    assert!(is_asked(&log));
}
