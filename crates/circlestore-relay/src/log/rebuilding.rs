//! Getting a store's state from its engine: a snapshot, and the records since.

use bytes::Bytes;
use circlestore_protocol::{Audience, StoreId};

use crate::{
    Alarm, Unserved,
    context::RelayContext,
    engine::{Engine, EngineError, LogRange},
    record::RecordStream,
    state::{LogState, TrimPoints},
};

const REPLAY_PAGE_BYTES: usize = 4 << 20;

/// A store as its engine has it.
pub(super) struct Rebuilt {
    pub state: LogState,
    pub trim_points: TrimPoints,
    pub snapshot_bytes: usize,
    pub replayed_bytes: usize,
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
