//! What a delete in the store takes from circles, and what returns there when an undo brings the store's rows back.

use std::collections::BTreeSet;

use circlestore::Audience;
use circlestore_rows::{OpenedPart, RowChange, WritePurpose};
use serde_json::Value as Json;

use super::{
    expected::{ConflictKind, Expected, Opened, Owed},
    identities::{Meanings, Place, key_of, literal},
    resolutions::KeptRow,
    undos::ShownRecord,
};
use crate::{
    catalog::{ModelRow, ModelTable},
    violation::Checked,
};

/// What one delete has taken from one circle.
#[derive(Default)]
pub(super) struct Taken {
    /// The position under which its conflicts are filed.
    filed_at: u64,
    rows: Vec<KeptRow>,
    references: Vec<ShownRecord>,
}

/// A row's cells by their names.
fn content_of(table: &ModelTable, row: &ModelRow) -> Json {
    let cells: Vec<Json> = serde_json::from_str(&row.values).unwrap_or_default();
    table
        .columns
        .iter()
        .map(|it| it.name.clone())
        .zip(cells)
        .collect()
}

impl Expected {
    /// `settled` has the changes that applied at this position, in the oracle's numbers.
    pub(super) fn note_taken(&mut self, position: u64, settled: &[(Audience, OpenedPart)]) {
        let (before, after) = (self.at(position - 1).clone(), self.at(position).clone());
        let catalog = &after.catalog;
        let mut written = (*before.rows).clone();
        let mut deleted = BTreeSet::new();
        for (audience, part) in settled {
            let mut part = part.clone();
            for delete in part.changes.extract_if(.., |it| it.kind() == "delete") {
                let table = &catalog.tables[usize::from(delete.table().0)];
                deleted.extend(
                    key_of(table, &delete).map(|id| (*audience, table.name.clone(), literal(id))),
                );
            }
            written = catalog.with_changes(&written, *audience, &part);
        }
        deleted.retain(|it| it.0 != Audience::Store);
        let table_of = |row: &ModelRow| catalog.tables.iter().find(|it| it.name == row.table);
        let in_circles = || {
            written
                .iter()
                .filter(|it| it.audience != Audience::Store)
                .filter_map(|it| Some((it, table_of(it)?)))
        };
        // What a circle's own deletes reach is not set aside.
        let mut count = 0;
        while std::mem::replace(&mut count, deleted.len()) != count {
            for (row, table) in in_circles() {
                let mut cascades = table
                    .references
                    .iter()
                    .filter(|it| it.on_delete == "CASCADE");
                if cascades.any(|it| {
                    table
                        .parent_of(row, it)
                        .is_some_and(|(home, id)| deleted.contains(&(home, it.parent.clone(), id)))
                }) {
                    deleted.insert((row.audience, row.table.clone(), row.id.clone()));
                }
            }
        }
        for (row, table) in in_circles()
            .filter(|(it, _)| !deleted.contains(&(it.audience, it.table.clone(), it.id.clone())))
        {
            let (content, now) = (
                content_of(table, row),
                after.rows.iter().find(|it| it.key() == row.key()),
            );
            let nulled = table.references.iter().filter(|it| {
                table.parent_of(row, it).is_some()
                    && now.is_some_and(|now| table.parent_of(now, it).is_none())
            });
            let nulled = Vec::from_iter(nulled.map(|it| it.column.as_str()));
            if now.is_some() && nulled.is_empty() {
                continue;
            }
            let taken = self.taken.entry((position, row.audience)).or_default();
            taken.filed_at = position;
            if now.is_none() {
                taken
                    .rows
                    .push((position, [row.table.clone(), content.to_string()]));
            } else {
                let cells = nulled
                    .into_iter()
                    .chain([table.key()])
                    .map(|it| (it, content[it].clone()));
                taken.references.push(ShownRecord::of_references(
                    position,
                    &row.table,
                    Json::from_iter(cells).to_string(),
                ));
            }
        }
        self.note_cleared(position, settled);
    }

    /// Where a delete has taken anything from a circle, the references that its own write has cleared there return with the rest.
    fn note_cleared(&mut self, position: u64, settled: &[(Audience, OpenedPart)]) {
        let (before, after) = (self.at(position - 1).clone(), self.at(position).clone());
        for (audience, part) in settled {
            let Some(taken) = self.taken.get_mut(&(position, *audience)) else {
                continue;
            };
            for change in &part.changes {
                let RowChange::Update { key, values, .. } = change else {
                    continue;
                };
                let table = &after.catalog.tables[usize::from(change.table().0)];
                let id = key.first().map(literal).unwrap_or_default();
                let is_it = |it: &&ModelRow| it.key() == (*audience, &table.name, &id);
                let (Some(was), Some(_)) = (
                    before.rows.iter().find(is_it),
                    after.rows.iter().find(is_it),
                ) else {
                    continue;
                };
                let is_nulled = |name: &str| {
                    (values.iter()).any(|(column, value)| {
                        value.is_null() && table.columns[*column].name == name
                    })
                };
                let cleared = table.references.iter().filter(|it| {
                    it.on_delete == "SET NULL"
                        && table.parent_of(was, it).is_some()
                        && is_nulled(&it.column)
                });
                let content = content_of(table, was);
                for reference in cleared {
                    let cells =
                        [&*reference.column, table.key()].map(|it| (it, content[it].clone()));
                    let cells = Json::from_iter(cells).to_string();
                    (taken.references).push(ShownRecord::of_references(
                        position,
                        &table.name,
                        cells,
                    ));
                }
            }
        }
    }

    /// Follows a write whose store's part has applied. `translated` is in the oracle's numbers.
    pub(super) fn return_with_parents(&mut self, position: u64, translated: &Opened) -> Checked {
        let [(Audience::Store, Some(part))] = Vec::from_iter(&translated.parts)[..] else {
            return Ok(());
        };
        let catalog = self.insider.catalog.clone();
        let is_a_parent = |change: &RowChange| {
            let table = catalog.tables.get(usize::from(change.table().0));
            change.kind() == "insert" && table.is_some_and(|it| catalog.is_under_circles(&it.name))
        };
        let WritePurpose::Undo(undone) = &part.terms.purpose else {
            return Ok(());
        };
        if !part.changes.iter().any(is_a_parent) {
            return Ok(());
        }
        let places = Vec::from_iter(
            self.taken
                .keys()
                .filter(|it| it.0 == undone.position.0)
                .copied(),
        );
        for place in places {
            let mut taken = self.taken.remove(&place).unwrap_or_default();
            self.return_rows((position, place.1), translated, &mut taken)?;
            self.return_references((position, place.1), translated, &mut taken)?;
            self.taken.insert(place, taken);
        }
        Ok(())
    }

    fn return_rows(
        &mut self,
        (position, circle): (u64, Audience),
        undo: &Opened,
        taken: &mut Taken,
    ) -> Checked {
        let place = (taken.filed_at, circle);
        let mut owed = self.owed.get(&place).into_iter().flatten();
        if !self.has_conflicts(place) || owed.any(|it| it.kind != ConflictKind::ParentDeleted) {
            return Ok(());
        }
        let mut left = Vec::new();
        for row in &taken.rows {
            let insert = self.conflict_as_insert(undo, circle, row);
            left.extend(insert.map(|it| (it, row.clone())));
        }
        let missed = self.leave_out_missed(place, &mut left);
        let count = left.len();
        let mut index = 0;
        while let Some((insert, (at, _))) = left.get(index) {
            index += 1;
            if self.put_back((position, circle), *at, insert)? {
                self.events.push("circle's row back with its parent");
                left.remove(index - 1);
                index = 0;
            }
        }
        if left.len() == count {
            return Ok(());
        }
        self.use_up_missed(&missed);
        self.resolved.insert(place, position);
        self.identities.carry_over(circle, taken.filed_at, position);
        (taken.filed_at, taken.rows) = (position, left.into_iter().map(|it| it.1).collect());
        for (_, [_, content]) in &taken.rows {
            self.events.push("circle's row that cannot return");
            let content: Json = serde_json::from_str(content).unwrap_or_default();
            let (kind, texts) = (
                ConflictKind::ParentDeleted,
                Vec::from_iter(content["id"].as_str().map(str::to_owned)),
            );
            self.owed
                .entry((position, circle))
                .or_default()
                .push(Owed { kind, texts });
        }
        Ok(())
    }

    fn return_references(
        &mut self,
        place: (u64, Audience),
        undo: &Opened,
        taken: &mut Taken,
    ) -> Checked {
        for record in std::mem::take(&mut taken.references) {
            let update = self.reversal((place.0 - 1, place.1), &record);
            let update = update.and_then(|it| self.in_the_oracles_numbers(undo, place.1, it));
            match update {
                Some(update) if self.put_back(place, record.deleted_at, &update)? => {
                    self.events.push("circle's reference back with its parent");
                    self.records.set_again.push((place.1, record));
                }
                _ => taken.references.push(record),
            }
        }
        Ok(())
    }

    /// Makes one change, unless that breaks a constraint, or a row that it means is missing. No write rule applies.
    fn put_back(
        &mut self,
        (position, circle): (u64, Audience),
        kept_at: u64,
        change: &RowChange,
    ) -> Checked<bool> {
        let state = self.at(position).clone();
        let table = &state.catalog.tables[usize::from(change.table().0)];
        let Some(((number, _), id)) = self.numbering.named(&table.name).zip(key_of(table, change))
        else {
            return Ok(false);
        };
        let place: Place = (number, circle, literal(id));
        let meant = self.identities.kept(&place, kept_at);
        let meanings = Meanings::from([((place, change.kind() == "insert"), meant)]);
        let mut part = OpenedPart {
            changes: vec![change.clone()],
            ..OpenedPart::default()
        };
        part.terms.purpose = WritePurpose::Restore(None);
        let rows = state.catalog.with_changes(&state.rows, circle, &part);
        let has_its_parents = |row: &ModelRow| {
            table.references.iter().all(|it| {
                let parent = table.parent_of(row, it);
                parent.is_none_or(|(home, id)| {
                    rows.iter().any(|row| row.key() == (home, &it.parent, &id))
                })
            })
        };
        let row = rows
            .iter()
            .find(|it| it.key() == (circle, &table.name, &literal(id)));
        if !row.is_some_and(has_its_parents)
            || (self.identities).misdirect(
                (&self.numbering, &state),
                (circle, &meanings),
                &mut part.changes,
            )
            || !self.insider.apply_without_rules(circle, &part)?
        {
            return Ok(false);
        }
        let state = self.note_state(position)?;
        self.identities
            .follow_return(&self.numbering, &meanings, &state);
        Ok(true)
    }
}
