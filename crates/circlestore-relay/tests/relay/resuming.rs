//! A store whose relay has lost the end of its log.

use circlestore_protocol::{message::*, *};
use circlestore_relay::{Limits, testing::Memory, transfer};
use futures_util::FutureExt;

use crate::{device::Device, publishing::*, reporting::FROM_THE_BEST, world::*};

const WAITS: Result<Position, Refusal> = Err(Refusal::Restored);

/// Ada, and a circle of Bob and Cy, with a backup that has one write of each audience.
fn backed_up(limits: Limits) -> (World, usize, usize, Audience, Memory) {
    let (mut world, bob, cy, circle) = World::with_circle(limits);
    world.write(bob, &[STORE, circle.into()]);
    let backup = world.backup();
    (world, bob, cy, circle.into(), backup)
}

fn offer_in(told: &[ToDevice]) -> &Offer {
    match told {
        [.., ToDevice::Offer(offer), ToDevice::Welcome { .. }] => offer,
        other => panic!("{other:?}"),
    }
}

fn waits_of(standing: &Standing, audience: Audience) -> Vec<Wait> {
    let waits = standing.waiting.iter().filter(|(it, _)| *it == audience);
    waits.map(|(_, wait)| wait.clone()).collect()
}

/// Resumes the store from Ada's device, and has these devices follow.
fn resume_from_ada(world: &mut World, others: &[usize]) {
    world.part(ADA);
    let resume = world.resume(ADA, FROM_THE_BEST);
    world.follow(ADA);
    match resume.source {
        Some(_) => _ = world.publish_as_source(ADA, STORE),
        None => _ = world.open(ADA, STORE),
    }
    others.iter().for_each(|who| _ = world.follow(*who));
}

#[test]
fn a_restored_store_takes_nothing_until_it_has_resumed_and_its_source_has_published() {
    for limits in [Limits::default(), eager()] {
        let (mut world, bob, cy, _, backup) = backed_up(limits);
        let (end, behind) = (world.head(), world[cy].clone());
        let cut = world.writes(bob, &[STORE], 3)[2];
        world.settle();
        world[cy] = behind;
        world.restore(&backup);

        for (who, shared) in [(ADA, end), (bob, end), (cy, end)] {
            let standing = world.part(who);
            assert_eq!(
                (standing.store, standing.shared),
                (StoreStanding::Stopped, shared)
            );
        }
        assert_eq!(world.metric("stores_awaiting_restart"), 1);
        assert_eq!(
            world.choose(bob, FROM_THE_BEST).unmet,
            Some(Unmet::NotPermitted)
        );
        assert_eq!(world.head(), end);

        let resume = world.resume(ADA, FROM_THE_BEST);
        assert_eq!((resume.cut, resume.source), (cut, Some(world[ADA].id())));
        assert!(world.head().0 > cut.0 + (1 << 31));
        let standing = world.part(bob);
        assert_eq!(standing.store, StoreStanding::Resumed);
        assert_eq!(
            (standing.shared, standing.intact, standing.cut),
            (cut, end, end),
            "the source has yet to publish"
        );
        let yet_to_follow = world[bob].clone();

        world.follow(ADA);
        world.follow(bob);
        world.open(bob, STORE);
        assert_eq!(world.try_to_write(bob, STORE), WAITS);
        assert_eq!(
            waits_of(&world.report(bob), STORE),
            [Wait::Checkpoint(world[ADA].id())]
        );
        assert_eq!(offer_in(&world.follow(cy)).load_plan, []);

        let published = world.publish_as_source(ADA, STORE);
        world[cy].data = Mark {
            position: end,
            ..Mark::default()
        };
        let offer = world.offered(cy, None).unwrap();
        assert_eq!(
            (positions(&offer), offer.trimmed),
            (vec![published.position], cut)
        );
        let mut at_the_pin = world[bob].clone();
        world.read(bob);
        at_the_pin.writes = world[bob].writes.clone();
        at_the_pin
            .writes
            .retain(|position, _| *position <= published.through);
        let state = at_the_pin.state_of(STORE);
        assert_eq!(
            (offer.chain, offer.numbers),
            (state.chain.digest(), state.numbers.digest())
        );

        let written = world.try_to_write(bob, STORE).unwrap();
        assert_eq!(world.metric("stores_awaiting_restart"), 0);
        world.restart();
        world.reconnect(ADA);
        assert_eq!(world[ADA].shown(written), [STORE]);
        world.try_to_write(ADA, STORE).unwrap();
        world[bob] = yet_to_follow;
        assert_eq!(world.part(bob).cut, cut);
    }
}

#[test]
fn lost_roster_changes_come_back_at_their_first_positions() {
    let (mut world, bob, cy, circle, backup) = backed_up(eager());
    let dan = world.user();
    world.add(bob, circle.circle().unwrap(), dan);
    world.remove(bob, circle.circle().unwrap(), cy);
    world.revoke(cy);
    world.settle();
    let lost = world[ADA].rosters.clone();
    world.restore(&backup);

    assert_eq!(world.part(dan).store, StoreStanding::Stopped);
    resume_from_ada(&mut world, &[dan]);
    assert_eq!(world[ADA].rosters.chain(circle), lost.chain(circle));
    let resume = world[ADA].rosters.latest_resume(STORE).unwrap();
    assert_eq!(resume.previous, lost.chain(STORE).unwrap().last());
    assert_eq!(world.part(cy).store, StoreStanding::Resumed);
    world[cy] = Device::new(world[cy].identity.clone(), world[cy].store());
    assert_eq!(world.reconnect(cy).pop(), bye(CloseReason::Revoked));
    world.try_to_write(dan, STORE).unwrap();

    // A copy of the log has the same gap, and a relay can start from it.
    let (store, copy) = (world[ADA].store(), Memory::default());
    transfer(store, &world.engine, &copy)
        .now_or_never()
        .unwrap()
        .unwrap();
    world.copy_back(&copy);
    world.reconnect(dan);
    world.try_to_write(dan, STORE).unwrap();
}

#[test]
fn an_admin_who_was_revoked_in_the_lost_part_cannot_resume_the_store() {
    let mut world = World::new();
    let bob = world.user();
    world.change(
        ADA,
        Intent::Set(circlestore_protocol::Setting::Consent(None)),
    );
    let (user, right) = (world[bob].user(), Right::Admin);
    world.change(
        ADA,
        Intent::Grant {
            user,
            right,
            granted: true,
        },
    );
    let backup = world.backup();
    let before = world[bob].clone();
    world.change(
        ADA,
        Intent::Grant {
            user,
            right,
            granted: false,
        },
    );
    world.settle();
    world[bob] = before;
    world.restore(&backup);

    let offered = {
        world.part(bob);
        world.choose(bob, FROM_THE_BEST).to_sign.remove(0)
    };
    world.part(ADA);
    assert_eq!(world.sign(bob, &offered), denied(Denial::Stale));
    assert_eq!(
        world.choose(bob, FROM_THE_BEST).unmet,
        Some(Unmet::NotPermitted)
    );
}

#[test]
fn a_change_that_was_never_logged_does_not_come_back() {
    let (mut world, bob, cy, circle, backup) = backed_up(Limits::default());
    let dan = world.user();
    world.add(bob, circle.circle().unwrap(), dan);
    world.settle();
    let (users, decided_at) = (vec![world[cy].user()], world.head());
    let never_sent = world[bob].change(Intent::Remove {
        circle: circle.circle().unwrap(),
        users,
        decided_at,
        destroy: false,
    });
    world[bob].changes.last_mut().unwrap().entry = never_sent.entry;
    world.restore(&backup);

    world.part(bob);
    resume_from_ada(&mut world, &[]);
    let has_access = |who: usize| {
        world[ADA]
            .rosters
            .access(world[who].id(), circle, Rosters::NOW)
    };
    assert!(has_access(cy).is_some() && has_access(dan).is_some());
}

#[test]
fn only_a_genuine_stamp_stops_a_relay_that_was_copied_back() {
    let (mut world, bob, cy, _, backup) = backed_up(Limits::default());
    let behind = world[cy].clone();
    world.write(bob, &[STORE]);
    world.settle();
    world[cy] = behind;
    world.copy_back(&backup);

    let honest = world[bob].clone();
    world[bob].roster.position.0 += 1;
    assert_eq!(world.part(bob).store, StoreStanding::Unproven);
    world.reconnect(cy);
    world.try_to_write(cy, STORE).unwrap();

    world[bob] = honest;
    assert_eq!(world.part(bob).store, StoreStanding::Stopped);
    assert_eq!(world.answer(cy), bye(CloseReason::Unavailable));
    world.restart();
    assert_eq!(world.part(cy).store, StoreStanding::Stopped);

    // The relay's history has gone on, so it wins.
    let (own, bobs) = (world.head(), Some(world[bob].id()));
    world.part(bob);
    world.part(ADA);
    let refused = world.choose(ADA, Some(Choice::Store { from: bobs }));
    assert_eq!(refused.unmet, Some(Unmet::NotASource));
    let resume = world.resume(ADA, FROM_THE_BEST);
    assert_eq!((resume.cut, resume.source), (own, None));
    let standing = world.part(bob);
    assert_eq!(
        (standing.store, standing.shared.next()),
        (StoreStanding::Resumed, own)
    );
}

#[test]
fn a_device_of_a_lost_history_is_noticed_after_its_position_has_been_trimmed() {
    let (mut world, bob, _, _, backup) = backed_up(eager());
    let before = world[ADA].clone();
    world.write(bob, &[STORE]);
    world.settle();
    world[ADA] = before;
    world.lengths.insert(STORE, 1);
    world.copy_back(&backup);
    world.reconnect(ADA);
    let first = world.writes(ADA, &[STORE], 3)[0];
    world.full_checkpoint(ADA, STORE);
    (0..3).for_each(|_| world.outlive_retention());
    assert!(!world.has(first) && world[bob].roster.position == first);
    assert_eq!(world.part(bob).store, StoreStanding::Stopped);
}

#[test]
fn an_admin_may_name_a_source_that_is_no_keeper_for_one_checkpoint() {
    let (mut world, bob, cy, _, backup) = backed_up(eager());
    let behind = world[ADA].clone();
    let cut = world.write(bob, &[STORE]);
    world.settle();
    world[ADA] = behind;
    world.restore(&backup);

    let from = Some(Choice::Store {
        from: Some(world[bob].id()),
    });
    world.part(ADA);
    assert_eq!(world.choose(ADA, from).unmet, Some(Unmet::NotReported));
    world.part(bob);
    let waits = Wait::Admin {
        reported: 2,
        source: None,
        furthest: Some((world[bob].id(), cut)),
    };
    assert_eq!(waits_of(&world.report(ADA), STORE), [waits]);
    world.resume(ADA, from);

    world.follow(bob);
    world.follow(cy);
    world.open(cy, STORE);
    assert_eq!(world.log(cy, STORE, WriteKind::Pin), WAITS);
    let published = world.publish_as_source(bob, STORE);
    assert_eq!(
        positions(offer_in(&world.follow(ADA))),
        [published.position]
    );
    assert_eq!(
        world.log(bob, STORE, WriteKind::Pin),
        denied(Rejection::NotPermitted)
    );
}

#[test]
fn a_source_that_vanishes_is_replaced_even_after_it_has_pinned() {
    let (mut world, bob, _, _, backup) = backed_up(eager());
    let (own, behind) = (world[ADA].state_of(STORE).chain, world[ADA].clone());
    world.write(bob, &[STORE]);
    world.settle();
    world[ADA] = behind;
    world.restore(&backup);
    world.part(bob);
    world.part(ADA);
    world.resume(
        ADA,
        Some(Choice::Store {
            from: Some(world[bob].id()),
        }),
    );
    world.follow(bob);
    world.send_state(bob, STORE);
    world.open(bob, STORE);
    let pin = world.log(bob, STORE, WriteKind::Pin).unwrap();
    world.disconnect(bob);

    world.follow(ADA);
    assert_eq!(
        world.choose(ADA, FROM_THE_BEST).unmet,
        Some(Unmet::NothingWaits)
    );
    let resume = world.resume(
        ADA,
        Some(Choice::Store {
            from: Some(world[ADA].id()),
        }),
    );
    assert_eq!((resume.head, resume.source), (own.head(), None));
    assert!(world[ADA].rosters.has_dropped(STORE, pin));

    world[ADA].data.position = own.last();
    world.reconnect(ADA);
    world.open(ADA, STORE);
    world.try_to_write(ADA, STORE).unwrap();
    assert_eq!(
        world[ADA].state_of(STORE).chain.head().length,
        own.head().length + 1
    );
}

#[test]
fn a_circle_waits_for_a_member_who_had_read_further_and_resumes_from_its_manager() {
    let (mut world, bob, cy, circle, backup) = backed_up(eager());
    let (end, behind) = (world.head(), world[cy].clone());
    let cut = world.writes(bob, &[circle], 2)[1];
    world.settle();
    world[cy] = behind;
    world.restore(&backup);
    resume_from_ada(&mut world, &[cy]);

    let standing = world.report(cy);
    assert_eq!(
        waits_of(&standing, circle),
        [Wait::Reports(vec![world[bob].id()])]
    );
    assert_eq!(standing.to_sign, []);
    assert_eq!(world.try_to_write(cy, circle), WAITS);
    world.try_to_write(cy, STORE).unwrap();

    world.follow(bob);
    assert_eq!(world.resume(bob, None).cut, cut);
    world.read(ADA);
    let (users, decided_at) = (vec![world[bob].user()], world.head());
    let removal = world[ADA].change(Intent::Remove {
        circle: circle.circle().unwrap(),
        users,
        decided_at,
        destroy: false,
    });
    assert_eq!(
        world.submit(ADA, &removal),
        WAITS,
        "his device has the only copy"
    );
    let published = world.publish_as_source(bob, circle);
    let (id, head) = (circle.circle().unwrap(), world.head());
    assert_eq!(
        world.fetch_between(cy, id, end, head),
        ToDevice::Trimmed(id)
    );
    assert_eq!(positions(&world.survey(cy, circle)), [published.position]);
    world.try_to_write(cy, circle).unwrap();
    assert_eq!(world.report(cy).waiting, []);
}

#[test]
fn a_circle_waits_for_its_members_if_its_manager_had_the_latest_rosters_and_older_rows() {
    let (mut world, bob, cy, circle, backup) = backed_up(eager());
    world.write(cy, &[circle]);
    world.settle();
    let (data, writes) = (world[bob].data, world[bob].writes.clone());
    world.writes(cy, &[circle], 2);
    world.settle();
    (world[bob].data, world[bob].writes) = (data, writes);
    assert_eq!(world[bob].roster.position, world.head());
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);

    let standing = world.report(bob);
    assert_eq!(
        (waits_of(&standing, circle), standing.to_sign),
        (vec![Wait::Reports(vec![world[cy].id()])], vec![])
    );
}

#[test]
fn a_member_who_has_loaded_her_circle_again_from_the_log_does_not_speak_for_it() {
    let (mut world, bob, cy, circle, backup) = backed_up(eager());
    let in_the_log = world[cy].writes.clone();
    world.writes(bob, &[circle], 2);
    world.settle();
    world.restore(&backup);
    resume_from_ada(&mut world, &[cy]);
    world[cy].writes = in_the_log;

    let standing = world.report(cy);
    assert_eq!(
        (waits_of(&standing, circle), standing.to_sign),
        (vec![Wait::Reports(vec![world[bob].id()])], vec![])
    );
}

#[test]
fn a_circle_stops_waiting_for_its_members_after_ten_minutes() {
    let (mut world, bob, cy, circle, backup) = backed_up(Limits::default());
    let behind = world[cy].clone();
    world.write(bob, &[circle]);
    world.settle();
    world[cy] = behind;
    world.restore(&backup);
    resume_from_ada(&mut world, &[cy]);
    world.pass(599_000);
    world.reconnect(cy);
    assert_eq!(world.report(cy).to_sign, []);
    world.pass(2000);
    assert_eq!(world.resume(cy, None).source, None);
    world.open(cy, circle);
    world.try_to_write(cy, circle).unwrap();
}

#[test]
fn one_plain_members_copy_counts_only_once_a_manager_or_an_admin_has_chosen_it() {
    for is_her_own in [false, true] {
        let (mut world, bob, cy, circle, backup) = backed_up(eager());
        let behind = world[bob].clone();
        let cut = world.write(if is_her_own { cy } else { bob }, &[circle]);
        world.settle();
        (world[bob].writes, world[bob].data) = (behind.writes, behind.data);
        world.restore(&backup);
        resume_from_ada(&mut world, &[cy, bob]);
        world.report(bob);

        let standing = world.report(cy);
        if is_her_own {
            assert_eq!(waits_of(&standing, circle), [Wait::Source(None)]);
            continue;
        }
        assert_eq!(waits_of(&standing, circle), [Wait::Choice(world[cy].id())]);
        let chosen = world
            .choose(ADA, Some(Choice::AllCircles))
            .to_sign
            .remove(0);
        assert_eq!(world.sign(cy, &chosen), denied(Denial::Stale));
        world.sign(ADA, &chosen).unwrap();
        assert_eq!(chosen.change.resume().unwrap().cut, cut);
        world.publish_as_source(cy, circle);
        world.try_to_write(bob, circle).unwrap();
    }
}

#[test]
fn a_copy_that_a_second_user_has_too_needs_only_her_vouch() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (dan, circle) = (world.user(), Audience::from(circle));
    world.add(bob, circle.circle().unwrap(), dan);
    let backup = world.backup();
    world.write(bob, &[circle]);
    world.settle();
    world.restore(&backup);
    resume_from_ada(&mut world, &[cy, dan]);
    world.report(dan);
    world.resume(cy, None);
    let published = world.publish_as_source(cy, circle);
    assert_eq!(
        waits_of(&world.report(dan), circle),
        [Wait::Vouch(world[cy].id())]
    );
    assert_eq!(world.try_to_write(cy, circle), WAITS);
    world.vouch(dan, circle, published).unwrap();
    world.try_to_write(cy, circle).unwrap();
}

#[test]
fn a_copy_that_rests_on_a_lost_write_of_the_store_is_no_source() {
    let (mut world, bob, _, circle, backup) = backed_up(Limits::default());
    let behind = world[ADA].clone();
    world[bob].needs = world.write(bob, &[STORE]);
    world.write(bob, &[circle]);
    world.settle();
    world[ADA] = behind;
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);
    let (circle, from) = (circle.circle().unwrap(), Some(world[bob].id()));
    world.report(bob);
    let standing = world.choose(ADA, Some(Choice::Circle { circle, from }));
    assert_eq!(standing.unmet, Some(Unmet::NotASource));
}

#[test]
fn a_circle_whose_writes_are_older_than_the_reference_history_resumes_only_from_a_member() {
    let (mut world, bob, cy, circle, backup) = backed_up(eager());
    let in_the_log = world.head();
    let reference_history_after = world.write(bob, &[STORE]);
    world.settle();
    world.restore(&backup);
    world.part(ADA);
    world.resume(ADA, FROM_THE_BEST);
    world.follow(ADA);
    world.send_state(ADA, STORE);
    world.open(ADA, STORE);
    let manifest = Manifest {
        reference_history_after,
        ..world.prepare(ADA, STORE, None, 100)
    };
    world.finish(ADA, STORE, manifest);

    let standing = world.choose(ADA, Some(Choice::AllCircles));
    assert!(matches!(
        waits_of(&standing, circle)[..],
        [Wait::Reports(_)]
    ));
    assert_eq!(
        (standing.to_sign, standing.unmet),
        (vec![], Some(Unmet::NotASource))
    );

    world.follow(bob);
    let proposed = world.report(bob).to_sign.remove(0);
    let resume = *proposed.change.resume().unwrap();
    assert_eq!(
        (resume.cut, resume.source),
        (in_the_log, Some(world[bob].id()))
    );
    let from_the_log = RosterChange {
        change: Change::Recovery(RecoveryChange::Resume(Resume {
            source: None,
            ..resume
        })),
        ..proposed.clone()
    };
    assert_eq!(world.sign(ADA, &from_the_log), denied(Denial::Stale));
    world.sign(bob, &proposed).unwrap();
    world.publish_as_source(bob, circle);
    world.follow(cy);
    world.try_to_write(cy, circle).unwrap();
}

#[test]
fn a_keepers_checkpoint_that_has_no_vouch_keeps_no_circle_closed() {
    for is_vouched in [false, true] {
        let (mut world, bob, _, circle) = World::with_circle(eager());
        let outsider = world.user();
        for keeper in [ADA, outsider] {
            let (user, trusted) = (world[keeper].user(), true);
            world.change(ADA, Intent::Keeper { user, trusted });
        }
        world.write(bob, &[circle.into()]);
        let backup = world.backup();
        let reference_history_after = world.write(bob, &[STORE]);
        world.settle();
        world.restore(&backup);
        resume_from_ada(&mut world, &[outsider]);
        world.write(ADA, &[STORE]);
        let manifest = Manifest {
            reference_history_after,
            ..world.prepare(outsider, STORE, None, 100)
        };
        let published = world.finish(outsider, STORE, manifest);
        if is_vouched {
            world.vouch(ADA, STORE, published).unwrap();
        }
        let standing = world.choose(ADA, Some(Choice::AllCircles));
        assert_eq!(standing.to_sign.is_empty(), is_vouched);
    }
}

#[test]
fn a_write_is_taken_again_only_by_an_audience_that_lacks_it() {
    let (mut world, bob, _, circle, backup) = backed_up(Limits::default());
    let behind = world[bob].writes.clone();
    let spanning = world.write(bob, &[STORE, circle]);
    world.write(bob, &[STORE]);
    world.settle();
    let first = world[bob].writes[&spanning].clone();
    world[bob].writes = behind;
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);
    world.resume(bob, None);
    world.open(bob, circle);
    world.write(bob, &[STORE]);

    let send_again = |world: &mut World, audience| {
        world.read(bob);
        let write = world[bob].write(&[audience]);
        let write = world[bob].forge(write, |entry| {
            entry.stamp.id = first.stamp.id;
            if let Body::Write(write) = &mut entry.body {
                write.write_sequence = first.write().unwrap().write_sequence;
            }
        });
        world.post(bob, &write);
        let answer = std::iter::from_fn(|| world.receive(world.devices[bob].1))
            .find(|it| matches!(it, ToDevice::Saved(_) | ToDevice::Refused { .. }));
        world.rewind(bob);
        answer.unwrap()
    };
    let refused = send_again(&mut world, STORE);
    assert!(
        matches!(
            refused,
            ToDevice::Refused {
                refusal: Refusal::SequenceTaken(_),
                ..
            }
        ),
        "{refused:?}"
    );
    world.reconnect(bob);
    assert!(matches!(send_again(&mut world, circle), ToDevice::Saved(_)));
}

#[test]
fn a_lost_removal_that_is_shown_late_holds_the_circle_until_someone_confirms_its_members() {
    let (mut world, bob, cy, circle, backup) = backed_up(Limits::default());
    let before = [ADA, cy].map(|who| (who, world[who].clone()));
    world.remove(bob, circle.circle().unwrap(), cy);
    world.settle();
    let doubt = Doubt {
        terms: world[bob].log_terms.clone(),
        lost: world[bob].changes.last().unwrap().clone(),
    };
    before
        .into_iter()
        .for_each(|(who, device)| world[who] = device);
    world.restore(&backup);
    world.part(cy);
    resume_from_ada(&mut world, &[cy]);
    world.resume(cy, None);
    world.open(cy, circle);
    world.follow(bob);

    let show = |world: &mut World, doubt: &Doubt| {
        let doubts = vec![doubt.clone()];
        let report = Report {
            doubts,
            ..world[bob].report()
        };
        waits_of(&world.ask_with(bob, report), circle)
    };
    let mut made_up = doubt.clone();
    made_up.lost.position.0 += 1;
    assert_eq!(show(&mut world, &made_up), []);
    world.try_to_write(cy, circle).unwrap();

    let (lost, shown_by) = (doubt.lost.name(), world[bob].id());
    assert_eq!(
        show(&mut world, &doubt),
        [Wait::Confirmation { lost, shown_by }]
    );
    world.restart();
    world.reconnect(cy);
    assert_eq!(world.try_to_write(cy, circle), WAITS);
    world.try_to_write(cy, STORE).unwrap();
    let confirm = Intent::ConfirmMembers {
        audience: circle,
        lost,
    };
    let refused = world[cy].try_change(confirm.clone()).unwrap_err();
    assert_eq!(refused, Unready::Denied(Rejection::NotPermitted.into()));

    world.reconnect(bob);
    world.change(bob, confirm);
    assert_eq!(show(&mut world, &doubt), []);
    world.try_to_write(cy, circle).unwrap();
}

#[test]
fn an_add_that_was_decided_before_the_resume_is_superseded() {
    let (mut world, bob, _, circle, backup) = backed_up(Limits::default());
    let decided_at = world.head();
    world.restore(&backup);
    world.part(bob);
    resume_from_ada(&mut world, &[bob]);
    world.resume(bob, None);
    world.open(bob, circle);
    let (circle, users) = (circle.circle().unwrap(), vec![world[ADA].user()]);
    let add = Intent::Add {
        circle,
        users,
        role: Role::Member,
        decided_at,
        invited: Vec::new(),
    };
    assert_eq!(
        world[bob].try_change(add),
        Err(Unready::Denied(Rejection::Superseded.into()))
    );
    world.add(bob, circle, ADA);
}

#[test]
fn the_same_backup_can_be_restored_twice() {
    let (mut world, bob, _, _, backup) = backed_up(eager());
    world.write(bob, &[STORE]);
    world.settle();
    for resumes in 1..=2 {
        world.restore(&backup);
        resume_from_ada(&mut world, &[bob]);
        world.try_to_write(bob, STORE).unwrap();
        world.settle();
        assert_eq!(world[bob].rosters.resumes(STORE).len(), resumes);
        assert_eq!(world[bob].state_of(STORE), world[ADA].state_of(STORE));
    }
}

#[test]
fn a_stop_lasts_until_an_admin_ends_it_although_every_known_device_is_level_with_the_log() {
    let (mut world, bob, cy, _, backup) = backed_up(Limits::default());
    world.restore(&backup);
    for who in [ADA, bob, cy, ADA] {
        assert_eq!(world.part(who).store, StoreStanding::Stopped);
    }
    world.restart();
    assert_eq!(world.part(bob).store, StoreStanding::Stopped);
    resume_from_ada(&mut world, &[bob]);
    world.try_to_write(bob, STORE).unwrap();
}

#[test]
fn an_admin_who_has_only_her_paper_key_can_resume_a_stopped_store() {
    let mut world = World::new();
    let bob = world.user();
    let paper_keys = [bob, ADA].map(|who| world.code(who, |keys| Intent::PaperKey { keys }));
    let backup = world.backup();
    world.restore(&backup);

    let [mut bobs, mut adas] = paper_keys;
    world.greet(&mut bobs);
    assert_eq!(bobs.inbox, [ToDevice::Parted]);
    let answer = world.enrol(bobs.store(), bobs.successor().1);
    assert!(
        matches!(
            answer,
            ToDevice::Refused {
                refusal: Refusal::Restored,
                ..
            }
        ),
        "{answer:?}"
    );

    world.greet(&mut adas);
    let laptop = world.join(&adas);
    world.part(laptop);
    world.resume(laptop, FROM_THE_BEST);
    world.follow(bob);
    world.open(bob, STORE);
    world.try_to_write(bob, STORE).unwrap();
}

#[test]
fn a_device_that_has_followed_one_resume_is_served_after_the_next() {
    let (mut world, bob, _, _, backup) = backed_up(Limits::default());
    world.write(bob, &[STORE]);
    world.settle();
    let data = world[bob].data;
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);
    let second = world.backup();
    world.restore(&second);
    resume_from_ada(&mut world, &[]);
    world[bob].data = Mark {
        link: [0; 8],
        ..data
    };
    assert!(matches!(
        world.reconnect(bob)[..],
        [.., ToDevice::Welcome { .. }]
    ));
}

#[test]
fn only_the_first_entry_of_a_new_run_may_skip_numbers() {
    let (mut world, bob, _, _, backup) = backed_up(Limits::default());
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);
    let [first, second] = [(); 2].map(|()| world[bob].write(&[STORE]));
    assert_eq!(world.submit(bob, &second), denied(Denial::OutOfOrder));
    world.submit(bob, &first).unwrap();
    world.submit(bob, &second).unwrap();
}

#[test]
fn an_admin_can_resume_again_although_she_never_heard_of_her_first_resume() {
    let (mut world, bob, _, _, backup) = backed_up(Limits::default());
    let before = world[ADA].clone();
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);
    world[bob].changes.pop();
    world[ADA] = before;
    world.restore(&backup);
    world.part(bob);
    resume_from_ada(&mut world, &[]);
    assert_eq!(world[ADA].rosters.resumes(STORE).len(), 2);
}

#[test]
fn an_admin_resumes_a_circle_that_has_no_member_left() {
    let (mut world, bob, cy, circle, backup) = backed_up(Limits::default());
    world.revoke(bob);
    world.revoke(cy);
    world.restore(&backup);
    resume_from_ada(&mut world, &[]);
    assert_eq!(world.resume(ADA, None).source, None);
    assert!(!world[ADA].rosters.awaits_resume(circle));
}

#[test]
fn a_source_that_says_that_it_has_lost_its_copy_can_be_replaced_at_once() {
    let (mut world, bob, _, circle, backup) = backed_up(Limits::default());
    world.write(bob, &[circle]);
    world.settle();
    world.restore(&backup);
    resume_from_ada(&mut world, &[bob]);
    world.resume(bob, None);
    assert_eq!(world.choose(ADA, Some(Choice::AllCircles)).to_sign, []);

    let mut report = world[bob].report();
    report.audiences.iter_mut().for_each(|it| it.copy = None);
    world.ask_with(bob, report);
    assert_eq!(world.resume(ADA, Some(Choice::AllCircles)).source, None);
}

#[test]
fn a_restarted_relay_still_has_the_rows_and_changes_that_an_absent_device_had_reported() {
    let (mut world, bob, cy, circle, backup) = backed_up(eager());
    let behind = world[ADA].clone();
    let cut = world.write(bob, &[STORE]);
    let (users, decided_at) = (vec![world[cy].user()], world.head());
    let removal = world[bob].change(Intent::Remove {
        circle: circle.circle().unwrap(),
        users,
        decided_at,
        destroy: false,
    });
    world.submit(bob, &removal).unwrap();
    world.settle();
    world[ADA] = behind;
    world.restore(&backup);
    world.part(bob);
    let kept = world.uploads().len();
    world.report(bob);
    assert_eq!(world.uploads().len(), kept, "a repeated report is not kept");

    world.pass(4 * RETENTION_MS);
    world.restart_as_another();
    world.part(ADA);
    let from = Some(world[bob].id());
    let resume = world.resume(ADA, Some(Choice::Store { from }));
    assert_eq!((resume.source, resume.cut), (from, cut));
    world.follow(ADA);
    assert!(
        world[ADA]
            .rosters
            .access(world[cy].id(), circle, Rosters::NOW)
            .is_none()
    );
    world.pass(4 * RETENTION_MS);
    assert_eq!(world.uploads(), []);
}

#[test]
fn a_restarted_relay_resumes_a_circle_from_a_copy_that_was_reported_before_the_store_resumed() {
    let (mut world, bob, _, circle, backup) = backed_up(Limits::default());
    let cut = world.write(bob, &[circle]);
    world.settle();
    world.restore(&backup);
    world.part(bob);
    resume_from_ada(&mut world, &[]);

    world.restart_as_another();
    world.reconnect(ADA);
    let resume = world.resume(ADA, Some(Choice::AllCircles));
    assert_eq!((resume.source, resume.cut), (Some(world[bob].id()), cut));
}

#[test]
fn the_reports_in_a_backup_do_not_end_the_stop_that_its_restore_makes() {
    let (mut world, bob, cy, _, backup) = backed_up(Limits::default());
    world.restore(&backup);
    world.part(bob);
    world.part(cy);
    let with_reports = world.engine.backup();
    world.restore(&with_reports);
    assert_eq!(world.part(ADA).store, StoreStanding::Stopped);
}

#[test]
fn a_sequencer_that_has_missed_a_stop_can_append_nothing() {
    let (mut world, bob, cy, _, backup) = backed_up(Limits::default());
    let behind = world[cy].clone();
    world.write(bob, &[STORE]);
    world.settle();
    world[cy] = behind;
    world.copy_back(&backup);
    world.reconnect(cy);
    world.try_to_write(cy, STORE).unwrap();
    let (end, write) = (world.head(), world[cy].write(&[STORE]));

    let other =
        circlestore_relay::testing::Stepped::new(world.engine.clone(), Limits::default(), 7);
    let first = std::mem::replace(&mut world.relay, other);
    let unused = world.relay.connect();
    world.relay.disconnect(unused);
    assert_eq!(world.part(bob).store, StoreStanding::Stopped);
    world.relay = first;
    world.post(cy, &write);
    assert!(!matches!(world.answer(cy), Some(ToDevice::Saved(_))));
    assert_eq!(world.head(), end);
}

#[test]
fn a_whole_log_that_is_copied_over_an_early_copy_ends_its_stop() {
    let (mut world, bob, _, _, backup) = backed_up(Limits::default());
    world.write(bob, &[STORE]);
    let whole = world.backup();
    world.restore(&backup);
    assert_eq!(world.part(bob).store, StoreStanding::Stopped);
    let moved = transfer(world[ADA].store(), &whole, &world.engine).now_or_never();
    moved.unwrap().unwrap();
    world.reconnect(bob);
    world.try_to_write(bob, STORE).unwrap();
}

#[test]
fn a_known_device_may_take_minutes_to_send_its_report() {
    let (mut world, _, _, _, backup) = backed_up(Limits::default());
    world.restore(&backup);
    assert_eq!(world.reconnect(ADA), [ToDevice::Parted]);
    for _ in 0..40 {
        world.pass(3000);
        world.read(ADA);
        assert!(world[ADA].inbox.drain(..).all(|it| it == ToDevice::Wait));
    }
    assert_eq!(world.report(ADA).store, StoreStanding::Stopped);
}

#[test]
fn a_member_has_a_circle_held_once_if_the_backup_lacks_the_secret_of_her_stamp() {
    use circlestore_relay::record::{FullRecord, Record, Tip};

    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let (store, dan) = (world[ADA].store(), world.user());
    world.add(bob, circle, dan);
    let backup = world.backup();
    backup.damage(store, |log| {
        let mut tip = Tip::default();
        for full in log {
            let FullRecord { record: old, wraps } = FullRecord::clone(full);
            let record = Record::new(store, tip, old.priors, old.ends, old.saved_at, old.entry);
            tip = record.tip();
            *full = FullRecord { record, wraps }.into();
        }
    });
    let before = world[ADA].clone();
    world.remove(bob, circle, dan);
    world.settle();
    let mut doubt = Doubt {
        terms: world[cy].log_terms.clone(),
        lost: world[cy].changes.last().unwrap().clone(),
    };
    world[ADA] = before;
    world.restore(&backup);
    resume_from_ada(&mut world, &[cy]);

    let held = Wait::Confirmation {
        lost: doubt.lost.name(),
        shown_by: world[cy].id(),
    };
    for _ in 0..2 {
        let report = Report {
            doubts: vec![doubt.clone()],
            ..world[cy].report()
        };
        let mut waits = waits_of(&world.ask_with(cy, report), circle.into());
        waits.retain(|it| matches!(it, Wait::Confirmation { .. }));
        assert_eq!(waits, std::slice::from_ref(&held));
        doubt.lost.position.0 += 1;
    }
}

#[test]
fn a_circle_does_not_resume_below_a_copy_that_was_reported_long_ago() {
    let (mut world, bob, cy, circle, backup) = backed_up(Limits::default());
    let behind = world[cy].clone();
    world.write(bob, &[circle]);
    world.settle();
    world[cy] = behind;
    world.restore(&backup);
    assert_eq!(world.reconnect(bob), [ToDevice::Parted]);
    let mut report = world[bob].report();
    let copies = report
        .audiences
        .iter_mut()
        .filter_map(|it| it.copy.as_mut());
    copies.for_each(|it| it.own.clear());
    world.ask_with(bob, report);
    world.pass(601_000);
    resume_from_ada(&mut world, &[cy]);
    assert_eq!(
        waits_of(&world.report(cy), circle),
        [Wait::Choice(world[bob].id())]
    );
}
