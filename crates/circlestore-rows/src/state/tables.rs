//! Reads of the app's rows by key and by reference.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, CircleId, Position, Rules, StoreFormat};
use rusqlite::{Connection, OptionalExtension, ToSql, config::DbConfig, params_from_iter};

use super::{
    catalog::Catalog,
    formats::KnownFormats,
    statements::{ReferenceStatements, Statements},
};
use crate::{
    Error, Result, Value,
    key::Key,
    schema::{KeyColumn, ReferenceId, Table, quote},
    value::Row,
};

/// The app's tables.
#[derive(Clone, Copy)]
pub(crate) struct Tables<'a> {
    connection: &'a Connection,
    catalog: &'a Catalog,
    /// Without it, each question about a format is a query.
    formats: Option<&'a KnownFormats>,
}

impl<'a> Tables<'a> {
    pub(crate) fn new(connection: &'a Connection, catalog: &'a Catalog) -> Self {
        Self {
            connection,
            catalog,
            formats: None,
        }
    }

    /// The same, inside a transaction that remembers the store's formats there.
    pub(crate) fn knowing(self, formats: &'a KnownFormats) -> Self {
        let formats = Some(formats);
        Self { formats, ..self }
    }

    /// Those that hold a circle which stands at `position`.
    pub(crate) fn at(self, position: Position) -> Self {
        let catalog = self.catalog.at(position);
        Self { catalog, ..self }
    }

    pub(crate) fn connection(&self) -> &'a Connection {
        self.connection
    }

    pub(crate) fn catalog(&self) -> &'a Catalog {
        self.catalog
    }

    /// The store's format at a position. At `LATEST` it is the newest.
    pub(crate) fn format_at(&self, position: Position) -> Result<StoreFormat> {
        match self.formats {
            Some(known) => known.at(self.connection, position),
            None => KnownFormats::default().at(self.connection, position),
        }
    }

    /// False if the store is known to have been founded after the last format in which keys got holders.
    pub(crate) fn may_have_holders(&self) -> Result<bool> {
        let first = (self
            .formats
            .map(|it| it.at(self.connection, Position::START)))
        .transpose()?;
        Ok(first.is_none_or(|it| !it.rules().rows_have_identities))
    }

    /// The rules by which the entry at a position is judged.
    pub(crate) fn rules_at(&self, position: Position) -> Result<Rules> {
        Ok(self.format_at(position)?.rules())
    }

    pub(crate) fn statements(&self, table: &Table) -> &'a Statements {
        self.catalog.statements(table.id)
    }

    /// The stored row that has the same primary key as `like`.
    pub(crate) fn row(&self, table: &Table, like: &Row) -> Result<Option<Row>> {
        self.row_by(self.statements(table), table, like)
    }

    /// The table of a primary key, and the stored row that has it.
    pub(crate) fn row_with(&self, key: &Key) -> Result<(&'a Table, Option<Row>)> {
        let table = key.table(self.catalog.schema());
        Ok((table, self.row(table, &key.like(table))?))
    }

    /// As [`Self::row`] through an imposter, by its statements.
    pub(crate) fn row_by(
        &self,
        statements: &Statements,
        table: &Table,
        like: &Row,
    ) -> Result<Option<Row>> {
        self.first_row(&statements.select, primary_key(table, like))
    }

    /// The rowid of the row that has this primary key.
    pub(crate) fn rowid<'v>(
        &self,
        statements: &Statements,
        key: impl Iterator<Item = &'v Value>,
    ) -> Result<Option<i64>> {
        let mut select = self.connection.prepare_cached(&statements.select_rowid)?;
        Ok(select
            .query_row(params_from_iter(key), |row| row.get(0))
            .optional()?)
    }

    /// The row that these values reference, with only its primary key filled in.
    pub(crate) fn parent(&self, id: ReferenceId, values: &[Value]) -> Result<Option<Row>> {
        self.first_row(&self.reference(id).parent_key, values.iter())
    }

    pub(crate) fn has_parent(&self, id: ReferenceId, values: &[Value]) -> Result<bool> {
        Ok(self
            .connection
            .prepare_cached(&self.reference(id).parent_key)?
            .exists(params_from_iter(values))?)
    }

    /// The same, for a circle's reference to one of the store's rows.
    pub(crate) fn parent_in_store(&self, id: ReferenceId, values: &[Value]) -> Result<StoredValue> {
        let select = &self.reference(id).parent_key_in_store;
        let Some(row) = self.first_row(select, values.iter())? else {
            return Ok(StoredValue::Missing);
        };
        let reference = self.catalog.reference(id);
        let found = Key::of(reference.parent, &reference.parent_columns, &row);
        Ok(match found == Key::referenced(reference, values) {
            true => StoredValue::Same,
            false => StoredValue::Retyped,
        })
    }

    /// The rows of one audience that reference these values.
    pub(crate) fn children(
        &self,
        id: ReferenceId,
        values: &[Value],
        audience: Audience,
    ) -> Result<Vec<Row>> {
        self.first_children(id, values, (audience, usize::MAX), |row| row)
    }

    /// The same, but no more than so many, whichever those are. Of each, only what `keep` returns is held.
    pub(crate) fn first_children<T>(
        &self,
        id: ReferenceId,
        values: &[Value],
        (audience, most): (Audience, usize),
        mut keep: impl FnMut(Row) -> T,
    ) -> Result<Vec<T>> {
        let mut statement = self
            .connection
            .prepare_cached(&self.reference(id).children)?;
        let audience =
            (statement.parameter_count() > values.len()).then(|| audience.to_string().into());
        statement
            .query_and_then(params_from_iter(values.iter().chain(&audience)), read_row)?
            .take(most)
            .map(|row| row.map(&mut keep))
            .collect()
    }

    /// The circles in which some row references these values.
    pub(crate) fn circles_of_children(
        &self,
        id: ReferenceId,
        values: &[Value],
    ) -> Result<BTreeSet<CircleId>> {
        let mut statement = self
            .connection
            .prepare_cached(&self.reference(id).audiences_of_children)?;
        let audiences = statement.query_and_then(params_from_iter(values), |row| {
            // An app's open transaction can have any text there.
            let text = (row.get_ref(0)?.as_str()).or(Err(Error::Damaged("audience column")))?;
            Ok(text.parse::<CircleId>().ok())
        })?;
        audiences.filter_map(Result::transpose).collect()
    }

    /// Visits every row that the audience has in this table, in no particular order.
    pub(crate) fn scan(
        &self,
        table: &Table,
        audience: Audience,
        mut visit: impl FnMut(Row),
    ) -> Result<()> {
        let sql = format!(
            "{} WHERE {}",
            self.statements(table).select_all,
            in_audience(table)
        );
        let mut statement = self.connection.prepare(&sql)?;
        statement
            .query_and_then([audience.to_string()], read_row)?
            .try_for_each(|row| row.map(&mut visit))
    }

    /// Visits the audience's rows in the order of their keys, after the row `after`, while `visit`
    /// says to go on. Returns the row at which it said to stop.
    pub(crate) fn scan_in_order(
        &self,
        table: &Table,
        audience: Audience,
        after: Option<&Row>,
        mut visit: impl FnMut(&Row) -> Result<bool>,
    ) -> Result<Option<Row>> {
        let keys: Vec<KeyColumn> = table.sort_columns().collect();

        let order: Vec<String> = keys.iter().map(|&key| table.key_term(key)).collect();
        let order_by = if keys.is_empty() {
            String::new()
        } else {
            format!("ORDER BY {}", order.join(", "))
        };
        let audience = Value::from(audience.to_string());
        // One seek for each length of the key that is shared with `after`, longest first. SQLite's
        // comparison of row values would be one statement, but seeks only by the first where a key
        // names its own collation.
        for bound in if after.is_some() {
            1..keys.len() + 1
        } else {
            0..1
        }
        .rev()
        {
            let mut sql = format!(
                "{} WHERE {}",
                self.statements(table).select_all,
                in_audience(table)
            );
            for (index, term) in order[..bound].iter().enumerate() {
                sql += &format!(
                    " AND {term} {} ?",
                    if index + 1 == bound { ">" } else { "=" }
                );
            }
            let values = after
                .into_iter()
                .flat_map(|row| keys[..bound].iter().map(move |key| &row[key.column]));
            let mut statement = self
                .connection
                .prepare_cached(&format!("{sql} {order_by}"))?;
            for row in statement.query_and_then(
                params_from_iter([&audience].into_iter().chain(values)),
                read_row,
            )? {
                let row = row?;
                if !visit(&row)? {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    }

    /// Visits an audience's rows, or all, in the order of their keys, for a copy that is no state. Text that damage has
    /// left invalid gets replacement characters.
    pub(crate) fn scan_despite_damage(
        &self,
        table: &Table,
        audience: Option<Audience>,
        mut visit: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let order = Vec::from_iter(table.sort_columns().map(|key| table.key_term(key)));
        let mut sql = self.statements(table).select_all.to_string();
        if audience.is_some() {
            sql += &format!(" WHERE {}", in_audience(table));
        }
        if !order.is_empty() {
            sql += &format!(" ORDER BY {}", order.join(", "));
        }
        let mut select = self.connection.prepare_cached(&sql)?;
        let mut rows = select.query(rusqlite::params_from_iter(
            audience.map(|it| it.to_string()),
        ))?;
        while let Some(row) = rows.next()? {
            let mut values = Vec::new();
            for index in 0..row.as_ref().column_count() {
                values.push(match row.get_ref(index)? {
                    rusqlite::types::ValueRef::Text(bytes) => {
                        Value::Text(String::from_utf8_lossy(bytes).into())
                    }
                    other => Value::from_sql(other).unwrap_or_default(),
                });
            }
            visit(&values)?;
        }
        Ok(())
    }

    /// Runs one of the library's own changes to an app's table.
    ///
    /// SQLite compiles the table's triggers although they never fire here, and one that does not
    /// compile on this device must decide nothing. Switching them off expires every prepared
    /// statement, so that is done only after a failure.
    pub(crate) fn execute(
        &self,
        sql: &str,
        params: impl Iterator<Item: ToSql> + Clone,
    ) -> rusqlite::Result<usize> {
        let attempt = || {
            self.connection
                .prepare_cached(sql)?
                .execute(params_from_iter(params.clone()))
        };
        match attempt() {
            Err(error) if Error::is_the_statements_fault(&error) => {
                self.connection
                    .set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
                let outcome = attempt();
                self.connection
                    .set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
                outcome
            }
            outcome => outcome,
        }
    }

    fn first_row<'v>(
        &self,
        sql: &str,
        params: impl Iterator<Item = &'v Value>,
    ) -> Result<Option<Row>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        statement
            .query(params_from_iter(params))?
            .next()?
            .map(read_row)
            .transpose()
    }

    fn reference(&self, id: ReferenceId) -> &'a ReferenceStatements {
        &self.catalog.statements(id.child).references[id.index]
    }
}

/// A condition whose one parameter is an audience's text.
pub(crate) fn in_audience(table: &Table) -> String {
    match table.audience {
        Some(audience) => format!("{} = ?", quote(&table.columns[audience.column].name)),
        None => "'store' = ?".to_owned(),
    }
}

pub(crate) fn primary_key<'r>(
    table: &'r Table,
    row: &'r Row,
) -> impl Iterator<Item = &'r Value> + Clone {
    table.primary_key.iter().map(|key| &row[key.column])
}

/// The values that an insert takes: those of the stored columns.
pub(crate) fn stored_values<'r>(
    table: &'r Table,
    row: &'r Row,
) -> impl Iterator<Item = &'r Value> + Clone {
    row.iter()
        .zip(&table.columns)
        .filter(|(_, column)| column.is_stored())
        .map(|(value, _)| value)
}

pub(crate) fn read_row(row: &rusqlite::Row<'_>) -> Result<Row> {
    let mut values = Vec::with_capacity(row.as_ref().column_count());
    for index in 0..row.as_ref().column_count() {
        values.push(Value::from_sql(row.get_ref(index)?).ok_or(Error::InvalidText)?);
    }
    Ok(values)
}

/// Quoted, and led by the rowid if the table has one.
pub(crate) fn stored_columns(connection: &Connection, table: &str) -> Result<Vec<String>> {
    let mut select = connection.prepare_cached(
        "SELECT '_rowid_' FROM pragma_table_list(?1) WHERE NOT wr
         UNION ALL SELECT name FROM pragma_table_xinfo(?1) WHERE NOT hidden",
    )?;
    Ok(select
        .query_map([table], |row| Ok(quote(row.get_ref(0)?.as_str()?)))?
        .collect::<Result<_, _>>()?)
}

/// What the store has of a referenced value.
#[derive(PartialEq, Eq)]
pub(crate) enum StoredValue {
    Missing,
    Same,
    /// Only what its column would make of it, such as the number for a text. A migration has changed the
    /// column's type.
    Retyped,
}
