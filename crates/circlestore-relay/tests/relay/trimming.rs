//! What is deleted, what stands in for it, and readers whom that overtakes.

use std::time::Duration;

use bytes::Bytes;
use circlestore_protocol::{message::*, *};
use circlestore_relay::{
    Config, Limits, Relay, TransferError,
    engine::{Embedded, Engine, RECEIPTS},
    testing::{Memory, Stepped},
    transfer,
};
use futures_util::FutureExt;

use crate::{
    publishing::*,
    soak::{self, Soak},
    world::*,
};

fn own(told: &[ToDevice]) -> Vec<Position> {
    let pages = told.iter().filter_map(|it| {
        if let ToDevice::Own(page) = it {
            Some(page)
        } else {
            None
        }
    });
    pages.flatten().map(|receipt| receipt.position).collect()
}

#[test]
fn writes_go_only_after_a_checkpoint_has_covered_them_for_the_whole_retention() {
    let mut world = World::with(eager());
    let covered = world.write(ADA, &[STORE]);
    world.outlive_retention();
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    let later = world.write(ADA, &[STORE]);
    world.relay.set_unix_ms(u64::MAX / 2);
    world.pass(RETENTION_MS);
    assert!(world.has(covered), "the time of day counts for nothing");
    world.pass(RETENTION_MS / 8);
    assert!(!world.has(covered) && !world.has(full_checkpoint.through));
    world.outlive_retention();
    assert!(
        world.has(Position(1))
            && world.has(full_checkpoint.position)
            && world.has(later)
            && world.has_chunk(full_checkpoint.chunk)
    );
}

#[test]
fn a_store_keeps_its_age_through_restarts_and_ages_no_faster_with_more_relays() {
    let mut world = World::with(eager());
    let covered = world.write(ADA, &[STORE]);
    world.full_checkpoint(ADA, STORE);
    let mut others: Vec<_> = (0..2)
        .map(|seed| Stepped::new(world.engine.clone(), eager(), seed))
        .collect();
    let mut passed = 0;
    while world.has(covered) {
        if passed % 5000 == 0 {
            world.restart();
            others[passed as usize / 5000 % 2] = Stepped::new(world.engine.clone(), eager(), 3);
        }
        world.pass(100);
        others
            .iter_mut()
            .for_each(|relay| relay.advance(Duration::from_millis(100)));
        passed += 100;
        assert!(passed < 2 * RETENTION_MS);
    }
    assert!(passed >= RETENTION_MS, "{passed}");
}

#[test]
fn a_relay_that_is_restarted_every_twenty_minutes_still_trims() {
    const MINUTE: u64 = 60_000;
    let mut world = World::with(Limits {
        retention: Duration::from_millis(480 * MINUTE),
        ..eager()
    });
    let covered = world.write(ADA, &[STORE]);
    world.full_checkpoint(ADA, STORE);
    let mut minutes = 0;
    while world.has(covered) {
        if minutes % 20 == 0 {
            world.restart();
        }
        world.pass(MINUTE);
        minutes += 1;
        assert!(minutes < 2 * 480);
    }
    assert!(minutes >= 480, "{minutes}");
}

#[test]
fn a_write_stays_until_all_its_audiences_and_the_store_are_covered() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (ward, home) = (
        Audience::from(circle),
        Audience::from(world.circle(bob, &[cy])),
    );
    let (in_ward, in_store) = (world.write(bob, &[ward]), world.write(bob, &[STORE]));
    let spanning = world.write(bob, &[STORE, home]);
    let wards = world.vouched_full_checkpoint(bob, cy, ward);
    world.vouched_full_checkpoint(cy, bob, ward);
    world.outlive_retention();
    assert!(
        world.has(in_ward),
        "blocks from the store's trim point on are whole"
    );
    world.full_checkpoint(ADA, STORE);
    // A session that has fallen behind the trim point is ended.
    world.read_all();
    world.outlive_retention();
    assert!(!world.has(in_ward) && !world.has(in_store) && world.has(spanning));

    let head = world.head();
    assert_eq!(
        world.fetch_between(cy, circle, Position::START, head),
        ToDevice::Trimmed(circle)
    );
    assert_eq!(
        world.ask(
            cy,
            &ToRelay::Fetch {
                circle,
                after: in_ward
            }
        ),
        ToDevice::Trimmed(circle)
    );
    let ToDevice::History(page) = world.fetch_between(cy, circle, wards.through, head) else {
        panic!()
    };
    assert_eq!(page.entries[0].position, wards.position);
    let ToDevice::History(page) =
        world.fetch_between(cy, home.circle().unwrap(), Position::START, head)
    else {
        panic!()
    };
    assert_eq!(page.entries[0].position, spanning);
    assert_eq!(world.survey(ADA, STORE).horizon, Position(spanning.0 - 1));

    world.vouched_full_checkpoint(bob, cy, home);
    world.vouched_full_checkpoint(cy, bob, home);
    world.outlive_retention();
    assert!(!world.has(spanning));
    assert_eq!(world.survey(ADA, STORE).horizon, wards.through);
}

#[test]
fn a_store_that_is_written_and_checkpointed_for_ever_stops_growing() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let mut sizes = Vec::new();
    for publisher in [bob, cy].repeat(6) {
        for (who, audience) in [(publisher, circle.into()), (ADA, STORE)] {
            let mut latest = world.full_checkpoint(who, audience);
            if audience != STORE {
                world
                    .vouch(if who == bob { cy } else { bob }, audience, latest)
                    .unwrap();
            }
            for _ in 0..3 {
                world.writes(bob, &[STORE, circle.into()], 5);
                world.pass(RETENTION_MS / 8);
                latest = world.delta(who, audience, latest);
            }
        }
        sizes.push((
            world.engine.full_records(world[ADA].store()).len(),
            world.uploads().len(),
        ));
    }
    assert!(sizes[4..].iter().all(|size| *size == sizes[4]), "{sizes:?}");
}

#[test]
fn a_device_away_for_longer_than_the_retention_gets_a_cover_and_its_receipts() {
    let (mut world, bob, _, circle) = World::with_circle(Limits {
        page_bytes: 2000,
        ..eager()
    });
    let mut saved = world.writes(bob, &[STORE], RECEIPTS as usize + 50);
    saved.extend(world.writes(bob, &[circle.into()], 30));
    saved.push(world.write(bob, &[STORE]));
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    saved.push(world.write(bob, &[STORE]));
    world.outlive_retention();

    let trimmed_mark = Mark {
        position: saved[0],
        link: [7; 8],
    };
    world[bob].data = trimmed_mark;
    let told = world.reconnect(bob);
    assert!(saved.ends_with(&own(&told)) && own(&told).len() == RECEIPTS as usize + 1);
    let Some(ToDevice::Offer(offer)) = told.iter().rev().nth(1) else {
        panic!()
    };
    assert_eq!(
        (positions(offer), offer.trimmed),
        (vec![full_checkpoint.position], full_checkpoint.through)
    );

    world[bob].data = trimmed_mark;
    let refusing = OfferTerms {
        refused: vec![full_checkpoint.position],
        ..OfferTerms::default()
    };
    assert!(
        world
            .offered(bob, Some(refusing))
            .unwrap()
            .load_plan
            .is_empty()
    );
    world[bob].data = offer.through;
    assert!(matches!(
        world.reconnect(bob)[..],
        [
            ToDevice::Own(_),
            ToDevice::OwnProofs(_),
            ToDevice::OwnWrites(..),
            ToDevice::Welcome { .. }
        ]
    ));
    assert_eq!(world[bob].shown(saved[saved.len() - 1]), [STORE]);
    world[bob].data = Mark {
        link: [7; 8],
        ..offer.through
    };
    assert_eq!(world.reconnect(bob).pop(), bye(CloseReason::RolledBack));
}

#[test]
fn a_new_user_and_a_revoked_one_get_the_rosters_of_a_trimmed_store() {
    let mut world = World::with(eager());
    let bob = world.user();
    world.disconnect(bob);
    world.write(ADA, &[STORE]);
    let revocation = world.revoke(bob);
    world.open(ADA, STORE);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    let told = world.reconnect(bob);
    let [
        ToDevice::Welcome { head, .. },
        ToDevice::Bye(CloseReason::Revoked),
    ] = &told[..]
    else {
        panic!("{told:?}")
    };
    assert_eq!(
        (
            head.position,
            world[bob].rosters.chain(STORE).unwrap().last()
        ),
        (revocation, revocation)
    );
    let cy = world.user();
    assert!(
        world[cy].keyring.get(STORE, Epoch(0)).is_some()
            && world.get(cy, STORE, full_checkpoint.chunk).is_some()
    );
}

#[test]
fn a_session_that_is_overtaken_in_mid_read_ends_without_a_gap() {
    let mut world = World::with(Limits {
        page_bytes: 1,
        ..eager()
    });
    let slow = world.user();
    let writes = world.writes(ADA, &[STORE], 200);
    world.full_checkpoint(ADA, STORE);
    let mut other = Stepped::new(world.engine.clone(), eager(), 3);
    other.advance(Duration::from_millis(2 * RETENTION_MS));
    assert!(!world.has(writes[199]));
    assert_eq!(world.answer(slow), bye(CloseReason::Unavailable));
    let got: Vec<_> = world[slow].writes.keys().copied().collect();
    assert!(
        writes.starts_with(&got)
            && got.last() == Some(&world[slow].data.position)
            && got.len() < 200
    );
    assert!(world.relay.hub().alarms().is_empty() && world.offered(slow, None).is_some());
}

#[test]
fn a_relay_that_slept_while_the_log_was_trimmed_past_it_starts_over() {
    let mut world = World::with(eager());
    let other = Stepped::new(world.engine.clone(), eager(), 3);
    let sleeper = std::mem::replace(&mut world.relay, other);
    world.reconnect(ADA);
    world.writes(ADA, &[STORE], 5);
    let full_checkpoint = world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    world.relay = sleeper;
    world.reconnect(ADA);
    assert_eq!(world.write(ADA, &[STORE]), full_checkpoint.position.next());
    assert!(world.relay.hub().alarms().is_empty());
}

#[test]
fn a_trimmed_store_restarts_from_its_anchor_if_its_snapshot_is_old_missing_or_damaged() {
    for snapshot_bytes in [1, usize::MAX / 4] {
        let mut world = World::with(Limits {
            snapshot_bytes,
            ..eager()
        });
        world.writes(ADA, &[STORE], 30);
        let full_checkpoint = world.full_checkpoint(ADA, STORE);
        world.outlive_retention();
        for is_damaged in [false, true] {
            if is_damaged {
                let kept = world.engine.keep_snapshot(
                    world[ADA].store(),
                    Position(999),
                    Bytes::from("rot"),
                );
                kept.now_or_never().unwrap().unwrap();
            }
            world.restart();
            world.reconnect(ADA);
            world.write(ADA, &[STORE]);
            assert_eq!(
                positions(&world.survey(ADA, STORE)),
                [full_checkpoint.position]
            );
        }
    }
}

#[test]
fn nothing_is_trimmed_for_a_damaged_checkpoint_or_past_an_unanswered_ask() {
    let mut world = World::with(eager());
    let bob = world.user();
    let write = world.write(ADA, &[STORE]);
    let damaged = world.full_checkpoint(ADA, STORE);
    let damage = |hash, bytes: &Bytes| bytes.slice(usize::from(hash == damaged.chunk)..);
    world
        .engine
        .damage_chunks(world[ADA].store(), |upload, bytes| {
            Some(damage(upload.chunk.hash, bytes))
        });
    world.outlive_retention();
    assert!(world.has(write));

    world.change(
        bob,
        Intent::AskKey {
            audience: STORE,
            epoch: Epoch(0),
        },
    );
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    assert!(world.has(write));
    world.change(
        ADA,
        Intent::Rewrap {
            audience: STORE,
            epoch: Epoch(0),
            devices: vec![world[bob].id()],
        },
    );
    world.pass(RETENTION_MS / 4);
    assert!(!world.has(write) && !world.has(damaged.position) && world.uploads().len() == 1);
}

#[test]
fn a_session_that_has_not_reached_the_only_route_is_told_to_ask_again() {
    // A session that takes no writes moves on only with its heartbeats.
    let limits = circlestore_relay::Limits {
        heartbeat_ms: 120_000,
        ..eager()
    };
    let (mut world, bob, cy, circle) = World::with_circle(limits);
    let ward = circle.into();
    let (old, second) = (
        world.vouched_full_checkpoint(cy, bob, ward),
        world.vouched_full_checkpoint(bob, cy, ward),
    );
    world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    let terms = OfferTerms {
        refused: vec![old.position, second.position],
        ..OfferTerms::default()
    };
    let none = world.survey_on(cy, ward, terms.clone());
    assert_eq!((none.load_plan.len(), none.ask_again_at), (0, None));

    world[bob].rosters_only = true;
    world.reconnect(bob);
    world.read(bob);
    let new = world.full_checkpoint(cy, ward);
    let code = world.code(bob, |keys| Intent::Link {
        keys,
        expires: u64::MAX,
    });
    let bobs_tablet = world.join(&code);
    world.read(bob);
    let vouch = world.vouch(bobs_tablet, ward, new).unwrap();
    let early = world.survey_on(bob, ward, terms.clone());
    assert_eq!(
        (early.load_plan.len(), early.ask_again_at),
        (0, Some(vouch))
    );
    assert_eq!(
        positions(&world.survey_on(bob, ward, terms)),
        [new.position]
    );

    world.vouched_full_checkpoint(bob, cy, ward);
    world.outlive_retention();
    assert!(!world.has_chunk(old.chunk) && !world.has_chunk(second.chunk));
}

#[tokio::test]
async fn a_trimmed_store_moves_between_engines_with_its_chunks_and_receipts() {
    let mut world = World::with(eager());
    let (store, bob, folder) = (
        world[ADA].store(),
        world.user(),
        tempfile::tempdir().unwrap(),
    );
    let (embedded, too_old, before) = (
        Embedded::open(folder.path()).unwrap(),
        Memory::default(),
        world[bob].data,
    );
    let mut saved = world.writes(bob, &[STORE], 2);
    transfer(store, &world.engine, &too_old).await.unwrap();
    saved.extend(world.writes(bob, &[STORE], 2));
    let old = world.full_checkpoint(ADA, STORE);
    world.outlive_retention();
    transfer(store, &world.engine, &embedded).await.unwrap();
    assert!(matches!(
        transfer(store, &world.engine, &too_old).await,
        Err(TransferError::Diverged)
    ));
    let delta = world.delta(ADA, STORE, old);
    transfer(store, &world.engine, &embedded).await.unwrap();
    embedded.close().await;

    world.engine = Memory::default();
    transfer(
        store,
        &Embedded::open(folder.path()).unwrap(),
        &world.engine,
    )
    .await
    .unwrap();
    tokio::task::unconstrained(async {
        world.restart();
        world[bob].data = before;
        assert_eq!(own(&world.reconnect(bob)), saved);
        assert_eq!(
            positions(&world.survey(bob, STORE)),
            [old.position, delta.position]
        );
        assert!(
            world.get(bob, STORE, old.chunk).is_some()
                && world.get(bob, STORE, delta.chunk).is_some()
        );
        world.write(bob, &[STORE]);
        world.outlive_retention();
        assert!(!world.has(delta.through));
    })
    .await;
}

#[tokio::test]
async fn a_gap_that_no_trim_point_explains_is_not_copied() {
    let mut world = World::with(eager());
    let lost = world.writes(ADA, &[STORE], 2)[0];
    world.engine.damage(world[ADA].store(), |full_records| {
        full_records.retain(|it| it.record.position() != lost)
    });
    let outcome = transfer(world[ADA].store(), &world.engine, &Memory::default()).await;
    assert!(matches!(outcome, Err(TransferError::Damaged(at)) if at == lost));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn readers_get_every_saved_write_while_a_relay_trims_under_load_and_restarts() {
    let (folder, soak) = (tempfile::tempdir().unwrap(), Soak::default());
    let start = async || {
        let config = Config {
            limits: soak::limits(),
            ..Config::new(folder.path(), "127.0.0.1:0".parse().unwrap())
        };
        let relay = Relay::start(config).await.unwrap();
        soak.relays.send_replace(vec![relay.local_addr()]);
        relay
    };
    let mut relay = start().await;
    let restarts = async {
        for _ in 0..3 {
            soak.progress().await;
            assert!(relay.hub().alarms().is_empty());
            relay.shutdown().await;
            relay = start().await;
        }
        soak.progress().await;
    };
    soak.run(restarts).await;
}

#[test]
fn a_wrap_goes_once_the_next_epochs_is_under_the_trim_point_and_a_leaver_keeps_its_last() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (store, ward) = (world.devices[ADA].0.store(), Audience::from(circle));
    let epochs_of = |world: &World, who: usize, audience: Audience| -> Vec<u32> {
        let full_records = world.engine.full_records(store);
        let wraps = full_records
            .iter()
            .flat_map(|full_record| full_record.wraps_for(world.devices[who].0.id()));
        wraps
            .filter(|it| it.wrap.audience == audience)
            .map(|it| it.wrap.epoch.0)
            .collect()
    };
    for _ in 0..3 {
        world.open(bob, ward);
        world.open(ADA, STORE);
    }
    world.remove(bob, circle, cy);
    world.open(bob, ward);
    world.write(ADA, &[STORE]);
    world.full_checkpoint(ADA, STORE);
    world.open(ADA, STORE);
    assert_eq!(epochs_of(&world, bob, ward), [0, 1, 2, 3, 4]);

    world.outlive_retention();
    assert_eq!(epochs_of(&world, bob, ward), [4]);
    assert_eq!(
        epochs_of(&world, cy, ward),
        [0, 3],
        "the wrap that added it, and its last"
    );
    assert_eq!(epochs_of(&world, ADA, STORE), [3, 4]);
}

#[test]
fn a_leavers_wraps_go_once_the_circle_is_trimmed_past_its_leaving() {
    let (mut world, bob, cy, circle) = World::with_circle(eager());
    let (store, ward) = (world.devices[ADA].0.store(), Audience::from(circle));
    let wraps_of = |world: &World, who: usize| {
        let full_records = world.engine.full_records(store);
        let wraps = full_records
            .iter()
            .flat_map(|full_record| full_record.wraps_for(world.devices[who].0.id()));
        wraps.filter(|it| it.wrap.audience == ward).count()
    };
    for _ in 0..5 {
        world.open(bob, ward);
        world.write(bob, &[ward]);
        world.remove(bob, circle, cy);
        world.open(bob, ward);
        assert_eq!(wraps_of(&world, cy), 2);
        for (publisher, audience) in [(bob, ward), (ADA, STORE)] {
            world.write(publisher, &[audience]);
            world.full_checkpoint(publisher, audience);
        }
        world.outlive_retention();
        assert_eq!((wraps_of(&world, bob), wraps_of(&world, cy)), (1, 0));
        world.add(bob, circle, cy);
    }
}
