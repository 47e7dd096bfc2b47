//! What makes devices need checkpoints, and what strikes while they load or publish one.

use circlestore::{Allow, Audience};

use super::{
    faults, membership, migrations, races,
    writes::{self, ready_audiences, write_to},
};
use crate::{
    mix::pick,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

/// A device falls behind while the others write, with writes of its own in flight and in its
/// outbox.
pub fn fall_behind(world: &mut World) -> Checked {
    let Some(phone) = world
        .any_usable_phone()
        .filter(|_| world.mix.checkpoints.is_some())
    else {
        return Ok(());
    };
    let write = |world: &mut World| {
        let (ready, count) = (
            ready_audiences(world, phone)?,
            pick(&mut world.rng, &[1, 1, 2]),
        );
        let audiences = world.rng.choose_multiple(ready, count);
        write_to(world, phone, &audiences)
    };
    (0..world.rng.u8(..4)).try_for_each(|_| write(world))?;
    // Under a short loss window, its writes are saved unbeknown to it, and others lose meanwhile.
    // By the time that it loads a checkpoint, its own verdicts may be forgotten.
    let forgets = world.mix.loss_window.is_some();
    if forgets {
        let one_way = 2 * world.mix.latency + world.mix.commit;
        let until = world.now() + 2 * one_way;
        if let Some(connection) = world.connection_of(phone) {
            connection.down.stalled_until = until;
        }
        world.let_pass(one_way)?;
    }
    world.diary.note(|| format!("d{phone} falls behind"));
    world.take_offline(phone);
    (0..world.rng.u8(..3)).try_for_each(|_| write(world))?;
    for _ in 0..world.rng.u8(4..if forgets { 40 } else { 20 }) {
        pick(
            &mut world.rng,
            &[writes::write, writes::write, writes::spanning_write],
        )(world)?;
        if forgets {
            races::race_on_a_rule(world)?;
        }
        world.let_pass(world.mix.latency * 2)?;
    }
    let wait = pick(
        &mut world.rng,
        &[
            200,
            world.mix.limits.retention.as_millis().min(2_000) as u64 + 600,
        ],
    );
    world.let_pass(wait)?;
    world.phones[phone].offline_until = 0;
    if world.rng.bool() {
        strike_a_load(world)
    } else {
        Ok(())
    }
}

/// Lets a little time pass, until `fits` holds of some device.
fn wait_for(world: &mut World, fits: impl Fn(&World, usize) -> bool) -> Checked<Option<usize>> {
    for _ in 0..if world.mix.checkpoints.is_some() {
        20 * world.mix.latency + 100
    } else {
        0
    } {
        if let Some(phone) = world
            .present()
            .into_iter()
            .find(|phone| fits(world, *phone))
        {
            return Ok(Some(phone));
        }
        world.let_pass(1)?;
    }
    Ok(None)
}

pub fn strike_a_load(world: &mut World) -> Checked {
    let Some(phone) = wait_for(world, |world, it| {
        !world.checker.routes(it).loading.is_empty()
    })?
    else {
        return Ok(());
    };
    let Some(&audience) = world.checker.routes(phone).loading.first() else {
        return Ok(());
    };
    match world.rng.u8(..6) {
        0 => hold_up(world, phone, migrations::add_or_reshape),
        1 => hold_up(world, phone, membership::reset),
        2 => hold_up(world, phone, |world| expel(world, phone, audience)),
        _ => strike(world, phone),
    }
}

pub fn strike_a_publication(world: &mut World) -> Checked {
    let Some(phone) = wait_for(world, |world, it| world.checker.routes(it).is_publishing)? else {
        return Ok(());
    };
    match world.rng.u8(..6) {
        0 => hold_up(world, phone, migrations::add_or_reshape),
        1 => hold_up(world, phone, membership::remove),
        2 => faults::crash_relay(world),
        _ => strike(world, phone),
    }
}

fn strike(world: &mut World, phone: usize) -> Checked {
    let failure = pick(
        &mut world.rng,
        &[DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full],
    );
    if failure != DiskFailure::Full && world.rng.bool() {
        return world.crash(phone, failure);
    }
    world.phones[phone]
        .disk
        .set_fuse(Some((failure, world.rng.u32(..40))));
    Ok(())
}

/// Stalls what a device asks for while something else happens.
fn hold_up(
    world: &mut World,
    phone: usize,
    meanwhile: impl FnOnce(&mut World) -> Checked,
) -> Checked {
    let until = world.now() + world.rng.u64(..10 * world.mix.latency + 50);
    world
        .connection_of(phone)
        .into_iter()
        .for_each(|connection| connection.up.stalled_until = until);
    meanwhile(world)
}

fn expel(world: &mut World, phone: usize, audience: Audience) -> Checked {
    let id = world.phones[phone].device().id();
    let Some(&user) = world.checker.members.devices.get(&id) else {
        return Ok(());
    };
    let is_admin = |world: &World, it: usize| {
        it != phone
            && world.phones[it].is_usable()
            && world
                .checker
                .members
                .is_admin(world.phones[it].device().id())
    };
    let Some(admin) = world.any_phone(is_admin) else {
        return Ok(());
    };
    let members = &world.checker.members;
    let is_entitled = if audience == Audience::Store {
        !members.is_admin(id)
    } else {
        members.custodian != Some(user)
    };
    // It may be the circle's last member.
    membership::queue_allowing(
        world,
        admin,
        &format!("expel d{phone} from {audience}"),
        is_entitled,
        Allow::DESTROY,
        |device| match audience {
            Audience::Store => membership::revoke_keeping_last_readers(device, id),
            Audience::Circle(circle) => device.remove_members_with(circle, &[user], Allow::DESTROY),
        },
    )
}

/// Some of the relays' chunks rot on their disk, until the faults stop and an operator restores
/// them.
pub fn rot_chunks(world: &mut World) -> Checked {
    let (rng, rotten) = (&mut world.rng, &mut world.relays.rotten);
    let share = pick(rng, &[1, 4]);
    world.diary.note(|| "chunks rot".into());
    world
        .relays
        .engine
        .damage_chunks(world.store, |upload, bytes| {
            let rots = rng.u8(..8) < share && rotten.insert(upload.chunk.hash);
            Some(if rots {
                bytes.slice(1..)
            } else {
                bytes.clone()
            })
        });
    Ok(())
}

/// One of the next chunks that a relay sends is altered after the relay has checked it.
pub fn garble_a_chunk(world: &mut World) -> Checked {
    world.relays.garbles_after = Some(world.rng.u8(..4));
    Ok(())
}
