//! Taking a snapshot in place of the changes before it.
//!
//! Only a device does this. It never takes a snapshot that would move a roster backwards.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;

use super::{hash_of, line::Signers};
use crate::{
    Audience, Change, CircleId, CircleRoster, Denial, DeviceId, Position, Rosters, RowKey,
    Snapshot, SnapshotCopy, StoreRoster, VerifiedEntry, codec::decode, denial::require,
};

/// What taking a snapshot has changed.
#[derive(Debug)]
pub struct Adopted {
    /// Whose roster.
    pub audience: Audience,
    /// The snapshot's position.
    pub position: Position,
    /// The keys of the [rows](Rosters::row) that must be stored again.
    pub rows: Vec<RowKey>,
}

impl Rosters {
    /// Takes a snapshot, unless the roster is already past it.
    ///
    /// `reader` is the device or code that holds these rosters. It is sure to have had all of this
    /// roster's changes up to `followed`.
    pub fn adopt(
        &mut self,
        copy: &SnapshotCopy,
        reader: DeviceId,
        followed: Position,
    ) -> Result<Option<Adopted>, Denial> {
        let (audience, position) = copy.place().ok_or(Denial::Invalid)?;
        let is_past = (self.chain(audience)).is_some_and(|chain| position <= chain.last());
        let circle = audience.circle().and_then(|circle| self.circle(circle));
        let brings_history = copy.roster.is_some()
            && circle.is_some_and(CircleRoster::lacks_history)
            && self.latest_snapshot(audience) == Some(position);
        if is_past && !brings_history || copy.roster.is_none() && circle.is_none() {
            return Ok(None);
        }
        if let Some(circle) = audience.circle() {
            self.check_expected_signer(circle, &copy.line)?;
        }
        let people = |rosters: &Self| {
            audience
                .circle()
                .map_or_else(|| rosters.keys_of_people(), |_| Vec::new())
        };
        let (before, mut rows) = (self.rows_of(audience), people(self));
        match (audience.circle(), &copy.roster) {
            (None, Some(bytes)) => self.adopt_store(copy, bytes, reader, followed)?,
            (Some(circle), Some(bytes)) => self.adopt_circle(circle, copy, bytes, followed)?,
            (Some(circle), None) => self.adopt_removal(circle, copy, reader, followed)?,
            (None, None) => return Err(Denial::Invalid),
        }
        rows.extend(people(self));
        rows.extend(self.rows_changed(audience, before));
        Ok(Some(Adopted {
            audience,
            position,
            rows,
        }))
    }

    /// Puts back a device that the store's snapshot has forgotten, as a revoked one. It is for a device that
    /// knows from its earlier rosters that it had been enrolled in this history.
    pub fn remember_revoked(&mut self, device: crate::Principal) {
        let horizon = self.horizon(Audience::Store);
        self.store.remember_revoked(device, horizon);
    }

    fn adopt_store(
        &mut self,
        copy: &SnapshotCopy,
        bytes: &Bytes,
        reader: DeviceId,
        followed: Position,
    ) -> Result<(), Denial> {
        let (audience, position) = copy.place().ok_or(Denial::Invalid)?;
        let mut store: StoreRoster = decode(bytes).or(Err(Denial::Invalid))?;
        store.check_devices(self.id, position)?;
        // Each circle's changes were decided by the store's roster as it was known then.
        let circles = self.circles.values().map(|it| it.record.chain.last());
        let known = circles.fold(self.store.record.chain.last().max(followed), Position::max);
        if !self.store.principals.is_empty() {
            store.check_continues(&self.store, known)?;
        }
        let entry = Signers::follow(self, &store, audience, known, &copy.line)?;
        let snapshot = check_stated(&entry, bytes, &store.record, position)?;
        self.check_expected_admin(&store, &copy.line)?;
        // A new device takes the first schema from there, and the founder can sign a second one at any time.
        let founding = (copy.line.first()).and_then(|it| self.verify(it.entry.clone()).ok());
        require(
            !self.store.principals.is_empty()
                || founding.is_some_and(|it| it.digest() == store.record.first_entry.1),
            Denial::Forked,
        )?;
        let length = store.record.chain.head().length;
        require(
            length >= self.store.record.chain.head().length,
            Denial::OutOfOrder,
        )?;

        // A device that has been forgotten was revoked, and must be able to tell.
        if let Some(own) = self.store.principal(reader)
            && store.principal(reader).is_none()
        {
            store.remember_revoked(own.clone(), snapshot.terms.horizon);
        }
        // Checking has decoded every user and device.
        store.users.release_decoded();
        store.principals.release_decoded();
        self.store = store;
        // How an entry is counted depends on the store's format, which only the new roster may know.
        let number = self.numbered_as(&entry, position);
        self.store.record.note(&entry, number, position);
        Ok(())
    }

    fn adopt_circle(
        &mut self,
        id: CircleId,
        copy: &SnapshotCopy,
        bytes: &Bytes,
        followed: Position,
    ) -> Result<(), Denial> {
        let (audience, position) = copy.place().ok_or(Denial::Invalid)?;
        let entry = self.signed_snapshot(copy, followed)?;
        let mut circle: CircleRoster = decode(bytes).or(Err(Denial::Invalid))?;
        let snapshot = check_stated(&entry, bytes, &circle.record, position)?;
        require(
            circle.tags(&self.store, audience, position) == snapshot.members,
            Denial::Invalid,
        )?;
        // Its signer had read the store's roster as far as the circle's. A revocation that she had not seen is
        // therefore later than every epoch here, and must close it, whatever position a relay has given it.
        let store_seen = entry.roster().ok_or(Denial::Invalid)?.store_seen;
        require(
            !circle.lost_a_device(&self.store, store_seen, circle.record.chain.last()),
            Denial::OutOfOrder,
        )?;
        circle.begin_change(&self.store, entry.author, position);
        circle.touched.clear();
        circle
            .record
            .note(&entry, self.numbered_as(&entry, position), position);

        let had = self.chain(audience).map_or(0, |chain| chain.head().length);
        if had > circle.record.chain.head().length {
            self.owe_changes(id, had);
        }
        self.edit_circle(id, |known, _| *known = circle);
        Ok(())
    }

    /// The roster goes, since this device is not sent what has become of it.
    fn adopt_removal(
        &mut self,
        id: CircleId,
        copy: &SnapshotCopy,
        reader: DeviceId,
        followed: Position,
    ) -> Result<(), Denial> {
        let (audience, position) = copy.place().ok_or(Denial::Invalid)?;
        let entry = self.signed_snapshot(copy, followed)?;
        let (seen, snapshot) = snapshot_in(&entry)?;
        let user = self.store.principal(reader).ok_or(Denial::Invalid)?.user;
        let own = self.circles[&id].tag_of(&self.store, audience, user, position);
        require(
            own.is_none_or(|own| !snapshot.members.contains(&own)),
            Denial::Invalid,
        )?;
        self.drop_circle(id);
        self.owe_changes(id, seen.length.saturating_add(1));
        Ok(())
    }

    /// A circle's snapshot, if this device has decided it itself or can follow the line to it.
    fn signed_snapshot(
        &self,
        copy: &SnapshotCopy,
        followed: Position,
    ) -> Result<VerifiedEntry, Denial> {
        let (audience, position) = copy.place().ok_or(Denial::Invalid)?;
        let mark = self.record(audience).map(|record| record.snapshot);
        if let (Some(mark), Some(last)) = (mark, copy.line.last())
            && mark.position == position
        {
            let entry = self.verify(last.entry.clone())?;
            return require(entry.digest() == mark.entry, Denial::Forked).map(|()| entry);
        }
        let entry = Signers::follow(self, &self.store, audience, followed, &copy.line)?;
        let had = self.chain(audience).map_or(0, |chain| chain.head().length);
        require(snapshot_in(&entry)?.0.length >= had, Denial::OutOfOrder)?;
        Ok(entry)
    }

    /// Changes a circle's roster in any way, and keeps the index of each user's circles true.
    pub(super) fn edit_circle(
        &mut self,
        id: CircleId,
        edit: impl FnOnce(&mut CircleRoster, &StoreRoster),
    ) {
        let users = |circle: &CircleRoster| -> BTreeSet<_> {
            circle.all_periods().map(|(user, _)| user).collect()
        };
        let circle = Arc::make_mut(self.circles.entry(id).or_default());
        let before = users(circle);
        edit(circle, &self.store);
        let after = users(circle);
        for user in after.difference(&before) {
            self.circles_of.entry(*user).or_default().insert(id);
        }
        for user in before.difference(&after) {
            let circles = self.circles_of.entry(*user).or_default();
            circles.remove(&id);
            if circles.is_empty() {
                self.circles_of.remove(user);
            }
        }
    }
}

fn snapshot_in(entry: &VerifiedEntry) -> Result<(crate::Head, &Snapshot), Denial> {
    let roster = entry.roster().filter(|it| it.returned.is_none());
    let roster = roster.ok_or(Denial::Invalid)?;
    match &roster.change {
        Change::Snapshot(snapshot) => Ok((roster.seen, snapshot)),
        Change::Store(_) | Change::Circle(_) | Change::Key(_) | Change::Recovery(_) => {
            Err(Denial::Invalid)
        }
    }
}

/// Checks that a roster, decoded from `bytes`, is the one that a snapshot states.
fn check_stated<'a>(
    entry: &'a VerifiedEntry,
    bytes: &[u8],
    record: &crate::roster::RosterCore,
    position: Position,
) -> Result<&'a Snapshot, Denial> {
    let (seen, snapshot) = snapshot_in(entry)?;
    require(hash_of(bytes) == snapshot.roster, Denial::BadSignature)?;
    let is_sound = record.chain.head() == seen
        && seen.length < u64::from(u32::MAX)
        && record.chain.last() < position
        && position <= Position::HIGHEST
        && record.horizon == snapshot.terms.horizon
        && record.horizon < position
        && record.epochs.is_in_order();
    require(is_sound, Denial::Invalid).map(|()| snapshot)
}
