//! An operator suspends the store while its devices write and change their members.

use circlestore::Audience::Store;
use circlestore_relay::engine::Restrictions;

use super::{
    NURSE,
    scene::{FOUNDER, stage},
};
use crate::world::World;

fn set_suspended(world: &World, is_suspended: bool) {
    let mut restrictions = Restrictions::default();
    restrictions.change(world.store, |it| it.is_suspended = is_suspended);
    for relay in &world.relays.running {
        relay.restrict(restrictions.clone());
    }
}

#[test]
fn writes_wait_out_a_suspension_and_a_removal_does_not() {
    stage(3, |world, circle| {
        set_suspended(world, true);
        for phone in [FOUNDER, NURSE] {
            world.insert(phone, &[Store, circle.into()])?;
            world.insert(phone, &[Store])?;
            world.until(|world| {
                let obstacle = world.phones[phone].app.syncer.obstacle();
                obstacle.is_some_and(|it| it.name() == "StoreSuspended")
            })?;
        }
        let (nurse, logged) = (world.user(NURSE), world.checker.entries().count());
        world.change(FOUNDER, |it| it.remove_members(circle, &[nurse]))?;
        world.until(|world| world.checker.entries().count() > logged)?;
        set_suspended(world, false);
        world.settle()
    });
}
