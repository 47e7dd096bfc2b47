//! What must wait after a relay's answer, and until when.
//!
//! A refusal of an ordinary entry never delays the urgent lane. A spent budget, or a store that is full or suspended,
//! holds back only the item that was refused, and so the rest of its lane.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Position, WriteId,
    message::{Budget, Refusal},
};

use super::plan::order::Setback;
use crate::{Error, storage::Lane};

/// The longest that a relay can make a device wait.
pub(super) const LONGEST_PAUSE_MS: u64 = 30_000;
/// How often a device whose user is over a daily budget tries again. The day may end, or the
/// operator raise the budget.
const OVER_BUDGET_RETRY_MS: u64 = 10_000;
/// The same for a revocation. Each try wraps the store's next key for every device.
const REVOCATION_RETRY_MS: u64 = 60_000;
/// The pause before an item passes one that was held back. A dishonest relay could hold back all of them.
const PASSING_PAUSE_MS: u64 = 20;
/// While a relay takes nothing new for the store, the pause doubles from this to about ten seconds.
const GATE_RETRY_MS: u64 = 40;
/// How often the pause doubles while refusals come with nothing new to read.
const MOST_DOUBLINGS: u32 = 8;

/// The item for whose sake an entry is sent: its own entry, or an opening, an anchor or a notice that it needs.
pub(super) type ServedItem = (Lane, WriteId);

/// Nothing is sent until the device has read this far, and this time has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
struct Hold {
    position: Position,
    until_ms: u64,
}

#[derive(Debug, Clone, Copy)]
struct Tried {
    setback: Setback,
    until_ms: u64,
    is_over_budget: bool,
}

#[derive(Default)]
pub(super) struct Pauses {
    /// For all but the urgent lane.
    ordinary: Hold,
    urgent: Hold,
    /// How many refusals in a row have come with nothing new to read.
    fruitless: u32,
    items: BTreeMap<WriteId, Tried>,
    /// A budget has kept out an entry that served no item.
    no_unasked_until: Option<u64>,
    /// Asks for keys have a budget of their own, which holds up nothing else.
    no_asks_until: Option<u64>,
    /// So have the revocations of a user who is no admin.
    no_revocations_until: Option<u64>,
    /// Why the relay has held an entry back until further notice, if it has given no other answer since.
    gate: Option<fn() -> Error>,
}

impl Pauses {
    /// Ends the pauses that are over, now that the rosters have been read up to `cursor`.
    pub fn expire(&mut self, now_ms: u64, cursor: Position) {
        for hold in [&mut self.ordinary, &mut self.urgent] {
            if cursor >= hold.position && now_ms >= hold.until_ms {
                *hold = Hold::default();
            }
        }
        for tried in self.items.values_mut() {
            if tried.setback == Setback::HeldBack && tried.until_ms <= now_ms {
                (tried.setback, tried.is_over_budget) = (Setback::DueAgain, false);
            }
        }
        for until in [
            &mut self.no_unasked_until,
            &mut self.no_asks_until,
            &mut self.no_revocations_until,
        ] {
            until.take_if(|until| *until <= now_ms);
        }
    }

    /// When the next pause ends.
    pub fn next_end(&self, now_ms: u64) -> Option<u64> {
        let items = self.items.values().map(|it| it.until_ms);
        let holds = [self.ordinary.until_ms, self.urgent.until_ms];
        let budgets = [self.no_unasked_until, self.no_revocations_until];
        let ends = items.chain(holds).chain(budgets.into_iter().flatten());
        ends.filter(|until| *until > now_ms).min()
    }

    pub fn holds_all(&self) -> bool {
        self.urgent != Hold::default()
    }

    pub fn holds_ordinary(&self) -> bool {
        self.ordinary != Hold::default()
    }

    /// No urgent item is sent until the rosters have been read this far.
    pub fn urgent_held_until(&self) -> Position {
        self.urgent.position
    }

    pub fn setback(&self, item: WriteId) -> Option<Setback> {
        self.items.get(&item).map(|it| it.setback)
    }

    /// The items that a relay has lately refused because their user is over a budget.
    pub fn items_over_budget(&self) -> impl Iterator<Item = WriteId> {
        let over = self.items.iter().filter(|(_, it)| it.is_over_budget);
        over.map(|(id, _)| *id)
    }

    pub fn is_over_budget(&self) -> bool {
        self.no_unasked_until.is_some() || self.items_over_budget().next().is_some()
    }

    /// Whether a budget has lately kept out an entry that served no item.
    pub fn holds_unasked(&self) -> bool {
        self.no_unasked_until.is_some()
    }

    /// When asks for keys may go out again, if they may not now.
    pub fn no_asks_until(&self) -> Option<u64> {
        self.no_asks_until
    }

    /// When revocations that end no device may go out again, if they may not now.
    pub fn no_revocations_until(&self) -> Option<u64> {
        self.no_revocations_until
    }

    /// Why the relay takes nothing new from this device for now.
    pub fn gate(&self) -> Option<Error> {
        self.gate.map(|error| error())
    }

    /// Whether entries keep being refused, although the device had read all that the relay judged by.
    pub fn is_refused_in_vain(&self) -> bool {
        self.fruitless == MOST_DOUBLINGS
    }

    /// Ends the pause after such a refusal, since someone wants to know whether it still holds.
    pub fn try_gate_again(&mut self) {
        if self.gate.take().is_some() {
            (self.ordinary.until_ms, self.fruitless) = (0, 0);
            self.items.retain(|_, it| it.is_over_budget);
        }
    }

    /// What follows is built on the entry at this position.
    pub fn read_first(&mut self, position: Position) {
        for hold in [&mut self.ordinary, &mut self.urgent] {
            hold.position = hold.position.max(position);
        }
    }

    /// The device has read all that the refusal at this position was about, ahead of its blocks.
    pub fn spare_reading(&mut self, position: Position) {
        if self.ordinary.position <= position {
            self.ordinary.position = Position::START;
        }
    }

    /// An entry in flight has been saved.
    pub fn note_progress(&mut self) {
        self.fruitless = 0;
        self.gate = None;
    }

    /// An item has been saved or rejected.
    pub fn forget(&mut self, item: WriteId) {
        self.items.remove(&item);
    }

    /// Returns whether that is news.
    pub fn note_denied(&mut self, item: WriteId) -> bool {
        let denied = Tried {
            setback: Setback::Denied,
            until_ms: 0,
            is_over_budget: false,
        };
        let earlier = self.items.insert(item, denied);
        earlier.is_none_or(|it| it.setback != Setback::Denied)
    }

    /// Follows a refusal that a relay gave when the log ended at `at`. `is_news` says that the entry was built on less.
    pub fn refused(
        &mut self,
        now_ms: u64,
        served: Option<ServedItem>,
        refusal: Refusal,
        (at, is_news): (Position, bool),
    ) {
        self.gate = match refusal {
            Refusal::Restored => Some(|| Error::RelayRestored),
            Refusal::StoreSuspended => Some(|| Error::StoreSuspended),
            Refusal::StoreFull => Some(|| Error::StoreFull),
            _ => None,
        };
        let pause = match refusal {
            _ if self.gate.is_some() => GATE_RETRY_MS << self.double(),
            Refusal::Busy { retry_ms } => u64::from(retry_ms).clamp(1, LONGEST_PAUSE_MS),
            Refusal::OverBudget(budget) => {
                self.note_over_budget(now_ms, served.map(|(_, id)| id), budget);
                PASSING_PAUSE_MS
            }
            _ if is_news => 0,
            // There is nothing new to build on, so trying again at once would spin.
            _ => 5 << self.double(),
        };
        // A relay that is only busy has judged nothing that the device would have to read first.
        let position = match refusal {
            Refusal::Busy { .. } => Position::START,
            _ => at,
        };
        match (served, refusal) {
            // Such a store still takes codes, and the checkpoints that let it shrink.
            (Some((Lane::Writes, id)), Refusal::StoreSuspended | Refusal::StoreFull) => {
                self.hold_back(id, now_ms + pause, false);
                self.ordinary.extend(position, now_ms + PASSING_PAUSE_MS);
            }
            _ => self.ordinary.extend(position, now_ms + pause),
        }
        match (served, refusal) {
            (Some((Lane::Urgent, id)), _)
                if self.gate.is_some() || matches!(refusal, Refusal::Busy { .. }) =>
            {
                self.hold_back(id, now_ms + pause, false);
                (self.urgent).extend(position, now_ms + pause.min(PASSING_PAUSE_MS));
            }
            (Some((Lane::Urgent, _)), _) => self.urgent.extend(position, now_ms + pause),
            (Some((Lane::Changes | Lane::Writes, _)) | None, _) => {}
        }
    }

    fn double(&mut self) -> u32 {
        self.fruitless = (self.fruitless + 1).min(MOST_DOUBLINGS);
        self.fruitless
    }

    fn note_over_budget(&mut self, now_ms: u64, item: Option<WriteId>, budget: Budget) {
        let mut until = now_ms + OVER_BUDGET_RETRY_MS;
        match budget {
            Budget::AskBytes => self.no_asks_until = Some(until),
            Budget::ClosingWraps => {
                until = now_ms + REVOCATION_RETRY_MS;
                self.no_revocations_until = Some(until);
            }
            Budget::RosterBytes | Budget::Wraps | Budget::WriteBytes if item.is_none() => {
                self.no_unasked_until = Some(until)
            }
            Budget::RosterBytes | Budget::Wraps | Budget::WriteBytes => {}
        }
        if let Some(item) = item {
            self.hold_back(item, until, true);
        }
    }

    fn hold_back(&mut self, item: WriteId, until_ms: u64, is_over_budget: bool) {
        let held = Tried {
            setback: Setback::HeldBack,
            until_ms,
            is_over_budget,
        };
        self.items.insert(item, held);
    }
}

impl Hold {
    fn extend(&mut self, position: Position, until_ms: u64) {
        self.position = self.position.max(position);
        self.until_ms = self.until_ms.max(until_ms);
    }
}
