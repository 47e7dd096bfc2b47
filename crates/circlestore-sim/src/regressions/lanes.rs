//! The order of the outbox's lanes, and that the checker holds a device to it.

use circlestore::Audience::Store;
use circlestore_protocol::{Entry, WriteId};

use super::{
    NURSE,
    scene::{FOUNDER, stage},
};
use crate::{catalog::select, violation::Checked, world::World};

impl World {
    /// The founder's latest items, oldest first.
    fn latest_items(&self, count: usize) -> Checked<Vec<WriteId>> {
        let sql = format!("SELECT id FROM circlestore_outbox ORDER BY seq DESC LIMIT {count}");
        let rows = select::<1>(self.phones[FOUNDER].device(), &sql, &[])?;
        Ok(Vec::from_iter(
            rows.iter().rev().map(|[id]| id.parse().unwrap()),
        ))
    }
}

/// An offline founder queues one item after another. The checker is asked of each whether it could be the first in the log.
#[test]
fn the_checker_lets_an_item_pass_only_what_it_need_not_wait_for() {
    stage(3, |world, circle| {
        let (nurse, other) = (world.user(NURSE), world.team(FOUNDER)?);
        let (_, entry) = world.checker.entries().next().unwrap();
        let entry: Entry = entry.clone();
        world.take_offline(FOUNDER);
        world.insert(FOUNDER, &[circle.into()])?;
        world.change(FOUNDER, |it| it.rename_circle(other, "Nights"))?;
        world.insert(FOUNDER, &[Store])?;
        world.change(FOUNDER, |it| it.rename_circle(circle, "Ward"))?;
        world.change(FOUNDER, |it| it.revoke(&[nurse], &[]))?;
        world.change(FOUNDER, |it| it.leave_circle(other))?;
        let may_be_first = world.latest_items(6)?.into_iter().map(|id| {
            let mut entry = entry.clone();
            entry.stamp.id = id;
            world.checker.check_turn(FOUNDER, &entry).is_ok()
        });
        assert_eq!(
            Vec::from_iter(may_be_first),
            [true, true, false, false, true, false]
        );
        world.phones[FOUNDER].offline_until = 0;
        world.settle()
    });
}

#[test]
fn a_backup_that_lacks_a_removal_does_not_send_the_add_that_it_cancelled() {
    stage(3, |world, circle| {
        let nurse = world.user(NURSE);
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.settle()?;
        world.take_offline(FOUNDER);
        world.change(FOUNDER, |it| it.add_members(circle, &[nurse], false))?;
        world.back_up(FOUNDER);
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        // The original is lost as soon as the removal is in the log.
        let length = world.log_length();
        world.phones[FOUNDER].offline_until = 0;
        world.until(|world| world.log_length() > length)?;
        world.take_offline(FOUNDER);
        crate::actions::faults::restore(world)?;
        world.phones[FOUNDER].offline_until = 0;
        world.settle()?;
        assert!(!world.checker.members.is_member(circle, nurse));
        Ok(())
    });
}
