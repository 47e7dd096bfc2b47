//! What the roster records of an invite beside its code. With that, every admin's device makes the same plan for a staff directory.

use serde::{Deserialize, Serialize};
use thin_vec::ThinVec;

use super::StoreRoster;
use crate::{DeviceId, Position, Right, Rosters, UserId};

/// They stay for as long as the store, since a directory may list the person again at any time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteMarks {
    /// A directory has listed its holder by her user id before she joined.
    pub is_listed: bool,
    /// A revocation has named its holder. The end of an invite that has expired names only its code.
    pub is_revoked: bool,
    /// Where it was made, once it has been used and forgotten. Rows could reference its holder from there on.
    pub(super) invited_at: Option<Position>,
    /// The codes that have [renewed](super::invites) it, in order.
    pub(super) renewals: ThinVec<DeviceId>,
}

impl StoreRoster {
    /// Those of the invite that gives this user her id.
    pub fn invite_marks(&self, user: UserId) -> InviteMarks {
        self.invite_marks.get(&user).cloned().unwrap_or_default()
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
