//! The rows that a device had before it left a history that a restored relay lacks.
//!
//! They are kept until the log has again all the writes that they held, so that they can be
//! [restated](crate::Restater) if no device has those writes. Meanwhile they follow each write that is
//! new to them. The difference from the rows in the tables is then just what is still missing.
//!
//! None of this is state: it is in no digest and no checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CoveredWrites, DeviceId, Position, WriteId, codec::digest};
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize};

use super::{
    deleted_parents::parent_keys,
    edit::RowEdit,
    former_circle::{ALL_CIRCLES, FormerCircle},
    sql,
    tables::Tables,
};
use crate::{
    Error, LatestWrite, OpenedPart, ReadThrough, Result, RowChange, Value, WritePurpose,
    key::Key,
    order::SortKey,
    schema::{LATEST, Schema, Table, quote},
    value::{Row, pack},
};

const TABLES: [&str; 3] = [
    "circlestore__former_rows",
    "circlestore__former_authors",
    "circlestore__former_news",
];

/// An audience's former rows are filed by table. Under this id, which no table has, is their schema.
const SCHEMA: i64 = -1;
/// Under this one is the time of each author's latest write.
const LATEST_WRITES: i64 = -100;
/// Under this one are the writes that they are known to hold, by author and sequence number.
const HELD_WRITES: i64 = -101;
/// Under this one is a hash of each value that the store's former rows have taken from an update, with its place.
const FOLLOWED_VALUES: i64 = -102;

/// What tells a write to an audience from one that another copy of its device has numbered alike.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct NumberedWrite {
    /// The sequence number of its author's write before it in the audience.
    pub previous: u64,
    /// Its own.
    pub write_sequence: u64,
    short_id: [u8; 4],
}

impl NumberedWrite {
    /// The write with this id, and these values of `previous` and `write_sequence`.
    pub fn new(id: WriteId, (previous, write_sequence): (u64, u64)) -> Self {
        let hash = digest("short id", &id);
        Self {
            previous,
            write_sequence,
            short_id: std::array::from_fn(|index| hash.0[index]),
        }
    }

    fn key(&self, author: DeviceId) -> Vec<u8> {
        [
            &author.0[..],
            &self.write_sequence.to_be_bytes(),
            &self.short_id,
        ]
        .concat()
    }
}

/// The former rows of each audience that has any, and the writes that they hold.
pub struct FormerState<'a> {
    tables: Tables<'a>,
}

impl<'a> FormerState<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Fails if damage has left a row that names no audience, since [`Self::keep`] would pass over it.
    /// Tentative writes must be undone.
    pub fn check_audiences(&self) -> Result<()> {
        let catalog = self.tables.catalog();
        if catalog.installing() {
            return Ok(());
        }
        for table in (catalog.schema().tables.iter()).filter(|it| it.past.dropped.is_none()) {
            let Some(audience) = table.audience else {
                continue;
            };
            let column = quote(&table.columns[audience.column].name);
            let select = format!("SELECT DISTINCT {column} FROM {}", quote(&table.name));
            let mut select = self.tables.connection().prepare(&select)?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                let text = row.get_ref(0)?.as_str();
                if !text.is_ok_and(|it| it.parse::<Audience>().is_ok()) {
                    return Err(Error::Damaged("audience column"));
                }
            }
        }
        Ok(())
    }

    /// Copies an audience's rows, which hold the writes of these authors. Tentative writes must be
    /// undone. Rows that were kept earlier stay in their place, since they have followed all that came.
    pub fn keep(
        &self,
        audience: Audience,
        authors: &[(CoveredWrites, LatestWrite)],
        read: ReadThrough,
    ) -> Result<()> {
        self.delete_from("circlestore__former_news", audience)?;
        if authors.is_empty() || !self.authors(audience)?.is_empty() {
            return Ok(());
        }
        if audience != Audience::Store {
            FormerCircle::new(self.tables, audience).keep(read)?;
        }
        (authors.iter()).try_for_each(|(it, latest)| self.put_author(audience, *it, *latest))?;
        let schema = self.tables.catalog().schema();
        self.tables.connection().execute(
            "REPLACE INTO circlestore__former_rows VALUES (?, ?, x'', ?)",
            (audience.to_string(), SCHEMA, schema.encode()),
        )?;
        let tables = schema.tables.iter();
        for table in tables.filter(|it| it.can_hold(audience) && it.past.dropped.is_none()) {
            let put = |row: &Row| self.put(audience, table, row).map(|()| true);
            self.tables.scan_in_order(table, audience, None, put)?;
        }
        Ok(())
    }

    /// Notes which of the store's deletes the circles' former rows have had, once all are kept. The device
    /// is about to leave its log for one that ends at `head`.
    pub fn keep_deaths(&self, head: Position) -> Result<()> {
        match self.audiences()?.iter().any(|it| *it != Audience::Store) {
            true => FormerCircle::keep_deaths(self.tables, head),
            false => Ok(()),
        }
    }

    /// Readies the rows that were kept earlier for another restored log. It comes before [`Self::keep`].
    pub fn keep_again(&self, read: ReadThrough) -> Result<()> {
        (self.audiences()?.into_iter())
            .try_for_each(|it| FormerCircle::new(self.tables, it).keep_again(read))
    }

    /// Erases an audience's former rows.
    pub fn forget(&self, audience: Audience) -> Result<()> {
        (TABLES.iter()).try_for_each(|table| self.delete_from(table, audience))?;
        if self.audiences()?.iter().all(|it| *it == Audience::Store) {
            let delete = "DELETE FROM circlestore__former_rows WHERE audience = ?";
            self.tables.connection().execute(delete, [ALL_CIRCLES])?;
        }
        Ok(())
    }

    /// The audiences that have former rows.
    pub fn audiences(&self) -> Result<Vec<Audience>> {
        let select = "SELECT DISTINCT audience FROM circlestore__former_authors";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let read = |row: &rusqlite::Row<'_>| row.get::<_, String>(0)?.parse().or(Err(DAMAGED));
        select.query_and_then([], read)?.collect()
    }

    /// How far each device had written to the audience, in its former rows.
    pub fn authors(&self, audience: Audience) -> Result<BTreeMap<DeviceId, CoveredWrites>> {
        let select = "SELECT device, write_sequence, writes FROM circlestore__former_authors WHERE audience = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let authors = select.query_map([audience.to_string()], read_author)?;
        authors
            .map(|it| Ok(it.map(|it| (it.author, it))?))
            .collect()
    }

    /// When the latest of an author's writes in the former rows was made.
    pub fn latest_write(&self, audience: Audience, author: DeviceId) -> Result<LatestWrite> {
        let select = "SELECT row FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let place = (audience.to_string(), LATEST_WRITES, author.0);
        let Some(bytes): Option<Vec<u8>> = select.query_row(place, |row| row.get(0)).optional()?
        else {
            return Ok(LatestWrite::default());
        };
        let (time, is_certain) = postcard::from_bytes(&bytes).or(Err(DAMAGED))?;
        Ok(LatestWrite { time, is_certain })
    }

    /// Notes that an audience's former rows hold this write.
    pub fn note_held(
        &self,
        audience: Audience,
        author: DeviceId,
        write: NumberedWrite,
    ) -> Result<()> {
        let insert = "REPLACE INTO circlestore__former_rows VALUES (?, ?, ?, ?)";
        let values = (
            audience.to_string(),
            HELD_WRITES,
            write.key(author),
            pack(Vec::new(), &write),
        );
        let mut insert = self.tables.connection().prepare_cached(insert)?;
        Ok(insert.execute(values).map(drop)?)
    }

    /// Whether the former rows are known to lack a write, because another has its number or has passed over that.
    fn holds_another(
        &self,
        audience: Audience,
        author: DeviceId,
        write: NumberedWrite,
    ) -> Result<bool> {
        let select = "SELECT row FROM circlestore__former_rows \
                      WHERE audience = ? AND table_id = ? AND key BETWEEN ? AND ? ORDER BY key LIMIT 1";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let mut first_between = |from: &[u8], through: &[u8]| -> Result<Option<NumberedWrite>> {
            let place = (audience.to_string(), HELD_WRITES, from, through);
            let bytes: Option<Vec<u8>> = select.query_row(place, |row| row.get(0)).optional()?;
            (bytes.map(|it| postcard::from_bytes(&it).or(Err(DAMAGED)))).transpose()
        };
        let key = write.key(author);
        let number = &key[..key.len() - write.short_id.len()];
        let next = first_between(number, &[&author.0[..], &[u8::MAX; 12]].concat())?;
        Ok(next.is_some_and(|it| it.previous < write.write_sequence)
            && first_between(&key, &key)?.is_none())
    }

    /// Says that the write at `position` is about to be folded, and has the former rows follow it if
    /// they lack it. `previous` is the sequence number of its author's write before it in the audience.
    /// `time` is when it was made. True if they seem to have it already.
    pub fn expect_write(
        &self,
        (audience, position): (Audience, Position),
        (author, id): (DeviceId, WriteId),
        (previous, write_sequence): (u64, u64),
        time: u64,
    ) -> Result<bool> {
        let select = "SELECT device, write_sequence, writes FROM circlestore__former_authors \
                      WHERE audience = ? AND device = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let held = select
            .query_row((audience.to_string(), author.0), read_author)
            .optional()?;
        let (reached, count) = held.map_or((0, 0), |it| (it.write_sequence, it.count));
        // An older copy of a device gives its new writes the numbers of lost ones. Their ids tell them apart
        // where those are known, and otherwise only a later time does.
        let write = NumberedWrite::new(id, (previous, write_sequence));
        let mut latest = self.latest_write(audience, author)?;
        let is_held = write_sequence <= reached
            && !latest.is_before(time)
            && !self.holds_another(audience, author, write)?;
        // If a load has passed over a write that they lack, they stay behind, which shows later.
        if is_held || previous > reached {
            return Ok(is_held);
        }
        latest.time = latest.time.max(time);
        let covered = CoveredWrites {
            author,
            write_sequence: write_sequence.max(reached),
            count: count + 1,
        };
        self.put_author(audience, covered, latest)?;
        // It may be read again. It says nothing of the numbers that the lost log had used, not even of its own:
        // the rows may hold the original's write of that number too, with no mark.
        let previous = write_sequence - u64::from(write_sequence > reached);
        self.note_held(audience, author, NumberedWrite { previous, ..write })?;
        let insert = "INSERT OR IGNORE INTO circlestore__former_news VALUES (?, ?)";
        self.tables
            .connection()
            .prepare_cached(insert)?
            .execute((sql(position), audience.to_string()))?;
        Ok(false)
    }

    /// Whether the former rows are yet to follow the write at `position`.
    pub(crate) fn expects(&self, audience: Audience, position: Position) -> Result<bool> {
        let select = "SELECT 1 FROM circlestore__former_news WHERE position = ? AND audience = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        Ok(select.exists((sql(position), audience.to_string()))?)
    }

    /// Makes the edits of a write in the former rows too, if they [expect](Self::expect_write) it.
    pub(crate) fn follow(
        &self,
        audience: Audience,
        position: Position,
        edits: &[RowEdit],
    ) -> Result<()> {
        let connection = self.tables.connection();
        let any = "SELECT 1 FROM circlestore__former_news WHERE position = ?";
        if !connection.prepare_cached(any)?.exists([sql(position)])? {
            return Ok(());
        }
        let take = "DELETE FROM circlestore__former_news WHERE position = ? AND audience = ?";
        if connection
            .prepare_cached(take)?
            .execute((sql(position), audience.to_string()))?
            == 0
        {
            return Ok(());
        }
        for edit in edits {
            let table = &self.tables.catalog().schema()[edit.table];
            match (&edit.old, &edit.new) {
                (None, Some(new)) => self.put(audience, table, new)?,
                (Some(old), Some(new)) => {
                    if let Some(former) = self.row(audience, table, old)? {
                        self.put(audience, table, &updated(table, former, old, new))?;
                    }
                }
                (Some(old), None) => self.remove(audience, table, old)?,
                (None, None) => {}
            }
        }
        Ok(())
    }

    /// Has the store's former rows take and note each value that an applied part has set, if they expect it.
    /// Its edits lack a value that the row had already, while the former row may have another.
    pub(crate) fn follow_values(&self, position: Position, part: &OpenedPart) -> Result<()> {
        if !self.expects(Audience::Store, position)? {
            return Ok(());
        }
        let insert = "REPLACE INTO circlestore__former_rows VALUES (?, ?, ?, x'')";
        let mut insert = self.tables.connection().prepare_cached(insert)?;
        for change in &part.changes {
            let named = self.tables.row_named_by(Audience::Store, change);
            let (RowChange::Update { values, .. }, Some((table, like))) = (change, named) else {
                continue;
            };
            let Some(row) = self.tables.row(table, &like)? else {
                continue;
            };
            let mut former = self.row(Audience::Store, table, &row)?;
            for id in table.changeable_columns(LATEST) {
                let is_set = values.iter().any(|it| it.0 == id && it.1 == row[id]);
                if is_set && table.columns[id].merge.goes_by_order_alone() {
                    insert.execute(followed_value(table, &row, id))?;
                    if let Some(value) = former.as_mut().and_then(|it| it.get_mut(id)) {
                        *value = row[id].clone();
                    }
                }
            }
            (former.iter()).try_for_each(|it| self.put(Audience::Store, table, it))?;
        }
        Ok(())
    }

    /// [Follows](Self::follow) a write that [puts newer values back](crate::Reorderer), but only for the values that
    /// the former rows have followed before. They had any other from the lost log, and may hold a later one.
    pub(crate) fn follow_reordering(&self, position: Position, edits: &[RowEdit]) -> Result<()> {
        let select = "SELECT 1 FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        let mut edits = edits.to_vec();
        for edit in &mut edits {
            let table = &self.tables.catalog().schema()[edit.table];
            if let (Some(old), Some(new)) = (&edit.old, &mut edit.new) {
                for id in table.changeable_columns(LATEST) {
                    if old[id] != new[id] && !select.exists(followed_value(table, new, id))? {
                        new[id] = old[id].clone();
                    }
                }
            }
        }
        self.follow(Audience::Store, position, &edits)
    }

    /// The schema that an audience's former rows were copied in. A folder of format 5 did not keep it.
    pub(crate) fn schema(&self, audience: Audience) -> Result<Option<Schema>> {
        let select = "SELECT row FROM circlestore__former_rows WHERE audience = ? AND table_id = ?";
        let place = (audience.to_string(), SCHEMA);
        let bytes: Option<Vec<u8>> = (self.tables.connection())
            .query_row(select, place, |row| row.get(0))
            .optional()?;
        let decode = |bytes: Vec<u8>| Schema::decode(&bytes).ok_or(DAMAGED);
        bytes.map(decode).transpose()
    }

    /// The former row that has the same key as `like`.
    pub(crate) fn row(&self, audience: Audience, table: &Table, like: &Row) -> Result<Option<Row>> {
        let select = "SELECT row FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key = ?";
        let mut select = self.tables.connection().prepare_cached(select)?;
        select
            .query_and_then(place(audience, table, like), read_row)?
            .next()
            .transpose()
    }

    /// Visits the audience's former rows of a table.
    pub(crate) fn scan(
        &self,
        audience: Audience,
        table: &Table,
        mut visit: impl FnMut(Row) -> Result<()>,
    ) -> Result<()> {
        let select = "SELECT row FROM circlestore__former_rows WHERE audience = ? AND table_id = ?";
        let mut select = self.tables.connection().prepare(select)?;
        let mut rows = select.query_and_then((audience.to_string(), table.id.0), read_row)?;
        rows.try_for_each(|row| visit(row?))
    }

    /// Takes out the rows of a write that had applied and has now lost, so that no restating brings them in. Its
    /// conflicts keep them. That can be done only if it had just inserted rows, and nothing has built on those.
    pub(crate) fn take_inserts_back(&self, audience: Audience, part: &OpenedPart) -> Result<()> {
        let (tables, catalog) = (self.tables, self.tables.catalog());
        if part.terms.purpose != WritePurpose::Edit
            || part.terms.rewrites_seen != catalog.schema().rewrites_through(LATEST)
        {
            return Ok(());
        }
        let mut inserted = BTreeMap::new();
        for change in &part.changes {
            let named = tables.row_named_by(audience, change);
            let (RowChange::Insert { .. }, Some((table, row))) = (change, named) else {
                return Ok(());
            };
            if table.merges_inserts || table.past.dropped.is_some() {
                return Ok(());
            }
            // Otherwise the log has another row with this key, or a later write had deleted it.
            if let (None, Some(was)) = (tables.row(table, &row)?, self.row(audience, table, &row)?)
            {
                if was != row {
                    return Ok(());
                }
                inserted.insert(Key::primary(table, &row), (table, row));
            }
        }
        let (mut values, mut children) = (BTreeSet::new(), BTreeSet::new());
        for (table, row) in inserted.values() {
            values.extend(catalog.referenced_values(table.id, row));
            children.extend(table.referenced_by.iter().map(|it| it.child));
        }
        let mut is_needed = false;
        for child in children.into_iter().map(|id| &catalog.schema()[id]) {
            self.scan(audience, child, |mut row| {
                row.extend(catalog.defaults(child.id).iter().skip(row.len()).cloned());
                is_needed |= !inserted.contains_key(&Key::primary(child, &row))
                    && parent_keys(child, &row, LATEST).any(|it| values.contains(&it));
                Ok(())
            })?;
        }
        if is_needed {
            return Ok(());
        }
        (inserted.values()).try_for_each(|(table, row)| self.remove(audience, table, row))
    }

    pub(super) fn remove(&self, audience: Audience, table: &Table, row: &Row) -> Result<()> {
        let delete =
            "DELETE FROM circlestore__former_rows WHERE audience = ? AND table_id = ? AND key = ?";
        let mut delete = self.tables.connection().prepare_cached(delete)?;
        Ok(delete.execute(place(audience, table, row)).map(drop)?)
    }

    pub(super) fn put(&self, audience: Audience, table: &Table, row: &Row) -> Result<()> {
        let insert = "REPLACE INTO circlestore__former_rows VALUES (?, ?, ?, ?)";
        let (audience, table, key) = place(audience, table, row);
        let values = (audience, table, key, pack(Vec::new(), row));
        self.tables
            .connection()
            .prepare_cached(insert)?
            .execute(values)?;
        Ok(())
    }

    fn put_author(&self, audience: Audience, it: CoveredWrites, latest: LatestWrite) -> Result<()> {
        let insert = "REPLACE INTO circlestore__former_rows VALUES (?, ?, ?, ?)";
        let latest = pack(Vec::new(), &(latest.time, latest.is_certain));
        let values = (audience.to_string(), LATEST_WRITES, it.author.0, latest);
        (self.tables.connection().prepare_cached(insert)?).execute(values)?;
        let insert = "REPLACE INTO circlestore__former_authors VALUES (?, ?, ?, ?)";
        let numbers = [it.write_sequence, it.count].map(u64::cast_signed);
        let values = (audience.to_string(), it.author.0, numbers[0], numbers[1]);
        self.tables
            .connection()
            .prepare_cached(insert)?
            .execute(values)?;
        Ok(())
    }

    fn delete_from(&self, table: &str, audience: Audience) -> Result<()> {
        let delete = format!("DELETE FROM {table} WHERE audience = ?");
        self.tables
            .connection()
            .execute(&delete, [audience.to_string()])?;
        Ok(())
    }
}

pub(super) const DAMAGED: Error = Error::Damaged("copy of former rows");

fn place(audience: Audience, table: &Table, row: &Row) -> (String, i64, Vec<u8>) {
    let key = pack(Vec::new(), &SortKey::new(table.sort_columns(), row));
    (audience.to_string(), table.id.0.into(), key)
}

fn followed_value(table: &Table, row: &Row, column: usize) -> (String, i64, [u8; 32]) {
    let (audience, table, key) = place(Audience::Store, table, row);
    let hash = digest("followed value", &(table, key, column, &row[column]));
    (audience, FOLLOWED_VALUES, hash.0)
}

fn read_row(row: &rusqlite::Row<'_>) -> Result<Row> {
    postcard::from_bytes(&row.get::<_, Vec<u8>>(0)?).or(Err(DAMAGED))
}

fn read_author(row: &rusqlite::Row<'_>) -> rusqlite::Result<CoveredWrites> {
    Ok(CoveredWrites {
        author: DeviceId(row.get(0)?),
        write_sequence: row.get::<_, i64>(1)?.cast_unsigned(),
        count: row.get::<_, i64>(2)?.cast_unsigned(),
    })
}

/// A former row after an update that was made to another version of it. A sum moves by as much.
fn updated(table: &Table, mut former: Row, old: &Row, new: &Row) -> Row {
    for id in table
        .changeable_columns(LATEST)
        .filter(|&id| old[id] != new[id])
    {
        let Some(value) = former.get_mut(id) else {
            continue;
        };
        *value = match (&*value, &old[id], &new[id]) {
            (Value::Integer(was), Value::Integer(old), Value::Integer(new))
                if table.columns[id].merge.is_kept_as_amount() =>
            {
                Value::Integer(was.saturating_add(new.saturating_sub(*old)))
            }
            _ => new[id].clone(),
        };
    }
    former
}
