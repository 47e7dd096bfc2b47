//! A relay's lies that no device can see through at once: it drops or reorders writes, rolls its
//! log back, or forks it. Each must come to light with the next write of someone who saw the truth,
//! and must hide no audience meanwhile. It may also skip positions, which nobody can notice, and
//! which must change no verdict.
//!
//! A deceived device holds wrong rows until then, so this is a run's last act, after the checker
//! has finished.

use circlestore::{Audience, CheckpointRules, SyncStatus};
use circlestore_protocol::{
    Position,
    message::{Mark, PositionedEntry, ToDevice, ToRelay},
};
use circlestore_relay::testing::Memory;

use crate::{
    actions::writes::ready_audiences,
    catalog::ModelTable,
    mix::pick,
    violation::{Checked, ensure},
    world::{World, relays::Relays},
};

/// How the relay edits what passes between it and its victim.
#[derive(Default)]
pub struct Deceit {
    victim: Option<usize>,
    /// What the victim is sent at a position in place of the truth.
    substitutes: Vec<(Position, Option<PositionedEntry>)>,
    /// The relay's own log. It answers as if the victim had followed that, whatever the victim
    /// says.
    pretence: Vec<Mark>,
    /// The victim is told that [`SKIPPED`] more positions come before this one.
    skips_before: Option<Position>,
}

/// Far more than any loss window.
const SKIPPED: u64 = 1 << 40;

impl Deceit {
    pub fn has_begun(&self) -> bool {
        self.victim.is_some()
    }

    pub fn edit_request(&self, phone: usize, message: &mut ToRelay) {
        if let (ToRelay::Hello(hello), Some(last), true) =
            (message, self.pretence.last(), self.victim == Some(phone))
        {
            for mark in [&mut hello.roster, &mut hello.data] {
                *mark = *self
                    .pretence
                    .iter()
                    .find(|own| own.position == mark.position)
                    .unwrap_or(last);
            }
        }
    }

    pub fn edit_reply(&self, phone: usize, message: &mut ToDevice) {
        if let Some(first) = self.skips_before.filter(|_| self.victim == Some(phone)) {
            return shift_positions(message, first);
        }
        let entries = match message {
            ToDevice::Private(entries) if self.victim == Some(phone) => entries,
            ToDevice::Block(block) if self.victim == Some(phone) => &mut block.entries,
            _ => return,
        };
        let edit = |positioned: PositionedEntry| match self
            .substitutes
            .iter()
            .find(|(position, _)| *position == positioned.position)
        {
            Some((_, substitute)) => substitute.clone(),
            None => Some(positioned),
        };
        *entries = std::mem::take(entries)
            .into_iter()
            .filter_map(edit)
            .collect();
    }
}

fn shift_positions(message: &mut ToDevice, first: Position) {
    let (entries, mut positions) = match message {
        ToDevice::Private(entries) => (entries, Vec::new()),
        ToDevice::Block(block) => (
            &mut block.entries,
            vec![&mut block.after, &mut block.through.position],
        ),
        _ => return,
    };
    positions.extend(
        entries
            .iter_mut()
            .map(|positioned| &mut positioned.position),
    );
    for position in positions.into_iter().filter(|position| **position >= first) {
        position.0 += SKIPPED;
    }
}

/// The victim, and another reader of one of its audiences.
#[derive(Clone, Copy)]
struct Cast {
    victim: usize,
    witness: usize,
    audience: Audience,
}

type Plot = fn(&mut World, Cast) -> Checked;

const PLOTS: [(&str, Plot); 5] = [
    ("drop", drop_a_write),
    ("reorder", reorder),
    ("roll back", roll_back),
    ("fork", fork),
    ("skip", skip),
];

pub fn deceive(world: &mut World) -> Checked {
    stop_publishing(world)?;
    let Some(cast) = cast(world)? else {
        return Ok(());
    };
    let (
        Cast {
            victim, audience, ..
        },
        (name, plot),
    ) = (cast, pick(&mut world.rng, &PLOTS));
    world
        .diary
        .note(|| format!("the relay sets out to {name} in {audience}, for d{victim}"));
    world.diary.count(format!("relay: {name}"));
    for phone in world
        .present()
        .into_iter()
        .filter(|phone| ![victim, cast.witness].contains(phone))
    {
        world.retire(phone);
    }
    world.checker.is_watching = false;
    // Both have an open epoch's key from here on, and have anchored any migration, so the log gains nothing
    // but writes.
    if world.checker.expecting()?.has_migrated() {
        testify(world, victim, audience)?;
    }
    testify(world, cast.witness, audience)?;
    world.deceit.victim = Some(victim);
    let before = ready_audiences(world, victim)?;

    world.phones[victim].errors.clear();
    plot(world, cast)?;
    if world.deceit.skips_before.is_some() {
        return Ok(());
    }
    world.phones[victim].offline_until = 0;
    let has_noticed = |world: &World| {
        ["RelayTampered", "RelayRolledBack"]
            .iter()
            .any(|it| world.phones[victim].errors.contains(it))
    };
    for _ in 0..100 {
        if !has_noticed(world) {
            world.let_pass(100)?;
        }
    }
    ensure!(
        has_noticed(world),
        Detection,
        "d{victim} does not notice the relay {name} in {audience}"
    );
    ensure!(
        ready_audiences(world, victim)? == before,
        Secrecy,
        "the relay's {name} hides an audience on d{victim}"
    );
    Ok(())
}

/// A victim that loaded a checkpoint past the lie would not be deceived at all.
fn stop_publishing(world: &mut World) -> Checked {
    for phone in world.present() {
        world.phones[phone].rules = CheckpointRules {
            first_weight: u64::MAX,
            ..CheckpointRules::default()
        };
        world.hang_up(phone);
    }
    world.settle()
}

fn cast(world: &mut World) -> Checked<Option<Cast>> {
    let mut phones = world.present();
    phones.retain(|phone| {
        world.phones[*phone].standing() == SyncStatus::Current && !world.is_liar(*phone)
    });
    world.rng.shuffle(&mut phones);
    let [victim, witness, ..] = phones[..] else {
        return Ok(None);
    };
    // Under one id, the witness's first write would make the victim take another.
    if world.checker.are_copies(victim, witness) {
        return Ok(None);
    }
    let (mut shared, theirs) = (
        ready_audiences(world, victim)?,
        ready_audiences(world, witness)?,
    );
    let is_read_only = |phone: usize, audience| {
        world
            .checker
            .members
            .is_read_only(world.phones[phone].device().id(), audience)
    };
    shared.retain(|&audience| {
        theirs.contains(&audience)
            && !is_read_only(victim, audience)
            && !is_read_only(witness, audience)
            && !world.checker.members.is_closed(audience)
    });
    Ok(world.rng.choice(shared).map(|audience| Cast {
        victim,
        witness,
        audience,
    }))
}

fn drop_a_write(world: &mut World, cast: Cast) -> Checked {
    world.take_offline(cast.victim);
    let dropped = testify(world, cast.witness, cast.audience)?;
    world.deceit.substitutes.push((dropped.position, None));
    testify(world, cast.witness, cast.audience).map(drop)
}

/// The victim's own write and the witness's, made at once, change places. Neither had seen the
/// other.
fn reorder(
    world: &mut World,
    Cast {
        victim,
        witness,
        audience,
    }: Cast,
) -> Checked {
    let now = world.now();
    world
        .connection_of(victim)
        .into_iter()
        .for_each(|connection| connection.down.stalled_until = now + 2_000);
    write(world, victim, audience)?;
    write(world, witness, audience)?;
    world.let_pass(1_500)?;
    world.take_offline(victim);
    world.settle()?;
    let (first, second) = (positioned(world, 1), positioned(world, 0));
    world.deceit.substitutes = vec![
        (
            first.position,
            Some(PositionedEntry {
                position: first.position,
                entry: second.entry,
            }),
        ),
        (
            second.position,
            Some(PositionedEntry {
                position: second.position,
                entry: first.entry,
            }),
        ),
    ];
    testify(world, witness, audience).map(drop)
}

fn roll_back(world: &mut World, cast: Cast) -> Checked {
    let backup = world.relays.engine.backup();
    testify(world, cast.victim, cast.audience)?;
    world.retire(cast.witness);
    switch_to(world, backup);
    if world.rng.bool() {
        pretend(world);
    }
    Ok(())
}

/// Each of the two writes on a branch of its own. The relay then puts the victim on the witness's.
fn fork(
    world: &mut World,
    Cast {
        victim,
        witness,
        audience,
    }: Cast,
) -> Checked {
    let other_branch = world.relays.engine.backup();
    world.take_offline(witness);
    testify(world, victim, audience)?;
    world.take_offline(victim);
    switch_to(world, other_branch);
    world.phones[witness].offline_until = 0;
    // The victim may have logged more than its one write, and is sent only what lies beyond its position.
    let victims_head = world.phones[victim].device().status()?.position;
    testify(world, witness, audience)?;
    while testify(world, witness, audience)?.position <= victims_head {}
    pretend(world);
    Ok(())
}

/// The witness's claim of a key loses to the victim's. The relay skips positions between that claim
/// and the witness's edit of the row, which must not land on the victim's.
fn skip(
    world: &mut World,
    Cast {
        victim,
        witness,
        audience,
    }: Cast,
) -> Checked {
    let table = table_for(world, victim, audience)?;
    let (column, value) = if table.in_circles {
        ("audience, ", format!("'{audience}', "))
    } else {
        ("", String::new())
    };
    // A migration may have added a CHECK on the text's last characters. These texts have none.
    let claim = format!(
        "INSERT INTO {} ({column}id, text) VALUES ({value}987654321, '')",
        table.name
    );
    world.take_offline(witness);
    run(world, witness, &claim)?;
    run(
        world,
        witness,
        &format!(
            "UPDATE {} SET text = char(0) WHERE id = 987654321",
            table.name
        ),
    )?;
    run(world, victim, &claim)?;
    world.settle()?;
    world.take_offline(victim);
    world.phones[witness].offline_until = 0;
    world.settle()?;

    let first = positioned(world, 0).position;
    world.deceit.skips_before = Some(first);
    world.phones[victim].offline_until = 0;
    world.let_pass(5_000)?;
    // The lie leaves the rosters' positions alone. So if one changes meanwhile, as when a code
    // expires, the write seems to come after that change, and the victim can see through it. So it can
    // if deleted rows expire, since the entry that forgets them says where its author saw the write.
    let log = world.relays.engine.full_records(world.store);
    let mut since = log.iter().filter(|it| it.record.position() > first);
    let forgets = |it: &circlestore_protocol::Write| {
        matches!(it.kind, circlestore_protocol::WriteKind::Forget(_))
    };
    let has_seen_through = since.any(|it| it.record.entry.write().is_none_or(forgets))
        && world.phones[victim].errors.contains("RelayTampered");
    let device = world.phones[victim].device();
    ensure!(
        device.status()?.position.0 > SKIPPED || has_seen_through,
        Liveness,
        "d{victim} does not get past the skipped positions"
    );
    let rows = device
        .query(
            &format!("SELECT text FROM {} WHERE id = 987654321", table.name),
            &[],
        )?
        .rows;
    ensure!(
        rows == [["".into()]],
        Agreement,
        "after skipped positions, d{victim}'s row is {rows:?}"
    );
    Ok(())
}

fn pretend(world: &mut World) {
    world.deceit.pretence = world
        .relays
        .engine
        .full_records(world.store)
        .iter()
        .map(|it| it.record.tip().mark())
        .collect();
}

fn switch_to(world: &mut World, engine: Memory) {
    (0..world.mix.relays).for_each(|relay| world.sever(relay));
    let now = world.now();
    world.relays = Relays::new(
        engine,
        world.mix.relays,
        &world.mix.limits,
        &mut world.rng,
        now,
    );
}

/// Makes a write, waits until it is decided, and returns it from the log.
fn testify(world: &mut World, phone: usize, audience: Audience) -> Checked<PositionedEntry> {
    write(world, phone, audience)?;
    world.settle()?;
    Ok(positioned(world, 0))
}

fn write(world: &mut World, phone: usize, audience: Audience) -> Checked {
    let table = table_for(world, phone, audience)?;
    let (column, value) = if table.in_circles {
        ("audience, ", format!("'{audience}', "))
    } else {
        ("", String::new())
    };
    run(
        world,
        phone,
        &format!(
            "INSERT INTO {} ({column}text) VALUES ({value}'')",
            table.name
        ),
    )
}

fn run(world: &mut World, phone: usize, sql: &str) -> Checked {
    world.phones[phone].device().execute(sql, &[])?;
    world.go_on(phone, Ok(()))
}

fn table_for(world: &mut World, phone: usize, audience: Audience) -> Checked<ModelTable> {
    let position = world.phones[phone].device().status()?.position;
    let catalog = world.checker.expecting()?.at(position.0).catalog.clone();
    let table = catalog.tables.iter().find(|table| table.holds(audience));
    Ok(table.expect("each schema has both kinds of table").clone())
}

/// The write so many writes before the log's last. Devices add other entries of their own accord.
fn positioned(world: &World, back: usize) -> PositionedEntry {
    let log = world.relays.engine.full_records(world.store);
    let records = log.iter().rev().map(|it| &it.record);
    let mut writes = records.filter(|it| it.entry.write().is_some_and(|it| it.has_changes()));
    let record = writes.nth(back).expect("the plot has made it");
    PositionedEntry {
        position: record.position(),
        entry: record.entry.clone(),
    }
}
