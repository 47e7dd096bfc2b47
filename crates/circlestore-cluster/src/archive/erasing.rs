//! Erasing a deleted store, in transactions of bounded size.

use circlestore_protocol::StoreId;

use super::{Archive, ArchiveConnection, BULK_PACE, Edition, PACE, edition::RAISE};
use crate::fault::Fault;

const EDITS: &str = "SELECT coalesce(max(edits), 0) FROM editions WHERE store = $1";
const NO_VERSION: &str = "UPDATE editions SET trim_points = 0 WHERE store = $1";
/// With the most rows that one transaction deletes.
const TABLES: [(&str, usize); 10] = [
    ("sightings", 16384),
    ("chunks", 256),
    ("records", 4096),
    ("streams", 16384),
    ("wraps", 16384),
    ("receipts", 16384),
    ("pieces", 256),
    ("snapshots", 2),
    ("trim_points", 2),
    ("archived", 2),
];

impl Archive {
    /// A store's count of edits on the primary.
    pub async fn edits(&self, store: StoreId) -> Result<u64, Fault> {
        self.on_primary(PACE, |node| async move { edits_on(&node, store).await })
            .await
    }

    /// Deletes part of a store, unless it has had more than so many edits. Once nothing is left but that count, which
    /// only ever rises, it returns the edition.
    pub async fn forget_some(&self, store: StoreId, known: u64) -> Result<Option<Edition>, Fault> {
        let work = |node: ArchiveConnection| async move {
            node.script("BEGIN").await?;
            node.query(RAISE, &[&&store.0[..]]).await?;
            let edits = edits_on(&node, store).await?;
            if edits != known + 1 {
                return node.script("ROLLBACK").await.map(|()| None);
            }
            let is_gone = delete_some(&node, store).await?;
            node.script("COMMIT").await?;
            Ok(is_gone.then_some(Edition {
                edits,
                trim_points: 0,
            }))
        };
        self.on_primary(BULK_PACE, work).await
    }
}

async fn edits_on(node: &ArchiveConnection, store: StoreId) -> Result<u64, Fault> {
    Ok(node
        .one(EDITS, &[&&store.0[..]])
        .await?
        .try_get::<_, i64>(0)? as u64)
}

/// Returns whether that was all.
async fn delete_some(node: &ArchiveConnection, store: StoreId) -> Result<bool, Fault> {
    for (table, most) in TABLES {
        let delete = format!(
            "DELETE FROM {table} WHERE ctid = ANY(ARRAY(SELECT ctid FROM {table} WHERE store = $1 LIMIT {most})) RETURNING 1"
        );
        if node.query(&delete, &[&&store.0[..]]).await?.len() == most {
            return Ok(false);
        }
    }
    node.query(NO_VERSION, &[&&store.0[..]]).await.map(|_| true)
}
