//! When a checkpoint needs a second user's vouch, and whose counts. Relays and devices both decide
//! by these rules.
//!
//! Trimming needs one wherever one could be given. Loading needs one too, except that a user who could not give
//! one herself may load the checkpoints of a store's only keeper.

use super::{Period, Rosters, User};
use crate::{Audience, Denial, Position, Right, UserId, VerifiedEntry, Vouch, denial::require};

impl Rosters {
    /// Whether another user could have vouched for a checkpoint that `publisher` pinned at `pin`, judging by the
    /// log up to `until`. Nothing is then trimmed for it until one has.
    pub fn could_be_vouched(
        &self,
        audience: Audience,
        publisher: UserId,
        pin: Position,
        until: Position,
    ) -> bool {
        let mut users = self.store.admins.iter().chain(&self.store.keepers);
        self.needs_vouch(audience, publisher, pin, until)
            || audience == Audience::Store
                && users.any(|user| self.could_vouch_for_store(*user, publisher, pin, until))
    }

    /// Whether a user has been an admin or a named keeper at any time from `pin` to `until`, and is not the publisher.
    /// One whose devices were suspended all that time does not count, or a lost phone would stop trimming for good.
    fn could_vouch_for_store(
        &self,
        user: UserId,
        publisher: UserId,
        pin: Position,
        until: Position,
    ) -> bool {
        let is_another = user != publisher && self.store.custodian != Some(user);
        is_another
            && !self.store.was_shut_out(user, pin, until)
            && self.store.user(user).is_some_and(|user| {
                let mut rights = user.periods_of(Right::Admin).chain(user.keeper_spans());
                rights.any(|right| {
                    user.spans()
                        .any(|span| overlaps(right.within(span), pin, until))
                })
            })
    }

    /// Whether nobody loads a checkpoint that `publisher` pinned at `pin` without a vouch, judging by
    /// the log up to `until`.
    ///
    /// A circle's needs one if the circle has had any other member in that time, even a read-only
    /// one. The store's needs one if it has had two named keepers, or the publisher has lost the
    /// right to publish. Once the answer is yes it stays yes, so a manager gains nothing by
    /// removing the others for a while.
    pub fn needs_vouch(
        &self,
        audience: Audience,
        publisher: UserId,
        pin: Position,
        until: Position,
    ) -> bool {
        let overlaps = |span: Period| overlaps(span, pin, until);
        let Some(circle) = audience.circle() else {
            let was_keeper = |user: &&User| {
                user.keeper_spans()
                    .any(|kept| user.spans().any(|span| overlaps(kept.within(span))))
            };
            let keepers = self
                .store
                .keepers
                .iter()
                .filter_map(|user| self.store.user(*user));
            let has_kept_right = self.store.user(publisher).is_some_and(|user| {
                let lasts = |span: Period| span.holds(pin) && span.holds(until);
                let mut rights = user.periods_of(Right::Admin).chain(user.keeper_spans());
                user.spans().any(lasts) && rights.any(lasts)
            });
            return keepers.filter(was_keeper).count() > 1 || !has_kept_right;
        };
        let is_another_member = |(user, period): (UserId, Period)| {
            // The first test of the membership period spares most lookups, in a circle that has had
            // many members.
            user != publisher
                && overlaps(period)
                && self.period_as_witness(user, period).is_some_and(overlaps)
        };
        // Nobody can tell who else was in it before its horizon.
        pin < self.horizon(audience)
            || (self.circle(circle))
                .is_none_or(|circle| circle.all_periods().any(is_another_member))
    }

    /// Whether the store has more than one named keeper.
    pub fn has_two_keepers(&self) -> bool {
        let keepers = (self.store.keepers.iter()).filter_map(|user| self.store.user(*user));
        let keeps = |user: &&User| user.is_keeper(Self::NOW) && user.span.until.is_none();
        keepers.filter(keeps).count() > 1
    }

    /// Whether a reader who could replay may load a checkpoint that has no vouch.
    ///
    /// No checkpoint waits for the custodian's vouch, since her key is offline. She still takes no
    /// member's word where she can replay. Nor does anyone who may vouch for the store take its only
    /// keeper's, since her own vouch would then only repeat it.
    pub fn may_load_unvouched(
        &self,
        reader: UserId,
        audience: Audience,
        publisher: UserId,
        pin: Position,
    ) -> bool {
        let must_replay = match audience {
            Audience::Store => self.could_vouch_for_store(reader, publisher, pin, Self::NOW),
            Audience::Circle(_) => self.store.custodian == Some(reader),
        };
        !must_replay && !self.needs_vouch(audience, publisher, pin, Self::NOW)
    }

    /// Whether `publisher` was a circle's only member at some time from `trimmed` to `pin`.
    ///
    /// Everyone else in it has then joined since, and has had to load it. If the checkpoints that
    /// the log was trimmed for are false, none of them could, and so none can vouch for hers.
    pub fn was_only_member(
        &self,
        audience: Audience,
        publisher: UserId,
        trimmed: Position,
        pin: Position,
    ) -> bool {
        let Some(circle) = audience.circle().and_then(|circle| self.circle(circle)) else {
            return false;
        };
        let mut periods: Vec<_> = circle
            .all_periods()
            .filter_map(|(user, period)| Some((user, self.period_as_witness(user, period)?)))
            .collect();
        periods.sort_by_key(|(_, period)| period.from);
        let is_member_at = |at| {
            let mut own = periods.iter().filter(|(user, _)| *user == publisher);
            own.any(|(_, period)| period.holds(at))
        };
        // The first position from `trimmed` on that no other user's period so far covers.
        let mut alone_at = trimmed.max(self.horizon(audience));
        for (_, period) in periods.iter().filter(|(user, _)| *user != publisher) {
            if alone_at < period.from && is_member_at(alone_at) {
                break;
            }
            alone_at = alone_at.max(period.until.unwrap_or(Self::NOW));
        }
        alone_at <= pin && is_member_at(alone_at)
    }

    /// The part of a period in a circle in which a user could be asked to vouch. The custodian never
    /// can, since her key is kept offline.
    fn period_as_witness(&self, user: UserId, period: Period) -> Option<Period> {
        let user = self
            .store
            .user(user)
            .filter(|_| self.store.custodian != Some(user))?;
        user.cut_to_span(period)
    }

    /// Checks that the entry at `position` vouches for this very manifest, and is by another user
    /// who had the right.
    pub fn check_vouch(
        &self,
        audience: Audience,
        (manifest_at, manifest): (Position, &VerifiedEntry),
        (position, entry): (Position, &VerifiedEntry),
    ) -> Result<(), Denial> {
        let found = entry
            .write()
            .and_then(|write| Some((write.vouch()?, write.part(audience)?)));
        let (vouch, part) = found.ok_or(Denial::Invalid)?;
        let expected = Vouch {
            manifest: manifest_at,
            entry: manifest.digest(),
        };
        require(
            *vouch == expected && manifest_at < position,
            Denial::Invalid,
        )?;
        self.check_part(entry, part, position)?;
        let publisher = self.store.acting_user(manifest.author, manifest_at)?;
        require(
            self.store.acting_user(entry.author, position)? != publisher,
            Denial::Invalid,
        )
    }
}

/// Whether a period holds any position from `first` to `last`.
fn overlaps(period: Period, first: Position, last: Position) -> bool {
    period.from <= last && period.until.is_none_or(|end| end > first.max(period.from))
}
