//! A removal goes ahead of the adds that were queued before it, which must not then let its targets back in.
//!
//! So they are taken out of those adds once the removal has applied, or may have. One that is rejected cancels
//! nothing. An add with nobody left is rejected as `Superseded`.

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Intent, Position, Rosters, UserId, WriteId,
};

use super::{Database, Item, Lane, Sql, Task, outbox, overtaken};
use crate::Result;

/// Whom a removal or a revocation of this device's has taken out.
pub(crate) struct ShutOut<'a> {
    /// The store stands for every circle.
    pub audience: Audience,
    pub named: &'a [UserId],
    /// Those whom it does not name, and has left with no device.
    pub left_without_devices: &'a [UserId],
}

impl<'a> ShutOut<'a> {
    /// As far as a queued task shows it.
    pub(super) fn by(task: &'a Task) -> Option<Self> {
        let named = match task {
            Task::Change(Intent::Remove { users, .. }) => users,
            Task::Change(intent) => intent.revocation()?.0,
            Task::Write(_) | Task::Migrate(_) | Task::Code(_) => return None,
        };
        Some(Self {
            audience: task.shuts_out_of()?,
            named,
            left_without_devices: &[],
        })
    }

    /// The users whom a task would add in spite of it.
    fn added_by(&self, task: &Task) -> Vec<UserId> {
        let Task::Change(Intent::Add { circle, users, .. }) = task else {
            return Vec::new();
        };
        let is_out = |user: &&UserId| {
            [Audience::Store, (*circle).into()].contains(&self.audience)
                && (self.named.contains(user) || self.left_without_devices.contains(user))
        };
        users.iter().filter(is_out).copied().collect()
    }

    /// Whether a task is a code that would bring back someone whom it names. One is still wanted for a user who has
    /// only lost her devices.
    fn is_undone_by_code(&self, task: &Task) -> bool {
        let Task::Code(code) = task else {
            return false;
        };
        self.audience == Audience::Store
            && (code.replaced_user()).is_some_and(|it| self.named.contains(&it))
    }
}

/// Follows the removal `id`, which is at `position` in the log.
pub(crate) fn cancel(
    database: &mut Database,
    (position, id): (Position, WriteId),
    shut_out: &ShutOut<'_>,
) -> Result<()> {
    let place = (position, Some(id));
    overtaken::note(database, place, |task| shut_out.is_undone_by_code(task))?;
    // One that is in no outbox here counts as another device's: a backup cannot tell which was meant to come last.
    // The rosters refuse an add of someone who has been revoked by themselves.
    if database.outbox().item(id).is_none() {
        return overtaken::note(database, place, |task| {
            shut_out.audience != Audience::Store && !shut_out.added_by(task).is_empty()
        });
    }
    overtaken::note(
        database,
        place,
        |task| matches!(task, Task::Change(Intent::Add { users, .. }) if !users.is_empty() && shut_out.added_by(task) == *users),
    )?;
    let cancelled = |item: &Item| (item.seq, shut_out.added_by(&item.task));
    let adds = overtaken::unaware(database, place).map(cancelled);
    let adds = Vec::from_iter(adds.filter(|(_, users)| !users.is_empty()));
    for (seq, cancelled) in adds {
        outbox::edit_task(database, seq, |task| {
            if let Task::Change(Intent::Add { users, invited, .. }) = task {
                users.retain(|it| !cancelled.contains(it));
                invited.retain(|it| !cancelled.contains(it));
            }
        })?;
        let sql = "UPDATE circlestore__queue SET content = json_insert(
                     json_insert(content, '$.cancelled', json('[]')), '$.cancelled[#]', ?) WHERE seq = ?";
        for user in cancelled {
            database.run(sql, (user.to_string(), seq))?;
        }
    }
    Ok(())
}

/// The same for a backup, if the removals are behind the circle's snapshot at `position`. It had read the roster as
/// far as `known`.
pub(crate) fn note_skipped_removals(
    database: &Database,
    (rosters, me): (&Rosters, DeviceId),
    circle: CircleId,
    (known, position): (Position, Position),
) -> Result<()> {
    let (store, Some(roster)) = (rosters.store(), rosters.circle(circle)) else {
        return Ok(());
    };
    let is_queued = |user: &UserId| {
        let mut removals = database.outbox().lane(Lane::Urgent, 0);
        removals.any(|it| {
            ShutOut::by(&it.task)
                .is_some_and(|it| it.audience == circle.into() && it.named.contains(user))
        })
    };
    overtaken::note_items(database, (position, None), |item| match &item.task {
        Task::Change(Intent::Add {
            circle: to, users, ..
        }) if *to == circle => users.iter().any(|user| {
            let is_unread = |(remover, at): &(DeviceId, Position)| {
                store.first_id(*remover) == store.first_id(me)
                    && *at > known.max(item.rights_needed_after())
            };
            roster.removals(*user).iter().any(is_unread) && !is_queued(user)
        }),
        _ => false,
    })
}
