//! Deleting the chunks that no manifest names, or can come to name, and the files that nobody has claimed.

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
    let of_files = Vec::from_iter(uploads.extract_if(.., |it| it.is_of_a_file()));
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
    // Here too: a file's uploader keeps it until it is claimed, and then sends what is missing. A store that is stopped
    // may have lost claims, which devices cannot make again until it resumes.
    let retention_ms = context.limits().retention.as_millis() as u64;
    let unclaimed_before = context.host().unix_ms().saturating_sub(retention_ms);
    let has_unclaimed_files = match is_stopped {
        true => !of_files.is_empty(),
        false => (log.collect_files(of_files, unclaimed_before.min(abandoned_before))).await?,
    };
    Ok(has_unclaimed_files || !waiting.is_empty())
}

/// Whether the entry that it was held for may still come after this state.
fn is_held(state: &LogState, upload: &Upload) -> bool {
    let principal = state.rosters().store().principal(upload.publisher);
    let last = state
        .last(upload.publisher)
        .map_or(0, |last| last.stamp.number);
    upload.held_for > last && principal.is_none_or(|principal| principal.span.until.is_none())
}
