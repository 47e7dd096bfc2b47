//! Which delete each queued write of an undo reverses. That is kept until the item ends.
//! Also where each audience has its first new undo since a restart, while lost writes are owed.

use circlestore_protocol::{Audience, Position, WriteId};
use rusqlite::Connection;

use super::Sql;
use crate::Result;

fn key(seq: i64) -> String {
    format!("delete undone by item {seq}")
}

pub(crate) fn keep(connection: &Connection, seq: i64, delete: WriteId) -> Result<()> {
    connection.put(&key(seq), &delete)
}

pub(crate) fn delete_undone_by(connection: &Connection, seq: i64) -> Result<Option<WriteId>> {
    connection.get(&key(seq))
}

pub(super) fn forget(connection: &Connection, seq: i64) -> Result<()> {
    connection.forget(&key(seq))
}

const FIRST_NEW: &str = "first new undo in ";

pub(crate) fn first_new(connection: &Connection, audience: Audience) -> Result<Option<Position>> {
    connection.get(&format!("{FIRST_NEW}{audience}"))
}

pub(crate) fn note_new(connection: &Connection, audience: Audience, at: Position) -> Result<()> {
    let first = first_new(connection, audience)?.map_or(at, |it| it.min(at));
    connection.put(&format!("{FIRST_NEW}{audience}"), &first)
}

pub(crate) fn forget_new_in(connection: &Connection, audience: Audience) -> Result<()> {
    connection.forget(&format!("{FIRST_NEW}{audience}"))
}

pub(super) fn forget_all_new(connection: &Connection) -> Result<()> {
    let sql = "DELETE FROM circlestore__meta WHERE name GLOB ? || '*'";
    connection.run(sql, [FIRST_NEW]).map(drop)
}
