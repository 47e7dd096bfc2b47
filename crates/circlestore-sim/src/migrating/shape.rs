//! The ways in which the story's two tables can be stored, and the migrations from one to another.
//!
//! A migration here changes how the data is written down, and never what it means. So the
//! [model](super::model) needs to know nothing of migrations.

use circlestore::Value;
use fastrand::Rng;

use crate::mix::pick;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Table {
    /// In the store.
    Client,
    /// In any audience. It references a client.
    Visit,
}

impl Table {
    pub fn name(self) -> &'static str {
        match self {
            Self::Client => "client",
            Self::Visit => "visit",
        }
    }
}

/// How a column holds a whole number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Integer,
    Hundredfold,
    Real,
    Digits,
    Prefixed,
}

impl Form {
    const OF_KEYS: [Self; 4] = [
        Self::Integer,
        Self::Hundredfold,
        Self::Digits,
        Self::Prefixed,
    ];
    const OF_SUMS: [Self; 3] = [Self::Integer, Self::Hundredfold, Self::Real];
    const ALL: [Self; 5] = [
        Self::Integer,
        Self::Hundredfold,
        Self::Real,
        Self::Digits,
        Self::Prefixed,
    ];

    pub fn value(self, number: i64) -> Value {
        match self {
            Self::Integer => Value::Integer(number),
            Self::Hundredfold => Value::Integer(100 * number),
            Self::Real => Value::Real(number as f64),
            Self::Digits => number.to_string().into(),
            Self::Prefixed => format!("n{number}").into(),
        }
    }

    pub fn literal(self, number: i64) -> String {
        match self {
            Self::Integer => number.to_string(),
            Self::Hundredfold => (100 * number).to_string(),
            Self::Real => format!("{number}.0"),
            Self::Digits => format!("'{number}'"),
            Self::Prefixed => format!("'n{number}'"),
        }
    }

    fn sql_type(self) -> &'static str {
        match self {
            Self::Integer | Self::Hundredfold => "INTEGER",
            Self::Real => "REAL",
            Self::Digits | Self::Prefixed => "TEXT",
        }
    }

    /// An expression that takes a column from this form to another. It leaves to the new column's type
    /// what that can do.
    fn convert(self, column: &str, to: Self) -> String {
        let number = match self {
            _ if self == to => return column.to_owned(),
            Self::Integer | Self::Digits => column.to_owned(),
            Self::Hundredfold => format!("({column} / 100)"),
            Self::Real => format!("CAST({column} AS INTEGER)"),
            Self::Prefixed => format!("substr({column}, 2)"),
        };
        match to {
            Self::Hundredfold => format!("{number} * 100"),
            Self::Prefixed => format!("'n' || {number}"),
            Self::Integer | Self::Real | Self::Digits => number,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    Last,
    Sum,
    First,
}

/// The column of each table that writers compete for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Amount {
    /// The shape that gave it its name.
    named_by: usize,
    pub form: Form,
    pub rule: Rule,
}

impl Amount {
    fn draw(rng: &mut Rng, named_by: usize) -> Self {
        let rule = pick(rng, &[Rule::Last, Rule::Sum, Rule::First]);
        let form = Self::draw_form(rng, rule);
        Self {
            named_by,
            form,
            rule,
        }
    }

    fn draw_form(rng: &mut Rng, rule: Rule) -> Form {
        pick(
            rng,
            if rule == Rule::Sum {
                &Form::OF_SUMS
            } else {
                &Form::ALL
            },
        )
    }

    pub fn name(self) -> String {
        format!("amount{}", self.named_by)
    }

    fn definition(self) -> String {
        let rule = match self.rule {
            Rule::Last => "",
            Rule::Sum => " /* merge: sum */",
            Rule::First => " /* merge: first */",
        };
        format!("{} {}{rule}", self.name(), self.form.sql_type())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shape {
    /// Its place among all that admins have drawn. An app reads that from the table `shape`.
    pub number: usize,
    /// A client's `id` and `code` both hold its number.
    pub id: Form,
    pub code: Form,
    /// Whether a client's primary key is `(region, id)`, and not `id` alone.
    has_wide_key: bool,
    /// Whether visits reference a client's `code`, and not its `id`.
    references_code: bool,
    /// Whether a client's delete takes its visits, and does not null their references.
    pub cascades: bool,
    amounts: [Amount; 2],
}

#[derive(Clone)]
pub struct Migration {
    /// What it changes, for the counts.
    pub kind: &'static str,
    pub sql: String,
    pub to: Shape,
    /// The tables to which a write that has missed it may lose, since it cannot be converted.
    pub may_stop: Vec<Table>,
    /// The table whose amounts it moves to a new column, if any. A late write of an amount then loses if its row has changed.
    pub moves_amounts: Option<Table>,
}

impl Shape {
    /// How the value by which a visit references a client is spelled, whatever its type.
    pub fn spelling_of_references(&self) -> (bool, String) {
        (
            self.references_code,
            self.reference().literal(1).replace('\'', ""),
        )
    }

    pub fn draw(rng: &mut Rng) -> Self {
        Self {
            number: 0,
            id: pick(rng, &Form::OF_KEYS),
            code: pick(rng, &Form::OF_KEYS),
            has_wide_key: false,
            references_code: rng.bool(),
            cascades: rng.bool(),
            amounts: [Amount::draw(rng, 0), Amount::draw(rng, 0)],
        }
    }

    pub fn amount(&self, table: Table) -> Amount {
        self.amounts[table as usize]
    }

    /// Which of a client's keys visits reference, and what its primary key is. A reference names its parent by both.
    pub fn referenced_key(&self) -> (bool, bool, Form) {
        (self.references_code, self.has_wide_key, self.id)
    }

    /// The form of a visit's `client`.
    pub fn reference(&self) -> Form {
        if self.references_code {
            self.code
        } else {
            self.id
        }
    }

    pub fn schema(&self) -> String {
        format!(
            "CREATE TABLE shape (id INTEGER PRIMARY KEY, number INTEGER);\n\
             INSERT INTO shape VALUES (1, 0);\n\
             CREATE TABLE client {};\nCREATE TABLE visit {};",
            self.definition(Table::Client),
            self.definition(Table::Visit)
        )
    }

    /// The amount comes last, where `ADD COLUMN` would put it.
    fn definition(&self, table: Table) -> String {
        let amount = self.amount(table).definition();
        match table {
            Table::Client => format!(
                "(region TEXT NOT NULL DEFAULT 'north', id {} NOT NULL, code {} NOT NULL UNIQUE, note INTEGER, {amount}, {})",
                self.id.sql_type(),
                self.code.sql_type(),
                if self.has_wide_key {
                    "PRIMARY KEY (region, id), UNIQUE (id)"
                } else {
                    "PRIMARY KEY (id)"
                },
            ),
            Table::Visit => format!(
                "(audience TEXT NOT NULL REFERENCES circlestore_audiences, id INTEGER NOT NULL, \
                 client {} REFERENCES client ({}) ON DELETE {}, note INTEGER, {amount}, PRIMARY KEY (audience, id))",
                self.reference().sql_type(),
                if self.references_code { "code" } else { "id" },
                if self.cascades { "CASCADE" } else { "SET NULL" },
            ),
        }
    }

    /// A migration to a shape with this number.
    pub fn draw_migration(&self, rng: &mut Rng, number: usize) -> Migration {
        let mut to = Self { number, ..*self };
        let table = pick(rng, &[Table::Client, Table::Visit]);
        let (old, both) = (self.amount(table), vec![Table::Client, Table::Visit]);
        let if_merged = |rule| Vec::from_iter((rule != Rule::Last).then_some(table));
        let mut moves_amounts = None;
        let (kind, sql, may_stop) = match rng.u8(..9) {
            0 => {
                to.id = pick(rng, &Form::OF_KEYS);
                ("a key's values or type", self.rebuild_both(&to), both)
            }
            1 => {
                to.has_wide_key ^= true;
                ("a key's columns", self.rebuild_both(&to), both)
            }
            2 => {
                to.code = pick(rng, &Form::OF_KEYS);
                (
                    "a unique column's values or type",
                    self.rebuild_both(&to),
                    both,
                )
            }
            3 => {
                to.references_code ^= true;
                (
                    "the column that is referenced",
                    self.rebuild(Table::Visit, &to),
                    both,
                )
            }
            4 => {
                to.amounts[table as usize].form = Amount::draw_form(rng, old.rule);
                (
                    "a column's type",
                    self.rebuild(table, &to),
                    if_merged(old.rule),
                )
            }
            5 | 6 => {
                let new = Amount::draw(rng, number);
                to.amounts[table as usize] = new;
                moves_amounts = Some(table);
                let (name, from) = (table.name(), old.name());
                // A rebuild that only copies a column renames it, and so cannot give it another rule.
                let sql = match rng.bool() && old.form.convert(&from, new.form) != from {
                    true => self.rebuild(table, &to),
                    false => format!(
                        "ALTER TABLE {name} ADD COLUMN {};\nUPDATE {name} SET {} = {};\nALTER TABLE {name} DROP COLUMN {from};\n",
                        new.definition(),
                        new.name(),
                        old.form.convert(&from, new.form)
                    ),
                };
                let gives_one_up = old.rule != Rule::Last && new.rule == Rule::Last;
                (
                    "a merge rule",
                    sql + if gives_one_up {
                        "/* drops: merge rules */"
                    } else {
                        ""
                    },
                    [if_merged(old.rule), if_merged(new.rule)].concat(),
                )
            }
            7 if old.form.sql_type() == "INTEGER" => {
                let form = if old.form == Form::Integer {
                    Form::Hundredfold
                } else {
                    Form::Integer
                };
                to.amounts[table as usize].form = form;
                let (name, column) = (table.name(), old.name());
                let value = old.form.convert(&column, form);
                // A subquery cannot be repeated for a late write.
                let (value, may_stop) = match table == Table::Client && rng.bool() {
                    true => (
                        format!("(SELECT {value} FROM client AS same WHERE same.id = client.id)"),
                        vec![table],
                    ),
                    false => (value, if_merged(old.rule)),
                };
                (
                    "values in place",
                    format!("UPDATE {name} SET {column} = {value};\n"),
                    may_stop,
                )
            }
            _ => {
                to.amounts[table as usize].named_by = number;
                let (name, from, new) = (table.name(), old.name(), to.amount(table).name());
                (
                    "a name",
                    format!("ALTER TABLE {name} RENAME {from} TO {new};\n"),
                    Vec::new(),
                )
            }
        };
        let sql = format!("{sql}UPDATE shape SET number = {number}");
        Migration {
            kind,
            sql,
            to,
            may_stop,
            moves_amounts,
        }
    }

    /// Visits are rebuilt only if their references must change.
    fn rebuild_both(&self, to: &Self) -> String {
        let visits = (self.reference() != to.reference()).then(|| self.rebuild(Table::Visit, to));
        self.rebuild(Table::Client, to) + &visits.unwrap_or_default()
    }

    fn rebuild(&self, table: Table, to: &Self) -> String {
        let (name, old, new) = (table.name(), self.amount(table), to.amount(table));
        let (columns, values) = match table {
            Table::Client => (
                "region, id, code",
                format!(
                    "region, {}, {}",
                    self.id.convert("id", to.id),
                    self.code.convert("code", to.code)
                ),
            ),
            Table::Visit => (
                "audience, id, client",
                format!(
                    "audience, id, {}",
                    self.reference().convert("client", to.reference())
                ),
            ),
        };
        format!(
            "CREATE TABLE new_{name} {};\n\
             INSERT INTO new_{name} ({columns}, note, {}) SELECT {values}, note, {} FROM {name};\n\
             DROP TABLE {name};\nALTER TABLE new_{name} RENAME TO {name};\n",
            to.definition(table),
            new.name(),
            old.form.convert(&old.name(), new.form),
        )
    }
}
