//! Converting this device's undecided writes, once it has read a migration that they were not made for.
//!
//! A write's values are taken through each statement that converts a row by itself. No other statement is run again, so a
//! `DELETE`, a backfill or a copy stays as it was without the write. What a copy lacks is also kept as a conflict. A write with a change that
//! [cannot be converted](crate::state::converting) stays as it is, and readers make it lose as `SchemaChanged`.
//!
//! Each write is converted by itself: its outcome depends on the queue only through the rows on which it was shown. If it
//! takes a value from there that an earlier undecided write has set, it builds on that write from then on.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{Audience, Position, WriteId, limits};
use serde::{Deserialize, Serialize};

use super::{
    Draft,
    dependencies::{Fingerprint, losses_seen},
    restore::row_of,
};
use crate::{
    Additions, Error, Loss, OpenedPart, Read, Result, RowChange, Undo, WritePurpose,
    key::Key,
    part::brief,
    schema::{ColumnId, LATEST, TableId},
    state::{
        converting::{Missed, SeenRow, Since},
        edit::RowEdit,
        kept::Redoing,
        tables::Tables,
    },
    value::pack,
};

const NOTHING: &Read = &Vec::new();
/// Room for what a write has beside its parts.
const BESIDE_THE_PARTS: usize = 64 << 10;

/// What a draft remembers of the migrations that it has met.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Passage {
    /// It fits the schema of the position `to`.
    Converted {
        /// How many rewrites its store part had seen when it was made. See [`Since::first_seen`].
        first_seen: Option<u32>,
        to: Position,
    },
    /// It is to lose, and may have been sent as it is. Its values have been through `seen` rewrites.
    Failed { seen: u32 },
}

/// Which of the writes that one migration has met so far have changed which columns.
#[derive(Default)]
pub struct EarlierEdits(BTreeMap<(Key, ColumnId), Vec<WriteId>>);

/// Brings undecided writes to the present schema.
pub struct LateWrites<'a> {
    tables: Tables<'a>,
}

impl<'a> LateWrites<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Whether the draft must go through [`Self::convert`] before it is shown or sent.
    pub fn is_late(&self, draft: &Draft) -> bool {
        let schema = self.tables.catalog().schema();
        match draft.passage {
            Some(Passage::Failed { .. }) => false,
            // Even a rename can complete a move that an earlier migration began with a copy.
            Some(Passage::Converted { to, .. }) => to < schema.latest_position(),
            _ => draft.parts.iter().any(|(audience, part)| {
                part.changes_rows() && part.terms.rewrites_seen < schema.rewrites_seen_in(*audience)
            }),
        }
    }

    /// What a write did to each row that was there before it.
    fn seen_rows<'u>(&self, shown: &'u Undo) -> impl Iterator<Item = (Key, &'u RowEdit)> {
        let schema = self.tables.catalog().schema();
        shown.edits().filter_map(|edit| {
            let table = schema.table(edit.table)?;
            Some((Key::primary(table, edit.old.as_ref()?), edit))
        })
    }

    /// Adds the write `id`, which has done what is `shown`, to the `earlier` ones.
    pub fn note_earlier(&self, shown: &Undo, (id, earlier): (WriteId, &mut EarlierEdits)) {
        for (key, edit) in self.seen_rows(shown).filter(|it| it.1.new.is_some()) {
            let width = edit.row().map_or(0, Vec::len);
            for column in (0..width).filter(|&it| edit.changes_any(&[it])) {
                earlier.0.entry((key.clone(), column)).or_default().push(id);
            }
        }
    }

    /// Makes the draft what is to be sent now. Returns false if it must lose, and its changes are then as they were.
    ///
    /// `shown` is what it did when it was last applied, and `met_by` the migration that then met those very rows.
    /// After a load there is none. The write `id` is added to the `earlier` ones.
    pub fn convert(
        &self,
        draft: &mut Draft,
        shown: &Undo,
        met_by: Option<Position>,
        (id, earlier): (WriteId, &mut EarlierEdits),
    ) -> Result<bool> {
        let first_seen = match draft.passage {
            Some(Passage::Converted { first_seen, .. }) => first_seen,
            _ => (draft.parts.get(&Audience::Store))
                .filter(|it| it.changes_rows())
                .map(|it| it.terms.rewrites_seen),
        };
        let converting = Converting {
            tables: self.tables,
            seen: self.seen_rows(shown).collect(),
            met_by,
            first_seen,
            earlier,
            inserted: Vec::new(),
            originals: Vec::new(),
        };
        let converted = converting.write(draft.clone());
        if met_by.is_some() {
            self.note_earlier(shown, (id, earlier));
        }
        match converted {
            Err(Error::Rule(_)) => {
                let seen = draft.rewrites_seen();
                draft.passage = Some(Passage::Failed { seen });
                // Readers make it lose for a rewrite that it has missed, and the last migration may have none.
                if let Some((part, seen)) = draft.parts.get_mut(&Audience::Store).zip(first_seen) {
                    part.terms.rewrites_seen = seen;
                }
                Ok(false)
            }
            converted => {
                *draft = converted?;
                Ok(true)
            }
        }
    }
}

/// One write on its way.
struct Converting<'a> {
    tables: Tables<'a>,
    /// What it did to each row that was there before it.
    seen: BTreeMap<Key, &'a RowEdit>,
    met_by: Option<Position>,
    first_seen: Option<u32>,
    /// The rows that it now inserts into other tables.
    inserted: Vec<Fingerprint>,
    earlier: &'a EarlierEdits,
    /// What its conflicts are to keep in the place of some changes, by their parts and indexes.
    originals: Vec<(Audience, u32, (RowChange, Read))>,
}

/// What one part has missed, table by table.
struct MissedTables<'a> {
    since: Since<'a>,
    known: BTreeMap<TableId, Missed<'a>>,
}

impl<'a> MissedTables<'a> {
    fn new(since: Since<'a>) -> Self {
        let known = BTreeMap::new();
        Self { since, known }
    }

    /// `None` if the table's changes stay as they are.
    fn of(&mut self, table: TableId) -> Result<Option<&Missed<'a>>> {
        let schema = self.since.tables.catalog().schema();
        let unknown = || Loss::SchemaChanged.because("it was made under another schema");
        let missed = match self.known.entry(table) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert((self.since).missed(schema.table(table).ok_or_else(unknown)?)?)
            }
        };
        Ok(Some(&*missed).filter(|it| !it.is_nothing()))
    }
}

impl Converting<'_> {
    fn write(mut self, mut draft: Draft) -> Result<Draft> {
        for (&audience, part) in draft.parts.iter_mut().filter(|it| it.1.changes_rows()) {
            self.part(audience, part)?;
        }
        let bytes: usize = draft.parts.values().map(|it| it.encode().len()).sum();
        if bytes > limits::WRITE_BYTES {
            return Err(Loss::SchemaChanged.because("a conversion has made it too large"));
        }
        // It had better apply without them than lose for their size.
        if bytes + pack(Vec::new(), &self.originals).len() + BESIDE_THE_PARTS <= limits::WRITE_BYTES
        {
            for (audience, part) in &mut draft.parts {
                let Additions { implied, meant, .. } = &mut part.terms.additions;
                let named = Vec::from_iter(part.identities.changes.iter().take(part.changes.len()));
                let mut named_as_meant =
                    Vec::from_iter(part.identities.meant.iter().take(meant.len()));
                for (_, index, original) in self.originals.extract_if(.., |it| it.0 == *audience) {
                    implied.push(index);
                    meant.push(original);
                    named_as_meant.push(named[index as usize]);
                }
                part.identities.meant = named_as_meant.into_iter().cloned().collect();
                implied.sort_unstable();
            }
        }
        draft.inserted.0.extend(self.inserted);
        draft.passage = Some(Passage::Converted {
            first_seen: self.first_seen,
            to: self.tables.catalog().schema().latest_position(),
        });
        Ok(draft)
    }

    fn part(&mut self, audience: Audience, part: &mut OpenedPart) -> Result<()> {
        let (tables, terms) = (self.tables, &mut part.terms);
        let schema = tables.catalog().schema();
        let since = Since {
            tables,
            audience,
            seen: terms.rewrites_seen,
            first_seen: self.first_seen.filter(|_| audience == Audience::Store),
            now: LATEST,
            is_a_verdict: false,
        };
        let mut all_missed = MissedTables::new(since);
        let (mut originals, mut builds_on) = (Vec::new(), BTreeSet::new());
        for (index, change) in part.changes.iter_mut().enumerate() {
            let missed = all_missed.of(change.table())?;
            let (table, row) = row_of(tables, audience, change);
            let key = Key::primary(table, &row);
            let edit = self.seen.get(&key).copied();
            let seen = edit.and_then(|it| it.old.as_ref().zip(it.new.as_ref()));
            let seen = seen.map(|(without, with)| SeenRow {
                without,
                with,
                met_by: self.met_by,
            });
            let read = terms.reads.get(index).unwrap_or(NOTHING);
            let expected = terms.additions.expected.get(index).unwrap_or(NOTHING);
            let Some(missed) = missed else { continue };
            if let WritePurpose::Append(_) = terms.purpose {
                return Err(Loss::SchemaChanged.because("a piece of a value cannot be converted"));
            }
            if missed.may_have_moved_rows()
                && !matches!(change, RowChange::Insert { .. })
                && (table.past.dropped.is_some() || tables.row(table, &row)?.is_none())
            {
                return Err(
                    Loss::SchemaChanged.because("a migration has moved its row to another table")
                );
            }
            let converted = missed.convert(change, (read, expected), seen)?;
            let is_copied = converted.change.table() != table.id;
            let missed_copies = &mut terms.additions.missed_copies;
            if missed.has_copied_without(change)
                && tables.rules_at(LATEST)?.parts_tell_of_missed_copies
                && let Err(place) = missed_copies.binary_search(&(index as u32))
            {
                missed_copies.insert(place, index as u32);
            }
            if terms.strict && !matches!(change, RowChange::Insert { .. }) {
                let read = self.strict_read(missed, read, edit)?;
                put(&mut terms.reads, index, read);
            }
            for id in converted.taken {
                builds_on.extend(self.earlier.0.get(&(key.clone(), id)).into_iter().flatten());
            }
            if *change != converted.change {
                originals.push((index as u32, change.clone()));
            }
            *change = converted.change;
            put(&mut terms.additions.expected, index, converted.expected);
            if is_copied {
                let (table, row) = row_of(tables, audience, change);
                self.inserted.push(Fingerprint::of(table, &row));
            }
        }
        // A part that expects values can never be restored, so its conflicts keep just what its author wrote.
        let is_restorable = terms.additions.expected.iter().all(Vec::is_empty);
        for (change, read) in terms.additions.meant.iter_mut().filter(|_| is_restorable) {
            if let Some(missed) = all_missed.of(change.table())? {
                let converted = missed.convert(change, (read, NOTHING), None)?.change;
                *change = with_dropped_values(tables, converted, change);
            }
        }
        for (index, mut original) in originals {
            let converted = &part.changes[index as usize];
            if is_restorable {
                original = with_dropped_values(tables, converted.clone(), &original);
            }
            if original != *converted && terms.additions.implied.binary_search(&index).is_err() {
                let read = terms.reads.get(index as usize).cloned().unwrap_or_default();
                self.originals.push((audience, index, (original, read)));
            }
        }
        self.check_named(audience, &terms.purpose)?;
        terms.rewrites_seen = schema.rewrites_seen_in(audience);
        if part.after.is_empty() && !builds_on.is_empty() {
            part.losses_seen = losses_seen(tables, audience)?;
        }
        builds_on.extend(part.after.iter().copied());
        part.after = builds_on.into_iter().collect();
        Ok(())
    }

    /// What a strict write would have read after the migrations. It was shown, so it had read the row that it was shown on.
    fn strict_read(
        &self,
        missed: &Missed<'_>,
        read: &Read,
        shown: Option<&RowEdit>,
    ) -> Result<Read> {
        let (computed, mut read) = (missed.computed_columns(), read.clone());
        if computed.is_empty() {
            return Ok(read);
        }
        let unknown =
            || Loss::SchemaChanged.because("the row that it insists on has been converted");
        let (table, old) =
            (shown.and_then(|it| Some((it.table, it.old.as_ref()?)))).ok_or_else(unknown)?;
        let (table, row) = (
            &self.tables.catalog().schema()[table],
            missed.convert_row(old)?,
        );
        for id in table
            .changeable_columns(LATEST)
            .filter(|id| computed.contains(id))
        {
            read.retain(|(column, _)| *column != id);
            read.push((id, brief(&row[id]).into_owned()));
        }
        Ok(read)
    }

    /// Readers convert the conflicts that a restore names. This refuses one of which they would make something else than
    /// a restore that was drafted now.
    fn check_named(&self, audience: Audience, purpose: &WritePurpose) -> Result<()> {
        let WritePurpose::Restore(Some(restored)) = purpose else {
            return Ok(());
        };
        let by_readers = Redoing::Folding(LATEST, self.tables.format_at(LATEST)?);
        for ordinals in &restored.named {
            for conflict in self.tables.kept(audience, restored.position, ordinals)? {
                let drafted = conflict.redo(self.tables, Redoing::Drafting)?.ok();
                if drafted.is_none() || drafted != conflict.redo(self.tables, by_readers)?.ok() {
                    return Err(Loss::SchemaChanged.because("it restores what cannot be converted"));
                }
            }
        }
        Ok(())
    }
}

/// Sets one of a part's reads. The list ends early where none follows.
fn put(reads: &mut Vec<Read>, index: usize, read: Read) {
    if index < reads.len() || !read.is_empty() {
        reads.resize(reads.len().max(index + 1), Read::new());
        reads[index] = read;
    }
}

/// A converted change, with its author's values for the columns that have been dropped.
pub(super) fn with_dropped_values(
    tables: Tables<'_>,
    mut converted: RowChange,
    original: &RowChange,
) -> RowChange {
    let table = &tables.catalog().schema()[original.table()];
    match (&mut converted, original) {
        (
            RowChange::Insert {
                table: into,
                values,
            },
            RowChange::Insert { values: own, .. },
        ) if *into == table.id => {
            for (id, (value, own)) in table.sent_columns(LATEST).zip(values.iter_mut().zip(own)) {
                if !table.keeps(id, LATEST) {
                    value.clone_from(own);
                }
            }
        }
        (RowChange::Update { values, .. }, RowChange::Update { values: own, .. }) => {
            let dropped = own.iter().filter(|it| !table.keeps(it.0, LATEST)).cloned();
            *values = BTreeMap::from_iter(values.drain(..).chain(dropped))
                .into_iter()
                .collect();
        }
        _ => {}
    }
    converted
}
