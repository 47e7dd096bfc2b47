//! What an admin of a stopped store is told, and which resume she is given to sign.

use circlestore_protocol::{
    Audience, Choice, DeviceId, Position, Report, Resume, Rosters, Standing, Unmet, Wait,
};

use super::{Continuation, RecoveryDesk, sources::Candidates, standing::to_sign};
use crate::state::LogState;

const NOW: Position = Rosters::NOW;

impl RecoveryDesk {
    /// Working out the store's source takes a pass over the returned changes, so only a device that may
    /// use the answer is given it.
    pub(super) fn advise_stopped(
        &self,
        state: &LogState,
        device: DeviceId,
        report: &Report,
        standing: &mut Standing,
    ) {
        let from = match report.choice {
            Some(Choice::Store { from }) => Some(from),
            Some(Choice::StoreAtAnyCost) => Some(None),
            Some(Choice::Circle { .. } | Choice::AllCircles | Choice::Refuse(_)) | None => None,
        };
        let marks = self.reports.lost_marks();
        let (mut source, mut furthest, mut objections) = (None, None, Vec::new());
        if !marks.contains_key(&device) {
            standing.unmet = from.map(|_| Unmet::NotPermitted);
        } else if from.is_some() || report.wants_all {
            let pick = |candidates: &Candidates<'_>| match from.flatten() {
                Some(from) => candidates.resume_from(from),
                None => candidates.resume(candidates.best_keeper(device)),
            };
            let continuation = self.continuation(state, from.flatten(), pick);
            let proposal = continuation.and_then(|(it, resume)| {
                let candidates = it.candidates(self, state);
                source = resume.source.map(|it| (it, resume.cut));
                let best = candidates.best(device, |_| true).map(|it| it.with_cut());
                furthest = best.filter(|(_, cut)| *cut > resume.cut);
                if from.flatten().is_none() && report.choice != Some(Choice::StoreAtAnyCost) {
                    objections = self.objections(state, device, &it, resume);
                }
                let may = it.rosters.may_countersign(device, Audience::Store, NOW);
                may.then(|| to_sign(&it.rosters, Audience::Store, resume))
                    .ok_or(Unmet::NotPermitted)
            });
            if proposal == Err(Unmet::NotASource) && from.flatten().is_none() {
                // The log alone will not do, and no admin or keeper has the rows.
                let source = self
                    .furthest_source(state, device)
                    .and_then(|(_, it)| it.source);
                objections.extend(source.map(|it| (Audience::Store, Wait::Choice(it))));
            }
            match from.map(|_| proposal).filter(|_| objections.is_empty()) {
                Some(Ok(change)) => standing.to_sign.push(change),
                Some(Err(unmet)) => standing.unmet = Some(unmet),
                None => {}
            }
            let other = self.furthest_in_another_history(state);
            objections.extend(other.map(|it| (Audience::Store, Wait::OtherHistory(it))));
        }
        let reported = marks.len().try_into().unwrap_or(u32::MAX);
        let wait = Wait::Admin {
            reported,
            source,
            furthest,
        };
        standing.waiting.push((Audience::Store, wait));
        standing.waiting.extend(objections);
    }

    /// Why the store may not resume so by default: either a plain member's device that would keep more, and
    /// loses nothing, or else the losses.
    fn objections(
        &self,
        state: &LogState,
        asker: DeviceId,
        continuation: &Continuation<'_>,
        resume: Resume,
    ) -> Vec<(Audience, Wait)> {
        let losses = self.losses(state, asker, continuation, resume);
        if losses.is_empty() {
            return Vec::new();
        }
        if let Some((continuation, resume)) = self.furthest_source(state, asker)
            && let Some(source) = resume.source
            && self.losses(state, asker, &continuation, resume).is_empty()
        {
            return vec![(Audience::Store, Wait::Choice(source))];
        }
        let wait = |(audience, device)| (audience, Wait::Loss(device));
        losses.into_iter().map(wait).collect()
    }

    /// The resume from the best device of any member.
    fn furthest_source<'a>(
        &'a self,
        state: &'a LogState,
        asker: DeviceId,
    ) -> Option<(Continuation<'a>, Resume)> {
        let pick = |it: &Candidates<'_>| it.resume(it.best(asker, |_| true));
        self.continuation(state, None, pick).ok()
    }
}
