//! Chunks, trim points and receipts, in a file of their own so that writing megabytes holds up no
//! commit of the log.

use std::{collections::BTreeMap, path::Path};

use async_trait::async_trait;
use bytes::Bytes;
use circlestore_protocol::{Chunk, DeviceId, Hash, Position, StoreId, codec::encode};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, params};

use super::{Embedded, EmbeddedInner, folder::Counted, tables, writer::DatabaseEdit};
use crate::{
    engine::{Batch, Chunks, EngineError, FiledReceipt, RECEIPTS, Trimming, Upload},
    record::Record,
};

/// A chunk's bytes are apart from its row, since SQLite writes a whole row again to change one
/// column.
const TABLES: &str = "
    PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
    PRAGMA journal_size_limit = 67108864; PRAGMA secure_delete = FAST; PRAGMA wal_checkpoint(FULL);
    CREATE TABLE IF NOT EXISTS uploads (
        id INTEGER PRIMARY KEY, store BLOB NOT NULL, publisher BLOB NOT NULL, hash BLOB NOT NULL,
        length INTEGER NOT NULL, at_ms INTEGER NOT NULL, held_for INTEGER NOT NULL, UNIQUE (store, publisher, hash)
    );
    CREATE TABLE IF NOT EXISTS chunks (id INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS trim_points (store BLOB PRIMARY KEY, version INTEGER NOT NULL, bytes BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS anchors (store BLOB, piece INTEGER, bytes BLOB NOT NULL, PRIMARY KEY (store, piece));
    CREATE TABLE IF NOT EXISTS receipts (
        store BLOB, device BLOB, number INTEGER, position INTEGER NOT NULL, receipt BLOB NOT NULL,
        PRIMARY KEY (store, device, number)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS mirrored_restrictions (one INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS commits AS SELECT 0 AS count;";

pub(super) struct ChunkStore {
    writer: Mutex<Option<Connection>>,
    readers: Mutex<Vec<Connection>>,
    /// Never lower than in the file, so that "no change" takes no query.
    versions: Mutex<BTreeMap<StoreId, u64>>,
}

impl ChunkStore {
    /// Also returns how many commits it has had.
    pub fn open(path: &Path) -> Result<(Self, u64), EngineError> {
        let writer = Connection::open(path)?;
        writer.execute_batch(TABLES)?;
        let versions = writer
            .prepare("SELECT store, version FROM trim_points")?
            .query_map([], |row| {
                Ok((StoreId(row.get(0)?), row.get::<_, i64>(1)? as u64))
            })?
            .collect::<Result<_, _>>()?;
        let commits = tables::commits(&writer)?;
        let chunk_store = Self {
            writer: Mutex::new(Some(writer)),
            readers: Mutex::default(),
            versions: Mutex::new(versions),
        };
        Ok((chunk_store, commits))
    }

    pub fn close(&self) {
        self.readers.lock().clear();
        self.writer.lock().take();
    }
}

impl Embedded {
    pub(super) async fn look<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, EngineError> {
        self.blocking(
            |EmbeddedInner {
                 chunk_store,
                 folder,
                 ..
             }| {
                let idle = chunk_store.readers.lock().pop();
                let connection =
                    idle.map_or_else(|| tables::connect_reader(&folder.chunk_store()), Ok)?;
                let answer = query(&connection)?;
                chunk_store.readers.lock().push(connection);
                Ok(answer)
            },
        )
        .await
    }

    /// [`Trimming::raise_trim_points`], for a log that is safe without its write-ahead log.
    pub(in crate::engine) async fn swap_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<(), EngineError> {
        let shared = self.0.clone();
        self.change(move |connection| {
            let query = "SELECT coalesce(max(version), 0) FROM trim_points WHERE store = ?";
            if connection.query_one(query, [store.0], |row| row.get::<_, i64>(0))? as u64 != known {
                return Err(EngineError::Conflict);
            }
            shared.chunk_store.versions.lock().insert(store, known + 1);
            let row = params![store.0, known as i64 + 1, &trim_points[..]];
            connection.execute("REPLACE INTO trim_points VALUES (?, ?, ?)", row)?;
            if let Some(anchor) = anchor {
                connection.execute("DELETE FROM anchors WHERE store = ?", [store.0])?;
                for (number, piece) in crate::engine::pieces(&anchor) {
                    connection.execute(
                        "INSERT INTO anchors VALUES (?, ?, ?)",
                        params![store.0, number, piece],
                    )?;
                }
            }
            Ok(())
        })
        .await
    }

    /// The id of a chunk's row, if it has one and that is damaged. A row that another put adds meanwhile is sound, and
    /// nothing would ever delete its bytes if it were replaced.
    async fn damaged_row(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<i64>, EngineError> {
        let row = self.look(move |connection| {
            let mut query = connection.prepare_cached(
                "SELECT id FROM uploads WHERE store = ? AND publisher = ? AND hash = ?",
            )?;
            query
                .query_one(params![store.0, publisher.0, hash.0], |row| row.get(0))
                .optional()
        });
        Ok(match row.await? {
            Some(id) if self.sound_chunk(store, publisher, hash).await?.is_none() => Some(id),
            _ => None,
        })
    }

    /// Deletes all that a store has beside its log.
    pub(in crate::engine) async fn forget_all_but_the_log(
        &self,
        store: StoreId,
    ) -> Result<(), EngineError> {
        let shared = self.0.clone();
        self.change(move |connection| {
            shared.folder.forget_snapshot(store)?;
            shared.sightings.lock().forget(store)?;
            let chunks = "DELETE FROM chunks WHERE id IN (SELECT id FROM uploads WHERE store = ?)";
            connection.execute(chunks, [store.0])?;
            for table in ["uploads", "trim_points", "anchors", "receipts"] {
                connection.execute(&format!("DELETE FROM {table} WHERE store = ?"), [store.0])?;
            }
            Ok(())
        })
        .await
    }

    /// Changes wait their turn before they take a thread, so that they leave the others to readers.
    pub(super) async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&Connection) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let _turn = self.0.shelving.lock().await;
        self.blocking(|shared| {
            let mut writer = shared.chunk_store.writer.lock();
            let transaction = writer
                .as_mut()
                .ok_or(EngineError::unavailable("it is closed"))?
                .transaction()?;
            let answer = change(&transaction)?;
            let commits = tables::count_commit(&transaction)?;
            transaction.commit()?;
            shared.folder.witness(Counted::ChunkStore, commits);
            Ok(answer)
        })
        .await
    }
}

#[async_trait]
impl Chunks for Embedded {
    async fn put_chunk(
        &self,
        store: StoreId,
        upload: Upload,
        bytes: Bytes,
    ) -> Result<(), EngineError> {
        let Upload {
            publisher,
            chunk,
            at_ms,
            held_for,
        } = upload;
        let damaged = self.damaged_row(store, publisher, chunk.hash).await?;
        self.change(move |connection| {
            // Replacing a damaged row would have SQLite free its pages by pointers that cannot be trusted. So new bytes always
            // get a new row, and a damaged one is left where it is.
            let next = "SELECT max((SELECT coalesce(max(id), 0) FROM uploads), (SELECT coalesce(max(id), 0) FROM chunks)) + 1";
            let next: i64 = connection.query_one(next, [], |row| row.get(0))?;
            let id: i64 = connection.query_one(
                "INSERT INTO uploads VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (store, publisher, hash) DO UPDATE
                 SET id = iif(id IS ?, excluded.id, id), at_ms = excluded.at_ms, held_for = max(held_for, excluded.held_for) RETURNING id",
                params![next, store.0, publisher.0, chunk.hash.0, chunk.bytes, at_ms as i64, held_for as i64, damaged],
                |row| row.get(0),
            )?;
            if id == next {
                connection.execute("INSERT INTO chunks VALUES (?, ?)", params![id, &bytes[..]])?;
            }
            Ok(())
        })
        .await
    }

    async fn chunk(
        &self,
        store: StoreId,
        publisher: DeviceId,
        hash: Hash,
    ) -> Result<Option<Bytes>, EngineError> {
        self.look(move |connection| {
            let mut query = connection.prepare_cached(
                "SELECT bytes FROM uploads JOIN chunks USING (id) WHERE store = ? AND publisher = ? AND hash = ?",
            )?;
            query.query_one(params![store.0, publisher.0, hash.0], |row| blob(row, 0)).optional()
        })
        .await
    }

    async fn hold_chunks(
        &self,
        store: StoreId,
        publisher: DeviceId,
        chunks: &[Chunk],
        number: u64,
    ) -> Result<bool, EngineError> {
        let chunks = chunks.to_vec();
        self.change(move |connection| {
            let mut hold = connection.prepare_cached(
                "UPDATE uploads SET held_for = max(held_for, ?)
                 WHERE store = ? AND publisher = ? AND hash = ? AND length = ?",
            )?;
            for chunk in chunks {
                if hold.execute(params![
                    number as i64,
                    store.0,
                    publisher.0,
                    chunk.hash.0,
                    chunk.bytes
                ])? == 0
                {
                    return Ok(false);
                }
            }
            Ok(true)
        })
        .await
    }

    async fn uploads(
        &self,
        store: StoreId,
        publisher: Option<DeviceId>,
    ) -> Result<Vec<Upload>, EngineError> {
        let (first, last) = publisher.map_or(([0; 8], [0xff; 8]), |only| (only.0, only.0));
        self.look(move |connection| {
            let mut query = connection.prepare_cached(
                "SELECT publisher, hash, length, at_ms, held_for FROM uploads
                 WHERE store = ? AND publisher BETWEEN ? AND ? ORDER BY publisher, hash",
            )?;
            let rows = query.query_map(params![store.0, first, last], |row| {
                Ok(Upload {
                    publisher: DeviceId(row.get(0)?),
                    chunk: Chunk {
                        hash: Hash(row.get(1)?),
                        bytes: row.get(2)?,
                    },
                    at_ms: row.get::<_, i64>(3)? as u64,
                    held_for: row.get::<_, i64>(4)? as u64,
                })
            });
            rows?.collect()
        })
        .await
    }

    async fn drop_chunks(&self, store: StoreId, uploads: &[Upload]) -> Result<(), EngineError> {
        let drop = |uploads: Vec<Upload>, frees_bytes: bool| {
            self.change(move |connection| {
            let mut delete = connection.prepare_cached(
                "DELETE FROM uploads WHERE store = ? AND publisher = ? AND hash = ? AND at_ms = ? AND held_for = ?
                 RETURNING id",
            )?;
            for Upload { publisher, chunk, at_ms, held_for } in uploads {
                let row = params![store.0, publisher.0, chunk.hash.0, at_ms as i64, held_for as i64];
                if let Some(id) = delete.query_one(row, |row| row.get::<_, i64>(0)).optional()? && frees_bytes {
                    connection.execute("DELETE FROM chunks WHERE id = ?", [id])?;
                }
            }
            Ok(())
        })
        };
        match drop(uploads.to_vec(), true).await {
            // The pages of a damaged chunk cannot be freed, and must not keep the others.
            Err(EngineError::Corrupt(_)) => {
                for &upload in uploads {
                    let sound = self
                        .sound_chunk(store, upload.publisher, upload.chunk.hash)
                        .await?;
                    drop(vec![upload], sound.is_some()).await?;
                }
                Ok(())
            }
            outcome => outcome,
        }
    }
}

#[async_trait]
impl Trimming for Embedded {
    async fn trim_points(
        &self,
        store: StoreId,
        known: u64,
    ) -> Result<Option<(u64, Bytes)>, EngineError> {
        if self
            .0
            .chunk_store
            .versions
            .lock()
            .get(&store)
            .is_none_or(|version| *version <= known)
        {
            return Ok(None);
        }
        self.look(move |connection| {
            let query = "SELECT version, bytes FROM trim_points WHERE store = ? AND version > ?";
            let trim_points =
                |row: &rusqlite::Row| Ok((row.get::<_, i64>(0)? as u64, blob(row, 1)?));
            connection
                .query_one(query, params![store.0, known as i64], trim_points)
                .optional()
        })
        .await
    }

    async fn raise_trim_points(
        &self,
        store: StoreId,
        known: u64,
        trim_points: Bytes,
        anchor: Option<Bytes>,
    ) -> Result<(), EngineError> {
        // No older state can take the anchor's place, so the log must reach it even if its write-ahead
        // log is lost.
        if anchor.is_some() {
            self.checkpoint_log().await?;
        }
        self.swap_trim_points(store, known, trim_points, anchor)
            .await
    }

    async fn anchor(&self, store: StoreId) -> Result<Option<Bytes>, EngineError> {
        let query = "SELECT bytes FROM anchors WHERE store = ? ORDER BY piece";
        self.look(move |connection| {
            let mut select = connection.prepare(query)?;
            let (mut rows, mut anchor) = (select.query([store.0])?, None::<Vec<u8>>);
            while let Some(row) = rows.next()? {
                anchor
                    .get_or_insert_default()
                    .extend_from_slice(row.get_ref(0)?.as_blob()?);
            }
            Ok(anchor.map(Bytes::from))
        })
        .await
    }

    async fn keep_receipts(
        &self,
        store: StoreId,
        receipts: &[(DeviceId, FiledReceipt)],
    ) -> Result<(), EngineError> {
        let receipts = receipts.to_vec();
        self.change(move |connection| {
            let mut file =
                connection.prepare_cached("REPLACE INTO receipts VALUES (?, ?, ?, ?, ?)")?;
            let mut forget = connection.prepare_cached(
                "DELETE FROM receipts WHERE store = ? AND device = ? AND number BETWEEN 0 AND ?",
            )?;
            for (device, filed) in receipts {
                let number = filed.receipt.stamp.number as i64;
                file.execute(params![
                    store.0,
                    device.0,
                    filed.key(),
                    filed.receipt.position.0 as i64,
                    encode(&filed)
                ])?;
                forget.execute(params![store.0, device.0, number - RECEIPTS as i64])?;
            }
            Ok(())
        })
        .await
    }

    async fn receipts(
        &self,
        store: StoreId,
        device: DeviceId,
        after: Position,
        through: Position,
    ) -> Result<Vec<FiledReceipt>, EngineError> {
        let found = self.look(move |connection| {
            let mut query = connection.prepare_cached(
                "SELECT receipt FROM receipts WHERE store = ? AND device = ? AND position > ? AND position <= ?
                 ORDER BY abs(number)",
            )?;
            let bounds = params![store.0, device.0, after.0 as i64, through.0 as i64];
            query.query_map(bounds, |row| blob(row, 0))?.collect::<Result<Vec<_>, _>>()
        });
        found
            .await?
            .iter()
            .map(|bytes| FiledReceipt::decode(bytes).map_err(EngineError::corrupt))
            .collect()
    }

    async fn trim(&self, store: StoreId, records: &[Record]) -> Result<(), EngineError> {
        self.edit(store, DatabaseEdit::Trim(records.to_vec())).await
    }

    async fn drop_wraps(
        &self,
        store: StoreId,
        position: Position,
        recipients: &[DeviceId],
    ) -> Result<(), EngineError> {
        self.edit(
            store,
            DatabaseEdit::DropWraps(position, recipients.to_vec()),
        )
        .await
    }

    async fn import(&self, store: StoreId, batch: Batch) -> Result<(), EngineError> {
        self.edit(store, DatabaseEdit::Import(batch)).await
    }
}

fn blob(row: &rusqlite::Row, column: usize) -> rusqlite::Result<Bytes> {
    row.get::<_, Vec<u8>>(column).map(Bytes::from)
}
