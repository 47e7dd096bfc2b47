//! Whether a device may still have the keys of an audience that it has lost, worked out from the log.
//!
//! It may if the change's author did not stay with the keys, and only until it has greeted a relay after a remaining
//! member's opening.

use std::collections::BTreeSet;

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Epoch, Fingerprint, KeyChange, RosterChange,
    StoreChange,
};

use super::{Checker, members::STILL};

impl Checker {
    /// `greeted_at` is where the log ended when the device last began a greeting that it has finished.
    pub fn may_keep_keys(&self, device: DeviceId, audience: Audience, greeted_at: u64) -> bool {
        let lost_at = |audience| {
            let last = self.members.periods_of(device, audience).last();
            last.map(|it| it.end).filter(|it| *it != STILL)
        };
        let awaits = |circle, since| !self.are_shown(circle, since, greeted_at);
        if let Some(revoked_at) = lost_at(Audience::Store) {
            let Some((_, revocation)) = self.change_at(revoked_at) else {
                return false;
            };
            // One revocation is taken back as a whole, so it waits for the circles of all its devices.
            let mut circles = (self.members.periods.iter()).filter(|((_, of), periods)| {
                *of != Audience::Store && periods.iter().any(|it| it.end == revoked_at)
            });
            let is_replacement =
                matches!(revocation.change, Change::Store(StoreChange::Join { .. }));
            return (is_replacement
                || revocation.first_keys.last() == Some(&Some(Fingerprint([0xfe; 16]))))
                && (greeted_at < revoked_at
                    || circles.any(|((_, circle), _)| awaits(*circle, revoked_at))
                    // No device shows which circles a paper key had, and ending one's own waits for a retention.
                    || self.members.paper_keys_ended_at.contains(&revoked_at));
        }
        self.may_keep_keys_unrevoked(device, audience, greeted_at)
    }

    /// The same for a device that knows of no revocation of its own.
    pub fn may_keep_keys_unrevoked(
        &self,
        device: DeviceId,
        circle: Audience,
        greeted_at: u64,
    ) -> bool {
        let last = self.members.periods_of(device, circle).last();
        last.map(|it| it.end)
            .filter(|it| *it != STILL)
            .is_some_and(|at| {
                !self.stayed_with_the_keys(circle, at) && !self.are_shown(circle, at, greeted_at)
            })
    }

    fn changes(&self) -> impl Iterator<Item = (u64, DeviceId, &RosterChange)> {
        (self.entries()).filter_map(|(at, entry)| Some((at, entry.author, entry.roster()?)))
    }

    fn change_at(&self, position: u64) -> Option<(DeviceId, &RosterChange)> {
        let found = self.changes().find(|it| it.0 == position);
        found.map(|(_, author, change)| (author, change))
    }

    /// Whether the openings in `(since, through]` lead back to every earlier epoch of a circle that is not void.
    fn are_shown(&self, circle: Audience, since: u64, through: u64) -> bool {
        let openings = self
            .changes()
            .filter(|it| it.2.audience == circle && it.0 <= through);
        let openings =
            Vec::from_iter(openings.filter_map(|(at, _, it)| Some((at, it.change.opening()?))));
        let mut shown = BTreeSet::new();
        for (at, opening) in openings.iter().rev() {
            if *at > since || shown.contains(&opening.epoch) {
                shown.insert(opening.epoch);
                shown.extend(opening.back.iter().map(|it| it.0));
            }
        }
        // Nobody waits for a voided key. But nobody has shown it either, so its links lead nowhere.
        shown.extend(openings.iter().flat_map(|it| &it.1.void));
        let newest = openings.last().filter(|it| it.0 > since);
        newest.is_some_and(|it| (0..it.1.epoch.0).all(|epoch| shown.contains(&Epoch(epoch))))
    }

    /// Whether a removal's author stayed in the circle, and nothing before can have kept a key from her.
    fn stayed_with_the_keys(&self, circle: Audience, removal: u64) -> bool {
        let may_withhold = |(at, _, it): (u64, DeviceId, &RosterChange)| {
            let in_circle = match &it.change {
                Change::Key(KeyChange::Open(opening)) => {
                    opening.back.iter().all(|it| it.0.0 + 1 != opening.epoch.0)
                }
                other => matches!(
                    other,
                    Change::Key(_) | Change::Circle(CircleChange::Enter { .. })
                ),
            };
            at < removal
                && (it.audience == circle && in_circle
                    || matches!(
                        it.change,
                        Change::Store(StoreChange::Propose(_) | StoreChange::Confirm(_))
                    ))
        };
        let stays = |author| {
            (self.members.periods_of(author, circle).iter()).any(|it| it.contains(&removal))
        };
        self.change_at(removal)
            .is_some_and(|(author, _)| stays(author))
            && !self.changes().any(may_withhold)
    }
}
