//! Opening a large store on its further homes before its devices come.
//!
//! A store of 65,000 devices takes 20 s to open, and a device waits for less than two. Until a relay has it open, its lease
//! declines the store, and so no device is sent there.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use circlestore_protocol::StoreId;
use circlestore_relay::Hub;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::{placement::HOMES, sequencing::LeaseHolder};

/// Each home begins this much after the one before, since all read the same hundreds of megabytes from PostgreSQL.
const STAGGER: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Runs for ever. A store counts as large only while one of its first homes has it open, so one that nobody uses is let go.
pub(crate) async fn keep_open(holder: Arc<LeaseHolder>, hub: Arc<Hub>) {
    let (mut placements, mut kept) = (holder.placement(), BTreeMap::new());
    loop {
        let placement = placements.borrow_and_update().clone();
        // A relay that has lost its lease for a moment is in no placement, and will need its stores again.
        if placement.has(&holder.address) {
            let turn = |store| {
                let (homes, _) = placement.homes(store);
                let place = homes.iter().position(|it| it.address == holder.address)?;
                Some((store, place.checked_sub(HOMES)? as u32))
            };
            let turns = BTreeMap::from_iter(placement.large_stores().filter_map(turn));
            kept.retain(|store, _| turns.contains_key(store));
            for (store, turn) in turns {
                let hold = || hold(holder.clone(), hub.clone(), store, STAGGER * turn);
                (kept.entry(store)).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(hold())));
            }
        }
        if placements.changed().await.is_err() {
            return;
        }
    }
}

async fn hold(holder: Arc<LeaseHolder>, hub: Arc<Hub>, store: StoreId, mut pause: Duration) {
    let opening = async {
        loop {
            sleep(std::mem::replace(&mut pause, RETRY_AFTER)).await;
            match hub.local_sequencer(store).await {
                Ok(open) => break open,
                Err(error) => tracing::debug!(%store, %error, "cannot open a large store"),
            }
        }
    };
    let _open = holder.readiness.attempt(store, Box::pin(opening)).await;
    std::future::pending().await
}
