//! A round in which one device writes offline while migrations and a rival's writes apply.
//!
//! The rows must end as plain SQLite's do in some order of the writes that applied. No write may come after a
//! statement that has given one of its columns another meaning. No write changes what a `DELETE` or a backfill has done.

use circlestore::{ItemState, Value, WriteId};

use super::{
    ADMIN, RIVAL, Story, WRITER,
    once::Once,
    plain_rows,
    statements::{Change, Reach, Statement, Table},
};
use crate::{
    mix::pick,
    violation::{Checked, ensure},
};

#[cfg(test)]
mod scenes;

/// Rows are few, so that writers meet.
const ROWS: i64 = 2;

/// What has entered the log while the writer was away.
enum Event {
    Migration(Vec<Statement>, Table),
    Rival(Change),
}

struct Round<'a> {
    story: &'a mut Story,
    /// As it was made.
    first: Table,
    seeds: String,
    events: Vec<Event>,
    /// No two writes have the same number.
    numbers: i64,
}

pub fn play(story: &mut Story, round: usize) -> Checked {
    let circle = (story.stage.rng.u8(..3) == 0).then_some(story.circle);
    let mut table = Table::new(round, circle);
    story.migrate(&table.create(&table.name))?;
    let mut round = Round {
        story,
        first: table.clone(),
        seeds: String::new(),
        events: Vec::new(),
        numbers: 0,
    };
    for key in 1..=ROWS {
        let seed = round.draw_insert(&table, key);
        round.seeds += &table.spell(&seed, &table.columns);
    }
    round.story.write_and_settle(ADMIN, &round.seeds)?;

    round.story.stage.set_online(WRITER, false);
    let mut late = Vec::new();
    for _ in 0..pick(&mut round.story.stage.rng, &[1, 1, 2]) {
        let count = pick(&mut round.story.stage.rng, &[1, 1, 2]);
        let changes = round.draw_changes(WRITER, &table, count)?;
        let sql = String::from_iter(changes.iter().map(|it| table.spell(it, &table.columns)));
        late.push((round.story.write(WRITER, &sql)?, changes));
    }
    for _ in 0..pick(&mut round.story.stage.rng, &[1, 1, 1, 2]) {
        round.maybe_rival(&table)?;
        round.migrate(&mut table)?;
    }
    round.maybe_rival(&table)?;
    round.story.reconnect_the_writer()?;
    round.judge(&table, &late)
}

impl Round<'_> {
    fn number(&mut self) -> String {
        self.numbers += self.story.stage.rng.i64(1..4);
        self.numbers.to_string()
    }

    fn draw_insert(&mut self, table: &Table, key: i64) -> Change {
        let value = |&column: &&'static str| match column {
            "unit" => (
                column,
                pick(&mut self.story.stage.rng, &["'g'", "'mg'"]).into(),
            ),
            _ => (column, self.number()),
        };
        Change::Insert(key, table.columns.iter().map(value).collect())
    }

    /// Each is to another row, and changes every column that it names.
    fn draw_changes(&mut self, player: usize, table: &Table, count: usize) -> Checked<Vec<Change>> {
        let sql = format!("SELECT id, unit FROM {}", table.name);
        let mut rows = self.story.stage.device(player).query(&sql, &[])?.rows;
        self.story.stage.rng.shuffle(&mut rows);
        let mut changes = Vec::new();
        for _ in 0..count {
            let (row, kind) = (rows.pop(), self.story.stage.rng.u8(..10));
            let Some([Value::Integer(key), unit]) = row.as_deref().filter(|_| kind > 1) else {
                let key = 100 + self.numbers;
                changes.push(self.draw_insert(table, key));
                continue;
            };
            let mut columns = table.columns.clone();
            self.story.stage.rng.shuffle(&mut columns);
            columns.truncate(if player == WRITER && kind > 7 { 2 } else { 1 });
            let value = |column| match column {
                "unit" if unit.as_text() == Some("g") => (column, "'mg'".into()),
                "unit" => (column, "'g'".into()),
                "total" => (column, format!("total + {}", self.number())),
                // No migration makes a negative number, so it is always a change.
                _ => (column, format!("-{}", self.number())),
            };
            changes.push(match kind {
                2 => Change::Delete(*key),
                _ => Change::Update(*key, columns.into_iter().map(value).collect()),
            });
        }
        Ok(changes)
    }

    fn maybe_rival(&mut self, table: &Table) -> Checked {
        let count = self.story.stage.rng.usize(..2);
        for change in self.draw_changes(RIVAL, table, count)? {
            let sql = table.spell(&change, &table.columns);
            // A conversion may have made just that value of one of hers.
            if self
                .story
                .stage
                .device(RIVAL)
                .execute(&sql, &[])?
                .write
                .is_some()
            {
                self.story
                    .stage
                    .diary
                    .note(|| format!("r{RIVAL} writes: {sql}"));
                self.story.stage.settle()?;
                self.events.push(Event::Rival(change));
            }
        }
        Ok(())
    }

    fn migrate(&mut self, table: &mut Table) -> Checked {
        loop {
            let (rng, mut after) = (&mut self.story.stage.rng, table.clone());
            let count = pick(rng, &[1, 1, 2]);
            let statements = Vec::from_iter((0..count).map(|_| after.draw_statement(rng)));
            let sql = String::from_iter(statements.iter().map(|it| &*it.sql));
            match self.story.migrate(&sql) {
                // The checker refuses some, such as one that mixes the columns of a circle's row.
                Err(refusal) if refusal.message.starts_with("UnsupportedSchema") => {}
                migrated => {
                    table.clone_from(&after);
                    self.events.push(Event::Migration(statements, after));
                    return migrated;
                }
            }
        }
    }

    fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.events.iter().flat_map(|event| match event {
            Event::Migration(statements, _) => &statements[..],
            Event::Rival(_) => &[],
        })
    }

    fn judge(&self, table: &Table, late: &[(WriteId, Vec<Change>)]) -> Checked {
        let (diary, mut applied) = (&self.story.stage.diary, Vec::new());
        for (index, (id, changes)) in late.iter().enumerate() {
            let (item, conflicts) = (
                self.story.outcome(WRITER, *id)?,
                self.story.conflicts_of(*id)?,
            );
            let error = item.error.as_deref().unwrap_or_default();
            diary.note(|| format!("{id} is {:?} {error}, and keeps {conflicts:?}", item.state));
            if item.state == ItemState::Applied {
                diary.count("converting: a late write applies");
                applied.push(&changes[..]);
                continue;
            }
            ensure!(
                item.state == ItemState::Lost && conflicts.len() == changes.len(),
                Outcome,
                "the late write {id} is {:?} {error}, and keeps {conflicts:?}",
                item.state
            );
            let follows_a_loss = applied.len() < index;
            ensure!(
                follows_a_loss || error == "SchemaChanged" && self.may_stop(changes, late.len())?,
                Outcome,
                "the late write {id} loses as {error} with no cause"
            );
            diary.count("converting: a late write loses");
        }
        let rows = self.story.agreed(&table.select())?;
        let mut orders = vec![Vec::new()];
        for _ in &applied {
            let longer = |places: &Vec<usize>| {
                let later = places.last().copied().unwrap_or(0)..=self.events.len();
                Vec::from_iter(later.map(|place| [&places[..], &[place]].concat()))
            };
            orders = orders.iter().flat_map(longer).collect();
        }
        let (mut serial, mut once) = (Vec::new(), Once::default());
        self.run_plainly(&[], &[], &mut once)?;
        for places in &orders {
            serial.extend(self.run_plainly(&applied, places, &mut once)?);
        }
        ensure!(
            serial.contains(&rows),
            Agreement,
            "after late writes {} has {rows:?}, and plain SQLite has one of {serial:?}",
            table.name
        );
        Ok(())
    }

    /// Whether the guide lets a write lose. It need not say so of every one that does.
    fn may_stop(&self, changes: &[Change], late_writes: usize) -> Checked<bool> {
        let is_contested = self.events.iter().any(|event| {
            matches!(event, Event::Rival(it) if changes.iter().any(|own| own.key() == it.key()))
        });
        let has_seen_the_rows = !self.story.stage.publishes && self.statements().count() == 1;
        Ok(match self.statements().map(|it| it.reach).max() {
            Some(Reach::Further) => true,
            Some(Reach::OneRow) => {
                is_contested || !has_seen_the_rows || late_writes > 1 || self.is_masked(changes)?
            }
            Some(Reach::OneColumn) | None => false,
        })
    }

    /// Whether one of the write's assignments makes a difference in plain SQLite, and none once the migration has run.
    fn is_masked(&self, changes: &[Change]) -> Checked<bool> {
        let rows = |changes: &[Change]| self.run_plainly(&[changes], &[0], &mut Once::default());
        let unmigrated = |changes: &[Change]| -> Checked<Vec<String>> {
            let (plain, table) = (self.story.plain()?, &self.first);
            let write = String::from_iter(changes.iter().map(|it| table.spell(it, &table.columns)));
            plain.execute_batch(&(table.create(&table.name) + &self.seeds + &write))?;
            Ok(plain_rows(&plain, &table.select())?)
        };
        for (index, change) in changes.iter().enumerate() {
            let Change::Update(key, values) = change else {
                continue;
            };
            for left_out in 0..values.len() {
                let (mut fewer, mut values) = (changes.to_vec(), values.clone());
                values.remove(left_out);
                fewer[index] = Change::Update(*key, values);
                if rows(&fewer)? == rows(changes)? && unmigrated(&fewer)? != unmigrated(changes)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The rows if each write comes just before the event that has its place, unless that is no order to allow.
    fn run_plainly(
        &self,
        writes: &[&[Change]],
        places: &[usize],
        once: &mut Once,
    ) -> Checked<Option<Vec<String>>> {
        let (plain, mut table) = (self.story.plain()?, &self.first);
        plain.execute_batch(&(table.create(&table.name) + &self.seeds))?;
        let mut rescaled = Vec::<&str>::new();
        // The keys and the columns where the writes' values are by now.
        let mut written = Vec::new();
        for place in 0..=self.events.len() {
            let due = writes.iter().zip(places).filter(|it| *it.1 == place);
            for change in due.flat_map(|it| it.0.iter()) {
                if change.columns().iter().any(|it| rescaled.contains(it)) {
                    return Ok(None);
                }
                plain.execute_batch(&table.spell(change, &table.columns))?;
                written.extend(change.columns().into_iter().map(|it| (change.key(), it)));
            }
            match self.events.get(place) {
                Some(Event::Migration(statements, after)) => {
                    for (index, statement) in statements.iter().enumerate() {
                        once.run(&plain, (place, index), &statement.sql)?;
                        rescaled.extend(&statement.rescales);
                        (written.iter_mut()).for_each(|it| it.1 = statement.takes(it.1));
                    }
                    table = after;
                }
                // Of two values for one column, that of the later write in the log stands.
                Some(Event::Rival(change)) => {
                    let mut columns = table.columns.clone();
                    columns.retain(|&it| it == "total" || !written.contains(&(change.key(), it)));
                    plain.execute_batch(&table.spell(change, &columns))?;
                }
                None => {}
            }
        }
        Ok(Some(plain_rows(&plain, &table.select())?))
    }
}
