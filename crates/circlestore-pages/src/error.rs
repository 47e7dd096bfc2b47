//! What can go wrong with a page file.

/// The result of an operation on a page file.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on a page file failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk failed, or is full.
    #[error("the disk failed: {0}")]
    Io(#[from] std::io::Error),
    /// The file does not start as a page file does.
    #[error("this is not a page file")]
    NotAPageFile,
    /// A later version of this crate wrote the file.
    #[error("the page file has format {0}, which is newer than this library")]
    NewerFormat(u8),
    /// The file has another key, or its header was changed.
    #[error("the key does not open this file")]
    WrongKey,
    /// The file has the new key, but the disk then failed, and a power cut could bring the old one back.
    #[error("the key has changed, and the disk then failed: {0}")]
    KeyChangeUnfinished(std::io::Error),
    /// The sync of a commit has failed, and so has taking the commit back. It may count, as after a crash.
    #[error("the disk failed, and a commit may or may not count: {0}")]
    CommitInDoubt(std::io::Error),
    /// Bytes that had reached the disk have since changed.
    #[error("the file is damaged at byte {offset}")]
    Damaged {
        /// Where the damaged record or frame starts.
        offset: u64,
    },
    /// Another connection is writing or merging, or has committed since this snapshot was taken.
    #[error("another connection is writing")]
    Busy,
    /// The file has no database of this number.
    #[error("there is no database {0}")]
    NoDatabase(u64),
    /// SQLite could not open a connection.
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
}
