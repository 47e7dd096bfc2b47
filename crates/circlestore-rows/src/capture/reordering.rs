//! The writes that put back the values which the store's lost writes had left in their first order.
//!
//! After a restart a lost write can come back behind one that it had preceded. Where both set a column that has no
//! merge rule, the older value then lands on the newer. A device that has read both orders can tell, and writes the
//! newer value again. That write is an ordinary one, under the write rules. It is strict, so it replaces no other.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;

use super::Draft;
use crate::{
    OpenedPart, Result, RowChange, Value, WritePurpose,
    key::Key,
    schema::{ColumnId, LATEST, Table},
    state::{edit::RowEdit, tables::Tables},
    value::Row,
};

/// What the lost writes have put in one column of a row, since any other write last set it.
struct LostValues {
    /// The place, in the first order, of the latest of them.
    place: usize,
    /// That write's value.
    newest: Value,
    /// The values of earlier writes that have come back behind it.
    older: Vec<Value>,
}

struct UpdatedRow<'a> {
    table: &'a Table,
    /// Only its key is certain.
    like: Row,
    columns: BTreeMap<ColumnId, LostValues>,
    /// What the other writes have set. Each may be later than all the lost ones, wherever it stands now.
    chosen: Vec<(ColumnId, Value)>,
}

/// Follows the writes that have applied in the store, in the restored log's order, and then the pending ones. It must
/// miss none after the first, since any may have chosen an older value again.
pub struct Reorderer<'a> {
    tables: Tables<'a>,
    rows: BTreeMap<Key, UpdatedRow<'a>>,
}

impl<'a> Reorderer<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        let rows = BTreeMap::new();
        Self { tables, rows }
    }

    /// Follows the next write. `place` is where it stood in the first order, if it had applied there.
    pub fn follow(&mut self, part: &OpenedPart, place: Option<usize>) {
        // Its columns and values may mean something else by now, so nothing is known of what it has changed.
        if part.terms.rewrites_seen != self.tables.catalog().schema().rewrites_through(LATEST) {
            return self.rows.clear();
        }
        for change in &part.changes {
            let Some((table, like)) = self.tables.row_named_by(Audience::Store, change) else {
                continue;
            };
            let key = Key::primary(table, &like);
            let RowChange::Update { values, .. } = change else {
                self.rows.remove(&key);
                continue;
            };
            let columns = BTreeMap::new();
            let row = self.rows.entry(key).or_insert(UpdatedRow {
                table,
                like,
                columns,
                chosen: Vec::new(),
            });
            for (id, value) in values {
                match place {
                    Some(place) => row.follow_lost(*id, value, place),
                    None if part.is_a_reordering() => row.follow_put_back(*id, value),
                    None => row.follow_other(*id, value),
                }
            }
        }
    }

    /// One write for each row that shows an older value. None of them needs another, or leaves a conflict if it loses.
    pub fn drafts(self) -> Result<Vec<Draft>> {
        let mut drafts = Vec::new();
        for row in self.rows.into_values() {
            let Some(edit) = row.edit(self.tables)? else {
                continue;
            };
            let mut draft = match Draft::new(self.tables, vec![edit], &BTreeSet::new(), true) {
                // The newer value references a row that has been deleted since.
                Err(crate::Error::Rule(_) | crate::Error::ReferenceOutsideAudience { .. }) => {
                    continue;
                }
                draft => draft?,
            };
            for part in draft.parts.values_mut() {
                part.terms.purpose = WritePurpose::Restore(None);
            }
            drafts.push(draft);
        }
        Ok(drafts)
    }
}

impl UpdatedRow<'_> {
    fn follow_lost(&mut self, id: ColumnId, value: &Value, place: usize) {
        match self.columns.get_mut(&id) {
            Some(lost) if place < lost.place => lost.older.push(value.clone()),
            _ => {
                let (newest, older) = (value.clone(), Vec::new());
                let lost = LostValues {
                    place,
                    newest,
                    older,
                };
                self.columns.insert(id, lost);
            }
        }
    }

    /// The device that has sent it may have read less far than this one, and is then corrected. But no value is put
    /// back twice, so two devices that disagree do not take turns for ever.
    fn follow_put_back(&mut self, id: ColumnId, value: &Value) {
        if let Some(lost) = self.columns.get_mut(&id).filter(|it| it.newest == *value) {
            lost.older.clear();
        }
    }

    fn follow_other(&mut self, id: ColumnId, value: &Value) {
        self.columns.remove(&id);
        self.chosen.push((id, value.clone()));
    }

    /// A column with any other value than an older one has been set by a write that was not followed.
    fn edit(&self, tables: Tables<'_>) -> Result<Option<RowEdit>> {
        let table = self.table;
        if table.past.dropped.is_some() || self.columns.values().all(|it| it.older.is_empty()) {
            return Ok(None);
        }
        let Some(old) = tables.row(table, &self.like)? else {
            return Ok(None);
        };
        let mut new = old.clone();
        for id in table.changeable_columns(LATEST) {
            if let Some(lost) = self.columns.get(&id)
                && table.columns[id].merge.goes_by_order_alone()
                && lost.older.contains(&old[id])
                && !self.chosen.contains(&(id, old[id].clone()))
            {
                new[id] = lost.newest.clone();
            }
        }
        Ok((new != old).then_some(RowEdit {
            table: table.id,
            old: Some(old),
            new: Some(new),
        }))
    }
}

impl OpenedPart {
    /// Whether it has the terms that only a [`Reorderer`] gives a part.
    pub fn is_a_reordering(&self) -> bool {
        self.terms.strict && self.terms.purpose == WritePurpose::Restore(None)
    }
}
