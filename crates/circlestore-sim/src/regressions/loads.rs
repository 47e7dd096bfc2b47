//! What a device must still know, and still do, when it has taken checkpoints in place of the
//! writes that they cover.

use circlestore::{
    Audience::{self, Store},
    DatabaseFiles, DeviceId, Invitation, SyncStatus,
};
use circlestore_protocol::message::ToDevice;

use super::{
    NURSE,
    scene::{FOUNDER, NEVER, SOON, stage_with_checkpoints},
};
use crate::{
    actions::{
        Misleader,
        forgeries::delivery,
        membership::{join_with, link_from},
    },
    side_by_side::side_by_side,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

const COLLEAGUE: usize = 2;

impl World {
    /// A relay sends the author's latest write to the victim once more, as the next in the log.
    fn repeat_last_write(
        &mut self,
        author: DeviceId,
        victim: usize,
    ) -> Checked<Option<&'static str>> {
        let writes = self.checker.entries().filter(|(_, it)| it.author == author);
        let (_, entry) = writes
            .filter(|(_, it)| it.write().is_some_and(|it| it.has_changes()))
            .last()
            .unwrap();
        let messages = delivery(
            self.phones[victim].device().status()?.position,
            entry.clone(),
        );
        assert_eq!(self.phones[victim].standing(), SyncStatus::Current);
        let outcome = self
            .hand_over(victim, messages)
            .err()
            .map(|error| error.name());
        self.hang_up(victim);
        Ok(outcome)
    }

    /// The colleague writes once, and checkpoints cover it.
    fn bury_a_write(&mut self, audience: Audience) -> Checked<DeviceId> {
        self.insert(COLLEAGUE, &[audience])?;
        self.settle()?;
        self.take_offline(COLLEAGUE);
        self.fill(audience)?;
        Ok(self.phones[COLLEAGUE].device().id())
    }

    /// Lets a millisecond pass, and takes what the relay has for a device out of its link.
    pub(super) fn hold_back(&mut self, phone: usize) -> Checked<Vec<ToDevice>> {
        self.connection_of(phone).unwrap().down.stalled_until = u64::MAX;
        self.let_pass(1)?;
        self.connection_of(phone).unwrap().down.stalled_until = 0;
        self.collect_from_relays()?;
        let down = &mut self.connection_of(phone).unwrap().down;
        Ok(std::iter::from_fn(|| down.pop(u64::MAX))
            .flatten()
            .collect())
    }

    fn later_loads(&self) -> u64 {
        self.diary
            .counts()
            .iter()
            .filter(|(kind, _)| kind.starts_with("route: later load"))
            .map(|(_, count)| count)
            .sum()
    }

    fn took_route(&self, start: &str) -> bool {
        self.diary
            .counts()
            .keys()
            .any(|kind| kind.starts_with(&format!("route: {start}")))
    }
}

#[test]
fn a_write_repeated_after_a_later_load_is_refused() {
    for (retention, route) in [
        (NEVER, "later load of the store by delta checkpoints"),
        (SOON, "later load of the store by a full checkpoint"),
    ] {
        stage_with_checkpoints(3, retention, |world, _| {
            (0..4).try_for_each(|_| world.fill(Store))?;
            world.take_offline(NURSE);
            let author = world.bury_a_write(Store)?;
            (0..if retention == SOON { 8 } else { 0 }).try_for_each(|_| world.fill(Store))?;
            world.phones[NURSE].offline_until = 0;
            world.settle()?;
            assert!(world.took_route(route), "{:?}", world.diary.counts());
            assert_eq!(
                world.repeat_last_write(author, NURSE)?,
                Some("RelayTampered")
            );
            Ok(())
        });
    }
}

#[test]
fn a_write_repeated_after_a_load_is_refused() {
    for (in_store, deltas) in [(true, false), (true, true), (false, false), (false, true)] {
        stage_with_checkpoints(3, NEVER, |world, circle| {
            let audience = if in_store { Store } else { circle.into() };
            (0..if deltas { 4 } else { 0 }).try_for_each(|_| world.fill(audience))?;
            let author = world.bury_a_write(audience)?;
            let new = world.link_to(FOUNDER)?;
            world.settle()?;
            assert!(world.took_route(if in_store {
                "load of the store by a"
            } else {
                "load of a circle by a"
            }));
            assert_eq!(world.repeat_last_write(author, new)?, Some("RelayTampered"));
            Ok(())
        });
    }
}

#[test]
fn a_circles_write_repeated_after_it_was_brought_along_is_refused() {
    stage_with_checkpoints(3, NEVER, |world, circle| {
        world.fill(Store)?;
        world.take_offline(NURSE);
        let author = world.bury_a_write(circle.into())?;
        world.fill(Store)?;
        world.phones[NURSE].offline_until = 0;
        world.settle()?;
        assert!(world.took_route("later load of the store"));
        assert_eq!(
            world.repeat_last_write(author, NURSE)?,
            Some("RelayTampered")
        );
        Ok(())
    });
}

/// The failure strikes at every ninth write or sync, from before the copy until after the switch.
#[test]
fn a_load_in_a_staging_copy_survives_a_failure_of_the_disk_at_any_point() {
    fail_at_each_point_of_a_load(None, (0..700).step_by(9));
}

/// A page file needs far fewer of them.
#[test]
fn so_does_one_in_a_page_file() {
    fail_at_each_point_of_a_load(Some([7; 32]), 0..80);
}

fn fail_at_each_point_of_a_load(key: Option<[u8; 32]>, points: impl Iterator<Item = u32>) {
    let failures = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];
    let cases = points.flat_map(|point| failures.map(|failure| (point, failure)));
    side_by_side(cases, |(operations, failure)| {
        stage_with_checkpoints(2, NEVER, |world, circle| {
            world.rekey(NURSE, key)?;
            (0..4).try_for_each(|_| world.fill(Store))?;
            world.take_offline(NURSE);
            world.phones[NURSE].rules.in_place_rows = 0;
            world.insert(NURSE, &[Store, circle.into()])?;
            for _ in 0..4 {
                world.insert(FOUNDER, &[Store, circle.into()])?;
                world.fill(Store)?;
            }
            world.phones[NURSE].offline_until = 0;
            world.until(|world| world.phones[NURSE].disk.has_staging_copy())?;
            world.insert(NURSE, &[circle.into()])?;
            world.phones[NURSE]
                .disk
                .set_fuse(Some((failure, operations)));
            // A kill just after the switch's commit leaves no time to tell the app.
            let numbers = |world: &World| world.phones[NURSE].disk.numbers().unwrap();
            let original = numbers(world)[0];
            world.until(|world| world.later_loads() > 0 || numbers(world)[0] > original)?;
            world.look_at(NURSE)?;
            world.crash(NURSE, DiskFailure::PowerLoss)
        });
    });
}

#[test]
fn a_disk_with_no_room_for_a_copy_gets_a_named_error_and_then_a_load_in_place() {
    stage_with_checkpoints(2, NEVER, |world, circle| {
        (0..4).try_for_each(|_| world.fill(Store))?;
        world.take_offline(NURSE);
        world.phones[NURSE].rules.in_place_rows = 0;
        world.insert(NURSE, &[Store, circle.into()])?;
        (0..4).try_for_each(|_| world.fill(Store))?;
        let before = world.phones[NURSE].device().status()?.position;
        world.phones[NURSE].offline_until = 0;
        // The app is started anew after each failure, as one that syncs once and exits is.
        for _ in 0..2 {
            world.phones[NURSE].disk.cramp();
            world.until(|world| world.phones[NURSE].errors.contains("DiskFull"))?;
            world.phones[NURSE].errors.clear();
            assert!(!world.phones[NURSE].disk.has_staging_copy());
            assert_eq!(world.phones[NURSE].device().status()?.position, before);
            world.look_at(NURSE)?;
            world.crash(NURSE, DiskFailure::Kill)?;
        }
        world.phones[NURSE].disk.cramp();
        world.until(|world| world.later_loads() > 0)?;
        assert!(world.phones[NURSE].errors.is_empty());
        Ok(())
    });
}

#[test]
fn a_loader_sees_through_false_numbers_with_no_witness() {
    stage_with_checkpoints(1, NEVER, |world, circle| {
        world.set_rules(FOUNDER, |rules| rules.delta_weight = u64::MAX);
        world.fill(circle.into())?;
        world.misleader = Some(Misleader::of_stale_numbers(FOUNDER));
        (0..12).try_for_each(|_| world.insert(FOUNDER, &[circle.into()]))?;
        world.until(|world| {
            world
                .checker
                .published
                .manifests
                .values()
                .any(|it| it.is_false)
        })?;
        world.misleader = None;
        link_from(world, FOUNDER, Invitation::WEEK)?;
        world.until(|world| {
            world
                .checker
                .entries()
                .last()
                .is_some_and(|(_, it)| it.roster().is_some())
        })?;
        world.take_offline(FOUNDER);
        let code = world.codes.remove(0);
        join_with(world, &code)?;
        world.settle()?;
        assert!(
            world.has_counted("trouble: BadCheckpoint")
                && world.has_counted("request for a full checkpoint")
        );
        world.look_at(world.phones.len() - 1)
    });
}

#[test]
fn a_load_that_ends_between_a_roster_change_and_its_block_still_purges() {
    stage_with_checkpoints(3, NEVER, |world, circle| {
        world.fill(Store)?;
        world.take_offline(NURSE);
        let (nurse, before) = (
            world.user(NURSE),
            world.phones[NURSE].device().status()?.position,
        );
        world.change(FOUNDER, |device| device.remove_members(circle, &[nurse]))?;
        world.fill(Store)?;
        world.phones[NURSE].offline_until = 0;
        world.until(|world| world.phones[NURSE].standing() == SyncStatus::Greeting)?;
        world.until(|world| world.phones[NURSE].standing() == SyncStatus::Working)?;

        // The link is slow from here, and a new code's roster change overtakes what the load has
        // asked for.
        let mut held = Vec::new();
        link_from(world, FOUNDER, Invitation::WEEK)?;
        for _ in 0..500 {
            held.extend(world.hold_back(NURSE)?);
        }
        let (changes, rest): (Vec<_>, Vec<_>) = held
            .into_iter()
            .partition(|it| matches!(it, ToDevice::Rosters { .. }));
        assert!(!changes.is_empty());
        let (blocks, answers): (Vec<_>, Vec<_>) = rest
            .into_iter()
            .partition(|it| matches!(it, ToDevice::Block(_)));
        for messages in [changes, answers]
            .into_iter()
            .chain(vec![Vec::new(); 8])
            .chain([blocks, Vec::new()])
        {
            if world.connection_of(NURSE).is_some() {
                let result = world.hand_over(NURSE, messages);
                world.go_on(NURSE, result)?;
                let status = world.phones[NURSE].device().status()?;
                assert_eq!(
                    status.audiences.contains_key(&circle.into()),
                    status.position == before
                );
            }
        }
        assert!(world.took_route("later load of the store"));
        Ok(())
    });
}
