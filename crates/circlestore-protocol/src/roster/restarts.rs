//! A store's restarts, and who may give back what while one is open.

use serde::{Deserialize, Serialize};

use super::Rosters;
use crate::{
    Audience, Change, CircleChange, Denial, DeviceId, FirstSigned, KeyChange, Position, Rejection,
    RestartStep, Role, RosterChange, StoreChange, StoreFormat, VerifiedEntry, WriteId, WriteKind,
    denial::require, replay,
};

/// One time that an admin told devices to follow a restored log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// The id of its entry. A device leaves its history only for a restart that is new to it.
    pub id: WriteId,
    /// The admin's device.
    pub author: DeviceId,
    /// Where it began.
    pub position: Position,
    stage: RestartStage,
    /// Where it ended.
    pub until: Option<Position>,
}

/// Which step began a restart, and whether it has resumed. The first two have the bytes of format 5's `bool`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum RestartStage {
    Begun,
    Resumed,
    BegunWithMarks,
    ResumedWithMarks,
}

impl Restart {
    /// Whether its author's device has given back what it had.
    pub fn has_resumed(&self) -> bool {
        matches!(
            self.stage,
            RestartStage::Resumed | RestartStage::ResumedWithMarks
        )
    }

    fn has_marks(&self) -> bool {
        matches!(
            self.stage,
            RestartStage::BegunWithMarks | RestartStage::ResumedWithMarks
        )
    }

    fn resume(&mut self) {
        self.stage = match self.has_marks() {
            true => RestartStage::ResumedWithMarks,
            false => RestartStage::Resumed,
        };
    }
}

/// All the restarts of a store, oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restarts(Vec<Restart>);

impl Restarts {
    /// Each of them.
    pub fn all(&self) -> &[Restart] {
        &self.0
    }

    /// The latest.
    pub fn latest(&self) -> Option<&Restart> {
        self.0.last()
    }

    /// The one that had begun and not ended at a position.
    pub fn open_at(&self, position: Position) -> Option<&Restart> {
        let latest = self.0.iter().rfind(|it| it.position < position);
        latest.filter(|it| it.until.is_none_or(|until| position < until))
    }

    /// Whether a write that is given back at `position` may name this one as a restating. After a plain `Begin`,
    /// restatings need not have the mark, and the giver's word stands.
    pub fn may_be_a_restating(&self, write: WriteId, position: Position) -> bool {
        let latest = self.0.iter().rfind(|it| it.position < position);
        write.has_restating_mark() || latest.is_none_or(|it| !it.has_marks())
    }

    pub(super) fn decide(&self, step: RestartStep, format: StoreFormat) -> Result<(), Denial> {
        let open = self.open_at(Rosters::NOW);
        let changes_something = match step {
            RestartStep::Begin => true,
            RestartStep::BeginWithMarks => {
                return require(format >= StoreFormat::SIX, Denial::Invalid);
            }
            RestartStep::Resume => open.is_some_and(|it| !it.has_resumed()),
            RestartStep::End => open.is_some(),
        };
        require(changes_something, Denial::Unchanged)
    }

    /// Ends the one that is open, if any is.
    pub(super) fn end(&mut self, position: Position) {
        if let Some(latest) = self.0.last_mut() {
            latest.until.get_or_insert(position);
        }
    }

    pub(super) fn enact(&mut self, entry: &VerifiedEntry, step: RestartStep, position: Position) {
        let begun = |stage| Restart {
            id: entry.stamp.id,
            author: entry.author,
            position,
            stage,
            until: None,
        };
        match (step, self.0.last_mut()) {
            (RestartStep::Begin, _) => self.0.push(begun(RestartStage::Begun)),
            (RestartStep::BeginWithMarks, _) => self.0.push(begun(RestartStage::BegunWithMarks)),
            (RestartStep::Resume, Some(latest)) => latest.resume(),
            (RestartStep::End, Some(latest)) => {
                latest.resume();
                latest.until = Some(position);
            }
            (RestartStep::Resume | RestartStep::End, None) => {}
        }
    }
}

impl Rosters {
    /// The store's restarts.
    pub fn restarts(&self) -> &Restarts {
        &self.store.restarts
    }

    /// The sequence number of a device's latest change to a roster. After a restart it can be higher
    /// than that of the device's latest entry, and the device's next change then skips past it.
    pub fn last_number(&self, audience: Audience, device: DeviceId) -> u64 {
        let number = self.record(audience).and_then(|it| it.numbers.get(&device));
        number.map_or(0, |it| it.number)
    }

    /// Whether [`Self::last_number`] still tells if the log has a change. A snapshot forgets the numbers, and
    /// no change from before it can be given back.
    pub fn can_tell_if_logged(&self, audience: Audience, first: &FirstSigned) -> bool {
        first.seen.length >= self.record(audience).map_or(0, |it| it.numbered_since)
    }

    /// The device and the sequence number by which a change is kept from being played twice, and whether
    /// that device's next change must have seen it.
    ///
    /// A restart and the openings and anchors that follow it have none. They come before their author's lost
    /// changes, and would otherwise take those changes' numbers. A restart has a unique id, an opening
    /// a unique epoch, and an anchor changes nothing the second time. Nor has a resume, which fits only one place
    /// in its roster. Its author may have signed one with the same number that was logged, lost and returned.
    pub(super) fn numbered_as(
        &self,
        entry: &VerifiedEntry,
        position: Position,
    ) -> Option<(DeviceId, u64, bool)> {
        let roster = entry.roster()?;
        let is_upkeep = matches!(
            roster.change,
            Change::Key(KeyChange::Open(_)) | Change::Store(StoreChange::Anchor(_))
        );
        let is_spared = roster.change.begins_a_restart()
            || roster.change.resume().is_some()
            || (is_upkeep && self.restarts().open_at(Self::NOW).is_some());
        let must_be_seen = self.store.format_at(position) >= crate::StoreFormat::SIX;
        (!is_spared).then(|| (entry.actor(), entry.first_stamp().number, must_be_seen))
    }

    /// What [`Self::check_change`] checks of a restart, or of a change that is given back, beyond the
    /// rules for any change.
    pub(super) fn check_restart(
        &self,
        entry: &VerifiedEntry,
        roster: &RosterChange,
        position: Position,
    ) -> Result<(), Denial> {
        if let Change::Store(StoreChange::Restart(_)) = roster.change {
            let mut restarts = self.restarts().all().iter();
            require(
                restarts.all(|it| it.id != entry.stamp.id),
                Denial::OutOfOrder,
            )?;
        }
        let Some(first) = &roster.returned else {
            return Ok(());
        };
        let signer = (first.change.enrolling_keys())
            .or_else(|| Some(self.store.principal(first.author)?.keys))
            .ok_or(Denial::BadSignature)?;
        first.entry(roster.audience).verify(self.id, signer)?;
        self.check_carrier(entry.author, roster, first, position)
    }

    /// Whether `carrier` may give a change back in this form.
    pub(crate) fn check_carrier(
        &self,
        carrier: DeviceId,
        roster: &RosterChange,
        first: &FirstSigned,
        position: Position,
    ) -> Result<(), Denial> {
        let restart = self.restarts().open_at(position);
        let restart = restart.ok_or(Rejection::NotPermitted)?;
        require(
            first.means(&roster.change)
                || (self.may_name_other_devices(carrier, roster.audience, position)
                    && first.adds_the_same_users(&roster.change)),
            Denial::Invalid,
        )?;
        require(
            self.can_tell_if_logged(roster.audience, first),
            Denial::OutOfOrder,
        )?;
        if roster
            .change
            .enrolling_keys()
            .is_some_and(|it| it.id() == carrier)
        {
            return Ok(());
        }
        let user = self.store.acting_user(carrier, position)?;
        if self.role(user, roster.audience, position).is_some() {
            return Ok(());
        }
        // A member could hand over the key anyway. An outsider must not revive an add that a removal
        // has superseded, so for her every removal since the restart counts, and she names no circle.
        let may = match &roster.change {
            Change::Circle(
                CircleChange::Add { decided_at, .. } | CircleChange::Confirm { decided_at, .. },
            ) => matches!(
                &first.change,
                Change::Circle(
                    CircleChange::Add { decided_at: was, .. } | CircleChange::Confirm { decided_at: was, .. }
                ) if *decided_at <= restart.position.min(*was)
            ),
            Change::Circle(CircleChange::Rename { .. } | CircleChange::Reinstate(_)) => false,
            Change::Circle(
                CircleChange::Create { .. }
                | CircleChange::Remove { .. }
                | CircleChange::Demote { .. }
                | CircleChange::Close { .. }
                | CircleChange::Enter { .. },
            )
            | Change::Store(_)
            | Change::Key(_)
            | Change::Snapshot(_)
            | Change::Recovery(_) => true,
        };
        require(may, Rejection::NotPermitted)
    }

    /// Whether `carrier` may give an add back for the devices that its users have now. A manager could add them anyway.
    pub(crate) fn may_name_other_devices(
        &self,
        carrier: DeviceId,
        circle: Audience,
        position: Position,
    ) -> bool {
        self.store.format_at(position) >= StoreFormat::SIX && self.runs(carrier, circle, position)
    }

    /// Whether `giver` is trusted with the writes of `author`. A device that was revoked before the latest
    /// restart can sign anything at any time, so its writes need the word of someone who could restate them.
    pub fn may_give_back(
        &self,
        giver: DeviceId,
        author: DeviceId,
        audience: Audience,
        position: Position,
    ) -> bool {
        let began = self.restarts().open_at(position).map(|it| it.position);
        let revoked = self.store.principal(author).and_then(|it| it.span.until);
        let was_revoked = revoked.zip(began).is_some_and(|(at, began)| at < began);
        !was_revoked || self.runs(giver, audience, position)
    }

    /// Whether `giver` may give back a write of `author` to a circle although she may only read it.
    ///
    /// Whoever gives a write back can shut it out, or pass a new one off as lost. So only a custodian who is left
    /// alone may, who could add its author as a manager anyway. Her own user's writes never count.
    pub fn gives_back_as_custodian(
        &self,
        giver: DeviceId,
        author: DeviceId,
        audience: Audience,
        position: Position,
    ) -> bool {
        self.store.format_at(position) >= StoreFormat::SIX
            && self.store.acting_user(giver, position).is_ok_and(|user| {
                self.is_lone_custodian(user, audience, position)
                    && (self.store.principal(author)).is_some_and(|it| it.user != user)
            })
    }

    /// Whether a circle takes nothing that `giver` gives back, because it is closed.
    ///
    /// A lost write may have been made before the closing, so anyone can give it back while a restart is open.
    /// Nothing tells it from a new one, so afterwards only a manager can, who could reopen the circle anyway.
    /// This goes by the store's format, since a dishonest member chooses her write's.
    pub fn is_closed_to_giver(
        &self,
        giver: DeviceId,
        audience: Audience,
        position: Position,
    ) -> bool {
        self.is_closed(audience, position)
            && self.store.format_at(position) >= StoreFormat::SIX
            && self.restarts().open_at(position).is_none()
            && !self.runs(giver, audience, position)
    }

    /// Whether a device is an admin's in the store, or a manager's in a circle.
    pub fn runs(&self, device: DeviceId, audience: Audience, position: Position) -> bool {
        let user = self.store.acting_user(device, position).ok();
        let role = user.and_then(|user| self.role(user, audience, position));
        matches!(role, Some(Role::Admin | Role::Manager))
    }

    /// Whether a write of this kind may give writes back to an audience, or restate its rows.
    pub(super) fn check_giver(
        &self,
        giver: DeviceId,
        kind: &WriteKind,
        audience: Audience,
        position: Position,
    ) -> Result<(), Denial> {
        let is_open = self.restarts().open_at(position).is_some();
        let has_restarted = (self.restarts().all().iter()).any(|it| it.position < position);
        let enrolled = |device| {
            let principal = self.store.principal(device);
            let principal = principal.filter(|it| it.is_device() && it.span.from < position);
            principal.ok_or(Denial::BadSignature)
        };
        match kind {
            WriteKind::Returned(write) => {
                // Its author can still finish a write of which only some parts have come back.
                let is_own = write.author == giver && has_restarted;
                let may = is_open && self.may_give_back(giver, write.author, audience, position);
                require(may || is_own, Rejection::NotPermitted)?;
                require(
                    write.proof.write_sequence <= replay::HIGHEST,
                    Denial::Invalid,
                )?;
                let keys = &enrolled(write.author)?.keys;
                require(
                    write.proof.is_signed_by(self.id, keys),
                    Denial::BadSignature,
                )
            }
            WriteKind::Restated(covered) => {
                // Any member may correct a circle. The fold holds her to the write rules.
                let corrects = covered.is_empty()
                    && audience != Audience::Store
                    && self.store.format_at(position) >= StoreFormat::SIX;
                let may = corrects || self.runs(giver, audience, position);
                require(is_open && may, Rejection::NotPermitted)?;
                covered.iter().try_for_each(|it| {
                    enrolled(it.author)?;
                    require(
                        it.write_sequence.max(it.count) <= replay::HIGHEST,
                        Denial::Invalid,
                    )
                })
            }
            WriteKind::Handover => require(has_restarted, Rejection::NotPermitted),
            WriteKind::Changes
            | WriteKind::Withdrawn
            | WriteKind::Pin
            | WriteKind::Manifest(_)
            | WriteKind::Vouch(_)
            | WriteKind::AskFullCheckpoint
            | WriteKind::Forget(_)
            | WriteKind::RejectionNotice => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;

    #[test]
    fn only_a_restart_that_says_so_asks_for_the_mark_in_the_names_of_restatings() {
        let plain = WriteId([1; 8]);
        let marked = plain.with_restating_mark();
        let restart = |id, stage, position| Restart {
            id,
            author: DeviceId([1; 8]),
            position: Position(position),
            stage,
            until: None,
        };
        // The id of an earlier draft's restart can start with anything.
        let restarts = Restarts(vec![
            restart(marked, RestartStage::Resumed, 10),
            restart(plain, RestartStage::ResumedWithMarks, 20),
        ]);
        let takes = |write| [15, 25].map(|at| restarts.may_be_a_restating(write, Position(at)));
        assert_eq!(takes(plain), [true, false]);
        assert_eq!(takes(marked), [true, true]);
    }

    #[test]
    fn a_plain_restart_has_the_bytes_that_it_had_in_format_5() {
        assert_eq!(encode(&RestartStage::Begun), encode(&false));
        assert_eq!(encode(&RestartStage::Resumed), encode(&true));
    }

    #[test]
    fn a_store_of_format_5_has_no_restart_with_marks() {
        let decide = |format| Restarts::default().decide(RestartStep::BeginWithMarks, format);
        assert_eq!(decide(StoreFormat::FIRST), Err(Denial::Invalid));
        assert_eq!(decide(StoreFormat::SIX), Ok(()));
    }
}
