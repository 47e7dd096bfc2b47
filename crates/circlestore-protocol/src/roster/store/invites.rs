//! A person's invites. Her user id is that of the first, and a *renewal* follows one that has ended unused.
//!
//! Any admin can renew an invite, and knows the new code. So a circle's place counts only for the invite that its
//! holder had when it was given, and a manager must add her again.

use super::StoreRoster;
use crate::{
    CodeKind, Denial, DeviceId, Epoch, Fingerprint, Invitee, Period, Position, Principal,
    PrincipalKind, Rejection, Rosters, Sealed, User, UserId, denial::require,
};

impl StoreRoster {
    /// The invite that has given someone her id, unless it has been used and forgotten.
    pub fn first_invite(&self, user: UserId) -> Option<&Principal> {
        self.principal(DeviceId(user.0))
            .filter(|code| code.code_kind() == Some(CodeKind::Invite))
    }

    /// Her renewals in order. The roster forgets none.
    fn renewals(&self, user: UserId) -> impl DoubleEndedIterator<Item = (DeviceId, &Principal)> {
        let ids = self
            .invite_marks
            .get(&user)
            .into_iter()
            .flat_map(|it| &it.renewals);
        ids.filter_map(|id| Some((*id, self.principal(*id)?)))
    }

    fn renewal_at(&self, user: UserId, position: Position) -> Option<(DeviceId, &Principal)> {
        self.renewals(user)
            .rfind(|(_, it)| it.span.from <= position)
    }

    pub(super) fn is_renewed(&self, user: UserId) -> bool {
        self.renewals(user).next().is_some()
    }

    /// The id of her latest invite at a position, or else of her first.
    pub(in crate::roster) fn invite_id_at(&self, user: UserId, position: Position) -> DeviceId {
        self.renewal_at(user, position)
            .map_or(DeviceId(user.0), |(id, _)| id)
    }

    /// Her latest invite at a position, or else her first.
    pub fn invite_at(&self, user: UserId, position: Position) -> Option<&Principal> {
        (self.renewal_at(user, position).map(|(_, it)| it)).or_else(|| self.first_invite(user))
    }

    /// What names her invite in a circle, if her user id does not.
    pub(in crate::roster) fn renewal_keys(
        &self,
        user: UserId,
        position: Position,
    ) -> Option<Fingerprint> {
        Some(self.renewal_at(user, position)?.1.keys.fingerprint())
    }

    /// Where her invite was first renewed after a position.
    pub(in crate::roster) fn renewal_after(
        &self,
        user: UserId,
        position: Position,
    ) -> Option<Position> {
        (self.renewals(user).map(|(_, it)| it.span.from)).find(|at| *at > position)
    }

    /// Whether a place in a circle was kept for an invite that had been renewed by a position.
    pub(in crate::roster) fn is_from_an_ended_invite(
        &self,
        user: UserId,
        place: Period,
        position: Position,
    ) -> bool {
        self.renewal_after(user, place.from)
            .is_some_and(|at| at <= position)
    }

    /// Where each of her invites but the latest has ended.
    pub(in crate::roster) fn renewed_invites_ended(
        &self,
        user: UserId,
    ) -> impl Iterator<Item = Position> {
        self.renewals(user).filter_map(move |(_, next)| {
            self.invite_at(user, Position(next.span.from.0.saturating_sub(1)))?
                .span
                .until
        })
    }

    /// Whether someone held an unused invite at a position, and so was no user yet.
    pub(in crate::roster) fn is_invited(&self, user: UserId, position: Position) -> bool {
        (self.invite_at(user, position)).is_some_and(|code| code.span.holds(position))
    }

    /// Whether someone had joined, or been invited, before a position.
    pub fn knew_of(&self, user: UserId, position: Position) -> bool {
        let joined = self.user(user).map(User::first_joined);
        let invited = self.first_invite(user).map(|code| code.span.from);
        let forgotten = self.invite_marks.get(&user).and_then(|it| it.invited_at);
        [joined, invited, forgotten]
            .into_iter()
            .flatten()
            .any(|at| at < position)
    }

    /// Every user, and everyone who has been invited and has not joined.
    pub fn people(&self) -> impl Iterator<Item = UserId> {
        let is_waiting = |(id, it): &(DeviceId, &Principal)| {
            it.user == UserId::enrolled_by(*id) && self.user(it.user).is_none()
        };
        let invited = self.principals().filter(is_waiting).map(|(_, it)| it.user);
        self.users().map(|(id, _)| id).chain(invited)
    }

    /// Her name with the epoch that sealed it, whether or not she has joined.
    pub fn name_of(&self, user: UserId) -> Option<(Epoch, &Sealed)> {
        match (
            self.user(user),
            self.first_invite(user).and_then(invitee_of),
        ) {
            (Some(User { name, .. }), _) => Some((name.0, &name.1)),
            (None, Some(Invitee::NewUser { epoch, name, .. })) => Some((*epoch, name)),
            (None, _) => None,
        }
    }

    /// An invite for an admin has a place in snapshots' lines of signers, by its id. So it is never renewed.
    fn has_a_members_invite(&self, user: UserId) -> bool {
        let invitee = self.first_invite(user).and_then(invitee_of);
        matches!(invitee, Some(Invitee::NewUser { admin: false, .. }))
    }

    pub(super) fn decide_renewal(&self, user: UserId) -> Result<(), Denial> {
        require(self.rules().ids_begin_with_the_invite, Denial::Invalid)?;
        require(
            self.user(user).is_none() && !self.is_invited(user, Rosters::NOW),
            Rejection::Superseded,
        )?;
        require(self.has_a_members_invite(user), Rejection::UnknownUser)
    }

    /// Whether a snapshot lists this code among its user's renewals.
    pub(super) fn is_listed_renewal(&self, user: UserId, id: DeviceId) -> bool {
        self.renewals(user).any(|(it, _)| it == id)
    }

    /// Whether each list of renewals in a snapshot is one that changes can have made.
    pub(super) fn has_sound_renewals(&self) -> bool {
        let mut renewed = self
            .invite_marks
            .iter()
            .filter(|(_, it)| !it.renewals.is_empty());
        renewed.all(|(&user, marks)| {
            let mut earlier = self.first_invite(user);
            let mut follows = |code| {
                let ended = std::mem::replace(&mut earlier, code).and_then(|it| it.span.until);
                code.is_some_and(|code| {
                    invitee_of(code) == Some(&Invitee::Renewal { user })
                        && ended.is_some_and(|at| at < code.span.from)
                })
            };
            self.has_a_members_invite(user)
                && marks.renewals.iter().all(|id| follows(self.principal(*id)))
        })
    }

    /// Whether it has every renewal that an earlier roster had. Without one, a place would count for another invite.
    pub(super) fn keeps_renewals_of(&self, earlier: &Self) -> bool {
        earlier.invite_marks.iter().all(|(user, was)| {
            let now = self.invite_marks.get(user);
            now.map_or(&[][..], |it| &it.renewals)
                .starts_with(&was.renewals)
        })
    }
}

fn invitee_of(code: &Principal) -> Option<&Invitee> {
    match &code.kind {
        PrincipalKind::Invite { invitee, .. } => Some(invitee),
        PrincipalKind::Device => None,
    }
}
