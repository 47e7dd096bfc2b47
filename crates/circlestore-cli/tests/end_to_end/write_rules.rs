//! Write rules while roles and phones change, and undoing a delete that is larger than a write.

use crate::rig::{Site, assert_agree};

const SCHEMA: &str = "
    CREATE TABLE patient ( /* delete: admins */ id TEXT PRIMARY KEY, carer TEXT REFERENCES circlestore_users);
    CREATE TABLE visit (id INTEGER PRIMARY KEY, body TEXT, patient TEXT REFERENCES patient ON DELETE CASCADE);
    CREATE TABLE note ( /* write: author(author) */ /* delete: managers */
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body TEXT,
      author TEXT REFERENCES circlestore_users, visit INTEGER REFERENCES visit ON DELETE SET NULL,
      PRIMARY KEY (circle, id));";

#[test]
fn a_delete_is_judged_by_the_role_at_its_position_also_by_one_who_joins_later() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &[]);
    ada.write(&format!(
        "INSERT INTO note (circle, id) VALUES ('{team}', 'a'), ('{team}', 'b')"
    ));
    ada.change(&["circle", "add", "team", "ben", "--manager"]);
    ben.sync();
    ben.write("DELETE FROM note WHERE id = 'a'");
    ben.sync();

    // He makes the second delete as a manager. It has not reached the log when he is made read-only.
    let late = ben.write("DELETE FROM note; INSERT INTO patient (id) VALUES ('p')");
    ada.change(&["circle", "add", "team", "ben", "--read-only"]);
    ada.change(&["circle", "add", "team", "ben"]);
    ben.sync();
    assert_eq!(ben.outcome(&late), "rejected NotPermitted");
    assert_eq!(ben.error(&["sql", "DELETE FROM note"]), "NotPermitted");

    ada.change(&["circle", "add", "team", "cleo"]);
    assert_agree(&[&ada, &ben, &cleo]);
    assert_eq!(
        (cleo.rows("SELECT id FROM note"), cleo.count("patient")),
        (vec!["b".to_owned()], 0)
    );
}

#[test]
fn a_spanning_delete_loses_whole_if_it_reaches_the_log_after_its_author_is_stood_down() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben"]);
    ada.write("INSERT INTO patient (id) VALUES ('a'), ('b')");
    ada.change(&["consent", "off"]);
    ada.change(&["admin", "add", "ben"]);
    ben.sync();
    let note = |id| format!("INSERT INTO note (circle, id) VALUES ('{team}', '{id}')");
    ben.write(&format!(
        "DELETE FROM patient WHERE id = 'a'; {}",
        note("a")
    ));
    ben.sync();

    let late = ben.write(&format!("DELETE FROM patient; {}", note("b")));
    ada.change(&["admin", "remove", "ben"]);
    ben.sync();
    assert_eq!(ben.outcome(&late), "lost NotPermitted");
    assert_eq!(ben.error(&["sql", "DELETE FROM patient"]), "NotPermitted");

    ada.change(&["circle", "add", "team", "cleo"]);
    assert_agree(&[&ada, &ben, &cleo]);
    assert_eq!(cleo.rows("SELECT id FROM patient"), ["b"]);
    assert_eq!(cleo.rows("SELECT id FROM note"), ["a"]);
}

#[test]
fn an_author_keeps_her_rows_on_a_new_phone_and_her_name_after_she_has_left() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let ben = ada.invite("ben");
    let team = ada.circle("team", &["ben"]);
    ben.sync();
    ben.write(&format!(
        "INSERT INTO note (circle, id) VALUES ('{team}', 'a')"
    ));
    ben.sync();

    let again = ada.enrol(&["invite", "--replace", "ben"], "new phone");
    ada.sync();
    assert_eq!(
        ada.error(&["circle", "confirm", "ben"]),
        "WrongSafetyNumber"
    );
    ada.change(&["circle", "confirm", "ben", "--unverified"]);
    again.sync();
    again.write("UPDATE note SET body = 'mine'");
    again.sync();

    ada.change(&["revoke", "ben"]);
    let write = ada.write("INSERT INTO patient SELECT 'p', author FROM note");
    ada.sync();
    assert_eq!(ada.outcome(&write), "applied");
    let named = "SELECT name || ' ' || body FROM note JOIN circlestore_former_users AS user ON user.id = author";
    assert_eq!(ada.rows(named), ["ben mine"]);
}

#[test]
fn a_delete_of_more_than_a_write_can_carry_is_undone_by_someone_else() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben", "cleo"]);
    ben.sync();
    ben.write("INSERT INTO patient (id) VALUES ('p')");
    for _ in 0..4 {
        ben.write(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
             INSERT INTO visit (body, patient) SELECT hex(randomblob(700)), 'p' FROM n",
        );
    }
    ben.write(&format!(
        "INSERT INTO note (circle, id, visit) SELECT '{team}', 'a', max(id) FROM visit"
    ));
    ben.sync();
    ada.sync();
    let delete = ada.write("DELETE FROM patient");
    ada.sync();
    cleo.sync();

    // The note's reference returns with its visit.
    let undone = cleo.ok(&["undo", &delete]);
    assert!(undone["writes"].as_array().unwrap().len() > 2 && undone["left"] == 0);
    cleo.sync();
    ben.sync();
    assert_agree(&[&ben, &cleo, &ada]);
    assert_eq!(
        (
            ada.count("visit"),
            ada.count("note JOIN visit ON visit.id = visit")
        ),
        (4000, 1)
    );
}
