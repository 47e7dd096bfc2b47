//! Telling a relay that is cut off from PostgreSQL from a PostgreSQL that is down.
//!
//! In the first case its devices are better served elsewhere. In the second they must stay, since writes go on. So the
//! relays that hear nothing from PostgreSQL list themselves in etcd.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::{engine::OpenLogs, placement::Address, sequencing::LeaseHolder};

const KEY: &str = "/circlestore/without-archive";
const COMPARE_EVERY: Duration = Duration::from_millis(500);
/// Relays do not notice the start or the end of an outage at quite the same time.
const COMPARISONS: u32 = 8;

/// Runs for ever.
pub(crate) async fn compare(logs: Arc<OpenLogs>, holder: Arc<LeaseHolder>) {
    // An earlier run at this address may have listed it.
    let (mut is_listed, mut worse_off) = (true, 0);
    loop {
        let is_well = !is_listed;
        sleep(if is_well {
            logs.etcd.tempo.stretched(COMPARE_EVERY)
        } else {
            COMPARE_EVERY
        })
        .await;
        let (lacks_archive, roll) = (logs.lacks_archive(), holder.roll_now());
        let mut has_a_better_peer = false;
        if lacks_archive || is_listed {
            let note = |without: &mut BTreeSet<Address>| {
                without.retain(|it| *it != holder.address && roll.leases.contains_key(it));
                without.extend(lacks_archive.then(|| holder.address.clone()));
                roll.settled().any(|relay| !without.contains(relay))
            };
            let noted = logs.etcd.change(KEY, note).await;
            is_listed = lacks_archive || noted.is_err();
            has_a_better_peer = lacks_archive && noted.unwrap_or(false);
        }
        worse_off = if has_a_better_peer { worse_off + 1 } else { 0 };
        if worse_off == COMPARISONS {
            tracing::warn!(
                "cannot reach PostgreSQL, which other relays can, so devices are sent away"
            );
        }
        holder.set_is_cut_off_from_archive(worse_off >= COMPARISONS);
    }
}
