//! What an undo brings back, and that each deleted row comes back once at most, and only until it is forgotten.
//!
//! An undo names records by their ordinals, so their content is taken from what its app was shown. Whether they are
//! still there is worked out here.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Device, Value};
use circlestore_rows::{OpenedPart, RowChange, WritePurpose};

use super::{
    Checker,
    expected::{ConflictKind, Expected, ExpectedVerdicts, Opened},
    identities::{Meanings, Place, literal},
    permissions::{ModelWriter, first_name},
    resolutions::KeptRow,
};
use crate::{
    catalog::{ModelRow, ModelTable, key_in, select},
    violation::{Checked, ensure},
};

const SHOWN: &str = "SELECT audience, ordinal, author, kept_from, table_name, change, circlestore_deleted(content), hex(content)
    FROM (SELECT * FROM circlestore__store_deletions UNION ALL SELECT * FROM circlestore__circle_deletions)
    WHERE position = ? AND change IN ('delete', 'update')";

/// A record of a deleted row, or of a nulled reference.
#[derive(Clone)]
pub struct ShownRecord {
    /// The delete's position.
    pub(super) deleted_at: u64,
    /// How long the log was.
    shown_at: u64,
    deleter: String,
    kept_from: u64,
    /// The position whose names it has.
    as_of: u64,
    table: String,
    is_a_row: bool,
    content: String,
    /// If a reset has come since it was shown: the records that were shown up to its ordinal.
    numbered_by: Vec<ShownRecord>,
}

impl ShownRecord {
    /// That of the references which a delete in the store has nulled in a circle's row.
    pub(super) fn of_references(position: u64, table: &str, content: String) -> Self {
        Self {
            deleted_at: position,
            shown_at: position,
            deleter: String::new(),
            kept_from: position,
            as_of: position,
            table: table.into(),
            is_a_row: false,
            numbered_by: Vec::new(),
            content,
        }
    }

    fn is_about_the_same_as(&self, other: &Self) -> bool {
        let about = |it: &Self| {
            let content = serde_json::from_str(&it.content).unwrap_or_default();
            (
                it.deleted_at,
                it.is_a_row,
                first_name(&it.table).to_owned(),
                key_in(&content).clone(),
            )
        };
        about(self) == about(other)
    }
}

/// Each time that an app was shown a record, by its position, audience and ordinal.
pub type ShownRecords = BTreeMap<(u64, Audience, u32), Vec<ShownRecord>>;

/// A circle's delete that found no row.
struct Missed {
    position: u64,
    audience: Audience,
    /// The table's first name, and the row's id.
    key: (String, Value),
    /// The row that it meant there, if it named one.
    born: Option<u64>,
    place: Place,
    by: ModelWriter,
}

/// What the log has done to the records.
#[derive(Default)]
pub(super) struct ModelRecords {
    spent: BTreeSet<(u64, Audience, u32)>,
    /// The references that have returned with their parents, which spends their records too.
    pub(super) set_again: Vec<(Audience, ShownRecord)>,
    /// Each `Forget`: its position and audience, and the position that it names.
    pub(super) forgets: Vec<(u64, Audience, u64)>,
    missed: Vec<Missed>,
    /// Where an app's own statements have applied.
    edits: BTreeSet<(u64, Audience)>,
    /// Each column that a writer has set: the position, the audience, the table's name there, the row's id and the column's name.
    assigned: Vec<(u64, Audience, String, Value, String)>,
    /// Where any was, even one that a restore has used up.
    has_missed: BTreeSet<(u64, Audience)>,
}

fn named_by(part: &OpenedPart) -> impl Iterator<Item = (u64, u32)> {
    let undone = match &part.terms.purpose {
        WritePurpose::Undo(undone) => Some(undone),
        _ => None,
    };
    undone.into_iter().flat_map(|it| {
        let ordinals = it.named.iter().flat_map(Clone::clone);
        ordinals.map(|ordinal| (it.position.0, ordinal))
    })
}

/// The position whose names a record has. Its bytes are given in hexadecimal.
fn as_of(hex: &str) -> u64 {
    type Cells = Vec<(usize, Value)>;
    type Start = (u16, Cells, Cells, Option<(bool, bool)>, u64);
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap_or(0);
    let bytes: Vec<_> = (0..hex.len()).step_by(2).map(byte).collect();
    postcard::take_from_bytes::<Start>(&bytes).map_or(0, |(start, _)| start.4)
}

impl Checker {
    /// Notes the records at `position`, which an app is about to undo or may need for a restore.
    pub(super) fn app_undoes(&mut self, device: &Device, position: u64) -> Checked {
        for [
            audience,
            ordinal,
            deleter,
            kept_from,
            table,
            change,
            content,
            bytes,
        ] in select(device, SHOWN, &[position.cast_signed().into()])?
        {
            let audience = audience.parse().unwrap_or(Audience::Store);
            let place = (position, audience, ordinal.parse().unwrap_or_default());
            self.undoing.entry(place).or_default().push(ShownRecord {
                deleted_at: position,
                shown_at: self.log.len() as u64,
                deleter,
                kept_from: kept_from.parse().unwrap_or_default(),
                as_of: as_of(&bytes),
                table,
                is_a_row: change == "delete",
                numbered_by: Vec::new(),
                content,
            });
        }
        Ok(())
    }

    /// The records that the part at `position` names.
    pub(super) fn undone_by(
        &self,
        position: u64,
        audience: Audience,
        part: &OpenedPart,
    ) -> Vec<Option<ShownRecord>> {
        let shown = |(at, ordinal)| {
            let mut all = self.undoing.get(&(at, audience, ordinal))?.iter();
            all.rfind(|it| it.shown_at < position).cloned()
        };
        let numbered = |(at, ordinal)| {
            let mut record = shown((at, ordinal))?;
            if self.last_reset > record.shown_at {
                record.numbered_by = (0..=ordinal).filter_map(|it| shown((at, it))).collect();
            }
            Some(record)
        };
        named_by(part).map(numbered).collect()
    }

    pub(super) fn follow_forget(
        &mut self,
        position: u64,
        audience: Audience,
        through: u64,
    ) -> Checked {
        ensure!(
            self.is_nearly_old(through),
            Outcome,
            "the entry at {position} forgets what was deleted at {through}, within the retention"
        );
        self.diary.count("deleted rows forgotten");
        let forgets = self.expected.iter_mut().map(|it| &mut it.records.forgets);
        forgets.for_each(|it| it.push((position, audience, through)));

        Ok(())
    }
}

impl Expected {
    /// Adds what the write's parts name to their changes. A part that names what is not there is taken out, and so
    /// loses. Returns the changes that reverse its author's own deletes.
    pub(super) fn spell_out_undos(&mut self, position: u64, write: &mut Opened) -> Opened {
        let mut own = write.clone();
        own.parts.clear();
        for (&audience, records) in &write.undone {
            let Some(Some(part)) = write.parts.get_mut(&audience) else {
                continue;
            };
            let (mut hers, mut is_late) = (OpenedPart::default(), false);
            for ((at, ordinal), record) in Vec::from_iter(named_by(part)).into_iter().zip(records) {
                let is_spent = self.records.spent.contains(&(at, audience, ordinal));
                let Some(record) = record
                    .as_ref()
                    .filter(|it| self.is_kept((at, audience), it))
                else {
                    self.events.push("undo of what has been forgotten");
                    is_late = true;
                    continue;
                };
                let is_spent = is_spent
                    || (self.records.set_again.iter())
                        .any(|it| it.0 == audience && it.1.is_about_the_same_as(record));
                self.events
                    .extend(is_spent.then_some("undo that another has overtaken"));
                is_late |= is_spent
                    || !record
                        .numbered_by
                        .iter()
                        .all(|it| self.is_still_filed(audience, it));
                if self.heads.range(at..position).next().is_some() {
                    self.events.push("undo across a migration");
                }
                let change = self.reversal((position, audience), record);
                hers.changes
                    .extend(change.clone().filter(|_| record.deleter == write.user));
                part.changes.extend(change);
            }
            own.parts.insert(audience, Some(hers));
            if is_late {
                part.changes = vec![RowChange::Delete {
                    table: circlestore_rows::schema::TableId(u16::MAX),
                    key: Vec::new(),
                }];
            }
        }
        own
    }

    /// Whether the write at `at` has taken anything from the audience, which no `Forget` has reached. A reset may
    /// have made that write lose.
    fn is_kept(&self, (at, audience): (u64, Audience), record: &ShownRecord) -> bool {
        let mut kept_from = record.kept_from;
        for &(position, of, through) in &self.records.forgets {
            if of == audience && through >= kept_from && position > kept_from {
                if !self.is_still_nulled((position, audience), record) {
                    return false;
                }
                kept_from = position;
            }
        }
        let mut gone = self.at(at - 1).rows.difference(&self.at(at).rows);
        gone.any(|it| it.audience == audience) || self.records.has_missed.contains(&(at, audience))
    }

    /// Whether the delete still does to a row what it had before a reset. If not, the later ordinals mean other rows.
    fn is_still_filed(&self, audience: Audience, record: &ShownRecord) -> bool {
        let at = record.deleted_at;
        let [before, after] =
            [at - 1, at].map(|it| self.row_of((it, audience), record).map(|(_, row)| row));
        before.is_some() && before != after || self.records.has_missed.contains(&(at, audience))
    }

    /// Whether a write after `position` has set this reference of a row. If its parent was gone, that has left it NULL.
    pub fn is_assigned_after(&self, position: u64, row: &ModelRow, column: &str) -> bool {
        self.records
            .assigned
            .iter()
            .any(|(at, audience, table, id, name)| {
                *at > position
                    && (*audience, table, &**name) == (row.audience, &row.table, column)
                    && row.has_key_of(&serde_json::json!({ "id": id.to_json() }).to_string())
            })
    }

    /// The row that a record is about, and its table, as they are at a position.
    fn row_of(
        &self,
        (position, audience): (u64, Audience),
        record: &ShownRecord,
    ) -> Option<(&ModelTable, &ModelRow)> {
        let (state, name) = (self.at(position), first_name(&record.table));
        let table = (state.catalog.tables.iter()).find(|it| first_name(&it.name) == name)?;
        let row = state.rows.iter().find(|it| {
            it.audience == audience && it.table == table.name && it.has_key_of(&record.content)
        });
        Some((table, row?))
    }

    /// Those of [`Self::null_at`] that no later write has left NULL, by setting them or by inserting another row.
    fn nulled(
        &self,
        (position, audience): (u64, Audience),
        record: &ShownRecord,
    ) -> Vec<(usize, String, Value)> {
        let mut nulled = self.null_at((position, audience), record);
        let nulls = |at| {
            self.row_of((at, audience), record)?;
            Some(Vec::from_iter(
                self.null_at((at, audience), record).iter().map(|it| it.0),
            ))
        };
        let mut before = nulls(record.deleted_at);
        for at in record.deleted_at + 1..=position {
            let (after, is_an_edit) = (nulls(at), self.records.edits.contains(&(at, audience)));
            nulled.retain(|(number, ..)| {
                let was_null = before
                    .as_ref()
                    .map_or(!is_an_edit, |it| it.contains(number));
                was_null || !after.as_ref().is_some_and(|it| it.contains(number))
            });
            let row = self.row_of((at, audience), record).map(|it| it.1);
            for (number, name, _) in self.null_at((at, audience), record) {
                let is_set = self.records.assigned.iter().any(|it| {
                    let key = || serde_json::json!({ "id": it.3.to_json() }).to_string();
                    (it.0, it.1, &it.4) == (at, audience, &name)
                        && row.is_some_and(|row| row.table == it.2 && row.has_key_of(&key()))
                });
                nulled.retain(|it| !is_set || it.0 != number);
            }
            before = after;
        }
        nulled
    }

    /// The numbers of the record's columns that are NULL at a position, each with its name there and its former value.
    fn null_at(&self, place: (u64, Audience), record: &ShownRecord) -> Vec<(usize, String, Value)> {
        let numbering = |at: u64| self.numberings.range(..=at).next_back().map(|it| it.1);
        let content: serde_json::Value = serde_json::from_str(&record.content).unwrap_or_default();
        let found = || {
            let (number, then) = numbering(record.as_of)?.named(&record.table)?;
            let now = numbering(place.0)?.numbered(number)?;
            let cells: Option<Vec<serde_json::Value>> =
                (self.row_of(place, record)).and_then(|it| serde_json::from_str(&it.1.values).ok());
            let columns = now.kept_columns().enumerate();
            let nulled = columns.filter_map(|(index, (number, column))| {
                let (_, former) = then.kept_columns().find(|it| it.0 == number)?;
                let value = content.get(&former.name).filter(|_| !former.is_key())?;
                let is_null = cells.as_ref().is_none_or(|it| it[index].is_null());
                is_null.then(|| (number, column.name.clone(), value_of(value)))
            });
            Some(nulled.collect())
        };
        found().unwrap_or_default()
    }

    fn is_still_nulled(&self, place: (u64, Audience), record: &ShownRecord) -> bool {
        let Some((table, _)) = self.row_of(place, record) else {
            return false;
        };
        let is_to_the_store = |name: &String| {
            let mut references = table.references.iter();
            references.any(|it| it.column == *name && it.audience.as_deref() != Some("audience"))
        };
        place.1 != Audience::Store
            && !record.is_a_row
            && (self.nulled(place, record).iter()).any(|it| is_to_the_store(&it.1))
    }

    pub(super) fn reversal(
        &self,
        place: (u64, Audience),
        record: &ShownRecord,
    ) -> Option<RowChange> {
        let (_, then) = self.numberings.range(..=record.as_of).next_back()?;
        let mut change = [match record.is_a_row {
            true => (self.numbering).insert_of(then, &record.table, &record.content)?,
            false => {
                let nulled = self.nulled(place, record).into_iter();
                let values: Vec<_> = nulled.map(|it| (it.0, it.2)).collect();
                values.first()?;
                RowChange::Update {
                    table: circlestore_rows::schema::TableId(then.named(&record.table)?.0 as u16),
                    key: vec![value_of(key_in(
                        &serde_json::from_str(&record.content).ok()?,
                    ))],
                    values,
                }
            }
        }];
        self.rewrites.convert_since(record.as_of, &mut change);
        change.into_iter().next()
    }

    /// Takes out of a restore the rows that have been deleted since they were set aside. It needs no right to
    /// discard those, and nor does a dismissal. Returns the missed deletes that a restore thereby uses up.
    pub(super) fn leave_out_deleted_since(
        &mut self,
        (write, translated): (&Opened, &mut Opened),
        writer: &mut ModelWriter,
    ) -> Vec<(Audience, usize)> {
        let mut used = Vec::new();
        for (&audience, part) in &mut translated.parts {
            let Some(part) = part else { continue };
            for at in part.terms.purpose.resolved() {
                let mut owed = self.owed.get(&(at.0, audience)).into_iter().flatten();
                if owed.any(|it| it.kind != ConflictKind::ParentDeleted) {
                    continue;
                }
                let former = [&write.returned, &write.discarded].map(|it| it.get(&audience));
                let former = former.into_iter().flatten().flatten();
                let former = [(
                    audience,
                    former.filter(|it| it.0 == at.0).cloned().collect(),
                )];
                let mut rows = self.inserts_of(write, &former.into());
                let mut rows = rows.remove(&audience).unwrap_or_default();
                let later = self.records.missed.iter().enumerate();
                for (index, missed) in
                    later.filter(|it| it.1.audience == audience && it.1.position > at.0)
                {
                    let taken = self.take(missed, at.0, &mut rows);
                    let is_restored = matches!(&part.terms.purpose, WritePurpose::Restore(Some(it)) if it.position == at);
                    used.extend((is_restored && !taken.is_empty()).then_some((audience, index)));
                    let returned = writer.returned.entry(audience).or_default();
                    (part.changes).retain(|it| !(taken.contains(it) && returned.contains(it)));
                    let discarded = writer.discarded.entry(audience).or_default();
                    discarded.retain(|it| !taken.contains(it));
                }
            }
        }
        let left_out = used.iter().map(|_| "restore that leaves out a deleted row");
        self.events.extend(left_out);
        used
    }

    /// The same for rows that are about to return with their parents. Returns the missed deletes that it would use up.
    pub(super) fn leave_out_missed(
        &self,
        (at, audience): (u64, Audience),
        rows: &mut Vec<(RowChange, KeptRow)>,
    ) -> BTreeSet<usize> {
        let mut inserts = Vec::from_iter(rows.iter().map(|it| it.0.clone()));
        let later = self
            .records
            .missed
            .iter()
            .enumerate()
            .filter(|it| it.1.audience == audience && it.1.position > at);
        let used = later
            .filter(|it| !self.take(it.1, at, &mut inserts).is_empty())
            .map(|it| it.0)
            .collect();
        rows.retain(|it| inserts.contains(&it.0));
        used
    }

    pub(super) fn use_up_missed(&mut self, used: &BTreeSet<usize>) {
        let mut indexes = 0..;
        (self.records.missed).retain(|_| indexes.next().is_some_and(|it| !used.contains(&it)));
    }

    /// Takes the inserts of the rows that a missed delete would have reached, if it may delete them all.
    fn take(&self, missed: &Missed, kept_at: u64, rows: &mut Vec<RowChange>) -> Vec<RowChange> {
        if missed.born.is_some() && missed.born != self.identities.kept(&missed.place, kept_at).born
        {
            return Vec::new();
        }
        let catalog = &self.at(u64::MAX).catalog;
        let (mut keys, mut taken) = (vec![missed.key.clone()], Vec::new());
        loop {
            let count = taken.len();
            for row in &*rows {
                let (RowChange::Insert { values, .. }, Some(table)) =
                    (row, catalog.tables.get(usize::from(row.table().0)))
                else {
                    continue;
                };
                let key = (first_name(&table.name).to_owned(), values[0].clone());
                let mut cells = table.plain_columns().zip(values);
                let is_a_child = cells.any(|(column, value)| {
                    table.references.iter().any(|it| {
                        let parent = (first_name(&it.parent).to_owned(), value.clone());
                        it.column == column.name
                            && it.on_delete != "SET NULL"
                            && it.audience.as_deref() == Some("audience")
                            && !taken.is_empty()
                            && keys.contains(&parent)
                    })
                });
                if (key == missed.key || is_a_child) && !taken.contains(row) {
                    let author = table
                        .author_place()
                        .and_then(|it| values.get(it)?.as_text());
                    let unruled = &self.at(missed.position).unruled;
                    if !missed
                        .by
                        .may_delete(unruled, table, missed.audience, author)
                    {
                        return Vec::new();
                    }
                    keys.push(key);
                    taken.push(row.clone());
                }
            }
            if taken.len() == count {
                rows.retain(|it| !taken.contains(it));
                return taken;
            }
        }
    }

    /// Follows the parts that have applied. `write` is in the oracle's numbers.
    pub(super) fn follow_undos(
        &mut self,
        position: u64,
        (write, meanings, writer): (&Opened, &Meanings, &ModelWriter),
        used: &[(Audience, usize)],
        verdicts: &ExpectedVerdicts,
    ) {
        let used: BTreeSet<_> = used
            .iter()
            .filter(|it| verdicts[&it.0])
            .map(|it| it.1)
            .collect();
        self.use_up_missed(&used);
        let before = self.at(position - 1).clone();
        for (&audience, part) in write.parts.iter().filter(|it| verdicts[it.0]) {
            let Some(part) = part else { continue };
            let spent = named_by(part).map(|(at, ordinal)| (at, audience, ordinal));
            self.records.spent.extend(spent);
            if part.terms.purpose == WritePurpose::Edit {
                self.records.edits.insert((position, audience));
            }
            let table_of =
                |change: &RowChange| before.catalog.tables.get(usize::from(change.table().0));
            // A write that repeats a delete has nulled references only for the sake of that.
            let repeats_a_delete_in = |parent: &str| {
                part.changes.iter().any(|change| {
                    let (RowChange::Delete { key, .. }, Some(table)) = (change, table_of(change))
                    else {
                        return false;
                    };
                    let key =
                        serde_json::json!({ "id": key.first().map(Value::to_json) }).to_string();
                    table.name == parent
                        && !(before.rows.iter()).any(|it| {
                            it.audience == audience && it.table == parent && it.has_key_of(&key)
                        })
                })
            };
            for change in &part.changes {
                if let (
                    WritePurpose::Edit | WritePurpose::Restore(Some(_)),
                    RowChange::Update { key, values, .. },
                ) = (&part.terms.purpose, change)
                    && let Some((table, id)) = table_of(change).zip(key.first())
                {
                    let sets = |name: &str| {
                        values
                            .iter()
                            .any(|it| table.columns.get(it.0).is_some_and(|it| it.name == name))
                    };
                    let references = table
                        .references
                        .iter()
                        .filter(|it| sets(&it.column) && !repeats_a_delete_in(&it.parent));
                    (self.records.assigned).extend(references.map(|it| {
                        (
                            position,
                            audience,
                            table.name.clone(),
                            id.clone(),
                            it.column.clone(),
                        )
                    }));
                }
            }
            for change in &part.changes {
                if let RowChange::Delete { table, key } = change
                    && audience != Audience::Store
                    && part.terms.purpose != WritePurpose::Move
                    && let Some((table, id)) = before
                        .catalog
                        .tables
                        .get(usize::from(table.0))
                        .zip(key.first())
                    && let content = serde_json::json!({ "id": id.to_json() }).to_string()
                    && let Some((number, _)) = self.numbering.named(&table.name)
                    && let place = (number, audience, literal(id))
                    && (self.identities.misses(meanings, &place)
                        || !before.rows.iter().any(|it| {
                            it.audience == audience
                                && it.table == table.name
                                && it.has_key_of(&content)
                        }))
                {
                    self.records.has_missed.insert((position, audience));
                    self.records.missed.push(Missed {
                        position,
                        audience,
                        key: (first_name(&table.name).to_owned(), id.clone()),
                        born: meanings.get(&(place.clone(), false)).and_then(|it| it.born),
                        place,
                        by: writer.clone(),
                    });
                }
            }
        }
    }
}

fn value_of(json: &serde_json::Value) -> Value {
    super::numbering::value_of(json).unwrap_or_default()
}
