//! The statements that devices run: the app's own, changed no more than sharing requires.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};

use super::{
    Collation, KeyColumn, LATEST, Reference, Rowid, Table, Work,
    draft::{Alteration, ColumnStorage, DeclaredSchema, DraftIndex, DraftTable},
    quote, rewrite, search,
    stars::Stars,
};

/// One step of an installation.
pub(super) struct InstallStep {
    /// Where the app declared it.
    pub at: usize,
    pub sql: String,
    pub kind: StepKind,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum StepKind {
    /// Does to a table or an index what the app's statement did. A migration only appends these.
    Storage,
    /// Changes rows of tables that hold only the store's. It has its place among the storage steps.
    Rows {
        /// Those that hold no others although they have an audience column.
        new_tables: Vec<String>,
        is_one_pass: bool,
    },
    /// Gives a table's rows the same rowids on every device, ahead of a step that changes rows.
    Sorting,
    /// Creates an index that the fold needs.
    Lookup(String),
    View(String),
    Trigger(String),
    /// Prepares for a search index. The device creates the FTS table itself, as its build allows.
    Search(String),
    Statistics,
}

impl StepKind {
    pub fn undo(&self) -> Option<String> {
        match self {
            Self::Storage | Self::Rows { .. } | Self::Sorting | Self::Statistics => None,
            Self::Lookup(name) => Some(format!("DROP INDEX {}", quote(name))),
            Self::View(name) => Some(format!("DROP VIEW {}", quote(name))),
            Self::Search(name) => Some(search::drop_sql(name)),
            Self::Trigger(name) => Some(format!("DROP TRIGGER {}", quote(name))),
        }
    }

    /// Whether it is taken once, and is then never undone.
    pub fn is_history(&self) -> bool {
        matches!(self, Self::Storage) || self.works_on_rows()
    }

    pub fn works_on_rows(&self) -> bool {
        matches!(self, Self::Rows { .. } | Self::Sorting)
    }

    pub fn work(&self) -> Work {
        match self {
            Self::Rows {
                is_one_pass: true, ..
            } => Work::OnePass,
            Self::Rows { .. } => Work::Query,
            Self::Sorting => Work::Sorting,
            Self::Storage
            | Self::Lookup(_)
            | Self::View(_)
            | Self::Trigger(_)
            | Self::Search(_)
            | Self::Statistics => Work::Definition,
        }
    }

    /// Whether every migration drops it and creates it again. That costs nothing where there are no
    /// rows, and keeps triggers in the order that a new device gives them.
    pub fn is_always_rebuilt(&self) -> bool {
        matches!(
            self,
            Self::View(_) | Self::Trigger(_) | Self::Search(_) | Self::Statistics
        )
    }
}

pub(super) fn steps(draft: &DeclaredSchema, stars: Stars) -> Vec<InstallStep> {
    let mut steps: Vec<InstallStep> = storage_steps(draft, &draft.storage).collect();
    for table in &draft.tables {
        // Circles are replayed in a replaced table under its successor's references.
        let rewrite = draft
            .rewrites
            .iter()
            .find(|it| it.former == Some(table.table.id));
        let declared = rewrite.map_or(table, |it| &draft.tables[usize::from(it.table.0)]);
        let at = rewrite.map_or(LATEST, |it| Position(it.position.0 - 1));
        let references = declared.table.references.iter().filter(|it| it.since <= at);
        steps.extend(NamedTable::new(table, &table.table.name).lookups(references));
    }
    let tables = || draft.tables.iter().map(|it| &it.table);
    let hiding = |sql: &str| rewrite::without_hidden_columns(sql, tables(), stars).into_owned();
    let views = draft.views.iter().map(|view| {
        (
            view.at,
            hiding(&view.sql),
            StepKind::View(view.name.clone()),
        )
    });
    let plans = search::feeds::plans(draft);
    let triggers = draft.triggers.iter().filter_map(|it| {
        let sql = search::writes::in_trigger(&it.sql, &plans)?;
        let sql = rewrite::with_new_keys(&sql, tables());
        Some((it.at, hiding(&sql), StepKind::Trigger(it.name.clone())))
    });
    let searches = draft.searches.iter().map(|it| {
        let sql = search::create_keys_sql(&it.name);
        (it.at, sql, StepKind::Search(it.name.clone()))
    });
    steps.extend(
        views
            .chain(triggers)
            .chain(searches)
            .map(|(at, sql, kind)| InstallStep { at, sql, kind }),
    );
    steps.extend(statistics(draft).map(|sql| InstallStep {
        at: 0,
        sql,
        kind: StepKind::Statistics,
    }));
    steps
}

pub(super) fn storage_steps(
    draft: &DeclaredSchema,
    storage: &[ColumnStorage],
) -> impl Iterator<Item = InstallStep> {
    let all = draft.tables.iter().chain(&draft.gone);
    let by_serial: BTreeMap<_, _> = all.map(|table| (table.serial, table)).collect();
    let steps = move |it: &ColumnStorage| NamedTable::new(by_serial[&it.table], &it.name).alter(it);
    storage.iter().flat_map(steps)
}

/// Tells the query planner that an audience has many rows. It otherwise guesses ten, and answers
/// `circle = ? AND visit = ?` by reading the whole circle in key order.
fn statistics(draft: &DeclaredSchema) -> impl Iterator<Item = String> {
    let mut inserts = Vec::new();
    for DraftTable { table, .. } in &draft.tables {
        let Some(audience) = table.audience else {
            continue;
        };
        let name = table.name.replace('\'', "''");
        inserts.push(format!(
            "INSERT INTO sqlite_stat1 SELECT '{name}', list.name, '1000000 10000' \
             FROM pragma_index_list('{name}') AS list, pragma_index_info(list.name) AS term \
             WHERE NOT list.partial AND term.seqno = 0 AND term.cid = {}",
            table.place_of(audience.column).unwrap_or_default()
        ));
    }
    inserts.extend(super::few_values::statistics(draft));
    // This ANALYZE reads no rows: it creates the statistics table, and loads it.
    let reload = || "ANALYZE sqlite_schema".to_owned();
    let wanted = !inserts.is_empty();
    let statements = [reload(), "DELETE FROM sqlite_stat1".into()]
        .into_iter()
        .chain(inserts)
        .chain([reload()]);
    statements.filter(move |_| wanted)
}

/// A table, under the name that it has at one step.
struct NamedTable<'a> {
    draft: &'a DraftTable,
    /// Quoted.
    name: String,
}

impl<'a> NamedTable<'a> {
    fn new(draft: &'a DraftTable, name: &str) -> Self {
        Self {
            draft,
            name: quote(name),
        }
    }

    fn alter(
        &self,
        &ColumnStorage {
            at, ref alteration, ..
        }: &ColumnStorage,
    ) -> Vec<InstallStep> {
        let altered = |how: String| vec![format!("ALTER TABLE {} {how}", self.name)];
        let statements = match alteration {
            Alteration::Create => self.create(),
            Alteration::Rename(to) => altered(format!("RENAME TO {}", quote(to))),
            Alteration::RenameAlone(to) => vec![
                "PRAGMA legacy_alter_table = ON".into(),
                format!("ALTER TABLE {} RENAME TO {}", self.name, quote(to)),
                "PRAGMA legacy_alter_table = OFF".into(),
            ],
            Alteration::Drop => vec![format!("DROP TABLE {}", self.name)],
            Alteration::Rows { sql, .. } => vec![sql.clone()],
            Alteration::Sort { columns, key } => sorting(&self.name, columns, key),
            Alteration::AddColumn(definition) => altered(format!("ADD COLUMN {definition}")),
            Alteration::RenameColumn { from, to } => {
                altered(format!("RENAME COLUMN {} TO {}", quote(from), quote(to)))
            }
            Alteration::AllowNull(column) => {
                altered(format!("ALTER COLUMN {} DROP NOT NULL", quote(column)))
            }
            Alteration::CreateIndex {
                name,
                unique,
                definition,
            } => {
                vec![self.create_index(name, *unique, definition)]
            }
            Alteration::DropIndex(name) => {
                vec![format!("DROP INDEX {}", quote(name))]
            }
        };
        let kind = match alteration {
            Alteration::Rows {
                new_tables,
                is_one_pass,
                ..
            } => StepKind::Rows {
                new_tables: new_tables.clone(),
                is_one_pass: *is_one_pass,
            },
            Alteration::Sort { .. } => StepKind::Sorting,
            _ => StepKind::Storage,
        };
        statements
            .into_iter()
            .map(|sql| InstallStep {
                at,
                sql,
                kind: kind.clone(),
            })
            .collect()
    }

    fn create(&self) -> Vec<String> {
        let DraftTable {
            table,
            items,
            unique_constraints,
            ..
        } = self.draft;
        let options = match (table.rowid == Rowid::Without, table.strict) {
            (true, true) => "WITHOUT ROWID, STRICT",
            (true, false) => "WITHOUT ROWID",
            (false, true) => "STRICT",
            (false, false) => "",
        };
        let create = format!(
            "CREATE TABLE {} (\n  {}\n) {options}",
            self.name,
            items.join(",\n  ")
        );
        let uniques = unique_constraints
            .iter()
            .enumerate()
            .map(|(number, columns)| {
                self.create_index(&self.draft.unique_constraint_name(number), true, columns)
            });
        [create].into_iter().chain(uniques).collect()
    }

    fn lookups<'r>(&self, references: impl Iterator<Item = &'r Reference>) -> Vec<InstallStep> {
        let DraftTable {
            at, table, indexes, ..
        } = self.draft;

        let step = |lookup: Vec<KeyColumn>| {
            let name = lookup_name(self.draft.serial, &lookup);
            let terms: Vec<_> = lookup.iter().map(|&key| table.key_term(key)).collect();
            let sql = self.create_index(&name, false, &format!("({})", terms.join(", ")));
            InstallStep {
                at: *at,
                sql,
                kind: StepKind::Lookup(name),
            }
        };
        unserved_lookups(table, references, indexes)
            .into_iter()
            .map(step)
            .collect()
    }

    fn create_index(&self, name: &str, unique: bool, definition: &str) -> String {
        let unique = if unique { "UNIQUE " } else { "" };
        format!(
            "CREATE {unique}INDEX {} ON {} {definition}",
            quote(name),
            self.name
        )
    }
}

/// The searches of delete actions (by reference) and of purges (by audience) that would scan the
/// table.
fn unserved_lookups<'r>(
    table: &Table,
    references: impl Iterator<Item = &'r Reference>,
    indexes: &[DraftIndex],
) -> BTreeSet<Vec<KeyColumn>> {
    let by_audience = table.audience.map(|it| {
        vec![KeyColumn {
            column: it.column,
            collation: Collation::Binary,
        }]
    });
    let is_stored = |&id: &usize| table.columns[id].place.is_some();
    let references = references.filter(|it| it.columns.iter().all(is_stored));
    let by_reference = references.map(|reference| {
        let pairs = reference.columns.iter().zip(&reference.parent_columns);
        pairs
            .map(|(&column, parent)| KeyColumn {
                column,
                collation: parent.collation,
            })
            .collect::<Vec<_>>()
    });
    let lookups: BTreeSet<_> = by_reference.chain(by_audience).collect();
    lookups
        .into_iter()
        .filter(|lookup| !indexes.iter().any(|index| serves(index, lookup)))
        .collect()
}

fn serves(index: &DraftIndex, lookup: &[KeyColumn]) -> bool {
    let leading = index.terms.get(..lookup.len()).unwrap_or_default();
    !index.partial && lookup.iter().all(|&key| leading.contains(&Some(key)))
}

/// The name depends on nothing but the lookup, so that no migration changes it.
fn lookup_name(serial: usize, lookup: &[KeyColumn]) -> String {
    let mut name = format!("circlestore_lookup_{serial}");
    for key in lookup {
        name += &format!("_{}", key.column);
        if key.collation != Collation::Binary {
            name += &key.collation.sql().to_ascii_lowercase();
        }
    }
    name
}

/// The statements that number a table's rows in the order of its key, which is the same on every device.
pub(crate) fn sorting(name: &str, columns: &[String], key: &str) -> Vec<String> {
    // The plus takes away the column's affinity, so that the copy converts no value.
    let (values, columns) = (columns.join(", +"), columns.join(", "));
    vec![
        format!("CREATE TABLE circlestore__sorted AS SELECT +{values} FROM {name} ORDER BY {key}"),
        format!("DELETE FROM {name}"),
        format!("INSERT OR ABORT INTO {name} ({columns}) SELECT * FROM circlestore__sorted"),
        "DROP TABLE circlestore__sorted".into(),
    ]
}

impl Table {
    /// Its stored columns and its key, as [`sorting`] takes them.
    pub(crate) fn sorting_terms(&self) -> (Vec<String>, String) {
        let stored = self.columns.iter().filter(|it| it.is_stored());
        let key = Vec::from_iter(self.primary_key.iter().map(|&key| self.key_term(key)));
        (stored.map(|it| quote(&it.name)).collect(), key.join(", "))
    }
}
