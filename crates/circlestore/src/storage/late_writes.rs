//! Keeping the outbox's writes converted to the schema in use. `circlestore_rows::LateWrites` has the rule.
//!
//! A relay takes no write from a device that has yet to read a migration. So once the device has read one, no write of
//! its outbox can still enter the log in its earlier form, and each is converted as it is put back. Its stored undo has
//! the rows that this needs.

use std::collections::BTreeMap;

use circlestore_protocol::{DeviceId, Position, codec::encode};
use circlestore_rows::{Draft, MetRows};

use super::{Database, Item, Sql, outbox, rebase, stored_undo};
use crate::Result;

/// The writes that could not be converted, each with how many rewrites its audiences had had. They are not tried again
/// for that schema: a later transaction no longer knows which place the writes before them were given.
const UNCONVERTED: &str = "unconverted writes";

/// Shows the writes on the very rows that the migration at `position` is about to meet, so that they can be converted
/// exactly. They must then be taken off.
pub(crate) fn prepare_for_migration(
    database: &mut Database,
    device: DeviceId,
    position: Position,
) -> Result<()> {
    // After an earlier migration of the same transaction they stay off, so that all are judged together.
    let earlier = database.overlay.met.first();
    let are_late = earlier.is_some_and(|it| database.rows.late_writes().are_made_by(it));
    if !are_late && database.outbox.items().iter().any(|it| it.task.is_write()) {
        rebase::put_writes_back(database, device)?;
        database.outbox.note_change();
        let mut met = MetRows::starting_at(position);
        for item in database
            .outbox
            .items()
            .iter()
            .filter(|it| it.task.is_write())
        {
            let shown = stored_undo::load(database.connection(), item.seq)?;
            met.watch(&database.rows.late_writes(), &shown);
        }
        database.overlay.met = met;
    }
    Ok(())
}

/// Follows that, once they are off.
pub(crate) fn note_rows_to_be_met(database: &mut Database, position: Position) -> Result<()> {
    Ok((database.rows.late_writes()).note_rows(&mut database.overlay.met, position)?)
}

/// Reads a write that is off, and converts it if it is late.
pub(super) fn converted_draft_of(database: &mut Database, item: &Item) -> Result<Draft> {
    let (draft, late_writes) = (
        outbox::draft_of(database, item)?,
        database.rows.late_writes(),
    );
    if !late_writes.is_late(&draft) {
        return Ok(draft);
    }
    let mut failures: BTreeMap<i64, Vec<_>> = database.get(UNCONVERTED)?.unwrap_or_default();
    let rewrites = |audience: &_| Some(database.rows.schema()?.rewrites_seen_in(*audience));
    let rewrites = Vec::from_iter(draft.parts.keys().map(rewrites));
    if failures.get(&item.seq) == Some(&rewrites) {
        return Ok(draft);
    }
    let shown = stored_undo::load(database.connection(), item.seq)?;
    let Some(converted) = late_writes.convert(&draft, &shown, &mut database.overlay.met)? else {
        tracing::debug!(id = %item.id, "a write cannot be converted to the new schema");
        failures.retain(|seq, _| database.outbox.item_at(*seq).is_some());
        failures.insert(item.seq, rewrites);
        return database.put(UNCONVERTED, &failures).map(|()| draft);
    };
    database.run(
        "UPDATE circlestore__queue SET draft = ?, inserted = ?, content = ? WHERE seq = ?",
        (
            converted.encode(),
            encode(&converted.inserted),
            database.rows.describe(&converted),
            item.seq,
        ),
    )?;
    if converted.inserted != draft.inserted {
        database.outbox.forget_dependencies();
    }
    Ok(converted)
}
