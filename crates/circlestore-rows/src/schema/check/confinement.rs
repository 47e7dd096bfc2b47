//! Keeps a migration from reaching into circles. Its author is an admin, and may be in none of
//! them.
//!
//! Triggers and defaults run on members' devices. Whatever one of them learns, it can pass on: by
//! writing it, by skipping another trigger's write, or by failing so that a write never arrives. So
//! the rule does not ask what a statement does with circles' rows. A statement that touches them at
//! all may run only the code that it ran before the migration, as SQLite reports it in a
//! [`Footprint`]. Tables that the migration itself creates are exempt, since whoever puts rows
//! there has had their triggers from the start.
//!
//! The app's own SQL is code too, and a migration could change what its names mean. A name
//! therefore never comes to show circle tables that it did not show before, and a view that shows
//! some stays as it is. [`PrivateNames`] guards the names that the app writes to, and
//! [`ColumnNames`] the statements that leave it to the schema which columns they mean.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Position, StoreFormat};
use serde::{Deserialize, Serialize};
use sqlite3_parser::lexer::sql::TokenType::{TK_AS, TK_DOT};

use super::{links, steering::steered_table};
use crate::schema::{
    TableId, aliases,
    column_names::ColumnNames,
    draft::DeclaredSchema,
    footprint::{ColumnRead, Footprint, Object, TriggerWrites},
    parse::{source::SchemaSource, statement::Statement},
    private_names::PrivateNames,
    problem::Problem,
    report::ProblemReport,
};

/// An app can read these although no schema declares them, and a view of the same name would hide
/// one.
const BUILT_IN_TABLES: [&str; 4] = ["json_each", "json_tree", "jsonb_each", "jsonb_tree"];

/// A kind of statement that an app can run on one table or view.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::schema) struct WriteKind {
    pub target: Target,
    pub verb: Verb,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::schema) enum Target {
    Table(TableId),
    /// Its lowercase name.
    View(String),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::schema) enum Verb {
    Insert,
    Update,
    Delete,
}

/// What SQLite reports for a whole schema.
#[derive(Default)]
pub(in crate::schema) struct Footprints {
    /// Of each insert, and of each other write that has a trigger.
    pub writes: BTreeMap<WriteKind, Footprint>,
    /// Of reading each view, with the names of its columns, by its lowercase name.
    pub views: BTreeMap<String, (Footprint, Vec<String>)>,
    /// For each of `writes`.
    pub by_triggers: BTreeMap<WriteKind, TriggerWrites>,
    /// What each search index reads other than one row at a time, by its lowercase name.
    pub queried_by_indexes: BTreeMap<String, BTreeSet<Object>>,
}

/// What the schema so far has done with circles' rows, and so what the next migration may keep.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::schema) struct Confinement {
    /// The writes that run some of the schema's code and touch circles' rows.
    writes: BTreeMap<WriteKind, Footprint>,
    /// Every lowercase name that a table or a view has had, with the private objects that it has
    /// shown.
    shown: BTreeMap<String, BTreeSet<Object>>,
    /// The views that show private objects, by lowercase name.
    views: BTreeMap<String, Footprint>,
    names: PrivateNames,
    columns: ColumnNames,
    /// See [`ColumnNames::contested`]. There are seldom any, and most statements need no closer look.
    contested: BTreeSet<String>,
    /// See [`ColumnNames::changed`]. It is empty while no name has shown circles' rows.
    changed: BTreeSet<String>,
}

impl Confinement {
    /// Checks the schema as it is after the text at `position`, and returns what its successor may
    /// keep.
    pub fn check(
        &self,
        draft: &DeclaredSchema,
        footprints: Footprints,
        (position, format): (Position, StoreFormat),
        report: &mut ProblemReport,
    ) -> Self {
        let change = SchemaChange {
            before: self,
            draft,
            position,
        };
        let mut after = Self {
            writes: BTreeMap::new(),
            shown: self.shown.clone(),
            views: BTreeMap::new(),
            names: self.names.clone(),
            columns: self.columns.clone(),
            contested: BTreeSet::new(),
            changed: BTreeSet::new(),
        };
        for (kind, footprint) in footprints.writes.iter().filter(|(_, it)| runs_code(it)) {
            if let Some(name) = change.reached_by(kind, footprint) {
                report.add(
                    change.place_of(footprint),
                    Problem::ReachesIntoCircles(name),
                );
            } else if let Some(before) = self.writes.get(kind)
                && let Some(table) = steered_table(draft, before, footprint)
            {
                let table = &draft.tables[usize::from(table.0)];
                report.add_in(table.at, &table.table, None, Problem::SteersTrigger);
            }
            if footprint
                .objects
                .iter()
                .any(|object| change.is_private(object))
            {
                if let Target::View(name) = &kind.target {
                    after.names.add_view(name);
                }
                after.writes.insert(kind.clone(), footprint.clone());
            }
        }
        if format.rules().checks_continuity && position > Position::START && report.is_clean() {
            links::check(draft, &footprints, position, report);
            change.check_indexes(&footprints, report);
        }
        let tables = draft.tables.iter().map(|it| &it.table);
        for table in tables.filter(|it| it.past.dropped.is_none()) {
            let name = table.name.to_ascii_lowercase();
            let footprint = Footprint {
                objects: [Object::Table(table.id)].into(),
                ..Footprint::default()
            };
            change.check_newly_shown(&name, &footprint, |it| change.is_older(it), report);
            let columns = table.columns.iter().map(|it| it.name.as_str());
            after.columns.note(&name, columns, position);
            after.note_shown(name, &footprint, &change);
        }
        for (name, (footprint, columns)) in footprints.views {
            change.check_view(&name, &footprint, report);
            after
                .columns
                .note(&name, columns.iter().map(String::as_str), position);
            after.note_shown(name.clone(), &footprint, &change);
            if footprint.objects.iter().any(|it| change.is_private(it)) {
                // An app may go on writing each row's text to its index, although that does nothing.
                if draft.search_named(&name).is_some() {
                    after.names.add_view(&name);
                }
                after.views.insert(name, footprint);
            }
        }
        let readers = Vec::from_iter(after.views.values().chain(after.writes.values()));
        (after.columns).check_renames(draft, (position, format.rules()), &readers, report);
        after.contested = after.columns.contested(|name| after.shows_circles(name));
        if after.shown.values().any(|it| !it.is_empty()) {
            after.changed = after.columns.changed();
        }
        let read_by_triggers = after
            .writes
            .values()
            .flat_map(|footprint| footprint.reads.keys());
        let read_by_triggers = read_by_triggers
            .map(|read| (read.table, read.column))
            .collect();
        after
            .names
            .add_tables(draft, position, &read_by_triggers, report);
        after
    }

    /// See [`ColumnNames::changed_in_joins`].
    pub fn changed_in_joins(&self, statement: Statement<'_>) -> Option<String> {
        self.columns
            .changed_in_joins(statement, |name| self.shows_circles(name))
    }

    /// See [`ColumnNames::captured_in`].
    pub fn captured_in(&self, sql: &str) -> Option<String> {
        if self.contested.is_empty() {
            return None;
        }
        // A quote in a name is written twice, so such a name is not found in the text as it is.
        let lowercase = sql.to_ascii_lowercase();
        let may_occur = |name: &String| lowercase.contains(name) || name.contains(['"', '`', '\'']);
        if !self.contested.iter().any(may_occur) {
            return None;
        }
        let source = SchemaSource::new(sql);
        source.statements().into_iter().find_map(|statement| {
            (self.columns).captured_in(statement, &self.contested, |it| self.shows_circles(it))
        })
    }

    /// Whether a migration can have changed what any name in a statement about circles means.
    pub fn has_changed_names(&self) -> bool {
        !self.changed.is_empty()
    }

    /// See [`aliases::captured_in`].
    pub fn captured_alias_in(
        &self,
        sql: &str,
        device: &rusqlite::Connection,
    ) -> crate::Result<Option<String>> {
        let (source, names) = (SchemaSource::new(sql), (&self.columns, &self.changed));
        let statements = source.statements().into_iter();
        let mut found = statements
            .map(|it| aliases::captured_in(it, names, |it| self.shows_circles(it), device));
        found.find_map(Result::transpose).transpose()
    }

    fn shows_circles(&self, name: &str) -> bool {
        self.shown.get(name).is_some_and(|it| !it.is_empty())
    }

    fn note_shown(&mut self, name: String, footprint: &Footprint, change: &SchemaChange<'_>) {
        let private = footprint.objects.iter().filter(|it| change.is_private(it));
        self.shown.entry(name).or_default().extend(private.cloned());
    }
}

/// Whether it runs a trigger, or a default that tells of circles.
fn runs_code(footprint: &Footprint) -> bool {
    footprint
        .objects
        .iter()
        .any(|object| matches!(object, Object::Trigger(..) | Object::PrivateSystem(_)))
}

/// One migration, or the first schema.
struct SchemaChange<'a> {
    before: &'a Confinement,
    draft: &'a DeclaredSchema,
    position: Position,
}

impl SchemaChange<'_> {
    /// A view runs only when an app asks, but an index's query runs in every commit. How long it takes
    /// could tell its author what it has found.
    fn check_indexes(&self, footprints: &Footprints, report: &mut ProblemReport) {
        for (name, queried) in &footprints.queried_by_indexes {
            let Some((now, _)) = footprints.views.get(name) else {
                continue;
            };
            let is_kept =
                (self.before.views.get(name)).is_some_and(|it| now.objects.is_subset(&it.objects));
            let mut private = queried.iter().filter(|it| self.is_private(it));
            if let Some(older) = private.find(|it| !is_kept && self.is_older(it)) {
                let at = self
                    .draft
                    .search_named(name)
                    .map_or(0, |it| self.draft.searches[it].at);
                report.add(at, Problem::IndexQueriesCircles(self.name_of(older)));
            }
        }
    }

    /// Reports a name that apps may already read, if it shows a protected object for the first
    /// time. Returns whether it did.
    fn check_newly_shown(
        &self,
        name: &str,
        footprint: &Footprint,
        is_protected: impl Fn(&Object) -> bool,
        report: &mut ProblemReport,
    ) -> bool {
        let is_new = |object| match self.before.shown.get(name) {
            Some(shown) => !shown.contains(object),
            None => BUILT_IN_TABLES.contains(&name),
        };
        let mut private = footprint.objects.iter().filter(|it| self.is_private(it));
        let Some(object) = private.find(|it| is_new(it) && is_protected(it)) else {
            return false;
        };
        let problem = Problem::ComesToShowCircles {
            name: name.to_owned(),
            shown: self.name_of(object),
        };
        report.add(self.place_of(footprint), problem);
        true
    }

    /// Reports a view under a name that apps may already read, unless it shows of circles just what
    /// the name did.
    fn check_view(&self, name: &str, footprint: &Footprint, report: &mut ProblemReport) {
        // Apps fill a new table that has taken over a circle table's name without knowing of it.
        let is_protected = |object: &Object| {
            self.is_private(object)
                && (self.is_older(object) || self.before.names.has(&self.name_of(object)))
        };
        if self.check_newly_shown(name, footprint, is_protected, report)
            || !self.before.shown.contains_key(name)
            || !footprint.objects.iter().any(is_protected)
        {
            return;
        }
        let before = self.before.views.get(name);
        let is_kept = before.is_some_and(|before| self.is_same(before, footprint));
        let mut views = self.draft.views.iter();
        let is_stand_in = views
            .find(|view| view.name.eq_ignore_ascii_case(name))
            .is_some_and(|view| self.before.names.is_stand_in(view, self.draft));
        if !is_kept && !is_stand_in {
            let problem = Problem::ChangesViewOfCircles(name.to_owned());
            report.add(self.place_of(footprint), problem);
        }
    }

    /// The name of something older and private that this write touches, unless the write is as it
    /// was.
    fn reached_by(&self, kind: &WriteKind, footprint: &Footprint) -> Option<String> {
        if self
            .before
            .writes
            .get(kind)
            .is_some_and(|before| self.keeps(before, footprint))
        {
            return None;
        }
        let older = footprint
            .objects
            .iter()
            .find(|object| self.is_private(object) && self.is_older(object));
        // The app's statements bring circles' rows to a name, whatever now stands behind it.
        let used = footprint
            .objects
            .iter()
            .filter(|object| matches!(object, Object::Table(_)));
        let mut names: Vec<_> = used.map(|table| self.name_of(table)).collect();
        if let Target::View(name) = &kind.target {
            names.push(name.clone());
        }
        older
            .map(|it| self.name_of(it))
            .or_else(|| names.into_iter().find(|it| self.before.names.has(it)))
    }

    /// Whether a write does nothing that it did not do before.
    fn keeps(&self, before: &Footprint, now: &Footprint) -> bool {
        if now.writes {
            // Nothing may go either: a trigger that went may have been what filtered or undid
            // another's write.
            return self.is_same(before, now);
        }
        let is_no_more = |(read, count): (&ColumnRead, &usize)| {
            let earlier = before.reads.get(read);
            earlier.is_some_and(|earlier| count <= earlier)
        };
        now.objects.is_subset(&before.objects)
            && now.join_names.is_subset(&before.join_names)
            && now.keeps_places_of(before)
            && self.older_reads(now).all(is_no_more)
            && !self.may_capture_a_string(now)
    }

    fn is_same(&self, before: &Footprint, now: &Footprint) -> bool {
        now.objects == before.objects
            && now.join_names == before.join_names
            && now.keeps_places_of(before)
            && self.older_reads(now).eq(&before.reads)
            && !self.may_capture_a_string(now)
    }

    /// Whether one of its tables gains a column whose name one of its views or triggers has in double
    /// quotes. SQLite takes that for a string only while there is no such column. `RENAME COLUMN` is
    /// harmless, since SQLite first puts every such string in single quotes.
    fn may_capture_a_string(&self, footprint: &Footprint) -> bool {
        let (draft, earlier) = (self.draft, Position(self.position.0.saturating_sub(1)));
        let (mut gained, mut texts) = (BTreeSet::new(), Vec::new());
        for object in &footprint.objects {
            match object {
                Object::Table(id) => {
                    let mut rewrites = draft.rewrites.iter();
                    let is_rebuilt = rewrites
                        .any(|it| (it.table, it.position) == (*id, self.position) && it.is_rebuilt);
                    let columns = draft.tables[usize::from(id.0)].table.columns.iter();
                    let new = columns.filter(|it| {
                        it.since == self.position || is_rebuilt && it.name_at(earlier) != it.name
                    });
                    gained.extend(new.map(|it| it.name.to_ascii_lowercase()));
                }
                Object::View(name, _) => {
                    let view = (draft.views.iter()).find(|it| it.name.eq_ignore_ascii_case(name));
                    texts.extend(view.map(|it| &it.sql));
                }
                Object::Trigger(name, _) => {
                    let mut triggers = draft.triggers.iter();
                    let trigger = triggers.find(|it| it.name.eq_ignore_ascii_case(name));
                    texts.extend(trigger.map(|it| &it.sql));
                }
                Object::PrivateSystem(_) => {}
            }
        }
        let has_one = |sql: &String| {
            let source = SchemaSource::new(sql);
            let text = source.whole();
            (0..text.tokens.len()).any(|at| {
                text.slice(at..at + 1).text().starts_with('"')
                    && text.is_column(at)
                    && !matches!(text.kind(at.wrapping_sub(1)), TK_DOT | TK_AS)
                    && gained.contains(&text.name(at).to_ascii_lowercase())
            })
        };
        !gained.is_empty() && texts.into_iter().any(has_one)
    }

    /// A column that this migration adds is empty, and `SELECT *` reads it without anyone having
    /// asked. That is not so of one that it fills from others.
    fn older_reads<'f>(
        &self,
        footprint: &'f Footprint,
    ) -> impl Iterator<Item = (&'f ColumnRead, &'f usize)> {
        footprint.reads.iter().filter(|(read, _)| {
            let draft = &self.draft.tables[usize::from(read.table.0)];
            draft.table.columns[read.column].since < self.position
                || draft.computed.contains(&read.column)
        })
    }

    fn is_private(&self, object: &Object) -> bool {
        match object {
            Object::Table(id) => self.draft.tables[usize::from(id.0)].is_in_circles(),
            Object::PrivateSystem(_) => true,
            Object::View(..) | Object::Trigger(..) => false,
        }
    }

    fn is_older(&self, object: &Object) -> bool {
        let since = match object {
            Object::Table(id) => self.draft.tables[usize::from(id.0)].table.since,
            Object::View(_, since) | Object::Trigger(_, since) => *since,
            Object::PrivateSystem(_) => Position::START,
        };
        since < self.position
    }

    fn name_of(&self, object: &Object) -> String {
        match object {
            Object::Table(id) => self.draft.tables[usize::from(id.0)]
                .table
                .name
                .to_ascii_lowercase(),
            Object::View(name, _) | Object::Trigger(name, _) | Object::PrivateSystem(name) => {
                name.clone()
            }
        }
    }

    /// The last of its objects that the text defines, or else the start of the text.
    fn place_of(&self, footprint: &Footprint) -> usize {
        let DeclaredSchema {
            tables,
            views,
            triggers,
            ..
        } = self.draft;
        let place = |object: &Object| match object {
            Object::Table(id) => Some(tables[usize::from(id.0)].at),
            Object::View(name, _) => views
                .iter()
                .find(|it| it.name.eq_ignore_ascii_case(name))
                .map(|it| it.at),
            Object::Trigger(name, _) => triggers
                .iter()
                .find(|it| it.name.eq_ignore_ascii_case(name))
                .map(|it| it.at),
            Object::PrivateSystem(_) => None,
        };
        footprint
            .objects
            .iter()
            .filter_map(place)
            .max()
            .unwrap_or(0)
    }
}
