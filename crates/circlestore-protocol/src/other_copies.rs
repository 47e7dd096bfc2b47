//! The rule by which a write applies once, however many copies of its device hold it.
//!
//! Sequence numbers stop a repeat under one id. But a [copy](crate::StoreChange::Copy) of a device
//! takes queued writes along to its new id, and a relay that lies to a third copy can have the same
//! writes signed under the old one. So a write whose sequence number any copy has taken along must
//! name, in each part, a hash of all that its device's other ids have written to that audience. The
//! sequencer and every reader compare it with their own.
//!
//! Of two entries for one write, the second therefore passes only if its author knew of the first.
//! An honest device that knows of it, or cannot rule it out, withdraws the write as in doubt.
//!
//! A write that is withdrawn for any other reason is shown as lost, and can be restored. So it is bound
//! in the same way. It marks that by naming something in every part, if only the hash of no writes.
//! It changes no row, so if it has a part in the store, that part is checked for all: every reader sees it.
//! A copy can therefore withdraw such a write although it cannot read the write's circles.

use crate::{
    Audience, Denial, DeviceId, Entry, MovedWrites, Part, Position, Rosters, Write, WritesHash,
    denial::require,
};

/// The other ids of a write's device, any of which may have logged the same write.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OtherCopies {
    ids: Vec<DeviceId>,
    enrolments: Vec<Position>,
    moved: Vec<MovedWrites>,
}

impl OtherCopies {
    /// `None` unless some copy of `author` took a write with this sequence number along to its new
    /// id before `position`.
    pub fn of(
        rosters: &Rosters,
        author: DeviceId,
        write_sequence: u64,
        position: Position,
    ) -> Option<Self> {
        let store = rosters.store();
        let principals = &store.user(store.principal(author)?.user)?.principals;
        principals
            .iter()
            .find_map(|id| store.principal(*id)?.origin.as_ref()?.moved)?;
        let first_id = store.first_id(author);
        let ids = principals
            .iter()
            .copied()
            .filter(|id| store.first_id(*id) == first_id && rosters.enrolment(*id) < position);
        let moved: Vec<_> = (ids.clone())
            .filter_map(|id| store.principal(id)?.origin.as_ref()?.moved)
            .filter(|moved| (moved.first.0..=moved.last.0).contains(&write_sequence))
            .collect();
        if moved.is_empty() {
            return None;
        }
        let ids: Vec<_> = ids.filter(|id| *id != author).collect();
        let mut enrolments: Vec<_> = ids.iter().map(|id| rosters.enrolment(*id)).collect();
        enrolments.sort_unstable();
        Some(Self {
            ids,
            enrolments,
            moved,
        })
    }

    /// The same for an entry at `position`. `None` too if the rule does not bind it.
    pub fn of_entry(rosters: &Rosters, entry: &Entry, position: Position) -> Option<Self> {
        let write = entry.write().filter(|it| it.excludes_other_copies())?;
        Self::of(rosters, entry.author, write.write_sequence, position)
    }

    /// Whether a part of a write is [checked](Self::check).
    pub fn binds(write: &Write, part: &Part) -> bool {
        let is_left_to_the_store = write.is_withdrawn()
            && write.in_store
            && write.format.rules().the_store_speaks_for_a_withdrawal;
        !is_left_to_the_store || part.audience == Audience::Store
    }

    /// Their ids.
    pub fn ids(&self) -> &[DeviceId] {
        &self.ids
    }

    /// Where each of them enrolled, which is its name among an audience's authors.
    pub fn enrolments(&self) -> &[Position] {
        &self.enrolments
    }

    /// The runs of writes that were taken along, and that have the write's sequence number.
    pub fn moved(&self) -> &[MovedWrites] {
        &self.moved
    }

    /// What a part must name, given the hash of each one's writes in the part's audience, in the
    /// order of [`Self::enrolments`]. It is `None` if they have made none.
    pub fn to_name(hashes: impl IntoIterator<Item = WritesHash>) -> Option<WritesHash> {
        let none = WritesHash::default();
        Some(hashes.into_iter().fold(none, WritesHash::followed_by)).filter(|all| *all != none)
    }

    /// Whether a part names what it must. An honest author can fail this in a race, as it can a
    /// guard.
    pub fn check(part: &Part, hashes: impl IntoIterator<Item = WritesHash>) -> Result<(), Denial> {
        require(
            part.other_copies.unwrap_or_default() == Self::to_name(hashes).unwrap_or_default(),
            Denial::GuardFailed,
        )
    }
}
