//! The rules that a relay applies to a roster change, and that readers do not check again.
//!
//! Each needs rosters that a reader may not have, as they were just before the change. They guard against
//! mistakes, races and a single user, and not against a dishonest relay. Since no reader's verdict depends on
//! them, they can be tightened without a new format.

use super::{PrincipalKind, Rosters};
use crate::{
    Change, Denial, DeviceId, Invitee, Rejection, RosterChange, StoreChange, denial::require,
};

impl Rosters {
    /// Whether a change that [may stand](Self::decide) should be logged now. One that is given back to a
    /// restored log has taken effect before, and passes.
    pub fn check_before_logging(&self, roster: &RosterChange) -> Result<(), Denial> {
        if roster.returned.is_some() {
            return Ok(());
        }
        if let Change::Store(StoreChange::Join { invite, .. }) = roster.change {
            require(!self.would_erase_by_use(invite), Rejection::WouldDestroy)?;
        }
        Ok(())
    }

    /// Whether a code was made not to erase a circle, and using it now would.
    fn would_erase_by_use(&self, code: DeviceId) -> bool {
        let kind = self.store.principal(code).map(|it| &it.kind);
        if let Some(PrincipalKind::Invite { invitee, .. }) = kind
            && let Invitee::SafeReplacement { user } = **invitee
        {
            let mut circles = self.circles_of(user, Self::NOW);
            return circles.any(|it| self.circles[&it].has_keys_only_with(&self.store, &[user]));
        }
        false
    }
}
