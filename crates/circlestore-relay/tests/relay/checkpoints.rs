//! Admitting manifests, keeping chunks, and choosing what to offer.

use circlestore_protocol::{message::*, *};
use circlestore_relay::Limits;

use crate::{publishing::*, world::*};

fn terms(length: u64) -> Option<OfferTerms> {
    Some(OfferTerms {
        length,
        ..OfferTerms::default()
    })
}

#[test]
fn a_manifest_needs_its_authors_latest_pin_and_its_authors_chunks() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let ward = circle.into();
    let outdated = world.prepare(bob, ward, None, 10);
    let (good, cys) = (
        world.prepare(bob, ward, None, 10),
        world.prepare(cy, ward, None, 10),
    );
    let chunk = good.runs[0][0];
    for bad in [
        outdated,
        Manifest {
            length: good.length + 1,
            ..good.clone()
        },
        Manifest {
            runs: good.runs.clone(),
            ..cys.clone()
        },
        Manifest {
            runs: cys.runs,
            ..good.clone()
        },
        Manifest {
            runs: vec![vec![chunk, Chunk::of(b"never uploaded")]],
            ..good.clone()
        },
        Manifest {
            runs: vec![vec![Chunk { bytes: 1, ..chunk }]],
            ..good.clone()
        },
    ] {
        assert_eq!(
            world.log(bob, ward, WriteKind::Manifest(bad.into())),
            denied(Denial::Stale)
        );
    }
    world.finish(bob, ward, good);
}

#[test]
fn a_manifest_sent_again_is_saved_even_if_its_chunk_has_gone() {
    let mut world = World::with(eager());
    let manifest = world.prepare(ADA, STORE, None, 10);
    let submission = world[ADA].write_as(WriteKind::Manifest(manifest.into()), STORE);
    let position = world.submit(ADA, &submission).unwrap();
    world.engine.damage_chunks(world[ADA].store(), |_, _| None);
    assert_eq!(world.submit(ADA, &submission), Ok(position));
}

#[test]
fn a_manifest_that_the_archive_does_not_answer_for_makes_way_for_its_authors_writes() {
    let mut world = World::with(eager());
    let manifest = world.prepare(ADA, STORE, None, 10);
    world.engine.freeze_holds(world[ADA].store(), true);
    let submission = world[ADA].write_as(WriteKind::Manifest(manifest.clone().into()), STORE);
    world.post(ADA, &submission);
    assert_eq!(world.answer(ADA), None);
    world.pass(1_100);
    assert!(matches!(
        world.answer(ADA),
        Some(ToDevice::Refused {
            refusal: Refusal::Busy { .. },
            ..
        })
    ));
    world.rewind(ADA);
    world.write(ADA, &[STORE]);
    world.engine.freeze_holds(world[ADA].store(), false);
    world.finish(ADA, STORE, manifest);
}

#[test]
fn a_chunk_goes_only_to_members_and_only_once_a_manifest_names_it() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        chunk_cache_bytes: 1 << 20,
        ..eager()
    });
    let manifest = world.prepare(bob, circle.into(), None, 100);
    assert_eq!(world.get(cy, circle.into(), manifest.runs[0][0].hash), None);
    let Published { chunk, .. } = world.finish(bob, circle.into(), manifest);
    assert!(
        world.get(cy, circle.into(), chunk).is_some()
            && world.get(bob, circle.into(), chunk).is_some()
    );
    assert_eq!(world.metric("chunk_reads_total"), 1);
    world.remove(bob, circle, cy);
    for (who, audience) in [(ADA, circle.into()), (ADA, STORE), (cy, circle.into())] {
        assert_eq!(world.get(who, audience, chunk), None);
    }
    assert!(world.survey(ADA, circle.into()).load_plan.is_empty());
}

#[test]
fn a_damaged_chunk_is_answered_as_missing_and_the_store_goes_on() {
    let mut world = World::with(eager());
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world
        .engine
        .damage_chunks(world[ADA].store(), |_, bytes| Some(bytes.slice(1..)));
    assert_eq!(world.get(ADA, STORE, full_checkpoint.chunk), None);
    assert_eq!(world.metric("bad_chunks_total"), 1);
    world.write(ADA, &[STORE]);
}

#[test]
fn an_answer_overtakes_the_chunks_that_were_asked_for_before_it() {
    let mut world = World::with(eager());
    let hash = world.full_checkpoint(ADA, STORE).chunk;
    (0..300).for_each(|_| {
        world.send(
            ADA,
            &ToRelay::GetChunk {
                audience: STORE,
                hash,
            },
        )
    });
    let write = world[ADA].write(&[STORE]);
    world.post(ADA, &write);
    world.read(ADA);
    let place = world[ADA]
        .inbox
        .iter()
        .position(|message| matches!(message, ToDevice::Saved(_)))
        .unwrap();
    assert!(
        place < 70 && world[ADA].inbox.len() == 301,
        "only what the connection holds is ahead: {place}"
    );
}

#[test]
fn unnamed_uploads_are_bounded_until_they_are_named_or_collected() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        upload_bytes: 250_000,
        ..eager()
    });
    let manifest = world.prepare(bob, circle.into(), None, 100_000);
    let orphan = world.put(bob, random_bytes(100_000)).unwrap();
    world.restart();
    world.reconnect(bob);
    assert_eq!(world.put(bob, random_bytes(100_000)), None);
    let named = world.finish(bob, circle.into(), manifest);
    world.pass(1000);
    assert!(world.put(bob, random_bytes(100_000)).is_some() && world.has_chunk(orphan.hash));
    world.outlive_retention();
    assert_eq!(
        world
            .uploads()
            .iter()
            .map(|it| it.chunk.hash)
            .collect::<Vec<_>>(),
        [named.chunk]
    );
    world.reconnect(ADA);
    assert!(
        (0..5).all(|_| world.put(ADA, random_bytes(100_000)).is_some()),
        "a keeper has more room"
    );
}

#[test]
fn a_chunk_is_not_collected_while_its_manifest_is_on_its_way_to_the_log() {
    let mut world = World::with(eager());
    let manifest = world.prepare(ADA, STORE, None, 10);
    let (hash, orphan) = (
        manifest.runs[0][0].hash,
        world.put(ADA, random_bytes(10)).unwrap(),
    );
    world.engine.hold_appends(true);
    let submission = world[ADA].write_as(WriteKind::Manifest(manifest.into()), STORE);
    world.post(ADA, &submission);
    world.outlive_retention();
    assert!(!world.has_chunk(orphan.hash));
    world.engine.commit();
    assert!(matches!(world.answer(ADA), Some(ToDevice::Saved(_))));
    assert!(world.get(ADA, STORE, hash).is_some());
}

#[test]
fn one_members_manifests_take_bounded_memory_and_stop_nobody_else() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits {
        user_sustained_bytes_per_second: u64::MAX,
        ..eager()
    });
    let mut manifest = world.prepare(bob, circle.into(), None, 10);
    manifest.runs = vec![
        (0..4000)
            .map(|_| world.put(bob, random_bytes(16)).unwrap())
            .collect(),
    ];
    let spam = (0..100).map_while(|_| {
        manifest.through = world.log(bob, circle.into(), WriteKind::Pin).unwrap();
        manifest.length = world.lengths[&circle.into()];
        world
            .log(
                bob,
                circle.into(),
                WriteKind::Manifest(manifest.clone().into()),
            )
            .ok()
    });
    assert_eq!(spam.count(), 32);
    world.full_checkpoint(cy, circle.into());
}

#[test]
fn more_devices_give_a_member_only_so_much_more_room_for_manifests() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        user_sustained_bytes_per_second: u64::MAX,
        ..eager()
    });
    let mut listed = 0;
    for _ in 0..6 {
        let code = world.code(bob, |keys| Intent::Link {
            keys,
            expires: u64::MAX,
        });
        let device = world.join(&code);
        let mut manifest = world.prepare(device, circle.into(), None, 10);
        manifest.runs = vec![
            (0..4000)
                .map(|_| world.put(device, random_bytes(16)).unwrap())
                .collect(),
        ];
        let mut log = || {
            manifest.through = world.log(device, circle.into(), WriteKind::Pin).unwrap();
            manifest.length = world.lengths[&circle.into()];
            world
                .log(
                    device,
                    circle.into(),
                    WriteKind::Manifest(manifest.clone().into()),
                )
                .ok()
        };
        listed += (0..100).map_while(|_| log()).count();
    }
    assert_eq!(listed, 131);
}

#[test]
fn a_device_is_offered_the_cheapest_cover_and_then_empty_blocks_from_the_head() {
    let mut world = World::with(eager());
    let (fresh, away) = (world.user(), world.user());
    world.writes(ADA, &[STORE], 3);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world.write(ADA, &[STORE]);
    world.read(away);
    let length = world.lengths[&STORE];
    let first = world.delta(ADA, STORE, full_checkpoint);
    let second = world.delta(ADA, STORE, first);
    let both = world.delta(ADA, STORE, full_checkpoint);
    let last = world.delta(ADA, STORE, both);

    world[fresh].data = Mark::default();
    let offer = world.offered(fresh, terms(0)).unwrap();
    assert_eq!(
        positions(&offer),
        [full_checkpoint.position, both.position, last.position]
    );
    assert_eq!(
        offer.through,
        world.engine.full_records(world[ADA].store())[last.through.0 as usize - 1]
            .record
            .tip()
            .mark()
    );
    offer
        .load_plan
        .into_iter()
        .for_each(|positioned| drop(world[ADA].rosters.verify(positioned.entry).unwrap()));
    assert_eq!(
        positions(&world.offered(away, terms(length)).unwrap()),
        [both.position, last.position]
    );
    let refusing = OfferTerms {
        length,
        refused: vec![both.position],
        ..OfferTerms::default()
    };
    assert_eq!(
        positions(&world.offered(away, Some(refusing)).unwrap()),
        [first.position, second.position]
    );
    assert_eq!(world.offered(away, None), None);

    world[away].terms = terms(length);
    let told = world.reconnect(away);
    assert!(matches!(
        told[..],
        [ToDevice::Offer(_), ToDevice::Welcome { .. }]
    ));
    let next = world.write(ADA, &[STORE]);
    world.pass(500);
    world.read(away);
    assert!(world[away].shown(last.position).is_empty() && world[away].shown(next).is_empty());
    assert_eq!(world[away].roster.position, next);
}

#[test]
fn by_default_a_few_hundred_small_writes_are_replayed_and_a_few_large_ones_are_not() {
    let mut world = World::new();
    let away = world.user();
    world.disconnect(away);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world.writes(ADA, &[STORE], 900);
    let delta = world.delta(ADA, STORE, full_checkpoint);
    assert_eq!(world.offered(away, terms(0)), None);
    for _ in 0..3 {
        let bulk = world[ADA].try_write(&[STORE], None, 1 << 20).unwrap();
        world.submit(ADA, &bulk).unwrap();
    }
    let bulk = world.delta(ADA, STORE, delta);
    assert_eq!(
        positions(&world.offered(away, terms(0)).unwrap()),
        [full_checkpoint.position, delta.position, bulk.position]
    );
}

#[test]
fn a_reset_withdraws_the_manifests_that_may_hold_a_void_epoch() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let ward = circle.into();
    let before = world.vouched_full_checkpoint(bob, cy, ward);
    world.open(bob, ward);
    let delta = world.delta(bob, ward, before);
    world.vouch(cy, ward, delta).unwrap();
    let unfinished = world.prepare(cy, ward, None, 10);
    world.change(
        bob,
        Intent::Open {
            audience: ward,
            void: vec![Epoch(1)],
        },
    );
    assert_eq!(
        world.log(cy, ward, WriteKind::Manifest(unfinished.into())),
        denied(Denial::Stale)
    );
    assert_eq!(positions(&world.survey(cy, ward)), [before.position]);
    let after = world.vouched_full_checkpoint(bob, cy, ward);
    assert_eq!(positions(&world.survey(cy, ward)), [after.position]);
}

#[test]
fn a_survey_replays_a_small_circle_unless_the_reference_history_starts_too_late() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let first = world.write(bob, &[circle.into()]);
    let full_checkpoint = world.vouched_full_checkpoint(bob, cy, circle.into());
    let mut load_plan = |reference_history_after| {
        positions(&world.survey_on(
            cy,
            circle.into(),
            OfferTerms {
                reference_history_after,
                ..OfferTerms::default()
            },
        ))
    };
    assert!(load_plan(Position(first.0 - 1)).is_empty());
    assert_eq!(
        (load_plan(first), load_plan(full_checkpoint.through)),
        (
            vec![full_checkpoint.position],
            vec![full_checkpoint.position]
        )
    );
    assert!(load_plan(full_checkpoint.position).is_empty());
}

#[test]
fn a_full_checkpoint_of_the_store_is_offered_only_if_every_circle_can_load_on_its_reference_history()
 {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let first = world.write(bob, &[circle.into()]);
    assert_eq!(
        world.survey(ADA, STORE).horizon,
        Position::START,
        "the store has no checkpoint yet"
    );
    let whole = world.full_checkpoint(ADA, STORE);
    assert_eq!(world.survey(ADA, STORE).horizon, Position(first.0 - 1));
    let manifest = world.prepare(ADA, STORE, None, 10);
    let pruned = world.finish(
        ADA,
        STORE,
        Manifest {
            reference_history_after: first,
            ..manifest
        },
    );
    assert_eq!(positions(&world.survey(cy, STORE)), [whole.position]);
    world.remove(bob, circle, cy);
    world.remove(bob, circle, bob);
    // He may return for a retention.
    assert_eq!(positions(&world.survey(cy, STORE)), [whole.position]);
    world.outlive_retention();
    let offer = world.survey(cy, STORE);
    assert_eq!(
        (positions(&offer), offer.horizon),
        (vec![pruned.position], pruned.through)
    );
}

// Known issue admitted-l.
#[test]
#[should_panic(expected = "the circle holds it back")]
fn the_reference_history_can_be_pruned_although_a_circles_members_have_all_stopped_syncing() {
    let (mut world, bob, _, circle) = World::with_circle(eager());
    let last = world.write(bob, &[circle.into()]);
    for _ in 0..3 {
        world.write(ADA, &[STORE]);
        world.full_checkpoint(ADA, STORE);
        world.pass(2 * RETENTION_MS);
    }
    let horizon = world.survey(ADA, STORE).horizon;
    assert!(horizon > last, "the circle holds it back");
}

#[test]
fn a_removed_device_fetches_up_to_its_removal_and_no_further() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let writes = world.writes(bob, &[circle.into()], 3);
    let removal = world.remove(bob, circle, cy);
    world.open(bob, circle);
    let secret = world.write(bob, &[circle.into()]);
    let mut page = |who, through| {
        let ToDevice::History(page) = world.fetch_between(who, circle, writes[0], through) else {
            panic!()
        };
        (
            page.entries
                .iter()
                .map(|positioned| positioned.position)
                .collect::<Vec<_>>(),
            page.through,
        )
    };
    assert_eq!(page(cy, writes[2]), (writes[1..].to_vec(), writes[2]));
    assert_eq!(page(cy, writes[1]), (vec![writes[1]], writes[1]));
    for (who, through) in [
        (cy, removal),
        (cy, secret),
        (ADA, writes[2]),
        (bob, secret.next()),
    ] {
        assert_eq!(page(who, through), (Vec::new(), writes[0]));
    }
}

#[test]
fn a_revoked_device_is_offered_no_checkpoint_and_sent_no_manifest() {
    let mut world = World::with(eager());
    let bob = world.user();
    world.disconnect(bob);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world.revoke(bob);
    world[bob].terms = terms(0);
    assert!(matches!(
        world.reconnect(bob)[..],
        [
            ToDevice::Welcome { .. },
            ToDevice::Bye(CloseReason::Revoked)
        ]
    ));
    assert_eq!(world[bob].shown(full_checkpoint.position), []);
}
