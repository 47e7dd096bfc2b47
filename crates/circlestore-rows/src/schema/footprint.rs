//! What a compiled statement uses, with every trigger that it fires and every view that those read.
//!
//! SQLite says so in two ways, and both are needed. Its authorizer names each column, function,
//! view and trigger as it is resolved, but is silent on a table that is joined by `USING` or
//! `NATURAL` alone. The compiled program names each b-tree that it opens, but nothing that a
//! trigger reads through `new` and `old`.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Position;
use serde::{Deserialize, Serialize};
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    Affinity, Collation, ColumnId, TableId,
    check::crossing::tables_searched_across,
    column_names::has_natural_join,
    draft::DeclaredSchema,
    parse::{source::SchemaSource, statement::Statement},
    rewrite::Insert,
    scratch::{Compiled, Scratch, SqlAccess, SqliteRefusal},
};

/// The system tables whose rows depend on which circles a device is in. SQLite's own tables do too.
const PRIVATE_SYSTEM_TABLES: [&str; 8] = [
    "circlestore_archives",
    "circlestore_audiences",
    "circlestore_circles",
    "circlestore_conflicts",
    "circlestore_deletions",
    "circlestore_members",
    "circlestore_outbox",
    "circlestore_waiting",
];
/// The functions that describe the app's earlier statements, which may have been on circles' rows.
const COUNTERS: [&str; 3] = ["changes", "last_insert_rowid", "total_changes"];

/// Something that a statement uses, named so that a rename does not change it and a replacement
/// does.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Object {
    Table(TableId),
    /// Its lowercase name, and the position at which it was created.
    View(String, Position),
    Trigger(String, Position),
    /// A system table or a function that tells of circles.
    PrivateSystem(String),
}

/// A column of a circle table, as one view or trigger reads it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct ColumnRead {
    pub table: TableId,
    pub column: ColumnId,
    reader: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Footprint {
    pub objects: BTreeSet<Object>,
    /// How many names resolve to each column. A rename can make a name in an old trigger mean
    /// another column.
    pub reads: BTreeMap<ColumnRead, usize>,
    /// Whether a trigger inserts, updates or deletes.
    pub writes: bool,
    /// If a view or a trigger has a `NATURAL` join, the lowercase name of every column of every
    /// table. Those decide what the join compares, and SQLite does not report that.
    pub join_names: BTreeSet<(TableId, String)>,
    /// The columns, in their order, of each table that a view or a trigger may read by `*`, or fills
    /// without listing them.
    pub orders: BTreeMap<TableId, Vec<ColumnId>>,
    /// Whether the statement or a trigger writes a table that has no audience column, or a trigger
    /// writes one whose rows may be the store's.
    pub writes_the_store: bool,
    /// Set if a trigger writes a circle table, and one may [cross](super::check::crossing) between
    /// audiences. It has the tables in which those triggers, or views, may find any row.
    pub searched_across_circles: Option<BTreeSet<TableId>>,
    /// The tables that a view or a trigger's body names, and so may find any row of.
    pub queried: BTreeSet<TableId>,
    /// The columns in `reads`, and those from which they are generated.
    pub inputs: BTreeMap<(TableId, ColumnId), InputDefinition>,
}

/// What in a column's definition decides the value that a trigger finds, and how that compares.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct InputDefinition {
    default: Option<String>,
    affinity: Affinity,
    collation: Collation,
}

impl Footprint {
    /// Whether each place that it goes by holds the column that it held in `earlier`.
    pub fn keeps_places_of(&self, earlier: &Self) -> bool {
        let is_kept = |(table, order): (&TableId, &Vec<ColumnId>)| {
            let earlier = earlier.orders.get(table);
            earlier.is_some_and(|earlier| order.starts_with(earlier))
        };
        self.orders.iter().all(is_kept)
    }
}

/// The tables that one kind of write changes through its triggers.
#[derive(Default)]
pub(super) struct TriggerWrites {
    /// All of them. An update of the write's own table counts only if it sets a column of a reference.
    pub changed: BTreeSet<TableId>,
    /// Those in which they delete rows, or set a column that rows may reference.
    pub emptied: BTreeSet<TableId>,
}

/// What the text of one view or trigger shows of how it uses tables, and SQLite does not report.
struct TableUses {
    /// The tables that it names, other than as the one that a trigger is on.
    names: Vec<TableId>,
    /// Whether it reads some table's columns without listing them.
    reads_all: bool,
    /// The tables that it fills without listing their columns.
    fills: Vec<TableId>,
}

impl TableUses {
    fn of(text: Statement, draft: &DeclaredSchema) -> Self {
        let intos = (0..text.tokens.len()).filter(|&index| text.is(index, TK_INTO));
        let inserts = intos.map(|into| Insert::after(text, into));
        let unlisted = inserts.filter(|it| it.columns.is_none());
        let filled = unlisted.filter_map(|it| draft.position_of(&it.table));
        let target = text.find(TK_ON).filter(|_| text.is(1, TK_TRIGGER));
        let start = target.map_or(0, |on| text.skip_schema(on + 1) + 1);
        let names = (start..text.tokens.len()).filter(|&index| text.may_name_a_table(index));
        let named = names.filter_map(|index| draft.position_of(&text.name(index)));
        Self {
            names: named.map(|it| draft.tables[it].table.id).collect(),
            reads_all: text.selects_all() || text.has_in_table(),
            fills: filled.map(|it| draft.tables[it].table.id).collect(),
        }
    }
}

/// Turns the names and page numbers in SQLite's reports into the objects of one schema.
pub(super) struct Resolver<'d> {
    draft: &'d DeclaredSchema,
    /// By lowercase name. A trigger may share its name with a table or a view.
    by_name: BTreeMap<String, Vec<Object>>,
    /// The table that each b-tree belongs to.
    by_root_page: BTreeMap<i64, String>,
    /// The views and triggers that have a `NATURAL` join.
    natural_joins: BTreeSet<Object>,
    /// For each view and trigger.
    table_uses: BTreeMap<Object, TableUses>,
    /// For each trigger that may cross between audiences.
    crossing: BTreeMap<Object, BTreeSet<TableId>>,
}

impl<'d> Resolver<'d> {
    /// The schema must be installed in `scratch`.
    pub fn new(draft: &'d DeclaredSchema, scratch: &Scratch) -> Result<Self, SqliteRefusal> {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        let mut add = |name: &str, object: &dyn Fn(String) -> Object| {
            let name = name.to_ascii_lowercase();
            by_name.entry(name.clone()).or_default().push(object(name));
        };
        for table in &draft.tables {
            add(&table.table.name, &|_| Object::Table(table.table.id));
        }
        for view in &draft.views {
            add(&view.name, &|name| Object::View(name, view.since));
        }
        for trigger in &draft.triggers {
            add(&trigger.name, &|name| Object::Trigger(name, trigger.since));
        }
        let views = draft.views.iter().map(|it| {
            let view = Object::View(it.name.to_ascii_lowercase(), it.since);
            (view, &it.sql)
        });
        let triggers = draft.triggers.iter().map(|it| {
            let trigger = Object::Trigger(it.name.to_ascii_lowercase(), it.since);
            (trigger, &it.sql)
        });
        let (mut natural_joins, mut table_uses) = (BTreeSet::new(), BTreeMap::new());
        for (object, sql) in views.chain(triggers) {
            let source = SchemaSource::new(sql);
            natural_joins.extend(has_natural_join(source.whole()).then(|| object.clone()));
            table_uses.insert(object, TableUses::of(source.whole(), draft));
        }
        let crossing = draft.triggers.iter().filter_map(|it| {
            let trigger = Object::Trigger(it.name.to_ascii_lowercase(), it.since);
            Some((trigger, tables_searched_across(it, draft)?))
        });
        Ok(Self {
            crossing: crossing.collect(),
            natural_joins,
            table_uses,
            draft,
            by_name,
            by_root_page: scratch.root_pages()?,
        })
    }

    pub fn footprint(&self, compiled: &Compiled) -> Footprint {
        let mut footprint = Footprint::default();
        let mut writes_circles = false;
        for (access, within) in &compiled.accesses {
            // Each trigger starts by calling `circlestore_in_app()`, so none goes unnamed here.
            if let Some(name) = within {
                footprint.objects.extend(
                    self.named(name)
                        .filter(|it| !matches!(it, Object::Table(_))),
                );
            }
            match access {
                SqlAccess::Read { table, column } => {
                    footprint.objects.extend(self.table_or_view(table));
                    if let Some(read) = self.private_column(table, column, within.as_deref()) {
                        *footprint.reads.entry(read).or_default() += 1;
                    }
                }
                SqlAccess::Write { table, sets, .. } => {
                    footprint.objects.extend(self.table_or_view(table));
                    footprint.writes |= within.is_some();
                    let written = self.draft.position_of(table);
                    writes_circles |= within.is_some()
                        && written.is_some_and(|it| self.draft.tables[it].is_in_circles());
                    footprint.writes_the_store |= written.is_some_and(|it| {
                        let written = &self.draft.tables[it];
                        // A trigger that updates its own table, as for the time of a change, is judged
                        // like one that writes another circle's rows.
                        let is_own = within.is_none() || (sets.is_some() && compiled.is_on(table));
                        !written.is_in_circles() || (written.table.holds_store_rows() && !is_own)
                    });
                }
                SqlAccess::Call { function } => {
                    let counter = COUNTERS
                        .iter()
                        .find(|counter| counter.eq_ignore_ascii_case(function));
                    footprint
                        .objects
                        .extend(counter.map(|name| Object::PrivateSystem(format!("{name}()"))));
                }
                SqlAccess::Recursion | SqlAccess::Other => {}
            }
        }
        for page in &compiled.root_pages {
            // The one b-tree that the schema table does not list is its own.
            let table = self
                .by_root_page
                .get(page)
                .map_or("sqlite_schema", String::as_str);
            footprint.objects.extend(self.table_or_view(table));
        }
        if !footprint.objects.is_disjoint(&self.natural_joins) {
            let tables = self.draft.tables.iter().map(|it| &it.table);
            for table in tables.filter(|it| footprint.objects.contains(&Object::Table(it.id))) {
                let names = table.columns.iter().map(|it| it.name.to_ascii_lowercase());
                footprint.join_names.extend(names.map(|it| (table.id, it)));
            }
        }
        footprint.orders = self.orders_used(&footprint.objects);
        let used = footprint
            .objects
            .iter()
            .filter_map(|it| self.table_uses.get(it));
        let is_used = |id: &TableId| footprint.objects.contains(&Object::Table(*id));
        footprint.queried = used
            .flat_map(|it| &it.names)
            .copied()
            .filter(is_used)
            .collect();
        let crossing = || {
            footprint
                .objects
                .iter()
                .filter_map(|it| self.crossing.get(it))
        };
        if writes_circles && crossing().next().is_some() {
            let views = footprint
                .objects
                .iter()
                .filter(|it| matches!(it, Object::View(..)));
            let behind_views = views
                .filter_map(|it| self.table_uses.get(it))
                .flat_map(|it| &it.names);
            let searched = crossing().flatten().chain(behind_views).copied();
            footprint.searched_across_circles = Some(searched.filter(is_used).collect());
        }
        for read in footprint.reads.keys() {
            let draft = &self.draft.tables[usize::from(read.table.0)];
            for id in draft.with_inputs([read.column]) {
                let column = &draft.table.columns[id];
                let definition = InputDefinition {
                    default: column.default.clone(),
                    affinity: column.affinity,
                    collation: column.collation,
                };
                footprint.inputs.insert((read.table, id), definition);
            }
        }
        footprint
    }

    pub fn trigger_writes(&self, compiled: &Compiled) -> TriggerWrites {
        let mut writes = TriggerWrites::default();
        for access in &compiled.accesses {
            let (
                SqlAccess::Write {
                    table: name,
                    is_delete,
                    sets,
                    ..
                },
                Some(_),
            ) = access
            else {
                continue;
            };
            let Some(table) = self
                .draft
                .position_of(name)
                .map(|it| &self.draft.tables[it].table)
            else {
                continue;
            };
            // The rowid is reported under a name that is no column's, and may be the key.
            let column = sets.as_ref().map(|it| table.column_named(it));
            let may_set = |id: &ColumnId| column.is_some_and(|it| it.is_none_or(|it| it == *id));
            let all = self.draft.tables.iter().flat_map(|it| &it.table.references);
            let mut referenced = all
                .filter(|it| it.parent == table.id)
                .flat_map(|it| &it.parent_columns);
            if *is_delete || referenced.any(|it| may_set(&it.column)) {
                writes.emptied.insert(table.id);
            }
            let sets_a_reference = table
                .references
                .iter()
                .flat_map(|it| &it.columns)
                .any(may_set);
            if sets.is_none() || sets_a_reference || !compiled.is_on(name) {
                writes.changed.insert(table.id);
            }
        }
        writes
    }

    fn orders_used(&self, objects: &BTreeSet<Object>) -> BTreeMap<TableId, Vec<ColumnId>> {
        let used = || objects.iter().filter_map(|it| self.table_uses.get(it));
        let mut orders = BTreeMap::new();
        for object in objects {
            if let Object::Table(id) = object
                && used().any(|it| it.reads_all || it.fills.contains(id))
            {
                let table = &self.draft.tables[usize::from(id.0)].table;
                let order = table.columns_in_order();
                let order = order.filter(|&it| table.hidden_key() != Some(it));
                orders.insert(*id, order.collect());
            }
        }
        orders
    }

    /// A common table expression that is named like an object counts as that object, which can only
    /// refuse more.
    fn named(&self, name: &str) -> impl Iterator<Item = Object> {
        let name = name.to_ascii_lowercase();
        let declared = self.by_name.get(&name).into_iter().flatten().cloned();
        // The library's own tables include those that have the keys of a search index's rows. A
        // device's authorizer refuses to read them, but is not asked about a join by USING.
        let is_private = PRIVATE_SYSTEM_TABLES.contains(&&*name)
            || name.starts_with("sqlite_")
            || name.starts_with("circlestore__");
        declared.chain(is_private.then_some(Object::PrivateSystem(name)))
    }

    fn table_or_view(&self, name: &str) -> impl Iterator<Item = Object> {
        self.named(name)
            .filter(|object| !matches!(object, Object::Trigger(..)))
    }

    fn private_column(
        &self,
        table: &str,
        column: &str,
        reader: Option<&str>,
    ) -> Option<ColumnRead> {
        let Object::Table(id) = self.table_or_view(table).next()? else {
            return None;
        };
        let table = &self.draft.tables[usize::from(id.0)].table;
        let column = table.audience.and(table.column_named(column))?;
        Some(ColumnRead {
            table: id,
            column,
            reader: reader?.to_ascii_lowercase(),
        })
    }
}
