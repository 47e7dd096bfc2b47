//! Reading the chunks of checkpoints, through the cache.

use bytes::Bytes;
use circlestore_protocol::{DeviceId, Hash, codec::encode, message::ToDevice};

use crate::{Unserved, limits::ReadLane, log::StoreLog};

/// The encoded [`ToDevice::Chunk`] of a chunk that is here and sound.
pub(crate) async fn chunk_message(
    log: &StoreLog,
    publisher: DeviceId,
    hash: Hash,
) -> Result<Option<Bytes>, Unserved> {
    let (context, key) = (&log.context(), (log.id(), hash));
    if let Some(message) = context.chunks().get(key) {
        return Ok(Some(message));
    }
    let _only_reader = context.chunks().only_reader(hash).await;
    if let Some(message) = context.chunks().get(key) {
        return Ok(Some(message));
    }
    let Some(bytes) = read_chunk(log, publisher, hash).await? else {
        return Ok(None);
    };
    let mut message = encode(&ToDevice::Chunk {
        hash,
        bytes: Some(bytes),
    });
    message.shrink_to_fit();
    let message = Bytes::from(message);
    context
        .chunks()
        .insert(key, message.clone(), context.limits().chunk_cache_bytes);
    Ok(Some(message))
}

/// A chunk that a manifest names, from the engine. One that is lost or damaged does not stop
/// the store.
pub(crate) async fn read_chunk(
    log: &StoreLog,
    publisher: DeviceId,
    hash: Hash,
) -> Result<Option<Bytes>, Unserved> {
    log.context().metrics().chunk_reads.inc();
    let read = (log.context().engine()).sound_chunk(log.id(), publisher, hash);
    let sound = log.context().in_turn(ReadLane::Chunks, read).await?;
    if sound.is_none() {
        log.context().metrics().bad_chunks.inc();
        tracing::error!(store = %log.id(), %publisher, "a chunk of a checkpoint is lost or damaged");
    }
    Ok(sound)
}
