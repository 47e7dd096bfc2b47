//! Making a rejected write again, once its author has the right back.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, DeviceId, Position, Rosters, WriteId};
use circlestore_rows::{
    Error::{CannotRestore, CannotRetry},
    HandoverId, Loss, MadeFor, Retrier, RetryTerms, Settled, Settling,
};

use super::{status::outbox_item_in, transaction};
use crate::{
    Device, Error, ItemState, OutboxItem, Result,
    storage::{
        Database, Sql, handovers, later_writes,
        retries::{self, RejectedWrite},
    },
};

impl Device {
    /// Makes a write again that was rejected as `AccessLost`, `NotPermitted` or `CircleClosed`, and returns the new
    /// write. That takes the place of the rejected one in the outbox, so a second call fails with `UnknownItem`.
    ///
    /// It inserts and deletes the same rows, and sets only the columns that the write had set, less those that a
    /// later write of this device has set. It fails as a commit does
    /// if the right is still missing, or if the write breaks a rule on the rows as they are now. If it is strict,
    /// or sets a `first` column, what it had read must not have changed. Retry several writes oldest first.
    pub fn retry(&self, rejected: WriteId) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let item = outbox_item_in(database, rejected)?.ok_or(Error::UnknownItem(rejected))?;
            require_a_rejected_write(&item)?;
            database.rows().schema().ok_or(Error::NotJoined)?;
            if database.is_reading_again()? {
                return Err(circlestore_rows::Error::StoreReloading.into());
            }
            let record = match retries::rejected_write(database, rejected)? {
                Some(record) => record,
                None => record_for_an_older_rejection(database, &item)?,
            };
            let handover = handovers::settled_by_retry_of(database, rejected)?;
            let mut terms = record.terms.ok_or(CannotRetry(
                "it is a move, a restore or an undo, which can be asked for again",
            ))?;
            let audiences = Retrier::audiences_of(&item.content)?;
            transaction::check_circles(database, audiences.iter().filter_map(|it| it.circle()))?;
            let rosters = database.keys().load_rosters(self.store())?;
            require_no_copy(database, (&rosters, self.id()), record.made_at)?;
            if let Some(id) = handover {
                require_unsettled(database, id, &audiences)?;
            }
            if let Some(why) = missing_earlier_write(database, &record.builds_on)? {
                return Err(CannotRetry(why).into());
            }

            terms.follow_retries(|id| retries::latest_retry(database, id))?;
            let identities = retries::identities(database, rejected)?;
            let made_for = MadeFor {
                identities: identities.as_deref(),
                position: record.made_at,
                builds_on: &writes_built_on(database, rejected)?,
            };
            let later = later_writes::changed_after(database, rejected)?;
            let retrier = database.rows().retrier();
            let mut draft = retrier.draft(&item.content, &terms, &later, made_for)?;
            for (audience, id) in audiences.iter().filter_map(|it| Some((*it, handover?))) {
                retrier.settle(&mut draft, audience, (id, Settling::Retry));
            }
            transaction::queue_draft(database, self.id(), id, draft)?;
            retries::replace(database, rejected, id).map(|()| id)
        })
    }
}

/// A dismissal does not keep its author from making the write again.
fn require_unsettled(database: &Database, id: HandoverId, audiences: &[Audience]) -> Result<()> {
    for &audience in BTreeSet::from_iter(audiences) {
        if database.rows().retrier().settled(audience, id)? == Some(Settled::Made) {
            return Err(super::handovers::already_settled());
        }
    }
    Ok(())
}

fn require_a_rejected_write(item: &OutboxItem) -> Result<()> {
    let why = match item.state {
        _ if item.kind != "write" => "it is no write of rows, and can be asked for again",
        ItemState::Rejected if retries::is_for_a_right(item.error.as_deref()) => return Ok(()),
        ItemState::Rejected => "it was not rejected for want of a right",
        ItemState::Pending => "it is still pending, and goes out by itself",
        ItemState::Saved | ItemState::Applied => "it is in the log",
        ItemState::Lost => "it has lost, so its changes are in the conflicts: restore those",
        ItemState::Unknown => "it may have applied, in part or from another copy of this device",
    };
    Err(CannotRetry(why).into())
}

/// A folder of format 6 kept only the content. That of a move is its deletes alone, and that of an update of a key is
/// a delete and an insert of the row as it was then.
fn record_for_an_older_rejection(database: &Database, item: &OutboxItem) -> Result<RejectedWrite> {
    let schema = database.rows().schema().ok_or(Error::NotJoined)?;
    if schema.migrations().any(|(at, _)| at > Position::START) {
        let why = "an earlier version of the library has rejected it, and the schema may have changed since";
        return Err(CannotRetry(why).into());
    }
    let changes: Vec<serde_json::Value> = serde_json::from_str(&item.content).unwrap_or_default();
    let tables = |kind| {
        changes
            .iter()
            .filter(move |it| it["change"] == kind)
            .map(|it| it["table"].as_str())
    };
    let inserted_into = BTreeSet::from_iter(tables("insert"));
    if tables("delete").any(|it| inserted_into.contains(&it)) {
        let why =
            "an earlier version of the library has rejected it, and it may update a row's key";
        return Err(CannotRetry(why).into());
    }
    let is_plain = changes.iter().any(|it| it["change"] != "delete");
    Ok(RejectedWrite {
        terms: is_plain.then(RetryTerms::unknown),
        made_at: Position::START,
        builds_on: Vec::new(),
    })
}

/// Each copy of a device that has parted from it since the write was made holds that write too.
fn require_no_copy(
    database: &Database,
    (rosters, me): (&Rosters, DeviceId),
    made_at: Position,
) -> Result<()> {
    let (store, first) = (rosters.store(), rosters.store().first_id(me));
    let has_parted = |id: &DeviceId| {
        *id != first && store.first_id(*id) == first && rosters.enrolment(*id) > made_at
    };
    if database.progress().identity.successor().is_some()
        || store.siblings(me).iter().any(has_parted)
    {
        let why = "this device has been copied or restored from a backup, and another copy may have retried it";
        return Err(CannotRetry(why).into());
    }
    Ok(())
}

/// The writes that a rejected or lost one builds on, and those that have made them again.
pub(super) fn writes_built_on(database: &Database, write: WriteId) -> Result<Vec<WriteId>> {
    let mut writes = retries::applied_before(database, write)?;
    for earlier in retries::rejected_write(database, write)?
        .into_iter()
        .flat_map(|it| it.builds_on)
    {
        writes.extend([earlier, retries::latest_retry(database, earlier)?]);
    }
    Ok(writes)
}

/// Without the write that inserted a row, an edit of it could land on another's row with the same key.
/// This says which kind is missing, if any is.
fn missing_earlier_write(
    database: &Database,
    builds_on: &[WriteId],
) -> Result<Option<&'static str>> {
    for &earlier in builds_on {
        let latest = retries::latest_retry(database, earlier)?;
        let item = outbox_item_in(database, latest)?;
        // An undo that another has overtaken inserts no rows of its own: their keys are those of the deleted ones.
        if latest == earlier
            && (item.as_ref())
                .is_some_and(|it| it.error.as_deref() == Some(Loss::AlreadyResolved.name()))
        {
            continue;
        }
        let why = match item.map(|it| it.state) {
            Some(ItemState::Pending | ItemState::Saved | ItemState::Applied) => continue,
            // Only an applied item leaves the outbox by itself.
            None if latest != earlier => continue,
            Some(ItemState::Rejected) => {
                "it builds on an earlier write that was rejected: retry that one first"
            }
            Some(ItemState::Lost | ItemState::Unknown) | None => {
                "it builds on an earlier write that has not applied"
            }
        };
        return Ok(Some(why));
    }
    Ok(None)
}

/// Refuses to restore a write that has lost with an earlier one, until that has been made again. Only its author's device
/// can tell: to others, a conflict that was restored and one that was dismissed are alike gone.
pub(super) fn require_what_it_builds_on(database: &Database, lost: WriteId) -> Result<()> {
    let sql = "SELECT 1 FROM circlestore_conflicts WHERE write = ? AND error = ? LIMIT 1";
    let conflict = (lost.to_string(), Loss::DependsOnLostWrite.name());
    if database.select(sql, conflict, |_| Ok(()))?.is_empty() {
        return Ok(());
    }
    let why = match retries::rejected_write(database, lost)? {
        Some(record) if missing_earlier_write(database, &record.builds_on)?.is_none() => {
            return Ok(());
        }
        Some(_) => {
            "it builds on an earlier write that lost, and could land on another's row; restore that one first, on \
             this device, or make the change again"
        }
        None => {
            "it builds on an earlier write that lost, and could land on another's row; restore both on the device \
             whose outbox has them, or make the change again"
        }
    };
    Err(CannotRestore(why).into())
}
