//! Handing a rejected write over, and drafting the write by which a manager accepts or dismisses it.
//!
//! An acceptance is a [retry](super::retrying) on another device. That device may not know all that has been written since, so
//! each draft keeps its [`Bases`]: a change goes in only where the value is still the one that its author saw, and is not
//! known to have been [replaced](crate::state::replaced_values) meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, Identity, Pedigree, Position, Signature};
use serde::{Deserialize, Serialize};

use super::{
    Draft, MadeFor, Retrier, RetryTerms, Target, cascades,
    draft::{Listing, change, columns_to_send, describe},
    restore::row_of,
};
use crate::{
    Acceptance, Error, HandoverId, KeptIdentity, Loss, OpenedPart, Read, Result, RowChange,
    Settled, Settlement, Settling,
    key::{Key, ShortHash},
    part::brief,
    schema::{ColumnId, LATEST, ReferenceId, Table},
    settlement::{Fact, SignedChanges},
    state::{edit::RowEdit, replaced_values::ReplacedValues, tables::Tables},
    value::{Row, pack},
};

/// A write's further changes count as overtaken, which loses nothing: they become conflicts.
const MOST_BASES: usize = 1 << 13;

/// Hashes of the values that a write replaces, and of the rows that it deletes, as its author saw them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Bases(BTreeSet<ShortHash>);

impl Bases {
    /// `tables` are as they were before the edit.
    pub(super) fn note(&mut self, tables: Tables<'_>, edit: &RowEdit) -> Result<()> {
        let Some(old) = edit.old.as_ref().filter(|_| self.0.len() < MOST_BASES) else {
            return Ok(());
        };
        let table = &tables.catalog().schema()[edit.table];
        let key = Key::primary(table, old);
        match &edit.new {
            Some(new) => {
                let replaced = replaced_columns(table, old, new);
                self.0.extend(replaced.map(|id| base(&key, old, [id])));
            }
            // The edit may have only the row's key.
            None => (self.0).extend(
                tables
                    .row(table, old)?
                    .map(|it| base_of_row(table, &key, &it)),
            ),
        }
        Ok(())
    }
}

fn base(key: &Key, row: &Row, columns: impl IntoIterator<Item = ColumnId>) -> ShortHash {
    let values = columns.into_iter().map(|id| (id, &row[id]));
    ShortHash::of(&values.fold(pack(Vec::new(), key), |bytes, it| pack(bytes, &it)))
}

/// It leaves out what is NULL, so that it outlasts the adding of a column. The primary key sets it apart from any column's.
fn base_of_row(table: &Table, key: &Key, row: &Row) -> ShortHash {
    let columns = (table.changeable_columns(LATEST)).filter(|id| !row[*id].is_null());
    base(key, row, table.sent_key().chain(columns))
}

/// Amounts add up to the same in any order, so they replace nothing.
fn replaced_columns(table: &Table, old: &Row, new: &Row) -> impl Iterator<Item = ColumnId> {
    (table.changeable_columns(LATEST))
        .filter(move |&id| old[id] != new[id] && !table.columns[id].merge.adds_up())
}

/// A write as it is handed over. It comes from another device, which may be dishonest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandedWrite {
    /// Whose write it is.
    pub id: HandoverId,
    /// That of the device which has made it.
    pub pedigree: Pedigree,
    /// Its changes, as `circlestore_outbox` lists them.
    pub content: String,
    /// Its place among its device's writes.
    pub sequence: u64,
    /// If the device was only suspended: the positions of its enrolment and of its suspension. Such a device is sent no receipts, so it
    /// cannot tell whether a copy of it has sent the write.
    pub suspended: Option<(Position, Position)>,
    terms: RetryTerms,
    made_at: Position,
    identities: Option<Vec<KeptIdentity>>,
    bases: Bases,
    /// Its targets that the device's later writes change too, perhaps back to what they were.
    changed_later: BTreeSet<[u8; 16]>,
    signed: BTreeMap<Audience, SignedChanges>,
}

impl HandedWrite {
    /// Those that it writes to.
    pub fn audiences(&self) -> impl Iterator<Item = Audience> {
        self.signed.keys().copied()
    }

    /// Whether it may have been handed over in this audience: it writes to that, and beside it at most to the store.
    pub fn is_for(&self, audience: Audience) -> bool {
        let is_signed = |it: &Audience| self.signed.contains_key(it);
        self.signed.contains_key(&audience)
            && (self.signed.keys()).all(|it| [audience, Audience::Store].contains(it))
            && Retrier::audiences_of(&self.content).is_ok_and(|it| it.iter().all(is_signed))
    }
}

/// What only a write's device knows of it.
pub struct Handing<'a> {
    /// The write, and its user.
    pub id: HandoverId,
    /// The device's keys.
    pub identity: &'a Identity,
    /// Their pedigree.
    pub pedigree: Pedigree,
    /// The write's sequence number.
    pub sequence: u64,
    /// The position of the rows on which it was made.
    pub made_at: Position,
    /// Whether a later write that the device is going to send changes this.
    pub is_changed_later: &'a dyn Fn(Target) -> bool,
}

impl Retrier<'_> {
    /// What a manager needs in order to accept a write.
    pub fn hand_over(&self, draft: &Draft, handing: Handing<'_>) -> HandedWrite {
        let (catalog, id, made_at) = (self.0.catalog(), handing.id, handing.made_at);
        let terms = self.terms_of(draft, made_at);
        let sign = |(&audience, part): (&Audience, &OpenedPart)| {
            let facts = part.changes_and_reads().flat_map(|change| {
                let table = &catalog.schema()[change.0.table()];
                let positions = (terms.position, terms.position);
                Fact::all_of((table, catalog.defaults(table.id)), change, positions)
            });
            let mut signed = SignedChanges {
                made_for: terms.position,
                facts: BTreeSet::from_iter(facts).into_iter().collect(),
                signature: Signature::default(),
            };
            signed.signature = handing.identity.sign(signed.statement(id, audience));
            (audience, signed)
        };
        let targets = self.targets_of(draft, made_at).into_iter();
        let changed_later = targets.filter(|it| (handing.is_changed_later)(*it));
        HandedWrite {
            id,
            signed: draft.parts.iter().map(sign).collect(),
            pedigree: handing.pedigree,
            content: (self.content_of(draft, &terms, made_at))
                .unwrap_or_else(|| describe(catalog, draft, terms.position, Listing::AsSent)),
            sequence: handing.sequence,
            suspended: None,
            made_at,
            identities: self.identities_of((id.write, draft), &terms),
            bases: draft.bases.clone(),
            changed_later: changed_later.map(|it| it.0).collect(),
            terms,
        }
    }

    /// What has become of a hand-over in an audience, counting this device's undecided writes.
    pub fn settled(&self, audience: Audience, id: HandoverId) -> Result<Option<Settled>> {
        self.0.settled(audience, id)
    }

    /// The write that turns a hand-over down.
    pub fn draft_dismissal(&self, audience: Audience, id: HandoverId) -> Draft {
        let mut draft = Draft::default();
        self.settle(&mut draft, audience, (id, Settling::Dismissal));
        draft
    }

    /// Has a write settle a hand-over in an audience, even if it has no change left to make there.
    pub fn settle(&self, draft: &mut Draft, audience: Audience, (id, way): (HandoverId, Settling)) {
        let part = draft.parts.entry(audience).or_insert_with(|| {
            let mut part = OpenedPart::default();
            part.terms.rewrites_seen = self.0.catalog().schema().rewrites_seen_in(audience);
            part
        });
        part.terms.additions.settles = Some(Settlement { id, way }.into());
    }

    /// The write that makes a hand-over's changes, and whether it leaves some of them as conflicts. `undecided` is what
    /// this device's own edits in the outbox change.
    pub fn draft_acceptance(
        &self,
        handed: &HandedWrite,
        undecided: &BTreeSet<Target>,
    ) -> Result<(Draft, bool)> {
        let (tables, mut overtaken) = (self.0, Vec::new());
        let made_for = MadeFor {
            identities: handed.identities.as_deref(),
            position: handed.made_at,
            builds_on: &[],
        };
        let mut signed = handed.signed.clone();
        let mut changes = self.kept_changes(&handed.content, &handed.terms, made_for)?;
        // The store's part of an earlier acceptance has applied alone if its manager was demoted while it was under way.
        if tables.settled(Audience::Store, handed.id)?.is_some() {
            signed.remove(&Audience::Store);
            changes.retain(|it| it.audience != Audience::Store);
        }
        let mut draft = self.redo(changes, &handed.terms, &[], |edits, _| {
            // A strict write insists on all that it has read.
            if handed.terms.is_strict {
                return Ok(true);
            }
            overtaken = take_overtaken(tables, handed, undecided, edits)?;
            overtaken.extend(take_deletes_of_parents(tables, edits)?);
            // Only a strict delete loses to a child that comes in before it.
            let may_cascade = |it: &RowEdit| {
                it.new.is_none() && !tables.catalog().schema()[it.table].referenced_by.is_empty()
            };
            Ok(edits.iter().any(may_cascade))
        })?;
        if handed.terms.is_strict
            && self.terms_of(&draft, handed.terms.position).read != handed.terms.read
        {
            return Err(insisted());
        }
        if draft.parts.keys().any(|it| !signed.contains_key(it)) {
            return Err(Error::CannotRetry("it would reach another audience"));
        }
        expect_what_it_replaces(tables, &mut draft)?;
        for (audience, signed) in signed {
            let own = overtaken.iter().filter(|it| it.0 == audience);
            let acceptance = Acceptance {
                signed,
                pedigree: handed.pedigree.clone(),
                overtaken: own.map(|it| it.1.clone()).collect(),
                drafted_for: tables.catalog().schema().latest_position(),
            };
            let way = Settling::Acceptance(acceptance.into());
            self.settle(&mut draft, audience, (handed.id, way));
        }
        Ok((draft, !overtaken.is_empty()))
    }
}

fn insisted() -> Error {
    Loss::ChangedSinceRead.because("a row that it insists on has changed since it was made")
}

/// Takes out of the edits, and returns, the changes to what is no longer as their author saw it.
fn take_overtaken(
    tables: Tables<'_>,
    handed: &HandedWrite,
    undecided: &BTreeSet<Target>,
    edits: &mut Vec<RowEdit>,
) -> Result<Vec<(Audience, RowChange)>> {
    let mut overtaken = Vec::new();
    let keys = (handed.pedigree.keys()).ok_or(Error::CannotRetry("it names no device"))?;
    let seen = (keys.id(), handed.made_at);
    let replaced = ReplacedValues::unseen_by(tables.connection(), handed.audiences(), seen)?;
    let holds = |base: ShortHash, target: Target| {
        handed.bases.0.contains(&base)
            && !handed.changed_later.contains(&target.0)
            && !undecided.contains(&target)
    };
    for edit in edits.iter_mut() {
        let table = &tables.catalog().schema()[edit.table];
        let Some(old) = edit.old.clone() else {
            continue;
        };
        let key = Key::primary(table, &old);
        if holds(base_of_row(table, &key, &old), Target::row(&key))
            && !replaced.has_any(table, &old, table.changeable_columns(LATEST))
        {
            continue;
        }
        let left_out = match &mut edit.new {
            None => {
                edit.new = Some(old.clone());
                None
            }
            Some(new) => {
                let mut left_out = old.clone();
                for id in replaced_columns(table, &old, new) {
                    if !holds(base(&key, &old, [id]), Target::column(&key, id))
                        || replaced.has_any(table, &old, [id].into_iter())
                    {
                        left_out[id] = new[id].clone();
                    }
                }
                // The columns of a reference go or stay together.
                for id in columns_to_send(table, &old, &left_out) {
                    if table.columns[id].merge.insists_on_version() {
                        return Err(insisted());
                    }
                    left_out[id] = std::mem::replace(&mut new[id], old[id].clone());
                }
                if left_out == old {
                    continue;
                }
                Some(left_out)
            }
        };
        let audience = table.audience_of(&old);
        let left_out = RowEdit {
            table: edit.table,
            old: Some(old),
            new: left_out,
        };
        overtaken.extend(audience.zip(change(table, left_out)));
    }
    edits.retain(|edit| edit.old != edit.new);
    Ok(overtaken)
}

/// The same for the deletes of rows that still have children, or may have some in circles. Nothing tells whether those have come or changed since.
fn take_deletes_of_parents(
    tables: Tables<'_>,
    edits: &mut Vec<RowEdit>,
) -> Result<Vec<(Audience, RowChange)>> {
    let (schema, mut taken) = (tables.catalog().schema(), Vec::new());
    loop {
        let key = |it: &RowEdit| Some(Key::primary(&schema[it.table], it.deleted()?));
        let deleted = BTreeSet::from_iter(edits.iter().filter_map(key));
        let count = taken.len();
        for edit in std::mem::take(edits) {
            let table = &schema[edit.table];
            let place = (edit.deleted()).and_then(|it| Some((it, table.audience_of(it)?)));
            let stays = |(id, row): &(ReferenceId, Row)| {
                !deleted.contains(&Key::primary(&schema[id.child], row))
            };
            // Outsiders will see what becomes of it, so that must not depend on what a circle has.
            let may_reach_circles = |audience| {
                audience == Audience::Store
                    && table
                        .referenced_by
                        .iter()
                        .any(|id| schema[id.child].audience.is_some())
            };
            match place {
                Some((row, audience))
                    if may_reach_circles(audience)
                        || cascades::children(tables, table, row, audience)?
                            .iter()
                            .any(stays) =>
                {
                    taken.extend(change(table, edit).map(|it| (audience, it)))
                }
                Some(_) | None => edits.push(edit),
            }
        }
        if taken.len() == count {
            return Ok(taken);
        }
    }
}

/// Makes an acceptance lose if a write that its manager has not seen comes first, and changes what it replaces.
fn expect_what_it_replaces(tables: Tables<'_>, draft: &mut Draft) -> Result<()> {
    for (&audience, part) in &mut draft.parts {
        let mut expected = Vec::new();
        for change in &part.changes {
            let (table, row) = row_of(tables, audience, change);
            let columns = match change {
                RowChange::Insert { .. } => Vec::new(),
                RowChange::Update { values, .. } => (values.iter().map(|it| it.0))
                    .filter(|id| !table.columns[*id].merge.adds_up())
                    .collect(),
                RowChange::Delete { .. } => table.changeable_columns(LATEST).collect(),
            };
            let stored = match columns.is_empty() {
                true => None,
                false => tables.row(table, &row)?,
            };
            let value = |id: ColumnId| Some((id, brief(&stored.as_ref()?[id]).into_owned()));
            expected.push(Read::from_iter(columns.into_iter().filter_map(value)));
        }
        while expected.pop_if(|it| it.is_empty()).is_some() {}
        part.terms.additions.expected = expected;
    }
    Ok(())
}
