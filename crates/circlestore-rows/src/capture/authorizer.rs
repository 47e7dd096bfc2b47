//! What an app's SQL may do. Anything not listed here is refused.

use rusqlite::hooks::AuthAction;

use crate::{StatementRefusal, local::SEARCH, schema::DROPPED_PREFIX};

/// Whose statement the connection is compiling or running.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum StatementOrigin {
    #[default]
    Library,
    AppQuery,
    AppWrite,
    /// A query while the store is being installed, when only the system tables are whole.
    EarlyQuery,
}

impl StatementOrigin {
    /// What goes in front of its statements, so that the cache keeps them apart from the others'.
    pub(super) fn comment(self) -> &'static str {
        match self {
            Self::Library => "",
            Self::AppQuery => "/*query*/",
            Self::AppWrite => "/*write*/",
            Self::EarlyQuery => "/*early query*/",
        }
    }
}

const DESCRIBING_PRAGMAS: [&str; 7] = [
    "table_info",
    "table_xinfo",
    "table_list",
    "index_list",
    "index_info",
    "index_xinfo",
    "foreign_key_list",
];
/// The last three show what is in other tables' pages and indexes.
const PRIVATE_PREFIXES: [&str; 4] = ["circlestore__", "sqlite_stat", "sqlite_dbpage", "dbstat"];
/// Private by name, but the views among the system tables read them.
const BEHIND_SYSTEM_VIEWS: [&str; 14] = [
    "circlestore__handovers",
    "circlestore__handed_over",
    "circlestore__versions",
    "circlestore__circle_versions",
    "circlestore__consumers",
    "circlestore__held_over",
    "circlestore__missing_authors",
    "circlestore__store_deletions",
    "circlestore__circle_deletions",
    "circlestore__queue",
    "circlestore__finished",
    "circlestore__members",
    "circlestore__holds",
    "circlestore__invitees",
];
/// By prefix. The last is that of the library that encrypts the database.
const UNSAFE_FUNCTIONS: [&str; 3] = ["load_extension", "fts3_tokenizer", "sqlcipher_"];

pub(super) fn authorize(
    caller: StatementOrigin,
    action: AuthAction<'_>,
) -> Result<(), StatementRefusal> {
    let refuse_if = |refused: bool, refusal: &dyn Fn() -> StatementRefusal| {
        if refused { Err(refusal()) } else { Ok(()) }
    };
    match action {
        _ if caller == StatementOrigin::Library => Ok(()),
        AuthAction::Select | AuthAction::Recursive => Ok(()),
        AuthAction::Read {
            table_name: table, ..
        } if is_one_of(table, &BEHIND_SYSTEM_VIEWS) => Ok(()),
        AuthAction::Read {
            table_name: table, ..
        } if caller == StatementOrigin::EarlyQuery && !is_whole_early(table) => {
            Err(StatementRefusal::Statement)
        }
        AuthAction::Read {
            table_name: table, ..
        } => refuse_if(has_prefix(table, &PRIVATE_PREFIXES), &|| {
            StatementRefusal::PrivateTable(table.into())
        }),
        AuthAction::Function {
            function_name: name,
        } => refuse_if(has_prefix(name, &UNSAFE_FUNCTIONS), &|| {
            StatementRefusal::Function(name.into())
        }),
        // FTS5 runs this one, to learn of other processes' commits.
        AuthAction::Pragma {
            pragma_name: "data_version",
            ..
        } => Ok(()),
        AuthAction::Pragma {
            pragma_name: name, ..
        } => refuse_if(!is_one_of(name, &DESCRIBING_PRAGMAS), &|| {
            StatementRefusal::Pragma(name.into())
        }),
        AuthAction::Insert { table_name: table }
        | AuthAction::Update {
            table_name: table, ..
        }
        | AuthAction::Delete { table_name: table } => {
            refuse_if(
                has_prefix(table, &["circlestore_", "sqlite_", SEARCH]),
                &|| StatementRefusal::SystemTable(table.into()),
            )?;
            refuse_if(caller != StatementOrigin::AppWrite, &|| {
                StatementRefusal::WriteInQuery
            })
        }
        AuthAction::Savepoint {
            savepoint_name: name,
            ..
        } => {
            refuse_if(has_prefix(name, &["circlestore"]), &|| {
                StatementRefusal::Transaction
            })?;
            refuse_if(caller != StatementOrigin::AppWrite, &|| {
                StatementRefusal::WriteInQuery
            })
        }
        AuthAction::Transaction { .. } => Err(StatementRefusal::Transaction),
        _ => Err(StatementRefusal::Statement),
    }
}

fn is_whole_early(table: &str) -> bool {
    has_prefix(table, &["circlestore_", "json_"])
        && !is_one_of(table, &["circlestore_conflicts", "circlestore_parents"])
}

/// Whether the app is about to read a dropped column, as `SELECT *` does. It gets NULL.
pub(super) fn reads_dropped_column(caller: StatementOrigin, action: AuthAction<'_>) -> bool {
    caller != StatementOrigin::Library
        && matches!(action, AuthAction::Read { column_name, .. } if column_name.starts_with(DROPPED_PREFIX))
}

fn has_prefix(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| {
        name.get(..prefix.len())
            .is_some_and(|start| start.eq_ignore_ascii_case(prefix))
    })
}

fn is_one_of(name: &str, names: &[&str]) -> bool {
    names.iter().any(|other| other.eq_ignore_ascii_case(name))
}
