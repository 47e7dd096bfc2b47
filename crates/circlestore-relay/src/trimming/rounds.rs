//! Visiting every store now and then, and taking turns with the other relays.
//!
//! A relay acts only on trim points that have not changed since its last round. While one relay
//! keeps raising them, the others therefore only read them.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use circlestore_protocol::StoreId;

use super::{
    collection::collect, raising::raise, rosters::sweep_rosters, sweep::sweep, wraps::sweep_wraps,
};
use crate::{
    Host, Unserved,
    context::RelayContext,
    engine::EngineError,
    open_stores::OpenStores,
    record::Tip,
    state::{CopyMark, TrimPoints},
};

/// The first round only looks, and a store ages only between rounds. So the pauses start short and
/// double, or a relay that is often restarted would never trim.
const FIRST_PAUSE: Duration = Duration::from_secs(64);

/// What a relay remembers of a store between rounds.
#[derive(Debug, Clone, Copy)]
struct Seen {
    version: u64,
    /// The trim points have had that version since no later than this.
    since: Duration,
    is_swept: bool,
    /// While the log ends here, there is nothing to do.
    idle_at: Option<Tip>,
    copy_mark: Option<CopyMark>,
}

/// Runs until the hub is dropped.
pub(crate) async fn trim_stores(stores: Weak<OpenStores>, host: Arc<dyn Host>, round: Duration) {
    let mut seen = BTreeMap::new();
    let mut pause = round.min(FIRST_PAUSE);
    while let Some(stores) = stores.upgrade() {
        visit_all(&stores, &mut seen).await;
        drop(stores);
        host.sleep(pause).await;
        pause = round.min(2 * pause);
    }
}

async fn visit_all(stores: &OpenStores, seen: &mut BTreeMap<StoreId, Seen>) {
    let ids = stores.context().engine().stores().await.unwrap_or_default();
    for store in ids
        .into_iter()
        .take_while(|_| !stores.context().is_draining())
    {
        // Any other relay that has the store open must still learn what its homes have trimmed.
        if !stores.context().router().is_home_of(store) {
            seen.remove(&store);
            if let Some(opened) = stores.opened(store) {
                let _ = opened.log.refresh_trim_points().await;
            }
            continue;
        }
        match visit(stores, store, seen).await {
            Ok(()) | Err(Unserved::Engine(EngineError::Conflict)) => {}
            Err(error) => {
                stores.context().metrics().failed_trims.inc();
                tracing::warn!(%store, %error, "the store was not trimmed in this round");
            }
        }
    }
}

async fn visit(
    stores: &OpenStores,
    id: StoreId,
    all: &mut BTreeMap<StoreId, Seen>,
) -> Result<(), Unserved> {
    let context = &stores.context();
    // Whatever their version is, since that starts again if the store is deleted and restored.
    let present = (TrimPoints::read(context.engine(), id, 0).await?).unwrap_or_default();
    let is_unchanged =
        |seen: &&mut Seen| (seen.version, seen.copy_mark) == (present.version, present.copy_mark());
    let Some(seen) = all.get_mut(&id).filter(is_unchanged) else {
        all.insert(id, Seen::now(context, &present));
        return match stores.opened(id) {
            Some(store) => store.log.refresh_trim_points().await.map(drop),
            None => Ok(()),
        };
    };
    let head = context.engine().head(id).await?;
    if (stores.opened(id)).is_some_and(|store| store.log.take_news_of_files()) {
        seen.idle_at = None;
    }
    let is_only_a_copy = |mark: CopyMark| !mark.is_complete || head.position <= mark.through;
    if seen.idle_at == Some(head) || seen.copy_mark.is_some_and(is_only_a_copy) {
        return Ok(());
    }
    if seen.version == 0
        && stores.opened(id).is_none()
        && context.engine().uploads(id, None).await?.is_empty()
    {
        return Ok(());
    }
    trim(stores, id, seen).await
}

async fn trim(stores: &OpenStores, id: StoreId, seen: &mut Seen) -> Result<(), Unserved> {
    let (context, store) = (&stores.context(), stores.visit(id).await?);
    let log = &store.log;
    let known = log.refresh_trim_points().await?;
    if known.version != seen.version {
        return Ok(());
    }
    log.catch_up().await?;
    log.adopt_trim_points(known.clone());
    let (head, elapsed) = (log.head(), context.host().now() - seen.since);
    // A machine that was suspended, or cut off, has served nobody meanwhile.
    let trim_points = raise(
        log,
        &known,
        elapsed.min(2 * context.limits().trim_round()),
        seen.is_swept,
    )
    .await?;
    *seen = Seen::now(context, &trim_points);
    sweep(log, &trim_points).await?;
    sweep_wraps(log, &trim_points).await?;
    sweep_rosters(log, &trim_points).await?;
    seen.is_swept = true;
    let has_orphans = collect(log).await?;
    seen.idle_at =
        (trim_points == known && trim_points.calendar.is_idle() && !has_orphans).then_some(head);
    Ok(())
}

impl Seen {
    fn now(context: &RelayContext, trim_points: &TrimPoints) -> Self {
        Self {
            version: trim_points.version,
            copy_mark: trim_points.copy_mark(),
            since: context.host().now(),
            is_swept: false,
            idle_at: None,
        }
    }
}
