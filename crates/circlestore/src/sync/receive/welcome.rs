//! The end of a greeting. The device now has the rosters up to the log's head, and the list of its own entries.

use circlestore_protocol::{
    Audience, Rejection, UserId,
    message::{Mark, ToRelay},
};

use super::{pruning, rosters};
use crate::{
    Error, Event, Result,
    storage::{Database, Settings, Sql, old_copy},
    sync::{
        audiences::{keys, transfers},
        batch::Batch,
        copies::{new_id, noticing, receipt_gap::ReceiptGap, shared_items},
        losses::steps,
        outcomes::{listed_writes, own_writes},
        revocation::ending,
        signal::Signal,
    },
};

/// Takes in a `Welcome`. `is_loading` says that the relay has offered a load of the store.
pub(in crate::sync) fn read(
    batch: &mut Batch<'_>,
    head: Mark,
    retention_s: u32,
    is_loading: bool,
) -> Result<()> {
    batch.database.rows().set_retention(retention_s)?;
    steps::note_welcome(batch, head.position)?;
    settle_own_entries(batch, head, retention_s.into())?;
    finish_enrolment(batch)?;
    crate::sync::outcomes::handing_over::mark_those_that_met_a_suspension(batch)?;
    open(batch, head, is_loading)
}

/// Compares the outbox with the entries that the greeting has listed as this device's.
fn settle_own_entries(batch: &mut Batch<'_>, head: Mark, retention_s: u64) -> Result<()> {
    let items = batch.database.outbox().items().iter();
    let mut saved = items.filter_map(|item| own_writes::saved_in_sight(batch, item));
    // For a revoked device the log ends at its revocation. A copy may have read beyond that,
    // under the id that it had before.
    let is_short = head.position < batch.database.progress().roster.position
        && !batch
            .sync_state
            .is_revoked_by(&batch.identity, head.position);
    if is_short || saved.any(|position| position > head.position) {
        return Err(Error::RelayRolledBack);
    }
    // A receipt may have come after the snapshot that covers its change.
    pruning::finish_skipped_changes(batch)?;
    own_writes::finish_unseen_changes(batch, head.position)?;
    let is_unlisted = own_writes::is_any_unlisted(batch);
    let gap = batch
        .session
        .receipts
        .close_gap_in_receipts(&mut batch.database.progress_mut().last);
    batch.signals.push(Signal::ReceiptsListed);
    if is_unlisted && gap.is_none() {
        return Err(Error::RelayRolledBack);
    }
    batch.session.receipts.end_listing();
    new_id::settle_new_identity(batch)?;
    noticing::notice_other_copy(batch);
    if let Some((length, after)) = gap {
        let gap = ReceiptGap::new(batch, length, &after, retention_s);
        shared_items::reject_passed_writes(batch, &gap)?;
    }
    shared_items::finish_given_up_changes(batch)?;
    listed_writes::forget_unneeded(batch)
}

/// Checks a device's first `Welcome` against the code that it has joined with.
fn finish_enrolment(batch: &mut Batch<'_>) -> Result<()> {
    let user = own_user(batch)?;
    batch.database.set_user(user);
    if let Some(settings) = batch.database.settings()?
        && let Some(enrolment) = &settings.enrolment
    {
        let rosters = &mut batch.sync_state.rosters;
        enrolment.check_welcome(rosters, batch.identity.id(), user)?;
        // From here on the device judges the store's roster by what it has read itself.
        let expected = rosters.still_expected_of_circles();
        batch.database.keys().keep_expected_circles(&expected)?;
        rosters.expect(expected);
        batch.database.put_settings(&Settings {
            enrolment: None,
            ..settings
        })?;
        forget_sent_join(batch.database)?;
    }
    Ok(())
}

/// Brings the audiences in line with the rosters, which are now complete.
fn open(batch: &mut Batch<'_>, head: Mark, is_loading: bool) -> Result<()> {
    batch.events.push(Event::Connected);
    let schema = old_copy::app_schema(batch.database)?;
    batch
        .session
        .outgoing
        .extend(schema.map(ToRelay::AppSchema));
    // No block will say so.
    if batch.database.progress().data.position == head.position {
        batch.report_progress(Audience::Store, head.position);
    }
    rosters::complete_rosters(batch, head)?;
    let circles = batch.sync_state.held.keys().map(|it| Audience::from(*it));
    for audience in circles.chain([Audience::Store]) {
        batch.signals.push(Signal::CheckpointMayBeDue(audience));
        batch.signals.push(Signal::VouchMayBeDue(audience));
    }
    batch.session.note_welcomed_at(head.position);
    keys::drop_released_keys(batch)?;
    ending::heed_revocation_at_welcome(batch, head.position)?;
    // A staging copy that does not follow the log has the rows as they are, so they must stay so.
    let staged = (batch.sync_state.staged.as_ref()).filter(|_| !batch.sync_state.is_followed);
    if is_loading || staged.is_some_and(|it| !it.contains(&Audience::Store)) {
        batch.signals.push(Signal::BlocksMustWait);
        ending::purge_if_revoked(batch, head.position)?;
    } else {
        batch
            .sync_state
            .retry_states
            .entry(Audience::Store)
            .or_default()
            .note_route();
        if !batch.sync_state.has_begun_rereading() {
            transfers::drop_transfer(batch, Audience::Store)?;
        }
        new_id::finish_identity_change(batch)?;
    }
    ending::settle_access(batch)
}

/// The user for whom the roster lists this device, which a relay has just welcomed.
fn own_user(batch: &Batch<'_>) -> Result<UserId> {
    let rosters = &batch.sync_state.rosters;
    if let Some(principal) = rosters.store().principal(batch.identity.id()) {
        return Ok(principal.user);
    }
    // A device can be revoked, and forgotten by a snapshot, before it has read its own join.
    // Nothing signed is left to show that, so it ends as if it had come too late for its code.
    let is_joining = (batch.database.settings()?).is_some_and(|it| it.enrolment.is_some());
    if is_joining && rosters.latest_snapshot(Audience::Store).is_some() {
        return Err(Rejection::InviteEnded.into());
    }
    Err(crate::Tampering::Nonsense.into())
}

/// A join holds the device's first wraps, which must not outlast the keys in them.
fn forget_sent_join(database: &Database) -> Result<()> {
    database
        .run("DELETE FROM circlestore__meta WHERE name = ?", [SENT_JOIN])
        .map(drop)
}

/// The latest join that this device may have sent is kept under this name.
pub(in crate::sync) const SENT_JOIN: &str = "sent join";
