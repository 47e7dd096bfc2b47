//! Makes the edits of stored batches in the folder.
//!
//! The folder's cursor moves in the same transaction as its log, after the chunk store has been
//! changed. So a crash can only have edits of the chunk store made twice, which does no harm.

use std::sync::Arc;

use circlestore_protocol::StoreId;
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};

use super::{
    Shared,
    batch::{Cursor, Edit},
    packs::Pack,
    sender::{Closed, LONGEST_PAUSE, PUTS_AT_ONCE},
};
use crate::engine::{
    Chunks, Embedded, EngineError, FiledReceipt, Trimming, embedded::DatabaseEdit,
};

/// What the folder said to an edit. It is false only for chunks that could not be held.
type Outcome = Result<bool, EngineError>;

/// Makes edits and moves the cursor, and returns each edit's outcome.
///
/// The edits are in the mirror, so none can be left out. After a failure, `should_retry` says whether to
/// try that step again.
pub(super) async fn apply(
    local: &Embedded,
    edits: &[(StoreId, Edit)],
    cursor: Cursor,
    should_retry: &(dyn Fn(&EngineError) -> bool + Sync),
) -> Result<Vec<Outcome>, EngineError> {
    let mut outcomes = Vec::with_capacity(edits.len());
    for (store, edit) in edits {
        outcomes.push(retry(|| edit_chunk_store(local, *store, edit), should_retry).await?);
    }
    let commit = || {
        let of_the_log = |(store, edit): &(StoreId, Edit)| Some((*store, edit.of_the_log()?));
        let lagging = edits.iter().filter(|it| matches!(it.1, Edit::Lagging(_)));
        let sent = lagging.filter_map(|(_, edit)| Some(edit.new_tip()?.link));
        let edits = edits.iter().filter_map(of_the_log).collect();
        local.commit_mirrored(edits, sent.collect(), cursor.row())
    };
    let mut held = retry(commit, should_retry).await?.into_iter();
    let mut in_the_log = move || match held.next() {
        Some(true) => Ok(true),
        _ => Err(EngineError::Conflict),
    };
    Ok(outcomes
        .into_iter()
        .map(|it| it.unwrap_or_else(&mut in_the_log))
        .collect())
}

/// Returns no outcome for an edit of the log.
async fn edit_chunk_store(
    local: &Embedded,
    store: StoreId,
    edit: &Edit,
) -> Result<Option<Outcome>, EngineError> {
    let made = match edit {
        Edit::Log(DatabaseEdit::Forget) => {
            return local.forget_all_but_the_log(store).await.map(|()| None);
        }
        Edit::Log(_) | Edit::Lagging(_) => return Ok(None),
        Edit::HoldChunks(publisher, chunks, number) => {
            let held = local
                .hold_chunks(store, *publisher, chunks, *number)
                .await?;
            return Ok(Some(Ok(held)));
        }
        Edit::PutChunk(upload, bytes) => local.put_chunk(store, *upload, bytes.clone()).await,
        Edit::DropChunks(uploads) => local.drop_chunks(store, uploads).await,
        Edit::KeepReceipts(bare) => {
            local
                .keep_receipts(store, &FiledReceipt::all_bare(bare))
                .await
        }
        Edit::FileReceipts(receipts) => local.keep_receipts(store, receipts).await,
        Edit::NoteRestrictions(all) => local.note_mirrored_restrictions(all).await,
        Edit::RaiseTrimPoints(known, trim_points, anchor) => {
            local
                .swap_trim_points(store, *known, trim_points.clone(), anchor.clone())
                .await
        }
    };
    match made {
        Ok(()) | Err(EngineError::Conflict) => Ok(Some(made.map(|()| true))),
        Err(error) => Err(error),
    }
}

async fn retry<T, F: Future<Output = Result<T, EngineError>>>(
    step: impl Fn() -> F,
    should_retry: &(dyn Fn(&EngineError) -> bool + Sync),
) -> Result<T, EngineError> {
    loop {
        match step().await {
            Err(error) if should_retry(&error) => sleep(LONGEST_PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// Applies a running relay's own batches, and answers those who wait for them.
pub(super) struct Applier {
    shared: Arc<Shared>,
    pack: Pack,
    packed: mpsc::Sender<Pack>,
    growth: watch::Sender<u64>,
}

impl Applier {
    pub fn new(
        shared: Arc<Shared>,
        packed: mpsc::Sender<Pack>,
        growth: watch::Sender<u64>,
    ) -> Self {
        Self {
            shared,
            pack: Pack::default(),
            packed,
            growth,
        }
    }

    pub async fn run(mut self, mut stored: mpsc::Receiver<Closed>) {
        let mut batches = Vec::new();
        while stored.recv_many(&mut batches, PUTS_AT_ONCE).await > 0 {
            if let Err(error) = self.apply(std::mem::take(&mut batches)).await {
                return self
                    .shared
                    .status
                    .fail(self.shared.local.unusable(error).into());
            }
        }
    }

    /// It waits for a full disk to get room, and fails only if the folder is damaged.
    async fn apply(&mut self, mut batches: Vec<Closed>) -> Result<(), EngineError> {
        let (mut edits, mut answers) = (Vec::new(), Vec::new());
        for batch in &mut batches {
            let shifted =
                |(index, answer): (Option<usize>, _)| (index.map(|it| it + edits.len()), answer);
            answers.extend(batch.answers.drain(..).map(shifted));
            edits.append(&mut batch.edits);
        }
        let Some(cursor) = batches.last().map(|last| last.cursor) else {
            return Ok(());
        };
        let should_retry = |error: &EngineError| {
            self.shared.note_failure(error.clone());
            !matches!(error, EngineError::Corrupt(_))
        };
        let outcomes = apply(&self.shared.local, &edits, cursor, &should_retry).await?;
        self.shared.status.note_success();
        for (index, answer) in answers {
            let _ = answer.send(index.map_or(Ok(true), |index| outcomes[index].clone()));
        }
        let mut grown: u64 = edits.iter().map(|(_, edit)| edit.freed_bytes()).sum();
        for batch in batches {
            grown += batch.bytes.len() as u64;
            self.pack
                .add(batch.cursor.link.number, batch.name, batch.bytes);
            if let Some(pack) = self.pack.take_if_full(&self.shared.settings) {
                // If the storage is too slow for packs, the batches stay until the next full copy.
                let _ = self.packed.try_send(pack);
            }
        }
        self.growth.send_modify(|growth| *growth += grown);
        Ok(())
    }
}
