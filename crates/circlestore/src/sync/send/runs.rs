//! Roster changes that go out together.
//!
//! A change is built on its roster as the device has read it, so the next one usually waits for a round trip. A **run** is
//! several that need not wait for each other: invites of new users, or changes to different circles. Whatever follows
//! a run waits until all of it has been read.

use std::collections::BTreeSet;

use circlestore_protocol::{CircleId, DeviceId, Intent};

use crate::storage::{Item, Task};

/// The most changes in a run. A revocation can wait for one run, so it must be quick to build and to send.
pub(super) const RUN_ENTRIES: usize = 128;
/// A run ends once so many bytes are in flight.
pub(super) const RUN_BYTES: usize = 128 << 10;

/// What a run has so far.
#[derive(Default)]
pub(super) struct Run {
    invites: usize,
    circles: BTreeSet<CircleId>,
}

impl Run {
    /// Adds an item, if it depends on none of the others. Its device makes circles' ids from `creator`.
    pub fn takes(&mut self, item: &Item, creator: DeviceId) -> bool {
        match &item.task {
            Task::Code(code) if code.invites_a_member() => {
                self.invites += 1;
                self.circles.is_empty() && self.invites <= RUN_ENTRIES
            }
            Task::Change(Intent::Create { .. }) => {
                self.takes_change_to(CircleId::created_by(creator, item.id))
            }
            Task::Change(Intent::Add { circle, .. } | Intent::Remove { circle, .. }) => {
                self.takes_change_to(*circle)
            }
            _ => false,
        }
    }

    pub fn takes_change_to(&mut self, circle: CircleId) -> bool {
        self.invites == 0 && self.circles.len() < RUN_ENTRIES && self.circles.insert(circle)
    }
}
