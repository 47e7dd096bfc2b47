//! Races on columns with merge rules, which random writes would seldom bring about.

use circlestore::{Audience, Committed};

use super::writes::{catalog_of, ready_audiences, take_outcome};
use crate::{
    catalog::ModelCatalog, kept_content::Manner, mix::pick, violation::Checked, world::World,
};

/// Makes a write to a circle span the store.
const AND_IN_THE_STORE: &str = "; INSERT INTO depot DEFAULT VALUES";

/// A row of `crate`.
struct Crate {
    audience: Audience,
    filter: String,
}

impl Crate {
    fn any_on(world: &mut World, phone: usize) -> Checked<Option<Self>> {
        let Some(catalog) = catalog_of(world, phone)? else {
            return Ok(None);
        };
        let rows = catalog.rows_of(world.phones[phone].device())?;
        let crates: Vec<_> = rows.iter().filter(|row| row.table == "crate").collect();
        Ok(world.rng.choice(crates).map(|row| Self {
            audience: row.audience,
            filter: format!("audience = '{}' AND id = {}", row.audience, row.id),
        }))
    }

    fn set(&self, assignment: &str) -> String {
        format!("UPDATE crate SET {assignment} WHERE {}", self.filter)
    }

    fn change_depot(&self) -> String {
        self.set("first_depot = (SELECT max(id) FROM depot WHERE id IS NOT first_depot)")
    }

    fn delete_depot(&self) -> String {
        format!(
            "DELETE FROM depot WHERE id = (SELECT first_depot FROM crate WHERE {})",
            self.filter
        )
    }

    /// Runs SQL about it on a device, if that has it in view.
    fn run(&self, world: &mut World, phone: usize, sql: &str) -> Checked {
        let is_there = world.phones[phone].is_usable()
            && ready_audiences(world, phone)?.contains(&self.audience);
        if !is_there
            || !catalog_of(world, phone)?.is_some_and(|catalog| has_the_first_names(&catalog))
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
        take_outcome(world, phone, &[self.audience], false, Manner::Plain, result).map(drop)
    }
}

/// Several devices change one column that has a merge rule, some in a write that spans, while
/// another deletes a parent.
pub fn race_on_a_rule(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(row) = Crate::any_on(world, phone)? else {
        return Ok(());
    };
    let edits = [
        row.set("total = iif(total > 0, 0, 2)"),
        row.change_depot(),
        row.set("first_label = uuid7()"),
        row.delete_depot(),
    ];
    for _ in 0..3 {
        let Some(rival) = world.any_usable_phone() else {
            break;
        };
        let sql = edits[world.rng.usize(..edits.len())].clone()
            + pick(&mut world.rng, &["", AND_IN_THE_STORE]);
        row.run(world, rival, &sql)?;
    }
    Ok(())
}

/// A store delete nulls a `first` column while a guarded write to that column is on its way to the
/// log.
pub fn delete_under_a_guard(world: &mut World) -> Checked {
    let Some((writer, rival)) = world.any_usable_phone().zip(world.any_usable_phone()) else {
        return Ok(());
    };
    let Some(row) = Crate::any_on(world, writer)? else {
        return Ok(());
    };
    let round_trip = 4 * world.mix.latency + 2 * world.mix.commit;
    row.run(world, writer, &row.change_depot())?;
    world.let_pass(round_trip)?;
    let until = world.now() + round_trip;
    world
        .connection_of(writer)
        .into_iter()
        .for_each(|connection| connection.up.stalled_until = until);
    row.run(world, writer, &(row.change_depot() + AND_IN_THE_STORE))?;
    row.run(world, rival, &row.delete_depot())
}

/// Whether no migration has renamed or dropped what these races are about.
fn has_the_first_names(catalog: &ModelCatalog) -> bool {
    let has = |table: &str, column: &str| {
        catalog
            .tables
            .iter()
            .any(|it| it.name == table && it.columns.iter().any(|it| it.name == column))
    };
    ["total", "first_depot", "first_label"]
        .iter()
        .all(|column| has("crate", column))
        && has("depot", "id")
}
