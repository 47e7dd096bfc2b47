//! Running delete actions after each of the app's statements, as SQLite does with
//! `PRAGMA foreign_keys = ON`.
//!
//! This is only so that the transaction sees them. Every reader derives them again in the fold, so
//! the write leaves them out. The exception is a parent that is there again at the commit: readers
//! never hear that it was deleted, and so what happened to its children is sent. That holds within one
//! audience only: [what a delete in the store does to circles](super::into_circles) is never sent.
//!
//! SQLite runs an action in the middle of the statement, and so before the new row of a `REPLACE` is there.
//! Each action here reaches only the rows that it would have reached at that [`Moment`].
//!
//! The actions of a [key update](super::key_updates) run here too. No reader derives those, so they are sent.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::Audience;
use rusqlite::params_from_iter;

use super::{
    Sandbox,
    authorizer::StatementOrigin,
    into_circles::Reached,
    key_updates::KeyUpdate,
    recorder::Recording,
    renumbering::{self, SetClauses},
};
use crate::{
    Error, Loss, Result, StatementRefusal, Value,
    key::Key,
    schema::{OnDelete, Reference, ReferenceId, ReferenceKind, Schema, Table, TableId},
    state::{
        catalog::Catalog,
        edit::RowEdit,
        tables::{Tables, primary_key},
    },
    value::Row,
};

/// How often a trigger that an action has fired may set off more actions, one within the other. Each
/// action is a statement of its own, so SQLite does not stop such a trigger from firing itself.
const MOST_NESTED: u32 = 1000;

/// What a capture has to know in order to run delete actions, and to leave them out of its write.
#[derive(Default)]
pub(super) struct DeleteActions {
    /// Counts the changes to rows, and so orders them.
    clock: u64,
    due: BTreeMap<Moment, DueActions>,
    /// When each of a row's references took its value, if that was while actions were due.
    linked_at: BTreeMap<Key, Vec<Moment>>,
    /// By the value that each referenced with `ON DELETE CASCADE`.
    departed_children: BTreeMap<Key, Vec<DepartedChild>>,
    /// When the statement first updated a key of each table that [references itself](renumbering).
    first_rekeyed_at: BTreeMap<TableId, Moment>,
    /// The rows of those tables that it updated later, by their table and by whether a trigger did so.
    updated_since: BTreeMap<(TableId, bool), Vec<(Key, Moment)>>,
    /// The tables in which an update has pushed out another row, by `OR REPLACE`.
    replaced_in: BTreeSet<TableId>,
    /// Whether the latest change was a delete by the app's statement itself, and by no trigger.
    has_just_deleted: bool,
    running: Option<RunningAction>,
    /// For each changed row of a table that has a reference, or is referenced.
    histories: BTreeMap<Key, RowHistory>,
}

/// When a change would have been made, if actions ran at once.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    /// The clock at the change that set off this one's chain of actions, or else at this one.
    began_at: u64,
    clock: u64,
}

/// A row that a statement has deleted or given another key, while a cascade that may reach it was due.
struct DepartedChild {
    audience: Option<Audience>,
    linked_at: Moment,
    /// The key of its own actions among those that are due.
    left_at: Moment,
    /// Its table, if the update of its key has also given it another parent.
    relinked_in: Option<TableId>,
}

/// What has happened to a row whose children have yet to be visited.
enum DueActions {
    OnDelete(Deletion),
    OnUpdate(KeyUpdate, Cause),
}

/// A deleted row whose children have yet to be visited.
struct Deletion {
    table: TableId,
    /// Only its immutable columns and its references are filled in.
    row: Row,
    cause: Cause,
}

/// What has led to a change.
#[derive(Clone, Copy, Default)]
struct Cause {
    /// Whether it is a delete in the store that has reached into a circle.
    is_from_the_store: bool,
    /// How many triggers lie between the app's statement and it, of those that actions have fired.
    nested: u32,
    /// As in its [`Moment`].
    began_at: u64,
}

struct RunningAction {
    /// The row that a delete action changes.
    child: Option<Key>,
    cause: Cause,
}

/// It is not taken back with a savepoint. That can only make a write spell out more than it must.
#[derive(Clone, Copy, Default)]
struct RowHistory {
    last_changed_at: u64,
    changed_by_action: bool,
    /// Whether one of those actions did not begin in the store and reach into a circle.
    changed_within_its_audience: bool,
    deleted_by_app: bool,
}

impl DeleteActions {
    /// Whether an action is changing a row, and if so whether that fires the row's triggers. An
    /// outsider's delete could not fire a circle's triggers, so nobody's does.
    pub(super) fn running_fires_triggers(&self) -> Option<bool> {
        self.running.as_ref().map(|it| !it.cause.is_from_the_store)
    }

    /// Whether a delete in the store is changing a circle's row.
    pub(super) fn is_reaching_into_a_circle(&self) -> bool {
        self.running
            .as_ref()
            .is_some_and(|it| it.cause.is_from_the_store)
    }

    /// The cause of the change that is being made to this row.
    fn cause(&self, key: &Key) -> Cause {
        let by_the_app = Cause {
            began_at: self.clock,
            ..Cause::default()
        };
        self.running.as_ref().map_or(by_the_app, |it| Cause {
            nested: it.cause.nested + u32::from(it.child.as_ref().is_some_and(|it| it != key)),
            ..it.cause
        })
    }

    /// That of the change that is being made.
    fn now(&self) -> Moment {
        Moment {
            began_at: self
                .running
                .as_ref()
                .map_or(self.clock, |it| it.cause.began_at),
            clock: self.clock,
        }
    }

    fn has_any_due(&self) -> bool {
        !self.due.is_empty() || self.running.is_some()
    }

    fn linked_at(&self, key: &Key, id: ReferenceId) -> Moment {
        self.linked_at
            .get(key)
            .map_or(Moment::default(), |it| it[id.index])
    }

    pub(super) fn has_changed(&self, key: &Key) -> bool {
        self.history(key).changed_by_action
    }

    /// Whether an action has changed the row, and the app has not deleted it.
    pub(super) fn has_only_cascaded_to(&self, key: &Key) -> bool {
        let history = self.history(key);
        history.changed_by_action && !history.deleted_by_app
    }

    /// The row with this key is being inserted, or is being updated and had the key `was`. `rows` reads an
    /// updated row's references, before and after.
    pub(super) fn note_write(
        &mut self,
        table: &Table,
        (was, key): (Option<&Key>, &Key),
        is_in_a_trigger: bool,
        rows: impl FnOnce() -> (Row, Row),
    ) {
        // An action's update also comes straight after a delete, but has not caused it.
        let has_pushed_out = std::mem::take(&mut self.has_just_deleted)
            && !is_in_a_trigger
            && self.running.is_none();
        if table.references.is_empty() {
            return;
        }
        if has_pushed_out && was.is_some() {
            self.replaced_in.insert(table.id);
        }
        // The actions of a row's key update come after the rest of that update.
        let rekeyed_at = was.is_some_and(|it| it != key).then(|| self.now());
        self.note_change(key, false);
        if !self.has_any_due() {
            return;
        }
        let at = rekeyed_at.unwrap_or(self.now());
        let mut moments = vec![at; table.references.len()];
        if let Some(was) = was {
            // A trigger that leaves the key alone is one that the update has fired.
            if self.running.is_none()
                && (!is_in_a_trigger || rekeyed_at.is_some())
                && (self.first_rekeyed_at.get(&table.id)).is_some_and(|first| *first < at)
            {
                let rows = self.updated_since.entry((table.id, is_in_a_trigger));
                rows.or_default().push((key.clone(), at));
            }
            let (old, new) = rows();
            for (id, reference) in table.references_with_ids() {
                let parent = |row| Some(Key::referenced(reference, &reference.values(row)?));
                // SQLite reads the row before it pushes another out, and then writes all of it back.
                let is_written_back = has_pushed_out && reference.on_delete != OnDelete::Cascade;
                if parent(&old) == parent(&new) && !is_written_back {
                    moments[id.index] = self.linked_at(was, id);
                }
            }
            self.linked_at.remove(was);
        }
        self.linked_at.insert(key.clone(), moments);
    }

    /// The row with this key is being deleted. `row` reads its immutable columns and its references.
    pub(super) fn note_delete(
        &mut self,
        (schema, table): (&Schema, &Table),
        key: &Key,
        is_in_a_trigger: bool,
        row: impl FnOnce() -> Row,
    ) {
        self.note_change(key, true);
        self.has_just_deleted = !is_in_a_trigger && self.running.is_none();
        if schema.children(table).any(|(_, it)| has_action(it)) {
            let (row, cause) = (row(), self.cause(key));
            self.note_departure(table, key, &row, None);
            let deletion = Deletion {
                table: table.id,
                row,
                cause,
            };
            self.due.insert(self.now(), DueActions::OnDelete(deletion));
        }
    }

    pub(super) fn note_key_update(&mut self, table: &Table, key: &Key, update: KeyUpdate) {
        self.clock += 1;
        self.note_departure(table, key, &update.old, Some(&update.new));
        if renumbering::self_references(table).next().is_some() {
            let now = self.now();
            self.first_rekeyed_at.entry(table.id).or_insert(now);
        }
        self.due
            .insert(self.now(), DueActions::OnUpdate(update, self.cause(key)));
    }

    fn note_departure(&mut self, table: &Table, key: &Key, row: &Row, new: Option<&Row>) {
        if self.due.is_empty() || self.running.is_some() {
            return;
        }
        let cascades = |it: &Reference| has_action(it) && it.on_delete == OnDelete::Cascade;
        for (id, reference) in table.references_with_ids().filter(|(_, it)| cascades(it)) {
            let Some(values) = reference.values(row) else {
                continue;
            };
            let is_relinked = new.is_some_and(|it| reference.values(it).as_ref() != Some(&values));
            let child = DepartedChild {
                relinked_in: is_relinked.then_some(table.id),
                audience: table.audience_of(row),
                linked_at: self.linked_at(key, id),
                left_at: self.now(),
            };
            let parent = Key::referenced(reference, &values);
            self.departed_children
                .entry(parent)
                .or_default()
                .push(child);
        }
    }

    /// A cascade from `parent` at this moment would have taken its children that the statement went on to
    /// delete or to give another key. So their own delete actions are due now, and not later.
    ///
    /// It fails with the table of one that has another parent by now. SQLite would never have updated that row.
    fn take_departed_children(
        &mut self,
        parent: &Key,
        home: Audience,
        at: Moment,
    ) -> Result<(), TableId> {
        let Some(children) = self.departed_children.get_mut(parent) else {
            return Ok(());
        };
        let was_a_child = |it: &mut DepartedChild| {
            it.audience == Some(home) && it.linked_at < at && at < it.left_at
        };
        for child in children.extract_if(.., was_a_child) {
            child.relinked_in.map_or(Ok(()), Err)?;
            let (table, row) = match self.due.remove(&child.left_at) {
                Some(DueActions::OnDelete(it)) => (it.table, it.row),
                Some(DueActions::OnUpdate(it, _)) => (it.table, it.old),
                None => continue,
            };
            self.clock += 1;
            let cause = Cause {
                began_at: at.began_at,
                ..Cause::default()
            };
            let moment = Moment {
                clock: self.clock,
                ..at
            };
            self.due
                .insert(moment, DueActions::OnDelete(Deletion { table, row, cause }));
        }
        Ok(())
    }

    /// The statement has been taken back, or its actions have all run.
    pub(super) fn end_statement(&mut self) {
        self.due.clear();
        self.linked_at.clear();
        self.departed_children.clear();
        self.first_rekeyed_at.clear();
        self.updated_since.clear();
        self.replaced_in.clear();
        self.has_just_deleted = false;
    }

    fn note_change(&mut self, key: &Key, is_delete: bool) {
        let is_the_action = self
            .running
            .as_ref()
            .is_some_and(|it| it.child.as_ref() == Some(key));
        let is_within = is_the_action && !self.is_reaching_into_a_circle();
        let history = self.histories.entry(key.clone()).or_default();
        self.clock += 1;
        history.last_changed_at = self.clock;
        history.changed_by_action |= is_the_action;
        history.changed_within_its_audience |= is_within;
        history.deleted_by_app |= is_delete && !is_the_action;
    }

    fn history(&self, key: &Key) -> RowHistory {
        self.histories.get(key).copied().unwrap_or_default()
    }

    /// Takes out of a write's edits what the fold will derive from the others. They include the rows
    /// that were touched and are as they were. `gone` has the values that go without an edit.
    ///
    /// The rows that cascades have taken may be very many. So each is only a key until its turn comes, and `read`
    /// then gives its edit. That is added to the others if the fold would not derive it.
    ///
    /// Returns whether an action is left among the edits. The write must then be strict, or
    /// that action would reach a child which has been given another parent meanwhile.
    pub(super) fn leave_out(
        &self,
        catalog: &Catalog,
        edits: &mut Vec<RowEdit>,
        (mut cascaded, read): (Vec<Key>, impl Fn(&Key) -> Result<RowEdit>),
        mut gone: BTreeSet<Key>,
    ) -> Result<bool> {
        let key = |edit: &RowEdit| {
            edit.row()
                .map(|row| Key::primary(&catalog.schema()[edit.table], row))
        };
        let history = |edit: &RowEdit| key(edit).map(|key| self.history(&key)).unwrap_or_default();
        let is_an_action = |it: &RowEdit| {
            cuts_a_link(catalog, it)
                && history(it).changed_within_its_audience
                && !history(it).deleted_by_app
        };
        if cascaded.is_empty() && edits.iter().all(|edit| edit.new.is_some()) {
            return Ok(edits.iter().any(is_an_action));
        }
        let standing = edits
            .iter()
            .filter_map(|it| Some((it.table, it.new.as_ref()?)));
        let standing: BTreeSet<Key> = standing
            .flat_map(|(table, row)| catalog.referenced_values(table, row))
            .collect();
        gone.retain(|value| !standing.contains(value));
        let mut follow = |history, edit: &mut RowEdit| {
            leave_out_one(catalog, (history, edit), &standing, &mut gone)
        };

        // Deletes come first, and a parent's before its children's. So in a cycle of references, the
        // row at which the cascade entered is not explained by the others, and is sent.
        let turn = |history: RowHistory, stays: bool| (stays, history.last_changed_at);
        let mut ordered: Vec<_> = edits.iter_mut().map(|it| (history(it), it)).collect();
        ordered.sort_by_key(|(history, edit)| turn(*history, edit.new.is_some()));
        cascaded.sort_by_cached_key(|key| self.history(key).last_changed_at);
        let (mut ordered, mut sent) = (ordered.into_iter().peekable(), Vec::new());
        for key in cascaded {
            let history = self.history(&key);
            while let Some((earlier, edit)) =
                ordered.next_if(|(it, edit)| turn(*it, edit.new.is_some()) < turn(history, false))
            {
                follow(earlier, edit)?;
            }
            let mut edit = read(&key)?;
            follow(history, &mut edit)?;
            sent.extend((edit.old != edit.new).then_some(edit));
        }
        ordered.try_for_each(|(history, edit)| follow(history, edit))?;
        if !sent.is_empty() {
            edits.extend(sent);
            edits.sort_by_cached_key(key);
        }
        Ok(edits.iter().any(is_an_action))
    }
}

/// Whether an edit takes its row from a parent in its own audience, by a reference that has a delete action.
fn cuts_a_link(catalog: &Catalog, edit: &RowEdit) -> bool {
    let (table, Some(old)) = (&catalog.schema()[edit.table], &edit.old) else {
        return false;
    };
    let audience = table.audience_of(old);
    table.references.iter().any(|it| {
        has_action(it)
            && it.values(old).is_some()
            && edit.changes_any(&it.columns)
            && audience.and_then(|own| it.parent_audience(old, own)) == audience
    })
}

/// Takes out of one edit what the fold will derive from the values that are `gone`, and adds its own to those.
fn leave_out_one(
    catalog: &Catalog,
    (history, RowEdit { table, old, new }): (RowHistory, &mut RowEdit),
    standing: &BTreeSet<Key>,
    gone: &mut BTreeSet<Key>,
) -> Result<()> {
    let table = &catalog.schema()[*table];
    if let Some(new) = new {
        let loss = match old.as_ref() == Some(new) {
            true => Loss::RowStillReferenced,
            false => Loss::ParentMissing,
        };
        refuse_child_left(catalog, table, new, gone, loss)?;
    }
    let Some(old) = old else { return Ok(()) };
    let lost_parent = |reference: &&Reference| {
        let values = reference.values(old).filter(|_| has_action(reference));
        history.changed_by_action
            && values.is_some_and(|it| gone.contains(&Key::referenced(reference, &it)))
    };
    let mut broken = table.references.iter().filter(lost_parent);
    if let Some(new) = new {
        let is_nulled = |it: &&Reference| {
            it.on_delete == OnDelete::SetNull
                && it.columns.iter().all(|&id| new[id].is_null())
                && !shares_a_column(table, it)
        };
        let nulled: Vec<_> = broken.filter(is_nulled).collect();
        for &id in nulled.iter().flat_map(|it| &it.columns) {
            new[id] = old[id].clone();
        }
        return Ok(());
    }
    if !history.deleted_by_app && broken.any(|it| it.on_delete == OnDelete::Cascade) {
        *new = Some(old.clone());
    }
    let values = catalog.referenced_values(table.id, old);
    gone.extend(
        values
            .filter(|it| !standing.contains(it))
            .map(|it| it.compact()),
    );
    Ok(())
}

/// Nulling such a reference cuts another. The fold runs all cascades first, and would not see that.
fn shares_a_column(table: &Table, reference: &Reference) -> bool {
    let overlaps = |it: &&Reference| {
        it.dropped.is_none() && it.columns.iter().any(|id| reference.columns.contains(id))
    };
    table.references.iter().filter(overlaps).count() > 1
}

/// A row that still references a deleted parent was written after the delete, or kept by a trigger.
/// The fold would take it for an ordinary child, and quietly delete it or null its reference.
fn refuse_child_left(
    catalog: &Catalog,
    table: &Table,
    row: &Row,
    gone: &BTreeSet<Key>,
    loss: Loss,
) -> Result<()> {
    for (id, reference) in table.references_with_ids().filter(|(_, it)| has_action(it)) {
        let parent = reference
            .values(row)
            .map(|it| Key::referenced(reference, &it));
        if parent.is_some_and(|it| gone.contains(&it)) {
            let reference = catalog.describe_reference(id);
            return Err(loss.because(format!("{reference}, which this write deletes")));
        }
    }
    Ok(())
}

fn has_action(reference: &Reference) -> bool {
    reference.dropped.is_none()
        && (reference.on_delete != OnDelete::Restrict || reference.sets_default)
}

/// Runs the actions that are due in the capture that `sandbox` is recording.
pub(super) struct ActionRunner<'a> {
    pub(super) tables: Tables<'a>,
    pub(super) sandbox: &'a Sandbox,
}

impl ActionRunner<'_> {
    /// After an error, some have run and others have not. `text` gives the statement that has just ended.
    pub(super) fn run(&self, text: impl FnOnce() -> Option<String>) -> Result<()> {
        self.date_assigned_references(text)?;
        while let Some((at, due)) = self.with_actions(|it| it.due.pop_first())? {
            let _entered = self.sandbox.enter(StatementOrigin::Library);
            match due {
                DueActions::OnDelete(deletion) => self.follow_delete(&deletion, at)?,
                DueActions::OnUpdate(update, cause) => {
                    self.follow_key_update(&update, cause, at)?
                }
            }
        }
        self.with_actions(DeleteActions::end_statement)
    }

    /// A reference that was assigned the value which it had is as new as one that has changed.
    fn date_assigned_references(&self, text: impl FnOnce() -> Option<String>) -> Result<()> {
        let updated = self.with_actions(|it| std::mem::take(&mut it.updated_since))?;
        if updated.is_empty() {
            return Ok(());
        }
        let clauses = text().and_then(|sql| SetClauses::of(self.tables, self.sandbox, &sql));
        self.with_recording(|it| it.assignments.clear())?;
        for ((table, is_in_a_trigger), rows) in updated {
            let schema = self.tables.catalog().schema();
            let table = &schema[table];
            if self.with_actions(|it| it.replaced_in.contains(&table.id))? {
                return Err(StatementRefusal::RenumberedReference(table.name.clone()).into());
            }
            for id in renumbering::assigned_references(
                clauses.as_ref(),
                (schema, table),
                is_in_a_trigger,
            )? {
                self.with_actions(|actions| {
                    for (key, at) in &rows {
                        if let Some(moments) = actions.linked_at.get_mut(key) {
                            moments[id.index] = moments[id.index].max(*at);
                        }
                    }
                })?;
            }
        }
        Ok(())
    }

    fn follow_delete(&self, deletion: &Deletion, at: Moment) -> Result<()> {
        for &id in &self.tables.catalog().schema()[deletion.table].referenced_by {
            if has_action(self.tables.catalog().reference(id)) {
                self.visit_children(deletion, at, id)?;
            }
        }
        Ok(())
    }

    fn follow_key_update(&self, update: &KeyUpdate, cause: Cause, at: Moment) -> Result<()> {
        let catalog = self.tables.catalog();
        for (id, _) in update.references(catalog) {
            let Some((sql, values)) = update.action(catalog, id) else {
                continue;
            };
            for child in update.children(self.tables, id)? {
                let table = &catalog.schema()[id.child];
                if self.with_actions(|it| it.linked_at(&Key::primary(table, &child), id))? > at {
                    continue;
                }
                let action = RunningAction { child: None, cause };
                self.act(
                    action,
                    &sql,
                    values.iter().chain(primary_key(table, &child)),
                )?;
            }
        }
        Ok(())
    }

    fn visit_children(&self, deletion: &Deletion, at: Moment, id: ReferenceId) -> Result<()> {
        let (tables, schema) = (self.tables, &self.tables.catalog().schema());
        let (table, reference) = (&schema[id.child], tables.catalog().reference(id));
        let columns = reference.parent_columns.iter();
        let values: Vec<Value> = columns.map(|it| deletion.row[it.column].clone()).collect();
        let Some(home) = schema[deletion.table].audience_of(&deletion.row) else {
            return Ok(());
        };
        let parent = Key::referenced(reference, &values);
        self.with_actions(|it| it.take_departed_children(&parent, home, at))?
            .map_err(|it| StatementRefusal::ReplacedParent(schema[it].name.clone()))?;
        // As after a REPLACE. A circle's rows then stay, as they do when an outsider makes it.
        let is_back = tables.has_parent(id, &values)?;
        let mut audiences = BTreeSet::from([home]);
        if reference.kind != ReferenceKind::SameAudience && home == Audience::Store && !is_back {
            let circles = tables.circles_of_children(id, &values)?;
            audiences.extend(circles.into_iter().map(Audience::Circle));
        }
        for audience in audiences {
            let is_from_the_store = deletion.cause.is_from_the_store || audience != home;
            // They may be very many, and only those that a delete in the store reaches are needed whole.
            let keep = |row| {
                (
                    Key::primary(table, &row).compact(),
                    is_from_the_store.then_some(row),
                )
            };
            for (key, row) in tables.first_children(id, &values, (audience, usize::MAX), keep)? {
                let child = row.unwrap_or_else(|| key.like(table));
                // A row that came after the delete was never that parent's child.
                if self.with_actions(|it| it.linked_at(&key, id))? > at {
                    continue;
                }
                let cause = Cause {
                    is_from_the_store,
                    ..deletion.cause
                };
                let action = RunningAction {
                    child: Some(key.clone()),
                    cause,
                };
                let sql = &tables.statements(table).references[id.index].action;
                self.act(action, sql, primary_key(table, &child))?;
                self.with_recording(|recording| {
                    // The hook hears of no row that a trigger keeps with RAISE(IGNORE).
                    recording.touch(&key);
                    if cause.is_from_the_store {
                        recording.note_reached(
                            key,
                            Reached {
                                reference: id,
                                row: child,
                            },
                        );
                    }
                })?;
            }
        }
        Ok(())
    }

    fn act<'v>(
        &self,
        action: RunningAction,
        sql: &str,
        values: impl Iterator<Item = &'v Value>,
    ) -> Result<()> {
        if action.cause.nested > MOST_NESTED {
            return Err(Loss::CheckFailed
                .because("triggers and the actions of references set each other off without end"));
        }
        let connection = self.tables.connection();
        let total_before = connection.total_changes();
        // The authorizer judges triggers as a statement is compiled, and only if they are to fire.
        let sql = match action.cause.is_from_the_store {
            true => sql,
            false => &["/*action*/", sql].concat(),
        };
        self.with_actions(|it| it.running = Some(action))?;
        let outcome = (connection.prepare_cached(sql))
            .and_then(|mut statement| statement.execute(params_from_iter(values)));
        self.with_actions(|it| it.running = None)?;
        let changes = connection.total_changes() - total_before;
        self.sandbox.state().counters.add_to_total(changes);
        Ok(outcome.map(drop)?)
    }

    fn with_actions<T>(&self, work: impl FnOnce(&mut DeleteActions) -> T) -> Result<T> {
        self.with_recording(|recording| work(&mut recording.actions))
    }

    fn with_recording<T>(&self, work: impl FnOnce(&mut Recording) -> T) -> Result<T> {
        let mut state = self.sandbox.state();
        Ok(work(state.recording.as_mut().ok_or(Error::RolledBack)?))
    }
}
