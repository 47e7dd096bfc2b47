//! References that have few distinct values. The library indexes every reference, and SQLite takes an index of which it knows
//! nothing to be selective. It would then sort most of a table, where the app's own index has the rows in order.
//!
//! Query plans decide what a migration costs, and so its verdict. So this is part of the schema file, and not measured on each device.

use sqlite3_parser::lexer::sql::TokenType::{TK_EQ, TK_PRAGMA, TK_STRING};

use super::{ColumnId, draft::DeclaredSchema, parse::statement::Statement};

const PRAGMA: &str = "circlestore_few_values";

/// The statement that says so of a column.
pub(crate) fn declaration(table: &str, column: &str) -> String {
    let name = format!("{table}.{column}").replace('\'', "''");
    format!("PRAGMA {PRAGMA} = '{name}';\n")
}

/// The table's serial number and the column, if that is the statement and it names one.
pub(super) fn declared_by(
    statement: Statement,
    draft: &DeclaredSchema,
) -> Option<(usize, ColumnId)> {
    let kinds = statement.is(0, TK_PRAGMA) && statement.is(2, TK_EQ) && statement.is(3, TK_STRING);
    if !kinds || statement.tokens.len() != 4 || !statement.name(1).eq_ignore_ascii_case(PRAGMA) {
        return None;
    }
    let name = statement.name(3);
    name.match_indices('.').find_map(|(at, _)| {
        let table = &draft.tables[draft.position_of(&name[..at])?];
        Some((table.serial, table.table.column_named(&name[at + 1..])?))
    })
}

/// A condition on a reference of one column, for the library's own searches. They must use its index even if it has few
/// values, since most of the parents that are deleted then have no children. The figure is what SQLite assumes of any other.
pub(crate) fn as_selective(condition: &str) -> String {
    format!("likelihood({condition}, 0.00001)")
}

/// The statements that tell SQLite's planner that such an index selects every row. Any smaller share still has it preferred
/// for some widths of table. The app's queries are then planned as if it were not there. The number of rows is SQLite's own guess
/// for any table, so no other estimate changes.
pub(super) fn statistics(draft: &DeclaredSchema) -> impl Iterator<Item = String> {
    draft.few_values.iter().filter_map(|&(serial, column)| {
        let table = &draft.tables.iter().find(|it| it.serial == serial)?.table;
        let (name, place) = (table.name.replace('\'', "''"), table.place_of(column)?);
        Some(format!(
            "INSERT INTO sqlite_stat1 SELECT '{name}', list.name, '1048576 1048576' \
             FROM pragma_index_list('{name}') AS list, pragma_index_info(list.name) AS term \
             WHERE list.name GLOB 'circlestore_lookup_*' AND term.cid = {place} \
             AND (SELECT count(*) FROM pragma_index_info(list.name)) = 1 \
             AND list.name NOT IN (SELECT idx FROM sqlite_stat1 WHERE idx NOT NULL)"
        ))
    })
}
