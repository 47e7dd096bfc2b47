//! Search indexes that keep no copy of their text, and read it from the synced table.
//!
//! To remove an entry, FTS5 must be given exactly the text that it was made from. The row has changed
//! by then, so the preupdate hook keeps what each row held when the transaction first touched it. That
//! is what the index has, since each commit leaves the two level. Where the hook has not seen a change,
//! the index is built again.

use std::collections::BTreeMap;

use rusqlite::{Connection, OptionalExtension, hooks::PreUpdateCase, params_from_iter};

use super::sides;
use crate::{
    Error, Result, Value,
    schema::{
        Schema, quote,
        search::{ContentColumns, SearchPlan},
    },
    state::tables::read_row,
    value::{Row, pack},
};

/// A transaction that changes more indexed text than this has its indexes built again instead.
const MOST_BYTES: usize = 16 << 20;
const BYTES_BESIDE_A_ROW: usize = 64;

/// The statements that keep one such index.
pub(super) struct ExternalContent {
    name: String,
    table: String,
    /// Where the table has each of the index's columns.
    places: Vec<usize>,
    select: String,
    insert: String,
    delete: String,
}

/// The indexed values that each touched row had at the last commit, by rowid. `None` if there was no
/// such row.
pub(super) type CommittedRows = BTreeMap<i64, Option<Row>>;

/// What the preupdate hook keeps for all such indexes.
#[derive(Clone, Default)]
pub(crate) struct CommittedText {
    indexes: Vec<WatchedTable>,
    bytes: usize,
}

#[derive(Clone)]
struct WatchedTable {
    index: String,
    table: String,
    places: Vec<usize>,
    /// `None` once a row could not be kept.
    rows: Option<CommittedRows>,
}

/// When an index is brought level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// Before one of the app's statements. Its write will be taken back, and this with it.
    InAWrite,
    AtTheCommit,
}

impl CommittedText {
    pub(super) fn of<'i>(indexes: impl Iterator<Item = &'i ExternalContent>) -> Self {
        let watch = |index: &ExternalContent| WatchedTable {
            index: index.name.clone(),
            table: index.table.clone(),
            places: index.places.clone(),
            rows: Some(CommittedRows::new()),
        };
        Self {
            indexes: indexes.map(watch).collect(),
            bytes: 0,
        }
    }

    pub(crate) fn note(&mut self, table: &str, case: &PreUpdateCase) {
        for watched in self.indexes.iter_mut().filter(|it| it.table == table) {
            let added = watched.note(case);
            self.bytes += added.unwrap_or(0);
            if added.is_none() || self.bytes > MOST_BYTES {
                watched.rows = None;
            }
        }
    }

    /// Whether no row has been touched.
    pub(crate) fn is_empty(&self) -> bool {
        let is_untouched = |it: &WatchedTable| it.rows.as_ref().is_some_and(|it| it.is_empty());
        self.indexes.iter().all(is_untouched)
    }

    /// Takes the rows, and goes on watching the same tables.
    pub(crate) fn take(&mut self) -> Self {
        let take = |it: &mut WatchedTable| WatchedTable {
            rows: it.rows.replace(CommittedRows::new()),
            ..it.clone()
        };
        Self {
            indexes: self.indexes.iter_mut().map(take).collect(),
            bytes: std::mem::take(&mut self.bytes),
        }
    }

    pub(super) fn rows_of(&self, index: &str) -> Option<&CommittedRows> {
        let watched = self.indexes.iter().find(|it| it.index == index)?;
        watched.rows.as_ref()
    }
}

impl WatchedTable {
    /// Returns how many more bytes are kept, or `None` if the row could not be.
    fn note(&mut self, case: &PreUpdateCase) -> Option<usize> {
        let (rows, (old, new), mut bytes) = (self.rows.as_mut()?, sides(case)?, 0);
        if let Some(old) = old.filter(|it| !rows.contains_key(&it.get_old_row_id())) {
            let value = |&at: &usize| Value::from_sql(old.get_old_column_value(at as i32).ok()?);
            let row: Row = self.places.iter().map(value).collect::<Option<_>>()?;
            bytes += BYTES_BESIDE_A_ROW + row.iter().map(Value::size).sum::<usize>();
            rows.insert(old.get_old_row_id(), Some(row));
        }
        if let Some(new) = new {
            rows.entry(new.get_new_row_id()).or_default();
        }
        Some(bytes)
    }
}

impl ExternalContent {
    pub(super) fn new(schema: &Schema, plan: &SearchPlan, content: &ContentColumns) -> Self {
        let (table, index) = (&schema[content.table], quote(&plan.name));
        let names = content.columns.iter();
        let names: Vec<_> = names.map(|&id| quote(&table.columns[id].name)).collect();
        let (marks, names) = (", ?".repeat(names.len()), names.join(", "));
        Self {
            name: plan.name.clone(),
            table: table.name.clone(),
            places: (content.columns.iter())
                .filter_map(|&id| table.place_of(id))
                .collect(),
            select: format!(
                "SELECT {names} FROM {} WHERE _rowid_ = ?",
                quote(&table.name)
            ),
            insert: format!("INSERT INTO {index} (rowid, {names}) VALUES (?{marks})"),
            delete: format!(
                "INSERT INTO {index} ({index}, rowid, {names}) VALUES ('delete', ?{marks})"
            ),
        }
    }

    /// Without `committed`, the index is built again.
    pub(super) fn level(
        &self,
        db: &Connection,
        committed: Option<&CommittedRows>,
        occasion: Occasion,
    ) -> Result<()> {
        let Some(committed) = committed else {
            let index = quote(&self.name);
            db.execute(
                &format!("INSERT INTO {index} ({index}) VALUES ('rebuild')"),
                [],
            )?;
            return Ok(());
        };
        for (&rowid, committed) in committed {
            let mut select = db.prepare_cached(&self.select)?;
            let now = select.query([rowid])?.next()?.map(read_row).transpose()?;
            let early = match occasion {
                Occasion::InAWrite => self.exchange_early_entry(db, rowid, &now)?,
                Occasion::AtTheCommit => None,
            };
            let indexed = early.as_ref().unwrap_or(committed);
            if *indexed == now {
                continue;
            }
            for (sql, row) in [(&self.delete, indexed), (&self.insert, &now)] {
                let Some(row) = row else { continue };
                let rowid = Value::Integer(rowid);
                db.prepare_cached(sql)?
                    .execute(params_from_iter([&rowid].into_iter().chain(row)))?;
            }
        }
        Ok(())
    }

    /// Notes that a write has had this row indexed as it is `now`, and returns what it had it indexed
    /// as before. The note is in the database, so that it follows the app's savepoints as the index does.
    fn exchange_early_entry(
        &self,
        db: &Connection,
        rowid: i64,
        now: &Option<Row>,
    ) -> Result<Option<Option<Row>>> {
        let select = "SELECT entry FROM circlestore__indexed_early WHERE name = ? AND id = ?";
        let earlier: Option<Vec<u8>> = (db.prepare_cached(select)?)
            .query_row((&self.name, rowid), |row| row.get(0))
            .optional()?;
        let entry = pack(Vec::new(), now);
        if earlier.as_ref() != Some(&entry) {
            let note = "REPLACE INTO circlestore__indexed_early VALUES (?, ?, ?)";
            db.prepare_cached(note)?
                .execute((&self.name, rowid, entry))?;
        }
        let earlier = earlier.map(|it| postcard::from_bytes(&it)).transpose();
        earlier.or(Err(Error::Damaged("search index")))
    }
}
