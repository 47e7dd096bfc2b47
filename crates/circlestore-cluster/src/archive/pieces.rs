//! Keeping a snapshot or an anchor of any size, in rows of a bounded size.

use bytes::Bytes;
use circlestore_protocol::StoreId;
use circlestore_relay::engine::pieces;

use super::ArchiveConnection;
use crate::fault::Fault;

const CLEAR: &str = "DELETE FROM pieces WHERE store = $1 AND whole = $2";
const ADD: &str = "INSERT INTO pieces VALUES ($1, $2, $3, $4)";
/// One statement, so that all the pieces are of one version.
const READ: &str = "SELECT bytes FROM pieces WHERE store = $1 AND whole = $2 ORDER BY piece";

/// What is kept in pieces.
#[derive(Debug, Clone, Copy)]
pub(super) enum Whole {
    Snapshot,
    Anchor,
}

impl Whole {
    /// Call it in a transaction.
    pub async fn replace(
        self,
        node: &ArchiveConnection,
        store: StoreId,
        bytes: &[u8],
    ) -> Result<(), Fault> {
        self.clear(node, store).await?;
        for (number, piece) in pieces(bytes) {
            node.upload(
                ADD,
                &[&&store.0[..], &self.name(), &number, &piece],
                piece.len(),
            )
            .await?;
        }
        Ok(())
    }

    pub async fn clear(self, node: &ArchiveConnection, store: StoreId) -> Result<(), Fault> {
        node.query(CLEAR, &[&&store.0[..], &self.name()])
            .await
            .map(drop)
    }

    pub async fn read(
        self,
        node: &ArchiveConnection,
        store: StoreId,
    ) -> Result<Option<Bytes>, Fault> {
        let mut whole = None::<Vec<u8>>;
        for row in node.query(READ, &[&&store.0[..], &self.name()]).await? {
            whole
                .get_or_insert_default()
                .extend_from_slice(row.try_get(0)?);
        }
        Ok(whole.map(Bytes::from))
    }

    fn name(self) -> &'static str {
        match self {
            Self::Snapshot => "snapshot",
            Self::Anchor => "anchor",
        }
    }
}
