//! Moving a cluster to the newest log format, once no relay would be left behind.
//!
//! etcd's mark is raised first, and is the step that counts: from then on an older relay refuses to
//! run. The archive follows in a transaction of its own. Every relay tries both until they are done,
//! so a crash between them changes nothing.

use std::{sync::Arc, time::Duration};

use circlestore_relay::engine::MARK;
use tokio::time::sleep;

use crate::{engine::OpenLogs, fault::Fault, sequencing::LeaseHolder};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Ends when the cluster has the newest format.
pub(crate) async fn convert_when_ready(
    logs: Arc<OpenLogs>,
    holder: Arc<LeaseHolder>,
    after: Duration,
) {
    // It counts on the roll's clock, which stands still while this relay cannot see the leases.
    let (mut rolls, mut ready_since) = (holder.roll(), None);
    while rolls.changed().await.is_ok() && holder.log_format() < MARK {
        let roll = rolls.borrow();
        if roll.leases.values().any(|lease| lease.log_format < MARK) {
            ready_since = None;
        } else if roll.witnessed - *ready_since.get_or_insert(roll.witnessed) >= after {
            break;
        }
    }
    while let Err(fault) = convert(&logs).await {
        tracing::warn!(%fault, "cannot convert the cluster yet");
        sleep(RETRY_AFTER).await;
    }
}

async fn convert(logs: &OpenLogs) -> Result<(), Fault> {
    logs.etcd.raise_format().await?;
    logs.archive.convert().await
}
