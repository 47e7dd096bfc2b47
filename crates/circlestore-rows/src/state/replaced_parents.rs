//! The store rows that were deleted after a lost write to a circle, and whose keys other rows now have.
//!
//! After a restart the store's writes come back ahead of a circle's. A circle's row must not become the child
//! of a row that its author never meant, so whoever gives its write back names those keys.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    reference_history::{HistoryPage, PageChain, ReferenceHistory},
    tables::Tables,
};
use crate::{
    OpenedPart, Result, RowChange, Value,
    key::{Key, ReplacedParents, canonical},
    schema::{Collation, LATEST, TableId},
    value::pack,
};

/// Where the writes that deleted a circle's possible parents stood, in a log that a device has left.
#[derive(Serialize, Deserialize)]
pub struct FormerDeletes {
    /// The link for what had been pruned from the reference history.
    start: (Position, [u8; 32]),
    /// How far the device had read.
    through: Position,
    /// For each of those writes, the position just before it.
    positions: BTreeMap<WriteId, Position>,
}

/// The values that have died since a restart, and been born again.
#[derive(Default)]
pub struct Replacements {
    /// By the referencing table and each referenced value, spelled loosely.
    by_value: BTreeMap<(TableId, Vec<u8>), Vec<Replacement>>,
    /// The writes by which any value has died since then, whether or not it was born again.
    deletes: BTreeSet<WriteId>,
}

struct Replacement {
    key: Key,
    /// It died after the writes up to this position of the former log.
    after: Position,
    /// The write by which it died.
    by: WriteId,
}

impl FormerDeletes {
    pub(crate) fn read(tables: Tables<'_>, through: Position) -> Result<Self> {
        let (history, mut positions) = (ReferenceHistory(tables.connection()), BTreeMap::new());
        history.scan(Position::START, LATEST, |(position, _), page| {
            if let HistoryPage::Died { write, .. } = page {
                positions.insert(write, Position(position.0 - 1));
            }
        })?;
        let PageChain { position, hash } = history.start()?;
        Ok(Self {
            start: (position, hash),
            through,
            positions,
        })
    }

    pub(crate) fn replacements(
        &self,
        tables: Tables<'_>,
        restart: Position,
    ) -> Result<Replacements> {
        let (history, (position, hash)) = (ReferenceHistory(tables.connection()), self.start);
        // If nothing of the lost part had been pruned, a delete that is not listed came after all that was read.
        let is_complete = position == Position::START
            || history.link_at(position)? == PageChain { position, hash };
        let unread = is_complete.then_some(self.through);
        let (mut dead, mut found) = (BTreeMap::<Key, Vec<_>>::new(), Replacements::default());
        history.scan(restart, LATEST, |_, page| match page {
            HistoryPage::Died { write, gone, .. } => {
                found.deletes.insert(write);
                let Some(&after) = self.positions.get(&write).or(unread.as_ref()) else {
                    return;
                };
                for it in gone {
                    let key = Key::referenced(tables.catalog().reference(it.reference), &it.values);
                    let values = it.values.iter();
                    let places =
                        values.map(|value| ((it.reference.child, loose(value)), after, write));
                    dead.entry(key).or_default().extend(places);
                }
            }
            HistoryPage::Born(keys) => {
                for key in keys {
                    for (place, after, by) in dead.remove(&key).unwrap_or_default() {
                        let (key, others) = (key.clone(), found.by_value.entry(place));
                        others.or_default().push(Replacement { key, after, by });
                    }
                }
            }
            HistoryPage::Remains(..) | HistoryPage::Told(_) => {}
        })?;
        Ok(found)
    }
}

impl Replacements {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.by_value.is_empty()
    }

    /// Whether this write has deleted a possible parent since the restart.
    pub fn has_delete(&self, write: WriteId) -> bool {
        self.deletes.contains(&write)
    }

    /// Those that came after the part that had `position` in the former log, and that it may reference.
    /// A delete does not count if the part's circle went on to restore the rows that it had set aside.
    pub fn after(
        &self,
        position: Position,
        part: &OpenedPart,
        is_undone: impl Fn(WriteId) -> bool,
    ) -> ReplacedParents {
        let mut keys = BTreeSet::new();
        for change in &part.changes {
            let values: Vec<_> = match change {
                RowChange::Insert { values, .. } => values.iter().collect(),
                RowChange::Update { values, .. } => values.iter().map(|it| &it.1).collect(),
                RowChange::Delete { .. } => Vec::new(),
            };
            let found = values
                .into_iter()
                .filter_map(|value| self.by_value.get(&(change.table(), loose(value))));
            let later = found
                .flatten()
                .filter(|it| it.after >= position && !is_undone(it.by));
            keys.extend(later.map(|it| it.key.clone()));
        }
        ReplacedParents(keys.into_iter().collect())
    }
}

/// The same for any two values that some collation takes as equal.
fn loose(value: &Value) -> Vec<u8> {
    let spell = |value: Value, collation| canonical(&value, collation).unwrap_or(value);
    let value = spell(spell(value.clone(), Collation::RTrim), Collation::NoCase);
    pack(Vec::new(), &value)
}
