//! What the correction of a circle after a restart must leave alone.

use circlestore::{CircleId, Device, Value};
use circlestore_relay::testing::Memory;

use crate::{
    backups,
    restarts::{restart, restore},
    stage::{Stage, column, run},
};

const SCHEMA: &str = "
    CREATE TABLE bed (id TEXT PRIMARY KEY);
    CREATE TABLE med (
        aud TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        bed TEXT REFERENCES bed ON DELETE CASCADE,
        drug TEXT,
        given INTEGER NOT NULL DEFAULT 0 /* merge: sum */,
        PRIMARY KEY (aud, id));
    CREATE TABLE remark ( /* write: author(author) */
        aud TEXT NOT NULL REFERENCES circlestore_circles,
        id TEXT NOT NULL,
        author TEXT NOT NULL REFERENCES circlestore_users,
        bed TEXT REFERENCES bed ON DELETE CASCADE,
        PRIMARY KEY (aud, id));
    INSERT INTO bed VALUES ('old'), ('new');";
const MEDS: &str = "SELECT concat_ws(' ', id, bed, drug, given) FROM med ORDER BY id";
const REMARKS: &str = "SELECT id || ' ' || bed FROM remark";
const CONFLICTS: &str =
    "SELECT error || ' ' || (content ->> 'id') FROM circlestore_conflicts ORDER BY 1";

/// Ben manages a circle with Cleo and Dan in it. Dan has read no further than the backup.
struct Team {
    stage: Stage,
    backup: Memory,
    circle: CircleId,
    ben: Device,
    cleo: Device,
    dan: Device,
}

impl Team {
    /// In the backup, Ben's medicine and his remark are for the old bed.
    fn new() -> Self {
        let mut stage = Stage::with_schema(SCHEMA);
        let [ben, cleo, dan] = ["Ben", "Cleo", "Dan"].map(|it| stage.hire(it));
        stage.sync(&[&ben]);
        let circle = stage.circle(&ben, &[&cleo, &dan]);
        run(
            &ben,
            &format!(
                "INSERT INTO med (aud, id, bed) VALUES ('{circle}', 'a', 'old');
             INSERT INTO remark (aud, id, bed) VALUES ('{circle}', 'r', 'old')"
            ),
        );
        stage.sync(&[&ben, &cleo, &dan]);
        let backup = stage.engine.backup();
        Self {
            stage,
            backup,
            circle,
            ben,
            cleo,
            dan,
        }
    }

    /// Ben moves both to the new bed, and Ada then deletes the old one.
    fn change_beds(&mut self) {
        let ada = self.stage.ada.clone();
        run(
            &self.ben,
            "UPDATE med SET bed = 'new', given = given + 1; UPDATE remark SET bed = 'new'",
        );
        self.stage.sync(&[&self.ben, &ada]);
        run(&ada, "DELETE FROM bed WHERE id = 'old'");
        self.stage.sync(&[&ada, &self.ben, &self.cleo]);
    }

    /// Dan writes to the restored relay, the store is restarted, and all come back.
    fn restart_after(&mut self, sql: &str) {
        restore(&mut self.stage, &self.backup);
        run(&self.dan, sql);
        self.stage.sync(&[&self.dan]);
        restart(&mut self.stage);
        self.stage.sync(&[&self.ben, &self.cleo, &self.dan]);
    }
}

#[track_caller]
fn assert_has(device: &Device, sql: &str, texts: &[&str]) {
    let values = Vec::from_iter(texts.iter().map(|it| Value::from(*it)));
    assert_eq!(column(device, sql), values);
}

#[test]
fn a_row_that_is_put_back_has_both_the_lost_and_the_new_changes() {
    let mut team = Team::new();
    team.change_beds();
    team.restart_after("UPDATE med SET drug = 'warfarin', given = given + 10");
    assert_has(&team.dan, MEDS, &["a new warfarin 11"]);
    assert_has(&team.dan, CONFLICTS, &[]);
}

#[test]
fn a_row_that_a_new_write_has_deleted_is_not_put_back() {
    let mut team = Team::new();
    team.change_beds();
    team.restart_after("DELETE FROM med");
    assert_has(&team.dan, MEDS, &[]);
    assert_has(&team.dan, REMARKS, &["r new"]);
    assert_has(&team.dan, CONFLICTS, &["RowDeleted a"]);
}

#[test]
fn a_lost_write_that_loses_to_a_new_one_is_not_brought_in_by_halves() {
    let mut team = Team::new();
    team.change_beds();
    let insert = format!("INSERT INTO med (aud, id, drug) VALUES ('{}',", team.circle);
    run(
        &team.ben,
        &format!("{insert} 'b', 'lost'); {insert} 'c', 'lost')"),
    );
    team.stage.sync(&[&team.ben, &team.cleo]);
    team.restart_after(&format!("{insert} 'b', 'new')"));
    assert_has(&team.dan, MEDS, &["a new 1", "b new 0"]);
    assert_has(&team.dan, CONFLICTS, &["DuplicateKey b", "DuplicateKey c"]);
}

#[test]
fn a_member_corrects_what_the_write_rules_allow_and_a_manager_who_had_read_less_does_the_rest() {
    let mut team = Team::new();
    team.change_beds();
    run(
        &team.cleo,
        &format!("INSERT INTO med (aud, id) VALUES ('{}', 'b')", team.circle),
    );
    team.stage.sync(&[&team.cleo]);
    restore(&mut team.stage, &team.backup);
    restart(&mut team.stage);

    team.stage.sync(&[&team.cleo]);
    assert_has(&team.cleo, MEDS, &["a new 1", "b 0"]);
    assert_has(&team.cleo, REMARKS, &[]);
    assert!(column(&team.cleo, CONFLICTS).contains(&"ParentDeleted r".into()));

    team.stage.sync(&[&team.ben, &team.cleo]);
    assert_has(&team.cleo, MEDS, &["a new 1", "b 0"]);
    assert_has(&team.cleo, REMARKS, &["r new"]);
    assert_has(&team.cleo, CONFLICTS, &[]);
}

#[test]
fn a_new_write_that_has_the_number_of_a_lost_one_is_not_taken_for_the_orders_doing() {
    let (mut ward, ben) = backups::Ward::new(false);
    let cleo = ward.stage.hire("Cleo");
    let circle = ward.stage.circle(&cleo, &[&ben]);
    let insert = |id| format!("INSERT INTO stock VALUES ('{circle}', '{id}', 0)");
    run(&cleo, &insert("first"));
    ward.stage.sync(&[&cleo, &ben]);
    let (backup, older_copy) = (ward.stage.engine.backup(), ward.copy("ben", "older"));
    run(&ben, &insert("lost"));
    ward.stage.sync(&[&ben, &cleo]);
    restore(&mut ward.stage, &backup);
    run(&older_copy, &insert("new"));
    ward.stage.sync(&[&older_copy]);

    restart(&mut ward.stage);
    ward.stage.sync(&[&cleo]);
    assert!(column(&cleo, "SELECT id FROM stock").contains(&"new".into()));
}
