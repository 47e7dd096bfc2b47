//! Random SQL that is valid on the rows which its author sees, with what it means.

use circlestore::{Audience, Value};
use fastrand::Rng;

use super::{
    intent::Intent,
    rows::{Place, Row, Rows, Token},
    tables::{KeyType, Table, WARD, literals},
};

pub struct Author<'a> {
    pub rng: &'a mut Rng,
    pub tables: &'a [Table],
    pub rows: &'a Rows,
    /// The rows that any device has seen. Their keys are used again, those that the library made too.
    pub former: &'a [Row],
    pub audiences: &'a [Audience],
    pub player: usize,
    pub serial: &'a mut u32,
    pub intent: &'a mut Intent,
}

/// A statement, and what kind it is.
pub type Statement = (&'static str, String);

impl Author<'_> {
    /// Nothing, if the rows allow no statement of the kind that was drawn.
    pub fn statement(&mut self, table: usize) -> Option<Statement> {
        let Some(row) = self
            .any_row(|it| it.place.table == table)
            .filter(|_| self.rng.u8(..4) > 0)
        else {
            return self.insert(table);
        };
        match self.rng.u8(..20) {
            0..6 => Some(("edit", self.edit(&row))),
            6..8 => self.link(&row),
            8..13 => Some(("delete", self.delete(&row))),
            13..15 => Some(("REPLACE", format!("REPLACE {}", self.replacement(&row)))),
            15..17 => {
                let (delete, insert) = (self.delete(&row), self.replacement(&row));
                Some(("delete and insert", format!("{delete}; INSERT {insert}")))
            }
            _ if table == WARD || self.tables[table].key_type == KeyType::Unique => None,
            17 => self.update_key(&row),
            18 => self.swap_keys(&row),
            _ => self.take_key(&row),
        }
    }

    pub fn insert(&mut self, table: usize) -> Option<Statement> {
        let audience = match self.tables[table].has_audience {
            true => *self.rng.choice(self.audiences)?,
            false => Audience::Store,
        };
        let key = match self.tables[table].has_made_keys() && self.rng.u8(..3) == 0 {
            true => Vec::new(),
            false => self.free_key(table, audience)?,
        };
        self.intent.is_plain = true;
        Some((
            "insert",
            format!("INSERT {}", self.new_row(table, audience, &key)),
        ))
    }

    fn edit(&mut self, row: &Row) -> String {
        let stamp = self.stamp(row);
        let (name, column) = (self.tables[row.place.table].name, self.player);
        self.intent.edits.push(stamp.clone());
        self.intent.is_plain = true;
        format!(
            "UPDATE {name} SET edit{column} = '{stamp}' WHERE token = '{}'",
            row.token
        )
    }

    fn link(&mut self, row: &Row) -> Option<Statement> {
        // A reference that keeps its value would not travel, and its stamp would.
        let (columns, values) =
            self.reference(row.place.table, row.place.audience, row.parent())?;
        let name = self.tables[row.place.table].name;
        self.needs(row);
        self.intent.links.insert(row.token.clone());
        self.intent.is_plain = true;
        let sql = format!(
            "UPDATE {name} SET ({columns}) = ({values}) WHERE token = '{}'",
            row.token
        );
        Some(("link", sql))
    }

    pub fn delete(&mut self, row: &Row) -> String {
        self.needs(row);
        self.intent.deletes.insert(row.token.clone());
        self.intent.is_plain = true;
        let name = self.tables[row.place.table].name;
        format!("DELETE FROM {name} WHERE token = '{}'", row.token)
    }

    fn replacement(&mut self, row: &Row) -> String {
        self.pushes_out(row);
        self.new_row(row.place.table, row.place.audience, &row.key)
    }

    /// The children that its author sees are deleted by name.
    fn pushes_out(&mut self, row: &Row) {
        let taken = self
            .rows
            .with_descendants(self.tables, [row.token.clone()].into());
        self.intent.deletes.extend(taken);
        self.intent.is_plain = false;
    }

    pub fn update_key(&mut self, row: &Row) -> Option<Statement> {
        let key = self.free_key(row.place.table, row.place.audience)?;
        Some(("key update", format!("UPDATE {}", self.rekeying(row, &key))))
    }

    fn swap_keys(&mut self, row: &Row) -> Option<Statement> {
        let (other, spare) = (
            self.neighbour(row)?,
            self.free_key(row.place.table, row.place.audience)?,
        );
        let steps = [(row, &spare), (&other, &row.key), (row, &other.key)];
        let steps = steps.map(|(row, key)| format!("UPDATE {}", self.rekeying(row, key)));
        Some(("swap of keys", steps.join("; ")))
    }

    fn take_key(&mut self, row: &Row) -> Option<Statement> {
        let other = self.neighbour(row)?;
        self.pushes_out(&other);
        Some((
            "UPDATE OR REPLACE",
            format!("UPDATE OR REPLACE {}", self.rekeying(row, &other.key)),
        ))
    }

    fn rekeying(&mut self, row: &Row, key: &[Value]) -> String {
        let Table { name, key_type, .. } = &self.tables[row.place.table];
        self.intent.shifts.insert(row.token.clone());
        let (columns, values) = (key_type.columns("k"), literals(key));
        format!(
            "{name} SET ({columns}) = ({values}) WHERE token = '{}'",
            row.token
        )
    }

    /// What follows `INSERT`. An empty key is left to the library.
    pub fn new_row(&mut self, index: usize, audience: Audience, key: &[Value]) -> String {
        let table = &self.tables[index];
        *self.serial += 1;
        let token: Token = format!("{}{}", table.name, self.serial);
        let mut cells = vec![("token".to_owned(), format!("'{token}'"))];
        self.intent.inserts.insert(token);
        if table.has_audience {
            cells.push(("audience".into(), format!("'{audience}'")));
        }
        if !key.is_empty() {
            cells.push((table.key_type.columns("k"), literals(key)));
            self.intent.takes.push(self.place(index, audience, key));
        }
        cells.extend(self.reference(index, audience, None));
        let (columns, values): (Vec<_>, Vec<_>) = cells.into_iter().unzip();
        format!(
            "INTO {} ({}) VALUES ({})",
            table.name,
            columns.join(", "),
            values.join(", ")
        )
    }

    /// The columns and values of a reference to any possible parent but one.
    fn reference(
        &mut self,
        table: usize,
        audience: Audience,
        but: Option<&str>,
    ) -> Option<(String, String)> {
        let index = self.tables[table].parent?;
        let Table {
            has_audience,
            key_type,
            ..
        } = self.tables[index];
        let parent = self.any_row(|it| {
            it.place.table == index
                && (!has_audience || it.place.audience == audience)
                && but != Some(&it.token)
        })?;
        let key = match key_type == KeyType::NoCase && self.rng.bool() {
            true => literals(&parent.key).to_uppercase(),
            false => literals(&parent.key),
        };
        let columns = format!("{}, up_stamp", key_type.columns("up"));
        Some((columns, format!("{key}, '{}'", self.stamp(&parent))))
    }

    fn stamp(&mut self, row: &Row) -> String {
        self.needs(row);
        *self.serial += 1;
        format!("{}/{}", row.token, self.serial)
    }

    fn needs(&mut self, row: &Row) {
        self.intent
            .needs
            .push((row.token.clone(), row.place.clone()));
    }

    fn free_key(&mut self, table: usize, audience: Audience) -> Option<Vec<Value>> {
        (0..4).find_map(|_| {
            let former = Vec::from_iter(self.former.iter().filter(|it| it.place.table == table));
            let key = match self.rng.choice(former).filter(|_| self.rng.bool()) {
                Some(row) => row.key.clone(),
                None => self.tables[table].key_type.any_key(self.rng),
            };
            self.rows
                .at(&self.place(table, audience, &key))
                .is_none()
                .then_some(key)
        })
    }

    fn place(&self, table: usize, audience: Audience, key: &[Value]) -> Place {
        let spelling = self.tables[table].key_type.spelling(key);
        Place {
            table,
            audience,
            spelling,
        }
    }

    fn neighbour(&mut self, row: &Row) -> Option<Row> {
        let Place {
            table, audience, ..
        } = row.place;
        self.any_row(|it| {
            (it.place.table, it.place.audience) == (table, audience) && it.token != row.token
        })
    }

    pub fn any_row(&mut self, fits: impl Fn(&Row) -> bool) -> Option<Row> {
        let rows = Vec::from_iter(self.rows.0.values().filter(|it| fits(it)));
        self.rng.choice(rows).cloned()
    }
}
