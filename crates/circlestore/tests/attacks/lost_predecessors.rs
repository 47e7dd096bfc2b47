//! A write lands on the row that its author meant, whatever becomes of her earlier writes.

use circlestore::{Allow, Device, Value, WriteId};

use crate::{
    backups::outcome,
    stage::{Stage, column},
};

/// Ada is the admin and manages a team, and Ben is in it.
pub struct Pair {
    pub stage: Stage,
    pub ada: Device,
    pub ben: Device,
    pub team: circlestore::CircleId,
}

pub const CIRCLE: &str = "circle TEXT NOT NULL REFERENCES circlestore_circles";

impl Pair {
    /// In `rows`, `$` stands for the team.
    pub fn new(schema: &str, rows: &str) -> Self {
        let mut stage = Stage::with_schema(schema);
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let team = stage.circle(&ada, &[&ben]);
        write(&ada, &rows.replace('$', &format!("'{team}'")));
        let mut pair = Self {
            stage,
            ada,
            ben,
            team,
        };
        pair.sync();
        pair
    }

    /// Ada's writes reach the log first.
    pub fn sync(&mut self) {
        self.stage.sync(&[&self.ada, &self.ben, &self.ada]);
    }

    pub fn migrate(&mut self, ddl: &str) -> String {
        let id = self.ada.migrate_with(ddl, Allow::DESTROY).unwrap();
        self.stage.sync(&[&self.ada]);
        outcome(&self.ada, id)
    }

    /// The values of a query on Ada's device, separated by spaces.
    pub fn read(&self, sql: &str) -> String {
        let text = |it: Value| {
            it.as_text()
                .map_or_else(|| it.to_json().to_string(), str::to_owned)
        };
        Vec::from_iter(column(&self.ada, sql).into_iter().map(text)).join(" ")
    }
}

pub fn write(device: &Device, sql: &str) -> WriteId {
    device.execute(sql, &[]).unwrap().write.unwrap()
}

const STOPS: &str = "CREATE TABLE stop (place INTEGER PRIMARY KEY, patient, note); CREATE TABLE form (id PRIMARY KEY)";
const TWO_STOPS: &str = "INSERT INTO stop (place, patient) VALUES (1, 'Rosa'), (2, 'Omar')";
const CLAIM: &str = "INSERT INTO form VALUES (7);";

#[test]
fn an_edit_loses_with_the_write_that_gave_its_row_anothers_key() {
    for first in [
        "UPDATE stop SET place = -place; UPDATE stop SET place = 3 + place",
        "DELETE FROM stop WHERE place = 1; UPDATE stop SET place = 1",
        "DELETE FROM stop WHERE place = 1; INSERT INTO stop VALUES (1, 'Ivy', NULL)",
        "REPLACE INTO stop VALUES (1, 'Ivy', NULL)",
    ] {
        let mut it = Pair::new(STOPS, TWO_STOPS);
        write(&it.ben, &format!("{CLAIM}{first}"));
        let edit = write(&it.ben, "UPDATE stop SET note = 'insulin' WHERE place = 1");
        write(&it.ada, CLAIM);
        it.sync();
        assert_eq!(outcome(&it.ben, edit), "lost DependsOnLostWrite", "{first}");
    }
}

#[test]
fn a_write_that_lost_with_an_earlier_one_is_restored_only_after_that() {
    let mut it = Pair::new(STOPS, CLAIM);
    write(&it.ada, "INSERT INTO stop VALUES (1, 'Rosa', 'penicillin')");
    let insert = write(&it.ben, "INSERT INTO stop VALUES (1, 'Omar', NULL)");
    let edit = write(&it.ben, "UPDATE stop SET note = 'none'");
    it.sync();
    for device in [&it.ada, &it.ben] {
        assert_eq!(
            device.restore_conflicts(edit, None).unwrap_err().name(),
            "CannotRestore"
        );
    }
    write(&it.ben, "UPDATE stop SET place = 2");
    for lost in [insert, edit] {
        it.ben.restore_conflicts(lost, None).unwrap();
    }
    it.sync();
    assert_eq!(
        it.read("SELECT * FROM stop"),
        "1 Omar none 2 Rosa penicillin"
    );
}

#[test]
fn an_undo_gives_no_child_to_a_row_that_an_undecided_write_has_renumbered() {
    let schema = format!(
        "{STOPS}; CREATE TABLE drip (id PRIMARY KEY, stop REFERENCES stop ON UPDATE CASCADE)"
    );
    let mut it = Pair::new(
        &schema,
        &format!("{TWO_STOPS}; INSERT INTO drip VALUES ('insulin', 1)"),
    );
    let delete = write(&it.ben, "DELETE FROM drip");
    it.sync();
    write(
        &it.ben,
        "UPDATE stop SET place = -place; UPDATE stop SET place = 3 + place",
    );
    assert_eq!(
        it.ben.undo_delete(delete, None).unwrap_err().name(),
        "NothingToUndo"
    );
}

#[test]
fn a_delete_in_the_store_shares_the_fate_of_the_write_that_took_its_child_in_a_circle() {
    let schema = format!(
        "CREATE TABLE visit (id TEXT PRIMARY KEY);
         CREATE TABLE note ({CIRCLE} PRIMARY KEY, visit REFERENCES visit ON DELETE CASCADE, body /* merge: first */)"
    );
    for (is_contested, expected) in [(true, "lost DependsOnLostWrite"), (false, "applied")] {
        let mut it = Pair::new(
            &schema,
            "INSERT INTO visit VALUES ('right'), ('double'); INSERT INTO note VALUES ($, 'double', 0)",
        );
        write(&it.ben, "UPDATE note SET visit = 'right', body = 1");
        let delete = write(&it.ben, "DELETE FROM visit WHERE id = 'double'");
        if is_contested {
            write(&it.ada, "UPDATE note SET body = 2");
        }
        it.sync();
        assert_eq!(outcome(&it.ben, delete), expected);
        assert_eq!(it.read("SELECT count(*) FROM note"), "1");
    }
}

#[test]
fn a_converted_write_takes_no_value_from_an_earlier_one_that_loses() {
    let schema = "CREATE TABLE patient (id PRIMARY KEY, a, b); CREATE TABLE form (id PRIMARY KEY)";
    let combine = "ALTER TABLE patient ADD total; UPDATE patient SET total = a + b;";
    let drop = "ALTER TABLE patient DROP a; ALTER TABLE patient DROP b";
    for migrations in [vec![&*format!("{combine}{drop}")], vec![combine, drop]] {
        for (is_contested, total) in [(true, "0"), (false, "11")] {
            let mut it = Pair::new(schema, "INSERT INTO patient VALUES ('rosa', 0, 0)");
            write(&it.ben, &format!("{CLAIM} UPDATE patient SET a = 10"));
            write(&it.ben, "UPDATE patient SET b = 1");
            migrations
                .iter()
                .for_each(|ddl| assert_eq!(it.migrate(ddl), "applied"));
            if is_contested {
                write(&it.ada, CLAIM);
            }
            it.sync();
            assert_eq!(
                it.read("SELECT total FROM patient"),
                total,
                "{migrations:?}"
            );
        }
    }
}

#[test]
fn earlier_costly_losses_do_not_make_a_spanning_write_apply_by_half() {
    let schema = format!(
        "CREATE TABLE patient (id TEXT PRIMARY KEY);
         CREATE TABLE note ({CIRCLE}, id TEXT DEFAULT (uuid7()), patient REFERENCES patient ON DELETE CASCADE,
           PRIMARY KEY (circle, id));
         CREATE TABLE chart ({CIRCLE}, id, PRIMARY KEY (circle, id));
         CREATE TABLE reading ({CIRCLE}, id, chart, PRIMARY KEY (circle, id),
           FOREIGN KEY (circle, chart) REFERENCES chart ON DELETE CASCADE);
         CREATE TABLE pin ({CIRCLE} PRIMARY KEY, chart, FOREIGN KEY (circle, chart) REFERENCES chart)"
    );
    let mut it = Pair::new(
        &schema,
        "INSERT INTO patient VALUES ('rosa'); INSERT INTO chart VALUES ($, 1);
         WITH n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 300) INSERT INTO reading SELECT $, i, 1 FROM n;
         INSERT INTO note (circle, patient) SELECT circle, 'rosa' FROM reading",
    );
    for losses in 1..=3 {
        let delete = write(&it.ben, "DELETE FROM chart");
        if losses == 3 {
            write(
                &it.ben,
                &format!(
                    "DELETE FROM patient; INSERT INTO note (circle) VALUES ('{}')",
                    it.team
                ),
            );
        }
        write(&it.ada, "INSERT INTO pin SELECT * FROM chart");
        it.sync();
        assert_eq!(outcome(&it.ben, delete), "lost TooCostly");
        write(&it.ada, "DELETE FROM pin");
        it.sync();
    }
    assert_eq!(
        it.read("SELECT count(*) FROM patient UNION ALL SELECT count(*) FROM note"),
        "0 1"
    );
}
