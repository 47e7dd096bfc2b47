//! The one dialect of SQL that every device speaks, however its SQLite was built.
//!
//! SQLite decides whether a migration compiles and whether a row passes its CHECKs. Builds of
//! SQLite differ in their version, functions, collations, syntax and limits, and two devices that
//! differed in those would reach different verdicts. So [`pin`] takes from a connection whatever is
//! not listed here, and [`require_supported`] refuses a build whose differences cannot be undone.
//!
//! Changing anything here changes verdicts, and needs a new [edition](crate::schema::edition) of
//! the rules.

use std::collections::BTreeSet;

use rusqlite::{Connection, config::DbConfig, limits::Limit};

use crate::{Error, Result};

/// Even a patch release changes results: 3.54.0 and 3.54.1 disagree on `date('2027-01-31 24:00',
/// 'start of month')`.
const VERSION: &str = "3.54.1";

/// Each name with its numbers of arguments. As in SQLite, -1 means any, -3 at least one, and -4 at
/// least two.
///
/// The maths functions are left out because their last digit depends on the platform's C library.
const FUNCTIONS: &str = "
    abs/1 changes/0 char/-1 coalesce/-4 concat/-3 concat_ws/-4 format/-1 glob/2 hex/1 if/-4 ifnull/2 iif/-4 instr/2
    last_insert_rowid/0 length/1 like/2/3 likelihood/2 likely/1 lower/1 ltrim/1/2 match/2 max/1/-3 min/1/-3 nullif/2
    octet_length/1 printf/-1 quote/1 random/0 randomblob/1 replace/3 round/1/2 rtrim/1/2 sign/1 sqlite_version/0
    substr/2/3 substring/2/3 subtype/1 total_changes/0 trim/1/2 typeof/1 unhex/1/2 unicode/1 unistr/1 unistr_quote/1
    unlikely/1 upper/1 zeroblob/1

    avg/1 count/0/1 group_concat/1/2 string_agg/2 sum/1 total/1

    cume_dist/0 dense_rank/0 first_value/1 lag/1/2/3 last_value/1 lead/1/2/3 nth_value/2 ntile/1 percent_rank/0 rank/0
    row_number/0

    current_date/0 current_time/0 current_timestamp/0 date/-1 datetime/-1 julianday/-1 strftime/-1 time/-1 timediff/2
    unixepoch/-1

    ->/2 ->>/2 json/1 json_array/-1 json_array_insert/-1 json_array_length/1/2 json_error_position/1 json_extract/-1
    json_group_array/1 json_group_object/2 json_insert/-1 json_object/-1 json_patch/2 json_pretty/1/2 json_quote/1
    json_remove/-1 json_replace/-1 json_set/-1 json_type/1/2 json_valid/1/2 jsonb/1 jsonb_array/-1
    jsonb_array_insert/-1 jsonb_extract/-1 jsonb_group_array/1 jsonb_group_object/2 jsonb_insert/-1 jsonb_object/-1
    jsonb_patch/2 jsonb_remove/-1 jsonb_replace/-1 jsonb_set/-1";

const COLLATIONS: [&str; 3] = ["BINARY", "NOCASE", "RTRIM"];

/// SQLite's own defaults, but for two that would let a browser's stack overflow. A build may have
/// raised them, and is refused if it has lowered one.
const LIMITS: [(Limit, i32); 13] = [
    (Limit::SQLITE_LIMIT_LENGTH, 1_000_000_000),
    (Limit::SQLITE_LIMIT_SQL_LENGTH, 1_000_000_000),
    (Limit::SQLITE_LIMIT_COLUMN, 2000),
    (Limit::SQLITE_LIMIT_EXPR_DEPTH, 1000),
    (Limit::SQLITE_LIMIT_COMPOUND_SELECT, 500),
    (Limit::SQLITE_LIMIT_VDBE_OP, 250_000_000),
    (Limit::SQLITE_LIMIT_FUNCTION_ARG, 1000),
    // Matching recurses for each wildcard, and a pattern may come from another device's row.
    (Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 2000),
    (Limit::SQLITE_LIMIT_VARIABLE_NUMBER, 32_766),
    // Compiling recurses for each trigger that another one fires.
    (Limit::SQLITE_LIMIT_TRIGGER_DEPTH, 32),
    (Limit::SQLITE_LIMIT_PARSER_DEPTH, 2500),
    (Limit::SQLITE_LIMIT_SCHEMA, 10_000_000),
    (Limit::SQLITE_LIMIT_TRIGGER_STEPS, 65_000),
];

/// How the compile options start that change SQLite's syntax, its results or the steps that a statement
/// takes, and that no connection can switch off.
const REFUSED_OPTIONS: [&str; 17] = [
    "ALLOW_ROWID_IN_VIEW",
    "CASE_SENSITIVE_LIKE",
    "DEBUG",
    "ENABLE_COLUMN_USED_MASK",
    "ENABLE_COSTMULT",
    "ENABLE_CURSOR_HINTS",
    "ENABLE_EXPLAIN_COMMENTS",
    "ENABLE_NULL_TRIM",
    "ENABLE_SORTER_REFERENCES",
    "ENABLE_STMT_SCANSTATUS",
    "ENABLE_HIDDEN_COLUMNS",
    "ENABLE_ICU",
    "ENABLE_ORDERED_SET_AGGREGATES",
    "ENABLE_UPDATE_DELETE_LIMIT",
    "LIKE_DOESNT_MATCH_BLOBS",
    "OMIT_",
    "SUBSTR_COMPATIBILITY",
];
/// These leave out parts of the C interface, and no SQL.
const HARMLESS_OMISSIONS: [&str; 4] = [
    "OMIT_DEPRECATED",
    "OMIT_LOAD_EXTENSION",
    "OMIT_SHARED_CACHE",
    "OMIT_UTF16",
];

/// What a connection is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Trying definitions, which is how a verdict on a migration is reached.
    Schemas,
    /// A device's rows. Only accepted definitions reach it, and the app's own SQL, whose text
    /// decides no verdict.
    Device,
}

/// How the names start of the functions that a device's connection keeps as well: those of search
/// indexes, and those that the sandbox refuses to an app by name.
const DEVICE_FUNCTIONS: [&str; 9] = [
    "bm25",
    "matchinfo",
    "offsets",
    "fts5",
    "highlight",
    "snippet",
    "fts3_tokenizer",
    "load_extension",
    "sqlcipher_",
];

/// Makes a new connection speak the dialect. Call it before the connection is given functions of
/// its own.
pub(crate) fn pin(connection: &Connection, purpose: Purpose) -> rusqlite::Result<()> {
    let is_device = purpose == Purpose::Device;
    for (option, on) in [
        // The fold checks references itself, once, at the end of a write.
        (DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false),
        // Builds differ in whether a string may be in double quotes, and many older schemas have one.
        (DbConfig::SQLITE_DBCONFIG_DQS_DDL, true),
        (DbConfig::SQLITE_DBCONFIG_DQS_DML, true),
        // Without this trust, a view or a trigger can use only the virtual tables that SQLite marks
        // as harmless: `json_each`, `json_tree` and their `jsonb` forms, which every build has.
        (DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, is_device),
    ] {
        connection.set_db_config(option, on)?;
    }
    connection.pragma_update(None, "recursive_triggers", false)?;
    // A migration's statement must get the same plan everywhere, since it may depend on an order.
    connection.pragma_update(None, "automatic_index", true)?;
    for (limit, value) in LIMITS {
        connection.set_limit(limit, value)?;
    }
    let listed: BTreeSet<_> = listed_functions().collect();
    for (name, arguments) in functions_of(connection)? {
        let is_kept = is_device && DEVICE_FUNCTIONS.iter().any(|start| name.starts_with(start));
        if !is_kept && !listed.contains(&(&*name, arguments)) {
            // For a built-in function this leaves an empty entry in front of it, so that calls do
            // not compile.
            connection.remove_function(&*name, arguments.max(-1))?;
        }
    }
    for name in pragma_column(connection, "collation_list", 1)? {
        if !COLLATIONS.contains(&&*name) {
            connection.remove_collation(&*name)?;
        }
    }
    Ok(())
}

/// Fails if this SQLite could reach other verdicts than other devices do, even once it is pinned.
pub(crate) fn require_supported() -> Result<()> {
    let connection = Connection::open_in_memory()?;
    match Build::of(&connection)?.difference() {
        Some(difference) => Err(Error::UnsupportedSqlite(difference)),
        None => Ok(()),
    }
}

/// Whether the dialect has a function of this name.
pub(crate) fn has_function(name: &str) -> bool {
    listed_functions().any(|(listed, _)| listed.eq_ignore_ascii_case(name))
}

/// What a build of SQLite says of itself.
struct Build {
    version: String,
    options: Vec<String>,
    functions: BTreeSet<(String, i32)>,
    /// In the order of [`LIMITS`].
    limits: Vec<i32>,
    /// Whether its C compiler has fused multiplications with additions, which then round only once.
    fuses_arithmetic: bool,
}

/// True on a build that fuses, where this instant falls on the day before.
const FUSES_ARITHMETIC: &str = "SELECT date(1798847999.9994843, 'unixepoch') != '2027-01-02'";

impl Build {
    fn of(connection: &Connection) -> rusqlite::Result<Self> {
        Ok(Self {
            version: rusqlite::version().to_owned(),
            options: pragma_column(connection, "compile_options", 0)?,
            functions: functions_of(connection)?,
            limits: LIMITS
                .iter()
                .map(|&(limit, _)| connection.limit(limit))
                .collect::<Result<_, _>>()?,
            fuses_arithmetic: connection.query_one(FUSES_ARITHMETIC, [], |row| row.get(0))?,
        })
    }

    fn difference(&self) -> Option<String> {
        if self.version != VERSION {
            return Some(format!("is version {}, not {VERSION}", self.version));
        }
        if self.fuses_arithmetic {
            return Some("was compiled without -ffp-contract=off".into());
        }
        let is_refused = |option: &&String| {
            REFUSED_OPTIONS
                .iter()
                .any(|start| option.starts_with(start))
                && !HARMLESS_OMISSIONS.contains(&option.as_str())
        };
        if let Some(option) = self.options.iter().find(is_refused) {
            return Some(format!("was built with SQLITE_{option}"));
        }
        let is_missing =
            |&(name, arguments): &(&str, i32)| !self.functions.contains(&(name.into(), arguments));
        if let Some((name, _)) = listed_functions().find(is_missing) {
            return Some(format!("lacks {name}()"));
        }
        let ((limit, needed), _) = LIMITS
            .iter()
            .zip(&self.limits)
            .find(|((_, needed), has)| *has < needed)?;
        Some(format!("has a {limit:?} below {needed}"))
    }
}

fn listed_functions() -> impl Iterator<Item = (&'static str, i32)> {
    FUNCTIONS.split_whitespace().flat_map(|entry| {
        let (name, arities) = entry
            .split_once('/')
            .expect("each function is listed with its arguments");
        arities
            .split('/')
            .map(move |arguments| (name, arguments.parse().expect("they are numbers")))
    })
}

fn functions_of(connection: &Connection) -> rusqlite::Result<BTreeSet<(String, i32)>> {
    let mut list = connection.prepare("PRAGMA function_list")?;
    list.query_map([], |row| Ok((row.get(0)?, row.get(4)?)))?
        .collect()
}

fn pragma_column(
    connection: &Connection,
    pragma: &str,
    column: usize,
) -> rusqlite::Result<Vec<String>> {
    connection
        .prepare(&format!("PRAGMA {pragma}"))?
        .query_map([], |row| row.get(column))?
        .collect()
}

#[cfg(test)]
mod tests {
    use rusqlite::functions::FunctionFlags;

    use super::*;

    fn this_build() -> Build {
        Build::of(&Connection::open_in_memory().unwrap()).unwrap()
    }

    #[test]
    fn a_build_whose_differences_cannot_be_undone_is_refused() {
        assert_eq!(this_build().difference(), None);
        let changes: [fn(&mut Build); 6] = [
            |build| build.fuses_arithmetic = true,
            |build| build.version = "3.54.0".into(),
            |build| build.options.push("CASE_SENSITIVE_LIKE".into()),
            |build| build.options.push("OMIT_WINDOWFUNC".into()),
            |build| {
                build
                    .functions
                    .retain(|(name, arguments)| (&**name, *arguments) != ("substr", 2))
            },
            |build| build.limits[2] = 100,
        ];
        for change in changes {
            let mut build = this_build();
            change(&mut build);
            assert!(build.difference().is_some());
        }
    }

    #[test]
    fn a_pinned_connection_has_nothing_that_its_build_added() {
        for purpose in [Purpose::Schemas, Purpose::Device] {
            let connection = Connection::open_in_memory().unwrap();
            connection
                .create_scalar_function("extra", 1, FunctionFlags::default(), |_| Ok(0))
                .unwrap();
            connection
                .create_scalar_function("abs", 2, FunctionFlags::default(), |_| Ok(0))
                .unwrap();
            connection
                .create_collation("reversed", |a, b| b.cmp(a))
                .unwrap();
            let extras = [
                "extra(1)",
                "abs(1, 2)",
                "soundex('a')",
                "rtreedepth(1)",
                "'a' < 'b' COLLATE reversed",
            ];
            let compiles = |call: &str| connection.prepare(&format!("SELECT {call}")).is_ok();
            assert!(extras.into_iter().all(compiles));
            pin(&connection, purpose).unwrap();
            assert!(!extras.into_iter().any(compiles));
            assert!(compiles("abs(1)"));
        }
    }
}
