//! Keeping the outbox's writes converted to the schema in use. `circlestore_rows::LateWrites` has the rule.
//!
//! A relay takes no write from a device that has yet to read a migration. So once the device has read one, no write of
//! its outbox can still enter the log in its earlier form, and each is converted as it is put back. Its stored undo has
//! the rows that this needs.

use circlestore_protocol::{DeviceId, Position, codec::encode};
use circlestore_rows::Draft;

use super::{Database, Item, Sql, Task, outbox, rebase, stored_undo};
use crate::Result;

/// Shows the writes on the very rows that the migration at `position` is about to meet, so that they can be converted
/// exactly. That also converts them for the migration before, so they meet each one alone, however many a transaction
/// folds. They must then be taken off.
pub(crate) fn prepare_for_migration(
    database: &mut Database,
    device: DeviceId,
    position: Position,
) -> Result<()> {
    if database.outbox.items().iter().any(|it| it.task.is_write()) {
        rebase::put_writes_back(database, device)?;
        note_rows_met_by(database, position);
    }
    Ok(())
}

/// Says that the writes were last shown on the rows that the migration at `position` meets.
pub(crate) fn note_rows_met_by(database: &mut Database, position: Position) {
    database.outbox.note_change();
    database.overlay.met_by = Some(position);
    database.old_app.met_by = Some(position);
}

/// Reads a write that is off, and converts it if it is late. Its content stays what its author wrote.
pub(super) fn converted_draft_of(database: &mut Database, item: &Item) -> Result<Draft> {
    let mut draft = outbox::draft_of(database, item)?;
    let late_writes = database.rows.late_writes();
    if !late_writes.is_late(&draft) {
        return Ok(draft);
    }
    let shown = stored_undo::load(database.connection(), item.seq)?;
    let inserted = draft.inserted.clone();
    let earlier = (item.id, &mut database.overlay.earlier_edits);
    let is_converted = late_writes.convert(&mut draft, &shown, database.overlay.met_by, earlier)?;
    tracing::debug!(id = %item.id, is_converted, "a write has met a migration");
    database.run(
        "UPDATE circlestore__queue SET draft = ?, inserted = ? WHERE seq = ?",
        (draft.encode(), encode(&draft.inserted), item.seq),
    )?;
    outbox::edit_task(database, item.seq, |task| {
        if let Task::Write(write) = task {
            write.name_those_of(&draft);
        }
    })?;
    if draft.inserted != inserted {
        database.outbox.forget_dependencies();
    }
    Ok(draft)
}
