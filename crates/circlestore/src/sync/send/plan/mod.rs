//! Which items of the outbox go out next, and in what form.
//!
//! The planner only reads: the database, the rosters, and a [`Situation`] that describes the connection.
//!
//! | module | what it decides |
//! | --- | --- |
//! | `order` | whose turn it is |
//! | `causes` | whether an item is to be rejected |
//! | `writes` | whether a write must wait, and whether it is guarded or withdrawn |
//! | `precautions` | whether `shared_writes` and `restored_writes` have a say in that |
//! | `resets` | which epochs a reset gives up |
//! | `parts` | what a write's parts hold |

mod causes;
pub(super) mod order;
pub(super) mod parts;
pub(super) mod planner;
mod precautions;
mod resets;
mod restored_writes;
mod shared_writes;
mod writes;

use circlestore_protocol::{
    Audience, Identity, Intent, Position, Rejection, SchemaStanding, WriteId,
};

use self::{
    order::{Heads, SentWrites, Setback},
    planner::{NextItems, Planner, SendPlan, Situation},
};
use super::runs::Run;
use crate::{
    Result,
    storage::{Database, Item, Lane, Task},
    sync::{body::PartBody, state::SyncState},
};

/// The planner for a device as it stands.
pub(super) fn planner<'a>(
    identity: &'a Identity,
    database: &'a Database,
    sync_state: &'a SyncState,
    situation: Situation<'a>,
) -> Planner<'a> {
    Planner {
        identity,
        database,
        sync_state,
        situation,
        precautions: precautions::of(sync_state, identity.id()),
    }
}

/// Plans the next items, leaving out those that were `passed_over`.
pub(super) fn next_items(planner: &Planner<'_>, passed_over: &[WriteId]) -> Result<NextItems> {
    let mut batch = NextItems::default();
    let heads = Heads::new(planner.database.outbox(), planner.situation.sent);
    for item in urgent(planner, &heads) {
        if !passed_over.contains(&item.id)
            && let Some(plan) = plan_item(planner, item, false)?
        {
            batch.add(item, plan);
            add_run(planner, &mut batch, item, |it| {
                heads.is_ready(it) && !passed_over.contains(&it.id)
            })?;
            return Ok(batch);
        }
    }
    // A copy keeps the rest of its outbox for its new id.
    if !planner.sync_state.is_changing_identity {
        plan_ordinary(planner, &mut batch, passed_over.to_vec())?;
    }
    Ok(batch)
}

/// The `seq` of the latest urgent item that is in flight, or waits only for the entries that are.
pub(super) fn latest_urgent(planner: &Planner<'_>) -> Option<i64> {
    let heads = Heads::new(planner.database.outbox(), planner.situation.sent);
    let untried = (urgent(planner, &heads)).filter(|it| planner.setback(it.id).is_none());
    untried.map(|it| it.seq).max()
}

/// The first write that is not saved, if it can be rejected now.
pub(super) fn next_rejected_write<'a>(
    planner: &Planner<'a>,
) -> Result<Option<(&'a Item, Rejection)>> {
    let outbox = planner.database.outbox();
    let is_settled = planner.situation.flights == 0
        && planner.is_current()
        && !planner.sync_state.is_changing_identity;
    let heads = Heads::new(outbox, SentWrites::default());
    let next = heads.ordinary().find(|it| is_settled && it.task.is_write());
    match next.filter(|it| !planner.precautions.holds(planner, it)) {
        Some(item) => Ok(causes::cause_to_reject(planner, item)?.map(|it| (item, it))),
        None => Ok(None),
    }
}

fn urgent<'h>(planner: &Planner<'_>, heads: &Heads<'h>) -> impl Iterator<Item = &'h Item> {
    // A relay lets in the revocation of a device whatever its user has spent, since a thief may have spent it.
    let is_in_budget = |item: &&Item| {
        let Task::Change(intent) = &item.task else {
            return true;
        };
        planner.situation.pauses.no_revocations_until().is_none()
            || intent.revocation().is_none_or(|(users, devices)| {
                (planner.sync_state.rosters.store()).ends_a_device(users, devices)
            })
    };
    heads.urgent(|id| planner.setback(id)).filter(is_in_budget)
}

/// Adds items for as long as the pipeline has room. What follows a roster change is built on it, so that is last.
fn plan_ordinary(
    planner: &Planner<'_>,
    batch: &mut NextItems,
    mut waiting: Vec<WriteId>,
) -> Result<()> {
    let (mut sent, (entries, mut bytes)) = (planner.situation.sent, planner.situation.room);
    while batch.items.len() < entries && bytes > 0 {
        let heads = Heads::new(planner.database.outbox(), sent);
        let may_try = |it: &&Item| {
            !waiting.contains(&it.id) && planner.setback(it.id) != Some(Setback::HeldBack)
        };
        let Some(item) = heads.ordinary().find(may_try) else {
            break;
        };
        let first = writes::is_first(
            planner,
            item,
            sent,
            planner.situation.flights + batch.items.len(),
        );
        let mut plan = plan_item(planner, item, first)?;
        if plan
            .take_if(|it| needs_an_anchor(planner, item, it))
            .is_some()
            && batch.items.is_empty()
        {
            batch.awaits_the_anchor.get_or_insert(item.id);
        }
        let is_change = matches!(plan, Some(SendPlan::Change(_) | SendPlan::Code(_)));
        match &plan {
            None => waiting.push(item.id),
            Some(SendPlan::Write {
                withdrawn, parts, ..
            }) => {
                sent.note(item.seq, *withdrawn);
                bytes = bytes.saturating_sub(parts.iter().map(|it| it.body.len()).sum());
            }
            Some(SendPlan::Change(_) | SendPlan::Code(_) | SendPlan::Reject(_)) => bytes = 0,
        }
        plan.into_iter().for_each(|plan| batch.add(item, plan));
        if is_change {
            add_run(planner, batch, item, |it| {
                heads.precedes_other_lanes(it) && !waiting.contains(&it.id)
            })?;
        }
    }
    Ok(())
}

/// Adds the items behind `first` in its lane, for as long as they make a [run](Run) with it.
fn add_run(
    planner: &Planner<'_>,
    batch: &mut NextItems,
    first: &Item,
    is_ready: impl Fn(&Item) -> bool,
) -> Result<()> {
    let creator = planner
        .sync_state
        .rosters
        .store()
        .first_id(planner.identity.id());
    let mut run = Run::default();
    let mut joins = |item: &Item| planner.setback(item.id).is_none() && run.takes(item, creator);
    if !joins(first) {
        return Ok(());
    }
    let behind = planner
        .database
        .outbox()
        .pending(first.turn.lane, first.seq);
    let room = planner.situation.room.0.saturating_sub(batch.items.len());
    for item in behind.take(room).take_while(|it| is_ready(it) && joins(it)) {
        match plan_item(planner, item, false)? {
            Some(plan @ (SendPlan::Change(_) | SendPlan::Code(_))) => batch.add(item, plan),
            _ => break,
        }
    }
    Ok(())
}

/// Every item is planned here. `None` means that it waits, and so does the rest of its lane unless that is the
/// urgent one.
fn plan_item(planner: &Planner<'_>, item: &Item, first: bool) -> Result<Option<SendPlan>> {
    if planner.precautions.holds(planner, item) {
        return Ok(None);
    }
    if let Some(rejection) = causes::cause_to_reject(planner, item)? {
        return Ok(planner.reject(rejection));
    }
    if crate::storage::file_store::mentions::holds_back(
        planner.database,
        item,
        planner.is_current(),
    )? {
        return Ok(None);
    }
    let plan = match &item.task {
        Task::Change(Intent::Open { audience, void }) => {
            let refused = planner.situation.refused_reset.filter(|it| it.0 == item.id);
            let must_spare = refused.map_or(Position::START, |(_, through)| through);
            Some(resets::plan_reset(planner, *audience, void, must_spare))
        }
        Task::Change(intent) => Some(SendPlan::Change(intent.clone())),
        Task::Code(code) => Some(SendPlan::Code(code.clone())),
        // Once it is anchored, no reset can give up an earlier epoch. So its author must have had their keys.
        Task::Migrate(_) if !planner.is_current() => None,
        Task::Migrate(queued) => {
            let migration = queued.sign(&planner.sync_state.rosters, planner.identity);
            let body = PartBody::of_migration(&migration, queued.rows_read(planner.database)?);
            let part = parts::plain_part(
                (planner.database, planner.sync_state),
                Audience::Store,
                body,
            );
            Some(SendPlan::as_it_is(item, vec![part]))
        }
        Task::Write(write) => writes::plan_write(planner, item, write, first)?,
    };
    plan.map_or(Ok(None), |plan| {
        planner.precautions.check_plan(planner, item, plan, first)
    })
}

/// Whether an item must wait until the store's roster has the migrations that this device has applied.
fn needs_an_anchor(planner: &Planner<'_>, item: &Item, plan: &SendPlan) -> bool {
    match (plan, planner.situation.standing) {
        (SendPlan::Write { .. }, SchemaStanding::Anchored) => false,
        (SendPlan::Write { .. }, SchemaStanding::Unsettled) => {
            !matches!(&item.task, Task::Write(it) if it.audiences() == [Audience::Store])
        }
        (SendPlan::Write { .. }, SchemaStanding::Disputed) => !item.task.is_write(),
        (SendPlan::Write { .. }, SchemaStanding::Owes(_) | SchemaStanding::Contradicted) => true,
        // Without this device, another user's writes could wait for a second witness who never comes.
        (SendPlan::Change(intent), SchemaStanding::Owes(_)) => revokes_this_device(planner, intent),
        (SendPlan::Change(intent), SchemaStanding::Anchored) => {
            let writes = planner.database.outbox().lane(Lane::Writes, 0);
            let mut earlier = writes.take_while(|it| it.seq < item.seq);
            revokes_this_device(planner, intent) && earlier.any(|it| !it.task.is_write())
        }
        (SendPlan::Change(_) | SendPlan::Code(_) | SendPlan::Reject(_), _) => false,
    }
}

fn revokes_this_device(planner: &Planner<'_>, intent: &Intent) -> bool {
    intent.revocation().is_some_and(|(users, devices)| {
        devices.contains(&planner.identity.id())
            || (planner.database.progress().user).is_some_and(|it| users.contains(&it))
    })
}
