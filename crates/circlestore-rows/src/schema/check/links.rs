//! Keeps a migration from linking an older circle table with a write that another audience sees.
//!
//! SQLite reports what a write's triggers use, and `confinement` judges that. But references and
//! delete actions are the library's work, and they pass information on too. A row can be inserted
//! only if its parent exists, and can be deleted only if no child holds it back. So a trigger that
//! uses only a new table could still test an older one.
//!
//! The rule follows every such path from each write that another audience sees. A path that has
//! anything new in it may not lead to an older circle table.

use std::collections::BTreeSet;

use circlestore_protocol::Position;
use sqlite3_parser::lexer::sql::TokenType::{TK_OF, TK_ON, TK_UPDATE};

use super::confinement::{Footprints, Target, Verb, WriteKind};
use crate::schema::{
    OnDelete, OnUpdate, Reference, Rowid, Table, TableId,
    draft::{DeclaredSchema, Trigger},
    footprint::{Footprint, Object, TriggerWrites},
    parse::source::SchemaSource,
    problem::Problem,
    report::ProblemReport,
};

/// A circle table, and whether the migration has made any step of the path to it.
type Reached = (TableId, bool);

/// Checks the schema as it is after the migration at `position`.
pub(super) fn check(
    draft: &DeclaredSchema,
    footprints: &Footprints,
    position: Position,
    report: &mut ProblemReport,
) {
    for trigger in &draft.triggers {
        if trigger.since > Position::START && waits_for_a_rowid(trigger, draft) {
            report.add(trigger.at, Problem::TriggerOnRowid);
        }
    }
    let links = Links::new(draft, footprints, position);
    for write in &links.writes {
        let reached = links.reached_by_publishing(write).into_iter();
        let mut reached = reached.chain(links.reached_by_failing(write));
        if let Some((id, _)) = reached.find(|(id, is_new)| *is_new && links.is_older(*id)) {
            let table = &draft.tables[usize::from(id.0)];
            let triggers = draft.triggers.iter().filter(|it| it.since == position);
            let at = triggers.map(|it| it.at).fold(table.at, usize::max);
            report.add(at, Problem::LinksCircles(table.table.name.clone()));
            return;
        }
    }
}

/// `UPDATE OF` goes by the names in a statement. The rehearsal sets only declared columns, so SQLite
/// reports nothing of a trigger that waits for one of the rowid's own names.
fn waits_for_a_rowid(trigger: &Trigger, draft: &DeclaredSchema) -> bool {
    let source = SchemaSource::new(&trigger.sql);
    let text = source.whole();
    let header = text.slice(0..text.find(TK_ON).unwrap_or(0));
    let Some(update) = header.find(TK_UPDATE).filter(|it| header.is(it + 1, TK_OF)) else {
        return false;
    };
    let table = draft.position_of(&trigger.target);
    let is_declared = |name: &str| {
        let table = table.map(|it| &draft.tables[it].table);
        table.is_some_and(|it| {
            it.column_named(name)
                .is_some_and(|id| it.columns[id].is_stored())
        })
    };
    let mut names = (update + 2..header.tokens.len()).map(|at| header.name(at));
    names.any(|it| Rowid::is_name(&it) && !is_declared(&it))
}

/// A kind of write that runs triggers.
struct Write<'a> {
    kind: &'a WriteKind,
    footprint: &'a Footprint,
    by_triggers: &'a TriggerWrites,
}

impl Write<'_> {
    /// The position of its latest trigger or view.
    fn code_since(&self) -> Position {
        let since = self.footprint.objects.iter().filter_map(|it| match it {
            Object::Trigger(_, since) | Object::View(_, since) => Some(*since),
            Object::Table(_) | Object::PrivateSystem(_) => None,
        });
        since.max().unwrap_or(Position::START)
    }

    fn tables(&self) -> impl Iterator<Item = TableId> {
        self.footprint.objects.iter().filter_map(|it| match it {
            Object::Table(id) => Some(*id),
            Object::View(..) | Object::Trigger(..) | Object::PrivateSystem(_) => None,
        })
    }
}

struct Links<'a> {
    draft: &'a DeclaredSchema,
    position: Position,
    writes: Vec<Write<'a>>,
    /// The circle tables from which a trigger may take a referenced value, directly or by an action.
    emptied: BTreeSet<TableId>,
}

impl<'a> Links<'a> {
    fn new(draft: &'a DeclaredSchema, footprints: &'a Footprints, position: Position) -> Self {
        let runs_triggers = |it: &Footprint| {
            it.objects
                .iter()
                .any(|it| matches!(it, Object::Trigger(..)))
        };
        let writes = footprints.writes.iter().filter(|it| runs_triggers(it.1));
        let writes = writes.filter_map(|(kind, footprint)| {
            Some(Write {
                kind,
                footprint,
                by_triggers: footprints.by_triggers.get(kind)?,
            })
        });
        let mut links = Self {
            draft,
            position,
            writes: writes.collect(),
            emptied: BTreeSet::new(),
        };
        let direct = links.writes.iter().flat_map(|it| &it.by_triggers.emptied);
        let direct = direct.copied().filter(|it| links.is_circle_table(*it));
        links.emptied = closure(direct, |id| {
            let children = links.children(id).filter(|(_, it)| has_an_action(it));
            children.map(|(child, _)| child).collect()
        });
        links
    }

    /// What a write that can change another audience's rows may depend on.
    fn reached_by_publishing(&self, write: &Write) -> BTreeSet<Reached> {
        let footprint = write.footprint;
        let crosses =
            footprint.searched_across_circles.is_some() && !write.by_triggers.changed.is_empty();
        let is_new = write.code_since() == self.position;
        let used = write.tables().filter(|it| self.is_circle_table(*it));
        let start = used.filter(|_| footprint.writes_the_store || crosses);
        closure(start.map(|it| (it, is_new)), |reached| {
            [self.by_references(reached), self.by_triggers(reached)].concat()
        })
    }

    /// A write to the store can set off actions in circles, and fails if one of their triggers does. This is
    /// what may make such a trigger fail, if a migration has added it.
    fn reached_by_failing(&self, write: &Write) -> BTreeSet<Reached> {
        let Target::Table(target) = write.kind.target else {
            return BTreeSet::new();
        };
        let since = write.code_since();
        if since == Position::START || !self.is_set_off_by_the_store(target, write.kind.verb) {
            return BTreeSet::new();
        }
        let changed = write.by_triggers.changed.iter();
        let changed = changed.filter(|it| self.is_circle_table(**it));
        let start = changed.map(|it| (*it, since == self.position));
        // A new table's own references test only the rows that apps give it.
        let own = self.is_older(target).then_some((target, false));
        closure(start.chain(own), |reached| self.by_references(reached))
    }

    /// A table's parents. If a trigger may take its rows, also its children, and what their triggers use.
    fn by_references(&self, (id, is_new): Reached) -> Vec<Reached> {
        let step = |to, reference: &Reference| (to, is_new || reference.since == self.position);
        let mut next = Vec::from_iter(self.references(id).map(|it| step(it.parent, it)));
        if self.emptied.contains(&id) {
            next.extend(self.children(id).map(|(child, it)| step(child, it)));
            let is_set_off =
                |it: &&Write| it.kind.target == Target::Table(id) && it.kind.verb != Verb::Insert;
            let set_off = self.writes.iter().filter(is_set_off);
            next.extend(set_off.flat_map(Write::tables).map(|it| (it, is_new)));
        }
        next.retain(|(id, _)| self.is_circle_table(*id));
        next
    }

    /// What the triggers that write a table use.
    fn by_triggers(&self, (id, is_new): Reached) -> Vec<Reached> {
        let writers = self.writes.iter();
        let writers = writers.filter(|it| it.by_triggers.changed.contains(&id));
        let used = writers.flat_map(Write::tables);
        let used = used.filter(|it| self.is_circle_table(*it));
        used.map(|it| (it, is_new)).collect()
    }

    /// Whether a change to a row of the store can lead, by actions, to this kind of write in a circle.
    fn is_set_off_by_the_store(&self, table: TableId, verb: Verb) -> bool {
        let leads_to_it = |it: &&Reference| match verb {
            Verb::Insert => false,
            Verb::Delete => it.on_delete == OnDelete::Cascade,
            Verb::Update => {
                it.on_delete == OnDelete::SetNull
                    || it.sets_default
                    || it.on_update != OnUpdate::Restrict
            }
        };
        let parents = self.references(table).filter(leads_to_it);
        let ancestors = closure(parents.map(|it| it.parent), |id| {
            let references = self.references(id).filter(|it| has_an_action(it));
            references.map(|it| it.parent).collect()
        });
        let has_store_rows = |id: &TableId| self.table(*id).holds_store_rows();
        self.is_circle_table(table) && ancestors.iter().any(has_store_rows)
    }

    fn table(&self, id: TableId) -> &'a Table {
        &self.draft.tables[usize::from(id.0)].table
    }

    fn references(&self, id: TableId) -> impl Iterator<Item = &'a Reference> + use<'a> {
        let references = self.table(id).references.iter();
        references.filter(|it| it.dropped.is_none())
    }

    fn children(&self, id: TableId) -> impl Iterator<Item = (TableId, &'a Reference)> {
        let tables = self.draft.tables.iter().map(|it| it.table.id);
        let references = tables.flat_map(|child| self.references(child).map(move |it| (child, it)));
        references.filter(move |(_, it)| it.parent == id)
    }

    fn is_circle_table(&self, id: TableId) -> bool {
        self.draft.tables[usize::from(id.0)].is_in_circles()
    }

    fn is_older(&self, id: TableId) -> bool {
        self.table(id).since < self.position
    }
}

fn has_an_action(reference: &Reference) -> bool {
    reference.on_delete != OnDelete::Restrict
        || reference.sets_default
        || reference.on_update != OnUpdate::Restrict
}

/// All that can be reached from `start`, itself included.
fn closure<T: Ord + Copy>(
    start: impl Iterator<Item = T>,
    next: impl Fn(T) -> Vec<T>,
) -> BTreeSet<T> {
    let (mut found, mut stack) = (BTreeSet::new(), Vec::from_iter(start));
    while let Some(item) = stack.pop() {
        if found.insert(item) {
            stack.extend(next(item));
        }
    }
    found
}
