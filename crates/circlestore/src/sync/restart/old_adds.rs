//! Adds that were decided on in a log which the device has left: those in its outbox, and those that it gives back.
//!
//! A removal supersedes an add that had not seen it, and the rosters tell that by position. But such an add has a
//! position of the lost log, which can be later than any in the restored one. So its sender must hold it back.

use std::collections::BTreeMap;

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Entry, Intent, Position, Rosters, UserId,
};

use super::absent::shares_history;
use crate::{
    Result,
    storage::{Database, Item, Sql, Task, overtaken},
};

/// The record of the removals that were made during a restart, and not given back.
const NEW_REMOVALS: &str = "new removals";
type NewRemovals = BTreeMap<(Audience, UserId), Position>;

/// Follows a change that the rosters have just taken, on a device that has rewound.
pub(super) fn follow_change(
    database: &Database,
    rosters: &Rosters,
    (position, entry): (Position, &Entry),
) -> Result<()> {
    if let Some(roster) = entry.roster().filter(|it| it.returned.is_none())
        && let Change::Circle(CircleChange::Remove { users, .. }) = &roster.change
        && rosters.restarts().open_at(position).is_some()
    {
        let mut removals: NewRemovals = database.get(NEW_REMOVALS)?.unwrap_or_default();
        removals.extend(users.iter().map(|it| ((roster.audience, *it), position)));
        database.put(NEW_REMOVALS, &removals)?;
    }
    Ok(())
}

/// Whether a lost change adds someone whom a new change has removed since the latest restart. It cannot have seen that.
pub(super) fn meets_a_new_removal(
    database: &Database,
    rosters: &Rosters,
    (audience, change): (Audience, &Change),
) -> Result<bool> {
    let Change::Circle(CircleChange::Add { users, .. }) = change else {
        return Ok(false);
    };
    let removals: NewRemovals = database.get(NEW_REMOVALS)?.unwrap_or_default();
    let restart = rosters.restarts().latest().map(|it| it.position);
    Ok((users.iter()).any(|it| removals.get(&(audience, *it)).copied() > restart))
}

pub(super) fn forget(database: &Database) -> Result<()> {
    database.forget(NEW_REMOVALS)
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
