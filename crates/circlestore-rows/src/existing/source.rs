//! Reading the schema and the rows of an existing database.

use std::{ops::ControlFlow, sync::Arc};

use circlestore_protocol::{Audience, limits::WRITE_BYTES};
use rusqlite::{Connection, config::DbConfig, types::ValueRef};

use super::{
    batch::{RowBatch, blame},
    comparison::{self, Expectation},
};
use crate::{
    Error, Loss, Result, Value,
    schema::{ColumnId, ROWID, Rowid, Table, TableId, few_values, quote},
    state::catalog::Catalog,
    value::Row,
};

/// A batch ends at this many rows, or this many bytes.
const BATCH_ROWS: usize = 2048;
const BATCH_BYTES: usize = 512 << 10;

/// A reference has few values if it has at most so many, and more than so many rows for each on average.
const FEW_VALUES: u32 = 100;
const ROWS_FOR_A_VALUE: u32 = 1000;

/// One snapshot of a SQLite database that knows nothing of this library. It is only read.
pub struct ExistingDatabase(Connection);

/// Where each of a schema's tables gets its rows.
pub struct CopyPlan {
    catalog: Arc<Catalog>,
    tables: Vec<TableQuery>,
    rows: u64,
}

struct TableQuery {
    table: TableId,
    /// A result column for each of the table's, and then the rowid if `has_rowid`.
    select: String,
    /// See [`RowBatch`].
    defaults: Vec<(ColumnId, String)>,
    has_rowid: bool,
}

/// A table of the existing database.
struct SourceTable {
    name: String,
    columns: Vec<String>,
    has_rowid: bool,
}

impl CopyPlan {
    /// How many rows there are to copy.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub(super) fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }
}

impl ExistingDatabase {
    /// Starts the read transaction in which all else is read. What other connections commit later
    /// is not seen.
    pub fn new(connection: Connection) -> Result<Self> {
        let begin = || {
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false)?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DDL, true)?;
            connection.execute_batch("BEGIN; SELECT count(*) FROM sqlite_schema")
        };
        begin().map_err(Error::UnreadableSource)?;
        Ok(Self(connection))
    }

    /// Its definitions, as a schema file. System tables are left out.
    pub fn schema(&self) -> Result<String> {
        comparison::check_names(&self.0).map_err(of_the_source)?;
        let select = r"SELECT type = 'view', name, sql FROM sqlite_schema
            WHERE sql IS NOT NULL AND name NOT LIKE 'sqlite\_%' ESCAPE '\' AND tbl_name NOT LIKE 'circlestore\_%' ESCAPE '\'
            ORDER BY CASE type WHEN 'table' THEN 0 WHEN 'index' THEN 1 WHEN 'view' THEN 2 ELSE 3 END, rowid";
        let read = || {
            let mut select = self.0.prepare(select)?;
            select.query_map([], |row| row.try_into())?.collect()
        };
        let objects: rusqlite::Result<Vec<(bool, String, String)>> = read();
        let mut objects = objects.map_err(Error::UnreadableSource)?;
        let mut schema = String::new();
        while !objects.is_empty() {
            // SQLite lets a view be created before one that it reads, and a store does not.
            let views = || objects.iter().take_while(|(is_view, ..)| *is_view);
            let is_ready = |(_, own, sql): &(bool, String, String)| {
                !views().any(|(_, name, _)| name != own && has_name(sql, name))
            };
            let (.., sql) = objects.remove(views().position(is_ready).unwrap_or(0));
            // A definition may end in a comment.
            let may_be_in_a_comment = sql.lines().last().is_some_and(|it| it.contains("--"));
            schema += &sql;
            schema += if may_be_in_a_comment { "\n;\n" } else { ";\n" };
        }
        let few = self
            .references_with_few_values()
            .map_err(Error::UnreadableSource)?;
        schema.extend(
            few.iter()
                .map(|(table, column)| few_values::declaration(table, column)),
        );
        Ok(schema)
    }

    /// Those of one column that have no index here, by table and column. One that the library adds must not change their queries' plans.
    fn references_with_few_values(&self) -> rusqlite::Result<Vec<(String, String)>> {
        let mut select = self.0.prepare(
            r#"SELECT DISTINCT list.name, key."from" FROM sqlite_schema AS list, pragma_foreign_key_list(list.name) AS key
               WHERE list.type = 'table' AND (SELECT count(*) FROM pragma_foreign_key_list(list.name) WHERE id = key.id) = 1
                 AND list.name NOT LIKE 'circlestore\_%' ESCAPE '\' AND NOT EXISTS (
                 SELECT 1 FROM pragma_index_list(list.name) AS indexes, pragma_index_info(indexes.name) AS term
                 WHERE NOT partial AND seqno = 0 AND term.name = key."from" COLLATE NOCASE)"#,
        )?;
        let mut few = Vec::new();
        for reference in select.query_map([], |row| row.try_into())? {
            let (table, column): (String, String) = reference?;
            let values = format!(
                "{0} FROM {1} WHERE {0} NOT NULL",
                quote(&column),
                quote(&table)
            );
            let test = format!(
                "SELECT count BETWEEN 1 AND {FEW_VALUES}
                   AND EXISTS (SELECT {values} LIMIT 1 OFFSET {ROWS_FOR_A_VALUE} * (SELECT count(*) FROM seen))
                 FROM (SELECT count(*) AS count FROM seen)"
            );
            let test = format!(
                "WITH seen AS MATERIALIZED (SELECT DISTINCT {values} LIMIT {FEW_VALUES} + 1) {test}"
            );
            // A column may need a collation or a function of the app's, and the import will say so.
            if self
                .0
                .query_one(&test, [], |row| row.get(0))
                .unwrap_or(false)
            {
                few.push((table, column));
            }
        }
        Ok(few)
    }

    /// Matches the schema's tables and columns with this database's by their names.
    pub(super) fn plan(&self, catalog: Arc<Catalog>) -> Result<CopyPlan> {
        let (mut tables, mut rows) = (Vec::new(), 0);
        for table in &catalog.schema().tables {
            let mut searches = catalog.schema().search_plans().iter();
            let search = searches.find(|it| it.own_rows() == Some(&table.name));
            let source = match search {
                Some(search) if self.table(&table.name)?.is_none() => {
                    self.text_of_search(&search.name, table)?
                }
                _ => self.table(&table.name)?,
            };
            let source = source.ok_or_else(|| {
                let name = search.map_or(&table.name, |it| &it.name);
                Error::SourceMismatch(format!("it has no table {name}"))
            })?;
            let count = format!("SELECT count(*) FROM {}", source.name);
            let count: rusqlite::Result<i64> = self.0.query_one(&count, [], |row| row.get(0));
            rows += count.map_err(Error::UnreadableSource)?.cast_unsigned();
            tables.push(source.query_for(table)?);
        }
        Ok(CopyPlan {
            catalog,
            tables,
            rows,
        })
    }

    pub(super) fn expectations(&self, plan: &CopyPlan) -> Result<Vec<Expectation>> {
        comparison::expectations(&self.0, plan.catalog.schema()).map_err(of_the_source)
    }

    fn table(&self, name: &str) -> Result<Option<SourceTable>> {
        let select = "SELECT info.name, NOT wr FROM pragma_table_list(?1) AS list, pragma_table_xinfo(?1) AS info
                      WHERE list.type IN ('table', 'shadow') ORDER BY cid";
        let read = || {
            let mut select = self.0.prepare_cached(select)?;
            select.query_map([name], |row| row.try_into())?.collect()
        };
        let columns: rusqlite::Result<Vec<(String, bool)>> = read();
        let columns = columns.map_err(Error::UnreadableSource)?;
        let has_rowid = columns.first().map(|(_, has_rowid)| *has_rowid);
        Ok(has_rowid.map(|has_rowid| SourceTable {
            name: quote(name),
            columns: columns.into_iter().map(|(name, _)| name).collect(),
            has_rowid,
        }))
    }

    /// The text of an FTS table that nothing feeds, under its columns' own names.
    /// It is read from the table behind the index, which needs none of its tokenizers.
    fn text_of_search(&self, name: &str, table: &Table) -> Result<Option<SourceTable>> {
        let shown = table.shown_columns().map(|id| &table.columns[id].name);
        let mut columns: Vec<_> = shown.cloned().collect();
        let content = self.table(&format!("{name}_content"))?;
        let (from, values): (_, Vec<_>) = match (content, self.table(&format!("{name}_docsize"))?) {
            (Some(content), _) => {
                let declared = comparison::declaration(&self.0, name).map_err(of_the_source)?;
                let unreadable = || Error::SourceMismatch(format!("{name} is not an FTS table"));
                columns = declared.ok_or_else(unreadable)?.column_names();
                let values = content.columns.iter().skip(1).map(|it| quote(it));
                (content.name.clone(), values.collect())
            }
            (None, Some(sizes)) if self.is_empty(&sizes)? => {
                (sizes.name, vec!["NULL".into(); columns.len()])
            }
            (None, Some(_)) => {
                return Err(Error::SourceMismatch(format!(
                    "the FTS table {name} keeps no text, and no trigger or table says what its text is"
                )));
            }
            (None, None) => return Ok(None),
        };
        let named = values.iter().zip(&columns);
        let named: String = named
            .map(|(value, name)| format!(", {value} AS {}", quote(name)))
            .collect();
        Ok(Some(SourceTable {
            name: format!("(SELECT {ROWID} AS {ROWID}{named} FROM {from})"),
            columns: columns.into_iter().take(values.len()).collect(),
            has_rowid: true,
        }))
    }

    fn is_empty(&self, table: &SourceTable) -> Result<bool> {
        let select = format!("SELECT NOT EXISTS (SELECT 1 FROM {})", table.name);
        let is_empty = self.0.query_one(&select, [], |row| row.get(0));
        is_empty.map_err(Error::UnreadableSource)
    }

    /// Hands every row to `take`, until that says to stop.
    pub fn read(
        &self,
        plan: &CopyPlan,
        mut take: impl FnMut(RowBatch) -> ControlFlow<()>,
    ) -> Result<()> {
        for query in &plan.tables {
            let table = &plan.catalog.schema()[query.table];
            let mut select = (self.0.prepare(&query.select)).map_err(Error::UnreadableSource)?;
            let mut found = select.query([]).map_err(Error::UnreadableSource)?;
            let mut has_more = true;
            while has_more {
                let batch;
                (batch, has_more) = query.next_batch(table, &mut found)?;
                if take(batch).is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

impl SourceTable {
    fn query_for(&self, table: &Table) -> Result<TableQuery> {
        let (mut values, mut defaults) = (Vec::new(), Vec::new());
        for (id, column) in table.columns.iter().enumerate() {
            let value = self.value_of(table, id)?;
            if value.is_none() {
                defaults.extend(
                    column
                        .default_expression()
                        .map(|it| (id, format!("SELECT ({it})"))),
                );
            }
            values.push(value.unwrap_or("NULL".into()));
        }
        let has_rowid = self.has_rowid && table.rowid_column().is_none();
        values.extend(has_rowid.then(|| ROWID.to_owned()));
        // Rows that arrive in the order of their b-tree are only appended to it.
        let order = match table.rowid {
            Rowid::Local if has_rowid => ROWID.to_owned(),
            _ => {
                let keys = table.primary_key.iter();
                let terms =
                    keys.map(|it| format!("{} COLLATE {}", it.column + 1, it.collation.sql()));
                match table.rowid_column() {
                    Some(column) => (column + 1).to_string(),
                    None => terms.collect::<Vec<_>>().join(", "),
                }
            }
        };
        let values = values.join(", ");
        Ok(TableQuery {
            table: table.id,
            select: format!("SELECT {values} FROM {} ORDER BY {order}", self.name),
            defaults,
            has_rowid,
        })
    }

    /// `None` if the column takes its default.
    fn value_of(&self, table: &Table, id: ColumnId) -> Result<Option<String>> {
        let column = &table.columns[id];
        let mut names = self.columns.iter();
        if !column.is_stored() {
            Ok(Some("NULL".into()))
        } else if names.any(|it| it.eq_ignore_ascii_case(&column.name)) {
            Ok(Some(quote(&column.name)))
        } else if table.hidden_key() == Some(id) && self.has_rowid {
            Ok(Some(ROWID.into()))
        } else if column.default.is_some() {
            Ok(None)
        } else {
            Err(Error::SourceMismatch(format!(
                "its table {} has no column {}, for which the schema has no default",
                table.name, column.name
            )))
        }
    }
}

impl TableQuery {
    /// Also returns whether more may follow.
    fn next_batch(
        &self,
        table: &Table,
        found: &mut rusqlite::Rows<'_>,
    ) -> Result<(RowBatch, bool)> {
        let mut batch = RowBatch {
            table: table.id,
            rows: Vec::new(),
            rowids: Vec::new(),
            defaults: self.defaults.clone(),
        };
        let mut bytes = 0;
        while batch.rows.len() < BATCH_ROWS && bytes < BATCH_BYTES {
            let Some(source) = found.next().map_err(Error::UnreadableSource)? else {
                return Ok((batch, false));
            };
            let rowid = self.has_rowid.then(|| source.get(table.columns.len()));
            let rowid = rowid.transpose().map_err(Error::UnreadableSource)?;
            let (row, has_invalid_text) = read_lossily(source, table.columns.len())?;
            if has_invalid_text {
                return Err(blame(table, &row, rowid, Error::InvalidText));
            }
            bytes += row.iter().map(Value::size).sum::<usize>();
            batch.rows.push(row);
            batch.rowids.extend(rowid);
        }
        Ok((batch, true))
    }
}

fn of_the_source(error: Error) -> Error {
    match error {
        Error::Storage(error) => Error::UnreadableSource(error),
        other => other,
    }
}

/// Also returns whether some text was not UTF-8.
pub(super) fn read_lossily(source: &rusqlite::Row<'_>, columns: usize) -> Result<(Row, bool)> {
    let (mut row, mut has_invalid_text) = (Vec::with_capacity(columns), false);
    for index in 0..columns {
        let value = source.get_ref(index).map_err(Error::UnreadableSource)?;
        row.push(match (Value::from_sql(value), value) {
            (Some(value), _) => value,
            (None, ValueRef::Text(bytes)) => {
                has_invalid_text = true;
                String::from_utf8_lossy(bytes).into_owned().into()
            }
            (None, _) => Value::Null,
        });
    }
    Ok((row, has_invalid_text))
}

/// The rules that SQLite would not enforce as the row is inserted.
pub(super) fn check(table: &Table, row: &Row) -> Result<()> {
    let size = row.iter().map(Value::size).sum();
    if size > WRITE_BYTES {
        return Err(Error::RowTooLarge(size));
    }
    if let Some(key) = table.primary_key.iter().find(|it| row[it.column].is_null()) {
        let name = &table.columns[key.column].name;
        return Err(Loss::CheckFailed.because(format!("its key {name} is NULL")));
    }
    match table.audience {
        // A new store has no circles.
        Some(audience) if table.audience_of(row) != Some(Audience::Store) => {
            Err(Error::NotAMember {
                table: table.name.clone(),
                value: row[audience.column].to_json().to_string(),
            })
        }
        _ => Ok(()),
    }
}

/// Whether the name stands in the text, other than as part of a longer word.
fn has_name(sql: &str, name: &str) -> bool {
    let (sql, name) = (sql.to_ascii_lowercase(), name.to_ascii_lowercase());
    let is_in_a_word = |it: char| it.is_alphanumeric() || it == '_';
    sql.match_indices(&name).any(|(at, _)| {
        !sql[..at].ends_with(is_in_a_word) && !sql[at + name.len()..].starts_with(is_in_a_word)
    })
}
