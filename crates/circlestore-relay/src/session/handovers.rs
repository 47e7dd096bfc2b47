//! Who may deposit, fetch and drop a [hand-over](circlestore_protocol::handover).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use circlestore_protocol::{
    Chunk, DeviceId, Hash, PublicKeys, Rosters, StoreId, UserId, Wrap,
    codec::decode,
    file::{self, FileId, short_hash},
    handover::{self, HandoverReply, HandoverRequest, ListedParcel, Parcel},
    message::{CloseReason, ToDevice, ToRelay},
};
use futures_util::{Stream, StreamExt};

use super::{Caller, End, outlet::Outlet};
use crate::{
    engine::EngineError,
    log::{Label, Note, ParcelIndex, StoreLog},
    open_stores::OpenStores,
};

/// What a parcel, a claim or a chunk costs its user's budget for files at least.
const LEAST_CHARGE: usize = 16 << 10;

type Answer = Result<HandoverReply, EngineError>;

/// Answers a request in the session of a device.
pub(super) async fn answer(
    log: Arc<StoreLog>,
    device: DeviceId,
    request: HandoverRequest,
) -> HandoverReply {
    let answer = match request {
        HandoverRequest::Deposit(bytes) => deposit(&log, bytes, &mut BTreeSet::new()).await,
        HandoverRequest::List { must_be_fresh } => list(&log, device, must_be_fresh).await,
        HandoverRequest::Get(hash) => get(&log, device, hash).await,
        HandoverRequest::Forward(hash, wraps) => forward(&log, device, hash, wraps).await,
        HandoverRequest::Drop(hashes) => drop_settled(&log, device, hashes).await,
        HandoverRequest::Forbid(users, devices) => forbid(&log, device, &users, &devices).await,
        // A device with a session uploads its files as it does any others.
        HandoverRequest::Chunk(..) => Ok(HandoverReply::Refused),
    };
    or_later(&log, answer)
}

/// The whole connection of a revoked device that delivers its parcels, and their files. It is told nothing else.
pub(super) async fn serve_courier(
    stores: &OpenStores,
    (caller, first): (&Caller, &mut Bytes),
    (id, mut request): (StoreId, HandoverRequest),
    mut incoming: impl Stream<Item = Bytes> + Unpin,
    outlet: &mut Outlet<'_>,
) -> Result<(), End> {
    let store = outlet.await_opening(stores.find(id)).await?;
    let store = store.ok_or(CloseReason::UnknownStore)?;
    let (log, context, mut files) = (&store.log, store.log.context(), BTreeSet::new());
    loop {
        let answer = match request {
            HandoverRequest::Deposit(bytes) => deposit(log, bytes, &mut files).await,
            HandoverRequest::Chunk(file, bytes) if files.contains(&file) => {
                keep_chunk(log, file, bytes).await
            }
            _ => return Err(CloseReason::BadMessage.into()),
        };
        let reply = or_later(log, answer);
        // It is no stranger any more, so it may send further large messages, and gives up a stranger's place.
        if reply != HandoverReply::Refused {
            caller.get_or_init(|| (id, None));
            *first = Bytes::new();
        }
        outlet.send(&ToDevice::Handover(reply)).await?;
        outlet.flush().await?;
        let next = (context.host()).within(context.limits().handshake(), incoming.next());
        let message = next.await.ok_or(CloseReason::Unavailable)?;
        let message = message.ok_or(End::Silent)?;
        let rate = log.rates().of(None);
        rate.pace_message(message.len(), context, id).await;
        request = match decode(&message) {
            Ok(ToRelay::Handover(_, request)) => request,
            _ => return Err(CloseReason::BadMessage.into()),
        };
    }
}

fn or_later(log: &StoreLog, answer: Answer) -> HandoverReply {
    answer.unwrap_or_else(|error| {
        tracing::warn!(store = %log.id(), %error, "a request about a hand-over has failed");
        HandoverReply::Later
    })
}

/// The user whose parcel it is, if her device has signed it and was shut out of its audience within the retention.
/// Nothing here depends on what has happened in the circle since, so the answer tells her nothing about that.
fn sender_of(log: &StoreLog, parcel: &Parcel) -> Option<UserId> {
    let (view, envelope) = (log.view(), &parcel.envelope);
    let rosters = view.state.rosters();
    let device = rosters.store().principal(envelope.device)?;
    let shut_out = rosters.last_shut_out(envelope.device, envelope.audience)?;
    let is_sound = shut_out > view.trim_points.settled()
        && envelope.files.len() <= handover::PARCEL_FILES
        && envelope.files.iter().all(|it| it.uploader == device.user);
    let (keys, user) = (device.keys, device.user);
    drop(view);
    (is_sound && parcel.is_signed_by(log.id(), &keys)).then_some(user)
}

/// A device that is reinstated may hand over again.
fn is_forbidden(index: &ParcelIndex, rosters: &Rosters, device: DeviceId) -> bool {
    index.forbidden.contains(&device) && rosters.store().acting_user(device, Rosters::NOW).is_err()
}

/// Whether the store and the user's budget have room for so many more bytes.
fn spend(log: &StoreLog, user: UserId, bytes: usize) -> bool {
    let (context, rate) = (log.context(), log.rates().of(Some(user)));
    let now = context.host().now();
    context.restricted().refusal(log.id(), now).is_none()
        && rate.charge_file(bytes.max(LEAST_CHARGE), 2, context.limits(), now)
}

/// Adds the parcel's files to `files`.
async fn deposit(log: &StoreLog, bytes: Bytes, files: &mut BTreeSet<FileId>) -> Answer {
    let parcel = (bytes.len() <= handover::PARCEL_BYTES).then(|| decode::<Parcel>(&bytes));
    let Some((user, Parcel { envelope, .. })) =
        (parcel.and_then(Result::ok)).and_then(|it| Some((sender_of(log, &it)?, it)))
    else {
        return Ok(HandoverReply::Refused);
    };
    let mut index = log.parcel_index(false).await?;
    if is_forbidden(&index, log.view().state.rosters(), envelope.device) {
        return Ok(HandoverReply::Refused);
    }
    let hash = StoreLog::parcel_hash(user, &bytes);
    let others = (index.parcels.iter()).filter(|(other, it)| it.user == user && **other != hash);
    let (count, held) = others.fold((0, 0), |(count, held), it| (count + 1, held + it.1.bytes));
    if count >= handover::USER_PARCELS
        || held + bytes.len() > handover::USER_BYTES
        || !spend(log, user, bytes.len() + envelope.files.len() * LEAST_CHARGE)
    {
        return Ok(HandoverReply::Later);
    }
    // The claims come first, so that whoever is given the parcel can fetch its files.
    let mut chunks = Vec::new();
    for id in &envelope.files {
        log.file(*id).note(Note::Claim(envelope.audience)).await?;
        let held = log.file(*id).hold_chunks().await?.into_iter();
        let hashes = held.map(|it| short_hash(it.chunk.hash));
        chunks.push(hashes.take(file::CHUNKS).collect());
    }
    log.keep_parcel(&mut index, user, bytes).await?;
    files.extend(envelope.files);
    tracing::debug!(store = %log.id(), device = %envelope.device, "a write has been handed over");
    Ok(HandoverReply::Kept(chunks))
}

/// A parcel's recipients could send it again, so only the chunks that the file's index lists are taken.
async fn keep_chunk(log: &StoreLog, id: FileId, bytes: Bytes) -> Answer {
    let (file, hash) = (log.file(id), Chunk::of(&bytes).hash);
    let lists_it = |index: Bytes| file::hashes_in(&index).any(|it| it == hash);
    if bytes.len() > file::SEALED_CHUNK_BYTES
        || hash != id.index && !file.chunk(id.index).await?.is_some_and(lists_it)
    {
        return Ok(HandoverReply::Refused);
    }
    if !spend(log, id.uploader, bytes.len()) {
        return Ok(HandoverReply::Later);
    }
    file.put_chunk(bytes).await.map(|()| HandoverReply::Done)
}

/// A parcel's label, if it is for this device. Its author could not know who has left since, so the relay narrows the
/// recipients to those who remain.
fn label_for<'a>(
    index: &'a ParcelIndex,
    rosters: &Rosters,
    hash: Hash,
    device: DeviceId,
) -> Option<&'a Label> {
    let label = index.parcels.get(&hash)?;
    (index.has_wrap(hash, device) && rosters.receives_handovers(device, label.audience))
        .then_some(label)
}

async fn list(log: &StoreLog, device: DeviceId, must_be_fresh: bool) -> Answer {
    let index = log.parcel_index(must_be_fresh).await?;
    let view = log.view();
    let (rosters, mut present) = (view.state.rosters(), BTreeMap::new());
    let own = |hash: &Hash| Some((*hash, label_for(&index, rosters, *hash, device)?));
    let mut own = Vec::from_iter(index.parcels.keys().filter_map(own));
    own.sort_by_key(|it| it.1.at_ms);
    let listed = own.into_iter().map(|(hash, label)| {
        let present = present.entry(label.audience).or_insert_with(|| {
            Vec::from_iter(
                rosters
                    .handover_recipients(label.audience)
                    .iter()
                    .map(PublicKeys::id),
            )
        });
        let lacking = present.iter().filter(|it| !index.has_wrap(hash, **it));
        ListedParcel {
            hash,
            is_forbidden: is_forbidden(&index, rosters, label.device),
            lacking: lacking.copied().take(handover::NAMED).collect(),
        }
    });
    Ok(HandoverReply::Listed(listed.collect()))
}

async fn get(log: &StoreLog, device: DeviceId, hash: Hash) -> Answer {
    let index = log.parcel_index(false).await?;
    let may_have = {
        let view = log.view();
        let rosters = view.state.rosters();
        label_for(&index, rosters, hash, device)
            .is_some_and(|it| !is_forbidden(&index, rosters, it.device))
    };
    let wraps = Vec::from_iter(
        index
            .forwarded(hash)
            .filter(|it| it.recipient == device)
            .cloned(),
    );
    drop(index);
    Ok(HandoverReply::Parcel(match may_have {
        true => log.parcel(hash).await?.map(|it| (it, wraps)),
        false => None,
    }))
}

/// Each device gets one wrap, which bounds them.
async fn forward(log: &StoreLog, device: DeviceId, hash: Hash, mut wraps: Vec<Wrap>) -> Answer {
    let mut index = log.parcel_index(false).await?;
    {
        let (view, mut named) = (log.view(), BTreeSet::new());
        let rosters = view.state.rosters();
        let audience = label_for(&index, rosters, hash, device).map(|it| it.audience);
        wraps.truncate(handover::NAMED);
        wraps.retain(|it| {
            audience.is_some_and(|audience| rosters.receives_handovers(it.recipient, audience))
                && it.bytes.len() <= Wrap::BYTES
                && !index.has_wrap(hash, it.recipient)
                && named.insert(it.recipient)
        });
    }
    if !wraps.is_empty() {
        log.keep_wraps(&mut index, hash, wraps).await?;
    }
    Ok(HandoverReply::Done)
}

async fn drop_settled(log: &StoreLog, device: DeviceId, hashes: Vec<Hash>) -> Answer {
    let mut index = log.parcel_index(false).await?;
    let may_drop = |hash: &Hash| {
        let view = log.view();
        let settles = |it: &Label| view.state.rosters().settles_handovers(device, it.audience);
        index.parcels.get(hash).is_some_and(settles)
    };
    let hashes = BTreeSet::from_iter(hashes.into_iter().take(handover::NAMED).filter(may_drop));
    if !hashes.is_empty() {
        log.drop_parcels(&mut index, &hashes).await?;
    }
    Ok(HandoverReply::Done)
}

async fn forbid(log: &StoreLog, by: DeviceId, users: &[UserId], devices: &[DeviceId]) -> Answer {
    let Some((user, mut devices)) = devices_to_forbid(log, by, users, devices) else {
        return Ok(HandoverReply::Refused);
    };
    let index = log.parcel_index(true).await?;
    devices.retain(|it| !index.forbidden.contains(it));
    drop(index);
    if !devices.is_empty() {
        // No quota holds this up, as none does a revocation. Each device is forbidden only once.
        log.forbid_parcels(devices).await?;
        tracing::info!(store = %log.id(), %user, "hand-overs have been forbidden");
    }
    Ok(HandoverReply::Done)
}

/// The caller's user, and those of the devices that she may speak for, with all that have descended from them.
fn devices_to_forbid(
    log: &StoreLog,
    by: DeviceId,
    users: &[UserId],
    devices: &[DeviceId],
) -> Option<(UserId, Vec<DeviceId>)> {
    let view = log.view();
    let store = view.state.rosters().store();
    let caller = store.acting_user(by, Rosters::NOW).ok()?;
    if users.len() + devices.len() > handover::NAMED {
        return None;
    }
    let named = devices.iter().filter_map(|it| store.principal(*it));
    let mut owners = BTreeSet::from_iter(named.map(|it| it.user).chain(users.iter().copied()));
    owners.retain(|it| *it == caller || store.is_admin(caller));
    // A revocation ends the devices that a stolen one has linked, and its copies.
    let descends = |id: DeviceId| {
        let mut line = std::iter::successors(Some(id), |it| store.sponsor_of(*it));
        line.any(|it| devices.contains(&it))
    };
    let theirs = owners.into_iter().flat_map(|it| store.principals_of(it));
    let forbidden =
        theirs.filter(|(id, it)| it.is_device() && (users.contains(&it.user) || descends(*id)));
    Some((caller, forbidden.map(|it| it.0).collect()))
}
