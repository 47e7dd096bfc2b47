//! The one time that a migration's statements see, on every device and in every replay.
//!
//! The admin's device writes it into the text before that is signed, as
//! `PRAGMA circlestore_time = <milliseconds since 1970>;`. Each call of a date function then goes
//! through [`FUNCTION`], since SQLite would read the clock even for a `'now'` that is stored in a row.

use std::cell::OnceCell;

use rusqlite::{
    Connection, Error,
    functions::{Context, FunctionFlags},
    params_from_iter,
    types::{Value, ValueRef},
};
use sqlite3_parser::lexer::sql::TokenType::*;

use crate::schema::{
    parse::{source::SchemaSource, statement::Statement},
    problem::Problem,
};

/// It takes the time, the name of one of SQLite's date functions, and that function's arguments.
pub(super) const FUNCTION: &str = "circlestore_at";
const PRAGMA: &str = "circlestore_time";

const DATES: [&str; 7] = [
    "date",
    "datetime",
    "julianday",
    "strftime",
    "time",
    "timediff",
    "unixepoch",
];
/// The rest of the dialect's and the library's functions that depend on more than their arguments.
const UNSTABLE: [&str; 11] = [
    "changes",
    "circlestore_user",
    "current_date",
    "current_time",
    "current_timestamp",
    "last_insert_rowid",
    "random",
    "randomblob",
    "sqlite_version",
    "total_changes",
    "uuid7",
];

/// The migration with its time, if it may need one. That goes on its first line, so no line number
/// changes.
pub(in crate::schema) fn dated(ddl: &str, unix_ms: u64) -> String {
    let source = SchemaSource::new(ddl);
    // An added column whose default is no constant is filled by a rebuild.
    let has_a_default = |it: &Statement| {
        let default = it.find(TK_DEFAULT);
        default.is_some_and(|index| matches!(it.kind(index + 1), TK_LP | TK_CTIME_KW))
    };
    let reads_rows = |it: &Statement| {
        it.is_seed() || it.is_table_from_query() || it.is(0, TK_ALTER) && has_a_default(it)
    };
    match source.statements().iter().any(reads_rows) {
        true => format!("PRAGMA {PRAGMA} = {unix_ms};{ddl}"),
        false => ddl.to_owned(),
    }
}

/// The opposite of [`dated`].
pub(in crate::schema) fn undated(ddl: &str) -> &str {
    let after_time = ddl.strip_prefix(&format!("PRAGMA {PRAGMA} = "));
    (after_time.and_then(|it| it.split_once(';'))).map_or(ddl, |(_, rest)| rest)
}

/// The time, if this is the statement that gives it.
pub(in crate::schema) fn declared_by(statement: Statement) -> Option<u64> {
    let is_it = statement.is(0, TK_PRAGMA)
        && statement.name(1) == PRAGMA
        && statement.is(2, TK_EQ)
        && statement.tokens.len() == 4;
    statement.name(3).parse().ok().filter(|_| is_it)
}

/// The text with the migration's time in the place of the clock. It refuses whatever else could
/// differ between devices.
pub(super) fn pinned(text: Statement, time: Option<u64>) -> Result<String, Problem> {
    let unstable = |what: &str| Problem::UnstableStatement(what.to_owned());
    let call = |name: &str| {
        let time = time.ok_or_else(|| unstable("the current time"))?;
        Ok::<_, Problem>(format!("{FUNCTION}({time}, '{name}'"))
    };
    let (mut pinned, mut index) = (String::new(), 0);
    while index < text.tokens.len() {
        let name = text.name(index).to_ascii_lowercase();
        let follows = |kind| index > 0 && text.is(index - 1, kind);
        // After AS, such a name is a type.
        let is_call = text.is(index + 1, TK_LP) && !follows(TK_AS);
        if is_call && (UNSTABLE.contains(&&*name) || name.starts_with("circlestore_")) {
            return Err(unstable(&format!("{name}()")));
        } else if is_call && DATES.contains(&&*name) {
            let arguments = text.after(index).parenthesised();
            if (0..arguments.tokens.len()).any(|at| names_a_zone(&arguments.name(at))) {
                return Err(unstable("the device's time zone"));
            }
            pinned += &call(&name)?;
            pinned += if arguments.tokens.is_empty() { "" } else { "," };
            index += 1;
        } else if text.is(index, TK_CTIME_KW) && !follows(TK_DOT) {
            pinned += &call(match &*name {
                "current_date" => "date",
                "current_time" => "time",
                _ => "datetime",
            })?;
            pinned += ")";
        } else {
            pinned += text.slice(index..index + 1).text();
        }
        pinned += " ";
        index += 1;
    }
    Ok(pinned)
}

fn names_a_zone(word: &str) -> bool {
    word.eq_ignore_ascii_case("localtime") || word.eq_ignore_ascii_case("utc")
}

/// Gives a connection [`FUNCTION`].
pub(crate) fn register(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_DETERMINISTIC
        | FunctionFlags::SQLITE_INNOCUOUS;
    let calendar = OnceCell::new();
    connection.create_scalar_function(FUNCTION, -1, flags, move |context| {
        let calendar = match calendar.get() {
            Some(calendar) => calendar,
            None => Connection::open_in_memory().map(|it| calendar.get_or_init(|| it))?,
        };
        call_at(calendar, context)
    })
}

fn call_at(calendar: &Connection, context: &Context<'_>) -> rusqlite::Result<Value> {
    let refused = |why: &str| Error::UserFunctionError(why.into());
    if context.len() < 2 {
        return Err(refused("too few arguments"));
    }
    let name: String = context.get(1)?;
    if !DATES.contains(&&*name) {
        return Err(refused("no such date function"));
    }
    let now = || -> rusqlite::Result<Value> {
        calendar
            .prepare_cached("SELECT datetime(? / 1000.0, 'unixepoch', 'subsec')")?
            .query_one([context.get::<i64>(0)?], |row| row.get(0))
    };
    let first_time = usize::from(name == "strftime");
    let mut arguments = Vec::new();
    for (index, argument) in (2..context.len()).map(|at| context.get_raw(at)).enumerate() {
        let is_a_time = index == first_time || name == "timediff";
        match &*word_in(argument) {
            b"now" if is_a_time => arguments.push(now()?),
            b"subsec" | b"subsecond" if is_a_time && name == "timediff" => arguments.push(now()?),
            b"subsec" | b"subsecond" if is_a_time => {
                arguments.extend([now()?, Value::Text("subsec".into())])
            }
            b"localtime" | b"utc" if index > first_time && !is_a_time => {
                return Err(refused("a migration cannot use the device's time zone"));
            }
            _ => arguments.push(context.get(index + 2)?),
        }
    }
    if arguments.len() == first_time {
        arguments.push(now()?);
    }
    let parameters = vec!["?"; arguments.len()].join(", ");
    calendar
        .prepare_cached(&format!("SELECT {name}({parameters})"))?
        .query_one(params_from_iter(arguments), |row| row.get(0))
}

/// As SQLite compares it with a keyword: up to any NUL, and in any case.
fn word_in(value: ValueRef<'_>) -> Vec<u8> {
    let bytes = value.as_bytes().unwrap_or_default();
    let word = bytes.iter().take_while(|&&byte| byte != 0).take(16);
    word.map(u8::to_ascii_lowercase).collect()
}
