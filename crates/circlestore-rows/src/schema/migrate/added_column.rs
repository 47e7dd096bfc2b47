//! ALTER TABLE ADD COLUMN, whose outcome must be the same whatever rows a device holds.

use std::{cell::RefCell, collections::BTreeMap};

use rusqlite::Connection;
use sqlite3_parser::{
    ast::{ColumnConstraint, ColumnDefinition, Expr, Literal, UnaryOperator},
    lexer::sql::TokenType::TK_COLUMNKW,
};

use super::renames::check_column_name;
use crate::{
    Value,
    schema::{
        ColumnId, Table,
        parse::{
            expression::{Facts, bare},
            statement::Statement,
            table::{ConstraintLocator, TableReader},
        },
        problem::Problem,
        quote,
        scratch::{Scratch, SqliteRefusal},
    },
};

impl TableReader<'_> {
    /// `rest` is what follows the table's name. Returns the definition as devices run it.
    pub fn add_column(
        &mut self,
        definition: &ColumnDefinition,
        rest: Statement,
    ) -> Result<String, SqliteRefusal> {
        let text = rest.after(usize::from(rest.is(1, TK_COLUMNKW)));
        let column = self.draft.table.columns.len();
        let declared = self
            .scratch
            .columns(&self.draft.table.name)?
            .pop()
            .ok_or(Problem::Unreadable)?;
        check_column_name(&declared.name)?;
        self.push_column(declared, definition);
        self.read_column_constraints(column, definition, &mut ConstraintLocator::new(text));
        let sql = self.with_plain_strings(&text.unqualified_text());
        if let Some(demand) = self.unmet_demand(column, definition, &sql) {
            self.refuse(text.at(), Some(column), Problem::BadAddedColumn(demand));
        }
        Ok(sql)
    }

    fn unmet_demand(
        &self,
        column: ColumnId,
        definition: &ColumnDefinition,
        sql: &str,
    ) -> Option<&'static str> {
        let table = &self.draft.table;
        let mut is_reference = false;
        for named in definition.constraints {
            match &named.constraint {
                ColumnConstraint::Default(expr) if !is_literal(expr) => {
                    return Some("have a constant default");
                }
                ColumnConstraint::Check(expr)
                    if Facts::of(table, [expr])
                        .inputs
                        .iter()
                        .any(|&id| id != column) =>
                {
                    return Some("have no CHECK that reads another column");
                }
                ColumnConstraint::ForeignKey { .. } => is_reference = true,
                _ => {}
            }
        }
        match filled_values(&table.columns[column].name, sql, table.strict) {
            Err(_) => Some("have a default that its own constraints accept"),
            Ok([before, after]) if before != after => {
                Some("have a default that is written as it is stored")
            }
            Ok([value, _]) if is_reference && value != Value::Null => {
                Some("default to NULL, as it is a reference")
            }
            Ok(_) => None,
        }
    }
}

/// How many answers of SQLite's about defaults a thread remembers.
const KNOWN_DEFAULTS: usize = 1024;

thread_local! {
    /// By affinity and text. Each migration needs them all again, and asking takes a new database.
    static DEFAULTS: RefCell<BTreeMap<(&'static str, String), Value>> = const { RefCell::new(BTreeMap::new()) };
}

impl Table {
    /// What the column holds in a row that was written before it was added. It is NULL for one that
    /// is as old as the table.
    ///
    /// # Panics
    /// If there is no memory for an empty database.
    pub fn earlier_value(&self, id: ColumnId) -> Value {
        let column = &self.columns[id];
        let default = column
            .default
            .as_ref()
            .filter(|_| column.since > self.since);
        let (None, Some(default)) = (&column.earlier_value, default) else {
            return column.earlier_value.clone().unwrap_or_default();
        };
        let question = (column.affinity.sql(), default.clone());
        if let Some(known) = DEFAULTS.with_borrow(|it| it.get(&question).cloned()) {
            return known;
        }
        // SQLite is asked, so that the affinity converts the default exactly as it does in the table.
        let ask = || {
            let (scratch, affinity) = (Connection::open_in_memory()?, column.affinity.sql());
            scratch.execute_batch(&format!(
                "CREATE TABLE t (old); INSERT INTO t VALUES (0);
                 ALTER TABLE t ADD COLUMN added {affinity} DEFAULT ({default})"
            ))?;
            scratch.query_one("SELECT added FROM t", [], |row| {
                Ok(Value::from_sql(row.get_ref(0)?))
            })
        };
        let value = match ask() {
            Err(error) if !crate::Error::is_the_statements_fault(&error) => panic!("{error}"),
            // A default that SQLite refuses is refused by the checker too.
            answer => answer.ok().flatten().unwrap_or_default(),
        };
        DEFAULTS.with_borrow_mut(|known| {
            if known.len() == KNOWN_DEFAULTS {
                known.clear();
            }
            known.insert(question, value.clone());
        });
        value
    }
}

fn is_literal(expr: &Expr) -> bool {
    match bare(expr) {
        Expr::Literal(Literal::CurrentDate | Literal::CurrentTime | Literal::CurrentTimestamp) => {
            false
        }
        Expr::Literal(_) => true,
        Expr::Unary(UnaryOperator::Negative | UnaryOperator::Positive, number) => {
            matches!(number, Expr::Literal(Literal::Numeric(_)))
        }
        // In quotes, these would be strings.
        Expr::Id(word) => {
            word.0.eq_ignore_ascii_case("true") || word.0.eq_ignore_ascii_case("false")
        }
        _ => false,
    }
}

/// What the column holds in a row from before it was added, and in one inserted afterwards without
/// it.
///
/// SQLite computes the two by different routes. One device may hold a row in the first way while
/// another, which replays its circle later, holds it in the second.
pub(in crate::schema) fn filled_values(
    name: &str,
    definition: &str,
    strict: bool,
) -> Result<[Value; 2], SqliteRefusal> {
    let scratch = Scratch::new();
    let key = quote(&format!("{name} key"));
    let options = if strict { ", STRICT" } else { "" };
    scratch.run(&format!(
        "CREATE TABLE probe ({key} INTEGER PRIMARY KEY) WITHOUT ROWID{options}"
    ))?;
    scratch.run(&format!("INSERT INTO probe ({key}) VALUES (0)"))?;
    scratch.run(&format!("ALTER TABLE probe ADD COLUMN {definition}"))?;
    scratch.run(&format!("INSERT INTO probe ({key}) VALUES (1)"))?;
    let value = |row: i64| {
        scratch.0.query_one(
            &format!("SELECT * FROM probe WHERE {key} = ?"),
            [row],
            |row| Ok(Value::from_sql(row.get_ref(1)?).unwrap_or_default()),
        )
    };
    Ok([value(0)?, value(1)?])
}

impl crate::schema::Column {
    /// Its default, as an expression that means the same outside a table's definition.
    pub(crate) fn default_expression(&self) -> Option<String> {
        super::lineage::default_of(self, None)
            .ok()
            .or_else(|| self.default.clone())
    }
}
