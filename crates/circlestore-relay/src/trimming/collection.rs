//! Deleting the chunks that no manifest names, or can come to name.

use crate::{
    Unserved,
    engine::Upload,
    log::{KeptReport, StoreLog},
    state::LogState,
};

const AT_ONCE: usize = 64;

/// Returns whether some chunks are left that no manifest names.
pub(super) async fn collect(log: &StoreLog) -> Result<bool, Unserved> {
    let context = &log.context();
    let mut uploads = context.engine().uploads(log.id(), None).await?;
    // A wrong clock can only cost a publisher its upload: a manifest that lacks a chunk is refused.
    let abandoned_before = context
        .host()
        .unix_ms()
        .saturating_sub(context.limits().upload_grace.as_millis() as u64);
    let is_stopped = log.is_stopped();
    let is_awaited_report = |it: &Upload| is_stopped && it.publisher == KeptReport::PUBLISHER;
    let (doomed, waiting): (Vec<_>, Vec<_>) = {
        let view = log.view();
        let named = view.state.catalogue().named(None);
        uploads.retain(|upload| !named.contains(&(upload.publisher, upload.chunk.hash)));
        uploads.into_iter().partition(|it| {
            it.at_ms < abandoned_before && !is_held(&view.state, it) && !is_awaited_report(it)
        })
    };
    for some in doomed.chunks(AT_ONCE) {
        context.engine().drop_chunks(log.id(), some).await?;
        context.metrics().dropped_chunks.inc_by(some.len() as u64);
    }
    Ok(!waiting.is_empty())
}

/// Whether the entry that it was held for may still come after this state.
fn is_held(state: &LogState, upload: &Upload) -> bool {
    let principal = state.rosters().store().principal(upload.publisher);
    let last = state
        .last(upload.publisher)
        .map_or(0, |last| last.stamp.number);
    upload.held_for > last && principal.is_none_or(|principal| principal.span.until.is_none())
}
