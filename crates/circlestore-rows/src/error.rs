//! What can go wrong, by name.

use circlestore_protocol::WriteId;
use rusqlite::ErrorCode;

use crate::{Loss, LossDetail, schema::SchemaErrors};

/// This crate's result.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A refused statement or write, or a failure of the database. After an `Err` from the fold, roll
/// back.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The app's statement or write breaks a rule of the schema. The fold reports these as
    /// verdicts.
    #[error(transparent)]
    Rule(#[from] LossDetail),
    /// The write changes an audience, a hidden key, a key that circles may reference, or another referenced column.
    #[error(
        "{table}.{column} cannot change, since rows on other devices may depend on it; \
         insert a row under a new key and delete the old one. To respell a key, as from gauze to Gauze under NOCASE, \
         give it another value in one write and the new spelling in the next"
    )]
    KeyIsImmutable {
        /// The table.
        table: String,
        /// The column.
        column: String,
    },
    /// A row references a row of another circle.
    #[error(
        "a row of {table} in {audience} references a row of {parent} in another audience; \
         reference only the row's own audience or the store"
    )]
    ReferenceOutsideAudience {
        /// The referencing table.
        table: String,
        /// The referencing row's audience.
        audience: String,
        /// The referenced table.
        parent: String,
    },
    /// An audience column holds something that is not an audience of its table.
    #[error("{value} is not an audience for rows of {table}; use an id from circlestore_circles")]
    NotAMember {
        /// The table.
        table: String,
        /// What the column holds, as JSON.
        value: String,
    },
    /// The write has no conflicts on this device, or no longer.
    #[error(
        "write {0} has no conflicts here; look in circlestore_conflicts, as somebody may have resolved them"
    )]
    NoSuchConflict(WriteId),
    /// A consumer of the change feed cannot go on from a cursor.
    #[error(
        "this consumer cannot go on from that cursor: it is mistyped or another consumer's, a later one has been \
         acknowledged, or the folder has been restored; to start again with all rows, drop the consumer and empty its copy"
    )]
    UnknownCursor,
    /// Conflicts cannot be turned back into changes.
    #[error(
        "these conflicts cannot be restored: {0}; make the change by hand from their content, and dismiss them"
    )]
    CannotRestore(&'static str),
    /// An archive's rows cannot be brought back.
    #[error(
        "the archive cannot be restored: {0}; its rows can still be queried, and inserted by hand"
    )]
    CannotRestoreArchive(String),
    /// An archive's file does not hold what the log says.
    #[error(
        "the file of the archive {0} does not have the rows that were retired to it; have an admin look at who made it"
    )]
    BadArchive(WriteId),
    /// No audience in view has this archive.
    #[error("there is no archive {0}; sync, and take an id from circlestore_archives")]
    UnknownArchive(WriteId),
    /// A query of archives is bounded by something that is no time.
    #[error(
        "{0:?} is not a time; give one such as 2027-01-31 or 2027-01-31T08:00:00Z, or Unix seconds"
    )]
    NotATime(String),
    /// A rejected write cannot be made again.
    #[error("this item cannot be retried: {0}")]
    CannotRetry(&'static str),
    /// There is nothing of the write's deletes that this device can bring back.
    #[error("write {write} cannot be undone: {why}")]
    NothingToUndo {
        /// The write.
        write: WriteId,
        /// The reason, and what to do.
        why: &'static str,
    },
    /// A row, or one of its descendants, cannot go to another audience.
    #[error("a row of {table} cannot be moved: {why}; check the table, the key and the audiences")]
    CannotMove {
        /// The table.
        table: String,
        /// The obstacle.
        why: &'static str,
    },
    /// Text that is not UTF-8 was written or selected.
    #[error("a text value is not valid UTF-8; keep such bytes as a BLOB")]
    InvalidText,
    /// SQLite could not compile or run the app's statement.
    #[error("{0}; correct the SQL")]
    InvalidSql(#[source] rusqlite::Error),
    /// The statement nests so deeply that compiling it could overflow the stack.
    #[error(
        "the statement's expressions and subqueries nest too deeply; split it into simpler ones"
    )]
    TooDeep,
    /// The search index of this name lacks rows, since indexing them is too much work.
    #[error(
        "the search index {0} lacks rows, since the query that fills it is too much work; search again to go on filling it, or index the columns that its trigger looks up"
    )]
    IndexIncomplete(String),
    /// The statements take another number of parameters.
    #[error("{given} parameters do not match the SQL; give one for each placeholder")]
    WrongParameters {
        /// How many were given.
        given: usize,
    },
    /// The app's statement reaches outside its sandbox.
    #[error(transparent)]
    SqlNotAllowed(#[from] crate::StatementRefusal),
    /// DDL for local tables or search indexes is refused.
    #[error(transparent)]
    BadLocal(#[from] crate::BadLocal),
    /// The schema has no such table.
    #[error("the schema has no table {0}; use its present name")]
    UnknownTable(String),
    /// There is no write in progress, perhaps because `OR ROLLBACK` or `RAISE(ROLLBACK)` ended it.
    #[error("the transaction has been rolled back; start a new one")]
    RolledBack,
    /// A migration has been stopped for its cost, which has rolled the transaction back. When the same
    /// [`Rows`](crate::Rows) gets to it again, it loses at once.
    #[error("a migration was too much work, and has been stopped; read the log again")]
    MigrationAbandoned,
    /// The schema to install breaks a rule.
    #[error(transparent)]
    Schema(#[from] SchemaErrors),
    /// A checkpoint does not parse, breaks a rule, or does not lead to the digest that it states.
    #[error("the checkpoint is not valid: {0}; load another, or replay the log")]
    BadCheckpoint(&'static str),
    /// What an export began with no longer holds: the audience was not tracked throughout, or the
    /// reference history was pruned.
    #[error("the checkpoint being written is out of date; start it again")]
    ExportOvertaken,
    /// A circle is further behind than the reference history reaches.
    #[error(
        "the store's reference history no longer reaches back to this circle; load a newer checkpoint of the circle"
    )]
    ReferenceHistoryPruned,
    /// The store is being installed from a checkpoint, and has no tables yet.
    #[error("the store is still loading; wait until it is ready")]
    StoreReloading,
    /// The library was linked with a SQLite that could reach other verdicts than other devices do.
    #[error(
        "this program's SQLite {0}; build it with the SQLite that the library bundles, and its own options"
    )]
    UnsupportedSqlite(String),
    /// A row of an existing database cannot be in a store. The error has the name of its cause.
    #[error("cannot import the row of {table} with {key}: {cause}")]
    BadRow {
        /// The table.
        table: String,
        /// The names and values of its key.
        key: String,
        /// The rule that it breaks.
        cause: Box<Error>,
    },
    /// A row of an existing database has more bytes than a write may.
    #[error(
        "it has {0} bytes, which is more than a write can carry; keep large files outside the database"
    )]
    RowTooLarge(usize),
    /// A new store would not hold what an existing database does.
    #[error("cannot import the database: {0}")]
    SourceDiffers(String),
    /// An existing database lacks something that the new store's schema has.
    #[error("cannot import the database: {0}; give a schema that leaves that out")]
    SourceMismatch(String),
    /// SQLite failed on an existing database.
    #[error("cannot read the database to import: {0}; check that sqlite3 can read all of it")]
    UnreadableSource(#[source] rusqlite::Error),
    /// The device's own records contradict each other.
    #[error(
        "this device's {0} is damaged; run `circlestore doctor`, and if that cannot mend it, join the store again in a new folder"
    )]
    Damaged(&'static str),
    /// One circle's fold cannot go on. The store and the other circles can, without it.
    #[error(
        "this device cannot follow circle {circle}, which is out of view until it can be loaded again"
    )]
    CircleFailed {
        /// Which.
        circle: circlestore_protocol::CircleId,
        /// What went wrong.
        #[source]
        cause: Box<Error>,
    },
    /// The database failed. This is never a verdict.
    #[error("the device's database failed: {0}; {advice}", advice = storage_name_and_advice(.0).1)]
    Storage(#[from] rusqlite::Error),
}

impl Error {
    /// The same word in Rust, in JSON and in each SDK.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Rule(failure) => failure.loss.name(),
            Self::KeyIsImmutable { .. } => "KeyIsImmutable",
            Self::ReferenceOutsideAudience { .. } => "ReferenceOutsideAudience",
            Self::NotAMember { .. } => "NotAMember",
            Self::NoSuchConflict(_) => "NoSuchConflict",
            Self::UnknownCursor => "UnknownCursor",
            Self::CannotRestore(_) | Self::CannotRestoreArchive(_) => "CannotRestore",
            Self::BadArchive(_) => "BadArchive",
            Self::UnknownArchive(_) => "UnknownArchive",
            Self::CannotRetry(_) => "CannotRetry",
            Self::NothingToUndo { .. } => "NothingToUndo",
            Self::CannotMove { .. } => "CannotMove",
            Self::InvalidText => "InvalidText",
            Self::IndexIncomplete(_) => "TooCostly",
            Self::InvalidSql(_)
            | Self::TooDeep
            | Self::WrongParameters { .. }
            | Self::NotATime(_) => "InvalidSql",
            Self::SqlNotAllowed(_) => "SqlNotAllowed",
            Self::BadLocal(crate::BadLocal::Syntax(_)) => "InvalidSql",
            Self::BadLocal(_) => "BadLocalSchema",
            Self::UnknownTable(_) => "UnknownTable",
            Self::RolledBack | Self::MigrationAbandoned => "RolledBack",
            Self::Schema(errors) => errors.name(),
            Self::BadCheckpoint(_) => "BadCheckpoint",
            Self::ExportOvertaken => "ExportOvertaken",
            Self::ReferenceHistoryPruned => "ReferenceHistoryPruned",
            Self::StoreReloading => "StoreReloading",
            Self::UnsupportedSqlite(_) => "UnsupportedSqlite",
            Self::BadRow { cause, .. } => cause.name(),
            Self::RowTooLarge(_) => "WriteTooLarge",
            Self::SourceMismatch(_) | Self::SourceDiffers(_) => "UnsupportedSchema",
            Self::UnreadableSource(_) => "StorageFailed",
            Self::Damaged(_) | Self::CircleFailed { .. } => "DatabaseDamaged",
            Self::Storage(error) => storage_name_and_advice(error).0,
        }
    }

    /// Puts an error of an audience's fold down to that audience, if it is a circle and the cause may
    /// lie in its rows.
    pub(crate) fn in_audience(self, audience: circlestore_protocol::Audience) -> Self {
        let may_be_in_its_rows = match &self {
            Self::Damaged(_) | Self::InvalidText => true,
            Self::Storage(error) => {
                is_an_unreadable_value(error)
                    || error.sqlite_error_code() == Some(ErrorCode::TooBig)
            }
            _ => false,
        };
        match audience.circle() {
            Some(circle) if may_be_in_its_rows => Self::CircleFailed {
                circle,
                cause: self.into(),
            },
            _ => self,
        }
    }

    /// Whether a stored value could not be read, as a text that is not UTF-8.
    pub fn is_an_unreadable_value(&self) -> bool {
        match self {
            Self::Storage(error) => is_an_unreadable_value(error),
            other => matches!(other, Self::InvalidText | Self::Damaged(UNREADABLE_RECORD)),
        }
    }

    /// A stored record of a deleted row does not decode.
    pub(crate) const UNREADABLE_RECORD: Self = Self::Damaged(UNREADABLE_RECORD);

    /// The rule that a statement broke, if it failed on a constraint.
    pub(crate) fn broken_rule(error: &rusqlite::Error) -> Option<Loss> {
        let error = error
            .sqlite_error()
            .filter(|error| error.code == ErrorCode::ConstraintViolation)?;
        Some(match error.extended_code {
            rusqlite::ffi::SQLITE_CONSTRAINT_PRIMARYKEY => Loss::DuplicateKey,
            rusqlite::ffi::SQLITE_CONSTRAINT_UNIQUE => Loss::UniqueTaken,
            _ => Loss::CheckFailed,
        })
    }

    /// Whether a statement failed on its own text or values, as it would on any machine.
    pub(crate) fn is_the_statements_fault(error: &rusqlite::Error) -> bool {
        use ErrorCode::{TooBig, TypeMismatch, Unknown};
        matches!(
            error.sqlite_error_code(),
            None | Some(Unknown | TooBig | TypeMismatch)
        )
    }
}

fn storage_name_and_advice(error: &rusqlite::Error) -> (&'static str, &'static str) {
    let code = match error.sqlite_extended_error_code() {
        // The index of the write-ahead log could not grow. The second is how a reader then hears of it.
        Some(rusqlite::ffi::SQLITE_IOERR_SHMSIZE | rusqlite::ffi::SQLITE_READONLY_RECOVERY) => {
            Some(ErrorCode::DiskFull)
        }
        // This is how a page file reports a page that fails its authentication.
        Some(rusqlite::ffi::SQLITE_IOERR_DATA | rusqlite::ffi::SQLITE_IOERR_CORRUPTFS) => {
            Some(ErrorCode::DatabaseCorrupt)
        }
        _ if is_an_unreadable_value(error) => Some(ErrorCode::DatabaseCorrupt),
        _ => error.sqlite_error_code(),
    };
    match code {
        Some(ErrorCode::DiskFull) => ("DiskFull", "free some space and try again"),
        Some(ErrorCode::DatabaseBusy | ErrorCode::DatabaseLocked) => {
            ("Busy", "another process is writing to it, so try again")
        }
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => (
            "DatabaseDamaged",
            "restore it, or join the store again in a new folder",
        ),
        _ => (
            "StorageFailed",
            "check the disk and the folder's permissions",
        ),
    }
}

const UNREADABLE_RECORD: &str = "record of a deleted row";

/// Whether a stored value is not of the kind that the library had put there.
fn is_an_unreadable_value(error: &rusqlite::Error) -> bool {
    use rusqlite::Error::{
        FromSqlConversionFailure, IntegralValueOutOfRange, InvalidColumnType, Utf8Error,
    };
    matches!(
        error,
        FromSqlConversionFailure(..)
            | IntegralValueOutOfRange(..)
            | InvalidColumnType(..)
            | Utf8Error(..)
    )
}
