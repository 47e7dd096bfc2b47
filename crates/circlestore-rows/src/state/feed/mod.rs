//! The change feed: every confirmed change of a row, kept for each **consumer** until it acknowledges it.
//!
//! One rule keeps a consumer's copy exact. Each change to confirmed rows is either recorded, in the
//! transaction that makes it, or makes its audience **stale**. Nothing more is recorded for a stale
//! audience. The consumer's next read replaces all its rows instead, or says that it is hidden.
//!
//! | module | what it knows |
//! | --- | --- |
//! | `batch` | what a consumer is given |
//! | `description` | the schema, as a consumer is told it |
//! | `consumer` | one consumer's stored records, its cursors and its stale audiences |
//! | `recorder` | what the fold, loads and purges call |
//! | `reading` | what the library calls for a consumer |

mod batch;
mod consumer;
mod description;
mod reading;
mod recorder;

pub use batch::{FeedBatch, FeedChange, FeedCursor, FeedKind, FeedPage};
pub use description::{FeedColumn, FeedTable};
pub use reading::Feed;
pub(crate) use recorder::FeedRecorder;

/// The one table of the feed that holds rows' values.
pub(crate) const RECORDS: &str = "circlestore__feed_records";
/// What a staging copy leaves alone, and takes from the database in use at the switch.
pub(crate) const CARRIED: [&str; 3] =
    ["circlestore__consumers", RECORDS, "circlestore__feed_stale"];

fn unpack<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> crate::Result<T> {
    postcard::from_bytes(bytes).or(Err(DAMAGED))
}

const DAMAGED: crate::Error = crate::Error::Damaged("change feed");
