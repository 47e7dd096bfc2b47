//! What the story's rows mean, whatever their [shape](super::shape), and what a write does to them.

use std::collections::BTreeMap;

use circlestore::{Audience, Device, Value};

use super::shape::{Rule, Shape, Table};
use crate::violation::Checked;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Client(i64),
    Visit(Audience, i64),
}

impl Key {
    pub fn table(self) -> Table {
        match self {
            Self::Client(_) => Table::Client,
            Self::Visit(..) => Table::Visit,
        }
    }

    pub fn audience(self) -> Audience {
        match self {
            Self::Client(_) => Audience::Store,
            Self::Visit(audience, _) => audience,
        }
    }

    /// The condition that finds its row.
    pub fn filter(self, shape: &Shape) -> String {
        match self {
            Self::Client(id) => format!("id = {}", shape.id.literal(id)),
            Self::Visit(audience, id) => format!("audience = '{audience}' AND id = {id}"),
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Action {
    /// With a visit's client.
    Insert(Option<i64>),
    Delete,
    SetNote,
    /// Sets it, or adds to it if it is a sum.
    ChangeAmount,
    SetClient(i64),
}

/// One statement of a write.
#[derive(Debug, Clone, Copy)]
pub struct Change {
    pub key: Key,
    pub action: Action,
    /// The value that it writes. No other change has the same.
    pub number: i64,
}

impl Change {
    /// The client that it makes a visit reference.
    pub fn parent(&self) -> Option<i64> {
        match self.action {
            Action::Insert(client) => client,
            Action::SetClient(client) => Some(client),
            _ => None,
        }
    }

    /// The same, with a client that is not there.
    pub fn without_its_parent(self) -> Self {
        const NO_CLIENT: i64 = -1;
        let action = match self.action {
            Action::Insert(Some(_)) => Action::Insert(Some(NO_CLIENT)),
            Action::SetClient(_) => Action::SetClient(NO_CLIENT),
            other => other,
        };
        Self { action, ..self }
    }

    pub fn sql(&self, shape: &Shape) -> String {
        let (number, table) = (self.number, self.key.table());
        let (name, amount) = (table.name(), shape.amount(table));
        let (column, value) = (amount.name(), amount.form.literal(number));
        let client = (self.parent()).map_or("NULL".into(), |it| shape.reference().literal(it));
        let filter = self.key.filter(shape);
        let update = |assignment: String| format!("UPDATE {name} SET {assignment} WHERE {filter};");
        match (self.action, self.key) {
            (Action::Insert(_), Key::Client(id)) => format!(
                "INSERT INTO client (id, code, note, {column}) VALUES ({}, {}, {number}, {value});",
                shape.id.literal(id),
                shape.code.literal(id)
            ),
            (Action::Insert(_), Key::Visit(audience, id)) => format!(
                "INSERT INTO visit (audience, id, client, note, {column}) VALUES ('{audience}', {id}, {client}, {number}, {value});"
            ),
            (Action::Delete, _) => format!("DELETE FROM {name} WHERE {filter};"),
            (Action::SetNote, _) => update(format!("note = {number}")),
            (Action::ChangeAmount, _) if amount.rule == Rule::Sum => {
                update(format!("{column} = {column} + {value}"))
            }
            (Action::ChangeAmount, _) => update(format!("{column} = {value}")),
            (Action::SetClient(_), _) => update(format!("client = {client}")),
        }
    }
}

#[derive(Debug, Clone, Copy)]
struct Row {
    client: Option<i64>,
    note: i64,
    amount: i64,
}

#[derive(Default)]
pub struct Model {
    rows: BTreeMap<Key, Row>,
    /// Each row as it was when a delete took it, or nulled its reference.
    former: Vec<(Key, Row)>,
}

impl Model {
    pub fn has(&self, key: Key) -> bool {
        self.rows.contains_key(&key)
    }

    pub fn client_of(&self, key: Key) -> Option<i64> {
        self.rows.get(&key)?.client
    }

    /// Makes a change that was written for `shape`. Returns the rows that it has changed.
    pub fn apply(&mut self, change: &Change, shape: &Shape) -> Vec<Key> {
        let Change {
            key,
            action,
            number,
        } = *change;
        // An undo gives a row the reference that it had before the write, and not the one that was nulled on arrival.
        let before = self.rows.clone();
        match (action, self.rows.get_mut(&key)) {
            (Action::Insert(client), _) => {
                self.rows.insert(
                    key,
                    Row {
                        client,
                        note: number,
                        amount: number,
                    },
                );
            }
            (_, None) => return Vec::new(),
            (Action::Delete, _) => self.former.extend(self.rows.remove_entry(&key)),
            (Action::SetNote, Some(row)) => row.note = number,
            (Action::ChangeAmount, Some(row)) => match shape.amount(key.table()).rule {
                Rule::Sum => row.amount += number,
                Rule::Last | Rule::First => row.amount = number,
            },
            (Action::SetClient(client), Some(row)) => row.client = Some(client),
        }
        let orphans = self
            .rows
            .iter()
            .filter(|(_, row)| row.client.is_some_and(|it| !self.has(Key::Client(it))));
        let orphans: Vec<_> = orphans.map(|(key, _)| *key).collect();
        for orphan in &orphans {
            self.former
                .extend(before.get(orphan).map(|row| (*orphan, *row)));
            match shape.cascades {
                true => drop(self.rows.remove(orphan)),
                false => drop(self.rows.entry(*orphan).and_modify(|row| row.client = None)),
            }
        }
        [vec![key], orphans].concat()
    }

    /// Takes on what an undo has brought back among the `shown` rows: former rows, and former references.
    pub fn bring_back(&mut self, shape: &Shape, audience: Audience, shown: &[Vec<Value>]) {
        for &(key, former) in self
            .former
            .iter()
            .filter(|(key, _)| key.audience() == audience)
        {
            let candidates = match self.rows.get(&key) {
                None => vec![
                    former,
                    Row {
                        client: None,
                        ..former
                    },
                ],
                Some(row) if row.client.is_none() => vec![Row {
                    client: former.client,
                    ..*row
                }],
                Some(_) => continue,
            };
            let is_shown = |row: &Row| shown.contains(&values(shape, key, row));
            self.rows
                .extend(candidates.into_iter().find(is_shown).map(|row| (key, row)));
        }
    }

    /// The rows that [`shown`] must give.
    pub fn expected(&self, shape: &Shape, audience: Audience) -> Vec<Vec<Value>> {
        let rows = (self.rows.iter()).filter(|(key, _)| key.audience() == audience);
        let mut rows: Vec<_> = rows.collect();
        rows.sort_by_key(|(_, row)| row.note);
        let rows = rows.into_iter();
        rows.map(|(key, row)| values(shape, *key, row)).collect()
    }
}

/// A device's rows of both tables in one audience.
pub fn shown(device: &Device, shape: &Shape, audience: Audience) -> Checked<Vec<Vec<Value>>> {
    let sql = format!(
        "SELECT note, {}, id, code FROM client WHERE ?1 = 'store' UNION ALL \
         SELECT note, {}, id, client FROM visit WHERE audience = ?1 ORDER BY note",
        shape.amount(Table::Client).name(),
        shape.amount(Table::Visit).name()
    );
    Ok(device.query(&sql, &[audience.to_string().into()])?.rows)
}

fn values(shape: &Shape, key: Key, row: &Row) -> Vec<Value> {
    let (id, other) = match key {
        Key::Client(id) => (shape.id.value(id), shape.code.value(id)),
        Key::Visit(_, id) => (
            Value::Integer(id),
            (row.client).map_or(Value::Null, |it| shape.reference().value(it)),
        ),
    };
    let amount = shape.amount(key.table()).form.value(row.amount);
    vec![Value::Integer(row.note), amount, id, other]
}
