//! Why an app's statement, or its declaration of a local table, is refused.

/// Why an app's statement is not allowed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StatementRefusal {
    /// It writes, and was run as a query.
    #[error("a query cannot write; run this statement in a transaction")]
    WriteInQuery,
    /// It does more than read, and was run on archives.
    #[error(
        "archives can only be read; give one SELECT, or restore the archive to change its rows"
    )]
    WriteInArchive,
    /// It writes to a table that is not the app's.
    #[error(
        "{0} is not one of the app's tables; change the schema by a migration, and membership by its own calls"
    )]
    SystemTable(String),
    /// It reads a private table.
    #[error("{0} is private to the library; query the app's tables or the system tables")]
    PrivateTable(String),
    /// It runs a PRAGMA that does more than describe the schema.
    #[error("PRAGMA {0} is not allowed; only those that describe the schema are")]
    Pragma(String),
    /// It begins or ends a transaction, or names one of the library's savepoints.
    #[error(
        "the library begins and ends transactions; leave out BEGIN and COMMIT, or use a SAVEPOINT of your own"
    )]
    Transaction,
    /// It calls a function that reaches outside the database.
    #[error("{0}() is not allowed; leave it out")]
    Function(String),
    /// It has a `NATURAL` join and reads circles' rows, and a migration has added this column or
    /// taken it away.
    #[error(
        "a migration has added or removed {0}, which can change what a NATURAL JOIN compares with circles' rows; \
         name the columns with USING or ON"
    )]
    ChangedJoin(String),
    /// It goes by the order of this table's columns, which a migration has changed.
    #[error(
        "a migration has rearranged the columns of {0}, which holds circles' rows; \
         list the columns that the statement reads and fills"
    )]
    RearrangedTable(String),
    /// It names this circle table, whose name was that of a view which may have shown less.
    #[error(
        "a migration has given the name of the view {0} to a table that holds circles' rows; \
         have an admin rename the table to a name that nothing has had"
    )]
    ReplacedView(String),
    /// It reads circles' rows, and names a column without its table, or by an alias that two tables have. Before a
    /// migration, that name meant another table's column, or an alias.
    #[error(
        "a migration has changed which table {0} belongs to in this statement, which reads circles' rows; \
         put the table's name before it, as in TABLE.{0}, or rename the alias"
    )]
    CapturedName(String),
    /// It stores a rowid of this table in a synced column, or matches it with one. Each device numbers that table's rows
    /// by itself.
    #[error(
        "the statement stores the rowid of {0} or matches it with a synced value, and other devices number those rows \
         otherwise; use the row's primary key, or give {0} an INTEGER PRIMARY KEY"
    )]
    LocalRowid(String),
    /// It would return rowids that its rows have not kept.
    #[error(
        "the rows of {0} get their rowids only after this statement, since it has skipped its first row and a trigger inserts there too; return their primary keys"
    )]
    MovedRowids(String),
    /// It may fire a trigger that does so.
    #[error(
        "the trigger {trigger} stores the rowid of {table} or matches it with a synced value, and other devices number \
         those rows otherwise; have a migration make it use the row's primary key, or give {table} an INTEGER PRIMARY KEY"
    )]
    LocalRowidInTrigger {
        /// The trigger's name.
        trigger: String,
        /// The table whose rowid it uses.
        table: String,
    },
    /// It updates several keys of this table, which references itself with an `ON UPDATE` action, and its
    /// `SET` clause depends on that reference, or a trigger could tell the order, or it replaces a row. The transaction has been rolled back.
    #[error(
        "the statement updates several keys of {0} while ON UPDATE changes its reference to itself, and also uses that \
         reference or replaces a row; update the keys in one statement, and do the rest in another"
    )]
    RenumberedReference(String),
    /// It gives a row of this table another key and another parent, after deleting the old parent, as `OR REPLACE`
    /// does. SQLite's cascade would have taken the row first. The transaction has been rolled back.
    #[error(
        "the statement deletes the parent of a row of {0} whose key and parent it also updates; \
         do the update and the delete in two statements"
    )]
    ReplacedParent(String),
    /// It counts or compares the columns of a `*` in this view or trigger, which has a hidden column among them.
    #[error(
        "a hidden column would count in the * of {0}; \
         have a migration list its columns, or leave out its rowid or its index"
    )]
    HiddenColumn(String),
    /// It is DDL, ATTACH, VACUUM or the like.
    #[error(
        "only SELECT, INSERT, UPDATE, DELETE and savepoints are allowed; change the schema by a migration"
    )]
    Statement,
}

/// Why a declaration of local tables or search indexes is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum BadLocal {
    #[error("{0}; correct the SQL")]
    Syntax(String),
    #[error(
        "only CREATE, ALTER and DROP of local tables, their indexes and search indexes are allowed here, with no \
         TEMP and no AS SELECT; change the synced schema by a migration"
    )]
    Statement,
    #[error("the name {name} must start with {prefix}, so that no migration can ever want it")]
    Name { name: String, prefix: &'static str },
    #[error(
        "{0} references a table, and nothing would enforce that; only circlestore_circles may be referenced, to have \
         rows purged with their circle"
    )]
    Reference(String),
    #[error("a local column cannot be called _rowid_; choose another name")]
    RowidColumn,
    #[error(
        "a search index is `USING fts5(COLUMN, ..., content = TABLE)`, over a synced table; correct {0}"
    )]
    Source(String),
    #[error(
        "{0} is neither a column of the indexed table nor one of the options content, tokenize and prefix"
    )]
    Argument(String),
}
