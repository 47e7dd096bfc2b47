//! Where a queued write's [`Undo`] is kept.
//!
//! The size of a write is limited, but not that of the rows which its deletes reach, and SQLite limits
//! the size of a row. So a large undo is cut into pieces, which have a table of their own. The write's
//! column `undo` is then empty.

use circlestore_rows::{Result, Undo};
use rusqlite::Connection;

const PIECE_BYTES: usize = 1 << 20;

/// Replaces the pieces of the write `seq`, and returns the value for its column.
pub(super) fn store(connection: &Connection, seq: i64, undo: &Undo) -> Result<Vec<u8>> {
    forget(connection, seq)?;
    let bytes = undo.encode();
    if bytes.len() <= PIECE_BYTES {
        return Ok(bytes);
    }
    let sql = "INSERT INTO circlestore__undo_pieces VALUES (?, ?, ?)";
    let mut insert = connection.prepare_cached(sql)?;
    for (number, piece) in (0_i64..).zip(bytes.chunks(PIECE_BYTES)) {
        insert.execute((seq, number, piece))?;
    }
    Ok(Vec::new())
}

pub(super) fn load(connection: &Connection, seq: i64) -> Result<Undo> {
    let sql = "SELECT undo FROM circlestore__queue WHERE seq = ?";
    let mut select = connection.prepare_cached(sql)?;
    let mut bytes: Vec<u8> = select.query_row([seq], |row| row.get(0))?;
    if bytes.is_empty() {
        let sql = "SELECT bytes FROM circlestore__undo_pieces WHERE seq = ? ORDER BY piece";
        let mut select = connection.prepare_cached(sql)?;
        let mut pieces = select.query([seq])?;
        while let Some(piece) = pieces.next()? {
            bytes.append(&mut piece.get(0)?);
        }
    }
    Undo::decode(&bytes)
}

pub(super) fn forget(connection: &Connection, seq: i64) -> Result<()> {
    let sql = "DELETE FROM circlestore__undo_pieces WHERE seq = ?";
    connection.prepare_cached(sql)?.execute([seq])?;
    Ok(())
}
