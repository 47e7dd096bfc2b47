//! What the store's roster forgets at a snapshot: old epochs, revoked devices and used codes.
//!
//! It forgets no user, since rows may name her for ever.

use std::collections::BTreeSet;

use super::StoreRoster;
use crate::{
    CodeKind, Denial, DeviceId, Epoch, Invitee, Position, Principal, PrincipalKind, SnapshotTerms,
    UserId, denial::require,
};

impl StoreRoster {
    /// Whether the devices and codes that these terms name may go.
    pub(in crate::roster) fn check_forgets(&self, terms: &SnapshotTerms) -> Result<(), Denial> {
        require(terms.forgets.is_sorted_by(|a, b| a < b), Denial::Invalid)?;
        let mut users = BTreeSet::new();
        for id in &terms.forgets {
            let principal = self.principal(*id).ok_or(Denial::Stale)?;
            require(self.is_spent(principal, terms.horizon), Denial::Stale)?;
            users.insert(principal.user);
        }
        let goes = |id: &DeviceId| terms.forgets.binary_search(id).is_ok();
        let users = users.into_iter().filter_map(|user| self.user(user));
        let mut remaining = users
            .flat_map(|user| &user.principals)
            .filter(|id| !goes(id));
        let breaks_a_chain = remaining.any(|id| {
            let sponsor = self.principal(*id).and_then(Principal::sponsor);
            sponsor.is_some_and(|sponsor| goes(&sponsor))
        });
        require(!breaks_a_chain, Denial::Stale)
    }

    /// At most `most` that [`Self::check_forgets`] lets go together, and that are not `is_needed`.
    pub(in crate::roster) fn forgettable(
        &self,
        horizon: Position,
        most: usize,
        is_needed: impl Fn(DeviceId, &Principal) -> bool,
    ) -> Vec<DeviceId> {
        let spent = (self.principals())
            .filter(|(id, it)| self.is_spent(it, horizon) && !is_needed(*id, it));
        let mut going: BTreeSet<_> = spent.map(|(id, _)| id).take(most).collect();
        // Using a replacement code ends its user's others. One of those would pass for it if it alone were forgotten.
        let ending = |it: &Principal| {
            (it.code_kind() == Some(CodeKind::Replacement)).then_some((it.user, it.span.until))
        };
        let staying = self.principals().filter(|(id, _)| !going.contains(id));
        let endings: BTreeSet<_> = staying.filter_map(|(_, it)| ending(it)).collect();
        going.retain(|id| {
            (self.principal(*id).and_then(ending)).is_none_or(|it| !endings.contains(&it))
        });
        let staying = self.principals().filter(|(id, _)| !going.contains(id));
        let mut sponsors: Vec<_> = staying.filter_map(|(_, it)| it.sponsor()).collect();
        while let Some(id) = sponsors.pop() {
            if going.remove(&id) {
                sponsors.extend(self.principal(id).and_then(Principal::sponsor));
            }
        }
        going.into_iter().collect()
    }

    /// Whether a device or a code ended before the horizon, and nothing in the store refers to it.
    fn is_spent(&self, principal: &Principal, horizon: Position) -> bool {
        let has_ended = |it: &Principal| it.span.until.is_some_and(|until| until <= horizon);
        // Admins' devices have signed codes, snapshots and the migrations in checkpoints.
        let is_for_ever =
            self.was_ever_admin(principal.user) || self.custodian == Some(principal.user);
        // A circle may still list, or remove, someone who never used her invite.
        let is_cancelled_invite = principal.code_kind() == Some(CodeKind::Invite)
            && (self.user(principal.user).is_none() || self.is_renewed(principal.user));
        // Further copies of the same original must learn which writes this one took along.
        let original = principal.origin.as_ref().map(|origin| origin.original);
        let may_have_siblings =
            (original.and_then(|id| self.principal(id))).is_some_and(|it| !has_ended(it));
        let may_be_reinstated =
            (principal.span.until).is_some_and(|it| self.provisional_at(it).is_some());
        has_ended(principal)
            && !may_be_reinstated
            && !is_for_ever
            && !is_cancelled_invite
            && !may_have_siblings
    }

    pub(in crate::roster) fn forget(&mut self, terms: &SnapshotTerms) {
        for id in &terms.forgets {
            let user = self.principal(*id).map(|principal| principal.user);
            let holder = UserId::enrolled_by(*id);
            if self.rules().ids_begin_with_the_invite
                && let Some(invited_at) = self.first_invite(holder).map(|it| it.span.from)
            {
                self.mark_invite(holder).invited_at = Some(invited_at);
            }
            self.principals.remove(*id);
            self.consent.forget(*id);
            if let Some(user) = user.and_then(|user| self.users.get_mut(user)) {
                user.principals.retain(|kept| kept != id);
            }
        }
        let names = self.users().map(|(_, user)| user.name.0);
        // A directory knows whose an invite was by its name, also once it has expired or been revoked.
        let keeps_ended = self.rules().invites_are_marked;
        let is_named = |(_, it): &(DeviceId, &Principal)| {
            it.span.until.is_none() || keeps_ended && self.user(it.user).is_none()
        };
        let invited = self.principals().filter(is_named).filter_map(|(_, code)| {
            if let PrincipalKind::Invite { invitee, .. } = &code.kind
                && let Invitee::NewUser { epoch, .. } = **invitee
            {
                return Some(epoch);
            }
            None
        });
        // The first key seals the schema.
        let still_needed = names.chain(invited).chain([Epoch(0)]).collect();
        self.record.forget(terms.horizon, &still_needed);
    }

    /// Puts back a device that a snapshot has forgotten, as one that was revoked by `horizon`.
    pub(in crate::roster) fn remember_revoked(&mut self, mut device: Principal, horizon: Position) {
        device.span.until.get_or_insert(horizon);
        self.principals.insert(device.keys.id(), device);
    }
}
