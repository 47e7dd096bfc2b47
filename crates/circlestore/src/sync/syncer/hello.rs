//! What a `Hello` says of how far the device has read, and of what it would load.

use circlestore_protocol::{
    Audience, CircleClaim, OfferTerms, Position,
    message::{Hello, ToRelay},
};

use crate::{
    Result,
    sync::{
        connection::greeting::{Cursors, Greeting},
        replica::Replica,
    },
};

/// Starts a session from these cursors.
pub(super) fn say(replica: &mut Replica, greeting: &Greeting, cursors: Cursors) {
    replica.session.hello(cursors.data.position);
    let hello = sign(replica, greeting, cursors);
    replica.session.outgoing.push(ToRelay::Hello(hello));
}

/// One under the device's own keys.
pub(super) fn sign(replica: &Replica, greeting: &Greeting, cursors: Cursors) -> Box<Hello> {
    greeting.hello(replica.device.store(), &replica.identity, cursors)
}

/// The cursors as they stand.
pub(super) fn cursors(replica: &Replica, greeting: &Greeting) -> Result<Cursors> {
    let sync_state = &replica.sync_state;
    let progress = (replica.device.lock()).read(|database| Ok(database.progress().clone()))?;
    let terms = sync_state.terms(Audience::Store, &progress.chain, Position::START);
    let roster = progress.roster.position;
    Ok(Cursors {
        roster: progress.roster,
        data: (sync_state.rereading).map_or(progress.data, |it| it.downloaded),
        terms: to_state(replica, terms)?.filter(|_| !sync_state.has_begun_rereading()),
        // What has only been downloaded has decided none of the device's own entries.
        own_after: if replica.session.receipts.lacks_receipts() || sync_state.has_begun_rereading()
        {
            Some(Position::START)
        } else {
            progress.identity.unlisted_since()
        },
        // A relay takes a device with no cursor for a new one, and does not ask.
        circles: (roster == Position::START || greeting.must_name_circles(roster))
            .then(|| claims(replica)),
    })
}

/// As they will be once the store's load is in view, if there is one.
pub(super) fn cursors_after_the_load(
    replica: &Replica,
    greeting: &Greeting,
) -> Result<Option<Cursors>> {
    let Some(transfer) = replica.sync_state.transfers.get(&Audience::Store) else {
        return Ok(None);
    };
    let terms = OfferTerms {
        length: transfer.chain.head().length,
        ..OfferTerms::default()
    };
    Ok(Some(Cursors {
        data: transfer.through,
        terms: to_state(replica, terms)?,
        ..cursors(replica, greeting)?
    }))
}

/// As if the device had read nothing.
pub(super) fn cursors_at_the_start(replica: &Replica) -> Cursors {
    Cursors {
        circles: Some(claims(replica)),
        ..Cursors::default()
    }
}

fn claims(replica: &Replica) -> Vec<CircleClaim> {
    let user = replica.sync_state.user_of(replica.identity.id());
    user.map_or(Vec::new(), |it| replica.sync_state.rosters.claims_of(it))
}

/// A device that would sooner replay is offered checkpoints once it cannot, and may have to refuse some.
fn to_state(replica: &Replica, terms: OfferTerms) -> Result<Option<OfferTerms>> {
    // The latest checkpoints are sealed with keys that a device on hold lacks.
    let may_load = replica.rules.load
        && !replica.sync_state.is_replaying
        && !replica.is_on_hold(Audience::Store);
    // A consumer of the change feed would miss the writes that a load passes over.
    let may_load =
        may_load && !(replica.device.lock()).read(|it| Ok(it.rows().is_store_fed()?))?;
    Ok(Some(terms).filter(|terms| may_load || terms.only_trim_point || !terms.refused.is_empty()))
}
