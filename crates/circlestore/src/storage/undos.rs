//! Which delete each queued write of an undo reverses. That is kept until the item ends.

use circlestore_protocol::WriteId;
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
