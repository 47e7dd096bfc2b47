//! SQL on retired rows. They are gathered in a database of their own, which the query can only read.
//!
//! That has today's tables and columns. It also has a dropped one whose values went elsewhere, for the rows that cannot be
//! [converted](super::converting).

use std::collections::BTreeMap;

use circlestore_protocol::Audience;
use rusqlite::{
    Connection,
    config::DbConfig,
    hooks::{AuthAction, AuthContext, Authorization},
    params_from_iter,
};

use super::{
    ArchiveContent, Archives,
    content::NULLED,
    converting::{last_name, last_position},
};
use crate::{
    Archive, Error, Result, ResultSet, StatementRefusal, Value,
    dialect::{self, Purpose},
    nesting,
    schema::{ColumnId, LATEST, Schema, Table, TableId, quote},
    state::tables::read_row,
    unix_time,
};

/// Some times, in Unix seconds. Both ends belong to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeRange(i64, i64);

impl TimeRange {
    /// Each end is written as a row's time would be. A date as `to` stands for all of that day.
    pub fn between(from: Option<&str>, to: Option<&str>) -> Result<Self> {
        let read =
            |text: &str| unix_time::of(&text.into()).ok_or_else(|| Error::NotATime(text.into()));
        let rest_of_the_day = |text: &str| match text.contains('-') && !text.contains(':') {
            true => unix_time::DAY - 1,
            false => 0,
        };
        let to = to.map(|it| Ok::<_, Error>(read(it)? + rest_of_the_day(it)));
        Ok(Self(
            from.map_or(Ok(i64::MIN), read)?,
            to.unwrap_or(Ok(i64::MAX))?,
        ))
    }
}

/// Some columns of a table, and the statement that inserts them.
type Insert = (Vec<ColumnId>, String);

/// One query, and the rows that have been gathered for it.
pub struct ArchiveQuery {
    rows: Connection,
    sql: String,
    parameters: Vec<Value>,
    times: TimeRange,
    /// For each table that the query may read.
    inserts: BTreeMap<TableId, Insert>,
    reads_nulled: bool,
}

impl ArchiveQuery {
    /// It fails now if the SQL is wrong. Unless it must stay `in_memory`, many rows go to a temporary file, in the clear.
    pub fn new(
        archives: Archives<'_>,
        (sql, parameters): (&str, &[Value]),
        times: TimeRange,
        in_memory: bool,
    ) -> Result<Self> {
        nesting::screen(sql)?;
        let mut rows = Connection::open(if in_memory { ":memory:" } else { "" })?;
        dialect::pin(&rows, Purpose::Device)?;
        rows.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        rows.pragma_update(
            None,
            "temp_store",
            if in_memory { "MEMORY" } else { "DEFAULT" },
        )?;
        rows.execute_batch(&format!("PRAGMA journal_mode = OFF; BEGIN; CREATE TABLE {NULLED} (table_name TEXT, content TEXT)"))?;
        let text = sql.to_ascii_lowercase();
        let may_read = |name: &str| {
            name.contains(['"', '`', '\'']) || text.contains(&name.to_ascii_lowercase())
        };
        let mut inserts = BTreeMap::new();
        for namesakes in by_name(archives.schema()).values() {
            let name = namesakes[0].name_at(last_position(&namesakes[0].past));
            if may_read(&name) {
                inserts.extend(create_table(archives, &rows, &quote(&name), namesakes)?);
            }
        }
        Self::prepare(&mut rows, sql, parameters.len())?;
        rows.authorizer(None::<fn(AuthContext<'_>) -> Authorization>)?;
        let (sql, parameters, reads_nulled) = (sql.into(), parameters.into(), may_read(NULLED));
        Ok(Self {
            rows,
            sql,
            parameters,
            times,
            inserts,
            reads_nulled,
        })
    }

    /// Whether the archive may have rows that the query reads.
    pub fn needs(&self, archives: Archives<'_>, archive: &Archive) -> bool {
        let (offer, TimeRange(from, to)) = (&archive.offer, self.times);
        // The rows of a table that has been dropped may live on in any other.
        let is_dropped = |id| {
            archives
                .schema()
                .table(id)
                .is_some_and(|it| it.past.dropped.is_some())
        };
        let has_a_table = self.reads_nulled
            || (offer.tables.iter()).any(|it| self.inserts.contains_key(it) || is_dropped(*it));
        has_a_table && offer.times.0 <= to && from <= offer.times.1
    }

    /// Gathers an archive's rows.
    pub fn add(&self, archives: Archives<'_>, mut content: ArchiveContent) -> Result<()> {
        let (audience, TimeRange(from, to)) = (content.audience, self.times);
        content.rows.retain(|it| (from..=to).contains(&it.1));
        for (row, _) in archives.shown_rows(content)? {
            if row.is_nulled {
                let mut insert = self
                    .rows
                    .prepare_cached(&format!("INSERT INTO {NULLED} VALUES (?, ?)"))?;
                insert.execute(archives.nulled(&row, LATEST))?;
            } else if let Some((columns, insert)) = self.inserts.get(&row.table) {
                let values = columns
                    .iter()
                    .map(|&id| row.value_in(audience, &archives.schema()[row.table], id));
                self.rows
                    .prepare_cached(insert)?
                    .execute(params_from_iter(values))?;
            }
        }
        Ok(())
    }

    /// Runs it on the rows that have been gathered.
    pub fn run(&mut self) -> Result<ResultSet> {
        let mut select = Self::prepare(&mut self.rows, &self.sql, self.parameters.len())?;
        let columns = select.column_names().map(Into::into).collect();
        let rows = select.query_and_then(params_from_iter(&self.parameters), read_row);
        let rows = rows.map_err(Error::InvalidSql)?.collect::<Result<_>>();
        let rows = rows.map_err(|error| match error {
            Error::Storage(error) if Error::is_the_statements_fault(&error) => {
                Error::InvalidSql(error)
            }
            other => other,
        })?;
        Ok(ResultSet {
            columns,
            rows,
            ..ResultSet::default()
        })
    }

    /// Leaves the database so that it can only be read.
    fn prepare<'c>(
        rows: &'c mut Connection,
        sql: &str,
        parameters: usize,
    ) -> Result<rusqlite::Statement<'c>> {
        let only_reading = |context: AuthContext<'_>| match context.action {
            AuthAction::Function {
                function_name: "load_extension" | "fts3_tokenizer",
            } => Authorization::Deny,
            AuthAction::Select
            | AuthAction::Read { .. }
            | AuthAction::Function { .. }
            | AuthAction::Recursive => Authorization::Allow,
            _ => Authorization::Deny,
        };
        // SQLite declares such a table when it is first named, which the authorizer would take for a write.
        rows.execute_batch("SELECT 1 FROM json_each('[]'), json_tree('[]') WHERE FALSE")?;
        rows.authorizer(Some(only_reading))?;
        let select = rows
            .prepare(sql)
            .map_err(|error| match error.sqlite_error_code() {
                Some(rusqlite::ErrorCode::AuthorizationForStatementDenied) => {
                    StatementRefusal::WriteInArchive.into()
                }
                _ => Error::InvalidSql(error),
            })?;
        match select.parameter_count() == parameters {
            _ if !select.readonly() || select.column_count() == 0 => {
                Err(StatementRefusal::WriteInArchive.into())
            }
            true => Ok(select),
            false => Err(Error::WrongParameters { given: parameters }),
        }
    }
}

/// The tables under the names that queries know them by, the latest first. A rebuild with another key leaves two of one name.
fn by_name(schema: &Schema) -> BTreeMap<String, Vec<&Table>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for table in schema.tables.iter().rev() {
        all.entry(
            table
                .name_at(last_position(&table.past))
                .to_ascii_lowercase(),
        )
        .or_default()
        .push(table);
    }
    all
}

/// Creates one table with the columns of all these, and gives what [`ArchiveQuery::inserts`] has for each.
fn create_table(
    archives: Archives<'_>,
    rows: &Connection,
    name: &str,
    namesakes: &[&Table],
) -> Result<Vec<(TableId, Insert)>> {
    let (mut declared, mut inserts) = (Vec::<(String, String)>::new(), Vec::new());
    for table in namesakes {
        let missed = (archives.tables).missed_since(Audience::Store, table.since, LATEST, table)?;
        let is_there = |id: &ColumnId| table.has_today(*id);
        let dropped = (0..table.columns.len())
            .rev()
            .filter(|id| !is_there(id) && missed.has_drawn_on(*id));
        let (mut columns, mut names) = (Vec::new(), Vec::<String>::new());
        for id in table.columns_in_order().filter(is_there).chain(dropped) {
            let column = &table.columns[id];
            if column.generated || Some(id) == table.hidden_key() {
                continue;
            }
            let mut own = last_name(table, id);
            // A later column has taken the name of one that was dropped.
            while names.iter().any(|it| it.eq_ignore_ascii_case(&own)) {
                own += "_dropped";
            }
            if !declared.iter().any(|it| it.0.eq_ignore_ascii_case(&own)) {
                declared.push((
                    own.clone(),
                    format!(
                        "{} COLLATE {}",
                        column.affinity.sql(),
                        column.collation.sql()
                    ),
                ));
            }
            columns.push(id);
            names.push(own);
        }
        let (names, places) = (
            Vec::from_iter(names.iter().map(|it| quote(it))),
            vec!["?"; columns.len()],
        );
        let insert = format!(
            "INSERT INTO {name} ({}) VALUES ({})",
            names.join(", "),
            places.join(", ")
        );
        inserts.extend((!columns.is_empty()).then_some((table.id, (columns, insert))));
    }
    let declared = Vec::from_iter(
        declared
            .iter()
            .map(|(name, kind)| format!("{} {kind}", quote(name))),
    );
    if !declared.is_empty() {
        rows.execute_batch(&format!("CREATE TABLE {name} ({})", declared.join(", ")))?;
    }
    Ok(inserts)
}
