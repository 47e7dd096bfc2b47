//! Choosing the checkpoints that a trim point stands on.
//!
//! A trim point ends only at a checkpoint that has a vouch, or for which nobody could have given
//! one. But a vouch is for the digest, and nobody may open the chunks within the retention. So a
//! trim point also stands on the full checkpoints of two different users: whichever of them lies,
//! the other's full checkpoint and the log after it still lead to the true rows. One user's chunks
//! are enough only where nobody else could publish any.

use circlestore_protocol::{Audience, Epoch, Position, Role, Rosters, UserId};

use crate::state::{Listing, LogState, TrimPoints, covers, reference_history_limit};

/// Checkpoints that may stand in for an audience's writes.
pub(super) struct TrimBasis {
    /// A chain from nothing. The trim point is where it leads.
    pub load_plan: Vec<Listing>,
    /// Another user's full checkpoint, which leads further.
    pub second: Option<Listing>,
}

impl TrimBasis {
    /// The one that leads furthest, without the manifests that are `unsound`.
    pub fn best(
        state: &LogState,
        trim_points: &TrimPoints,
        audience: Audience,
        unsound: &[Position],
    ) -> Option<Self> {
        let mut settled = settled(state, trim_points, audience);
        settled.retain(|listing| !unsound.contains(&listing.position));
        let rosters = state.rosters();
        // Nobody can ever load a circle that has been given up, so no vouch is waited for.
        let is_deserted = audience
            .circle()
            .and_then(|circle| rosters.circle(circle))
            .is_some_and(|it| it.is_given_up(rosters.store(), trim_points.calendar.old));
        let may_end = |it: &Listing| {
            is_deserted
                || it.vouch.is_some_and(|vouch| vouch <= trim_points.settled())
                || !rosters.could_be_vouched(audience, it.user, it.through.position, Rosters::NOW)
        };
        let both = [
            Self::unseconded(&settled, rosters, audience, may_end),
            Self::seconded(&settled, may_end),
        ];
        both.into_iter()
            .flatten()
            .max_by_key(|trim_basis| trim_basis.load_plan.last().map(|it| it.through.position))
    }

    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.load_plan.iter().chain(&self.second)
    }

    /// The latest full checkpoint, and the latest before it by another user.
    fn seconded(settled: &[&Listing], may_end: impl Fn(&Listing) -> bool) -> Option<Self> {
        let mut full_checkpoints = settled
            .iter()
            .rev()
            .filter(|listing| listing.from.is_none() && may_end(listing));
        let second = *full_checkpoints.next()?;
        let first =
            *full_checkpoints.find(|full_checkpoint| full_checkpoint.user != second.user)?;
        Some(Self {
            load_plan: vec![first.clone()],
            second: Some(second.clone()),
        })
    }

    /// The furthest chain that nobody could second: a circle's only writer made it, or the store
    /// has no second keeper.
    fn unseconded(
        settled: &[&Listing],
        rosters: &Rosters,
        audience: Audience,
        may_end: impl Fn(&Listing) -> bool,
    ) -> Option<Self> {
        let publishers = publishers(rosters, audience);
        let stands_alone = |listing: &&Listing| match audience {
            Audience::Store => publishers.len() < 2,
            Audience::Circle(_) => publishers.iter().all(|user| *user == listing.user),
        };
        let covers = covers(
            settled.iter().copied().filter(stands_alone),
            Position::START,
            may_end,
        );
        let load_plan = covers
            .iter()
            .next_back()?
            .listings()
            .into_iter()
            .cloned()
            .collect();
        Some(Self {
            load_plan,
            second: None,
        })
    }
}

/// The users who are counted on for an audience's checkpoints. An admin is only if she has been
/// named a keeper.
fn publishers(rosters: &Rosters, audience: Audience) -> Vec<UserId> {
    let store = rosters.store();
    let Some(circle) = audience.circle() else {
        let keepers = store
            .users()
            .filter(|(_, it)| it.span.until.is_none() && it.is_keeper(Rosters::NOW));
        return keepers.map(|(user, _)| user).collect();
    };
    let roles = rosters
        .circle(circle)
        .into_iter()
        .flat_map(|roster| roster.roles(store, Rosters::NOW));
    roles
        .filter(|(_, role)| !matches!(role, Role::ReadOnly | Role::Custodian))
        .map(|(user, _)| user)
        .collect()
}

/// The listings that have stood for the retention and that no foreseeable reset would spoil, in
/// order of `through`.
fn settled<'a>(
    state: &'a LogState,
    trim_points: &TrimPoints,
    audience: Audience,
) -> Vec<&'a Listing> {
    // A trim point bars resets, so a circle gets none while the store's keeps all its writes from
    // being trimmed.
    let audience_checkpoints = state.catalogue().audience_checkpoints(audience);
    let audience_checkpoints = audience_checkpoints.filter(|it| {
        audience == Audience::Store || trim_points.through(Audience::Store) > it.start
    });
    let listings = audience_checkpoints.map_or(&[][..], |audience_checkpoints| {
        &audience_checkpoints.listings
    });
    let reference_history = if audience == Audience::Store {
        reference_history_limit(state, trim_points)
    } else {
        Rosters::NOW
    };
    let resettable = [
        earliest_ask(state.rosters(), audience),
        audience
            .circle()
            .and_then(|_| next_store_epoch(state.rosters(), trim_points)),
        trim_points.holds.get(&audience).map(|hold| hold.since),
    ];
    let resettable = resettable
        .into_iter()
        .flatten()
        .min()
        .unwrap_or(Rosters::NOW);
    let is_settled = |it: &&Listing| {
        it.position <= trim_points.calendar.old
            && it.position < resettable
            && it.voided_at.is_none()
            && (it.from.is_some() || it.reference_history_after <= reference_history)
    };
    listings.iter().filter(is_settled).collect()
}

/// Where the earliest epoch began whose key a member still waits for. It may yet be reset, and then
/// be replayed around.
fn earliest_ask(rosters: &Rosters, audience: Audience) -> Option<Position> {
    let epochs = rosters.epochs(audience)?;
    let mut asks = epochs.asks().iter();
    let (epoch, _) =
        asks.find(|(_, device)| rosters.access(*device, audience, Rosters::NOW).is_some())?;
    Some(epochs.get(*epoch)?.span.from)
}

/// Where the store's first epoch after its trim point began. A reset may yet undo what that has
/// cascaded into any circle.
fn next_store_epoch(rosters: &Rosters, trim_points: &TrimPoints) -> Option<Position> {
    let epochs = rosters.epochs(Audience::Store)?;
    let later = epochs.iter().rev().filter(|it| it.epoch > Epoch(0));
    let starts = later.map(|it| it.span.from);
    starts
        .take_while(|start| *start > trim_points.through(Audience::Store))
        .last()
}
