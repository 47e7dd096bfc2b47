//! Conflicts are there until a write resolves them, and from then on are gone on every device.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Device};
use circlestore_protocol::WriteKind;
use circlestore_rows::{OpenedPart, RowChange, WritePurpose};

use super::{
    Checker,
    expected::{ConflictKind, Expected, ExpectedVerdicts, Opened, Owed},
};
use crate::{
    catalog::{ModelRow, select},
    violation::{Checked, ensure},
};

/// A row of `circlestore_conflicts`.
#[derive(Clone)]
pub struct ShownConflict {
    table: String,
    content: String,
    error: String,
    /// Whether it is a row that a delete or a migration took away, and not a change that lost.
    is_a_former_row: bool,
}

/// A table's name and a row's content, as they were at a position.
pub type KeptRow = (u64, [String; 2]);

impl Expected {
    /// Whether it restores conflicts that are not there.
    pub(super) fn comes_too_late(&self, audience: Audience, part: &OpenedPart) -> bool {
        let WritePurpose::Restore(Some(restored)) = &part.terms.purpose else {
            return false;
        };
        let place = (restored.position.0, audience);
        let named = restored.named.last().map_or(0, |it| it.end as usize);
        !self.has_conflicts(place)
            || (self.lost_changes.get(&place))
                .is_some_and(|lost| lost.len() + self.count_set_aside(place) < named)
    }

    /// A circle follows the store's deletes even if its own part has lost. The rows that they take
    /// are then in the conflicts beside that part's changes.
    fn count_set_aside(&self, place: (u64, Audience)) -> usize {
        let owed = self.owed.get(&place).into_iter().flatten();
        owed.filter(|it| it.kind == ConflictKind::ParentDeleted)
            .count()
    }

    /// The write, with an insert for each row that it names instead of carrying.
    pub(super) fn spelled_out(&self, write: &Opened) -> Opened {
        let mut spelled = write.clone();
        for (audience, rows) in &write.named_rows {
            let Some(Some(part)) = spelled.parts.get_mut(audience) else {
                continue;
            };
            let WritePurpose::Restore(Some(restored)) = &part.terms.purpose else {
                continue;
            };
            let then = self
                .numberings
                .range(..=restored.position.0)
                .next_back()
                .map(|(_, it)| it);
            let insert =
                |[table, content]: &[String; 2]| self.numbering.insert_of(then?, table, content);
            // A reset can make a write lose that had set rows aside. Their places then hold its own changes.
            let place = (restored.position.0, *audience);
            let only_lost =
                (self.lost_changes.get(&place)).filter(|_| self.count_set_aside(place) == 0);
            let mut inserts: Vec<_> = match only_lost {
                None => rows.iter().filter_map(insert).collect(),
                Some(lost) => {
                    let ordinals = restored.named.iter().flat_map(Clone::clone);
                    ordinals
                        .filter_map(|it| lost.get(it as usize).cloned())
                        .collect()
                }
            };
            let row_of = |change: &RowChange| match change {
                RowChange::Insert { values: key, .. }
                | RowChange::Update { key, .. }
                | RowChange::Delete { key, .. } => (change.table(), key.first().cloned()),
            };
            let mut pairs = rows.iter().map(insert).zip(&inserts);
            // The restore meant other rows, and so loses.
            if only_lost.is_some()
                && pairs.any(|(meant, it)| meant.is_some_and(|meant| row_of(&meant) != row_of(it)))
            {
                part.changes = vec![RowChange::Delete {
                    table: circlestore_rows::schema::TableId(u16::MAX),
                    key: Vec::new(),
                }];
                continue;
            }
            self.rewrites
                .convert_since(restored.position.0, &mut inserts);
            part.changes.extend(inserts);
        }
        spelled
    }

    /// The inserts, in the oracles' numbers, of those rows whose conflicts are still there.
    pub(super) fn inserts_of(
        &self,
        write: &Opened,
        rows: &BTreeMap<Audience, Vec<KeptRow>>,
    ) -> BTreeMap<Audience, Vec<RowChange>> {
        let inserts = |(&audience, rows): (&Audience, &Vec<KeptRow>)| {
            let kept = rows
                .iter()
                .filter(|(at, _)| self.has_conflicts((*at, audience)));
            (
                audience,
                kept.filter_map(|it| self.conflict_as_insert(write, audience, it))
                    .collect(),
            )
        };
        rows.iter().map(inserts).collect()
    }

    pub(super) fn conflict_as_insert(
        &self,
        write: &Opened,
        audience: Audience,
        (at, [table, content]): &KeptRow,
    ) -> Option<RowChange> {
        let (_, then) = self.numberings.range(..=at).next_back()?;
        let mut insert = [self.numbering.insert_of(then, table, content)?];
        self.rewrites.convert_since(*at, &mut insert);
        self.in_the_oracles_numbers(write, audience, insert.into_iter().next()?)
    }

    pub(super) fn in_the_oracles_numbers(
        &self,
        write: &Opened,
        audience: Audience,
        change: RowChange,
    ) -> Option<RowChange> {
        let part = OpenedPart {
            changes: vec![change],
            ..OpenedPart::default()
        };
        let alone = Opened {
            parts: [(audience, Some(part))].into(),
            ..write.clone()
        };
        self.numbering
            .translate(&alone)
            .0
            .parts
            .remove(&audience)??
            .changes
            .pop()
    }

    pub(super) fn follow_resolutions(
        &mut self,
        position: u64,
        write: &Opened,
        verdicts: &ExpectedVerdicts,
    ) {
        for (audience, owed) in write.carried_over.iter().filter(|it| verdicts[&it.0]) {
            self.owed
                .entry((position, *audience))
                .or_default()
                .push(owed.clone());
        }
        for (&audience, part) in write
            .parts
            .iter()
            .filter(|(audience, _)| verdicts[audience])
        {
            for resolved in part.iter().flat_map(|part| part.terms.purpose.resolved()) {
                if self.has_conflicts((resolved.0, audience)) {
                    self.resolved.insert((resolved.0, audience), position);
                    if write.carried_over.iter().any(|it| it.0 == audience) {
                        self.identities.carry_over(audience, resolved.0, position);
                    }
                }
            }
        }
    }

    pub(super) fn is_resolved(&self, place: (u64, Audience), by: u64) -> bool {
        self.resolved
            .get(&place)
            .is_some_and(|&position| position <= by)
    }

    pub(super) fn has_conflicts(&self, place: (u64, Audience)) -> bool {
        (self.owed.contains_key(&place) || self.may_keep.contains(&place))
            && !self.resolved.contains_key(&place)
    }
}

impl Checker {
    /// The table and content of each conflict that a part names, as the app that restored it was
    /// shown them.
    pub(super) fn named_rows(&self, audience: Audience, part: &OpenedPart) -> Vec<[String; 2]> {
        let WritePurpose::Restore(Some(restored)) = &part.terms.purpose else {
            return Vec::new();
        };
        let shown = self.restoring.get(&(restored.position.0, audience));
        let ordinals = restored.named.iter().flat_map(Clone::clone);
        ordinals
            .filter_map(|ordinal| shown?.get(ordinal as usize))
            .map(|it| [it.table.clone(), it.content.clone()])
            .collect()
    }

    /// Each conflict that a restore leaves out, with the markers that it must go on holding.
    pub(super) fn carried_over(
        &self,
        audience: Audience,
        part: &OpenedPart,
    ) -> Vec<(Audience, Owed)> {
        let shown = (part.terms.purpose.resolved().first())
            .and_then(|at| self.restoring.get(&(at.0, audience)));
        let owed = |&ordinal: &u32| {
            let conflict = shown?.get(ordinal as usize)?;
            let content: serde_json::Value = serde_json::from_str(&conflict.content).ok()?;
            let kind = match conflict.error.as_str() {
                "ParentDeleted" => ConflictKind::ParentDeleted,
                "RowDeleted" => ConflictKind::RowDeleted,
                "TableDropped" | "ColumnDropped" => ConflictKind::Dropped,
                _ => ConflictKind::Lost,
            };
            let texts = Vec::from_iter(content["origin"].as_str().map(str::to_owned));
            Some((audience, Owed { kind, texts }))
        };
        part.terms
            .additions
            .carried_over
            .iter()
            .filter_map(owed)
            .collect()
    }

    /// The former rows whose conflicts a part takes away: those that it names, or those that it does not.
    pub(super) fn former_rows(
        &self,
        audience: Audience,
        part: &OpenedPart,
        are_named: bool,
    ) -> Vec<KeptRow> {
        let is_named = |at, ordinal| match &part.terms.purpose {
            WritePurpose::Restore(Some(it)) => {
                it.position == at && it.named.iter().any(|it| it.contains(&ordinal))
            }
            _ => false,
        };
        let mut rows = Vec::new();
        for at in part.terms.purpose.resolved() {
            let shown = (0..).zip(self.restoring.get(&(at.0, audience)).into_iter().flatten());
            let carried_over = &part.terms.additions.carried_over;
            let wanted = shown
                .filter(|(ordinal, _)| !carried_over.contains(ordinal))
                .filter(|(ordinal, it)| it.is_a_former_row && is_named(at, *ordinal) == are_named);
            rows.extend(wanted.map(|(_, it)| (at.0, [it.table.clone(), it.content.clone()])));
        }
        rows
    }

    /// Where an app has been shown former rows of the audience that are still in its conflicts.
    pub fn places_of_former_rows(&self, audience: Audience) -> Vec<u64> {
        let places = self.restoring.iter().filter(|((_, of), shown)| {
            *of == audience && shown.iter().any(|it| it.is_a_former_row)
        });
        let is_unresolved =
            |place: &&(u64, Audience)| self.expected.iter().any(|it| it.has_conflicts(**place));
        places
            .map(|(place, _)| place)
            .filter(is_unresolved)
            .map(|(at, _)| *at)
            .collect()
    }

    /// Whether an app that was about to resolve the conflicts at `position` was shown this row as set aside.
    pub fn was_shown_as_set_aside(&self, position: u64, row: &ModelRow) -> bool {
        let shown = self.restoring.get(&(position, row.audience));
        (shown.into_iter().flatten())
            .any(|it| it.is_a_former_row && it.table == row.table && row.has_key_of(&it.content))
    }

    /// Notes the conflicts at `position` that an app is about to restore.
    pub fn app_restores(&mut self, device: &Device, position: u64) -> Checked {
        let sql = "SELECT audience, table_name, content, error FROM circlestore_conflicts WHERE position = ? ORDER BY ordinal";
        let is_a_migration = self
            .expecting()?
            .owed
            .range((position, Audience::Store)..)
            .take_while(|((at, _), _)| *at == position)
            .flat_map(|(_, owed)| owed)
            .any(|it| it.kind == ConflictKind::SetAside);
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        for [audience, table, content, error] in
            select(device, sql, &[position.cast_signed().into()])?
        {
            let audience = audience.parse().unwrap_or(Audience::Store);
            shown
                .entry((position, audience))
                .or_default()
                .push(ShownConflict {
                    table,
                    content,
                    is_a_former_row: is_a_migration || error == "ParentDeleted",
                    error,
                });
        }
        self.restoring.extend(shown);
        self.app_undoes(device, position)
    }

    /// Whether the write at `position` lost in all of its audiences, and these are not all of them.
    pub fn is_half_of(&self, position: u64, audiences: &[Audience]) -> bool {
        let Some(write) = self.log[position as usize - 1].record.entry.write() else {
            return false;
        };
        let has_lost_whole = (write.in_store || write.kind == WriteKind::Withdrawn)
            && !self.verdicts.contains(&(position, true));
        has_lost_whole
            && write
                .parts()
                .any(|part| !audiences.contains(&part.audience))
    }

    /// Returns the places that the device need not show: those resolved, and those that an
    /// undecided write may hide.
    pub(super) fn check_resolutions(
        &self,
        (phone, device): (usize, &Device),
        (position, ready): (u64, &BTreeSet<Audience>),
        shows_own_writes: bool,
    ) -> Checked<BTreeSet<(u64, Audience)>> {
        let shown = select(
            device,
            "SELECT DISTINCT position, audience FROM circlestore_conflicts",
            &[],
        )?;
        let shown: BTreeSet<(u64, Audience)> = shown
            .iter()
            .filter_map(|[at, audience]| at.parse().ok().zip(audience.parse().ok()))
            .collect();
        let expected = self.expecting()?;
        let lingering = shown
            .iter()
            .find(|place| expected.is_resolved(**place, position));
        ensure!(
            lingering.is_none(),
            Agreement,
            "d{phone} at {position} keeps the resolved conflicts of {lingering:?}"
        );

        let due = expected
            .owed
            .keys()
            .filter(|(at, audience)| *at <= position && ready.contains(audience));
        let absent: BTreeSet<_> = due
            .filter(|place| !shown.contains(place))
            .copied()
            .collect();
        let is_excused = |place: &&(u64, Audience)| {
            expected.is_resolved(**place, position)
                || (shows_own_writes && self.resolving.contains(&(phone, place.0)))
        };
        let missing = absent.iter().find(|place| !is_excused(place));
        ensure!(
            missing.is_none(),
            Agreement,
            "d{phone} at {position} lacks the conflicts of {missing:?}"
        );
        Ok(absent)
    }
}

#[cfg(test)]
mod tests {
    use circlestore::{Value, WriteId};
    use circlestore_protocol::{CircleId, DeviceId, Position};
    use circlestore_rows::{Restored, schema::TableId};

    use super::*;

    const SCHEMA: &str = "
        CREATE TABLE client (id TEXT PRIMARY KEY, text TEXT);
        CREATE TABLE dose (
          audience TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL,
          client TEXT REFERENCES client ON DELETE CASCADE, text TEXT,
          PRIMARY KEY (audience, id)
        );";

    fn insert(table: u16, id: &str, other: &str) -> RowChange {
        RowChange::Insert {
            table: TableId(table),
            values: [id, other].map(|it| Value::Text(it.into())).into(),
        }
    }

    /// A write that makes one change in the store, and has this part in a circle.
    fn write(position: u64, in_store: RowChange, circle: Audience, part: OpenedPart) -> Opened {
        Opened {
            author: DeviceId::default(),
            id: WriteId(position.to_be_bytes()),
            by_admin: true,
            needs_consent: false,
            user: String::new(),
            manages: BTreeSet::new(),
            returned: BTreeMap::new(),
            discarded: BTreeMap::new(),
            carried_over: Vec::new(),
            withdrawn: false,
            parts: [
                (Audience::Store, Some(part_with(in_store))),
                (circle, Some(part)),
            ]
            .into(),
            lengths: [(Audience::Store, position), (circle, position)].into(),
            named_rows: BTreeMap::new(),
            undone: BTreeMap::new(),
            migration: None,
            is_chained: false,
        }
    }

    fn part_with(change: RowChange) -> OpenedPart {
        OpenedPart {
            changes: vec![change],
            ..OpenedPart::default()
        }
    }

    /// The second write's part in the circle loses, and its other part may delete the dose's client.
    /// The restore comes with what its app was shown, which a reset can have made untrue.
    #[test]
    fn a_restore_may_name_a_row_that_was_set_aside_beside_a_lost_part_and_no_other() -> Checked {
        let circle = Audience::Circle(CircleId::default());
        // Conflicts are sorted by their errors, so the dose can have either ordinal.
        let cases = [
            ("a", 0, true),
            ("a", 1, true),
            ("a", 2, false),
            ("b", 1, false),
        ];
        for (deleted, ordinal, applies) in cases {
            let mut expected = Expected::new(SCHEMA, "")?;
            expected.add_circle(circle)?;
            let dose = part_with(insert(1, "d", "a"));
            expected.decide(1, &write(1, insert(0, "a", ""), circle, dose))?;

            let delete = RowChange::Delete {
                table: TableId(0),
                key: vec![Value::Text(deleted.into())],
            };
            let of_no_table = part_with(insert(9, "e", "a"));
            let verdicts = expected.decide(2, &write(2, delete, circle, of_no_table))?;
            assert_eq!(verdicts, [(Audience::Store, true), (circle, false)].into());

            let mut part = OpenedPart::default();
            part.terms.purpose = WritePurpose::Restore(Some(Restored {
                position: Position(2),
                named: std::iter::once(ordinal..ordinal + 1).collect(),
                repeats: Vec::new(),
                padding: Vec::new(),
            }));
            let mut restore = write(3, insert(0, deleted, ""), circle, part);
            let mut client = circlestore_rows::Identity::default();
            client.born = Some(WriteId(1_u64.to_be_bytes()).into());
            for part in restore
                .parts
                .get_mut(&Audience::Store)
                .into_iter()
                .flatten()
            {
                part.identities.changes = [client.clone()].into_iter().collect();
            }
            let shown = ["dose", r#"{"id":"d","client":"a"}"#].map(str::to_owned);
            restore.named_rows.insert(circle, vec![shown]);
            let verdicts = expected.decide(3, &restore)?;
            assert_eq!(verdicts[&circle], applies, "{deleted} {ordinal}");
            let has_dose = expected.at(3).rows.iter().any(|it| it.table == "dose");
            assert_eq!(has_dose, applies || deleted == "b");
        }
        Ok(())
    }
}
