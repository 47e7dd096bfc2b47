//! Devices that reach a migration by different routes end with the same rows.

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{ImportMode, Loss};

use crate::device::{A, Device, Entry};

pub const CIRCLE: &str = "circle TEXT NOT NULL REFERENCES circlestore_circles";

/// A member of the circle `A`, and the log that it has folded.
pub struct Member {
    pub device: Device,
    schema: String,
    log: Vec<Result<Entry, String>>,
}

impl Member {
    pub fn new(schema: &str) -> Self {
        Self {
            device: Device::new(schema, &[A]),
            schema: schema.to_owned(),
            log: Vec::new(),
        }
    }

    pub fn write(&mut self, sql: &str) -> Entry {
        let entry = self.device.make(sql);
        assert_eq!(self.fold(&entry), None);
        entry
    }

    /// From format 7 its writer has converted it.
    pub fn fold(&mut self, entry: &Entry) -> Option<Loss> {
        let rules = self.device.rows.rules_at(self.device.position.next());
        let entry = match rules.unwrap().writers_convert_late_writes {
            true => self.device.converted(entry),
            false => entry.clone(),
        };
        let loss = self.device.loss(&entry);
        self.log.push(Ok(entry));
        loss
    }

    pub fn migrate(&mut self, ddl: &str) {
        self.device.migrate_as_signed(ddl);
        self.log.push(Err(ddl.to_owned()));
    }

    /// A device that has followed the store joins the circle, and replays it from its start.
    pub fn assert_a_newcomer_agrees(&self) {
        let mut newcomer = Device::new(&self.schema, &[]);
        let formats = self.device.rows.formats().unwrap();
        newcomer.rows.set_formats(&formats).unwrap();
        for logged in &self.log {
            match logged {
                Ok(entry) => drop(newcomer.fold(entry)),
                Err(ddl) => newcomer.migrate_as_signed(ddl),
            }
        }
        for (position, logged) in (1..).map(Position).zip(&self.log) {
            if let Ok(entry) = logged {
                let entry = newcomer.as_logged(entry, position);
                let write = entry.seen_by(&[A]);
                newcomer.rows.fold_lagging(A, position, &write).unwrap();
            }
        }
        newcomer.rows.end_lag(A, self.device.position).unwrap();
        newcomer.assert_agrees(&self.device, Audience::Store);
        newcomer.assert_agrees(&self.device, A);
    }
}

pub fn rebuilt(table: &str, definition: &str, values: &str) -> String {
    format!(
        "CREATE TABLE fresh ({definition}); INSERT INTO fresh SELECT {values} FROM {table};
         DROP TABLE {table}; ALTER TABLE fresh RENAME TO {table};"
    )
}

fn dose() -> String {
    format!("{CIRCLE}, day TEXT NOT NULL, amount TEXT, PRIMARY KEY (circle, day)")
}

#[test]
fn an_insert_that_lost_before_its_table_came_to_merge_inserts_loses_in_a_replay() {
    let mut member = Member::new(&format!("CREATE TABLE dose ({})", dose()));
    let rival = (member.device).make("INSERT INTO dose VALUES ($A, 'monday', '5 mg')");
    member.write("INSERT INTO dose VALUES ($A, 'monday', '3 mg')");
    assert_eq!(member.fold(&rival), Some(Loss::DuplicateKey));
    let merging = format!("/* merge: upsert */ {}", dose());
    member.migrate(&rebuilt("dose", &merging, "*"));
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_replay_sets_a_row_aside_for_a_not_null_whose_column_has_since_been_dropped() {
    for values in ["*", "circle, day, upper(amount)"] {
        let mut member = Member::new(&format!("CREATE TABLE dose ({})", dose()));
        member.write("INSERT INTO dose VALUES ($A, 'monday', NULL)");
        let required = dose().replace("amount TEXT", "amount TEXT NOT NULL");
        member.migrate(&rebuilt("dose", &required, values));
        member.migrate("ALTER TABLE dose DROP COLUMN amount");
        assert_eq!(member.device.conflicts().len(), 1);
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_replay_holds_a_column_fixed_for_just_as_long_as_it_was_referenced() {
    let mut member = Member::new(
        "CREATE TABLE kit ( /* merge: upsert */ place TEXT NOT NULL REFERENCES circlestore_audiences,
           id TEXT NOT NULL, code TEXT, PRIMARY KEY (place, id), UNIQUE (place, code));
         CREATE TABLE loan (id TEXT PRIMARY KEY, place TEXT, code TEXT,
           FOREIGN KEY (place, code) REFERENCES kit (place, code))",
    );
    let rival = member.device.make("INSERT INTO kit VALUES ($A, 'k', 'B')");
    member.write("INSERT INTO kit VALUES ($A, 'k', 'A')");
    assert_eq!(member.fold(&rival), Some(Loss::DuplicateKey));
    member.migrate("DROP TABLE loan");
    member.write("UPDATE kit SET code = 'C'");
    member.assert_a_newcomer_agrees();
}

#[test]
fn a_migration_that_numbers_rows_gives_them_the_same_numbers_on_every_device() {
    for key in ["NULL", "old_id", "nullif(old_id, 0)"] {
        let schema = "CREATE TABLE tag (name TEXT PRIMARY KEY, old_id INTEGER, [null] NOT NULL)";
        let mut device = Device::new(schema, &[]);
        device.write("INSERT INTO tag VALUES ('urgent', NULL, 0)");
        device.write("INSERT INTO tag VALUES ('routine', NULL, 0)");
        let mut loader = Device::blank(&[]);
        let full = device.publish(Audience::Store, None);
        loader.load(&full, ImportMode::Install).unwrap();
        let numbered = "id INTEGER PRIMARY KEY, name TEXT";
        let ddl = rebuilt("tag", numbered, &format!("{key}, name"));
        for device in [&mut device, &mut loader] {
            device.migrate(&ddl);
            assert_eq!(device.read("SELECT * FROM tag"), ["1|routine", "2|urgent"]);
        }
    }
}
