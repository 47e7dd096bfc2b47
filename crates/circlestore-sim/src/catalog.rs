//! A schema's tables as plain SQLite describes them, so that neither workload nor checker leans on
//! the schema checker.
//!
//! The simulation's schemas keep a few habits. A key is `id`, after `audience` if the table has
//! one. A reference names a primary key. Each UNIQUE and CHECK reads a nullable column that is in
//! no reference. An FTS table is called `fulltext`, and indexes the first table of circles. The
//! first table of each kind does not merge inserts, since staged scenes need a second claim to lose.
//!
//! A table whose name starts with `keyless_` declares no primary key. Plain SQLite is given the
//! [key that a device hides](with_hidden_keys) as an ordinary column.

use std::collections::BTreeSet;

use circlestore::{Audience, Device, Value};
use rusqlite::Connection;

use crate::violation::Checked;

/// A table's key is whichever of these columns it has.
pub const KEYS: [&str; 3] = ["id", "_rowid_", "circlestore__key"];

/// The schema, with a last column for the key of each table that declares none.
pub fn with_hidden_keys(schema: &str) -> String {
    let with_key = |statement: &str| match statement.rsplit_once(')') {
        Some((items, rest)) if items.contains("CREATE TABLE keyless_") => {
            match items.contains("audience") {
                true => format!(
                    "{items}, circlestore__key INTEGER NOT NULL, PRIMARY KEY (audience, circlestore__key)){rest}"
                ),
                false => format!("{items}, _rowid_ INTEGER PRIMARY KEY){rest}"),
            }
        }
        _ => statement.to_owned(),
    };
    schema.split_inclusive(';').map(with_key).collect()
}

/// The key in the JSON of a row, or of a change to one.
pub fn key_in(content: &serde_json::Value) -> &serde_json::Value {
    let key = KEYS.iter().find_map(|name| content.get(name));
    key.unwrap_or(&serde_json::Value::Null)
}

#[derive(Debug, Clone)]
pub struct ModelColumn {
    pub name: String,
    pub is_text: bool,
    pub not_null: bool,
    pub generated: bool,
}

impl ModelColumn {
    pub fn is_key(&self) -> bool {
        KEYS.contains(&&*self.name)
    }
}

#[derive(Debug, Clone)]
pub struct ModelReference {
    /// SQLite's number for it among its table's.
    pub id: i64,
    pub parent: String,
    /// The column that names the parent's audience, if the parent has one.
    pub audience: Option<String>,
    pub column: String,
    pub on_delete: String,
}

#[derive(Debug, Clone)]
pub struct ModelTable {
    pub name: String,
    pub columns: Vec<ModelColumn>,
    pub references: Vec<ModelReference>,
    pub in_store: bool,
    pub in_circles: bool,
    /// The statements that create it, and then its indexes and triggers.
    pub definitions: Vec<String>,
}

impl ModelTable {
    fn read(connection: &Connection, name: String) -> rusqlite::Result<Self> {
        let columns =
            "SELECT name, type = 'TEXT', \"notnull\", hidden > 0 FROM pragma_table_xinfo(?)";
        let column = |row: &rusqlite::Row<'_>| {
            Ok(ModelColumn {
                name: row.get(0)?,
                is_text: row.get(1)?,
                not_null: row.get(2)?,
                generated: row.get(3)?,
            })
        };
        let columns = connection
            .prepare_cached(columns)?
            .query_map([&name], column)?
            .collect::<Result<_, _>>()?;

        let references = "SELECT id, \"table\", group_concat(\"from\" ORDER BY seq), on_delete \
                          FROM pragma_foreign_key_list(?) GROUP BY id";
        let reference = |row: &rusqlite::Row<'_>| {
            let mut from: Vec<_> = row
                .get::<_, String>(2)?
                .split(',')
                .map(str::to_owned)
                .collect();
            let (column, audience) = (from.pop().unwrap_or_default(), from.pop());
            Ok(ModelReference {
                id: row.get(0)?,
                parent: row.get(1)?,
                audience,
                column,
                on_delete: row.get(3)?,
            })
        };
        let mut references: Vec<_> = connection
            .prepare_cached(references)?
            .query_map([&name], reference)?
            .collect::<Result<_, _>>()?;
        references.retain(|it| it.parent != "circlestore_users");
        let system = references
            .extract_if(.., |it| it.parent.starts_with("circlestore_"))
            .next();
        let in_store = system
            .as_ref()
            .is_none_or(|it| it.parent == "circlestore_audiences");
        let definitions =
            "SELECT sql FROM sqlite_schema WHERE tbl_name = ? AND sql IS NOT NULL ORDER BY rowid";
        let definitions = connection
            .prepare_cached(definitions)?
            .query_map([&name], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        Ok(Self {
            definitions,
            name,
            columns,
            references,
            in_store,
            in_circles: system.is_some(),
        })
    }

    /// The name of its key, beside any audience.
    pub fn key(&self) -> &str {
        let key = self.columns.iter().find(|it| it.is_key());
        &key.expect("every table has a key").name
    }

    pub fn is_keyless(&self) -> bool {
        self.key() != "id"
    }

    /// The key among the values of an insert.
    pub fn key_among<'v>(&self, values: &'v [Value]) -> Option<&'v Value> {
        values.get(self.plain_columns().position(ModelColumn::is_key)?)
    }

    pub fn holds(&self, audience: Audience) -> bool {
        if audience == Audience::Store {
            self.in_store
        } else {
            self.in_circles
        }
    }

    /// The columns that are stored, but for the audience.
    pub fn plain_columns(&self) -> impl Iterator<Item = &ModelColumn> {
        self.columns
            .iter()
            .filter(|column| !column.generated && column.name != "audience")
    }

    pub fn is_in_a_reference(&self, column: &ModelColumn) -> bool {
        self.references
            .iter()
            .any(|it| it.column == column.name || it.audience.as_ref() == Some(&column.name))
    }

    /// An expression for a row's audience.
    pub fn audience(&self) -> &'static str {
        if self.in_circles {
            "audience"
        } else {
            "'store'"
        }
    }
}

/// A row as SQL shows it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ModelRow {
    pub audience: Audience,
    pub table: String,
    /// As a SQL literal.
    pub id: String,
    /// Every column, as a JSON array.
    pub values: String,
}

impl ModelRow {
    pub fn from_texts([audience, table, id, values]: [String; 4]) -> Self {
        Self {
            audience: audience
                .parse()
                .expect("an audience column holds an audience"),
            table,
            id,
            values,
        }
    }

    /// Whether the content of a conflict, or of a deleted row, has this row's id.
    pub fn has_key_of(&self, content: &str) -> bool {
        let content: serde_json::Value = serde_json::from_str(content).unwrap_or_default();
        match key_in(&content) {
            serde_json::Value::String(id) => self.id == format!("'{id}'"),
            id => self.id == format!("{id}"),
        }
    }

    /// Every row of a plain database that has the catalog's tables.
    pub fn all_in(
        database: &Connection,
        catalog: &ModelCatalog,
    ) -> rusqlite::Result<BTreeSet<Self>> {
        let mut select = database.prepare_cached(&catalog.all_rows)?;
        select
            .query_map([], |row| {
                Ok(Self::from_texts([
                    row.get(0)?,
                    row.get(1)?,
                    row.get(2)?,
                    row.get(3)?,
                ]))
            })?
            .collect()
    }

    pub fn key(&self) -> (Audience, &str, &str) {
        (self.audience, &self.table, &self.id)
    }
}

/// The tables, in the order of their creation, which is how parts number them.
#[derive(Debug, Clone, Default)]
pub struct ModelCatalog {
    pub tables: Vec<ModelTable>,
    /// A query for the texts of every [`ModelRow`].
    pub all_rows: String,
    /// A query for the rows whose parent is missing.
    pub dangling: String,
    /// The same, but only where the reference has a delete action.
    pub awaiting_actions: String,
}

impl ModelCatalog {
    pub fn read(connection: &Connection) -> rusqlite::Result<Self> {
        let names = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT LIKE 'circlestore%' \
                     AND name NOT LIKE 'sqlite%' AND name NOT LIKE 'fulltext%' ORDER BY rowid";
        let tables: Vec<_> = connection
            .prepare_cached(names)?
            .query_and_then([], |row| ModelTable::read(connection, row.get(0)?))?
            .collect::<Result<_, _>>()?;
        let all_rows = tables.iter().map(|table| {
            let columns: Vec<_> = table
                .columns
                .iter()
                .map(|column| column.name.as_str())
                .collect();
            let (name, audience, columns) = (&table.name, table.audience(), columns.join(", "));
            let key = table.key();
            format!("SELECT {audience}, '{name}', quote({key}), json_array({columns}) FROM {name}")
        });
        let dangling = tables
            .iter()
            .flat_map(|table| table.references.iter().map(|it| dangling(table, it)));
        let awaiting_actions = tables.iter().flat_map(|table| {
            let references = table.references.iter();
            let acting = references.filter(|it| matches!(&*it.on_delete, "CASCADE" | "SET NULL"));
            acting.map(|it| self::dangling(table, it))
        });
        let awaiting_actions = union(awaiting_actions.chain(["SELECT '' WHERE 0".into()]));
        let (all_rows, dangling) = (union(all_rows), union(dangling));
        Ok(Self {
            tables,
            all_rows,
            dangling,
            awaiting_actions,
        })
    }

    /// Whether the row's key is hidden, or is one of the store's that a circle's row could reference.
    pub fn has_fixed_key(&self, row: &ModelRow) -> bool {
        row.table.starts_with("keyless_")
            || row.audience == Audience::Store && self.is_under_circles(&row.table)
    }

    /// Whether a circle's row could reference the table's rows in the store.
    pub fn is_under_circles(&self, table: &str) -> bool {
        let in_circles = self.tables.iter().filter(|it| it.in_circles);
        let crosses =
            |it: &ModelReference| it.parent == table && it.audience.as_deref() != Some("audience");
        in_circles.flat_map(|it| &it.references).any(crosses)
    }

    /// Whether a transaction that ends with these rows has put another in this one's place. Only an insert sets `origin`.
    pub fn is_replaced(&self, row: &ModelRow, after: &BTreeSet<ModelRow>) -> bool {
        let origin = |row: &ModelRow| {
            let table = self.tables.iter().find(|it| it.name == row.table)?;
            let cells: serde_json::Value = serde_json::from_str(&row.values).ok()?;
            Some(cells[table.columns.iter().position(|it| it.name == "origin")?].clone())
        };
        !row.table.starts_with("upsert_")
            && after
                .iter()
                .any(|it| it.key() == row.key() && origin(it) != origin(row))
    }

    /// Every row that a device shows its app.
    pub fn rows_of(&self, device: &Device) -> Checked<BTreeSet<ModelRow>> {
        Ok(select(device, &self.all_rows, &[])?
            .into_iter()
            .map(ModelRow::from_texts)
            .collect())
    }
}

fn dangling(
    table: &ModelTable,
    ModelReference {
        parent,
        audience,
        column,
        ..
    }: &ModelReference,
) -> String {
    let (set, found) = match audience {
        Some(audience) => (
            format!("{audience} || {column}"),
            format!("audience = child.{audience} AND "),
        ),
        None => (column.clone(), String::new()),
    };
    let (name, key) = (&table.name, table.key());
    format!(
        "SELECT '{name} ' || {key} FROM {name} AS child WHERE {set} IS NOT NULL \
         AND NOT EXISTS (SELECT 1 FROM {parent} WHERE {found} id = child.{column})"
    )
}

fn union(queries: impl Iterator<Item = String>) -> String {
    queries.collect::<Vec<_>>().join(" UNION ALL ")
}

/// Reads from a device as an app would, with every value as text, and NULL as none.
pub fn select<const N: usize>(
    device: &Device,
    sql: &str,
    parameters: &[Value],
) -> Checked<Vec<[String; N]>> {
    Ok(device
        .query(sql, parameters)?
        .rows
        .into_iter()
        .map(texts)
        .collect())
}

pub fn texts<const N: usize>(mut row: Vec<Value>) -> [String; N] {
    std::array::from_fn(|index| match std::mem::take(&mut row[index]) {
        Value::Null => String::new(),
        Value::Text(text) => text,
        other => other.to_json().to_string(),
    })
}
