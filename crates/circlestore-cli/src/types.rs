//! `types`: TypeScript types for the tables and views that an app can query.

use std::collections::BTreeSet;

use circlestore::{Device, Value};
use serde_json::json;

use crate::{Output, Result};

/// Every column that `SELECT *` returns, of every table and view that is not private.
const COLUMNS: &str = r"
    SELECT t.name, t.type = 'table' AND t.name NOT LIKE 'circlestore\_%' ESCAPE '\',
           c.name, upper(c.type), c.[notnull] OR c.pk,
           c.dflt_value IS NOT NULL
             OR c.pk AND upper(c.type) = 'INTEGER' AND (SELECT max(pk) FROM pragma_table_info(t.name)) = 1,
           c.hidden > 0
    FROM pragma_table_list AS t, pragma_table_xinfo(t.name) AS c
    WHERE t.schema = 'main' AND t.type != 'shadow' AND c.hidden != 1
      AND t.name NOT LIKE 'sqlite\_%' ESCAPE '\' AND t.name NOT LIKE 'circlestore\_\_%' ESCAPE '\'
      AND c.name NOT LIKE 'circlestore\_\_%' ESCAPE '\'
    ORDER BY t.name LIKE 'circlestore\_%' ESCAPE '\', t.name, c.cid";

/// Names that the generated file uses itself.
const RESERVED: [&str; 4] = ["Tables", "Generated", "GeneratedAlways", "Uint8Array"];

struct TableType {
    name: String,
    is_writable: bool,
    columns: Vec<ColumnType>,
}

struct ColumnType {
    name: String,
    declared: String,
    is_not_null: bool,
    has_default: bool,
    is_computed: bool,
}

pub fn run(device: &Device, kysely: bool, output: Output) -> Result<()> {
    let mut source = source(&read_tables(device)?, kysely);
    let stated = device.query("PRAGMA user_version", &[])?.rows.concat();
    if let [Value::Integer(version @ 1..)] = stated[..] {
        source += &format!(
            "\n/** Give it to `open` as the option `schema`. */\nexport const schema = {version};\n"
        );
    }
    output.reply(json!({ "types": source }), source.trim_end())
}

fn read_tables(device: &Device) -> Result<Vec<TableType>> {
    let mut tables: Vec<TableType> = Vec::new();
    for row in device.query(COLUMNS, &[])?.rows {
        let text = |at: usize| match &row[at] {
            Value::Text(text) => text.clone(),
            _ => String::new(),
        };
        let flag = |at: usize| row[at] == Value::Integer(1);
        let column = ColumnType {
            name: text(2),
            declared: text(3),
            is_not_null: flag(4),
            has_default: flag(5),
            is_computed: flag(6),
        };
        match tables.last_mut() {
            Some(table) if table.name == text(0) => table.columns.push(column),
            _ => tables.push(TableType {
                name: text(0),
                is_writable: flag(1),
                columns: vec![column],
            }),
        }
    }
    Ok(tables)
}

fn source(tables: &[TableType], kysely: bool) -> String {
    let mut source =
        "// Made by `circlestore types`. Make it again after each migration.\n".to_owned();
    if kysely {
        source += "\nimport type { Generated, GeneratedAlways } from \"kysely\";\n";
    }
    let mut taken = BTreeSet::from(RESERVED.map(String::from));
    // Rows get their names first, so that a table `new_patient` keeps `NewPatient`.
    let names: Vec<_> = tables
        .iter()
        .map(|table| type_name(&table.name, &mut taken))
        .collect();
    for (table, name) in tables.iter().zip(&names) {
        if kysely {
            source += &interface(name, table.columns.iter().map(ColumnType::for_kysely));
            continue;
        }
        source += &interface(name, table.columns.iter().map(ColumnType::as_read));
        if table.is_writable {
            let fields = table.columns.iter().filter_map(ColumnType::as_inserted);
            source += &interface(&type_name(&format!("New{name}"), &mut taken), fields);
        }
    }
    let all = tables.iter().zip(&names);
    source
        + &interface(
            "Tables",
            all.map(|(table, name)| format!("{}: {name}", property(&table.name))),
        )
}

impl ColumnType {
    fn as_read(&self) -> String {
        format!("{}: {}", property(&self.name), self.value_type())
    }

    fn as_inserted(&self) -> Option<String> {
        let optional = if self.has_default || !self.is_not_null {
            "?"
        } else {
            ""
        };
        let field = format!("{}{optional}: {}", property(&self.name), self.value_type());
        (!self.is_computed).then_some(field)
    }

    fn for_kysely(&self) -> String {
        let wrapper = match self {
            Self {
                is_computed: true, ..
            } => "GeneratedAlways",
            Self {
                has_default: true, ..
            } => "Generated",
            _ => return self.as_read(),
        };
        format!("{}: {wrapper}<{}>", property(&self.name), self.value_type())
    }

    /// By SQLite's rules for a column's affinity, in their order.
    fn value_type(&self) -> String {
        let has = |words: &[&str]| words.iter().any(|word| self.declared.contains(word));
        let value = match self.declared.as_str() {
            "" | "ANY" => "number | bigint | string | Uint8Array",
            _ if has(&["BIGINT", "BIG INT", "INT8"]) => "number | bigint",
            _ if has(&["INT"]) => "number",
            _ if has(&["CHAR", "CLOB", "TEXT"]) => "string",
            _ if has(&["BLOB"]) => "Uint8Array",
            _ if has(&["REAL", "FLOA", "DOUB", "BOOL", "DECIMAL", "NUMERIC"]) => "number",
            // A date, say, which apps store either way.
            _ => "number | string",
        };
        if self.is_not_null {
            value.into()
        } else {
            format!("{value} | null")
        }
    }
}

fn interface(name: &str, fields: impl Iterator<Item = String>) -> String {
    let fields: String = fields.map(|field| format!("  {field};\n")).collect();
    format!("\nexport interface {name} {{\n{fields}}}\n")
}

/// `care_team` gives `CareTeam`, with a number behind it if that is taken.
fn type_name(table: &str, taken: &mut BTreeSet<String>) -> String {
    let mut name = String::new();
    for word in table.split(|letter: char| !letter.is_ascii_alphanumeric()) {
        let (first, rest) = word.split_at(word.len().min(1));
        name += &(first.to_ascii_uppercase() + rest);
    }
    if !name.starts_with(|first: char| first.is_ascii_alphabetic()) {
        name.insert_str(0, "Table");
    }
    let mut candidate = name.clone();
    let mut number = 1;
    while !taken.insert(candidate.clone()) {
        number += 1;
        candidate = format!("{name}{number}");
    }
    candidate
}

fn property(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name
            .chars()
            .all(|it| it.is_ascii_alphanumeric() || it == '_');
    if is_plain {
        name.into()
    } else {
        json!(name).to_string()
    }
}
