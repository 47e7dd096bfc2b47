//! The former members whom the circles' rosters have forgotten.
//!
//! A backup can be older than a roster remembers. With this list a device can keep those people out of the restored
//! log, and need not take a newcomer for one of them. It names each user at most once for each circle.

use std::collections::BTreeMap;

use circlestore_protocol::{CircleId, CircleRoster, Period, Position, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    storage::{Database, Sql},
    sync::receive::batch::ReceiveBatch,
};

const RECORD: &str = "forgotten members";

/// Those of one circle.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ForgottenMembers {
    /// Each with her last period, as far as the device knew it.
    users: BTreeMap<UserId, Period>,
    /// The device has read every snapshot that forgot a removal up to here.
    complete_through: Position,
}

impl ForgottenMembers {
    pub fn load(database: &Database) -> Result<BTreeMap<CircleId, Self>> {
        Ok(database.get(RECORD)?.unwrap_or_default())
    }

    /// Those who have not been in `roster` since.
    pub fn still_out<'a>(
        &'a self,
        roster: &'a CircleRoster,
    ) -> impl Iterator<Item = (UserId, Period)> + 'a {
        let users = self.users.iter().map(|(user, last)| (*user, *last));
        // A copy without history does not show that she has come and gone again.
        users.filter(|(user, _)| !roster.lacks_history() && roster.periods(*user).is_empty())
    }

    /// Whether it is certain that `roster` has never had or removed a user.
    pub fn never_named(&self, roster: &CircleRoster, user: UserId) -> bool {
        !roster.lacks_history()
            && self.complete_through == roster.forgotten_removal()
            && !self.users.contains_key(&user)
            && roster.removals(user).is_empty()
    }
}

/// Follows a circle's snapshot. `is_read` says that the device has read every change since `before`.
pub(in crate::sync) fn note_snapshot(
    batch: &ReceiveBatch<'_>,
    circle: CircleId,
    before: &CircleRoster,
    is_read: bool,
) -> Result<()> {
    let database = &*batch.database;
    let Some(after) = batch.sync_state.rosters.circle(circle) else {
        return Ok(());
    };
    let latest = after.forgotten_removal();
    if latest == before.forgotten_removal() || before.lacks_history() {
        return Ok(());
    }
    let mut circles = ForgottenMembers::load(database)?;
    let list = circles.entry(circle).or_default();
    if is_read && list.complete_through == before.forgotten_removal() {
        list.complete_through = latest;
    }
    let is_gone = |user: &UserId| match before.periods(*user) {
        [] => after.periods(*user).is_empty() && after.removals(*user).is_empty(),
        _ => after.periods(*user).is_empty(),
    };
    for user in before.named().filter(is_gone) {
        let last = before.periods(user).last();
        let from = last.map_or(latest, |it| it.from);
        let until = last.and_then(|it| it.until).filter(|_| is_read);
        let until = until.or(Some(latest));
        list.users.insert(user, Period { from, until });
    }
    database.put(RECORD, &circles)
}

/// Part of a purge.
pub(super) fn forget_circle(database: &Database, circle: CircleId) -> Result<()> {
    let mut circles = ForgottenMembers::load(database)?;
    match circles.remove(&circle) {
        Some(_) => database.put(RECORD, &circles),
        None => Ok(()),
    }
}

/// For a device that leaves its log.
pub(super) fn clear(database: &Database) -> Result<()> {
    database.forget(RECORD)
}
