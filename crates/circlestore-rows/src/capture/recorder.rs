//! Finding the net effect of the app's statements.
//!
//! The preupdate hook also reports rows of statements that fail and of savepoints that are rolled
//! back. So it is trusted only for which keys were touched: their rows are read before and after
//! the whole capture is taken back, and the difference is the write.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use circlestore_protocol::CircleId;
use rusqlite::{Connection, Statement, hooks::PreUpdateCase, types::ValueRef};

use super::{
    Draft, Sandbox,
    actions::{ActionRunner, DeleteActions},
    arrivals::Arrivals,
    authorizer::StatementOrigin,
    counters::Counters,
    departures::{Departure, Departures},
    dependencies::Fingerprint,
    into_circles::{Assignments, Reached, ReachedRows},
    key_updates::{self, KeyUpdate},
    meaning::Rekeyed,
    new_keys,
};
use crate::{
    Error, Result, Value,
    key::Key,
    local::{
        LocalTables, Touches, WantedRowids, kept_rowids, sides,
        stored_rowids::{self, StoredRowids},
    },
    schema::{ColumnId, KeptRowid, OnDelete, Rowid, Table, TableId, rowids},
    state::{self, catalog::Catalog, edit::RowEdit, tables::Tables},
    value::Row,
};

/// Up to this many rows, a rollback that leaves their pages in the cache is the cheaper one.
const FEW_ROWS: usize = 32;

/// What the callbacks have seen since the capture began.
pub(super) struct Recording {
    catalog: Arc<Catalog>,
    /// Whether its transaction had changed nothing when it began.
    is_first: bool,
    touched: BTreeSet<Key>,
    departures: Departures,
    pub(super) assignments: Assignments,
    pub(super) actions: DeleteActions,
    local: Touches,
    pub(super) kept_rowids: BTreeSet<KeptRowid>,
    /// The empty tables whose first row the running statement has numbered 1, each with whether a trigger did.
    numbered_from_one: Vec<(TableId, bool)>,
    unreadable_key: bool,
    pub(super) strict: bool,
    pub(super) stage: WriteStage,
    /// What `uuid7()` returned.
    pub(super) minted: BTreeSet<[u8; 16]>,
    /// The integer keys that the library made.
    pub(super) made_keys: BTreeSet<(TableId, i64)>,
}

/// Whose statements a write is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteStage {
    /// Those that a schema file has before its first trigger. A dump's rows already hold what the
    /// triggers did.
    SeedsBeforeTriggers,
    /// The rest of a schema file's.
    Seeds,
    App,
}

/// The net effect of a capture.
pub(super) struct Captured {
    pub edits: Vec<RowEdit>,
    arrivals: Arrivals,
    strict: bool,
    rekeyed: Rekeyed,
    /// The keys under which it has inserted a row in the place of another, where no insert is sent for that.
    succeeded: Vec<Key>,
}

impl Recording {
    pub(super) fn note(
        &mut self,
        table: &str,
        case: &PreUpdateCase,
        counters: &mut Counters,
        new_keys: &mut new_keys::NewKeys,
    ) {
        self.local.note(table, case);
        if let PreUpdateCase::Insert(new) = case
            && self.local.has_rowids(table)
        {
            counters.note_insert(new.get_new_row_id(), None, new.get_query_depth());
        }
        let catalog = self.catalog.clone();
        let Some(table) = catalog.schema().table_named(table) else {
            return;
        };
        let Some((old, new)) = sides(case) else {
            return;
        };
        let was = old.and_then(|old| {
            self.read_key(table, old.get_old_row_id(), |at| {
                old.get_old_column_value(at)
            })
        });
        (was.iter()).for_each(|(_, row)| new_keys.note_seen(table, row));
        let is = new.and_then(|new| {
            self.read_key(table, new.get_new_row_id(), |at| {
                new.get_new_column_value(at)
            })
        });
        if let PreUpdateCase::Insert(new) = case
            && table.rowid != Rowid::Without
        {
            let local_to = (table.rowid == Rowid::Local).then_some(table.id);
            counters.note_insert(new.get_new_row_id(), local_to, new.get_query_depth());
            if local_to.is_some() && new.get_new_row_id() == 1 {
                (self.numbered_from_one).push((table.id, new.get_query_depth() > 0));
            }
        }
        let old_row = || {
            old.map(|old| {
                keys_and_references(table, old.get_old_row_id(), |at| {
                    old.get_old_column_value(at)
                })
            })
        };
        let new_row = || {
            new.map(|new| {
                keys_and_references(table, new.get_new_row_id(), |at| {
                    new.get_new_column_value(at)
                })
            })
        };
        let depth = old
            .map(|it| it.get_query_depth())
            .or(new.map(|it| it.get_query_depth()));
        let is_in_a_trigger = depth > Some(0);
        match (&was, &is) {
            (Some((from, _)), Some((to, _))) if from != to => {
                let update = KeyUpdate {
                    table: table.id,
                    old: old_row().unwrap_or_default(),
                    new: new_row().unwrap_or_default(),
                };
                self.actions.note_key_update(table, from, update.clone());
                self.departures
                    .push(from.clone(), Departure::Rekeyed(update));
            }
            (Some((key, _)), Some(_)) if self.actions.has_changed(key) => {
                let columns = self.assignments.of(table, is_in_a_trigger);
                if !columns.is_empty() {
                    self.departures
                        .push(key.clone(), Departure::Assigned(columns));
                }
            }
            (Some((key, _)), None) => {
                if self.touched.contains(key) && !self.actions.is_reaching_into_a_circle() {
                    self.departures.push(key.clone(), Departure::Deleted);
                }
                let row = || old_row().unwrap_or_default();
                self.actions
                    .note_delete((catalog.schema(), table), key, is_in_a_trigger, row);
            }
            (None, Some((key, _))) if self.touched.contains(key) => {
                self.departures.push(key.clone(), Departure::Succeeded);
            }
            _ => {}
        }
        if let Some((key, _)) = &is {
            let keys = (was.as_ref().map(|(key, _)| key), key);
            let rows = || (old_row().unwrap_or_default(), new_row().unwrap_or_default());
            self.actions.note_write(table, keys, is_in_a_trigger, rows);
        }
        (was.iter().chain(&is)).for_each(|(key, _)| self.touch(key));
    }

    /// Whether it is taken back by rolling back to the start of the transaction, which only discards pages. To
    /// roll back to a later savepoint, SQLite reads into memory every page that has changed since.
    fn restarts(&self) -> bool {
        self.is_first && self.touched.len() > FEW_ROWS
    }

    /// Has the commit look at the row with this primary key.
    pub(super) fn touch(&mut self, key: &Key) {
        if !self.touched.contains(key) {
            self.touched.insert(key.compact());
        }
    }

    pub(super) fn note_reached(&mut self, key: Key, reached: Reached) {
        self.assignments.are_wanted |=
            self.catalog.reference(reached.reference).on_delete != OnDelete::Cascade;
        self.departures.push(key, Departure::Reached(reached));
    }

    /// The app's statement that is being compiled sets this column.
    pub(super) fn note_assignment(&mut self, table: &str, column: &str, by_a_trigger: bool) {
        if self.assignments.are_wanted
            && let Some(table) = self.catalog.schema().table_named(table)
        {
            self.assignments.note(table, column, by_a_trigger);
        }
    }

    fn read_key<'v>(
        &mut self,
        table: &Table,
        rowid: i64,
        read: impl Fn(i32) -> rusqlite::Result<ValueRef<'v>>,
    ) -> Option<(Key, Row)> {
        let mut row = vec![Value::Null; table.columns.len()];
        for key in &table.primary_key {
            let value = match table.place_of(key.column) {
                Some(place) => read(place as i32).ok().and_then(Value::from_sql),
                None => Some(Value::Integer(rowid)),
            };
            self.unreadable_key |= value.is_none();
            row[key.column] = value?;
        }
        Some((Key::primary(table, &row), row))
    }
}

/// The immutable columns and the references of a row that the hook reports, with NULL in the others.
fn keys_and_references<'v>(
    table: &Table,
    rowid: i64,
    read: impl Fn(i32) -> rusqlite::Result<ValueRef<'v>>,
) -> Row {
    let value = |id: ColumnId| match table.place_of(id) {
        _ if !is_a_key_or_a_reference(table, id) => Value::Null,
        Some(place) => (read(place as i32).ok())
            .and_then(Value::from_sql)
            .unwrap_or_default(),
        None => Value::Integer(rowid),
    };
    (0..table.columns.len()).map(value).collect()
}

fn keep_keys_and_references(table: &Table, row: &mut Row) {
    let others = (0..row.len()).filter(|&id| !is_a_key_or_a_reference(table, id));
    others.for_each(|id| row[id] = Value::Null);
}

fn is_a_key_or_a_reference(table: &Table, id: ColumnId) -> bool {
    let mut references = table.references.iter();
    table.columns[id].immutable
        || table.is_key(id)
        || references.any(|it| it.dropped.is_none() && it.columns.contains(&id))
}

/// Begins one write, inside a transaction. Its statements go through
/// `execute`.
pub(crate) fn start_capture(
    connection: &Connection,
    catalog: &Arc<Catalog>,
    sandbox: &Sandbox,
    local_tables: &LocalTables,
    is_first: bool,
) -> Result<()> {
    if !state::in_transaction(connection) {
        return Err(Error::RolledBack);
    }
    abandon_capture(connection, sandbox)?;
    // Another process may have made keys since this one last did.
    let ticks = new_keys::read_last_ticks(Tables::new(connection, catalog))?;
    sandbox.state().new_keys.resume(ticks);
    state::run(connection, "SAVEPOINT circlestore_capture")?;
    sandbox.state().recording = Some(Recording {
        catalog: catalog.clone(),
        is_first,
        touched: BTreeSet::new(),
        departures: Departures::default(),
        assignments: Assignments::default(),
        actions: DeleteActions::default(),
        local: local_tables.touches(),
        kept_rowids: BTreeSet::new(),
        numbered_from_one: Vec::new(),
        unreadable_key: false,
        strict: false,
        stage: WriteStage::App,
        minted: BTreeSet::new(),
        made_keys: BTreeSet::new(),
    });
    Ok(())
}

/// The circles in which the open capture has touched a row, even one that was then rolled back.
/// Delete actions do not count.
pub(crate) fn captured_circles(catalog: &Catalog, sandbox: &Sandbox) -> BTreeSet<CircleId> {
    let state = sandbox.state();
    let touched = state.recording.iter().flat_map(|recording| {
        let touched = recording.touched.iter();
        touched.filter(|key| !recording.actions.has_changed(key))
    });
    touched
        .map(|key| (key.table(catalog.schema()), key))
        .filter_map(|(table, key)| table.audience_of(&key.like(table))?.circle())
        .collect()
}

/// Ends the write and returns its net changes. Whatever the outcome, the synced tables are left
/// as they were before the capture: `apply_tentative` puts the changes
/// in.
pub(crate) fn finish_capture(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    local_tables: &LocalTables,
) -> Result<Draft> {
    let Captured {
        edits,
        arrivals,
        strict,
        rekeyed,
        succeeded,
    } = take_edits(tables, sandbox, local_tables)?;
    let mut draft = Draft::of_statements(tables, edits, &arrivals, strict.then_some(&rekeyed))?;
    for key in succeeded {
        let table = key.table(tables.catalog().schema());
        let row = key.like(table);
        if table
            .audience_of(&row)
            .is_some_and(|it| draft.parts.contains_key(&it))
        {
            draft.inserted.0.push(Fingerprint::of(table, &row));
        }
    }
    for part in draft.parts.values_mut() {
        new_keys::mark_inserts(tables.catalog().schema(), &arrivals.made_keys, part);
    }
    Ok(draft)
}

/// Ends the capture, and takes its statements back.
pub(super) fn take_edits(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    local_tables: &LocalTables,
) -> Result<Captured> {
    let recording = sandbox.state().recording.take();
    let recording = recording
        .filter(|_| state::in_transaction(tables.connection()))
        .ok_or(Error::RolledBack)?;
    let (schema, restarts) = (&tables.catalog().schema(), recording.restarts());
    let read = |key: &Key| Ok(tables.row_with(key)?.1);
    let after: Result<Vec<_>> = recording.touched.iter().map(read).collect();
    let (departures, departures_read) = match recording.departures.standing(tables.connection()) {
        Ok(departures) => (departures, Ok(())),
        Err(error) => (Vec::new(), Err(error)),
    };
    let leaves_its_key =
        |(_, it): &&(Key, Departure)| matches!(it, Departure::Rekeyed(_) | Departure::Deleted);
    let last_departures: BTreeMap<_, _> = departures
        .iter()
        .filter(leaves_its_key)
        .map(|(key, it)| (key, it))
        .collect();
    let children_left = last_departures.values().try_for_each(|it| match it {
        Departure::Rekeyed(update) => update.refuse_children_left(tables),
        _ => Ok(()),
    });
    let reached = ReachedRows::new(tables, &departures);
    let local = local_tables.read(tables.connection(), recording.local);
    let mut rowids = WantedRowids::default();
    let mut standing = recording.touched.iter().zip(after.iter().flatten());
    let rowids_read = standing.try_for_each(|(key, row)| {
        (row.iter()).try_for_each(|row| rowids.read(tables, key.table(schema), row))
    });
    let stored_rowids = StoredRowids::among(tables, after.iter().flatten().flatten());
    let taken_back = take_back_capture(tables.connection(), restarts).and(rowids_read);
    let (after, (), reached, ()) = (after?, departures_read?, reached?, taken_back?);
    local?.put_back(tables.connection())?;
    kept_rowids::save(tables.connection(), &Vec::from_iter(recording.kept_rowids))?;
    sandbox.state().rowids.add(rowids);
    let ticks = sandbox.state().new_keys.take_unsaved();
    new_keys::save_last_ticks(tables.connection(), ticks)?;
    if recording.unreadable_key {
        return Err(Error::InvalidText);
    }
    let (rekeyed, freed) = Rekeyed::of(tables, &departures)?;
    let left = BTreeSet::from_iter(rekeyed.0.iter().map(|it| &it.0));
    let (mut edits, mut strict) = (Vec::new(), recording.strict || !left.is_empty());
    let (catalog, mut gone, mut cascaded) = (tables.catalog(), BTreeSet::new(), Vec::new());
    let is_rekeyed = |it: &&Departure| matches!(it, Departure::Rekeyed(_));
    let may_be_strict = strict || last_departures.values().any(is_rekeyed);
    // A delete may reach more rows than fit in memory, and only a strict write needs all that they held.
    let edit_of = |key: &Key, new: Option<Row>| -> Result<RowEdit> {
        let (table, mut old) = tables.row_with(key)?;
        if new.is_none() && !may_be_strict && !reached.has(key) {
            old.iter_mut()
                .for_each(|row| keep_keys_and_references(table, row));
        }
        let table = table.id;
        Ok(RowEdit { table, old, new })
    };
    for (owned, new) in recording.touched.into_iter().zip(after) {
        let key = &owned;
        if new.is_none()
            && recording.actions.has_only_cascaded_to(key)
            && !reached.has(key)
            && !last_departures.contains_key(key)
        {
            cascaded.push(owned);
            continue;
        }
        let mut edit = edit_of(key, new)?;
        if !reached.undo_cascade(catalog, key, &mut edit, &mut gone) || edit.row().is_none() {
            continue;
        }
        if edit.old != edit.new || left.contains(key) {
            strict |= key_updates::check_edit(catalog, &edit, last_departures.get(key).copied())?;
        }
        edits.push(edit);
    }
    children_left?;
    stored_rowids?.refuse_in(tables, &edits)?;
    let cascaded = (cascaded, |key: &Key| edit_of(key, None));
    let sends_an_action = (recording.actions).leave_out(catalog, &mut edits, cascaded, gone)?;
    edits
        .iter_mut()
        .for_each(|edit| reached.undo_nulling(catalog, edit));
    edits.retain(|edit| edit.old != edit.new);
    let mut arrivals = Arrivals {
        minted: recording.minted,
        made_keys: recording.made_keys,
        ..Arrivals::default()
    };
    arrivals.follow(catalog, edits.iter(), (&rekeyed, &freed));
    let succeeded = departures
        .iter()
        .filter(|it| matches!(it.1, Departure::Succeeded));
    let succeeded = succeeded
        .map(|it| it.0.clone())
        .filter(|it| !arrivals.replaced.contains(it))
        .collect();
    if (sends_an_action || !rekeyed.0.is_empty()) && !std::mem::replace(&mut strict, true) {
        for edit in edits.iter_mut().filter(|it| it.new.is_none()) {
            if let Some(like) = edit.old.take() {
                edit.old = tables.row(&schema[edit.table], &like)?;
            }
        }
    }
    Ok(Captured {
        edits,
        arrivals,
        strict,
        rekeyed,
        succeeded,
    })
}

/// Takes back the statements of the capture in progress, if there is one. The transaction goes
/// on.
pub(crate) fn abandon_capture(connection: &Connection, sandbox: &Sandbox) -> Result<()> {
    let capturing = is_capturing(connection, sandbox);
    let restarts = (sandbox.state().recording.as_ref()).is_some_and(Recording::restarts);
    sandbox.stop_recording();
    if capturing {
        take_back_capture(connection, restarts)
    } else {
        Ok(())
    }
}

/// Runs the delete actions of the statement that has just ended and notes its departures,
/// unless SQLite took it back.
pub(super) fn end_statement(
    tables: Tables<'_>,
    sandbox: &Sandbox,
    statement: &Statement<'_>,
    stands: bool,
) -> Result<()> {
    if let Some(recording) = &mut sandbox.state().recording {
        recording.assignments.clear();
    }
    if stands && is_capturing(tables.connection(), sandbox) {
        // The statement cannot be taken back by itself any more.
        if let Err(error) = (ActionRunner { tables, sandbox }).run(|| statement.expanded_sql()) {
            // The next statement would forget why the authorizer has said no.
            let error = sandbox.blame(error);
            let _entered = sandbox.enter(StatementOrigin::Library);
            if state::in_transaction(tables.connection()) {
                state::run(tables.connection(), "ROLLBACK")?;
            }
            return Err(error);
        }
    } else if let Some(recording) = &mut sandbox.state().recording {
        recording.actions.end_statement();
    }
    let range = sandbox
        .state()
        .recording
        .as_mut()
        .and_then(|it| it.departures.end_statement());
    let Some(range) = range.filter(|_| stands && state::in_transaction(tables.connection())) else {
        return Ok(());
    };
    let _entered = sandbox.enter(StatementOrigin::Library);
    tables
        .connection()
        .prepare_cached("INSERT INTO circlestore__departures VALUES (?, ?)")?
        .execute(range)?;
    Ok(())
}

/// Follows each of the app's statements in `sql`. A trigger does not ask for its rows' rowids, and where one inserts into
/// the same table a statement asks only for its first row's, which may be skipped. Rows that got small numbers in those ways
/// are moved into the device's range. Such a statement fails if it may have returned them. Numbers that were chosen stay.
pub(super) fn move_rows_into_range(tables: Tables<'_>, sandbox: &Sandbox, sql: &str) -> Result<()> {
    let due =
        (sandbox.state().recording.as_mut()).map(|it| std::mem::take(&mut it.numbered_from_one));
    let schema = tables.catalog().schema();
    for (id, is_by_a_trigger) in due.into_iter().flatten() {
        let is_chosen = match is_by_a_trigger {
            true => rowids::may_trigger_choose_rowids(schema, id),
            false => rowids::may_choose_rowids(sql, &schema[id].name),
        };
        if !is_chosen && state::in_transaction(tables.connection()) {
            let _entered = sandbox.enter(StatementOrigin::Library);
            let added = stored_rowids::move_into_range(tables, &schema[id])?;
            sandbox.state().counters.follow_moved_rowids(id, added);
            if !is_by_a_trigger
                && rowids::names_a_rowid(sql)
                && sql.to_ascii_lowercase().contains("returning")
            {
                return Err(crate::StatementRefusal::MovedRowids(schema[id].name.clone()).into());
            }
        }
    }
    Ok(())
}

pub(crate) fn is_capturing(connection: &Connection, sandbox: &Sandbox) -> bool {
    state::in_transaction(connection) && sandbox.state().recording.is_some()
}

fn take_back_capture(connection: &Connection, restarts: bool) -> Result<()> {
    if restarts {
        return state::run(connection, "ROLLBACK TO circlestore_transaction");
    }
    state::run(connection, "ROLLBACK TO circlestore_capture")?;
    state::run(connection, "RELEASE circlestore_capture")
}
