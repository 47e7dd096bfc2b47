//! A spanning write that is queued offline, and may be sent before its device has caught up.

use circlestore::{Audience, Committed};

use super::writes::{self, catalog_of, ready_audiences, take_outcome};
use crate::{
    catalog::ModelCatalog, kept_content::Manner, mix::pick, violation::Checked, world::World,
};

/// A carer who is offline updates a visit and adds a note, on that visit or on another. Meanwhile
/// the others write, and one of them may delete a visit, or take the key that she chose for the note.
pub fn from_behind(world: &mut World) -> Checked {
    let Some((carer, rival)) = world.any_usable_phone().zip(world.any_usable_phone()) else {
        return Ok(());
    };
    let circle = ready_audiences(world, carer)?.get(1).copied();
    let (Some(catalog), Some(circle)) = (catalog_of(world, carer)?, circle) else {
        return Ok(());
    };
    let rows = catalog.rows_of(world.phones[carer].device())?;
    let visits: Vec<_> = rows.iter().filter(|row| row.table == "visit").collect();
    let Some((visit, another)) = world.rng.choice(&visits).zip(world.rng.choice(&visits)) else {
        return run(
            world,
            carer,
            &[Audience::Store],
            "INSERT INTO visit DEFAULT VALUES",
        );
    };
    let (visit, noted) = (&visit.id, &pick(&mut world.rng, &[visit, another]).id);
    world.take_offline(carer);
    let chosen_key = world.rng.bool().then(|| world.rng.u32(..));
    let add_note = match chosen_key {
        Some(key) => format!(
            "INSERT INTO note (audience, id, visit) VALUES ('{circle}', 'note {key}', {noted})"
        ),
        None => format!("INSERT INTO note (audience, visit) VALUES ('{circle}', {noted})"),
    };
    let clock_in = format!("UPDATE visit SET text = uuid7() WHERE id = {visit}; {add_note}");
    run(world, carer, &[Audience::Store, circle], &clock_in)?;
    if world.rng.bool() {
        let delete = format!("DELETE FROM visit WHERE id = {noted}");
        run(world, rival, &[Audience::Store], &delete)?;
    } else if world.rng.bool()
        && world.phones[rival].is_usable()
        && ready_audiences(world, rival)?.contains(&circle)
    {
        run(world, rival, &[circle], &add_note)?;
    }
    for _ in 0..world.rng.u8(1..8) {
        writes::write(world)?;
        world.let_pass(world.mix.latency * 2)?;
    }
    world.phones[carer].offline_until = 0;
    Ok(())
}

/// Runs SQL on a device, if that has the tables and the audiences for it.
fn run(world: &mut World, phone: usize, audiences: &[Audience], sql: &str) -> Checked {
    if !world.phones[phone].is_usable()
        || !catalog_of(world, phone)?.is_some_and(|catalog| has_visits_and_notes(&catalog))
    {
        return Ok(());
    }
    world.diary.note(|| format!("d{phone} runs {sql}"));
    let result = world.use_app(phone, |device| device.execute(sql, &[]))?;
    let result = result.map(|result| {
        result.map(|it| Committed {
            value: Vec::new(),
            write: it.write,
        })
    });
    take_outcome(world, phone, audiences, false, Manner::Plain, result)
}

fn has_visits_and_notes(catalog: &ModelCatalog) -> bool {
    [("visit", "text"), ("note", "visit")]
        .iter()
        .all(|(table, column)| {
            let mut tables = catalog.tables.iter();
            tables.any(|it| it.name == *table && it.columns.iter().any(|it| it.name == *column))
        })
}
