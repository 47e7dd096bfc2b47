//! Rosters' snapshots: what they forget is out of use, and each goes only to those who may see it.

use circlestore_protocol::{Audience, Change, DeviceId, Snapshot, SnapshotCopy};

use super::{Checker, goals::Goal};
use crate::violation::{Checked, ensure};

impl Checker {
    pub(super) fn follow_snapshot(
        &mut self,
        position: u64,
        audience: Audience,
        snapshot: &Snapshot,
    ) -> Checked {
        let horizon = snapshot.terms.horizon.0;
        self.diary.count(match (audience, horizon) {
            (_, 0) => "snapshot that forgets nothing",
            (Audience::Store, _) => "snapshot that forgets the store's history",
            (Audience::Circle(_), _) => "snapshot that forgets a circle's history",
        });
        ensure!(
            horizon == 0 || self.is_old(horizon),
            Saved,
            "the snapshot at {position} forgets what is within the retention"
        );
        let is_live = |id: &&DeviceId| {
            self.members.devices.contains_key(id) || self.members.is_live_code(**id)
        };
        let live = snapshot.terms.forgets.iter().find(is_live);
        ensure!(
            live.is_none(),
            Outcome,
            "the snapshot at {position} forgets {live:?}, which is in use"
        );
        if !snapshot.terms.forgets.is_empty() {
            self.diary.count("snapshot that forgets devices or codes");
        }
        if !snapshot.key_links.is_empty() {
            self.diary.count("snapshot that mends the back chain");
        }
        // A write that nobody can check is as good as gone, so checkpoints must cover it.
        let writes = self.entries().take_while(|(at, _)| *at <= horizon);
        let writes =
            writes.filter(|(_, it)| it.write().is_some_and(|it| it.part(audience).is_some()));
        if let Some((last, _)) = writes.last() {
            self.trimmed.note_gone(audience, last);
        }
        Ok(())
    }

    /// The position and the horizon of a roster's latest snapshot.
    pub fn latest_snapshot(&self, audience: Audience) -> (u64, u64) {
        let snapshots = self.entries().filter_map(|(at, entry)| {
            match &entry.roster().filter(|it| it.audience == audience)?.change {
                Change::Snapshot(snapshot) => Some((at, snapshot.terms.horizon.0)),
                Change::Store(_) | Change::Circle(_) | Change::Key(_) | Change::Recovery(_) => None,
            }
        });
        snapshots.last().unwrap_or_default()
    }

    /// Whether it is to revoke a device or a code that a snapshot has forgotten. No roster can tell
    /// that from an id that never was.
    pub(super) fn revokes_the_forgotten(&self, goal: &Goal) -> bool {
        let Goal::Revoked { devices, .. } = goal else {
            return false;
        };
        devices.iter().any(|id| self.has_forgotten(*id))
    }

    /// Whether some snapshot has had the store's roster forget a device.
    pub fn has_forgotten(&self, device: circlestore::DeviceId) -> bool {
        let mut changes = self.entries().filter_map(|(_, entry)| entry.roster());
        changes.any(
            |it| matches!(&it.change, Change::Snapshot(it) if it.terms.forgets.contains(&device)),
        )
    }

    /// Whether a snapshot may have kept a change from its author. Either she was sent a later snapshot
    /// to start from, or she has lost the circle, and that has forgotten the change.
    pub(super) fn may_be_behind_a_snapshot(&self, phone: usize, position: u64) -> bool {
        let (watched, entry) = (
            &self.watched[phone],
            &self.log[position as usize - 1].record.entry,
        );
        entry.roster().is_some_and(|roster| {
            let audience = roster.audience;
            let was_sent = watched.snapshots_sent.get(&audience) > Some(&position);
            let has_lost = !self.members.reads(watched.id, audience)
                || self.members.lost_since(watched.id, audience, position);
            was_sent || has_lost && self.latest_snapshot(audience).1 >= position
        })
    }

    /// A circle's roster is for admins and those whom it has let in. Someone who has been either may
    /// be shown that a later snapshot lacks her, and nobody else learns even that there is one.
    pub(super) fn check_copies(&mut self, phone: usize, copies: &[SnapshotCopy]) -> Checked {
        for copy in copies {
            let (audience, position) = copy
                .place()
                .unwrap_or((Audience::Store, Default::default()));
            let latest = self.watched[phone]
                .snapshots_sent
                .entry(audience)
                .or_default();
            *latest = position.0.max(*latest);
            let user = self.watched[phone].user;
            let is_returning = user.is_some() && self.watched[phone].sight.position > 0;
            self.diary.count(match (audience, &copy.roster) {
                (Audience::Store, _) if is_returning => {
                    "sent a snapshot: of the store, on returning"
                }
                (Audience::Store, _) => "sent a snapshot: of the store, on joining",
                (Audience::Circle(_), Some(_)) => "sent a snapshot: of a circle",
                (Audience::Circle(_), None) => "sent a snapshot: as the proof of a removal",
            });
            if copy.line.len() > 2 && audience != Audience::Store {
                self.diary
                    .count("sent a snapshot: whose signer did not create the circle");
            }
            let (Some(circle), Some(user)) = (audience.circle(), user) else {
                continue;
            };
            let may_see = self.members.ever_listed.contains(&(circle, user))
                || self
                    .members
                    .was_admin_since(user, if copy.roster.is_some() { position.0 } else { 0 });
            ensure!(
                may_see,
                Secrecy,
                "d{phone} is sent a snapshot of {circle}, and was never in it"
            );
        }
        Ok(())
    }
}
