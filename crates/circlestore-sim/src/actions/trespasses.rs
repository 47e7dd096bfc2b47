//! A dishonest member tries each way round the write rules. Her device would refuse such changes, so
//! she adds them to a write as it leaves.

use std::rc::Rc;

use circlestore::{Audience, CircleId, Value};
use circlestore_protocol::Position;
use circlestore_rows::{OpenedPart, RowChange, WritePurpose, schema::TableId};
use fastrand::Rng;

use super::{
    liar::turn_a_member,
    local_rules::LocalRules,
    repairs::resolve,
    writes::{catalog_of, ready_audiences, take_outcome, write_to},
};
use crate::{
    catalog::{ModelCatalog, select},
    check::Checker,
    kept_content::Manner,
    mix::pick,
    violation::Checked,
    world::World,
};

/// An id that no user has.
const STRANGER: &str = "00000000000000ff";

pub fn try_ways_round(world: &mut World) -> Checked {
    if !world.mix.has_write_rules() {
        return Ok(());
    }
    turn_a_member(world)?;
    let Some(liar) = world.liar.as_mut() else {
        return Ok(());
    };
    liar.trespasses = true;
    let phone = liar.phone;
    let id = world.phones[phone].device().id();
    let is_under_others = |circle: &CircleId| {
        let members = &world.checker.members;
        members.reads(id, (*circle).into()) && !members.manages(id, *circle)
    };
    let circles = world
        .checker
        .members
        .circles
        .keys()
        .copied()
        .filter(is_under_others);
    if let Some(circle) = world.rng.choice(Vec::from_iter(circles)) {
        set_a_dose_aside(world, circle.into())?;
        if world.phones[phone].is_usable() {
            write_to(world, phone, &[circle.into()])?;
        }
    }
    for _ in 0..3 {
        if world.phones[phone].is_usable() {
            let (ready, count) = (
                ready_audiences(world, phone)?,
                pick(&mut world.rng, &[1, 1, 2]),
            );
            let audiences = world.rng.choose_multiple(ready, count);
            write_to(world, phone, &audiences)?;
        }
    }
    Ok(())
}

/// Someone records a dose and then deletes its client, which random writes seldom do in that order.
/// Someone else then restores it, or only looks at it.
fn set_a_dose_aside(world: &mut World, circle: Audience) -> Checked {
    let is_honest_member = |world: &World, it: usize| {
        world.phones[it].is_usable()
            && !world.is_liar(it)
            && ready_audiences(world, it).is_ok_and(|it| it.contains(&circle))
    };
    let Some(phone) = world.any_phone(is_honest_member) else {
        return Ok(());
    };
    let client = format!("c{}", world.rng.u32(..));
    let steps = [
        format!("INSERT INTO client (id) VALUES ('{client}')"),
        format!("INSERT INTO append_dose (audience, client) VALUES ('{circle}', '{client}')"),
        format!("DELETE FROM client WHERE id = '{client}'"),
    ];
    for sql in steps {
        let is_as_it_was = |catalog: Rc<ModelCatalog>| {
            let has = |table: &str, column: &str| {
                let mut tables = catalog.tables.iter().filter(|it| it.name == table);
                tables.any(|it| it.columns.iter().any(|it| it.name == column))
            };
            has("client", "id") && has("append_dose", "client")
        };
        if !world.phones[phone].is_usable()
            || !ready_audiences(world, phone)?.contains(&circle)
            || !catalog_of(world, phone)?.is_some_and(is_as_it_was)
        {
            return Ok(());
        }
        world.diary.note(|| format!("d{phone} runs {sql}"));
        let key = (Audience::Store, "client", &*format!("'{client}'"));
        let rules = LocalRules::of(world, phone)?.filter(|_| sql.starts_with("DELETE"));
        let is_forbidden = rules.is_some_and(|it| it.forbid_taking(key, None));
        let result = world.use_app(phone, |device| {
            device.transaction(|it| it.execute(&sql, &[]).map(|_| Vec::new()))
        })?;
        take_outcome(world, phone, &[circle], is_forbidden, Manner::Plain, result)?;
    }
    world.let_pass(12 * world.mix.latency + 6 * world.mix.commit + 100)?;
    let Some(viewer) = world
        .any_phone(is_honest_member)
        .filter(|&it| catalog_of(world, it).is_ok_and(|it| it.is_some()))
    else {
        return Ok(());
    };
    let device = world.phones[viewer].device();
    let sql = "SELECT DISTINCT position FROM circlestore_conflicts WHERE error = 'ParentDeleted'";
    for [position] in select(device, sql, &[])? {
        world
            .checker
            .app_restores(device, position.parse().unwrap_or_default())?;
    }
    if world.rng.bool() {
        resolve(world)
    } else {
        Ok(())
    }
}

/// Changes a part of `user`'s, and says how. She knows the rows as the log has them now.
pub fn trespass(
    rng: &mut Rng,
    checker: &Checker,
    user: &str,
    audience: Audience,
    part: &mut OpenedPart,
) -> Option<&'static str> {
    let expected = checker.expecting().ok()?;
    let places = checker.places_of_former_rows(audience);
    if part.terms.purpose != WritePurpose::Edit || part.terms.strict {
        let WritePurpose::Restore(Some(restored)) = &mut part.terms.purpose else {
            return None;
        };
        return restored.named.pop().map(|_| "restore that leaves rows out");
    } else if let Some(place) = places.last().copied().filter(|_| rng.bool()) {
        *part = OpenedPart::default();
        part.terms.purpose = WritePurpose::Dismiss(vec![Position(place)]);
        return Some("dismissal of rows that were set aside");
    }

    let rows = expected
        .at(u64::MAX)
        .rows
        .iter()
        .filter(|it| it.audience == audience);
    let row = rng.choice(Vec::from_iter(rows))?;
    let (number, numbered) = expected.numbering.named(&row.table)?;
    let (table, id) = (
        TableId(number as u16),
        Value::from(row.id.trim_matches('\'')),
    );
    let column = |name: &str| Some(numbered.kept_columns().find(|(_, it)| it.name == name)?.0);
    let update = |name: &str, value: &str| {
        Some(RowChange::Update {
            table,
            key: vec![id.clone()],
            values: vec![(column(name)?, value.into())],
        })
    };
    let insert = |id: Value, name: &str, value: &str| {
        let last = numbered.kept_columns().last()?.0;
        let mut values = vec![Value::Null; numbered.place_in_inserts(last) + 1];
        (values[0], values[numbered.place_in_inserts(column(name)?)]) = (id, value.into());
        // Every column that the table began with must be there, even one that has been dropped.
        values.resize(values.len().max(numbered.inserted().count()), Value::Null);
        Some(RowChange::Insert { table, values })
    };
    let others = checker.members.users().into_iter().map(|it| it.to_string());
    let other = rng.choice(Vec::from_iter(others.filter(|it| it != user)))?;
    let fresh = Value::from(format!("t{}", rng.u32(..)));
    let (change, lie) = match rng.u8(..7) {
        0 => (update("text", "overwritten")?, "update whatever the rules"),
        1 => (update("author", user)?, "claim to a row"),
        2 => (insert(fresh, "author", &other)?, "row under another's name"),
        3 => (insert(id.clone(), "author", user)?, "insert over a row"),
        4 => (
            insert(fresh, "helper", STRANGER)?,
            "reference to a stranger",
        ),
        _ => (
            RowChange::Delete {
                table,
                key: vec![id.clone()],
            },
            "delete whatever the rules",
        ),
    };
    part.changes.push(change);
    Some(lie)
}
