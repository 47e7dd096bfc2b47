//! The device that writes: new rows, and updates that favour a few circles and the latest visits.

use std::path::Path;

use anyhow::Result;
use circlestore::{CircleId, Device, Following, Invitation, NewStore, Options};

const SCHEMA: &str = "
    CREATE TABLE visit (
      number INTEGER PRIMARY KEY, patient TEXT NOT NULL DEFAULT (uuid7()), starts_at TEXT NOT NULL DEFAULT CURRENT_TIMESTAMP,
      minutes INTEGER NOT NULL DEFAULT 45, status TEXT NOT NULL DEFAULT 'planned');
    CREATE TABLE note (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL DEFAULT (uuid7()),
      visit INTEGER NOT NULL REFERENCES visit ON DELETE CASCADE, body TEXT NOT NULL, PRIMARY KEY (circle, id));
    CREATE TABLE clock (tick INTEGER PRIMARY KEY)";
const SERIES: &str =
    "WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < ?1)";

pub struct Office {
    device: Device,
    circles: Vec<CircleId>,
    visits: u64,
    ticks: i64,
    _following: Following,
}

impl Office {
    pub fn found(folder: &Path, relay: &str) -> Result<Self> {
        let store = NewStore {
            relays: vec![relay.into()],
            schema: SCHEMA.into(),
            user: "Office".into(),
            token: None,
        };
        let device = Device::create(folder, &store, Options::default())?;
        Ok(Self {
            _following: device.follow(),
            device,
            circles: Vec::new(),
            visits: 0,
            ticks: 0,
        })
    }

    pub fn add_circles(&mut self, count: u64) -> Result<()> {
        for number in 0..count {
            keep_outbox_short(&self.device, number)?;
            let circle = self.device.create_circle(&format!("Team {number}"))?;
            self.circles.push(circle);
        }
        Ok(())
    }

    /// Half the rows are the store's, and every circle gets some. Returns how many there are.
    pub fn fill(&mut self, rows: u64) -> Result<u64> {
        let mut made = self.add_visits(1_000)?;
        while made < rows / 2 {
            made += self.add_visits(1_000)?;
        }
        let each = (rows / 2 / self.circles.len() as u64).max(1);
        for (number, circle) in (0..).zip(&self.circles) {
            keep_outbox_short(&self.device, number)?;
            made += self.add_notes(*circle, each)?;
        }
        self.device.sync(None)?;
        Ok(made)
    }

    /// Another device of the same user, which reads every circle.
    pub fn link(&self, folder: &Path) -> Result<()> {
        let link = self.device.link(Invitation::WEEK)?;
        self.device.sync(None)?;
        let options = Options {
            expect: circlestore::ExpectedCode::Link,
            ..Options::default()
        };
        Ok(Device::join(folder, &link.code, options).map(drop)?)
    }

    /// Returns how many changes that has put in the log.
    pub fn work(&mut self, writes: u64, changes_each: u64) -> Result<u64> {
        let changes = (0..writes).map(|_| self.write(changes_each)).sum();
        self.device.sync(None)?;
        changes
    }

    /// Returns how many rows it has changed.
    pub fn write(&mut self, rows: u64) -> Result<u64> {
        match rand::random_range(0..5) {
            0 => self.add_visits(rows),
            1 | 2 => self.add_notes(
                self.circles[skewed(self.circles.len() as u64) as usize],
                rows,
            ),
            _ => {
                let update = "UPDATE visit SET minutes = minutes + 1, status = 'done' WHERE number >= ?2 AND number < ?2 + ?1";
                self.execute(update, [rows, self.recent_visit()])
            }
        }
    }

    /// Makes a write by which a copy shows how far it has come.
    pub fn tick(&mut self) -> Result<i64> {
        self.ticks += 1;
        self.device
            .execute("INSERT INTO clock VALUES (?)", &[self.ticks.into()])?;
        Ok(self.ticks)
    }

    fn add_visits(&mut self, count: u64) -> Result<u64> {
        let insert = format!("{SERIES} INSERT INTO visit (number) SELECT ?2 + i FROM n");
        self.visits += count;
        self.execute(&insert, [count, self.visits - count])
    }

    fn add_notes(&self, circle: CircleId, count: u64) -> Result<u64> {
        let insert = format!(
            "{SERIES} INSERT INTO note (circle, visit, body) SELECT '{circle}', ?2, hex(randomblob(60)) FROM n"
        );
        self.execute(&insert, [count, self.recent_visit()])
    }

    fn recent_visit(&self) -> u64 {
        self.visits - 1 - skewed(self.visits)
    }

    fn execute(&self, sql: &str, numbers: [u64; 2]) -> Result<u64> {
        let parameters = numbers.map(|it| it.cast_signed().into());
        Ok(self.device.execute(sql, &parameters)?.value.changes)
    }
}

fn keep_outbox_short(device: &Device, queued: u64) -> Result<()> {
    if queued.is_multiple_of(200) {
        device.sync(None)?;
    }
    Ok(())
}

/// Below `count`, and half of the time in its lowest eighth.
fn skewed(count: u64) -> u64 {
    (rand::random::<f64>().powi(3) * count as f64) as u64
}
