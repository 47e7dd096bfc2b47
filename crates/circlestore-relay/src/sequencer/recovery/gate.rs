//! What a store admits while it, or some of its circles, have yet to resume.

use std::time::Duration;

use circlestore_protocol::{
    Audience, Change, CircleChange, Denial, DeviceId, Entry, Invitee, Position, Rejection, Resume,
    RosterChange, Rosters, StoreChange, Unmet, VerifiedEntry, Write, WriteKind, message::Refusal,
};

use super::{Continuation, RecoveryDesk, sources::Candidates, standing::progress};
use crate::state::LogState;

const NOW: Position = Rosters::NOW;

impl RecoveryDesk {
    /// Refuses an entry that must wait, in a store that is not stopped.
    pub fn check_entry(
        &self,
        state: &LogState,
        entry: &Entry,
        now: Duration,
    ) -> Result<(), Refusal> {
        match (entry.write(), entry.roster()) {
            (Some(write), _) => self.check_write(state, entry.author, write),
            (_, Some(roster)) => self.check_change(state, entry.author, roster, now),
            (None, None) => Err(Denial::Invalid.into()),
        }
    }

    /// The log that an entry may follow if it resumes a stopped store, and how far a circle's member
    /// must then have read for her circle not to wait.
    pub fn check_store_resume<'a>(
        &'a self,
        state: &'a LogState,
        entry: &VerifiedEntry,
    ) -> Result<(Continuation<'a>, Position), Refusal> {
        let roster = entry.roster().filter(|it| it.audience == Audience::Store);
        let found = roster.and_then(|it| Some((it, *it.change.resume()?)));
        let (roster, resume) = found.ok_or(Refusal::Restored)?;
        let found = self.continuation(state, resume.source, |it| as_reported(it, resume));
        let (continuation, expected) = found.or(Err(Denial::Stale))?;
        check_is_current(&continuation.rosters, roster, expected)?;
        (continuation.rosters).check_change(entry, continuation.position)?;

        let reach = |device| {
            let mark = self.reports.lost_marks().get(&device);
            mark.map_or(Position::START, |it| it.shared_with(&continuation.terms))
        };
        // If anyone has read beyond the log's end, a member who has not cannot speak for her circle.
        let furthest = self.reports.lost_marks().keys().map(|it| reach(*it)).max();
        let least = furthest
            .unwrap_or_default()
            .min(state.tip().position.next());
        // The store has lost no write up to where these devices are, so a circle's copy can be of use that far.
        let level = (self.reports.about(Audience::Store))
            .filter(|(_, it)| it.copy.as_ref().is_some_and(|copy| copy.last <= resume.cut))
            .filter_map(|(_, it)| it.rows_reach(&continuation.terms));
        let sources = reach(resume.source.unwrap_or(entry.author));
        let far_enough = level.fold(sources.max(least), Position::max);
        Ok((continuation, far_enough))
    }

    /// Lets go of what the entry that has just been admitted makes useless.
    pub fn note_admitted(&mut self, state: &LogState, entry: &Entry) {
        let is_step = (entry.roster()).is_some_and(|it| it.change.resume().is_some())
            || entry.write().is_some_and(|it| !it.has_changes());
        if is_step {
            self.reports.forget_spent(state);
            (self.source_states)
                .retain(|audience, _| state.awaited_checkpoint(*audience).is_some());
        }
    }

    fn check_write(
        &self,
        state: &LogState,
        author: DeviceId,
        write: &Write,
    ) -> Result<(), Refusal> {
        let rosters = state.rosters();
        for audience in write.parts().map(|part| part.audience) {
            if !self.halts.close(audience, state) {
                if rosters.publishes_as_source(author, &write.kind, audience, NOW)
                    && !may_publish(rosters, author, audience)
                {
                    return Err(Denial::from(Rejection::NotPermitted).into());
                }
                continue;
            }
            let awaited = state.awaited_checkpoint(audience);
            let is_source = awaited.is_some_and(|it| it.resume.source == Some(author));
            let has_state = state.has_source_state(audience);
            let is_step = match &write.kind {
                WriteKind::Pin => {
                    is_source && (has_state || self.source_state(state, audience).is_some())
                }
                WriteKind::Manifest(manifest) => is_source && has_state && manifest.from.is_none(),
                WriteKind::Vouch(_) => has_state,
                _ => false,
            };
            // A circle's own hold does not stop its source, since the removal that ends the hold waits for that
            // checkpoint. A source has read no lost removal, and so has no write from after one.
            if !is_step
                || rosters.awaits_resume(audience)
                || self.halts.hold(Audience::Store, rosters)
            {
                return Err(Refusal::Restored);
            }
        }
        Ok(())
    }

    fn check_change(
        &self,
        state: &LogState,
        author: DeviceId,
        roster: &RosterChange,
        now: Duration,
    ) -> Result<(), Refusal> {
        let (rosters, audience) = (state.rosters(), roster.audience);
        if let Some(resume) = roster.change.resume() {
            return self.check_resume(state, author, (roster, resume.as_proposed()), now);
        }
        let reset_since = rosters.resets_since(roster);
        if let Some(since) = reset_since
            && let Some(manifest) = state.source_checkpoint_at_risk(audience)
            && since < manifest
        {
            return Err(Refusal::Trimmed(manifest));
        }
        let seals_a_name = matches!(
            roster.change,
            Change::Circle(CircleChange::Rename { .. })
                | Change::Store(StoreChange::Invite {
                    invitee: Invitee::NewUser { .. },
                    ..
                })
        );
        let forgets = reset_since.is_some() || matches!(roster.change, Change::Snapshot(_));
        // A removal could take away the device that has the only copy.
        let changes_members = matches!(roster.change, Change::Circle(_));
        let waits = (seals_a_name && self.halts.hold(audience, rosters))
            || (forgets && self.halts.close(audience, state))
            || (changes_members && state.is_resuming(audience));
        if waits {
            Err(Refusal::Restored)
        } else {
            Ok(())
        }
    }

    fn check_resume(
        &self,
        state: &LogState,
        author: DeviceId,
        (roster, resume): (&RosterChange, Resume),
        now: Duration,
    ) -> Result<(), Refusal> {
        let (rosters, audience) = (state.rosters(), roster.audience);
        if !state.is_resuming(audience) {
            return Err(Denial::Unchanged.into());
        }
        if audience != Audience::Store && state.is_resuming(Audience::Store) {
            return Err(Refusal::Restored);
        }
        let candidates = self.candidates(state, audience);
        let expected = as_reported(&candidates, resume).or(Err(Denial::Stale))?;
        check_is_current(rosters, roster, expected)?;
        let is_her_turn = || progress(state, &candidates, audience, author, now).1 == Some(resume);
        match rosters.may_countersign(author, audience, NOW) || is_her_turn() {
            true => Ok(()),
            false => Err(Denial::Stale.into()),
        }
    }
}

/// What a resume from the same source should say, by that device's report.
fn as_reported(candidates: &Candidates<'_>, resume: Resume) -> Result<Resume, Unmet> {
    match resume.source {
        Some(source) => candidates.resume_from(source),
        None => candidates.resume(None),
    }
}

/// Passes if a change is the `expected` resume, and has seen its whole roster.
fn check_is_current(
    rosters: &Rosters,
    roster: &RosterChange,
    expected: Resume,
) -> Result<(), Denial> {
    let head = rosters.chain(roster.audience).map(|it| it.head());
    let proposed = roster.change.resume().map(|it| it.as_proposed());
    match proposed == Some(expected) && head == Some(roster.seen) {
        true => Ok(()),
        false => Err(Denial::Stale),
    }
}

/// Whether a device may publish an audience's checkpoints without being its source.
fn may_publish(rosters: &Rosters, device: DeviceId, audience: Audience) -> bool {
    let store = rosters.store();
    match audience {
        Audience::Store => (store.acting_user(device, NOW).ok())
            .and_then(|user| store.user(user))
            .is_some_and(|user| user.may_keep(NOW)),
        Audience::Circle(_) => !rosters.is_read_only(device, audience),
    }
}
