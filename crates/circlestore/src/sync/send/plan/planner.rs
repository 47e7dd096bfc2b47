//! What planning reads, and what it answers with.

use std::ops::ControlFlow;

use circlestore_protocol::{
    Audience, Chain, CircleId, Identity, Intent, Position, Rejection, SchemaStanding, UnsealedPart,
    WriteId,
};
use circlestore_rows::Draft;

use super::order::{SentWrites, Setback};
use crate::{
    Result,
    storage::{Database, Item, Lane, NewCode, Task, restart_records},
    sync::{
        send::{
            pauses::Pauses,
            reading_ahead::{CircleAhead, ReadingAhead},
        },
        state::SyncState,
    },
};

/// What to do with one item.
pub(in crate::sync::send) enum SendPlan {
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
    pub fn as_it_is(item: &Item, parts: Vec<UnsealedPart>) -> Self {
        Self::Write {
            write_sequence: item.write_sequence.unwrap_or(0),
            withdrawn: false,
            parts,
        }
    }
}

/// An item whose turn it is.
pub(in crate::sync::send) struct Planned {
    pub seq: i64,
    pub id: WriteId,
    pub lane: Lane,
    pub plan: SendPlan,
}

/// What is to be sent now: urgent items, or writes that may end with roster changes.
#[derive(Default)]
pub(in crate::sync::send) struct NextItems {
    pub items: Vec<Planned>,
    /// One of them is a write that does not yet count as [signed](Item::may_be_signed).
    pub has_unsigned: bool,
    /// The item that would have been first, were the device's migrations anchored.
    pub awaits_the_anchor: Option<WriteId>,
}

impl NextItems {
    pub fn is_urgent(&self) -> bool {
        self.items.first().is_some_and(|it| it.lane == Lane::Urgent)
    }

    pub fn add(&mut self, item: &Item, plan: SendPlan) {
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
pub(in crate::sync::send) struct Situation<'a> {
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

/// All that planning may read.
pub(in crate::sync::send) struct Planner<'a> {
    pub identity: &'a Identity,
    pub database: &'a Database,
    pub sync_state: &'a SyncState,
    pub situation: Situation<'a>,
    pub precautions: &'a dyn Precautions,
}

impl Planner<'_> {
    pub fn setback(&self, id: WriteId) -> Option<Setback> {
        self.situation.pauses.setback(id)
    }

    /// A copy sent earlier may have been saved while it still could be. Only a device that is
    /// current knows.
    pub fn reject(&self, rejection: Rejection) -> Option<SendPlan> {
        self.is_current().then_some(SendPlan::Reject(rejection))
    }

    pub fn is_current(&self) -> bool {
        self.database.progress().data.position == self.database.progress().roster.position
    }

    /// The device's own cursor is only a relay's word, and a guard that far ahead might never fail.
    pub fn last_folded(&self, audience: Audience) -> Position {
        let last =
            chain(self.database, self.sync_state, audience).map_or(Position::START, Chain::last);
        last.min(self.database.progress().data.position)
    }

    pub fn ahead_in(&self, audience: Audience) -> Option<&CircleAhead> {
        self.situation.ahead.of(self.database, audience.circle()?)
    }

    /// Whether every part of a write has been tried on the rows in view, and holds.
    pub fn is_known_to_hold(&self, item: &Item) -> bool {
        item.showing.is_shown() && !(item.task.written().iter()).any(|it| self.is_reloading(*it))
    }

    pub fn is_reloading(&self, audience: Audience) -> bool {
        let held = (audience.circle()).and_then(|it| self.sync_state.held.get(&it));
        held.is_some_and(|held| held.load.is_some())
    }

    /// Whether the device is current, and so is each of the write's circles that can be loaded.
    pub fn is_level_with(&self, audiences: &[Audience]) -> bool {
        let will_appear = |circle| {
            self.sync_state.loads().any(|(it, _, load)| {
                it == circle
                    && (load.missing.is_none() || self.expects_key(circle))
                    && !self.sync_state.is_stuck(it.into())
            })
        };
        self.is_current()
            && self.database.progress().data.position >= self.situation.ahead.failed_at()
            && !audiences
                .iter()
                .filter_map(|audience| audience.circle())
                .any(will_appear)
    }

    /// Whether to wait for a circle's missing key. No write may hold up the reset that gives it up.
    fn expects_key(&self, circle: CircleId) -> bool {
        let is_reset = |item: &Item| matches!(item.task, Task::Change(Intent::Open { .. }));
        self.sync_state.is_owed_a_key(self.identity.id(), circle)
            && !self.database.outbox().lane(Lane::Changes, 0).any(is_reset)
    }
}

/// The points at which planning can be turned aside, on a device that has a copy or whose relay has lost writes. At each,
/// the default does nothing. They are chosen once for a planner, so that an ordinary write is asked nothing.
pub(in crate::sync::send) trait Precautions {
    /// Whether the item must wait. A request to restart always does, since it is not the sender's to carry out.
    fn holds(&self, _planner: &Planner<'_>, item: &Item) -> bool {
        restart_records::is_request(item)
    }

    /// Breaks with another plan, or with none for now, if a write must not go as it is.
    fn check_write(
        &self,
        _planner: &Planner<'_>,
        _item: &Item,
        _audiences: &[Audience],
        _first: bool,
    ) -> Result<ControlFlow<Option<SendPlan>>> {
        Ok(ControlFlow::Continue(()))
    }

    /// Changes the terms of a write that is about to be sealed.
    fn adapt(&self, _planner: &Planner<'_>, _item: &Item, _draft: &mut Draft) -> Result<()> {
        Ok(())
    }

    /// Has the last word on a plan.
    fn check_plan(
        &self,
        _planner: &Planner<'_>,
        _item: &Item,
        plan: SendPlan,
        _first: bool,
    ) -> Result<Option<SendPlan>> {
        Ok(Some(plan))
    }
}

pub(super) fn chain<'a>(
    database: &'a Database,
    sync_state: &'a SyncState,
    audience: Audience,
) -> Option<&'a Chain> {
    match audience {
        Audience::Store => Some(&database.progress().chain),
        Audience::Circle(circle) => sync_state.held.get(&circle).map(|held| &held.chain),
    }
}
