//! A write to the store is the same whichever circles its author reads.

use circlestore_protocol::Audience;
use circlestore_rows::RowChange;

use crate::device::{A, B, Device, Entry};

const SCHEMA: &str = "
    CREATE TABLE patient (id INTEGER PRIMARY KEY, mrn INTEGER UNIQUE);
    CREATE TABLE visit (id INTEGER PRIMARY KEY, patient INTEGER REFERENCES patient ON DELETE CASCADE);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, body TEXT,
        visit INTEGER REFERENCES visit ON DELETE CASCADE, about INTEGER REFERENCES patient ON DELETE SET NULL,
        PRIMARY KEY (circle, id));
    CREATE TABLE reply (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, note INTEGER,
        PRIMARY KEY (circle, id), FOREIGN KEY (circle, note) REFERENCES note ON DELETE CASCADE);";
const STORE_ROWS: &str =
    "INSERT INTO patient VALUES (1, 1), (2, 2); INSERT INTO visit VALUES (1, 1), (2, 2)";
const CIRCLE_ROWS: &str = "
    INSERT INTO note VALUES ($A, 1, 'a', 1, 2), ($A, 2, 'b', 2, 1), ($B, 1, 'c', 1, 1);
    INSERT INTO reply VALUES ($A, 1, 1), ($A, 2, 2), ($B, 1, 1)";
const AGAIN: &str = "DELETE FROM visit WHERE id = 1; INSERT INTO visit VALUES (1, 1)";

/// An outsider, and a member of both circles.
fn devices(schema: &str) -> [Device; 2] {
    let (mut outsider, mut member) = (Device::new(schema, &[]), Device::new(schema, &[A, B]));
    outsider.fold(&member.write(STORE_ROWS));
    outsider.fold(&member.write(CIRCLE_ROWS));
    [outsider, member]
}

fn statement(rng: &mut fastrand::Rng, depth: u8) -> String {
    let (id, other) = (rng.u8(1..3), rng.u8(1..3));
    match rng.u8(..10) {
        0 | 1 => format!("DELETE FROM patient WHERE id = {id}"),
        2 => format!("DELETE FROM visit WHERE id = {id}"),
        3 | 4 => format!("INSERT OR IGNORE INTO patient VALUES ({id}, {other})"),
        5 | 6 => {
            format!("INSERT OR IGNORE INTO visit SELECT {id}, id FROM patient WHERE id = {other}")
        }
        7 => format!("REPLACE INTO patient VALUES ({id}, {other})"),
        8 if depth < 2 => format!(
            "SAVEPOINT s; {}; ROLLBACK TO s; RELEASE s",
            statement(rng, depth + 1)
        ),
        _ => "SAVEPOINT s; DELETE FROM note; ROLLBACK TO s; RELEASE s".into(),
    }
}

/// A read-only member, or one of a closed circle, is refused only for a part for that circle.
#[test]
fn any_transaction_on_the_store_is_the_same_write_from_an_outsider_and_from_a_member() {
    let ([mut outsider, mut member], mut rng) = (devices(SCHEMA), fastrand::Rng::with_seed(1));
    for _ in 0..3000 {
        let statements: Vec<_> = (0..rng.u8(1..7)).map(|_| statement(&mut rng, 0)).collect();
        let sql = statements.join("; ");
        let [theirs, hers] = [&mut outsider, &mut member].map(|device| {
            device
                .draft(&sql)
                .map(|it| it.parts)
                .map_err(|it| it.name())
        });
        assert_eq!(hers, theirs, "{sql}");
        assert!(
            hers.iter()
                .flatten()
                .all(|(audience, _)| *audience == Audience::Store)
        );
    }
}

#[test]
fn a_trigger_that_deletes_a_store_row_and_puts_it_back_leaves_a_circles_rows() {
    let triggers = "
        CREATE TABLE poke (id INTEGER PRIMARY KEY);
        CREATE TRIGGER away AFTER INSERT ON poke BEGIN DELETE FROM patient WHERE id = new.id; END;
        CREATE TABLE hook (patient INTEGER PRIMARY KEY REFERENCES patient ON DELETE CASCADE);
        CREATE TRIGGER hooked AFTER INSERT ON patient BEGIN INSERT INTO hook VALUES (new.id); END;
        CREATE TRIGGER back AFTER DELETE ON hook BEGIN INSERT INTO patient VALUES (old.patient, old.patient); END;";
    let [mut outsider, mut member] = devices(&format!("{SCHEMA}{triggers}"));
    let [theirs, hers] =
        [&mut outsider, &mut member].map(|it| it.draft("INSERT INTO poke VALUES (1)").unwrap());
    assert_eq!(hers.parts, theirs.parts);
}

#[test]
fn a_members_own_changes_to_a_circle_outlast_a_store_row_that_she_deletes_and_puts_back() {
    let cases = [
        (format!("UPDATE note SET body = 'z' WHERE id = 1; {AGAIN}"), vec!["1|z|2", "2|b|1"], 2),
        (format!("INSERT INTO note VALUES ($A, 3, 'z', 1, NULL); {AGAIN}"), vec!["1|a|2", "2|b|1", "3|z|null"], 2),
        (format!("{AGAIN}; INSERT INTO note VALUES ($A, 1, 'z', 1, NULL)"), vec!["1|z|null", "2|b|1"], 2),
        (format!("DELETE FROM note WHERE id = 1; {AGAIN}"), vec!["2|b|1"], 1),
        (format!("{AGAIN}; INSERT INTO note VALUES ($A, 1, 'z', 1, NULL); DELETE FROM note WHERE id = 1"), vec!["2|b|1"], 1),
        (
            "DELETE FROM patient WHERE id = 1; UPDATE note SET body = 'z'; INSERT INTO patient VALUES (1, 1)".into(),
            vec!["2|z|1"],
            1,
        ),
        ("DELETE FROM patient WHERE id = 1; UPDATE note SET body = 'z'".into(), vec!["2|z|null"], 1),
    ];
    for (sql, notes, replies) in cases {
        let [_, mut member] = devices(SCHEMA);
        let write = Entry::new(member.draft(&sql).unwrap().parts);
        assert_eq!(member.loss(&write), None, "{sql}");
        assert_eq!(
            member.read("SELECT id, body, about FROM note WHERE circle = $A ORDER BY id"),
            notes,
            "{sql}"
        );
        assert_eq!(
            member.read("SELECT id FROM reply WHERE circle = $A").len(),
            replies,
            "{sql}"
        );
    }
}

#[test]
fn a_reference_that_a_member_nulls_herself_stays_null_when_its_parent_is_put_back() {
    let cases = [
        ("UPDATE note SET about = NULL", "null"),
        (
            "UPDATE note SET about = 2; UPDATE note SET about = NULL",
            "null",
        ),
        (
            "INSERT INTO note (circle, id) VALUES ($A, 2) ON CONFLICT DO UPDATE SET about = NULL",
            "null",
        ),
        (
            "UPDATE note SET about = NULL WHERE id = 7; UPDATE note SET body = 'z'",
            "1",
        ),
        (
            "SAVEPOINT s; UPDATE note SET about = NULL; ROLLBACK TO s; RELEASE s",
            "1",
        ),
    ];
    for (own, about) in cases {
        let [_, mut member] = devices(SCHEMA);
        let own = own.replace("$A", &format!("'{A}'"));
        // One at a time, and twice, so that they come from the cache of statements.
        for _ in 0..2 {
            member.rows.start_capture().unwrap();
            let statements = ["DELETE FROM patient WHERE id = 1"].into_iter();
            let back = "INSERT INTO patient VALUES (1, 1)";
            for sql in statements.chain(own.split("; ")).chain([back]) {
                member.rows.execute(sql, &[]).unwrap();
            }
            let write = Entry::new(member.rows.finish_capture().unwrap().parts);
            let (_, undo) = member.show(&write);
            assert_eq!(
                member.read("SELECT about FROM note WHERE id = 2"),
                [about],
                "{own}"
            );
            member.rows.shown().undo(&undo).unwrap();
        }
    }
}

/// A statement that neither deletes nor replaces a row, on the rows of one circle.
fn circle_statement(rng: &mut fastrand::Rng) -> String {
    let (id, other) = (rng.u8(1..4), rng.u8(1..3));
    let note = format!("WHERE circle = $A AND id = {id}");
    match rng.u8(..5) {
        0 => format!("UPDATE note SET body = 'z' {note}"),
        1 => format!("UPDATE note SET about = (SELECT id FROM patient WHERE id = {other}) {note}"),
        2 => format!(
            "INSERT OR IGNORE INTO note SELECT $A, 3, 'new', id, patient FROM visit WHERE id = {other}"
        ),
        3 => format!("INSERT OR IGNORE INTO reply SELECT $A, 3, id FROM note {note}"),
        _ => "SAVEPOINT s; UPDATE note SET id = id + 10; ROLLBACK TO s; RELEASE s".into(),
    }
}

#[test]
fn a_members_changes_to_one_circle_never_make_her_write_carry_what_the_store_did_to_circles() {
    let ([mut outsider, mut member], mut rng) = (devices(SCHEMA), fastrand::Rng::with_seed(2));
    let mut made = 0;
    for _ in 0..3000 {
        let (mut all, mut on_the_store) = (Vec::new(), Vec::new());
        for _ in 0..rng.u8(2..8) {
            if rng.bool() {
                all.push(circle_statement(&mut rng));
            } else {
                on_the_store.push(statement(&mut rng, 0));
                all.extend(on_the_store.last().cloned());
            }
        }
        let sql = all.join("; ");
        let (Ok(theirs), Ok(hers)) = (outsider.draft(&on_the_store.join("; ")), member.draft(&sql))
        else {
            continue;
        };
        made += 1;
        let store = Audience::Store;
        assert_eq!(hers.parts.get(&store), theirs.parts.get(&store), "{sql}");
        assert!(!hers.parts.contains_key(&B.into()), "{sql}");
        // She deletes nothing in the circle, so whatever goes there must be set aside.
        let own = hers.parts.get(&A.into());
        let mut changes = own.iter().flat_map(|it| &it.changes);
        assert!(
            changes.all(|it| !matches!(it, RowChange::Delete { .. })),
            "{sql}"
        );
    }
    assert!(made > 2500, "{made}");
}

#[test]
fn a_circles_row_that_is_inserted_again_does_not_get_back_the_children_that_the_store_took() {
    let [mut outsider, mut member] = devices(SCHEMA);
    let sql = "DELETE FROM visit WHERE id = 1; INSERT INTO note VALUES ($A, 1, 'z', 2, NULL)";
    outsider.fold(&member.write(sql));
    assert_eq!(
        member.read("SELECT id, body FROM note ORDER BY id"),
        ["1|z", "2|b"]
    );
    assert_eq!(member.read("SELECT id FROM reply"), ["2"]);
}
