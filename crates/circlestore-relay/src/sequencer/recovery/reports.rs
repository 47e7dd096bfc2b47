//! What devices have reported, as far as it can be believed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::{
    Audience, AudienceReport, CopyReport, DeviceId, Head, LogTerms, Position, Rosters,
    StampedChange, Term,
};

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
    /// If not, an admin's device has only said so, and nobody has checked its signature.
    pub is_genuine: bool,
}

#[derive(Default)]
pub(super) struct Reports {
    claims: BTreeMap<Audience, BTreeMap<DeviceId, AudienceClaim>>,
    /// How far each device had read before it followed a resume.
    lost_marks: BTreeMap<DeviceId, Followed>,
    /// Each under its roster and the position of the change before it. Several histories may continue
    /// from there.
    changes: BTreeMap<(Audience, Position), Vec<ReturnedChange>>,
    /// Thousands of devices report the same few.
    histories: Vec<Arc<LogTerms>>,
    unknown_claims: usize,
    changes_bytes: usize,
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

    /// The devices that had not followed the latest resume when they first reported.
    pub fn lost_marks(&self) -> &BTreeMap<DeviceId, Followed> {
        &self.lost_marks
    }

    /// The change that came after `previous` in one history of a roster.
    pub fn change_after(
        &self,
        audience: Audience,
        previous: Position,
        terms: &LogTerms,
    ) -> Option<&ReturnedChange> {
        let candidates = self.changes.get(&(audience, previous))?.iter();
        // If there are two, a resume between them has left the earlier out.
        (candidates.filter(|it| terms.through(it.change.position).last() == it.term.as_ref()))
            .max_by_key(|it| it.change.position)
    }

    /// The unbroken run of changes that continues a roster of the log in one history.
    pub fn run_of<'a>(
        &'a self,
        audience: Audience,
        rosters: &Rosters,
        terms: &'a LogTerms,
    ) -> impl Iterator<Item = &'a ReturnedChange> + use<'a> {
        let last = rosters.chain(audience).map(|it| it.last());
        let first = self.change_after(audience, last.unwrap_or_default(), terms);
        std::iter::successors(first, move |it| {
            self.change_after(audience, it.change.position, terms)
        })
    }

    /// The audiences for which some change has been returned. One may be named several times in a row.
    pub fn changed_audiences(&self) -> impl Iterator<Item = Audience> {
        self.changes.keys().map(|(audience, _)| *audience)
    }

    /// The positions of all the changes that have been returned.
    pub fn changed_positions(&self) -> impl Iterator<Item = Position> {
        self.changes.values().flatten().map(|it| it.change.position)
    }

    /// Whether a change that a device has signed, such as its join, has been returned.
    pub fn has_a_change_by(&self, device: DeviceId) -> bool {
        (self.changes.values().flatten()).any(|it| it.change.entry.author == device)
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
        (terms, is_admin): (&LogTerms, bool),
        changes: Vec<StampedChange>,
    ) -> usize {
        let mut kept = 0;
        for change in changes {
            let (position, previous) = (change.position, change.stamp.previous);
            let Some(audience) = change.entry.roster().map(|it| it.audience) else {
                continue;
            };
            if position <= state.tip().position.max(previous)
                || self.changes_bytes >= CHANGES_BYTES
                || self.change_after(audience, previous, terms).is_some()
            {
                continue;
            }
            let is_genuine = match state.history().weigh_change(terms, &change) {
                Evidence::Genuine => true,
                Evidence::Unstamped if is_admin => false,
                Evidence::Unstamped | Evidence::False => continue,
            };
            self.changes_bytes += encoded_len(&change);
            kept += 1;
            let returned = ReturnedChange {
                term: terms.through(position).last().copied(),
                change,
                is_genuine,
            };
            let rivals = self.changes.entry((audience, previous)).or_default();
            rivals.push(returned);
        }
        kept
    }

    /// Lets go of what no audience can need any more, in a store that is not stopped.
    pub fn forget_spent(&mut self, state: &LogState) {
        (self.changes, self.changes_bytes) = Default::default();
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
