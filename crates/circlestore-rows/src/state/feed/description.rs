//! The schema as a consumer is told it, and changes in those terms.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{DAMAGED, unpack};
use crate::{
    Result, Value,
    schema::{ColumnId, Schema, Table, TableId},
    state::tables::Tables,
    value::{Row, pack},
};

/// One of the app's tables.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedTable {
    /// It stays the same through renames, and no other table of the store has it.
    pub id: String,
    /// What it is called.
    pub name: String,
    /// All but the generated ones. A table with no primary key has its hidden key here too.
    pub columns: Vec<FeedColumn>,
    /// The ids of the tables that had its name when they were dropped.
    #[serde(skip)]
    pub replaces: Vec<String>,
    number: TableId,
}

/// One column of a [`FeedTable`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedColumn {
    /// It stays the same through renames, and no other column of the table has it.
    pub id: String,
    /// What it is called.
    pub name: String,
    /// Its type, as the schema spells it.
    pub declared_type: String,
    /// Whether it is part of the primary key.
    pub is_key: bool,
    /// What it holds in the rows from before it was added.
    pub earlier_value: Value,
    /// The ids of the table's columns that had its name when they were dropped.
    #[serde(skip)]
    pub replaces: Vec<String>,
    number: ColumnId,
}

/// Every table that has not been dropped.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Description(pub Vec<Arc<FeedTable>>);

/// The ids of the tables and columns whose values the store still has, there or in a rebuilt table.
#[derive(Default)]
pub(super) struct KeptValues {
    columns: BTreeMap<String, BTreeSet<String>>,
    /// The tables that have lost a column of their key. A change means nothing without that, so theirs go. They
    /// are still described, or a consumer would take them for dropped ahead of their rebuild.
    keyless: BTreeSet<String>,
}

impl KeptValues {
    pub fn of(schema: &Schema) -> Self {
        let mut kept = Self::default();
        for table in &schema.tables {
            let columns = (0..table.columns.len()).filter(|&id| schema.keeps_values_of(table, id));
            let mut columns = BTreeSet::from_iter(columns);
            if columns.is_empty() {
                continue;
            }
            columns.extend(table.hidden_key());
            for key in &table.primary_key {
                if columns.insert(key.column) {
                    kept.keyless.insert(table_id(table));
                }
            }
            let ids = columns.into_iter().map(|id| column_id(table, id));
            kept.columns.insert(table_id(table), ids.collect());
        }
        kept
    }

    /// Whether no change in those terms has anything to erase.
    pub fn cover(&self, description: &Description) -> bool {
        description.kept_by(self) == *description
            && (description.0.iter()).all(|it| !self.keyless.contains(&it.id))
    }
}

/// A table's place in a [`Description`], and a row before and after. A record's body is a run of these.
pub(super) type StoredChange = (usize, Option<Row>, Option<Row>);

impl Description {
    pub fn of(tables: Tables<'_>) -> Result<Self> {
        let all = tables.catalog().schema().tables.iter();
        let present = all.filter(|table| table.past.dropped.is_none());
        let described = present.map(|table| describe(tables, table).map(Arc::new));
        described.collect::<Result<_>>().map(Self)
    }

    pub fn encode(&self) -> Vec<u8> {
        pack(Vec::new(), &Vec::from_iter(self.0.iter().map(|it| &**it)))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let tables: Vec<FeedTable> = unpack(bytes)?;
        Ok(Self(tables.into_iter().map(Arc::new).collect()))
    }

    /// Says what each table and column replaces. A drop takes its subject out of the unread descriptions, and with it
    /// any rename, so a consumer cannot tell that by the names which it has seen.
    pub fn with_predecessors(mut self, schema: &Schema) -> Self {
        for described in self.0.iter_mut().map(Arc::make_mut) {
            let namesakes =
                (schema.tables.iter()).filter(|it| it.past.last_name() == Some(&described.name));
            described.replaces = namesakes.map(table_id).collect();
            let Some(table) = (schema.tables.iter()).find(|it| table_id(it) == described.id) else {
                continue;
            };
            for column in &mut described.columns {
                let namesakes = (0..table.columns.len())
                    .filter(|&id| table.columns[id].past.last_name() == Some(&column.name));
                column.replaces = namesakes.map(|id| column_id(table, id)).collect();
            }
        }
        self
    }

    /// Appends a change of the fold's rows, unless it is only to what has been dropped. A retired row is stored as
    /// one that has no values afterwards.
    pub fn add_change(
        &self,
        body: &mut Vec<u8>,
        table: TableId,
        rows: [Option<&Row>; 2],
        is_retired: bool,
    ) {
        let Ok(place) = self.0.binary_search_by_key(&table, |it| it.number) else {
            return;
        };
        let columns = &self.0[place].columns;
        let [before, after] =
            rows.map(|row| row.map(|row| Vec::from_iter(columns.iter().map(|it| &row[it.number]))));
        add(body, place, before, after.or(is_retired.then(Vec::new)));
    }

    /// Its tables and columns whose values are kept.
    pub fn kept_by(&self, kept: &KeptValues) -> Self {
        let keep = |table: &Arc<FeedTable>| {
            let columns = kept.columns.get(&table.id)?;
            let mut table = FeedTable::clone(table);
            table.columns.retain(|column| columns.contains(&column.id));
            Some(Arc::new(table))
        };
        Self(self.0.iter().filter_map(keep).collect())
    }

    /// Writes a body again, for a description that [`Self::kept_by`] has made.
    pub fn narrow(&self, body: &[u8], kept: &Self, values: &KeptValues) -> Result<Vec<u8>> {
        let (mut narrowed, mut has_erased) = (Vec::new(), has_erased_changes(body));
        for (place, before, after) in self.changes_in(body)? {
            let table = &self.0[place];
            let Some(place) = kept
                .place_of(table)
                .filter(|_| !values.keyless.contains(&table.id))
            else {
                has_erased = true;
                continue;
            };
            let [before, after] = [&before, &after].map(|row| {
                let values = row.as_ref()?.iter().zip(&table.columns);
                let values = values.filter(|(_, column)| kept.0[place].has(column));
                Some(values.map(|(value, _)| value).collect())
            });
            has_erased |= before == after;
            add(&mut narrowed, place, before, after);
        }
        Ok(match has_erased {
            true => [&ERASED, &narrowed[..]].concat(),
            false => narrowed,
        })
    }

    pub fn changes_in(&self, body: &[u8]) -> Result<Vec<StoredChange>> {
        let (mut body, mut changes) = (body.strip_prefix(&ERASED).unwrap_or(body), Vec::new());
        while !body.is_empty() {
            let change: StoredChange;
            (change, body) = postcard::take_from_bytes(body).or(Err(DAMAGED))?;
            let width = self.0.get(change.0).ok_or(DAMAGED)?.columns.len();
            let after = change.2.iter().filter(|it| !it.is_empty());
            if change.1.iter().chain(after).any(|it| it.len() != width) {
                return Err(DAMAGED);
            }
            changes.push(change);
        }
        Ok(changes)
    }

    fn place_of(&self, table: &FeedTable) -> Option<usize> {
        self.0.iter().position(|it| it.id == table.id)
    }
}

impl FeedTable {
    fn has(&self, column: &FeedColumn) -> bool {
        self.columns.iter().any(|it| it.id == column.id)
    }
}

/// Starts a body from which a drop has taken whole changes. It is a change with no row before or after, which [`add`] never writes.
const ERASED: [u8; 3] = [0; 3];

pub(super) fn has_erased_changes(body: &[u8]) -> bool {
    body.starts_with(&ERASED)
}

fn add(body: &mut Vec<u8>, place: usize, before: Option<Vec<&Value>>, after: Option<Vec<&Value>>) {
    if before != after {
        *body = pack(std::mem::take(body), &(place, before, after));
    }
}

/// An id has its migration's position in it, since a log that has lost a migration uses its numbers again.
fn table_id(table: &Table) -> String {
    format!("{}@{}", table.id.0, table.since)
}

fn column_id(table: &Table, number: ColumnId) -> String {
    format!("{number}@{}", table.columns[number].since)
}

fn describe(tables: Tables<'_>, table: &Table) -> Result<FeedTable> {
    // SQLite does not list a hidden key that is the rowid.
    let select = "SELECT coalesce(max(type), 'INTEGER') FROM pragma_table_xinfo(?) WHERE name = ?";
    let mut select = tables.connection().prepare_cached(select)?;
    let shown = table.shown_columns().chain(table.hidden_key());
    let mut columns = Vec::new();
    for number in shown.filter(|&it| !table.columns[it].generated) {
        let column = &table.columns[number];
        columns.push(FeedColumn {
            id: column_id(table, number),
            name: column.name.clone(),
            declared_type: select.query_one((&table.name, &column.name), |row| row.get(0))?,
            is_key: table.is_key(number),
            earlier_value: tables.catalog().defaults(table.id)[number].clone(),
            replaces: Vec::new(),
            number,
        });
    }
    Ok(FeedTable {
        id: table_id(table),
        name: table.name.clone(),
        columns,
        replaces: Vec::new(),
        number: table.id,
    })
}
