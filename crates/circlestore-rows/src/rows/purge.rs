//! Losing access. A purge is not a write: it fires no trigger, follows no reference and leaves no
//! conflict.

use std::iter;

use circlestore_protocol::{Audience, CircleId, Position};

use crate::{
    Result, Rows,
    schema::quote,
    state::{deletions, reference_history::ReferenceHistory, tables::in_audience, versions},
};

/// This crate's tables that hold something for each audience, and the column that says which.
const BY_AUDIENCE: [(&str, &str); 15] = [
    (crate::state::removed::REMOVED, "audience"),
    (deletions::OF_THE_STORE, "audience"),
    (deletions::OF_CIRCLES, "audience"),
    ("circlestore_conflicts", "audience"),
    ("circlestore_parents", "audience"),
    ("circlestore__lagging", "circle"),
    ("circlestore__lost", "audience"),
    ("circlestore__lost_ends", "audience"),
    ("circlestore__numbers", "audience"),
    (versions::OF_THE_STORE, "audience"),
    (versions::OF_CIRCLES, "audience"),
    ("circlestore__changes", "audience"),
    ("circlestore__recent_changes", "audience"),
    ("circlestore__resolved", "audience"),
    ("circlestore__digests", "audience"),
];
const REFERENCE_HISTORY: [&str; 2] = [
    "circlestore__reference_history",
    "circlestore__reference_history_start",
];
const OTHERS: [&str; 4] = [
    "circlestore__tracked",
    "circlestore__displaced",
    "circlestore__dictionaries",
    "circlestore__index_edits",
];

impl Rows {
    /// Forgets everything about a circle. Tentative writes must be undone.
    pub fn purge(&mut self, circle: CircleId) -> Result<()> {
        self.fold.forget_replay(circle);
        self.delete_from("circlestore__tracked", "audience = ?", circle.into())?;
        self.clear(circle.into())
    }

    /// Forgets every audience, the store too, and tentative writes with them. The schema stays, so
    /// that the app's queries find empty tables; [`install`](Self::install) replaces it. Half an
    /// installation goes whole.
    pub fn purge_all(&mut self) -> Result<()> {
        if self.catalog.installing() {
            return self.uninstall();
        }
        // Another process looks whether it may still answer queries only once the schema's counter has moved.
        self.schema_version = None;
        for table in &self.catalog.clone().schema().tables {
            self.truncate(&quote(&table.name))?;
        }
        self.purge_own_tables()
    }

    /// Takes one audience back to before its first write. The others' rows stay as they are.
    pub(crate) fn clear(&mut self, audience: Audience) -> Result<()> {
        self.note_unrecorded(audience)?;
        self.digests.forget(audience);
        self.changes.forget(audience);
        self.changes.recent.forget(audience);
        self.sequences().save()?;
        match audience {
            Audience::Circle(_) => self.clear_circle(audience)?,
            Audience::Store => self.clear_store()?,
        }
        BY_AUDIENCE.iter().try_for_each(|(table, column)| {
            self.delete_from(table, &format!("{column} = ?"), audience)
        })
    }

    pub(super) fn purge_own_tables(&mut self) -> Result<()> {
        self.fold.feed.note_all_unrecorded(&self.connection)?;
        self.drop_caches();
        let by_audience = BY_AUDIENCE.iter().map(|(table, _)| *table);
        by_audience
            .chain(REFERENCE_HISTORY)
            .chain(OTHERS)
            .try_for_each(|table| self.truncate(table))
    }

    fn clear_circle(&self, circle: Audience) -> Result<()> {
        let tables = self.catalog.schema().tables.iter();
        tables
            .filter(|table| table.audience.is_some())
            .try_for_each(|table| {
                self.delete_from(&quote(&table.name), &in_audience(table), circle)
            })
    }

    /// Frees a table's pages without visiting its rows, which SQLite does only while no hook is
    /// watching.
    fn truncate(&mut self, table: &str) -> Result<()> {
        self.searches.mark_stale();
        self.sandbox.watch(&mut self.connection, false)?;
        let deleted = self
            .tables()
            .execute(&format!("DELETE FROM {table}"), iter::empty::<String>());
        self.sandbox.watch(&mut self.connection, true)?;
        Ok(deleted.map(drop)?)
    }

    fn clear_store(&mut self) -> Result<()> {
        for table in self
            .catalog
            .clone()
            .schema()
            .tables
            .iter()
            .filter(|table| table.holds_store_rows())
        {
            let name = quote(&table.name);
            match table.audience {
                Some(_) => self.delete_from(&name, &in_audience(table), Audience::Store)?,
                None => self.truncate(&name)?,
            }
        }
        REFERENCE_HISTORY
            .iter()
            .try_for_each(|table| self.truncate(table))
    }

    fn delete_from(&self, table: &str, condition: &str, audience: Audience) -> Result<()> {
        let sql = format!("DELETE FROM {table} WHERE {condition}");
        // Noting each row's rowid, in case it comes back, would take memory without a bound.
        let rowids = self.sandbox.state().replace_rowids(Default::default());
        let deleted = self
            .tables()
            .execute(&sql, iter::once(audience.to_string()));
        self.sandbox.state().replace_rowids(rowids);
        Ok(deleted.map(drop)?)
    }

    /// Forgets the reference history up to `through`, and which of the store's parts lost long
    /// before that, except for what a loading circle has yet to follow. The store must have reached
    /// `through`.
    pub fn prune_reference_history(&mut self, through: Position) -> Result<()> {
        let through = self
            .fold
            .replays()
            .earliest_replay(&self.connection)?
            .map_or(through, |needed| needed.min(through));
        self.losses().prune_lost(Audience::Store, through)?;
        let reference_history = ReferenceHistory(&self.connection);
        reference_history.start_at(reference_history.link_at(through)?)
    }
}
