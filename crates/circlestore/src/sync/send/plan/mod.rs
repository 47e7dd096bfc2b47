//! Which items of the outbox go out next, and in what form.
//!
//! The planner only reads: the database, the rosters, and a [`Situation`] that describes the connection.
//!
//! | module | what it decides |
//! | --- | --- |
//! | `order` | whose turn it is |
//! | `causes` | whether an item is to be rejected |
//! | `writes`, `shared_writes` | whether a write must wait, and whether it is guarded or withdrawn |
//! | `resets` | which epochs a reset gives up |
//! | `parts` | what a write's parts hold |

mod causes;
mod order;
mod parts;
mod resets;
mod shared_writes;
mod writes;

use circlestore_protocol::{
    Audience, Identity, Intent, Position, Rejection, SchemaStanding, UnsealedPart, WriteId,
};

use self::order::Heads;
pub(in crate::sync) use self::shared_writes::is_migration_in_doubt;
pub(super) use self::{
    order::{SentWrites, Setback},
    parts::plain_part,
};
use super::{pauses::Pauses, reading_ahead::ReadingAhead, runs::Run};
use crate::{
    Result,
    storage::{Database, Item, Lane, NewCode, Task},
    sync::{body::PartBody, sync_state::SyncState},
};

/// What to do with one item.
pub(super) enum SendPlan {
    Write {
        write_sequence: u64,
        withdrawn: bool,
        parts: Vec<UnsealedPart>,
    },
    Change(Intent),
    Code(NewCode),
    Reject(Rejection),
}

impl SendPlan {
    fn as_it_is(item: &Item, parts: Vec<UnsealedPart>) -> Self {
        Self::Write {
            write_sequence: item.write_sequence.unwrap_or(0),
            withdrawn: false,
            parts,
        }
    }
}

/// An item whose turn it is.
pub(super) struct Planned {
    pub seq: i64,
    pub id: WriteId,
    pub lane: Lane,
    pub plan: SendPlan,
}

/// What is to be sent now: urgent items, or writes that may end with roster changes.
#[derive(Default)]
pub(super) struct Batch {
    pub items: Vec<Planned>,
    /// One of them is a write that does not yet count as [signed](Item::may_be_signed).
    pub has_unsigned: bool,
    /// The item that would have been first, were the device's migrations anchored.
    pub awaits_the_anchor: Option<WriteId>,
}

impl Batch {
    pub fn is_urgent(&self) -> bool {
        self.items.first().is_some_and(|it| it.lane == Lane::Urgent)
    }

    fn add(&mut self, item: &Item, plan: SendPlan) {
        self.has_unsigned |= matches!(plan, SendPlan::Write { .. }) && !item.may_be_signed;
        self.items.push(Planned {
            seq: item.seq,
            id: item.id,
            lane: item.turn.lane,
            plan,
        });
    }
}

/// All that the planner knows of the connection.
#[derive(Clone, Copy)]
pub(super) struct Situation<'a> {
    /// How many entries are in flight.
    pub flights: usize,
    /// How many more entries and bytes may be. An urgent item needs no room.
    pub room: (usize, usize),
    pub sent: SentWrites,
    pub pauses: &'a Pauses,
    pub ahead: &'a ReadingAhead,
    /// Until the device has folded this far, the relay takes none of its writes.
    pub unread_migration: Position,
    /// A reset that the relay refused, and the position up to which it must spare epochs.
    pub refused_reset: Option<(WriteId, Position)>,
    pub standing: SchemaStanding,
}

pub(super) struct Planner<'a> {
    pub identity: &'a Identity,
    pub database: &'a Database,
    pub sync_state: &'a SyncState,
    pub situation: Situation<'a>,
}

impl Planner<'_> {
    /// Plans the next items, leaving out those that were `passed_over`.
    pub fn plan(&self, passed_over: &[WriteId]) -> Result<Batch> {
        let mut batch = Batch::default();
        let heads = Heads::new(self.database.outbox(), self.situation.sent);
        for item in self.urgent(&heads) {
            if !passed_over.contains(&item.id)
                && let Some(plan) = self.plan_item(item, false)?
            {
                batch.add(item, plan);
                self.add_run(&mut batch, item, |it| {
                    heads.is_ready(it) && !passed_over.contains(&it.id)
                })?;
                return Ok(batch);
            }
        }
        // A copy keeps the rest of its outbox for its new id.
        if !self.sync_state.is_changing_identity {
            self.plan_ordinary(&mut batch, passed_over.to_vec())?;
        }
        Ok(batch)
    }

    /// The `seq` of the latest urgent item that is in flight, or waits only for the entries that are.
    pub fn latest_urgent(&self) -> Option<i64> {
        let heads = Heads::new(self.database.outbox(), self.situation.sent);
        let untried = (self.urgent(&heads)).filter(|it| self.setback(it.id).is_none());
        untried.map(|it| it.seq).max()
    }

    /// The first write that is not saved, if it can be rejected now.
    pub fn next_rejected_write(&self) -> Result<Option<(&Item, Rejection)>> {
        let outbox = self.database.outbox();
        let is_settled = self.situation.flights == 0
            && self.is_current()
            && !self.sync_state.is_changing_identity;
        let heads = Heads::new(outbox, SentWrites::default());
        let next = heads.ordinary().find(|it| is_settled && it.task.is_write());
        match next.filter(|it| {
            !(self.sync_state.recovery).holds(&self.sync_state.rosters, self.identity.id(), it)
        }) {
            Some(item) => Ok(self.cause_to_reject(item)?.map(|it| (item, it))),
            None => Ok(None),
        }
    }

    fn setback(&self, id: WriteId) -> Option<Setback> {
        self.situation.pauses.setback(id)
    }

    fn urgent<'h>(&self, heads: &Heads<'h>) -> impl Iterator<Item = &'h Item> {
        // A relay lets in the revocation of a device whatever its user has spent, since a thief may have spent it.
        let is_in_budget = |item: &&Item| {
            let Task::Change(intent) = &item.task else {
                return true;
            };
            self.situation.pauses.no_revocations_until().is_none()
                || intent.revocation().is_none_or(|(users, devices)| {
                    (self.sync_state.rosters.store()).ends_a_device(users, devices)
                })
        };
        heads.urgent(|id| self.setback(id)).filter(is_in_budget)
    }

    /// Adds items for as long as the pipeline has room. What follows a roster change is built on it, so that is last.
    fn plan_ordinary(&self, batch: &mut Batch, mut waiting: Vec<WriteId>) -> Result<()> {
        let (mut sent, (entries, mut bytes)) = (self.situation.sent, self.situation.room);
        while batch.items.len() < entries && bytes > 0 {
            let heads = Heads::new(self.database.outbox(), sent);
            let may_try = |it: &&Item| {
                !waiting.contains(&it.id) && self.setback(it.id) != Some(Setback::HeldBack)
            };
            let Some(item) = heads.ordinary().find(may_try) else {
                break;
            };
            let first = self.is_first(item, sent, self.situation.flights + batch.items.len());
            let mut plan = self.plan_item(item, first)?;
            if plan.take_if(|it| self.needs_an_anchor(item, it)).is_some() && batch.items.is_empty()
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
                self.add_run(batch, item, |it| {
                    heads.precedes_other_lanes(it) && !waiting.contains(&it.id)
                })?;
            }
        }
        Ok(())
    }

    /// Adds the items behind `first` in its lane, for as long as they make a [run](Run) with it.
    fn add_run(
        &self,
        batch: &mut Batch,
        first: &Item,
        is_ready: impl Fn(&Item) -> bool,
    ) -> Result<()> {
        let creator = self.sync_state.rosters.store().first_id(self.identity.id());
        let mut run = Run::default();
        let mut joins = |item: &Item| self.setback(item.id).is_none() && run.takes(item, creator);
        if !joins(first) {
            return Ok(());
        }
        let behind = self.database.outbox().pending(first.turn.lane, first.seq);
        let room = self.situation.room.0.saturating_sub(batch.items.len());
        for item in behind.take(room).take_while(|it| is_ready(it) && joins(it)) {
            match self.plan_item(item, false)? {
                Some(plan @ (SendPlan::Change(_) | SendPlan::Code(_))) => batch.add(item, plan),
                _ => break,
            }
        }
        Ok(())
    }

    /// Every item is planned here. `None` means that it waits, and so does the rest of its lane unless that is the
    /// urgent one.
    fn plan_item(&self, item: &Item, first: bool) -> Result<Option<SendPlan>> {
        if (self.sync_state.recovery).holds(&self.sync_state.rosters, self.identity.id(), item) {
            return Ok(None);
        }
        if let Some(rejection) = self.cause_to_reject(item)? {
            return Ok(self.reject(rejection));
        }
        if crate::storage::file_store::mentions::holds_back(self.database, item, self.is_current())?
        {
            return Ok(None);
        }
        let plan = match &item.task {
            Task::Change(Intent::Open { audience, void }) => {
                let refused = self.situation.refused_reset.filter(|it| it.0 == item.id);
                let must_spare = refused.map_or(Position::START, |(_, through)| through);
                Some(self.plan_reset(*audience, void, must_spare))
            }
            Task::Change(intent) => Some(SendPlan::Change(intent.clone())),
            Task::Code(code) => Some(SendPlan::Code(code.clone())),
            // Once it is anchored, no reset can give up an earlier epoch. So its author must have had their keys.
            Task::Migrate(_) if !self.is_current() => None,
            Task::Migrate(queued) => {
                let migration = queued.sign(&self.sync_state.rosters, self.identity);
                let body = PartBody::of_migration(&migration, queued.rows_read(self.database)?);
                let part = plain_part((self.database, self.sync_state), Audience::Store, body);
                Some(SendPlan::as_it_is(item, vec![part]))
            }
            Task::Write(write) => self.plan_write(item, write, first)?,
        };
        plan.map_or(Ok(None), |plan| self.allow_for_copies(item, plan, first))
    }

    /// Whether an item must wait until the store's roster has the migrations that this device has applied.
    fn needs_an_anchor(&self, item: &Item, plan: &SendPlan) -> bool {
        match (plan, self.situation.standing) {
            (SendPlan::Write { .. }, SchemaStanding::Anchored) => false,
            (SendPlan::Write { .. }, SchemaStanding::Unsettled) => {
                !matches!(&item.task, Task::Write(it) if it.audiences() == [Audience::Store])
            }
            (SendPlan::Write { .. }, SchemaStanding::Disputed) => !item.task.is_write(),
            (SendPlan::Write { .. }, SchemaStanding::Owes(_) | SchemaStanding::Contradicted) => {
                true
            }
            // Without this device, another user's writes could wait for a second witness who never comes.
            (SendPlan::Change(intent), SchemaStanding::Owes(_)) => self.revokes_this_device(intent),
            (SendPlan::Change(intent), SchemaStanding::Anchored) => {
                let writes = self.database.outbox().lane(Lane::Writes, 0);
                let mut earlier = writes.take_while(|it| it.seq < item.seq);
                self.revokes_this_device(intent) && earlier.any(|it| !it.task.is_write())
            }
            (SendPlan::Change(_) | SendPlan::Code(_) | SendPlan::Reject(_), _) => false,
        }
    }

    fn revokes_this_device(&self, intent: &Intent) -> bool {
        intent.revocation().is_some_and(|(users, devices)| {
            devices.contains(&self.identity.id())
                || (self.database.progress().user).is_some_and(|it| users.contains(&it))
        })
    }

    /// A copy sent earlier may have been saved while it still could be. Only a device that is
    /// current knows.
    fn reject(&self, rejection: Rejection) -> Option<SendPlan> {
        self.is_current().then_some(SendPlan::Reject(rejection))
    }

    fn is_current(&self) -> bool {
        self.database.progress().data.position == self.database.progress().roster.position
    }
}
