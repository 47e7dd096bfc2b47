//! Apps write.

use std::{collections::BTreeSet, rc::Rc};

use circlestore::{Audience, AudienceState, Committed, WriteId};
use serde::Deserialize;

use super::{local_rules::LocalRules, screens, seen::Seen, statements::StatementWriter};
use crate::{
    catalog::{ModelCatalog, ModelRow, key_in, select, texts},
    check::Made,
    kept_content::Manner,
    marker,
    mix::pick,
    violation::{Checked, ensure},
    world::World,
};

/// The rules that a write may break on its own device.
pub const RULES: [&str; 5] = [
    "DuplicateKey",
    "UniqueTaken",
    "ParentMissing",
    "RowStillReferenced",
    "CheckFailed",
];

/// One of the changes in an outbox item's `content`.
#[derive(Deserialize)]
struct Described {
    audience: String,
    table: String,
    change: String,
    content: serde_json::Value,
}

impl Described {
    fn is(&self, change: &str, row: &ModelRow) -> bool {
        let id = key_in(&self.content).to_string().replace('"', "'");
        (&*self.change, &self.table, &id) == (change, &row.table, &row.id)
            && self.audience == row.audience.to_string()
    }
}

pub fn write(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    write_anywhere(world, phone, 1)
}

pub fn spanning_write(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let audiences = world.rng.usize(2..=3);
    write_anywhere(world, phone, audiences)
}

/// Writes that follow faster than any verdict, and so build on each other.
pub fn run_of_writes(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    (0..world.rng.u8(2..6)).try_for_each(|_| {
        let audiences = pick(&mut world.rng, &[1, 1, 2]);
        write_anywhere(world, phone, audiences)
    })
}

/// One device's spanning writes, in a circle that the others keep busy.
pub fn crowd_a_guard(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(&circle) = ready_audiences(world, phone)?.get(1) else {
        return Ok(());
    };
    (0..2).try_for_each(|_| write_to(world, phone, &[Audience::Store, circle]))?;
    for _ in 0..16 {
        let is_rival = |world: &World, it: usize| {
            it != phone && ready_audiences(world, it).is_ok_and(|it| it.contains(&circle))
        };
        let Some(rival) = world.any_phone(is_rival) else {
            break;
        };
        write_to(world, rival, &[circle])?;
        world.let_pass(world.phones[phone].latency / 2 + 1)?;
    }
    Ok(())
}

pub fn ready_audiences(world: &World, phone: usize) -> Checked<Vec<Audience>> {
    let audiences = world.phones[phone].device().status()?.audiences.into_iter();
    Ok(audiences
        .filter(|(_, it)| it.state == AudienceState::Ready)
        .map(|(audience, _)| audience)
        .collect())
}

fn write_anywhere(world: &mut World, phone: usize, count: usize) -> Checked {
    let ready = ready_audiences(world, phone)?;
    let audiences = world.rng.choose_multiple(ready, count);
    write_to(world, phone, &audiences)
}

/// The tables that a device has, unless it may be on either side of a reset.
pub fn catalog_of(world: &World, phone: usize) -> Checked<Option<Rc<ModelCatalog>>> {
    let status = world.phones[phone].device().status()?;
    let is_known = !status.revoked && status.position.0 >= world.checker.last_reset.max(1);
    Ok(if is_known {
        Some(
            world
                .checker
                .expecting()?
                .at(status.position.0)
                .catalog
                .clone(),
        )
    } else {
        None
    })
}

/// Makes no write if an audience has left the view since it was chosen: a device syncs between two
/// writes.
pub fn write_to(world: &mut World, phone: usize, audiences: &[Audience]) -> Checked {
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let ready = ready_audiences(world, phone)?;
    if !audiences.iter().all(|audience| ready.contains(audience)) {
        return Ok(());
    }
    world.writes += 1;
    let (rows, mut rng) = (
        catalog.rows_of(world.phones[phone].device())?,
        world.rng.fork(),
    );
    let statements: Vec<_> = audiences
        .iter()
        .flat_map(|audience| vec![*audience; pick(&mut rng, &[1, 1, 2, 3])])
        .collect();
    let (marker, diary) = (marker::of(world.writes), world.diary.clone());
    let mut writer = StatementWriter {
        rng: &mut rng,
        catalog: &catalog,
        rows,
        marker,
        keys: world.mix.keys,
    };
    let counter = screens::counter(world, phone);
    let is_strict = world.rng.u8(..8) == 0;
    let before = writer.rows.clone();
    let mut seen = Seen::new(before.clone());
    let mut deleted = Vec::new();
    let rules = LocalRules::of(world, phone)?;
    let result = world.use_app(phone, |device| {
        device.transaction(|transaction| {
            if is_strict {
                transaction.strict()?;
            }
            if counter.is_some() {
                transaction.execute(screens::COUNT, &[])?;
            }
            let mut touched = Vec::new();
            for audience in statements {
                let sql = writer.statement(audience);
                diary.note(|| {
                    format!(
                        "d{phone} runs {}",
                        sql.split(" RETURNING").next().unwrap_or_default()
                    )
                });
                let awaiting = Seen::awaiting(transaction, &catalog)?;
                let earlier = touched.len();
                touched.extend(
                    transaction
                        .execute(&sql, &[])?
                        .rows
                        .into_iter()
                        .map(texts)
                        .map(ModelRow::from_texts),
                );
                seen.note(transaction, &catalog, (audience, &sql), awaiting)?;
                if sql.starts_with("DELETE") {
                    deleted.extend_from_slice(&touched[earlier..]);
                }
                writer.rows.extend(
                    touched
                        .last()
                        .filter(|_| !sql.starts_with("DELETE"))
                        .cloned(),
                );
            }
            Ok(touched)
        })
    })?;
    if let Some((before, result)) = counter.zip(result.as_ref()) {
        let is_in_step = screens::counter(world, phone) == Some(before + i64::from(result.is_ok()));
        ensure!(
            is_in_step,
            Order,
            "d{phone} commits its local rows and its synced rows apart"
        );
    }
    let is_forbidden = rules.is_some_and(|it| it.forbid_changes(audiences, seen.rows()));
    let went_by_itself =
        |row: &ModelRow| (seen.rows().iter().chain(&deleted)).all(|it| it.key() != row.key());
    let manner = Manner::cascading(&catalog, seen.all_forms(), went_by_itself);
    let replaces_under_circles = (before.iter()).any(|it| {
        it.audience == Audience::Store
            && catalog.is_under_circles(&it.table)
            && catalog.is_replaced(it, seen.rows())
    });
    if matches!(result, Some(Ok(_))) {
        seen.check(world, phone, &catalog)?;
    }

    if let Some(outcome) = &result
        && replaces_under_circles
    {
        let error = outcome.as_ref().err().map(circlestore::Error::name);
        ensure!(
            error.is_some(),
            Outcome,
            "d{phone} replaces a row that circles may reference"
        );
        if error == Some("CannotReplace") {
            world.diary.count("commit refused: CannotReplace");
            return world.go_on(phone, Ok(()));
        }
    }
    take_outcome(world, phone, audiences, is_forbidden, manner, result)
}

/// `is_forbidden` says that the write breaks a write rule.
pub(super) fn take_outcome(
    world: &mut World,
    phone: usize,
    audiences: &[Audience],
    is_forbidden: bool,
    manner: Manner,
    result: Option<circlestore::Result<Committed<Vec<ModelRow>>>>,
) -> Checked {
    match result {
        Some(Ok(Committed {
            value,
            write: Some(id),
        })) => committed(world, phone, id, &value, manner)?,
        Some(Err(error)) => {
            world.diary.note(|| format!("d{phone} is refused: {error}"));
            world
                .diary
                .count(format!("commit refused: {}", error.name()));
            ensure!(
                RULES.contains(&error.name())
                    || is_forbidden && error.name() == "NotPermitted"
                    || may_be_refused(world, phone, audiences, error.name())?,
                Outcome,
                "d{phone} refuses a write with {}: {error}",
                error.name()
            );
        }
        _ => {}
    }
    world.go_on(phone, Ok(()))
}

/// Whether the device lists its user as read-only in one of the audiences, or as no admin where
/// that matters, or one of them as closed.
pub fn may_be_refused(
    world: &World,
    phone: usize,
    audiences: &[Audience],
    error: &str,
) -> Checked<bool> {
    let device = world.phones[phone].device();
    let sql = "SELECT audience, role FROM circlestore_members WHERE user = ?";
    let roles = select::<2>(device, sql, &[device.user()?.to_string().into()])?;
    let has =
        |audience: Audience, role: &str| roles.contains(&[audience.to_string(), role.to_owned()]);
    let is_read_only = audiences.iter().any(|audience| {
        has(*audience, "read-only") || has(*audience, "custodian") && *audience != Audience::Store
    });
    // The rosters can be ahead of the rows. A circle that its user has left then lists no role of hers.
    let was_read_only = |it: &Audience| {
        roles.iter().all(|[of, _]| *of != it.to_string())
            && world.checker.members.demoted_since(device.id(), *it, 0)
    };
    let is_read_only = is_read_only || audiences.iter().any(was_read_only);
    let needs_an_admin = world.mix.schema.contains("admin_") && !has(Audience::Store, "admin");
    let closed = select::<1>(
        device,
        "SELECT id FROM circlestore_circles WHERE closed",
        &[],
    )?;
    let is_closed = audiences
        .iter()
        .any(|audience| closed.contains(&[audience.to_string()]));
    Ok(error == "NotPermitted" && (is_read_only || needs_an_admin)
        || error == "CircleClosed" && is_closed)
}

/// `touched` holds, for each row that a statement returned, its origin in place of its values.
pub fn committed(
    world: &mut World,
    phone: usize,
    id: WriteId,
    touched: &[ModelRow],
    manner: Manner,
) -> Checked {
    world.diary.note(|| format!("d{phone} commits {id}"));
    world.diary.count("write");
    let device = world.phones[phone].device();
    let sql = "SELECT id, content FROM circlestore_outbox WHERE kind = 'write' AND state IN ('pending', 'saved')";
    let parse =
        |[id, content]: [String; 2]| Some((id.parse().ok()?, serde_json::from_str(&content).ok()?));
    let mut undecided: Vec<(WriteId, Vec<Described>)> = select(device, sql, &[])?
        .into_iter()
        .filter_map(parse)
        .collect();
    let own = undecided
        .pop()
        .filter(|(last, _)| *last == id)
        .map(|(_, changes)| changes)
        .unwrap_or_default();
    ensure!(
        !own.is_empty(),
        Saved,
        "d{phone} does not list {id} last in its outbox"
    );

    for change in own.iter().filter(|it| it.table.starts_with("keyless_")) {
        let place = if change.audience == "store" {
            "the store"
        } else {
            "a circle"
        };
        world
            .diary
            .count(format!("keyless table of {place}: {}", change.change));
    }

    let updated: Vec<_> = touched
        .iter()
        .filter(|row| own.iter().any(|change| change.is("update", row)))
        .collect();
    let confirmed = world
        .checker
        .expecting()
        .ok()
        .map(|it| it.at(device.status().map_or(0, |it| it.position.0)));
    let inserter = |row: &&ModelRow| {
        let inserts = |change: &Described| {
            change.is("insert", row) && change.content["origin"] == *row.values
        };
        let mut inserters = undecided
            .iter()
            .filter(|(_, changes)| changes.iter().any(inserts));
        // Restores and moves keep a row's origin, which then no longer says who inserted the row
        // that the app saw.
        let has_origin = |it: &ModelRow| {
            it.key() == row.key() && it.values.contains(&format!("\"{}\"", row.values))
        };
        let is_confirmed = confirmed.is_some_and(|state| state.rows.iter().any(has_origin));
        inserters
            .next()
            .filter(|_| inserters.next().is_none() && !is_confirmed)
            .map(|(id, _)| *id)
    };
    let builds_on = updated.iter().filter_map(inserter).collect();
    let changes = own
        .iter()
        .filter_map(|change| change.audience.parse().ok())
        .collect();
    world.checker.app_made(
        phone,
        device,
        id,
        Made::Write {
            changes,
            builds_on,
            manner,
        },
    )
}

/// A write that breaks an audience rule, which must fail by name and change nothing.
pub fn forbidden_write(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let rows = catalog.rows_of(world.phones[phone].device())?;
    let offences = offences(world, phone, &catalog, &rows)?;
    let Some((sql, name)) = world.rng.choice(offences) else {
        return Ok(());
    };
    let Some(result) = world.use_app(phone, |device| device.execute(&sql, &[]))? else {
        return Ok(());
    };
    let outcome = result.map_or_else(|error| error.name(), |_| "no error");
    ensure!(
        outcome == name,
        Outcome,
        "d{phone} gives {outcome}, not {name}, for {sql}"
    );
    ensure!(
        catalog.rows_of(world.phones[phone].device())? == rows,
        Order,
        "d{phone} keeps some of the refused {sql}"
    );
    world.diary.count(format!("commit refused: {name}"));
    Ok(())
}

fn offences(
    world: &World,
    phone: usize,
    catalog: &ModelCatalog,
    rows: &BTreeSet<ModelRow>,
) -> Checked<Vec<(String, &'static str)>> {
    let listed = world.phones[phone].device().status()?.audiences;
    let mut offences = Vec::new();
    for table in catalog.tables.iter().filter(|table| table.in_circles) {
        for circle in world
            .checker
            .members
            .circles
            .keys()
            .map(|circle| Audience::Circle(*circle))
        {
            let insert = format!("INSERT INTO {} (audience) VALUES ('{circle}')", table.name);
            match listed.get(&circle).map(|it| it.state) {
                None => offences.push((insert, "NotAMember")),
                Some(AudienceState::Reloading) => offences.push((insert, "CircleReloading")),
                Some(AudienceState::Ready) => offences.extend(across_circles(table, circle, rows)),
            }
        }
    }
    if let Some(ModelRow {
        audience,
        table,
        id,
        ..
    }) = rows.iter().find(|it| catalog.has_fixed_key(it))
    {
        let of_table = catalog.tables.iter().filter(|it| it.name == *table);
        offences.extend(of_table.map(|it| {
            let (key, of_row) = (it.key(), it.audience());
            let filter = format!("{of_row} = '{audience}' AND {key} = {id}");
            (
                format!("UPDATE {table} SET {key} = -1 WHERE {filter}"),
                "KeyIsImmutable",
            )
        }));
    }
    Ok(offences)
}

fn across_circles(
    table: &crate::catalog::ModelTable,
    circle: Audience,
    rows: &BTreeSet<ModelRow>,
) -> Option<(String, &'static str)> {
    let reference = table.references.iter().find(|it| {
        it.audience
            .as_ref()
            .is_some_and(|column| column != "audience")
    })?;
    let parent = rows.iter().find(|row| {
        row.table == reference.parent && ![circle, Audience::Store].contains(&row.audience)
    })?;
    let columns = format!(
        "audience, {}, {}",
        reference.audience.as_ref()?,
        reference.column
    );
    let sql = format!(
        "INSERT INTO {} ({columns}) VALUES ('{circle}', '{}', {})",
        table.name, parent.audience, parent.id
    );
    Some((sql, "ReferenceOutsideAudience"))
}
