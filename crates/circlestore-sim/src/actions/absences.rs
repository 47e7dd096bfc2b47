//! A device stays away until the rosters have forgotten what it last saw of them.

use circlestore::Audience;

use super::{
    membership::{self, add_to, remove_from},
    recovery,
    writes::{self, ready_audiences, write_to},
};
use crate::{mix::pick, violation::Checked, world::World};

const CHURN: [fn(&mut World) -> Checked; 8] = [
    membership::add,
    membership::add,
    membership::remove,
    membership::link,
    membership::join,
    membership::revoke_device,
    recovery::change_admins,
    recovery::confirm,
];

/// It leaves with work in flight and in its outbox. Meanwhile it may be removed, added again or
/// revoked.
pub fn stay_away(world: &mut World) -> Checked {
    let retention = world.mix.limits.retention.as_millis() as u64;
    let is_trimmed = world.mix.checkpoints.is_some() && retention < 1_000;
    let Some(phone) = world.any_usable_phone().filter(|_| is_trimmed) else {
        return Ok(());
    };
    let (ready, device) = (
        ready_audiences(world, phone)?,
        world.phones[phone].device().id(),
    );
    let circle = world.rng.choice(
        ready
            .iter()
            .filter_map(|it| it.circle())
            .collect::<Vec<_>>(),
    );
    let user = world.checker.members.devices.get(&device).copied();
    let (Some(circle), Some(user)) = (circle, user) else {
        return Ok(());
    };
    // If these are its own, they may be saved without its hearing of that.
    membership::add(world)?;
    write_to(world, phone, &[circle.into()])?;
    let in_flight = world.rng.u64(..=2 * world.mix.latency);
    world.let_pass(in_flight)?;
    world.diary.note(|| format!("d{phone} stays away"));
    world.take_offline(phone);
    let audience = pick(&mut world.rng, &[Audience::Store, circle.into()]);
    write_to(world, phone, &[audience])?;
    membership::add(world)?;

    let fate = world.rng.u8(..5);
    if fate == 0 {
        membership::revoke(world, device)?;
    } else if fate < 3 {
        let manages = |world: &World, it: usize| {
            it != phone
                && world.phones[it].is_usable()
                && (world.checker.members).manages(world.phones[it].device().id(), circle)
        };
        if let Some(manager) = world.any_phone(manages) {
            remove_from(world, (manager, true), circle, &[user])?;
        }
    }
    for round in 0..world.rng.u8(3..6) {
        for _ in 0..4 {
            pick(&mut world.rng, &[writes::write, writes::spanning_write])(world)?;
            world.let_pass(2 * world.mix.latency)?;
        }
        pick(&mut world.rng, &CHURN)(world)?;
        pick(&mut world.rng, &CHURN)(world)?;
        if fate == 2 && round == 2 {
            add_to(world, circle, &[user])?;
        }
        world.let_pass(retention + 400)?;
    }
    world.phones[phone].offline_until = 0;
    Ok(())
}
