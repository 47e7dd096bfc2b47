//! The SQL functions that schemas and apps may call.

use std::{cell::Cell, sync::Arc};

use rusqlite::{Connection, functions::FunctionFlags, types::ValueRef};
use uuid::{Builder, Uuid};

use super::{Sandbox, authorizer::StatementOrigin, recorder::WriteStage};
use crate::{
    Entropy, StatementRefusal,
    schema::{REFUSING_FUNCTION, TableId, USER_FUNCTION, new_keys::FUNCTION, rowid_ranges},
    state::deletions::content,
};

pub(super) fn register(
    connection: &Connection,
    sandbox: &Sandbox,
    entropy: Arc<dyn Entropy>,
) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;

    // Every trigger is guarded by this: triggers run once, on the writer, and never in the fold.
    let shared = sandbox.clone();
    connection.create_scalar_function("circlestore_in_app", 0, flags, move |_| {
        Ok(shared.state().fires_triggers())
    })?;

    let shared = sandbox.clone();
    connection.create_scalar_function(REFUSING_FUNCTION, 2, flags, move |call| {
        let (trigger, table, mut state) = (call.get(0)?, TableId(call.get(1)?), shared.state());
        let table = state
            .catalog
            .schema()
            .table(table)
            .map(|it| it.name.clone());
        let refusal = StatementRefusal::LocalRowidInTrigger {
            trigger,
            table: table.unwrap_or_default(),
        };
        state.refusal = Some(refusal.clone());
        Err::<bool, _>(rusqlite::Error::UserFunctionError(refusal.into()))
    })?;

    // A migration's statements run on every device, and must give the same rows on all.
    let shared = sandbox.clone();
    connection.create_scalar_function(USER_FUNCTION, 0, flags, move |_| {
        let state = shared.state();
        let is_the_apps = state.caller != StatementOrigin::Library || state.recording.is_some();
        Ok((state.user.filter(|_| is_the_apps)).map(|user| user.to_string()))
    })?;

    // Deleted rows are stored in binary, and `circlestore_deletions` shows them as JSON.
    let shared = sandbox.clone();
    connection.create_scalar_function("circlestore_deleted", 1, flags, move |call| {
        let catalog = shared.state().catalog.clone();
        Ok(match call.get_raw(0) {
            ValueRef::Blob(bytes) => content::as_json(catalog.schema(), bytes),
            other => other.as_str().ok().map(str::to_owned),
        }
        .unwrap_or_else(|| "{}".into()))
    })?;

    let (shared, source) = (sandbox.clone(), entropy.clone());
    connection.create_scalar_function(FUNCTION, -1, flags, move |call| {
        let argument =
            |at: usize| (at < call.len()).then(|| call.get_raw(at).as_i64().unwrap_or(0));
        let (table, largest) = (TableId(argument(0).unwrap_or(0) as u16), argument(1));
        let mut state = shared.state();
        // No other device exists yet, and one seed row may count on another's being number 1.
        let is_seed = (state.recording.as_ref()).is_some_and(|it| it.stage != WriteStage::App);
        if is_seed && largest.is_some() {
            return Ok(None);
        }
        let key = state.new_keys.next(table, largest.unwrap_or(0), &*source);
        if let Some(recording) = &mut state.recording {
            recording.made_keys.insert((table, key));
        }
        Ok(Some(key))
    })?;

    let shared = sandbox.clone();
    connection.create_scalar_function(rowid_ranges::FUNCTION, 1, flags, move |call| {
        let device = shared.state().new_keys.device_number().unwrap_or(0);
        Ok(rowid_ranges::first_rowid(device, call.get(0)?))
    })?;

    let (shared, last_tick) = (sandbox.clone(), Cell::new(0));
    connection.create_scalar_function("uuid7", 0, flags, move |_| {
        let uuid = uuid7(&*entropy, &last_tick);
        if let Some(recording) = &mut shared.state().recording {
            recording.minted.insert(uuid.into_bytes());
        }
        Ok(uuid.to_string())
    })
}

/// The 12 bits after the milliseconds count up, so that one connection's keys sort in the order it
/// made them. 62 bits are random.
fn uuid7(entropy: &dyn Entropy, last_tick: &Cell<u64>) -> Uuid {
    let tick = (entropy.unix_ms() << 12).max(last_tick.get().saturating_add(1));
    last_tick.set(tick);
    let mut rest = [0; 10];
    rest[..2].copy_from_slice(&(tick as u16 & 0xfff).to_be_bytes());
    entropy.fill(&mut rest[2..]);
    Builder::from_unix_timestamp_millis(tick >> 12, &rest).into_uuid()
}
