//! Leaving a table's indexes until an import has written all its rows.
//!
//! An import writes rows in the order of their keys, but their index entries lie all over each
//! index. Made row by row, each such edit reads a page and writes it again, and that is most of the
//! cost of a large load. So the rows go into the table alone, through an [imposter](crate::state::imposters),
//! and the [edits of its indexes](crate::state::index_edits) are sorted and made afterwards. Each page of
//! an index is then visited once. Where a table has a rowid beside its key, the index of that key is
//! written along with the table, since the rows come in its order.
//!
//! That needs an index's entries to be made of a row's stored values. A table with any other kind of
//! index, or with a search index, keeps its indexes up row by row, unless all its rows are being
//! loaded. Then that index and the later ones are dropped, and created again. With a search index, all are.

use std::sync::Arc;

use rusqlite::{
    Connection, params_from_iter,
    types::{ToSqlOutput, ValueRef},
};
use serde::{Deserialize, Serialize};

use super::{
    births::{self, Chaining, HISTORY},
    inserts::{Inserts, ROWS_A_STATEMENT},
    tally::{Loaded, Tally},
};
use crate::{
    Error, Result, Rows, Value,
    order::{SortKey, take_exact},
    schema::{
        Collation, ColumnId, Rowid, Table, TableId, quote, rowid_ranges, without_primary_key,
    },
    state::{
        edit::{RowEdit, refusal},
        imposters::{IMPOSTER, KeyIndex},
        index_edits::{DAMAGED, EditBatch, SortedEdits},
        reference_history::ReferenceHistory,
        statements::Statements,
        tables::{Tables, primary_key, stored_values},
    },
    value::{Row, pack},
};

/// The indexes that an import has left for later.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeferredIndexes {
    /// The table that is being written alone, if one is.
    table: Option<BareTable>,
    /// Those whose edits are being noted, or have been.
    indexes: Vec<Index>,
    edits: SortedEdits,
    /// The statements that create the dropped ones, last first.
    dropped: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct BareTable {
    id: TableId,
    name: String,
    /// What follows its name in its CREATE TABLE.
    definition: String,
    key: Option<KeyIndex>,
    /// Its indexes are the last ones, from this one on.
    first_index: usize,
    #[serde(skip)]
    indexes: Option<Arc<BareIndexes>>,
    #[serde(skip)]
    statements: Option<Statements>,
    #[serde(skip)]
    inserts: Option<Inserts>,
    /// New rows that have yet to be inserted. There are none between steps.
    #[serde(skip)]
    waiting: Vec<Loaded>,
}

/// The indexes of the table that is being written alone, each with its place among the import's.
pub(super) struct BareIndexes(Vec<(u32, Index)>);

/// The rowid of a row that has been written alone, and the indexes that are owed its edit.
pub(super) type Owed = (i64, Arc<BareIndexes>);

#[derive(Clone, Serialize, Deserialize)]
struct Index {
    name: String,
    /// The indexed columns, and then the rowid or the rest of the primary key.
    terms: Vec<Term>,
    /// How many are indexed columns.
    indexed: usize,
    is_unique: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Term {
    /// `None` for a rowid that is not the key.
    column: Option<ColumnId>,
    collation: Collation,
    is_descending: bool,
}

/// The statements that edit one index.
struct IndexStatements {
    delete: String,
    inserts: Inserts,
    /// Fails if an entry has the same indexed values.
    claims: Inserts,
}

impl DeferredIndexes {
    /// Leaves a table's indexes for later, if they can be. With `has_all_rows` the import brings
    /// every row that the table will have.
    pub(crate) fn defer(
        &mut self,
        rows: &mut Rows,
        table: &Table,
        has_all_rows: bool,
    ) -> Result<()> {
        let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
        let create: String = rows
            .connection()
            .query_one(select, [&table.name], |row| row.get(0))?;
        let definition = create.strip_prefix(&format!("CREATE TABLE {}", quote(&table.name)));
        // Each commit queries a searched table, and SQLite may answer from any of its indexes.
        let definition = definition.filter(|_| !rows.searches().reads(table.id));
        let mut plain = definition.zip(plain_indexes(rows.connection(), table)?);
        // `CREATE INDEX` packs its pages full, so as few as possible are dropped.
        while plain.is_none()
            && has_all_rows
            && let Some(create) = rows.drop_last_index(table)?
        {
            self.dropped.push(create);
            plain = definition.zip(plain_indexes(rows.connection(), table)?);
        }
        match plain {
            Some((_, indexes)) if indexes.is_empty() => {}
            Some((definition, indexes)) => {
                let key = key_index(rows.connection(), table)?;
                self.table = Some(BareTable {
                    id: table.id,
                    name: table.name.clone(),
                    definition: match key {
                        Some(_) => without_primary_key(definition),
                        None => definition.into(),
                    },
                    key,
                    first_index: self.indexes.len(),
                    indexes: None,
                    statements: None,
                    inserts: None,
                    waiting: Vec::new(),
                });
                self.indexes.extend(indexes);
            }
            None => {}
        }
        self.prepare(rows)
    }

    /// Comes before the first [`Self::write`] of each step, since imposters do not outlast a
    /// connection.
    pub(crate) fn prepare(&self, rows: &mut Rows) -> Result<()> {
        self.table.as_ref().map_or(Ok(()), |table| {
            rows.declare_imposter(
                &table.imposter(),
                &table.name,
                &table.definition,
                table.key.as_ref(),
            )
        })
    }

    /// The quoted name under which the table can be searched by its key, with no index that is out of date.
    pub(crate) fn name_of(&self, table: &Table) -> String {
        let bare = self.table.as_ref().filter(|it| it.id == table.id);
        quote(&bare.map_or_else(|| table.name.clone(), BareTable::imposter))
    }

    /// The stored row with the primary key of `like`, found by no index that is out of date.
    pub(crate) fn row(
        &mut self,
        tables: Tables<'_>,
        table: &Table,
        like: &Row,
    ) -> Result<Option<Row>> {
        match self.table.as_mut().filter(|it| it.id == table.id) {
            Some(bare) => tables.row_by(bare.statements(tables), table, like),
            None => tables.row(table, like),
        }
    }

    /// Makes an edit that must keep every rule by itself. If its table's indexes are left for later,
    /// so is the rule that their values are unique.
    pub(super) fn write(&mut self, tables: Tables<'_>, edit: &RowEdit) -> Result<Option<Owed>> {
        let Some(bare) = self.table.as_mut().filter(|it| it.id == edit.table) else {
            return tables.write_one(edit).map(|()| None);
        };
        let (table, indexes) = (
            &tables.catalog().schema()[bare.id],
            bare.indexes(&self.indexes),
        );
        let statements = bare.statements(tables);
        let is_owed = indexes.0.iter().any(|(_, it)| it.is_changed_by(edit));
        let old_rowid = match edit
            .old
            .as_ref()
            .filter(|_| is_owed && table.rowid == Rowid::Local)
        {
            Some(old) => tables.rowid(statements, primary_key(table, old))?,
            None => None,
        };
        tables.write_one_by(statements, edit)?;
        let rowid = old_rowid.unwrap_or_else(|| tables.connection().last_insert_rowid());
        Ok(is_owed.then_some((rowid, indexes)))
    }

    fn write_now(&mut self, tables: Tables<'_>, tally: &mut Tally, edit: Loaded) -> Result<()> {
        let owed = self.write(tables, &edit.0)?;
        tally.add_edit(edit, owed);
        Ok(())
    }

    /// As [`Self::write`], for a new row that no later record will look for. It may wait for [`Self::insert_waiting`].
    pub(super) fn insert(
        &mut self,
        tables: Tables<'_>,
        tally: &mut Tally,
        edit: Loaded,
    ) -> Result<()> {
        let Some(bare) = self.table.as_mut().filter(|it| it.id == edit.0.table) else {
            return self.write_now(tables, tally, edit);
        };
        bare.waiting
            .reserve(4 * ROWS_A_STATEMENT - bare.waiting.len());
        bare.waiting.push(edit);
        if bare.waiting.len() >= 4 * ROWS_A_STATEMENT {
            self.insert_waiting(tables, tally)?;
        }
        Ok(())
    }

    /// Comes at the end of each step, and before another table's indexes are deferred.
    pub(super) fn insert_waiting(&mut self, tables: Tables<'_>, tally: &mut Tally) -> Result<()> {
        let Some(bare) = self.table.as_mut().filter(|it| !it.waiting.is_empty()) else {
            return Ok(());
        };
        let (connection, table) = (tables.connection(), &tables.catalog().schema()[bare.id]);
        let (edits, name) = (std::mem::take(&mut bare.waiting), quote(&bare.imposter()));
        let mut largest = 0_i64;
        if table.rowid == Rowid::Local {
            let select = format!("SELECT coalesce(max(_rowid_), 0) FROM {name}");
            largest = connection
                .prepare_cached(&select)?
                .query_one([], |row| row.get(0))?;
        }
        // SQLite numbers the rows on from there, unless it runs out of numbers.
        if largest > i64::MAX / 2 {
            return (edits.into_iter()).try_for_each(|it| self.write_now(tables, tally, it));
        }
        // The first row starts this device's range, and SQLite numbers the others on from there.
        if table.rowid == Rowid::Local && largest < rowid_ranges::RANGES.start {
            bare.waiting = edits;
            let first = bare.waiting.remove(0);
            self.write_now(tables, tally, first)?;
            return self.insert_waiting(tables, tally);
        }
        let inserts = bare.inserts.get_or_insert_with(|| {
            let stored = table.columns.iter().filter(|it| it.is_stored());
            let names = Vec::from_iter(stored.map(|it| quote(&it.name)));
            Inserts::new(&format!("{name} ({})", names.join(", ")), names.len())
        });
        inserts.run(connection, &edits, |(it, _)| {
            it.new
                .iter()
                .flat_map(|row| stored_values(table, row))
                .map(Into::into)
        })?;
        if table.rowid == Rowid::Local
            && connection.last_insert_rowid() != largest + edits.len() as i64
        {
            return Err(Error::Damaged("index"));
        }
        let indexes = bare.indexes(&self.indexes);
        for (edit, rowid) in edits.into_iter().zip(largest + 1..) {
            tally.add_edit(edit, Some((rowid, indexes.clone())));
        }
        Ok(())
    }

    /// Makes up to `limit` of the edits, or creates one index again. True once every index is whole,
    /// and the [reference history](super::births) too.
    /// After an error, roll back.
    pub(crate) fn catch_up(&mut self, rows: &mut Rows, limit: usize) -> Result<bool> {
        self.table = None;
        if !self.edit_some(rows, limit)? {
            return Ok(false);
        }
        self.indexes.clear();
        rows.forget_imposters();
        let Some(create) = self.dropped.pop() else {
            return Ok(true);
        };
        rows.note_schema_change();
        let created = rows.connection().execute_batch(&create);
        created
            .map(|()| false)
            .map_err(|error| refusal("an index", error))
    }

    fn edit_some(&mut self, rows: &mut Rows, limit: usize) -> Result<bool> {
        let mut target = rows.load_target();
        let connection = target.tables().connection();
        target.index_edits().flush(connection)?;
        let mut in_hand: Option<(u32, IndexStatements)> = None;
        let (mut group, mut made) = (EditBatch::default(), 0);
        while made < limit {
            let Some((key, _)) = self.edits.peek(rows.connection())? else {
                return Ok(true);
            };
            let start = *key.first_chunk().ok_or(DAMAGED)?;
            let number = u32::from_be_bytes(start);
            if number == HISTORY {
                return chain_some(rows.connection(), &mut self.edits, limit);
            }
            let index = self.indexes.get(number as usize).ok_or(DAMAGED)?;
            let (_, statements) = match &mut in_hand {
                Some(known) if known.0 == number => known,
                other => other.insert((number, index.declare_imposters(rows)?)),
            };
            group.clear();
            while group.len() < 16 * ROWS_A_STATEMENT
                && let Some((key, rest)) = self.edits.peek(rows.connection())?
                && key.starts_with(&start)
            {
                group.push(key, rest);
                self.edits.pass();
            }
            index.edit(rows.connection(), statements, &group)?;
            made += group.len();
        }
        Ok(false)
    }
}

impl BareIndexes {
    /// Notes what an edit of the row with this rowid does to them.
    ///
    /// Edits sort in the order of their index, or against it where it descends. Among those with the same indexed values the
    /// deletes come first, so a unique value is free before it is claimed.
    pub(super) fn note_edits(&self, noted: &mut EditBatch, edit: &RowEdit, rowid: i64) {
        let (rowid, mut key) = (
            Value::from(rowid),
            SortKey::from_bytes(Vec::with_capacity(128)),
        );
        for (number, index) in self.0.iter().filter(|it| it.1.is_changed_by(edit)) {
            for (is_insert, row) in [(false, &edit.old), (true, &edit.new)] {
                let Some(row) = row else { continue };
                let entry =
                    || (index.terms.iter()).map(|it| it.column.map_or(&rowid, |id| &row[id]));
                let mut is_exact = true;
                key.restart(&number.to_be_bytes());
                for (place, (term, value)) in index.terms.iter().zip(entry()).enumerate() {
                    key.push(value, term.collation);
                    is_exact &= SortKey::keeps_exactly(value, term.collation);
                    if place + 1 == index.indexed {
                        key.push_byte(is_insert.into());
                    }
                }
                let rest =
                    (!is_exact).then(|| pack(Vec::new(), &(is_insert, Vec::from_iter(entry()))));
                noted.push(key.as_bytes(), &rest.unwrap_or_default());
            }
        }
    }
}

/// Appends about `limit` pages to the reference history. True once there are no more.
fn chain_some(connection: &Connection, edits: &mut SortedEdits, limit: usize) -> Result<bool> {
    let (mut chaining, mut effort) = (Chaining::new(ReferenceHistory(connection))?, 0);
    while let Some(edit) = edits.peek(connection)? {
        let (position, ordinal, body) = births::parts(edit).ok_or(DAMAGED)?;
        let body = body.to_vec();
        edits.pass();
        let next = edits.peek(connection)?.and_then(births::parts);
        effort += 1 + body.len() / 400;
        if chaining.add((position, ordinal, &body), next.map(|it| (it.0, it.1)))? && effort >= limit
        {
            return Ok(false);
        }
    }
    Ok(true)
}

impl BareTable {
    fn indexes(&mut self, all: &[Index]) -> Arc<BareIndexes> {
        let own = || {
            (0..)
                .zip(all.iter().cloned())
                .skip(self.first_index)
                .collect()
        };
        (self
            .indexes
            .get_or_insert_with(|| BareIndexes(own()).into()))
        .clone()
    }

    fn imposter(&self) -> String {
        format!("{IMPOSTER}{}", self.name)
    }

    fn statements(&mut self, tables: Tables<'_>) -> &Statements {
        let through = || {
            tables
                .catalog()
                .statements(self.id)
                .through(&quote(&format!("{IMPOSTER}{}", self.name)))
        };
        self.statements.get_or_insert_with(through)
    }
}

impl Index {
    fn is_changed_by(&self, edit: &RowEdit) -> bool {
        let mut columns = self.terms.iter().flat_map(|it| it.column);
        (edit.old.as_ref().zip(edit.new.as_ref()))
            .is_none_or(|(old, new)| columns.any(|id| old[id] != new[id]))
    }

    /// Makes some edits, which are in order.
    fn edit(
        &self,
        connection: &Connection,
        statements: &IndexStatements,
        edits: &EditBatch,
    ) -> Result<()> {
        let inexact = |(_, rest): (&[u8], &[u8])| {
            (!rest.is_empty())
                .then(|| postcard::from_bytes(rest))
                .transpose()
        };
        let inexact: Vec<Option<(bool, Row)>> = edits
            .iter()
            .map(inexact)
            .collect::<Result<_, _>>()
            .or(Err(DAMAGED))?;
        let (mut values, mut actions) = (
            Vec::with_capacity(edits.len() * self.terms.len()),
            Vec::new(),
        );
        for ((key, _), inexact) in edits.iter().zip(&inexact) {
            let start = values.len();
            let is_insert = match inexact {
                Some((is_insert, entry)) if entry.len() == self.terms.len() => {
                    values.extend(entry.iter().map(ValueRef::from));
                    *is_insert
                }
                Some(_) => return Err(DAMAGED),
                None => self.read_key(key, &mut values).ok_or(DAMAGED)?,
            };
            let is_claim =
                self.is_unique && !values[start..start + self.indexed].contains(&ValueRef::Null);
            actions.push(is_insert.then_some(is_claim));
        }
        let entries = Vec::from_iter(
            actions
                .into_iter()
                .zip(values.chunks_exact(self.terms.len())),
        );
        for alike in entries.chunk_by(|one, other| one.0 == other.0) {
            if let Some(is_claim) = alike[0].0 {
                let inserts = if is_claim {
                    &statements.claims
                } else {
                    &statements.inserts
                };
                inserts.run(connection, alike, |it| it.1.iter().copied())?;
                continue;
            }
            let mut delete = connection.prepare_cached(&statements.delete)?;
            for (_, entry) in alike {
                if delete.execute(params_from_iter(
                    entry.iter().copied().map(ToSqlOutput::Borrowed),
                ))? != 1
                {
                    return Err(Error::Damaged("index"));
                }
            }
        }
        Ok(())
    }

    /// Appends the entry that an edit's key spells exactly, and returns whether the edit inserts it.
    fn read_key<'k>(&self, key: &'k [u8], values: &mut Vec<ValueRef<'k>>) -> Option<bool> {
        let (mut rest, mut is_insert) = (key.get(size_of::<u32>()..)?, false);
        for place in 1..=self.terms.len() {
            values.push(take_exact(&mut rest)?);
            if place == self.indexed {
                is_insert = *rest.split_off_first()? == 1;
            }
        }
        Some(is_insert)
    }

    /// A table without a rowid has the same b-tree as an index on its columns. One imposter has all
    /// the terms as its key. A second has only the indexed ones, so that SQLite refuses a duplicate.
    fn declare_imposters(&self, rows: &mut Rows) -> Result<IndexStatements> {
        let list = |count: usize, separator: &str, each: fn(usize, &Term) -> String| {
            let terms = self.terms.iter().enumerate().take(count);
            let items: Vec<_> = terms.map(|(place, term)| each(place, term)).collect();
            items.join(separator)
        };
        let all = self.terms.len();
        let columns = list(all, ", ", |place, term| {
            format!("c{place} COLLATE {}", term.collation.sql())
        });
        let mut declare = |role: &str, key_length: usize| {
            let key = list(key_length, ", ", |place, term| {
                format!(
                    "c{place} {}",
                    if term.is_descending { "DESC" } else { "ASC" }
                )
            });
            // No table of an app's has a name that starts so.
            let name = format!("{IMPOSTER}circlestore__{role}_{}", self.name);
            let definition = format!("({columns}, PRIMARY KEY ({key})) WITHOUT ROWID");
            rows.declare_imposter(&name, &self.name, &definition, None)
                .map(|()| quote(&name))
        };
        let (entries, claims) = (declare("entries", all)?, declare("claims", self.indexed)?);
        let is_it = list(all, " AND ", |place, _| format!("c{place} IS ?"));
        Ok(IndexStatements {
            delete: format!("DELETE FROM {entries} WHERE {is_it}"),
            inserts: Inserts::new(&entries, all),
            claims: Inserts::new(&claims, all),
        })
    }
}

/// `None` where the table's own b-tree is in the order of its key.
fn key_index(connection: &Connection, table: &Table) -> Result<Option<KeyIndex>> {
    if table.rowid != Rowid::Local {
        return Ok(None);
    }
    let select = "
        SELECT list.name, group_concat(
            format('\"%w\" COLLATE %s %s', term.name, term.coll, iif(term.desc, 'DESC', 'ASC')) ORDER BY term.seqno)
        FROM pragma_index_list(?) AS list, pragma_index_xinfo(list.name) AS term
        WHERE list.origin = 'pk' AND term.key";
    let (name, terms) = connection.query_one(select, [&table.name], |row| row.try_into())?;
    Ok(Some(KeyIndex { name, terms }))
}

/// The table's indexes other than its primary key's, unless one is partial, or is on an expression or
/// a generated column.
fn plain_indexes(connection: &Connection, table: &Table) -> Result<Option<Vec<Index>>> {
    let mut list = connection.prepare_cached(
        "SELECT name, \"unique\", partial OR origin <> 'c' FROM pragma_index_list(?)
         WHERE origin <> 'pk'",
    )?;
    let mut describe = connection.prepare_cached(
        "SELECT cid, name, coll, desc, key FROM pragma_index_xinfo(?) ORDER BY seqno",
    )?;
    let mut indexes = Vec::new();
    for listed in list.query_map([&table.name], |row| row.try_into())? {
        let (name, is_unique, is_special): (String, bool, bool) = listed?;
        let (mut terms, mut indexed) = (Vec::new(), 0);
        for described in describe.query_map([&name], |row| row.try_into())? {
            let (cid, name, collation, is_descending, is_indexed): (
                i64,
                Option<String>,
                String,
                bool,
                bool,
            ) = described?;
            let is_rowid = cid == -1;
            let column = match name {
                None if is_rowid => table.rowid_column(),
                name => name.and_then(|name| table.column_named(&name)),
            };
            let is_plain =
                !is_special && column.map_or(is_rowid, |id| table.columns[id].is_stored());
            let collation = [Collation::Binary, Collation::NoCase, Collation::RTrim]
                .into_iter()
                .find(|it| it.sql().eq_ignore_ascii_case(&collation));
            let Some(collation) = collation.filter(|_| is_plain) else {
                return Ok(None);
            };
            terms.push(Term {
                column,
                collation,
                is_descending,
            });
            indexed += usize::from(is_indexed);
        }
        indexes.push(Index {
            name,
            terms,
            indexed,
            is_unique,
        });
    }
    Ok(Some(indexes))
}
