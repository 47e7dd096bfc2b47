//! Which of the reported histories a stopped store continues, and which of its roster changes come back.

use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

use circlestore_protocol::{
    Audience, Change, Denial, DeviceId, LogTerms, Position, Resume, Rosters, Unmet, VerifiedEntry,
    codec::encode,
};
use itertools::Itertools;

use super::{
    RecoveryDesk,
    horizons::{leads_past, least_cut},
    reports::{Followed, ReturnedChange, Word},
    sources::Candidates,
};
use crate::state::LogState;

/// How far a resume lies beyond the furthest position that any device has reported. The lost part may
/// go further than that, and no position of it may be used again.
pub(super) const SKIP: u64 = 1 << 32;
/// The embedded engine has 40 bits for a position. That leaves room for 254 resumes.
const FURTHEST: Position = Position((1 << 40) - 2 * SKIP);

/// A log as it will be just before the store's resume.
pub(in crate::sequencer) struct Continuation<'a> {
    /// The terms of the history that it continues.
    pub terms: Cow<'a, LogTerms>,
    /// The roster changes that come back, in order.
    pub returned: Vec<(Position, VerifiedEntry)>,
    /// The rosters with those changes.
    pub rosters: Cow<'a, Rosters>,
    /// Where the resume goes.
    pub position: Position,
}

/// Which roster snapshots come back. One that does not takes its roster's later changes with it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Snapshots {
    All,
    /// Those whose [horizons](super::horizons) the log's own checkpoints lead past.
    WithinTheLog,
}

impl RecoveryDesk {
    /// How the log goes on, with the resume that `pick` makes of its candidates. It is in a history that the
    /// device `from` has followed, if one is named.
    pub(super) fn continuation<'a>(
        &'a self,
        state: &'a LogState,
        from: Option<DeviceId>,
        pick: impl Fn(&Candidates<'_>) -> Result<Resume, Unmet>,
    ) -> Result<(Continuation<'a>, Resume), Unmet> {
        let whole = self.furthest_history(state, from, Snapshots::All)?;
        match pick(&whole.candidates(self, state)) {
            Ok(resume) if !whole.strands_a_circle(self, state, resume.cut) => {
                return Ok((whole, resume));
            }
            // The shorter history would give up changes that this source can keep once it reports.
            Err(Unmet::NotReported) => return Err(Unmet::NotReported),
            Ok(_) | Err(_) => {}
        }
        let shorter = self.furthest_history(state, from, Snapshots::WithinTheLog)?;
        let resume = pick(&shorter.candidates(self, state))?;
        Ok((shorter, resume))
    }

    /// The log with all the roster changes that have been returned so far.
    pub fn furthest_reported_history<'a>(
        &'a self,
        state: &'a LogState,
    ) -> Result<Continuation<'a>, Denial> {
        (self.furthest_history(state, None, Snapshots::All)).or(Err(Denial::Stale))
    }

    fn furthest_history<'a>(
        &'a self,
        state: &'a LogState,
        from: Option<DeviceId>,
        snapshots: Snapshots,
    ) -> Result<Continuation<'a>, Unmet> {
        let (tip, own) = (state.tip().position, state.history().terms());
        if !self.halts.stop_the_store(state) {
            return Ok(Continuation::of_the_log(state, tip.next()));
        }
        let marks = self.reports.lost_marks();
        let source = from.map(|it| marks.get(&it).ok_or(Unmet::NotReported));
        let source = source.transpose()?;
        let extends_the_log = |it: &&Followed| {
            (tip.next()..FURTHEST).contains(&it.through)
                && it.terms.through(tip) == own.through(tip)
        };
        let has_the_source =
            |it: &&Followed| source.is_none_or(|own| own.shared_with(&it.terms) == own.through);
        // With no stamps to check, a member's history counts if it goes on from the furthest that an admin has read.
        let proven = marks
            .values()
            .filter(|it| it.is_proven)
            .max_by_key(|it| it.through);
        let unread = self.reports.unread_by_admins();
        let is_believed = |it: &&Followed| {
            it.is_proven
                || !it.terms.0.is_empty()
                    && unread.contains(&it.through)
                    && proven.is_some_and(|proven| proven.shared_with(&it.terms) == proven.through)
        };
        let believed = || marks.values().filter(is_believed).chain(source);
        let furthest_first = (believed().filter(extends_the_log))
            .filter(has_the_source)
            .sorted_by_key(|it| std::cmp::Reverse(it.through))
            .unique_by(|it| Arc::as_ptr(&it.terms));
        let mut continuation = furthest_first
            .filter_map(|it| self.merge(state, it, snapshots))
            .next()
            .unwrap_or_else(|| Continuation::of_the_log(state, tip));
        // The histories that lose have used positions too, and a device may have a change beyond its cursor.
        let used = believed()
            .map(|it| it.through)
            .chain(self.reports.changed_positions())
            .filter(|it| *it < FURTHEST);
        let used = used.fold(continuation.position, Position::max);
        continuation.position = Position(used.0 + SKIP);
        (used < FURTHEST)
            .then_some(continuation)
            .ok_or(Unmet::NotASource)
    }

    /// The log with one history's returned changes, unless a resume among those has dropped writes that
    /// the log has.
    fn merge<'a>(
        &'a self,
        state: &'a LogState,
        history: &'a Followed,
        snapshots: Snapshots,
    ) -> Option<Continuation<'a>> {
        // A revoked device can still sign a circle's change, and say that it came before the revocation.
        let mut revoked = BTreeSet::new();
        loop {
            let (merged, mut authors) = self.merge_without(state, history, snapshots, &revoked)?;
            authors.retain(|it| {
                merged
                    .rosters
                    .store()
                    .acting_user(*it, Rosters::NOW)
                    .is_err()
            });
            if authors.is_empty() {
                return Some(merged);
            }
            revoked.append(&mut authors);
        }
    }

    /// The same, with the authors of the circles' changes that rest on members' word. It takes none by the `revoked`.
    fn merge_without<'a>(
        &'a self,
        state: &'a LogState,
        history: &'a Followed,
        snapshots: Snapshots,
        revoked: &BTreeSet<DeviceId>,
    ) -> Option<(Continuation<'a>, BTreeSet<DeviceId>)> {
        let mut authors = BTreeSet::new();
        let mut rosters = state.rosters().clone();
        let runs = (self.reports.changed_audiences().dedup()).map(|audience| {
            self.reports
                .run_of(audience, state.rosters(), &history.terms)
        });
        let changes = runs.kmerge_by(|a, b| a.change.position < b.change.position);
        let store_is_whole_through = self.store_roster_is_whole_through(state, history);
        let has_outlasted_resumes = self.outlasting_resumes(state, history);
        let (mut returned, mut broken) = (Vec::new(), BTreeSet::new());
        let mut last = state.tip().position;
        for it in changes {
            let (position, roster) = (it.change.position, it.change.entry.roster()?);
            let unproven_author = (it.is_members_word() && roster.audience != Audience::Store)
                .then_some(it.change.entry.author);
            // A circle's change is judged by the store's roster at its position.
            let can_be_judged = last < position
                && position < FURTHEST
                && unproven_author.is_none_or(|it| !revoked.contains(&it))
                && !broken.contains(&Audience::Store)
                && !broken.contains(&roster.audience)
                && (roster.audience == Audience::Store
                    || (position <= store_is_whole_through
                        && has_outlasted_resumes(roster.audience, position)));
            let is_left_out = match &roster.change {
                Change::Snapshot(snapshot) if snapshots == Snapshots::WithinTheLog => {
                    let is_readable =
                        |it| leads_past(state, &self.trim_points, it, snapshot.terms.horizon);
                    !(is_readable(roster.audience) && is_readable(Audience::Store))
                }
                _ => false,
            };
            let entry = (can_be_judged && !is_left_out)
                .then(|| checked(&rosters, it))
                .flatten();
            let Some(entry) = entry.filter(|entry| rosters.apply(entry, position).is_ok()) else {
                broken.insert(roster.audience);
                continue;
            };
            let own = state.own_chain(roster.audience).map(|it| it.last());
            if (roster.change.resume()).is_some_and(|resume| Some(resume.cut) < own) {
                return None;
            }
            last = position;
            returned.push((position, entry));
            authors.extend(unproven_author);
        }
        let continuation = Continuation {
            terms: Cow::Borrowed(&history.terms),
            returned,
            rosters: Cow::Owned(rosters),
            position: last.max(history.through),
        };
        Some((continuation, authors))
    }

    /// Whether a circle's change is known to have been in the log at the history's last resume, if it came before that.
    /// One that was left out then must stay out, since devices have read past its position without it.
    fn outlasting_resumes(
        &self,
        state: &LogState,
        history: &Followed,
    ) -> impl Fn(Audience, Position) -> bool + use<> {
        let run = (self.reports).run_of(Audience::Store, state.rosters(), &history.terms);
        let resumes = run
            .filter(|it| (it.change.entry.roster()).is_some_and(|it| it.change.resume().is_some()));
        let resumed_at = resumes
            .last()
            .map_or(Position::START, |it| it.change.position);
        let claims = self.reports.about(Audience::Store).map(|(_, claim)| claim);
        let followers = claims.filter(|it| {
            Position::START < resumed_at && resumed_at <= it.followed.shared_with(&history.terms)
        });
        let lasts = (followers.flat_map(|it| it.later_rosters.iter().copied()))
            .into_grouping_map()
            .max();
        move |circle, position| position > resumed_at || lasts.get(&circle) >= Some(&position)
    }

    /// How far some device has read a history, and has seen no change to the store's roster that would
    /// not come back.
    fn store_roster_is_whole_through(&self, state: &LogState, history: &Followed) -> Position {
        let run = (self.reports).run_of(Audience::Store, state.rosters(), &history.terms);
        let last = run
            .last()
            .map_or(state.tip().position, |it| it.change.position);
        let claims = self.reports.about(Audience::Store).map(|(_, claim)| claim);
        claims
            .filter(|claim| claim.roster_last <= last)
            .map(|claim| claim.followed.shared_with(&history.terms))
            .fold(last, Position::max)
    }
}

impl<'a> Continuation<'a> {
    fn of_the_log(state: &'a LogState, position: Position) -> Self {
        Self {
            terms: Cow::Borrowed(state.history().terms()),
            returned: Vec::new(),
            rosters: Cow::Borrowed(state.rosters()),
            position,
        }
    }

    /// Whether cutting the store would spoil every reported copy of a circle that a returned snapshot leaves in
    /// need of a source. A circle whose members have yet to report waits for them, and holds up nobody else.
    fn strands_a_circle(&self, desk: &RecoveryDesk, state: &LogState, cut: Position) -> bool {
        let changes = self.returned.iter().filter_map(|(_, it)| it.roster());
        changes
            .filter(|it| it.audience != Audience::Store && matches!(it.change, Change::Snapshot(_)))
            .filter(|it| least_cut(state, &desk.trim_points, &self.rosters, it.audience).is_some())
            .any(|it| {
                Candidates::new(desk, state, (&self.terms, &self.rosters), it.audience)
                    .are_all_beyond(cut)
            })
    }

    /// The devices whose copies of the store could be its source.
    pub(super) fn candidates<'b>(
        &'b self,
        desk: &'b RecoveryDesk,
        state: &'b LogState,
    ) -> Candidates<'b> {
        Candidates::new(desk, state, (&self.terms, &self.rosters), Audience::Store)
    }
}

/// A genuine stamp shows that a sequencer has checked the signature and the size.
fn checked(rosters: &Rosters, returned: &ReturnedChange) -> Option<VerifiedEntry> {
    let entry = returned.change.entry.clone();
    if returned.word == Word::Stamp {
        let signer = rosters.signer(&entry).ok()?;
        return Some(entry.trust(rosters.id(), signer));
    }
    let fits = encode(&entry).len() <= circlestore_protocol::limits::ENTRY_BYTES;
    rosters.verify(entry).ok().filter(|_| fits)
}
