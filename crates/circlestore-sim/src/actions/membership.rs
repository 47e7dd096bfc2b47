//! People come and go. Most changes are made by someone who has the right, and some by anyone.

use std::time::Duration;

use circlestore::{
    Allow, Audience, CircleId, Code, Device, DeviceId, Error, Invitation, UserId, WriteId,
};
use circlestore_protocol::{
    Change, CircleChange, CodeKind, Identity, Rejection, Role, StoreChange,
};

use crate::{
    catalog::select,
    check::{Made, members::Members},
    mix::pick,
    violation::Checked,
    world::World,
};

pub const MOST_DEVICES: usize = 8;
const MOST_CIRCLES: usize = 4;

/// Has an app put a change in its outbox.
pub fn queue(
    world: &mut World,
    phone: usize,
    what: &str,
    is_entitled: bool,
    change: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
) -> Checked {
    queue_allowing(world, phone, what, is_entitled, Allow::DESTROY, change)
}

/// The same, for a change that is refused at once if it would destroy more than it may.
pub fn queue_allowing(
    world: &mut World,
    phone: usize,
    what: &str,
    is_entitled: bool,
    allow: Allow,
    change: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
) -> Checked {
    match world.use_app(phone, change)? {
        Some(Ok(id)) => {
            world.diary.note(|| format!("d{phone} queues {id}: {what}"));
            world.checker.app_made(
                phone,
                world.phones[phone].device(),
                id,
                Made::Change { is_entitled },
            )?;
        }
        Some(Err(error)) if error.name() == Rejection::WouldDestroy.name() && !allow.destroy => {
            world.diary.count("change refused at once: WouldDestroy");
        }
        Some(Err(Error::RevokesOwnNewId(id)))
            if world.checker.ids_of(phone)[1..].contains(&id)
                && id != world.phones[phone].device().id() =>
        {
            world.diary.count("change refused at once: its own new id");
        }
        Some(Err(Error::Schema(_))) | None => {}
        Some(Err(error))
            if error.name() == Rejection::NotPermitted.name()
                && !lists_itself_as_admin(world, phone)?
                && (!is_entitled || has_unread_rights(world, phone)?) =>
        {
            world.diary.count("change refused at once: NotPermitted")
        }
        Some(Err(error)) => return Err(error.into()),
    }
    world.go_on(phone, Ok(()))
}

/// A device may have yet to hear that its user has been appointed.
fn lists_itself_as_admin(world: &World, phone: usize) -> Checked<bool> {
    let device = world.phones[phone].device();
    let sql = "SELECT id FROM circlestore_users WHERE id = ? AND admin";
    Ok(!select::<1>(device, sql, &[device.user()?.to_string().into()])?.is_empty())
}

/// Whether the log gives or takes a right beyond the device's position.
fn has_unread_rights(world: &World, phone: usize) -> Checked<bool> {
    let position = world.phones[phone].device().status()?.position.0;
    let unread = world.checker.log.iter().skip(position as usize);
    Ok(unread.filter_map(|it| it.record.entry.roster()).any(|it| {
        matches!(
            it.change,
            Change::Store(StoreChange::Grant { .. } | StoreChange::Set(_))
        )
    }))
}

/// Usually a device that `may`, and whether it does.
pub fn actor(world: &mut World, may: impl Fn(&Members, DeviceId) -> bool) -> Option<(usize, bool)> {
    let may = |world: &World, phone: usize| {
        may(&world.checker.members, world.phones[phone].device().id())
    };
    let anyone = world.rng.u8(..6) == 0;
    let phone = world.any_phone(|world, phone| {
        (anyone || may(world, phone)) && world.phones[phone].is_usable()
    })?;
    Some((phone, may(world, phone)))
}

/// A device that has yet to hear that it is in a circle has not been shown the latest removals, and
/// its add cannot undo them. That is no excuse in a circle that has had none. A confirmation
/// counts as one, since it follows a time in which its user was out.
pub fn sees_roster(world: &World, phone: usize, circle: CircleId) -> Checked<bool> {
    let (device, members) = (world.phones[phone].device(), &world.checker.members);
    let position = device.status()?.position.0;
    let mut periods = members
        .periods
        .get(&(device.id(), circle.into()))
        .into_iter()
        .flatten();
    let log = world.checker.log.iter();
    let mut changes = log.filter_map(|it| it.record.entry.roster());
    let has_had_a_removal = changes.any(|it| {
        let is_demotion = matches!(it.change, Change::Circle(CircleChange::Add { role, .. }) if role == Role::ReadOnly);
        it.audience == circle.into() && (is_demotion || matches!(it.change, Change::Circle(CircleChange::Remove { .. } | CircleChange::Confirm { .. })))
    });
    Ok(!has_had_a_removal
        || members
            .devices
            .get(&device.id())
            .is_some_and(|user| members.was_admin_at(*user, position))
        || periods.any(|period| period.contains(&position)))
}

fn spares_custodian(world: &World, users: &[UserId]) -> bool {
    users
        .iter()
        .all(|user| world.checker.members.custodian != Some(*user))
}

pub fn any_circle(world: &mut World) -> Option<CircleId> {
    world
        .rng
        .choice(world.checker.members.circles.keys().copied())
}

pub fn any_users(world: &mut World) -> Vec<UserId> {
    let count = pick(&mut world.rng, &[1, 1, 2]);
    let mut users = world
        .rng
        .choose_multiple(world.checker.members.devices.values().copied(), count);
    users.dedup();
    users
}

pub fn make_code(
    world: &mut World,
    phone: usize,
    valid_for: Duration,
    make: impl FnOnce(&Device) -> circlestore::Result<Invitation>,
) -> Checked {
    let mut made = None;
    queue(world, phone, "a code", true, |device| {
        make(device).map(|invitation| made.insert(invitation).id)
    })?;
    if let Some(Invitation { code, .. }) = made {
        // A paper key is on paper only, and goes on getting keys after its maker is revoked.
        if code.kind != CodeKind::PaperKey {
            world.checker.knows_code(phone, &code);
            world.checker.code_made(&code, valid_for);
        }
        world.codes.push(code);
    }
    Ok(())
}

pub fn validity(world: &mut World) -> Duration {
    pick(
        &mut world.rng,
        &[
            Invitation::WEEK,
            Invitation::WEEK,
            Invitation::WEEK,
            Duration::from_secs(2),
        ],
    )
}

pub fn invite(world: &mut World) -> Checked {
    let Some((phone, true)) = actor(world, Members::is_admin) else {
        return Ok(());
    };
    let (admin, valid_for) = (world.rng.u8(..4) == 0, validity(world));
    invite_from(world, phone, admin, valid_for)
}

pub fn invite_from(world: &mut World, phone: usize, admin: bool, valid_for: Duration) -> Checked {
    let lapsed = world.checker.members.lapsed().next().filter(|_| !admin);
    make_code(world, phone, valid_for, |device| match lapsed {
        Some(user) => device.renew_invite(user, valid_for),
        None => device.invite("Ada", admin, valid_for),
    })
}

pub fn link(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let valid_for = validity(world);
    link_from(world, phone, valid_for)
}

pub fn link_from(world: &mut World, phone: usize, valid_for: Duration) -> Checked {
    make_code(world, phone, valid_for, |device| device.link(valid_for))
}

/// Now and then a code is tried that is not saved yet, is dead, or is being used by someone else.
pub fn join(world: &mut World) -> Checked {
    let (careless, shared) = (world.rng.u8(..10) == 0, world.rng.u8(..10) == 0);
    let works = |code: &Code| {
        careless
            || world
                .checker
                .members
                .is_live_code(Identity::from_seed(code.seed).id())
    };
    let has_room = world.phones.iter().filter(|phone| !phone.has_ended).count() < MOST_DEVICES;
    let Some(index) = world.codes.iter().position(works).filter(|_| has_room) else {
        return Ok(());
    };
    let code = if shared {
        world.codes[index].clone()
    } else {
        world.codes.remove(index)
    };
    join_with(world, &code)
}

pub fn join_with(world: &mut World, code: &Code) -> Checked {
    let phone = world.add_phone(|storage, entropy| Device::join_in(storage, entropy, code))??;
    world.diary.note(|| format!("d{phone} sets out to join"));
    world.checker.knows_code(phone, code);
    Ok(())
}

/// The founder lifts the limit with which a store starts.
pub fn let_everyone_create_circles(world: &mut World) -> Checked {
    queue(world, 0, "limit creators: false", true, |device| {
        device.limit_circle_creators(false)
    })?;
    world.settle()
}

pub fn create_circle(world: &mut World) -> Checked {
    let has_room = world.checker.members.circles.len() < MOST_CIRCLES;
    let Some(phone) = world.any_usable_phone().filter(|_| has_room) else {
        return Ok(());
    };
    let diary = world.diary.clone();
    let may = world
        .checker
        .members
        .may_create(world.phones[phone].device().id());
    queue(world, phone, "a circle", may, |device| {
        let circle = device.create_circle("Care team")?;
        diary.name(circle, format!("c{:.3}", circle));
        let newest = select(
            device,
            "SELECT id FROM circlestore_outbox ORDER BY seq DESC LIMIT 1",
            &[],
        );
        Ok(newest
            .ok()
            .and_then(|mut rows| rows.pop())
            .and_then(|[id]| id.parse().ok())
            .unwrap_or_default())
    })
}

pub fn add(world: &mut World) -> Checked {
    let Some(circle) = any_circle(world) else {
        return Ok(());
    };
    let users = any_users(world);
    add_to(world, circle, &users)
}

pub fn add_to(world: &mut World, circle: CircleId, users: &[UserId]) -> Checked {
    let Some((phone, may)) = actor(world, |members, device| members.may_admit(device, circle))
    else {
        return Ok(());
    };
    let members = &world.checker.members;
    // Whoever the custodian adds first takes over, and she may have queued such an add already.
    let may = may
        && members.manages(world.phones[phone].device().id(), circle)
        && users
            .iter()
            .all(|user| members.has_user(*user) || members.is_invited(*user))
        && spares_custodian(world, users)
        && sees_roster(world, phone, circle)?;
    let manager = world.rng.bool();
    let what = format!("add {users:?} to {circle}, manager: {manager}");
    queue(world, phone, &what, may, |device| {
        device.add_members(circle, users, manager)
    })
}

/// A manager adds some users, and removes one of them before that has been sent.
pub fn take_an_add_back(world: &mut World) -> Checked {
    let (Some(circle), users) = (any_circle(world), any_users(world)) else {
        return Ok(());
    };
    let Some((phone, true)) = actor(world, |members, device| members.manages(device, circle))
    else {
        return Ok(());
    };
    world.hang_up(phone);
    let may = spares_custodian(world, &users) && sees_roster(world, phone, circle)?;
    let what = format!("add {users:?} to {circle}, to take that back");
    queue(world, phone, &what, may, |device| {
        device.add_members(circle, &users, false)
    })?;
    let Some(first) = users.get(..1).filter(|_| world.phones[phone].is_usable()) else {
        return Ok(());
    };
    let device = world.phones[phone].device().id();
    let may = world.checker.members.may_remove(device, circle, first);
    remove_from(world, (phone, may), circle, first)
}

/// A manager's add is slow on its way, and the user leaves the circle before it arrives.
pub fn race_an_add(world: &mut World) -> Checked {
    let Some(circle) = any_circle(world) else {
        return Ok(());
    };
    let is_member = |world: &World, phone: usize| {
        let id = world.phones[phone].device().id();
        world.phones[phone].is_usable() && world.checker.members.reads(id, circle.into())
    };
    let adder = world.any_phone(|world, phone| {
        let id = world.phones[phone].device().id();
        is_member(world, phone) && world.checker.members.manages(id, circle)
    });
    let leaver = world.any_phone(|world, phone| is_member(world, phone) && Some(phone) != adder);
    let (Some(adder), Some(leaver)) = (adder, leaver) else {
        return Ok(());
    };
    let Ok(user) = world.phones[leaver].device().user() else {
        return Ok(());
    };
    let arrival = world.now() + 100 + 4 * world.phones[leaver].latency;
    if let Some(connection) = world.connection_of(adder) {
        connection.up.stalled_until = arrival;
    }
    let may = spares_custodian(world, &[user]) && sees_roster(world, adder, circle)?;
    let what = format!("add {user:?} to {circle} as a manager, slowly");
    queue(world, adder, &what, may, |device| {
        device.add_members(circle, &[user], true)
    })?;
    remove_from(world, (leaver, true), circle, &[user])
}

pub fn make_read_only(world: &mut World) -> Checked {
    let (Some(circle), users) = (any_circle(world), any_users(world)) else {
        return Ok(());
    };
    let Some((phone, may)) = actor(world, |members, device| members.manages(device, circle)) else {
        return Ok(());
    };
    let own = world
        .checker
        .members
        .devices
        .get(&world.phones[phone].device().id());
    let may = may
        && own.is_some_and(|user| !users.contains(user))
        && spares_custodian(world, &users)
        && sees_roster(world, phone, circle)?;
    queue(
        world,
        phone,
        &format!("make {users:?} read-only in {circle}"),
        may,
        |device| device.add_read_only(circle, &users),
    )
}

pub fn remove(world: &mut World) -> Checked {
    let (Some(circle), users) = (any_circle(world), any_users(world)) else {
        return Ok(());
    };
    let Some((phone, may)) = actor(world, |members, device| {
        members.may_remove(device, circle, &users)
    }) else {
        return Ok(());
    };
    remove_from(world, (phone, may), circle, &users)
}

pub fn remove_from(
    world: &mut World,
    (phone, may): (usize, bool),
    circle: CircleId,
    users: &[UserId],
) -> Checked {
    let is_admin = world
        .checker
        .members
        .is_admin(world.phones[phone].device().id());
    let may = may && (is_admin || sees_roster(world, phone, circle)?);
    let destroy = world.rng.bool();
    let is_entitled = may
        && spares_custodian(world, users)
        && !(world.checker.members).takes_over(world.phones[phone].device().id(), circle, users)
        && (destroy || !world.checker.members.is_emptied_by(circle, users));
    let what = format!("remove {users:?} from {circle}, destroy: {destroy}");
    let allow = Allow { destroy };
    queue_allowing(world, phone, &what, is_entitled, allow, |device| {
        device.remove_members_with(circle, users, allow)
    })
}

pub fn leave(world: &mut World) -> Checked {
    let Some(circle) = any_circle(world) else {
        return Ok(());
    };
    let Some((phone, may)) = actor(world, |members, device| {
        members.reads(device, circle.into())
    }) else {
        return Ok(());
    };
    let Ok(user) = world.phones[phone].device().user() else {
        return Ok(());
    };
    remove_from(world, (phone, may), circle, &[user])
}

pub fn revoke_user(world: &mut World) -> Checked {
    let users = any_users(world);
    let Some((phone, may)) = actor(world, Members::is_admin) else {
        return Ok(());
    };
    let spares_admins = !users
        .iter()
        .any(|user| world.checker.members.admins.contains(user));
    queue(
        world,
        phone,
        &format!("revoke {users:?}"),
        may && spares_admins,
        |device| device.revoke_with(&users, &[], &[], Allow::DESTROY),
    )
}

pub fn revoke_device(world: &mut World) -> Checked {
    let lost = world
        .rng
        .choice(world.checker.members.devices.keys().copied());
    lost.map_or(Ok(()), |lost| revoke(world, lost))
}

pub fn revoke(world: &mut World, lost: DeviceId) -> Checked {
    let Some(&owner) = world.checker.members.devices.get(&lost) else {
        return Ok(());
    };
    let may = |members: &Members, device| {
        members.is_admin(device) || members.devices.get(&device) == Some(&owner)
    };
    let Some((phone, may)) = actor(world, may) else {
        return Ok(());
    };
    let is_entitled = may && !world.checker.members.is_admin(lost);
    queue(
        world,
        phone,
        &format!("revoke {lost}"),
        is_entitled,
        |device| revoke_keeping_last_readers(device, lost),
    )
}

/// Where the device's descendants are the last that can read a circle, the app keeps them.
pub fn revoke_keeping_last_readers(
    device: &Device,
    lost: DeviceId,
) -> circlestore::Result<WriteId> {
    let revoke = |keep: &[DeviceId]| device.revoke_with(&[], &[lost], keep, Allow::DESTROY);
    match revoke(&[]) {
        Err(Error::DescendantsWouldDestroy(keep)) => revoke(&keep),
        queued => queued,
    }
}

/// A manager who is impatient with a bad key. Others may hold it, and have written with it.
pub fn reset(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let audiences = world.phones[phone].device().status()?.audiences;
    let Some((&audience, _)) = audiences.iter().find(|(_, it)| it.error.is_some()) else {
        return Ok(());
    };
    reset_from(world, phone, audience)
}

pub fn reset_from(world: &mut World, phone: usize, audience: Audience) -> Checked {
    let may = world
        .checker
        .members
        .governs(world.phones[phone].device().id(), audience);
    queue(world, phone, &format!("reset {audience}"), may, |device| {
        device.reset_with(audience, circlestore::Allow::DESTROY)
    })
}
