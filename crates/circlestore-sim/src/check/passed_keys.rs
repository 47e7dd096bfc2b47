//! Which keys have passed to other rows, found by comparing the oracle's rows before and after every entry.
//!
//! A part whose author had not seen that means a row that is gone. The oracle is given it with a key that no row has.

use std::collections::BTreeMap;

use circlestore::{Audience, Value, WriteId};
use circlestore_rows::{OpenedPart, RowChange, WritePurpose};
use serde_json::Value as Json;

use super::{
    expected::{ExpectedState, Opened},
    numbering::Numbering,
    versions::cells,
};
use crate::catalog::{ModelRow, ModelTable};

/// What a text key ends with once it is to name no row.
pub const GONE: &str = " (gone)";

/// A table's number, an audience, and a key as an SQL literal.
type Place = (usize, Audience, String);
type Cells = BTreeMap<usize, Json>;

struct Departure {
    position: u64,
    /// What the row held, unless it has taken another key or a migration has removed it.
    cells: Option<Cells>,
    new_key: Option<Place>,
    /// Those of its key at that time.
    row: u64,
    passed_by: Option<[WriteId; 2]>,
}

#[derive(Default)]
struct KeyPast {
    departures: Vec<Departure>,
    /// Which of its rows has it. The first is 0.
    row: u64,
    /// Whether readers remember the key beyond the retention.
    is_remembered: bool,
    /// Where its row left, if that is forgotten and is all that they remember.
    forgotten: Option<u64>,
    /// The write that last passed it to another row, and the one that last brought that row.
    passed_by: Option<[WriteId; 2]>,
    /// Where it last passed, if that was from a deleted row to one that the same write inserted.
    replaced_at: Option<u64>,
}

/// What a part has missed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Missed {
    Nothing,
    APassing,
    /// One that may have been an app's way of editing the row. An edit then loses.
    AReplacement,
}

#[derive(Default)]
pub struct ModelKeys(BTreeMap<Place, KeyPast>);

fn literal(id: &Value) -> String {
    (id.as_text()).map_or_else(|| id.to_json().to_string(), |it| format!("'{it}'"))
}

/// Each key that the write updates, by the key that it was.
fn new_keys(numbering: &Numbering, write: &Opened) -> BTreeMap<Place, Place> {
    let mut keys = BTreeMap::new();
    for (&audience, part) in &write.parts {
        let Some(part) = part else { continue };
        let place_of = |index: u32| {
            let change = part.changes.get(index as usize)?;
            let number = usize::from(change.table().0);
            let id = key_of(&numbering.numbered(number)?.table, change)?;
            Some((number, audience, literal(id)))
        };
        let additions = &part.terms.additions;
        let pairs = additions.rekeyed.iter();
        keys.extend(pairs.filter_map(|&(from, to)| place_of(from).zip(place_of(to))));
        for it in &additions.handovers.rows {
            let place = |key: &[Value]| (usize::from(it.table.0), audience, literal(&key[0]));
            keys.insert(place(&it.from), place(&it.to));
        }
    }
    keys
}

fn key_of<'c>(table: &ModelTable, change: &'c RowChange) -> Option<&'c Value> {
    match change {
        RowChange::Insert { values, .. } => table.key_among(values),
        RowChange::Update { key, .. } | RowChange::Delete { key, .. } => key.first(),
    }
}

/// Whether a key that the part gives to another row has more children that it leaves alone than its author saw.
pub fn meets_an_unseen_child(
    (numbering, state): (&Numbering, &ExpectedState),
    (audience, part): (Audience, &OpenedPart),
) -> bool {
    let (handovers, tables) = (&part.terms.additions.handovers, &state.catalog.tables);
    let is_handed_over = |parent: &str, id: &Json| {
        handovers.rows.iter().any(|it| {
            let table = numbering.numbered(usize::from(it.table.0));
            table.is_some_and(|it| it.table.name == parent) && it.to[0].to_json() == *id
        })
    };
    let is_changed = |row: &ModelRow| {
        part.changes.iter().any(|change| {
            let table = tables.get(usize::from(change.table().0));
            table.is_some_and(|it| {
                it.name == row.table && key_of(it, change).map(literal).as_ref() == Some(&row.id)
            })
        })
    };
    let is_a_child = |row: &&ModelRow| {
        let values: Vec<Json> = serde_json::from_str(&row.values).unwrap_or_default();
        tables
            .iter()
            .filter(|it| it.name == row.table)
            .any(|table| {
                let values =
                    BTreeMap::from_iter(table.columns.iter().map(|it| &it.name).zip(&values));
                table.references.iter().any(|it| {
                    let home = it
                        .audience
                        .as_ref()
                        .map_or(Some("store"), |it| values.get(it)?.as_str());
                    home == Some(&audience.to_string())
                        && values
                            .get(&it.column)
                            .is_some_and(|id| is_handed_over(&it.parent, id))
                })
            })
    };
    let own =
        (state.rows.iter()).filter(|it| !handovers.rows.is_empty() && it.audience == audience);
    own.filter(is_a_child).filter(|it| !is_changed(it)).count() > handovers.count_children_seen()
}

impl ModelKeys {
    pub fn forget(&mut self, audience: Audience, through: u64) {
        for ((.., key), past) in self.0.iter_mut().filter(|it| it.0.1 == audience) {
            let forgotten = past.departures.extract_if(.., |it| it.position <= through);
            let is_a_uuid = key.split('-').map(str::len).eq([9, 4, 4, 4, 13]);
            if let Some(last) = forgotten
                .last()
                .filter(|_| !past.is_remembered && !is_a_uuid)
            {
                past.forgotten = Some(last.position);
            }
        }
    }

    /// `write` has only the parts that applied.
    pub fn follow(
        &mut self,
        numbering: &Numbering,
        (position, write): (u64, &Opened),
        before: &ExpectedState,
        after: &ExpectedState,
    ) {
        let by_place = |state: &ExpectedState| {
            BTreeMap::from_iter(state.rows.iter().filter_map(|row| {
                let (number, _) = numbering.named(&row.table)?;
                Some(((number, row.audience, row.id.clone()), row.clone()))
            }))
        };
        let cells_of = |row: &ModelRow| Some(cells(numbering.named(&row.table)?.1, row));
        let (old, new, new_keys) = (
            by_place(before),
            by_place(after),
            new_keys(numbering, write),
        );
        // A key that is handed to itself goes from a deleted row to an inserted one.
        let updated = || new_keys.iter().filter(|it| it.0 != it.1);
        let former_key = |place: &Place| updated().find(|it| it.1 == place).map(|it| it.0);
        let is_handed_over = |it: &Place| new_keys.contains_key(it) || former_key(it).is_some();
        for (place, row) in old
            .iter()
            .filter(|it| !new.contains_key(it.0) || is_handed_over(it.0))
        {
            let new_key = new_keys.get(place).filter(|it| *it != place).cloned();
            let cells = cells_of(row).filter(|_| new_key.is_none() && write.migration.is_none());
            let past = self.0.entry(place.clone()).or_default();
            past.departures.push(Departure {
                position,
                cells,
                new_key,
                row: past.row,
                passed_by: past.passed_by,
            });
        }
        let arrivals = new
            .iter()
            .filter(|it| !old.contains_key(it.0) || is_handed_over(it.0));
        for (place, row) in arrivals {
            let Some(Some(part)) = write
                .parts
                .get(&place.1)
                .filter(|_| write.migration.is_none())
            else {
                continue;
            };
            let own = match former_key(place) {
                Some(from) => self.departure_for(place, from, position),
                None => self.departure_of(place, part, (position, cells_of(row))),
            };
            let past = self.0.entry(place.clone()).or_default();
            let last = past.departures.last();
            let forgotten = past.forgotten.take();
            let is_another = match (last, forgotten, &part.terms.purpose) {
                (Some(last), ..) => own != Some(last.position),
                (None, None, _) => past.is_remembered,
                (None, Some(at), WritePurpose::Restore(it)) => {
                    it.as_ref().is_some_and(|it| it.position.0 != at)
                }
                (None, Some(_), _) => true,
            };
            past.is_remembered |= forgotten.is_some();
            if is_another {
                let own = past.departures.iter().find(|it| Some(it.position) == own);
                past.row = own.map_or(position, |it| it.row);
            }
            let merges = row.table.starts_with("upsert_") && former_key(place).is_none();
            if is_another && !merges {
                past.replaced_at = (new_keys.get(place) == Some(place)).then_some(position);
            }
            past.passed_by = match is_another && !merges {
                true => Some([write.id; 2]),
                false => past.passed_by.map(|[first, _]| [first, write.id]),
            };
            let is_back = own.is_some() || part.terms.purpose == WritePurpose::Restore(None);
            past.is_remembered |= is_another || is_back && after.catalog.has_fixed_key(row);
        }
    }

    /// Where a row left this key that has gone from one key to the next since, and now comes `from` the last of them.
    fn departure_for(&self, place: &Place, from: &Place, now: u64) -> Option<u64> {
        let key_left_now = |first: &Departure| {
            let (mut key, mut since) = (first.new_key.clone()?, first.position);
            loop {
                let next = (self.0.get(&key)?.departures.iter()).find(|it| it.position > since)?;
                if next.position == now {
                    return Some(key);
                }
                (key, since) = (next.new_key.clone()?, next.position);
            }
        };
        let mut departures = self.0.get(place)?.departures.iter();
        Some(
            departures
                .rfind(|it| key_left_now(it).as_ref() == Some(from))?
                .position,
        )
    }

    /// Where a row that is inserted had left this key.
    fn departure_of(
        &self,
        place: &Place,
        part: &OpenedPart,
        (now, cells): (u64, Option<Cells>),
    ) -> Option<u64> {
        let (departures, cells) = (&self.0.get(place)?.departures, cells?);
        let purpose = &part.terms.purpose;
        let undone = match purpose {
            WritePurpose::Undo(it) => Some(it.position.0),
            WritePurpose::Restore(Some(it)) => Some(it.position.0),
            _ => None,
        };
        // Only the columns that the table had both times can be compared.
        let is_equal = |old: &Cells| {
            old.iter()
                .all(|(id, it)| cells.get(id).is_none_or(|new| new == it))
        };
        let equal = || {
            departures
                .iter()
                .rfind(|it| it.position < now && it.cells.as_ref().is_some_and(is_equal))
        };
        let named = departures.iter().find(|it| Some(it.position) == undone);
        let is_a_migrations = |it: &&Departure| it.cells.is_none() && it.new_key.is_none();
        let is_named = |it: &&Departure| {
            (it.passed_by).map_or(departures.len() == 1, |[by, _]| {
                part.terms.additions.seen.contains(&by)
            })
        };
        let of_a_migration = (departures.iter().filter(is_a_migrations).rfind(is_named))
            .filter(|_| *purpose == WritePurpose::Restore(None));
        Some(named.or(of_a_migration).or_else(equal)?.position)
    }

    /// Has these changes, which are in the oracle's numbers, name no row where their `part` means one that is gone.
    pub fn misdirect(
        &self,
        (numbering, state): (&Numbering, &ExpectedState),
        (audience, part): (Audience, &OpenedPart),
        changes: &mut [RowChange],
    ) -> Missed {
        let mut missed = Missed::Nothing;
        let mut misdirect = |table: &str, home: Audience, id: &mut Value| {
            let past = numbering
                .named(table)
                .and_then(|it| self.0.get(&(it.0, home, literal(id))));
            let is_seen =
                |it: &WriteId| part.after.contains(it) || part.terms.additions.seen.contains(it);
            let knows = |by: Option<[WriteId; 2]>| by.is_none_or(|it| it.iter().any(is_seen));
            let has_seen_none = part.after.is_empty() && part.terms.additions.seen.is_empty();
            let row_meant = |past: &KeyPast| {
                let hers = past
                    .departures
                    .iter()
                    .rfind(|it| home == audience && knows(it.passed_by));
                hers.map(|it| it.row).or(has_seen_none.then_some(0))
            };
            if past.is_some_and(|it| !knows(it.passed_by) && row_meant(it) != Some(it.row))
                && state
                    .rows
                    .iter()
                    .any(|it| it.key() == (home, table, &literal(id)))
            {
                let is_replaced = |past: &KeyPast| {
                    (past.departures.iter()).any(|it| Some(it.position) == past.replaced_at)
                };
                missed = missed.max(match home == audience && past.is_some_and(is_replaced) {
                    true => Missed::AReplacement,
                    false => Missed::APassing,
                });
                *id = match &*id {
                    Value::Integer(number) => Value::Integer(i64::MIN + number.abs()),
                    other => format!("{}{GONE}", other.as_text().unwrap_or_default()).into(),
                };
            }
        };
        for change in changes {
            let Some(table) = state.catalog.tables.get(usize::from(change.table().0)) else {
                continue;
            };
            let id = key_of(table, change).map(literal).unwrap_or_default();
            let mut stored = state
                .rows
                .iter()
                .find(|it| it.key() == (audience, &table.name, &id));
            let (key, mut written): (_, BTreeMap<_, _>) = match change {
                RowChange::Insert { values, .. } => {
                    stored.take_if(|_| !table.name.starts_with("upsert_"));
                    (
                        None,
                        table
                            .plain_columns()
                            .map(|it| &it.name)
                            .zip(values)
                            .collect(),
                    )
                }
                RowChange::Update { key, values, .. } => {
                    let named = values
                        .iter_mut()
                        .filter_map(|it| Some((&table.columns.get(it.0)?.name, &mut it.1)));
                    (key.first_mut(), named.collect())
                }
                RowChange::Delete { key, .. } => (key.first_mut(), BTreeMap::new()),
            };
            key.into_iter()
                .for_each(|it| misdirect(&table.name, audience, it));
            let stored: Vec<Json> = stored
                .and_then(|it| serde_json::from_str(&it.values).ok())
                .unwrap_or_default();
            let stored = BTreeMap::from_iter(table.columns.iter().map(|it| &it.name).zip(stored));
            for reference in &table.references {
                let home = match &reference.audience {
                    None => Some(Audience::Store),
                    Some(column) if column == "audience" => Some(audience),
                    Some(column) => written
                        .get(column)
                        .and_then(|it| it.as_text()?.parse().ok()),
                };
                let mut columns = reference.audience.iter().chain([&reference.column]);
                let is_new = columns.any(|it| {
                    written
                        .get(it)
                        .is_some_and(|new| stored.get(it) != Some(&new.to_json()))
                });
                if let (true, Some(home), Some(id)) =
                    (is_new, home, written.get_mut(&reference.column))
                {
                    misdirect(&reference.parent, home, id);
                }
            }
        }
        missed
    }
}
