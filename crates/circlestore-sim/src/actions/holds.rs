//! Users whose last device has been revoked come back by their paper keys, and are confirmed.

use std::time::Duration;

use circlestore::{Audience, UserId};

use super::{
    membership::{make_code, revoke},
    recovery::confirm_from,
};
use crate::{catalog::select, violation::Checked, world::World};

/// The newest phone prints a paper key, and is revoked.
pub fn lose_a_phone(world: &mut World) -> Checked {
    let phone = world.phones.len() - 1;
    if !world.phones[phone].is_usable() {
        return Ok(());
    }
    make_code(world, phone, Duration::MAX, |device| device.paper_key())?;
    world.settle()?;
    revoke(world, world.phones[phone].device().id())
}

/// Confirms everyone who is on hold and has a device, as far as someone is there to do so.
pub fn end_holds(world: &mut World) -> Checked {
    loop {
        let holds = world.checker.members.holds.all();
        for &(audience, user) in &holds {
            end_hold(world, audience, user)?;
        }
        if world.checker.members.holds.all() == holds {
            return Ok(());
        }
    }
}

fn end_hold(world: &mut World, audience: Audience, user: UserId) -> Checked {
    let owner = |world: &World, phone: usize| {
        (world.checker.members).owner(world.phones[phone].device().id())
    };
    let is_hers = |phone: &usize| owner(world, *phone) == Some(user);
    let Some(claimant) = world.present().into_iter().find(is_hers) else {
        return Ok(());
    };
    for phone in world.present() {
        let members = &world.checker.members;
        if owner(world, phone).is_some_and(|it| members.holds.may_end(members, it, audience, user))
        {
            let sql = "SELECT safety_number FROM circlestore_users WHERE id = ?";
            let device = world.phones[claimant].device();
            for [number] in select(device, sql, &[user.to_string().into()])? {
                confirm_from(world, phone, user, &number)?;
                world.settle()?;
            }
        }
    }
    Ok(())
}
