//! Local tables. A write's statements are all taken back, so that the fold can put its synced rows
//! in. What they did to local tables is read out just before that, and put back just after.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::CircleId;
use rusqlite::{Connection, params_from_iter};

use super::{LOCAL, Touches, touches::KeyShape};
use crate::{
    Error, Result,
    schema::quote,
    state::tables::{read_row, stored_columns},
    value::{Row, pack},
};

/// By name.
#[derive(Default)]
pub(crate) struct LocalTables(BTreeMap<String, LocalTable>);

pub(super) struct LocalTable {
    pub(super) key: KeyShape,
    select_all: String,
    select: String,
    delete: String,
    insert: String,
    /// The columns that reference `circlestore_circles`.
    circles: Vec<String>,
}

/// What a write has made of the local rows that it touched.
pub(crate) struct LocalChanges<'a>(Vec<(&'a LocalTable, Vec<Row>, Vec<Row>)>);

impl LocalTables {
    pub(crate) fn load(connection: &Connection) -> Result<Self> {
        let names =
            "SELECT name FROM sqlite_schema WHERE type = 'table' AND lower(name) GLOB ? || '*'";
        let names: Vec<String> = connection
            .prepare(names)?
            .query_map([LOCAL], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        let tables = names
            .into_iter()
            .map(|name| LocalTable::load(connection, &name).map(|it| (name, it)));
        Ok(Self(tables.collect::<Result<_>>()?))
    }

    pub(crate) fn touches(&self) -> Touches {
        Touches::of(
            self.0
                .iter()
                .map(|(name, table)| (name.clone(), table.key.clone())),
        )
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    /// The tables whose rows can belong to a circle.
    pub(crate) fn with_circles(&self) -> impl Iterator<Item = String> {
        self.0
            .iter()
            .filter(|(_, table)| !table.circles.is_empty())
            .map(|(name, _)| name.clone())
    }

    pub(crate) fn read(
        &self,
        connection: &Connection,
        mut touches: Touches,
    ) -> Result<LocalChanges<'_>> {
        if touches.missed_one {
            return Err(Error::InvalidText);
        }
        let mut changes = Vec::new();
        for (name, keys) in touches.take() {
            let table = self
                .0
                .get(&name)
                .ok_or(Error::Damaged("list of local tables"))?;
            let rows = table.rows_with(connection, &keys)?;
            changes.push((table, keys, rows));
        }
        Ok(LocalChanges(changes))
    }

    /// Deletes the local rows that reference a circle which the device has lost.
    pub(crate) fn purge_local(&self, connection: &Connection, circle: CircleId) -> Result<()> {
        for (name, table) in &self.0 {
            for column in &table.circles {
                let delete = format!("DELETE FROM {} WHERE {} = ?", quote(name), quote(column));
                connection.execute(&delete, [circle.to_string()])?;
            }
        }
        Ok(())
    }
}

impl LocalTable {
    pub(super) fn load(connection: &Connection, name: &str) -> Result<Self> {
        let key = "SELECT cid, name, coll FROM pragma_index_xinfo(?) WHERE key ORDER BY seqno";
        let term = |row: &rusqlite::Row<'_>| {
            let (column, collation) = (
                quote(row.get_ref(1)?.as_str()?),
                quote(row.get_ref(2)?.as_str()?),
            );
            Ok((
                usize::from(row.get::<_, u16>(0)?),
                format!("{column} = ? COLLATE {collation}"),
            ))
        };
        let (places, terms): (Vec<usize>, Vec<String>) = connection
            .prepare_cached(key)?
            .query_map([name], term)?
            .collect::<Result<_, _>>()?;
        let (key, condition) = match places.is_empty() {
            true => (KeyShape::Rowid, "_rowid_ = ?".to_owned()),
            false => (KeyShape::Columns(places), terms.join(" AND ")),
        };
        let mut circles =
            connection.prepare_cached(r#"SELECT "from" FROM pragma_foreign_key_list(?)"#)?;
        let (table, columns) = (quote(name), stored_columns(connection, name)?);
        let (values, columns) = (vec!["?"; columns.len()].join(", "), columns.join(", "));
        Ok(Self {
            key,
            select_all: format!("SELECT {columns} FROM {table}"),
            select: format!("SELECT {columns} FROM {table} WHERE {condition}"),
            delete: format!("DELETE FROM {table} WHERE {condition}"),
            // Two spellings of one key give the same row twice.
            insert: format!("INSERT OR REPLACE INTO {table} ({columns}) VALUES ({values})"),
            circles: circles
                .query_map([name], |row| row.get(0))?
                .collect::<Result<_, _>>()?,
        })
    }

    /// Makes the rows with these keys the same in `to` as they are in `from`.
    pub(super) fn copy_rows(
        &self,
        from: &Connection,
        to: &Connection,
        keys: Vec<Row>,
    ) -> Result<()> {
        let rows = self.rows_with(from, &keys)?;
        LocalChanges(vec![(self, keys, rows)]).put_back(to)
    }

    /// Adds all the rows that it has in `from` to the table of the same name in `to`.
    pub(super) fn copy_all(&self, from: &Connection, to: &Connection) -> Result<()> {
        let (mut select, mut insert) = (from.prepare(&self.select_all)?, to.prepare(&self.insert)?);
        for row in select.query_and_then([], read_row)? {
            insert.execute(params_from_iter(row?))?;
        }
        Ok(())
    }

    /// A hash of each row, leaving out those with these keys.
    pub(super) fn hashes_except(
        &self,
        connection: &Connection,
        keys: &[Row],
    ) -> Result<BTreeSet<[u8; 32]>> {
        let hash = |row: &Row| <[u8; 32]>::from(blake3::hash(&pack(Vec::new(), row)));
        let mut select = connection.prepare(&self.select_all)?;
        let hashes = select.query_and_then([], |row| read_row(row).map(|row| hash(&row)))?;
        let mut hashes: BTreeSet<_> = hashes.collect::<Result<_>>()?;
        for row in self.rows_with(connection, keys)? {
            hashes.remove(&hash(&row));
        }
        Ok(hashes)
    }

    fn rows_with(&self, connection: &Connection, keys: &[Row]) -> Result<Vec<Row>> {
        let (mut select, mut rows) = (connection.prepare_cached(&self.select)?, Vec::new());
        for key in keys {
            let mut found = select.query(params_from_iter(key))?;
            rows.extend(found.next()?.map(read_row).transpose()?);
        }
        Ok(rows)
    }
}

impl LocalChanges<'_> {
    /// All old rows go first, since rows may have swapped unique values.
    pub(crate) fn put_back(self, connection: &Connection) -> Result<()> {
        for (table, keys, rows) in self.0 {
            for (sql, values) in [(&table.delete, keys), (&table.insert, rows)] {
                let mut statement = connection.prepare_cached(sql)?;
                values
                    .iter()
                    .try_for_each(|values| statement.execute(params_from_iter(values)).map(drop))?;
            }
        }
        Ok(())
    }
}
