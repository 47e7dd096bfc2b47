//! A fleet that starts on the previous version, and is upgraded in no particular order while all
//! else goes on.
//!
//! An old device or relay here is the present code, speaking as the previous version did. The real
//! previous programs run in `compatibility/fleet`.

use std::{collections::BTreeSet, sync::Arc};

use circlestore_protocol::{StoreFormat, StoreId, Versions, message::OLDEST_VERSION};
use circlestore_relay::sequencer::{Router, Sequencer};
use fastrand::Rng;
use parking_lot::Mutex;

use crate::{
    violation::{Checked, ensure},
    world::{World, disk::DiskFailure},
};

const PREVIOUS: Versions = Versions {
    wire: OLDEST_VERSION,
    store: StoreFormat(StoreFormat::NEWEST.0 - 1),
};

/// Which programs are new.
pub struct Rollout {
    /// Its own, so that a seed's other choices do not depend on whether it has a rollout.
    rng: Rng,
    /// Any other phone has the previous version, even one that joins later.
    updated: BTreeSet<usize>,
    has_ended: bool,
}

impl Rollout {
    /// Only the new version can open a copy of a folder that it has converted.
    pub fn note_copy(&mut self, original: usize, copy: usize) {
        if self.updated.contains(&original) {
            self.updated.insert(copy);
        }
    }

    pub fn versions_of(&self, phone: usize) -> Versions {
        match self.has_ended || self.updated.contains(&phone) {
            true => Versions::NEWEST,
            false => PREVIOUS,
        }
    }
}

/// What one relay speaks and admits. It outlasts the relay's restarts.
#[derive(Default)]
pub struct RelayVersions(Mutex<Versions>);

impl Router for RelayVersions {
    fn route(&self, _: StoreId, local: Arc<dyn Sequencer>) -> Arc<dyn Sequencer> {
        local
    }

    fn versions(&self) -> Versions {
        *self.0.lock()
    }
}

pub fn begin(world: &mut World, seed: u64) {
    world
        .diary
        .note(|| "all start on the previous version".into());
    for relay in &world.relays.versions {
        *relay.0.lock() = PREVIOUS;
    }
    world.rollout = Some(Rollout {
        rng: Rng::with_seed(!seed),
        updated: BTreeSet::new(),
        has_ended: false,
    });
}

/// Now and then takes the rollout one step on.
pub fn step(world: &mut World) -> Checked {
    let Some(Rollout { rng, .. }) = &mut world.rollout else {
        return Ok(());
    };
    let (phone, choice) = (
        rng.usize(..world.phones.len()),
        rng.usize(..world.mix.steps),
    );
    match choice {
        0..5 => update(world, phone)?,
        5..13 => upgrade_a_relay(world),
        13..21 => ask_for_a_raise(world)?,
        _ => {}
    }
    check_old_phones(world)
}

/// Everything gets the new version, as it must before all can be current.
pub fn end(world: &mut World) -> Checked {
    if world.rollout.as_ref().is_none_or(|it| it.has_ended) {
        return Ok(());
    }
    check_old_phones(world)?;
    (0..world.phones.len()).try_for_each(|phone| update(world, phone))?;
    (0..=world.relays.versions.len()).for_each(|_| upgrade_a_relay(world));
    world.rollout.iter_mut().for_each(|it| it.has_ended = true);
    Ok(())
}

/// An action that waits for every phone would otherwise wait for these for ever.
pub fn update_stopped_phones(world: &mut World) -> Checked {
    for phone in 0..world.phones.len() {
        if world.phones[phone].errors.remove("UpdateNeeded") {
            update(world, phone)?;
        }
    }
    Ok(())
}

fn is_old(world: &World, phone: usize) -> bool {
    (world.rollout.as_ref()).is_some_and(|it| it.versions_of(phone) == PREVIOUS)
}

fn update(world: &mut World, phone: usize) -> Checked {
    if !is_old(world, phone) {
        return Ok(());
    }
    check_old_phones(world)?;
    world.diary.note(|| format!("d{phone} is updated"));
    let has_pending = world.phones[phone]
        .device()
        .status()
        .is_ok_and(|it| it.pending > 0);
    if has_pending && world.checker.raised_at.is_some() {
        world
            .diary
            .count("upgrade: a stopped device with pending items is updated");
    }
    world
        .rollout
        .iter_mut()
        .for_each(|it| it.updated.extend([phone]));
    world.crash(phone, DiskFailure::Kill)
}

/// Once all are new, the cluster converts, and admits the new format.
fn upgrade_a_relay(world: &mut World) {
    let relays = world.relays.versions.clone();
    let Some(old) = relays.iter().position(|it| it.versions() == PREVIOUS) else {
        return relays.iter().for_each(|it| *it.0.lock() = Versions::NEWEST);
    };
    world.diary.note(|| format!("relay {old} is upgraded"));
    relays[old].0.lock().wire = Versions::NEWEST.wire;
    let now = world.now();
    world.sever(old);
    world.relays.restart(old, &mut world.rng, now);
}

fn ask_for_a_raise(world: &mut World) -> Checked {
    let is_admin = |phone: &usize| {
        let phone = &world.phones[*phone];
        phone.is_usable() && world.checker.members.is_admin(phone.device().id())
    };
    let Some(phone) = (0..world.phones.len()).find(is_admin) else {
        return Ok(());
    };
    update(world, phone)?;
    world
        .diary
        .note(|| format!("d{phone} asks to raise the store's format"));
    // Her device may not have heard yet that she is an admin.
    match world.use_app(phone, circlestore::Device::upgrade_store)? {
        Some(Ok(_)) => world.go_on(phone, Ok(())),
        Some(Err(_)) | None => Ok(()),
    }
}

/// Judges a device's `UpdateNeeded`.
pub fn check_stop(world: &mut World, phone: usize) -> Checked {
    world.diary.count("upgrade: an old device stops");
    ensure!(
        is_old(world, phone) && world.checker.raised_at.is_some(),
        Liveness,
        "d{phone} stops for an update that it does not need"
    );
    Ok(())
}

fn check_old_phones(world: &World) -> Checked {
    let Some(raised_at) = world.checker.raised_at else {
        return Ok(());
    };
    ensure!(
        (world.relays.versions.iter()).all(|it| it.versions() == Versions::NEWEST),
        Agreement,
        "the store was raised at {raised_at}, before every relay could follow"
    );
    for phone in (0..world.phones.len()).filter(|phone| is_old(world, *phone)) {
        let position = world.phones[phone]
            .device()
            .status()
            .map_or(0, |it| it.position.0);
        ensure!(
            position < raised_at,
            Agreement,
            "d{phone} is old, and has read past the raise at {raised_at}"
        );
    }
    Ok(())
}
