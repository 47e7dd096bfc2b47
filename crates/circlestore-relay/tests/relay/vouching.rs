//! Whose vouch counts, and what is offered and trimmed without one.

use circlestore_protocol::*;
use circlestore_relay::Limits;

use crate::{publishing::*, world::*};

fn vouch_of(offer: &Offer) -> Option<Position> {
    offer.vouch.as_ref().map(|positioned| positioned.position)
}

#[test]
fn a_pin_has_one_manifest() {
    let (mut world, bob, _, circle) = World::with_circle(eager());
    let manifest = world.prepare(bob, circle.into(), None, 10);
    world.finish(bob, circle.into(), manifest.clone());
    assert_eq!(
        world.log(bob, circle.into(), WriteKind::Manifest(manifest.into())),
        denied(Denial::Stale)
    );
}

#[test]
fn a_checkpoint_is_offered_once_another_user_has_vouched_and_it_gets_one_vouch() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        snapshot_bytes: 1,
        ..eager()
    });
    let code = world.code(bob, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    let (ward, bobs_tablet) = (circle.into(), world.join(&code));
    let full_checkpoint = world.full_checkpoint(bob, ward);
    let delta = world.delta(bob, ward, full_checkpoint);
    for (who, vouch) in [
        (bob, delta.vouch),
        (bobs_tablet, delta.vouch),
        (
            cy,
            Vouch {
                entry: full_checkpoint.vouch.entry,
                ..delta.vouch
            },
        ),
    ] {
        assert_eq!(
            world.log(who, ward, WriteKind::Vouch(vouch.into())),
            denied(Denial::Invalid)
        );
    }
    // It names no manifest of the store, and so counts for nothing.
    world.vouch(ADA, STORE, delta).unwrap();
    assert!(world.survey(cy, ward).load_plan.is_empty());

    let vouch = world.vouch(cy, ward, delta).unwrap();
    world.delta(bob, ward, delta);
    world.restart();
    world.reconnect(cy);
    assert_eq!(world.vouch(cy, ward, delta), denied(Denial::Redundant));
    let offer = world.survey(cy, ward);
    assert_eq!(
        (positions(&offer), vouch_of(&offer)),
        (vec![full_checkpoint.position, delta.position], Some(vouch))
    );
}

#[test]
fn the_store_takes_one_keepers_word_and_with_two_a_keepers_or_an_admins_vouch() {
    let (mut world, bob, cy, _) = World::with_circle(eager());
    let nurse = world.user();
    let name = |world: &mut World, who: usize, trusted| {
        world.change(
            ADA,
            Intent::Keeper {
                user: world[who].user(),
                trusted,
            },
        );
    };
    name(&mut world, bob, true);
    let full_checkpoint = world.full_checkpoint(bob, STORE);
    assert_eq!(
        positions(&world.survey(nurse, STORE)),
        [full_checkpoint.position]
    );
    name(&mut world, cy, true);
    name(&mut world, cy, false);
    assert!(world.survey(nurse, STORE).load_plan.is_empty());
    assert_eq!(
        world.vouch(nurse, STORE, full_checkpoint),
        denied(Rejection::NotPermitted)
    );
    world.vouch(ADA, STORE, full_checkpoint).unwrap();
    assert_eq!(
        positions(&world.survey(nurse, STORE)),
        [full_checkpoint.position]
    );

    let later = world.full_checkpoint(bob, STORE);
    assert_eq!(positions(&world.survey(nurse, STORE)), [later.position]);
    name(&mut world, bob, false);
    assert_eq!(
        positions(&world.survey(nurse, STORE)),
        [full_checkpoint.position],
        "her word ends with the trust in her"
    );
}

/// Bob is the only keeper, and Ada the only admin. Cy has made a write to the store, at the position returned.
fn with_a_lone_keeper() -> (World, usize, usize, Position) {
    let mut world = World::with(eager());
    let (bob, cy) = (world.user(), world.user());
    let (user, trusted) = (world[bob].user(), true);
    world.change(ADA, Intent::Keeper { user, trusted });
    let write = world.write(cy, &[STORE]);
    (world, bob, cy, write)
}

#[test]
fn the_store_is_trimmed_only_with_a_vouch_if_any_other_user_could_give_one() {
    for is_by_the_admin in [false, true] {
        let (mut world, bob, cy, write) = with_a_lone_keeper();
        let (publisher, witness) = if is_by_the_admin {
            (ADA, bob)
        } else {
            (bob, ADA)
        };
        let checkpoint = world.full_checkpoint(publisher, STORE);
        world.outlive_retention();
        assert!(world.has(write));
        assert_eq!(positions(&world.survey(cy, STORE)), [checkpoint.position]);
        assert!(world.survey(witness, STORE).load_plan.is_empty());

        world.vouch(witness, STORE, checkpoint).unwrap();
        world.outlive_retention();
        assert!(!world.has(write));
    }
}

#[test]
fn an_admin_gets_no_checkpoint_trimmed_for_by_dismissing_the_user_who_would_not_vouch_for_it() {
    let (mut world, bob, _, write) = with_a_lone_keeper();
    world.full_checkpoint(ADA, STORE);
    let (user, trusted) = (world[bob].user(), false);
    world.change(ADA, Intent::Keeper { user, trusted });
    world.outlive_retention();
    assert!(world.has(write));

    // Nobody could vouch for her next one.
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(!world.has(write));
}

#[test]
fn an_admin_is_offered_a_lone_keepers_word_only_if_she_has_no_other_way_to_the_rows() {
    let (mut world, bob, cy, write) = with_a_lone_keeper();
    let vouched = world.vouched_full_checkpoint(bob, ADA, STORE);
    world.writes(cy, &[STORE], 3);
    let unvouched = world.full_checkpoint(bob, STORE);
    let refusing = OfferTerms {
        refused: vec![vouched.position],
        ..OfferTerms::default()
    };
    assert!(
        world
            .survey_on(ADA, STORE, refusing.clone())
            .load_plan
            .is_empty()
    );

    world.outlive_retention();
    assert!(!world.has(write));
    assert_eq!(positions(&world.survey(ADA, STORE)), [vouched.position]);
    assert_eq!(
        positions(&world.survey_on(ADA, STORE, refusing)),
        [unvouched.position]
    );
}

#[test]
fn a_manager_gains_nothing_by_being_alone_for_a_while() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (ward, write) = (circle.into(), world.write(cy, &[circle.into()]));
    world.remove(bob, circle, cy);
    world.open(bob, ward);
    let full_checkpoint = world.full_checkpoint(bob, ward);
    assert_eq!(
        positions(&world.survey(bob, ward)),
        [full_checkpoint.position]
    );
    world.add(bob, circle, cy);
    assert!(world.survey(cy, ward).load_plan.is_empty());
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    world.remove(bob, circle, cy);
    world.outlive_retention();
    assert!(world.has(write));
}

#[test]
fn a_newcomer_to_a_circle_that_was_trimmed_for_its_only_member_gets_the_trim_point_and_nothing_later()
 {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (ward, write) = (circle.into(), world.write(cy, &[circle.into()]));
    world.remove(bob, circle, cy);
    world.open(bob, ward);
    let full_checkpoint = world.full_checkpoint(bob, ward);
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(!world.has(write));
    let delta = world.delta(bob, ward, full_checkpoint);
    world.add(bob, circle, cy);
    assert_eq!(
        positions(&world.survey(cy, ward)),
        [full_checkpoint.position]
    );
    world.vouch(cy, ward, delta).unwrap();
    assert_eq!(
        positions(&world.survey(cy, ward)),
        [full_checkpoint.position, delta.position]
    );
}

#[test]
fn nothing_is_trimmed_for_two_users_full_checkpoints_until_each_has_a_vouch_which_then_outlives_its_author()
 {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (ward, write) = (circle.into(), world.write(cy, &[circle.into()]));
    let (bobs, cys) = (
        world.full_checkpoint(bob, ward),
        world.vouched_full_checkpoint(cy, bob, ward),
    );
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(world.has(write));
    world.vouch(cy, ward, bobs).unwrap();
    world.remove(bob, circle, cy);
    world.outlive_retention();
    assert!(!world.has(write));
    for (refused, offered) in [(bobs, cys), (cys, bobs)] {
        let offer = world.survey_on(
            bob,
            ward,
            OfferTerms {
                refused: vec![refused.position],
                ..OfferTerms::default()
            },
        );
        assert!(positions(&offer) == [offered.position] && offer.vouch.is_some());
    }
}

#[test]
fn a_reader_that_has_refused_too_many_is_offered_only_the_trim_point() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let ward = circle.into();
    world.vouched_full_checkpoint(bob, cy, ward);
    let second = world.vouched_full_checkpoint(cy, bob, ward);
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    let later = world.vouched_full_checkpoint(cy, bob, ward);
    for (only_trim_point, offered) in [(false, later), (true, second)] {
        let offer = world.survey_on(
            bob,
            ward,
            OfferTerms {
                only_trim_point,
                ..OfferTerms::default()
            },
        );
        assert_eq!(positions(&offer), [offered.position]);
    }
}

#[test]
fn one_request_for_a_full_checkpoint_is_logged_until_the_next_manifest() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let full_checkpoint = world.vouched_full_checkpoint(bob, cy, circle.into());
    world
        .log(cy, circle.into(), WriteKind::AskFullCheckpoint)
        .unwrap();
    assert_eq!(
        world.log(bob, circle.into(), WriteKind::AskFullCheckpoint),
        denied(Denial::Redundant)
    );
    assert_eq!(
        positions(&world.survey(cy, circle.into())),
        [full_checkpoint.position]
    );
    world.full_checkpoint(bob, circle.into());
    world
        .log(cy, circle.into(), WriteKind::AskFullCheckpoint)
        .unwrap();
}

#[test]
fn the_last_resort_is_the_earliest_full_checkpoint_since_its_publisher_was_the_only_member() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let ward = circle.into();
    world.write(cy, &[ward]);
    let mut refused = vec![
        world.vouched_full_checkpoint(bob, cy, ward).position,
        world.vouched_full_checkpoint(cy, bob, ward).position,
    ];
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    let offered = |world: &mut World, refused: &[Position], last_resort| {
        let terms = OfferTerms {
            refused: refused.to_vec(),
            last_resort,
            ..OfferTerms::default()
        };
        positions(&world.survey_on(cy, ward, terms))
    };
    world.full_checkpoint(bob, ward);
    assert_eq!(
        offered(&mut world, &refused, true),
        [],
        "Cy could have vouched"
    );

    world.remove(bob, circle, cy);
    world.open(bob, ward);
    world.add(bob, circle, cy);
    let [first, second] = [(); 2].map(|()| world.full_checkpoint(bob, ward).position);
    assert_eq!(offered(&mut world, &refused, false), []);
    assert_eq!(offered(&mut world, &refused, true), [first]);
    assert_eq!(offered(&mut world, &refused[1..], true), refused[..1]);
    refused.push(first);
    assert_eq!(offered(&mut world, &refused, true), [second]);
}
