//! The migrations and the writes of a round, as SQL that devices and plain SQLite both run.

use circlestore::CircleId;
use fastrand::Rng;

use crate::mix::pick;

/// How a migration's statement comes by its values.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Each from the column's own, or it only deletes rows.
    OneColumn,
    /// From other columns of the row.
    OneRow,
    /// From other rows or from nothing.
    Further,
}

#[derive(Clone)]
pub struct Statement {
    pub sql: String,
    pub reach: Reach,
    /// The columns whose values mean something else afterwards.
    pub rescales: Vec<&'static str>,
    /// The two columns whose values it exchanges, if it does.
    pub swaps: Option<[&'static str; 2]>,
}

impl Statement {
    /// Where a value of this column is afterwards.
    pub fn takes(&self, column: &'static str) -> &'static str {
        match self.swaps {
            Some([from, to] | [to, from]) if from == column => to,
            _ => column,
        }
    }
}

/// The table of a round, with the columns that it has by now. `total` is a sum, and `unit` is `g` or `mg`.
#[derive(Clone)]
pub struct Table {
    pub name: String,
    circle: Option<CircleId>,
    pub columns: Vec<&'static str>,
    unused: Vec<&'static str>,
}

/// One row's change.
#[derive(Clone)]
pub enum Change {
    Insert(i64, Vec<(&'static str, String)>),
    Update(i64, Vec<(&'static str, String)>),
    Delete(i64),
}

impl Change {
    pub fn key(&self) -> i64 {
        match self {
            Self::Insert(key, _) | Self::Update(key, _) | Self::Delete(key) => *key,
        }
    }

    /// Those that it sets.
    pub fn columns(&self) -> Vec<&'static str> {
        match self {
            Self::Insert(_, values) | Self::Update(_, values) => {
                values.iter().map(|it| it.0).collect()
            }
            Self::Delete(_) => Vec::new(),
        }
    }
}

impl Table {
    pub fn new(round: usize, circle: Option<CircleId>) -> Self {
        Self {
            name: format!("dose{round}"),
            circle,
            columns: vec!["a", "b", "unit", "remark", "total"],
            unused: vec!["x", "y", "z", "w", "v", "u"],
        }
    }

    pub fn create(&self, name: &str) -> String {
        let definition = |&column: &&str| match column {
            "unit" => "unit TEXT".to_owned(),
            "total" => "total INTEGER /* merge: sum */".to_owned(),
            _ => format!("{column} INTEGER"),
        };
        let columns = Vec::from_iter(self.columns.iter().map(definition)).join(", ");
        match self.circle {
            Some(_) => format!(
                "CREATE TABLE {name} (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, \
                 {columns}, PRIMARY KEY (circle, id));"
            ),
            None => format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY, {columns});"),
        }
    }

    pub fn select(&self) -> String {
        let columns = self.columns.join(", ");
        format!("SELECT id, {columns} FROM {} ORDER BY id", self.name)
    }

    /// It leaves out the columns that are not among these.
    pub fn spell(&self, change: &Change, columns: &[&str]) -> String {
        let name = &self.name;
        let listed = |values: &[(&'static str, String)]| {
            Vec::from_iter(values.iter().filter(|it| columns.contains(&it.0)).cloned())
        };
        match change {
            Change::Insert(key, values) => {
                let circle = self.circle.map(|it| ("circle", format!("'{it}'")));
                let key = circle.into_iter().chain([("id", key.to_string())]);
                let (columns, values): (Vec<_>, Vec<_>) = key.chain(listed(values)).unzip();
                let (columns, values) = (columns.join(", "), values.join(", "));
                format!("INSERT INTO {name} ({columns}) VALUES ({values});")
            }
            Change::Update(key, values) => {
                let set = |(column, value)| format!("{column} = {value}");
                match Vec::from_iter(listed(values).into_iter().map(set)).join(", ") {
                    nothing if nothing.is_empty() => nothing,
                    sets => format!("UPDATE {name} SET {sets} WHERE id = {key};"),
                }
            }
            Change::Delete(key) => format!("DELETE FROM {name} WHERE id = {key};"),
        }
    }

    /// Draws a statement, and follows it.
    pub fn draw_statement(&mut self, rng: &mut Rng) -> Statement {
        let (name, is_in_the_store) = (self.name.clone(), self.circle.is_none());
        let plain = self.columns.iter().copied();
        let mut plain = Vec::from_iter(plain.filter(|it| !["unit", "total"].contains(it)));
        rng.shuffle(&mut plain);
        let (p, q, can_drop) = (plain[0], plain[1], plain.len() > 2);
        let statement = |sql, reach, rescales: &[_]| Statement {
            sql,
            reach,
            rescales: rescales.to_vec(),
            swaps: None,
        };
        let set = |assignments: String| format!("UPDATE {name} SET {assignments};");
        match rng.u8(..16) {
            0..3 if is_in_the_store => statement(
                set(format!("{p} = {p} * 1000, unit = 'mg' WHERE unit = 'g'")),
                Reach::OneRow,
                &[],
            ),
            3 if is_in_the_store => Statement {
                swaps: Some([p, q]),
                ..statement(set(format!("{p} = {q}, {q} = {p}")), Reach::OneRow, &[p, q])
            },
            4 if is_in_the_store => statement(
                set(format!("{p} = {p} * (SELECT factor FROM rate)")),
                Reach::Further,
                &[p],
            ),
            5 => statement(
                format!("DELETE FROM {name} WHERE {p} % 3 = 0;"),
                Reach::OneColumn,
                &[],
            ),
            6 => statement(set("total = total * 2".into()), Reach::Further, &["total"]),
            7 => statement(set(format!("{p} = 0")), Reach::Further, &[]),
            8..13 => {
                let new = self.unused.remove(0);
                let (value, reach) = match rng.u8(..5) {
                    0 => (format!("{p} * 100"), Reach::OneRow),
                    1 => (format!("{p} + {q}"), Reach::OneRow),
                    2 if is_in_the_store => {
                        (format!("{p} * (SELECT factor FROM rate)"), Reach::Further)
                    }
                    // The result hides most changes to what it is made from.
                    _ => (format!("({p} % 2) * ({q} % 2)"), Reach::OneRow),
                };
                let mut sql = format!("ALTER TABLE {name} ADD {new} INTEGER; ");
                sql += &set(format!("{new} = {value}"));
                self.columns.push(new);
                for dropped in [p, q]
                    .into_iter()
                    .take(rng.usize(..=1 + usize::from(can_drop)))
                {
                    sql += &format!(" ALTER TABLE {name} DROP {dropped};");
                    self.columns.retain(|it| *it != dropped);
                }
                statement(sql, reach, &[])
            }
            13 => {
                let key = if is_in_the_store { "id" } else { "circle, id" };
                let value = |&it: &&str| {
                    if it == p {
                        format!("{p} + 1")
                    } else {
                        it.to_owned()
                    }
                };
                let values = Vec::from_iter(self.columns.iter().map(value)).join(", ");
                let sql = format!(
                    "{} INSERT INTO fresh SELECT {key}, {values} FROM {name}; DROP TABLE {name};
                     ALTER TABLE fresh RENAME TO {name};",
                    self.create("fresh")
                );
                statement(sql, Reach::OneColumn, &[p])
            }
            _ => {
                let factor = pick(rng, &[10, 100]);
                statement(set(format!("{p} = {p} * {factor}")), Reach::OneColumn, &[p])
            }
        }
    }
}
