//! What a device keeps of the circles that its user is not in.
//!
//! An admin is sent every circle's roster, but checks no write of theirs. She keeps only their
//! present state. Anyone else drops the roster of a circle that she left long ago.
//!
//! If the user is then added, a relay sends the roster again, from its snapshot or its start. It
//! could stop short, and so undo a removal. The device therefore remembers how many changes it has
//! seen, and uses no roster that has fewer.

use crate::{
    Audience, CircleClaim, CircleId, CircleRoster, Rosters, RowKey, UserId, codec::prefix,
};

impl Rosters {
    /// Drops what a user has no use for in a circle's roster, and returns the keys of the
    /// [rows](Self::row) that must be stored again. The rosters must be complete.
    pub fn keep_only_what_concerns(&mut self, user: UserId, id: CircleId) -> Vec<RowKey> {
        let Some(circle) = self.circle(id) else {
            return Vec::new();
        };
        let is_admin = self.store.is_admin(user);
        let may_go = if is_admin {
            circle.periods(user).is_empty() && self.latest_snapshot(id.into()).is_some()
        } else {
            circle.period_at(user, Self::NOW).is_none()
                && circle.record.chain.last() <= self.horizon(Audience::Store)
        };
        if !may_go {
            return Vec::new();
        }
        let (before, length) = (self.rows_of(id.into()), circle.record.chain.head().length);
        if is_admin {
            self.edit_circle(id, |circle, _| circle.forget_all_history());
        } else {
            self.drop_circle(id);
            self.owe_changes(id, length);
        }
        self.rows_changed(id.into(), before)
    }

    /// Drops the rosters that are shorter than this device, or its link's maker, has known them to be, once a relay has
    /// said that it has sent everything. Returns each circle, with the rows to store again.
    pub fn drop_those_cut_short(&mut self) -> Vec<(CircleId, Vec<RowKey>)> {
        let is_short = |(id, circle): (CircleId, &CircleRoster)| {
            let owed = self.owed_changes.get(&id).copied();
            (Some(circle.record.chain.head().length) < owed.max(self.expected_length(id)))
                .then_some(id)
        };
        let short: Vec<_> = self.circles().filter_map(is_short).collect();
        let drop = |circle: CircleId| {
            let before = self.rows_of(circle.into());
            self.drop_circle(circle);
            (circle, self.rows_changed(circle.into(), before))
        };
        short.into_iter().map(drop).collect()
    }

    /// Whether this device has had a circle's roster, and has dropped some or all of it.
    pub fn has_let_go_of(&self, circle: CircleId) -> bool {
        self.owed_changes.contains_key(&circle)
    }

    /// The circles that list a user, so that a relay can show which of them no longer do.
    pub fn claims_of(&self, user: UserId) -> Vec<CircleClaim> {
        let claims = self.circles_listing(user).map(|it| self.claim_on(it));
        claims.flatten().collect()
    }

    /// What someone who has had a circle's roster can say to show that.
    pub fn claim_on(&self, circle: CircleId) -> Option<CircleClaim> {
        let proof = prefix(self.circle(circle)?.record.first_entry.1);
        Some(CircleClaim { circle, proof })
    }

    pub(super) fn drop_circle(&mut self, id: CircleId) {
        self.edit_circle(id, |circle, _| *circle = CircleRoster::default());
        self.circles.remove(&id);
    }

    pub(super) fn owe_changes(&mut self, circle: CircleId, length: u64) {
        let owed = self.owed_changes.entry(circle).or_default();
        *owed = length.max(*owed);
    }
}
