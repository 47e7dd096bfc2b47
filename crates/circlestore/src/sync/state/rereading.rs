//! The record of a store that is being read again, behind the rows in view.

use circlestore_protocol::{Position, message::Mark};

use crate::{
    Result,
    storage::{Database, FORMER_ROWS_AT, Sql},
};

pub(in crate::sync) const DOWNLOADED: &str = "store downloaded again";
/// Stands for the audience in the table of tails. The blocks are apart from the downloads of the store's load plan.
pub(in crate::sync) const BLOCKS: &str = "blocks";

/// How far a device has come with reading the store again.
#[derive(Clone, Copy)]
pub(in crate::sync) struct Rereading {
    /// Where the rows in view stand.
    pub shown: Position,
    /// The end of the last block on disk, or else of a load plan that is all there.
    pub downloaded: Mark,
}

impl Rereading {
    pub fn load(database: &Database) -> Result<Option<Self>> {
        let shown = database.get(FORMER_ROWS_AT)?;
        let Some(shown) = shown.filter(|_| !database.progress().revoked) else {
            return Ok(None);
        };
        let downloaded = database.get(DOWNLOADED)?.unwrap_or_default();
        Ok(Some(Self { shown, downloaded }))
    }

    /// Whether only blocks can add to what has been downloaded.
    pub fn has_begun(self) -> bool {
        self.downloaded.position > Position::START
    }
}
