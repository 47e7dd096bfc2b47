//! Updating a primary key, and ON UPDATE actions.

use circlestore_protocol::Audience;
use circlestore_rows::{Loss, Value};

use crate::{
    device::{A, Device},
    plain_sqlite::assert_transactions_agree,
};

/// The references are those that Prisma generates, and then each other kind.
const SCHEMA: &str = "
    CREATE TABLE tag (id TEXT PRIMARY KEY, n INTEGER);
    CREATE TABLE post (id INTEGER PRIMARY KEY, n INTEGER, tag TEXT REFERENCES tag ON DELETE SET NULL ON UPDATE CASCADE,
                       above INTEGER REFERENCES post ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE pair (post INTEGER REFERENCES post ON DELETE CASCADE ON UPDATE CASCADE,
                       tag TEXT REFERENCES tag ON DELETE CASCADE ON UPDATE CASCADE, PRIMARY KEY (post, tag));
    CREATE TABLE vote (id INTEGER PRIMARY KEY, post INTEGER, tag TEXT,
                       nulled TEXT REFERENCES tag ON DELETE CASCADE ON UPDATE SET NULL,
                       reset INTEGER DEFAULT NULL REFERENCES post ON DELETE SET NULL ON UPDATE SET DEFAULT,
                       FOREIGN KEY (post, tag) REFERENCES pair ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE pin (id INTEGER PRIMARY KEY, tag TEXT REFERENCES tag ON DELETE CASCADE);
    CREATE TABLE moved (id INTEGER PRIMARY KEY, n INTEGER);
    CREATE TRIGGER counted AFTER UPDATE OF post ON pair BEGIN
      INSERT INTO moved VALUES (old.post, 1) ON CONFLICT DO UPDATE SET n = n + 1;
    END;";
const EVERYTHING: &str = "
    SELECT json_array('tag', id, n) FROM tag UNION ALL SELECT json_array('post', id, n, tag, above) FROM post
    UNION ALL SELECT json_array('pair', post, tag) FROM pair UNION ALL SELECT json_array('moved', id, n) FROM moved
    UNION ALL SELECT json_array('vote', id, post, tag, nulled, reset) FROM vote ORDER BY 1";

fn statement(rng: &mut fastrand::Rng) -> String {
    let (id, other, n) = (rng.u8(1..6), rng.u8(1..6), rng.u8(..9));
    let mut any = |table| format!("(SELECT id FROM {table} WHERE id = {})", rng.u8(1..6));
    let (tag, post, table) = (any("tag"), any("post"), ["tag", "post"][rng.usize(..2)]);
    let pair = "FROM pair ORDER BY post, tag LIMIT 1";
    match rng.u8(..13) {
        0..2 => format!("INSERT OR IGNORE INTO tag VALUES ({id}, {n})"),
        2..4 => format!("INSERT OR IGNORE INTO post VALUES ({id}, {n}, {tag}, {post})"),
        4..6 => format!(
            "INSERT OR IGNORE INTO pair SELECT {post} AS p, {tag} AS t WHERE p || t NOT NULL"
        ),
        6 => format!("INSERT OR IGNORE INTO vote SELECT {id}, post, tag, {tag}, {post} {pair}"),
        7..10 => format!("UPDATE OR IGNORE {table} SET id = {other} WHERE id = {id}"),
        10 => format!("UPDATE {table} SET id = id + 10; UPDATE {table} SET id = 16 - id"),
        11 => format!("SAVEPOINT s; UPDATE {table} SET id = id + 10; ROLLBACK TO s; RELEASE s"),
        _ => format!("DELETE FROM {table} WHERE id = {id}"),
    }
}

#[test]
fn a_transaction_and_every_reader_see_what_sqlite_with_foreign_keys_shows() {
    assert_transactions_agree(SCHEMA, EVERYTHING, (15, 8), statement);
}

#[test]
fn a_key_update_loses_to_a_change_or_a_child_that_its_author_had_not_seen() {
    for (meanwhile, loss) in [
        ("UPDATE tag SET n = 2", Some(Loss::ChangedSinceRead)),
        (
            "INSERT INTO pair VALUES (1, 'a')",
            Some(Loss::ChangedSinceRead),
        ),
        ("UPDATE tag SET id = 'c'", Some(Loss::ChangedSinceRead)),
        ("INSERT INTO tag VALUES ('b', 0)", Some(Loss::DuplicateKey)),
        ("UPDATE post SET n = 2", None),
    ] {
        let mut device = Device::new(SCHEMA, &[]);
        device.write("INSERT INTO tag VALUES ('a', 1); INSERT INTO post (id) VALUES (1)");
        let late = device.make("UPDATE tag SET id = 'b'");
        device.write(meanwhile);
        assert_eq!(device.loss(&late), loss, "{meanwhile}");
    }
}

#[test]
fn a_child_with_no_update_action_stops_the_write_and_is_not_deleted() {
    let mut device = Device::new(SCHEMA, &[]);
    device.write("INSERT INTO tag VALUES ('a', 1); INSERT INTO pin VALUES (1, 'a')");
    assert_eq!(
        device.refusal("UPDATE tag SET id = 'b'"),
        "RowStillReferenced"
    );
    device.write("UPDATE tag SET id = 'b'; UPDATE pin SET tag = 'b'");
    assert_eq!(device.read("SELECT * FROM pin"), ["1|b"]);
}

#[test]
fn a_key_changes_within_a_circle_but_not_where_circles_may_reference_it() {
    let schema = "
        CREATE TABLE client (id TEXT PRIMARY KEY, n);
        CREATE TABLE plan (circle TEXT REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id));
        CREATE TABLE step (circle TEXT REFERENCES circlestore_circles, plan TEXT,
          client TEXT REFERENCES client ON DELETE CASCADE ON UPDATE CASCADE,
          FOREIGN KEY (circle, plan) REFERENCES plan ON UPDATE CASCADE)";
    let (mut member, mut outsider) = (Device::new(schema, &[A]), Device::new(schema, &[]));
    outsider.fold(&member.write(
        "INSERT INTO client VALUES ('c', 1), ('d', 2); INSERT INTO plan VALUES ($A, 'p'); INSERT INTO step VALUES ($A, 'p', 'c')",
    ));
    let exchange = "UPDATE client SET id = 'x' WHERE n = 1; UPDATE client SET id = 'c' WHERE n = 2;
                    UPDATE client SET id = 'd' WHERE n = 1";
    for device in [&mut member, &mut outsider] {
        assert_eq!(
            device.refusal("UPDATE client SET id = id || 'x'"),
            "KeyIsImmutable"
        );
        assert_eq!(device.refusal(exchange), "KeyIsImmutable");
    }
    outsider.fold(&member.write("UPDATE plan SET id = 'q'"));
    assert_eq!(member.read("SELECT plan, client FROM step"), ["q|c"]);
    member.assert_agrees(&outsider, Audience::Store);
}

#[test]
fn the_action_of_a_key_update_spares_a_reference_that_the_statement_makes_after_it() {
    let schema = "CREATE TABLE node (id INTEGER PRIMARY KEY,
        next INTEGER REFERENCES node ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED)";
    let everything = "SELECT json_array(id, next) FROM node ORDER BY id";
    crate::plain_sqlite::assert_transactions_agree(schema, everything, (1, 2), |rng| {
        // The last row is given the key that the first has left, and that the second has taken.
        let change = ["iif(id > 2, 2, NULL)", "iif(id < 4, 2, NULL)", "id"][rng.usize(..3)];
        format!(
            "INSERT INTO node VALUES (2, NULL), (3, 2), (4, NULL);
             UPDATE node SET id = id - 1, next = {change}"
        )
    });
}

#[test]
fn the_action_of_a_key_update_spares_a_reference_that_is_assigned_the_value_which_it_had() {
    let schema = "CREATE TABLE node (id INTEGER PRIMARY KEY, next INTEGER REFERENCES node ON UPDATE CASCADE)";
    let everything = "SELECT json_array(id, next) FROM node ORDER BY id";
    crate::plain_sqlite::assert_transactions_agree(schema, everything, (1, 2), |_| {
        "INSERT INTO node VALUES (1, NULL), (2, 1); UPDATE node SET id = id - 1, next = iif(id = 2, 1, NULL)".into()
    });
}

const LIST: &str = "
    CREATE TABLE node (id INTEGER PRIMARY KEY, n INTEGER, next INTEGER REFERENCES node ON UPDATE CASCADE);
    CREATE VIEW link AS SELECT id, next FROM node;
    CREATE TABLE shift (n INTEGER PRIMARY KEY);
    CREATE TRIGGER shifted AFTER INSERT ON shift BEGIN UPDATE node SET id = id - new.n, next = 1; END;
    CREATE TABLE part (shop TEXT, id INTEGER, above INTEGER, PRIMARY KEY (shop, id),
      FOREIGN KEY (shop, above) REFERENCES part ON UPDATE CASCADE)";

#[test]
fn an_update_of_several_keys_that_depends_on_when_their_actions_run_is_refused() {
    let mut device = Device::new(LIST, &[]);
    device.write(
        "INSERT INTO node VALUES (1, 0, NULL), (2, 0, 1), (3, 0, 2);
         INSERT INTO part VALUES ('a', 1, NULL), ('a', 2, 1)",
    );
    device.commit();
    for sql in [
        "UPDATE node SET id = id - 1, next = next - 1",
        "UPDATE node SET id = id - 1, next = iif(id = 4, 2, next)",
        "UPDATE node SET id = id - 1, next = iif(id = 2, 2, next)",
        "UPDATE node SET (n, id) = (next, id - 1)",
        "UPDATE node SET id = id - 1, n = (SELECT sum(next) FROM link WHERE link.id = node.id)",
        "UPDATE node SET id = iif(id = 1, 0, id), n = next",
        "INSERT INTO node (id) VALUES (1), (2) ON CONFLICT DO UPDATE SET id = id - 1, n = next",
        "INSERT INTO shift VALUES (1)",
        "UPDATE part SET id = id - 1, shop = 'b'",
    ] {
        // The second time, the statement is one that has been compiled before.
        for _ in 0..2 {
            assert_eq!(device.refusal(sql), "SqlNotAllowed", "{sql}");
            device.rows.begin().unwrap();
        }
    }
    device.write("UPDATE node SET id = 9, n = next, next = next WHERE id = 2");
    device.write("UPDATE node SET n = next, next = next; UPDATE part SET shop = 'b'");
    device.write("UPDATE node SET id = id + 10, n = n + 1 WHERE next NOT NULL");
    assert_eq!(
        device.read("SELECT * FROM node WHERE id > 1"),
        ["13|10|19", "19|2|1"]
    );
}

#[test]
fn a_random_renumbering_of_a_table_that_references_itself_ends_as_in_sqlite_or_is_refused() {
    let (mut rng, mut compared) = (fastrand::Rng::with_seed(1), 0);
    let everything = "SELECT json_group_array(json_array(id, n, next) ORDER BY id) FROM node";
    for action in [
        "CASCADE ON DELETE CASCADE",
        "CASCADE ON DELETE SET NULL",
        "SET NULL ON DELETE CASCADE",
        "SET NULL ON DELETE SET NULL",
        "SET DEFAULT",
    ] {
        let schema = format!(
            "CREATE TABLE node (id INTEGER PRIMARY KEY, n INTEGER,
               next INTEGER REFERENCES node ON UPDATE {action} DEFERRABLE INITIALLY DEFERRED)"
        );
        let mut device = Device::new(&schema, &[]);
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        (plain.execute_batch(&format!("PRAGMA foreign_keys = ON; {schema}"))).unwrap();
        for _ in 0..4000 {
            let rows = (2..7).map(|id| format!("({id}, {}, {})", rng.u8(1..8), rng.u8(2..7)));
            let fill = format!(
                "INSERT INTO node VALUES {}",
                Vec::from_iter(rows).join(", ")
            );
            let mut any = |of: &[&'static str]| of[rng.usize(..of.len())];
            let (or, key, set, filter) = (
                any(&["ABORT", "IGNORE", "REPLACE"]),
                any(&["id - 1", "id + 10", "n", "iif(id = 2, 1, id)", "9 - id"]),
                any(&[
                    "n = n + 1",
                    "next = n",
                    "next = 3",
                    "next = id",
                    "next = next",
                    "n = next",
                ]),
                any(&["1", "next > 2", "n < 5", "id = 4"]),
            );
            let update = format!("UPDATE OR {or} node SET id = {key}, {set} WHERE {filter}");
            plain.execute_batch(&format!("BEGIN; {fill}")).unwrap();
            device.rows.start_capture().unwrap();
            device.rows.execute(&fill, &[]).unwrap();
            match (
                device.rows.execute(&update, &[]),
                plain.execute(&update, []),
            ) {
                (Err(error), _) if error.name() == "SqlNotAllowed" => {
                    let may_replace = or == "REPLACE" && key != "id + 10";
                    let reads_it = set.ends_with("= next") && filter != "id = 4";
                    assert!(may_replace || reads_it, "{update}");
                    device.rows.begin().unwrap();
                }
                (here, there) => {
                    assert_eq!(here.is_ok(), there.is_ok(), "{fill}; {update}");
                    let expected: String = plain.query_one(everything, [], |it| it.get(0)).unwrap();
                    assert_eq!(
                        device.read(everything),
                        [expected],
                        "{action}: {fill}; {update}"
                    );
                    compared += usize::from(here.is_ok());
                }
            }
            plain.execute_batch("ROLLBACK").unwrap();
        }
    }
    assert!(compared > 10_000, "{compared}");
}

#[test]
fn a_renumbering_is_judged_by_its_text_whatever_values_are_bound_to_it() {
    let mut device = Device::new(LIST, &[]);
    device.write("INSERT INTO node VALUES (1, 0, NULL), (2, 0, 1), (3, 0, 2)");
    device.commit();
    let mut run = |sql: &str, value: Value| {
        device.rows.start_capture().unwrap();
        let outcome = device.rows.execute(sql, &[value]);
        outcome
            .inspect_err(|_| device.rows.begin().unwrap())
            .map(drop)
            .map_err(|it| it.name())
    };
    // Written into the text, a negative number would start a comment, and infinity would be a name.
    let reading = run("UPDATE node SET id = id-?, n = next", Value::Integer(-10));
    assert_eq!(reading, Err("SqlNotAllowed"));
    let other = run(
        "UPDATE node SET id = id + 10, n = ?",
        Value::Real(f64::INFINITY),
    );
    assert_eq!(other, Ok(()));
}

#[test]
fn a_trigger_counts_as_many_updates_in_a_renumbering_as_in_sqlite_or_that_is_refused() {
    let (mut rng, mut compared) = (fastrand::Rng::with_seed(1), 0);
    let everything = "SELECT json_array((SELECT json_group_array(json_array(id, n, next) ORDER BY id) FROM node),
        (SELECT sum(n) FROM updates))";
    let count = "UPDATE updates SET n = n + 1";
    for (action, event, body) in [
        ("CASCADE", "AFTER UPDATE", count),
        ("CASCADE", "BEFORE UPDATE OF next", count),
        ("CASCADE", "AFTER UPDATE OF id, n", count),
        ("SET NULL", "AFTER UPDATE", count),
        (
            "CASCADE",
            "AFTER UPDATE",
            "INSERT OR REPLACE INTO updates VALUES (1, 1)",
        ),
    ] {
        let schema = format!(
            "CREATE TABLE node (id INTEGER PRIMARY KEY, n INTEGER,
               next INTEGER REFERENCES node ON UPDATE {action} DEFERRABLE INITIALLY DEFERRED);
             CREATE TABLE updates (id INTEGER PRIMARY KEY, n INTEGER);
             CREATE TRIGGER counted {event} ON node BEGIN {body}; END"
        );
        let mut device = Device::new(&schema, &[]);
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        (plain.execute_batch(&format!("PRAGMA foreign_keys = ON; {schema}"))).unwrap();
        for _ in 0..400 {
            let rows = (2..6).map(|id| format!("({id}, {}, {})", rng.u8(1..8), rng.u8(2..8)));
            let rows = Vec::from_iter(rows).join(", ");
            let fill = format!("INSERT INTO updates VALUES (1, 0); INSERT INTO node VALUES {rows}");
            let mut any = |of: &[&'static str]| of[rng.usize(..of.len())];
            let (key, set, filter) = (
                any(&["id - 1", "id + 10", "iif(id = 2, 1, id)"]),
                any(&["n = n + 1", "next = n", "next = 7"]),
                any(&["1", "next > 2", "n < 5", "id = 4"]),
            );
            let update = format!("UPDATE node SET id = {key}, {set} WHERE {filter}");
            plain.execute_batch(&format!("BEGIN; {fill}")).unwrap();
            device.rows.start_capture().unwrap();
            device.rows.execute(&fill, &[]).unwrap();
            let (here, there) = (
                device.rows.execute(&update, &[]),
                plain.execute(&update, []),
            );
            let case = format!("{action}, {event}, {body}: {rows}; {update}");
            if here.as_ref().is_err_and(|it| it.name() == "SqlNotAllowed") {
                let is_harmless = set.starts_with("n =") || filter == "id = 4";
                assert!(!is_harmless && !event.contains("OF id"), "{case}");
            } else {
                assert_eq!(here.is_ok(), there.is_ok(), "{case}");
            }
            if here.is_ok() {
                let expected: String = plain.query_one(everything, [], |it| it.get(0)).unwrap();
                assert_eq!(device.read(everything), [expected], "{case}");
                compared += 1;
            }
            if !device.rows.in_transaction() {
                device.rows.begin().unwrap();
            }
            plain.execute_batch("ROLLBACK").unwrap();
        }
    }
    assert!(compared > 800, "{compared}");
}

#[test]
fn only_a_trigger_on_the_reference_refuses_a_renumbering_and_it_does_so_after_renames() {
    for (event, is_refused) in [
        ("UPDATE ON node", true),
        ("UPDATE OF n, \"NEXT\" ON [Node]", true),
        ("UPDATE OF n ON node", false),
        ("INSERT ON node", false),
        ("UPDATE ON other", false),
    ] {
        let mut device = Device::new(
            &format!(
                "CREATE TABLE node (id INTEGER PRIMARY KEY, n, next INTEGER REFERENCES node ON UPDATE CASCADE);
                 CREATE TABLE other (id INTEGER PRIMARY KEY, next);
                 CREATE VIEW first AS SELECT id FROM node;
                 CREATE TRIGGER watches AFTER {event} BEGIN DELETE FROM other WHERE id < 0; END;
                 CREATE INDEX by_n ON node (n); CREATE VIEW last AS SELECT n FROM node"
            ),
            &[],
        );
        device.write("INSERT INTO node VALUES (1, 0, NULL), (2, 0, 1), (7, 0, NULL)");
        device
            .migrate("ALTER TABLE node RENAME COLUMN next TO up; ALTER TABLE node RENAME TO tree");
        device.write("UPDATE tree SET id = id, up = iif(id = 2, 1, NULL)");
        device.write("UPDATE tree SET id = 8, up = 1 WHERE id = 7");
        let outcome = device.draft("UPDATE tree SET id = id + 10, up = 8 WHERE id < 7");
        let refusal = outcome.err().map(|it| it.name());
        assert_eq!(refusal, is_refused.then_some("SqlNotAllowed"), "{event}");
    }
}
