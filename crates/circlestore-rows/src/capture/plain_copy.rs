//! Copying what the app can read into a database that any SQLite tool opens.

use rusqlite::{Connection, params_from_iter, types::ToSqlOutput};

use crate::{
    Error, Result,
    local::LOCAL,
    schema::{ROWID, quote},
    state::tables::Tables,
};

/// Copies the synced tables, the local ones, these system tables and the schema's views into an
/// empty database, inside a transaction. Keys and types are kept, and no rule, default or
/// trigger.
pub(crate) fn copy_plainly(
    tables: Tables<'_>,
    system_tables: &[&str],
    to: &Connection,
) -> Result<()> {
    let schema = tables
        .catalog()
        .installed_schema()
        .ok_or(Error::StoreReloading)?;
    let synced = schema
        .tables
        .iter()
        .filter(|table| table.past.dropped.is_none());
    let local = schema_texts(
        tables.connection(),
        "name",
        &format!("type = 'table' AND lower(name) GLOB '{LOCAL}*'"),
    )?;
    let names = synced
        .map(|table| table.name.as_str())
        .chain(local.iter().map(String::as_str));
    names
        .chain(system_tables.iter().copied())
        .try_for_each(|name| copy_table(tables, name, to))?;
    let views = schema_texts(
        tables.connection(),
        "sql",
        "type = 'view' AND name NOT GLOB 'circlestore_*'",
    )?;
    Ok(views.iter().try_for_each(|view| to.execute_batch(view))?)
}

fn copy_table(tables: Tables<'_>, name: &str, to: &Connection) -> Result<()> {
    let (table, columns) = (quote(name), plain_columns(tables, name)?);
    let list = |text: &dyn Fn(&PlainColumn) -> String| {
        columns.iter().map(text).collect::<Vec<_>>().join(", ")
    };
    let mut key: Vec<_> = columns
        .iter()
        .filter(|column| column.place_in_key > 0)
        .collect();
    // The copy leaves out a hidden key, and the rest of the key is not unique without it.
    let synced = tables.catalog().schema().table_named(name);
    if synced.is_some_and(|it| it.hidden_key().is_some()) {
        key.clear();
    }
    key.sort_by_key(|column| column.place_in_key);
    // Only a comparison of bytes is sure to tell apart all that the table's own key does.
    let key: Vec<_> = key
        .iter()
        .map(|column| format!("{} COLLATE BINARY", column.name))
        .collect();
    let key = if key.is_empty() {
        String::new()
    } else {
        format!(", UNIQUE ({})", key.join(", "))
    };
    to.execute(
        &format!(
            "CREATE TABLE {table} ({}{key})",
            list(&|it| format!("{} {}", it.name, it.kind))
        ),
        [],
    )?;

    // Views and other rows may refer to a row by its rowid, which is no column's alias in the copy.
    let has_rowid = "SELECT 1 FROM pragma_table_list(?) WHERE type = 'table' AND NOT wr";
    let rowid = (tables
        .connection()
        .prepare_cached(has_rowid)?
        .exists([name])?)
    .then_some(ROWID);
    let names: Vec<_> = columns.iter().map(|it| &*it.name).chain(rowid).collect();
    let (count, names) = (names.len(), names.join(", "));
    let marks = vec!["?"; count].join(", ");
    let mut insert = to.prepare(&format!("INSERT INTO {table} ({names}) VALUES ({marks})"))?;
    let mut select = (tables.connection()).prepare(&format!("SELECT {names} FROM {table}"))?;
    let mut rows = select.query([])?;
    while let Some(row) = rows.next()? {
        insert.execute(params_from_iter(
            (0..count).map(|at| ToSqlOutput::Borrowed(row.get_ref_unwrap(at))),
        ))?;
    }
    Ok(())
}

fn plain_columns(tables: Tables<'_>, table: &str) -> Result<Vec<PlainColumn>> {
    // Outside a STRICT table, ANY would turn text into numbers.
    let mut select = tables.connection().prepare_cached(
        "SELECT name, iif(type = 'ANY', '', type), pk FROM pragma_table_xinfo(?) WHERE name NOT GLOB 'circlestore__*'",
    )?;
    let columns = select.query_map([table], |row| {
        let (name, kind): (String, String) = (row.get(0)?, row.get(1)?);
        // SQLite tells nothing about the columns of a view, which some system tables are.
        let declared = tables.connection().column_metadata(None, table, &name).ok();
        let collation = declared
            .and_then(|(_, collation, ..)| collation?.into_string().ok())
            .filter(|it| it != "BINARY")
            .map(|it| format!(" COLLATE {it}"));
        let is_word = kind.chars().all(|it| it.is_ascii_alphanumeric());
        let kind = if is_word { kind } else { quote(&kind) } + &collation.unwrap_or_default();
        Ok(PlainColumn {
            name: quote(&name),
            kind,
            place_in_key: row.get(2)?,
        })
    })?;
    Ok(columns.collect::<Result<_, _>>()?)
}

fn schema_texts(connection: &Connection, column: &str, condition: &str) -> Result<Vec<String>> {
    let mut select = connection.prepare(&format!(
        "SELECT {column} FROM sqlite_schema WHERE {condition}"
    ))?;
    Ok(select
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>()?)
}

struct PlainColumn {
    /// Quoted.
    name: String,
    kind: String,
    /// From 1, or 0.
    place_in_key: u32,
}
