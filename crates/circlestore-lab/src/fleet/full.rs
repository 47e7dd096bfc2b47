//! A full device: the real library with its own SQLite copy, used as an app would use it.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, atomic::Ordering},
};

use anyhow::Result;
use circlestore::{Audience, AudienceState, Device, Event, ItemState, WriteId};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedReceiver;

use super::{
    population::ADMIN,
    schedule::{Change, Order},
    site::{Directory, number_of},
    world::{Gauge, Timed, World},
};
use crate::{
    contents::{self, Readable},
    data::{Edit, Occasion},
    history::{
        self, Database, Delivery, Hidden, History, Micros, Name, Outcome, Position, Refused,
        Reload, Scope, Sent,
    },
};

type NewKeys = BTreeMap<Scope, BTreeSet<String>>;

pub struct Full {
    pub world: Arc<World>,
    pub directory: Arc<Directory>,
    pub device: Device,
    pub number: u32,
    pub gauge: Arc<Gauge>,
    /// Where the history starts.
    pub start: Position,
}

/// What the device has told its app.
#[derive(Default)]
struct Told {
    record: history::Device,
    sightings: BTreeSet<(Position, Name)>,
    saved: HashMap<u64, Micros>,
    ended: HashMap<u64, (Micros, Outcome)>,
    loading: BTreeMap<Scope, Micros>,
    /// How far it last said that it had read.
    progress: Position,
    is_connected: bool,
}

impl Full {
    /// Follows its orders until they end, and returns what it recorded.
    pub fn live(&self, mut orders: UnboundedReceiver<Timed>) -> Result<History> {
        let record = self.world.record(self.number);
        let is_open = !record.is_closed();
        self.device.set_on_screen(!record.is_in_pocket());
        let told = Arc::new(Mutex::new(Told {
            record,
            ..Told::default()
        }));
        let (listener, directory, clock, start) = (
            told.clone(),
            self.directory.clone(),
            self.world.clock,
            self.start,
        );
        let subscription = self
            .device
            .subscribe(move |event| listener.lock().hear(event, &directory, start, clock.now()));
        let mut following = is_open.then(|| self.device.follow());
        while let Some((due, order)) = orders.blocking_recv() {
            match order {
                Order::Write(occasion) => self.write(due, occasion, &told),
                Order::Change(change) => self.change(due, &change, &told),
                // A revoked device has no more sessions, so none of them can be missed.
                Order::Close { .. } | Order::Pocket | Order::Open
                    if self.device.status()?.revoked => {}
                Order::Close { .. } => {
                    told.lock().record.close(due);
                    following = None;
                }
                Order::Pocket => {
                    told.lock().record.pocket(due);
                    self.device.set_on_screen(false);
                }
                Order::Open => {
                    told.lock().record.open(due);
                    self.device.set_on_screen(true);
                    following.get_or_insert_with(|| self.device.follow());
                }
            }
            self.gauge.unfinished.fetch_sub(1, Ordering::AcqRel);
        }
        drop((following, subscription));
        self.conclude(std::mem::take(&mut *told.lock()))
    }

    fn write(&self, due: Micros, occasion: Occasion, told: &Mutex<Told>) {
        let (data, made) = (&self.world.data, self.world.clock.now());
        let mut write = data.write(occasion);
        let result = write.commit(
            &self.device,
            &write.statements(&data.schema, &self.directory.circles, true),
        );
        let is_for_admins = |edit: &Edit| data.schema[edit.table].rules().admins_write;
        let is_refused = (result.as_ref()).is_err_and(|error| error.name() == "NotPermitted");
        // The app of a user who is no admin would not offer this write.
        if is_refused && write.edits.iter().any(is_for_admins) && told.lock().record.user != ADMIN {
            return;
        }
        let sending = self
            .world
            .sending
            .judge(&write, data, &self.directory.circles);
        told.lock().made(
            Sent {
                made,
                ..self.world.sent_write(due, occasion.class, &write, &sending)
            },
            result,
        );
    }

    fn change(&self, due: Micros, change: &Change, told: &Mutex<Told>) {
        let (sent, directory) = (self.world.sent_change(due, change), &self.directory);
        let id = |circle: &u32| directory.circles[*circle as usize];
        let result = match change {
            Change::Add { circle, users } => {
                self.device
                    .add_members(id(circle), &directory.user_ids(users), false)
            }
            Change::Remove { circle, users } => self
                .device
                .remove_members(id(circle), &directory.user_ids(users)),
            Change::Revoke { users } => self.device.revoke_with(
                &directory.user_ids(users),
                &[],
                &[],
                circlestore::Allow::DESTROY,
            ),
        };
        told.lock().made(sent, result.map(Some));
    }

    fn conclude(&self, told: Told) -> Result<History> {
        let Told {
            mut record,
            sightings,
            saved,
            mut ended,
            ..
        } = told;
        let cancelled = self.cancelled_users()?;
        for sent in &mut record.sent {
            sent.ended = ended.remove(&sent.id);
            if let Some((_, outcome)) = &mut sent.ended
                && matches!(outcome, Outcome::Rejected(reason) if reason == "Superseded")
                && cancelled.get(&sent.id) == Some(&sent.adds.len())
                && !saved.contains_key(&sent.id)
            {
                *outcome = Outcome::Cancelled;
            }
            let in_the_log = sent.ended.as_ref().filter(|(_, outcome)| {
                !matches!(outcome, Outcome::Rejected(_) | Outcome::Cancelled)
            });
            sent.saved = saved
                .get(&sent.id)
                .copied()
                .or(in_the_log.map(|(at, _)| *at));
        }
        let status = self.device.status()?;
        record.reached = status.position.0;
        let (mut database, mut keys) = self.read_rows()?;
        let new_rows = database
            .contents
            .iter()
            .map(|(scope, it)| (*it, keys.remove(scope).unwrap_or_default()))
            .collect();
        let is_outside = |number: &usize| {
            !status
                .audiences
                .contains_key(&self.directory.circles[*number].into())
        };
        database.trespass = (0..self.directory.circles.len())
            .find(is_outside)
            .and_then(|it| self.trespass(it as u32));
        record.database = Some(database);
        Ok(History {
            devices: vec![record],
            sightings,
            new_rows,
            ..History::default()
        })
    }

    /// How many users the outbox says were taken out of each add.
    fn cancelled_users(&self) -> Result<HashMap<u64, usize>> {
        let sql = "SELECT item.id FROM circlestore_outbox AS item, json_each(item.content, '$.cancelled')";
        let mut counts = HashMap::new();
        for row in self.device.select(sql, &[])? {
            let id = row[0].as_text().unwrap_or_default().parse()?;
            *counts.entry(number_of(id)).or_default() += 1;
        }
        Ok(counts)
    }

    /// Each audience's rows and conflicts, and the keys of those rows that the run made.
    fn read_rows(&self) -> Result<(Database, NewKeys)> {
        let (data, mut keys) = (&self.world.data, NewKeys::new());
        let mut contents = contents::read(&self.device, &data.schema, |table, audience, row| {
            if let Some(key) = data.new_key(table, row) {
                keys.entry(self.directory.scope_named(audience))
                    .or_default()
                    .insert(key.to_owned());
            }
        })?;
        let rows = self.directory.by_scope(&contents);
        let conflicts =
            "SELECT audience, write, author, error, table_name, content FROM circlestore_conflicts";
        for row in self.device.select(conflicts, &[])? {
            contents
                .entry(row[0].as_text().unwrap_or_default().into())
                .or_default()
                .add("conflicts", &row);
        }
        Ok((
            Database {
                contents: self.directory.by_scope(&contents),
                rows,
                trespass: None,
            },
            keys,
        ))
    }

    /// Tries to insert rows into a circle that the device is not in.
    fn trespass(&self, circle: u32) -> Option<Option<String>> {
        let data = &self.world.data;
        let mut write = data
            .tables()
            .filter(|it| data.first_rows(it, Some(circle)) > 0)
            .map(|table| data.first_write(table, Some(circle), 0..1))
            .next()?;
        let result = write.commit(
            &self.device,
            &write.statements(&data.schema, &self.directory.circles, true),
        );
        Some(result.err().map(|error| error.name().to_owned()))
    }
}

impl Told {
    fn made(&mut self, sent: Sent, result: circlestore::Result<Option<WriteId>>) {
        match result {
            Ok(None) => {}
            Ok(Some(id)) => self.record.sent.push(Sent {
                id: number_of(id),
                ..sent
            }),
            Err(error) => self.record.refused.push(Refused {
                scopes: sent.scopes,
                error: error.name().into(),
            }),
        }
    }

    fn hear(&mut self, event: &Event, directory: &Directory, start: Position, now: Micros) {
        match event {
            Event::Outbox { id, state, error } => {
                self.moved_on(number_of(*id), *state, error.unwrap_or_default(), now)
            }
            Event::Decided {
                author,
                id,
                position,
                verdicts,
            } if position.0 > start => {
                self.sightings
                    .insert((position.0, directory.name(*author, *id)));
                for (audience, loss) in verdicts {
                    let (scope, loss) = (directory.scope(*audience), loss.map(Box::from));
                    let replayed = self.loading.contains_key(&scope);
                    self.record.deliveries.push(Delivery {
                        position: position.0,
                        scope,
                        at: now,
                        replayed,
                        loss,
                    });
                }
            }
            Event::Circle { id, state } => {
                let circle = directory.scope((*id).into());
                if *state == AudienceState::Reloading {
                    self.loading.entry(circle).or_insert(now);
                    let last = self.record.deliveries.iter().rfind(|it| it.scope == circle);
                    let after = last.map_or(0, |it| it.position);
                    self.record.hidden.push(Hidden {
                        circle,
                        after,
                        read: self.progress,
                        through: Position::MAX,
                    });
                } else if let Some(began) = self.loading.remove(&circle) {
                    self.record.reloads.push(Reload {
                        circle,
                        began,
                        ready: now,
                    });
                }
            }
            Event::Loaded { from, to } => self.record.loaded(from.0, to.0, now),
            Event::AccessLost(Audience::Store) => self.record.became_current(now),
            Event::AccessLost(circle) => drop(self.loading.remove(&directory.scope(*circle))),
            Event::Progress {
                audience: Audience::Store,
                position,
                head,
            } => {
                self.progress = position.0;
                // The app is not shown the `Welcome`, whose head is at most the first that it hears of.
                self.record.last_welcome.get_or_insert(head.0);
                // The event that shows a circle names no position, so the next progress stands in
                // for it.
                let is_over = |it: &&mut Hidden| !self.loading.contains_key(&it.circle);
                for hidden in self.record.hidden.iter_mut().filter(is_over) {
                    hidden.through = hidden.through.min(position.0);
                }
                if position >= head {
                    self.record.became_current(now);
                }
            }
            Event::Trouble(error) => self
                .record
                .complaints
                .push(format!("{}: {error}", error.name())),
            Event::Connected => {
                self.record.connections += 1;
                self.record.last_welcome = None;
                self.is_connected = true;
            }
            Event::Disconnected(error) => self.disconnected(error, now),
            _ => {}
        }
    }

    fn disconnected(&mut self, error: &circlestore::Error, now: Micros) {
        if std::mem::take(&mut self.is_connected) {
            self.record.connections_lost.push((now, error.to_string()));
        } else {
            self.record.attempts_failed.push(now);
        }
        if error.name() != "RelayUnreachable" {
            self.record
                .complaints
                .push(format!("{}: {error}", error.name()));
            self.record.complaints.dedup();
        }
    }

    fn moved_on(&mut self, id: u64, state: ItemState, error: &str, now: Micros) {
        let outcome = match state {
            ItemState::Pending => return,
            ItemState::Saved => {
                self.saved.entry(id).or_insert(now);
                return;
            }
            ItemState::Applied => Outcome::Applied,
            ItemState::Lost | ItemState::Unknown => Outcome::Lost(error.into()),
            ItemState::Rejected => Outcome::Rejected(error.into()),
        };
        self.ended.insert(id, (now, outcome));
    }
}
