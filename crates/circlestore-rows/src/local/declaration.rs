//! The DDL by which an app declares its local tables and search indexes.

use rusqlite::Connection;
use sqlite3_parser::ast::{AlterTableBody, Cmd, CreateTableBody, QualifiedName, Stmt};

use super::{
    LOCAL, LocalEdits, SEARCH,
    search::{self, IndexedColumns},
};
use crate::{
    BadLocal, Error, Result,
    schema::{generated_columns_are_bounded, quote, unquote},
    state::{catalog::Catalog, tables::Tables},
};

/// The parser's own printing leaves out the comma between a table's two options.
pub(crate) fn print(command: &Cmd<'_>) -> String {
    let printed = command.to_string();
    match printed.strip_suffix("WITHOUT ROWID STRICT;") {
        Some(table) => format!("{table}WITHOUT ROWID, STRICT;"),
        None => printed,
    }
}

/// `sql` is the statement as [`print()`] gives it, so that what runs is what was checked.
pub(crate) fn declare(
    tables: Tables<'_>,
    local_edits: &LocalEdits,
    statement: &Stmt<'_>,
    sql: &str,
) -> Result<()> {
    match statement {
        Stmt::CreateVirtualTable {
            if_not_exists,
            tbl_name,
            module_name,
            args,
        } => {
            let name = named(tbl_name, SEARCH)?;
            if !module_name.0.eq_ignore_ascii_case("fts5") {
                return Err(BadLocal::Source(name).into());
            } else if *if_not_exists && tables.connection().table_exists(None, name.as_str())? {
                return Ok(());
            }
            let (arguments, source) =
                read_search(tables.catalog(), &name, args.unwrap_or_default())?;
            return search::create_search(tables.connection(), &name, &arguments, &source);
        }
        Stmt::DropTable {
            if_exists,
            tbl_name,
        } if named(tbl_name, SEARCH).is_ok() => {
            let name = named(tbl_name, SEARCH)?;
            let was_there = search::drop_search(tables.connection(), &name)?.is_some();
            return if was_there || *if_exists {
                Ok(())
            } else {
                Err(BadLocal::Source(name).into())
            };
        }
        Stmt::CreateTable {
            temporary: false,
            tbl_name,
            body: CreateTableBody::ColumnsAndConstraints { .. },
            ..
        } => named(tbl_name, LOCAL)?,
        Stmt::CreateIndex {
            idx_name, tbl_name, ..
        } => named(idx_name, LOCAL).and(prefixed(tbl_name.0, LOCAL))?,
        Stmt::AlterTable(name, AlterTableBody::RenameTo(new)) => {
            named(name, LOCAL).and(prefixed(new.0, LOCAL))?
        }
        Stmt::AlterTable(name, _)
        | Stmt::DropTable { tbl_name: name, .. }
        | Stmt::DropIndex { idx_name: name, .. } => named(name, LOCAL)?,
        _ => return Err(BadLocal::Statement.into()),
    };
    // SQLite writes out a generated column's formula wherever it is read, so a chain of them
    // nests.
    if !generated_columns_are_bounded(sql) {
        return Err(Error::TooDeep);
    }
    tables.connection().execute(sql, [])?;
    note_declaration(tables.connection(), local_edits, statement)?;
    if let Stmt::AlterTable(name, AlterTableBody::AddColumn(_)) = statement {
        let select =
            "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
        let whole: String =
            tables
                .connection()
                .query_one(select, [unquote(name.name.0)], |row| row.get(0))?;
        if !generated_columns_are_bounded(&whole) {
            return Err(Error::TooDeep);
        }
    }
    Ok(())
}

/// Dropping, renaming or altering a table changes its rows without visiting them.
fn note_declaration(
    connection: &Connection,
    local_edits: &LocalEdits,
    statement: &Stmt<'_>,
) -> Result<()> {
    match statement {
        Stmt::AlterTable(name, _) | Stmt::DropTable { tbl_name: name, .. } => {
            local_edits.stop_noting_edits_of(connection, &unquote(name.name.0))
        }
        _ => Ok(()),
    }
}

/// The arguments for FTS5, with the table's key added as columns that are not searched.
fn read_search(
    catalog: &Catalog,
    name: &str,
    arguments: &[&str],
) -> Result<(String, IndexedColumns)> {
    let (options, columns): (Vec<&str>, Vec<&str>) =
        arguments.iter().partition(|it| it.contains('='));
    let (mut content, mut passed_on) = (None, Vec::new());
    for option in options {
        let (key, value) = option.split_once('=').unwrap_or_default();
        match key.trim().to_ascii_lowercase().as_str() {
            "content" => content = Some(unquote(value.trim())),
            "tokenize" | "prefix" => passed_on.push(option.to_owned()),
            _ => return Err(BadLocal::Argument(option.into()).into()),
        }
    }
    let schema = catalog.installed_schema().ok_or(Error::StoreReloading)?;
    let table = content.and_then(|content| schema.table_named(&content));
    let table = table.filter(|table| table.past.dropped.is_none() && !columns.is_empty());
    let table = table.ok_or_else(|| BadLocal::Source(name.into()))?;
    let id = |column: &&str| {
        table
            .column_named(&unquote(column.trim()))
            .ok_or(BadLocal::Argument((*column).into()))
    };
    let searched: Vec<_> = columns.iter().map(id).collect::<Result<_, _>>()?;
    let key = table
        .primary_key
        .iter()
        .map(|key| key.column)
        .filter(|id| !searched.contains(id));
    let columns: Vec<_> = searched.iter().copied().chain(key).collect();
    let declared = columns.iter().map(|id| {
        quote(&table.columns[*id].name)
            + if searched.contains(id) {
                ""
            } else {
                " UNINDEXED"
            }
    });
    let arguments = declared.chain(passed_on).collect::<Vec<_>>().join(", ");
    Ok((
        arguments,
        IndexedColumns {
            table: table.id,
            columns,
        },
    ))
}

pub(crate) fn check_local_tables(connection: &Connection) -> Result<()> {
    let first_with = |pragma: &str, condition: &str| -> Result<Option<String>> {
        let sql = format!(
            "SELECT local.name FROM sqlite_schema AS local, pragma_{pragma}(local.name) AS it
                 WHERE local.type = 'table' AND lower(local.name) GLOB '{LOCAL}*' AND {condition}"
        );
        Ok(connection
            .prepare(&sql)?
            .query_map([], |row| row.get(0))?
            .next()
            .transpose()?)
    };
    if let Some(table) = first_with(
        "foreign_key_list",
        r#"lower(it."table") <> 'circlestore_circles'"#,
    )? {
        return Err(BadLocal::Reference(table).into());
    }
    first_with("table_xinfo", "lower(it.name) = '_rowid_'")?
        .map_or(Ok(()), |_| Err(BadLocal::RowidColumn.into()))
}

fn named(name: &QualifiedName<'_>, prefix: &'static str) -> Result<String, BadLocal> {
    if name.db_name.is_some() {
        Err(BadLocal::Statement)
    } else {
        prefixed(name.name.0, prefix)
    }
}

fn prefixed(name: &str, prefix: &'static str) -> Result<String, BadLocal> {
    let name = unquote(name);
    if name.to_ascii_lowercase().starts_with(prefix) {
        Ok(name)
    } else {
        Err(BadLocal::Name { name, prefix })
    }
}
