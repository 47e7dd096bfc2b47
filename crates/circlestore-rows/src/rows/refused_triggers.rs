//! Making a trigger that misuses one of the device's own rowids fail when it fires.
//!
//! The schema's own statements stay as they are, since they are the same on every device and for all time. Only this
//! database's copy of the trigger is replaced, before the app's first write under each schema.

use crate::{
    Result, Rows,
    schema::{REFUSING_FUNCTION, quote},
};

impl Rows {
    pub(super) fn replace_refused_triggers(&mut self) -> Result<()> {
        let catalog = self.catalog.clone();
        let Some(triggers) = catalog.triggers_with_refusals() else {
            return Ok(());
        };
        let has =
            "SELECT 1 FROM sqlite_schema WHERE type = 'trigger' AND name = ? AND instr(sql, ?)";
        let mut is_done = true;
        for (name, sql) in &triggers {
            if let Some(call) = sql.rfind(REFUSING_FUNCTION) {
                is_done &= self
                    .connection
                    .prepare_cached(has)?
                    .exists([*name, &sql[call..]])?;
            }
        }
        if is_done || catalog.installing() || !self.in_transaction() {
            return Ok(());
        }
        self.schema_version = None;
        // All of them, since triggers fire in an order that depends on that of their creation.
        for (name, sql) in triggers {
            (self.connection).execute_batch(&format!("DROP TRIGGER {}; {sql}", quote(name)))?;
        }
        Ok(())
    }
}
