//! One device at a time opens a large circle's closed epoch, as [for the store](super::opening_reservation).

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{Change, CircleChange, CircleId, DeviceId, Entry, Rosters};

use super::opening_reservation::OpeningReservation;

/// The wait for a device that has no epoch to open, since the opening or its own removal is on its way to it.
const NOTHING_TO_OPEN: Duration = Duration::from_millis(500);

/// A reservation for each closed circle that has had one.
#[derive(Default)]
pub(super) struct CircleOpenings(BTreeMap<CircleId, OpeningReservation>);

impl CircleOpenings {
    /// How long the device must wait. If not at all, the others now wait for it.
    pub fn ask(
        &mut self,
        rosters: &Rosters,
        device: DeviceId,
        circle: CircleId,
        now: Duration,
    ) -> Duration {
        let audience = circle.into();
        let may_open = rosters.access(device, audience, Rosters::NOW).is_some()
            && rosters.open_epoch(audience, Rosters::NOW).is_none();
        let user = rosters.store().acting_user(device, Rosters::NOW);
        let Some(user) = user.ok().filter(|_| may_open) else {
            return NOTHING_TO_OPEN;
        };
        let reservation = self.0.entry(circle).or_default();
        let wait = reservation.wait(device, true, now);
        if wait.is_zero() {
            let devices = rosters.recipients(audience, Rosters::NOW).len();
            reservation.grant(device, user, devices, now);
        }
        wait
    }

    /// Follows an entry that the rosters have taken in. A remover's opening is usually just behind her removal.
    pub fn follow(&mut self, rosters: &Rosters, entry: &Entry, now: Duration) {
        let roster = entry.roster();
        let Some((roster, circle)) = roster.and_then(|it| Some((it, it.audience.circle()?))) else {
            return;
        };
        if let Change::Circle(CircleChange::Remove { .. }) = roster.change {
            self.0.remove(&circle);
            self.ask(rosters, entry.author, circle, now);
        } else if self.0.contains_key(&circle)
            && rosters.open_epoch(roster.audience, Rosters::NOW).is_some()
        {
            self.0.remove(&circle);
        }
    }
}
