//! The devices and paper keys that descend from a device or a code.
//!
//! Whoever holds a device can link more, print paper keys and copy it, and whoever holds a code can
//! use it. A revocation that left those out would shut nobody out.

use std::collections::BTreeSet;

use super::StoreRoster;
use crate::{CodeKind, DeviceId, Position, Principal};

impl StoreRoster {
    /// What a revocation by `author` must name beside `named`, in order to end all that descends from them.
    ///
    /// It spares those in `keep`, the author, and the devices through which the author came in, each with
    /// its own descendants. It also spares the paper keys that a named device made, if their user would
    /// have nothing else left: that is what she printed them for.
    pub fn lineage(
        &self,
        author: DeviceId,
        named: &[DeviceId],
        keep: &[DeviceId],
    ) -> Vec<DeviceId> {
        let mut spared = BTreeSet::from_iter(keep.iter().copied());
        let line = std::iter::successors(Some(author), |device| self.linked_by(*device));
        // Each came in after the one before it, unless a snapshot is false.
        spared.extend(line.take(self.siblings(author).len()));
        let roots = Vec::from_iter(named.iter().copied().filter(|it| *it != author));
        let found = self.descendants(&roots, &spared);
        let named = BTreeSet::from_iter(named);
        let remains = |id: &DeviceId| {
            self.is_live_and_lasting(*id) && !named.contains(id) && !found.contains(id)
        };
        let is_last_way_in = |it: &Principal| {
            let mut others = self.user(it.user).into_iter().flat_map(|it| &it.principals);
            it.maker().is_some_and(|maker| named.contains(&maker)) && !others.any(remains)
        };
        let ends =
            |id: &DeviceId| !named.contains(id) && !self.principal(*id).is_some_and(is_last_way_in);
        found.iter().copied().filter(ends).collect()
    }

    /// Whether one of these has gained a descendant after `seen`. The author of a revocation that was
    /// built there cannot have decided about it.
    pub(super) fn has_new_descendant(&self, named: &[DeviceId], seen: Position) -> bool {
        let is_new = |id: &DeviceId| self.principal(*id).is_some_and(|it| it.span.from > seen);
        self.descendants(named, &BTreeSet::new()).iter().any(is_new)
    }

    /// The live devices and paper keys that descend from `roots`, other than through one that is spared.
    fn descendants(&self, roots: &[DeviceId], spared: &BTreeSet<DeviceId>) -> BTreeSet<DeviceId> {
        // A device begins where its code ends. A replacement also ends all its user's other codes there.
        let end_of = |it: &Principal| {
            let kind = it.code_kind()?;
            Some((it.span.until?, kind == CodeKind::Replacement))
        };
        let known = || roots.iter().filter_map(|id| self.principal(*id));
        let mut code_ends = BTreeSet::from_iter(known().filter_map(end_of));
        let (mut reached, mut found) = (BTreeSet::from_iter(roots), BTreeSet::new());
        let users = BTreeSet::from_iter(known().map(|it| it.user));
        let users = users.into_iter().filter_map(|user| self.user(user));
        // They are listed in the order in which they came in, so each follows its parent.
        for id in users.flat_map(|user| &user.principals) {
            let Some(it) = self.principal(*id).filter(|_| !spared.contains(id)) else {
                continue;
            };
            let descends = match it.maker().or(it.origin.as_ref().map(|it| it.original)) {
                Some(parent) => reached.contains(&parent),
                None => code_ends.contains(&(it.span.from, it.keys_since == it.span.from)),
            };
            if descends {
                reached.insert(id);
                code_ends.extend(end_of(it));
                found.extend(self.is_live_and_lasting(*id).then_some(*id));
            }
        }
        found
    }
}
