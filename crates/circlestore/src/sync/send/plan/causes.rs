//! Why an item can never be sent.

use circlestore_protocol::{Audience, Intent, Rejection, Right, Rosters, UserId};

use super::Planner;
use crate::{
    Result,
    storage::{
        Item, Sql, Task,
        names::{self, NameOf},
        outbox, overtaken, reopenings,
    },
};

impl Planner<'_> {
    /// The cause for which an item is to be rejected, beside those that the rosters give when it is sealed.
    pub(super) fn cause_to_reject(&self, item: &Item) -> Result<Option<Rejection>> {
        if self.is_ambiguous(item)? {
            return Ok(Some(Rejection::AmbiguousName));
        }
        Ok(match &item.task {
            Task::Change(Intent::Open { .. }) => None,
            Task::Change(intent) if self.trusts_old_keys(item, intent) => {
                Some(Rejection::KeysChanged)
            }
            // The writes to the circle were rejected with it.
            Task::Change(Intent::Create { .. }) if self.was_kept_from_creating(item) => {
                Some(Rejection::NotPermitted)
            }
            Task::Change(_) | Task::Code(_) => {
                overtaken::has(self.database, item)?.then_some(Rejection::Superseded)
            }
            Task::Migrate(migration)
                if migration.terms.destroys()
                    && self.has_stayed_admin(item)
                    && self.has_needed_consent(item)? =>
            {
                Some(Rejection::NeedsConsent)
            }
            Task::Migrate(_) => (outbox::is_passed(self.database, item)
                || !self.has_stayed_admin(item))
            .then_some(Rejection::NotPermitted),
            Task::Write(write) => self.cause_to_reject_write(item, write.audiences())?,
        })
    }

    /// Whether an item has used a name that has come to fit someone else.
    fn is_ambiguous(&self, item: &Item) -> Result<bool> {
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
            let roster = (circle.parse().ok()).and_then(|it| self.sync_state.rosters.circle(it));
            let me = self.database.progress().user;
            let mut others = removed.iter().filter(|user| Some(**user) != me);
            roster.is_some_and(|it| !others.any(|user| it.began_with(*user)))
        };
        let namesakes = names::namesakes(self.database.connection(), item.seq)?;
        Ok((namesakes.iter()).any(|(of, id)| *of != NameOf::Circle || may_be_meant(id)))
    }

    /// Why a write can never be sent, if so.
    ///
    /// A cause counts if it has held at any time since the write was made, even if it has ended. Another
    /// copy of the device may have told its user `rejected` meanwhile, and that leaves no trace in the log.
    fn cause_to_reject_write(
        &self,
        item: &Item,
        audiences: &[Audience],
    ) -> Result<Option<Rejection>> {
        let (rosters, since) = (&self.sync_state.rosters, item.rights_needed_after());
        let user = self.database.progress().user.unwrap_or_default();
        let circles = || (audiences.iter()).filter_map(|it| rosters.circle(it.circle()?));
        let is_read_only = |it: &Audience| rosters.is_read_only(self.identity.id(), *it);
        Ok(
            if audiences.iter().any(|it| self.has_lost_access(*it, item)) {
                Some(Rejection::AccessLost)
            } else if self.has_met_a_closing(item, audiences)? {
                Some(Rejection::CircleClosed)
            } else if audiences.iter().any(is_read_only)
                || circles().any(|circle| circle.demoted_since(user, since))
            {
                Some(Rejection::NotPermitted)
            } else {
                // A later write has passed it, so it was rejected for a cause that the rosters no longer show.
                outbox::is_passed(self.database, item).then_some(Rejection::AccessLost)
            },
        )
    }

    fn has_met_a_closing(&self, item: &Item, audiences: &[Audience]) -> Result<bool> {
        for id in audiences.iter().filter_map(|it| it.circle()) {
            let roster = self.sync_state.rosters.circle(id);
            let was_closed = |since| roster.is_some_and(|circle| circle.closed_since(since));
            // The first test spares an ordinary write the read from disk.
            if was_closed(item.rights_needed_after())
                && was_closed(reopenings::needed_open_after(self.database, item, id)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A write made before a removal is not sent after it, even if the user has been added again.
    fn has_lost_access(&self, audience: Audience, item: &Item) -> bool {
        let rosters = &self.sync_state.rosters;
        let since = item.made_at;
        let left = |circle| {
            Some(
                rosters
                    .circle(circle)?
                    .left_since(self.database.progress().user?, since),
            )
        };
        rosters
            .access(self.identity.id(), audience, Rosters::NOW)
            .is_none()
            || audience.circle().and_then(left) == Some(true)
    }

    /// Whether a change would give something to a user whose keys have changed hands since it was asked for, or whom
    /// its author has yet to confirm. The author meant the holder of the old keys, and the new ones may be an admin's.
    fn trusts_old_keys(&self, item: &Item, intent: &Intent) -> bool {
        let rosters = &self.sync_state.rosters;
        let me = self.database.progress().user.unwrap_or_default();
        let has_new_keys =
            |user: &UserId| rosters.store().has_new_keys_since(*user, me, item.made_at);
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

    fn was_kept_from_creating(&self, item: &Item) -> bool {
        let user = self.database.progress().user.unwrap_or_default();
        let store = self.sync_state.rosters.store();
        store.has_stopped_creating_since(user, item.rights_needed_after())
    }

    /// Whether a destructive migration needs consent, or has at any time since it was made.
    fn has_needed_consent(&self, item: &Item) -> Result<bool> {
        Ok(self.sync_state.is_bound_to_consent(self.identity.id())
            || overtaken::has(self.database, item)?
            // If another copy of the device has passed it, that one rejected it for this cause.
            || outbox::is_passed(self.database, item))
    }

    /// As with [a write](Self::cause_to_reject_write), a migration does not outlast the loss of its right.
    fn has_stayed_admin(&self, item: &Item) -> bool {
        let store = self.sync_state.rosters.store();
        let user = self.sync_state.user_of(self.identity.id());
        user.and_then(|user| store.user(user)).is_some_and(|user| {
            user.has(Right::Admin, Rosters::NOW)
                && !user.has_lost_since(Right::Admin, item.rights_needed_after())
        })
    }
}
