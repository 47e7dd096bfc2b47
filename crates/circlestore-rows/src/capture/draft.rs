//! A write as its own device keeps it: its parts, and what only the writer knows.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, CircleId, Position, WriteId};
use serde::{Deserialize, Serialize};

use super::{
    accepting::Bases,
    arrivals::Arrivals,
    cascades,
    dependencies::{Assumptions, Fingerprint, InsertedRows},
    late_writes::Passage,
    meaning::{self, Meaning, Rekeyed},
    restore,
};
use crate::{
    Error, Identities, Loss, OpenedPart, Read, Result, RowChange, Value,
    key::Key,
    part::brief,
    schema::{ColumnId, LATEST, OnDelete, Reference, Table},
    state::{catalog::Catalog, conflicts, edit::RowEdit, tables::Tables},
    value::{Row, pack},
};

/// One local transaction, as net row changes. It has no parts if it changed nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// One for each audience that it touches.
    pub parts: BTreeMap<Audience, OpenedPart>,
    /// The inserted values that `uuid7()` made in this transaction, which no other write can claim.
    pub(super) minted: BTreeSet<[u8; 16]>,
    /// What later writes can come to depend on.
    pub inserted: InsertedRows,
    /// The existing rows that each part edits or references.
    pub(super) used: BTreeSet<(Audience, Fingerprint)>,
    /// The rows that can have children and that it deletes, or puts in reach of another row's cascade,
    /// [as emptied](Fingerprint::of_emptied). Needed only until it is queued.
    #[serde(skip)]
    pub(super) deleted: Vec<(Audience, Fingerprint)>,
    /// Needed only until it is queued.
    #[serde(skip)]
    pub(super) assumptions: Assumptions,
    /// The undecided writes that have taken circles' rows from under the store's rows which it deletes, each with its
    /// circle. The store's readers must not learn of those, so its device waits for their verdicts. Needed only until it is queued.
    #[serde(skip)]
    pub awaited: Vec<(Audience, WriteId)>,
    /// Of a restore that is so large that `parts` only name a lost write's conflicts: the rows in those. Needed only until it
    /// is queued.
    #[serde(skip)]
    pub spelled_out: BTreeMap<Audience, OpenedPart>,
    /// `None` until it meets a migration that rewrites a table.
    #[serde(skip)]
    pub(super) passage: Option<Passage>,
    /// Needed only if it is handed over.
    #[serde(skip)]
    pub(super) bases: Bases,
}

impl Draft {
    /// Stands for the audience of an [awaited](Self::awaited) write that is a move. A write that builds on one may hold what the
    /// moved rows do, which their new audience must not read unless the move applies. No circle has this id.
    pub const AWAITED_MOVE: Audience = Audience::Circle(CircleId([0; size_of::<CircleId>()]));

    /// Whether it moves rows from one audience to another.
    pub fn is_a_move(&self) -> bool {
        self.parts
            .values()
            .any(|it| it.terms.purpose == crate::WritePurpose::Move)
    }

    /// The hand-over that it settles, if any.
    pub fn settlement(&self) -> Option<&crate::Settlement> {
        self.parts.values().find_map(OpenedPart::settlement)
    }

    /// A draft of parts that no transaction made, for a load generator that keeps no rows. It
    /// depends on no other write. `minted` has the values that count as made by `uuid7()`.
    pub fn of_parts(
        parts: impl IntoIterator<Item = (Audience, OpenedPart)>,
        minted: impl IntoIterator<Item = [u8; 16]>,
    ) -> Self {
        Self {
            parts: parts.into_iter().collect(),
            minted: minted.into_iter().collect(),
            ..Self::default()
        }
    }

    /// How many rewrites its values were made after, or have been converted for.
    pub fn rewrites_seen(&self) -> u32 {
        match self.passage {
            Some(Passage::Failed { seen }) => seen,
            _ => (self.parts.values().map(|it| it.terms.rewrites_seen)).fold(0, Ord::max),
        }
    }

    /// Its bytes in a device's folder.
    pub fn encode(&self) -> Vec<u8> {
        let of_parts =
            (self.parts.values()).map(|it| (&it.identities, &it.terms.additions.settles));
        let of_format_9 = (Vec::from_iter(of_parts), &self.bases);
        let bytes = pack(pack(Identities::MARK.to_vec(), &of_format_9), self);
        let has_more = |part: &OpenedPart| part.terms.strict || part.has_additions();
        if self.passage.is_none() && !self.parts.values().any(has_more) {
            return bytes;
        }
        let additions = self.parts.values().map(|part| &part.terms.additions);
        let bytes = pack(additions.clone().fold(bytes, pack), &self.passage);
        if !self.parts.values().any(OpenedPart::is_of_format_8) {
            return bytes;
        }
        let bytes = additions.clone().fold(bytes, |bytes, it| {
            pack(bytes, &(&it.handovers, &it.carried_over, &it.seen))
        });
        if !(self.parts.values()).any(|it| it.tells_of_a_loss() || it.has_missed_copies()) {
            return bytes;
        }
        let bytes = additions.clone().map(|it| &it.after_loss).fold(bytes, pack);
        additions.map(|it| &it.missed_copies).fold(bytes, pack)
    }

    /// The reverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let Some(bytes) = bytes.strip_prefix(Identities::MARK) else {
            let mut draft = Self::decode_the_rest(bytes)?;
            (draft.parts.values_mut()).for_each(|it| it.identities.predates_them = true);
            return Ok(draft);
        };
        let ((of_parts, bases), rest): ((Vec<_>, _), _) =
            postcard::take_from_bytes(bytes).or(Err(Error::Damaged("outbox")))?;
        let mut draft = Self::decode_the_rest(rest)?;
        for (part, it) in draft.parts.values_mut().zip(of_parts) {
            (part.identities, part.terms.additions.settles) = it;
        }
        draft.bases = bases;
        Ok(draft)
    }

    fn decode_the_rest(bytes: &[u8]) -> Result<Self> {
        let damaged = |_| Error::Damaged("outbox");
        let (mut draft, mut rest): (Self, _) = postcard::take_from_bytes(bytes).map_err(damaged)?;
        // Only a library of format 6 has stored a strict write with nothing after it.
        if rest.is_empty() {
            draft.parts.values_mut().for_each(meaning::mark_as_unknown);
            return Ok(draft);
        }
        for part in draft.parts.values_mut() {
            (part.terms.additions, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
        }
        (draft.passage, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
        if !rest.is_empty() {
            for additions in draft.parts.values_mut().map(|it| &mut it.terms.additions) {
                (
                    (additions.handovers, additions.carried_over, additions.seen),
                    rest,
                ) = postcard::take_from_bytes(rest).map_err(damaged)?;
            }
        }
        if !rest.is_empty() {
            for additions in draft.parts.values_mut().map(|it| &mut it.terms.additions) {
                (additions.after_loss, rest) = postcard::take_from_bytes(rest).map_err(damaged)?;
            }
        }
        if !rest.is_empty() {
            for additions in draft.parts.values_mut().map(|it| &mut it.terms.additions) {
                (additions.missed_copies, rest) =
                    postcard::take_from_bytes(rest).map_err(damaged)?;
            }
        }
        Ok(draft)
    }

    /// `tables` are as they were before the edits.
    pub(super) fn new(
        tables: Tables<'_>,
        edits: Vec<RowEdit>,
        arrivals: &Arrivals,
        strict: bool,
    ) -> Result<Self> {
        let mut edits = net_edits(tables, edits);
        if strict {
            edits = cascades::spell_out(tables, edits)?;
        }
        let mut draft = Self::of_edits(tables, edits, arrivals, strict)?;
        draft.parts.values_mut().for_each(meaning::mark_as_unknown);
        Ok(draft)
    }

    /// The same for an app's statements, whose changes are kept as conflicts if they lose. A strict write comes with the
    /// keys that it has updated.
    pub(super) fn of_statements(
        tables: Tables<'_>,
        edits: Vec<RowEdit>,
        arrivals: &Arrivals,
        strict: Option<&Rekeyed>,
    ) -> Result<Self> {
        let Some(rekeyed) = strict else {
            return Self::new(tables, edits, arrivals, false);
        };
        Self::strict(tables, edits, arrivals, (rekeyed, &BTreeSet::new()))
    }

    /// A strict write that says what its author did. She has not herself deleted the rows that are `cascaded`.
    pub(super) fn strict(
        tables: Tables<'_>,
        edits: Vec<RowEdit>,
        arrivals: &Arrivals,
        (rekeyed, cascaded): (&Rekeyed, &BTreeSet<Key>),
    ) -> Result<Self> {
        let (catalog, edits) = (tables.catalog(), net_edits(tables, edits));
        let key_of = |it: &RowEdit| Some(Key::primary(&catalog.schema()[it.table], it.row()?));
        let deleted = edits
            .iter()
            .filter(|it| it.new.is_none())
            .filter_map(key_of);
        let deleted = deleted.filter(|it| !cascaded.contains(it)).collect();
        let edits = cascades::spell_out(tables, edits)?;
        let Meaning { implied, meant } =
            Meaning::of(tables, &edits, &deleted, (rekeyed, &arrivals.replaced))?;
        let inserted = inserted_values(catalog, &edits);

        let mut draft = Self::of_edits(tables, edits, arrivals, true)?;
        rekeyed.mark(tables, &mut draft)?;
        for (&audience, part) in draft.parts.iter_mut().filter(|_| !implied.is_empty()) {
            let is_implied = |(_, change): &(u32, &RowChange)| {
                implied.contains(&restore::key_of(tables, audience, change))
            };
            let indexes = (0..).zip(&part.changes).filter(is_implied);
            part.terms.additions.implied = indexes.map(|it| it.0).collect();
        }
        for edit in net_edits(tables, meant) {
            let table = &catalog.schema()[edit.table];
            if let Some(audience) = edit.row().and_then(|it| table.audience_of(it))
                && let Some(part) = draft.parts.get_mut(&audience)
            {
                let read = read(tables, audience, &edit, false)?;
                let identity = arrivals.identity_of(tables, (audience, &edit), &inserted)?;
                part.identities.meant.push(identity);
                (part.terms.additions.meant).extend(change(table, edit).map(|it| (it, read)));
            }
        }
        Ok(draft)
    }

    fn of_edits(
        tables: Tables<'_>,
        mut edits: Vec<RowEdit>,
        arrivals: &Arrivals,
        strict: bool,
    ) -> Result<Self> {
        let mut draft = Self::default();
        arrivals.split_replacements(tables.catalog(), &mut edits);
        let (born, mut emptied) = (inserted_values(tables.catalog(), &edits), BTreeSet::new());
        // A row that gets another key or audience is deleted, and inserted into the same table.
        let inserts = edits.iter().filter(|it| it.old.is_none());
        let gaining = BTreeSet::from_iter(inserts.map(|it| it.table));
        for edit in &edits {
            if edit.new.is_some() || gaining.contains(&edit.table) {
                note_former_parents(tables, edit, &mut emptied)?;
            }
            if let (None, Some(row)) = (&edit.old, &edit.new) {
                draft.minted.extend(
                    row.iter()
                        .filter_map(Value::as_uuid)
                        .filter(|uuid| arrivals.minted.contains(uuid)),
                );
            }
        }
        draft.inserted.0.extend(emptied);
        for (audience, child) in arrivals.children_left(tables, &edits)? {
            let additions = &mut draft.parts.entry(audience).or_default().terms.additions;
            additions.handovers.children_seen.push(child);
        }
        edits
            .into_iter()
            .try_for_each(|edit| draft.add(tables, edit, (arrivals, &born), strict))?;
        for identities in draft.parts.values_mut().map(|it| &mut it.identities) {
            identities.changes.trim();
            identities.present.sort_unstable();
            identities.present.dedup();
        }
        Ok(draft)
    }

    fn add(
        &mut self,
        tables: Tables<'_>,
        edit: RowEdit,
        (arrivals, born): (&Arrivals, &BTreeSet<Key>),
        strict: bool,
    ) -> Result<()> {
        let table = &tables.catalog().schema()[edit.table];
        let Some(row) = edit.row() else { return Ok(()) };
        let audience = table
            .audience_of(row)
            .ok_or_else(|| not_an_audience(table, row))?;
        let fingerprint = Fingerprint::of(table, row);
        self.bases.note(tables, &edit)?;
        if edit.old.is_some() {
            self.used.insert((audience, fingerprint));
        } else {
            self.inserted.0.push(fingerprint);
            // If the write that has freed its key loses, it would be merged into the row that still has it.
            if table.merges_inserts {
                self.used.insert((audience, fingerprint.freed()));
            }
        }
        if edit.new.is_none() && table.merges_inserts {
            self.inserted.0.push(fingerprint.freed());
        }
        // The new parent's delete could not tell that the row had been emptied under its former one.
        let is_exposed = edit.old.is_some()
            && table.references.iter().any(|it| {
                it.on_delete == OnDelete::Cascade
                    && it.holds_at(LATEST)
                    && edit.changes_any(&it.columns)
                    && it.values(row).is_some()
                    && it.parent_audience(row, audience) == Some(audience)
            });
        if (edit.new.is_none() || is_exposed)
            && !tables.catalog().referenced_keys(table.id).is_empty()
        {
            self.deleted
                .push((audience, Fingerprint::of_emptied(table, row)));
        }
        let parents = existing_parents(tables, &edit, audience, born)?;
        self.used
            .extend(parents.into_iter().map(|parent| (audience, parent)));
        let (part, read) = (
            self.parts.entry(audience).or_default(),
            read(tables, audience, &edit, strict)?,
        );
        part.terms.rewrites_seen = tables.catalog().schema().rewrites_seen_in(audience);
        (part.identities.changes).push(arrivals.identity_of(tables, (audience, &edit), born)?);
        (part.identities.present).extend(arrivals.present_rows_of(table, row));
        part.terms.strict |= strict && edit.old.is_some();
        if !read.is_empty() {
            part.terms.reads.resize(part.changes.len(), Read::new());
            part.terms.reads.push(read);
        }
        part.changes.extend(change(table, edit));
        Ok(())
    }
}

/// The values by which the rows that the edits insert can be referenced.
fn inserted_values(catalog: &Catalog, edits: &[RowEdit]) -> BTreeSet<Key> {
    let inserts = edits.iter().filter(|it| it.old.is_none());
    let rows = inserts.filter_map(|it| Some((it.table, it.new.as_ref()?)));
    (rows.flat_map(|(table, row)| catalog.referenced_values(table, row))).collect()
}

/// The edits that change something which is sent.
fn net_edits(tables: Tables<'_>, mut edits: Vec<RowEdit>) -> Vec<RowEdit> {
    edits
        .iter_mut()
        .for_each(|edit| leave_dropped_columns(&tables.catalog().schema()[edit.table], edit));
    edits.retain(|edit| edit.old != edit.new);
    edits
}

/// SQLite gives a dropped column its default in a new or replaced row, and a moved row brings its
/// old value along. Neither is sent.
fn leave_dropped_columns(table: &Table, RowEdit { old, new, .. }: &mut RowEdit) {
    for (id, value) in new
        .iter_mut()
        .flatten()
        .enumerate()
        .filter(|(id, _)| !table.keeps(*id, LATEST))
    {
        *value = old.as_ref().map_or(Value::Null, |old| old[id].clone());
    }
}

/// The rows from before this write to which the edit sets a reference. The fold would quietly null
/// a reference to a row that is gone, but on the writing device that is a mistake, as it is in
/// SQLite.
fn existing_parents(
    tables: Tables<'_>,
    edit: &RowEdit,
    audience: Audience,
    born: &BTreeSet<Key>,
) -> Result<Vec<Fingerprint>> {
    let (schema, mut parents) = (&tables.catalog().schema(), Vec::new());
    let (table, Some(row)) = (&schema[edit.table], &edit.new) else {
        return Ok(parents);
    };
    for (id, reference) in table.references_with_ids() {
        let kept = edit
            .old
            .as_ref()
            .is_some_and(|old| reference.columns.iter().all(|&id| old[id] == row[id]));
        let is_new = !kept && reference.holds_at(LATEST);
        let Some(values) = reference.values(row).filter(|_| is_new) else {
            continue;
        };
        let parent = &schema[reference.parent];
        if reference.parent_audience(row, audience).is_none() {
            let (table, audience, parent) = (
                table.name.clone(),
                audience.to_string(),
                parent.name.clone(),
            );
            return Err(Error::ReferenceOutsideAudience {
                table,
                audience,
                parent,
            });
        }
        if !born.contains(&Key::referenced(reference, &values)) {
            let missing = || {
                format!(
                    "{}, which does not exist",
                    tables.catalog().describe_reference(id)
                )
            };
            let found = tables
                .parent(id, &values)?
                .ok_or_else(|| Loss::ParentMissing.because(missing()))?;
            parents.push(Fingerprint::of(parent, &found));
        }
    }
    Ok(parents)
}

/// Notes each row whose delete would have taken the edited row before the edit, by a
/// reference that the edit changes.
fn note_former_parents(
    tables: Tables<'_>,
    edit: &RowEdit,
    emptied: &mut BTreeSet<Fingerprint>,
) -> Result<()> {
    let schema = tables.catalog().schema();
    let Some(old) = &edit.old else {
        return Ok(());
    };
    let Some(audience) = schema[edit.table].audience_of(old) else {
        return Ok(());
    };
    let parent_by = |id, reference: &Reference, row: &Row| match reference
        .values(row)
        .filter(|_| reference.holds_at(LATEST))
    {
        Some(values) => Ok::<_, Error>(
            tables
                .parent(id, &values)?
                .map(|it| (&schema[reference.parent], it)),
        ),
        None => Ok(None),
    };
    let mut due = Vec::new();
    for (id, reference) in schema[edit.table].references_with_ids() {
        if reference.on_delete == OnDelete::Cascade && edit.changes_any(&reference.columns) {
            due.extend(parent_by(id, reference, old)?);
        }
    }
    while let Some((table, key)) = due.pop() {
        let fingerprint = Fingerprint::of_emptied(table, &key);
        let is_hidden = table.audience_of(&key) != Some(audience);
        if emptied.insert(if is_hidden {
            fingerprint.within_a_circle()
        } else {
            fingerprint
        }) && let Some(row) = tables.row(table, &key)?
        {
            for (id, reference) in table.references_with_ids() {
                if reference.on_delete == OnDelete::Cascade {
                    due.extend(parent_by(id, reference, &row)?);
                }
            }
        }
    }
    Ok(())
}

/// The old values and versions that the fold will need in order to judge the edit.
fn read(tables: Tables<'_>, audience: Audience, edit: &RowEdit, strict: bool) -> Result<Read> {
    let (table, Some(old)) = (&tables.catalog().schema()[edit.table], &edit.old) else {
        return Ok(Read::new());
    };
    let (columns, value) = (table.changeable_columns(LATEST), |id: ColumnId| {
        brief(&old[id]).into_owned()
    });
    let version = || tables.version(audience, table, old);
    let mut read = Read::new();
    if strict {
        let defaults = tables.catalog().defaults(table.id);
        read.extend(
            columns
                .filter(|&id| !old[id].is_null() || !defaults[id].is_null())
                .map(|id| (id, value(id))),
        );
        read.extend(
            Some((table.version_column(), version()?.of_row())).filter(|(_, it)| !it.is_null()),
        );
    } else if let Some(new) = &edit.new {
        let sent = columns_to_send(table, old, new);
        for id in columns.filter(|id| sent.contains(id)) {
            let version = || Ok(version()?.of_column(id));
            read.push((id, table.columns[id].merge.read(&old[id], version)?));
        }
        read.retain(|(_, it)| !it.is_null());
    }
    Ok(read)
}

/// The columns that have changed, and the others of each reference that has. Merged column by column,
/// a reference could name a parent that nobody chose.
pub(super) fn columns_to_send(table: &Table, old: &Row, new: &Row) -> BTreeSet<ColumnId> {
    let mut sent: BTreeSet<_> = (0..new.len()).filter(|&id| old[id] != new[id]).collect();
    let can_change = |id: &ColumnId| {
        !table.columns[*id].immutable && table.changeable_columns(LATEST).any(|it| it == *id)
    };
    // References can share a column, so one may bring in another.
    loop {
        let count = sent.len();
        for reference in table.references.iter().filter(|it| it.columns.len() > 1) {
            if reference.holds_at(LATEST) && reference.columns.iter().any(|id| sent.contains(id)) {
                sent.extend(reference.columns.iter().copied().filter(can_change));
            }
        }
        if sent.len() == count {
            return sent;
        }
    }
}

pub(super) fn change(table: &Table, edit: RowEdit) -> Option<RowChange> {
    // `collect` would leave room for four values in each of a large delete's keys.
    let key = |row: &Row| {
        let mut key = Vec::with_capacity(table.sent_key().count());
        key.extend(table.sent_key().map(|id| row[id].clone()));
        key
    };
    Some(match (edit.old, edit.new) {
        (None, None) => return None,
        (None, Some(mut row)) => {
            let values = table
                .sent_columns(LATEST)
                .map(|id| std::mem::take(&mut row[id]))
                .collect();
            RowChange::Insert {
                table: table.id,
                values,
            }
        }
        (Some(old), Some(new)) => {
            let sent = columns_to_send(table, &old, &new);
            let values = new
                .into_iter()
                .enumerate()
                .filter(|(id, _)| sent.contains(id))
                .collect();
            RowChange::Update {
                table: table.id,
                key: key(&old),
                values,
            }
        }
        (Some(old), None) => RowChange::Delete {
            table: table.id,
            key: key(&old),
        },
    })
}

fn not_an_audience(table: &Table, row: &Row) -> Error {
    let value = table
        .audience
        .map(|audience| row[audience.column].to_json())
        .unwrap_or_default();
    Error::NotAMember {
        table: table.name.clone(),
        value: value.to_string(),
    }
}

/// Which of a write's changes are listed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Listing {
    /// Those that readers are sent.
    AsSent,
    /// Those that its conflicts would keep.
    AsMeant,
}

/// The draft's changes for a person, as JSON: `[{"audience", "table", "change", "content"}]`.
/// Resolving a write's conflicts is listed as a delete from `circlestore_conflicts`.
pub(crate) fn describe(
    catalog: &Catalog,
    draft: &Draft,
    position: Position,
    listing: Listing,
) -> String {
    let mut listed = String::with_capacity(768);
    listed.push('[');
    for (audience, part) in &draft.parts {
        let audience = audience.to_string();
        let mut list = |table: Option<&str>, kind: &str, content: String| {
            let table = serde_json::to_string(&table).expect("a string always serialises");
            let comma = if listed.len() > 1 { "," } else { "" };
            listed.extend([
                comma,
                r#"{"audience":""#,
                &audience,
                r#"","table":"#,
                &table,
            ]);
            listed.extend([r#","change":""#, kind, r#"","content":"#, &content, "}"]);
        };
        let changes: Vec<_> = match listing {
            // The outbox would keep thousands of keys for each archive.
            _ if part.terms.purpose.archive_step().is_some() => Vec::new(),
            Listing::AsSent => part.changes_and_reads().collect(),
            Listing::AsMeant => part.own_changes().chain(part.meant_changes()).collect(),
        };
        for (change, read) in changes {
            let table = catalog.schema().table(change.table());
            list(
                table.map(|table| table.name_at(position)).as_deref(),
                change.kind(),
                conflicts::spelled(table, position, (change, read), listing == Listing::AsMeant),
            );
        }
        for (table, content) in super::history::named_records(&part.terms.purpose) {
            list(Some(table), "delete", content);
        }
    }
    listed + "]"
}
