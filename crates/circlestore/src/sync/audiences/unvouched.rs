//! Whether this device's rows of the store rest on one other user's word.
//!
//! They do once it has loaded a checkpoint that could have had a vouch, and had none. If that was false, the device
//! agrees with the same publisher's next ones. So it must not count as a second user: it does not vouch, and it
//! publishes nothing that she could vouch for. That ends when it reads a vouch for rows that it has had, loads a
//! checkpoint that has one, or reads the log again.

use circlestore_protocol::{Audience, Offer, Position, UserId, Vouch};

use crate::{
    Result,
    storage::{Agreed, Database, Sql},
    sync::{batch::Batch, inbound::messages::Verified, signal::Signal},
};

/// Such a checkpoint that the rows have been loaded from.
const LOADED: &str = "loaded without a vouch";
/// Such a checkpoint that the load under way ends with.
const LOADING: &str = "loading without a vouch";

fn get(database: &Database, record: &'static str) -> Result<Option<Agreed>> {
    Ok(database.get::<Option<Agreed>>(record)?.flatten())
}

/// The user on whose word alone the rows rest, if any.
pub(in crate::sync) fn believed_user(database: &Database) -> Result<Option<UserId>> {
    Ok(get(database, LOADED)?.map(|it| it.publisher))
}

/// Notes that a load of the store begins, which ends with the manifest `last`.
pub(in crate::sync) fn begin_load(
    batch: &Batch<'_>,
    offer: &Offer,
    last: &Verified,
    has_vouch: bool,
) -> Result<()> {
    let unvouched = lacking_a_vouch(batch, offer.trimmed, last).filter(|_| !has_vouch);
    batch.database.put(LOADING, &unvouched)
}

/// The manifest, if it is another user's and a third could vouch for it.
///
/// Nobody can for the rows that the log goes on from, where it was trimmed or restored. Every newcomer starts from
/// those, and if none of them vouched, the log would never be trimmed again.
fn lacking_a_vouch(
    batch: &Batch<'_>,
    trimmed: Position,
    (position, entry): &Verified,
) -> Option<Agreed> {
    let (sync_state, manifest) = (&*batch.sync_state, entry.write()?.manifest()?);
    let (rosters, pin) = (&sync_state.rosters, manifest.through);
    let publisher = sync_state.user_of(entry.author)?;
    let is_from_source = rosters
        .latest_resume(Audience::Store)
        .is_some_and(|it| it.resume.source == Some(entry.author) && it.resume.cut == trimmed);
    let is_start_of_log =
        batch.database.progress().data.position < trimmed && (pin <= trimmed || is_from_source);
    let lacks_one = !is_start_of_log
        && sync_state.user_of(batch.identity.id()) != Some(publisher)
        && rosters.could_be_vouched(Audience::Store, publisher, pin, *position);
    lacks_one.then(|| Agreed {
        vouch: Vouch {
            manifest: *position,
            entry: entry.digest(),
        },
        publisher,
        pin,
        is_full_checkpoint: manifest.from.is_none(),
    })
}

/// Notes that the load is in view. Its digest covers all the rows, so it no longer matters what they rested on before.
pub(in crate::sync) fn finish_load(database: &Database) -> Result<()> {
    database.put(LOADED, &get(database, LOADING)?)?;
    database.forget(LOADING)
}

/// For a device that reads the store again from its start.
pub(super) fn forget(database: &Database) -> Result<()> {
    database.forget(LOADED)
}

/// Takes in a vouch of the store, while its manifest is still among those that wait for one.
pub(in crate::sync) fn read_vouch(
    batch: &mut Batch<'_>,
    vouch: &Vouch,
    voucher: UserId,
) -> Result<()> {
    let Some(loaded) = get(batch.database, LOADED)? else {
        return Ok(());
    };
    let witnessed = &mut batch.database.progress_mut().checkpoint_state.witnessed;
    let confirmed = (witnessed.waiting().chain([loaded]))
        .find(|it| it.vouch == *vouch && it.publisher != voucher);
    let Some(confirmed) = confirmed else {
        return Ok(());
    };
    // A false row may have been overwritten since an earlier pin.
    witnessed.forget_before(confirmed.pin);
    batch.signals.push(Signal::VouchMayBeDue(Audience::Store));
    batch
        .signals
        .push(Signal::CheckpointMayBeDue(Audience::Store));
    forget(batch.database)
}
