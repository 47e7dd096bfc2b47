//! What a trim point may stand on, and how it keeps out of the way of resets.

use std::time::Duration;

use circlestore_protocol::{message::*, *};
use circlestore_relay::testing::Stepped;

use crate::{publishing::*, world::*};

#[test]
fn a_circle_is_trimmed_only_up_to_a_full_checkpoint_that_another_user_has_seconded_and_both_are_kept()
 {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let code = world.code(bob, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    let (ward, bobs_tablet) = (circle.into(), world.join(&code));
    let covered = world.write(bob, &[ward]);
    world.vouched_full_checkpoint(bob, cy, ward);
    let first = world.vouched_full_checkpoint(bobs_tablet, cy, ward);
    let delta = world.delta(cy, ward, first);
    world.vouch(bob, ward, delta).unwrap();
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(world.has(covered));

    let between = world.write(bob, &[ward]);
    let second = world.vouched_full_checkpoint(cy, bob, ward);
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(!world.has(covered) && world.has(between));
    assert!(world.has_chunk(first.chunk) && world.has_chunk(second.chunk));
}

#[test]
fn a_circles_only_writer_needs_no_second_but_one_who_has_gone_does() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (ward, write) = (circle.into(), world.write(cy, &[circle.into()]));
    world.vouched_full_checkpoint(cy, bob, ward);
    let (users, decided_at) = (vec![world[cy].user()], world.head());
    world.change(
        bob,
        Intent::Add {
            circle,
            users,
            role: Role::ReadOnly,
            decided_at,
            invited: Vec::new(),
        },
    );
    world.open(bob, ward);
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(world.has(write));

    let own = world.full_checkpoint(bob, ward);
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(world.has(write), "a read-only member can still vouch");
    world.vouch(cy, ward, own).unwrap();
    world.outlive_retention();
    assert!(!world.has(write) && !world.has(own.through));
}

#[test]
fn a_store_with_two_named_keepers_is_trimmed_on_the_word_of_neither_alone() {
    let (mut world, bob, cy, _) = World::with_circle(eager());
    for keeper in [bob, cy] {
        world.change(
            ADA,
            Intent::Keeper {
                user: world[keeper].user(),
                trusted: true,
            },
        );
    }
    let write = world.write(ADA, &[STORE]);
    world.vouched_full_checkpoint(bob, cy, STORE);
    world.outlive_retention();
    assert!(world.has(write));
    world.vouched_full_checkpoint(cy, bob, STORE);
    world.outlive_retention();
    assert!(!world.has(write));
}

#[test]
fn a_reset_may_not_give_up_the_checkpoint_that_the_log_was_trimmed_for() {
    let mut world = World::with(eager());
    world.write(ADA, &[STORE]);
    world.open(ADA, STORE);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    world.open(ADA, STORE);

    world.read(ADA);
    let reset = world[ADA].change(Intent::Open {
        audience: STORE,
        void: vec![Epoch(1), Epoch(2)],
    });
    assert_eq!(
        world.submit(ADA, &reset),
        Err(Refusal::Trimmed(full_checkpoint.position))
    );
    world.change(
        ADA,
        Intent::Open {
            audience: STORE,
            void: vec![Epoch(2)],
        },
    );
    assert_eq!(
        positions(&world.survey(ADA, STORE)),
        [full_checkpoint.position]
    );
}

fn reset_of(world: &mut World, epoch: u32) -> Submission {
    world.read(ADA);
    world[ADA].change(Intent::Open {
        audience: STORE,
        void: vec![Epoch(epoch)],
    })
}

#[test]
fn a_reset_is_refused_under_a_trim_point_that_its_own_relay_has_not_heard_of() {
    let mut world = World::with(eager());
    world.open(ADA, STORE);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    Stepped::new(world.engine.clone(), eager(), 3).advance(Duration::from_millis(2 * RETENTION_MS));
    let reset = reset_of(&mut world, 1);
    assert_eq!(
        world.submit(ADA, &reset),
        Err(Refusal::Trimmed(full_checkpoint.position))
    );
}

#[test]
fn a_reset_waits_for_the_archive_only_if_it_spoils_a_checkpoint() {
    let mut world = World::with(eager());
    world.open(ADA, STORE);
    world.full_checkpoint(ADA, STORE);
    world.open(ADA, STORE);
    world.engine.freeze_holds(world[ADA].store(), true);
    let harmless = reset_of(&mut world, 2);
    world.submit(ADA, &harmless).unwrap();

    let spoiling = reset_of(&mut world, 1);
    world.post(ADA, &spoiling);
    world.pass(1_100);
    assert!(matches!(
        world.answer(ADA),
        Some(ToDevice::Refused {
            refusal: Refusal::Busy { .. },
            ..
        })
    ));
}

#[test]
fn a_reset_needs_a_hold_after_all_if_a_manifest_gets_in_just_before_it() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let manifest = world.prepare(cy, circle.into(), None, 10);
    let manifest = world[cy].write_as(WriteKind::Manifest(manifest.into()), circle.into());
    world.read(bob);
    let reset = world[bob].change(Intent::Open {
        audience: circle.into(),
        void: vec![Epoch(0)],
    });
    world.engine.hold_appends(true);
    world.post(cy, &manifest);
    world.post(bob, &reset);
    world.engine.hold_appends(false);
    world.engine.commit();
    assert!(matches!(
        world.answer(bob),
        Some(ToDevice::Refused {
            refusal: Refusal::Busy { .. },
            ..
        })
    ));
    world.submit(bob, &reset).unwrap();
}

#[test]
fn no_relay_raises_a_trim_point_over_a_reset_that_is_on_its_way_into_the_log() {
    for is_saved in [true, false] {
        let mut world = World::with(eager());
        let write = world.write(ADA, &[STORE]);
        world.open(ADA, STORE);
        world.full_checkpoint(ADA, STORE);
        let reset = reset_of(&mut world, 1);
        world.engine.hold_appends(true);
        world.post(ADA, &reset);
        assert!(world.engine.has_held_append());

        Stepped::new(world.engine.clone(), eager(), 3)
            .advance(Duration::from_millis(2 * RETENTION_MS));
        world.engine.hold_appends(false);
        if is_saved {
            world.engine.commit()
        } else {
            world.engine.discard()
        }
        world.outlive_retention();
        assert!(world.has(write));

        world.reconnect(ADA);
        world.rewind(ADA);
        if is_saved {
            world.full_checkpoint(ADA, STORE);
        } else {
            world.open(ADA, STORE);
        }
        world.outlive_retention();
        assert!(!world.has(write), "the hold ends with the next opening");
    }
}

#[test]
fn a_circle_can_be_reset_under_an_old_checkpoint_while_none_of_its_writes_is_trimmed() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    world.vouched_full_checkpoint(cy, bob, circle.into());
    world.vouched_full_checkpoint(bob, cy, circle.into());
    world.outlive_retention();
    world.change(
        bob,
        Intent::Open {
            audience: circle.into(),
            void: vec![Epoch(0)],
        },
    );
}
