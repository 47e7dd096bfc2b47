//! The archive's copy of the operator's restrictions. Its table is made on first use, and older relays ignore it.

use circlestore_protocol::codec::encode;
use circlestore_relay::engine::Restrictions;

use super::{Archive, ArchiveConnection, PACE, value_in};
use crate::fault::Fault;

const CREATE: &str = "SELECT pg_advisory_xact_lock(hashtext('circlestore tables'));
    CREATE TABLE IF NOT EXISTS restrictions (id integer PRIMARY KEY, bytes bytea NOT NULL)";
const KEEP: &str =
    "INSERT INTO restrictions VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET bytes = $1";
const READ: &str = "SELECT bytes FROM restrictions";

impl Archive {
    pub async fn keep_restrictions(&self, all: &Restrictions) -> Result<(), Fault> {
        let bytes = &encode(all);
        let work = |node: ArchiveConnection| async move {
            node.script(CREATE).await?;
            node.query(KEEP, &[&&bytes[..]]).await.map(drop)
        };
        self.on_primary(PACE, work).await
    }

    pub async fn restrictions(&self) -> Result<Restrictions, Fault> {
        let work = |node: ArchiveConnection| async move {
            node.script(CREATE).await?;
            node.query(READ, &[]).await
        };
        let rows = self.on_primary(PACE, work).await?;
        rows.first()
            .map_or(Ok(Restrictions::default()), |row| value_in(row, |_| true))
    }
}
