//! Finding references in values, and in the rows that are in view.

use circlestore_protocol::{Audience, Position, file::FileReference};
use circlestore_rows::{Loss, OpenedPart, RowChange, Value, schema::quote};
use data_encoding::HEXLOWER_PERMISSIVE;

use crate::{
    Result,
    storage::{Database, Sql, parsed},
};

/// The references in a text or a blob. JSONB holds its strings as they are.
fn references_in(value: &[u8]) -> impl Iterator<Item = FileReference> {
    // Every value of every write comes here, and few have a reference.
    let start = memchr::memmem::find(value, FileReference::PREFIX.as_bytes());
    let rest = &value[start.unwrap_or(value.len())..];
    rest.utf8_chunks()
        .flat_map(|it| FileReference::all_in(it.valid()))
}

/// The references in a migration's text, and in the blobs that it spells.
pub(super) fn references_in_sql(sql: &str) -> Vec<FileReference> {
    let mut found = Vec::from_iter(FileReference::all_in(sql));
    for blob in sql
        .split('\'')
        .filter_map(|it| HEXLOWER_PERMISSIVE.decode(it.as_bytes()).ok())
    {
        found.extend(references_in(&blob));
    }
    found
}

/// The references in the values that a write's part inserts or sets, and that of an archive which it names.
pub(super) fn references_written(part: &OpenedPart) -> impl Iterator<Item = FileReference> {
    let values = part.changes.iter().flat_map(|change| {
        let (inserted, set) = match change {
            RowChange::Insert { values, .. } => (&values[..], &[][..]),
            RowChange::Update { values, .. } => (&[][..], &values[..]),
            RowChange::Delete { .. } => Default::default(),
        };
        inserted.iter().chain(set.iter().map(|it| &it.1))
    });
    let archive = part.terms.purpose.archive_step().and_then(|it| it.file());
    let values = values.map(|value| match value {
        Value::Text(text) => text.as_bytes(),
        Value::Blob(bytes) => bytes,
        Value::Null | Value::Integer(_) | Value::Real(_) => &[],
    });
    (values.chain(archive.map(str::as_bytes))).flat_map(references_in)
}

/// Gives each reference in an audience's conflicts, deleted rows and list of archives, with the position of its record, and whether that
/// is a change of a write that has lost. Every other record is of a write that has applied.
pub(super) fn for_each_recorded(
    database: &Database,
    audience: Audience,
    mut visit: impl FnMut(FileReference, Position, bool) -> Result<()>,
) -> Result<()> {
    let sql = "SELECT position, coalesce(unhex(atom), atom), error FROM (
                 SELECT position, content, iif(change IS NULL, '', error) AS error
                 FROM circlestore_conflicts WHERE audience = ?1 UNION ALL
                 SELECT position, content, '' FROM circlestore_deletions WHERE audience = ?1 UNION ALL
                 SELECT position, json_array(file), '' FROM circlestore_archives WHERE audience = ?1
               ), json_tree(iif(json_valid(content), content)) WHERE type = 'text'";
    let mut select = database.connection().prepare(sql)?;
    let mut rows = select.query([audience.to_string()])?;
    while let Some(row) = rows.next()? {
        let position = Position(row.get::<_, i64>(0)? as u64);
        let error = row.get_ref(2)?.as_str().unwrap_or_default();
        references_in(row.get_ref(1)?.as_bytes().unwrap_or_default())
            .try_for_each(|file| visit(file, position, Loss::named(error).is_some()))?;
    }
    Ok(())
}

/// Gives each reference in the synced rows, or in those of one audience, with the audience of its row. It reads them all.
pub(super) fn for_each(
    database: &Database,
    only: Option<Audience>,
    mut visit: impl FnMut(FileReference, Audience) -> Result<()>,
) -> Result<()> {
    let tables = database
        .rows()
        .schema()
        .into_iter()
        .flat_map(|it| it.tables.iter());
    for table in tables.filter(|it| it.past.dropped.is_none()) {
        let audience = (table.audience.as_ref())
            .map_or("'store'".into(), |it| quote(&table.columns[it.column].name));
        let columns = table
            .columns
            .iter()
            .filter(|it| it.past.dropped.is_none() && !it.generated);
        let columns = Vec::from_iter(columns.map(|it| quote(&it.name)));
        let filter = only.map_or(String::new(), |it| format!("WHERE {audience} = '{it}'"));
        let sql = format!(
            "SELECT {audience}, {} FROM {} {filter}",
            columns.join(", "),
            quote(&table.name)
        );
        let mut select = database.connection().prepare(&sql)?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            for column in 1..=columns.len() {
                for file in references_in(row.get_ref(column)?.as_bytes().unwrap_or_default()) {
                    visit(file, parsed(row, 0)?)?;
                }
            }
        }
    }
    Ok(())
}
