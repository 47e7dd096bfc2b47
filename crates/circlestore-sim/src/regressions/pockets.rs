//! A device that is off screen. The checks that end each scene say what it owes its user.

use std::time::Duration;

use circlestore::{Rotation, SyncStatus};
use circlestore_relay::Limits;

use super::{
    NURSE,
    scene::{FOUNDER, stage},
};
use crate::{actions::pockets::set_on_screen, violation::Checked, world::World};

/// Its timer is too slow to help.
fn put_away(world: &mut World, phone: usize) -> Checked {
    let syncer = &mut world.phones[phone].app.syncer;
    syncer.set_catch_up_interval(Duration::from_secs(3_600));
    set_on_screen(world, phone, false)?;
    world.until(|world| world.phones[phone].standing() == SyncStatus::Resting)
}

#[test]
fn a_resting_device_purges_a_circle_that_it_is_removed_from() {
    stage(2, |world, circle| {
        put_away(world, NURSE)?;
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.let_pass(1_000)
    });
}

#[test]
fn a_resting_device_sends_its_write() {
    stage(2, |world, circle| {
        put_away(world, NURSE)?;
        world.insert(NURSE, &[circle.into()])
    });
}

/// The simulation has a patience of its own, so this asks what the real drivers would be told.
#[test]
fn a_resting_device_gives_up_a_dead_connection_after_one_heartbeat_or_as_soon_as_it_writes() {
    stage(2, |world, circle| {
        let usual = world.relays.limits.clone();
        world.restart_relays(Limits {
            resting_heartbeat_ms: Limits::default().resting_heartbeat_ms,
            ..usual.clone()
        });
        world.let_pass(1_000)?;
        put_away(world, NURSE)?;
        world.until(|world| world.phones[NURSE].app.syncer.heartbeat_ms().is_some())?;
        let rotation = Rotation::new(world.phones[NURSE].device(), &["wss://relay.test".into()])?;
        let patience = |world: &World| rotation.patience(&world.phones[NURSE].app.syncer);
        assert_eq!(patience(world), Duration::from_millis(127_500));
        world.insert(NURSE, &[circle.into()])?;
        assert_eq!(patience(world), Duration::from_millis(1_500));
        world.restart_relays(usual);
        Ok(())
    });
}
