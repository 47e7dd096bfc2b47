//! What a folder records about its mirror. It is in the log's file and changes in the log's
//! transactions, so it always describes exactly that log.

use std::path::Path;

use circlestore_protocol::{
    StoreId,
    codec::{decode, encode},
};
use rusqlite::{Connection, OptionalExtension, params};
use tokio::sync::oneshot;

use super::{
    Embedded, OpenError,
    folder::Counted,
    tables,
    writer::{DatabaseEdit, QueuedAppend, WriterJob},
};
use crate::{
    engine::{Batch, EngineError},
    record::LogHash,
};

/// `unsent` has the appends that were acknowledged ahead of a mirror that lags. `mirrored_chunk_store` has a number
/// of commits that the chunk store had when the cursor last moved.
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS mirror (one INTEGER PRIMARY KEY, id TEXT NOT NULL, binds INTEGER NOT NULL, cursor BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS mirrored_chunk_store (one INTEGER PRIMARY KEY, commits INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS unsent (turn INTEGER PRIMARY KEY, link BLOB NOT NULL UNIQUE, batch BLOB NOT NULL);";

const FORGET: &str = "DROP TABLE mirror; DROP TABLE unsent; DROP TABLE IF EXISTS mirror_address;
    DROP TABLE IF EXISTS mirrored_chunk_store;";

/// A folder's place in its mirror.
#[derive(Debug, Clone)]
pub(in crate::engine) struct MirrorRow {
    pub id: String,
    /// False until the mirror is in use, so that an attempt to make one leaves the folder free.
    pub binds: bool,
    /// Only the mirror reads it.
    pub cursor: Vec<u8>,
}

impl MirrorRow {
    pub(super) fn read(log: &Connection) -> rusqlite::Result<Option<Self>> {
        if !log.table_exists(None, "mirror")? {
            return Ok(None);
        }
        let row = |row: &rusqlite::Row<'_>| {
            Ok(Self {
                id: row.get(0)?,
                binds: row.get(1)?,
                cursor: row.get(2)?,
            })
        };
        log.query_one("SELECT id, binds, cursor FROM mirror", [], row)
            .optional()
    }

    pub(super) fn write(&self, log: &Connection) -> rusqlite::Result<()> {
        log.execute_batch(TABLES)?;
        log.prepare_cached("REPLACE INTO mirror VALUES (1, ?, ?, ?)")?
            .execute(params![self.id, self.binds, self.cursor])
            .map(drop)
    }
}

fn require_chunk_commits(log: &Connection, commits: i64) -> rusqlite::Result<()> {
    let raise = "INSERT INTO mirrored_chunk_store VALUES (1, ?1) ON CONFLICT DO UPDATE SET commits = ?1 WHERE commits < ?1";
    log.prepare_cached(raise)?.execute([commits]).map(drop)
}

impl Embedded {
    pub(crate) fn has_mirror(&self) -> Result<bool, OpenError> {
        Ok(self.mirror_row()?.is_some_and(|row| row.binds))
    }

    /// Fails if the folder has a mirror.
    pub fn require_no_mirror(&self) -> Result<(), OpenError> {
        match self.mirror_row()? {
            Some(row) if row.binds => Err(OpenError::Mirrored(self.path().into(), row.id)),
            // A mirror that was left half made must not pass for a copy of what is written next.
            Some(_) => Connection::open(self.0.folder.database())
                .and_then(|log| log.execute_batch(&format!("BEGIN; {FORGET} COMMIT")))
                .map_err(|error| self.unusable(error.into())),
            None => Ok(()),
        }
    }

    /// Makes the folder one that never had a mirror, if its mirror has this id.
    pub(in crate::engine) async fn leave_mirror(&self, id: &str) -> Result<(), OpenError> {
        if self.mirror_row()?.is_some_and(|row| row.id == id) {
            let left = id.to_owned();
            let forgotten = self.commit_with(Vec::new(), |log| {
                log.execute_batch(FORGET)?;
                log.execute_batch("CREATE TABLE IF NOT EXISTS left_mirrors (id TEXT NOT NULL)")?;
                log.execute("INSERT INTO left_mirrors VALUES (?)", [left])
                    .map(drop)
            });
            forgotten.await.map_err(|error| self.unusable(error))?;
            tracing::warn!(mirror = id, "the folder has left its mirror");
        }
        Ok(())
    }

    pub(in crate::engine) async fn has_left_mirror(&self, id: &str) -> Result<bool, OpenError> {
        let id = id.to_owned();
        let found = self.query(move |log| {
            Ok(log.table_exists(None, "left_mirrors")?
                && (log.prepare("SELECT 1 FROM left_mirrors WHERE id IN (?, 'any')")?)
                    .exists([id])?)
        });
        found.await.map_err(|error| self.unusable(error))
    }

    /// Records where the mirror is, so that it can be told when the folder leaves it.
    pub(in crate::engine) async fn note_mirror_address(
        &self,
        address: String,
    ) -> Result<(), EngineError> {
        self.commit_with(Vec::new(), move |log| {
            log.execute_batch("CREATE TABLE IF NOT EXISTS mirror_address (one INTEGER PRIMARY KEY, address TEXT NOT NULL)")?;
            log.execute("REPLACE INTO mirror_address VALUES (1, ?)", [address]).map(drop)
        })
        .await
        .map(drop)
    }

    pub(in crate::engine) async fn mirror_address(&self) -> Result<Option<String>, EngineError> {
        self.query(|log| {
            if !log.table_exists(None, "mirror_address")? {
                return Ok(None);
            }
            let address = log.query_one("SELECT address FROM mirror_address", [], |row| row.get(0));
            Ok(address.optional()?)
        })
        .await
    }

    pub(in crate::engine) fn path(&self) -> &Path {
        &self.0.folder.path
    }

    pub(in crate::engine) fn unusable(&self, error: EngineError) -> OpenError {
        OpenError::Unusable(self.path().into(), error)
    }

    pub(in crate::engine) fn mirror_row(&self) -> Result<Option<MirrorRow>, OpenError> {
        tables::connect_reader(&self.0.folder.database())
            .and_then(|log| Ok(MirrorRow::read(&log)?))
            .map_err(|error| self.unusable(error))
    }

    /// Makes edits that the mirror has, and moves the folder's place past them, all or nothing.
    /// `sent` are the last links of appends that are no longer ahead of the mirror.
    ///
    /// Returns whether each edit's condition held.
    pub(in crate::engine) async fn commit_mirrored(
        &self,
        edits: Vec<(StoreId, DatabaseEdit)>,
        sent: Vec<LogHash>,
        row: MirrorRow,
    ) -> Result<Vec<bool>, EngineError> {
        let chunk_commits = self
            .0
            .folder
            .witnessed(Counted::ChunkStore)?
            .unwrap_or_default();
        self.commit_with(edits, move |log| {
            row.write(log)?;
            require_chunk_commits(log, chunk_commits as i64)?;
            let mut forget = log.prepare_cached("DELETE FROM unsent WHERE link = ?")?;
            sent.iter()
                .try_for_each(|link| forget.execute([link]).map(drop))
        })
        .await
    }

    /// Whether the chunk store lacks edits that the cursor has passed. Once it has, no later commits make up for that.
    pub(in crate::engine) async fn has_a_short_chunk_store(&self) -> Result<bool, EngineError> {
        let found = self
            .0
            .folder
            .witnessed(Counted::ChunkStore)?
            .unwrap_or_default();
        let is_short = self.query(move |log| {
            let more = "SELECT 1 FROM mirrored_chunk_store WHERE commits > ?";
            Ok(log.table_exists(None, "mirrored_chunk_store")?
                && log.prepare(more)?.exists([found as i64])?)
        });
        let is_short = is_short.await?;
        if is_short {
            self.commit_with(Vec::new(), |log| require_chunk_commits(log, i64::MAX))
                .await?;
        }
        Ok(is_short)
    }

    /// Appends batches that the mirror lacks, and keeps them to be sent again after a crash. Each
    /// must follow its log's head.
    pub(in crate::engine) async fn commit_unsent(
        &self,
        appends: &[(StoreId, Batch)],
    ) -> Result<(), EngineError> {
        let rows: Vec<_> = appends
            .iter()
            .filter_map(|append| Some((append.1.last()?.record.link, encode(append))))
            .collect();
        let edits = appends
            .iter()
            .map(|(store, batch)| (*store, DatabaseEdit::Append(batch.clone())));
        self.commit_with(edits.collect(), move |log| {
            let mut keep = log.prepare_cached("INSERT INTO unsent VALUES (NULL, ?, ?)")?;
            rows.iter()
                .try_for_each(|(link, batch)| keep.execute(params![link, batch]).map(drop))
        })
        .await
        .map(drop)
    }

    /// The appends that may be ahead of the mirror, in order.
    pub(in crate::engine) async fn unsent(&self) -> Result<Vec<(StoreId, Batch)>, EngineError> {
        self.query(|log| {
            log.prepare("SELECT batch FROM unsent ORDER BY turn")?
                .query_and_then([], |row| {
                    decode(&row.get::<_, Vec<u8>>(0)?).map_err(EngineError::corrupt)
                })?
                .collect()
        })
        .await
    }

    async fn commit_with(
        &self,
        edits: Vec<(StoreId, DatabaseEdit)>,
        rider: impl FnOnce(&Connection) -> rusqlite::Result<()> + Send + 'static,
    ) -> Result<Vec<bool>, EngineError> {
        let queue = |(store, edit)| {
            let (done, outcome) = oneshot::channel();
            (QueuedAppend { store, edit, done }, outcome)
        };
        let (edits, outcomes): (Vec<_>, Vec<_>) = edits.into_iter().map(queue).unzip();
        let (done, committed) = oneshot::channel();
        let job = WriterJob::Together(edits, Box::new(rider), done);
        let _ = self.0.jobs.send(job).await;
        committed.await.map_err(EngineError::unavailable)??;
        let has_held = |mut outcome: oneshot::Receiver<_>| matches!(outcome.try_recv(), Ok(Ok(())));
        Ok(outcomes.into_iter().map(has_held).collect())
    }
}
