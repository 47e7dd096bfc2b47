//! Who may have a chunk, whether it is asked for in a session or over HTTP.

use bytes::Bytes;
use circlestore_protocol::{
    Audience, ChunkGrant, ChunkPath, DeviceId, Hash, codec::decode, message::ToDevice,
};

use super::chunk_message;
use crate::{Unserved, limits::Limit, log::StoreLog, open_stores::OpenStores};

/// What a request with a grant comes to.
pub(crate) enum ChunkAnswer {
    Sealed(Bytes),
    /// The device may have the copy that its cache holds.
    Allowed,
    /// An outsider is not even told whether there is such a store or chunk.
    Refused,
    Lost,
    /// The device's user has too many answers on their way, or has had too many bytes.
    TooMany,
}

/// Who uploaded a chunk, if a manifest of the audience names it and the device is in that
/// audience now.
pub(crate) fn chunk_publisher(
    log: &StoreLog,
    device: DeviceId,
    audience: Audience,
    hash: Hash,
) -> Option<DeviceId> {
    let view = log.view();
    if !view.state.rosters().may_fetch(device, audience) {
        return None;
    }
    let listings = &view
        .state
        .catalogue()
        .audience_checkpoints(audience)?
        .listings;
    let listing = listings
        .iter()
        .find(|it| it.chunks.binary_search(&hash).is_ok())?;
    Some(listing.publisher)
}

pub(crate) async fn answer_grant(
    stores: &OpenStores,
    path: &ChunkPath,
    grant: &ChunkGrant,
    is_cached: bool,
) -> Result<ChunkAnswer, Unserved> {
    let Some(keys) = grant.signer(path, stores.context().host().unix_ms()) else {
        return Ok(ChunkAnswer::Refused);
    };
    // This waits for all that was saved before now, so a removal at another relay counts too.
    let Some(store) = stores.find(path.store).await? else {
        return Ok(ChunkAnswer::Refused);
    };
    let (log, metrics) = (&store.log, &stores.context().metrics());
    let user = {
        let view = log.view();
        let principal = view.state.rosters().store().principal(keys.id());
        principal
            .filter(|it| it.keys == keys && it.is_device())
            .map(|it| it.user)
    };
    let publisher = chunk_publisher(log, keys.id(), path.audience, path.hash);
    let Some((user, publisher)) = user.zip(publisher) else {
        return Ok(ChunkAnswer::Refused);
    };
    let (context, rate) = (&stores.context(), log.rates().of(Some(user)));
    let is_over = !is_cached && rate.is_over_downloads(context.host().now());
    let Some(permit) = rate.downloads.admit().filter(|_| !is_over) else {
        rate.report(Limit::Downloads, context, log.id());
        return Ok(ChunkAnswer::TooMany);
    };
    rate.pace_message(0, context, log.id()).await;
    if is_cached {
        metrics.cached_chunks.inc();
        return Ok(ChunkAnswer::Allowed);
    }
    let message = chunk_message(log, publisher, path.hash).await?;
    let Some((
        Ok(ToDevice::Chunk {
            bytes: Some(bytes), ..
        }),
        message,
    )) = message.map(|it| (decode(&it), it))
    else {
        return Ok(ChunkAnswer::Lost);
    };
    metrics.sent_chunks.inc();
    rate.charge_download(bytes.len(), context.limits(), context.host().now());
    // The chunk is the end of the message, which all requests share. With a copy each, slow
    // readers could hold gigabytes of the relay's memory.
    let chunk = message.slice(message.len() - bytes.len()..);
    Ok(ChunkAnswer::Sealed(permit.hold_for(chunk)))
}
