//! What has taken the place of a table or a column that a migration has dropped.
//!
//! An app declares its own index by names. A rebuild gives those names to a new table or column, so the
//! index goes on with whatever bears them next.

use crate::schema::{Column, Past, Schema, Table};

/// Latest first. A dropped one's present name is SQLite's alone, and matches nothing.
fn names<'a>(name: &'a str, past: &'a Past) -> Vec<&'a str> {
    let mut names = Vec::from_iter(past.former_names().chain([name]));
    names.reverse();
    names
}

/// The one of `candidates` that has, or else has had, the latest of these names that any has had.
fn bearer<'a, T>(
    wanted: &[&str],
    candidates: impl Iterator<Item = (&'a T, &'a String, &'a Past)>,
) -> Option<&'a T> {
    let live = candidates.filter(|(_, _, past)| past.dropped.is_none());
    let ranked = live.filter_map(|(candidate, name, past)| {
        let own = names(name, past);
        let age = |wanted: &str| own.iter().position(|it| it.eq_ignore_ascii_case(wanted));
        let rank = (wanted.iter().enumerate()).find_map(|(at, it)| Some((age(it)?, at)))?;
        Some((rank, candidate))
    });
    ranked.min_by_key(|(rank, _)| *rank).map(|it| it.1)
}

impl Schema {
    /// The table itself, unless it has been dropped.
    pub(crate) fn table_in_place_of<'a>(&'a self, table: &'a Table) -> Option<&'a Table> {
        if table.past.dropped.is_none() {
            return Some(table);
        }
        let later = self.tables.iter().filter(|it| it.id > table.id);
        bearer(
            &names(&table.name, &table.past),
            later.map(|it| (it, &it.name, &it.past)),
        )
    }
}

impl Table {
    /// `column` is of `table`, which is this one or has been replaced by it.
    pub(crate) fn column_in_place_of<'a>(
        &'a self,
        table: &Table,
        column: &'a Column,
    ) -> Option<&'a Column> {
        if self.id == table.id && column.past.dropped.is_none() {
            return Some(column);
        }
        bearer(
            &names(&column.name, &column.past),
            self.columns.iter().map(|it| (it, &it.name, &it.past)),
        )
    }
}
