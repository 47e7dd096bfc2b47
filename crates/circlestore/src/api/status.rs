//! Where a device stands, read with no network.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Epoch, Hash, Position, WriteId};

use crate::{
    AudienceState, Device, ItemState, OutboxItem, Result,
    storage::{
        Database, SYNCED_AT, Sql, old_copy::versions, outbox, questioned, rebase, suspension,
    },
};

/// One audience on one device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AudienceStatus {
    /// Whether its rows are in view.
    pub state: AudienceState,
    /// The latest epoch whose key this device holds.
    pub epoch: Option<Epoch>,
    /// Of its confirmed rows and conflicts: the same on every reader at the same position.
    pub digest: Hash,
    /// `BadKey`, if it is waiting for a key. For the store, `Unconfirmed` if its rows are old because this device has
    /// yet to be [confirmed](Device::confirm_user), and `UpdateNeeded` if they are because of [the app's schema](Device::set_app_schema).
    pub error: Option<String>,
}

/// Where a device stands.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    /// How far it has applied the log, in every ready audience.
    pub position: Position,
    /// How many outbox items have no outcome yet.
    pub pending: usize,
    /// Whether they are waiting for a budget: see [`OutboxItem::OVER_BUDGET`].
    pub over_budget: bool,
    /// Whether it has been revoked, and so holds no audience.
    pub revoked: bool,
    /// Whether an admin has suspended it. It then keeps its rows, but shows none.
    pub suspended: bool,
    /// The store, and the circles that it is in.
    pub audiences: BTreeMap<Audience, AudienceStatus>,
}

impl Device {
    /// Where this device stands.
    pub fn status(&self) -> Result<Status> {
        self.lock().read(|database| {
            self.refresh_identity(database)?;
            let progress = database.progress();
            let mut status = Status {
                position: database.rows_position()?,
                pending: database.outbox().items().len() + questioned::count(database)?,
                over_budget: outbox::is_over_budget(database)?
                    || crate::storage::file_store::checks::is_over_budget(database)?,
                revoked: progress.revoked,
                suspended: suspension::is_suspended(database)?,
                audiences: BTreeMap::new(),
            };
            let has_schema = database.rows().schema().is_some();
            let state = if has_schema && !database.is_reading_again()? {
                AudienceState::Ready
            } else {
                AudienceState::Reloading
            };
            let store = (
                Audience::Store,
                state,
                (database.withheld()?.map(|_| "Unconfirmed"))
                    .or(progress.missing.map(|_| "BadKey"))
                    .or(versions::outdated(database)?.map(|it| it.name()))
                    .map(str::to_owned),
            );
            let store = (!progress.revoked).then_some(store);
            for (audience, state, error) in store
                .into_iter()
                .chain(database.directory().shown_circles()?)
            {
                let (epoch, digest) = (
                    database.keys().latest_epoch(audience)?,
                    database.rows().digest(audience)?,
                );
                status.audiences.insert(
                    audience,
                    AudienceStatus {
                        state,
                        epoch,
                        digest,
                        error,
                    },
                );
            }
            Ok(status)
        })
    }

    /// A time, in Unix milliseconds of this device's clock, by which it had all that a relay had saved. It is the latest
    /// that is known, and can be a minute too early. `None` if the device has never been that far.
    pub fn synced_at(&self) -> Result<Option<u64>> {
        let saved = self.lock().read(|it| it.get(SYNCED_AT))?;
        Ok(saved.max(*self.0.synced_at.lock()))
    }

    /// The audiences in view whose confirmed rows no longer match their digests, because the file
    /// was damaged or changed by another program. It reads every row, and commits wait meanwhile.
    pub fn damaged_audiences(&self) -> Result<Vec<Audience>> {
        let device = self.id();
        self.write(|database| {
            if database.rows().schema().is_none() || database.progress().revoked {
                return Ok(Vec::new());
            }
            let circles = database.directory().shown_circles()?.into_iter();
            let ready = circles.filter(|(_, state, _)| *state == AudienceState::Ready);
            let mut damaged = Vec::new();
            // A digest covers only confirmed rows.
            rebase::take_writes_off(database)?;
            for audience in ready.map(|(circle, ..)| circle).chain([Audience::Store]) {
                if database.rows().recompute_digest(audience)?
                    != database.rows().digest(audience)?
                {
                    damaged.push(audience);
                }
            }
            rebase::put_writes_back(database, device)?;
            Ok(damaged)
        })
    }

    /// One item of the outbox, unless it has been pruned or dismissed.
    pub fn outbox_item(&self, id: WriteId) -> Result<Option<OutboxItem>> {
        outbox_item_in(&*self.lock_current()?, id)
    }

    /// Takes a finished item out of the outbox. Returns whether there was one.
    pub fn dismiss(&self, id: WriteId) -> Result<bool> {
        let was_there = self.write(|database| {
            let was_there = outbox::dismiss(database, id)?;
            self.note_in_receipt(|| was_there.to_string());
            Ok(was_there)
        })?;
        // It may have left something to wipe out.
        self.0.host.get().inspect(|host| host.wake_syncer());
        Ok(was_there)
    }

    /// Whether a new device can be used although its first sync has failed with the error of this
    /// name. It can if the store has loaded, and only a circle is waiting for a key, or if the device has yet to be confirmed.
    pub fn has_joined_despite(&self, failure: &str) -> Result<bool> {
        Ok(failure == "Unconfirmed"
            || failure == "BadKey"
                && (self.status()?.audiences.get(&Audience::Store))
                    .is_some_and(|it| it.error.is_none()))
    }
}

pub(super) fn outbox_item_in(database: &Database, id: WriteId) -> Result<Option<OutboxItem>> {
    let sql = "SELECT kind, state, error, content FROM circlestore_outbox WHERE id = ?";
    let mut found = database.select(sql, [id.to_string()], |row| {
        let state = ItemState::named(row.get_ref(1)?.as_str()?);
        Ok(OutboxItem {
            kind: row.get(0)?,
            state,
            error: row.get(2)?,
            content: row.get(3)?,
        })
    })?;
    Ok(found.pop())
}
