//! Parts number tables and columns as if nothing had ever been dropped. The oracle really drops
//! them.

use std::collections::BTreeMap;

use circlestore::{Audience, Value};
use circlestore_rows::{OpenedPart, RowChange, schema::TableId};

use super::expected::Opened;
use crate::catalog::{ModelCatalog, ModelColumn, ModelTable};

/// Every table that there has been, in order.
#[derive(Clone)]
pub struct Numbering(Vec<Numbered>);

#[derive(Clone)]
pub struct Numbered {
    /// As it was last seen.
    pub table: ModelTable,
    is_dropped: bool,
    /// Every column that it has had, and whether it is dropped.
    columns: Vec<(ModelColumn, bool)>,
}

/// The changes of each audience that are wholly or partly to something dropped.
pub type Stranded = BTreeMap<Audience, Vec<RowChange>>;

impl Numbering {
    pub fn new(catalog: &ModelCatalog) -> Self {
        let mut numbering = Self(Vec::new());
        numbering.follow(catalog);
        numbering
    }

    /// Takes the catalog after one statement, which adds, renames or drops one thing.
    pub fn follow(&mut self, catalog: &ModelCatalog) {
        if self.0.iter().filter(|it| !it.is_dropped).count() > catalog.tables.len() {
            for numbered in &mut self.0 {
                numbered.is_dropped |= !catalog
                    .tables
                    .iter()
                    .any(|table| table.name == numbered.table.name);
            }
        }
        let mut tables = catalog.tables.iter();
        let remaining = self.0.iter_mut().filter(|it| !it.is_dropped);
        remaining
            .zip(&mut tables)
            .for_each(|(numbered, table)| numbered.follow(table));
        self.0.extend(tables.map(|table| {
            let columns = table
                .columns
                .iter()
                .map(|column| (column.clone(), false))
                .collect();
            Numbered {
                table: table.clone(),
                is_dropped: false,
                columns,
            }
        }));
    }

    /// A rebuilt table with an audience column leaves its earlier definition behind, under a new number.
    pub fn keep_definition_of(&mut self, name: &str) {
        let earlier = self.named(name).map(|(_, it)| it.clone());
        let earlier = earlier.filter(|it| it.table.in_circles);
        self.0.extend(earlier.map(|it| Numbered {
            is_dropped: true,
            ..it
        }));
    }

    /// Whether a table has ever had this number.
    pub fn has_had(&self, table: TableId) -> bool {
        usize::from(table.0) < self.0.len()
    }

    /// Whether the table with this number, even a dropped one, has an audience column.
    pub fn is_in_circles(&self, table: TableId) -> bool {
        (self.0.get(usize::from(table.0))).is_some_and(|it| it.table.in_circles)
    }

    /// The table with this number, unless it is dropped.
    pub fn numbered(&self, number: usize) -> Option<&Numbered> {
        self.0.get(number).filter(|it| !it.is_dropped)
    }

    pub fn named(&self, name: &str) -> Option<(usize, &Numbered)> {
        self.0
            .iter()
            .enumerate()
            .find(|(_, it)| !it.is_dropped && it.table.name == name)
    }

    /// The insert of a row that was written down under the names of `then`, without what has been
    /// dropped since.
    pub fn insert_of(&self, then: &Self, table: &str, content: &str) -> Option<RowChange> {
        let (number, named) = then.named(table)?;
        let content: serde_json::Value = serde_json::from_str(content).ok()?;
        let sent = named
            .columns
            .iter()
            .filter(|(column, _)| !column.generated && column.name != "audience");
        let values =
            sent.zip(self.numbered(number)?.inserted())
                .map(|((column, _), is_dropped)| match is_dropped {
                    true => Some(Value::Null),
                    false => value_of(&content[&column.name]),
                });
        Some(RowChange::Insert {
            table: TableId(number as u16),
            values: values.collect::<Option<_>>()?,
        })
    }

    /// The write in the oracle's numbers, without what has been dropped.
    pub fn translate(&self, write: &Opened) -> (Opened, Stranded) {
        let (mut translated, mut stranded) = (write.clone(), Stranded::new());
        for (&audience, part) in &mut translated.parts {
            if let Some(part) = part {
                self.translate_part(audience, part, stranded.entry(audience).or_default());
            }
        }
        (translated, stranded)
    }

    fn translate_part(
        &self,
        audience: Audience,
        part: &mut OpenedPart,
        stranded: &mut Vec<RowChange>,
    ) {
        let reads = std::mem::take(&mut part.terms.reads)
            .into_iter()
            .chain(std::iter::repeat(Vec::new()));
        for (change, read) in std::mem::take(&mut part.changes).into_iter().zip(reads) {
            let number = usize::from(change.table().0);
            let Some(numbered) = self
                .0
                .get(number)
                .filter(|it| it.could_be_honest(audience, &change))
            else {
                return part.changes.push(RowChange::Delete {
                    table: TableId(u16::MAX),
                    key: Vec::new(),
                });
            };
            let table = TableId(self.0[..number].iter().filter(|it| !it.is_dropped).count() as u16);
            let (translated, loses_a_value) = numbered.translate(table, change.clone());
            stranded.extend((numbered.is_dropped || loses_a_value).then_some(change));
            if !numbered.is_dropped {
                part.changes.push(translated);
                part.terms.reads.push(numbered.renumber(read));
            }
        }
    }
}

/// The simulation's apps write no blobs.
pub(super) fn value_of(json: &serde_json::Value) -> Option<Value> {
    let number = json
        .as_i64()
        .map(Value::Integer)
        .or(json.as_f64().map(Value::Real));
    number
        .or(json.as_str().map(Value::from))
        .or(json.is_null().then_some(Value::Null))
}

impl Numbered {
    pub fn has_had_a_first_column(&self) -> bool {
        self.columns
            .iter()
            .any(|(column, _)| column.name.starts_with("first_"))
    }

    /// The columns that are not dropped, with their numbers.
    pub fn kept_columns(&self) -> impl Iterator<Item = (usize, &ModelColumn)> {
        self.columns
            .iter()
            .enumerate()
            .filter(|(_, it)| !it.1)
            .map(|(number, it)| (number, &it.0))
    }

    pub fn number_of(&self, name: &str) -> Option<usize> {
        self.kept_columns()
            .find(|it| it.1.name == name)
            .map(|it| it.0)
    }

    /// A column's place among the values of an insert.
    pub fn place_in_inserts(&self, number: usize) -> usize {
        let earlier = self.columns[..number].iter();
        earlier
            .filter(|(it, _)| !it.generated && it.name != "audience")
            .count()
    }

    fn follow(&mut self, table: &ModelTable) {
        if table.columns.len() < self.table.columns.len() {
            for (column, is_dropped) in &mut self.columns {
                *is_dropped |= !table.columns.iter().any(|it| it.name == column.name);
            }
        }
        let mut columns = table.columns.iter().cloned();
        let remaining = self
            .columns
            .iter_mut()
            .filter(|(_, is_dropped)| !is_dropped);
        remaining
            .zip(&mut columns)
            .for_each(|((old, _), new)| *old = new);
        self.columns.extend(columns.map(|column| (column, false)));
        self.table = table.clone();
    }

    /// Whether each column that an insert carries is dropped.
    pub fn inserted(&self) -> impl Iterator<Item = bool> {
        let sent = self
            .columns
            .iter()
            .filter(|(column, _)| !column.generated && column.name != "audience");
        sent.map(|(_, is_dropped)| *is_dropped)
    }

    /// The oracle judges this too, but sees neither a dropped table nor how long an insert was.
    fn could_be_honest(&self, audience: Audience, change: &RowChange) -> bool {
        let is_free = |number: usize| {
            self.columns
                .get(number)
                .is_some_and(|(column, _)| column.name != "audience" && !column.is_key())
        };
        self.table.holds(audience)
            && match change {
                RowChange::Insert { values, .. } => values.len() <= self.inserted().count(),
                RowChange::Update { values, .. } => {
                    values.iter().all(|(number, _)| is_free(*number))
                }
                RowChange::Delete { .. } => true,
            }
    }

    /// Also says whether a value had to be left out.
    fn translate(&self, table: TableId, change: RowChange) -> (RowChange, bool) {
        match change {
            RowChange::Insert { values, .. } => {
                let (left_out, kept): (Vec<_>, Vec<_>) = values
                    .into_iter()
                    .zip(self.inserted())
                    .partition(|(_, is_dropped)| *is_dropped);
                let values = kept.into_iter().map(|(value, _)| value).collect();
                (
                    RowChange::Insert { table, values },
                    left_out.iter().any(|(value, _)| !value.is_null()),
                )
            }
            RowChange::Update { key, values, .. } => {
                let (count, values) = (values.len(), self.renumber(values));
                let loses_a_value = values.len() < count;
                (RowChange::Update { table, key, values }, loses_a_value)
            }
            RowChange::Delete { key, .. } => (RowChange::Delete { table, key }, false),
        }
    }

    fn renumber(&self, values: Vec<(usize, Value)>) -> Vec<(usize, Value)> {
        let is_kept = |number: usize| {
            self.columns
                .get(number)
                .is_some_and(|(_, is_dropped)| !is_dropped)
        };
        let kept = values.into_iter().filter(|(number, _)| is_kept(*number));
        kept.map(|(number, value)| ((0..number).filter(|&it| is_kept(it)).count(), value))
            .collect()
    }
}
