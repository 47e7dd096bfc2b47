//! What the roster records of an invite for staff directories, so that every admin's device makes the same plan.

use serde::{Deserialize, Serialize};

use super::StoreRoster;
use crate::{Right, Rosters, UserId};

/// They stay for as long as the store, since a directory may list the person again at any time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteMarks {
    /// A directory has listed its holder by her user id before she joined.
    pub is_listed: bool,
    /// A revocation has named its holder. The end of an invite that has expired names only its code.
    pub is_revoked: bool,
}

impl StoreRoster {
    /// Those of the invite that gives this user her id.
    pub fn invite_marks(&self, user: UserId) -> InviteMarks {
        self.invite_marks.get(&user).copied().unwrap_or_default()
    }

    /// The users, joined or invited, whom a directory has listed by their user ids.
    pub fn listed_users(&self) -> impl Iterator<Item = UserId> {
        let joined = self
            .users()
            .filter(|(_, it)| it.has(Right::Listed, Rosters::NOW));
        let invited = self.invite_marks.iter().filter(|(_, it)| it.is_listed);
        joined.map(|(id, _)| id).chain(invited.map(|(id, _)| *id))
    }

    /// Whether a change that names this user marks her invite.
    pub(super) fn marks_invite_of(&self, user: UserId) -> bool {
        self.rules().invites_are_marked && self.is_invited(user, Rosters::NOW)
    }

    pub(super) fn mark_invite(&mut self, user: UserId) -> &mut InviteMarks {
        self.invite_marks.entry(user).or_default()
    }
}
