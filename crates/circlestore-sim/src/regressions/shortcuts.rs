//! A circle in view crosses the store's load by checkpoints of its own. The checker compares its rows afterwards.

use circlestore::{Audience::Store, CircleId};
use circlestore_protocol::message::ToDevice;

use super::{
    NURSE,
    scene::{FOUNDER, NEVER, stage_with_checkpoints},
};
use crate::{
    actions::Misleader,
    side_by_side::side_by_side,
    violation::Checked,
    world::{World, disk::DiskFailure},
};

const TAKEN: &str = "route: shortcut";

impl World {
    /// The nurse misses several checkpoints of the circle, then what `meanwhile` does, and then some of the store.
    fn leave_behind(
        &mut self,
        circle: CircleId,
        meanwhile: impl FnOnce(&mut Self) -> Checked,
    ) -> Checked {
        (0..4).try_for_each(|_| self.fill(circle.into()))?;
        self.take_offline(NURSE);
        (0..2).try_for_each(|_| self.fill(circle.into()))?;
        meanwhile(self)?;
        (0..2).try_for_each(|_| self.fill(Store))?;
        self.phones[NURSE].offline_until = 0;
        Ok(())
    }

    fn loads_of_circles(&self) -> u64 {
        let counts = self.diary.counts();
        let loads = (counts.iter()).filter(|(kind, _)| kind.starts_with("route: load of a circle"));
        loads.map(|(_, count)| count).sum()
    }
}

#[test]
fn a_circle_in_view_is_sent_none_of_the_writes_that_its_shortcut_covers() {
    for in_place_rows in [0, u64::MAX] {
        stage_with_checkpoints(3, NEVER, |world, circle| {
            world.set_rules(NURSE, |rules| rules.in_place_rows = in_place_rows);
            world.leave_behind(circle, |_| Ok(()))?;
            let left_at = world.phones[NURSE].device().status()?.position;
            let loads = world.loads_of_circles();
            let page = world.intercept(NURSE, |it| matches!(it, ToDevice::History(_)))?;
            assert!(matches!(page, ToDevice::History(it) if it.after > left_at));
            world.hang_up(NURSE);
            world.settle()?;
            assert!(world.has_counted(TAKEN));
            assert_eq!(world.loads_of_circles(), loads);
            Ok(())
        });
    }
}

#[test]
fn a_circle_whose_shortcut_is_false_stays_in_view_and_is_replayed() {
    for in_place_rows in [0, u64::MAX] {
        stage_with_checkpoints(3, NEVER, |world, circle| {
            world.set_rules(NURSE, |rules| rules.in_place_rows = in_place_rows);
            world.set_rules(2, |rules| rules.first_weight = u64::MAX);
            world.leave_behind(circle, |world| {
                world.misleader = Some(Misleader::of_chunk_keys(FOUNDER));
                world.fill(circle.into())?;
                world.misleader = None;
                Ok(())
            })?;
            let loads = world.loads_of_circles();
            world.settle()?;
            assert!(world.has_counted("trouble: BadCheckpoint") && !world.has_counted(TAKEN));
            assert_eq!(world.loads_of_circles(), loads);
            Ok(())
        });
    }
}

#[test]
fn a_circle_with_a_write_in_the_outbox_takes_no_shortcut() {
    stage_with_checkpoints(3, NEVER, |world, circle| {
        world.leave_behind(circle, |it| it.insert(NURSE, &[circle.into()]).map(drop))?;
        world.settle()?;
        assert!(!world.has_counted(TAKEN));
        Ok(())
    });
}

#[test]
fn a_shortcut_in_a_staging_copy_survives_a_failure_of_the_disk() {
    let failures = [DiskFailure::Kill, DiskFailure::PowerLoss, DiskFailure::Full];
    let cases = (0..600).step_by(23).zip(failures.into_iter().cycle());
    side_by_side(cases, |(operations, failure)| {
        stage_with_checkpoints(3, NEVER, |world, circle| {
            world.set_rules(NURSE, |rules| rules.in_place_rows = 0);
            world.leave_behind(circle, |_| Ok(()))?;
            world.until(|world| world.phones[NURSE].disk.has_staging_copy())?;
            world.insert(NURSE, &[circle.into()])?;
            let fuse = Some((failure, operations));
            world.phones[NURSE].disk.set_fuse(fuse);
            world.let_pass(2_000)
        });
    });
}
