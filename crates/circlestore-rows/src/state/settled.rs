//! Which [hand-overs](crate::Settlement) have been settled in an audience.
//!
//! Each has a mark among the [restore marks](super::restore_marks), so it is in the digest and in checkpoints. Marks stay
//! for good, since a rejected write can be retried at any time.

use circlestore_protocol::{Audience, Position, codec::digest};

use super::{
    restore_marks,
    tables::Tables,
    versions::{Revision, Version, Versioned, Versions},
};
use crate::{HandoverId, Result, Settlement, Settling, order::SortKey};

/// What has become of a hand-over.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Settled {
    /// A manager has turned it down.
    Dismissed,
    /// Its changes are in the rows, or in the conflicts.
    Made,
}

impl HandoverId {
    /// The key of its mark among its audience's versions.
    pub fn mark(self) -> Vec<u8> {
        [&[2][..], &digest("settled hand-over", &self).0[..16]].concat()
    }

    fn record(self, audience: Audience) -> Versioned {
        Versioned {
            audience,
            table: restore_marks::TABLE,
            key: SortKey::from_bytes(self.mark()),
        }
    }
}

impl Tables<'_> {
    pub(crate) fn settled(&self, audience: Audience, id: HandoverId) -> Result<Option<Settled>> {
        let mark = Versions(self.connection()).get(&id.record(audience))?;
        Ok(mark.map(|it| match it.as_numbers() {
            [_, 0] => Settled::Dismissed,
            [_, _] => Settled::Made,
        }))
    }

    /// Whether an earlier write has left nothing for this settlement to do.
    pub(crate) fn has_forestalled(&self, audience: Audience, it: &Settlement) -> Result<bool> {
        Ok(match self.settled(audience, it.id)? {
            None => false,
            Some(Settled::Dismissed) => it.is_a_decision(),
            Some(Settled::Made) => true,
        })
    }

    pub(crate) fn mark_settled(
        &self,
        (audience, position): (Audience, Position),
        settlement: &Settlement,
    ) -> Result<Revision> {
        let (versions, row) = (Versions(self.connection()), settlement.id.record(audience));
        let is_made = settlement.way != Settling::Dismissal;
        let new = Some(Version::of_numbers([
            position.0.cast_signed(),
            is_made.into(),
        ]));
        let old = versions.get(&row)?;
        versions.set(&row, new.as_ref())?;
        Ok(Revision { row, old, new })
    }
}
