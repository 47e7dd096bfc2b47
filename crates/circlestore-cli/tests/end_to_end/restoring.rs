//! Restoring conflicts: whole, and at any size.

use crate::rig::{Device, Site, assert_agree};

const SCHEMA: &str = "
    CREATE TABLE supply (id TEXT PRIMARY KEY, quantity INTEGER /* merge: sum */);
    CREATE TABLE visit (id INT PRIMARY KEY, after INT REFERENCES visit ON DELETE SET NULL, plan);
    CREATE TABLE note (
        circle TEXT NOT NULL REFERENCES circlestore_circles, id INT, visit INT REFERENCES visit ON DELETE CASCADE, body,
        PRIMARY KEY (circle, id));";

fn sync(devices: &[&Device]) {
    for device in devices {
        device.sync();
    }
}

fn numbered(from: usize, count: usize, insert: &str) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT {from} UNION ALL SELECT i + 1 FROM n LIMIT {count}) {insert} FROM n"
    )
}

#[test]
fn an_outsider_cannot_restore_the_stores_half_of_a_lost_write() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, outsider) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben"]);
    ada.write("INSERT INTO supply VALUES ('morphine', 10)");
    sync(&[&ada, &ben]);
    let dose = format!(
        "INSERT INTO note (circle, id) VALUES ('{team}', 8); UPDATE supply SET quantity = quantity - 1"
    );
    ada.write(&dose);
    let lost = ben.write(&dose);
    sync(&[&ada, &ben, &outsider]);

    assert_eq!(
        outsider.error(&["conflicts", "restore", &lost]),
        "CannotRestore"
    );
    assert_eq!(
        ben.error(&["conflicts", "restore", &lost, "--in", "store"]),
        "CannotRestore"
    );
    assert_eq!(ben.error(&["conflicts", "restore", &lost]), "DuplicateKey");

    ada.write("DELETE FROM note");
    sync(&[&ada, &ben]);
    let restores = [&ada, &ben].map(|device| device.field(&["conflicts", "restore", &lost], "id"));
    sync(&[&ada, &ben, &outsider]);
    assert_eq!(
        [ada.outcome(&restores[0]), ben.outcome(&restores[1])],
        ["applied", "lost AlreadyResolved"]
    );
    assert_eq!(
        (
            outsider.rows("SELECT quantity FROM supply"),
            ben.count("note")
        ),
        (vec!["8".into()], 1)
    );
}

/// The notes take 3 MB and so do their visits, which form a chain that runs against the order of
/// their keys.
#[test]
fn a_mistaken_delete_is_restored_however_much_it_set_aside() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, outsider) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben"]);
    for from in [0, 150] {
        ada.write(&numbered(
            from,
            150,
            "INSERT INTO visit SELECT i, NULL, randomblob(10000)",
        ));
        ada.write(&numbered(
            from,
            150,
            &format!("INSERT INTO note SELECT '{team}', i, i, randomblob(10000)"),
        ));
    }
    ada.write("UPDATE visit SET after = iif(id = 299, 298, id + 1)");
    sync(&[&ada, &outsider]);
    let notes = "SELECT circle, id, visit, quote(body) AS body FROM note ORDER BY id";
    let before = ada.rows(notes);
    let delete = outsider.write("DELETE FROM visit");
    sync(&[&outsider, &ada]);
    assert_eq!(
        (ada.count("note"), ada.count("circlestore_conflicts")),
        (0, 300)
    );

    assert_eq!(ada.change(&["conflicts", "restore", &delete]), "applied");
    sync(&[&ben, &outsider]);
    assert!(ben.rows(notes) == before);
    assert_eq!(ben.count("circlestore_conflicts"), 0);
    assert_eq!(
        outsider.count("visit WHERE after NOT NULL AND length(plan) = 10000"),
        300
    );
    assert_agree(&[&ada, &ben, &ben.link("phone")]);
}

#[test]
fn a_parent_or_a_cycle_of_parents_that_is_larger_than_a_write_is_restored() {
    let site = Site::new();
    let relay = site.relay();
    let more = "CREATE TABLE scan (
            id INT PRIMARY KEY, pair INT REFERENCES scan ON DELETE CASCADE, front BLOB NOT NULL, back /* merge: first */);
        CREATE TABLE finding (
            circle TEXT PRIMARY KEY REFERENCES circlestore_circles, scan INT REFERENCES scan ON DELETE CASCADE);";
    let ada = site.store(&relay.url, &[SCHEMA, more].concat());
    let outsider = ada.invite("cleo");
    let team = ada.circle("team", &[]);
    ada.write("INSERT INTO scan VALUES (1, NULL, randomblob(1500000), NULL)");
    ada.write("UPDATE scan SET back = hex(randomblob(700000))");
    ada.write("INSERT INTO scan VALUES (2, 1, randomblob(1500000), NULL)");
    ada.write(&format!(
        "UPDATE scan SET pair = 2 WHERE id = 1; INSERT INTO finding VALUES ('{team}', 2)"
    ));
    sync(&[&ada, &outsider]);
    let scans = "SELECT id, pair, hex(front) AS front, back FROM scan ORDER BY id";
    let before = outsider.rows(scans);

    let deleted = outsider.write("DELETE FROM scan WHERE id = 1");
    sync(&[&outsider, &ada]);
    let restore = ada.field(&["conflicts", "restore", &deleted], "id");
    sync(&[&ada, &outsider]);
    assert_eq!(ada.outcome(&restore), "applied");
    assert!(outsider.rows(scans) == before && ada.count("finding") == 1);

    // The rows are as a restore leaves them that gets no further than its inserts, and are then
    // edited.
    let deleted = outsider.write("DELETE FROM scan WHERE id = 1");
    sync(&[&outsider, &ada]);
    // While its key is taken, the finding does not return with its scan.
    ada.write(&format!("INSERT INTO finding VALUES ('{team}', NULL)"));
    ada.sync();
    outsider.ok(&["undo", &deleted]);
    outsider.write(
        "UPDATE scan SET pair = NULL, front = iif(id = 1, x'', x'00'), back = iif(id = 1, 'edited', NULL)",
    );
    sync(&[&outsider, &ada]);
    ada.write("DELETE FROM finding");
    ada.sync();
    ada.field(&["conflicts", "restore", &deleted], "id");
    sync(&[&ada, &outsider]);
    let filled = "scan WHERE pair = 2 AND length(front) = 1500000 AND back = 'edited'";
    assert_eq!(outsider.count(filled), 1);
    assert_eq!(outsider.count("scan WHERE pair = 1 AND front = x'00'"), 1);
}
