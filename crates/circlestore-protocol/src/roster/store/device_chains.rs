//! Checking a store's roster that has come in a snapshot, and so on an admin's word.
//!
//! She may say who the users are, but not which devices they have. Each of a user's devices must
//! lead back, signature by signature, to the first one of its span: see [`Endorsement`]. Circles
//! hold on to that first device's keys, so putting another in its place takes the user out of them.

use super::StoreRoster;
use crate::{
    CodeKind, Denial, DeviceId, Endorsement, Invitee, Period, Position, Principal, PrincipalKind,
    PublicKeys, Rosters, StoreId, User, UserId,
    denial::require,
    map_batches_on_a_few_cores,
    signature::{Claim, each_holds},
};

impl StoreRoster {
    /// Checks that no device or code is there that its user did not add, in a roster as of `position`.
    pub(in crate::roster) fn check_devices(
        &self,
        store: StoreId,
        position: Position,
    ) -> Result<(), Denial> {
        require(
            self.users.is_sound() && self.principals.is_sound(),
            Denial::Invalid,
        )?;
        for (id, user) in self.users() {
            self.check_user(id, user, position)?;
        }
        let mut endorsed = Vec::new();
        for (id, principal) in self.principals() {
            let is_in_time = principal
                .span
                .from
                .max(principal.span.until.unwrap_or_default())
                < position;
            let is_unused = !principal.is_device() && principal.span.until.is_none();
            require(
                principal.keys.id() == id && is_in_time && is_unused == self.unused.contains(&id),
                Denial::Invalid,
            )?;
            let is_sound = match principal.is_for_another() {
                true => self.is_sound_code_for_another(id, principal),
                false => self.is_in_its_users_chain(id, principal, store),
            };
            require(is_sound, Denial::Invalid)?;
            if let Some(sponsor) = principal.sponsor() {
                let sponsor = self.principal(sponsor).ok_or(Denial::Invalid)?;
                endorsed.push((principal, sponsor.keys));
            }
            endorsed.extend(principal.invite_keys().map(|keys| (principal, keys)));
        }
        let has_code = |id: &DeviceId| self.principal(*id).is_some();
        let has_custodian = self.custodian.is_none_or(|user| self.user(user).is_some());
        require(
            self.unused.iter().all(has_code) && has_custodian && self.has_sound_renewals(),
            Denial::Invalid,
        )?;

        let answers = map_batches_on_a_few_cores(endorsed, |batch| {
            let claim = |(it, sponsor): &(&Principal, PublicKeys)| it.claim(store, sponsor);
            match batch.iter().map(claim).collect::<Option<Vec<Claim>>>() {
                Some(claims) => each_holds(&claims),
                None => vec![false; batch.len()],
            }
        });
        require(answers.into_iter().all(|holds| holds), Denial::BadSignature)
    }

    fn check_user(&self, id: UserId, user: &User, position: Position) -> Result<(), Denial> {
        let is_hers = |principal: &DeviceId| {
            self.principal(*principal)
                .is_some_and(|it| it.user == id && !it.is_for_another())
        };
        // Circles are wrapped for the custodian unasked, so she has the keys that the founder named.
        let is_custodian_as_named = || {
            let first = self.principal(DeviceId(id.0));
            user.keys_changed().is_none() && first.is_some_and(is_custodians_key)
        };
        // The keys around an interlude were out for all of it.
        let is_accounted_for = |span: Period| {
            user.interlude_at(span.from).is_none()
                || (self.absences_of(id).iter()).any(|it| span.within(*it) == span)
        };
        require(
            user.has_spans_in_order(position)
                && user.spans().all(is_accounted_for)
                && user.principals.iter().all(is_hers)
                && (self.custodian != Some(id) || is_custodian_as_named()),
            Denial::Invalid,
        )
    }

    /// An admin knows such a code's secret, so it must share no circle with a user who has joined.
    fn is_sound_code_for_another(&self, id: DeviceId, code: &Principal) -> bool {
        let is_signed = matches!(code.endorsement, Some(Endorsement::Made(_)));
        let is_replacement = code.code_kind() == Some(CodeKind::Replacement);
        let ends_at_joining = || {
            let joined = self.user(code.user).map(User::first_joined);
            let is_her_latest = self.invite_id_at(code.user, Rosters::NOW) == id;
            (code.user == UserId::enrolled_by(id) && !is_renewal(code)
                || self.is_listed_renewal(code.user, id))
                && (!is_her_latest || joined.is_none_or(|at| code.span.until == Some(at)))
        };
        is_signed
            && if is_replacement {
                code.keys_since == Rosters::NOW
            } else {
                ends_at_joining()
            }
    }

    fn is_in_its_users_chain(&self, id: DeviceId, principal: &Principal, store: StoreId) -> bool {
        let from = principal.span.from;
        let Some((user, span)) =
            (self.user(principal.user)).and_then(|it| Some((it, it.span_at(from)?)))
        else {
            return false;
        };
        let is_within_span = principal.span.within(span) == principal.span
            && principal.keys_since == user.keys_since(span)
            && user.principals.contains(&id);
        // A circle's id is bound to the first id of its creator.
        let is_copy = matches!(principal.endorsement, Some(Endorsement::Copied(_)));
        let has_true_origin = (principal.origin.as_ref())
            .is_none_or(|origin| is_copy && origin.first_id == self.first_id(origin.original));
        let sponsor = principal.sponsor().and_then(|it| self.principal(it));
        let leads_back = if from == span.from {
            let is_by_the_founder = |maker: &Principal| {
                let founder = self.principal(DeviceId(maker.user.0));
                founder.is_some_and(|it| it.keys.store() == store && it.is_device())
                    && maker.is_device()
                    && maker.keys_since == Position::START
            };
            // A user's id is that of the keys which enrolled her, and her first device has to show them.
            let is_enrolled_by =
                |keys: PublicKeys| UserId::enrolled_by(keys.id()) == principal.user;
            let may_be_first = if is_custodians_key(principal) {
                is_enrolled_by(principal.keys) && sponsor.is_some_and(is_by_the_founder)
            } else {
                let is_founders = principal.keys.store() == store && is_enrolled_by(principal.keys);
                let is_invited = (principal.invite_keys())
                    .is_some_and(|it| it.id() == self.invite_id_at(principal.user, Rosters::NOW));
                principal.is_device() && (from > user.first_joined() || is_invited || is_founders)
            };
            may_be_first && user.first_keys_at(from) == Some(principal.keys.fingerprint())
        } else {
            // A sponsor is older and of the same span, so every chain ends at that span's first device.
            sponsor.is_some_and(|it| {
                it.user == principal.user
                    && !it.is_for_another()
                    && it.span.from < from
                    && user.span_at(it.span.from) == Some(span)
            })
        };
        is_within_span && has_true_origin && leads_back
    }

    /// Checks that it is what `earlier` can have become, by changes after the position `known`.
    pub(in crate::roster) fn check_continues(
        &self,
        earlier: &Self,
        known: Position,
    ) -> Result<(), Denial> {
        let reopened = earlier.with_reinstatements_of(self, known);
        let earlier = reopened.as_ref().unwrap_or(earlier);
        let keeps_user =
            |(id, user): (UserId, &User)| self.user(id).is_some_and(|it| it.continues(user, known));
        let is_new_user =
            |(id, user): (UserId, &User)| earlier.user(id).is_some() || user.first_joined() > known;
        let keeps_principal = |(id, now): (DeviceId, &Principal)| match earlier.principal(id) {
            None => now.span.from > known,
            Some(was) => {
                (was.keys, was.user, was.span.from) == (now.keys, now.user, now.span.from)
                    && now.span.continues(was.span, known)
                    && (self.consent.suspensions).continue_from(
                        &earlier.consent.suspensions,
                        id,
                        known,
                    )
            }
        };
        // Circles find that their epochs have closed only by a loss, so none may be left out.
        let has_lost = |(id, was): (DeviceId, &Principal)| {
            let until = self
                .principal(id)
                .map_or(Some(known.next()), |it| it.span.until);
            let has_ended = was.span.until.is_none() && until.is_some() && was.is_device();
            let last_loss = self.user(was.user).and_then(|it| it.losses.last());
            !has_ended || last_loss.copied() >= until && Some(self.last_loss) >= until
        };
        let may_name_a_custodian = earlier.custodian.is_none() && earlier.users().nth(1).is_none();
        require(
            // The first entry has the first schema, and the founder can sign a second one at any time.
            self.record.first_entry == earlier.record.first_entry
                && earlier.users().all(keeps_user)
                && self.users().all(is_new_user)
                && self.principals().all(keeps_principal)
                && earlier.principals().all(has_lost)
                && self.keeps_renewals_of(earlier)
                && self.keeps_migrations_of(earlier)
                && self.keeps_ranks_of(earlier, known)
                && self
                    .provisionals
                    .continue_from(&earlier.provisionals, known)
                && self
                    .record
                    .holds
                    .continue_from(&earlier.record.holds, known)
                && (self.custodian == earlier.custodian || may_name_a_custodian),
            Denial::Forked,
        )
    }
}

fn is_custodians_key(code: &Principal) -> bool {
    matches!(&code.kind, PrincipalKind::Invite { invitee, .. } if matches!(**invitee, Invitee::Custodian { .. }))
}

fn is_renewal(code: &Principal) -> bool {
    matches!(&code.kind, PrincipalKind::Invite { invitee, .. } if matches!(**invitee, Invitee::Renewal { .. }))
}
