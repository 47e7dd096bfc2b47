//! Which circle parts of a spanning write need a guard, what it must name, and which spanning writes
//! need not wait for their device to catch up.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CircleId, Guard, Position, StoreGuard, Subject, Tag, limits};

use super::Draft;
use crate::{
    OpenedPart, RowChange, Value, WritePurpose,
    fold::is_long,
    key::Key,
    schema::{KeyColumn, LATEST, OnDelete, Table, TableId},
    state::catalog::Catalog,
    value::Row,
};

/// Tells from the schema alone whether a write's part for a circle can lose.
pub struct GuardRules<'a> {
    catalog: &'a Catalog,
}

impl<'a> GuardRules<'a> {
    pub(crate) fn new(catalog: &'a Catalog) -> Self {
        Self { catalog }
    }

    /// False only if, given that the draft holds now, no other write to the circle can make its
    /// part lose.
    ///
    /// That is so when the part depends on no undecided write, and only inserts under keys that
    /// `uuid7()` minted in it and edits, not strictly, columns with no constraint and no merge
    /// rule, with no long value, in tables whose rows anyone may update. Any delete can lose: even if
    /// nothing references its table now, a migration and a child row may reach the log first.
    pub fn can_lose(&self, draft: &Draft, circle: CircleId) -> bool {
        let audience = Audience::Circle(circle);
        let Some(part) = draft.parts.get(&audience) else {
            return false;
        };
        // Its values are not yet those that the tables would get.
        if !part.changes.is_empty()
            && part.terms.rewrites_seen < self.catalog.schema().rewrites_seen()
        {
            return true;
        }
        let mut inserted = Vec::new();
        for change in &part.changes {
            let Some(table) = self.catalog.schema().table(change.table()) else {
                return true;
            };
            let constrained = |id: usize| {
                table
                    .columns
                    .get(id)
                    .is_none_or(|column| column.constrained || column.merge.can_lose())
            };
            match change {
                RowChange::Insert { values, .. } => {
                    inserted.push((table, self.whole_row(table, audience, values)))
                }
                RowChange::Update { values, .. }
                    if table.rules().restricts_updates()
                        || values.iter().any(|(id, _)| constrained(*id)) =>
                {
                    return true;
                }
                RowChange::Delete { .. } => return true,
                RowChange::Update { .. } => {}
            }
        }
        let own_keys = inserted
            .iter()
            .flat_map(|(table, row)| self.catalog.referenced_values(table.id, row));
        let own_keys = own_keys.collect();
        !part.after.is_empty()
            || part.terms.strict
            || part.settlement().is_some()
            || part.expects_values()
            || self.may_overfill_a_row(part)
            || !part.terms.purpose.restored().is_empty()
            || self.catalog.schema().has_write_rules() && !part.terms.purpose.resolved().is_empty()
            || inserted.iter().any(|(table, row)| {
                claims_a_value(draft, table, row)
                    || needs_a_circle_row(table, row, audience, &own_keys)
            })
    }

    /// The guard that a circle's part needs, if its device is current and has no earlier write that is
    /// undecided. `after` is the last write to the circle that the device has folded.
    pub fn guard(
        &self,
        draft: &Draft,
        circle: CircleId,
        after: Position,
    ) -> Option<Guard<Subject>> {
        self.can_lose(draft, circle).then(|| Guard {
            after,
            tags: self.contested_keys(draft, &draft.parts[&circle.into()]),
            store: None,
        })
    }

    /// Adds to a move's `guards` what makes a relay refuse it if the store has had a delete since `after`
    /// that could reach its rows. The orphan rule would set them aside both where they were and where
    /// they go. A move to the store is also refused if a write may have taken its keys there, since everyone would
    /// be sent its rows even though it lost.
    pub fn guard_move(
        &self,
        draft: &Draft,
        guards: &mut BTreeMap<Audience, Guard<Subject>>,
        after: Position,
    ) {
        let arrivals = draft
            .parts
            .get(&Audience::Store)
            .into_iter()
            .flat_map(|it| &it.changes);
        let arrivals = arrivals.filter(|it| matches!(it, RowChange::Insert { .. }));
        let claims = BTreeSet::from_iter(arrivals.map(|it| Tag::of_claims(it.table().0)));
        for (&audience, guard) in guards {
            let part = draft
                .parts
                .get(&audience)
                .filter(|it| it.terms.purpose == WritePurpose::Move);
            let tables = part
                .and_then(|it| self.store_tables_needed((audience, it), true, &BTreeSet::new()));
            let tables = tables.map(|it| {
                Vec::from_iter(
                    it.iter()
                        .map(|it| Tag::of_table(it.0))
                        .chain(claims.iter().copied()),
                )
            });
            if let Some(tables) = tables.filter(|it| (1..=limits::TAGS).contains(&it.len())) {
                guard.store = Some(StoreGuard::of_a_current_author(after, tables));
            }
        }
    }

    /// Adds to a spanning write's `guards` what makes a relay refuse it if a migration has come since
    /// its device looked. A circle's part could break that migration's rules, and outsiders could not
    /// learn of it. The device then reads the migration, and tries the write under the new schema.
    ///
    /// `seen` gives the last write to an audience that the device has folded.
    pub fn guard_against_migrations(
        &self,
        draft: &Draft,
        guards: &mut BTreeMap<Audience, Guard<Subject>>,
        seen: impl Fn(Audience) -> Position,
    ) {
        // A migration has no summary, so it makes even a guard fail that lists no tags.
        let without_tags = |audience| Guard {
            after: seen(audience),
            tags: Some(Vec::new()),
            store: None,
        };
        let summary = |part| self.catalog.schema().summarise(Audience::Store, part);
        if draft
            .parts
            .get(&Audience::Store)
            .and_then(summary)
            .is_some()
        {
            guards.insert(Audience::Store, without_tags(Audience::Store));
            return;
        }
        let changes_rows = |part: &OpenedPart| {
            !part.changes.is_empty() || !part.terms.purpose.restored().is_empty()
        };
        let mut circles = draft.parts.iter().filter(|(it, _)| it.circle().is_some());
        let changed = circles.find(|(_, part)| changes_rows(part)).map(|it| it.0);
        if let Some(&circle) = guards.keys().next().or(changed) {
            let guard = guards.entry(circle).or_insert_with(|| without_tags(circle));
            let against_migrations = || StoreGuard::against_migrations(seen(Audience::Store));
            guard.store.get_or_insert_with(against_migrations);
        }
    }

    /// The keys that another write would have to take to make this part lose. `None` if it could lose
    /// to a write whose summary does not show that.
    fn contested_keys(&self, draft: &Draft, part: &OpenedPart) -> Option<Vec<Subject>> {
        let schema = &self.catalog.schema();
        let needs_permission = |change: &RowChange| {
            let table = schema.table(change.table());
            matches!(change, RowChange::Update { .. })
                && table.is_none_or(|table| table.rules().restricts_updates())
        };
        if part.terms.strict
            || part.settlement().is_some()
            || part.expects_values()
            || !part.after.is_empty()
            || part.changes.iter().any(needs_permission)
            || self.may_overfill_a_row(part)
        {
            return None;
        }
        schema.contested_keys(part, |value| is_minted(draft, value))
    }

    /// Whether it could break the bound on a row's size, once another write has grown that row. An
    /// insert that may be merged into a row is not considered: its part is guarded against every write.
    fn may_overfill_a_row(&self, part: &OpenedPart) -> bool {
        part.changes.iter().any(|change| {
            let table = self.catalog.schema().table(change.table());
            matches!((change, table), (RowChange::Update { values, .. }, Some(table))
                if values.iter().any(|(_, value)| is_long(table, LATEST, value)))
        })
    }

    /// Makes a spanning write that holds here apply whole or lose whole, however much of the log this
    /// device has missed. It returns the guards that this takes, and gives the store's part the
    /// condition that it takes. `None` means that the write must wait, and is as it was.
    ///
    /// There are two dangers. Another write to a circle could make its part lose, which a guard
    /// prevents. And a delete in the store could have taken a row that a circle's part depends on, so
    /// that the orphan rule would set that part's rows aside while the store's part applies. That is
    /// harmless for a row without which the store's part loses: one that it inserts, or one that it
    /// updates and [needs](crate::PartConditions::needs_rows). The guard names the tables of the rest.
    ///
    /// `seen` gives the last write to an audience that the device has folded.
    pub fn adapt_to_go_early(
        &self,
        draft: &mut Draft,
        seen: impl Fn(Audience) -> Position,
    ) -> Option<BTreeMap<Audience, Guard<Subject>>> {
        let present = self.rows_left_by_store_part(draft)?;
        let mut guards = BTreeMap::new();
        for (&audience, part) in &draft.parts {
            if part.terms.purpose != WritePurpose::Edit || part.settlement().is_some() {
                return None;
            }
            let Some(circle) = audience.circle() else {
                continue;
            };
            let can_lose = self.can_lose(draft, circle);
            let tables = self.store_tables_needed((audience, part), can_lose, &present)?;
            // No guard can tell whether an earlier write of its own has lost.
            if !part.after.is_empty() || tables.len() > limits::TAGS {
                return None;
            }
            if can_lose || !tables.is_empty() {
                let store = StoreGuard {
                    after: seen(Audience::Store),
                    tables: tables.iter().map(|it| Tag::of_table(it.0)).collect(),
                };
                let guard = Guard {
                    after: seen(audience),
                    tags: self.contested_keys(draft, part),
                    store: Some(store),
                };
                guards.insert(audience, guard);
            }
        }
        // Outsiders read this part. So it needs all the rows that it updates, and does not say which
        // of them a circle references, or whether any is.
        if let Some(store) = draft.parts.get_mut(&Audience::Store) {
            let is_update = |change: &RowChange| matches!(change, RowChange::Update { .. });
            store.terms.needs_rows = store.changes.iter().any(is_update);
        }
        Some(guards)
    }

    /// The values by which rows can be referenced that are certainly there once the store's part
    /// has applied. `None` if it deletes anything, since a cascade could then reach those too.
    fn rows_left_by_store_part(&self, draft: &Draft) -> Option<BTreeSet<Key>> {
        let mut present = BTreeSet::new();
        let store = draft.parts.get(&Audience::Store);
        for change in store.iter().flat_map(|part| &part.changes) {
            let table = self.catalog.schema().table(change.table())?;
            match change {
                RowChange::Insert { values, .. } => {
                    let row = self.whole_row(table, Audience::Store, values);
                    present.extend(self.catalog.referenced_values(table.id, &row));
                }
                // Only its primary key counts: the row may have been replaced by one with other
                // unique values.
                RowChange::Update { key, .. } => {
                    let mut row = self.catalog.blank_row(table, Audience::Store);
                    (table.sent_key().zip(key)).for_each(|(id, value)| row[id] = value.clone());
                    present.insert(Key::primary(table, &row));
                }
                RowChange::Delete { .. } => return None,
            }
        }
        Some(present)
    }

    /// The store's tables in which a delete could take a row that a circle's part depends on, directly
    /// or by cascade. The `present` rows are safe.
    fn store_tables_needed(
        &self,
        (audience, part): (Audience, &OpenedPart),
        can_lose: bool,
        present: &BTreeSet<Key>,
    ) -> Option<BTreeSet<TableId>> {
        let schema = &self.catalog.schema();
        // The tables of the store's rows that it needs, and of the circle's.
        let (mut in_store, mut in_circle) = (BTreeSet::new(), BTreeSet::new());
        for change in &part.changes {
            let table = schema.table(change.table())?;
            let RowChange::Insert { values, .. } = change else {
                // An update that cannot lose ends the same whether its row goes before it or after.
                in_circle.extend(can_lose.then_some(table.id));
                continue;
            };
            let row = self.whole_row(table, audience, values);
            // So does a reference that is set to NULL.
            for reference in
                (table.references.iter()).filter(|it| it.on_delete != OnDelete::SetNull)
            {
                let Some(values) = reference.values(&row) else {
                    continue;
                };
                let parent = Key::referenced(reference, &values);
                if reference.parent_audience(&row, audience) != Some(Audience::Store) {
                    // A parent that the part inserts itself has its own turn in this loop.
                    in_circle.extend(can_lose.then_some(reference.parent));
                } else if !present.contains(&parent) {
                    in_store.insert(reference.parent);
                }
            }
        }
        let mut children: Vec<_> = in_store.iter().copied().chain(in_circle).collect();
        let mut reached = in_store;
        while let Some(child) = children.pop() {
            let parents = schema[child].references.iter().map(|it| it.parent);
            children.extend(parents.filter(|parent| reached.insert(*parent)));
        }
        reached.retain(|table| schema[*table].holds_store_rows());
        Some(reached)
    }

    fn whole_row(&self, table: &Table, audience: Audience, values: &[Value]) -> Row {
        let mut row = self.catalog.blank_row(table, audience);
        table
            .sent_columns(LATEST)
            .zip(values)
            .for_each(|(id, value)| row[id] = value.clone());
        row
    }
}

fn is_minted(draft: &Draft, value: &Value) -> bool {
    (value.as_uuid()).is_some_and(|uuid| draft.minted.contains(&uuid))
}

/// Whether some other device could insert a row that collides with this one.
fn claims_a_value(draft: &Draft, table: &Table, row: &Row) -> bool {
    let is_own = |key: &KeyColumn| match &row[key.column] {
        _ if table.columns[key.column].generated => false,
        Value::Null => true,
        value => is_minted(draft, value),
    };
    let mut keys = table
        .uniques
        .iter()
        .map(|unique| &unique.columns)
        .chain([&table.primary_key]);
    keys.any(|columns| !columns.iter().any(is_own))
}

/// Whether it references a circle row that the part does not insert itself.
fn needs_a_circle_row(
    table: &Table,
    row: &Row,
    audience: Audience,
    own_keys: &BTreeSet<Key>,
) -> bool {
    table.references.iter().any(|reference| {
        let Some(values) = reference.values(row) else {
            return false;
        };
        reference.parent_audience(row, audience) != Some(Audience::Store)
            && !own_keys.contains(&Key::referenced(reference, &values))
    })
}
