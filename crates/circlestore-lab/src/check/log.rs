//! The log that was read back, and what was sent, indexed.

use std::collections::{BTreeMap, HashMap};

use crate::history::{Body, Device, History, Logged, Name, Position, Scope, Sent};

pub struct Log<'a> {
    history: &'a History,
    positions: HashMap<Name, Position>,
    sent: HashMap<Name, &'a Sent>,
    /// For each audience, the positions of all its writes, and of those that change rows.
    writes: BTreeMap<Scope, [Vec<Position>; 2]>,
}

impl<'a> Log<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut writes = BTreeMap::<_, [Vec<_>; 2]>::new();
        for logged in &history.log {
            let Body::Write { parts, changes } = &logged.body else {
                continue;
            };
            for part in parts {
                let [all, changing] = writes.entry(part.scope).or_default();
                all.push(logged.position);
                changing.extend(changes.then_some(logged.position));
            }
        }
        let positions = history
            .log
            .iter()
            .map(|logged| (logged.name, logged.position))
            .collect();
        let sent = history.sent().map(|(device, sent)| {
            (
                Name {
                    device: device.number,
                    id: sent.id,
                },
                sent,
            )
        });
        Self {
            history,
            positions,
            sent: sent.collect(),
            writes,
        }
    }

    pub fn at(&self, position: Position) -> Option<&'a Logged> {
        let log = &self.history.log;
        log.binary_search_by_key(&position, |logged| logged.position)
            .ok()
            .map(|index| &log[index])
    }

    /// Where something that a device sent is. If it is there twice, this is the later place.
    pub fn position_of(&self, device: &Device, sent: &Sent) -> Option<Position> {
        self.positions
            .get(&Name {
                device: device.number,
                id: sent.id,
            })
            .copied()
    }

    /// What an app made that is at this position, and its device.
    pub fn sent_at(&self, position: Position) -> Option<(&'a Device, &'a Sent)> {
        let name = self.at(position)?.name;
        Some((self.history.device(name.device)?, self.sent.get(&name)?))
    }

    /// The position of the last write that changes rows. A device that has read that far has the
    /// final rows.
    pub fn last_change(&self) -> Position {
        self.writes
            .values()
            .filter_map(|[_, changing]| changing.last().copied())
            .max()
            .unwrap_or_default()
    }

    /// The position of a device's last write to an audience, or to any.
    pub fn last_write_of(&self, device: &Device, scope: Option<Scope>) -> Position {
        let is_wanted =
            |sent: &&Sent| sent.class.is_some() && scope.is_none_or(|it| sent.scopes.contains(&it));
        let positions = device
            .sent
            .iter()
            .filter(is_wanted)
            .filter_map(|sent| self.position_of(device, sent));
        positions.max().unwrap_or_default()
    }

    /// Whether the device is one of the fleet's, and not the founder.
    pub fn is_by_the_fleet(&self, logged: &Logged) -> bool {
        self.history.device(logged.name.device).is_some()
    }

    /// The positions of an audience's writes after one position and up to another.
    pub fn writes(&self, scope: Scope, after: Position, through: Position) -> &[Position] {
        between(
            self.writes.get(&scope).map_or(&[], |[all, _]| all),
            after,
            through,
        )
    }

    /// The same, without those that only publish a checkpoint.
    pub fn changes(&self, scope: Scope, after: Position, through: Position) -> &[Position] {
        between(
            self.writes
                .get(&scope)
                .map_or(&[], |[_, changing]| changing),
            after,
            through,
        )
    }
}

fn between(positions: &[Position], after: Position, through: Position) -> &[Position] {
    let up_to = |limit| positions.partition_point(|position| *position <= limit);
    &positions[up_to(after.min(through))..up_to(through)]
}
