//! People resolve conflicts and move rows, often two of them the same at once.

use circlestore::{Audience, Device, Value, WriteId};

use super::{
    local_rules::LocalRules,
    writes::{RULES, catalog_of, may_be_refused, ready_audiences},
};
use crate::{
    catalog::{ModelRow, select},
    check::Made,
    violation::{Checked, ensure},
    world::World,
};

/// Why a restore or a move may be refused, beyond the rules of any write.
const OBSTACLES: [&str; 3] = ["CannotRestore", "CannotMove", "ReferenceOutsideAudience"];

pub fn resolve(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let conflicts = conflicts_of(world, phone)?;
    let set_aside: Vec<_> = conflicts
        .iter()
        .filter(|[.., error]| error == "ParentDeleted")
        .cloned()
        .collect();
    let among = if set_aside.is_empty() || world.rng.bool() {
        conflicts
    } else {
        set_aside
    };
    let Some([write, ..]) = world.rng.choice(among) else {
        return Ok(());
    };
    resolve_on(world, phone, &write)?;
    world
        .any_usable_phone()
        .map_or(Ok(()), |rival| resolve_on(world, rival, &write))
}

fn conflicts_of(world: &World, phone: usize) -> Checked<Vec<[String; 4]>> {
    let sql = "SELECT write, position, audience, error FROM circlestore_conflicts";
    catalog_of(world, phone)?.map_or(Ok(Vec::new()), |_| {
        select(world.phones[phone].device(), sql, &[])
    })
}

fn resolve_on(world: &mut World, phone: usize, write: &str) -> Checked {
    let conflicts: Vec<_> = conflicts_of(world, phone)?
        .into_iter()
        .filter(|[it, ..]| it == write)
        .collect();
    let places: Vec<(u64, Audience)> = conflicts
        .iter()
        .filter_map(|[_, at, audience, _]| at.parse().ok().zip(audience.parse().ok()))
        .collect();
    let only = world.rng.choice(&places).map(|(_, audience)| *audience);
    let only = only.filter(|_| world.rng.u8(..4) == 0);
    let chosen = places
        .iter()
        .filter(|(_, audience)| only.is_none_or(|only| only == *audience));
    let (Some(position), Ok(id)) = (chosen.clone().map(|(at, _)| *at).min(), write.parse()) else {
        return Ok(());
    };
    // Copies of a device may have logged the write several times. A resolution is about the first,
    // and takes the others away in the same audiences.
    let audiences: Vec<_> = chosen
        .filter(|(at, _)| *at == position)
        .map(|(_, it)| *it)
        .collect();
    world
        .checker
        .resolving
        .extend(places.iter().map(|(at, _)| (phone, *at)));
    world
        .checker
        .app_restores(world.phones[phone].device(), position)?;
    let (what, make): (_, fn(&Device, _, _) -> _) = match world.rng.u8(..4) {
        0 => ("dismissal", Device::dismiss_conflicts),
        _ => ("restore", Device::restore_conflicts),
    };
    let is_half = what == "restore" && world.checker.is_half_of(position, &audiences);
    if is_half {
        world.diary.count("restore of half a write");
    }
    let sql = "SELECT audience, coalesce(table_name, ''), coalesce(change, ''), content,
                      coalesce(parents, '[]')
               FROM circlestore_conflicts WHERE write = ?";
    let kept = select(world.phones[phone].device(), sql, &[write.into()])?;
    let is_forbidden = LocalRules::of(world, phone)?.is_some_and(|rules| {
        let is_chosen = |it: &&[String; 5]| only.is_none_or(|only| only.to_string() == it[0]);
        let chosen: Vec<_> = kept.iter().filter(is_chosen).collect();
        (chosen.iter()).any(|it| rules.forbid_resolving(it, what == "restore"))
            || what == "restore" && rules.forbid_deleting_the_restored(&chosen)
    });
    if commit(
        world,
        phone,
        (what, write),
        &audiences,
        is_forbidden,
        |device| make(device, id, only),
    )? {
        ensure!(
            !is_half,
            Order,
            "d{phone} restores {write} in {audiences:?} alone"
        );
        let is_left = |[it, _, audience, _]: &[String; 4]| {
            it == write && audiences.iter().any(|it| it.to_string() == *audience)
        };
        ensure!(
            !conflicts_of(world, phone)?.iter().any(is_left),
            Outcome,
            "d{phone} still shows the conflicts of {write}"
        );
    }
    world.go_on(phone, Ok(()))
}

pub fn move_row(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let can_move = |row: &ModelRow| {
        catalog
            .tables
            .iter()
            .any(|table| table.name == row.table && table.in_circles)
    };
    let rows: Vec<_> = catalog
        .rows_of(world.phones[phone].device())?
        .into_iter()
        .filter(can_move)
        .collect();
    let Some(row) = world.rng.choice(rows) else {
        return Ok(());
    };
    move_on(world, phone, &row)?;
    world
        .any_usable_phone()
        .map_or(Ok(()), |rival| move_on(world, rival, &row))
}

fn move_on(world: &mut World, phone: usize, row: &ModelRow) -> Checked {
    let (Some(catalog), ready) = (catalog_of(world, phone)?, ready_audiences(world, phone)?) else {
        return Ok(());
    };
    let holds = |to: &Audience| {
        catalog
            .tables
            .iter()
            .any(|table| table.name == row.table && table.holds(*to))
    };
    let places: Vec<_> = ready
        .into_iter()
        .filter(|to| *to != row.audience && holds(to))
        .collect();
    let Some(to) = world.rng.choice(places) else {
        return Ok(());
    };
    let before = catalog.rows_of(world.phones[phone].device())?;
    let key = [Value::from(row.id.trim_matches('\''))];
    let what = format!("{row:?} to {to}");
    let rules = LocalRules::of(world, phone)?;
    if commit(
        world,
        phone,
        ("move", &what),
        &[row.audience, to],
        rules.is_some_and(|it| it.forbid_taking(row.key(), Some(to))),
        |device| device.move_row(&row.table, &key, row.audience, to),
    )? {
        let after = catalog.rows_of(world.phones[phone].device())?;
        let has = |rows: &std::collections::BTreeSet<ModelRow>, audience, like: &ModelRow| {
            rows.iter()
                .any(|it| it.key() == (audience, &like.table, &like.id))
        };
        let mut left = before
            .iter()
            .filter(|it| it.audience == row.audience && !has(&after, it.audience, it));
        let has_moved = !has(&after, row.audience, row) && left.all(|it| has(&after, to, it));
        ensure!(
            has_moved,
            Order,
            "d{phone} moves {what}, and goes from {before:?} to {after:?}"
        );
    }
    world.go_on(phone, Ok(()))
}

/// Returns whether the write was made.
fn commit(
    world: &mut World,
    phone: usize,
    (kind, what): (&str, &str),
    audiences: &[Audience],
    is_forbidden: bool,
    make: impl FnOnce(&Device) -> circlestore::Result<WriteId>,
) -> Checked<bool> {
    const PENDING: &str = "SELECT id FROM circlestore_outbox WHERE state = 'pending' ORDER BY seq";
    let queued = select::<1>(world.phones[phone].device(), PENDING, &[])?;
    match world.use_app(phone, make)? {
        Some(Ok(id)) => {
            // A restore may queue writes ahead of its own, which bring back its parents in the store.
            for item in select(world.phones[phone].device(), PENDING, &[])? {
                let ahead = item[0].parse().unwrap_or_default();
                if kind == "restore" && ahead != id && !queued.contains(&item) {
                    let made = Made::Repair {
                        audiences: vec![Audience::Store],
                    };
                    (world.checker).app_made(phone, world.phones[phone].device(), ahead, made)?;
                }
            }
            world
                .diary
                .note(|| format!("d{phone} commits {id}: {kind} of {what}"));
            world.diary.count(kind);
            let made = Made::Repair {
                audiences: audiences.to_vec(),
            };
            world
                .checker
                .app_made(phone, world.phones[phone].device(), id, made)
                .map(|()| true)
        }
        Some(Err(error)) => {
            let name = error.name();
            world.diary.note(|| format!("d{phone} is refused: {error}"));
            world.diary.count(format!("{kind} refused: {name}"));
            let is_named = RULES.contains(&name)
                || OBSTACLES.contains(&name)
                || is_forbidden && name == "NotPermitted"
                || may_be_refused(world, phone, audiences, name)?;
            ensure!(
                is_named,
                Outcome,
                "d{phone} refuses the {kind} of {what} with {name}: {error}"
            );
            Ok(false)
        }
        None => Ok(false),
    }
}
