//! Saved writes that have left the queue, and wait for a circle to appear that can tell their
//! verdict.

use circlestore_protocol::{CircleId, Position, WriteId};
use rusqlite::Connection;

use super::{Sql, parsed};
use crate::{Event, ItemState, OutboxItem, Result};

/// A write that waits for one circle.
pub(crate) struct Awaited {
    pub id: WriteId,
    /// Where a relay said that it is.
    pub position: Position,
    /// How far this device had seen the circle's losses when it made the write.
    pub losses_seen: u64,
}

/// The table of saved writes that wait for a verdict.
pub(crate) struct AwaitedVerdicts<'a>(&'a Connection);

impl<'a> AwaitedVerdicts<'a> {
    pub(super) fn of(connection: &'a Connection) -> Self {
        Self(connection)
    }

    pub fn await_verdict(&self, circle: CircleId, write: Awaited) -> Result<()> {
        let row = (
            write.id.to_string(),
            circle.to_string(),
            write.position.0.cast_signed(),
            write.losses_seen.cast_signed(),
        );
        self.0
            .run(
                "INSERT OR IGNORE INTO circlestore__awaited VALUES (?, ?, ?, ?)",
                row,
            )
            .map(drop)
    }

    pub fn awaited_in(&self, circle: CircleId) -> Result<Vec<Awaited>> {
        let sql = "SELECT id, position, losses_seen FROM circlestore__awaited WHERE circle = ? ORDER BY position";
        self.0.select(sql, [circle.to_string()], |row| {
            let unsigned = |column| row.get(column).map(i64::cast_unsigned);
            Ok(Awaited {
                id: parsed(row, 0)?,
                position: Position(unsigned(1)?),
                losses_seen: unsigned(2)?,
            })
        })
    }

    /// Each write, with each circle that it waits for.
    pub fn all(&self) -> Result<Vec<(CircleId, WriteId)>> {
        let sql = "SELECT circle, id FROM circlestore__awaited";
        (self.0).select(sql, [], |row| Ok((parsed(row, 0)?, parsed(row, 1)?)))
    }

    pub fn circles_awaited_for(&self, id: WriteId) -> Result<Vec<CircleId>> {
        self.0.select(
            "SELECT circle FROM circlestore__awaited WHERE id = ?",
            [id.to_string()],
            |row| parsed(row, 0),
        )
    }

    pub fn stop_awaiting(&self, id: WriteId) -> Result<()> {
        self.0
            .run(
                "DELETE FROM circlestore__awaited WHERE id = ?",
                [id.to_string()],
            )
            .map(drop)
    }

    /// Does nothing to an item that has a verdict.
    pub fn give_up_verdict(&self, id: WriteId) -> Result<Option<Event>> {
        let sql = "UPDATE circlestore__finished SET error = ? WHERE id = ? AND state = 'saved' AND error IS NULL
                   RETURNING NOT in_question";
        let event = Event::Outbox {
            id,
            state: ItemState::Saved,
            error: Some(OutboxItem::NO_VERDICT),
        };
        let row = (OutboxItem::NO_VERDICT, id.to_string());
        let are_shown: Vec<bool> = self.0.select(sql, row, |row| row.get(0))?;
        Ok(are_shown.contains(&true).then_some(event))
    }
}
