//! Conflicts are there until a write resolves them, and from then on are gone on every device.

use std::collections::BTreeSet;

use circlestore::{Audience, Device};
use circlestore_rows::{Part, Purpose};

use super::{
    Checker,
    expected::{Expected, Opened, Verdicts},
};
use crate::{
    catalog::select,
    violation::{Checked, ensure},
};

impl Expected {
    /// Whether it restores conflicts that are not there.
    pub(super) fn comes_too_late(&self, audience: Audience, part: &Part) -> bool {
        let Purpose::Restore(positions) = &part.terms.purpose else { return false };
        !positions.iter().all(|position| self.has_conflicts((position.0, audience)))
    }

    pub(super) fn follow_resolutions(&mut self, position: u64, write: &Opened, verdicts: &Verdicts) {
        for (&audience, part) in write.parts.iter().filter(|(audience, _)| verdicts[audience]) {
            for resolved in part.iter().flat_map(|part| part.terms.purpose.resolved()) {
                if self.has_conflicts((resolved.0, audience)) {
                    self.resolved.insert((resolved.0, audience), position);
                }
            }
        }
    }

    pub(super) fn is_resolved(&self, place: (u64, Audience), by: u64) -> bool {
        self.resolved.get(&place).is_some_and(|&position| position <= by)
    }

    fn has_conflicts(&self, place: (u64, Audience)) -> bool {
        (self.owed.contains_key(&place) || self.may_keep.contains(&place))
            && !self.resolved.contains_key(&place)
    }
}

impl Checker {
    /// Returns the places that the device need not show: those resolved, and those that an undecided write may hide.
    pub(super) fn check_resolutions(
        &self,
        (phone, device): (usize, &Device),
        (position, ready): (u64, &BTreeSet<Audience>),
        shows_own_writes: bool,
    ) -> Checked<BTreeSet<(u64, Audience)>> {
        let shown = select(device, "SELECT DISTINCT position, audience FROM circlestore_conflicts", &[])?;
        let shown: BTreeSet<(u64, Audience)> =
            shown.iter().filter_map(|[at, audience]| at.parse().ok().zip(audience.parse().ok())).collect();
        let expected = self.expecting()?;
        let lingering = shown.iter().find(|place| expected.is_resolved(**place, position));
        ensure!(
            lingering.is_none(),
            Agreement,
            "d{phone} at {position} keeps the resolved conflicts of {lingering:?}"
        );

        let due = expected.owed.keys().filter(|(at, audience)| *at <= position && ready.contains(audience));
        let absent: BTreeSet<_> = due.filter(|place| !shown.contains(place)).copied().collect();
        let is_excused = |place: &&(u64, Audience)| {
            expected.is_resolved(**place, position)
                || (shows_own_writes && self.resolving.contains(&(phone, place.0)))
        };
        let missing = absent.iter().find(|place| !is_excused(place));
        ensure!(missing.is_none(), Agreement, "d{phone} at {position} lacks the conflicts of {missing:?}");
        Ok(absent)
    }
}
