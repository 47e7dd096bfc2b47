//! Giving up keys that nobody can supply, and bringing back the rows that this takes away.

use circlestore_protocol::{Audience, Intent, WriteId};
use serde_json::json;

use super::{membership::push_change, transaction};
use crate::{
    Allow, Device, Error, Result, Undone,
    storage::{RELOAD_ASKED, Sql, held_over, traces},
};

impl Device {
    /// Makes the next sync read the log again, for a device that has loaded false rows. It keeps its identity
    /// and its outbox, and believes a checkpoint only where the relay has trimmed the log.
    ///
    /// Writes fail with `StoreReloading` until it is back where it was.
    pub fn reload(&self) -> Result<()> {
        self.write(|database| database.put(RELOAD_ASKED, &()))
    }

    /// Opens a new epoch of an audience. If this device lacks any of its keys, it fails with
    /// `WouldDestroy`, and says which: see [`Self::reset_with`].
    pub fn reset(&self, audience: Audience) -> Result<WriteId> {
        self.reset_with(audience, Allow::default())
    }

    /// With [`Allow::DESTROY`], gives up the audience's epochs whose keys this device lacks, and opens a
    /// new one. Every reader then counts what they sealed as lost, even if it has the keys. It is the
    /// last resort after `BadKey`, for a manager or, in the store, an admin.
    ///
    /// It spares an epoch whose key arrives before the reset is sent. It also spares one that began before
    /// what the relay has trimmed, since the only checkpoint that stands in for those writes would go with
    /// it. Only a member who holds that key can help.
    pub fn reset_with(&self, audience: Audience, Allow { destroy }: Allow) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let void = database.keys().missing_epochs(self.store(), audience)?;
            if !destroy && !void.is_empty() {
                let epochs = void.len();
                return Err(Error::ResetWouldDestroy { audience, epochs });
            }
            push_change(database, id, Intent::Open { audience, void })
        })
    }

    /// Writes an audience's rows in `circlestore_voided_rows` back into their tables, over any row that
    /// has the same key now. That takes one write or several, and none if there is nothing to put back.
    ///
    /// A row that breaks a rule, or no longer fits the schema, stays listed and is counted in `left`.
    pub fn restore_voided_rows(&self, audience: Audience) -> Result<Undone> {
        self.enqueue(|database, first| {
            database.rows().schema().ok_or(Error::NotJoined)?;
            transaction::check_circles(database, audience.circle())?;
            if held_over::awaited(database)?.contains_key(&audience) {
                return Err(circlestore_rows::Error::StoreReloading.into());
            }
            let voided = held_over::voided(database, audience)?;
            let (mut steps, mut writes) = (database.rows().loose_rows().plan(voided)?, Vec::new());
            steps.reverse();
            // A row may be refused for a unique value that a later step gives up. So those that were refused
            // are tried again, for as long as others come back.
            let (mut refused, mut writes_before) = (Vec::new(), 0);
            loop {
                if steps.is_empty() && writes.len() > writes_before {
                    steps.extend(refused.drain(..).rev());
                    writes_before = writes.len();
                }
                let Some(step) = steps.pop() else { break };
                let draft = database.rows().loose_rows().draft(&step);
                let id = match writes.is_empty() {
                    true => first,
                    false => self.next_id(database),
                };
                let queued = (draft.map_err(Error::from))
                    .and_then(|draft| transaction::queue_draft(database, self.id(), id, draft));
                match queued {
                    Ok(()) => writes.push(id),
                    // One row that cannot come back must not keep the others out.
                    Err(
                        Error::Rows(
                            circlestore_rows::Error::Rule(_)
                            | circlestore_rows::Error::ReferenceOutsideAudience { .. },
                        )
                        | Error::WriteTooLarge(_),
                    ) => match step.halves() {
                        Ok(halves) => steps.extend(halves.into_iter().rev()),
                        Err(whole) => refused.push(whole),
                    },
                    Err(other) => return Err(other),
                }
            }
            // If one of these writes loses or is rejected, the conflicts or the outbox have its rows.
            held_over::drop_those_back(database, audience)?;
            let left = held_over::voided(database, audience)?.len();
            let ids = || Vec::from_iter(writes.iter().map(ToString::to_string));
            self.note_in_receipt(|| json!({ "writes": ids(), "left": left }).to_string());
            Ok(Undone { writes, left })
        })
    }

    /// Erases an audience's rows in `circlestore_voided_rows` from this device. Returns whether there
    /// were any.
    pub fn dismiss_voided_rows(&self, audience: Audience) -> Result<bool> {
        let had_any = self.write(|database| {
            let had_any = held_over::dismiss(database, audience)?;
            self.note_in_receipt(|| had_any.to_string());
            traces::owe_scrubbing(database, Vec::new()).map(|()| had_any)
        })?;
        self.0.host.get().inspect(|host| host.wake_syncer());
        Ok(had_any)
    }
}
