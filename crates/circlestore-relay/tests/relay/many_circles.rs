//! Readers who see thousands of circles, and are further behind than the relay's memory.

use circlestore_protocol::Intent;
use circlestore_relay::Limits;

use crate::world::*;

const CIRCLES: usize = 4_200;
const PAGE_BYTES: usize = 16 << 10;

#[test]
fn their_rosters_are_read_several_pages_at_a_time_and_nothing_is_missed() {
    let (mut world, bob, _, _) = World::with_circle(Limits {
        tail_bytes: 10_000,
        page_bytes: PAGE_BYTES,
        ..Limits::default()
    });
    let expires = u64::MAX;
    let code = world.code(bob, |keys| Intent::Link { keys, expires });
    let phone = world.join(&code);
    world.disconnect(phone);
    world.disconnect(ADA);
    let circles = Vec::from_iter((0..CIRCLES).map(|_| world.circle(bob, &[])));
    let written = [0, CIRCLES - 1].map(|it| world.write(bob, &[circles[it].into()]));
    let log = world.engine.full_records(world[ADA].store());
    let pages = log.iter().map(|it| it.record.bytes()).sum::<usize>() / PAGE_BYTES;

    let before = world.metric("engine_reads_total");
    world.reconnect(ADA);
    world.read(ADA);
    let reads = (world.metric("engine_reads_total") - before) as usize;
    assert!(reads < pages / 2, "{reads} reads for {pages} pages");

    world.reconnect(phone);
    world.read(phone);
    for reader in [ADA, phone] {
        let rosters = &world[reader].rosters;
        assert!(circles.iter().all(|it| rosters.circle(*it).is_some()));
    }
    assert!(written.iter().all(|at| world[phone].shown(*at).len() == 1));
}
