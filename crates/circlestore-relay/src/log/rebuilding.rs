//! Getting a store's state from its engine: a snapshot, and the records since.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use circlestore_protocol::{Audience, StoreId};

use crate::{
    Alarm, Unserved,
    context::{ClosedStore, RelayContext},
    engine::{Engine, EngineError, LogRange},
    record::RecordStream,
    state::{LogState, TrimPoints},
};

const REPLAY_PAGE_BYTES: usize = 4 << 20;
/// Shorter than a device waits for a silent relay.
const HISTORY_WITHIN: Duration = Duration::from_secs(1);

/// A store as its engine has it.
pub(super) struct Rebuilt {
    pub state: LogState,
    pub trim_points: TrimPoints,
    pub snapshot_bytes: usize,
    pub replayed_bytes: usize,
}

/// As [`rebuild`]. If the engine cannot serve the store's history, it goes on from where the store was closed.
pub(super) async fn reopen(context: &RelayContext, store: StoreId) -> Result<Rebuilt, Unserved> {
    let mut rebuilding = std::pin::pin!(rebuild(context, store));
    let Some(closed) = context.closed_stores().get(store) else {
        return rebuilding.await;
    };
    let rebuilt = match context.host().within(HISTORY_WITHIN, &mut rebuilding).await {
        Some(Err(Unserved::Engine(error))) => {
            unchanged(context, store, closed).await.ok_or(error)?
        }
        Some(outcome) => outcome?,
        None => match unchanged(context, store, closed).await {
            Some(rebuilt) => rebuilt,
            None => rebuilding.await?,
        },
    };
    context.closed_stores().forget(store);
    Ok(rebuilt)
}

/// A closed store, if the engine confirms that neither its log nor its trim points have changed since.
async fn unchanged(context: &RelayContext, store: StoreId, closed: ClosedStore) -> Option<Rebuilt> {
    let (engine, mut state) = (
        context.engine(),
        LogState::restore(store, &closed.snapshot)?,
    );
    let later = engine
        .trim_points(store, closed.trim_points.version)
        .await
        .ok()?;
    state.prune(&closed.trim_points);
    (later.is_none() && engine.head(store).await.ok()? == state.tip()).then(|| Rebuilt {
        state,
        trim_points: Arc::unwrap_or_clone(closed.trim_points),
        snapshot_bytes: closed.snapshot.len(),
        replayed_bytes: 0,
    })
}

pub(super) async fn rebuild(context: &RelayContext, store: StoreId) -> Result<Rebuilt, Unserved> {
    let mut trim_points = TrimPoints::read(context.engine(), store, 0)
        .await?
        .unwrap_or_default();
    loop {
        if trim_points.is_partly_copied() {
            tracing::warn!(%store, "the store is not served until its restore or move has finished");
            return Err(EngineError::unavailable("the store is only partly copied").into());
        }
        let (mut state, snapshot_bytes) = starting_point(context, store, &trim_points).await?;
        let replayed = replay(context.engine(), &mut state).await;
        // What looks like damage may be another relay trimming ahead of the replay.
        if let Err(Unserved::Stopped(_)) = replayed
            && let Some(later) =
                TrimPoints::read(context.engine(), store, trim_points.version).await?
        {
            trim_points = later;
            continue;
        }
        state.prune(&trim_points);
        return Ok(Rebuilt {
            state,
            trim_points,
            snapshot_bytes,
            replayed_bytes: replayed?,
        });
    }
}

/// The latest snapshot, or else the anchor, or else the start of a log that is whole.
async fn starting_point(
    context: &RelayContext,
    store: StoreId,
    trim_points: &TrimPoints,
) -> Result<(LogState, usize), Unserved> {
    let usable = |bytes: Option<Bytes>| {
        let bytes = bytes?;
        Some((usable_state(store, &bytes, trim_points)?, bytes.len()))
    };
    if let Some(latest) = usable(context.engine().snapshot(store).await?) {
        return Ok(latest);
    }
    Ok(usable(context.engine().anchor(store).await?).unwrap_or_else(|| (LogState::new(store), 0)))
}

/// The state in a snapshot or an anchor, if it can be read and the log is whole from there on.
pub(crate) fn usable_state(
    store: StoreId,
    bytes: &[u8],
    trim_points: &TrimPoints,
) -> Option<LogState> {
    let state = LogState::restore(store, bytes);
    if state.is_none() {
        tracing::warn!(%store, "a snapshot is unreadable, so more of the log is replayed");
    }
    state.filter(|state| state.tip().position >= trim_points.trimmed(Audience::Store))
}

/// Brings a state up to the engine's head, and returns how many bytes that took.
pub(crate) async fn replay(engine: &dyn Engine, state: &mut LogState) -> Result<usize, Unserved> {
    let (store, seen) = (state.rosters().id(), state.tip().position);
    let head = engine.head(store).await?;
    let mut bytes = 0;
    while state.tip().position < head.position {
        let after = state.tip().position;
        let rest = [LogRange {
            stream: RecordStream::Log,
            after,
            through: head.position,
        }];
        let page = engine.read(store, &rest, REPLAY_PAGE_BYTES).await?;
        if page.items.is_empty() {
            return Err(Alarm::Damaged(after.next()).into());
        }
        for record in &page.items {
            state.follow(record)?;
            bytes += record.bytes();
        }
    }
    if state.tip() == head {
        Ok(bytes)
    } else {
        Err(Alarm::RolledBack {
            seen,
            head: head.position,
        }
        .into())
    }
}
