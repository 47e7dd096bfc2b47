//! People lose their devices and come back, and admins change the store's rules.

use std::time::Duration;

use circlestore::{Code, CodeKind, Error, Position, UserId};
use circlestore_protocol::Identity;

use super::membership::{
    actor, add_to, any_circle, any_users, create_circle, invite, join_with, make_code, queue,
    revoke_device, sees_roster, validity,
};
use crate::{
    catalog::select,
    check::{Made, members::Members},
    mix::pick,
    violation::{Checked, ensure, violation},
    world::World,
};

fn user_of(world: &World, phone: usize) -> Option<UserId> {
    world
        .checker
        .members
        .devices
        .get(&world.phones[phone].device().id())
        .copied()
}

/// No admin lies, so the liar is never appointed.
pub fn change_admins(world: &mut World) -> Checked {
    let (Some((phone, may)), Some(&user)) =
        (actor(world, Members::is_admin), any_users(world).first())
    else {
        return Ok(());
    };
    if world
        .liar
        .as_ref()
        .is_some_and(|liar| world.phones[liar.phone].device().user().ok() == Some(user))
    {
        return Ok(());
    }
    let members = &world.checker.members;
    let admin = !members.admins.contains(&user) || world.rng.u8(..8) == 0;
    let confirmed = members
        .admins
        .iter()
        .filter(|it| !members.holds.has(circlestore::Audience::Store, **it));
    let may = may && members.custodian != Some(user) && (admin || confirmed.count() > 1);
    world.appointees.insert(user);
    queue(
        world,
        phone,
        &format!("{user} is an admin: {admin}"),
        may,
        |device| device.set_admin(user, admin),
    )
}

pub fn print_paper_key(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    make_code(world, phone, Duration::MAX, |device| device.paper_key())
}

pub fn name_custodian(world: &mut World) -> Checked {
    make_code(world, 0, Duration::MAX, |device| {
        device.name_custodian("Custodian")
    })
}

/// The user may still have her devices, as when an admin wants the code for herself.
pub fn replace(world: &mut World) -> Checked {
    let Some((phone, true)) = actor(world, Members::is_admin) else {
        return Ok(());
    };
    let (own, members) = (user_of(world, phone), &world.checker.members);
    let former = members
        .absent
        .keys()
        .map(|(_, user)| *user)
        .filter(|user| members.has_ever_joined(*user));
    let users = members.users().into_iter().chain(former);
    let users: Vec<_> = users
        .filter(|user| ![own, members.custodian].contains(&Some(*user)))
        .collect();
    let (Some(user), valid_for) = (world.rng.choice(users), validity(world)) else {
        return Ok(());
    };
    make_code(world, phone, valid_for, |device| {
        device.invite_replacement_with(user, valid_for, circlestore::Allow::DESTROY)
    })?;
    if world.rng.u8(..4) == 0 {
        return Ok(());
    }
    // Usually she joins at once, while a manager who has yet to hear of it adds her somewhere.
    wait_a_little(world)?;
    let is_live = |code: &mut Code| {
        code.kind == CodeKind::Replacement
            && world
                .checker
                .members
                .is_live_code(Identity::from_seed(code.seed).id())
    };
    let Some(code) = world.codes.pop_if(is_live) else {
        return Ok(());
    };
    add_while_offline(world, user)?;
    join_with(world, &code)?;
    if let Some(circle) = any_circle(world).filter(|_| world.rng.bool()) {
        add_to(world, circle, &[user])?;
    }
    wait_a_little(world)?;
    confirm(world)
}

/// A manager queues an add of someone who is not in her circle, and syncs only some time later.
fn add_while_offline(world: &mut World, user: UserId) -> Checked {
    let circles = world.checker.members.circles.iter();
    let without = circles.filter(|(_, members)| members.iter().all(|(member, _)| *member != user));
    let without: Vec<_> = without.map(|(circle, _)| *circle).collect();
    let Some(circle) = world.rng.choice(without) else {
        return Ok(());
    };
    let Some((phone, true)) = actor(world, |members, device| members.manages(device, circle))
    else {
        return Ok(());
    };
    let may = world.checker.members.has_user(user) && sees_roster(world, phone, circle)?;
    world.phones[phone].offline_until = world.now() + 1_500 + 40 * world.mix.latency;
    world.hang_up(phone);
    queue(
        world,
        phone,
        &format!("add {user} to {circle}, offline"),
        may,
        |device| device.add_members(circle, &[user], false),
    )
}

/// Long enough for a change to reach most devices.
fn wait_a_little(world: &mut World) -> Checked {
    let pause = world.rng.u64(200..=400 + 30 * world.mix.latency);
    world.let_pass(pause)
}

/// A device takes back someone whom it lists as waiting, whatever has happened to her since.
pub fn confirm(world: &mut World) -> Checked {
    if world.checker.members.keys_changed.is_empty() && world.checker.members.holds.all().is_empty()
    {
        return Ok(());
    }
    let is_awaited = |members: &Members, device| {
        let mut absent = members.absent.keys();
        absent.any(|&(circle, user)| {
            members.awaits_confirming(circle, user) && members.may_admit(device, circle)
        }) || members.holds.all().into_iter().any(|(audience, user)| {
            (members.owner(device))
                .is_some_and(|it| members.holds.may_end(members, it, audience, user))
        })
    };
    let Some((phone, _)) = actor(world, is_awaited) else {
        return Ok(());
    };
    let sql =
        "SELECT user, safety_number FROM circlestore_waiting JOIN circlestore_users ON id = user";
    let waiting = select(world.phones[phone].device(), sql, &[])?;
    let Some([user, number]) = world.rng.choice(waiting) else {
        return Ok(());
    };
    confirm_from(world, phone, user.parse().unwrap_or_default(), &number)
}

pub fn confirm_from(world: &mut World, phone: usize, user: UserId, number: &str) -> Checked {
    match world.use_app(phone, |device| device.confirm_user(user, Some(number)))? {
        Some(Ok(confirmations)) => {
            for it in confirmations {
                world.diary.note(|| {
                    format!(
                        "d{phone} queues {}: confirm {user} in {}",
                        it.id, it.audience
                    )
                });
                let (device, members) = (world.phones[phone].device(), &world.checker.members);
                let is_entitled = it.audience.circle().is_some_and(|circle| {
                    members.manages(device.id(), circle) && members.awaits_confirming(circle, user)
                });
                world
                    .checker
                    .app_made(phone, device, it.id, Made::Change { is_entitled })?;
            }
        }
        Some(Err(Error::NothingToConfirm(_))) | None => {}
        Some(Err(error))
            if error.name() == "Unconfirmed" && world.checker.members.holds.has_had(user) => {}
        Some(Err(error)) => return Err(error.into()),
    }
    world.go_on(phone, Ok(()))
}

pub fn add_invited(world: &mut World) -> Checked {
    let invited: Vec<_> = world.checker.members.unused(CodeKind::Invite).collect();
    match (world.rng.choice(invited), any_circle(world)) {
        (Some((.., user)), Some(circle)) => add_to(world, circle, &[user]),
        _ => invite(world),
    }
}

/// Someone who is kept out of a circle tries the pass of each phone in turn. Only its manager's works.
pub fn enter_with_a_pass(world: &mut World) -> Checked {
    let members = &world.checker.members;
    let barred: Vec<_> = members
        .barred
        .iter()
        .map(|it| it.1)
        .filter(|it| members.has_user(*it))
        .collect();
    let Some(user) = world.rng.choice(barred) else {
        return add_invited(world);
    };
    let is_hers = |world: &World, phone: usize| {
        world.phones[phone].is_usable() && world.phones[phone].device().user().ok() == Some(user)
    };
    let Some(phone) = world.any_phone(is_hers) else {
        return Ok(());
    };
    for giver in 0..world.phones.len() {
        let pass = world.phones[giver].device().pass_for(user);
        match world.use_app(phone, |device| device.enter_with(&pass))? {
            Some(Ok(entered)) => {
                for (circle, id) in entered {
                    world
                        .diary
                        .note(|| format!("d{phone} queues {id}: enter {circle}"));
                    let made = Made::Change { is_entitled: false };
                    world
                        .checker
                        .app_made(phone, world.phones[phone].device(), id, made)?;
                }
            }
            Some(Err(error)) if error.name() == "NotPermitted" => world.diary.count("pass refused"),
            Some(Err(error)) => return Err(error.into()),
            None => break,
        }
    }
    world.go_on(phone, Ok(()))
}

pub fn rename_or_close(world: &mut World) -> Checked {
    let Some(circle) = any_circle(world) else {
        return Ok(());
    };
    let Some((phone, may)) = actor(world, |members, device| members.manages(device, circle)) else {
        return Ok(());
    };
    let may = may && sees_roster(world, phone, circle)?;
    if world.checker.members.is_closed(circle.into()) {
        queue(world, phone, &format!("reopen {circle}"), may, |device| {
            device.reopen_circle(circle)
        })
    } else if world.rng.bool() {
        queue(world, phone, &format!("close {circle}"), may, |device| {
            device.close_circle(circle)
        })
    } else {
        queue(world, phone, &format!("rename {circle}"), may, |device| {
            device.rename_circle(circle, "Night team")
        })
    }
}

/// Someone creates a circle at the same moment, and may or may not get in first.
pub fn limit_creators(world: &mut World) -> Checked {
    let (Some((phone, may)), Some(&user)) =
        (actor(world, Members::is_admin), any_users(world).first())
    else {
        return Ok(());
    };
    let members = &world.checker.members;
    if world.rng.bool() {
        let limited = !members.limits_creators;
        queue(
            world,
            phone,
            &format!("limit creators: {limited}"),
            may,
            |device| device.limit_circle_creators(limited),
        )?;
    } else {
        let (allowed, may) = (
            !members.creators.contains(&user),
            may && members.custodian != Some(user),
        );
        queue(
            world,
            phone,
            &format!("{user} creates circles: {allowed}"),
            may,
            |device| device.set_circle_creator(user, allowed),
        )?;
    }
    create_circle(world)
}

/// Not beside a liar, whom one admin must be able to revoke once the faults have stopped.
pub fn require_consent(world: &mut World) -> Checked {
    let Some((phone, may)) = actor(world, Members::is_admin).filter(|_| world.liar.is_none())
    else {
        return Ok(());
    };
    world.may_require_consent = true;
    let above = pick(&mut world.rng, &[None, Some(0), Some(1), Some(1), Some(2)]);
    queue(
        world,
        phone,
        &format!("require consent above {above:?}"),
        may,
        |device| device.require_consent(above),
    )?;
    for _ in 0..2 {
        wait_a_little(world)?;
        pick(
            &mut world.rng,
            &[change_admins, change_admins, revoke_device],
        )(world)?;
    }
    wait_a_little(world)?;
    answer_proposal(world)
}

/// An admin consents, even to her own proposal, which must not count. Or she retracts one.
pub fn answer_proposal(world: &mut World) -> Checked {
    if !world.may_require_consent {
        return Ok(());
    }
    let Some((phone, _)) = actor(world, Members::is_admin) else {
        return Ok(());
    };
    let listed = select(
        world.phones[phone].device(),
        "SELECT '' || id FROM circlestore_proposals WHERE kind NOT IN ('revoked', 'removed')",
        &[],
    )?;
    let Some([id]) = world.rng.choice(listed) else {
        return Ok(());
    };
    let (proposal, retracts) = (
        Position(id.parse().unwrap_or_default()),
        world.rng.u8(..5) == 0,
    );
    queue(
        world,
        phone,
        &format!("answer the proposal at {proposal}, retracting it: {retracts}"),
        false,
        |device| {
            if retracts {
                device.retract_proposal(proposal)
            } else {
                device.consent_to(proposal)
            }
        },
    )
}

/// An admin ends every suspension, and those devices must then be as whole as any other.
pub fn reinstate_everyone(world: &mut World) -> Checked {
    let suspension = |world: &World| {
        let mut proposals = world.checker.members.consent.proposals.iter();
        proposals
            .find(|it| !it.suspended.is_empty())
            .map(|it| Position(it.position))
    };
    let may = |world: &World, phone: usize| {
        let (members, id) = (&world.checker.members, world.phones[phone].device().id());
        let is_on_hold = (members.owner(id))
            .is_some_and(|it| members.holds.has(circlestore::Audience::Store, it));
        !world.phones[phone].has_ended
            && members.is_admin(id)
            && !members.consent.is_suspended(id)
            && !is_on_hold
    };
    while let Some(proposal) = suspension(world) {
        // The only one may have just used a senior paper key, and be unable to load until the chunks are back.
        let admin = (world.any_phone(|world, it| world.phones[it].is_usable() && may(world, it)))
            .or_else(|| world.any_phone(may))
            .ok_or_else(|| violation!(Liveness, "no admin is left to reinstate"))?;
        queue(world, admin, "reinstate", false, |it| {
            it.retract_proposal(proposal)
        })?;
        world.settle()?;
        use_paper_keys(world)?;
        ensure!(
            suspension(world) != Some(proposal),
            Liveness,
            "the suspension at {proposal} does not end"
        );
    }
    Ok(())
}

/// An admin removes all but the custodian from a circle, or the custodian refills one.
pub fn empty_a_circle(world: &mut World) -> Checked {
    let (Some(custodian), Some(circle)) = (world.checker.members.custodian, any_circle(world))
    else {
        return Ok(());
    };
    let members = world.checker.members.circles[&circle]
        .iter()
        .map(|(user, _)| *user);
    let others: Vec<_> = members.filter(|user| *user != custodian).collect();
    if others.is_empty() {
        let users = any_users(world);
        return add_to(world, circle, &users);
    }
    let Some((phone, true)) = actor(world, Members::is_admin) else {
        return Ok(());
    };
    queue(world, phone, &format!("empty {circle}"), true, |device| {
        device.remove_members_with(circle, &others, circlestore::Allow::DESTROY)
    })
}

/// Whoever has no running device left fetches her paper key, since she may be the only admin, or a
/// circle's only manager.
pub fn use_paper_keys(world: &mut World) -> Checked {
    let members = &world.checker.members;
    // Nobody else may be left to reinstate it.
    let is_a_suspended_admins = |id| members.is_admin(id) && members.consent.is_suspended(id);
    let mut present: Vec<_> = world
        .present()
        .into_iter()
        .filter(|phone| !is_a_suspended_admins(world.phones[*phone].device().id()))
        .filter_map(|phone| user_of(world, phone))
        .collect();
    let papers: Vec<_> = world.checker.members.unused(CodeKind::PaperKey).collect();
    for (code, maker, user) in papers {
        if let Some(seed) = world
            .checker
            .seed_of(code, maker)
            .filter(|_| !present.contains(&user))
        {
            present.push(user);
            join_with(
                world,
                &Code {
                    kind: CodeKind::PaperKey,
                    store: world.store,
                    seed,
                    relays: Vec::new(),
                    known: Default::default(),
                },
            )?;
        }
    }
    world.settle()
}
