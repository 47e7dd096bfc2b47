//! Accidents: to links, to devices and their disks, and to relays and their engine.

use circlestore::{Audience, Invitation};
use circlestore_protocol::Identity;

use circlestore_relay::Limits;

use super::{membership, writes};
use crate::{
    check::Restart,
    mix::pick,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

fn victim(world: &mut World) -> usize {
    world
        .any_phone(|world, phone| !world.phones[phone].has_ended)
        .unwrap_or_default()
}

/// When a fault that starts now ends: soon, or after dozens of actions.
fn spell(world: &mut World) -> u64 {
    let actions = pick(&mut world.rng, &[3, 15, 60]);
    world.now() + world.rng.u64(1..=actions * world.mix.pace)
}

pub fn go_offline(world: &mut World) -> Checked {
    let (phone, until) = (victim(world), spell(world));
    world
        .diary
        .note(|| format!("d{phone} goes offline until {until}"));
    world.diary.count("device: offline");
    world.phones[phone].offline_until = until;
    world.hang_up(phone);
    Ok(())
}

/// All that is on its way, in either direction, is lost.
pub fn cut(world: &mut World) -> Checked {
    let phone = victim(world);
    world
        .diary
        .note(|| format!("d{phone} has its connection cut"));
    world
        .connection_of(phone)
        .into_iter()
        .for_each(|connection| connection.up.lose_all());
    world.hang_up(phone);
    Ok(())
}

pub fn stall(world: &mut World) -> Checked {
    let (phone, until, upwards) = (victim(world), spell(world), world.rng.bool());
    world
        .diary
        .note(|| format!("d{phone} has its link stalled until {until}, upwards: {upwards}"));
    if let Some(connection) = world.connection_of(phone) {
        *if upwards {
            &mut connection.up.stalled_until
        } else {
            &mut connection.down.stalled_until
        } = until;
    }
    Ok(())
}

/// A device gives up on a connection that still holds its submissions. They land after it has made
/// another.
pub fn leave_an_old_connection(world: &mut World) -> Checked {
    let (until, now) = (spell(world) + 100, world.now());
    let first = victim(world);
    let mut phones = (0..world.phones.len())
        .cycle()
        .skip(first)
        .take(world.phones.len());
    let is_sending = |phone: &usize| {
        world
            .connection_of(*phone)
            .is_some_and(|it| it.up.next_arrival() > Some(now))
    };
    let Some(phone) = phones.find(is_sending) else {
        return Ok(());
    };
    world
        .diary
        .note(|| format!("d{phone} leaves a connection that delivers at {until}"));
    world
        .connection_of(phone)
        .into_iter()
        .for_each(|connection| connection.up.stalled_until = until);
    world.hang_up(phone);
    Ok(())
}

pub fn crash_device(world: &mut World) -> Checked {
    let (phone, failure) = (
        victim(world),
        pick(&mut world.rng, &[DiskFailure::Kill, DiskFailure::PowerLoss]),
    );
    world.diary.count(format!("device: {failure:?}"));
    world.crash(phone, failure)
}

/// Strikes at one of the disk's next writes or syncs, whichever step of whichever transaction that
/// is.
pub fn fail_disk(world: &mut World) -> Checked {
    let (phone, failure) = (
        victim(world),
        pick(
            &mut world.rng,
            &[DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full],
        ),
    );
    // Syncs are far fewer than writes.
    let fuse = match (failure, world.rng.u32(..60)) {
        (DiskFailure::Full, steps) if steps % 2 == 1 => (DiskFailure::Refusal, steps / 12),
        fuse => fuse,
    };
    world.phones[phone].disk.set_fuse(Some(fuse));
    Ok(())
}

/// Follows a step of a device that has a staging copy. One lasts so briefly that the usual faults
/// would seldom find it.
pub fn strike_staging_copy(world: &mut World, phone: usize) -> Checked {
    if !world.mix.strikes_staging_copies {
        return Ok(());
    }
    let failures = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];
    match world.rng.u8(..120) {
        0..3 => {
            let fuse = (pick(&mut world.rng, &failures), world.rng.u32(..60));
            world.phones[phone].disk.set_fuse(Some(fuse));
            Ok(())
        }
        3 => world.crash(phone, DiskFailure::PowerLoss),
        4 => {
            world
                .diary
                .note(|| format!("d{phone} stops, and its staging copy is damaged"));
            let mut image = world.phones[phone].disk.halt();
            image.damage_staging_copy(&mut world.rng);
            world.checker.note_damaged_copy(phone);
            world.hang_up(phone);
            world.phones[phone].boot(image)?;
            world
                .checker
                .restarted(phone, world.phones[phone].device(), Restart::Crash)
        }
        _ => Ok(()),
    }
}

pub fn back_up(world: &mut World) -> Checked {
    let phone = victim(world);
    back_up_phone(world, phone);
    Ok(())
}

fn back_up_phone(world: &mut World, phone: usize) {
    world.diary.note(|| format!("d{phone} is backed up"));
    world.phones[phone].backup = Some(world.phones[phone].disk.image());
    world.checker.note_backup(phone);
}

pub fn restore(world: &mut World) -> Checked {
    world
        .any_phone(has_backup)
        .map_or(Ok(()), |phone| restore_phone(world, phone))
}

/// A restored device writes and is backed up again, before it has noticed that it is a copy or at
/// some step of taking a new id. That backup is restored in its turn.
pub fn restore_twice(world: &mut World) -> Checked {
    let Some(phone) = world.any_phone(has_backup) else {
        return Ok(());
    };
    restore_phone(world, phone)?;
    if world.phones[phone].is_usable() {
        writes::write_to(world, phone, &[Audience::Store])?;
    }
    let round_trips = pick(&mut world.rng, &[0, 0, 1, 2]);
    let until_backup = world
        .rng
        .u64(..=round_trips * (100 + 4 * world.phones[phone].latency));
    world.let_pass(until_backup)?;
    back_up_phone(world, phone);
    let until_restore = world.rng.u64(..1_000);
    world.let_pass(until_restore)?;
    restore_phone(world, phone)
}

/// Two copies of one device stay in use. The owner goes back and forth between the disk that a
/// restore replaced and the restored one, and writes on each. What one has sent can arrive after the
/// other has connected.
pub fn use_both_copies(world: &mut World) -> Checked {
    let Some(phone) = world.any_phone(has_backup) else {
        return Ok(());
    };
    restore_phone(world, phone)?;
    for _ in 0..world.rng.u8(1..=3) {
        if world.phones[phone].is_usable() {
            writes::write_to(world, phone, &[Audience::Store])?;
        }
        let round_trips = pick(&mut world.rng, &[0, 1, 4]);
        let in_use = world
            .rng
            .u64(..=round_trips * (100 + 4 * world.phones[phone].latency));
        world.let_pass(in_use)?;
        world.diary.count("device: back to its other copy");
        world.phones[phone].backup = world.phones[phone]
            .replaced
            .last()
            .map(|(_, it)| it.clone());
        restore_phone(world, phone)?;
    }
    Ok(())
}

/// A device's folder is copied to another phone, perhaps with writes that it has yet to send. Both
/// stay in use for the rest of the run, and often their first writes race.
pub fn copy_to_another_phone(world: &mut World) -> Checked {
    let fits = |world: &World, it: usize| world.phones[it].is_usable() && !world.is_liar(it);
    let has_room = world.present().len() < membership::MOST_DEVICES;
    let Some(phone) = world.any_phone(fits).filter(|_| has_room) else {
        return Ok(());
    };
    if world.rng.bool() {
        world.hang_up(phone);
        writes::write_to(world, phone, &[Audience::Store])?;
    }
    let copy = world.add_copy(phone)?;
    world
        .diary
        .note(|| format!("d{phone} is copied to d{copy}"));
    world.diary.count("device: copied to another phone");
    let apart = pick(&mut world.rng, &[0, 0, 300]);
    world.let_pass(apart)?;
    for _ in 0..world.rng.u8(..4) {
        let writer = pick(&mut world.rng, &[phone, copy]);
        if world.phones[writer].is_usable() {
            writes::write_to(world, writer, &[Audience::Store])?;
        }
    }
    Ok(())
}

/// A backup is restored in place of a lost phone, whose id is revoked just as the copy has enrolled
/// its new one. The copy must live on.
pub fn replace_a_lost_phone(world: &mut World) -> Checked {
    let Some(phone) = world.any_phone(has_backup) else {
        return Ok(());
    };
    restore_phone(world, phone)?;
    let (lost, ids) = (
        world.phones[phone].device().id(),
        world.checker.ids_of(phone).len(),
    );
    for _ in 0..100 {
        if world.checker.ids_of(phone).len() > ids {
            world.take_offline(phone);
            membership::revoke(world, lost)?;
            world.phones[phone].offline_until = spell(world) + 20 * world.mix.latency;
            break;
        }
        world.let_pass(world.phones[phone].latency)?;
    }
    Ok(())
}

/// For a while the relays run with budgets that a user spends in a few entries, or has spent already.
pub fn spend_budgets(world: &mut World) -> Checked {
    let usual = world.relays.limits.clone();
    let tight = Limits {
        user_roster_bytes_per_day: pick(&mut world.rng, &[1, 40_000, u64::MAX]),
        user_wraps_per_day: pick(&mut world.rng, &[1, 5, u64::MAX]),
        user_closing_wraps_per_hour: 1,
        user_write_bytes_per_day: pick(&mut world.rng, &[1, 2_000, u64::MAX]),
        ..usual.clone()
    };
    world.diary.note(|| "the budgets become tight".into());
    world.restart_relays(tight);
    world.let_pass(300)?;
    for _ in 0..world.rng.u8(4..16) {
        let actions = [
            writes::write,
            writes::write,
            membership::link,
            membership::add,
            membership::remove,
            membership::revoke_device,
        ];
        pick(&mut world.rng, &actions)(world)?;
        world.let_pass(2 * world.mix.latency)?;
    }
    cancel_links(world)?;
    world.diary.note(|| "the budgets are raised".into());
    world.restart_relays(usual);
    Ok(())
}

/// A user cancels her links one by one.
fn cancel_links(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    for _ in 0..2 {
        let codes = world.codes.len();
        if world.phones[phone].is_usable() {
            membership::link_from(world, phone, Invitation::WEEK)?;
        }
        let Some(code) = world
            .codes
            .get(codes)
            .filter(|_| world.phones[phone].is_usable())
        else {
            return Ok(());
        };
        let link = Identity::from_seed(code.seed).id();
        membership::queue(world, phone, "cancel a link", false, |device| {
            device.revoke(&[], &[link])
        })?;
    }
    world.let_pass(20 * world.mix.latency)
}

/// The id that a restore left behind counts as an admin's device. If it is the last, its owner goes
/// back to that disk.
pub fn bring_back_an_admin(world: &mut World) -> Checked {
    let is_admin = |id| world.checker.members.is_admin(id);
    if world
        .phones
        .iter()
        .any(|phone| is_admin(phone.device().id()))
    {
        return Ok(());
    }
    let found = world.phones.iter().enumerate().find_map(|(index, phone)| {
        Some((
            index,
            phone
                .replaced
                .iter()
                .rfind(|(id, _)| is_admin(*id))?
                .1
                .clone(),
        ))
    });
    let Some((phone, image)) = found else {
        return Ok(());
    };
    world.phones[phone].backup = Some(image);
    restore_phone(world, phone)
}

fn has_backup(world: &World, phone: usize) -> bool {
    world.phones[phone].backup.is_some() && !world.is_liar(phone)
}

fn restore_phone(world: &mut World, phone: usize) -> Checked {
    world
        .diary
        .note(|| format!("d{phone} is restored from its backup"));
    world.diary.count("device: restored");
    world.hang_up(phone);
    let restored = &mut world.phones[phone];
    restored
        .replaced
        .push((restored.device().id(), restored.disk.halt()));
    restored.boot(restored.backup.clone().unwrap_or_default())?;
    restored.has_ended = false;
    world
        .checker
        .restarted(phone, world.phones[phone].device(), Restart::FromBackup)
}

/// Half of the time it waits for an append to begin, which then does or does not become durable
/// without it.
pub fn crash_relay(world: &mut World) -> Checked {
    for _ in 0..pick(&mut world.rng, &[0, 50]) {
        if world.relays.commit_at.is_none() {
            world.let_pass(1)?;
        }
    }
    let (relay, now) = (world.rng.usize(..world.relays.running.len()), world.now());
    let is_appending = world.relays.commit_at.is_some();
    world.relays.drops_next_append = is_appending && world.rng.bool();
    world.relays.commit_at = world
        .relays
        .commit_at
        .map(|at| at + pick(&mut world.rng, &[0, 200]));
    world
        .diary
        .note(|| format!("relay {relay} crashes, appending: {is_appending}"));
    world.diary.count(if is_appending {
        "relay: crash in mid-append"
    } else {
        "relay: crash"
    });
    world.sever(relay);
    world.relays.restart(relay, &mut world.rng, now);
    Ok(())
}

pub fn fail_engine(world: &mut World) -> Checked {
    world.diary.note(|| "the engine fails".into());
    world.diary.count("relay: engine failure");
    if world.rng.bool() {
        world.relays.drops_next_append = true;
    } else {
        world.relays.cut_off_until = Some(spell(world));
        world.relays.engine.set_unreachable(true);
    }
    Ok(())
}
