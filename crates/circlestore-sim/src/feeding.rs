//! Consumers of the change feed. Each keeps a copy of one device's rows from the batches alone, and
//! that copy must equal the device's confirmed rows. Only some seeds have them.
//!
//! A copy lives outside its device, with its cursor, as one in PostgreSQL does. It outlasts the
//! device's crashes, and acknowledges only now and then.

use std::{collections::BTreeMap, sync::Arc};

use circlestore::{
    Audience, Device, FeedBatch, FeedChange, FeedCursor, FeedKind, FeedQuery, FeedTable, Position,
    Value, schema::quote,
};
use fastrand::Rng;

use crate::{
    diary::Diary,
    violation::{Checked, ensure},
    world::World,
};

const NAME: &str = "copy";
/// A few writes pass this bound.
const FEW_BYTES: u64 = 1_000;

/// By each column's id.
type CopiedRow = BTreeMap<String, Value>;

/// A consumer on each device.
pub struct Consumers {
    /// Its own, so that it takes no draw from the story.
    rng: Rng,
    diary: Diary,
    copies: BTreeMap<usize, FeedCopy>,
}

#[derive(Default)]
struct FeedCopy {
    tables: Vec<Arc<FeedTable>>,
    /// Each with its audience and its table's id.
    rows: Vec<(Audience, String, CopiedRow)>,
    /// How far each audience has come.
    positions: BTreeMap<Audience, Position>,
    cursor: Option<FeedCursor>,
}

/// Follows each action of the first story.
pub fn step(world: &mut World) -> Checked {
    let count = world.phones.len();
    let phone = world.consumers.as_mut().and_then(|it| it.pick(count, 1));
    phone.map_or(Ok(()), |phone| look_at(world, phone))
}

pub fn look_at(world: &mut World, phone: usize) -> Checked {
    let Some(mut consumers) = world.consumers.take() else {
        return Ok(());
    };
    let was_restored = world.checker.was_restored(phone);
    let outcome = world.use_app(phone, |device| {
        consumers.consume(phone, device, was_restored)
    });
    world.consumers = Some(consumers);
    outcome?.transpose()?.unwrap_or(Ok(()))
}

impl Consumers {
    pub fn of_seed(seed: u64, diary: &Diary) -> Option<Self> {
        (seed % 11 == 7).then(|| Self {
            rng: Rng::with_seed(seed),
            diary: diary.clone(),
            copies: BTreeMap::new(),
        })
    }

    /// One of so many devices, once in so many calls.
    pub fn pick(&mut self, devices: usize, odds: usize) -> Option<usize> {
        Some(self.rng.usize(..=devices * odds)).filter(|it| *it < devices)
    }

    /// Brings a device's copy up to date, and checks it. The outer error is the device's own.
    pub fn consume(
        &mut self,
        index: usize,
        device: &Device,
        was_restored: bool,
    ) -> circlestore::Result<Checked> {
        let (copy, rng) = (self.copies.entry(index).or_default(), &mut self.rng);
        if copy.cursor.is_none() {
            // A folder that was copied from another device has that one's consumer.
            device.drop_feed(NAME)?;
            if rng.u8(..4) == 0 {
                device.set_feed_bound(NAME, FEW_BYTES)?;
            }
        }
        loop {
            let query = FeedQuery {
                after: copy.cursor,
                limit: Some(rng.usize(1..20)),
            };
            let page = match device.feed(NAME, query) {
                // No crash may lead to this.
                Err(error) if error.name() == "UnknownCursor" && was_restored => {
                    self.diary
                        .count("feed: cursor unknown to a restored folder");
                    device.drop_feed(NAME)?;
                    *copy = FeedCopy::default();
                    continue;
                }
                page => page?,
            };
            for batch in page.batches {
                self.diary.note(|| {
                    format!(
                        "the feed of device {index} has {:?} at {}",
                        batch.kind, batch.position
                    )
                });
                self.diary.count(format!("feed: {}", batch.kind.name()));
                if let Err(violation) = copy.apply(batch) {
                    return Ok(Err(violation));
                }
            }
            if let Some(cursor) = copy.cursor.filter(|_| rng.bool()) {
                device.ack_feed(NAME, cursor)?;
            }
            if !page.more {
                return copy.compare(index, device);
            }
            // It falls behind.
            if rng.u8(..8) == 0 {
                return Ok(Ok(()));
            }
        }
    }
}

impl FeedCopy {
    fn apply(&mut self, batch: FeedBatch) -> Checked {
        match batch.kind {
            FeedKind::Schema => self.migrate(batch.tables),
            FeedKind::Hidden(audience) => self.rows.retain(|(of, ..)| *of != audience),
            FeedKind::Replace { audience, .. } => {
                self.rows.retain(|(of, ..)| *of != audience);
                let before = self.positions.insert(audience, batch.position);
                ensure!(
                    before <= Some(batch.position),
                    Order,
                    "a feed takes {audience} back from {before:?} to {}",
                    batch.position
                );
            }
            FeedKind::Write { .. } => {
                let audiences = batch.changes.iter().map(|it| (it.audience, batch.position));
                for (audience, position) in BTreeMap::from_iter(audiences) {
                    let before = self.positions.insert(audience, position);
                    ensure!(
                        before < Some(position),
                        Order,
                        "a feed has {position} of {audience} after {before:?}"
                    );
                }
            }
            FeedKind::Continued { .. } => {}
        }
        self.cursor = Some(batch.cursor);
        batch.changes.into_iter().try_for_each(|it| self.change(it))
    }

    fn migrate(&mut self, tables: Vec<Arc<FeedTable>>) {
        self.rows.retain_mut(|(_, id, row)| {
            let Some(table) = tables.iter().find(|it| it.id == *id) else {
                return false;
            };
            let values = table.columns.iter().map(|it| {
                (
                    it.id.clone(),
                    row.get(&it.id).unwrap_or(&it.earlier_value).clone(),
                )
            });
            *row = values.collect();
            true
        });
        self.tables = tables;
    }

    fn change(
        &mut self,
        FeedChange {
            audience,
            table,
            before,
            after,
            ..
        }: FeedChange,
    ) -> Checked {
        let named =
            |row| CopiedRow::from_iter(table.columns.iter().map(|it| it.id.clone()).zip(row));
        if let Some(before) = before.map(named) {
            // A change lacks the columns that a later migration drops.
            let place = self.rows.iter().position(|(of, id, row)| {
                (*of, id) == (audience, &table.id)
                    && before.iter().all(|(id, it)| row.get(id) == Some(it))
            });
            let removed = place.map(|it| self.rows.swap_remove(it));
            ensure!(
                removed.is_some(),
                Agreement,
                "a feed changes {before:?} of {}, which it has not given",
                table.name
            );
        }
        self.rows
            .extend(after.map(|row| (audience, table.id.clone(), named(row))));
        Ok(())
    }

    fn compare(&self, index: usize, device: &Device) -> circlestore::Result<Checked> {
        let names = "SELECT name FROM pragma_table_list WHERE type = 'table' AND name NOT GLOB 'circlestore_*'
                     AND name NOT GLOB 'sqlite_*' AND name NOT GLOB 'local__*'";
        let names = match device.query(names, &[]) {
            Err(error) if error.name() == "StoreReloading" => return Ok(Ok(())),
            names => names?.rows.concat(),
        };
        let mut confirmed = Vec::new();
        for name in names.iter().filter_map(Value::as_text) {
            let stored =
                "SELECT name FROM pragma_table_info(?) WHERE name NOT GLOB 'circlestore__*'";
            let columns = device.query(stored, &[name.into()])?.rows.concat();
            let columns = Vec::from_iter(columns.iter().filter_map(Value::as_text));
            let list = Vec::from_iter(columns.iter().map(|it| quote(it))).join(", ");
            let rows =
                device.rehearse_full_rebase(&format!("SELECT {list} FROM {}", quote(name)))?;
            let rows = rows.confirmed.rows.iter();
            confirmed.extend(rows.map(|row| spelled(name, columns.iter().copied().zip(row))));
        }
        // The copy keeps what it had of a circle until that has loaded again.
        let loading = "SELECT id FROM circlestore_circles WHERE state <> 'ready'";
        let loading = device.query(loading, &[])?.rows.concat();
        let mut copied = Vec::new();
        for (audience, id, row) in &self.rows {
            let table = self.tables.iter().find(|it| it.id == *id);
            if let Some(table) = table.filter(|_| !loading.contains(&audience.to_string().into())) {
                let shown = table
                    .columns
                    .iter()
                    .filter(|it| !["_rowid_", "circlestore__key"].contains(&&*it.name));
                copied.push(spelled(
                    &table.name,
                    shown.filter_map(|it| Some((&*it.name, row.get(&it.id)?))),
                ));
            }
        }
        Ok(check_equal(index, copied, confirmed))
    }
}

fn spelled<'a>(table: &str, values: impl Iterator<Item = (&'a str, &'a Value)>) -> String {
    format!("{table} {:?}", BTreeMap::from_iter(values))
}

fn check_equal(index: usize, mut copied: Vec<String>, mut confirmed: Vec<String>) -> Checked {
    copied.sort();
    confirmed.sort();
    ensure!(
        copied == confirmed,
        Agreement,
        "the copy from the feed of device {index} lacks {:?} and wrongly has {:?}",
        confirmed.iter().find(|it| !copied.contains(it)),
        copied.iter().find(|it| !confirmed.contains(it))
    );
    Ok(())
}
