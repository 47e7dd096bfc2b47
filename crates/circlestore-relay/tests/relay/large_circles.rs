//! A circle with hundreds of members takes another way through the fan-out.

use circlestore_protocol::*;
use circlestore_relay::Limits;

use crate::world::{ADA, World};

fn invite(world: &mut World) -> UserId {
    let keys = Identity::generate(&mut rand::rng()).keys();
    let intent = Intent::Invite {
        keys,
        expires: u64::MAX,
        name: "Bo".into(),
        admin: false,
    };
    world.change(ADA, intent);
    world.read(ADA);
    world[ADA]
        .rosters
        .store()
        .principal(keys.id())
        .unwrap()
        .user
}

fn parts_seen(world: &World, who: usize, position: Position) -> usize {
    let write = world[who].writes.get(&position).and_then(Entry::write);
    write.map_or(0, |write| write.parts().count())
}

#[test]
fn its_readers_share_messages_and_each_sees_only_her_own_parts() {
    let (mut world, bob, _, small) = World::with_circle(Limits::default());
    let [dee, eve, outsider] = [(); 3].map(|()| world.user());
    let large = world.circle(ADA, &[bob, dee, eve]);
    let mut users = Vec::from_iter((0..520).map(|_| invite(&mut world)));
    users.sort();
    let add = Intent::Add {
        circle: large,
        invited: users.clone(),
        users,
        role: Role::Member,
        decided_at: world.head(),
    };
    world.change(ADA, add);
    let readers = [bob, dee, eve, outsider];
    let seen = |world: &mut World, position| {
        world.pass(250);
        world.read_all();
        readers.map(|who| parts_seen(world, who, position))
    };

    let live = world.write(ADA, &[large.into()]);
    assert_eq!(seen(&mut world, live), [1, 1, 1, 0]);

    readers[1..].iter().for_each(|who| world.disconnect(*who));
    let plain = world.write(ADA, &[large.into()]);
    let spanning = world.write(bob, &[large.min(small).into(), large.max(small).into()]);
    world.remove(ADA, large, eve);
    world.open(ADA, large);
    let later = world.writes(ADA, &[large.into()], 2);
    readers[1..]
        .iter()
        .for_each(|who| _ = world.reconnect(*who));
    assert_eq!(seen(&mut world, plain), [1, 1, 1, 0]);
    assert_eq!(seen(&mut world, spanning), [2, 1, 1, 0]);
    assert_eq!(seen(&mut world, later[1]), [1, 1, 0, 0]);
}

/// With over 32 sessions, pages that cannot reach the end of the log stop at the same places for all.
#[test]
fn many_readers_who_are_behind_by_different_amounts_share_pages_and_miss_nothing() {
    let (mut world, bob, _, other) = World::with_circle(Limits {
        page_bytes: 4096,
        ..Limits::default()
    });
    let readers = Vec::from_iter((0..40).map(|_| world.user()));
    let (members, outsiders) = readers.split_at(36);
    let circle = world.circle(ADA, &[members, &[bob]].concat());
    world.read_all();
    let mut audiences = vec![Audience::Store, circle.into(), other.into()];
    audiences.sort();
    let mut written = Vec::new();
    for number in 0..150 {
        // One reader after another falls silent, and what the fan-out sends it fills its line.
        readers.iter().skip(number).for_each(|who| world.read(*who));
        let to = match number % 5 {
            0 => audiences.clone(),
            1 => vec![Audience::Store],
            _ => vec![circle.into()],
        };
        written.push((world.write(bob, &to), to));
        world.pass(2);
        world.read(bob);
    }
    for _ in 0..20 {
        world.pass(250);
        world.read_all();
    }
    for (position, to) in written {
        for who in &readers {
            let reads = |it: &Audience| {
                *it == Audience::Store || (*it == circle.into() && !outsiders.contains(who))
            };
            let parts = to.iter().filter(|it| reads(it)).count();
            assert_eq!(parts_seen(&world, *who, position), parts);
        }
    }
}
