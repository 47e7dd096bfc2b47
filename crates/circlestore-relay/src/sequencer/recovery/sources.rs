//! Whose rows an audience can continue from, and when a circle has waited for long enough.

use std::time::Duration;

use circlestore_protocol::{
    Audience, CopyReport, DeviceId, LogTerms, Position, Resume, Resumption, Rosters, Unmet, UserId,
    Wait,
};

use super::{
    RecoveryDesk,
    horizons::{history_out_of_reach, least_cut},
    reports::AudienceClaim,
};
use crate::state::LogState;

/// How long a circle waits for its members' devices. A device that has been silent for as long is no
/// longer counted on as a source.
pub(super) const PATIENCE: Duration = Duration::from_secs(600);

/// One device's copy that holds all the writes which the log has.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub device: DeviceId,
    user: UserId,
    copy: &'a CopyReport,
    claim: &'a AudienceClaim,
}

/// The reported copies of one audience that continue one history.
pub(super) struct Candidates<'a> {
    desk: &'a RecoveryDesk,
    state: &'a LogState,
    rosters: &'a Rosters,
    audience: Audience,
    /// What the audience has with no source, unless no reader could load that.
    own: Option<Resume>,
    usable: Vec<Candidate<'a>>,
    /// Further copies whose devices had also read something that is lost. Each finds out whether its copy rests on
    /// that when it follows the store's resume, and then reports again.
    undecided: Vec<Candidate<'a>>,
    /// The devices whose copies are on that history, and have nothing that the log lacks.
    level_or_behind: Vec<DeviceId>,
}

/// What happens to a circle if nobody chooses.
pub(super) enum Outlook {
    Waits(Wait),
    /// Any of these devices may resume it from its own copy.
    Sources(Vec<DeviceId>),
    /// Any member's device may resume it as the log has it.
    NothingLost,
}

impl<'a> Candidates<'a> {
    pub fn new(
        desk: &'a RecoveryDesk,
        state: &'a LogState,
        (terms, rosters): (&LogTerms, &'a Rosters),
        audience: Audience,
    ) -> Self {
        let own = as_logged(state, audience);
        let roster_last = rosters.chain(audience).map(|it| it.last());
        let least_cut = least_cut(state, &desk.trim_points, rosters, audience);
        let least_reach = history_out_of_reach(state, &desk.trim_points, rosters, audience);
        let (mut usable, mut undecided, mut level_or_behind) = (Vec::new(), Vec::new(), Vec::new());
        for (device, claim) in desk.reports.about(audience) {
            let shared = claim.followed.shared_with(terms);
            let is_kept = |audience, at| at <= shared && !rosters.has_dropped(audience, at);
            // Rows may rest on any change to their roster, such as the enrolment of their author.
            let has_its_roster = claim.roster_last <= shared
                && Some(claim.roster_last) <= roster_last
                && (claim.roster_last > state.tip().position
                    || state.history().has_change(audience, claim.roster_last));
            // A device that is ahead in any roster reads the whole store again, and has nothing to publish.
            let has_the_others = (claim.later_rosters.iter())
                .all(|(of, last)| rosters.chain(*of).is_some_and(|it| it.last() >= *last));
            let (Some(copy), Ok(user)) = (&claim.copy, rosters.store().acting_user(device, NOW))
            else {
                continue;
            };
            if !is_kept(audience, copy.last)
                || rosters.access(device, audience, NOW).is_none()
                || rosters.is_on_hold(device, audience, NOW)
            {
                continue;
            }
            let candidate = Candidate {
                device,
                user,
                copy,
                claim,
            };
            // A device that is behind the reference history drops its copy as it loads the store.
            let reach = claim.rows_reach(terms).unwrap_or(copy.needs).max(copy.last);
            // If nobody can replay the log's writes, a copy of just those is a source too.
            let stands_in = least_reach.is_some() && copy.head == own.head;
            if copy.last <= own.cut && !stands_in {
                level_or_behind.push(device);
            } else if has_its_roster
                && has_the_others
                && Some(copy.last) >= least_cut
                && Some(reach) >= least_reach
                && (copy.head.length > own.head.length || stands_in)
                && (audience == Audience::Store || is_kept(Audience::Store, copy.needs))
            {
                usable.push(candidate);
            } else if shared < state.history().resumed_at() {
                undecided.push(candidate);
            }
        }
        Self {
            desk,
            state,
            rosters,
            audience,
            own: least_cut.or(least_reach).is_none().then_some(own),
            usable,
            undecided,
            level_or_behind,
        }
    }

    /// The candidate with the most writes. Of equals it is `preferred`, or else the one that has read furthest.
    pub fn best(
        &self,
        preferred: DeviceId,
        counts: impl Fn(&Candidate<'_>) -> bool,
    ) -> Option<Candidate<'a>> {
        let rank = |it: &Candidate<'_>| {
            let reach = it.claim.followed.through;
            (it.copy.last, it.device == preferred, reach)
        };
        self.usable.iter().copied().filter(counts).max_by_key(rank)
    }

    /// The same among the devices of admins and keepers, who publish the store's checkpoints anyway.
    pub fn best_keeper(&self, preferred: DeviceId) -> Option<Candidate<'a>> {
        let store = self.rosters.store();
        self.best(preferred, |it| {
            store.user(it.user).is_some_and(|user| user.may_keep(NOW))
        })
    }

    /// Whether a circle has candidates, and each may rest on a write of the store after `cut`.
    pub fn are_all_beyond(&self, cut: Position) -> bool {
        !self.usable.is_empty() && self.usable.iter().all(|it| it.copy.needs > cut)
    }

    /// The most that a circle is sure to be able to keep, if the store loses its writes after `cut`.
    pub fn most_within(&self, cut: Position) -> Resume {
        let best = self.best(DeviceId::default(), |it| it.copy.needs <= cut);
        best.map_or_else(|| as_logged(self.state, self.audience), Candidate::resume)
    }

    /// The resume from a candidate, or from the log alone.
    pub fn resume(&self, source: Option<Candidate<'_>>) -> Result<Resume, Unmet> {
        match source {
            None => self.own.ok_or(Unmet::NotASource),
            Some(it) if self.is_about_to_read_pins(&it) => Err(Unmet::NotReported),
            // If the log alone will not do, nothing can take the place of a source that turns out to lack its rows.
            Some(it)
                if self.audience == Audience::Store
                    && self.own.is_none()
                    && self.desk.reports.is_only_recalled(it.device) =>
            {
                Err(Unmet::NotReported)
            }
            Some(it) => Ok(it.resume()),
        }
    }

    /// The resume from a device that a person has named.
    pub fn resume_from(&self, device: DeviceId) -> Result<Resume, Unmet> {
        if let Some(found) = self.usable.iter().find(|it| it.device == device) {
            self.resume(Some(*found))
        } else if self.level_or_behind.contains(&device) {
            self.resume(None)
        } else if self.desk.reports.claim(self.audience, device).is_some() {
            Err(Unmet::NotASource)
        } else {
            Err(Unmet::NotReported)
        }
    }

    /// The resume that replaces an awaited one when a person names no source. A source that is still at
    /// work stays, and is countersigned if it was not.
    pub fn replacement(&self, asker: DeviceId, now: Duration) -> Result<Resume, Unmet> {
        let awaited = self.state.awaited_checkpoint(self.audience);
        let awaited = awaited.ok_or(Unmet::NothingWaits)?;
        let source = awaited.resume.source;
        let claim = source.and_then(|it| self.desk.reports.claim(self.audience, it));
        let since = claim.map(|it| it.at).or(self.desk.round.map(|it| it.since));
        let has_access = |it| self.rosters.access(it, self.audience, NOW).is_some();
        let is_at_work = source.is_some_and(has_access)
            && claim.is_none_or(|it| it.copy.is_some())
            && since.is_some_and(|it| now < it + PATIENCE);
        match (is_at_work, source) {
            (true, Some(source)) if !awaited.is_countersigned => self.resume_from(source),
            (true, _) => Err(Unmet::NothingWaits),
            (false, _) => {
                let store = self.rosters.store();
                let may_keep = |user| store.user(user).is_some_and(|it| it.may_keep(NOW));
                // Otherwise two silent devices would replace each other for ever.
                let has_failed = |it: &Candidate<'_>| {
                    let mut resumes = self.rosters.resumes(self.audience).iter();
                    now >= it.claim.at + PATIENCE
                        && resumes.any(|earlier| {
                            earlier.position >= self.state.history().resumed_at()
                                && earlier.resume.source == Some(it.device)
                        })
                };
                let counts = |it: &Candidate<'_>| {
                    Some(it.device) != source
                        && !has_failed(it)
                        && (self.audience != Audience::Store || may_keep(it.user))
                };
                self.resume(self.best(asker, counts))
            }
        }
    }

    /// Rule for a circle that has not resumed, and for which nobody has chosen.
    pub fn outlook(&self, now: Duration) -> Outlook {
        let is_fresh = |it: &Candidate<'_>| now < it.claim.at + PATIENCE;
        if let Some(missing) = self.missing_reports(now) {
            return Outlook::Waits(Wait::Reports(missing));
        }
        let is_managers =
            |it: &Candidate<'_>| (self.rosters).may_countersign(it.device, self.audience, NOW);
        let is_seconded = |it: &Candidate<'_>| {
            let mut others = self.usable.iter().filter(|other| other.user != it.user);
            others.any(|other| other.copy.head == it.copy.head && is_fresh(other))
        };
        let nobody = DeviceId::default();
        let trusted = self.best(nobody, |it| {
            is_fresh(it) && (is_managers(it) || is_seconded(it))
        });
        let Ok(base) = self.resume(trusted) else {
            return Outlook::Waits(match self.best(nobody, is_fresh) {
                Some(lone) => Wait::Choice(lone.device),
                None => Wait::Reports(self.members_devices()),
            });
        };
        // The writes that its own device will send again need no source. Others are waited for, however long it is silent.
        let has_more = |it: &Candidate<'_>| {
            let own = it.copy.own.iter().filter(|at| **at > base.cut).count();
            it.copy.head.length > base.head.length.saturating_add(own as u64)
        };
        let undecided = self.undecided.iter().filter(|it| has_more(it));
        let undecided = Vec::from_iter(undecided.map(|it| it.device));
        if !undecided.is_empty() {
            return Outlook::Waits(Wait::Reports(undecided));
        }
        if let Some(lone) = self.best(nobody, has_more) {
            return Outlook::Waits(Wait::Choice(lone.device));
        }
        let Some(trusted) = trusted else {
            return Outlook::NothingLost;
        };
        let is_equal = |it: &&Candidate<'_>| is_fresh(it) && it.copy.head == trusted.copy.head;
        let equals = || self.usable.iter().filter(is_equal);
        // A manager's checkpoint needs no vouch.
        let has_manager = equals().any(is_managers);
        let sources = equals().filter(|it| !has_manager || is_managers(it));
        Outlook::Sources(sources.map(|it| it.device).collect())
    }

    /// The members' devices that a circle is still waiting to hear from, if it is.
    fn missing_reports(&self, now: Duration) -> Option<Vec<DeviceId>> {
        let (reports, round) = (&self.desk.reports, self.desk.round?);
        let terms = self.state.history().terms();
        let had_read_enough = |device: &DeviceId| {
            let claim = reports.claim(self.audience, *device);
            claim.is_some_and(|it| it.rows_reach(terms) >= Some(round.far_enough))
        };
        let usable = self.usable.iter().map(|it| &it.device);
        if usable.chain(&self.level_or_behind).any(had_read_enough) {
            return None;
        }
        let mut missing = self.members_devices();
        missing.retain(|it| reports.claim(self.audience, *it).is_none());
        (!missing.is_empty() && now < round.since + PATIENCE).then_some(missing)
    }

    fn members_devices(&self) -> Vec<DeviceId> {
        let mut devices = self.rosters.recipients(self.audience, NOW);
        devices.retain(|it| self.rosters.store().acting_user(*it, NOW).is_ok());
        devices
    }

    /// A copy that was level with an awaited source follows that source's pins, so its report is about to
    /// be out of date. A cut before those pins could drop entries that it has counted by now. A cut after
    /// them would keep it from ever reading them.
    fn is_about_to_read_pins(&self, Candidate { copy, .. }: &Candidate<'_>) -> bool {
        let (state, audience) = (self.state, self.audience);
        let is_level = |it: &Resumption| copy.head == it.resume.head || copy.last > it.position;
        state.has_source_state(audience)
            && state.awaited_checkpoint(audience).is_some_and(is_level)
            && state
                .chain(audience)
                .is_some_and(|it| copy.last < it.last())
            && !self.desk.halts.stop_the_store(state)
            && !self.rosters.awaits_resume(audience)
    }
}

/// The resume that keeps just the writes which the log has.
fn as_logged(state: &LogState, audience: Audience) -> Resume {
    let chain = state.own_chain(audience);
    Resume {
        cut: chain.map(|it| it.last()).unwrap_or_default(),
        head: chain.map(|it| it.head()).unwrap_or_default(),
        source: None,
        nonce: Default::default(),
    }
}

impl Candidate<'_> {
    fn resume(self) -> Resume {
        Resume {
            cut: self.copy.last,
            head: self.copy.head,
            source: Some(self.device),
            nonce: Default::default(),
        }
    }

    pub fn with_cut(self) -> (DeviceId, Position) {
        (self.device, self.copy.last)
    }
}

const NOW: Position = Rosters::NOW;
