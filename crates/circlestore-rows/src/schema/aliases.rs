//! Finds a name in an app's statement that a migration has moved between a column and an alias.
//!
//! SQLite prefers a table's column to an alias, so a new column `label` captures the name in
//! `SELECT (SELECT label FROM note) FROM (SELECT 'public' AS label)`. A qualified name can move too, where
//! two tables have the same alias. What an alias or a common table
//! expression can mean takes all of SQLite's rules to tell. So SQLite compiles the statement twice, on
//! empty tables that differ only in whether they have that name. If both compile, and to different
//! programs, the migration has changed what the statement does.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, config::DbConfig};
use sqlite3_parser::lexer::sql::TokenType::*;

use super::{
    column_names::{ColumnNames, EarlierNames},
    parse::statement::Statement,
    quote,
    rewrite::Replacements,
    scratch::{Scratch, SqliteRefusal},
};
use crate::Result;

/// What a column is called while it does not have the name in question.
const UNNAMED: &str = "circlestore_unnamed";

/// The columns of each table and view that a statement names, each with whether it is generated.
type ColumnsByTable = BTreeMap<String, Vec<(String, bool)>>;

/// The first such name. `changed` has every name that a table has gained or lost, and `device` is
/// the connection on which the statement is to run.
pub(super) fn captured_in(
    statement: Statement,
    (names, changed): (&ColumnNames, &BTreeSet<String>),
    shows_circles: impl Fn(&str) -> bool,
    device: &Connection,
) -> Result<Option<String>> {
    let words: Vec<_> = (0..statement.tokens.len())
        .map(|at| statement.name(at).to_ascii_lowercase())
        .collect();
    let mut suspects = suspects_in(statement, &words, changed);
    let words = BTreeSet::from_iter(words);
    // This is how a circle's column would take the place of a public one, so no spelling is trusted.
    let passed = changed
        .intersection(&words)
        .filter(|it| names.has_passed_between(it, &words));
    suspects.extend(passed.map(|it| (it.clone(), true)));
    if suspects.is_empty() || !words.iter().any(|it| shows_circles(it)) {
        return Ok(None);
    }
    let (mut loaded, sql) = (None, without_indexes(statement));
    for (name, is_an_alias) in suspects {
        for earlier in names.earlier_names(&name, &words) {
            let (scratch, tables) = match &loaded {
                Some(loaded) => loaded,
                None => loaded.insert((Scratch::new(), tables_named(device, &words)?)),
            };
            let program =
                |is_earlier| program_of(scratch, &sql, tables, (&name, &earlier), is_earlier).ok();
            let is_captured = match program(false) {
                Some(now) => program(true).is_some_and(|then| then != now),
                // It needs more than empty tables can stand in for, so the words alone must decide.
                None => is_an_alias,
            };
            if is_captured {
                return Ok(Some(name));
            }
        }
    }
    Ok(None)
}

/// The changed names that could have another source than the table which they seem to have, each with
/// whether the statement itself gives them one.
fn suspects_in(
    statement: Statement,
    words: &[String],
    changed: &BTreeSet<String>,
) -> BTreeMap<String, bool> {
    let has_other_sources = statement.find(TK_WITH).is_some()
        || words
            .iter()
            .any(|it| it.starts_with("json") && (it.ends_with("_each") || it.ends_with("_tree")));
    let (mut used, mut defined, mut possible) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for (at, word) in words
        .iter()
        .enumerate()
        .filter(|(_, it)| changed.contains(*it))
    {
        let before = statement.kind(at.wrapping_sub(1));
        match before {
            TK_DOT if at > 1 && names_two_tables(statement, words, &words[at - 2]) => {
                used.insert(word);
                defined.insert(word);
            }
            TK_DOT => {}
            TK_AS => defined.extend([word]),
            TK_SELECT | TK_COMMA | TK_LP | TK_WHERE | TK_AND | TK_OR | TK_SET | TK_BY | TK_EQ => {
                used.extend([word])
            }
            // AS may be left out, and many keywords can be the name before an alias.
            _ => {
                used.insert(word);
                possible.insert(word);
            }
        }
        // SQLite makes up such names for the columns of VALUES and for expressions with no alias.
        if word.starts_with("column") || !word.chars().all(|it| it.is_alphanumeric() || it == '_') {
            possible.insert(word);
        }
    }
    let is_repeated = |word: &String| {
        words.iter().filter(|it| *it == word).count() > 1 || !word.chars().all(char::is_alphabetic)
    };
    let suspects = used.into_iter().filter(|it| {
        has_other_sources || defined.contains(it) || possible.contains(it) && is_repeated(it)
    });
    suspects
        .map(|it| (it.clone(), defined.contains(it)))
        .collect()
}

/// Whether a qualifier may stand for different tables in different parts of the statement. SQLite passes over
/// a table that has the right alias and lacks the column.
fn names_two_tables(statement: Statement, words: &[String], qualifier: &str) -> bool {
    let table_at = |at: usize| {
        let before = at.checked_sub(1)?;
        match statement.kind(before) {
            TK_FROM | TK_JOIN | TK_COMMA | TK_LP | TK_UPDATE | TK_INTO => Some(at),
            TK_REPLACE | TK_IGNORE | TK_ABORT | TK_FAIL | TK_ROLLBACK => Some(at),
            TK_DOT => (words[before.checked_sub(1)?] == "main").then_some(at),
            TK_AS => before.checked_sub(1),
            TK_SELECT | TK_WHERE | TK_AND | TK_OR | TK_ON | TK_BY | TK_SET | TK_EQ => None,
            _ => Some(before),
        }
    };
    let mentions =
        (0..words.len()).filter(|&at| words[at] == qualifier && !statement.is(at + 1, TK_DOT));
    // Each subquery counts as a table of its own. An upsert has one by this name without saying so.
    let tables = (mentions.filter_map(table_at))
        .map(|at| (&words[at], statement.is(at, TK_RP).then_some(at)));
    BTreeSet::from_iter(tables).len() + usize::from(qualifier == "excluded") > 1
}

/// The text without what needs a table's indexes in order to compile.
fn without_indexes(statement: Statement) -> String {
    let mut replacements = Replacements::default();
    for at in 0..statement.tokens.len() {
        if statement.is(at, TK_INDEXED) && statement.is(at + 1, TK_BY) {
            replacements.replace(statement.slice(at..at + 3).span(), "");
        } else if statement.is(at, TK_CONFLICT) && statement.is(at + 1, TK_LP) {
            let target = statement.after(at);
            let end = target.outermost(TK_DO).next().unwrap_or(0);
            replacements.replace(target.slice(0..end).span(), "");
        }
    }
    replacements.apply_within(statement.source, statement.span())
}

fn tables_named(device: &Connection, words: &BTreeSet<String>) -> Result<ColumnsByTable> {
    let mut select = device.prepare_cached(
        "SELECT lower(it.name), info.name, info.hidden > 1 FROM sqlite_schema AS it, pragma_table_xinfo(it.name) AS info \
         WHERE it.type IN ('table', 'view') AND it.name NOT GLOB 'sqlite_*' \
         AND lower(it.name) IN (SELECT value FROM json_each(?)) ORDER BY 1, info.cid",
    )?;
    let mut tables = ColumnsByTable::new();
    for row in select.query_map([serde_json::json!(words).to_string()], |row| row.try_into())? {
        let (table, column, is_generated): (String, String, bool) = row?;
        tables
            .entry(table)
            .or_default()
            .push((column, is_generated));
    }
    Ok(tables)
}

/// What the statement compiles to, with the tables' present names or their earlier ones.
fn program_of(
    scratch: &Scratch,
    sql: &str,
    tables: &ColumnsByTable,
    (name, earlier): (&str, &EarlierNames),
    is_earlier: bool,
) -> Result<Vec<String>, SqliteRefusal> {
    // A quoted name must not become a string when its column is missing.
    scratch
        .0
        .set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    scratch.begin_trial()?;
    let compile = || {
        for (table, columns) in tables {
            let column = |(column, is_generated): &(String, bool)| {
                let is_unnamed = is_earlier
                    && earlier.lacking.contains(table)
                    && column.eq_ignore_ascii_case(name);
                let formula = if *is_generated { " AS (NULL)" } else { "" };
                quote(if is_unnamed { UNNAMED } else { column }) + formula
            };
            let mut columns: Vec<_> = columns.iter().map(column).collect();
            if earlier.having.as_ref() == Some(table) {
                columns.push(format!(
                    "{} AS (1)",
                    quote(if is_earlier { name } else { UNNAMED })
                ));
            }
            scratch.run(&format!(
                "CREATE TABLE {} ({})",
                quote(table),
                columns.join(", ")
            ))?;
        }
        let mut explain = scratch.0.prepare(&format!("EXPLAIN {sql}"))?;
        let (mut opcodes, mut program) = (explain.raw_query(), Vec::new());
        while let Some(opcode) = opcodes.next()? {
            // That one names the version of the schema.
            if !matches!(opcode.get_ref(1)?.as_str(), Ok("Transaction")) {
                let operands = (1..7)
                    .map(|at| opcode.get_ref(at))
                    .collect::<Result<Vec<_>, _>>()?;
                program.push(format!("{operands:?}"));
            }
        }
        Ok(program)
    };
    let program = compile();
    scratch.end_trial()?;
    program
}
