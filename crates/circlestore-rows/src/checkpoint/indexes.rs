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

use rusqlite::{Connection, params_from_iter};
use serde::{Deserialize, Serialize};

use super::{
    births::{self, Chaining, HISTORY},
    inserts::{Inserts, ROWS_A_STATEMENT},
};
use crate::{
    Error, Result, Rows, Value,
    order::SortKey,
    schema::{
        Collation, ColumnId, Rowid, Table, TableId, quote, rowid_ranges, without_primary_key,
    },
    state::{
        edit::{RowEdit, refusal},
        imposters::{IMPOSTER, KeyIndex},
        index_edits::{IndexEdit, SortedEdits, UnsortedEdits},
        reference_history::ReferenceHistory,
        statements::Statements,
        tables::{Tables, primary_key, stored_values},
    },
    value::{Row, memory_of},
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
    statements: Option<Statements>,
    #[serde(skip)]
    inserts: Option<Inserts>,
    /// New rows that have yet to be inserted. There are none between steps.
    #[serde(skip)]
    waiting: Vec<RowEdit>,
}

#[derive(Serialize, Deserialize)]
struct Index {
    name: String,
    /// The indexed columns, and then the rowid or the rest of the primary key.
    terms: Vec<Term>,
    /// How many are indexed columns.
    indexed: usize,
    is_unique: bool,
}

#[derive(Serialize, Deserialize)]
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
    pub(crate) fn write(
        &mut self,
        tables: Tables<'_>,
        noted: &mut UnsortedEdits,
        edit: &RowEdit,
    ) -> Result<()> {
        let Some(bare) = self.table.as_mut().filter(|it| it.id == edit.table) else {
            return tables.write_one(edit);
        };
        let (table, first_index) = (&tables.catalog().schema()[bare.id], bare.first_index);
        let statements = bare.statements(tables);
        let is_edited = |(_, index): &(u32, &Index)| match (&edit.old, &edit.new) {
            (Some(old), Some(new)) => {
                (index.terms.iter().flat_map(|it| it.column)).any(|id| old[id] != new[id])
            }
            _ => true,
        };
        let mut edited = (0..).zip(&self.indexes).skip(first_index).filter(is_edited);
        let needs_rowid = table.rowid == Rowid::Local && edited.clone().next().is_some();
        let old_rowid = match edit.old.as_ref().filter(|_| needs_rowid) {
            Some(old) => tables.rowid(statements, primary_key(table, old))?,
            None => None,
        };
        tables.write_one_by(statements, edit)?;
        let rowid = old_rowid.unwrap_or_else(|| tables.connection().last_insert_rowid());
        edited.try_for_each(|it| note_edits(tables.connection(), noted, it, edit, rowid))
    }

    /// As [`Self::write`], for a new row that no later record will look for. It may wait for [`Self::insert_waiting`].
    pub(crate) fn insert(
        &mut self,
        tables: Tables<'_>,
        noted: &mut UnsortedEdits,
        edit: RowEdit,
    ) -> Result<()> {
        let Some(bare) = self.table.as_mut().filter(|it| it.id == edit.table) else {
            return tables.write_one(&edit);
        };
        bare.waiting.push(edit);
        if bare.waiting.len() >= 4 * ROWS_A_STATEMENT {
            self.insert_waiting(tables, noted)?;
        }
        Ok(())
    }

    /// Comes at the end of each step, and before another table's indexes are deferred.
    pub(crate) fn insert_waiting(
        &mut self,
        tables: Tables<'_>,
        noted: &mut UnsortedEdits,
    ) -> Result<()> {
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
            return edits
                .iter()
                .try_for_each(|it| self.write(tables, noted, it));
        }
        // The first row starts this device's range, and SQLite numbers the others on from there.
        if table.rowid == Rowid::Local && largest < rowid_ranges::RANGES.start {
            let mut edits = edits;
            bare.waiting = edits.split_off(1);
            self.write(tables, noted, &edits[0])?;
            return self.insert_waiting(tables, noted);
        }
        let inserts = bare.inserts.get_or_insert_with(|| {
            let stored = table.columns.iter().filter(|it| it.is_stored());
            let names = Vec::from_iter(stored.map(|it| quote(&it.name)));
            Inserts::new(&format!("{name} ({})", names.join(", ")), names.len())
        });
        inserts.run(connection, &edits, |it| {
            it.new.iter().flat_map(|row| stored_values(table, row))
        })?;
        if table.rowid == Rowid::Local
            && connection.last_insert_rowid() != largest + edits.len() as i64
        {
            return Err(Error::Damaged("index"));
        }
        for (edit, rowid) in edits.iter().zip(largest + 1..) {
            let mut indexes = (0..).zip(&self.indexes).skip(bare.first_index);
            indexes.try_for_each(|it| note_edits(connection, noted, it, edit, rowid))?;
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
        let indexes = &self.indexes;
        let key_of = |edit: &IndexEdit| {
            if edit.index == HISTORY {
                return births::sort_key(edit);
            }
            let index = indexes.get(edit.index as usize)?;
            (edit.entry.len() == index.terms.len())
                .then(|| index.key_of((edit.index, edit.is_insert), &edit.entry))
        };
        let mut in_hand: Option<(u32, IndexStatements)> = None;
        let (mut entries, mut made) = (Vec::new(), 0);
        while made < limit {
            let Some(edit) = self.edits.next(rows.connection(), &key_of)? else {
                return Ok(true);
            };
            if edit.index == HISTORY {
                return chain_some(rows.connection(), (edit, &mut self.edits), limit);
            }
            let index = &indexes[edit.index as usize];
            let (_, statements) = match &mut in_hand {
                Some(known) if known.0 == edit.index => known,
                other => other.insert((edit.index, index.declare_imposters(rows)?)),
            };
            if !edit.is_insert {
                let mut delete = rows.connection().prepare_cached(&statements.delete)?;
                if delete.execute(params_from_iter(&edit.entry))? != 1 {
                    return Err(Error::Damaged("index"));
                }
                made += 1;
                continue;
            }
            let is_claim = index.is_claimed_by(&edit.entry);
            let is_alike = |next: &IndexEdit| {
                next.index == edit.index
                    && next.is_insert
                    && index.is_claimed_by(&next.entry) == is_claim
            };
            let can_wait = self.edits.peek().is_some_and(is_alike);
            entries.push(edit.entry);
            if !can_wait || entries.len() == ROWS_A_STATEMENT {
                let inserts = if is_claim {
                    &statements.claims
                } else {
                    &statements.inserts
                };
                inserts.run(rows.connection(), &entries, |it| it.iter())?;
                made += entries.len();
                entries.clear();
            }
        }
        Ok(false)
    }
}

/// Notes what an edit of the row with this rowid does to one index.
fn note_edits(
    connection: &Connection,
    noted: &mut UnsortedEdits,
    (number, index): (u32, &Index),
    edit: &RowEdit,
    rowid: i64,
) -> Result<()> {
    let rowid = Value::from(rowid);
    for (is_insert, row) in [(false, &edit.old), (true, &edit.new)] {
        let Some(row) = row else { continue };
        let entry = Vec::from_iter(
            index
                .terms
                .iter()
                .map(|it| it.column.map_or(&rowid, |id| &row[id])),
        );
        let key = index.key_of((number, is_insert), entry.iter().copied());
        noted.push(connection, &key, (number, is_insert, &entry))?;
    }
    Ok(())
}

/// Appends about `limit` pages to the reference history, beginning with `edit`. True once there are no more.
fn chain_some(
    connection: &Connection,
    (mut edit, edits): (IndexEdit, &mut SortedEdits),
    limit: usize,
) -> Result<bool> {
    let (mut chaining, mut effort) = (Chaining::new(ReferenceHistory(connection))?, 0);
    loop {
        effort += 1 + memory_of(&edit.entry) / 400;
        if chaining.add(&edit, edits.peek())? && effort >= limit {
            return Ok(false);
        }
        match edits.next(connection, &births::sort_key)? {
            Some(next) => edit = next,
            None => return Ok(true),
        }
    }
}

impl BareTable {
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
    /// Edits sort in the order of the index, or against it where it descends. Among those with the
    /// same indexed values the deletes come first, so a unique value is free before it is claimed.
    fn key_of<'v>(
        &self,
        (number, is_insert): (u32, bool),
        entry: impl IntoIterator<Item = &'v Value>,
    ) -> SortKey {
        let mut key = SortKey::from_bytes(Vec::with_capacity(96));
        key.push(&i64::from(number).into(), Collation::Binary);
        for (place, (term, value)) in self.terms.iter().zip(entry).enumerate() {
            key.push(value, term.collation);
            if place + 1 == self.indexed {
                key.push(&i64::from(is_insert).into(), Collation::Binary);
            }
        }
        key
    }

    fn is_claimed_by(&self, entry: &Row) -> bool {
        self.is_unique && !entry[..self.indexed].iter().any(Value::is_null)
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
