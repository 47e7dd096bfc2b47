//! A relay's lies that a device can see through at once. It must, and be none the worse: every
//! other check goes on.

use circlestore::SyncStatus;
use circlestore_protocol::{
    Audience, Body, Change, CircleChange, Denial, DeviceId, Entry, Head, Identity, Part, PartSlot,
    Position, Rejection, RosterChange, Stamp, StoreChange, Write, WriteId, WriteKind,
    message::{Block, CircleHistory, CloseReason, Mark, PositionedEntry, Refusal, ToDevice},
};

use super::false_snapshots;
use crate::{
    catalog::select,
    check::log::CHANGES,
    mix::pick,
    violation::{Checked, ensure},
    world::World,
};

/// Makes an entry that must not stand at the head of the log, for a reader of this audience.
type Forger = fn(&mut World, DeviceId, Audience) -> Option<Entry>;

const FORGERS: [(&str, Forger); 10] = [
    ("replayed entry", replayed),
    ("altered write", altered),
    ("outsider's write", by_an_outsider),
    ("read-only member's write", by_a_read_only_member),
    ("write in a closed epoch", in_a_closed_epoch),
    ("write past its guard", past_its_guard),
    ("removal without the right", removal_without_the_right),
    ("stranger's revocation", revocation_by_a_stranger),
    ("false snapshot", |world, _, it| {
        false_snapshots::with_a_false_roster(world, it)
    }),
    ("snapshot without the right", |world, _, it| {
        false_snapshots::without_the_right(world, it)
    }),
];

pub fn forge(world: &mut World) -> Checked {
    let Some(phone) = world
        .any_usable_phone()
        .filter(|phone| !world.is_liar(*phone))
    else {
        return Ok(());
    };
    let (status, victim) = (
        world.phones[phone].device().status()?,
        world.phones[phone].device().id(),
    );
    let is_level = status.position.0 == world.checker.head()
        && world.phones[phone].standing() == SyncStatus::Current;
    let audience = world
        .rng
        .choice(status.audiences.into_keys())
        .unwrap_or(Audience::Store);
    if world.connection_of(phone).is_none() || !world.phones[phone].app.syncer.is_level() {
        return Ok(());
    }
    let (name, forger) = pick(&mut world.rng, &FORGERS);
    let forgery = is_level.then(|| forger(world, victim, audience)).flatten();
    let forgery = forgery.map(|entry| (name, delivery(status.position, entry)));
    let forgery = forgery.or_else(|| {
        let has_roster =
            is_level && world.checker.members.reads(victim, audience) && world.rng.bool();
        let copy = has_roster.then(|| false_snapshots::by_an_outsider(world, audience))??;
        Some(("outsider's snapshot", vec![copy]))
    });
    let is_hearsay = forgery.is_none();
    let (name, messages) = match forgery {
        Some(forgery) => forgery,
        None => ("hearsay", hearsay(world, phone, audience, status.position)?),
    };
    world
        .diary
        .note(|| format!("a relay tries a lie on d{phone}: {name}"));
    world.diary.count(format!("relay: {name}"));
    world.phones[phone].disk.set_fuse(None);
    let outcome = world
        .hand_over(phone, messages)
        .map_or_else(|error| error.name(), |()| "no error");
    world.hang_up(phone);
    world.go_on(phone, Ok(()))?;
    let is_caught = is_hearsay || outcome == "RelayTampered";
    ensure!(
        is_caught,
        Detection,
        "d{phone} answers a relay's {name} in {audience} with {outcome}"
    );
    world.look_at(phone)
}

/// The messages that bring an entry as the next after `head`.
pub fn delivery(head: Position, entry: Entry) -> Vec<ToDevice> {
    let (is_write, entries) = (
        entry.write().is_some(),
        vec![PositionedEntry {
            position: head.next(),
            entry,
        }],
    );
    let through = Mark {
        position: head.next(),
        link: [0; 8],
    };
    let block = ToDevice::Block(Block {
        after: head,
        through,
        entries: Vec::new(),
    });
    vec![
        if is_write {
            ToDevice::Private(entries)
        } else {
            ToDevice::Rosters {
                stamps: Default::default(),
                entries,
                wraps: Vec::new(),
            }
        },
        block,
    ]
}

/// Unsigned claims that the device has lost access, or that a circle is empty.
fn hearsay(
    world: &mut World,
    phone: usize,
    audience: Audience,
    at: Position,
) -> Checked<Vec<ToDevice>> {
    let pending = select(
        world.phones[phone].device(),
        "SELECT id FROM circlestore_outbox WHERE state = 'pending'",
        &[],
    )?;
    let id = pending
        .first()
        .and_then(|[id]| id.parse().ok())
        .unwrap_or_default();
    let refusal = Refusal::Denied(Denial::Rejected(Rejection::AccessLost));
    let close_reason = pick(
        &mut world.rng,
        &[
            CloseReason::Revoked,
            CloseReason::UnknownDevice,
            CloseReason::UnknownStore,
        ],
    );
    let mut messages = vec![ToDevice::Refused {
        attempt: 0,
        id,
        refusal,
        at,
    }];
    if world.phones[phone].standing() == SyncStatus::Current {
        let empty = |circle| CircleHistory {
            circle,
            after: Position::START,
            through: at,
            entries: Vec::new(),
            is_continued: false,
        };
        messages.extend(audience.circle().map(empty).map(ToDevice::History));
    }
    messages.push(ToDevice::Bye(close_reason));
    Ok(messages)
}

fn replayed(world: &mut World, _: DeviceId, audience: Audience) -> Option<Entry> {
    let concerns = |entry: &&Entry| {
        entry.write().is_some_and(|it| it.part(audience).is_some())
            || entry.roster().is_some_and(|it| it.audience == audience)
    };
    let entries: Vec<_> = world
        .checker
        .entries()
        .map(|(_, entry)| entry)
        .filter(concerns)
        .collect();
    Some(
        world
            .rng
            .choice(entries)?
            .showing(|it| it == audience || it == Audience::Store),
    )
}

fn altered(world: &mut World, _: DeviceId, audience: Audience) -> Option<Entry> {
    let mut entry = write_by(
        world,
        |world, id| world.checker.members.reads(id, audience),
        audience,
        |_| Some(()),
    )?;
    if let Body::Write(write) = &mut entry.body {
        write.kind = WriteKind::Withdrawn;
    }
    Some(entry)
}

fn by_an_outsider(world: &mut World, _: DeviceId, audience: Audience) -> Option<Entry> {
    write_by(
        world,
        |world, id| !world.checker.members.reads(id, audience),
        audience,
        |_| Some(()),
    )
}

fn by_a_read_only_member(world: &mut World, _: DeviceId, audience: Audience) -> Option<Entry> {
    write_by(
        world,
        |world, id| world.checker.members.is_read_only(id, audience),
        audience,
        |_| Some(()),
    )
}

fn in_a_closed_epoch(world: &mut World, _: DeviceId, audience: Audience) -> Option<Entry> {
    let older = |part: &mut Part| {
        part.epoch
            .0
            .checked_sub(1)
            .map(|older| part.epoch.0 = older)
    };
    write_by(
        world,
        |world, id| world.checker.members.reads(id, audience),
        audience,
        older,
    )
}

fn past_its_guard(world: &mut World, _: DeviceId, audience: Audience) -> Option<Entry> {
    let (last, _) = world
        .checker
        .entries()
        .filter(|(_, it)| it.write().is_some_and(|it| it.part(audience).is_some()))
        .last()?;
    let guard = |part: &mut Part| {
        part.guard
            .replace(circlestore_protocol::Guard::against_any_write(Position(
                last - 1,
            )))
            .is_none()
            .then_some(())
    };
    write_by(
        world,
        |world, id| world.checker.members.reads(id, audience),
        audience,
        guard,
    )
}

fn removal_without_the_right(
    world: &mut World,
    victim: DeviceId,
    audience: Audience,
) -> Option<Entry> {
    let (circle, users) = (
        audience.circle()?,
        vec![*world.checker.members.devices.get(&victim)?],
    );
    let accomplice = accomplice(world, |world, id| {
        !world.checker.members.may_remove(id, circle, &users)
    })?;
    let change = Change::Circle(CircleChange::Remove {
        users,
        decided_at: Position(world.checker.head()),
        destroy: true,
    });
    Some(sign(
        world,
        &accomplice,
        Body::Roster(
            RosterChange {
                audience,
                seen: Head::default(),
                store_seen: Default::default(),
                first_keys: Vec::new(),
                change,
                returned: None,
            }
            .into(),
        ),
    ))
}

fn revocation_by_a_stranger(world: &mut World, victim: DeviceId, _: Audience) -> Option<Entry> {
    let change = Change::Store(StoreChange::Revoke {
        users: Vec::new(),
        devices: vec![victim],
    });
    let body = Body::Roster(
        RosterChange {
            audience: Audience::Store,
            seen: Head::default(),
            store_seen: Default::default(),
            first_keys: Vec::new(),
            change,
            returned: None,
        }
        .into(),
    );
    let admin = accomplice(world, |world, id| world.checker.members.is_admin(id))?;
    Some(Entry {
        author: admin.id(),
        ..sign(world, &Identity::from_seed([7; 32]), body)
    })
}

/// An empty write that would be sound but for its author, or for `spoil`.
fn write_by(
    world: &mut World,
    fits: impl Fn(&World, DeviceId) -> bool,
    audience: Audience,
    spoil: impl FnOnce(&mut Part) -> Option<()>,
) -> Option<Entry> {
    let author = accomplice(world, fits)?;
    let (&(_, epoch), key) = world
        .checker
        .keys
        .iter()
        .rfind(|((of, _), _)| *of == audience)?;
    let body = [
        &[CHANGES],
        &circlestore_rows::OpenedPart::default().encode()[..],
    ]
    .concat();
    let sealed = key.seal_part((author.id(), WriteId::default()), &body);
    let mut part = Part {
        audience,
        epoch,
        guard: None,
        summary: None,
        other_copies: None,
        seen: Head::default(),
        sealed,
    };
    spoil(&mut part)?;
    let own = world
        .checker
        .entries()
        .filter(|(_, entry)| entry.author == author.id());
    let write_sequence = own
        .filter_map(|(_, entry)| entry.write())
        .map(|write| write.write_sequence)
        .max()
        .unwrap_or(0)
        + 1;
    let write = Write {
        kind: WriteKind::Changes,
        write_sequence,
        format: Default::default(),
        in_store: audience == Audience::Store,
        slots: vec![PartSlot::Shown(part)],
    };
    Some(sign(world, &author, Body::Write(write)))
}

pub(super) fn accomplice(
    world: &mut World,
    fits: impl Fn(&World, DeviceId) -> bool,
) -> Option<Identity> {
    let phone = world.any_phone(|world, phone| fits(world, world.phones[phone].device().id()))?;
    Some(world.phones[phone].identity())
}

pub(super) fn sign(world: &World, author: &Identity, body: Body) -> Entry {
    let last = world
        .checker
        .entries()
        .filter(|(_, entry)| entry.author == author.id())
        .last();
    let stamp = last
        .map_or(Stamp::default(), |(_, entry)| entry.stamp)
        .followed_by(WriteId::default());
    Entry::sign(world.store, author, stamp, body)
}
