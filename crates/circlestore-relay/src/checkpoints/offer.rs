//! Choosing between a load plan and a replay for one reader.

use circlestore_protocol::{Audience, Offer, OfferTerms, Position, Rosters, UserId};

use crate::{
    Limits, Unserved,
    limits::ReadLane,
    log::{LogView, StoreLog},
    state::{AudienceCheckpoints, Extent, Listing, covers, reference_history_limit},
};

/// What a reader wants an offer for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum OfferPurpose {
    /// To follow the store from a position. A load costs it a second greeting, so must be better by
    /// `least_saving`, in bytes of checkpoint.
    Follow { from: Position, least_saving: u64 },
    /// To load an audience from nothing, up to a position at most.
    Load(Position),
    /// To take a circle from one position to another at most, if that saves as much.
    Shortcut {
        from: Position,
        latest: Position,
        least_saving: u64,
    },
}

/// One reader's question.
#[derive(Debug, Clone)]
pub(crate) struct OfferRequest {
    pub reader: UserId,
    pub audience: Audience,
    pub purpose: OfferPurpose,
    pub terms: OfferTerms,
    /// It has the rosters up to here, and so can verify no later manifest or vouch.
    pub roster: Position,
}

/// The best cover for a reader of the audience, which is empty if a replay is better or there
/// is no way.
pub(crate) async fn make_offer(log: &StoreLog, mut asker: OfferRequest) -> Result<Offer, Unserved> {
    'choice: loop {
        let (mut offer, positions, vouch) = {
            let view = log.view();
            let load_plan = choose(&view, &asker, log.context().limits());
            let offer = bare_offer(&view, asker.audience, load_plan.last().copied());
            let is_publisher =
                asker.audience == Audience::Store && matches!(asker.purpose, OfferPurpose::Load(_));
            let horizon = if is_publisher {
                horizon(&view)
            } else {
                Position::START
            };
            let ask_again_at = load_plan
                .is_empty()
                .then(|| later_chance(&view, &asker, log.context().limits()))
                .flatten();
            let vouch = load_plan
                .last()
                .and_then(|it| it.vouch)
                .filter(|it| *it <= asker.roster);
            (
                Offer {
                    horizon,
                    ask_again_at,
                    ..offer
                },
                positions(&load_plan),
                vouch,
            )
        };
        for position in positions.iter().copied().chain(vouch) {
            let Some(record) = log.shared_record_at(position, ReadLane::Urgent).await? else {
                // Another relay has raised the trim points since they were read.
                log.refresh_trim_points().await?;
                let manifest = if Some(position) == vouch {
                    positions.last()
                } else {
                    Some(&position)
                };
                asker.terms.refused.extend(manifest);
                continue 'choice;
            };
            offer.load_plan.push(record.showing(|_| true));
        }
        offer.vouch = vouch.and_then(|_| offer.load_plan.pop());
        return Ok(offer);
    }
}

/// Whether [`StoreLog::offer`] would have checkpoints for this reader.
pub(crate) fn has_load_plan(view: &LogView, asker: &OfferRequest, limits: &Limits) -> bool {
    !choose(view, asker, limits).is_empty()
}

/// The position of the latest manifest or vouch of the checkpoints that lead beyond `after`.
pub(crate) fn latest_checkpoint_entry(
    view: &LogView,
    audience: Audience,
    after: Position,
) -> Position {
    let checkpoints = view.state.catalogue().audience_checkpoints(audience);
    let listings = checkpoints.into_iter().flat_map(|it| it.after(after));
    let entries = listings.map(|listing| listing.vouch.unwrap_or(listing.position));
    entries.max().unwrap_or_default()
}

/// A reader that is before this position cannot replay the audience. The writes have been trimmed,
/// or lost, or a roster has forgotten how to check them, or the store started with rows that no write holds.
pub(crate) fn replays_from(view: &LogView, audience: Audience) -> Position {
    let first_rows = view.state.catalogue().first_rows(audience);
    let first_pin = first_rows.map_or(Position::START, |(pin, _)| pin);
    let checkpoints = view.state.catalogue().audience_checkpoints(audience);
    let horizon = match audience {
        Audience::Store => view.state.highest_horizon(),
        Audience::Circle(_) => Some(view.state.rosters().horizon(audience))
            .filter(|horizon| checkpoints.is_some_and(|it| it.start < *horizon))
            .unwrap_or_default(),
    };
    let bounds = [first_pin, view.state.cut(audience), horizon];
    (bounds.into_iter()).fold(view.trim_points.trimmed(audience), Position::max)
}

/// An offer with no manifests yet.
pub(crate) fn bare_offer(view: &LogView, audience: Audience, last: Option<&Listing>) -> Offer {
    let extent = view
        .state
        .catalogue()
        .audience_checkpoints(audience)
        .map(|audience_checkpoints| audience_checkpoints.extent)
        .unwrap_or_default();
    Offer {
        audience,
        load_plan: Vec::new(),
        vouch: None,
        ask_again_at: None,
        through: last.map(|it| it.through).unwrap_or_default(),
        chain: last.map(|it| it.chain).unwrap_or_default(),
        numbers: last.map(|it| it.numbers).unwrap_or_default(),
        tail_bytes: extent.sealed_bytes - last.map_or(0, |it| it.extent.sealed_bytes),
        trimmed: replays_from(view, audience),
        horizon: Position::START,
    }
}

/// See [`Offer::horizon`]. It looks at every circle, so only whoever is about to publish a full
/// checkpoint is told.
fn horizon(view: &LogView) -> Position {
    let listings = view
        .state
        .catalogue()
        .audience_checkpoints(Audience::Store)
        .map_or(&[][..], |audience_checkpoints| {
            &audience_checkpoints.listings
        });
    let latest = listings
        .iter()
        .rfind(|it| it.voided_at.is_none())
        .map(|it| it.through.position);
    let limit = reference_history_limit(&view.state, &view.trim_points);
    limit.min(latest.unwrap_or_default())
}

fn positions(load_plan: &[&Listing]) -> Vec<Position> {
    load_plan.iter().map(|listing| listing.position).collect()
}

fn choose<'a>(view: &'a LogView, asker: &OfferRequest, limits: &Limits) -> Vec<&'a Listing> {
    let Some(audience_checkpoints) = view.state.catalogue().audience_checkpoints(asker.audience)
    else {
        return Vec::new();
    };
    Choice::new(view, audience_checkpoints, asker, limits)
        .best()
        .unwrap_or_default()
}

/// For a reader that is offered nothing and cannot replay: how far it must have read for that to
/// change, if it will.
///
/// A session that is still being sent old blocks, as after a restart, has not reached the
/// checkpoint that the log was trimmed for. An empty offer alone would tell its device that there
/// is none.
fn later_chance(view: &LogView, asker: &OfferRequest, limits: &Limits) -> Option<Position> {
    let choice = Choice::new(
        view,
        view.state
            .catalogue()
            .audience_checkpoints(asker.audience)?,
        asker,
        limits,
    );
    if choice.can_replay() {
        return None;
    }
    let load_plan = choice.at_the_head().best().unwrap_or_default();
    let needed = load_plan
        .iter()
        .map(|it| it.vouch.unwrap_or(it.position))
        .max();
    // The trim points are shared, so they can stand on entries that this relay has yet to read
    // itself.
    needed.or(Some(view.trim_points.settled()).filter(|it| *it > view.state.tip().position))
}

#[derive(Clone, Copy)]
struct Choice<'a, 'b> {
    view: &'a LogView,
    audience_checkpoints: &'a AudienceCheckpoints,
    asker: &'b OfferRequest,
    limits: &'b Limits,
    /// Where the reader is, and how much it has.
    position: Position,
    extent: Extent,
    /// It can replay from here or later, and must not be taken past `latest`.
    earliest: Position,
    latest: Position,
    roster: Position,
    least_saving: u64,
    /// The reader takes a lone keeper's word even if she may vouch.
    takes_keepers_word: bool,
}

impl<'a, 'b> Choice<'a, 'b> {
    fn new(
        view: &'a LogView,
        audience_checkpoints: &'a AudienceCheckpoints,
        asker: &'b OfferRequest,
        limits: &'b Limits,
    ) -> Self {
        let (position, length, latest, least_saving) = match asker.purpose {
            OfferPurpose::Follow { from, least_saving } => {
                (from, asker.terms.length, asker.roster, least_saving)
            }
            OfferPurpose::Shortcut {
                from,
                latest,
                least_saving,
            } => (from, asker.terms.length, latest, least_saving),
            OfferPurpose::Load(latest) => (Position::START, 0, latest, 0),
        };
        let reference_history = asker
            .audience
            .circle()
            .map(|_| asker.terms.reference_history_after)
            .filter(|it| *it > audience_checkpoints.start);
        let earliest =
            replays_from(view, asker.audience).max(reference_history.unwrap_or_default());
        let extent = audience_checkpoints.extent_at(length);
        Self {
            view,
            audience_checkpoints,
            asker,
            limits,
            position,
            extent,
            earliest,
            latest,
            roster: asker.roster,
            least_saving,
            takes_keepers_word: false,
        }
    }

    fn can_replay(&self) -> bool {
        self.position >= self.earliest
    }

    /// Whether the reader will take the state that this manifest claims.
    fn may_end_with(&self, listing: &Listing) -> bool {
        let (audience, trim_points) = (self.asker.audience, &self.view.trim_points);
        // The log was trimmed on one user's word while there was no other. Whoever has come since
        // has no choice, but is given only the trim point's own checkpoint, so that all of them
        // start from the same rows.
        let is_only_way = self.position < trim_points.trimmed(audience)
            && trim_points.stands_on(audience, listing.position)
            && listing.through.position >= trim_points.through(audience)
            && !self.rosters().needs_vouch(
                audience,
                listing.user,
                listing.through.position,
                listing.position,
            );
        // Nobody can vouch for the rows that a store started with, or replay them. They are the
        // founder's word, as the schema is.
        let first_rows = self.view.state.catalogue().first_rows(audience);
        let is_start = first_rows.is_some_and(|(_, manifest)| manifest == listing.position);
        let is_vouched = listing.vouch.is_some_and(|vouch| vouch <= self.roster);
        let (reader, pin) = (self.asker.reader, listing.through.position);
        let is_from_source = self.view.state.source_checkpoint(audience) == Some(listing.position)
            && (self.rosters()).may_load_from_source(
                audience,
                listing.publisher,
                pin,
                self.position,
            );
        let is_keepers_word = self.takes_keepers_word
            && !(self.rosters()).needs_vouch(audience, listing.user, pin, Rosters::NOW);
        is_only_way
            || is_keepers_word
            || is_start
            || is_from_source
            || is_vouched
            || self
                .rosters()
                .may_load_unvouched(reader, audience, listing.user, pin)
    }

    fn rosters(&self) -> &Rosters {
        self.view.state.rosters()
    }

    /// The same choice for a reader that has been sent the whole log.
    fn at_the_head(&self) -> Self {
        Self {
            latest: Rosters::NOW,
            roster: Rosters::NOW,
            ..*self
        }
    }

    /// The same choice among the checkpoints that go no further than the audience's latest resume, if the reader asks.
    fn up_to_the_resume(&self) -> Option<Self> {
        let OfferRequest {
            audience, terms, ..
        } = self.asker;
        let resumed = (self.rosters().latest_resume(*audience))
            .filter(|_| terms.refused.contains(&OfferTerms::PAST_THE_RESUME))?;
        let source = self.view.state.source_checkpoint(*audience);
        let mut listings = self.audience_checkpoints.listings.iter();
        let pin =
            listings.find_map(|it| (Some(it.position) == source).then_some(it.through.position));
        let latest = self
            .latest
            .min(resumed.resume.cut.max(pin.unwrap_or_default()));
        Some(Self { latest, ..*self })
    }

    fn best(&self) -> Option<Vec<&'a Listing>> {
        if let Some(plan) = self.up_to_the_resume().map(|it| it.cheapest())
            && (plan.is_some() || self.can_replay())
        {
            return plan;
        }
        self.cheapest().or_else(|| match self.asker.audience {
            Audience::Store => self.on_keepers_word(),
            Audience::Circle(_) => Some(vec![self.last_resort()?]),
        })
    }

    /// A lone keeper's checkpoints with no vouch, for an admin who can neither replay nor load any that has one.
    fn on_keepers_word(&self) -> Option<Vec<&'a Listing>> {
        // The trim points can stand on a vouch that this relay has yet to read.
        let has_read_vouches = self.view.trim_points.settled() <= self.view.state.tip().position;
        let is_stranded =
            !self.can_replay() && has_read_vouches && self.at_the_head().cheapest().is_none();
        let choice = Self {
            takes_keepers_word: true,
            ..*self
        };
        is_stranded.then(|| choice.cheapest())?
    }

    /// A full checkpoint on its publisher's word, for a circle that nobody else can have loaded.
    ///
    /// It is the earliest that the reader has not found false, so that all readers start from the
    /// same one, however many she publishes.
    fn last_resort(&self) -> Option<&'a Listing> {
        let OfferRequest {
            audience, terms, ..
        } = self.asker;
        let trim_points = &self.view.trim_points;
        let trimmed = trim_points.trimmed(*audience);
        let is_stranded = terms.last_resort
            && self.position < trimmed
            && terms
                .refused
                .iter()
                .any(|it| trim_points.stands_on(*audience, *it))
            && self.at_the_head().cheapest().is_none();
        if !is_stranded {
            return None;
        }
        let mut listings = self
            .audience_checkpoints
            .after(trim_points.through(*audience))
            .iter();
        let earliest = listings.find(|it| {
            let pin = it.through.position;
            it.from.is_none()
                && it.voided_at.is_none()
                && pin >= self.earliest
                && !terms.refused.contains(&it.position)
                && self
                    .rosters()
                    .was_only_member(*audience, it.user, trimmed, pin)
        })?;
        (earliest.position <= self.roster && earliest.through.position <= self.latest)
            .then_some(earliest)
    }

    /// The cheapest load plan, unless a replay is as good.
    fn cheapest(&self) -> Option<Vec<&'a Listing>> {
        let limit = std::cell::LazyCell::new(|| {
            reference_history_limit(&self.view.state, &self.view.trim_points)
        });
        let is_store_full_checkpoint =
            |it: &Listing| it.from.is_none() && self.asker.audience == Audience::Store;
        // The limit falls when someone comes back to a deserted circle. That circle may then be unable
        // to load, but it must not take the only route to the store away from everyone.
        let is_indispensable = |it: &Listing| {
            let is_from_source =
                self.view.state.source_checkpoint(Audience::Store) == Some(it.position);
            !self.can_replay()
                && (is_from_source
                    || (self.view.trim_points).stands_on(Audience::Store, it.position))
        };
        let fits = |it: &&Listing| {
            it.voided_at.is_none()
                && (!self.asker.terms.only_trim_point
                    || self
                        .view
                        .trim_points
                        .stands_on(self.asker.audience, it.position))
                && it.position <= self.roster
                && it.through.position <= self.latest
                && !self.asker.terms.refused.contains(&it.position)
                && !(is_store_full_checkpoint(it)
                    && it.reference_history_after > *limit
                    && !is_indispensable(it))
        };
        let covers = covers(
            self.audience_checkpoints
                .after(self.position)
                .iter()
                .filter(fits),
            self.position,
            |it| self.may_end_with(it),
        );
        let far_enough = || {
            covers
                .iter()
                .filter(|load_plan| load_plan.last().through.position >= self.earliest)
        };
        let priced = far_enough().map(|load_plan| {
            (
                load_plan
                    .cost()
                    .saturating_add(self.replay(load_plan.last().extent)),
                load_plan,
            )
        });
        let (cost, cheapest) = priced.min_by_key(|(cost, _)| *cost)?;
        let beats_replay = cost.saturating_add(self.least_saving) < self.replay(self.extent);
        (beats_replay || !self.can_replay()).then(|| cheapest.listings())
    }

    /// A write's bytes count twice, as they are neither compressed nor in the order of their keys.
    fn replay(&self, from: Extent) -> u64 {
        let (writes, bytes) = (
            self.audience_checkpoints.extent.writes,
            self.audience_checkpoints.extent.sealed_bytes,
        );
        let each = (writes - from.writes).saturating_mul(self.limits.write_cost_bytes);
        each.saturating_add(2 * (bytes - from.sealed_bytes))
    }
}
