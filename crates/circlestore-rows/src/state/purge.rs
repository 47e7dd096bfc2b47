//! Losing access. A purge is not a write: it fires no trigger, follows no reference and leaves no conflict.

use std::iter;

use circlestore_protocol::CircleId;

use super::tables::{Place, in_audience};
use crate::{Result, Rows, Value};

/// This crate's tables that hold something for each audience, and the column that says which.
const BY_AUDIENCE: [(&str, &str); 5] = [
    ("circlestore_conflicts", "audience"),
    ("circlestore__aside_conflicts", "audience"),
    ("circlestore__aside", "circle"),
    ("circlestore__lost", "audience"),
    ("circlestore__digests", "audience"),
];

impl Rows {
    /// Forgets everything about a circle, shown or aside. Tentative writes must be undone.
    pub fn purge(&mut self, circle: CircleId) -> Result<()> {
        self.digests.forget(circle.into());
        self.aside.forget(circle);
        let delete = |from: &str, condition: &str| {
            let sql = format!("DELETE FROM {from} WHERE {condition}");
            self.tables(Place::Shown).execute(&sql, iter::once(circle.to_string())).map(drop)
        };
        for table in self.catalog.schema.tables.iter().filter(|table| table.audience.is_some()) {
            for place in Place::all_of(table) {
                delete(&place.name_of(table), &in_audience(table))?;
            }
        }
        Ok(BY_AUDIENCE.iter().try_for_each(|(table, column)| delete(table, &format!("{column} = ?")))?)
    }

    /// Forgets every audience, the store too, and tentative writes with them. The schema stays, so that the
    /// app's queries find empty tables; [`install`](Self::install) replaces it.
    pub fn purge_all(&mut self) -> Result<()> {
        self.drop_caches();
        let empty = |table: &str| {
            self.tables(Place::Shown)
                .execute(&format!("DELETE FROM {table}"), iter::empty::<Value>())
                .map(drop)
        };
        for table in &self.catalog.schema.tables {
            Place::all_of(table).iter().try_for_each(|place| empty(&place.name_of(table)))?;
        }
        let own = BY_AUDIENCE.iter().map(|(table, _)| *table);
        Ok(own.chain(["circlestore__lives", "circlestore__deaths"]).try_for_each(empty)?)
    }
}
