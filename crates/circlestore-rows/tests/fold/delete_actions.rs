//! Delete actions inside the transaction that sets them off.

use circlestore_protocol::Audience;
use circlestore_rows::Value;

use crate::{
    device::{A, B, Device, Entry, larkspur},
    plain_sqlite::assert_transactions_agree,
};

const SCHEMA: &str = "
    CREATE TABLE list (id INTEGER PRIMARY KEY, n INTEGER, head INTEGER REFERENCES item ON DELETE SET NULL);
    CREATE TABLE item (id INTEGER PRIMARY KEY, n INTEGER UNIQUE, list INTEGER REFERENCES list ON DELETE CASCADE,
                       above INTEGER REFERENCES item ON DELETE CASCADE);
    CREATE TABLE tag (id INTEGER PRIMARY KEY, n INTEGER, item INTEGER DEFAULT NULL REFERENCES item ON DELETE SET DEFAULT);
    CREATE TABLE removed (id INTEGER PRIMARY KEY, n INTEGER);
    CREATE TRIGGER counted AFTER DELETE ON item BEGIN
      INSERT INTO removed VALUES (old.id, 1) ON CONFLICT DO UPDATE SET n = n + 1;
    END;";
const EVERYTHING: &str = "
    SELECT json_array('list', id, n, head) FROM list UNION ALL SELECT json_array('item', id, n, list, above) FROM item
    UNION ALL SELECT json_array('tag', id, n, item) FROM tag UNION ALL SELECT json_array('removed', id, n) FROM removed";

/// Each reference is to a row that exists, or is NULL, so no statement fails on one.
fn statement(rng: &mut fastrand::Rng) -> String {
    let (id, n, table) = (
        rng.u8(1..5),
        rng.u8(..8),
        ["list", "item", "tag"][rng.usize(..3)],
    );
    let mut any = |table| format!("(SELECT id FROM {table} WHERE id = {})", rng.u8(1..5));
    let (list, item) = (any("list"), any("item"));
    match rng.u8(..12) {
        0..2 => format!("INSERT OR IGNORE INTO list VALUES ({id}, {n}, {item})"),
        2..5 => format!("INSERT OR IGNORE INTO item VALUES ({id}, {n}, {list}, {item})"),
        5 => format!("INSERT OR IGNORE INTO tag VALUES ({id}, {n}, {item})"),
        6 => format!("REPLACE INTO list VALUES ({id}, {n}, NULL)"),
        7 => format!("UPDATE item SET list = {list}, above = {item} WHERE id = {id}"),
        8 => format!("SAVEPOINT s; DELETE FROM {table}; ROLLBACK TO s; RELEASE s"),
        _ => format!("DELETE FROM {table} WHERE id = {id}"),
    }
}

#[test]
fn a_transaction_and_every_reader_see_what_sqlite_with_foreign_keys_shows() {
    assert_transactions_agree(SCHEMA, EVERYTHING, (12, 10), statement);
}

#[test]
fn an_insiders_delete_shows_its_cascade_at_once_and_is_the_same_write_as_an_outsiders() {
    let (mut insider, first) = larkspur(&[A, B]);
    let mut outsider = Device::new(crate::device::LARKSPUR, &[]);
    outsider.fold(&first);
    outsider.fold(&insider.write("INSERT INTO note (circle, visit, body) VALUES ($A, 'v', 'n')"));
    let delete = "DELETE FROM visit; SELECT count(*) FROM note";

    insider.rows.start_capture().unwrap();
    let left = insider.rows.execute(delete, &[]).unwrap().rows;
    assert_eq!(left, [[Value::Integer(0)]]);
    let hers = insider.rows.finish_capture().unwrap().parts;
    assert_eq!(hers, outsider.draft(delete).unwrap().parts);
    assert_eq!(hers.into_keys().collect::<Vec<_>>(), [Audience::Store]);
}

#[test]
fn a_store_row_that_circles_can_reference_is_not_replaced_unless_it_stays_as_it_was() {
    let (mut device, _) = larkspur(&[A]);
    device.write("INSERT INTO note (circle, visit, body) VALUES ($A, 'v', 'n')");
    let into = "INTO visit (id, patient, starts_at) VALUES ('v', 'p', '10:00')";
    for sql in [
        format!("REPLACE {into}"),
        format!("DELETE FROM visit; INSERT {into}"),
    ] {
        assert_eq!(device.refusal(&sql), "CannotReplace");
        device.write(&sql.replace("10:00", "09:00"));
        assert_eq!(device.read("SELECT body FROM note"), ["n"]);
    }
}

#[test]
fn a_child_that_is_written_after_its_parents_delete_is_refused() {
    let mut device = Device::new(SCHEMA, &[]);
    device.write("INSERT INTO list (id) VALUES (1)");
    let late = "DELETE FROM list; INSERT INTO item (list) VALUES (1)";
    assert_eq!(device.refusal(late), "ParentMissing");
}

#[test]
fn a_child_that_a_replace_statement_itself_inserts_stays() {
    let trigger = "CREATE TRIGGER first_item AFTER INSERT ON list BEGIN
                     INSERT INTO item (n, list) VALUES (new.n, new.id);
                   END";
    let mut device = Device::new(&format!("{SCHEMA}{trigger}"), &[]);
    device.write("INSERT INTO list (id, n) VALUES (1, 1)");
    device.write("REPLACE INTO list (id, n) VALUES (1, 2)");
    assert_eq!(device.read("SELECT n FROM item"), ["2"]);
}

#[test]
fn an_action_that_fails_ends_the_transaction() {
    let mut device = Device::new(
        "CREATE TABLE p (id INTEGER PRIMARY KEY);
         CREATE TABLE c (p INTEGER NOT NULL REFERENCES p ON DELETE SET NULL)",
        &[],
    );
    device.write("INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)");
    device.commit();
    device.rows.start_capture().unwrap();
    let error = device.rows.execute("DELETE FROM p", &[]).unwrap_err();
    assert_eq!(
        (error.name(), device.rows.in_transaction()),
        ("CheckFailed", false)
    );
    assert_eq!(device.read("SELECT * FROM p, c"), ["1|1"]);
}

fn tree(action: &str) -> String {
    format!(
        "CREATE TABLE node (id INTEGER PRIMARY KEY, name UNIQUE,
            parent INTEGER REFERENCES node ON DELETE {action} DEFERRABLE INITIALLY DEFERRED,
            twin INTEGER REFERENCES node ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED)"
    )
}

#[test]
fn a_replace_whose_new_row_references_a_row_that_its_cascade_takes_is_refused() {
    let mut device = Device::new(&tree("CASCADE"), &[]);
    device.write(
        "INSERT INTO node (id, name, parent) VALUES (1, 'a', NULL), (2, 'b', 1), (3, 'c', 2)",
    );
    for row in ["1, 'z', 2", "1, 'z', 3", "4, 'a', 2", "4, 'a', 3"] {
        let sql = format!("REPLACE INTO node (id, name, parent) VALUES ({row})");
        assert_eq!(device.refusal(&sql), "ParentMissing", "{row}");
    }
}

#[test]
fn a_replace_of_several_rows_of_a_tree_ends_as_it_does_in_sqlite() {
    let everything = "SELECT json_array(id, name, parent, twin) FROM node ORDER BY id";
    for (seed, action) in (0..60).zip(["CASCADE", "CASCADE", "SET NULL"].iter().cycle()) {
        let (mut rng, schema) = (fastrand::Rng::with_seed(seed), tree(action));
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        let setup = format!("PRAGMA foreign_keys = ON; {schema}");
        plain.execute_batch(&setup).unwrap();
        let mut device = Device::new(&schema, &[]);
        for _ in 0..60 {
            let count = rng.u8(1..6);
            let mut row = |_| {
                let [id, name, parent, twin] = [6, 12, 7, 14].map(|end| rng.u8(1..end));
                let [parent, twin] = [parent, twin].map(|it| format!("iif({it} < 6, {it}, NULL)"));
                format!("({id}, {name}, {parent}, {twin})")
            };
            let rows = Vec::from_iter((0..count).map(&mut row)).join(", ");
            let sql = format!("REPLACE INTO node VALUES {rows}");
            let before = device.read(everything);
            let story = format!("seed {seed}: {sql} on {before:?}");
            // SQLite's own count of missing parents goes wrong in some of these statements.
            plain.execute_batch(&format!("BEGIN; {sql}")).unwrap();
            let check = plain.prepare("PRAGMA foreign_key_check");
            let is_kept =
                !check.unwrap().exists([]).unwrap() && plain.execute_batch("COMMIT").is_ok();
            if !is_kept {
                plain.execute_batch("ROLLBACK").unwrap();
                assert!(device.draft(&sql).is_err(), "{story}");
                continue;
            }
            let entry = Entry::new(device.draft(&sql).expect(&story).parts);
            assert_eq!(device.loss(&entry), None, "{story}");
            let mut select = plain.prepare(everything).unwrap();
            let expected = select.query_map([], |row| row.get::<_, String>(0)).unwrap();
            let expected = Vec::from_iter(expected.map(Result::unwrap));
            assert_eq!(device.read(everything), expected, "{story}");
        }
    }
}

#[test]
fn a_delete_reaches_a_row_by_each_of_its_references_to_one_parent() {
    for (action, rows) in [("SET NULL", &["null|null"][..]), ("CASCADE", &[])] {
        let mut device = Device::new(
            &format!(
                "CREATE TABLE nurse (id TEXT PRIMARY KEY);
                 CREATE TABLE task (maker TEXT REFERENCES nurse ON DELETE SET NULL, doer TEXT REFERENCES nurse ON DELETE {action})"
            ),
            &[],
        );
        device.write("INSERT INTO nurse VALUES ('n'); INSERT INTO task VALUES ('n', 'n')");
        device.write("DELETE FROM nurse");
        assert_eq!(device.read("SELECT * FROM task"), rows);
    }
}
