//! Getting a store's state from its engine: a snapshot, and the records since.

use circlestore_protocol::{Audience, StoreId};

use crate::{
    Alarm, Unserved,
    context::RelayContext,
    engine::LogRange,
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
        let (mut state, snapshot_bytes) = starting_point(context, store, &trim_points).await?;
        let replayed = replay(context, &mut state).await;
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
    let trimmed = trim_points.trimmed(Audience::Store);
    let usable = |bytes: Option<bytes::Bytes>| {
        let bytes = bytes?;
        let state = LogState::restore(store, &bytes);
        if state.is_none() {
            tracing::warn!(%store, "a snapshot is unreadable, so more of the log is replayed");
        }
        Some((
            state.filter(|state| state.tip().position >= trimmed)?,
            bytes.len(),
        ))
    };
    if let Some(latest) = usable(context.engine().snapshot(store).await?) {
        return Ok(latest);
    }
    Ok(usable(context.engine().anchor(store).await?).unwrap_or_else(|| (LogState::new(store), 0)))
}

/// Brings a state up to the engine's head, and returns how many bytes that took.
async fn replay(context: &RelayContext, state: &mut LogState) -> Result<usize, Unserved> {
    let (store, seen) = (state.rosters().id(), state.tip().position);
    let head = context.engine().head(store).await?;
    let mut bytes = 0;
    while state.tip().position < head.position {
        let after = state.tip().position;
        let rest = [LogRange {
            stream: RecordStream::Log,
            after,
            through: head.position,
        }];
        let page = context
            .engine()
            .read(store, &rest, REPLAY_PAGE_BYTES)
            .await?;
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
