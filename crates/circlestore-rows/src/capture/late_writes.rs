//! Converting this device's undecided writes, once it has read a migration that they were not made for.
//!
//! A write gets one of two places. Either it counts as made just before the migrations, and its values are taken
//! through them. Or they leave its values as they are, and it counts as made just after. A write that would need both
//! places, or has a change that [cannot be converted](crate::state::converting), stays as it is. Readers then make it lose
//! as `SchemaChanged`. A device's writes to one table keep their order, so once one counts as made after, the later ones do too.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use circlestore_protocol::{Audience, Position, limits};

use super::{Draft, dependencies::Fingerprint, restore::row_of};
use crate::{
    Error, Loss, OpenedPart, Read, Result, RowChange, Undo, WritePurpose,
    key::Key,
    part::brief,
    schema::{LATEST, TableId},
    state::{
        converting::{ConvertedChange, Missed, SeenRow, Since},
        edit::RowEdit,
        kept::Redoing,
        tables::Tables,
    },
    value::Row,
};

const NOTHING: &Read = &Vec::new();

/// What a device knows of the rows that migrations have met, since it last showed its undecided writes. After a load it
/// knows nothing.
#[derive(Default)]
pub struct MetRows {
    /// The migration that met the very rows on which the writes were shown.
    first: Option<Position>,
    /// The confirmed rows that they update, as each migration met them.
    confirmed: BTreeMap<Key, BTreeMap<Position, Option<Row>>>,
    /// The tables of the writes that have so far come to count as made after the migrations.
    passed_over: BTreeSet<TableId>,
}

impl MetRows {
    /// For writes that are shown on the rows which the migration at `position` is about to meet.
    pub fn starting_at(position: Position) -> Self {
        Self {
            first: Some(position),
            ..Self::default()
        }
    }

    /// That migration, if there is one.
    pub fn first(&self) -> Option<Position> {
        self.first
    }

    /// Has [`LateWrites::note_rows`] look at the rows that one of the writes updates.
    pub fn watch(&mut self, late_writes: &LateWrites<'_>, shown: &Undo) {
        let updates = late_writes.seen_rows(shown).filter(|it| it.1.new.is_some());
        (self.confirmed).extend(updates.map(|it| (it.0, BTreeMap::new())));
    }
}

/// Brings undecided writes to the present schema.
pub struct LateWrites<'a> {
    tables: Tables<'a>,
}

impl<'a> LateWrites<'a> {
    pub(crate) fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Whether a migration has rewritten a table since the draft was made or converted.
    pub fn is_late(&self, draft: &Draft) -> bool {
        let schema = self.tables.catalog().schema();
        draft.parts.iter().any(|(audience, part)| {
            part.changes_rows() && part.terms.rewrites_seen < schema.rewrites_seen_in(*audience)
        })
    }

    /// Whether the migration at `position` has made writes late.
    pub fn are_made_by(&self, position: Position) -> bool {
        let schema = self.tables.catalog().schema();
        schema.rewrites_at(position).next().is_some()
    }

    /// Notes the watched rows as the migration at `position` is about to meet them. No write may be on.
    pub fn note_rows(&self, met: &mut MetRows, position: Position) -> Result<()> {
        let schema = self.tables.catalog().schema();
        for (key, rows) in &mut met.confirmed {
            if key.table(schema).past.dropped.is_none() {
                rows.insert(position, self.tables.row_with(key)?.1);
            }
        }
        Ok(())
    }

    /// What a write did to each row that was there before it.
    fn seen_rows<'u>(&self, shown: &'u Undo) -> impl Iterator<Item = (Key, &'u RowEdit)> {
        let schema = self.tables.catalog().schema();
        shown.edits().filter_map(|edit| {
            let table = schema.table(edit.table)?;
            Some((Key::primary(table, edit.old.as_ref()?), edit))
        })
    }

    /// The write as it is to be sent now, or `None` if it must lose. `shown` is what it did when it was last applied.
    pub fn convert(&self, draft: &Draft, shown: &Undo, met: &mut MetRows) -> Result<Option<Draft>> {
        let changes = draft.parts.values().flat_map(|it| &it.changes);
        let written = BTreeSet::from_iter(changes.map(RowChange::table));
        let mut converting = Converting {
            tables: self.tables,
            seen: self.seen_rows(shown).collect(),
            met,
            inserted: Vec::new(),
            is_altered: draft.is_altered,
            is_passed_over: !written.is_disjoint(&met.passed_over),
        };
        let mut draft = draft.clone();
        for (&audience, part) in draft.parts.iter_mut().filter(|it| it.1.changes_rows()) {
            match converting.part(audience, part) {
                Err(Error::Rule(_)) => return Ok(None),
                converted => converted?,
            }
        }
        draft.inserted.0.extend(converting.inserted);
        draft.is_altered = converting.is_altered;
        let bytes: usize = draft.parts.values().map(|it| it.encode().len()).sum();
        let has_a_place = !(converting.is_altered && converting.is_passed_over);
        if !has_a_place || bytes > limits::WRITE_BYTES {
            return Ok(None);
        }
        if converting.is_passed_over {
            met.passed_over.extend(written);
        }
        Ok(Some(draft))
    }
}

/// One write on its way.
struct Converting<'a> {
    tables: Tables<'a>,
    /// What it did to each row that was there before it.
    seen: BTreeMap<Key, &'a RowEdit>,
    met: &'a MetRows,
    /// The rows that it now inserts into other tables.
    inserted: Vec<Fingerprint>,
    is_altered: bool,
    is_passed_over: bool,
}

/// What one part has missed, table by table.
struct MissedTables<'a> {
    since: Since<'a>,
    known: BTreeMap<TableId, Missed<'a>>,
}

impl<'a> MissedTables<'a> {
    /// `None` if the table's changes stay as they are, and can have either place.
    fn of(&mut self, table: TableId) -> Result<Option<&Missed<'a>>> {
        let schema = self.since.tables.catalog().schema();
        let unknown = || Loss::SchemaChanged.because("it was made under another schema");
        let missed = match self.known.entry(table) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                new.insert((self.since).missed(schema.table(table).ok_or_else(unknown)?)?)
            }
        };
        Ok(Some(&*missed).filter(|it| !it.is_nothing() || it.was_looked_at()))
    }
}

impl Converting<'_> {
    fn part(&mut self, audience: Audience, part: &mut OpenedPart) -> Result<()> {
        let (tables, terms) = (self.tables, &mut part.terms);
        let since = Since {
            tables,
            audience,
            seen: terms.rewrites_seen,
            now: LATEST,
            is_a_verdict: false,
        };
        let mut all_missed = MissedTables {
            since,
            known: BTreeMap::new(),
        };
        for (index, change) in part.changes.iter_mut().enumerate() {
            let Some(missed) = all_missed.of(change.table())? else {
                continue;
            };
            if let WritePurpose::Append(_) = terms.purpose {
                return Err(Loss::SchemaChanged.because("a piece of a value cannot be converted"));
            }
            let (table, row) = row_of(tables, audience, change);
            let key = Key::primary(table, &row);
            let edit = self.seen.get(&key).copied();
            let seen = edit.and_then(|it| it.old.as_ref().zip(it.new.as_ref()));
            let seen = seen.map(|(without, with)| SeenRow {
                without,
                with,
                met_by: self.met.first,
                confirmed: self.met.confirmed.get(&key),
            });
            let read = terms.reads.get(index).unwrap_or(NOTHING);
            let expected = terms.additions.expected.get(index).unwrap_or(NOTHING);
            let converted = missed.convert(change, (read, expected), seen)?;
            let is_copied = converted.change.table() != table.id;
            if terms.strict && !matches!(change, RowChange::Insert { .. }) {
                let read = self.strict_read(missed, read, edit)?;
                put(&mut terms.reads, index, read);
            }
            let expected;
            (*change, expected) = self.note(converted);
            put(&mut terms.additions.expected, index, expected);
            if is_copied {
                let (table, row) = row_of(tables, audience, change);
                self.inserted.push(Fingerprint::of(table, &row));
            }
        }
        for (change, read) in &mut terms.additions.meant {
            if let Some(missed) = all_missed.of(change.table())? {
                (*change, _) = self.note(missed.convert(change, (read, NOTHING), None)?);
            }
        }
        self.check_named(audience, &terms.purpose)?;
        terms.rewrites_seen = tables.catalog().schema().rewrites_seen_in(audience);
        Ok(())
    }

    fn note(&mut self, converted: ConvertedChange) -> (RowChange, Read) {
        self.is_altered |= converted.is_altered;
        self.is_passed_over |= converted.is_passed_over;
        (converted.change, converted.expected)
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
