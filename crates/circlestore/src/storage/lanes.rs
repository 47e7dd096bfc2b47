//! The outbox's three lanes, and what an item waits for in the lanes beside its own.
//!
//! That is worked out once, when an item is queued, from its task and the items before it. Nothing of it is stored:
//! loading the outbox works it out again.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CircleId, DeviceId, Intent, UserId, WriteId};

use super::Task;

/// One of the outbox's queues.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// What shuts others out, and so must wait for nothing. It also has the two changes that can end a write's wait
    /// for the store: a reset of the store, and the naming of a keeper. An item here passes one that is held back.
    Urgent,
    /// All other roster changes, strictly in order.
    Changes,
    /// Writes and migrations, strictly in order.
    #[default]
    Writes,
}

/// An item's place in the order of sending.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Turn {
    pub lane: Lane,
    /// The `seq` of the latest item that it waits for in [`Self::awaited_lane`], or 0.
    after: i64,
}

impl Turn {
    fn awaited_lane(self) -> Lane {
        match self.lane {
            Lane::Urgent | Lane::Writes => Lane::Changes,
            Lane::Changes => Lane::Writes,
        }
    }

    /// Whether the item at `seq`, whose turn this is, is never sent before the one at `earlier` in `lane`.
    pub fn follows(self, seq: i64, (lane, earlier): (Lane, i64)) -> bool {
        let is_in_line = self.lane != Lane::Urgent && (lane == self.lane || lane == Lane::Urgent);
        earlier < seq && (is_in_line || (lane == self.awaited_lane() && earlier <= self.after))
    }
}

/// Whose outbox it is.
#[derive(Debug, Clone, Copy)]
pub(super) struct Owner {
    pub user: Option<UserId>,
    pub device: DeviceId,
    /// The id from which those of its circles are made.
    pub creator: DeviceId,
}

/// Something that an item may need an earlier one to have dealt with.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Matter {
    /// Any write or migration.
    Write,
    WriteTo(CircleId),
    /// A change that can give this device a right in the whole store, or take one away.
    Rights,
    RosterOf(CircleId),
    /// The creation of a circle, or this user's entry into it.
    PlaceIn(CircleId),
    Code(DeviceId),
}

/// The queued items of each lane.
#[derive(Clone, Default)]
pub(crate) struct Lanes {
    queued: [BTreeSet<i64>; 3],
    /// The `seq` of the latest item about each matter. It may have left the queue.
    latest: BTreeMap<Matter, i64>,
}

impl Lanes {
    /// Puts an item at the end of its lane. Only a roster change needs the `owner`.
    pub(super) fn add(
        &mut self,
        (seq, id): (i64, WriteId),
        task: &Task,
        owner: Option<Owner>,
    ) -> Turn {
        let (lane, needs, concerns) = match (task, owner) {
            (Task::Change(intent), Some(owner)) if is_urgent(intent, owner) => {
                (Lane::Urgent, what_it_names(intent), Vec::new())
            }
            (Task::Change(intent), _) => {
                let created = owner.map(|it| CircleId::created_by(it.creator, id));
                let (needs, concerns) = matters_of_change(task, intent, created);
                (Lane::Changes, needs, concerns)
            }
            (Task::Code(code), _) => {
                let first = code.renewed_user().map(|it| DeviceId(it.0));
                let codes = [code.id()].into_iter().chain(first);
                (Lane::Changes, Vec::new(), codes.map(Matter::Code).collect())
            }
            (Task::Write(_) | Task::Migrate(_), _) => {
                let circles = || task.written().into_iter().filter_map(Audience::circle);
                let needs = circles().map(Matter::RosterOf).chain([Matter::Rights]);
                let concerns = circles().map(Matter::WriteTo).chain([Matter::Write]);
                (Lane::Writes, needs.collect(), concerns.collect())
            }
        };
        let after = needs.iter().filter_map(|it| self.latest.get(it)).max();
        let after = after.copied().unwrap_or(0);
        self.latest.extend(concerns.into_iter().map(|it| (it, seq)));
        self.queued[lane as usize].insert(seq);
        Turn { lane, after }
    }

    pub(super) fn remove(&mut self, seq: i64, turn: Turn) {
        self.queued[turn.lane as usize].remove(&seq);
        if self.queued.iter().all(BTreeSet::is_empty) {
            self.latest.clear();
        }
    }

    /// The `seq` of each of a lane's items that comes after `seq`.
    pub(super) fn after(&self, lane: Lane, seq: i64) -> impl Iterator<Item = i64> + Clone {
        self.queued[lane as usize].range(seq + 1..).copied()
    }
}

/// Leaving a circle, and the revocation of this very device, must follow the device's writes.
fn is_urgent(intent: &Intent, owner: Owner) -> bool {
    let is_others = |users: &[UserId]| owner.user.is_none_or(|me| !users.contains(&me));
    match (intent, intent.revocation()) {
        (Intent::Remove { users, .. }, _) => is_others(users),
        (_, Some((users, devices))) => is_others(users) && !devices.contains(&owner.device),
        (Intent::Open { audience, .. }, _) => *audience == Audience::Store,
        _ => matches!(intent, Intent::Keeper { .. }),
    }
}

/// An urgent change would be refused if it came before the item that makes a circle or a code which it names.
fn what_it_names(intent: &Intent) -> Vec<Matter> {
    // A user's id is that of her first invite.
    let invite = |user: &UserId| Matter::Code(DeviceId(user.0));
    match (intent, intent.revocation()) {
        (Intent::Remove { circle, users, .. }, _) => {
            let invites = users.iter().map(invite);
            invites.chain([Matter::PlaceIn(*circle)]).collect()
        }
        (_, Some((users, devices))) => {
            let codes = devices.iter().copied().map(Matter::Code);
            codes.chain(users.iter().map(invite)).collect()
        }
        _ => Vec::new(),
    }
}

/// What an ordinary change needs to have been dealt with, and what it is about. `created` is the circle that it
/// would create.
fn matters_of_change(
    task: &Task,
    intent: &Intent,
    created: Option<CircleId>,
) -> (Vec<Matter>, Vec<Matter>) {
    let changed = created.and_then(|it| task.roster_changed(it)?.circle());
    let Some(circle) = changed else {
        return (vec![Matter::Write], vec![Matter::Rights]);
    };
    let mut concerns = vec![Matter::RosterOf(circle)];
    if matches!(intent, Intent::Create { .. } | Intent::Enter { .. }) {
        concerns.push(Matter::PlaceIn(circle));
    }
    (vec![Matter::WriteTo(circle)], concerns)
}
