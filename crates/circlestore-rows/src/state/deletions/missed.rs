//! Rows that a delete in the store has set aside, and that a circle's own write has deleted since.
//!
//! Such a write finds no row. It must not make its readers search the conflicts, so the fold files only its keys.
//! A restore of the conflicts then leaves out the rows that those keys would have taken, and the fold files those
//! rows under that write. From then on it can be undone like any other delete.
//!
//! A delete that finds no row is not judged by all the write rules. So it takes only the rows that its author
//! could have deleted.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position};

use super::{ALL, Deleted, Filing, Kind, Record};
use crate::{
    Identity, Result,
    key::Key,
    schema::{LATEST, OnDelete, Roles, Table},
    state::{
        kept::{Kept, Redoing},
        position_at, sql,
        tables::Tables,
    },
    value::Row,
};

/// A row that a conflict keeps.
struct SetAside<'a> {
    ordinal: u32,
    table: &'a Table,
    row: Row,
    identity: Option<Identity>,
}

impl SetAside<'_> {
    /// The values without which it cannot be in its table.
    fn parents(&self, now: Position) -> impl Iterator<Item = Key> {
        let references = self.table.references.iter();
        let needed =
            references.filter(move |it| it.on_delete != OnDelete::SetNull && it.holds_at(now));
        needed.filter_map(|it| Some(Key::referenced(it, &it.values(&self.row)?)))
    }

    fn may_be_deleted_by(&self, record: &Record, roles: Option<(bool, bool)>) -> bool {
        let rules = self.table.rules_at(record.origin.position);
        let author = record.origin.author.to_string();
        let is_author = |id: usize| self.row[id].as_text() == Some(&author);
        roles.map_or(!rules.restricts(), |(is_admin, is_manager)| {
            let roles = Roles {
                is_admin,
                is_manager,
            };
            rules.let_delete(roles, is_author)
        })
    }
}

/// A missed delete, and the rows that it would have taken.
struct Taken<'a> {
    by: Record,
    rows: Vec<SetAside<'a>>,
}

impl<'a> Tables<'a> {
    pub(crate) fn has_rows_set_aside(&self, audience: Audience) -> Result<bool> {
        let select =
            "SELECT 1 FROM circlestore_conflicts WHERE audience = +? AND error = 'ParentDeleted'";
        Ok((self.connection().prepare_cached(select)?).exists([audience.to_string()])?)
    }

    /// The ordinals of those of one write's conflicts whose rows have been deleted since, as all readers know.
    pub(crate) fn deleted_since(
        &self,
        audience: Audience,
        at: Position,
        now: Position,
    ) -> Result<BTreeSet<u32>> {
        let taken = self.taken_from(audience, at, now)?.into_iter();
        let rows = taken.filter(|it| it.by.is_state).flat_map(|it| it.rows);
        Ok(rows.map(|it| it.ordinal).collect())
    }

    /// Takes the rows that have been deleted since out of the conflicts that one write has left in an audience.
    pub(crate) fn leave_out_deleted_since(&self, kept: &mut Vec<Kept>) -> Result<()> {
        let places: BTreeSet<_> = kept.iter().map(|it| (it.audience, it.position)).collect();
        for (audience, at) in places {
            let taken = self.taken_from(audience, at, LATEST)?;
            let rows = taken.iter().flat_map(|it| &it.rows);
            let ordinals: BTreeSet<_> = rows.map(|it| it.ordinal).collect();
            kept.retain(|it| it.audience != audience || !ordinals.contains(&it.ordinal));
        }
        Ok(())
    }

    pub(crate) fn has_missed_deletes(&self, audience: Audience) -> Result<bool> {
        let mut missed = self.records_where(audience, "change = 'missed'");
        Ok(audience != Audience::Store && missed.next().transpose()?.is_some())
    }

    /// The missed deletes that would have taken rows which are still set aside, by position and ordinal. Each has
    /// the number of those rows.
    pub(crate) fn missed_that_matter(
        &self,
        audience: Audience,
        now: Position,
    ) -> Result<BTreeMap<(Position, u32), usize>> {
        let mut select = self.connection().prepare_cached(
            "SELECT DISTINCT position FROM circlestore_conflicts WHERE audience = +? AND error = 'ParentDeleted'",
        )?;
        let mut places = BTreeMap::new();
        for at in select.query_map([audience.to_string()], |row| position_at(row, 0))? {
            for Taken { by, rows } in self.taken_from(audience, at?, now)? {
                *places.entry((by.origin.position, by.ordinal)).or_default() += rows.len();
            }
        }
        Ok(places)
    }

    /// What later writes have deleted of the rows that the write at `at` has set aside, as they are at `now`.
    fn taken_from(
        &self,
        audience: Audience,
        at: Position,
        now: Position,
    ) -> Result<Vec<Taken<'a>>> {
        if audience == Audience::Store {
            return Ok(Vec::new());
        }
        let later = format!("change = 'missed' AND position > {}", sql(at));
        let mut missed: Vec<_> = (self.records_where(audience, &later)).collect::<Result<_>>()?;
        if missed.is_empty() {
            return Ok(Vec::new());
        }
        // What the state's records take must not depend on the others.
        missed.sort_by_key(|it| !it.is_state);
        let (mut rows, mut children) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for conflict in self.kept(audience, at, &ALL)? {
            // A change that the same write has lost may be to any of its rows, and needs that back.
            if !conflict.is_set_aside() {
                return Ok(Vec::new());
            } else if let Some(it) = self.as_set_aside(&conflict, now)? {
                let key = Key::primary(it.table, &it.row);
                (it.parents(now)).for_each(|it| children.entry(it).or_default().push(key.clone()));
                rows.insert(key, it);
            }
        }
        let (catalog, mut all) = (self.catalog(), Vec::new());
        for by in missed {
            let (roles, meant) = (by.deleted(catalog.schema()))
                .map(|it| (it.roles, it.identity.and_then(|it| it.born)))
                .unwrap_or_default();
            let named = self.row_of_record(&by, now)?;
            let mut due = Vec::from_iter(named.map(|(table, row)| Key::primary(table, &row)));
            due.retain(|key| {
                let born = rows.get(key).and_then(|it| it.identity.as_ref()?.born);
                born.zip(meant).is_none_or(|(born, meant)| born == meant)
            });
            // As in a table, a row stays if its cascade would take one that the author may not delete.
            let mut reached = BTreeSet::new();
            let mut is_allowed = true;
            while let Some(key) = due.pop() {
                let Some(it) = rows.get(&key).filter(|_| !reached.contains(&key)) else {
                    continue;
                };
                is_allowed &= it.may_be_deleted_by(&by, roles);
                for value in catalog.referenced_values(it.table.id, &it.row) {
                    due.extend(children.get(&value).into_iter().flatten().cloned());
                }
                reached.insert(key);
            }
            if is_allowed && !reached.is_empty() {
                let rows = reached.iter().filter_map(|it| rows.remove(it)).collect();
                all.push(Taken { by, rows });
            }
        }
        Ok(all)
    }

    /// The row as it would be at `now`, if the conflict keeps one that can come back.
    fn as_set_aside(&self, conflict: &Kept, now: Position) -> Result<Option<SetAside<'a>>> {
        let by = Redoing::Folding(now, self.format_at(now)?);
        let redo = conflict.redo(*self, by)?.ok().flatten();
        let found = redo.and_then(|it| self.row_changed_by(conflict.audience, now, &it.change));
        Ok(found.map(|(table, row)| SetAside {
            ordinal: conflict.ordinal,
            table,
            row,
            identity: conflict.recorded_identity().map(|it| it.identity.clone()),
        }))
    }
}

impl Filing<'_> {
    /// The conflicts at `at` are about to be restored. Each row that has been deleted since is filed under the
    /// write that did that. If only this device knows of that write, a row that the restore `names` does come back.
    pub(crate) fn file_left_out(
        &mut self,
        at: Position,
        names: impl Fn(u32) -> bool,
    ) -> Result<()> {
        let now = self.at;
        for Taken { by, rows } in self.tables.taken_from(self.audience, at, now)? {
            let left_out = rows.iter().filter(|it| by.is_state || !names(it.ordinal));
            let deleted =
                left_out.map(|it| Deleted::row(it.table, now, &it.row).named(it.identity.clone()));
            let deleted = deleted.map(|it| (Kind::Delete, it));
            self.file_beside(&by, deleted)?;
            self.replace(&by, &by.emptied(Kind::Spent))?;
        }
        Ok(())
    }
}
