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
