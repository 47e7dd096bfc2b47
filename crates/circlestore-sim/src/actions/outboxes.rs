//! What happens to an outbox in months of use: its items are dismissed, and relays forget their
//! receipts. Only some seeds have either.

use circlestore::Audience;
use circlestore_protocol::message::ToDevice;
use fastrand::Rng;

use super::writes::write_to;
use crate::{catalog::select, violation::Checked, world::World};

/// How many receipts of each device a relay keeps, in a seed that has gaps in them.
const FEW_RECEIPTS: u64 = 2;

/// Which of the two a seed has.
pub struct OutboxHabits {
    /// Its own, so that the seeds with neither do not depend on it.
    rng: Rng,
    dismisses: bool,
    has_gaps: bool,
}

pub fn begin(world: &mut World, seed: u64) {
    let (dismisses, has_gaps) = (seed % 5 == 3, seed % 7 == 5);
    if has_gaps {
        world.relays.engine.keep_fewer_receipts(FEW_RECEIPTS);
        if seed % 14 == 5 {
            world.relays.engine.keep_no_receipt_for_good();
        }
        world.checker.receipts_kept = Some(FEW_RECEIPTS);
    }
    world.outbox_habits = Some(OutboxHabits {
        rng: Rng::with_seed(seed),
        dismisses,
        has_gaps,
    });
}

/// Follows each action.
pub fn step(world: &mut World) -> Checked {
    let Some(habits) = &mut world.outbox_habits else {
        return Ok(());
    };
    match habits.rng.u8(..80) {
        0..10 if habits.dismisses => dismiss(world),
        10 if habits.has_gaps => outstay_receipts(world),
        _ => Ok(()),
    }
}

/// Another process dismisses all that has an outcome, and the app writes on.
fn dismiss(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    world.look_at(phone)?;
    let sql = "SELECT id FROM circlestore_outbox WHERE state NOT IN ('pending', 'saved')";
    let device = world.phones[phone].device().clone();
    let finished = select(&device, sql, &[])?.into_iter();
    let dismissed = finished
        .filter_map(|[id]| id.parse().ok())
        .try_for_each(|id| {
            world.diary.note(|| format!("d{phone} dismisses {id}"));
            world.diary.count("item dismissed");
            world.checker.app_dismisses(phone, id);
            device.dismiss(id).map(drop)
        });
    device.forget_what_is_in_memory();
    drop(device);
    world.go_on(phone, dismissed)?;
    write_if_usable(world, phone)
}

/// A device hears that a run of writes is saved, reads none of them, and stays away until they have
/// been trimmed.
fn outstay_receipts(world: &mut World) -> Checked {
    let retention = world.mix.limits.retention.as_millis() as u64;
    let is_trimmed = world.mix.checkpoints.is_some() && retention < 2_000;
    let Some(phone) = world.any_usable_phone().filter(|_| is_trimmed) else {
        return Ok(());
    };
    let Some(connection) = world.connection_of(phone) else {
        return Ok(());
    };
    connection.down.stalled_until = u64::MAX;
    (0..FEW_RECEIPTS + 5).try_for_each(|_| write_if_usable(world, phone))?;
    world.let_pass(4 * world.mix.latency + 2 * world.mix.commit)?;
    if let Some(connection) = world.connection_of(phone) {
        connection.down.stalled_until = 0;
    }
    world.collect_from_relays()?;
    // A relay sends its answers ahead of the data that a slow link is holding up.
    let is_answer = |it: &ToDevice| matches!(it, ToDevice::Saved(_));
    while let Some(answer) = (world.connection_of(phone)).and_then(|it| it.down.take(is_answer)) {
        let heard = world.hand_over(phone, vec![answer]);
        world.go_on(phone, heard)?;
    }
    world
        .diary
        .note(|| format!("d{phone} outstays its receipts"));
    world.diary.count("device: outstays its receipts");
    world.take_offline(phone);
    for _ in 0..6 {
        for _ in 0..5 {
            let other = world.any_phone(|world, it| it != phone && world.phones[it].is_usable());
            other.map_or(Ok(()), |other| write_if_usable(world, other))?;
            world.let_pass(2 * world.mix.latency)?;
        }
        world.let_pass(retention + 400)?;
    }
    // A relay that runs on may still have the records in memory.
    world.restart_relays(world.relays.limits.clone());
    world.phones[phone].offline_until = 0;
    Ok(())
}

fn write_if_usable(world: &mut World, phone: usize) -> Checked {
    match world.phones[phone].is_usable() {
        true => write_to(world, phone, &[Audience::Store]),
        false => Ok(()),
    }
}
