//! Random SQL over any of the schemas, drawn so that writers keep meeting on the same keys, claims
//! and parents.

use std::collections::BTreeSet;

use circlestore::Audience;
use fastrand::Rng;

use crate::{
    catalog::{ModelCatalog, ModelColumn, ModelReference, ModelRow, ModelTable},
    mix::pick,
};

/// A column and a SQL literal for it.
type Assignment = (String, String);

pub struct StatementWriter<'a> {
    pub rng: &'a mut Rng,
    pub catalog: &'a ModelCatalog,
    /// The rows that the app sees, with those that this transaction has inserted.
    pub rows: BTreeSet<ModelRow>,
    /// Goes into every row that is written, and as `origin` into every row that is inserted.
    pub marker: String,
    pub keys: u32,
}

impl StatementWriter<'_> {
    /// Each statement returns its rows' audience, table, id and origin.
    pub fn statement(&mut self, audience: Audience) -> String {
        let tables: Vec<_> = self
            .catalog
            .tables
            .iter()
            .filter(|table| table.holds(audience))
            .collect();
        let table = pick(self.rng, &tables);
        let existing = self.any_row(table, |it| it == audience);
        let (name, key) = (&table.name, table.key());
        let filter = existing
            .map(|row| format!("{} = '{audience}' AND {key} = {}", table.audience(), row.id));
        let statement = match (self.rng.u8(..20), filter) {
            (0..6, Some(filter)) => {
                format!(
                    "UPDATE {name} SET {} WHERE {filter}",
                    self.edits(table, audience)
                )
            }
            (6..10, Some(filter)) => format!("DELETE FROM {name} WHERE {filter}"),
            (10, Some(_)) => format!(
                "UPDATE {name} SET text = '{}' WHERE {} = '{audience}'",
                self.marker,
                table.audience()
            ),
            (11, _) => format!("REPLACE {}", self.insertion(table, audience)),
            (12, _) => format!(
                "INSERT {} ON CONFLICT DO UPDATE SET text = excluded.text",
                self.insertion(table, audience)
            ),
            _ => format!("INSERT {}", self.insertion(table, audience)),
        };
        format!(
            "{statement} RETURNING {}, '{name}', quote({key}), origin",
            table.audience()
        )
    }

    fn insertion(&mut self, table: &ModelTable, audience: Audience) -> String {
        let mut values = vec![("origin".to_owned(), format!("'{}'", self.marker))];
        values.extend(
            table
                .in_circles
                .then(|| ("audience".to_owned(), format!("'{audience}'"))),
        );
        for column in table
            .plain_columns()
            .filter(|column| !table.is_in_a_reference(column) && column.name != "circlestore__key")
        {
            if column.name == "text" || (column.name != "origin" && self.rng.bool()) {
                values.push((column.name.clone(), self.value(column)));
            }
        }
        table
            .references
            .iter()
            .for_each(|reference| values.extend(self.link(reference, audience)));
        let (columns, values): (Vec<_>, Vec<_>) = values.into_iter().unzip();
        format!(
            "INTO {} ({}) VALUES ({})",
            table.name,
            columns.join(", "),
            values.join(", ")
        )
    }

    fn edits(&mut self, table: &ModelTable, audience: Audience) -> String {
        let mut values = vec![("text".to_owned(), format!("'{}'", self.marker))];
        let is_free = |column: &&ModelColumn| {
            !column.is_key()
                && !["origin", "text"].contains(&&*column.name)
                && !table.is_in_a_reference(column)
        };
        let free: Vec<_> = table.plain_columns().filter(is_free).collect();
        match (
            self.rng.u8(..3),
            self.rng.choice(free),
            self.rng.choice(&table.references),
        ) {
            (_, Some(column), _) if column.name == "total" => {
                values.push((
                    column.name.clone(),
                    format!("coalesce(total, 0) + {}", self.rng.i8(-3..3)),
                ));
            }
            (0, Some(column), _) => values.push((column.name.clone(), self.value(column))),
            (1, _, Some(reference)) => values.extend(self.link(reference, audience)),
            _ => {}
        }
        values
            .iter()
            .map(|(column, value)| format!("{column} = {value}"))
            .collect::<Vec<_>>()
            .join(", ")
    }

    fn value(&mut self, column: &ModelColumn) -> String {
        let number = self.rng.u32(1..=self.keys);
        match (column.name.as_str(), column.is_text) {
            ("text", _) => format!("'{}'", self.marker),
            ("author", _) if self.rng.u8(..8) > 0 => "circlestore_user()".into(),
            ("author" | "helper", _) => {
                let which = pick(self.rng, &["min", "max"]);
                format!("(SELECT {which}(id) FROM circlestore_people)")
            }
            ("id", true) => format!("'k{number}'"),
            ("high", _) => (number + 1).to_string(),
            (_, true) => format!("'{}{number}'", pick(self.rng, &['c', 'C'])),
            (_, false) => number.to_string(),
        }
    }

    fn link(&mut self, reference: &ModelReference, audience: Audience) -> Vec<Assignment> {
        let names_audience = reference
            .audience
            .as_ref()
            .filter(|column| *column != "audience");
        let may_cross = reference.audience.is_none() || names_audience.is_some();
        let parents = self
            .catalog
            .tables
            .iter()
            .find(|table| table.name == reference.parent);
        let parent = parents.and_then(|table| {
            self.any_row(table, |it| {
                it == audience || (may_cross && it == Audience::Store)
            })
        });
        let parent = parent.filter(|_| self.rng.u8(..8) > 0);
        let (audience, id) = parent.map_or(("NULL".into(), "NULL".into()), |row| {
            (format!("'{}'", row.audience), row.id)
        });
        [(reference.column.clone(), id)]
            .into_iter()
            .chain(names_audience.map(|column| (column.clone(), audience)))
            .collect()
    }

    fn any_row(&mut self, table: &ModelTable, fits: impl Fn(Audience) -> bool) -> Option<ModelRow> {
        let rows: Vec<_> = self
            .rows
            .iter()
            .filter(|row| row.table == table.name && fits(row.audience))
            .collect();
        self.rng.choice(rows).cloned()
    }
}
