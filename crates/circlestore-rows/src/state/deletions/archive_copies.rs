//! The **copy** of a new archive's file that every reader keeps for the retention.
//!
//! A relay that goes back to a backup lacks the files that came since. A saved write survives that on any reader's device,
//! so an archive must too. Its sealed chunks are therefore records: they are in the log and in checkpoints, and no device
//! can have the retiring without them. They are [forgotten](super::forgetting) as deleted rows are.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, Position, WriteId, file::chunks_of};

use super::{DAMAGED, Filing, Kind, Record, archives::Archive, table_for};
use crate::{
    Result, Value,
    state::{conflicts::Origin, sql, tables::Tables},
};

impl Record {
    /// For a record of a copy: the chunk's number, and its sealed bytes.
    fn chunk(&self) -> Option<(u32, &[u8])> {
        let Value::Blob(bytes) = &self.content else {
            return None;
        };
        let (number, sealed) = bytes.split_first_chunk()?;
        Some((u32::from_le_bytes(*number), sealed))
    }
}

impl Tables<'_> {
    /// The sealed chunks of an archive's file from the first on, if all of them are here.
    pub(crate) fn copy_of(&self, archive: &Archive) -> Result<Option<Vec<Vec<u8>>>> {
        let records = self.records_of_kind(archive.audience(), Kind::Copy, Some(archive.id()))?;
        let chunks = BTreeMap::from_iter(records.iter().filter_map(Record::chunk));
        let numbers = chunks_of(&(0..archive.file()?.size()));
        Ok(numbers.map(|it| Some(chunks.get(&it)?.to_vec())).collect())
    }

    /// The audience's archives and offers of which a write up to a position has left a chunk.
    pub(crate) fn copied_through(
        &self,
        audience: Audience,
        through: Position,
    ) -> Result<Vec<WriteId>> {
        let table = table_for(audience);
        let mut select = self.connection().prepare_cached(&format!(
            "SELECT DISTINCT write FROM {table} INDEXED BY {table}_for_archives
             WHERE change = 'copy' AND audience = +? AND position <= ?"
        ))?;
        let id = |row: &rusqlite::Row<'_>| row.get::<_, String>(0)?.parse().or(Err(DAMAGED));
        let ids = select.query_and_then((audience.to_string(), sql(through)), id)?;
        ids.collect()
    }
}

impl Filing<'_> {
    /// Keeps one chunk of an offer's file, unless another device that has checked it has left the same.
    pub(crate) fn file_copy(
        &mut self,
        (origin, unix_ms): (Origin, u64),
        archive: WriteId,
        (number, sealed): (u32, &[u8]),
    ) -> Result<()> {
        let earlier = (self.tables).records_of_kind(self.audience, Kind::Copy, Some(archive))?;
        let mut earlier = earlier.iter().filter_map(Record::chunk);
        if earlier.rfind(|it| it.0 == number) == Some((number, sealed)) {
            return Ok(());
        }
        // It is filed under the archive's id, so that the index finds it.
        let origin = Origin {
            write: archive,
            ..origin
        };
        let blank = self.blank_record(origin, unix_ms)?;
        self.insert(&Record {
            kind: Kind::Copy,
            content: [&number.to_le_bytes(), sealed].concat().into(),
            ..blank
        })
    }
}
