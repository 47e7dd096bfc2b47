//! A reader's rows with no device around them, under a schema that has one of everything.

use circlestore_protocol::{Audience, CircleId, DeviceId, Position, UserId, WriteId};
use circlestore_rows::{Draft, Part, Rows, Verdicts, Write};
use rusqlite::Connection;

use crate::history::Dice;

pub const SCHEMA: &str = "
CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT UNIQUE COLLATE NOCASE, real REAL CHECK (real > 0),
  n NUMERIC, size AS (abs(n)), parent INTEGER REFERENCES t ON DELETE CASCADE);
CREATE TABLE list (audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences, id TEXT COLLATE RTRIM,
  t INTEGER REFERENCES t ON DELETE SET NULL, PRIMARY KEY (audience, id));
CREATE TABLE item (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT DEFAULT (uuid7()), place TEXT,
  list TEXT, code TEXT REFERENCES t (code) ON DELETE CASCADE, PRIMARY KEY (circle, id), UNIQUE (circle, code),
  FOREIGN KEY (place, list) REFERENCES list ON DELETE CASCADE);
CREATE TABLE typed (id BLOB PRIMARY KEY, doc TEXT, free ANY, other BLOB REFERENCES typed) STRICT;
CREATE UNIQUE INDEX by_field ON typed (json_extract(doc, '$.a')) WHERE free NOT NULL;
CREATE VIEW coded AS SELECT t.id, item.list FROM t JOIN item USING (code);
CREATE TRIGGER noted AFTER DELETE ON typed BEGIN UPDATE t SET n = n + 1; END;";

pub const CIRCLE: Audience = Audience::Circle(CircleId([0xaa; 12]));

/// In SQL, `$C` stands for the circle's id.
const FIRST_ROWS: &str = "
    INSERT INTO t (id, code, n, parent) VALUES (1, 'a', 5, NULL), (2, 'b', -1.5, 1);
    INSERT INTO list VALUES ('store', 'l', 2), ($C, 'm', 1);
    INSERT INTO item VALUES ($C, 'i', 'store', 'l', 'b'), ($C, 'j', $C, 'm', NULL);
    INSERT INTO typed VALUES (x'01', '{\"a\":1}', 1, NULL), (x'02', NULL, 'x', x'01');";

pub fn empty() -> Rows {
    let mut rows = Rows::open(Connection::open_in_memory().unwrap(), Dice::new(4)).unwrap();
    rows.begin().unwrap();
    rows
}

/// A member of the circle or an outsider, with the first rows at position 1, and no transaction open.
pub fn reader(is_member: bool) -> Rows {
    let mut rows = empty();
    rows.install(SCHEMA).unwrap();
    let first = draft(&mut rows, FIRST_ROWS).parts;
    let parts = first.iter().map(|(audience, part)| (*audience, Some(part))).collect();
    assert!(fold(&mut rows, is_member, Position(1), false, parts).applied());
    rows.commit().unwrap();
    rows
}

pub fn draft(rows: &mut Rows, sql: &str) -> Draft {
    rows.start_capture().unwrap();
    rows.execute(&sql.replace("$C", &format!("'{CIRCLE}'")), &[]).unwrap();
    rows.finish_capture().unwrap()
}

/// Folds what this reader is shown of a write. Whatever that holds, the fold must reach a verdict.
pub fn fold(
    rows: &mut Rows,
    is_member: bool,
    position: Position,
    withdrawn: bool,
    mut parts: Vec<(Audience, Option<&Part>)>,
) -> Verdicts {
    let (id, spanning) = (WriteId(position.0.to_le_bytes()), parts.len() > 1);
    parts.retain(|(audience, _)| is_member || *audience == Audience::Store);
    let write = Write {
        id,
        device: DeviceId([1; 8]),
        author: UserId([2; 8]),
        by_admin: false,
        withdrawn,
        spanning,
        parts,
    };
    rows.fold(position, &write).unwrap()
}

pub fn assert_digests_are_true(rows: &Rows) {
    for audience in [Audience::Store, CIRCLE] {
        assert_eq!(rows.digest(audience).unwrap(), rows.recompute_digest(audience).unwrap(), "{audience}");
    }
}
