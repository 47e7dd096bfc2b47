//! Adds that were decided on in a log which the device has left: those in its outbox, and those that it gives back.
//!
//! A removal supersedes an add that had not seen it, and the rosters tell that by position. But such an add has a
//! position of the lost log, which can be later than any in the restored one. So its sender must hold it back.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Entry, Intent, Position, Rosters, UserId, WriteId,
};

use super::absent::shares_history;
use crate::{
    Result,
    storage::{Database, Item, Sql, Task, overtaken},
};

/// The record of the removals that were logged during a restart, each with the id that it first had. To make a member
/// read-only counts as one.
const REMOVALS: &str = "removals in a restart";
type Removals = BTreeMap<(Audience, UserId), BTreeMap<Position, WriteId>>;

/// Follows a change that the rosters have just taken, on a device that has rewound.
pub(super) fn follow_change(
    database: &Database,
    rosters: &Rosters,
    (position, entry): (Position, &Entry),
) -> Result<()> {
    if let Some(roster) = entry.roster()
        && let Change::Circle(CircleChange::Remove { users, .. } | CircleChange::Add { users, .. }) =
            &roster.change
        && let Some(circle) = roster.audience.circle().and_then(|it| rosters.circle(it))
        && rosters.restarts().open_at(position).is_some()
    {
        let first = roster.returned.as_ref().map_or(entry.stamp, |it| it.stamp);
        let is_removed = |user: &&UserId| circle.removals(**user).iter().any(|it| it.1 == position);
        let removed = Vec::from_iter(users.iter().filter(is_removed));
        if !removed.is_empty() {
            let mut removals: Removals = database.get(REMOVALS)?.unwrap_or_default();
            for user in removed {
                let hers = removals.entry((roster.audience, *user)).or_default();
                hers.insert(position, first.id);
            }
            database.put(REMOVALS, &removals)?;
        }
    }
    Ok(())
}

/// Whether a lost change adds someone whom the restored log may have removed since, by any change but those that stood
/// `before` it in the lost log. A roster would let that pass if one device had made both.
pub(super) fn meets_a_later_removal(
    database: &Database,
    rosters: &Rosters,
    (audience, change): (Audience, &Change),
    before: &BTreeSet<WriteId>,
) -> Result<bool> {
    let Change::Circle(CircleChange::Add {
        users, decided_at, ..
    }) = change
    else {
        return Ok(false);
    };
    let circle = audience.circle().and_then(|it| rosters.circle(it));
    let Some((circle, restart)) = circle.zip(rosters.restarts().latest()) else {
        return Ok(false);
    };
    let seen = restart.position.min(*decided_at);
    let removals: Removals = database.get(REMOVALS)?.unwrap_or_default();
    let is_removed_later = |user: &UserId| {
        let read = removals.get(&(audience, *user));
        // A snapshot can stand for some, and the roster has only each device's latest.
        let listed = circle.removals(*user).iter().map(|(_, at)| at);
        let all = listed.chain(read.into_iter().flat_map(BTreeMap::keys));
        all.filter(|at| **at > seen)
            .any(|at| !(read.and_then(|it| it.get(at))).is_some_and(|id| before.contains(id)))
    };
    Ok(circle.forgotten_removal() > seen || users.iter().any(is_removed_later))
}

pub(super) fn forget(database: &Database) -> Result<()> {
    database.forget(REMOVALS)
}

/// Gives up the queued adds that a removal in `restored` supersedes. One that was given back counts too, since a
/// roster does not tell it from a new one.
pub(super) fn note_rewind(
    database: &Database,
    (former, restored): (&Rosters, &Rosters),
    me: DeviceId,
) -> Result<()> {
    forget(database)?;
    overtaken::note_all(database, |item| {
        let Task::Change(Intent::Add { circle, users, .. }) = &item.task else {
            return false;
        };
        let Some(now) = restored.circle(*circle) else {
            return false;
        };
        let was = former.circle(*circle);
        let has_unseen_removal = |user| {
            let seen = was.map_or(&[][..], |it| it.removals(user));
            (now.removals(user).iter()).any(|it| it.0 != me && !seen.contains(it))
        };
        // A removal that has been forgotten may have been of one of these users.
        let forgotten = now.forgotten_removal();
        let has_forgotten_one = forgotten > Position::START
            && !shares_history(former, restored, *circle, forgotten, |_| true);
        has_forgotten_one || users.iter().copied().any(has_unseen_removal)
    })
}

/// Whether an item is an add that would pass for having seen a removal which has been made since the rewind.
pub(in crate::sync) fn is_superseded(rosters: &Rosters, item: &Item, me: DeviceId) -> bool {
    let Task::Change(Intent::Add {
        circle,
        users,
        decided_at,
        ..
    }) = &item.task
    else {
        return false;
    };
    let is_unseen = |at: Position| item.rights_needed_after() < at && at <= *decided_at;
    rosters.circle(*circle).is_some_and(|roster| {
        let mut removals = users.iter().flat_map(|user| roster.removals(*user));
        is_unseen(roster.forgotten_removal())
            || removals.any(|&(remover, at)| remover != me && is_unseen(at))
    })
}
