//! What stays on this device: local tables, and search indexes over synced rows.

use crate::{Device, Error, Result, storage::old_copy::statements};

/// How many commits one search may spend on an index that lacks rows. Each takes a few seconds at most.
const COMMITS_A_SEARCH: usize = 20;

impl Error {
    pub(crate) fn is_for_lack_of_indexing(&self) -> bool {
        matches!(
            self,
            Self::Rows(circlestore_rows::Error::IndexIncomplete(_))
        )
    }
}

impl Device {
    /// Creates, alters or drops local tables and search indexes, all or none. With `IF NOT EXISTS`
    /// an app can call it at each start.
    ///
    /// A local table is an ordinary SQLite table whose name starts with `local__`. It is never
    /// synced, and one transaction may write to it and to synced tables. A search index is an FTS5
    /// table whose name starts with `search__`, which every commit keeps level with the table that
    /// it names as its `content`.
    ///
    /// ```no_run
    /// # let device = circlestore::Device::open("ada".as_ref(), Default::default())?;
    /// device.declare_local(
    ///     "CREATE TABLE IF NOT EXISTS local__draft (visit TEXT PRIMARY KEY, body TEXT);
    ///      CREATE VIRTUAL TABLE IF NOT EXISTS search__note USING fts5(body, content = note)",
    /// )?;
    /// let found = device.query("SELECT id FROM search__note(?) ORDER BY rank", &["bruis*".into()])?;
    /// # Ok::<(), circlestore::Error>(())
    /// ```
    pub fn declare_local(&self, ddl: &str) -> Result<()> {
        self.write(|database| {
            statements::begin_write(database, true)?;
            Ok(database.rows_in_write().declare_local(ddl)?)
        })
    }

    /// Goes on filling the search indexes that `sql` reads. Others get the database between its commits.
    pub(crate) fn complete_indexes_for(&self, sql: &str) -> Result<()> {
        for _ in 0..COMMITS_A_SEARCH {
            let mut locked = self.lock_for_commit()?;
            let has_indexed = locked.finish_request(|database| {
                statements::begin_write(database, true)?;
                Ok(database.rows_in_write().index_more_for(sql)?)
            })?;
            if !has_indexed {
                break;
            }
        }
        Ok(())
    }
}
