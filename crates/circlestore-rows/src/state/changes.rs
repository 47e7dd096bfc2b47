//! Which rows have changed since when, so that a delta checkpoint can be written without comparing
//! two states.
//!
//! It is a journal of keys and their changed columns, one batch for each transaction, because appending costs the fold almost
//! nothing. Sorting is left to the export. A batch may begin before the range that is asked for,
//! which does no harm: a delta checkpoint holds final values.

use std::collections::{BTreeMap, btree_map::Entry};

use circlestore_protocol::{Audience, Position};
use rusqlite::{Connection, OptionalExtension};

use super::{
    born,
    catalog::Catalog,
    edit::RowEdit,
    lost::Losses,
    position_at,
    recent_changes::{RecentChanges, key_hash},
    sql,
    tables::Tables,
};
use crate::{
    Error, Result,
    order::SortKey,
    schema::{ColumnId, TableId},
    value::pack,
};

/// A longer transaction writes several batches.
const BATCH_BYTES: usize = 64 << 10;

/// The journal has the table and the columns in one number. An earlier library noted only the table.
pub(crate) type Change = (TableId, SortKey, ChangedColumns);

/// A bit for each column of a row that has been updated. From the 48th on they share one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ChangedColumns(u64);

impl ChangedColumns {
    /// The row may have been inserted or deleted.
    pub(crate) const WHOLE_ROW: Self = Self(0);

    fn of(edit: &RowEdit) -> Self {
        let Some((old, new)) = edit.old.as_ref().zip(edit.new.as_ref()) else {
            return Self::WHOLE_ROW;
        };
        let changed = (0..new.len()).filter(|&id| old.get(id) != new.get(id));
        Self(changed.fold(0, |bits, id| bits | 1 << id.min(47)))
    }

    pub(crate) fn add(&mut self, more: Self) {
        let is_whole = [*self, more].contains(&Self::WHOLE_ROW);
        *self = if is_whole {
            Self::WHOLE_ROW
        } else {
            Self(self.0 | more.0)
        };
    }

    pub(crate) fn has(self, id: ColumnId) -> bool {
        self.0 >> id.min(47) & 1 == 1
    }
}

/// The keys that the open transaction has yet to write.
#[derive(Default)]
pub(crate) struct Changes {
    /// `None` for an audience that is not tracked.
    tracked: BTreeMap<Audience, Option<ChangedKeys>>,
    pub(crate) recent: RecentChanges,
}

#[derive(Default)]
struct ChangedKeys {
    /// Of its last change.
    position: Position,
    keys: Vec<u8>,
}

impl Changes {
    pub(crate) fn note(
        &mut self,
        connection: &Connection,
        catalog: &Catalog,
        (audience, position): (Audience, Position),
        edits: &[RowEdit],
    ) -> Result<()> {
        let keyed = edits.iter().filter_map(|edit| {
            let columns = catalog.schema()[edit.table].sort_columns();
            Some((edit, SortKey::new(columns, edit.row()?)))
        });
        let hashes = keyed.clone().map(|(edit, key)| key_hash(edit.table, &key));
        self.recent.note((audience, position), hashes);
        let keys = keyed.map(|(edit, key)| (edit.table, key, ChangedColumns::of(edit)));
        self.journal(connection, (audience, position), keys)
    }

    /// Notes the keys whose [`Born`](crate::Born) has changed.
    pub(crate) fn note_borns<'k>(
        &mut self,
        connection: &Connection,
        place: (Audience, Position),
        keys: impl Iterator<Item = &'k SortKey>,
    ) -> Result<()> {
        let keys = keys.map(|it| (born::TABLE, it.clone(), ChangedColumns::WHOLE_ROW));
        self.journal(connection, place, keys)
    }

    fn journal(
        &mut self,
        connection: &Connection,
        (audience, position): (Audience, Position),
        changes: impl Iterator<Item = Change>,
    ) -> Result<()> {
        let batch = match self.tracked.entry(audience) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert(since(connection, audience)?.map(|_| ChangedKeys::default()))
            }
        };
        let Some(batch) = batch else { return Ok(()) };
        batch.position = position;
        for (table, key, columns) in changes {
            batch.keys = pack(
                std::mem::take(&mut batch.keys),
                &(columns.0 << 16 | u64::from(table.0), key),
            );
            if batch.keys.len() >= BATCH_BYTES {
                batch.save(connection, audience)?;
            }
        }
        Ok(())
    }

    pub(crate) fn forget(&mut self, audience: Audience) {
        self.tracked.remove(&audience);
    }

    pub(crate) fn flush(&mut self, connection: &Connection, unix_ms: u64) -> Result<()> {
        self.save_tracked(connection)?;
        self.recent.flush(connection, unix_ms)
    }

    fn save_tracked(&mut self, connection: &Connection) -> Result<()> {
        for (audience, batch) in std::mem::take(&mut self.tracked) {
            batch.map_or(Ok(()), |mut batch| batch.save(connection, audience))?;
        }
        Ok(())
    }

    /// Starts noting which rows change after `from`, the audience's position now, unless that is
    /// being done. Only a tracked audience can be exported. A purge ends it, and an import moves
    /// its start.
    pub(crate) fn track(
        &mut self,
        connection: &Connection,
        audience: Audience,
        from: Position,
    ) -> Result<()> {
        let insert = "INSERT OR IGNORE INTO circlestore__tracked VALUES (?, ?)";
        if connection
            .prepare_cached(insert)?
            .execute((audience.to_string(), sql(from)))?
            > 0
        {
            self.forget(audience);
        }
        Ok(())
    }

    /// Stops noting which rows change, on a device that is to publish no more checkpoints of the
    /// audience for now.
    pub(crate) fn stop_tracking(
        &mut self,
        connection: &Connection,
        audience: Audience,
    ) -> Result<()> {
        self.forget(audience);
        for table in ["circlestore__tracked", "circlestore__changes"] {
            let delete = format!("DELETE FROM {table} WHERE audience = ?");
            connection.execute(&delete, [audience.to_string()])?;
        }
        Ok(())
    }

    /// Forgets which rows changed up to `through`, and which of a circle's parts lost long before
    /// that. The audience must have reached `through`.
    pub(crate) fn forget_changes(
        &mut self,
        tables: Tables<'_>,
        audience: Audience,
        through: Position,
    ) -> Result<()> {
        self.save_tracked(tables.connection())?;
        if audience != Audience::Store {
            Losses::new(tables).prune_lost(audience, through)?;
        }
        for statement in [
            "UPDATE circlestore__tracked SET since = max(since, ?2) WHERE audience = ?1",
            "DELETE FROM circlestore__resolved WHERE audience = ?1 AND position <= ?2",
            "DELETE FROM circlestore__changes WHERE audience = ?1 AND position <= ?2",
        ] {
            tables
                .connection()
                .prepare_cached(statement)?
                .execute((audience.to_string(), sql(through)))?;
        }
        Ok(())
    }

    /// The next batch of changed keys, and whether it is the last.
    pub(crate) fn next_changes(
        &self,
        connection: &Connection,
        audience: Audience,
        bookmark: &mut Bookmark,
    ) -> Result<(Vec<Change>, bool)> {
        let mut select = connection.prepare_cached(
            "SELECT position, rowid, keys FROM circlestore__changes \
             WHERE audience = ? AND (position, rowid) > (?, ?) ORDER BY position, rowid LIMIT 1",
        )?;
        let mut rows =
            select.query((audience.to_string(), sql(bookmark.position), bookmark.batch))?;
        let Some(row) = rows.next()? else {
            let unsaved = self.tracked.get(&audience).and_then(Option::as_ref);
            return Ok((unpack(unsaved.map_or(&[], |batch| &batch.keys))?, true));
        };
        *bookmark = Bookmark {
            position: position_at(row, 0)?,
            batch: row.get(1)?,
        };
        Ok((unpack(&row.get::<_, Vec<u8>>(2)?)?, false))
    }
}

impl ChangedKeys {
    fn save(&mut self, connection: &Connection, audience: Audience) -> Result<()> {
        if !self.keys.is_empty() {
            let mut insert =
                connection.prepare_cached("INSERT INTO circlestore__changes VALUES (?, ?, ?)")?;
            insert.execute((audience.to_string(), sql(self.position), &self.keys))?;
            self.keys.clear();
        }
        Ok(())
    }
}

/// How far a reader of one audience's journal has come.
pub(crate) struct Bookmark {
    position: Position,
    batch: i64,
}

impl Bookmark {
    pub(crate) fn after(position: Position) -> Self {
        Self {
            position,
            batch: i64::MAX,
        }
    }
}

pub(crate) fn since(connection: &Connection, audience: Audience) -> Result<Option<Position>> {
    let mut select =
        connection.prepare_cached("SELECT since FROM circlestore__tracked WHERE audience = ?")?;
    Ok(select
        .query_row([audience.to_string()], |row| position_at(row, 0))
        .optional()?)
}

fn unpack(mut bytes: &[u8]) -> Result<Vec<Change>> {
    let mut keys = Vec::new();
    while !bytes.is_empty() {
        let ((number, key), rest): ((u64, _), _) =
            postcard::take_from_bytes(bytes).map_err(|_| Error::Damaged("record of changes"))?;
        keys.push((TableId(number as u16), key, ChangedColumns(number >> 16)));
        bytes = rest;
    }
    Ok(keys)
}
