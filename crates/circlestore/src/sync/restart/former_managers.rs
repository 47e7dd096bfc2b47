//! The managers who had left a circle in the history which a device has left, and the managers' devices that had ended.
//!
//! One of them can have been back on the restored log, and have let others in. The rosters need not show that. He can
//! leave at the position of his lost removal, or copy a later opening, and a snapshot can forget him. So they count
//! here whether or not their removal seems to be lost.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, DeviceId, Position, Rosters, UserId};
use serde::{Deserialize, Serialize};

use super::forgotten_members::ForgottenMembers;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct FormerManagers {
    /// Each with the position at which he had left.
    users: BTreeSet<(CircleId, UserId, Position)>,
    devices: BTreeSet<(CircleId, DeviceId)>,
}

impl FormerManagers {
    /// Adds those of one circle of `former`, whose roster has forgotten the members in `list`.
    pub fn extend(
        &mut self,
        former: &Rosters,
        restored: &Rosters,
        id: CircleId,
        list: &ForgottenMembers,
    ) {
        let Some(circle) = former.circle(id) else {
            return;
        };
        let has_managed = |user| {
            circle.has_managed(user) || restored.circle(id).is_some_and(|it| it.has_managed(user))
        };
        // Neither roster then says whether he had been one.
        let may_be_forgotten_by_both = |user| {
            circle.periods(user).is_empty()
                && restored.circle(id).is_some_and(|it| {
                    it.periods(user).is_empty() && it.forgotten_removal() > Position::START
                })
        };
        let remembered =
            (circle.former_members()).filter_map(|it| Some((it, *circle.periods(it).last()?)));
        for (user, last) in remembered.chain(list.still_out(circle)) {
            if let Some(until) = last
                .until
                .filter(|_| has_managed(user) || may_be_forgotten_by_both(user))
            {
                self.users.insert((id, user, until));
            }
        }
        for (device, it) in former.store().principals() {
            if it.is_device() && it.span.until.is_some() && has_managed(it.user) {
                self.devices.insert((id, device));
            }
        }
    }

    /// Adds an id that both logs have forgotten, since it may have been a manager's device. One stands for all.
    pub fn add_forgotten(
        &mut self,
        former: &Rosters,
        restored: &Rosters,
        ids: &BTreeSet<DeviceId>,
    ) {
        if let Some(device) = ids
            .iter()
            .find(|it| restored.store().principal(**it).is_none())
        {
            self.devices
                .extend(former.circles().map(|(id, _)| (id, *device)));
        }
    }

    /// The last position at which one of them can have managed a circle without having been added again. If he has
    /// truly been gone since the backup, that lies before all that is new to this device, unless he is forgotten.
    pub fn gone_at(&self, rosters: &Rosters, id: CircleId) -> Position {
        let mut latest = Position::START;
        let Some(circle) = rosters.circle(id) else {
            return latest;
        };
        for &(_, user, left) in self.users.iter().filter(|it| it.0 == id) {
            let ends = (circle.periods(user).iter())
                .filter_map(|it| it.until.or((it.from <= left).then_some(Rosters::NOW)));
            latest = ends.fold(latest.max(circle.forgotten_removal()), Position::max);
        }
        let mut devices = self.devices.iter().filter(|it| it.0 == id);
        if devices.any(|it| rosters.store().principal(it.1).is_none()) {
            latest = latest.max(rosters.horizon(Audience::Store));
        }
        latest
    }
}
