//! What devices have reported, as far as it can be believed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use circlestore_protocol::{
    Audience, AudienceReport, CopyReport, DeviceId, Head, LogTerms, Position, Rosters,
    StampedChange, Term,
};

use super::continuation::SKIP;
use crate::{
    record::encoded_len,
    state::{Evidence, LogState},
};

/// Devices that have joined in the lost part cannot be told from strangers who hold a member's mark.
/// So there is room for only so many claims about unknown devices and circles.
const UNKNOWN_CLAIMS: usize = 100_000;
/// For a device's claims about circles that the log does not have.
const UNKNOWN_CLAIMS_A_DEVICE: usize = 4096;
const CHANGES_BYTES: usize = 256 << 20;
const OWN_WRITES: usize = 256;

/// The history that a device had followed, and how far.
#[derive(Debug, Clone)]
pub(super) struct Followed {
    pub terms: Arc<LogTerms>,
    pub through: Position,
    /// If not, there is no stamp to check, and only a plain member says so.
    pub is_proven: bool,
}

/// One device's word about one audience.
#[derive(Debug)]
pub(super) struct AudienceClaim {
    pub followed: Followed,
    pub roster_last: Position,
    /// For the store: each of the device's rosters whose last change is beyond the log's end.
    pub later_rosters: Vec<(Audience, Position)>,
    pub copy: Option<CopyReport>,
    pub at: Duration,
    /// Its copy before it followed the store's resume, and how far it had then been sent the writes.
    former: Option<(Head, Followed)>,
}

/// A roster change that a device has returned.
#[derive(Debug)]
pub(super) struct ReturnedChange {
    pub change: StampedChange,
    /// The term that it was in, which stands for the whole history up to there.
    term: Option<Term>,
    pub word: Word,
}

/// Whose word it is that a change was in the log. Without a stamp, nobody has checked its signature.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Word {
    Stamp,
    Admin,
    /// Those that have returned it. The log has lost the secret for stamps, and does not know them as admins.
    Members(BTreeSet<DeviceId>),
}

impl ReturnedChange {
    fn is_in(&self, terms: &LogTerms) -> bool {
        terms.through(self.change.position).last() == self.term.as_ref()
    }

    pub fn is_members_word(&self) -> bool {
        matches!(self.word, Word::Members(_))
    }
}

#[derive(Default)]
pub(super) struct Reports {
    claims: BTreeMap<Audience, BTreeMap<DeviceId, AudienceClaim>>,
    /// How far each device had read before it followed a resume.
    lost_marks: BTreeMap<DeviceId, Followed>,
    /// The devices that have reported only to earlier sequencers.
    recalled: BTreeSet<DeviceId>,
    /// The furthest of those that is proven.
    furthest_proven: Option<Position>,
    /// Each under its roster and the position of the change before it. Several histories may continue
    /// from there.
    changes: BTreeMap<(Audience, Position), Vec<ReturnedChange>>,
    /// Thousands of devices report the same few.
    histories: Vec<Arc<LogTerms>>,
    unknown_claims: usize,
    changes_bytes: usize,
    /// Members' word has room of its own, so that it crowds out no other.
    members_bytes: usize,
}

impl Followed {
    /// How much of it is in the history with these terms.
    pub fn shared_with(&self, terms: &LogTerms) -> Position {
        self.terms.shared_with(terms, self.through)
    }
}

impl AudienceClaim {
    /// How far the copy has all the audience's writes, of those that the history with these terms had before
    /// the loss. Nothing is known of a copy that has since been loaded from the log.
    pub fn rows_reach(&self, terms: &LogTerms) -> Option<Position> {
        let (head, read) = self.former.as_ref()?;
        (self.copy.as_ref()?.head == *head).then(|| read.shared_with(terms))
    }
}

impl Reports {
    /// Each device's claim about an audience.
    pub fn about(&self, audience: Audience) -> impl Iterator<Item = (DeviceId, &AudienceClaim)> {
        let claims = self.claims.get(&audience).into_iter().flatten();
        claims.map(|(device, claim)| (*device, claim))
    }

    /// The audiences that some device has reported on.
    pub fn audiences(&self) -> impl Iterator<Item = Audience> {
        self.claims.keys().copied()
    }

    pub fn claim(&self, audience: Audience, device: DeviceId) -> Option<&AudienceClaim> {
        self.claims.get(&audience)?.get(&device)
    }

    /// Whether all that is known of a device was read from the engine. A disk may have gone back to a snapshot, and the
    /// device have long since given up the rows that it reported.
    pub fn is_only_recalled(&self, device: DeviceId) -> bool {
        self.recalled.contains(&device)
    }

    pub fn note_recalled(&mut self, device: DeviceId, is_recalled: bool) {
        match is_recalled {
            true => self.recalled.insert(device),
            false => self.recalled.remove(&device),
        };
    }

    /// The devices that had not followed the latest resume when they first reported.
    pub fn lost_marks(&self) -> &BTreeMap<DeviceId, Followed> {
        &self.lost_marks
    }

    /// The changes that are said to have come after `previous` in some history of a roster.
    fn rivals(&self, audience: Audience, previous: Position) -> &[ReturnedChange] {
        self.changes
            .get(&(audience, previous))
            .map_or(&[], Vec::as_slice)
    }

    /// The change that came after `previous` in one history of a roster, by a stamp or an admin's word.
    fn proven_change_after(
        &self,
        audience: Audience,
        previous: Position,
        terms: &LogTerms,
    ) -> Option<&ReturnedChange> {
        let candidates = self.rivals(audience, previous).iter();
        // If there are two, a resume between them has left the earlier out.
        (candidates.filter(|it| !it.is_members_word() && it.is_in(terms)))
            .max_by_key(|it| it.change.position)
    }

    /// The unbroken run of changes that continues a roster of the log in one history. Members' word counts for a
    /// change that no admin's device can have read, unless anybody has returned another in its place.
    pub fn run_of<'a>(
        &'a self,
        audience: Audience,
        rosters: &Rosters,
        terms: &'a LogTerms,
    ) -> impl Iterator<Item = &'a ReturnedChange> + use<'a> {
        let unread = self.unread_by_admins();
        self.run_with(audience, rosters, terms, move |rivals| match rivals {
            [only] if unread.contains(&only.change.position) => Some(only),
            _ => None,
        })
    }

    /// Where the run ends that a device need not return. Only its own word stands for it there, so that it can
    /// contradict another's.
    pub fn reached_by(
        &self,
        device: DeviceId,
        audience: Audience,
        rosters: &Rosters,
        terms: &LogTerms,
    ) -> Option<Position> {
        let run = self.run_with(audience, rosters, terms, |rivals| {
            let is_own = |it: &&ReturnedChange| matches!(&it.word, Word::Members(all) if all.contains(&device));
            rivals.iter().find(is_own)
        });
        run.last().map(|it| it.change.position)
    }

    /// Where nothing is proven, it goes on with the change that `pick` takes of all that are said to come next.
    fn run_with<'a, F: Fn(&'a [ReturnedChange]) -> Option<&'a ReturnedChange>>(
        &'a self,
        audience: Audience,
        rosters: &Rosters,
        terms: &'a LogTerms,
        pick: F,
    ) -> impl Iterator<Item = &'a ReturnedChange> + use<'a, F> {
        let after = move |previous| {
            (self.proven_change_after(audience, previous, terms))
                .or_else(|| pick(self.rivals(audience, previous)).filter(|it| it.is_in(terms)))
        };
        let last = rosters.chain(audience).map(|it| it.last());
        std::iter::successors(after(last.unwrap_or_default()), move |it| {
            after(it.change.position)
        })
    }

    /// The positions at which members' word counts. It ends short of any resume, so that a made-up position uses up
    /// little of the log.
    pub fn unread_by_admins(&self) -> Range<Position> {
        match self.furthest_proven {
            Some(read) => read.next()..Position(read.0.saturating_add(SKIP / 2)),
            None => Range::default(),
        }
    }

    /// The audiences for which some change has been returned. One may be named several times in a row.
    pub fn changed_audiences(&self) -> impl Iterator<Item = Audience> {
        self.changes.keys().map(|(audience, _)| *audience)
    }

    /// The positions of all the changes that have been returned, and may have been in the log.
    pub fn changed_positions(&self) -> impl Iterator<Item = Position> {
        let unread = self.unread_by_admins();
        (self.changes.values().flatten())
            .filter(move |it| !it.is_members_word() || unread.contains(&it.change.position))
            .map(|it| it.change.position)
    }

    /// Whether a change that a device has signed, such as its join, has been returned.
    pub fn has_a_change_by(&self, device: DeviceId) -> bool {
        (self.changes.values().flatten()).any(|it| it.change.entry.author == device)
    }

    /// Whether these changes have a device's own join, by a code that the log has or that has been returned.
    pub fn show_its_join(
        &self,
        rosters: &Rosters,
        device: DeviceId,
        changes: &[StampedChange],
    ) -> bool {
        let Some(join) = changes
            .iter()
            .map(|it| &it.entry)
            .find(|it| it.author == device)
        else {
            return false;
        };
        let sponsor = join.roster().and_then(|it| it.change.sponsor());
        let returned = (self.changes.values().flatten())
            .filter_map(|it| it.change.entry.roster()?.change.new_keys());
        let logged = sponsor.and_then(|it| Some(rosters.store().principal(it)?.keys));
        (logged.into_iter().chain(returned))
            .find(|keys| Some(keys.id()) == sponsor)
            .is_some_and(|keys| {
                (rosters.verify(join.clone()))
                    .is_ok_and(|it| it.is_vouched_for(rosters.id(), &keys))
            })
    }

    /// The shared copy of a history's terms up to a position.
    pub fn followed(&mut self, terms: &LogTerms, through: Position, is_proven: bool) -> Followed {
        let begun = terms.through(through);
        let known = self.histories.iter().find(|it| it.0 == begun).cloned();
        let terms = known.unwrap_or_else(|| {
            self.histories.retain(|it| Arc::strong_count(it) > 1);
            let new = Arc::new(LogTerms(begun.to_vec()));
            self.histories.push(new.clone());
            new
        });
        Followed {
            terms,
            through,
            is_proven,
        }
    }

    /// Notes how far a device had read of a history that the log may have lost.
    pub fn keep_lost_mark(&mut self, state: &LogState, device: DeviceId, followed: &Followed) {
        let is_known = state.rosters().store().principal(device).is_some();
        if self.lost_marks.contains_key(&device) || is_known || self.take_unknown_room() {
            self.lost_marks.insert(device, followed.clone());
            let proven = followed.is_proven.then_some(followed.through);
            self.furthest_proven = self.furthest_proven.max(proven);
        }
    }

    /// Replaces a device's claims about these audiences. Its others stay. `lost_data` is its data cursor, if it has yet
    /// to follow the store's resume.
    pub fn keep_claims(
        &mut self,
        state: &LogState,
        (device, followed): (DeviceId, &Followed),
        lost_data: Option<Position>,
        audiences: impl Iterator<Item = AudienceReport>,
        now: Duration,
    ) {
        let (rosters, mut unknown) = (state.rosters(), 0);
        let audiences = Vec::from_iter(audiences);
        let lasts = audiences.iter().map(|it| (it.audience, it.roster_last));
        let mut later = Vec::from_iter(lasts.filter(|(_, last)| *last > state.tip().position));
        for mut report in audiences {
            let is_known = rosters
                .access(device, report.audience, Rosters::NOW)
                .is_some();
            if !is_known && self.claim(report.audience, device).is_none() {
                unknown += 1;
                // A device without rows counts only as a member who has been heard.
                let matters = report.copy.is_some() && unknown <= UNKNOWN_CLAIMS_A_DEVICE;
                if !(matters && self.take_unknown_room()) {
                    continue;
                }
            }
            if let Some(CopyReport { own, .. }) = &mut report.copy {
                own.sort_unstable();
                own.dedup();
                *own = own.split_off(own.len().saturating_sub(OWN_WRITES));
            }
            let former = match lost_data {
                Some(data) => report.copy.as_ref().map(|copy| {
                    let through = followed.through.min(data);
                    (
                        copy.head,
                        Followed {
                            through,
                            ..followed.clone()
                        },
                    )
                }),
                None => self
                    .claim(report.audience, device)
                    .and_then(|it| it.former.clone()),
            };
            let claim = AudienceClaim {
                former,
                followed: followed.clone(),
                roster_last: report.roster_last,
                later_rosters: match report.audience {
                    Audience::Store => std::mem::take(&mut later),
                    Audience::Circle(_) => Vec::new(),
                },
                copy: report.copy,
                at: now,
            };
            let claims = self.claims.entry(report.audience).or_default();
            claims.insert(device, claim);
        }
    }

    /// Keeps those of a device's changes that the log lacks and that can be believed. Returns how many
    /// were new.
    pub fn keep_changes(
        &mut self,
        state: &LogState,
        (device, is_admin): (DeviceId, bool),
        terms: &LogTerms,
        changes: Vec<StampedChange>,
    ) -> usize {
        let mut kept = 0;
        for change in changes {
            let (position, previous) = (change.position, change.stamp.previous);
            let Some(audience) = change.entry.roster().map(|it| it.audience) else {
                continue;
            };
            if position <= state.tip().position.max(previous)
                || self
                    .proven_change_after(audience, previous, terms)
                    .is_some()
            {
                continue;
            }
            let term = terms.through(position).last().copied();
            let (word, bytes) = match state.history().weigh_change(terms, &change) {
                Evidence::Genuine => (Word::Stamp, &mut self.changes_bytes),
                Evidence::Unstamped if is_admin => (Word::Admin, &mut self.changes_bytes),
                // Only an admin can tell which of the histories from before format 7 a position is in.
                Evidence::Unstamped if term.is_some() => {
                    (Word::Members([device].into()), &mut self.members_bytes)
                }
                Evidence::Unstamped | Evidence::False => continue,
            };
            if *bytes >= CHANGES_BYTES {
                continue;
            }
            let returned = ReturnedChange { change, term, word };
            let rivals = self.changes.entry((audience, previous)).or_default();
            let is_the_same = |it: &&mut ReturnedChange| {
                returned.is_members_word()
                    && (it.term, it.change.position, &it.change.entry)
                        == (term, position, &returned.change.entry)
            };
            if let Some(Word::Members(all)) =
                rivals.iter_mut().find(is_the_same).map(|it| &mut it.word)
            {
                let is_new = all.insert(device);
                *bytes += usize::from(is_new) * size_of::<DeviceId>();
                kept += usize::from(is_new);
            } else if !returned.is_members_word() || rivals.len() < 2 {
                *bytes += encoded_len(&returned.change);
                kept += 1;
                rivals.push(returned);
            }
        }
        kept
    }

    /// Lets go of what no audience can need any more, in a store that is not stopped.
    pub fn forget_spent(&mut self, state: &LogState) {
        (self.changes, self.changes_bytes, self.members_bytes) = Default::default();
        if !state.is_resuming(Audience::Store) {
            (self.claims).retain(|audience, _| state.is_resuming(*audience));
        }
        if self.claims.is_empty() && !self.lost_marks.is_empty() && !state.is_any_resuming() {
            *self = Self::default();
        }
    }

    fn take_unknown_room(&mut self) -> bool {
        self.unknown_claims += 1;
        self.unknown_claims <= UNKNOWN_CLAIMS
    }
}
