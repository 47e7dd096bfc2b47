//! The writes that undo what a restart's order has done to a circle.
//!
//! The store's lost deletes come back ahead of the circle's lost writes, and so set aside or null other rows
//! than they did at first. Once those writes are back, a member compares the circle with her
//! [former state](crate::FormerCircle), and sends the difference: conflicts to file, rows, and conflicts to
//! dismiss. In that order no row is ever without a copy in the log.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Position, WriteId};

use super::{
    draft,
    restating::{in_parts, ordered, widened},
    restore::SPELLED_OUT_BYTES,
    splitting::in_writes,
};
use crate::{
    Correction, OpenedPart, ReadThrough, Result, RowChange, Value, WritePurpose,
    key::Key,
    part::Refiled,
    schema::{LATEST, OnDelete, ReferenceId, Table},
    state::{
        conflicts,
        deleted_parents::parent_keys,
        edit::RowEdit,
        former_circle::{FormerCircle, RowMark, WriteMark, links_of},
        former_state::FormerState,
        orphans::{Filed, Orphan, insert_of},
        tables::Tables,
    },
    value::{Row, pack},
};

/// How many positions one write dismisses.
const DISMISSED_AT_ONCE: usize = 64;

type ByKey<'a> = BTreeMap<Key, (&'a Table, Row)>;

/// One comparison of a circle with its former state. Tentative writes must be undone.
pub struct Corrector<'a> {
    tables: Tables<'a>,
    audience: Audience,
    read: ReadThrough,
    former: ByKey<'a>,
    present: ByKey<'a>,
    marks: BTreeMap<Key, RowMark>,
    /// The rows for which an update has found nothing.
    missed: BTreeSet<Key>,
    /// The conflicts that are wanted and not there.
    unfiled: Vec<Refiled>,
    /// The positions whose conflicts are not wanted as they are, each with its rows' keys.
    unwanted: Vec<(Position, Vec<Key>)>,
}

impl<'a> Corrector<'a> {
    /// `None` if the device cannot tell what the circle should hold. The tables stand at `now`.
    pub(crate) fn new(
        tables: Tables<'a>,
        audience: Audience,
        now: Position,
    ) -> Result<Option<Self>> {
        let circle = FormerCircle::new(tables, audience);
        let Some(standing) = circle.standing()?.filter(|it| !it.is_outdated) else {
            return Ok(None);
        };
        circle.follow_deaths(now)?;
        let (mut former, mut present) = (ByKey::new(), ByKey::new());
        let all = tables.catalog().schema().tables.iter();
        for table in all.filter(|it| it.can_hold(audience) && it.past.dropped.is_none()) {
            tables.scan_in_order(table, audience, None, |row| {
                present.insert(Key::primary(table, row), (table, row.clone()));
                Ok(true)
            })?;
            FormerState::new(tables).scan(audience, table, |was| {
                let mut row = widened(tables, table, audience, &was);
                let key = Key::primary(table, &row);
                // It says nothing of the columns that have been added since.
                if let Some((_, stored)) = present.get(&key) {
                    (was.len()..row.len()).for_each(|id| row[id] = stored[id].clone());
                }
                former.insert(key, (table, row));
                Ok(())
            })?;
        }
        let mut it = Self {
            tables,
            audience,
            read: standing.read,
            former,
            present,
            marks: circle.row_marks()?,
            missed: BTreeSet::new(),
            unfiled: Vec::new(),
            unwanted: Vec::new(),
        };
        for key in circle.yielded_rows()? {
            it.contest(key);
        }
        it.contest_children_of_lost_deletes()?;
        if circle.is_unfinished()? {
            it.contest_last_copies(circle)?;
        }
        it.settle_references()?;
        it.compare_conflicts(circle)?;
        Ok(Some(it))
    }

    /// The parts that file the conflicts which the circle lacks.
    pub fn filings(&self) -> Result<Vec<OpenedPart>> {
        let part = |refiled: &Refiled| {
            let part = draft::part_of(self.tables, self.audience, Vec::new())?;
            Ok(self.correcting(part, WritePurpose::Restore(None), Some(refiled.clone())))
        };
        self.unfiled.iter().map(part).collect()
    }

    /// The parts that correct rows, with about `most_rows` in each at most. One that loses leaves no conflict.
    pub fn edits(&mut self, most_rows: usize) -> Result<Vec<OpenedPart>> {
        // A row must not go before the conflict that keeps it is there.
        let unfiled = self.unfiled.iter().flat_map(|it| &it.conflicts);
        let keys = unfiled.filter_map(|it| self.tables.key_named_by(self.audience, &it.0));
        let staying: Vec<_> = keys.filter(|it| !self.former.contains_key(it)).collect();
        if !staying.is_empty() {
            staying.into_iter().for_each(|key| self.contest(key));
            self.settle_references()?;
        }
        let catalog = self.tables.catalog();
        let edits: Vec<_> = self.differences().map(|it| it.1).collect();
        let mut parts = in_parts(ordered(catalog, edits.clone()), most_rows);
        // If a delete applied and its child's update did not, the child would go with it.
        let deleted = edits.iter().filter(|it| it.new.is_none());
        let dying: BTreeSet<_> = (deleted.filter_map(|it| Some((it.table, it.old.as_ref()?))))
            .flat_map(|(table, row)| catalog.referenced_values(table, row))
            .collect();
        let leaves_a_parent = |edit: &RowEdit| {
            let table = &catalog.schema()[edit.table];
            (edit.old.iter().filter(|_| edit.new.is_some()))
                .any(|old| parent_keys(table, old, LATEST).any(|it| dying.contains(&it)))
        };
        if parts.len() > 1 && edits.iter().any(leaves_a_parent) {
            let kept = edits.into_iter().filter(|it| it.new.is_some());
            parts = in_parts(ordered(catalog, kept.collect()), most_rows);
        }
        let part = |edits| {
            let part = draft::part_of(self.tables, self.audience, edits)?;
            Ok(self.correcting(part, WritePurpose::Restore(None), None))
        };
        parts.into_iter().map(part).collect()
    }

    /// The parts that dismiss the conflicts whose rows are right again, or are kept by others.
    pub fn dismissals(&self) -> Vec<OpenedPart> {
        let unfiled = self.unfiled.iter().flat_map(|it| &it.conflicts);
        let unfiled = unfiled.filter_map(|it| self.tables.key_named_by(self.audience, &it.0));
        let wrong: BTreeSet<_> = (self.differences().map(|it| it.0.clone()))
            .chain(unfiled)
            .collect();
        let spare = (self.unwanted.iter()).filter(|it| !it.1.iter().any(|key| wrong.contains(key)));
        let positions: Vec<_> = spare.map(|it| it.0).collect();
        let part = |positions: &[Position]| {
            let purpose = WritePurpose::Dismiss(positions.to_vec());
            self.correcting(OpenedPart::default(), purpose, None)
        };
        positions.chunks(DISMISSED_AT_ONCE).map(part).collect()
    }

    fn correcting(
        &self,
        mut part: OpenedPart,
        purpose: WritePurpose,
        refiled: Option<Refiled>,
    ) -> OpenedPart {
        (part.terms.purpose, part.terms.restates) = (purpose, true);
        part.terms.correction = Some(Correction {
            read: self.read,
            refiled,
        });
        part
    }

    fn is_contested(&self, key: &Key) -> bool {
        self.marks.get(key) == Some(&RowMark::Contested)
    }

    fn contest(&mut self, key: Key) {
        self.marks.insert(key, RowMark::Contested);
    }

    /// A delete that has lost this time sets nothing aside.
    fn contest_children_of_lost_deletes(&mut self) -> Result<()> {
        let deaths = FormerCircle::deaths(self.tables)?;
        let mut spared = BTreeSet::new();
        for (key, write) in deaths.in_present_log(self.tables)?.unreturned {
            let lost = conflicts::position_of(self.tables.connection(), Audience::Store, write)?;
            spared.extend(lost.map(|_| key));
        }
        for (key, (table, row)) in &self.present {
            if links_of(table, row).any(|it| spared.contains(&it.1)) {
                self.marks.insert(key.clone(), RowMark::Contested);
            }
        }
        Ok(())
    }

    /// A row that the former state has neither as a row nor as a conflict may be one that a correction had yet to bring.
    fn contest_last_copies(&mut self, circle: FormerCircle<'_>) -> Result<()> {
        let orphans = circle.orphans()?;
        let changes = orphans.iter().map(|it| &it.orphan.change);
        let kept: BTreeSet<_> = (changes.filter(|it| matches!(it, RowChange::Insert { .. })))
            .filter_map(|it| self.tables.key_named_by(self.audience, it))
            .collect();
        for key in self.present.keys() {
            if !self.former.contains_key(key) && !kept.contains(key) {
                self.marks.insert(key.clone(), RowMark::Contested);
            }
        }
        Ok(())
    }

    /// Widens what is contested until the rows to aim for break no reference. Contested rows stay as they are
    /// now, and so do their parents and their children. A former row whose parent is not there stays away.
    fn settle_references(&mut self) -> Result<()> {
        let catalog = self.tables.catalog();
        let values = |(table, row): &(&Table, Row)| -> Vec<Key> {
            catalog.referenced_values(table.id, row).collect()
        };
        let mut to_null = Vec::<(Key, ReferenceId)>::new();
        loop {
            let (mut kept, mut needed, mut wanted) =
                <(BTreeSet<_>, BTreeSet<_>, BTreeSet<_>)>::default();
            for (_, it) in self.present.iter().filter(|it| self.is_contested(it.0)) {
                kept.extend(values(it));
                needed.extend(parent_keys(it.0, &it.1, LATEST));
            }
            for (key, it) in self.former.iter().filter(|it| !self.is_contested(it.0)) {
                wanted.extend(values(it));
                if let Some((table, row)) = self.present.get(key)
                    && self.marks.contains_key(key)
                {
                    needed.extend(parent_keys(table, row, LATEST));
                }
            }
            let mut found = Vec::new();
            for (key, it) in self.present.iter().filter(|it| !self.is_contested(it.0)) {
                if !self.former.contains_key(key)
                    && (values(it).iter().any(|value| needed.contains(value))
                        || parent_keys(it.0, &it.1, LATEST).any(|parent| kept.contains(&parent)))
                {
                    found.push(key.clone());
                }
            }
            to_null.clear();
            for (key, (table, row)) in self.former.iter().filter(|it| !self.is_contested(it.0)) {
                for (id, parent) in links_of(table, row) {
                    let reference = catalog.reference(id);
                    let is_there = match reference.parent_audience(row, self.audience) {
                        Some(Audience::Store) => {
                            let values = reference.values(row).unwrap_or_default();
                            self.tables.has_parent(id, &values)?
                        }
                        _ => wanted.contains(&parent) || kept.contains(&parent),
                    };
                    match reference.on_delete {
                        _ if is_there => {}
                        OnDelete::SetNull => to_null.push((key.clone(), id)),
                        OnDelete::Cascade | OnDelete::Restrict => found.push(key.clone()),
                    }
                }
            }
            if found.is_empty() {
                break;
            }
            found.into_iter().for_each(|key| self.contest(key));
        }
        for (key, id) in to_null {
            if let Some((_, row)) = self.former.get_mut(&key) {
                (catalog.reference(id).columns.iter()).for_each(|&id| row[id] = Value::Null);
            }
        }
        Ok(())
    }

    fn differences(&self) -> impl Iterator<Item = (&Key, RowEdit)> {
        let extra = (self.present.iter()).filter(|it| !self.former.contains_key(it.0));
        let all = self.former.iter().chain(extra);
        (all.filter(|it| !self.is_contested(it.0))).filter_map(|(key, (table, _))| {
            let old = self.present.get(key).map(|it| it.1.clone());
            let new = self.former.get(key).map(|(_, was)| match &old {
                Some(old) => self.corrected(key, table, old, was),
                None => was.clone(),
            });
            let table = table.id;
            (old != new).then_some((key, RowEdit { table, old, new }))
        })
    }

    /// Where a new write and a lost one have both reached a row, the log has merged them by the schema's rules.
    /// Only a reference that a delete may have nulled is then in doubt.
    fn corrected(&self, key: &Key, table: &Table, stored: &Row, former: &Row) -> Row {
        let is_merged = self.marks.contains_key(key) && !self.missed.contains(key);
        let is_in_doubt = |id: &usize| {
            let nulling = table
                .references
                .iter()
                .filter(|it| it.on_delete == OnDelete::SetNull);
            (nulling.filter(|it| it.columns.contains(id)))
                .any(|it| it.values(stored).is_none() || it.values(former).is_none())
        };
        let mut row = stored.clone();
        for id in (table.changeable_columns(LATEST)).filter(|id| !is_merged || is_in_doubt(id)) {
            row[id] = former[id].clone();
        }
        row
    }

    /// Finds which conflicts to file and which to dismiss. Those of one position can only go together.
    fn compare_conflicts(&mut self, circle: FormerCircle<'_>) -> Result<()> {
        let (mut by_write, filed) = (
            BTreeMap::<WriteId, Group>::new(),
            self.tables.filed(self.audience)?,
        );
        for together in filed.chunk_by(|a, b| a.kept.position == b.kept.position) {
            let (position, write) = (together[0].kept.position, together[0].write);
            let (mark, has_others) = (
                circle.write_mark(write)?,
                together.iter().any(|it| it.orphan.is_none()),
            );
            // A restore that finds a row in its way resolves nothing, and leaves its rows to the correction.
            if has_others && mark == Some(WriteMark::WasResolved) {
                let keys = together.iter().map(|it| it.key.clone());
                let keys = keys.map(|it| it.filter(|key| !self.is_contested(key)));
                let keys: Option<Vec<_>> = keys.collect();
                self.unwanted.extend(keys.map(|keys| (position, keys)));
            }
            let stays =
                has_others || matches!(mark, Some(WriteMark::KeepsConflicts | WriteMark::IsNew));
            let (group, mut members) = (by_write.entry(write).or_default(), Members::new());
            for Filed { key, orphan, .. } in together {
                let (Some(key), Some(orphan)) = (key, orphan) else {
                    continue;
                };
                let (name, orphan) = self.named(key.clone(), orphan.clone());
                self.missed.extend(name.1.then(|| key.clone()));
                group.parents.extend(orphan.parents.iter().cloned());
                if stays {
                    group.staying.insert(name);
                    continue;
                } else if self.is_contested(key) {
                    group.wanted.insert(name.clone(), orphan.clone());
                }
                members.insert(name, orphan);
            }
            group
                .present
                .extend((!stays).then_some((position, members)));
        }
        for orphan in circle.orphans()?.into_iter().map(|it| it.orphan) {
            let group = by_write.entry(orphan.write).or_default();
            group.parents.extend(orphan.parents.iter().cloned());
            let key = self.tables.key_named_by(self.audience, &orphan.change);
            let Some(key) = key.filter(|it| !self.is_contested(it)) else {
                continue;
            };
            let (name, orphan) = self.named(key, orphan);
            if !group.staying.contains(&name) {
                group.wanted.insert(name, orphan);
            }
        }
        for (write, group) in by_write {
            self.compare_group(write, group);
        }
        Ok(())
    }

    fn compare_group(&mut self, write: WriteId, mut group: Group) {
        let is_same = |a: &Orphan, b: &Orphan| (&a.change, &a.read) == (&b.change, &b.read);
        let has_all = |of: &Members, within: &Members| {
            (of.iter()).all(|(name, it)| within.get(name).is_some_and(|other| is_same(it, other)))
        };
        let all: Members = group.present.iter().flat_map(|it| it.1.clone()).collect();
        let count: usize = group.present.iter().map(|it| it.1.len()).sum();
        if count == group.wanted.len() && has_all(&group.wanted, &all) {
            return;
        }
        // What a write has set aside can be more than another can carry. It is then filed at several positions.
        group.parents.sort_by_cached_key(|it| pack(Vec::new(), it));
        group.parents.dedup();
        let mut room = SPELLED_OUT_BYTES / 2;
        group.parents.retain(|it| {
            let left = room.checked_sub(pack(Vec::new(), it).len());
            left.map(|left| room = left).is_some()
        });
        let size = |it: &Orphan| pack(Vec::new(), &(&it.change, &it.read)).len();
        let share = if group.parents.is_empty() { 1 } else { 2 };
        if (group.wanted.values()).any(|it| size(it) * share > SPELLED_OUT_BYTES) {
            return;
        }
        let sized = (group.wanted.into_iter()).map(|it| (size(&it.1) * share, vec![it]));
        for members in in_writes(sized) {
            let members = Members::from_iter(members);
            let is_it = |it: &(_, Members)| it.1.len() == members.len() && has_all(&members, &it.1);
            if let Some(index) = group.present.iter().position(is_it) {
                group.present.remove(index);
            } else if let Some(author) = members.values().next().map(|it| it.author) {
                self.unfiled.push(Refiled {
                    write,
                    author,
                    conflicts: members
                        .into_values()
                        .map(|it| (it.change, it.read))
                        .collect(),
                    parents: group.parents.clone(),
                });
            }
        }
        let keys = |members: Members| members.into_keys().map(|it| it.0).collect();
        (self.unwanted).extend(group.present.into_iter().map(|it| (it.0, keys(it.1))));
    }

    /// An orphan in the newest schema, with what tells it from the others of its write.
    fn named(&self, key: Key, mut orphan: Orphan) -> (Name, Orphan) {
        let is_an_update = matches!(orphan.change, RowChange::Update { .. });
        if let Some((table, row)) = self.tables.row_named_by(self.audience, &orphan.change)
            && !is_an_update
        {
            orphan.change = insert_of(table, &row);
        }
        ((key, is_an_update), orphan)
    }
}

/// A row's key, and whether the conflict is an update of it.
type Name = (Key, bool);
type Members = BTreeMap<Name, Orphan>;

/// The conflicts under one write's id.
#[derive(Default)]
struct Group {
    /// Those that could be dismissed, by position.
    present: Vec<(Position, Members)>,
    /// The others.
    staying: BTreeSet<Name>,
    /// What should be there beside those.
    wanted: Members,
    parents: Vec<RowChange>,
}
