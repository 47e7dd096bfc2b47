//! A dishonest member: a real device whose entries are rewritten, and signed again with its own
//! key, as they leave it.

use circlestore_protocol::{
    Audience, AudienceKey, Body, Change, DeviceId, Entry, KeyChange, Migration, MigrationTerms,
    Part, PartSlot, Submission, Write, WriteId, codec::encode, message::ToRelay,
};
use circlestore_rows::{OpenedPart, RowChange, Value, schema::TableId};
use fastrand::Rng;

use super::trespasses::trespass;
use crate::{
    catalog::ModelCatalog,
    check::{
        Checker,
        log::{CHANGES, MIGRATION, mark_length},
    },
    mix::pick,
    violation::Checked,
    world::World,
};

pub struct Liar {
    pub phone: usize,
    pub is_lying: bool,
    /// Whether it also tries ways round the write rules.
    pub trespasses: bool,
    /// Out of four: how often it spoils a write, and how often a wrap or a back chain.
    writes: u8,
    keys: u8,
    /// Another user's device, which is given good wraps and spoils its own likewise. It can vouch
    /// for the liar's checkpoints, as no honest member without her keys can.
    pub accomplice: Option<usize>,
}

/// No admin lies: an admin can wreck a store by honest means.
pub fn turn_a_member(world: &mut World) -> Checked {
    let fits = |world: &World, it: usize| {
        // A restored backup may yet change its id, and the liar keeps one set of keys.
        if world.checker.was_restored(it) {
            return false;
        }
        let (members, id) = (&world.checker.members, world.phones[it].device().id());
        let may_become_admin = members
            .devices
            .get(&id)
            .is_some_and(|user| world.appointees.contains(user));
        world.liar.is_none()
            && members.reads(id, Audience::Store)
            && !members.is_admin(id)
            && !may_become_admin
            && !world.may_require_consent
    };
    let Some(phone) = world.any_phone(fits) else {
        return Ok(());
    };
    let (writes, keys) = pick(&mut world.rng, &[(3, 0), (1, 2), (1, 4), (0, 4)]);
    make_liar(world, phone, writes, keys);
    Ok(())
}

pub fn make_liar(world: &mut World, phone: usize, writes: u8, keys: u8) {
    world.diary.note(|| format!("d{phone} turns dishonest"));
    world.checker.turned_dishonest(phone);
    world.liar = Some(Liar {
        phone,
        is_lying: true,
        trespasses: false,
        writes,
        keys,
        accomplice: None,
    });
}

impl World {
    pub fn is_liar(&self, phone: usize) -> bool {
        self.liar
            .as_ref()
            .is_some_and(|liar| liar.phone == phone || liar.accomplice == Some(phone))
    }

    pub fn let_liar_edit(&mut self, phone: usize, message: &mut ToRelay) {
        let Some(liar) = self
            .liar
            .as_ref()
            .filter(|liar| self.is_liar(phone) && liar.is_lying)
        else {
            return;
        };
        let ToRelay::Submit {
            submission: Submission { entry, wraps },
            ..
        } = message
        else {
            return;
        };
        let identity = self.phones[phone].identity();
        let accomplice = liar.accomplice.map(|it| self.phones[it].device().id());
        let (rng, mut lies) = (&mut self.rng, Vec::new());
        let name = (entry.author, entry.stamp.id);
        match &mut entry.body {
            Body::Write(write) if liar.trespasses && write.has_changes() && rng.u8(..4) > 0 => {
                lies.extend(add_trespass(rng, write, name, &self.checker));
            }
            Body::Write(write) if rng.u8(..4) < liar.writes => {
                let Ok(expected) = self.checker.expecting() else {
                    return;
                };
                let key = |part: &Part| self.checker.keys.get(&(part.audience, part.epoch));
                let migration = || {
                    Migration::sign(
                        self.store,
                        &identity,
                        "CREATE TABLE mine (id TEXT PRIMARY KEY)",
                        MigrationTerms::Unchained,
                    )
                };
                lies.extend(spoil_write(
                    rng,
                    write,
                    name,
                    key,
                    migration,
                    &expected.at(0).catalog,
                ));
            }
            Body::Roster(roster) => {
                if let Change::Key(KeyChange::Open(opening)) = &mut roster.change
                    && let Some((_, back)) =
                        opening.back.first_mut().filter(|_| rng.u8(..8) < liar.keys)
                {
                    back.nonce[0] ^= 1;
                    self.checker.spoiled_keys.insert(roster.audience);
                    lies.push("bad back chain");
                }
                for wrap in wraps.iter_mut().filter(|wrap| {
                    wrap.recipient != entry.author
                        && Some(wrap.recipient) != accomplice
                        && rng.u8(..4) < liar.keys
                }) {
                    wrap.bytes = wrap.bytes.iter().rev().copied().collect();
                    self.checker.spoiled_keys.insert(wrap.audience);
                    lies.push("bad wrap");
                }
            }
            Body::Write(_) => {}
        }
        *entry = Entry::sign(self.store, &identity, entry.stamp, entry.body.clone());
        if entry
            .write()
            .is_some_and(|write| write.manifest().is_some())
            && !lies.is_empty()
        {
            self.checker
                .told_a_lie(entry.stamp.id, lies != ["false head"]);
        }
        for lie in lies {
            self.diary.note(|| format!("d{phone} lies: {lie}"));
            self.diary.count(format!("member: {lie}"));
        }
    }
}

fn changes_in(body: &[u8]) -> Option<OpenedPart> {
    OpenedPart::decode(body.get(mark_length(body) + 1..)?).ok()
}

fn add_trespass(
    rng: &mut Rng,
    write: &mut Write,
    name: (DeviceId, WriteId),
    checker: &Checker,
) -> Option<&'static str> {
    let PartSlot::Shown(part) = rng.choice(&mut write.slots)? else {
        return None;
    };
    let key = checker.keys.get(&(part.audience, part.epoch))?;
    let mut opened = changes_in(&write.format.unpad(key.open_part(name, &part.sealed)?)?)?;
    let user = checker.members.devices.get(&name.0)?.to_string();
    let lie = trespass(rng, checker, &user, part.audience, &mut opened)?;
    part.sealed = key.seal_part(
        name,
        &write
            .format
            .pad(&[&[CHANGES], &opened.encode()[..]].concat()),
    );
    part.summary = None;
    Some(lie)
}

fn spoil_write<'a>(
    rng: &mut Rng,
    write: &mut Write,
    name: (DeviceId, WriteId),
    key: impl Fn(&Part) -> Option<&'a AudienceKey>,
    migration: impl Fn() -> Migration,
    catalog: &ModelCatalog,
) -> Option<&'static str> {
    let PartSlot::Shown(part) = rng.choice(&mut write.slots)? else {
        return None;
    };
    let key = key(part)?;
    let (body, lie) = match rng.u8(..11) {
        9 | 10 if part.summary.as_ref().is_some_and(|it| !it.tags.is_empty()) => {
            part.summary.as_mut()?.tags.clear();
            return Some("false summary");
        }
        0 => {
            return Some("garbage ciphertext")
                .inspect(|_| part.sealed = part.sealed.iter().rev().copied().collect());
        }
        1 => return Some("false head").inspect(|_| part.seen.hash[0] ^= 1),
        2 if part.guard.is_some() => return Some("no guard").inspect(|_| part.guard = None),
        3 => (vec![CHANGES, 0xff, rng.u8(..)], "garbage part"),
        4 => (
            encode(&(MIGRATION, migration())),
            "migration without the right",
        ),
        _ => {
            let mut changes = changes_in(&write.format.unpad(key.open_part(name, &part.sealed)?)?)?;
            let lie = spoil_changes(rng, &mut changes.changes, part.audience, catalog)?;
            ([&[CHANGES], &changes.encode()[..]].concat(), lie)
        }
    };
    // Garbage lacks its padding too.
    let body = if lie == "garbage part" {
        body
    } else {
        write.format.pad(&body)
    };
    part.sealed = key.seal_part(name, &body);
    part.summary = None;
    Some(lie)
}

fn spoil_changes(
    rng: &mut Rng,
    changes: &mut Vec<RowChange>,
    audience: Audience,
    catalog: &ModelCatalog,
) -> Option<&'static str> {
    let (key, first) = (vec![Value::from("k1")], changes.first()?.clone());
    let foreign = TableId(
        catalog
            .tables
            .iter()
            .position(|table| !table.holds(audience))? as u16,
    );
    let (change, lie) = match (rng.u8(..5), first) {
        (0, first) => (first, "impossible change"),
        (1, _) => (
            RowChange::Delete {
                table: TableId(200),
                key,
            },
            "impossible change",
        ),
        (2, RowChange::Update { table, key, .. }) => {
            changes.clear();
            (
                RowChange::Update {
                    table,
                    key,
                    values: vec![(0, "k9".into())],
                },
                "impossible change",
            )
        }
        (2, first) => (
            RowChange::Insert {
                table: first.table(),
                values: vec![Value::Null; 20],
            },
            "impossible change",
        ),
        _ => (
            RowChange::Delete {
                table: foreign,
                key,
            },
            "stray",
        ),
    };
    changes.push(change);
    Some(lie)
}
