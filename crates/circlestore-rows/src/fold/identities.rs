//! Keeping each change and each reference to the row that its author meant, from format 9.
//!
//! If another row has the key, the part is folded as if none had: its update is kept as `RowDeleted`, its delete does nothing,
//! and its reference finds no parent. [`identity`](crate::identity) says what a row's identity is.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
};

use circlestore_protocol::{Audience, Position};
use serde::{Deserialize, Serialize};

use super::{
    Fold,
    confirmed::Confirmed,
    merge::{Merged, ParentKey, RowMerge},
};
use crate::{
    Born, Identity, OpenedPart, Result,
    key::{Key, ShortHash},
    schema::{LATEST, Reference, Table},
    state::{
        born::{self, Names, name_in_history},
        catalog::can_cross,
        deletions::Deleted,
        reference_history::{EVENTS_IN_A_PAGE, HistoryPage, ReferenceHistory},
        removed::Removed,
        versions::Revision,
    },
    value::Row,
};

/// What a part does to identities.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identified {
    /// The keys that its rows come to. They are recorded as soon as the rows are written.
    #[serde(skip)]
    pub(super) arrivals: BTreeMap<Key, Born>,
    /// The keys of the rows that it merges inserts into, each with what the inserts would have been born as.
    #[serde(skip)]
    merged: BTreeMap<Key, Vec<Born>>,
    /// By primary key, what the rows were that it deletes, replaces or takes a reference from.
    pub(super) former: BTreeMap<Key, Identity>,
}

/// What a merge has found out about identities so far.
pub(super) struct Naming<'a> {
    pub(super) former: FormerRows<'a>,
    predates_identities: bool,
    present: BTreeMap<ShortHash, Born>,
    /// The keys that rows have come to, each with the row's primary key if that is another.
    arrivals: BTreeMap<Key, (Born, Option<Key>)>,
    /// The same, for the inserts that are merged into rows.
    merged: BTreeMap<Key, (Born, Option<Key>)>,
    /// By its new primary key, the earlier merged inserts that a row takes along.
    taken_along: BTreeMap<Key, Vec<Born>>,
    /// The keys that stay with a row whose primary key the part updates, or that it hands over.
    pub(super) following_their_rows: BTreeSet<Key>,
    /// What the changes have named, where their rows may yet be set aside.
    written: BTreeMap<Key, Identity>,
}

impl<'a> Naming<'a> {
    pub(super) fn new(fold: Fold<'a>, audience: Audience, part: &OpenedPart) -> Self {
        Self {
            former: FormerRows::new(fold, audience),
            predates_identities: part.identities.predates_them,
            present: part.identities.present.iter().copied().collect(),
            arrivals: BTreeMap::new(),
            merged: BTreeMap::new(),
            taken_along: BTreeMap::new(),
            following_their_rows: BTreeSet::new(),
            written: BTreeMap::new(),
        }
    }

    pub(super) fn predates_identities(&self) -> bool {
        self.predates_identities
    }
}

/// Tells the identities that an audience's rows had before the entry that is being folded.
pub(super) struct FormerRows<'a> {
    fold: Fold<'a>,
    audience: Audience,
    /// What that entry has changed in the store, which is folded ahead of a circle.
    reborn: OnceCell<BTreeMap<ShortHash, Option<Names>>>,
}

impl<'a> FormerRows<'a> {
    pub(super) fn new(fold: Fold<'a>, audience: Audience) -> Self {
        let reborn = OnceCell::new();
        Self {
            fold,
            audience,
            reborn,
        }
    }

    /// With the parents of the references that `are_wanted`.
    pub(super) fn identity_of(
        &self,
        row: (&'a Table, &Row),
        are_wanted: impl Fn(&Reference) -> bool,
    ) -> Result<Identity> {
        let place = (self.audience, self.fold.position);
        (self.fold.tables).identity_of(place, row, are_wanted, |home, key| self.born(home, key))
    }

    fn born(&self, home: Audience, key: &Key) -> Result<Born> {
        let (tables, position) = (self.fold.tables, self.fold.position);
        if home == self.audience || position == LATEST {
            return tables.born(home, key);
        } else if self.fold.later.is_some() {
            return Ok(self
                .fold
                .names_in_store(key, Position(position.0 - 1))?
                .born);
        }
        if self.reborn.get().is_none() {
            let mut reborn = BTreeMap::new();
            ReferenceHistory(tables.connection()).scan_at(position, |page| {
                if let HistoryPage::Reborn(keys) = page {
                    (keys.into_iter()).for_each(|(key, it)| _ = reborn.entry(key).or_insert(it));
                }
            })?;
            self.reborn.get_or_init(|| reborn);
        }
        match (self.reborn.get()).and_then(|it| it.get(&name_in_history(key))) {
            Some(recorded) => Ok(tables.names_or_default(home, key, recorded.clone())?.born),
            None => tables.born(home, key),
        }
    }
}

impl Fold<'_> {
    /// Those of a store value which circles may reference, once the entry at `as_of` had been folded. Only a circle that is behind
    /// the store may ask about the past.
    pub(super) fn names_in_store(&self, key: &Key, as_of: Position) -> Result<Names> {
        let next = (self.later).map(|lives| lives.before_next_rebirth(self.tables, key, as_of));
        match next.transpose()?.flatten() {
            Some(recorded) => self.tables.names_or_default(Audience::Store, key, recorded),
            None => self.tables.names(Audience::Store, key),
        }
    }

    /// Takes the rows of a large delete out of their tables.
    pub(super) fn remove_all(&self, audience: Audience, merged: &Merged) -> Result<Removed> {
        let (tables, former) = (self.tables, FormerRows::new(*self, audience));
        tables.remove_all(audience, merged.removed_keys.iter(), |edit| {
            let Some((identified, row)) = merged.identified.as_ref().zip(edit.old.as_ref()) else {
                return Ok(None);
            };
            let mut revisions = Vec::new();
            for key in tables.keys_given_up(self.position, edit) {
                if !identified.arrivals.contains_key(&key) {
                    revisions.extend(tables.rebirth(audience, &key, None)?);
                }
            }
            let table = &tables.catalog().schema()[edit.table];
            Ok(Some((
                former.identity_of((table, row), |_| true)?,
                revisions,
            )))
        })
    }

    /// Records the keys that a part's rows have left and come to, now that those are written.
    pub(super) fn record_borns(
        &self,
        audience: Audience,
        merged: &mut Merged,
    ) -> Result<Vec<Revision>> {
        let Some(identified) = &mut merged.identified else {
            return Ok(Vec::new());
        };
        let arrivals = std::mem::take(&mut identified.arrivals);
        let left =
            (merged.edits.iter()).flat_map(|it| self.tables.keys_given_up(self.position, it));
        let left = Vec::from_iter(left.filter(|it| !arrivals.contains_key(it)));
        let inserts = std::mem::take(&mut identified.merged);
        let unmerged = arrivals.iter().filter(|it| !inserts.contains_key(it.0));
        let unmerged = unmerged.map(|(key, born)| (key, Some(*born)));
        let changed = left.iter().map(|it| (it, None)).chain(unmerged);
        let mut revisions = self.tables.set_borns(audience, changed)?;
        for (key, inserts) in &inserts {
            let arrival = arrivals.get(key).copied();
            revisions.extend(self.tables.note_merged(audience, key, arrival, inserts)?);
        }
        Ok(revisions)
    }
}

impl<'a> RowMerge<'a> {
    /// Whether the stored row with this primary key is not the one that a change means.
    pub(super) fn is_another_row(&self, key: &Key, named: &Identity) -> Result<bool> {
        let Some(naming) = &self.naming else {
            let audiences = (self.audience, self.audience);
            return Ok((self.fold.passed_unseen(&self.seen, audiences, key)?).is_some());
        };
        if named.born.is_none() && !naming.predates_identities {
            return Ok(false);
        }
        let stored = self.fold.tables.names(self.audience, key)?;
        Ok(!self.is_meant(naming, key, named.born, &stored))
    }

    /// Whether the row that has a link's value is not the parent which each change that sets the link means.
    pub(super) fn is_another_parent(&self, naming: &Naming<'_>, link: &ParentKey) -> Result<bool> {
        let (linked, value) = (&self.written_links[link], &link.1);
        if naming.following_their_rows.contains(value)
            || naming.predates_identities && self.gives_birth_to(value)
            || (linked.named.iter()).all(|it| it.is_none() && !naming.predates_identities)
        {
            return Ok(false);
        }
        let stored = self.names_by_now(naming, linked.parent_audience, value)?;
        Ok(!(linked.named.iter()).all(|&named| self.is_meant(naming, value, named, &stored)))
    }

    /// Those of a key once the part has applied.
    fn names_by_now(&self, naming: &Naming<'_>, home: Audience, key: &Key) -> Result<Names> {
        match naming.arrivals.get(key) {
            _ if home != self.audience => self.fold.names_in_store(key, self.fold.position),
            Some(&(born, _)) => Ok(born.into()),
            None => self.fold.tables.names(home, key),
        }
    }

    fn is_meant(
        &self,
        naming: &Naming<'_>,
        key: &Key,
        named: Option<Born>,
        stored: &Names,
    ) -> bool {
        stored.any(|stored| match named {
            Some(named) => {
                named == stored || naming.present.get(&name_in_history(key)) == Some(&stored)
            }
            None if naming.predates_identities => {
                stored == self.fold.tables.first_born(key)
                    || stored == self.fold.writer.write.into()
                    || self.seen.contains(&stored.into())
            }
            None => true,
        })
    }

    /// Gives a row that comes to its keys the identity that its insert names, or else that of the write.
    pub(super) fn note_arrival(&mut self, place: (&'a Table, &Key), row: &Row, named: &Identity) {
        self.note_insert(place, row, named, false);
    }

    /// A row that an insert is merged into stays as it was born, and answers to that insert's identity too.
    pub(super) fn note_merger(&mut self, place: (&'a Table, &Key), row: &Row, named: &Identity) {
        self.note_insert(place, row, named, true);
    }

    fn note_insert(
        &mut self,
        (table, key): (&'a Table, &Key),
        row: &Row,
        named: &Identity,
        is_merged: bool,
    ) {
        let Some(naming) = &mut self.naming else {
            return;
        };
        let born = named.born.unwrap_or(self.fold.writer.write.into());
        // Later writes from before format 9 can name only the write's id.
        let by_default = match naming.predates_identities {
            true => born,
            false => born.for_values_of(key),
        };
        let keys = match is_merged {
            true => &mut naming.merged,
            false => &mut naming.arrivals,
        };
        keys.insert(key.clone(), (born, None));
        for (referenced, value) in (self.fold.tables).other_values(table, self.fold.position, row) {
            let born = named.value(table, &referenced.columns);
            keys.insert(value, (born.unwrap_or(by_default), Some(key.clone())));
        }
    }

    /// Keeps what a change has named, if the orphan rule may set its row aside.
    pub(super) fn note_named(&mut self, key: &Key, named: &Identity) {
        let may_be_set_aside = self.fold.orphan_rule && self.audience != Audience::Store;
        if let Some(naming) = self.naming.as_mut().filter(|_| may_be_set_aside) {
            naming.written.insert(key.clone(), named.clone());
        }
    }

    /// Has each row whose primary key the part updates take its identity along. Comes after the part's handovers.
    pub(super) fn follow_new_keys(&mut self, part: &OpenedPart) -> Result<()> {
        let (tables, audience, at) = (self.fold.tables, self.audience, self.fold.position);
        let Some(naming) = &mut self.naming else {
            return Ok(());
        };
        let handed = self
            .new_keys
            .iter()
            .map(|(from, to)| (from.clone(), to.clone()));
        for (from, to) in handed.chain(tables.keys_left_by(audience, at, part)) {
            self.fold.note_row(&from);
            let (table, Some(old)) = tables.row_with(&from)? else {
                continue;
            };
            if from == to {
                continue;
            }
            // The author's queued writes name the row by whichever of its names she knew, moved to the new key.
            if let Some((born, _)) = (naming.arrivals.get_mut(&to)).or(naming.merged.get_mut(&to))
                && !naming.predates_identities
            {
                let names = tables.names(audience, &from)?;
                *born = names.born.moved(&from, &to);
                if !names.merged.is_empty() {
                    let moved = names.merged.iter().map(|it| it.moved(&from, &to));
                    naming.taken_along.insert(to.clone(), moved.collect());
                }
            }
            for (_, value) in tables.other_values(table, at, &old) {
                if let Some((born, Some(owner))) = naming.arrivals.get_mut(&value)
                    && *owner == to
                {
                    *born = tables.born(audience, &value)?;
                    naming.following_their_rows.insert(value);
                }
            }
        }
        Ok(())
    }

    /// The identity of a merged row that is being set aside. If the part has written it, that has the parents which its author meant.
    pub(super) fn identity_of_merged(
        &self,
        (table, key): (&'a Table, &Key),
        row: &Row,
    ) -> Result<Option<Identity>> {
        let Some(naming) = &self.naming else {
            return Ok(None);
        };
        let Some(named) = naming.written.get(key) else {
            return naming.former.identity_of((table, row), |_| true).map(Some);
        };
        let (audience, at) = (self.audience, self.fold.position);
        let by_now = |home, key: &Key| Ok(self.names_by_now(naming, home, key)?.born);
        let mut identity =
            (self.fold.tables).identity_of((audience, at), (table, row), |_| false, by_now)?;
        let old = self.rows.get(key).and_then(|it| it.old.as_ref());
        for reference in table.references.iter().filter(|it| it.holds_at(at)) {
            let values = reference.values(row);
            let Some((values, home)) = values.zip(reference.parent_audience(row, audience)) else {
                continue;
            };
            let parent = Key::referenced(reference, &values);
            let is_old = old.and_then(|it| reference.values(it)) == Some(values);
            let born = match named.parent(table, reference, at) {
                Some(born) => born,
                None if is_old => naming.former.born(home, &parent)?,
                None if naming.predates_identities => self.fold.tables.first_born(&parent),
                None => by_now(home, &parent)?,
            };
            identity.name_parent(reference, born);
        }
        Ok(Some(identity))
    }

    /// Comes once the merged rows are final. The rows of a large delete are identified [later](crate::state::removed).
    pub(super) fn identified(&mut self) -> Result<Option<Identified>> {
        let Some(naming) = self.naming.take() else {
            return Ok(None);
        };
        let mut former = BTreeMap::new();
        for (key, edit) in &self.rows {
            let (table, Some(old)) = (&self.catalog.schema()[edit.table], &edit.old) else {
                continue;
            };
            let is_gone = edit.new.is_none() || self.handed_over.contains(key);
            let is_cut = |new| Deleted::references(table, self.fold.position, old, new).is_some();
            // No record is filed of a row that goes to an archive.
            let is_kept = self.set_aside.contains(key) || self.is_archiving && edit.new.is_none();
            if !is_kept && (is_gone || edit.new.iter().any(is_cut)) {
                let are_wanted = |it: &Reference| is_gone || edit.changes_any(&it.columns);
                (table
                    .references
                    .iter()
                    .filter(|it| is_gone && edit.new.is_some() && it.holds_at(self.fold.position)))
                .filter_map(|it| Some(Key::referenced(it, &it.values(old)?)))
                .for_each(|it| self.fold.note_parent(&it));
                former.insert(
                    key.clone(),
                    naming.former.identity_of((table, old), are_wanted)?,
                );
            }
        }
        let mut arrivals = BTreeMap::new();
        for (key, (born, owner)) in naming.arrivals {
            let row = owner.as_ref().unwrap_or(&key);
            let edit = self.rows.get(row);
            // A key that the library has just made has no record, and needs none.
            let is_made =
                born == Born::FIRST && self.is_an_edit && edit.is_some_and(|it| it.old.is_none());
            if !is_made && edit.is_none_or(|it| it.new.is_some()) && !self.removed.contains(row) {
                arrivals.insert(key, born);
            }
        }
        let mut merged = naming.taken_along;
        merged.retain(|key, _| self.rows.get(key).is_some_and(|it| it.new.is_some()));
        for (key, (born, owner)) in naming.merged {
            let edit = self.rows.get(owner.as_ref().unwrap_or(&key));
            let row = edit.and_then(|it| Some((it.table, it.new.as_ref()?)));
            let has_key = |(table, row)| {
                let mut values = self.catalog.referenced_values(table, row);
                owner.is_none() || values.any(|it| it == key)
            };
            if row.is_some_and(has_key) {
                merged.entry(key).or_default().push(born);
            }
        }
        Ok(Some(Identified {
            arrivals,
            merged,
            former,
        }))
    }
}

impl Confirmed<'_> {
    /// Brings the digest, the journal of changed keys and the reference history level with revisions that have been made.
    pub(super) fn account_for_revisions(
        &mut self,
        audience: Audience,
        revisions: &[Revision],
    ) -> Result<()> {
        let (tables, position) = (self.fold.tables, self.origin.position);
        let digest = self.digests.of(audience);
        revisions.iter().for_each(|it| digest.follow_version(it));
        let of_borns = || revisions.iter().filter(|it| it.row.table == born::TABLE);
        if of_borns().next().is_none() {
            return Ok(());
        }
        let keys = of_borns().map(|it| &it.row.key);
        (self.changes).note_borns(tables.connection(), (audience, position), keys)?;

        // A circle that is folded later must find each parent's `Born` as it was. A reference that has been dropped counts too.
        let schema = tables.catalog().schema();
        let crosses = |(key, _): &(Key, _)| {
            let mut references = key.table(schema).referenced_by.iter();
            audience == Audience::Store && references.any(|&id| can_cross(schema, id))
        };
        let reborn = revisions.iter().filter_map(born::reborn_by).filter(crosses);
        let reborn = Vec::from_iter(reborn.map(|(key, it)| (name_in_history(&key), it)));
        if reborn.is_empty() {
            return Ok(());
        }
        let pages = (reborn.chunks(EVENTS_IN_A_PAGE)).map(|it| HistoryPage::Reborn(it.to_vec()));
        ReferenceHistory(tables.connection()).append_all(position, pages)
    }
}
