//! The change feed's calls, and what they return.

use circlestore::Value;
use circlestore_bindings::{Command, FeedBatch, FeedChange, FeedColumn, FeedPage, FeedTable};

use crate::{device::Core, error::Result};

#[uniffi::export]
impl Core {
    /// A consumer's next batches of confirmed changes, with no network. The first call creates it. They come again
    /// until they are acknowledged, unless `after` is a later cursor.
    #[uniffi::method(default(after = None, limit = None))]
    pub async fn feed(
        &self,
        name: String,
        after: Option<String>,
        limit: Option<u32>,
    ) -> Result<FeedPage> {
        self.queue.run(Command::Feed { name, after, limit }).await
    }

    /// Says that the consumer has handled the batch with this cursor, and all before it.
    pub async fn ack_feed(&self, name: String, cursor: String) -> Result<()> {
        self.queue.run(Command::AckFeed { name, cursor }).await
    }

    /// Sets how many bytes of unacknowledged changes are kept before the consumer has to start again.
    pub async fn set_feed_bound(&self, name: String, bound: u64) -> Result<()> {
        self.queue.run(Command::SetFeedBound { name, bound }).await
    }

    /// Removes a consumer, and all that is recorded for it. Returns whether there was one.
    pub async fn drop_feed(&self, name: String) -> Result<bool> {
        self.queue.run(Command::DropFeed { name }).await
    }
}

/// Some batches, in order. If there are `more`, another page may follow at once.
#[uniffi::remote(Record)]
pub struct FeedPage {
    pub batches: Vec<FeedBatch>,
    pub more: bool,
}

/// One step of a consumer's copy. Its kind is `write`, `schema`, `replace`, `continued` or `hidden`.
#[uniffi::remote(Record)]
pub struct FeedBatch {
    pub cursor: String,
    pub kind: String,
    pub position: u64,
    pub write: Option<String>,
    pub author: Option<String>,
    pub audience: Option<String>,
    pub partial: bool,
    pub tables: Vec<FeedTable>,
    pub changes: Vec<FeedChange>,
    pub erased: bool,
}

/// An `insert`, `update` or `delete`. Its `before` and `after` give the values as rows.
#[uniffi::remote(Record)]
pub struct FeedChange {
    pub audience: String,
    pub table: String,
    pub change: String,
    pub columns: Vec<String>,
    pub before_values: Option<Vec<Value>>,
    pub after_values: Option<Vec<Value>>,
}

/// A table of a `schema` batch. Its id lasts through renames.
#[uniffi::remote(Record)]
pub struct FeedTable {
    pub id: String,
    pub name: String,
    pub columns: Vec<FeedColumn>,
}

/// A column of such a table. Its `earlier` is what it holds in the rows from before it was added.
#[uniffi::remote(Record)]
pub struct FeedColumn {
    pub id: String,
    pub name: String,
    pub declared_type: String,
    pub key: bool,
    pub earlier_value: Value,
}
