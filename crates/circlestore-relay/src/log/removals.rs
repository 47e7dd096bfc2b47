//! Wakes the connections of resting devices whose users are named in a removal or a revocation.
//!
//! The cost of a roster change is then in proportion to the users that it names, however many
//! devices rest.

use std::collections::BTreeMap;

use circlestore_protocol::{Change, CircleChange, Entry, Motion, Rosters, StoreChange, UserId};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Removals(Mutex<BTreeMap<UserId, watch::Sender<()>>>);

impl Removals {
    /// Changes whenever the user may have lost access to something, or the store stops serving.
    pub fn watch(&self, user: UserId) -> watch::Receiver<()> {
        self.0.lock().entry(user).or_default().subscribe()
    }

    /// Takes the next entry, which the rosters include already.
    pub(super) fn note(&self, entry: &Entry, rosters: &Rosters) {
        let Some(roster) = entry.roster() else { return };
        let own = [entry.actor()];
        let is_replacement = || {
            let user = rosters
                .user_behind(entry)
                .and_then(|user| rosters.store().user(user));
            user.is_some_and(|user| user.keys_changed().is_some())
        };
        let (users, devices) = match &roster.change {
            // A join with a replacement code revokes the user's other devices.
            Change::Store(StoreChange::Join { .. }) if is_replacement() => (&[][..], &own[..]),
            // So does a confirmation.
            Change::Store(StoreChange::Confirm(device)) => (&[][..], std::slice::from_ref(device)),
            Change::Circle(CircleChange::Remove { users, .. }) => (&users[..], &[][..]),
            Change::Store(
                StoreChange::Revoke { users, devices }
                | StoreChange::Propose(Motion::Revoke { users, devices }),
            ) => (&users[..], &devices[..]),
            Change::Store(
                StoreChange::Found { .. }
                | StoreChange::Invite { .. }
                | StoreChange::Join { .. }
                | StoreChange::Keeper { .. }
                | StoreChange::Copy { .. }
                | StoreChange::Grant { .. }
                | StoreChange::Set(_)
                | StoreChange::Propose(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Anchor(_)
                | StoreChange::Restart(_),
            )
            | Change::Circle(
                CircleChange::Create { .. }
                | CircleChange::Add { .. }
                | CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Close { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Enter { .. },
            )
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => return,
        };
        let owners = devices
            .iter()
            .filter_map(|device| Some(rosters.store().principal(*device)?.user));
        let watched = self.0.lock();
        for user in users.iter().copied().chain(owners) {
            if let Some(watchers) = watched.get(&user) {
                watchers.send_replace(());
            }
        }
    }

    pub(super) fn wake_all(&self) {
        self.0
            .lock()
            .retain(|_, watchers| watchers.send(()).is_ok());
    }
}
