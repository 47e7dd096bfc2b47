//! A restore or an undo that is made on top of a write which then loses.

use circlestore::Device;
use circlestore_protocol::WriteId;

use crate::stage::{Stage, column, run};

const SCHEMA: &str = "CREATE TABLE claim (id TEXT PRIMARY KEY);
    CREATE TABLE ward (id TEXT PRIMARY KEY);
    CREATE TABLE bed (id TEXT PRIMARY KEY, state TEXT, ward TEXT REFERENCES ward ON DELETE SET NULL);
    CREATE TABLE chart (circle TEXT REFERENCES circlestore_circles, id TEXT,
        bed TEXT REFERENCES bed ON DELETE CASCADE, ward TEXT REFERENCES ward ON DELETE SET NULL,
        PRIMARY KEY (circle, id));";

/// Ben is in a circle with a chart, and Ada is not.
struct Ward {
    stage: Stage,
    ada: Device,
    ben: Device,
    claims: u32,
}

impl Ward {
    fn new() -> Self {
        let mut stage = Stage::with_schema(SCHEMA);
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let circle = stage.circle(&ben, &[]);
        run(
            &ben,
            &format!(
                "INSERT INTO ward VALUES ('east'), ('west');
             INSERT INTO bed VALUES ('a', 'free', 'east'), ('b', 'free', 'east');
             INSERT INTO chart VALUES ('{circle}', 'c', 'a', 'west')"
            ),
        );
        stage.sync(&[&ben, &ada]);
        Self {
            stage,
            ada,
            ben,
            claims: 0,
        }
    }

    fn sync(&mut self) {
        self.stage.sync(&[&self.ada, &self.ben, &self.ada]);
    }

    fn by_ada(&mut self, sql: &str) -> WriteId {
        let write = self.ada.execute(sql, &[]).unwrap().write.unwrap();
        self.sync();
        write
    }

    /// Ben queues a write that will lose to one of Ada's.
    fn doomed(&mut self, sql: &str) -> WriteId {
        self.claims += 1;
        let claim = format!("INSERT INTO claim VALUES ('{}')", self.claims);
        run(&self.ada, &claim);
        self.stage.sync(&[&self.ada]);
        let made = self.ben.execute(&format!("{sql}; {claim}"), &[]);
        made.unwrap().write.unwrap()
    }

    /// A write of Ben's that has lost, and that nothing keeps from being restored.
    fn lost(&mut self, sql: &str) -> WriteId {
        let write = self.doomed(sql);
        self.sync();
        self.by_ada("DELETE FROM claim");
        write
    }

    /// Ben makes the repair on top of a write that loses. It must lose too, and then be whole when it is repeated.
    fn repair_over(&mut self, sql: &str, repair: impl Fn(&Device) -> WriteId, is_whole: &str) {
        self.doomed(sql);
        let first = repair(&self.ben);
        self.sync();
        let error = format!("SELECT error FROM circlestore_outbox WHERE id = '{first}'");
        assert_eq!(
            column(&self.ben, &error),
            ["DependsOnLostWrite".into()],
            "{sql}"
        );
        repair(&self.ben);
        self.sync();
        assert_eq!(column(&self.ben, is_whole), [1.into()], "{sql}");
    }
}

fn restore(write: WriteId) -> impl Fn(&Device) -> WriteId {
    move |device| device.restore_conflicts(write, None).unwrap()
}

fn restore_onto_present_rows(write: WriteId) -> impl Fn(&Device) -> WriteId {
    move |device| {
        device
            .restore_conflicts_with(write, None, circlestore::Onto::PresentRows)
            .unwrap()
    }
}

fn undo(write: WriteId) -> impl Fn(&Device) -> WriteId {
    move |device| device.undo_delete(write, None).unwrap().writes[0]
}

#[test]
fn a_restore_loses_with_the_write_that_had_made_its_update_already() {
    let (mut ward, update) = (Ward::new(), "UPDATE bed SET state = 'taken' WHERE id = 'a'");
    let lost = ward.lost(update);
    ward.repair_over(
        update,
        restore(lost),
        "SELECT count(*) FROM bed WHERE state = 'taken'",
    );
}

#[test]
fn a_restore_loses_with_the_write_that_had_made_its_delete_already() {
    let (mut ward, delete) = (Ward::new(), "DELETE FROM bed WHERE id = 'b'");
    let lost = ward.lost(delete);
    ward.repair_over(delete, restore(lost), "SELECT count(*) FROM bed");
}

#[test]
fn a_restore_loses_with_the_delete_for_which_it_nulled_a_reference() {
    let mut ward = Ward::new();
    let delete = ward.by_ada("DELETE FROM bed WHERE id = 'a'");
    ward.by_ada("INSERT INTO bed VALUES ('a', 'free', 'east')");
    let is_whole = "SELECT count(*) FROM chart WHERE ward = 'west'";
    ward.repair_over(
        "DELETE FROM ward WHERE id = 'west'",
        restore_onto_present_rows(delete),
        is_whole,
    );
}

#[test]
fn an_undo_loses_with_the_delete_for_which_it_nulled_a_reference() {
    let mut ward = Ward::new();
    let delete = ward.by_ada("DELETE FROM bed WHERE id = 'b'");
    let is_whole = "SELECT ward = 'east' FROM bed WHERE id = 'b'";
    ward.repair_over("DELETE FROM ward WHERE id = 'east'", undo(delete), is_whole);
}

#[test]
fn an_undo_loses_with_the_write_that_showed_one_of_its_rows() {
    let mut ward = Ward::new();
    let delete = ward.by_ada("DELETE FROM bed");
    let is_whole = "SELECT state = 'free' FROM bed WHERE id = 'b'";
    ward.repair_over(
        "INSERT INTO bed VALUES ('b', 'typed', NULL)",
        undo(delete),
        is_whole,
    );
}

#[test]
fn an_undo_does_not_overwrite_a_reference_that_only_a_lost_write_had_nulled() {
    let mut ward = Ward::new();
    let delete = ward.by_ada("DELETE FROM ward WHERE id = 'east'");
    ward.by_ada("UPDATE bed SET ward = 'west' WHERE id = 'b'");
    let is_whole = "SELECT group_concat(ward ORDER BY id) = 'east,west' FROM bed";
    ward.repair_over(
        "UPDATE bed SET ward = NULL WHERE id = 'b'",
        undo(delete),
        is_whole,
    );
}

#[test]
fn a_restore_outlives_a_lost_write_to_another_column_of_its_row() {
    let mut ward = Ward::new();
    let lost = ward.lost("UPDATE bed SET state = 'taken' WHERE id = 'a'");
    ward.doomed("UPDATE bed SET ward = 'west'");
    restore(lost)(&ward.ben);
    ward.sync();
    assert_eq!(
        column(&ward.ada, "SELECT id FROM bed WHERE state = 'taken'"),
        ["a".into()]
    );
}

#[test]
fn a_restore_outlives_a_lost_update_of_a_parent_that_it_passes_over() {
    let mut ward = Ward::new();
    let delete = ward.by_ada("DELETE FROM bed WHERE id = 'a'");
    ward.by_ada("INSERT INTO bed VALUES ('a', 'free', 'east')");
    ward.doomed("UPDATE bed SET state = 'taken'");
    restore_onto_present_rows(delete)(&ward.ben);
    ward.sync();
    assert_eq!(column(&ward.ben, "SELECT id FROM chart"), ["c".into()]);
}

#[test]
fn an_undo_outlives_a_lost_update_of_a_row_that_it_passes_over() {
    let mut ward = Ward::new();
    let delete = ward.by_ada("DELETE FROM bed");
    ward.by_ada("INSERT INTO bed VALUES ('b', 'free', NULL)");
    ward.doomed("UPDATE bed SET state = 'taken'");
    undo(delete)(&ward.ben);
    ward.sync();
    assert_eq!(column(&ward.ada, "SELECT count(*) FROM bed"), [2.into()]);
}

#[test]
fn an_undo_loses_with_the_write_that_gave_another_row_one_of_its_keys() {
    let mut ward = Ward::new();
    ward.by_ada("INSERT INTO claim VALUES ('x'), ('y'), ('z')");
    let delete = ward.by_ada("DELETE FROM claim WHERE id <> 'z'");
    ward.repair_over(
        "UPDATE claim SET id = 'y' WHERE id = 'z'",
        undo(delete),
        "SELECT count(*) = 3 FROM claim WHERE id IN ('x', 'y', 'z')",
    );
}

#[test]
fn an_undo_reaches_a_circles_row_that_a_write_which_then_loses_had_hidden_or_pointed_elsewhere() {
    for hiding in [
        "DELETE FROM chart",
        "UPDATE chart SET ward = 'east'",
        "DELETE FROM bed WHERE id = 'a'",
    ] {
        let mut ward = Ward::new();
        let delete = ward.by_ada("DELETE FROM ward WHERE id = 'west'");
        ward.doomed(hiding);
        undo(delete)(&ward.ben);
        ward.sync();
        let wards = column(&ward.ben, "SELECT ward FROM chart");
        assert_eq!(wards, ["west".into()], "{hiding}");
    }
}
