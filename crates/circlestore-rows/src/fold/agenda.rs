//! Which of the store's deaths a circle that is behind must follow.
//!
//! Trying each death costs a lookup, whether or not it reaches the circle, and a device may be in
//! thousands of circles. So a circle with fewer references than there are deaths looks those up in
//! the reference history instead.

use std::collections::BTreeSet;

use circlestore_protocol::{CircleId, Position};

use crate::{
    Result,
    key::Key,
    schema::{ReferenceId, quote},
    state::{
        catalog::can_cross,
        reference_history::PageChain,
        tables::{Tables, in_audience, read_row},
        value_lifetimes::ValueLifetimes,
    },
};

/// How many references can be looked up for the price of trying one death.
const REFERENCES_PER_DEATH: usize = 4;

pub(super) struct Agenda {
    /// Where the reference history ended when this was made.
    head: PageChain,
    /// The deaths that may reach the circle. `None` means all.
    only: Option<BTreeSet<Position>>,
}

impl Agenda {
    /// For a circle that stands at `position`.
    pub(super) fn new(
        tables: Tables<'_>,
        lives: &ValueLifetimes,
        circle: CircleId,
        position: Position,
    ) -> Result<Self> {
        let budget = lives.deaths_after(position).len() * REFERENCES_PER_DEATH;
        let mut agenda = Self {
            head: lives.head(),
            only: None,
        };
        if let Some(keys) = referenced_in_the_store(tables, circle, budget)? {
            agenda.only = Some(BTreeSet::new());
            for key in keys {
                let event = lives.next_event(tables, &key, position)?;
                agenda.add(event.filter(|event| event.died).map(|event| event.position));
            }
        }
        Ok(agenda)
    }

    pub(super) fn is_current(&self, lives: &ValueLifetimes) -> bool {
        self.head == lives.head()
    }

    /// Takes the next deaths of values that the circle has come to reference.
    pub(super) fn add(&mut self, deaths: impl IntoIterator<Item = Position>) {
        if let Some(only) = &mut self.only {
            only.extend(deaths);
        }
    }

    pub(super) fn next(&self, lives: &ValueLifetimes, after: Position) -> Option<Position> {
        match &self.only {
            Some(only) => only.range(after.next()..).next().copied(),
            None => lives.deaths_after(after).first().copied(),
        }
    }
}

/// `None` if the circle has `budget` references or more.
pub(super) fn referenced_in_the_store(
    tables: Tables<'_>,
    circle: CircleId,
    budget: usize,
) -> Result<Option<Vec<Key>>> {
    let (schema, mut keys) = (&tables.catalog().schema(), Vec::new());
    let references = schema.tables.iter().flat_map(|table| &table.referenced_by);
    let is_stored = |id: ReferenceId| {
        let mut columns = tables.catalog().reference(id).columns.iter();
        columns.all(|&column| schema[id.child].columns[column].is_stored())
    };
    for &id in references.filter(|&&id| can_cross(schema, id) && is_stored(id)) {
        if keys.len() >= budget {
            break;
        }
        let mut select = tables
            .connection()
            .prepare_cached(&select_references(tables, id))?;
        for values in select
            .query_and_then([circle.to_string()], read_row)?
            .take(budget - keys.len())
        {
            keys.push(Key::referenced(tables.catalog().reference(id), &values?));
        }
    }
    Ok((keys.len() < budget).then_some(keys))
}

fn select_references(tables: Tables<'_>, id: ReferenceId) -> String {
    let table = &tables.catalog().schema()[id.child];
    let columns = tables
        .catalog()
        .reference(id)
        .columns
        .iter()
        .map(|&id| quote(&table.columns[id].name));
    let (columns, name) = (
        columns.collect::<Vec<_>>().join(", "),
        &tables.statements(table).name,
    );
    format!("SELECT {columns} FROM {name} WHERE {}", in_audience(table))
}
