//! A naive statement of the fold, by scans of whole tables in memory. It shares no logic with the
//! real one.

use std::collections::{BTreeMap, BTreeSet};

use circlestore_protocol::{Audience, WriteId};
use circlestore_rows::{Loss, OpenedPart, RowChange, Value};

use crate::device::Entry;

/// Every table has the columns `id, claim, first, second, n`. `first` and `second` may be
/// references.
pub const COLUMNS: usize = 5;
const CLAIM: usize = 1;
const N: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Home {
    Store,
    Circle,
    Either,
}

/// The parent's table, the parent's column, and the delete action.
pub type Reference = (usize, usize, &'static str);
const CASCADE: &str = "CASCADE";
const SET_NULL: &str = "SET NULL";
const RESTRICT: &str = "NO ACTION";

pub const TABLES: [(&str, Home, &[Reference]); 9] = [
    ("patient", Home::Store, &[(0, 0, SET_NULL)]),
    ("visit", Home::Store, &[(0, 0, RESTRICT), (2, 0, CASCADE)]),
    ("ward", Home::Store, &[(1, 0, CASCADE)]),
    ("note", Home::Circle, &[(1, 0, CASCADE), (3, 0, CASCADE)]),
    ("vital", Home::Circle, &[(3, 0, CASCADE), (0, 0, SET_NULL)]),
    ("drug", Home::Circle, &[(0, 0, SET_NULL)]),
    ("dose", Home::Circle, &[(5, 0, RESTRICT), (5, 0, CASCADE)]),
    ("bed", Home::Circle, &[(2, CLAIM, CASCADE)]),
    ("task", Home::Either, &[(0, 0, CASCADE), (8, 0, CASCADE)]),
];

pub fn schema(tables: usize) -> String {
    let create = |&(name, home, references): &(&str, Home, &[Reference])| {
        let (column, prefix) = match home {
            Home::Store => ("", ""),
            Home::Circle => (
                "audience TEXT NOT NULL REFERENCES circlestore_circles,",
                "audience, ",
            ),
            Home::Either => (
                "audience TEXT NOT NULL REFERENCES circlestore_audiences,",
                "audience, ",
            ),
        };
        let foreign = references.iter().zip(["first", "second"]).map(|(&(parent, key, action), column)| {
            let prefix = if TABLES[parent].1 == Home::Store { "" } else { prefix };
            let (parent, key) = (TABLES[parent].0, ["id", "claim"][key]);
            format!(", FOREIGN KEY ({prefix}{column}) REFERENCES {parent} ({prefix}{key}) ON DELETE {action}")
        });
        format!(
            "CREATE TABLE {name} (id TEXT COLLATE NOCASE, claim TEXT COLLATE NOCASE, first TEXT, second TEXT,
             n INTEGER CHECK (n > 0), {column} PRIMARY KEY ({prefix}id), UNIQUE ({prefix}claim) {});",
            foreign.collect::<String>()
        )
    };
    TABLES[..tables].iter().map(create).collect()
}

/// A table and a row.
type Row = (usize, Vec<Value>);

fn same(a: &Value, b: &Value) -> bool {
    a.as_text()
        .zip(b.as_text())
        .is_some_and(|(a, b)| a.eq_ignore_ascii_case(b))
}

fn links((table, row): &Row) -> impl Iterator<Item = (usize, Reference)> {
    (2..)
        .zip(TABLES[*table].2.iter().copied())
        .filter(|(column, _)| !row[*column].is_null())
}

/// Whether one of `rows` is the parent that this value names.
fn names(rows: &[Row], (parent, key, _): Reference, value: &Value) -> bool {
    rows.iter()
        .any(|(table, row)| *table == parent && same(&row[key], value))
}

#[derive(Clone, Default)]
pub struct State {
    pub rows: Vec<Row>,
    lost: BTreeSet<WriteId>,
}

#[derive(Clone, Default)]
pub struct Model(pub BTreeMap<Audience, State>);

impl Model {
    /// The losses that each part may be given: none if it applies, and two where it breaks both
    /// CHECK and UNIQUE.
    pub fn fold(&mut self, entry: &Entry, orphan_rule: bool) -> BTreeMap<Audience, Vec<Loss>> {
        let store_before = self.0[&Audience::Store].rows.clone();
        let mut verdicts = BTreeMap::<_, Vec<_>>::new();
        for audience in self.0.keys().copied().collect::<Vec<_>>() {
            let (store, state) = (&self.0[&Audience::Store], &self.0[&audience]);
            let store_rows =
                (audience != Audience::Store).then_some((&store_before[..], &store.rows[..]));
            let fold =
                |changes: &[RowChange]| fold_part(&state.rows, changes, store_rows, orphan_rule);
            let part = entry
                .parts
                .iter()
                .find(|part| part.0 == audience)
                .and_then(|part| part.1.as_ref());
            let store_lost = verdicts
                .get(&Audience::Store)
                .is_some_and(|losses| !losses.is_empty());
            let result = part.map(|OpenedPart { changes, after, .. }| {
                if entry.withdrawn || store_lost {
                    Err(vec![Loss::AnotherPartLost])
                } else if after
                    .iter()
                    .any(|id| store.lost.contains(id) || state.lost.contains(id))
                {
                    Err(vec![Loss::DependsOnLostWrite])
                } else {
                    fold(changes)
                }
            });
            let rows = result
                .clone()
                .and_then(Result::ok)
                .unwrap_or_else(|| fold(&[]).unwrap());
            let state = self.0.get_mut(&audience).unwrap();
            state.rows = rows;
            state
                .lost
                .extend(matches!(result, Some(Err(_))).then_some(entry.id));
            verdicts.extend(result.map(|result| (audience, result.err().unwrap_or_default())));
        }
        verdicts
    }
}

/// For a circle, `store` is the store's rows before and after the write.
fn fold_part(
    before: &[Row],
    changes: &[RowChange],
    store: Option<(&[Row], &[Row])>,
    orphan_rule: bool,
) -> Result<Vec<Row>, Vec<Loss>> {
    let mut rows = with_changes(before, changes)?;
    let ever = [before, &rows].concat();
    let crosses = |reference: Reference| store.filter(|_| TABLES[reference.0].1 == Home::Store);
    let existed = |reference, value: &Value| match crosses(reference) {
        Some((before, after)) => names(before, reference, value) || names(after, reference, value),
        None => names(&ever, reference, value),
    };
    let dangling = |rows: &[Row], row: &Row, action: &str, existed_before: bool| -> Vec<usize> {
        let exists = |reference, value| {
            names(
                crosses(reference).map_or(rows, |store| store.1),
                reference,
                value,
            )
        };
        let dangles = |&(column, reference): &(usize, Reference)| {
            let value = &row.1[column];
            reference.2 == action
                && !exists(reference, value)
                && existed(reference, value) == existed_before
        };
        links(row)
            .filter(dangles)
            .map(|(column, _)| column)
            .collect()
    };
    let any = |rows: &[Row], action, existed| {
        rows.iter()
            .position(|row| !dangling(rows, row, action, existed).is_empty())
    };

    let tolerant = orphan_rule && store.is_some();
    // Only the orphan rule may take a row that the part writes, and only for a delete in the store.
    let mut set_aside = Vec::new();
    while let Some(index) = rows.iter().position(|row| {
        let broken = dangling(&rows, row, CASCADE, true);
        links(row).any(|(column, reference)| {
            broken.contains(&column)
                && (crosses(reference).is_some() || names(&set_aside, reference, &row.1[column]))
        })
    }) {
        set_aside.push(rows.remove(index));
    }
    let mut taken = if tolerant { Vec::new() } else { set_aside };
    while let Some(index) = any(&rows, CASCADE, true) {
        taken.push(rows.remove(index));
    }
    if taken.iter().any(|row| !before.contains(row)) {
        return Err(vec![Loss::ParentMissing]);
    }
    if any(&rows, RESTRICT, false).is_some() || (!tolerant && any(&rows, CASCADE, false).is_some())
    {
        return Err(vec![Loss::ParentMissing]);
    }
    while let Some(index) = any(&rows, CASCADE, false).or(any(&rows, CASCADE, true)) {
        rows.remove(index);
    }
    for index in 0..rows.len() {
        let columns = [true, false]
            .map(|existed| dangling(&rows, &rows[index], SET_NULL, existed))
            .concat();
        columns
            .into_iter()
            .for_each(|column| rows[index].1[column] = Value::Null);
    }
    if any(&rows, RESTRICT, true).is_some() {
        return Err(vec![Loss::RowStillReferenced]);
    }
    // No row takes over a value that a circle's row may reference. Only a ward's claim can pass within one part.
    let takes_over = |(table, row): &Row| {
        let is_new = !names(before, (*table, 0, ""), &row[0]);
        let has_lost_it = |(of, old): &Row| {
            of == table && same(&old[CLAIM], &row[CLAIM]) && !names(&rows, (*table, 0, ""), &old[0])
        };
        TABLES[*table].0 == "ward" && is_new && before.iter().any(has_lost_it)
    };
    if rows.iter().any(takes_over) {
        return Err(vec![Loss::CannotReplace]);
    }
    let broken = broken_constraints(&rows);
    if broken.is_empty() {
        Ok(rows)
    } else {
        Err(broken)
    }
}

fn with_changes(before: &[Row], changes: &[RowChange]) -> Result<Vec<Row>, Vec<Loss>> {
    let mut rows = before.to_vec();
    for change in changes {
        let table = usize::from(change.table().0);
        let (RowChange::Insert { values: key, .. }
        | RowChange::Update { key, .. }
        | RowChange::Delete { key, .. }) = change;
        match (
            change,
            rows.iter()
                .position(|row| row.0 == table && same(&row.1[0], &key[0])),
        ) {
            (RowChange::Insert { .. }, Some(_)) => return Err(vec![Loss::DuplicateKey]),
            (RowChange::Insert { values, .. }, None) => rows.push((table, values.clone())),
            (RowChange::Update { values, .. }, Some(at)) => values
                .iter()
                .for_each(|(id, value)| rows[at].1[*id] = value.clone()),
            (RowChange::Delete { .. }, Some(at)) => drop(rows.remove(at)),
            (_, None) => {}
        }
    }
    Ok(rows)
}

fn broken_constraints(rows: &[Row]) -> Vec<Loss> {
    let claims = |row: &Row| {
        rows.iter()
            .filter(|other| other.0 == row.0 && same(&other.1[CLAIM], &row.1[CLAIM]))
            .count()
    };
    let check = rows
        .iter()
        .any(|row| row.1[N] == Value::Integer(0))
        .then_some(Loss::CheckFailed);
    check
        .into_iter()
        .chain(
            rows.iter()
                .any(|row| claims(row) > 1)
                .then_some(Loss::UniqueTaken),
        )
        .collect()
}
