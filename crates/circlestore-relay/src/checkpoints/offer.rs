//! Choosing between a cover and a replay for one reader.

use circlestore_protocol::{Audience, Offer, Position, Rosters, Terms};

use super::{
    Listing,
    catalogue::{Extent, Shelf, Spoiled},
    cover::Cover,
    covers,
};
use crate::{
    Limits, Unserved,
    log::{Log, View},
    state::LogState,
    trimming::Floors,
};

/// What a reader wants an offer for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// To follow the store from a position. A jump costs it a second greeting, so must be clearly better.
    Follow(Position),
    /// To load an audience from nothing, up to a position at most.
    Load(Position),
}

/// One reader's question.
#[derive(Debug, Clone)]
pub(crate) struct Asker {
    pub audience: Audience,
    pub purpose: Purpose,
    pub terms: Terms,
    /// It has the rosters up to here, and so can verify no later manifest.
    pub roster: Position,
}

impl Log {
    /// The best cover for a reader of the audience, which is empty if a replay is better or there is no way.
    pub async fn offer(&self, mut asker: Asker) -> Result<Offer, Unserved> {
        'choice: loop {
            let (mut offer, positions) = {
                let view = self.view();
                let cover = choose(&view, &asker, &self.site.limits);
                let offer = view.offer(asker.audience, cover.last().copied());
                let is_publisher =
                    asker.audience == Audience::Store && matches!(asker.purpose, Purpose::Load(_));
                let horizon = if is_publisher { view.horizon() } else { Position::START };
                (Offer { horizon, ..offer }, positions(&cover))
            };
            for position in positions {
                let Some(record) = self.record_at(position).await? else {
                    // Another relay has raised the floors since they were read.
                    self.refresh_floors().await?;
                    asker.terms.refused.push(position);
                    continue 'choice;
                };
                offer.cover.push(record.showing(|_| true));
            }
            return Ok(offer);
        }
    }
}

impl View {
    /// An offer with no manifests yet.
    pub fn offer(&self, audience: Audience, last: Option<&Listing>) -> Offer {
        let extent = self.state.catalogue().shelf(audience).map(|shelf| shelf.extent).unwrap_or_default();
        Offer {
            audience,
            cover: Vec::new(),
            through: last.map(|it| it.through).unwrap_or_default(),
            chain: last.map(|it| it.chain).unwrap_or_default(),
            numbers: last.map(|it| it.numbers).unwrap_or_default(),
            tail_bytes: extent.sealed_bytes - last.map_or(0, |it| it.extent.sealed_bytes),
            trimmed: self.floors.trimmed(audience),
            horizon: Position::START,
        }
    }

    /// See [`Offer::horizon`]. It looks at every circle, so only whoever is about to publish a base is told.
    fn horizon(&self) -> Position {
        let listings = self.state.catalogue().shelf(Audience::Store).map_or(&[][..], |shelf| &shelf.listings);
        let latest = listings.iter().rfind(|it| it.spoiled.is_none()).map(|it| it.through.position);
        ledger_limit(&self.state, &self.floors).min(latest.unwrap_or_default())
    }
}

/// The latest position at which a ledger may start and still let every circle that has members load.
pub(crate) fn ledger_limit(state: &LogState, floors: &Floors) -> Position {
    let rosters = state.rosters();
    let has_members = |audience: Audience| {
        let roster = audience.circle().and_then(|circle| rosters.circle(circle));
        roster.is_some_and(|roster| roster.members(rosters.store(), Rosters::NOW).next().is_some())
    };
    state.catalogue().shelves().fold(Rosters::NOW, |limit, (audience, shelf)| {
        let start = floors.through(audience).max(shelf.start);
        if start < limit && has_members(audience) { start } else { limit }
    })
}

fn positions(cover: &[&Listing]) -> Vec<Position> {
    cover.iter().map(|listing| listing.position).collect()
}

fn choose<'a>(view: &'a View, asker: &Asker, limits: &Limits) -> Vec<&'a Listing> {
    let Some(shelf) = view.state.catalogue().shelf(asker.audience) else { return Vec::new() };
    let choice = Choice::new(view, shelf, asker, limits);
    let is_settled = |listing: &Listing| view.floors.stands_on(asker.audience, listing.position);
    // What was trimmed on the strength of a cover cannot be replayed, so a doubtful cover is better than none.
    let last_resort = |listing: &Listing| match listing.spoiled {
        Some(Spoiled::Disputed(_)) => is_settled(listing),
        other => other.is_none(),
    };
    let is_sound = |listing: &Listing| listing.spoiled.is_none();
    // A reader whose session has not yet reached a sound cover does better to wait for it.
    let has_no_other_way = || {
        !choice.can_replay()
            && Choice { latest: Rosters::NOW, roster: Rosters::NOW, ..choice }.best(is_sound).is_none()
    };
    choice
        .best(is_sound)
        .or_else(|| has_no_other_way().then(|| choice.best(last_resort))?)
        .unwrap_or_default()
}

struct Choice<'a, 'b> {
    view: &'a View,
    shelf: &'a Shelf,
    asker: &'b Asker,
    limits: &'b Limits,
    /// Where the reader is, and how much it has.
    position: Position,
    extent: Extent,
    /// It can replay from here or later, and must not be taken past `latest`.
    earliest: Position,
    latest: Position,
    roster: Position,
    least_saving: u64,
}

impl<'a, 'b> Choice<'a, 'b> {
    fn new(view: &'a View, shelf: &'a Shelf, asker: &'b Asker, limits: &'b Limits) -> Self {
        let (position, length, latest, least_saving) = match asker.purpose {
            Purpose::Follow(position) => {
                (position, asker.terms.length, asker.roster, limits.least_saving_bytes)
            }
            Purpose::Load(latest) => (Position::START, 0, latest, 0),
        };
        let ledger = asker.audience.circle().map(|_| asker.terms.ledger_after).filter(|it| *it > shelf.start);
        let earliest = view.floors.trimmed(asker.audience).max(ledger.unwrap_or_default());
        let extent = shelf.extent_at(length);
        Self {
            view,
            shelf,
            asker,
            limits,
            position,
            extent,
            earliest,
            latest,
            roster: asker.roster,
            least_saving,
        }
    }

    fn can_replay(&self) -> bool {
        self.position >= self.earliest
    }

    /// The cheapest cover of manifests that are `allowed`, unless a replay is as good.
    fn best(&self, allowed: impl Fn(&Listing) -> bool) -> Option<Vec<&'a Listing>> {
        let limit = std::cell::LazyCell::new(|| ledger_limit(&self.view.state, &self.view.floors));
        let is_store_base = |it: &Listing| it.from.is_none() && self.asker.audience == Audience::Store;
        let fits = |it: &&Listing| {
            allowed(it)
                && it.position <= self.roster
                && it.through.position <= self.latest
                && !self.asker.terms.refused.contains(&it.position)
                && !(is_store_base(it) && it.ledger_after > *limit)
        };
        let covers = covers(self.shelf.after(self.position).iter().filter(fits), self.position);
        let far_enough = || covers.iter().filter(|cover| cover.last().through.position >= self.earliest);
        let priced =
            far_enough().map(|cover| (cover.cost().saturating_add(self.replay(cover.last().extent)), cover));
        let (cost, whole_way) = priced.min_by_key(|(cost, _)| *cost)?;
        let beats_replay = cost.saturating_add(self.least_saving) < self.replay(self.extent);
        (beats_replay || !self.can_replay())
            .then(|| self.first_hop(far_enough()).unwrap_or(whole_way).listings())
    }

    /// For a reader that has rows and asks for hops: the furthest cover within one, or else the nearest.
    fn first_hop<'c>(
        &self,
        mut covers: impl DoubleEndedIterator<Item = Cover<'a, 'c>>,
    ) -> Option<Cover<'a, 'c>> {
        let hop = self.asker.terms.hop.filter(|_| self.position > Position::START)?;
        let nearest = covers.next()?;
        let is_within =
            |cover: &Cover<'_, '_>| cover.last().extent.writes <= self.extent.writes.saturating_add(hop);
        Some(covers.rfind(is_within).unwrap_or(nearest))
    }

    /// A write's bytes count twice, as they are neither compressed nor in the order of their keys.
    fn replay(&self, from: Extent) -> u64 {
        let (writes, bytes) = (self.shelf.extent.writes, self.shelf.extent.sealed_bytes);
        let each = (writes - from.writes).saturating_mul(self.limits.write_cost_bytes);
        each.saturating_add(2 * (bytes - from.sealed_bytes))
    }
}
