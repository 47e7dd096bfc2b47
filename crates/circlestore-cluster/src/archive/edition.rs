//! Reading one's own changes, from nodes that may be behind.
//!
//! Records only ever arrive in order, so a position says how fresh a node's copy of them is.
//! Everything else is counted instead: each change raises the store's edition, and a read names the
//! edition that its node must have.

use circlestore_protocol::{Position, StoreId};
use circlestore_relay::record::Tip;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tokio_postgres::Row;

use super::{Archive, ArchiveConnection, BULK_PACE, PACE, tip_in};
use crate::fault::Fault;

/// It locks the store's row, so changes take turns, and it always writes, so the commit waits for a
/// standby.
pub(super) const RAISE: &str = "INSERT INTO editions VALUES ($1, 1, 0) ON CONFLICT (store) DO UPDATE SET edits = editions.edits + 1";
const EDITION: &str = "SELECT edits, trim_points FROM editions WHERE store = $1";
const FRESHNESS: &str = "
    SELECT coalesce(position, 0), coalesce(link, $2), coalesce(edits, 0)
    FROM (SELECT $1::bytea AS store) AS one LEFT JOIN archived USING (store) LEFT JOIN editions USING (store)";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Edition {
    pub edits: u64,
    /// The version of the trim points.
    pub trim_points: u64,
}

/// How far a node must have got with a store for its answer to count.
#[derive(Debug, Clone, Copy)]
pub(crate) struct AtLeast {
    pub store: StoreId,
    pub position: Position,
    pub edition: Edition,
}

impl AtLeast {
    /// Where the node's archive ends. It only grows, so a later query on the same connection sees
    /// at least as much.
    pub(super) async fn check(self, node: &ArchiveConnection) -> Result<Tip, Fault> {
        let row = node
            .one(FRESHNESS, &[&&self.store.0[..], &&Tip::default().link[..]])
            .await?;
        match tip_in(&row)? {
            tip if tip.position < self.position => Err(Fault::Behind(self.position)),
            _ if (row.try_get::<_, i64>(2)? as u64) < self.edition.edits => Err(Fault::Stale),
            tip => Ok(tip),
        }
    }
}

impl Archive {
    /// Makes a change, and returns the edition that has it on two disks.
    pub(super) async fn edit<T, F>(
        &self,
        store: StoreId,
        change: impl Fn(ArchiveConnection) -> F,
    ) -> Result<(T, Edition), Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let (store, change) = (&store.0[..], &change);
        let work = |node: ArchiveConnection| async move {
            node.script("BEGIN").await?;
            node.query(RAISE, &[&store]).await?;
            let outcome = change(node.clone()).await?;
            let edition = edition_in(&node.one(EDITION, &[&store]).await?)?;
            node.script("COMMIT").await?;
            Ok((outcome, edition))
        };
        self.on_primary(BULK_PACE, work).await
    }

    /// An edition that has every change so far on two disks.
    pub async fn confirm_edition(&self, store: StoreId) -> Result<((), Edition), Fault> {
        self.edit(store, |_| async { Ok(()) }).await
    }

    /// Whether the primary is known to lack an edition. It must commit something, since one that has been deposed may
    /// merely be behind.
    pub async fn has_lost(&self, at_least: AtLeast) -> bool {
        let is_stale = |node: ArchiveConnection| async move {
            match at_least.check(&node).await {
                Err(Fault::Stale) => Ok(true),
                checked => checked.map(|_| false),
            }
        };
        // An edit of the store itself would raise its edition, and hide the loss.
        let asked = timeout(PACE.limit, self.edit(StoreId::default(), is_stale));
        matches!(asked.await, Ok(Ok((true, _))))
    }

    /// The rows of one query, on a node that is fresh enough.
    pub(super) async fn look(
        &self,
        at_least: AtLeast,
        sql: &str,
        parameters: &[&(dyn tokio_postgres::types::ToSql + Sync)],
    ) -> Result<Vec<Row>, Fault> {
        let work = |node: ArchiveConnection| async move {
            at_least.check(&node).await?;
            node.query(sql, parameters).await
        };
        self.on_any(BULK_PACE, work).await
    }
}

fn edition_in(row: &Row) -> Result<Edition, Fault> {
    Ok(Edition {
        edits: row.try_get::<_, i64>(0)? as u64,
        trim_points: row.try_get::<_, i64>(1)? as u64,
    })
}
