//! A rejected write is made again once its author has the right back: once, and with no other effect.

use circlestore::{Audience, CircleId, Device, Value, WriteId};

use crate::{
    backups::{Ward, outcome},
    stage::{Stage, column, run},
};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, taken INTEGER /* merge: sum */);
    CREATE TABLE visit (
        circle TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        began TEXT,
        room TEXT,
        dose REAL,
        carer TEXT /* merge: first */,
        photo BLOB,
        PRIMARY KEY (circle, id));
    INSERT INTO stock VALUES ('masks', 0);";

/// Ada manages a team with one visit, and Ana is in it.
struct Team {
    stage: Stage,
    ada: Device,
    ana: Device,
    circle: CircleId,
}

impl Team {
    fn new() -> Self {
        let mut stage = Stage::with_schema(SCHEMA);
        let (ada, ana) = (stage.ada.clone(), stage.hire("Ana"));
        let circle = stage.circle(&ada, &[&ana]);
        let sql =
            format!("INSERT INTO visit (circle, id, room) VALUES ('{circle}', 'monday', 'A')");
        run(&ada, &sql);
        stage.sync(&[&ada, &ana]);
        Self {
            stage,
            ada,
            ana,
            circle,
        }
    }

    /// `$` stands for the team.
    fn write(&self, device: &Device, sql: &str) -> WriteId {
        let sql = sql.replace('$', &format!("'{}'", self.circle));
        device.execute(&sql, &[]).unwrap().write.unwrap()
    }

    fn sync(&mut self) {
        self.stage.sync(&[&self.ada, &self.ana, &self.ada]);
    }

    fn remove_ana(&mut self) {
        let users = [self.ana.user().unwrap()];
        self.ada.remove_members(self.circle, &users).unwrap();
        self.sync();
    }

    fn add_ana(&mut self) {
        let users = [self.ana.user().unwrap()];
        self.ada.add_members(self.circle, &users, false).unwrap();
        self.sync();
    }

    /// Ana makes these writes offline and is removed. Ada runs `meanwhile`, and adds her again.
    fn reject<const N: usize>(&mut self, writes: [&str; N], meanwhile: &str) -> [WriteId; N] {
        let writes = writes.map(|sql| self.write(&self.ana, sql));
        self.remove_ana();
        if !meanwhile.is_empty() {
            self.write(&self.ada, meanwhile);
        }
        self.add_ana();
        writes
    }

    fn ada_sees(&mut self, sql: &str) -> Vec<Value> {
        self.sync();
        column(&self.ada, sql)
    }

    /// The name of the error, after which the item must still be as it was.
    #[track_caller]
    fn refusal(&self, write: WriteId) -> &'static str {
        let before = self.ana.outbox_item(write).unwrap();
        let name = self.ana.retry(write).unwrap_err().name();
        assert_eq!(self.ana.outbox_item(write).unwrap(), before);
        name
    }
}

fn texts<const N: usize>(texts: [&str; N]) -> [Value; N] {
    texts.map(Value::from)
}

#[test]
fn a_retry_sets_what_its_author_had_set_and_nothing_else_and_happens_once() {
    let mut team = Team::new();
    let [write] = team.reject(
        ["UPDATE visit SET began = '9:00';
          INSERT INTO visit (circle, id, dose, photo) VALUES ($, 'tuesday', 0.1, x'00ff');
          UPDATE stock SET taken = taken + 2"],
        "UPDATE visit SET room = 'B'; UPDATE stock SET taken = taken + 10",
    );
    assert_eq!(outcome(&team.ana, write), "rejected AccessLost");
    let retry = team.ana.retry(write).unwrap();
    assert_eq!(team.refusal(write), "UnknownItem");
    let rows = "SELECT concat_ws(' ', id, began, room, dose, hex(photo)) FROM visit ORDER BY id";
    assert_eq!(
        team.ada_sees(rows),
        texts(["monday 9:00 B ", "tuesday 0.1 00FF"])
    );
    assert_eq!(team.ada_sees("SELECT taken FROM stock"), [12.into()]);
    assert_eq!(outcome(&team.ana, retry), "applied");
    assert_eq!(team.refusal(retry), "CannotRetry");
}

#[test]
fn a_retry_fails_by_the_name_of_the_right_that_is_still_missing() {
    for (cause, refusal) in [
        ("AccessLost", "NotAMember"),
        ("NotPermitted", "NotPermitted"),
        ("CircleClosed", "CircleClosed"),
    ] {
        let mut team = Team::new();
        let write = team.write(&team.ana, "UPDATE visit SET began = '9:00'");
        assert_eq!(team.refusal(write), "CannotRetry");
        let (users, circle) = ([team.ana.user().unwrap()], team.circle);
        let taken = match cause {
            "AccessLost" => team.ada.remove_members(circle, &users),
            "NotPermitted" => team.ada.add_read_only(circle, &users),
            _ => team.ada.close_circle(circle),
        };
        team.sync();
        assert_eq!(outcome(&team.ana, write), format!("rejected {cause}"));
        assert_eq!(team.refusal(write), refusal);
        assert_eq!(
            team.ada.retry(taken.unwrap()).unwrap_err().name(),
            "CannotRetry"
        );
        team.ada.reopen_circle(circle).unwrap();
        team.add_ana();
        team.ana.retry(write).unwrap();
        assert_eq!(team.ada_sees("SELECT began FROM visit"), texts(["9:00"]));
    }
}

#[test]
fn a_retry_that_is_rejected_in_its_turn_can_be_retried() {
    let mut team = Team::new();
    let [first, second] = team.reject(
        [
            "INSERT INTO visit (circle, id) VALUES ($, 'tuesday')",
            "UPDATE visit SET carer = 'Ana' WHERE id = 'tuesday'",
        ],
        "",
    );
    let again = team.ana.retry(first).unwrap();
    team.reject([], "");
    assert_eq!(team.refusal(second), "CannotRetry");
    for write in [again, second] {
        team.ana.retry(write).unwrap();
    }
    let carers = "SELECT carer FROM visit WHERE id = 'tuesday'";
    assert_eq!(team.ada_sees(carers), texts(["Ana"]));
}

#[test]
fn a_retry_lands_on_no_row_that_has_taken_the_place_of_its_authors() {
    let mut team = Team::new();
    let [insert, update] = team.reject(
        [
            "INSERT INTO visit (circle, id) VALUES ($, 'tuesday')",
            "UPDATE visit SET room = 'mine' WHERE id = 'tuesday'",
        ],
        "INSERT INTO visit (circle, id, room) VALUES ($, 'tuesday', 'hers')",
    );
    assert_eq!(team.refusal(insert), "DuplicateKey");
    assert_eq!(team.refusal(update), "CannotRetry");
    team.ana.dismiss(insert).unwrap();
    assert_eq!(team.refusal(update), "CannotRetry");
}

#[test]
fn a_retry_brings_back_no_row_that_it_only_updates() {
    let mut team = Team::new();
    let [write] = team.reject(["UPDATE visit SET began = '9:00'"], "DELETE FROM visit");
    assert_eq!(team.refusal(write), "CannotRetry");
}

#[test]
fn a_retried_claim_does_not_take_what_another_has_claimed_since() {
    let claims = [
        "UPDATE visit SET carer = 'Ana'",
        "UPDATE visit SET carer = NULL",
    ];
    let mut team = Team::new();
    let [claim, release] = team.reject(claims, "UPDATE visit SET carer = 'Ada'");
    assert_eq!(
        [claim, release].map(|it| team.refusal(it)),
        ["ChangedSinceRead"; 2]
    );

    let mut team = Team::new();
    let [claim, release] = team.reject(claims, "UPDATE visit SET room = 'B'");
    team.ana.retry(claim).unwrap();
    assert_eq!(team.ada_sees("SELECT carer FROM visit"), texts(["Ana"]));
    team.ana.retry(release).unwrap();
    assert_eq!(team.ada_sees("SELECT carer FROM visit"), [Value::Null]);
}

#[test]
fn a_strict_write_is_retried_only_on_the_row_that_it_read_and_stays_strict() {
    for changed in ["never", "before the retry", "after the retry"] {
        let mut team = Team::new();
        let strictly = team.ana.transaction(|it| {
            it.strict()?;
            it.execute("UPDATE visit SET began = '9:00'", &[])
        });
        let (write, change) = (
            strictly.unwrap().write.unwrap(),
            "UPDATE visit SET room = 'B'",
        );
        team.reject(
            [],
            if changed == "before the retry" {
                change
            } else {
                ""
            },
        );
        if changed == "before the retry" {
            assert_eq!(team.refusal(write), "ChangedSinceRead");
            continue;
        }
        let retry = team.ana.retry(write).unwrap();
        if changed == "after the retry" {
            team.write(&team.ada, change);
        }
        team.sync();
        let expected = if changed == "never" {
            "applied"
        } else {
            "lost ChangedSinceRead"
        };
        assert_eq!(outcome(&team.ana, retry), expected);
    }
}

#[test]
fn a_retried_update_of_a_key_takes_the_row_as_it_is_now_or_is_refused() {
    let mut team = Team::new();
    let [write] = team.reject(["UPDATE visit SET id = 'friday'"], "");
    team.ana.retry(write).unwrap();
    assert_eq!(
        team.ada_sees("SELECT id || room FROM visit"),
        texts(["fridayA"])
    );

    let [write] = team.reject(
        ["UPDATE visit SET id = 'sunday'"],
        "UPDATE visit SET room = 'B'",
    );
    assert_eq!(team.refusal(write), "ChangedSinceRead");
}

#[test]
fn a_retried_update_of_a_key_that_loses_is_restored_on_the_rows_of_that_time() {
    let mut team = Team::new();
    let tasks = "CREATE TABLE task (circle TEXT NOT NULL REFERENCES circlestore_circles, visit TEXT, name TEXT,
        PRIMARY KEY (circle, visit, name), FOREIGN KEY (circle, visit) REFERENCES visit ON UPDATE CASCADE ON DELETE CASCADE)";
    team.ada.migrate(tasks).unwrap();
    team.sync();
    team.write(&team.ada, "INSERT INTO task VALUES ($, 'monday', 'wash')");
    team.sync();
    let [write] = team.reject(["UPDATE visit SET id = 'friday'"], "");
    let retry = team.ana.retry(write).unwrap();
    team.write(
        &team.ada,
        "UPDATE visit SET room = 'B'; INSERT INTO task VALUES ($, 'monday', 'feed')",
    );
    team.sync();
    assert_eq!(outcome(&team.ana, retry), "lost ChangedSinceRead");
    let listed = "SELECT error || ' ' || change FROM circlestore_conflicts";
    assert_eq!(team.ada_sees(listed), texts(["ChangedSinceRead update"]));

    team.ana.restore_conflicts(retry, None).unwrap();
    let rows = "SELECT id || room || name FROM visit JOIN task ON task.visit = id ORDER BY 1";
    assert_eq!(team.ada_sees(rows), texts(["fridayBfeed", "fridayBwash"]));
}

#[test]
fn a_rejected_move_is_not_retried_as_its_deletes() {
    let mut team = Team::new();
    let other = team.stage.circle(&team.ada, &[&team.ana]);
    team.sync();
    let (from, to) = (Audience::from(team.circle), other.into());
    let write = (team.ana.move_row("visit", &["monday".into()], from, to)).unwrap();
    team.reject([], "");
    assert_eq!(outcome(&team.ana, write), "rejected AccessLost");
    assert_eq!(team.refusal(write), "CannotRetry");
}

/// The migration comes before the rejection, or between it and the retry.
#[test]
fn a_retry_follows_renames_and_conversions() {
    let ddl = "ALTER TABLE visit RENAME began TO start; UPDATE visit SET dose = dose * 1000";
    for is_migration_first in [true, false] {
        let mut team = Team::new();
        let sql = "INSERT INTO visit (circle, id, began, dose) VALUES ($, 'tuesday', '9:00', 5)";
        let write = team.write(&team.ana, sql);
        let migrate = |team: &mut Team| {
            (team.ada.migrate_with(ddl, circlestore::Allow::DESTROY)).unwrap();
            team.stage.sync(&[&team.ada]);
        };
        if is_migration_first {
            migrate(&mut team);
        }
        let users = [team.ana.user().unwrap()];
        team.ada.add_read_only(team.circle, &users).unwrap();
        team.sync();
        if !is_migration_first {
            migrate(&mut team);
        }
        team.add_ana();
        team.ana.retry(write).unwrap();
        let row = "SELECT start || ' ' || dose FROM visit WHERE id = 'tuesday'";
        assert_eq!(team.ada_sees(row), texts(["9:00 5000.0"]));
    }
}

#[test]
fn a_backup_does_not_retry_what_its_original_has_retried() {
    for has_synced_first in [false, true] {
        let (mut ward, ben) = Ward::new(false);
        let (ada, users) = (ward.stage.ada.clone(), [ben.user().unwrap()]);
        let circle = ward.stage.circle(&ada, &[&ben]);
        ward.stage.sync(&[&ben]);
        let sql = format!(
            "UPDATE stock SET taken = taken + 1; INSERT INTO stock VALUES ('{circle}', 'gloves', 0)"
        );
        let write = ben.execute(&sql, &[]).unwrap().write.unwrap();
        ada.remove_members(circle, &users).unwrap();
        ada.add_members(circle, &users, false).unwrap();
        ward.stage.sync(&[&ada, &ben]);
        let backup = ward.copy("ben", "backup");
        ben.retry(write).unwrap();
        run(&ben, "DELETE FROM stock WHERE id = 'gloves'");
        ward.stage.sync(&[&ben]);
        if has_synced_first {
            ward.stage.sync(&[&backup]);
            assert_eq!(backup.retry(write).unwrap_err().name(), "CannotRetry");
        } else {
            let retry = backup.retry(write).unwrap();
            ward.stage.sync(&[&backup]);
            assert_eq!(outcome(&backup, retry), "unknown DeviceCopied");
        }
        assert_eq!(ward.taken(&[&ben, &backup]), 1);
    }
}

#[test]
fn a_retry_is_refused_if_it_would_lose_a_value_that_a_migration_has_dropped() {
    let mut team = Team::new();
    let [with_it, updating_it, without_it, in_the_table] = team.reject(
        [
            "INSERT INTO visit (circle, id, began) VALUES ($, 'tuesday', '9:00')",
            "UPDATE visit SET began = '8:00', room = 'B' WHERE id = 'monday'",
            "INSERT INTO visit (circle, id, room) VALUES ($, 'friday', 'C')",
            "INSERT INTO visit (circle, id) VALUES ($, 'sunday'); INSERT INTO stock VALUES ('gloves', 1)",
        ],
        "",
    );
    let ddl = "ALTER TABLE visit DROP began; DROP TABLE stock";
    (team.ada.migrate_with(ddl, circlestore::Allow::DESTROY)).unwrap();
    team.sync();
    for write in [with_it, updating_it, in_the_table] {
        assert_eq!(team.refusal(write), "CannotRetry");
    }
    team.ana.retry(without_it).unwrap();
    let rooms = team.ada_sees("SELECT room FROM visit ORDER BY room");
    assert_eq!(rooms, ["A".into(), "C".into()]);
}

const SHIFTS: &str = "CREATE TABLE shift (id TEXT PRIMARY KEY, status TEXT, began TEXT);
                      INSERT INTO shift VALUES ('s', 'planned', NULL)";
const CLOCK_IN: &str =
    "UPDATE shift SET status = 'started', began = '9:00'; UPDATE visit SET room = 'B';
                        UPDATE stock SET taken = taken + 1";
const SHIFT: &str = "SELECT concat_ws(' ', status, began, taken) FROM shift, stock";

fn team_with_shifts() -> Team {
    let mut team = Team::new();
    team.ada.migrate(SHIFTS).unwrap();
    team.sync();
    team
}

#[test]
fn a_retry_leaves_what_a_later_write_of_its_device_has_set() {
    for status in ["done", "planned"] {
        let mut team = team_with_shifts();
        let later =
            format!("UPDATE shift SET status = '{status}'; UPDATE stock SET taken = taken + 2");
        let [clock_in, later] = team.reject([CLOCK_IN, &later], "");
        assert_eq!(outcome(&team.ana, later), "applied");
        team.ana.retry(clock_in).unwrap();
        assert_eq!(team.ada_sees(SHIFT), texts([&format!("{status} 9:00 3")]));
    }
}

#[test]
fn a_retry_leaves_what_a_pending_write_has_set_since_the_rejection() {
    let mut team = team_with_shifts();
    let [clock_in] = team.reject([CLOCK_IN], "");
    team.write(&team.ana, "UPDATE shift SET status = 'done'");
    team.ana.retry(clock_in).unwrap();
    assert_eq!(team.ada_sees(SHIFT), texts(["done 9:00 1"]));
}

#[test]
fn retries_in_either_order_leave_the_later_value() {
    for order in [[0, 1], [1, 0]] {
        for syncs_between in [false, true] {
            let mut team = team_with_shifts();
            let clock_out = "UPDATE shift SET status = 'done'; UPDATE visit SET dose = 1";
            let writes = team.reject([CLOCK_IN, clock_out], "");
            for index in order {
                team.ana.retry(writes[index]).unwrap();
                if syncs_between {
                    team.sync();
                }
            }
            assert_eq!(team.ada_sees(SHIFT), texts(["done 9:00 1"]));
        }
    }
}

#[test]
fn a_retry_neither_deletes_nor_brings_back_a_row_that_its_device_has_written_since() {
    let mut team = Team::new();
    let insert = "INSERT INTO visit (circle, id) VALUES ($, 'tuesday')";
    let writes = team.reject(["DELETE FROM visit", insert], "");
    team.write(&team.ana, "UPDATE visit SET room = 'B'");
    team.write(&team.ana, insert);
    team.write(&team.ana, "DELETE FROM visit WHERE id = 'tuesday'");
    team.sync();
    assert_eq!(writes.map(|it| team.refusal(it)), ["CannotRetry"; 2]);
}
