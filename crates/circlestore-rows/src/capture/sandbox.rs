//! The state that SQLite's callbacks share with the library.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use circlestore_protocol::UserId;
use rusqlite::{
    Connection,
    hooks::{Action, AuthAction, AuthContext, Authorization, PreUpdateCase},
};

use super::{
    authorizer::{StatementOrigin, authorize, reads_dropped_column},
    counters::{self, Counters},
    functions,
    new_keys::NewKeys,
    reads::TableSet,
    recorder::{Recording, WriteStage},
    renumbering::SetClauses,
};
use crate::{
    Entropy, Error, Result, StatementRefusal,
    local::{CommittedText, LocalRowids, Touches, WantedRowids},
    state::{catalog::Catalog, imposters::IMPOSTER, step_limit::Progress},
    value::Row,
};

/// SQLite calls back on the caller's thread, so the lock is never contended, and is never held
/// across a call.
#[derive(Clone)]
pub(crate) struct Sandbox(Arc<Mutex<SandboxState>>);

pub(crate) struct SandboxState {
    pub(super) caller: StatementOrigin,
    pub(super) user: Option<UserId>,
    /// Whether the rows are older than those that the app has been shown.
    pub(super) is_outdated: bool,
    /// Why the authorizer last said no. SQLite's own message is only "not authorized".
    pub(super) refusal: Option<StatementRefusal>,
    pub(super) recording: Option<Recording>,
    /// Kept only while a statement is compiled in order to find them.
    pub(super) set_clauses: Option<SetClauses>,
    /// Kept only while there are live queries.
    pub(super) changed: Option<TableSet>,
    /// The rows that search indexes have yet to catch up with.
    pub(super) indexed: Touches,
    pub(super) committed_text: CommittedText,
    /// The rows that a staging copy will need again. No table is listed unless there is such a copy.
    pub(super) edited: Touches,
    pub(super) counters: Counters,
    pub(super) new_keys: NewKeys,
    pub(super) rowids: LocalRowids,
    /// For the names in `circlestore_deletions`.
    pub(super) catalog: Arc<Catalog>,
    progress: Progress,
}

impl SandboxState {
    /// Follows a change of schema.
    pub(crate) fn use_catalog(&mut self, catalog: &Arc<Catalog>) {
        let schema = catalog.schema();
        self.catalog = catalog.clone();
        self.counters.use_schema(schema);
        self.rowids = LocalRowids::of(schema);
    }

    /// Chooses what is noted for search indexes. Returns whether that drops text which was noted.
    pub(crate) fn watch_for_searches(&mut self, rows: Touches, text: CommittedText) -> bool {
        self.indexed = rows;
        !std::mem::replace(&mut self.committed_text, text).is_empty()
    }

    /// What search indexes have yet to catch up with. It is not noted any more.
    pub(crate) fn take_unindexed(&mut self) -> (BTreeMap<String, Vec<Row>>, CommittedText) {
        (self.indexed.take(), self.committed_text.take())
    }

    /// The same, where it stays noted.
    pub(crate) fn unindexed(&self) -> (BTreeMap<String, Vec<Row>>, CommittedText) {
        (self.indexed.clone().take(), self.committed_text.clone())
    }

    /// Chooses the tables whose rows are noted for a staging copy.
    pub(crate) fn watch_for_edits(&mut self, rows: Touches) {
        self.edited = rows;
    }

    pub(crate) fn take_edited(&mut self) -> BTreeMap<String, Vec<Row>> {
        self.edited.take()
    }

    pub(crate) fn take_rowids(&mut self) -> WantedRowids {
        self.rowids.take()
    }

    pub(crate) fn keep_rowids(&mut self, rowids: WantedRowids) {
        self.rowids.add(rowids);
    }

    /// Changes which rowids are kept, and returns the earlier choice.
    pub(crate) fn replace_rowids(&mut self, rowids: LocalRowids) -> LocalRowids {
        std::mem::replace(&mut self.rowids, rowids)
    }

    pub(crate) fn forget_rowids(&mut self, table: &str) {
        self.rowids.forget(table);
    }

    /// Forgets every row that has been noted.
    pub(crate) fn forget_touches(&mut self) {
        self.take_unindexed();
        self.take_edited();
        self.take_rowids();
    }

    /// Whether the statement that is running fires the app's triggers.
    pub(super) fn fires_triggers(&self) -> bool {
        self.recording.as_ref().is_some_and(|recording| {
            let in_an_action = recording.actions.running_fires_triggers();
            recording.stage != WriteStage::SeedsBeforeTriggers
                && in_an_action.unwrap_or(self.caller == StatementOrigin::AppWrite)
        })
    }
}

/// While this lives, statements are another caller's. It remembers whose they were before.
pub(super) struct Entered<'s>(&'s Sandbox, StatementOrigin);

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        self.0.state().caller = self.1;
    }
}

impl Sandbox {
    pub(crate) fn install(
        connection: &mut Connection,
        entropy: Arc<dyn Entropy>,
    ) -> rusqlite::Result<Self> {
        let sandbox = Self(Arc::new(Mutex::new(SandboxState {
            caller: StatementOrigin::Library,
            user: None,
            is_outdated: false,
            refusal: None,
            recording: None,
            set_clauses: None,
            changed: None,
            indexed: Touches::default(),
            committed_text: CommittedText::default(),
            edited: Touches::default(),
            counters: Counters::new(connection),
            new_keys: NewKeys::default(),
            rowids: LocalRowids::default(),
            catalog: Arc::default(),
            progress: Progress::install(connection)?,
        })));
        let shared = sandbox.clone();
        connection.authorizer(Some(move |context: AuthContext<'_>| {
            shared.authorize(&context)
        }))?;
        sandbox.watch(connection, true)?;
        functions::register(connection, &sandbox, entropy)?;
        counters::register(connection, &sandbox)?;
        crate::local::register_gathering(connection)?;
        Ok(sandbox)
    }

    /// Sets the hook by which a capture and live queries learn of changed rows, or takes it away.
    pub(crate) fn watch(&self, connection: &mut Connection, on: bool) -> rusqlite::Result<()> {
        let shared = self.clone();
        let hook = move |_: Action, _: &str, table: &str, case: &PreUpdateCase| {
            let mut state = shared.state();
            // An imposter's name matches no table here, so a load may renumber the rows that it writes.
            if state.recording.is_none() {
                state.rowids.note(table, case);
            }
            let table = table.strip_prefix(IMPOSTER).unwrap_or(table);
            state
                .changed
                .iter_mut()
                .for_each(|changed| changed.insert(table));
            state.indexed.note(table, case);
            state.committed_text.note(table, case);
            state.edited.note(table, case);
            if let SandboxState {
                caller,
                recording: Some(recording),
                counters,
                new_keys,
                ..
            } = &mut *state
                && (*caller == StatementOrigin::AppWrite
                    || recording.actions.running_fires_triggers().is_some())
            {
                recording.note(table, case, counters, new_keys);
            }
        };
        // Whatever happened while there was no hook went unnoted.
        self.state().changed = None;
        connection.preupdate_hook(on.then_some(hook))
    }

    pub(crate) fn progress(&self) -> Progress {
        self.state().progress.clone()
    }

    pub(crate) fn stop_recording(&self) {
        self.state().recording = None;
    }

    pub(super) fn enter(&self, caller: StatementOrigin) -> Entered<'_> {
        let mut state = self.state();
        state.refusal = None;
        Entered(self, std::mem::replace(&mut state.caller, caller))
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, SandboxState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn authorize(&self, context: &AuthContext<'_>) -> Authorization {
        let mut state = self.state();
        if let Some(clauses) = &mut state.set_clauses {
            clauses.note(context);
        }
        if let AuthAction::Update {
            table_name,
            column_name,
        } = context.action
            && state.caller == StatementOrigin::AppWrite
            && let Some(recording) = &mut state.recording
        {
            recording.note_assignment(table_name, column_name, context.accessor.is_some());
        }
        match authorize(state.caller, context.action) {
            Ok(()) if reads_dropped_column(state.caller, context.action) => Authorization::Ignore,
            Ok(()) => Authorization::Allow,
            Err(refusal) => {
                state.refusal = Some(refusal);
                Authorization::Deny
            }
        }
    }

    /// Says whose device this is, for the SQL function `circlestore_user()`.
    pub(crate) fn set_user(&self, user: Option<UserId>) {
        self.state().user = user;
    }

    pub(crate) fn is_outdated(&self) -> bool {
        self.state().is_outdated
    }

    pub(crate) fn set_outdated(&self, is_outdated: bool) {
        // Every live query gets another answer, although no row may have changed.
        if std::mem::replace(&mut self.state().is_outdated, is_outdated) != is_outdated {
            self.ignore_changes();
        }
    }

    /// The tables that have changed since the last call, or may have. Until the first call, and
    /// after `ignore_changes`, nothing is noted and the answer is all of
    /// them.
    pub(crate) fn take_changed_tables(&self) -> TableSet {
        self.state()
            .changed
            .replace(TableSet::default())
            .unwrap_or(TableSet::All)
    }

    /// Stops noting which tables change. It also stands for a change that the hook cannot see:
    /// another process's, or one that visits no row.
    pub(crate) fn ignore_changes(&self) {
        self.state().changed = None;
    }

    pub(crate) fn set_stage(&self, stage: WriteStage) -> Result<()> {
        self.state()
            .recording
            .as_mut()
            .ok_or(Error::RolledBack)?
            .stage = stage;
        Ok(())
    }

    /// Sets the number that goes into each integer key that this device makes. It must differ from
    /// every other device's. Until this is called, a random one is used.
    pub(crate) fn set_device_number(&self, number: u16) {
        self.state().new_keys.set_device_number(number);
    }

    /// Makes the write in progress strict: it loses unless every row that it updates or removes is,
    /// at its place in the log, just as this device has it now.
    pub(crate) fn make_strict(&self) -> Result<()> {
        self.state()
            .recording
            .as_mut()
            .ok_or(Error::RolledBack)?
            .strict = true;
        Ok(())
    }

    /// Tells the app's mistakes from the database's failures.
    pub(crate) fn blame(&self, error: Error) -> Error {
        let Error::Storage(error) = error else {
            return error;
        };
        if let Some(refusal) = self.state().refusal.take() {
            refusal.into()
        } else if let Some(loss) = Error::broken_rule(&error) {
            loss.because(error.to_string())
        } else if Error::is_the_statements_fault(&error) {
            Error::InvalidSql(error)
        } else {
            Error::Storage(error)
        }
    }
}
