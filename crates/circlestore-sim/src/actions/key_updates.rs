//! Apps give a row another primary key. The oracle judges the strict write that this makes.

use super::{
    local_rules::LocalRules,
    writes::{catalog_of, take_outcome},
};
use crate::{
    catalog::ModelRow,
    kept_content::Manner,
    violation::{Checked, ensure},
    world::World,
};

/// No row may go or come with it, whatever its children's delete actions are.
pub fn update_a_key(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let before = catalog.rows_of(world.phones[phone].device())?;
    let free: Vec<_> = before
        .iter()
        .filter(|it| !catalog.has_fixed_key(it))
        .collect();
    let Some(ModelRow {
        audience,
        table,
        id,
        ..
    }) = world.rng.choice(free)
    else {
        return Ok(());
    };
    let number = world.rng.u32(1..=2 * world.mix.keys);
    let key = if id.starts_with('\'') {
        format!("'k{number}'")
    } else {
        number.to_string()
    };
    let of_row: String = (catalog.tables.iter().filter(|it| it.name == *table))
        .map(|it| it.audience())
        .collect();
    let sql = format!("UPDATE {table} SET id = {key} WHERE {of_row} = '{audience}' AND id = {id}");
    // Write rules see a delete and an insert, as they do in a move.
    let is_forbidden = LocalRules::of(world, phone)?
        .is_some_and(|it| it.forbid_taking((*audience, table, id), Some(*audience)));
    world.diary.note(|| format!("d{phone} runs {sql}"));
    let result = world.use_app(phone, |device| {
        device.transaction(|transaction| transaction.execute(&sql, &[]).map(|_| Vec::new()))
    })?;
    if result.iter().flatten().any(|it| it.write.is_some()) {
        let after = catalog.rows_of(world.phones[phone].device())?;
        ensure!(
            after.len() == before.len(),
            Order,
            "d{phone} has {} rows before {sql}, and {} after it",
            before.len(),
            after.len()
        );
        world.diary.count(match after.difference(&before).count() {
            1 => "key updated",
            _ => "key updated with its children",
        });
    }
    let manner = Manner::key_update(id, &key);
    take_outcome(world, phone, &[*audience], is_forbidden, manner, result)
}
