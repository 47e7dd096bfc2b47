//! Which keys the circles' tables have had, and so what a part's [summary](Summary) must list.
//!
//! Whether a summary is true decides a verdict. A device that replays a circle under a later schema
//! must agree with those that read it at the time, so each summary names the migration whose keys it
//! lists, and the keys of each such migration are kept.

use circlestore_protocol::{Audience, Position, Rules, Subject, Summary, limits};
use serde::{Deserialize, Serialize};

use super::{Collation, ColumnId, KeyColumn, LATEST, Schema, Table, TableId};
use crate::{OpenedPart, RowChange, Value, WritePurpose, key::canonical, value::pack};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeyHistory {
    /// The first schema, and each migration that changed any of this. Oldest first.
    changes: Vec<KeyChange>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct KeyChange {
    position: Position,
    /// What a part says if its values need no converting.
    rewrites_seen: u32,
    /// The tables that differ from before. `None` is one whose changes no summary can describe.
    tables: Vec<(TableId, Option<TableKeys>)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct TableKeys {
    /// The primary key and then each unique key, by their places among an insert's values. Expressions
    /// and generated columns are left out, so rows that collide have the same values here, and other
    /// rows may have.
    keys: Vec<Vec<(usize, Collation)>>,
    /// The columns that can be updated without making any other write lose.
    free_columns: Vec<ColumnId>,
}

impl TableKeys {
    /// An insert that is merged into a row can change any of its columns.
    fn of(table: &Table) -> Option<Self> {
        if table.audience.is_none() || table.merges_inserts || table.past.dropped.is_some() {
            return None;
        }
        let place = |key: &KeyColumn| {
            let place = table.sent_columns(LATEST).position(|id| id == key.column)?;
            Some((place, key.collation))
        };
        let uniques = table.uniques.iter().map(|unique| &unique.columns);
        let keys = [&table.primary_key].into_iter().chain(uniques);
        let columns = table.columns.iter().enumerate();
        Some(Self {
            keys: keys
                .map(|key| key.iter().filter_map(place).collect())
                .collect(),
            free_columns: columns
                .filter(|(_, column)| !column.constrained && !column.merge.can_lose())
                .map(|(id, _)| id)
                .collect(),
        })
    }

    /// Adds the keys that a new row takes, apart from those with a value that `is_exempt`.
    fn list(
        &self,
        (table, values): (TableId, &[Value]),
        is_exempt: impl Fn(&Value) -> bool,
        subjects: &mut Vec<Subject>,
    ) -> Option<()> {
        'keys: for (number, key) in self.keys.iter().enumerate() {
            let mut bytes = pack(Vec::with_capacity(48), &(table, number));
            for &(place, collation) in key {
                // A write from before a column was added does not say what the row gets there.
                let value = values.get(place)?;
                if value.is_null() || is_exempt(value) {
                    continue 'keys;
                }
                bytes = pack(bytes, canonical(value, collation).as_ref().unwrap_or(value));
            }
            subjects.push(match number {
                0 => Subject::PrimaryKey(bytes),
                _ => Subject::UniqueValue(bytes),
            });
        }
        Some(())
    }
}

impl KeyHistory {
    /// The history once the text at `position` has led to `schema`.
    pub(super) fn followed_by(&self, schema: &Schema, position: Position) -> Self {
        let keys = schema.tables.iter().map(|it| (it.id, TableKeys::of(it)));
        let change = KeyChange {
            position,
            rewrites_seen: schema.rewrites_seen(),
            tables: keys
                .filter(|(id, keys)| keys.as_ref() != keys_in(&self.changes, *id))
                .collect(),
        };
        let is_the_same = |last: &KeyChange| {
            change.tables.is_empty() && last.rewrites_seen == change.rewrites_seen
        };
        let mut changes = self.changes.clone();
        if !self.changes.last().is_some_and(is_the_same) {
            changes.push(change);
        }
        Self { changes }
    }
}

/// A table's keys after these changes.
fn keys_in(changes: &[KeyChange], table: TableId) -> Option<&TableKeys> {
    let mut tables = changes.iter().rev().flat_map(|change| &change.tables);
    tables.find(|(id, _)| *id == table)?.1.as_ref()
}

fn summarise_circle(
    changes: &[KeyChange],
    part: &OpenedPart,
    is_exempt: impl Fn(&Value) -> bool,
) -> Option<Summary<Subject>> {
    let latest = changes.last()?;
    if part.terms.purpose != WritePurpose::Edit
        || part.terms.rewrites_seen != latest.rewrites_seen
        || part.has_handovers()
    {
        return None;
    }
    let mut tags = Vec::new();
    for change in &part.changes {
        let keys = keys_in(changes, change.table())?;
        match change {
            RowChange::Insert { table, values } => {
                keys.list((*table, values), &is_exempt, &mut tags)?
            }
            RowChange::Update { values, .. }
                if values.iter().all(|(id, _)| keys.free_columns.contains(id)) => {}
            RowChange::Update { .. } | RowChange::Delete { .. } => return None,
        }
        if tags.len() > limits::TAGS {
            return None;
        }
    }
    let keys_since = latest.position;
    Some(Summary { keys_since, tags })
}

/// A restore can delete rows that it does not name. Claims are listed in the tables that rows `can_move_to`.
fn summarise_store(
    (schema, part): (&Schema, &OpenedPart),
    can_move_to: impl Fn(TableId) -> bool,
) -> Option<Summary<Subject>> {
    let deletes = part.changes.iter().filter_map(|change| match change {
        RowChange::Delete { table, .. } => Some(table.0),
        RowChange::Insert { .. } | RowChange::Update { .. } => None,
    });
    // A key that passes to another row leaves late children without their parent, as a delete does.
    let passed = part
        .terms
        .additions
        .handovers
        .rows
        .iter()
        .map(|it| it.table.0);
    let tables: std::collections::BTreeSet<_> = deletes.chain(passed).collect();
    let claims = (part.changes.iter())
        .filter(|it| !matches!(it, RowChange::Delete { .. }) && can_move_to(it.table()));
    let claims = std::collections::BTreeSet::from_iter(claims.map(|it| it.table().0));
    let tags = Vec::from_iter(
        (tables.into_iter().map(Subject::Table)).chain(claims.into_iter().map(Subject::Claims)),
    );
    // An undo does not say into which tables it inserts.
    let hides_claims = (part.terms.purpose.undone_rows() > 0
        || matches!(
            part.terms.purpose.archive_step(),
            Some(crate::ArchiveStep::Restore { .. })
        ))
        && schema.tables.iter().any(|it| can_move_to(it.id));
    (part.terms.purpose.restored().is_empty() && !hides_claims && tags.len() <= limits::TAGS)
        .then_some(Summary {
            keys_since: Position::START,
            tags,
        })
}

/// What a reader finds when it summarises a part for itself.
#[derive(Debug, PartialEq, Eq)]
pub enum TrueSummary {
    /// The part must have this summary, or none.
    Is(Summary<Subject>),
    /// The part must have none.
    Impossible,
    /// The summary names a migration that is not in the log before it, as after a reset. No guard that
    /// is made under the log's schema compares itself with it, so it does no harm.
    Unknown,
}

impl Schema {
    /// The summary that a part is sent with, if it can have one.
    pub fn summarise(&self, audience: Audience, part: &OpenedPart) -> Option<Summary<Subject>> {
        match audience {
            Audience::Store => summarise_store((self, part), |it| self.can_move_to(it, LATEST)),
            Audience::Circle(_) => summarise_circle(&self.key_history.changes, part, |_| false),
        }
    }

    /// Whether a move could bring a circle's row into this table's rows of the store.
    fn can_move_to(&self, table: TableId, position: Position) -> bool {
        (self.table(table)).is_some_and(|it| it.since <= position && it.audience.is_some())
    }

    /// What a circle's part would list, without the keys that hold a value which `is_own`.
    pub(crate) fn contested_keys(
        &self,
        part: &OpenedPart,
        is_own: impl Fn(&Value) -> bool,
    ) -> Option<Vec<Subject>> {
        summarise_circle(&self.key_history.changes, part, |_| false)?;
        Some(summarise_circle(&self.key_history.changes, part, is_own)?.tags)
    }

    /// The summary of the part at `position`, by the keys of the migration that its author named.
    pub fn true_summary(
        &self,
        (audience, position): (Audience, Position),
        part: &OpenedPart,
        keys_since: Position,
        rules: Rules,
    ) -> TrueSummary {
        let changes = &self.key_history.changes;
        let named = changes.binary_search_by_key(&keys_since, |change| change.position);
        let summary = match (audience, named) {
            (Audience::Store, _) => summarise_store((self, part), |it| {
                rules.summaries_list_claims && self.can_move_to(it, position)
            }),
            (Audience::Circle(_), Ok(last)) if keys_since < position => {
                summarise_circle(&changes[..=last], part, |_| false)
            }
            (Audience::Circle(_), _) => return TrueSummary::Unknown,
        };
        summary.map_or(TrueSummary::Impossible, TrueSummary::Is)
    }
}
