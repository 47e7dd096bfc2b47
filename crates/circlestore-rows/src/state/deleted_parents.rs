//! The store rows that one write deleted from under circles, so that what was set aside can come
//! back with them.
//!
//! They come from the store's [records](super::deletions), which last only for the retention. A circle that is
//! replayed after that finds none, and must still reach the state of those who folded it at the time. So a list of
//! parents is *no state*: no digest covers it, and no verdict depends on it. It is stored in `circlestore_parents`, and
//! takes the place of its conflict's `parents` only in memory and in checkpoints.
//!
//! Before format 9 they travelled in the reference history. The lists of that time are state, and are in that column.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use circlestore_protocol::{Audience, Position, limits};
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use serde_json::{Map, Value as Json};

use super::{
    conflicts::row_content,
    reference_history::{HistoryPage, ReferenceHistory},
    tables::Tables,
};
use crate::{
    Identity, Result, Value,
    key::Key,
    schema::{Schema, Table, TableId},
    value::{Row, pack},
};

/// The most bytes of parents that one conflict keeps. A checkpoint can carry a record of several
/// times that.
const LIST_BYTES: usize = 8 * limits::WRITE_BYTES;
/// A larger parent has a list to itself. A checkpoint carries that if the conflict then has no more than this.
pub(crate) const CARRIED_BYTES: usize = 56 << 20;
/// How a list starts that is no state. The others have no space there.
const UNHASHED_LIST: &str = "[ ";
/// The place of `parents` in a row of `circlestore_conflicts`.
const PARENTS: usize = 9;

/// It has an identity from format 9.
pub(crate) type DeletedParent = (TableId, Row, Option<Identity>);

#[derive(Default)]
pub(crate) struct DeletedParents {
    rows: Vec<DeletedParent>,
    by_key: BTreeMap<Key, usize>,
    /// Whether they come from records.
    are_no_state: bool,
}

impl DeletedParents {
    pub(crate) fn at(tables: Tables<'_>, position: Position) -> Result<Self> {
        let mut remains = Self::default();
        if tables.rules_at(position)?.history_keeps_no_rows {
            remains.are_no_state = true;
            for record in tables.records_of_parents(position) {
                let (record, schema) = (record?, tables.catalog().schema());
                // A list has the values of its own position, and a later migration may have converted the record's.
                if record.deleted(schema).is_some_and(|it| {
                    it.as_of == position && !tables.catalog().referenced_keys(it.table).is_empty()
                }) && let Some((table, row, identity)) =
                    tables.named_row_of_record(&record, position)?
                {
                    remains.add(tables, (table.id, row, Some(identity)));
                }
            }
            return Ok(remains);
        }
        ReferenceHistory(tables.connection()).scan_at(position, |page| {
            if let HistoryPage::Remains(table, row) = page {
                remains.add(tables, (table, row, None));
            }
        })?;
        Ok(remains)
    }

    pub(crate) fn add(&mut self, tables: Tables<'_>, (table, mut row, identity): DeletedParent) {
        let defaults = tables.catalog().defaults(table);
        row.extend(defaults.iter().skip(row.len()).cloned());
        let keys = tables.catalog().referenced_values(table, &row);
        self.by_key.extend(keys.map(|key| (key, self.rows.len())));
        self.rows.push((table, row, identity));
    }

    /// The rows that have these keys, and their own deleted parents, as JSON lists. Beside them are those
    /// that are too large for a list.
    pub(crate) fn parents(
        &self,
        tables: Tables<'_>,
        position: Position,
        mut wanted: Vec<Key>,
    ) -> (Vec<String>, Vec<DeletedParent>) {
        let mut found = BTreeSet::new();
        while let Some(key) = wanted.pop() {
            if let Some(&index) = self.by_key.get(&key).filter(|&&index| found.insert(index)) {
                let (table, row, _) = &self.rows[index];
                wanted.extend(parent_keys(
                    &tables.catalog().schema()[*table],
                    row,
                    position,
                ));
            }
        }
        let (mut lists, mut large) = (Vec::<String>::new(), Vec::new());
        for (table, row, identity) in found.into_iter().map(|index| &self.rows[index]) {
            let table = &tables.catalog().schema()[*table];
            let (name, content) = (
                Json::from(table.name_at(position)),
                row_content(table, position, row),
            );
            let named = identity.as_ref().map_or(String::new(), |it| {
                let bytes = Value::from(pack(Vec::new(), it));
                format!(r#","identity":{}"#, bytes.to_json())
            });
            let parent = format!(r#"{{"table":{name},"content":{content}{named}}}"#);
            match lists.last_mut() {
                Some(list) if list.len() + parent.len() <= LIST_BYTES => {
                    list.extend([",", &parent])
                }
                // A checkpoint might not be able to carry a conflict that kept it, and may leave out only what is no state.
                _ if parent.len() > LIST_BYTES && !self.are_no_state => {
                    large.push((table.id, row.clone(), identity.clone()))
                }
                _ => lists.push(parent),
            }
        }
        let start = if self.are_no_state {
            UNHASHED_LIST
        } else {
            "["
        };
        let lists = lists.into_iter().map(|list| format!("{start}{list}]"));
        (lists.collect(), large)
    }
}

impl<'a> Tables<'a> {
    /// The store's records of the rows that the write or the migration at `position` has deleted.
    pub(crate) fn records_of_parents(&self, position: Position) -> super::deletions::Records<'a> {
        self.records_at(Audience::Store, position, "change IN ('delete', 'parent')")
    }
}

fn unhashed_list(conflict: &[Value]) -> Option<&str> {
    let list = conflict.get(PARENTS)?.as_text()?;
    list.starts_with(UNHASHED_LIST).then_some(list)
}

/// A row of `circlestore_conflicts`, without a list that is no state.
pub(super) fn without_unhashed_list(conflict: &[Value]) -> Cow<'_, [Value]> {
    match unhashed_list(conflict) {
        Some(_) => [
            &conflict[..PARENTS],
            &[Value::Null],
            &conflict[PARENTS + 1..],
        ]
        .concat()
        .into(),
        None => conflict.into(),
    }
}

/// Stores the list that a conflict has, if that is no state. Returns the row for `circlestore_conflicts`.
pub(super) fn store_list<'r>(
    connection: &Connection,
    conflict: &'r Row,
) -> Result<Cow<'r, [Value]>> {
    if let Some(list) = unhashed_list(conflict) {
        let insert = "INSERT INTO circlestore_parents VALUES (?, ?, ?, ?)";
        let row = (&conflict[0], &conflict[1], &conflict[2], list);
        connection.prepare_cached(insert)?.execute(row)?;
    }
    Ok(without_unhashed_list(conflict))
}

/// The reverse, for a row that has left `circlestore_conflicts`.
pub(super) fn take_list(connection: &Connection, mut conflict: Row) -> Result<Row> {
    let delete = "DELETE FROM circlestore_parents WHERE audience = ? AND position = ? AND ordinal = ? RETURNING parents";
    let mut delete = connection.prepare_cached(delete)?;
    let list = delete.query_one(params_from_iter(&conflict[..3]), |it| it.get(0));
    if let Some(list) = list.optional()? {
        conflict[PARENTS] = Value::Text(list);
    }
    Ok(conflict)
}

/// Nobody has vouched for such a list in a checkpoint. So a loader marks the parents that its publisher could not have
/// inserted herself, or she could have a restorer with more rights insert a made-up row.
pub(crate) fn mark_unverified_parents(schema: &Schema, position: Position, conflict: &mut Row) {
    let Some(list) = unhashed_list(conflict) else {
        return;
    };
    let is_guarded = |parent: &Map<String, Json>| {
        let name = parent.get("table").and_then(Json::as_str);
        let table = name.and_then(|it| schema.table_named_at(it, position));
        table.is_none_or(|it| it.rules().admins_write || it.rules().author.is_some())
    };
    let mut parents: Vec<Map<String, Json>> = serde_json::from_str(list).unwrap_or_default();
    if parents.is_empty() || parents.iter().any(is_guarded) {
        for parent in parents.iter_mut().filter(|it| is_guarded(it)) {
            parent.insert("unverified".into(), true.into());
        }
        let marked = Vec::from_iter(parents.into_iter().map(|it| Json::from(it).to_string()));
        conflict[PARENTS] = format!("{UNHASHED_LIST}{}]", marked.join(",")).into();
    }
}

/// What the row references at `position`.
pub(crate) fn parent_keys(
    table: &Table,
    row: &Row,
    position: Position,
) -> impl Iterator<Item = Key> {
    table
        .references
        .iter()
        .filter(move |reference| reference.holds_at(position))
        .filter_map(|reference| Some(Key::referenced(reference, &reference.values(row)?)))
}
