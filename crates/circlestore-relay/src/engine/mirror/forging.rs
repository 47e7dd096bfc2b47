//! Batches with any content that pass for a mirror's own, so that a fuzzer gets past their hashes and their chain.

use circlestore_protocol::codec::{decode, encode};

use super::{
    MirrorError, Place,
    batch::{Content, MirrorBatch},
    catching_up::fetch,
    layout::{self, ObjectHash, Survey},
};

/// The encoding of each of a mirror's batches, in order.
pub async fn batches(place: &Place) -> Result<Vec<Vec<u8>>, MirrorError> {
    Ok(read(place).await?.iter().map(|it| encode(&it.0)).collect())
}

/// Stores those of these encodings that are of batches, as the next of a mirror that has had a claim.
pub async fn append(place: &Place, encoded: &[&[u8]]) -> Result<(), MirrorError> {
    let mut chain = read(place).await?;
    let own_id = chain.iter().find_map(|(it, _)| match it.content {
        Content::Claim { mirror, .. } => Some(mirror),
        Content::Edits { .. } => None,
    });
    let start = own_id.zip(chain.pop());
    let (own_id, (mut last, mut hash)) = start.ok_or_else(|| place.damaged("it has no claim"))?;
    for mut batch in encoded
        .iter()
        .filter_map(|it| decode::<MirrorBatch>(it).ok())
    {
        batch.number = last.number + 1;
        batch.tenure = match last.content {
            Content::Claim { .. } => last.number,
            Content::Edits { .. } => last.tenure,
        };
        match &mut batch.content {
            Content::Claim { mirror, .. } => *mirror = own_id,
            Content::Edits { previous, .. } => *previous = hash,
        }
        let (bytes, next_hash) = layout::pack_up(&batch);
        place.replace(&batch.name(), bytes).await?;
        last = batch;
        hash = next_hash;
    }
    Ok(())
}

async fn read(place: &Place) -> Result<Vec<(MirrorBatch, ObjectHash)>, MirrorError> {
    fetch(place.clone(), Survey::take(place).await?.spans_from(0)).await
}
