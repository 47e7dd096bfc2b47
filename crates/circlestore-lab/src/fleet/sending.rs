//! The library's rules for when a spanning write may be sent, for devices that have no rows.

use std::sync::Arc;

use anyhow::Result;
use circlestore::{CircleId, SystemEntropy};
use circlestore_protocol::{Position, UnsealedPart};
use circlestore_rows::{Draft, Rows};
use parking_lot::Mutex;

use super::sealing;
use crate::data::{Action, Data, Write};

/// An empty database with the store's schema, which is all that the rules look at.
pub struct SendingRules(Mutex<Rows>);

/// How one write may be sent. The positions in its guards are left for the device to fill in.
pub struct Sending {
    /// Its parts, as a device sends them that is current. If they have a guard, the device must also
    /// have no earlier write without a verdict.
    pub when_current: Vec<UnsealedPart>,
    /// What a spanning write is sent as otherwise. Without this it waits.
    pub early: Option<Vec<UnsealedPart>>,
}

impl SendingRules {
    pub fn new(data: &Data) -> Result<Self> {
        let connection = rusqlite::Connection::open_in_memory()?;
        let mut rows = Rows::open(connection, Arc::new(SystemEntropy))?;
        rows.begin()?;
        rows.install(data.ddl())?;
        rows.commit()?;
        Ok(Self(rows.into()))
    }

    pub fn judge(&self, write: &Write, data: &Data, circles: &[CircleId]) -> Sending {
        let parts = write.parts(&data.schema, circles);
        // An app would have had `uuid7()` make the keys of its new rows.
        let inserts = write.edits.iter().filter(|it| it.action == Action::Insert);
        let minted = inserts.filter_map(|edit| uuid::Uuid::try_parse(&edit.key).ok());
        let mut draft = Draft::of_parts(parts, minted.map(uuid::Uuid::into_bytes));
        let mut when_current = sealing::unsealed(&data.schema, &draft.parts);
        if when_current.len() < 2 {
            let early = None;
            return Sending {
                when_current,
                early,
            };
        }
        let rows = self.0.lock();
        let rules = rows.guard_rules();
        for part in &mut when_current {
            let circle = part.audience.circle();
            part.guard = circle.and_then(|circle| rules.guard(&draft, circle, Position::START));
        }
        let guards = rules.adapt_to_go_early(&mut draft, |_| Position::START);
        let early = guards.map(|mut guards| {
            let mut parts = sealing::unsealed(&data.schema, &draft.parts);
            (parts.iter_mut()).for_each(|part| part.guard = guards.remove(&part.audience));
            parts
        });
        Sending {
            when_current,
            early,
        }
    }
}

impl Sending {
    pub fn is_spanning(&self) -> bool {
        self.when_current.len() > 1
    }

    /// Whether it can be made to wait until its device has caught up.
    pub fn may_need_a_current_device(&self) -> bool {
        self.is_spanning() && self.early.as_deref().is_none_or(has_a_guard)
    }
}

pub fn has_a_guard(parts: &[UnsealedPart]) -> bool {
    parts.iter().any(|part| part.guard.is_some())
}
