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

const WARDS: &str = "INSERT INTO ward VALUES ('pool', ''), ('east', ''), ('west', ''); INSERT INTO bed VALUES ('Rosa', 'east')";

fn wards(action: &str) -> Pair {
    let schema = format!(
        "CREATE TABLE ward (id TEXT PRIMARY KEY, name);
         CREATE TABLE bed (patient PRIMARY KEY, ward TEXT DEFAULT 'pool' REFERENCES ward ON DELETE {action})"
    );
    Pair::new(&schema, WARDS)
}

#[test]
fn replacing_a_parent_reaches_no_child_that_has_another_by_then() {
    for action in ["CASCADE", "SET NULL", "SET DEFAULT"] {
        let mut it = wards(action);
        let replace = write(&it.ben, "REPLACE INTO ward VALUES ('east', 'East wing')");
        write(&it.ada, "UPDATE bed SET ward = 'west'");
        it.sync();
        assert_eq!(it.read("SELECT * FROM bed"), "Rosa west", "{action}");
        assert_eq!(outcome(&it.ben, replace), "lost ChangedSinceRead");
    }
}

#[test]
fn a_restored_delete_sets_the_defaults_of_the_children_that_its_row_has_by_then() {
    let mut it = wards("SET DEFAULT");
    let delete = write(&it.ben, "DELETE FROM ward WHERE id = 'east'");
    write(
        &it.ada,
        "UPDATE bed SET ward = 'west'; INSERT INTO bed VALUES ('Omar', 'east')",
    );
    it.sync();
    it.ben.restore_conflicts(delete, None).unwrap();
    it.sync();
    assert_eq!(
        it.read("SELECT * FROM bed ORDER BY 1"),
        "Omar pool Rosa west"
    );
}

#[test]
fn a_write_that_builds_on_a_lost_one_is_not_restored_whatever_else_it_lost_for() {
    let schema = format!("{STOPS}; CREATE TABLE drug ({CIRCLE} PRIMARY KEY, name, dose)");
    let mut it = Pair::new(&schema, TWO_STOPS);
    let drug = |name| format!("INSERT INTO drug VALUES ('{}', '{name}', NULL)", it.team);
    write(&it.ben, &drug("warfarin"));
    let dose = write(&it.ben, &format!("{CLAIM} UPDATE drug SET dose = 5"));
    write(&it.ada, &format!("{CLAIM} {}", drug("aspirin")));
    it.sync();
    write(&it.ada, "DELETE FROM form");
    assert_eq!(
        it.ada.restore_conflicts(dose, None).unwrap_err().name(),
        "CannotRestore"
    );
}

#[test]
fn an_edit_of_a_moved_row_is_shown_to_its_new_audience_only_if_the_move_applies() {
    for is_contested in [false, true] {
        let schema = "CREATE TABLE note (audience TEXT NOT NULL REFERENCES circlestore_audiences, id, body, seen, PRIMARY KEY (audience, id))";
        let mut it = Pair::new(schema, "INSERT INTO note VALUES ($, 1, 'secret', 0)");
        it.ben
            .move_row(
                "note",
                &[1.into()],
                it.team.into(),
                circlestore::Audience::Store,
            )
            .unwrap();
        let edit = write(&it.ben, "UPDATE note SET body = body || '!'");
        if is_contested {
            write(&it.ada, "UPDATE note SET seen = 1");
        }
        it.sync();
        let expected = if is_contested {
            "lost DependsOnLostWrite"
        } else {
            "applied"
        };
        assert_eq!(outcome(&it.ben, edit), expected);
        assert_eq!(it.read("SELECT content FROM circlestore_conflicts"), "");
        let kept = column(
            &it.ben,
            "SELECT 1 FROM circlestore_outbox WHERE state = 'lost' AND content LIKE '%secret!%'",
        );
        assert_eq!(kept.len(), usize::from(is_contested));
    }
}

#[test]
fn a_late_change_is_kept_if_a_migration_has_overwritten_replaced_or_archived_its_row() {
    const CORRECTION: &str = "UPDATE stop SET note = 'fasting' WHERE place = 1";
    const ARCHIVE: &str = "CREATE TABLE archive (place INTEGER PRIMARY KEY, patient, note);
        INSERT INTO archive SELECT * FROM stop WHERE place = 1; DELETE FROM stop WHERE place = 1";
    for (late, migration, error) in [
        (
            CORRECTION,
            "UPDATE stop SET note = 'see chart' WHERE place = 1",
            "SchemaChanged",
        ),
        (
            CORRECTION,
            "REPLACE INTO stop VALUES (1, 'Ivy', NULL)",
            "RowDeleted",
        ),
        (
            CORRECTION,
            "DELETE FROM stop; INSERT INTO stop VALUES (1, 'Ivy', NULL), (2, 'Omar', NULL)",
            "RowDeleted",
        ),
        (CORRECTION, ARCHIVE, "SchemaChanged"),
        ("DELETE FROM stop WHERE place = 1", ARCHIVE, "SchemaChanged"),
    ] {
        let mut it = Pair::new(STOPS, TWO_STOPS);
        write(&it.ben, late);
        write(&it.ben, "UPDATE stop SET note = 'fasting' WHERE place = 2");
        assert_eq!(it.migrate(migration), "applied");
        it.sync();
        assert_eq!(
            it.read("SELECT error FROM circlestore_conflicts WHERE error <> 'MissedCopy'"),
            error,
            "{migration}"
        );
        assert_eq!(
            it.read("SELECT patient FROM stop WHERE note = 'fasting'"),
            "Omar",
            "{migration}"
        );
    }
}

#[test]
fn a_new_key_is_above_those_of_deleted_rows_whoever_deleted_them() {
    for (by_ada, by_ben) in [("DELETE FROM stop", ""), (CLAIM, "DELETE FROM stop;")] {
        let mut it = Pair::new(STOPS, "INSERT INTO stop (place) VALUES (1 << 52)");
        write(&it.ada, by_ada);
        it.sync();
        write(
            &it.ben,
            &format!("{by_ben} INSERT INTO stop DEFAULT VALUES"),
        );
        assert_eq!(
            column(&it.ben, "SELECT place > 1 << 52 FROM stop"),
            [1.into()]
        );
    }
}

#[test]
fn an_insert_reports_no_rowid_that_only_its_device_has() {
    let it = Pair::new(STOPS, TWO_STOPS);
    let rowid = |sql| it.ada.execute(sql, &[]).unwrap().value.last_insert_rowid;
    assert_eq!(rowid("INSERT INTO stop (place) VALUES (500)"), Some(500));
    assert_eq!(
        rowid("INSERT INTO stop (place) VALUES (501); INSERT INTO form VALUES (7)"),
        None
    );
}

#[test]
fn a_search_follows_the_name_of_a_circle_that_its_trigger_reads() {
    let schema = format!(
        "CREATE TABLE note ({CIRCLE} PRIMARY KEY); CREATE VIRTUAL TABLE found USING fts5(name);
         CREATE TRIGGER a AFTER INSERT ON note BEGIN INSERT INTO found SELECT name FROM circlestore_circles WHERE id = new.circle; END"
    );
    let mut it = Pair::new(&schema, "INSERT INTO note VALUES ($)");
    it.ada.rename_circle(it.team, "hospice").unwrap();
    it.sync();
    assert_eq!(
        column(&it.ben, "SELECT name FROM found('hospice')"),
        ["hospice".into()]
    );
}
