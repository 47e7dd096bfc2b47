//! Rows that are too large for their table in PostgreSQL, or for one of its indexes. They are kept as JSON
//! in a table of their own, so that no member's row stops the copy of the others.

use circlestore::FeedColumn;
use tokio_postgres::types::ToSql;

use super::{
    layout::{CopiedTable, ROW_ID, name_for},
    server::Server,
    values::text_of,
};
use crate::Result;

pub const OVERSIZE: &str = "circlestore_oversize";

pub fn path(server: &Server) -> String {
    format!("{}.{OVERSIZE}", server.schema())
}

/// `values` has one for each of the table's columns.
pub fn keep(
    server: &Server,
    table: &mut CopiedTable,
    id: &[u8],
    values: &[&Option<String>],
) -> Result<()> {
    let path = path(server);
    if server.find_tables(&[&path])?[0].is_none() {
        // Row security keeps default privileges from showing what a policy on the row's own table hides.
        server.script(&format!(
            "CREATE TABLE {path} (table_name regclass, {ROW_ID} bytea, content jsonb NOT NULL, PRIMARY KEY (table_name, {ROW_ID}));
             ALTER TABLE {path} ENABLE ROW LEVEL SECURITY"
        ))?;
    }
    table.has_oversize = true;
    let names = Vec::from_iter(table.columns.iter().map(|it| unquoted(&it.name)));
    let insert = format!(
        "INSERT INTO {path} VALUES (to_regclass($1), $2, jsonb_object($3::text[], $4::text[]))"
    );
    server
        .query(&insert, &[&table.path(server), &id, &names, &values])
        .map(drop)
}

/// Deletes the table's rows of these audiences, and those with these ids.
pub fn forget(
    server: &Server,
    table: &CopiedTable,
    audiences: &[&[u8]],
    ids: &[Vec<u8>],
) -> Result<()> {
    let condition = format!("(substring({ROW_ID} FOR 16) = ANY ($2) OR {ROW_ID} = ANY ($3))");
    run(
        server,
        table,
        &format!("DELETE FROM {} WHERE {condition} AND", path(server)),
        &[&audiences, &ids],
    )
}

pub fn forget_all(server: &Server, table: &CopiedTable) -> Result<()> {
    run(
        server,
        table,
        &format!("DELETE FROM {} WHERE", path(server)),
        &[],
    )
}

/// Deletes every row, also of tables that someone has dropped.
pub fn empty(server: &Server) -> Result<()> {
    let path = path(server);
    match server.find_tables(&[&path])?[0] {
        Some(_) => server.script(&format!("DELETE FROM {path}")),
        None => Ok(()),
    }
}

/// Gives the rows the columns that their table is about to get.
pub fn follow(server: &Server, table: &CopiedTable, columns: &[FeedColumn]) -> Result<()> {
    let old = |new: &FeedColumn| {
        table
            .columns
            .iter()
            .find(|it| it.id == new.id)
            .map(|it| unquoted(&it.name))
    };
    let old = Vec::from_iter(columns.iter().map(old));
    let new = Vec::from_iter(columns.iter().map(|it| unquoted(&name_for(&it.name))));
    let earlier = Vec::from_iter(columns.iter().map(|it| text_of(it.earlier_value.clone())));
    let update = format!(
        "UPDATE {} SET content = (
           SELECT jsonb_object_agg(name, CASE WHEN former IS NULL THEN earlier ELSE content ->> former END)
           FROM unnest($2::text[], $3::text[], $4::text[]) AS columns (former, name, earlier)) WHERE",
        path(server)
    );
    run(server, table, &update, &[&old, &new, &earlier])
}

/// The tables that lack rows, as a list for a person.
pub fn tables_lacking_rows(server: &Server, tables: &[CopiedTable]) -> Result<Option<String>> {
    if !tables.iter().any(|it| it.has_oversize) {
        return Ok(None);
    }
    let select = format!(
        "SELECT string_agg(DISTINCT table_name::text, ', ') FROM {}",
        path(server)
    );
    Ok(server.query(&select, &[])?[0].get(0))
}

/// Ends a statement with the condition that picks the table's rows, and runs it if there may be any.
fn run(
    server: &Server,
    table: &CopiedTable,
    start: &str,
    others: &[&(dyn ToSql + Sync)],
) -> Result<()> {
    if table.has_oversize {
        let (statement, name) = (
            format!("{start} table_name = to_regclass($1)"),
            table.path(server),
        );
        server.query(&statement, &[&[&name as _], others].concat())?;
    }
    Ok(())
}

fn unquoted(name: &str) -> String {
    name[1..name.len() - 1].replace("\"\"", "\"")
}
