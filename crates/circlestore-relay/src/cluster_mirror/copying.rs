//! Making a full copy of one store, and deleting what it replaces.

use std::time::UNIX_EPOCH;

use circlestore_protocol::{Hash, Position, codec::digest};

use super::{
    ClusterMirror, MirrorCopyError,
    filing::next_object,
    layout::{self, Contents, FullCopy, Piece, StoreObjects},
};
use crate::{
    TransferError::Source,
    engine::{Restriction, mirror::pack_up},
    record::Tip,
    state::TrimPoints,
    transfer::Original,
};

impl ClusterMirror {
    /// `replaced` are objects that the engine could do without before this call. Returns where the copy ends.
    pub(super) async fn copy_in_full(
        &self,
        original: Original<'_>,
        number: u64,
        mut replaced: Vec<String>,
        restriction: Restriction,
    ) -> Result<Position, MirrorCopyError> {
        let store = original.store;
        let mut copy = FullCopy {
            number,
            nonce: rand::random(),
            pieces: 0,
            bytes: 0,
            end: Tip::default(),
            made_at: unix_seconds(),
            trimming: trimming_of(&TrimPoints::default()),
        };
        self.put(&layout::index_entry(store), &()).await?;
        if let Err(error) = self.put_pieces(original, &mut copy, restriction).await {
            let pieces = (0..=copy.pieces).map(|index| layout::piece(store, &copy, index));
            // If this fails too, the next copy deletes them.
            let _ = self.0.delete(pieces.collect()).await;
            return Err(error);
        }
        let name = layout::copy(store, number);
        self.0.occupy(&name, &pack_up(&copy).0).await?;
        // Another relay may have taken the number, or even have used and freed it.
        let objects = StoreObjects::list(self, store).await?;
        if objects.latest_copy(self).await? != Some(copy) {
            let problem = "another relay has copied the store meanwhile";
            return Err(self.0.unavailable(problem).into());
        }
        replaced.extend(objects.replaced_by(&copy));
        self.0.delete(replaced).await?;
        tracing::debug!(%store, bytes = copy.bytes, "the mirror has a new copy of the store");
        Ok(copy.end.position)
    }

    async fn put_pieces(
        &self,
        original: Original<'_>,
        copy: &mut FullCopy,
        restriction: Restriction,
    ) -> Result<(), MirrorCopyError> {
        let Original { store, engine } = original;
        self.put_piece(original, copy, Piece::HasContents).await?;
        let mut log = original.log_after(Tip::default());
        // The trim points must explain every gap, and the log must reach their anchor. If they change, only the
        // records since then are read, so a store that takes long to copy is still finished.
        let (trim_points, anchor) = loop {
            let trim_points = original.trim_points().await?;
            let anchor = engine.anchor(store).await.map_err(Source)?;
            let head = engine.head(store).await.map_err(Source)?;
            while let Some(records) = next_object(&mut log, head).await? {
                self.put_piece(original, copy, Piece::Records(records))
                    .await?;
            }
            if trimming_of(&original.trim_points().await?) == trimming_of(&trim_points) {
                break (trim_points, anchor);
            }
        };
        let objects = StoreObjects::list(self, store).await?;
        let (chunks, _) = self.add_chunks(original, &objects).await?;
        let contents = Contents {
            end: log.tip().position,
            restriction,
            halts: trim_points.halts.clone(),
            ..chunks
        };
        self.put(&layout::contents(store, copy), &contents).await?;
        let mut receipts = original.receipts(&trim_points);
        while let Some(some) = receipts.next().await? {
            self.put_piece(original, copy, Piece::FiledReceipts(some))
                .await?;
        }
        copy.end = log.tip();
        copy.trimming = trimming_of(&trim_points);
        let last = Piece::TrimPoints(trim_points.encode(), anchor);
        self.put_piece(original, copy, last).await
    }

    async fn put_piece(
        &self,
        original: Original<'_>,
        copy: &mut FullCopy,
        piece: Piece,
    ) -> Result<(), MirrorCopyError> {
        let name = layout::piece(original.store, copy, copy.pieces);
        copy.bytes += self.put(&name, &piece).await?;
        copy.pieces += 1;
        Ok(())
    }
}

/// Unlike their version, this stays the same while a store only ages.
pub(super) fn trimming_of(points: &TrimPoints) -> Hash {
    let deleted = (&points.audiences, &points.rosters, points.wraps_swept);
    digest("trimming", &(deleted, points.anchor, &points.halts))
}

pub(super) fn unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
