//! The statements that devices run: the app's own, changed no more than sharing requires.
//!
//! Every table is `WITHOUT ROWID`, which makes its key NOT NULL and leaves no number that differs between
//! devices. A table with an audience column has an aside twin with the same rules and indexes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    Collation, KeyColumn, Table,
    draft::{Draft, DraftTable, Index, IndexOrigin},
    quote,
};

/// One step of an installation.
pub(super) struct Step {
    /// Where the app declared it.
    pub at: usize,
    pub sql: String,
    pub kind: StepKind,
    /// Whether it belongs to a twin.
    pub aside: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum StepKind {
    /// Creates a table or adds a column, and is never undone.
    Storage,
    Index(String),
    View(String),
    Trigger(String),
    Statistics,
}

impl StepKind {
    pub fn undo(&self) -> Option<String> {
        match self {
            Self::Storage | Self::Statistics => None,
            Self::Index(name) => Some(format!("DROP INDEX {}", quote(name))),
            Self::View(name) => Some(format!("DROP VIEW {}", quote(name))),
            Self::Trigger(name) => Some(format!("DROP TRIGGER {}", quote(name))),
        }
    }

    /// Whether every migration drops it and creates it again. That costs nothing where there are no rows,
    /// and keeps triggers in the order that a new device gives them.
    pub fn is_always_rebuilt(&self) -> bool {
        matches!(self, Self::View(_) | Self::Trigger(_) | Self::Statistics)
    }
}

pub(super) fn steps(draft: &Draft) -> Vec<Step> {
    let mut steps = Vec::new();
    for table in &draft.tables {
        steps.extend(table_steps(table, false));
        if table.table.audience.is_some() {
            steps.extend(table_steps(table, true));
        }
    }
    let views = draft.views.iter().map(|view| (view.at, &view.sql, StepKind::View(view.name.clone())));
    let triggers = draft.triggers.iter().map(|it| (it.at, &it.sql, StepKind::Trigger(it.name.clone())));
    steps.extend(views.chain(triggers).map(|(at, sql, kind)| Step {
        at,
        sql: sql.clone(),
        kind,
        aside: false,
    }));
    steps.extend(statistics(draft).map(|sql| Step { at: 0, sql, kind: StepKind::Statistics, aside: false }));
    steps
}

/// Tells the query planner that an audience has many rows. It otherwise guesses ten, and answers
/// `circle = ? AND visit = ?` by reading the whole circle in key order.
fn statistics(draft: &Draft) -> impl Iterator<Item = String> {
    let mut inserts = Vec::new();
    for DraftTable { table, .. } in &draft.tables {
        let Some(audience) = table.audience else { continue };
        inserts.extend([table.name.replace('\'', "''"), table.aside_name()].map(|name| {
            format!(
                "INSERT INTO sqlite_stat1 SELECT '{name}', list.name, '1000000 10000' \
                 FROM pragma_index_list('{name}') AS list, pragma_index_info(list.name) AS term \
                 WHERE NOT list.partial AND term.seqno = 0 AND term.cid = {}",
                audience.column
            )
        }));
    }
    // This ANALYZE reads no rows: it creates the statistics table, and loads it.
    let reload = || "ANALYZE sqlite_schema".to_owned();
    let wanted = !inserts.is_empty();
    let statements =
        [reload(), "DELETE FROM sqlite_stat1".into()].into_iter().chain(inserts).chain([reload()]);
    statements.filter(move |_| wanted)
}

fn table_steps(draft: &DraftTable, aside: bool) -> Vec<Step> {
    let table = &draft.table;
    let name = quote(&if aside { table.aside_name() } else { table.name.clone() });
    let step = |at, sql, kind| Step { at, sql, kind, aside };
    let options = if table.strict { "WITHOUT ROWID, STRICT" } else { "WITHOUT ROWID" };
    let create = format!("CREATE TABLE {name} (\n  {}\n) {options}", draft.items.join(",\n  "));
    let added = draft.added.iter().map(|column| format!("ALTER TABLE {name} ADD COLUMN {column}"));
    let mut steps: Vec<_> =
        [create].into_iter().chain(added).map(|sql| step(draft.at, sql, StepKind::Storage)).collect();

    let mut add_index = |at, index_name: String, unique: bool, definition: &str| {
        let index_name = if aside { format!("{}_{index_name}", table.aside_name()) } else { index_name };
        let unique = if unique { "UNIQUE " } else { "" };
        let sql = format!("CREATE {unique}INDEX {} ON {name} {definition}", quote(&index_name));
        steps.push(step(at, sql, StepKind::Index(index_name)));
    };
    for (number, columns) in draft.unique_constraints.iter().enumerate() {
        add_index(draft.at, format!("circlestore_unique_{}_{number}", table.id.0), true, columns);
    }
    for index in &draft.indexes {
        if let IndexOrigin::Statement { name, definition } = &index.origin {
            add_index(index.at, name.clone(), index.unique, definition);
        }
    }
    for lookup in unserved_lookups(table, &draft.indexes) {
        let term = |key: &KeyColumn| {
            format!("{} COLLATE {}", quote(&table.columns[key.column].name), key.collation.sql())
        };
        let terms: Vec<_> = lookup.iter().map(term).collect();
        add_index(draft.at, lookup_name(table, &lookup), false, &format!("({})", terms.join(", ")));
    }
    steps
}

/// The searches of delete actions (by reference) and of purges (by audience) that would scan the table.
fn unserved_lookups(table: &Table, indexes: &[Index]) -> BTreeSet<Vec<KeyColumn>> {
    let by_audience =
        table.audience.map(|it| vec![KeyColumn { column: it.column, collation: Collation::Binary }]);
    let by_reference = table.references.iter().map(|reference| {
        let pairs = reference.columns.iter().zip(&reference.parent_columns);
        pairs.map(|(&column, parent)| KeyColumn { column, collation: parent.collation }).collect::<Vec<_>>()
    });
    let lookups: BTreeSet<_> = by_reference.chain(by_audience).collect();
    lookups.into_iter().filter(|lookup| !indexes.iter().any(|index| serves(index, lookup))).collect()
}

fn serves(index: &Index, lookup: &[KeyColumn]) -> bool {
    let leading = index.terms.get(..lookup.len()).unwrap_or_default();
    !index.partial && lookup.iter().all(|&key| leading.contains(&Some(key)))
}

/// The name depends on nothing but the lookup, so that no migration changes it.
fn lookup_name(table: &Table, lookup: &[KeyColumn]) -> String {
    let mut name = format!("circlestore_lookup_{}", table.id.0);
    for key in lookup {
        name += &format!("_{}", key.column);
        if key.collation != Collation::Binary {
            name += &key.collation.sql().to_ascii_lowercase();
        }
    }
    name
}
