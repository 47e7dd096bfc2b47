//! Which local tables and indexes hold numbers that mean something only on this device.
//!
//! An app may keep a device's own rowids in a local table. That column is then remembered, for as long as its table lasts, so
//! that no later statement takes them on to a synced column.

use rusqlite::Connection;

use super::{
    LOCAL, SEARCH,
    search::{DAMAGED, IndexedColumns},
};
use crate::{
    Result,
    schema::{KeptRowid, LocalOrigins, TableId},
};

/// Those that `sql` may read or write.
pub(crate) fn origins_for(db: &Connection, sql: &str) -> Result<LocalOrigins> {
    let mut origins = LocalOrigins::default();
    let has_kept_any = || {
        db.prepare_cached("SELECT 1 FROM circlestore__kept_rowids")?
            .exists([])
    };
    if LocalOrigins::may_matter(sql, LOCAL, has_kept_any)? {
        let mut select = db.prepare_cached(
            "SELECT lower(t.name), lower(c.name), table_id FROM sqlite_schema AS t JOIN pragma_table_info(t.name) AS c
             LEFT JOIN circlestore__kept_rowids ON local_table = lower(t.name) AND local_column = lower(c.name)
             WHERE t.type = 'table' AND lower(t.name) GLOB ? || '*' ORDER BY cid",
        )?;
        for column in select.query_map([LOCAL], |row| row.try_into())? {
            let (table, column, kept): (_, _, Option<u16>) = column?;
            origins.add_column(table, column, kept.map(TableId));
        }
    }
    if LocalOrigins::may_matter(sql, SEARCH, || Ok(false))? {
        let mut select =
            db.prepare_cached("SELECT lower(name), source FROM circlestore__searches")?;
        for index in select.query_map([], |row| row.try_into())? {
            let (name, source): (_, Vec<u8>) = index?;
            let source: IndexedColumns = postcard::from_bytes(&source).or(Err(DAMAGED))?;
            origins.add_index(name, source.table);
        }
    }
    Ok(origins)
}

pub(crate) fn save(db: &Connection, kept: &[KeptRowid]) -> Result<()> {
    for (table, column, TableId(id)) in kept {
        db.prepare_cached("INSERT OR IGNORE INTO circlestore__kept_rowids VALUES (?, ?, ?)")?
            .execute((table, column, id))?;
    }
    Ok(())
}

pub(crate) fn forget_dropped(db: &Connection) -> Result<()> {
    let delete = "DELETE FROM circlestore__kept_rowids WHERE local_table NOT IN (SELECT lower(name) FROM sqlite_schema)";
    Ok(db.execute(delete, []).map(drop)?)
}
