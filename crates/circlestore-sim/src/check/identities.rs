//! Which row has each key, found by following the oracle's rows through every entry.
//!
//! A part names each row and parent that its author saw by a number, its `born`. If the row under that key has another,
//! the oracle is given the part with a key that no row has. The story of tokens checks that writers name the right ones.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Value};
use circlestore_protocol::codec::encode;
use circlestore_rows::{
    Identity, OpenedPart, RowChange, WritePurpose,
    schema::{Collation, KeyColumn, TableId},
};
use serde::Deserialize;
use serde_json::Value as Json;

use super::{
    expected::{ExpectedState, Opened},
    numbering::{Numbered, Numbering},
};
use crate::catalog::{ModelReference, ModelRow, ModelTable};

/// What a text key ends with once it is to name no row.
pub const GONE: &str = " (gone)";

/// A table's number, an audience, and a key as an SQL literal.
pub type Place = (usize, Audience, String);
type Born = u64;
/// A reference as parts name it: its parent's table, and a hash of its own columns' numbers.
type Link = (usize, u32);

/// The row that a change means, and its parents. Whatever is left out means any.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Meant {
    pub born: Option<Born>,
    parents: BTreeMap<Link, Born>,
}

/// What each of a write's changes means, by its row and by whether it is an insert.
pub type Meanings = BTreeMap<(Place, bool), Meant>;

#[derive(Default)]
pub struct ModelIdentities {
    /// The rows that there are.
    holders: BTreeMap<Place, Meant>,
    /// The inserts that have been merged into them. Their authors' queued writes name those.
    merged: BTreeSet<(Place, Born)>,
    /// What a row was before the entry at a position took it, nulled a reference of it or kept it as a conflict.
    kept: BTreeMap<(Place, u64), Meant>,
}

pub fn literal(id: &Value) -> String {
    (id.as_text()).map_or_else(|| id.to_json().to_string(), |it| format!("'{it}'"))
}

pub fn key_of<'c>(table: &ModelTable, change: &'c RowChange) -> Option<&'c Value> {
    match change {
        RowChange::Insert { values, .. } => table.key_among(values),
        RowChange::Update { key, .. } | RowChange::Delete { key, .. } => key.first(),
    }
}

fn is_an_insert(change: &RowChange) -> bool {
    matches!(change, RowChange::Insert { .. })
}

/// For a change in the numbers of parts.
fn place_of(numbering: &Numbering, audience: Audience, change: &RowChange) -> Option<Place> {
    let number = usize::from(change.table().0);
    let table = numbering.numbered(number)?;
    let key = match change {
        RowChange::Insert { values, .. } => {
            values.get(table.place_in_inserts(table.number_of(table.table.key())?))
        }
        RowChange::Update { key, .. } | RowChange::Delete { key, .. } => key.first(),
    };
    Some((number, audience, literal(key?)))
}

fn link_of(numbering: &Numbering, table: &Numbered, reference: &ModelReference) -> Option<Link> {
    let mut columns = reference.audience.iter().chain([&reference.column]);
    let hash = columns.try_fold(0_u32, |hash, name| {
        Some(
            hash.wrapping_mul(2053)
                .wrapping_add(table.number_of(name)? as u32 + 1),
        )
    });
    Some((numbering.named(&reference.parent)?.0, hash?))
}

/// The bytes by which the protocol names a primary key.
pub fn key_bytes(numbering: &Numbering, (number, audience, id): &Place) -> Vec<u8> {
    let id = id
        .parse()
        .map_or_else(|_| id.trim_matches('\'').into(), Value::Integer);
    let mut bytes = encode(&TableId(*number as u16));
    let Some(table) = numbering.numbered(*number) else {
        return bytes;
    };
    for (name, value) in [
        ("audience", audience.to_string().into()),
        (table.table.key(), id),
    ] {
        if let Some(column) = table.number_of(name) {
            let collation = Collation::Binary;
            bytes.extend(encode(&(KeyColumn { column, collation }, value)));
        }
    }
    bytes
}

fn hash_of(numbering: &Numbering, place: &Place) -> Born {
    let hash = blake3::hash(&key_bytes(numbering, place));
    Born::from_le_bytes(std::array::from_fn(|it| hash.as_bytes()[it]))
}

impl From<&Identity> for Meant {
    fn from(identity: &Identity) -> Self {
        #[derive(Deserialize)]
        struct Parent {
            table: usize,
            columns: u32,
            born: Option<[u8; 8]>,
        }
        let sent = serde_json::json!(identity);
        let parents = Vec::<Parent>::deserialize(&sent["parents"]).expect("parts name parents so");
        let named = |it: Parent| {
            (
                (it.table, it.columns),
                it.born.map_or(0, Born::from_le_bytes),
            )
        };
        Self {
            born: (identity.born).map(|it| Born::from_le_bytes(circlestore::WriteId::from(it).0)),
            parents: parents.into_iter().map(named).collect(),
        }
    }
}

/// The key that each row had, by the key to which the write updates it.
fn former_keys(numbering: &Numbering, write: &Opened) -> BTreeMap<Place, Place> {
    let mut keys = BTreeMap::new();
    for (&audience, part) in &write.parts {
        let Some(part) = part else { continue };
        let place_at =
            |index: u32| place_of(numbering, audience, part.changes.get(index as usize)?);
        let additions = &part.terms.additions;
        let pairs = additions.rekeyed.iter();
        keys.extend(pairs.filter_map(|&(from, to)| place_at(to).zip(place_at(from))));
        for it in &additions.handovers.rows {
            let place = |key: &[Value]| (usize::from(it.table.0), audience, literal(&key[0]));
            keys.insert(place(&it.to), place(&it.from));
        }
    }
    keys
}

impl ModelIdentities {
    /// A store's first rows have 0.
    pub fn new(numbering: &Numbering, first: &ExpectedState) -> Self {
        let mut identities = Self::default();
        identities.hold(numbering, first, |_| 0);
        identities
    }

    fn hold(
        &mut self,
        numbering: &Numbering,
        state: &ExpectedState,
        mut born_of: impl FnMut(&Place) -> Born,
    ) {
        let place_of =
            |row: &ModelRow| Some((numbering.named(&row.table)?.0, row.audience, row.id.clone()));
        let rows = Vec::from_iter(state.rows.iter().filter_map(|it| Some((place_of(it)?, it))));
        let holder = |place: &Place, born| {
            (
                place.clone(),
                Meant {
                    born: Some(born),
                    ..Meant::default()
                },
            )
        };
        self.holders = rows.iter().map(|(it, _)| holder(it, born_of(it))).collect();
        for (place, row) in rows {
            let parents = self.parents_of(numbering, row);
            self.holders.entry(place).or_default().parents = parents;
        }
    }

    /// `spelled` has the changes that the parts of `sent` only name, after those that they carry.
    pub fn meanings(&self, numbering: &Numbering, sent: &Opened, spelled: &Opened) -> Meanings {
        let mut meanings = Meanings::new();
        for (&audience, part) in &spelled.parts {
            let Some(part) = part else { continue };
            let carried = sent.parts[&audience]
                .as_ref()
                .map_or(0, |it| it.changes.len());
            let kept_at = match &part.terms.purpose {
                WritePurpose::Undo(it) => it.position.0,
                WritePurpose::Restore(Some(it)) => it.position.0,
                _ => 0,
            };
            for (index, (change, named)) in part
                .changes
                .iter()
                .zip(part.identities.changes.iter())
                .enumerate()
            {
                if let Some(place) = place_of(numbering, audience, change) {
                    let meant = if index < carried {
                        named.into()
                    } else {
                        self.kept(&place, kept_at)
                    };
                    meanings.insert((place, is_an_insert(change)), meant);
                }
            }
        }
        meanings
    }

    /// A row that a late delete has missed is filed under that write, and had left before.
    pub fn kept(&self, place: &Place, position: u64) -> Meant {
        let mut earlier = self
            .kept
            .range((place.clone(), 0)..=(place.clone(), position));
        earlier
            .next_back()
            .map(|it| it.1.clone())
            .unwrap_or_default()
    }

    /// Conflicts are filed again at another position.
    pub fn carry_over(&mut self, audience: Audience, from: u64, to: u64) {
        let carried = self
            .kept
            .iter()
            .filter(|((place, at), _)| (place.1, *at) == (audience, from));
        for (place, meant) in Vec::from_iter(carried.map(|(key, it)| (key.0.clone(), it.clone()))) {
            self.kept.entry((place, to)).or_insert(meant);
        }
    }

    /// Whether a write updates or deletes under this key, and means another row than has it.
    pub fn misses(&self, meanings: &Meanings, place: &Place) -> bool {
        let meant = meanings.get(&(place.clone(), false));
        self.is_another(place, meant.and_then(|it| it.born))
    }

    /// Whether the key has a row, and that is not the one which is named.
    pub fn is_another(&self, place: &Place, named: Option<Born>) -> bool {
        let held = self.holders.get(place).and_then(|it| it.born);
        (held.zip(named)).is_some_and(|(held, named)| {
            held != named && !self.merged.contains(&(place.clone(), named))
        })
    }

    /// Has these changes, which are in the oracle's numbers, name no row where they mean one that is gone. Says whether any did.
    pub fn misdirect(
        &self,
        (numbering, state): (&Numbering, &ExpectedState),
        (audience, meanings): (Audience, &Meanings),
        changes: &mut [RowChange],
    ) -> bool {
        let mut has_missed = false;
        let mut miss = |id: &mut Value| {
            has_missed = true;
            *id = match &*id {
                Value::Integer(number) => Value::Integer(i64::MIN + number.abs()),
                other => format!("{}{GONE}", other.as_text().unwrap_or_default()).into(),
            };
        };
        for change in changes {
            let table = state.catalog.tables.get(usize::from(change.table().0));
            let Some((table, (number, numbered))) =
                table.and_then(|it| Some((it, numbering.named(&it.name)?)))
            else {
                continue;
            };
            let place = (
                number,
                audience,
                key_of(table, change).map(literal).unwrap_or_default(),
            );
            let Some(meant) = meanings.get(&(place.clone(), is_an_insert(change))) else {
                continue;
            };
            let (key, mut written): (_, BTreeMap<_, _>) = match change {
                RowChange::Insert { values, .. } => (
                    None,
                    table
                        .plain_columns()
                        .map(|it| &it.name)
                        .zip(values)
                        .collect(),
                ),
                RowChange::Update { key, values, .. } => {
                    let named = values
                        .iter_mut()
                        .filter_map(|it| Some((&table.columns.get(it.0)?.name, &mut it.1)));
                    (key.first_mut(), named.collect())
                }
                RowChange::Delete { key, .. } => (key.first_mut(), BTreeMap::new()),
            };
            key.filter(|_| self.is_another(&place, meant.born))
                .map(&mut miss);
            for reference in &table.references {
                let home = match &reference.audience {
                    None => Some(Audience::Store),
                    Some(column) if column == "audience" => Some(audience),
                    Some(column) => written
                        .get(column)
                        .and_then(|it| it.as_text()?.parse().ok()),
                };
                if let Some((home, link)) = home.zip(link_of(numbering, numbered, reference))
                    && let Some(id) = written.get_mut(&reference.column)
                    && self.will_be_another(
                        meanings,
                        (link.0, home, literal(id)),
                        meant.parents.get(&link),
                    )
                {
                    miss(id);
                }
            }
        }
        has_missed
    }

    /// The same as [`Self::is_another`], once the write has applied.
    fn will_be_another(&self, meanings: &Meanings, place: Place, named: Option<&Born>) -> bool {
        let is_deleted = meanings.contains_key(&(place.clone(), false));
        match meanings.get(&(place.clone(), true)) {
            Some(inserted) if is_deleted || !self.holders.contains_key(&place) => {
                named.is_some_and(|it| Some(*it) != inserted.born)
            }
            _ => self.is_another(&place, named.copied()),
        }
    }

    /// `applied` has only the parts of the write that applied. Returns the keys that have passed from one row to another.
    pub fn follow(
        &mut self,
        numbering: &Numbering,
        (position, applied): (u64, &Opened),
        meanings: &Meanings,
        after: &ExpectedState,
    ) -> BTreeSet<Place> {
        let (before, own) = (
            std::mem::take(&mut self.holders),
            Born::from_le_bytes(applied.id.0),
        );
        let former_keys = former_keys(numbering, applied);
        let inserted = |place: &Place| {
            let insert = meanings.get(&(place.clone(), true));
            insert
                .filter(|_| applied.parts.contains_key(&place.1))
                .map(|it| it.born.unwrap_or(own))
        };
        let (mut passed, mut merged) = (BTreeSet::new(), std::mem::take(&mut self.merged));
        // A row that gets a new key still answers to the inserts that were merged into it.
        let mut taken_along = Vec::new();
        for (to, from) in former_keys.iter().filter(|(to, from)| to != from) {
            let shift = hash_of(numbering, from) ^ hash_of(numbering, to);
            let inserts = merged.iter().filter(|it| it.0 == *from);
            taken_along.extend(inserts.map(|it| (to.clone(), it.1 ^ shift)));
        }
        self.hold(numbering, after, |place| {
            let held = before.get(place).and_then(|it| it.born);
            let is_free = held.is_none()
                || meanings.contains_key(&(place.clone(), false))
                || former_keys.values().any(|it| it == place);
            let moved = |from: &Place| {
                let born = before.get(from).and_then(|it| it.born).unwrap_or_default();
                born ^ hash_of(numbering, from) ^ hash_of(numbering, place)
            };
            let arrival = former_keys
                .get(place)
                .filter(|it| *it != place)
                .map(moved)
                .or(inserted(place));
            merged.extend(arrival.filter(|_| !is_free).map(|it| (place.clone(), it)));
            let born = arrival.filter(|_| is_free).or(held).unwrap_or_default();
            passed.extend(held.filter(|it| *it != born).map(|_| place.clone()));
            born
        });
        merged.retain(|(place, _)| self.holders.contains_key(place) && !passed.contains(place));
        taken_along.retain(|(place, _)| self.holders.contains_key(place));
        merged.extend(taken_along);
        self.merged = merged;
        for (place, was) in before
            .iter()
            .filter(|(place, was)| self.holders.get(place) != Some(was))
        {
            self.kept.insert((place.clone(), position), was.clone());
        }
        // A row that the write has written may have been set aside at once, or its insert may have lost.
        for ((place, is_an_insert), meant) in meanings
            .iter()
            .filter(|it| !self.holders.contains_key(&it.0.0))
        {
            if *is_an_insert || before.contains_key(place) {
                let kept = self.kept.entry((place.clone(), position)).or_default();
                if *is_an_insert && !before.contains_key(place) {
                    kept.born = meant.born.or(Some(own));
                }
                kept.parents.extend(
                    meant
                        .parents
                        .iter()
                        .filter(|_| applied.parts.contains_key(&place.1)),
                );
            }
        }
        passed
    }

    /// A circle's row or reference has returned with its parent.
    pub fn follow_return(
        &mut self,
        numbering: &Numbering,
        meanings: &Meanings,
        after: &ExpectedState,
    ) {
        let before = std::mem::take(&mut self.holders);
        self.hold(numbering, after, |place| {
            let meant = before.get(place).or(meanings.get(&(place.clone(), true)));
            meant.and_then(|it| it.born).unwrap_or_default()
        });
    }

    fn parents_of(&self, numbering: &Numbering, row: &ModelRow) -> BTreeMap<Link, Born> {
        let Some((_, table)) = numbering.named(&row.table) else {
            return BTreeMap::new();
        };
        let named = |reference| {
            let link = link_of(numbering, table, reference)?;
            let (home, id) = table.table.parent_of(row, reference)?;
            Some((link, self.holders.get(&(link.0, home, id))?.born?))
        };
        table.table.references.iter().filter_map(named).collect()
    }
}

impl ModelTable {
    /// The audience and the key that a row's reference names, unless it is NULL.
    pub(super) fn parent_of(
        &self,
        row: &ModelRow,
        reference: &ModelReference,
    ) -> Option<(Audience, String)> {
        let cells: Json = serde_json::from_str(&row.values).ok()?;
        let cell = |name: &str| cells.get(self.columns.iter().position(|it| it.name == name)?);
        let home = match &reference.audience {
            Some(column) => cell(column)?.as_str()?.parse().ok()?,
            None => Audience::Store,
        };
        let id = cell(&reference.column).filter(|it| !it.is_null())?;
        Some((home, id.to_string().replace('"', "'")))
    }
}

/// The children that a part's author saw under the rows that it replaces, and left as they were.
pub fn children_seen(part: &OpenedPart) -> BTreeSet<Vec<u8>> {
    let sent = serde_json::json!(part.terms.additions.handovers);
    BTreeSet::deserialize(&sent["children_seen"]).expect("parts list them so")
}
