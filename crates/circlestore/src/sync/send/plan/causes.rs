//! Why an item can never be sent.

use circlestore_protocol::{Audience, Intent, Rejection, Right, Rosters, UserId};

use super::planner::Planner;
use crate::{
    Result,
    storage::{
        Item, Sql, Task,
        names::{self, NameOf},
        outbox, overtaken, reopenings,
    },
};

/// The cause for which an item is to be rejected, beside those that the rosters give when it is sealed.
pub(super) fn cause_to_reject(planner: &Planner<'_>, item: &Item) -> Result<Option<Rejection>> {
    if is_ambiguous(planner, item)? {
        return Ok(Some(Rejection::AmbiguousName));
    }
    Ok(match &item.task {
        Task::Change(Intent::Open { .. }) => None,
        Task::Change(intent) if trusts_old_keys(planner, item, intent) => {
            Some(Rejection::KeysChanged)
        }
        // The writes to the circle were rejected with it.
        Task::Change(Intent::Create { .. }) if was_kept_from_creating(planner, item) => {
            Some(Rejection::NotPermitted)
        }
        Task::Change(_) | Task::Code(_) => {
            overtaken::has(planner.database, item)?.then_some(Rejection::Superseded)
        }
        Task::Migrate(migration)
            if migration.terms.destroys()
                && has_stayed_admin(planner, item)
                && has_needed_consent(planner, item)? =>
        {
            Some(Rejection::NeedsConsent)
        }
        Task::Migrate(_) => (outbox::is_passed(planner.database, item)
            || !has_stayed_admin(planner, item))
        .then_some(Rejection::NotPermitted),
        Task::Write(write) => cause_to_reject_write(planner, item, write.audiences())?,
    })
}

/// Whether an item has used a name that has come to fit someone else.
fn is_ambiguous(planner: &Planner<'_>, item: &Item) -> Result<bool> {
    if !item.task.may_use_names() {
        return Ok(false);
    }
    let removed = match &item.task {
        Task::Change(Intent::Remove {
            users,
            destroy: false,
            ..
        }) => &users[..],
        _ => &[],
    };
    // A circle that is not in the log yet was created here, after this item. And nobody may stop her
    // own removal by creating one.
    let may_be_meant = |circle: &str| {
        let roster = (circle.parse().ok()).and_then(|it| planner.sync_state.rosters.circle(it));
        let me = planner.database.progress().user;
        let mut others = removed.iter().filter(|user| Some(**user) != me);
        roster.is_some_and(|it| !others.any(|user| it.began_with(*user)))
    };
    let namesakes = names::namesakes(planner.database.connection(), item.seq)?;
    Ok((namesakes.iter()).any(|(of, id)| *of != NameOf::Circle || may_be_meant(id)))
}

/// Why a write can never be sent, if so.
///
/// A cause counts if it has held at any time since the write was made, even if it has ended. Another
/// copy of the device may have told its user `rejected` meanwhile, and that leaves no trace in the log.
fn cause_to_reject_write(
    planner: &Planner<'_>,
    item: &Item,
    audiences: &[Audience],
) -> Result<Option<Rejection>> {
    let (rosters, since) = (&planner.sync_state.rosters, item.rights_needed_after());
    let user = planner.database.progress().user.unwrap_or_default();
    let circles = || (audiences.iter()).filter_map(|it| rosters.circle(it.circle()?));
    let is_read_only = |it: &Audience| rosters.is_read_only(planner.identity.id(), *it);
    Ok(
        if audiences
            .iter()
            .any(|it| has_lost_access(planner, *it, item))
        {
            Some(Rejection::AccessLost)
        } else if has_met_a_closing(planner, item, audiences)? {
            Some(Rejection::CircleClosed)
        } else if audiences.iter().any(is_read_only)
            || circles().any(|circle| circle.demoted_since(user, since))
        {
            Some(Rejection::NotPermitted)
        } else {
            // A later write has passed it, so it was rejected for a cause that the rosters no longer show.
            outbox::is_passed(planner.database, item).then_some(Rejection::AccessLost)
        },
    )
}

fn has_met_a_closing(planner: &Planner<'_>, item: &Item, audiences: &[Audience]) -> Result<bool> {
    for id in audiences.iter().filter_map(|it| it.circle()) {
        let roster = planner.sync_state.rosters.circle(id);
        let was_closed = |since| roster.is_some_and(|circle| circle.closed_since(since));
        // The first test spares an ordinary write the read from disk.
        if was_closed(item.rights_needed_after())
            && was_closed(reopenings::needed_open_after(planner.database, item, id)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A write made before a removal is not sent after it, even if the user has been added again.
fn has_lost_access(planner: &Planner<'_>, audience: Audience, item: &Item) -> bool {
    let rosters = &planner.sync_state.rosters;
    let since = item.made_at;
    let left = |circle| {
        Some(
            rosters
                .circle(circle)?
                .left_since(planner.database.progress().user?, since),
        )
    };
    rosters
        .access(planner.identity.id(), audience, Rosters::NOW)
        .is_none()
        || audience.circle().and_then(left) == Some(true)
}

/// Whether a change would give something to a user whose keys have changed hands since it was asked for, or whom
/// its author has yet to confirm. The author meant the holder of the old keys, and the new ones may be an admin's.
fn trusts_old_keys(planner: &Planner<'_>, item: &Item, intent: &Intent) -> bool {
    let rosters = &planner.sync_state.rosters;
    let me = planner.database.progress().user.unwrap_or_default();
    let has_new_keys = |user: &UserId| rosters.store().has_new_keys_since(*user, me, item.made_at);
    if let Intent::Add { circle, users, .. } = intent {
        (users.iter())
            .any(|it| has_new_keys(it) || rosters.must_confirm_before_adding(me, *circle, *it))
    } else {
        matches!(
            intent,
            Intent::Grant { user, granted: true, .. } | Intent::Keeper { user, trusted: true }
                if has_new_keys(user)
        )
    }
}

fn was_kept_from_creating(planner: &Planner<'_>, item: &Item) -> bool {
    let user = planner.database.progress().user.unwrap_or_default();
    let store = planner.sync_state.rosters.store();
    store.has_stopped_creating_since(user, item.rights_needed_after())
}

/// Whether a destructive migration needs consent, or has at any time since it was made.
fn has_needed_consent(planner: &Planner<'_>, item: &Item) -> Result<bool> {
    Ok(
        planner.sync_state.is_bound_to_consent(planner.identity.id())
        || overtaken::has(planner.database, item)?
        // If another copy of the device has passed it, that one rejected it for this cause.
        || outbox::is_passed(planner.database, item),
    )
}

/// As with [a write](Self::cause_to_reject_write), a migration does not outlast the loss of its right.
fn has_stayed_admin(planner: &Planner<'_>, item: &Item) -> bool {
    let store = planner.sync_state.rosters.store();
    let user = planner.sync_state.user_of(planner.identity.id());
    user.and_then(|user| store.user(user)).is_some_and(|user| {
        user.has(Right::Admin, Rosters::NOW)
            && !user.has_lost_since(Right::Admin, item.rights_needed_after())
    })
}
