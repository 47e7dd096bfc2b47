//! Writes that count on a lost migration which is not back.
//!
//! Their values would land in other columns, or in other units, whether another migration has taken that one's
//! place already or does so next. So once such a write has [waited](super::waiting), it is sent as withdrawn.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, ReturnedWrite};
use circlestore_rows::{Loss, schema::MigrationMeaning};

use super::writes::first_changes;
use crate::{
    Result,
    storage::{Database, Sql, Task, kept_entries::KeptWrite, outbox},
    sync::receive::batch::ReceiveBatch,
};

/// The meanings of the migrations that the device had when it rewound.
const FORMER_MEANINGS: &str = "former meanings";
/// The positions of those among them that have changed circles' tables.
const FORMER_CIRCLE_MIGRATIONS: &str = "former circle migrations";
/// The `seq` of the last item that was queued under those migrations.
const FORMER_ITEMS: &str = "former items";

/// Notes the migrations of the log that the device leaves. Those of an earlier one stay noted if they are not all
/// back, and the device `has_former_rows`.
pub(super) fn note_rewind(database: &Database, has_former_rows: bool) -> Result<()> {
    if has_former_rows && !parted_migrations(database)?.is_empty() {
        return Ok(());
    }
    let schema = database.rows().schema();
    let (meanings, of_circles) = (schema
        .map(|it| (it.migration_meanings(), it.migrations_of_circles())))
    .unwrap_or_default();
    database.put(FORMER_MEANINGS, &meanings)?;
    database.put(FORMER_CIRCLE_MIGRATIONS, &of_circles)?;
    let last = database.outbox().items().back().map_or(0, |it| it.seq);
    database.put(FORMER_ITEMS, &last)
}

/// The migrations that the device had when it rewound, and those that it has now.
fn former_and_present(database: &Database) -> Result<[Vec<MigrationMeaning>; 2]> {
    let former: Vec<_> = database.get(FORMER_MEANINGS)?.unwrap_or_default();
    let schema = database.rows().schema().filter(|_| !former.is_empty());
    let present = schema.map(|it| it.migration_meanings());
    Ok([former, present.unwrap_or_default()])
}

/// The lost migrations that are not back, and the others that have taken their place.
fn parted_migrations(database: &Database) -> Result<Vec<MigrationMeaning>> {
    let [former, present] = former_and_present(database)?;
    let parted = MigrationMeaning::since_parting(&former, &present);
    Ok(parted.into_iter().cloned().collect())
}

/// Does for the writes that were pending at the rewind what [`has_lost_its_meaning`] does for those that are owed.
pub(super) fn withdraw_pending(batch: &mut ReceiveBatch<'_>) -> Result<()> {
    let last: i64 = batch.database.get(FORMER_ITEMS)?.unwrap_or_default();
    let (parted, mut meaningless) = (parted_migrations(batch.database)?, BTreeSet::new());
    let items = batch.database.outbox().items().iter();
    for item in items.take_while(|it| it.seq <= last && !parted.is_empty()) {
        if item.saved.is_none() && matches!(&item.task, Task::Write(it) if !it.is_doomed()) {
            let draft = outbox::draft_of(batch.database, item)?;
            if (draft.parts.values()).any(|part| parted.iter().any(|it| it.matters_to(part))) {
                meaningless.insert(item.id);
            }
        }
    }
    if meaningless.is_empty() {
        return Ok(());
    }
    batch.take_writes_off()?;
    for id in &meaningless {
        outbox::doom_write(batch.database, *id, |part| {
            part.withdrawn_for = Some(Loss::SchemaChanged)
        })?;
    }
    Ok(())
}

/// Whether a write counts on such a migration, or may do so in a part that another device will give back.
/// `position` is where the lost log had it, if that is known.
pub(super) fn has_lost_its_meaning(
    batch: &ReceiveBatch<'_>,
    header: &ReturnedWrite,
    parts: &[(Audience, &KeptWrite)],
    position: Option<Position>,
) -> Result<bool> {
    let parted = parted_migrations(batch.database)?;
    if parted.is_empty() {
        return Ok(false);
    }
    let depends_on_them = |&(audience, kept): &(Audience, &KeptWrite)| {
        first_changes(batch, header, audience, kept)
            .is_some_and(|part| parted.iter().any(|it| it.matters_to(&part)))
    };
    // A circle's part follows the verdict of a store's part that is back already.
    let decides_for_others = (parts[0].1.signed.entry.write()).is_some_and(|write| {
        parts.len() < write.slots.len() && (!write.in_store || parts[0].0 == Audience::Store)
    });
    Ok(parts.iter().any(depends_on_them)
        || (decides_for_others && follows_a_migration_of_circles(batch.database, position)?))
}

/// Whether a migration that is not back had changed a circle's table before this position of the lost log.
fn follows_a_migration_of_circles(database: &Database, position: Option<Position>) -> Result<bool> {
    let [former, present] = former_and_present(database)?;
    let all: Vec<Option<Position>> = database.get(FORMER_CIRCLE_MIGRATIONS)?.unwrap_or_default();
    let shared = MigrationMeaning::shared(&former, &present);
    let mut lacking = all.into_iter().skip(shared).flatten();
    Ok(lacking.any(|at| position.is_none_or(|it| at < it)))
}
