//! The one thread that writes.

use std::{collections::BTreeMap, sync::Arc};

use circlestore_protocol::{DeviceId, Position, StoreId};
use parking_lot::Mutex;
use rusqlite::{Connection, TransactionBehavior};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::{
    Durable, OpenError,
    folder::{Counted, DataFolder},
    tables::{self, StoreRow},
};
use crate::{
    engine::{Batch, EngineError},
    record::{Record, Tip},
};

const EDITS_IN_A_COMMIT: usize = 64;

/// A change to one log. Mirrors hold its encoding.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(in crate::engine) enum DatabaseEdit {
    Append(Batch),
    Import(Batch),
    Trim(Vec<Record>),
    DropWraps(Position, Vec<DeviceId>),
    Forget,
}

impl DatabaseEdit {
    pub fn may_follow(&self, tip: Tip) -> bool {
        match self {
            Self::Append(batch) => batch
                .first()
                .is_some_and(|first| first.record.previous == tip),
            Self::Import(batch) => batch
                .first()
                .is_some_and(|first| first.record.position() > tip.position),
            Self::Trim(records) => records
                .iter()
                .all(|record| record.position() < tip.position),
            Self::DropWraps(position, _) => *position <= tip.position,
            Self::Forget => true,
        }
    }
}

pub(super) struct QueuedAppend {
    pub store: StoreId,
    pub edit: DatabaseEdit,
    pub done: oneshot::Sender<Result<(), EngineError>>,
}

/// More to write in the transaction of some edits.
pub(super) type Rider = Box<dyn FnOnce(&Connection) -> rusqlite::Result<()> + Send>;

pub(super) enum WriterJob {
    Edit(QueuedAppend),
    Together(
        Vec<QueuedAppend>,
        Rider,
        oneshot::Sender<Result<(), EngineError>>,
    ),
    Checkpoint(oneshot::Sender<Result<(), EngineError>>),
    /// The sender is dropped once the file is closed.
    Close(oneshot::Sender<()>),
}

pub(super) struct DatabaseWriter {
    connection: Connection,
    folder: Arc<DataFolder>,
    durable: Arc<Mutex<Durable>>,
}

impl DatabaseWriter {
    pub fn start(
        folder: Arc<DataFolder>,
        queue: mpsc::Receiver<WriterJob>,
    ) -> Result<Arc<Mutex<Durable>>, OpenError> {
        let path = folder.path.clone();
        let unusable = |error| OpenError::Unusable(path.clone(), error);
        let connection = tables::connect_writer(&folder.database()).map_err(unusable)?;
        let (stores, commits) = tables::load(&connection).map_err(unusable)?;
        folder.check_commits(Counted::Log, commits)?;
        let durable = Arc::new(Mutex::new(Durable {
            stores,
            ..Durable::default()
        }));
        let writer = Self {
            connection,
            folder,
            durable: durable.clone(),
        };
        let thread = std::thread::Builder::new()
            .name("log writer".into())
            .spawn(|| writer.run(queue));
        thread
            .map(|_| durable)
            .map_err(|error| unusable(error.into()))
    }

    fn run(mut self, mut queue: mpsc::Receiver<WriterJob>) {
        let (mut jobs, mut closers) = (Vec::new(), Vec::new());
        while closers.is_empty() && queue.blocking_recv_many(&mut jobs, EDITS_IN_A_COMMIT) > 0 {
            let mut edits = Vec::new();
            for job in jobs.drain(..) {
                match job {
                    WriterJob::Edit(edit) => edits.push(edit),
                    WriterJob::Together(edits, rider, done) => {
                        let _ = done.send(self.commit(edits, Some(rider)));
                    }
                    WriterJob::Checkpoint(done) => {
                        let _ = done.send(tables::checkpoint(&self.connection));
                    }
                    WriterJob::Close(closer) => closers.push(closer),
                }
            }
            let _ = self.commit(edits, None);
        }
        drop((queue, self));
        drop(closers);
    }

    fn commit(
        &mut self,
        edits: Vec<QueuedAppend>,
        rider: Option<Rider>,
    ) -> Result<(), EngineError> {
        match self.write(&edits, rider) {
            Ok(rows) => {
                for (edit, row) in edits.into_iter().zip(rows) {
                    self.announce(edit, row);
                }
                Ok(())
            }
            Err(error) => {
                for edit in edits {
                    let _ = edit.done.send(Err(error.clone()));
                }
                Err(error)
            }
        }
    }

    /// Each edit's new row, or none if its condition failed.
    fn write(
        &mut self,
        edits: &[QueuedAppend],
        rider: Option<Rider>,
    ) -> Result<Vec<Option<StoreRow>>, EngineError> {
        let transaction = self
            .connection
            .transaction_with_behavior(TransactionBehavior::Immediate)?;
        let (mut moved, mut rows) = (BTreeMap::new(), Vec::new());
        for QueuedAppend { store, edit, .. } in edits {
            let durable = || {
                self.durable
                    .lock()
                    .stores
                    .get(store)
                    .copied()
                    .unwrap_or_default()
            };
            let kept = moved.entry(*store).or_insert_with(durable);
            let holds = edit.may_follow(kept.tip);
            match edit {
                _ if !holds => {}
                DatabaseEdit::Append(batch) | DatabaseEdit::Import(batch) => {
                    *kept = tables::insert(&transaction, *store, *kept, batch)?;
                }
                DatabaseEdit::Forget => tables::forget(&transaction, *store, std::mem::take(kept))?,
                DatabaseEdit::Trim(records) => tables::delete(&transaction, *kept, records)?,
                DatabaseEdit::DropWraps(position, recipients) => {
                    tables::delete_wraps(&transaction, kept.key(*position), recipients)?
                }
            }
            rows.push(holds.then_some(*kept));
        }
        if rider.is_some() || rows.iter().any(Option::is_some) {
            rider.map_or(Ok(()), |rider| rider(&transaction))?;
            let commits = tables::count_commit(&transaction)?;
            transaction.commit()?;
            self.folder.witness(Counted::Log, commits);
        }
        Ok(rows)
    }

    fn announce(&self, QueuedAppend { store, edit, done }: QueuedAppend, row: Option<StoreRow>) {
        if matches!(edit, DatabaseEdit::Forget) {
            self.durable.lock().stores.remove(&store);
        }
        if let (Some(kept), DatabaseEdit::Append(batch) | DatabaseEdit::Import(batch)) = (row, edit)
        {
            let mut durable = self.durable.lock();
            durable.stores.insert(store, kept);
            if let Some(followers) = durable.followers.get(&store) {
                let _ = followers.send(batch);
            }
        }
        let _ = done.send(row.map(drop).ok_or(EngineError::Conflict));
    }
}
